//! What the control plane has told the replicas about the cluster. None of it is stored.

use crate::identity::{Configuration, ReplicaId};
use coppicedb_protocol::{ClusterMap, Degradation, GroupId, MonotonicTime, NodeId, NodeRecord};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Up to this many processes, the work of the controller does not slow its leader.
const MAX_SMALL_CLUSTER_PROCESS_COUNT: usize = 32;

/// For each kind of failure domain, whether two nodes share one.
const DOMAIN_PREDICATES: [fn(&NodeRecord, &NodeRecord) -> bool; 3] = [
    |left, right| left.process_id == right.process_id,
    |left, right| left.machine == right.machine,
    |left, right| left.zone == right.zone,
];

/// A process keeps its address when it gets a new id, as after the loss of its first shard.
const SHARES_PROCESS_ADDRESS: fn(&NodeRecord, &NodeRecord) -> bool =
    |left, right| left.get_process_address() == right.get_process_address();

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
    /// When `placements` were last known to be current, or `None` if they always are.
    pub confirmed_at: Option<MonotonicTime>,
    pub removed_nodes: BTreeSet<NodeId>,
    /// The shards of this process. A restore rolls them back together.
    pub local_nodes: BTreeSet<NodeId>,
    pub degraded_nodes: Vec<NodeId>,
    /// Only the locations and degradations of its nodes are read.
    pub map: Arc<ClusterMap>,
}

impl ClusterView {
    pub fn get_placement(&self, group_id: GroupId) -> &[NodeId] {
        self.placements.get(&group_id).map_or(&[], Vec::as_slice)
    }

    pub fn is_removed(&self, id: ReplicaId) -> bool {
        self.removed_nodes.contains(&id.get_node_id())
    }

    /// Returns whether the nodes of `ids` share their process, machine and zone. An unknown node shares none.
    fn compare_domains(&self, ids: [ReplicaId; 2]) -> [bool; 3] {
        let [Some(left), Some(right)] = ids.map(|id| self.map.nodes.get(&id.get_node_id())) else { return [false; 3] };
        DOMAIN_PREDICATES.map(|is_shared| is_shared(left, right))
    }

    /// Returns in how many of process, machine and zone the nodes of `ids` differ.
    pub fn measure_distance(&self, ids: [ReplicaId; 2]) -> usize {
        self.compare_domains(ids).into_iter().filter(|is_shared| !is_shared).count()
    }

    /// Returns whether `next` keeps a quorum after the loss of any one failure domain, for each kind of domain for
    /// which `current` does. The voters that satisfy `is_lost` count in no quorum.
    pub fn keeps_fault_tolerance(
        &self,
        current: &Configuration,
        next: &Configuration,
        is_lost: impl Fn(ReplicaId) -> bool,
    ) -> bool {
        let tolerates_loss = |configuration: &Configuration, level: usize| {
            configuration.voters.iter().all(|&failed_id| {
                configuration
                    .has_quorum(|id| id != failed_id && !is_lost(id) && !self.compare_domains([id, failed_id])[level])
            })
        };
        (0..DOMAIN_PREDICATES.len()).all(|level| !tolerates_loss(current, level) || tolerates_loss(next, level))
    }

    /// Returns whether the nodes of `ids` are shards of one process.
    pub fn is_same_process(&self, ids: [ReplicaId; 2]) -> bool {
        self.compare_domains(ids)[0]
    }

    /// Returns whether a process, machine or zone is a quorum of `next` and not of `current`. One that has a majority of
    /// `placement` does not count.
    pub fn has_new_quorum_domain(&self, current: &Configuration, next: &Configuration, placement: &[NodeId]) -> bool {
        let find_node = |id: ReplicaId| self.map.nodes.get(&id.get_node_id());
        let is_new_quorum = |voter_id: ReplicaId, is_shared: fn(&NodeRecord, &NodeRecord) -> bool| {
            let is_in_domain = |id: ReplicaId| {
                id.get_node_id() == voter_id.get_node_id()
                    || find_node(id).zip(find_node(voter_id)).is_some_and(|(left, right)| is_shared(left, right))
            };
            let placed_count = placement.iter().filter(|&&id| is_in_domain(ReplicaId::from_node(id))).count();
            next.has_quorum(is_in_domain) && !current.has_quorum(is_in_domain) && 2 * placed_count <= placement.len()
        };
        let mut predicates = DOMAIN_PREDICATES.into_iter().chain([SHARES_PROCESS_ADDRESS]);
        predicates.any(|is_shared| next.voters.iter().any(|&id| is_new_quorum(id, is_shared)))
    }

    /// In a large cluster, the connections of all nodes make any leader of the controller look slow, except for its disk.
    fn should_controller_avoid(&self, degraded_id: NodeId) -> bool {
        self.map.nodes.get(&degraded_id).is_some_and(|node| node.degradation == Some(Degradation::Disk))
            || self.map.count_processes() <= MAX_SMALL_CLUSTER_PROCESS_COUNT
    }

    pub fn get_leader_rank(&self, group_id: GroupId, id: ReplicaId) -> LeaderRank {
        let position = self.get_placement(group_id).iter().position(|&node_id| node_id == id.get_node_id());
        LeaderRank {
            is_outside_placement: position.is_none(),
            is_degraded: self.degraded_nodes.contains(&id.get_node_id())
                && (group_id != GroupId::CONTROLLER || self.should_controller_avoid(id.get_node_id())),
            position,
        }
    }
}
