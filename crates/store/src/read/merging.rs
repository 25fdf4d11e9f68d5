//! The entries of several tables as one sorted sequence, for scans and for merges.
//!
//! Each key appears once, with its newest entry. The keys under the range deletion of a newer table are passed without
//! reading their blocks.
//!
//! Invariant: an entry is visited only when no cursor is at a bound before it, so every table was consulted for its key.

use std::cmp::Ordering;

use coppicedb_model::{Direction, Key, KeyRange, get_next_key};
use smallvec::SmallVec;

use super::cursor::TableCursor;
pub(crate) use super::cursor::{ReadOptions, ScanSize};
use crate::StoreError;
use crate::table::Table;
use crate::table::buffer::read_extents;
use crate::table::filter::KeyHash;
use crate::table::key::find_shared_prefix;

/// Loading this many bytes of blocks counts as much work as passing one key.
pub(crate) const BYTES_PER_WORK_UNIT: usize = 2 << 10;
/// A cursor that passes more range deletions before its first block is left out of the first batch of reads.
const MAX_INITIAL_SKIP_COUNT: usize = 32;
/// Planned reads exceed their estimate by this factor. Beyond them, each table costs a further wait for the disk.
const PLANNED_READ_FACTOR: f64 = 1.25;
const MAX_PLANNED_BYTES: usize = 1 << 20;

/// The reason why [`MergingCursor::visit_entries`] has returned.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Stop {
    /// No entry remains.
    End,
    /// The visitor has returned false.
    Visitor,
    /// The work limit was reached. This bound divides the passed keys from the others.
    Paused(Key),
}

struct Source {
    cursor: TableCursor,
    /// The number of [`MergingCursor::deleting_tables`] that are newer than this table.
    deleting_table_count: usize,
    /// The next range that one of those has deleted.
    hidden_range: Option<KeyRange>,
    /// Whether a block was loaded. The first one is part of the seek, and does not count as work.
    has_loaded_block: bool,
}

pub(crate) struct MergingCursor {
    direction: Direction,
    first_bound: Key,
    /// From the newest table to the oldest.
    sources: Vec<Source>,
    /// The tables that have range deletions, from the newest to the oldest.
    deleting_tables: SmallVec<[Table; 4]>,
    /// The indexes of the sources that have not ended. The last one is the next in `direction`.
    order: SmallVec<[usize; 24]>,
    has_started: bool,
    /// The units of work so far.
    pub work: usize,
    /// The tombstones so far, and the entries that were found under a range deletion.
    pub deleted_key_count: usize,
}

impl MergingCursor {
    /// `tables` are in order from the newest to the oldest. `range` is not empty.
    pub fn new(tables: &[&Table], range: &KeyRange, direction: Direction) -> Self {
        let prefix_hash = find_shared_prefix(range).map(KeyHash::from_key);
        if let Some(hash) = prefix_hash {
            tables.iter().for_each(|table| table.get_filter().preload_line(hash));
        }
        let mut merging = Self {
            direction,
            first_bound: range.get_first_bound(direction).clone(),
            sources: Vec::with_capacity(tables.len()),
            deleting_tables: SmallVec::new(),
            order: SmallVec::new(),
            has_started: false,
            work: 0,
            deleted_key_count: 0,
        };
        for &table in tables.iter().filter(|table| table.get_range().overlaps(range)) {
            if prefix_hash.is_none_or(|hash| table.get_filter().may_contain(hash)) && table.has_entries_around(range) {
                let cursor = TableCursor::new(table.clone(), range, direction);
                let deleting_table_count = merging.deleting_tables.len();
                let mut source = Source { cursor, deleting_table_count, hidden_range: None, has_loaded_block: false };
                source.find_hidden_range(&merging.deleting_tables, direction);
                merging.sources.push(source);
            }
            if table.get_tail().deleted_ranges.intersect_range(range).next().is_some() {
                merging.deleting_tables.push(table.clone());
            }
        }
        merging
    }

    /// Makes the first read of each table end at one key, which a scan of `size` is not expected to pass. It must
    /// precede [`Self::visit_entries`].
    pub fn plan_first_reads(&mut self, size: ScanSize) {
        let parts: SmallVec<[_; 24]> = self.sources.iter().map(|source| source.cursor.measure_unread_part()).collect();
        let Some(largest_index) = (0..parts.len()).max_by_key(|&index| parts[index].size_bytes) else { return };
        // The live data is between the largest part, if the others only replace its entries, and the sum of all.
        let compute_fraction = |limit: usize, select: fn(&ScanSize) -> usize| {
            2.0 * limit as f64 / (parts.iter().map(select).sum::<usize>() + select(&parts[largest_index])) as f64
        };
        let fraction = compute_fraction(size.entry_count, |part| part.entry_count)
            .min(compute_fraction(size.size_bytes.min(MAX_PLANNED_BYTES), |part| part.size_bytes));
        let scale_size = |size_bytes: usize| (size_bytes as f64 * fraction * PLANNED_READ_FACTOR) as u64;
        let bound = self.sources[largest_index].cursor.find_bound(scale_size(parts[largest_index].size_bytes));
        let max_bytes = scale_size(parts.iter().map(|part| part.size_bytes).sum());
        self.sources.iter_mut().for_each(|source| source.cursor.plan_first_read(bound.as_ref(), max_bytes));
    }

