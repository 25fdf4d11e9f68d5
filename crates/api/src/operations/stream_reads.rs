//! GetShardIterator and GetRecords.

use super::call::Call;
use super::decoding::{decode_input, require_parameter, require_range};
use super::encoding::{MAX_PAGE_JSON_BYTES, begin_element, begin_member, write_member};
use super::page::{PageBounds, measure_page};
use super::stream_catalog::Generation;
use super::stream_names::{
    IteratorHistory, ShardId, ShardIterator, StreamName, format_sequence_number, get_latest_epoch,
    parse_sequence_number,
};
use crate::Backend;
use crate::connection::{Reservation, UNCOUNTED_BUFFER_BYTES};
use crate::error::{ApiError, ApiResult, ErrorKind};
use bytes::Bytes;
use coppicedb_feed::{PageSource, ShardCursor, ShardPage, ShardReader, ShardStart, StartTime, StreamError};
use coppicedb_model::{Direction, Item, KeyRange, TableId};
use coppicedb_protocol::{
    ChangeOrigin, FeedRecord, Page, REQUEST_TIMEOUT, StreamPosition, StreamRecord, StreamViewType,
};
use futures_util::future::{Either, select};
use serde::Deserialize;
use serde_json::{Value, json};
use std::cell::{Cell, RefCell};
use std::time::{Duration, SystemTime};
use std::{ops::Range, pin::pin};

