//! Plans groups, replicas and leaders.
//!
//! Repairs come first, then new groups. An optional move touches only a settled, healthy group, and lowers the first
//! of these that it changes: shared zones, shared machines, shared processes, nearly full disks, unequal shard indexes
//! and degraded nodes, the spread of replica counts over the nodes' shares of bytes, and peers.
//!
//! Invariant: a group waits for a down member only while its healthy members are a quorum, or are all its other members.

use super::layout::{Cost, Layout, MAX_MOVE_COUNT, MAX_PEER_COUNT, NodeIndex, REPLICA_FILL};
use super::leaders::{LeaderCandidates, Leaderships, balance_leaders};
use super::shards::assign_shard_indexes;
use super::substitutes::{Substitution, balance_substitutes};
use super::successors::{Succession, spread_successors};
use super::{Absences, Observations};
use crate::failure_domains::{DomainLevel, REPLICA_COUNT, get_controller_replica_count, get_planned_replica_count};
use crate::topology::has_same_nodes;
use coppicedb_protocol::{ClusterMap, GroupId, GroupRecord, NodeId, NodeState};
use std::{cmp::Reverse, collections::BinaryHeap};

/// Above this many processes, each node leads fewer groups, which keeps its peers few and its batches large.
const SMALL_CLUSTER_PROCESS_COUNT: usize = 16;

/// A change to the map. Members are listed with the preferred leader first.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum PlacementMove {
    CreateGroup { target_members: Vec<NodeId> },
    SetTarget { group_id: GroupId, target_members: Vec<NodeId> },
}

/// A group whose leader reports. Any other could not act on a new target.
struct GroupPlan<'a> {
    record: &'a GroupRecord,
    target: Vec<NodeIndex>,
    leader: NodeIndex,
    replica_count: usize,
    /// The shard index of its new members.
    shard_index: usize,
    size_bytes: u64,
    load: f64,
    /// Its members are its target, and all of them are up and healthy.
    is_settled: bool,
    full_voters: &'a [NodeId],
    lagging_voters: &'a [NodeId],
}

