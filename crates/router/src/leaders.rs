//! Chooses the node to which a group's requests are sent. Every choice is a hint: a wrong one costs a round trip.
//!
//! A wrong hint to a silent node costs a timeout instead, so gateways learn of a failure from the map, before they try
//! that node: each leader reports its election and its lagging followers at once (journal/decisions/761-failures-in-the-map.md).

use crate::{RouterContext, RouterMessage};
use coppicedb_protocol::{ClusterMap, GroupId, MonotonicTime, NodeId, NodeState};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::time::Duration;

/// After a disconnect, a node is not tried for this long unless it is heard from, even if a follower names it.
const NAMED_EXCLUSION: Duration = Duration::from_millis(200);
/// After a disconnect, a node is skipped for this long when the members of a group are tried in turn.
const ROTATION_EXCLUSION: Duration = Duration::from_secs(2);
/// In a larger group, the leader and one follower are not a quorum.
const MAX_MEMBER_COUNT: usize = 3;
/// After a read through a follower was overdue, a group's reads go straight to its leader for this long.
const FOLLOWER_AVOIDANCE: Duration = Duration::from_secs(5);
/// The other members of a group are asked for its leader once it has been silent for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// Longer than the timeout of a long poll of the controller.
const CONTROLLER_SILENCE_TIMEOUT: Duration = Duration::from_millis(800);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the rate at which all gateways together ask one member.
const PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
/// An election takes less. Members that have not elected a leader by then may be overloaded, and are asked less often.
const FAST_PROBE_DURATION: Duration = Duration::from_secs(3);
const SLOW_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The silence and the interval grow by this many round trips, so few requests that merely queue cause a probe.
const ROUND_TRIP_FACTOR: u32 = 4;

#[derive(Default)]
struct GroupHint {
    /// The node that gets the next request.
    candidate: Option<NodeId>,
    /// Whether `candidate` answered as the leader or was named as such, as opposed to being the next member in turn.
    is_leader: bool,
    /// The leader in the last map.
    mapped_leader: Option<NodeId>,
    replied_at: MonotonicTime,
    next_probe_at: MonotonicTime,
    /// Until then, reads go straight to the leader.
    avoids_followers_until: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct Leaders {
    hints: FxHashMap<GroupId, GroupHint>,
    disconnected_at: FxHashMap<NodeId, MonotonicTime>,
}

impl Leaders {
    /// Adopts the leader of `map` for each group in which that has changed, or whose candidate is down. The map can be
    /// older than the hint, so tries in flight are not abandoned until that node answers as the leader.
    pub fn apply_map(&mut self, map: &ClusterMap) {
        for group in map.groups.values() {
            let Some(&leader) = group.members.first() else { continue };
            let hint = self.hints.entry(group.id).or_default();
            let has_changed = hint.mapped_leader.replace(leader).is_some_and(|previous| previous != leader);
            let is_outdated = |candidate| candidate != leader && (has_changed || is_down(map, candidate));
            if hint.candidate.is_some_and(is_outdated) && !is_down(map, leader) {
                hint.candidate = Some(leader);
                hint.is_leader = false;
            }
        }
    }

    pub fn choose_node(&mut self, context: &RouterContext<'_>, group_id: GroupId) -> Option<NodeId> {
        let hint = self.hints.get(&group_id);
        let candidate = hint.and_then(|hint| hint.candidate);
        let is_usable = |node_id: &NodeId| !self.is_excluded(*node_id, NAMED_EXCLUSION, context.now);
        if hint.is_some_and(|hint| hint.is_leader) && candidate.is_some_and(|node_id| is_usable(&node_id)) {
            return candidate;
        }
        let usable_candidate = candidate.filter(is_usable);
        let local_leader = context.transport.get_local_leader(group_id);
        let known_node = local_leader.filter(|&leader| self.observe_leader(group_id, leader, context.now));
        known_node.or(usable_candidate).or_else(|| self.rotate_candidate(context, group_id, candidate))
    }

    /// Returns the follower through which a read should reach `leader_id`, unless the local replica can confirm it.
    /// Gateways in other processes all choose the same one, so that their reads share its frames, unless
    /// their link to it is slow. The map lists a lagging follower last.
    pub fn choose_follower(
        &self,
        context: &RouterContext<'_>,
        gateway_id: NodeId,
        group_id: GroupId,
        leader_id: NodeId,
    ) -> Option<NodeId> {
        let hint = self.hints.get(&group_id)?;
        if !hint.is_leader || context.now < hint.avoids_followers_until {
            return None;
        }
        let members = &context.map.groups.get(&group_id)?.members;
        if members.len() > MAX_MEMBER_COUNT || leader_id == gateway_id || members.contains(&gateway_id) {
            return None;
        }
        let process_id = context.map.nodes.get(&gateway_id)?.process_id;
        let followers =
            members.iter().filter(|&&id| id != leader_id && !self.is_excluded(id, ROTATION_EXCLUSION, context.now));
        let followers = followers.filter_map(|id| context.map.nodes.get(id)).filter(|node| node.is_fit_to_lead());
        followers
            .min_by_key(|node| (node.process_id != process_id, context.transport.get_slow_link_delay(node)))
            .map(|node| node.id)
    }

    pub fn avoid_followers(&mut self, group_id: GroupId, now: MonotonicTime) {
        self.hints.entry(group_id).or_default().avoids_followers_until = now + FOLLOWER_AVOIDANCE;
    }

