//! Tells the other side of a conflict about it, and the agent about the conflicts of both sides.
//!
//! Invariant: a rolled-back node stops serving only for a node that it knows, so the nodes that joined after the
//! snapshots of a complete rollback cannot stop the restored cluster.

use super::inquiry::{InquiryVerdict, SILENT_VOTER_TIMEOUT};
use super::{EVIDENCE_TIMEOUT, LineageMessage};
use crate::node::Node;
use coppicedb_controller::RollbackConflict;
use coppicedb_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// Why the sender ignores the receiver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ConflictNotice {
    /// The cluster was rolled back without the sender.
    SenderAbandoned,
    /// The receiver was rolled back, together with all voters of a group or under a new history.
    GroupRolledBack,
    /// The receiver was rolled back, and the sender needs an answer of one of these processes.
    AwaitingPeers(Vec<NodeId>),
}

impl ConflictNotice {
    fn to_conflict(&self) -> RollbackConflict {
        match self {
            Self::SenderAbandoned => RollbackConflict::Abandoned,
            Self::GroupRolledBack => RollbackConflict::RolledBack,
            Self::AwaitingPeers(node_ids) => RollbackConflict::Awaiting(node_ids.clone()),
        }
    }
}

impl Node {
    /// Returns whether the node refuses requests because of an incomplete rollback, for inspection.
    pub fn has_rollback_conflict(&self) -> bool {
        self.agent.has_rollback_conflict()
    }

    pub(super) fn handle_conflict_notice(&mut self, node_id: NodeId, notice: ConflictNotice) {
        let is_own_shard = self.map.nodes.get(&node_id).is_some_and(|node| self.agent.is_in_own_process(node));
        if notice == ConflictNotice::SenderAbandoned && is_own_shard {
            self.abandon_history();
        }
        let previous = self.peers.rollbacks.conflict_notices.insert(node_id, (self.now, notice.clone()));
        if previous.is_none_or(|(_, previous_notice)| previous_notice != notice) {
            self.publish_rollback_conflicts();
        }
    }

    /// Refuses clients and ignores peers until the process ends. A later process finds the same proofs.
    pub(super) fn abandon_history(&mut self) {
        let detector = &mut self.peers.rollbacks;
        if !std::mem::replace(&mut detector.is_abandoned, true) {
            detector.held_messages.clear();
            detector.held_outputs.clear();
            self.agent.mark_history_as_abandoned();
            self.router.abandon_requests(self.now);
            self.send_conflict_notices();
        }
    }

    /// Returns the rolled-back peers that this node ignores, each with its notice.
    fn list_ignored_peers(&self) -> Vec<(NodeId, ConflictNotice)> {
        let detector = &self.peers.rollbacks;
        let Some(inquiry) = detector.inquiry.as_ref().filter(|_| !detector.is_abandoned) else { return Vec::new() };
        let notice = match &inquiry.verdict {
            InquiryVerdict::GroupRolledBack => ConflictNotice::GroupRolledBack,
            InquiryVerdict::Undecided(node_ids) if self.now - inquiry.started_at > SILENT_VOTER_TIMEOUT => {
                ConflictNotice::AwaitingPeers(node_ids.clone())
            }
            _ => return Vec::new(),
        };
        let is_abandoned = |node_id: &NodeId| {
            detector.conflict_notices.get(node_id).is_some_and(|(_, notice)| *notice == ConflictNotice::SenderAbandoned)
        };
        inquiry
            .rolled_back_peers
            .keys()
            .filter(|node_id| !is_abandoned(node_id))
            .map(|&node_id| (node_id, notice.clone()))
            .collect()
    }

    pub(super) fn send_conflict_notices(&mut self) {
        let mut notices = self.list_ignored_peers();
        if self.peers.rollbacks.is_abandoned {
            let own_shards = self.map.nodes.values().filter(|node| self.agent.is_in_own_process(node));
            let node_ids = self.peers.rollbacks.lineage.iterate_peers().chain(own_shards.map(|node| node.id));
            notices.extend(node_ids.map(|node_id| (node_id, ConflictNotice::SenderAbandoned)));
        }
        for (node_id, notice) in notices {
            self.send_lineage_message(node_id, LineageMessage::Conflict(notice));
        }
    }

    /// Tells the agent which nodes `coppice status` is to warn about, and whether this node is to refuse requests.
    pub(super) fn publish_rollback_conflicts(&mut self) {
        let notices = &mut self.peers.rollbacks.conflict_notices;
        notices.retain(|_, (received_at, _)| self.now - *received_at < EVIDENCE_TIMEOUT);
        let mut conflicts = self.list_ignored_peers();
        let mut is_rolled_back = false;
        for (&sender_id, (_, notice)) in &self.peers.rollbacks.conflict_notices {
            is_rolled_back |= *notice == ConflictNotice::GroupRolledBack && self.agent.is_known_by_map(sender_id);
            let node_id = if *notice == ConflictNotice::SenderAbandoned { sender_id } else { self.peers.node_id };
            conflicts.push((node_id, notice.clone()));
        }
        let find_address = |node_id| {
            let find_mapped_address = || self.map.nodes.get(&node_id).map(|node| &node.peer_address);
            self.peers.network.get_peer_address(node_id).or_else(find_mapped_address).cloned()
        };
        let conflicts = conflicts.iter().filter_map(|(id, notice)| Some((find_address(*id)?, notice.to_conflict())));
        self.agent.set_rollback_conflicts(conflicts.collect(), is_rolled_back);
    }
}
