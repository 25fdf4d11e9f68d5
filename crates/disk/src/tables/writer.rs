//! Writes one table file.
//!
//! Invariant: at most one step of a file is queued on the disk, so a sync of the log waits for no more than that.

use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;
use std::{fs, io};

use coppicedb_storage::{AlignedBuffer, BLOCK_BYTES};

use super::spares::shrink_file;
use super::{TableFiles, WorkKind};
use crate::TableIo;

/// A multiple of the page size, so that overwriting a spare file reads none of it.
pub(super) const STEP_BYTES: usize = 256 << 10;
/// The most by which a file may be longer than its contents.
const MAX_SLACK_BYTES: u64 = 2 << 20;
/// Up to this much, the slack of a merge's file may be half of its contents. Beyond, it may be an eighth.
const MAX_SMALL_FILE_SLACK_BYTES: u64 = 256 << 10;

/// Returns the longest file for `size_bytes` of contents that is not worth a truncation. Each one discards blocks,
/// which stalls the disk; see `journal/decisions/1141-table-files-without-truncation.md`.
fn compute_max_file_bytes(kind: WorkKind, size_bytes: u64) -> u64 {
    let slack_bytes = match kind {
        // Such a table is soon merged.
        WorkKind::Checkpoint => size_bytes,
        _ => (size_bytes / 2).min(MAX_SMALL_FILE_SLACK_BYTES).max(size_bytes / 8),
    };
    (size_bytes + slack_bytes.min(MAX_SLACK_BYTES)).next_multiple_of(BLOCK_BYTES as u64)
}

pub(super) struct TableWriter {
    files: Arc<TableFiles>,
    kind: WorkKind,
    path: PathBuf,
    expected_bytes: u64,
    /// `None` before the first write. A file of less than one step then gets the spare that fits its exact size.
    file: Option<fs::File>,
    /// The file offset of `buffer`.
    offset: u64,
    buffer: AlignedBuffer,
    buffered_bytes: usize,
}

impl TableWriter {
    pub fn new(files: Arc<TableFiles>, path: &Path, expected_bytes: u64, kind: WorkKind) -> Self {
        let (path, buffer) = (path.to_owned(), AlignedBuffer::default());
        Self { files, kind, path, expected_bytes, file: None, offset: 0, buffer, buffered_bytes: 0 }
    }

    pub fn append_data(&mut self, mut data: &[u8]) -> io::Result<()> {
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

    /// Makes the file start with the appended bytes, durably. It is longer only if `allows_slack`.
    pub fn finish_file(mut self, allows_slack: bool) -> io::Result<()> {
        let size_bytes = self.offset + self.buffered_bytes as u64;
        self.expected_bytes = size_bytes;
        self.write_buffer()?;
        let file = self.file.as_ref().expect("the write has opened it");
        if !allows_slack {
            shrink_file(file, size_bytes, &self.files.pacing)?;
        } else if file.metadata()?.len() > compute_max_file_bytes(self.kind, size_bytes) {
            // A truncation within a block would read and rewrite that block.
            shrink_file(file, size_bytes.next_multiple_of(BLOCK_BYTES as u64), &self.files.pacing)?;
        }
        file.sync_data()
    }

    fn create_file(&self) -> io::Result<fs::File> {
        let file = self.files.spares.create_file(&self.path, self.expected_bytes.max(self.buffered_bytes as u64))?;
        if self.files.table_io == TableIo::Direct {
            rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT)?;
        }
        Ok(file)
    }

    fn extend_buffer(&mut self, data: &[u8]) {
        self.buffer.get_blocks(STEP_BYTES)[self.buffered_bytes..][..data.len()].copy_from_slice(data);
        self.buffered_bytes += data.len();
    }

