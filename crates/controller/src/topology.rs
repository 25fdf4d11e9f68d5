//! Facts that the controller, the planner and the agents all derive from the map.

use coppicedb_protocol::{ClusterMap, GroupRecord, NodeId, NodeState};
use rustc_hash::FxHashMap;
use std::{collections::BTreeSet, time::Duration};

/// The report interval on a small cluster, and of a node whose load is being moved.
pub(crate) const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the interval of routine reports. It keeps their total at 200 a second or below, at any cluster size.
pub(crate) fn get_report_interval(map: &ClusterMap) -> Duration {
    MIN_REPORT_INTERVAL.max(Duration::from_millis(5 * map.nodes.len() as u64))
}

/// Returns the interval at which `node_count` nodes send 300 reports a second in all, besides the routine ones.
pub(crate) fn get_extra_report_interval(node_count: usize) -> Duration {
    Duration::from_secs(node_count as u64) / 300
}

/// Returns the silence after which a node is down.
pub(crate) fn get_down_timeout(map: &ClusterMap) -> Duration {
    3 * get_report_interval(map) + Duration::from_secs(2)
}

/// Returns the least time between two versions of the map, and between two reports of a node.
pub(crate) fn get_batch_interval(map: &ClusterMap) -> Duration {
    Duration::from_millis(5).max(Duration::from_micros(300 * map.nodes.len() as u64))
}

/// Returns the nodes that are down and whose address, or that of their process, belongs to another that is up and can take
/// their role. Their disks were probably emptied, but they may also return at another address, so this only makes
/// their repair start early.
pub(crate) fn find_superseded_nodes(map: &ClusterMap) -> BTreeSet<NodeId> {
    let filter_nodes = |state| map.nodes.values().filter(move |node| node.state == state);
    if filter_nodes(NodeState::Down).next().is_none() {
        return BTreeSet::new();
    }
    let up_nodes: FxHashMap<_, _> = filter_nodes(NodeState::Up).map(|node| (&*node.peer_address, node)).collect();
    let superseded = filter_nodes(NodeState::Down).filter(|node| {
        let other_process = || up_nodes.get(node.get_process_address()).filter(|first| first.id != node.process_id);
        up_nodes
            .get(&*node.peer_address)
            .or_else(other_process)
            .is_some_and(|successor| node.is_gateway_only || !successor.is_gateway_only)
    });
    superseded.map(|node| node.id).collect()
}

/// Returns whether two lists without duplicates hold the same nodes.
pub(crate) fn has_same_nodes(left: &[NodeId], right: &[NodeId]) -> bool {
    left.len() == right.len() && left.iter().all(|node_id| right.contains(node_id))
}

/// Returns the present and the target members of a group. A node can occur twice.
pub(crate) fn list_named_nodes(group: &GroupRecord) -> impl Iterator<Item = NodeId> + '_ {
    group.members.iter().chain(&group.target_members).copied()
}