impl GroupPlan<'_> {
    fn remove_member(&mut self, layout: &mut Layout<'_>, node: NodeIndex) {
        self.target.retain(|&member| member != node);
        if self.record.id != GroupId::CONTROLLER {
            layout.set_membership(node, &self.target, false);
        }
    }

    fn insert_member(&mut self, layout: &mut Layout<'_>, position: usize, node: NodeIndex) {
        if self.record.id != GroupId::CONTROLLER {
            layout.set_membership(node, &self.target, true);
        }
        self.target.insert(position, node);
    }

    /// Puts the cheapest accepted node in the place of `old_node`, or adds it, if the failure domains, the move
    /// limits and the disk space allow.
    fn replace_member(
        &mut self,
        layout: &mut Layout<'_>,
        old_node: Option<NodeIndex>,
        accept: impl Fn(&Cost, Option<&Cost>) -> bool,
    ) -> bool {
        if layout.nodes[self.leader].outgoing_count >= MAX_MOVE_COUNT {
            return false;
        }
        let old_member = old_node.map(|node| layout.nodes[node].id);
        let constraints = layout.failure_domains.list_constraints(&layout.get_ids(&self.target), old_member);
        let max_zone_member_count = match self.replica_count {
            0..=REPLICA_COUNT => usize::MAX,
            _ => layout.failure_domains.get_max_zone_member_count(),
        };
        let is_allowed = |cost: &Cost| {
            constraints.iter().all(|constraint| cost.conflicts[constraint.level as usize] == 0)
                && cost.conflicts[DomainLevel::Zone as usize] < max_zone_member_count
        };
        let old_position = self.target.iter().position(|&member| Some(member) == old_node);
        old_node.into_iter().for_each(|node| self.remove_member(layout, node));
        let old_cost = old_node.map(|node| layout.compute_cost(node, &self.target));
        let is_accepted =
            |cost: &Cost| Some(cost.node) != old_node && is_allowed(cost) && accept(cost, old_cost.as_ref());
        let mut choice = layout.choose_node(&self.target, self.shard_index, self.size_bytes, is_accepted);
        let is_mandatory = old_node.is_none_or(|node| !layout.nodes[node].is_up);
        if choice.is_none() && is_mandatory && constraints.iter().all(|constraint| constraint.is_satisfiable) {
            let costs = layout.iterate_all_costs(&self.target, self.shard_index, self.size_bytes, constraints[0].level);
            choice = costs.filter(is_accepted).min();
        }
        if let Some(best) = choice.filter(|_| self.record.id == GroupId::CONTROLLER) {
            // A data group on two of the controller's nodes would lose its quorum together with the controller.
            let is_separate = |cost: &Cost| {
                cost.new_peer_count == self.target.len()
                    && (cost.conflicts, cost.lacks_space, cost.is_at_move_limit)
                        <= (best.conflicts, best.lacks_space, best.is_at_move_limit)
            };
            choice = layout
                .choose_node(&self.target, self.shard_index, self.size_bytes, |c| is_accepted(c) && is_separate(c))
                .or(choice);
        }
        let Some(cost) = choice.filter(|cost| !cost.is_at_move_limit) else {
            if let Some((position, node)) = old_position.zip(old_node) {
                self.insert_member(layout, position, node);
            }
            return false;
        };
        self.insert_member(layout, self.target.len(), cost.node);
        layout.add_copy(self.leader, cost.node, self.size_bytes);
        self.is_settled = false;
        true
    }

    /// Returns whether `node` keeps the group from full replication, as a full voter or as a copy that cannot finish.
    fn is_out_of_space(&self, layout: &Layout<'_>, node: NodeIndex) -> bool {
        let slot = &layout.nodes[node];
        let is_arriving = !self.record.members.contains(&slot.id);
        // A small volume stops accepting data before the planner's reserve is reached.
        self.full_voters.contains(&slot.id) || (is_arriving && self.size_bytes > 0 && !slot.disk.has_space_for(0))
    }

    /// Returns whether `node` has long been degraded, and keeps the group from settling as a lagging voter or as a copy.
    fn is_too_slow(&self, layout: &Layout<'_>, node: NodeIndex) -> bool {
        let slot = &layout.nodes[node];
        slot.is_up
            && (self.lagging_voters.contains(&slot.id) || !self.record.members.contains(&slot.id))
            && layout.has_stayed_degraded(node, false, self.size_bytes)
    }

    /// Returns whether `node` has no replica yet, and shares a domain with another target although an unused one is up.
    fn is_arriving_colocated(&self, layout: &Layout<'_>, node: NodeIndex) -> bool {
        !self.record.members.contains(&layout.nodes[node].id) && layout.has_avoidable_conflict(node, &self.target)
    }

    fn is_healthy_voter(&self, node_id: NodeId) -> bool {
        !self.lagging_voters.contains(&node_id) && !self.full_voters.contains(&node_id)
    }

    /// Returns whether `node` is down, and the group waits for it no longer.
    fn is_repair_due(&self, layout: &Layout<'_>, node: NodeIndex) -> bool {
        let slot = &layout.nodes[node];
        let members = &self.record.members;
        // Five replicas with two impaired ones have a healthy quorum, as three do with one.
        let quorum_count = members.len().max(REPLICA_COUNT) / 2 + 1;
        let replica_count = self.replica_count.min(quorum_count + 1);
        let other_count = members.iter().filter(|&&id| id != slot.id && self.is_healthy_voter(id)).count();
        let lacks_healthy_members = other_count + 1 < replica_count;
        // Only a complete replica is worth the longer timeouts.
        let is_expected = slot.is_expected && members.contains(&slot.id);
        !slot.is_starting && ((slot.is_lost && !is_expected) || (slot.is_down && lacks_healthy_members))
    }

    /// Puts each voter that was replaced while it was down or draining back in the target, instead of an unfinished copy. The voter
    /// must be healthy again, so a node that keeps crashing, or whose old disk has not caught up, cancels nothing.
    fn cancel_repairs(&mut self, layout: &mut Layout<'_>, absences: &Absences) {
        let record = self.record;
        for &node_id in
            record.members.iter().filter(|&&node_id| absences.was_replaced_while_unavailable(record.id, node_id))
        {
            let Some(node) = layout.find_index(node_id) else { continue };
            if !layout.nodes[node].is_up || !self.is_healthy_voter(node_id) || self.target.contains(&node) {
                continue;
            }
            let is_replacement = |&destination: &NodeIndex| {
                let others = Vec::from_iter(self.target.iter().copied().filter(|&member| member != destination));
                let [returned, arriving] = [node, destination].map(|node| layout.compute_cost(node, &others).conflicts);
                !record.members.contains(&layout.nodes[destination].id)
                    && returned.into_iter().zip(arriving).all(|(returned, arriving)| returned <= arriving)
            };
            if let Some(destination) = self.target.iter().copied().find(is_replacement) {
                self.remove_member(layout, destination);
                self.insert_member(layout, self.target.len(), node);
            }
        }
    }

    /// Removes the members that the controller of a cluster that has shrunk no longer needs. A leaving member that is
    /// alone in its failure domain stays, until a replacement keeps that domain.
    fn remove_surplus_members(&mut self, layout: &mut Layout<'_>) {
        while self.record.id == GroupId::CONTROLLER && self.target.len() > self.replica_count.max(REPLICA_COUNT) {
            let get_rank = |&node: &NodeIndex| {
                let others = Vec::from_iter(self.target.iter().copied().filter(|&member| member != node));
                let slot = &layout.nodes[node];
                (layout.compute_cost(node, &others).conflicts, slot.is_leaving, !slot.is_up, node != self.leader)
            };
            let node = self.target.iter().copied().max_by_key(get_rank).expect("the target has several members");
            self.remove_member(layout, node);
        }
    }

    fn repair_members(&mut self, layout: &mut Layout<'_>) {
        let replica_count = self.replica_count;
        self.remove_surplus_members(layout);
        // A replacement within a short or colocated target would make the leader drop a voter that spreads the group.
        while self.target.len() < replica_count && self.replace_member(layout, None, |_, _| true) {}
        for node in self.target.clone() {
            if self.is_arriving_colocated(layout, node) {
                self.replace_member(layout, Some(node), |new, old| {
                    !new.lacks_space && old.is_some_and(|old| new.conflicts < old.conflicts)
                });
            }
        }
        // A member that no available node can be is not waited for, because no replacement competes with it.
        let can_add_member = |layout: &Layout<'_>| {
            let constraints = layout.failure_domains.list_constraints(&layout.get_ids(&self.target), None);
            constraints.iter().all(|constraint| constraint.is_satisfiable)
        };
        let is_incomplete = (self.target.len() < replica_count && can_add_member(layout))
            || self.target.iter().any(|&node| self.is_arriving_colocated(layout, node));
        let has_room =
            |new: &Cost, old: Option<&Cost>| !new.lacks_space && old.is_some_and(|old| new.conflicts <= old.conflicts);
        for node in self.target.clone() {
            let slot = &layout.nodes[node];
            let is_member = self.record.members.contains(&slot.id);
            if is_incomplete && is_member && (slot.is_up || slot.is_draining) {
                continue;
            }
            if slot.is_removed && self.target.len() > replica_count {
                self.remove_member(layout, node);
            } else if slot.is_leaving || self.is_repair_due(layout, node) {
                self.replace_member(layout, Some(node), |_, _| true);
            } else if self.is_out_of_space(layout, node) {
                if self.replace_member(layout, Some(node), has_room) {
                    layout.nodes[node].disk.free_bytes += self.size_bytes;
                }
            } else if self.is_too_slow(layout, node) {
                self.replace_member(layout, Some(node), |new, old| !new.is_degraded && has_room(new, old));
            }
        }

        // The present leader is preferred where the preferred one leaves, and always in the controller group. A node
        // that is only down stays preferred: the leaves were balanced for it, and even counts would not restore that.
        let first = self.target[0];
        let is_preferred_leader_kept = self.record.target_members.first() == Some(&layout.nodes[first].id);
        if self.record.id == GroupId::CONTROLLER || layout.nodes[first].is_leaving || !is_preferred_leader_kept {
            self.target.sort_by_key(|&member| (!layout.nodes[member].is_up, member != self.leader));
        }
    }

    /// Returns the part of a data group's target among which its leadership may move. While a lost replica is copied,
    /// that is the surviving members. The copy can take hours, and resumes under the next leader.
    fn get_leader_candidates(&mut self, layout: &Layout<'_>) -> Option<LeaderCandidates<'_>> {
        let is_survivor =
            |node: NodeIndex| layout.nodes[node].is_up && self.record.members.contains(&layout.nodes[node].id);
        let count = self.target.iter().take_while(|&&node| is_survivor(node)).count();
        let is_down = |&node_id: &NodeId| layout.find_index(node_id).is_none_or(|node| !layout.nodes[node].is_up);
        let is_repairing = count > 1
            && self.record.members.iter().any(is_down)
            && self.target.iter().all(|&node| layout.nodes[node].is_up);
        (self.record.id != GroupId::CONTROLLER && (self.is_settled || is_repairing))
            .then(|| LeaderCandidates { members: &mut self.target[..count], load: self.load })
    }

    /// A degraded member often lags, so the group need not be settled.
    fn get_substitution(&mut self, layout: &Layout<'_>) -> Substitution<'_> {
        let is_moving = !has_same_nodes(&self.record.members, &layout.get_ids(&self.target));
        let is_ready = |&node: &NodeIndex| !is_moving && self.is_healthy_voter(layout.nodes[node].id);
        let ready_members = self.target.iter().copied().filter(is_ready).collect();
        Substitution { target: &mut self.target, load: self.load, ready_members }
    }

    /// Evens out replica counts and peers too if `min_replica_fill` is given.
    fn improve_members(
        &mut self,
        layout: &mut Layout<'_>,
        leaderships: &mut Leaderships,
        min_replica_fill: Option<u32>,
    ) {
        let is_data_group = self.record.id != GroupId::CONTROLLER;
        let has_many_peers = self.target.iter().any(|&node| layout.nodes[node].get_peer_count() > MAX_PEER_COUNT);
        let mut members = self.target.clone();
        let get_fill = |layout: &Layout<'_>, node: NodeIndex| {
            layout.nodes[node].compute_replica_fill(layout.nodes[node].replica_count.saturating_sub(1))
        };
        members.sort_by_key(|&node| (Reverse(get_fill(layout, node)), node == self.leader));
        let load = self.load;
        for node in members {
            let slot = &layout.nodes[node];
            let has_conflict = layout.has_avoidable_conflict(node, &self.target);
            let is_misaligned = is_data_group && slot.shard_index != self.shard_index;
            let should_leave = is_misaligned
                || layout.should_replace_degraded_node(node, &self.target, is_data_group, self.size_bytes);
            let must_shed = slot.disk.is_nearly_full() && self.size_bytes > 0;
            // Half a replica is the hysteresis against changes of the weights.
            let is_uneven = is_data_group
                && min_replica_fill
                    .is_some_and(|min| get_fill(layout, node) > min + REPLICA_FILL / 2 || has_many_peers);
            let is_leader = is_data_group && node == self.target[0];
            let is_improvement = |new: &Cost, old: Option<&Cost>| {
                old.is_some_and(|old| {
                    let margin = REPLICA_FILL / 2 + if new.exceeds_peer_limit { 2 * REPLICA_FILL } else { 0 };
                    let is_lighter = new.replica_fill + margin < old.replica_fill;
                    let has_fewer_peers =
                        has_many_peers && new.replica_fill <= old.replica_fill && new.peer_excess < old.peer_excess;
                    let is_evener = is_uneven
                        && (is_lighter || has_fewer_peers)
                        && (!is_leader || leaderships.can_add_load(new.node, load));
                    let is_equivalent = new.conflicts == old.conflicts && (must_shed || !new.is_degraded);
                    let is_better = must_shed || should_leave || is_evener;
                    !new.lacks_space && (new.conflicts < old.conflicts || (is_equivalent && is_better))
                })
            };

            if (has_conflict || must_shed || should_leave || is_uneven)
                && self.replace_member(layout, Some(node), is_improvement)
            {
                if must_shed {
                    layout.nodes[node].disk.free_bytes += self.size_bytes;
                }
                if is_leader {
                    // A follower would lead the group beside its own ones until the leaders are balanced again.
                    self.target.rotate_right(1);
                    leaderships.transfer_group(node, self.target[0], load);
                }
                return;
            }
        }
    }
}

