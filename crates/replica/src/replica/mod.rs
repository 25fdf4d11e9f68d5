//! One replica: a Raft state machine, its log and its store.
//!
//! Invariant: every call into Raft is followed by [`Replica::flush_raft`], which logs the changes and then queues the
//! messages. Raft is never ticked, so its random election timeout is never read and a run depends only on the seed.

mod apply;
mod election;
mod exhaustion;
mod fences;
mod inbound;
mod reconfiguration;
mod rejoin;
mod repair;
mod resume;
mod spill;
mod survival;

use std::collections::BTreeMap;
use std::mem;

use coppicedb_protocol::{GroupId, LogIndex, MonotonicTime, NodeId};
use coppicedb_storage::{CheckpointId, LogSequence};
use raft::eraftpb::HardState as RaftHardState;
use raft::{INVALID_ID, StateRole};

use self::exhaustion::ExhaustionState;
use self::fences::FenceCheck;
pub(crate) use self::inbound::Verdict;
use self::repair::{RepairReceiver, RepairSender};
use self::resume::HeldToken;
pub(crate) use self::resume::ResumeToken;
use self::{election::Election, rejoin::Rejoin};
use crate::checksum::Checksums;
use crate::context::{Address, Context, NO_RECORD, PendingSync};
use crate::identity::{CommittedState, Configuration, LogPosition, ReplicaId};
use crate::leadership::{BarrierProgress, Leadership};
use crate::log::{LogEntry, MemoryLog};
use crate::lost_ranges::{ColumnRange, LostRanges, is_single_key};
use crate::message::{Body, RaftBody};
use crate::records::{HardState, Record, ReplicaState, VoteFloors};
use crate::spaces::StoreId;
use crate::spilled_log::SpilledLog;
use crate::{GroupStatus, ReplicaEvent, Role};

const MAX_IN_FLIGHT_APPENDS: usize = 32;

pub(crate) type Raft = raft::Raft<MemoryLog>;

/// The part of a replica that every role uses.
pub(crate) struct Core {
    pub group_id: GroupId,
    pub id: ReplicaId,
    pub store_id: StoreId,
    pub lost_ranges: LostRanges,
    /// As of the last turn, the replica may serve although it has lost keys; see [`RepairReceiver::tolerates_loss`].
    pub is_loss_tolerated: bool,
    /// A restart before this checkpoint is durable finds repaired keys lost again.
    pub repair_checkpoint: CheckpointId,
    pub raft: Raft,
    pub spilled_log: SpilledLog,
    /// As of the last tick it is incomplete, or it leads and a snapshot or a reachable member depends on older entries.
    pub is_spill_required: bool,
    /// The last record that changed the term or the vote.
    pub term_sequence: LogSequence,
    /// The end of the replica's first turn, or of the last that logged a non-empty entry. `None` during such a turn.
    pub last_entry_time: Option<MonotonicTime>,
    /// A turn has logged a non-empty entry.
    pub has_logged_entry: bool,
}

impl Core {
    /// Returns whether the store has no lost key.
    pub fn is_intact(&self) -> bool {
        self.lost_ranges.is_empty()
    }

    /// Returns whether the replica would serve requests as the leader.
    pub fn can_serve(&self) -> bool {
        self.is_intact() || self.is_loss_tolerated
    }

    pub fn is_durably_intact(&self, context: &Context) -> bool {
        self.is_intact() && self.repair_checkpoint <= context.storage.get_durable_checkpoint()
    }

    /// Returns whether this replica is a suitable leader; see [`Context::can_lead`].
    pub fn can_lead(&self, context: &Context) -> bool {
        context.can_lead() && self.is_intact()
    }

    /// See [`Context::can_accept_handoff`].
    pub fn can_accept_handoff(&self, context: &Context) -> bool {
        context.can_accept_handoff() && self.is_intact()
    }

    pub fn get_log(&self) -> &MemoryLog {
        self.raft.store()
    }

    pub fn get_configuration(&self) -> &Configuration {
        &self.get_log().configuration
    }

