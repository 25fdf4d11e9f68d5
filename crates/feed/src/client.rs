//! Typed requests to the cluster. After any error, the caller can repeat them.

use crate::{FeedClient, FeedHost};
use coppicedb_model::TableId;
use coppicedb_protocol::{
    ClientRequest, ClientResponse, FeedRequest, FeedResponse, GroupError, GroupId, GroupRequest, GroupResponse,
    JobRequest, JobResponse, Watermarks,
};

pub(crate) async fn call_node(host: &impl FeedClient, request: JobRequest) -> Option<JobResponse> {
    match host.execute_request(ClientRequest::Job(Box::new(request))).await {
        Ok(ClientResponse::Job(response)) => Some(response),
        _ => None,
    }
}

/// Sends `request` to `group_id`, or else to the owner of its key.
pub(crate) async fn call_group(
    host: &impl FeedClient,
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
