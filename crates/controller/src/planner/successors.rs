//! Orders the followers of each group, so that the groups of a node that stops or is degraded spread over its least
//! loaded peers. The replicas follow that order without the controller.

use super::layout::NodeIndex;
use rustc_hash::FxHashMap;

/// A new order must lower the highest load after a failover by this fraction of the failed node's load, and by this
/// fraction of the weight of an idle group. Noise then changes no order.
const MIN_GAIN_FRACTION: f64 = 0.15;
const MIN_IDLE_GAIN_FRACTION: f64 = 0.8;

/// A group whose first target member is its leader, and whose second one is its successor.
pub(super) struct Succession<'a> {
    pub target: &'a mut Vec<NodeIndex>,
    pub load: f64,
    /// The order of an unsettled group stays as it is.
    pub is_settled: bool,
}

/// Each group weighs `idle_weight` more than its load, so that idle groups spread too.
pub(super) fn spread_successors(groups: Vec<Succession<'_>>, node_count: usize, idle_weight: f64) {
    let mut node_loads = vec![0.0; node_count];
    let mut led_groups: Vec<Vec<_>> = std::iter::repeat_with(Vec::new).take(node_count).collect();
    for mut group in groups {
        group.load += idle_weight;
        node_loads[group.target[0]] += group.load;
        led_groups[group.target[0]].push(group);
    }
    for (leader, mut groups) in led_groups.into_iter().enumerate() {
        if !groups.iter().all(|group| group.is_settled && group.target.len() > 2) {
            continue;
        }
        groups.sort_by(|left, right| right.load.total_cmp(&left.load));
        let (_, current_peak) = simulate_failover(&groups, &node_loads, 1);
        let (positions, best_peak) = simulate_failover(&groups, &node_loads, usize::MAX);
        if current_peak - best_peak > (MIN_GAIN_FRACTION * node_loads[leader]).max(MIN_IDLE_GAIN_FRACTION * idle_weight)
        {
            for (group, position) in groups.iter_mut().zip(positions) {
                group.target.swap(1, position);
            }
        }
    }
}

/// Gives each group to the least loaded of its first `follower_count` followers. Returns their positions in the
/// targets, and the highest load of any of them.
fn simulate_failover(groups: &[Succession<'_>], node_loads: &[f64], follower_count: usize) -> (Vec<usize>, f64) {
    let mut changed_loads = FxHashMap::default();
    let mut positions = Vec::new();
    for group in groups {
        let followers = group.target.iter().enumerate().skip(1).take(follower_count);
        let loads =
            followers.map(|(position, node)| (position, changed_loads.get(node).copied().unwrap_or(node_loads[*node])));
        let (position, load) =
            loads.min_by(|left, right| left.1.total_cmp(&right.1)).expect("the group has a follower");
        changed_loads.insert(group.target[position], load + group.load);
        positions.push(position);
    }
    (positions, changed_loads.into_values().fold(0.0, f64::max))
}
