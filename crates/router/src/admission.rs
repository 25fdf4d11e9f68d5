//! Decides whether a client request may start. Requests that are in progress are never shed here.
//!
//! Two limits apply. A group may hold no more bytes than remain free, so one unavailable group takes at most half of
//! the capacity, and its requests wait for a new leader instead of failing. A group that does answer, but only slowly,
//! has a standing queue: more requests would add latency and no throughput, so they are refused. The limit for such a
//! group halves with each slow round trip, down to one call, because a thousand gateways may share that queue.

use crate::RouterConfig;
use coppicedb_protocol::{GroupError, GroupId, GroupRequest, GroupResult, MonotonicTime};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The charge for a request beside its encoded size: its state here, its connection and its reply.
const REQUEST_OVERHEAD_BYTES: u64 = 8 << 10;
/// Slow replies that persist for this long are congestion.
const DETECTION_INTERVAL: Duration = Duration::from_millis(100);
/// The limit of a congested group ends this long after its last slow reply, plus twice that reply's latency.
const CONGESTION_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
struct Congestion {
    /// When the first of the present run of slow replies arrived, or when the limit was last lowered.
    slow_since: Option<MonotonicTime>,
    congested_until: MonotonicTime,
    /// The limit on the group's calls until `congested_until`.
    max_call_count: u32,
}

#[derive(Default)]
struct GroupUsage {
    call_count: u32,
    size_bytes: u64,
    /// Of reads, and of writes. Fast reads must not hide a slow log.
    congestion: [Congestion; 2],
}

pub(crate) struct Admission {
    max_size_bytes: u64,
    congestion_latency: Duration,
    /// A longer latency measures a pause of this process, not a queue.
    try_timeout: Duration,
    size_bytes: u64,
    /// The latest end of any group's congestion.
    congested_until: MonotonicTime,
    groups: FxHashMap<GroupId, GroupUsage>,
}

/// The capacity that one call holds. A call without a group waits for its first try or for the map.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    size_bytes: u64,
    group_id: Option<GroupId>,
}

impl Admission {
    pub fn new(config: &RouterConfig) -> Self {
        let (max_size_bytes, congestion_latency) = (config.max_in_flight_bytes, config.congestion_latency);
        Self {
            max_size_bytes,
            congestion_latency,
            try_timeout: config.try_timeout,
            size_bytes: 0,
            congested_until: MonotonicTime::default(),
            groups: FxHashMap::default(),
        }
    }

    /// Returns whether a request that needs `group_ids` may start. They are evaluated only under load.
    pub fn is_admitted(&self, group_ids: impl Iterator<Item = GroupId>, is_write: bool, now: MonotonicTime) -> bool {
        let free_bytes = self.max_size_bytes.saturating_sub(self.size_bytes);
        if self.size_bytes < free_bytes && now >= self.congested_until {
            return true;
        }
        free_bytes > 0
            && group_ids.filter_map(|group_id| self.groups.get(&group_id)).all(|group| {
                let Congestion { congested_until, max_call_count, .. } = group.congestion[usize::from(is_write)];
                group.size_bytes < free_bytes && (now >= congested_until || group.call_count < max_call_count)
            })
    }

    /// Returns the number of calls to a group that are in flight or wait for a retry.
    pub fn get_call_count(&self, group_id: GroupId) -> usize {
        self.groups.get(&group_id).map_or(0, |group| group.call_count as usize)
    }

    /// Returns whether so little capacity is free that requests for most groups are refused.
    pub fn is_nearly_full(&self) -> bool {
        self.size_bytes >= self.max_size_bytes - self.max_size_bytes / 16
    }

    pub fn create_charge(&mut self, request: &GroupRequest) -> Charge {
        let encoded_size_bytes = match request.is_client_write() {
            true => postcard::serialize_with_flavor(request, postcard::ser_flavors::Size::default()).unwrap_or(0),
            false => 0,
        };
        let size_bytes = REQUEST_OVERHEAD_BYTES + encoded_size_bytes as u64;
        self.size_bytes += size_bytes;
        Charge { size_bytes, group_id: None }
    }

    pub fn move_charge(&mut self, charge: &mut Charge, group_id: Option<GroupId>) {
        if let Some(group) = charge.group_id.and_then(|group_id| self.groups.get_mut(&group_id)) {
            group.call_count -= 1;
            group.size_bytes -= charge.size_bytes;
        }
        if let Some(group) = group_id.map(|group_id| self.groups.entry(group_id).or_default()) {
            group.call_count += 1;
            group.size_bytes += charge.size_bytes;
        }
        charge.group_id = group_id;
    }

    pub fn release_charge(&mut self, mut charge: Charge) {
        self.move_charge(&mut charge, None);
        self.size_bytes -= charge.size_bytes;
    }

    /// Records the reply to a client's request that was sent at `sent_at`.
    pub fn observe_reply(
        &mut self,
        group_id: GroupId,
        is_write: bool,
        result: &GroupResult,
        sent_at: MonotonicTime,
        now: MonotonicTime,
    ) {
        let group = self.groups.entry(group_id).or_default();
        let congestion = &mut group.congestion[usize::from(is_write)];
        let latency = now - sent_at;
        if !matches!(result, Err(GroupError::Overloaded)) && latency <= self.congestion_latency {
            congestion.slow_since = None;
            congestion.max_call_count = congestion.max_call_count.saturating_add(1);
            return;
        }
        // The replies that a stall has delayed arrive together, and their requests were sent before the first of them.
        let slow_since = *congestion.slow_since.get_or_insert(now);
        let is_congested = now < congestion.congested_until;
        if sent_at >= slow_since || (!is_congested && now - slow_since >= DETECTION_INTERVAL) {
            let previous_limit = if is_congested { congestion.max_call_count } else { u32::MAX };
            congestion.max_call_count = (previous_limit.min(group.call_count) / 2).max(1);
            congestion.slow_since = Some(now);
            congestion.congested_until = now + CONGESTION_INTERVAL + 2 * latency.min(self.try_timeout);
            self.congested_until = self.congested_until.max(congestion.congested_until);
        }
    }
}
