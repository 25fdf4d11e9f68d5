//! The directories of a conversion, and the files that keep earlier releases from opening a native store.
//!
//! Invariant: one atomic exchange turns `store` from the old store into a native one that holds the plan of its
//! conversion. The plan is removed last, and no engine opens the directory while it exists.

use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use coppicedb_storage::OpenError;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::old::manifest::{COMPARATOR_TAG, encode_log};
use crate::old::{OldStore, list_names};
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

/// The part of a conversion that never changes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    pub store: OldStore,
    pub retention: Retention,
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
        postcard::from_bytes(data).map_err(|error| OpenError::Io(describe_cause(&error)))
    }

    fn encode_file(&self) -> Vec<u8> {
        let mut data = postcard::to_stdvec(self).expect("a plan has no type that postcard refuses");
        data.extend(xxh3_64(&data).to_le_bytes());
        data.repeat(2)
    }
}

pub(crate) fn get_old_store_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(KEPT_DIRECTORY_NAME).join(STORE_DIRECTORY_NAME)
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
    exchange_stores(data_directory, &Plan { store: inspection.store, retention }).map_err(|error| {
        OpenError::Io(format!("cannot begin to convert data_directory={}: {error}", data_directory.display()))
    })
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
        copy_directory(&data_directory.join(LOG_DIRECTORY_NAME), &kept_directory.join(LOG_DIRECTORY_NAME))?;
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

/// Removes what remains of an old store that is not kept, and then the plan.
pub(crate) fn finish_conversion(data_directory: &Path, plan: &Plan) -> io::Result<()> {
    if plan.retention == Retention::Release && !plan.store.has_unlisted_tables {
        ignore_not_found(fs::remove_dir_all(data_directory.join(KEPT_DIRECTORY_NAME)))?;
        sync_path(data_directory)?;
    }
    let store_directory = data_directory.join(STORE_DIRECTORY_NAME);
    fs::remove_file(store_directory.join(PLAN_FILE_NAME))?;
    sync_path(&store_directory)
}