/// Returns the changes that bring the placement closer to its goal, within the limits on parallel moves.
pub fn plan_placement(map: &ClusterMap, observations: &Observations) -> Vec<PlacementMove> {
    let mut layout = Layout::new(map, observations);
    let replica_count = get_planned_replica_count(map);
    let mut unreported_leaders = Vec::new();
    let mut plans = Vec::new();
    for record in map.groups.values() {
        let target = layout.find_indexes(&record.target_members);
        let leader = record.members.first().and_then(|&node_id| layout.find_index(node_id));
        let (Some(observation), Some(leader), false) = (observations.groups.get(&record.id), leader, target.is_empty())
        else {
            unreported_leaders
                .extend(target.first().filter(|_| record.id != GroupId::CONTROLLER).map(|&node| (node, 0.0)));
            continue;
        };
        let replica_count =
            if record.id == GroupId::CONTROLLER { get_controller_replica_count(map) } else { replica_count };
        let is_settled = observation.is_healthy
            && target.len() >= replica_count
            && has_same_nodes(&record.members, &record.target_members)
            && target.iter().all(|&node| layout.nodes[node].is_up);
        let size_bytes = observation.load.size_bytes;
        // A replica that is already leaving will free its space.
        for node in layout.find_indexes(&record.members).into_iter().filter(|node| !target.contains(node)) {
            layout.nodes[node].disk.free_bytes += size_bytes;
        }
        plans.push(GroupPlan {
            record,
            target,
            leader,
            replica_count,
            shard_index: 0,
            size_bytes,
            load: observation.load.get_load(),
            is_settled,
            full_voters: &observation.full_voters,
            lagging_voters: &observation.lagging_voters,
        });
    }
    choose_shard_indexes(&mut plans, map, &layout);

    plans.iter_mut().for_each(|plan| plan.cancel_repairs(&mut layout, &observations.absences));
    plans.iter_mut().for_each(|plan| plan.repair_members(&mut layout));
    let data_plans = plans.iter().filter(|plan| plan.record.id != GroupId::CONTROLLER);
    let leaders = data_plans.map(|plan| (plan.target[0], plan.load)).chain(unreported_leaders);
    let write_limit = f64::from(map.settings.split_limits.write_rate);
    let mut leaderships = Leaderships::new(layout.nodes.len(), leaders, write_limit);

    let missing_count = count_missing_groups(map, observations);
    let mut moves = create_groups(&mut layout, &leaderships.counts, missing_count, replica_count);
    if moves.is_empty() {
        improve_groups(&mut plans, &mut layout, &mut leaderships, None);
        // Counts are transient while many replicas move, and evening them out would only copy more.
        let copy_count: u32 = layout.nodes.iter().map(|node| node.incoming_count).sum();
        if copy_count as usize <= plans.len() / 50 && observations.has_all_reports(map) {
            let up_nodes = layout.nodes.iter().filter(|node| node.is_up);
            let min_replica_fill = up_nodes.map(|node| node.compute_replica_fill(node.replica_count)).min();
            improve_groups(&mut plans, &mut layout, &mut leaderships, min_replica_fill);
        }
        let mut candidates: Vec<_> = plans.iter_mut().filter_map(|plan| plan.get_leader_candidates(&layout)).collect();
        balance_leaders(&mut candidates, &mut leaderships);
        let data_plans = plans.iter_mut().filter(|plan| plan.record.id != GroupId::CONTROLLER);
        let successions = data_plans.map(|plan| Succession {
            is_settled: plan.is_settled && !layout.nodes[plan.target[0]].is_degraded,
            target: &mut plan.target,
            load: plan.load,
        });
        spread_successors(successions.collect(), layout.nodes.len(), write_limit);
        if layout.nodes.iter().any(|node| node.is_degraded) {
            let data_plans = plans.iter_mut().filter(|plan| plan.record.id != GroupId::CONTROLLER);
            let mut substitutions: Vec<_> = data_plans.map(|plan| plan.get_substitution(&layout)).collect();
            balance_substitutes(&mut substitutions, &layout.nodes, write_limit);
        }
    }

    for plan in plans {
        let target_members = layout.get_ids(&plan.target);
        if target_members != plan.record.target_members {
            moves.push(PlacementMove::SetTarget { group_id: plan.record.id, target_members });
        }
    }
    moves
}

