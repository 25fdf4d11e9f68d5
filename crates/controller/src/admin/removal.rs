//! What the removal of a node means for its groups, from what the nodes say now.

use crate::messages::NodeDescription;
use coppicedb_protocol::{ClusterMap, GroupId, GroupRecord, NodeId, PeerAddress};
use std::collections::BTreeMap;

fn has_replica(description: &NodeDescription, group_id: GroupId) -> bool {
    description.replicas.iter().any(|replica| replica.group_id == group_id)
}

/// Returns whether any replica waits for `node_id`.
pub(crate) fn is_awaited(descriptions: &BTreeMap<NodeId, NodeDescription>, node_id: NodeId) -> bool {
    let mut replicas = descriptions.values().flat_map(|description| &description.replicas);
    replicas.any(|replica| replica.awaited_nodes.contains(&node_id))
}

/// Returns whether a rejoin waits for a replica that `node_id` has lost, although that node answers. Its disk is then
/// older than the replica, and only its removal ends the wait.
pub(crate) fn is_awaited_without_replica(descriptions: &BTreeMap<NodeId, NodeDescription>, node_id: NodeId) -> bool {
    let mut replicas = descriptions.values().flat_map(|description| &description.replicas);
    descriptions.get(&node_id).is_some_and(|description| {
        replicas.any(|replica| replica.awaited_nodes.contains(&node_id) && !has_replica(description, replica.group_id))
    })
}

/// Counts the groups that have a member among `removed_ids` or the nodes removed earlier, and whose other members that
/// have answered with a replica are no majority.
pub(crate) fn count_dependent_groups(
    map: &ClusterMap,
    descriptions: &BTreeMap<NodeId, NodeDescription>,
    removed_ids: &[NodeId],
) -> usize {
    let is_removed = |node_id: &NodeId| removed_ids.contains(node_id) || map.is_node_removed(*node_id);
    let is_dependent = |group: &&GroupRecord| {
        let others = group.members.iter().filter(|id| !is_removed(id)).filter_map(|id| descriptions.get(id));
        let replica_count = others.filter(|description| has_replica(description, group.id)).count();
        group.is_active && group.members.iter().any(is_removed) && 2 * replica_count <= group.members.len()
    };
    map.groups.values().filter(is_dependent).count()
}

pub(crate) fn describe_removal(
    node_id: NodeId,
    dependent_group_count: usize,
    unconfirmed_addresses: &[PeerAddress],
) -> String {
    let mut message = format!("node {node_id} is removed");
    if dependent_group_count > 0 {
        message += &format!(
            "; WARNING: {dependent_group_count} groups need a removed node for their majority, because too few of their \
             other replicas answer, so keep its data and start it again; if that data is lost, run `coppice admin \
             recover-group`, or copy what is left to a new cluster with `coppice salvage`"
        );
    }
    if !unconfirmed_addresses.is_empty() {
        message +=
            "; these nodes did not confirm it, and learn it from the controller or when you repeat the command: ";
        message += &unconfirmed_addresses.join(", ");
    }
    message
}
