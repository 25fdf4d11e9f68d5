//! Decides when a client's request starts (journal/450-one-flow-control.md).
//!
//! A node's queueing delay sizes every window of calls that loads it: its own, for all calls of its clients, and those
//! that each gateway keeps for the groups that it leads. A request starts once each of its windows has a credit, and
//! waits in their queues until then.
//!
//! Invariant: commits, releases and recoveries take credits and never wait for one. A gateway therefore starts new work
//! only as fast as its old work ends, and nothing that holds an intent waits here.

mod queue;
mod window;

pub(crate) use queue::PendingRequest;

use crate::FlowConfig;
use crate::addressing::{Resolver, is_client_request};
use crate::round_trips::MAX_ROUND_TRIP;
use coppicedb_protocol::{
    ClientRequest, ClusterMap, GroupError, GroupId, GroupRequest, GroupResult, Limit, MonotonicTime, NodeState,
    Overload, get_encoded_bytes,
};
use queue::RequestQueue;
use rustc_hash::FxHashMap;
use serde::Serialize;
use std::collections::VecDeque;
use std::time::Duration;
use window::{Sample, Window, WindowSettings};

/// The charge for a request beside its encoded size: its state here and in the API.
const REQUEST_OVERHEAD_BYTES: u64 = 2 << 10;
/// No window has fewer credits, however many gateways share the group.
const MIN_WINDOW_SIZE: f64 = 4.0;
/// A request is refused after this wait for credits. One that starts just before still has time until its deadline.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// The gateway's window is adjusted at this interval, and waiting requests are checked for timeouts and new routes.
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// One window, with the calls that hold its credits and the requests that wait for them.
struct Flow {
    window: Window,
    queue: RequestQueue,
    call_count: u32,
    client_call_count: u32,
    call_bytes: u64,
}

impl Flow {
    fn new(settings: WindowSettings) -> Self {
        let window = Window::new(settings);
        let queue = RequestQueue::default();
        Self { window, queue, call_count: 0, client_call_count: 0, call_bytes: 0 }
    }

    fn has_credit(&self) -> bool {
        self.window.has_credit(self.call_count)
    }

    fn create_sample(&self, queueing_delay: Duration, sent_at: MonotonicTime, reply_count: u32) -> Sample {
        let call_count = self.call_count;
        let has_waiting_requests = !self.queue.is_empty();
        Sample { queueing_delay, sent_at, reply_count, call_count, has_waiting_requests }
    }
}

/// The memory and the credits that one call holds.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    size_bytes: u64,
    is_client_call: bool,
    /// `None` while the call waits for its first try or for the map.
    group_id: Option<GroupId>,
}

/// What becomes of a request.
pub(crate) enum Admission {
    Started(PendingRequest),
    Queued,
    Refused(PendingRequest, Overload),
}

pub(crate) struct FlowControl {
    config: FlowConfig,
    gateway_settings: WindowSettings,
    group_settings: WindowSettings,
    /// All calls of this node.
    gateway: Flow,
    groups: FxHashMap<GroupId, Flow>,
    /// The groups whose queues are not empty, in the order in which they are served.
    blocked_group_ids: VecDeque<GroupId>,
    waiting_count: usize,
    waiting_bytes: u64,
    /// The items of unfinished scans and read transactions.
    result_bytes: u64,
    next_tick_at: MonotonicTime,
    decrease_count: u64,
}

impl FlowControl {
    pub fn new(config: FlowConfig) -> Self {
        let (gateway_settings, group_settings) = derive_settings(config, 1);
        Self {
            config,
            gateway_settings,
            group_settings,
            gateway: Flow::new(gateway_settings),
            decrease_count: 0,
            groups: FxHashMap::default(),
            blocked_group_ids: VecDeque::new(),
            waiting_count: 0,
            waiting_bytes: 0,
            result_bytes: 0,
            next_tick_at: MonotonicTime::default(),
        }
    }

    pub fn apply_map(&mut self, map: &ClusterMap) {
        let gateway_count = map.nodes.values().filter(|node| node.state != NodeState::Removed).count();
        (self.gateway_settings, self.group_settings) = derive_settings(self.config, gateway_count.max(1));
    }

