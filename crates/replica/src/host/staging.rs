//! Receives snapshots and installs them.
//!
//! Invariant: a snapshot is staged in spaces that no replica uses, and one log record switches to it. Its data is
//! either in that record or in a checkpoint that was durable before. Until then an existing replica is unchanged,
//! unless the disk has no room for both. Its keys then count as lost, and it keeps its log and its votes.
//!
//! Each checkpoint records the progress of the incomplete snapshots that it holds, so that they outlast a restart.
//! That of a new member is discarded when the disk is full, since it would keep the other replicas from accepting writes.

use coppicedb_protocol::{Effect, GroupId, LogIndex, encode};
use coppicedb_storage::CheckpointId;

use super::ReplicaHost;
use crate::context::{Address, NO_RECORD};
use crate::identity::{CommittedState, LogPosition, ReplicaId};
use crate::leadership::snapshot_pacer::charge_chunk;
use crate::message::{Body, CopyProgress, SnapshotChunk, SnapshotOutcome, StagedCopy};
use crate::records::{PARTIAL_COPIES_RECORD_KEY, PartialCopy, Record, ReplicaState};
use crate::replica::Replica;
use crate::spaces::{StoreEntry, StoreId};

/// A transfer that sends nothing for this many election timeouts is discarded.
const IDLE_TIMEOUTS: u32 = 30;
/// While the node sheds client writes, it takes one window of chunks in this many ticks, and so does a move beside a
/// repair. At one in each tick, snapshots outran the compaction of a slow machine (journal/decisions/671-a-tenth-of-the-data.md).
const LONG_PAUSE_TICKS: u32 = 10;

pub(super) struct StagedSnapshot {
    address: Address,
    transfer_id: u64,
    state: CommittedState,
    store_id: StoreId,
    chunk_count: u64,
    /// The bytes that this process has received.
    size_bytes: u64,
    /// The keys that later entries write can have newer values. A resumed transfer sends all of those again.
    progress: Option<CopyProgress>,
    is_complete: bool,
    is_repair: bool,
    /// The checkpoint that began after the last chunk.
    checkpoint_id: Option<CheckpointId>,
    /// The indexes of `progress` when the last two checkpoints began. The later one can still be running.
    checkpointed_indexes: [Option<LogIndex>; 2],
    idle_ticks: u32,
}

impl StagedSnapshot {
    fn new(address: Address, transfer_id: u64, state: CommittedState, store_id: StoreId) -> Self {
        Self {
            address,
            transfer_id,
            state,
            store_id,
            chunk_count: 0,
            size_bytes: 0,
            progress: None,
            is_complete: false,
            is_repair: false,
            checkpoint_id: None,
            checkpointed_indexes: [None; 2],
            idle_ticks: 0,
        }
    }
}

fn count_value_bytes(changes: &[Effect]) -> usize {
    changes.iter().map(|effect| if let Effect::Put { value, .. } = effect { value.len() } else { 0 }).sum()
}

fn has_position(replica: &Replica, position: LogPosition) -> bool {
    let log = &replica.core.raft.raft_log;
    log.committed >= position.index || log.match_term(position.index, position.term)
}

impl ReplicaHost {
    pub(super) fn describe_staged_copy(&self, group_id: GroupId) -> Option<StagedCopy> {
        let staged = self.staged_snapshots.get(&group_id)?;
        Some(StagedCopy { position: staged.state.position, progress: staged.progress.clone() })
    }

