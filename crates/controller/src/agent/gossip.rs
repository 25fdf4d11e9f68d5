//! Spreads the map from peer to peer.
//!
//! A node pulls from any peer that shows a higher version, one pull at a time, so each node fetches each change about
//! once. Each member also pings its successors in the order of node ids. That connects nodes that share no group, and
//! reaches an emptied node that has no usable join address.
//!
//! Members do not pull from a gateway, whose map outlives a rollback of all data nodes. Only a cluster's single data
//! node does, because a gateway can be the only peer that knows of a growth since its disk was copied. So does a node
//! whose controller is lost, because a gateway can be the only peer with the last version.
//!
//! The controller's members also ping the data nodes that are down, and so does any member that does not reach it. A node
//! that returns can have missed the arrival of every running node, and must learn of them before it takes part in a recovery.
//! It can have missed its own removal too, so they also ping the removed ones while a group has no leader.

use super::Agent;
use super::known_nodes::{DiskState, PeerKind};
use crate::messages::PeerMessage;
use crate::topology::{get_report_interval, list_named_nodes};
use coppicedb_protocol::{
    GroupId, MapPosition, MonotonicTime, NodeId, NodeRecord, NodeState, PeerAddress, parse_shard_address,
};
use std::{collections::BTreeSet, time::Duration};

pub(super) const PING_INTERVAL: Duration = Duration::from_millis(500);
const REDISCOVERY_DELAY: Duration = Duration::from_secs(3);
const SUCCESSOR_COUNT: usize = 2;
/// The most nodes that are down, and the most removed ones, that a node outside the controller pings in one interval.
const DOWN_PING_COUNT: usize = 2;
/// It doubles with each pull that gets no answer, since repeating a large one overloads its source further.
const PULL_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_PULL_TIMEOUT_EXPONENT: u32 = 3;
/// The most pulls that unknown nodes cause in one report interval, which grows with the size of the map.
const UNKNOWN_PULLS_PER_REPORT: u32 = 5;

#[derive(Default)]
pub(super) struct Gossip {
    pub next_ping_at: MonotonicTime,
    pull_expires_at: MonotonicTime,
    unanswered_pull_count: u32,
    pull_address: Option<PeerAddress>,
    next_unknown_pull_at: MonotonicTime,
    unknown_pull_count: usize,
    next_join_ping_at: MonotonicTime,
    /// The number of pings to nodes that are down, which go to each in turn.
    down_ping_count: usize,
    /// From this time until its first update, a restarted node suspects that all addresses in its map are outdated.
    rediscovery_at: Option<MonotonicTime>,
}

impl Gossip {
    pub fn new(now: MonotonicTime, has_stored_map: bool) -> Self {
        Self { rediscovery_at: has_stored_map.then(|| now + REDISCOVERY_DELAY), ..Self::default() }
    }

    pub fn finish_pull(&mut self, now: MonotonicTime) {
        self.pull_expires_at = now;
        self.unanswered_pull_count = 0;
    }
}

impl Agent {
    /// Notes the map version in a frame from a node of the same cluster.
    pub fn observe_map_version(&mut self, now: MonotonicTime, peer: NodeId, version: u64) {
        // The reply to a report brings the change, and is probably in this frame.
        let controller = self.get_map().groups.get(&GroupId::CONTROLLER).and_then(|group| group.members.first());
        let is_reply_due = self.reporting.is_awaiting_reply() && controller == Some(&peer);
        if version > self.get_map().version
            && !is_reply_due
            && let Some(node) = self.get_map().nodes.get(&peer)
        {
            let kind = if self.is_in_gateway_process(node) { PeerKind::Gateway } else { PeerKind::Known };
            self.pull_map(now, &node.peer_address.clone(), version, kind);
        }
    }

    /// Notes that the connection to `address` closed. A pull that it has lost shows no overload, so it causes no
    /// backoff.
    pub fn handle_disconnect(&mut self, now: MonotonicTime, address: &PeerAddress) {
        if self.gossip.pull_address.take_if(|pull_address| pull_address == address).is_some() {
            self.gossip.finish_pull(self.gossip.pull_expires_at.min(now + PULL_TIMEOUT));
        }
    }

    /// Returns false for a retired shard of a data node, although its record is gateway-only too.
    pub(super) fn is_in_gateway_process(&self, node: &NodeRecord) -> bool {
        node.is_gateway_only && self.get_map().nodes.get(&node.process_id).is_none_or(|first| first.is_gateway_only)
    }

    pub(super) fn pull_map(&mut self, now: MonotonicTime, address: &PeerAddress, version: u64, kind: PeerKind) {
        if version <= self.get_map().version
            || (kind == PeerKind::Gateway && self.has_other_data_node() && !self.has_lost_controller())
        {
            return;
        }
        if kind == PeerKind::Known || !self.is_data_node() {
            let known_position = self.get_map().get_position();
            self.start_pull(now, address, PeerMessage::PullMap { known_position });
        } else if kind == PeerKind::UnknownDataNode
            || self.copy.state == DiskState::Rejoining
            || self.has_lost_controller()
        {
            self.history_conflicts.newer_unknown_node = Some((now, version, address.clone()));
            self.handle_unknown_sender(now, address);
        }
    }

