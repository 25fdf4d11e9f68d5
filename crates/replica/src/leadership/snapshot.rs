//! Streams the leader's store to a node that needs a new replica, or whose replica is behind the retained log.
//!
//! Invariant: the log after a snapshot's last chunk is retained until the receiver is a member with a progress of its
//! own. If the memory limit removes those entries anyway, the transfer starts again.
//!
//! All members also retain the log after the receiver's last checkpoint, while memory permits. After an election, a
//! silence or its restart, the receiver reports what it has staged, and the transfer continues from there. See
//! `journal/decisions/425-large-nodes.md`.

use std::collections::VecDeque;

use coppicedb_protocol::{LogIndex, MonotonicTime};

use super::file_transfer::FileTransfer;
use super::snapshot_pacer::{SnapshotPacer, charge_chunk};
use super::store_copy::{CopyChunk, StoreCopy};
use super::{Leadership, Member, reset_progress};
use crate::context::{Context, LargeSnapshot, NO_RECORD};
use crate::identity::{LogPosition, ReplicaId};
use crate::message::{Body, CopyPriority, CopyProgress, SnapshotChunk, SnapshotOutcome, StagedCopy, StagedFiles};
use crate::replica::Core;
use crate::spaces::StoreEntry;

const WINDOW_CHUNKS: usize = 4;
const RETRANSMIT_TICKS: u32 = 3;
/// More concurrent transfers would share the same rate, and each would finish later. One receiver gets one at a time,
/// so that it can soon lead the first group. A repair counts only other repairs.
const MAX_LARGE_SNAPSHOTS: usize = 2;
/// A store whose disk space exceeds this many chunks counts as large without a read of its first chunk.
const MAX_SMALL_STORE_CHUNKS: u64 = 64;

pub(super) struct SnapshotSender {
    /// The lagging member, or the address of the node that needs a new replica.
    target: ReplicaId,
    phase: Phase,
    /// The index of the oldest [`CopyProgress`] that the receiver can still report.
    resume_index: Option<LogIndex>,
    /// See [`SnapshotChunk::is_repair`].
    is_repair: bool,
    /// The group has no quorum until `target` has the copy.
    is_urgent: bool,
    /// `target` has a full disk, but must not delete its store, because another voter has lost keys.
    must_keep_store: bool,
}

enum Phase {
    /// Waits for the node to answer a query, so that a dead node costs no reads.
    Probing,
    Streaming(Box<Stream>),
    Offering(Box<FileTransfer>),
    /// The new replica waits to be added as a learner.
    Installed {
        id: ReplicaId,
        index: LogIndex,
    },
    /// The next attempt waits for this many ticks.
    Backoff(u32),
}

struct Stream {
    transfer_id: u64,
    copy: StoreCopy,
    pacer: SnapshotPacer,
    /// For the first chunk.
    resumed_progress: Option<CopyProgress>,
    next_sequence: u64,
    is_exhausted: bool,
    unacknowledged: VecDeque<SnapshotChunk>,
    ticks_without_progress: u32,
    silent_ticks: u32,
    pause_ticks: u32,
    /// See [`SnapshotSender::must_keep_store`].
    must_keep_store: bool,
}

impl Stream {
    fn new(core: &Core, context: &mut Context, staged_progress: Option<CopyProgress>) -> Self {
        let resumed_copy = staged_progress.as_ref().and_then(|progress| StoreCopy::resume_copy(core, progress));
        Self {
            transfer_id: context.rng.u64(..),
            resumed_progress: staged_progress.filter(|_| resumed_copy.is_some()),
            copy: resumed_copy.unwrap_or_else(|| StoreCopy::new(core)),
            pacer: SnapshotPacer::default(),
            next_sequence: 0,
            is_exhausted: false,
            unacknowledged: VecDeque::new(),
            ticks_without_progress: 0,
            silent_ticks: 0,
            pause_ticks: 0,
            must_keep_store: false,
        }
    }

