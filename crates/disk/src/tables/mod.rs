//! Reads, writes and deletes table files without delaying the log, which shares their disk.
//!
//! A table is written in small paced steps, stays in the page cache unless I/O is direct, and overwrites an obsolete
//! table where there is one. See `journal/decisions/110-table-file-io.md`.

mod async_io;
mod async_prefetcher;
mod directory;
mod pacing;
mod reader;
mod spares;
mod writer;

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io, thread};

pub use async_prefetcher::AsyncPrefetcher;
use coppicedb_storage::{DiskUsage, StorageConfig};
pub(crate) use directory::{TableDirectory, find_work_kind};
use pacing::Pacing;
pub(crate) use reader::TableReader;
use spares::SpareFiles;

use crate::file_system::read_volume_usage;
use crate::start_reserve::compute_start_reserve_bytes;
use crate::{DiskBudget, TableIo};

const TRIM_INTERVAL: Duration = Duration::from_millis(100);
/// Spare files hold at most the log's writes of this long, so an idle node has none.
const SPARE_SECONDS: f64 = 120.0;
/// They also hold at most the inputs of a few merges of slices, or those of one merge of checkpoint tables if that is more.
const SLICE_MERGE_SPARE_BYTES: u64 = 1 << 30;
const SPARE_CHECKPOINT_COUNT: u64 = 8;
/// Spare files take at most this fraction of the free space above the reserve.
const FREE_SPACE_DIVISOR: u64 = 4;

/// Why a background thread reads and writes table files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WorkKind {
    Checkpoint,
    /// A merge of checkpoint tables.
    CheckpointMerge,
    SliceMerge,
    /// A merge whose only purpose is to free disk space.
    Reclaim,
    /// The files of a snapshot. The replica that receives it sets its rate.
    Copy,
}

impl WorkKind {
    const COUNT: usize = 5;
}

/// The state that the writers of one store directory share.
pub(crate) struct TableFiles {
    pub pacing: Pacing,
    pub table_io: TableIo,
    /// The free space below which the disk counts as full.
    pub reserved_bytes: u64,
    spares: SpareFiles,
    /// Whether the free space sufficed for half of [`SLICE_MERGE_SPARE_BYTES`] at the last check.
    has_ample_space: AtomicBool,
    directory: fs::File,
}

impl TableFiles {
    fn new(directory: &Path, reserved_disk_bytes: u64, table_io: TableIo, budget: Arc<DiskBudget>) -> io::Result<Self> {
        let total_bytes = read_volume_usage(&fs::File::open(directory)?, &budget)?.total_bytes;
        Ok(Self {
            reserved_bytes: DiskUsage { free_bytes: 0, total_bytes }.limit_reserve(reserved_disk_bytes),
            pacing: Pacing::new(budget),
            table_io,
            spares: SpareFiles::open(directory)?,
            has_ample_space: AtomicBool::new(false),
            directory: fs::File::open(directory)?,
        })
    }

    /// Also starts a thread that trims the spare files for as long as the result lives.
    pub fn open(
        directory: &Path,
        config: &StorageConfig,
        table_io: TableIo,
        budget: Arc<DiskBudget>,
    ) -> io::Result<Arc<Self>> {
        let (max_bytes, reserved_disk_bytes) = (compute_max_spare_bytes(config), config.reserved_disk_bytes);
        let files = Arc::new(Self::new(directory, reserved_disk_bytes, table_io, budget)?);
        let weak_files = Arc::downgrade(&files);
        let run_thread = move || run_trim_loop(&weak_files, max_bytes, reserved_disk_bytes);
        thread::Builder::new().name("trim".into()).spawn(run_thread)?;
        Ok(files)
    }

    /// Runs `work`, which the pacing counts as a running job of `kind`.
    pub fn run_work<T>(&self, kind: WorkKind, work: impl FnOnce() -> T) -> T {
        self.pacing.set_job_running(kind, true);
        let result = work();
        self.pacing.set_job_running(kind, false);
        result
    }

    /// Returns whether a new file may be longer than its contents. That saves a truncation beside the clients' reads and
    /// writes. With buffered I/O, the unused end of a reused file would also keep its pages in the cache.
    fn allows_slack(&self) -> bool {
        self.table_io == TableIo::Direct && !self.pacing.is_idle() && self.has_ample_space.load(Ordering::Relaxed)
    }

    pub fn sum_spare_bytes(&self) -> u64 {
        self.spares.sum_bytes()
    }

