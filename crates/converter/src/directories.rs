//! The directories of a conversion, and the files that keep earlier releases from opening a native store.
//!
//! Invariant: one atomic exchange turns `store` from the old store into a native one that holds the plan of its
//! conversion. The plan is removed last, and no engine opens the directory while it exists.

use std::collections::BTreeSet;
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use coppicedb_storage::OpenError;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::old::manifest::{COMPARATOR_TAG, encode_log};
use crate::old::{OldDamage, OldStore, list_names};
use crate::release::ignore_not_found;
use crate::{Inspection, Retention};

/// The entry of a data directory that holds the old store. If that is kept, this is a complete old data directory.
pub const KEPT_DIRECTORY_NAME: &str = "before-conversion";
pub(crate) const STORE_DIRECTORY_NAME: &str = "store";
pub(crate) const LOG_DIRECTORY_NAME: &str = "log";
pub(crate) const LOCK_FILE_NAME: &str = "lock";
pub(crate) const SPARE_SUFFIX: &str = ".spare";
const TABLES_DIRECTORY_NAME: &str = "tables";
const PLAN_FILE_NAME: &str = "conversion";
const PARTIAL_PLAN_FILE_NAME: &str = "conversion.partial";
/// The operator creates this file beside the plan, to accept damage that the inspection did not find.
const ACCEPTANCE_FILE_NAME: &str = "accept-loss";
/// The name of the copy of the log during its removal.
const REMOVED_LOG_DIRECTORY_NAME: &str = "log.removed";
const GUARD_MANIFEST_NAME: &str = "MANIFEST-000001";
/// RocksDB refuses a store whose manifest names another order of keys. Every release prints this name and stops.
const GUARD_COMPARATOR_NAME: &str =
    "(a newer release wrote this data directory; start it with that release or a later one)";

/// What the store directory of a shard holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreState {
    /// A native store, or nothing.
    Native,
    /// The store of an earlier release.
    RocksDb,
    /// An unfinished conversion.
    Converting,
}

/// Returns the state of the store of one shard's `data_directory`.
pub fn detect_state(data_directory: &Path) -> io::Result<StoreState> {
    let names = list_names(&data_directory.join(STORE_DIRECTORY_NAME))?;
    let has_entry = |name: &str| names.iter().any(|other| other == name);
    Ok(if has_entry(PLAN_FILE_NAME) {
        StoreState::Converting
    } else if names.is_empty() || has_entry(TABLES_DIRECTORY_NAME) {
        StoreState::Native
    } else {
        StoreState::RocksDb
    })
}

/// What a conversion has decided before its first step.
#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    pub store: OldStore,
    /// See [`Self::is_old_store_kept`].
    retention: Retention,
    /// The losses that are accepted. They follow the other fields in the file, where release 0.2.0 ignores them.
    #[serde(skip)]
    pub damage: OldDamage,
}

impl Plan {
    pub fn read_file(data_directory: &Path) -> Result<Self, OpenError> {
        let path = data_directory.join(STORE_DIRECTORY_NAME).join(PLAN_FILE_NAME);
        let describe_cause = |cause: &dyn std::fmt::Display| format!("cannot read path={}: {cause}", path.display());
        let contents = fs::read(&path).map_err(|error| OpenError::Io(describe_cause(&error)))?;
        // The file has the plan twice.
        let mut copies = contents.chunks((contents.len() / 2).max(1)).filter_map(<[u8]>::split_last_chunk);
        let copy = copies.find(|(data, checksum)| xxh3_64(data).to_le_bytes() == **checksum);
        let (data, _) = copy.ok_or_else(|| OpenError::Damaged(describe_cause(&"both copies fail their checksums")))?;
        let describe_error = |error: postcard::Error| OpenError::Io(describe_cause(&error));
        let (mut plan, damage): (Self, _) = postcard::take_from_bytes(data).map_err(describe_error)?;
        if !damage.is_empty() {
            plan.damage = postcard::from_bytes(damage).map_err(describe_error)?;
        }
        Ok(plan)
    }

    /// Durably replaces the plan of a running conversion.
    pub fn replace_file(&self, data_directory: &Path) -> io::Result<()> {
        let directory = data_directory.join(STORE_DIRECTORY_NAME);
        write_file(&directory.join(PARTIAL_PLAN_FILE_NAME), &self.encode_file())?;
        fs::rename(directory.join(PARTIAL_PLAN_FILE_NAME), directory.join(PLAN_FILE_NAME))?;
        sync_path(&directory)
    }

    /// The old store is kept for as long as its copy of the log exists, so giving it up needs no free space.
    pub fn is_old_store_kept(&self, data_directory: &Path) -> io::Result<bool> {
        let log_path = data_directory.join(KEPT_DIRECTORY_NAME).join(LOG_DIRECTORY_NAME);
        Ok(self.retention == Retention::Keep && log_path.try_exists()?)
    }

    fn encode_file(&self) -> Vec<u8> {
        let mut data = postcard::to_stdvec(&(self, &self.damage)).expect("a plan has no type that postcard refuses");
        data.extend(xxh3_64(&data).to_le_bytes());
        data.repeat(2)
    }
}

pub(crate) fn get_old_store_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(KEPT_DIRECTORY_NAME).join(STORE_DIRECTORY_NAME)
}

pub(crate) fn get_acceptance_path(data_directory: &Path) -> PathBuf {
    data_directory.join(STORE_DIRECTORY_NAME).join(ACCEPTANCE_FILE_NAME)
}

/// Durably ends [`Plan::is_old_store_kept`].
pub(crate) fn remove_kept_log(data_directory: &Path) -> io::Result<()> {
    let kept_directory = data_directory.join(KEPT_DIRECTORY_NAME);
    let removed_path = kept_directory.join(REMOVED_LOG_DIRECTORY_NAME);
    fs::rename(kept_directory.join(LOG_DIRECTORY_NAME), &removed_path)?;
    sync_path(&kept_directory)?;
    fs::remove_dir_all(removed_path)
}

