//! Pins the files of a store at a checkpoint, and answers the requests of the node that copies them.
//!
//! An export belongs to the node and not to a leadership, so it continues after an election or the replica's removal.
//!
//! Invariant: an export has the contents of a checkpoint that began while its replica was intact and had the exported
//! state, and no damage to that store was reported before the files were pinned.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use coppicedb_protocol::{GroupId, MonotonicTime, NodeId};
use coppicedb_storage::{Export, ExportRead};

use super::ReplicaHost;
use super::imports::IDLE_TIMEOUTS;
use crate::context::{Address, CopyPacer, NO_RECORD};
use crate::identity::{CommittedState, ReplicaId};
use crate::message::{Body, CopyId, CopyPriority, FileCopy, StreamChunk, StreamContents, StreamRequest};
use crate::spaces::StoreId;

enum Phase {
    /// Waits for the next checkpoint to begin.
    Requested,
    /// Waits for the end of the running checkpoint, which has this state.
    Checkpointing(CommittedState),
    Pinned(CommittedState, Export),
}

struct RequestedChunk {
    size_bytes: u64,
    read: Option<ExportRead>,
}

struct OutgoingCopy {
    address: Address,
    store_id: StoreId,
    phase: Phase,
    priority: CopyPriority,
    /// The files of the stream up to here are released.
    verified_bytes: u64,
    /// Those that are not sent yet, by their offsets.
    chunks: BTreeMap<u64, RequestedChunk>,
    /// The ticks since the leader or the receiver last used it.
    idle_ticks: u32,
    /// The ticks since the last request for a chunk.
    paused_ticks: u32,
}

/// What a leader learns of its export.
pub(crate) enum ExportStatus {
    Pending,
    Pinned(CommittedState, FileCopy),
    Failed,
}

#[derive(Default)]
pub(crate) struct Exports {
    by_id: BTreeMap<CopyId, OutgoingCopy>,
    pacer: CopyPacer,
    /// When the pacer permits the next read that waits for it.
    pub deadline: Option<MonotonicTime>,
}

impl Exports {
    /// Replaces an earlier export of the group to that receiver. The caller requests a checkpoint.
    pub fn request_export(&mut self, id: CopyId, address: Address, store_id: StoreId, priority: CopyPriority) {
        let get_key = |address: Address| (address.group_id, address.remote.get_node_id());
        self.by_id.retain(|_, copy| get_key(copy.address) != get_key(address));
        let copy = OutgoingCopy {
            address,
            store_id,
            phase: Phase::Requested,
            priority,
            verified_bytes: 0,
            chunks: BTreeMap::new(),
            idle_ticks: 0,
            paused_ticks: u32::MAX,
        };
        self.by_id.insert(id, copy);
    }

    /// Also keeps the export from expiring. `source` is this node.
    pub fn poll_export(&mut self, id: CopyId, source: NodeId) -> ExportStatus {
        let Some(copy) = self.by_id.get_mut(&id) else { return ExportStatus::Failed };
        copy.idle_ticks = 0;
        let Phase::Pinned(state, export) = &copy.phase else { return ExportStatus::Pending };
        ExportStatus::Pinned(state.clone(), FileCopy { id, source, size_bytes: export.get_size_bytes() })
    }

    pub fn cancel_exports(&mut self, is_damaged: impl Fn(StoreId) -> bool) {
        self.by_id.retain(|_, copy| !is_damaged(copy.store_id));
    }
}

impl ReplicaHost {
    /// Gives the requested exports their state, for the checkpoint that begins now.
    pub(super) fn attach_exports_to_checkpoint(&mut self) {
        // A running checkpoint is being replaced, so its exports get the state of the new one.
        if !self.context.storage.is_checkpoint_running() {
            self.pin_exports();
        }
        self.context.exports.by_id.retain(|_, copy| {
            if !matches!(copy.phase, Phase::Requested | Phase::Checkpointing(_)) {
                return true;
            }
            let core = self.replicas.get_replica(copy.address.group_id).map(|replica| &replica.core);
            let core = core.filter(|core| core.store_id == copy.store_id && core.is_intact());
            core.inspect(|core| copy.phase = Phase::Checkpointing(core.get_applied_state())).is_some()
        });
    }

    /// Must run between each checkpoint and the next.
    fn pin_exports(&mut self) {
        let storage = &self.context.storage;
        self.context.exports.by_id.retain(|_, copy| {
            let Phase::Checkpointing(state) = &copy.phase else { return true };
            let Some(export) = storage.export_spaces(copy.store_id.get_spaces()) else { return false };
            copy.phase = Phase::Pinned(state.clone(), export);
            true
        });
    }

    pub(super) fn handle_stream_request(&mut self, address: Address, request: StreamRequest) {
        let StreamRequest { copy_id, offsets, verified_bytes, priority } = request;
        let mut contents = StreamContents::Unavailable;
        if let Some(copy) = self.context.exports.by_id.get_mut(&copy_id)
            && let Phase::Pinned(_, export) = &copy.phase
            && [copy.verified_bytes.max(verified_bytes), offsets.start, offsets.end, export.get_size_bytes()]
                .is_sorted()
        {
            (copy.idle_ticks, copy.priority) = (0, priority);
            copy.verified_bytes = copy.verified_bytes.max(verified_bytes);
            copy.chunks.retain(|&offset, _| offset >= verified_bytes);
            export.release_bytes(verified_bytes);
            if !offsets.is_empty() {
                copy.paused_ticks = 0;
                let size_bytes = offsets.end - offsets.start;
                if copy.chunks.get(&offsets.start).is_none_or(|chunk| chunk.size_bytes != size_bytes) {
                    copy.chunks.insert(offsets.start, RequestedChunk { size_bytes, read: None });
                    return;
                }
            }
            contents = StreamContents::Pending;
        }
        let chunk = StreamChunk { copy_id, offset: offsets.start, contents, is_limited: false };
        self.context.send_message(address, Body::StreamChunk(chunk), NO_RECORD);
    }

