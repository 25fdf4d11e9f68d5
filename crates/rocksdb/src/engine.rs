//! RocksDB as the [`Engine`]. A key is the big-endian space id followed by the space's key.
//!
//! Invariant: a checkpoint is one ingestion of table files that hold its changes and its metadata. RocksDB syncs the
//! files and their directory, and then adds them in one synced manifest record, so power loss keeps all of it or none.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Direction, KeyRange};
use coppicedb_storage::{Engine, EngineReader, EngineStatus, OpenError, SpaceId, StorageError, Visitor, WriteBuffer};
use rocksdb::{
    DB, ErrorKind, IngestExternalFileOptions, Options, ReadOptions, Snapshot, SstFileWriter, WriteBatch, WriteOptions,
    properties,
};
use smallvec::SmallVec;

use crate::options::{BACKLOG_FILE_COUNT, create_options, get_variant};

/// The prefix of the reserved space, which sorts after every other key.
const METADATA_KEY: [u8; 8] = u64::MAX.to_be_bytes();
/// Records damage that was found while the node ran, so that the next start reports it instead of meeting it again.
const DAMAGE_FILE_NAME: &str = "DAMAGED";

fn encode_key(space: SpaceId, key: &[u8]) -> SmallVec<[u8; 128]> {
    let mut encoded = SmallVec::from_slice(&space.0.to_be_bytes());
    encoded.extend_from_slice(key);
    encoded
}

pub(crate) struct RocksEngine {
    database: DB,
    options: Options,
    get_options: ReadOptions,
    directory: PathBuf,
    _lock: Arc<fs::File>,
}

impl RocksEngine {
    pub fn open(directory: PathBuf, memory_budget_bytes: u64, lock: Arc<fs::File>) -> Result<Self, OpenError> {
        if let Ok(message) = fs::read_to_string(directory.join(DAMAGE_FILE_NAME)) {
            return Err(OpenError::Damaged(message));
        }
        let options = create_options(memory_budget_bytes);
        let database = DB::open(&options, &directory).map_err(|error| {
            let message = format!("cannot open store_directory={}: {error}", directory.display());
            let is_file_missing = error.as_ref().contains("No such file or directory");
            if error.kind() == ErrorKind::Corruption || is_file_missing {
                OpenError::Damaged(message)
            } else {
                OpenError::Io(message)
            }
        })?;
        let mut get_options = ReadOptions::default();
        get_options.fill_cache(!get_variant("FILL_CACHE").is_empty());
        Ok(Self { database, options, get_options, directory, _lock: lock })
    }

    /// RocksDB's C interface reports a status only as text.
    fn classify_error(&self, error: rocksdb::Error) -> StorageError {
        let message = format!("store_directory={}: {error}", self.directory.display());
        if error.kind() == ErrorKind::Corruption {
            if let Err(error) = fs::write(self.directory.join(DAMAGE_FILE_NAME), &message) {
                tracing::warn!("cannot record the damage in store_directory={}: {error}", self.directory.display());
            }
            StorageError::Damaged(message)
        } else if message.contains("No space left on device") || message.contains("Disk quota exceeded") {
            StorageError::NoSpace(message)
        } else {
            StorageError::Io(message)
        }
    }