/// Groups that do not report count too, so that an election changes no other group's index.
fn choose_shard_indexes(plans: &mut [GroupPlan<'_>], map: &ClusterMap, layout: &Layout<'_>) {
    let data_groups = map.groups.values().filter(|group| group.id != GroupId::CONTROLLER);
    let list_indexes = |group: &GroupRecord| {
        layout.find_indexes(&group.target_members).into_iter().map(|node| layout.nodes[node].shard_index).collect()
    };
    let member_indexes: Vec<_> = data_groups.clone().map(list_indexes).collect();
    for (group, shard_index) in data_groups.zip(assign_shard_indexes(&member_indexes, layout.get_shard_count())) {
        if let Ok(position) = plans.binary_search_by_key(&group.id, |plan| plan.record.id) {
            plans[position].shard_index = shard_index;
        }
    }
}

fn improve_groups(
    plans: &mut [GroupPlan<'_>],
    layout: &mut Layout<'_>,
    leaderships: &mut Leaderships,
    min_replica_fill: Option<u32>,
) {
    for plan in plans.iter_mut().filter(|plan| plan.is_settled) {
        plan.improve_members(layout, leaderships, min_replica_fill);
    }
}

fn count_missing_groups(map: &ClusterMap, observations: &Observations) -> usize {
    let up_nodes = map.nodes.values().filter(|node| node.can_receive_replicas());
    let first_shards = map.nodes.values().filter(|node| node.shard_index == 0 && !node.is_gateway_only);
    let process_count = first_shards.filter(|node| node.state != NodeState::Removed).count();
    let max_leader_count = if process_count <= SMALL_CLUSTER_PROCESS_COUNT { 4 } else { 1 };
    let groups_per_thread = map.settings.groups_per_thread.max(1);
    let count_for_threads: u64 = up_nodes
        .map(|node| u64::from(node.thread_count.max(1).saturating_mul(groups_per_thread).min(max_leader_count)))
        .sum();
    let total_bytes: u64 = observations.groups.values().map(|group| group.load.size_bytes).sum();
    let count_for_bytes = total_bytes.div_ceil(map.settings.group_size_bytes.max(1));
    let data_group_count = map.groups.keys().filter(|&&group_id| group_id != GroupId::CONTROLLER).count();
    (count_for_threads.max(count_for_bytes) as usize).saturating_sub(data_group_count).min(4 * map.nodes.len())
}

fn create_groups(
    layout: &mut Layout<'_>,
    leader_counts: &[u32],
    group_count: usize,
    replica_count: usize,
) -> Vec<PlacementMove> {
    let up_nodes = layout.nodes.iter().enumerate().filter(|(_, slot)| slot.is_up);
    let mut leaders: BinaryHeap<_> =
        up_nodes.map(|(node, slot)| Reverse((slot.disk.is_nearly_full(), leader_counts[node], node))).collect();
    if !layout.failure_domains.can_place_group(replica_count) {
        return Vec::new();
    }
    // All leaders are counted first, so that followers fill what they leave uneven.
    let mut targets = Vec::new();
    while targets.len() < group_count
        && let Some(Reverse((is_nearly_full, leader_count, node))) = leaders.pop()
    {
        leaders.push(Reverse((is_nearly_full, leader_count + 1, node)));
        layout.set_membership(node, &[], true);
        targets.push(vec![node]);
    }
    for target in &mut targets {
        while target.len() < replica_count
            && let Some(cost) = choose_follower(layout, target)
        {
            layout.set_membership(cost.node, target, true);
            target.push(cost.node);
        }
    }
    targets.iter().map(|target| PlacementMove::CreateGroup { target_members: layout.get_ids(target) }).collect()
}

/// Returns the next member of a new group. It has the leader's shard index, unless another one shares fewer failure domains.
fn choose_follower(layout: &Layout<'_>, target: &[NodeIndex]) -> Option<Cost> {
    let (first_index, shard_count) = (layout.nodes[target[0]].shard_index, layout.get_shard_count());
    let shard_indexes = (0..shard_count).map(|offset| (first_index + offset) % shard_count);
    shard_indexes.filter_map(|index| layout.choose_node(target, index, 0, |_| true)).min_by_key(|cost| cost.conflicts)
}
