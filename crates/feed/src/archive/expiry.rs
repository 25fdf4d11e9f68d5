//! Deletes the objects of the stream archive that have expired. The first member of the controller's group does that.
//!
//! Invariant: only an owner of the archive deletes an object. A copy of the cluster has the same objects, and either
//! no owner or another cluster key than the marker names.

use super::objects::{
    ObjectClient, format_feed_directory, format_marker, format_marker_name, format_shard_directory, parse_last_position,
};
use super::{ArchiveResult, Pass};
use crate::host::{FeedHost, IDLE_INTERVAL};
use crate::stream_table::{SERIES_START, StreamTable};
use coppicedb_model::TableId;
use coppicedb_protocol::{FeedRecord, StreamArchiveChange, StreamPosition, StreamSeries, Timestamp};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use std::{collections::BTreeMap, time::Duration};

const DELETION_CONCURRENCY: usize = 32;
/// The objects of a shard are listed this many times in a retention period.
const LISTINGS_PER_PERIOD: u32 = 24;
/// An owner usually confirms a new member of the controller's group within this many `IDLE_INTERVAL`s.
const MAX_SUCCESSION_POLL_COUNT: u32 = 20;
const NO_OWNER_MESSAGE: &str = "no expired object is deleted, because this cluster can be a copy of the one that set the \
    archive; if it is the original, repeat `coppice admin set-stream-archive` with `--take-over`";

/// When this node last looked for the expired objects of a generation, and the horizon at that time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Listing {
    age_ms: u64,
    horizon: Timestamp,
}

impl<H: FeedHost + ObjectClient> Pass<'_, H> {
    async fn wait_for_ownership(&self) -> bool {
        for _ in 0..MAX_SUCCESSION_POLL_COUNT {
            let archive = self.host.get_map().feeds.archive.clone();
            if archive.is_some_and(|archive| archive.owners.contains(&self.host.get_instance_id())) {
                return true;
            }
            self.host.sleep_for(IDLE_INTERVAL).await;
        }
        false
    }

    /// Fails unless the marker names this cluster's key. A marker without a key gets it.
    async fn check_marker_key(&self) -> ArchiveResult {
        let (location, name) = (&self.archive.location, format_marker_name(self.map.cluster_id));
        match self.host.get_object(location, &name, None).await? {
            marker if marker.is_empty() => Ok(self.host.put_object(location, &name, format_marker(self.host)).await?),
            marker if marker == format_marker(self.host) => Ok(()),
            _ => Err(NO_OWNER_MESSAGE.to_owned().into()),
        }
    }

    pub(crate) async fn delete_expired_objects(&self, listings: &mut BTreeMap<TableId, Listing>) -> Vec<ArchiveResult> {
        listings.retain(|&feed_id, _| self.map.feeds.get_feed(feed_id).is_some());
        if self.find_controller_rank() != Some(0) {
            return Vec::new();
        }
        if !self.wait_for_ownership().await {
            return vec![Err(NO_OWNER_MESSAGE.to_owned().into())];
        }
        if let Err(error) = self.check_marker_key().await {
            return vec![Err(error)];
        }
        let mut results = Vec::new();
        for feed in self.map.feeds.iterate_feeds().filter(|feed| feed.start.sequence.is_some()) {
            if let Some(stream) = feed.get_stream() {
                results.push(self.expire_objects(feed, stream.shard_count, listings.entry(feed.id).or_default()).await);
            }
        }
        for (&feed_id, &end) in &self.archive.deleted_generations {
            results.push(self.delete_generation(feed_id, end).await);
        }
        results
    }

    /// Deletes the objects below `directory` whose records have sequences up to `through`.
    async fn delete_objects(&self, directory: &str, through: Timestamp) -> ArchiveResult {
        self.check_marker_key().await?;
        let names = self.host.list_objects(&self.archive.location, directory).await?;
        let is_expired = |name: &&String| parse_last_position(name).is_some_and(|last| last.get_sequence() <= through);
        let deletions = stream::iter(names.iter().filter(is_expired))
            .map(|name| self.host.delete_object(&self.archive.location, name));
        deletions.buffer_unordered(DELETION_CONCURRENCY).try_collect::<()>().await?;
        // An unmounted volume has an empty listing, and accepts every deletion.
        self.check_marker().await
    }

    /// Deletes what had expired at the previous listing, so that a reader which starts at the horizon stays ahead.
    async fn expire_objects(&self, feed: &FeedRecord, shard_count: u16, listing: &mut Listing) -> ArchiveResult {
        let table = StreamTable { client: self.host, feed_id: feed.id };
        let age_ms = table.find_latest_sample().await?.age_ms;
        let interval = Duration::from_secs(feed.retention_seconds) / LISTINGS_PER_PERIOD;
        if Duration::from_millis(age_ms.saturating_sub(listing.age_ms)) < interval {
            return Ok(());
        }
        let horizon = table.read_horizon().await?;
        for index in (0..shard_count).filter(|_| listing.horizon > Timestamp::default()) {
            let through = StreamPosition::from_sequence_end(listing.horizon);
            table.delete_range(StreamSeries::Blocks(index).build_range(feed.id, SERIES_START, through)).await?;
            self.delete_objects(&format_shard_directory(self.map.cluster_id, feed.id, index), listing.horizon).await?;
        }
        *listing = Listing { age_ms, horizon };
        Ok(())
    }

    async fn delete_generation(&self, feed_id: TableId, end: Timestamp) -> ArchiveResult {
        self.delete_objects(&format_feed_directory(self.map.cluster_id, feed_id), end).await?;
        self.change_archive(StreamArchiveChange::FinishDeletion(feed_id)).await;
        Ok(())
    }
}
