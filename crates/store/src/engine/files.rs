//! The lifetimes of table files, from the job that creates them to their removal.
//!
//! Invariant: a table's files are removed only after the recovery was confirmed, when both durable copies of the
//! manifest omit the table and no reader has it.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use super::StoreSet;
use super::contents::Contents;
use crate::StoreError;
use crate::directory::{File, FileName, IoPurpose, TableAllocator, TableId, TableOutput};

/// A key file has about this fraction of its table's size. A low estimate costs less than the truncation after a high one.
const KEY_FILE_DIVISOR: u64 = 64;

struct ObsoleteTable {
    number: u64,
    /// The table file, if a reader can have it.
    file: Option<Weak<dyn File>>,
    /// A copy of the manifest can list the table until the next commit succeeds.
    may_be_listed: bool,
}

impl ObsoleteTable {
    fn can_be_removed(&self) -> bool {
        let is_pinned = self.file.as_ref().is_some_and(|file| file.strong_count() > 0);
        !is_pinned && !self.may_be_listed
    }
}

pub(super) struct FileRegistry {
    next_number: u64,
    obsolete_tables: Vec<ObsoleteTable>,
}

fn list_table_numbers(contents: &Contents) -> BTreeSet<u64> {
    contents.iterate_tables().map(|(_, table)| table.get_id().number).collect()
}

impl FileRegistry {
    /// `names` are the files that a start has found. Those that `contents` omits are obsolete.
    pub fn new(names: &[FileName], contents: &Contents) -> Self {
        let stored_numbers = names.iter().filter_map(|name| match name {
            FileName::Table(number) | FileName::Keys(number) => Some(*number),
            FileName::Manifest(_) => None,
        });
        let stored_numbers: BTreeSet<_> = stored_numbers.collect();
        let live_numbers = list_table_numbers(contents);
        // A newer generation that lists them can have been unreadable only for a while.
        let create_entry = |&number: &u64| ObsoleteTable { number, file: None, may_be_listed: true };
        Self {
            next_number: stored_numbers.last().max(live_numbers.last()).map_or(1, |number| number + 1),
            obsolete_tables: stored_numbers.difference(&live_numbers).map(create_entry).collect(),
        }
    }

    /// Notes that both copies of the manifest now hold `contents` in place of `previous_contents`.
    pub fn record_commit(&mut self, previous_contents: &Contents, contents: &Contents) {
        self.obsolete_tables.iter_mut().for_each(|table| table.may_be_listed = false);
        let live_numbers = list_table_numbers(contents);
        for (_, table) in previous_contents.iterate_tables() {
            let number = table.get_id().number;
            if !live_numbers.contains(&number) {
                let file = table.get_file().map(Arc::downgrade);
                self.obsolete_tables.push(ObsoleteTable { number, file, may_be_listed: false });
            }
        }
    }
}

/// The tables that one job has created. Dropping it makes those obsolete that no commit has taken.
pub(super) struct JobOutputs {
    stores: Arc<StoreSet>,
    purpose: IoPurpose,
    numbers: Vec<u64>,
    may_be_listed: bool,
}

impl JobOutputs {
    pub fn new(stores: &Arc<StoreSet>, purpose: IoPurpose) -> Self {
        Self { stores: Arc::clone(stores), purpose, numbers: Vec::new(), may_be_listed: false }
    }

    /// Makes the names of the tables durable, and then calls [`StoreSet::commit_change`].
    pub fn commit_change(mut self, change: impl FnOnce(&mut Contents) -> bool) -> Result<(), StoreError> {
        if !self.numbers.is_empty() {
            crate::manifest::sync_directory(&*self.stores.directory)?;
        }
        let mut live_numbers = BTreeSet::new();
        let result = self.stores.commit_change(|contents| {
            let has_changed = change(contents);
            if has_changed {
                live_numbers = list_table_numbers(contents);
            }
            has_changed
        });
        match result {
            Ok(()) => self.numbers.retain(|number| !live_numbers.contains(number)),
            Err(_) => self.may_be_listed = true,
        }
        result
    }
}

impl TableAllocator for JobOutputs {
    fn create_table(&mut self, expected_bytes: u64) -> Result<TableOutput, StoreError> {
        let mut files = self.stores.files.lock();
        let number = files.next_number;
        files.next_number += 1;
        drop(files);
        self.numbers.push(number);
        let create_file = |name, expected_bytes| {
            let result = self.stores.directory.create_file(name, expected_bytes, self.purpose);
            result.map_err(|error| StoreError::from_io(format_args!("cannot create file={name}"), &error))
        };
        Ok(TableOutput {
            id: TableId { number, checksum_seed: self.stores.directory.generate_nonce() },
            table_writer: create_file(FileName::Table(number), expected_bytes)?,
            keys_writer: create_file(FileName::Keys(number), expected_bytes / KEY_FILE_DIVISOR)?,
        })
    }
}

impl Drop for JobOutputs {
    fn drop(&mut self) {
        let create_entry = |&number: &u64| ObsoleteTable { number, file: None, may_be_listed: self.may_be_listed };
        self.stores.files.lock().obsolete_tables.extend(self.numbers.iter().map(create_entry));
    }
}

impl StoreSet {
    /// Removes the files that nothing needs any more. Commits the manifest first if it can still list some of them.
    pub fn remove_obsolete_files(&self) -> Result<(), StoreError> {
        if !self.is_recovery_confirmed() {
            return Ok(());
        }
        let needs_commit = self.files.lock().obsolete_tables.iter().any(|table| table.may_be_listed);
        let commit_result = if needs_commit { self.commit_change(|_| true) } else { Ok(()) };
        let tables: Vec<_> = self.files.lock().obsolete_tables.extract_if(.., |table| table.can_be_removed()).collect();
        for name in tables.iter().flat_map(|table| [FileName::Table(table.number), FileName::Keys(table.number)]) {
            let result = self.directory.remove_file(name);
            result.map_err(|error| StoreError::Io(format!("cannot remove file={name}: {error}")))?;
        }
        commit_result.or_else(|error| if matches!(error, StoreError::NoSpace(_)) { Ok(()) } else { Err(error) })
    }
}
