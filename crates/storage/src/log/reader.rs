//! Finds frames in the segment files, for recovery. An unreadable block reads as zeros.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;

use super::frame::{AlignedBuffer, Correction, FrameHeader, HEADER_BYTES};
use super::pool::{describe_error, describe_sync_error};
use super::{LogPosition, SegmentPool};
use crate::marker::MarkedFrame;
use crate::{BLOCK_BYTES, StorageError};

/// The frames after a missing one by number, each with its payload if that is valid.
pub(super) type Successors = BTreeMap<u64, (FrameHeader, Option<Bytes>)>;

pub(super) struct Frame {
    pub position: LogPosition,
    pub header: FrameHeader,
    pub payload: Bytes,
}

pub(super) struct LogReader<'a> {
    pool: &'a SegmentPool,
    disk_identity: u64,
    /// Length of each file.
    files: BTreeMap<u64, u64>,
    /// The start of each file, and the header there if it is valid.
    first_headers: BTreeMap<u64, (Vec<u8>, Option<FrameHeader>)>,
    /// The files that start with a valid header, by its checksum of the previous frame.
    files_by_previous_checksum: BTreeMap<u64, Vec<u64>>,
    /// The indexes of the unreadable blocks of each file that has any. Their reads are slow, and are not repeated.
    pub unreadable_files: BTreeMap<u64, BTreeSet<usize>>,
    buffer: AlignedBuffer,
    /// The file number and length of the contents of `buffer`.
    loaded_file: Option<(u64, usize)>,
}

impl<'a> LogReader<'a> {
    pub fn new(pool: &'a SegmentPool, disk_identity: u64, files: BTreeMap<u64, u64>) -> Self {
        let (first_headers, files_by_previous_checksum, unreadable_files, buffer, loaded_file) = Default::default();
        Self {
            pool,
            disk_identity,
            files,
            first_headers,
            files_by_previous_checksum,
            unreadable_files,
            buffer,
            loaded_file,
        }
    }

    /// Forgets what was read, and reads the start of each file that has shown no valid header there.
    pub fn reload_files(&mut self) -> Result<(), StorageError> {
        self.loaded_file = None;
        let is_unknown =
            |file_number: &u64| self.first_headers.get(file_number).is_none_or(|(_, header)| header.is_none());
        for file_number in Vec::from_iter(self.files.keys().copied().filter(is_unknown)) {
            let start =
                self.read_file(file_number, BLOCK_BYTES as u64)?.get(..HEADER_BYTES).unwrap_or_default().to_vec();
            let header = FrameHeader::decode(self.disk_identity, &start);
            if let Some(header) = header {
                self.files_by_previous_checksum.entry(header.previous_checksum).or_default().push(file_number);
            }
            self.first_headers.insert(file_number, (start, header));
        }
        Ok(())
    }

