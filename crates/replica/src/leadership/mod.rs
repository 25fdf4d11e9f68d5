//! The state of a replica during one term as leader: its followers, its open batch and its proposals.
//!
//! Invariant: no entry is proposed while a configuration entry is unapplied. Every later entry therefore travels with
//! that entry's commit index, so a replica with an entry also knows the configuration under which it commits.

mod barrier;
mod bulk_pacing;
mod catch_up;
mod delegation;
mod fanout;
mod fences;
mod membership;
mod overlay;
mod pacing;
mod snapshot;
mod snapshot_transfer;
mod spilled_entries;
mod transfer;

use std::collections::VecDeque;

use coppicedb_protocol::{Effect, GroupId, LogIndex, MonotonicTime, NodeId, Term};
use raft::ProgressState;

pub(crate) use self::barrier::BarrierProgress;
pub use self::barrier::{BarrierToken, TermConfirmation};
use self::bulk_pacing::{BulkPacer, MemberProgress};
use self::catch_up::{CatchUpBudget, SentEntries};
pub use self::delegation::{CommitCondition, ConditionState};
use self::fences::FenceState;
pub(crate) use self::fences::is_acknowledgment_valid;
use self::overlay::GroupSpace;
pub use self::overlay::LeaderStore;
use self::spilled_entries::ChunkReads;
use self::{fanout::QuorumTimer, overlay::Overlay, snapshot::SnapshotSender, transfer::Transfer};
use crate::ReplicaEvent;
use crate::context::Context;
use crate::identity::ReplicaId;
use crate::log::Payload;
use crate::message::{Body, RaftBody};
use crate::replica::Core;

/// What the leader knows about another member, beyond Raft's progress.
struct Member {
    id: ReplicaId,
    silent_ticks: u32,
    /// It has answered since its connection last closed, and within half an election timeout.
    is_live: bool,
    /// Its node has no such replica.
    is_missing: bool,
    /// Present while this node has fenced it, as of the last tick or reconciliation.
    fence: Option<FenceState>,
    /// Its last heartbeat response showed a store without lost keys.
    is_intact: bool,
    /// Its last heartbeat response showed a full disk.
    is_full: bool,
    /// It has installed a snapshot of this leader, and has yet to reach the entries in memory.
    has_new_store: bool,
    /// Its last heartbeat response showed no capacity for bulk writes.
    is_busy: bool,
    /// The limit of uncommitted bytes in its last heartbeat response.
    window_bytes: Option<u32>,
    /// Its node was far slower than its peers at the last tick.
    is_degraded: bool,
    /// It should get the open batch at once; see [`crate::ReplicaHost::prefer_follower`].
    is_preferred: bool,
    /// The ticks for which it has been live and willing to lead, or `None` if it is not.
    eligible_ticks: Option<u32>,
    confirmed_round: u64,
    chunk_reads: ChunkReads,
    progress: MemberProgress,
    /// The old entries that it has yet to acknowledge, the oldest first.
    sent_entries: VecDeque<SentEntries>,
}

impl Member {
    /// Returns the index after which the leader can send entries to this member. One with a full disk gets no spilled
    /// entries, since only a snapshot lets it delete its obsolete store. Nor does a fenced one, which may never
    /// accept them.
    fn get_sendable_base_index(&self, core: &Core) -> LogIndex {
        let has_obsolete_store =
            self.is_live && (self.is_full || self.fence.is_some()) && !self.has_new_store && core.is_intact();
        if has_obsolete_store { core.get_log().get_base_index() } else { core.get_retained_base_index() }
    }

    fn needs_snapshot(&self, core: &Core) -> bool {
        core.raft.prs().get(self.id.0).is_some_and(|progress| progress.next_idx <= self.get_sendable_base_index(core))
    }

    fn mark_unreachable(&mut self) {
        self.is_live = false;
        self.eligible_ticks = None;
    }
}

