//! The start bound and the size of each data block. The memory holds it as it is stored, in about eight bytes a block.
//!
//! Invariant: a block's keys are at or above its start, and below the start of the next block.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, preload_memory};
use serde::{Deserialize, Serialize};

use super::encoding::{KeyBuffer, append_key, append_varint, take_key_parts, take_varint};
use super::key::count_shared_bytes;

/// A group of this many blocks starts with a complete bound, and has one key list in the key file.
pub(crate) const GROUP_BLOCK_COUNT: u32 = 16;

/// One round of a search compares this many abbreviations.
const SEARCH_PROBE_COUNT: usize = 12;
/// The usual size of the entries of one group.
const PRELOADED_ENTRY_BYTES: usize = 192;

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
    /// The offset of the next block's entry within [`Index::entries`].
    next_entry_offset: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Index {
    block_count: u32,
    /// For each block, its prefix-compressed start and its size.
    entries: Bytes,
    groups: Box<[Group]>,
    /// The prefix that the starts of all groups share.
    shared_prefix: Key,
    /// The next eight bytes of each group's start, padded with zeros. A search of these misses the CPU's cache far less.
    abbreviations: Box<[u64]>,
}

fn abbreviate_key(suffix: &[u8]) -> u64 {
    let mut bytes = [0; size_of::<u64>()];
    let length = suffix.len().min(bytes.len());
    bytes[..length].copy_from_slice(&suffix[..length]);
    u64::from_be_bytes(bytes)
}

/// Returns the number of the ascending `values` that are below `bound`. The loads of one round are independent, so their
/// cache misses overlap, whereas a binary search has one miss after another.
fn count_lower_values(values: &[u64], bound: u64) -> usize {
    let mut candidates = 0..values.len();
    while !candidates.is_empty() {
        let stride = candidates.len().div_ceil(SEARCH_PROBE_COUNT);
        let probes = values[candidates.clone()].iter().skip(stride - 1).step_by(stride);
        let start = candidates.start + stride * probes.filter(|value| **value < bound).count();
        candidates = start..candidates.end.min(start + stride - 1);
    }
    candidates.start
}

/// The entry of one block.
struct Entry<'a> {
    /// The length of the prefix that its start shares with that of the previous block.
    shared_bytes: usize,
    suffix: &'a [u8],
    block_bytes: u64,
    end_offset: usize,
}

impl Index {
    pub fn get_block_count(&self) -> u32 {
        self.block_count
    }

    pub fn get_size_bytes(&self) -> usize {
        self.entries.len() + size_of_val(&*self.groups) + size_of_val(&*self.abbreviations)
    }

