//! Opening a data directory, and quarantining a damaged one.
//!
//! Invariant: damaged data is never deleted. The store is moved before the log, and a log without a store counts as
//! damage, so the next start finishes an interrupted move.

use crate::process::lower_thread_priority;
use anyhow::{Context, Result, anyhow};
use coppicedb_rocksdb::TableIo;
use coppicedb_storage::{OpenError, Opened, Storage, StorageConfig};
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io, path::Path, thread};

/// What `coppicedb_rocksdb::open_disk` stores data in. The directory itself may be a mount point, so it stays.
const DATA_ENTRY_NAMES: [&str; 2] = ["store", "log"];

/// Opens the storage. If it is damaged, quarantines it and opens an empty one, which joins as a new node.
pub fn open_storage(
    data_directory: &Path,
    runtime_directory: &Path,
    memory_bytes: u64,
    table_io: TableIo,
) -> Result<Opened> {
    // RocksDB's compaction threads inherit the priority of the thread that opens it.
    let open_disk = || {
        lower_thread_priority();
        coppicedb_rocksdb::open_disk(data_directory, runtime_directory, memory_bytes, table_io)
    };
    let open = || {
        let disk = thread::scope(|scope| scope.spawn(open_disk).join().expect("a panic ends the process"))?;
        Storage::open(disk, StorageConfig::from_memory_budget(memory_bytes))
    };
    let directory = data_directory.display();
    let result = match open() {
        Err(OpenError::Damaged(cause)) => {
            tracing::error!(cause, "the data directory is damaged");
            quarantine_data(data_directory).with_context(|| format!("cannot move the damaged data in {directory}"))?;
            open()
        }
        result => result,
    };
    result.map_err(|error| match error {
        OpenError::NewerFormat { .. } => {
            anyhow!("a newer release wrote --data-dir {directory} ({error}); start it with that release or a later one")
        }
        _ => anyhow!(
            "{error}; check that --data-dir is writable and has free space, and that no other node is running on it"
        ),
    })
}

fn quarantine_data(data_directory: &Path) -> io::Result<()> {
    let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    let destination = data_directory.join(format!("damaged-{unix_ms}"));
    fs::create_dir(&destination)?;
    for name in DATA_ENTRY_NAMES {
        fs::rename(data_directory.join(name), destination.join(name))?;
        fs::File::open(&destination)?.sync_all()?;
        fs::File::open(data_directory)?.sync_all()?;
    }
    tracing::error!(
        destination = %destination.display(),
        "moved the damaged data and started as a new node; delete it once `coppice status` shows full replication"
    );
    Ok(())
}
