//! The node's inputs, and the turn that processes them.
//!
//! Invariants: inputs are only queued, and are processed with a clock reading that was taken after they arrived. A
//! pause of the process therefore cannot make an expired write look current. No output leaves a turn in which the
//! storage has failed.

use crate::bulk::HeldResponses;
use crate::calls::CallOrigin;
use crate::control::{AGENT_RECORD_KEY, MAP_CHANGES_RECORD_KEY};
use crate::delegated_replies::DelegatedReplies;
use crate::dispatch::Origin;
use crate::expiry::PermitRenewal;
use crate::groups::{GroupContext, LedGroups};
use crate::message::Message;
use crate::peers::{Peers, RouterTransport};
use crate::recreated_tables::{PendingWrite, RecreatedTableDeduplicator};
use crate::rollbacks::RollbackDetector;
use crate::slowness::SlownessMonitor;
use crate::stalls::StallMonitor;
use crate::tasks::TaskQueue;
use crate::write_lookups::{LookupOwner, WriteLookup};
use crate::{NodeConfig, NodeError, NodeMetrics, Output};
use coppicedb_controller::{AdminRequest, AdminResult, Agent, AgentConfig};
use coppicedb_network::{Received, Sender};
use coppicedb_partition::PartitionLeader;
use coppicedb_protocol::{
    ClientRequest, ClusterMap, GroupId, HybridClock, MonotonicTime, NodeId, NodeRecord, NodeState, PeerAddress, Term,
};
use coppicedb_replica::{ReplicaHost, ReplicaMessage};
use coppicedb_router::{Router, RouterContext};
use coppicedb_storage::{LogSequence, Recovery, Storage, StorageEvent};
use slab::Slab;
use std::sync::Arc;
use std::time::Duration;

/// How long a shutdown waits for acknowledged transactions to finish. Recovery finishes the rest.
const SHUTDOWN_COMMIT_TIMEOUT: Duration = Duration::from_millis(500);
/// A stopping node waits this long for the controller to record its stop.
const STOP_ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum Input {
    Peer(Received<Message>),
    Disconnect(PeerAddress),
    Request { token: u64, request: ClientRequest, deadline: MonotonicTime },
    Withdraw { token: u64 },
    Admin { token: u64, request: Box<AdminRequest> },
}

impl From<Received<Message>> for Input {
    fn from(received: Received<Message>) -> Self {
        Self::Peer(received)
    }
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
    pub(crate) slowness: SlownessMonitor,
    pub(crate) stalls: StallMonitor,
    pub(crate) expiry: PermitRenewal,
    pub(crate) held_responses: HeldResponses,
    pub(crate) task_queue: TaskQueue,
    pub(crate) call_origins: Slab<CallOrigin>,
    /// Those of them that belong to `write_lookups`.
    pub(crate) lookup_call_count: u64,
    /// Those of them that are table operations.
    pub(crate) catalog_call_count: u64,
    pub(crate) delegated_replies: DelegatedReplies,
    pub(crate) recreated_tables: RecreatedTableDeduplicator,
    pub(crate) write_lookups: Slab<WriteLookup>,
    pub(crate) unsynced_agent_record: Option<LogSequence>,
    pub(crate) admin_responses: Vec<(u64, AdminResult)>,
    /// The least time between the starts of two log jobs.
    pub(crate) sync_interval: Duration,
    /// Until then, records wait for the next log job.
    next_sync_at: Option<MonotonicTime>,
    pub(crate) clock: HybridClock,
    pub(crate) inputs: Vec<Input>,
    /// Clients' inputs that arrived while [`Agent::is_awaiting_join_addresses`].
    deferred_inputs: Vec<Input>,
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
        let NodeConfig { peer_address, api_url, machine, zone, mut partition, mut replica, mut router, .. } = config;
        replica.log_memory_bytes = replica.log_memory_bytes.min((config.memory_bytes / 8) as usize);
        // Such a write is also in its entry, the log's buffer and the queues to both followers.
        replica.max_total_uncommitted_bytes =
            replica.max_total_uncommitted_bytes.min((config.memory_bytes / 16) as usize);
        router.flow.max_memory_bytes = router.flow.max_memory_bytes.min(config.memory_bytes / 8);
        partition.max_fill_backlog_bytes = partition.max_fill_backlog_bytes.min(config.memory_bytes / 64);

        let budget = config.budget.unwrap_or_default();
        replica.budget = budget.clone();

