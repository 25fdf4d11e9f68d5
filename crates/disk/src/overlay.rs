//! A data directory that shows the files of another one, so that a salvage can recover it without changing it.
//!
//! Its tables and log segments are symbolic links, and nothing is merged, so it needs little space. The store of an
//! earlier release is converted into it, which takes the size of that store.
//!
//! Invariant: no write goes through a link. A manifest file or a free segment is first replaced with a new file.

use std::os::unix::fs::symlink;
use std::path::Path;
use std::{fs, io};

use coppicedb_converter::{StoreState, detect_state};
use coppicedb_store::directory::FileName;

use crate::engine::TABLES_DIRECTORY_NAME;
use crate::file_system::{DirectoryLock, POSITION_FILE_NAME};
use crate::{LOCK_FILE_NAME, LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME, take_lock};

/// An empty file in the store of an overlay.
const MARKER_NAME: &str = "overlay";

/// Keeps nodes from starting on the source of an overlay, until it is dropped.
pub struct SourceLock {
    _lock: Option<DirectoryLock>,
}

/// Fills the empty `overlay_directory` for [`crate::open_disk`]. `source_directory` can be read-only.
pub fn create_overlay(source_directory: &Path, overlay_directory: &Path) -> io::Result<SourceLock> {
    let source_directory = source_directory.canonicalize()?;
    let lock = match fs::File::open(source_directory.join(LOCK_FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        result => Some(take_lock(result?)?),
    };
    if detect_state(&source_directory)? == StoreState::Converting {
        return Err(io::Error::other("the conversion of its store is unfinished; start a node on it to finish that"));
    }
    for directory_name in [LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME] {
        let directory = overlay_directory.join(directory_name);
        fs::create_dir(&directory)?;
        for entry in fs::read_dir(source_directory.join(directory_name))? {
            let entry = entry?;
            let (source_path, path) = (entry.path(), directory.join(entry.file_name()));
            let name = entry.file_name().to_string_lossy().into_owned();
            let has_suffix = [".segment", ".sst", ".metadata"].iter().any(|suffix| name.ends_with(suffix));
            if has_suffix || ["checkpoint", "CURRENT"].contains(&&*name) {
                symlink(source_path, path)?;
            } else if name.contains("MANIFEST-")
                || [POSITION_FILE_NAME, "checkpoint.pending", "saved-CURRENT"].contains(&&*name)
            {
                // These can be opened for writing. One that is unreadable stays as a truncated file.
                match fs::copy(source_path, &path) {
                    Err(error) if !crate::read_confirmation::is_unreadable(&error) => return Err(error),
                    _ => fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o600))?,
                }
            }
        }
    }
    let tables_path = Path::new(STORE_DIRECTORY_NAME).join(TABLES_DIRECTORY_NAME);
    if source_directory.join(&tables_path).try_exists()? {
        fs::create_dir(overlay_directory.join(&tables_path))?;
        for entry in fs::read_dir(source_directory.join(&tables_path))? {
            let entry = entry?;
            if entry.file_name().to_str().and_then(FileName::parse_name).is_some() {
                symlink(entry.path(), overlay_directory.join(&tables_path).join(entry.file_name()))?;
            }
        }
    }
    mark_overlay(&overlay_directory.join(STORE_DIRECTORY_NAME))?;
    Ok(SourceLock { _lock: lock })
}

pub(crate) fn mark_overlay(store_directory: &Path) -> io::Result<()> {
    fs::write(store_directory.join(MARKER_NAME), "")
}

pub(crate) fn is_overlay(store_directory: &Path) -> bool {
    store_directory.join(MARKER_NAME).exists()
}
