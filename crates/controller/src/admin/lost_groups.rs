//! Finds the groups that have lost their quorum permanently, and the replica from which each can be recovered.
//!
//! Invariants: a group counts as lost only if every node that may host it is removed or has answered, and no answering
//! replica can form a quorum without removed nodes. So only removed nodes can continue its old history. No group is
//! recovered while an answering node has a newer replica of it, or has a newer map or an unknown peer that can lead to one.
//! Only the controller knows that a map is complete. If it is lost, every data node of the map must answer or be removed,
//! and every node that the operator names as remaining must answer.

use super::find_leaders;
use crate::messages::NodeDescription;
use coppicedb_protocol::{ClusterMap, GroupId, GroupRecord, LogIndex, NodeId, PeerAddress, Term};
use std::collections::{BTreeMap, BTreeSet};

const SILENT_NODE_REMEDY: &str = "start that node, and add its new address to --remaining-nodes if it has moved, or run \
    `coppice admin remove-node` if its data is permanently lost";

type Descriptions = BTreeMap<NodeId, NodeDescription>;

/// The answers of one round.
#[derive(Default)]
pub(crate) struct Survey {
    pub descriptions: Descriptions,
    /// The replicas from which a group can be recovered although they have lost keys.
    pub recoverable_replicas: BTreeSet<(NodeId, GroupId)>,
    /// The Raft leader of each group whose voters have all lost the same items.
    pub damaged_leaders: BTreeMap<GroupId, NodeId>,
}

/// The most recent replica of a group.
pub(crate) struct Survivor {
    pub node_id: NodeId,
    /// The end of its log.
    pub last_position: (Term, LogIndex),
    pub is_intact: bool,
}

/// Returns the survivor of each group without a leader, or why one of them cannot be recovered now. Every recovered data
/// group needs an answer from all others, so none is recovered in that case.
///
/// A group that serves without some lost items is included, unless `group_ids` names only others.
pub(crate) fn find_survivors(
    map: &ClusterMap,
    survey: &Survey,
    group_ids: &BTreeSet<GroupId>,
    remaining_addresses: &BTreeSet<PeerAddress>,
) -> Result<BTreeMap<GroupId, Survivor>, String> {
    let descriptions = &survey.descriptions;
    let leaders = find_leaders(descriptions);
    let groups = map.groups.values().filter(|group| group.is_active || group.id == GroupId::CONTROLLER);
    let find_entry = |group: &GroupRecord| match find_survivor(map, survey, group) {
        Ok(survivor) => Ok((group.id, survivor)),
        Err(reason) => Err(format!("group_id={} has no leader, and {reason}", group.id)),
    };
    let is_selected = |id| group_ids.is_empty() || group_ids.contains(&id);
    let lost_groups = groups.filter(|group| {
        !leaders.contains_key(&group.id) || (survey.damaged_leaders.contains_key(&group.id) && is_selected(group.id))
    });
    let survivors = lost_groups.map(find_entry).collect::<Result<BTreeMap<_, _>, _>>()?;
    if !survivors.is_empty() {
        check_maps(map, descriptions, &survivors)?;
        check_remaining_nodes(map, descriptions, remaining_addresses)?;
    }
    if survivors.contains_key(&GroupId::CONTROLLER) {
        check_silent_nodes(map, descriptions)?;
    }
    Ok(survivors)
}

fn format_node(map: &ClusterMap, node_id: NodeId) -> String {
    match map.nodes.get(&node_id) {
        Some(node) => format!("node {} at {}", node.process_id, node.get_process_address()),
        None => format!("node {node_id}"),
    }
}

/// Checks that `map` has every node that can have a newer replica, as far as the answering nodes can tell.
fn check_maps(
    map: &ClusterMap,
    descriptions: &Descriptions,
    survivors: &BTreeMap<GroupId, Survivor>,
) -> Result<(), String> {
    let nodes = descriptions.values().filter(|node| !node.is_old_copy);
    if let Some(node) = nodes.clone().find(|node| node.map_version > map.version) {
        return Err(format!(
            "{} has a newer cluster map than this node, and can know of newer replicas; repeat the commands through it, \
             or stop it if it is left from before a rollback of all disks",
            format_node(map, node.node_id)
        ));
    }
    // A controller that has a leader has registered every node of its history.
    let Some(&Survivor { node_id: controller_node_id, .. }) = survivors.get(&GroupId::CONTROLLER) else {
        return Ok(());
    };
    if descriptions[&controller_node_id].map_version < map.version {
        return Err(format!(
            "the survivor of the controller, {}, does not have the newest map yet; repeat `coppice admin remove-node` \
             through it",
            format_node(map, controller_node_id)
        ));
    }
    // A node with an older map can also be in contact with one that `map` has, and then matters only as a survivor.
    let is_relevant = |node: &&NodeDescription| {
        node.map_version == map.version || survivors.values().any(|survivor| survivor.node_id == node.node_id)
    };
    match nodes.filter(is_relevant).find(|node| node.has_newer_unknown_peer()) {
        Some(node) => Err(format!(
            "{} is in contact with a node that joined without its knowledge, and that can have newer replicas; repeat \
             the commands through that later node, or stop it if its data is to be discarded",
            format_node(map, node.node_id)
        )),
        None => Ok(()),
    }
}

