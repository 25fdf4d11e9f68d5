//! Evens out the number of groups that each node leads.

use super::layout::NodeIndex;

/// Bounds one search, so that planning stays linear in the node count.
const MAX_VISITED_COUNT: usize = 64;

/// Reorders `targets`, whose first nodes are the leaders, along chains of groups that each end at a node with at least
/// two leaders fewer than the chain's start. `leader_counts` also covers the groups that are not in `targets`.
pub(super) fn balance_leaders(targets: &mut [&mut [NodeIndex]], leader_counts: &mut [u32]) {
    let mut led_groups = vec![Vec::new(); leader_counts.len()];
    targets.iter().enumerate().for_each(|(group, target)| led_groups[target[0]].push(group));
    let min_count = targets.iter().flat_map(|target| target.iter()).map(|&node| leader_counts[node]).min().unwrap_or(0);

    for start in 0..leader_counts.len() {
        while leader_counts[start] >= min_count + 2
            && let Some(chain) = find_chain(start, targets, &led_groups, leader_counts)
        {
            for (group, node) in chain {
                let previous = targets[group][0];
                targets[group].sort_by_key(|&member| member != node);
                led_groups[previous].retain(|&other| other != group);
                led_groups[node].push(group);
                leader_counts[previous] -= 1;
                leader_counts[node] += 1;
            }
        }
    }
}

/// Searches breadth first, and returns each group of the chain with its next leader.
fn find_chain(
    start: NodeIndex,
    targets: &[&mut [NodeIndex]],
    led_groups: &[Vec<usize>],
    leader_counts: &[u32],
) -> Option<Vec<(usize, NodeIndex)>> {
    // Each entry is a node, the group that leads to it, and the position of that group's leader.
    let mut visited = vec![(start, 0, 0)];
    let mut position = 0;
    while position < visited.len().min(MAX_VISITED_COUNT) {
        for &group in &led_groups[visited[position].0] {
            for &node in &targets[group][1..] {
                if leader_counts[node] + 2 <= leader_counts[start] {
                    let mut chain = vec![(group, node)];
                    while position > 0 {
                        let (node, group, parent) = visited[position];
                        chain.push((group, node));
                        position = parent;
                    }
                    return Some(chain);
                }
                if visited.len() < MAX_VISITED_COUNT && visited.iter().all(|entry| entry.0 != node) {
                    visited.push((node, group, position));
                }
            }
        }
        position += 1;
    }
    None
}
