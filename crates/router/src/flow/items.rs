//! The windows of the items for which prepares wait long (journal/decisions/1230-windows-for-hot-items.md).
//!
//! A wait for an item delays no timer, so no other window shrinks. Without these, every transaction would start, lock
//! its other items, and hold a credit of the item's group until its try timed out.
//!
//! Invariant: the count of a window is the number of this gateway's prepare calls that write its item.

use super::MIN_WINDOW_SIZE;
use super::queue::{PendingRequest, RequestQueue};
use super::window::{Sample, Window, WindowSettings};
use coppicedb_model::Key;
use coppicedb_protocol::{ClientRequest, GroupId, GroupRequest, ItemWrite, Limit, MonotonicTime, Overload};
use std::collections::BTreeMap;
use std::time::Duration;

/// A window shrinks while prepares wait longer than this at the leader, or half as long if none waits at the gateway.
const TARGET_WAIT: Duration = Duration::from_millis(500);
/// A transaction is refused after this wait for its item. The rest of its time is for the wait at the leader.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// A window ends once it has not limited a request for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// After a refusal, no transaction starts for this time for each gateway, since even the least windows are too many.
const PAUSE_PER_GATEWAY: Duration = Duration::from_millis(2);
const SETTINGS: WindowSettings = WindowSettings {
    initial_size: MIN_WINDOW_SIZE,
    min_size: MIN_WINDOW_SIZE,
    target_delay: TARGET_WAIT,
    max_wait: MAX_WAIT,
    pause_factor: 0.0,
};

/// How a prepare has fared at the leader of `group_id`.
#[derive(Clone, Copy)]
pub(crate) struct ItemWait {
    pub group_id: GroupId,
    pub duration: Duration,
    /// The queue of one of its items was too long.
    pub is_refused: bool,
    pub sent_at: MonotonicTime,
}

struct ItemFlow {
    group_id: GroupId,
    window: Window,
    queue: RequestQueue,
    call_count: u32,
    paused_until: MonotonicTime,
    expires_at: MonotonicTime,
}

impl ItemFlow {
    fn has_credit(&self) -> bool {
        self.window.has_credit(self.call_count)
    }

    fn apply_wait(&mut self, wait: ItemWait, pause: Duration, now: MonotonicTime) {
        let sample = Sample {
            queueing_delay: if wait.is_refused { wait.duration.max(2 * TARGET_WAIT) } else { wait.duration },
            sent_at: wait.sent_at,
            returned_count: 1,
            credit_count: self.call_count,
            has_waiting_requests: !self.queue.is_empty(),
        };
        // Equal targets would keep the ratio of the gateways' windows, and the one with the least would refuse alone.
        let used_wait_fraction = self.queue.measure_longest_wait(now).div_duration_f64(MAX_WAIT).min(1.0);
        let target_delay = TARGET_WAIT.mul_f64((1.0 + used_wait_fraction) / 2.0);
        self.window.apply_sample(WindowSettings { target_delay, ..SETTINGS }, sample, now);
        if wait.is_refused {
            self.paused_until = now + pause;
        }
    }
}

#[derive(Default)]
pub(crate) struct ItemWindows {
    flows: BTreeMap<Key, ItemFlow>,
    /// The items without a window of the prepares that have waited long since [`Self::open_windows`].
    slow_items: BTreeMap<Key, ItemWait>,
    pause: Duration,
}

fn list_prepared_writes(request: &GroupRequest) -> &[ItemWrite] {
    if let GroupRequest::Prepare(prepare) = request { &prepare.writes } else { &[] }
}

impl ItemWindows {
    pub(super) fn set_gateway_count(&mut self, gateway_count: usize) {
        self.pause = (PAUSE_PER_GATEWAY * gateway_count as u32).min(MAX_WAIT / 2);
    }

    fn update_flows(&mut self, request: &GroupRequest, update: impl Fn(&mut ItemFlow)) {
        if !self.flows.is_empty() {
            list_prepared_writes(request)
                .iter()
                .for_each(|write| self.flows.get_mut(&write.key).into_iter().for_each(&update));
        }
    }

    pub fn add_call(&mut self, request: &GroupRequest) {
        self.update_flows(request, |flow| flow.call_count += 1);
    }

    pub fn remove_call(&mut self, request: &GroupRequest) {
        self.update_flows(request, |flow| flow.call_count -= 1);
    }