/// Checks that the survey has an answer from each of `remaining_addresses`.
fn check_remaining_nodes(
    map: &ClusterMap,
    descriptions: &Descriptions,
    remaining_addresses: &BTreeSet<PeerAddress>,
) -> Result<(), String> {
    let nodes = descriptions.keys().filter_map(|node_id| map.nodes.get(node_id));
    let answering_addresses = BTreeSet::from_iter(nodes.map(|node| node.get_process_address()));
    match remaining_addresses.iter().find(|address| !answering_addresses.contains(&address[..])) {
        Some(address) => Err(format!(
            "--remaining-nodes has {address}, but no member that this node knows has answered from that --advertise \
             address, and a node there can have newer replicas; start it and repair the network, or repeat the commands \
             through it. Omit it only if it is removed, or its data is lost"
        )),
        None => Ok(()),
    }
}

/// Checks that every data node has answered or is removed. The controller can have moved replicas after writing `map`.
fn check_silent_nodes(map: &ClusterMap, descriptions: &Descriptions) -> Result<(), String> {
    let mut nodes = map.nodes.values().filter(|node| !node.is_gateway_only && !map.is_node_removed(node.id));
    match nodes.find(|node| !descriptions.contains_key(&node.id)) {
        Some(node) => Err(format!(
            "the controller is lost, and {} does not answer and can have newer replicas; {SILENT_NODE_REMEDY}",
            format_node(map, node.id)
        )),
        None => Ok(()),
    }
}

fn find_survivor(map: &ClusterMap, survey: &Survey, group: &GroupRecord) -> Result<Survivor, String> {
    let descriptions = &survey.descriptions;
    let nodes = descriptions.values().filter(|node| !map.is_node_removed(node.node_id));
    let replicas = nodes.filter_map(|node| {
        Some((node.node_id, &node.replicas.iter().find(|replica| replica.group_id == group.id)?.survivor))
    });
    let mut replicas: Vec<_> = replicas.collect();
    let damaged_leader = replicas.iter().find(|(node_id, _)| survey.damaged_leaders.get(&group.id) == Some(node_id));
    if let Some(&(node_id, replica)) = damaged_leader {
        return Ok(Survivor { node_id, last_position: replica.last_position, is_intact: false });
    }
    let known_members = replicas.iter().flat_map(|(_, replica)| &replica.member_nodes);
    let mut silent_nodes: BTreeSet<_> = known_members.chain(&group.members).chain(&group.target_members).collect();
    silent_nodes
        .retain(|&&id| map.nodes.contains_key(&id) && !map.is_node_removed(id) && !descriptions.contains_key(&id));
    if !silent_nodes.is_empty() {
        let node_ids = Vec::from_iter(silent_nodes.iter().map(ToString::to_string)).join(", ");
        return Err(format!("node {node_ids} may have a replica of it; {SILENT_NODE_REMEDY}"));
    }
    let newest = replicas.iter().max_by_key(|(node_id, replica)| (replica.last_position, replica.is_intact, *node_id));
    let &(survivor_id, survivor) =
        newest.ok_or("no replica of it is left; restore a backup, or run `coppice salvage`")?;
    // A replica that the group has replaced can be unaware of the removals, but no quorum would elect it.
    replicas.retain(|(node_id, _)| *node_id == survivor_id || survivor.member_nodes.contains(node_id));
    if let Some(&(node_id, _)) = replicas.iter().find(|(_, replica)| replica.is_rejoining || !replica.lacks_quorum) {
        return Err(format!(
            "its replicas may still elect one, or wait for a node that `coppice status` names; if that node is already \
             removed, repeat `coppice admin remove-node` through {}",
            format_node(map, node_id)
        ));
    }
    if !survivor.is_intact && !survey.recoverable_replicas.contains(&(survivor_id, group.id)) {
        return Err(format!(
            "its newest replica, on {}, is damaged beyond what a recovery can delete; restore a backup, or run `coppice salvage`",
            format_node(map, survivor_id)
        ));
    }
    Ok(Survivor { node_id: survivor_id, last_position: survivor.last_position, is_intact: survivor.is_intact })
}
