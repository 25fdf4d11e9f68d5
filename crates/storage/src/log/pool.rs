//! Segment files that hold no needed frame. The log worker takes and returns them; the checkpoint worker prewrites new
//! ones and removes surplus ones, so that neither delays a sync.
//!
//! Invariant: a free segment has the full size, and its contents and directory entry are durable.

use std::io;

use parking_lot::Mutex;

use super::frame::{AlignedBuffer, MIN_FRAME_BYTES};
use crate::{BLOCK_BYTES, File, FileSystem, StorageConfig, StorageError};

/// Limit of the segments that are prewritten ahead of need.
const MAX_SPARE_COUNT: usize = 8;
const PREWRITE_CHUNK_BYTES: u64 = 1 << 20;

#[derive(Default)]
struct PoolState {
    free_files: Vec<u64>,
    obsolete_files: Vec<u64>,
    last_file_number: u64,
    /// Prewritten segments that the log worker holds.
    used_count: usize,
}

impl PoolState {
    /// The number of spare segments grows with the log, so an idle node prewrites almost nothing.
    fn compute_spare_count(&self) -> usize {
        (1 + self.used_count / 2).min(MAX_SPARE_COUNT)
    }

    fn needs_spare(&self) -> bool {
        self.free_files.len() < self.compute_spare_count()
    }
}

pub(crate) struct SegmentPool {
    pub file_system: Box<dyn FileSystem>,
    pub segment_bytes: u64,
    /// The segments that the log fills between two checkpoints.
    checkpoint_segment_count: usize,
    state: Mutex<PoolState>,
}

impl SegmentPool {
    pub fn new(file_system: Box<dyn FileSystem>, config: &StorageConfig) -> Self {
        let segment_bytes =
            config.segment_bytes.clamp(MIN_FRAME_BYTES as u64, 1 << 30).next_multiple_of(BLOCK_BYTES as u64);
        let checkpoint_segment_count = (config.checkpoint_log_bytes / segment_bytes) as usize;
        Self { file_system, segment_bytes, checkpoint_segment_count, state: Mutex::default() }
    }

    /// Returns whether no frame fits into a segment at `offset`.
    pub(super) fn is_segment_full(&self, offset: u64) -> bool {
        offset + MIN_FRAME_BYTES as u64 > self.segment_bytes
    }

    /// Registers a file that recovery found as held by the log worker. Returns whether it has the full size.
    pub(super) fn register_file(&self, file_number: u64, size_bytes: u64) -> bool {
        let is_prewritten = size_bytes == self.segment_bytes;
        let mut state = self.state.lock();
        state.last_file_number = state.last_file_number.max(file_number);
        state.used_count += usize::from(is_prewritten);
        is_prewritten
    }

    pub(super) fn take_free_file(&self) -> Option<u64> {
        let mut state = self.state.lock();
        let file_number = state.free_files.pop()?;
        state.used_count += 1;
        Some(file_number)
    }

    pub(super) fn release_file(&self, file_number: u64, is_prewritten: bool) {
        let mut state = self.state.lock();
        state.used_count -= usize::from(is_prewritten);
        if is_prewritten && state.free_files.len() < self.checkpoint_segment_count + 2 * MAX_SPARE_COUNT {
            state.free_files.push(file_number);
        } else {
            state.obsolete_files.push(file_number);
        }
    }

    /// Makes the free segments obsolete that only a burst has needed. The log keeps enough to reach its next checkpoint.
    pub fn release_surplus_segments(&self) {
        let state = &mut *self.state.lock();
        let kept_count = state.compute_spare_count().max(self.checkpoint_segment_count + 1).min(state.free_files.len());
        state.obsolete_files.extend(state.free_files.drain(kept_count..));
    }

    pub(super) fn open_file(&self, file_number: u64) -> Result<Box<dyn File>, StorageError> {
        self.file_system.open_file(file_number).map_err(|error| describe_error("open", file_number, &error))
    }

    /// Creates an empty file with a durable directory entry.
    pub(super) fn create_file(&self) -> Result<(u64, Box<dyn File>), StorageError> {
        let file_number = {
            let mut state = self.state.lock();
            state.last_file_number += 1;
            state.last_file_number
        };
        let file = self.open_file(file_number)?;
        self.file_system.sync_directory().map_err(|error| describe_sync_error(file_number, &error))?;
        Ok((file_number, file))
    }

    pub fn get_size_bytes(&self) -> u64 {
        let state = self.state.lock();
        (state.used_count + state.free_files.len()) as u64 * self.segment_bytes
    }

    pub fn needs_maintenance(&self) -> bool {
        let state = self.state.lock();
        !state.obsolete_files.is_empty() || state.needs_spare()
    }

    /// Removes the obsolete files, and prewrites one segment if there are too few.
    pub fn maintain_segments(&self) -> Result<(), StorageError> {
        let obsolete_files = std::mem::take(&mut self.state.lock().obsolete_files);
        obsolete_files.into_iter().try_for_each(|file_number| self.remove_file(file_number))?;
        if !self.state.lock().needs_spare() {
            return Ok(());
        }
        let (file_number, mut file) = self.create_file()?;
        let mut buffer = AlignedBuffer::default();
        let result = (0..self.segment_bytes).step_by(PREWRITE_CHUNK_BYTES as usize).try_for_each(|offset| {
            file.write_at(offset, buffer.get_blocks((self.segment_bytes - offset).min(PREWRITE_CHUNK_BYTES) as usize))
        });
        if let Err(error) = result.and_then(|()| file.sync_data()) {
            self.remove_file(file_number)?;
            return Err(describe_error("prewrite", file_number, &error));
        }
        self.state.lock().free_files.push(file_number);
        Ok(())
    }

    fn remove_file(&self, file_number: u64) -> Result<(), StorageError> {
        self.file_system.remove_file(file_number).map_err(|error| describe_error("remove", file_number, &error))
    }
}

pub(super) fn describe_error(operation: &str, file_number: u64, error: &io::Error) -> StorageError {
    StorageError::from_io(&format!("cannot {operation} log segment file_number={file_number}"), error)
}

/// A failed sync can have discarded the data, so it is fatal whatever its cause.
pub(super) fn describe_sync_error(file_number: u64, error: &io::Error) -> StorageError {
    StorageError::Io(format!("cannot sync log segment file_number={file_number}: {error}"))
}
