//! Bounds the rate of one kind of log line.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

/// Admits a burst of lines, and then one in each interval.
#[derive(Debug)]
pub struct LogLimit {
    interval: Duration,
    burst_duration: Duration,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// When the whole burst is available again.
    refilled_at: Option<Instant>,
    omitted_count: u64,
}

impl LogLimit {
    /// Starts with the whole burst available.
    pub fn new(burst_count: u32, interval: Duration) -> Self {
        Self { interval, burst_duration: interval * burst_count, state: Mutex::default() }
    }

    /// Returns `None` if the line is to be omitted. Otherwise returns how many were omitted since the previous one, if any.
    pub fn admit_line(&self, now: Instant) -> Option<Option<u64>> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let refilled_at = state.refilled_at.map_or(now, |time| time.max(now)) + self.interval;
        if refilled_at > now + self.burst_duration {
            state.omitted_count += 1;
            return None;
        }
        state.refilled_at = Some(refilled_at);
        Some(Some(std::mem::take(&mut state.omitted_count)).filter(|&count| count > 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_line_after_a_burst_waits_and_reports_the_omitted_ones() {
        let (limit, now) = (LogLimit::new(2, Duration::from_secs(1)), Instant::now());
        let results =
            [0, 0, 0, 999, 1_000, 1_000].map(|time_ms| limit.admit_line(now + Duration::from_millis(time_ms)));
        assert_eq!(results, [Some(None), Some(None), None, None, Some(Some(2)), None]);
    }
}
