//! Finds the sequence number of a record by the hash of its id, in bounded memory
//! (`journal/decisions/431-record-index-on-disk.md`).
//!
//! New records enter the open segment, which is logged in blocks. A closed segment is sealed in the background, and
//! only its filter stays in memory. A new leader loads the blocks, and serves while it builds the filters from the
//! pages.
//!
//! Invariants: the sealed segments, the blocks and the open block cover consecutive sequence numbers, in that order.
//! The memory limit changes only how many pages a lookup reads.

use super::filter::Filter;
use super::segment::{FilterBuilder, IndexKey, MAX_SEGMENT_RECORD_COUNT, Segment, Summary, create_probe};
use crate::layout::RETENTION_INDEX;
use bytes::Bytes;
use coppicedb_model::{Direction, Key};
use coppicedb_protocol::{Column, Effect, GroupStore, Timestamp, decode_stored, encode};
use smallvec::SmallVec;
use std::cell::Cell;
use std::mem;

/// A new leader reads the records of the open block, so a block ends at either of these limits.
const MAX_BLOCK_RECORD_COUNT: usize = 1_024;
const MAX_BLOCK_RECORD_BYTES: usize = 256 << 10;
/// At this size, about one lookup in 11,000 passes a filter falsely. A larger filter costs more reads of items than it saves
/// reads of pages, since the item cache gives up that memory.
const MAX_FILTER_BYTES_PER_RECORD: f64 = 3.0;
/// The capacity of [`ExcludedHashes`]. It covers the lookups of one log between a prepare and its commit.
const EXCLUDED_HASH_COUNT: usize = 128;
/// The shares of the memory limit. The remainder is for the segment that is being sealed.
const FILTER_MEMORY_SHARE: f64 = 0.6;
const TABLE_MEMORY_SHARE: f64 = 0.3;
/// The open segment's memory is measured once for this many records.
const MEMORY_CHECK_RECORD_COUNT: usize = 64;
/// This many reads of single pages cost about as much as one part of a filter, which takes half a millisecond.
const PAGE_READS_PER_PART: u64 = 256;
const MAX_EXTRA_PART_COUNT: u64 = 15;

/// The size of the indexes of retry records and tokens.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct RecordIndexSize {
    pub record_count: usize,
    pub memory_bytes: usize,
}

pub(super) struct RecordIndex {
    column: Column,
    /// In sequence order.
    closed_segments: Vec<Segment>,
    open_segment: Segment,
    /// The last records of the open segment, which no stored block has.
    open_block: OpenBlock,
    /// The number of closed segments without a filter. `builder` belongs to the first of them.
    unfiltered_segment_count: usize,
    builder: Option<FilterBuilder>,
    excluded_hashes: ExcludedHashes,
    max_bytes_per_record: f64,
    latest_floor: Timestamp,
    page_read_count: Cell<u64>,
    /// The reads of pages without a filter since the last background step.
    unfiltered_read_count: Cell<u64>,
}

#[derive(Default)]
struct OpenBlock {
    summary: Summary,
    hashes: Vec<[u8; size_of::<u64>()]>,
    record_bytes: usize,
}

/// Recent hashes that the filter of every closed segment excludes. A request looks each of its ids up several times.
struct ExcludedHashes(Box<[Cell<u64>; EXCLUDED_HASH_COUNT]>);

impl ExcludedHashes {
    /// Each slot starts with a hash that belongs to another slot.
    fn new() -> Self {
        Self(Box::new(std::array::from_fn(|index| Cell::new(!index as u64))))
    }

    fn get_slot(&self, hash: u64) -> &Cell<u64> {
        &self.0[hash as usize % EXCLUDED_HASH_COUNT]
    }
}

/// Returns the size of a new filter for `segment`.
fn compute_filter_bytes(segment: &Segment, max_bytes_per_record: f64) -> usize {
    let bytes_per_record = MAX_FILTER_BYTES_PER_RECORD.min(max_bytes_per_record * FILTER_MEMORY_SHARE);
    (segment.count_records() as f64 * bytes_per_record) as usize
}

