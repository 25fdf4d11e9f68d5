//! Decides whether a client request may start. Requests that are in progress are never shed here.
//!
//! Two limits apply. A group may hold no more bytes than remain free, so one unavailable group takes at most half of
//! the capacity, and its requests wait for a new leader instead of failing. A group that does answer, but only slowly,
//! has a standing queue: more requests would add latency and no throughput, so they are refused. The limit for such a
//! group halves with each slow round trip, down to one call where a thousand gateways may share that queue.
//!
//! A group that has had no leader for longer than an election takes keeps only a few calls, which notice its return.
//! Others would hold their clients' connections until the deadline, and those clients would get to no other key
//! (journal/143-unavailable-groups.md). Commits and recoveries take turns to try it, or their retries would keep its
//! members too busy to elect a leader (journal/113-recovery-under-overload.md).

use crate::addressing::is_client_request;
use crate::pacing::is_paced;
use crate::{RouterConfig, RouterContext};
use coppicedb_protocol::{
    ClientRequest, ClusterMap, GroupError, GroupId, GroupRequest, GroupResult, MonotonicTime, get_retry_rank,
};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The charge for a request beside its encoded size: its state here, its connection and its reply.
const REQUEST_OVERHEAD_BYTES: u64 = 8 << 10;
/// Slow replies that persist for this long are congestion.
const DETECTION_INTERVAL: Duration = Duration::from_millis(100);
/// The limit of a congested group ends this long after its last slow reply, plus twice that reply's latency.
const CONGESTION_INTERVAL: Duration = Duration::from_millis(500);
/// In a cluster without pacing, congestion starts only when a new call would wait for this many times the congestion
/// latency. A failover causes shorter queues, which drain by themselves (journal/141-shedding-after-a-failover.md).
const TOLERATED_LATENCY_FACTOR: u32 = 4;
/// In a cluster without pacing, so few calls of each gateway are no standing queue. They can all be waiting for one item.
const MIN_UNPACED_CALL_LIMIT: u32 = 16;
/// Nor are so few of all gateways together. Each client of a slow group leaves several commits behind.
const MIN_TOTAL_CALL_LIMIT: u32 = 192;
/// In a cluster without pacing, a retry may exceed a congested group's limit by this many calls for each rank. One
/// congestion would otherwise use up all tries of a call (journal/300-calls-that-failed-after-a-restart.md).
const RETRY_RESERVE_CALL_COUNT: u32 = 1_024;
/// A group is unavailable once tries have found no leader for this long. A silent leader is replaced sooner.
const UNAVAILABILITY_TIMEOUT: Duration = Duration::from_secs(2);
/// A try that found no leader is forgotten after this long, plus the interval of tries that no client waits for.
const OUTAGE_EVIDENCE_INTERVAL: Duration = Duration::from_millis(1_500);
const MAX_UNAVAILABLE_CALL_COUNT: u32 = 2;
/// Tries that no client waits for go to an unresponsive group at this interval, counted over all nodes.
const OUTAGE_TRY_INTERVAL_PER_NODE: Duration = Duration::from_millis(20);
const MIN_OUTAGE_TRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_OUTAGE_TRY_INTERVAL: Duration = Duration::from_secs(4);

fn get_outage_try_interval(map: &ClusterMap) -> Duration {
    (OUTAGE_TRY_INTERVAL_PER_NODE * map.nodes.len() as u32).clamp(MIN_OUTAGE_TRY_INTERVAL, MAX_OUTAGE_TRY_INTERVAL)
}

/// A time in which tries have found no leader or a silent one. An answer of the leader ends it.
#[derive(Clone, Copy)]
struct Outage {
    started_at: MonotonicTime,
    /// Unless another such try extends it, so that a pause of this process or of the traffic is no outage.
    expires_at: MonotonicTime,
    /// The start, or when a member last named a leader. The followers of a saturated leader keep naming it.
    leaderless_since: MonotonicTime,
    is_unavailable: bool,
}

#[derive(Clone, Copy, Default)]
struct Congestion {
    /// When the first of the present run of slow replies arrived, or when the limit was last lowered.
    slow_since: Option<MonotonicTime>,
    /// The group's `reply_count` at that time.
    first_reply_count: u64,
    congested_until: MonotonicTime,
    /// The limit on the group's calls until `congested_until`.
    max_call_count: u32,
}