    /// A reply does not name the item for which `request` has waited, so `wait` counts for each of them.
    pub fn observe_wait(&mut self, request: &GroupRequest, wait: ItemWait, now: MonotonicTime) {
        let pause = self.pause;
        self.update_flows(request, |flow| flow.apply_wait(wait, pause, now));
        if wait.duration > TARGET_WAIT || wait.is_refused {
            let writes = list_prepared_writes(request).iter().filter(|write| !self.flows.contains_key(&write.key));
            self.slow_items.extend(writes.map(|write| (write.key.clone(), wait)));
        }
    }

    pub fn has_slow_items(&self) -> bool {
        !self.slow_items.is_empty()
    }

    /// Gives a window to each slow item that has enough calls to need one. `calls` are all calls of the gateway.
    pub fn open_windows<'a>(&mut self, calls: impl Iterator<Item = &'a GroupRequest>, now: MonotonicTime) {
        let mut call_counts = BTreeMap::<&Key, u32>::new();
        for write in calls.flat_map(list_prepared_writes).filter(|write| self.slow_items.contains_key(&write.key)) {
            *call_counts.entry(&write.key).or_default() += 1;
        }
        for (key, wait) in std::mem::take(&mut self.slow_items) {
            let call_count = call_counts.get(&key).copied().unwrap_or(0);
            if f64::from(call_count) >= MIN_WINDOW_SIZE || (wait.is_refused && call_count > 0) {
                let initial_size = f64::from(call_count).max(MIN_WINDOW_SIZE);
                let mut flow = ItemFlow {
                    group_id: wait.group_id,
                    window: Window::new(WindowSettings { initial_size, ..SETTINGS }),
                    queue: RequestQueue::default(),
                    call_count,
                    paused_until: now,
                    expires_at: now + IDLE_TIMEOUT,
                };
                flow.apply_wait(wait, self.pause, now);
                self.flows.insert(key, flow);
            }
        }
    }

    /// Returns the queue in which `pending` must wait, with the group of its item. A transaction waits for one item at
    /// most, or it could pass back and forth between two queues.
    pub(super) fn find_queue(
        &mut self,
        pending: &PendingRequest,
        now: MonotonicTime,
    ) -> Option<(GroupId, &mut RequestQueue)> {
        let ClientRequest::Transaction(transaction) = &pending.request else { return None };
        if self.flows.is_empty() || pending.has_waited_for_item || pending.deferred_refusal.is_some() {
            return None;
        }
        let is_blocked = |flow: &ItemFlow| !flow.has_credit() || !flow.queue.is_empty() || now < flow.paused_until;
        let write = transaction.writes.iter().find(|write| self.flows.get(&write.key).is_some_and(is_blocked))?;
        let flow = self.flows.get_mut(&write.key)?;
        flow.expires_at = now + IDLE_TIMEOUT;
        Some((flow.group_id, &mut flow.queue))
    }

    /// Returns a transaction whose item has a credit. The newest never goes first: its client would return at once and
    /// pass the others again, so refusals would outlast the overload.
    pub(super) fn pop_request(&mut self, now: MonotonicTime) -> Option<PendingRequest> {
        let mut flows = self.flows.values_mut().filter(|flow| flow.has_credit() && now >= flow.paused_until);
        flows.find_map(|flow| flow.queue.pop_request(Duration::MAX, now))
    }

    /// Returns the transactions that have waited too long, and ends the idle windows.
    pub(super) fn handle_tick(&mut self, now: MonotonicTime) -> Vec<(PendingRequest, Overload)> {
        let mut refusals = Vec::new();
        self.flows.retain(|_, flow| {
            if !flow.queue.is_empty() {
                flow.expires_at = now + IDLE_TIMEOUT;
            }
            let overload = Overload::from_backlog(Limit::ItemQueue, flow.group_id);
            let requests = flow.queue.extract_requests(|pending| now >= pending.get_expiry(MAX_WAIT));
            refusals.extend(requests.into_iter().map(|pending| (pending, overload)));
            now < flow.expires_at
        });
        refusals
    }

    /// Returns when a waiting transaction can next start without a reply.
    pub(super) fn get_next_start(&self) -> Option<MonotonicTime> {
        let flows = self.flows.values().filter(|flow| flow.has_credit() && !flow.queue.is_empty());
        flows.map(|flow| flow.paused_until).min()
    }
}
