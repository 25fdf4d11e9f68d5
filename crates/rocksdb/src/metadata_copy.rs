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
use xxhash_rust::xxh3::xxh3_64;

const FILE_NAME: &str = "checkpoint";
const PENDING_FILE_NAME: &str = "checkpoint.pending";

pub(crate) struct MetadataCopy {
    log_directory: PathBuf,
}

impl MetadataCopy {
    pub fn new(log_directory: &Path) -> Self {
        Self { log_directory: log_directory.to_owned() }
    }

    /// Returns `None` if the copy is absent or fails its checksum.
    pub fn read_metadata(&self) -> Option<Bytes> {
        let contents = fs::read(self.log_directory.join(FILE_NAME)).ok()?;
        let (metadata, checksum) = contents.split_last_chunk()?;
        (xxh3_64(metadata).to_le_bytes() == *checksum).then(|| Bytes::copy_from_slice(metadata))
    }

    /// Returns whether the store can hold a later checkpoint than the copy.
    pub fn is_update_pending(&self) -> bool {
        self.log_directory.join(PENDING_FILE_NAME).exists()
    }

    /// Is called before `metadata` is written to the store.
    pub fn begin_update(&self, metadata: &[u8]) -> Result<(), StorageError> {
        self.change_directory(|| {
            let mut file = fs::File::create(self.log_directory.join(PENDING_FILE_NAME))?;
            file.write_all(metadata)?;
            file.write_all(&xxh3_64(metadata).to_le_bytes())?;
            file.sync_data()
        })
    }

    /// Is called once the store holds the metadata of [`Self::begin_update`].
    pub fn commit_update(&self) -> Result<(), StorageError> {
        self.change_directory(|| {
            fs::rename(self.log_directory.join(PENDING_FILE_NAME), self.log_directory.join(FILE_NAME))
        })
    }

    /// Makes the copy equal the store's `metadata`. After a failed checkpoint, as on a full disk, that needs no space.
    pub fn restore_copy(&self, metadata: &[u8]) -> Result<(), StorageError> {
        if self.read_metadata().as_deref() == Some(metadata) {
            return self.change_directory(|| fs::remove_file(self.log_directory.join(PENDING_FILE_NAME)));
        }
        self.begin_update(metadata)?;
        self.commit_update()
    }

    /// Runs `change`, and syncs the directory.
    fn change_directory(&self, change: impl FnOnce() -> io::Result<()>) -> Result<(), StorageError> {
        let operation =
            format!("cannot copy the checkpoint metadata to log_directory={}", self.log_directory.display());
        let result = change().and_then(|()| fs::File::open(&self.log_directory)?.sync_all());
        result.map_err(|error| StorageError::from_io(&operation, &error))
    }
}
