//! Delivers requests to the leaders that own their keys.
//!
//! A call is ready, delayed, queued or in flight. Each try resolves the keys again, so a route that is learned
//! meanwhile takes effect, and a call whose keys have several owners is replaced by one call for each.
//!
//! Invariants: a prepare is sent again only if no earlier try can have been executed. Any other call that may have been
//! executed is retried until its deadline, so its outcome is reported as unknown only when no try can still be applied.

use crate::addressing::{Resolver, Target, split_request};
use crate::deliveries::{DeliveryAllowances, DeliveryTry};
use crate::flow::{Charge, FlowControl, ItemWait};
use crate::leaders::Leaders;
use crate::outages::Outages;
use crate::page_round_trips::PageRoundTrips;
use crate::query_timeouts::QueryTimeouts;
use crate::recovery_queue::{RecoveryQueue, is_recovery_try};
use crate::round_trips::RoundTrips;
use crate::slow_calls::{MIN_SLOW_DURATION, SlowCall, SlowCalls, find_table};
use crate::{Delivery, RouteCache, RouterConfig, RouterContext, TryId};
use coppicedb_model::TableId;
use coppicedb_protocol::{
    FeedRequest, GroupError, GroupId, GroupRequest, GroupResponse, GroupResult, Limit, MAX_CLEANUP_DELAY,
    MonotonicTime, NodeId, ReadMode, Route,
};
use slab::Slab;
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

/// A try in flight is examined this often. The constant interval keeps the queue of checks sorted.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Checks are rounded up to a multiple of this many nanoseconds, so that many share one wake-up.
const CHECK_RESOLUTION_NS: u64 = 10_000_000;
/// A read through a follower is also sent straight to the leader at its first check after this many median round trips.
const FOLLOWER_ROUND_TRIP_COUNT: u32 = 4;
/// A try whose reply may have been lost is abandoned at its first check after this many median round trips. Most such
/// tries are answered by then, and an abandoned prepare ends its attempt.
const SUSPECT_ROUND_TRIP_COUNT: u32 = 4;
/// The timeout of a try that no client waits for grows by this many median round trips.
const BACKGROUND_ROUND_TRIP_COUNT: u32 = 3;
/// The link to a silent leader is probed after this delay and this many median round trips. Its own frames can hide a
/// cut in one direction, while the lost tries keep the credits for which requests wait.
const LINK_PROBE_DELAY: Duration = Duration::from_millis(500);
const LINK_PROBE_ROUND_TRIP_COUNT: u32 = 16;
const MAX_BACKOFF_EXPONENT: u32 = 6;
/// Failures that come with new information are retried without delay this many times.
const MAX_IMMEDIATE_RETRY_COUNT: u32 = 3;
/// A client's request fails after this many refusals by an overloaded leader, which take about 200 ms.
const MAX_REFUSAL_COUNT: u32 = 6;
/// An item of a batch is sent only once more after this delay if its leader's store is behind. Each try carries the
/// item, and receiving it takes the CPU time that the leader's merges need.
const SHED_BATCH_DELAY: Duration = Duration::from_millis(200);
/// A prepare fails after this many delays, so that the attempt's intents in other groups are released.
const MAX_PREPARE_DELAY_COUNT: u32 = 6;

fn is_shed_batch_item(request: &GroupRequest, error: &GroupError) -> bool {
    matches!(request, GroupRequest::Write { call, .. } if call.is_in_batch)
        && matches!(error, GroupError::Overloaded(overload) if overload.limit == Limit::StorageBacklog)
}

fn is_item_queue_full(error: &GroupError) -> bool {
    matches!(error, GroupError::Overloaded(overload) if overload.limit == Limit::ItemQueue)
}

/// Who receives the result of a call.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Owner {
    /// A client's plain write or single-key read.
    Client { token: u64 },
    /// An operation, as long as it is in the same phase.
    Operation { index: usize, phase: u64 },
    /// The caller of [`crate::Router::submit_call`].
    External { token: u64 },
    /// Nobody.
    Detached,
}

/// The final result of a call, or of the part of it that `request` holds.
pub(crate) struct Completion {
    pub owner: Owner,
    pub request: GroupRequest,
    /// The error of a client write is [`GroupError::Unknown`] if and only if some try may have been executed.
    pub result: GroupResult,
    pub redirect_count: u32,
}

