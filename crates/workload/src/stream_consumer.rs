//! Consumes this process's share of the shards of the tables' streams, and measures the lag of each record.
//!
//! A record's lag is the time from its commit until its page arrives. It therefore includes the offset between the wall
//! clocks of the server and of this machine.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::client::{Client, Exchange};
use crate::report::StreamSummary;
use crate::schedule::{Schedule, get_unix_time};

/// The wait after an empty page.
const PAGE_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The longest wait between two listings of the shards. The end of a shard causes one at once.
const SHARD_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page<'a> {
    #[serde(borrow)]
    records: Vec<Record<'a>>,
    next_shard_iterator: Option<String>,
}

#[derive(Deserialize)]
struct Record<'a> {
    #[serde(rename = "eventID")]
    event_id: &'a str,
    #[serde(borrow)]
    dynamodb: Change<'a>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Change<'a> {
    sequence_number: &'a str,
    /// In whole seconds of the server's wall clock.
    approximate_creation_date_time: Option<f64>,
}

impl Record<'_> {
    /// Returns `None` for a server whose event ids have another form.
    fn get_commit_time(&self) -> Option<Duration> {
        self.event_id.split_once('-')?.0.parse().ok().map(Duration::from_nanos)
    }
}

/// Converts commit timestamps to the server's wall clock. They are from a hybrid clock, which each election moves ahead.
#[derive(Default)]
struct CommitClock {
    /// The most by which a commit timestamp has followed the end of its record's second.
    lead: Cell<Duration>,
}

impl CommitClock {
    fn measure_lag(&self, record: &Record<'_>, arrival_time: Duration) -> Option<Duration> {
        let commit_time = record.get_commit_time()?;
        if let Some(unix_seconds) = record.dynamodb.approximate_creation_date_time {
            let second_end = Duration::from_secs((unix_seconds as u64).saturating_add(1));
            self.lead.update(|lead| lead.max(commit_time.saturating_sub(second_end)));
        }
        Some((arrival_time + self.lead.get()).saturating_sub(commit_time))
    }
}

struct StreamConsumer<'a> {
    client: &'a Client,
    schedule: &'a Schedule,
    commit_clock: CommitClock,
    summary: RefCell<StreamSummary>,
}

/// Reads the records that are written from now until the end of `schedule`.
pub(crate) async fn consume_streams(client: &Client, schedule: &Schedule) -> Result<StreamSummary> {
    let consumer =
        StreamConsumer { client, schedule, commit_clock: CommitClock::default(), summary: RefCell::default() };
    let tables = client.context.arguments.get_table_names();
    let streams = futures_util::future::try_join_all(tables.iter().map(|table| consumer.consume_stream(table)));
    if let Ok(result) = tokio::time::timeout_at(schedule.get_end().into(), streams).await {
        result?;
    }
    Ok(consumer.summary.into_inner())
}