    /// Returns whether another node than `node_id` is believed to lead the group.
    pub fn has_other_leader(&self, group_id: GroupId, node_id: NodeId) -> bool {
        self.hints.get(&group_id).is_some_and(|hint| hint.is_leader && hint.candidate != Some(node_id))
    }

    /// Records that `node_id` answered as the group's leader.
    pub fn observe_reply(&mut self, group_id: GroupId, node_id: NodeId, now: MonotonicTime) {
        let hint = self.hints.entry(group_id).or_default();
        hint.candidate = Some(node_id);
        hint.is_leader = true;
        hint.replied_at = now;
    }

    /// Records that a member named `leader`. Returns whether that node will be tried.
    pub fn observe_leader(&mut self, group_id: GroupId, leader: NodeId, now: MonotonicTime) -> bool {
        let is_usable = !self.is_excluded(leader, NAMED_EXCLUSION, now);
        if is_usable {
            let hint = self.hints.entry(group_id).or_default();
            hint.candidate = Some(leader);
            hint.is_leader = true;
        }
        is_usable
    }

    /// Records that `node_id` does not serve the group, unless the hint has already moved on to another leader.
    pub fn reject_node(&mut self, context: &RouterContext<'_>, group_id: GroupId, node_id: NodeId) {
        if !self.has_other_leader(group_id, node_id) {
            self.rotate_candidate(context, group_id, Some(node_id));
        }
    }

    pub fn observe_disconnect(&mut self, node_id: NodeId, now: MonotonicTime) {
        self.disconnected_at.retain(|_, &mut disconnected_at| now - disconnected_at < ROTATION_EXCLUSION);
        self.disconnected_at.insert(node_id, now);
    }

    pub fn observe_frame(&mut self, node_id: NodeId) {
        if !self.disconnected_at.is_empty() {
            self.disconnected_at.remove(&node_id);
        }
    }

    /// Asks the other members for the leader if `node_id` has answered nothing for a while since `sent_at`. A request
    /// that merely queues, or whose connection is slow to open, is not disturbed: the members name the same node.
    /// Returns whether it asked any. `round_trip` is the median of all groups, and `outage_duration` is this group's.
    pub fn probe_if_silent(
        &mut self,
        context: &mut RouterContext<'_>,
        group_id: GroupId,
        node_id: NodeId,
        sent_at: MonotonicTime,
        round_trip: Duration,
        outage_duration: Duration,
    ) -> bool {
        let hint = self.hints.entry(group_id).or_default();
        let mut has_probed = false;
        let timeout = if group_id == GroupId::CONTROLLER { CONTROLLER_SILENCE_TIMEOUT } else { SILENCE_TIMEOUT };
        let allowance = round_trip * ROUND_TRIP_FACTOR;
        if context.now - hint.replied_at.max(sent_at) >= timeout + allowance && context.now >= hint.next_probe_at {
            let is_slow = outage_duration >= FAST_PROBE_DURATION;
            let backoff = if is_slow { (outage_duration + timeout).min(SLOW_PROBE_INTERVAL) } else { Duration::ZERO };
            let interval = PROBE_INTERVAL.max(PROBE_INTERVAL_PER_NODE * context.map.nodes.len() as u32);
            hint.next_probe_at = context.now + backoff.max(interval) + allowance;
            for member in list_members(context.map, group_id).into_iter().filter(|&member| member != node_id) {
                context.transport.send_message(member, RouterMessage::GetLeader(group_id));
                has_probed = true;
            }
        }
        has_probed
    }

    /// Makes the member after `previous` the candidate.
    fn rotate_candidate(
        &mut self,
        context: &RouterContext<'_>,
        group_id: GroupId,
        previous: Option<NodeId>,
    ) -> Option<NodeId> {
        let mut members = list_members(context.map, group_id);
        let next_index = members.iter().position(|&member| Some(member) == previous).map_or(0, |index| index + 1);
        members.rotate_left(next_index);
        // A first try skips the nodes that are down. Later ones do not, because the map can be outdated.
        let is_skipped = |id| {
            self.is_excluded(id, ROTATION_EXCLUSION, context.now) || (previous.is_none() && is_down(context.map, id))
        };
        let connected_member = members.iter().find(|&&id| !is_skipped(id));
        let candidate = connected_member.or(members.first()).copied();
        let hint = self.hints.entry(group_id).or_default();
        hint.candidate = candidate;
        hint.is_leader = false;
        candidate
    }

    fn is_excluded(&self, node_id: NodeId, duration: Duration, now: MonotonicTime) -> bool {
        self.disconnected_at.get(&node_id).is_some_and(|&disconnected_at| now - disconnected_at < duration)
    }
}

fn is_down(map: &ClusterMap, node_id: NodeId) -> bool {
    map.nodes.get(&node_id).is_some_and(|node| matches!(node.state, NodeState::Down | NodeState::Removed))
}

/// Returns the present and the planned members of a group, with the last reported leader first.
fn list_members(map: &ClusterMap, group_id: GroupId) -> SmallVec<[NodeId; 6]> {
    let Some(group) = map.groups.get(&group_id) else { return SmallVec::new() };
    let planned_members = group.target_members.iter().filter(|node_id| !group.members.contains(node_id));
    group.members.iter().chain(planned_members).copied().collect()
}
