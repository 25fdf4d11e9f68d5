//! Real agents and a real controller over an in-memory store, with modelled replica groups, in virtual time.

use bytes::Bytes;
use coppicedb_controller::*;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

/// The delay of a message, a disk write and a commit.
const STEP: Duration = Duration::from_millis(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const CATALOG_CALL_ID: u64 = u64::MAX;

/// Unlike [`MemoryGroupStore`], it commits writes one step later, and can discard them until then.
#[derive(Default)]
struct DelayedCommitStore {
    entries: BTreeMap<(Column, Key), Bytes>,
    /// The previous value of each uncommitted write.
    undo_log: Vec<((Column, Key), Option<Bytes>)>,
    commit_index: LogIndex,
}

impl DelayedCommitStore {
    fn set_value(&mut self, key: (Column, Key), value: Option<Bytes>) -> Option<Bytes> {
        match value {
            Some(value) => self.entries.insert(key, value),
            None => self.entries.remove(&key),
        }
    }
}

impl GroupStore for DelayedCommitStore {
    fn get(&mut self, column: Column, key: &[u8]) -> Option<Bytes> {
        self.entries.get(&(column, Key::copy_from_slice(key))).cloned()
    }

    fn scan(&mut self, column: Column, range: &KeyRange, _: Direction, visitor: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let mut entries = self.entries.range((column, range.start.clone())..(column, range.end.clone()));
        entries.all(|((_, key), value)| visitor(key, value));
    }

    fn write(&mut self, effect: Effect) {
        let (key, value) = match effect {
            Effect::Put { column, key, value } => ((column, key), Some(value)),
            Effect::Delete { column, key } => ((column, key), None),
            _ => panic!("unexpected effect {effect:?}"),
        };
        let previous = self.set_value(key.clone(), value);
        self.undo_log.push((key, previous));
    }

    fn take_read_dependency(&mut self) -> LogIndex {
        self.get_write_index()
    }

    fn get_write_index(&self) -> LogIndex {
        self.commit_index + u64::from(!self.undo_log.is_empty())
    }

    fn get_commit_index(&self) -> LogIndex {
        self.commit_index
    }

    fn get_term(&self) -> Term {
        1
    }
}

struct NoRoutes;

impl RouteSource for NoRoutes {
    fn find_group(&self, _key: &[u8]) -> Option<GroupId> {
        None
    }
}

#[derive(Default)]
pub struct Group {
    pub voters: Vec<NodeId>,
    pub leader: Option<NodeId>,
    pub load: GroupLoad,
    pub inspection: Inspection,
    pub commands: Vec<GroupCommand>,
    /// The replica on this node has a different checksum.
    pub damaged_node: Option<NodeId>,
    term: Term,
    target: Vec<NodeId>,
    checksum_index: LogIndex,
}

pub struct Node {
    pub config: AgentConfig,
    pub agent: Option<Agent>,
    pub stored: Option<Bytes>,
    stored_changes: Option<Bytes>,
    unsynced: Option<Bytes>,
}

struct NodeView<'a> {
    node_id: NodeId,
    groups: &'a BTreeMap<GroupId, Group>,
    live_nodes: &'a BTreeMap<NodeId, usize>,
    led_groups: &'a BTreeMap<NodeId, Vec<GroupId>>,
}

impl LocalNode for NodeView<'_> {
    fn list_led_groups(&self) -> Vec<LedGroup> {
        let describe = |&id| {
            let Group { term, voters, load, .. } = &self.groups[&id];
            let healthy_voters = voters.iter().copied().filter(|voter| self.live_nodes.contains_key(voter)).collect();
            LedGroup {
                id,
                term: *term,
                voters: voters.clone(),
                healthy_voters,
                full_voters: Vec::new(),
                load: load.clone(),
            }
        };
        self.led_groups.get(&self.node_id).into_iter().flatten().map(describe).collect()
    }

    fn list_replicas(&self) -> Vec<HostedReplica> {
        let describe = |(&group_id, group): (&GroupId, &Group)| HostedReplica {
            group_id,
            awaited_nodes: Vec::new(),
            is_stalled: false,
            is_hashing: false,
            survivor: Default::default(),
            checksum: Some((group.checksum_index, u64::from(group.damaged_node == Some(self.node_id)))),
        };
        self.groups.iter().filter(|(_, group)| group.voters.contains(&self.node_id)).map(describe).collect()
    }

    fn list_replica_peers(&self) -> BTreeSet<NodeId> {
        let groups = self.groups.values().filter(|group| group.voters.contains(&self.node_id));
        groups.flat_map(|group| group.voters.clone()).collect()
    }

    fn find_disk_objection(&self) -> Option<String> {
        None
    }

    fn get_disk_space(&self) -> DiskSpace {
        DiskSpace::default()
    }
}