    /// Notes that the node at `address` is unknown or may have another history, and pulls the maps that can tell. These
    /// pulls can fail for as long as that node runs, so they do not delay those of [`Self::start_pull`].
    pub fn handle_unknown_sender(&mut self, now: MonotonicTime, address: &PeerAddress) {
        self.history_conflicts.unknown_contact_at = self.is_data_node().then_some(now);
        let is_served_by_controller = !self.is_data_node() && self.is_controller_reachable(now);
        if now < self.gossip.next_unknown_pull_at || is_served_by_controller || self.is_old_copy() {
            return;
        }
        self.gossip.next_unknown_pull_at = now + get_report_interval(self.get_map()) / UNKNOWN_PULLS_PER_REPORT;
        self.gossip.unknown_pull_count += 1;
        let mut addresses = vec![address.clone()];
        if self.copy.state != DiskState::Confirmed {
            let index = self.gossip.unknown_pull_count % self.iterate_known_peers().count().max(1);
            addresses.extend(self.iterate_known_peers().nth(index).map(|node| node.peer_address.clone()));
        }
        for address in addresses {
            self.send_message(address, PeerMessage::PullMap { known_position: self.get_map().get_position() });
        }
    }

    /// Sends `message`, which asks for a map, unless a pull is in progress.
    pub(super) fn start_pull(&mut self, now: MonotonicTime, address: &PeerAddress, message: PeerMessage) {
        if now >= self.gossip.pull_expires_at {
            self.gossip.pull_expires_at = now + PULL_TIMEOUT * (1 << self.gossip.unanswered_pull_count);
            self.gossip.unanswered_pull_count = (self.gossip.unanswered_pull_count + 1).min(MAX_PULL_TIMEOUT_EXPONENT);
            self.gossip.pull_address = Some(address.clone());
            self.send_message(address.clone(), message);
        }
    }

    /// An unknown data node whose position precedes all epochs could not tell that the map has another history.
    pub(super) fn answer_pull(&mut self, kind: PeerKind, address: PeerAddress, known_position: MapPosition) {
        if kind != PeerKind::UnknownDataNode || self.get_map().epochs.find_epoch(known_position.version).is_some() {
            self.serve_map(address, known_position);
        }
    }

    /// Sends the map if it is newer than `known_position`, or can have another history.
    pub(super) fn serve_map(&mut self, address: PeerAddress, known_position: MapPosition) {
        let version = self.copy.get_shared_version();
        let has_other_epoch = version > 0 && self.get_map().epochs.contradicts_position(known_position);
        if (known_position.version < version || has_other_epoch) && self.can_admit(&address) {
            self.send_message(address, PeerMessage::Map(self.copy.versioned.build_delta_since(known_position)));
        }
    }

    pub(super) fn send_discovery_pings(&mut self, now: MonotonicTime) {
        let map = self.copy.versioned.get_map();
        let own = &self.config.node;
        let is_registered = map.nodes.get(&own.id).is_some_and(|node| node.peer_address == own.peer_address);
        let interval = if self.is_in_cluster() { PING_INTERVAL } else { self.bootstrap.get_ping_interval(now) };
        self.gossip.next_ping_at = now + interval;

        let first_shard_address = parse_shard_address(&own.peer_address).0.into();
        let nodes = &self.copy.published.nodes;
        let is_other_member = |node: &&NodeRecord| node.id != own.id && node.state != NodeState::Removed;
        let iterate_members = || self.copy.published.iterate_nodes_from(own.id).filter(is_other_member);
        let mut addresses: BTreeSet<&PeerAddress> =
            iterate_members().take(SUCCESSOR_COUNT).map(|node| &node.peer_address).collect();
        let is_in_controller = map.get_controller_members().contains(&own.id);
        if is_in_controller || (own.shard_index == 0 && !self.is_controller_reachable(now)) {
            let is_absent =
                |node: &&NodeRecord| node.state != NodeState::Up && node.shard_index == 0 && !node.is_gateway_only;
            let (removed_nodes, down_nodes): (Vec<_>, _) = (self.copy.published.iterate_nodes_from(own.id))
                .filter(is_absent)
                .partition(|node| node.state == NodeState::Removed);
            let removed_nodes = if self.is_cluster_available(now) { Vec::new() } else { removed_nodes };
            for nodes in [down_nodes, removed_nodes] {
                let count = if is_in_controller { nodes.len() } else { DOWN_PING_COUNT.min(nodes.len()) };
                let indexes = (0..count).map(|offset| (self.gossip.down_ping_count + offset) % nodes.len());
                addresses.extend(indexes.map(|index| &nodes[index].peer_address));
            }
            self.gossip.down_ping_count += DOWN_PING_COUNT;
        }
        let is_join_ping_due = now >= self.gossip.next_join_ping_at || !self.is_in_cluster();
        if is_join_ping_due {
            self.gossip.next_join_ping_at = now + get_report_interval(map);
        }
        if is_join_ping_due && !is_registered {
            // The peers need this node's new address even if the controller has no quorum without it.
            let groups = map.groups.values();
            let groups = groups.filter(|group| group.id == GroupId::CONTROLLER || group.members.contains(&own.id));
            addresses.extend(groups.flat_map(list_named_nodes).filter_map(|id| Some(&nodes.get(&id)?.peer_address)));
            addresses.extend(&self.config.join_addresses);
            addresses.insert(&first_shard_address);
        } else if is_join_ping_due {
            // A node that was removed and emptied may be waiting at a join address.
            let is_map_suspect =
                !self.reporting.has_reached_controller() && self.gossip.rediscovery_at.is_some_and(|time| now >= time);
            let is_unused =
                |address: &&PeerAddress| is_map_suspect || iterate_members().all(|node| node.peer_address != **address);
            addresses.extend(self.config.join_addresses.iter().filter(is_unused));
        }
        addresses.remove(&own.peer_address);
        for address in addresses.into_iter().cloned().collect::<Vec<_>>() {
            self.send_message(address, PeerMessage::Hello { needs_reply: !is_registered });
        }
    }
}