    /// Decides about a request for `group_ids`. Only one that `has_waited` may overtake those that wait for the
    /// gateway.
    pub fn admit_request(&mut self, mut pending: PendingRequest, group_ids: &[GroupId], has_waited: bool) -> Admission {
        if let Some(overload) = self.find_memory_overload().filter(|_| !has_waited) {
            return Admission::Refused(pending, overload);
        }
        let free_bytes = self.config.max_memory_bytes.saturating_sub(self.get_used_bytes());
        let mut blocked_group_id = None;
        for &group_id in group_ids {
            let Some(flow) = self.groups.get(&group_id) else { continue };
            // A group that does not answer thus takes at most half of the memory.
            let flow_bytes = flow.call_bytes + flow.queue.get_size_bytes();
            if flow_bytes >= free_bytes && !has_waited {
                let overload = Overload::new(Limit::GroupMemory, Some(group_id), flow_bytes, free_bytes);
                return Admission::Refused(pending, overload);
            }
            if !(flow.has_credit() && flow.queue.is_empty() || pending.granted_group_ids.contains(&group_id)) {
                blocked_group_id = Some(group_id);
            }
        }
        let queue = if !(self.gateway.has_credit() && (has_waited || self.gateway.queue.is_empty())) {
            &mut self.gateway.queue
        } else if let Some(group_id) = blocked_group_id {
            let queue = &mut self.groups.get_mut(&group_id).expect("a blocked group has a flow").queue;
            if queue.is_empty() {
                self.blocked_group_ids.push_back(group_id);
            }
            queue
        } else {
            return Admission::Started(pending);
        };
        pending.size_bytes = match &pending.request {
            ClientRequest::Write(write, _) => measure_request(write),
            ClientRequest::Transaction(transaction) => measure_request(&transaction.writes),
            _ => REQUEST_OVERHEAD_BYTES,
        };
        self.waiting_count += 1;
        self.waiting_bytes += pending.size_bytes;
        queue.push_request(pending);
        Admission::Queued
    }

    /// Returns a request whose window has a credit. The caller passes it to [`Self::admit_request`] again, and sends
    /// its calls before it asks for the next.
    pub fn pop_ready_request(&mut self, now: MonotonicTime) -> Option<PendingRequest> {
        if self.waiting_count == 0 || !self.gateway.has_credit() {
            return None;
        }
        // The requests in the queues of groups have passed the gateway's.
        let pending = self.pop_group_request(now).or_else(|| self.gateway.queue.pop_request(now))?;
        self.waiting_count -= 1;
        self.waiting_bytes -= pending.size_bytes;
        Some(pending)
    }

    fn pop_group_request(&mut self, now: MonotonicTime) -> Option<PendingRequest> {
        for _ in 0..self.blocked_group_ids.len() {
            let group_id = *self.blocked_group_ids.front()?;
            let flow = self.groups.get_mut(&group_id).expect("a blocked group has a flow");
            self.blocked_group_ids.rotate_left(1);
            if flow.has_credit() && now >= flow.window.get_pause_end() {
                let mut pending = flow.queue.pop_request(now).expect("a blocked group has a request");
                pending.granted_group_ids.push(group_id);
                if flow.queue.is_empty() {
                    self.blocked_group_ids.pop_back();
                }
                return Some(pending);
            }
        }
        None
    }

    /// Adjusts the gateway's window to its `queueing_delay`. Returns the waiting requests that have timed out, with
    /// their limit, and those whose keys have left the group for which they wait.
    pub fn handle_tick(
        &mut self,
        resolver: Resolver<'_>,
        queueing_delay: Duration,
        round_trip: Duration,
        now: MonotonicTime,
    ) -> Vec<(PendingRequest, Option<Overload>)> {
        let mut removed_requests = Vec::new();
        if now < self.next_tick_at {
            return removed_requests;
        }
        self.next_tick_at = now + TICK_INTERVAL;
        let sample = self.gateway.create_sample(queueing_delay, now, u32::MAX);
        // The reserve must not lengthen the round trips until tries time out, which would keep transactions in doubt.
        let mut settings = self.gateway_settings;
        settings.reserved_size *= 1.0 - round_trip.div_duration_f64(MAX_ROUND_TRIP);
        self.decrease_count += u64::from(self.gateway.window.apply_sample(settings, sample, now));

        let mut scan_queue = |queue: &mut RequestQueue, group_id: Option<GroupId>| {
            let has_moved = |request: &_| group_id.is_some_and(|id| !resolver.list_groups(request).contains(&id));
            let is_stale = |pending: &PendingRequest| now >= pending.get_expiry() || has_moved(&pending.request);
            for pending in queue.extract_requests(is_stale) {
                let overload = pending.find_timeout(group_id, now);
                self.waiting_count -= 1;
                self.waiting_bytes -= pending.size_bytes;
                removed_requests.push((pending, overload));
            }
        };
        scan_queue(&mut self.gateway.queue, None);
        self.blocked_group_ids.retain(|group_id| {
            let queue = &mut self.groups.get_mut(group_id).expect("a blocked group has a flow").queue;
            scan_queue(queue, Some(*group_id));
            !queue.is_empty()
        });
        removed_requests
    }

