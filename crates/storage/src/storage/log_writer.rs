//! Collects records into batches for the log worker, and tracks how far the log is synced.
//!
//! Invariant: at most one batch is in flight. A failed batch is retried ahead of all later records.

use std::mem;

use super::worker_state::WorkerState;
use crate::checkpoint::CheckpointMetadata;
use crate::log::LogProgress;
use crate::{CheckpointId, LogJob, LogSequence, StorageError};

/// A batch buffer with a larger capacity is freed instead of reused.
const MAX_REUSED_BUFFER_BYTES: usize = 4 << 20;
/// Ticks after which an empty frame follows the last records. It proves that they were synced, so that damage to them is
/// not taken for a torn write.
const MAX_TAIL_TICK_COUNT: u8 = 2;

pub(super) struct LogWriter {
    /// The records that no job has taken, and the settings of the next job.
    next_batch: LogJob,
    /// The next batch must be written even if it has no record.
    is_batch_required: bool,
    /// Ticks since the last frame was synced, if it has records.
    tail_tick_count: Option<u8>,
    spare_buffer: Vec<u8>,
    in_flight_bytes: usize,
    progress: LogProgress,
    /// The last checkpoint that a synced frame names.
    logged_checkpoint: CheckpointId,
    worker: WorkerState,
}

impl LogWriter {
    /// Continues the log after `last_batch`, which was synced with the result `progress`.
    pub fn new(last_batch: LogJob, progress: LogProgress, has_records: bool) -> Self {
        Self {
            logged_checkpoint: last_batch.checkpoint_id,
            next_batch: last_batch,
            is_batch_required: false,
            tail_tick_count: has_records.then_some(0),
            spare_buffer: Vec::new(),
            in_flight_bytes: 0,
            progress,
            worker: WorkerState::default(),
        }
    }

    pub fn append_record(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> LogSequence {
        self.next_batch.append_record(write);
        self.next_batch.last_sequence
    }

    pub fn mark_record_unreplicated(&mut self) {
        self.next_batch.unreplicated_sequence = self.next_batch.last_sequence;
    }

    pub fn enable_marker(&mut self) {
        self.is_batch_required |= !self.next_batch.should_write_marker;
        self.next_batch.should_write_marker = true;
    }

    /// Makes the next frame name `checkpoint`, which the engine has written, and releases the segments before it.
    pub fn record_checkpoint(&mut self, checkpoint: &CheckpointMetadata) {
        self.next_batch.checkpoint_id = checkpoint.id;
        self.next_batch.first_needed_frame_number = checkpoint.position.frame_number;
        self.is_batch_required = true;
    }

    pub fn get_appended_sequence(&self) -> LogSequence {
        self.next_batch.last_sequence
    }

    pub fn get_progress(&self) -> &LogProgress {
        &self.progress
    }

    pub fn get_logged_checkpoint(&self) -> CheckpointId {
        self.logged_checkpoint
    }

    pub fn get_unsynced_bytes(&self) -> u64 {
        (self.next_batch.data.len() + self.in_flight_bytes) as u64
    }

    pub fn is_out_of_space(&self) -> bool {
        self.worker.is_out_of_space
    }

    pub fn can_write_records(&self) -> bool {
        !self.next_batch.data.is_empty() && self.worker.is_available()
    }

    pub fn take_job(&mut self, is_disk_full: bool) -> Option<LogJob> {
        let has_work = self.is_batch_required || !self.next_batch.data.is_empty();
        // A full disk needs its segments for records.
        let is_tail_due = self.tail_tick_count >= Some(MAX_TAIL_TICK_COUNT) && !is_disk_full;
        if !(has_work || is_tail_due) || !self.worker.is_available() {
            return None;
        }
        let data = mem::replace(&mut self.next_batch.data, mem::take(&mut self.spare_buffer));
        self.in_flight_bytes = data.len();
        self.is_batch_required = false;
        self.worker.is_busy = true;
        Some(LogJob { data, ..self.next_batch })
    }

    /// Returns the bytes by which the log has grown.
    pub fn finish_job(&mut self, mut job: LogJob, result: Result<LogProgress, StorageError>) -> u64 {
        self.worker = WorkerState::from_result(&result);
        self.in_flight_bytes = 0;
        let Ok(progress) = result else {
            job.data.extend_from_slice(&self.next_batch.data);
            self.next_batch.data = job.data;
            self.is_batch_required = true;
            return 0;
        };
        self.tail_tick_count = (!job.data.is_empty()).then_some(0);
        self.logged_checkpoint = job.checkpoint_id;
        if job.data.capacity() <= MAX_REUSED_BUFFER_BYTES {
            job.data.clear();
            self.spare_buffer = job.data;
        }
        progress.written_bytes - mem::replace(&mut self.progress, progress).written_bytes
    }

    pub fn handle_tick(&mut self) {
        self.tail_tick_count = self.tail_tick_count.map(|count| count.saturating_add(1));
        self.worker.is_paused = false;
    }
}
