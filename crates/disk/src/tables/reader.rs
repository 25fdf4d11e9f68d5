//! Reads a file with direct I/O or through the page cache.

use std::fs;
use std::io::{self, IoSliceMut};
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use coppicedb_storage::BLOCK_BYTES;
use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags, fadvise, fcntl_setfl, statx};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

pub(crate) struct TableReader {
    pub(super) file: fs::File,
    pub(super) is_direct: bool,
    /// Of the offset and the size of a read.
    pub(super) alignment_bytes: u64,
}

impl TableReader {
    pub fn open(path: &Path, is_direct: bool) -> io::Result<Arc<Self>> {
        let flags = if is_direct { libc::O_DIRECT } else { 0 };
        let file = fs::File::options().read(true).custom_flags(flags).open(path)?;
        // Each read would otherwise check the access time, and the first one would write the inode. Only the file's owner may set this flag.
        fcntl_setfl(&file, OFlags::from_bits_retain(flags as u32) | OFlags::NOATIME).ok();
        // The store reads ahead itself.
        fadvise(&file, 0, None, Advice::Random).ok();
        // Linux before 6.1 reports no alignment.
        let status = is_direct.then(|| statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN));
        let alignment_bytes = match status {
            None => 1,
            Some(Ok(status)) if status.stx_dio_offset_align > 0 => status.stx_dio_offset_align.into(),
            Some(_) => BLOCK_BYTES as u64,
        };
        Ok(Arc::new(Self { file, is_direct, alignment_bytes }))
    }

    /// Makes the next reads see what the device holds.
    pub fn evict_cached_pages(&self) {
        if !self.is_direct {
            fadvise(&self.file, 0, None, Advice::DontNeed).ok();
        }
    }

    /// Starts to read a part of the file into the page cache.
    fn start_readahead(&self, offset: u64, size_bytes: usize) {
        if let Some(size_bytes) = NonZeroU64::new(size_bytes as u64).filter(|_| !self.is_direct) {
            fadvise(&self.file, offset, Some(size_bytes), Advice::WillNeed).ok();
        }
    }

    /// Returns whether the page cache has filled `output`, and otherwise starts a readahead. Returns `None` if the kernel
    /// cannot tell.
    pub(super) fn read_cached(&self, offset: u64, output: &mut [u8]) -> Option<bool> {
        match preadv2(&self.file, &mut [IoSliceMut::new(output)], offset, ReadWriteFlags::NOWAIT) {
            Ok(read_bytes) if read_bytes == output.len() => return Some(true),
            Ok(_) | Err(Errno::AGAIN) => self.start_readahead(offset, output.len()),
            Err(_) => return None,
        }
        Some(false)
    }

    /// Fills `output` unless the file ends, and returns the number of bytes read.
    pub fn read_blocking(&self, offset: u64, output: &mut [u8]) -> io::Result<usize> {
        let mut read_bytes = 0;
        // A direct read ends within a sector only at the end of the file, and cannot continue there.
        while read_bytes < output.len() && (!self.is_direct || read_bytes.is_multiple_of(512)) {
            match self.file.read_at(&mut output[read_bytes..], offset + read_bytes as u64) {
                Ok(0) => break,
                Ok(size_bytes) => read_bytes += size_bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(read_bytes)
    }
}
