//! The clock that names the seconds of a backup. It follows the median of three machines' wall clocks.

use crate::cluster::requests::read_timestamp;
use crate::format::evidence::{ClockStatus, MAX_SERVER_DISTANCE};
use crate::{Archive, Host};
use coppicedb_protocol::{PeerClockBounds, Timestamp};
use std::{cell::Cell, collections::BTreeSet, ops::RangeInclusive, time::Duration};

const SECOND: Duration = Duration::from_secs(1);
/// Wall clocks that differ by less than this show the same second at this offset within it.
const QUERY_OFFSET: Duration = Duration::from_millis(500);
/// A larger change of the wall clock against the monotonic clock between two queries is a jump.
const MAX_WALL_CLOCK_DRIFT: Duration = Duration::from_millis(100);

/// Advances with the monotonic clock between two adjustments.
#[derive(Default)]
pub(crate) struct AgreedClock {
    adjustment: Cell<Option<Adjustment>>,
}

/// The result of a query of the machines' clocks.
#[derive(Clone, Copy)]
pub(crate) struct Adjustment {
    /// The Unix time at which the monotonic clock read zero.
    pub origin: Duration,
    /// The monotonic time at the start of the query.
    pub started_at: Duration,
    /// The hybrid time at the start of the query.
    pub timestamp: Timestamp,
    /// This machine's wall clock at the start of the query.
    local: Duration,
    /// The least and the greatest right time at the start of the query.
    time_bounds: (Duration, Duration),
    pub clock_status: ClockStatus,
}

impl Adjustment {
    /// Returns a range that contains the right value of `origin`, unless most of the queried clocks are wrong.
    pub fn get_origin_range(&self) -> RangeInclusive<Duration> {
        let (min_time, max_time) = self.time_bounds;
        min_time.saturating_sub(self.started_at)..=max_time.saturating_sub(self.started_at)
    }

    /// Returns whether this machine's wall clock was set, or has advanced during a suspension, since the query.
    pub fn has_wall_clock_jumped(&self, host: &impl Host) -> bool {
        let expected = self.local + (host.read_monotonic_clock() - self.started_at);
        host.read_wall_clock().abs_diff(expected) > MAX_WALL_CLOCK_DRIFT
    }
}

