//! Decides which nodes get a snapshot: those that need a new replica, and members that are behind the retained log.
//!
//! Invariant: the log after a snapshot's position is retained, in memory or spilled, until the receiver is a member with a
//! progress of its own. If a limit removes those entries anyway, the transfer starts again.
//!
//! The other members retain those entries too, within their usual limits. After an election or a silence, the receiver
//! reports the files that it is copying, and the leader offers those again.

use coppicedb_protocol::LogIndex;

use super::snapshot_transfer::SnapshotTransfer;
use super::{Leadership, Member, reset_progress};
use crate::context::{Context, LargeSnapshot, NO_RECORD};
use crate::identity::ReplicaId;
use crate::message::{Body, CopyPriority, SnapshotOutcome, StagedFiles};
use crate::replica::Core;

/// More concurrent transfers would share the same rate, and each would finish later. One receiver gets one at a time,
/// so that it can soon lead the first group. A transfer counts only those of at least its priority.
const MAX_LARGE_SNAPSHOTS: usize = 2;

pub(super) struct SnapshotSender {
    /// The lagging member, or the address of the node that needs a new replica.
    target: ReplicaId,
    phase: Phase,
    priority: CopyPriority,
    /// `target` has a full disk, but must not delete its store, because another voter has lost keys.
    must_keep_store: bool,
    /// It must not delete it to admit a copy either, because the snapshot would gain no space.
    exceeds_request: bool,
}

enum Phase {
    /// Waits for the node to answer a query, so that a dead node costs no reads.
    Probing {
        /// The position of a transfer whose receiver has gone silent.
        resume_index: Option<LogIndex>,
    },
    Offering(Box<SnapshotTransfer>),
    /// The new replica waits to be added as a learner.
    Installed {
        id: ReplicaId,
        index: LogIndex,
    },
    /// The next attempt waits for this many ticks.
    Backoff(u32),
}

fn send_probe(core: &Core, context: &mut Context, target: ReplicaId) {
    context.send_message(core.get_address(target), Body::create_query(0), NO_RECORD);
}

impl SnapshotSender {
    fn start_transfer(&mut self, core: &Core, context: &mut Context, files: Option<StagedFiles>, is_target_full: bool) {
        let competitors = context.large_snapshots.iter().filter(|other| other.priority >= self.priority);
        let receivers: Vec<_> = competitors.map(|other| other.receiver).collect();
        let has_capacity = receivers.len() < MAX_LARGE_SNAPSHOTS && !receivers.contains(&self.target.get_node_id());
        // A copy that waited would lose the log from which it resumes. A full member refuses the offer and deletes its
        // obsolete store, which can be the room that its competitor waits for.
        let transfer = (files.and_then(|files| SnapshotTransfer::resume_transfer(core, context, files)))
            .or_else(|| SnapshotTransfer::read_small_store(core, context))
            .or_else(|| (has_capacity || is_target_full).then(|| SnapshotTransfer::new(core, context)));
        self.phase =
            transfer.map_or(Phase::Backoff(context.election_ticks / 2), |transfer| Phase::Offering(Box::new(transfer)));
        self.send_offer(core, context);
        context.large_snapshots.extend(self.describe_large_snapshot());
    }

    fn send_offer(&self, core: &Core, context: &mut Context) {
        let Phase::Offering(transfer) = &self.phase else { return };
        let log = core.get_log();
        let must_keep_store = self.must_keep_store || (self.exceeds_request && !transfer.is_admitted());
        let log_base = Some(log.get_position(log.get_base_index())).filter(|_| !must_keep_store);
        transfer.send_offer(core, context, (self.target, self.priority), log_base.unwrap_or_default());
    }

    fn describe_large_snapshot(&self) -> Option<LargeSnapshot> {
        let is_large = matches!(&self.phase, Phase::Offering(transfer) if transfer.is_large());
        is_large.then(|| LargeSnapshot { receiver: self.target.get_node_id(), priority: self.priority })
    }

    /// Returns the index after which the receiver needs the log, or would need it if it answered again.
    pub fn get_retained_index(&self) -> Option<LogIndex> {
        if let Phase::Probing { resume_index } = self.phase { resume_index } else { self.get_pinned_index() }
    }

