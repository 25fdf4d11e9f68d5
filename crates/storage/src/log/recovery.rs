//! Reads the log from a checkpoint's position to its end.
//!
//! The next frame is either at the start of some segment or directly after the previous frame; the previous frame's
//! checksum identifies it. Where the chain ends, a header with a higher number proves that the missing frame had been
//! synced, which is damage. Otherwise the missing frame is a torn tail.
//!
//! A damaged log continues in a new segment, with a number above those of all frames after the damage.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};

use super::frame::{AlignedBuffer, FrameHeader};
use super::pool::{describe_error, describe_sync_error};
use super::{LogPosition, Segment, SegmentPool};
use crate::checkpoint::CheckpointMetadata;
use crate::{BLOCK_BYTES, OpenError, StorageError};

pub(crate) struct RecoveredLog {
    /// The records that the checkpoint does not cover.
    pub records: Vec<Bytes>,
    /// The checkpoint's position, and the position after each later batch.
    pub batch_boundaries: Vec<LogPosition>,
    pub end: LogPosition,
    pub segments: VecDeque<Segment>,
    pub size_bytes: u64,
    pub damage: Option<LogDamage>,
}

/// A synced frame is invalid, and the recovered log ends before it.
pub(crate) struct LogDamage {
    pub message: String,
    /// The records of the valid batches after that frame.
    pub later_records: Vec<Bytes>,
}

/// The frames after a missing one by number, each with its payload if that is valid.
type Successors = BTreeMap<u64, (FrameHeader, Option<Bytes>)>;

struct LogReader<'a> {
    pool: &'a SegmentPool,
    disk_identity: u64,
    /// Length of each file.
    files: BTreeMap<u64, u64>,
    buffer: AlignedBuffer,
    /// The file number and length of the contents of `buffer`.
    loaded_file: Option<(u64, usize)>,
}

impl LogReader<'_> {
    /// Returns the first `max_bytes` of a file, or fewer if it is shorter or absent.
    fn read_file(&mut self, file_number: u64, max_bytes: u64) -> Result<&[u8], StorageError> {
        let file_bytes = self.files.get(&file_number).map_or(0, |size_bytes| max_bytes.min(*size_bytes));
        let size_bytes = file_bytes as usize / BLOCK_BYTES * BLOCK_BYTES;
        let data = self.buffer.get_blocks(size_bytes);
        if size_bytes > 0 && self.loaded_file != Some((file_number, size_bytes)) {
            let mut file = self.pool.open_file(file_number)?;
            // The previous process can have stopped between a write and its sync.
            file.sync_data().map_err(|error| describe_sync_error(file_number, &error))?;
            file.read_at(0, data).map_err(|error| describe_error("read", file_number, &error))?;
            self.loaded_file = Some((file_number, size_bytes));
        }
        Ok(data)
    }

    /// Returns the frame at `position` if it is valid and continues the chain.
    fn read_frame(&mut self, position: &LogPosition) -> Result<Option<(FrameHeader, Bytes)>, StorageError> {
        let disk_identity = self.disk_identity;
        let data = self.read_file(position.file_number, u64::MAX)?.get(position.offset as usize..).unwrap_or_default();
        Ok(FrameHeader::decode(disk_identity, data)
            .filter(|header| {
                (header.frame_number, header.previous_checksum) == (position.frame_number, position.checksum)
            })
            .and_then(|header| Some((header, Bytes::copy_from_slice(header.decode_payload(data)?)))))
    }

    /// Adds the frames of a file that were written after the frame `missing_frame_number` was synced.
    fn find_successors(
        &mut self,
        file_number: u64,
        missing_frame_number: u64,
        successors: &mut Successors,
    ) -> Result<(), StorageError> {
        let disk_identity = self.disk_identity;
        let contents = self.read_file(file_number, u64::MAX)?;
        for data in (0..contents.len()).step_by(BLOCK_BYTES).map(|offset| &contents[offset..]) {
            if let Some(header) = FrameHeader::decode(disk_identity, data)
                && header.frame_number > missing_frame_number
            {
                successors
                    .insert(header.frame_number, (header, header.decode_payload(data).map(Bytes::copy_from_slice)));
            }
        }
        Ok(())
    }
}

fn check_checkpoint_id(header: &FrameHeader, checkpoint: &CheckpointMetadata) -> Result<(), OpenError> {
    if header.checkpoint_id > checkpoint.id {
        return Err(OpenError::Damaged(format!(
            "log frame_number={} follows checkpoint_id={}, but the engine holds checkpoint_id={}",
            header.frame_number, header.checkpoint_id.0, checkpoint.id.0
        )));
    }
    Ok(())
}

/// Adds a frame to `batch_parts`, the payloads of the incomplete batch. Returns the records if that completes it.
fn assemble_batch(header: &FrameHeader, payload: Bytes, batch_parts: &mut Vec<Bytes>) -> Result<Vec<Bytes>, OpenError> {
    let mut records = Vec::new();
    if header.starts_batch {
        batch_parts.clear();
    } else if batch_parts.is_empty() {
        return Ok(records);
    }
    batch_parts.push(payload);
    if !header.ends_batch {
        return Ok(records);
    }
    let mut batch = if let [part] = &batch_parts[..] { part.clone() } else { batch_parts.concat().into() };
    while !batch.is_empty() {
        let size_bytes = batch.try_get_u32_le().ok().map(|size| size as usize).filter(|size| *size <= batch.len());
        let create_error =
            || OpenError::Damaged(format!("log frame_number={} ends inside a record", header.frame_number));
        records.push(batch.split_to(size_bytes.ok_or_else(create_error)?));
    }
    Ok(records)
}

