//! A copy of the checkpoint metadata beside the log. With it, a node keeps its id, its votes and its Raft logs when the
//! store is damaged.
//!
//! Invariant: the copy equals the store's metadata unless the pending file exists. It is then at most one checkpoint
//! older, and the log still holds the records since.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use coppicedb_storage::StorageError;
use coppicedb_store::directory;
use xxhash_rust::xxh3::xxh3_64;

use crate::read_confirmation::{DeviceFile, confirm_unreadable, is_invalid, is_unreadable};

const FILE_NAME: &str = "checkpoint";
const PENDING_FILE_NAME: &str = "checkpoint.pending";

pub(crate) struct MetadataCopy {
    log_directory: PathBuf,
}

impl MetadataCopy {
    pub fn new(log_directory: &Path) -> Self {
        Self { log_directory: log_directory.to_owned() }
    }

    /// Returns the argument of an unfinished `begin_update`, if it was written in full.
    pub fn read_pending_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        self.read_file(PENDING_FILE_NAME)
    }

    fn read_file(&self, name: &str) -> Result<Option<Bytes>, StorageError> {
        let read_copy = || {
            let file = DeviceFile::open(&self.log_directory.join(name))?;
            match file.read_bytes(0..file.size_bytes)?.split_last_chunk() {
                Some((metadata, checksum)) if xxh3_64(metadata).to_le_bytes() == *checksum => {
                    Ok(Bytes::copy_from_slice(metadata))
                }
                _ => Err(io::ErrorKind::InvalidData.into()),
            }
        };
        match confirm_unreadable(&self.log_directory, read_copy) {
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_invalid(&error) || is_unreadable(&error) => {
                Ok(None)
            }
            result => result.map(Some).map_err(|error| self.describe_read_error(&error)),
        }
    }

    fn describe_read_error(&self, error: &io::Error) -> StorageError {
        let directory = self.log_directory.display();
        StorageError::Io(format!("cannot read the checkpoint metadata in log_directory={directory}: {error}"))
    }

    /// Runs `change`, and syncs the directory.
    fn change_directory(&self, change: impl FnOnce() -> io::Result<()>) -> Result<(), StorageError> {
        let operation =
            format!("cannot copy the checkpoint metadata to log_directory={}", self.log_directory.display());
        let result = change().and_then(|()| fs::File::open(&self.log_directory)?.sync_all());
        result.map_err(|error| StorageError::from_io(&operation, &error))
    }
}

impl directory::MetadataCopy for MetadataCopy {
    /// Returns `None` if the copy is absent, or if repeated reads show that it is damaged.
    fn read_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        self.read_file(FILE_NAME)
    }

    /// Returns whether the store can hold a later checkpoint than the copy.
    fn is_update_pending(&self) -> Result<bool, StorageError> {
        self.log_directory.join(PENDING_FILE_NAME).try_exists().map_err(|error| self.describe_read_error(&error))
    }

    /// Is called before `metadata` is written to the store.
    fn begin_update(&self, metadata: &[u8]) -> Result<(), StorageError> {
        self.change_directory(|| {
            // The store can already hold `metadata`, so a repetition must not truncate the file.
            let path = self.log_directory.join(PENDING_FILE_NAME);
            let mut file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
            file.write_all(metadata)?;
            file.write_all(&xxh3_64(metadata).to_le_bytes())?;
            file.set_len((metadata.len() + size_of::<u64>()) as u64)?;
            file.sync_data()
        })
    }

    /// Is called once the store holds the metadata of [`Self::begin_update`].
    fn commit_update(&self) -> Result<(), StorageError> {
        self.change_directory(|| {
            fs::rename(self.log_directory.join(PENDING_FILE_NAME), self.log_directory.join(FILE_NAME))
        })
    }

    /// Makes the copy equal the store's `metadata`. After a failed checkpoint, as on a full disk, that needs no space.
    fn restore_copy(&self, metadata: &[u8]) -> Result<(), StorageError> {
        if self.read_metadata()?.as_deref() == Some(metadata) {
            return self.change_directory(|| fs::remove_file(self.log_directory.join(PENDING_FILE_NAME)));
        }
        self.begin_update(metadata)?;
        self.commit_update()
    }
}
