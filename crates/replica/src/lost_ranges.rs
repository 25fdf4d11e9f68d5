//! The keys of a replica's store whose values are unknown.
//!
//! Invariant: every other key has the value that the applied entries gave it.

use std::collections::BTreeMap;

use coppicedb_model::KeyRange;
use coppicedb_protocol::{Column, Effect, RangeMap};
use coppicedb_storage::Storage;

use crate::spaces::StoreId;

/// Keys of one column.
pub(crate) type ColumnRange = (Column, KeyRange);

/// A column without a lost key has no entry.
#[derive(Clone, Default)]
pub(crate) struct LostRanges(BTreeMap<Column, RangeMap<()>>);

impl LostRanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iterate_ranges(&self) -> impl Iterator<Item = ColumnRange> {
        self.0.iter().flat_map(|(&column, ranges)| ranges.iter().map(move |(range, ())| (column, range.clone())))
    }

    pub fn add_ranges(&mut self, ranges: impl IntoIterator<Item = ColumnRange>) {
        for (column, mut range) in ranges {
            let lost = self.0.entry(column).or_default();
            for (merged, ()) in lost.remove_overlapping(&range) {
                range = KeyRange { start: range.start.min(merged.start), end: range.end.max(merged.end) };
            }
            lost.insert(range, ());
        }
    }

    pub fn remove_range(&mut self, column: Column, range: &KeyRange) {
        if let Some(lost) = self.0.get_mut(&column) {
            lost.remove_range(range);
            if lost.is_empty() {
                self.0.remove(&column);
            }
        }
    }

    /// Returns the lowest part of `range` that has no lost key.
    pub fn find_intact_range(&self, column: Column, range: &KeyRange) -> Option<KeyRange> {
        let mut intact = range.clone();
        for (lost, ()) in self.0.get(&column).into_iter().flat_map(|lost| lost.iter_overlapping(range)) {
            if lost.start > intact.start {
                intact.end = lost.start.clone();
                break;
            }
            intact.start = lost.end.clone();
        }
        (!intact.is_empty()).then_some(intact)
    }

    fn contains_key(&self, column: Column, key: &[u8]) -> bool {
        self.0.get(&column).is_some_and(|lost| lost.get(key).is_some())
    }
}

/// Applies `effects`, and adds both keys of each move of an unknown value to `lost_ranges`. No other effect reads. A
/// deleted range is no longer lost. The deletion of one key does not suffice, because it can leave no tombstone.
pub(crate) fn apply_effects(
    storage: &mut Storage,
    store_id: StoreId,
    lost_ranges: &mut LostRanges,
    effects: &[Effect<impl AsRef<[u8]>, impl AsRef<[u8]>>],
) {
    let damaged_read_count = storage.get_damaged_read_count();
    store_id.apply_effects(storage, effects);
    let has_read_failed = storage.get_damaged_read_count() != damaged_read_count;
    if lost_ranges.is_empty() && !has_read_failed {
        return;
    }
    for effect in effects {
        if let Effect::DeleteRange { column, range } = effect {
            lost_ranges.remove_range(*column, range);
        } else if let Effect::Move { source_column, source_key, column, key } = effect
            && (has_read_failed || lost_ranges.contains_key(*source_column, source_key.as_ref()))
        {
            lost_ranges.add_ranges([
                (*source_column, KeyRange::from_key(source_key.as_ref())),
                (*column, KeyRange::from_key(key.as_ref())),
            ]);
        }
    }
}

#[cfg(test)]
mod tests {
    use coppicedb_model::Key;
    use coppicedb_storage::{StorageConfig, memory::MemoryDisk};

    use super::*;

    #[test]
    fn test_move_of_a_lost_value_loses_its_destination() {
        let config = StorageConfig::from_memory_budget(32 << 20);
        let mut storage = Storage::open(MemoryDisk::new(0).create_disk(), config).unwrap().storage;
        let keys = [b"a", b"b"].map(|key| Key::copy_from_slice(key));
        let mut lost_ranges = LostRanges::default();
        lost_ranges.add_ranges([(Column(1), KeyRange::from_key(&keys[0]))]);
        let create_move = |key: &Key| Effect::Move {
            source_column: Column(1),
            source_key: key.clone(),
            column: Column(2),
            key: key.clone(),
        };
        let effects: [Effect; 2] = keys.each_ref().map(create_move);
        apply_effects(&mut storage, StoreId(1), &mut lost_ranges, &effects);
        assert_eq!(keys.map(|key| lost_ranges.contains_key(Column(2), &key)), [true, false]);
    }
}
