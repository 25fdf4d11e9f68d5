//! The directory of the store's tables, key files and manifests.
//!
//! Invariant: a file with a second name, as in a backup by hard links or in an overlay, is never written.

use std::any::Any;
use std::fs;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use coppicedb_storage::{BLOCK_BYTES, DiskUsage};
use coppicedb_store::directory::{Directory, File, FileName, FileWriter, IoPurpose, ReadRequest};
use smallvec::SmallVec;

use super::writer::{STEP_BYTES, TableWriter};
use super::{TableFiles, TableReader, WorkKind, async_io};
use crate::TableIo;
use crate::file_system::{DirectoryLock, generate_nonce, ignore_not_found, read_volume_usage};
use crate::read_confirmation::{DeviceFile, UNREADABLE_EXTENSION, confirm_result, is_unreadable, retry_read};
use crate::read_monitor::ReadMonitor;

/// The new contents of a manifest file that has a second name.
const REPLACEMENT_FILE_NAME: &str = "manifest.partial";
/// A read occupies a disk for about as long as this many further bytes would.
const READ_OVERHEAD_BYTES: usize = 24 << 10;

/// Returns how the work of `purpose` is paced, unless its caller does that or waits for it.
pub(crate) fn find_work_kind(purpose: IoPurpose) -> Option<WorkKind> {
    match purpose {
        IoPurpose::Request | IoPurpose::Copy | IoPurpose::Scrub => None,
        IoPurpose::Checkpoint => Some(WorkKind::Checkpoint),
        IoPurpose::CheckpointMerge => Some(WorkKind::CheckpointMerge),
        IoPurpose::SliceMerge => Some(WorkKind::SliceMerge),
        IoPurpose::Reclaim => Some(WorkKind::Reclaim),
    }
}

/// Returns how many of the first reads fit in one step, and at least 1.
fn count_step_requests(sizes_bytes: impl Iterator<Item = usize>) -> usize {
    let mut total_bytes = 0;
    let is_within_step = |size_bytes: &usize| {
        total_bytes += size_bytes + READ_OVERHEAD_BYTES;
        total_bytes <= STEP_BYTES
    };
    sizes_bytes.take_while(is_within_step).count().max(1)
}

fn has_second_name(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|metadata| metadata.is_symlink() || metadata.nlink() > 1)
}

struct OpenFile {
    reader: Arc<TableReader>,
    path: PathBuf,
    size_bytes: u64,
    has_unreadable_sector: AtomicBool,
}

impl OpenFile {
    fn open(path: PathBuf, table_io: TableIo) -> io::Result<Arc<dyn File>> {
        let reader = TableReader::open(&path, table_io == TableIo::Direct)?;
        let size_bytes = reader.file.metadata()?.len();
        Ok(Arc::new(Self { reader, path, size_bytes, has_unreadable_sector: AtomicBool::new(false) }))
    }

    fn from_file(file: &dyn File) -> &Self {
        (file as &dyn Any).downcast_ref().expect("the file is of this directory")
    }

    /// Bypasses the page cache, unless the file has lost its name.
    fn read_device(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let file = match (!self.reader.is_direct).then(|| DeviceFile::open(&self.path)) {
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            Some(Ok(file)) => file,
            Some(Err(_)) | None => return self.reader.read_blocking(offset, buffer),
        };
        let offsets = [offset, offset + buffer.len() as u64].map(|offset| offset.min(file.size_bytes));
        let data = file.read_bytes(offsets[0]..offsets[1])?;
        buffer[..data.len()].copy_from_slice(&data);
        Ok(data.len())
    }

    /// Reports unreadable data only after repeated attempts, between which the device has answered another read.
    fn read_with_confirmation(&self, directory: &Path, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut read = || self.read_device(offset, buffer);
        // With the delays of each block's retries, the inspection of a whole unreadable table would take a day.
        let result = if self.has_unreadable_sector.load(Ordering::Relaxed) { read() } else { retry_read(&mut read) };
        let result = confirm_result(directory, result, read);
        if result.as_ref().is_err_and(is_unreadable) && !self.has_unreadable_sector.swap(true, Ordering::Relaxed) {
            // It exists after an earlier start, and a full disk must not fail this read.
            fs::hard_link(&self.path, self.path.with_added_extension(UNREADABLE_EXTENSION)).ok();
        }
        result
    }
}

