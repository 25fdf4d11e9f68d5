//! The node's inputs, and the turn that processes them.
//!
//! Invariants: inputs are only queued, and are processed with a clock reading that was taken after they arrived. A
//! pause of the process therefore cannot make an expired write look current. No output leaves a turn in which the
//! storage has failed. Only agent messages are accepted from another cluster.

use crate::control::AGENT_RECORD_KEY;
use crate::frame::{Deadline, Header, LinkMessage, Message, RelayPurpose, decode_messages};
use crate::groups::{GroupContext, IncomingRequest, LeadershipId, LedGroups, Requester};
use crate::links::LinkEvent;
use crate::peers::{Peers, RouterTransport};
use crate::retries::RetryLookup;
use crate::stalls::StallMonitor;
use crate::{NodeConfig, NodeError, NodeMetrics, Output, PeerCounters};
use coppicedb_controller::{AdminRequest, AdminResult, Agent, AgentConfig};
use coppicedb_partition::PartitionLeader;
use coppicedb_protocol::*;
use coppicedb_replica::{ReplicaHost, ReplicaMessage};
use coppicedb_router::{Router, RouterContext, RouterMessage};
use coppicedb_storage::{LogSequence, Recovery, Storage, StorageEvent};
use slab::Slab;
use std::sync::Arc;
use std::time::Duration;

/// How long a call of a leader is retried.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a shutdown waits for acknowledged transactions to finish. Recovery finishes the rest.
const SHUTDOWN_COMMIT_TIMEOUT: Duration = Duration::from_millis(300);

enum Input {
    /// Precedes the messages of its frame.
    Header(PeerAddress, Header, Option<Relay>),
    Message(Message),
    Disconnect(PeerAddress),
    Request {
        token: u64,
        request: ClientRequest,
        deadline: MonotonicTime,
    },
    Admin {
        token: u64,
        request: Box<AdminRequest>,
    },
}

/// The node that forwarded a frame.
#[derive(Clone, Copy)]
struct Relay {
    node_id: NodeId,
    purpose: RelayPurpose,
}

/// How the messages of a frame are treated.
#[derive(Clone, Copy)]
enum Sender {
    Member(NodeId),
    /// It addressed a node that used to have this node's address.
    Misdirected(NodeId),
    /// It belongs to another cluster, or one of the two nodes belongs to none.
    Foreign,
}

/// Who receives the result of a call through the router.
pub(crate) enum CallOrigin {
    Leader { id: LeadershipId, call_id: u64 },
    Agent { call_id: u64 },
    Catalog { token: u64, is_read: bool },
    RetryLookup { index: usize },
}

/// One node of a cluster.
pub struct Node {
    pub(crate) now: MonotonicTime,
    pub(crate) map: Arc<ClusterMap>,
    pub(crate) host: ReplicaHost,
    pub(crate) groups: LedGroups,
    pub(crate) router: Router,
    pub(crate) agent: Agent,
    pub(crate) peers: Peers,
    pub(crate) stalls: StallMonitor,
    pub(crate) call_origins: Slab<CallOrigin>,
    pub(crate) retry_lookups: Slab<RetryLookup>,
    pub(crate) unsynced_agent_record: Option<LogSequence>,
    pub(crate) admin_responses: Vec<(u64, AdminResult)>,
    clock: HybridClock,
    inputs: Vec<Input>,
    replica_messages: Vec<(NodeId, ReplicaMessage)>,
    shutdown_started_at: Option<MonotonicTime>,
}

