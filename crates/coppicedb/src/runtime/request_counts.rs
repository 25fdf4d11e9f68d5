//! Counts requests by table and operation, and summarizes them.

use coppicedb_api::{Operation, RequestRecord};
use coppicedb_model::TableId;
use coppicedb_protocol::DurationHistogram;
use rustc_hash::FxHashMap;
use serde::Serialize;
use std::hash::Hash;

/// The errors that are the cluster's, and not the request's. Prometheus computes no rate for the first sample of a
/// series, so they are also exported while they are 0.
pub const FAILURE_NAMES: [&str; 2] = ["InternalServerError", "ThrottlingException"];

#[derive(Clone, Default)]
pub struct Counts {
    pub durations: DurationHistogram,
    pub failure_count: u64,
}

/// What [`Counts`] keeps after its minute.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Summary {
    request_count: u64,
    failure_count: u64,
    /// An upper bound: the end of a histogram's bucket, or else `max_ms`.
    p99_ms: f32,
    max_ms: f32,
}

impl Counts {
    pub fn merge_from(&mut self, other: &Self) {
        self.durations.merge_from(&other.durations);
        self.failure_count += other.failure_count;
    }

    pub fn count_requests(&self) -> u64 {
        self.durations.get_counts().iter().sum()
    }

    pub fn create_summary(&self) -> Summary {
        let (request_count, max_us) = (self.count_requests(), self.durations.get_max().as_micros() as u64);
        let mut slower_count = request_count;
        let bounds = DurationHistogram::BOUNDS_MICROSECONDS.into_iter().zip(self.durations.get_counts());
        let p99_us = bounds.into_iter().find_map(|(bound_us, count)| {
            slower_count -= count;
            (slower_count * 100 <= request_count).then_some(bound_us.min(max_us))
        });
        let [p99_ms, max_ms] = [p99_us.unwrap_or(max_us), max_us].map(|time_us| time_us as f32 / 1e3);
        Summary { request_count, failure_count: self.failure_count, p99_ms, max_ms }
    }
}

/// The table is the first that a request names, and `None` if it names none that exists.
#[derive(Default)]
pub struct RequestCounts(pub FxHashMap<(Option<TableId>, Operation), Counts>);

impl RequestCounts {
    pub fn record_request(&mut self, record: &RequestRecord) {
        let counts = self.0.entry((record.table_id, record.operation)).or_default();
        counts.durations.record_duration(record.duration);
        counts.failure_count += u64::from(record.error_name.is_some_and(|name| FAILURE_NAMES.contains(&name)));
    }

    pub fn merge_from(&mut self, other: &Self) {
        other.0.iter().for_each(|(&key, counts)| self.0.entry(key).or_default().merge_from(counts));
    }

    /// Returns the sums for each key that `build_key` gives, the busiest first.
    pub fn sum_counts<K: Ord + Hash>(
        &self,
        build_key: impl Fn(Option<TableId>, Operation) -> Option<K>,
    ) -> Vec<(K, Counts)> {
        let mut sums = FxHashMap::<K, Counts>::default();
        for (&(table_id, operation), counts) in &self.0 {
            if let Some(key) = build_key(table_id, operation) {
                sums.entry(key).or_default().merge_from(counts);
            }
        }
        let mut sums = Vec::from_iter(sums);
        sums.sort_by(|left, right| right.1.count_requests().cmp(&left.1.count_requests()).then(left.0.cmp(&right.0)));
        sums
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn test_p99_ignores_one_request_in_a_hundred_and_never_exceeds_the_maximum() {
        for (slow_count, expected_p99_ms) in [(0, 0.8), (1, 1.0), (2, 300.0)] {
            let mut counts = Counts::default();
            (0..100).for_each(|index| {
                counts.durations.record_duration(Duration::from_micros(if index < slow_count { 300_000 } else { 800 }))
            });
            assert_eq!(counts.create_summary().p99_ms, expected_p99_ms, "slow_count={slow_count}");
        }
    }
}
