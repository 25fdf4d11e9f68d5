//! Reads a data directory's format version without opening the directory, which would upgrade it.

use std::path::Path;
use std::{fs, io};

use coppicedb_storage::{StorageError, decode_format_version};
use coppicedb_store::directory::MetadataCopy as _;

use crate::LOG_DIRECTORY_NAME;
use crate::file_system::SEGMENT_SUFFIX;
use crate::metadata_copy::MetadataCopy;

/// The result of [`read_stored_format`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredFormat {
    /// The directory is absent, or has neither a log nor checkpoint metadata.
    Empty,
    /// The directory has this format version.
    Version(u32),
    /// The directory has a log but no valid copy of the checkpoint metadata. Either its version is below 4, or the copy
    /// is damaged.
    Unknown,
}

/// Returns the format of one shard's `data_directory`. Changes no data and takes no lock.
pub fn read_stored_format(data_directory: &Path) -> Result<StoredFormat, StorageError> {
    let log_directory = data_directory.join(LOG_DIRECTORY_NAME);
    let entries = match fs::read_dir(&log_directory).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Ok(entries) => entries,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(StoredFormat::Empty),
        Err(error) => {
            let operation = format!("cannot list log_directory={}", log_directory.display());
            return Err(StorageError::from_io(&operation, &error));
        }
    };
    let has_segments = entries.iter().any(|entry| entry.file_name().to_string_lossy().ends_with(SEGMENT_SUFFIX));
    Ok(match MetadataCopy::new(&log_directory).read_metadata()?.as_deref().and_then(decode_format_version) {
        Some(format_version) => StoredFormat::Version(format_version),
        None if has_segments => StoredFormat::Unknown,
        None => StoredFormat::Empty,
    })
}
