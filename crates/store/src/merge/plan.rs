//! The description of one merge: which tables it replaces, and where its outputs go.

use std::collections::BTreeSet;
use std::ops::Range;

use coppicedb_model::KeyRange;

use super::estimate::RangeEstimate;
use crate::StoreLayout;
use crate::directory::IoPurpose;
use crate::table::Table;
use crate::table::key::get_column_range;

/// A merge joins at most this many slices.
const MAX_JOINED_SLICE_COUNT: usize = 4;
/// A merge that may not fit is abandoned when this fraction of the free space is left.
const UNUSED_SPACE_DIVISOR: u64 = 8;

/// Where the output of a [`MergePart`] goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Destination {
    /// One table takes the position of the inputs.
    InputPosition,
    /// One table becomes the newest delta of the slice.
    NewDelta,
    /// Tables with about this many bytes of blocks become the bases of new slices.
    Bases { table_bytes: u64 },
}

/// The merge of one key range.
#[derive(Clone, Debug)]
pub(super) struct MergePart {
    pub range: KeyRange,
    /// Of the tables that share a key, the newer one is first.
    pub inputs: Vec<Table>,
    pub destination: Destination,
    pub is_compressed: bool,
    /// The expected size of the output's data blocks.
    pub data_bytes: u64,
    /// The expected size of the output's files.
    pub file_bytes: u64,
    /// Those two sizes if no tombstone and no newer value drops a value.
    pub max_data_bytes: u64,
    pub max_file_bytes: u64,
}

/// How base tables are written.
#[derive(Clone, Copy)]
pub(super) struct BaseOptions {
    pub max_bytes: u64,
    pub is_compressed: bool,
}

impl MergePart {
    /// Merges `tables`, which are adjacent and in order from the oldest to the newest, into one at their position.
    pub fn replace_tables(tables: &[Table]) -> Self {
        let start = tables.iter().map(|table| &table.get_range().start).min().expect("a merge has an input");
        let end = tables.iter().map(|table| &table.get_range().end).max().expect("a merge has an input");
        let data_bytes = tables.iter().map(|table| table.get_record().data_bytes).sum();
        let file_bytes = tables.iter().map(Table::get_size_bytes).sum();
        Self {
            range: KeyRange { start: start.clone(), end: end.clone() },
            inputs: tables.iter().rev().cloned().collect(),
            destination: Destination::InputPosition,
            is_compressed: false,
            data_bytes,
            file_bytes,
            max_data_bytes: data_bytes,
            max_file_bytes: file_bytes,
        }
    }

    /// Merges the `range` of `checkpoint_tables` into a delta.
    pub fn create_delta(checkpoint_tables: &[Table], range: KeyRange) -> Self {
        let inputs: Vec<_> = checkpoint_tables.iter().rev().collect();
        let (data_bytes, file_bytes) = RangeEstimate::new(&inputs, &range).compute_output_bytes(false, false);
        let inputs = inputs.into_iter().cloned().collect();
        Self {
            range,
            inputs,
            destination: Destination::NewDelta,
            is_compressed: false,
            data_bytes,
            file_bytes,
            max_data_bytes: data_bytes,
            max_file_bytes: file_bytes,
        }
    }

    /// Merges `inputs`, which include the oldest table of each key of `range`, into bases of equal size.
    pub fn create_bases(inputs: &[&Table], range: KeyRange, options: BaseOptions) -> Self {
        let BaseOptions { max_bytes, is_compressed } = options;
        let estimate = RangeEstimate::new(inputs, &range);
        let (data_bytes, file_bytes) = estimate.compute_output_bytes(true, is_compressed);
        let (max_data_bytes, max_file_bytes) = estimate.compute_output_bytes(false, is_compressed);
        let table_bytes = match data_bytes.div_ceil(max_bytes) {
            0 | 1 => max_bytes,
            // The margin keeps a low estimate from leaving a tiny last table.
            table_count => (data_bytes / table_count * 9 / 8).min(max_bytes),
        };
        let inputs = inputs.iter().copied().cloned().collect();
        Self {
            range,
            inputs,
            destination: Destination::Bases { table_bytes },
            is_compressed,
            data_bytes,
            file_bytes,
            max_data_bytes,
            max_file_bytes,
        }
    }

    /// Merges `checkpoint_tables` and all tables of the adjacent slices `slice_indexes` into bases.
    pub fn merge_slices(
        layout: &StoreLayout,
        checkpoint_tables: &[Table],
        slice_indexes: Range<usize>,
        options: BaseOptions,
    ) -> Self {
        let [first, last] = [slice_indexes.start, slice_indexes.end - 1].map(|index| layout.get_slice_range(index));
        let slice_tables = layout.get_slices()[slice_indexes].iter().flat_map(|slice| slice.tables.iter().rev());
        let inputs: Vec<_> = checkpoint_tables.iter().rev().chain(slice_tables).collect();
        Self::create_bases(&inputs, KeyRange { start: first.start, end: last.end }, options)
    }
}

/// One merge of one store. It keeps its input tables open.
#[derive(Clone, Debug)]
pub struct MergePlan {
    /// The store whose layout it changes.
    pub store: u64,
    /// How its transfers are paced.
    pub purpose: IoPurpose,
    pub(super) parts: Vec<MergePart>,
    /// The tables that the outputs replace.
    pub(super) input_numbers: BTreeSet<u64>,
}

