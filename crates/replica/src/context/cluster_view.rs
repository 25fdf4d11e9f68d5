//! What the control plane has told the replicas about the cluster. None of it is stored.

use crate::identity::ReplicaId;
use coppicedb_protocol::{ClusterMap, GroupId, NodeId};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Orders the voters of a group by how much each should lead. The least is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LeaderRank {
    pub is_outside_placement: bool,
    pub is_degraded: bool,
    /// Its index in the placement.
    pub position: Option<usize>,
}

#[derive(Default)]
pub(crate) struct ClusterView {
    pub placements: FxHashMap<GroupId, Vec<NodeId>>,
    pub removed_nodes: BTreeSet<NodeId>,
    /// The shards of this process. A restore rolls them back together.
    pub local_nodes: BTreeSet<NodeId>,
    pub degraded_nodes: Vec<NodeId>,
    /// Only the locations of its nodes are read.
    pub map: Arc<ClusterMap>,
}

impl ClusterView {
    pub fn get_placement(&self, group_id: GroupId) -> &[NodeId] {
        self.placements.get(&group_id).map_or(&[], Vec::as_slice)
    }

    pub fn is_removed(&self, id: ReplicaId) -> bool {
        self.removed_nodes.contains(&id.get_node_id())
    }

    /// Returns in how many of process, machine and zone the nodes of `ids` differ. An unknown node differs in all.
    pub fn measure_distance(&self, ids: [ReplicaId; 2]) -> u8 {
        let [Some(left), Some(right)] = ids.map(|id| self.map.nodes.get(&id.get_node_id())) else { return 3 };
        u8::from(left.process_id != right.process_id)
            + u8::from(left.machine != right.machine)
            + u8::from(left.zone != right.zone)
    }

    pub fn get_leader_rank(&self, group_id: GroupId, id: ReplicaId) -> LeaderRank {
        let position = self.get_placement(group_id).iter().position(|&node_id| node_id == id.get_node_id());
        LeaderRank {
            is_outside_placement: position.is_none(),
            // No data request waits for the controller, and the connections of all nodes make any leader of it look
            // slow.
            is_degraded: group_id != GroupId::CONTROLLER && self.degraded_nodes.contains(&id.get_node_id()),
            position,
        }
    }
}
