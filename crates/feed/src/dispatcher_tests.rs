//! Delivers one queue of a cluster of 96 groups to a feed whose hidden table is being spread.

use crate::dispatcher::dispatch_queues;
use crate::watermarks::tests::build_map;
use crate::{FeedClient, FeedConfig, FeedHost};
use bytes::Bytes;
use coppicedb_model::{IndexProjection, IndexSchema, Key, TableId};
use coppicedb_protocol::*;
use futures_util::{FutureExt, future::poll_fn};
use std::cell::{Cell, RefCell};
use std::{collections::BTreeSet, pin::Pin, sync::Arc, task::Poll, time::Duration};

const GROUP_COUNT: u32 = 96;
const ROOT_GROUP: GroupId = GroupId(1);
const OTHER_GROUP: GroupId = GroupId(2);
const RECORD_BYTES: usize = 64 << 10;
const TICK: Duration = Duration::from_millis(10);
/// The polls at each `TICK`.
const POLL_COUNT: usize = 10;

/// A node with a virtual clock. Each read of its queue returns one record, and each delivery takes one `TICK`.
#[derive(Default)]
struct TestNode {
    map: RefCell<Arc<ClusterMap>>,
    now: Cell<Duration>,
    queue: RefCell<BTreeSet<Timestamp>>,
    has_new_route: Cell<bool>,
    /// The destination of each delivery, which has one record.
    destinations: RefCell<Vec<GroupId>>,
}

impl TestNode {
    fn new(record_count: u64) -> Self {
        let mut map = build_map(GROUP_COUNT, None);
        let feed = map.feeds.iterate_feeds().next().unwrap().clone();
        let warm_throughput = Some(WarmThroughput { read_rate: 0, write_rate: 100_000, is_spreading: true });
        let table = TableRecord {
            id: feed.id,
            name: "feed".into(),
            key_schema: feed.get_stream().unwrap().key_schema.clone(),
            root_group_id: ROOT_GROUP,
            created_unix_ms: 0,
            is_deleting: false,
            settings: TableSettings { warm_throughput, ..TableSettings::default() },
        };
        map.tables.insert(feed.id, table.into());
        let node = Self { map: RefCell::new(map.into()), ..Self::default() };
        node.queue.borrow_mut().extend((1..=record_count).map(Timestamp));
        node
    }

    fn get_feed_id(&self) -> TableId {
        self.get_map().feeds.iterate_feeds().next().unwrap().id
    }

    fn is_spreading(&self) -> bool {
        self.get_map().tables[&self.get_feed_id()].is_spreading()
    }

    /// Moves every key to `OTHER_GROUP`, which the node learns only from a redirect.
    fn finish_spread(&self) {
        let feed_id = self.get_feed_id();
        let mut map = self.map.borrow_mut();
        Arc::make_mut(Arc::make_mut(&mut map).tables.get_mut(&feed_id).unwrap()).settings.warm_throughput = None;
    }

    fn start_dispatchers(&self) -> Pin<Box<impl Future<Output = ()>>> {
        Box::pin(dispatch_queues(self, FeedConfig::default()))
    }

    fn run_for(&self, dispatchers: &mut (impl Future<Output = ()> + Unpin), duration: Duration) {
        for _ in 0..duration.as_millis() / TICK.as_millis() {
            self.now.update(|now| now + TICK);
            // A `FuturesUnordered` returns after two futures have woken themselves, as each timer here does.
            (0..POLL_COUNT).for_each(|_| assert_eq!((&mut *dispatchers).now_or_never(), None));
        }
    }

    fn count_deliveries(&self, group_id: GroupId) -> usize {
        self.destinations.borrow().iter().filter(|&&destination| destination == group_id).count()
    }

    async fn execute_feed_request(&self, group_id: GroupId, request: FeedRequest) -> Result<FeedResponse, GroupError> {
        match request {
            FeedRequest::ReadQueue { after, through, .. } => {
                let paused_at = self.queue.borrow().range(..=through).copied().find(|&sequence| sequence > after);
                let writes = vec![(Key::copy_from_slice(b"key"), Some(Bytes::from_static(&[0; RECORD_BYTES])))];
                let records = Vec::from_iter(paused_at.map(|sequence| (sequence, writes)));
                return Ok(FeedResponse::Batch(QueueBatch { records, paused_at }));
            }
            FeedRequest::AcknowledgeQueue { sequences, .. } => {
                self.queue.borrow_mut().retain(|sequence| !sequences.contains(sequence));
            }
            FeedRequest::Apply(_) => {
                self.destinations.borrow_mut().push(group_id);
                self.sleep_for(TICK).await;
                if group_id == ROOT_GROUP && !self.is_spreading() {
                    self.has_new_route.set(true);
                    return Err(GroupError::Redirect(Vec::new()));
                }
            }
            request => panic!("request={request:?}"),
        }
        Ok(FeedResponse::Done)
    }
}

