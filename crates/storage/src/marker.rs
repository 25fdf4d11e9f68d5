//! The restart marker, which tells a process restart from a restored copy of the disk.
//!
//! Invariant: a marker that exists names the last log position whose sync was reported. Each frame's checksum covers
//! all earlier frames, the durable checkpoint id and a nonce of the process that wrote it. A log that contains the
//! marker's position therefore holds everything that was ever acknowledged, and is not another branch of the history.

use bytes::{Buf, BufMut};

use crate::log::LogPosition;
use crate::{MarkerStore, StorageError};

const MARKER_VERSION: u32 = 1;
/// Replaces the version if the marked frame has no record.
const EMPTY_FRAME_VERSION: u32 = 2;

/// The last frame whose sync was reported.
#[derive(Clone, Copy)]
pub(crate) struct MarkedFrame {
    pub next_frame_number: u64,
    pub checksum: u64,
    pub is_empty: bool,
}

impl MarkedFrame {
    pub fn ends_at(&self, position: &LogPosition) -> bool {
        (self.next_frame_number, self.checksum) == (position.frame_number, position.checksum)
    }
}

pub(crate) struct RestartMarker {
    pub store: Box<dyn MarkerStore>,
    pub disk_identity: u64,
}

impl RestartMarker {
    pub fn read_marked_frame(&mut self) -> Result<Option<MarkedFrame>, StorageError> {
        let marker = self.store.read_marker(self.disk_identity).map_err(describe_error)?;
        Ok(marker.and_then(|marker| {
            let mut input = &marker[..];
            let version = input
                .try_get_u32_le()
                .ok()
                .filter(|version| [MARKER_VERSION, EMPTY_FRAME_VERSION].contains(version))?;
            let [disk_identity, next_frame_number, checksum] = [(); 3].map(|()| input.try_get_u64_le().ok());
            let is_empty = version == EMPTY_FRAME_VERSION;
            let frame = MarkedFrame { next_frame_number: next_frame_number?, checksum: checksum?, is_empty };
            (disk_identity? == self.disk_identity).then_some(frame)
        }))
    }

    pub fn remove_marker(&mut self) -> Result<(), StorageError> {
        self.store.remove_marker(self.disk_identity).map_err(describe_error)
    }

    pub fn write_position(&mut self, position: &LogPosition, is_empty: bool) -> Result<(), StorageError> {
        self.store.write_marker(self.disk_identity, &self.encode(position, is_empty)).map_err(describe_error)
    }

    fn encode(&self, position: &LogPosition, is_empty: bool) -> [u8; 28] {
        let mut marker = [0; 28];
        let mut output = &mut marker[..];
        output.put_u32_le(if is_empty { EMPTY_FRAME_VERSION } else { MARKER_VERSION });
        output.put_u64_le(self.disk_identity);
        output.put_u64_le(position.frame_number);
        output.put_u64_le(position.checksum);
        marker
    }
}

fn describe_error(error: std::io::Error) -> StorageError {
    StorageError::Io(format!("cannot access the restart marker: {error}"))
}
