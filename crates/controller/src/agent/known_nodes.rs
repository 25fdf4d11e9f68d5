//! Decides whose messages and whose map a data node takes. An old disk can start a second history with the same cluster
//! id, node ids and Raft terms, but it has never heard of the nodes that joined after it was copied.
//!
//! A node *knows* the data nodes of its map that are not removed, those of its own process, and the peers of its
//! replicas. See `journal/decisions/700-known-nodes.md`.
//!
//! Invariant: from a reboot until a controller's leader that it knows has answered it, a node comes to know further nodes
//! only through those that it knows. The one exception needs all of those to have left the cluster. It ends before any
//! replica of the process finishes its rejoin, unless an operator's removals have ended the controller's quorum.

use super::Agent;
use crate::LocalNode;
use crate::messages::PeerMessage;
use crate::topology::list_named_nodes;
use coppicedb_protocol::{
    ClusterMap, MapPosition, MonotonicTime, NodeId, NodeRecord, NodeState, PeerAddress, is_same_process,
    parse_shard_address,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

const ACTIVATION_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// What a shard has learned about its disk since its last reboot. It is stored with the map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum DiskState {
    /// The controller has answered, so the map belongs to the current history.
    #[default]
    Confirmed,
    /// The disk can be an old copy, and no replica has finished its rejoin.
    Rejoining,
    /// The disk can be an old copy, whose replicas can have started a history of their own.
    Active,
}

/// The sender of a message, as its receiver sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PeerKind {
    Known,
    UnknownDataNode,
    Gateway,
}

/// The step from [`DiskState::Rejoining`] to [`DiskState::Active`]. Shard 0 takes it first, and only shard 0 takes an
/// unknown node's map while it is rejoining. So no shard gets such a map from its process after it has led alone.
#[derive(Default)]
pub(super) struct Activation {
    next_request_at: MonotonicTime,
    /// The shards that wait until the state of shard 0 is durable, with the positions of their maps.
    waiting_shards: BTreeMap<PeerAddress, MapPosition>,
}

impl Agent {
    /// Sets whether the node has a replica or a part of a snapshot.
    pub fn set_has_replicas(&mut self, has_replicas: bool) {
        self.has_replicas = has_replicas;
    }

    /// Returns false for a gateway-only node without replicas, which accepts every node's replies and map.
    pub fn is_data_node(&self) -> bool {
        self.has_replicas || !self.is_in_gateway_process(&self.config.node)
    }

    /// Returns whether the map makes `node_id` a known node. The peers of the node's replicas are known too.
    pub fn is_known_by_map(&self, node_id: NodeId) -> bool {
        self.known_node_ids.contains(&node_id)
    }

    /// Returns whether this is the only data node of its map, and has yet to start an epoch since its reboot. If it is an
    /// old copy, the map of the grown cluster still descends from its own.
    pub fn is_unconfirmed_single_node(&self) -> bool {
        self.copy.state != DiskState::Confirmed && !self.has_other_data_node()
    }

    pub(super) fn index_known_nodes(&mut self) {
        let map = self.get_map();
        let is_member = |node: &&NodeRecord| node.state != NodeState::Removed || self.is_in_own_process(node);
        let data_nodes = map.nodes.values().filter(|node| !self.is_in_gateway_process(node));
        // A node that was restarted as gateway-only keeps its replicas until they have moved.
        let has_gateway = map.nodes.values().any(|node| node.is_gateway_only);
        let named_ids = map.groups.values().take_while(|_| has_gateway).flat_map(list_named_nodes);
        let nodes = data_nodes.chain(named_ids.filter_map(|node_id| map.nodes.get(&node_id)));
        self.known_node_ids = nodes.filter(is_member).map(|node| node.id).collect();
    }

    pub(super) fn classify_peer(
        &self,
        node: &dyn LocalNode,
        peer_id: NodeId,
        address: &str,
        is_gateway: bool,
    ) -> PeerKind {
        if self.is_known_by_map(peer_id) {
            PeerKind::Known
        } else if is_gateway {
            PeerKind::Gateway
        } else if is_same_process(address, &self.config.node.peer_address)
            || node.list_replica_peers().contains(&peer_id)
        {
            PeerKind::Known
        } else {
            PeerKind::UnknownDataNode
        }
    }

