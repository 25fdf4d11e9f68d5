//! Errors of table files and of the jobs that read and write them.

use std::io;

use coppicedb_storage::{OpenError, StorageError};

/// A failed operation on the store's files.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The volume has no free space. The operation can be repeated.
    #[error("no free disk space: {0}")]
    NoSpace(String),
    /// A data block is missing, is unreadable or fails its checksum, in repeated reads.
    #[error("block_index={block_index} of table_number={table_number} is damaged")]
    DamagedBlock {
        /// See [`crate::directory::TableId::number`].
        table_number: u64,
        /// The position of the block among the table's data blocks.
        block_index: u32,
    },
    /// A table's tail, a key file or a manifest is missing, is unreadable or fails its checksum.
    #[error("{0}")]
    DamagedMetadata(String),
    /// Any other failure, including a failed sync. The node must stop.
    #[error("{0}")]
    Io(String),
}

impl StoreError {
    /// Classifies the `error` of `operation`, which must be safe to repeat if the volume was full.
    pub fn from_io(operation: impl std::fmt::Display, error: &io::Error) -> Self {
        let message = format!("{operation}: {error}");
        if StorageError::is_resource_exhausted(error) { Self::NoSpace(message) } else { Self::Io(message) }
    }
}

impl From<StoreError> for StorageError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::NoSpace(message) => Self::NoSpace(message),
            StoreError::DamagedBlock { .. } | StoreError::DamagedMetadata(_) => Self::Damaged(error.to_string()),
            StoreError::Io(message) => Self::Io(message),
        }
    }
}

impl From<StoreError> for OpenError {
    fn from(error: StoreError) -> Self {
        StorageError::from(error).into()
    }
}
