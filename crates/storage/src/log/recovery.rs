//! Reads the log from a checkpoint's position to its end.
//!
//! The next frame is either at the start of some segment or directly after the previous frame; the previous frame's
//! checksum identifies it. Where the chain ends, a header with a higher number, the position file or the restart marker
//! proves that the missing frame had been synced, which is damage, and so is an unreadable block in its position.
//! Otherwise the missing frame is a torn tail. Either verdict takes two reads.
//! A damaged frame is corrected if its parity or its checksums locate the damage.
//!
//! A damaged log continues in a new segment, with a number above those of all frames after the damage.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};

use super::frame::{Correction, FrameHeader};
use super::reader::{Frame, LogReader, Successors};
use super::{LogPosition, Segment, SegmentPool};
use crate::OpenError;
use crate::checkpoint::CheckpointMetadata;
use crate::marker::MarkedFrame;

/// A truncation skips this many more frame numbers if blocks are unreadable, since those can become readable again.
const MAX_UNREADABLE_FRAME_COUNT: u64 = 1 << 32;

pub(crate) struct RecoveredLog {
    /// The records that the checkpoint does not cover.
    pub records: Vec<Bytes>,
    /// The checkpoint's position, and the position after each later batch.
    pub batch_boundaries: Vec<LogPosition>,
    pub end: LogPosition,
    pub segments: VecDeque<Segment>,
    pub size_bytes: u64,
    pub damage: Option<LogDamage>,
    pub corrected_frame_count: u64,
}

/// A synced frame is invalid, and the recovered log ends before it.
pub(crate) struct LogDamage {
    pub message: String,
    /// The records of the valid batches after that frame.
    pub later_records: Vec<Bytes>,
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

/// Reads the log after `checkpoint`, and hands every file that it does not need to `pool`. The frames below
/// `proven_frame_number` are known to have been synced.
pub(crate) fn recover_log(
    pool: &SegmentPool,
    files: BTreeMap<u64, u64>,
    checkpoint: &CheckpointMetadata,
    marked_frame: Option<MarkedFrame>,
    proven_frame_number: u64,
) -> Result<RecoveredLog, OpenError> {
    let mut reader = LogReader::new(pool, checkpoint.disk_identity, files.clone());
    let mut log = RecoveredLog {
        records: Vec::new(),
        batch_boundaries: vec![checkpoint.position],
        end: checkpoint.position,
        segments: VecDeque::new(),
        size_bytes: 0,
        damage: None,
        corrected_frame_count: 0,
    };
    let mut batch_parts = Vec::new();
    let mut previous_end = None;
    loop {
        reader.reload_files()?;
        while let Some(frame) = reader.read_next_frame(log.end, Correction::None)? {
            log.append_frame(checkpoint, frame, &mut batch_parts)?;
        }
        if previous_end.replace(log.end) != Some(log.end) {
            continue;
        }
        // This needs no proof of a sync: a torn frame that its parity completes equals one that was written in full.
        if let Some(frame) = reader.read_next_frame(log.end, Correction::Block)? {
            log.append_corrected_frame(checkpoint, frame, &mut batch_parts)?;
            continue;
        }
        let successors = reader.find_successors(&log.end)?;
        let synced_end = match (successors.last_key_value(), marked_frame) {
            (Some((last_number, _)), _) => proven_frame_number.max(last_number + 1),
            (None, _) if proven_frame_number > log.end.frame_number => proven_frame_number,
            (None, Some(frame)) if frame.is_empty && frame.next_frame_number == log.end.frame_number + 1 => {
                // Its loss costs only a rejoin.
                let Some(frame) = reader.read_next_frame(log.end, Correction::BlockOrBit)? else { break };
                frame.header.frame_number + 1
            }
            (None, Some(frame)) if reader.has_synced_remains(&log.end, frame)? => frame.next_frame_number,
            (None, Some(frame)) if log.batch_boundaries.iter().any(|end| frame.ends_at(end)) => break,
            (None, _) if reader.is_next_frame_unreadable(&log.end) => log.end.frame_number + 1,
            (None, _) => break,
        };
        let Some(frame) = reader.read_next_frame(log.end, Correction::BlockOrBit)? else {
            log.skip_successors(checkpoint, successors, synced_end)?;
            log.end.frame_number += if reader.unreadable_files.is_empty() { 0 } else { MAX_UNREADABLE_FRAME_COUNT };
            break;
        };
        log.append_corrected_frame(checkpoint, frame, &mut batch_parts)?;
    }
    if log.end.sequence < checkpoint.sequence {
        let end = log.end.sequence.0;
        let expected = checkpoint.sequence.0;
        return Err(OpenError::Damaged(format!("log ends at sequence={end}, before checkpoint_sequence={expected}")));
    }
    for (file_number, indexes) in &reader.unreadable_files {
        tracing::error!(file_number, block_count = indexes.len(), "a segment of the log has unreadable blocks");
    }
    // The checkpoint's file number must stay taken even if that file is gone.
    pool.register_file(checkpoint.position.file_number, 0);
    for (file_number, size_bytes) in files {
        // A file with an unreadable block is removed instead of reused.
        let usable_bytes = if reader.unreadable_files.contains_key(&file_number) { 0 } else { size_bytes };
        let is_prewritten = pool.register_file(file_number, usable_bytes);
        match log.segments.iter_mut().find(|segment| segment.file_number == file_number) {
            Some(segment) => segment.is_prewritten = is_prewritten,
            None => pool.release_file(file_number, is_prewritten),
        }
    }
    Ok(log)
}

impl RecoveredLog {
    fn append_corrected_frame(
        &mut self,
        checkpoint: &CheckpointMetadata,
        frame: Frame,
        batch_parts: &mut Vec<Bytes>,
    ) -> Result<(), OpenError> {
        tracing::error!(frame_number = frame.header.frame_number, "corrected a damaged or torn frame of the log");
        self.corrected_frame_count += 1;
        self.append_frame(checkpoint, frame, batch_parts)
    }

    /// Adds the next frame. `batch_parts` holds the payloads of the incomplete batch.
    fn append_frame(
        &mut self,
        checkpoint: &CheckpointMetadata,
        Frame { position, header, payload }: Frame,
        batch_parts: &mut Vec<Bytes>,
    ) -> Result<(), OpenError> {
        let LogPosition { file_number, frame_number, .. } = position;
        check_checkpoint_id(&header, checkpoint)?;
        if self.segments.back().is_none_or(|segment| segment.file_number != file_number) {
            self.segments.push_back(Segment { file_number, first_frame_number: frame_number, is_prewritten: false });
        }
        let frame_bytes = header.get_frame_bytes() as u64;
        self.size_bytes += frame_bytes;
        let offset = position.offset + frame_bytes;
        self.end = LogPosition { offset, frame_number: frame_number + 1, checksum: header.checksum, ..position };
        for record in assemble_batch(&header, payload, batch_parts)? {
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

    /// Records the damage, and continues with the frame number `synced_end`, which follows all synced frames.
    fn skip_successors(
        &mut self,
        checkpoint: &CheckpointMetadata,
        successors: Successors,
        synced_end: u64,
    ) -> Result<(), OpenError> {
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
        let message = format!(
            "log frame_number={} is invalid, but frame_number={} can have been synced",
            self.end.frame_number,
            synced_end - 1
        );
        self.damage = Some(LogDamage { message, later_records });
        self.end.frame_number = synced_end;
        Ok(())
    }
}