#[derive(Clone, Copy)]
struct Try {
    sequence: u64,
    group_id: GroupId,
    node_id: NodeId,
    /// The follower through which a read went to `node_id`.
    follower_id: Option<NodeId>,
    sent_at: MonotonicTime,
    is_executable: bool,
    /// It counts in the [`RecoveryQueue`].
    is_recovery: bool,
    /// Its node has reported that replies may have been lost.
    is_suspect: bool,
    /// What it has sent, if the call is a delivery to a feed.
    delivery_try: Option<DeliveryTry>,
}

/// The state that the parts of a split call inherit.
#[derive(Clone)]
struct Progress {
    owner: Owner,
    /// The group of a request that does not follow its keys.
    fixed_group_id: Option<GroupId>,
    first_sent_at: Option<MonotonicTime>,
    deadline: MonotonicTime,
    last_error: GroupError,
    is_maybe_executed: bool,
    /// Its table and group ids are from a map of another history, so it is never sent again.
    is_obsolete: bool,
    redirect_count: u32,
    immediate_retry_count: u32,
    delay_count: u32,
    refusal_count: u32,
    /// The sum of the waits of [`Calls::discount_wait`].
    lock_wait: Duration,
    /// Of the node that answered the latest try.
    queueing_delay: Duration,
}

struct Call {
    request: GroupRequest,
    progress: Progress,
    charge: Charge,
    /// A try with a higher sequence and the index of this call is one of its own.
    previous_sequence: u64,
    current_try: Option<Try>,
    /// The node that has granted the next try of a delivery.
    granting_node_id: Option<NodeId>,
}

pub(crate) struct Calls {
    pub routes: RouteCache,
    pub leaders: Leaders,
    pub flow: FlowControl,
    pub outages: Outages,
    pub round_trips: RoundTrips,
    pub page_round_trips: PageRoundTrips,
    pub query_timeouts: QueryTimeouts,
    pub slow_calls: SlowCalls,
    pub completions: VecDeque<Completion>,
    /// See [`crate::Router::set_urgent_feeds`].
    pub urgent_feed_ids: Vec<TableId>,
    pub retry_count: u64,
    pub late_reply_count: u64,
    pub follower_read_count: u64,
    pub overdue_follower_read_count: u64,
    node_id: NodeId,
    calls: Slab<Call>,
    ready_indices: VecDeque<usize>,
    recovery_queue: RecoveryQueue,
    delivery_allowances: DeliveryAllowances,
    delayed_indices: BinaryHeap<Reverse<(MonotonicTime, usize)>>,
    checks: VecDeque<(MonotonicTime, TryId)>,
    last_sequence: u64,
    try_timeout: Duration,
    rng: fastrand::Rng,
}

impl Calls {
    pub fn new(config: &RouterConfig, node_id: NodeId, mut rng: fastrand::Rng) -> Self {
        Self {
            routes: RouteCache::default(),
            leaders: Leaders::default(),
            flow: FlowControl::new(config.flow),
            outages: Outages::default(),
            round_trips: RoundTrips::default(),
            page_round_trips: PageRoundTrips::default(),
            query_timeouts: QueryTimeouts::default(),
            slow_calls: SlowCalls::default(),
            completions: VecDeque::new(),
            urgent_feed_ids: Vec::new(),
            retry_count: 0,
            late_reply_count: 0,
            follower_read_count: 0,
            overdue_follower_read_count: 0,
            node_id,
            calls: Slab::new(),
            ready_indices: VecDeque::new(),
            recovery_queue: RecoveryQueue::default(),
            delivery_allowances: DeliveryAllowances::new(config.max_unreserved_delivery_bytes),
            delayed_indices: BinaryHeap::new(),
            checks: VecDeque::new(),
            last_sequence: rng.u64(..1 << 63),
            try_timeout: config.try_timeout,
            rng,
        }
    }

    pub fn get_call_count(&self) -> usize {
        self.calls.len()
    }

    /// Creates a call whose first try is sent at `start_at`, or at once.
    pub fn start_call(
        &mut self,
        owner: Owner,
        fixed_group_id: Option<GroupId>,
        request: GroupRequest,
        start_at: Option<MonotonicTime>,
        deadline: MonotonicTime,
    ) {
        let progress = Progress {
            owner,
            fixed_group_id,
            first_sent_at: None,
            deadline,
            last_error: GroupError::Expired,
            is_maybe_executed: false,
            is_obsolete: false,
            redirect_count: 0,
            immediate_retry_count: 0,
            delay_count: 0,
            refusal_count: 0,
            lock_wait: Duration::ZERO,
            queueing_delay: Duration::ZERO,
        };
        let index = self.insert_call(request, progress);
        match start_at {
            Some(start_at) => self.delayed_indices.push(Reverse((start_at.min(deadline), index))),
            None => self.ready_indices.push_back(index),
        }
    }

