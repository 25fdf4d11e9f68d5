//! Delivers queues to owners of which some are slow or do not answer.

use crate::dispatcher::dispatch_queues;
use crate::virtual_clock::{TICK, VirtualClock};
use crate::watermarks::tests::build_map;
use crate::{FeedClient, FeedConfig, FeedHost};
use bytes::Bytes;
use coppicedb_model::{Key, TableId};
use coppicedb_protocol::*;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{pin::pin, sync::Arc, time::Duration};

const SOURCE_GROUP: GroupId = GroupId(100);
/// The first byte of a key is the index of its route, and route N starts at the group N.
const HEALTHY: u8 = 1;
const FAULTY: u8 = 2;

/// A node with a virtual clock, which leads one group.
#[derive(Default)]
struct TestNode {
    map: Arc<ClusterMap>,
    clock: VirtualClock,
    is_upgrade_pending: bool,
    queues: RefCell<BTreeMap<TableId, BTreeMap<Timestamp, FeedWrites>>>,
    last_sequence: Cell<u64>,
    moved_routes: RefCell<BTreeMap<u8, GroupId>>,
    /// An owner without an entry takes one `TICK`. One that takes `REQUEST_TIMEOUT` fails.
    latencies: RefCell<BTreeMap<GroupId, Duration>>,
    /// A delivery that has one of these keys fails after that key's duration.
    refused_keys: RefCell<BTreeMap<Key, Duration>>,
    /// While it is present, every owner has a full disk, and takes only a delivery that starts at most this many sequences
    /// above the head of all queues.
    full_disk_window: Cell<Option<u64>>,
    /// The seed of failures that hit a quarter of all requests.
    failure_rng: RefCell<Option<fastrand::Rng>>,
    applied_keys: RefCell<BTreeSet<Key>>,
    applied_count: Cell<usize>,
    read_count: Cell<usize>,
    in_flight_count: Cell<usize>,
    in_flight_bytes: Cell<usize>,
    max_in_flight_bytes: Cell<usize>,
}

impl TestNode {
    fn new() -> Self {
        Self { map: build_map(2, None).into(), ..Self::default() }
    }

    fn set_latency(&self, route: u8, latency: Duration) {
        self.latencies.borrow_mut().insert(GroupId(route.into()), latency);
    }

    /// Appends a record with one new key for each of `routes`, and returns those keys.
    fn append_record(&self, feed_index: u32, routes: &[u8], size_bytes: usize) -> Vec<Key> {
        static PAYLOAD: [u8; 400 << 10] = [0; _];
        self.last_sequence.update(|sequence| sequence + 1);
        let sequence = self.last_sequence.get();
        let build_key = |(index, &route): (usize, &u8)| {
            Key::copy_from_slice(&[&[route][..], &sequence.to_be_bytes(), &index.to_be_bytes()].concat())
        };
        let keys: Vec<_> = routes.iter().enumerate().map(build_key).collect();
        let writes = keys.iter().map(|key| (key.clone(), Some(Bytes::from_static(&PAYLOAD[..size_bytes]))));
        self.queues.borrow_mut().entry(TableId(feed_index)).or_default().insert(Timestamp(sequence), writes.collect());
        keys
    }

    fn count_records(&self) -> usize {
        self.queues.borrow().values().map(BTreeMap::len).sum()
    }

    fn is_applied(&self, key: &Key) -> bool {
        self.applied_keys.borrow().contains(key)
    }

    /// Appends a record for `routes` every 10 ms for 30 s, and requires that each key of `HEALTHY` is applied in 100 ms.
    fn run_writes(&self, dispatcher: &mut (impl Future<Output = ()> + Unpin), records: &[&[u8]], size_bytes: usize) {
        let mut keys_by_step = Vec::new();
        for step_index in 0..3_000usize {
            keys_by_step.push(self.append_record(0, records[step_index % records.len()], size_bytes));
            self.clock.run_for(dispatcher, 2 * TICK);
            let due_keys = step_index.checked_sub(10).map_or(&[][..], |index| &keys_by_step[index]);
            assert!(due_keys.iter().all(|key| key[0] != HEALTHY || self.is_applied(key)), "step_index={step_index}");
        }
    }

