//! Answers the offers of snapshots. Receives their files, and installs those when their leader next offers them.
//!
//! Invariant: the files are imported into spaces that no replica uses, and one log record switches to them, after a
//! checkpoint that began later is durable. A restart before that record discards them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use coppicedb_protocol::{GroupId, MonotonicTime, Term};
use coppicedb_storage::{CheckpointId, Import, ImportError, StorageError};

use super::ReplicaHost;
use super::exports::create_stream_address;
use super::stream_window::StreamWindow;
use crate::context::{Address, Context, CopyPacer, NO_RECORD};
use crate::identity::{CommittedState, LogPosition};
use crate::message::{
    Body, CopyPriority, FileCopy, SnapshotContents, SnapshotOffer, SnapshotOutcome, StagedFiles, StreamChunk,
    StreamContents, StreamRequest,
};
use crate::spaces::StoreId;

/// An import or export that nobody uses for this many election timeouts is discarded.
pub(super) const IDLE_TIMEOUTS: u32 = 30;
/// After this many election timeouts, an import without an offer pauses, and its source counts as silent without an answer.
const SILENCE_TIMEOUTS: u32 = 2;
/// One import requests this many full chunks ahead.
const WINDOW_CHUNKS: u64 = 4;
/// No import requests a chunk while this many wait for the disk.
const MAX_UNWRITTEN_CHUNKS: u64 = 16;
/// Chunks share two threads and a connection with requests, so they are this small while a budget limits the copy.
const SMALL_CHUNK_BYTES: u64 = 64 << 10;
/// While the node sheds client writes, an import requests one window in this many ticks, and so does a move beside a repair.
const LONG_PAUSE_TICKS: u32 = 10;

struct IncomingCopy {
    /// The leader that has last offered it, and its transfer and term.
    leader: (Address, u64, Term),
    state: CommittedState,
    copy: FileCopy,
    priority: CopyPriority,
    store_id: StoreId,
    import: Import,
    window: StreamWindow,
    /// During a long pause, the offset up to which it may request chunks.
    paused_limit_bytes: u64,
    is_source_limited: bool,
    /// The checkpoint that began after the import had succeeded.
    checkpoint_id: Option<CheckpointId>,
    /// The ticks since the last offer.
    idle_ticks: u32,
    /// The ticks since the source last answered.
    silent_ticks: u32,
}

impl IncomingCopy {
    fn is_received(&self) -> bool {
        self.window.get_received_bytes() == self.copy.size_bytes
    }

    fn is_source_silent(&self, context: &Context) -> bool {
        !self.is_received() && self.silent_ticks > SILENCE_TIMEOUTS * context.election_ticks
    }

    /// Returns whether it has chunks to request, and a leader that needs them.
    fn is_running(&self, context: &Context) -> bool {
        !self.is_received() && self.idle_ticks <= SILENCE_TIMEOUTS * context.election_ticks
    }

    fn send_to_source(&self, context: &mut Context, body: Body) {
        let address = create_stream_address(self.leader.0.group_id, context.node_id, self.copy.source);
        context.send_message(address, body, NO_RECORD);
    }

    fn send_request(&self, context: &mut Context, offsets: Range<u64>) {
        let verified_bytes = self.import.get_verified_bytes();
        let request = StreamRequest { copy_id: self.copy.id, offsets, verified_bytes, priority: self.priority };
        self.send_to_source(context, Body::StreamRequest(request));
    }
}

#[derive(Default)]
pub(super) struct Imports {
    by_group: BTreeMap<GroupId, IncomingCopy>,
    pacer: CopyPacer,
    tick_count: u32,
    /// When the pacer permits the next request that waits for it.
    pub deadline: Option<MonotonicTime>,
}

impl Imports {
    pub fn is_empty(&self) -> bool {
        self.by_group.is_empty()
    }

    pub fn contains_group(&self, group_id: GroupId) -> bool {
        self.by_group.contains_key(&group_id)
    }
}

