//! Limits how many recoveries a node runs at once.
//!
//! A recovery costs several times the frames of its transaction. In an overload every intent becomes overdue, so
//! unlimited recoveries would keep the cluster overloaded. See `journal/113-recovery-under-overload.md`.

use coppicedb_model::Key;
use coppicedb_protocol::{Keys, MonotonicTime, Stamp};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const MAX_ACTIVE_COUNT: usize = 4;
/// A recovery stops counting after this long, so those that wait for an unavailable group do not block the others.
const ACTIVE_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RecoveryQueue {
    /// The ledger key and the known keys of each attempt.
    waiting: BTreeMap<Stamp, (Key, Keys)>,
    /// When each active recovery stops counting, in that order.
    active: VecDeque<(MonotonicTime, Stamp)>,
    /// The attempt that the round robin over `waiting` took last.
    cursor: Option<Stamp>,
    is_newest_next: bool,
}

impl RecoveryQueue {
    pub fn contains_attempt(&self, attempt: Stamp) -> bool {
        self.waiting.contains_key(&attempt)
    }

    pub fn add_attempt(&mut self, attempt: Stamp, ledger_key: Key, keys: Keys) {
        let (_, known_keys) = self.waiting.entry(attempt).or_insert_with(|| (ledger_key, Keys::new()));
        known_keys.retain(|key| !keys.contains(key));
        known_keys.extend(keys);
    }

    /// Returns an attempt whose recovery may start now. Every second one is the newest, which does not wait behind
    /// those that cannot be resolved, and the others are taken in turn, so none starves.
    pub fn take_attempt(&mut self, now: MonotonicTime) -> Option<(Stamp, Key, Keys)> {
        while self.active.pop_front_if(|(due, _)| *due <= now).is_some() {}
        let mut attempt = *self.waiting.last_key_value().filter(|_| self.active.len() < MAX_ACTIVE_COUNT)?.0;
        self.is_newest_next = !self.is_newest_next;
        if !self.is_newest_next {
            let following =
                self.cursor.and_then(|cursor| self.waiting.range(cursor..).find(|(other, _)| **other > cursor));
            attempt = *following.or(self.waiting.first_key_value())?.0;
            self.cursor = Some(attempt);
        }
        self.active.push_back((now + ACTIVE_DURATION, attempt));
        self.waiting.remove(&attempt).map(|(ledger_key, keys)| (attempt, ledger_key, keys))
    }

    pub fn finish_attempt(&mut self, attempt: Stamp) {
        self.active.retain(|(_, other)| *other != attempt);
    }

    /// Returns the time at which [`Self::take_attempt`] has a result.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let due = self.active.front().filter(|_| self.active.len() == MAX_ACTIVE_COUNT).map(|(due, _)| *due);
        (!self.waiting.is_empty()).then(|| due.unwrap_or_default())
    }
}
