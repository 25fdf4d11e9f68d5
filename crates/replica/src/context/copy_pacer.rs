//! Spaces the chunks that a node sends, or those that it requests, by the budget of its process.
//!
//! A missing replica is a risk, so repairs keep a minimum rate. A copy that its group's quorum waits for is foreground
//! work, and never pauses, since that group serves no request.

use std::time::Duration;

use coppicedb_budget::{Budget, JobKind, Step};
use coppicedb_protocol::MonotonicTime;

use crate::message::CopyPriority;

/// For all repairs of a node together. A replica of 4 GB takes 80 s.
const MIN_REPAIR_BYTES_PER_SECOND: f64 = (48 << 20) as f64;
/// Repairs make up for chunks that were late by up to this much.
const MAX_REPAIR_CREDIT: Duration = Duration::from_millis(5);
/// The longest pause of any other copy after one chunk.
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// A budget counts as limiting for this long after a pause.
const LIMIT_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CopyPacer {
    /// The end of the last pause that the budget has asked for.
    paused_until: Option<MonotonicTime>,
    /// `MAX_REPAIR_CREDIT` after the time at which the next chunk is due at the minimum rate.
    repair_deadline: MonotonicTime,
}

impl CopyPacer {
    pub fn get_next_chunk_time(&self, priority: CopyPriority) -> MonotonicTime {
        let paused_until = self.paused_until.unwrap_or_default();
        match priority {
            CopyPriority::Move => paused_until,
            CopyPriority::Repair => {
                let start = MonotonicTime::default();
                paused_until.min(start + (self.repair_deadline - start).saturating_sub(MAX_REPAIR_CREDIT))
            }
            CopyPriority::Quorum => MonotonicTime::default(),
        }
    }

    /// Returns whether the budget has recently asked for a pause.
    pub fn is_limited(&self, now: MonotonicTime) -> bool {
        self.paused_until.is_some_and(|time| now < time + LIMIT_DURATION)
    }

    pub fn charge_chunk(&mut self, budget: &Budget, size_bytes: u64, now: MonotonicTime) {
        let pause = budget.charge_step(Step::from_bytes(JobKind::Copy, size_bytes), MAX_PAUSE, now.into());
        if !pause.is_zero() {
            self.paused_until = Some(now + pause);
        }
        // Chunks that the budget permits above the minimum rate leave no debt.
        let start_time = self.repair_deadline.clamp(now, now + MAX_REPAIR_CREDIT);
        self.repair_deadline = start_time + Duration::from_secs_f64(size_bytes as f64 / MIN_REPAIR_BYTES_PER_SECOND);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_budget::Observation;

    /// Returns the MB that one second copies over a link of 100 MB/s, beside a foreground that is always delayed, if it has
    /// `request_count` requests. Another job takes half of the share.
    fn copy_store(request_count: u32, priority: CopyPriority) -> u64 {
        const CHUNK_BYTES: u64 = 64_000;
        let budget = Budget::default();
        let mut observation = Observation::default();
        observation.request_count = request_count;
        observation.record_delay(Duration::from_secs(1));
        let start = MonotonicTime::default() + Duration::from_secs(10);
        (0..=100).for_each(|index| budget.record_observation(observation, Duration::from_millis(100) * index));
        let _ = budget.charge_step(Step::from_bytes(JobKind::Scan, 1 << 30), Duration::from_secs(1), start.into());
        let mut pacer = CopyPacer::default();
        let (mut now, mut sent_bytes) = (start, 0);
        while now - start < Duration::from_secs(1) {
            pacer.charge_chunk(&budget, CHUNK_BYTES, now);
            sent_bytes += CHUNK_BYTES;
            now = pacer.get_next_chunk_time(priority).max(now + Duration::from_micros(CHUNK_BYTES / 100));
        }
        sent_bytes / 1_000_000
    }

    #[test]
    fn test_copy_yields_to_the_foreground_unless_a_quorum_needs_it() {
        assert_eq!(copy_store(0, CopyPriority::Move), 100);
        assert_eq!(copy_store(100, CopyPriority::Move), 33);
        assert_eq!(copy_store(100, CopyPriority::Repair), 50);
        assert_eq!(copy_store(100, CopyPriority::Quorum), 100);
    }
}
