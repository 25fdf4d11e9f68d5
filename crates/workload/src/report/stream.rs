//! What the consumers of `--stream` have read.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Latencies;

/// The records that arrived during the measured steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StreamSummary {
    /// The shards that were read, including those that ended during the run.
    pub shard_count: u64,
    /// The records of those shards.
    pub record_count: u64,
    /// The time from each record's commit until its arrival.
    pub lag: Latencies,
}

impl StreamSummary {
    /// `lag` is `None` for a record that states no commit time.
    pub(crate) fn count_record(&mut self, lag: Option<Duration>) {
        self.record_count += 1;
        if let Some(lag) = lag {
            self.lag.record_latency(lag);
        }
    }

    pub(super) fn merge_from(&mut self, other: &Self) {
        self.shard_count += other.shard_count;
        self.record_count += other.record_count;
        self.lag.merge_from(&other.lag);
    }
}

impl fmt::Display for StreamSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { shard_count, record_count, lag } = self;
        let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| lag.get_quantile_ms(quantile));
        writeln!(
            formatter,
            "Read {record_count} stream records of {shard_count} shards, with a lag of {p50_ms:.0} ms (p50) and {p99_ms:.0} ms (p99)"
        )
    }
}