    fn inject_failure(&self) -> Result<(), GroupError> {
        let errors = [GroupError::Unknown, GroupError::Redirect(Vec::new())];
        let index = self.failure_rng.borrow_mut().as_mut().map(|rng| rng.usize(..4 * errors.len()));
        index.and_then(|index| errors.get(index).cloned()).map_or(Ok(()), Err)
    }

    fn read_queue(&self, feed_id: TableId, after: Timestamp, through: Timestamp, chunk_count: usize) -> QueueBatch {
        self.read_count.update(|count| count + 1);
        let (mut batch, mut size_bytes) = (QueueBatch::default(), 0);
        for (&sequence, writes) in self.queues.borrow()[&feed_id].range(Timestamp(after.0 + 1)..=through) {
            batch.records.push((sequence, writes.clone()));
            size_bytes += writes.iter().flat_map(|(_, payload)| payload).map(Bytes::len).sum::<usize>();
            if size_bytes >= chunk_count * (256 << 10) {
                return QueueBatch { paused_at: Some(sequence), ..batch };
            }
        }
        batch
    }

    async fn apply_values(&self, owner: GroupId, values: Vec<(Key, FeedValue)>) -> Result<(), GroupError> {
        let size_bytes: usize = values.iter().flat_map(|(_, value)| &value.payload).map(Bytes::len).sum();
        self.in_flight_count.update(|count| count + 1);
        self.in_flight_bytes.update(|bytes| bytes + size_bytes);
        self.max_in_flight_bytes.update(|bytes| bytes.max(self.in_flight_bytes.get()));
        let refusal_delay = values.iter().find_map(|(key, _)| self.refused_keys.borrow().get(key).copied());
        let latency = self.latencies.borrow().get(&owner).copied().unwrap_or(TICK);
        self.sleep_for(refusal_delay.unwrap_or(latency)).await;
        self.in_flight_count.update(|count| count - 1);
        self.in_flight_bytes.update(|bytes| bytes - size_bytes);
        if refusal_delay.is_some() || latency >= REQUEST_TIMEOUT {
            return Err(GroupError::Unknown);
        }
        let head = self.queues.borrow().values().filter_map(|records| Some(records.keys().next()?.0)).min();
        let oldest = values.iter().map(|(_, value)| value.version.0).min();
        if self.full_disk_window.get().is_some_and(|window| oldest > head.map(|head| head + window)) {
            return Err(GroupError::DiskFull);
        }
        self.applied_count.update(|count| count + values.len());
        self.applied_keys.borrow_mut().extend(values.into_iter().map(|(key, _)| key));
        Ok(())
    }

    async fn execute_feed_request(&self, group_id: GroupId, request: FeedRequest) -> Result<FeedResponse, GroupError> {
        self.inject_failure()?;
        match request {
            FeedRequest::ReadQueueChunks { .. } if self.is_upgrade_pending => panic!("request={request:?}"),
            FeedRequest::ReadQueue { feed_id, after, through }
            | FeedRequest::ReadQueueChunks { feed_id, after, through, .. } => {
                let batch = self.read_queue(feed_id, after, through, request.get_chunk_count());
                self.sleep_for(TICK).await;
                return Ok(FeedResponse::Batch(batch));
            }
            FeedRequest::AcknowledgeQueue { feed_id, sequences } => {
                let mut queues = self.queues.borrow_mut();
                let mut writes =
                    sequences.iter().filter_map(|sequence| queues.get_mut(&feed_id)?.remove(sequence)).flatten();
                assert!(writes.all(|(key, _)| self.is_applied(&key)), "a record is acknowledged before it is applied");
            }
            FeedRequest::Apply(values) => self.apply_values(group_id, values).await?,
            request => panic!("request={request:?}"),
        }
        Ok(FeedResponse::Done)
    }
}

