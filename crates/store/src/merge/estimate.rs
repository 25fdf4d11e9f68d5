//! Estimates what a merge would write and free, from the tails of its tables alone.

use std::collections::BTreeSet;

use coppicedb_model::KeyRange;

use crate::StoreLayout;
use crate::table::Table;
use crate::table::key::get_column_range;
use crate::table::ranges::RangeSet;

/// The sizes of some tables within one key range of one column.
#[derive(Clone, Debug, Default)]
pub(crate) struct RangeEstimate {
    /// The stored size of their data blocks.
    pub data_bytes: u64,
    /// The part of `data_bytes` under the range deletions of newer tables among them. No merge reads it.
    pub hidden_bytes: u64,
    /// The part of `data_bytes` that a merge of all of them drops because of deletions, `hidden_bytes` included.
    pub deleted_bytes: u64,
    /// The size that the data blocks would have without compression.
    pub uncompressed_bytes: u64,
    /// Their share of the key lists and tails.
    pub overhead_bytes: u64,
    /// Whether any has a tombstone or a range deletion.
    pub has_deletions: bool,
    /// The numbers of the tables that lie entirely within the range and under newer range deletions.
    pub covered_table_numbers: Vec<u64>,
}

impl RangeEstimate {
    /// `tables` are in order from the newest to the oldest.
    pub fn new(tables: &[&Table], range: &KeyRange) -> Self {
        let column = range.start[0];
        let mut estimate = Self::default();
        let mut deleted_ranges = RangeSet::default();
        let mut tombstone_count = 0.0;
        let mut value_count = 0.0;
        let mut sampled_bytes = 0;
        for table in tables.iter().filter(|table| table.get_range().overlaps(range)) {
            let (tail, record) = (table.get_tail(), table.get_record());
            let data_bytes = table.estimate_data_bytes(range);
            let hidden_bytes: u64 =
                deleted_ranges.get_ranges().iter().map(|part| table.estimate_data_bytes(part)).sum();
            let table_share = data_bytes as f64 / record.data_bytes.max(1) as f64;
            estimate.data_bytes += data_bytes;
            estimate.hidden_bytes += hidden_bytes;
            estimate.uncompressed_bytes += data_bytes.max((table_share * table.measure_values().1 as f64) as u64);
            estimate.overhead_bytes += (table_share * (table.get_size_bytes() - record.data_bytes) as f64) as u64;
            if deleted_ranges.contains_range(table.get_range()) {
                estimate.covered_table_numbers.push(record.id.number);
            }
            if let Some(summary) = tail.columns.iter().find(|summary| summary.column == column) {
                let column_share = match table.estimate_data_bytes(&get_column_range(column)) {
                    0 => 1.0,
                    column_bytes => (data_bytes - hidden_bytes) as f64 / column_bytes as f64,
                };
                tombstone_count += column_share * summary.tombstone_count as f64;
                value_count += column_share * (summary.entry_count - summary.tombstone_count) as f64;
                estimate.has_deletions |= summary.tombstone_count > 0;
            }
            let samples = tail.samples.iter().filter(|sample| range.contains(&sample.key));
            sampled_bytes += samples.map(|sample| sample.size_bytes).sum::<u64>();
            if tail.deleted_ranges.intersect_range(range).next().is_some() {
                estimate.has_deletions = true;
                let newer_ranges = deleted_ranges.get_ranges().iter().cloned();
                deleted_ranges = newer_ranges.chain(tail.deleted_ranges.intersect_range(range)).collect();
            }
        }
        // A tombstone is expected to delete a value of the mean size.
        let visible_bytes = estimate.data_bytes - estimate.hidden_bytes;
        let deleted_share = if tombstone_count > 0.0 { (tombstone_count / value_count).min(1.0) } else { 0.0 };
        let dropped_bytes = (deleted_share * visible_bytes as f64) as u64 + sampled_bytes;
        estimate.deleted_bytes = estimate.hidden_bytes + dropped_bytes.min(visible_bytes);
        estimate
    }

    /// Returns the share of the data that deletions would free.
    pub fn compute_deleted_share(&self) -> f64 {
        self.deleted_bytes as f64 / self.data_bytes.max(1) as f64
    }

    /// Returns the size of the data blocks that a merge writes, and that of its files.
    pub fn compute_output_bytes(&self, is_base: bool, is_compressed: bool) -> (u64, u64) {
        let dropped_bytes = if is_base { self.deleted_bytes } else { self.hidden_bytes };
        let kept_share = 1.0 - dropped_bytes as f64 / self.data_bytes.max(1) as f64;
        let data_bytes = if is_compressed { self.data_bytes } else { self.uncompressed_bytes };
        let scale_size = |size_bytes: u64| (kept_share * size_bytes as f64) as u64;
        (scale_size(data_bytes), scale_size(data_bytes + self.overhead_bytes))
    }
}

/// The estimates of one slice.
#[derive(Clone, Debug)]
pub(crate) struct SliceEstimate {
    /// Of the base and the deltas.
    pub slice_tables: RangeEstimate,
    /// Of those and the checkpoint tables.
    pub all_tables: RangeEstimate,
}

/// The estimates of one store, which its layout keeps until it changes.
#[derive(Clone, Debug)]
pub(crate) struct StoreEstimate {
    /// One for each slice.
    pub slices: Vec<SliceEstimate>,
    /// The [`RangeEstimate::deleted_bytes`] of the columns that only checkpoint tables have.
    pub unsliced_deleted_bytes: u64,
}

impl StoreEstimate {
    pub fn new(layout: &StoreLayout) -> Self {
        let tables = layout.list_tables(None);
        let columns: BTreeSet<_> = tables.iter().flat_map(|table| table.iterate_changed_columns()).collect();
        let ranges = columns.into_iter().map(get_column_range).filter(|range| layout.find_slices(range).is_empty());
        Self {
            slices: (0..layout.get_slices().len()).map(|index| SliceEstimate::new(layout, index)).collect(),
            unsliced_deleted_bytes: ranges.map(|range| RangeEstimate::new(&tables, &range).deleted_bytes).sum(),
        }
    }
}

impl SliceEstimate {
    fn new(layout: &StoreLayout, slice_index: usize) -> Self {
        let range = layout.get_slice_range(slice_index);
        let tables = layout.list_tables(Some(slice_index));
        Self {
            slice_tables: RangeEstimate::new(&tables[layout.get_checkpoint_tables().len()..], &range),
            all_tables: RangeEstimate::new(&tables, &range),
        }
    }
}
