//! Measures how long the node's inputs wait for a turn, by how late its timers run.
//!
//! A timer waits for the thread exactly as a frame or a request does, and its due time is known. The value covers long
//! turns, the runtime's work between them and other processes on the core. Distance, delayed frames and locks do not
//! change it.

use coppicedb_protocol::MonotonicTime;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct QueueingDelayMeter {
    /// When the next turn is due without an input.
    due_at: Option<MonotonicTime>,
    /// The lateness of the last two timers.
    samples: [Duration; 2],
    request_delay: Duration,
}

impl QueueingDelayMeter {
    /// Returns how late this turn is, or zero if no timer is due.
    pub fn begin_turn(&mut self, now: MonotonicTime) -> Duration {
        let Some(due_at) = self.due_at.take_if(|due_at| *due_at <= now) else { return Duration::ZERO };
        self.samples = [self.samples[1], now - due_at];
        now - due_at
    }

    /// Records the deadline that the turn at `now` has left, which may be in the past.
    pub fn finish_turn(&mut self, next_deadline: MonotonicTime, now: MonotonicTime) {
        self.due_at = Some(next_deadline.max(now));
    }

    /// Records how long the requests that earlier turns have deferred have waited. No timer waits behind them.
    pub fn set_request_delay(&mut self, delay: Duration) {
        self.request_delay = delay;
    }

    /// Uses the lower of the samples, so that one long turn or a pause of the process does not count as a queue.
    pub fn get_delay(&self) -> Duration {
        self.samples[0].min(self.samples[1]).max(self.request_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay after turns at `times_ms`, each of which sets a timer 10 ms later.
    fn measure_delay_ms(times_ms: &[u64]) -> u128 {
        let mut meter = QueueingDelayMeter::default();
        for &time_ms in times_ms {
            let now = MonotonicTime::default() + Duration::from_millis(time_ms);
            meter.begin_turn(now);
            meter.finish_turn(now + Duration::from_millis(10), now);
        }
        meter.get_delay().as_millis()
    }

    #[test]
    fn test_only_lasting_lateness_is_a_queueing_delay() {
        assert_eq!(measure_delay_ms(&[0, 50, 110]), 40);
        assert_eq!(measure_delay_ms(&[0, 50, 110, 120]), 0);
        assert_eq!(measure_delay_ms(&[0, 10, 8_000]), 0, "a pause is no queue");
    }
}
