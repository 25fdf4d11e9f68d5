//! One second of a run.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The resolution of `TimelineEntry::latency_counts`.
const BUCKETS_PER_DOUBLING: f64 = 4.0;

/// The requests that ended in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimelineEntry {
    /// Seconds since the start of the run, from 0.
    pub second: u64,
    /// The Unix time at which this second starts.
    pub unix_time: u64,
    /// Requests that were answered with success or a failed condition.
    pub answered_count: u64,
    /// Calls that failed after their retries, and requests that were dropped unsent.
    pub failed_count: u64,
    /// Answered requests that took longer than their class's limit.
    pub over_limit_count: u64,
    /// Committed item writes.
    pub item_write_count: u64,
    /// Those of `item_write_count` that went to the viral hash key.
    pub viral_write_count: u64,
    /// The median over all classes. A merged entry has the greatest value of any process, as for the fields below.
    pub p50_ms: f64,
    /// The 99th percentile over all classes.
    pub p99_ms: f64,
    /// The slowest answered request.
    pub max_ms: f64,
    /// The longest time without an acknowledged write that ended in this second, or with the run.
    pub longest_write_gap_ms: f64,
    /// The answered requests by latency, summed by a merge. Element `i` has the upper bound 2^(i/4) ms.
    #[serde(default)]
    pub latency_counts: Vec<u64>,
}

impl TimelineEntry {
    pub(crate) fn count_latency(&mut self, latency_ms: f64) {
        self.add_to_bucket((latency_ms.log2() * BUCKETS_PER_DOUBLING).ceil() as usize, 1);
    }

    fn add_to_bucket(&mut self, index: usize, count: u64) {
        if self.latency_counts.len() <= index {
            self.latency_counts.resize(index + 1, 0);
        }
        self.latency_counts[index] += count;
    }

    pub(crate) fn merge_from(&mut self, other: &Self) {
        self.second = other.second;
        self.unix_time = other.unix_time;
        self.answered_count += other.answered_count;
        self.failed_count += other.failed_count;
        self.over_limit_count += other.over_limit_count;
        self.item_write_count += other.item_write_count;
        self.viral_write_count += other.viral_write_count;
        self.p50_ms = self.p50_ms.max(other.p50_ms);
        self.p99_ms = self.p99_ms.max(other.p99_ms);
        self.max_ms = self.max_ms.max(other.max_ms);
        self.longest_write_gap_ms = self.longest_write_gap_ms.max(other.longest_write_gap_ms);
        for (index, &count) in other.latency_counts.iter().enumerate() {
            self.add_to_bucket(index, count);
        }
    }
}

impl fmt::Display for TimelineEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { answered_count, item_write_count, p50_ms, p99_ms, max_ms, failed_count, .. } = self;
        write!(
            formatter,
            "{:>4} s {answered_count:>8} requests {item_write_count:>8} item writes   p50 {p50_ms:>6.1}  \
             p99 {p99_ms:>6.1}  max {max_ms:>7.1} ms {failed_count:>6} failed",
            self.second + 1
        )?;
        if self.viral_write_count > 0 {
            write!(formatter, "   {}% viral", 100 * self.viral_write_count / item_write_count.max(&1))?;
        }
        Ok(())
    }
}
