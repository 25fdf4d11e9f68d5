//! Log segments as files named `<number>.segment`, with direct I/O where the file system supports it.

use std::fs::{self, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use coppicedb_storage::{DiskUsage, File, FileSystem};

use crate::overlay::is_overlay;
use crate::read_confirmation::{UNREADABLE_EXTENSION, confirm_result, is_unreadable, retry_read};
use crate::start_reserve::{release_log_reserve, restore_reserve};
use crate::{DiskBudget, KEPT_DIRECTORY_NAME};

/// The locked file of a data directory.
pub(crate) struct DirectoryLock(pub fs::File);

impl Drop for DirectoryLock {
    /// Closing is not enough: a child process that is being spawned holds a copy of the descriptor, and with it the
    /// lock.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

pub(crate) const SEGMENT_SUFFIX: &str = ".segment";
pub(crate) const POSITION_FILE_NAME: &str = "position";

pub(crate) struct LogDirectory {
    path: PathBuf,
    directory: fs::File,
    busy_microseconds: Arc<AtomicU64>,
    budget: Arc<DiskBudget>,
    /// If so, the directory is looked up each time, since the operator deletes it while the node runs.
    had_kept_store: bool,
    _lock: Arc<DirectoryLock>,
}

impl LogDirectory {
    pub fn open(path: PathBuf, lock: Arc<DirectoryLock>, budget: Arc<DiskBudget>) -> io::Result<Self> {
        let had_kept_store = path.with_file_name(KEPT_DIRECTORY_NAME).is_dir();
        Ok(Self {
            directory: fs::File::open(&path)?,
            path,
            busy_microseconds: Arc::default(),
            budget,
            had_kept_store,
            _lock: lock,
        })
    }

    fn get_segment_path(&self, file_number: u64) -> PathBuf {
        self.path.join(format!("{file_number:08}{SEGMENT_SUFFIX}"))
    }

    fn open_path(&self, path: PathBuf) -> io::Result<Box<dyn File>> {
        let is_borrowed = path.is_symlink() && is_overlay(&self.path.with_file_name(crate::STORE_DIRECTORY_NAME));
        let file =
            OpenOptions::new().read(true).write(!is_borrowed).create(!is_borrowed).truncate(false).open(&path)?;
        // EINVAL means that the file system has no direct I/O. The syncs make buffered writes equally durable.
        #[cfg(target_os = "linux")]
        match rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT) {
            Ok(()) => {}
            // A failed sync can leave clean pages that the disk lacks, and recovery must not read those.
            Err(rustix::io::Errno::INVAL) => rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?,
            Err(error) => return Err(error.into()),
        }
        Ok(Box::new(SegmentFile {
            file,
            path,
            is_borrowed,
            has_unreadable_sector: false,
            busy_microseconds: Arc::clone(&self.busy_microseconds),
        }))
    }
}

impl FileSystem for LogDirectory {
    fn list_files(&self) -> io::Result<Vec<(u64, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let name = entry.file_name();
            if let Some(file_number) = name.to_str().and_then(|name| name.strip_suffix(SEGMENT_SUFFIX)?.parse().ok()) {
                files.push((file_number, entry.path().metadata()?.len()));
            }
        }
        Ok(files)
    }

    fn open_file(&self, file_number: u64) -> io::Result<Box<dyn File>> {
        self.open_path(self.get_segment_path(file_number))
    }

    fn open_position_file(&self) -> io::Result<Box<dyn File>> {
        self.open_path(self.path.join(POSITION_FILE_NAME))
    }

    fn remove_file(&self, file_number: u64) -> io::Result<()> {
        ignore_not_found(fs::remove_file(self.get_segment_path(file_number)))
    }

    fn remove_replaced_store(&self) -> io::Result<()> {
        self.path.parent().map_or(Ok(()), crate::quarantine::remove_replaced_store)
    }

    fn release_reserve(&self) -> io::Result<()> {
        release_log_reserve(self.path.parent().unwrap_or(&self.path), &self.budget)
    }

    fn restore_reserve(&self) -> io::Result<bool> {
        restore_reserve(self.path.parent().unwrap_or(&self.path), &self.budget)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn get_usage(&self) -> io::Result<DiskUsage> {
        read_volume_usage(&self.directory, &self.budget)
    }

    fn get_busy_microseconds(&self) -> u64 {
        self.busy_microseconds.load(Ordering::Relaxed)
    }

    fn has_kept_store(&self) -> bool {
        self.had_kept_store && self.path.with_file_name(KEPT_DIRECTORY_NAME).is_dir()
    }

    fn generate_nonce(&self) -> u64 {
        generate_nonce()
    }
}

pub(crate) fn generate_nonce() -> u64 {
    // Each `RandomState` has a distinct key that derives from the operating system's generator.
    RandomState::new().hash_one(std::time::SystemTime::now())
}

/// Returns one store's share of the volume that holds `file`.
pub(crate) fn read_volume_usage(file: &fs::File, budget: &DiskBudget) -> io::Result<DiskUsage> {
    let volume = rustix::fs::fstatvfs(file)?;
    let compute_share = |block_count| block_count * volume.f_frsize / budget.get_store_count();
    Ok(DiskUsage { free_bytes: compute_share(volume.f_bavail), total_bytes: compute_share(volume.f_blocks) })
}

pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

struct SegmentFile {
    file: fs::File,
    path: PathBuf,
    /// It is a link of an overlay, and is open only for reading.
    is_borrowed: bool,
    has_unreadable_sector: bool,
    busy_microseconds: Arc<AtomicU64>,
}

impl SegmentFile {
    fn time_operation(&self, operation: impl FnOnce(&fs::File) -> io::Result<()>) -> io::Result<()> {
        let started_at = Instant::now();
        let result = operation(&self.file);
        self.busy_microseconds.fetch_add(started_at.elapsed().as_micros() as u64, Ordering::Relaxed);
        result
    }
}

impl File for SegmentFile {
    fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut read = || self.file.read_exact_at(buffer, offset);
        // With the delays of each block's retries, a start on a whole unreadable segment would take 20 minutes.
        let result = if self.has_unreadable_sector { read() } else { retry_read(&mut read) };
        match confirm_result(self.path.parent().unwrap_or(&self.path), result, read) {
            Err(error) if is_unreadable(&error) => {
                if !std::mem::replace(&mut self.has_unreadable_sector, true) {
                    // It exists after an earlier start, and a full disk must not fail this one.
                    fs::hard_link(&self.path, self.path.with_extension(UNREADABLE_EXTENSION)).ok();
                }
                Err(io::Error::new(io::ErrorKind::InvalidData, error))
            }
            result => result,
        }
    }

    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        // A process writes only to segments whose contents are not needed.
        if std::mem::take(&mut self.is_borrowed) {
            fs::remove_file(&self.path)?;
            self.file = fs::File::create_new(&self.path)?;
        }
        self.time_operation(|file| file.write_all_at(data, offset))
    }

    fn sync_data(&mut self) -> io::Result<()> {
        // A read-only file system can refuse the call.
        if self.is_borrowed { Ok(()) } else { self.time_operation(fs::File::sync_data) }
    }
}
