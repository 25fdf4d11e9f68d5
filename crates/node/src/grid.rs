//! Arranges the nodes in a square grid, so that the frames for many peers can share a few connections.
//!
//! A frame goes along its sender's row to its receiver's column, and then along that column. Each node computes the
//! grid from its own map, and needs no agreement with the others: any node forwards to any other.

use coppicedb_protocol::{ClusterMap, MonotonicTime, NodeId, NodeRecord, NodeState};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The map changes with every leadership, and the grid rarely does.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Grid {
    /// The relay for each node outside this node's row and column.
    relays: FxHashMap<NodeId, NodeId>,
    width: usize,
    map_version: u64,
    next_refresh_at: MonotonicTime,
}

impl Grid {
    /// Rows follow zones and machines, so a frame leaves its zone at most once unless its row spans two.
    pub fn apply_map(&mut self, map: &ClusterMap, local_id: NodeId, now: MonotonicTime) {
        if map.version == self.map_version || now < self.next_refresh_at {
            return;
        }
        (self.map_version, self.next_refresh_at) = (map.version, now + REFRESH_INTERVAL);
        let mut nodes: Vec<_> = map.nodes.values().filter(|node| node.state == NodeState::Up).collect();
        nodes.sort_unstable_by_key(|node| (&node.zone, &node.machine, node.id));
        self.width = nodes.len().saturating_sub(1).isqrt() + 1;
        self.relays.clear();
        let is_local_row = |row: &&[&NodeRecord]| row.iter().any(|node| node.id == local_id);
        let Some(local_row) = nodes.chunks(self.width).find(is_local_row) else { return };
        for row in nodes.chunks(self.width).filter(|row| !is_local_row(row)) {
            let pairs = row.iter().zip(local_row).map(|(node, relay)| (node.id, relay.id));
            self.relays.extend(pairs.filter(|&(_, relay)| relay != local_id));
        }
    }

    pub fn get_width(&self) -> usize {
        self.width
    }

    pub fn get_relay(&self, node_id: NodeId) -> Option<NodeId> {
        self.relays.get(&node_id).copied()
    }
}