fn delete_blocks(store: &mut dyn GroupStore, column: Column, last_end_sequence: u64) {
    let range = IndexKey::Block.build_range_below(column, last_end_sequence + 1);
    store.write(Effect::DeleteRange { column: RETENTION_INDEX, range });
}

impl RecordIndex {
    /// The caller then passes the records from [`Self::get_end_sequence`] on to [`Self::add_record`].
    pub(super) fn load(store: &mut dyn GroupStore, column: Column) -> Self {
        let mut index = Self {
            column,
            closed_segments: Vec::new(),
            open_segment: Segment::new(column, 0),
            open_block: OpenBlock::default(),
            unfiltered_segment_count: 0,
            builder: None,
            excluded_hashes: ExcludedHashes::new(),
            max_bytes_per_record: f64::MAX,
            latest_floor: Timestamp::default(),
            page_read_count: Cell::new(0),
            unfiltered_read_count: Cell::new(0),
        };
        let [segments, blocks] =
            [IndexKey::Segment, IndexKey::Block].map(|kind| kind.build_range_below(column, u64::MAX));
        store.scan(RETENTION_INDEX, &segments, Direction::Forward, &mut |_, value| {
            let (first_sequence, summary): (u64, Summary) = decode_stored(value);
            index.latest_floor = index.latest_floor.max(summary.floor);
            index.open_segment = Segment::from_sealed(column, first_sequence, summary);
            index.start_segment();
            true
        });
        store.scan(RETENTION_INDEX, &blocks, Direction::Forward, &mut |_, value| {
            let (summary, hashes): (Summary, &[u8]) = decode_stored(value);
            index.extend_open_segment(hashes.as_chunks().0, summary);
            if index.open_segment.count_records() >= MAX_SEGMENT_RECORD_COUNT {
                index.start_segment();
            }
            true
        });
        index
    }

    /// Returns the sequence number of the next record.
    pub(super) fn get_end_sequence(&self) -> u64 {
        self.open_segment.get_summary().end_sequence
    }

    /// Returns the highest floor of any record that this leader has seen.
    pub(super) fn get_latest_floor(&self) -> Timestamp {
        self.latest_floor
    }

    pub(super) fn take_page_read_count(&mut self) -> u64 {
        self.page_read_count.take()
    }

    fn extend_open_segment(&mut self, hashes: &[[u8; size_of::<u64>()]], summary: Summary) {
        let first_sequence = summary.end_sequence - hashes.len() as u64;
        // The earlier records have expired, or their blocks are unreadable.
        if first_sequence != self.get_end_sequence() {
            self.open_segment = Segment::new(self.column, first_sequence);
        } else if !self.open_segment.has_capacity(hashes.len()) {
            // A salvage loads every record whose blocks and pages are unreadable.
            self.start_segment();
        }
        self.open_segment.add_records(hashes.iter().map(|hash| u64::from_le_bytes(*hash)), summary);
        self.latest_floor = self.latest_floor.max(summary.floor);
    }

    /// Adds the record that `summary` describes. It is followed by [`Self::write_full_block`], except during a load.
    pub(super) fn add_record(&mut self, hash: u64, summary: Summary, size_bytes: usize) {
        self.extend_open_segment(&[hash.to_le_bytes()], summary);
        self.open_block.hashes.push(hash.to_le_bytes());
        self.open_block.summary.append_summary(summary);
        self.open_block.record_bytes += size_bytes;
    }

    pub(super) fn write_full_block(&mut self, store: &mut dyn GroupStore) {
        if self.is_open_segment_full() {
            self.close_segment(store);
        } else if self.open_block.hashes.len() >= MAX_BLOCK_RECORD_COUNT
            || self.open_block.record_bytes >= MAX_BLOCK_RECORD_BYTES
        {
            self.write_block(store);
        }
    }

    fn is_open_segment_full(&self) -> bool {
        let record_count = self.open_segment.count_records();
        record_count >= MAX_SEGMENT_RECORD_COUNT
            || (record_count >= MAX_BLOCK_RECORD_COUNT
                && record_count.is_multiple_of(MEMORY_CHECK_RECORD_COUNT)
                && self.open_segment.count_table_bytes() > self.compute_memory_limit(TABLE_MEMORY_SHARE))
    }

