//! Decides when a client's request starts (journal/decisions/450-one-flow-control.md).
//!
//! A node's queueing delay sizes every window of calls that loads it: its own, for all calls of its clients, and those
//! that each gateway keeps for the groups that it leads. A request starts once each of its windows has a credit, and
//! waits in their queues until then. A contended item has a window too; see [`items`].
//!
//! Invariant: commits, releases and recoveries take credits and never wait for one. A gateway therefore starts new work
//! only as fast as its old work ends, and nothing that holds an intent waits here.

mod items;
mod queue;
mod window;

pub(crate) use items::ItemWait;
pub(crate) use queue::PendingRequest;

use crate::FlowConfig;
use crate::addressing::Resolver;
use crate::round_trips::MAX_ROUND_TRIP;
use coppicedb_protocol::{
    ClientRequest, ClusterMap, GroupError, GroupId, GroupRequest, GroupResult, Limit, MonotonicTime, NodeState,
    Overload, get_encoded_bytes,
};
use items::ItemWindows;
use queue::RequestQueue;
use rustc_hash::FxHashMap;
use serde::Serialize;
use std::collections::VecDeque;
use std::time::Duration;
use window::{Sample, Window, WindowSettings};

/// An encoded item can have twice the bytes that count towards its limit, and a few more.
const MAX_ENCODED_TRANSACTION_BYTES: u64 = 2 * coppicedb_protocol::MAX_TRANSACTION_BYTES as u64 + (64 << 10);
/// The charge for a request beside its encoded size: its state here and in the API.
const REQUEST_OVERHEAD_BYTES: u64 = 2 << 10;
/// A call takes one credit, and one more for each such part of its encoded size.
const CREDIT_BYTES: u64 = 8 << 10;
/// The target for the age of calls that carry many bytes. A longer queue on a link would make Raft's heartbeats late.
const TARGET_CALL_AGE: Duration = Duration::from_millis(250);
/// No window has fewer credits, however many gateways share the group.
const MIN_WINDOW_SIZE: f64 = 4.0;
/// A gateway keeps this many credits up to twice the target delay, since its groups can cause that delay by themselves.
/// The reserve shrinks with longer delays and round trips, so that it keeps no transaction in doubt.
const GATEWAY_RESERVE: f64 = 64.0;
/// A leader can answer the frames of this many gateways in each round trip. With more, their requests pause.
const MAX_UNPAUSED_GATEWAY_COUNT: f64 = 64.0;
/// Up to this many waiting requests are no backlog, and wait twice as long. A few contended calls can hold the credits.
const MAX_SHORT_QUEUE_LENGTH: usize = 16;
/// The gateway's window is adjusted at this interval, and waiting requests are checked for timeouts and new routes.
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// One window, with the calls that hold its credits and the requests that wait for them.
struct Flow {
    window: Window,
    queue: RequestQueue,
    credit_count: u32,
    client_call_count: u32,
    call_bytes: u64,
    /// The part of `call_bytes` that crosses the network.
    payload_bytes: u64,
}

impl Flow {
    fn new(settings: WindowSettings) -> Self {
        let window = Window::new(settings);
        let queue = RequestQueue::default();
        Self { window, queue, credit_count: 0, client_call_count: 0, call_bytes: 0, payload_bytes: 0 }
    }

    fn has_credit(&self) -> bool {
        self.window.has_credit(self.credit_count)
    }

    fn add_charge(&mut self, charge: &Charge) {
        self.credit_count += charge.count_credits();
        self.client_call_count += u32::from(charge.is_client_call);
        self.call_bytes += REQUEST_OVERHEAD_BYTES + charge.payload_bytes;
        self.payload_bytes += charge.payload_bytes;
    }

    fn remove_charge(&mut self, charge: &Charge) {
        self.credit_count -= charge.count_credits();
        self.client_call_count -= u32::from(charge.is_client_call);
        self.call_bytes -= REQUEST_OVERHEAD_BYTES + charge.payload_bytes;
        self.payload_bytes -= charge.payload_bytes;
    }

    fn create_sample(&self, queueing_delay: Duration, sent_at: MonotonicTime, returned_count: u32) -> Sample {
        let credit_count = self.credit_count;
        let has_waiting_requests = !self.queue.is_empty();
        Sample { queueing_delay, sent_at, returned_count, credit_count, has_waiting_requests }
    }
}