    pub(super) fn handle_snapshot_chunk(&mut self, address: Address, chunk: SnapshotChunk) {
        let SnapshotChunk {
            transfer_id,
            sequence,
            log_base,
            state,
            changes,
            entries,
            resumed_progress,
            progress,
            is_last,
            is_repair,
        } = chunk;
        let group_id = address.group_id;
        if self.replicas.get_replica(group_id).is_some_and(|replica| replica.installed_transfer_id == Some(transfer_id))
        {
            return self.send_outcome(address, transfer_id, SnapshotOutcome::Installed(state.position.index));
        }
        self.oversized_copies.observe_chunk(group_id);
        let is_disk_full = !is_last && self.context.storage.get_health().is_full;
        let staged = self.staged_snapshots.get(&group_id);
        if staged.is_none_or(|staged| staged.transfer_id != transfer_id) {
            let is_superseded = staged.is_some_and(|staged| staged.state.position > state.position);
            let is_resumed = resumed_progress.is_some();
            let lacks_start =
                sequence > 0 || (is_resumed && staged.is_none_or(|staged| staged.progress != resumed_progress));
            let is_oversized = !is_last && self.iterate_refused_copies().any(|id| id == group_id);
            let outcome =
                if lacks_start || is_superseded || is_oversized || self.context.storage.is_buffer_limit_exceeded() {
                    Some(SnapshotOutcome::Refused)
                } else if is_disk_full {
                    // The sender tries again, by which time there can be room.
                    self.make_room_for_snapshot(address, &state, log_base).or(Some(SnapshotOutcome::Refused))
                } else {
                    self.prepare_installation(address, &state)
                };
            if let Some(outcome) = outcome {
                return self.send_outcome(address, transfer_id, outcome);
            }
            let (store_id, size_bytes) = if is_resumed {
                let staged = &self.staged_snapshots[&group_id];
                (staged.store_id, staged.size_bytes)
            } else {
                self.discard_staged_snapshot(group_id);
                (self.node_state.allocate_store_id(), 0)
            };
            let staged = StagedSnapshot {
                progress: resumed_progress,
                size_bytes,
                ..StagedSnapshot::new(address, transfer_id, state.clone(), store_id)
            };
            if is_last && !is_resumed {
                return self.install_snapshot(address, transfer_id, state, store_id, entries);
            }
            self.staged_snapshots.insert(group_id, staged);
        }

        let Some(staged) = self.staged_snapshots.get_mut(&group_id) else { return };
        staged.idle_ticks = 0;
        staged.is_repair = is_repair;
        let entry_bytes: usize = entries.iter().map(StoreEntry::get_size_bytes).sum();
        let size_bytes = entry_bytes + count_value_bytes(&changes);
        let pause = charge_chunk(&self.context.config.budget, entry_bytes, is_repair, self.context.now);
        if sequence == staged.chunk_count
            && !staged.is_complete
            && !is_disk_full
            && self.context.admit_bytes(size_bytes)
        {
            staged.store_id.apply_effects(&mut self.context.storage, &changes);
            staged.store_id.insert_entries(&mut self.context.storage, entries);
            if progress.is_some() || is_last {
                staged.progress = progress;
            }
            staged.chunk_count = sequence + 1;
            staged.size_bytes += size_bytes as u64;
            staged.is_complete = is_last;
            staged.state = state;
        }
        let StagedSnapshot { chunk_count, checkpointed_indexes: [previous_index, last_index], .. } = *staged;
        if let Some(state) = is_disk_full.then(|| staged.state.clone())
            && let Some(outcome) = self.make_room_for_snapshot(address, &state, log_base)
        {
            self.discard_staged_snapshot(group_id);
            return self.send_outcome(address, transfer_id, outcome);
        }
        let pause_ticks = self.compute_pause_ticks(is_repair);
        let restart_index = previous_index.filter(|_| self.context.storage.is_checkpoint_running()).or(last_index);
        self.send_outcome(
            address,
            transfer_id,
            SnapshotOutcome::Received { chunk_count, pause_ticks, pause, restart_index },
        );
    }

    /// Deletes the store that the snapshot at `state` replaces, if its sender leads the replica and cannot update it from
    /// a log that begins after `log_base`. Returns the answer to a snapshot that must not be installed.
    pub(super) fn make_room_for_snapshot(
        &mut self,
        address: Address,
        state: &CommittedState,
        log_base: LogPosition,
    ) -> Option<SnapshotOutcome> {
        let outcome = self.prepare_installation(address, state);
        let is_obsolete = self.replicas.get_replica(address.group_id).is_some_and(|replica| {
            replica.get_leader_node() == Some(address.remote.get_node_id()) && !has_position(replica, log_base)
        });
        if outcome.is_none() && is_obsolete {
            self.free_obsolete_store(address.group_id);
        }
        outcome
    }

    fn compute_pause_ticks(&self, is_repair: bool) -> u32 {
        let storage = &self.context.storage;
        let is_running_repair =
            |staged: &StagedSnapshot| staged.is_repair && staged.idle_ticks < self.context.election_ticks;
        let yields_to_repair = !is_repair && self.staged_snapshots.values().any(is_running_repair);
        let ticks_per_window = if storage.get_health().is_backlogged || yields_to_repair {
            LONG_PAUSE_TICKS
        } else {
            u32::from(storage.is_near_backlog())
        };
        ticks_per_window * self.staged_snapshots.len() as u32
    }

