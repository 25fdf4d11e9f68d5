//! The threads that use the disk for one shard.

use super::inline_reads::InlineReads;
use super::job_queue::JobQueue;
use super::shared::{CoreInput, SharedState};
use crate::affinity::{ScanAffinity, has_reserved_cpus, join_reserved_cpu, leave_reserved_cpu, share_reserved_cpus};
use crate::allocator::release_thread_pages;
use crate::process::{lower_thread_priority, set_batch_scheduling, shorten_time_slice};
use coppicedb_node::Output;
use coppicedb_storage::{CheckpointJob, CheckpointWorker, LogJob, LogWorker, PrefetchJob, StorageEvent};
use std::{io, sync::Arc, task::Context, thread};

/// The number of batches of point reads that can wait for the disk at once in a process, and at least in each shard.
const POINT_READ_THREAD_COUNT: usize = 4;
const MIN_SHARD_POINT_READ_THREAD_COUNT: usize = 2;
const POINT_READ_BATCH_SIZE: usize = 16;
/// A scan waits for the disk alone, so scans need more threads. Each thread keeps megabytes of free memory.
const EXTRA_SCAN_THREAD_COUNT: usize = 2;

/// A thread of point reads uses the time that a shard leaves on its CPU. At an equal priority it would delay every turn.
fn prepare_prefetch_thread() {
    share_reserved_cpus();
    lower_thread_priority();
}

/// With reserved CPUs, checkpoints and merges would otherwise take up to half of the CPU of an HTTP thread. Without,
/// a CPU is spare, or the only one is shared with other programs, beside which a lower priority would starve them.
pub fn prepare_merge_thread() {
    if has_reserved_cpus() {
        set_batch_scheduling();
    }
}

fn prepare_checkpoint_thread() {
    if has_reserved_cpus() { set_batch_scheduling() } else { lower_thread_priority() }
}

/// The threads and their queues.
pub struct StorageThreads {
    shared: Arc<SharedState>,
    shard_index: usize,
    log_jobs: Arc<JobQueue<LogJob>>,
    checkpoint_jobs: Arc<JobQueue<CheckpointJob>>,
    scan_jobs: Arc<JobQueue<PrefetchJob>>,
    point_read_jobs: Arc<JobQueue<PrefetchJob>>,
    inline_reads: Option<InlineReads>,
    workers: Vec<thread::JoinHandle<()>>,
}

impl StorageThreads {
    pub fn spawn_threads(
        shared: Arc<SharedState>,
        shard_index: usize,
        mut log_worker: LogWorker,
        checkpoint_worker: CheckpointWorker,
    ) -> io::Result<Self> {
        let point_read_thread_count =
            (POINT_READ_THREAD_COUNT / shared.get_active_shard_count()).max(MIN_SHARD_POINT_READ_THREAD_COUNT);
        let (log_jobs, checkpoint_jobs, scan_jobs) = Default::default();
        let point_read_jobs = Arc::new(JobQueue::with_batch_size(POINT_READ_BATCH_SIZE));
        let threads = Self {
            shared,
            shard_index,
            log_jobs,
            checkpoint_jobs,
            scan_jobs,
            point_read_jobs,
            inline_reads: None,
            workers: Vec::new(),
        };
        let mut workers = Vec::new();
        let shared = Arc::clone(&threads.shared);
        let mut is_on_shard_cpu = false;
        workers.push(threads.spawn_worker("log", &threads.log_jobs, shorten_time_slice, move |jobs, events| {
            // Under a light load the other CPUs are idle, and waking one takes longer than a context switch.
            if shared.get_shard(shard_index).is_load_light() != is_on_shard_cpu {
                is_on_shard_cpu = !is_on_shard_cpu;
                if is_on_shard_cpu { join_reserved_cpu(shard_index) } else { leave_reserved_cpu() }
            }
            events.extend(jobs.drain(..).map(|job| log_worker.run(job)));
        })?);
        for mut worker in std::iter::repeat_n(checkpoint_worker, CheckpointJob::MAX_RUNNING_COUNT) {
            workers.push(threads.spawn_worker(
                "checkpoint",
                &threads.checkpoint_jobs,
                prepare_checkpoint_thread,
                move |jobs, events| {
                    events.extend(jobs.drain(..).map(|job| worker.run(job)));
                    release_thread_pages();
                },
            )?);
        }
        let run_prefetches = |jobs: &mut _, events: &mut Vec<_>| {
            events.extend(PrefetchJob::run_batch(jobs));
            release_thread_pages();
        };
        for _ in 0..point_read_thread_count + EXTRA_SCAN_THREAD_COUNT {
            let shared = Arc::clone(&threads.shared);
            let mut affinity = ScanAffinity::default();
            let run_scans = move |jobs: &mut _, events: &mut Vec<_>| {
                affinity.follow_load(shared.get_shard(shard_index).is_load_light());
                run_prefetches(jobs, events);
            };
            workers.push(threads.spawn_worker(
                "prefetch-scan",
                &threads.scan_jobs,
                lower_thread_priority,
                run_scans,
            )?);
        }
        for _ in 0..point_read_thread_count {
            workers.push(threads.spawn_worker(
                "prefetch",
                &threads.point_read_jobs,
                prepare_prefetch_thread,
                run_prefetches,
            )?);
        }
        Ok(Self { workers, ..threads })
    }

