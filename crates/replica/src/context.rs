//! The state that all replicas of a node share: storage, outgoing messages, disk health and rate limits.
//!
//! Invariant: a message is released only once the record that it depends on is synced.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use coppicedb_protocol::{GroupId, MonotonicTime, NodeId, encode_into};
use coppicedb_storage::{LogSequence, Storage};
use rustc_hash::FxHashMap;

use crate::identity::{Configuration, LogPosition, ReplicaId};
use crate::message::{Body, Generation, Incarnation, ReplicaMessage};
use crate::records::Record;
use crate::{ReplicaConfig, ReplicaEvent, ReplicaStatistics};

/// The requirement of a message that depends on no record.
pub(crate) const NO_RECORD: LogSequence = LogSequence(0);

/// Further messages that wait for a stalled log are dropped, as the network may drop them.
const MAX_QUEUED_MESSAGES: usize = 1 << 16;
/// The replicated bytes that a node with backlogged storage accepts per tick.
const BACKLOG_BYTES_PER_TICK: i64 = 512 << 10;
/// The leader transfers per tick that only restore the preferred placement.
const OPTIONAL_TRANSFERS_PER_TICK: u32 = 4;
/// A node whose log was stalled or slow declines leadership for this many election timeouts.
const STALL_PENALTY_TIMEOUTS: u32 = 5;

/// The group, sender and receiver of a message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Address {
    pub group_id: GroupId,
    pub local: ReplicaId,
    pub remote: ReplicaId,
}

/// Orders the voters of a group by how much each should lead. The least is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LeaderRank {
    pub is_outside_placement: bool,
    pub is_degraded: bool,
    /// Its index in the placement.
    pub position: Option<usize>,
}

/// Log entries of one replica that are appended and not yet synced.
pub(crate) struct PendingSync {
    pub sequence: LogSequence,
    pub group_id: GroupId,
    pub last: LogPosition,
}

pub(crate) struct Context {
    pub node_id: NodeId,
    pub config: ReplicaConfig,
    pub election_ticks: u32,
    pub storage: Storage,
    pub rng: fastrand::Rng,
    /// The time of the latest `finish_turn`.
    pub now: MonotonicTime,

    pub incarnation: Incarnation,
    pub peer_incarnations: FxHashMap<NodeId, Incarnation>,
    pub generation: Generation,
    pub peer_generations: FxHashMap<NodeId, Generation>,
    /// This process has started a rejoin, so claims about an earlier incarnation's log are already accounted for.
    pub has_begun_rejoin: bool,
    pub placements: FxHashMap<GroupId, Vec<NodeId>>,
    pub removed_nodes: BTreeSet<NodeId>,
    /// The shards of this process. A restore rolls them back together.
    pub local_nodes: BTreeSet<NodeId>,
    pub degraded_nodes: Vec<NodeId>,
    pub can_lead_alone: bool,
    pub is_shutting_down: bool,
    /// See [`crate::ReplicaHost::set_entry_interval`].
    pub entry_interval: Duration,

    pub outbox: Vec<(NodeId, ReplicaMessage)>,
    pub queued_messages: VecDeque<(LogSequence, NodeId, ReplicaMessage)>,
    pub pending_syncs: VecDeque<PendingSync>,
    pub events: VecDeque<ReplicaEvent>,
    pub statistics: ReplicaStatistics,

    /// Outgoing snapshots of more than one chunk.
    pub large_snapshot_count: usize,
    pub snapshot_budget_bytes: i64,
    pub optional_transfer_budget: u32,
    /// The nodes whose catch-up this node has limited recently, each with the ticks until it counts as caught up.
    pub catching_up_nodes: FxHashMap<NodeId, u32>,
    /// The groups that had exhausted their catch-up limit, at the previous and at the current tick.
    catching_up_group_counts: [usize; 2],
    backlog_budget_bytes: i64,
    synced_at_last_tick: LogSequence,
    stalled_ticks: u32,
    /// Grows with each tick in which no sync finished, and shrinks with each other one.
    slow_sync_ticks: u32,
    stall_penalty_ticks: u32,
}

