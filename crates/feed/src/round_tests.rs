//! Runs the rounds over groups of which some are slow, full or do not answer.

use crate::coordinator::run_rounds;
use crate::virtual_clock::{TICK, VirtualClock};
use crate::watermarks::tests::{build_map, build_mark};
use crate::{FeedClient, FeedConfig, FeedHost};
use coppicedb_model::TableId;
use coppicedb_protocol::*;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{pin::pin, sync::Arc, time::Duration};

const SECOND: Duration = Duration::from_secs(1);
/// Group N has all keys of table N, whose stream is this number plus N.
const FEED_ID_BASE: u32 = 10_000;

#[derive(Clone, Copy, Debug, Default)]
struct TestGroup {
    /// A group that takes `REQUEST_TIMEOUT` fails.
    latency: Duration,
    /// The sequence at which its marks stand still, as on a full disk.
    max_sequence: Option<u64>,
    has_readers: bool,
    /// The table of an intent in the group, and its bound.
    table_bound: Option<(TableId, Timestamp)>,
    pending_count: usize,
    watermarks: Watermarks,
}

/// The groups share one clock, and have no queue.
#[derive(Default)]
struct TestCluster {
    map: Arc<ClusterMap>,
    clock: VirtualClock,
    groups: RefCell<BTreeMap<GroupId, TestGroup>>,
    mark_count: Cell<usize>,
    watermark_count: Cell<usize>,
    catalog_requests: RefCell<Vec<CatalogRequest>>,
}

impl TestCluster {
    /// The node has `rank` among the members of the controller's group.
    fn new(group_count: u32, feed_count: u32, rank: u64) -> Self {
        let mut map = build_map(group_count, None);
        let template = FeedRecord::clone(map.feeds.iterate_feeds().next().unwrap());
        map.feeds.set_feed(template.id, None);
        for index in 1..=feed_count {
            let mut feed =
                FeedRecord { id: TableId(FEED_ID_BASE + index), source_group_id: GroupId(index), ..template.clone() };
            (feed.definition.table_id, feed.start.sequence) = (TableId(index), Some(Timestamp(1)));
            map.feeds.set_feed(feed.id, Some(feed.into()));
        }
        let (id, members) = (GroupId::CONTROLLER, (0..=rank).rev().map(NodeId).collect());
        map.groups.insert(id, GroupRecord { id, members, target_members: Vec::new(), is_active: true });
        let groups = (1..=group_count).map(|id| (GroupId(id), TestGroup { latency: TICK, ..TestGroup::default() }));
        Self { map: map.into(), groups: RefCell::new(groups.collect()), ..Self::default() }
    }

    fn update_group(&self, id: u32, update: impl FnOnce(&mut TestGroup)) -> TestGroup {
        let mut groups = self.groups.borrow_mut();
        let group = groups.get_mut(&GroupId(id)).unwrap();
        update(group);
        *group
    }

    /// Makes the stream of table `index` wait for the barrier of its start. No request completes it.
    fn reset_start(&mut self, index: u32) {
        let feeds = &mut Arc::make_mut(&mut self.map).feeds;
        let mut feed = FeedRecord::clone(feeds.get_feed(TableId(FEED_ID_BASE + index)).unwrap());
        feed.start.sequence = None;
        feeds.set_feed(feed.id, Some(feed.into()));
    }

    /// Returns the table of each requested barrier, or `None` for a barrier of all feeds.
    fn list_barrier_tables(&self) -> BTreeSet<Option<TableId>> {
        let get_table_id = |request: &CatalogRequest| match request {
            CatalogRequest::CompleteFeedBarriers { .. } => None,
            CatalogRequest::CompleteStreamBarriers { table_id, .. } => Some(*table_id),
            request => panic!("request={request:?}"),
        };
        self.catalog_requests.borrow().iter().map(get_table_id).collect()
    }

    fn read_sequence(&self) -> u64 {
        (self.clock.get_time().as_nanos() as u64) + self.mark_count.get() as u64
    }

