//! Disputes the unordered points at which a group's hybrid clock may have been far from the point's timestamp.
//!
//! An *offset* is the lead of a hybrid clock over the agreed wall clock. A node that starts with a fast wall clock raises
//! the offset of the nodes that it reaches, so the sides of a partition can differ. An ordered point and a complete round
//! both exchange clocks with every group. The exchange before a point thus gives a lower bound of all groups' offsets at
//! that point, and the exchange after it an upper bound, unless a hybrid clock has lost time in between.
//!
//! A forward *step* of the agreed wall clock lowers all offsets alike. It shows in those of the points, and each bound
//! is shifted by the steps between its exchange and its point.

use crate::Host;
use crate::clock::AgreedClock;
use crate::manifest::Point;
use crate::points::{Sample, Samples};
use coppicedb_protocol::Timestamp;
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, time::Duration};

/// Offsets differ on right wall clocks too: a timestamp can be of any part of its second, and each new leader continues
/// from its group's high-water mark, which is up to 50 ms ahead, or a second if an earlier release wrote it.
const MAX_OFFSET_DIFFERENCE_MS: i64 = 5_000;
/// The offset of a point falls by up to this without a step, because its timestamp can be of any part of its second.
const MAX_OFFSET_JITTER_MS: i64 = 1_500;
/// The points reach a round if the last one is at most this much older.
const MAX_POINT_LAG_SECONDS: u64 = 2;
/// It exceeds the time for which the log of points waits for the standbys at a step.
const POINT_LAG_TIMEOUT: Duration = Duration::from_secs(10);
const POINT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Finds the steps in a sequence of offsets.
#[derive(Clone, Default, Serialize, Deserialize)]
struct StepDetector {
    /// The highest offset since the last step. Small steps thus add up, and jitter does not.
    peak_offset_ms: Option<i64>,
}

impl StepDetector {
    /// Returns the size of the step that precedes `offset_ms`, or 0.
    fn measure_step_ms(&mut self, offset_ms: i64) -> i64 {
        let peak_offset_ms = self.peak_offset_ms.unwrap_or(offset_ms).max(offset_ms);
        let step_ms = if peak_offset_ms - offset_ms > MAX_OFFSET_JITTER_MS { peak_offset_ms - offset_ms } else { 0 };
        self.peak_offset_ms = Some(peak_offset_ms - step_ms);
        step_ms
    }
}

fn compute_offset_ms(timestamp: Timestamp, unix_time: Duration) -> i64 {
    Duration::from_nanos(timestamp.0).as_millis() as i64 - unix_time.as_millis() as i64
}

pub(crate) fn compute_point_offset_ms(point: Point) -> i64 {
    compute_offset_ms(point.timestamp, Duration::from_secs(point.unix_seconds))
}

/// Returns this node's offset at `timestamp`, which it has just read, once the points in `pending` reach that time.
///
/// The missing points could hold a step that cancels a gain. After an ordered point, no earlier one needs the result.
pub(crate) async fn measure_round_offset_ms(
    host: &impl Host,
    clock: &AgreedClock,
    pending: &Samples,
    timestamp: Timestamp,
) -> Option<i64> {
    let (time, deadline) = (clock.read_time(host)?, host.read_monotonic_clock() + POINT_LAG_TIMEOUT);
    loop {
        let (point, is_ordered) = pending.borrow().back().map(|sample| (sample.point, sample.is_ordered))?;
        if point.unix_seconds + MAX_POINT_LAG_SECONDS >= time.as_secs() {
            return Some(compute_offset_ms(timestamp, time));
        }
        if is_ordered || host.read_monotonic_clock() >= deadline {
            return None;
        }
        host.sleep(POINT_POLL_INTERVAL).await;
    }
}

/// Returns the upper bound of the groups' offsets at each of `samples`, if it is known. `current_offset_ms` is that of
/// this node after all groups have answered a round, and applies to the samples that precede that round.
pub(crate) fn compute_upper_bounds(samples: &VecDeque<Sample>, current_offset_ms: Option<i64>) -> Vec<Option<i64>> {
    let mut bounds = vec![None; samples.len()];
    let mut detector = StepDetector::default();
    let offsets_ms = samples.iter().map(|sample| compute_point_offset_ms(sample.point));
    let steps_ms: Vec<_> = offsets_ms.map(|offset_ms| detector.measure_step_ms(offset_ms)).collect();
    let mut bound_ms = current_offset_ms.map(|offset_ms| offset_ms + detector.measure_step_ms(offset_ms));
    for (index, sample) in samples.iter().enumerate().rev() {
        let offset_ms = compute_point_offset_ms(sample.point);
        bound_ms = if sample.is_ordered { Some(offset_ms) } else { bound_ms.map(|bound_ms| bound_ms.max(offset_ms)) };
        bounds[index] = bound_ms;
        bound_ms = bound_ms.map(|bound_ms| bound_ms + steps_ms[index]);
    }
    bounds
}