impl Node {
    /// Recovers a node from its storage. The wall clock read `unix_time` at `now`. `seed` must be random for each
    /// process: it yields the id of a new node and the process's incarnation.
    pub fn open(
        config: NodeConfig,
        storage: Storage,
        recovery: Recovery,
        now: MonotonicTime,
        unix_time: Duration,
        seed: u64,
    ) -> Result<Self, NodeError> {
        let NodeConfig { peer_address, api_url, machine, zone, thread_count, mut replica, mut router, .. } = config;
        replica.log_memory_bytes = replica.log_memory_bytes.min((config.memory_bytes / 8) as usize);
        router.max_in_flight_bytes = router.max_in_flight_bytes.min(config.memory_bytes / 8);

        let mut rng = fastrand::Rng::with_seed(seed);
        let host = ReplicaHost::open(storage, recovery, replica, NodeId(rng.u64(1..1 << 40)), rng.u64(..), now);
        let id = host.get_node_id();
        let agent_config = AgentConfig {
            node: NodeRecord { id, peer_address, api_url, machine, zone, thread_count, state: NodeState::Up },
            join_addresses: config.join_addresses,
            cluster_settings: config.settings,
            read_unix_seconds: config.read_unix_seconds,
        };
        let agent_record = host.get_node_record(AGENT_RECORD_KEY).map(|record| &record[..]);
        let mut node = Self {
            now,
            map: Arc::default(),
            agent: Agent::new(agent_config, agent_record, rng.u64(..), now)?,
            host,
            groups: LedGroups::new(config.partition, config.memory_bytes / 4, rng.fork()),
            router: Router::new(&router, id, rng.u64(..)),
            peers: Peers::new(id, rng.u64(..), config.batching),
            stalls: StallMonitor::default(),
            call_origins: Slab::new(),
            retry_lookups: Slab::new(),
            unsynced_agent_record: None,
            admin_responses: Vec::new(),
            clock: HybridClock::new(unix_time, now),
            inputs: Vec::new(),
            replica_messages: Vec::new(),
            shutdown_started_at: None,
        };
        node.apply_map(node.agent.get_map().clone());
        node.run_agent(|_, _, _| {});
        node.check_storage()?;
        Ok(node)
    }

    /// Queues the messages of a frame from the node that listens at `from`. A malformed frame is dropped whole.
    pub fn handle_frame(&mut self, from: &PeerAddress, frame: &[u8]) {
        let input_count = self.inputs.len();
        if self.queue_frame(from, frame, None).is_none() {
            let counters = &mut self.peers.counters;
            self.inputs.truncate(input_count);
            counters.malformed_frame_count += 1;
            if counters.malformed_frame_count.is_power_of_two() {
                let (size_bytes, format_version) = (frame.len(), frame.first());
                tracing::warn!(from = &**from, size_bytes, format_version, "dropping a malformed frame");
            }
        }
    }

    /// Notes that the connection to `address` closed or could not be opened, so that frames may have been lost.
    pub fn handle_disconnect(&mut self, address: &PeerAddress) {
        self.inputs.push(Input::Disconnect(address.clone()));
    }

    /// Replaces the set of peers whose connections have a backlog. Their large reads are refused.
    pub fn set_backlogged_peers(&mut self, addresses: Vec<PeerAddress>) {
        self.peers.backlogged_addresses = addresses;
    }

    /// Queues a client's request. It gets exactly one entry in [`Output::responses`], at the latest about half a second
    /// after `deadline`. No write of it is executed after `deadline`.
    pub fn submit_request(&mut self, token: u64, request: ClientRequest, deadline: MonotonicTime) {
        self.inputs.push(Input::Request { token, request, deadline });
    }

    /// Queues an admin request, whose `token` is unique among those in progress. It gets exactly one entry in
    /// [`Output::admin_responses`].
    pub fn submit_admin_request(&mut self, token: u64, request: AdminRequest) {
        self.inputs.push(Input::Admin { token, request: Box::new(request) });
    }

    /// Receives the outcome of a job.
    pub fn handle_storage_event(&mut self, event: StorageEvent) {
        self.host.get_storage_mut().handle_event(event);
    }

    /// Refuses further client requests and hands off every leadership. See [`Self::is_shutdown_complete`].
    pub fn begin_shutdown(&mut self) {
        self.shutdown_started_at.get_or_insert(self.now);
        self.host.begin_shutdown();
    }

