//! The router's entry points, and the loop that passes the results of calls to their owners.
//!
//! Invariant: every submitted request and call gets exactly one result. When a method returns, nothing is left that
//! could proceed without a message or a timer.

use crate::addressing::{Resolver, Target};
use crate::calls::{Calls, Completion, Owner};
use crate::coordinator::Coordinator;
use crate::flow::{Admission, PendingRequest};
use crate::gossip::Gossip;
use crate::operation::{Operation, Step, Transition, convert_error};
use crate::read::ReadTransaction;
use crate::resolution::Resolution;
use crate::scan::Scan;
use crate::{RouteCache, RouterConfig, RouterContext, RouterCounters, RouterMessage, RouterOutput, TryId};
use coppicedb_model::Key;
use coppicedb_protocol::{
    AttemptId, ClientError, ClientRequest, ClientResponse, ClientResult, ClusterMap, FailureCause, GroupError, GroupId,
    GroupRequest, GroupResponse, GroupResult, Keys, MonotonicTime, NodeId, Page, ReadItems, ReadMode, Route,
    TransactionResult,
};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// How long a canceled transaction waits for the remaining votes, which may add cancellation reasons.
const VOTE_TIMEOUT: Duration = Duration::from_millis(50);
/// Recovery starts if the coordinator has not confirmed that it still runs the attempt within this time, plus
/// `COORDINATOR_ROUND_TRIP_COUNT` round trips.
const COORDINATOR_TIMEOUT: Duration = Duration::from_millis(50);
const COORDINATOR_ROUND_TRIP_COUNT: u32 = 3;

/// An overdue attempt whose coordinator was asked about it.
struct AttemptCheck {
    due: MonotonicTime,
    ledger_key: Key,
    keys: Keys,
}

struct Slot {
    operation: Operation,
    /// Unique among all phases of all operations.
    phase: u64,
    /// The client's token. It is unused once the operation is a resolution.
    token: u64,
    redirect_count: u32,
    /// The size of the items that the operation has received so far.
    result_bytes: u64,
    /// The nodes at which a request waits for the commit of this transaction.
    awaiting_node_ids: SmallVec<[NodeId; 2]>,
}

/// Executes client requests, and calls of the node's other components, against the leaders of replica groups.
pub struct Router {
    node_id: NodeId,
    is_gossip_frozen: bool,
    calls: Calls,
    gossip: Gossip,
    slots: Slab<Slot>,
    last_phase: u64,
    /// The slots of running recoveries, by attempt.
    recoveries: FxHashMap<AttemptId, usize>,
    /// The slots of coordinators, by their current attempt.
    coordinators: FxHashMap<AttemptId, usize>,
    attempt_checks: FxHashMap<AttemptId, AttemptCheck>,
    /// The due time of each of `attempt_checks`.
    check_timeouts: BTreeSet<(MonotonicTime, AttemptId)>,
    /// The expiry, slot and phase of each wait for votes, in expiry order.
    vote_timeouts: VecDeque<(MonotonicTime, usize, u64)>,
    /// The nodes that await a commit which [`Self::run_calls`] is about to send.
    pending_flushes: Vec<NodeId>,
    counters: RouterCounters,
    output: RouterOutput,
}

impl Router {
    /// Creates a router with an empty route cache. `seed` must differ between the processes of a node.
    pub fn new(config: &RouterConfig, node_id: NodeId, seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        Self {
            node_id,
            is_gossip_frozen: config.is_gossip_frozen,
            gossip: Gossip::new(rng.u64(1..), config.gossip_interval),
            calls: Calls::new(config, node_id, rng),
            slots: Slab::new(),
            last_phase: 0,
            recoveries: FxHashMap::default(),
            coordinators: FxHashMap::default(),
            attempt_checks: FxHashMap::default(),
            check_timeouts: BTreeSet::new(),
            vote_timeouts: VecDeque::new(),
            pending_flushes: Vec::new(),
            counters: RouterCounters::default(),
            output: RouterOutput::default(),
        }
    }

