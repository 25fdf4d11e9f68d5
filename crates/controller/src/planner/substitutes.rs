//! Chooses the follower that leads a group while its preferred leader is degraded.
//!
//! Successors are ordered for the failure of one node. With several degraded nodes, that order can give one shard three
//! groups, and such a shard limits the whole cluster.
//!
//! Invariant: each change lowers the sum of the squared loads of the nodes and the processes, so none is undone.

use super::layout::{NodeIndex, NodeSlot};
use rustc_hash::FxHashMap;

/// A change must lower the load by this fraction of the group's load, and by this fraction of its leader's. Noise then
/// changes no order.
const MIN_GROUP_GAIN_FRACTION: f64 = 0.4;
const MIN_LEADER_GAIN_FRACTION: f64 = 0.15;

/// A data group, whose leader is the first of its `target` that is up and not degraded.
pub(super) struct Substitution<'a> {
    pub target: &'a mut Vec<NodeIndex>,
    pub load: f64,
    /// The members that can take over at once. Empty if the order must stay.
    pub ready_members: Vec<NodeIndex>,
}

/// The load that each node leads, and each process with its number of shards.
struct LedLoads<'a> {
    nodes: &'a [NodeSlot],
    node_loads: Vec<f64>,
    processes: FxHashMap<usize, (f64, f64)>,
}

impl LedLoads<'_> {
    fn add_load(&mut self, node: NodeIndex, load: f64) {
        self.node_loads[node] += load;
        self.processes.entry(self.nodes[node].get_process()).or_default().0 += load;
    }

    /// Returns the mean of the load of `node` and that of its process's average shard, if it also led `added_load`. The
    /// shards of a process share its link.
    fn compute_cost(&self, node: NodeIndex, added_load: f64) -> f64 {
        let (process_load, shard_count) = self.processes[&self.nodes[node].get_process()];
        (self.node_loads[node] + added_load + (process_load + added_load) / shard_count) / 2.0
    }
}

/// Reorders the followers of the groups whose preferred leader is degraded. Any node may lead `light_load`.
pub(super) fn balance_substitutes(groups: &mut [Substitution<'_>], nodes: &[NodeSlot], light_load: f64) {
    let is_fit = |node: NodeIndex| nodes[node].is_up && !nodes[node].is_degraded;
    let find_leader = |target: &[NodeIndex]| target.iter().position(|&node| is_fit(node));
    let mut loads = LedLoads { nodes, node_loads: vec![0.0; nodes.len()], processes: FxHashMap::default() };
    for slot in nodes.iter().filter(|slot| slot.is_up) {
        loads.processes.entry(slot.get_process()).or_default().1 += 1.0;
    }
    for group in groups.iter() {
        find_leader(group.target).into_iter().for_each(|position| loads.add_load(group.target[position], group.load));
    }
    for group in groups.iter_mut().filter(|group| nodes[group.target[0]].is_degraded) {
        let Some(position) = find_leader(group.target) else { continue };
        let leader = group.target[position];
        let candidates = (position + 1..group.target.len())
            .filter(|&index| is_fit(group.target[index]) && group.ready_members.contains(&group.target[index]))
            .map(|index| (index, loads.compute_cost(group.target[index], group.load)));
        let Some((best_position, best_cost)) = candidates.min_by(|left, right| left.1.total_cmp(&right.1)) else {
            continue;
        };
        let cost = loads.compute_cost(leader, 0.0);
        let min_gain = (MIN_GROUP_GAIN_FRACTION * group.load).max(MIN_LEADER_GAIN_FRACTION * cost);
        if loads.node_loads[leader] > light_load && cost - best_cost > min_gain {
            loads.add_load(leader, -group.load);
            loads.add_load(group.target[best_position], group.load);
            group.target.swap(position, best_position);
        }
    }
}
