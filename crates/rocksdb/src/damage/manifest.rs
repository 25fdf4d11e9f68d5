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

/// Removes each copy whose manifest was missing when RocksDB replaced it. The store must have opened.
pub(crate) fn remove_obsolete_manifest_copies(directory: &Path) -> io::Result<()> {
    for name in list_names(directory, MANIFEST_PREFIX)? {
        if let Some(original_name) = name.strip_suffix(COPY_SUFFIX)
            && !directory.join(original_name).try_exists()?
        {
            crate::file_system::ignore_not_found(fs::remove_file(directory.join(name)))?;
        }
    }
    Ok(())
}

/// Selects the newest manifest if the store has table files, and repeated reads show that `CURRENT` selects none.
pub(super) fn repair_current_file(directory: &Path) -> io::Result<()> {
    let names = list_names(directory, "")?;
    let parse_number = |name: &str| name.strip_prefix(MANIFEST_PREFIX)?.parse::<u64>().ok();
    let numbers: BTreeSet<_> =
        names.iter().filter_map(|name| parse_number(name.trim_end_matches(COPY_SUFFIX))).collect();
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
    fs::File::open(directory)?.sync_all()
}

/// Second names of the manifests and of the file that selects one, until it is dropped.
pub(super) struct SavedManifest {
    directory: PathBuf,
    /// [`CURRENT_FILE_NAME`] is the last.
    names: Vec<String>,
}

pub(super) fn list_names(directory: &Path, prefix: &str) -> io::Result<Vec<String>> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    Ok(names.collect::<io::Result<Vec<_>>>()?.into_iter().filter(|name| name.starts_with(prefix)).collect())
}

impl SavedManifest {
    /// Fails in a new store, and can fail on a full disk.
    pub fn save_files(directory: &Path) -> io::Result<Self> {
        list_names(directory, SAVED_PREFIX)?.iter().try_for_each(|name| fs::remove_file(directory.join(name)))?;
        let mut names = list_names(directory, MANIFEST_PREFIX)?;
        names.push(CURRENT_FILE_NAME.to_owned());
        let saved = Self { directory: directory.to_owned(), names };
        saved.names.iter().try_for_each(|name| fs::hard_link(directory.join(name), saved.get_saved_path(name)))?;
        Ok(saved)
    }

    fn get_saved_path(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{SAVED_PREFIX}{name}"))
    }

    /// The store must be closed, and no table file deleted since [`Self::save_files`].
    pub fn restore_files(self) -> io::Result<()> {
        for name in &self.names {
            fs::rename(self.get_saved_path(name), self.directory.join(name))?;
            fs::File::open(&self.directory)?.sync_all()?;
        }
        let new_names =
            list_names(&self.directory, MANIFEST_PREFIX)?.into_iter().filter(|name| !self.names.contains(name));
        new_names.map(|name| self.directory.join(name)).try_for_each(fs::remove_file)
    }
}

impl Drop for SavedManifest {
    fn drop(&mut self) {
        self.names.iter().for_each(|name| _ = fs::remove_file(self.get_saved_path(name)));
    }
}
