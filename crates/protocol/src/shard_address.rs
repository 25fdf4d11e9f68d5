//! The addresses of the shards of a process: `HOST:PORT` for shard 0, and `HOST:PORT/N` for shard N.

use crate::{ClusterMap, NodeId, NodeRecord, PeerAddress};

/// Returns the address of the shard `shard_index` of the process that listens at `process_address`.
pub fn format_shard_address(process_address: &str, shard_index: u8) -> PeerAddress {
    if shard_index == 0 { process_address.into() } else { format!("{process_address}/{shard_index}").into() }
}

/// Returns the process address and the shard index of `address`.
pub fn parse_shard_address(address: &str) -> (&str, u8) {
    let parts = address.rsplit_once('/').and_then(|(process, index)| Some((process, index.parse().ok()?)));
    parts.unwrap_or((address, 0))
}

/// Returns whether two addresses name shards of one process.
pub fn is_same_process(left: &str, right: &str) -> bool {
    parse_shard_address(left).0 == parse_shard_address(right).0
}

impl NodeRecord {
    /// Returns the address of the node's process. Unlike `process_id`, it stays when shard 0 is replaced.
    pub fn get_process_address(&self) -> &str {
        parse_shard_address(&self.peer_address).0
    }
}

impl ClusterMap {
    /// Returns the id of the process of the shard `node_id`, or `node_id` if the map lacks it.
    pub fn get_process_id(&self, node_id: NodeId) -> NodeId {
        self.nodes.get(&node_id).map_or(node_id, |node| node.process_id)
    }

    /// Returns the number of nodes that users see. It takes time in proportion to the number of shards.
    pub fn count_processes(&self) -> usize {
        self.nodes.values().filter(|node| node.shard_index == 0).count()
    }
}
