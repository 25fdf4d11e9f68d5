//! The checksummed unit of table and key files: a payload, one byte for its compression, and a checksum of both.
//!
//! Invariant: the checksum depends on the table, the file and the offset, so a frame is valid in one place only.

use std::borrow::Cow;
use std::cell::RefCell;

use crc_fast::{CrcAlgorithm, checksum};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zstd::bulk::{Compressor, Decompressor};

use crate::directory::TableId;

const UNCOMPRESSED: u8 = 0;
/// The payload is the size of the contents in four bytes, and then a zstd frame.
const ZSTD: u8 = 1;
const ZSTD_LEVEL: i32 = 1;
/// After each failure to compress, one frame is skipped for every this many failures in a row.
const FAILURES_PER_SKIPPED_FRAME: u32 = 2;
const MAX_SKIPPED_FRAME_COUNT: u32 = 31;

thread_local!(static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default());

/// The position of a frame within its table's files.
#[derive(Clone, Copy)]
pub(crate) enum FramePosition {
    /// The data block at this offset of the table file.
    Block(u64),
    /// The key list at this offset of the key file.
    KeyList(u64),
    /// The tail, which is the same in both files.
    Tail,
}

impl FramePosition {
    fn compute_checksum(self, id: TableId, data: &[u8]) -> [u8; 8] {
        let position = match self {
            Self::Block(offset) => offset,
            Self::KeyList(offset) => offset | 1 << 62,
            Self::Tail => 1 << 63,
        };
        let mask = xxh3_64_with_seed(&position.to_le_bytes(), id.checksum_seed);
        (checksum(CrcAlgorithm::Crc64Nvme, data) ^ mask).to_le_bytes()
    }
}

/// Turns `contents` into an uncompressed frame.
pub(crate) fn seal_frame(contents: &mut Vec<u8>, id: TableId, position: FramePosition) {
    append_trailer(contents, UNCOMPRESSED, id, position);
}

fn append_trailer(payload: &mut Vec<u8>, compression: u8, id: TableId, position: FramePosition) {
    payload.push(compression);
    let checksum = position.compute_checksum(id, payload);
    payload.extend_from_slice(&checksum);
}

/// Returns `frame` without its checksum, or `None` if it is damaged.
pub(crate) fn verify_frame(frame: &[u8], id: TableId, position: FramePosition) -> Option<&[u8]> {
    let (data, checksum) = frame.split_last_chunk()?;
    (position.compute_checksum(id, data) == *checksum).then_some(data)
}

/// Returns the contents of `frame`, or `None` if it is damaged. Borrowed contents are a prefix of `frame`.
pub(crate) fn open_frame(frame: &[u8], id: TableId, position: FramePosition) -> Option<Cow<'_, [u8]>> {
    match verify_frame(frame, id, position)?.split_last()? {
        (&UNCOMPRESSED, contents) => Some(Cow::Borrowed(contents)),
        (&ZSTD, payload) => {
            let (size_bytes, compressed) = payload.split_first_chunk()?;
            let size_bytes = u32::from_le_bytes(*size_bytes) as usize;
            DECOMPRESSOR.with_borrow_mut(|decoder| decoder.decompress(compressed, size_bytes).ok().map(Cow::Owned))
        }
        _ => None,
    }
}

/// Compresses the frames that shrink by at least an eighth. While none does, it tries ever fewer.
pub(crate) struct FrameCompressor {
    compressor: Compressor<'static>,
    output: Vec<u8>,
    /// The number of attempts in a row that have failed.
    failure_count: u32,
    /// The number of further frames that are not tried.
    skipped_count: u32,
}

impl FrameCompressor {
    pub fn new() -> Self {
        Self {
            compressor: Compressor::new(ZSTD_LEVEL).expect("zstd has this level"),
            output: Vec::new(),
            failure_count: 0,
            skipped_count: 0,
        }
    }

    /// Like [`seal_frame`].
    pub fn seal_frame(&mut self, contents: &mut Vec<u8>, id: TableId, position: FramePosition) {
        if self.skipped_count > 0 {
            self.skipped_count -= 1;
            return seal_frame(contents, id, position);
        }
        let max_bytes = contents.len() - contents.len() / 8;
        self.output.resize(zstd::zstd_safe::compress_bound(contents.len()), 0);
        let result = self.compressor.compress_to_buffer(contents, &mut self.output[..]);
        let compressed_bytes = result.ok().filter(|size_bytes| size_of::<u32>() + size_bytes <= max_bytes);
        let (Some(compressed_bytes), Ok(size_bytes)) = (compressed_bytes, u32::try_from(contents.len())) else {
            self.failure_count += 1;
            self.skipped_count = (self.failure_count / FAILURES_PER_SKIPPED_FRAME).min(MAX_SKIPPED_FRAME_COUNT);
            return seal_frame(contents, id, position);
        };
        self.failure_count = 0;
        contents.clear();
        contents.extend_from_slice(&size_bytes.to_le_bytes());
        contents.extend_from_slice(&self.output[..compressed_bytes]);
        append_trailer(contents, ZSTD, id, position);
    }
}