    fn read_chunk(&mut self, core: &Core, context: &mut Context, is_repair: bool) -> Option<SnapshotChunk> {
        let max_bytes = context.config.snapshot_chunk_bytes.max(1);
        let max_entry_bytes = self.pacer.get_chunk_bytes(max_bytes, context.now);
        let may_advance = self.next_sequence == 0
            || (self.pause_ticks == 0
                && (is_repair || context.large_snapshots.iter().all(|other| !other.is_repair || other.is_paused))
                && context.snapshot_budget_bytes > 0
                && self.copy.prepare_chunk(&mut context.storage, max_bytes));
        let CopyChunk { changes, entries, is_last } =
            self.copy.read_chunk(core, &mut context.storage, max_bytes, may_advance.then_some(max_entry_bytes))?;
        self.is_exhausted = is_last;
        let transfer_id = self.transfer_id;
        let sequence = self.next_sequence;
        let size_bytes = entries.iter().map(StoreEntry::get_size_bytes).sum();
        self.pacer.add_pause(charge_chunk(&context.config.budget, size_bytes, is_repair, context.now), context.now);
        let state = core.get_applied_state();
        let resumed_progress = self.resumed_progress.take();
        let progress = self.copy.get_progress(core);
        let chunk = SnapshotChunk {
            transfer_id,
            sequence,
            log_base: if self.must_keep_store {
                LogPosition::default()
            } else {
                core.get_log().get_position(core.get_log().get_base_index())
            },
            state,
            changes,
            entries,
            resumed_progress,
            progress,
            is_last,
            is_repair,
        };
        self.next_sequence += 1;
        self.unacknowledged.push_back(chunk.clone());
        Some(chunk)
    }

    fn is_accepted(&self) -> bool {
        self.unacknowledged.front().is_none_or(|chunk| chunk.sequence > 0)
    }

    /// The first chunk travels alone, since the receiver may refuse.
    fn is_window_open(&self) -> bool {
        self.is_accepted() && !self.is_exhausted && self.unacknowledged.len() < WINDOW_CHUNKS
    }

    fn is_large(&self) -> bool {
        self.next_sequence > 1 || !self.is_exhausted
    }
}

/// The changes do not count against the rate, so that no write rate keeps a transfer from advancing.
fn send_chunk(core: &Core, context: &mut Context, target: ReplicaId, chunk: SnapshotChunk) {
    let size_bytes = chunk.entries.iter().map(StoreEntry::get_size_bytes).sum::<usize>();
    context.snapshot_budget_bytes -= size_bytes as i64;
    context.statistics.sent_snapshot_bytes += size_bytes as u64;
    let body = Body::SnapshotChunk(Box::new(chunk));
    context.send_as_member(core.get_address(target), body, NO_RECORD, core.get_configuration());
}

fn send_probe(core: &Core, context: &mut Context, target: ReplicaId) {
    context.send_message(core.get_address(target), Body::create_query(0), NO_RECORD);
}

impl SnapshotSender {
    fn start_stream(
        &mut self,
        core: &Core,
        context: &mut Context,
        staged_progress: Option<CopyProgress>,
        is_target_full: bool,
    ) {
        let can_copy_files = context.storage.can_copy_files();
        let staged_progress = staged_progress.filter(|_| !can_copy_files);
        let disk_bytes = context.storage.estimate_disk_bytes(&core.store_id.get_spaces());
        let mut stream = Box::new(Stream::new(core, context, staged_progress));
        stream.pacer.is_urgent = self.is_urgent;
        stream.must_keep_store = self.must_keep_store;
        self.resume_index = stream.resumed_progress.as_ref().map(|progress| progress.position.index);
        let competitors = context
            .large_snapshots
            .iter()
            .filter(|other| (other.is_repair, other.is_urgent) >= (self.is_repair, self.is_urgent));
        let receivers: Vec<_> = competitors.map(|other| other.receiver).collect();
        let has_capacity = receivers.len() < MAX_LARGE_SNAPSHOTS && !receivers.contains(&self.target.get_node_id());
        // A copy that waited would lose the log from which it resumes. A full member refuses the first chunk and deletes
        // its obsolete store, which can be the room that its competitor waits for.
        let may_be_large = has_capacity || self.resume_index.is_some() || is_target_full;
        let may_stream = may_be_large && !can_copy_files;
        let may_be_small = disk_bytes <= MAX_SMALL_STORE_CHUNKS * context.config.snapshot_chunk_bytes as u64;
        let chunk = if may_stream || may_be_small { stream.read_chunk(core, context, self.is_repair) } else { None };
        self.phase = match chunk.filter(|chunk| chunk.is_last || may_stream) {
            Some(chunk) => {
                send_chunk(core, context, self.target, chunk);
                Phase::Streaming(stream)
            }
            None if may_be_large && can_copy_files => Phase::Offering(Box::new(FileTransfer::new(core, context))),
            None => Phase::Backoff(context.election_ticks / 2),
        };
        self.send_offer(core, context);
        context.large_snapshots.extend(self.describe_large_snapshot());
    }

