//! Typed requests to the cluster. After any error, the caller can repeat them.

use crate::FeedClient;
use coppicedb_protocol::{
    ClientRequest, ClientResponse, FeedRecord, FeedRequest, FeedResponse, GroupError, GroupId, GroupRequest,
    GroupResponse, JobRequest, JobResponse, Watermarks,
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

/// Returns recent watermarks of `feed`. They hold for every read of the feed that starts after this call. They can be
/// below those of an earlier call, and are 0 until the feed's start has passed its barrier.
pub async fn fetch_watermarks(client: &impl FeedClient, feed: &FeedRecord) -> Result<Watermarks, GroupError> {
    match call_group(client, Some(feed.source_group_id), FeedRequest::GetWatermarks { feed_id: feed.id }).await? {
        FeedResponse::Watermarks(watermarks) => Ok(watermarks),
        _ => Err(GroupError::Unknown),
    }
}