    /// Returns a random delay of about 2^`exponent` milliseconds.
    pub fn choose_backoff(&mut self, exponent: u32) -> Duration {
        let mean_us = 1_000 << exponent.min(MAX_BACKOFF_EXPONENT);
        Duration::from_micros(self.rng.u64(mean_us / 2..mean_us * 3 / 2))
    }

    /// Returns a call that the caller must pass to [`Self::send_call`] or [`Self::remove_call`].
    pub fn pop_ready_call(&mut self, now: MonotonicTime) -> Option<(usize, Owner)> {
        let index = match self.recovery_queue.pop_call(|group_id, count| self.flow.is_within_window(group_id, count)) {
            Some((index, enqueued_at)) => {
                // Otherwise each call of a long queue would be sent just before it expires.
                let deadline = &mut self.calls[index].progress.deadline;
                *deadline = *deadline + (now - enqueued_at);
                index
            }
            None => self.ready_indices.pop_front()?,
        };
        Some((index, self.calls[index].progress.owner))
    }

    pub fn remove_call(&mut self, index: usize) {
        let Call { request, charge, .. } = self.calls.remove(index);
        self.flow.release_charge(charge, &request);
    }

    /// Ends the deadline of a write, a prepare or an external call. Any other call of a transaction must still finish it.
    pub fn expire_client_write(&mut self, index: usize, now: MonotonicTime) {
        let call = &mut self.calls[index];
        if call.request.is_client_write() || matches!(call.progress.owner, Owner::External { .. }) {
            call.progress.deadline = now;
        }
    }

    /// Stops sending every call but those to the controller, which name no table by its id.
    pub fn mark_all_obsolete(&mut self) {
        for (_, Call { request, progress, .. }) in &mut self.calls {
            progress.is_obsolete =
                progress.fixed_group_id != Some(GroupId::CONTROLLER) || !matches!(request, GroupRequest::Internal(_));
        }
    }

    pub fn mark_obsolete(&mut self, index: usize) {
        self.calls[index].progress.is_obsolete = true;
    }

    pub fn send_call(&mut self, context: &mut RouterContext<'_>, index: usize) {
        let call = &self.calls[index];
        if context.now >= call.progress.deadline {
            return self.complete_call(index, Err(call.progress.last_error.clone()));
        }
        if call.progress.is_obsolete {
            // An earlier try can be executed until the deadline.
            return self.delayed_indices.push(Reverse((call.progress.deadline, index)));
        }
        if let Some(group_id) = call.progress.fixed_group_id {
            return self.send_try(context, index, Target::Group(group_id));
        }
        let targets = Resolver { routes: &self.routes, map: context.map }.resolve_request(&call.request);
        let Some(&first_target) = targets.first() else { return self.complete_call(index, Ok(GroupResponse::Done)) };
        if targets.iter().all(|&target| target == first_target) {
            return self.send_try(context, index, first_target);
        }
        for (target, index) in self.split_call(index, &targets) {
            self.send_try(context, index, target);
        }
    }

    /// Returns the owner and the deadline of the call, if `try_id` is its current try.
    pub fn find_owner(&self, try_id: TryId) -> Option<(Owner, MonotonicTime)> {
        let progress = &self.find_try(try_id).map(|_| &self.calls[try_id.call_index])?.progress;
        Some((progress.owner, progress.deadline))
    }

    /// Starts to load the call of `try_id` into the processor's cache, and returns its owner and its request.
    pub fn preload_call(&self, try_id: TryId) -> Option<(&Owner, &GroupRequest)> {
        let call = self.calls.get(try_id.call_index)?;
        coppicedb_model::preload_memory(std::slice::from_ref(call));
        Some((&call.progress.owner, &call.request))
    }

