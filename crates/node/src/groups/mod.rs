//! The groups that this node leads: the start and the end of each leadership, and the inputs of its state machine.
//!
//! Invariant: every request gets exactly one reply. When a leadership ends, a request that was never executed gets
//! `NotLeader`, and any other whose barrier has not passed gets `Unknown`.

mod barriers;
mod context;
mod deferred_requests;
mod delivery_window;
mod executor;
mod returned_items;

pub(crate) use context::{GroupContext, Requester};
pub(crate) use delivery_window::DeliveryWindow;
pub(crate) use executor::LeadershipId;

use coppicedb_controller::{Controller, PlannerConfig};
use coppicedb_partition::{
    ExpiryPermit, LoadProgress, PartitionConfig, PartitionLeader, PartitionLoader, RecordIndexSize,
};
use coppicedb_protocol::{
    AttemptId, ClusterMap, FeedRequest, GroupError, GroupId, GroupLeader, GroupLoad, GroupRequest, GroupResult,
    GroupStore, LeaderContext, LeaderOutput, Limit, MAX_LEADER_WAIT, MonotonicTime, Overload, PartitionCounters,
    RequestId, Term,
};
use coppicedb_replica::{ReplicaEvent, ReplicaHost, TermConfirmation};
use deferred_requests::DeferredRequests;
use executor::{LeaderExecutor, OpenRequest, PendingOutputs};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;

/// How long requests wait for a leader that is elected and not ready, or that is handing off.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(500);
const NEVER: MonotonicTime = MonotonicTime(u64::MAX);

pub(crate) struct IncomingRequest {
    pub requester: Requester,
    pub request: GroupRequest,
    pub deadline: MonotonicTime,
    pub term_confirmation: Option<TermConfirmation>,
}

enum LeaderStateMachine {
    Controller(Box<Controller>),
    Partition(Box<PartitionLeader>),
}

impl LeaderStateMachine {
    fn get_leader(&mut self) -> &mut dyn GroupLeader {
        match self {
            Self::Controller(controller) => controller.as_mut(),
            Self::Partition(partition) => partition.as_mut(),
        }
    }
}

struct Leadership {
    state_machine: LeaderStateMachine,
    pending: PendingOutputs,
    next_tick: MonotonicTime,
}

pub(crate) struct LedGroups {
    config: PartitionConfig,
    planner: PlannerConfig,
    leaderships: FxHashMap<GroupId, Leadership>,
    /// The leaderships that cannot serve yet, with their terms. Each turn takes one step of each.
    loaders: BTreeMap<GroupId, (Term, Box<PartitionLoader>)>,
    /// Requests that wait for a group, with the end of their wait.
    queued_requests: BTreeMap<GroupId, (MonotonicTime, Vec<IncomingRequest>)>,
    deferred_requests: DeferredRequests,
    /// No later than the next tick of any leadership.
    next_tick: MonotonicTime,
    /// The memory of the indexes of retry records and tokens, over all leaderships.
    max_index_bytes: u64,
    executor: LeaderExecutor,
}

impl LedGroups {
    pub fn new(config: PartitionConfig, planner: PlannerConfig, memory_bytes: u64, rng: fastrand::Rng) -> Self {
        Self {
            deferred_requests: DeferredRequests::new(config.turn_limit),
            config,
            planner,
            leaderships: FxHashMap::default(),
            loaders: BTreeMap::new(),
            queued_requests: BTreeMap::new(),
            next_tick: NEVER,
            max_index_bytes: memory_bytes / 4,
            executor: LeaderExecutor::new(memory_bytes, rng),
        }
    }

    pub fn get_config(&self) -> &PartitionConfig {
        &self.config
    }

    pub fn get_counters(&self) -> &PartitionCounters {
        &self.executor.counters
    }

    pub fn get_group_count(&self) -> usize {
        self.leaderships.len()
    }

    pub fn iterate_loads(&self, now: MonotonicTime) -> impl Iterator<Item = (GroupId, GroupLoad)> {
        self.leaderships.iter().map(move |(&group_id, leadership)| match &leadership.state_machine {
            LeaderStateMachine::Controller(_) => (group_id, GroupLoad::default()),
            LeaderStateMachine::Partition(partition) => (group_id, partition.get_load(now)),
        })
    }

    pub fn iterate_partition_leaders(&self) -> impl Iterator<Item = (GroupId, Term, &PartitionLeader)> {
        self.leaderships.iter().filter_map(|(&group_id, leadership)| match &leadership.state_machine {
            LeaderStateMachine::Controller(_) => None,
            LeaderStateMachine::Partition(partition) => {
                Some((group_id, leadership.pending.get_leadership_id().term, partition.as_ref()))
            }
        })
    }