    /// Returns the index after which the receiver needs the log.
    pub fn get_pinned_index(&self) -> Option<LogIndex> {
        match &self.phase {
            Phase::Offering(transfer) => Some(transfer.get_index()),
            Phase::Installed { index, .. } => Some(*index),
            Phase::Probing { .. } | Phase::Backoff(_) => None,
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
            targets.contains(&sender.target)
                && !matches!(sender.phase, Phase::Backoff(0))
                && sender.get_pinned_index().is_none_or(|index| index >= core.get_retained_base_index())
        });
        let is_working = |id| self.is_live(core, id) && (id == core.id || !lagging_ids.contains(&id));
        let working_count = core.get_configuration().voters.iter().filter(|&&id| is_working(id)).count();
        let lacks_quorum = !core.get_configuration().has_quorum(is_working);
        let is_repair = working_count < context.cluster.get_placement(core.group_id).len();
        let is_outpaced = !targets.is_empty()
            && core.spilled_log.get_size_bytes() > context.storage.estimate_disk_bytes(&core.store_id.get_spaces()) / 2;
        let choose_priority = |target| {
            if lacks_quorum && core.get_configuration().is_voter(target) {
                CopyPriority::Quorum
            } else if is_repair || is_outpaced {
                CopyPriority::Repair
            } else {
                CopyPriority::Move
            }
        };
        // Two incomplete voters can commit without the only intact one, which neither of them can then update.
        let must_keep_store = |target| {
            let is_being_repaired = |member: &Member| {
                member.is_live && !member.is_intact && !member.is_full && core.get_configuration().is_voter(member.id)
            };
            self.members.iter().any(|member| member.id == target && member.is_full)
                && self.members.iter().any(is_being_repaired)
        };
        let oversized_ids = Vec::from_iter(targets.iter().copied().filter(|&id| self.exceeds_snapshot_request(id)));
        for sender in &mut self.snapshots {
            sender.exceeds_request = oversized_ids.contains(&sender.target);
            sender.priority = choose_priority(sender.target);
            sender.must_keep_store = must_keep_store(sender.target);
        }
        for target in targets {
            let is_reachable = target.is_node_address() || self.is_live(core, target);
            if is_reachable && self.snapshots.iter().all(|sender| sender.target != target) {
                send_probe(core, context, target);
                self.snapshots.push(SnapshotSender {
                    target,
                    phase: Phase::Probing { resume_index: None },
                    priority: choose_priority(target),
                    must_keep_store: must_keep_store(target),
                    exceeds_request: oversized_ids.contains(&target),
                });
            }
        }
    }

    pub(super) fn handle_probe_response(
        &mut self,
        core: &Core,
        context: &mut Context,
        from: ReplicaId,
        staged_files: Option<StagedFiles>,
    ) {
        let is_target_full = self.find_member(from).is_some_and(|member| member.is_full);
        let is_probed =
            |sender: &&mut SnapshotSender| sender.target == from && matches!(sender.phase, Phase::Probing { .. });
        if let Some(sender) = self.snapshots.iter_mut().find(is_probed) {
            sender.start_transfer(core, context, staged_files, is_target_full);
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
        let Phase::Offering(transfer) = &mut sender.phase else { return };
        if transfer.transfer_id != transfer_id {
            return;
        }
        match outcome {
            SnapshotOutcome::Accepted { is_source_silent } => {
                if !transfer.handle_acceptance(core, context, (sender.target, sender.priority), is_source_silent) {
                    sender.phase = Phase::Probing { resume_index: None };
                }
            }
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
            match &mut sender.phase {
                Phase::Offering(transfer) => {
                    transfer.silent_ticks += 1;
                    if transfer.silent_ticks > 3 * context.election_ticks {
                        sender.phase = Phase::Probing { resume_index: Some(transfer.get_index()) };
                    } else if !transfer.poll_export(context) {
                        sender.phase = Phase::Backoff(context.election_ticks);
                    }
                    sender.send_offer(core, context);
                }
                Phase::Probing { .. } => send_probe(core, context, sender.target),
                Phase::Backoff(ticks) => *ticks = ticks.saturating_sub(1),
                Phase::Installed { .. } => {}
            }
        }
    }
}