    pub(super) fn handle_stream_end(&mut self, copy_id: CopyId, damaged_offset: Option<u64>) {
        if let Some(OutgoingCopy { phase: Phase::Pinned(_, export), address, .. }) =
            self.context.exports.by_id.remove(&copy_id)
            && let Some(offset) = damaged_offset
        {
            tracing::warn!(group_id = %address.group_id, offset, "the receiver of a snapshot has found damage in it");
            export.report_damage(offset);
        }
    }

    /// Pins the exports whose checkpoint has ended, sends the chunks that were read, and starts the reads that are due.
    pub(super) fn advance_exports(&mut self) {
        self.context.exports.deadline = None;
        if self.context.exports.by_id.is_empty() {
            return;
        }
        if !self.context.storage.is_checkpoint_running() {
            self.pin_exports();
        }
        self.send_read_chunks();
        let context = &mut self.context;
        let Exports { by_id, pacer, deadline } = &mut context.exports;
        let is_running_repair =
            |copy: &OutgoingCopy| copy.priority > CopyPriority::Move && copy.paused_ticks < context.election_ticks;
        let min_priority =
            if by_id.values().any(is_running_repair) { CopyPriority::Repair } else { CopyPriority::Move };
        let mut copies: Vec<_> = by_id.values_mut().filter(|copy| copy.priority >= min_priority).collect();
        copies.sort_by_key(|copy| Reverse(copy.priority));
        for copy in copies {
            let Phase::Pinned(_, export) = &copy.phase else {
                if copy.priority > CopyPriority::Move {
                    context.storage.expedite_checkpoint();
                }
                continue;
            };
            for (&offset, chunk) in copy.chunks.iter_mut().filter(|(_, chunk)| chunk.read.is_none()) {
                let chunk_time = pacer.get_next_chunk_time(copy.priority);
                if chunk_time > context.now {
                    *deadline = Some(chunk_time);
                    return;
                } else if context.snapshot_budget_bytes <= 0 {
                    return;
                }
                context.snapshot_budget_bytes -= chunk.size_bytes as i64;
                pacer.charge_chunk(&context.config.budget, chunk.size_bytes, context.now);
                chunk.read = Some(context.storage.start_export_read(export, offset..offset + chunk.size_bytes));
            }
        }
    }

    fn send_read_chunks(&mut self) {
        let context = &mut self.context;
        let is_limited = context.exports.pacer.is_limited(context.now);
        let mut messages = Vec::new();
        context.exports.by_id.retain(|&copy_id, copy| {
            let mut is_readable = true;
            copy.chunks.retain(|&offset, chunk| {
                let Some(result) = chunk.read.as_ref().and_then(|read| read.get()) else { return true };
                is_readable &= result.is_some();
                context.statistics.sent_snapshot_bytes += result.as_ref().map_or(0, |bytes| bytes.len() as u64);
                let contents = result.clone().map_or(StreamContents::Unavailable, StreamContents::Data);
                messages.push((copy.address, StreamChunk { copy_id, offset, contents, is_limited }));
                false
            });
            is_readable
        });
        for (address, chunk) in messages {
            context.send_message(address, Body::StreamChunk(chunk), NO_RECORD);
        }
    }

    /// Drops the exports that nobody uses, and on a full disk those that keep more space than is free. A paused one is
    /// dropped if a new one would fit into what its receiver has stored, since that receiver may be waiting for space.
    pub(super) fn expire_exports(&mut self) {
        let context = &mut self.context;
        let storage = &context.storage;
        context.exports.by_id.retain(|_, copy| {
            copy.idle_ticks += 1;
            copy.paused_ticks = copy.paused_ticks.saturating_add(1);
            let is_wasteful = storage.is_below_disk_reserve()
                && matches!(&copy.phase, Phase::Pinned(_, export)
                    if export.measure_obsolete_bytes() > storage.get_statistics().free_disk_bytes);
            let is_outdated = copy.verified_bytes > 0
                && copy.paused_ticks.is_multiple_of(context.election_ticks)
                && !storage.is_checkpoint_running()
                && (storage.export_spaces(copy.store_id.get_spaces()))
                    .is_some_and(|export| export.get_size_bytes() < copy.verified_bytes);
            !is_wasteful && !is_outdated && copy.idle_ticks <= IDLE_TIMEOUTS * context.election_ticks
        });
        // Only a checkpoint brings the latest deletions into that comparison.
        let period_ticks = IDLE_TIMEOUTS * context.election_ticks;
        let is_due = |copy: &OutgoingCopy| copy.verified_bytes > 0 && copy.paused_ticks.is_multiple_of(period_ticks);
        if context.exports.by_id.values().any(is_due) {
            context.storage.request_checkpoint();
        }
    }
}

/// Returns the address of the messages about a stream, which belongs to two nodes and not to their replicas.
pub(crate) fn create_stream_address(group_id: GroupId, local: NodeId, remote: NodeId) -> Address {
    Address { group_id, local: ReplicaId::from_node(local), remote: ReplicaId::from_node(remote) }
}
