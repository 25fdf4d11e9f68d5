//! Marks all data groups in rounds, publishes the watermarks, and completes the barriers of feeds.
//!
//! The first member of the controller's group does this, and another one takes over when it falls silent. Several
//! coordinators can run at once, because the result of each round holds by itself.
//!
//! Readers get their tickets and watermarks from the root group of their table. Those groups are also marked right before
//! and right after a round, which spares a reader one interval each time.

use crate::client::call_group;
use crate::host::{FeedConfig, FeedHost, IDLE_INTERVAL};
use crate::watermarks::{Barrier, BarrierTracker, Marks, Round, WatermarkTracker};
use coppicedb_protocol::{CatalogRequest, ClientRequest, ClusterMap, FeedRequest, FeedResponse, GroupId, Timestamp};
use futures_util::future::{join, join_all};
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::Cell, sync::Arc, time::Duration};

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
    /// The groups that have reported waiting readers in the latest round.
    awaited_group_ids: BTreeSet<GroupId>,
}

pub(crate) async fn run_rounds(host: &impl FeedHost, config: FeedConfig, is_coordinator: &Cell<bool>) {
    let mut coordinator = Coordinator::default();
    loop {
        let rank = find_leading_rank(host).await;
        is_coordinator.set(rank.is_some());
        let Some(rank) = rank else {
            host.sleep_for(IDLE_INTERVAL).await;
            continue;
        };
        coordinator.run_round(host, rank).await;
        let has_readers = !coordinator.awaited_group_ids.is_empty();
        let round_interval = if has_readers { config.fast_round_interval } else { config.round_interval };
        let interval = round_interval.max(MIN_INTERVAL_PER_GROUP * host.get_map().groups.len() as u32);
        join(coordinator.publish_watermarks(host, rank), host.sleep_for(interval)).await;
        // After a short interval, the marks of the publication are recent enough to serve as tickets.
        if interval > 2 * config.fast_round_interval {
            coordinator.mark_groups(host, rank, coordinator.awaited_group_ids.clone()).await;
        }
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
    /// Sends the watermarks to `group_ids`, and returns the marks of those that answer.
    async fn mark_groups(&mut self, host: &impl FeedHost, rank: u8, group_ids: BTreeSet<GroupId>) -> Marks {
        let watermarks = self.tracker.collect_watermarks();
        let calls = group_ids.into_iter().map(async |group_id| {
            let previous_sequence = self.previous_sequences.get(&group_id).copied().unwrap_or_default();
            let request = FeedRequest::Mark { rank, previous_sequence, watermarks: watermarks.clone() };
            match call_group(host, Some(group_id), request).await {
                Ok(FeedResponse::Mark(mark)) => Some((group_id, mark)),
                _ => None,
            }
        });
        let marks: Marks = join_all(calls).await.into_iter().flatten().collect();
        self.previous_sequences.extend(marks.iter().map(|(&group_id, mark)| (group_id, mark.sequence)));
        marks
    }

    /// Sends the result of the latest round to the groups at which reads wait, and to those that consumers of streams poll.
    async fn publish_watermarks(&mut self, host: &impl FeedHost, rank: u8) {
        let map = host.get_map();
        let streams = map.feeds.iterate_feeds().filter(|feed| feed.get_stream().is_some() && feed.end.is_none());
        let group_ids = streams.map(|feed| feed.source_group_id).chain(self.awaited_group_ids.iter().copied());
        self.mark_groups(host, rank, group_ids.collect()).await;
    }

    async fn run_round(&mut self, host: &impl FeedHost, rank: u8) {
        let earlier_sequences = self.previous_sequences.clone();
        let group_ids = host.get_map().iterate_active_data_groups().map(|group| group.id).collect();
        let marks = self.mark_groups(host, rank, group_ids).await;
        self.awaited_group_ids.clear();
        let map = wait_for_map(host, marks.values().map(|mark| mark.map_version).max().unwrap_or(0)).await;
        let Some(round) = Round::from_marks(&map, &marks) else { return tracing::debug!(?marks, "round discarded") };
        tracing::trace!(?round);
        self.awaited_group_ids.extend(marks.iter().filter(|(_, mark)| mark.has_readers).map(|(&group_id, _)| group_id));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FeedClient;
    use crate::watermarks::tests::{build_map, build_mark};
    use coppicedb_protocol::{
        ClientResponse, ClientResult, FeedMark, GroupRecord, GroupRequest, GroupResponse, JobRequest, JobResponse,
        NodeId, Watermarks,
    };
    use futures_util::{FutureExt, future::pending};
    use std::cell::RefCell;

    const ROOT_GROUP_ID: GroupId = GroupId(1);

    /// The groups have one clock and empty queues, and answer at once.
    struct InstantHost {
        map: Arc<ClusterMap>,
        has_readers: bool,
        clock: Cell<u64>,
        root_watermarks: Cell<Watermarks>,
        /// The clock and the root group's watermarks in the middle of each interval.
        intervals: RefCell<Vec<(Timestamp, Watermarks)>>,
    }

    impl FeedClient for InstantHost {
        async fn execute_request(&self, request: ClientRequest) -> ClientResult {
            let ClientRequest::Job(job) = request else { return Ok(ClientResponse::Job(JobResponse::Owners(vec![]))) };
            let JobRequest::Call { group_id, request: GroupRequest::Feed(request) } = *job else { unreachable!() };
            let FeedRequest::Mark { watermarks, .. } = *request else { unreachable!() };
            let is_root = group_id == Some(ROOT_GROUP_ID);
            if let Some(&watermarks) = watermarks.values().next().filter(|_| is_root) {
                self.root_watermarks.set(watermarks);
            }
            self.clock.update(|clock| clock + 1);
            let mark = FeedMark { has_readers: self.has_readers && is_root, ..build_mark(self.clock.get()) };
            Ok(ClientResponse::Job(JobResponse::Call(Ok(GroupResponse::Feed(Box::new(FeedResponse::Mark(mark)))))))
        }
    }

    impl FeedHost for InstantHost {
        fn get_node_id(&self) -> NodeId {
            NodeId(1)
        }

        fn get_map(&self) -> Arc<ClusterMap> {
            self.map.clone()
        }

        async fn sleep_for(&self, _: Duration) {
            self.clock.update(|clock| clock + 1);
            self.intervals.borrow_mut().push((Timestamp(self.clock.get()), self.root_watermarks.get()));
            if self.intervals.borrow().len() == 10 {
                pending().await
            }
        }
    }

    /// Returns the intervals from a timestamp until the root group's watermark has reached it, with 200 groups.
    fn count_intervals(has_readers: bool, get_watermark: fn(&Watermarks) -> Timestamp) -> Option<usize> {
        let mut map = build_map(200, None);
        let (id, members) = (GroupId::CONTROLLER, vec![NodeId(1)]);
        map.groups.insert(id, GroupRecord { id, members, target_members: Vec::new(), is_active: true });
        let (clock, root_watermarks, intervals) = Default::default();
        let host = InstantHost { map: map.into(), has_readers, clock, root_watermarks, intervals };
        assert_eq!(run_rounds(&host, FeedConfig::default(), &Cell::new(false)).now_or_never(), None);
        let intervals = host.intervals.take();
        intervals.iter().position(|(_, watermarks)| get_watermark(watermarks) >= intervals[0].0)
    }

    #[test]
    fn test_root_group_of_a_stream_gets_the_result_of_a_round_before_the_next_one() {
        assert_eq!(count_intervals(false, |watermarks| watermarks.delivered), Some(1));
    }

    #[test]
    fn test_ticket_is_visible_after_three_rounds() {
        assert_eq!(count_intervals(true, |watermarks| watermarks.visible), Some(3));
    }
}
