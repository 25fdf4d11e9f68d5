//! Real nodes on in-memory disks, connected by a network with a fixed delay, in virtual time.

use coppicedb_controller::*;
use coppicedb_model::*;
use coppicedb_node::*;
use coppicedb_protocol::*;
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const NETWORK_DELAY: Duration = Duration::from_micros(250);
const DISK_DELAY: Duration = Duration::from_micros(300);
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);
pub const TABLE_NAME: &str = "items";

enum Event {
    Frame {
        sender: usize,
        frame: Vec<u8>,
    },
    Disconnect {
        peer: usize,
    },
    Log(LogJob),
    Checkpoint(CheckpointJob),
    /// The thread for prefetches has finished a job, and passes its result.
    Prefetched(StorageEvent),
}

struct Process {
    node: Node,
    log_worker: LogWorker,
    checkpoint_worker: CheckpointWorker,
    started_at: MonotonicTime,
    seed: u64,
    /// The end of the last turn, if `Cluster::scan_duration` is set. No turn starts earlier.
    busy_until: MonotonicTime,
    /// The jobs that wait for the one thread for prefetches.
    prefetch_jobs: VecDeque<PrefetchJob>,
    is_prefetching: bool,
}

pub struct Cluster {
    pub now: MonotonicTime,
    pub disks: Vec<MemoryDisk>,
    /// Frames on these links, from sender to receiver, collect in `queued_frames`.
    pub blocked_links: BTreeSet<(usize, usize)>,
    pub queued_frames: Vec<(usize, usize, Vec<u8>)>,
    /// The links, from sender to receiver, on which a frame was sent.
    pub used_links: BTreeSet<(usize, usize)>,
    /// The most bytes that one turn has sent.
    pub max_turn_bytes: usize,
    /// The node whose disk jobs take the given time.
    pub slow_disk: Option<(usize, Duration)>,
    /// A node, and the time that each frame for it spends in the queue of its link.
    pub slow_link: Option<(usize, Duration)>,
    /// The bandwidth of the link into each node, whose queue is unbounded.
    pub link_bytes_per_second: f64,
    /// A node, and the bytes per second of its outgoing link, on which all its frames share one unbounded queue.
    pub capped_sender: Option<(usize, f64)>,
    /// The time for which each range read of a store occupies its node's thread. Otherwise turns take no time.
    pub scan_duration: Option<Duration>,
    /// The time that each prefetch from a cold disk takes, unless it has expired.
    pub prefetch_duration: Duration,
    /// Otherwise each node starts with a wall clock time of its own, which is the same at every start.
    pub has_correct_clocks: bool,
    /// The reply to a mutated frame can have any address.
    pub allows_unknown_addresses: bool,
    pub failures: Vec<(usize, NodeError)>,
    pub configs: Vec<NodeConfig>,
    /// The latest format version of each node that starts with another release.
    pub latest_versions: BTreeMap<usize, u32>,
    processes: Vec<Option<Process>>,
    /// When each receiver's link has carried all frames so far.
    pub link_idle_times: BTreeMap<usize, MonotonicTime>,
    /// When the link of `capped_sender` has carried all frames so far.
    capped_sender_idle_at: MonotonicTime,
    events: BTreeMap<(MonotonicTime, u64), (usize, Event)>,
    responses: BTreeMap<u64, ClientResult>,
    admin_responses: BTreeMap<u64, AdminResult>,
    last_id: u64,
}

pub fn create_address(index: usize) -> PeerAddress {
    index.to_string().into()
}

impl Cluster {
    /// Bootstraps a cluster and waits until it is fully replicated and its leaders are placed.
    pub fn bootstrap_cluster(node_count: usize, seed: u64, configure: impl Fn(usize, &mut NodeConfig)) -> Self {
        let mut cluster = Self::start_waiting_nodes(node_count, seed, configure);
        cluster.run_init();
        cluster
    }

    pub fn run_init(&mut self) {
        self.execute_admin_request(0, AdminRequest::Init).unwrap();
        self.wait_for_replication();
        self.advance_time(Duration::from_secs(3));
    }

