//! The loads of all nodes and groups in one planning round, and the effect of a move on them.

use crate::planner::Observations;
use crate::planner::capacity::CapacityWeights;
use coppicedb_protocol::{ClusterMap, GroupCommand, GroupId, GroupLoad, GroupRecord, NodeId, NodeRecord, SplitLimits};
use rustc_hash::FxHashSet;
use std::time::Duration;

/// The weight of a write on a follower, where it is 1 on the leader. It is half of the CPU cost, or a node that follows
/// little would be left to lead twice the mean. See `journal/decisions/240-thresholds-of-the-balancer.md`.
const FOLLOWER_WRITE_COST: f64 = 0.2;
/// A node is hot above the mean by this fraction of the mean led load, and by more than the noise of a measured rate.
const HOT_FRACTION: f64 = 0.06;
/// The noise of a rate, as a multiple of its standard deviation. With independent arrivals, that is its square root.
pub(super) const NOISE_FACTOR: f64 = 3.0;
/// A load below this fraction of a leaf's write limit is light. It also bounds the noise.
const LIGHT_LOAD_FRACTION: f64 = 0.4;
/// A move is urgent above the mean by this fraction of the mean led load. Any other copies slowly.
pub(super) const URGENT_FRACTION: f64 = 0.25;
/// At most about this many overloaded nodes report at the shortest interval by themselves.
const MAX_FREQUENT_REPORTER_COUNT: usize = 100;

pub(super) struct Group<'a> {
    pub id: GroupId,
    /// Indexes of nodes, with the leader first.
    pub members: Vec<usize>,
    pub summary: &'a GroupLoad,
    /// `summary`'s remaining load after the planned moves.
    pub load: f64,
    pub can_receive: bool,
}

#[derive(Default)]
pub(super) struct Node {
    pub id: NodeId,
    /// It includes `capacity_offset`.
    pub load: f64,
    /// The mean load minus the node's share by weight. Equal sums of the two are loads in proportion to the weights.
    pub capacity_offset: f64,
    /// `load` without that offset and the cost of following.
    pub led_load: f64,
    /// The cost of leading and following leaves that are migrating away, which `load` omits.
    pub outgoing_load: f64,
    pub led_groups: Vec<usize>,
    pub is_migrating: bool,
    pub is_available: bool,
}

/// The state of one planning round.
pub(super) struct Round<'a> {
    pub nodes: Vec<Node>,
    pub groups: Vec<Group<'a>>,
    pub mean_load: f64,
    /// The mean without the cost on followers.
    pub mean_led_load: f64,
    pub limits: SplitLimits,
    pub light_load: f64,
    /// A smaller excess can be noise.
    pub min_excess: f64,
    pub hot_load: f64,
    /// A node that leads more is overloaded.
    pub max_led_load: f64,
    pub commands: Vec<(GroupId, GroupCommand)>,
    /// Each with the longest time for which it takes part in no further move.
    pub moved_nodes: Vec<(usize, Duration)>,
    /// The nodes that get parts of a range that all gateways of a large cluster write to.
    pub wide_destinations: Vec<NodeId>,
}

/// Returns the node that leads the group or is about to. Leaves must not move for an imbalance that a transfer ends.
fn find_planned_leader<'a>(map: &ClusterMap, record: &'a GroupRecord) -> Option<&'a NodeId> {
    let is_fit = |node_id| map.nodes.get(node_id).is_some_and(NodeRecord::is_fit_to_lead);
    // A leader that is being replaced by the preferred one leads until that has its replica.
    let is_awaiting_replacement = |node_id| {
        !record.target_members.contains(node_id)
            && record.target_members.first().is_some_and(|preferred| !record.members.contains(preferred))
    };
    let leaving_leader = record.members.first().filter(|&node_id| is_fit(node_id) && is_awaiting_replacement(node_id));
    let mut candidates = leaving_leader.into_iter().chain(&record.target_members);
    candidates.find(|node_id| record.members.contains(node_id) && is_fit(node_id)).or(record.members.first())
}

/// Returns what one unit of a group's load costs its member at `position`, where the leader is first.
fn compute_member_cost(summary: &GroupLoad, position: usize) -> f64 {
    if position == 0 {
        1.0
    } else {
        FOLLOWER_WRITE_COST * summary.write_rate / summary.get_load().max(f64::MIN_POSITIVE)
    }
}

