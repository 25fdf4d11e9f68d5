//! Reads one shard of a stream. The server keeps no state for a reader.
//!
//! Invariant: a cursor passes a position only if the record there was returned, or none will ever exist. It therefore
//! stops at a `delivered` from before the scan, and is checked against the shard's header after the scan.

use crate::archive::objects::decode_block;
use crate::stream_table::{StreamError, StreamResult, StreamTable, decode_records};
use crate::{FeedClient, IndexAddress, fetch_watermarks};
use bytes::Bytes;
use coppicedb_model::{Direction, KeyRange};
use coppicedb_protocol::{
    FeedRecord, Page, StreamBlock, StreamEntry, StreamPosition, StreamRecord, StreamSeries, Timestamp, Watermarks,
};
use futures_util::future::join;
use std::{ops::Range, time::Duration};

/// Where a reader of a shard is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShardCursor {
    /// The reader has passed the records up to this position.
    pub position: StreamPosition,
    /// It has passed every record of this shard and its ancestors with a commit timestamp up to this one.
    pub resolved: Timestamp,
    /// Records are skipped until the first whose wall time is at least this.
    pub min_unix_ms: u64,
}

/// Where a reader starts.
#[derive(Clone, Copy, Debug)]
pub enum ShardStart {
    /// At the oldest record that has not expired.
    Oldest,
    /// After the writes that were acknowledged so far.
    Latest,
    /// After this position.
    After(StreamPosition),
    /// At the first record with at least this Unix time in milliseconds.
    Time(u64),
}

/// Consecutive records of a shard.
#[derive(Debug)]
pub struct ShardPage {
    /// The records in the order of their positions.
    pub records: Vec<StreamRecord>,
    /// `None` once the shard has ended and all its records were returned.
    pub next_cursor: Option<ShardCursor>,
}

/// The large reads of a page, which the caller can limit.
pub trait PageSource {
    /// Why a page has failed.
    type Error: From<StreamError>;

    /// Returns the first page of `range`, with up to `max_count` items. An unavailable group fails it.
    fn query_range(&self, range: KeyRange, max_count: usize) -> impl Future<Output = Result<Page, Self::Error>>;

    /// Returns whether a stream archive is known. It affects only the cost of a page.
    fn has_archive(&self) -> bool;

    /// Returns `range` of an object of the stream archive, or a message.
    fn read_object(&self, name: &str, range: Range<u64>) -> impl Future<Output = Result<Bytes, String>>;
}

/// One shard of a generation whose start has its sequence. `feed` can be outdated.
pub struct ShardReader<'a, C> {
    #[allow(missing_docs)]
    pub client: &'a C,
    /// The generation.
    pub feed: &'a FeedRecord,
    #[allow(missing_docs)]
    pub shard_index: u16,
}