/// Returns the reader of `file`, if that is a file of a [`TableDirectory`] with direct I/O.
pub(super) fn find_direct_reader(file: &dyn Any) -> Option<&TableReader> {
    file.downcast_ref::<OpenFile>().map(|file| &*file.reader).filter(|reader| reader.is_direct)
}

impl File for OpenFile {
    fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn evict_cached_pages(&self) {
        self.reader.evict_cached_pages();
    }
}

struct PacedWriter {
    writer: TableWriter,
    files: Arc<TableFiles>,
    kind: WorkKind,
    path: PathBuf,
    size_bytes: u64,
}

impl FileWriter for PacedWriter {
    fn append_data(&mut self, data: &[u8]) -> io::Result<()> {
        self.size_bytes += data.len() as u64;
        self.writer.append_data(data)
    }

    fn finish_file(self: Box<Self>) -> io::Result<Arc<dyn File>> {
        let started_at = Instant::now();
        self.writer.finish_file(self.files.allows_slack())?;
        self.files.pacing.wait_after_write(self.kind, self.size_bytes % STEP_BYTES as u64, started_at);
        OpenFile::open(self.path, self.files.table_io)
    }
}

pub(crate) struct TableDirectory {
    pub files: Arc<TableFiles>,
    pub read_monitor: ReadMonitor,
    pub lock: Arc<DirectoryLock>,
    path: PathBuf,
    read_alignment_bytes: usize,
    /// Every failed read is confirmed, since the start takes it as final. Later it only requests an inspection.
    is_starting: AtomicBool,
}

impl TableDirectory {
    /// `files` must be those of the existing directory `path`.
    pub fn open(path: PathBuf, files: Arc<TableFiles>, lock: Arc<DirectoryLock>) -> io::Result<Self> {
        let read_alignment_bytes = match files.table_io {
            TableIo::Buffered => 1,
            TableIo::Direct => {
                // A start takes an empty manifest file for a torn one.
                let file_path = path.join(FileName::Manifest(0).to_string());
                fs::File::options().append(true).create(true).open(&file_path)?;
                BLOCK_BYTES.min(TableReader::open(&file_path, true)?.alignment_bytes as usize)
            }
        };
        let read_monitor = ReadMonitor::new(files.table_io);
        Ok(Self { files, read_monitor, lock, path, read_alignment_bytes, is_starting: AtomicBool::new(true) })
    }

    pub fn finish_start(&self) {
        self.is_starting.store(false, Ordering::Relaxed);
    }

    fn get_path(&self, name: FileName) -> PathBuf {
        self.path.join(name.to_string())
    }

    /// Keeps about one step queued on the disk. The first reads of all inputs of a merge would occupy it for milliseconds.
    fn run_background_requests(&self, mut requests: &mut [ReadRequest<'_>], purpose: IoPurpose) {
        while !requests.is_empty() {
            let step;
            let request_count = count_step_requests(requests.iter().map(|request| request.buffer.len()));
            (step, requests) = requests.split_at_mut(request_count);
            let started_at = Instant::now();
            self.run_requests(step);
            // A checkpoint reads only a few samples.
            if let Some(kind) = find_work_kind(purpose).filter(|kind| *kind != WorkKind::Checkpoint) {
                let size_bytes = step.iter().flat_map(|request| &request.result).sum::<usize>() as u64;
                self.files.pacing.wait_after_read(kind, size_bytes, started_at);
            }
        }
    }

    /// Returns the number of reads that are known to have waited for the disk.
    fn run_requests(&self, requests: &mut [ReadRequest<'_>]) -> usize {
        let is_direct = self.files.table_io == TableIo::Direct;
        // A single blocking read needs one system call less.
        if let [ReadRequest { file, offset, buffer, result }] = requests {
            *result = OpenFile::from_file(*file).reader.read_blocking(*offset, buffer);
            return usize::from(is_direct);
        }
        let mut wait_count = 0;
        let mut reads = SmallVec::<[_; 8]>::new();
        let mut outcomes = SmallVec::<[_; 8]>::new();
        for ReadRequest { file, offset, buffer, result } in requests {
            let reader = &OpenFile::from_file(*file).reader;
            let is_cached = if is_direct { Some(false) } else { reader.read_cached(*offset, buffer) };
            wait_count += usize::from(is_cached == Some(false));
            let read_bytes = (is_cached == Some(true)).then_some(buffer.len());
            reads.push(async_io::ReadRequest { file: reader.file.as_fd(), offset: *offset, buffer, read_bytes });
            outcomes.push((reader, result));
        }
        if is_direct {
            async_io::run_requests(&mut reads);
        }
        for (async_io::ReadRequest { offset, buffer, read_bytes, .. }, (reader, result)) in
            reads.into_iter().zip(outcomes)
        {
            *result = read_bytes.map_or_else(|| reader.read_blocking(offset, buffer), Ok);
        }
        wait_count
    }
}

impl Directory for TableDirectory {
    fn list_files(&self) -> io::Result<Vec<FileName>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names.extend(entry?.file_name().to_str().and_then(FileName::parse_name));
        }
        Ok(names)
    }

