//! The keys of a replica's store whose values are unknown.
//!
//! Invariant: every other key has the value that the applied entries gave it.

use std::collections::BTreeMap;

use coppicedb_model::{Direction, KeyRange};
use coppicedb_protocol::{Column, Effect, RangeMap};
use coppicedb_storage::Storage;
use xxhash_rust::xxh3::Xxh3;

use crate::spaces::StoreId;

/// Keys of one column.
pub(crate) type ColumnRange = (Column, KeyRange);

#[derive(Clone, Default)]
pub(crate) struct LostRanges {
    /// A column without a lost key has no entry.
    columns: BTreeMap<Column, RangeMap<()>>,
    addition_count: u64,
}

impl LostRanges {
    pub fn is_empty(&self) -> bool {
        self.columns.is_empty()
    }

    pub fn iterate_ranges(&self) -> impl Iterator<Item = ColumnRange> {
        self.columns.iter().flat_map(|(&column, ranges)| ranges.iter().map(move |(range, ())| (column, range.clone())))
    }

    pub fn add_ranges(&mut self, ranges: impl IntoIterator<Item = ColumnRange>) {
        for (column, mut range) in ranges {
            let lost = self.columns.entry(column).or_default();
            for (merged, ()) in lost.remove_overlapping(&range) {
                range = KeyRange { start: range.start.min(merged.start), end: range.end.max(merged.end) };
            }
            lost.insert(range, ());
            self.addition_count += 1;
        }
    }

    pub fn remove_range(&mut self, column: Column, range: &KeyRange) {
        if let Some(lost) = self.columns.get_mut(&column) {
            lost.remove_range(range);
            if lost.is_empty() {
                self.columns.remove(&column);
            }
        }
    }

    /// Returns the lowest part of `range` that has no lost key.
    pub fn find_intact_range(&self, column: Column, range: &KeyRange) -> Option<KeyRange> {
        let mut intact = range.clone();
        for (lost, ()) in self.columns.get(&column).into_iter().flat_map(|lost| lost.iter_overlapping(range)) {
            if lost.start > intact.start {
                intact.end = lost.start.clone();
                break;
            }
            intact.start = lost.end.clone();
        }
        (!intact.is_empty()).then_some(intact)
    }

    pub fn contains_key(&self, column: Column, key: &[u8]) -> bool {
        self.columns.get(&column).is_some_and(|lost| lost.get(key).is_some())
    }

    /// Returns whether `key` is a lost range by itself.
    fn contains_single_key(&self, column: Column, key: &[u8]) -> bool {
        self.columns.get(&column).and_then(|lost| lost.get(key)).is_some_and(|(range, ())| is_single_key(range))
    }

    /// Returns the first lost range, in `direction`, that overlaps `range`.
    pub fn find_lost_range(&self, column: Column, range: &KeyRange, direction: Direction) -> Option<KeyRange> {
        let lost = self.columns.get(&column).filter(|_| !range.is_empty())?;
        let mut ranges = lost.iter_overlapping(range).map(|(range, ())| range);
        if direction == Direction::Forward { ranges.next() } else { ranges.next_back() }.cloned()
    }

    pub fn is_confined_to_column(&self, column: Column) -> bool {
        self.columns.keys().all(|&lost_column| lost_column == column)
    }

    /// Returns a number that changes whenever a range is added.
    pub fn get_addition_count(&self) -> u64 {
        self.addition_count
    }

    pub fn compute_checksum(&self) -> u64 {
        let mut hasher = Xxh3::new();
        for (column, ranges) in &self.columns {
            for bound in ranges.iter().flat_map(|(range, ())| [&range.start, &range.end]) {
                hasher.update(&[column.0]);
                hasher.update(&(bound.len() as u64).to_le_bytes());
                hasher.update(bound);
            }
        }
        hasher.digest()
    }

    /// Adds both keys of `effect` if it moves a value that is lost, or whose read may have failed.
    fn add_moved_keys(&mut self, effect: &Effect<impl AsRef<[u8]>, impl AsRef<[u8]>>, has_read_failed: bool) {
        if let Effect::Move { source_column, source_key, column, key } = effect
            && (has_read_failed || self.contains_key(*source_column, source_key.as_ref()))
        {
            self.add_ranges([
                (*source_column, KeyRange::from_key(source_key.as_ref())),
                (*column, KeyRange::from_key(key.as_ref())),
            ]);
        }
    }
}

