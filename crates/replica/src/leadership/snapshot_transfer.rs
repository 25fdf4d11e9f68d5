//! A leader's part in one snapshot: it repeats its offer until the receiver has installed it.
//!
//! The offer of a small store has its entries. The receiver fetches any other as files, from the node that has exported
//! them, which can be an earlier leader.

use coppicedb_protocol::LogIndex;
use coppicedb_storage::SnapshotCursor;

use crate::context::{Context, NO_RECORD};
use crate::host::exports::{ExportStatus, create_stream_address};
use crate::identity::{CommittedState, LogPosition, ReplicaId};
use crate::message::{Body, CopyId, CopyPriority, FileCopy, SnapshotContents, SnapshotOffer, StagedFiles};
use crate::replica::Core;
use crate::spaces::StoreEntry;

/// A store whose disk space exceeds this many chunks counts as large without a read of its first chunk.
const MAX_SMALL_STORE_CHUNKS: u64 = 64;
/// The offer of a small store is repeated after this many ticks, and any other on each tick.
const RETRANSMIT_TICKS: u32 = 3;

enum Stage {
    /// All entries of the store.
    Small(Vec<StoreEntry>),
    /// The receiver has yet to accept. A refusal thus costs no checkpoint.
    Admission,
    Exporting(CopyId),
    Copying(FileCopy),
}

pub(super) struct SnapshotTransfer {
    pub transfer_id: u64,
    /// That of the files, or an earlier one until they are exported.
    state: CommittedState,
    stage: Stage,
    pub silent_ticks: u32,
}

impl SnapshotTransfer {
    pub fn new(core: &Core, context: &mut Context) -> Self {
        let transfer_id = context.rng.u64(..);
        Self { transfer_id, state: core.get_applied_state(), stage: Stage::Admission, silent_ticks: 0 }
    }

    /// Returns `None` unless one read yields the whole store, within the size of a chunk.
    pub fn read_small_store(core: &Core, context: &mut Context) -> Option<Self> {
        let (spaces, max_bytes) = (core.store_id.get_spaces(), context.config.snapshot_chunk_bytes.max(1));
        if context.storage.estimate_disk_bytes(&spaces) > MAX_SMALL_STORE_CHUNKS * max_bytes as u64 {
            return None;
        }
        let mut cursor = SnapshotCursor::default();
        let entries = context.storage.create_snapshot(spaces).read_chunk(&mut cursor, max_bytes).ok()?;
        let stage = cursor.is_finished().then(|| Stage::Small(entries.into_iter().map(StoreEntry::from).collect()))?;
        Some(Self { stage, ..Self::new(core, context) })
    }

    pub fn is_large(&self) -> bool {
        !matches!(self.stage, Stage::Small(_))
    }

    pub fn is_admitted(&self) -> bool {
        !matches!(self.stage, Stage::Admission)
    }

    /// Returns `None` unless the copy can finish, and the log has its position and all later entries.
    pub fn resume_transfer(core: &Core, context: &mut Context, files: StagedFiles) -> Option<Self> {
        let StagedFiles { state, copy, is_source_silent } = files;
        let is_usable = (!is_source_silent || copy.source == context.node_id) && core.retains_position(state.position);
        is_usable.then(|| Self { state, stage: Stage::Copying(copy), ..Self::new(core, context) })
    }

    /// Returns the index after which the receiver will need the log.
    pub fn get_index(&self) -> LogIndex {
        self.state.position.index
    }

    /// Returns false if the transfer must start again.
    pub fn handle_acceptance(
        &mut self,
        core: &Core,
        context: &mut Context,
        (target, priority): (ReplicaId, CopyPriority),
        is_source_silent: bool,
    ) -> bool {
        self.silent_ticks = 0;
        match self.stage {
            Stage::Admission => {
                let id = CopyId(context.rng.u64(..));
                let address = create_stream_address(core.group_id, context.node_id, target.get_node_id());
                context.exports.request_export(id, address, core.store_id, priority);
                context.storage.request_checkpoint();
                self.stage = Stage::Exporting(id);
                true
            }
            Stage::Small(_) | Stage::Exporting(_) => true,
            Stage::Copying(copy) => !is_source_silent || copy.source == context.node_id,
        }
    }

    /// Returns false if the export has failed.
    pub fn poll_export(&mut self, context: &mut Context) -> bool {
        let Stage::Exporting(id) = self.stage else { return true };
        match context.exports.poll_export(id, context.node_id) {
            ExportStatus::Pending => {}
            ExportStatus::Pinned(state, copy) => (self.state, self.stage) = (state, Stage::Copying(copy)),
            ExportStatus::Failed => return false,
        }
        true
    }

    /// See [`SnapshotOffer`] for `log_base`.
    pub fn send_offer(
        &self,
        core: &Core,
        context: &mut Context,
        (target, priority): (ReplicaId, CopyPriority),
        log_base: LogPosition,
    ) {
        let contents = match &self.stage {
            Stage::Small(_) if !self.silent_ticks.is_multiple_of(RETRANSMIT_TICKS) => return,
            Stage::Small(entries) => {
                let size_bytes: usize = entries.iter().map(StoreEntry::get_size_bytes).sum();
                context.snapshot_budget_bytes -= size_bytes as i64;
                context.statistics.sent_snapshot_bytes += size_bytes as u64;
                SnapshotContents::Entries(entries.clone())
            }
            Stage::Admission | Stage::Exporting(_) => SnapshotContents::Files(None),
            Stage::Copying(copy) => SnapshotContents::Files(Some(*copy)),
        };
        let (transfer_id, term, state) = (self.transfer_id, core.raft.term, self.state.clone());
        let body =
            Body::SnapshotOffer(Box::new(SnapshotOffer { transfer_id, term, log_base, state, contents, priority }));
        context.send_as_member(core.get_address(target), body, NO_RECORD, core.get_configuration());
    }
}
