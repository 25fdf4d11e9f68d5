//! Measures the age of each stream's records, and deletes those that have expired.
//!
//! Invariants: no wall clock expires a record. Its age is the sum of the pauses between later samples, which omits any
//! time without a coordinator. A shard's header names a record before that record is deleted.

use crate::host::{FeedConfig, FeedHost};
use crate::stream_table::{SERIES_START, StreamError, StreamResult, StreamTable};
use crate::{fetch_watermarks, tasks::run_feed_tasks};
use coppicedb_model::Direction;
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, FeedRecord, StreamEntry, StreamPosition,
    StreamSample, StreamSeries, Timestamp,
};
use futures_util::future::join;
use futures_util::stream::{self, StreamExt};
use std::{cell::Cell, sync::Arc, time::Duration};

/// A record is kept for this fraction of the retention period longer, because a monotonic clock can run fast.
pub(crate) const CLOCK_MARGIN_DIVISOR: u32 = 100;
/// The pause between two passes of trimming is this fraction of the retention period, within bounds.
const PASS_INTERVAL_DIVISOR: u32 = 60;
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(60);
/// The shards of one generation that are trimmed at once.
const TRIM_CONCURRENCY: usize = 64;

/// Samples and trims every generation while `is_coordinator` holds.
pub(crate) async fn run_retention(host: &impl FeedHost, config: FeedConfig, is_coordinator: &Cell<bool>) {
    let is_due = |feed: &FeedRecord| feed.get_stream().is_some() && feed.start.sequence.is_some();
    run_feed_tasks(host, is_coordinator, is_due, async |feed| {
        let retention = Retention::new(host, config, &feed);
        join(retention.store_samples(), retention.trim_records()).await;
    })
    .await;
}

pub(crate) struct Retention<'a, H> {
    host: &'a H,
    config: FeedConfig,
    /// As it was when the task started.
    feed: &'a FeedRecord,
    table: StreamTable<'a, H>,
}

impl<'a, H: FeedHost> Retention<'a, H> {
    pub(crate) fn new(host: &'a H, config: FeedConfig, feed: &'a FeedRecord) -> Self {
        Self { table: StreamTable { client: host, feed_id: feed.id }, host, config, feed }
    }

    async fn store_samples(&self) {
        loop {
            if let Err(error) = self.store_next_sample().await {
                tracing::debug!(feed_id = self.table.feed_id.0, ?error, "a stream's sample was not stored");
                self.host.sleep_for(self.config.sample_interval).await;
            }
        }
    }

    /// Stores the next sample, after the pause that its age includes. The watermarks precede the read of the age, so a
    /// pause of this node cannot give recent records an earlier age.
    pub(crate) async fn store_next_sample(&self) -> StreamResult<()> {
        let watermarks = fetch_watermarks(self.host, self.feed).await?;
        let latest = self.table.find_latest_sample().await?;
        // A sample that only adds age is needed once for each pass. More would take the reserve of a full disk.
        let needs_sample = async || {
            watermarks.delivered > latest.delivered
                || fetch_watermarks(self.host, self.feed).await.is_ok_and(|later| later.delivered > latest.delivered)
        };
        let pause = self.wait_for_pass(needs_sample).await;
        let sample = StreamSample {
            age_ms: latest.age_ms + pause.as_millis() as u64,
            delivered: latest.delivered.max(watermarks.delivered),
            resolved: latest.resolved.max(watermarks.resolved),
        };
        // All successors of `latest` have one key, where the first stays. The pauses of two coordinators thus never mix.
        let position = StreamPosition(u128::from(latest.age_ms) + self.config.sample_interval.as_millis());
        let entry = StreamEntry::Sample(sample);
        self.table.store_entry(StreamSeries::SamplesByAge, position, entry.clone()).await?;
        let position = StreamPosition::from_sequence_end(sample.delivered);
        self.table.store_entry(StreamSeries::SamplesByDelivery, position, entry).await
    }

    async fn trim_records(&self) {
        // No record up to this sequence is left, so a pass need not step over their deletions.
        let mut trimmed = Timestamp::default();
        let mut is_oldest = self.feed.definition.parent_id.is_none();
        loop {
            self.wait_for_pass(async || false).await;
            if let Err(error) = self.run_pass(&mut trimmed, &mut is_oldest).await {
                tracing::debug!(feed_id = self.table.feed_id.0, ?error, "a stream was not trimmed");
            }
        }
    }

