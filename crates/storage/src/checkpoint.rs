//! Checkpoint metadata, and the worker that writes checkpoints and prepares log segments.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64;

use crate::copy::{CopyTask, CopyWorker};
use crate::log::{LogPosition, SegmentPool};
use crate::spill::{SpillTask, run_spill_tasks};
use crate::storage::{EventKind, check_format_version};
use crate::{Engine, LogSequence, OpenError, SpillDirectory, StorageEvent, WriteBuffer};

/// Counts checkpoints, and survives restarts. Zero is the empty checkpoint of a new disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointId(pub u64);

#[derive(Clone, Debug, Default)]
pub(crate) struct CheckpointMetadata {
    /// The version of everything in the data directory, including the records that higher layers store.
    pub format_version: u32,
    pub disk_identity: u64,
    pub id: CheckpointId,
    /// The last record that the checkpoint covers.
    pub sequence: LogSequence,
    /// A batch boundary at or before `sequence`, where recovery starts to read.
    pub position: LogPosition,
    pub state: Bytes,
}

/// Returns whether both arguments are valid checkpoint metadata, and `metadata` is of an earlier checkpoint.
pub fn is_earlier_checkpoint(metadata: &Bytes, other_metadata: &Bytes) -> bool {
    let results = [metadata, other_metadata].map(|bytes| CheckpointMetadata::decode(bytes.clone(), u32::MAX));
    matches!(results, [Ok(checkpoint), Ok(other)] if checkpoint.id < other.id)
}

/// Returns the data directory's format version, with which the checkpoint `metadata` of every release starts.
pub fn decode_format_version(metadata: &[u8]) -> Option<u32> {
    metadata.first_chunk().copied().map(u32::from_le_bytes)
}

impl CheckpointMetadata {
    pub fn encode(&self) -> Vec<u8> {
        let LogPosition { file_number, offset, frame_number, checksum, sequence } = self.position;
        let mut output = self.format_version.to_le_bytes().to_vec();
        let fields = [self.disk_identity, self.id.0, self.sequence.0];
        for field in fields.into_iter().chain([file_number, offset, frame_number, checksum, sequence.0]) {
            output.put_u64_le(field);
        }
        output.put_slice(&self.state);
        output.put_u64_le(xxh3_64(&output));
        output
    }

    pub fn decode(mut input: Bytes, latest_version: u32) -> Result<Self, OpenError> {
        let size_bytes = input.len();
        let create_error = || OpenError::Damaged(format!("checkpoint metadata of size_bytes={size_bytes} is invalid"));
        let mut checksum = input.split_off(size_bytes.checked_sub(8).ok_or_else(create_error)?);
        if checksum.get_u64_le() != xxh3_64(&input) {
            return Err(create_error());
        }
        let format_version = input.try_get_u32_le().map_err(|_| create_error())?;
        check_format_version(format_version, latest_version)?;
        let mut read_field = || input.try_get_u64_le().map_err(|_| create_error());
        Ok(Self {
            format_version,
            disk_identity: read_field()?,
            id: CheckpointId(read_field()?),
            sequence: LogSequence(read_field()?),
            position: LogPosition {
                file_number: read_field()?,
                offset: read_field()?,
                frame_number: read_field()?,
                checksum: read_field()?,
                sequence: LogSequence(read_field()?),
            },
            state: input,
        })
    }
}

/// Blocking work for the [`CheckpointWorker`].
pub struct CheckpointJob(pub(crate) CheckpointTask);

impl CheckpointJob {
    /// The most that are in flight: a checkpoint, which takes seconds; the maintenance of log segments, buffers and spill
    /// files; the reads of exports; and the writes of imports.
    pub const MAX_RUNNING_COUNT: usize = 4;
}

pub(crate) enum CheckpointTask {
    /// Also frees the checkpointed buffers that wait for maintenance, since they would accumulate if that hangs.
    Write(WriteBuffer, CheckpointMetadata, Vec<WriteBuffer>),
    /// Frees a checkpointed buffer, which takes milliseconds.
    Release(WriteBuffer),
    MaintainSegments,
    RemoveReplacedStore,
    Spill(Vec<SpillTask>),
    Copy(CopyWorker, Vec<CopyTask>),
}

/// Executes [`CheckpointJob`]s. Clones can run them side by side.
#[derive(Clone)]
pub struct CheckpointWorker {
    pub(crate) engine: Arc<dyn Engine>,
    pub(crate) pool: Arc<SegmentPool>,
    pub(crate) spill_directory: Arc<dyn SpillDirectory>,
}

impl CheckpointWorker {
    /// Executes `job`. The result goes to [`crate::Storage::handle_event`].
    pub fn run(&mut self, job: CheckpointJob) -> StorageEvent {
        StorageEvent(match job.0 {
            CheckpointTask::Write(changes, metadata, released_buffers) => {
                drop(released_buffers);
                EventKind::CheckpointWritten(self.engine.write_checkpoint(&changes, &metadata.encode()))
            }
            CheckpointTask::Release(changes) => {
                drop(changes);
                EventKind::MaintenanceFinished(Ok(()))
            }
            CheckpointTask::RemoveReplacedStore => {
                if let Err(error) = self.pool.file_system.remove_replaced_store() {
                    tracing::warn!("cannot remove the damaged store: {error}");
                }
                EventKind::MaintenanceFinished(Ok(()))
            }
            CheckpointTask::Spill(tasks) => {
                run_spill_tasks(&*self.spill_directory, tasks);
                EventKind::SpillTasksFinished
            }
            CheckpointTask::Copy(worker, tasks) => {
                EventKind::CopyTasksFinished(worker, tasks.into_iter().try_for_each(|task| task()))
            }
            CheckpointTask::MaintainSegments => EventKind::MaintenanceFinished(self.pool.maintain_segments()),
        })
    }
}
