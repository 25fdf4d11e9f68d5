//! The state that the readers, the checkpoints and the background workers of one shard share.
//!
//! Invariant: every change is one commit of the manifest, and readers see it only once it is durable. After any crash
//! all stores are therefore at one checkpoint, which is no older than the last one that was reported.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use coppicedb_model::Key;
use coppicedb_storage::{DamagedRange, OpenError, SpaceId, StorageError, is_earlier_checkpoint};
use parking_lot::Mutex;

use super::contents::{Contents, TableTotals};
use super::damage::DamageState;
use super::files::FileRegistry;
use super::merge_worker::{FailedMerges, RunningMerges};
use crate::directory::{File, FileName, MetadataCopy};
use crate::manifest::{Manifest, ManifestRecord};
use crate::read::BlockCache;
use crate::table::{Table, TableRecord};
use crate::{Directory, StoreConfig, StoreError};

/// The memory that a [`StoreSet`] may use.
#[derive(Clone, Copy, Debug)]
pub struct MemoryLimits {
    /// The capacity of the cache of the blocks that scans have read.
    pub block_cache_bytes: usize,
    /// The size of all indexes and filters above which the filters of bases are evicted.
    pub table_bytes: u64,
    /// The size of the lost keys that one pass of the scrubber may report singly. Further blocks lose their key range.
    pub lost_key_bytes: u64,
}

/// The stores of one shard.
pub struct StoreSet {
    pub(super) directory: Arc<dyn Directory>,
    pub(super) metadata_copy: Box<dyn MetadataCopy>,
    pub(super) config: StoreConfig,
    pub(super) memory_limits: MemoryLimits,
    pub(super) block_cache: BlockCache,
    /// Is held during a commit.
    pub(super) manifest: Mutex<Manifest>,
    pub(super) files: Mutex<FileRegistry>,
    pub(super) merges: Mutex<RunningMerges>,
    /// The length of `merges`, whose lock is held while a merge is chosen.
    pub(super) running_merge_count: AtomicU64,
    /// It is locked after `merges`.
    pub(super) failed_merges: Mutex<FailedMerges>,
    pub(super) damage: Mutex<DamageState>,
    /// The size of the files of unfinished imports.
    pub(super) imported_bytes: AtomicU64,
    contents: Mutex<Arc<Contents>>,
    is_recovery_confirmed: AtomicBool,
    /// The first error that must stop the node.
    failure: OnceLock<StoreError>,
}

/// Returns `None` if the file is missing.
pub(crate) fn open_file(directory: &dyn Directory, name: FileName) -> Result<Option<Arc<dyn File>>, StoreError> {
    match directory.open_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => {
            result.map(Some).map_err(|error| StoreError::from_io(format_args!("cannot open file={name}"), &error))
        }
    }
}

/// Also notes in `damage` what is evidently wrong with the table's files.
fn open_table(directory: &dyn Directory, record: &TableRecord, damage: &mut DamageState) -> Result<Table, StoreError> {
    let number = record.id.number;
    let key_file = open_file(directory, FileName::Keys(number))?;
    let table = Table::open(directory, record, open_file(directory, FileName::Table(number))?, key_file.as_deref())?;
    let is_whole = |file: Option<&Arc<dyn File>>, tail_offset: u64| {
        file.is_some_and(|file| file.get_size_bytes() >= tail_offset + record.tail_bytes)
    };
    if !table.has_tail() || !is_whole(table.get_file(), record.data_bytes) {
        damage.request_inspection(number, None);
    } else if !is_whole(key_file.as_ref(), record.key_list_bytes) {
        damage.request_rewrite(number);
    }
    Ok(table)
}

/// Returns the contents of `manifest`, or the first ones of a directory that has no valid manifest.
fn recover_record(
    manifest: &Manifest,
    names: &[FileName],
    copy: &dyn MetadataCopy,
) -> Result<ManifestRecord, OpenError> {
    let copied_metadata = copy.read_metadata()?;
    let Some(record) = manifest.decode_record()? else {
        // A directory gets its manifest before its first table.
        if names.iter().any(|name| !matches!(name, FileName::Manifest(_))) {
            return Err(OpenError::Damaged("no copy of the manifest is valid".into()));
        }
        let lost_spaces = Vec::from_iter(copied_metadata.is_some().then_some(SpaceId::ALL.start.0..SpaceId::ALL.end.0));
        return Ok(ManifestRecord { metadata: copied_metadata, lost_spaces, ..ManifestRecord::default() });
    };
    let has_last_checkpoint = match (&record.metadata, &copied_metadata) {
        (_, None) => true,
        (None, Some(_)) => false,
        (Some(metadata), Some(copied)) => {
            metadata == copied || (copy.is_update_pending()? && !is_earlier_checkpoint(metadata, copied))
        }
    };
    if has_last_checkpoint {
        Ok(record)
    } else {
        Err(OpenError::Damaged("the manifest lacks the last checkpoint".into()))
    }
}