pub(crate) struct Leadership {
    pub term: Term,
    /// The node has fenced a member since the election, so a trusted disk can have forgotten an acknowledgment of this term.
    pub precedes_fence: bool,
    started_at: MonotonicTime,
    /// An entry of this term is applied, so the store holds every earlier write.
    pub is_serving: bool,
    pub overlay: Overlay,
    members: Vec<Member>,
    /// The commit index at the last two ticks, older first.
    commit_samples: [LogIndex; 2],
    /// The commit index at each tick of the last election timeout, oldest first.
    commit_history: VecDeque<LogIndex>,

    /// A barrier that is not lazy waits on the open batch.
    is_batch_urgent: bool,
    batch_deadline: Option<MonotonicTime>,
    /// Until then, a batch that is not full waits for the commit of the previous one.
    next_entry_at: MonotonicTime,
    /// The last confirmation round that was sent.
    round: u64,
    is_round_needed: bool,
    /// The size of the entries that were proposed since every member was last sent its entries.
    withheld_bytes: usize,
    /// The last entry at that time.
    broadcast_index: LogIndex,
    entry_timer: QuorumTimer,
    round_timer: QuorumTimer,

    pub needs_reconciliation: bool,
    transfer: Option<Transfer>,
    /// When the connection to a live member last closed.
    peer_lost_at: Option<MonotonicTime>,
    /// Until then, the leadership does not move merely because the placement prefers another member.
    pub preference_deferred_until: MonotonicTime,
    catch_up_budget: CatchUpBudget,
    bulk_pacer: BulkPacer,
    snapshots: Vec<SnapshotSender>,
    /// The log is not compacted for this many ticks, in which the previous leader's snapshots resume.
    log_retention_ticks: u32,
    /// While a member requests a snapshot, the size of the store, and the ticks since it was measured.
    snapshot_size: Option<(u64, u32)>,
}

impl Leadership {
    pub fn new(core: &Core, context: &mut Context) -> Self {
        let mut leadership = Self {
            term: core.raft.term,
            precedes_fence: false,
            started_at: context.now,
            is_serving: false,
            overlay: Overlay::default(),
            members: Vec::new(),
            commit_samples: [core.raft.raft_log.last_index(); 2],
            commit_history: vec![core.raft.raft_log.last_index(); context.election_ticks as usize].into(),
            is_batch_urgent: false,
            batch_deadline: None,
            next_entry_at: context.now,
            round: 0,
            is_round_needed: false,
            withheld_bytes: 0,
            broadcast_index: core.raft.raft_log.last_index(),
            entry_timer: QuorumTimer::default(),
            round_timer: QuorumTimer::default(),
            needs_reconciliation: true,
            transfer: None,
            peer_lost_at: None,
            preference_deferred_until: MonotonicTime::default(),
            catch_up_budget: CatchUpBudget::default(),
            bulk_pacer: BulkPacer::default(),
            snapshots: Vec::new(),
            log_retention_ticks: context.election_ticks / 2,
            snapshot_size: None,
        };
        leadership.update_members(core);
        context.statistics.won_election_count += 1;
        leadership
    }

    pub fn update_members(&mut self, core: &Core) {
        let configuration = core.get_configuration();
        self.members.retain(|member| configuration.contains(member.id));
        for id in configuration.iterate_members() {
            if id != core.id && self.find_member(id).is_none() {
                let member = Member {
                    id,
                    silent_ticks: 0,
                    is_live: false,
                    is_missing: false,
                    fence: None,
                    is_intact: false,
                    is_full: false,
                    has_new_store: !configuration.is_voter(id),
                    is_busy: false,
                    window_bytes: None,
                    is_degraded: false,
                    is_preferred: false,
                    eligible_ticks: None,
                    confirmed_round: 0,
                    chunk_reads: ChunkReads::default(),
                    progress: MemberProgress::default(),
                    sent_entries: VecDeque::new(),
                };
                self.members.push(member);
            }
        }
        self.needs_reconciliation = true;
    }

