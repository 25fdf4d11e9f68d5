//! Derives the [`TimeBounds`] of restore points from exchanges of clocks with all groups.
//!
//! The proof compares only hybrid timestamps. Wall clocks name its two results, and nothing else.

use crate::format::evidence::TimeBounds;
use crate::format::manifest::RestorePoint;
use coppicedb_protocol::Timestamp;
use serde::{Deserialize, Serialize};

/// What one answer from each group proves about all writes of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClockExchange {
    /// No write that was acknowledged before this Unix time has a timestamp above `max_timestamp`.
    pub sent_ms: u64,
    pub max_timestamp: Timestamp,
    /// Each write that began after this Unix time has a timestamp above `min_timestamp`.
    pub received_ms: u64,
    pub min_timestamp: Timestamp,
}

impl ClockExchange {
    /// Returns what is known of a pause of all groups at some moment of the second of `point`.
    pub fn from_ordered_point(point: RestorePoint) -> Self {
        let (sent_ms, timestamp) = (point.unix_seconds * 1_000, point.timestamp);
        Self { sent_ms, max_timestamp: timestamp, received_ms: sent_ms + 1_000, min_timestamp: timestamp }
    }
}

/// Returns the bounds of the first of `points`, whose timestamps ascend. The others need a later exchange.
///
/// `lower_bound_ms` is [`TimeBounds::includes_writes_before_ms`] of a point with no higher timestamp.
pub(crate) fn compute_bounds(
    points: &[(RestorePoint, Option<ClockExchange>)],
    mut lower_bound_ms: Option<u64>,
) -> Vec<TimeBounds> {
    // Two points with different counts are named by different clocks, because the wall clocks were set back between them.
    let mut step_counts = vec![0; points.len()];
    for index in 1..points.len() {
        let is_step = points[index].0.unix_seconds < points[index - 1].0.unix_seconds;
        step_counts[index] = step_counts[index - 1] + usize::from(is_step);
    }
    let mut exchanges =
        points.iter().zip(&step_counts).filter_map(|(point, count)| point.1.zip(Some(count))).peekable();
    let mut bounds = Vec::new();
    for (&(point, exchange), step_count) in points.iter().zip(&step_counts) {
        let sent_ms =
            exchange.filter(|exchange| exchange.max_timestamp <= point.timestamp).map(|exchange| exchange.sent_ms);
        lower_bound_ms = lower_bound_ms.filter(|&bound_ms| bound_ms <= point.unix_seconds * 1_000).max(sent_ms);
        while exchanges.next_if(|(exchange, _)| exchange.min_timestamp < point.timestamp).is_some() {}
        let Some(&(later_exchange, later_step_count)) = exchanges.peek() else { break };
        bounds.push(TimeBounds {
            includes_writes_before_ms: lower_bound_ms,
            excludes_writes_after_ms: (later_step_count == step_count).then_some(later_exchange.received_ms),
        });
    }
    bounds
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `points` is its second, its timestamp, and its exchange's times and range of timestamps.
    fn compute_pairs(points: &[(u64, u64, Option<[u64; 4]>)], lower_bound_ms: Option<u64>) -> Vec<[Option<u64>; 2]> {
        let build_exchange = |[sent_ms, received_ms, min, max]: [u64; 4]| ClockExchange {
            sent_ms,
            received_ms,
            min_timestamp: Timestamp(min),
            max_timestamp: Timestamp(max),
        };
        let points = Vec::from_iter(points.iter().map(|&(unix_seconds, timestamp, exchange)| {
            (RestorePoint { unix_seconds, timestamp: Timestamp(timestamp) }, exchange.map(build_exchange))
        }));
        let bounds = compute_bounds(&points, lower_bound_ms);
        bounds.iter().map(|bounds| [bounds.includes_writes_before_ms, bounds.excludes_writes_after_ms]).collect()
    }

    #[test]
    fn test_exchange_bounds_a_point_only_if_all_its_timestamps_are_on_one_side() {
        let points = [
            (1, 10, Some([400, 600, 4, 6])),
            (2, 20, Some([1_400, 1_600, 9, 25])),
            (3, 30, Some([2_400, 2_600, 26, 27])),
        ];
        assert_eq!(compute_pairs(&points, None), [[Some(400), Some(2_600)]; 2]);
    }

    #[test]
    fn test_point_without_an_exchange_has_the_archived_lower_bound_and_the_next_upper_bound() {
        let points = [(5, 50, None), (9, 90, Some([9_001, 9_002, 90, 90]))];
        assert_eq!(compute_pairs(&points, Some(700)), [[Some(700), Some(9_002)], [Some(9_001), Some(9_002)]]);
    }

    #[test]
    fn test_no_bound_crosses_a_backward_step_of_the_wall_clocks() {
        let points = [(9, 10, None), (5, 20, None), (6, 30, Some([6_001, 6_002, 30, 30]))];
        let expected = [[Some(8_000), None], [None, Some(6_002)], [Some(6_001), Some(6_002)]];
        assert_eq!(compute_pairs(&points, Some(8_000)), expected);
    }
}