/// The lower bound of the groups' offsets at the latest published point. The state of an earlier release lacks some fields.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct LowerOffsetBound {
    offset_ms: Option<i64>,
    /// The bound for the points after this timestamp.
    next: Option<(Timestamp, i64)>,
    /// That of the point whose offset `next` has. The steps after it lower `next`.
    sent_timestamp: Timestamp,
    step_detector: StepDetector,
}

impl LowerOffsetBound {
    /// Records that every group has received a clock of at least `sent_point` before `end_timestamp`.
    pub fn record_round(&mut self, sent_point: Point, end_timestamp: Timestamp) {
        if self.next.is_none() {
            self.next = Some((end_timestamp, compute_point_offset_ms(sent_point)));
            self.sent_timestamp = sent_point.timestamp;
        }
    }

    /// Advances the bound to `sample`, and returns its [`Sample::disagreement_seconds`] by the groups' clocks.
    pub fn check_sample(&mut self, sample: &Sample, upper_bound_ms: i64) -> Option<i64> {
        let offset_ms = compute_point_offset_ms(sample.point);
        let step_ms = self.step_detector.measure_step_ms(offset_ms);
        self.offset_ms = self.offset_ms.map(|bound_ms| bound_ms - step_ms);
        if let Some((_, bound_ms)) = self.next.as_mut().filter(|_| self.sent_timestamp < sample.point.timestamp) {
            *bound_ms -= step_ms;
        }
        if let Some((_, offset_ms)) = self.next.take_if(|(timestamp, _)| *timestamp < sample.point.timestamp) {
            self.offset_ms = Some(offset_ms);
        }
        let lower_bound_ms = self.offset_ms.filter(|_| !sample.is_ordered).unwrap_or(offset_ms).min(offset_ms);
        self.offset_ms = Some(lower_bound_ms);
        // A group whose clock is ahead is restored to an earlier time.
        let leads_ms = [offset_ms - upper_bound_ms, offset_ms - lower_bound_ms];
        leads_ms.into_iter().find(|lead_ms| lead_ms.abs() > MAX_OFFSET_DIFFERENCE_MS).map(|lead_ms| lead_ms / 1_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::points::Tables;

    fn build_sample(unix_seconds: u64, offset_seconds: u64, is_ordered: bool) -> Sample {
        let point = Point { unix_seconds, timestamp: Timestamp((unix_seconds + offset_seconds) * 1_000_000_000) };
        Sample { point, tables: Tables::default(), disagreement_seconds: None, is_ordered }
    }

    #[test]
    fn test_only_unordered_points_between_exchanges_with_different_offsets_are_disputed() {
        for (points, current_offset_ms, expected) in [
            (vec![(0, true), (3, false), (0, false)], 4_000, vec![0, 0, 0]),
            (vec![(0, false), (0, true), (0, false)], 30_000, vec![0, 0, -30]),
            (vec![(0, true), (0, false), (30, false), (30, true), (30, false)], 30_000, vec![0, -30, 30, 0, 0]),
            (vec![(9, true), (9, false), (1, false)], 1_000, vec![0, 0, 0]),
        ] {
            let indexed_points = points.iter().zip((0..).step_by(10));
            let samples = indexed_points.map(|(&(offset, is_ordered), time)| build_sample(time, offset, is_ordered));
            let samples: VecDeque<_> = samples.collect();
            let mut lower_bound = LowerOffsetBound::default();
            let bounded_samples = samples.iter().zip(compute_upper_bounds(&samples, Some(current_offset_ms)));
            let leads = bounded_samples.map(|(sample, bound)| lower_bound.check_sample(sample, bound.unwrap()));
            assert_eq!(Vec::from_iter(leads.map(Option::unwrap_or_default)), expected, "points={points:?}");
        }
    }

    /// Returns the disagreement of each point, which is its Unix second, its offset in seconds and `is_ordered`.
    fn compute_leads(points: &[(u64, u64, bool)], current_offset_ms: i64) -> Vec<i64> {
        let samples = VecDeque::from_iter(points.iter().map(|point| build_sample(point.0, point.1, point.2)));
        let mut lower_bound = LowerOffsetBound::default();
        let bounded_samples = samples.iter().zip(compute_upper_bounds(&samples, Some(current_offset_ms)));
        bounded_samples.map(|(sample, bound)| lower_bound.check_sample(sample, bound.unwrap()).unwrap_or(0)).collect()
    }

    #[test]
    fn test_forward_step_of_the_wall_clocks_does_not_hide_a_gain() {
        for (points, current_offset_ms, expected) in [
            // No clock gains.
            (vec![(0, 30, true), (1, 30, false), (32, 0, false), (33, 0, true)], 0, vec![0, 0, 0, 0]),
            (vec![(0, 30, true), (1, 30, false)], 0, vec![0, 0]),
            // The other side is ahead, which a round or a pause shows.
            (vec![(0, 30, true), (1, 30, false), (32, 0, false)], 30_000, vec![0, -30, -30]),
            (vec![(0, 30, true), (1, 30, false), (32, 0, false), (33, 30, true)], 30_000, vec![0, -30, -30, 0]),
            // This side is ahead.
            (vec![(0, 0, true), (1, 30, false), (32, 0, false), (33, 0, true)], 0, vec![0, 30, 30, 0]),
        ] {
            assert_eq!(compute_leads(&points, current_offset_ms), expected, "points={points:?}");
        }
    }

    #[test]
    fn test_small_steps_add_up_and_jitter_does_not() {
        let steps = Vec::from_iter((0..=30).map(|index| (2 * index, 30 - index, index == 0)));
        assert!(compute_leads(&steps, 30_000)[1] <= -30);
        let jitter = Vec::from_iter((0..60).map(|index| (2 * index, index % 2, index == 0)));
        assert_eq!(compute_leads(&jitter, 0), [0; 60]);
    }

    #[test]
    fn test_bound_of_a_round_follows_only_the_steps_after_its_point() {
        for (sent_index, expected) in [(0, Some(30)), (1, None)] {
            let samples = [build_sample(1, 30, false), build_sample(32, 0, false), build_sample(33, 30, false)];
            let mut lower_bound = LowerOffsetBound::default();
            let end_timestamp = samples[1].point.timestamp;
            lower_bound.record_round(samples[sent_index].point, end_timestamp);
            lower_bound.check_sample(&samples[0], 30_000);
            lower_bound.check_sample(&samples[1], 0);
            // Only the first case has a gain after the step.
            let last_sample = if expected.is_some() { samples[2].clone() } else { build_sample(33, 0, false) };
            let upper_bound_ms = compute_point_offset_ms(last_sample.point);
            assert_eq!(lower_bound.check_sample(&last_sample, upper_bound_ms), expected, "sent_index={sent_index}");
        }
    }

    #[test]
    fn test_bound_of_an_earlier_release_is_read() {
        let mut lower_bound: LowerOffsetBound = serde_json::from_str(r#"{"offset_ms":0,"next":null}"#).unwrap();
        assert_eq!(lower_bound.check_sample(&build_sample(1, 30, false), 30_000), Some(30));
    }

    #[test]
    #[should_panic(expected = "known issue 246")]
    fn test_step_and_gain_between_the_same_two_points_are_disputed_without_a_reported_jump() {
        let leads = compute_leads(&[(0, 0, true), (1, 0, false), (32, 0, true)], 0);
        assert_eq!(leads, [0, -30, 0], "known issue 246");
    }

    #[test]
    fn test_complete_round_ends_the_disputes_of_a_cluster_without_ordered_points() {
        let mut lower_bound = LowerOffsetBound::default();
        assert_eq!(lower_bound.check_sample(&build_sample(1, 0, false), 0), None);
        lower_bound.record_round(build_sample(2, 30, false).point, build_sample(3, 30, false).point.timestamp);
        assert_eq!(lower_bound.check_sample(&build_sample(3, 30, false), 30_000), Some(30));
        assert_eq!(lower_bound.check_sample(&build_sample(4, 30, false), 30_000), None);
    }
}
