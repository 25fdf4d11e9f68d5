//! Spaces the chunks of one snapshot by the budgets of its sender and its receiver.
//!
//! A missing replica is a risk, so a repair keeps a least rate. A copy that its group's quorum waits for is foreground work,
//! and never pauses, since that group serves no request.

use std::time::Duration;

use coppicedb_budget::{Budget, JobKind, Step};
use coppicedb_protocol::MonotonicTime;

const MIN_REPAIR_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// The longest pause of any other copy after one chunk.
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// Chunks share two threads and a connection with requests, so they are this small while a budget limits the copy.
const SMALL_CHUNK_BYTES: usize = 64 << 10;
/// A budget counts as limiting for this long after a pause.
const LIMIT_DURATION: Duration = Duration::from_secs(1);

/// Charges the sending or the receipt of a chunk, and returns the pause until the next.
pub(crate) fn charge_chunk(budget: &Budget, size_bytes: usize, is_repair: bool, now: MonotonicTime) -> Duration {
    let max_pause =
        if is_repair { Duration::from_secs_f64(size_bytes as f64 / MIN_REPAIR_BYTES_PER_SECOND) } else { MAX_PAUSE };
    budget.charge_step(Step::from_bytes(JobKind::Copy, size_bytes as u64 * 20 / 3), max_pause, now.into())
}

#[derive(Default)]
pub(super) struct SnapshotPacer {
    /// The quorum needs the receiver.
    pub is_urgent: bool,
    paused_until: Option<MonotonicTime>,
}

impl SnapshotPacer {
    pub fn get_next_chunk_time(&self) -> MonotonicTime {
        self.paused_until.filter(|_| !self.is_urgent).unwrap_or_default()
    }

    /// Returns the size of the next chunk's entries.
    pub fn get_chunk_bytes(&self, max_chunk_bytes: usize, now: MonotonicTime) -> usize {
        let is_limited = !self.is_urgent && self.paused_until.is_some_and(|time| now < time + LIMIT_DURATION);
        if is_limited { max_chunk_bytes.min(SMALL_CHUNK_BYTES) } else { max_chunk_bytes }
    }

    /// Takes a result of [`charge_chunk`], from either node.
    pub fn add_pause(&mut self, pause: Duration, now: MonotonicTime) {
        if !pause.is_zero() {
            self.paused_until = self.paused_until.max(Some(now + pause.min(MAX_PAUSE)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_budget::Observation;

    /// Returns the MB that one second copies over a link of 50 MB/s, beside a foreground that is always delayed, if it has
    /// `request_count` requests. Another job takes half of the share.
    fn copy_store(request_count: u32, is_repair: bool, is_urgent: bool) -> usize {
        let budget = Budget::default();
        let mut observation = Observation::default();
        observation.request_count = request_count;
        observation.record_delay(Duration::from_secs(1));
        let start = MonotonicTime::default() + Duration::from_secs(10);
        (0..=100).for_each(|index| budget.record_observation(observation, Duration::from_millis(100) * index));
        let _ = budget.charge_step(Step::from_bytes(JobKind::Scan, 1 << 30), Duration::from_secs(1), start.into());
        let mut pacer = SnapshotPacer { is_urgent, ..SnapshotPacer::default() };
        let (mut now, mut sent_bytes) = (start, 0);
        while now - start < Duration::from_secs(1) {
            let size_bytes = pacer.get_chunk_bytes(256 << 10, now);
            pacer.add_pause(charge_chunk(&budget, size_bytes, is_repair, now), now);
            sent_bytes += size_bytes;
            now = pacer.get_next_chunk_time().max(now + Duration::from_micros(size_bytes as u64 / 50));
        }
        sent_bytes / 1_000_000
    }

    #[test]
    fn test_copy_yields_to_the_foreground_unless_a_quorum_needs_it() {
        assert_eq!(copy_store(0, false, false), 50);
        assert_eq!(copy_store(100, false, false), 5);
        assert_eq!(copy_store(100, true, false), 16);
        assert_eq!(copy_store(100, true, true), 50);
    }
}