    /// A direct write covers whole blocks, so it can extend the file beyond the appended bytes.
    fn write_buffer(&mut self) -> io::Result<()> {
        let file = self.file.take().map_or_else(|| self.create_file(), Ok)?;
        let file = self.file.insert(file);
        let step = self.buffer.get_blocks(STEP_BYTES);
        if self.files.table_io == TableIo::Direct {
            return file.write_all_at(&step[..self.buffered_bytes.next_multiple_of(BLOCK_BYTES)], self.offset);
        }
        file.write_all_at(&step[..self.buffered_bytes], self.offset)?;
        // Waits for the previous step, and starts this one.
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        let start = self.offset.saturating_sub(STEP_BYTES as u64) as i64;
        let size_bytes = 2 * STEP_BYTES as i64;
        // SAFETY: the call has no pointer argument. It consumes a writeback error, which must therefore be returned.
        if unsafe { libc::sync_file_range(file.as_raw_fd(), start, size_bytes, flags) } != 0 {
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

    /// No thread removes the spares of the result.
    fn open_files(directory: &Path, table_io: TableIo) -> Arc<TableFiles> {
        Arc::new(TableFiles::new(directory, 0, table_io, Arc::default()).unwrap())
    }

    fn add_spare(files: &TableFiles, path: &Path, size_bytes: u64) {
        fs::File::create(path).unwrap().set_len(size_bytes).unwrap();
        files.spares.retire_file(path).unwrap();
    }

    #[test]
    fn test_reused_file_is_truncated_only_beyond_its_slack() {
        const MIB: u64 = 1 << 20;
        let cases = [
            (WorkKind::Checkpoint, 100, 0, BLOCK_BYTES as u64),
            (WorkKind::Checkpoint, 3 * MIB, 5 * MIB, 5 * MIB),
            (WorkKind::Checkpoint, 3 * MIB - 1, 6 * MIB, 3 * MIB),
            (WorkKind::SliceMerge, 3 * MIB, 3 * MIB + MIB / 4, 3 * MIB + MIB / 4),
            (WorkKind::SliceMerge, 3 * MIB, 4 * MIB, 3 * MIB),
            // The size of a file of less than one step is known when its spare is chosen.
            (WorkKind::SliceMerge, 40_000, 53_248, 53_248),
            (WorkKind::SliceMerge, 40_000, 5 * MIB, 40_960),
        ];
        for (kind, size_bytes, spare_bytes, expected_file_bytes) in cases {
            let directory = tempfile::tempdir().unwrap();
            let files = open_files(directory.path(), TableIo::Direct);
            let path = directory.path().join("1.table");
            add_spare(&files, &path, spare_bytes);
            let mut writer = TableWriter::new(files, &path, 3 * MIB, kind);
            let data = vec![7; size_bytes as usize];
            writer.append_data(&data).unwrap();
            writer.finish_file(true).unwrap();
            let contents = fs::read(path).unwrap();
            assert!(contents.starts_with(&data), "kind={kind:?}, size_bytes={size_bytes}");
            assert_eq!(contents.len() as u64, expected_file_bytes, "kind={kind:?}, size_bytes={size_bytes}");
        }
    }

    #[test]
    fn test_file_that_overwrites_a_longer_spare_holds_only_the_appended_bytes() {
        for table_io in [TableIo::Buffered, TableIo::Direct] {
            let directory = tempfile::tempdir().unwrap();
            let files = open_files(directory.path(), table_io);
            let path = directory.path().join("1.table");
            add_spare(&files, &path, 9 << 20);
            let mut writer = TableWriter::new(files, &path, 8 << 20, WorkKind::Checkpoint);
            let mut expected = Vec::new();
            for (index, size_bytes) in [0, 1, STEP_BYTES - 1, 3 * STEP_BYTES + 5, 17].into_iter().enumerate() {
                expected.resize(expected.len() + size_bytes, index as u8);
                writer.append_data(&vec![index as u8; size_bytes]).unwrap();
            }
            writer.finish_file(false).unwrap();
            assert!(fs::read(path).unwrap() == expected, "table_io={table_io:?}");
        }
    }

    #[test]
    fn test_missing_range_sync_is_tolerated_and_its_write_errors_are_not() {
        for (error_number, expected_error) in [(libc::ENOSYS, None), (libc::EIO, Some(libc::EIO))] {
            let directory = tempfile::tempdir().unwrap();
            let files = open_files(directory.path(), TableIo::Buffered);
            let mut writer = TableWriter::new(files, &directory.path().join("1.table"), 0, WorkKind::Checkpoint);
            let write_table = move || {
                crate::system_call_faults::inject_error(libc::SYS_sync_file_range, error_number);
                writer.append_data(&vec![1; STEP_BYTES + 1]).and_then(|()| writer.finish_file(false))
            };
            let result = std::thread::spawn(write_table).join().unwrap();
            assert_eq!(result.err().and_then(|error| error.raw_os_error()), expected_error);
        }
    }
}