impl ReplicaHost {
    pub(super) fn describe_staged_files(&self, group_id: GroupId) -> Option<StagedFiles> {
        let incoming = self.imports.by_group.get(&group_id)?;
        let is_source_silent = incoming.is_source_silent(&self.context);
        Some(StagedFiles { state: incoming.state.clone(), copy: incoming.copy, is_source_silent })
    }

    pub(super) fn handle_snapshot_offer(&mut self, address: Address, offer: SnapshotOffer) {
        let transfer_id = offer.transfer_id;
        if let Some(outcome) = self.answer_offer(address, offer) {
            self.send_outcome(address, transfer_id, outcome);
        }
    }

    /// Returns `None` if it needs no further answer.
    fn answer_offer(&mut self, address: Address, offer: SnapshotOffer) -> Option<SnapshotOutcome> {
        let SnapshotOffer { transfer_id, term, log_base, state, contents, priority } = offer;
        let copy = if let SnapshotContents::Files(copy) = contents { copy } else { None };
        let group_id = address.group_id;
        if self.replicas.get_replica(group_id).is_some_and(|replica| replica.installed_transfer_id == Some(transfer_id))
        {
            return Some(SnapshotOutcome::Installed(state.position.index));
        }
        self.oversized_copies.observe_offer(group_id);
        if let Some(incoming) = self.imports.by_group.get(&group_id) {
            let (_, current_id, current_term) = incoming.leader;
            if transfer_id == current_id && copy.is_none() {
                return None;
            } else if (term, state.position) < (current_term, incoming.state.position) {
                return Some(SnapshotOutcome::Refused);
            } else if copy != Some(incoming.copy) {
                self.discard_import(group_id);
            }
        }
        if let SnapshotContents::Entries(entries) = contents {
            if self.context.storage.is_buffer_limit_exceeded() {
                return Some(SnapshotOutcome::Refused);
            }
            let store_id = self.node_state.allocate_store_id();
            self.install_snapshot(address, transfer_id, state, store_id, entries);
            return None;
        }
        let incoming = self.imports.by_group.get(&group_id);
        let is_new = incoming.is_none();
        let outcome = if self.iterate_refused_copies().any(|id| id == group_id) {
            Some(SnapshotOutcome::Refused)
        } else if self.context.storage.get_health().is_full && incoming.is_none_or(|incoming| !incoming.is_received()) {
            // The sender tries again, by which time there can be room.
            let can_delete = !is_new || self.can_delete_store_for_offer(group_id, transfer_id);
            let log_base = if can_delete { log_base } else { LogPosition::default() };
            self.make_room_for_snapshot(address, &state, log_base).or(is_new.then_some(SnapshotOutcome::Refused))
        } else {
            self.prepare_installation(address, &state)
        };
        if outcome.is_some() {
            self.discard_import(group_id);
            return outcome;
        }
        let Some(copy) = copy else { return Some(SnapshotOutcome::Accepted { is_source_silent: false }) };
        let leader = (address, transfer_id, term);
        let incoming = self.imports.by_group.entry(group_id).or_insert_with(|| {
            let store_id = self.node_state.allocate_store_id();
            IncomingCopy {
                leader,
                state,
                copy,
                priority,
                store_id,
                import: self.context.storage.begin_import(store_id.get_spaces()),
                window: StreamWindow::default(),
                paused_limit_bytes: 0,
                is_source_limited: false,
                checkpoint_id: None,
                idle_ticks: 0,
                silent_ticks: 0,
            }
        });
        (incoming.leader, incoming.priority, incoming.idle_ticks) = (leader, priority, 0);
        if incoming.checkpoint_id.is_none_or(|id| id > self.context.storage.get_durable_checkpoint()) {
            return Some(SnapshotOutcome::Accepted { is_source_silent: incoming.is_source_silent(&self.context) });
        }
        let IncomingCopy { state, store_id, .. } = self.imports.by_group.remove(&group_id)?;
        self.install_snapshot(address, transfer_id, state, store_id, Vec::new());
        None
    }