    fn write_block(&mut self, store: &mut dyn GroupStore) {
        let OpenBlock { summary, hashes, .. } = mem::take(&mut self.open_block);
        if !hashes.is_empty() {
            let key = IndexKey::Block.build_key(self.column, summary.end_sequence);
            let value = encode(&(summary, Bytes::from(hashes.into_flattened())));
            store.write(Effect::Put { column: RETENTION_INDEX, key, value });
        }
    }

    fn start_segment(&mut self) {
        let segment = Segment::new(self.column, self.get_end_sequence());
        self.closed_segments.push(mem::replace(&mut self.open_segment, segment));
        self.unfiltered_segment_count += 1;
        self.excluded_hashes = ExcludedHashes::new();
    }

    /// Ends the open segment, so that its records can expire.
    pub(super) fn close_segment(&mut self, store: &mut dyn GroupStore) {
        if self.open_segment.count_records() > 0 {
            self.write_block(store);
            self.start_segment();
        }
    }

    /// Drops the segments whose records have all expired, and returns their summary.
    pub(super) fn expire_segments(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64) -> Option<Summary> {
        let is_expired = |segment: &&Segment| segment.get_summary().expiry_ms < elapsed_ms;
        let expired_count = self.closed_segments.iter().take_while(is_expired).count();
        if expired_count == 0 {
            return None;
        }
        let mut summary = Summary::default();
        for segment in self.closed_segments.drain(..expired_count) {
            summary.append_summary(segment.get_summary());
            if segment.get_filter().is_none() {
                self.unfiltered_segment_count -= 1;
                self.builder = None;
            }
            if segment.is_sealed() {
                let key = IndexKey::Segment.build_key(self.column, segment.get_first_sequence());
                store.write(Effect::Delete { column: RETENTION_INDEX, key });
            } else {
                delete_blocks(store, self.column, summary.end_sequence);
            }
        }
        let range = IndexKey::Page.build_range_below(self.column, summary.end_sequence);
        store.write(Effect::DeleteRange { column: RETENTION_INDEX, range });
        Some(summary)
    }

    /// Returns the closed segments whose filters do not rule `hash` out, the newest first.
    fn list_closed_candidates(&self, hash: u64) -> SmallVec<[&Segment; 2]> {
        let excluded_hash = self.excluded_hashes.get_slot(hash);
        if excluded_hash.get() == hash {
            return SmallVec::new();
        }
        self.closed_segments.iter().filter_map(Segment::get_filter).for_each(|filter| filter.preload_block(hash));
        let probe = create_probe(hash);
        let segments: SmallVec<_> =
            self.closed_segments.iter().rev().filter(|segment| segment.may_contain(&probe)).collect();
        if segments.is_empty() {
            excluded_hash.set(hash);
        }
        segments
    }

    /// Returns the highest sequence number below `end_sequence` of a record that may have `hash`. Repeated calls reach
    /// the latest record that has it.
    pub(super) fn find_sequence(&self, store: &mut dyn GroupStore, hash: u64, end_sequence: u64) -> Option<u64> {
        if let Some(sequence) = self.open_segment.find_sequence(store, hash, end_sequence) {
            return Some(sequence);
        }
        self.list_closed_candidates(hash).into_iter().find_map(|segment| {
            if segment.is_sealed() {
                self.page_read_count.update(|count| count + 1);
                self.unfiltered_read_count.update(|count| count + u64::from(segment.get_filter().is_none()));
            }
            segment.find_sequence(store, hash, end_sequence)
        })
    }

    /// Returns the keys of the pages that a lookup of `hash` can read.
    pub(super) fn iterate_page_keys(&self, hash: u64) -> impl Iterator<Item = Key> {
        self.list_closed_candidates(hash).into_iter().filter_map(move |segment| segment.find_page_key(hash))
    }

    pub(super) fn has_background_work(&self) -> bool {
        self.unfiltered_segment_count > 0
    }

