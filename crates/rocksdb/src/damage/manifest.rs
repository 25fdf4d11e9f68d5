//! Undoes what a failed attempt to open a store has done to its manifest.
//!
//! RocksDB takes some wrong reads for a torn last record, and replaces the manifest with one that lacks the rest.

use std::path::{Path, PathBuf};
use std::{fs, io};

const SAVED_PREFIX: &str = "saved-";
const CURRENT_FILE_NAME: &str = "CURRENT";

/// Second names of the manifests and of the file that selects one, until it is dropped.
pub(super) struct SavedManifest {
    directory: PathBuf,
    /// [`CURRENT_FILE_NAME`] is the last.
    names: Vec<String>,
}

fn list_names(directory: &Path, prefix: &str) -> io::Result<Vec<String>> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    Ok(names.collect::<io::Result<Vec<_>>>()?.into_iter().filter(|name| name.starts_with(prefix)).collect())
}

impl SavedManifest {
    /// Fails in a new store, and can fail on a full disk.
    pub fn save_files(directory: &Path) -> io::Result<Self> {
        list_names(directory, SAVED_PREFIX)?.iter().try_for_each(|name| fs::remove_file(directory.join(name)))?;
        let mut names = list_names(directory, "MANIFEST-")?;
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
        let new_names = list_names(&self.directory, "MANIFEST-")?.into_iter().filter(|name| !self.names.contains(name));
        new_names.map(|name| self.directory.join(name)).try_for_each(fs::remove_file)
    }
}

impl Drop for SavedManifest {
    fn drop(&mut self) {
        self.names.iter().for_each(|name| _ = fs::remove_file(self.get_saved_path(name)));
    }
}