    fn find_member(&self, id: ReplicaId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    fn find_member_on_node(&self, node_id: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.id.get_node_id() == node_id)
    }

    fn find_member_mut(&mut self, id: ReplicaId) -> Option<&mut Member> {
        self.members.iter_mut().find(|member| member.id == id)
    }

    pub fn is_live(&self, core: &Core, id: ReplicaId) -> bool {
        id == core.id || self.find_member(id).is_some_and(|member| member.is_live)
    }

    pub fn is_intact(&self, core: &Core, id: ReplicaId) -> bool {
        self.find_member(id).map_or(core.is_intact(), |member| member.is_intact)
    }

    /// Returns whether `id` lags by at most two ticks, so that a commit or a handoff need not wait for it. It then also
    /// holds the entry of the current configuration.
    pub fn is_caught_up(&self, core: &Core, id: ReplicaId) -> bool {
        self.has_entry(core, id, self.commit_samples[0].max(core.get_configuration().index))
    }

    /// Returns whether `id` lags by at most an election timeout, and so counts as a copy. A distant member does,
    /// although it is never caught up while the group writes.
    pub fn is_in_sync(&self, core: &Core, id: ReplicaId) -> bool {
        self.has_entry(core, id, self.commit_history[0].max(core.get_retained_base_index()))
    }

    /// Returns whether the learner `id` is in sync, and holds the entry of the current configuration.
    fn is_promotable(&self, core: &Core, id: ReplicaId) -> bool {
        self.is_in_sync(core, id) && self.has_entry(core, id, core.get_configuration().index)
    }

    fn has_entry(&self, core: &Core, id: ReplicaId, index: LogIndex) -> bool {
        id == core.id || (self.is_live(core, id) && get_matched_index(core, id) >= index)
    }

    /// Returns whether `id` is live and its disk is full.
    pub fn is_full(&self, core: &Core, context: &Context, id: ReplicaId) -> bool {
        if id == core.id {
            return context.storage.get_health().is_full;
        }
        self.find_member(id).is_some_and(|member| member.is_live && member.is_full)
    }

    /// Returns whether a commit would need a full disk. The reserve of such a disk is for votes and deletions.
    pub fn lacks_space(&self, core: &Core, context: &Context) -> bool {
        let has_space = |id| self.is_in_sync(core, id) && !self.is_full(core, context, id);
        self.is_full(core, context, core.id)
            || (self.members.iter().any(|member| member.is_live && member.is_full)
                && !core.get_configuration().has_quorum(has_space))
    }

    pub fn describe_space(&self, core: &Core, context: &Context) -> GroupSpace {
        let is_disk_full = self.lacks_space(core, context);
        let is_full = |&id| self.is_full(core, context, id);
        GroupSpace {
            is_disk_full,
            has_full_voter: is_disk_full || core.get_configuration().voters.iter().any(is_full),
            is_disk_exhausted: is_disk_full && self.needs_exhausted_disk(core, context),
        }
    }

    pub fn has_recent_quorum(&self, core: &Core, context: &Context) -> bool {
        let is_recent = |member: &Member| member.silent_ticks <= context.election_ticks;
        core.get_configuration().has_quorum(|id| self.find_member(id).is_none_or(is_recent))
    }

    /// Notes a Raft message of this term.
    pub fn observe_message(&mut self, core: &Core, from: ReplicaId, body: &RaftBody) {
        let Some(member) = self.find_member_mut(from) else { return };
        match *body {
            RaftBody::HeartbeatResponse { can_lead, is_intact, is_full, is_busy, window_bytes } => {
                member.window_bytes = window_bytes;
                member.is_busy = is_busy;
                member.is_intact = is_intact;
                member.is_full = is_full;
                member.eligible_ticks = can_lead.then(|| member.eligible_ticks.unwrap_or(0));
            }
            RaftBody::AppendResponse { .. } => {}
            _ => return,
        }
        member.silent_ticks = 0;
        member.is_live = true;
        self.needs_reconciliation |= !core.get_configuration().learners.is_empty();
    }

