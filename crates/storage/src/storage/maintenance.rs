//! Selects the jobs that prewrite log segments and free buffers, also while a checkpoint is being written.

use std::mem;

use super::worker_state::WorkerState;
use crate::StorageError;
use crate::checkpoint::CheckpointTask;
use crate::log::SegmentPool;
use crate::snapshot::ReleasedBuffers;

#[derive(Default)]
pub(super) struct Maintenance {
    released_buffers: ReleasedBuffers,
    /// `None` until [`Self::request_store_removal`], and then whether its job has yet to be taken.
    is_store_removal_due: Option<bool>,
    worker: WorkerState,
}

impl Maintenance {
    /// Returns the list of write buffers that wait to be freed.
    pub fn get_released_buffers(&self) -> &ReleasedBuffers {
        &self.released_buffers
    }

    pub fn request_store_removal(&mut self) {
        self.is_store_removal_due.get_or_insert(true);
    }

    pub fn is_out_of_space(&self) -> bool {
        self.worker.is_out_of_space
    }

    pub fn take_task(&mut self, pool: &SegmentPool) -> Option<CheckpointTask> {
        if !self.worker.is_available() {
            return None;
        }
        let task = self.released_buffers.lock().pop().map(CheckpointTask::Release);
        let take_removal =
            || self.is_store_removal_due.as_mut().is_some_and(mem::take).then_some(CheckpointTask::RemoveReplacedStore);
        let task =
            task.or_else(take_removal).or_else(|| pool.needs_maintenance().then_some(CheckpointTask::MaintainSegments));
        self.worker.is_busy = task.is_some();
        self.worker.is_out_of_space &= task.is_some();
        task
    }

    pub fn finish_task(&mut self, result: &Result<(), StorageError>) {
        self.worker = WorkerState::from_result(result);
    }

    pub fn handle_tick(&mut self) {
        self.worker.is_paused = false;
    }
}