    /// Starts a data request, whose result appears in [`RouterOutput::responses`] shortly after `deadline` at the
    /// latest. Catalog requests belong to the control plane and are refused.
    pub fn submit_request(
        &mut self,
        context: &mut RouterContext<'_>,
        token: u64,
        request: ClientRequest,
        deadline: MonotonicTime,
    ) {
        let waiting_count = self.calls.flow.get_waiting_count();
        self.admit_request(context, PendingRequest::new(token, request, deadline, context.now), false);
        self.counters.delayed_request_count += (self.calls.flow.get_waiting_count() - waiting_count) as u64;
    }

    fn admit_request(&mut self, context: &mut RouterContext<'_>, pending: PendingRequest, has_waited: bool) {
        let Calls { routes, flow, outages, .. } = &mut self.calls;
        let group_ids = Resolver { routes, map: context.map }.list_groups(&pending.request);
        let find_refusal = |&id| outages.find_refusal(id, || flow.count_client_calls(id), context.now);
        let admission = match group_ids.iter().find_map(find_refusal) {
            Some(overload) => Admission::Refused(pending, overload),
            None => flow.admit_request(pending, &group_ids, has_waited),
        };
        match admission {
            Admission::Started(pending) => self.start_request(context, pending),
            Admission::Queued => {}
            Admission::Refused(pending, overload) => self.refuse_request(pending.token, &pending.request, overload),
        }
    }

    /// Starts the waiting requests that have their credits, and refuses those that have timed out.
    fn serve_waiting_requests(&mut self, context: &mut RouterContext<'_>) {
        let resolver = Resolver { routes: &self.calls.routes, map: context.map };
        let round_trip = self.calls.round_trips.get_median();
        for (pending, overload) in
            self.calls.flow.handle_tick(resolver, context.queueing_delay, round_trip, context.now)
        {
            match overload {
                Some(overload) => self.refuse_request(pending.token, &pending.request, overload),
                None => self.admit_request(context, pending, true),
            }
        }
        while let Some(pending) = self.calls.flow.pop_ready_request(context.now) {
            self.admit_request(context, pending, true);
        }
    }

    fn start_request(&mut self, context: &mut RouterContext<'_>, pending: PendingRequest) {
        let PendingRequest { token, request, deadline, .. } = pending;
        match request {
            ClientRequest::Write(write, call) => {
                self.calls.start_call(
                    Owner::Client { token },
                    None,
                    GroupRequest::Write { write, call },
                    None,
                    deadline,
                );
            }
            ClientRequest::Read(keys, _) if keys.is_empty() => {
                self.respond(token, Ok(ClientResponse::Items(ReadItems::new())), 0);
            }
            ClientRequest::Read(keys, _) if keys.len() == 1 => {
                let priority = AttemptId { time: context.clock.issue_timestamp(), node_id: self.node_id };
                let request = GroupRequest::Read { keys, mode: ReadMode::Complete, priority };
                self.calls.start_call(Owner::Client { token }, None, request, None, deadline);
            }
            ClientRequest::Read(keys, _) => {
                self.start_operation(context, token, |step| {
                    Operation::Read(ReadTransaction::start(step, keys, deadline))
                });
            }
            ClientRequest::Scan(scan, _) if scan.range.is_empty() => {
                self.respond(token, Ok(ClientResponse::Page(Page::default())), 0);
            }
            ClientRequest::Scan(scan, _) => {
                self.start_operation(context, token, |step| Operation::Scan(Scan::start(step, scan, deadline)));
            }
            ClientRequest::Transaction(transaction) => {
                let start =
                    |step: &mut Step<'_>| Operation::Transaction(Coordinator::start(step, transaction, deadline));
                self.start_operation(context, token, start);
            }
            ClientRequest::Catalog(_) | ClientRequest::Job(_) => {
                self.refuse_request(token, &request, "the request has no keys to route")
            }
        }
        self.run_calls(context);
    }

    /// Fails `request` without executing it. The outcome of a write is unknown if an earlier try of its call exists.
    pub fn refuse_request(&mut self, token: u64, request: &ClientRequest, cause: impl Into<FailureCause>) {
        let error = match request.get_call() {
            Some(call) if call.is_possible_retry() => ClientError::Unknown(cause.into()),
            _ => ClientError::Refused(cause.into()),
        };
        self.push_response(token, Err(error));
    }