    /// Returns when a waiting request can next start or time out without a reply.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        if self.waiting_count == 0 || !self.gateway.has_credit() {
            return (self.waiting_count > 0).then_some(self.next_tick_at);
        }
        if !self.gateway.queue.is_empty() {
            return Some(MonotonicTime::default());
        }
        let flows = self.blocked_group_ids.iter().map(|group_id| &self.groups[group_id]);
        let pause_ends = flows.filter(|flow| flow.has_credit()).map(|flow| flow.window.get_pause_end());
        pause_ends.chain([self.next_tick_at]).min()
    }

    /// Adjusts the window of a call that was sent at `sent_at` to the `queueing_delay` that its reply reports.
    pub fn observe_reply(
        &mut self,
        charge: Charge,
        result: &GroupResult,
        mut queueing_delay: Duration,
        sent_at: MonotonicTime,
        now: MonotonicTime,
    ) {
        let Some(flow) = charge.group_id.and_then(|group_id| self.groups.get_mut(&group_id)) else {
            return;
        };
        // The leader has executed this read in vain. A refused write costs it little, and must not slow the reads.
        if matches!(result, Err(GroupError::Overloaded(overload)) if overload.limit == Limit::ReplyBacklog) {
            queueing_delay = queueing_delay.max(2 * self.config.target_delay);
        }
        let sample = flow.create_sample(queueing_delay, sent_at, 1);
        self.decrease_count += u64::from(flow.window.apply_sample(self.group_settings, sample, now));
    }

    /// Returns whether the window for `group_id` is larger than `call_count`.
    pub fn is_within_window(&self, group_id: GroupId, call_count: u32) -> bool {
        self.groups.get(&group_id).is_none_or(|flow| flow.window.has_credit(call_count))
    }

    /// Returns the number of calls to `group_id` that a client waits for.
    pub fn count_client_calls(&self, group_id: GroupId) -> u32 {
        self.groups.get(&group_id).map_or(0, |flow| flow.client_call_count)
    }

    pub fn get_decrease_count(&self) -> u64 {
        self.decrease_count
    }

    pub fn get_waiting_count(&self) -> usize {
        self.waiting_count
    }

    /// Returns whether a new request would wait or be refused, whatever its groups are.
    pub fn is_overloaded(&self) -> bool {
        !self.gateway.queue.is_empty() || self.find_memory_overload().is_some()
    }

    fn get_used_bytes(&self) -> u64 {
        self.gateway.call_bytes + self.waiting_bytes + self.result_bytes
    }

    /// Charges the items in one part of a read's result, and returns their size. Replaces them with an error if the
    /// memory is full.
    pub fn charge_result(&mut self, result: &mut GroupResult) -> u64 {
        if let Some(overload) = self.find_memory_overload().filter(|_| result.is_ok()) {
            *result = Err(GroupError::Overloaded(overload));
        }
        let size_bytes = result.as_ref().map_or(0, |response| response.count_item_bytes() as u64);
        self.result_bytes += size_bytes;
        size_bytes
    }

    pub fn release_result(&mut self, size_bytes: u64) {
        self.result_bytes -= size_bytes;
    }

    fn find_memory_overload(&self) -> Option<Overload> {
        let used_bytes = self.get_used_bytes();
        let max_bytes = self.config.max_memory_bytes;
        (used_bytes >= max_bytes).then(|| Overload::new(Limit::GatewayMemory, None, used_bytes, max_bytes))
    }

    pub fn create_charge(&mut self, request: &GroupRequest) -> Charge {
        let size_bytes = if request.is_client_write() { measure_request(request) } else { REQUEST_OVERHEAD_BYTES };
        self.gateway.call_count += 1;
        self.gateway.call_bytes += size_bytes;
        Charge { size_bytes, is_client_call: is_client_request(request), group_id: None }
    }

    pub fn move_charge(&mut self, charge: &mut Charge, group_id: Option<GroupId>) {
        if let Some(flow) = charge.group_id.and_then(|group_id| self.groups.get_mut(&group_id)) {
            flow.call_count -= 1;
            flow.client_call_count -= u32::from(charge.is_client_call);
            flow.call_bytes -= charge.size_bytes;
        }
        charge.group_id = group_id;
        if let Some(group_id) = charge.group_id {
            let flow = self.groups.entry(group_id).or_insert_with(|| Flow::new(self.group_settings));
            flow.call_count += 1;
            flow.client_call_count += u32::from(charge.is_client_call);
            flow.call_bytes += charge.size_bytes;
        }
    }

    pub fn release_charge(&mut self, mut charge: Charge) {
        self.move_charge(&mut charge, None);
        self.gateway.call_count -= 1;
        self.gateway.call_bytes -= charge.size_bytes;
    }
}

/// Returns the settings of a gateway's own window, which only memory limits at first, and of its windows for groups.
fn derive_settings(config: FlowConfig, gateway_count: usize) -> (WindowSettings, WindowSettings) {
    let compute_share = |credit_count: u32| f64::from(credit_count) / gateway_count as f64;
    let group_settings = WindowSettings {
        initial_size: compute_share(config.initial_credit_count).max(MIN_WINDOW_SIZE),
        min_size: compute_share(config.min_credit_count).max(MIN_WINDOW_SIZE),
        reserved_size: compute_share(config.initial_credit_count),
        target_delay: config.target_delay,
        pause_factor: (MIN_WINDOW_SIZE / compute_share(config.min_credit_count) - 1.0).max(0.0),
    };
    let max_call_count = (config.max_memory_bytes / REQUEST_OVERHEAD_BYTES) as f64;
    let reserved_size = f64::from(config.initial_credit_count);
    (WindowSettings { initial_size: max_call_count, reserved_size, ..group_settings }, group_settings)
}

/// Returns the memory that is charged for a request with `content`.
fn measure_request(content: &impl Serialize) -> u64 {
    REQUEST_OVERHEAD_BYTES + get_encoded_bytes(content) as u64
}
