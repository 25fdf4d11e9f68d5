//! Creation and recovery.
//!
//! Invariant: a new disk receives an empty checkpoint before its first log file, so log files without a checkpoint are
//! damage. Every open syncs one empty batch, so the marker covers all that recovery returned.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::format_version::{DirectoryFormat, OLDEST_FORMAT_VERSION, check_format_version, take_format_version};
use super::{Checkpointer, LogWriter, Maintenance, MemoryBudget};
use crate::cache::ItemCache;
use crate::checkpoint::CheckpointMetadata;
use crate::log::{PositionFile, SegmentPool, recover_log};
use crate::marker::RestartMarker;
use crate::store::Layers;
use crate::{
    CheckpointId, CheckpointWorker, Disk, LogJob, LogWorker, OpenError, Storage, StorageConfig, StorageError,
    StorageStatistics, WriteBuffer,
};

type Summarize = fn(&[Bytes]) -> Vec<Bytes>;

/// What a disk held when it was opened.
#[derive(Clone, Debug)]
pub struct Recovery {
    /// The state passed to the last checkpoint that completed, or `None` if none did. The store is as of that one.
    pub checkpoint_state: Option<Bytes>,
    /// The records appended after that checkpoint began, in order.
    pub records: Vec<Bytes>,
    /// Whether the disk provably holds everything that it ever reported durable. If not, which includes a new disk,
    /// the caller appends its rejoin records and then calls [`Storage::enable_marker`].
    pub is_current: bool,
}

/// An open storage, its two workers and its recovered contents.
pub struct Opened {
    /// The handle for the core thread.
    pub storage: Storage,
    /// Executes log jobs.
    pub log_worker: LogWorker,
    /// Executes checkpoint jobs.
    pub checkpoint_worker: CheckpointWorker,
    /// The contents to replay.
    pub recovery: Recovery,
}

impl Storage {
    /// Recovers `disk`, or initializes it if it is empty. A damaged log is an error.
    pub fn open(disk: Disk, config: StorageConfig) -> Result<Opened, OpenError> {
        Self::recover_disk(disk, config, None)
    }

    /// Like [`Self::open`], but truncates a damaged log, whose recovery is then not current. The records that are still
    /// readable after the damage are atomically replaced with the result of `summarize`.
    pub fn open_with_truncation(disk: Disk, config: StorageConfig, summarize: Summarize) -> Result<Opened, OpenError> {
        Self::recover_disk(disk, config, Some(summarize))
    }

