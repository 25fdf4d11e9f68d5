//! Computes how many requests one API thread may have in progress while the node cannot keep up.
//!
//! If most answers are slow, the queue is in front of all requests, and not at one item or group. More requests in
//! progress then only lengthen the node's turns, until transactions are recovered and tries are repeated. The limit keeps
//! just enough of them to occupy the node (journal/301-waiting-for-admission.md).

use std::time::Duration;
use tokio::time::Instant;

/// The limit outside an overload.
const MAX_LIMIT: usize = 16_384;
/// A lower limit would make batches too small.
const MIN_LIMIT: usize = 64;
const WINDOW_DURATION: Duration = Duration::from_millis(100);
/// A window that ends this late contains a pause of the process or of the traffic, and shows no overload.
const PAUSE_DURATION: Duration = Duration::from_millis(1_500);
/// Limiting starts after one window with more requests in progress than this, and a latency above the target. Fewer do
/// little harm, and may all wait for one item.
const LONG_QUEUE_COUNT: usize = 512;
/// The limit aims at a mean latency that exceeds the base latency by a quarter and this much.
const TARGET_QUEUE_DURATION: Duration = Duration::from_millis(40);
/// The base latency usually rises by at most this much in a window, so the start of an overload hardly changes it.
const BASE_LATENCY_STEP: Duration = Duration::from_micros(500);
/// Bounds the drift of threads that share a queue, each of which sees the others' target as its base latency.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(300);
/// Limiting ends after this long without a waiting request, and with the latency below its target.
const RECOVERY_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Window {
    answer_count: u32,
    latency_sum: Duration,
    /// Each latency counts as at most twice the target, so that a few slow requests do not lower the limit for all.
    clipped_latency_sum: Duration,
    max_request_count: usize,
    was_limit_reached: bool,
}

pub(crate) struct RequestLimit {
    /// Present during an overload.
    limit: Option<usize>,
    window: Window,
    window_end: Instant,
    /// The lowest recent mean latency. A distant replica or a slow disk adds to it.
    base_latency: Duration,
    /// Since limiting began. A higher latency is then the queue of other threads, which must not be outbid.
    has_met_target: bool,
    /// The end of the first window of the present run in which nothing waited and the latency was below its target.
    recovered_at: Option<Instant>,
}

