//! Runs the state machine of the groups that this node leads, and releases its outputs when their barriers pass.
//!
//! Invariant: every request gets exactly one reply. When a leadership ends, a request that was never executed gets
//! `NotLeader`, and any other whose barrier has not passed gets `Unknown`.

use crate::barriers::{BarrierQueues, WaitKind};
use crate::message::Message;
use crate::peers::Peers;
use coppicedb_controller::Controller;
use coppicedb_partition::{ITEM_COLUMN, PartitionConfig, PartitionLeader, RecordIndexSize};
use coppicedb_protocol::{
    AttemptId, Barrier, ClusterMap, GroupError, GroupId, GroupLeader, GroupLoad, GroupRequest, GroupResponse,
    GroupResult, GroupStore, HybridClock, LeaderContext, LeaderOutput, Limit, MAX_CLEANUP_DELAY, MonotonicTime, NodeId,
    Overload, PartitionCounters, RequestId, Term,
};
use coppicedb_replica::{ReplicaEvent, ReplicaHost, TermConfirmation};
use coppicedb_router::{RouteCache, RouterMessage, TryId};
use rustc_hash::FxHashMap;
use slab::Slab;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How long requests wait for a leader that is elected and not ready, or that is handing off.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(500);
/// A shorter wait for an item is too small a part of the timeouts that follow the round trip to be worth a message.
const MIN_REPORTED_WAIT: Duration = Duration::from_millis(20);
/// The most cached routes that are added to a redirect, beside those of the request's own keys.
const MAX_ADDED_ROUTE_COUNT: usize = 128;
/// A reply with more item bytes is withheld while its requester is backlogged. Gateways limit only their requests'
/// size.
const LARGE_REPLY_BYTES: usize = 8 << 10;
const NEVER: MonotonicTime = MonotonicTime(u64::MAX);

/// Where the reply to a request goes.
#[derive(Clone, Copy)]
pub(crate) struct Requester {
    pub node_id: NodeId,
    pub try_id: TryId,
    pub group_id: GroupId,
    /// See [`GroupRequest::is_cleanup`].
    pub is_cleanup: bool,
}

pub(crate) struct IncomingRequest {
    pub requester: Requester,
    pub request: GroupRequest,
    pub deadline: MonotonicTime,
    pub term_confirmation: Option<TermConfirmation>,
}

/// One Raft term in which this node leads one group.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LeadershipId {
    pub group_id: GroupId,
    term: Term,
}

/// The parts of the node that leaders use.
pub(crate) struct GroupContext<'a> {
    pub host: &'a mut ReplicaHost,
    pub peers: &'a mut Peers,
    pub clock: &'a mut HybridClock,
    pub map: &'a ClusterMap,
    pub routes: &'a RouteCache,
    pub now: MonotonicTime,
}

impl GroupContext<'_> {
    pub fn send_reply(&mut self, requester: Requester, mut result: GroupResult) {
        if let Err(GroupError::Redirect(routes)) = &mut result {
            self.routes.add_newer_routes(routes, MAX_ADDED_ROUTE_COUNT);
        } else if result.as_ref().is_ok_and(|response| response.count_item_bytes() > LARGE_REPLY_BYTES)
            && self.peers.network.is_backlogged(requester.node_id)
        {
            // A write was executed, so its reply counts as lost. The gateway then gets the result through a retry.
            let overload = Overload::from_backlog(Limit::ReplyBacklog, requester.group_id);
            let is_write = matches!(result, Ok(GroupResponse::Write(_) | GroupResponse::Vote(_)));
            result = Err(if is_write { GroupError::Unknown } else { GroupError::Overloaded(overload) });
        }
        let max_delay = if requester.is_cleanup && result.is_ok() { MAX_CLEANUP_DELAY } else { Duration::ZERO };
        self.peers.send_within(requester.node_id, self.peers.create_reply(requester.try_id, result), max_delay);
    }

    fn create_not_leader_error(&self, group_id: GroupId) -> GroupError {
        let leader = self.host.get_leader_node(group_id).filter(|&leader| leader != self.peers.node_id);
        GroupError::NotLeader { leader }
    }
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

