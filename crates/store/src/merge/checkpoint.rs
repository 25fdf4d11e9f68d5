//! Writes the changes of one store as a checkpoint table.
//!
//! A table counts its tombstones, but does not know the sizes of the values below it. A checkpoint therefore reads the
//! old values of a sample of its keys, and records where it replaces values far above the store's mean size.

use coppicedb_model::{Key, KeyRange, preload_memory};
use coppicedb_storage::{SpaceBuffer, WriteBuffer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::directory::{Directory, IoPurpose, TableAllocator};
use crate::read::read_values;
use crate::table::key::{encode_range, get_column_range};
use crate::table::tail::ShrinkageSample;
use crate::table::{Table, TableWriter};
use crate::{StoreConfig, StoreError, StoreLayout};

/// The bounds of the expected number of sampled keys in one checkpoint of all stores. Each costs a read of the disk.
const MIN_SAMPLE_COUNT: usize = 64;
const MAX_SAMPLE_COUNT: usize = 256;
/// Within those bounds, one of this many keys is sampled.
const USUAL_SAMPLE_STRIDE: usize = 256;
/// The processor detects the sequential read of the rest of a value by itself.
const MAX_PRELOADED_BYTES: usize = 1 << 10;
/// A new value of this size makes its table large, which starts a merge by itself.
const MAX_NEW_VALUE_BYTES: usize = 64 << 10;
/// A change counts if it frees this many times the mean size of an entry.
const MIN_MEAN_MULTIPLE: u64 = 2;

/// The part of a write buffer that belongs to one store.
#[derive(Default)]
pub struct StoreChanges<'a> {
    /// The columns whose keys are all deleted, before `columns` apply.
    pub dropped_columns: Vec<u8>,
    /// In ascending order.
    pub columns: Vec<(u8, &'a SpaceBuffer)>,
}

/// Returns the number of entries of `changes` for which a checkpoint samples one.
pub fn compute_sample_stride(changes: &WriteBuffer) -> u64 {
    let entry_count: usize = changes.iterate_spaces().map(|(_, buffer)| buffer.get_entry_count()).sum();
    let sample_count = (entry_count / USUAL_SAMPLE_STRIDE).clamp(MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
    if entry_count <= MAX_SAMPLE_COUNT { 1 } else { entry_count.div_ceil(sample_count) as u64 }
}

/// Writes `changes` as a table on top of `layout`. Returns `None` if they change nothing.
pub fn write_checkpoint_table(
    directory: &dyn Directory,
    layout: &StoreLayout,
    changes: &StoreChanges<'_>,
    sample_stride: u64,
    config: &StoreConfig,
    allocator: &mut dyn TableAllocator,
) -> Result<Option<Table>, StoreError> {
    let deleted_ranges = list_deleted_ranges(layout, changes);
    if deleted_ranges.is_empty() && changes.columns.iter().all(|(_, buffer)| buffer.get_entry_count() == 0) {
        return Ok(None);
    }
    // The size of a buffer includes its overwritten values.
    let entries = changes.columns.iter().flat_map(|(_, buffer)| buffer.iterate_entries());
    let expected_bytes: usize = entries.map(|(key, value)| key.len() + value.map_or(0, |value| value.len())).sum();
    let output = allocator.create_table(expected_bytes as u64)?;
    let sample_seed = output.id.checksum_seed;
    let mut writer = TableWriter::new(output, config);
    deleted_ranges.into_iter().for_each(|range| writer.delete_range(range));
    let mut sampled_entries = Vec::new();
    let mut table_key = Vec::new();
    for (column, buffer) in &changes.columns {
        let mut entries = buffer.iterate_entries().peekable();
        while let Some((key, value)) = entries.next() {
            // The values are in memory in the order of their writes.
            if let Some((_, Some(next_value))) = entries.peek() {
                preload_memory(&next_value[..next_value.len().min(MAX_PRELOADED_BYTES)]);
            }
            table_key.clear();
            table_key.push(*column);
            table_key.extend_from_slice(key);
            writer.add_entry(&table_key, value.map(|value| &value[..]))?;
            let value_bytes = value.map_or(0, |value| value.len());
            if value_bytes < MAX_NEW_VALUE_BYTES
                && xxh3_64_with_seed(&table_key, sample_seed) <= u64::MAX / sample_stride
            {
                sampled_entries.push((Key::copy_from_slice(&table_key), value_bytes));
            }
        }
    }
    sample_shrinkage(directory, layout, sampled_entries, sample_stride).for_each(|sample| writer.add_sample(sample));
    writer.finish_table().map(Some)
}

fn list_deleted_ranges(layout: &StoreLayout, changes: &StoreChanges<'_>) -> Vec<KeyRange> {
    let dropped_ranges = changes.dropped_columns.iter().map(|column| get_column_range(*column));
    let deleted_ranges = changes.columns.iter().flat_map(|(column, buffer)| {
        buffer.iterate_deleted_ranges().map(|(start, end)| encode_range(*column, start, end))
    });
    let has_effect = |range: &KeyRange| !range.is_empty() && layout.find_column(range.start[0]) == Some(range.start[0]);
    dropped_ranges.chain(deleted_ranges).filter(has_effect).collect()
}

/// `entries` are table keys with the sizes of their new values. A failed read only loses its sample.
fn sample_shrinkage(
    directory: &dyn Directory,
    layout: &StoreLayout,
    entries: Vec<(Key, usize)>,
    sample_stride: u64,
) -> impl Iterator<Item = ShrinkageSample> {
    let (value_count, entry_bytes) = (layout.iterate_tables().map(Table::measure_values))
        .fold((0, 0), |(count, bytes), (table_count, table_bytes)| (count + table_count, bytes + table_bytes));
    let min_freed_bytes = MIN_MEAN_MULTIPLE * entry_bytes / value_count.max(1);
    let mut old_sizes = Vec::with_capacity(entries.len());
    read_values(directory, entries.iter().map(|(key, _)| (layout, key.clone())), IoPurpose::Checkpoint, |result| {
        old_sizes.push(result.ok().flatten().map_or(0, |value| value.len()));
    });
    entries.into_iter().zip(old_sizes).filter_map(move |((key, new_bytes), old_bytes)| {
        let freed_bytes = old_bytes.saturating_sub(new_bytes) as u64;
        (freed_bytes > min_freed_bytes).then(|| ShrinkageSample { key, size_bytes: freed_bytes * sample_stride })
    })
}
