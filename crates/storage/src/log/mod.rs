//! The write-ahead log: a chain of checksummed frames in reused segment files.
//!
//! Invariant: a frame is synced before the next one is written, and never shares a block with another. Only the last
//! frame can therefore be torn, and an invalid frame that has a valid successor is damage. An empty frame follows the last
//! records within two ticks, so that they have one. Records without another copy are covered at once, by the position file.

mod frame;
mod pool;
mod position_file;
mod reader;
mod recovery;
mod worker;

pub use frame::{AlignedBuffer, correct_bit};
pub(crate) use pool::SegmentPool;
pub(crate) use position_file::PositionFile;
pub(crate) use recovery::recover_log;
pub(crate) use worker::LogProgress;
pub use worker::{LogJob, LogWorker};

/// Size limit of one record.
pub const MAX_RECORD_BYTES: usize = 1 << 30;

/// Counts the records ever appended to a log. The first record has sequence 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogSequence(pub u64);

/// The boundary after a frame. The next frame is at this location, or at the start of another segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LogPosition {
    /// Zero before the first frame.
    pub file_number: u64,
    pub offset: u64,
    /// The number of the next frame.
    pub frame_number: u64,
    /// The checksum of the previous frame, which covers all earlier ones.
    pub checksum: u64,
    /// The last record of the last complete batch.
    pub sequence: LogSequence,
}

/// A segment that holds frames which recovery needs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment {
    file_number: u64,
    first_frame_number: u64,
    /// Whether the file has the full segment size, and so is worth reusing.
    is_prewritten: bool,
}