/// Reads the log after `checkpoint`, and hands every file that it does not need to `pool`.
pub(crate) fn recover_log(
    pool: &SegmentPool,
    files: BTreeMap<u64, u64>,
    checkpoint: &CheckpointMetadata,
) -> Result<RecoveredLog, OpenError> {
    let disk_identity = checkpoint.disk_identity;
    let mut reader =
        LogReader { pool, disk_identity, files: files.clone(), buffer: AlignedBuffer::default(), loaded_file: None };
    let mut first_frame_numbers = Vec::new();
    let mut starts_by_previous_checksum: BTreeMap<u64, Vec<(u64, u64)>> = BTreeMap::new();
    for &file_number in files.keys() {
        let header = FrameHeader::decode(disk_identity, reader.read_file(file_number, BLOCK_BYTES as u64)?);
        first_frame_numbers.push((file_number, header.map(|header| header.frame_number)));
        if let Some(FrameHeader { previous_checksum, frame_number, .. }) = header {
            starts_by_previous_checksum.entry(previous_checksum).or_default().push((file_number, frame_number));
        }
    }

    let mut log = RecoveredLog {
        records: Vec::new(),
        batch_boundaries: vec![checkpoint.position],
        end: checkpoint.position,
        segments: VecDeque::new(),
        size_bytes: 0,
        damage: None,
    };
    let mut batch_parts = Vec::new();
    'frames: loop {
        let end = log.end;
        let segment_starts = starts_by_previous_checksum.get(&end.checksum).into_iter().flatten();
        let segment_starts = segment_starts.map(|&(file_number, frame_number)| LogPosition {
            file_number,
            offset: 0,
            frame_number,
            ..end
        });
        for position in segment_starts.chain([end]) {
            if let Some((header, payload)) = reader.read_frame(&position)? {
                log.append_frame(checkpoint, position, &header, payload, &mut batch_parts)?;
                continue 'frames;
            }
        }
        break;
    }

    let mut successors = Successors::new();
    for (file_number, first_frame_number) in first_frame_numbers {
        if file_number == log.end.file_number || first_frame_number.is_none_or(|number| number >= log.end.frame_number)
        {
            reader.find_successors(file_number, log.end.frame_number, &mut successors)?;
        }
    }
    log.skip_successors(checkpoint, successors)?;
    if log.end.sequence < checkpoint.sequence {
        let end = log.end.sequence.0;
        let expected = checkpoint.sequence.0;
        return Err(OpenError::Damaged(format!("log ends at sequence={end}, before checkpoint_sequence={expected}")));
    }
    // The checkpoint's file number must stay taken even if that file is gone.
    pool.register_file(checkpoint.position.file_number, 0);
    for (file_number, size_bytes) in files {
        let is_prewritten = pool.register_file(file_number, size_bytes);
        match log.segments.iter_mut().find(|segment| segment.file_number == file_number) {
            Some(segment) => segment.is_prewritten = is_prewritten,
            None => pool.release_file(file_number, is_prewritten),
        }
    }
    Ok(log)
}

impl RecoveredLog {
    /// Adds the valid frame at `position`. `batch_parts` holds the payloads of the incomplete batch.
    fn append_frame(
        &mut self,
        checkpoint: &CheckpointMetadata,
        position: LogPosition,
        header: &FrameHeader,
        payload: Bytes,
        batch_parts: &mut Vec<Bytes>,
    ) -> Result<(), OpenError> {
        let LogPosition { file_number, frame_number, .. } = position;
        check_checkpoint_id(header, checkpoint)?;
        if self.segments.back().is_none_or(|segment| segment.file_number != file_number) {
            self.segments.push_back(Segment { file_number, first_frame_number: frame_number, is_prewritten: false });
        }
        let frame_bytes = header.get_frame_bytes() as u64;
        self.size_bytes += frame_bytes;
        let offset = position.offset + frame_bytes;
        self.end = LogPosition { offset, frame_number: frame_number + 1, checksum: header.checksum, ..position };
        for record in assemble_batch(header, payload, batch_parts)? {
            self.end.sequence.0 += 1;
            if self.end.sequence > checkpoint.sequence {
                self.records.push(record);
            }
        }
        if header.ends_batch {
            self.batch_boundaries.push(self.end);
        }
        Ok(())
    }

    /// Unless `successors` is empty, records the damage, and moves the next frame number past them.
    fn skip_successors(&mut self, checkpoint: &CheckpointMetadata, successors: Successors) -> Result<(), OpenError> {
        let Some((&last_number, _)) = successors.last_key_value() else { return Ok(()) };
        let mut later_records = Vec::new();
        let mut batch_parts = Vec::new();
        let mut next_number = 0;
        for (header, payload) in successors.into_values() {
            check_checkpoint_id(&header, checkpoint)?;
            let Some(payload) = payload else { continue };
            if header.frame_number != next_number {
                batch_parts.clear();
            }
            next_number = header.frame_number + 1;
            later_records.extend(assemble_batch(&header, payload, &mut batch_parts)?);
        }
        let message =
            format!("log frame_number={} is invalid, but frame_number={last_number} exists", self.end.frame_number);
        self.damage = Some(LogDamage { message, later_records });
        self.end.frame_number = last_number + 1;
        Ok(())
    }
}
