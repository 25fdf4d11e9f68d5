//! Consumes this process's share of the shards of the tables' streams, and measures the lag of each record.
//!
//! A record's lag is the time from the commit timestamp in its `eventID` until its page arrives. It therefore includes
//! the offset between the clocks of the server and of this machine.

use std::cell::RefCell;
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
}

impl Record<'_> {
    /// Returns `None` for a server whose event ids have another form.
    fn get_commit_time(&self) -> Option<Duration> {
        self.event_id.split_once('-')?.0.parse().ok().map(Duration::from_nanos)
    }
}

struct StreamConsumer<'a> {
    client: &'a Client,
    schedule: &'a Schedule,
    summary: RefCell<StreamSummary>,
}

/// Reads the records that are written from now until the end of `schedule`.
pub(crate) async fn consume_streams(client: &Client, schedule: &Schedule) -> Result<StreamSummary> {
    let consumer = StreamConsumer { client, schedule, summary: RefCell::default() };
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
                if is_measured {
                    let lag = record.get_commit_time().map(|commit_time| arrival_time.saturating_sub(commit_time));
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
