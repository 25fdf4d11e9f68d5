//! A file beside the segments that records how far the log was synced.
//!
//! The log alone cannot tell a destroyed last frame from a torn one. That is harmless while another replica has the
//! frame's records. For records without another copy, this file is the proof of the sync.
//!
//! Invariant: the stored frame number is written after the sync of all lower frames, and is itself synced before that
//! batch is reported durable.

use std::io;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::frame::AlignedBuffer;
use crate::{BLOCK_BYTES, File, FileSystem, StorageError};

/// The record is far smaller than a sector, so power loss keeps either the old one or the new one.
const RECORD_BYTES: usize = 16;

pub(crate) struct PositionFile {
    file: Box<dyn File>,
    disk_identity: u64,
    buffer: AlignedBuffer,
    /// Every frame with a lower number was synced.
    next_frame_number: u64,
}

impl PositionFile {
    /// Reads the file. One that is absent or invalid proves nothing, and is initialized, so that later writes need no
    /// free space.
    pub fn open(file_system: &dyn FileSystem, disk_identity: u64) -> Result<Self, StorageError> {
        let file = file_system.open_position_file().map_err(describe_error)?;
        let mut position_file = Self { file, disk_identity, buffer: AlignedBuffer::default(), next_frame_number: 0 };
        // As for a frame, one invalid read is no proof of damage.
        match position_file.read_record()?.or(position_file.read_record()?) {
            Some(next_frame_number) => position_file.next_frame_number = next_frame_number,
            None => position_file.write_record(0)?,
        }
        file_system.sync_directory().map_err(describe_error)?;
        Ok(position_file)
    }

    pub fn get_next_frame_number(&self) -> u64 {
        self.next_frame_number
    }

    pub fn write_record(&mut self, next_frame_number: u64) -> Result<(), StorageError> {
        let block = self.buffer.get_blocks(BLOCK_BYTES);
        block.fill(0);
        block[..RECORD_BYTES].copy_from_slice(encode_record(self.disk_identity, next_frame_number).as_flattened());
        self.file.write_at(0, block).and_then(|()| self.file.sync_data()).map_err(describe_error)?;
        self.next_frame_number = next_frame_number;
        Ok(())
    }

    fn read_record(&mut self) -> Result<Option<u64>, StorageError> {
        let block = self.buffer.get_blocks(BLOCK_BYTES);
        match self.file.read_at(0, block) {
            Ok(()) => {
                let fields = block[..RECORD_BYTES].as_chunks().0;
                let next_frame_number = u64::from_le_bytes(fields[0]);
                Ok((fields == encode_record(self.disk_identity, next_frame_number)).then_some(next_frame_number))
            }
            Err(error) if matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData) => Ok(None),
            Err(error) => Err(describe_error(error)),
        }
    }
}

fn encode_record(disk_identity: u64, next_frame_number: u64) -> [[u8; 8]; 2] {
    let number = next_frame_number.to_le_bytes();
    [number, xxh3_64_with_seed(&number, disk_identity).to_le_bytes()]
}

/// Even a lack of space is fatal, because a retry would append the synced batch a second time.
fn describe_error(error: io::Error) -> StorageError {
    StorageError::Io(format!("cannot access the position file of the log: {error}"))
}
