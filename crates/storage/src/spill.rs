//! Spill files: immutable, checksummed files for data that does not fit in memory and that the owner can do without.
//!
//! The maintenance worker executes their writes, reads and removals in the order of the calls. No error stops the node:
//! a file that was not written whole, or was damaged later, fails its read.
//!
//! Invariant: a read returns exactly the contents that were written under that file's random id, or nothing.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::SpillDirectory;

/// A job takes no further task at this size, so that the other maintenance is not delayed for long.
const MAX_JOB_BYTES: u64 = 16 << 20;

type Encode = Box<dyn FnOnce(&mut Vec<u8>) + Send>;
type Deliver = Box<dyn FnOnce(Option<&[u8]>) + Send>;

enum Operation {
    Write(Encode),
    Read(Deliver),
    Remove,
}

pub(crate) struct SpillTask {
    file_id: u64,
    size_bytes: u64,
    operation: Operation,
}

/// The owner of one spill file. Dropping it removes the file, unless the storage is closed first.
pub struct SpillFile {
    id: u64,
    size_bytes: u64,
    queue: SpillQueue,
}

/// The result of [`SpillFile::start_read`]. It is unset while the read is pending, and `None` if the read has failed.
pub type SpillRead<T> = Arc<OnceLock<Option<T>>>;

impl SpillFile {
    /// Returns the key of this file in [`crate::Storage::take_recovered_spill_files`] after a restart.
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Returns the approximate size of the file.
    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Queues a read of the whole file. The worker passes its verified contents to `decode`.
    pub fn start_read<T: Send + Sync + 'static>(&self, decode: fn(&[u8]) -> Option<T>) -> SpillRead<T> {
        let read = SpillRead::default();
        let result = Arc::clone(&read);
        self.queue_task(Operation::Read(Box::new(move |contents| _ = result.set(contents.and_then(decode)))));
        read
    }

    fn queue_task(&self, operation: Operation) {
        let mut state = self.queue.0.lock();
        match operation {
            Operation::Write(_) => state.queued.write_bytes += self.size_bytes,
            Operation::Read(_) => {}
            Operation::Remove => state.queued.removal_bytes += self.size_bytes,
        }
        let totals = state.queued;
        state.tasks.push_back((SpillTask { file_id: self.id, size_bytes: self.size_bytes, operation }, totals));
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.queue_task(Operation::Remove);
    }
}

/// The sizes of all tasks up to some task.
#[derive(Clone, Copy, Default)]
struct TaskTotals {
    write_bytes: u64,
    removal_bytes: u64,
}

#[derive(Default)]
struct QueueState {
    tasks: VecDeque<(SpillTask, TaskTotals)>,
    queued: TaskTotals,
    started: TaskTotals,
    finished: TaskTotals,
    /// `queued` at the last [`SpillQueue::set_barrier`].
    barrier: TaskTotals,
    recovered_bytes: u64,
}

/// The tasks that wait for the maintenance worker. A clone is another handle to the same queue.
#[derive(Clone, Default)]
pub(crate) struct SpillQueue(Arc<Mutex<QueueState>>);

impl SpillQueue {
    pub fn create_file(&self, id: u64, size_bytes: u64, encode: Encode) -> SpillFile {
        let file = SpillFile { id, size_bytes, queue: self.clone() };
        file.queue_task(Operation::Write(encode));
        file
    }

    /// Returns the owner of a file that an earlier process has written.
    pub fn adopt_file(&self, id: u64, size_bytes: u64) -> SpillFile {
        self.0.lock().recovered_bytes += size_bytes;
        SpillFile { id, size_bytes, queue: self.clone() }
    }

    /// Returns the tasks of the next job. The previous job must have finished.
    pub fn take_job(&self) -> Option<Vec<SpillTask>> {
        let mut state = self.0.lock();
        let (mut tasks, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < MAX_JOB_BYTES
            && let Some((task, totals)) = state.tasks.pop_front()
        {
            state.started = totals;
            size_bytes += task.size_bytes;
            tasks.push(task);
        }
        (!tasks.is_empty()).then_some(tasks)
    }

    pub fn finish_job(&self) {
        let mut state = self.0.lock();
        state.finished = state.started;
    }

    pub fn set_barrier(&self) {
        let mut state = self.0.lock();
        state.barrier = state.queued;
    }

    /// Returns whether the writes that were queued before [`Self::set_barrier`] have finished.
    pub fn is_barrier_passed(&self) -> bool {
        let state = self.0.lock();
        state.finished.write_bytes >= state.barrier.write_bytes
    }

    pub fn get_pending_write_bytes(&self) -> u64 {
        let state = self.0.lock();
        state.queued.write_bytes - state.finished.write_bytes
    }

    pub fn get_pending_removal_bytes(&self) -> u64 {
        let state = self.0.lock();
        state.queued.removal_bytes - state.finished.removal_bytes
    }

    pub fn get_disk_bytes(&self) -> u64 {
        let state = self.0.lock();
        state.recovered_bytes + state.finished.write_bytes - state.finished.removal_bytes
    }
}

/// Executes `tasks` in order, and makes the written files durable.
pub(crate) fn run_spill_tasks(directory: &dyn SpillDirectory, tasks: Vec<SpillTask>) {
    let has_write = tasks.iter().any(|task| matches!(task.operation, Operation::Write(_)));
    for SpillTask { file_id, size_bytes, operation } in tasks {
        let (verb, result) = match operation {
            Operation::Write(encode) => {
                let mut contents = Vec::with_capacity(size_bytes as usize);
                encode(&mut contents);
                contents.extend(compute_checksum(file_id, &contents));
                ("write", directory.write_spill_file(file_id, &contents))
            }
            Operation::Read(deliver) => {
                let result = read_verified_file(directory, file_id);
                deliver(result.as_deref().ok());
                ("read", result.map(drop))
            }
            Operation::Remove => ("remove", directory.remove_spill_file(file_id)),
        };
        if let Err(error) = result {
            tracing::warn!("cannot {verb} the spill file with file_id={file_id:016x}: {error}");
        }
    }
    if has_write && let Err(error) = directory.sync_spill_directory() {
        tracing::warn!("cannot sync the directory of spill files: {error}");
    }
}

fn compute_checksum(file_id: u64, contents: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(contents, file_id).to_le_bytes()
}

fn read_verified_file(directory: &dyn SpillDirectory, file_id: u64) -> io::Result<Vec<u8>> {
    let mut bytes = directory.read_spill_file(file_id)?;
    match bytes.split_last_chunk::<8>() {
        Some((contents, checksum)) if compute_checksum(file_id, contents) == *checksum => {
            bytes.truncate(contents.len());
            Ok(bytes)
        }
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch")),
    }
}