    /// Puts the incomplete snapshots into the node state, for the checkpoint that begins now.
    pub(super) fn store_partial_copies(&mut self) {
        let mut copies = Vec::new();
        for (&group_id, staged) in &mut self.staged_snapshots {
            let Some(progress) = staged.progress.clone() else { continue };
            staged.checkpointed_indexes = [staged.checkpointed_indexes[1], Some(progress.position.index)];
            copies.push(PartialCopy { group_id, store_id: staged.store_id, state: staged.state.clone(), progress });
        }
        self.node_state.set_record(PARTIAL_COPIES_RECORD_KEY.to_owned(), (!copies.is_empty()).then(|| encode(&copies)));
    }

    pub(super) fn load_partial_copies(&mut self) {
        for PartialCopy { group_id, store_id, state, progress } in self.node_state.list_partial_copies() {
            let is_installed =
                self.replicas.get_replica(group_id).is_some_and(|replica| replica.core.store_id == store_id);
            assert!(!is_installed, "the partial copy of group_id={group_id} is the store of its replica");
            // The transfer that continues the copy replaces its address and its id.
            let local = ReplicaId::from_node(self.context.node_id);
            let address = Address { group_id, local, remote: local };
            let staged = StagedSnapshot::new(address, self.context.rng.u64(..), state, store_id);
            self.staged_snapshots.insert(group_id, StagedSnapshot { progress: Some(progress), ..staged });
        }
    }

    pub(super) fn send_outcome(&mut self, mut address: Address, transfer_id: u64, outcome: SnapshotOutcome) {
        let body = Body::SnapshotResponse { transfer_id, outcome };
        match (outcome, self.replicas.get_replica(address.group_id)) {
            (SnapshotOutcome::Installed(_), Some(replica)) => {
                address.local = replica.core.id;
                self.context.send_durably(address, body);
            }
            _ => self.context.send_message(address, body, NO_RECORD),
        }
    }

    /// Returns the answer to a snapshot that must not be installed. Destroys a replica that it proves to be removed.
    pub(super) fn prepare_installation(&mut self, address: Address, state: &CommittedState) -> Option<SnapshotOutcome> {
        let replica = self.replicas.get_replica(address.group_id);
        let member = state.configuration.find_member(self.context.node_id);
        let is_valid = !state.configuration.voters.is_empty() && state.position.index > 0 && state.position.term > 0;
        if address.local.is_node_address() && is_valid && member.is_none() {
            if replica.is_none_or(|replica| state.proves_removal(replica.core.id, replica.core.get_last_position())) {
                self.destroy_replica(address.group_id, state.clone());
                return None;
            }
        } else if let Some(replica) = replica
            && is_valid
            && (replica.core.id, member) == (address.local, Some(address.local))
            && !replica.is_rejoining()
        {
            // A log that contains the position can also contain later entries that this replica has acknowledged.
            return has_position(replica, state.position).then_some(SnapshotOutcome::Installed(state.position.index));
        }
        Some(SnapshotOutcome::Refused)
    }

    /// `entries` is the part of the snapshot that no checkpoint holds.
    pub(super) fn install_snapshot(
        &mut self,
        address: Address,
        transfer_id: u64,
        applied: CommittedState,
        store_id: StoreId,
        entries: Vec<StoreEntry>,
    ) {
        let group_id = address.group_id;
        self.discard_import(group_id);
        if let Some(outcome) = self.prepare_installation(address, &applied) {
            self.context.storage.drop_spaces(store_id.get_spaces());
            return self.send_outcome(address, transfer_id, outcome);
        }
        let state = match self.replicas.by_group.remove(&group_id) {
            Some(mut replica) => {
                replica.step_down(&mut self.context);
                self.context.storage.drop_spaces(replica.core.store_id.get_spaces());
                self.context.pending_syncs.retain(|sync| sync.group_id != group_id);
                let previous = replica.export_state();
                let mut state = ReplicaState::new(previous.id, store_id, applied);
                if previous.hard_state.term >= state.hard_state.term {
                    state.hard_state.term = previous.hard_state.term;
                    state.hard_state.vote = previous.hard_state.vote;
                }
                ReplicaState { vote_floors: previous.vote_floors, ..state }
            }
            None => ReplicaState::new(self.generate_replica_id(group_id), store_id, applied),
        };
        let index = state.applied.position.index;
        tracing::info!(%group_id, index, "snapshot installed");
        self.context.statistics.installed_snapshot_count += 1;
        self.install_replica(group_id, state, entries, Some(transfer_id));
        self.send_outcome(address, transfer_id, SnapshotOutcome::Installed(index));
    }