    fn iterate_index_sizes(&self) -> impl Iterator<Item = RecordIndexSize> {
        self.iterate_partition_leaders().flat_map(|(_, _, partition)| partition.measure_record_indexes())
    }

    /// Divides `max_index_bytes` equally among all records, and takes the memory of those indexes, of the leaves
    /// and of the lists of tombstones from the item cache.
    pub fn account_for_records(&mut self, host: &mut ReplicaHost) {
        let record_count: usize = self.iterate_index_sizes().map(|size| size.record_count).sum();
        for leadership in self.leaderships.values_mut() {
            if let LeaderStateMachine::Partition(partition) = &mut leadership.state_machine {
                partition.limit_record_indexes(self.max_index_bytes as f64 / record_count.max(1) as f64);
            }
        }
        let memory_bytes: usize = self.iterate_index_sizes().map(|size| size.memory_bytes).sum();
        let tree_bytes: usize =
            self.iterate_partition_leaders().map(|(_, _, leader)| leader.estimate_tree_bytes()).sum();
        let tombstone_bytes: usize =
            self.iterate_partition_leaders().map(|(_, _, leader)| leader.get_tombstone_list_bytes()).sum();
        host.get_storage_mut().set_reserved_cache_bytes((memory_bytes + tree_bytes + tombstone_bytes) as u64);
    }

    pub fn set_expiry_permit(&mut self, permit: ExpiryPermit) {
        for leadership in self.leaderships.values_mut() {
            if let LeaderStateMachine::Partition(partition) = &mut leadership.state_machine {
                partition.set_expiry_permit(permit);
                leadership.next_tick = partition.get_next_tick();
                self.next_tick = self.next_tick.min(leadership.next_tick);
            }
        }
    }

    pub fn pop_released_output(&mut self) -> Option<(LeadershipId, LeaderOutput)> {
        self.executor.pop_released_output()
    }

    pub fn get_next_deadline(&self) -> MonotonicTime {
        if !self.loaders.is_empty() || !self.deferred_requests.is_empty() {
            return MonotonicTime::default();
        }
        self.queued_requests.values().map(|(expires_at, _)| *expires_at).fold(self.next_tick, MonotonicTime::min)
    }

    pub fn handle_request(&mut self, context: &mut GroupContext<'_>, group_id: GroupId, mut incoming: IncomingRequest) {
        if let Err(error) = context.admit_delivery(&mut incoming.requester, &incoming.request) {
            return context.send_reply(incoming.requester, Err(error));
        }
        match self.deferred_requests.admit_request(context.map, group_id, incoming, context.now) {
            Some(incoming) => self.dispatch_request(context, group_id, incoming),
            None => self.executor.counters.deferred_request_count += 1,
        }
    }

    fn dispatch_request(&mut self, context: &mut GroupContext<'_>, group_id: GroupId, incoming: IncomingRequest) {
        self.handle_events(context);
        if let Some((_, requests)) = self.queued_requests.get_mut(&group_id) {
            requests.push(incoming);
        } else if self.is_ready(context, group_id) {
            self.execute_request(context, group_id, incoming);
        } else if context.host.get_leader_node(group_id) == Some(context.peers.node_id) {
            self.queued_requests.insert(group_id, (context.now + QUEUE_TIMEOUT, vec![incoming]));
        } else {
            context.send_reply(incoming.requester, Err(context.create_not_leader_error(group_id)));
        }
    }

    pub fn handle_call_result(
        &mut self,
        context: &mut GroupContext<'_>,
        id: LeadershipId,
        call_id: u64,
        result: GroupResult,
    ) {
        if self.has_leadership(id) {
            self.run_leader(context, id.group_id, |leader, context| {
                leader.handle_call_result(context, call_id, result)
            });
        }
    }

    pub fn resume_request(&mut self, context: &mut GroupContext<'_>, id: LeadershipId, request_id: RequestId) {
        if self.has_leadership(id) {
            self.run_leader(context, id.group_id, |leader, context| leader.resume_request(context, request_id));
        }
    }

    fn has_leadership(&self, id: LeadershipId) -> bool {
        self.leaderships.get(&id.group_id).is_some_and(|leadership| leadership.pending.get_leadership_id() == id)
    }

    pub fn find_partition_leader(&self, group_id: GroupId) -> Option<&PartitionLeader> {
        match &self.leaderships.get(&group_id)?.state_machine {
            LeaderStateMachine::Controller(_) => None,
            LeaderStateMachine::Partition(partition) => Some(partition),
        }
    }

    pub fn release_markers(&mut self, group_id: GroupId, attempt: AttemptId) {
        if let Some(Leadership { state_machine: LeaderStateMachine::Partition(partition), .. }) =
            self.leaderships.get_mut(&group_id)
        {
            partition.release_markers(attempt);
            self.executor.counters.marker_release_count += 1;
        }
    }