    /// Appends the result of a client's request to [`RouterOutput::responses`], and counts the limit that it met.
    pub fn push_response(&mut self, token: u64, result: ClientResult) {
        if let Err(ClientError::Refused(cause) | ClientError::Unknown(cause)) = &result
            && let FailureCause::Overload(overload) = cause
        {
            *self.counters.refusal_counts.entry(overload.limit).or_default() += 1;
        }
        self.output.responses.push((token, result));
    }

    /// Sends the idempotent `request` to the leader of `group_id`, retrying until `deadline`. It is never shed, and
    /// does not follow redirects. The result appears in [`RouterOutput::call_results`].
    pub fn submit_call(
        &mut self,
        context: &mut RouterContext<'_>,
        token: u64,
        group_id: impl Into<Option<GroupId>>,
        request: GroupRequest,
        deadline: MonotonicTime,
    ) {
        self.calls.start_call(Owner::External { token }, group_id.into(), request, None, deadline);
        self.run_calls(context);
    }

    /// Recovers an overdue attempt unless its coordinator is still collecting votes. Recovery would abort an attempt
    /// that merely waits in a long queue.
    pub fn check_attempt(&mut self, context: &mut RouterContext<'_>, attempt: AttemptId, ledger_key: Key, keys: Keys) {
        // A leader repeats its request every second. Asking again each time would sustain an overload.
        if self.recoveries.contains_key(&attempt) {
            return self.recover_attempt(context, attempt, ledger_key, keys);
        }
        match self.attempt_checks.entry(attempt) {
            Entry::Occupied(mut entry) => {
                let known_keys = &mut entry.get_mut().keys;
                let new_keys: Keys = keys.into_iter().filter(|key| !known_keys.contains(key)).collect();
                known_keys.extend(new_keys);
            }
            Entry::Vacant(entry) => {
                context.transport.send_message(attempt.node_id, RouterMessage::CheckAttempt(attempt));
                let allowance = self.calls.round_trips.get_median() * COORDINATOR_ROUND_TRIP_COUNT;
                let due = context.now + COORDINATOR_TIMEOUT + allowance;
                entry.insert(AttemptCheck { due, ledger_key, keys });
                self.check_timeouts.insert((due, attempt));
            }
        }
    }

    /// Resolves an attempt that holds intents or outcome markers on `keys`, unless that is already in progress.
    pub fn recover_attempt(
        &mut self,
        context: &mut RouterContext<'_>,
        attempt: AttemptId,
        ledger_key: Key,
        keys: Keys,
    ) {
        if let Some(&index) = self.recoveries.get(&attempt) {
            if let Operation::Resolution(resolution) = &mut self.slots[index].operation {
                resolution.add_keys(keys);
            }
            return;
        }
        self.counters.recovery_count += 1;
        self.recoveries.insert(attempt, self.slots.vacant_key());
        self.start_operation(context, 0, |step| {
            let mut resolution = Resolution::new(attempt, ledger_key, keys);
            resolution.ask_ledger(step, None);
            Operation::Resolution(resolution)
        });
        self.run_calls(context);
    }

    /// Receives the reply to [`Transport::send_request`], with the queueing delay of the leader's node. A reply to a
    /// client's abandoned try is ignored.
    pub fn handle_reply(
        &mut self,
        context: &mut RouterContext<'_>,
        try_id: TryId,
        result: GroupResult,
        queueing_delay: Duration,
    ) {
        self.calls.handle_reply(context, try_id, result, queueing_delay);
        self.run_calls(context);
    }

