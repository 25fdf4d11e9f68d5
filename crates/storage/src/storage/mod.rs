//! The core thread's handle: the state machine that orders log batches and checkpoints.
//!
//! A checkpoint passes through four steps. The write buffer is frozen; the log is synced up to the freeze; the engine
//! writes the buffer; a log frame records that it did. Only then is it reported durable, so the restart marker covers
//! checkpoints as well as records.

mod access;
mod checkpointer;
mod copies;
mod damage;
mod format_version;
mod health;
mod log_writer;
mod maintenance;
mod memory_budget;
mod open;
mod prefetch;
mod spill_files;
mod worker_state;

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
pub use copies::{ExportRead, Import};
pub use damage::{DamageId, DamagedRange};
pub(crate) use format_version::check_format_version;
pub use format_version::{FormatVersions, LATEST_FORMAT_VERSION, OLDEST_FORMAT_VERSION};
pub use health::{StorageHealth, StorageStatistics};
pub use open::{Opened, Recovery};
pub use prefetch::{PrefetchJob, PrefetchTag, ScanExtent, ScanPriority};

use self::checkpointer::Checkpointer;
use self::log_writer::LogWriter;
use self::maintenance::Maintenance;
use self::memory_budget::MemoryBudget;
use crate::cache::ItemCache;
use crate::checkpoint::CheckpointTask;
use crate::copy::CopyWorker;
use crate::log::{LogProgress, SegmentPool};
use crate::store::Layers;
use crate::{
    CheckpointId, CheckpointJob, DiskUsage, Engine, EngineStatus, LogJob, LogSequence, StorageConfig, StorageError,
    WriteBuffer, WriteLoad,
};

/// Ticks between checkpoints whose purpose is to free disk space.
const RECLAIM_CHECKPOINT_TICKS: u64 = 30;
/// The smallest deletions that cause a checkpoint wait for this many of those periods.
const MAX_RECLAIM_PERIOD_COUNT: u64 = 8;
/// Ticks after which each deleted key counts as an item of the largest size.
const UNKNOWN_DELETION_TICKS: u64 = 600;

/// Ticks after which any change is checkpointed. Nothing verifies the log, so no data depends on an old frame.
const MAX_CHECKPOINT_INTERVAL_TICKS: u64 = 6_000;

/// A checkpoint waits at most this many ticks for the spill files that were created before it began.
const MAX_SPILL_WAIT_TICKS: u64 = 20;

/// The outcome of a job, for [`Storage::handle_event`].
pub struct StorageEvent(pub(crate) EventKind);

pub(crate) enum EventKind {
    LogWritten(LogJob, Result<LogProgress, StorageError>),
    CheckpointWritten(Result<(), StorageError>),
    MaintenanceFinished(Result<(), StorageError>),
    SpillTasksFinished,
    CopyTasksFinished(CopyWorker, Result<(), StorageError>),
    Prefetched(Box<PrefetchJob>),
}

/// The log and the key-value store of one node.
///
/// Each turn, the owner calls [`Self::take_log_job`], [`Self::take_checkpoint_job`] and [`Self::take_prefetch_jobs`],
/// and checks [`Self::get_failure`] before it sends any output. It calls [`Self::handle_tick`] about every 100 ms.
pub struct Storage {
    config: StorageConfig,
    format: format_version::DirectoryFormat,
    engine: Arc<dyn Engine>,
    pool: Arc<SegmentPool>,
    layers: Layers,
    cache: ItemCache,
    prefetches: prefetch::Prefetches,

    log_writer: LogWriter,
    checkpointer: Checkpointer,
    maintenance: Maintenance,
    copies: copies::Copies,
    memory_budget: MemoryBudget,

    disk_usage: DiskUsage,
    engine_status: EngineStatus,
    counters: StorageStatistics,
}