    /// Returns by how much `visible` of the feed of group `id` is behind the clock at that group.
    fn measure_lag(&self, id: u32) -> Duration {
        Duration::from_nanos(self.read_sequence() - self.update_group(id, |_| {}).watermarks.visible.0)
    }

    async fn execute_feed_request(
        &self,
        GroupId(id): GroupId,
        request: FeedRequest,
    ) -> Result<FeedResponse, GroupError> {
        self.clock.sleep_for(self.update_group(id, |group| group.pending_count += 1).latency).await;
        let group = self.update_group(id, |group| group.pending_count -= 1);
        if group.latency >= REQUEST_TIMEOUT {
            return Err(GroupError::Unknown);
        }
        let FeedRequest::MarkFeeds { watermarks, needs_ownership, .. } = request else {
            return Ok(FeedResponse::Outranked(false));
        };
        self.mark_count.update(|count| count + 1);
        self.watermark_count.update(|count| count + watermarks.len());
        let own_watermarks = watermarks.get(&TableId(FEED_ID_BASE + id)).copied().unwrap_or_default();
        self.update_group(id, |group| group.watermarks.advance_to(own_watermarks));
        let mark = FeedMark {
            has_readers: group.has_readers,
            ..build_mark(group.max_sequence.unwrap_or(self.read_sequence()))
        };
        let table = TableOwnership { digest: RangeDigest::from_range(&TableId(id).get_range()), ..Default::default() };
        let ownership = needs_ownership.then(|| [(TableId(id), table)].into());
        let mut table_bounds = TableBounds::default();
        table_bounds.add_bounds(group.table_bound.into_iter());
        Ok(FeedResponse::DetailedMark(mark, MarkDetails { awaited_feed_ids: Vec::new(), ownership, table_bounds }))
    }
}

impl FeedClient for TestCluster {
    async fn execute_request(&self, request: ClientRequest) -> ClientResult {
        if let ClientRequest::Catalog(request) = request {
            self.catalog_requests.borrow_mut().push(request);
            return Ok(ClientResponse::Catalog(CatalogResponse::Done));
        }
        let ClientRequest::Job(job) = request else { panic!("request={request:?}") };
        let JobRequest::Call { group_id: Some(group_id), request: GroupRequest::Feed(request) } = *job else {
            panic!("job={job:?}");
        };
        let result = self.execute_feed_request(group_id, *request).await;
        Ok(ClientResponse::Job(JobResponse::Call(result.map(|response| GroupResponse::Feed(Box::new(response))))))
    }

    fn is_format_version_active(&self, _: u32) -> bool {
        true
    }
}

impl FeedHost for TestCluster {
    fn get_node_id(&self) -> NodeId {
        NodeId(0)
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.map.clone()
    }

    fn sleep_for(&self, duration: Duration) -> impl Future<Output = ()> {
        self.clock.sleep_for(duration)
    }
}

#[test]
fn test_unavailable_slow_or_full_group_stops_only_the_watermarks_of_its_own_table() {
    for (latency, max_sequence) in [(REQUEST_TIMEOUT, None), (4 * SECOND, None), (TICK, Some(1))] {
        for rank in [0, 1] {
            let (cluster, is_coordinator) = (TestCluster::new(5, 5, rank), Cell::new(false));
            cluster.update_group(1, |group| (group.latency, group.max_sequence) = (latency, max_sequence));
            let mut rounds = pin!(run_rounds(&cluster, FeedConfig::default(), &is_coordinator));
            cluster.clock.run_for(&mut rounds, 2 * SECOND);
            for _ in 0..100 {
                cluster.clock.run_for(&mut rounds, SECOND / 5);
                let (lags, group) = ([1, 2].map(|id| cluster.measure_lag(id)), cluster.update_group(1, |_| {}));
                assert!(lags[0] > 2 * SECOND && lags[1] < SECOND, "rank={rank} lags={lags:?} group={group:?}");
                assert!(group.pending_count <= 16, "group={group:?}");
            }
            cluster.update_group(1, |group| (group.latency, group.max_sequence) = (TICK, None));
            cluster.clock.run_for(&mut rounds, REQUEST_TIMEOUT + SECOND);
            assert!(cluster.measure_lag(1) < SECOND, "rank={rank} latency={latency:?}");
        }
    }
}

