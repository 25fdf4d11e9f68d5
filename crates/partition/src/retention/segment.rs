//! The index of a run of consecutive records: a hash table in memory until it is sealed, and then pages in the store.
//!
//! A page holds sorted entries of 8 bytes: a prefix of the hash of a record's id, and the record's offset in the
//! segment. The first bits of the hash select the page, so a lookup reads one page and needs no directory.

use super::filter::{Filter, FilterProbe};
use crate::layout::RETENTION_INDEX;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::{Column, Effect, GroupStore, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

const OFFSET_BITS: u32 = 18;
const OFFSET_MASK: u64 = (1 << OFFSET_BITS) - 1;
/// Bounds what a new leader loads before it serves. It is just below a count at which the hash tables double.
pub(super) const MAX_SEGMENT_RECORD_COUNT: usize = (1 << OFFSET_BITS) * 5 / 6;
/// Sharding bounds the pause of a rehash, and of one step of a seal.
const SHARD_COUNT: usize = 16;
/// The mean page has between half of this number of entries and all of it.
const MAX_MEAN_PAGE_ENTRY_COUNT: usize = 512;
/// The pages that one step writes unless the batch fills, and that one step reads.
const WRITE_STEP_PAGE_COUNT: usize = 32;
const READ_STEP_PAGE_COUNT: usize = 128;

/// A hash in little-endian order. Unlike a `u64`, it adds no padding to the entry of a hash table.
type HashBytes = [u8; size_of::<u64>()];

/// The kinds of key in [`RETENTION_INDEX`].
#[derive(Clone, Copy)]
pub(super) enum IndexKey {
    /// The hashes of a part of an unsealed segment in sequence order, by its end sequence.
    Block = 0,
    /// The first sequence and the [`Summary`] of a sealed segment, by that sequence.
    Segment = 0x10,
    /// A page of a sealed segment, by the segment's first sequence and the page's index.
    Page = 0x20,
}

impl IndexKey {
    /// `column` holds the records that are indexed.
    pub(super) fn build_key(self, column: Column, sequence: u64) -> Key {
        Key::from_parts(&[&[self as u8 | column.0], &sequence.to_be_bytes()])
    }

    pub(super) fn build_range_below(self, column: Column, end_sequence: u64) -> KeyRange {
        KeyRange { start: self.build_key(column, 0), end: self.build_key(column, end_sequence) }
    }
}

/// Describes the records of a block or of a segment.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) end_sequence: u64,
    pub(super) expiry_ms: u64,
    /// The attempt floor that must hold once the records are dropped.
    pub(super) floor: Timestamp,
}

impl Summary {
    pub(super) fn append_summary(&mut self, later: Self) {
        self.end_sequence = later.end_sequence;
        self.expiry_ms = self.expiry_ms.max(later.expiry_ms);
        self.floor = self.floor.max(later.floor);
    }
}

/// Returns the index of the one of `part_count` equal ranges that contains `hash`.
fn select_part(hash: u64, part_count: usize) -> usize {
    ((u128::from(hash) * part_count as u128) >> u64::BITS) as usize
}

pub(super) fn create_probe(hash: u64) -> FilterProbe {
    FilterProbe::new(hash & !OFFSET_MASK)
}

/// A filter that covers the pages before `next_page_index`.
pub(super) struct FilterBuilder {
    pub(super) filter: Filter,
    pub(super) next_page_index: usize,
}

pub(super) struct Segment {
    column: Column,
    first_sequence: u64,
    summary: Summary,
    /// The offset of the latest record by hash. There is no shard once the segment is sealed.
    shards: Vec<FxHashMap<HashBytes, u32>>,
    /// A new leader has none at first, and reads a page for each lookup.
    filter: Option<Filter>,
}

impl Segment {
    pub(super) fn new(column: Column, first_sequence: u64) -> Self {
        let summary = Summary { end_sequence: first_sequence, ..Summary::default() };
        Self { shards: vec![FxHashMap::default(); SHARD_COUNT], ..Self::from_sealed(column, first_sequence, summary) }
    }

    pub(super) fn from_sealed(column: Column, first_sequence: u64, summary: Summary) -> Self {
        Self { column, first_sequence, summary, shards: Vec::new(), filter: None }
    }

    pub(super) fn get_first_sequence(&self) -> u64 {
        self.first_sequence
    }

    pub(super) fn get_summary(&self) -> Summary {
        self.summary
    }

    pub(super) fn count_records(&self) -> usize {
        (self.summary.end_sequence - self.first_sequence) as usize
    }

    /// Returns whether the offsets of `record_count` further records fit an entry.
    pub(super) fn has_capacity(&self, record_count: usize) -> bool {
        self.count_records() + record_count <= 1 << OFFSET_BITS
    }

    pub(super) fn is_sealed(&self) -> bool {
        self.shards.is_empty()
    }

    pub(super) fn get_filter(&self) -> Option<&Filter> {
        self.filter.as_ref()
    }

    pub(super) fn get_filter_mut(&mut self) -> Option<&mut Filter> {
        self.filter.as_mut()
    }

    /// The segment must be sealed.
    pub(super) fn drop_filter(&mut self) {
        self.filter = None;
    }

    /// A slot of a hash table has one control byte.
    pub(super) fn count_table_bytes(&self) -> usize {
        self.shards.iter().map(|shard| shard.capacity() * 8 / 7).sum::<usize>() * (size_of::<(HashBytes, u32)>() + 1)
    }

