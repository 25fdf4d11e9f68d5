//! Writes one table file.
//!
//! Invariant: at most one step of a file is queued on the disk, so a sync of the log waits for no more than that.

use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::{fs, io};

use super::spares::shrink_file;
use super::{FileKind, TableFiles};

/// A multiple of the page size, so that overwriting a spare file reads none of it.
const STEP_BYTES: usize = 256 << 10;

pub(super) struct TableWriter {
    files: Arc<TableFiles>,
    kind: FileKind,
    file: fs::File,
    /// The file offset of `buffer`.
    offset: u64,
    buffer: Vec<u8>,
    is_synced: bool,
}

impl TableWriter {
    pub fn create(files: Arc<TableFiles>, path: &Path) -> io::Result<Self> {
        let kind = FileKind::from_path(path).ok_or(io::ErrorKind::InvalidFilename)?;
        let file = files.spares.create_file(path, files.expected_bytes[kind as usize].load(Ordering::Relaxed))?;
        Ok(Self { files, kind, file, offset: 0, buffer: Vec::with_capacity(STEP_BYTES), is_synced: false })
    }

    pub fn append_data(&mut self, mut data: &[u8]) -> io::Result<()> {
        self.is_synced = false;
        while let Some(head) = data.split_off(..STEP_BYTES - self.buffer.len()) {
            self.buffer.extend_from_slice(head);
            self.write_buffer()?;
            self.files.pacing.wait_after_write(self.kind, STEP_BYTES as u64);
        }
        self.buffer.extend_from_slice(data);
        Ok(())
    }

    /// Makes the file hold exactly the appended bytes, durably.
    pub fn finish_file(&mut self) -> io::Result<()> {
        if !self.is_synced {
            self.write_buffer()?;
            shrink_file(&self.file, self.offset, &self.files.pacing)?;
            self.file.sync_data()?;
            self.is_synced = true;
        }
        Ok(())
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.buffer, self.offset)?;
        // Waits for the previous step, and starts this one.
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        let (start, size_bytes) = (self.offset.saturating_sub(STEP_BYTES as u64) as i64, 2 * STEP_BYTES as i64);
        // SAFETY: the call has no pointer argument. It consumes a writeback error, which must therefore be returned.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), start, size_bytes, flags) } != 0 {
            return Err(io::Error::last_os_error());
        }
        self.offset += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_file_that_overwrites_a_longer_spare_holds_only_the_appended_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let files = TableFiles::open(directory.path(), 8 << 20, 0).unwrap();
        let path = directory.path().join("1.sst");
        let mut writer = TableWriter::create(files, &path).unwrap();
        writer.file.set_len(9 << 20).unwrap();
        let mut expected = Vec::new();
        for (index, size_bytes) in [0, 1, STEP_BYTES - 1, 3 * STEP_BYTES + 5, 17].into_iter().enumerate() {
            expected.resize(expected.len() + size_bytes, index as u8);
            writer.append_data(&vec![index as u8; size_bytes]).unwrap();
        }
        writer.finish_file().unwrap();
        assert!(fs::read(path).unwrap() == expected);
    }
}
