//! Moves the older records of streams to the stream archive. Each node does that for its share of the shards.
//! Two nodes can work on one shard at once.
//!
//! Invariant: a record is deleted from the cluster only after an object beside the marker has it, and the shard lists that block and all
//! earlier ones of the object. The first listed block that ends above a position therefore starts at or below it, unless
//! records have expired.

use super::objects::{ObjectBuilder, ObjectClient, format_shard_directory};
use super::{ArchiveResult, Pass};
use crate::host::FeedHost;
use crate::stream_table::StreamTable;
use coppicedb_model::TableId;
use coppicedb_protocol::{FeedRecord, StreamEntry, StreamPosition, StreamSeries, Timestamp};
use futures_util::stream::{self, StreamExt};
use std::time::Duration;

/// A block has at most this fraction of an object. Records stay in the cluster until they fill one.
const BLOCKS_PER_OBJECT: usize = 32;
/// The shards that one node moves at once. Each holds one object in memory.
const SHARD_CONCURRENCY: usize = 2;

impl<H: FeedHost + ObjectClient> Pass<'_, H> {
    /// Returns those of the first `shard_count` shards of `feed_id` that this node works on.
    fn list_own_shards(&self, feed_id: TableId, shard_count: u16) -> Vec<u16> {
        let nodes = Vec::from_iter(self.map.nodes.values().filter(|node| node.can_receive_replicas()));
        let own_index = nodes.iter().position(|node| node.id == self.host.get_node_id());
        let is_own =
            |&index: &u16| own_index.is_some_and(|own| (feed_id.0 as usize + usize::from(index)) % nodes.len() == own);
        (0..shard_count).filter(is_own).collect()
    }

    pub(super) async fn move_records(&self) -> Vec<ArchiveResult> {
        let mut results = Vec::new();
        for feed in self.map.feeds.iterate_feeds().filter(|feed| feed.start.sequence.is_some()) {
            let shards = self.list_own_shards(feed.id, feed.get_stream().map_or(0, |stream| stream.shard_count));
            if !shards.is_empty() {
                results.push(self.move_shards(feed, &shards).await);
            }
        }
        results
    }

    pub(crate) async fn move_shards(&self, feed: &FeedRecord, shard_indexes: &[u16]) -> ArchiveResult {
        if feed.retention_seconds <= self.archive.local_retention_seconds {
            return Ok(());
        }
        self.check_marker().await?;
        let table = &StreamTable { client: self.host, feed_id: feed.id };
        let sample = table.find_sample_before(Duration::from_secs(self.archive.local_retention_seconds)).await?;
        let move_shard = async |&index| {
            while self.move_object(table, index, sample.delivered).await? {}
            Ok(())
        };
        // One unavailable shard must not stop the others.
        let results: Vec<_> =
            stream::iter(shard_indexes).map(move_shard).buffer_unordered(SHARD_CONCURRENCY).collect().await;
        results.into_iter().collect()
    }

    /// Moves the first records of a shard, up to the sequence `through`. Returns false if there are too few.
    async fn move_object(
        &self,
        table: &StreamTable<'_, H>,
        shard_index: u16,
        mut through: Timestamp,
    ) -> ArchiveResult<bool> {
        let (series, block_bytes) = (StreamSeries::Shard(shard_index), self.config.object_bytes / BLOCKS_PER_OBJECT);
        let after = table.read_header(shard_index).await?;
        let (mut builder, mut last) = (ObjectBuilder::new(after), None);
        loop {
            let range = series.build_range(table.feed_id, builder.last, StreamPosition::from_sequence_end(through));
            let (records, is_limit_reached) = table.read_records(range, block_bytes).await?;
            builder.add_block(&records);
            last = records.last().map(|record| record.origin).or(last);
            if !is_limit_reached {
                break;
            }
            // An object has all records of its last sequence, because that is the version of the header.
            if builder.record_bytes >= self.config.object_bytes {
                through = builder.last.get_sequence();
            }
        }
        // Another node can have deleted records during the scan.
        if builder.record_bytes < block_bytes || table.read_header(shard_index).await? != after {
            return Ok(false);
        }
        let Some(last) = last else { return Ok(false) };
        let (name, content, blocks) =
            builder.finish_object(&format_shard_directory(self.map.cluster_id, table.feed_id, shard_index));
        self.host.put_object(&self.archive.location, &name, content).await?;
        // An upload also succeeds below the mount point of an unmounted volume, which can be mounted again at any time.
        self.check_marker().await?;
        self.host.get_object(&self.archive.location, &name, Some(0..1)).await?;
        for block in blocks {
            table.store_entry(StreamSeries::Blocks(shard_index), block.last, StreamEntry::Block(block)).await?;
        }
        table.delete_records(shard_index, after, last).await?;
        Ok(true)
    }
}