pub(crate) fn is_single_key(range: &KeyRange) -> bool {
    *range == KeyRange::from_key(&range.start)
}

/// Applies `effects`, and updates `lost_ranges`. A move of an unknown value loses both its keys, and no other effect reads.
///
/// A deleted range is known again, and so is a written key that is a lost range by itself. Writes into a wider range would
/// only fragment it.
pub(crate) fn apply_effects(
    storage: &mut Storage,
    store_id: StoreId,
    lost_ranges: &mut LostRanges,
    effects: &[Effect<impl AsRef<[u8]>, impl AsRef<[u8]>>],
) {
    let batch_length = if lost_ranges.is_empty() { effects.len().max(1) } else { 1 };
    for batch in effects.chunks(batch_length) {
        let damaged_read_count = storage.get_damaged_read_count();
        if !lost_ranges.is_empty() {
            remove_replaced_keys(storage, store_id, lost_ranges, &batch[0]);
        }
        store_id.apply_effects(storage, batch);
        let has_read_failed = storage.get_damaged_read_count() != damaged_read_count;
        if has_read_failed || !lost_ranges.is_empty() {
            batch.iter().for_each(|effect| lost_ranges.add_moved_keys(effect, has_read_failed));
        }
    }
}

/// Removes the keys that `effect` is about to decide from `lost_ranges`.
fn remove_replaced_keys(
    storage: &mut Storage,
    store_id: StoreId,
    lost_ranges: &mut LostRanges,
    effect: &Effect<impl AsRef<[u8]>, impl AsRef<[u8]>>,
) {
    let (column, key) = match effect {
        Effect::DeleteRange { column, range } => return lost_ranges.remove_range(*column, range),
        Effect::Put { column, key, .. }
        | Effect::Insert { column, key, .. }
        | Effect::Delete { column, key }
        | Effect::Move { column, key, .. } => (*column, key.as_ref()),
    };
    if !lost_ranges.contains_single_key(column, key) {
        return;
    }
    if let Effect::Move { source_column, source_key, .. } = effect
        && (lost_ranges.contains_key(*source_column, source_key.as_ref())
            || storage.get_uncached(store_id.get_space(*source_column), source_key.as_ref()).is_none())
    {
        return;
    }
    // The store can have any older value beneath the discarded block.
    storage.write_tombstone(store_id.get_space(column), key);
    lost_ranges.remove_range(column, &KeyRange::from_key(key));
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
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

    #[test]
    fn test_older_value_stays_hidden_after_a_lost_key_is_inserted_and_deleted() {
        let (column, key, store_id) = (Column(1), Key::copy_from_slice(b"a"), StoreId(1));
        let insertion = Effect::Insert { column, key: key.clone(), value: Bytes::from("new") };
        // The insertion is applied after the loss, or before it.
        for is_buffered in [false, true] {
            let config = StorageConfig::from_memory_budget(32 << 20);
            let mut opened = Storage::open(MemoryDisk::new(0).create_disk(), config).unwrap();
            // A discarded block had its tombstone.
            opened.storage.put(store_id.get_space(column), &key, b"older");
            opened.storage.begin_checkpoint(Bytes::new());
            opened.run_jobs();
            let (storage, lost_ranges) = (&mut opened.storage, &mut LostRanges::default());
            lost_ranges.add_ranges((!is_buffered).then(|| (column, KeyRange::from_key(&key))));
            apply_effects(storage, store_id, lost_ranges, std::slice::from_ref(&insertion));
            assert!(
                lost_ranges.is_empty() && (!is_buffered || storage.pin_buffered_key(store_id.get_space(column), &key))
            );
            apply_effects(storage, store_id, lost_ranges, &[Effect::<Key, Bytes>::Delete { column, key: key.clone() }]);
            assert_eq!(storage.get(store_id.get_space(column), &key), None, "is_buffered={is_buffered}");
        }
    }
}
