//! `coppicedb-store` on a real disk: its directory, and the threads that run its merges and its scrubber.

mod conversion;
mod workers;

use std::path::Path;
use std::sync::Arc;

pub(crate) use conversion::convert_shards;
pub use conversion::convert_stores;
use coppicedb_storage::{OpenError, StorageConfig};
use coppicedb_store::{MemoryLimits, RepairStep, Scrubber, StoreConfig, StoreEngine, StoreSet};
use workers::Workers;

use crate::file_system::DirectoryLock;
use crate::metadata_copy::MetadataCopy;
use crate::overlay::is_overlay;
use crate::tables::{TableDirectory, TableFiles};
use crate::{DiskBudget, LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME, TableIo, TableSettings, create_durable_directory};

/// The entry of a store directory that holds the tables and the manifest.
pub(crate) const TABLES_DIRECTORY_NAME: &str = "tables";
const MIB: u64 = 1 << 20;
/// A start inspects about 256 MiB of missing tables, and leaves further ones to the scrubber.
const MAX_START_STEP_COUNT: usize = 1_024;

/// Opens or creates the store of the locked `data_directory`.
pub(crate) fn open_engine(
    data_directory: &Path,
    memory_budget_bytes: u64,
    config: &StorageConfig,
    TableSettings { io: table_io, compression }: TableSettings,
    budget: &Arc<DiskBudget>,
    lock: &Arc<DirectoryLock>,
) -> Result<StoreEngine, OpenError> {
    let store_directory = data_directory.join(STORE_DIRECTORY_NAME);
    let path = store_directory.join(TABLES_DIRECTORY_NAME);
    let describe_error = |error| OpenError::Io(format!("cannot open tables_directory={}: {error}", path.display()));
    let directory = open_table_directory(data_directory, config, table_io, budget, lock);
    let directory = Arc::new(directory.map_err(describe_error)?);
    let memory_limits = MemoryLimits {
        block_cache_bytes: compute_block_cache_bytes(config.write_buffer_bytes, table_io) as usize,
        table_bytes: memory_budget_bytes / 4,
        // The keys of a usual checkpoint fit.
        lost_key_bytes: config.write_buffer_bytes.clamp(8 * MIB, 32 * MIB),
    };
    let metadata_copy = Box::new(MetadataCopy::new(&data_directory.join(LOG_DIRECTORY_NAME)));
    let reserved_disk_bytes = directory.files.reserved_bytes;
    let store_config = StoreConfig { compression, reserved_disk_bytes, ..StoreConfig::default() };
    let stores = StoreSet::open(directory.clone(), metadata_copy, store_config, memory_limits)
        .map_err(|error| name_directory(error, &path))?;
    directory.finish_start();
    let mut scrubber = Scrubber::new(Arc::clone(&stores));
    let is_overlay = is_overlay(&store_directory);
    // A replica that knows of its missing tables does not become a leader whose reads then fail.
    let max_step_count = if is_overlay { usize::MAX } else { MAX_START_STEP_COUNT };
    (0..max_step_count).find(|_| scrubber.run_repair_step() == RepairStep::Idle);
    // No later process opens an overlay, and a salvage could otherwise read no key in the range of a missing table.
    if is_overlay {
        scrubber.discard_reported_blocks()?;
    }
    let workers = Workers::start(&stores, directory, scrubber, !is_overlay).map_err(describe_error)?;
    Ok(StoreEngine::new(stores, Box::new(workers)))
}

/// Returns the capacity of the block cache, which holds the blocks of a scan from its prefetch until it runs. With
/// buffered I/O, the page cache does that.
fn compute_block_cache_bytes(checkpoint_bytes: u64, table_io: TableIo) -> u64 {
    if table_io == TableIo::Direct { (checkpoint_bytes / 4).max(4 * MIB) } else { 0 }
}

fn open_table_directory(
    data_directory: &Path,
    config: &StorageConfig,
    table_io: TableIo,
    budget: &Arc<DiskBudget>,
    lock: &Arc<DirectoryLock>,
) -> std::io::Result<TableDirectory> {
    let store_directory = data_directory.join(STORE_DIRECTORY_NAME);
    let path = store_directory.join(TABLES_DIRECTORY_NAME);
    create_durable_directory(&path)?;
    // An earlier process can have been killed between the creation of the directory and the sync of its entry.
    std::fs::File::open(&store_directory)?.sync_all()?;
    if !is_overlay(&store_directory) {
        coppicedb_converter::write_release_guard(&store_directory)?;
    }
    let files = TableFiles::open(&path, config, table_io, Arc::clone(budget))?;
    TableDirectory::open(path, files, Arc::clone(lock))
}

fn name_directory(error: OpenError, path: &Path) -> OpenError {
    let describe_cause = |cause| format!("cannot open tables_directory={}: {cause}", path.display());
    match error {
        OpenError::Damaged(cause) => OpenError::Damaged(describe_cause(cause)),
        OpenError::Io(cause) => OpenError::Io(describe_cause(cause)),
        error => error,
    }
}