/// Returns the lead of the most distant of `readings`, if no two agree with `time`, the start of their query, or the only
/// one does not.
fn measure_disagreement(time: Duration, readings: &[u64], query_duration: Duration) -> Option<i64> {
    let agreeing_seconds = time.as_secs().saturating_sub(1)..=(time + query_duration).as_secs() + 1;
    let agreeing_count = readings.iter().filter(|reading| agreeing_seconds.contains(reading)).count();
    let leads = readings.iter().map(|&reading| reading as i64 - time.as_secs() as i64);
    leads.max_by_key(|lead| lead.abs()).filter(|_| agreeing_count < readings.len().min(2))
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

/// Returns the bounds of the right time at the start of a query that took `query_duration`, if at most one clock is wrong.
/// That is the median of three clocks, and either of two.
fn compute_time_bounds(local: Duration, others: &[PeerClockBounds], query_duration: Duration) -> (Duration, Duration) {
    let mut min_times = Vec::from_iter(others.iter().map(|other| other.min_end_time.saturating_sub(query_duration)));
    let mut max_times = Vec::from_iter(others.iter().map(|other| other.max_start_time));
    for times in [&mut min_times, &mut max_times] {
        times.push(local);
        times.sort_unstable();
    }
    (min_times[others.len() / 2], max_times[others.len().div_ceil(2)])
}

/// Returns whether three machines have clocks that can be read, this one included.
fn has_clock_majority(host: &impl Host) -> bool {
    let (map, own_id) = (host.get_map(), host.get_node_id());
    let nodes = map.nodes.values().filter(|node| node.id == own_id || node.can_receive_replicas());
    nodes.map(|node| &node.machine).collect::<BTreeSet<_>>().len() >= 3
}

impl AgreedClock {
    pub fn get_adjustment(&self) -> Option<Adjustment> {
        self.adjustment.get()
    }

    /// Returns the time since the Unix epoch, or `None` before the first adjustment.
    pub fn read_time(&self, host: &impl Host) -> Option<Duration> {
        Some(self.get_adjustment()?.origin + host.read_monotonic_clock())
    }

    /// Adjusts the clock in each second in which `is_needed` holds.
    pub async fn follow_machines(&self, host: &impl Host, is_needed: impl Fn() -> bool) {
        loop {
            host.sleep(compute_delay(self.estimate_time(host), QUERY_OFFSET)).await;
            if !is_needed() {
                self.adjustment.take();
                continue;
            }
            if let Some(adjustment) = self.query_machines(host).await {
                self.adjustment.set(Some(adjustment));
            }
        }
    }

    /// Returns how far the clock of the server of `archive` is ahead of this one, if they differ by more than
    /// [`MAX_SERVER_DISTANCE`] either way.
    pub fn measure_server_lead(&self, host: &impl Host, archive: &impl Archive) -> Option<i64> {
        let (time, server_times) = (self.read_time(host)?, archive.estimate_server_time()?);
        let nearest = time.clamp(*server_times.start(), *server_times.end());
        (nearest.abs_diff(time) > MAX_SERVER_DISTANCE).then(|| nearest.as_secs() as i64 - time.as_secs() as i64)
    }

    fn estimate_time(&self, host: &impl Host) -> Duration {
        self.read_time(host).unwrap_or_else(|| host.read_wall_clock())
    }

    /// Returns an adjustment without applying it, or `None` if a majority of clocks exists and does not answer.
    pub async fn query_machines(&self, host: &impl Host) -> Option<Adjustment> {
        let timestamp = read_timestamp(host).await.ok()?;
        let (started_at, estimate, local) =
            (host.read_monotonic_clock(), self.estimate_time(host), host.read_wall_clock());
        let other_readings = host.fetch_other_clocks().await;
        let query_duration = host.read_monotonic_clock() - started_at;
        let (time, clock_status) = match &other_readings {
            Some(readings) => {
                let is_checked = readings.is_own_clock_synchronized || !readings.other_seconds.is_empty();
                let clock_status = if is_checked { ClockStatus::Confirmed } else { ClockStatus::Unsynchronized };
                (agree_on_time(estimate, local, readings.other_seconds.clone(), query_duration), clock_status)
            }
            None if has_clock_majority(host) => return None,
            None => (estimate, ClockStatus::OthersUnreachable),
        };
        let time_bounds = match &other_readings {
            Some(readings) => compute_time_bounds(local, &readings.other_bounds, query_duration),
            None => (time.min(local), time.max(local)),
        };
        let mut readings = other_readings.map(|readings| readings.other_seconds).unwrap_or_default();
        readings.push(local.as_secs());
        let clock_status = measure_disagreement(time, &readings, query_duration)
            .map_or(clock_status, |lead_seconds| ClockStatus::Disputed { lead_seconds });
        let origin = time.saturating_sub(started_at);
        Some(Adjustment { origin, started_at, timestamp, local, time_bounds, clock_status })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_time_bounds_hold_although_one_clock_is_wrong() {
        let convert = Duration::from_millis;
        // The right time is 5,000 ms, and the query takes 2 ms.
        for (local_ms, other_ms, expected_ms) in [
            (4_100, vec![5_001, 5_001], (4_999, 5_001)),
            (5_900, vec![5_001, 5_001], (4_999, 5_001)),
            (5_000, vec![5_001, 9_000], (5_000, 5_001)),
            (4_100, vec![5_001], (4_100, 5_001)),
            (5_000, vec![5_901], (5_000, 5_901)),
            (5_000, vec![], (5_000, 5_000)),
        ] {
            let build_bounds = |&ms: &u64| PeerClockBounds { max_start_time: convert(ms), min_end_time: convert(ms) };
            let others = Vec::from_iter(other_ms.iter().map(build_bounds));
            let expected = (convert(expected_ms.0), convert(expected_ms.1));
            assert_eq!(compute_time_bounds(convert(local_ms), &others, convert(2)), expected, "other_ms={other_ms:?}");
        }
    }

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
