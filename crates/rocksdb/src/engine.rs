//! RocksDB as the [`Engine`]. A key is the big-endian space id followed by the space's key.
//!
//! Invariant: a checkpoint is the ingestion of one table file that holds its changes and its metadata. RocksDB syncs
//! the file and its directory, and then adds it in one synced manifest record, so power loss keeps all of it or none.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use std::{fs, io, thread};

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::{
    BackgroundStatistics, DamageId, DamagedRange, Engine, EngineReader, EngineStatus, OpenError, ReadAhead, ScanStep,
    SpaceId, StorageConfig, StorageError, Visitor, WriteBuffer, WriteLoad, is_earlier_checkpoint,
};
use rocksdb::{
    DB, DBPinnableSlice, DEFAULT_COLUMN_FAMILY_NAME, IngestExternalFileOptions, Options, ReadOptions, SstFileWriter,
    properties,
};
use smallvec::SmallVec;

use crate::compaction::{Compactor, ShrinkageSample};
use crate::cursor::Snapshot;
use crate::damage::{
    DamageReports, ManifestSource, MetadataQueue, Scrubber, is_damage, listen_for_corruption, read_metadata_checksum,
    remove_obsolete_manifest_copies,
};
use crate::descriptors::is_near_descriptor_limit;
use crate::file_system::{DirectoryLock, ignore_not_found};
use crate::lookup::{Lookup, hash_key};
use crate::metadata_copy::MetadataCopy;
use crate::options::{compute_block_cache_bytes, compute_file_bytes, create_options};
use crate::read_confirmation::UNREADABLE_DATA_DELAYS;
use crate::read_monitor::ReadMonitor;
use crate::scan::Scanner;
use crate::status::is_no_space;
use crate::tables::sentinel::list_metadata_entries;
use crate::tables::{MAX_READ_COUNT, PARTIAL_FILE_NAME, TableFiles, create_env};
use crate::{DiskBudget, TableIo};

/// The prefix of the reserved space, which sorts after every other key.
pub(crate) const METADATA_KEY: [u8; 8] = u64::MAX.to_be_bytes();

pub(crate) type EncodedKey = SmallVec<[u8; 128]>;

pub(crate) fn encode_key(space: SpaceId, key: &[u8]) -> EncodedKey {
    let mut encoded = SmallVec::from_slice(&space.0.to_be_bytes());
    encoded.extend_from_slice(key);
    encoded
}

/// Returns the lowest space and key that encode to at least `bound`.
pub(crate) fn decode_bound(bound: &[u8]) -> (SpaceId, Key) {
    let (prefix, key) = bound.split_at(bound.len().min(size_of::<SpaceId>()));
    let mut space = [0; size_of::<SpaceId>()];
    space[..prefix.len()].copy_from_slice(prefix);
    (SpaceId(u64::from_be_bytes(space)), Key::copy_from_slice(key))
}

/// Returns the start and end of every dropped range of spaces and every deleted range of keys.
fn encode_deleted_ranges(changes: &WriteBuffer) -> impl Iterator<Item = (EncodedKey, EncodedKey)> {
    let dropped_spaces = changes.get_dropped_spaces().iter();
    let deleted_ranges = changes.iterate_spaces().flat_map(|(space, buffer)| {
        buffer.iterate_deleted_ranges().map(move |(start, end)| (encode_key(space, start), encode_key(space, end)))
    });
    dropped_spaces.map(|spaces| (encode_key(spaces.start, &[]), encode_key(spaces.end, &[]))).chain(deleted_ranges)
}

pub(crate) struct RocksEngine {
    compactor: Compactor,
    scrubber: Option<Scrubber>,
    damage_reports: Arc<DamageReports>,
    metadata_copy: MetadataCopy,
    metadata_queue: Arc<MetadataQueue>,
    database: Arc<DB>,
    options: Options,
    get_options: ReadOptions,
    directory: PathBuf,
    config: StorageConfig,
    read_monitor: ReadMonitor,
    /// As of the last checkpoint, since measuring it visits every file.
    memory_bytes: AtomicU64,
    table_files: Arc<TableFiles>,
    /// The data directory's lock file. Dropped after `database`.
    lock: Arc<DirectoryLock>,
}