impl MergePlan {
    pub(super) fn new(store: u64, purpose: IoPurpose, parts: Vec<MergePart>) -> Self {
        let input_numbers = parts.iter().flat_map(|part| &part.inputs).map(|table| table.get_id().number).collect();
        Self { store, purpose, parts, input_numbers }
    }

    /// Returns the merge that writes the table `table_number` anew at its position, without its discarded blocks.
    pub fn rewrite_table(store: u64, layout: &StoreLayout, table_number: u64) -> Option<Self> {
        let table = layout.find_table(table_number)?;
        let mut part = MergePart::replace_tables(std::slice::from_ref(table));
        part.is_compressed = table.is_compressed();
        Some(Self::new(store, IoPurpose::SliceMerge, vec![part]))
    }

    /// Returns the merge that removes `table_numbers` without reading them. Range deletions must hide all their keys.
    pub(super) fn remove_tables(store: u64, table_numbers: BTreeSet<u64>) -> Self {
        Self { store, purpose: IoPurpose::Reclaim, parts: Vec::new(), input_numbers: table_numbers }
    }

    /// Returns the merge of the slice `slice_index` into new bases. It includes neighbors if all of them become small,
    /// and now take at most `max_joined_bytes`.
    pub(super) fn merge_base(
        (store, layout): (u64, &StoreLayout),
        slice_index: usize,
        purpose: IoPurpose,
        options: BaseOptions,
        max_joined_bytes: u64,
    ) -> Self {
        let (slices, estimates) = (layout.get_slices(), &layout.get_estimate().slices);
        let estimate_bytes = |index: usize| estimates[index].slice_tables.compute_output_bytes(true, true).0;
        let get_max_bytes =
            |index: usize| estimates[index].slice_tables.compute_output_bytes(false, options.is_compressed).1;
        let mut slice_indexes = slice_index..slice_index + 1;
        let (mut size_bytes, mut max_bytes) = (estimate_bytes(slice_index), get_max_bytes(slice_index));
        while slice_indexes.len() < MAX_JOINED_SLICE_COUNT {
            let neighbors = slice_indexes.start.checked_sub(1).into_iter().chain([slice_indexes.end]);
            let Some(index) = neighbors.into_iter().find(|&index| {
                slices.get(index).is_some_and(|slice| slice.get_column() == slices[slice_index].get_column())
                    && size_bytes + estimate_bytes(index) <= options.max_bytes / 2
                    && max_bytes + get_max_bytes(index) <= max_joined_bytes
            }) else {
                break;
            };
            size_bytes += estimate_bytes(index);
            max_bytes += get_max_bytes(index);
            slice_indexes = slice_indexes.start.min(index)..slice_indexes.end.max(index + 1);
        }
        Self::new(store, purpose, vec![MergePart::merge_slices(layout, &[], slice_indexes, options)])
    }

    /// Returns the merge that divides the oldest `table_count` checkpoint tables among the slices.
    ///
    /// A slice gets new bases instead of a delta if `should_rewrite(bases, delta_bytes)`.
    pub(super) fn distribute_checkpoints(
        (store, layout): (u64, &StoreLayout),
        table_count: usize,
        options: BaseOptions,
        should_rewrite: impl Fn(&MergePart, u64) -> bool,
    ) -> Self {
        let tables = &layout.get_checkpoint_tables()[..table_count];
        let mut parts = Vec::new();
        for column in tables.iter().flat_map(Table::iterate_changed_columns).collect::<BTreeSet<_>>() {
            let column_range = get_column_range(column);
            let slice_indexes = layout.find_slices(&column_range);
            if slice_indexes.is_empty() {
                parts.push(MergePart::create_bases(&Vec::from_iter(tables.iter().rev()), column_range, options));
            }
            for index in slice_indexes {
                let range = layout.get_slice_range(index);
                if tables.iter().any(|table| table.can_change_range(&range)) {
                    let delta = MergePart::create_delta(tables, range);
                    let bases = MergePart::merge_slices(layout, tables, index..index + 1, options);
                    parts.push(if should_rewrite(&bases, delta.data_bytes) { bases } else { delta });
                }
            }
        }
        Self::new(store, IoPurpose::CheckpointMerge, parts)
    }

    /// Returns the disk space that the outputs are expected to take.
    pub fn estimate_output_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.file_bytes).sum()
    }

    /// Returns the disk space that the outputs take if the merge drops only what range deletions hide. The tails do not
    /// show what a tombstone deletes, so the estimate can be far too low.
    pub fn compute_max_output_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.max_file_bytes).sum()
    }

    /// Returns how much the merge may write with `free_bytes`. One that may not fit leaves a share of them to the log.
    pub fn compute_output_limit(&self, free_bytes: u64) -> u64 {
        let is_sure_to_fit = self.compute_max_output_bytes() <= free_bytes;
        if is_sure_to_fit { free_bytes } else { free_bytes - free_bytes / UNUSED_SPACE_DIVISOR }
    }

    /// Returns the numbers of the tables that the merge replaces.
    pub fn get_input_numbers(&self) -> &BTreeSet<u64> {
        &self.input_numbers
    }
}
