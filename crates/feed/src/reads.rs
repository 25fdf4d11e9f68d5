//! The waits and the checks that make a read of an index consistent. After any error, the caller can repeat them.

use crate::FeedClient;
use crate::client::call_group;
use coppicedb_model::{KeyRange, TableId};
use coppicedb_protocol::{FeedRequest, FeedResponse, GroupError, GroupId, Timestamp, Watermarks};

/// Each poll takes up to 250 ms.
const MAX_POLL_COUNT: u64 = 20;
/// These polls leave a part of the request's timeout to the read that follows.
const MAX_DELIVERY_POLL_COUNT: u64 = 12;

/// Where the progress of an index is awaited.
#[derive(Clone, Copy, Debug)]
pub struct IndexAddress {
    /// The hidden table of the index.
    pub feed_id: TableId,
    /// The root group of the indexed table.
    pub root_group_id: GroupId,
}

impl IndexAddress {
    /// Waits for about 5 s until the index has every write that was acknowledged or read before the call. The result
    /// holds for every read of the index that starts afterwards.
    pub async fn wait_for_writes(self, client: &impl FeedClient) -> Result<Watermarks, GroupError> {
        self.poll_visibility(client, MAX_POLL_COUNT, Timestamp(u64::MAX)).await
    }

    /// Like [`Self::wait_for_writes`], for as long as the root group answers.
    pub async fn wait_for_backlog(self, client: &impl FeedClient) -> Result<Watermarks, GroupError> {
        self.poll_visibility(client, u64::MAX, Timestamp(u64::MAX)).await
    }

    /// Like [`Self::wait_for_writes`], for about 3 s, and only until `delivered` exceeds `sequence`.
    pub(crate) async fn wait_for_delivery(
        self,
        client: &impl FeedClient,
        sequence: Timestamp,
    ) -> Result<Watermarks, GroupError> {
        self.poll_visibility(client, MAX_DELIVERY_POLL_COUNT, sequence).await
    }

    /// Also returns once `delivered` exceeds `max_delivered`.
    async fn poll_visibility(
        self,
        client: &impl FeedClient,
        max_poll_count: u64,
        max_delivered: Timestamp,
    ) -> Result<Watermarks, GroupError> {
        let mut ticket = None;
        for _ in 0..max_poll_count {
            let request = FeedRequest::AwaitVisibility { feed_id: self.feed_id, ticket };
            match call_group(client, Some(self.root_group_id), request).await? {
                FeedResponse::Visibility { ticket, watermarks }
                    if watermarks.visible >= ticket || watermarks.delivered > max_delivered =>
                {
                    return Ok(watermarks);
                }
                FeedResponse::Visibility { ticket: issued_ticket, .. } => ticket = Some(issued_ticket),
                _ => return Err(GroupError::Unknown),
            }
        }
        Err(GroupError::Expired)
    }

    /// Like [`Self::wait_for_writes`], for the writes to `item_range`. It usually needs only the owners of that range.
    pub async fn wait_for_range(self, client: &impl FeedClient, mut item_range: KeyRange) -> Result<(), GroupError> {
        while !item_range.is_empty() {
            let request = FeedRequest::AwaitDelivery { feed_id: self.feed_id, range: item_range.clone() };
            match call_group(client, None, request).await? {
                FeedResponse::Delivery(Some(next_key)) => item_range.start = next_key,
                _ => return self.wait_for_writes(client).await.map(drop),
            }
        }
        Ok(())
    }
}

/// Returns a version that no key in `range` of a feed had exceeded before the call, purged keys included. It grows with
/// every change in `range`.
///
/// If it is at most a `resolved` watermark, then a scan of `range` between that watermark and this call has read the state
/// at that commit timestamp.
pub async fn fetch_highest_version(client: &impl FeedClient, mut range: KeyRange) -> Result<Timestamp, GroupError> {
    let mut highest_version = Timestamp::default();
    while !range.is_empty() {
        let request = FeedRequest::FindHighestVersion { range: range.clone() };
        let FeedResponse::HighestVersion { next_key, version } = call_group(client, None, request).await? else {
            return Err(GroupError::Unknown);
        };
        (range.start, highest_version) = (next_key, highest_version.max(version));
    }
    Ok(highest_version)
}
