//! The waits and the checks that make a read of an index consistent. After any error, the caller can repeat them.

use crate::FeedClient;
use crate::client::call_group;
use crate::host::OWNERSHIP_FORMAT_VERSION;
use coppicedb_model::{Key, KeyRange, TableId};
use coppicedb_protocol::{FeedRequest, FeedResponse, GroupError, GroupId, Timestamp, Watermarks};
use futures_util::future::try_join_all;
use std::collections::BTreeSet;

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

    /// Like [`Self::wait_for_delivery`], until `delivered` is recent by the root group's clock at the first poll.
    pub(crate) async fn wait_for_recent_delivery(self, client: &impl FeedClient) -> Result<Watermarks, GroupError> {
        let mut ticket = None;
        for _ in 0..MAX_DELIVERY_POLL_COUNT {
            if let Some(watermarks) = self.poll_once(client, &mut ticket, Timestamp::default()).await?
                && ticket.is_some_and(|ticket| !watermarks.is_outdated_at(ticket))
            {
                return Ok(watermarks);
            }
        }
        Err(GroupError::Expired)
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
            if let Some(watermarks) = self.poll_once(client, &mut ticket, max_delivered).await? {
                return Ok(watermarks);
            }
        }
        Err(GroupError::Expired)
    }

    /// Returns `None` after a timeout. The first poll sets `ticket`.
    async fn poll_once(
        self,
        client: &impl FeedClient,
        ticket: &mut Option<Timestamp>,
        max_delivered: Timestamp,
    ) -> Result<Option<Watermarks>, GroupError> {
        let request = FeedRequest::AwaitVisibility { feed_id: self.feed_id, ticket: *ticket };
        let response = call_group(client, Some(self.root_group_id), request).await?;
        let FeedResponse::Visibility { ticket: issued_ticket, watermarks } = response else {
            return Err(GroupError::Unknown);
        };
        let ticket = *ticket.insert(issued_ticket);
        Ok((watermarks.visible >= ticket || watermarks.delivered > max_delivered).then_some(watermarks))
    }

    /// Like [`Self::wait_for_writes`], for the writes to `item_range`. It usually needs only the owners of that range.
    pub async fn wait_for_range(self, client: &impl FeedClient, mut item_range: KeyRange) -> Result<(), GroupError> {
        let (mut ticket, mut poll_count) = (None, 0);
        while !item_range.is_empty() {
            // Both waits alternate, because the watermarks stand still while any owner of the table is unavailable.
            match self.confirm_first_keys(client, &item_range).await? {
                Some(next_key) => item_range.start = next_key,
                None if poll_count == MAX_POLL_COUNT => return Err(GroupError::Expired),
                None if self.poll_once(client, &mut ticket, Timestamp(u64::MAX)).await?.is_some() => break,
                None => poll_count += 1,
            }
        }
        Ok(())
    }

    /// Returns a key below which the index has the earlier writes to `item_range`, or `None` after a timeout.
    async fn confirm_first_keys(
        self,
        client: &impl FeedClient,
        item_range: &KeyRange,
    ) -> Result<Option<Key>, GroupError> {
        let (feed_id, mut range) = (self.feed_id, item_range.clone());
        if !client.is_format_version_active(OWNERSHIP_FORMAT_VERSION) {
            let response = call_group(client, None, FeedRequest::AwaitDelivery { feed_id, range }).await?;
            return Ok(if let FeedResponse::Delivery(next_key) = response { next_key } else { None });
        }
        // The owner is first. An earlier owner then names its own earlier owners.
        let (mut group_ids, mut named_ids) = (vec![None], BTreeSet::new());
        while !group_ids.is_empty() {
            let calls = group_ids.drain(..).map(|group_id| {
                let is_earlier_owner = group_id.is_some();
                call_group(
                    client,
                    group_id,
                    FeedRequest::TraceDelivery { feed_id, range: range.clone(), is_earlier_owner },
                )
            });
            for response in try_join_all(calls).await? {
                let FeedResponse::TracedDelivery { next_key, earlier_owner_ids } = response else { return Ok(None) };
                range.end = next_key;
                group_ids.extend(earlier_owner_ids.into_iter().filter(|&id| named_ids.insert(id)).map(Some));
            }
        }
        Ok(Some(range.end))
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