#[derive(Default)]
struct GroupUsage {
    call_count: u32,
    /// The calls that a client waits for. The others take turns while the group is unavailable, so they notice its return
    /// late. They do count against a congested group's limit, so that new work starts only as old work ends.
    client_call_count: u32,
    size_bytes: u64,
    /// Of reads, and of writes. Fast reads must not hide a slow log.
    congestion: [Congestion; 2],
    reply_count: u64,
    outage: Option<Outage>,
    next_outage_try_at: MonotonicTime,
}

impl GroupUsage {
    fn get_outage(&self, now: MonotonicTime) -> Option<Outage> {
        self.outage.filter(|outage| now < outage.expires_at)
    }

    fn find_refusal(&self, free_bytes: u64, is_write: bool, reserve_count: u32, now: MonotonicTime) -> Option<Refusal> {
        let Congestion { congested_until, max_call_count, .. } = self.congestion[usize::from(is_write)];
        let is_unavailable = self.get_outage(now).is_some_and(|outage| outage.is_unavailable);
        if is_unavailable && self.client_call_count >= MAX_UNAVAILABLE_CALL_COUNT {
            return Some(Refusal::Unavailable);
        }
        let is_congested = now < congested_until && self.call_count >= max_call_count.saturating_add(reserve_count);
        (is_congested || self.size_bytes >= free_bytes).then_some(Refusal::Overloaded)
    }
}

/// Why a request may not start.
#[derive(Clone, Copy)]
pub(crate) enum Refusal {
    Overloaded,
    Unavailable,
}

pub(crate) struct Admission {
    max_size_bytes: u64,
    congestion_latency: Duration,
    /// A longer latency measures a pause of this process, not a queue.
    try_timeout: Duration,
    size_bytes: u64,
    /// The latest end of any group's congestion or unavailability.
    limited_until: MonotonicTime,
    groups: FxHashMap<GroupId, GroupUsage>,
}

