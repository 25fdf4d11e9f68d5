//! The seconds within a backup that cannot be restored.

use crate::format::manifest::RestorePoint;
use coppicedb_protocol::Timestamp;
use serde::{Deserialize, Serialize};
use std::fmt;

const MAX_GAP_COUNT: usize = 16;
const MAX_DISCONTINUITY_COUNT: usize = 4 * MAX_GAP_COUNT;

/// Consecutive seconds without a restorable state.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// The first second, in Unix time.
    pub start: u64,
    /// The last second, in Unix time.
    pub end: u64,
    /// Why they cannot be restored.
    pub cause: GapCause,
}

/// Why a [`Gap`] exists.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapCause {
    /// A group dropped its change log.
    DroppedChanges,
    /// No node recorded the commit timestamps of these seconds.
    UnrecordedTimes,
}

impl fmt::Display for GapCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::DroppedChanges => {
                "a group dropped changes that exceeded its limit or its disk, or was recovered from one replica"
            }
            Self::UnrecordedTimes => "the cluster was unavailable, or its clocks were set ahead",
        })
    }
}

/// Two consecutive points whose seconds are not consecutive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Discontinuity {
    /// From the second after the first point's to the one before the second point's. It ends before its start if the wall
    /// clocks were set back, and other points can then have skipped seconds.
    #[serde(flatten)]
    skipped: Gap,
    /// That of the second point. `None` in the state of an earlier release.
    timestamp: Option<Timestamp>,
}

/// Updates `discontinuities` for a `point` that follows one at `previous_seconds`.
pub(crate) fn record_gap(
    discontinuities: &mut Vec<Discontinuity>,
    previous_seconds: u64,
    point: RestorePoint,
    cause: GapCause,
) {
    if point.unix_seconds != previous_seconds + 1 {
        let skipped = Gap { start: previous_seconds + 1, end: point.unix_seconds.saturating_sub(1), cause };
        discontinuities.push(Discontinuity { skipped, timestamp: Some(point.timestamp) });
        discontinuities.drain(..discontinuities.len().saturating_sub(MAX_DISCONTINUITY_COUNT));
    }
}

/// Returns the parts of `gaps` outside the seconds from `start` to `end`.
fn subtract_seconds(gaps: Vec<Gap>, &(start, end): &(u64, u64)) -> Vec<Gap> {
    let split_gap = |gap: Gap| {
        [Gap { end: gap.end.min(start.saturating_sub(1)), ..gap }, Gap { start: gap.start.max(end + 1), ..gap }]
    };
    if start > end { gaps } else { gaps.into_iter().flat_map(split_gap).filter(|gap| gap.start <= gap.end).collect() }
}

/// Returns the latest gaps between the first retained point and the latest one, in ascending order.
pub(crate) fn list_gaps(
    discontinuities: &[Discontinuity],
    first_point: RestorePoint,
    latest_point: RestorePoint,
) -> Vec<Gap> {
    let (first_seconds, latest_seconds) = (first_point.unix_seconds, latest_point.unix_seconds);
    let is_retained = |entry: &&Discontinuity| {
        entry.timestamp.map_or(entry.skipped.start > first_seconds, |timestamp| timestamp > first_point.timestamp)
    };
    let skipped: Vec<Gap> = discontinuities.iter().filter(is_retained).map(|entry| entry.skipped).collect();
    let starts = [first_seconds].into_iter().chain(skipped.iter().map(|gap| gap.end + 1));
    let ends = skipped.iter().map(|gap| gap.start - 1).chain([latest_seconds]);
    // Forgotten discontinuities can interrupt the first range of a full list.
    let mut known_ranges: Vec<_> = starts.zip(ends).skip((skipped.len() == MAX_DISCONTINUITY_COUNT).into()).collect();
    known_ranges.extend([(0, first_seconds), (latest_seconds, u64::MAX - 1)]);
    let mut gaps = Vec::new();
    for gap in skipped {
        gaps.extend(known_ranges.iter().fold(vec![gap], subtract_seconds));
        known_ranges.push((gap.start, gap.end));
    }
    gaps.sort_unstable_by_key(|gap| gap.start);
    gaps.split_off(gaps.len().saturating_sub(MAX_GAP_COUNT))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the gaps of points with `seconds`, which are retained from `first_index` on.
    fn compute_gaps(seconds: &[u64], first_index: usize) -> Vec<(u64, u64)> {
        let get_point =
            |index: usize| RestorePoint { unix_seconds: seconds[index], timestamp: Timestamp(index as u64) };
        let mut discontinuities = Vec::new();
        for index in 1..seconds.len() {
            record_gap(&mut discontinuities, seconds[index - 1], get_point(index), GapCause::UnrecordedTimes);
        }
        let discontinuities: Vec<_> = serde_json::from_str(&serde_json::to_string(&discontinuities).unwrap()).unwrap();
        let gaps = list_gaps(&discontinuities, get_point(first_index), get_point(seconds.len() - 1));
        gaps.iter().map(|gap| (gap.start, gap.end)).collect()
    }

    #[test]
    fn test_gap_of_a_clock_that_was_ahead_ends_when_the_clock_is_set_back() {
        assert_eq!(compute_gaps(&[10, 11, 14, 15, 300, 305, 20, 21], 0), [(12, 13), (16, 19)]);
    }

    #[test]
    fn test_clock_that_was_behind_neither_hides_nor_adds_a_gap() {
        assert_eq!(compute_gaps(&[10, 11, 14, 15, 2, 3, 18], 0), [(12, 13), (16, 17)]);
        assert_eq!(compute_gaps(&[10, 11, 14, 15, 11, 12, 18], 0), [(13, 13), (16, 17)]);
        assert_eq!(compute_gaps(&[10, 11, 14, 15, 2, 3, 18], 4), [(4, 17)]);
    }

    #[test]
    fn test_gaps_of_an_earlier_release_are_listed() {
        let content =
            r#"[{"start":2,"end":3,"cause":"dropped_changes"},{"start":7,"end":8,"cause":"dropped_changes"}]"#;
        let [first, latest] =
            [5, 10].map(|unix_seconds| RestorePoint { unix_seconds, timestamp: Timestamp::default() });
        let gaps = list_gaps(&serde_json::from_str::<Vec<_>>(content).unwrap(), first, latest);
        assert_eq!(gaps, [Gap { start: 7, end: 8, cause: GapCause::DroppedChanges }]);
    }
}