struct Call {
    caller: usize,
    call_id: u64,
    group_id: GroupId,
    request: GroupRequest,
    expires_at: MonotonicTime,
}

#[derive(Default)]
pub struct Cluster {
    pub now: MonotonicTime,
    pub nodes: Vec<Node>,
    pub groups: BTreeMap<GroupId, Group>,
    /// The controller group has no leader.
    pub is_controller_stopped: bool,
    /// The probability that a message is lost, and that the controller changes leader in a step.
    pub fault_probability: f64,
    /// Counts the messages between agents and their bytes.
    pub traffic: (u64, u64),
    pub controller_time: Duration,
    rng: Option<fastrand::Rng>,
    live_nodes: BTreeMap<NodeId, usize>,
    led_groups: BTreeMap<NodeId, Vec<GroupId>>,
    addresses: BTreeMap<PeerAddress, usize>,
    store: DelayedCommitStore,
    controller: Option<(Term, Controller)>,
    controller_outputs: Vec<(Barrier, LeaderOutput)>,
    messages: VecDeque<(PeerAddress, Bytes)>,
    calls: VecDeque<Call>,
    long_polls: BTreeMap<RequestId, Call>,
    admin_results: BTreeMap<u64, AdminResult>,
    catalog_result: Option<Option<CatalogResponse>>,
    last_id: u64,
}

pub fn format_address(index: usize) -> PeerAddress {
    format!("host{index}:7000").into()
}

impl Cluster {
    /// Starts waiting nodes that all have only the first node as their join address.
    pub fn start(seed: u64, node_count: usize) -> Self {
        let mut cluster = Self { rng: Some(fastrand::Rng::with_seed(seed)), ..Self::default() };
        (0..node_count).for_each(|_| cluster.add_node());
        cluster
    }

    pub fn bootstrap_nodes(seed: u64, node_count: usize) -> Self {
        let mut cluster = Self::start(seed, node_count);
        cluster.run_admin(0, AdminRequest::Init).unwrap();
        cluster
    }

    fn get_rng(&mut self) -> &mut fastrand::Rng {
        self.rng.as_mut().unwrap()
    }

    pub fn add_node(&mut self) {
        let index = self.nodes.len();
        let node = NodeRecord {
            peer_address: format_address(index),
            api_url: format!("http://host{index}:8000"),
            machine: format!("host{index}"),
            ..NodeRecord::from_id(NodeId(0))
        };
        let config = AgentConfig {
            node,
            join_addresses: vec![format_address(0)],
            cluster_settings: Default::default(),
            read_unix_seconds: || 1_000,
            read_unix_time: || Duration::from_millis(1_000_250),
            read_clock_error: || Some(Duration::ZERO),
            read_max_confirmed_seconds: || u64::MAX,
        };
        self.nodes.push(Node { config, agent: None, stored: None, stored_changes: None, unsynced: None });
        self.wipe_node(index);
    }

    pub fn get_id(&self, index: usize) -> NodeId {
        self.nodes[index].config.node.id
    }