    /// Waits for the running jobs, and ends the threads, whose workers keep the log and the engine open.
    pub fn join_threads(self) {
        self.log_jobs.close_queue();
        self.checkpoint_jobs.close_queue();
        self.scan_jobs.close_queue();
        self.point_read_jobs.close_queue();
        self.workers.into_iter().for_each(|worker| worker.join().expect("a panic ends the process"));
    }

    /// Moves only the log job of `output` to its thread.
    pub fn send_log_jobs(&self, output: &mut Output) {
        self.log_jobs.send_jobs(&mut output.log_jobs);
    }

    /// Moves the jobs of `output` to their threads.
    pub fn send_jobs(&mut self, output: &mut Output) {
        self.send_log_jobs(output);
        self.checkpoint_jobs.send_jobs(&mut output.checkpoint_jobs);
        let mut scans = output.prefetch_jobs.extract_if(.., |job| !job.is_point_read()).collect();
        self.scan_jobs.send_jobs(&mut scans);
        if let Some(reads) = self.inline_reads.as_mut().filter(|_| !output.prefetch_jobs.is_empty()) {
            reads.start_jobs(&mut output.prefetch_jobs);
        }
        self.point_read_jobs.send_jobs(&mut output.prefetch_jobs);
    }

    /// Makes the calling thread, which must be the shard's, run the point reads of direct I/O itself.
    pub fn enable_inline_reads(&mut self) {
        let warn = |error: &io::Error| {
            tracing::warn!("reads of the disk take more CPU time without asynchronous I/O: {error}")
        };
        self.inline_reads = InlineReads::create().inspect_err(warn).ok();
    }

    /// Passes the results of those reads to `handle_event`. Without any, the task of `context` is woken for the next.
    pub fn poll_inline_reads(&mut self, context: &mut Context<'_>, handle_event: impl FnMut(StorageEvent)) {
        if let Some(reads) = &mut self.inline_reads {
            self.point_read_jobs.send_jobs(&mut reads.poll_events(context, handle_event));
        }
    }

    fn spawn_worker<Job: Send + 'static>(
        &self,
        name: &str,
        jobs: &Arc<JobQueue<Job>>,
        prepare_thread: fn(),
        mut run_jobs: impl FnMut(&mut Vec<Job>, &mut Vec<StorageEvent>) + Send + 'static,
    ) -> io::Result<thread::JoinHandle<()>> {
        let shared = Arc::clone(&self.shared);
        let shard_index = self.shard_index;
        let jobs = Arc::clone(jobs);
        thread::Builder::new().name(name.into()).spawn(move || {
            prepare_thread();
            let mut events = Vec::new();
            let mut inputs = Vec::new();
            jobs.run_worker(|batch| {
                run_jobs(batch, &mut events);
                inputs.extend(events.drain(..).map(CoreInput::Storage));
                shared.get_shard(shard_index).get_inputs().send_batch(&mut inputs);
            })
        })
    }
}
