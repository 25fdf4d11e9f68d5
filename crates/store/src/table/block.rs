//! The contents of a data block: entries in ascending order.
//!
//! An entry is a prefix-compressed key, then the value's length plus one, and then the value. Zero marks a tombstone.

use std::cmp::Ordering;
use std::ops::Range;

use coppicedb_model::KeyRange;

use super::encoding::{KeyBuffer, append_key, append_varint, take_key, take_key_parts, take_varint};

/// `previous_key` is empty for the first entry of a block.
pub(crate) fn append_entry(block: &mut Vec<u8>, previous_key: &[u8], key: &[u8], value: Option<&[u8]>) {
    append_key(block, previous_key, key);
    append_varint(block, value.map_or(0, |value| value.len() + 1));
    block.extend_from_slice(value.unwrap_or_default());
}

#[inline]
fn take_value<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match take_varint(input)?.checked_sub(1) {
        Some(value_bytes) => input.split_off(..value_bytes).map(Some),
        None => Some(None),
    }
}

/// The outcome of the search for a key in one block.
pub(crate) enum BlockLookup<'a> {
    Absent,
    Tombstone,
    Value(&'a [u8]),
}

/// Returns `None` if `block` is malformed.
pub(crate) fn find_entry<'a>(mut block: &'a [u8], key: &[u8]) -> Option<BlockLookup<'a>> {
    let mut current_key = KeyBuffer::new();
    while !block.is_empty() {
        take_key(&mut block, &mut current_key)?;
        let value = take_value(&mut block)?;
        match current_key[..].cmp(key) {
            Ordering::Less => {}
            Ordering::Equal => return Some(value.map_or(BlockLookup::Tombstone, BlockLookup::Value)),
            Ordering::Greater => break,
        }
    }
    Some(BlockLookup::Absent)
}

struct EntryOffsets {
    /// Within [`BlockEntries::keys`].
    key: Range<usize>,
    /// Within the block, or `None` for a tombstone.
    value: Option<Range<usize>>,
}

/// The complete keys of one block and the offsets of its values, for a scan in either direction.
#[derive(Default)]
pub(crate) struct BlockEntries {
    keys: Vec<u8>,
    entries: Vec<EntryOffsets>,
}

impl BlockEntries {
    /// Replaces the entries with those of `block`. Returns `None` if it is malformed.
    pub fn parse_block(&mut self, block: &[u8]) -> Option<()> {
        self.keys.clear();
        self.entries.clear();
        let mut input = block;
        let mut previous_key = 0..0;
        while !input.is_empty() {
            let (shared_bytes, suffix) = take_key_parts(&mut input)?;
            if shared_bytes > previous_key.len() {
                return None;
            }
            self.keys.extend_from_within(previous_key.start..previous_key.start + shared_bytes);
            self.keys.extend_from_slice(suffix);
            previous_key = previous_key.end..self.keys.len();
            let value_bytes = take_value(&mut input)?.map(<[u8]>::len);
            let end_offset = block.len() - input.len();
            let value = value_bytes.map(|value_bytes| end_offset - value_bytes..end_offset);
            self.entries.push(EntryOffsets { key: previous_key.clone(), value });
        }
        Some(())
    }

    /// Returns the number of keys below `bound`.
    pub fn count_lower_keys(&self, bound: &[u8]) -> usize {
        self.entries.partition_point(|entry| self.keys[entry.key.clone()] < *bound)
    }

    /// Returns the indexes of the keys in `range`. In most blocks of a scan, those are all.
    pub fn find_range(&self, range: &KeyRange) -> Range<usize> {
        let count = self.entries.len();
        let start =
            if count == 0 || *range.start <= *self.get_key(0) { 0 } else { self.count_lower_keys(&range.start) };
        start..if count == 0 || *self.get_key(count - 1) < *range.end {
            count
        } else {
            self.count_lower_keys(&range.end)
        }
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> &[u8] {
        &self.keys[self.entries[index].key.clone()]
    }

    /// `block` is the argument of the last [`Self::parse_block`].
    #[inline]
    pub fn get_value<'a>(&self, index: usize, block: &'a [u8]) -> Option<&'a [u8]> {
        self.entries[index].value.clone().map(|offsets| &block[offsets])
    }
}
