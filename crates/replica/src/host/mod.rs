//! The owner of a node's storage and replicas, and the turn in which they run.
//!
//! Invariant: a node has at most one replica of a group, and only this module's children create or destroy one.

mod damage;
mod disk_proofs;
mod dispatch;
mod exhaustion;
pub(crate) mod exports;
mod generations;
mod imports;
mod installation;
mod leader;
mod log_retention;
mod oversized_copies;
mod salvage;
mod stream_window;
mod survival;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppicedb_protocol::{ClusterMap, GroupId, LogIndex, MonotonicTime, NodeId, encode};
use coppicedb_storage::{CheckpointId, DamagedRange, LogSequence, Recovery, Storage};
use rustc_hash::FxHashMap;

pub use self::disk_proofs::DiskObjection;
use crate::context::Context;
use crate::identity::{CommittedState, Configuration, LogPosition, ReplicaId};
use crate::records::{NodeState, Record, ReplicaState, ReplicaStates, recover_state};
use crate::replica::Replica;
use crate::{ChecksumState, GroupStatus, ReplicaConfig, ReplicaMessage, ReplicaStatistics};

/// A change on which the node must act.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaEvent {
    /// This node leads the group, and its store holds every write of earlier terms.
    LeadershipGained(GroupId),
    /// The leadership has ended. Its barriers that have not passed by now never will.
    LeadershipLost(GroupId),
    /// Barriers of the group may have passed.
    BarriersPassed(GroupId),
    /// The local replica has learned of a leader, or has lost it.
    LeaderChanged {
        /// The group.
        group_id: GroupId,
        /// The leader's node.
        leader: Option<NodeId>,
    },
}

/// The replicas, and the list of those that the current turn has given work.
#[derive(Default)]
struct Replicas {
    by_group: FxHashMap<GroupId, Box<Replica>>,
    queue: Vec<GroupId>,
}

impl Replicas {
    fn get_replica(&self, group_id: GroupId) -> Option<&Replica> {
        self.by_group.get(&group_id).map(Box::as_ref)
    }

    /// Returns the replica, and schedules it for the end of the turn.
    fn touch_replica(&mut self, group_id: GroupId) -> Option<&mut Replica> {
        let replica = self.by_group.get_mut(&group_id)?;
        if !std::mem::replace(&mut replica.is_queued, true) {
            self.queue.push(group_id);
        }
        Some(replica)
    }

    fn touch_all(&mut self, mut update: impl FnMut(&mut Replica)) {
        self.queue.clear();
        for (&group_id, replica) in &mut self.by_group {
            replica.is_queued = true;
            self.queue.push(group_id);
            update(replica);
        }
    }

    fn insert_replica(&mut self, replica: Replica) {
        let group_id = replica.core.group_id;
        let previous = self.by_group.insert(group_id, Box::new(replica));
        assert!(previous.is_none(), "the node already has a replica of group_id={group_id}");
        self.touch_replica(group_id);
    }
}

/// All replicas of one node, and its storage.
pub struct ReplicaHost {
    context: Context,
    node_state: NodeState,
    replicas: Replicas,
    imports: imports::Imports,
    oversized_copies: oversized_copies::OversizedCopies,
    snapshot_requests: exhaustion::SnapshotRequests,
    /// Damaged ranges, each with the last record of its loss.
    unsynced_damage: VecDeque<(LogSequence, DamagedRange)>,
    timers: BinaryHeap<Reverse<(MonotonicTime, GroupId)>>,
    next_tick: MonotonicTime,
}

