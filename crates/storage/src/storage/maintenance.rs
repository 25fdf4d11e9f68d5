//! Selects the jobs that prewrite log segments, free buffers and access spill files. They run beside a checkpoint.

use std::collections::BTreeMap;
use std::mem;

use super::worker_state::WorkerState;
use crate::checkpoint::CheckpointTask;
use crate::log::SegmentPool;
use crate::snapshot::ReleasedBuffers;
use crate::spill::SpillQueue;
use crate::{SpillFile, StorageError};

#[derive(Default)]
pub(super) struct Maintenance {
    released_buffers: ReleasedBuffers,
    /// `None` until [`Self::request_store_removal`], and then whether its job has yet to be taken.
    is_store_removal_due: Option<bool>,
    spill_queue: SpillQueue,
    recovered_spill_files: BTreeMap<u64, SpillFile>,
    /// Spill jobs alternate with the maintenance of segments, so that neither starves.
    was_last_job_spill: bool,
    worker: WorkerState,
}

impl Maintenance {
    /// `spill_files` has the id and size of each file that is on the disk.
    pub fn new(spill_files: Vec<(u64, u64)>) -> Self {
        let spill_queue = SpillQueue::default();
        let files = spill_files.into_iter().map(|(id, size_bytes)| (id, spill_queue.adopt_file(id, size_bytes)));
        Self { recovered_spill_files: files.collect(), spill_queue, ..Self::default() }
    }

    pub fn get_spill_queue(&self) -> &SpillQueue {
        &self.spill_queue
    }

    pub fn take_recovered_spill_files(&mut self) -> BTreeMap<u64, SpillFile> {
        mem::take(&mut self.recovered_spill_files)
    }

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
        let needs_segments = pool.needs_maintenance();
        let may_spill = !(needs_segments && self.was_last_job_spill);
        let task = task
            .or_else(take_removal)
            .or_else(|| may_spill.then(|| self.spill_queue.take_job())?.map(CheckpointTask::Spill))
            .or_else(|| needs_segments.then_some(CheckpointTask::MaintainSegments));
        self.was_last_job_spill = matches!(task, Some(CheckpointTask::Spill(_)));
        self.worker.is_busy = task.is_some();
        self.worker.is_out_of_space &= task.is_some();
        task
    }

    pub fn finish_task(&mut self, result: &Result<(), StorageError>) {
        self.worker = WorkerState::from_result(result);
    }

    pub fn finish_spill_job(&mut self) {
        self.spill_queue.finish_job();
        self.worker.is_busy = false;
    }

    pub fn handle_tick(&mut self) {
        self.worker.is_paused = false;
    }
}
