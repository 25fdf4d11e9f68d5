//! Writes one table file.
//!
//! Invariant: at most one step of a file is queued on the disk, so a sync of the log waits for no more than that.

use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;
use std::{fs, io};

use coppicedb_storage::{AlignedBuffer, BLOCK_BYTES};

use super::spares::shrink_file;
use super::{TableFiles, WorkKind};
use crate::TableIo;

/// A multiple of the page size, so that overwriting a spare file reads none of it.
pub(super) const STEP_BYTES: usize = 256 << 10;

pub(super) struct TableWriter {
    files: Arc<TableFiles>,
    kind: WorkKind,
    file: fs::File,
    /// The file offset of `buffer`.
    offset: u64,
    buffer: AlignedBuffer,
    buffered_bytes: usize,
    is_synced: bool,
}

impl TableWriter {
    pub fn create(files: Arc<TableFiles>, path: &Path, expected_bytes: u64, kind: WorkKind) -> io::Result<Self> {
        let file = files.spares.create_file(path, expected_bytes)?;
        if files.table_io == TableIo::Direct {
            rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT)?;
        }
        Ok(Self { files, kind, file, offset: 0, buffer: AlignedBuffer::default(), buffered_bytes: 0, is_synced: false })
    }

    pub fn append_data(&mut self, mut data: &[u8]) -> io::Result<()> {
        self.is_synced = false;
        while let Some(head) = data.split_off(..STEP_BYTES - self.buffered_bytes) {
            self.extend_buffer(head);
            let started_at = Instant::now();
            self.write_buffer()?;
            self.offset += STEP_BYTES as u64;
            self.buffered_bytes = 0;
            self.files.pacing.wait_after_write(self.kind, STEP_BYTES as u64, started_at);
        }
        self.extend_buffer(data);
        Ok(())
    }

    /// Makes the file hold exactly the appended bytes, durably.
    pub fn finish_file(&mut self) -> io::Result<()> {
        if !self.is_synced {
            self.write_buffer()?;
            shrink_file(&self.file, self.offset + self.buffered_bytes as u64, &self.files.pacing)?;
            self.file.sync_data()?;
            self.is_synced = true;
        }
        Ok(())
    }

    fn extend_buffer(&mut self, data: &[u8]) {
        self.buffer.get_blocks(STEP_BYTES)[self.buffered_bytes..][..data.len()].copy_from_slice(data);
        self.buffered_bytes += data.len();
    }

    /// A direct write covers whole blocks, so it can extend the file beyond the appended bytes.
    fn write_buffer(&mut self) -> io::Result<()> {
        let step = self.buffer.get_blocks(STEP_BYTES);
        if self.files.table_io == TableIo::Direct {
            return self.file.write_all_at(&step[..self.buffered_bytes.next_multiple_of(BLOCK_BYTES)], self.offset);
        }
        self.file.write_all_at(&step[..self.buffered_bytes], self.offset)?;
        // Waits for the previous step, and starts this one.
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        let start = self.offset.saturating_sub(STEP_BYTES as u64) as i64;
        let size_bytes = 2 * STEP_BYTES as i64;
        // SAFETY: the call has no pointer argument. It consumes a writeback error, which must therefore be returned.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), start, size_bytes, flags) } != 0 {
            let error = io::Error::last_os_error();
            // gVisor and WSL 1 lack the call. Only the latency of the log depends on it.
            if error.raw_os_error() != Some(libc::ENOSYS) {
                return Err(error);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_file_that_overwrites_a_longer_spare_holds_only_the_appended_bytes() {
        for table_io in [TableIo::Buffered, TableIo::Direct] {
            let directory = tempfile::tempdir().unwrap();
            let files = TableFiles::open(directory.path(), 0, table_io, Arc::default()).unwrap();
            let path = directory.path().join("1.table");
            let mut writer = TableWriter::create(files, &path, 8 << 20, WorkKind::Checkpoint).unwrap();
            writer.file.set_len(9 << 20).unwrap();
            let mut expected = Vec::new();
            for (index, size_bytes) in [0, 1, STEP_BYTES - 1, 3 * STEP_BYTES + 5, 17].into_iter().enumerate() {
                expected.resize(expected.len() + size_bytes, index as u8);
                writer.append_data(&vec![index as u8; size_bytes]).unwrap();
            }
            writer.finish_file().unwrap();
            assert!(fs::read(path).unwrap() == expected, "table_io={table_io:?}");
        }
    }

    #[test]
    fn test_missing_range_sync_is_tolerated_and_its_write_errors_are_not() {
        for (error_number, expected_error) in [(libc::ENOSYS, None), (libc::EIO, Some(libc::EIO))] {
            let directory = tempfile::tempdir().unwrap();
            let files = TableFiles::open(directory.path(), 0, TableIo::Buffered, Arc::default()).unwrap();
            let mut writer =
                TableWriter::create(files, &directory.path().join("1.table"), 0, WorkKind::Checkpoint).unwrap();
            let write_table = move || {
                crate::system_call_faults::inject_error(libc::SYS_sync_file_range, error_number);
                writer.append_data(&vec![1; STEP_BYTES + 1]).and_then(|()| writer.finish_file())
            };
            let result = std::thread::spawn(write_table).join().unwrap();
            assert_eq!(result.err().and_then(|error| error.raw_os_error()), expected_error);
        }
    }
}