    fn choose_priority(&self, core: &Core, context: &Context) -> CopyPriority {
        let store_bytes = || context.storage.estimate_disk_bytes(&core.store_id.get_spaces());
        if self.is_urgent {
            CopyPriority::Quorum
        } else if self.is_repair || core.spilled_log.get_size_bytes() > store_bytes() / 2 {
            CopyPriority::Repair
        } else {
            CopyPriority::Move
        }
    }

    fn send_offer(&self, core: &Core, context: &mut Context) {
        let Phase::Offering(transfer) = &self.phase else { return };
        let log_base =
            Some(core.get_log().get_position(core.get_log().get_base_index())).filter(|_| !self.must_keep_store);
        let priority = self.choose_priority(core, context);
        transfer.send_offer(core, context, (self.target, priority), log_base.unwrap_or_default());
    }

    fn describe_large_snapshot(&self) -> Option<LargeSnapshot> {
        let (is_large, is_paused) = match &self.phase {
            Phase::Streaming(stream) => (stream.is_large(), stream.pause_ticks > 0),
            phase => (matches!(phase, Phase::Offering(_)), false),
        };
        is_large.then(|| LargeSnapshot {
            receiver: self.target.get_node_id(),
            is_repair: self.is_repair,
            is_urgent: self.is_urgent,
            is_paused,
        })
    }

    /// Returns the index after which an interrupted transfer would need the log.
    pub fn get_resume_index(&self) -> Option<LogIndex> {
        self.resume_index
    }

    /// Returns the index after which the receiver needs the log.
    pub fn get_pinned_index(&self) -> Option<LogIndex> {
        match &self.phase {
            Phase::Streaming(stream) => Some(stream.copy.index),
            Phase::Offering(transfer) => Some(transfer.get_index()),
            Phase::Installed { index, .. } => Some(*index),
            Phase::Probing | Phase::Backoff(_) => None,
        }
    }
}

impl Leadership {
    pub fn iterate_large_snapshots(&self) -> impl Iterator<Item = LargeSnapshot> {
        self.snapshots.iter().filter_map(SnapshotSender::describe_large_snapshot)
    }

    pub(super) fn iterate_installed_replicas(&self) -> impl Iterator<Item = ReplicaId> {
        self.snapshots.iter().filter_map(|sender| match sender.phase {
            Phase::Installed { id, .. } => Some(id),
            _ => None,
        })
    }

