//! Keeps the gateways of a large cluster from overwhelming one group together.
//!
//! A leader pays for each frame before it can refuse the request inside, so only the senders can protect it. Each
//! gateway has a small window of calls for each group. Further requests wait here before they start, holding no intent,
//! and leave in bursts that share a frame. They are resolved again each time, so they follow the leaves that move away
//! (journal/091-gateway-pacing.md).
//!
//! Invariant: a group for which no request waits is never paused.

use crate::admission::Admission;
use coppicedb_protocol::{ClientRequest, ClusterMap, GroupId, MonotonicTime};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The gateways of a cluster up to this size are too few to need pacing.
const MAX_UNPACED_NODE_COUNT: usize = 32;
/// The sum of all gateways' windows for one group.
const TOTAL_WINDOW: usize = 2_048;
const MIN_WINDOW: usize = 2;
/// A burst starts as one window. It doubles up to this many windows, and halves if its replies exceed `LATE_LATENCY`.
const MAX_BURST_FACTOR: usize = 16;
const LATE_LATENCY: Duration = Duration::from_millis(100);
const MAX_WAITING_COUNT: usize = 4_096;
const MAX_WAIT: Duration = Duration::from_secs(2);
/// A reply that takes longer pauses the group for `PAUSE_FACTOR` times its latency. The leader's queue then holds only
/// a fraction of the gateways' frames, so its heartbeats and migrations get through.
const SLOW_LATENCY: Duration = Duration::from_millis(30);
const PAUSE_FACTOR: u32 = 16;
const MAX_PAUSE_PER_NODE: Duration = Duration::from_millis(3);
/// With fewer windows of waiting requests, the group is just slow, and only a reply beyond `STALL_LATENCY` pauses it.
const MIN_BACKLOG_FACTOR: usize = 2;
const STALL_LATENCY: Duration = Duration::from_millis(500);
/// The waiting requests are examined when a group opens, and at this interval for new routes and for timeouts.
const IDLE_SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// The least time between scans grows with their size, which bounds their share of the CPU.
const SCAN_INTERVAL_PER_REQUEST: Duration = Duration::from_micros(100);
/// Retries and leader probes slow down by one step for this many gateways.
const NODES_PER_BACKOFF_STEP: usize = 100;

/// Returns the factor for delays that every gateway may apply to the same group at once.
pub(crate) fn get_backoff_factor(map: &ClusterMap) -> u32 {
    (map.nodes.len() / NODES_PER_BACKOFF_STEP).max(1) as u32
}

/// Returns whether the cluster is so large that a gateway limits its calls to each group.
pub fn is_paced(map: &ClusterMap) -> bool {
    map.nodes.len() > MAX_UNPACED_NODE_COUNT
}

fn get_window(map: &ClusterMap) -> usize {
    (TOTAL_WINDOW / map.nodes.len().max(1)).max(MIN_WINDOW)
}

pub(crate) struct WaitingRequest {
    pub token: u64,
    pub request: ClientRequest,
    pub arrived_at: MonotonicTime,
    pub deadline: MonotonicTime,
}

impl WaitingRequest {
    pub fn is_expired(&self, now: MonotonicTime) -> bool {
        now >= self.deadline.min(self.arrived_at + MAX_WAIT)
    }
}

/// A group for which requests wait.
#[derive(Default)]
struct LimitedGroup {
    paused_until: MonotonicTime,
    /// The size of the latest burst, or 0 before the first.
    burst_size: usize,
    /// The longest latency since that burst.
    max_latency: Option<Duration>,
    /// The requests that may still start in the current scan.
    quota: usize,
    waiting_count: usize,
}

#[derive(Default)]
pub(crate) struct Pacing {
    groups: FxHashMap<GroupId, LimitedGroup>,
    requests: Vec<WaitingRequest>,
    /// A request waits for a call to any group to end.
    is_awaiting_reply: bool,
    earliest_scan_at: MonotonicTime,
    next_scan_at: MonotonicTime,
}

