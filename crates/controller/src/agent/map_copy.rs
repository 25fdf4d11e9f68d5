//! A node's durable copy of the map.
//!
//! The published map is the controller's, amended with what must work without the controller: nodes that an operator
//! removed, and addresses that nodes announced themselves. Amendments never enter a delta.
//!
//! A stored map or a peer's can be from a history that a rollback has abandoned. The controller's map then replaces it.
//!
//! Invariant: the published map is unconfirmed unless it descends from one that the controller has sent this process.

use super::Agent;
use super::known_nodes::{DiskState, PeerKind};
use crate::messages::{Answer, PeerMessage, Query};
use crate::versioned_map::{BOOTSTRAP_VERSION, MapDelta, VersionedMap};
use crate::{AgentOutput, LocalNode};
use coppicedb_protocol::{
    ClusterMap, DecodeError, MapPosition, MonotonicTime, NodeId, NodeState, PeerAddress, decode, encode,
    format_shard_address, parse_shard_address,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

const WRITE_INTERVAL_PER_RECORD: Duration = Duration::from_millis(4);
/// This many writes of a version that groups require can be ahead of that rate.
const MAX_EARLY_WRITE_COUNT: u32 = 4;
/// The first format version that has [`StoredChanges`].
const STORED_CHANGES_FORMAT_VERSION: u32 = 10;
/// If more records have changed since the latest write of the whole copy, it is written again.
const MAX_STORED_CHANGE_COUNT: usize = 256;

/// The variant is the format version.
#[derive(Serialize, Deserialize)]
enum StoredCopy {
    /// It is only decoded.
    Version1 {
        map: MapDelta,
        removed_nodes: BTreeSet<NodeId>,
    },
    Version2 {
        map: MapDelta,
        removed_nodes: BTreeSet<NodeId>,
        state: DiskState,
    },
    #[cfg(feature = "next-version")]
    NextVersion(DiskState, MapDelta, BTreeSet<NodeId>),
}

/// The changes of the map since a [`StoredCopy`]. They are ignored beside a copy at any other position.
#[derive(Serialize, Deserialize)]
struct StoredChanges {
    base_position: MapPosition,
    delta: MapDelta,
}

/// A `Remove` query that is answered once its removal is durable.
type PendingAnswer = (PeerAddress, u64);

/// The parts of a copy whose changes are written without delay.
#[derive(Clone, Copy, Default, PartialEq)]
struct UrgentFacts {
    state: DiskState,
    epoch_id: Option<u64>,
    has_own_node: bool,
}

#[derive(Default)]
pub(super) struct MapCopy {
    pub versioned: VersionedMap,
    pub published: Arc<ClusterMap>,
    /// Removals that the controller's map does not show yet. A stored map can be too old to have their nodes at all.
    pub removed_nodes: BTreeSet<NodeId>,
    /// For each node that announced another address: the address in the controller's map, and the announced one.
    moved_nodes: BTreeMap<NodeId, (PeerAddress, PeerAddress)>,
    /// The position of the controller's latest update.
    controller_position: MapPosition,
    /// The position of the latest update whose map has this node, or else that of the stored map.
    pub membership_position: MapPosition,
    pub state: DiskState,
    pub durable_state: DiskState,
    durable_version: u64,
    /// Those of the latest write, or else of the stored copy.
    written_facts: UrgentFacts,
    /// The position of the map in that write or copy, without later [`StoredChanges`].
    written_position: MapPosition,
    has_unwritten_changes: bool,
    unwritten_answers: Vec<PendingAnswer>,
    /// The version and the answers of the write in progress.
    write: Option<(u64, Vec<PendingAnswer>)>,
    next_write_at: MonotonicTime,
    /// The later of the feed version and the drop version in the latest write, also one of changes. A group serves under no older map than it has logged.
    written_required_version: u64,
    /// Each early write moves it by one interval between writes.
    next_early_write_at: MonotonicTime,
}

impl MapCopy {
    pub fn from_stored(stored: &[u8], stored_changes: Option<&[u8]>, own_id: NodeId) -> Result<Self, DecodeError> {
        let (map, removed_nodes, state) = match decode(stored)? {
            // It can be an old copy that has led alone. Its own epoch then shows that, unless it precedes all epochs.
            StoredCopy::Version1 { map, removed_nodes } => {
                let state = if map.collect_epochs().0.is_empty() { DiskState::Active } else { DiskState::Confirmed };
                (map, removed_nodes, state)
            }
            StoredCopy::Version2 { map, removed_nodes, state } => (map, removed_nodes, state),
            #[cfg(feature = "next-version")]
            StoredCopy::NextVersion(state, map, removed_nodes) => (map, removed_nodes, state),
        };
        let mut copy =
            Self { removed_nodes, state, durable_state: state, durable_version: map.header.version, ..Self::default() };
        copy.versioned.apply_delta(map);
        copy.written_position = copy.versioned.get_map().get_position();
        if let Some(StoredChanges { base_position, delta }) = stored_changes.map(decode).transpose()?
            && base_position == copy.written_position
            && copy.versioned.can_apply(&delta)
        {
            copy.versioned.apply_delta(delta);
        }
        copy.membership_position = copy.versioned.get_map().get_position();
        copy.written_facts = copy.collect_urgent_facts(own_id);
        Ok(copy)
    }

    fn collect_urgent_facts(&self, own_id: NodeId) -> UrgentFacts {
        let map = self.versioned.get_map();
        let epoch_id = map.get_position().epoch_id;
        UrgentFacts { state: self.state, epoch_id, has_own_node: map.nodes.contains_key(&own_id) }
    }

    /// Returns whether a version that the controller has committed is durable here.
    pub fn has_controller_version(&self) -> bool {
        self.durable_version > BOOTSTRAP_VERSION
    }

    fn is_unconfirmed(&self) -> bool {
        !self.versioned.get_map().descends_from(self.controller_position)
    }

    /// Returns 0 without [`Self::has_controller_version`]. So when an initiator crashes with only its bootstrap map, no
    /// other node has joined, and `init` can be repeated.
    pub fn get_shared_version(&self) -> u64 {
        if self.has_controller_version() { self.published.version } else { 0 }
    }
}

impl Agent {
    /// Receives the completion of an [`AgentOutput::Persist`].
    pub fn handle_persisted(&mut self, now: MonotonicTime) {
        let Some((version, answers)) = self.copy.write.take() else { return };
        self.copy.durable_version = version;
        self.copy.durable_state = self.copy.written_facts.state;
        self.answer_activation_requests();
        for (address, call_id) in answers {
            self.send_message(address, PeerMessage::Answer { call_id, answer: Answer::Removed });
        }
        self.resume_bootstrap(now);
        self.persist_if_due(now);
        self.create_assigned_groups(now);
    }

    /// Returns whether a map with this node precedes, in the node's log, any replica that it gets from now on. With an
    /// earlier stored map, the node would pass for a new one after a rollback of the other disks.
    pub fn can_accept_replica(&self) -> bool {
        self.copy.written_facts.has_own_node
    }

    pub(super) fn set_disk_state(&mut self, now: MonotonicTime, state: DiskState) {
        if std::mem::replace(&mut self.copy.state, state) != state {
            tracing::debug!(?state, "disk state changed");
            self.copy.has_unwritten_changes = true;
            self.persist_if_due(now);
        }
    }

    /// Returns the nodes that an operator has removed, also those that the published map lacks.
    pub fn iterate_removed_nodes(&self) -> impl Iterator<Item = NodeId> {
        let nodes = self.get_map().nodes.values().filter(|node| node.state == NodeState::Removed);
        nodes.map(|node| node.id).chain(self.copy.removed_nodes.iter().copied())
    }

    pub(super) fn is_bootstrap_map_durable(&self) -> bool {
        self.copy.durable_version == BOOTSTRAP_VERSION && self.get_map().version == BOOTSTRAP_VERSION
    }

    pub(super) fn handle_peer_delta(
        &mut self,
        now: MonotonicTime,
        node: &dyn LocalNode,
        kind: PeerKind,
        delta: MapDelta,
    ) {
        let position = self.get_map().get_position();
        if let Some(other_map) = self.build_conflicting_map(&delta) {
            return self.handle_conflicting_map(now, kind, &other_map, delta);
        }
        let is_descendant = delta.collect_epochs().matches_position(position);
        if self.copy.versioned.can_apply(&delta) && (delta.base_version == 0 || is_descendant) {
            let is_trusted = kind == PeerKind::Known || !self.is_data_node() || !self.is_in_cluster();
            let is_confirmed = self.copy.state == DiskState::Confirmed && kind == PeerKind::UnknownDataNode;
            let has_exception = || {
                let mut next = self.copy.versioned.clone();
                next.apply_delta(delta.clone());
                self.can_take_unknown_map(node, kind, next.get_map())
            };
            if !(is_trusted || (is_descendant && (is_confirmed || has_exception()))) {
                return;
            }
            if self.copy.state == DiskState::Rejoining && !self.has_other_data_node() {
                self.restart_restore_guard();
            }
            self.adopt_delta(now, delta);
        }
        self.gossip.finish_pull(now);
    }

    /// Returns the map of `delta` if it has another history of this cluster.
    fn build_conflicting_map(&self, delta: &MapDelta) -> Option<Arc<ClusterMap>> {
        let map = self.get_map();
        let other_map = delta.build_conflicting_map(map.get_position())?;
        (other_map.cluster_id == map.cluster_id && other_map.conflicts_with(map)).then_some(other_map)
    }

    /// Only a gateway changes its history for a peer's: if that supersedes its own, or if it does not reach the
    /// controller. Its own map can lack every member of the controller, so a later version need not be from a known node.
    /// Otherwise the pull stays unanswered, so that its repetitions back off.
    fn handle_conflicting_map(&mut self, now: MonotonicTime, kind: PeerKind, other_map: &ClusterMap, delta: MapDelta) {
        let map = self.get_map();
        let is_superseded = other_map.supersedes_map(map);
        if self.is_data_node() {
            if is_superseded && kind != PeerKind::Gateway {
                self.mark_as_old_copy();
            }
        } else if is_superseded
            || (!self.is_controller_reachable(now)
                && !map.supersedes_map(other_map)
                && (kind == PeerKind::Known || other_map.version > map.version))
        {
            self.adopt_delta(now, delta);
            self.gossip.finish_pull(now);
        }
    }

    /// Receives the map of an update: the controller is at `position`, to which `delta` leads.
    pub(super) fn handle_controller_delta(
        &mut self,
        now: MonotonicTime,
        position: MapPosition,
        delta: Option<MapDelta>,
    ) {
        if let Some(other_map) = delta.as_ref().and_then(|delta| self.build_conflicting_map(delta)) {
            if self.has_replicas && other_map.supersedes_map(self.get_map()) {
                return self.mark_as_old_copy();
            }
            // The node can have got its first replica since it asked.
            let has_foreign_replicas = self.has_replicas && !other_map.has_data_node(self.config.node.id);
            if has_foreign_replicas || self.get_map().supersedes_map(&other_map) {
                return;
            }
        }
        self.copy.controller_position = position;
        let map = self.get_map();
        let is_applicable = |delta: &MapDelta| {
            let has_base = delta.base_version == 0
                || (delta.base_version <= map.version && delta.collect_epochs().matches_position(map.get_position()));
            has_base && delta.header.cluster_id == map.cluster_id && !map.descends_from(position)
        };
        if let Some(delta) = delta.filter(is_applicable) {
            self.adopt_delta(now, delta);
        } else if map.is_unconfirmed != self.copy.is_unconfirmed() {
            self.publish_map(now);
        }
        self.advance_membership_position(now);
        if !self.copy.is_unconfirmed() {
            self.set_disk_state(now, DiskState::Confirmed);
        }
    }

    /// Also discards the pending removals of an abandoned history.
    fn advance_membership_position(&mut self, now: MonotonicTime) {
        let copy = &mut self.copy;
        if copy.is_unconfirmed() || !copy.published.nodes.contains_key(&self.config.node.id) {
            return;
        }
        let previous_position = std::mem::replace(&mut copy.membership_position, copy.controller_position);
        if copy.published.epochs.contradicts_position(previous_position) {
            tracing::warn!(
                abandoned_version = previous_position.version,
                "disks were rolled back; the controller's map has replaced this node's, which had another history"
            );
            copy.removed_nodes.clear();
            copy.has_unwritten_changes = true;
            self.publish_map(now);
        }
    }

    pub(super) fn adopt_delta(&mut self, now: MonotonicTime, delta: MapDelta) {
        if !self.is_in_cluster() {
            tracing::info!(cluster_id = format_args!("{:x}", delta.header.cluster_id), "entering a cluster");
            self.gossip.next_ping_at = self.gossip.next_ping_at.min(now + super::gossip::PING_INTERVAL);
        }
        self.copy.versioned.apply_delta(delta);
        self.copy.has_unwritten_changes = true;
        self.persist_if_due(now);
        self.publish_map(now);
    }

    pub(super) fn remove_nodes(
        &mut self,
        now: MonotonicTime,
        node_ids: Vec<NodeId>,
        address: PeerAddress,
        call_id: u64,
    ) {
        let copy = &mut self.copy;
        let is_known =
            |node_id: &NodeId| copy.removed_nodes.contains(node_id) || copy.published.is_node_removed(*node_id);
        if node_ids.iter().all(is_known) && !copy.has_unwritten_changes && copy.write.is_none() {
            return self.send_message(address, PeerMessage::Answer { call_id, answer: Answer::Removed });
        }
        self.copy.removed_nodes.extend(node_ids);
        self.copy.unwritten_answers.push((address, call_id));
        self.copy.has_unwritten_changes = true;
        self.persist_if_due(now);
        self.publish_map(now);
    }

    /// A removal is sent to the nodes of the map. After a power loss, every stored map can lack a new node that is
    /// already a voter of the controller, and whose rejoin waits for the removed one.
    pub(super) fn forward_removals(&mut self, address: PeerAddress) {
        if !self.copy.removed_nodes.is_empty() {
            let query = Query::Remove(self.copy.removed_nodes.iter().copied().collect());
            let call_id = self.allocate_call_id();
            self.send_message(address, PeerMessage::Query { call_id, query });
        }
    }

    /// Repeats the pending removals to the peers of the node's replicas while no controller can publish them. A peer can
    /// have been down at the command, or be removed itself, and its rejoin can be what the controller's quorum lacks.
    pub(super) fn spread_removals(&mut self, now: MonotonicTime, node: &dyn LocalNode) {
        let own_id = self.config.node.id;
        if self.copy.removed_nodes.is_empty()
            || self.is_controller_reachable(now)
            || self.get_map().is_node_removed(own_id)
        {
            return;
        }
        let map = self.get_map().clone();
        for peer in node.list_replica_peers().iter().filter(|&&id| id != own_id).filter_map(|id| map.nodes.get(id)) {
            self.forward_removals(peer.peer_address.clone());
        }
    }

    pub(super) fn observe_address(&mut self, now: MonotonicTime, node_id: NodeId, address: &PeerAddress) {
        if self.get_map().nodes.get(&node_id).is_some_and(|node| node.peer_address != *address)
            && let Some(node) = self.copy.versioned.get_map().nodes.get(&node_id)
        {
            self.copy.moved_nodes.insert(node_id, (node.peer_address.clone(), address.clone()));
            self.publish_map(now);
        }
    }

    /// Without a controller, the map keeps the previous address of a moved process, where its shards would be queried.
    pub(super) fn observe_own_addresses(&mut self, now: MonotonicTime) {
        let map = self.get_map().clone();
        let own_address = self.config.node.peer_address.clone();
        let Some(own) = map.nodes.get(&self.config.node.id) else { return };
        for shard in map.nodes.values().filter(|node| node.process_id == own.process_id) {
            let shard_index = parse_shard_address(&shard.peer_address).1;
            let address = format_shard_address(parse_shard_address(&own_address).0, shard_index);
            self.observe_address(now, shard.id, &address);
        }
    }

    pub(super) fn publish_map(&mut self, now: MonotonicTime) {
        let copy = &mut self.copy;
        let mut map = copy.versioned.get_map().clone();
        if copy.is_unconfirmed() {
            Arc::make_mut(&mut map).is_unconfirmed = true;
        }
        copy.removed_nodes.retain(|&id| !map.is_node_removed(id));
        copy.moved_nodes
            .retain(|id, (old, new)| old != new && map.nodes.get(id).is_some_and(|n| n.peer_address == *old));
        for &node_id in &copy.removed_nodes {
            Arc::make_mut(&mut map).nodes.entry(node_id).and_modify(|node| node.state = NodeState::Removed);
        }
        for (&node_id, (_, address)) in &copy.moved_nodes {
            Arc::make_mut(&mut map).nodes.entry(node_id).and_modify(|node| node.peer_address = address.clone());
        }
        let own_id = self.config.node.id;
        if map.is_node_removed(own_id) && !copy.published.is_node_removed(own_id) {
            tracing::error!(node_id = %own_id, "this node was removed; once `coppice status` shows no unavailable group, empty its data directory to join as a new node");
        }
        copy.published = map.clone();
        self.outputs.push(AgentOutput::PublishMap(map));
        self.index_known_nodes();
        self.reporting.observe_map_change(now);
        self.check_zone_count();
    }

    /// Writes the whole copy, at a rate that falls with its size unless the write is awaited. A version that groups
    /// require does not wait for that rate: only the changes since the latest write are then stored.
    pub(super) fn persist_if_due(&mut self, now: MonotonicTime) {
        let copy = &mut self.copy;
        let facts = copy.collect_urgent_facts(self.config.node.id);
        let is_awaited =
            !copy.has_controller_version() || !copy.unwritten_answers.is_empty() || facts != copy.written_facts;
        let required_version = copy.versioned.get_map().feeds.version.max(copy.versioned.get_map().drop_version);
        let is_early = required_version > copy.written_required_version && now >= copy.next_early_write_at;
        if !copy.has_unwritten_changes || copy.write.is_some() {
            return;
        }
        if !(is_awaited || is_early || now >= copy.next_write_at) {
            if required_version <= copy.written_required_version || self.format_version < STORED_CHANGES_FORMAT_VERSION
            {
                return;
            }
            let delta = copy.versioned.build_delta(copy.written_position.version);
            if delta.base_version != 0 && delta.records.len() <= MAX_STORED_CHANGE_COUNT {
                copy.written_required_version = required_version;
                let changes = StoredChanges { base_position: copy.written_position, delta };
                return self.outputs.push(AgentOutput::PersistChanges(encode(&changes)));
            }
        }
        let map = copy.versioned.build_delta(0);
        let interval = WRITE_INTERVAL_PER_RECORD * map.records.len() as u32;
        if is_early {
            let unused_time = (now - copy.next_early_write_at).min(interval * MAX_EARLY_WRITE_COUNT);
            copy.next_early_write_at = MonotonicTime(now.0 - unused_time.as_nanos() as u64) + interval;
        }
        copy.written_required_version = required_version;
        copy.has_unwritten_changes = false;
        copy.written_facts = facts;
        copy.written_position = copy.versioned.get_map().get_position();
        copy.next_write_at = now + interval;
        copy.write = Some((map.header.version, std::mem::take(&mut copy.unwritten_answers)));
        let (removed_nodes, state) = (copy.removed_nodes.clone(), copy.state);
        let stored = match self.format_version {
            #[cfg(feature = "next-version")]
            crate::next_version::NEXT_FORMAT_VERSION.. => StoredCopy::NextVersion(state, map, removed_nodes),
            _ => StoredCopy::Version2 { map, removed_nodes, state },
        };
        self.outputs.push(AgentOutput::Persist(encode(&stored)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_copy_without_an_epoch_opens_as_active() {
        let stored = StoredCopy::Version1 { map: VersionedMap::default().build_delta(0), removed_nodes: [].into() };
        let copy = MapCopy::from_stored(&encode(&stored), None, NodeId(1)).unwrap();
        assert_eq!([copy.state, copy.durable_state], [DiskState::Active; 2]);
    }

    #[test]
    fn test_copy_of_directory_version_8_opens_as_confirmed() {
        let mut map = VersionedMap::default().build_delta(0);
        map.records.push((1, crate::versioned_map::Record::Epoch(1, Some(7))));
        let stored = StoredCopy::Version1 { map, removed_nodes: [].into() };
        let copy = MapCopy::from_stored(&encode(&stored), None, NodeId(1)).unwrap();
        assert_eq!([copy.state, copy.durable_state], [DiskState::Confirmed; 2]);
    }

    #[test]
    fn test_changes_apply_only_to_the_copy_at_their_base_position() {
        let build_delta = |base_version, version, epoch_id| {
            let mut delta = MapDelta { base_version, ..VersionedMap::default().build_delta(0) };
            delta.header.version = version;
            delta.records.push((1, crate::versioned_map::Record::Epoch(1, Some(epoch_id))));
            delta
        };
        let base_position = MapPosition { version: 5, epoch_id: Some(7) };
        let changes = encode(&StoredChanges { base_position, delta: build_delta(5, 8, 7) });
        for (version, epoch_id, expected_version) in [(5, 7, 8), (5, 6, 5), (4, 7, 4), (6, 7, 6), (9, 7, 9)] {
            let map = build_delta(0, version, epoch_id);
            let stored = StoredCopy::Version2 { map, removed_nodes: [].into(), state: DiskState::Confirmed };
            let copy = MapCopy::from_stored(&encode(&stored), Some(&changes), NodeId(1)).unwrap();
            assert_eq!(copy.versioned.get_map().version, expected_version, "version={version}, epoch_id={epoch_id}");
        }
    }
}