    /// Spends about as much on the missing filters as lookups have spent on pages since the last step. Otherwise the
    /// long turns of a busy new leader would delay the steps that shorten them.
    pub(super) fn run_background_step(&mut self, store: &mut dyn GroupStore) {
        let extra_part_count = self.unfiltered_read_count.take() / PAGE_READS_PER_PART;
        self.build_filter_part(store);
        for _ in 0..extra_part_count.min(MAX_EXTRA_PART_COUNT) {
            if !store.is_batch_full() {
                self.build_filter_part(store);
            }
        }
    }

    /// Seals a part of the oldest segment without a filter, or reads a part of its pages.
    fn build_filter_part(&mut self, store: &mut dyn GroupStore) {
        let Some(segment) = self.closed_segments.iter_mut().find(|segment| segment.get_filter().is_none()) else {
            return;
        };
        let mut builder = self.builder.take().unwrap_or_else(|| {
            let filter = Filter::new(compute_filter_bytes(segment, self.max_bytes_per_record));
            FilterBuilder { filter, next_page_index: 0 }
        });
        if segment.advance_builder(store, &mut builder) {
            self.builder = Some(builder);
            return;
        }
        if !segment.is_sealed() {
            let key = IndexKey::Segment.build_key(self.column, segment.get_first_sequence());
            let value = encode(&(segment.get_first_sequence(), segment.get_summary()));
            store.write(Effect::Put { column: RETENTION_INDEX, key, value });
            delete_blocks(store, self.column, segment.get_summary().end_sequence);
        }
        segment.install_filter(builder.filter);
        self.unfiltered_segment_count -= 1;
    }

    pub(super) fn count_records(&self) -> usize {
        let first_segment = self.closed_segments.first().unwrap_or(&self.open_segment);
        (self.get_end_sequence() - first_segment.get_first_sequence()) as usize
    }

    fn count_filter_bytes(&self) -> usize {
        self.closed_segments.iter().filter_map(Segment::get_filter).map(Filter::get_size_bytes).sum()
    }

    pub(super) fn measure_size(&self) -> RecordIndexSize {
        let segments = self.closed_segments.iter().chain([&self.open_segment]);
        let table_bytes: usize = segments.map(Segment::count_table_bytes).sum();
        let builder_bytes = self.builder.as_ref().map_or(0, |builder| builder.filter.get_size_bytes());
        let memory_bytes =
            size_of_val(&*self.closed_segments) + table_bytes + builder_bytes + self.count_filter_bytes();
        RecordIndexSize { record_count: self.count_records(), memory_bytes }
    }

    fn compute_memory_limit(&self, share: f64) -> usize {
        (self.count_records() as f64 * self.max_bytes_per_record * share) as usize
    }

    /// Halves the filters with the most bytes for each record until all fit, or starts to replace one that is too small.
    pub(super) fn limit_memory(&mut self, max_bytes_per_record: f64) {
        self.max_bytes_per_record = max_bytes_per_record;
        self.drop_undersized_filter();
        while self.count_filter_bytes() > self.compute_memory_limit(FILTER_MEMORY_SHARE) {
            let filters = self.closed_segments.iter_mut().filter_map(|segment| {
                let record_count = segment.count_records() as f64;
                let filter = segment.get_filter_mut().filter(|filter| filter.can_halve())?;
                Some((filter.get_size_bytes() as f64 / record_count, filter))
            });
            let Some((_, filter)) = filters.max_by(|left, right| left.0.total_cmp(&right.0)) else { return };
            filter.halve_size();
        }
    }