    /// Receives a message from the router of `sender`.
    pub fn handle_message(&mut self, context: &mut RouterContext<'_>, sender: NodeId, message: RouterMessage) {
        let reply = match message {
            RouterMessage::GetRoutes(cursor) => self.gossip.get_page(&self.calls.routes, cursor),
            RouterMessage::GetLeader(group_id) => {
                context.transport.get_local_leader(group_id).map(|leader| RouterMessage::Leader(group_id, leader))
            }
            RouterMessage::Routes { routes, cursor, has_more } => {
                routes.into_iter().for_each(|route| self.insert_route(route, context.map));
                return self.gossip.advance_cursor(sender, cursor, has_more, context.now);
            }
            RouterMessage::Waited(try_id, wait) => return self.calls.discount_wait(try_id, wait),
            RouterMessage::Leader(group_id, leader) => {
                if self.calls.leaders.observe_leader(group_id, leader, context.now) {
                    self.calls.outages.observe_named_leader(group_id, context.now);
                }
                return;
            }
            RouterMessage::CheckAttempt(attempt) => {
                self.coordinators.contains_key(&attempt).then_some(RouterMessage::AttemptRunning(attempt))
            }
            RouterMessage::AttemptRunning(attempt) => {
                if let Some(check) = self.attempt_checks.remove(&attempt) {
                    self.check_timeouts.remove(&(check.due, attempt));
                }
                return;
            }
            RouterMessage::Wound(attempt) => return self.run_coordinator(context, attempt, Coordinator::handle_wound),
            RouterMessage::AskVotes { group_id, attempt, keys } => {
                return self.run_coordinator(context, attempt, |coordinator, step| {
                    coordinator.handle_vote_query(step, group_id, keys);
                });
            }
            RouterMessage::AwaitCommit(attempt) => {
                return match self.coordinators.get(&attempt) {
                    Some(&index) => self.slots[index].awaiting_node_ids.push(sender),
                    None => context.transport.flush_messages(sender),
                };
            }
            // The node passes it to the group's leader.
            RouterMessage::ReleaseMarkers(..) => None,
        };
        if let Some(reply) = reply {
            context.transport.send_message(sender, reply);
        }
    }

    /// Records that a frame arrived from `node_id`, which ends its exclusion after a disconnect.
    pub fn observe_frame(&mut self, node_id: NodeId) {
        self.calls.leaders.observe_frame(node_id);
    }

    /// Avoids `node_id` for a while, and treats every try that awaits its reply as lost.
    pub fn handle_disconnect(&mut self, context: &mut RouterContext<'_>, node_id: NodeId) {
        self.calls.leaders.observe_disconnect(node_id, context.now);
        self.handle_lost_frames(context, node_id);
    }

    /// Treats every try that awaits a reply from `node_id` as lost. Such a try may still be executed.
    pub fn handle_lost_frames(&mut self, context: &mut RouterContext<'_>, node_id: NodeId) {
        self.calls.abandon_tries(context, node_id);
        self.run_calls(context);
    }

    /// Adapts to a new cluster map.
    pub fn apply_map(&mut self, map: &ClusterMap, now: MonotonicTime) {
        self.calls.routes.purge_tables(map);
        self.calls.flow.apply_map(map);
        if !self.is_gossip_frozen {
            self.gossip.choose_sources(self.node_id, map, now);
        }
    }

    /// Runs the timers that are due. It is cheap enough to call in every turn.
    pub fn handle_tick(&mut self, context: &mut RouterContext<'_>) {
        self.calls.handle_tick(context);
        self.gossip.handle_tick(context);
        self.serve_waiting_requests(context);
        while let Some((_, index, phase)) = self.vote_timeouts.pop_front_if(|(due, ..)| *due <= context.now) {
            self.step_operation(context, index, phase, |operation, step| match operation {
                Operation::Transaction(coordinator) => coordinator.cancel_transaction(step),
                _ => Transition::Continue,
            });
        }
        while let Some(&(_, attempt)) = self.check_timeouts.first().filter(|(due, _)| *due <= context.now) {
            self.check_timeouts.pop_first();
            if let Some(check) = self.attempt_checks.remove(&attempt) {
                self.recover_attempt(context, attempt, check.ledger_key, check.keys);
            }
        }
        self.run_calls(context);
    }

