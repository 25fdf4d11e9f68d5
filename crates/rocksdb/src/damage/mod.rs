//! Confines damage to the keys of the damaged block. See `journal/decisions/410-repair-of-damaged-ranges.md`.
//!
//! A read or a compaction that fails a checksum names its table file. The scrubber finds the file's damaged blocks and
//! reports their key ranges. Once the owner has logged the loss of a range, the scrubber discards the block.
//!
//! Invariant: every read of a damaged block fails until the owner has asked to discard it.

mod adapter;
mod block;
mod index;
mod lost_keys;
mod manifest;
mod marker;
mod metadata_file;
mod metadata_queue;
mod scrubber;
mod startup;
mod table;

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, io, mem};

pub(crate) use adapter::listen_for_corruption;
use coppicedb_storage::{DamageId, DamagedRange, StorageError};
pub(crate) use manifest::{ManifestSource, remove_obsolete_manifest_copies};
pub(crate) use marker::find_repeated_damage;
pub(crate) use metadata_queue::MetadataQueue;
use parking_lot::{Condvar, Mutex};
use rocksdb::{DB, LiveFile};
pub(crate) use scrubber::Scrubber;
pub(crate) use startup::open_with_repair;

use crate::engine::METADATA_KEY;

const TABLE_SUFFIX: &str = ".sst";

/// Returns whether RocksDB's status text `message` is about a read that the device has failed.
fn is_failed_read(message: &str) -> bool {
    message.contains("Input/output error") && (message.contains("While pread") || message.contains("While reading"))
}

/// Returns whether the status text `message` is about the stored data, and not a write or a lack of resources.
pub(crate) fn is_damage(message: &str) -> bool {
    message.starts_with("Corruption") || is_failed_read(message)
}

/// Returns whether the status text `message` is that of a compaction whose files lack entries. It names none of them.
pub(crate) fn is_count_mismatch(message: &str) -> bool {
    message.starts_with("Corruption: Compaction number of input keys does not match")
}

/// Overwrites a part of the table file `path`.
fn write_durably(path: &Path, offset: u64, data: &[u8]) -> io::Result<()> {
    change_table(path, |file| file.write_all_at(data, offset))
}

/// Passes the table file `path` to `write`, and then syncs it.
fn change_table(path: &Path, write: impl FnOnce(&fs::File) -> io::Result<()>) -> io::Result<()> {
    // The write of part of a page would otherwise store the rest of a page that is damaged in the cache.
    crate::read_confirmation::evict_cached_pages(path)?;
    let file = crate::overlay::open_table_for_writing(path)?;
    write(&file)?;
    file.sync_data()
}

/// Returns the name of the table file that RocksDB's status text `message` is about.
pub(crate) fn parse_table_name(message: &str) -> Option<&str> {
    let end = message.rfind(TABLE_SUFFIX)?;
    Some(&message[message[..end].rfind('/')? + 1..end + TABLE_SUFFIX.len()])
}

fn get_table_name(file: &LiveFile) -> &str {
    file.name.trim_start_matches('/')
}

/// Returns the hash of the checkpoint metadata that `database` holds, without a read of its block. It is 0 if that
/// block was discarded and merged, and `None` if no file records it.
pub(crate) fn read_metadata_checksum(database: &DB) -> Result<Option<u64>, StorageError> {
    // RocksDB lists the files by level, and those of level 0 from the newest on.
    let files = database.live_files().map_err(|error| StorageError::Io(error.into_string()))?;
    for file in files.iter().filter(|file| file.end_key.as_deref() == Some(&METADATA_KEY)) {
        let path = database.path().join(get_table_name(file));
        let table = table::DeviceTable::open(&path)
            .map_err(|error| StorageError::Io(format!("cannot read path={}: {error}", path.display())))?;
        // The end of a file without the property can be that of a range deletion.
        if table.properties.metadata_checksum.is_some() {
            return Ok(table.properties.metadata_checksum);
        }
    }
    Ok(None)
}

/// Work that the scrubber does at once.
enum Task {
    InspectTable(String),
    DiscardBlocks(Vec<DamageId>),
    Stop,
}

