//! Reads one shard of a stream. The server keeps no state for a reader.
//!
//! Invariant: a cursor passes a position only if the record there was returned, or none will ever exist. It therefore
//! stops at a `delivered` from before the scan, and is checked against the shard's header after the scan. An empty
//! page means that nothing is new under recent watermarks.

use crate::archive::objects::{decode_block, get_decompressed_bytes};
use crate::retention::CLOCK_MARGIN_DIVISOR;
use crate::stream_table::{StreamError, StreamResult, StreamTable, decode_records};
use crate::{FeedClient, IndexAddress, fetch_watermarks};
use bytes::Bytes;
use coppicedb_model::{Direction, KeyRange};
use coppicedb_protocol::{
    FeedRecord, GroupError, Page, StreamBlock, StreamEntry, StreamPosition, StreamRecord, StreamSample, StreamSeries,
    Timestamp, Watermarks, encode,
};
use futures_util::future::{Either, join, maybe_done, pending, select};
use std::{ops::Range, pin::pin, time::Duration};

/// A page continues with the next block while its blocks have fewer bytes than this before compression. A full block has
/// more, so that a reader's pages stay aligned with full blocks and fetch each once.
const MIN_ARCHIVE_PAGE_BYTES: usize = 16 << 10;
/// Limits the sequential requests of a page.
const MAX_PAGE_BLOCK_COUNT: usize = 16;
/// The records of the first and of the largest page that [`ShardReader::skip_earlier_records`] reads.
const SKIPPED_PAGE_RECORD_COUNTS: (usize, usize) = (16, 1_000);
const MAX_SKIPPED_PAGE_COUNT: usize = 128;
/// Covers the differences between the wall clocks of a leader and of a reader.
const START_AGE_MARGIN: Duration = Duration::from_secs(60);
/// A page stops waiting for a read that it can do without after this time. A group without a quorum answers only at the
/// deadline that all reads of the page share.
const OPTIONAL_READ_TIMEOUT: Duration = Duration::from_millis(500);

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
    /// At the first record with at least this time. It fails if such a record can have been deleted.
    Time(StartTime),
}

/// The wall time at which a reader starts.
#[derive(Clone, Copy, Debug, Default)]
pub struct StartTime {
    /// The Unix time in milliseconds.
    pub unix_ms: u64,
    /// How long ago that was, by the later of two machines' clocks. Sequences can be ahead of wall times by any amount.
    pub age: Option<Duration>,
}

impl StartTime {
    /// Returns a sequence below those of all records from this time on, since none is below its wall time.
    fn compute_previous_sequence(self) -> Timestamp {
        let nanoseconds = u64::try_from(Duration::from_millis(self.unix_ms).as_nanos()).unwrap_or(u64::MAX);
        Timestamp(nanoseconds.saturating_sub(1))
    }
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

    /// Completes after `timeout`.
    fn wait_for_timeout(&self, timeout: Duration) -> impl Future<Output = ()>;

    /// Succeeds if the page may take `_size_bytes` more memory, for the decompression of a block. Otherwise returns a message.
    fn admit_block(&self, _size_bytes: usize) -> Result<(), String> {
        Ok(())
    }
}