    /// Visits keys with their values, or `None` for a tombstone, until `self.work` reaches `max_work`. It does not
    /// pause at the first bound of its range. After an error, the cursor can only be dropped.
    pub fn visit_entries(
        &mut self,
        options: &ReadOptions<'_>,
        max_work: usize,
        mut visit: impl FnMut(&[u8], Option<&[u8]>, usize) -> bool,
    ) -> Result<Stop, StoreError> {
        if !std::mem::replace(&mut self.has_started, true) {
            self.read_first_blocks(options);
        }
        while let Some(&index) = self.order.last() {
            if self.work >= max_work
                && let Some(bound) = Some(self.find_pause_bound(index)).filter(|bound| *bound != self.first_bound)
            {
                return Ok(Stop::Paused(bound));
            }
            self.order.pop();
            let source = &mut self.sources[index];
            let mut should_continue = true;
            if source.is_hidden(self.direction) {
                self.deleted_key_count += usize::from(source.cursor.has_entry());
                self.work += 1;
                source.skip_hidden_range(&self.deleting_tables, self.direction);
            } else if source.cursor.has_entry() {
                let value = source.cursor.get_value();
                should_continue = visit(source.cursor.get_position(), value, self.deleted_key_count);
                self.deleted_key_count += usize::from(value.is_none());
                self.pass_key(index);
            } else {
                // `load_block` repeats a read that has failed, and reports that error.
                let last_bound = source.hidden_range.as_ref().map(|range| range.get_first_bound(self.direction));
                _ = read_extents(options.directory, source.cursor.prepare_read(options, last_bound), options.purpose);
                let size_bytes = source.cursor.load_block(options)? as usize;
                if std::mem::replace(&mut source.has_loaded_block, true) {
                    self.work += size_bytes / BYTES_PER_WORK_UNIT + 1;
                }
            }
            self.insert_source(index);
            if !should_continue {
                return Ok(Stop::Visitor);
            }
        }
        Ok(Stop::End)
    }

    /// Reads the first extent of every table with one wait for the disk.
    fn read_first_blocks(&mut self, options: &ReadOptions<'_>) {
        let direction = self.direction;
        let reads = self.sources.iter_mut().filter_map(|source| {
            for _ in 0..MAX_INITIAL_SKIP_COUNT {
                if !source.is_hidden(direction) {
                    let last_bound = source.hidden_range.as_ref().map(|range| range.get_first_bound(direction));
                    return source.cursor.prepare_read(options, last_bound);
                }
                source.skip_hidden_range(&self.deleting_tables, direction);
            }
            None
        });
        _ = read_extents(options.directory, reads, options.purpose);
        (0..self.sources.len()).for_each(|index| self.insert_source(index));
    }

    /// Passes the entry of the source `index`, which is not in `order`, and the older entries of the same key.
    fn pass_key(&mut self, index: usize) {
        while let Some(&older_index) = self.order.last()
            && let older = &self.sources[older_index].cursor
            && older.has_entry()
            && older.get_position() == self.sources[index].cursor.get_position()
        {
            self.order.pop();
            self.sources[older_index].cursor.pass_entry();
            self.insert_source(older_index);
            self.work += 1;
        }
        self.sources[index].cursor.pass_entry();
        self.work += 1;
    }

    fn insert_source(&mut self, index: usize) {
        if !self.sources[index].cursor.has_ended() {
            let later_position = self.order.iter().rposition(|&other| self.compare_sources(index, other).is_lt());
            self.order.insert(later_position.map_or(0, |position| position + 1), index);
        }
    }

    /// An ascending cursor at a bound can yield that key, and a descending one cannot. Of equal keys, the newer is first.
    #[inline]
    fn compare_sources(&self, left_index: usize, right_index: usize) -> Ordering {
        let [left, right] = [left_index, right_index].map(|index| &self.sources[index].cursor);
        let ordering = left.get_position().cmp(right.get_position()).then(left.has_entry().cmp(&right.has_entry()));
        (if self.direction == Direction::Forward { ordering } else { ordering.reverse() })
            .then(left_index.cmp(&right_index))
    }

    fn find_pause_bound(&self, index: usize) -> Key {
        let cursor = &self.sources[index].cursor;
        if self.direction == Direction::Backward && cursor.has_entry() {
            get_next_key(cursor.get_position())
        } else {
            Key::copy_from_slice(cursor.get_position())
        }
    }
}

impl Source {
    /// Returns whether the cursor has reached `hidden_range`. It can also have passed it.
    #[inline]
    fn is_hidden(&self, direction: Direction) -> bool {
        self.hidden_range.as_ref().is_some_and(|range| {
            let position = self.cursor.get_position();
            match direction {
                Direction::Forward => *position >= *range.start,
                Direction::Backward if self.cursor.has_entry() => *position < *range.end,
                Direction::Backward => *position <= *range.end,
            }
        })
    }

    fn skip_hidden_range(&mut self, deleting_tables: &[Table], direction: Direction) {
        let range = self.hidden_range.take().expect("the source is hidden");
        self.cursor.skip_keys(if direction == Direction::Forward { &range.end } else { &range.start });
        self.find_hidden_range(deleting_tables, direction);
    }

    fn find_hidden_range(&mut self, deleting_tables: &[Table], direction: Direction) {
        if self.deleting_table_count == 0 || self.cursor.has_ended() {
            return;
        }
        let position = self.cursor.get_position();
        let next_key = (direction == Direction::Backward && self.cursor.has_entry()).then(|| get_next_key(position));
        let bound = next_key.as_deref().unwrap_or(position);
        let tables = deleting_tables[..self.deleting_table_count].iter();
        let ranges = tables.filter_map(|table| table.get_tail().deleted_ranges.find_next_range(bound, direction));
        self.hidden_range = match direction {
            Direction::Forward => ranges.min_by_key(|range| &range.start),
            Direction::Backward => ranges.max_by_key(|range| &range.end),
        }
        .cloned();
    }
}
