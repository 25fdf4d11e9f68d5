//! The tables of one store, and their order of age.
//!
//! A *checkpoint table* can have any key of the store. Below the checkpoint tables, each column is divided into
//! *slices*. The oldest table of a slice is its *base*, and the others are its *deltas*.
//!
//! Invariant: the newest table that has an entry for a key, or a range deletion over it, decides that key. A slice has
//! at least one table, and its tables lie within its range. The slices of a column cover all of that column.

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use coppicedb_model::{Key, KeyRange};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::merge::StoreEstimate;
use crate::table::key::get_column_range;
use crate::table::{Table, TableRecord};

/// The tables over one key or slice, from the newest to the oldest.
pub(crate) type TableList<'a> = SmallVec<[&'a Table; 24]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slice<T = Table> {
    /// The lowest table key. The slice ends where the next one starts, or with its column.
    pub start: Key,
    /// From the oldest to the newest.
    pub tables: Vec<T>,
    /// The deleted entries that scans have passed since the start of the process or the last merge of the base.
    #[serde(skip)]
    pub skipped_entry_count: Arc<AtomicU64>,
}

impl<T> Slice<T> {
    pub fn new(start: Key, base: T) -> Self {
        Self { start, tables: vec![base], skipped_entry_count: Arc::default() }
    }

    pub fn get_column(&self) -> u8 {
        self.start[0]
    }

    pub fn get_deltas(&self) -> &[T] {
        &self.tables[1..]
    }
}

/// The tables of one store. The manifest stores it with a record in place of each table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreLayout<T = Table> {
    /// From the oldest to the newest.
    checkpoint_tables: Vec<T>,
    /// In ascending order.
    slices: Vec<Slice<T>>,
    /// Every change of the layout resets it.
    #[serde(skip)]
    estimate: OnceLock<StoreEstimate>,
}

impl<T> Default for StoreLayout<T> {
    fn default() -> Self {
        Self { checkpoint_tables: Vec::new(), slices: Vec::new(), estimate: OnceLock::new() }
    }
}

impl<T> StoreLayout<T> {
    /// Returns the same layout with the result of `map` in place of each table.
    pub fn try_map_tables<U, E>(&self, mut map: impl FnMut(&T) -> Result<U, E>) -> Result<StoreLayout<U>, E> {
        let checkpoint_tables = self.checkpoint_tables.iter().map(&mut map).collect::<Result<_, E>>()?;
        let slices = self.slices.iter().map(|slice| {
            let tables = slice.tables.iter().map(&mut map).collect::<Result<_, E>>()?;
            Ok(Slice {
                start: slice.start.clone(),
                tables,
                skipped_entry_count: Arc::clone(&slice.skipped_entry_count),
            })
        });
        Ok(StoreLayout { checkpoint_tables, slices: slices.collect::<Result<_, E>>()?, estimate: OnceLock::new() })
    }

    /// Returns every table once.
    pub fn iterate_tables(&self) -> impl Iterator<Item = &T> {
        self.checkpoint_tables.iter().chain(self.slices.iter().flat_map(|slice| &slice.tables))
    }

    /// Returns the base of each slice.
    pub fn iterate_bases(&self) -> impl Iterator<Item = &T> {
        self.slices.iter().map(|slice| &slice.tables[0])
    }

    /// Returns whether the store has no table.
    pub fn is_empty(&self) -> bool {
        self.checkpoint_tables.is_empty() && self.slices.is_empty()
    }

    /// Returns the most tables that a read of one key can have to consult.
    pub fn count_sorted_runs(&self) -> usize {
        self.checkpoint_tables.len() + self.slices.iter().map(|slice| slice.tables.len()).max().unwrap_or(0)
    }
}

impl<T: Borrow<TableRecord>> StoreLayout<T> {
    /// Adds `table` as the newest one.
    pub fn add_checkpoint_table(&mut self, table: T) {
        self.change_tables(|checkpoint_tables, _| checkpoint_tables.push(table));
    }

    /// Adds `table` as the base of a new slice. It has one column, and its keys follow those of all other slices.
    pub fn append_base(&mut self, table: T) {
        let start = table.borrow().range.start.clone();
        self.change_tables(|_, slices| slices.push(Slice::new(start, table)));
    }