    /// Starts the transfers that are needed and ends the others.
    pub(super) fn update_snapshots(&mut self, core: &Core, context: &mut Context) {
        let lagging_members = self.members.iter().filter(|member| member.needs_snapshot(core));
        let lagging_ids: Vec<_> = lagging_members.map(|member| member.id).collect();
        let vacant_nodes = (context.cluster.get_placement(core.group_id).iter())
            .filter(|&&node_id| self.is_serving && core.get_configuration().find_member(node_id).is_none())
            .map(|&node_id| ReplicaId::from_node(node_id));
        let targets: Vec<_> = vacant_nodes
            .chain(lagging_ids.iter().copied())
            .filter(|&id| core.is_intact() && !context.cluster.is_removed(id))
            .collect();

        self.snapshots.retain(|sender| {
            let is_streaming = matches!(sender.phase, Phase::Streaming(_));
            let base_index =
                if is_streaming { core.get_log().get_base_index() } else { core.get_retained_base_index() };
            targets.contains(&sender.target)
                && !matches!(sender.phase, Phase::Backoff(0))
                && sender.get_pinned_index().is_none_or(|index| index >= base_index)
        });
        let is_working = |id| self.is_live(core, id) && (id == core.id || !lagging_ids.contains(&id));
        let working_count = core.get_configuration().voters.iter().filter(|&&id| is_working(id)).count();
        let lacks_quorum = !core.get_configuration().has_quorum(is_working);
        let is_urgent = |target| lacks_quorum && core.get_configuration().is_voter(target);
        let is_repair = working_count < context.cluster.get_placement(core.group_id).len();
        // Two incomplete voters can commit without the only intact one, which neither of them can then update.
        let must_keep_store = |target| {
            let is_being_repaired = |member: &Member| {
                member.is_live && !member.is_intact && !member.is_full && core.get_configuration().is_voter(member.id)
            };
            self.members.iter().any(|member| member.id == target && member.is_full)
                && self.members.iter().any(is_being_repaired)
        };
        for sender in &mut self.snapshots {
            sender.is_repair = is_repair;
            sender.must_keep_store = must_keep_store(sender.target);
            sender.is_urgent = is_urgent(sender.target);
            if let Phase::Streaming(stream) = &mut sender.phase {
                stream.pacer.is_urgent = sender.is_urgent;
                stream.must_keep_store = sender.must_keep_store;
            }
        }
        for target in targets {
            let is_reachable = target.is_node_address() || self.is_live(core, target);
            if is_reachable && self.snapshots.iter().all(|sender| sender.target != target) {
                send_probe(core, context, target);
                self.snapshots.push(SnapshotSender {
                    target,
                    phase: Phase::Probing,
                    resume_index: None,
                    is_repair,
                    is_urgent: is_urgent(target),
                    must_keep_store: must_keep_store(target),
                });
            }
        }
    }

    pub(super) fn handle_probe_response(
        &mut self,
        core: &mut Core,
        context: &mut Context,
        from: ReplicaId,
        staged_copy: Option<StagedCopy>,
        staged_files: Option<StagedFiles>,
    ) {
        let is_target_full = self.find_member(from).is_some_and(|member| member.is_full);
        let is_probed = |sender: &&mut SnapshotSender| sender.target == from && matches!(sender.phase, Phase::Probing);
        let Some(sender) = self.snapshots.iter_mut().find(is_probed) else { return };
        if let Some(transfer) = staged_files.and_then(|files| FileTransfer::resume_transfer(core, context, files)) {
            sender.phase = Phase::Offering(Box::new(transfer));
            context.large_snapshots.extend(sender.describe_large_snapshot());
            return sender.send_offer(core, context);
        }
        if let Some(StagedCopy { position, .. }) = staged_copy {
            // An earlier leader had applied that entry. This one may be unable to commit it without the receiver.
            let log = &mut core.raft.raft_log;
            log.maybe_commit(position.index, position.term);
            if (log.applied + 1..=log.committed).contains(&position.index) {
                // The probe of the next tick finds it applied.
                return;
            }
        }
        sender.start_stream(core, context, staged_copy.and_then(|copy| copy.progress), is_target_full);
    }

    pub(super) fn iterate_chunk_times(&self) -> impl Iterator<Item = MonotonicTime> {
        self.snapshots.iter().filter_map(|sender| match &sender.phase {
            Phase::Streaming(stream) if stream.is_window_open() => Some(stream.pacer.get_next_chunk_time()),
            _ => None,
        })
    }

    pub(super) fn send_snapshot_chunks(&mut self, core: &Core, context: &mut Context) {
        for sender in &mut self.snapshots {
            let Phase::Streaming(stream) = &mut sender.phase else { continue };
            while stream.is_window_open()
                && stream.pacer.get_next_chunk_time() <= context.now
                && let Some(chunk) = stream.read_chunk(core, context, sender.is_repair)
            {
                send_chunk(core, context, sender.target, chunk);
            }
            if !stream.is_exhausted {
                stream.copy.collect_changes(core);
            }
        }
    }

