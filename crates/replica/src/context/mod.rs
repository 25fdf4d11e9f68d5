//! The state that all replicas of a node share, and the sending of their messages.

mod catch_up_limiter;
mod catch_up_space;
mod cluster_view;
mod copy_pacer;
mod disk_monitor;
mod generations;
mod link_windows;
mod outbox;
mod quorum_allowance;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use coppicedb_protocol::{GroupId, MonotonicTime, NodeId, encode_into};
use coppicedb_storage::{LogSequence, Storage};
use rustc_hash::FxHashMap;

use self::catch_up_limiter::CatchUpLimiter;
use self::catch_up_space::CatchUpSpace;
use self::cluster_view::ClusterView;
pub(crate) use self::copy_pacer::CopyPacer;
use self::disk_monitor::DiskMonitor;
pub(crate) use self::generations::Generations;
pub(crate) use self::link_windows::LinkUsage;
use self::link_windows::LinkWindows;
use self::outbox::Outbox;
use self::quorum_allowance::QuorumAllowance;
use crate::host::exports::Exports;
use crate::identity::{Configuration, LogPosition, ReplicaId};
use crate::message::{Body, CopyPriority, Generation, Incarnation, ReplicaMessage};
use crate::records::Record;
use crate::{ReplicaConfig, ReplicaEvent, ReplicaStatistics};

/// The requirement of a message that depends on no record.
pub(crate) const NO_RECORD: LogSequence = LogSequence(0);

/// The replicated bytes that a node with backlogged storage accepts per tick.
const BACKLOG_BYTES_PER_TICK: i64 = 512 << 10;
/// The unwritten spill files may exceed `log_memory_bytes` by this size.
const SPILL_QUEUE_MARGIN_BYTES: u64 = 16 << 20;
/// The leader transfers per tick that only restore the preferred placement.
const OPTIONAL_TRANSFERS_PER_TICK: u32 = 4;

/// The group, sender and receiver of a message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Address {
    pub group_id: GroupId,
    pub local: ReplicaId,
    pub remote: ReplicaId,
}

/// Log entries of one replica that are appended and not yet synced.
pub(crate) struct PendingSync {
    pub sequence: LogSequence,
    pub group_id: GroupId,
    pub last: LogPosition,
}

/// An outgoing snapshot that is copied as files, as of the last tick.
pub(crate) struct LargeSnapshot {
    pub receiver: NodeId,
    pub priority: CopyPriority,
}

pub(crate) struct Context {
    pub node_id: NodeId,
    pub config: ReplicaConfig,
    pub election_ticks: u32,
    pub storage: Storage,
    pub rng: fastrand::Rng,
    /// The time of the latest `finish_turn`.
    pub now: MonotonicTime,
    /// The time of the latest `begin_turn`.
    pub turn_started_at: MonotonicTime,

    pub incarnation: Incarnation,
    pub peer_incarnations: FxHashMap<NodeId, Incarnation>,
    pub generations: Generations,
    /// The record that has raised this directory's generation last.
    pub generation_sequence: LogSequence,
    /// This process has started a rejoin, so claims about an earlier incarnation's log are already accounted for.
    pub has_begun_rejoin: bool,
    pub cluster: ClusterView,
    pub can_lead_alone: bool,
    pub can_finish_rejoin: bool,
    /// A replica has waited only for `can_finish_rejoin`.
    pub has_blocked_rejoin: bool,
    pub can_accept_first_replica: bool,
    /// The nodes that a peer's report has named as members of a group of this node.
    pub reported_nodes: BTreeSet<NodeId>,
    pub is_shutting_down: bool,
    /// The holders that have not confirmed their resume tokens yet.
    pub undelivered_tokens: BTreeSet<(GroupId, ReplicaId)>,
    /// See [`crate::ReplicaHost::trust_disk`].
    pub fenced_replicas: BTreeSet<(GroupId, ReplicaId)>,
    /// The fences that this process has lifted.
    pub lifted_fences: BTreeSet<(GroupId, ReplicaId)>,
    /// The peers whose release never lifts a fence.
    pub permanent_fence_nodes: BTreeSet<NodeId>,
    /// See [`crate::ReplicaHost::set_entry_interval`].
    pub entry_interval: Duration,
    /// When a leader on this node last lost its term without a transfer.
    pub deposed_at: Option<MonotonicTime>,

