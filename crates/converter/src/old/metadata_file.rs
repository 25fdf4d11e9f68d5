//! The metadata file of a table, which repeats everything in the table file but its values.
//!
//! It is a series of records, each a 4-byte length, a payload and its checksum. The first has the size of the data
//! blocks and the rest of the table file. Each further one has the offset and the keys of a data block.

use std::io;
use std::path::PathBuf;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::{EncodedKey, take_varint};
use super::file::OldFile;

const TAIL_SEED: u64 = 0;
const LENGTH_BYTES: u64 = 4;
const CHECKSUM_BYTES: u64 = 8;

pub(super) struct MetadataFile {
    file: OldFile,
    /// The offset of the first record that was not passed.
    offset: u64,
}

impl MetadataFile {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self { file: OldFile::open(path)?, offset: 0 })
    }

    /// Returns the end of the next record, and its payload unless that is damaged.
    fn read_record(&self, seed: u64) -> io::Result<Option<(u64, Option<Vec<u8>>)>> {
        let start = self.offset + LENGTH_BYTES;
        let parse_length = |data: Vec<u8>| data.try_into().ok().map(u32::from_le_bytes);
        let Some(size_bytes) = self.file.read_valid(&(self.offset..start), parse_length)? else { return Ok(None) };
        let end = start + u64::from(size_bytes) + CHECKSUM_BYTES;
        let payload = self.file.read_valid(&(start..end), |mut payload| {
            let checksum = payload.split_off(size_bytes as usize);
            (checksum == xxh3_64_with_seed(&payload, seed).to_le_bytes()).then_some(payload)
        })?;
        Ok(Some((end, payload)))
    }

    /// Returns the offset and the bytes of the table's tail. No keys may have been read.
    pub fn read_tail(&self) -> io::Result<Option<(u64, Vec<u8>)>> {
        let Some((_, Some(payload))) = self.read_record(TAIL_SEED)? else { return Ok(None) };
        let mut tail = &payload[..];
        Ok(take_varint(&mut tail).map(|offset| (offset, tail.to_vec())))
    }

    /// Returns the keys of the data block at `block_offset`, which must grow with each call.
    pub fn read_block_keys(&mut self, block_offset: u64, checksum_context: u32) -> io::Result<Option<Vec<EncodedKey>>> {
        // The tail fails its checksum with this seed.
        while let Some((end, payload)) = self.read_record(checksum_context.into())? {
            let mut input = payload.as_deref().unwrap_or_default();
            let offset = take_varint(&mut input);
            if offset.is_some_and(|offset| offset > block_offset) {
                break;
            }
            self.offset = end;
            if offset == Some(block_offset) {
                return Ok(decode_keys(input));
            }
        }
        Ok(None)
    }
}

fn decode_keys(mut input: &[u8]) -> Option<Vec<EncodedKey>> {
    let mut keys = Vec::new();
    let mut key = EncodedKey::new();
    while !input.is_empty() {
        key.truncate(take_varint(&mut input)? as usize);
        let unshared_bytes = take_varint(&mut input)? as usize;
        key.extend_from_slice(input.split_off(..unshared_bytes)?);
        keys.push(key.clone());
    }
    Some(keys).filter(|keys| !keys.is_empty())
}