/// The memory and the credits that one call holds.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    payload_bytes: u64,
    is_client_call: bool,
    /// The call [fills or empties a feed's queue](coppicedb_protocol::FeedRequest::is_queue_traffic). It can wait long for
    /// its receiver, so it holds nothing that clients need.
    is_exempt: bool,
    /// `None` while the call waits for its first try or for the map.
    group_id: Option<GroupId>,
}

impl Charge {
    fn count_credits(&self) -> u32 {
        1 + (self.payload_bytes / CREDIT_BYTES) as u32
    }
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
    pub items: ItemWindows,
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
            items: ItemWindows::default(),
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
        self.items.set_gateway_count(gateway_count);
    }

    /// Decides about a request for `group_ids`. Only one that `has_waited` may overtake those that wait for the
    /// gateway.
    pub fn admit_request(
        &mut self,
        mut pending: PendingRequest,
        group_ids: &[GroupId],
        has_waited: bool,
        now: MonotonicTime,
    ) -> Admission {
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
            let is_open = flow.has_credit() && flow.queue.is_empty() && !flow.window.holds_new_requests(now);
            if !(is_open || pending.has_waited_for_item || pending.granted_group_ids.contains(&group_id)) {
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
        } else if let Some((group_id, queue)) = self.items.find_queue(&pending, now) {
            if queue.get_size_bytes() >= free_bytes {
                let overload = Overload::new(Limit::GroupMemory, Some(group_id), queue.get_size_bytes(), free_bytes);
                return Admission::Refused(pending, overload);
            }
            pending.has_waited_for_item = true;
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
        // The requests in the queues of items and groups have passed the gateway's.
        let pending = self.items.pop_request(now).or_else(|| self.pop_group_request(now));
        let pending = pending.or_else(|| self.gateway.queue.pop_request(self.config.max_wait, now))?;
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
                let mut pending =
                    flow.queue.pop_request(self.config.max_wait, now).expect("a blocked group has a request");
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
        if !self.is_tick_due(now) {
            return removed_requests;
        }
        self.next_tick_at = now + TICK_INTERVAL;
        let sample = self.gateway.create_sample(queueing_delay, now, u32::MAX);
        let mut settings = self.gateway_settings;
        let excess = queueing_delay.div_duration_f64(2 * settings.target_delay).max(1.0);
        let reserve = GATEWAY_RESERVE / excess.powi(3) * (1.0 - round_trip.div_duration_f64(MAX_ROUND_TRIP));
        settings.min_size = settings.min_size.max(reserve);
        self.decrease_count += u64::from(self.gateway.window.apply_sample(settings, sample, now));

        let max_wait = self.config.max_wait * if self.waiting_count <= MAX_SHORT_QUEUE_LENGTH { 2 } else { 1 };
        let mut scan_queue = |queue: &mut RequestQueue, group_id: Option<GroupId>| {
            let has_moved = |request: &_| group_id.is_some_and(|id| !resolver.list_groups(request).contains(&id));
            let is_stale =
                |pending: &PendingRequest| now >= pending.get_expiry(max_wait) || has_moved(&pending.request);
            for pending in queue.extract_requests(is_stale) {
                let overload = pending.find_timeout(group_id, max_wait, now);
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
        for (pending, overload) in self.items.handle_tick(now) {
            self.waiting_count -= 1;
            self.waiting_bytes -= pending.size_bytes;
            removed_requests.push((pending, Some(overload)));
        }
        removed_requests
    }

    /// Returns whether the next [`Self::handle_tick`] adjusts the windows.
    pub fn is_tick_due(&self, now: MonotonicTime) -> bool {
        now >= self.next_tick_at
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
        pause_ends.chain(self.items.get_next_start()).chain([self.next_tick_at]).min()
    }

    /// Adjusts the window of a call that was sent at `sent_at` to the `queueing_delay` that its reply reports.
    /// `call_age` counts from its first try.
    pub fn observe_reply(
        &mut self,
        charge: Charge,
        result: &GroupResult,
        mut queueing_delay: Duration,
        call_age: Duration,
        sent_at: MonotonicTime,
        now: MonotonicTime,
    ) {
        let Some(flow) = charge.group_id.and_then(|group_id| self.groups.get_mut(&group_id)) else {
            return;
        };
        // The leader has executed this read in vain, or is idle only because it waits for its disk or has suspended its
        // requests. Any other refused write costs it little, and must not slow the reads.
        if matches!(
            result,
            Err(GroupError::Overloaded(Overload {
                limit: Limit::ReplyBacklog | Limit::MigrationWait | Limit::LeaderWait,
                ..
            }))
        ) {
            queueing_delay = queueing_delay.max(2 * self.config.target_delay);
        }
        // No node's timers show a full link. A call's age does, unless the bytes in flight are too few to explain it.
        let reply_bytes = result.as_ref().map_or(0, |response| response.count_item_bytes() as u64);
        let size_bytes = flow.payload_bytes + reply_bytes * u64::from(flow.client_call_count);
        let byte_load = size_bytes as f64 / (self.group_settings.min_size * CREDIT_BYTES as f64);
        let link_load = call_age.div_duration_f64(TARGET_CALL_AGE).min(byte_load);
        queueing_delay = queueing_delay.max(self.config.target_delay.mul_f64(link_load));
        let sample = flow.create_sample(queueing_delay, sent_at, charge.count_credits());
        self.decrease_count += u64::from(flow.window.apply_sample(self.group_settings, sample, now));
    }

    /// Returns the time before which no waiting request starts for the group of `charge`.
    pub fn get_pause_end(&self, charge: Charge) -> MonotonicTime {
        let flow = charge.group_id.and_then(|group_id| self.groups.get(&group_id));
        flow.map(|flow| flow.window.get_pause_end()).unwrap_or_default()
    }

    /// Returns whether the window for `group_id` is larger than `credit_count`.
    pub fn is_within_window(&self, group_id: GroupId, credit_count: u32) -> bool {
        self.groups.get(&group_id).is_none_or(|flow| flow.window.has_credit(credit_count))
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
    /// memory is full. The `own_bytes` of its earlier parts do not count while they can be those of a valid transaction.
    pub fn charge_result(&mut self, result: &mut GroupResult, own_bytes: u64) -> u64 {
        let is_exempt = own_bytes <= MAX_ENCODED_TRANSACTION_BYTES
            && self.get_used_bytes() - own_bytes < self.config.max_memory_bytes;
        if let Some(overload) = self.find_memory_overload().filter(|_| result.is_ok() && !is_exempt) {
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
        let payload_bytes = if request.is_client_write() { get_encoded_bytes(request) as u64 } else { 0 };
        let is_exempt = matches!(request, GroupRequest::Feed(request) if request.is_queue_traffic());
        let charge = Charge { payload_bytes, is_client_call: request.is_client_request(), is_exempt, group_id: None };
        if !is_exempt {
            self.gateway.add_charge(&charge);
        }
        self.items.add_call(request);
        charge
    }

    pub fn move_charge(&mut self, charge: &mut Charge, group_id: Option<GroupId>) {
        if let Some(flow) = charge.group_id.and_then(|group_id| self.groups.get_mut(&group_id)) {
            flow.remove_charge(charge);
        }
        charge.group_id = group_id.filter(|_| !charge.is_exempt);
        if let Some(group_id) = charge.group_id {
            self.groups.entry(group_id).or_insert_with(|| Flow::new(self.group_settings)).add_charge(charge);
        }
    }

    /// `request` is that of [`Self::create_charge`].
    pub fn release_charge(&mut self, mut charge: Charge, request: &GroupRequest) {
        self.items.remove_call(request);
        self.move_charge(&mut charge, None);
        if !charge.is_exempt {
            self.gateway.remove_charge(&charge);
        }
    }
}

/// Returns the settings of a gateway's own window, which only memory limits at first, and of its windows for groups.
fn derive_settings(config: FlowConfig, gateway_count: usize) -> (WindowSettings, WindowSettings) {
    let compute_share = |credit_count: u32| f64::from(credit_count) / gateway_count as f64;
    let group_settings = WindowSettings {
        initial_size: compute_share(config.initial_credit_count).max(MIN_WINDOW_SIZE),
        min_size: compute_share(config.min_credit_count).max(MIN_WINDOW_SIZE),
        target_delay: config.target_delay,
        max_wait: config.max_wait,
        pause_factor: (gateway_count as f64 / MAX_UNPAUSED_GATEWAY_COUNT - 1.0).max(0.0),
    };
    let max_credit_count = (config.max_memory_bytes / REQUEST_OVERHEAD_BYTES) as f64;
    (WindowSettings { initial_size: max_credit_count, ..group_settings }, group_settings)
}

/// Returns the memory that is charged for a request with `content`.
fn measure_request(content: &impl Serialize) -> u64 {
    REQUEST_OVERHEAD_BYTES + get_encoded_bytes(content) as u64
}
