//! Judges the load of the whole cluster by the replies of all groups together.
//!
//! A gateway of a large cluster meets each group too rarely to learn about it, but its median round trip shows the queues
//! that most requests meet. A few dead or slow groups do not move it. It limits the gateway's calls, and lengthens the
//! timeouts that would otherwise answer a queue with more messages (journal/250-congestion-collapse.md).
//!
//! Invariant: commits, releases and recoveries count against the limit and are never held by it. A gateway therefore
//! starts new work only as fast as its old work ends.

use coppicedb_protocol::{GroupId, MonotonicTime};
use std::time::Duration;

const SAMPLE_COUNT: usize = 15;
/// Bounds the timeouts that derive from the round trip.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
/// The limit changes at most this often.
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(500);
const MIN_CALL_LIMIT: usize = 1;
/// A gateway that has had no request for this long has no limit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Below this fraction of the tolerated latency, the limit grows by `UNCONGESTED_GROWTH_FACTOR` in each interval.
const UNCONGESTED_DIVISOR: u32 = 4;
const UNCONGESTED_GROWTH_FACTOR: usize = 4;

pub(crate) struct ClusterCongestion {
    /// The limit shrinks while most replies take longer.
    max_latency: Duration,
    /// The latest latencies, as a ring.
    samples: [Duration; SAMPLE_COUNT],
    next_sample_index: usize,
    call_limit: usize,
    /// The number of slow replies minus that of the others, since the last adjustment.
    slow_excess: i64,
    next_adjustment_at: MonotonicTime,
    /// The time and the first group of the latest request that was within the limit.
    last_admission: Option<(MonotonicTime, GroupId)>,
}

impl ClusterCongestion {
    pub fn new(max_latency: Duration) -> Self {
        Self {
            max_latency,
            samples: [Duration::ZERO; SAMPLE_COUNT],
            next_sample_index: 0,
            call_limit: usize::MAX,
            slow_excess: 0,
            next_adjustment_at: MonotonicTime::default(),
            last_admission: None,
        }
    }

    pub fn observe_reply(&mut self, latency: Duration) {
        self.samples[self.next_sample_index] = latency;
        self.next_sample_index = (self.next_sample_index + 1) % SAMPLE_COUNT;
        self.slow_excess += if latency > self.max_latency { 1 } else { -1 };
    }

    /// Returns the median latency of the latest replies.
    pub fn get_round_trip(&self) -> Duration {
        let mut samples = self.samples;
        MAX_ROUND_TRIP.min(*samples.select_nth_unstable(SAMPLE_COUNT / 2).1)
    }

    /// Returns whether a client's request may start beside `call_count` calls. Without replies the limit grows, so calls
    /// to a group without a quorum do not close the gateway. A request that shares the frame of the previous one, like
    /// the items of a batch, costs little and is left to its group's window.
    pub fn admit_request(&mut self, call_count: usize, group_ids: &[GroupId], now: MonotonicTime) -> bool {
        if now >= self.next_adjustment_at {
            self.adjust_limit(call_count, now);
        }
        if call_count < self.call_limit {
            self.last_admission = group_ids.first().map(|&group_id| (now, group_id));
            return true;
        }
        self.last_admission.is_some_and(|(time, group_id)| time == now && group_ids == [group_id])
    }

    /// Lowers the limit only if both the latest interval and the median are slow, so one reply on a quiet gateway does not.
    fn adjust_limit(&mut self, call_count: usize, now: MonotonicTime) {
        let (slow_excess, round_trip) = (std::mem::take(&mut self.slow_excess), self.get_round_trip());
        let is_stale = now - self.next_adjustment_at >= IDLE_TIMEOUT;
        self.next_adjustment_at = now + ADJUSTMENT_INTERVAL;
        self.call_limit = if is_stale {
            usize::MAX
        } else if round_trip <= self.max_latency / UNCONGESTED_DIVISOR {
            self.call_limit.saturating_mul(UNCONGESTED_GROWTH_FACTOR)
        } else if slow_excess > 0 && round_trip > self.max_latency {
            (self.call_limit.min(call_count) * 2 / 3).max(MIN_CALL_LIMIT)
        } else {
            self.call_limit.saturating_add(1 + self.call_limit / 4)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_congestion(slow_reply_count: usize) -> ClusterCongestion {
        let mut congestion = ClusterCongestion::new(Duration::from_millis(200));
        (0..slow_reply_count).for_each(|_| congestion.observe_reply(Duration::from_secs(1)));
        congestion
    }

    #[test]
    fn test_few_or_old_slow_replies_do_not_limit_a_burst() {
        let now = MonotonicTime(1);
        assert!(create_congestion(3).admit_request(1_000, &[], now));
        let mut congestion = create_congestion(SAMPLE_COUNT);
        assert!(!congestion.admit_request(1, &[], now));
        congestion.observe_reply(Duration::from_secs(1));
        assert!(congestion.admit_request(1_000, &[], now + ADJUSTMENT_INTERVAL + IDLE_TIMEOUT));
    }

    #[test]
    fn test_limit_ends_soon_after_replies_become_fast() {
        let (mut congestion, now) = (create_congestion(SAMPLE_COUNT), MonotonicTime(1));
        assert!(!congestion.admit_request(1, &[], now));
        (0..SAMPLE_COUNT).for_each(|_| congestion.observe_reply(Duration::from_millis(5)));
        let first_step = (1..20).find(|&step| congestion.admit_request(1_000, &[], now + step * ADJUSTMENT_INTERVAL));
        assert_eq!(first_step, Some(5));
    }

    #[test]
    fn test_only_requests_that_share_a_frame_exceed_the_limit() {
        let (mut congestion, now) = (create_congestion(SAMPLE_COUNT), MonotonicTime(1));
        assert!(congestion.admit_request(0, &[GroupId(1)], now));
        assert!(congestion.admit_request(1, &[GroupId(1)], now));
        assert!(!congestion.admit_request(2, &[GroupId(2)], now));
        assert!(!congestion.admit_request(2, &[GroupId(1), GroupId(2)], now));
        assert!(!congestion.admit_request(2, &[GroupId(1)], MonotonicTime(2)));
    }

    #[test]
    fn test_limit_grows_without_replies() {
        let (mut congestion, now) = (create_congestion(SAMPLE_COUNT), MonotonicTime(1));
        assert!(!congestion.admit_request(30, &[], now));
        assert!(!congestion.admit_request(30, &[], now + ADJUSTMENT_INTERVAL));
        assert!(congestion.admit_request(30, &[], now + 2 * ADJUSTMENT_INTERVAL));
    }
}