/// The capacity that one call holds. A call without a group waits for its first try or for the map.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    size_bytes: u64,
    is_client_call: bool,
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
            limited_until: MonotonicTime::default(),
            groups: FxHashMap::default(),
        }
    }

    /// Returns why `request`, which needs `group_ids`, may not start. They are evaluated only while some limit is near.
    pub fn find_refusal(
        &self,
        context: &RouterContext<'_>,
        request: &ClientRequest,
        group_ids: impl Iterator<Item = GroupId>,
    ) -> Option<Refusal> {
        let now = context.now;
        let free_bytes = self.max_size_bytes.saturating_sub(self.size_bytes);
        if free_bytes == 0 {
            return Some(Refusal::Overloaded);
        }
        if self.size_bytes < free_bytes && now >= self.limited_until {
            return None;
        }
        let is_write = matches!(request, ClientRequest::Write(..) | ClientRequest::Transaction(_));
        let reserve_size = if is_paced(context.map) { 0 } else { RETRY_RESERVE_CALL_COUNT };
        let reserve_count = reserve_size * get_retry_rank(request.get_try_number()) as u32;
        let mut groups = group_ids.filter_map(|group_id| self.groups.get(&group_id));
        groups.find_map(|group| group.find_refusal(free_bytes, is_write, reserve_count, now))
    }

    /// Returns for how long the group's leader has been missing or silent.
    pub fn get_outage_duration(&self, group_id: GroupId, now: MonotonicTime) -> Duration {
        let outage = self.groups.get(&group_id).and_then(|group| group.get_outage(now));
        outage.map_or(Duration::ZERO, |outage| now - outage.started_at)
    }

    /// Returns whether a try that is no client request may be sent to `group_id` now.
    pub fn admit_background_try(&mut self, context: &RouterContext<'_>, group_id: GroupId) -> bool {
        if self.get_outage_duration(group_id, context.now) < UNAVAILABILITY_TIMEOUT {
            return true;
        }
        let group = self.groups.entry(group_id).or_default();
        let is_due = context.now >= group.next_outage_try_at;
        if is_due {
            group.next_outage_try_at = context.now + get_outage_try_interval(context.map);
        }
        is_due
    }

    /// Records that a try found no leader, or that the leader is silent and the other members are being asked.
    pub fn observe_missing_leader(&mut self, context: &RouterContext<'_>, group_id: GroupId) {
        let (group, now) = (self.groups.entry(group_id).or_default(), context.now);
        let (started_at, leaderless_since) =
            group.get_outage(now).map_or((now, now), |outage| (outage.started_at, outage.leaderless_since));
        let expires_at = now + OUTAGE_EVIDENCE_INTERVAL + get_outage_try_interval(context.map);
        let is_unavailable = now - leaderless_since >= UNAVAILABILITY_TIMEOUT;
        group.outage = Some(Outage { started_at, expires_at, leaderless_since, is_unavailable });
        if is_unavailable {
            self.limited_until = self.limited_until.max(expires_at);
        }
    }

    /// Records that the group's leader has answered.
    pub fn observe_answer(&mut self, group_id: GroupId) {
        if let Some(group) = self.groups.get_mut(&group_id) {
            (group.reply_count, group.outage) = (group.reply_count + 1, None);
        }
    }

    /// Records that a member follows a leader. Requests that the leader has not answered then merely wait there.
    pub fn observe_named_leader(&mut self, group_id: GroupId, now: MonotonicTime) {
        if let Some(outage) = self.groups.get_mut(&group_id).and_then(|group| group.outage.as_mut()) {
            (outage.leaderless_since, outage.is_unavailable) = (now, false);
        }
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
        Charge { size_bytes, is_client_call: is_client_request(request), group_id: None }
    }

    pub fn move_charge(&mut self, charge: &mut Charge, group_id: Option<GroupId>) {
        if let Some(group) = charge.group_id.and_then(|group_id| self.groups.get_mut(&group_id)) {
            group.call_count -= 1;
            group.client_call_count -= u32::from(charge.is_client_call);
            group.size_bytes -= charge.size_bytes;
        }
        if let Some(group) = group_id.map(|group_id| self.groups.entry(group_id).or_default()) {
            group.call_count += 1;
            group.client_call_count += u32::from(charge.is_client_call);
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
        context: &RouterContext<'_>,
        group_id: GroupId,
        is_write: bool,
        result: &GroupResult,
        sent_at: MonotonicTime,
    ) {
        let now = context.now;
        let group = self.groups.entry(group_id).or_default();
        let congestion = &mut group.congestion[usize::from(is_write)];
        let (latency, is_refused) = (now - sent_at, matches!(result, Err(GroupError::Overloaded)));
        if !is_refused && latency <= self.congestion_latency {
            congestion.slow_since = None;
            congestion.max_call_count = congestion.max_call_count.saturating_add(1);
            return;
        }
        if congestion.slow_since.is_none() {
            congestion.first_reply_count = group.reply_count;
        }
        // The replies that a stall has delayed arrive together, and their requests were sent before the first of them.
        let slow_since = *congestion.slow_since.get_or_insert(now);
        let is_congested = now < congestion.congested_until;
        if !(is_congested || is_refused || is_paced(context.map)) {
            let reply_count = (group.reply_count - congestion.first_reply_count).max(1);
            let queue_duration = (now - slow_since).mul_f64(f64::from(group.call_count) / reply_count as f64);
            if latency.max(queue_duration) <= self.congestion_latency * TOLERATED_LATENCY_FACTOR {
                return;
            }
        }
        if sent_at >= slow_since || (!is_congested && now - slow_since >= DETECTION_INTERVAL) {
            let previous_limit = if is_congested { congestion.max_call_count } else { u32::MAX };
            let unpaced_limit =
                MIN_UNPACED_CALL_LIMIT.max(MIN_TOTAL_CALL_LIMIT / context.map.nodes.len().max(1) as u32);
            let min_limit = if is_paced(context.map) { 1 } else { unpaced_limit };
            congestion.max_call_count = (previous_limit.min(group.call_count) / 2).max(min_limit);
            (congestion.slow_since, congestion.first_reply_count) = (Some(now), group.reply_count);
            congestion.congested_until = now + CONGESTION_INTERVAL + 2 * latency.min(self.try_timeout);
            self.limited_until = self.limited_until.max(congestion.congested_until);
        }
    }
}