impl FeedClient for TestNode {
    async fn execute_request(&self, request: ClientRequest) -> ClientResult {
        let ClientRequest::Job(job) = request else { panic!("request={request:?}") };
        Ok(ClientResponse::Job(match *job {
            JobRequest::ListFeedQueues => {
                let build_state = |(&feed_id, records): (&TableId, &BTreeMap<Timestamp, FeedWrites>)| {
                    let (&last_sequence, writes) = records.last_key_value()?;
                    let size_bytes = (records.len() * writes.len() * writes[0].1.as_ref()?.len()) as u64;
                    let last_sequence = Some(last_sequence);
                    Some((SOURCE_GROUP, FeedQueueState { feed_id, size_bytes, head: Timestamp(0), last_sequence }))
                };
                JobResponse::FeedQueues(self.queues.borrow().iter().filter_map(build_state).collect())
            }
            JobRequest::FindOwners(keys) => {
                let find_owner = |key: &Key| self.moved_routes.borrow().get(&key[0]).copied();
                JobResponse::Owners(keys.iter().map(|key| find_owner(key).or(Some(GroupId(key[0].into())))).collect())
            }
            JobRequest::Call { group_id: Some(group_id), request: GroupRequest::Feed(request) } => {
                let result = self.execute_feed_request(group_id, *request).await;
                JobResponse::Call(result.map(|response| GroupResponse::Feed(Box::new(response))))
            }
            job => panic!("job={job:?}"),
        }))
    }

    fn is_format_version_active(&self, _: u32) -> bool {
        !self.is_upgrade_pending
    }
}

impl FeedHost for TestNode {
    fn get_node_id(&self) -> NodeId {
        NodeId(1)
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.map.clone()
    }

    fn sleep_for(&self, duration: Duration) -> impl Future<Output = ()> {
        self.clock.sleep_for(duration)
    }
}

#[test]
fn test_unavailable_or_slow_owner_delays_no_key_of_another_owner() {
    for latency in [REQUEST_TIMEOUT, Duration::from_secs(4)] {
        for records in [&[&[HEALTHY][..], &[FAULTY]][..], &[&[FAULTY, HEALTHY]]] {
            let node = TestNode::new();
            let mut dispatcher = pin!(dispatch_queues(&node, FeedConfig::default()));
            node.set_latency(FAULTY, latency);
            node.run_writes(&mut dispatcher, records, 50_000);
            node.set_latency(FAULTY, TICK);
            node.clock.run_for(&mut dispatcher, Duration::from_secs(20));
            assert_eq!(node.count_records(), 0, "latency={latency:?}");
            assert_eq!(node.applied_count.get(), node.applied_keys.borrow().len(), "a value is applied twice");
        }
    }
}

/// A read takes one `TICK`, as a commit of the queue's group does. The owners have room for all values.
#[test]
fn test_queue_keeps_up_with_more_than_one_chunk_for_each_commit_also_after_a_refusal() {
    const RECORDS_PER_TICK: usize = 200;
    for has_refusal in [false, true] {
        let node = TestNode::new();
        let config = FeedConfig { max_delivery_bytes: 64 << 20, ..FeedConfig::default() };
        let mut dispatcher = pin!(dispatch_queues(&node, config));
        if has_refusal {
            node.refused_keys.borrow_mut().insert(node.append_record(0, &[FAULTY], 100).remove(0), TICK);
        }
        for tick_index in 0..400 {
            if tick_index == 20 {
                node.refused_keys.take();
            }
            (0..RECORDS_PER_TICK).for_each(|index| drop(node.append_record(0, &[1 + index as u8 % 3], 2_000)));
            node.clock.run_for(&mut dispatcher, TICK);
        }
        let record_count = node.count_records();
        assert!(record_count <= 10 * RECORDS_PER_TICK, "has_refusal={has_refusal} record_count={record_count}");
    }
}

