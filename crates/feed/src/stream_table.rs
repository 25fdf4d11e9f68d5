//! Typed requests to the hidden table of one generation of a stream. After any error, the caller can repeat them.

use crate::FeedClient;
use crate::client::call_group;
use coppicedb_model::{Direction, KeyRange, TableId};
use coppicedb_protocol::{
    ClientError, ClientRequest, ClientResponse, ClientResult, FeedRequest, FeedResponse, GroupError, ScanRequest,
    StreamEntry, StreamPosition, StreamSample, StreamSeries, Timestamp,
};

/// Why a request to a stream has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamError {
    /// A record that the reader has not passed has expired, or its whole generation was deleted.
    Trimmed,
    /// A replica group did not answer. A retry can succeed.
    Unavailable,
}

impl From<GroupError> for StreamError {
    fn from(error: GroupError) -> Self {
        if error == GroupError::TableDropped { Self::Trimmed } else { Self::Unavailable }
    }
}

pub(crate) type StreamResult<T> = Result<T, StreamError>;

/// The position of a series that has its header or its horizon.
pub(crate) const SERIES_START: StreamPosition = StreamPosition(0);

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
        match self.read_first_entry(StreamSeries::Shard(shard_index)).await? {
            Some(StreamEntry::Header(position)) => Ok(position),
            _ => Ok(SERIES_START),
        }
    }

    /// Returns the sequence up to which the records have expired.
    pub async fn read_horizon(&self) -> StreamResult<Timestamp> {
        match self.read_first_entry(StreamSeries::SamplesByAge).await? {
            Some(StreamEntry::Horizon(sequence)) => Ok(sequence),
            _ => Ok(Timestamp::default()),
        }
    }

    pub async fn find_last_entry(&self, range: KeyRange) -> StreamResult<Option<StreamEntry>> {
        if range.is_empty() {
            return Ok(None);
        }
        let scan = ScanRequest { range, direction: Direction::Backward, max_item_count: 1, max_size_bytes: 1 };
        extract_entry(self.client.execute_request(ClientRequest::Query(scan, 1)).await)
    }

    /// Returns the last sample of `series` up to `through`, or a sample of zeros.
    pub async fn find_sample(&self, series: StreamSeries, through: StreamPosition) -> StreamResult<StreamSample> {
        match self.find_last_entry(series.build_range(self.feed_id, SERIES_START, through)).await? {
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