    pub(super) fn handle_stream_chunk(&mut self, group_id: GroupId, chunk: StreamChunk) {
        let StreamChunk { copy_id, offset, contents, is_limited } = chunk;
        let Some(incoming) = self.imports.by_group.get_mut(&group_id).filter(|incoming| incoming.copy.id == copy_id)
        else {
            return;
        };
        incoming.silent_ticks = 0;
        match contents {
            StreamContents::Data(bytes) => {
                incoming.is_source_limited = is_limited;
                for bytes in incoming.window.add_chunk(offset, bytes) {
                    self.context.storage.append_to_import(&incoming.import, bytes);
                }
            }
            StreamContents::Unavailable
                if offset >= incoming.window.get_received_bytes() && !incoming.is_received() =>
            {
                self.fail_import(group_id, None);
            }
            StreamContents::Pending | StreamContents::Unavailable => {}
        }
    }

    /// Handles the imports that have ended, and requests the chunks that are due.
    pub(super) fn advance_imports(&mut self) {
        self.imports.deadline = None;
        if self.imports.is_empty() {
            return;
        }
        let mut failures = Vec::new();
        for (&group_id, incoming) in &mut self.imports.by_group {
            match incoming.import.get_result() {
                Some(Err(error)) => failures.push((group_id, error.clone())),
                Some(Ok(())) if incoming.checkpoint_id.is_none() => {
                    incoming.checkpoint_id = Some(self.context.storage.request_checkpoint());
                    let body = Body::StreamEnd { copy_id: incoming.copy.id, damaged_offset: None };
                    incoming.send_to_source(&mut self.context, body);
                }
                Some(Ok(())) if incoming.priority > CopyPriority::Move => self.context.storage.expedite_checkpoint(),
                Some(Ok(())) | None => {}
            }
        }
        for (group_id, error) in failures {
            tracing::warn!(%group_id, "discarding a snapshot: {error}");
            match error {
                ImportError::DamagedStream { offset } => self.fail_import(group_id, Some(offset)),
                ImportError::Storage(StorageError::NoSpace(_)) => self.discard_oversized_import(group_id),
                ImportError::Storage(_) => self.fail_import(group_id, None),
            }
        }
        self.request_chunks();
    }

    fn request_chunks(&mut self) {
        let context = &mut self.context;
        let Imports { by_group, pacer, deadline, .. } = &mut self.imports;
        let max_chunk_bytes = context.config.snapshot_chunk_bytes.max(1) as u64;
        let health = context.storage.get_health();
        if health.is_full || context.storage.get_pending_import_bytes() >= MAX_UNWRITTEN_CHUNKS * max_chunk_bytes {
            return;
        }
        let mut copies: Vec<_> = by_group.values_mut().filter(|incoming| incoming.is_running(context)).collect();
        copies.sort_by_key(|incoming| Reverse(incoming.priority));
        let has_repair =
            copies.iter().any(|incoming| incoming.priority > CopyPriority::Move && !incoming.is_source_silent(context));
        for incoming in copies {
            let mut limit_bytes = incoming.window.get_received_bytes() + WINDOW_CHUNKS * max_chunk_bytes;
            if health.is_backlogged || (has_repair && incoming.priority == CopyPriority::Move) {
                limit_bytes = limit_bytes.min(incoming.paused_limit_bytes);
            }
            let is_limited = incoming.is_source_limited || pacer.is_limited(context.now);
            let chunk_bytes = if is_limited { max_chunk_bytes.min(SMALL_CHUNK_BYTES) } else { max_chunk_bytes };
            while incoming.window.get_requested_bytes() < limit_bytes.min(incoming.copy.size_bytes) {
                let chunk_time = pacer.get_next_chunk_time(incoming.priority);
                if chunk_time > context.now {
                    *deadline = Some(chunk_time);
                    return;
                }
                let size_bytes = chunk_bytes.min(incoming.copy.size_bytes - incoming.window.get_requested_bytes());
                pacer.charge_chunk(&context.config.budget, size_bytes, context.now);
                let offsets = incoming.window.add_request(size_bytes);
                incoming.send_request(context, offsets);
            }
        }
    }

