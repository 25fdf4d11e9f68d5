//! Scans of one column, slice by slice.
//!
//! Invariant: a step that pauses has passed some part of its range, so a scan ends with any work limit.

use std::sync::atomic::Ordering;

use coppicedb_model::{Direction, Key, KeyRange, get_next_key};
use coppicedb_storage::{ReadAhead, ScanExtent, ScanStep, Visitor};

use super::BlockCache;
use super::merging::{MergingCursor, ReadOptions, ScanSize, Stop};
use crate::directory::{Directory, IoPurpose};
use crate::table::filter::KeyHash;
use crate::table::key::{encode_range, find_shared_prefix};
use crate::table::{Table, decode_key};
use crate::{StoreError, StoreLayout};

/// The units of work of positioning the cursors in one slice.
const SEEK_WORK: usize = 128;
/// The largest read of a scan step.
const MAX_READ_BYTES: u64 = 256 << 10;

/// Runs [`coppicedb_storage::EngineReader::scan_step`] on one column of a store.
pub fn scan_step(
    directory: &dyn Directory,
    cache: &BlockCache,
    layout: &StoreLayout,
    (column, range): (u8, &KeyRange),
    direction: Direction,
    max_work: usize,
    visit: &mut Visitor<'_>,
) -> Result<ScanStep, StoreError> {
    let range = encode_range(column, &range.start, &range.end);
    scan_slices(&create_step_options(directory, cache), layout, (&range, direction), None, max_work, visit)
}

/// Runs [`coppicedb_storage::Engine::scan_extent`] on one column of a store.
pub fn scan_extent(
    directory: &dyn Directory,
    cache: &BlockCache,
    layout: &StoreLayout,
    (column, extent): (u8, &ScanExtent),
    max_work: usize,
    visit: &mut Visitor<'_>,
) -> Result<ScanStep, StoreError> {
    let range = encode_range(column, &extent.range.start, &extent.range.end);
    let size = ScanSize { entry_count: extent.max_entry_count.min(max_work), size_bytes: extent.max_size_bytes };
    scan_slices(&create_step_options(directory, cache), layout, (&range, extent.direction), Some(size), max_work, visit)
}

fn create_step_options<'a>(directory: &'a dyn Directory, cache: &'a BlockCache) -> ReadOptions<'a> {
    ReadOptions {
        directory,
        cache: Some(cache),
        purpose: IoPurpose::Request,
        first_read_bytes: 0,
        max_read_bytes: MAX_READ_BYTES,
    }
}

/// Runs [`coppicedb_storage::Engine::read_range`] on one column of a store.
///
/// If it meets damage after a first entry, it pauses there if `size.may_pause`. Otherwise it returns `None`, and the
/// caller must discard the entries.
pub fn read_range(
    directory: &dyn Directory,
    layout: &StoreLayout,
    (column, range): (u8, &KeyRange),
    size: ReadAhead,
    visit: &mut Visitor<'_>,
) -> Option<ScanStep> {
    let range = encode_range(column, &range.start, &range.end);
    let part = limit_range(layout, &range, size);
    if part != range && !size.may_pause {
        return None;
    }
    let max_read_bytes = size.max_bytes as u64;
    let options = ReadOptions {
        directory,
        cache: None,
        purpose: IoPurpose::Request,
        first_read_bytes: max_read_bytes,
        max_read_bytes,
    };
    let mut last_key = Vec::new();
    let mut has_visited = false;
    let mut should_continue = true;
    // The stored size of compressed blocks does not bound their values.
    let max_value_bytes = if size.may_pause { size.max_bytes } else { usize::MAX };
    let mut value_bytes = 0;
    let result = scan_slices(&options, layout, (&part, Direction::Forward), None, usize::MAX, &mut |key, value| {
        key.clone_into(&mut last_key);
        has_visited = true;
        value_bytes += value.len();
        should_continue = visit(key, value);
        should_continue && value_bytes <= max_value_bytes
    });
    match result {
        Ok(step) if should_continue && value_bytes > max_value_bytes => {
            let pause_key = Some(get_next_key(&last_key)).filter(|key| *key < strip_column(&range.end));
            Some(ScanStep { pause_key, ..step })
        }
        Ok(step) => {
            Some(ScanStep { pause_key: (should_continue && part != range).then(|| strip_column(&part.end)), ..step })
        }
        Err(_) if has_visited && size.may_pause => {
            Some(ScanStep { pause_key: Some(get_next_key(&last_key)), ..ScanStep::default() })
        }
        Err(_) => None,
    }
}

