//! Spreads the writing of a checkpoint's table file over time, and keeps the file in the page cache.
//!
//! The log shares the disk, and its syncs would queue behind a file that is written at full speed. RocksDB's writer also
//! tells the kernel to evict what it has written, which the core thread would then read from the disk. The kernel does
//! not evict mapped pages on such advice. See `journal/062-background-writes.md`.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{io, thread};

use memmap2::{Mmap, MmapOptions};

/// Less than the megabyte after which RocksDB's writer advises the kernel.
const STEP_BYTES: u64 = 512 << 10;
/// A checkpoint is never slower than this, so a small one ends at once.
const MIN_BYTES_PER_SECOND: f64 = (128 << 20) as f64;
/// A checkpoint takes at most this share of the time in which its changes accumulated.
const MAX_TIME_SHARE: f64 = 0.5;

/// Follows a table file that is being written.
pub(crate) struct TableFile {
    file: io::Result<File>,
    mappings: Vec<Mmap>,
    mapped_bytes: u64,
    next_step_bytes: u64,
    started_at: Instant,
    bytes_per_second: f64,
}

impl TableFile {
    /// The file at `path` gets at most `size_bytes` of changes, which accumulated over `fill_time`.
    pub fn open(path: &Path, size_bytes: usize, fill_time: Duration) -> Self {
        let bytes_per_second =
            (size_bytes as f64 / (fill_time.as_secs_f64() * MAX_TIME_SHARE)).max(MIN_BYTES_PER_SECOND);
        let bytes_per_second = if std::env::var_os("NO_PACING").is_some() { f64::INFINITY } else { bytes_per_second };
        Self {
            file: File::open(path),
            mappings: Vec::new(),
            mapped_bytes: 0,
            next_step_bytes: STEP_BYTES,
            started_at: Instant::now(),
            bytes_per_second,
        }
    }

    /// Notes that the writer has accepted `size_bytes` in all, and sleeps while it is ahead of its rate.
    pub fn follow_writer(&mut self, size_bytes: u64) {
        if size_bytes < self.next_step_bytes {
            return;
        }
        self.next_step_bytes = size_bytes + STEP_BYTES;
        if std::env::var_os("NO_MAPPING").is_none()
            && self.file.is_ok()
            && let Err(error) = self.map_written_pages()
        {
            tracing::warn!("cannot keep a checkpoint in the page cache: {error}");
            self.file = Err(error);
        }
        let due_time = Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_second);
        thread::sleep(due_time.saturating_sub(self.started_at.elapsed()));
    }

    fn map_written_pages(&mut self) -> io::Result<()> {
        let Ok(file) = &self.file else { return Ok(()) };
        let size_bytes = file.metadata()?.len();
        if size_bytes > self.mapped_bytes {
            let length = (size_bytes - self.mapped_bytes) as usize;
            // SAFETY: the mapping is never read, so neither a change of the file nor an I/O error can be observed.
            self.mappings
                .push(unsafe { MmapOptions::new().offset(self.mapped_bytes).len(length).populate().map(file) }?);
            self.mapped_bytes = size_bytes;
        }
        Ok(())
    }
}
