//! Measures the queueing delay of the frames from one other process.
//!
//! A machine's packets share its queues in both directions, so the value also predicts the delay of the frames for that
//! process. See `journal/decisions/1151-write-intervals-for-each-link.md`.

use crate::batching::TransitBaseline;
use coppicedb_protocol::MonotonicTime;
use std::time::Duration;

/// The weight of the previous average, relative to that of a sample.
const SMOOTHING: u32 = 7;
/// A longer delay counts as this one, so that a pause of a process or a step of its clock is soon forgotten.
const MAX_SAMPLE: Duration = Duration::from_millis(100);
/// The average is reported for this long after the latest sample.
const LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct LinkDelay {
    baseline: Option<TransitBaseline>,
    /// That of the latest frame of the current turn. Earlier ones have also waited for the local thread.
    sent_at: Option<MonotonicTime>,
    sampled_at: MonotonicTime,
    average: Duration,
}

impl LinkDelay {
    /// Records a frame of the current turn. Returns whether it is the first, so that [`Self::finish_turn`] is due.
    pub fn observe_frame(&mut self, sent_at: MonotonicTime) -> bool {
        let is_first = self.sent_at.is_none();
        self.sent_at = self.sent_at.max(Some(sent_at));
        is_first
    }

    /// Adds the sample of the turn at `now`, if it had a frame.
    pub fn finish_turn(&mut self, now: MonotonicTime) {
        let Some(sent_at) = self.sent_at.take() else { return };
        let delay =
            self.baseline.get_or_insert_with(|| TransitBaseline::from_frame(sent_at, now)).measure_delay(sent_at, now);
        self.average = (self.get_average(now) * SMOOTHING + delay.min(MAX_SAMPLE)) / (SMOOTHING + 1);
        self.sampled_at = now;
    }

    /// Returns how much longer than the fastest one the recent frames took, or zero if there were none.
    pub fn get_average(&self, now: MonotonicTime) -> Duration {
        if now - self.sampled_at < LIFETIME { self.average } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_to_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime(time_ms * 1_000_000)
    }

    fn run_turn(delay: &mut LinkDelay, sent_times_ms: &[u64], now_ms: u64) -> u128 {
        for (index, &sent_ms) in sent_times_ms.iter().enumerate() {
            assert_eq!(delay.observe_frame(convert_to_time(sent_ms)), index == 0);
        }
        delay.finish_turn(convert_to_time(now_ms));
        delay.get_average(convert_to_time(now_ms)).as_millis()
    }

    #[test]
    fn test_long_local_turn_is_no_delay_of_the_link() {
        let mut delay = LinkDelay::default();
        run_turn(&mut delay, &[0], 5);
        assert_eq!(run_turn(&mut delay, &[10, 90, 50], 95), 0);
    }

    #[test]
    fn test_one_very_late_frame_has_a_bounded_effect_that_expires() {
        let mut delay = LinkDelay::default();
        run_turn(&mut delay, &[0], 5);
        assert_eq!(run_turn(&mut delay, &[10], 3_000), 12);
        assert_eq!(run_turn(&mut delay, &[], 4_000), 0);
    }
}
