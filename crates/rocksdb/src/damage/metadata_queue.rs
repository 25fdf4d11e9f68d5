//! Keeps a [metadata file](super::metadata_file) beside each live table file, and beside no other.
//!
//! The thread that has written a table writes its metadata file next. The scrubber requests those that are missing or
//! damaged. A store is valid without any of them, so no failure here is an error.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use parking_lot::Mutex;
use rocksdb::LiveFile;

use super::manifest::list_names;
use super::metadata_file::{METADATA_EXTENSION, get_metadata_path, write_metadata_file};
use super::table::DeviceTable;
use super::{TABLE_SUFFIX, get_table_name};
use crate::engine::METADATA_KEY;
use crate::file_system::ignore_not_found;
use crate::read_confirmation::DeviceFile;
use crate::tables::TableFiles;

const PARTIAL_EXTENSION: &str = "partial-metadata";

#[derive(Default)]
struct QueueState {
    /// `None` until the first listing.
    live_names: Option<BTreeSet<String>>,
    /// The tables that need a metadata file, each with whether it can be a checkpoint.
    queued_tables: BTreeMap<String, bool>,
}

pub(crate) struct MetadataQueue {
    directory: PathBuf,
    table_files: Arc<TableFiles>,
    state: Mutex<QueueState>,
    last_number: AtomicU64,
}

impl MetadataQueue {
    pub fn new(directory: PathBuf, table_files: Arc<TableFiles>) -> Self {
        Self { directory, table_files, state: Mutex::default(), last_number: AtomicU64::new(0) }
    }

    /// Queues the tables that are new since the last call, and removes the metadata files of those that are gone.
    pub fn set_live_files(&self, files: &[LiveFile]) {
        let names: BTreeSet<_> = files.iter().map(|file| get_table_name(file).to_owned()).collect();
        let mut state = self.state.lock();
        let Some(old_names) = state.live_names.replace(names.clone()) else { return };
        state.queued_tables.retain(|name, _| names.contains(name));
        for file in files.iter().filter(|file| !old_names.contains(get_table_name(file))) {
            state.queued_tables.insert(get_table_name(file).to_owned(), file.end_key.as_deref() == Some(&METADATA_KEY));
        }
        drop(state);
        for name in old_names.difference(&names) {
            // The next start tries again.
            fs::remove_file(get_metadata_path(&self.directory.join(name))).ok();
        }
    }

    pub fn request_file(&self, table_name: &str) {
        self.state.lock().queued_tables.entry(table_name.to_owned()).or_default();
    }

    /// Removes what earlier processes have left. No file may be being written.
    pub fn remove_obsolete_files(&self) -> io::Result<()> {
        let live_names = self.state.lock().live_names.clone().unwrap_or_default();
        let is_obsolete = |name: &&String| match name.split_once('.') {
            Some((number, METADATA_EXTENSION)) => !live_names.contains(&format!("{number}{TABLE_SUFFIX}")),
            parts => matches!(parts, Some((_, PARTIAL_EXTENSION))),
        };
        let remove_file = |name| ignore_not_found(fs::remove_file(self.directory.join(name)));
        list_names(&self.directory, "")?.iter().filter(is_obsolete).try_for_each(remove_file)
    }

    /// Writes the file of one queued table, which must be able to be a checkpoint if `is_for_checkpoint`. Returns
    /// whether there was such a table.
    pub fn write_next_file(&self, is_for_checkpoint: bool) -> bool {
        let is_selected = |_: &String, can_be_checkpoint: &mut bool| *can_be_checkpoint || !is_for_checkpoint;
        let Some((name, _)) = self.state.lock().queued_tables.extract_if(.., is_selected).next() else { return false };
        let number = self.last_number.fetch_add(1, Ordering::Relaxed);
        let partial_path = self.directory.join(format!("{number}.{PARTIAL_EXTENSION}"));
        let write_file = || {
            // The log and compactions need the reserve.
            if self.table_files.read_free_bytes()? < self.table_files.reserved_bytes {
                return Ok(());
            }
            let table_path = self.directory.join(&name);
            let file = DeviceFile::open_with_io(&table_path, self.table_files.table_io)?;
            write_metadata_file(&DeviceTable::from_file(file)?, &partial_path)?;
            // The lock orders the rename before the removal.
            let state = self.state.lock();
            if state.live_names.as_ref().is_some_and(|names| names.contains(&name)) {
                fs::rename(&partial_path, get_metadata_path(&table_path))?;
            }
            io::Result::Ok(())
        };
        if let Err(error) = write_file() {
            tracing::debug!(table_name = name, "cannot write a metadata file; the scrubber will request it: {error}");
        }
        fs::remove_file(partial_path).ok();
        true
    }
}