    /// Adds the records that follow the segment's last one. `summary` describes them.
    pub(super) fn add_records(&mut self, hashes: impl Iterator<Item = u64>, summary: Summary) {
        for (offset, hash) in (self.count_records() as u32..).zip(hashes) {
            self.shards[select_part(hash, SHARD_COUNT)].insert(hash.to_le_bytes(), offset);
        }
        self.summary.append_summary(summary);
        assert!(self.has_capacity(0), "record_count={} overflows an entry", self.count_records());
    }

    fn count_pages(&self) -> usize {
        self.count_records().div_ceil(MAX_MEAN_PAGE_ENTRY_COUNT).next_power_of_two()
    }

    fn build_page_key(&self, page_index: usize) -> Key {
        let prefix = IndexKey::Page.build_key(self.column, self.first_sequence);
        Key::from_parts(&[&prefix, &(page_index as u16).to_be_bytes()])
    }

    /// Returns whether [`Self::find_sequence`] has to look at the hash table or at a page.
    #[inline]
    pub(super) fn may_contain(&self, probe: &FilterProbe) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.may_contain(probe))
    }

    /// Returns the key of the page for `hash`, if the segment is sealed.
    pub(super) fn find_page_key(&self, hash: u64) -> Option<Key> {
        self.is_sealed().then(|| self.build_page_key(select_part(hash, self.count_pages())))
    }

    /// Returns the highest sequence below `end_sequence` whose entry matches `hash`.
    pub(super) fn find_sequence(&self, store: &mut dyn GroupStore, hash: u64, end_sequence: u64) -> Option<u64> {
        let convert_offset = |offset| Some(self.first_sequence + offset).filter(|sequence| *sequence < end_sequence);
        let Some(key) = self.find_page_key(hash) else {
            return convert_offset(u64::from(*self.shards[select_part(hash, SHARD_COUNT)].get(&hash.to_le_bytes())?));
        };
        let page = store.get(RETENTION_INDEX, &key)?;
        let (entries, _) = page.as_chunks();
        // Hashes are uniform, so this estimate is a few cache lines from the entry. A binary search misses six.
        let estimate = select_part(hash << self.count_pages().ilog2(), entries.len());
        let is_before_end = |entry: &[u8; 8]| u64::from_le_bytes(*entry) <= hash | OFFSET_MASK;
        let start_index = entries[..estimate].iter().rposition(is_before_end).unwrap_or(0);
        let end_index = start_index + entries[start_index..].iter().take_while(|entry| is_before_end(entry)).count();
        let entries = entries[..end_index].iter().rev().map(|entry| u64::from_le_bytes(*entry));
        entries.take_while(|entry| entry ^ hash <= OFFSET_MASK).find_map(|entry| convert_offset(entry & OFFSET_MASK))
    }

    /// Adds the next pages to `builder`, and writes them unless the segment is sealed. Returns whether pages remain.
    pub(super) fn advance_builder(&self, store: &mut dyn GroupStore, builder: &mut FilterBuilder) -> bool {
        if self.is_sealed() {
            self.read_pages(store, builder);
        } else {
            let end_page_index = self.count_pages().min(builder.next_page_index + WRITE_STEP_PAGE_COUNT);
            self.write_pages(store, builder);
            while builder.next_page_index < end_page_index && !store.is_batch_full() {
                self.write_pages(store, builder);
            }
        }
        builder.next_page_index < self.count_pages()
    }

    /// Replaces the hash table, if any, with the filter of all pages.
    pub(super) fn install_filter(&mut self, filter: Filter) {
        self.shards = Vec::new();
        self.filter = Some(filter);
    }

    /// Writes the pages of one shard, or one page. An empty page is not written. What an interrupted seal has left
    /// under its key only adds false matches.
    fn write_pages(&self, store: &mut dyn GroupStore, builder: &mut FilterBuilder) {
        let page_count = self.count_pages();
        let end_page_index = builder.next_page_index + page_count.div_ceil(SHARD_COUNT);
        let [start, end] = [builder.next_page_index, end_page_index].map(|index| index * SHARD_COUNT / page_count);
        let build_entry = |(&hash, &offset)| u64::from_le_bytes(hash) & !OFFSET_MASK | u64::from(offset);
        let mut entries: Vec<u64> = self.shards[start..end].iter().flatten().map(build_entry).collect();
        entries.sort_unstable();
        for page in entries.chunk_by(|&left, &right| select_part(left, page_count) == select_part(right, page_count)) {
            let key = self.build_page_key(select_part(page[0], page_count));
            let value = page.iter().map(|entry| entry.to_le_bytes()).collect::<Vec<_>>().into_flattened().into();
            store.write(Effect::Put { column: RETENTION_INDEX, key, value });
        }
        entries.iter().for_each(|&entry| builder.filter.insert_hash(&create_probe(entry)));
        builder.next_page_index = end_page_index;
    }

    fn read_pages(&self, store: &mut dyn GroupStore, builder: &mut FilterBuilder) {
        const STEP_BYTES: usize = READ_STEP_PAGE_COUNT * MAX_MEAN_PAGE_ENTRY_COUNT * size_of::<u64>();
        let start = self.build_page_key(builder.next_page_index);
        let mut range = KeyRange { start, end: IndexKey::Page.build_key(self.column, u64::MAX) };
        if !store.prepare_urgent_scan_step(RETENTION_INDEX, &range, STEP_BYTES) {
            return;
        }
        builder.next_page_index += READ_STEP_PAGE_COUNT;
        range.end = self.build_page_key(builder.next_page_index);
        store.scan(RETENTION_INDEX, &range, Direction::Forward, &mut |_, page| {
            for entry in page.as_chunks().0 {
                builder.filter.insert_hash(&create_probe(u64::from_le_bytes(*entry)));
            }
            true
        });
    }
}