impl Context {
    pub fn new(node_id: NodeId, config: ReplicaConfig, storage: Storage, seed: u64, now: MonotonicTime) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        Self {
            node_id,
            election_ticks: config.convert_to_ticks(config.election_timeout).max(4),
            config,
            storage,
            incarnation: rng.u32(1..),
            rng,
            now,
            peer_incarnations: FxHashMap::default(),
            generation: 0,
            peer_generations: FxHashMap::default(),
            has_begun_rejoin: false,
            placements: FxHashMap::default(),
            removed_nodes: BTreeSet::new(),
            local_nodes: BTreeSet::new(),
            degraded_nodes: Vec::new(),
            can_lead_alone: true,
            is_shutting_down: false,
            entry_interval: Duration::ZERO,
            outbox: Vec::new(),
            queued_messages: VecDeque::new(),
            pending_syncs: VecDeque::new(),
            events: VecDeque::new(),
            statistics: ReplicaStatistics::default(),
            large_snapshot_count: 0,
            snapshot_budget_bytes: 0,
            optional_transfer_budget: 0,
            catching_up_nodes: FxHashMap::default(),
            catching_up_group_counts: [0; 2],
            backlog_budget_bytes: 0,
            synced_at_last_tick: NO_RECORD,
            stalled_ticks: 0,
            slow_sync_ticks: 0,
            stall_penalty_ticks: 0,
        }
    }

    pub fn append_record(&mut self, record: &Record) -> LogSequence {
        self.storage.append_record(|buffer| encode_into(record, buffer))
    }

    /// Sends `body` once the record `required` is synced.
    pub fn send_message(&mut self, address: Address, body: Body, required: LogSequence) {
        self.queue_message(address, body, required, Box::default());
    }

    /// Like [`Self::send_message`], for a body that can tell the receiver of other members than it has heard from.
    pub fn send_as_member(&mut self, address: Address, body: Body, required: LogSequence, members: &Configuration) {
        let mut member_generations = Box::default();
        if body.has_configuration() {
            let node_ids = members.iterate_members().map(ReplicaId::get_node_id);
            member_generations = node_ids.map(|node_id| (node_id, self.get_peer_generation(node_id))).collect();
        }
        self.queue_message(address, body, required, member_generations);
    }

    pub fn get_peer_generation(&self, node_id: NodeId) -> Generation {
        self.peer_generations.get(&node_id).copied().unwrap_or(0)
    }

    fn queue_message(
        &mut self,
        address: Address,
        body: Body,
        required: LogSequence,
        member_generations: Box<[(NodeId, Generation)]>,
    ) {
        let node_id = address.remote.get_node_id();
        let message = ReplicaMessage {
            group_id: address.group_id,
            sender_nonce: address.local.get_nonce(),
            receiver_nonce: address.remote.get_nonce(),
            sender_incarnation: self.incarnation,
            receiver_incarnation: self.peer_incarnations.get(&node_id).copied().unwrap_or(0),
            sender_generation: self.generation,
            member_generations,
            body,
        };
        if required <= self.storage.get_synced_sequence() {
            self.outbox.push((node_id, message));
        } else if self.queued_messages.len() < MAX_QUEUED_MESSAGES {
            self.queued_messages.push_back((required, node_id, message));
        }
    }

    /// Sends `body` once every record so far is synced.
    pub fn send_durably(&mut self, address: Address, body: Body) {
        self.send_message(address, body, self.storage.get_appended_sequence());
    }

    pub fn release_messages(&mut self) {
        let synced = self.storage.get_synced_sequence();
        while let Some((_, node_id, message)) = self.queued_messages.pop_front_if(|held| held.0 <= synced) {
            self.outbox.push((node_id, message));
        }
    }

    pub fn get_placement(&self, group_id: GroupId) -> &[NodeId] {
        self.placements.get(&group_id).map_or(&[], Vec::as_slice)
    }

    pub fn is_removed(&self, id: ReplicaId) -> bool {
        self.removed_nodes.contains(&id.get_node_id())
    }

    pub fn get_leader_rank(&self, group_id: GroupId, id: ReplicaId) -> LeaderRank {
        let position = self.get_placement(group_id).iter().position(|&node_id| node_id == id.get_node_id());
        LeaderRank {
            is_outside_placement: position.is_none(),
            is_degraded: self.degraded_nodes.contains(&id.get_node_id()),
            position,
        }
    }

    /// Returns whether this node is a suitable leader. An unsuitable one leads only groups that have no better voter.
    pub fn can_lead(&self) -> bool {
        !self.is_shutting_down
            && self.stall_penalty_ticks == 0
            && !self.storage.get_health().is_full
            && !self.removed_nodes.contains(&self.node_id)
    }

    pub fn is_log_stalled(&self) -> bool {
        self.stalled_ticks >= self.election_ticks || self.storage.get_health().is_log_blocked
    }

    /// Returns whether the storage can take `size_bytes` of replicated data now. The leader resends what is dropped.
    pub fn admit_bytes(&mut self, size_bytes: usize) -> bool {
        if size_bytes > 0 && self.is_log_stalled() {
            return false;
        }
        if size_bytes == 0 || !self.storage.get_health().is_backlogged {
            return true;
        }
        let is_admitted = self.backlog_budget_bytes > 0;
        self.backlog_budget_bytes -= size_bytes as i64;
        is_admitted
    }

    /// Returns one group's part of `catch_up_bytes_per_second` for this tick. The groups that use it share it equally.
    pub fn take_catch_up_share(&mut self, was_exhausted: bool) -> usize {
        self.catching_up_group_counts[1] += usize::from(was_exhausted);
        let tick_bytes = self.config.catch_up_bytes_per_second as f64 * self.config.heartbeat_interval.as_secs_f64();
        (tick_bytes as usize / self.catching_up_group_counts[0].max(1)).max(1)
    }

    pub fn handle_tick(&mut self) {
        self.storage.handle_tick();
        let synced = self.storage.get_synced_sequence();
        let is_waiting = synced == self.synced_at_last_tick && synced < self.storage.get_appended_sequence();
        self.synced_at_last_tick = synced;
        self.stalled_ticks = if is_waiting { self.stalled_ticks.saturating_add(1) } else { 0 };
        self.slow_sync_ticks =
            self.slow_sync_ticks.saturating_add_signed(if is_waiting { 1 } else { -1 }).min(self.election_ticks);
        self.stall_penalty_ticks = if self.slow_sync_ticks == self.election_ticks {
            STALL_PENALTY_TIMEOUTS.saturating_mul(self.election_ticks)
        } else {
            self.stall_penalty_ticks.saturating_sub(1)
        };

        let tick_bytes = self.config.snapshot_bytes_per_second as f64 * self.config.heartbeat_interval.as_secs_f64();
        self.snapshot_budget_bytes = self.snapshot_budget_bytes.min(0) + tick_bytes as i64;
        self.backlog_budget_bytes = BACKLOG_BYTES_PER_TICK;
        self.optional_transfer_budget = OPTIONAL_TRANSFERS_PER_TICK;
        self.catching_up_group_counts = [self.catching_up_group_counts[1], 0];
        self.catching_up_nodes.retain(|_, remaining_ticks| {
            *remaining_ticks -= 1;
            *remaining_ticks > 0
        });
    }
}