impl FeedClient for TestNode {
    async fn execute_request(&self, request: ClientRequest) -> ClientResult {
        let ClientRequest::Job(job) = request else { panic!("request={request:?}") };
        Ok(ClientResponse::Job(match *job {
            JobRequest::ListFeedQueues if self.queue.borrow().is_empty() => JobResponse::FeedQueues(Vec::new()),
            JobRequest::ListFeedQueues => {
                let (feed_id, last_sequence) = (self.get_feed_id(), self.queue.borrow().last().copied());
                let size_bytes = (self.queue.borrow().len() * RECORD_BYTES) as u64;
                let state = FeedQueueState { feed_id, size_bytes, head: Timestamp(0), last_sequence };
                JobResponse::FeedQueues(vec![(GroupId(3), state)])
            }
            JobRequest::FindOwners(keys) => {
                let owner = if self.has_new_route.get() { OTHER_GROUP } else { ROOT_GROUP };
                JobResponse::Owners(vec![Some(owner); keys.len()])
            }
            JobRequest::Call { group_id: Some(group_id), request: GroupRequest::Feed(request) } => {
                let result = self.execute_feed_request(group_id, *request).await;
                JobResponse::Call(result.map(|response| GroupResponse::Feed(Box::new(response))))
            }
            job => panic!("job={job:?}"),
        }))
    }
}

impl FeedHost for TestNode {
    fn get_node_id(&self) -> NodeId {
        NodeId(1)
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    fn sleep_for(&self, duration: Duration) -> impl Future<Output = ()> {
        let deadline = self.now.get() + duration;
        poll_fn(move |context| {
            context.waker().wake_by_ref();
            if self.now.get() >= deadline { Poll::Ready(()) } else { Poll::Pending }
        })
    }
}

#[test]
fn test_busy_stream_reaches_a_new_generation_only_after_its_spread() {
    let node = TestNode::new(200);
    let mut dispatchers = node.start_dispatchers();
    node.run_for(&mut dispatchers, Duration::from_secs(5));
    let early_count = node.count_deliveries(ROOT_GROUP);
    let cluster_bytes = early_count * RECORD_BYTES * GROUP_COUNT as usize;
    assert!(cluster_bytes <= 16 << 20, "the root group receives cluster_bytes={cluster_bytes}");

    node.finish_spread();
    node.run_for(&mut dispatchers, Duration::from_secs(1));
    assert_eq!(node.count_deliveries(ROOT_GROUP), early_count + 1, "only one batch uses the outdated route");
    assert_eq!(node.count_deliveries(OTHER_GROUP), 200 - early_count);
    assert!(node.queue.borrow().is_empty());
}

#[test]
fn test_stream_with_little_traffic_does_not_wait_for_the_spread() {
    let node = TestNode::new(2);
    node.run_for(&mut node.start_dispatchers(), 5 * TICK);
    assert!(node.queue.borrow().is_empty());
}

#[test]
fn test_spread_that_never_ends_delays_deliveries_only_once() {
    let node = TestNode::new(200);
    let mut dispatchers = node.start_dispatchers();
    node.run_for(&mut dispatchers, Duration::from_secs(16));
    assert!(node.queue.borrow().is_empty());
    node.queue.borrow_mut().extend((201..=400).map(Timestamp));
    node.run_for(&mut dispatchers, Duration::from_secs(1));
    assert!(node.queue.borrow().is_empty());
}

#[test]
fn test_index_does_not_wait_for_its_spread() {
    let node = TestNode::new(200);
    let mut feed = FeedRecord::clone(node.get_map().feeds.iterate_feeds().next().unwrap());
    let (hash_attributes, sort_attributes) = Default::default();
    feed.definition.schema =
        FeedSchema::Index(IndexSchema { hash_attributes, sort_attributes, projection: IndexProjection::KeysOnly });
    Arc::make_mut(&mut node.map.borrow_mut()).feeds.set_feed(feed.id, Some(feed.into()));
    node.run_for(&mut node.start_dispatchers(), Duration::from_secs(1));
    assert!(node.queue.borrow().is_empty());
}
