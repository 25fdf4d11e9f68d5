//! The real disk under `coppicedb-storage`: the files and threads of `coppicedb-store`, log segments as files, and the
//! restart marker on tmpfs.

mod budget;
mod descriptors;
mod engine;
mod file_system;
mod marker;
mod metadata_copy;
mod overlay;
mod quarantine;
mod read_confirmation;
mod read_monitor;
mod spill_directory;
mod start_reserve;
mod stored_format;
#[cfg(test)]
mod system_call_faults;
mod tables;

use std::fs::{self, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

pub use budget::DiskBudget;
pub use coppicedb_converter::KEPT_DIRECTORY_NAME;
use coppicedb_storage::{Disk, OpenError, StorageConfig, StorageError};
pub use coppicedb_store::Compression;
use coppicedb_store::directory::MetadataCopy as _;
pub use engine::convert_stores;
pub use marker::get_default_runtime_directory;
pub use overlay::{SourceLock, create_overlay};
pub use quarantine::{QUARANTINE_PREFIX, REPLACED_MARKER_NAME};
pub use stored_format::{StoredFormat, read_stored_format};
pub use tables::AsyncPrefetcher;

use crate::file_system::{DirectoryLock, LogDirectory, read_volume_usage};
use crate::marker::MarkerDirectory;
use crate::metadata_copy::MetadataCopy;
use crate::spill_directory::LocalSpillDirectory;

/// The entry of a data directory that holds the log, and a copy of the checkpoint metadata.
pub const LOG_DIRECTORY_NAME: &str = "log";
/// The entry of a data directory that holds the store's files.
pub const STORE_DIRECTORY_NAME: &str = "store";

const SPILL_DIRECTORY_NAME: &str = "spill";
const LOCK_FILE_NAME: &str = "lock";

/// How table files are read and written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableIo {
    /// Through the page cache, which is outside the memory budget.
    Buffered,
    /// With `O_DIRECT`, so that they take no memory outside the budget.
    Direct,
}

/// The operator's choices for table files.
#[derive(Clone, Copy, Debug)]
pub struct TableSettings {
    /// See [`TableIo`].
    pub io: TableIo,
    /// See [`Compression`].
    pub compression: Compression,
}

impl From<TableIo> for TableSettings {
    fn from(io: TableIo) -> Self {
        Self { io, compression: Compression::default() }
    }
}

/// Opens or creates `data_directory`, and locks it until every part of the result has been dropped.
///
/// `runtime_directory` holds the restart marker. If it is not a private directory on tmpfs, a warning is logged and
/// every restart is treated like a reboot. `memory_budget_bytes` is the number also given to
/// [`StorageConfig::from_memory_budget`], and sizes the engine's caches. The result reports its share of the
/// volume among the stores of `budget`. The store of an earlier release is converted first.
pub fn open_disk(
    data_directory: &Path,
    runtime_directory: &Path,
    memory_budget_bytes: u64,
    settings: impl Into<TableSettings>,
    budget: Arc<DiskBudget>,
) -> Result<Disk, OpenError> {
    let settings: TableSettings = settings.into();
    let describe_error =
        |error| OpenError::Io(format!("cannot use data_directory={}: {error}", data_directory.display()));
    let data_directory = std::path::absolute(data_directory).map_err(describe_error)?;
    let log_directory = data_directory.join(LOG_DIRECTORY_NAME);
    let store_directory = data_directory.join(STORE_DIRECTORY_NAME);
    create_durable_directory(&log_directory).map_err(describe_error)?;
    create_durable_directory(&store_directory).map_err(describe_error)?;
    let lock = Arc::new(lock_directory(&data_directory).map_err(describe_error)?);
    // An earlier process can have been killed between the creation of the two directories and the sync of their
    // entries.
    fs::File::open(&data_directory).and_then(|directory| directory.sync_all()).map_err(describe_error)?;
    let usage = read_volume_usage(&lock.0, &budget).map_err(describe_error)?;
    let config = StorageConfig::from_memory_budget(memory_budget_bytes).limit_to_volume(usage.total_bytes);
    engine::convert_shards(&[(&data_directory, &lock)], memory_budget_bytes)?;
    let open_engine = || engine::open_engine(&data_directory, memory_budget_bytes, &config, settings, &budget, &lock);
    let engine = Arc::new(start_reserve::open_with_reserve(&data_directory, &budget, open_engine)?);
    Ok(Disk {
        file_system: Box::new(LogDirectory::open(log_directory, lock, budget).map_err(describe_error)?),
        engine,
        spill_directory: Arc::new(LocalSpillDirectory(data_directory.join(SPILL_DIRECTORY_NAME))),
        marker: Box::new(MarkerDirectory::open(runtime_directory)),
    })
}

/// Returns whether `data_directory` still opens without its store, with every key reported as damaged.
pub fn can_replace_store(data_directory: &Path) -> Result<bool, StorageError> {
    Ok(MetadataCopy::new(&data_directory.join(LOG_DIRECTORY_NAME)).read_metadata()?.is_some())
}

/// Creates the absolute `path` and its ancestors for the owner only, and syncs the entry of each new directory.
fn create_durable_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durable_directory(parent)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    fs::File::open(parent)?.sync_all()
}

fn lock_directory(data_directory: &Path) -> io::Result<DirectoryLock> {
    take_lock(fs::File::create(data_directory.join(LOCK_FILE_NAME))?)
}

fn take_lock(file: fs::File) -> io::Result<DirectoryLock> {
    match file.try_lock() {
        Ok(()) => Ok(DirectoryLock(file)),
        Err(TryLockError::WouldBlock) => Err(io::Error::other("another process is using it")),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