#[test]
fn test_backlog_is_read_in_single_chunks_until_an_upgrade_is_finalized() {
    let node = TestNode { is_upgrade_pending: true, ..TestNode::new() };
    let mut dispatcher = pin!(dispatch_queues(&node, FeedConfig::default()));
    (0..20).for_each(|_| drop(node.append_record(0, &[HEALTHY], 256 << 10)));
    node.clock.run_for(&mut dispatcher, Duration::from_secs(1));
    assert!(node.count_records() == 0 && node.read_count.get() >= 20, "read_count={}", node.read_count.get());
}

#[test]
fn test_queues_of_an_unavailable_owner_keep_few_calls_and_reads() {
    const QUEUE_COUNT: u32 = 500;
    let node = TestNode::new();
    let mut dispatcher = pin!(dispatch_queues(&node, FeedConfig::default()));
    node.set_latency(FAULTY, REQUEST_TIMEOUT);
    for _ in 0..20 {
        (0..QUEUE_COUNT).for_each(|feed_index| drop(node.append_record(feed_index, &[FAULTY], 100)));
        node.clock.run_for(&mut dispatcher, Duration::from_millis(300));
    }
    node.clock.run_for(&mut dispatcher, 2 * REQUEST_TIMEOUT);
    node.read_count.set(0);
    node.clock.run_for(&mut dispatcher, Duration::from_secs(10));
    let (call_count, read_count) = (node.in_flight_count.get(), node.read_count.get());
    assert!(
        call_count <= 16 && read_count <= 4 * QUEUE_COUNT as usize,
        "call_count={call_count} read_count={read_count}"
    );
    node.set_latency(FAULTY, TICK);
    node.clock.run_for(&mut dispatcher, REQUEST_TIMEOUT + Duration::from_secs(1));
    assert_eq!(node.count_records(), 0);
}

#[test]
fn test_all_queues_together_keep_the_memory_limit_and_share_it() {
    const QUEUE_COUNT: u32 = 20;
    let (node, config) = (TestNode::new(), FeedConfig::default());
    let mut dispatcher = pin!(dispatch_queues(&node, config));
    let routes = Vec::from_iter((1..=40).cycle().take(80));
    routes.iter().for_each(|&route| node.set_latency(route, Duration::from_millis(500)));
    for index in 0..100 * QUEUE_COUNT {
        node.append_record(index % QUEUE_COUNT, &routes, (256 << 10) / routes.len() + 1);
    }
    node.clock.run_for(&mut dispatcher, Duration::from_secs(20));
    let max_bytes = node.max_in_flight_bytes.get();
    assert!(max_bytes <= config.max_delivery_bytes, "max_bytes={max_bytes}");
    let record_counts = Vec::from_iter(node.queues.borrow().values().map(BTreeMap::len));
    assert!(record_counts.iter().all(|&count| count < 90), "record_counts={record_counts:?}");
}

#[test]
fn test_slow_owner_serves_the_oldest_records_of_every_busy_queue() {
    let node = TestNode::new();
    let mut dispatcher = pin!(dispatch_queues(&node, FeedConfig::default()));
    node.set_latency(FAULTY, Duration::from_secs(1));
    for _ in 0..1_000 {
        (0..20).for_each(|feed_index| drop(node.append_record(feed_index, &[FAULTY], 20_000)));
        node.clock.run_for(&mut dispatcher, 2 * TICK);
    }
    let heads = Vec::from_iter(node.queues.borrow().values().map(|records| records.keys().next().unwrap().0));
    assert!(heads.iter().all(|&head| head > 20 * 30), "heads={heads:?}");
}

