//! Rebuilds the index of a table file from its data blocks, as RocksDB's `ShortenedIndexBuilder` has built it.

use std::io;

use super::block::append_number;
use super::table::{DeviceTable, describe_damage};
use crate::lookup::block::{BlockHandle, KEY_SUFFIX_BYTES, take_entry};
use crate::options::{DATA_RESTART_INTERVAL, INDEX_RESTART_INTERVAL};
use crate::read_confirmation::retry_read;

/// The size of the first read at each block, which doubles until the block ends in it.
const FIRST_READ_BYTES: u64 = 16 << 10;
/// The entry type of a value and the highest sequence number, which sorts before every version of a key.
const SEPARATOR_SUFFIX: [u8; KEY_SUFFIX_BYTES] = [1, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];

/// A data block, with its first and last internal key.
struct BlockKeys {
    handle: BlockHandle,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
}

/// Returns the valid block at the start of `data`, which is at `offset` of its file. A block ends after the first
/// entry that its restart points, their count and its checksum follow.
fn find_block(data: &[u8], offset: u64, checksum_context: u32) -> Option<BlockKeys> {
    let mut input = data;
    let mut key = Default::default();
    let mut first_key = None;
    for entry_count in 1usize.. {
        take_entry(&mut input, &mut key)?;
        let first_key = first_key.get_or_insert_with(|| key.to_vec());
        let restart_count = entry_count.div_ceil(DATA_RESTART_INTERVAL);
        let handle = BlockHandle { offset, size_bytes: (data.len() - input.len() + 4 * (restart_count + 1)) as u64 };
        if input.get(4 * restart_count..)?.starts_with(&(restart_count as u32).to_le_bytes())
            && handle.verify_block(data, offset, checksum_context).is_some()
        {
            return Some(BlockKeys { handle, first_key: first_key.clone(), last_key: key.to_vec() });
        }
    }
    None
}

fn read_block_keys(table: &DeviceTable, offset: u64) -> io::Result<BlockKeys> {
    let mut size_bytes = FIRST_READ_BYTES;
    loop {
        let end = table.properties.data_bytes.min(offset + size_bytes);
        match find_block(&table.file.read_bytes(offset..end)?, offset, table.footer.checksum_context) {
            Some(block) => return Ok(block),
            None if end == table.properties.data_bytes => return Err(describe_damage("block", offset)),
            None => size_bytes *= 2,
        }
    }
}

pub(super) fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

/// Returns a short internal key between `last_key` and `next_key`, if the bytewise comparator finds one.
fn find_separator(last_key: &[u8], next_key: &[u8]) -> Option<Vec<u8>> {
    let [start, limit] = [last_key, next_key].map(|key| &key[..key.len().saturating_sub(KEY_SUFFIX_BYTES)]);
    let mut index = count_shared_bytes(start, limit);
    if start.get(index)?.checked_add(1)? == *limit.get(index)? && index + 1 == limit.len() {
        index += 1 + start[index + 1..].iter().position(|&byte| byte < 0xff)?;
    }
    Some([&start[..index], &[start[index] + 1], &SEPARATOR_SUFFIX].concat())
}

/// Returns the index block without its trailer. Fails with `InvalidData` if a data block is damaged too.
pub(super) fn build_index(table: &DeviceTable) -> io::Result<Vec<u8>> {
    let mut blocks: Vec<BlockKeys> = Vec::new();
    while let offset = blocks.last().map_or(0, |block| block.handle.get_end_offset())
        && offset < table.properties.data_bytes
    {
        blocks.push(retry_read(|| read_block_keys(table, offset))?);
    }
    let mut output = Vec::new();
    let mut restart_offsets = vec![0];
    let mut previous_key = Vec::new();
    for (index, BlockKeys { handle, last_key, .. }) in blocks.iter().enumerate() {
        let separator = blocks.get(index + 1).and_then(|next| find_separator(last_key, &next.first_key));
        let mut key = separator.unwrap_or_else(|| last_key.clone());
        key.truncate(key.len() + table.properties.index_key_suffix_bytes - KEY_SUFFIX_BYTES);
        if index > 0 && index.is_multiple_of(INDEX_RESTART_INTERVAL) {
            restart_offsets.push(output.len() as u32);
            previous_key.clear();
        }
        let shared_bytes = count_shared_bytes(&previous_key, &key);
        append_number(&mut output, shared_bytes);
        append_number(&mut output, key.len() - shared_bytes);
        output.extend(&key[shared_bytes..]);
        if shared_bytes == 0 {
            append_number(&mut output, handle.offset as usize);
            append_number(&mut output, handle.size_bytes as usize);
        } else {
            let size_delta = handle.size_bytes as i64 - blocks[index - 1].handle.size_bytes as i64;
            append_number(&mut output, ((size_delta << 1) ^ (size_delta >> 63)) as usize);
        }
        previous_key = key;
    }
    restart_offsets.push(restart_offsets.len() as u32);
    output.extend(restart_offsets.into_iter().flat_map(u32::to_le_bytes));
    Ok(output)
}