    /// Repeats lost requests, and discards the imports that no leader offers or that fill the disk.
    pub(super) fn tick_imports(&mut self) {
        let context = &mut self.context;
        self.imports.tick_count = self.imports.tick_count.wrapping_add(1);
        self.oversized_copies.handle_tick(IDLE_TIMEOUTS * context.election_ticks);
        let (mut expired_ids, mut oversized_ids) = (Vec::new(), Vec::new());
        for (&group_id, incoming) in &mut self.imports.by_group {
            incoming.idle_ticks += 1;
            incoming.silent_ticks = incoming.silent_ticks.saturating_add(1);
            if self.imports.tick_count.is_multiple_of(LONG_PAUSE_TICKS) {
                let window_bytes = WINDOW_CHUNKS * context.config.snapshot_chunk_bytes.max(1) as u64;
                incoming.paused_limit_bytes = incoming.window.get_received_bytes() + window_bytes;
            }
            let is_new_member = self.replicas.get_replica(group_id).is_none();
            if incoming.idle_ticks > IDLE_TIMEOUTS * context.election_ticks {
                expired_ids.push(group_id);
            } else if incoming.is_received() {
                continue;
            } else if is_new_member && context.storage.is_below_disk_reserve() {
                oversized_ids.push(group_id);
            } else {
                incoming.window.handle_tick().into_iter().for_each(|offsets| incoming.send_request(context, offsets));
            }
        }
        expired_ids.into_iter().for_each(|group_id| self.discard_import(group_id));
        oversized_ids.into_iter().for_each(|group_id| self.discard_oversized_import(group_id));
    }

    /// The copy for a new member would keep the other replicas from accepting writes, so it waits for more space.
    fn discard_oversized_import(&mut self, group_id: GroupId) {
        let staged_bytes = self.imports.by_group[&group_id].window.get_received_bytes();
        // A write can find the disk full before the next tick measures it. The earlier free space may never return.
        let storage = &self.context.storage;
        let free_bytes = if storage.is_below_disk_reserve() { storage.get_statistics().free_disk_bytes } else { 0 };
        tracing::warn!(%group_id, staged_bytes, free_bytes, "discarding an incomplete copy, because the disk is full");
        self.oversized_copies.record_failure(group_id, staged_bytes, free_bytes);
        self.fail_import(group_id, None);
    }

    pub(super) fn discard_damaged_imports(&mut self, is_damaged: impl Fn(StoreId) -> bool) {
        let damaged_copies = self.imports.by_group.iter().filter(|(_, incoming)| is_damaged(incoming.store_id));
        for group_id in Vec::from_iter(damaged_copies.map(|(&group_id, _)| group_id)) {
            self.fail_import(group_id, None);
        }
    }

    /// Discards an import, and makes its leader start another transfer.
    fn fail_import(&mut self, group_id: GroupId, damaged_offset: Option<u64>) {
        let (address, transfer_id, _) = self.imports.by_group[&group_id].leader;
        self.end_import(group_id, damaged_offset);
        self.send_outcome(address, transfer_id, SnapshotOutcome::Refused);
    }

    fn discard_import(&mut self, group_id: GroupId) {
        self.end_import(group_id, None);
    }

    fn end_import(&mut self, group_id: GroupId, damaged_offset: Option<u64>) {
        if let Some(incoming) = self.imports.by_group.remove(&group_id) {
            incoming.send_to_source(&mut self.context, Body::StreamEnd { copy_id: incoming.copy.id, damaged_offset });
            self.context.storage.discard_import(incoming.import);
        }
    }
}