struct OpenRequest {
    requester: Requester,
    started_at: MonotonicTime,
    is_read: bool,
    /// A term confirmation has confirmed the leadership for this read.
    is_confirmed: bool,
}

/// What a leadership has outstanding.
struct PendingReplies {
    id: LeadershipId,
    /// The requests whose reply has not left.
    request_ids: Slab<OpenRequest>,
    barriers: BarrierQueues<LeaderOutput>,
}

impl PendingReplies {
    fn execute_output(&mut self, context: &mut GroupContext<'_>, tasks: &mut Tasks, output: LeaderOutput) {
        match output {
            LeaderOutput::Reply { request_id, result } => self.answer_open_request(context, request_id, result),
            output => tasks.push_back((self.id, output)),
        }
    }

    fn answer_open_request(&mut self, context: &mut GroupContext<'_>, request_id: RequestId, result: GroupResult) {
        context.send_reply(self.request_ids.remove(request_id.0 as usize).requester, result);
    }
}

struct Leadership {
    state_machine: LeaderStateMachine,
    pending: PendingReplies,
    next_tick: MonotonicTime,
}

/// Outputs for the router whose barriers have passed.
type Tasks = VecDeque<(LeadershipId, LeaderOutput)>;

/// The state that the leaders share.
struct LeaderExecutor {
    rng: fastrand::Rng,
    counters: PartitionCounters,
    outputs: Vec<(Barrier, LeaderOutput)>,
    tasks: Tasks,
}

impl LeaderExecutor {
    /// Runs `action` on the group's store, and registers its outputs. Returns `None` if the leadership has ended.
    fn run_state_machine<T>(
        &mut self,
        context: &mut GroupContext<'_>,
        pending: &mut PendingReplies,
        action: impl FnOnce(&mut LeaderContext<'_>) -> T,
    ) -> Option<T> {
        let LeadershipId { group_id, term } = pending.id;
        let health = context.host.get_storage().get_health();
        let mut store = context.host.get_leader_store(group_id).filter(|store| store.get_term() == term)?;
        let value = action(&mut LeaderContext {
            store: &mut store,
            clock: context.clock,
            now: context.now,
            map: context.map,
            routes: context.routes,
            rng: &mut self.rng,
            counters: &mut self.counters,
            is_storage_saturated: health.is_full || health.is_backlogged,
            outputs: &mut self.outputs,
        });
        if store.has_failed() {
            self.outputs.clear();
            context.host.abandon_leadership(group_id);
            return None;
        }
        let commit_index = store.get_commit_index();
        for (mut barrier, output) in self.outputs.drain(..) {
            let mut kind = WaitKind::Commit;
            if let LeaderOutput::Reply { request_id, .. } = &output {
                let OpenRequest { requester, started_at, is_read, is_confirmed } =
                    pending.request_ids[request_id.0 as usize];
                if is_read {
                    barrier.needs_confirmation &= !is_confirmed;
                    kind = WaitKind::ReadDependency;
                }
                if context.now - started_at >= MIN_REPORTED_WAIT && group_id != GroupId::CONTROLLER {
                    let message = RouterMessage::Waited(requester.try_id, context.now - started_at);
                    context.peers.send_message(requester.node_id, Message::Router(message));
                }
            }
            if barrier.index <= commit_index {
                kind = WaitKind::Confirmation;
            }
            let token = (barrier.index > commit_index || barrier.needs_confirmation)
                .then(|| context.host.register_barrier(group_id, barrier))
                .filter(|&token| !context.host.is_barrier_passed(group_id, token));
            match token {
                Some(token) => pending.barriers.push_output(kind, barrier.index, token, output),
                None => pending.execute_output(context, &mut self.tasks, output),
            }
        }
        Some(value)
    }
}

pub(crate) struct LedGroups {
    config: PartitionConfig,
    leaderships: FxHashMap<GroupId, Leadership>,
    /// Requests that wait for a group, with the end of their wait.
    queued_requests: BTreeMap<GroupId, (MonotonicTime, Vec<IncomingRequest>)>,
    /// No later than the next tick of any leadership.
    next_tick: MonotonicTime,
    /// The memory of the indexes of retry records and tokens, over all leaderships.
    max_index_bytes: u64,
    shared: LeaderExecutor,
}

impl LedGroups {
    pub fn new(config: PartitionConfig, max_index_bytes: u64, rng: fastrand::Rng) -> Self {
        let shared =
            LeaderExecutor { rng, counters: PartitionCounters::default(), outputs: Vec::new(), tasks: Tasks::new() };
        Self {
            config,
            leaderships: FxHashMap::default(),
            queued_requests: BTreeMap::new(),
            next_tick: NEVER,
            max_index_bytes,
            shared,
        }
    }