    pub fn handle_prefetches(&mut self, context: &mut GroupContext<'_>) {
        while let Some((group_id, request_id)) = context.host.pop_finished_prefetch() {
            self.run_leader(context, group_id, |leader, context| leader.handle_prefetch(context, request_id));
        }
        while let Some((group_id, request_id)) = context.host.pop_expired_prefetch() {
            self.run_leader(context, group_id, |leader, context| leader.handle_expired_prefetch(context, request_id));
        }
    }

    pub fn handle_tick(&mut self, context: &mut GroupContext<'_>) {
        context.peers.queueing_delay.set_request_delay(self.deferred_requests.measure_delay(context.now));
        while let Some((group_id, incoming)) = self.deferred_requests.pop_overdue_request(context.now) {
            let format_version = context.host.get_storage().get_format_versions().active;
            let error = if context.host.get_leader_node(group_id) == Some(context.peers.node_id) {
                GroupError::Overloaded(Overload::from_leader_wait(group_id, format_version))
            } else {
                context.create_not_leader_error(group_id)
            };
            context.send_reply(incoming.requester, Err(error));
        }
        while let Some((group_id, incoming)) = self.deferred_requests.pop_request() {
            self.dispatch_request(context, group_id, incoming);
        }
        for (group_id, (term, loader)) in std::mem::take(&mut self.loaders) {
            self.advance_loader(context, LeadershipId { group_id, term }, loader);
        }
        if context.now < self.next_tick {
            return;
        }
        let due_groups = self.leaderships.iter().filter(|(_, leadership)| leadership.next_tick <= context.now);
        for group_id in due_groups.map(|(&group_id, _)| group_id).collect::<Vec<_>>() {
            self.run_leader(context, group_id, |leader, context| leader.handle_tick(context));
            if let Some(time) = self.find_partition_leader(group_id).and_then(PartitionLeader::get_suspension_end) {
                context.host.defer_preferred_leader(group_id, time);
            }
        }
        self.next_tick = self.leaderships.values().map(|leadership| leadership.next_tick).min().unwrap_or(NEVER);
    }

    pub fn handle_events(&mut self, context: &mut GroupContext<'_>) {
        while let Some(event) = context.host.poll_event() {
            match event {
                ReplicaEvent::LeadershipGained(group_id) => self.begin_leadership(context, group_id),
                ReplicaEvent::LeadershipLost(group_id) => self.end_leadership(context, group_id),
                ReplicaEvent::BarriersPassed(group_id) => self.release_outputs(context, group_id),
                ReplicaEvent::LeaderChanged { group_id, .. } => apply_placement(context.host, context.map, group_id),
            }
        }
    }

    /// Is called at the end of each turn.
    pub fn delegate_replies(&mut self, context: &mut GroupContext<'_>) {
        self.executor.returned_items.finish_turn();
        self.deferred_requests.finish_turn();
        for leadership in self.leaderships.values_mut() {
            leadership.pending.delegate_replies(context, &mut self.executor.counters);
        }
    }

    /// Executes or refuses the held requests of groups whose leader has become ready or has changed.
    pub fn resume_queued_requests(&mut self, context: &mut GroupContext<'_>) {
        while let Some((&group_id, _)) = self.queued_requests.iter().find(|&(&group_id, &(expires_at, _))| {
            context.now >= expires_at
                || self.is_ready(context, group_id)
                || context.host.get_leader_node(group_id) != Some(context.peers.node_id)
        }) {
            for incoming in self.queued_requests.remove(&group_id).into_iter().flat_map(|(_, requests)| requests) {
                if self.is_ready(context, group_id) {
                    self.execute_request(context, group_id, incoming);
                } else {
                    context.send_reply(incoming.requester, Err(context.create_not_leader_error(group_id)));
                }
            }
        }
    }

    fn is_ready(&self, context: &GroupContext<'_>, group_id: GroupId) -> bool {
        self.leaderships.contains_key(&group_id) && context.host.get_transfer_target(group_id).is_none()
    }