const MAX_RECORD_COUNT: i64 = 1_000;
/// A `Timestamp` can be this far ahead of the server's clock.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(5);
const END_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The format version from which an iterator has its [`IteratorHistory`].
const ITERATOR_HISTORY_FORMAT_VERSION: u32 = 10;
/// About the members of a record without its keys and images.
const RECORD_OVERHEAD_BYTES: usize = 400;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct GetShardIteratorInput {
    stream_arn: String,
    shard_id: String,
    shard_iterator_type: IteratorType,
    sequence_number: Option<String>,
    timestamp: Option<f64>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum IteratorType {
    TrimHorizon,
    Latest,
    AtSequenceNumber,
    AfterSequenceNumber,
    AtTimestamp,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct GetRecordsInput {
    shard_iterator: String,
    limit: Option<i64>,
}

impl From<StreamError> for ApiError {
    fn from(error: StreamError) -> Self {
        match error {
            StreamError::Trimmed => {
                Self::new(ErrorKind::TrimmedDataAccess, "The data you are trying to access has been trimmed")
            }
            StreamError::Archive(reason) => {
                Self::new(ErrorKind::Unknown, format!("the stream archive cannot be read: {reason}"))
            }
            StreamError::Overloaded(message) => Self::new(ErrorKind::NotSubmitted, message),
            StreamError::Stalled => Self::new(
                ErrorKind::Refused,
                "further records of the stream cannot be read, because a replica group is unavailable or has a full disk",
            ),
            StreamError::Unavailable => {
                Self::new(ErrorKind::Refused, "the stream cannot be read, because a replica group is unavailable")
            }
        }
    }
}

impl GetShardIteratorInput {
    fn check_parameters(&self) -> ApiResult {
        let iterator_type = self.shard_iterator_type;
        let needs_number = matches!(iterator_type, IteratorType::AtSequenceNumber | IteratorType::AfterSequenceNumber);
        if self.sequence_number.is_some() != needs_number {
            let message =
                "SequenceNumber is required for AT_SEQUENCE_NUMBER and AFTER_SEQUENCE_NUMBER, and invalid otherwise";
            return Err(ApiError::from_invalid_input(message));
        }
        if self.timestamp.is_some() != (iterator_type == IteratorType::AtTimestamp) {
            return Err(ApiError::from_invalid_input("Timestamp is required for AT_TIMESTAMP, and invalid otherwise"));
        }
        Ok(())
    }

    fn parse_position(&self, generation: &Generation) -> ApiResult<StreamPosition> {
        let text = require_parameter("SequenceNumber", self.sequence_number.as_ref())?;
        let position = parse_sequence_number(text)?;
        match generation.get_positions() {
            Some((first, last)) if (first..=last.unwrap_or(StreamPosition::MAX)).contains(&position) => Ok(position),
            _ => Err(ApiError::from_invalid_input(format!(
                "SequenceNumber={text} is outside the SequenceNumberRange of ShardId={}",
                self.shard_id
            ))),
        }
    }

    fn parse_unix_ms(&self) -> ApiResult<u64> {
        let seconds = require_parameter("Timestamp", self.timestamp)?;
        if seconds > (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + MAX_CLOCK_LEAD).as_secs_f64() {
            return Err(ApiError::from_invalid_input(format!("Timestamp={seconds} is in the future")));
        }
        Ok((seconds * 1e3) as u64)
    }
}

/// Returns the generation of `shard_id` among those that its stream has now. `has_position` says that the request has an
/// iterator or a sequence number, and so that the shard has existed.
fn select_generation(generations: Vec<Generation>, shard_id: ShardId, has_position: bool) -> ApiResult<Generation> {
    let oldest = generations[0].get_schema();
    // Generations expire in their order, so only a rollback removes a later one.
    if has_position
        && shard_id.generation_unix_ms > oldest.generation_unix_ms
        && !generations.iter().any(|generation| generation.has_shard(ShardId { index: 0, ..shard_id }))
    {
        return Err(create_history_error());
    }
    let has_expired = (oldest.created_unix_ms..oldest.generation_unix_ms).contains(&shard_id.generation_unix_ms);
    generations.into_iter().find(|generation| generation.has_shard(shard_id)).ok_or_else(|| match has_expired {
        true => StreamError::Trimmed.into(),
        false => ApiError::new(
            ErrorKind::ResourceNotFound,
            format!("Requested resource not found: Shard {shard_id} does not exist"),
        ),
    })
}

/// The Kinesis adapter would take `TrimmedDataAccessException` or `ResourceNotFoundException` for a reason to skip ahead.
fn create_history_error() -> ApiError {
    ApiError::from_invalid_input(
        "the ShardIterator or SequenceNumber is from a history of the cluster that a rollback or a recovery has undone; \
         copy the table again",
    )
}

fn measure_record(record: &StreamRecord) -> usize {
    record.old_image.iter().chain(&record.new_image).chain([&record.keys]).map(Item::get_size_bytes).sum()
}

fn write_record(record: &StreamRecord, view_type: StreamViewType, region: &str, output: &mut Vec<u8>) {
    let ChangeOrigin { timestamp, attempt, unix_ms, is_expiry, .. } = record.origin;
    let sequence_number = format_sequence_number(record.origin.get_position());
    let transaction_id =
        attempt.map_or("0".into(), |attempt| format!("{:016x}{:016x}", attempt.time.0, attempt.node_id.0));
    begin_element(output).push(b'{');
    // SDKs drop the members that DynamoDB lacks, so the id carries the commit timestamp and the transaction.
    write_member(output, "eventID", &format!("{:020}-{transaction_id}-{sequence_number}", timestamp.0));
    write_member(output, "eventName", &record.event);
    for (name, value) in [("eventVersion", "1.1"), ("eventSource", "aws:dynamodb"), ("awsRegion", region)] {
        write_member(output, name, value);
    }
    if is_expiry {
        write_member(output, "userIdentity", &json!({ "Type": "Service", "PrincipalId": "dynamodb.amazonaws.com" }));
    }
    begin_member(output, "dynamodb").push(b'{');
    write_member(output, "ApproximateCreationDateTime", &(unix_ms / 1_000));
    record.keys.write_json(begin_member(output, "Keys"));
    for (name, image) in [("NewImage", &record.new_image), ("OldImage", &record.old_image)] {
        image.iter().for_each(|image| image.write_json(begin_member(output, name)));
    }
    write_member(output, "SequenceNumber", &sequence_number);
    write_member(output, "SizeBytes", &measure_record(record));
    write_member(output, "StreamViewType", &view_type);
    output.extend_from_slice(b"}}");
}

impl<B: Backend> PageSource for Call<'_, B> {
    type Error = ApiError;

    async fn query_range(&self, range: KeyRange, limit: usize) -> ApiResult<Page> {
        let bounds = PageBounds { range, direction: Direction::Forward, limit, is_query: true };
        self.read_admitted_page(&bounds).await.map_err(|error| match error.kind {
            ErrorKind::TableDropped => StreamError::Trimmed.into(),
            _ => error,
        })
    }

    fn has_archive(&self) -> bool {
        self.server.backend.get_cluster_map().feeds.archive.is_some()
    }

    async fn read_object(&self, name: &str, range: Range<u64>) -> Result<Bytes, String> {
        let archive = self
            .server
            .backend
            .get_cluster_map()
            .feeds
            .archive
            .clone()
            .ok_or("this node does not know its location yet")?;
        let read = async {
            let size_bytes = (range.end - range.start) as usize;
            let _permit = self.server.acquire_archive_capacity(size_bytes).await;
            let _reservation = self.server.reserve_item(size_bytes).map_err(|error| error.message)?;
            self.server.backend.read_object(&archive.location, name, range).await
        };
        let result = tokio::time::timeout_at(self.get_read_deadline(), read).await;
        result.unwrap_or_else(|_| Err(format!("it has not answered within timeout={REQUEST_TIMEOUT:?}")))
    }

    async fn wait_for_timeout(&self, timeout: Duration) {
        tokio::time::sleep(timeout).await;
    }
}

/// Counts the records that one GetRecords has read, while it waits for its further reads.
struct ChargedSource<'a, 'b, B> {
    call: &'a Call<'b, B>,
    reservation: RefCell<Reservation<'a>>,
    size_bytes: Cell<usize>,
}

impl<'a, 'b, B: Backend> ChargedSource<'a, 'b, B> {
    fn new(call: &'a Call<'b, B>) -> Self {
        Self {
            call,
            reservation: RefCell::new(Reservation::new(&call.server.config.buffered_bytes)),
            size_bytes: Cell::new(0),
        }
    }

    /// The limit is that of responses, so a page that was admitted is rarely read in vain.
    fn add_bytes(&self, size_bytes: usize) -> ApiResult {
        self.size_bytes.update(|total_bytes| total_bytes + size_bytes);
        if size_bytes > UNCOUNTED_BUFFER_BYTES {
            self.call.server.check_buffered_bytes(2)?;
        }
        self.reservation.borrow_mut().grow_to(self.size_bytes.get(), usize::MAX);
        Ok(())
    }
}

impl<B: Backend> PageSource for ChargedSource<'_, '_, B> {
    type Error = ApiError;

    async fn query_range(&self, range: KeyRange, limit: usize) -> ApiResult<Page> {
        let page = self.call.query_range(range, limit).await?;
        self.add_bytes(measure_page(&page)).map(|()| page)
    }

    fn has_archive(&self) -> bool {
        self.call.has_archive()
    }

    async fn read_object(&self, name: &str, range: Range<u64>) -> Result<Bytes, String> {
        self.call.read_object(name, range).await
    }

    async fn wait_for_timeout(&self, timeout: Duration) {
        self.call.wait_for_timeout(timeout).await;
    }

    fn admit_block(&self, size_bytes: usize) -> Result<(), String> {
        self.add_bytes(size_bytes).map_err(|error| error.message)
    }
}

impl<B: Backend> Call<'_, B> {
    fn format_iterator(&self, mut iterator: ShardIterator) -> String {
        if !self.server.backend.is_format_version_active(ITERATOR_HISTORY_FORMAT_VERSION) {
            iterator.history = IteratorHistory::default();
        }
        iterator.to_string()
    }

    /// Returns the `SequenceNumber` of `input`, and whether it belongs to a record and not to a bound of the shard's range.
    /// Any other number would skip records.
    async fn resolve_position(
        &self,
        input: &GetShardIteratorInput,
        generation: &Generation,
        reader: &ShardReader<'_, Self>,
    ) -> ApiResult<(StreamPosition, bool)> {
        let position = input.parse_position(generation)?;
        let is_range_bound =
            generation.get_positions().is_some_and(|(first, last)| position == first || Some(position) == last);
        if is_range_bound || reader.find_last_record(position, self).await? == position {
            return Ok((position, !is_range_bound));
        }
        Err(ApiError::from_invalid_input(format!(
            "ShardId={} has no record with SequenceNumber={}; the number is from another shard, or its change was undone by a \
             rollback or a recovery of the cluster",
            input.shard_id,
            format_sequence_number(position)
        )))
    }

    /// Returns the time since `unix_ms` by the later of the node's and the client's clock, if the request has a date.
    fn measure_age(&self, unix_ms: u64) -> Option<Duration> {
        let client_time = Duration::from_secs(self.request.unix_seconds?.try_into().ok()?);
        let time = SystemTime::UNIX_EPOCH.elapsed().ok()?.max(client_time);
        Some(time.saturating_sub(Duration::from_millis(unix_ms)))
    }

    /// Returns the record of `feed_id` once this node's map has its end sequence.
    async fn wait_for_end(&self, feed_id: TableId) -> FeedRecord {
        loop {
            tokio::time::sleep(END_POLL_INTERVAL).await;
            let map = self.server.backend.get_cluster_map();
            if let Some(feed) = map.feeds.get_feed(feed_id).filter(|feed| feed.get_end_sequence().is_some()) {
                return FeedRecord::clone(feed);
            }
        }
    }

    pub async fn get_shard_iterator(&self) -> ApiResult<Value> {
        let input: GetShardIteratorInput = decode_input(self.request.body)?;
        let stream = StreamName::parse_arn("StreamArn", &input.stream_arn)?;
        let shard_id = ShardId::parse_id("ShardId", &input.shard_id)?;
        input.check_parameters()?;
        let generations = self.fetch_stream(&stream).await?;
        let oldest = Generation(generations[0].0.clone());
        let generation = select_generation(generations, shard_id, input.sequence_number.is_some())?;
        let reader = ShardReader { client: self, feed: &generation.0, shard_index: shard_id.index as u16 };
        let mut history =
            IteratorHistory { epoch: get_latest_epoch(&self.server.backend.get_cluster_map()), last_record: None };
        let start = match input.shard_iterator_type {
            IteratorType::TrimHorizon => ShardStart::Oldest,
            IteratorType::Latest => ShardStart::Latest,
            IteratorType::AtSequenceNumber => {
                let (position, _) = self.resolve_position(&input, &generation, &reader).await?;
                ShardStart::After(StreamPosition(position.0 - 1))
            }
            IteratorType::AfterSequenceNumber => {
                let (position, is_record) = self.resolve_position(&input, &generation, &reader).await?;
                history.last_record = is_record.then_some(position);
                ShardStart::After(position)
            }
            IteratorType::AtTimestamp => {
                let unix_ms = input.parse_unix_ms()?;
                let time = StartTime { unix_ms, age: self.measure_age(unix_ms) };
                if oldest.get_schema().parent_unix_ms.is_some() {
                    let oldest_reader = ShardReader { client: self, feed: &oldest.0, shard_index: 0 };
                    oldest_reader.check_parent_records(time).await?;
                }
                ShardStart::Time(time)
            }
        };
        let cursor = match start {
            ShardStart::Latest if generation.0.get_end_sequence().is_none() => {
                // An ended shard makes no later write visible, so `open_cursor` would wait until its deadline.
                match select(pin!(reader.open_cursor(start, self)), pin!(self.wait_for_end(generation.0.id))).await {
                    Either::Left((cursor, _)) => {
                        let cursor = cursor?;
                        history.last_record = Some(reader.find_last_record(cursor.position, self).await?);
                        cursor
                    }
                    Either::Right((feed, _)) => ShardReader { feed: &feed, ..reader }.open_cursor(start, self).await?,
                }
            }
            ShardStart::Time(_) => reader.skip_earlier_records(reader.open_cursor(start, self).await?, self).await,
            _ => reader.open_cursor(start, self).await?,
        };
        Ok(json!({ "ShardIterator": self.format_iterator(ShardIterator { stream, shard_id, cursor, history }) }))
    }

    /// Asks the catalog only if the node's map lacks the shard, so that reading needs no controller.
    async fn find_generation(&self, stream: &StreamName, shard_id: ShardId) -> ApiResult<Generation> {
        self.require_table(&stream.table_name)?;
        let map = self.server.backend.get_cluster_map();
        let feeds = map.feeds.iterate_feeds();
        let feeds = feeds.filter(|feed| feed.get_stream().is_some_and(|schema| schema.table_name == stream.table_name));
        let is_match = |generation: &Generation| {
            generation.has_shard(shard_id) && StreamName::from_schema(generation.get_schema()) == *stream
        };
        match feeds.cloned().map(Generation).find(is_match) {
            Some(generation) => Ok(generation),
            None => select_generation(self.fetch_stream(stream).await?, shard_id, true),
        }
    }

    pub async fn get_records(&self, output: &mut Vec<u8>) -> ApiResult {
        let input: GetRecordsInput = decode_input(self.request.body)?;
        let limit = require_range("Limit", input.limit.unwrap_or(MAX_RECORD_COUNT), 1..=MAX_RECORD_COUNT)? as usize;
        let iterator = ShardIterator::parse_iterator(&input.shard_iterator)?;
        let (map, mut history) = (self.server.backend.get_cluster_map(), iterator.history);
        if history.epoch.version <= map.version && map.epochs.contradicts_position(history.epoch) {
            return Err(create_history_error());
        }
        let generation = self.find_generation(&iterator.stream, iterator.shard_id).await?;
        let reader = ShardReader { client: self, feed: &generation.0, shard_index: iterator.shard_id.index as u16 };
        let source = ChargedSource::new(self);
        let ShardPage { records, mut next_cursor } = reader.read_page(iterator.cursor, limit, &source).await?;
        // Every rollback starts an epoch. The map can still descend from the iterator's, such as after snapshots of running
        // nodes, or can have forgotten it.
        if history.epoch != get_latest_epoch(&map) {
            if let Some(last_record) = history.last_record
                && reader.find_last_record(iterator.cursor.position, self).await? != last_record
            {
                return Err(create_history_error());
            }
            // Until `delivered` has passed the cursor, another history can add records below it.
            // A map below the iterator's epoch either lags or has been rolled back, which only a later map can tell.
            let has_advanced = next_cursor.is_some_and(|cursor| cursor.position > iterator.cursor.position);
            if has_advanced && history.epoch.version <= map.version {
                history.epoch = get_latest_epoch(&map);
            }
        }
        drop(source);
        self.server
            .admit_response(records.iter().map(|record| measure_record(record) + RECORD_OVERHEAD_BYTES).sum())
            .await?;
        let (output_start, region) = (output.len(), self.get_region());
        begin_member(output, "Records").push(b'[');
        for record in &records {
            write_record(record, generation.get_schema().view_type, region, output);
            history.last_record = Some(record.origin.get_position());
            if output.len() - output_start >= MAX_PAGE_JSON_BYTES {
                next_cursor =
                    Some(ShardCursor { position: record.origin.get_position(), min_unix_ms: 0, ..iterator.cursor });
                break;
            }
        }
        output.push(b']');
        if let Some(cursor) = next_cursor {
            write_member(
                output,
                "NextShardIterator",
                &self.format_iterator(ShardIterator { cursor, history, ..iterator }),
            );
        }
        Ok(())
    }
}
