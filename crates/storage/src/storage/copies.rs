//! Starts the exports and imports of [`crate::copy`], and queues their work.

use std::mem;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::checkpoint::CheckpointTask;
use crate::copy::{CopyQueue, CopyWorker};
use crate::{EngineImport, Export, ImportError, SpaceId, Storage, StorageError};

/// The result of [`Storage::start_export_read`]. It is unset while the read is pending, and `None` if the read has failed.
pub type ExportRead = Arc<OnceLock<Option<Bytes>>>;

struct ImportState {
    /// `None` once it has ended.
    writer: Mutex<Option<Box<dyn EngineImport>>>,
    result: OnceLock<Result<(), ImportError>>,
    verified_bytes: AtomicU64,
    is_discarded: AtomicBool,
}

/// The owner of an import. Unless it keeps the spaces, it must call [`Storage::discard_import`].
pub struct Import {
    spaces: Range<SpaceId>,
    state: Arc<ImportState>,
}

impl Import {
    /// Returns `None` until the import has ended. After a success, a checkpoint that begins later covers its spaces.
    pub fn get_result(&self) -> Option<&Result<(), ImportError>> {
        self.state.result.get()
    }

    /// Returns the length of the stream's prefix that has passed its checksums.
    pub fn get_verified_bytes(&self) -> u64 {
        self.state.verified_bytes.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub(super) struct Copies {
    reads: CopyQueue,
    writes: CopyQueue,
    /// The spaces of discarded imports that the job in flight can still fill.
    discarded_spaces: Vec<Range<SpaceId>>,
}

impl Copies {
    pub fn take_task(&mut self) -> Option<CheckpointTask> {
        let read_task = self.reads.take_job().map(|tasks| CheckpointTask::Copy(CopyWorker::Export, tasks));
        read_task.or_else(|| self.writes.take_job().map(|tasks| CheckpointTask::Copy(CopyWorker::Import, tasks)))
    }
}

/// Damage and a lack of space end only the copy.
fn keep_fatal_error(error: &StorageError) -> Result<(), StorageError> {
    if matches!(error, StorageError::Io(_)) { Err(error.clone()) } else { Ok(()) }
}

impl Storage {
    /// Returns the stream of the 256 `spaces` as of the last checkpoint, or `None` if the engine knows of damage to them.
    /// No checkpoint may be running.
    pub fn export_spaces(&self, spaces: Range<SpaceId>) -> Option<Export> {
        assert!(!self.is_checkpoint_running(), "spaces={spaces:?} are exported during a checkpoint");
        Arc::clone(&self.engine).export_spaces(spaces)
    }

    /// Queues a read of `offsets` of the stream.
    pub fn start_export_read(&mut self, export: &Export, offsets: Range<u64>) -> ExportRead {
        let read = ExportRead::default();
        let (export, result, size_bytes) = (Arc::clone(export), Arc::clone(&read), offsets.end - offsets.start);
        let task = move || {
            let bytes = export.read_bytes(offsets);
            result.get_or_init(|| bytes.clone().ok());
            bytes.map_or_else(|error| keep_fatal_error(&error), |_| Ok(()))
        };
        self.copies.reads.push_task(size_bytes, Box::new(task));
        read
    }

    /// Starts an import into 256 `spaces` that were never written. A start can find them filled although no checkpoint
    /// or record mentions them.
    pub fn begin_import(&self, spaces: Range<SpaceId>) -> Import {
        let writer = Mutex::new(Some(Arc::clone(&self.engine).begin_import(spaces.clone())));
        let (result, verified_bytes, is_discarded) = Default::default();
        Import { spaces, state: Arc::new(ImportState { writer, result, verified_bytes, is_discarded }) }
    }

    /// Queues the write of the next `bytes` of the stream.
    pub fn append_to_import(&mut self, import: &Import, bytes: Bytes) {
        let (state, size_bytes) = (Arc::clone(&import.state), bytes.len() as u64);
        let task = move || {
            let mut slot = state.writer.lock();
            let Some(writer) = slot.as_mut().filter(|_| !state.is_discarded.load(Ordering::Relaxed)) else {
                return Ok(());
            };
            let result = match writer.append_bytes(&bytes) {
                Ok(Some(verified_bytes)) => {
                    state.verified_bytes.store(verified_bytes, Ordering::Relaxed);
                    return Ok(());
                }
                result => result.map(drop),
            };
            *slot = None;
            match state.result.get_or_init(|| result) {
                Err(ImportError::Storage(error)) => keep_fatal_error(error),
                _ => Ok(()),
            }
        };
        self.copies.writes.push_task(size_bytes, Box::new(task));
    }

    /// Returns the bytes of all imports that wait for the disk, and so occupy memory.
    pub fn get_pending_import_bytes(&self) -> u64 {
        self.copies.writes.get_pending_bytes()
    }

    /// Ends an import in any state, and frees its disk space.
    pub fn discard_import(&mut self, import: Import) {
        import.state.is_discarded.store(true, Ordering::Relaxed);
        if self.copies.writes.is_running() {
            self.copies.discarded_spaces.push(import.spaces);
        } else {
            self.drop_spaces(import.spaces);
        }
    }

    /// Returns the lowest space at or above `start` that the engine has an entry of, without a read.
    pub fn find_stored_space(&self, start: SpaceId) -> Option<SpaceId> {
        self.layers.latch_error(self.engine.find_space(start))
    }

    pub(super) fn finish_copy_job(&mut self, worker: CopyWorker) {
        match worker {
            CopyWorker::Export => self.copies.reads.finish_job(),
            CopyWorker::Import => {
                self.copies.writes.finish_job();
                mem::take(&mut self.copies.discarded_spaces).into_iter().for_each(|spaces| self.drop_spaces(spaces));
            }
        }
    }
}
