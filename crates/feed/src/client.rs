//! Typed requests to the cluster. After any error, the caller can repeat them.

use crate::FeedHost;
use coppicedb_model::{Key, KeyRange, TableId};
use coppicedb_protocol::{
    ClientRequest, ClientResponse, FeedRequest, FeedResponse, GroupError, GroupId, GroupRequest, GroupResponse,
    JobRequest, JobResponse, Timestamp, Watermarks,
};

pub(crate) async fn call_node(host: &impl FeedHost, request: JobRequest) -> Option<JobResponse> {
    match host.execute_request(ClientRequest::Job(Box::new(request))).await {
        Ok(ClientResponse::Job(response)) => Some(response),
        _ => None,
    }
}

/// Sends `request` to `group_id`, or else to the owner of its key.
pub(crate) async fn call_group(
    host: &impl FeedHost,
    group_id: Option<GroupId>,
    request: FeedRequest,
) -> Result<FeedResponse, GroupError> {
    match call_node(host, JobRequest::Call { group_id, request: GroupRequest::Feed(Box::new(request)) }).await {
        Some(JobResponse::Call(Ok(GroupResponse::Feed(response)))) => Ok(*response),
        Some(JobResponse::Call(Err(error))) => {
            tracing::debug!(?group_id, ?error, "a feed request failed");
            Err(error)
        }
        _ => Err(GroupError::Unknown),
    }
}

/// Returns recent watermarks of `feed_id`. They hold for every read of the feed that starts after this call. They can be
/// below those of an earlier call, and are 0 until the feed's start has passed its barrier.
pub async fn fetch_watermarks(host: &impl FeedHost, feed_id: TableId) -> Result<Watermarks, GroupError> {
    let map = host.get_map();
    if map.is_table_dropped(feed_id) {
        return Err(GroupError::TableDropped);
    }
    let group_id = map.tables.get(&feed_id).ok_or(GroupError::NotReady)?.root_group_id;
    match call_group(host, Some(group_id), FeedRequest::GetWatermarks { feed_id }).await? {
        FeedResponse::Watermarks(watermarks) => Ok(watermarks),
        _ => Err(GroupError::Unknown),
    }
}

/// Queues the entries of the index `feed_id` for the first items of `range`, which is a nonempty range of its source
/// table. Returns the start of the rest of `range`, and the value of `delivered` at which the index has those entries.
pub async fn backfill_page(
    host: &impl FeedHost,
    feed_id: TableId,
    range: KeyRange,
) -> Result<(Key, Timestamp), GroupError> {
    match call_group(host, None, FeedRequest::Backfill { feed_id, range }).await? {
        FeedResponse::Backfilled { next_key, sequence } => Ok((next_key, sequence)),
        _ => Err(GroupError::Unknown),
    }
}