    fn recover_disk(disk: Disk, config: StorageConfig, summarize: Option<Summarize>) -> Result<Opened, OpenError> {
        let Disk { file_system, engine, spill_directory, marker } = disk;
        let files = file_system.list_files().and_then(|files| file_system.sync_directory().map(|()| files));
        let files = BTreeMap::from_iter(files.map_err(|error| StorageError::from_io("cannot list the log", &error))?);
        let raise_stored_version = |checkpoint: &mut CheckpointMetadata, version| {
            check_format_version(version, config.latest_format_version)?;
            if version > checkpoint.format_version {
                checkpoint.format_version = version;
                engine.replace_metadata(&checkpoint.encode())?;
            }
            Ok::<_, OpenError>(())
        };
        let mut checkpoint = match engine.read_metadata()? {
            Some(metadata) => CheckpointMetadata::decode(metadata, config.latest_format_version)?,
            None if files.is_empty() => {
                let (format_version, disk_identity) = (OLDEST_FORMAT_VERSION, file_system.generate_nonce());
                let checkpoint = CheckpointMetadata { format_version, disk_identity, ..Default::default() };
                engine.write_checkpoint(&WriteBuffer::default(), &checkpoint.encode())?;
                checkpoint
            }
            None => {
                let message = format!("the log has file_count={}, but the engine has no checkpoint", files.len());
                return Err(OpenError::Damaged(message));
            }
        };
        // The releases before version 9 know no record of a version, so they must find it in the metadata.
        raise_stored_version(&mut checkpoint, OLDEST_FORMAT_VERSION)?;
        let disk_identity = checkpoint.disk_identity;
        let usage = file_system.get_usage().map_err(|error| StorageError::from_io("statvfs", &error))?;
        let config = config.clone().limit_to_volume(usage.total_bytes);
        let pool = Arc::new(SegmentPool::new(file_system, &config));
        let mut marker = RestartMarker { store: marker, disk_identity };
        let marked_frame = marker.read_marked_frame()?;
        let position_file = PositionFile::open(&*pool.file_system, disk_identity)?;
        let mut log = recover_log(&pool, files, &checkpoint, marked_frame, position_file.get_next_frame_number())?;
        let later_version = log.damage.as_mut().map_or(0, |damage| take_format_version(&mut damage.later_records));
        raise_stored_version(&mut checkpoint, take_format_version(&mut log.records).max(later_version))?;
        let is_truncated = log.damage.is_some();
        let summary = match (log.damage, summarize) {
            (None, _) => Vec::new(),
            (Some(damage), None) => return Err(OpenError::Damaged(damage.message)),
            (Some(damage), Some(summarize)) => summarize(&damage.later_records),
        };
        engine.confirm_recovery()?;
        let is_current = !is_truncated
            && marked_frame.is_some_and(|frame| log.batch_boundaries.iter().any(|end| frame.ends_at(end)));
        if marked_frame.is_some() && !is_current {
            tracing::warn!("the log lacks frames that this machine has synced, so it is damaged or an old copy");
        }

        let mut log_worker = LogWorker::new(Arc::clone(&pool), marker, position_file, log.segments, log.end);
        let mut next_batch = LogJob {
            data: Vec::new(),
            last_sequence: log.end.sequence,
            unreplicated_sequence: Default::default(),
            should_write_marker: is_current,
            checkpoint_id: checkpoint.id,
            first_needed_frame_number: checkpoint.position.frame_number,
        };
        for record in summary {
            next_batch.append_record(|output| output.extend_from_slice(&record));
            log.records.push(record);
        }
        let log_progress = log_worker.write_batch(&next_batch)?;
        // It must never be trusted later. Until that batch was synced, it could be the only proof of damage.
        if !is_current {
            log_worker.remove_marker()?;
        }
        let spill_files = spill_directory.list_spill_files();
        let spill_files = spill_files.inspect_err(|error| tracing::warn!("cannot list the spill files: {error}"));
        let checkpoint_worker =
            CheckpointWorker { engine: Arc::clone(&engine), pool: Arc::clone(&pool), spill_directory };
        let mut storage = Self {
            layers: Layers {
                active: WriteBuffer::with_key_filter(config.write_buffer_bytes),
                frozen: WriteBuffer::default(),
                engine: engine.clone(),
                copies: Default::default(),
                failure: Arc::default(),
                damaged_read_count: 0.into(),
                max_step_work: config.max_scan_step_work,
            },
            cache: ItemCache::new(config.cache_bytes as usize, disk_identity),
            prefetches: Default::default(),
            log_writer: LogWriter::new(next_batch, log_progress, !log.records.is_empty()),
            checkpointer: Checkpointer::new(&checkpoint, log.size_bytes),
            copies: Default::default(),
            maintenance: Maintenance::new(spill_files.unwrap_or_default()),
            memory_budget: MemoryBudget::new(&config),
            config,
            format: DirectoryFormat::new(checkpoint.format_version),
            engine,
            pool,
            disk_usage: Default::default(),
            engine_status: Default::default(),
            counters: StorageStatistics {
                damaged_range_count: log.corrected_frame_count + u64::from(is_truncated),
                ..Default::default()
            },
        };
        storage.refresh_status();
        let checkpoint_state = (checkpoint.id > CheckpointId(0)).then_some(checkpoint.state);
        let recovery = Recovery { checkpoint_state, records: log.records, is_current };
        Ok(Opened { storage, log_worker, checkpoint_worker, recovery })
    }
}

impl Opened {
    /// Executes jobs on the calling thread until there is none, for tests and tools that need no concurrency.
    pub fn run_jobs(&mut self) {
        loop {
            let event = if let Some(job) = self.storage.take_log_job() {
                self.log_worker.run(job)
            } else if let Some(job) = self.storage.take_checkpoint_job() {
                self.checkpoint_worker.run(job)
            } else {
                return;
            };
            self.storage.handle_event(event);
        }
    }
}