    pub fn get_agent(&self, index: usize) -> &Agent {
        self.nodes[index].agent.as_ref().unwrap()
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].agent = None;
        self.nodes[index].unsynced = None;
        self.live_nodes.remove(&self.get_id(index));
        self.addresses.retain(|_, other| *other != index);
        self.calls.retain(|call| call.caller != index);
        self.long_polls.retain(|_, call| call.caller != index);
        self.advance_groups();
    }

    pub fn start_node(&mut self, index: usize) {
        let seed = self.get_rng().u64(..);
        let node = &mut self.nodes[index];
        let controller = self.groups.get(&GroupId::CONTROLLER);
        let has_replica = controller.is_some_and(|group| group.voters.contains(&node.config.node.id));
        let records = [node.stored.as_deref(), node.stored_changes.as_deref()];
        node.agent = Some(Agent::new(node.config.clone(), records, has_replica, seed, self.now).unwrap());
        self.live_nodes.insert(node.config.node.id, index);
        self.addresses.insert(node.config.node.peer_address.clone(), index);
    }

    /// Restarts the controller on a map without the record of the absence timeouts, as format 8 has stored it.
    pub fn load_format_8_map(&mut self) {
        self.store.entries.remove(&(Column(1), Key::from_short_slice(&[8]))).unwrap();
        self.controller = None;
    }

    pub fn wipe_node(&mut self, index: usize) {
        self.stop_node(index);
        self.nodes[index].stored = None;
        self.nodes[index].stored_changes = None;
        let node_id = NodeId(self.get_rng().u64(1..1 << 40));
        self.nodes[index].config.node.id = node_id;
        self.nodes[index].config.node.process_id = node_id;
        self.start_node(index);
    }

    /// Loses the messages on their way to the node at `peer_index`, and reports that to the node at `index`.
    pub fn reset_connection(&mut self, index: usize, peer_index: usize) {
        self.run_agent(index, Vec::new());
        let peer_address = format_address(peer_index);
        self.messages.retain(|(address, _)| *address != peer_address);
        self.nodes[index].agent.as_mut().unwrap().handle_peer_unreachable(self.now, &peer_address);
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis() / STEP.as_millis()).for_each(|_| self.run_step());
    }

    /// Returns the virtual time until `condition` held.
    #[track_caller]
    pub fn run_until(&mut self, timeout: Duration, mut condition: impl FnMut(&mut Self) -> bool) -> Duration {
        let started_at = self.now;
        while !condition(self) {
            assert!(self.now - started_at < timeout, "the condition is still false after timeout={timeout:?}");
            self.run_step();
        }
        self.now - started_at
    }

    pub fn submit_admin(&mut self, index: usize, request: AdminRequest) -> u64 {
        self.last_id += 1;
        self.nodes[index].agent.as_mut().unwrap().handle_admin_request(self.now, self.last_id, request);
        self.last_id
    }

    pub fn await_admin(&mut self, request_id: u64) -> AdminResult {
        self.run_until(Duration::from_secs(150), |cluster| cluster.admin_results.contains_key(&request_id));
        self.admin_results.remove(&request_id).unwrap()
    }

    pub fn run_admin(&mut self, index: usize, request: AdminRequest) -> AdminResult {
        let request_id = self.submit_admin(index, request);
        self.await_admin(request_id)
    }

    /// Returns `None` if the outcome is unknown.
    pub fn run_catalog(&mut self, caller: usize, request: CatalogRequest) -> Option<CatalogResponse> {
        self.queue_call(caller, CATALOG_CALL_ID, GroupId::CONTROLLER, encode_catalog_request(request));
        self.run_until(2 * CALL_TIMEOUT, |cluster| cluster.catalog_result.is_some());
        self.catalog_result.take().unwrap()
    }

    fn queue_call(&mut self, caller: usize, call_id: u64, group_id: GroupId, request: GroupRequest) {
        self.calls.push_back(Call { caller, call_id, group_id, request, expires_at: self.now + CALL_TIMEOUT });
    }

    fn finish_call(&mut self, call: Call, result: GroupResult) {
        let agent = self.nodes[call.caller].agent.as_mut().unwrap();
        if call.call_id == CATALOG_CALL_ID {
            self.catalog_result = Some(result.ok().and_then(|reply| agent.handle_catalog_response(self.now, reply)));
        } else {
            agent.handle_call_result(self.now, call.call_id, result);
        }
    }

    fn is_fault_due(&mut self) -> bool {
        self.get_rng().f64() < self.fault_probability
    }

    fn run_step(&mut self) {
        self.now = self.now + STEP;
        self.advance_groups();
        self.commit_controller();
        for call in std::mem::take(&mut self.calls) {
            self.deliver_call(call);
        }
        self.run_controller(|controller, context| {
            if context.now >= controller.get_next_tick() {
                controller.handle_tick(context);
            }
        });
        let mut inboxes: BTreeMap<usize, Vec<Bytes>> = BTreeMap::new();
        for (address, message) in std::mem::take(&mut self.messages) {
            if let (Some(&index), false) = (self.addresses.get(&address).copied().as_ref(), self.is_fault_due()) {
                inboxes.entry(index).or_default().push(message);
            }
        }
        for index in 0..self.nodes.len() {
            self.run_agent(index, inboxes.remove(&index).unwrap_or_default());
        }
    }

    /// Elects leaders, and takes one step towards each target.
    fn advance_groups(&mut self) {
        let changes_controller = self.is_fault_due();
        self.led_groups.clear();
        for (&group_id, group) in &mut self.groups {
            let get_map = |id: &NodeId| Some(self.nodes[*self.live_nodes.get(id)?].agent.as_ref()?.get_map());
            let is_live = |id: &NodeId| get_map(id).is_some_and(|map| map.cluster_id != 0);
            let live_voters: Vec<NodeId> = group.voters.iter().copied().filter(is_live).collect();
            let is_controller = group_id == GroupId::CONTROLLER;
            let can_lead = live_voters.len() * 2 > group.voters.len()
                && !(is_controller && (self.is_controller_stopped || changes_controller));
            let candidates = group.target.first().into_iter().chain(&group.leader).chain(&live_voters);
            let leader = candidates.copied().find(|id| can_lead && live_voters.contains(id));
            if std::mem::replace(&mut group.leader, leader) != leader {
                group.term += 1;
                group.target = Vec::new();
            }
            let Some(leader) = leader else { continue };
            if let Some(record) = get_map(&leader).unwrap().groups.get(&group_id) {
                group.target.clone_from(&record.target_members);
            }
            self.led_groups.entry(leader).or_default().push(group_id);
            group.load.drop_version = group.load.drop_version.max(get_map(&leader).unwrap().drop_version);
            match group.target.iter().find(|id| !group.voters.contains(id)) {
                Some(added) if is_live(added) => group.voters.push(*added),
                Some(_) => {}
                None => group.voters.retain(|id| group.target.is_empty() || group.target.contains(id) || *id == leader),
            }
        }
    }

    /// Commits the controller's writes and releases its outputs, or discards both if its leader has changed.
    fn commit_controller(&mut self) {
        let group = self.groups.get(&GroupId::CONTROLLER);
        if self.controller.as_ref().map(|(term, _)| *term) != group.filter(|g| g.leader.is_some()).map(|g| g.term) {
            while let Some((key, value)) = self.store.undo_log.pop() {
                self.store.set_value(key, value);
            }
            self.controller = None;
            self.controller_outputs.clear();
            self.calls.extend(std::mem::take(&mut self.long_polls).into_values());
        }
        self.store.commit_index = self.store.get_write_index();
        self.store.undo_log.clear();
        for (_, output) in std::mem::take(&mut self.controller_outputs) {
            self.execute_controller_output(output);
        }
    }

    fn execute_controller_output(&mut self, output: LeaderOutput) {
        match output {
            LeaderOutput::Reply { request_id, result } => {
                let result = if self.is_fault_due() { Err(GroupError::Unknown) } else { result };
                if let Some(call) = self.long_polls.remove(&request_id) {
                    self.finish_call(call, result);
                }
            }
            LeaderOutput::Call { group_id, request: GroupRequest::Command(command), .. } => {
                self.groups.get_mut(&group_id).unwrap().commands.push(command);
            }
            LeaderOutput::Resume(request_id) => {
                self.run_controller(|controller, context| controller.resume_request(context, request_id));
            }
            _ => panic!("unexpected output {output:?}"),
        }
    }

    fn run_controller(&mut self, action: impl FnOnce(&mut Controller, &mut LeaderContext<'_>)) {
        let Some(&Group { leader: Some(leader), term, .. }) = self.groups.get(&GroupId::CONTROLLER) else { return };
        let mut context = LeaderContext {
            store: &mut self.store,
            clock: &mut HybridClock::new(Duration::ZERO, self.now),
            now: self.now,
            map: self.nodes[self.live_nodes[&leader]].agent.as_ref().unwrap().get_map(),
            routes: &NoRoutes,
            rng: self.rng.as_mut().unwrap(),
            counters: &mut PartitionCounters::default(),
            is_storage_saturated: false,
            format_version: 0,
            queueing_delay: Duration::ZERO,
            budget: &Default::default(),
            outputs: &mut self.controller_outputs,
        };
        let started_at = Instant::now();
        action(
            &mut self.controller.get_or_insert_with(|| (term, Controller::load(&mut context, Default::default()))).1,
            &mut context,
        );
        self.controller_time += started_at.elapsed();
        let commit_index = self.store.commit_index;
        let ready_outputs = self.controller_outputs.extract_if(.., |(barrier, _)| barrier.index <= commit_index);
        for (_, output) in ready_outputs.collect::<Vec<_>>() {
            self.execute_controller_output(output);
        }
    }

    fn deliver_call(&mut self, call: Call) {
        let Some(group) = self.groups.get_mut(&call.group_id).filter(|group| group.leader.is_some()) else {
            return if self.now < call.expires_at {
                self.calls.push_back(call)
            } else {
                self.finish_call(call, Err(GroupError::NotLeader { leader: None }))
            };
        };
        match call.request.clone() {
            GroupRequest::Ping => self.finish_call(call, Ok(GroupResponse::Done)),
            GroupRequest::Inspect(_) => {
                let response = GroupResponse::Inspection(group.inspection.clone());
                self.finish_call(call, Ok(response));
            }
            GroupRequest::Command(command) => {
                group.commands.push(command);
                self.finish_call(call, Ok(GroupResponse::Command(Ok("started".into()))));
            }
            request => {
                self.last_id += 1;
                let request_id = RequestId(self.last_id);
                let deadline = call.expires_at;
                self.long_polls.insert(request_id, call);
                self.run_controller(|controller, context| {
                    controller.handle_request(context, request_id, request, deadline)
                });
            }
        }
    }

    fn run_agent(&mut self, index: usize, messages: Vec<Bytes>) {
        let node = &mut self.nodes[index];
        let Some(agent) = &mut node.agent else { return };
        let node_id = node.config.node.id;
        let view =
            NodeView { node_id, groups: &self.groups, live_nodes: &self.live_nodes, led_groups: &self.led_groups };
        if let Some(record) = node.unsynced.take() {
            node.stored = Some(record);
            agent.handle_persisted(self.now);
        }
        messages.iter().for_each(|message| agent.handle_message(self.now, &view, message, true));
        if self.now >= agent.get_next_tick() {
            agent.handle_tick(self.now, &view);
        }
        for output in agent.take_outputs() {
            match output {
                AgentOutput::Send { address, message, .. } => {
                    self.traffic = (self.traffic.0 + 1, self.traffic.1 + message.len() as u64);
                    self.messages.push_back((address, message));
                }
                AgentOutput::Call { call_id, group_id, request, .. } => {
                    self.queue_call(index, call_id, group_id, request)
                }
                AgentOutput::PublishMap(_) | AgentOutput::RaiseFormatVersion(_) => {}
                AgentOutput::Persist(record) => assert!(self.nodes[index].unsynced.replace(record).is_none()),
                AgentOutput::PersistChanges(record) => self.nodes[index].stored_changes = Some(record),
                AgentOutput::CreateGroup(group_id) => {
                    let group = Group { voters: vec![node_id], ..Group::default() };
                    assert!(self.groups.insert(group_id, group).is_none(), "group_id={group_id} was created twice");
                }
                AgentOutput::SuspectPath(_) | AgentOutput::TrustDisk | AgentOutput::RecoverGroup { .. } => {}
                AgentOutput::StartChecksum(group_id) => self.groups.get_mut(&group_id).unwrap().checksum_index += 1,
                AgentOutput::AdminResponse { request_id, result } => {
                    drop(self.admin_results.insert(request_id, result))
                }
            }
        }
    }
}
