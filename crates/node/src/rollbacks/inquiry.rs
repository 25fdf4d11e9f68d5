//! Decides whether the groups of the rolled-back peers can replace what those have lost.
//!
//! Invariant: only an operator, or the answers of all its voters, show that a group was rolled back. Silence makes a node wait at most.

use super::lineage::DiskLineage;
use coppicedb_protocol::{ClusterMap, MonotonicTime, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// In a cluster that works, one rolled-back process waits this long for the other voters of its former groups.
pub(super) const SILENT_VOTER_TIMEOUT: Duration = Duration::from_secs(2);
/// Fewer processes than this cannot be all voters of a group, in a cluster that has a further process.
const MIN_VOTER_COUNT: usize = 3;

/// A peer whose directory lacks the stamp that this node has of it.
pub(super) struct RolledBackPeer {
    pub incarnation: u64,
    pub lost_counter: u64,
    /// An operator has started it as part of a rollback of all disks, so it is no single old disk.
    pub has_new_history: bool,
    /// It was an old disk before that, so its snapshot can still be of the same time as this node's.
    pub is_lost_before_history: bool,
    /// The voters of each group of its process.
    pub groups: Vec<Vec<NodeId>>,
    /// The voters of each of its replicas whose leader is one of them.
    pub led_groups: Vec<Vec<NodeId>>,
    /// The nodes whose removal it knows. It can have been the only one to hear of that.
    pub removed_ids: Vec<NodeId>,
    /// The process of each voter in `groups` that is not the first shard of its process.
    pub process_ids: BTreeMap<NodeId, NodeId>,
    pub answered_at: MonotonicTime,
}

/// The answers since the first proof of a rollback.
pub(super) struct Inquiry {
    pub started_at: MonotonicTime,
    pub rolled_back_peers: BTreeMap<NodeId, RolledBackPeer>,
    /// The peers that have their stamps.
    pub current_peers: BTreeSet<NodeId>,
    pub verdict: InquiryVerdict,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum InquiryVerdict {
    /// An answer of one of these silent processes is needed.
    Undecided(Vec<NodeId>),
    /// Each group has a voter that was not rolled back.
    Repairable,
    /// All voters of a group were rolled back, or a rolled-back peer has a new history.
    GroupRolledBack,
    /// The same, and so were most of the processes of which this node has stamps.
    ClusterRolledBack,
}

/// What the deciding node knows besides the answers.
pub(super) struct InquiryContext<'a> {
    pub now: MonotonicTime,
    pub map: &'a ClusterMap,
    /// The processes of shards in the maps of the rolled-back peers. `map` can lack a shard that was retired since.
    pub former_process_ids: BTreeMap<NodeId, NodeId>,
    pub lineage: &'a DiskLineage,
    pub own_id: NodeId,
    pub removed_ids: BTreeSet<NodeId>,
    /// The other members of this node's groups. Its stamps of other nodes can be older than any snapshot.
    pub replica_peers: BTreeSet<NodeId>,
    pub is_controller_reachable: bool,
}

impl InquiryContext<'_> {
    fn get_process_id(&self, node_id: NodeId) -> NodeId {
        let process_id = self.map.nodes.get(&node_id).map(|node| &node.process_id);
        process_id.or_else(|| self.former_process_ids.get(&node_id)).copied().unwrap_or(node_id)
    }

    fn list_processes(&self, node_ids: impl Iterator<Item = NodeId>) -> BTreeSet<NodeId> {
        node_ids.map(|node_id| self.get_process_id(node_id)).collect()
    }

    fn is_member(&self, node_id: NodeId) -> bool {
        self.map.nodes.contains_key(&node_id) && !self.removed_ids.contains(&node_id)
    }

    /// Returns whether this node and most members of its groups have worked together in the history `history_id`.
    pub fn is_history_established(&self, history_id: u64) -> bool {
        let peer_ids = self.replica_peers.iter().filter(|&&id| self.can_check_peer(id));
        let stamps = Vec::from_iter(peer_ids.filter_map(|&id| self.lineage.get_peer_stamp(id)));
        let stamp_count = stamps.iter().filter(|stamp| stamp.history_ids.contains(&history_id)).count();
        self.lineage.history_ids.contains(&history_id) && 2 * stamp_count > stamps.len()
    }

    /// Returns whether `node_id` is a member in another process whose rollback this node could prove.
    pub fn can_check_peer(&self, node_id: NodeId) -> bool {
        self.is_member(node_id)
            && self.lineage.get_peer_stamp(node_id).is_some()
            && self.get_process_id(node_id) != self.get_process_id(self.own_id)
    }
}