/// Returns a first part of `range` of about `size.max_bytes` at most, or the part in its first slice.
///
/// A read that may not pause must be repeated as a scan if it is refused, so it is judged by its live data, and not by
/// its blocks. That lies between the largest table's part, if the others only replace its entries, and the sum of all.
fn limit_range(layout: &StoreLayout, range: &KeyRange, size: ReadAhead) -> KeyRange {
    let max_bytes = size.max_bytes as u64;
    let slice_index = layout.find_slice(&range.start);
    let mut part = slice_index.map_or_else(|| range.clone(), |index| range.intersect(&layout.get_slice_range(index)));
    let prefix_hash = find_shared_prefix(range).map(KeyHash::from_key);
    let mut tables = layout.list_tables(slice_index);
    if let Some(hash) = prefix_hash {
        tables.iter().for_each(|table| table.get_filter().preload_line(hash));
        tables.retain(|table| table.get_filter().may_contain(hash));
    }
    loop {
        let sizes = tables.iter().map(|table| (table.estimate_data_bytes(&part), *table));
        let (size_bytes, largest) = sizes.fold((0, None), |(sum, largest): (u64, Option<(u64, &Table)>), sized| {
            (sum + sized.0, largest.filter(|largest| largest.0 >= sized.0).or(Some(sized)))
        });
        let Some((table_bytes, table)) = largest else { return part };
        if (if size.may_pause { size_bytes } else { size_bytes.midpoint(table_bytes) }) <= max_bytes {
            return part;
        }
        // The largest table keeps its share of `max_bytes`, and at least its first block.
        let share_bytes = (table_bytes as f64 * max_bytes as f64 / size_bytes as f64) as u64;
        let Some(end) = table.find_bound(&part, share_bytes) else { return part };
        part.end = end;
    }
}

fn strip_column(table_key: &[u8]) -> Key {
    Key::copy_from_slice(decode_key(table_key).1)
}

/// `expected_size` is what `visit` will need, if that is known.
fn scan_slices(
    options: &ReadOptions<'_>,
    layout: &StoreLayout,
    (range, direction): (&KeyRange, Direction),
    mut expected_size: Option<ScanSize>,
    max_work: usize,
    visit: &mut Visitor<'_>,
) -> Result<ScanStep, StoreError> {
    let mut step = ScanStep::default();
    if range.is_empty() {
        return Ok(step);
    }
    let mut slice_indexes = layout.find_slices(range);
    let mut has_visited = false;
    loop {
        let slice_index =
            if direction == Direction::Forward { slice_indexes.next() } else { slice_indexes.next_back() };
        let part = slice_index.map_or_else(|| range.clone(), |index| range.intersect(&layout.get_slice_range(index)));
        if step.work > 0 && step.work >= max_work {
            step.pause_key = Some(strip_column(part.get_first_bound(direction)));
            return Ok(step);
        }
        let mut cursor = MergingCursor::new(&layout.list_tables(slice_index), &part, direction);
        if let Some(size) = expected_size {
            cursor.plan_first_reads(size);
        }
        let stop = cursor.visit_entries(options, max_work - step.work, |key, value, deleted_key_count| {
            let Some(value) = value else { return true };
            if !std::mem::replace(&mut has_visited, true) {
                step.leading_deleted_count += deleted_key_count;
            }
            if let Some(size) = &mut expected_size {
                size.entry_count = size.entry_count.saturating_sub(1);
                size.size_bytes = size.size_bytes.saturating_sub(value.len());
            }
            visit(decode_key(key).1, value)
        })?;
        step.work += cursor.work + SEEK_WORK;
        step.leading_deleted_count += if has_visited { 0 } else { cursor.deleted_key_count };
        if let Some(index) = slice_index.filter(|_| cursor.deleted_key_count > 0) {
            layout.get_slices()[index]
                .skipped_entry_count
                .fetch_add(cursor.deleted_key_count as u64, Ordering::Relaxed);
        }
        match stop {
            Stop::End if !slice_indexes.is_empty() => {}
            Stop::End | Stop::Visitor => return Ok(step),
            Stop::Paused(bound) => return Ok(ScanStep { pause_key: Some(strip_column(&bound)), ..step }),
        }
    }
}