    pub fn get_counters(&self) -> &PartitionCounters {
        &self.shared.counters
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
                Some((group_id, leadership.pending.id.term, partition.as_ref()))
            }
        })
    }

    fn iterate_index_sizes(&self) -> impl Iterator<Item = RecordIndexSize> {
        self.iterate_partition_leaders().flat_map(|(_, _, partition)| partition.measure_record_indexes())
    }

    /// Divides `max_index_bytes` equally among all records, and takes the memory that is in use from the item cache.
    pub fn account_for_records(&mut self, host: &mut ReplicaHost) {
        let record_count: usize = self.iterate_index_sizes().map(|size| size.record_count).sum();
        for leadership in self.leaderships.values_mut() {
            if let LeaderStateMachine::Partition(partition) = &mut leadership.state_machine {
                partition.limit_record_indexes(self.max_index_bytes as f64 / record_count.max(1) as f64);
            }
        }
        let memory_bytes: usize = self.iterate_index_sizes().map(|size| size.memory_bytes).sum();
        host.get_storage_mut().set_reserved_cache_bytes(memory_bytes as u64);
    }

    pub fn pop_task(&mut self) -> Option<(LeadershipId, LeaderOutput)> {
        self.shared.tasks.pop_front()
    }

    pub fn get_next_deadline(&self) -> MonotonicTime {
        self.queued_requests.values().map(|(expires_at, _)| *expires_at).fold(self.next_tick, MonotonicTime::min)
    }

    pub fn handle_request(&mut self, context: &mut GroupContext<'_>, group_id: GroupId, incoming: IncomingRequest) {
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
        if self.leaderships.get(&id.group_id).is_some_and(|leadership| leadership.pending.id == id) {
            self.run_leader(context, id.group_id, |leader, context| {
                leader.handle_call_result(context, call_id, result)
            });
        }
    }

    pub fn release_markers(&mut self, group_id: GroupId, attempt: AttemptId) {
        if let Some(Leadership { state_machine: LeaderStateMachine::Partition(partition), .. }) =
            self.leaderships.get_mut(&group_id)
        {
            partition.release_markers(attempt);
            self.shared.counters.marker_release_count += 1;
        }
    }

    pub fn handle_prefetches(&mut self, context: &mut GroupContext<'_>) {
        while let Some((group_id, request_id)) = context.host.pop_finished_prefetch() {
            self.run_leader(context, group_id, |leader, context| leader.handle_prefetch(context, request_id));
        }
    }

    pub fn handle_tick(&mut self, context: &mut GroupContext<'_>) {
        if context.now < self.next_tick {
            return;
        }
        let due_groups = self.leaderships.iter().filter(|(_, leadership)| leadership.next_tick <= context.now);
        for group_id in due_groups.map(|(&group_id, _)| group_id).collect::<Vec<_>>() {
            self.run_leader(context, group_id, |leader, context| leader.handle_tick(context));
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
        if let Some(error) = find_refusal(context, group_id, &request, deadline) {
            return context.send_reply(requester, Err(error));
        }
        if matches!(request, GroupRequest::Prepare(_)) {
            // The other participants start to sync their own entries one hop later than the gateway does, so an entry
            // would wait longer for them (journal/212-one-clients-transaction.md).
            context.host.prefer_follower(group_id, requester.node_id);
        }
        let is_confirmed = term_confirmation
            .is_some_and(|term_confirmation| context.host.is_confirmed_by(group_id, term_confirmation));
        let is_read = request.is_item_read();
        let open_request = OpenRequest { requester, started_at: context.now, is_read, is_confirmed };
        let request_ids = &mut self.leaderships.get_mut(&group_id).expect("the group is ready").pending.request_ids;
        let request_id = RequestId(request_ids.insert(open_request) as u64);
        self.run_leader(context, group_id, |leader, context| {
            leader.handle_request(context, request_id, request, deadline)
        });
    }

    /// Does nothing if the leadership has ended. Its event is then pending, and answers the open request ids.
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
        self.shared.run_state_machine(context, pending, |context| action(leader, context));
        *next_tick = leader.get_next_tick();
        self.next_tick = self.next_tick.min(*next_tick);
    }

    fn begin_leadership(&mut self, context: &mut GroupContext<'_>, group_id: GroupId) {
        let Some(term) = context.host.get_leader_store(group_id).map(|store| store.get_term()) else { return };
        let id = LeadershipId { group_id, term };
        let mut pending = PendingReplies { id, request_ids: Slab::new(), barriers: BarrierQueues::new() };
        let state_machine = self.shared.run_state_machine(context, &mut pending, |context| match group_id {
            GroupId::CONTROLLER => LeaderStateMachine::Controller(Box::new(Controller::load(context))),
            _ => LeaderStateMachine::Partition(Box::new(PartitionLeader::load(context, group_id, self.config.clone()))),
        });
        if let Some(mut state_machine) = state_machine {
            let next_tick = state_machine.get_leader().get_next_tick();
            self.next_tick = self.next_tick.min(next_tick);
            self.leaderships.insert(group_id, Leadership { state_machine, pending, next_tick });
            self.account_for_records(context.host);
        }
    }

    fn end_leadership(&mut self, context: &mut GroupContext<'_>, group_id: GroupId) {
        let Some(Leadership { mut state_machine, mut pending, .. }) = self.leaderships.remove(&group_id) else {
            return;
        };
        for (token, output) in std::mem::replace(&mut pending.barriers, BarrierQueues::new()).into_outputs() {
            if context.host.is_barrier_passed(group_id, token) {
                pending.execute_output(context, &mut self.shared.tasks, output);
            }
        }
        for request_id in state_machine.get_leader().take_queued_request_ids() {
            pending.answer_open_request(context, request_id, Err(context.create_not_leader_error(group_id)));
        }
        for request_id in pending.request_ids.drain() {
            context.send_reply(request_id.requester, Err(GroupError::Unknown));
        }
    }

    fn release_outputs(&mut self, context: &mut GroupContext<'_>, group_id: GroupId) {
        let Some(Leadership { pending, .. }) = self.leaderships.get_mut(&group_id) else { return };
        while let Some(output) =
            pending.barriers.pop_passed_output(|token| context.host.is_barrier_passed(group_id, token))
        {
            pending.execute_output(context, &mut self.shared.tasks, output);
        }
    }
}

