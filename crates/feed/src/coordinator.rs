//! Marks all data groups in rounds, publishes the watermarks, and completes the barriers of feeds.
//!
//! The first member of the controller's group does this, and another one takes over when it falls silent. Several
//! coordinators can run at once, because the result of each round holds by itself.

use crate::client::call_group;
use crate::host::{FeedConfig, FeedHost, IDLE_INTERVAL};
use crate::watermarks::{Barrier, BarrierTracker, Marks, Round, WatermarkTracker};
use coppicedb_protocol::{CatalogRequest, ClientRequest, ClusterMap, FeedRequest, FeedResponse, GroupId, Timestamp};
use futures_util::future::join_all;
use std::{cell::Cell, collections::BTreeMap, sync::Arc, time::Duration};

/// Bounds the rate of the coordinator's messages in a large cluster.
const MIN_INTERVAL_PER_GROUP: Duration = Duration::from_micros(500);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_MAP_POLL_COUNT: u32 = 50;

#[derive(Default)]
struct Coordinator {
    /// The sequence of each group's latest mark.
    previous_sequences: BTreeMap<GroupId, Timestamp>,
    tracker: WatermarkTracker,
    barriers: BarrierTracker,
    /// A group of the latest round has reported waiting readers.
    has_readers: bool,
}

pub(crate) async fn run_rounds(host: &impl FeedHost, config: FeedConfig, is_coordinator: &Cell<bool>) {
    let mut coordinator = Coordinator::default();
    loop {
        let mut interval = IDLE_INTERVAL;
        let rank = find_leading_rank(host).await;
        is_coordinator.set(rank.is_some());
        if let Some(rank) = rank {
            coordinator.run_round(host, rank).await;
            let round_interval =
                if coordinator.has_readers { config.fast_round_interval } else { config.round_interval };
            interval = round_interval.max(MIN_INTERVAL_PER_GROUP * host.get_map().groups.len() as u32);
        }
        host.sleep_for(interval).await;
    }
}

/// Returns the node's rank if it must run the next round.
async fn find_leading_rank(host: &impl FeedHost) -> Option<u8> {
    let map = Some(host.get_map()).filter(|map| !map.feeds.is_empty())?;
    let rank = map.groups.get(&GroupId::CONTROLLER)?.members.iter().position(|&id| id == host.get_node_id())? as u8;
    let group_id = map.iterate_active_data_groups().next()?.id;
    let is_leading = rank == 0
        || call_group(host, Some(group_id), FeedRequest::CheckRank { rank }).await
            == Ok(FeedResponse::Outranked(false));
    is_leading.then_some(rank)
}

/// Returns the node's map once it has `version`, or after a timeout.
async fn wait_for_map(host: &impl FeedHost, version: u64) -> Arc<ClusterMap> {
    for _ in (0..MAX_MAP_POLL_COUNT).take_while(|_| host.get_map().version < version) {
        host.sleep_for(MAP_POLL_INTERVAL).await;
    }
    host.get_map()
}

impl Coordinator {
    /// Publishes the watermarks, and returns the marks of the groups that answer.
    async fn mark_groups(&mut self, host: &impl FeedHost, rank: u8) -> Marks {
        let (map, watermarks) = (host.get_map(), self.tracker.collect_watermarks());
        let calls = map.iterate_active_data_groups().map(async |group| {
            let previous_sequence = self.previous_sequences.get(&group.id).copied().unwrap_or_default();
            let request = FeedRequest::Mark { rank, previous_sequence, watermarks: watermarks.clone() };
            match call_group(host, Some(group.id), request).await {
                Ok(FeedResponse::Mark(mark)) => Some((group.id, mark)),
                _ => None,
            }
        });
        let marks: Marks = join_all(calls).await.into_iter().flatten().collect();
        self.previous_sequences.extend(marks.iter().map(|(&group_id, mark)| (group_id, mark.sequence)));
        marks
    }

    async fn run_round(&mut self, host: &impl FeedHost, rank: u8) {
        let earlier_sequences = self.previous_sequences.clone();
        let marks = self.mark_groups(host, rank).await;
        self.has_readers = false;
        let map = wait_for_map(host, marks.values().map(|mark| mark.map_version).max().unwrap_or(0)).await;
        let Some(round) = Round::from_marks(&map, &marks) else { return tracing::debug!(?marks, "round discarded") };
        tracing::trace!(?round);
        self.has_readers = marks.values().any(|mark| mark.has_readers);
        self.tracker.record_round(&map, &round, &earlier_sequences);
        let Some(Barrier { feed_version, start, end }) = self.barriers.record_round(&round) else { return };
        let mut barriers = map.feeds.iterate_feeds().flat_map(|feed| feed.end.into_iter().chain([feed.start]));
        if barriers.any(|barrier| barrier.is_completed_by(feed_version)) {
            let request = CatalogRequest::CompleteFeedBarriers { feed_version, start, end };
            // Later rounds repeat the request until the map shows its result.
            let _ = host.execute_request(ClientRequest::Catalog(request)).await;
        }
    }
}
