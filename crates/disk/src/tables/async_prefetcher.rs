//! Runs the point reads of a shard on its own thread, which submits them and collects them in a later turn.
//!
//! A thread that waits for the disk needs two context switches for a batch, and two waits for a CPU. See
//! `journal/decisions/900-cold-reads-on-the-shard-thread.md`.
//!
//! Invariant: each job leaves once, either as an event or unchanged for a blocking thread. That thread repeats all of a
//! job with any failed read, and so reports damage.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use bytes::Bytes;
use coppicedb_storage::{AlignedBuffer, LookupStep, PausedLookup, PrefetchJob, StorageEvent};
use slab::Slab;
use smallvec::{SmallVec, smallvec};

use super::async_io::{QueuedRead, ReadQueue};
use super::directory::find_direct_reader;

/// The most reads in flight. With the next two limits, it bounds the work of one turn.
const MAX_READ_COUNT: usize = 128;
const MAX_JOB_KEY_COUNT: usize = 32;
const MAX_READ_BYTES: usize = 32 << 10;
/// The most unused buffers that are kept.
const MAX_FREE_BUFFER_COUNT: usize = 64;

struct RunningJob {
    job: PrefetchJob,
    values: SmallVec<[Option<Bytes>; 2]>,
    unfinished_lookup_count: usize,
    must_block: bool,
}

/// Identifies the lookup of one key.
#[derive(Clone, Copy)]
struct LookupId {
    job_index: usize,
    key_index: usize,
}

struct BlockRead {
    id: LookupId,
    lookup: Box<dyn PausedLookup>,
    /// The indexes of the block among the bytes of the aligned read.
    block_indexes: Range<usize>,
}

/// Runs [`PrefetchJob`]s with direct I/O, and never waits for the disk.
pub struct AsyncPrefetcher {
    queue: ReadQueue<BlockRead>,
    /// False once the file system or the device has refused a non-blocking read as such.
    is_supported: bool,
    jobs: Slab<RunningJob>,
    free_buffers: Vec<AlignedBuffer>,
    finished_reads: Vec<(QueuedRead<BlockRead>, io::Result<usize>)>,
    events: Vec<StorageEvent>,
    blocking_jobs: Vec<PrefetchJob>,
}

impl AsyncPrefetcher {
    /// Fails if the kernel refuses `io_setup`.
    pub fn create() -> io::Result<Self> {
        Ok(Self {
            queue: ReadQueue::create(MAX_READ_COUNT)?,
            is_supported: true,
            jobs: Slab::new(),
            free_buffers: Vec::new(),
            finished_reads: Vec::new(),
            events: Vec::new(),
            blocking_jobs: Vec::new(),
        })
    }

    /// Returns a descriptor that an edge-triggered poll reports when [`Self::collect_results`] has further work.
    pub fn get_event_descriptor(&self) -> BorrowedFd<'_> {
        self.queue.get_event_descriptor()
    }

    /// Takes those of `jobs` that it can run. The descriptor is not reported for a job that needs no read.
    pub fn start_jobs(&mut self, jobs: &mut Vec<PrefetchJob>) {
        let mut free_read_count = if self.is_supported { MAX_READ_COUNT - self.queue.count_reads() } else { 0 };
        let can_run = |job: &mut PrefetchJob| {
            let can_run = (1..=MAX_JOB_KEY_COUNT.min(free_read_count)).contains(&job.count_keys());
            free_read_count -= if can_run { job.count_keys() } else { 0 };
            can_run
        };
        for job in jobs.extract_if(.., can_run) {
            let key_count = job.count_keys();
            let values = smallvec![None; key_count];
            let job_index =
                self.jobs.insert(RunningJob { job, values, unfinished_lookup_count: key_count, must_block: false });
            for key_index in 0..key_count {
                let step = self.jobs[job_index].job.start_lookup(key_index);
                self.handle_step(LookupId { job_index, key_index }, step);
            }
        }
        self.queue.submit_reads();
    }

    /// Continues the lookups whose reads have ended. Moves the finished jobs to `events`, and those that need a thread
    /// that can block to `blocking_jobs`.
    pub fn collect_results(&mut self, events: &mut Vec<StorageEvent>, blocking_jobs: &mut Vec<PrefetchJob>) {
        let mut finished_reads = std::mem::take(&mut self.finished_reads);
        loop {
            self.queue.take_finished_reads(&mut finished_reads);
            finished_reads.drain(..).for_each(|(read, result)| self.finish_read(read, result));
            if !self.queue.submit_reads() {
                break;
            }
        }
        self.finished_reads = finished_reads;
        events.append(&mut self.events);
        blocking_jobs.append(&mut self.blocking_jobs);
    }

    fn finish_read(&mut self, QueuedRead { tag, mut buffer }: QueuedRead<BlockRead>, result: io::Result<usize>) {
        let BlockRead { id, lookup, block_indexes } = tag;
        self.is_supported &= !result.as_ref().is_err_and(|error| error.raw_os_error() == Some(libc::EOPNOTSUPP));
        let block = result.ok().and_then(|read_bytes| buffer.get_blocks(read_bytes).get(block_indexes));
        let step = block.map_or(LookupStep::MustBlock, |block| lookup.resume_lookup(block));
        if self.free_buffers.len() < MAX_FREE_BUFFER_COUNT {
            self.free_buffers.push(buffer);
        }
        self.handle_step(id, step);
    }

    fn handle_step(&mut self, id: LookupId, step: LookupStep) {
        let result = match step {
            LookupStep::Finished(value) => Some(value),
            LookupStep::NeedsBlock(lookup) => match self.add_read(id, lookup) {
                Some(()) => return,
                None => None,
            },
            LookupStep::MustBlock => None,
        };
        let running = &mut self.jobs[id.job_index];
        running.must_block |= result.is_none();
        running.values[id.key_index] = result.flatten();
        running.unfinished_lookup_count -= 1;
        if running.unfinished_lookup_count == 0 {
            let RunningJob { job, values, must_block, .. } = self.jobs.remove(id.job_index);
            if must_block {
                self.blocking_jobs.push(job);
            } else {
                self.events.push(job.finish_lookups(values.into_iter()));
            }
        }
    }

    /// Returns `None` if the block is too large, or if its read could block.
    fn add_read(&mut self, id: LookupId, lookup: Box<dyn PausedLookup>) -> Option<()> {
        let (file, offsets) = lookup.get_block();
        let reader = find_direct_reader(file)?;
        let offset = offsets.start - offsets.start % reader.alignment_bytes;
        let size_bytes = (offsets.end.next_multiple_of(reader.alignment_bytes) - offset) as usize;
        let descriptor = reader.file.as_raw_fd();
        (size_bytes <= MAX_READ_BYTES).then(|| {
            let block_indexes = (offsets.start - offset) as usize..(offsets.end - offset) as usize;
            let buffer = self.free_buffers.pop().unwrap_or_default();
            let read = QueuedRead { tag: BlockRead { id, lookup, block_indexes }, buffer };
            self.queue.add_read(read, descriptor, offset, size_bytes);
        })
    }
}