impl Inquiry {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            started_at: now,
            rolled_back_peers: BTreeMap::new(),
            current_peers: BTreeSet::new(),
            verdict: InquiryVerdict::Undecided(Vec::new()),
        }
    }

    /// Returns the removed processes with which a rolled-back member has a leader again, and no other voter. They get no
    /// query, but they run on old disks too. A single old disk with such voters has no leader.
    fn list_revived_processes(
        &self,
        context: &InquiryContext<'_>,
        is_rolled_back: impl Fn(&NodeId) -> bool,
    ) -> BTreeSet<NodeId> {
        let peers = self.rolled_back_peers.iter().filter(|(id, _)| context.is_member(**id));
        let groups = peers.flat_map(|(_, peer)| {
            let is_revived = move |id: &NodeId| context.removed_ids.contains(id) && !peer.removed_ids.contains(id);
            let is_rolled_back = &is_rolled_back;
            peer.led_groups.iter().filter(move |voters| voters.iter().all(|id| is_rolled_back(id) || is_revived(id)))
        });
        context.list_processes(groups.flatten().copied().filter(|id| context.removed_ids.contains(id)))
    }

    /// Judges processes, since a restore rolls all shards of one back together.
    pub fn compute_verdict(&self, context: &InquiryContext<'_>) -> InquiryVerdict {
        let rolled_back_processes = context.list_processes(self.rolled_back_peers.keys().copied());
        let checked_ids: Vec<_> = context.lineage.iterate_peers().filter(|&id| context.can_check_peer(id)).collect();
        let is_removed = |id: &NodeId| self.rolled_back_peers.values().any(|peer| peer.removed_ids.contains(id));
        let silent_ids = checked_ids.iter().copied().filter(|id| !self.current_peers.contains(id) && !is_removed(id));
        let silent_processes = &context.list_processes(silent_ids) - &rolled_back_processes;
        let is_rolled_back = |id: &NodeId| rolled_back_processes.contains(&context.get_process_id(*id));
        let is_suspect = |id: &NodeId| is_rolled_back(id) || silent_processes.contains(&context.get_process_id(*id));
        // The agent handles the old copy of a one-node cluster. Removed nodes alone must not stop their former cluster.
        let mut groups = self.rolled_back_peers.values().flat_map(|peer| &peer.groups).filter(|voters| {
            context.list_processes(voters.iter().copied()).len() > 1 && voters.iter().any(|&id| context.is_member(id))
        });
        let rolled_back_count = rolled_back_processes.iter().filter(|&&id| context.is_member(id)).count();
        let process_count = context.list_processes(checked_ids.into_iter()).len() + 1;
        let named_peers =
            self.rolled_back_peers.iter().filter(|(id, peer)| peer.has_new_history && context.is_member(**id));
        // A rollback that gets its name only at a second start also has earlier losses, but on at least half of the processes.
        let has_new_history =
            named_peers.clone().any(|(_, peer)| !peer.is_lost_before_history || 2 * rolled_back_count >= process_count);
        let revived_count = self.list_revived_processes(context, is_rolled_back).len();
        if has_new_history || revived_count > 0 || groups.clone().any(|voters| voters.iter().all(is_rolled_back)) {
            return if 2 * (rolled_back_count + revived_count) > process_count + revived_count {
                InquiryVerdict::ClusterRolledBack
            } else {
                InquiryVerdict::GroupRolledBack
            };
        }
        if named_peers.count() > 0 && 2 * (rolled_back_count + silent_processes.len()) >= process_count {
            return InquiryVerdict::Undecided(Vec::from_iter(silent_processes));
        }
        // Without one, the silent nodes can be the rest of a rollback, whose groups these answers do not show.
        let has_current_peer = self
            .current_peers
            .iter()
            .any(|id| context.can_check_peer(*id) && context.replica_peers.contains(id) && !is_rolled_back(id));
        // A voter of which this node has no stamp cannot show that it is current, and can be the rest of a rollback too.
        let has_answer = self.current_peers.iter().any(|id| context.can_check_peer(*id) && !is_rolled_back(id));
        let is_unchecked = |id: &NodeId| {
            let process_id = context.get_process_id(*id);
            (context.is_member(*id) || context.is_member(process_id))
                && process_id != context.get_process_id(context.own_id)
                && !is_suspect(id)
        };
        let unchecked_groups =
            groups.clone().filter(|voters| voters.iter().all(|id| is_suspect(id) || is_unchecked(id)));
        let unchecked_processes = context.list_processes(unchecked_groups.flatten().copied().filter(is_unchecked));
        if !has_answer && !unchecked_processes.is_empty() && rolled_back_count + silent_processes.len() > 1 {
            return InquiryVerdict::Undecided(Vec::from_iter(&silent_processes | &unchecked_processes));
        }
        let is_repairable = if groups.any(|voters| voters.iter().all(is_suspect)) {
            // An old disk can name voters that have long been down, and that the current groups no longer have.
            let has_waited = context.now - self.started_at >= SILENT_VOTER_TIMEOUT;
            let has_suspect_group = (context.map.groups.values())
                .any(|group| group.members.iter().any(is_rolled_back) && group.members.iter().all(is_suspect));
            let is_cluster_working = has_current_peer && context.is_controller_reachable && !has_suspect_group;
            rolled_back_count <= 1 && is_cluster_working && has_waited
        } else {
            has_current_peer
                || silent_processes.is_empty()
                || rolled_back_count + silent_processes.len() < MIN_VOTER_COUNT
        };
        if is_repairable {
            InquiryVerdict::Repairable
        } else {
            InquiryVerdict::Undecided(Vec::from_iter(silent_processes))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::NodeRecord;

    /// Node 1 has stamps of `checked_ids` only. Each rolled-back peer has a group with it, and one with nodes 4 and 5.
    fn compute_verdict(checked_ids: &[u64], rolled_back_ids: &[u64], current_ids: &[u64]) -> InquiryVerdict {
        let now = MonotonicTime::default();
        let (mut map, mut lineage, mut inquiry) = (ClusterMap::default(), DiskLineage::default(), Inquiry::new(now));
        map.nodes.extend((1..=5).map(|id| (NodeId(id), NodeRecord::from_id(NodeId(id)))));
        for &id in checked_ids {
            lineage.observe_stamp(NodeId(id), DiskLineage::default().advance_counter(id, true));
        }
        for &id in rolled_back_ids {
            let peer = RolledBackPeer {
                incarnation: 0,
                lost_counter: 1,
                has_new_history: false,
                is_lost_before_history: false,
                groups: [[1, 2, 3], [id, 4, 5]].map(|voters| voters.map(NodeId).to_vec()).to_vec(),
                led_groups: Vec::new(),
                removed_ids: Vec::new(),
                process_ids: BTreeMap::new(),
                answered_at: now,
            };
            inquiry.rolled_back_peers.insert(NodeId(id), peer);
        }
        inquiry.current_peers.extend(current_ids.iter().copied().map(NodeId));
        inquiry.compute_verdict(&InquiryContext {
            now,
            map: &map,
            former_process_ids: BTreeMap::new(),
            lineage: &lineage,
            own_id: NodeId(1),
            removed_ids: BTreeSet::new(),
            replica_peers: [NodeId(2), NodeId(3)].into(),
            is_controller_reachable: false,
        })
    }

    #[test]
    fn test_voter_without_a_stamp_does_not_count_as_current() {
        let wait_for = |ids: &[u64]| InquiryVerdict::Undecided(ids.iter().copied().map(NodeId).collect());
        assert_eq!(compute_verdict(&[2, 3, 4], &[2, 3, 4], &[]), wait_for(&[5]));
        assert_eq!(compute_verdict(&[2, 3], &[2], &[]), wait_for(&[3, 4, 5]));
    }

    #[test]
    fn test_one_current_peer_suffices_beside_voters_without_a_stamp() {
        assert_eq!(compute_verdict(&[2, 3], &[2], &[3]), InquiryVerdict::Repairable);
        assert_eq!(compute_verdict(&[2, 3, 4], &[2, 3], &[4]), InquiryVerdict::Repairable);
    }
}