    /// Returns `None` at the end of the index.
    #[inline]
    fn read_entry(&self, offset: usize) -> Option<Entry<'_>> {
        let mut input = &self.entries[offset..];
        let (shared_bytes, suffix) = take_key_parts(&mut input)?;
        let block_bytes = take_varint(&mut input).expect(VALID_INDEX) as u64;
        Some(Entry { shared_bytes, suffix, block_bytes, end_offset: self.entries.len() - input.len() })
    }

    fn get_start(&self, group: &Group) -> &[u8] {
        self.read_entry(group.entry_offset).expect(VALID_INDEX).suffix
    }

    /// Returns the groups whose abbreviations do not tell their order with `bound`. Those before them start below it.
    fn find_tied_groups(&self, bound: &[u8]) -> Range<usize> {
        let Some(suffix) = bound.strip_prefix(&self.shared_prefix[..]) else {
            let count = if *bound < *self.shared_prefix { 0 } else { self.groups.len() };
            return count..count;
        };
        let abbreviation = abbreviate_key(suffix);
        let start = count_lower_values(&self.abbreviations, abbreviation);
        let rest = &self.abbreviations[start..];
        start
            ..start
                + if rest.first() == Some(&abbreviation) {
                    rest.partition_point(|other| *other == abbreviation)
                } else {
                    0
                }
    }

    /// Returns the block after `block`, whose start is the exclusive end of its keys.
    pub fn get_next_block(&self, block: &BlockLocation) -> Option<BlockLocation> {
        let entry = self.read_entry(block.next_entry_offset)?;
        Some(BlockLocation {
            index: block.index + 1,
            offsets: block.offsets.end..block.offsets.end + entry.block_bytes,
            start: Key::from_parts(&[&block.start[..entry.shared_bytes], entry.suffix]),
            next_entry_offset: entry.end_offset,
        })
    }

    /// Returns the block in which a scan in `direction` from `bound` begins: the last one that starts below `bound` or,
    /// for a forward scan, at it.
    pub fn find_block(&self, bound: &[u8], direction: Direction) -> Option<BlockLocation> {
        let is_candidate =
            |ordering: Ordering| ordering.is_lt() || (ordering.is_eq() && direction == Direction::Forward);
        let Range { start, end } = self.find_tied_groups(bound);
        let tied_count =
            self.groups[start..end].partition_point(|group| is_candidate(self.get_start(group).cmp(bound)));
        let group_count = start + tied_count;
        // The length of the prefix that the last candidate shares with `bound`. Most starts need no comparison.
        let mut matching_bytes = 0;
        Some(self.search_group(group_count.checked_sub(1)?, |entry, _| {
            if entry.shared_bytes > matching_bytes {
                return true;
            }
            let rest = &bound[entry.shared_bytes..];
            let count = count_shared_bytes(entry.suffix, rest);
            matching_bytes = entry.shared_bytes + count;
            is_candidate(entry.suffix.get(count).cmp(&rest.get(count)))
        }))
    }

    /// Returns the last block that is stored at or before `offset`.
    pub fn find_offset(&self, offset: u64) -> Option<BlockLocation> {
        let group_count = self.groups.partition_point(|group| group.data_offset <= offset);
        Some(self.search_group(group_count.checked_sub(1)?, |_, (_, block_offset)| block_offset <= offset))
    }

    pub fn get_block(&self, block_index: u32) -> BlockLocation {
        assert!(block_index < self.block_count, "block_index={block_index} of block_count={}", self.block_count);
        self.search_group((block_index / GROUP_BLOCK_COUNT) as usize, |_, (index, _)| index <= block_index)
    }

    /// Returns the block before the first one that is no candidate, given its entry, index and offset. The group's
    /// first block must be one.
    #[inline]
    fn search_group(
        &self,
        group_index: usize,
        mut is_candidate: impl FnMut(&Entry<'_>, (u32, u64)) -> bool,
    ) -> BlockLocation {
        let Group { mut entry_offset, data_offset, .. } = self.groups[group_index];
        preload_memory(&self.entries[entry_offset..self.entries.len().min(entry_offset + PRELOADED_ENTRY_BYTES)]);
        let mut next_index = group_index as u32 * GROUP_BLOCK_COUNT;
        let mut offsets = data_offset..data_offset;
        let mut start = KeyBuffer::new();
        while let Some(entry) =
            self.read_entry(entry_offset).filter(|entry| is_candidate(entry, (next_index, offsets.end)))
        {
            start.truncate(entry.shared_bytes);
            start.extend_from_slice(entry.suffix);
            offsets = offsets.end..offsets.end + entry.block_bytes;
            (next_index, entry_offset) = (next_index + 1, entry.end_offset);
        }
        BlockLocation {
            index: next_index - 1,
            offsets,
            start: Key::copy_from_slice(&start),
            next_entry_offset: entry_offset,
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
        let mut index =
            Index { block_count: self.block_count, entries, groups: self.groups.into(), ..Index::default() };
        if let Some((first, last)) = index.groups.first().zip(index.groups.last()) {
            let shared_bytes = count_shared_bytes(index.get_start(first), index.get_start(last));
            index.shared_prefix = Key::copy_from_slice(&index.get_start(first)[..shared_bytes]);
            let suffixes = index.groups.iter().map(|group| &index.get_start(group)[shared_bytes..]);
            index.abbreviations = suffixes.map(abbreviate_key).collect();
        }
        index
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn test_count_of_lower_values_equals_a_binary_search() {
        for value_count in (0..200).chain([1_727, 1_728, 1_729]) {
            let values: Vec<u64> = (0..value_count).map(|index| index / 3 * 2 + 1).collect();
            for bound in 0..value_count + 3 {
                let expected_count = values.partition_point(|value| *value < bound);
                assert_eq!(count_lower_values(&values, bound), expected_count, "value_count={value_count}");
            }
        }
    }

    #[test]
    fn test_search_equals_a_linear_one() {
        for seed in 0..100 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (prefix_bytes, block_count) = (rng.usize(..4), rng.usize(1..300));
            let mut generate_key = |prefix_bytes| {
                let suffix = Vec::from_iter((0..rng.usize(1..24)).map(|_| [0, 0, 0, 0, 1, 255][rng.usize(..6)]));
                [vec![1; prefix_bytes], suffix].concat()
            };
            let starts = Vec::from_iter(BTreeSet::from_iter((0..block_count).map(|_| generate_key(prefix_bytes))));
            let mut builder = IndexBuilder::default();
            (0..).zip(&starts).for_each(|(index, start)| builder.add_block(start, index * 10..index * 10 + 10, 0));
            let index = builder.finish_index();
            for bound in starts.iter().cloned().chain((0..300).map(|index| generate_key(index % 4))) {
                for direction in [Direction::Forward, Direction::Backward] {
                    let is_candidate =
                        |start: &Vec<u8>| *start < bound || (*start == bound && direction == Direction::Forward);
                    let expected_block =
                        starts.iter().rposition(is_candidate).map(|index| (index as u64 * 10, starts[index].clone()));
                    let block =
                        index.find_block(&bound, direction).map(|block| (block.offsets.start, block.start.to_vec()));
                    assert_eq!(block, expected_block, "seed={seed}, bound={bound:?}, direction={direction:?}");
                }
            }
        }
    }
}