impl ReplicaHost {
    /// Recovers the replicas. A disk that has no node id yet adopts `new_node_id`, durably with the next sync.
    ///
    /// `seed` must differ between all starts of all nodes. Call [`Self::set_placement`] and [`Self::set_removed_nodes`]
    /// with the stored cluster map before the first turn.
    pub fn open(
        mut storage: Storage,
        recovery: Recovery,
        config: ReplicaConfig,
        new_node_id: NodeId,
        seed: u64,
        now: MonotonicTime,
    ) -> Self {
        let is_current = recovery.is_current;
        let (mut node_state, states, mut lost_ranges) = recover_state(&mut storage, recovery);
        let mut context = Context::new(node_state.node_id.unwrap_or(new_node_id), config, storage, seed, now);
        if node_state.node_id.is_none() {
            assert!((1..1 << 40).contains(&new_node_id.0), "new_node_id={new_node_id} is outside 1..2^40");
            node_state.node_id = Some(new_node_id);
            context.append_record(&Record::SetNodeId(new_node_id));
        }
        let mut replicas = Replicas::default();
        for (group_id, state) in states {
            let mut replica = Replica::new(&mut context, group_id, state);
            replica.core.lost_ranges.add_ranges(lost_ranges.remove(&replica.core.store_id).unwrap_or_default());
            replicas.insert_replica(replica);
        }
        let mut host = Self {
            context,
            node_state,
            replicas,
            imports: Default::default(),
            oversized_copies: Default::default(),
            snapshot_requests: Default::default(),
            unsynced_damage: VecDeque::new(),
            timers: BinaryHeap::new(),
            next_tick: now,
        };
        host.load_generations();
        host.load_spilled_logs();
        host.load_failed_repairs();
        host.handle_damage();
        let has_resume_token = host.load_disk_proofs();
        if !is_current || has_resume_token {
            host.begin_node_rejoin();
            host.context.storage.enable_marker();
        }
        host
    }

    /// Makes every replica rejoin, under a new incarnation so that leaders forget what the old one acknowledged.
    fn begin_node_rejoin(&mut self) {
        let context = &mut self.context;
        context.append_record(&Record::BeginRejoin);
        context.has_begun_rejoin = true;
        context.incarnation = context.rng.u32(1..);
        context.outbox.discard_queued_messages();
        self.replicas.touch_all(|replica| replica.begin_rejoin(context));
        self.advance_generation();
    }

    /// Returns whether a replica has yet to prove that the disk is current.
    pub fn is_rejoining(&self) -> bool {
        self.replicas.by_group.values().any(|replica| replica.is_rejoining())
    }

    /// Returns the id of this data directory.
    pub fn get_node_id(&self) -> NodeId {
        self.context.node_id
    }

    /// Returns the storage, for its health, statistics and failure.
    pub fn get_storage(&self) -> &Storage {
        &self.context.storage
    }

    /// Returns the storage, to take its jobs and to pass it their events. The host ticks it and starts its checkpoints.
    pub fn get_storage_mut(&mut self) -> &mut Storage {
        &mut self.context.storage
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> ReplicaStatistics {
        self.context.statistics
    }

    /// Returns one of the node's own records.
    pub fn get_node_record(&self, key: &str) -> Option<&Bytes> {
        self.node_state.records.get(key)
    }

    /// Sets or deletes one of the node's own records. Every checkpoint rewrites all of them, so keep them small.
    pub fn set_node_record(&mut self, key: &str, value: Option<Bytes>) -> LogSequence {
        self.node_state.set_record(key.to_owned(), value.clone());
        self.context.append_record(&Record::SetNodeValue { key: key.to_owned(), value })
    }

    /// Returns whether the record `sequence` and all earlier ones are durable.
    pub fn is_synced(&self, sequence: LogSequence) -> bool {
        sequence <= self.context.storage.get_synced_sequence()
    }

    /// Creates a group whose only voter is on this node. In a cluster's lifetime, this is called once per `group_id`.
    /// It is durable with the next sync. A repetition on a node that has or had a replica of the group is
    /// ignored.
    pub fn create_group(&mut self, group_id: GroupId) {
        if self.has_replica(group_id) || self.node_state.tombstones.contains_key(&group_id) {
            return;
        }
        let id = self.generate_replica_id(group_id);
        let position = LogPosition { term: 1, index: 1 };
        let configuration =
            Configuration { index: position.index, voters: vec![id], learners: Vec::new(), exchange: None };
        let store_id = self.node_state.allocate_store_id();
        let state = ReplicaState::new(id, store_id, CommittedState { position, configuration });
        self.install_replica(group_id, state, Vec::new(), None);
    }

    /// Sets the nodes that should host the group, in the order in which they should lead. It is not stored. While it is
    /// unset or empty, a leader only removes members that are lost.
    pub fn set_placement(&mut self, group_id: GroupId, nodes: &[NodeId]) {
        if self.context.cluster.get_placement(group_id) != nodes {
            self.context.cluster.placements.insert(group_id, nodes.to_vec());
            self.replicas.touch_replica(group_id).map(request_reconciliation);
        }
    }

    /// Sets the nodes that an operator declared permanently lost. Leaders remove their replicas, and rejoining replicas
    /// stop waiting for them. It is not stored.
    pub fn set_removed_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        let nodes = nodes.into_iter().collect();
        if self.context.cluster.removed_nodes != nodes {
            self.context.cluster.removed_nodes = nodes;
            self.replicas.touch_all(request_reconciliation);
        }
    }

