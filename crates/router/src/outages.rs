//! The circuit breaker for groups without a leader.
//!
//! A group that has had no leader for longer than an election takes keeps only a few calls, which notice its return.
//! Others would hold their clients' connections until the deadline, and those clients would get to no other key
//! (journal/decisions/143-unavailable-groups.md). Commits and recoveries take turns to try it, or their retries would keep its
//! members too busy to elect a leader (journal/decisions/113-recovery-under-overload.md).

use crate::RouterContext;
use coppicedb_protocol::{ClusterMap, GroupId, Limit, MonotonicTime, Overload};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// A group is unavailable once tries have found no leader for this long. A silent leader is replaced sooner.
const UNAVAILABILITY_TIMEOUT: Duration = Duration::from_secs(2);
/// A try that found no leader is forgotten after this long, plus the interval of tries that no client waits for.
const EVIDENCE_LIFETIME: Duration = Duration::from_millis(1_500);
const MAX_UNAVAILABLE_CALL_COUNT: u32 = 2;
/// Tries that no client waits for go to an unresponsive group at this interval, counted over all nodes.
const TRY_INTERVAL_PER_NODE: Duration = Duration::from_millis(20);
const MIN_TRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_TRY_INTERVAL: Duration = Duration::from_secs(4);

fn get_try_interval(map: &ClusterMap) -> Duration {
    (TRY_INTERVAL_PER_NODE * map.nodes.len() as u32).clamp(MIN_TRY_INTERVAL, MAX_TRY_INTERVAL)
}

/// A time in which tries have found no leader or a silent one. An answer of the leader ends it.
#[derive(Default)]
struct Outage {
    started_at: MonotonicTime,
    /// Unless another such try extends it, so that a pause of this process or of the traffic is no outage.
    expires_at: MonotonicTime,
    /// The start, or when a member last named a leader. The followers of a saturated leader keep naming it.
    leaderless_since: MonotonicTime,
    /// From `leaderless_since` to the latest try that found no leader.
    leaderless_duration: Duration,
    /// `leaderless_duration` has reached [`UNAVAILABILITY_TIMEOUT`], and no leader was named since. It does not expire.
    lacks_quorum: bool,
    next_background_try_at: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct Outages {
    by_group: FxHashMap<GroupId, Outage>,
}

impl Outages {
    /// Returns why no request may join the calls that clients have in flight to `group_id`.
    pub fn find_refusal(
        &self,
        group_id: GroupId,
        count_client_calls: impl FnOnce() -> u32,
        now: MonotonicTime,
    ) -> Option<Overload> {
        let duration = self.get_outage(group_id, now)?.leaderless_duration;
        let is_refused = duration >= UNAVAILABILITY_TIMEOUT && count_client_calls() >= MAX_UNAVAILABLE_CALL_COUNT;
        let [value, max_value] = [duration, UNAVAILABILITY_TIMEOUT].map(|duration| duration.as_millis() as u64);
        is_refused.then(|| Overload::new(Limit::LeaderlessTime, Some(group_id), value, max_value))
    }

    /// Returns whether every group has answered since its latest try that found no leader.
    pub fn is_empty(&self) -> bool {
        self.by_group.is_empty()
    }

    /// Returns whether the group was unavailable when it was last tried, however long ago that was.
    pub fn lacks_quorum(&self, group_id: GroupId) -> bool {
        self.by_group.get(&group_id).is_some_and(|outage| outage.lacks_quorum)
    }

    /// Returns whether the group's leader is missing or silent, or was unavailable when it was last tried.
    pub fn is_unresponsive(&self, group_id: GroupId, now: MonotonicTime) -> bool {
        self.lacks_quorum(group_id) || self.get_outage(group_id, now).is_some()
    }

    /// Returns for how long the group's leader has been missing or silent.
    pub fn get_duration(&self, group_id: GroupId, now: MonotonicTime) -> Duration {
        self.get_outage(group_id, now).map_or(Duration::ZERO, |outage| now - outage.started_at)
    }

    /// Admits a try to `group_id` that is no client request, or returns the time of the next turn.
    pub fn admit_background_try(
        &mut self,
        context: &RouterContext<'_>,
        group_id: GroupId,
    ) -> Result<(), MonotonicTime> {
        if self.get_duration(group_id, context.now) < UNAVAILABILITY_TIMEOUT {
            return Ok(());
        }
        let outage = self.by_group.entry(group_id).or_default();
        if context.now < outage.next_background_try_at {
            return Err(outage.next_background_try_at);
        }
        outage.next_background_try_at = context.now + get_try_interval(context.map);
        Ok(())
    }

    /// Records that a try found no leader, or that the leader is silent and the other members are being asked.
    pub fn observe_missing_leader(&mut self, context: &RouterContext<'_>, group_id: GroupId) {
        let outage = self.by_group.entry(group_id).or_default();
        let now = context.now;
        if now >= outage.expires_at {
            outage.started_at = now;
            outage.leaderless_since = now;
        }
        outage.expires_at = now + EVIDENCE_LIFETIME + get_try_interval(context.map);
        outage.leaderless_duration = now - outage.leaderless_since;
        outage.lacks_quorum |= outage.leaderless_duration >= UNAVAILABILITY_TIMEOUT;
    }

    /// Records that the group's leader has answered.
    pub fn observe_answer(&mut self, group_id: GroupId) {
        self.by_group.remove(&group_id);
    }

    /// Records that a member follows a leader. Requests that the leader has not answered then merely wait there.
    pub fn observe_named_leader(&mut self, group_id: GroupId, now: MonotonicTime) {
        if let Some(outage) = self.by_group.get_mut(&group_id) {
            outage.leaderless_since = now;
            outage.leaderless_duration = Duration::ZERO;
            outage.lacks_quorum = false;
        }
    }

    fn get_outage(&self, group_id: GroupId, now: MonotonicTime) -> Option<&Outage> {
        self.by_group.get(&group_id).filter(|outage| now < outage.expires_at)
    }
}
