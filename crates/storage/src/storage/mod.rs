//! The core thread's handle: the state machine that orders log batches and checkpoints.
//!
//! A checkpoint passes through four steps. The write buffer is frozen; the log is synced up to the freeze; the engine
//! writes the buffer; a log frame records that it did. Only then is it reported durable, so the restart marker covers
//! checkpoints as well as records.

mod access;
mod damage;
mod health;
mod open;
mod prefetch;

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
pub use damage::{DamageId, DamagedRange};
pub use health::{StorageHealth, StorageStatistics};
pub use open::{Opened, Recovery};
pub use prefetch::{PrefetchJob, PrefetchTag, ScanExtent, ScanPriority};

use crate::cache::ItemCache;
use crate::checkpoint::{CheckpointMetadata, CheckpointTask};
use crate::log::{LogProgress, SegmentPool};
use crate::snapshot::ReleasedBuffers;
use crate::store::Layers;
use crate::{
    CheckpointId, CheckpointJob, DiskUsage, Engine, EngineStatus, LogJob, LogSequence, StorageConfig, StorageError,
    WriteLoad,
};

/// A batch buffer with a larger capacity is freed instead of reused.
const MAX_REUSED_BUFFER_BYTES: usize = 4 << 20;
/// Ticks between checkpoints whose purpose is to free disk space.
const RECLAIM_CHECKPOINT_TICKS: u64 = 30;
/// The smallest deletions that cause a checkpoint wait for this many of those periods.
const MAX_RECLAIM_PERIOD_COUNT: u64 = 8;

/// Ticks after which any change is checkpointed. Nothing verifies the log, so no data depends on an old frame.
const MAX_CHECKPOINT_INTERVAL_TICKS: u64 = 6_000;

/// Ticks after which an empty frame follows the last records. It proves that they were synced, so that damage to them is
/// not taken for a torn write.
const MAX_TAIL_TICK_COUNT: u8 = 2;

/// The outcome of a job, for [`Storage::handle_event`].
pub struct StorageEvent(pub(crate) EventKind);

pub(crate) enum EventKind {
    LogWritten(LogJob, Result<LogProgress, StorageError>),
    CheckpointWritten(Result<(), StorageError>),
    MaintenanceFinished(Result<(), StorageError>),
    Prefetched(Box<PrefetchJob>),
}

/// Whether a worker can be given a job.
#[derive(Clone, Copy, Debug, Default)]
struct WorkerState {
    is_busy: bool,
    /// The last write found no free space.
    is_out_of_space: bool,
    /// The retry after such a write waits for the next tick.
    is_paused: bool,
}

/// The log and the key-value store of one node.
///
/// Each turn, the owner calls [`Self::take_log_job`], [`Self::take_checkpoint_job`] and [`Self::take_prefetch_jobs`],
/// and checks [`Self::get_failure`] before it sends any output. It calls [`Self::handle_tick`] about every 100 ms.
pub struct Storage {
    config: StorageConfig,
    engine: Arc<dyn Engine>,
    pool: Arc<SegmentPool>,
    layers: Layers,
    cache: ItemCache,
    prefetches: prefetch::Prefetches,

    /// The records that no job has taken, and the settings of the next job.
    next_batch: LogJob,
    /// The next batch must be written even if it has no record.
    is_batch_required: bool,
    /// Ticks since the last frame was synced, if it has records.
    tail_tick_count: Option<u8>,
    spare_buffer: Vec<u8>,
    in_flight_bytes: usize,
    log_progress: LogProgress,
    log_worker: WorkerState,

