//! The interface to the directory that holds a store's files. [`crate::memory`] implements it in memory.

use std::any::Any;
use std::fmt;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_storage::{DiskUsage, StorageError};
use serde::{Deserialize, Serialize};

use crate::StoreError;

/// Identifies a table and its key file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableId {
    /// Names the files.
    pub number: u64,
    /// A random seed for the checksums, so that the blocks of any other file fail them.
    pub checksum_seed: u64,
}

/// The name of a file in a [`Directory`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileName {
    /// One of the copies of the manifest.
    Manifest(u8),
    /// The table with this number.
    Table(u64),
    /// The key file of the table with this number.
    Keys(u64),
}

impl FileName {
    /// Reverses the [`fmt::Display`] implementation.
    pub fn parse_name(text: &str) -> Option<Self> {
        let name = match text.split_once('.')? {
            (number, "manifest") => Self::Manifest(number.parse().ok()?),
            (number, "table") => Self::Table(number.parse().ok()?),
            (number, "keys") => Self::Keys(number.parse().ok()?),
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Manifest(number) => write!(formatter, "{number}.manifest"),
            Self::Table(number) => write!(formatter, "{number}.table"),
            Self::Keys(number) => write!(formatter, "{number}.keys"),
        }
    }
}

/// The reason for a transfer. A real directory paces all but [`Self::Request`] by pausing the calling thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoPurpose {
    /// A read through the `Engine` interface, or a part of the start.
    Request,
    /// The tables of a checkpoint.
    Checkpoint,
    /// A merge of checkpoint tables.
    CheckpointMerge,
    /// A merge within a slice.
    SliceMerge,
    /// A merge whose only purpose is to free disk space.
    Reclaim,
    /// The copy of a store to or from another node. Its owner paces it.
    Copy,
    /// The verification of checksums. Such a read bypasses the page cache.
    Scrub,
}

/// A finished file, open for reading. It is neither removed nor reused while a reference to it exists.
pub trait File: Any + Send + Sync {
    /// Returns the length that the file had when it was opened.
    fn get_size_bytes(&self) -> u64;
    /// Makes the next reads see what the device holds.
    fn evict_cached_pages(&self) {}
}

/// Writes a new file from start to end. It buffers the data, and aligns its transfers itself.
pub trait FileWriter: Send {
    /// Appends `data` of any length. After an error the writer can only be dropped.
    fn append_data(&mut self, data: &[u8]) -> io::Result<()>;
    /// Makes the contents durable, but not the name. The file can be longer than the appended data.
    fn finish_file(self: Box<Self>) -> io::Result<Arc<dyn File>>;
}

/// One read of [`Directory::read_batch`].
pub struct ReadRequest<'a> {
    /// A file of the same directory.
    pub file: &'a dyn File,
    /// A multiple of [`Directory::get_read_alignment`].
    pub offset: u64,
    /// Its address and length are multiples of [`Directory::get_read_alignment`].
    pub buffer: &'a mut [u8],
    /// The number of bytes read, which is less than requested only at the end of the file. `InvalidData` means that
    /// the device works, but can never read some part of the range.
    pub result: io::Result<usize>,
}

impl<'a> ReadRequest<'a> {
    /// Returns a request that has not run yet.
    pub fn new(file: &'a dyn File, offset: u64, buffer: &'a mut [u8]) -> Self {
        Self { file, offset, buffer, result: Ok(0) }
    }
}

/// The directory of one shard's tables.
pub trait Directory: Send + Sync {
    /// Returns the name of every file.
    fn list_files(&self) -> io::Result<Vec<FileName>>;
    /// Opens a file for reading. A missing one is `NotFound`.
    fn open_file(&self, name: FileName) -> io::Result<Arc<dyn File>>;
    /// Creates a file, or replaces one without changing what its readers see. Until it is finished it can hold the
    /// bytes of a removed file of about `expected_bytes`.
    fn create_file(&self, name: FileName, expected_bytes: u64, purpose: IoPurpose) -> io::Result<Box<dyn FileWriter>>;
    /// Durably writes `data` at the start of a file, and creates the file if it is absent. The file does not shrink, so
    /// data of the same length needs no free space. A crash can leave any mixture of the old and new sectors.
    fn overwrite_file(&self, name: FileName, data: &[u8]) -> io::Result<()>;
    /// Frees what an existing file has beyond `size_bytes`. A crash can undo that.
    fn shrink_file(&self, name: FileName, size_bytes: u64) -> io::Result<()>;
    /// Removes a file if it exists. No [`File`] of it may remain, because its space can be overwritten at once.
    fn remove_file(&self, name: FileName) -> io::Result<()>;
    /// Makes earlier creations and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns a power of two, at most [`coppicedb_storage::BLOCK_BYTES`].
    fn get_read_alignment(&self) -> usize;
    /// Runs any number of `requests` with one wait for the disk, and sets their results.
    fn read_batch(&self, requests: &mut [ReadRequest<'_>], purpose: IoPurpose);
    /// Returns the size of this store's share of the volume, and the space that new files can take.
    fn get_usage(&self) -> io::Result<DiskUsage>;
    /// Returns a random number that no copy of this directory will ever be given.
    fn generate_nonce(&self) -> u64;
}

/// The two empty files of a new table.
pub struct TableOutput {
    /// The identity of the table.
    pub id: TableId,
    /// Writes [`FileName::Table`].
    pub table_writer: Box<dyn FileWriter>,
    /// Writes [`FileName::Keys`].
    pub keys_writer: Box<dyn FileWriter>,
}

/// Creates the output tables of one job, and removes them if the job's result is not committed.
pub trait TableAllocator {
    /// Creates the files of a table of about `expected_bytes`.
    fn create_table(&mut self, expected_bytes: u64) -> Result<TableOutput, StoreError>;
}

/// A copy of the checkpoint metadata outside the [`Directory`]. It shows whether the manifest has the last checkpoint,
/// and it lets a node keep its identity and its log when all tables are lost.
pub trait MetadataCopy: Send + Sync {
    /// Returns `None` if the copy is absent or damaged.
    fn read_metadata(&self) -> Result<Option<Bytes>, StorageError>;
    /// Returns whether an update has begun and was not committed.
    fn is_update_pending(&self) -> Result<bool, StorageError>;
    /// Durably prepares the replacement of the copy with `metadata`.
    fn begin_update(&self, metadata: &[u8]) -> Result<(), StorageError>;
    /// Durably completes that replacement, and needs no free space.
    fn commit_update(&self) -> Result<(), StorageError>;
    /// Makes the copy equal `metadata`, and ends a pending update.
    fn restore_copy(&self, metadata: &[u8]) -> Result<(), StorageError>;
}
