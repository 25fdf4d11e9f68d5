//! Back-pressure and statistics.

use crate::{BackgroundStatistics, ScanPriority, Storage, StorageError};

/// Bulk reads and writes proceed in one of this many ticks even if the disk stays busy.
const BUSY_DISK_TICK_PERIOD: u64 = 6;
/// With more unfinished prefetches at a tick, requests queue for the disk or for a CPU, and bulk work yields.
const MAX_UNQUEUED_PREFETCH_COUNT: usize = 32;
/// A snapshot yields only above this many, since a node that leads a lost node's groups stays busy until it has ended.
const MAX_PREFETCH_COUNT_BESIDE_SNAPSHOT: usize = 96;
/// A checkpoint or compaction without progress for this many ticks counts as stalled even if it causes no backlog.
const MAX_STALL_TICKS_WITHOUT_BACKLOG: u32 = 600;

/// Whether the node should admit client writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StorageHealth {
    /// Free space or free descriptors are below their reserve. The node refuses client writes; the log, deletes and
    /// checkpoints continue.
    pub is_full: bool,
    /// The log, a checkpoint or compaction is behind. The node sheds client writes.
    pub is_backlogged: bool,
    /// The log found no free space, and syncs nothing until some is freed. Leaders should step down.
    pub is_log_blocked: bool,
}

/// Counters since the storage was opened, and current sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StorageStatistics {
    /// Syncs of the log.
    pub sync_count: u64,
    /// Bytes written to the log, padding included.
    pub log_written_bytes: u64,
    /// Checkpoints written.
    pub checkpoint_count: u64,
    /// Point reads.
    pub get_count: u64,
    /// Point reads that the item cache answered.
    pub cache_hit_count: u64,
    /// Point reads that reached the engine.
    pub engine_read_count: u64,
    /// Range reads.
    pub scan_count: u64,
    /// Range reads that the item cache answered.
    pub cached_scan_count: u64,
    /// Runs of deleted keys that a scan replaced with a range deletion.
    pub collapsed_range_count: u64,
    /// Reads that were passed to another thread.
    pub prefetch_count: u64,
    /// Prefetches that were repeated because a checkpoint finished while they ran.
    pub repeated_prefetch_count: u64,
    /// Range reads for which only the values that the item cache lacked were prefetched.
    pub completed_range_count: u64,
    /// Key ranges that the engine has found damaged, and damaged frames of the log.
    pub damaged_range_count: u64,
    /// Stored bytes whose checksums the engine has verified in the background.
    pub scrubbed_bytes: u64,
    /// Time in writes and syncs of the log.
    pub log_sync_microseconds: u64,
    /// The sum over all ticks of the unfinished prefetches.
    pub prefetch_tick_count: u64,
    /// Ticks at which unsynced records caused a backlog.
    pub log_stall_tick_count: u64,
    /// Ticks at which a checkpoint caused a backlog.
    pub checkpoint_stall_tick_count: u64,
    /// Ticks at which compaction caused a backlog.
    pub compaction_stall_tick_count: u64,
    /// The engine's checkpoints and compactions.
    pub background: BackgroundStatistics,
    /// Memory of the item cache.
    pub cache_bytes: u64,
    /// The part of the item cache's capacity that the node uses otherwise.
    pub reserved_cache_bytes: u64,
    /// The part of `reserved_cache_bytes` that the tasks of a job have.
    pub task_bytes: u64,
    /// Memory of the active and frozen write buffers.
    pub write_buffer_bytes: u64,
    /// Disk space of the log, the engine and the spill files.
    pub used_disk_bytes: u64,
    /// Free space of the volume.
    pub free_disk_bytes: u64,
    /// Size of the volume.
    pub total_disk_bytes: u64,
    /// See [`crate::FileSystem::has_kept_store`].
    pub has_kept_store: bool,
}

impl Storage {
    /// Returns whether the volume has less free space than its reserve.
    pub fn is_below_disk_reserve(&self) -> bool {
        self.disk_usage.free_bytes < self.get_disk_reserve_bytes()
    }

    /// Returns the free space below which the volume counts as full.
    pub fn get_disk_reserve_bytes(&self) -> u64 {
        self.disk_usage.limit_reserve(self.config.reserved_disk_bytes)
    }

    /// Returns the free space that the unsynced records and the next checkpoint leave. A checkpoint that cannot fit at all
    /// is not counted, because it keeps no space.
    pub fn measure_spare_bytes(&self) -> u64 {
        let free_bytes = self.disk_usage.free_bytes.saturating_sub(self.log_writer.get_unsynced_bytes());
        free_bytes.checked_sub(self.measure_write_buffers()).unwrap_or(free_bytes)
    }