    /// Returns whether the process can exit without causing an election or a recovery. The caller bounds its wait.
    pub fn is_shutdown_complete(&self) -> bool {
        let has_waited = |started_at| self.now - started_at >= SHUTDOWN_COMMIT_TIMEOUT;
        self.host.is_shutdown_finished()
            && (self.router.get_call_count() <= self.call_origins.len()
                || self.shutdown_started_at.is_some_and(has_waited))
    }

    /// Processes the queued inputs and the timers, and appends the results to `output`. `now` must be read after the
    /// last input arrived. After an error, `output` is unchanged and the node must be dropped.
    pub fn finish_turn(&mut self, now: MonotonicTime, output: &mut Output) -> Result<(), NodeError> {
        self.check_storage()?;
        self.now = self.now.max(now);
        self.peers.now = self.now;
        self.clock.advance_to(now);
        self.process_inputs();
        self.peers.links.handle_tick(&self.map, self.now);
        self.handle_link_events();
        self.run_groups(|groups, context| {
            groups.handle_events(context);
            groups.handle_prefetches(context);
            groups.handle_tick(context);
        });
        self.tick_agent();
        self.run_router(|router, context| router.handle_tick(context));
        self.process_local_work();

        self.host.finish_turn(self.now, &mut self.replica_messages);
        for (node_id, message) in self.replica_messages.drain(..) {
            self.peers.send_message(&self.map, node_id, Message::Replica(message));
        }
        self.process_local_work();
        self.check_storage()?;
        self.fill_output(output);
        Ok(())
    }