    fn execute_request(&mut self, context: &mut GroupContext<'_>, group_id: GroupId, incoming: IncomingRequest) {
        let IncomingRequest { requester, request, deadline, term_confirmation } = incoming;
        if requester.node_id != context.peers.node_id {
            context.peers.budget.observe_request(context.map, &request);
        }
        if let Some(error) = context.find_refusal(group_id, &request, deadline) {
            return context.send_reply(requester, Err(error));
        }
        if let GroupRequest::Feed(request) = &request
            && let FeedRequest::ReserveDelivery { feed_id, size_bytes, is_urgent } = **request
        {
            let window = &mut context.peers.delivery_window;
            if let Err(error) =
                window.push_reservation(requester, feed_id, size_bytes, is_urgent, deadline, context.now)
            {
                context.send_reply(requester, Err(error));
            }
            return;
        }
        if self.executor.returned_items.must_refuse(&request) {
            let overload = Overload::from_backlog(Limit::ReplyBacklog, group_id);
            return context.send_reply(requester, Err(GroupError::Overloaded(overload)));
        }
        if request.is_client_write() {
            // A gateway whose follower has the entry releases the reply itself.
            context.host.prefer_follower(group_id, requester.node_id);
        }
        let is_confirmed =
            term_confirmation.is_some_and(|confirmation| context.host.is_confirmed_by(group_id, confirmation));
        let is_read = request.is_item_read();
        let is_client_request = request.is_client_request();
        let open_request = OpenRequest { requester, started_at: context.now, is_read, is_confirmed };
        let leadership = self.leaderships.get_mut(&group_id).expect("the group is ready");
        let request_id = leadership.pending.add_request(open_request);
        self.run_leader(context, group_id, |leader, context| {
            leader.handle_request(context, request_id, request, deadline)
        });
        if is_client_request {
            context.host.limit_prefetch_wait(group_id, request_id, MAX_LEADER_WAIT.min(deadline - context.now));
        }
    }

    /// Does nothing if the leadership has ended. Its event is then pending, and answers the open requests.
    fn run_leader(
        &mut self,
        context: &mut GroupContext<'_>,
        group_id: GroupId,
        action: impl FnOnce(&mut dyn GroupLeader, &mut LeaderContext<'_>),
    ) {
        let Some(Leadership { state_machine, pending, next_tick }) = self.leaderships.get_mut(&group_id) else {
            return;
        };
        let leader = state_machine.get_leader();
        self.executor.run_state_machine(context, pending, |context| action(leader, context));
        *next_tick = leader.get_next_tick();
        self.next_tick = self.next_tick.min(*next_tick);
    }

    fn begin_leadership(&mut self, context: &mut GroupContext<'_>, group_id: GroupId) {
        let Some(term) = context.host.get_leader_store(group_id).map(|store| store.get_term()) else { return };
        let id = LeadershipId { group_id, term };
        if group_id != GroupId::CONTROLLER {
            return self.advance_loader(context, id, PartitionLoader::new(group_id, self.config.clone()));
        }
        let mut pending = PendingOutputs::new(id);
        let load_controller = |context: &mut LeaderContext<'_>| Controller::load(context, self.planner);
        if let Some(controller) = self.executor.run_state_machine(context, &mut pending, load_controller) {
            self.insert_leadership(context, LeaderStateMachine::Controller(Box::new(controller)), pending);
        }
    }

    /// Drops `loader` if its leadership has ended.
    fn advance_loader(&mut self, context: &mut GroupContext<'_>, id: LeadershipId, loader: Box<PartitionLoader>) {
        let mut pending = PendingOutputs::new(id);
        match self.executor.run_state_machine(context, &mut pending, |context| loader.run_step(context)) {
            Some(LoadProgress::Loading(loader)) => drop(self.loaders.insert(id.group_id, (id.term, loader))),
            Some(LoadProgress::Ready(leader)) => {
                self.insert_leadership(context, LeaderStateMachine::Partition(leader), pending);
            }
            None => {}
        }
    }

    fn insert_leadership(
        &mut self,
        context: &mut GroupContext<'_>,
        mut state_machine: LeaderStateMachine,
        pending: PendingOutputs,
    ) {
        let next_tick = state_machine.get_leader().get_next_tick();
        self.next_tick = self.next_tick.min(next_tick);
        self.leaderships.insert(pending.get_leadership_id().group_id, Leadership { state_machine, pending, next_tick });
        self.account_for_records(context.host);
    }

    fn end_leadership(&mut self, context: &mut GroupContext<'_>, group_id: GroupId) {
        self.loaders.remove(&group_id);
        if let Some(Leadership { mut state_machine, pending, .. }) = self.leaderships.remove(&group_id) {
            self.executor.finish_leadership(context, pending, state_machine.get_leader().take_queued_request_ids());
        }
    }

    fn release_outputs(&mut self, context: &mut GroupContext<'_>, group_id: GroupId) {
        if let Some(leadership) = self.leaderships.get_mut(&group_id) {
            self.executor.release_outputs(context, &mut leadership.pending);
        }
    }
}

/// Gives a replica the placement in the map. Followers need it too, to order their campaigns and to rejoin.
pub(crate) fn apply_placement(host: &mut ReplicaHost, map: &ClusterMap, group_id: GroupId) {
    if let Some(group) = map.groups.get(&group_id) {
        host.set_placement(group_id, &group.target_members);
    }
}
