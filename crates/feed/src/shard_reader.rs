//! Reads one shard of a stream. The server keeps no state for a reader.
//!
//! Invariant: a cursor passes a position only if the record there was returned, or none will ever exist. It therefore
//! stops at a `delivered` from before the scan, and is checked against the shard's header after the scan.

use crate::stream_table::{StreamError, StreamResult, StreamTable};
use crate::{FeedClient, IndexAddress, fetch_watermarks};
use coppicedb_model::KeyRange;
use coppicedb_protocol::{FeedRecord, Page, StreamEntry, StreamPosition, StreamRecord, StreamSeries, Timestamp};
use std::time::Duration;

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

    async fn check_position(&self, position: StreamPosition) -> StreamResult<()> {
        let header = self.get_table().read_header(self.shard_index).await?;
        if position < header { Err(StreamError::Trimmed) } else { Ok(()) }
    }

    /// Returns the cursor for the first page.
    pub async fn open_cursor(&self, start: ShardStart) -> StreamResult<ShardCursor> {
        let mut min_unix_ms = 0;
        let position = match (start, self.feed.get_end_sequence()) {
            (ShardStart::After(position), _) => self.check_position(position).await.map(|()| position)?,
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

    /// Returns the records that follow `cursor`. `query_range` reads the first page of a range, or fails.
    pub async fn read_page<E: From<StreamError>>(
        &self,
        cursor: ShardCursor,
        query_range: impl AsyncFnOnce(KeyRange) -> Result<Page, E>,
    ) -> Result<ShardPage, E> {
        let watermarks = fetch_watermarks(self.client, self.feed).await.map_err(StreamError::from)?;
        let through = StreamPosition::from_sequence_end(watermarks.delivered);
        let mut page = Page::default();
        if cursor.position < through {
            let series = StreamSeries::Shard(self.shard_index);
            page = query_range(series.build_range(self.feed.id, cursor.position, through)).await?;
            self.check_position(cursor.position).await?;
        }
        let mut records = Vec::from_iter(page.items.iter().filter_map(|item| match StreamEntry::from_item(item) {
            StreamEntry::Record(record) => Some(record),
            _ => None,
        }));
        let (position, resolved) = match records.last().filter(|_| page.is_limit_reached) {
            Some(last) => {
                let position = last.origin.get_position();
                // A reader that is behind gets an earlier watermark, so that it need not buffer all its backlog.
                let sample = self.get_table().find_sample(StreamSeries::SamplesByDelivery, position).await?;
                (position, sample.resolved)
            }
            None => (through.max(cursor.position), watermarks.resolved),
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