        let slowness = SlownessMonitor::new(&replica, config.shared_verdicts.unwrap_or_default(), now);
        let mut rng = fastrand::Rng::with_seed(seed);
        let is_disk_current = recovery.is_current;
        let host = ReplicaHost::open(storage, recovery, replica, NodeId(rng.u64(1..1 << 40)), rng.u64(..), now);
        let id = host.get_node_id();
        let agent_config = AgentConfig {
            node: NodeRecord {
                id,
                peer_address,
                api_url,
                process_id: config.process_id.unwrap_or(id),
                shard_index: config.shard_index,
                machine,
                zone,
                thread_count: 1,
                is_gateway_only: config.is_gateway_only,
                state: NodeState::Up,
                degradation: None,
            },
            join_addresses: config.join_addresses,
            cluster_settings: config.settings,
            read_unix_seconds: config.read_unix_seconds,
            read_unix_time: config.read_unix_time,
            read_clock_error: config.read_clock_error,
            read_max_confirmed_seconds: config.read_max_confirmed_seconds,
        };
        let agent_records = [AGENT_RECORD_KEY, MAP_CHANGES_RECORD_KEY].map(|key| Some(&host.get_node_record(key)?[..]));
        let rollbacks = RollbackDetector::load(&host, config.history, unix_time, is_disk_current)?;
        let mut node = Self {
            now,
            map: Arc::default(),
            agent: Agent::new(agent_config, agent_records, host.has_replica(GroupId::CONTROLLER), rng.u64(..), now)?,
            host,
            groups: LedGroups::new(partition, config.planner, config.memory_bytes, rng.fork()),
            router: Router::new(&router, id, rng.u64(..)),
            peers: Peers::new(id, rng.u64(..), config.batching, budget, rollbacks, config.memory_bytes),
            slowness,
            stalls: StallMonitor::default(),
            expiry: PermitRenewal::default(),
            held_responses: HeldResponses::new(config.memory_bytes),
            task_queue: TaskQueue::default(),
            call_origins: Slab::new(),
            lookup_call_count: 0,
            catalog_call_count: 0,
            delegated_replies: DelegatedReplies::default(),
            recreated_tables: RecreatedTableDeduplicator::default(),
            write_lookups: Slab::new(),
            unsynced_agent_record: None,
            admin_responses: Vec::new(),
            sync_interval: Duration::ZERO,
            next_sync_at: None,
            clock: HybridClock::new(unix_time, now),
            inputs: Vec::new(),
            deferred_inputs: Vec::new(),
            replica_messages: Vec::new(),
            shutdown_started_at: None,
        };
        node.publish_format_versions();
        node.store_join_addresses()?;
        node.apply_map(node.agent.get_map().clone());
        if !is_disk_current {
            // Its record is in the first log job, which writes the restart marker only after its sync.
            node.agent.begin_rejoin(now);
        }
        node.update_map_receivers();
        node.run_agent(|_, _, _| {});
        node.check_storage()?;
        Ok(node)
    }

    /// Notes that the connection to `address` closed or could not be opened, so that frames may have been lost.
    pub fn handle_disconnect(&mut self, address: &PeerAddress) {
        self.inputs.push(Input::Disconnect(address.clone()));
    }

    /// Replaces the set of peers whose connections have a backlog. Their large reads are refused.
    pub fn set_backlogged_peers(&mut self, addresses: Vec<PeerAddress>) {
        self.peers.network.set_backlogged_addresses(addresses);
    }

    /// Queues a client's request. It gets exactly one entry in [`Output::responses`], at the latest about half a second
    /// after `deadline`. No write of it is executed after `deadline`.
    pub fn submit_request(&mut self, token: u64, request: ClientRequest, deadline: MonotonicTime) {
        self.inputs.push(Input::Request { token, request, deadline });
    }

    /// Stops sending the writes of the request with `token`. A try that is in flight can still be executed, and the
    /// request still gets its response.
    pub fn withdraw_request(&mut self, token: u64) {
        self.inputs.push(Input::Withdraw { token });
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
        self.agent.announce_stop(self.now);
    }

    /// Returns whether the process can exit without causing an election or a recovery. The caller bounds its wait.
    pub fn is_shutdown_complete(&self) -> bool {
        let has_waited = |timeout| self.shutdown_started_at.is_some_and(|started_at| self.now - started_at >= timeout);
        self.host.is_shutdown_finished()
            && self.host.are_resume_tokens_delivered()
            && (self.router.get_call_count() <= self.call_origins.len() || has_waited(SHUTDOWN_COMMIT_TIMEOUT))
            && (!self.agent.is_announcing_stop(self.now) || has_waited(STOP_ANNOUNCEMENT_TIMEOUT))
    }

    /// See [`ReplicaHost::issue_resume_tokens`]. Call it once every shard of the process has completed its shutdown,
    /// which can need these replicas. [`Self::is_shutdown_complete`] then also waits for the delivery.
    pub fn issue_resume_tokens(&mut self) {
        self.host.issue_resume_tokens();
    }

    /// Processes the inputs that are queued so far, and appends only the responses that they complete to `output`. The
    /// caller can send those and queue further inputs before [`Self::finish_turn`], which must follow. `now` and errors
    /// are as for that call.
    pub fn process_early_inputs(&mut self, now: MonotonicTime, output: &mut Output) -> Result<(), NodeError> {
        self.advance_to_inputs(now)?;
        self.check_storage()?;
        self.take_responses(output);
        Ok(())
    }

    /// Sets the clocks to `now`, records the delays and processes the queued inputs.
    fn advance_to_inputs(&mut self, now: MonotonicTime) -> Result<(), NodeError> {
        self.check_storage()?;
        self.now = self.now.max(now);
        self.peers.network.begin_turn(self.now);
        self.host.begin_turn(self.now);
        let timer_lateness = self.peers.queueing_delay.begin_turn(self.now);
        self.clock.advance_to(now);
        self.slowness.meter.begin_turn(
            self.now,
            timer_lateness,
            self.host.get_storage().get_synced_sequence(),
            self.inputs.len(),
        );
        self.slowness.meter.observe_store_stall(self.host.get_store_stall_duration());
        self.process_inputs();
        self.observe_foreground(timer_lateness);
        Ok(())
    }

    /// Processes the queued inputs and the timers, and appends the results to `output`. `now` must be read after the
    /// last input arrived. After an error, `output` is unchanged and the node must be dropped.
    pub fn finish_turn(&mut self, now: MonotonicTime, output: &mut Output) -> Result<(), NodeError> {
        self.advance_to_inputs(now)?;
        let is_deposed = self.slowness.observe_depositions(self.host.get_statistics().repeated_deposition_count);
        if self.slowness.advance_window(self.now) || is_deposed {
            self.publish_degradation();
        }
        self.peers.network.check_links();
        self.handle_network_events();
        self.run_groups(|groups, context| {
            groups.handle_events(context);
            groups.handle_prefetches(context);
            groups.handle_tick(context);
        });
        self.tick_agent();
        self.resume_queued_writes();
        self.run_router(|router, context| router.handle_tick(context));
        self.process_local_work();

        self.host.set_entry_interval(self.peers.network.get_batch_interval());
        self.host.finish_turn(self.now, &mut self.replica_messages);
        if self.host.take_blocked_rejoin() {
            self.run_agent(|agent, now, _| agent.request_activation(now));
        }
        let mut replica_messages = std::mem::take(&mut self.replica_messages);
        for (node_id, message) in replica_messages.drain(..) {
            let Some(message) = self.peers.rollbacks.screen_replica_output(self.now, node_id, message) else {
                continue;
            };
            self.report_synced_sequence(node_id);
            self.peers.send_message(node_id, Message::Replica(message));
            if let Some(report) = self.slowness.take_report(self.now, node_id) {
                self.peers.send_message(node_id, Message::Slowness(Box::new(report)));
            }
        }
        self.replica_messages = replica_messages;
        self.tick_rollback_detector();
        self.delegated_replies.release_replies(&self.host, &mut self.peers.loopback);
        self.process_local_work();
        self.run_groups(|groups, context| groups.delegate_replies(context));
        self.check_storage()?;
        let earlier_frame_count = output.frames.len();
        self.fill_output(output);
        self.peers.queueing_delay.finish_turn(self.get_next_deadline(), self.now);
        self.measure_turn(&output.frames[earlier_frame_count..]);
        Ok(())
    }

    fn measure_turn(&mut self, frames: &[(PeerAddress, Vec<u8>)]) {
        let last_sequence = self.host.get_storage().get_appended_sequence();
        if !self.host.is_synced(last_sequence) {
            self.slowness.meter.observe_unsynced_record(self.now, last_sequence);
        }
        self.slowness.meter.add_frame_bytes(frames.iter().map(|(_, frame)| frame.len()).sum());
    }

    /// Takes the time that the last turn and the dispatch of its output took. Nodes are compared by these times.
    pub fn record_turn_duration(&mut self, duration: Duration) {
        self.slowness.meter.record_turn_duration(duration);
    }

    /// Returns the time at which [`Self::finish_turn`] is due even without an input. It can be in the past.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        let can_resume_inputs = !self.deferred_inputs.is_empty() && !self.agent.is_awaiting_join_addresses(self.now);
        if !self.inputs.is_empty() || can_resume_inputs {
            return self.now;
        }
        let deadline = self
            .host
            .get_next_deadline()
            .min(self.groups.get_next_deadline())
            .min(self.agent.get_next_tick())
            .min(self.peers.network.get_next_flush());
        [
            self.router.get_next_deadline(),
            self.recreated_tables.get_next_deadline(),
            self.held_responses.get_next_deadline(),
            self.peers.delivery_window.get_next_deadline(),
            self.next_sync_at,
        ]
        .into_iter()
        .flatten()
        .fold(deadline, Ord::min)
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

    /// Returns whether a new client request would wait or be refused, whatever it is.
    pub fn is_overloaded(&self) -> bool {
        self.router.is_overloaded()
    }

    /// Returns the age of the oldest unresolved intent in the groups that the node leads.
    pub fn measure_oldest_intent_age(&self) -> Duration {
        let ages = self.iterate_partition_leaders().map(|(.., leader)| leader.measure_oldest_intent_age(self.now));
        ages.max().unwrap_or_default()
    }

    /// Returns the counters and current sizes.
    pub fn get_metrics(&self) -> NodeMetrics {
        NodeMetrics {
            partition: self.groups.get_counters().clone(),
            router: self.router.get_counters(),
            replica: self.host.get_statistics(),
            storage: self.host.get_storage().get_statistics(),
            peers: self.peers.network.get_counters(),
            budget: self.peers.budget.budget.get_statistics(self.now.into()),
            turn_delay: self.peers.queueing_delay.get_delay(),
            waiting_request_count: self.router.get_waiting_count(),
            queueing_delay: self.peers.network.get_queueing_delay(),
            oldest_intent_age: self.measure_oldest_intent_age(),
            relayed_peer_count: self.peers.network.count_detours(),
            route_count: self.router.get_routes().get_route_count(),
            call_count: self.router.get_call_count(),
            delivery_bytes: self.peers.delivery_window.get_held_bytes(),
            led_group_count: self.groups.get_group_count(),
            degradation: self.slowness.get_degradation(),
            degradation_count: self.slowness.get_degradation_count(),
            is_clock_unsynchronized: self.agent.is_clock_unsynchronized(),
            unavailable_group_count: self.stalls.count_stalled_groups(),
        }
    }

    fn check_storage(&self) -> Result<(), NodeError> {
        self.host.get_storage().get_failure().map_or(Ok(()), |error| Err(error.clone().into()))
    }

    /// See [`Router::find_slowest_call`].
    pub fn find_slowest_call(
        &self,
        is_used: impl Fn(coppicedb_model::TableId) -> bool,
        start: MonotonicTime,
        end: MonotonicTime,
    ) -> Option<&coppicedb_router::SlowCall> {
        self.router.find_slowest_call(is_used, start, end)
    }

    pub(crate) fn run_router(&mut self, action: impl FnOnce(&mut Router, &mut RouterContext<'_>)) {
        let now = self.now;
        let map = &*self.map;
        let queueing_delay = self.peers.queueing_delay.get_delay();
        let format_version = self.get_active_format_version();
        let transport = &mut RouterTransport { peers: &mut self.peers, host: &self.host, agent: &self.agent, now };
        action(
            &mut self.router,
            &mut RouterContext { now, queueing_delay, format_version, map, clock: &mut self.clock, transport },
        );
    }

    pub(crate) fn run_groups(&mut self, action: impl FnOnce(&mut LedGroups, &mut GroupContext<'_>)) {
        let Self { host, peers, clock, map, router, now, .. } = self;
        action(&mut self.groups, &mut GroupContext { host, peers, clock, map, routes: router.get_routes(), now: *now });
    }

    fn process_inputs(&mut self) {
        let mut inputs = std::mem::take(&mut self.inputs);
        if self.agent.is_awaiting_join_addresses(self.now) {
            let is_from_client = |input: &mut Input| matches!(input, Input::Request { .. } | Input::Withdraw { .. });
            self.deferred_inputs.extend(inputs.extract_if(.., is_from_client));
        } else if !self.deferred_inputs.is_empty() {
            inputs.splice(..0, std::mem::take(&mut self.deferred_inputs));
        }
        let mut origin = Origin {
            sender: Sender::Foreign,
            history: Default::default(),
            format_version: 0,
            incarnation: 0,
            is_admitted: false,
        };
        let messages = inputs
            .iter()
            .filter_map(|input| if let Input::Peer(Received::Payload(message)) = input { Some(message) } else { None });
        self.preload_state(messages);
        for input in inputs.drain(..) {
            match input {
                Input::Peer(Received::Header(header)) => origin = self.handle_header(header),
                Input::Peer(Received::Link(message)) => {
                    self.peers.network.handle_link_message::<Message>(message);
                    self.handle_network_events();
                }
                Input::Peer(Received::Payload(message)) => self.handle_peer_message(origin, message),
                Input::Disconnect(address) => self.handle_lost_address(&address),
                Input::Request { token, request, deadline } => self.start_request(token, request, deadline),
                Input::Withdraw { token } => self.withdraw_calls(token),
                Input::Admin { token, request } => {
                    self.run_agent(|agent, now, _| agent.handle_admin_request(now, token, *request));
                }
            }
        }
        self.inputs = inputs;
    }

    /// Returns why the node serves no client, if it does not.
    pub(crate) fn find_client_refusal(&self) -> Option<&'static str> {
        if self.shutdown_started_at.is_some() {
            Some("the node is shutting down")
        } else if self.map.cluster_id == 0 {
            Some("the node has not joined a cluster")
        } else if self.agent.find_history_problem().is_some() {
            Some("the node has another history than its cluster")
        } else if self.agent.find_preferred_cluster(self.now).is_some() {
            Some("another cluster has the same join addresses")
        } else {
            None
        }
    }

    fn start_request(&mut self, token: u64, request: ClientRequest, deadline: MonotonicTime) {
        self.router.set_withdrawn(token, false);
        if let Some(reason) = self.find_client_refusal() {
            self.router.refuse_request(token, &request, reason);
        } else {
            match request {
                ClientRequest::Catalog(request) => self.start_catalog_request(token, request, deadline),
                ClientRequest::Write(write, call) => self.start_write(PendingWrite { token, write, call, deadline }),
                ClientRequest::FindWrites { table_name, calls } => {
                    self.start_lookup(LookupOwner::Query { token, calls, deadline }, table_name.into());
                }
                ClientRequest::Job(request) => self.start_job_request(token, *request, deadline),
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
                groups.resume_queued_requests(context);
                context.answer_reservations();
            });
            let mut has_worked = false;
            self.preload_state(self.peers.loopback.iter());
            while let Some(message) = self.peers.loopback.pop_front() {
                self.handle_message(self.get_node_id(), message);
                has_worked = true;
            }
            while let Some((id, output)) = self.groups.pop_released_output() {
                self.execute_leader_output(id, output);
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

    fn take_responses(&mut self, output: &mut Output) {
        let responses = &mut self.router.get_output_mut().responses;
        self.held_responses.pass_responses(responses, &mut output.responses, self.now);
    }

    fn fill_output(&mut self, output: &mut Output) {
        self.peers.network.flush_frames(self.clock.get_latest(), &mut output.frames);
        self.take_responses(output);
        output.admin_responses.append(&mut self.admin_responses);
        self.next_sync_at.take_if(|time| *time <= self.now);
        if self.next_sync_at.is_none() {
            self.store_peer_sequences();
        }
        let storage = self.host.get_storage_mut();
        if let Some(job) = self.next_sync_at.is_none().then(|| storage.take_log_job()).flatten() {
            output.log_jobs.push(job);
            self.next_sync_at = (!self.sync_interval.is_zero()).then(|| self.now + self.sync_interval);
        }
        output.checkpoint_jobs.extend(std::iter::from_fn(|| storage.take_checkpoint_job()));
        output.prefetch_jobs.extend(storage.take_prefetch_jobs().inspect(|_| self.slowness.meter.add_prefetches(1)));
    }
}
