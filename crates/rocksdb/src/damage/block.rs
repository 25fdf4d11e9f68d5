//! A data block that fails its checksum: its position, its keys, and the valid block that replaces it.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};

use xxhash_rust::xxh3::xxh3_64;

use super::adapter::TableCursor;

/// RocksDB's number of the XXH3 checksum, which is its default.
const CHECKSUM_TYPE: u64 = 4;
/// The sequence number 0 and the entry type of a deletion.
const DELETION_SUFFIX: [u8; 8] = [0; 8];
/// One restart point at offset 0, and the number of restart points.
const RESTART_ARRAY: [u8; 8] = [0, 0, 0, 0, 1, 0, 0, 0];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct DamagedBlock {
    pub offset: u64,
    size_bytes: u64,
    /// The stored checksum, less the term that RocksDB derives from the file and the offset.
    checksum_without_context: u32,
}

/// Returns the number after the last `label` of `message`.
fn parse_field(message: &str, label: &str) -> Option<u64> {
    message.rsplit_once(label)?.1.split(|character: char| !character.is_ascii_digit()).next()?.parse().ok()
}

/// Appends `value` as a variable-length integer that is as long as that of `max_value`.
fn append_varint(output: &mut Vec<u8>, value: usize, max_value: usize) {
    let byte_count = max_value.max(1).ilog2() / 7 + 1;
    for index in 0..byte_count {
        let continuation_bit = if index + 1 < byte_count { 0x80 } else { 0 };
        output.push((value >> (7 * index)) as u8 & 0x7f | continuation_bit);
    }
}

impl DamagedBlock {
    /// Returns `None` unless `message` is RocksDB's text for a checksum mismatch in a data block.
    pub fn parse_error(message: &str) -> Option<Self> {
        let (checksums, location) = message.strip_suffix(", block_type = Data")?.split_once("  in ")?;
        let block = Self {
            offset: parse_field(location, " offset ")?,
            size_bytes: parse_field(location, " size ")?,
            checksum_without_context: parse_field(checksums.split_once(", computed")?.0, " = ")? as u32,
        };
        (parse_field(checksums, "type = ")? == CHECKSUM_TYPE).then_some(block)
    }

    /// Returns the block's key in the index, which is at or above each of its keys and below those of the next block.
    /// A scan that has passed `lower_bound` must fail at this block.
    ///
    /// RocksDB does not expose the index, so this searches byte by byte for the highest key whose seek reads the block.
    pub fn find_index_key(&self, cursor: &mut TableCursor, lower_bound: &[u8]) -> Vec<u8> {
        let mut is_at_most_index_key = |key: &[u8]| {
            let is_this_block = |message: String| Self::parse_error(&message) == Some(*self);
            key <= lower_bound || cursor.scan_entries(key, |_| false).is_err_and(is_this_block)
        };
        let bytes = Vec::from_iter(0..=u8::MAX);
        let mut key = Vec::new();
        loop {
            match bytes.partition_point(|&byte| is_at_most_index_key(&[&key[..], &[byte]].concat())) {
                0 => return key,
                count => key.push(bytes[count - 1]),
            }
        }
    }

    /// Durably replaces the block with a valid one of the same size, whose only entry deletes `index_key`.
    /// RocksDB's format has no empty block of an arbitrary size.
    pub fn overwrite_block(&self, path: &Path, index_key: &[u8]) -> io::Result<()> {
        let key = [index_key, &DELETION_SUFFIX].concat();
        let entry_bytes = self.size_bytes as usize - RESTART_ARRAY.len();
        // The entry shares no prefix with a previous key.
        let mut block = vec![0];
        append_varint(&mut block, key.len(), key.len());
        let max_value_bytes = entry_bytes.checked_sub(block.len() + 1 + key.len()).ok_or_else(|| {
            io::Error::other(format!("key_bytes={} exceeds block size_bytes={}", key.len(), self.size_bytes))
        })?;
        append_varint(&mut block, max_value_bytes - (max_value_bytes.max(1).ilog2() / 7) as usize, max_value_bytes);
        block.extend(key);
        block.resize(entry_bytes, 0);
        block.extend(RESTART_ARRAY);

        let file = fs::File::options().read(true).write(true).open(path)?;
        let mut stored_checksum = [0; 4];
        file.read_exact_at(&mut stored_checksum, self.offset + self.size_bytes + 1)?;
        let context = u32::from_le_bytes(stored_checksum).wrapping_sub(self.checksum_without_context);
        let checksum = (xxh3_64(&block) as u32).wrapping_add(context);
        // The compression type "none", which does not change the checksum.
        block.push(0);
        block.extend(checksum.to_le_bytes());
        file.write_all_at(&block, self.offset)?;
        file.sync_data()
    }
}
