//! The log entries that have unlocked items.
//!
//! Invariant: the barrier of a read includes every entry that has removed or committed an intent on its keys. Such an
//! entry need not write the item, and it never commits if the leader is deposed.

use coppicedb_model::{Key, KeyPosition, KeyRange};
use coppicedb_protocol::{GroupStore, LogIndex};
use std::collections::VecDeque;

/// Hash keys share this many buckets. A collision only makes a read wait for an unrelated entry.
const BUCKET_COUNT: usize = 1_024;

pub(crate) struct UnlockIndexes {
    /// For each bucket, the entry that last unlocked one of its items.
    buckets: Box<[LogIndex]>,
    latest_index: LogIndex,
    /// The exact unlocks that may be uncommitted. Only builds with debug assertions record them.
    audited_unlocks: VecDeque<(LogIndex, Key)>,
}

impl Default for UnlockIndexes {
    fn default() -> Self {
        Self { buckets: vec![0; BUCKET_COUNT].into(), latest_index: 0, audited_unlocks: VecDeque::new() }
    }
}

fn get_bucket_index(key: &[u8]) -> usize {
    KeyPosition::from_key(key).hash as usize % BUCKET_COUNT
}

impl UnlockIndexes {
    /// Records that the latest write of `store` has ended an intent on `key`.
    pub(super) fn record_unlock(&mut self, store: &dyn GroupStore, key: &Key) {
        self.latest_index = store.get_write_index();
        self.buckets[get_bucket_index(key)] = self.latest_index;
        if cfg!(debug_assertions) {
            while self.audited_unlocks.pop_front_if(|(index, _)| *index <= store.get_commit_index()).is_some() {}
            self.audited_unlocks.push_back((self.latest_index, key.clone()));
        }
    }

    /// Returns an index that is at least that of each entry which has unlocked one of `keys`.
    pub(crate) fn get_index_of_keys(&self, keys: &[Key]) -> LogIndex {
        keys.iter().map(|key| self.buckets[get_bucket_index(key)]).max().unwrap_or(0)
    }

    /// Returns an index that is at least that of each entry which has unlocked a key of `range`.
    pub(crate) fn get_index_of_range(&self, range: &KeyRange) -> LogIndex {
        let is_one_position = KeyPosition::from_key(&range.start) == KeyPosition::from_key(&range.end);
        if is_one_position { self.buckets[get_bucket_index(&range.start)] } else { self.latest_index }
    }

    /// Asserts the module's invariant for a read of the keys that `is_read` selects. The simulator relies on it, because
    /// a violation reaches a client only in a rare order of faults.
    pub(crate) fn audit_read(&self, dependency_index: LogIndex, is_read: impl Fn(&Key) -> bool) {
        for (index, key) in self.audited_unlocks.iter().rev().take_while(|(index, _)| *index > dependency_index) {
            assert!(
                !is_read(key),
                "a read with dependency_index={dependency_index} omits index={index}, which unlocked key={key:?}"
            );
        }
    }
}
