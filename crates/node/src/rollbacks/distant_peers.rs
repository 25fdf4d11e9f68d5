//! Exchanges stamps with a further group if the members of this node's groups have no group without its process.
//!
//! Invariant: if some group has no member in this process, a node with replicas collects the stamps of all members of such
//! a group. Only their answers tell a rollback of the cluster from the restore of the node's own peers.

use super::LineageMessage;
use crate::node::Node;
use coppicedb_protocol::{ClusterMap, GroupRecord, NodeId};
use std::collections::BTreeSet;

/// Returns the members of a group without the process of `own_id`, unless a member of its groups relays the stamps of one.
/// That group is the next after its own first one, so that few nodes choose the same.
fn select_distant_peers(map: &ClusterMap, own_id: NodeId) -> Vec<NodeId> {
    let own_groups = Vec::from_iter(map.groups.values().filter(|group| group.members.contains(&own_id)));
    let Some(first_group) = own_groups.first() else { return Vec::new() };
    let peer_ids = BTreeSet::from_iter(own_groups.iter().flat_map(|group| &group.members));
    let process_id = map.get_process_id(own_id);
    let is_foreign =
        |group: &&GroupRecord| group.is_active && group.members.iter().all(|&id| map.get_process_id(id) != process_id);
    let mut nearby_groups = map.groups.values().filter(|group| group.members.iter().any(|id| peer_ids.contains(id)));
    if nearby_groups.any(|group| is_foreign(&group)) {
        return Vec::new();
    }
    let groups = map.groups.range(first_group.id..).chain(map.groups.range(..first_group.id));
    let members = groups.map(|(_, group)| group).find(is_foreign).into_iter().flat_map(|group| &group.members);
    members.copied().filter(|&id| !map.is_node_removed(id)).collect()
}

impl Node {
    /// Asks the distant peers for their next announcement. They learn of this node's interest in no other way.
    pub(super) fn request_distant_stamps(&mut self) {
        let detector = &mut self.peers.rollbacks;
        if detector.selection_map_version.replace(self.map.version) != Some(self.map.version) {
            detector.distant_peer_ids = select_distant_peers(&self.map, self.peers.node_id);
        }
        if !detector.is_abandoned {
            for node_id in detector.distant_peer_ids.clone() {
                self.send_lineage_message(node_id, LineageMessage::GetStamps);
            }
        }
    }
}
