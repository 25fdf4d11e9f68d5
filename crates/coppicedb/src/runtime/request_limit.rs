//! Limits the requests that one API thread has outstanding while the node cannot keep up.
//!
//! If most answers are slow, the queue is in front of all requests, and not at one item or group. A short backlog is
//! served, since a refusal would only return as a retry. When it lasts, the thread keeps just enough requests
//! outstanding to occupy the node, and refuses the others before it verifies or decodes them. The choice ignores the
//! operation, so writes keep their share (journal/230-overload.md).

use coppicedb_protocol::{MonotonicTime, TryNumber, count_reserves};
use std::time::Duration;

/// The limit outside an overload.
const MAX_LIMIT: usize = 16_384;
/// A lower limit would make batches too small.
const MIN_LIMIT: usize = 64;
/// The size of each reserve by which retries may exceed the limit, so that a moderate overload delays calls and fails none.
const RESERVED_COUNT: usize = 2_048;
/// After this many refusals in a row, a first try gets the limit of a second one. Requests that wait for one slow group
/// would otherwise hold the whole limit, and block all others.
const MAX_REFUSAL_RUN_LENGTH: u32 = 3;
const WINDOW_DURATION: Duration = Duration::from_millis(100);
/// A window is slow if most of its answers took longer than this.
const OVERLOAD_LATENCY: Duration = Duration::from_millis(150);
/// It is also slow with more outstanding requests than this, and a latency of this multiple of the target. Otherwise a
/// thread that others have relieved would keep a queue just below `OVERLOAD_LATENCY`.
const LONG_QUEUE_COUNT: usize = 1_024;
const LONG_QUEUE_LATENCY_RATIO: f64 = 1.5;
/// Limiting starts after slow windows of this duration. The requests that have waited for the successor of a silent
/// leader take about a second to drain.
const OVERLOAD_DURATION: Duration = Duration::from_millis(1_500);
/// The limit aims at a mean latency that exceeds the base latency by this much.
const TARGET_QUEUE_DURATION: Duration = Duration::from_millis(40);
/// The base latency rises by at most this much in a window, so the start of an overload hardly changes it.
const BASE_LATENCY_STEP: Duration = Duration::from_micros(500);
/// Limiting ends after this long without a refusal, and with the latency below its target.
const RECOVERY_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Window {
    end: MonotonicTime,
    answer_count: u32,
    slow_answer_count: u32,
    latency_sum: Duration,
    /// Each latency counts as at most twice the target, so that a few slow requests do not lower the limit for all.
    clipped_latency_sum: Duration,
    max_outstanding_count: usize,
    refusal_count: u64,
    retry_count: u64,
}

#[derive(Default)]
pub struct RequestLimit {
    /// Present during an overload.
    limit: Option<usize>,
    window: Window,
    /// The lowest recent mean latency outside an overload. A distant replica or a slow disk adds to it.
    base_latency: Duration,
    /// In the previous window, most refusals were matched by retries.
    are_refusals_retried: bool,
    refusal_run_length: u32,
    /// The end of the first window of the present run of slow windows, or of those without a refusal while limiting.
    changed_at: Option<MonotonicTime>,
}

impl RequestLimit {
    /// Returns whether a new request may join `outstanding_count` others.
    pub fn admit_request(&mut self, outstanding_count: usize, try_number: TryNumber) -> bool {
        // A refusal that returns as a retry only adds work.
        let max_run_length = if self.are_refusals_retried { 1 } else { MAX_REFUSAL_RUN_LENGTH };
        let reserve_count = count_reserves(try_number).max(u32::from(self.refusal_run_length >= max_run_length));
        let excess_count = reserve_count as usize * RESERVED_COUNT;
        let is_admitted = outstanding_count < self.limit.map_or(MAX_LIMIT, |limit| MAX_LIMIT.min(limit + excess_count));
        self.window.max_outstanding_count = self.window.max_outstanding_count.max(outstanding_count);
        self.window.refusal_count += u64::from(!is_admitted);
        self.window.retry_count += u64::from(try_number > 1);
        self.refusal_run_length = if is_admitted { 0 } else { self.refusal_run_length.saturating_add(1) };
        is_admitted
    }

    /// Records the latency of an operation that was executed.
    pub fn record_latency(&mut self, now: MonotonicTime, latency: Duration) {
        self.window.answer_count += 1;
        self.window.slow_answer_count += u32::from(latency > OVERLOAD_LATENCY);
        self.window.latency_sum += latency;
        self.window.clipped_latency_sum += latency.min(2 * self.get_target_latency());
        if now >= self.window.end {
            self.finish_window(now);
        }
    }

    /// While clients retry, their retries would keep the latency above a lower target for ever.
    fn get_target_latency(&self) -> Duration {
        let min_latency = if self.are_refusals_retried { OVERLOAD_LATENCY } else { Duration::ZERO };
        min_latency.max(self.base_latency + TARGET_QUEUE_DURATION)
    }