    /// Leaves `wait` out of the try's latency and the call's age. Otherwise one contended item would lengthen the
    /// timeouts for all groups, and shrink the window of its own.
    pub fn discount_wait(&mut self, try_id: TryId, wait: Duration) {
        if let Some(current_try) = self.find_try(try_id) {
            let call = &mut self.calls[try_id.call_index];
            call.current_try = Some(Try { sent_at: current_try.sent_at + wait, ..current_try });
            call.progress.first_sent_at = call.progress.first_sent_at.map(|time| time + wait);
            call.progress.lock_wait += wait;
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &RouterContext<'_>,
        try_id: TryId,
        result: GroupResult,
        queueing_delay: Duration,
    ) {
        let Some(current_try) = self.find_try(try_id) else {
            return self.handle_late_reply(context, try_id, result, queueing_delay);
        };
        let index = try_id.call_index;
        let Try { group_id, node_id, sent_at, .. } = current_try;
        self.end_try(index);
        let call = &mut self.calls[index];
        let call_age = context.now - call.progress.first_sent_at.unwrap_or(sent_at);
        self.flow.observe_reply(call.charge, &result, queueing_delay, call_age, sent_at, context.now);
        let is_refused = result.as_ref().is_err_and(is_item_queue_full);
        if result.is_ok() || is_refused {
            let duration = call.progress.lock_wait;
            let wait = ItemWait {
                group_id,
                duration,
                is_refused,
                sent_at: MonotonicTime::default() + (sent_at - MonotonicTime::default()).saturating_sub(duration),
            };
            self.flow.items.observe_wait(&call.request, wait, context.now);
        }
        call.progress.queueing_delay = queueing_delay;
        self.record_slow_call(index, current_try, context.now);
        let call = &self.calls[index];
        if call.progress.fixed_group_id.is_none() && !call.request.is_cleanup() {
            self.round_trips.record_sample(context.now - sent_at);
        }
        if !matches!(result, Err(GroupError::NotLeader { .. } | GroupError::Expired | GroupError::Unknown)) {
            self.leaders.observe_reply(group_id, node_id, context.now);
            self.outages.observe_answer(group_id);
        }
        match result {
            Ok(_) if current_try.delivery_try == Some(DeliveryTry::Reservation) => {
                self.calls[index].granting_node_id = Some(node_id);
                self.ready_indices.push_back(index);
            }
            Ok(response) => self.complete_call(index, Ok(response)),
            Err(GroupError::Redirect(routes)) => self.handle_redirect(context, index, group_id, routes),
            Err(error) => self.handle_error(context, index, current_try, error),
        }
    }

    /// Notes the end of `ended_try`, if its call has been slow so far.
    fn record_slow_call(&mut self, index: usize, ended_try: Try, now: MonotonicTime) {
        let Call { request, progress, .. } = &self.calls[index];
        let duration = now - progress.first_sent_at.unwrap_or(ended_try.sent_at) + progress.lock_wait;
        if duration >= MIN_SLOW_DURATION
            && let Some(table_id) = find_table(request)
        {
            self.slow_calls.record_call(SlowCall {
                table_id,
                group_id: ended_try.group_id,
                node_id: ended_try.node_id,
                started_at: MonotonicTime::default() + (now - MonotonicTime::default()).saturating_sub(duration),
                ended_at: now,
                try_duration: now - ended_try.sent_at,
                lock_wait: progress.lock_wait,
                queueing_delay: progress.queueing_delay,
                retry_count: progress.immediate_retry_count + progress.delay_count + progress.redirect_count,
            });
        }
    }

    /// Accepts the answer to an abandoned try of a call that follows its keys. Otherwise a leader that takes longer
    /// than the timeout of a try would execute each of them, and none would finish. The current try then has the effect
    /// of an abandoned one. A prepare has no earlier try that can succeed.
    fn handle_late_reply(
        &mut self,
        context: &RouterContext<'_>,
        try_id: TryId,
        result: GroupResult,
        queueing_delay: Duration,
    ) {
        if let Some(call) = self.calls.get(try_id.call_index)
            && let Some(current_try) = call.current_try
            && (call.previous_sequence + 1..current_try.sequence).contains(&try_id.sequence)
            && result.is_ok()
            && call.progress.fixed_group_id.is_none()
        {
            if call.request.is_client_request() {
                let sent_at = call.progress.first_sent_at.unwrap_or(current_try.sent_at);
                let call_age = context.now - sent_at;
                self.flow.observe_reply(call.charge, &result, queueing_delay, call_age, sent_at, context.now);
            }
            self.late_reply_count += 1;
            self.outages.observe_answer(current_try.group_id);
            self.complete_call(try_id.call_index, result);
        }
    }

    /// Fails the tries that were sent to `node_id`.
    pub fn abandon_tries(&mut self, context: &RouterContext<'_>, node_id: NodeId) {
        let tries = self.calls.iter().filter_map(|(index, call)| Some((index, call.current_try?)));
        let is_lost =
            |(_, sent_try): &(usize, Try)| sent_try.node_id == node_id || sent_try.follower_id == Some(node_id);
        for (index, lost_try) in tries.filter(is_lost).collect::<Vec<_>>() {
            if lost_try.node_id == node_id {
                self.outages.observe_missing_leader(context, lost_try.group_id);
            }
            self.abandon_try(context, index, lost_try);
        }
    }

    /// Shortens the timeout of the tries that were sent to `node_id`.
    pub fn suspect_tries(&mut self, node_id: NodeId) {
        for current_try in self.calls.iter_mut().filter_map(|(_, call)| call.current_try.as_mut()) {
            current_try.is_suspect |= current_try.node_id == node_id;
        }
    }

    pub fn handle_tick(&mut self, context: &mut RouterContext<'_>) {
        if self.flow.items.has_slow_items() && self.flow.is_tick_due(context.now) {
            self.flow.items.open_windows(self.calls.iter().map(|(_, call)| &call.request), context.now);
        }
        while let Some(&Reverse((due, index))) = self.delayed_indices.peek()
            && due <= context.now
        {
            self.delayed_indices.pop();
            self.ready_indices.push_back(index);
        }
        while let Some(&(due, try_id)) = self.checks.front() {
            let current_try = self.find_try(try_id);
            if current_try.is_some() && due > context.now {
                break;
            }
            self.checks.pop_front();
            if let Some(current_try) = current_try {
                self.check_try(context, try_id, current_try);
            }
        }
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let next_retry = self.delayed_indices.peek().map(|&Reverse((due, _))| due);
        next_retry.into_iter().chain(self.checks.front().map(|&(due, _)| due)).min()
    }

    fn insert_call(&mut self, request: GroupRequest, progress: Progress) -> usize {
        let charge = self.flow.create_charge(&request);
        let previous_sequence = self.last_sequence;
        self.calls.insert(Call {
            request,
            progress,
            charge,
            previous_sequence,
            current_try: None,
            granting_node_id: None,
        })
    }

    fn find_try(&self, try_id: TryId) -> Option<Try> {
        self.calls.get(try_id.call_index)?.current_try.filter(|current_try| current_try.sequence == try_id.sequence)
    }

    fn send_try(&mut self, context: &mut RouterContext<'_>, index: usize, target: Target) {
        let no_leader = GroupError::NotLeader { leader: None };
        let group_id = match target {
            Target::Group(group_id) => group_id,
            Target::Dropped => return self.complete_call(index, Err(GroupError::TableDropped)),
            Target::Unmapped => return self.delay_call(context, index, no_leader),
        };
        let call = &mut self.calls[index];
        // Cleanup is slow by design, so it takes a credit of its group only once it is overdue or has failed.
        let is_first_try = call.progress.immediate_retry_count == 0 && call.progress.delay_count == 0;
        if !(is_first_try && call.request.is_cleanup()) {
            self.flow.move_charge(&mut call.charge, Some(group_id));
        }
        // A write that may have been executed has an unknown outcome only at its deadline.
        if !is_first_try && call.request.is_client_request() && !call.progress.is_maybe_executed {
            let count_other_calls = || self.flow.count_client_calls(group_id).saturating_sub(1);
            if let Some(overload) = self.outages.find_refusal(group_id, count_other_calls, context.now) {
                return self.complete_call(index, Err(GroupError::Overloaded(overload)));
            }
        }
        if !call.request.is_client_request()
            && let Err(next_try_at) = self.outages.admit_background_try(context, group_id)
        {
            call.progress.delay_count += 1;
            call.progress.last_error = no_leader;
            return self.delayed_indices.push(Reverse((next_try_at.min(call.progress.deadline), index)));
        }
        let is_recovery = is_recovery_try(&call.request, is_first_try);
        if is_recovery && !self.flow.is_within_window(group_id, self.recovery_queue.get_try_count(group_id)) {
            return self.recovery_queue.push_call(group_id, index, context.now);
        }
        let Some(node_id) = self.leaders.choose_node(context, group_id) else {
            return self.delay_call(context, index, no_leader);
        };
        let (mut delivery_try, mut reservation) = (None, None);
        if let Some((feed_id, size_bytes)) = call.request.measure_delivery() {
            let granted_try = (call.granting_node_id.take() == Some(node_id)).then_some(DeliveryTry::Granted);
            delivery_try =
                granted_try.or_else(|| self.delivery_allowances.start_try(context, node_id, size_bytes, is_first_try));
            if delivery_try.is_none() {
                return self.delay_call(context, index, GroupError::NotReady);
            }
            reservation = (delivery_try == Some(DeliveryTry::Reservation)).then(|| {
                let is_urgent = self.urgent_feed_ids.contains(&feed_id);
                GroupRequest::Feed(Box::new(FeedRequest::ReserveDelivery { feed_id, size_bytes, is_urgent }))
            });
        }
        self.last_sequence += 1;
        let try_id = TryId { call_index: index, sequence: self.last_sequence };
        let (request, deadline) = (reservation.as_ref().unwrap_or(&call.request), call.progress.deadline);
        let needs_confirmation =
            matches!(request, GroupRequest::Read { mode: ReadMode::Complete, .. } | GroupRequest::Validate { .. });
        let follower_id = (is_first_try && needs_confirmation)
            .then(|| self.leaders.choose_follower(context, self.node_id, group_id, node_id))
            .flatten()
            .filter(|&id| {
                context.transport.send_read_through_follower(id, node_id, try_id, group_id, request, deadline)
            });
        self.follower_read_count += u64::from(follower_id.is_some());
        let delivery = match follower_id {
            Some(_) => Delivery::Executable,
            None => context.transport.send_request(node_id, try_id, group_id, request, deadline),
        };
        if delivery == Delivery::Unaddressable {
            delivery_try.inspect(|&delivery_try| self.delivery_allowances.end_try(node_id, delivery_try));
            self.leaders.reject_node(context, group_id, node_id);
            return self.delay_call(context, index, no_leader);
        }
        let is_executable = delivery == Delivery::Executable;
        call.progress.first_sent_at.get_or_insert(context.now);
        call.current_try = Some(Try {
            sequence: try_id.sequence,
            group_id,
            node_id,
            follower_id,
            sent_at: context.now,
            is_executable,
            is_recovery,
            is_suspect: false,
            delivery_try,
        });
        if is_recovery {
            self.recovery_queue.add_try(group_id);
        }
        self.schedule_check(try_id, context.now);
    }

    fn schedule_check(&mut self, try_id: TryId, now: MonotonicTime) {
        let due = MonotonicTime((now + CHECK_INTERVAL).0.next_multiple_of(CHECK_RESOLUTION_NS));
        self.checks.push_back((due, try_id));
    }

    fn check_try(&mut self, context: &mut RouterContext<'_>, try_id: TryId, current_try: Try) {
        let index = try_id.call_index;
        let Try { group_id, node_id, sent_at, .. } = current_try;
        let round_trip = self.round_trips.get_median();
        let round_trip_count =
            if self.calls[index].request.is_client_request() { 0 } else { BACKGROUND_ROUND_TRIP_COUNT };
        if context.now - sent_at >= self.try_timeout + round_trip * round_trip_count {
            context.transport.report_timeout(node_id);
            self.leaders.reject_node(context, group_id, node_id);
            self.outages.observe_missing_leader(context, group_id);
            self.abandon_try(context, index, current_try);
        } else if context.now >= self.calls[index].progress.deadline
            || self.leaders.has_other_leader(group_id, node_id)
            || !self.is_routed_to(context, index, group_id)
            || (current_try.is_suspect && context.now - sent_at > SUSPECT_ROUND_TRIP_COUNT * round_trip)
        {
            self.abandon_try(context, index, current_try);
        } else {
            let call = &mut self.calls[index];
            let sent_at = sent_at + if call.request.is_cleanup() { 2 * MAX_CLEANUP_DELAY } else { Duration::ZERO };
            if context.now > sent_at {
                self.flow.move_charge(&mut call.charge, Some(group_id));
            }
            if current_try.follower_id.is_some() && context.now - sent_at > FOLLOWER_ROUND_TRIP_COUNT * round_trip {
                // The try keeps its id, so whichever reply comes first ends it.
                self.overdue_follower_read_count += 1;
                self.leaders.avoid_followers(group_id, context.now);
                call.current_try = Some(Try { follower_id: None, ..current_try });
                context.transport.send_request(node_id, try_id, group_id, &call.request, call.progress.deadline);
            }
            let outage_duration = self.outages.get_duration(group_id, context.now);
            if self.leaders.probe_if_silent(context, group_id, node_id, sent_at, round_trip, outage_duration) {
                self.outages.observe_missing_leader(context, group_id);
                if context.now - sent_at >= LINK_PROBE_DELAY + round_trip * LINK_PROBE_ROUND_TRIP_COUNT {
                    context.transport.report_timeout(node_id);
                }
            }
            self.schedule_check(try_id, context.now);
        }
    }

    /// Returns whether the cache still sends every key of a call to `group_id`.
    fn is_routed_to(&self, context: &RouterContext<'_>, index: usize, group_id: GroupId) -> bool {
        let call = &self.calls[index];
        let resolver = Resolver { routes: &self.routes, map: context.map };
        call.progress.fixed_group_id.is_some()
            || resolver.resolve_request(&call.request).iter().all(|&target| target == Target::Group(group_id))
    }

    fn end_try(&mut self, index: usize) {
        match self.calls[index].current_try.take() {
            Some(Try { group_id, is_recovery: true, .. }) => self.recovery_queue.remove_try(group_id),
            Some(Try { node_id, delivery_try: Some(delivery_try), .. }) => {
                self.delivery_allowances.end_try(node_id, delivery_try);
            }
            _ => {}
        }
    }

    fn abandon_try(&mut self, context: &RouterContext<'_>, index: usize, lost_try: Try) {
        self.record_slow_call(index, lost_try, context.now);
        self.end_try(index);
        let error = if lost_try.is_executable { GroupError::Unknown } else { GroupError::NotLeader { leader: None } };
        self.retry_call(context, index, error, true);
    }

    fn handle_redirect(&mut self, context: &RouterContext<'_>, index: usize, group_id: GroupId, routes: Vec<Route>) {
        if self.calls[index].progress.fixed_group_id.is_some() {
            routes.iter().for_each(|route| self.routes.insert_route(route.clone(), context.map));
            return self.complete_call(index, Err(GroupError::Redirect(routes)));
        }
        routes.into_iter().for_each(|route| self.routes.insert_route(route, context.map));
        if self.is_routed_to(context, index, group_id) {
            // The range is sealed at its source and not yet active here, or this group's map is behind.
            return self.delay_call(context, index, GroupError::Redirect(Vec::new()));
        }
        self.calls[index].progress.redirect_count += 1;
        self.ready_indices.push_back(index);
    }

    fn handle_error(&mut self, context: &RouterContext<'_>, index: usize, failed_try: Try, error: GroupError) {
        let Try { group_id, node_id, .. } = failed_try;
        let Call { request, progress, .. } = &mut self.calls[index];
        let may_fail_early = request.is_client_request() && !(progress.is_maybe_executed && request.is_client_write());
        match error {
            GroupError::NotLeader { leader } => {
                let leader = leader.filter(|&leader| leader != node_id);
                if !leader.is_some_and(|leader| self.leaders.observe_leader(group_id, leader, context.now)) {
                    self.leaders.reject_node(context, group_id, node_id);
                    self.outages.observe_missing_leader(context, group_id);
                }
                self.retry_call(context, index, error, self.leaders.has_other_leader(group_id, node_id));
            }
            // The attempt would keep its other items meanwhile.
            GroupError::Overloaded(_) if is_item_queue_full(&error) && matches!(request, GroupRequest::Prepare(_)) => {
                self.complete_call(index, Err(error));
            }
            // The delivery would keep its part of the owner's window from older records, which a full disk can take.
            GroupError::DiskFull if matches!(request, GroupRequest::Feed(request) if matches!(**request, FeedRequest::Apply(_))) =>
            {
                self.complete_call(index, Err(error));
            }
            GroupError::Overloaded(_) | GroupError::NotReady | GroupError::DiskFull | GroupError::ItemLost => {
                if failed_try.delivery_try.is_some() {
                    self.delivery_allowances.observe_refusal(node_id, context.now);
                }
                progress.refusal_count += 1;
                progress.delay_count = progress.delay_count.max(3);
                let max_count = if is_shed_batch_item(request, &error) { 2 } else { MAX_REFUSAL_COUNT };
                if may_fail_early && progress.refusal_count >= max_count {
                    return self.complete_call(index, Err(error));
                }
                self.retry_call(context, index, error, false);
            }
            GroupError::Contended => match request {
                GroupRequest::Read { mode: ReadMode::Tentative | ReadMode::Locking(_), .. }
                | GroupRequest::Prepare(_)
                | GroupRequest::Feed(_) => {
                    self.complete_call(index, Err(error));
                }
                _ => self.retry_call(context, index, error, true),
            },
            GroupError::TableDropped if may_fail_early || !request.is_client_write() => {
                self.handle_dropped_table(index)
            }
            GroupError::TableDropped | GroupError::Redirect(_) => self.retry_call(context, index, error, false),
            GroupError::Expired | GroupError::Unknown => self.retry_call(context, index, error, true),
        }
    }

    /// Ends a call, unless it resolves a transaction on several tables: the keys of the live ones are sent again.
    fn handle_dropped_table(&mut self, index: usize) {
        let table_ids: Vec<TableId> = match &self.calls[index].request {
            GroupRequest::Commit { keys, .. }
            | GroupRequest::Release { keys, .. }
            | GroupRequest::Revoke { keys, .. }
            | GroupRequest::Probe { keys, .. } => keys.iter().map(|key| TableId::from_key(key)).collect(),
            _ => Vec::new(),
        };
        if table_ids.iter().all(|&table_id| table_id == table_ids[0]) {
            return self.complete_call(index, Err(GroupError::TableDropped));
        }
        let parts = self.split_call(index, &table_ids);
        self.ready_indices.extend(parts.into_iter().map(|(_, index)| index));
    }

    /// Replaces a call by one for each distinct value of `targets`, and returns their indices.
    fn split_call<T: Copy + Eq>(&mut self, index: usize, targets: &[T]) -> SmallVec<[(T, usize); 8]> {
        let Call { request, progress, charge, .. } = self.calls.remove(index);
        self.flow.release_charge(charge, &request);
        let parts = split_request(request, targets).into_iter();
        parts.map(|(target, request)| (target, self.insert_call(request, progress.clone()))).collect()
    }

    fn retry_call(&mut self, context: &RouterContext<'_>, index: usize, error: GroupError, is_immediate: bool) {
        let Call { request, progress, .. } = &mut self.calls[index];
        // A lost try of a read has no effect, so it must not hide the error of a later one.
        progress.is_maybe_executed |= error == GroupError::Unknown && !request.is_item_read();
        if progress.is_maybe_executed && matches!(request, GroupRequest::Prepare(_)) {
            return self.complete_call(index, Err(error));
        }
        self.retry_count += 1;
        if is_immediate && progress.immediate_retry_count < MAX_IMMEDIATE_RETRY_COUNT {
            progress.immediate_retry_count += 1;
            progress.last_error = error;
            self.ready_indices.push_back(index);
        } else {
            self.delay_call(context, index, error);
        }
    }

    fn delay_call(&mut self, context: &RouterContext<'_>, index: usize, error: GroupError) {
        let Progress { delay_count, queueing_delay, .. } = self.calls[index].progress;
        // Retries need no credit, so they slow down with the queues that they would lengthen.
        let delay = self.choose_backoff(delay_count) + queueing_delay + context.queueing_delay;
        let Call { request, progress, charge, .. } = &mut self.calls[index];
        let mut due =
            context.now + if is_shed_batch_item(request, &error) { delay.max(SHED_BATCH_DELAY) } else { delay };
        // Retries that end a pause together share one frame. A prepare would keep its attempt's intents meanwhile.
        if request.is_client_request() && !matches!(request, GroupRequest::Prepare(_)) {
            due = due.max(self.flow.get_pause_end(*charge));
        }
        if progress.delay_count >= MAX_PREPARE_DELAY_COUNT && matches!(request, GroupRequest::Prepare(_)) {
            return self.complete_call(index, Err(error));
        }
        progress.delay_count += 1;
        progress.last_error = error;
        self.delayed_indices.push(Reverse((due.min(progress.deadline), index)));
    }

    fn complete_call(&mut self, index: usize, mut result: GroupResult) {
        self.end_try(index);
        let Call { request, progress, charge, .. } = self.calls.remove(index);
        self.flow.release_charge(charge, &request);
        // An earlier try is irrelevant to anything but a client write if the table is deleted.
        let is_irrelevant = !request.is_client_write() && matches!(result, Err(GroupError::TableDropped));
        if result.is_err() && progress.is_maybe_executed && !is_irrelevant {
            result = Err(GroupError::Unknown);
        }
        let Progress { owner, redirect_count, .. } = progress;
        self.completions.push_back(Completion { owner, request, result, redirect_count });
    }
}
