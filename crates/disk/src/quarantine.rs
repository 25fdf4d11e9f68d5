//! The subdirectories of a data directory that hold damaged data.

use std::path::Path;
use std::{fs, io};

/// Starts the name of each entry with quarantined data. The Unix time in milliseconds follows.
pub const QUARANTINE_PREFIX: &str = "damaged-";
/// An empty file in a quarantine whose replicas have kept their ids, and are being copied from their peers.
pub const REPLACED_MARKER_NAME: &str = "replaced";

/// Removes the latest quarantine if the current store has replaced it. Any other can hold groups that the node has left.
pub(crate) fn remove_replaced_store(data_directory: &Path) -> io::Result<()> {
    let mut times = Vec::new();
    for entry in fs::read_dir(data_directory)? {
        times.extend(
            entry?.file_name().to_str().and_then(|name| name.strip_prefix(QUARANTINE_PREFIX)?.parse::<u64>().ok()),
        );
    }
    let Some(unix_ms) = times.into_iter().max() else { return Ok(()) };
    let path = data_directory.join(format!("{QUARANTINE_PREFIX}{unix_ms}"));
    if path.join(REPLACED_MARKER_NAME).try_exists()? {
        tracing::warn!(path = %path.display(), "the disk is full; removing the damaged store, whose groups are intact elsewhere");
        // The marker goes last, so that the next process finishes an interrupted removal.
        let store_directory = path.join(crate::STORE_DIRECTORY_NAME);
        crate::file_system::ignore_not_found(fs::remove_dir_all(store_directory))?;
        fs::remove_dir_all(path)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_only_the_latest_quarantine_is_removed_and_only_if_it_was_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let names = ["damaged-9", "damaged-10", "damaged-11", "damaged-12-shard-1"];
        for name in names {
            fs::create_dir_all(directory.path().join(name).join("store")).unwrap();
            if name != "damaged-10" {
                fs::write(directory.path().join(name).join(REPLACED_MARKER_NAME), "").unwrap();
            }
        }
        (0..2).for_each(|_| remove_replaced_store(directory.path()).unwrap());
        assert_eq!(names.map(|name| directory.path().join(name).exists()), [true, true, false, true]);
    }
}