    fn open_file(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        OpenFile::open(self.get_path(name), self.files.table_io)
    }

    fn create_file(&self, name: FileName, expected_bytes: u64, purpose: IoPurpose) -> io::Result<Box<dyn FileWriter>> {
        let path = self.get_path(name);
        let default_kind = if purpose == IoPurpose::Copy { WorkKind::Copy } else { WorkKind::Checkpoint };
        let kind = find_work_kind(purpose).unwrap_or(default_kind);
        let writer = TableWriter::new(Arc::clone(&self.files), &path, expected_bytes, kind);
        Ok(Box::new(PacedWriter { writer, files: Arc::clone(&self.files), kind, path, size_bytes: 0 }))
    }

    fn overwrite_file(&self, name: FileName, data: &[u8]) -> io::Result<()> {
        let path = self.get_path(name);
        let write_file = |path: &Path| {
            let file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
            file.write_all_at(data, 0)?;
            file.sync_data()
        };
        if !has_second_name(&path) {
            return write_file(&path);
        }
        let replacement_path = self.path.join(REPLACEMENT_FILE_NAME);
        ignore_not_found(fs::remove_file(&replacement_path))?;
        write_file(&replacement_path)?;
        fs::rename(replacement_path, path)?;
        self.sync_directory()
    }

    fn shrink_file(&self, name: FileName, size_bytes: u64) -> io::Result<()> {
        let path = self.get_path(name);
        if has_second_name(&path) || path.metadata()?.len() <= size_bytes {
            return Ok(());
        }
        let file = fs::File::options().write(true).open(path)?;
        file.set_len(size_bytes)?;
        // A journaling file system reuses freed blocks only after a commit.
        file.sync_all()
    }

    fn remove_file(&self, name: FileName) -> io::Result<()> {
        ignore_not_found(self.files.spares.retire_file(&self.get_path(name)))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.files.directory.sync_all()
    }

    fn get_read_alignment(&self) -> usize {
        self.read_alignment_bytes
    }

    fn read_batch(&self, requests: &mut [ReadRequest<'_>], purpose: IoPurpose) {
        if purpose == IoPurpose::Scrub || self.is_starting.load(Ordering::Relaxed) {
            for ReadRequest { file, offset, buffer, result } in &mut *requests {
                *result = OpenFile::from_file(*file).read_with_confirmation(&self.path, *offset, buffer);
            }
        } else if purpose == IoPurpose::Request {
            self.read_monitor.time_batch(requests.len(), || ((), self.run_requests(requests)));
        } else {
            self.run_background_requests(requests, purpose);
        }
        for request in requests.iter_mut().filter(|request| request.result.as_ref().is_err_and(is_unreadable)) {
            request.result = Err(io::ErrorKind::InvalidData.into());
        }
    }

    fn get_usage(&self) -> io::Result<DiskUsage> {
        let usage = read_volume_usage(&self.files.directory, self.files.pacing.get_budget())?;
        Ok(DiskUsage { free_bytes: self.files.read_free_bytes()?, ..usage })
    }

    fn generate_nonce(&self) -> u64 {
        generate_nonce()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_step_has_one_large_read_or_a_few_small_ones() {
        for (size_bytes, expected_count) in [(2 * STEP_BYTES, 1), (STEP_BYTES, 1), (100 << 10, 2), (8 << 10, 8)] {
            let request_count = count_step_requests(std::iter::repeat_n(size_bytes, 24));
            assert_eq!(request_count, expected_count, "size_bytes={size_bytes}");
        }
    }
}