impl Pacing {
    /// Returns whether a request that needs `group_ids` may start. If not, it must be passed to [`Self::hold_request`].
    /// `is_allowed` says whether the limit for all groups together admits it.
    pub fn try_start(
        &mut self,
        group_ids: &[GroupId],
        mut is_allowed: bool,
        admission: &Admission,
        map: &ClusterMap,
    ) -> bool {
        self.is_awaiting_reply |= !is_allowed;
        for &group_id in group_ids {
            let is_open = match self.groups.get(&group_id) {
                Some(group) => group.quota > 0,
                None => admission.get_call_count(group_id) < get_window(map),
            };
            if !is_open {
                self.groups.entry(group_id).or_default().waiting_count += 1;
                is_allowed = false;
            }
        }
        for group_id in group_ids.iter().filter(|_| is_allowed) {
            if let Some(group) = self.groups.get_mut(group_id) {
                group.quota = group.quota.saturating_sub(1);
            }
        }
        is_allowed
    }

    /// Returns `request` if too many are waiting.
    pub fn hold_request(&mut self, request: WaitingRequest) -> Option<WaitingRequest> {
        if self.requests.len() >= MAX_WAITING_COUNT {
            return Some(request);
        }
        self.requests.push(request);
        None
    }

    /// Records a reply of a group. `latency` is given for a client's request.
    pub fn observe_reply(
        &mut self,
        group_id: GroupId,
        latency: Option<Duration>,
        map: &ClusterMap,
        now: MonotonicTime,
    ) {
        if self.is_awaiting_reply {
            self.next_scan_at = self.next_scan_at.min(self.earliest_scan_at);
        }
        let Some(group) = self.groups.get_mut(&group_id) else { return };
        group.max_latency = group.max_latency.max(latency);
        let has_backlog = group.waiting_count >= MIN_BACKLOG_FACTOR * get_window(map);
        let max_latency = if has_backlog { SLOW_LATENCY } else { STALL_LATENCY };
        if let Some(latency) = latency.filter(|&latency| latency > max_latency) {
            group.paused_until = now + (latency * PAUSE_FACTOR).min(MAX_PAUSE_PER_NODE * map.nodes.len() as u32);
        }
        self.next_scan_at = self.next_scan_at.min(group.paused_until.max(self.earliest_scan_at));
    }

    pub fn get_next_scan(&self) -> Option<MonotonicTime> {
        (self.is_awaiting_reply || !self.groups.is_empty()).then_some(self.next_scan_at)
    }

    /// Returns the waiting requests, oldest first. The caller tries each again, and then calls [`Self::finish_scan`].
    pub fn begin_scan(&mut self, admission: &Admission, map: &ClusterMap, now: MonotonicTime) -> Vec<WaitingRequest> {
        let window = get_window(map);
        for (&group_id, group) in &mut self.groups {
            let is_open = now >= group.paused_until && admission.get_call_count(group_id) < window;
            group.waiting_count = 0;
            if is_open {
                let previous_size = if group.burst_size == 0 { window } else { group.burst_size };
                group.burst_size = match group.max_latency.take() {
                    Some(latency) if latency > LATE_LATENCY => previous_size.div_ceil(2),
                    Some(_) => (2 * previous_size).min(MAX_BURST_FACTOR * window),
                    None => previous_size,
                };
                group.quota = group.burst_size;
            }
        }
        self.is_awaiting_reply = false;
        let capacity = self.requests.len();
        std::mem::replace(&mut self.requests, Vec::with_capacity(capacity))
    }