    /// Returns whether a checkpoint of the buffered writes would leave less than a quarter of the disk reserve. That
    /// quarter is for the log record, the checkpoint and the merge of a deletion.
    pub fn is_space_exhausted(&self) -> bool {
        let pending_bytes = self.measure_write_buffers() + self.log_writer.get_unsynced_bytes();
        let deletion_bytes = self.get_disk_reserve_bytes() / 4;
        self.is_below_disk_reserve() && self.disk_usage.free_bytes < pending_bytes + deletion_bytes
    }

    /// Returns whether the node should admit client writes. Cheap enough to call for each request.
    pub fn get_health(&self) -> StorageHealth {
        StorageHealth {
            is_full: self.is_below_disk_reserve()
                || self.engine_status.lacks_descriptors
                || self.log_writer.is_out_of_space()
                || self.checkpointer.is_out_of_space()
                || self.maintenance.is_out_of_space(),
            is_backlogged: self.is_checkpoint_behind() || self.is_log_behind() || self.engine_status.is_backlogged,
            is_log_blocked: self.log_writer.is_out_of_space(),
        }
    }

    /// Returns for how many ticks a checkpoint or compaction that causes a backlog has made no progress.
    pub fn count_stalled_write_ticks(&self) -> u32 {
        let stalls = [
            (self.checkpointer.is_writing(), self.is_checkpoint_behind(), self.checkpointer.get_stalled_tick_count()),
            // On a full disk, compaction waits for deletions.
            (
                !self.get_health().is_full,
                self.engine_status.is_backlogged,
                self.engine_status.stalled_compaction_tick_count,
            ),
        ];
        let tick_counts = stalls.into_iter().filter_map(|(can_progress, is_behind, tick_count)| {
            (can_progress && (is_behind || tick_count >= MAX_STALL_TICKS_WITHOUT_BACKLOG)).then_some(tick_count)
        });
        tick_counts.max().unwrap_or(0)
    }

    /// Returns whether the write buffer or the log has grown so much during a checkpoint that the node should accept no
    /// replicated data either. A checkpoint that lacks space is exempt, because only replicated deletions free some.
    ///
    /// Below the disk reserve, that holds during any checkpoint or compaction. They free space only if they get some.
    pub fn is_buffer_limit_exceeded(&self) -> bool {
        let exceeds_limit = |size_bytes: u64, threshold_bytes: u64, factor: u64| {
            size_bytes.saturating_sub(self.config.max_unsynced_bytes) > threshold_bytes.saturating_mul(factor)
        };
        let is_checkpoint_advancing = self.checkpointer.is_writing() && !self.checkpointer.is_out_of_space();
        if self.is_below_disk_reserve() {
            return is_checkpoint_advancing || self.engine_status.is_compacting;
        }
        is_checkpoint_advancing
            && (exceeds_limit(self.layers.active.get_size_bytes() as u64, self.config.write_buffer_bytes, 2)
                || exceeds_limit(self.checkpointer.get_backlog().log_bytes, self.config.checkpoint_log_bytes, 3))
    }

    /// Returns whether bulk writes should wait, so that they do not cause the backlog at which client writes are shed.
    pub fn is_near_backlog(&self) -> bool {
        self.is_near_write_backlog() || self.should_yield(ScanPriority::Snapshot)
    }

    /// Like [`Self::is_near_backlog`], whatever the reads wait for.
    pub fn is_near_write_backlog(&self) -> bool {
        let is_buffer_filling = self.layers.active.get_size_bytes() as u64 > self.config.write_buffer_bytes / 4 * 3;
        (self.checkpointer.is_running() && is_buffer_filling) || self.engine_status.is_near_backlog
    }

    /// Returns whether a quarter of the unsynced records that cause a backlog is reached.
    pub fn is_log_busy(&self) -> bool {
        self.log_writer.get_unsynced_bytes() > self.config.max_unsynced_bytes / 4
    }

    pub(super) fn are_reads_queueing(&self) -> bool {
        self.prefetches.sampled_job_count > MAX_UNQUEUED_PREFETCH_COUNT
    }