    /// Sleeps for the interval of the passes, or until the retention period changes or `is_interrupted` holds. Returns the
    /// time that it has slept, which is at least one `sample_interval`.
    async fn wait_for_pass(&self, is_interrupted: impl AsyncFn() -> bool) -> Duration {
        let get_retention = || {
            Duration::from_secs(
                self.host.get_map().feeds.get_feed(self.feed.id).map_or(0, |feed| feed.retention_seconds),
            )
        };
        let retention = get_retention();
        let interval = (retention / PASS_INTERVAL_DIVISOR).min(MAX_PASS_INTERVAL);
        let mut pause = Duration::ZERO;
        loop {
            self.host.sleep_for(self.config.sample_interval).await;
            pause += self.config.sample_interval;
            if pause >= interval || get_retention() != retention || is_interrupted().await {
                return pause;
            }
        }
    }

    /// Returns the catalog's record, and whether the parent still exists. The node's map can have a shorter retention
    /// period that was since raised.
    async fn fetch_feed(&self) -> StreamResult<(Arc<FeedRecord>, bool)> {
        let table_name = self.feed.get_stream().map(|stream| stream.table_name.clone());
        let request = CatalogRequest::ListStreams { table_name };
        match self.host.execute_request(ClientRequest::Catalog(request)).await {
            Ok(ClientResponse::Catalog(CatalogResponse::Streams(feeds))) => {
                let has_parent = feeds.iter().any(|feed| Some(feed.id) == self.feed.definition.parent_id);
                Ok((feeds.into_iter().find(|feed| feed.id == self.feed.id).ok_or(StreamError::Trimmed)?, has_parent))
            }
            _ => Err(StreamError::Unavailable),
        }
    }

    /// Deletes what the previous pass has found expired, and then advances the horizon. A reader that starts at the
    /// horizon thus has the interval of the passes to get ahead of the deletions.
    pub(crate) async fn run_pass(&self, trimmed: &mut Timestamp, is_oldest: &mut bool) -> StreamResult<()> {
        // The age precedes the read of the retention period, so what that period expires was expired while it applied.
        let age = Duration::from_millis(self.table.find_latest_sample().await?.age_ms);
        let (feed, has_parent) = self.fetch_feed().await?;
        // A consumer that finishes a parent starts its children at their horizon, and would not notice a gap. So nothing
        // expires until one pass after the deletion of the parent, which fails such a consumer.
        if !std::mem::replace(is_oldest, !has_parent) {
            return Ok(());
        }
        let horizon = self.table.read_horizon().await?;
        if feed.get_end_sequence().is_some_and(|end| horizon >= end) {
            let request = CatalogRequest::DeleteGenerations { feed_ids: vec![feed.id] };
            return self
                .host
                .execute_request(ClientRequest::Catalog(request))
                .await
                .map(drop)
                .or(Err(StreamError::Unavailable));
        }
        let range = [*trimmed, horizon].map(StreamPosition::from_sequence_end);
        let shards = stream::iter(0..feed.get_stream().map_or(0, |stream| stream.shard_count));
        let results = shards.map(|index| self.trim_shard(index, range)).buffer_unordered(TRIM_CONCURRENCY);
        // One unavailable shard must not stop the others.
        if results.fold(true, async |is_complete, result| is_complete && result.is_ok()).await {
            *trimmed = horizon;
        }
        self.advance_horizon(&feed, age).await
    }

    async fn trim_shard(&self, shard_index: u16, [after, through]: [StreamPosition; 2]) -> StreamResult<()> {
        let range = StreamSeries::Shard(shard_index).build_range(self.table.feed_id, after, through);
        match self.table.find_entry(range, Direction::Backward).await? {
            Some(StreamEntry::Record(last)) => self.table.delete_records(shard_index, after, last.origin).await,
            _ => Ok(()),
        }
    }

    /// Expires the records that were older than the retention period of `feed` when the generation had `age`.
    async fn advance_horizon(&self, feed: &FeedRecord, age: Duration) -> StreamResult<()> {
        let retention = Duration::from_secs(feed.retention_seconds);
        // A consumer that has finished the parent just in time gets another retention period to open this generation.
        if feed.definition.parent_id.is_some() && age < 2 * retention {
            return Ok(());
        }
        let expired_age = age.saturating_sub(retention + retention / CLOCK_MARGIN_DIVISOR);
        let sample = self.table.find_sample_at(expired_age).await?;
        if sample.age_ms == 0 {
            return Ok(());
        }
        self.table
            .store_entry(StreamSeries::SamplesByAge, SERIES_START, StreamEntry::Horizon(sample.delivered))
            .await?;
        let through = StreamPosition::from_sequence_end(sample.delivered);
        self.table.delete_range(StreamSeries::SamplesByDelivery.build_range(feed.id, SERIES_START, through)).await?;
        // A sample that follows a long pause has a key below its age, and can be the latest.
        if u128::from(sample.age_ms) > expired_age.as_millis() {
            return Ok(());
        }
        let through = StreamPosition(sample.age_ms.into());
        self.table.delete_range(StreamSeries::SamplesByAge.build_range(feed.id, SERIES_START, through)).await
    }
}