    /// Returns the first `max_bytes` of a file, or fewer if it is shorter or absent.
    fn read_file(&mut self, file_number: u64, max_bytes: u64) -> Result<&[u8], StorageError> {
        let file_bytes = self.files.get(&file_number).map_or(0, |size_bytes| max_bytes.min(*size_bytes));
        let size_bytes = file_bytes as usize / BLOCK_BYTES * BLOCK_BYTES;
        let data = self.buffer.get_blocks(size_bytes);
        if size_bytes > 0 && self.loaded_file != Some((file_number, size_bytes)) {
            let mut file = self.pool.open_file(file_number)?;
            // The previous process can have stopped between a write and its sync.
            file.sync_data().map_err(|error| describe_sync_error(file_number, &error))?;
            let mut read_blocks = |offset: usize, blocks: &mut [u8]| match file.read_at(offset as u64, blocks) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(false),
                result => result.map(|()| true).map_err(|error| describe_error("read", file_number, &error)),
            };
            if size_bytes == BLOCK_BYTES || self.unreadable_files.contains_key(&file_number) || !read_blocks(0, data)? {
                for (index, block) in data.chunks_mut(BLOCK_BYTES).enumerate() {
                    if self.unreadable_files.get(&file_number).is_some_and(|indexes| indexes.contains(&index)) {
                        block.fill(0);
                    } else if !read_blocks(index * BLOCK_BYTES, block)? {
                        block.fill(0);
                        self.unreadable_files.entry(file_number).or_default().insert(index);
                    }
                }
            }
            self.loaded_file = Some((file_number, size_bytes));
        }
        Ok(data)
    }

    fn read_from(&mut self, position: &LogPosition) -> Result<&[u8], StorageError> {
        Ok(self.read_file(position.file_number, u64::MAX)?.get(position.offset as usize..).unwrap_or_default())
    }

    /// Returns the frame that continues the chain at `end`, if it is valid after `correction`.
    pub fn read_next_frame(&mut self, end: LogPosition, correction: Correction) -> Result<Option<Frame>, StorageError> {
        let mut file_numbers = self.files_by_previous_checksum.get(&end.checksum).cloned().unwrap_or_default();
        if correction != Correction::None {
            let damaged_starts = self.first_headers.iter().filter(|(_, (_, header))| header.is_none());
            file_numbers.extend(damaged_starts.map(|(file_number, _)| file_number));
        }
        let mut frames = Vec::new();
        for file_number in file_numbers {
            frames.extend(self.read_frame(LogPosition { file_number, offset: 0, ..end }, correction, None)?);
        }
        // The first frame after a truncation skips numbers, and wins over one that was unreadable then.
        match frames.into_iter().min_by_key(|frame| Reverse(frame.header.frame_number)) {
            None => self.read_frame(end, correction, Some(end.frame_number)),
            frame => Ok(frame),
        }
    }

    /// Returns the frame at `position` if it follows that position's checksum, and has `expected_number`.
    fn read_frame(
        &mut self,
        position: LogPosition,
        correction: Correction,
        expected_number: Option<u64>,
    ) -> Result<Option<Frame>, StorageError> {
        let is_next = |header: &FrameHeader| {
            header.previous_checksum == position.checksum
                && expected_number.is_none_or(|number| header.frame_number == number)
        };
        let frame = FrameHeader::decode_frame(self.disk_identity, self.read_from(&position)?, correction, is_next);
        Ok(frame.map(|(header, payload)| {
            let position = LogPosition { frame_number: header.frame_number, ..position };
            Frame { position, header, payload: payload.into() }
        }))
    }

    /// Returns the frames that were written after the frame that is missing at `end` was synced.
    pub fn find_successors(&mut self, end: &LogPosition) -> Result<Successors, StorageError> {
        let disk_identity = self.disk_identity;
        let mut successors = Successors::new();
        let may_have_successor = |(file_number, (_, header)): (&u64, &(_, Option<FrameHeader>))| {
            let is_later = header.is_none_or(|header| header.frame_number >= end.frame_number);
            (*file_number == end.file_number || is_later).then_some(*file_number)
        };
        for file_number in Vec::from_iter(self.first_headers.iter().filter_map(may_have_successor)) {
            let contents = self.read_file(file_number, u64::MAX)?;
            for data in (0..contents.len()).step_by(BLOCK_BYTES).map(|offset| &contents[offset..]) {
                if let Some(header) = FrameHeader::decode(disk_identity, data)
                    && header.frame_number > end.frame_number
                {
                    let payload = header.decode_payload(data).map(Bytes::copy_from_slice);
                    successors.insert(header.frame_number, (header, payload));
                }
            }
        }
        Ok(successors)
    }

    /// Returns whether unreadable blocks can hide records after `end`.
    pub fn is_next_frame_unreadable(&self, end: &LogPosition) -> bool {
        let segment_bytes = self.pool.segment_bytes;
        // Otherwise only a new process leaves the segment, and its first frame has no records.
        let can_leave_segment =
            self.pool.is_segment_full(end.offset) || self.files.get(&end.file_number) != Some(&segment_bytes);
        self.unreadable_files.iter().any(|(&file_number, indexes)| {
            (indexes.contains(&0) && (can_leave_segment || indexes.len() > 1))
                || (file_number == end.file_number && indexes.contains(&(end.offset as usize / BLOCK_BYTES)))
        })
    }

    /// Returns whether this disk had the frame that is missing at `end`, and `marked_frame` proves that it was synced.
    /// A restored copy of the disk also lacks the marked frame, but has no remains of it.
    pub fn has_synced_remains(&mut self, end: &LogPosition, marked_frame: MarkedFrame) -> Result<bool, StorageError> {
        let has_remains = |data: &[u8]| FrameHeader::has_either_checksum(data, end.checksum, marked_frame.checksum);
        Ok(marked_frame.next_frame_number > end.frame_number
            && (has_remains(self.read_from(end)?)
                || self.first_headers.values().any(|(start, _)| has_remains(start))
                || !self.unreadable_files.is_empty()))
    }
}
