//! Tracks which down nodes are expected to return, and which moves replace a member only because it was down or draining.
//!
//! None of this is replicated. A new controller derives it again from the map, and restarts the timeouts.

use super::NodeObservation;
use crate::topology::get_down_timeout;
use coppicedb_protocol::{ClusterMap, GroupId, MonotonicTime, NodeId, NodeRecord, NodeState};
use rustc_hash::{FxHashMap, FxHashSet};
use std::time::Duration;

/// A zone has an outage if more than one in this many of its machines are down.
const MACHINES_PER_DOWN_MACHINE: usize = 10;
/// The failure of one machine is no outage of its zone, however small that is.
const MIN_DOWN_MACHINE_COUNT: usize = 2;

/// What the planner knows about the nodes that are down, or were down during a move that is still in progress.
#[derive(Clone, Debug, Default)]
pub struct Absences {
    /// The down nodes whose clean-stop timeout or zone-outage timeout has not expired.
    expected_nodes: FxHashSet<NodeId>,
    /// The nodes of outages that have lasted for the replacement timeout. Each stays in this set until it returns, so the
    /// last nodes of a returning zone are not replaced.
    zone_outage_nodes: FxHashSet<NodeId>,
    /// For each down shard of a process that has a running one, the time since which that is so.
    missing_shards: FxHashMap<NodeId, MonotonicTime>,
    /// Those of them that can still be starting, since the shards of a process report one after the other.
    starting_shards: FxHashSet<NodeId>,
    /// The voters that have been down or draining while their group's target lacked them.
    replaced_members: FxHashSet<(GroupId, NodeId)>,
}

fn is_down(map: &ClusterMap, node_id: NodeId) -> bool {
    map.nodes.get(&node_id).is_some_and(|node| node.state == NodeState::Down)
}

/// Returns the down nodes of the zones that have an outage of nodes for which `is_counted` holds. A down node without a
/// replica does not count, because its repair is complete.
pub(crate) fn list_zone_outage_nodes(map: &ClusterMap, is_counted: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    if map.nodes.values().filter(|node| node.state == NodeState::Down).count() < MIN_DOWN_MACHINE_COUNT {
        return Vec::new();
    }
    let member_ids: FxHashSet<_> = map.groups.values().flat_map(|group| &group.members).collect();
    let mut zones: FxHashMap<&str, Vec<&NodeRecord>> = FxHashMap::default();
    for node in map.nodes.values().filter(|node| node.can_receive_replicas() || member_ids.contains(&node.id)) {
        zones.entry(&node.zone).or_default().push(node);
    }
    if zones.len() == 1 {
        return Vec::new();
    }
    let count_machines = |nodes: &[&NodeRecord]| nodes.iter().map(|node| &node.machine).collect::<FxHashSet<_>>().len();
    let mut node_ids = Vec::new();
    for mut nodes in zones.into_values() {
        let machine_count = count_machines(&nodes);
        nodes.retain(|node| node.state == NodeState::Down);
        let down_count = count_machines(&Vec::from_iter(nodes.iter().copied().filter(|node| is_counted(node.id))));
        if down_count >= MIN_DOWN_MACHINE_COUNT && down_count * MACHINES_PER_DOWN_MACHINE > machine_count {
            node_ids.extend(nodes.iter().map(|node| node.id));
        }
    }
    node_ids
}

impl Absences {
    /// Decides which nodes are expected to return. It runs before each plan.
    pub fn update_nodes(&mut self, now: MonotonicTime, map: &ClusterMap, nodes: &FxHashMap<NodeId, NodeObservation>) {
        self.zone_outage_nodes.retain(|&node_id| is_down(map, node_id));
        // A second machine that is down for a moment must not delay the repair of the first for the zone's timeout.
        let is_lost = |node_id| nodes.get(&node_id).is_some_and(|node| node.is_lost);
        self.zone_outage_nodes.extend(list_zone_outage_nodes(map, is_lost));
        let mut outage_nodes = self.zone_outage_nodes.clone();
        outage_nodes.extend(list_zone_outage_nodes(map, |_| true));
        let is_expected = |node: &&NodeRecord| {
            let silence = nodes.get(&node.id).map_or(Duration::ZERO, |node| now - node.reported_at);
            (map.stopped_processes.contains_key(&node.process_id) && silence < map.absence_timeouts.clean_stop)
                || (outage_nodes.contains(&node.id) && silence < map.absence_timeouts.zone_outage)
        };
        let down_nodes = map.nodes.values().filter(|node| node.state == NodeState::Down);
        self.expected_nodes = down_nodes.filter(is_expected).map(|node| node.id).collect();
        self.update_starting_shards(now, map);
    }

    fn update_starting_shards(&mut self, now: MonotonicTime, map: &ClusterMap) {
        let filter_nodes = |state| map.nodes.values().filter(move |node| node.state == state);
        let running_ids: FxHashSet<_> = filter_nodes(NodeState::Up).map(|node| node.process_id).collect();
        let shards = filter_nodes(NodeState::Down).filter(|node| running_ids.contains(&node.process_id));
        self.missing_shards =
            shards.map(|node| (node.id, *self.missing_shards.get(&node.id).unwrap_or(&now))).collect();
        let timeout = get_down_timeout(map);
        let starting_shards = self.missing_shards.iter().filter(|(_, since)| now - **since < timeout);
        self.starting_shards = starting_shards.map(|(&node_id, _)| node_id).collect();
    }

    pub(super) fn is_starting(&self, node_id: NodeId) -> bool {
        self.starting_shards.contains(&node_id)
    }

    /// Records the moves that replace a down or draining member, and forgets those that have ended. It runs after each plan.
    pub fn update_moves(&mut self, map: &ClusterMap) {
        let previous_members = std::mem::take(&mut self.replaced_members);
        for group in map.groups.values() {
            for &node_id in group.members.iter().filter(|node_id| !group.target_members.contains(node_id)) {
                let is_draining = map.nodes.get(&node_id).is_some_and(|node| node.state == NodeState::Draining);
                if is_down(map, node_id) || is_draining || previous_members.contains(&(group.id, node_id)) {
                    self.replaced_members.insert((group.id, node_id));
                }
            }
        }
    }

    pub(super) fn is_expected(&self, node_id: NodeId) -> bool {
        self.expected_nodes.contains(&node_id)
    }

    pub(super) fn was_replaced_while_unavailable(&self, group_id: GroupId, node_id: NodeId) -> bool {
        self.replaced_members.contains(&(group_id, node_id))
    }
}