impl RocksEngine {
    pub fn open(
        directory: PathBuf,
        metadata_copy: MetadataCopy,
        manifest_source: ManifestSource,
        config: StorageConfig,
        table_io: TableIo,
        budget: Arc<DiskBudget>,
        lock: Arc<DirectoryLock>,
    ) -> Result<Self, OpenError> {
        let describe_error =
            |error| OpenError::Io(format!("cannot open store_directory={}: {error}", directory.display()));
        let entries = fs::read_dir(&directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let is_table = |entry: &fs::DirEntry| entry.path().extension().is_some_and(|extension| extension == "sst");
        let had_tables = entries.map_err(describe_error)?.iter().any(is_table);
        let mut options = create_options(config.write_buffer_bytes, table_io);
        let file_bytes = compute_file_bytes(config.write_buffer_bytes);
        let table_files = TableFiles::open(&directory, file_bytes, config.reserved_disk_bytes, table_io, budget)
            .map_err(describe_error)?;
        options.set_env(&create_env(Arc::clone(&table_files), manifest_source));
        let damage_reports = Arc::new(DamageReports::new(directory.clone()));
        listen_for_corruption(&mut options, Arc::clone(&damage_reports));
        let database = DB::open_cf_with_opts(&options, &directory, [(DEFAULT_COLUMN_FAMILY_NAME, options.clone())])
            .map_err(|error| {
                let message = format!("cannot open store_directory={}: {error}", directory.display());
                let is_file_missing = error.as_ref().contains("No such file or directory");
                if is_damage(error.as_ref()) || is_file_missing {
                    OpenError::Damaged(message)
                } else {
                    OpenError::Io(message)
                }
            })?;
        let database = Arc::new(database);
        let metadata_queue = Arc::new(MetadataQueue::new(directory.clone(), Arc::clone(&table_files)));
        let compactor = Compactor::open(
            Arc::clone(&database),
            Arc::clone(&table_files),
            Arc::clone(&damage_reports),
            Arc::clone(&metadata_queue),
            config.write_buffer_bytes,
        )
        .map_err(|error| OpenError::Io(format!("cannot start compaction: {error}")))?;
        let mut get_options = ReadOptions::default();
        // The item cache keeps the value.
        get_options.fill_cache(false);
        let engine = Self {
            compactor,
            scrubber: None,
            damage_reports,
            metadata_copy,
            metadata_queue,
            database,
            options,
            get_options,
            directory,
            config,
            read_monitor: ReadMonitor::new(table_io),
            memory_bytes: AtomicU64::new(0),
            table_files,
            lock,
        };
        engine.measure_memory();
        engine.verify_metadata(had_tables)?;
        Ok(engine)
    }

    /// Is called once no further attempt to open the store follows. The tables `recreated_names` are inspected first.
    pub fn start_scrubber(&mut self, recreated_names: &[String]) -> io::Result<()> {
        self.scrubber = Some(Scrubber::start(
            Arc::clone(&self.database),
            Arc::clone(&self.damage_reports),
            Arc::clone(&self.table_files),
            Arc::clone(&self.metadata_queue),
            self.config.write_buffer_bytes,
            recreated_names,
        )?);
        Ok(())
    }

    /// Fails unless the store holds the checkpoint of the metadata copy, or a later one. A store that had no table file
    /// before it was opened replaces a damaged one, and reports all keys as damaged.
    fn verify_metadata(&self, had_tables: bool) -> Result<(), StorageError> {
        let Some(copy) = self.metadata_copy.read_metadata()? else { return Ok(()) };
        if !had_tables {
            self.damage_reports.report_range(DamagedRange::ALL);
            return Ok(());
        }
        let is_update_pending = self.metadata_copy.is_update_pending()?;
        let is_valid = match self.read_value(&METADATA_KEY) {
            Ok(Some(metadata)) => metadata == copy || (is_update_pending && !is_earlier_checkpoint(&metadata, &copy)),
            // The block of the metadata is damaged, or was discarded.
            result @ (Ok(None) | Err(StorageError::Damaged(_))) => {
                self.get_status()?.used_bytes > 0 && self.find_copied_metadata(result.is_ok())?.is_some()
            }
            Err(error) => return Err(error),
        };
        let message = format!("store_directory={} lacks the last checkpoint", self.directory.display());
        if is_valid { Ok(()) } else { Err(StorageError::Damaged(message)) }
    }

    /// Returns the copy that is known to equal the store's metadata, whose own block is damaged or `is_discarded`.
    /// With any other, the log would be replayed over the store of another checkpoint.
    fn find_copied_metadata(&self, is_discarded: bool) -> Result<Option<Bytes>, StorageError> {
        let copy = self.metadata_copy.read_metadata()?;
        Ok(match read_metadata_checksum(&self.database)? {
            // No block is discarded between an ingestion and the update of the copy.
            Some(0) => copy,
            Some(checksum) => {
                let mut copies = copy.into_iter().chain(self.metadata_copy.read_pending_metadata()?);
                copies.find(|metadata| hash_key(metadata) == checksum)
            }
            None if is_discarded || !self.metadata_copy.is_update_pending()? => copy,
            None => None,
        })
    }

    fn measure_memory(&self) {
        if let Ok(Some(size_bytes)) = self.database.property_int_value(properties::ESTIMATE_TABLE_READERS_MEM) {
            let cache_bytes = compute_block_cache_bytes(self.config.write_buffer_bytes, self.table_files.table_io);
            let table_set_bytes = self.compactor.get_table_set().map_or(0, |tables| tables.sum_memory_bytes());
            self.memory_bytes.store(size_bytes + cache_bytes + table_set_bytes, Ordering::Relaxed);
        }
    }

    /// RocksDB's C interface reports a status only as text.
    fn classify_error(&self, status: impl AsRef<str>) -> StorageError {
        let message = format!("store_directory={}: {}", self.directory.display(), status.as_ref());
        // A checkpoint that fails to read back is no part of the store.
        if is_damage(status.as_ref()) && !status.as_ref().contains(PARTIAL_FILE_NAME) {
            self.damage_reports.report_error(status.as_ref());
            StorageError::Damaged(message)
        } else if is_no_space(&message) {
            StorageError::NoSpace(message)
        } else {
            StorageError::Io(message)
        }
    }

    fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.copy_value(self.read_monitor.time_read(|| self.database.get_pinned_opt(key, &self.get_options)))
    }

