//! Finds the groups that have lost their quorum permanently, and the replica from which each can be recovered.
//!
//! Invariant: a group counts as lost only if every node that may host it is removed or has answered, and no answering
//! replica can form a quorum without removed nodes. So only removed nodes can continue its old history.

use super::find_leaders;
use crate::messages::NodeDescription;
use coppicedb_protocol::{ClusterMap, GroupId, GroupRecord, LogIndex, NodeId, Term};
use std::collections::{BTreeMap, BTreeSet};

type Descriptions = BTreeMap<NodeId, NodeDescription>;

/// The node of the most recent replica, and the end of its log.
pub(crate) type Survivor = (NodeId, (Term, LogIndex));

/// Returns the survivor of each group without a leader, or why one of them cannot be recovered now. Every recovered data
/// group needs an answer from all others, so none is recovered in that case.
pub(crate) fn find_survivors(
    map: &ClusterMap,
    descriptions: &Descriptions,
) -> Result<BTreeMap<GroupId, Survivor>, String> {
    let leaders = find_leaders(descriptions);
    let groups = map.groups.values().filter(|group| group.is_active || group.id == GroupId::CONTROLLER);
    let find_entry = |group: &GroupRecord| match find_survivor(map, descriptions, group) {
        Ok(survivor) => Ok((group.id, survivor)),
        Err(reason) => Err(format!("group_id={} has no leader, and {reason}", group.id)),
    };
    groups.filter(|group| !leaders.contains_key(&group.id)).map(find_entry).collect()
}

fn find_survivor(map: &ClusterMap, descriptions: &Descriptions, group: &GroupRecord) -> Result<Survivor, String> {
    let nodes = descriptions.values().filter(|node| !map.is_node_removed(node.node_id));
    let replicas = nodes.filter_map(|node| {
        Some((node.node_id, &node.replicas.iter().find(|replica| replica.group_id == group.id)?.survivor))
    });
    let replicas: Vec<_> = replicas.collect();
    let known_members = replicas.iter().flat_map(|(_, replica)| &replica.member_nodes);
    let mut silent_nodes: BTreeSet<_> = known_members.chain(&group.members).chain(&group.target_members).collect();
    silent_nodes
        .retain(|&&id| map.nodes.contains_key(&id) && !map.is_node_removed(id) && !descriptions.contains_key(&id));
    if !silent_nodes.is_empty() {
        let node_ids = Vec::from_iter(silent_nodes.iter().map(ToString::to_string)).join(", ");
        return Err(format!(
            "node {node_ids} may have a replica of it; start that node, or run `coppice admin remove-node` if its data is \
             permanently lost"
        ));
    }
    if replicas.iter().any(|(_, replica)| replica.is_rejoining || !replica.lacks_quorum) {
        return Err("its replicas may still elect one, or wait for a node that `coppice status` names".into());
    }
    // The nodes have no other way to learn a version of the map that the survivor of the controller has missed.
    let newest_version = descriptions.values().map(|node| node.map_version).max();
    if replicas.iter().any(|(node_id, _)| Some(descriptions[node_id].map_version) < newest_version)
        && group.id == GroupId::CONTROLLER
    {
        return Err("its surviving replica's node does not have the newest map yet".into());
    }
    let intact_replicas = replicas.iter().filter(|(_, replica)| replica.is_intact);
    let survivor = intact_replicas.max_by_key(|(node_id, replica)| (replica.last_position, *node_id));
    let survivor = survivor.ok_or("no intact replica of it is left; restore a backup, or run `coppice salvage`")?;
    Ok((survivor.0, survivor.1.last_position))
}
