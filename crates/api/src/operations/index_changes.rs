//! The wait that follows the creation or the deletion of an index.
//!
//! Invariant: from format version 10 on, UpdateTable succeeds only if no leader can check a later write against the
//! previous indexes. A leader that is cut off from the map must keep serving, so only UpdateTable can fail.

use super::call::Call;
use super::stream_catalog::{TRANSITION_POLL_INTERVAL, TRANSITION_TIMEOUT};
use crate::Backend;
use crate::error::{ApiError, ApiResult, ErrorKind};
use coppicedb_feed::{FeedClient, confirm_table_feeds, fetch_map_version};
use coppicedb_protocol::{
    ClientRequest, ClientResult, ClusterMap, GroupError, IndexRecord, REQUEST_TIMEOUT, TableKind, TableRecord,
};
use tokio::time::Instant;

/// The first format version that has [`coppicedb_protocol::FeedRequest::ConfirmFeeds`].
const CONFIRMATION_FORMAT_VERSION: u32 = 10;

/// Returns whether `map` shows that every group checks writes against the indexes of `table`, and against no others.
fn are_indexes_enforced(map: &ClusterMap, table: &TableRecord) -> bool {
    let indexes = &table.settings.indexes;
    let is_listed = |feed_id| indexes.iter().any(|index| index.feed_id == feed_id);
    let mut feeds = map.feeds.iterate_table_feeds(table.id).filter(|feed| feed.get_stream().is_none());
    // A hidden table does not name its source, and stays in the map until every group has logged its deletion.
    indexes.iter().all(|index| index.feed_id == IndexRecord::NO_FEED || index.feed_id < map.next_table_id)
        && feeds.all(|feed| is_listed(feed.id) && feed.start.sequence.is_some())
        && !map.tables.values().any(|other| other.is_deleting && other.get_kind() == TableKind::Feed)
}

/// A client whose requests share `deadline`.
struct DeadlineClient<'a, B> {
    backend: &'a B,
    deadline: Instant,
}

impl<B: Backend> FeedClient for DeadlineClient<'_, B> {
    fn execute_request(&self, request: ClientRequest) -> impl Future<Output = ClientResult> {
        self.backend.execute_until(request, self.deadline)
    }
}

impl<B: Backend> Call<'_, B> {
    /// Succeeds once the owners of the keys of `table` have its indexes. It waits briefly for all other groups too, so
    /// that the table is usually `ACTIVE`.
    pub async fn wait_for_index_change(&self, table: &TableRecord) -> ApiResult {
        let (backend, started_at) = (&self.server.backend, Instant::now());
        let client = DeadlineClient { backend, deadline: started_at + REQUEST_TIMEOUT };
        let create_error = |error: GroupError| {
            let message = format!(
                "the change of the indexes of table={} is stored, but a group has not confirmed it (error={error:?}); \
                 it applies to all writes once DescribeTable shows the table as ACTIVE",
                table.name
            );
            ApiError::new(ErrorKind::Unknown, message)
        };
        // An earlier map can precede both the creation and the deletion of an index.
        let map_version = fetch_map_version(&client).await.map_err(create_error)?;
        while started_at.elapsed() < TRANSITION_TIMEOUT {
            let map = backend.get_cluster_map();
            if map.version >= map_version && are_indexes_enforced(&map, table) {
                return Ok(());
            }
            tokio::time::sleep(TRANSITION_POLL_INTERVAL).await;
        }
        if backend.is_format_version_active(CONFIRMATION_FORMAT_VERSION) {
            confirm_table_feeds(&client, table.id, map_version).await.map_err(create_error)?;
        }
        Ok(())
    }
}