impl<C: FeedClient> ShardReader<'_, C> {
    fn get_table(&self) -> StreamTable<'_, C> {
        StreamTable { client: self.client, feed_id: self.feed.id }
    }

    /// Returns `None` if the cluster has all records above `position`, and otherwise the block with the next one.
    async fn find_block(&self, position: StreamPosition) -> StreamResult<Option<StreamBlock>> {
        if position >= self.get_table().read_header(self.shard_index).await? {
            return Ok(None);
        }
        let range = StreamSeries::Blocks(self.shard_index).build_range(self.feed.id, position, StreamPosition::MAX);
        match self.get_table().find_entry(range, Direction::Forward).await? {
            Some(StreamEntry::Block(block)) if block.after <= position => Ok(Some(block)),
            _ => Err(StreamError::Trimmed),
        }
    }

    async fn read_block(&self, block: &StreamBlock, source: &impl PageSource) -> StreamResult<Vec<StreamRecord>> {
        let frame = source.read_object(&block.object_name, block.offset..block.offset + block.size_bytes).await;
        let create_error = || format!("the object {} is damaged at offset={}", block.object_name, block.offset);
        match frame.and_then(|frame| decode_block(block, &frame).ok_or_else(create_error)) {
            Ok(records) => Ok(records),
            Err(_) if block.last.get_sequence() <= self.get_table().read_horizon().await? => Err(StreamError::Trimmed),
            Err(message) => Err(StreamError::Archive(message)),
        }
    }

    /// Returns up to `max_count` records above `position`. Unless more may follow, it also returns the watermarks that
    /// they reach.
    async fn read_records<S: PageSource>(
        &self,
        position: StreamPosition,
        max_count: usize,
        source: &S,
    ) -> Result<(Vec<StreamRecord>, Option<Watermarks>), S::Error> {
        // This spares a reader of the archive the scan of the cluster's records.
        let early_block = async { if source.has_archive() { self.find_block(position).await } else { Ok(None) } };
        let (watermarks, early_block) = join(fetch_watermarks(self.client, self.feed), early_block).await;
        let block = match early_block? {
            Some(block) => block,
            None => {
                let watermarks = watermarks.map_err(StreamError::from)?;
                let through = StreamPosition::from_sequence_end(watermarks.delivered);
                if position >= through {
                    return Ok((Vec::new(), Some(watermarks)));
                }
                let range = StreamSeries::Shard(self.shard_index).build_range(self.feed.id, position, through);
                let page = source.query_range(range, max_count).await?;
                match self.find_block(position).await? {
                    Some(block) => block,
                    None => return Ok((decode_records(&page), (!page.is_limit_reached).then_some(watermarks))),
                }
            }
        };
        let records = self.read_block(&block, source).await?.into_iter();
        Ok((records.filter(|record| record.origin.get_position() > position).take(max_count).collect(), None))
    }

    /// Returns the cursor for the first page.
    pub async fn open_cursor(&self, start: ShardStart) -> StreamResult<ShardCursor> {
        let mut min_unix_ms = 0;
        let position = match (start, self.feed.get_end_sequence()) {
            (ShardStart::After(position), _) => self.find_block(position).await.map(|_| position)?,
            (ShardStart::Latest, Some(end)) => StreamPosition::from_sequence_end(end),
            (ShardStart::Latest, None) => {
                let address = IndexAddress { feed_id: self.feed.id, root_group_id: self.feed.source_group_id };
                StreamPosition::from_sequence_end(address.wait_for_writes(self.client).await?.delivered)
            }
            (ShardStart::Oldest, _) => StreamPosition::from_sequence_end(self.get_table().read_horizon().await?),
            (ShardStart::Time(unix_ms), _) => {
                min_unix_ms = unix_ms;
                // The sequence of a record is never below its wall time.
                let time = u64::try_from(Duration::from_millis(unix_ms).as_nanos()).unwrap_or(u64::MAX);
                let horizon = self.get_table().read_horizon().await?;
                StreamPosition::from_sequence_end(horizon.max(Timestamp(time.saturating_sub(1))))
            }
        };
        let start_position =
            StreamPosition::from_sequence_end(self.feed.start.sequence.ok_or(StreamError::Unavailable)?);
        Ok(ShardCursor { position: position.max(start_position), resolved: Timestamp::default(), min_unix_ms })
    }

    /// Returns up to `max_count` records that follow `cursor`.
    pub async fn read_page<S: PageSource>(
        &self,
        cursor: ShardCursor,
        max_count: usize,
        source: &S,
    ) -> Result<ShardPage, S::Error> {
        let (mut records, watermarks) = self.read_records(cursor.position, max_count, source).await?;
        let (position, resolved) = match watermarks {
            Some(watermarks) => {
                (StreamPosition::from_sequence_end(watermarks.delivered).max(cursor.position), watermarks.resolved)
            }
            None => {
                let position = records.last().map_or(cursor.position, |record| record.origin.get_position());
                // A reader that is behind gets an earlier watermark, so that it need not buffer all its backlog.
                let sample = self.get_table().find_sample(StreamSeries::SamplesByDelivery, position).await?;
                (position, sample.resolved)
            }
        };
        let first_index = records.iter().position(|record| record.origin.unix_ms >= cursor.min_unix_ms);
        records.drain(..first_index.unwrap_or(records.len()));
        let min_unix_ms = if records.is_empty() { cursor.min_unix_ms } else { 0 };
        let has_ended =
            self.feed.get_end_sequence().is_some_and(|end| position >= StreamPosition::from_sequence_end(end));
        let next_cursor = ShardCursor { position, resolved: resolved.max(cursor.resolved), min_unix_ms };
        Ok(ShardPage { records, next_cursor: (!has_ended).then_some(next_cursor) })
    }
}