fn sync_path(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

fn write_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = fs::File::create(path)?;
    file.write_all(contents)?;
    file.sync_all()
}

/// Durably makes every earlier release refuse the native `store_directory`, unless it does so already.
///
/// Otherwise such a release would find no tables there, and would take that for damage.
pub fn write_release_guard(store_directory: &Path) -> io::Result<()> {
    let edit = [&[COMPARATOR_TAG, GUARD_COMPARATOR_NAME.len() as u8], GUARD_COMPARATOR_NAME.as_bytes()].concat();
    for (name, contents) in
        [(GUARD_MANIFEST_NAME, encode_log(&edit)), ("CURRENT", format!("{GUARD_MANIFEST_NAME}\n").into())]
    {
        let path = store_directory.join(name);
        if fs::read(&path).ok().as_ref() != Some(&contents) {
            write_file(&path, &contents)?;
            sync_path(store_directory)?;
        }
    }
    Ok(())
}

/// Moves the old store of the locked `data_directory` aside, for a [`crate::Conversion`]. Afterwards, no earlier
/// release opens the directory.
pub fn begin_conversion(data_directory: &Path, inspection: Inspection, retention: Retention) -> Result<(), OpenError> {
    exchange_stores(data_directory, &Plan { store: inspection.store, retention, damage: inspection.damage }).map_err(
        |error| OpenError::Io(format!("cannot begin to convert data_directory={}: {error}", data_directory.display())),
    )
}

fn exchange_stores(data_directory: &Path, plan: &Plan) -> io::Result<()> {
    let kept_directory = data_directory.join(KEPT_DIRECTORY_NAME);
    let new_directory = get_old_store_directory(data_directory);
    if list_names(&new_directory)?.iter().any(|name| name.ends_with(".sst")) {
        let path = kept_directory.display();
        return Err(io::Error::other(format!("path={path} holds the store of another conversion; move or delete it")));
    }
    // An earlier attempt has stopped before the exchange.
    ignore_not_found(fs::remove_dir_all(&kept_directory))?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(new_directory.join(TABLES_DIRECTORY_NAME))?;
    let store_directory = data_directory.join(STORE_DIRECTORY_NAME);
    for name in list_names(&store_directory)?.iter().filter(|name| name.ends_with(SPARE_SUFFIX)) {
        fs::remove_file(store_directory.join(name))?;
    }
    if plan.retention == Retention::Keep {
        let result = copy_directory(&data_directory.join(LOG_DIRECTORY_NAME), &kept_directory.join(LOG_DIRECTORY_NAME));
        // Whichever release starts next needs the space of a partial copy.
        result.inspect_err(|_| _ = fs::remove_dir_all(&kept_directory))?;
    }
    write_file(&new_directory.join(PLAN_FILE_NAME), &plan.encode_file())?;
    write_release_guard(&new_directory)?;
    [&kept_directory, data_directory].into_iter().try_for_each(sync_path)?;
    renameat_with(CWD, &store_directory, CWD, &new_directory, RenameFlags::EXCHANGE).map_err(|error| {
        io::Error::other(format!("it needs a file system that exchanges two names, such as ext4 or XFS: {error}"))
    })
}

/// Makes the exchange durable. A process can have stopped right after it.
pub(crate) fn sync_exchange(data_directory: &Path) -> io::Result<()> {
    ignore_not_found(sync_path(&data_directory.join(KEPT_DIRECTORY_NAME)))?;
    sync_path(data_directory)
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir(destination)?;
    for name in list_names(source)? {
        fs::copy(source.join(&name), destination.join(&name))?;
        sync_path(&destination.join(name))?;
    }
    sync_path(destination)
}

/// Removes an old store that is not kept, except its tables with damage.
fn remove_old_store(data_directory: &Path, plan: &Plan) -> io::Result<()> {
    let (kept_directory, directory) =
        (data_directory.join(KEPT_DIRECTORY_NAME), get_old_store_directory(data_directory));
    let damaged_tables = plan.store.tables.iter().filter(|table| plan.damage.has_table(table.number));
    let damaged_paths: BTreeSet<_> =
        damaged_tables.flat_map(|table| [table.get_path(&directory), table.get_metadata_path(&directory)]).collect();
    let paths = list_names(&directory)?.into_iter().map(|name| directory.join(name));
    let (kept_paths, other_paths): (Vec<_>, Vec<_>) = paths.partition(|path| damaged_paths.contains(path));
    if kept_paths.is_empty() {
        return ignore_not_found(fs::remove_dir_all(kept_directory));
    }
    ignore_not_found(fs::remove_dir_all(kept_directory.join(REMOVED_LOG_DIRECTORY_NAME)))?;
    other_paths.iter().filter(|path| !path.is_dir()).try_for_each(fs::remove_file)
}

/// Removes what remains of an old store that is not kept, and then the plan.
pub(crate) fn finish_conversion(data_directory: &Path, plan: &Plan) -> io::Result<()> {
    if !plan.is_old_store_kept(data_directory)? && !plan.store.has_unlisted_tables {
        remove_old_store(data_directory, plan)?;
        sync_path(data_directory)?;
    }
    let store_directory = data_directory.join(STORE_DIRECTORY_NAME);
    for name in [ACCEPTANCE_FILE_NAME, PARTIAL_PLAN_FILE_NAME] {
        ignore_not_found(fs::remove_file(store_directory.join(name)))?;
    }
    fs::remove_file(store_directory.join(PLAN_FILE_NAME))?;
    sync_path(&store_directory)
}
