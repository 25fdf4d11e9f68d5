//! An unreplicated [`GroupStore`], for tests of the logic that runs on a leader.

use crate::{Column, Effect, GroupStore, LogIndex, MonotonicTime, RequestId, ScanRequest, Term, get_encoded_bytes};
use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange, get_next_key};
use std::collections::BTreeMap;

/// A step of a scan pauses after this many entries, as a real store's does after many deleted keys.
const STEP_ENTRY_COUNT: usize = 50;

const MAX_BATCH_BYTES: usize = 1 << 20;

/// A group's store in memory, in which every write is committed at once.
#[derive(Debug, Default)]
pub struct MemoryGroupStore {
    /// The result of [`GroupStore::is_disk_full`].
    pub is_disk_full: bool,
    /// While it is set, every long scan that is not urgent has to yield.
    pub is_disk_busy: bool,
    /// The result of [`GroupStore::is_disk_exhausted`].
    pub is_disk_exhausted: bool,
    /// The calls of [`GroupStore::scan`] so far. Each is a seek in a real store.
    pub scan_count: usize,
    /// The request of each [`GroupStore::prefetch_range`] so far. None has to wait.
    pub prefetched_scans: Vec<ScanRequest>,
    columns: [BTreeMap<Key, Bytes>; Column::COUNT as usize],
    write_index: LogIndex,
    term: Term,
    batch_bytes: usize,
    last_entry_time: Option<MonotonicTime>,
}

impl MemoryGroupStore {
    /// Hands the store to a new leader.
    pub fn start_term(&mut self) {
        self.term += 1;
    }

    /// Ends the open batch at `now`, and returns the size of its entry.
    pub fn finish_batch(&mut self, now: MonotonicTime) -> usize {
        if self.batch_bytes > 0 {
            self.last_entry_time = Some(now);
        }
        std::mem::take(&mut self.batch_bytes)
    }

    fn get_column(&mut self, column: Column) -> &mut BTreeMap<Key, Bytes> {
        &mut self.columns[usize::from(column.0)]
    }
}

impl GroupStore for MemoryGroupStore {
    fn get(&mut self, column: Column, key: &[u8]) -> Option<Bytes> {
        self.get_column(column).get(key).cloned()
    }

    fn prefetch_range(&mut self, _: Column, request: &ScanRequest, _: fn(&[u8]) -> usize, _: RequestId) -> bool {
        self.prefetched_scans.push(request.clone());
        false
    }

    fn prepare_scan_step(&mut self, _: Column, _: &KeyRange, _: usize) -> bool {
        !self.is_disk_busy
    }

    fn prepare_urgent_scan_step(&mut self, _: Column, _: &KeyRange, _: usize) -> bool {
        true
    }

    fn scan(
        &mut self,
        column: Column,
        range: &KeyRange,
        direction: Direction,
        visitor: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        self.scan_count += 1;
        let mut entries = self.get_column(column).range::<Key, _>(&range.start..&range.end);
        match direction {
            Direction::Forward => entries.all(|(key, value)| visitor(key, value)),
            Direction::Backward => entries.rev().all(|(key, value)| visitor(key, value)),
        };
    }

    fn scan_step(
        &mut self,
        column: Column,
        range: &KeyRange,
        direction: Direction,
        visitor: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Option<Key> {
        let mut entry_count = 0;
        let mut pause_key = None;
        self.scan(column, range, direction, &mut |key, value| {
            entry_count += 1;
            if entry_count <= STEP_ENTRY_COUNT {
                return visitor(key, value);
            }
            pause_key =
                Some(if direction == Direction::Forward { Key::copy_from_slice(key) } else { get_next_key(key) });
            false
        });
        pause_key
    }

    fn write(&mut self, effect: Effect) {
        self.write_index += 1;
        self.batch_bytes += get_encoded_bytes(&effect);
        match effect {
            Effect::Put { column, key, value } => drop(self.get_column(column).insert(key, value)),
            Effect::Insert { column, key, value } => {
                assert!(self.get_column(column).insert(key, value).is_none(), "an inserted key must be new");
            }
            Effect::Delete { column, key } => drop(self.get_column(column).remove(&key)),
            Effect::DeleteRange { column, range } => self.get_column(column).retain(|key, _| !range.contains(key)),
            Effect::Move { source_column, source_key, column, key } => {
                let value = self.get_column(source_column).remove(&source_key).expect("a moved key must exist");
                self.get_column(column).insert(key, value);
            }
        }
    }

    fn is_batch_full(&self) -> bool {
        self.batch_bytes >= MAX_BATCH_BYTES
    }

    fn is_disk_exhausted(&self) -> bool {
        self.is_disk_exhausted
    }

    fn is_disk_full(&self) -> bool {
        self.is_disk_full
    }

    fn get_last_entry_time(&self) -> Option<MonotonicTime> {
        self.last_entry_time
    }

    fn take_read_dependency(&mut self) -> LogIndex {
        0
    }

    fn get_write_index(&self) -> LogIndex {
        self.write_index
    }

    fn get_commit_index(&self) -> LogIndex {
        self.write_index
    }

    fn get_term(&self) -> Term {
        self.term
    }
}
