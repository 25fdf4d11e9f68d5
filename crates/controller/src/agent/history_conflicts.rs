//! What a node does about another history of its cluster: it refuses clients if its own is the abandoned one, and tells
//! the operator.
//!
//! Invariant: a conflict never stops a process, deletes data or removes a node, because only the operator knows which
//! history is to be kept.

use super::Agent;
use super::known_nodes::DiskState;
use crate::messages::{NodeDescription, PeerMessage};
use crate::topology::get_down_timeout;
use crate::{HistoryConflict, HistoryConflictKind};
use coppicedb_protocol::{MapPosition, MonotonicTime, NodeId, PeerAddress};
use std::collections::{BTreeMap, BTreeSet};

const OLD_COPY_PROBLEM: &str = "its data directory is a copy from before other nodes joined its cluster, so it refuses \
    requests; empty that directory, or, to keep the copy and discard all later writes, empty the other nodes and restart it";
const REFUSAL_PROBLEM: &str = "the controller refuses it, because it joined in a history that a rollback has abandoned, or \
    left the cluster too long ago; its data directory must be emptied";
const ABANDONED_PROBLEM: &str = "the other nodes were rolled back without it, so it refuses requests; stop it, and either \
    restore its snapshot from the same stop, or remove it and empty its data directory; if the snapshots were taken at \
    different times, empty no node, and see `coppice node --help` for --accept-mixed-disks";
const ROLLED_BACK_PROBLEM: &str = "a rollback has given it an older disk than other nodes run on, which they cannot repair; \
    give all nodes their disks of one time";

/// Why a rollback has separated a node from its peers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RollbackConflict {
    /// The other nodes were rolled back without it.
    Abandoned,
    /// It was rolled back, together with all voters of a group or under a new history.
    RolledBack,
    /// It was rolled back, and a peer ignores it until these nodes have shown whether they were too.
    Awaiting(Vec<NodeId>),
}

#[derive(Default)]
pub(super) struct HistoryConflicts {
    /// Another map has superseded this node's. It lasts until the process ends.
    is_old_copy: bool,
    /// The node's peers were rolled back without it. It lasts until the process ends.
    is_abandoned: bool,
    /// A known node has later data than this one, and ignores it.
    is_rolled_back: bool,
    /// The nodes that an incomplete rollback has separated from their peers.
    rollback_conflicts: Vec<(PeerAddress, RollbackConflict)>,
    /// If set, the only data nodes of other processes that get this node's map.
    map_receivers: Option<BTreeSet<NodeId>>,
    /// The controller has refused the map at this position.
    refused_position: Option<MapPosition>,
    /// The processes that the controller refuses, as of its last update.
    refused_addresses: Vec<PeerAddress>,
    /// When a message of an unknown data node was last ignored.
    pub unknown_contact_at: Option<MonotonicTime>,
    /// The time, the map version and the address of the last unknown node that has shown a newer map.
    pub newer_unknown_node: Option<(MonotonicTime, u64, PeerAddress)>,
}