    pub(super) fn should_yield(&self, priority: ScanPriority) -> bool {
        let is_busy = match priority {
            ScanPriority::Background => self.engine_status.is_disk_busy || self.are_reads_queueing(),
            ScanPriority::Snapshot => self.prefetches.sampled_job_count > MAX_PREFETCH_COUNT_BESIDE_SNAPSHOT,
            ScanPriority::Urgent => false,
        };
        is_busy && !self.checkpointer.get_backlog().tick_count.is_multiple_of(BUSY_DISK_TICK_PERIOD)
    }

    /// Returns the counters and current sizes. Disk figures are as of the last tick.
    pub fn get_statistics(&self) -> StorageStatistics {
        StorageStatistics {
            sync_count: self.log_writer.get_progress().sync_count,
            log_written_bytes: self.log_writer.get_progress().written_bytes,
            scrubbed_bytes: self.engine_status.scrubbed_bytes,
            log_sync_microseconds: self.pool.file_system.get_busy_microseconds(),
            background: self.engine_status.background,
            cache_bytes: self.cache.get_size_bytes() as u64,
            reserved_cache_bytes: self.memory_budget.get_reserved_bytes() + self.memory_budget.get_task_bytes(),
            task_bytes: self.memory_budget.get_task_bytes(),
            write_buffer_bytes: self.measure_write_buffers(),
            used_disk_bytes: self.pool.get_size_bytes()
                + self.engine_status.used_bytes
                + self.engine_status.spare_bytes
                + self.maintenance.get_spill_queue().get_disk_bytes(),
            free_disk_bytes: self.disk_usage.free_bytes,
            total_disk_bytes: self.disk_usage.total_bytes,
            has_kept_store: self.pool.file_system.has_kept_store(),
            ..self.counters
        }
    }

    /// Makes the item cache smaller by `size_bytes`, from the next tick on.
    pub fn set_reserved_cache_bytes(&mut self, size_bytes: u64) {
        self.memory_budget.set_reserved_bytes(size_bytes);
    }

    /// Like [`Self::set_reserved_cache_bytes`], for the Raft entries in memory.
    pub fn set_raft_log_bytes(&mut self, size_bytes: u64) {
        self.memory_budget.set_raft_log_bytes(size_bytes);
    }

    /// Like [`Self::set_reserved_cache_bytes`], for the tasks of a job, and at once.
    pub fn set_task_bytes(&mut self, size_bytes: u64) {
        self.memory_budget.set_task_bytes(size_bytes);
        self.resize_cache();
    }

    /// Returns by how much the item cache can shrink at most.
    pub fn get_reservable_cache_bytes(&self) -> u64 {
        self.memory_budget.get_reservable_bytes()
    }

    pub(super) fn refresh_status(&mut self) {
        let usage = self.pool.file_system.get_usage();
        let usage = usage.map_err(|error| StorageError::Io(format!("cannot read the free disk space: {error}")));
        self.disk_usage = self.layers.latch_error(usage);
        if self.is_below_disk_reserve() {
            self.pool.release_surplus_segments();
        }
        match self.engine.get_status() {
            Ok(status) => self.engine_status = status,
            Err(error) => _ = self.layers.failure.get_or_init(|| error),
        }
        self.resize_cache();
    }

    fn resize_cache(&mut self) {
        let engine_bytes = self.engine_status.memory_bytes + self.layers.copies.sum_bytes() as u64;
        self.cache
            .set_capacity(self.memory_budget.compute_cache_bytes(self.measure_write_buffers(), engine_bytes) as usize);
    }

    pub(super) fn sample_waits(&mut self) {
        self.prefetches.sample_queues();
        self.counters.prefetch_tick_count += self.prefetches.sampled_job_count as u64;
        self.counters.log_stall_tick_count += u64::from(self.is_log_behind());
        self.counters.checkpoint_stall_tick_count += u64::from(self.is_checkpoint_behind());
        self.counters.compaction_stall_tick_count += u64::from(self.engine_status.is_backlogged);
    }

    fn is_log_behind(&self) -> bool {
        self.log_writer.get_unsynced_bytes() > self.config.max_unsynced_bytes
    }

    fn is_checkpoint_behind(&self) -> bool {
        self.checkpointer.is_running()
            && (self.layers.active.get_size_bytes() as u64 > self.config.write_buffer_bytes.saturating_mul(5) / 4
                || self.checkpointer.get_backlog().log_bytes > self.config.checkpoint_log_bytes.saturating_mul(2))
    }

    fn measure_write_buffers(&self) -> u64 {
        (self.layers.active.get_size_bytes() + self.layers.frozen.get_size_bytes()) as u64
    }
}
