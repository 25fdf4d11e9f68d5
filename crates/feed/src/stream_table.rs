//! Typed requests to the hidden table of one generation of a stream. After any error, the caller can repeat them.

use crate::FeedClient;
use crate::client::call_group;
use coppicedb_model::{Direction, KeyRange, TableId};
use coppicedb_protocol::{
    ChangeOrigin, ClientError, ClientRequest, ClientResponse, ClientResult, FeedRequest, FeedResponse, GroupError,
    Page, ScanRequest, StreamEntry, StreamPosition, StreamRecord, StreamSample, StreamSeries, Timestamp,
};
use std::time::Duration;

/// One call of GetRecords can return a whole block.
const MAX_BLOCK_RECORD_COUNT: u32 = 1_000;
/// From this format version on, nodes know [`StreamEntry::DatedHeader`].
const DATED_HEADER_FORMAT_VERSION: u32 = 10;

/// Why a request to a stream has failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamError {
    /// A record that the reader has not passed has expired, or its whole generation was deleted.
    Trimmed,
    /// A replica group did not answer. A retry can succeed.
    Unavailable,
    /// The watermarks do not advance, so the reader cannot tell whether the shard has further records. A retry can succeed.
    Stalled,
    /// The stream archive has not returned a block, for this reason.
    Archive(String),
    /// The reader's node has no memory for a block, as this message says. A retry can succeed.
    Overloaded(String),
}

impl From<GroupError> for StreamError {
    fn from(error: GroupError) -> Self {
        if error == GroupError::TableDropped { Self::Trimmed } else { Self::Unavailable }
    }
}

pub(crate) type StreamResult<T> = Result<T, StreamError>;

/// The position of a series that has its header or its horizon.
pub(crate) const SERIES_START: StreamPosition = StreamPosition(0);

pub(crate) fn decode_records(page: &Page) -> Vec<StreamRecord> {
    let records = page.items.iter().filter_map(|item| match StreamEntry::from_item(item) {
        StreamEntry::Record(record) => Some(record),
        _ => None,
    });
    records.collect()
}

fn extract_entry(result: ClientResult) -> StreamResult<Option<StreamEntry>> {
    let item = match result {
        Ok(ClientResponse::Page(mut page)) => page.items.pop(),
        Ok(ClientResponse::Items(mut items)) => items.pop().flatten(),
        Err(ClientError::TableDropped) => return Err(StreamError::Trimmed),
        _ => return Err(StreamError::Unavailable),
    };
    Ok(item.as_ref().map(StreamEntry::from_item))
}

pub(crate) struct StreamTable<'a, C> {
    pub client: &'a C,
    pub feed_id: TableId,
}