    /// Sets the nodes that run in this process. A quorum of their replicas proves no more in a rejoin than one replica.
    pub fn set_local_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.context.cluster.local_nodes = nodes.into_iter().collect();
    }

    /// Sets the map that names each node's process, machine and zone. A new voter replaces the nearest surplus one.
    pub fn set_locations(&mut self, map: Arc<ClusterMap>) {
        self.context.cluster.map = map;
    }

    /// Sets the nodes that are far slower than their peers, which may include this one. They lead only groups that have
    /// no other willing voter, and are the last choice for a quorum.
    pub fn set_degraded_nodes(&mut self, node_ids: Vec<NodeId>) {
        if self.context.cluster.degraded_nodes != node_ids {
            self.context.cluster.degraded_nodes = node_ids;
            self.replicas.touch_all(request_reconciliation);
        }
    }

    /// Returns for how long reads, a checkpoint or a compaction have made no progress, or zero below their timeouts.
    pub fn get_store_stall_duration(&self) -> Duration {
        self.context.get_store_stall_duration()
    }

    /// Sets whether a replica that is a quorum alone may end its rejoin. It may by default.
    pub fn allow_leading_alone(&mut self, is_allowed: bool) {
        self.context.can_lead_alone = is_allowed;
    }

    /// Sets whether any replica may end its rejoin. It may by default.
    pub fn allow_finishing_rejoin(&mut self, is_allowed: bool) {
        if !std::mem::replace(&mut self.context.can_finish_rejoin, is_allowed) && is_allowed {
            self.replicas.touch_all(|_| {});
        }
    }

    /// Returns whether a replica has waited only for [`Self::allow_finishing_rejoin`] since the last call.
    pub fn take_blocked_rejoin(&mut self) -> bool {
        std::mem::take(&mut self.context.has_blocked_rejoin)
    }

    /// Sets whether a node without replicas accepts a snapshot. It does by default.
    pub fn allow_first_replica(&mut self, is_allowed: bool) {
        self.context.can_accept_first_replica = is_allowed;
    }

    /// Returns whether the node has any replica, or a part of a snapshot.
    pub fn has_replicas(&self) -> bool {
        !self.replicas.by_group.is_empty() || !self.imports.is_empty()
    }

    /// Returns the nodes in the current and pending configurations of the replicas, and those that reports have named.
    pub fn list_replica_peers(&self) -> BTreeSet<NodeId> {
        let members = self.replicas.by_group.values().flat_map(|replica| replica.list_member_nodes());
        members.chain(self.context.reported_nodes.iter().copied()).collect()
    }

    /// Sets when the placements were last known to be current. By default they always are.
    pub fn set_placement_time(&mut self, time: MonotonicTime) {
        self.context.cluster.confirmed_at = Some(time);
    }

    /// Hands off every leadership, and declines new ones.
    pub fn begin_shutdown(&mut self) {
        self.context.is_shutting_down = true;
        self.replicas.touch_all(request_reconciliation);
    }

    /// Returns whether every leadership that has a possible successor is handed off. The caller bounds its wait.
    pub fn is_shutdown_finished(&self) -> bool {
        let is_handed_off = |replica: &Replica| match &replica.leadership {
            Some(leadership) => !leadership.has_successor(&replica.core),
            // The successor may need this replica's vote.
            None => self.is_synced(replica.core.term_sequence),
        };
        self.context.is_shutting_down && self.replicas.by_group.values().all(|replica| is_handed_off(replica))
    }

    /// Returns whether this node has a replica of the group.
    pub fn has_replica(&self, group_id: GroupId) -> bool {
        self.replicas.by_group.contains_key(&group_id)
    }

    /// Returns the groups that have a replica on this node, in ascending order.
    pub fn list_groups(&self) -> Vec<GroupId> {
        let mut group_ids: Vec<_> = self.replicas.by_group.keys().copied().collect();
        group_ids.sort_unstable();
        group_ids
    }

    /// Returns the local replica's view of its group.
    pub fn get_status(&self, group_id: GroupId) -> Option<GroupStatus> {
        Some(self.replicas.get_replica(group_id)?.get_status(&self.context))
    }

    /// Returns the node of the group's leader, if a local replica knows it.
    pub fn get_leader_node(&self, group_id: GroupId) -> Option<NodeId> {
        self.replicas.get_replica(group_id)?.get_leader_node()
    }

    /// Returns the local replica's checksum at the `index` that [`Self::begin_checksum`] returned on the leader.
    pub fn get_checksum(&self, group_id: GroupId, index: LogIndex) -> ChecksumState {
        self.replicas.get_replica(group_id).map_or(ChecksumState::Unavailable, |replica| {
            replica.checksums.get_state(index, replica.core.raft.raft_log.applied)
        })
    }

    /// Returns the log index and value of the latest checksum that the local replica has finished.
    pub fn get_latest_checksum(&self, group_id: GroupId) -> Option<(LogIndex, u64)> {
        self.replicas.get_replica(group_id)?.checksums.get_latest()
    }

    /// Returns whether the local replica is computing a checksum.
    pub fn is_hashing(&self, group_id: GroupId) -> bool {
        self.replicas.get_replica(group_id).is_some_and(|replica| replica.checksums.has_work())
    }

    /// Returns the next event, in the order of occurrence.
    pub fn poll_event(&mut self) -> Option<ReplicaEvent> {
        self.context.events.pop_front()
    }

    /// Takes a clock reading that follows the arrival of the turn's messages, by which resume tokens expire.
    pub fn begin_turn(&mut self, now: MonotonicTime) {
        self.context.turn_started_at = now;
    }

    /// Runs timers, applies committed entries, proposes open batches, and appends the turn's messages to `messages`.
    pub fn finish_turn(&mut self, now: MonotonicTime, messages: &mut Vec<(NodeId, ReplicaMessage)>) {
        self.context.now = now;
        self.handle_syncs();
        if now >= self.next_tick {
            self.next_tick = now + self.context.config.heartbeat_interval;
            self.handle_tick();
        }
        while let Some(&Reverse((deadline, group_id))) = self.timers.peek().filter(|timer| timer.0.0 <= now) {
            self.timers.pop();
            if let Some(replica) = self.replicas.touch_replica(group_id) {
                replica.timer.take_if(|timer| *timer == deadline);
            }
        }
        self.advance_imports();
        self.advance_exports();
        let finished_rejoin_count = self.context.statistics.finished_rejoin_count;
        for group_id in self.replicas.queue.drain(..) {
            let Some(replica) = self.replicas.by_group.get_mut(&group_id) else { continue };
            replica.is_queued = false;
            if let Some(deadline) = replica.finish_turn(&mut self.context)
                && replica.timer.is_none_or(|timer| deadline < timer)
            {
                replica.timer = Some(deadline);
                self.timers.push(Reverse((deadline, group_id)));
            }
        }
        if self.context.statistics.finished_rejoin_count > finished_rejoin_count {
            self.store_resume_tokens();
        }
        if self.context.storage.needs_checkpoint() {
            self.begin_checkpoint();
        }
        self.context.outbox.take_released_messages(messages);
        if self.context.storage.get_failure().is_some() {
            messages.clear();
        }
    }

    /// Returns the time at which [`Self::finish_turn`] is due even without an input. It can be in the past.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        if !self.replicas.queue.is_empty() || self.context.outbox.has_released_messages() {
            return self.context.now;
        }
        let deadlines =
            [self.timers.peek().map(|timer| timer.0.0), self.imports.deadline, self.context.exports.deadline];
        deadlines.into_iter().flatten().fold(self.next_tick, MonotonicTime::min)
    }

    /// Starts a checkpoint now, unless one is running. One before a shutdown shortens the next recovery.
    pub fn begin_checkpoint(&mut self) -> Option<CheckpointId> {
        if self.context.storage.is_checkpoint_running() && !self.context.storage.can_replace_checkpoint() {
            return None;
        }
        self.attach_exports_to_checkpoint();
        self.store_lost_ranges();
        self.store_spilled_logs();
        let states: ReplicaStates =
            self.replicas.by_group.iter().map(|(&group_id, replica)| (group_id, replica.export_state())).collect();
        self.context.storage.begin_checkpoint(encode(&(&self.node_state, states)))
    }

    fn handle_syncs(&mut self) {
        let synced = self.context.storage.get_synced_sequence();
        self.context.outbox.release_messages(synced);
        while let Some(sync) = self.context.pending_syncs.pop_front_if(|sync| sync.sequence <= synced) {
            if let Some(replica) = self.replicas.touch_replica(sync.group_id) {
                replica.handle_sync(&mut self.context, sync.last);
            }
        }
    }

    fn handle_tick(&mut self) {
        self.handle_damage();
        self.update_failed_repairs();
        self.check_fences();
        let context = &mut self.context;
        context.handle_tick();
        let mut log_bytes = 0;
        let mut large_snapshots = Vec::new();
        context.statistics.incomplete_replica_count = 0;
        self.replicas.touch_all(|replica| {
            replica.handle_tick(context);
            context.statistics.incomplete_replica_count += u64::from(!replica.core.is_intact());
            log_bytes += replica.core.get_log().get_size_bytes();
            if let Some(leadership) = &replica.leadership {
                large_snapshots.extend(leadership.iterate_large_snapshots());
            }
        });
        context.large_snapshots = large_snapshots;
        context.statistics.log_bytes = log_bytes as u64;
        context.storage.set_raft_log_bytes(log_bytes as u64);
        if log_bytes > context.config.log_memory_bytes {
            let excess_bytes = log_bytes - context.config.log_memory_bytes;
            self.shrink_logs(excess_bytes);
        }
        self.limit_spilled_logs();
        self.clear_outdated_mark();
        self.tick_imports();
        self.tick_snapshot_requests();
        self.expire_exports();
    }

    fn generate_replica_id(&mut self, group_id: GroupId) -> ReplicaId {
        loop {
            let id = ReplicaId::generate(self.context.node_id, &mut self.context.rng);
            if self.node_state.find_tombstone(group_id, id).is_none() {
                return id;
            }
        }
    }
}

fn request_reconciliation(replica: &mut Replica) {
    if let Some(leadership) = &mut replica.leadership {
        leadership.needs_reconciliation = true;
    }
}
