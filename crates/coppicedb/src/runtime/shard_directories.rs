//! The directories of a node's shards: the data directory itself for shard 0, and `shard-N` in it for shard N.
//!
//! Invariant: every directory that exists is opened, whatever `--threads` is.

use coppicedb_disk::QUARANTINE_PREFIX;
use std::path::{Path, PathBuf};
use std::{fs, io};

const DIRECTORY_PREFIX: &str = "shard-";
/// A directory gets this extension before it is deleted, so that a partly deleted one is never opened.
const DELETED_EXTENSION: &str = "deleted";

pub fn get_shard_directory(data_directory: &Path, shard_index: usize) -> PathBuf {
    if shard_index == 0 {
        data_directory.into()
    } else {
        data_directory.join(format!("{DIRECTORY_PREFIX}{shard_index}"))
    }
}

/// Returns one more than the highest index of a shard in `data_directory`, and finishes interrupted deletions.
pub fn count_stored_shards(data_directory: &Path) -> io::Result<usize> {
    let mut shard_count = 1;
    if !data_directory.is_dir() {
        return Ok(shard_count);
    }
    for entry in fs::read_dir(data_directory)? {
        let name = entry?.file_name();
        let Some(suffix) = name.to_str().and_then(|name| name.strip_prefix(DIRECTORY_PREFIX)) else { continue };
        if let Ok(shard_index) = suffix.parse::<u8>() {
            shard_count = shard_count.max(usize::from(shard_index) + 1);
        } else if let Some((index, DELETED_EXTENSION)) = suffix.split_once('.')
            && index.parse::<u8>().is_ok()
        {
            fs::remove_dir_all(data_directory.join(name))?;
        }
    }
    Ok(shard_count)
}

/// Deletes the directory of an evacuated shard. Its quarantined data moves to `data_directory`.
pub fn delete_shard_directory(data_directory: &Path, shard_index: usize) -> io::Result<()> {
    assert!(shard_index > 0, "shard 0 is never retired");
    let directory = get_shard_directory(data_directory, shard_index);
    for entry in fs::read_dir(&directory)? {
        let name = entry?.file_name();
        if let Some(name) = name.to_str().filter(|name| name.starts_with(QUARANTINE_PREFIX)) {
            fs::rename(directory.join(name), data_directory.join(format!("{name}-{DIRECTORY_PREFIX}{shard_index}")))?;
        }
    }
    let deleted_directory = directory.with_extension(DELETED_EXTENSION);
    fs::rename(&directory, &deleted_directory)?;
    fs::File::open(data_directory)?.sync_all()?;
    fs::remove_dir_all(deleted_directory)
}