    fn look_up_keys(&self, keys: &[EncodedKey]) -> Vec<Lookup> {
        match self.compactor.get_table_set() {
            Some(tables) => self.read_monitor.time_batch(keys.len(), || tables.look_up_keys(keys)),
            None => vec![Lookup::Undecided; keys.len()],
        }
    }

    /// Reads at most [`MAX_READ_COUNT`] keys.
    fn read_values(&self, keys: &[EncodedKey]) -> impl Iterator<Item = Result<Option<Bytes>, StorageError>> {
        let outcomes = self.look_up_keys(keys);
        let undecided_keys: Vec<_> = keys
            .iter()
            .zip(&outcomes)
            .filter(|(_, outcome)| **outcome == Lookup::Undecided)
            .map(|(key, _)| key)
            .collect();
        let look_up = || {
            let family = self.database.cf_handle(DEFAULT_COLUMN_FAMILY_NAME).expect("the database was opened with it");
            self.database.batched_multi_get_cf_opt(&family, &undecided_keys, false, &self.get_options)
        };
        let results = (!undecided_keys.is_empty()).then(|| self.read_monitor.run_lookup(undecided_keys.len(), look_up));
        let mut results = results.into_iter().flatten();
        outcomes.into_iter().map(move |outcome| match outcome {
            Lookup::Decided(value) => Ok(value),
            Lookup::Undecided => self.copy_value(results.next().expect("each undecided key has a result")),
        })
    }