impl RequestLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: None,
            window: Window::default(),
            window_end: now,
            base_latency: Duration::ZERO,
            has_met_target: false,
            recovered_at: None,
        }
    }

    pub fn is_active(&self) -> bool {
        self.limit.is_some()
    }

    /// Returns whether a request may join `request_count` others.
    pub fn admit_request(&mut self, request_count: usize) -> bool {
        let is_admitted = request_count < self.limit.unwrap_or(MAX_LIMIT);
        self.window.max_request_count = self.window.max_request_count.max(request_count);
        self.window.was_limit_reached |= !is_admitted;
        is_admitted
    }

    /// Records the time from the admission of a request to its answer.
    pub fn record_latency(&mut self, latency: Duration) {
        self.window.answer_count += 1;
        self.window.latency_sum += latency;
        self.window.clipped_latency_sum += latency.min(2 * self.get_target_latency());
    }

    /// Returns the time at which [`Self::update_limit`] is due.
    pub fn get_next_deadline(&self) -> Instant {
        self.window_end
    }

    pub fn update_limit(&mut self, now: Instant) {
        if now < self.window_end {
            return;
        }
        let window = std::mem::take(&mut self.window);
        let is_pause = now >= std::mem::replace(&mut self.window_end, now + WINDOW_DURATION) + PAUSE_DURATION;
        // Without answers the ratio is zero, so the limit outgrows the requests that wait for an unavailable group.
        let mean_latency = window.clipped_latency_sum.checked_div(window.answer_count).unwrap_or_default();
        let latency_ratio = mean_latency.div_duration_f64(self.get_target_latency());
        self.update_base_latency(&window);
        self.has_met_target =
            self.limit.is_some() && (self.has_met_target || window.answer_count > 0 && latency_ratio <= 1.0);
        let is_recovered = !window.was_limit_reached && latency_ratio < 1.0;
        self.recovered_at = is_recovered.then(|| self.recovered_at.unwrap_or(now));
        let limit = match self.limit {
            None => {
                let is_queue_long = window.max_request_count > LONG_QUEUE_COUNT && latency_ratio > 1.0 && !is_pause;
                // As many as were answered in a window keep the node busy while its backlog drains.
                is_queue_long.then_some(window.answer_count as usize)
            }
            Some(_) if self.recovered_at.is_some_and(|time| now - time >= RECOVERY_DURATION) => None,
            Some(limit) => {
                // A limit that was not reached would take many windows to have an effect.
                let limit = if latency_ratio > 1.0 { limit.min(window.max_request_count) } else { limit };
                // The factor falls from 1.25 for instant answers, through 1 at the target, to 0.75.
                Some((limit as f64 * (1.25 - latency_ratio / 4.0)) as usize)
            }
        };
        self.limit = limit.map(|limit| limit.clamp(MIN_LIMIT, MAX_LIMIT));
    }

    fn update_base_latency(&mut self, window: &Window) {
        let Some(mean_latency) = window.latency_sum.checked_div(window.answer_count) else { return };
        let max_latency = match self.limit {
            None => self.base_latency + BASE_LATENCY_STEP,
            // A latency that the lowest limit does not remove is no queue of this thread's requests.
            Some(MIN_LIMIT) if window.max_request_count <= MIN_LIMIT && !self.has_met_target => MAX_BASE_LATENCY,
            Some(MIN_LIMIT) => self.base_latency + BASE_LATENCY_STEP,
            Some(_) => self.base_latency,
        };
        self.base_latency = mean_latency.min(max_latency).min(MAX_BASE_LATENCY);
    }

    fn get_target_latency(&self) -> Duration {
        self.base_latency + self.base_latency / 4 + TARGET_QUEUE_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_limit() -> RequestLimit {
        RequestLimit::new(Instant::now())
    }

    /// Runs `window_count` windows with an answer for each of `latencies_ms`. Returns whether a request is then admitted
    /// beside `request_count` others.
    fn run_windows(limit: &mut RequestLimit, window_count: u32, latencies_ms: &[u64], request_count: usize) -> bool {
        for _ in 0..window_count {
            limit.admit_request(request_count);
            latencies_ms.iter().for_each(|&latency_ms| limit.record_latency(Duration::from_millis(latency_ms)));
            limit.update_limit(limit.get_next_deadline());
        }
        limit.admit_request(request_count)
    }

    #[test]
    fn test_short_or_partial_backlog_is_not_limited() {
        assert!(run_windows(&mut create_limit(), 50, &[900], LONG_QUEUE_COUNT));
        let limit = &mut create_limit();
        assert!(run_windows(limit, 50, &[2, 2, 900, 2], 5_000), "most answers are fast");
        limit.record_latency(Duration::from_secs(8));
        limit.update_limit(limit.get_next_deadline() + Duration::from_secs(8));
        assert!(limit.admit_request(5_000), "a pause is no overload");
    }

    #[test]
    fn test_long_queue_is_limited_until_nothing_waits() {
        let limit = &mut create_limit();
        assert!(!run_windows(limit, 1, &[50], LONG_QUEUE_COUNT + 1));
        assert!(!run_windows(limit, 50, &[50], 5_000));
        assert!(run_windows(limit, 12, &[5], MIN_LIMIT - 1));
        assert!(limit.admit_request(5_000));
    }

    #[test]
    fn test_base_latency_does_not_keep_the_limit_low() {
        let limit = &mut create_limit();
        run_windows(limit, 200, &[70], 500);
        assert!(!run_windows(limit, 18, &[400], 600));
        assert!(run_windows(limit, 50, &[70], 600));
    }

    #[test]
    fn test_threads_that_share_a_queue_keep_it_short() {
        const REQUESTS_PER_MS: usize = 20;
        let mut limits = [create_limit(), create_limit(), create_limit()];
        run_windows(&mut limits[0], 10, &[5], 10);
        let mut latency_ms = 0;
        for _ in 0..1_200 {
            let counts = limits.each_ref().map(|limit| limit.limit.unwrap_or(MAX_LIMIT).min(5_000));
            latency_ms = (counts.iter().sum::<usize>() / REQUESTS_PER_MS) as u64;
            for (limit, request_count) in limits.iter_mut().zip(counts) {
                run_windows(limit, 1, &[latency_ms], request_count);
            }
        }
        assert!(latency_ms < 100, "latency_ms={latency_ms}");
    }

    #[test]
    fn test_limit_outgrows_the_requests_of_an_unavailable_group() {
        for latencies_ms in [&[2][..], &[]] {
            let limit = &mut create_limit();
            assert!(!run_windows(limit, 18, &[200], 2_000));
            assert!(run_windows(limit, 20, latencies_ms, 2_000), "latencies_ms={latencies_ms:?}");
        }
    }
}
