//! Confines damage to the keys of the damaged block. See `journal/410-repair-of-damaged-ranges.md`.
//!
//! A read or a compaction that fails a checksum names its table file. The scrubber finds the file's damaged blocks and
//! reports their key ranges. Once the owner has logged the loss of a range, the scrubber discards the block.
//!
//! Invariant: every read of a damaged block fails until the owner has asked to discard it.

mod adapter;
mod block;
mod scrubber;

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, mem};

pub(crate) use adapter::listen_for_corruption;
use coppicedb_storage::{DamageId, DamagedRange, StorageError};
use parking_lot::{Condvar, Mutex};
pub(crate) use scrubber::{Scrubber, is_damage};

/// Records damage that cannot be confined to blocks, so that the next start replaces the store.
const MARKER_FILE_NAME: &str = "DAMAGED";
const TABLE_SUFFIX: &str = ".sst";

/// Returns the cause if an earlier process has found `store_directory` damaged beyond single blocks.
pub(crate) fn read_damage_marker(store_directory: &Path) -> Option<String> {
    fs::read_to_string(store_directory.join(MARKER_FILE_NAME)).ok()
}

/// Returns the name of the table file that RocksDB's status text `message` is about.
pub(crate) fn parse_table_name(message: &str) -> Option<&str> {
    let end = message.rfind(TABLE_SUFFIX)?;
    Some(&message[message[..end].rfind('/')? + 1..end + TABLE_SUFFIX.len()])
}

/// Work that the scrubber does at once.
enum Task {
    InspectTable(String),
    DiscardBlock(DamageId),
    Stop,
}

#[derive(Default)]
struct ReportState {
    suspected_tables: BTreeSet<String>,
    new_ranges: Vec<DamagedRange>,
    discarded_ids: VecDeque<DamageId>,
    failure: Option<String>,
    scrubbed_bytes: u64,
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
            Some(name) => self.add_task(|state| _ = state.suspected_tables.insert(name.to_owned())),
            None => self.report_store_failure(message),
        }
    }

    pub fn report_range(&self, range: DamagedRange) {
        self.state.lock().new_ranges.push(range);
    }

    pub fn take_ranges(&self) -> Vec<DamagedRange> {
        mem::take(&mut self.state.lock().new_ranges)
    }

    pub fn discard_range(&self, id: DamageId) {
        self.add_task(|state| state.discarded_ids.push_back(id));
    }

    /// Returns the bytes that the scrubber has verified, or damage that cannot be confined to blocks.
    pub fn get_scrubbed_bytes(&self) -> Result<u64, StorageError> {
        let state = self.state.lock();
        state.failure.clone().map_or(Ok(state.scrubbed_bytes), |message| Err(StorageError::Damaged(message)))
    }

    fn report_store_failure(&self, message: &str) {
        if let Err(error) = fs::write(self.store_directory.join(MARKER_FILE_NAME), message) {
            tracing::warn!("cannot record the damage in store_directory={}: {error}", self.store_directory.display());
        }
        self.state.lock().failure.get_or_insert_with(|| message.to_owned());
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
            } else if let Some(id) = state.discarded_ids.pop_front() {
                return Some(Task::DiscardBlock(id));
            } else if let Some(name) = state.suspected_tables.pop_first() {
                return Some(Task::InspectTable(name));
            } else if self.has_task.wait_until(&mut state, deadline).timed_out() {
                return None;
            }
        }
    }
}