#[test]
fn test_key_that_its_owner_always_refuses_delays_only_its_own_delivery() {
    for refusal_delay in [TICK, REQUEST_TIMEOUT] {
        let node = TestNode::new();
        let mut dispatcher = pin!(dispatch_queues(&node, FeedConfig::default()));
        node.refused_keys.borrow_mut().insert(node.append_record(0, &[HEALTHY], 100).remove(0), refusal_delay);
        node.clock.run_for(&mut dispatcher, Duration::from_secs(20));
        for _ in 0..1_000 {
            (0..3).for_each(|_| drop(node.append_record(0, &[HEALTHY], 20_000)));
            node.clock.run_for(&mut dispatcher, 2 * TICK);
        }
        node.clock.run_for(&mut dispatcher, 3 * REQUEST_TIMEOUT);
        // One further record shares the delivery of that key.
        assert_eq!(node.count_records(), 2, "refusal_delay={refusal_delay:?}");
    }
}

#[test]
fn test_full_owner_gets_the_oldest_records_of_queues_that_keep_growing() {
    let node = TestNode::new();
    let mut dispatcher = pin!(dispatch_queues(&node, FeedConfig::default()));
    node.full_disk_window.set(Some(100));
    // The oldest record waits for another owner at first, so every queue is refused.
    node.set_latency(HEALTHY, REQUEST_TIMEOUT);
    node.append_record(4, &[HEALTHY], 100);
    let keys = Vec::from_iter((0..2_000).flat_map(|index| node.append_record(index % 4, &[FAULTY], 20_000)));
    for index in 0..3_000 {
        if index == 500 {
            node.set_latency(HEALTHY, TICK);
        }
        node.append_record(index % 4, &[FAULTY], 20_000);
        node.clock.run_for(&mut dispatcher, 2 * TICK);
    }
    assert_eq!(keys.iter().filter(|key| !node.is_applied(key)).count(), 0);
}

#[test]
fn test_key_that_has_left_an_unavailable_owner_is_delivered() {
    const MOVED: u8 = 3;
    let node = TestNode::new();
    let mut dispatcher = pin!(dispatch_queues(&node, FeedConfig::default()));
    node.set_latency(FAULTY, REQUEST_TIMEOUT);
    node.moved_routes.borrow_mut().insert(MOVED, GroupId(FAULTY.into()));
    (0..100).for_each(|_| drop(node.append_record(0, &[FAULTY], 100_000)));
    let keys = node.append_record(0, &[MOVED], 100_000);
    node.clock.run_for(&mut dispatcher, Duration::from_secs(7));
    node.moved_routes.borrow_mut().clear();
    node.clock.run_for(&mut dispatcher, Duration::from_secs(10));
    assert!(node.is_applied(&keys[0]));
}

#[test]
fn test_every_record_is_applied_before_its_acknowledgment_under_random_failures() {
    for seed in 0..100 {
        let (node, mut rng) = (TestNode::new(), fastrand::Rng::with_seed(seed));
        let config = FeedConfig { max_delivery_bytes: 1 << rng.u8(10..24), ..FeedConfig::default() };
        let mut dispatcher = pin!(dispatch_queues(&node, config));
        node.failure_rng.replace(Some(rng.fork()));
        for _ in 0..100 {
            let routes = Vec::from_iter((0..[1, 2, 2, 20][rng.usize(..4)]).map(|_| rng.u8(1..5)));
            node.append_record(rng.u32(..3), &routes, 1 << rng.u8(..16));
            node.set_latency(rng.u8(1..5), [TICK, TICK, 30 * TICK, REQUEST_TIMEOUT][rng.usize(..4)]);
            node.moved_routes.borrow_mut().insert(rng.u8(1..5), GroupId(rng.u32(1..5)));
            node.clock.run_for(&mut dispatcher, rng.u32(..20) * TICK);
        }
        node.failure_rng.take();
        node.latencies.take();
        node.clock.run_for(&mut dispatcher, 2 * REQUEST_TIMEOUT);
        assert_eq!(node.count_records(), 0, "seed={seed}");
    }
}
