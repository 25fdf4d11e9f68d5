//! The clock that names the seconds of a backup. It follows the median of three machines' wall clocks.

use crate::Host;
use std::{cell::Cell, time::Duration};

const SECOND: Duration = Duration::from_secs(1);
/// Wall clocks that differ by less than this show the same second at this offset within it.
const QUERY_OFFSET: Duration = Duration::from_millis(500);

/// Advances with the monotonic clock between two adjustments.
#[derive(Default)]
pub(crate) struct AgreedClock {
    /// The Unix time at which the monotonic clock read zero.
    origin: Cell<Option<Duration>>,
}

/// Returns the delay from `time` to the next time that is `offset` after the start of a second.
pub(crate) fn compute_delay(time: Duration, offset: Duration) -> Duration {
    SECOND - Duration::from_nanos((time + SECOND - offset).subsec_nanos().into())
}

/// Returns the time at the start of a query that took `query_duration`, in which other machines gave `readings`.
fn agree_on_time(estimate: Duration, local: Duration, mut readings: Vec<u64>, query_duration: Duration) -> Duration {
    readings.push(local.as_secs());
    // The earlier agreement decides between two clocks.
    if readings.len() == 2 {
        readings.push(estimate.as_secs());
    }
    readings.sort_unstable();
    let median = Duration::from_secs(readings[readings.len() / 2]);
    if local.as_secs() == median.as_secs() {
        return local;
    }
    let nearest = estimate.clamp(median.saturating_sub(query_duration), median + SECOND);
    if nearest.abs_diff(estimate) < SECOND { nearest } else { median + QUERY_OFFSET }
}

impl AgreedClock {
    /// Returns the time since the Unix epoch, or `None` before the first adjustment.
    pub fn read_time(&self, host: &impl Host) -> Option<Duration> {
        Some(self.origin.get()? + host.read_monotonic_clock())
    }

    /// Adjusts the clock in each second in which `is_needed` holds.
    pub async fn follow_machines(&self, host: &impl Host, is_needed: impl Fn() -> bool) {
        let estimate_time = || self.read_time(host).unwrap_or_else(|| host.read_wall_clock());
        loop {
            host.sleep(compute_delay(estimate_time(), QUERY_OFFSET)).await;
            if !is_needed() {
                self.origin.take();
                continue;
            }
            let (started_at, estimate, local) = (host.read_monotonic_clock(), estimate_time(), host.read_wall_clock());
            if let Some(readings) = host.fetch_other_clocks().await {
                let time = agree_on_time(estimate, local, readings, host.read_monotonic_clock() - started_at);
                self.origin.set(Some(time.saturating_sub(started_at)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_one_wrong_clock_does_not_change_the_second() {
        let convert = Duration::from_secs_f64;
        for (estimate, local, readings, expected) in [
            (115.5, 115.5, vec![100, 100], 100.5),
            (85.5, 85.5, vec![100, 100], 100.5),
            (100.5, 100.25, vec![100, 115], 100.25),
            (100.5, 115.5, vec![100], 100.5),
            (100.5, 85.5, vec![100], 100.5),
            (100.5, 100.25, vec![85], 100.25),
            (100.5, 115.5, vec![101, 101], 101.0),
            // Both machines, or the only one, were set to another time.
            (100.5, 200.25, vec![200], 200.25),
            (100.5, 200.25, vec![], 200.25),
        ] {
            let time = agree_on_time(convert(estimate), convert(local), readings.clone(), Duration::ZERO);
            assert_eq!(time, convert(expected), "estimate={estimate} local={local} readings={readings:?}");
        }
    }
}
