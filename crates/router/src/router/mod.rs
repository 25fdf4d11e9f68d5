//! The router's state, and its inputs from the node.
//!
//! Invariant: every submitted request and call gets exactly one result. When a method returns, nothing is left that
//! could proceed without a message or a timer.

mod admission;
mod operations;
mod preload;

use crate::attempt_checks::AttemptChecks;
use crate::calls::{Calls, Owner};
use crate::coordinator::Coordinator;
use crate::gossip::Gossip;
use crate::operation::Operation;
use crate::resolution::Resolution;
use crate::{RouteCache, RouterConfig, RouterContext, RouterCounters, RouterMessage, RouterOutput, TryId};
use coppicedb_model::Key;
use coppicedb_protocol::{
    AttemptId, ClientError, ClientResult, ClusterMap, FailureCause, GroupId, GroupRequest, GroupResult, Keys,
    MonotonicTime, NodeId, Route,
};
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;
use smallvec::SmallVec;
use std::time::Duration;

/// Recovery starts if the coordinator has not confirmed that it still runs the attempt within this time, plus
/// `COORDINATOR_ROUND_TRIP_COUNT` round trips.
const COORDINATOR_TIMEOUT: Duration = Duration::from_millis(50);
const COORDINATOR_ROUND_TRIP_COUNT: u32 = 3;