impl<C: FeedClient> StreamTable<'_, C> {
    async fn read_first_entry(&self, series: StreamSeries) -> StreamResult<Option<StreamEntry>> {
        let request = ClientRequest::Read([series.build_key(self.feed_id, SERIES_START)].into(), 1);
        extract_entry(self.client.execute_request(request).await)
    }

    /// Returns the position of the last record of a shard that may have been deleted, or 0.
    pub async fn read_header(&self, shard_index: u16) -> StreamResult<StreamPosition> {
        Ok(self.read_dated_header(shard_index).await?.0)
    }

    /// Like [`Self::read_header`], with the wall time of that record if the header has it.
    pub async fn read_dated_header(&self, shard_index: u16) -> StreamResult<(StreamPosition, Option<u64>)> {
        match self.read_first_entry(StreamSeries::Shard(shard_index)).await? {
            Some(StreamEntry::Header(position)) => Ok((position, None)),
            Some(StreamEntry::DatedHeader { position, unix_ms }) => Ok((position, Some(unix_ms))),
            _ => Ok((SERIES_START, None)),
        }
    }

    /// Returns the sequence up to which the records have expired.
    pub async fn read_horizon(&self) -> StreamResult<Timestamp> {
        match self.read_first_entry(StreamSeries::SamplesByAge).await? {
            Some(StreamEntry::Horizon(sequence)) => Ok(sequence),
            _ => Ok(Timestamp::default()),
        }
    }

    /// Returns the first entry of `range` in `direction`.
    pub async fn find_entry(&self, range: KeyRange, direction: Direction) -> StreamResult<Option<StreamEntry>> {
        if range.is_empty() {
            return Ok(None);
        }
        let scan = ScanRequest { range, direction, max_item_count: 1, max_size_bytes: 1 };
        extract_entry(self.client.execute_request(ClientRequest::Query(scan, 1)).await)
    }

    /// Returns about `size_bytes` of the first records of `range`, and whether more may follow.
    pub async fn read_records(&self, range: KeyRange, size_bytes: usize) -> StreamResult<(Vec<StreamRecord>, bool)> {
        if range.is_empty() {
            return Ok((Vec::new(), false));
        }
        let scan = ScanRequest {
            range,
            direction: Direction::Forward,
            max_item_count: MAX_BLOCK_RECORD_COUNT,
            max_size_bytes: size_bytes as u32,
        };
        match self.client.execute_request(ClientRequest::Query(scan, 1)).await {
            Ok(ClientResponse::Page(page)) => Ok((decode_records(&page), page.is_limit_reached)),
            _ => Err(StreamError::Unavailable),
        }
    }

    pub async fn find_latest_sample(&self) -> StreamResult<StreamSample> {
        self.find_sample(StreamSeries::SamplesByAge, StreamPosition::MAX).await
    }

    /// Returns the last sample that is at least `age` old, or a sample of zeros.
    pub async fn find_sample_before(&self, age: Duration) -> StreamResult<StreamSample> {
        self.find_sample_at(Duration::from_millis(self.find_latest_sample().await?.age_ms).saturating_sub(age)).await
    }

    /// Returns the last sample whose `delivered` held at `age`, or a sample of zeros.
    pub async fn find_sample_at(&self, age: Duration) -> StreamResult<StreamSample> {
        self.find_sample(StreamSeries::SamplesByAge, StreamPosition(age.as_millis())).await
    }

    /// Returns the last sample of `series` up to `through`, or a sample of zeros.
    pub async fn find_sample(&self, series: StreamSeries, through: StreamPosition) -> StreamResult<StreamSample> {
        match self.find_entry(series.build_range(self.feed_id, SERIES_START, through), Direction::Backward).await? {
            Some(StreamEntry::Sample(sample)) => Ok(sample),
            _ => Ok(StreamSample::default()),
        }
    }

    pub async fn store_entry(
        &self,
        series: StreamSeries,
        position: StreamPosition,
        entry: StreamEntry,
    ) -> StreamResult<()> {
        let request = FeedRequest::Store { key: series.build_key(self.feed_id, position), value: entry.to_value() };
        Ok(call_group(self.client, None, request).await.map(drop)?)
    }

    /// Deletes the records of a shard above `after` and up to `last`, which is the last record with its sequence.
    pub async fn delete_records(
        &self,
        shard_index: u16,
        after: StreamPosition,
        last: ChangeOrigin,
    ) -> StreamResult<()> {
        let (series, position) = (StreamSeries::Shard(shard_index), last.get_position());
        let header = if self.client.is_format_version_active(DATED_HEADER_FORMAT_VERSION) {
            StreamEntry::DatedHeader { position, unix_ms: last.unix_ms }
        } else {
            StreamEntry::Header(position)
        };
        self.store_entry(series, SERIES_START, header).await?;
        self.delete_range(series.build_range(self.feed_id, after, position)).await
    }

    /// Deletes the keys of `range` in ascending order.
    pub async fn delete_range(&self, mut range: KeyRange) -> StreamResult<()> {
        while !range.is_empty() {
            match call_group(self.client, None, FeedRequest::Trim { range: range.clone() }).await? {
                FeedResponse::Trimmed { next_key } => range.start = next_key,
                _ => return Err(StreamError::Unavailable),
            }
        }
        Ok(())
    }
}