    /// Handles a response that Raft does not see.
    pub fn handle_response(&mut self, core: &mut Core, context: &mut Context, from: ReplicaId, body: Body) {
        match body {
            Body::ConfirmResponse { term, round } if term == self.term && round <= self.round => {
                if let Some(member) = self.find_member_mut(from) {
                    member.confirmed_round = member.confirmed_round.max(round);
                }
            }
            Body::NoSuchReplica => {
                if let Some(member) = self.find_member_mut(from) {
                    member.is_missing = true;
                    member.mark_unreachable();
                    self.needs_reconciliation = true;
                }
            }
            Body::QueryResponse { staged_files, .. } => {
                self.handle_probe_response(core, context, from, staged_files.map(|files| *files));
            }
            Body::SnapshotResponse { transfer_id, outcome } => {
                self.handle_snapshot_response(core, context, from, transfer_id, outcome);
            }
            _ => {}
        }
    }

    pub fn handle_peer_lost(&mut self, core: &mut Core, context: &mut Context, node_id: NodeId, has_restarted: bool) {
        let Some(member) = self.members.iter_mut().find(|member| member.id.get_node_id() == node_id) else { return };
        if member.is_live {
            self.peer_lost_at = Some(context.now);
        }
        member.mark_unreachable();
        if has_restarted {
            // Its log can be shorter than the one that it acknowledged. A last heartbeat for its previous incarnation
            // tells it so, in case its restart marker was rolled back together with its disk.
            let id = member.id;
            self.send_heartbeat(core, context, id, 0);
            reset_progress(core, id, core.raft.raft_log.last_index());
        } else if let Some(progress) = core.raft.mut_prs().get_mut(member.id.0)
            && progress.state == ProgressState::Replicate
        {
            progress.become_probe();
        }
    }

    /// Sends heartbeats, and returns the index up to which no member needs log entries.
    pub fn handle_tick(&mut self, core: &mut Core, context: &mut Context) -> LogIndex {
        self.commit_samples = [self.commit_samples[1], core.raft.raft_log.committed];
        self.commit_history.pop_front();
        self.commit_history.push_back(core.raft.raft_log.committed);
        self.log_retention_ticks = self.log_retention_ticks.saturating_sub(1);
        self.update_fences(core, context);
        self.measure_requested_snapshot(core, context);
        let compactable_index = if self.log_retention_ticks > 0 { 0 } else { self.get_compactable_index(core) };
        for member in &mut self.members {
            member.silent_ticks = member.silent_ticks.saturating_add(1);
            member.eligible_ticks = member.eligible_ticks.map(|ticks| ticks.saturating_add(1));
            member.has_new_store &= get_matched_index(core, member.id) < core.get_log().get_base_index();
            member.is_degraded = context.cluster.degraded_nodes.contains(&member.id.get_node_id());
            if member.silent_ticks > context.election_ticks / 2 {
                member.mark_unreachable();
            }
        }
        self.members.iter().for_each(|member| self.send_heartbeat(core, context, member.id, compactable_index));
        self.tick_catch_up(core, context);
        self.send_entries(core, true);
        self.is_round_needed |= self.get_confirmed_round(core) < self.round;
        self.needs_reconciliation = true;
        self.tick_transfer(context);
        self.yield_to_longer_log(core, context);
        self.tick_snapshots(core, context);
        compactable_index
    }

    fn send_heartbeat(&self, core: &Core, context: &mut Context, id: ReplicaId, compactable_index: LogIndex) {
        let body = RaftBody::Heartbeat {
            commit_index: core.raft.raft_log.committed,
            matched_index: get_matched_index(core, id),
            compactable_index,
            is_needed: self.needs_paced_member(core, id),
        };
        context.send_message(core.get_address(id), Body::Raft { term: core.raft.term, body }, core.term_sequence);
    }