    pub(super) fn handle_snapshot_response(
        &mut self,
        core: &mut Core,
        context: &mut Context,
        from: ReplicaId,
        transfer_id: u64,
        outcome: SnapshotOutcome,
    ) {
        let is_addressed = |sender: &&mut SnapshotSender| sender.target.get_node_id() == from.get_node_id();
        let Some(sender) = self.snapshots.iter_mut().find(is_addressed) else { return };
        let is_accepted = match &sender.phase {
            Phase::Streaming(stream) if stream.transfer_id == transfer_id => stream.is_accepted(),
            Phase::Offering(transfer) if transfer.transfer_id == transfer_id => false,
            _ => return,
        };
        match outcome {
            SnapshotOutcome::Accepted { is_source_silent } => {
                let receiver = (sender.target, sender.choose_priority(core, context));
                if let Phase::Offering(transfer) = &mut sender.phase
                    && !transfer.handle_acceptance(core, context, receiver, is_source_silent)
                {
                    sender.phase = Phase::Probing;
                }
            }
            SnapshotOutcome::Received { chunk_count, pause_ticks, pause, restart_index } => {
                let Phase::Streaming(stream) = &mut sender.phase else { return };
                stream.pause_ticks = pause_ticks;
                stream.silent_ticks = 0;
                stream.pacer.add_pause(pause, context.now);
                // The last chunk stays unacknowledged, so its retransmission asks for the outcome of the installation.
                let is_received = |chunk: &mut SnapshotChunk| chunk.sequence < chunk_count && !chunk.is_last;
                while let Some(chunk) = stream.unacknowledged.pop_front_if(is_received) {
                    sender.resume_index =
                        chunk.progress.map(|progress| progress.position.index).or(sender.resume_index);
                    stream.ticks_without_progress = 0;
                }
                if let Some(index) = restart_index {
                    // If the log has lost that index, its remaining entries serve the receiver's next checkpoint.
                    sender.resume_index = Some(index.max(core.get_log().get_base_index()));
                }
            }
            // A receiver that has restarted no longer knows the transfer, but can have a part of its copy.
            SnapshotOutcome::Refused if is_accepted => sender.phase = Phase::Probing,
            SnapshotOutcome::Installed(index) if sender.target == from => {
                sender.phase = Phase::Backoff(0);
                reset_progress(core, from, index);
                if let Some(member) = self.find_member_mut(from) {
                    member.has_new_store = true;
                }
                if core.get_configuration().contains(from) {
                    core.raft.send_append(from.0);
                }
            }
            SnapshotOutcome::Installed(index) if sender.target.is_node_address() && !from.is_node_address() => {
                sender.phase = Phase::Installed { id: from, index };
                self.needs_reconciliation = true;
            }
            SnapshotOutcome::Installed(_) | SnapshotOutcome::Refused => {
                sender.phase = Phase::Backoff(2 * context.election_ticks);
            }
        }
    }

    pub(super) fn tick_snapshots(&mut self, core: &Core, context: &mut Context) {
        for sender in &mut self.snapshots {
            if let Phase::Streaming(stream) = &mut sender.phase {
                stream.pause_ticks = stream.pause_ticks.saturating_sub(1);
            }
            match &mut sender.phase {
                Phase::Streaming(stream) if stream.silent_ticks > 3 * context.election_ticks => {
                    sender.phase = Phase::Probing;
                }
                Phase::Streaming(stream) if !stream.unacknowledged.is_empty() => {
                    stream.silent_ticks += 1;
                    stream.ticks_without_progress += 1;
                    if stream.ticks_without_progress.is_multiple_of(RETRANSMIT_TICKS) {
                        // Behind a slow link the chunks are still queued, so only a responsive receiver gets them all.
                        let count = if stream.silent_ticks > RETRANSMIT_TICKS { 1 } else { WINDOW_CHUNKS };
                        for chunk in stream.unacknowledged.iter().take(count) {
                            send_chunk(core, context, sender.target, chunk.clone());
                        }
                    }
                }
                Phase::Offering(transfer) => {
                    transfer.silent_ticks += 1;
                    if transfer.silent_ticks > 3 * context.election_ticks {
                        sender.resume_index = Some(transfer.get_index());
                        sender.phase = Phase::Probing;
                    } else if !transfer.poll_export(context) {
                        sender.phase = Phase::Backoff(context.election_ticks);
                    }
                    sender.send_offer(core, context);
                }
                Phase::Probing => send_probe(core, context, sender.target),
                Phase::Backoff(ticks) => *ticks = ticks.saturating_sub(1),
                Phase::Streaming(_) | Phase::Installed { .. } => {}
            }
        }
    }
}