impl Storage {
    /// Appends the record that `write` adds to the end of the given buffer, whose existing bytes it must not change.
    pub fn append_record(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> LogSequence {
        self.log_writer.append_record(write)
    }

    /// Declares that the last appended record can be acknowledged without a copy in any other log. Its batch takes a
    /// second sync, after which recovery reports its loss as damage, and never takes it for a torn write.
    pub fn mark_record_unreplicated(&mut self) {
        self.log_writer.mark_record_unreplicated();
    }

    /// Returns the sequence of the last appended record.
    pub fn get_appended_sequence(&self) -> LogSequence {
        self.log_writer.get_appended_sequence()
    }

    /// Returns the sequence up to which all records are durable.
    pub fn get_synced_sequence(&self) -> LogSequence {
        self.log_writer.get_progress().position.sequence
    }

    /// Starts to write the restart marker after a recovery that was not current. The first marker covers every record
    /// appended so far. Until this call, nothing that is reported durable may be acknowledged to a peer.
    pub fn enable_marker(&mut self) {
        self.log_writer.enable_marker();
    }

    /// Returns whether records have accumulated, and no job is in flight that would delay them.
    pub fn can_write_records(&self) -> bool {
        self.log_writer.can_write_records()
    }

    /// Returns the accumulated records as a job, unless there are none or a job is in flight.
    pub fn take_log_job(&mut self) -> Option<LogJob> {
        if self.get_failure().is_some() {
            return None;
        }
        self.log_writer.take_job(self.get_health().is_full)
    }

    /// Returns whether the write buffer or the log is large enough for a checkpoint, and none is running.
    /// A deletion frees no space before it reaches the engine, so a large one is enough, and on a full disk any change.
    pub fn needs_checkpoint(&self) -> bool {
        let backlog = self.checkpointer.get_backlog();
        if self.checkpointer.is_running() {
            return self.can_replace_checkpoint();
        }
        backlog.is_checkpoint_requested
            || self.layers.active.get_size_bytes() as u64 >= self.config.write_buffer_bytes
            || backlog.log_bytes >= self.config.checkpoint_log_bytes
            || (backlog.tick_count >= RECLAIM_CHECKPOINT_TICKS
                && !self.layers.active.is_empty()
                && (self.get_health().is_full
                    || backlog.tick_count >= MAX_CHECKPOINT_INTERVAL_TICKS
                    || self.has_large_deletions()))
    }

    /// Returns whether [`Self::begin_checkpoint`] would replace a running checkpoint that lacks space. Otherwise the
    /// deletions that have followed it could never free any.
    pub fn can_replace_checkpoint(&self) -> bool {
        self.checkpointer.is_out_of_space()
            && !self.checkpointer.is_writing()
            && self.checkpointer.get_backlog().tick_count >= RECLAIM_CHECKPOINT_TICKS
            && !self.layers.active.is_empty()
            // The replacement would have to wait for the log.
            && !self.log_writer.is_out_of_space()
    }

    /// Returns whether the buffered deletions are worth a checkpoint of their own: soon if they free a quarter of the
    /// engine's space, and after proportionally longer if they free less.
    fn has_large_deletions(&self) -> bool {
        let backlog = self.checkpointer.get_backlog();
        // Only a checkpoint reads the deleted values, which can be the few large ones among many small ones.
        let min_value_bytes =
            if backlog.tick_count >= UNKNOWN_DELETION_TICKS { coppicedb_model::MAX_ITEM_BYTES as u64 } else { 0 };
        let value_bytes = self.engine_status.mean_value_bytes.max(min_value_bytes);
        let key_bytes = self.layers.active.get_deletion_count() as u64 * value_bytes;
        let period_count = (backlog.tick_count / RECLAIM_CHECKPOINT_TICKS).min(MAX_RECLAIM_PERIOD_COUNT);
        let min_bytes = (self.engine_status.used_bytes / 4).max(self.config.write_buffer_bytes / 2);
        (backlog.deleted_bytes + key_bytes) * period_count >= min_bytes
    }

    /// Starts a checkpoint of the store as it is now, together with `state`. Returns `None` while one is running,
    /// unless [`Self::can_replace_checkpoint`].
    ///
    /// Recovery from it returns only the records appended after this call. The caller must therefore put whatever it
    /// still needs of earlier records into the store or into `state`.
    pub fn begin_checkpoint(&mut self, state: Bytes) -> Option<CheckpointId> {
        let position = self.log_writer.get_progress().position;
        let is_replacement = self.can_replace_checkpoint();
        if is_replacement {
            self.checkpointer.abandon_checkpoint();
        }
        let id =
            self.checkpointer.begin_checkpoint(self.format.version, self.get_appended_sequence(), position, state)?;
        self.maintenance.get_spill_queue().set_barrier();
        let changes =
            mem::replace(&mut self.layers.active, WriteBuffer::with_key_filter(self.config.write_buffer_bytes));
        if is_replacement {
            self.layers.frozen.apply_changes(&changes);
            self.maintenance.get_released_buffers().lock().push(changes);
        } else {
            self.layers.frozen = changes;
        }
        Some(id)
    }

    /// Returns whether a checkpoint has begun that the engine has not written yet.
    pub fn is_checkpoint_running(&self) -> bool {
        self.checkpointer.is_running()
    }

    /// Returns the last checkpoint that is durable. It advances on the log job that follows the checkpoint job.
    pub fn get_durable_checkpoint(&self) -> CheckpointId {
        self.log_writer.get_logged_checkpoint()
    }

    /// Lets the running checkpoint proceed at full speed during the next tick. Otherwise the engine spreads it over
    /// time.
    pub fn expedite_checkpoint(&mut self) {
        self.checkpointer.mark_awaited();
    }

    /// Returns the next job for a checkpoint worker. At most [`CheckpointJob::MAX_RUNNING_COUNT`] are in flight.
    pub fn take_checkpoint_job(&mut self) -> Option<CheckpointJob> {
        if self.get_failure().is_some() {
            return None;
        }
        if let Some(task) = self.maintenance.take_task(&self.pool).or_else(|| self.copies.take_task()) {
            return Some(CheckpointJob(task));
        }
        let may_wait = self.checkpointer.get_backlog().tick_count < MAX_SPILL_WAIT_TICKS;
        if may_wait && !self.maintenance.get_spill_queue().is_barrier_passed() {
            return None;
        }
        let checkpoint = self.checkpointer.take_job(self.get_synced_sequence())?;
        let released_buffers = mem::take(&mut *self.maintenance.get_released_buffers().lock());
        Some(CheckpointJob(CheckpointTask::Write(self.layers.frozen.clone(), checkpoint, released_buffers)))
    }

    /// Applies the outcome of a job.
    pub fn handle_event(&mut self, event: StorageEvent) {
        match event.0 {
            EventKind::LogWritten(job, result) => {
                self.latch_fatal_error(&result);
                self.checkpointer.add_log_bytes(self.log_writer.finish_job(job, result));
            }
            // The engine has read a damaged block, which it reports. A retry succeeds once that block is discarded.
            EventKind::CheckpointWritten(result @ Err(StorageError::Damaged(_))) => {
                self.checkpointer.finish_job(&result);
            }
            EventKind::CheckpointWritten(result) => {
                self.latch_fatal_error(&result);
                if let Some(checkpoint) = self.checkpointer.finish_job(&result) {
                    self.maintenance.get_released_buffers().lock().push(mem::take(&mut self.layers.frozen));
                    self.log_writer.record_checkpoint(&checkpoint);
                    self.counters.checkpoint_count += 1;
                    self.prefetches.record_checkpoint(self.counters.checkpoint_count);
                    self.layers.copies = Default::default();
                }
                self.refresh_status();
            }
            EventKind::MaintenanceFinished(result) => {
                self.latch_fatal_error(&result);
                self.maintenance.finish_task(&result);
            }
            EventKind::SpillTasksFinished => self.maintenance.finish_spill_job(),
            EventKind::CopyTasksFinished(worker, result) => {
                self.latch_fatal_error(&result);
                self.finish_copy_job(worker);
            }
            EventKind::Prefetched(job) => self.finish_prefetch(*job),
        }
    }

    /// Refreshes the free disk space and the engine's status, and permits one retry of a job that found no space.
    pub fn handle_tick(&mut self) {
        self.log_writer.handle_tick();
        self.maintenance.handle_tick();
        let buffer_backlog = self.layers.active.get_size_bytes() as f64 / self.config.write_buffer_bytes as f64;
        let log_backlog = self.checkpointer.get_backlog().log_bytes as f64 / self.config.checkpoint_log_bytes as f64;
        // Without a running checkpoint, the full buffer would make the next one start with a burst until the next tick.
        let running_backlog = if self.checkpointer.is_running() { buffer_backlog.max(log_backlog) } else { 0.0 };
        let checkpoint_backlog = running_backlog.max(self.checkpointer.take_awaited_flag().into());
        self.engine.report_load(WriteLoad {
            log_bytes: self.log_writer.get_progress().written_bytes,
            client_prefetch_count: self.prefetches.tagged_job_count,
            are_reads_queueing: self.are_reads_queueing(),
            checkpoint_backlog,
        });
        let written_bytes = self.engine_status.background.checkpoint_written_bytes;
        self.refresh_status();
        let is_stalled = self.engine_status.background.checkpoint_written_bytes == written_bytes;
        self.checkpointer.handle_tick(is_stalled);
        self.sample_waits();
    }

    /// Returns the first fatal error. Once there is one, reads can be wrong and the node must stop without output.
    pub fn get_failure(&self) -> Option<&StorageError> {
        self.layers.failure.get()
    }

    /// Any error of a job is fatal, except a lack of space.
    fn latch_fatal_error<T>(&self, result: &Result<T, StorageError>) {
        if let Err(error @ (StorageError::Damaged(_) | StorageError::Io(_))) = result {
            self.layers.failure.get_or_init(|| error.clone());
        }
    }
}