    fn copy_value(
        &self,
        result: Result<Option<DBPinnableSlice<'_>>, rocksdb::Error>,
    ) -> Result<Option<Bytes>, StorageError> {
        Ok(result.map_err(|error| self.classify_error(error))?.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn create_scanner<'a>(&'a self, snapshot: Option<&'a Snapshot>) -> Scanner<'a> {
        Scanner { database: &self.database, snapshot, read_monitor: &self.read_monitor }
    }

    fn write_table(&self, path: &Path, changes: &WriteBuffer, metadata: &[u8]) -> Result<(), rocksdb::Error> {
        let mut writer = SstFileWriter::create(&self.options);
        writer.open(path)?;
        // A range deletion does not affect the keys of its own file.
        encode_deleted_ranges(changes).try_for_each(|(start, end)| writer.delete_range(start, end))?;
        for (space, buffer) in changes.iterate_spaces() {
            for (key, value) in buffer.iterate_entries() {
                match value {
                    Some(value) => writer.put(encode_key(space, key), value)?,
                    None => writer.delete(encode_key(space, key))?,
                }
            }
        }
        list_metadata_entries(metadata).try_for_each(|(key, value)| writer.put(key, value))?;
        writer.finish()
    }

    fn ingest_table(&self, path: &Path) -> Result<(), rocksdb::Error> {
        self.compactor.prepare_checkpoint()?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        // Until the copy is updated, only the table files tell which checkpoint the store holds.
        let was_suspended = self.damage_reports.suspend_discards(true);
        let result = self.table_files.run_ingestion(|| self.database.ingest_external_file_opts(&options, vec![path]));
        result.inspect_err(|_| _ = self.damage_reports.suspend_discards(was_suspended))
    }

    fn record_checkpoint(&self, changes: &WriteBuffer, samples: Vec<ShrinkageSample>) -> Result<(), StorageError> {
        let measure_range = |(start, end): (EncodedKey, EncodedKey)| {
            (start.to_vec()..end.to_vec(), estimate_range_bytes(&self.database, &start, &end))
        };
        let deleted_ranges = encode_deleted_ranges(changes).map(measure_range).collect();
        self.compactor.record_checkpoint(deleted_ranges, samples).map_err(|status| self.classify_error(status))
    }
}

fn estimate_range_bytes(database: &DB, start: &[u8], end: &[u8]) -> u64 {
    database.get_approximate_sizes(&[rocksdb::Range::new(start, end)]).iter().sum()
}

impl EngineReader for RocksEngine {
    fn scan_step(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, StorageError> {
        let result = self.create_scanner(None).scan_step((space, range), direction, max_work, visit);
        result.map_err(|status| self.classify_error(status))
    }

    fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, StorageError> {
        self.create_scanner(None).find_space(start).map_err(|status| self.classify_error(status))
    }
}

impl Engine for RocksEngine {
    fn read_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        let mut delays = UNREADABLE_DATA_DELAYS.into_iter();
        loop {
            let result = self.read_value(&METADATA_KEY);
            if !matches!(result, Ok(None) | Err(StorageError::Damaged(_))) {
                return result;
            }
            if let Some(metadata) = self.find_copied_metadata(result.is_ok())? {
                return Ok(Some(metadata));
            }
            match (self.metadata_copy.read_metadata()?, result) {
                (_, Err(_)) if let Some(delay) = delays.next() => thread::sleep(delay),
                (None, result) => return result,
                (Some(_), _) => {
                    let directory = self.directory.display();
                    return Err(StorageError::Io(format!("cannot read the metadata of store_directory={directory}")));
                }
            }
        }
    }

    fn get(&self, space: SpaceId, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        let keys = [encode_key(space, key)];
        match self.look_up_keys(&keys).pop() {
            Some(Lookup::Decided(value)) => Ok(value),
            _ => self.read_value(&keys[0]),
        }
    }

    fn get_values(&self, keys: &[(SpaceId, &[u8])]) -> Vec<Result<Option<Bytes>, StorageError>> {
        let keys: Vec<EncodedKey> = keys.iter().map(|(space, key)| encode_key(*space, key)).collect();
        keys.chunks(MAX_READ_COUNT).flat_map(|keys| self.read_values(keys)).collect()
    }

    fn read_range(
        &self,
        space: SpaceId,
        range: &KeyRange,
        size: ReadAhead,
        visit: &mut Visitor<'_>,
    ) -> Option<ScanStep> {
        let tables = self.compactor.get_table_set()?;
        let [start, end] = [&range.start, &range.end].map(|key| encode_key(space, key));
        let read = self.read_monitor.time_batch(1, || {
            let read = tables.read_range(&start..&end, size.max_bytes as u64, size.may_pause, visit);
            let wait_count = read.as_ref().map_or(0, |read| read.wait_count);
            (read, wait_count)
        })?;
        Some(ScanStep { pause_key: read.pause_key, ..ScanStep::default() })
    }

    fn write_checkpoint(&self, changes: &WriteBuffer, metadata: &[u8]) -> Result<(), StorageError> {
        let path = self.directory.join(PARTIAL_FILE_NAME);
        self.table_files.set_checkpoint_size(changes.count_live_bytes());
        let samples = self.compactor.sample_shrinkage(changes);
        self.metadata_copy.begin_update(metadata)?;
        let result = self.write_table(&path, changes, metadata).and_then(|()| self.ingest_table(&path));
        ignore_not_found(fs::remove_file(&path))
            .map_err(|error| StorageError::from_io(&format!("cannot remove path={}", path.display()), &error))?;
        result.map_err(|error| self.classify_error(error))?;
        self.metadata_copy.commit_update()?;
        self.damage_reports.suspend_discards(false);
        self.measure_memory();
        self.record_checkpoint(changes, samples)?;
        while self.metadata_queue.write_next_file(true) {}
        Ok(())
    }

    fn replace_metadata(&self, metadata: &[u8]) -> Result<(), StorageError> {
        // Only its lack of tables shows that a store has replaced a lost one.
        if self.get_status()?.used_bytes == 0 {
            return self.metadata_copy.restore_copy(metadata);
        }
        self.write_checkpoint(&WriteBuffer::default(), metadata)
    }

    fn report_load(&self, load: WriteLoad) {
        let status = self.compactor.get_status();
        self.table_files.pacing.update_rates(Instant::now(), load, status.checkpoint_backlog, status.slice_backlog);
    }

    fn estimate_size_bytes(&self, start: (SpaceId, &[u8]), end: (SpaceId, &[u8])) -> u64 {
        estimate_range_bytes(&self.database, &encode_key(start.0, start.1), &encode_key(end.0, end.1))
    }

    fn create_snapshot(self: Arc<Self>, _: Range<SpaceId>) -> Box<dyn EngineReader> {
        Box::new(RocksSnapshot { snapshot: Snapshot::create(Arc::clone(&self.database)), engine: self })
    }

    fn confirm_recovery(&self) -> Result<(), StorageError> {
        if (self.metadata_copy.is_update_pending()? || self.metadata_copy.read_metadata()?.is_none())
            && let Some(metadata) = self.read_metadata()?
        {
            self.metadata_copy.restore_copy(&metadata)?;
        }
        (self.metadata_queue.remove_obsolete_files().and_then(|()| remove_obsolete_manifest_copies(&self.directory)))
            .map_err(|error| StorageError::from_io("cannot remove an obsolete copy of metadata", &error))?;
        if !crate::overlay::is_overlay(&self.directory) {
            self.compactor.enable_jobs();
        }
        self.table_files
            .allow_deletions()
            .map_err(|error| StorageError::from_io("cannot remove an obsolete table", &error))
    }

    fn take_damaged_ranges(&self) -> Vec<DamagedRange> {
        self.damage_reports.take_ranges()
    }

    fn discard_damaged_range(&self, id: DamageId) {
        self.damage_reports.discard_range(id);
    }

    fn get_status(&self) -> Result<EngineStatus, StorageError> {
        let pacing = &self.table_files.pacing;
        let compaction = self.compactor.get_status();
        Ok(EngineStatus {
            scrubbed_bytes: self.damage_reports.get_scrubbed_bytes()?,
            lacks_descriptors: is_near_descriptor_limit(
                &self.lock.0,
                compaction.file_count,
                pacing.get_budget().get_store_count(),
            ),
            is_cold: self.read_monitor.is_cold(),
            memory_bytes: self.memory_bytes.load(Ordering::Relaxed),
            used_bytes: compaction.used_bytes,
            spare_bytes: self.table_files.sum_spare_bytes(),
            is_backlogged: pacing.is_backlogged(),
            stalled_compaction_tick_count: pacing.count_stalled_ticks(),
            is_near_backlog: pacing.is_near_backlog(),
            is_disk_busy: pacing.get_budget().is_exhausted(Instant::now()),
            mean_value_bytes: compaction.mean_value_bytes,
            background: BackgroundStatistics {
                sorted_run_count: compaction.sorted_run_count,
                ..pacing.get_statistics()
            },
        })
    }
}

struct RocksSnapshot {
    snapshot: Snapshot,
    engine: Arc<RocksEngine>,
}

impl EngineReader for RocksSnapshot {
    fn scan_step(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, StorageError> {
        let result =
            self.engine.create_scanner(Some(&self.snapshot)).scan_step((space, range), direction, max_work, visit);
        result.map_err(|status| self.engine.classify_error(status))
    }

    fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, StorageError> {
        self.engine
            .create_scanner(Some(&self.snapshot))
            .find_space(start)
            .map_err(|status| self.engine.classify_error(status))
    }
}
