//! The manifest's copy, the file that selects a manifest, and the undoing of what a failed attempt to open a store has
//! done to them. RocksDB takes some wrong reads for a torn last record, and replaces the manifest with one that lacks
//! the rest.
//!
//! Invariant: neither file of a manifest is trusted by itself. The store opens only if its table files exist and hold
//! the last checkpoint.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::TABLE_SUFFIX;
use crate::file_system::ignore_not_found;
use crate::read_confirmation::{DeviceFile, confirm_unreadable, is_invalid, is_unreadable};

const SAVED_PREFIX: &str = "saved-";
const CURRENT_FILE_NAME: &str = "CURRENT";
const MANIFEST_PREFIX: &str = "MANIFEST-";
/// Follows the name of a manifest in that of its copy.
const COPY_SUFFIX: &str = ".copy";

/// The file of the current manifest that RocksDB reads. It writes both.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ManifestSource {
    Original,
    Copy,
}

pub(super) fn has_manifest_copy(directory: &Path) -> io::Result<bool> {
    Ok(list_names(directory, MANIFEST_PREFIX)?.iter().any(|name| name.ends_with(COPY_SUFFIX)))
}

/// Returns whether the two files of some manifest have different contents.
pub(super) fn has_differing_copy(directory: &Path) -> io::Result<bool> {
    let read_file = |name: &str| fs::read(directory.join(name)).ok();
    let names = list_names(directory, MANIFEST_PREFIX)?;
    Ok(names.iter().any(|name| name.strip_suffix(COPY_SUFFIX).is_some_and(|other| read_file(other) != read_file(name))))
}

/// Removes each copy whose manifest was missing when RocksDB replaced it. The store must have opened.
pub(crate) fn remove_obsolete_manifest_copies(directory: &Path) -> io::Result<()> {
    for name in list_names(directory, MANIFEST_PREFIX)? {
        if let Some(original_name) = name.strip_suffix(COPY_SUFFIX)
            && !directory.join(original_name).try_exists()?
        {
            ignore_not_found(fs::remove_file(directory.join(name)))?;
        }
    }
    Ok(())
}

/// Returns the number in the `name` of a manifest or of its copy.
fn parse_manifest_number(name: &str) -> Option<u64> {
    name.trim_end_matches(COPY_SUFFIX).strip_prefix(MANIFEST_PREFIX)?.parse().ok()
}

/// Returns whether the newest manifest with records has no copy. This release creates the copy before the first record.
fn is_last_opened_by_earlier_release(directory: &Path) -> io::Result<bool> {
    let names = list_names(directory, MANIFEST_PREFIX)?;
    let manifests: BTreeSet<_> = names.iter().filter_map(|name| Some((parse_manifest_number(name)?, name))).collect();
    for (_, name) in manifests.into_iter().rev() {
        let is_copy = name.ends_with(COPY_SUFFIX);
        if is_copy || fs::metadata(directory.join(name))?.len() > 0 {
            return Ok(!is_copy);
        }
    }
    Ok(false)
}

/// Selects the newest manifest if the store has table files, and repeated reads show that `CURRENT` selects none.
pub(super) fn repair_current_file(directory: &Path) -> io::Result<()> {
    let names = list_names(directory, "")?;
    let numbers: BTreeSet<_> = names.iter().filter_map(|name| parse_manifest_number(name)).collect();
    let Some(last_number) = numbers.last().filter(|_| names.iter().any(|name| name.ends_with(TABLE_SUFFIX))) else {
        return Ok(());
    };
    let encode_contents = |number: &u64| format!("{MANIFEST_PREFIX}{number:06}\n").into_bytes();
    let path = directory.join(CURRENT_FILE_NAME);
    let verify_file = || {
        let file = DeviceFile::open(&path)?;
        let contents = file.read_bytes(0..file.size_bytes)?;
        let is_valid = numbers.iter().any(|number| encode_contents(number) == contents);
        if is_valid { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
    };
    match confirm_unreadable(directory, verify_file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_invalid(&error) || is_unreadable(&error) => {}
        result => return result,
    }
    tracing::error!(path = %path.display(), last_number, "the file selects no manifest; selecting the newest");
    let new_path = path.with_extension("new");
    let mut file = fs::File::create(&new_path)?;
    file.write_all(&encode_contents(last_number))?;
    file.sync_data()?;
    fs::rename(new_path, path)?;
    sync_directory(directory)
}

/// Second names of the manifests and of the file that selects one, during an attempt to open the store.
///
/// Invariant: the second name of `CURRENT` is durably created last and removed first. While it exists, no attempt has
/// succeeded since the save, and so no table file was deleted or added by a checkpoint, unless an earlier release has
/// opened the store.
pub(super) struct SavedManifest {
    directory: PathBuf,
    manifest_names: Vec<String>,
}

pub(super) fn list_names(directory: &Path, prefix: &str) -> io::Result<Vec<String>> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    Ok(names.collect::<io::Result<Vec<_>>>()?.into_iter().filter(|name| name.starts_with(prefix)).collect())
}

fn get_saved_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{SAVED_PREFIX}{name}"))
}

pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    fs::File::open(directory)?.sync_all()
}

/// Undoes an attempt whose files are still saved, also one of a process that was killed. The store must be closed.
pub(super) fn restore_saved_files(directory: &Path) -> io::Result<()> {
    if get_saved_path(directory, CURRENT_FILE_NAME).symlink_metadata().is_ok()
        && !is_last_opened_by_earlier_release(directory)?
    {
        let saved_names = list_names(directory, &format!("{SAVED_PREFIX}{MANIFEST_PREFIX}"))?;
        for name in saved_names.iter().map(|name| &name[SAVED_PREFIX.len()..]).chain([CURRENT_FILE_NAME]) {
            fs::rename(get_saved_path(directory, name), directory.join(name))?;
            sync_directory(directory)?;
        }
    }
    remove_saved_files(directory)
}

/// Makes what an attempt has done permanent. Nothing else may change the store before this has succeeded.
pub(super) fn remove_saved_files(directory: &Path) -> io::Result<()> {
    ignore_not_found(fs::remove_file(get_saved_path(directory, CURRENT_FILE_NAME)))?;
    sync_directory(directory)?;
    list_names(directory, SAVED_PREFIX)?.iter().try_for_each(|name| fs::remove_file(directory.join(name)))
}

impl SavedManifest {
    /// Fails in a new store, and can fail on a full disk. No file may be saved yet.
    pub fn save_files(directory: &Path) -> io::Result<Self> {
        let manifest_names = list_names(directory, MANIFEST_PREFIX)?;
        let save_file = |name: &str| fs::hard_link(directory.join(name), get_saved_path(directory, name));
        manifest_names.iter().try_for_each(|name| save_file(name))?;
        sync_directory(directory)?;
        save_file(CURRENT_FILE_NAME)?;
        sync_directory(directory)?;
        Ok(Self { directory: directory.to_owned(), manifest_names })
    }

    /// Removes the manifests of the attempt, after [`restore_saved_files`].
    pub fn remove_new_manifests(self) -> io::Result<()> {
        let mut names = list_names(&self.directory, MANIFEST_PREFIX)?;
        names.retain(|name| !self.manifest_names.contains(name));
        names.iter().try_for_each(|name| fs::remove_file(self.directory.join(name)))
    }
}
