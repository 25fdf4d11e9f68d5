//! Deletes the files whose keys a range deletion has all deleted. That needs neither their reading nor free space.

use std::collections::HashSet;
use std::mem;
use std::ops::Range;

use coppicedb_model::Direction;
use rocksdb::{DB, properties};

use super::layout::{LAST_LEVEL, Layout, TableFile};
use crate::cursor::{Cursor, CursorScope, Stop};

/// A seek jumps over a range deletion, so it needs little more work than a block of each sorted run.
const MAX_PROBE_WORK: usize = 4_096;

/// Probes each file of the last level when it first appears there, and again after a range deletion has reached it.
#[derive(Default)]
pub(super) struct DeadFileFinder {
    live_file_numbers: HashSet<u64>,
}

impl DeadFileFinder {
    /// Returns the numbers of the dead files. `deleted_ranges` are those since the last call.
    pub fn find_dead_files(
        &mut self,
        database: &DB,
        layout: &Layout,
        deleted_ranges: &[Range<Vec<u8>>],
    ) -> HashSet<u64> {
        let is_reached = |file: &TableFile| {
            deleted_ranges.iter().any(|range| range.start <= file.last_key && file.first_key < range.end)
        };
        let previous_numbers = mem::take(&mut self.live_file_numbers);
        let mut dead_numbers = HashSet::new();
        for file in layout.get_files().iter().filter(|file| file.level == LAST_LEVEL) {
            if (previous_numbers.contains(&file.number) && !is_reached(file)) || !is_dead(database, file) {
                self.live_file_numbers.insert(file.number);
            } else if can_delete(database, layout, file) {
                dead_numbers.insert(file.number);
            }
        }
        dead_numbers
    }
}

/// Deletes those of `file_numbers` that are still dead, and returns their size.
///
/// No compaction may have run since `layout` was read. A checkpoint may, because its file has the metadata's key, which
/// is never dead.
pub(super) fn delete_dead_files(
    database: &DB,
    layout: &Layout,
    file_numbers: &HashSet<u64>,
) -> Result<u64, rocksdb::Error> {
    let mut size_bytes = 0;
    for file in layout.get_files().iter().filter(|file| file_numbers.contains(&file.number)) {
        if is_dead(database, file) && can_delete(database, layout, file) {
            database.delete_file_in_range(&file.first_key, &file.last_key)?;
            size_bytes += file.size_bytes;
        }
    }
    Ok(size_bytes)
}

/// `file` must be dead already, so that no later snapshot sees its keys.
fn can_delete(database: &DB, layout: &Layout, file: &TableFile) -> bool {
    // RocksDB deletes every file within a range. An upper one can have deletions that a wider file still needs.
    let is_needed = |other: &TableFile| {
        (1..LAST_LEVEL).contains(&other.level)
            && other.deletion_count > 0
            && file.first_key <= other.first_key
            && other.last_key <= file.last_key
    };
    !layout.get_files().iter().any(is_needed) && database.property_int_value(properties::NUM_SNAPSHOTS) == Ok(Some(0))
}

/// Returns whether the store has no key in the range of `file`.
fn is_dead(database: &DB, file: &TableFile) -> bool {
    if !matches!(database.get_pinned(&file.first_key), Ok(None)) {
        return false;
    }
    let start = &file.first_key;
    let end = &[&file.last_key[..], &[0]].concat();
    let scope = CursorScope { database, snapshot: None, start, end, direction: Direction::Forward };
    let cursor = Cursor::seek_first_entry(scope, MAX_PROBE_WORK);
    cursor.get_entry().is_none() && matches!(cursor.get_stop(), Stop::End)
}
