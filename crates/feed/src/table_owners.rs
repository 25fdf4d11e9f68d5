//! Confirms a change of a table's feeds with the groups that own its keys, without the rounds that need every group.

use crate::FeedClient;
use crate::client::{call_group, call_node};
use coppicedb_model::TableId;
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, FeedRequest, FeedResponse, GroupError, GroupId, GroupRequest, GroupResponse,
    JobRequest, JobResponse, RangeMap,
};

/// Returns the version of a map that has every change of the catalog which was acknowledged before this call.
pub async fn fetch_map_version(client: &impl FeedClient) -> Result<u64, GroupError> {
    let request = GroupRequest::Archive(Box::new(ArchiveRequest::Ping));
    match call_node(client, JobRequest::Call { group_id: Some(GroupId::CONTROLLER), request }).await {
        Some(JobResponse::Call(Ok(GroupResponse::Archive(response))))
            if let ArchiveResponse::Done { map_version } = *response =>
        {
            Ok(map_version)
        }
        Some(JobResponse::Call(Err(error))) => Err(error),
        _ => Err(GroupError::Unknown),
    }
}

/// Succeeds once no present or later owner of a key of `table_id` can use the feeds of a map below `map_version`.
/// It needs format version 10.
pub async fn confirm_table_feeds(
    client: &impl FeedClient,
    table_id: TableId,
    map_version: u64,
) -> Result<(), GroupError> {
    let mut open_ranges = RangeMap::default();
    open_ranges.insert(table_id.get_range(), ());
    loop {
        let Some(mut range) = open_ranges.iter().next().map(|(range, ())| range.clone()) else { return Ok(()) };
        // An owner answers for its later ranges too, so the number of calls is about that of the owners.
        range.end = table_id.get_range().end;
        match call_group(client, None, FeedRequest::ConfirmFeeds { range, map_version }).await {
            Ok(FeedResponse::OwnedRanges(ranges)) => ranges.iter().for_each(|range| open_ranges.remove_range(range)),
            Ok(_) => return Err(GroupError::Unknown),
            Err(GroupError::TableDropped) => return Ok(()),
            Err(error) => return Err(error),
        }
    }
}