    pub(super) fn install_replica(
        &mut self,
        group_id: GroupId,
        state: ReplicaState,
        entries: Vec<StoreEntry>,
        transfer_id: Option<u64>,
    ) {
        let record = Record::Install { group_id, state: Box::new(state.clone()), entries: entries.clone() };
        self.context.append_record(&record);
        state.store_id.insert_entries(&mut self.context.storage, entries);
        let mut replica = Replica::new(&mut self.context, group_id, state);
        replica.installed_transfer_id = transfer_id;
        self.replicas.insert_replica(replica);
    }

    /// Starts the checkpoint that complete snapshots wait for, and installs those whose checkpoint is durable.
    pub(super) fn advance_staged_snapshots(&mut self) {
        let needs_checkpoint = |staged: &StagedSnapshot| staged.is_complete && staged.checkpoint_id.is_none();
        if self.staged_snapshots.values().any(needs_checkpoint) {
            let checkpoint_id = self.begin_checkpoint();
            for staged in self.staged_snapshots.values_mut().filter(|staged| needs_checkpoint(staged)) {
                staged.checkpoint_id = checkpoint_id;
            }
        }
        if self.staged_snapshots.values().any(|staged| staged.is_complete) {
            self.context.storage.expedite_checkpoint();
        }
        let durable_id = self.context.storage.get_durable_checkpoint();
        let is_durable =
            |_: &GroupId, staged: &mut StagedSnapshot| staged.checkpoint_id.is_some_and(|id| id <= durable_id);
        for (_, staged) in self.staged_snapshots.extract_if(.., is_durable).collect::<Vec<_>>() {
            self.install_snapshot(staged.address, staged.transfer_id, staged.state, staged.store_id, Vec::new());
        }
    }

    /// Returns the groups whose copies have filled the disk before, and are refused until it has more space.
    pub fn iterate_refused_copies(&self) -> impl Iterator<Item = GroupId> {
        let free_bytes = self.context.storage.get_statistics().free_disk_bytes;
        let group_ids = self.oversized_copies.iterate_refused_groups(free_bytes);
        group_ids.filter(|&group_id| {
            !self.has_replica(group_id)
                && !self.staged_snapshots.contains_key(&group_id)
                && !self.imports.contains_group(group_id)
        })
    }

    /// Discards the incomplete copies for new members if the disk is full.
    fn discard_oversized_copies(&mut self) {
        let storage = &mut self.context.storage;
        if self.staged_snapshots.is_empty() || !storage.is_below_disk_reserve() {
            return;
        }
        let free_bytes = storage.get_statistics().free_disk_bytes;
        let is_new_member = |group_id: &GroupId, staged: &mut StagedSnapshot| {
            !staged.is_complete && self.replicas.get_replica(*group_id).is_none()
        };
        for (group_id, staged) in self.staged_snapshots.extract_if(.., is_new_member) {
            let staged_bytes = staged.size_bytes.max(storage.estimate_disk_bytes(&staged.store_id.get_spaces()));
            tracing::warn!(%group_id, staged_bytes, free_bytes, "discarding an incomplete copy, because the disk is full");
            storage.drop_spaces(staged.store_id.get_spaces());
            self.oversized_copies.record_failure(group_id, staged_bytes, free_bytes);
        }
    }

    pub(super) fn expire_staged_snapshots(&mut self) {
        let max_idle_ticks = IDLE_TIMEOUTS * self.context.election_ticks;
        self.discard_oversized_copies();
        self.oversized_copies.handle_tick(max_idle_ticks);
        self.staged_snapshots.retain(|_, staged| {
            staged.idle_ticks += 1;
            if staged.idle_ticks > max_idle_ticks {
                self.context.storage.drop_spaces(staged.store_id.get_spaces());
            }
            staged.idle_ticks <= max_idle_ticks
        });
    }

    /// Also logs that a restart must not use the checkpointed copies, since a damaged one can be among them.
    pub(super) fn discard_staged_snapshots(&mut self, is_damaged: impl Fn(StoreId) -> bool) {
        self.set_node_record(PARTIAL_COPIES_RECORD_KEY, None);
        for (_, staged) in self.staged_snapshots.extract_if(.., |_, staged| is_damaged(staged.store_id)) {
            self.context.storage.drop_spaces(staged.store_id.get_spaces());
        }
    }

    fn discard_staged_snapshot(&mut self, group_id: GroupId) {
        if let Some(staged) = self.staged_snapshots.remove(&group_id) {
            self.context.storage.drop_spaces(staged.store_id.get_spaces());
        }
    }
}