    pub(crate) fn get_slice_range(&self, slice_index: usize) -> KeyRange {
        let slice = &self.slices[slice_index];
        let next_slice = self.slices.get(slice_index + 1).filter(|next| next.get_column() == slice.get_column());
        let end = next_slice.map_or_else(|| get_column_range(slice.get_column()).end, |next| next.start.clone());
        KeyRange { start: slice.start.clone(), end }
    }

    /// Lets `change` edit the checkpoint tables and the slices. A slice that loses all tables joins a neighbor.
    pub(crate) fn change_tables(&mut self, change: impl FnOnce(&mut Vec<T>, &mut Vec<Slice<T>>)) {
        change(&mut self.checkpoint_tables, &mut self.slices);
        self.estimate = OnceLock::new();
        self.slices.retain(|slice| !slice.tables.is_empty());
        for column_slices in self.slices.chunk_by_mut(|left, right| left.get_column() == right.get_column()) {
            column_slices[0].start = get_column_range(column_slices[0].get_column()).start;
        }
        for (index, slice) in self.slices.iter().enumerate() {
            let range = self.get_slice_range(index);
            for table in slice.tables.iter().map(T::borrow) {
                let is_within_slice = range.start <= table.range.start && table.range.end <= range.end;
                assert!(is_within_slice, "table={table:?} exceeds slice_range={range:?}");
            }
        }
    }
}

impl StoreLayout {
    /// Returns the table with `table_number`.
    pub fn find_table(&self, table_number: u64) -> Option<&Table> {
        self.iterate_tables().find(|table| table.get_id().number == table_number)
    }

    /// Puts `table` in the position of the table with the same identity, if there is one.
    pub fn replace_table(&mut self, table: &Table) {
        self.change_tables(|checkpoint_tables, slices| {
            let tables = checkpoint_tables.iter_mut().chain(slices.iter_mut().flat_map(|slice| &mut slice.tables));
            tables.filter(|other| other.get_id() == table.get_id()).for_each(|other| *other = table.clone());
        });
    }

    /// Returns the lowest column at or above `start` that has an entry, which can be a deleted one.
    pub fn find_column(&self, start: u8) -> Option<u8> {
        let summaries = self.checkpoint_tables.iter().flat_map(|table| &table.get_tail().columns);
        let slice = self.slices.get(self.slices.partition_point(|slice| slice.get_column() < start));
        summaries
            .map(|summary| summary.column)
            .filter(|column| *column >= start)
            .chain(slice.map(Slice::get_column))
            .min()
    }

    /// Estimates the stored size of the table keys of `range`, overwritten and deleted values included.
    pub fn estimate_size_bytes(&self, range: &KeyRange) -> u64 {
        let first_index = self.slices.partition_point(|slice| slice.start <= range.start).saturating_sub(1);
        let slices = self.slices[first_index..].iter().take_while(|slice| slice.start < range.end);
        let tables = self.checkpoint_tables.iter().chain(slices.flat_map(|slice| &slice.tables));
        tables.map(|table| table.estimate_data_bytes(range)).sum()
    }

    pub(crate) fn get_checkpoint_tables(&self) -> &[Table] {
        &self.checkpoint_tables
    }

    pub(crate) fn get_slices(&self) -> &[Slice] {
        &self.slices
    }

    pub(crate) fn get_estimate(&self) -> &StoreEstimate {
        self.estimate.get_or_init(|| StoreEstimate::new(self))
    }

    /// Returns the slice of `table_key`, unless its column has none.
    #[inline]
    pub(crate) fn find_slice(&self, table_key: &Key) -> Option<usize> {
        let index = self.slices.partition_point(|slice| slice.start <= *table_key).checked_sub(1)?;
        (self.slices[index].get_column() == table_key[0]).then_some(index)
    }

    /// Returns the slices that overlap `range`, which is not empty and lies in one column.
    pub(crate) fn find_slices(&self, range: &KeyRange) -> Range<usize> {
        let Some(start) = self.find_slice(&range.start) else { return 0..0 };
        start..self.slices.partition_point(|slice| slice.start < range.end)
    }

    /// Returns the checkpoint tables and those of the slice `slice_index`.
    #[inline]
    pub(crate) fn list_tables(&self, slice_index: Option<usize>) -> TableList<'_> {
        let slice_tables = slice_index.map_or(&[][..], |index| &self.slices[index].tables);
        self.checkpoint_tables.iter().rev().chain(slice_tables.iter().rev()).collect()
    }
}