fn join_node_ids(node_ids: &[NodeId]) -> String {
    node_ids.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

impl Agent {
    /// Returns why the node's history is abandoned, if it is. The caller then refuses all requests of clients and peers.
    pub fn find_history_problem(&self) -> Option<&'static str> {
        let conflicts = &self.history_conflicts;
        let is_refused = conflicts.refused_position.is_some_and(|position| position == self.get_map().get_position());
        (conflicts.is_old_copy.then_some(OLD_COPY_PROBLEM))
            .or(conflicts.is_abandoned.then_some(ABANDONED_PROBLEM))
            .or(conflicts.is_rolled_back.then_some(ROLLED_BACK_PROBLEM))
            .or(is_refused.then_some(REFUSAL_PROBLEM))
    }

    /// Returns whether the node refuses requests because some disks were rolled back and others were not.
    pub fn has_rollback_conflict(&self) -> bool {
        self.history_conflicts.is_abandoned || self.history_conflicts.is_rolled_back
    }

    /// Notes that the cluster was rolled back without this node.
    pub fn mark_history_as_abandoned(&mut self) {
        self.history_conflicts.is_abandoned = true;
        tracing::error!("this node has another history than its peers: {ABANDONED_PROBLEM}");
    }

    /// Sets the nodes that an incomplete rollback has separated from their peers, for the status. With `is_rolled_back`,
    /// this node refuses requests.
    pub fn set_rollback_conflicts(&mut self, conflicts: Vec<(PeerAddress, RollbackConflict)>, is_rolled_back: bool) {
        self.history_conflicts.rollback_conflicts = conflicts;
        if !std::mem::replace(&mut self.history_conflicts.is_rolled_back, is_rolled_back) && is_rolled_back {
            tracing::error!("this node has another history than its peers: {ROLLED_BACK_PROBLEM}");
        }
    }

    /// Gives the map to no data node but `node_ids`, unless that is `None`. The others can have been rolled back.
    pub fn restrict_map_receivers(&mut self, node_ids: Option<BTreeSet<NodeId>>) {
        self.history_conflicts.map_receivers = node_ids;
    }

    /// Returns whether the node is shard 0 of its process.
    pub fn is_first_shard(&self) -> bool {
        self.config.node.shard_index == 0
    }

    /// Returns whether the node `node_id` may get this node's map and routes.
    pub fn can_share_map(&self, node_id: NodeId) -> bool {
        let is_exempt = |node| self.is_in_own_process(node) || self.is_in_gateway_process(node);
        self.history_conflicts.map_receivers.as_ref().is_none_or(|node_ids| node_ids.contains(&node_id))
            || self.get_map().nodes.get(&node_id).is_some_and(is_exempt)
            || self.has_lost_controller()
    }

    pub(super) fn is_old_copy(&self) -> bool {
        self.history_conflicts.is_old_copy
    }

    pub(super) fn mark_as_old_copy(&mut self) {
        if !std::mem::replace(&mut self.history_conflicts.is_old_copy, true) {
            tracing::error!("this node has another history than its peers: {OLD_COPY_PROBLEM}");
            self.notify_own_shards();
        }
    }

    /// The grown cluster never contacts a shard that was added to the copy.
    pub(super) fn notify_own_shards(&mut self) {
        if self.is_old_copy() {
            let map = self.get_map().clone();
            let own = self.config.node.clone();
            for shard in map.nodes.values().filter(|node| node.process_id == own.process_id && node.id != own.id) {
                self.send_message(shard.peer_address.clone(), PeerMessage::OldCopy);
            }
        }
    }

    /// Receives the nodes that the controller at `position` refuses. The node of its leader tells them.
    pub(super) fn handle_refused_nodes(&mut self, position: MapPosition, addresses: Vec<PeerAddress>) {
        if self.get_map().get_controller_members().first() == Some(&self.config.node.id) {
            for address in &addresses {
                self.send_message(address.clone(), PeerMessage::RegistrationRefusal(position));
            }
        }
        self.history_conflicts.refused_position = None;
        self.history_conflicts.refused_addresses = addresses;
    }

    pub(super) fn handle_registration_refusal(&mut self, now: MonotonicTime, controller_position: MapPosition) {
        // A deposed leader refuses every later map, and an old copy of the controller must not stop a working cluster.
        if self.get_map().descends_from(controller_position) || self.is_controller_reachable(now) {
            return;
        }
        if self.history_conflicts.refused_position.replace(self.copy.published.get_position()).is_none() {
            tracing::error!("this node cannot register: {REFUSAL_PROBLEM}");
        }
    }

    /// Returns the address of an unknown node that has recently shown a map which is still newer than this node's.
    pub(super) fn find_newer_unknown_node(&self, now: MonotonicTime) -> Option<&PeerAddress> {
        let (time, version, address) = self.history_conflicts.newer_unknown_node.as_ref()?;
        (now - *time < get_down_timeout(self.get_map()) && *version > self.get_map().version).then_some(address)
    }

    /// Returns the known nodes of which one must answer before this node accepts an unknown one that has contacted it.
    pub(super) fn list_awaited_known_nodes(&self, now: MonotonicTime) -> Vec<NodeId> {
        let is_recent = |time| now - time < get_down_timeout(self.get_map());
        if self.copy.state == DiskState::Confirmed || !self.history_conflicts.unknown_contact_at.is_some_and(is_recent)
        {
            return Vec::new();
        }
        self.iterate_known_peers().filter(|node| node.shard_index == 0).map(|node| node.id).collect()
    }

    pub(super) fn list_history_conflicts(
        &self,
        descriptions: &BTreeMap<NodeId, NodeDescription>,
    ) -> Vec<HistoryConflict> {
        let mut conflicts = BTreeSet::new();
        let mut add_conflict = |address: &str, kind, awaited_nodes: &[NodeId], problem: &str| {
            let peer_address = coppicedb_protocol::parse_shard_address(address).0.to_owned();
            let message = format!("the node at {peer_address} is not in use: {problem}");
            conflicts.insert(HistoryConflict { peer_address, kind, awaited_nodes: awaited_nodes.to_vec(), message });
        };
        let is_refused = self.find_history_problem() == Some(REFUSAL_PROBLEM);
        let own_address = is_refused.then_some(&self.config.node.peer_address);
        for address in self.history_conflicts.refused_addresses.iter().chain(own_address) {
            add_conflict(address, HistoryConflictKind::Refused, &[], REFUSAL_PROBLEM);
        }
        if self.history_conflicts.is_abandoned {
            add_conflict(&self.config.node.peer_address, HistoryConflictKind::Refused, &[], ABANDONED_PROBLEM);
        }
        let described_nodes = || descriptions.keys().filter_map(|id| self.get_map().nodes.get(id));
        for (address, conflict) in &self.history_conflicts.rollback_conflicts {
            match conflict {
                // An abandoned node sends no description, so the operator has replaced the disk at that address.
                RollbackConflict::Abandoned if described_nodes().any(|node| node.peer_address == *address) => {}
                RollbackConflict::Abandoned => {
                    add_conflict(address, HistoryConflictKind::Refused, &[], ABANDONED_PROBLEM);
                }
                RollbackConflict::RolledBack => {
                    add_conflict(address, HistoryConflictKind::RolledBack, &[], ROLLED_BACK_PROBLEM);
                }
                RollbackConflict::Awaiting(awaited_nodes) => {
                    let problem = format!(
                        "its data directory is an old copy, which a node with later data ignores until the nodes {} \
                         show whether they were rolled back too; start or remove them",
                        join_node_ids(awaited_nodes)
                    );
                    add_conflict(address, HistoryConflictKind::AwaitingKnownNode, awaited_nodes, &problem);
                }
            }
        }
        for description in descriptions.values() {
            let Some(node) = self.get_map().nodes.get(&description.node_id) else { continue };
            let awaited_nodes =
                &Vec::from_iter(description.awaited_known_nodes.iter().copied().filter(|&id| id != node.id));
            if description.is_old_copy {
                add_conflict(&node.peer_address, HistoryConflictKind::OldCopy, &[], OLD_COPY_PROBLEM);
            } else if !awaited_nodes.is_empty() && !awaited_nodes.iter().any(|id| descriptions.contains_key(id)) {
                let problem = format!(
                    "it has rebooted, and accepts the nodes that joined without its knowledge only after one of the nodes \
                     {} has answered it; start one of them, or remove all of them, or empty its data directory",
                    join_node_ids(awaited_nodes)
                );
                add_conflict(&node.peer_address, HistoryConflictKind::AwaitingKnownNode, awaited_nodes, &problem);
            }
        }
        let mut conflicts = Vec::from_iter(conflicts);
        // The first kind of a node is the most specific one.
        conflicts.dedup_by(|left, right| left.peer_address == right.peer_address);
        conflicts
    }
}
