//! Limits the requests that one API thread has outstanding while the node cannot keep up.
//!
//! If most answers are slow, the queue is in front of all requests, and not at one item or group. A short backlog is
//! served, since a refusal would only return as a retry. When it lasts, the thread keeps just enough requests
//! outstanding to occupy the node, and refuses the others before it verifies or decodes them. The choice ignores the
//! operation, so writes keep their share (journal/142-overload.md).

use coppicedb_protocol::MonotonicTime;
use std::time::Duration;

/// The limit outside an overload.
const MAX_LIMIT: usize = 16_384;
/// With a higher minimum the backlog in the sockets drains too slowly, and many busy sockets cause cache misses.
const MIN_LIMIT: usize = 64;
/// Retries may exceed the limit by this many requests, so that a moderate overload delays calls and fails none.
const RESERVED_COUNT: usize = 2_048;
/// After this many refusals in a row, a first try gets the limit of retries. A refusal costs a fifth of a request, so a
/// thread that refused without bound would have no time for anything else.
const MAX_REFUSAL_RUN_LENGTH: u32 = 1;
const WINDOW_DURATION: Duration = Duration::from_millis(100);
/// Limiting starts once most answers of every window have taken longer than this for `OVERLOAD_DURATION`.
const OVERLOAD_LATENCY: Duration = Duration::from_millis(150);
/// The requests that have waited for the successor of a silent leader take about a second to drain.
const OVERLOAD_DURATION: Duration = Duration::from_millis(1_500);
/// The limit shrinks after a window in which most answers took longer than this, and grows after any other. While
/// clients retry, `OVERLOAD_LATENCY` applies instead: their retries would keep the latency above this one for ever.
const TARGET_LATENCY: Duration = Duration::from_millis(30);
/// Limiting ends this long after the last refusal.
const RECOVERY_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Window {
    end: MonotonicTime,
    /// The number of slow answers minus that of the others.
    slow_excess: i64,
    refusal_count: u64,
    retry_count: u64,
}

#[derive(Default)]
pub struct RequestLimit {
    /// Present during an overload.
    limit: Option<usize>,
    window: Window,
    refusal_run_length: u32,
    /// In the previous window, most refusals were matched by retries.
    are_refusals_retried: bool,
    /// The end of the first window of the present run of slow windows, or of those without a refusal while limiting.
    changed_at: Option<MonotonicTime>,
}

impl RequestLimit {
    /// Returns whether a new request may join `outstanding_count` others.
    pub fn admit_request(&mut self, outstanding_count: usize, is_retry: bool) -> bool {
        let may_use_reserve = is_retry || self.refusal_run_length >= MAX_REFUSAL_RUN_LENGTH;
        let excess_count = if may_use_reserve { RESERVED_COUNT } else { 0 };
        let is_admitted = outstanding_count < self.limit.map_or(MAX_LIMIT, |limit| MAX_LIMIT.min(limit + excess_count));
        self.window.refusal_count += u64::from(!is_admitted);
        self.window.retry_count += u64::from(is_retry);
        self.refusal_run_length = if is_admitted { 0 } else { self.refusal_run_length.saturating_add(1) };
        is_admitted
    }

    /// Records the latency of an operation that was executed.
    pub fn record_latency(&mut self, now: MonotonicTime, latency: Duration) {
        let slow_latency =
            if self.limit.is_some() && !self.are_refusals_retried { TARGET_LATENCY } else { OVERLOAD_LATENCY };
        self.window.slow_excess += if latency > slow_latency { 1 } else { -1 };
        if now >= self.window.end {
            self.finish_window(now);
        }
    }