impl<'a> Round<'a> {
    pub fn new(map: &ClusterMap, observations: &'a Observations, weights: &CapacityWeights) -> Self {
        // A group whose members are all degraded must still be able to shed its load.
        let leader_ids: FxHashSet<_> =
            map.iterate_active_data_groups().filter_map(|record| find_planned_leader(map, record)).collect();
        let up_nodes = map
            .nodes
            .values()
            .filter(|node| node.is_fit_to_lead() || (node.can_receive_replicas() && leader_ids.contains(&node.id)));
        let mut nodes: Vec<Node> =
            up_nodes.map(|node| Node { id: node.id, is_available: true, ..Node::default() }).collect();
        let mut groups = Vec::new();
        for record in map.iterate_active_data_groups() {
            let find_node = |node_id: &NodeId| nodes.binary_search_by_key(node_id, |node| node.id).ok();
            let leader = find_planned_leader(map, record).and_then(find_node);
            let Some((observation, leader)) = observations.groups.get(&record.id).zip(leader) else { continue };
            let mut members: Vec<usize> = record.members.iter().filter_map(find_node).collect();
            members.sort_by_key(|&member| member != leader);
            let can_receive = observation.is_healthy
                && map.nodes[&nodes[leader].id].is_fit_to_lead()
                && record.members.iter().all(|id| map.nodes.get(id).is_some_and(NodeRecord::can_receive_replicas))
                && record.members.iter().all(|&node_id| !observations.get_disk(node_id).is_nearly_full());
            let summary = &observation.load;
            let load = summary.get_remaining_load();
            nodes[leader].led_load += load;
            nodes[leader].is_migrating |= summary.migration_count > 0;
            nodes[leader].led_groups.push(groups.len());
            for (position, &member) in members.iter().enumerate() {
                let cost = compute_member_cost(summary, position);
                nodes[member].load += cost * load;
                nodes[member].outgoing_load += cost * summary.outgoing_load;
            }
            groups.push(Group { id: record.id, members, summary, load, can_receive });
        }
        let mean_load =
            nodes.iter().map(|node| node.load + node.outgoing_load).sum::<f64>() / nodes.len().max(1) as f64;
        let mean_led_load =
            groups.iter().map(|group| group.summary.get_load()).sum::<f64>() / nodes.len().max(1) as f64;
        let mean_weight = nodes.iter().map(|node| weights.get_weight(node.id)).sum::<f64>() / nodes.len().max(1) as f64;
        for node in &mut nodes {
            node.capacity_offset = mean_load * (1.0 - weights.get_weight(node.id) / mean_weight);
            node.load += node.capacity_offset;
        }
        let light_load = LIGHT_LOAD_FRACTION * f64::from(map.settings.split_limits.write_rate);
        let min_excess = light_load.min(NOISE_FACTOR * mean_led_load.sqrt());
        let hot_load = mean_load + min_excess.max(HOT_FRACTION * mean_led_load);
        Self {
            nodes,
            groups,
            mean_load,
            mean_led_load,
            limits: map.settings.split_limits,
            light_load,
            min_excess,
            hot_load,
            max_led_load: (1.0 + URGENT_FRACTION) * mean_led_load + light_load,
            commands: Vec::new(),
            moved_nodes: Vec::new(),
            wide_destinations: Vec::new(),
        }
    }

    pub fn compute_frequent_report_load(&self) -> f64 {
        let mut loads: Vec<f64> = self.nodes.iter().map(|node| node.led_load).collect();
        loads.retain(|&load| load > self.max_led_load);
        loads.sort_by(|left, right| right.total_cmp(left));
        loads.get(MAX_FREQUENT_REPORTER_COUNT).copied().unwrap_or(self.max_led_load)
    }

    /// Returns the load by which a node is hot. It includes at least half of the mean cost of following, or a node that
    /// follows nothing could lead 1.5 times the mean. Moves are judged by the real loads, so that none is undone.
    pub fn get_ranked_load(&self, node: usize) -> f64 {
        let Node { load, led_load, capacity_offset, .. } = self.nodes[node];
        load.max(led_load + capacity_offset + (self.mean_load - self.mean_led_load) / 2.0)
    }

    /// Returns the change of each node's load for one unit of load that moves between the groups.
    pub fn compute_changes(&self, source: usize, destination: usize) -> Vec<(usize, f64)> {
        let summary = self.groups[source].summary;
        let mut changes: Vec<(usize, f64)> = Vec::new();
        for (group, sign) in [(source, -1.0), (destination, 1.0)] {
            for (position, &node) in self.groups[group].members.iter().enumerate() {
                let change = sign * compute_member_cost(summary, position);
                match changes.iter_mut().find(|entry| entry.0 == node) {
                    Some(entry) => entry.1 += change,
                    None => changes.push((node, change)),
                }
            }
        }
        changes
    }

    pub fn record_move(&mut self, source: usize, destination: usize, load: f64, max_settling_time: Duration) {
        for (node, change) in self.compute_changes(source, destination) {
            self.nodes[node].load += change * load;
        }
        for (group, change) in [(source, -load), (destination, load)] {
            let leader = self.groups[group].members[0];
            self.groups[group].load += change;
            self.nodes[leader].led_load += change;
            self.nodes[leader].is_available = false;
            self.moved_nodes.push((leader, max_settling_time));
        }
    }
}