    /// Returns the time at which [`Self::finish_turn`] is due even without an input. It can be in the past.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        if !self.inputs.is_empty() {
            return self.now;
        }
        let deadline = self
            .host
            .get_next_deadline()
            .min(self.groups.get_next_deadline())
            .min(self.agent.get_next_tick())
            .min(self.peers.get_next_flush());
        self.router.get_next_deadline().map_or(deadline, |router_deadline| router_deadline.min(deadline))
    }

    /// Returns the node's copy of the cluster map. A turn that changes it replaces the `Arc`.
    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// Returns the id of the node's data directory.
    pub fn get_node_id(&self) -> NodeId {
        self.peers.node_id
    }

    /// Returns the replicas, for inspection.
    pub fn get_replica_host(&self) -> &ReplicaHost {
        &self.host
    }

    /// Returns the data groups that the node leads, with their terms, for inspection.
    pub fn iterate_partition_leaders(&self) -> impl Iterator<Item = (GroupId, Term, &PartitionLeader)> {
        self.groups.iterate_partition_leaders()
    }

    /// Returns whether a new client request would probably be refused, whatever it is.
    pub fn is_overloaded(&self) -> bool {
        self.router.is_overloaded()
    }

    /// Returns the counters and current sizes.
    pub fn get_metrics(&self) -> NodeMetrics {
        NodeMetrics {
            partition: self.groups.get_counters().clone(),
            router: self.router.get_counters(),
            replica: self.host.get_statistics(),
            storage: self.host.get_storage().get_statistics(),
            peers: PeerCounters { detour_count: self.peers.links.detour_count, ..self.peers.counters },
            queueing_delay: self.peers.batching.get_queueing_delay(),
            relayed_peer_count: self.peers.links.count_detours(),
            route_count: self.router.get_routes().get_route_count(),
            call_count: self.router.get_call_count(),
            led_group_count: self.groups.get_group_count(),
            unavailable_group_count: self.stalls.count_stalled_groups(),
        }
    }

    pub(crate) fn start_call(
        &mut self,
        origin: CallOrigin,
        group_id: GroupId,
        request: GroupRequest,
        deadline: Option<MonotonicTime>,
    ) {
        let (token, deadline) = (self.call_origins.insert(origin) as u64, deadline.unwrap_or(self.now + CALL_TIMEOUT));
        self.run_router(|router, context| router.submit_call(context, token, group_id, request, deadline));
    }

    fn check_storage(&self) -> Result<(), NodeError> {
        self.host.get_storage().get_failure().map_or(Ok(()), |error| Err(error.clone().into()))
    }

    fn run_router(&mut self, action: impl FnOnce(&mut Router, &mut RouterContext<'_>)) {
        let (now, map) = (self.now, &*self.map);
        let transport = &mut RouterTransport { peers: &mut self.peers, host: &self.host, map, now };
        action(&mut self.router, &mut RouterContext { now, map, clock: &mut self.clock, transport });
    }

    fn run_groups(&mut self, action: impl FnOnce(&mut LedGroups, &mut GroupContext<'_>)) {
        let Self { host, peers, clock, map, router, now, .. } = self;
        action(&mut self.groups, &mut GroupContext { host, peers, clock, map, routes: router.get_routes(), now: *now });
    }

    /// Queues the messages of `frame`, and after them those of the frames that it forwards. Returns `None` if any of
    /// them is malformed.
    fn queue_frame(&mut self, from: &PeerAddress, frame: &[u8], relay: Option<Relay>) -> Option<()> {
        let (header, messages) = Header::read_from(frame)?;
        self.inputs.push(Input::Header(from.clone(), header, relay));
        // Only a hop of the grid can itself take a detour, which bounds the recursion.
        let may_contain = |purpose| {
            relay.is_none_or(|relay| {
                relay.purpose == RelayPurpose::Detour && matches!(purpose, RelayPurpose::Grid { .. })
            })
        };
        let mut forwarded_frames = Vec::new();
        let queue_message = |message| match message {
            Message::Link(LinkMessage::Forwarded { origin, purpose, frame }) if may_contain(purpose) => {
                forwarded_frames.push((origin, frame, Relay { node_id: header.sender, purpose }));
            }
            message => self.inputs.push(Input::Message(message)),
        };
        decode_messages(messages, queue_message).ok()?;
        forwarded_frames
            .into_iter()
            .try_for_each(|(origin, frame, relay)| self.queue_frame(&origin, &frame, Some(relay)))
    }

    fn process_inputs(&mut self) {
        let mut inputs = std::mem::take(&mut self.inputs);
        let (mut sender, mut relay_id) = (Sender::Foreign, None);
        for input in inputs.drain(..) {
            match input {
                Input::Header(address, header, relay) => {
                    (sender, relay_id) =
                        (self.handle_header(address, &header, relay), relay.map(|relay| relay.node_id));
                }
                Input::Message(Message::Link(message)) => self.handle_link_message(sender, relay_id, message),
                Input::Message(message) => self.handle_message(sender, message),
                Input::Disconnect(address) => self.handle_lost_address(&address),
                Input::Request { token, request, deadline } => self.start_request(token, request, deadline),
                Input::Admin { token, request } => {
                    self.run_agent(|agent, now, _| agent.handle_admin_request(now, token, *request));
                }
            }
        }
        self.inputs = inputs;
    }

    fn handle_header(&mut self, address: PeerAddress, header: &Header, relay: Option<Relay>) -> Sender {
        let node_id = header.sender;
        if header.cluster_id == 0 || header.cluster_id != self.map.cluster_id || node_id == self.get_node_id() {
            return Sender::Foreign;
        }
        self.clock.observe_timestamp(header.clock);
        if self.peers.observe_header(address, header, relay.map(|relay| relay.purpose), self.now) {
            self.run_router(|router, context| router.handle_disconnect(context, node_id));
        }
        self.router.observe_frame(node_id);
        if header.map_version > self.map.version {
            self.run_agent(|agent, now, _| agent.observe_map_version(now, node_id, header.map_version));
        }
        if header.receiver != self.get_node_id() {
            return Sender::Misdirected(node_id);
        }
        if let Some(relay) = relay.filter(|relay| relay.purpose == RelayPurpose::Detour) {
            self.peers.links.adopt_detour(node_id, relay.node_id, self.now);
            self.handle_link_events();
        }
        Sender::Member(node_id)
    }

    fn handle_message(&mut self, sender: Sender, message: Message) {
        match (sender, message) {
            (Sender::Member(node_id), Message::Request { try_id, group_id, deadline, witness, request }) => {
                let deadline = match deadline {
                    Deadline::At { incarnation, time } if incarnation == self.peers.incarnation => time,
                    Deadline::AfterMicros(timeout_us) => self.now + Duration::from_micros(timeout_us),
                    Deadline::At { .. } | Deadline::Expired => MonotonicTime::default(),
                };
                let incoming = IncomingRequest { requester: Requester { node_id, try_id }, request, deadline, witness };
                self.run_groups(|groups, context| groups.handle_request(context, group_id, incoming));
            }
            (Sender::Member(_), Message::Reply { try_id, result }) => {
                self.run_router(|router, context| router.handle_reply(context, try_id, result));
            }
            (Sender::Member(node_id), Message::Replica(message)) => self.host.handle_message(node_id, message),
            (Sender::Member(_), Message::Router(RouterMessage::ReleaseMarkers(group_id, attempt))) => {
                self.groups.release_markers(group_id, attempt);
            }
            (Sender::Member(node_id), Message::Router(message)) => {
                self.run_router(|router, context| router.handle_message(context, node_id, message));
            }
            (_, Message::Agent(message)) => {
                self.run_agent(|agent, now, node| agent.handle_message(now, node, &message))
            }
            (Sender::Misdirected(node_id), Message::Request { try_id, group_id, .. }) => {
                let result = Err(GroupError::NotLeader { leader: self.host.get_leader_node(group_id) });
                self.peers.send_message(&self.map, node_id, Message::Reply { try_id, result });
            }
            (Sender::Misdirected(_) | Sender::Foreign, _) | (_, Message::Link(_)) => {}
        }
    }

    fn handle_link_message(&mut self, sender: Sender, relay: Option<NodeId>, message: LinkMessage) {
        let Sender::Member(node_id) = sender else { return };
        let Self { peers, map, now, .. } = self;
        match (message, relay) {
            (LinkMessage::Forward { purpose, frame }, _) => peers.forward_frame(map, node_id, purpose, frame),
            (LinkMessage::ForwardFailed(receiver), _) => {
                // The receiver has probably stopped, which a node without a connection to it learns in no other way.
                if peers.links.observe_relay_loss(receiver, node_id, *now) {
                    self.run_router(|router, context| router.handle_disconnect(context, receiver));
                }
            }
            (LinkMessage::Probe(sent_at), _) => {
                peers.send_link_message(map, node_id, relay, LinkMessage::ProbeReply(sent_at));
            }
            (LinkMessage::ProbeReply(sent_at), _) => {
                if peers.links.observe_probe_reply(node_id, relay, *now - sent_at, *now) {
                    peers.send_link_message(map, node_id, None, LinkMessage::DetourEnded);
                }
            }
            (LinkMessage::DetourEnded, None) => drop(peers.links.restore_direct_path(node_id, *now)),
            (LinkMessage::Forwarded { .. } | LinkMessage::DetourEnded, _) => {}
        }
        self.handle_link_events();
    }

    /// Runs before any further request is sent, so that a loss on an old path does not fail a try on the new one.
    fn handle_link_events(&mut self) {
        while let Some(event) = self.peers.links.events.pop() {
            match event {
                LinkEvent::SendProbe { node_id, relay } => {
                    self.peers.send_link_message(&self.map, node_id, relay, LinkMessage::Probe(self.now));
                }
                LinkEvent::ReportLoss { origin, node_id } => {
                    self.peers.send_message(&self.map, origin, Message::Link(LinkMessage::ForwardFailed(node_id)));
                }
                LinkEvent::FramesLost(node_id) => {
                    self.run_router(|router, context| router.handle_lost_frames(context, node_id));
                }
            }
        }
    }

    fn handle_lost_address(&mut self, address: &PeerAddress) {
        for node_id in self.peers.observe_disconnect(address, self.now) {
            self.host.handle_peer_lost(node_id);
            self.run_router(|router, context| router.handle_disconnect(context, node_id));
        }
        self.handle_link_events();
        if !self.peers.has_detour(address) {
            self.run_agent(|agent, now, _| agent.handle_peer_unreachable(now, address));
        }
    }

    fn start_request(&mut self, token: u64, request: ClientRequest, deadline: MonotonicTime) {
        if self.shutdown_started_at.is_some() {
            self.router.refuse_request(token, &request, "the node is shutting down");
        } else if self.map.cluster_id == 0 {
            self.router.refuse_request(token, &request, "the node has not joined a cluster");
        } else {
            match request {
                ClientRequest::Catalog(request) => self.start_catalog_request(token, request, deadline),
                ClientRequest::Write(write, call) if call.try_number > 1 => {
                    self.start_retry(token, write, call, deadline)
                }
                request => self.route_request(token, request, deadline),
            }
        }
    }

    pub(crate) fn route_request(&mut self, token: u64, request: ClientRequest, deadline: MonotonicTime) {
        self.run_router(|router, context| router.submit_request(context, token, request, deadline));
    }

    /// Passes work between the node's components until none is left.
    fn process_local_work(&mut self) {
        loop {
            self.run_groups(|groups, context| {
                groups.handle_events(context);
                groups.resume_held_requests(context);
            });
            let mut has_worked = false;
            while let Some(message) = self.peers.loopback.pop_front() {
                self.handle_message(Sender::Member(self.get_node_id()), message);
                has_worked = true;
            }
            while let Some((id, task)) = self.groups.pop_task() {
                self.start_leader_task(id, task);
                has_worked = true;
            }
            for (token, result) in std::mem::take(&mut self.router.get_output_mut().call_results) {
                self.finish_call(token, result);
                has_worked = true;
            }
            if !has_worked {
                return;
            }
        }
    }

    fn start_leader_task(&mut self, id: LeadershipId, task: LeaderOutput) {
        match task {
            LeaderOutput::Call { call_id, group_id, request } => {
                self.start_call(CallOrigin::Leader { id, call_id }, group_id, request, None);
            }
            LeaderOutput::Recover { attempt, ledger_key, keys } => {
                self.run_router(|router, context| router.check_attempt(context, attempt, ledger_key, keys));
            }
            LeaderOutput::Wound(attempt) => {
                self.peers.send_message(&self.map, attempt.node_id, Message::Router(RouterMessage::Wound(attempt)));
            }
            LeaderOutput::AskVotes { attempt, keys } => {
                let message = RouterMessage::AskVotes { group_id: id.group_id, attempt, keys };
                self.peers.send_message(&self.map, attempt.node_id, Message::Router(message));
            }
            LeaderOutput::PublishRoute(route) => self.router.insert_route(route, &self.map),
            LeaderOutput::Reply { .. } => unreachable!("replies are sent when their barrier passes"),
        }
    }

    fn finish_call(&mut self, token: u64, result: GroupResult) {
        match self.call_origins.remove(token as usize) {
            CallOrigin::Leader { id, call_id } => {
                self.run_groups(|groups, context| groups.handle_call_result(context, id, call_id, result));
            }
            CallOrigin::Agent { call_id } => {
                self.run_agent(|agent, now, _| agent.handle_call_result(now, call_id, result))
            }
            CallOrigin::Catalog { token, is_read } => self.finish_catalog_request(token, is_read, result),
            CallOrigin::RetryLookup { index } => self.finish_lookup_call(index, result),
        }
    }

    fn fill_output(&mut self, output: &mut Output) {
        let header = Header {
            cluster_id: self.map.cluster_id,
            sender: self.get_node_id(),
            receiver: NodeId::default(),
            incarnation: self.peers.incarnation,
            sent_at: self.now,
            clock: self.clock.get_latest(),
            map_version: self.map.version,
        };
        self.peers.flush_frames(&self.map, header, &mut output.frames);
        output.responses.append(&mut self.router.get_output_mut().responses);
        output.admin_responses.append(&mut self.admin_responses);
        let storage = self.host.get_storage_mut();
        output.log_jobs.extend(storage.take_log_job());
        output.checkpoint_jobs.extend(std::iter::from_fn(|| storage.take_checkpoint_job()));
        output.prefetch_jobs.extend(storage.take_prefetch_jobs());
    }
}