    fn finish_window(&mut self, now: MonotonicTime) {
        let window = std::mem::replace(&mut self.window, Window { end: now + WINDOW_DURATION, ..Window::default() });
        let mean_latency = window.latency_sum / window.answer_count;
        let target_latency = self.get_target_latency();
        let latency_ratio = (window.clipped_latency_sum / window.answer_count).div_duration_f64(target_latency);
        let is_queue_long = window.max_outstanding_count > LONG_QUEUE_COUNT && latency_ratio > LONG_QUEUE_LATENCY_RATIO;
        // A time without answers is a pause of the process or of the traffic, and continues no run of slow windows.
        let is_slow = (2 * window.slow_answer_count > window.answer_count || is_queue_long)
            && now < window.end + OVERLOAD_DURATION;
        let has_recovered = window.refusal_count == 0 && latency_ratio < 1.0;
        let previous_limit = self.limit;
        let limit = match previous_limit {
            None => {
                self.base_latency = mean_latency.min(self.base_latency + BASE_LATENCY_STEP).min(OVERLOAD_LATENCY);
                // As many as were answered in a window keep the node busy while its backlog drains.
                self.has_lasted(now, is_slow, OVERLOAD_DURATION).then_some(window.answer_count as usize)
            }
            Some(_) if self.has_lasted(now, has_recovered, RECOVERY_DURATION) => None,
            Some(limit) => {
                // A limit that was not reached would take many windows to have an effect.
                let limit = if latency_ratio > 1.0 { limit.min(window.max_outstanding_count) } else { limit };
                // The factor falls from 1.25 for instant answers, through 1 at the target, to 0.75.
                Some((limit as f64 * (1.25 - latency_ratio / 4.0)) as usize)
            }
        };
        self.limit = limit.map(|limit| limit.clamp(MIN_LIMIT, MAX_LIMIT));
        self.are_refusals_retried = 2 * window.retry_count > window.refusal_count;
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
                self.limit.admit_request(outstanding_count, 1);
                for &latency_ms in latencies_ms {
                    self.now = self.now + WINDOW_DURATION / latencies_ms.len() as u32;
                    self.limit.record_latency(self.now, Duration::from_millis(latency_ms));
                }
            }
            self.limit.admit_request(outstanding_count, 1)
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
        assert!(thread.limit.admit_request(MIN_LIMIT, 2));
        assert!(!thread.limit.admit_request(MIN_LIMIT, 1));
        assert!(!thread.limit.admit_request(MIN_LIMIT + RESERVED_COUNT, 2));
        assert!(thread.limit.admit_request(MIN_LIMIT + RESERVED_COUNT, 3));
        assert!(!thread.limit.admit_request(MIN_LIMIT + 3 * RESERVED_COUNT, 10));
        assert!(thread.run_windows(12, &[50], MIN_LIMIT - 1));
        assert!(!thread.limit.admit_request(5_000, 1), "the latency is above its target");
        assert!(thread.run_windows(12, &[5], MIN_LIMIT - 1));
        assert!(thread.limit.admit_request(5_000, 1));
    }

    #[test]
    fn test_every_fourth_request_is_admitted_above_the_limit_and_every_second_if_clients_retry() {
        let mut thread = Thread::default();
        thread.run_windows(18, &[200], 5_000);
        assert_eq!((0..80).filter(|_| thread.limit.admit_request(MIN_LIMIT, 1)).count(), 20);
        assert!((0..80).all(|_| thread.limit.admit_request(MIN_LIMIT, 2)));
        thread.run_windows(1, &[200], 5_000);
        assert_eq!((0..80).filter(|_| thread.limit.admit_request(MIN_LIMIT, 1)).count(), 40);
    }

    #[test]
    fn test_moderate_latency_is_limited_only_with_a_long_queue() {
        assert!(Thread::default().run_windows(50, &[100], LONG_QUEUE_COUNT));
        assert!(!Thread::default().run_windows(18, &[100], 5_000));
    }

    #[test]
    fn test_base_latency_does_not_keep_the_limit_low() {
        let mut thread = Thread::default();
        thread.run_windows(200, &[70], 500);
        assert!(!thread.run_windows(18, &[400], 500));
        assert!(thread.run_windows(50, &[70], 500));
    }

    #[test]
    fn test_retries_do_not_keep_the_limit_low() {
        let mut thread = Thread::default();
        thread.run_windows(18, &[200], 5_000);
        for _ in 0..20 {
            assert!(thread.limit.admit_request(300, 2) && thread.limit.admit_request(300, 2));
            thread.run_windows(1, &[70], 300);
        }
        assert!((0..10).all(|_| thread.limit.admit_request(300, 1)));
    }

    #[test]
    fn test_limit_outgrows_the_requests_of_an_unavailable_group() {
        let mut thread = Thread::default();
        assert!(!thread.run_windows(18, &[200], 2_000));
        assert!(thread.run_windows(20, &[2], 2_000));
    }
}
