//! Writes and syncs batches of records.
//!
//! Invariant: an enabled restart marker is updated after the sync and before the completion is reported.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{io, mem};

use super::frame::{AlignedBuffer, FrameHeader, HEADER_BYTES};
use super::pool::{describe_error, describe_sync_error};
use super::{LogPosition, MAX_RECORD_BYTES, PositionFile, Segment, SegmentPool};
use crate::marker::RestartMarker;
use crate::storage::EventKind;
use crate::{BLOCK_BYTES, CheckpointId, File, LogSequence, StorageError, StorageEvent};

/// One batch of records for the [`LogWorker`].
#[derive(Default)]
pub struct LogJob {
    /// Records, each preceded by its length.
    pub(crate) data: Vec<u8>,
    pub(crate) last_sequence: LogSequence,
    /// The last record that no other log will hold before it is acknowledged.
    pub(crate) unreplicated_sequence: LogSequence,
    pub(crate) should_write_marker: bool,
    /// The last checkpoint that the engine holds durably.
    pub(crate) checkpoint_id: CheckpointId,
    /// The first frame that recovery from that checkpoint reads.
    pub(crate) first_needed_frame_number: u64,
}

impl LogJob {
    /// Returns the size of the batch.
    pub fn get_size_bytes(&self) -> usize {
        self.data.len()
    }

    pub(crate) fn append_record(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.data.len();
        self.data.extend_from_slice(&[0; 4]);
        write(&mut self.data);
        let size_bytes = self.data.len() - start - 4;
        assert!(size_bytes <= MAX_RECORD_BYTES, "record size_bytes={size_bytes} exceeds {MAX_RECORD_BYTES}");
        self.data[start..start + 4].copy_from_slice(&(size_bytes as u32).to_le_bytes());
        self.last_sequence.0 += 1;
    }
}

/// The outcome of a synced batch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LogProgress {
    pub position: LogPosition,
    /// Total since the log was opened, padding included.
    pub written_bytes: u64,
    /// Total since the log was opened.
    pub sync_count: u64,
}

/// Executes [`LogJob`]s, one at a time and in order.
pub struct LogWorker {
    pool: Arc<SegmentPool>,
    marker: RestartMarker,
    position_file: PositionFile,
    nonce: u64,
    segments: VecDeque<Segment>,
    /// The file of the last segment. A process never appends to a segment of an earlier process.
    file: Option<Box<dyn File>>,
    progress: LogProgress,
    buffer: AlignedBuffer,
    has_released_reserve: bool,
}

impl LogWorker {
    pub(crate) fn new(
        pool: Arc<SegmentPool>,
        marker: RestartMarker,
        position_file: PositionFile,
        segments: VecDeque<Segment>,
        position: LogPosition,
    ) -> Self {
        let nonce = pool.file_system.generate_nonce();
        let progress = LogProgress { position, ..LogProgress::default() };
        Self {
            pool,
            marker,
            position_file,
            nonce,
            segments,
            file: None,
            progress,
            buffer: AlignedBuffer::default(),
            // The start can have taken a part of it.
            has_released_reserve: true,
        }
    }

    pub(crate) fn remove_marker(&mut self) -> Result<(), StorageError> {
        self.marker.remove_marker()
    }

    /// Executes `job`. The result goes to [`crate::Storage::handle_event`].
    pub fn run(&mut self, job: LogJob) -> StorageEvent {
        let result = self.write_batch(&job);
        if let Err(error) = self.adjust_reserve(matches!(result, Err(StorageError::NoSpace(_)))) {
            tracing::warn!("cannot resize the reserve of the log: {error}");
        }
        StorageEvent(EventKind::LogWritten(job, result))
    }

    /// Votes and a new leader's first entry need the log, even if another program has filled the volume.
    fn adjust_reserve(&mut self, is_blocked: bool) -> io::Result<()> {
        if mem::replace(&mut self.has_released_reserve, is_blocked) && !is_blocked {
            self.has_released_reserve = !self.pool.file_system.restore_reserve()?;
        }
        if is_blocked { self.pool.file_system.release_reserve() } else { Ok(()) }
    }

    /// After an error the whole batch can be written again: recovery discards a batch that has no last frame.
    pub(crate) fn write_batch(&mut self, job: &LogJob) -> Result<LogProgress, StorageError> {
        while self.segments.get(1).is_some_and(|next| next.first_frame_number <= job.first_needed_frame_number)
            && let Some(segment) = self.segments.pop_front()
        {
            self.pool.release_file(segment.file_number, segment.is_prewritten);
        }
        let mut remaining = &job.data[..];
        loop {
            self.select_segment()?;
            let position = &mut self.progress.position;
            let capacity_bytes = (self.pool.segment_bytes - position.offset) as usize - HEADER_BYTES - BLOCK_BYTES;
            let (payload, rest) = remaining.split_at(remaining.len().min(capacity_bytes));
            let mut header = FrameHeader {
                frame_number: position.frame_number,
                previous_checksum: position.checksum,
                nonce: self.nonce,
                checkpoint_id: job.checkpoint_id,
                starts_batch: remaining.len() == job.data.len(),
                ends_batch: rest.is_empty(),
                ..FrameHeader::default()
            };
            let frame = header.encode_frame(self.marker.disk_identity, payload, &mut self.buffer);
            let file = self.file.as_mut().expect("select_segment opened a file");
            file.write_at(position.offset, frame)
                .map_err(|error| describe_error("write", position.file_number, &error))?;
            file.sync_data().map_err(|error| describe_sync_error(position.file_number, &error))?;
            position.offset += frame.len() as u64;
            position.frame_number += 1;
            position.checksum = header.checksum;
            self.progress.written_bytes += frame.len() as u64;
            self.progress.sync_count += 1;
            remaining = rest;
            if remaining.is_empty() {
                break;
            }
        }
        if job.unreplicated_sequence > self.progress.position.sequence {
            self.position_file.write_record(self.progress.position.frame_number)?;
            self.progress.sync_count += 1;
        }
        self.progress.position.sequence = job.last_sequence;
        if job.should_write_marker {
            self.marker.write_position(&self.progress.position, job.data.is_empty())?;
        }
        Ok(self.progress)
    }

    /// Leaves a full segment, and leaves a growing file as soon as a prewritten one exists, which syncs faster.
    fn select_segment(&mut self) -> Result<(), StorageError> {
        let position = &mut self.progress.position;
        let is_full = self.pool.is_segment_full(position.offset);
        if let Some(segment) = self.segments.back_mut().filter(|_| self.file.is_some()) {
            if segment.is_prewritten && !is_full {
                return Ok(());
            }
            if !segment.is_prewritten && is_full {
                segment.is_prewritten = self.pool.register_file(segment.file_number, position.offset);
            }
        }
        let free_file_number = self.pool.take_free_file();
        let (file_number, file) = match free_file_number {
            Some(file_number) => (file_number, self.pool.open_file(file_number)?),
            None if self.file.is_some() && !is_full => return Ok(()),
            None => self.pool.create_file()?,
        };
        let is_prewritten = free_file_number.is_some();
        self.segments.push_back(Segment { file_number, first_frame_number: position.frame_number, is_prewritten });
        self.file = Some(file);
        position.file_number = file_number;
        position.offset = 0;
        Ok(())
    }
}
