//! The start bound and the size of each data block. The memory holds it as it is stored, in about eight bytes a block.
//!
//! Invariant: a block's keys are at or above its start, and below the start of the next block.

use std::ops::Range;

use bytes::Bytes;
use coppicedb_model::{Direction, Key};
use serde::{Deserialize, Serialize};

use super::encoding::{KeyBuffer, append_key, append_varint, take_key, take_key_parts, take_varint};

/// A group of this many blocks starts with a complete bound, and has one key list in the key file.
pub(crate) const GROUP_BLOCK_COUNT: u32 = 16;

const VALID_INDEX: &str = "the index was verified by its checksum";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Group {
    /// Within [`Index::entries`].
    entry_offset: usize,
    /// Within the table file.
    data_offset: u64,
    /// Within the key file.
    key_list_offset: u64,
}

/// Where a data block is stored, and which keys it can hold.
#[derive(Clone, Debug)]
pub(crate) struct BlockLocation {
    pub index: u32,
    pub offsets: Range<u64>,
    pub start: Key,
    /// The start of the next block, unless this is the last one.
    pub end: Option<Key>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Index {
    block_count: u32,
    /// For each block, its prefix-compressed start and its size.
    entries: Bytes,
    groups: Box<[Group]>,
}

/// Decodes the entries of consecutive blocks.
struct EntryReader<'a> {
    input: &'a [u8],
    /// The block that the next call of [`Self::read_entry`] decodes.
    next_index: u32,
    start: KeyBuffer,
    offsets: Range<u64>,
}

impl EntryReader<'_> {
    /// Returns false after the last block.
    fn read_entry(&mut self) -> bool {
        if self.input.is_empty() {
            return false;
        }
        take_key(&mut self.input, &mut self.start).expect(VALID_INDEX);
        self.offsets = self.offsets.end..self.offsets.end + take_varint(&mut self.input).expect(VALID_INDEX) as u64;
        self.next_index += 1;
        true
    }
}

impl Index {
    pub fn get_block_count(&self) -> u32 {
        self.block_count
    }

    pub fn get_size_bytes(&self) -> usize {
        self.entries.len() + size_of_val(&*self.groups)
    }

    fn read_group(&self, group_index: usize) -> EntryReader<'_> {
        let Group { entry_offset, data_offset, .. } = self.groups[group_index];
        EntryReader {
            input: &self.entries[entry_offset..],
            next_index: group_index as u32 * GROUP_BLOCK_COUNT,
            start: KeyBuffer::new(),
            offsets: data_offset..data_offset,
        }
    }

    /// Returns the block in which a scan in `direction` from `bound` begins: the last one that starts below `bound` or,
    /// for a forward scan, at it.
    pub fn find_block(&self, bound: &[u8], direction: Direction) -> Option<BlockLocation> {
        let is_candidate = |start: &[u8]| match direction {
            Direction::Forward => start <= bound,
            Direction::Backward => start < bound,
        };
        let group_count = self.groups.partition_point(|group| {
            is_candidate(take_key_parts(&mut &self.entries[group.entry_offset..]).expect(VALID_INDEX).1)
        });
        Some(self.search_group(group_count.checked_sub(1)?, |reader| is_candidate(&reader.start)))
    }

    /// Returns the last block that is stored at or before `offset`.
    pub fn find_offset(&self, offset: u64) -> Option<BlockLocation> {
        let group_count = self.groups.partition_point(|group| group.data_offset <= offset);
        Some(self.search_group(group_count.checked_sub(1)?, |reader| reader.offsets.start <= offset))
    }

    pub fn get_block(&self, block_index: u32) -> BlockLocation {
        assert!(block_index < self.block_count, "block_index={block_index} of block_count={}", self.block_count);
        self.search_group((block_index / GROUP_BLOCK_COUNT) as usize, |reader| reader.next_index <= block_index + 1)
    }

    /// Returns the block before the first one that is no candidate. The group's first block must be one.
    fn search_group(&self, group_index: usize, is_candidate: impl Fn(&EntryReader<'_>) -> bool) -> BlockLocation {
        let mut reader = self.read_group(group_index);
        reader.read_entry();
        let mut start = KeyBuffer::new();
        loop {
            let (index, offsets) = (reader.next_index - 1, reader.offsets.clone());
            start.clear();
            start.extend_from_slice(&reader.start);
            let has_next_block = reader.read_entry();
            if !has_next_block || !is_candidate(&reader) {
                let end = has_next_block.then(|| Key::copy_from_slice(&reader.start));
                return BlockLocation { index, offsets, start: Key::copy_from_slice(&start), end };
            }
        }
    }

    /// Returns the offset of the key list of a group, or `None` after the last group.
    pub fn get_key_list_offset(&self, group_index: u32) -> Option<u64> {
        self.groups.get(group_index as usize).map(|group| group.key_list_offset)
    }
}

#[derive(Default)]
pub(crate) struct IndexBuilder {
    block_count: u32,
    entries: Vec<u8>,
    groups: Vec<Group>,
    last_start: Vec<u8>,
}

impl IndexBuilder {
    /// `key_list_offset` is the offset of the key list that has the block's keys.
    pub fn add_block(&mut self, start: &[u8], offsets: Range<u64>, key_list_offset: u64) {
        if self.is_group_complete() {
            self.groups.push(Group { entry_offset: self.entries.len(), data_offset: offsets.start, key_list_offset });
            self.last_start.clear();
        }
        append_key(&mut self.entries, &self.last_start, start);
        append_varint(&mut self.entries, (offsets.end - offsets.start) as usize);
        start.clone_into(&mut self.last_start);
        self.block_count += 1;
    }

    pub fn is_group_complete(&self) -> bool {
        self.block_count.is_multiple_of(GROUP_BLOCK_COUNT)
    }

    pub fn finish_index(self) -> Index {
        let entries = self.entries.into_boxed_slice().into();
        Index { block_count: self.block_count, entries, groups: self.groups.into() }
    }
}
