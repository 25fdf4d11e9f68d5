//! One replica of a stopped node.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange, get_next_key};
use coppicedb_protocol::{Column, Effect, GroupId, LogIndex};
use coppicedb_storage::{DamagedRange, SpaceId, Storage, StorageError, Visitor};
use raft::eraftpb::Entry;

use crate::log::Payload;
use crate::lost_ranges::apply_effects;
use crate::replica::{Core, Replica};

/// The limit of the waits for the report that follows a failed read.
const MAX_WAIT_COUNT: usize = 3_000;
/// A scan also fails on the first block of a file that starts after its position, and no report then has that position.
/// All scans of a storage that such a later report can explain wait this often in total.
const MAX_SHARED_WAIT_COUNT: usize = 300;

/// The storage that the replicas of one node share, and the damage that it has reported.
pub(crate) struct SalvagedStorage {
    storage: Storage,
    damaged_ranges: Vec<DamagedRange>,
    wait: fn(),
    shared_wait_count: usize,
}

impl SalvagedStorage {
    pub fn new(storage: Storage, damaged_ranges: Vec<DamagedRange>, wait: fn()) -> Self {
        Self { storage, damaged_ranges, wait, shared_wait_count: 0 }
    }

    /// Returns the damaged range of `space` on which a scan from `key` has failed.
    fn find_damage(&mut self, space: SpaceId, key: &Key) -> KeyRange {
        let position = (space, key.clone());
        for _ in 0..MAX_WAIT_COUNT {
            self.damaged_ranges.extend(self.storage.take_damaged_ranges());
            let later_ranges = self.damaged_ranges.iter().filter(|damage| position < damage.end);
            if let Some(start) = later_ranges.map(|damage| &damage.start).min() {
                if *start <= position || self.shared_wait_count >= MAX_SHARED_WAIT_COUNT {
                    break;
                }
                self.shared_wait_count += 1;
            }
            (self.wait)();
        }
        let ranges = self.damaged_ranges.iter().filter_map(|damage| damage.intersect_space(space));
        ranges.filter(|range| range.end > *key).min_by_key(|range| range.end.clone()).unwrap_or(KeyRange::ALL)
    }
}

/// A replica that is read without the agreement of its group.
pub struct SalvagedReplica {
    pub(super) core: Core,
    /// Its log can lack entries that were acknowledged under its id.
    pub(super) is_truncated: bool,
    storage: Rc<RefCell<SalvagedStorage>>,
}

impl SalvagedReplica {
    pub(crate) fn new(replica: Replica, storage: Rc<RefCell<SalvagedStorage>>) -> Self {
        Self { is_truncated: replica.get_truncation_floor().is_some(), core: replica.core, storage }
    }

    /// Returns the replica's group.
    pub fn get_group_id(&self) -> GroupId {
        self.core.group_id
    }

    /// Declares the replica an earlier copy of one that can have run since. It supplies keys, but counts for no quorum.
    pub fn exclude_from_quorum(&mut self) {
        self.is_truncated = true;
    }

    /// Returns the value of `key` before any entry of the log is applied, or `None` if it is lost.
    pub fn read_checkpointed_value(&self, column: Column, key: &[u8]) -> Option<Option<Bytes>> {
        self.core.lost_ranges.find_intact_range(column, &KeyRange::from_key(key))?;
        let storage = &mut self.storage.borrow_mut().storage;
        let damaged_read_count = storage.get_damaged_read_count();
        let value = storage.get(self.core.store_id.get_space(column), key);
        (storage.get_damaged_read_count() == damaged_read_count).then_some(value)
    }

    pub(super) fn get_failure(&self) -> Option<StorageError> {
        self.storage.borrow().storage.get_failure().cloned()
    }