#[derive(Default)]
struct ReportState {
    suspected_tables: BTreeSet<String>,
    new_ranges: Vec<DamagedRange>,
    discarded_ids: Vec<DamageId>,
    failure: Option<StorageError>,
    scrubbed_bytes: u64,
    are_discards_suspended: bool,
    is_stopped: bool,
}

/// What the engine's threads, the scrubber and the engine's owner tell each other.
pub(crate) struct DamageReports {
    store_directory: PathBuf,
    state: Mutex<ReportState>,
    has_task: Condvar,
}

impl DamageReports {
    pub fn new(store_directory: PathBuf) -> Self {
        Self { store_directory, state: Mutex::default(), has_task: Condvar::new() }
    }

    /// Notes the status text of a read that has met damage.
    pub fn report_error(&self, message: &str) {
        match parse_table_name(message) {
            Some(name) => self.request_inspection(name),
            None if is_failed_read(message) => self.report_io_failure(message),
            None => self.report_store_failure(message),
        }
    }

    pub fn request_inspection(&self, table_name: &str) {
        self.add_task(|state| _ = state.suspected_tables.insert(table_name.to_owned()));
    }

    /// Returns whether RocksDB should forget the error with the status text `message`, so that its job can be retried.
    /// It refuses every later checkpoint after any other error but a lack of space, so that one stops the node.
    fn handle_background_error(&self, is_compaction: bool, message: &str) -> bool {
        if is_compaction && is_damage(message) {
            if !is_count_mismatch(message) {
                self.report_error(message);
            }
            true
        } else if message.contains("No space left on device") {
            // After `NoSpace`, RocksDB refuses compactions until the free space exceeds its reservations, and it never
            // releases that of a moved file. A failed write of the manifest still needs its recovery.
            is_compaction && parse_table_name(message).is_some()
        } else {
            self.report_io_failure(message);
            false
        }
    }

    pub fn report_range(&self, range: DamagedRange) {
        self.state.lock().new_ranges.push(range);
    }

    pub fn take_ranges(&self) -> Vec<DamagedRange> {
        mem::take(&mut self.state.lock().new_ranges)
    }

    pub fn discard_range(&self, id: DamageId) {
        self.add_task(|state| state.discarded_ids.push(id));
    }

    /// While `is_suspended`, the scrubber starts to discard no block. Returns the previous value.
    pub fn suspend_discards(&self, is_suspended: bool) -> bool {
        let was_suspended = mem::replace(&mut self.state.lock().are_discards_suspended, is_suspended);
        self.has_task.notify_one();
        was_suspended
    }

    /// Returns the bytes that the scrubber has verified, or the error that must stop the node.
    pub fn get_scrubbed_bytes(&self) -> Result<u64, StorageError> {
        let state = self.state.lock();
        state.failure.clone().map_or(Ok(state.scrubbed_bytes), Err)
    }

    /// Stops the node, and records `message` for the next start.
    fn report_store_failure(&self, message: &str) {
        let failure = &mut self.state.lock().failure;
        if failure.is_none()
            && let Err(error) = marker::append_cause(&self.store_directory, message)
        {
            tracing::warn!("cannot record the damage in store_directory={}: {error}", self.store_directory.display());
        }
        failure.get_or_insert_with(|| StorageError::Damaged(message.to_owned()));
    }

    fn report_io_failure(&self, message: &str) {
        let message = format!("store_directory={}: {message}", self.store_directory.display());
        self.state.lock().failure.get_or_insert(StorageError::Io(message));
    }

    fn add_task(&self, update: impl FnOnce(&mut ReportState)) {
        update(&mut self.state.lock());
        self.has_task.notify_one();
    }

    /// Returns `None` at `deadline`.
    fn wait_for_task(&self, deadline: Instant) -> Option<Task> {
        let mut state = self.state.lock();
        loop {
            if state.is_stopped {
                return Some(Task::Stop);
            } else if !state.discarded_ids.is_empty() && !state.are_discards_suspended {
                return Some(Task::DiscardBlocks(mem::take(&mut state.discarded_ids)));
            } else if let Some(name) = state.suspected_tables.pop_first() {
                return Some(Task::InspectTable(name));
            } else if self.has_task.wait_until(&mut state, deadline).timed_out() {
                return None;
            }
        }
    }
}
