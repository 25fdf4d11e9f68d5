//! Opening a data directory, and quarantining the parts that are too damaged to open.
//!
//! Invariant: damaged data is never deleted here. The store is moved before the log, and a damaged log stays damaged without
//! it, so the next start finishes an interrupted move.

use crate::process::lower_thread_priority;
use anyhow::{Context, Result, anyhow};
use coppicedb_disk::{
    DiskBudget, LOG_DIRECTORY_NAME, QUARANTINE_PREFIX, REPLACED_MARKER_NAME, STORE_DIRECTORY_NAME, TableSettings,
    can_replace_store,
};
use coppicedb_node::summarize_truncated_records;
use coppicedb_storage::{OpenError, Opened, Storage, StorageConfig};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io, path::Path, thread};

/// Opens the storage. A damaged store is replaced with an empty one, which the node fills from its peers under its old
/// id. If the log is unusable too, both are replaced, and the node joins as a new one.
pub fn open_storage(
    data_directory: &Path,
    runtime_directory: &Path,
    memory_bytes: u64,
    settings: TableSettings,
    budget: &Arc<DiskBudget>,
) -> Result<Opened> {
    // The threads of the merges and the scrubber inherit the priority of the thread that opens the disk.
    let open_disk = || {
        let open = || {
            lower_thread_priority();
            coppicedb_disk::open_disk(data_directory, runtime_directory, memory_bytes, settings, Arc::clone(budget))
        };
        thread::scope(|scope| scope.spawn(open).join().expect("a panic ends the process"))
    };
    let directory = data_directory.display();
    let describe_move_error = || format!("cannot move the damaged data in {directory}");
    let disk = match open_disk() {
        Err(OpenError::Damaged(cause)) if can_replace_store(data_directory)? => {
            tracing::error!(cause, "the store is damaged; copying its contents from other replicas");
            quarantine_data(data_directory, copy_log).with_context(describe_move_error)?;
            open_disk()
        }
        result => result,
    };
    let recover_disk = |disk| {
        Storage::open_with_truncation(
            disk,
            StorageConfig {
                #[cfg(feature = "next-version")]
                latest_format_version: coppicedb_controller::next_version::NEXT_FORMAT_VERSION,
                ..StorageConfig::from_memory_budget(memory_bytes)
            },
            summarize_truncated_records,
        )
    };
    let result = match disk.and_then(recover_disk) {
        Err(OpenError::Damaged(cause)) => {
            tracing::error!(cause, "the data directory is damaged; starting as a new node");
            quarantine_data(data_directory, |source, destination| fs::rename(source, destination))
                .with_context(describe_move_error)?;
            open_disk().and_then(recover_disk)
        }
        result => result,
    };
    result.map_err(|error| explain_error(data_directory, error))
}

/// Adds what the operator can do about `error`.
pub fn explain_error(data_directory: &Path, error: OpenError) -> anyhow::Error {
    let directory = data_directory.display();
    match error {
        OpenError::NewerFormat { .. } => {
            anyhow!("a newer release wrote --data-dir {directory} ({error}); start it with that release or a later one")
        }
        _ => anyhow!(
            "{error}; check that --data-dir is writable and has free space, and that no other node is running on it"
        ),
    }
}

/// Moves the store into a new subdirectory, and passes the log to `transfer_log`. `data_directory` itself can be a
/// mount point, so it stays.
fn quarantine_data(data_directory: &Path, transfer_log: fn(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
    let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    let destination = data_directory.join(format!("{QUARANTINE_PREFIX}{unix_ms}"));
    let sync_directories =
        || [&destination, data_directory].iter().try_for_each(|path| fs::File::open(path)?.sync_all());
    fs::create_dir(&destination)?;
    fs::rename(data_directory.join(STORE_DIRECTORY_NAME), destination.join(STORE_DIRECTORY_NAME))?;
    sync_directories()?;
    transfer_log(&data_directory.join(LOG_DIRECTORY_NAME), &destination.join(LOG_DIRECTORY_NAME))?;
    sync_directories()?;
    tracing::error!(
        destination = %destination.display(),
        "moved the damaged data; delete it once `coppice status` shows full replication"
    );
    Ok(())
}

/// Also lets the node remove the quarantine if it needs the space. Only a salvage needs the copy,
/// so the node starts without it on a disk that has no room for it.
fn copy_log(source: &Path, destination: &Path) -> io::Result<()> {
    if let Err(error) = fs::write(destination.with_file_name(REPLACED_MARKER_NAME), "") {
        tracing::warn!("cannot mark destination={} as replaced: {error}", destination.display());
    }
    fs::create_dir(destination)?;
    let copy_file = |entry: fs::DirEntry| fs::copy(entry.path(), destination.join(entry.file_name())).map(drop);
    fs::read_dir(source)?.try_for_each(|entry| copy_file(entry?)).or_else(|error| {
        tracing::warn!("cannot copy the log to destination={}: {error}", destination.display());
        fs::remove_dir_all(destination)
    })
}