/// Overlaps the processor's cache misses for the items of all requests among `messages`, which are handled next.
pub(crate) fn preload_items<'a>(host: &ReplicaHost, messages: impl Iterator<Item = &'a Message>) {
    let keys = messages.filter_map(|message| match message {
        Message::Request { group_id, request, .. } => Some(request.iterate_item_keys().map(|key| (*group_id, key))),
        _ => None,
    });
    host.preload_values(ITEM_COLUMN, keys.flatten());
}

/// Only client writes are shed. Commits, releases and recovery free resources, so they always proceed.
fn find_refusal(
    context: &GroupContext<'_>,
    group_id: GroupId,
    request: &GroupRequest,
    deadline: MonotonicTime,
) -> Option<GroupError> {
    if context.now >= deadline {
        return Some(GroupError::Expired);
    }
    let health = request.is_client_write().then(|| context.host.get_storage().get_health())?;
    if health.is_full {
        return Some(GroupError::DiskFull);
    }
    let limit = if health.is_backlogged {
        Limit::StorageBacklog
    } else if context.host.is_backlogged(group_id) {
        Limit::ReplicationBacklog
    } else {
        return None;
    };
    Some(GroupError::Overloaded(Overload::from_backlog(limit, group_id)))
}

/// Gives a replica the placement in the map. Followers need it too, to order their campaigns and to rejoin.
pub(crate) fn apply_placement(host: &mut ReplicaHost, map: &ClusterMap, group_id: GroupId) {
    if let Some(group) = map.groups.get(&group_id) {
        host.set_placement(group_id, &group.target_members);
    }
}
