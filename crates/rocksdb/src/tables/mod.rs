//! Reads, writes and deletes RocksDB's table files without delaying the log, which shares their disk.
//!
//! A table is written in small paced steps, stays in the page cache unless I/O is direct, and overwrites an obsolete table where there is
//! one. See `journal/110-table-file-io.md`.

mod adapter;
mod async_io;
mod pacing;
mod reader;
mod spares;
mod writer;

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io, thread};

pub(crate) use adapter::create_env;
use pacing::Pacing;
pub(crate) use reader::{MAX_READ_COUNT, limit_reads, run_lookups};
use spares::SpareFiles;

use crate::TableIo;
use crate::file_system::read_volume_usage;

/// The table file of the checkpoint that is being written.
pub(crate) const PARTIAL_FILE_NAME: &str = "checkpoint.partial";
const TRIM_INTERVAL: Duration = Duration::from_millis(100);
/// Spare files hold at most the log's writes of this long, so an idle node has none.
const SPARE_SECONDS: f64 = 120.0;
/// Spare files take at most this fraction of the free space above the reserve.
const FREE_SPACE_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug)]
enum FileKind {
    Checkpoint,
    Compaction,
}

impl FileKind {
    fn from_path(path: &Path) -> Option<Self> {
        if path.ends_with(PARTIAL_FILE_NAME) {
            Some(Self::Checkpoint)
        } else {
            (path.extension()? == "sst").then_some(Self::Compaction)
        }
    }
}

/// The state that the writers of one store directory share.
pub(crate) struct TableFiles {
    pub pacing: Pacing,
    pub table_io: TableIo,
    spares: SpareFiles,
    /// For each [`FileKind`].
    expected_bytes: [AtomicU64; 2],
}

impl TableFiles {
    /// Also starts a thread that trims the spare files for as long as the result lives.
    pub fn open(
        directory: &Path,
        compaction_file_bytes: u64,
        reserved_disk_bytes: u64,
        table_io: TableIo,
    ) -> io::Result<Arc<Self>> {
        let expected_bytes = [0, compaction_file_bytes].map(AtomicU64::new);
        let files =
            Arc::new(Self { pacing: Pacing::new(), table_io, spares: SpareFiles::open(directory)?, expected_bytes });
        let (weak_files, directory) = (Arc::downgrade(&files), fs::File::open(directory)?);
        let run_thread = move || trim_spares(&weak_files, &directory, reserved_disk_bytes);
        thread::Builder::new().name("trim".into()).spawn(run_thread)?;
        Ok(files)
    }

    /// Deletes the tables that RocksDB has found obsolete so far, and from now on each one at once.
    pub fn allow_deletions(&self) -> io::Result<()> {
        self.spares.allow_deletions()
    }

    /// Sets the size for which the next checkpoint's spare file is chosen.
    pub fn set_checkpoint_size(&self, size_bytes: u64) {
        self.expected_bytes[FileKind::Checkpoint as usize].store(size_bytes, Ordering::Relaxed);
    }
}

fn trim_spares(files: &Weak<TableFiles>, directory: &fs::File, reserved_disk_bytes: u64) {
    while let Some(files) = files.upgrade() {
        let result = read_volume_usage(directory).and_then(|usage| {
            let available_bytes = usage.free_bytes.saturating_sub(2 * reserved_disk_bytes) / FREE_SPACE_DIVISOR;
            let useful_bytes = (files.pacing.get_sustained_rate() * SPARE_SECONDS) as u64;
            files.spares.remove_surplus_file(useful_bytes.min(available_bytes), &files.pacing)
        });
        drop(files);
        if !result.inspect_err(|error| tracing::warn!("cannot remove a spare table file: {error}")).unwrap_or(false) {
            thread::sleep(TRIM_INTERVAL);
        }
    }
}
