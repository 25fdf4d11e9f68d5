//! Tells damage from a transient failure of a read.
//!
//! Invariant: stored data counts as damaged only after repeated reads of the device have failed, and as unreadable for
//! good only if the device has meanwhile answered another read.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

pub(crate) use coppicedb_storage::is_unreadable;
use coppicedb_storage::{AlignedBuffer, BLOCK_BYTES, StorageError};

use crate::tables::TableReader;

/// The delays before the further reads of data that has failed its checksum.
pub(crate) const INVALID_DATA_DELAYS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(20)];
/// Likewise after an error that [`is_unreadable`] accepts.
pub(crate) const UNREADABLE_DATA_DELAYS: [Duration; 3] =
    [Duration::from_millis(50), Duration::from_millis(200), Duration::from_secs(1)];

/// Ends the name under which a file with unreadable sectors is kept, since they can become readable again.
pub(crate) const UNREADABLE_EXTENSION: &str = "unreadable";

pub(crate) fn is_invalid(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// Repeats `read` while the data is unreadable or invalid, until one of the two has exhausted its delays.
pub(crate) fn retry_read<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut invalid_data_delays = INVALID_DATA_DELAYS.into_iter();
    let mut unreadable_data_delays = UNREADABLE_DATA_DELAYS.into_iter();
    loop {
        let result = read();
        let delay = match &result {
            Err(error) if is_invalid(error) => invalid_data_delays.next(),
            Err(error) if is_unreadable(error) => unreadable_data_delays.next(),
            _ => None,
        };
        let Some(delay) = delay else { return result };
        thread::sleep(delay);
    }
}

/// A file whose reads bypass the page cache.
pub(crate) struct DeviceFile {
    reader: Arc<TableReader>,
    pub size_bytes: u64,
}

impl DeviceFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let reader = TableReader::open(path, true).or_else(|_| TableReader::open(path, false))?;
        Ok(Self { reader, size_bytes: path.metadata()?.len() })
    }

    /// Fails with `InvalidData` if the file ends before `offsets` does.
    pub fn read_bytes(&self, offsets: Range<u64>) -> io::Result<Vec<u8>> {
        let start = offsets.start - offsets.start % BLOCK_BYTES as u64;
        let mut buffer = AlignedBuffer::default();
        let blocks = buffer.get_blocks(((offsets.end - start) as usize).next_multiple_of(BLOCK_BYTES));
        self.reader.evict_cached_pages();
        let read_bytes = self.reader.read_blocking(start, blocks)?;
        let data = blocks[..read_bytes].get((offsets.start - start) as usize..(offsets.end - start) as usize);
        let describe_error = || format!("offsets={offsets:?} exceed file size_bytes={}", start + read_bytes as u64);
        data.map(<[u8]>::to_vec).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, describe_error()))
    }
}

/// Fails unless the device returns the first byte of some file in `directory`.
pub(crate) fn probe_device(directory: &Path) -> io::Result<()> {
    let read_first_byte = |entry: fs::DirEntry| DeviceFile::open(&entry.path())?.read_bytes(0..1);
    for entry in fs::read_dir(directory)? {
        match entry.and_then(read_first_byte) {
            Err(error) if !StorageError::is_resource_exhausted(&error) => {}
            result => return result.map(drop),
        }
    }
    Err(io::Error::other(format!("the device fails every read in directory={}", directory.display())))
}

/// Like [`retry_read`] for a file in `directory`, but reports unreadable data only if the device answers another read
/// between two such failures.
pub(crate) fn confirm_unreadable<T>(directory: &Path, mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    confirm_result(directory, retry_read(&mut read), read)
}

/// Returns `result`, unless it reports unreadable data. Then it probes the device of `directory`, and repeats `read`.
pub(crate) fn confirm_result<T>(
    directory: &Path,
    result: io::Result<T>,
    read: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    match result {
        Err(error) if is_unreadable(&error) => probe_device(directory).and_then(|()| read()),
        result => result,
    }
}
