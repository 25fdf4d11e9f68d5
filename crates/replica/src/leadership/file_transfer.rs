//! A leader's part in the copy of a store's files: it offers them on each tick, until the receiver has installed them.
//!
//! The receiver fetches the files from the node that has exported them, which can be an earlier leader.

use coppicedb_protocol::LogIndex;

use crate::context::{Context, NO_RECORD};
use crate::host::exports::{ExportStatus, create_stream_address};
use crate::identity::{CommittedState, LogPosition, ReplicaId};
use crate::message::{Body, CopyId, CopyPriority, FileCopy, SnapshotOffer, StagedFiles};
use crate::replica::Core;

enum Stage {
    /// The receiver has yet to accept. A refusal thus costs no checkpoint.
    Admission,
    Exporting(CopyId),
    Copying(FileCopy),
}

pub(super) struct FileTransfer {
    pub transfer_id: u64,
    /// That of the files, or an earlier one until they are exported.
    state: CommittedState,
    stage: Stage,
    pub silent_ticks: u32,
}

impl FileTransfer {
    pub fn new(core: &Core, context: &mut Context) -> Self {
        let transfer_id = context.rng.u64(..);
        Self { transfer_id, state: core.get_applied_state(), stage: Stage::Admission, silent_ticks: 0 }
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
            Stage::Exporting(_) => true,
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
        let copy = if let Stage::Copying(copy) = self.stage { Some(copy) } else { None };
        let (transfer_id, term, state) = (self.transfer_id, core.raft.term, self.state.clone());
        let body = Body::SnapshotOffer(Box::new(SnapshotOffer { transfer_id, term, log_base, state, copy, priority }));
        context.send_as_member(core.get_address(target), body, NO_RECORD, core.get_configuration());
    }
}