    fn finish_window(&mut self, now: MonotonicTime) {
        let next_window = Window { end: now + WINDOW_DURATION, ..Window::default() };
        let Window { end, slow_excess, refusal_count, retry_count } = std::mem::replace(&mut self.window, next_window);
        self.are_refusals_retried = 2 * retry_count > refusal_count;
        let previous_limit = self.limit;
        // A time without answers is a pause of the process or of the traffic, and continues no run of slow windows.
        let is_overloaded = slow_excess > 0 && now < end + OVERLOAD_DURATION;
        self.limit = match previous_limit {
            None => self.has_lasted(now, is_overloaded, OVERLOAD_DURATION).then_some(MIN_LIMIT),
            Some(_) if self.has_lasted(now, refusal_count == 0, RECOVERY_DURATION) => None,
            Some(limit) if slow_excess > 0 => Some((limit - limit / 4).max(MIN_LIMIT)),
            Some(limit) => Some((limit + limit / 4).min(MAX_LIMIT)),
        };
    }

    /// Returns whether `condition` has held in every window for `duration`, and if so starts to count anew.
    fn has_lasted(&mut self, now: MonotonicTime, condition: bool, duration: Duration) -> bool {
        self.changed_at = condition.then(|| self.changed_at.unwrap_or(now));
        self.changed_at.take_if(|changed_at| now - *changed_at >= duration).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Thread {
        limit: RequestLimit,
        now: MonotonicTime,
    }

    impl Thread {
        /// Runs `window_count` windows with an answer for each of `latencies_ms`. Returns whether a request
        /// is then admitted beside `outstanding_count` others.
        fn run_windows(&mut self, window_count: u32, latencies_ms: &[u64], outstanding_count: usize) -> bool {
            for _ in 0..window_count {
                self.limit.admit_request(outstanding_count, false);
                for &latency_ms in latencies_ms {
                    self.now = self.now + WINDOW_DURATION / latencies_ms.len() as u32;
                    self.limit.record_latency(self.now, Duration::from_millis(latency_ms));
                }
            }
            self.limit.admit_request(outstanding_count, false)
        }
    }

    #[test]
    fn test_short_or_partial_backlog_is_served() {
        let mut thread = Thread::default();
        assert!(thread.run_windows(14, &[900], 5_000));
        assert!(thread.run_windows(50, &[2, 2, 900, 2], 5_000), "most answers are fast");
        assert!(thread.run_windows(10, &[900], 5_000));
        thread.now = thread.now + Duration::from_secs(8);
        assert!(thread.run_windows(10, &[8_000], 5_000), "a pause is no overload");
    }

    #[test]
    fn test_lasting_backlog_is_limited_until_refusals_end() {
        let mut thread = Thread::default();
        assert!(!thread.run_windows(18, &[200], 5_000));
        assert!(!thread.run_windows(50, &[50], 5_000));
        assert!(thread.limit.admit_request(MIN_LIMIT, true));
        assert!(!thread.limit.admit_request(MIN_LIMIT, false));
        assert!(!thread.limit.admit_request(MIN_LIMIT + RESERVED_COUNT, true));
        assert!(thread.run_windows(12, &[50], MIN_LIMIT - 1));
        assert!(thread.limit.admit_request(5_000, false));
    }

    #[test]
    fn test_every_second_request_is_admitted_above_the_limit() {
        let mut thread = Thread::default();
        thread.run_windows(18, &[200], 5_000);
        assert_eq!((0..80).filter(|_| thread.limit.admit_request(MIN_LIMIT, false)).count(), 40);
    }

    #[test]
    fn test_retries_do_not_keep_the_limit_low() {
        let mut thread = Thread::default();
        thread.run_windows(18, &[200], 5_000);
        for _ in 0..20 {
            assert!(thread.limit.admit_request(300, true) && thread.limit.admit_request(300, true));
            thread.run_windows(1, &[70], 300);
        }
        assert!((0..10).all(|_| thread.limit.admit_request(300, false)));
    }

    #[test]
    fn test_limit_outgrows_the_requests_of_an_unavailable_group() {
        let mut thread = Thread::default();
        assert!(!thread.run_windows(18, &[200], 2_000));
        assert!(thread.run_windows(20, &[2], 2_000));
    }
}
