//! Request classes, their latency limits, and histograms that survive a round trip through JSON.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2DeflateSerializer};
use serde::{Deserialize, Serialize};

const MAX_LATENCY_US: u64 = 3_600_000_000;
/// Client to gateway, gateway to leader, and leader to follower.
const ROUND_TRIPS_PER_REQUEST: f64 = 3.0;

/// A kind of request with its own histogram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestClass {
    /// GetItem.
    GetItem,
    /// Query of a whole inventory, with all of its pages.
    Query,
    /// Query of a secondary index.
    IndexQuery,
    /// TransactGetItems.
    TransactGet,
    /// UpdateItem.
    UpdateItem,
    /// PutItem.
    PutItem,
    /// DeleteItem.
    DeleteItem,
    /// TransactWriteItems.
    TransactWrite,
    /// BatchWriteItem.
    BatchWrite,
    /// PutItem or UpdateItem on the viral hash key. All other classes then cover only the other players.
    ViralWrite,
}

impl RequestClass {
    /// Returns the limit on this class's 99th percentile.
    pub fn get_limit_ms(self, round_trip_ms: f64) -> f64 {
        let local_limit_ms = match self {
            Self::GetItem | Self::UpdateItem | Self::PutItem | Self::DeleteItem | Self::ViralWrite => 10.0,
            Self::TransactGet | Self::TransactWrite => 25.0,
            Self::Query | Self::BatchWrite => 50.0,
            Self::IndexQuery => 150.0,
        };
        local_limit_ms + ROUND_TRIPS_PER_REQUEST * round_trip_ms
    }
}

/// A latency histogram in microseconds.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "LatencyReport")]
pub struct Latencies(Histogram<u64>);

/// The JSON form of [`Latencies`]. `histogram` is HdrHistogram's compressed V2 encoding in base64.
#[derive(Serialize, Deserialize)]
struct LatencyReport {
    count: u64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
    histogram: String,
}

impl Latencies {
    pub(crate) fn with_precision(significant_digits: u8) -> Self {
        Self(Histogram::new_with_max(MAX_LATENCY_US, significant_digits).expect("the precision is at most 5 digits"))
    }

    pub(crate) fn record_latency(&mut self, latency: Duration) {
        self.0.saturating_record(latency.as_micros() as u64);
    }

    pub(crate) fn merge_from(&mut self, other: &Self) {
        for bucket in other.0.iter_recorded() {
            self.0.saturating_record_n(bucket.value_iterated_to(), bucket.count_at_value());
        }
    }

    /// Returns the number of recorded requests.
    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns the latency at `quantile`, from 0 to 1, rounded up to the histogram's precision.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self::with_precision(2)
    }
}

impl Serialize for Latencies {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2DeflateSerializer::new().serialize(&self.0, &mut bytes).map_err(serde::ser::Error::custom)?;
        let [p50_ms, p99_ms, p999_ms, max_ms] = [0.5, 0.99, 0.999, 1.0].map(|quantile| self.get_quantile_ms(quantile));
        let histogram = BASE64_STANDARD.encode(bytes);
        LatencyReport { count: self.get_count(), p50_ms, p99_ms, p999_ms, max_ms, histogram }.serialize(serializer)
    }
}

impl TryFrom<LatencyReport> for Latencies {
    type Error = anyhow::Error;

    fn try_from(report: LatencyReport) -> anyhow::Result<Self> {
        Ok(Self(Deserializer::new().deserialize(&mut BASE64_STANDARD.decode(report.histogram)?.as_slice())?))
    }
}