    /// Returns the space for new files: this store's share of the volume's, and that of its spare files. It
    /// excludes what a start on a full disk has freed for the log.
    pub fn read_free_bytes(&self) -> io::Result<u64> {
        let usage = read_volume_usage(&self.directory, self.pacing.get_budget())?;
        Ok((usage.free_bytes + self.spares.sum_bytes()).saturating_sub(compute_start_reserve_bytes(usage.total_bytes)))
    }

    /// Returns whether a surplus can remain.
    fn trim_spares(&self, max_bytes: u64, reserved_disk_bytes: u64) -> io::Result<bool> {
        let usage = read_volume_usage(&self.directory, self.pacing.get_budget())?;
        // Paced removal cannot keep up with the inputs of a large compaction, or with a dropped replica.
        let total_bytes = usage.free_bytes + self.spares.sum_bytes();
        self.spares.release_space(total_bytes.saturating_sub(2 * reserved_disk_bytes) / FREE_SPACE_DIVISOR)?;
        let available_bytes = usage.free_bytes.saturating_sub(2 * reserved_disk_bytes) / FREE_SPACE_DIVISOR;
        self.has_ample_space.store(available_bytes >= max_bytes.min(SLICE_MERGE_SPARE_BYTES / 2), Ordering::Relaxed);
        let useful_bytes = (self.pacing.get_sustained_rate() * SPARE_SECONDS) as u64;
        self.spares.remove_surplus_file(useful_bytes.min(available_bytes).min(max_bytes), &self.pacing)
    }
}

fn compute_max_spare_bytes(config: &StorageConfig) -> u64 {
    SLICE_MERGE_SPARE_BYTES.max(config.write_buffer_bytes.saturating_mul(SPARE_CHECKPOINT_COUNT))
}

fn run_trim_loop(files: &Weak<TableFiles>, max_bytes: u64, reserved_disk_bytes: u64) {
    while let Some(files) = files.upgrade() {
        let result = files.trim_spares(max_bytes, reserved_disk_bytes);
        drop(files);
        if !result.inspect_err(|error| tracing::warn!("cannot remove a spare table file: {error}")).unwrap_or(false) {
            thread::sleep(TRIM_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use coppicedb_storage::WriteLoad;

    use super::*;

    #[test]
    fn test_spares_of_a_large_write_buffer_hold_the_inputs_of_a_merge_of_checkpoint_tables() {
        for (budget_bytes, expected_bytes) in [(128 << 20, 1 << 30), (4 << 30, 2 << 30)] {
            assert_eq!(compute_max_spare_bytes(&StorageConfig::from_memory_budget(budget_bytes)), expected_bytes);
        }
    }

    #[test]
    fn test_slack_needs_direct_io_client_writes_and_ample_space() {
        let cases = [
            (TableIo::Direct, 1 << 30, 0, true),
            (TableIo::Buffered, 1 << 30, 0, false),
            (TableIo::Direct, 0, 0, false),
            (TableIo::Direct, 1 << 30, u64::MAX / 2, false),
        ];
        for case @ (table_io, log_bytes, reserved_disk_bytes, expected) in cases {
            let directory = tempfile::tempdir().unwrap();
            let files = TableFiles::new(directory.path(), 0, table_io, Arc::default()).unwrap();
            let load = WriteLoad { log_bytes, ..WriteLoad::default() };
            files.pacing.update_rates(Instant::now() + Duration::from_secs(1), load, 0.0, 0.0);
            files.trim_spares(1 << 20, reserved_disk_bytes).unwrap();
            assert_eq!(files.allows_slack(), expected, "case={case:?}");
        }
    }

    #[test]
    fn test_spares_leave_a_full_volume_in_one_round_under_load() {
        let directory = tempfile::tempdir().unwrap();
        let files = TableFiles::new(directory.path(), 0, TableIo::Buffered, Arc::default()).unwrap();
        let load = WriteLoad { log_bytes: 1 << 30, ..WriteLoad::default() };
        files.pacing.update_rates(Instant::now() + Duration::from_secs(1), load, 0.0, 0.0);
        for _ in 0..3 {
            let path = directory.path().join("1.table");
            fs::File::create(&path).unwrap().set_len(8 << 20).unwrap();
            files.spares.retire_file(&path).unwrap();
        }
        for (reserved_disk_bytes, expected_bytes) in [(0, 24 << 20), (u64::MAX / 2, 0)] {
            files.trim_spares(u64::MAX, reserved_disk_bytes).unwrap();
            assert_eq!(files.spares.sum_bytes(), expected_bytes, "reserved_disk_bytes={reserved_disk_bytes}");
        }
    }
}