/// Returns the output of `read`, or `None` if `interruption` completes first.
async fn read_until<T>(read: impl Future<Output = T>, interruption: impl Future<Output = ()>) -> Option<T> {
    match select(pin!(read), pin!(interruption)).await {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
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
        if let Some(size_bytes) = frame.as_ref().ok().and_then(|frame| get_decompressed_bytes(block, frame)) {
            source.admit_block(size_bytes).map_err(StreamError::Overloaded)?;
        }
        match frame.and_then(|frame| decode_block(block, &frame).ok_or_else(create_error)) {
            Ok(records) => Ok(records),
            // A stalled archive leaves no time for the read of the horizon, whose error must not replace its own.
            Err(_) if block.last.get_sequence() <= self.get_table().read_horizon().await.unwrap_or_default() => {
                Err(StreamError::Trimmed)
            }
            Err(message) => Err(StreamError::Archive(message)),
        }
    }

    /// Returns up to `max_count` records above `position`, from `first_block` and the blocks that follow it.
    async fn read_blocks(
        &self,
        first_block: &StreamBlock,
        position: StreamPosition,
        max_count: usize,
        source: &impl PageSource,
    ) -> StreamResult<Vec<StreamRecord>> {
        let mut records = self.read_block(first_block, source).await?;
        let (mut last, mut size_bytes) = (first_block.last, encode(&records).len());
        records.retain(|record| record.origin.get_position() > position);
        for _ in 1..MAX_PAGE_BLOCK_COUNT {
            if records.len() >= max_count || size_bytes >= MIN_ARCHIVE_PAGE_BYTES {
                break;
            }
            // An error ends the page. The next page starts at that block, and reports the error if it persists.
            let Ok(Some(block)) = self.find_block(last).await else { break };
            let Ok(block_records) = self.read_block(&block, source).await else { break };
            size_bytes += encode(&block_records).len();
            // Blocks overlap if two nodes have moved the same records.
            records.extend(block_records.into_iter().filter(|record| record.origin.get_position() > last));
            last = block.last;
        }
        records.truncate(max_count);
        Ok(records)
    }

    /// Returns up to `max_count` records above `position` and up to `watermarks`. Unless more may follow, it also returns
    /// `watermarks`.
    async fn scan_records<S: PageSource>(
        &self,
        position: StreamPosition,
        watermarks: Watermarks,
        max_count: usize,
        source: &S,
    ) -> Result<(Vec<StreamRecord>, Option<Watermarks>), S::Error> {
        let through = StreamPosition::from_sequence_end(watermarks.delivered);
        if position >= through {
            return Ok((Vec::new(), Some(watermarks)));
        }
        let range = StreamSeries::Shard(self.shard_index).build_range(self.feed.id, position, through);
        let page = source.query_range(range, max_count).await?;
        match self.find_block(position).await? {
            Some(block) => Ok((self.read_blocks(&block, position, max_count, source).await?, None)),
            None => Ok((decode_records(&page), (!page.is_limit_reached).then_some(watermarks))),
        }
    }

    /// Returns whether `position` is at or above the end of the generation.
    fn is_end(&self, position: StreamPosition) -> bool {
        self.feed.get_end_sequence().is_some_and(|end| position >= StreamPosition::from_sequence_end(end))
    }

    /// Returns the watermarks of `wait`, or `outdated` if the shard has nothing above them and `position`, and the table
    /// can take no write.
    async fn wait_for_watermarks(
        &self,
        position: StreamPosition,
        outdated: Watermarks,
        wait: impl Future<Output = Result<Watermarks, GroupError>>,
    ) -> StreamResult<Watermarks> {
        match wait.await {
            Ok(watermarks) => Ok(watermarks),
            Err(GroupError::Expired) => Err(StreamError::Stalled),
            Err(GroupError::DiskFull) => {
                let after = position.max(StreamPosition::from_sequence_end(outdated.delivered));
                let range = StreamSeries::Shard(self.shard_index).build_range(self.feed.id, after, StreamPosition::MAX);
                let has_record = self.get_table().find_entry(range, Direction::Forward).await?.is_some();
                if has_record { Err(StreamError::Stalled) } else { Ok(outdated) }
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the watermarks of the latest sample, which never count as recent.
    async fn read_stored_watermarks(&self) -> StreamResult<Watermarks> {
        let StreamSample { delivered, resolved, .. } = self.get_table().find_latest_sample().await?;
        Ok(Watermarks { delivered, resolved, ..Watermarks::default() })
    }

    /// Like [`Self::scan_records`], with the best watermarks that are needed. It returns no empty page under outdated ones.
    async fn read_records<S: PageSource>(
        &self,
        position: StreamPosition,
        max_count: usize,
        source: &S,
    ) -> Result<(Vec<StreamRecord>, Option<Watermarks>), S::Error> {
        // This spares a reader of the archive the scan of the cluster's records.
        let early_block = async { if source.has_archive() { self.find_block(position).await } else { Ok(None) } };
        let mut fetch = pin!(maybe_done(fetch_watermarks(self.client, self.feed)));
        let timely_fetch = read_until(fetch.as_mut(), source.wait_for_timeout(OPTIONAL_READ_TIMEOUT));
        if let Some(block) = join(timely_fetch, early_block).await.1? {
            return Ok((self.read_blocks(&block, position, max_count, source).await?, None));
        }
        let is_conclusive = |(records, reached): &(Vec<StreamRecord>, Option<Watermarks>)| {
            let has_ended =
                |reached: Watermarks| self.is_end(position.max(StreamPosition::from_sequence_end(reached.delivered)));
            !records.is_empty() || reached.is_none_or(has_ended)
        };
        // The root group can be unavailable, and the latest sample then covers the earlier records.
        let is_answer = |result: &_| matches!(result, Ok(_) | Err(GroupError::TableDropped));
        if !fetch.as_mut().output_mut().is_some_and(|result| is_answer(result)) {
            let late_answer = async {
                fetch.as_mut().await;
                if !fetch.as_mut().output_mut().is_some_and(|result| is_answer(result)) {
                    pending().await
                }
            };
            if let Some(Ok(stored)) = read_until(self.read_stored_watermarks(), late_answer).await {
                let page = self.scan_records(position, stored, max_count, source).await?;
                if is_conclusive(&page) {
                    return Ok(page);
                }
            }
        }
        fetch.as_mut().await;
        let mut watermarks = fetch.take_output().expect("fetch has completed").map_err(StreamError::from)?;
        let page = self.scan_records(position, watermarks, max_count, source).await?;
        if watermarks.is_recent() || is_conclusive(&page) {
            return Ok(page);
        }
        // A new leader has no watermarks until a round completes, whereas the samples are stored.
        let stored = self.read_stored_watermarks().await?;
        if stored.delivered > watermarks.delivered {
            watermarks.advance_to(stored);
            let page = self.scan_records(position, watermarks, max_count, source).await?;
            if is_conclusive(&page) {
                return Ok(page);
            }
        }
        let address = IndexAddress { feed_id: self.feed.id, root_group_id: self.feed.source_group_id };
        let wait = address.wait_for_delivery(self.client, watermarks.delivered);
        let advanced = self.wait_for_watermarks(position, watermarks, wait).await?;
        let page = self.scan_records(position, advanced, max_count, source).await?;
        if advanced == watermarks || is_conclusive(&page) {
            return Ok(page);
        }
        // The first advance after an outage can come from a round that began before it, and is then outdated too.
        let wait = address.wait_for_recent_delivery(self.client);
        self.scan_records(position, self.wait_for_watermarks(position, advanced, wait).await?, max_count, source).await
    }

    /// Returns the position of the shard's last record up to `through`, which can have expired, or 0 if there is none.
    pub async fn find_last_record(
        &self,
        through: StreamPosition,
        source: &impl PageSource,
    ) -> StreamResult<StreamPosition> {
        let mut header = self.get_table().read_header(self.shard_index).await?;
        if header < through {
            // The scan must not step over the deleted records.
            let range = StreamSeries::Shard(self.shard_index).build_range(self.feed.id, header, through);
            let entry = self.get_table().find_entry(range, Direction::Backward).await?;
            // Records are deleted in ascending order, so none above this one is missing.
            if let Some(StreamEntry::Record(record)) = entry {
                return Ok(record.origin.get_position());
            }
            header = self.get_table().read_header(self.shard_index).await?;
        }
        if header <= through {
            return Ok(header);
        }
        let block = self.find_block(through).await?.ok_or(StreamError::Unavailable)?;
        if block.after == through {
            return Ok(through);
        }
        let mut positions =
            self.read_block(&block, source).await?.into_iter().map(|record| record.origin.get_position());
        Ok(positions.rfind(|&position| position <= through).unwrap_or(block.after))
    }

    /// Returns the wall time of the record at `position`, or `None` if it was deleted together with that time.
    async fn read_record_time(&self, position: StreamPosition, source: &impl PageSource) -> StreamResult<Option<u64>> {
        let previous = StreamPosition(position.0 - 1);
        let range = StreamSeries::Shard(self.shard_index).build_range(self.feed.id, previous, position);
        if let Some(StreamEntry::Record(record)) = self.get_table().find_entry(range, Direction::Forward).await? {
            return Ok(Some(record.origin.unix_ms));
        }
        if let (header, Some(unix_ms)) = self.get_table().read_dated_header(self.shard_index).await?
            && header == position
        {
            return Ok(Some(unix_ms));
        }
        let read_archive = async {
            let block = self.find_block(previous).await?.ok_or(StreamError::Unavailable)?;
            self.read_blocks(&block, previous, 1, source).await
        };
        match read_archive.await {
            Err(StreamError::Trimmed) => Ok(None),
            result => Ok(result?.first().map(|record| record.origin.unix_ms)),
        }
    }

    /// Returns a sequence up to which all records are before `time`, if its `age` is right.
    async fn estimate_sequence_before(&self, time: StartTime) -> StreamResult<Timestamp> {
        let Some(age) = time.age else { return Ok(Timestamp::default()) };
        Ok(self.get_table().find_sample_before(age + age / CLOCK_MARGIN_DIVISOR + START_AGE_MARGIN).await?.delivered)
    }

    /// Returns a sequence up to which no record is from `time` or later.
    async fn find_sequence_before(&self, time: StartTime, source: &impl PageSource) -> StreamResult<Timestamp> {
        let (sequence, estimate) = (time.compute_previous_sequence(), self.estimate_sequence_before(time).await?);
        if estimate <= sequence {
            return Ok(sequence);
        }
        // The reader's clocks can be behind the leaders', so the last record that the estimate passes must confirm it.
        let last = self.find_last_record(StreamPosition::from_sequence_end(estimate), source).await?;
        let is_confirmed = last.get_sequence() <= sequence
            || self.read_record_time(last, source).await?.is_some_and(|unix_ms| unix_ms < time.unix_ms);
        Ok(if is_confirmed { estimate } else { sequence })
    }

    /// Fails if the parent of this generation, which has expired, can have had a record from `time` on. Its records reach
    /// up to the barrier, which follows the start of the resharding.
    pub async fn check_parent_records(&self, time: StartTime) -> StreamResult<()> {
        let start = self.feed.start.sequence.ok_or(StreamError::Unavailable)?;
        // No record of the parent is left to confirm the estimate, so the time of the resharding does.
        let resharding_time =
            Duration::from_millis(self.feed.get_stream().map_or(0, |stream| stream.generation_unix_ms));
        let follows_resharding = Duration::from_millis(time.unix_ms) > resharding_time + START_AGE_MARGIN;
        let is_later = time.compute_previous_sequence() >= start
            || (follows_resharding && self.estimate_sequence_before(time).await? >= start);
        if is_later { Ok(()) } else { Err(StreamError::Trimmed) }
    }

    /// Succeeds once every group has passed `end`. Until then, one whose clock is behind can give a new write a record
    /// below it.
    async fn wait_for_end(&self, end: Timestamp) -> StreamResult<()> {
        if self.get_table().find_latest_sample().await?.delivered >= end
            || fetch_watermarks(self.client, self.feed).await?.delivered >= end
        {
            return Ok(());
        }
        let address = IndexAddress { feed_id: self.feed.id, root_group_id: self.feed.source_group_id };
        match address.wait_for_delivery(self.client, Timestamp(end.0.saturating_sub(1))).await {
            Ok(watermarks) if watermarks.delivered >= end => Ok(()),
            Ok(_) | Err(GroupError::Expired | GroupError::DiskFull) => Err(StreamError::Stalled),
            Err(error) => Err(error.into()),
        }
    }

    /// Moves `cursor` past the records before its `min_unix_ms`, which would give empty pages. After an error or
    /// [`MAX_SKIPPED_PAGE_COUNT`] pages, it leaves the rest to [`Self::read_page`].
    pub async fn skip_earlier_records(&self, mut cursor: ShardCursor, source: &impl PageSource) -> ShardCursor {
        let Ok(watermarks) = fetch_watermarks(self.client, self.feed).await else { return cursor };
        let (mut max_count, largest_count) = SKIPPED_PAGE_RECORD_COUNTS;
        for _ in 0..MAX_SKIPPED_PAGE_COUNT {
            let Ok((records, reached)) = self.scan_records(cursor.position, watermarks, max_count, source).await else {
                break;
            };
            let skipped_count = records.iter().take_while(|record| record.origin.unix_ms < cursor.min_unix_ms).count();
            let Some(last_skipped) = records[..skipped_count].last() else { break };
            cursor.position = last_skipped.origin.get_position();
            if skipped_count < records.len() || reached.is_some() {
                break;
            }
            max_count = (4 * max_count).min(largest_count);
        }
        cursor
    }

    /// Returns the cursor for the first page.
    pub async fn open_cursor(&self, start: ShardStart, source: &impl PageSource) -> StreamResult<ShardCursor> {
        let start_position =
            StreamPosition::from_sequence_end(self.feed.start.sequence.ok_or(StreamError::Unavailable)?);
        let mut min_unix_ms = 0;
        let position = match (start, self.feed.get_end_sequence()) {
            (ShardStart::After(position), _) => self.find_block(position).await.map(|_| position)?,
            (ShardStart::Latest, Some(end)) => {
                self.wait_for_end(end).await.map(|()| StreamPosition::from_sequence_end(end))?
            }
            (ShardStart::Latest, None) => {
                let address = IndexAddress { feed_id: self.feed.id, root_group_id: self.feed.source_group_id };
                StreamPosition::from_sequence_end(address.wait_for_writes(self.client).await?.delivered)
            }
            (ShardStart::Oldest, _) => StreamPosition::from_sequence_end(self.get_table().read_horizon().await?),
            (ShardStart::Time(time), _) => {
                min_unix_ms = time.unix_ms;
                let position = StreamPosition::from_sequence_end(self.find_sequence_before(time, source).await?);
                let position = position.max(start_position);
                self.find_block(position).await.map(|_| position)?
            }
        };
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
                let table = self.get_table();
                let read = table.find_sample(StreamSeries::SamplesByDelivery, position);
                let result = read_until(read, source.wait_for_timeout(OPTIONAL_READ_TIMEOUT)).await;
                // Without a sample, the cursor keeps its `resolved`.
                let sample = result.and_then(Result::ok).unwrap_or_default();
                (position, sample.resolved)
            }
        };
        let first_index = records.iter().position(|record| record.origin.unix_ms >= cursor.min_unix_ms);
        records.drain(..first_index.unwrap_or(records.len()));
        let min_unix_ms = if records.is_empty() { cursor.min_unix_ms } else { 0 };
        let has_ended = self.is_end(position);
        let next_cursor = ShardCursor { position, resolved: resolved.max(cursor.resolved), min_unix_ms };
        Ok(ShardPage { records, next_cursor: (!has_ended).then_some(next_cursor) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::objects::ObjectBuilder;
    use coppicedb_model::{Item, Key, TableId};
    use coppicedb_protocol::{
        ChangeOrigin, ClientError, ClientRequest, ClientResponse, ClientResult, FeedBarrier, FeedDefinition,
        FeedSchema, GroupId, StreamEvent,
    };
    use futures_util::FutureExt;
    use std::{collections::BTreeMap, ops::RangeInclusive};

    const FEED_ID: TableId = TableId(7);

    /// Shard 0 of a stream whose records are all in the archive.
    #[derive(Default)]
    struct ArchivedShard {
        items: BTreeMap<Key, Item>,
        objects: BTreeMap<String, Bytes>,
        max_block_bytes: Option<usize>,
    }

    fn create_record(sequence: u64) -> StreamRecord {
        let (sequence, timestamp) = (Timestamp(sequence), Timestamp(sequence));
        let origin =
            ChangeOrigin { group_id: GroupId(1), sequence, timestamp, attempt: None, unix_ms: 0, is_expiry: false };
        // The reader does not interpret the keys or the schema.
        let keys = StreamEntry::Horizon(sequence).to_value().to_item();
        StreamRecord { origin, event: StreamEvent::Insert, keys, old_image: None, new_image: None }
    }

    impl ArchivedShard {
        /// Stores an object with one block, and returns its name.
        fn add_block(&mut self, sequences: RangeInclusive<u64>) -> String {
            let mut builder = ObjectBuilder::new(create_record(sequences.start() - 1).origin.get_position());
            builder.add_block(&Vec::from_iter(sequences.map(create_record)));
            let last = builder.last;
            let (name, content, mut blocks) = builder.finish_object("shard");
            self.objects.insert(name.clone(), content);
            let block_key = StreamSeries::Blocks(0).build_key(FEED_ID, last);
            self.items.insert(block_key, StreamEntry::Block(blocks.remove(0)).to_value().to_item());
            let header_key = StreamSeries::Shard(0).build_key(FEED_ID, StreamPosition(0));
            self.items.insert(header_key, StreamEntry::Header(last).to_value().to_item());
            name
        }

        /// Returns the sequences of the page that follows the sequence `after`.
        fn read_sequences(&self, after: u64, max_count: usize) -> StreamResult<Vec<u64>> {
            let schema = FeedSchema::Index(coppicedb_model::IndexSchema {
                hash_attributes: Vec::new(),
                sort_attributes: Vec::new(),
                projection: coppicedb_model::IndexProjection::All,
            });
            let feed = FeedRecord {
                id: FEED_ID,
                definition: FeedDefinition { table_id: TableId(1), name: String::new(), schema, parent_id: None },
                start: FeedBarrier { feed_version: 1, sequence: Some(Timestamp(0)) },
                end: None,
                unfilled_ranges: Vec::new(),
                retention_seconds: 60,
                source_group_id: GroupId(1),
            };
            let cursor = ShardCursor { position: create_record(after).origin.get_position(), ..Default::default() };
            let reader = ShardReader { client: self, feed: &feed, shard_index: 0 };
            let page = reader.read_page(cursor, max_count, self).now_or_never().unwrap()?;
            assert_eq!(page.next_cursor.unwrap().position, page.records.last().unwrap().origin.get_position());
            Ok(page.records.iter().map(|record| record.origin.sequence.0).collect())
        }
    }

    impl FeedClient for ArchivedShard {
        async fn execute_request(&self, request: ClientRequest) -> ClientResult {
            match request {
                ClientRequest::Read(keys, _) => Ok(ClientResponse::Items([self.items.get(&keys[0]).cloned()].into())),
                ClientRequest::Query(scan, _) => {
                    let items = self.items.range(scan.range.start..scan.range.end).map(|(_, item)| item.clone());
                    Ok(ClientResponse::Page(Page { items: items.take(1).collect(), is_limit_reached: true }))
                }
                _ => Err(ClientError::Unknown("the archive is read without watermarks".into())),
            }
        }
    }

    impl PageSource for ArchivedShard {
        type Error = StreamError;

        async fn query_range(&self, range: KeyRange, _: usize) -> StreamResult<Page> {
            panic!("range={range:?} of the cluster's records was scanned")
        }

        fn has_archive(&self) -> bool {
            true
        }

        async fn read_object(&self, name: &str, _: Range<u64>) -> Result<Bytes, String> {
            self.objects.get(name).cloned().ok_or_else(|| "missing".into())
        }

        async fn wait_for_timeout(&self, _: Duration) {}

        fn admit_block(&self, size_bytes: usize) -> Result<(), String> {
            if self.max_block_bytes.is_some_and(|max_bytes| size_bytes > max_bytes) {
                Err("full".into())
            } else {
                Ok(())
            }
        }
    }

    #[test]
    fn test_block_is_admitted_by_its_decompressed_size() {
        let mut shard = ArchivedShard::default();
        shard.add_block(1..=1_000);
        let size_bytes = encode(&Vec::from_iter((1..=1_000).map(create_record))).len();
        shard.max_block_bytes = Some(size_bytes);
        assert_eq!(shard.read_sequences(0, 1), Ok(vec![1]));
        shard.max_block_bytes = Some(size_bytes - 1);
        assert_eq!(shard.read_sequences(0, 1), Err(StreamError::Overloaded("full".into())));
    }

    #[test]
    fn test_page_joins_small_blocks_up_to_its_limits() {
        let mut shard = ArchivedShard::default();
        for sequences in (1..=20).map(|sequence| sequence..=sequence).chain([19..=23, 24..=1_023, 1_024..=1_025]) {
            shard.add_block(sequences);
        }
        assert_eq!(shard.read_sequences(0, 100), Ok(Vec::from_iter(1..=MAX_PAGE_BLOCK_COUNT as u64)));
        assert_eq!(shard.read_sequences(17, 5), Ok(Vec::from_iter(18..=22)), "overlapping blocks");
        assert_eq!(shard.read_sequences(1_021, 100), Ok(vec![1_022, 1_023]), "a full block ends the page");
        assert_eq!(shard.read_sequences(1_023, 100), Ok(vec![1_024, 1_025]));
    }

    #[test]
    fn test_page_ends_before_an_unreadable_or_expired_block() {
        let mut shard = ArchivedShard::default();
        let names = [1, 2, 3, 4, 5, 7].map(|sequence| shard.add_block(sequence..=sequence));
        shard.objects.remove(&names[2]);
        assert_eq!(shard.read_sequences(0, 100), Ok(vec![1, 2]));
        assert_eq!(shard.read_sequences(2, 100), Err(StreamError::Archive("missing".into())));
        assert_eq!(shard.read_sequences(3, 100), Ok(vec![4, 5]));
        assert_eq!(shard.read_sequences(5, 100), Err(StreamError::Trimmed));
    }
}
