//! Sheds requests when one thread cannot keep up with its connections.
//!
//! A cycle is one pass through the thread's run queue. Every step of a request waits for about one cycle, so a thread
//! that served all ready connections would make each cycle longer than the last. Once two cycles in a row have been
//! slow, each cycle serves requests for a short time and refuses the rest. One stall and its backlog refuse nothing.

use coppicedb_protocol::MonotonicTime;
use std::time::Duration;

/// A cycle serves this many requests whatever they take, and reads no clock for them.
const UNTIMED_REQUEST_COUNT: usize = 128;
const SLOW_CYCLE_DURATION: Duration = Duration::from_millis(100);
const SHEDDING_CYCLE_DURATION: Duration = Duration::from_millis(5);
/// A slow cycle or a refusal is remembered for this long.
const OVERLOAD_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct CycleBudget {
    request_count: usize,
    /// The time of the cycle's first timed request.
    started_at: MonotonicTime,
    /// The time of the latest request that found this cycle slow.
    slow_at: Option<MonotonicTime>,
    /// Until then, an earlier cycle counts as slow.
    slow_until: MonotonicTime,
    shedding_until: MonotonicTime,
}

impl CycleBudget {
    /// Returns whether a request is served. `schedule_end` must queue a call of [`Self::end_cycle`] on the thread.
    pub fn admit_request(&mut self, read_clock: impl FnOnce() -> MonotonicTime, schedule_end: impl FnOnce()) -> bool {
        self.request_count += 1;
        if self.request_count < UNTIMED_REQUEST_COUNT {
            return true;
        }
        let now = read_clock();
        if self.request_count == UNTIMED_REQUEST_COUNT {
            self.started_at = now;
            schedule_end();
        }
        let is_slow = now - self.started_at > SLOW_CYCLE_DURATION;
        if is_slow {
            self.slow_at = Some(now);
        }
        let is_refused = (is_slow && self.started_at < self.slow_until)
            || (self.started_at < self.shedding_until && now - self.started_at > SHEDDING_CYCLE_DURATION);
        if is_refused {
            self.shedding_until = now + OVERLOAD_INTERVAL;
        }
        !is_refused
    }

    pub fn end_cycle(&mut self) {
        self.request_count = 0;
        if let Some(slow_at) = self.slow_at.take() {
            self.slow_until = slow_at + OVERLOAD_INTERVAL;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_only_repeated_slow_cycles_start_shedding() {
        let (mut budget, mut now) = (CycleBudget::default(), MonotonicTime::default());
        // An admitted request takes 100 us.
        let mut count_refusals = |idle_ms, request_count| {
            now = now + Duration::from_millis(idle_ms);
            let refusals = (0..request_count).filter(|_| {
                let is_admitted = budget.admit_request(|| now, || {});
                now = now + Duration::from_micros(100) * u32::from(is_admitted);
                !is_admitted
            });
            let refusal_count = refusals.count();
            budget.end_cycle();
            refusal_count
        };
        assert_eq!(count_refusals(0, 10_000), 0, "one backlog is served");
        assert_eq!(count_refusals(0, 1_000), 0);
        assert_eq!(count_refusals(1_000, 2_000), 0);
        assert_eq!(count_refusals(0, 2_000), 872, "the second slow cycle ends after 100 ms");
        assert_eq!(count_refusals(0, 1_000), 822, "later cycles end after 5 ms");
        assert_eq!(count_refusals(0, 100), 0);
        assert_eq!(count_refusals(1_000, 1_000), 0, "shedding has ended");
    }
}