impl StoreSet {
    /// Recovers the stores of `directory`. If it is empty although `metadata_copy` has a checkpoint, it replaces a
    /// damaged directory, and all keys are reported as damaged until the next checkpoint.
    pub fn open(
        directory: Arc<dyn Directory>,
        metadata_copy: Box<dyn MetadataCopy>,
        config: StoreConfig,
        memory_limits: MemoryLimits,
    ) -> Result<Arc<Self>, OpenError> {
        let names =
            directory.list_files().map_err(|error| OpenError::Io(format!("cannot list the tables: {error}")))?;
        let mut manifest = Manifest::open(&*directory)?;
        let record = recover_record(&manifest, &names, &*metadata_copy)?;
        let mut damage = DamageState::default();
        for spaces in &record.lost_spaces {
            let [start, end] = [spaces.start, spaces.end].map(|id| (SpaceId(id), Key::EMPTY));
            damage.report_range(DamagedRange { start, end, ..DamagedRange::ALL });
        }
        let mut contents = Contents {
            metadata: record.metadata.clone(),
            lost_spaces: record.lost_spaces.clone(),
            ..Contents::default()
        };
        for (store, records) in &record.stores {
            *contents.edit_layout(*store) =
                records.try_map_tables(|table| open_table(&*directory, table, &mut damage))?;
            contents.finish_change(memory_limits.table_bytes);
        }
        manifest.sync_copies(&*directory)?;
        // Both pairs of files are allocated before the volume can fill.
        while !manifest.has_both_pairs() {
            manifest.commit_record(&*directory, &record)?;
        }
        Ok(Arc::new(Self {
            files: Mutex::new(FileRegistry::new(&names, &contents)),
            directory,
            metadata_copy,
            config,
            memory_limits,
            block_cache: BlockCache::new(memory_limits.block_cache_bytes),
            manifest: Mutex::new(manifest),
            merges: Mutex::default(),
            running_merge_count: AtomicU64::new(0),
            failed_merges: Mutex::default(),
            damage: Mutex::new(damage),
            imported_bytes: AtomicU64::new(0),
            contents: Mutex::new(Arc::new(contents)),
            is_recovery_confirmed: AtomicBool::new(false),
            failure: OnceLock::new(),
        }))
    }

    /// Returns the totals of the current tables.
    pub fn get_totals(&self) -> TableTotals {
        self.contents.lock().totals
    }

    pub(crate) fn get_contents(&self) -> Arc<Contents> {
        Arc::clone(&self.contents.lock())
    }

    /// Durably applies `change`, unless it returns false. After an error, a start can find it applied.
    pub(super) fn commit_change(&self, change: impl FnOnce(&mut Contents) -> bool) -> Result<(), StoreError> {
        let mut manifest = self.manifest.lock();
        self.check_failure()?;
        let previous_contents = self.get_contents();
        let mut contents = Contents::clone(&previous_contents);
        if !change(&mut contents) {
            return Ok(());
        }
        contents.finish_change(self.memory_limits.table_bytes);
        let result = manifest.commit_record(&*self.directory, &contents.build_record());
        result.inspect_err(|error| self.record_error(error))?;
        self.files.lock().record_commit(&previous_contents, &contents);
        *self.contents.lock() = Arc::new(contents);
        Ok(())
    }

    /// Permits merges and the removal of files, and brings the copy of the metadata up to date.
    pub(super) fn confirm_recovery(&self) -> Result<(), StorageError> {
        if let Some(metadata) = &self.get_contents().metadata
            && (self.metadata_copy.is_update_pending()? || self.metadata_copy.read_metadata()?.is_none())
        {
            self.metadata_copy.restore_copy(metadata)?;
        }
        self.is_recovery_confirmed.store(true, Ordering::Release);
        Ok(self.remove_obsolete_files()?)
    }

    pub(super) fn is_recovery_confirmed(&self) -> bool {
        self.is_recovery_confirmed.load(Ordering::Acquire)
    }

    /// Has a damaged block inspected, and keeps an error that must stop the node.
    pub(super) fn record_error(&self, error: &StoreError) {
        match *error {
            StoreError::NoSpace(_) => {}
            StoreError::DamagedBlock { table_number, block_index } => {
                self.damage.lock().request_inspection(table_number, Some(block_index));
            }
            StoreError::DamagedMetadata(_) | StoreError::Io(_) => _ = self.failure.get_or_init(|| error.clone()),
        }
    }

    pub(super) fn check_failure(&self) -> Result<(), StoreError> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }
}