    pub fn start_waiting_nodes(node_count: usize, seed: u64, configure: impl Fn(usize, &mut NodeConfig)) -> Self {
        let create_config = |index| {
            let mut config = NodeConfig::new(create_address(index));
            config.join_addresses = (0..node_count.min(3)).map(create_address).collect();
            configure(index, &mut config);
            config
        };
        let mut cluster = Self {
            now: MonotonicTime(0),
            disks: (0..node_count as u64).map(|index| MemoryDisk::new(seed << 16 | index)).collect(),
            blocked_links: BTreeSet::new(),
            queued_frames: Vec::new(),
            used_links: BTreeSet::new(),
            max_turn_bytes: 0,
            slow_disk: None,
            slow_link: None,
            link_bytes_per_second: f64::INFINITY,
            capped_sender: None,
            scan_duration: None,
            prefetch_duration: DISK_DELAY,
            has_correct_clocks: false,
            allows_unknown_addresses: false,
            failures: Vec::new(),
            latest_versions: BTreeMap::new(),
            configs: (0..node_count).map(create_config).collect(),
            processes: (0..node_count).map(|_| None).collect(),
            link_idle_times: BTreeMap::new(),
            capped_sender_idle_at: MonotonicTime(0),
            events: BTreeMap::new(),
            responses: BTreeMap::new(),
            admin_responses: BTreeMap::new(),
            last_id: seed << 32,
        };
        (0..node_count).for_each(|index| cluster.start_node(index));
        cluster
    }

    pub fn start_node(&mut self, index: usize) {
        let seed = self.allocate_id();
        self.start_node_with_seed(index, seed);
    }

    pub fn get_process_seed(&self, index: usize) -> u64 {
        self.processes[index].as_ref().unwrap().seed
    }

    /// The seed of an earlier process yields its incarnation.
    pub fn start_node_with_seed(&mut self, index: usize, seed: u64) {
        let storage_config = StorageConfig {
            segment_bytes: 256 << 10,
            latest_format_version: self.latest_versions.get(&index).copied().unwrap_or(LATEST_FORMAT_VERSION),
            ..StorageConfig::from_memory_budget(32 << 20)
        };
        let Opened { storage, log_worker, checkpoint_worker, recovery } =
            Storage::open(self.disks[index].create_disk(), storage_config).unwrap();
        let config = self.configs[index].clone();
        let unix_time = if self.has_correct_clocks {
            Duration::from_nanos(self.now.0)
        } else {
            Duration::from_secs(1_000 * index as u64)
        };
        let node = Node::open(config, storage, recovery, MonotonicTime(0), unix_time, seed).unwrap();
        self.processes[index] = Some(Process {
            node,
            log_worker,
            checkpoint_worker,
            started_at: self.now,
            seed,
            busy_until: MonotonicTime(0),
            prefetch_jobs: VecDeque::new(),
            is_prefetching: false,
        });
    }

    /// Starts a node with an empty disk and the settings of node 0.
    pub fn add_node(&mut self) {
        let peer_address = create_address(self.processes.len());
        self.add_node_with_config(NodeConfig { peer_address, ..self.configs[0].clone() });
    }

    pub fn add_node_with_config(&mut self, config: NodeConfig) {
        let index = self.processes.len();
        let disk = MemoryDisk::new(self.allocate_id());
        self.configs.push(config);
        self.disks.push(disk);
        self.processes.push(None);
        self.start_node(index);
    }

    pub fn crash_node(&mut self, index: usize) {
        self.processes[index] = None;
        self.events.retain(|_, (receiver, _)| *receiver != index);
        for receiver in 0..self.processes.len() {
            self.schedule_event(NETWORK_DELAY, receiver, Event::Disconnect { peer: index });
        }
    }

    pub fn isolate_node(&mut self, index: usize) {
        self.blocked_links.extend((0..self.processes.len()).flat_map(|other| [(index, other), (other, index)]));
    }