    fn iterate_log_readers(&self, core: &Core) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| !self.grants_snapshot_request(core, member))
    }

    /// Returns the index up to which no snapshot and no member needs entries that are still in memory or spilled.
    fn get_compactable_index(&self, core: &Core) -> LogIndex {
        let members = self.iterate_log_readers(core).filter(|member| !core.is_intact() || !member.needs_snapshot(core));
        let member_indexes = members.map(|member| get_matched_index(core, member.id));
        let resume_indexes = self.snapshots.iter().filter_map(SnapshotSender::get_retained_index);
        let resume_indexes = resume_indexes.filter(|&index| index >= core.get_retained_base_index());
        member_indexes.chain(resume_indexes).fold(self.get_evictable_index(core), LogIndex::min)
    }

    /// Returns whether a snapshot, or a member that is catching up, would have to start again without the spilled entries.
    pub fn is_spill_required(&self, core: &Core, context: &Context) -> bool {
        let is_catching_up = |member: &Member| {
            member.silent_ticks <= context.election_ticks
                && !member.needs_snapshot(core)
                && get_matched_index(core, member.id) < core.get_log().get_base_index()
        };
        self.snapshots.iter().any(|sender| sender.get_pinned_index().is_some())
            || self.members.iter().any(is_catching_up)
    }

    /// Returns the index up to which no running snapshot and no live member reads entries from memory.
    pub fn get_evictable_index(&self, core: &Core) -> LogIndex {
        let member_indexes = self.iterate_log_readers(core).filter(|member| member.is_live).filter_map(|member| {
            let progress = core.raft.prs().get(member.id.0)?;
            (progress.next_idx > core.get_log().get_base_index()).then_some(progress.matched)
        });
        let snapshot_indexes = self.snapshots.iter().filter_map(SnapshotSender::get_pinned_index);
        let snapshot_indexes = snapshot_indexes.filter(|&index| index >= core.get_log().get_base_index());
        member_indexes.chain(snapshot_indexes).fold(core.raft.raft_log.applied, LogIndex::min)
    }

    /// Returns the time at which the open batch or paced data is due, or a quorum is late.
    pub fn finish_turn(&mut self, core: &mut Core, context: &mut Context) -> Option<MonotonicTime> {
        // A leader that does not serve yet still runs the rest: its first commit can need a snapshot or another leader.
        if !self.is_serving && core.raft.apply_to_current_term() && core.can_serve() {
            self.is_serving = true;
            self.needs_reconciliation = true;
            tracing::info!(group_id = %core.group_id, term = self.term, "leadership gained");
            context.events.push_back(ReplicaEvent::LeadershipGained(core.group_id));
        }
        if self.overlay.has_open_batch() {
            let deadline = *self.batch_deadline.get_or_insert(context.now + context.config.lazy_batch_delay);
            let uncommitted_count = core.raft.raft_log.last_index() - core.raft.raft_log.committed;
            let is_due = self.is_batch_urgent || deadline <= context.now;
            let max_count = if context.now < self.next_entry_at { 1 } else { context.config.max_uncommitted_entries };
            if self.is_batch_full(context) || (is_due && uncommitted_count < max_count) {
                self.propose_batch(core, context);
            }
        }
        if std::mem::take(&mut self.needs_reconciliation) {
            self.update_fences(core, context);
            self.reconcile_members(core, context);
        }
        self.advance_transfer(core, context);
        let catch_up_deadline = self.advance_catch_up(core, context);
        let read_deadline = self.send_spilled_entries(core, context);
        let quorum_deadline = self.advance_fanout(core, context);
        // An overdue batch waits for a commit or for the end of a transfer, each of which starts a turn.
        let batch_deadlines = self.batch_deadline.into_iter().flat_map(|deadline| [deadline, self.next_entry_at]);
        let deadlines = batch_deadlines.chain(catch_up_deadline).chain(read_deadline);
        deadlines.filter(|&deadline| deadline > context.now).chain(quorum_deadline).min()
    }

    pub fn is_batch_full(&self, context: &Context) -> bool {
        self.overlay.get_open_bytes() >= context.config.max_batch_bytes
    }

    fn can_propose(&self, core: &Core) -> bool {
        self.is_serving && self.transfer.is_none() && !core.raft.has_pending_conf()
    }

    /// Proposes the open batch, unless it is empty or proposals are suspended.
    pub fn propose_batch(&mut self, core: &mut Core, context: &mut Context) {
        if self.overlay.has_open_batch() && self.can_propose(core) {
            let index = core.raft.raft_log.last_index() + 1;
            let entry = self.overlay.seal_batch(index);
            self.withheld_bytes += entry.data.len();
            if core.group_id != GroupId::CONTROLLER {
                let largest_bytes = &mut context.statistics.largest_unapplied_bytes;
                *largest_bytes = self.overlay.get_size_bytes().max(*largest_bytes);
            }
            self.next_entry_at = context.now + context.entry_interval;
            append_entry(core, context, entry);
            context.statistics.preferred_follower_count += self.list_preferred_followers(core).len() as u64;
            self.send_entries(core, false);
            self.is_batch_urgent = false;
            self.batch_deadline = None;
            self.members.iter_mut().for_each(|member| member.is_preferred = false);
        }
    }

    /// Proposes the open batch, whose index is already promised, and then the payload for the given index.
    pub fn propose_payload(
        &mut self,
        core: &mut Core,
        context: &mut Context,
        create_payload: impl FnOnce(LogIndex) -> Payload,
    ) -> Option<LogIndex> {
        if !self.can_propose(core) {
            return None;
        }
        self.propose_batch(core, context);
        let index = core.raft.raft_log.last_index() + 1;
        append_entry(core, context, create_payload(index).to_entry());
        self.send_entries(core, true);
        Some(index)
    }

    /// Proposes `effects`, which delete the lost keys, also on a leader that does not serve. The overlay omits them, so
    /// the caller must step down if it returns true.
    pub fn propose_loss(&mut self, core: &mut Core, context: &mut Context, effects: Vec<Effect>) -> bool {
        // An unapplied entry can have replaced a lost key.
        let is_replaced = |(column, range)| self.overlay.has_version(column, &range);
        if !core.raft.apply_to_current_term()
            || self.transfer.is_some()
            || core.raft.has_pending_conf()
            || core.lost_ranges.iterate_ranges().any(is_replaced)
        {
            return false;
        }
        self.propose_batch(core, context);
        append_entry(core, context, Payload::Effects(effects).to_entry());
        self.send_entries(core, true);
        true
    }
}

/// Bypasses Raft's proposal message, which would parse a configuration entry as protobuf.
fn append_entry(core: &mut Core, context: &mut Context, entry: raft::eraftpb::Entry) {
    assert!(!core.raft.has_pending_conf(), "group_id={} proposes before a configuration is applied", core.group_id);
    context.statistics.largest_entry_bytes = context.statistics.largest_entry_bytes.max(entry.data.len());
    let is_appended = core.raft.append_entry(&mut [entry]);
    assert!(is_appended, "Raft has no limit on uncommitted bytes");
    context.statistics.proposed_entry_count += 1;
}

fn get_matched_index(core: &Core, id: ReplicaId) -> LogIndex {
    core.raft.prs().get(id.0).map_or(0, |progress| progress.matched)
}

/// Forgets what `id` acknowledged, and probes its log at `index` next.
fn reset_progress(core: &mut Core, id: ReplicaId, index: LogIndex) {
    if let Some(progress) = core.raft.mut_prs().get_mut(id.0) {
        progress.become_probe();
        progress.matched = 0;
        progress.next_idx = index + 1;
    }
}