    pub outbox: Outbox,
    pub pending_syncs: VecDeque<PendingSync>,
    pub events: VecDeque<ReplicaEvent>,
    pub statistics: ReplicaStatistics,

    pub exports: Exports,
    pub large_snapshots: Vec<LargeSnapshot>,
    pub snapshot_budget_bytes: i64,
    pub optional_transfer_budget: u32,
    pub catch_up: CatchUpLimiter,
    pub catch_up_space: CatchUpSpace,
    pub link_windows: LinkWindows,
    pub quorum_allowance: QuorumAllowance,
    backlog_budget_bytes: i64,
    disk: DiskMonitor,
}

impl Context {
    pub fn new(node_id: NodeId, config: ReplicaConfig, storage: Storage, seed: u64, now: MonotonicTime) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let election_ticks = config.convert_to_ticks(config.election_timeout).max(4);
        Self {
            node_id,
            election_ticks,
            link_windows: LinkWindows::new(config.compute_catch_up_tick_bytes()),
            config,
            storage,
            incarnation: rng.u32(1..),
            rng,
            now,
            turn_started_at: now,
            peer_incarnations: FxHashMap::default(),
            generations: Generations::default(),
            generation_sequence: NO_RECORD,
            has_begun_rejoin: false,
            cluster: ClusterView::default(),
            can_lead_alone: true,
            can_finish_rejoin: true,
            has_blocked_rejoin: false,
            can_accept_first_replica: true,
            reported_nodes: BTreeSet::new(),
            is_shutting_down: false,
            undelivered_tokens: BTreeSet::new(),
            fenced_replicas: BTreeSet::new(),
            lifted_fences: BTreeSet::new(),
            permanent_fence_nodes: BTreeSet::new(),
            entry_interval: Duration::ZERO,
            deposed_at: None,
            outbox: Outbox::default(),
            pending_syncs: VecDeque::new(),
            events: VecDeque::new(),
            statistics: ReplicaStatistics::default(),
            exports: Exports::default(),
            large_snapshots: Vec::new(),
            snapshot_budget_bytes: 0,
            optional_transfer_budget: 0,
            catch_up: CatchUpLimiter::default(),
            catch_up_space: CatchUpSpace::default(),
            quorum_allowance: QuorumAllowance::default(),
            backlog_budget_bytes: 0,
            disk: DiskMonitor::new(election_ticks),
        }
    }

    pub fn append_record(&mut self, record: &Record) -> LogSequence {
        self.storage.append_record(|buffer| encode_into(record, buffer))
    }

    /// Returns the time at which the current input is handled. `now` can precede a pause of the process.
    pub fn get_input_time(&self) -> MonotonicTime {
        self.now.max(self.turn_started_at)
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
            member_generations = node_ids.map(|node_id| (node_id, self.generations.get_peer(node_id))).collect();
        }
        self.queue_message(address, body, required, member_generations);
    }

    fn queue_message(
        &mut self,
        address: Address,
        body: Body,
        required: LogSequence,
        member_generations: Box<[(NodeId, Generation)]>,
    ) {
        if self.is_fenced(address.group_id, address.remote) && body.assumes_matching_history() {
            return;
        }
        let node_id = address.remote.get_node_id();
        let message = ReplicaMessage {
            group_id: address.group_id,
            sender_nonce: address.local.get_nonce(),
            receiver_nonce: address.remote.get_nonce(),
            sender_incarnation: self.incarnation,
            receiver_incarnation: self.peer_incarnations.get(&node_id).copied().unwrap_or(0),
            sender_generation: self.generations.get_own(),
            member_generations,
            body,
        };
        let required = required.max(self.generation_sequence);
        self.outbox.push_message(node_id, message, required, self.storage.get_synced_sequence());
    }

    pub fn is_fenced(&self, group_id: GroupId, id: ReplicaId) -> bool {
        self.fenced_replicas.contains(&(group_id, id))
    }

    pub fn iterate_fences(&self, group_id: GroupId) -> impl Iterator<Item = ReplicaId> {
        self.fenced_replicas.range((group_id, ReplicaId(0))..=(group_id, ReplicaId(u64::MAX))).map(|&(_, id)| id)
    }

    /// Returns whether this process has lifted a fence of `id` that another member of `configuration` can have too, and
    /// never lifts. As a leader, that member would send nothing to `id` until it is replaced.
    pub fn is_fenced_permanently(&self, group_id: GroupId, id: ReplicaId, configuration: &Configuration) -> bool {
        self.lifted_fences.contains(&(group_id, id))
            && configuration.iterate_members().any(|other_id| {
                self.permanent_fence_nodes.contains(&other_id.get_node_id())
                    && other_id != id
                    && !self.cluster.is_removed(other_id)
            })
    }

    /// Sends `body` once every record so far is synced.
    pub fn send_durably(&mut self, address: Address, body: Body) {
        self.send_message(address, body, self.storage.get_appended_sequence());
    }

    /// Returns whether this node is a suitable leader. An unsuitable one leads only groups that have no better voter.
    pub fn can_lead(&self) -> bool {
        self.can_accept_handoff() && !self.storage.get_health().is_full
    }

    /// Like [`Self::can_lead`], but a full disk suffices while its log has space.
    pub fn can_accept_handoff(&self) -> bool {
        !self.is_shutting_down
            && !self.disk.was_recently_slow()
            && !self.storage.get_health().is_log_blocked
            && !self.cluster.removed_nodes.contains(&self.node_id)
    }

    /// Returns whether too many entries wait to be spilled. One checkpoint can queue all that are in memory.
    pub fn is_spill_queue_full(&self) -> bool {
        self.storage.get_pending_spill_bytes().saturating_sub(SPILL_QUEUE_MARGIN_BYTES)
            > self.config.log_memory_bytes as u64
    }

    pub fn is_log_stalled(&self) -> bool {
        self.disk.is_stalled() || self.storage.get_health().is_log_blocked
    }

    /// See [`crate::ReplicaHost::get_store_stall_duration`].
    pub fn get_store_stall_duration(&self) -> Duration {
        self.config.heartbeat_interval.saturating_mul(self.disk.get_stalled_store_ticks())
    }

    /// Returns whether the storage can take `size_bytes` of replicated data now. The leader resends what is dropped.
    pub fn admit_bytes(&mut self, size_bytes: usize) -> bool {
        if size_bytes > 0 && (self.is_log_stalled() || self.storage.is_buffer_limit_exceeded()) {
            return false;
        }
        if size_bytes == 0 || !self.storage.get_health().is_backlogged {
            return true;
        }
        let is_admitted = self.backlog_budget_bytes > 0;
        self.backlog_budget_bytes -= size_bytes as i64;
        is_admitted
    }

    /// Like [`Self::admit_bytes`], for entries that it has refused although their commit needs this node.
    pub fn admit_bytes_for_quorum(&mut self, size_bytes: usize) -> bool {
        !self.is_log_stalled() && self.quorum_allowance.admit_bytes(size_bytes)
    }

    pub fn handle_tick(&mut self) {
        self.storage.handle_tick();
        self.disk.handle_tick(&self.storage);
        self.catch_up.handle_tick();
        self.link_windows.handle_tick();
        self.catch_up_space.handle_tick(&self.storage);
        let allowance_bytes = self.config.max_uncommitted_bytes as u64;
        self.quorum_allowance.handle_tick(allowance_bytes, self.storage.is_buffer_limit_exceeded());
        let tick_bytes = self.config.snapshot_bytes_per_second as f64 * self.config.heartbeat_interval.as_secs_f64();
        self.snapshot_budget_bytes = self.snapshot_budget_bytes.min(0) + tick_bytes as i64;
        self.backlog_budget_bytes = BACKLOG_BYTES_PER_TICK;
        self.optional_transfer_budget = OPTIONAL_TRANSFERS_PER_TICK;
    }
}