    disk_identity: u64,
    /// The checkpoint of `layers.frozen`, until the engine has written it.
    pending_checkpoint: Option<CheckpointMetadata>,
    durable_checkpoint: CheckpointId,
    /// Log growth since the last checkpoint began.
    uncheckpointed_log_bytes: u64,
    /// Ticks since the last checkpoint began.
    uncheckpointed_tick_count: u64,
    /// Disk space of the ranges that were deleted since the last checkpoint began.
    deleted_bytes: u64,
    reserved_cache_bytes: u64,
    task_bytes: u64,
    raft_log_bytes: u64,
    released_buffers: ReleasedBuffers,
    checkpoint_worker: WorkerState,
    /// The ticks for which the job of `checkpoint_worker` has written nothing.
    stalled_checkpoint_tick_count: u32,
    /// Prewrites log segments and frees buffers, also while a checkpoint is being written.
    maintenance_worker: WorkerState,
    /// A caller has waited for a checkpoint since the last tick.
    is_checkpoint_awaited: bool,
    is_checkpoint_requested: bool,
    /// `None` until [`Self::remove_replaced_store`], and then whether its job has yet to be taken.
    is_store_removal_due: Option<bool>,

    disk_usage: DiskUsage,
    engine_status: EngineStatus,
    counters: StorageStatistics,
}

