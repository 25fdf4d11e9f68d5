//! Converts the RocksDB stores of a node's shards into native ones, before any of them is opened.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use coppicedb_converter::old::CheckpointCopies;
use coppicedb_converter::{
    Conversion, ConversionConfig, Retention, StoreState, begin_conversion, choose_retention, detect_state,
    inspect_store,
};
use coppicedb_storage::{OpenError, StorageConfig};
use coppicedb_store::directory::MetadataCopy as _;

use super::open_table_directory;
use crate::file_system::{DirectoryLock, read_volume_usage};
use crate::metadata_copy::MetadataCopy;
use crate::overlay::{is_overlay, mark_overlay};
use crate::start_reserve::is_no_space;
use crate::{DiskBudget, LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME, TableIo, lock_directory};

const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);
/// Other shards and nodes on the volume free their old stores once it is full, so a conversion waits for them.
const FULL_VOLUME_DELAYS: [Duration; 20] = [Duration::from_millis(500); 20];

/// One shard's data directory, and its lock.
pub(crate) type Shard<'a> = (&'a Path, &'a Arc<DirectoryLock>);

fn describe_error(data_directory: &Path) -> impl Fn(std::io::Error) -> OpenError {
    move |error| OpenError::Io(format!("cannot use data_directory={}: {error}", data_directory.display()))
}

/// Converts those of the shards `data_directories` that have a RocksDB store, if their volume has space for all.
///
/// It leaves a store that is too damaged, so that opening that shard reports the damage. `memory_budget_bytes` is that
/// of one shard.
pub fn convert_stores(data_directories: &[PathBuf], memory_budget_bytes: u64) -> Result<(), OpenError> {
    let mut locks = Vec::new();
    for directory in data_directories {
        if detect_state(directory).map_err(describe_error(directory))? != StoreState::Native {
            locks.push((directory, Arc::new(lock_directory(directory).map_err(describe_error(directory))?)));
        }
    }
    let shards: Vec<_> = locks.iter().map(|(directory, lock)| (directory.as_path(), lock)).collect();
    match convert_shards(&shards, memory_budget_bytes) {
        Err(OpenError::Damaged(_)) => Ok(()),
        result => result,
    }
}

/// Runs `run` for each of `shards` on a thread of its own.
fn map_shards<T: Send>(shards: &[Shard<'_>], run: impl Fn(Shard<'_>) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let threads: Vec<_> = shards.iter().map(|shard| scope.spawn(|| run(*shard))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect()
    })
}

/// Returns the damage of one shard only after all others are converted.
pub(crate) fn convert_shards(shards: &[Shard<'_>], memory_budget_bytes: u64) -> Result<(), OpenError> {
    let config = ConversionConfig::default();
    let results = map_shards(shards, |(directory, _)| {
        if detect_state(directory).map_err(describe_error(directory))? != StoreState::RocksDb {
            return Ok(None);
        }
        tracing::info!(data_directory = %directory.display(), "checking the store of an earlier release");
        inspect_store(directory, &read_copies(directory)?, &config).map(Some)
    });
    let mut damage = None;
    let mut inspections = Vec::new();
    for (shard, result) in shards.iter().zip(results) {
        match result {
            Err(error @ OpenError::Damaged(_)) => damage = Some(error),
            result => inspections.extend(result?.map(|inspection| (*shard, inspection))),
        }
    }
    if let Some(((directory, lock), _)) = inspections.first() {
        let usage = read_volume_usage(&lock.0, &DiskBudget::new(1)).map_err(describe_error(directory))?;
        let reserved_bytes = StorageConfig::from_memory_budget(memory_budget_bytes).reserved_disk_bytes;
        let reserved_bytes = usage.limit_reserve(reserved_bytes * shards.len() as u64);
        let retention = choose_retention(
            &Vec::from_iter(inspections.iter().map(|(_, inspection)| inspection)),
            usage,
            reserved_bytes,
        )?;
        for ((directory, _), inspection) in inspections {
            let store_directory = directory.join(STORE_DIRECTORY_NAME);
            let was_overlay = is_overlay(&store_directory);
            // The source of an overlay is the kept store, and only links are released.
            let retention = if was_overlay { Retention::Release } else { retention };
            tracing::warn!(
                data_directory = %directory.display(),
                size_bytes = inspection.new_bytes,
                keeps_old_store = retention == Retention::Keep,
                "converting the store of an earlier release, which cannot start on this directory afterwards"
            );
            begin_conversion(directory, inspection, retention)?;
            // Otherwise the log would write through its links.
            if was_overlay {
                mark_overlay(&store_directory).map_err(describe_error(directory))?;
            }
        }
    }
    let results = map_shards(shards, |shard| run_conversion(shard, &config));
    let errors = results.into_iter().filter_map(Result::err).chain(damage);
    errors.min_by_key(|error| matches!(error, OpenError::Damaged(_))).map_or(Ok(()), Err)
}

fn read_copies(data_directory: &Path) -> Result<CheckpointCopies, OpenError> {
    let copy = MetadataCopy::new(&data_directory.join(LOG_DIRECTORY_NAME));
    let is_update_pending = copy.is_update_pending()?;
    Ok(CheckpointCopies { current: copy.read_metadata()?, is_update_pending, pending: copy.read_pending_metadata()? })
}

fn run_conversion(shard: Shard<'_>, config: &ConversionConfig) -> Result<(), OpenError> {
    let mut delays = FULL_VOLUME_DELAYS.into_iter();
    loop {
        let mut added_bytes = 0;
        let result = continue_conversion(shard, config, &mut added_bytes);
        if added_bytes > 0 {
            delays = FULL_VOLUME_DELAYS.into_iter();
        }
        let is_full = matches!(&result, Err(OpenError::Io(cause)) if is_no_space(cause));
        let Some(delay) = delays.next().filter(|_| is_full) else { return result };
        thread::sleep(delay);
    }
}

/// Sets `added_bytes` to the size of the tables that it has committed.
fn continue_conversion(
    (data_directory, lock): Shard<'_>,
    config: &ConversionConfig,
    added_bytes: &mut u64,
) -> Result<(), OpenError> {
    if detect_state(data_directory).map_err(describe_error(data_directory))? != StoreState::Converting {
        return Ok(());
    }
    // No client uses the disk yet, so the conversion has a budget of its own.
    let storage_config = StorageConfig { reserved_disk_bytes: 0, ..StorageConfig::from_memory_budget(0) };
    let directory = open_table_directory(data_directory, &storage_config, TableIo::Buffered, &Arc::default(), lock);
    let directory = Arc::new(directory.map_err(describe_error(data_directory))?);
    let mut conversion = Conversion::open(data_directory, directory, config.clone())?;
    let mut logged_at = Instant::now();
    let initial_bytes = conversion.sum_converted_bytes();
    while !conversion.run_step()? {
        let converted_bytes = conversion.sum_converted_bytes();
        *added_bytes = converted_bytes - initial_bytes;
        if logged_at.elapsed() >= PROGRESS_LOG_INTERVAL {
            logged_at = Instant::now();
            tracing::info!(data_directory = %data_directory.display(), converted_bytes, "converting the store");
        }
    }
    tracing::info!(data_directory = %data_directory.display(), "converted the store");
    Ok(())
}