    /// Returns the time at which [`Self::handle_tick`] is due.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let vote_timeout = self.vote_timeouts.front().map(|&(due, ..)| due);
        let check_timeout = self.check_timeouts.first().map(|&(due, _)| due);
        let deadlines = [self.calls.get_next_deadline(), self.gossip.get_next_deadline(), vote_timeout, check_timeout];
        deadlines.into_iter().flatten().chain(self.calls.flow.get_next_deadline()).min()
    }

    /// Adds a route to the cache, from where peers fetch it.
    pub fn insert_route(&mut self, route: Route, map: &ClusterMap) {
        self.calls.routes.insert_route(route, map);
    }

    /// Returns the route cache.
    pub fn get_routes(&self) -> &RouteCache {
        &self.calls.routes
    }

    /// Returns the results that have yet to be drained.
    pub fn get_output_mut(&mut self) -> &mut RouterOutput {
        &mut self.output
    }

    /// Returns the number of requests to groups that are in flight or wait for a retry.
    pub fn get_call_count(&self) -> usize {
        self.calls.get_call_count()
    }

    /// Returns the number of client requests that wait for a credit.
    pub fn get_waiting_count(&self) -> usize {
        self.calls.flow.get_waiting_count()
    }

    /// Returns whether a new request would wait or be refused, whatever its keys are.
    pub fn is_overloaded(&self) -> bool {
        self.calls.flow.is_overloaded()
    }

    /// Returns the counters.
    pub fn get_counters(&self) -> RouterCounters {
        let Calls { retry_count, late_reply_count, follower_read_count, overdue_follower_read_count, .. } = self.calls;
        RouterCounters {
            retry_count,
            late_reply_count,
            follower_read_count,
            overdue_follower_read_count,
            window_decrease_count: self.calls.flow.get_decrease_count(),
            ..self.counters.clone()
        }
    }

    /// Runs `handler` if a coordinator still collects the votes of `attempt`.
    fn run_coordinator(
        &mut self,
        context: &mut RouterContext<'_>,
        attempt: AttemptId,
        handler: impl FnOnce(&mut Coordinator, &mut Step<'_>),
    ) {
        let Some(&index) = self.coordinators.get(&attempt) else { return };
        self.step_operation(context, index, self.slots[index].phase, |operation, step| {
            if let Operation::Transaction(coordinator) = operation {
                handler(coordinator, step);
            }
            Transition::Continue
        });
        self.run_calls(context);
    }

    fn start_operation(
        &mut self,
        context: &mut RouterContext<'_>,
        token: u64,
        start: impl FnOnce(&mut Step<'_>) -> Operation,
    ) {
        let mut phase = 0;
        let mut step = Step {
            now: context.now,
            node_id: self.node_id,
            clock: context.clock,
            calls: &mut self.calls,
            index: self.slots.vacant_key(),
            phase: &mut phase,
            last_phase: &mut self.last_phase,
            retry_count: &mut self.counters.transaction_retry_count,
        };
        step.start_phase();
        let operation = start(&mut step);
        self.coordinators.extend(operation.get_running_attempt().map(|attempt| (attempt, step.index)));
        self.slots.insert(Slot {
            operation,
            phase,
            token,
            redirect_count: 0,
            result_bytes: 0,
            awaiting_node_ids: SmallVec::new(),
        });
    }

    /// Runs `handler` on the operation at `index`, if it is still in `phase`.
    fn step_operation(
        &mut self,
        context: &mut RouterContext<'_>,
        index: usize,
        phase: u64,
        handler: impl FnOnce(&mut Operation, &mut Step<'_>) -> Transition,
    ) {
        let Some(slot) = self.slots.get_mut(index).filter(|slot| slot.phase == phase) else { return };
        let mut step = Step {
            now: context.now,
            node_id: self.node_id,
            clock: context.clock,
            calls: &mut self.calls,
            index,
            phase: &mut slot.phase,
            last_phase: &mut self.last_phase,
            retry_count: &mut self.counters.transaction_retry_count,
        };
        let token = slot.token;
        let redirect_count = slot.redirect_count;
        let old_attempt = slot.operation.get_running_attempt();
        let transition = handler(&mut slot.operation, &mut step);
        let is_running = matches!(transition, Transition::Continue | Transition::AwaitVotes);
        let attempt = slot.operation.get_running_attempt().filter(|_| is_running);
        if let Some(old_attempt) = old_attempt.filter(|_| attempt != old_attempt) {
            self.coordinators.remove(&old_attempt);
            self.coordinators.extend(attempt.map(|attempt| (attempt, index)));
        }
        match transition {
            Transition::Continue => {}
            Transition::AwaitVotes => self.vote_timeouts.push_back((context.now + VOTE_TIMEOUT, index, slot.phase)),
            Transition::Respond(result) => {
                self.remove_slot(index);
                self.respond(token, result, redirect_count);
            }
            Transition::Commit(timestamp, resolution) => {
                slot.operation = Operation::Resolution(resolution);
                self.pending_flushes.extend(slot.awaiting_node_ids.drain(..));
                let response = ClientResponse::Transaction(TransactionResult::Committed(timestamp));
                self.respond(token, Ok(response), redirect_count);
            }
            Transition::ReleaseMarkers(keys) => self.finish_resolution(context, index, keys),
            Transition::Finish => self.finish_resolution(context, index, Keys::new()),
        }
    }

    fn remove_slot(&mut self, index: usize) -> Operation {
        let slot = self.slots.remove(index);
        self.calls.flow.release_result(slot.result_bytes);
        slot.operation
    }

    fn finish_resolution(&mut self, context: &mut RouterContext<'_>, index: usize, marker_keys: Keys) {
        let Operation::Resolution(Resolution { attempt, .. }) = self.remove_slot(index) else { return };
        if self.recoveries.get(&attempt) == Some(&index) {
            self.recoveries.remove(&attempt);
        }
        let resolver = Resolver { routes: &self.calls.routes, map: context.map };
        let targets = resolver.resolve_request(&GroupRequest::Release { attempt, keys: marker_keys });
        for (index, target) in targets.iter().enumerate() {
            if let Target::Group(group_id) = *target
                && !targets[..index].contains(target)
                && let Some(node_id) = self.calls.leaders.choose_node(context, group_id)
            {
                context.transport.send_message(node_id, RouterMessage::ReleaseMarkers(group_id, attempt));
            }
        }
    }

    /// Passes results to their owners and sends the calls that are ready. Results go first, since they cancel calls.
    fn run_calls(&mut self, context: &mut RouterContext<'_>) {
        loop {
            while let Some(completion) = self.calls.completions.pop_front() {
                self.deliver_completion(context, completion);
            }
            match self.calls.pop_ready_call(context.now) {
                Some((call_index, Owner::Operation { index, phase }))
                    if self.slots.get(index).is_none_or(|slot| slot.phase != phase) =>
                {
                    self.calls.remove_call(call_index);
                }
                Some((call_index, _)) => self.calls.send_call(context, call_index),
                None => break,
            }
        }
        self.pending_flushes.drain(..).for_each(|node_id| context.transport.flush_messages(node_id));
    }

    fn deliver_completion(&mut self, context: &mut RouterContext<'_>, completion: Completion) {
        let Completion { owner, request, mut result, redirect_count } = completion;
        match owner {
            Owner::Client { token } => {
                let result = match result {
                    Ok(GroupResponse::Items { items, .. }) => Ok(ClientResponse::Items(items)),
                    Ok(GroupResponse::Write(result)) => Ok(ClientResponse::Write(result)),
                    result => {
                        let error = result.err().unwrap_or(GroupError::Unknown);
                        let is_maybe_applied = request.is_client_write() && error == GroupError::Unknown;
                        let is_retry = matches!(request, GroupRequest::Write { call, .. } if call.is_possible_retry());
                        Err(convert_error(&error, is_maybe_applied || is_retry))
                    }
                };
                self.respond(token, result, redirect_count);
            }
            Owner::Operation { index, phase } => {
                if let Some(slot) = self.slots.get_mut(index).filter(|slot| slot.phase == phase) {
                    slot.redirect_count = slot.redirect_count.max(redirect_count);
                    if request.is_item_read() {
                        slot.result_bytes += self.calls.flow.charge_result(&mut result);
                    }
                }
                self.step_operation(context, index, phase, |operation, step| match operation {
                    Operation::Read(transaction) => transaction.handle_result(step, request, result),
                    Operation::Scan(scan) => scan.handle_result(step, result),
                    Operation::Transaction(coordinator) => coordinator.handle_result(step, request, result),
                    Operation::Resolution(resolution) => resolution.handle_result(step, request, result),
                });
            }
            Owner::External { token } => self.output.call_results.push((token, result)),
            Owner::Detached => {}
        }
    }

    fn respond(&mut self, token: u64, result: ClientResult, redirect_count: u32) {
        self.counters.record_redirects(redirect_count);
        self.push_response(token, result);
    }
}