    pub fn finish_scan(&mut self, now: MonotonicTime) {
        self.groups.retain(|_, group| {
            group.quota = 0;
            group.waiting_count > 0
        });
        self.earliest_scan_at = now + SCAN_INTERVAL_PER_REQUEST * self.requests.len() as u32;
        let pause_ends = self.groups.values().map(|group| group.paused_until).filter(|&time| time > now);
        self.next_scan_at = pause_ends.fold(now + IDLE_SCAN_INTERVAL, MonotonicTime::min).max(self.earliest_scan_at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RouterConfig;
    use crate::admission::Charge;
    use coppicedb_protocol::{GroupRequest, NodeId, NodeRecord};

    const HOT_GROUP: GroupId = GroupId(1);

    /// One of 1,024 gateways, with an unlimited supply of requests for `HOT_GROUP`.
    struct Gateway {
        pacing: Pacing,
        admission: Admission,
        map: ClusterMap,
        charges: Vec<Charge>,
        now: MonotonicTime,
    }

    impl Gateway {
        fn new() -> Self {
            let nodes = (0..1_024).map(NodeId).map(|id| (id, NodeRecord::from_id(id))).collect();
            let (admission, map) =
                (Admission::new(&RouterConfig::default()), ClusterMap { nodes, ..ClusterMap::default() });
            Self { pacing: Pacing::default(), admission, map, charges: Vec::new(), now: MonotonicTime::default() }
        }

        /// Runs a scan, and returns the number of requests that it started.
        fn send_burst(&mut self) -> usize {
            let previous_count = self.charges.len();
            self.pacing.begin_scan(&self.admission, &self.map, self.now);
            while self.pacing.try_start(&[HOT_GROUP], true, &self.admission, &self.map) {
                let mut charge = self.admission.create_charge(&GroupRequest::Internal(Default::default()));
                self.admission.move_charge(&mut charge, Some(HOT_GROUP));
                self.charges.push(charge);
            }
            self.pacing.finish_scan(self.now);
            self.charges.len() - previous_count
        }

        fn receive_replies(&mut self, latency: Duration) {
            self.now = self.now + latency;
            for charge in self.charges.drain(..) {
                self.admission.release_charge(charge);
                self.pacing.observe_reply(HOT_GROUP, Some(latency), &self.map, self.now);
            }
        }
    }

    #[test]
    fn test_silent_group_gets_one_window_and_blocks_no_other() {
        let mut gateway = Gateway::new();
        assert_eq!([gateway.send_burst(), gateway.send_burst()], [MIN_WINDOW, 0]);
        assert!(gateway.pacing.try_start(&[GroupId(2)], true, &gateway.admission, &gateway.map));
        assert!(!gateway.pacing.try_start(&[GroupId(2), HOT_GROUP], true, &gateway.admission, &gateway.map));
    }

    #[test]
    fn test_bursts_grow_while_replies_are_fast_and_shrink_after_a_pause() {
        let mut gateway = Gateway::new();
        for expected_size in [2, 4, 8, 16, 32] {
            assert_eq!(gateway.send_burst(), expected_size);
            gateway.receive_replies(SLOW_LATENCY);
        }
        assert_eq!(gateway.send_burst(), 32);
        gateway.receive_replies(2 * LATE_LATENCY);
        assert_eq!(gateway.send_burst(), 16, "one waiting request is no backlog");
        for _ in 0..MIN_BACKLOG_FACTOR * MIN_WINDOW {
            assert!(!gateway.pacing.try_start(&[HOT_GROUP], true, &gateway.admission, &gateway.map));
        }
        gateway.receive_replies(2 * LATE_LATENCY);
        assert_eq!(gateway.send_burst(), 0);
        gateway.now = gateway.now + MAX_PAUSE_PER_NODE * 1_024;
        assert_eq!(gateway.send_burst(), 8);
    }

    #[test]
    fn test_group_without_waiting_requests_is_forgotten() {
        let mut gateway = Gateway::new();
        gateway.send_burst();
        gateway.receive_replies(2 * LATE_LATENCY);
        gateway.pacing.begin_scan(&gateway.admission, &gateway.map, gateway.now);
        gateway.pacing.finish_scan(gateway.now);
        assert_eq!(gateway.pacing.get_next_scan(), None);
        assert_eq!(gateway.send_burst(), MIN_WINDOW);
    }
}