    /// Returns the known nodes of the map that are in other processes.
    pub(super) fn iterate_known_peers(&self) -> impl Iterator<Item = &NodeRecord> {
        self.get_map().nodes.values().filter(|node| self.is_known_by_map(node.id) && !self.is_in_own_process(node))
    }

    /// Returns whether the members of the controller that are not removed are no majority. Until a recovery starts an
    /// epoch, no map can then confirm this node's, and the recovery must continue from the newest one.
    pub(super) fn has_lost_controller(&self) -> bool {
        let map = self.get_map();
        let members = map.get_controller_members();
        !members.is_empty() && 2 * members.iter().filter(|&&id| map.is_node_removed(id)).count() >= members.len()
    }

    /// Returns whether this data node may take `map`, which descends from its own, from a node that it does not know.
    pub(super) fn can_take_unknown_map(&self, node: &dyn LocalNode, kind: PeerKind, map: &ClusterMap) -> bool {
        let own = &self.config.node;
        let is_remaining = |node_id: NodeId| {
            !self.get_map().is_node_removed(node_id)
                && !map.is_node_removed(node_id)
                && map.nodes.get(&node_id).is_some_and(|node| !self.is_in_own_process(node))
        };
        let mut known_ids = self.known_node_ids.iter().copied().chain(node.list_replica_peers());
        // A gateway can be the only running node that knows of the growth of a one-node cluster.
        let shows_growth = !self.has_other_data_node()
            && map.nodes.values().any(|node| !node.is_gateway_only && !self.is_in_own_process(node));
        let is_alone = own.shard_index == 0 && !known_ids.any(is_remaining);
        if self.has_lost_controller() {
            let is_new_data_node = |node: &NodeRecord| !node.is_gateway_only && !self.get_map().has_data_node(node.id);
            return is_alone || self.copy.state == DiskState::Confirmed || !map.nodes.values().any(is_new_data_node);
        }
        self.copy.state == DiskState::Rejoining && is_alone && (kind != PeerKind::Gateway || shows_growth)
    }

    /// Notes that the node has started without a valid restart marker. The resulting [`crate::AgentOutput::Persist`] must
    /// be durable before a marker is written, or else a restart of the process would skip the check.
    pub fn begin_rejoin(&mut self, now: MonotonicTime) {
        if self.is_in_cluster() && self.copy.state == DiskState::Confirmed {
            self.copy.durable_state = DiskState::Rejoining;
            self.set_disk_state(now, DiskState::Rejoining);
        }
    }

    /// Returns whether a replica may finish its rejoin.
    pub fn can_finish_rejoin(&self) -> bool {
        self.copy.durable_state != DiskState::Rejoining
    }

    /// Notes that a replica waits only for [`Self::can_finish_rejoin`].
    pub fn request_activation(&mut self, now: MonotonicTime) {
        if self.config.node.shard_index == 0 {
            self.activate_shard(now);
        } else if self.copy.state == DiskState::Rejoining && now >= self.activation.next_request_at {
            self.activation.next_request_at = now + ACTIVATION_RETRY_INTERVAL;
            let first_shard_address = parse_shard_address(&self.config.node.peer_address).0.into();
            self.send_message(first_shard_address, PeerMessage::Activate(self.get_map().get_position()));
        }
    }

    pub(super) fn activate_shard(&mut self, now: MonotonicTime) {
        if self.copy.state == DiskState::Rejoining {
            self.set_disk_state(now, DiskState::Active);
        }
    }

    pub(super) fn handle_activation_request(
        &mut self,
        now: MonotonicTime,
        address: PeerAddress,
        position: MapPosition,
    ) {
        self.activate_shard(now);
        self.activation.waiting_shards.insert(address, position);
        self.answer_activation_requests();
    }

    pub(super) fn answer_activation_requests(&mut self) {
        if !self.can_finish_rejoin() {
            return;
        }
        for (address, position) in std::mem::take(&mut self.activation.waiting_shards) {
            let is_behind = position.version < self.copy.get_shared_version();
            let delta = is_behind.then(|| self.copy.versioned.build_delta_since(position));
            self.send_message(address, PeerMessage::Activated(delta));
        }
    }
}
