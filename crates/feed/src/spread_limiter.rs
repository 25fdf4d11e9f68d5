//! Limits the deliveries to a new generation of a stream until its shards are spread over the groups.
//!
//! All shards start in one group. An empty range migrates at once, but a group that receives the whole stream is too
//! busy to migrate any (journal/bugs/7780-new-shards-flood-one-group.md). Records wait in their queues instead.

use crate::host::FeedHost;
use crate::tasks::POLL_INTERVAL;
use coppicedb_model::TableId;
use coppicedb_protocol::ClusterMap;
use std::{cell::RefCell, collections::BTreeMap};

/// All queues together deliver this much to a generation that is being spread, so a stream with little traffic never waits.
const MAX_EARLY_BYTES: usize = 16 << 20;
/// A spread needs every group, so the wait for it ends after 15 s.
const MAX_POLL_COUNT: usize = 300;

/// The state that the dispatchers of one node share.
#[derive(Default)]
pub(crate) struct SpreadLimiter {
    /// What the node can still deliver to each generation that is being spread. It is `usize::MAX` after a timeout.
    remaining_bytes: RefCell<BTreeMap<TableId, usize>>,
}

/// An index is excluded, because it is spread again while it serves reads.
fn is_spreading_stream(map: &ClusterMap, feed_id: TableId) -> bool {
    map.tables.get(&feed_id).is_some_and(|table| table.is_spreading())
        && map.feeds.get_feed(feed_id).is_some_and(|feed| feed.get_stream().is_some())
}

impl SpreadLimiter {
    /// Completes once `size_bytes` can be delivered to `feed_id`.
    pub(crate) async fn wait_for_spread(&self, host: &impl FeedHost, feed_id: TableId, size_bytes: usize) {
        for _ in 0..MAX_POLL_COUNT {
            if self.try_reserve_bytes(&host.get_map(), feed_id, size_bytes) {
                return;
            }
            host.sleep_for(POLL_INTERVAL).await;
        }
        self.remaining_bytes.borrow_mut().insert(feed_id, usize::MAX);
    }

    pub(crate) fn remove_finished_feeds(&self, host: &impl FeedHost) {
        self.remaining_bytes.borrow_mut().retain(|&feed_id, _| is_spreading_stream(&host.get_map(), feed_id));
    }

    /// Returns whether `size_bytes` can be delivered to `feed_id` now.
    pub(crate) fn try_reserve_bytes(&self, map: &ClusterMap, feed_id: TableId, size_bytes: usize) -> bool {
        if !is_spreading_stream(map, feed_id) {
            return true;
        }
        let mut bytes_by_feed = self.remaining_bytes.borrow_mut();
        let compute_share = || MAX_EARLY_BYTES / map.iterate_active_data_groups().count().max(1);
        let remaining_bytes = bytes_by_feed.entry(feed_id).or_insert_with(compute_share);
        remaining_bytes.checked_sub(size_bytes).map(|difference| *remaining_bytes = difference).is_some()
    }
}
