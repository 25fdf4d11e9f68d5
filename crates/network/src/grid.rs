//! Arranges the nodes in a square grid, so that the frames for many peers can share a few connections.
//!
//! Two nodes in different rows and columns have two common neighbours, the other corners of their rectangle. Both
//! prefer the same one, so a reply returns on the connections of its request. Each node computes the grid from its own
//! map, and needs no agreement with the others: any node forwards to any other.

use coppicedb_protocol::{ClusterMap, MonotonicTime, NodeId, NodeState};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The map changes with every leadership, and the grid rarely does.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Grid {
    /// The corners that are up and not degraded, for each node outside this node's row and column. The preferred one is
    /// first.
    relays: FxHashMap<NodeId, [Option<NodeId>; 2]>,
    /// The position of each node, in row-major order.
    indexes: FxHashMap<NodeId, usize>,
    width: usize,
    map_version: u64,
    next_refresh_at: MonotonicTime,
}

impl Grid {
    /// Rows follow zones and machines, so one of a frame's two hops usually stays in a zone. A node that is down keeps
    /// its position, since a shift would give every node new neighbours.
    pub fn apply_map(&mut self, map: &ClusterMap, local_id: NodeId, now: MonotonicTime) {
        if map.version == self.map_version || now < self.next_refresh_at {
            return;
        }
        self.map_version = map.version;
        self.next_refresh_at = now + REFRESH_INTERVAL;
        let mut nodes: Vec<_> = map.nodes.values().filter(|node| node.can_relay()).collect();
        nodes.sort_unstable_by_key(|node| (&node.zone, &node.machine, node.id));
        let width = nodes.len().saturating_sub(1).isqrt() + 1;
        self.width = width;
        self.indexes = nodes.iter().enumerate().map(|(index, node)| (node.id, index)).collect();
        self.relays.clear();
        let Some(local_index) = nodes.iter().position(|node| node.id == local_id) else { return };
        let find_corner = |row_index: usize, column_index: usize| {
            let node = nodes.get(row_index - row_index % width + column_index % width)?;
            (node.state == NodeState::Up && node.degradation.is_none()).then_some(node.id)
        };
        for (index, node) in nodes.iter().enumerate() {
            let is_local = node.process_id == nodes[local_index].process_id;
            if !is_local && index / width != local_index / width && index % width != local_index % width {
                let mut relays = [find_corner(local_index, index), find_corner(index, local_index)];
                relays.rotate_left(usize::from((index < local_index) == ((index + local_index) % 2 == 0)));
                self.relays.insert(node.id, relays);
            }
        }
    }

    pub fn get_width(&self) -> usize {
        self.width
    }

    /// Returns whether two nodes share a row or a column.
    pub fn are_neighbours(&self, left: NodeId, right: NodeId) -> bool {
        let indexes = self.indexes.get(&left).zip(self.indexes.get(&right));
        indexes.is_some_and(|(a, b)| a / self.width == b / self.width || a % self.width == b % self.width)
    }

    pub fn list_relays(&self, node_id: NodeId) -> impl Iterator<Item = NodeId> {
        self.relays.get(&node_id).into_iter().flatten().flatten().copied()
    }
}

/// Returns the neighbours of `peer_id` that `local_id` may dial to reach it, since an idle node is connected to few.
/// Any neighbour will do for the few nodes that share a group with the peer. All others use only their own neighbours.
pub(crate) fn list_grid_candidates(
    map: &ClusterMap,
    grid: &Grid,
    local_id: NodeId,
    peer_id: NodeId,
) -> impl Iterator<Item = NodeId> {
    let shares_group = map.groups.values().any(|group| {
        [local_id, peer_id].iter().all(|id| group.members.contains(id) || group.target_members.contains(id))
    });
    let neighbours = map.nodes.keys().copied().filter(move |&id| grid.are_neighbours(id, peer_id));
    neighbours.filter(move |&id| shares_group || grid.are_neighbours(id, local_id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::NodeRecord;

    #[test]
    fn test_two_nodes_prefer_the_same_common_neighbour() {
        let nodes = (0..47).map(NodeId).map(|id| (id, NodeRecord::from_id(id))).collect();
        let map = ClusterMap { version: 1, nodes, ..ClusterMap::default() };
        let mut grids: Vec<Grid> = map.nodes.keys().map(|_| Grid::default()).collect();
        grids.iter_mut().zip(map.nodes.keys()).for_each(|(grid, &id)| grid.apply_map(&map, id, MonotonicTime(0)));
        let get_relay = |from: NodeId, to: NodeId| grids[from.0 as usize].list_relays(to).next();
        for &from in map.nodes.keys() {
            let (neighbours, others): (Vec<_>, Vec<_>) =
                map.nodes.keys().partition(|&&to| get_relay(from, to).is_none());
            assert!(neighbours.len() <= 13, "from={from}, neighbours={neighbours:?}");
            for to in others {
                let relay = get_relay(from, to).unwrap();
                assert_eq!(
                    [get_relay(to, from), get_relay(from, relay), get_relay(relay, to)],
                    [Some(relay), None, None]
                );
            }
        }
    }
}