#[test]
fn test_pending_intent_stops_only_the_watermarks_and_the_barriers_of_its_table() {
    for (latency, expected_tables) in [(TICK, vec![]), (REQUEST_TIMEOUT, vec![Some(TableId(2))])] {
        let (mut cluster, is_coordinator) = (TestCluster::new(3, 3, 0), Cell::new(false));
        (1..=3).for_each(|index| cluster.reset_start(index));
        cluster.update_group(1, |group| group.table_bound = Some((TableId(1), Timestamp(1))));
        cluster.update_group(3, |group| group.latency = latency);
        let mut rounds = pin!(run_rounds(&cluster, FeedConfig::default(), &is_coordinator));
        cluster.clock.run_for(&mut rounds, 5 * SECOND);
        let lags = [1, 2].map(|id| cluster.measure_lag(id));
        assert!(lags[0] > 4 * SECOND && lags[1] < SECOND, "latency={latency:?} lags={lags:?}");
        assert_eq!(Vec::from_iter(cluster.list_barrier_tables()), expected_tables, "latency={latency:?}");
    }
}

#[test]
fn test_marks_carry_each_feed_only_to_the_group_that_needs_it() {
    let (cluster, is_coordinator) = (TestCluster::new(1_500, 1_500, 0), Cell::new(false));
    cluster.clock.run_for(&mut pin!(run_rounds(&cluster, FeedConfig::default(), &is_coordinator)), 5 * SECOND);
    assert!(cluster.measure_lag(1_500) < 4 * SECOND);
    assert_eq!(cluster.watermark_count.get(), cluster.mark_count.get());
}

/// Rounds in sequence would take over three times the latency of the slowest group, and the intervals between them.
#[test]
fn test_rounds_overlap_while_a_few_groups_are_slow() {
    let (cluster, is_coordinator) = (TestCluster::new(1_500, 1, 0), Cell::new(false));
    cluster.update_group(1, |group| group.has_readers = true);
    for id in 100..150 {
        cluster.update_group(id, |group| group.latency = SECOND);
    }
    let mut rounds = pin!(run_rounds(&cluster, FeedConfig::default(), &is_coordinator));
    cluster.clock.run_for(&mut rounds, 2 * SECOND);
    let first_count = cluster.mark_count.get();
    cluster.clock.run_for(&mut rounds, 4 * SECOND);
    let round_count = (cluster.mark_count.get() - first_count) / 1_500;
    assert!((12..=4 * 7).contains(&round_count), "round_count={round_count}");
}

#[test]
#[should_panic(expected = "known issue 668")]
fn test_consistent_read_of_a_table_in_one_group_needs_fewer_marks_than_there_are_groups() {
    const GROUP_COUNT: u32 = 200;
    let (cluster, is_coordinator) = (TestCluster::new(GROUP_COUNT, 1, 0), Cell::new(false));
    cluster.update_group(1, |group| group.has_readers = true);
    let mut rounds = pin!(run_rounds(&cluster, FeedConfig::default(), &is_coordinator));
    cluster.clock.run_for(&mut rounds, SECOND);
    let (ticket, first_count) = (Timestamp(cluster.read_sequence()), cluster.mark_count.get());
    let is_visible = (0..200).any(|_| {
        cluster.clock.run_for(&mut rounds, TICK);
        cluster.update_group(1, |_| {}).watermarks.visible >= ticket
    });
    assert!(is_visible, "ticket={ticket:?} is not visible");
    let mark_count = cluster.mark_count.get() - first_count;
    assert!(mark_count < GROUP_COUNT as usize, "known issue 668: mark_count={mark_count}");
}
