//! Keeps a node from leading alone with a backup from before its cluster grew.
//!
//! Such a disk equals that of a rebooted one-node cluster, so only the join addresses can tell them apart. The node
//! stores them, and keeps those of earlier starts until it starts on a disk that is known to be current.
//!
//! Invariant: a cluster that has only ever had one node admits another only after one of that node's join addresses has
//! answered as another node. A restarted node that is the whole placement of a group trusts its disk only after each required peer has
//! answered without a newer map, or, if it is a gateway, without another data node. The required peers are the other
//! nodes of its map or, if there are none, its join addresses, except those of removed nodes.

use super::Agent;
use super::known_nodes::DiskState;
use crate::messages::PeerMessage;
use coppicedb_protocol::{GroupRecord, NodeRecord, NodeState, PeerAddress, is_same_process};
use std::collections::BTreeSet;

pub(super) struct StaleRestoreGuard {
    /// Identifies the probes of this process.
    nonce: u64,
    /// The stored map may predate a growth of the cluster.
    is_map_unconfirmed: bool,
    answered_addresses: BTreeSet<PeerAddress>,
    /// The join addresses of this start, and of the earlier ones since the disk was last known to be current.
    join_addresses: BTreeSet<PeerAddress>,
    has_other_join_node: bool,
    has_logged_refusal: bool,
}

impl StaleRestoreGuard {
    pub fn new(nonce: u64, has_stored_map: bool, join_addresses: &[PeerAddress]) -> Self {
        Self {
            nonce,
            is_map_unconfirmed: has_stored_map,
            answered_addresses: BTreeSet::new(),
            join_addresses: join_addresses.iter().cloned().collect(),
            has_other_join_node: false,
            has_logged_refusal: false,
        }
    }
}

impl Agent {
    /// Receives the result of this call in the previous process, unless the disk is known to be current. The caller
    /// stores the result.
    pub fn merge_join_addresses(&mut self, earlier_addresses: Vec<PeerAddress>) -> Vec<PeerAddress> {
        let addresses = &mut self.stale_restore_guard.join_addresses;
        addresses.extend(earlier_addresses);
        addresses.retain(|address| !is_same_process(address, &self.config.node.peer_address));
        addresses.iter().cloned().collect()
    }

    /// Returns whether a replica that is a quorum alone may end its rejoin.
    pub fn can_lead_alone(&self) -> bool {
        !self.stale_restore_guard.is_map_unconfirmed
    }

    /// Returns whether `node` is this shard or another of its process.
    pub fn is_in_own_process(&self, node: &NodeRecord) -> bool {
        node.id == self.config.node.id || node.process_id == self.config.node.process_id
    }

    fn iterate_other_nodes(&self) -> impl Iterator<Item = &NodeRecord> {
        self.get_map().nodes.values().filter(|node| !self.is_in_own_process(node) && node.state != NodeState::Removed)
    }

    /// Returns the removed nodes of other processes.
    fn iterate_removed_records(&self) -> impl Iterator<Item = &NodeRecord> {
        self.get_map().nodes.values().filter(|node| !self.is_in_own_process(node) && node.state == NodeState::Removed)
    }

    /// Returns whether `address` is that of a removed data node, which can have no successor.
    fn is_removed_address(&self, address: &str) -> bool {
        self.iterate_removed_records().any(|node| !node.is_gateway_only && is_same_process(&node.peer_address, address))
    }

    pub(super) fn has_other_data_node(&self) -> bool {
        self.iterate_other_nodes().any(|node| !node.is_gateway_only)
    }

    /// Returns whether the node is a cluster of its own that admits no other node.
    fn is_standalone(&self) -> bool {
        !self.stale_restore_guard.has_other_join_node
            && self.is_in_cluster()
            && self.iterate_other_nodes().next().is_none()
            && !self.iterate_removed_records().any(|node| !node.is_gateway_only)
    }

    /// Returns whether the node at `address` may receive the map.
    pub(super) fn can_admit(&self, address: &str) -> bool {
        is_same_process(address, &self.config.node.peer_address) || !self.is_standalone()
    }