impl Storage {
    /// Appends the record that `write` adds to the end of the given buffer, whose existing bytes it must not change.
    pub fn append_record(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> LogSequence {
        self.next_batch.append_record(write);
        self.next_batch.last_sequence
    }

    /// Declares that the last appended record can be acknowledged without a copy in any other log. Its batch takes a
    /// second sync, after which recovery reports its loss as damage, and never takes it for a torn write.
    pub fn mark_record_unreplicated(&mut self) {
        self.next_batch.unreplicated_sequence = self.next_batch.last_sequence;
    }

    /// Returns the sequence of the last appended record.
    pub fn get_appended_sequence(&self) -> LogSequence {
        self.next_batch.last_sequence
    }

    /// Returns the sequence up to which all records are durable.
    pub fn get_synced_sequence(&self) -> LogSequence {
        self.log_progress.position.sequence
    }

    /// Starts to write the restart marker after a recovery that was not current. The first marker covers every record
    /// appended so far. Until this call, nothing that is reported durable may be acknowledged to a peer.
    pub fn enable_marker(&mut self) {
        self.is_batch_required |= !self.next_batch.should_write_marker;
        self.next_batch.should_write_marker = true;
    }

    /// Returns the accumulated records as a job, unless there are none or a job is in flight.
    pub fn take_log_job(&mut self) -> Option<LogJob> {
        let has_work = self.is_batch_required || !self.next_batch.data.is_empty();
        // A full disk needs its segments for records.
        let is_tail_due = self.tail_tick_count >= Some(MAX_TAIL_TICK_COUNT) && !self.get_health().is_full;
        if !(has_work || is_tail_due) || !self.is_available(self.log_worker) {
            return None;
        }
        let data = mem::replace(&mut self.next_batch.data, mem::take(&mut self.spare_buffer));
        self.in_flight_bytes = data.len();
        self.is_batch_required = false;
        self.log_worker.is_busy = true;
        Some(LogJob { data, ..self.next_batch })
    }

    /// Returns whether the write buffer or the log is large enough for a checkpoint, and none is running.
    /// A deletion frees no space before it reaches the engine, so a large one is enough, and on a full disk any change.
    pub fn needs_checkpoint(&self) -> bool {
        self.pending_checkpoint.is_none()
            && (self.is_checkpoint_requested
                || self.layers.active.get_size_bytes() as u64 >= self.config.write_buffer_bytes
                || self.uncheckpointed_log_bytes >= self.config.checkpoint_log_bytes
                || (self.uncheckpointed_tick_count >= RECLAIM_CHECKPOINT_TICKS
                    && !self.layers.active.is_empty()
                    && (self.get_health().is_full
                        || self.uncheckpointed_tick_count >= MAX_CHECKPOINT_INTERVAL_TICKS
                        || self.has_large_deletions())))
    }

    /// Returns whether the buffered deletions are worth a checkpoint of their own: soon if they free a quarter of the
    /// engine's space, and after proportionally longer if they free less.
    fn has_large_deletions(&self) -> bool {
        let key_bytes = self.layers.active.get_deletion_count() as u64 * self.engine_status.mean_value_bytes;
        let period_count = (self.uncheckpointed_tick_count / RECLAIM_CHECKPOINT_TICKS).min(MAX_RECLAIM_PERIOD_COUNT);
        let min_bytes = (self.engine_status.used_bytes / 4).max(self.config.write_buffer_bytes / 2);
        (self.deleted_bytes + key_bytes) * period_count >= min_bytes
    }

    /// Starts a checkpoint of the store as it is now, together with `state`. Returns `None` while one is running.
    ///
    /// Recovery from it returns only the records appended after this call. The caller must therefore put whatever it
    /// still needs of earlier records into the store or into `state`.
    pub fn begin_checkpoint(&mut self, state: Bytes) -> Option<CheckpointId> {
        if self.pending_checkpoint.is_some() {
            return None;
        }
        let id = CheckpointId(self.next_batch.checkpoint_id.0 + 1);
        self.pending_checkpoint = Some(CheckpointMetadata {
            disk_identity: self.disk_identity,
            id,
            sequence: self.get_appended_sequence(),
            position: self.log_progress.position,
            state,
        });
        self.layers.frozen = mem::take(&mut self.layers.active);
        self.uncheckpointed_log_bytes = 0;
        self.uncheckpointed_tick_count = 0;
        self.deleted_bytes = 0;
        self.is_checkpoint_requested = false;
        Some(id)
    }

    /// Returns whether [`Self::begin_checkpoint`] would return `None`.
    pub fn is_checkpoint_running(&self) -> bool {
        self.pending_checkpoint.is_some()
    }

    /// Returns the last checkpoint that is durable. It advances on the log job that follows the checkpoint job.
    pub fn get_durable_checkpoint(&self) -> CheckpointId {
        self.durable_checkpoint
    }

    /// Lets the running checkpoint proceed at full speed during the next tick. Otherwise the engine spreads it over
    /// time.
    pub fn expedite_checkpoint(&mut self) {
        self.is_checkpoint_awaited = true;
    }

    /// Returns the next job for a checkpoint worker. At most two are in flight: a checkpoint, which takes seconds, and
    /// the maintenance of log segments and buffers.
    pub fn take_checkpoint_job(&mut self) -> Option<CheckpointJob> {
        if self.is_available(self.maintenance_worker) {
            let task = self.released_buffers.lock().pop().map(CheckpointTask::Release);
            let take_removal = || {
                self.is_store_removal_due.as_mut().is_some_and(mem::take).then_some(CheckpointTask::RemoveReplacedStore)
            };
            let task = task
                .or_else(take_removal)
                .or_else(|| self.pool.needs_maintenance().then_some(CheckpointTask::MaintainSegments));
            self.maintenance_worker.is_busy = task.is_some();
            self.maintenance_worker.is_out_of_space &= task.is_some();
            if task.is_some() {
                return task.map(CheckpointJob);
            }
        }
        let checkpoint = self.pending_checkpoint.as_ref().filter(|checkpoint| {
            self.is_available(self.checkpoint_worker) && checkpoint.sequence <= self.get_synced_sequence()
        })?;
        self.checkpoint_worker.is_busy = true;
        self.stalled_checkpoint_tick_count = 0;
        let released_buffers = mem::take(&mut *self.released_buffers.lock());
        Some(CheckpointJob(CheckpointTask::Write(self.layers.frozen.clone(), checkpoint.clone(), released_buffers)))
    }

    /// Applies the outcome of a job.
    pub fn handle_event(&mut self, event: StorageEvent) {
        match event.0 {
            EventKind::LogWritten(job, result) => {
                self.log_worker = self.classify_result(&result);
                self.finish_log_job(job, result.ok());
            }
            // The engine has read a damaged block, which it reports. A retry succeeds once that block is discarded.
            EventKind::CheckpointWritten(Err(StorageError::Damaged(_))) => {
                self.checkpoint_worker = WorkerState { is_paused: true, ..WorkerState::default() };
            }
            EventKind::CheckpointWritten(result) => {
                self.checkpoint_worker = self.classify_result(&result);
                if let Some(checkpoint) = self.pending_checkpoint.take_if(|_| result.is_ok()) {
                    self.released_buffers.lock().push(mem::take(&mut self.layers.frozen));
                    self.next_batch.checkpoint_id = checkpoint.id;
                    self.next_batch.first_needed_frame_number = checkpoint.position.frame_number;
                    self.is_batch_required = true;
                    self.counters.checkpoint_count += 1;
                    self.prefetches.absent_keys.clear();
                    self.layers.copies = Default::default();
                }
                self.refresh_status();
            }
            EventKind::MaintenanceFinished(result) => self.maintenance_worker = self.classify_result(&result),
            EventKind::Prefetched(job) => self.finish_prefetch(*job),
        }
    }

    /// Refreshes the free disk space and the engine's status, and permits one retry of a job that found no space.
    pub fn handle_tick(&mut self) {
        self.uncheckpointed_tick_count += 1;
        self.tail_tick_count = self.tail_tick_count.map(|count| count.saturating_add(1));
        self.log_worker.is_paused = false;
        self.checkpoint_worker.is_paused = false;
        self.maintenance_worker.is_paused = false;
        let buffer_backlog = self.layers.active.get_size_bytes() as f64 / self.config.write_buffer_bytes as f64;
        let log_backlog = self.uncheckpointed_log_bytes as f64 / self.config.checkpoint_log_bytes as f64;
        let checkpoint_backlog = buffer_backlog.max(log_backlog).max(mem::take(&mut self.is_checkpoint_awaited).into());
        self.engine.report_load(WriteLoad {
            log_bytes: self.log_progress.written_bytes,
            client_prefetch_count: self.prefetches.tagged_job_count,
            are_reads_queueing: self.are_reads_queueing(),
            checkpoint_backlog,
        });
        let written_bytes = self.engine_status.background.checkpoint_written_bytes;
        self.refresh_status();
        let is_stalled = self.engine_status.background.checkpoint_written_bytes == written_bytes;
        self.stalled_checkpoint_tick_count =
            if is_stalled { self.stalled_checkpoint_tick_count.saturating_add(1) } else { 0 };
        self.sample_waits();
    }

    /// Returns the first fatal error. Once there is one, reads can be wrong and the node must stop without output.
    pub fn get_failure(&self) -> Option<&StorageError> {
        self.layers.failure.get()
    }

    fn is_available(&self, worker: WorkerState) -> bool {
        !worker.is_busy && !worker.is_paused && self.get_failure().is_none()
    }

    /// Returns a worker's state after a job with `result`, and latches a fatal error.
    fn classify_result<T>(&self, result: &Result<T, StorageError>) -> WorkerState {
        let is_out_of_space = matches!(result, Err(StorageError::NoSpace(_)));
        if let Err(error) = result
            && !is_out_of_space
        {
            self.layers.failure.get_or_init(|| error.clone());
        }
        WorkerState { is_busy: false, is_out_of_space, is_paused: is_out_of_space }
    }

    fn finish_log_job(&mut self, mut job: LogJob, progress: Option<LogProgress>) {
        self.in_flight_bytes = 0;
        let Some(progress) = progress else {
            job.data.extend_from_slice(&self.next_batch.data);
            self.next_batch.data = job.data;
            self.is_batch_required = true;
            return;
        };
        self.uncheckpointed_log_bytes += progress.written_bytes - self.log_progress.written_bytes;
        self.log_progress = progress;
        self.tail_tick_count = (!job.data.is_empty()).then_some(0);
        self.durable_checkpoint = job.checkpoint_id;
        if job.data.capacity() <= MAX_REUSED_BUFFER_BYTES {
            job.data.clear();
            self.spare_buffer = job.data;
        }
    }
}