    /// Returns the unapplied entries that lead to the end of the log of `newest`. If the two logs have no entry in
    /// common, returns only the own committed entries, as an error.
    pub(super) fn list_entries_up_to(&self, newest: &Core) -> Result<Vec<Entry>, Vec<Entry>> {
        let log = self.core.get_log();
        let applied_index = self.core.raft.raft_log.applied;
        let list_own_entries =
            |last_index: LogIndex| log.iterate_after(applied_index).take_while(move |entry| entry.index <= last_index);
        let common_index = applied_index.max(newest.get_log().get_base_index());
        let has_common_entry = common_index <= log.get_last_index()
            && newest.raft.raft_log.match_term(common_index, log.get_position(common_index).term);
        if has_common_entry {
            Ok(list_own_entries(common_index).chain(newest.get_log().iterate_after(common_index)).cloned().collect())
        } else {
            Err(list_own_entries(self.core.raft.raft_log.committed).cloned().collect())
        }
    }

    /// Applies `entries`, except their deletions of single keys of `retained_column`.
    pub(super) fn apply_entries(&mut self, entries: &[Entry], retained_column: Column) {
        let storage = &mut self.storage.borrow_mut().storage;
        for entry in entries {
            if let Some(Payload::Effects(mut effects)) = Payload::from_entry(entry) {
                effects.retain(|effect| !matches!(effect, Effect::Delete { column, .. } if *column == retained_column));
                apply_effects(storage, self.core.store_id, &mut self.core.lost_ranges, &effects);
            }
        }
    }

    /// Visits the entries of `range` up to the first damage, whose keys become lost. Returns the first key that was not
    /// read, or `None` once `visit` returns false.
    pub(super) fn scan_range(&mut self, column: Column, range: &KeyRange, visit: &mut Visitor<'_>) -> Option<Key> {
        let shared = &mut *self.storage.borrow_mut();
        let space = self.core.store_id.get_space(column);
        let damaged_read_count = shared.storage.get_damaged_read_count();
        let mut next_key = Some(range.start.clone());
        shared.storage.scan(space, range, Direction::Forward, &mut |key, value| {
            next_key = visit(key, value).then(|| get_next_key(key));
            next_key.is_some()
        });
        let start = next_key?;
        if shared.storage.get_damaged_read_count() == damaged_read_count {
            return Some(range.end.clone());
        }
        let mut lost = shared.find_damage(space, &start);
        // The next scan ends before the damage and reads the buffered keys up to it. If that fails too, they are lost.
        if lost.start >= range.end {
            lost.start = start.clone();
        }
        self.core.lost_ranges.add_ranges([(column, lost)]);
        Some(start)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use coppicedb_storage::memory::MemoryDisk;
    use coppicedb_storage::{DamageId, StorageConfig};

    use super::*;

    #[test]
    fn test_scans_that_fail_on_a_later_damaged_block_share_one_short_wait() {
        static WAIT_COUNT: AtomicUsize = AtomicUsize::new(0);
        let opened = Storage::open(MemoryDisk::new(1).create_disk(), StorageConfig::from_memory_budget(1 << 20));
        let range = KeyRange { start: Key::copy_from_slice(b"m"), end: Key::copy_from_slice(b"n") };
        let (start, end) = ((SpaceId(9), range.start.clone()), (SpaceId(9), range.end.clone()));
        let damage = DamagedRange { id: DamageId(1), start, end, keys: None };
        let count_wait = || _ = WAIT_COUNT.fetch_add(1, Ordering::Relaxed);
        let mut storage = SalvagedStorage::new(opened.unwrap().storage, vec![damage], count_wait);
        assert_eq!(
            (storage.find_damage(SpaceId(9), &range.start), WAIT_COUNT.load(Ordering::Relaxed)),
            (range.clone(), 0)
        );
        (0..9).for_each(|space| assert_eq!(storage.find_damage(SpaceId(space), &Key::EMPTY), KeyRange::ALL));
        assert_eq!(storage.find_damage(SpaceId(9), &Key::EMPTY), range);
        assert_eq!(WAIT_COUNT.load(Ordering::Relaxed), MAX_SHARED_WAIT_COUNT);
    }
}