    fn read_value(&self, key: &[u8], options: &ReadOptions) -> Result<Option<Bytes>, StorageError> {
        let value = self.database.get_pinned_opt(key, options).map_err(|error| self.classify_error(error))?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan_range(
        &self,
        mut options: ReadOptions,
        (space, range): (SpaceId, &KeyRange),
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        let start = encode_key(space, &range.start);
        options.set_iterate_lower_bound(&start[..]);
        options.set_iterate_upper_bound(&encode_key(space, &range.end)[..]);
        options.set_background_purge_on_iterator_cleanup(true);
        if !get_variant("NO_SCAN_CACHE").is_empty() {
            options.fill_cache(false);
        }
        let mut iterator = self.database.raw_iterator_opt(options);
        match direction {
            Direction::Forward => iterator.seek(&start),
            Direction::Backward => iterator.seek_to_last(),
        }
        while iterator.item().is_some_and(|(key, value)| visit(&key[size_of::<SpaceId>()..], value)) {
            match direction {
                Direction::Forward => iterator.next(),
                Direction::Backward => iterator.prev(),
            }
        }
        iterator.status().map_err(|error| self.classify_error(error))
    }

    fn seek_space(&self, mut options: ReadOptions, start: SpaceId) -> Result<Option<SpaceId>, StorageError> {
        options.set_iterate_upper_bound(METADATA_KEY);
        let mut iterator = self.database.raw_iterator_opt(options);
        iterator.seek(start.0.to_be_bytes());
        iterator.status().map_err(|error| self.classify_error(error))?;
        Ok(iterator.key().and_then(<[u8]>::first_chunk).map(|prefix| SpaceId(u64::from_be_bytes(*prefix))))
    }

    fn ingest_changes(&self, changes: &WriteBuffer, metadata: &[u8]) -> Result<(), rocksdb::Error> {
        let has_file_per_space = get_variant("WRITE") == "file-per-space";
        let mut paths = Vec::new();
        let mut open_writer = || {
            paths.push(self.directory.join(format!("checkpoint-{}.partial", paths.len())));
            // A crash can leave this name as a hard link to an ingested file, which opening it would truncate.
            let _ = fs::remove_file(&paths[paths.len() - 1]);
            let writer = SstFileWriter::create(&self.options);
            writer.open(&paths[paths.len() - 1]).map(|()| writer)
        };
        let mut writer = open_writer()?;
        // A range deletion does not affect the keys of its own file.
        for spaces in changes.get_dropped_spaces() {
            writer.delete_range(spaces.start.0.to_be_bytes(), spaces.end.0.to_be_bytes())?;
        }
        for (space, buffer) in changes.iterate_spaces() {
            for (start, end) in buffer.iterate_deleted_ranges() {
                writer.delete_range(encode_key(space, start), encode_key(space, end))?;
            }
            for (key, value) in buffer.iterate_entries() {
                match value {
                    Some(value) => writer.put(encode_key(space, key), value)?,
                    None => writer.delete(encode_key(space, key))?,
                }
            }
            if has_file_per_space && buffer.get_size_bytes() > 0 {
                writer.finish()?;
                writer = open_writer()?;
            }
        }
        writer.put(METADATA_KEY, metadata)?;
        writer.finish()?;
        // The writer evicts its file from the page cache.
        if get_variant("COLD").is_empty() {
            for path in &paths {
                let _ = fs::File::open(path).and_then(|mut file| {
                    std::io::copy(&mut file, &mut fs::OpenOptions::new().write(true).open("/dev/null")?)
                });
            }
        }
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.database.ingest_external_file_opts(&options, paths)
    }

    fn flush_changes(&self, changes: &WriteBuffer, metadata: &[u8]) -> Result<(), rocksdb::Error> {
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        options.set_memtable_insert_hint_per_batch(true);
        let mut batch = WriteBatch::default();
        for spaces in changes.get_dropped_spaces() {
            batch.delete_range(spaces.start.0.to_be_bytes(), spaces.end.0.to_be_bytes());
        }
        for (space, buffer) in changes.iterate_spaces() {
            for (start, end) in buffer.iterate_deleted_ranges() {
                batch.delete_range(encode_key(space, start), encode_key(space, end));
            }
            for (key, value) in buffer.iterate_entries() {
                match value {
                    Some(value) => batch.put(encode_key(space, key), value),
                    None => batch.delete(encode_key(space, key)),
                }
                if batch.size_in_bytes() > 256 << 10 {
                    self.database.write_opt(std::mem::take(&mut batch), &options)?;
                }
            }
        }
        batch.put(METADATA_KEY, metadata);
        self.database.write_opt(batch, &options)?;
        self.database.flush()
    }
}

impl EngineReader for RocksEngine {
    fn get(&self, space: SpaceId, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.read_value(&encode_key(space, key), &self.get_options)
    }

    fn scan(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        self.scan_range(ReadOptions::default(), (space, range), direction, visit)
    }

    fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, StorageError> {
        self.seek_space(ReadOptions::default(), start)
    }
}

impl Engine for RocksEngine {
    fn read_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        self.read_value(&METADATA_KEY, &self.get_options)
    }

    fn write_checkpoint(&self, changes: &WriteBuffer, metadata: &[u8]) -> Result<(), StorageError> {
        let write = if get_variant("WRITE") == "batch" { Self::flush_changes } else { Self::ingest_changes };
        write(self, changes, metadata).map_err(|error| self.classify_error(error))
    }

    fn create_snapshot(self: Arc<Self>) -> Box<dyn EngineReader> {
        Box::new(RocksSnapshot::new(self, |engine| engine.database.snapshot()))
    }

    fn get_status(&self) -> Result<EngineStatus, StorageError> {
        let read_property = |name: &properties::PropName| {
            self.database.property_int_value(name).map(Option::unwrap_or_default).map_err(|e| self.classify_error(e))
        };
        Ok(EngineStatus {
            used_bytes: read_property(properties::TOTAL_SST_FILES_SIZE)?
                + self.database.property_int_value("rocksdb.total-blob-file-size").ok().flatten().unwrap_or(0),
            is_backlogged: read_property(&properties::num_files_at_level(0))?
                >= get_variant("BACKLOG").parse().unwrap_or(BACKLOG_FILE_COUNT),
        })
    }
}

self_cell::self_cell!(
    struct RocksSnapshot {
        owner: Arc<RocksEngine>,
        #[covariant]
        dependent: Snapshot,
    }
);

impl RocksSnapshot {
    fn create_read_options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        options.fill_cache(false);
        options
    }
}

impl EngineReader for RocksSnapshot {
    fn get(&self, space: SpaceId, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.borrow_owner().read_value(&encode_key(space, key), &self.create_read_options())
    }

    fn scan(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        self.borrow_owner().scan_range(self.create_read_options(), (space, range), direction, visit)
    }

    fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, StorageError> {
        self.borrow_owner().seek_space(self.create_read_options(), start)
    }
}
