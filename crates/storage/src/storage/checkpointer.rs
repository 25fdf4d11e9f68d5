//! Tracks the running checkpoint, and what has accumulated for the next one.
//!
//! Invariant: the engine writes a checkpoint only after the log is synced up to its last record.

use std::mem;

use bytes::Bytes;

use super::worker_state::WorkerState;
use crate::checkpoint::CheckpointMetadata;
use crate::log::LogPosition;
use crate::{CheckpointId, LogSequence, StorageError};

/// What has accumulated since the last checkpoint began.
#[derive(Clone, Copy, Default)]
pub(super) struct CheckpointBacklog {
    pub log_bytes: u64,
    pub tick_count: u64,
    /// Disk space of the deleted ranges.
    pub deleted_bytes: u64,
    pub is_checkpoint_requested: bool,
}

pub(super) struct Checkpointer {
    disk_identity: u64,
    /// The last checkpoint that the engine has written, or that was abandoned.
    written_id: CheckpointId,
    /// The checkpoint of the frozen write buffer, until the engine has written it.
    running: Option<CheckpointMetadata>,
    backlog: CheckpointBacklog,
    worker: WorkerState,
    /// The ticks for which the worker's job has written nothing.
    stalled_tick_count: u32,
    /// A caller has waited for a checkpoint since the last tick.
    is_awaited: bool,
}

impl Checkpointer {
    /// `log_bytes` is the size of the log after the recovered `checkpoint`.
    pub fn new(checkpoint: &CheckpointMetadata, log_bytes: u64) -> Self {
        Self {
            disk_identity: checkpoint.disk_identity,
            written_id: checkpoint.id,
            running: None,
            backlog: CheckpointBacklog { log_bytes, ..CheckpointBacklog::default() },
            worker: WorkerState::default(),
            stalled_tick_count: 0,
            is_awaited: false,
        }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn is_writing(&self) -> bool {
        self.worker.is_busy
    }

    pub fn is_out_of_space(&self) -> bool {
        self.worker.is_out_of_space
    }

    pub fn get_backlog(&self) -> CheckpointBacklog {
        self.backlog
    }

    pub fn get_stalled_tick_count(&self) -> u32 {
        self.stalled_tick_count
    }

    pub fn add_log_bytes(&mut self, size_bytes: u64) {
        self.backlog.log_bytes += size_bytes;
    }

    pub fn add_deleted_bytes(&mut self, size_bytes: u64) {
        self.backlog.deleted_bytes += size_bytes;
    }

    /// Returns the id of the next checkpoint that begins.
    pub fn request_checkpoint(&mut self) -> CheckpointId {
        self.backlog.is_checkpoint_requested = true;
        CheckpointId(self.written_id.0 + 1 + u64::from(self.is_running()))
    }

    pub fn mark_awaited(&mut self) {
        self.is_awaited = true;
    }

    /// Returns whether [`Self::mark_awaited`] was called since the previous call.
    pub fn take_awaited_flag(&mut self) -> bool {
        mem::take(&mut self.is_awaited)
    }

    /// Starts a checkpoint that covers the records up to `sequence`, unless one is running.
    pub fn begin_checkpoint(
        &mut self,
        format_version: u32,
        sequence: LogSequence,
        position: LogPosition,
        state: Bytes,
    ) -> Option<CheckpointId> {
        if self.is_running() {
            return None;
        }
        let id = CheckpointId(self.written_id.0 + 1);
        let disk_identity = self.disk_identity;
        self.running = Some(CheckpointMetadata { format_version, disk_identity, id, sequence, position, state });
        self.backlog = CheckpointBacklog::default();
        Some(id)
    }

    /// Ends the running checkpoint, which no worker may be writing. Its id stays taken, since callers wait for later ones.
    pub fn abandon_checkpoint(&mut self) {
        assert!(!self.is_writing(), "a checkpoint is abandoned while it is written");
        self.written_id = self.running.take().expect("a checkpoint is running").id;
    }

    /// Returns the checkpoint that the worker must write now.
    pub fn take_job(&mut self, synced_sequence: LogSequence) -> Option<CheckpointMetadata> {
        let checkpoint = self
            .running
            .as_ref()
            .filter(|checkpoint| self.worker.is_available() && checkpoint.sequence <= synced_sequence)?;
        self.worker.is_busy = true;
        self.stalled_tick_count = 0;
        Some(checkpoint.clone())
    }

    /// Returns the checkpoint if the job has written it.
    pub fn finish_job(&mut self, result: &Result<(), StorageError>) -> Option<CheckpointMetadata> {
        self.worker = WorkerState::from_result(result);
        self.worker.is_paused |= matches!(result, Err(StorageError::Damaged(_)));
        let checkpoint = self.running.take_if(|_| result.is_ok())?;
        self.written_id = checkpoint.id;
        Some(checkpoint)
    }

    /// `is_stalled` tells whether no checkpoint has written anything since the previous tick.
    pub fn handle_tick(&mut self, is_stalled: bool) {
        self.backlog.tick_count += 1;
        self.worker.is_paused = false;
        self.stalled_tick_count = if is_stalled { self.stalled_tick_count.saturating_add(1) } else { 0 };
    }
}
