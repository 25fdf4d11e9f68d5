//! Evens out the number of groups that each node leads.
//!
//! Invariant: no transfer for that purpose gives a node more load than the busiest one already leads.

use super::layout::NodeIndex;

/// Bounds one search, so that planning stays linear in the node count.
const MAX_VISITED_COUNT: usize = 64;

/// The data groups whose preferred leader each node is.
pub(super) struct Leaderships {
    pub counts: Vec<u32>,
    loads: Vec<f64>,
    max_load: f64,
}

impl Leaderships {
    /// `groups` has each group's leader and load. Any node may lead `light_load`.
    pub fn new(node_count: usize, groups: impl Iterator<Item = (NodeIndex, f64)>, light_load: f64) -> Self {
        let (mut counts, mut loads) = (vec![0; node_count], vec![0.0; node_count]);
        for (leader, load) in groups {
            counts[leader] += 1;
            loads[leader] += load;
        }
        let max_load = loads.iter().copied().fold(light_load, f64::max);
        Self { counts, loads, max_load }
    }

    pub fn can_add_load(&self, node: NodeIndex, load: f64) -> bool {
        self.loads[node] + load <= self.max_load
    }

    pub fn transfer_group(&mut self, from: NodeIndex, to: NodeIndex, load: f64) {
        self.counts[from] -= 1;
        self.loads[from] -= load;
        self.counts[to] += 1;
        self.loads[to] += load;
    }
}

/// A group whose leadership may move among `members`. The first one is its leader.
pub(super) struct LeaderCandidates<'a> {
    pub members: &'a mut [NodeIndex],
    pub load: f64,
}

/// Reorders the members of `groups` along chains of groups that each end at a node with at least two leaders fewer than
/// the chain's start. `leaderships` also covers the other groups.
pub(super) fn balance_leaders(groups: &mut [LeaderCandidates<'_>], leaderships: &mut Leaderships) {
    let mut led_groups = vec![Vec::new(); leaderships.counts.len()];
    groups.iter().enumerate().for_each(|(index, group)| led_groups[group.members[0]].push(index));
    let members = groups.iter().flat_map(|group| group.members.iter());
    let min_count = members.map(|&node| leaderships.counts[node]).min().unwrap_or(0);

    for start in 0..leaderships.counts.len() {
        while leaderships.counts[start] >= min_count + 2
            && let Some(chain) = find_chain(start, groups, &led_groups, leaderships)
        {
            for (group, node) in chain {
                let previous = groups[group].members[0];
                groups[group].members.sort_by_key(|&member| member != node);
                led_groups[previous].retain(|&other| other != group);
                led_groups[node].push(group);
                leaderships.transfer_group(previous, node, groups[group].load);
            }
        }
    }
}

/// Searches breadth first, and returns each group of the chain with its next leader.
fn find_chain(
    start: NodeIndex,
    groups: &[LeaderCandidates<'_>],
    led_groups: &[Vec<usize>],
    leaderships: &Leaderships,
) -> Option<Vec<(usize, NodeIndex)>> {
    // Each entry is a node, the group that leads to it, and the position of that group's leader.
    let mut visited = vec![(start, 0, 0)];
    let mut position = 0;
    while position < visited.len().min(MAX_VISITED_COUNT) {
        let (leader, received_group, _) = visited[position];
        for &group in &led_groups[leader] {
            let load = groups[group].load;
            if position > 0 && !leaderships.can_add_load(leader, groups[received_group].load - load) {
                continue;
            }
            for &node in &groups[group].members[1..] {
                if leaderships.counts[node] + 2 <= leaderships.counts[start] && leaderships.can_add_load(node, load) {
                    let parents = std::iter::successors(Some(position), |&position| Some(visited[position].2));
                    let links = parents.take_while(|&position| position > 0).map(|position| visited[position]);
                    // A node that is already in the chain would receive two groups.
                    if links.clone().all(|link| link.0 != node) {
                        return Some([(group, node)].into_iter().chain(links.map(|link| (link.1, link.0))).collect());
                    }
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
