//! Copies of checkpointed spaces between two engines, as a stream of bytes whose format belongs to the engine.
//!
//! One worker reads the streams of all *exports*, and another writes those of all *imports*, in the order of the calls.
//!
//! Invariant: an import changes no read until it has received and verified its whole stream. Its spaces then durably
//! equal the exported ones.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::StorageError;

/// The stream of spaces as one checkpoint left them. It keeps their files until it is dropped.
pub trait EngineExport: Send + Sync {
    /// Returns the length of the stream.
    fn get_size_bytes(&self) -> u64;
    /// Reads `offsets` of the stream without verifying them. Fails if they are unreadable, released or beyond its end.
    fn read_bytes(&self, offsets: Range<u64>) -> Result<Bytes, StorageError>;
    /// Gives up the files that only the bytes below `offset` need. Must not block.
    fn release_bytes(&self, _offset: u64) {}
    /// Makes the engine inspect the file of the byte at `offset`, which an import has rejected. Must not block.
    fn report_damage(&self, offset: u64);
    /// Returns the disk space that dropping the export would free. Must not block.
    fn measure_obsolete_bytes(&self) -> u64 {
        0
    }
}

/// Writes the stream of an [`EngineExport`] to unused spaces. Dropping it before the end frees what it has written.
pub trait EngineImport: Send {
    /// Verifies and writes the next bytes. Returns the length of the verified prefix, or `None` if the stream has ended.
    /// After an error it can only be dropped.
    fn append_bytes(&mut self, bytes: &[u8]) -> Result<Option<u64>, ImportError>;
}

/// The reason why an import has ended without changing its spaces.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    /// The sender's files are damaged, or the bytes were altered in transit.
    #[error("the bytes at offset={offset} of the stream fail their checksum")]
    DamagedStream {
        /// The argument of [`EngineExport::report_damage`].
        offset: u64,
    },
    /// The local disk has failed or is full.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

pub(crate) type CopyTask = Box<dyn FnOnce() -> Result<(), StorageError> + Send>;

/// The worker that runs a list of [`CopyTask`]s.
#[derive(Clone, Copy)]
pub(crate) enum CopyWorker {
    Export,
    Import,
}

/// The tasks that wait for one [`CopyWorker`].
#[derive(Default)]
pub(crate) struct CopyQueue {
    tasks: Vec<CopyTask>,
    queued_bytes: u64,
    /// The size of the job in flight, if there is one.
    running_bytes: Option<u64>,
}

impl CopyQueue {
    pub fn push_task(&mut self, size_bytes: u64, task: CopyTask) {
        self.queued_bytes += size_bytes;
        self.tasks.push(task);
    }

    /// Returns all waiting tasks, unless there are none or a job is in flight.
    pub fn take_job(&mut self) -> Option<Vec<CopyTask>> {
        (self.running_bytes.is_none() && !self.tasks.is_empty()).then(|| {
            self.running_bytes = Some(mem::take(&mut self.queued_bytes));
            mem::take(&mut self.tasks)
        })
    }

    pub fn finish_job(&mut self) {
        self.running_bytes = None;
    }

    pub fn is_running(&self) -> bool {
        self.running_bytes.is_some()
    }

    pub fn get_pending_bytes(&self) -> u64 {
        self.queued_bytes + self.running_bytes.unwrap_or(0)
    }
}

/// A handle of an [`EngineExport`].
pub type Export = Arc<dyn EngineExport>;
