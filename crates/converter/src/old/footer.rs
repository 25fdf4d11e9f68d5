//! The footer of a table file, and the list of metadata blocks before it. RocksDB's `table/format.cc` describes both.

use std::collections::BTreeMap;

use bytes::Buf;

use super::block::{BlockHandle, TRAILER_BYTES, compute_checksum, visit_entries};

/// The size of the footer.
pub const FOOTER_BYTES: usize = 53;
/// The name of the index in the list of metadata blocks.
pub const INDEX_BLOCK_NAME: &str = "rocksdb.index";
/// Likewise of the properties.
pub const PROPERTIES_BLOCK_NAME: &str = "rocksdb.properties";
/// The checksum type XXH3, and the extended magic number.
const FOOTER_PREFIX: [u8; 5] = [4, 0x3e, 0, 0x7a, 0];
/// The format version 7, and the magic number of a block-based table.
const FOOTER_SUFFIX: [u8; 12] = [7, 0, 0, 0, 0xf7, 0xcf, 0xf4, 0x85, 0xb7, 0x41, 0xe2, 0x88];
/// The term that the footer's last byte adds to its checksum.
const LAST_BYTE_TERM: u32 = (FOOTER_SUFFIX[11] as u32).wrapping_mul(0x6b90_83d9);

/// The fields of a footer.
#[derive(Clone, Copy)]
pub struct Footer {
    /// A random number of the file, on which each of its checksums depends.
    pub checksum_context: u32,
    /// The block that lists the metadata blocks.
    pub list_handle: BlockHandle,
}

impl Footer {
    /// Returns `None` unless `tail` ends with the valid footer of a file of `file_bytes`.
    pub fn decode_footer(tail: &[u8], file_bytes: u64) -> Option<Self> {
        let mut footer = *tail.last_chunk::<FOOTER_BYTES>()?;
        let mut fields = footer.strip_prefix(&FOOTER_PREFIX)?.strip_suffix(&FOOTER_SUFFIX)?;
        let [checksum, checksum_context, list_bytes] = [(); 3].map(|()| fields.get_u32_le());
        let offset = file_bytes.checked_sub(FOOTER_BYTES as u64)?;
        footer[FOOTER_PREFIX.len()..][..size_of::<u32>()].fill(0);
        let expected_checksum = compute_checksum(&footer[..FOOTER_BYTES - 1], LAST_BYTE_TERM, offset, checksum_context);
        let list_offset = offset.checked_sub(TRAILER_BYTES as u64 + u64::from(list_bytes))?;
        let list_handle = BlockHandle { offset: list_offset, size_bytes: list_bytes.into() };
        (checksum == expected_checksum).then_some(Self { checksum_context, list_handle })
    }
}

/// Returns the entries of a block whose keys are names.
pub fn collect_entries(block: &[u8]) -> Option<BTreeMap<String, &[u8]>> {
    let mut entries = BTreeMap::new();
    visit_entries(block, |name, value| {
        entries.insert(str::from_utf8(name).ok()?.to_owned(), value);
        Some(())
    })?;
    Some(entries)
}

/// Returns the metadata blocks that `list_block` names.
pub fn decode_handles(list_block: &[u8]) -> Option<BTreeMap<String, BlockHandle>> {
    let entries = collect_entries(list_block)?.into_iter();
    entries.map(|(name, mut handle)| Some((name, BlockHandle::decode_handle(&mut handle)?))).collect()
}