impl StreamConsumer<'_> {
    /// Returns only with an error.
    async fn consume_stream(&self, table: &str) -> Result<()> {
        let arguments = &self.client.context.arguments;
        let stream_arn = self.client.find_stream_arn(table).await?;
        let stream_arn = stream_arn.with_context(|| format!("the stream of table={table} was disabled"))?;
        let mut listed_shard_ids = HashSet::new();
        let mut readers = FuturesUnordered::new();
        loop {
            // A shard that appears during the run has only records of the run.
            let iterator_type = if listed_shard_ids.is_empty() { "LATEST" } else { "TRIM_HORIZON" };
            let listing = self.list_open_shards(&stream_arn);
            tokio::pin!(listing);
            let shard_ids = loop {
                tokio::select! {
                    shard_ids = &mut listing => break shard_ids?,
                    Some(result) = readers.next() => result?,
                }
            };
            for (shard_index, shard_id) in shard_ids.into_iter().enumerate() {
                let is_own = shard_index as u32 % arguments.process_count == arguments.process_index;
                if listed_shard_ids.insert(shard_id.clone()) && is_own {
                    readers.push(self.read_shard(&stream_arn, shard_id, iterator_type));
                }
            }
            tokio::select! {
                () = tokio::time::sleep(SHARD_POLL_INTERVAL) => {}
                Some(result) = readers.next() => result?,
            }
        }
    }

    async fn list_open_shards(&self, stream_arn: &str) -> Result<Vec<String>> {
        let mut request = json!({"StreamArn": stream_arn});
        let mut shard_ids = Vec::new();
        loop {
            let response = self.client.call_with_json("DescribeStream", &request).await?;
            let description = &response["StreamDescription"];
            let is_open = |shard: &&Value| shard["SequenceNumberRange"]["EndingSequenceNumber"].is_null();
            let open_shards = description["Shards"].as_array().into_iter().flatten().filter(is_open);
            shard_ids.extend(open_shards.filter_map(|shard| shard["ShardId"].as_str().map(str::to_owned)));
            if description["LastEvaluatedShardId"].is_null() {
                return Ok(shard_ids);
            }
            request["ExclusiveStartShardId"] = description["LastEvaluatedShardId"].clone();
        }
    }

    /// Returns when the shard has ended.
    async fn read_shard(&self, stream_arn: &str, shard_id: String, iterator_type: &str) -> Result<()> {
        self.summary.borrow_mut().shard_count += 1;
        let request = json!({"StreamArn": stream_arn, "ShardId": shard_id, "ShardIteratorType": iterator_type});
        let response = self.client.call_with_json("GetShardIterator", &request).await?;
        let mut next_iterator = response["ShardIterator"].as_str().map(str::to_owned);
        let mut previous_number = 0;
        while let Some(iterator) = next_iterator {
            let mut exchange = Exchange::from_json(&json!({"ShardIterator": iterator}));
            self.client.call_until_timeout("GetRecords", &mut exchange).await?;
            let (arrival_time, is_measured) = (get_unix_time(), self.schedule.get_step_index(Instant::now()).is_some());
            let page: Page = exchange.parse_response()?;
            for record in &page.records {
                let number: u128 = record.dynamodb.sequence_number.parse().context("malformed SequenceNumber")?;
                ensure!(
                    number > previous_number,
                    "shard={shard_id} has SequenceNumber={number} after {previous_number}"
                );
                previous_number = number;
                let lag = self.commit_clock.measure_lag(record, arrival_time);
                if is_measured {
                    self.summary.borrow_mut().count_record(lag);
                }
            }
            if page.records.is_empty() {
                tokio::time::sleep(PAGE_POLL_INTERVAL).await;
            }
            next_iterator = page.next_shard_iterator;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_lag_omits_the_lead_of_the_commit_timestamps() {
        const LAG_MS: u64 = 120;
        let commit_clock = CommitClock::default();
        for (start_ms, lead_ms) in [(100_000, 0), (102_000, 350), (104_000, 2_500)] {
            let measure_lag = |unix_ms: u64| {
                let text = json!({
                    "eventID": format!("{}-1", (unix_ms + lead_ms) * 1_000_000),
                    "dynamodb": { "SequenceNumber": "1", "ApproximateCreationDateTime": unix_ms / 1_000 },
                })
                .to_string();
                let record: Record = serde_json::from_str(&text).unwrap();
                commit_clock.measure_lag(&record, Duration::from_millis(unix_ms + LAG_MS)).unwrap().as_millis() as u64
            };
            let lags_ms = Vec::from_iter((start_ms..start_ms + 2_000).map(measure_lag));
            // The last record of a second shows the lead.
            let is_exact = lags_ms[1_000..].iter().all(|lag_ms| LAG_MS.abs_diff(*lag_ms) <= 1);
            assert!(is_exact, "lead_ms={lead_ms}, lag_ms={}", lags_ms[1_000]);
        }
    }
}