struct Slot {
    operation: Operation,
    /// Unique among all phases of all operations.
    phase: u64,
    /// The client's token. It is unused once the operation is a resolution or a revocation.
    token: u64,
    redirect_count: u32,
    /// The size of the items that the operation has received so far.
    result_bytes: u64,
    /// The nodes at which a request waits for the commit of this transaction.
    awaiting_node_ids: SmallVec<[NodeId; 2]>,
    /// It began under a map of another history.
    is_obsolete: bool,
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
    /// The slots of the resolutions that coordinators have become, by attempt.
    commits: FxHashMap<AttemptId, usize>,
    attempt_checks: AttemptChecks,
    /// The nodes that await a commit which [`Self::run_calls`] is about to send.
    pending_flushes: Vec<NodeId>,
    /// The requests whose clients no longer wait. A token stays until it is used again.
    withdrawn_tokens: FxHashSet<u64>,
    /// The same for the tokens of [`Self::submit_call`].
    withdrawn_call_tokens: FxHashSet<u64>,
    /// A request with this deadline or an earlier one can have its table ids from a map of another history.
    max_obsolete_deadline: Option<MonotonicTime>,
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
            commits: FxHashMap::default(),
            attempt_checks: AttemptChecks::default(),
            pending_flushes: Vec::new(),
            withdrawn_tokens: FxHashSet::default(),
            withdrawn_call_tokens: FxHashSet::default(),
            max_obsolete_deadline: None,
            counters: RouterCounters::default(),
            output: RouterOutput::default(),
        }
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

    /// Sets whether the writes and prepares of the request with `token` fail instead of being sent.
    pub fn set_withdrawn(&mut self, token: u64, is_withdrawn: bool) {
        if is_withdrawn {
            self.withdrawn_tokens.insert(token);
        } else {
            self.withdrawn_tokens.remove(&token);
        }
    }

    /// Makes the call of [`Self::submit_call`] with `token` fail instead of being sent again.
    pub fn withdraw_call(&mut self, token: u64) {
        self.withdrawn_call_tokens.insert(token);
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
        self.withdrawn_call_tokens.remove(&token);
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
        let due =
            context.now + COORDINATOR_TIMEOUT + self.calls.round_trips.get_median() * COORDINATOR_ROUND_TRIP_COUNT;
        if self.attempt_checks.start_check(attempt, ledger_key, keys, due) {
            context.transport.send_message(attempt.node_id, RouterMessage::CheckAttempt(attempt));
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

    /// Receives the reply to [`crate::Transport::send_request`], with the queueing delay of the leader's node.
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
            RouterMessage::GetRoutes(cursor) => self.gossip.get_page(context, &self.calls.routes, cursor),
            RouterMessage::GetLeader(group_id) => {
                context.transport.get_local_leader(group_id).map(|leader| RouterMessage::Leader(group_id, leader))
            }
            RouterMessage::Routes { routes, cursor, has_more, map_position } => {
                // The generations of two histories are not comparable. A later pull requests the page again.
                if context.map.epochs.contradicts_position(map_position) {
                    return;
                }
                routes.into_iter().for_each(|route| self.insert_route(route, context.map));
                return self.gossip.advance_cursor(context, self.node_id, sender, cursor, has_more);
            }
            RouterMessage::Waited(try_id, wait) => return self.calls.discount_wait(try_id, wait),
            RouterMessage::Leader(group_id, leader) => {
                if self.calls.leaders.observe_leader(group_id, leader, context.now) {
                    self.calls.outages.observe_named_leader(group_id, context.now);
                }
                return;
            }
            RouterMessage::CheckAttempt(attempt) => {
                self.send_overdue_verdict(context, attempt);
                self.coordinators.contains_key(&attempt).then_some(RouterMessage::AttemptRunning(attempt))
            }
            RouterMessage::AttemptRunning(attempt) => {
                self.attempt_checks.remove_check(attempt);
                return;
            }
            RouterMessage::Wound(attempt) => return self.run_coordinator(context, attempt, Coordinator::handle_wound),
            RouterMessage::AskVotes { group_id, attempt, keys } => {
                return self.run_coordinator(context, attempt, |coordinator, step| {
                    coordinator.handle_vote_query(step, group_id, keys);
                });
            }
            RouterMessage::AskDelegation { group_id, attempt, keys } => {
                return self.run_coordinator(context, attempt, |coordinator, step| {
                    coordinator.handle_delegation_query(step, group_id, keys);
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

    /// Notes that some replies of `node_id` may have been lost. Its tries in flight count as lost once they are overdue.
    pub fn handle_lost_replies(&mut self, node_id: NodeId) {
        self.calls.suspect_tries(node_id);
    }

    /// Discards all routes, because the generations of two histories are not comparable. [`Self::apply_map`] must follow.
    pub fn clear_routes(&mut self) {
        self.calls.routes.remove_range(&coppicedb_model::KeyRange::ALL);
        self.gossip.clear_sources();
    }

    /// Sends no further try of any request that has arrived so far, because a table id can mean another table in the
    /// history of the next map. A write that was sent ends as unknown, unless its reply arrives.
    pub fn abandon_requests(&mut self, now: MonotonicTime) {
        self.calls.mark_all_obsolete();
        self.slots.iter_mut().for_each(|(_, slot)| slot.is_obsolete = true);
        self.max_obsolete_deadline = Some(now + coppicedb_protocol::REQUEST_TIMEOUT);
    }

    /// Sets the feeds whose [reservations](coppicedb_protocol::FeedRequest::ReserveDelivery) are urgent.
    pub fn set_urgent_feeds(&mut self, feed_ids: Vec<coppicedb_model::TableId>) {
        self.calls.urgent_feed_ids = feed_ids;
    }

    /// Adapts to a new cluster map.
    pub fn apply_map(&mut self, map: &ClusterMap, now: MonotonicTime) {
        self.calls.routes.purge_tables(map);
        self.calls.flow.apply_map(map);
        self.calls.leaders.apply_map(map);
        if !self.is_gossip_frozen {
            self.gossip.choose_sources(self.node_id, map, now);
        }
    }

    /// Runs the timers that are due. It is cheap enough to call in every turn.
    pub fn handle_tick(&mut self, context: &mut RouterContext<'_>) {
        self.calls.handle_tick(context);
        self.gossip.handle_tick(context, self.node_id);
        self.serve_waiting_requests(context);
        while let Some(attempt) = self.attempt_checks.find_timed_out_attempt(context.now)
            && let Some((ledger_key, keys)) = self.attempt_checks.remove_check(attempt)
        {
            self.recover_attempt(context, attempt, ledger_key, keys);
        }
        self.run_calls(context);
    }

    /// Returns the time at which [`Self::handle_tick`] is due.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let check_timeout = self.attempt_checks.get_next_timeout();
        let deadlines = [self.calls.get_next_deadline(), self.gossip.get_next_deadline(), check_timeout];
        deadlines.into_iter().flatten().chain(self.calls.flow.get_next_deadline()).min()
    }

    /// Adds a route to the cache, from where peers fetch it.
    pub fn insert_route(&mut self, route: Route, map: &ClusterMap) {
        self.calls.routes.insert_route(route, map);
    }

    /// Returns the slowest recent call between `start` and `end`, to a table for which `is_used` holds.
    pub fn find_slowest_call(
        &self,
        is_used: impl Fn(coppicedb_model::TableId) -> bool,
        start: MonotonicTime,
        end: MonotonicTime,
    ) -> Option<&crate::SlowCall> {
        self.calls.slow_calls.find_slowest(is_used, start, end)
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

    fn respond(&mut self, token: u64, result: ClientResult, redirect_count: u32) {
        self.counters.record_redirects(redirect_count);
        self.push_response(token, result);
    }
}