    pub fn heal_network(&mut self) {
        self.blocked_links.clear();
        for (sender, receiver, frame) in std::mem::take(&mut self.queued_frames) {
            self.schedule_event(NETWORK_DELAY, receiver, Event::Frame { sender, frame });
        }
    }

    pub fn get_node(&mut self, index: usize) -> &mut Node {
        &mut self.processes[index].as_mut().expect("the node is running").node
    }

    pub fn iterate_nodes(&self) -> impl Iterator<Item = (usize, &Node)> {
        self.processes.iter().enumerate().filter_map(|(index, process)| Some((index, &process.as_ref()?.node)))
    }

    pub fn find_leader(&self, group_id: GroupId) -> usize {
        self.iterate_nodes().find(|(_, node)| node.get_replica_host().is_leader(group_id)).expect("a leader exists").0
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn submit_request(&mut self, index: usize, request: ClientRequest) -> u64 {
        self.submit_delayed_request(index, request, self.now)
    }

    /// Submits a request that has waited in the node's socket since `received_at`.
    pub fn submit_delayed_request(&mut self, index: usize, request: ClientRequest, received_at: MonotonicTime) -> u64 {
        let token = self.allocate_id();
        let process = self.processes[index].as_mut().expect("the node is running");
        process.node.submit_request(
            token,
            request,
            MonotonicTime(received_at.0 - process.started_at.0) + REQUEST_TIMEOUT,
        );
        token
    }

    pub fn wait_for_response(&mut self, token: u64) -> ClientResult {
        self.wait_until(|cluster| cluster.responses.contains_key(&token));
        self.take_response(token).unwrap()
    }

    pub fn take_response(&mut self, token: u64) -> Option<ClientResult> {
        self.responses.remove(&token)
    }

    pub fn execute_request(&mut self, index: usize, request: ClientRequest) -> ClientResult {
        let token = self.submit_request(index, request);
        self.wait_for_response(token)
    }

    pub fn execute_admin_request(&mut self, index: usize, request: AdminRequest) -> AdminResult {
        let token = self.submit_admin_request(index, request);
        self.wait_for_admin_response(token)
    }

    pub fn submit_admin_request(&mut self, index: usize, request: AdminRequest) -> u64 {
        let token = self.allocate_id();
        self.get_node(index).submit_admin_request(token, request);
        token
    }

    pub fn wait_for_admin_response(&mut self, token: u64) -> AdminResult {
        self.wait_until(|cluster| cluster.admin_responses.contains_key(&token));
        self.admin_responses.remove(&token).unwrap()
    }

    /// Waits until every running node hosts a replica, and reports that the cluster is fully replicated.
    pub fn list_leaves(&mut self, gateway: usize, table: &str) -> Vec<TreePartition> {
        match self.execute_admin_request(gateway, AdminRequest::Tree { table: table.into() }) {
            Ok(AdminResponse::Tree(tree)) => {
                tree.partitions.into_iter().filter(|partition| partition.kind != PartitionKind::Forwarder).collect()
            }
            result => panic!("result={result:?}"),
        }
    }

    pub fn wait_for_replication(&mut self) {
        let indices: Vec<usize> = self.iterate_nodes().map(|(index, _)| index).collect();
        self.poll_until(|cluster| {
            indices.iter().all(|&index| {
                let health = cluster.execute_admin_request(index, AdminRequest::Health);
                matches!(health, Ok(AdminResponse::Health(Health { is_fully_replicated: true, .. })))
                    && !cluster.get_node(index).get_replica_host().list_groups().is_empty()
            })
        });
    }

    /// Evaluates `condition`, which may execute requests, every 50 ms until it holds.
    #[track_caller]
    pub fn poll_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + WAIT_TIMEOUT;
        while !condition(self) {
            assert!(self.now < deadline, "the condition is false after timeout={WAIT_TIMEOUT:?}");
            self.advance_time(Duration::from_millis(50));
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.run_next_turn(end) {}
        self.now = end;
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now + WAIT_TIMEOUT;
        while !condition(self) {
            assert!(self.run_next_turn(deadline), "the condition is false after timeout={WAIT_TIMEOUT:?}");
        }
    }

    fn schedule_event(&mut self, delay: Duration, receiver: usize, event: Event) {
        let id = self.allocate_id();
        self.events.insert((self.now + delay, id), (receiver, event));
    }

    /// Returns false if nothing is due until `end`.
    fn run_next_turn(&mut self, end: MonotonicTime) -> bool {
        let timers = self.processes.iter().enumerate().filter_map(|(index, process)| {
            let process = process.as_ref()?;
            let due_at = process.started_at + (process.node.get_next_deadline() - MonotonicTime(0));
            Some((due_at.max(process.busy_until), index))
        });
        let next_event = self.events.first_key_value().map(|(&(time, _), &(index, _))| (time, index));
        let Some((time, index)) = timers.chain(next_event).min().filter(|&(time, _)| time <= end) else { return false };
        // Every turn takes time, so a node that never becomes idle cannot stop the clock.
        self.now = time.max(self.now + Duration::from_nanos(100));
        while let Some(entry) =
            self.events.first_entry().filter(|entry| entry.key().0 <= time && entry.get().0 == index)
        {
            let (_, event) = entry.remove();
            self.deliver_event(index, event);
        }
        self.finish_turn(index);
        true
    }

    fn deliver_event(&mut self, index: usize, event: Event) {
        match (&mut self.processes[index], event) {
            (Some(process), Event::Frame { sender, frame }) => {
                process.node.handle_frame(&self.configs[sender].peer_address, &frame)
            }
            (Some(process), Event::Disconnect { peer }) => {
                process.node.handle_disconnect(&self.configs[peer].peer_address)
            }
            (Some(process), Event::Log(job)) => process.node.handle_storage_event(process.log_worker.run(job)),
            (Some(process), Event::Checkpoint(job)) => {
                process.node.handle_storage_event(process.checkpoint_worker.run(job));
            }
            (Some(process), Event::Prefetched(event)) => {
                process.is_prefetching = false;
                process.node.handle_storage_event(event);
            }
            (None, Event::Frame { sender, .. }) => {
                self.schedule_event(NETWORK_DELAY, sender, Event::Disconnect { peer: index });
            }
            (None, _) => {}
        }
    }

    /// Runs the other nodes until a frame is due at the node `index`. Returns the output of that frame as an early input,
    /// and leaves the turn unfinished.
    pub fn process_next_frame_early(&mut self, index: usize) -> Output {
        let is_frame = |(receiver, event): &(usize, Event)| *receiver == index && matches!(event, Event::Frame { .. });
        self.wait_until(|cluster| cluster.events.values().any(is_frame));
        let key = *self.events.iter().find(|(_, entry)| is_frame(entry)).expect("a frame is in flight").0;
        let (_, event) = self.events.remove(&key).expect("the key exists");
        self.deliver_event(index, event);
        let (process, mut output) = (self.processes[index].as_mut().expect("the node runs"), Output::default());
        process.node.process_early_inputs(MonotonicTime(self.now.0 - process.started_at.0), &mut output).unwrap();
        output
    }

    /// Returns the time until `size_bytes` have left `sender`, which is zero unless it is `capped_sender`.
    fn enqueue_outgoing_bytes(&mut self, sender: usize, size_bytes: usize) -> Duration {
        let Some((_, bytes_per_second)) = self.capped_sender.filter(|&(index, _)| index == sender) else {
            return Duration::ZERO;
        };
        let transfer_time = Duration::from_secs_f64(size_bytes as f64 / bytes_per_second);
        self.capped_sender_idle_at = self.now.max(self.capped_sender_idle_at) + transfer_time;
        self.capped_sender_idle_at - self.now
    }

    pub fn finish_turn(&mut self, index: usize) {
        let Some(process) = self.processes[index].as_mut().filter(|process| process.busy_until <= self.now) else {
            return;
        };
        let count_scans = |node: &Node| node.get_metrics().storage.scan_count;
        let previous_scans = self.scan_duration.map(|duration| (duration, count_scans(&process.node)));
        let mut output = Output::default();
        if let Err(error) = process.node.finish_turn(MonotonicTime(self.now.0 - process.started_at.0), &mut output) {
            assert!(output.frames.is_empty() && output.responses.is_empty(), "error={error}");
            self.failures.push((index, error));
            return self.crash_node(index);
        }
        self.max_turn_bytes = self.max_turn_bytes.max(output.frames.iter().map(|(_, frame)| frame.len()).sum());
        if let Some((scan_duration, previous_count)) = previous_scans {
            process.busy_until = self.now + scan_duration * (count_scans(&process.node) - previous_count) as u32;
        }
        process.prefetch_jobs.extend(output.prefetch_jobs);
        if let Some(job) = process.prefetch_jobs.pop_front_if(|_| !process.is_prefetching) {
            process.is_prefetching = true;
            let duration = if job.has_expired() { Duration::ZERO } else { self.prefetch_duration };
            self.schedule_event(duration, index, Event::Prefetched(job.run()));
        }
        for (address, frame) in output.frames {
            let find_shard = || self.configs.iter().position(|config| config.peer_address == address);
            let Some(receiver) = address.parse().ok().or_else(find_shard) else {
                assert!(self.allows_unknown_addresses, "address={address}");
                continue;
            };
            self.used_links.insert((index, receiver));
            if self.blocked_links.contains(&(index, receiver)) {
                self.queued_frames.push((index, receiver, frame));
            } else if receiver < self.processes.len() {
                let idle_at = self.link_idle_times.entry(receiver).or_default();
                let transfer_time = Duration::from_secs_f64(frame.len() as f64 / self.link_bytes_per_second);
                *idle_at = self.now.max(*idle_at) + transfer_time;
                let delay = NETWORK_DELAY + (*idle_at - self.now) + self.enqueue_outgoing_bytes(index, frame.len());
                let queue_delay =
                    self.slow_link.filter(|slow| slow.0 == receiver).map_or(Duration::ZERO, |slow| slow.1);
                self.schedule_event(delay + queue_delay, receiver, Event::Frame { sender: index, frame });
            }
        }
        let disk_delay =
            self.slow_disk.filter(|(slow_index, _)| *slow_index == index).map_or(DISK_DELAY, |slow| slow.1);
        let jobs = output.log_jobs.into_iter().map(Event::Log);
        for event in jobs.chain(output.checkpoint_jobs.into_iter().map(Event::Checkpoint)) {
            self.schedule_event(disk_delay, index, event);
        }
        self.responses.extend(output.responses);
        self.admin_responses.extend(output.admin_responses);
    }
}

/// Creates and reads items of the form `{id: N, value: N}`.
pub struct Table(pub Arc<TableRecord>);

pub fn create_item(id: u32, value: u32) -> Item {
    Item::from_json(&format!(r#"{{"id":{{"N":"{id}"}},"value":{{"N":"{value}"}}}}"#)).unwrap()
}

impl Table {
    pub fn create_table(cluster: &mut Cluster) -> Self {
        Self::create_dated_table(cluster, TABLE_NAME, Duration::ZERO)
    }

    /// Creates a table through a gateway whose wall clock is ahead by `clock_lead`.
    pub fn create_dated_table(cluster: &mut Cluster, name: &str, clock_lead: Duration) -> Self {
        let request = CatalogRequest::Create {
            name: name.into(),
            key_schema: KeySchema {
                hash_key: KeyAttribute { name: "id".into(), key_type: KeyType::Number },
                sort_key: None,
            },
            settings: Box::default(),
            created_unix_ms: (Duration::from_nanos(cluster.now.0) + clock_lead).as_millis() as u64,
            call: CallIdentity::new(cluster.allocate_id().into(), 1),
        };
        match cluster.execute_request(0, ClientRequest::Catalog(request)) {
            Ok(ClientResponse::Catalog(CatalogResponse::Table(table))) => Self(table),
            result => panic!("result={result:?}"),
        }
    }

    pub fn build_key(&self, id: u32) -> Key {
        self.0.key_schema.build_item_key(self.0.id, &create_item(id, 0)).unwrap()
    }

    pub fn create_write(&self, id: u32, value: u32) -> ItemWrite {
        let action = WriteAction { kind: WriteKind::Put(create_item(id, value)), condition: None };
        ItemWrite { key: self.build_key(id), action, returned_items: ReturnedItems::default() }
    }

    pub fn submit_put(&self, cluster: &mut Cluster, gateway: usize, id: u32, value: u32) -> u64 {
        let call = CallIdentity::new(cluster.allocate_id().into(), 1);
        cluster.submit_request(gateway, ClientRequest::Write(self.create_write(id, value), call))
    }

    #[track_caller]
    pub fn put_items(&self, cluster: &mut Cluster, gateway: usize, ids: std::ops::Range<u32>, value: u32) {
        for token in ids.map(|id| self.submit_put(cluster, gateway, id, value)).collect::<Vec<_>>() {
            let result = cluster.wait_for_response(token);
            assert!(matches!(result, Ok(ClientResponse::Write(Ok(_)))), "result={result:?}");
        }
    }

    pub fn create_transaction(&self, token: u64, writes: Vec<ItemWrite>) -> ClientRequest {
        let ledger_key = build_key(TableId::LEDGER, &token.to_le_bytes(), b"");
        let call = CallIdentity::new(token.into(), 1);
        ClientRequest::Transaction(WriteTransaction {
            ledger_key,
            digest: writes.len() as u128,
            call,
            writes,
            upload_duration: Duration::ZERO,
        })
    }

    pub fn read_items(&self, cluster: &mut Cluster, gateway: usize, ids: std::ops::Range<u32>) -> Vec<Option<Item>> {
        match cluster.execute_request(gateway, ClientRequest::Read(ids.map(|id| self.build_key(id)).collect(), 1)) {
            Ok(ClientResponse::Items(items)) => items.into_vec(),
            result => panic!("result={result:?}"),
        }
    }

    #[track_caller]
    pub fn assert_values(&self, cluster: &mut Cluster, gateway: usize, ids: std::ops::Range<u32>, value: u32) {
        let expected_items: Vec<_> = ids.clone().map(|id| Some(create_item(id, value))).collect();
        assert_eq!(self.read_items(cluster, gateway, ids), expected_items);
    }

    pub fn list_leaves(&self, cluster: &mut Cluster, gateway: usize) -> Vec<TreePartition> {
        cluster.list_leaves(gateway, TABLE_NAME)
    }

    /// Splits the leaf that holds the highest keys, and migrates its upper half to the next data group.
    pub fn split_and_migrate(&self, cluster: &mut Cluster, gateway: usize) {
        let find_last_leaf = |cluster: &mut Cluster| {
            let leaves = self.list_leaves(cluster, gateway).into_iter();
            leaves.max_by(|left, right| left.start_fraction.total_cmp(&right.start_fraction))
        };
        let parent = find_last_leaf(cluster).unwrap();
        let request = AdminRequest::Split { table: TABLE_NAME.into(), partition_id: parent.id };
        cluster.execute_admin_request(gateway, request).unwrap();
        cluster.poll_until(|cluster| find_last_leaf(cluster).is_some_and(|leaf| leaf.id != parent.id));

        let groups = &cluster.get_node(gateway).get_map().groups;
        let mut later_groups = groups.keys().filter(|&&id| id > parent.group_id).chain(groups.keys().skip(1));
        let destination = later_groups.next().copied();
        let partition_id = find_last_leaf(cluster).unwrap().id;
        let request = AdminRequest::Migrate { table: TABLE_NAME.into(), partition_id, destination };
        cluster.execute_admin_request(gateway, request).unwrap();
        cluster.poll_until(|cluster| find_last_leaf(cluster).map(|leaf| leaf.group_id) == destination);
    }
}