    /// Drops one filter that a lower limit has left too small, if no other is missing and a larger one fits. The
    /// background steps then build it again. A node has a low limit while it leads the groups of others.
    fn drop_undersized_filter(&mut self) {
        if self.has_background_work() {
            return;
        }
        let free_bytes = self.compute_memory_limit(FILTER_MEMORY_SHARE).saturating_sub(self.count_filter_bytes());
        let is_undersized = |segment: &&mut Segment| {
            let new_bytes = compute_filter_bytes(segment, self.max_bytes_per_record);
            segment.get_filter().is_some_and(|filter| {
                filter.is_far_smaller_than(new_bytes) && new_bytes - filter.get_size_bytes() <= free_bytes
            })
        };
        if let Some(segment) = self.closed_segments.iter_mut().rfind(is_undersized) {
            segment.drop_filter();
            self.unfiltered_segment_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::RETRY_RECORDS;
    use coppicedb_model::KeyRange;
    use coppicedb_protocol::{MemoryGroupStore, MonotonicTime};

    /// An index, and the hash of each sequence number. A record expires at its sequence number.
    struct Fixture {
        store: MemoryGroupStore,
        index: RecordIndex,
        hashes: Vec<u64>,
        rng: fastrand::Rng,
    }

    impl Fixture {
        fn new(seed: u64) -> Self {
            let mut store = MemoryGroupStore::default();
            let index = RecordIndex::load(&mut store, RETRY_RECORDS);
            Self { store, index, hashes: Vec::new(), rng: fastrand::Rng::with_seed(seed) }
        }

        fn index_record(&mut self, sequence: u64) {
            let summary = Summary { end_sequence: sequence + 1, expiry_ms: sequence, floor: Timestamp(sequence) };
            self.index.add_record(self.hashes[sequence as usize], summary, 50);
        }

        fn append_hash(&mut self, hash: u64) {
            self.hashes.push(hash);
            self.index_record(self.hashes.len() as u64 - 1);
            self.index.write_full_block(&mut self.store);
        }

        fn append_random_hashes(&mut self, record_count: usize) {
            for _ in 0..record_count {
                let hash = self.rng.u64(..);
                self.append_hash(hash);
            }
        }

        /// Starts a new batch first, as each turn of a leader does.
        fn run_step(&mut self) {
            self.store.finish_batch(MonotonicTime::default());
            self.index.run_background_step(&mut self.store);
        }

        fn finish_background_work(&mut self) {
            while self.index.has_background_work() {
                self.run_step();
            }
        }

        fn replace_leader(&mut self) {
            let first_sequence = (self.hashes.len() - self.index.count_records()) as u64;
            self.index = RecordIndex::load(&mut self.store, RETRY_RECORDS);
            for sequence in self.index.get_end_sequence().max(first_sequence)..self.hashes.len() as u64 {
                self.index_record(sequence);
            }
        }

        fn find_sequence(&mut self, hash: u64) -> Option<u64> {
            self.index.find_sequence(&mut self.store, hash, u64::MAX)
        }

        fn assert_records_are_found(&mut self, first_sequence: usize) {
            for sequence in (first_sequence..self.hashes.len()).rev().step_by(997) {
                assert_eq!(self.find_sequence(self.hashes[sequence]), Some(sequence as u64));
            }
        }

        fn count_page_reads(&mut self, absent_hash_count: usize) -> u64 {
            self.index.take_page_read_count();
            for _ in 0..absent_hash_count {
                let hash = self.rng.u64(..);
                assert_eq!(self.find_sequence(hash), None);
            }
            self.index.take_page_read_count()
        }
    }

    #[test]
    fn test_live_records_are_found_after_any_sequence_of_steps() {
        for seed in 0..8 {
            let mut fixture = Fixture::new(seed);
            let mut elapsed_ms = 0;
            for _ in 0..120 {
                match fixture.rng.u8(..8) {
                    0 | 1 => {
                        let record_count = 1 << fixture.rng.u32(..19);
                        fixture.append_random_hashes(record_count);
                    }
                    2 => fixture.index.close_segment(&mut fixture.store),
                    3 => fixture.replace_leader(),
                    4 => fixture.index.limit_memory(f64::from(1 << fixture.rng.u32(..8))),
                    5 => {
                        elapsed_ms = fixture.rng.usize(elapsed_ms..=fixture.hashes.len());
                        fixture.index.expire_segments(&mut fixture.store, elapsed_ms as u64);
                    }
                    _ => (0..fixture.rng.u8(..20)).for_each(|_| fixture.run_step()),
                }
                fixture.assert_records_are_found(elapsed_ms);
            }
            fixture.index.close_segment(&mut fixture.store);
            fixture.index.expire_segments(&mut fixture.store, u64::MAX);
            fixture.store.scan(RETENTION_INDEX, &KeyRange::ALL, Direction::Forward, &mut |key, _| {
                panic!("seed={seed}: key={key:?} has outlived every record")
            });
        }
    }

    #[test]
    fn test_new_leader_answers_before_it_has_filters() {
        let mut fixture = Fixture::new(1);
        fixture.append_random_hashes(3 * MAX_SEGMENT_RECORD_COUNT + 10_000);
        fixture.finish_background_work();
        fixture.replace_leader();
        assert!(fixture.index.measure_size().memory_bytes < 10_000 * 34);
        fixture.assert_records_are_found(0);
        assert_eq!(fixture.count_page_reads(10_000), 3 * 10_000);
        fixture.finish_background_work();
        assert!(fixture.count_page_reads(10_000) < 10);
    }

    #[test]
    fn test_any_count_of_records_loads_without_a_readable_index() {
        let mut fixture = Fixture::new(4);
        fixture.append_random_hashes(2 * MAX_SEGMENT_RECORD_COUNT);
        fixture.store.write(Effect::DeleteRange { column: RETENTION_INDEX, range: KeyRange::ALL });
        fixture.replace_leader();
        fixture.assert_records_are_found(0);
    }

    #[test]
    fn test_seal_pauses_once_the_batch_is_full() {
        let mut fixture = Fixture::new(1);
        fixture.append_random_hashes(10_000);
        fixture.index.close_segment(&mut fixture.store);
        fixture.store.finish_batch(MonotonicTime::default());
        let padding_bytes = 4 << 20;
        let value = vec![0; padding_bytes].into();
        fixture.store.write(Effect::Put { column: RETRY_RECORDS, key: Default::default(), value });
        fixture.index.run_background_step(&mut fixture.store);
        let step_bytes = fixture.store.finish_batch(MonotonicTime::default()) - padding_bytes;
        assert!(step_bytes < 8_000 && fixture.index.has_background_work(), "step_bytes={step_bytes}");
    }

    #[test]
    fn test_memory_stays_within_its_limit_for_any_count_of_records() {
        const LIMIT_BYTES: usize = 1 << 20;
        let mut fixture = Fixture::new(2);
        while fixture.hashes.len() < LIMIT_BYTES {
            fixture.append_random_hashes(1_000);
            fixture.run_step();
            fixture.index.limit_memory(LIMIT_BYTES as f64 / fixture.hashes.len() as f64);
            let size = fixture.index.measure_size();
            assert!(size.memory_bytes <= LIMIT_BYTES, "size={size:?}");
        }
        fixture.assert_records_are_found(0);
    }

    #[test]
    fn test_filters_regain_their_size_once_the_limit_has_risen() {
        let mut fixture = Fixture::new(6);
        for record_count in [1, 40, 3_000, 20_000, 20_001] {
            fixture.append_random_hashes(record_count);
            fixture.index.close_segment(&mut fixture.store);
        }
        fixture.finish_background_work();
        fixture.index.limit_memory(2.0);
        assert!(fixture.count_page_reads(10_000) > 300);
        for _ in 0..5 {
            fixture.index.limit_memory(8.0);
            fixture.assert_records_are_found(0);
            fixture.finish_background_work();
        }
        assert!(fixture.count_page_reads(10_000) < 30);
        fixture.index.limit_memory(8.0);
        assert!(!fixture.index.has_background_work());
    }

    #[test]
    fn test_hash_that_was_absent_is_found_after_its_segment_has_closed() {
        let mut fixture = Fixture::new(5);
        for (sequence, hash) in [0, 1, u64::MAX].into_iter().enumerate() {
            fixture.index.find_sequence(&mut fixture.store, hash, 0);
            fixture.append_hash(hash);
            fixture.index.close_segment(&mut fixture.store);
            assert_eq!(fixture.find_sequence(hash), Some(sequence as u64));
            fixture.finish_background_work();
        }
    }

    #[test]
    fn test_hashes_with_one_prefix_are_all_candidates() {
        let mut fixture = Fixture::new(3);
        [u64::MAX, u64::MAX - 1, u64::MAX].into_iter().for_each(|hash| fixture.append_hash(hash));
        fixture.index.close_segment(&mut fixture.store);
        fixture.finish_background_work();
        let sequences = [3, 2, 1].map(|end| fixture.index.find_sequence(&mut fixture.store, u64::MAX - 1, end));
        assert_eq!(sequences, [Some(2), Some(1), None]);
    }
}