    fn list_unanswered_required_peers(&self) -> Vec<PeerAddress> {
        // A node can join through a gateway-only one, which is then the only peer that knows of that growth.
        let has_other_data_node = self.has_other_data_node();
        let required_peers = self.iterate_other_nodes().filter(|node| !node.is_gateway_only || !has_other_data_node);
        let mut addresses: Vec<_> = required_peers.map(|node| node.peer_address.clone()).collect();
        if addresses.is_empty() {
            let join_addresses = self.stale_restore_guard.join_addresses.iter();
            addresses.extend(join_addresses.filter(|address| !self.is_removed_address(address)).cloned());
        }
        addresses.retain(|address| {
            *address != self.config.node.peer_address && !self.stale_restore_guard.answered_addresses.contains(address)
        });
        addresses
    }

    /// Returns the addresses whose answers [`Self::can_lead_alone`] waits for.
    pub(super) fn list_awaited_addresses(&self) -> Vec<PeerAddress> {
        let map = self.get_map();
        let is_placed_here_alone = |group: &GroupRecord| {
            let mut members = group.target_members.iter().filter(|&&id| !map.is_node_removed(id)).peekable();
            members.peek().is_some()
                && members.all(|id| map.nodes.get(id).is_some_and(|node| self.is_in_own_process(node)))
        };
        if self.stale_restore_guard.is_map_unconfirmed && map.groups.values().any(is_placed_here_alone) {
            self.list_unanswered_required_peers()
        } else {
            Vec::new()
        }
    }

    pub(super) fn send_probes(&mut self) {
        let mut addresses = self.list_awaited_addresses();
        self.stale_restore_guard.is_map_unconfirmed = !addresses.is_empty();
        if self.is_standalone() {
            addresses = self.list_unanswered_required_peers();
        } else if self.copy.state == DiskState::Rejoining && !self.has_other_data_node() {
            // These are not awaited, but a successor that answers during the rejoin shows that the cluster has grown.
            let join_addresses = self.stale_restore_guard.join_addresses.iter();
            addresses.extend(join_addresses.filter(|address| self.is_removed_address(address)).cloned());
        }
        for address in addresses {
            self.send_message(address.clone(), PeerMessage::Probe { nonce: self.stale_restore_guard.nonce, address });
        }
    }

    /// Makes the node wait for the nodes of a map that it has taken from an unknown node.
    pub(super) fn restart_restore_guard(&mut self) {
        self.stale_restore_guard.is_map_unconfirmed = true;
    }

    /// Takes an operator's word that the disk is current, so that no further answer is needed.
    pub(super) fn trust_stored_map(&mut self) {
        self.stale_restore_guard.is_map_unconfirmed = false;
    }

    pub(super) fn answer_probe(&mut self, sender_address: PeerAddress, nonce: u64, address: PeerAddress) {
        let mut data_nodes = self.get_map().nodes.values().filter(|node| !node.is_gateway_only);
        let has_other_data_node = data_nodes.any(|node| !is_same_process(&node.peer_address, &sender_address));
        self.send_message(sender_address, PeerMessage::ProbeReply { nonce, address, has_other_data_node });
    }

    pub(super) fn handle_probe_reply(
        &mut self,
        sender_address: &str,
        can_show_growth: bool,
        nonce: u64,
        address: PeerAddress,
    ) {
        if nonce == self.stale_restore_guard.nonce && !can_show_growth {
            let is_other_node = !is_same_process(sender_address, &self.config.node.peer_address);
            self.stale_restore_guard.has_other_join_node |=
                is_other_node && self.config.join_addresses.contains(&address);
            self.stale_restore_guard.answered_addresses.insert(address);
        }
    }

    /// Tells the waiting node at `address` why it cannot join, unless a join address may yet answer.
    pub(super) fn refuse_waiting_node(&mut self, address: PeerAddress) {
        if self.list_unanswered_required_peers().is_empty() {
            self.send_message(address, PeerMessage::Standalone);
        }
    }

    pub(super) fn log_refusal(&mut self, address: &str) {
        if !std::mem::replace(&mut self.stale_restore_guard.has_logged_refusal, true) {
            tracing::error!(
                "the node at {address} is a cluster of its own, and admits no other node until it is restarted with \
                 `--join {}`",
                self.config.node.peer_address
            );
        }
    }
}