    pub fn get_last_position(&self) -> LogPosition {
        LogPosition { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    pub fn get_applied_state(&self) -> CommittedState {
        let position = self.get_log().get_position(self.raft.raft_log.applied);
        CommittedState { position, configuration: self.get_configuration().clone() }
    }

    pub fn get_address(&self, remote: ReplicaId) -> Address {
        Address { group_id: self.group_id, local: self.id, remote }
    }

    fn get_hard_state(&self) -> HardState {
        HardState { term: self.raft.term, vote: self.raft.vote, commit_index: self.raft.raft_log.committed }
    }
}

pub(crate) struct Replica {
    pub core: Core,
    /// Present exactly while Raft's role is leader.
    pub leadership: Option<Box<Leadership>>,
    /// Outlives the leadership, so that barriers which passed before its end stay passed.
    pub barrier_progress: BarrierProgress,
    pub checksums: Checksums,
    /// The snapshot transfer that created this copy of the store, to answer its retransmissions.
    pub installed_transfer_id: Option<u64>,
    /// This process has deleted the keys of the store to make room for a snapshot.
    pub has_freed_store: bool,
    /// Whether the host's list of groups with work contains this one.
    pub is_queued: bool,
    /// The earliest timer that the host holds for this replica.
    pub timer: Option<MonotonicTime>,
    /// One for each holder, from a clean stop until the end of the next rejoin.
    pub resume_tokens: Vec<ResumeToken>,

    /// The resume tokens of other members, by their nodes.
    held_tokens: BTreeMap<NodeId, HeldToken>,
    /// The voters that have recently answered a ping, with the ticks since.
    voter_silence_ticks: BTreeMap<ReplicaId, u32>,
    election: Election,
    rejoin: Option<Rejoin>,
    fence_check: Option<FenceCheck>,
    repair_receiver: RepairReceiver,
    repair_sender: RepairSender,
    vote_floors: VoteFloors,
    /// Identifies the answers to queries that were sent after the vote floors were set.
    probe_nonce: u64,
    logged_state: HardState,
    reported_leader_id: u64,
    /// The index up to which no member needs log entries, as the leader last announced it.
    compactable_index: LogIndex,
    /// The leader's last heartbeat said that it cannot commit without this replica, which has reported a window.
    is_needed: bool,
    exhaustion: ExhaustionState,
}

impl Replica {
    pub fn new(context: &mut Context, group_id: GroupId, state: ReplicaState) -> Self {
        let ReplicaState { id, store_id, hard_state, applied, entries, is_rejoining, vote_floors } = state;
        let mut log = MemoryLog::new(applied.position, applied.configuration);
        for (entry, index) in entries.into_iter().zip(applied.position.index + 1..) {
            log.append_entry(entry.into_entry(index));
        }
        let config = raft::Config {
            id: id.0,
            // Only Raft's refusal to vote while it hears a leader uses this. The refusal ends two ticks before a
            // campaign would start, since the ticks of different nodes are not aligned.
            election_tick: context.election_ticks as usize - 2,
            heartbeat_tick: 1,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            max_size_per_msg: context.config.max_batch_bytes as u64 / 2,
            max_inflight_msgs: MAX_IN_FLIGHT_APPENDS,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&config, log, &logger).expect("a stored configuration has a voter");
        let HardState { term, vote, commit_index } = hard_state;
        raft.load_state(&RaftHardState { term, vote, commit: commit_index, ..RaftHardState::default() });
        Self {
            core: Core {
                group_id,
                id,
                store_id,
                lost_ranges: LostRanges::default(),
                is_loss_tolerated: false,
                repair_checkpoint: CheckpointId(0),
                raft,
                spilled_log: SpilledLog::default(),
                is_spill_required: false,
                term_sequence: NO_RECORD,
                last_entry_time: None,
                has_logged_entry: false,
            },
            leadership: None,
            barrier_progress: BarrierProgress::default(),
            checksums: Checksums::default(),
            installed_transfer_id: None,
            has_freed_store: false,
            is_queued: false,
            timer: None,
            resume_tokens: Vec::new(),
            held_tokens: BTreeMap::new(),
            voter_silence_ticks: BTreeMap::new(),
            election: Election::default(),
            rejoin: is_rejoining.then(|| Rejoin::new(context)),
            fence_check: None,
            repair_receiver: RepairReceiver::default(),
            repair_sender: RepairSender::default(),
            vote_floors,
            probe_nonce: context.rng.u64(..),
            logged_state: hard_state,
            reported_leader_id: INVALID_ID,
            compactable_index: 0,
            is_needed: false,
            exhaustion: ExhaustionState::default(),
        }
    }

    pub fn export_state(&self) -> ReplicaState {
        let applied = self.core.get_applied_state();
        ReplicaState {
            id: self.core.id,
            store_id: self.core.store_id,
            hard_state: self.core.get_hard_state(),
            entries: self.core.get_log().iterate_after(applied.position.index).map(LogEntry::from).collect(),
            applied,
            is_rejoining: self.is_rejoining(),
            vote_floors: self.vote_floors.clone(),
        }
    }

    pub fn is_rejoining(&self) -> bool {
        self.rejoin.is_some()
    }

    pub fn get_leader_node(&self) -> Option<NodeId> {
        let leader_id = self.core.raft.leader_id;
        (leader_id != INVALID_ID).then(|| ReplicaId(leader_id).get_node_id())
    }

    /// Returns the leadership if it serves requests.
    pub fn get_serving_leadership(&self) -> Option<&Leadership> {
        self.leadership.as_deref().filter(|leadership| leadership.is_serving)
    }

    /// Ends any leadership or campaign, and forgets the leader.
    pub fn step_down(&mut self, context: &mut Context) {
        let term = self.core.raft.term;
        self.core.raft.become_follower(term, INVALID_ID);
        self.flush_raft(context);
    }

    /// Ends any leadership at once, and tells a follower to campaign without waiting for its timeout.
    pub fn abandon_leadership(&mut self, context: &mut Context) {
        if let Some(leadership) = &self.leadership {
            self.repair_receiver.is_lost_key_needed |= leadership.overlay.has_read_lost_key();
            leadership.request_campaign(&self.core, context);
            self.step_down(context);
        }
    }

    /// A running checksum could read the ranges after the storage has discarded them.
    pub fn add_lost_ranges(&mut self, context: &mut Context, ranges: Vec<ColumnRange>) {
        if self.core.can_serve() {
            self.abandon_leadership(context);
        }
        self.core.is_loss_tolerated = false;
        self.core.lost_ranges.add_ranges(ranges);
        self.checksums = Checksums::default();
    }

    /// Like [`Self::add_lost_ranges`], for ranges whose checkpointed values are damaged. A single key stays known if an
    /// applied entry has written it since. After a restart, that entry is applied again.
    pub fn add_damaged_ranges(&mut self, context: &mut Context, mut ranges: Vec<ColumnRange>) {
        let Core { store_id, ref lost_ranges, .. } = self.core;
        ranges.retain(|(column, range)| {
            !is_single_key(range)
                || lost_ranges.contains_key(*column, &range.start)
                || !context.storage.pin_buffered_key(store_id.get_space(*column), &range.start)
        });
        self.core.repair_checkpoint = context.storage.request_checkpoint();
        self.add_lost_ranges(context, ranges);
    }

    /// Logs Raft's changes, sends its messages and follows its change of role.
    pub fn flush_raft(&mut self, context: &mut Context) {
        let has_term_changed = self.core.raft.term != self.logged_state.term;
        self.log_changes(context, false);

        let mut messages = mem::take(&mut self.core.raft.msgs);
        for message in messages.drain(..) {
            let Some(mut body) = RaftBody::from_message(&message) else { continue };
            debug_assert!(!(self.is_rejoining() && body.is_promise()), "a rejoining replica sends body={body:?}");
            let required = match &mut body {
                // A sole voter leads before its term is synced.
                RaftBody::Append { .. } => self.core.term_sequence,
                RaftBody::HeartbeatResponse { can_lead, is_intact, is_full, is_busy, window_bytes } => {
                    *window_bytes = self.report_window_bytes(context);
                    *is_busy = context.catch_up.is_paused(context.now)
                        || context.storage.is_near_backlog()
                        || context.storage.get_health().is_backlogged;
                    *is_full = context.storage.get_health().is_full;
                    *is_intact = self.core.is_durably_intact(context);
                    *can_lead = self.core.can_accept_handoff(context)
                        && self.is_log_electable(context, self.core.get_last_position());
                    NO_RECORD
                }
                body if body.is_promise() => context.storage.get_appended_sequence(),
                _ => NO_RECORD,
            };
            let address = self.core.get_address(ReplicaId(message.to));
            context.send_as_member(
                address,
                Body::Raft { term: message.term, body },
                required,
                self.core.get_configuration(),
            );
        }
        self.core.raft.msgs = messages;

        self.update_role(context);
        self.update_election(context, has_term_changed);
    }

    /// A change of the commit index alone is logged only if `must_log_commit` is set.
    fn log_changes(&mut self, context: &mut Context, must_log_commit: bool) {
        let hard_state = self.core.get_hard_state();
        let has_vote_changed = (hard_state.term, hard_state.vote) != (self.logged_state.term, self.logged_state.vote);
        let group_id = self.core.group_id;
        let raft_log = &mut self.core.raft.r.raft_log;
        let unstable = raft_log.unstable_entries();
        if unstable.is_empty() && !has_vote_changed && !(must_log_commit && hard_state != self.logged_state) {
            return;
        }
        let first_index = raft_log.unstable.offset;
        let entries = unstable.iter().map(LogEntry::from).collect();
        let sequence = context.append_record(&Record::Append { group_id, hard_state, first_index, entries });
        if let Some(last) = unstable.last().map(|entry| LogPosition { term: entry.term, index: entry.index }) {
            for entry in &raft_log.unstable.entries {
                raft_log.store.append_entry(entry.clone());
                if !entry.data.is_empty() {
                    self.core.last_entry_time = None;
                    self.core.has_logged_entry = true;
                }
            }
            raft_log.stable_entries(last.index, last.term);
            context.pending_syncs.push_back(PendingSync { sequence, group_id, last });
            // No entry is proposed before the configuration under which it commits is applied.
            if self.core.get_configuration().has_quorum(|id| id == self.core.id) {
                context.storage.mark_record_unreplicated();
            }
        }
        if has_vote_changed {
            self.core.term_sequence = sequence;
        }
        self.logged_state = hard_state;
    }

    fn update_role(&mut self, context: &mut Context) {
        let Core { group_id, ref raft, .. } = self.core;
        let is_leader = raft.state == StateRole::Leader;
        if let Some(ended) = self.leadership.take_if(|leadership| !is_leader || leadership.term != raft.term)
            && ended.is_serving
        {
            // A shutdown issues its resume tokens right after the handoff.
            let live_ids = self.core.get_configuration().voters.iter().filter(|&&id| ended.is_live(&self.core, id));
            self.voter_silence_ticks = live_ids.map(|&id| (id, 0)).collect();
            tracing::info!(%group_id, term = ended.term, "leadership lost");
            ended.record_deposition(&self.core, context);
            context.storage.evict_spaces(self.core.store_id.get_spaces());
            context.events.push_back(ReplicaEvent::LeadershipLost(group_id));
        }
        if self.leadership.is_none() {
            let log = self.core.raft.mut_store();
            log.set_catch_up_limit(None);
            log.take_appended_bytes();
        }
        let raft = &self.core.raft;
        if is_leader {
            let leadership = self.leadership.get_or_insert_with(|| Box::new(Leadership::new(&self.core, context)));
            leadership.update_barrier_progress(&self.core, &mut self.barrier_progress);
        }
        if raft.leader_id != self.reported_leader_id {
            self.reported_leader_id = raft.leader_id;
            context.events.push_back(ReplicaEvent::LeaderChanged { group_id, leader: self.get_leader_node() });
        }
    }

    pub fn handle_sync(&mut self, context: &mut Context, last: LogPosition) {
        self.core.raft.on_persist_entries(last.index, last.term);
        self.flush_raft(context);
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.handle_tick();
        } else if let Some(leadership) = &mut self.leadership {
            self.compactable_index = leadership.handle_tick(&mut self.core, context);
            if !leadership.has_recent_quorum(&self.core, context) {
                self.step_down(context);
            }
            self.flush_raft(context);
        } else {
            self.tick_follower(context);
            self.ping_token_holders(context);
            if self.is_needed {
                context.quorum_allowance.count_group();
            }
        }
        self.repair_receiver.handle_tick(&self.core, context);
        self.core.is_spill_required = !self.core.is_intact()
            || self.leadership.as_ref().is_some_and(|leadership| leadership.is_spill_required(&self.core, context));
        self.compact_logs(context);
    }

    /// Does the work that the turn's inputs made due, and returns the time of the next work that needs no input.
    pub fn finish_turn(&mut self, context: &mut Context) -> Option<MonotonicTime> {
        self.apply_entries(context);
        if self.repair_receiver.install_chunk(&mut self.core, context) {
            self.apply_entries(context);
        }
        self.repair_receiver.request_chunk(&self.core, context);
        self.update_loss_tolerance(context);
        self.repair_sender.send_chunks(&self.core, context);
        self.advance_rejoin(context);
        let campaign_deadline = self.advance_election(context);
        let mut batch_deadline = None;
        if let Some(leadership) = &mut self.leadership {
            batch_deadline = leadership.finish_turn(&mut self.core, context);
            self.flush_raft(context);
        }
        self.core.last_entry_time.get_or_insert(context.now);
        if self.barrier_progress.take_change() {
            context.events.push_back(ReplicaEvent::BarriersPassed(self.core.group_id));
        }
        if self.checksums.has_work() {
            self.checksums.hash_chunk();
            return Some(context.now);
        }
        batch_deadline.or(campaign_deadline)
    }

    pub fn get_status(&self, context: &Context) -> GroupStatus {
        let raft = &self.core.raft;
        let configuration = self.core.get_configuration();
        let role = match raft.state {
            _ if self.is_rejoining() => Role::Rejoining,
            StateRole::Leader => Role::Leader,
            StateRole::Candidate | StateRole::PreCandidate => Role::Candidate,
            StateRole::Follower if raft.promotable() => Role::Follower,
            StateRole::Follower => Role::Learner,
        };
        let mut voters = configuration.voters.clone();
        voters.sort_by_key(|id| id.0 != raft.leader_id);
        let select_voters = |predicate: &dyn Fn(&Leadership, ReplicaId) -> bool| {
            let is_selected = |id: &&ReplicaId| self.leadership.as_ref().is_some_and(|state| predicate(state, **id));
            voters.iter().filter(is_selected).map(|id| id.get_node_id()).collect()
        };
        GroupStatus {
            role,
            term: raft.term,
            leader: self.get_leader_node(),
            live_voters: select_voters(&|leadership, id| leadership.is_live(&self.core, id)),
            intact_voters: select_voters(&|leadership, id| {
                leadership.is_in_sync(&self.core, id) && leadership.is_intact(&self.core, id)
            }),
            full_voters: select_voters(&|leadership, id| leadership.is_full(&self.core, context, id)),
            caught_up_voters: select_voters(&|leadership, id| leadership.is_caught_up(&self.core, id)),
            voters: voters.iter().map(|id| id.get_node_id()).collect(),
            exchanged_voters: (configuration.exchange)
                .map(|exchange| [exchange.outgoing, exchange.incoming].map(ReplicaId::get_node_id)),
            learners: configuration.learners.iter().map(|id| id.get_node_id()).collect(),
            last_index: raft.raft_log.last_index(),
            commit_index: raft.raft_log.committed,
            has_pending_configuration: self.leadership.is_some() && raft.has_pending_conf(),
            awaited_nodes: self.list_awaited_nodes(context),
        }
    }
}
