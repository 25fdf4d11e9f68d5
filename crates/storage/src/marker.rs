//! The restart marker, which tells a process restart from a restored copy of the disk.
//!
//! Invariant: a marker that exists names the last log position whose sync was reported. Each frame's checksum covers
//! all earlier frames, the durable checkpoint id and a nonce of the process that wrote it. A log that contains the
//! marker's position therefore holds everything that was ever acknowledged, and is not another branch of the history.

use bytes::BufMut;

use crate::log::LogPosition;
use crate::{MarkerStore, StorageError};

const MARKER_VERSION: u32 = 1;

pub(crate) struct RestartMarker {
    pub store: Box<dyn MarkerStore>,
    pub disk_identity: u64,
}

impl RestartMarker {
    /// Returns whether the marker names one of `positions`. Otherwise removes it, so that it is never trusted later.
    pub fn verify_positions(&mut self, positions: &[LogPosition]) -> Result<bool, StorageError> {
        let marker = self.store.read_marker(self.disk_identity).map_err(describe_error)?;
        let is_current = marker.is_some_and(|marker| positions.iter().any(|position| self.encode(position) == *marker));
        if !is_current {
            self.store.remove_marker(self.disk_identity).map_err(describe_error)?;
        }
        Ok(is_current)
    }

    pub fn write_position(&mut self, position: &LogPosition) -> Result<(), StorageError> {
        self.store.write_marker(self.disk_identity, &self.encode(position)).map_err(describe_error)
    }

    fn encode(&self, position: &LogPosition) -> [u8; 28] {
        let mut marker = [0; 28];
        let mut output = &mut marker[..];
        output.put_u32_le(MARKER_VERSION);
        output.put_u64_le(self.disk_identity);
        output.put_u64_le(position.frame_number);
        output.put_u64_le(position.checksum);
        marker
    }
}

fn describe_error(error: std::io::Error) -> StorageError {
    StorageError::Io(format!("cannot access the restart marker: {error}"))
}
