//! A histogram of durations with fixed bounds.

use serde::{Deserialize, Serialize};
use std::time::Duration;

const BOUND_COUNT: usize = 18;

/// Counts durations by [`Self::BOUNDS_MICROSECONDS`], and keeps their exact sum and maximum.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DurationHistogram {
    counts: [u64; BOUND_COUNT + 1],
    sum: Duration,
    max: Duration,
}

impl DurationHistogram {
    /// The inclusive upper bounds of the buckets.
    pub const BOUNDS_MICROSECONDS: [u64; BOUND_COUNT] = [
        100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 3_000_000,
        5_000_000, 10_000_000, 30_000_000, 60_000_000,
    ];

    /// Counts `duration`.
    pub fn record_duration(&mut self, duration: Duration) {
        let index = Self::BOUNDS_MICROSECONDS.partition_point(|&bound| Duration::from_micros(bound) < duration);
        self.counts[index] += 1;
        self.sum += duration;
        self.max = self.max.max(duration);
    }

    /// Adds the durations of `other`.
    pub fn merge_from(&mut self, other: &Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, other_count)| *count += other_count);
        self.sum += other.sum;
        self.max = self.max.max(other.max);
    }

    /// Returns the count of each bucket, which is not cumulative. The last bucket exceeds every bound.
    pub fn get_counts(&self) -> &[u64] {
        &self.counts
    }

    /// Returns the sum of the durations.
    pub fn get_sum(&self) -> Duration {
        self.sum
    }

    /// Returns the longest duration, or zero if there is none.
    pub fn get_max(&self) -> Duration {
        self.max
    }
}
