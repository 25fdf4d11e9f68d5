//! Counts the bytes that the commits of prepared writes will log.
//!
//! A prepare logs neither an updated item nor the copies for feeds and the backup, so no backlog shows that work before the
//! commit, which cannot be refused.

use coppicedb_protocol::{AttemptId, MonotonicTime};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The gateways' windows bound the prepares that update fewer bytes, so those are neither counted nor refused.
const MIN_COUNTED_BYTES: usize = 16 << 10;
/// An older attempt waits for a group without a quorum, and must not keep others from this one.
const MAX_AGE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct PendingUpdates {
    /// The bytes that each attempt's commit will log, and the time of its prepare.
    attempts: FxHashMap<AttemptId, (usize, MonotonicTime)>,
    total_bytes: usize,
}

impl PendingUpdates {
    /// Returns the total, if it has reached `max_bytes` and a prepare whose updated items have `measure_bytes()` counts.
    pub(crate) fn find_excess(&self, max_bytes: usize, measure_bytes: impl FnOnce() -> usize) -> Option<usize> {
        (self.total_bytes >= max_bytes && measure_bytes() >= MIN_COUNTED_BYTES).then_some(self.total_bytes)
    }

    pub(crate) fn add_prepare(&mut self, attempt: AttemptId, size_bytes: usize, now: MonotonicTime) {
        if size_bytes >= MIN_COUNTED_BYTES {
            self.attempts.entry(attempt).or_insert((0, now)).0 += size_bytes;
            self.total_bytes += size_bytes;
        }
    }

    pub(super) fn contains_attempt(&self, attempt: AttemptId) -> bool {
        self.attempts.contains_key(&attempt)
    }

    pub(super) fn remove_attempt(&mut self, attempt: AttemptId) {
        self.total_bytes -= self.attempts.remove(&attempt).map_or(0, |(size_bytes, _)| size_bytes);
    }

    pub(crate) fn remove_old_attempts(&mut self, now: MonotonicTime) {
        for (_, (size_bytes, _)) in self.attempts.extract_if(|_, (_, prepared_at)| now - *prepared_at >= MAX_AGE) {
            self.total_bytes -= size_bytes;
        }
    }
}
