//! The loop that owns the [`Node`]: it collects every input that is ready, runs one turn and dispatches its output.
//!
//! No turn waits for more input. Batches grow by themselves, because inputs accumulate while a turn runs. See
//! `journal/130-adaptive-batching.md`.

use super::job_queue::JobQueue;
use super::metrics::CoreMetrics;
use super::polling::wait_for_inputs;
use super::shared::{CoreInput, RequestToken, SharedState};
use crate::affinity::share_reserved_cpu;
use crate::process::{lower_thread_priority, shorten_time_slice};
use coppicedb_controller::AdminResult;
use coppicedb_node::{Node, NodeError, Output};
use coppicedb_protocol::DurationHistogram;
use coppicedb_protocol::{ClientResult, MonotonicTime};
use coppicedb_rpc::{Event, Transport};
use coppicedb_storage::{CheckpointJob, CheckpointWorker, LogJob, LogWorker, PrefetchJob};
use slab::Slab;
use std::pin::Pin;
use std::sync::{Arc, atomic::Ordering};
use std::task::{Context, Poll};
use std::{io, thread, time::Duration};
use tokio::sync::oneshot;
use tokio::time::Sleep;

/// The number of scans that can wait for the disk at once.
const SCAN_THREAD_COUNT: usize = 12;
/// The number of batches of point reads that can wait for the disk at once, and the most jobs in one.
const POINT_READ_THREAD_COUNT: usize = 4;
const POINT_READ_BATCH_SIZE: usize = 16;

/// The queues of the threads that use the disk.
pub struct StorageThreads {
    log_jobs: Arc<JobQueue<LogJob>>,
    checkpoint_jobs: Arc<JobQueue<CheckpointJob>>,
    scan_jobs: Arc<JobQueue<PrefetchJob>>,
    point_read_jobs: Arc<JobQueue<PrefetchJob>>,
}

impl StorageThreads {
    pub fn spawn_threads(
        shared: &Arc<SharedState>,
        mut log_worker: LogWorker,
        checkpoint_worker: CheckpointWorker,
    ) -> io::Result<Self> {
        let (log_jobs, checkpoint_jobs, scan_jobs) = Default::default();
        let point_read_jobs = Arc::new(JobQueue::with_batch_size(POINT_READ_BATCH_SIZE));
        let (log_shared, mut is_on_reserved_cpu) = (Arc::clone(shared), false);
        spawn_worker("log", shared, &log_jobs, shorten_time_slice, move |jobs, inputs| {
            log_shared.polling.follow_core_thread(&mut is_on_reserved_cpu);
            inputs.extend(jobs.drain(..).map(|job| CoreInput::Storage(log_worker.run(job))));
        })?;
        for mut worker in [checkpoint_worker.clone(), checkpoint_worker] {
            spawn_worker("checkpoint", shared, &checkpoint_jobs, lower_thread_priority, move |jobs, inputs| {
                inputs.extend(jobs.drain(..).map(|job| CoreInput::Storage(worker.run(job))));
            })?;
        }
        let run_prefetches = |jobs: &mut _, inputs: &mut Vec<_>| {
            inputs.extend(PrefetchJob::run_batch(jobs).map(CoreInput::Storage));
        };
        for _ in 0..SCAN_THREAD_COUNT {
            spawn_worker("prefetch-scan", shared, &scan_jobs, share_reserved_cpu, run_prefetches)?;
        }
        for _ in 0..POINT_READ_THREAD_COUNT {
            spawn_worker("prefetch", shared, &point_read_jobs, share_reserved_cpu, run_prefetches)?;
        }
        Ok(Self { log_jobs, checkpoint_jobs, scan_jobs, point_read_jobs })
    }

    fn send_prefetch_jobs(&self, jobs: &mut Vec<PrefetchJob>) {
        let mut scans = jobs.extract_if(.., |job| !job.is_point_read()).collect();
        self.point_read_jobs.send_jobs(jobs);
        self.scan_jobs.send_jobs(&mut scans);
    }
}

fn spawn_worker<Job: Send + 'static>(
    name: &str,
    shared: &Arc<SharedState>,
    jobs: &Arc<JobQueue<Job>>,
    prepare_thread: fn(),
    mut run_jobs: impl FnMut(&mut Vec<Job>, &mut Vec<CoreInput>) + Send + 'static,
) -> io::Result<()> {
    let (shared, jobs) = (Arc::clone(shared), Arc::clone(jobs));
    thread::Builder::new().name(name.into()).spawn(move || {
        prepare_thread();
        let mut inputs = Vec::new();
        jobs.run_worker(|batch| {
            run_jobs(batch, &mut inputs);
            shared.core_inputs.send_batch(&mut inputs);
        })
    })?;
    Ok(())
}

pub struct CoreLoop {
    node: Node,
    transport: Transport,
    storage_threads: StorageThreads,
    shared: Arc<SharedState>,
    timer: Pin<Box<Sleep>>,
    inputs: Vec<CoreInput>,
    output: Output,
    /// For each API thread.
    responses: Vec<Vec<(RequestToken, ClientResult)>>,
    admin_replies: Slab<oneshot::Sender<AdminResult>>,
    turn_durations: DurationHistogram,
    is_shutting_down: bool,
}

impl CoreLoop {
    pub fn new(node: Node, transport: Transport, storage_threads: StorageThreads, shared: Arc<SharedState>) -> Self {
        Self {
            node,
            transport,
            storage_threads,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            inputs: Vec::new(),
            output: Output::default(),
            responses: shared.api_threads.iter().map(|_| Vec::new()).collect(),
            admin_replies: Slab::new(),
            turn_durations: DurationHistogram::default(),
            is_shutting_down: false,
            shared,
        }
    }

    /// Runs until a shutdown completes or the node fails.
    pub async fn run_turns(&mut self) -> Result<(), NodeError> {
        let shared = Arc::clone(&self.shared);
        while !(self.is_shutting_down && self.node.is_shutdown_complete()) {
            wait_for_inputs(&shared, |context, may_sleep| self.poll_inputs(context, may_sleep)).await;
            self.run_turn()?;
            // The runtime polls the sockets and runs this thread's HTTP connections before it resumes a yielded task.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Passes the available inputs to the node. Is ready if there were any, or if the node's deadline has passed.
    /// Other threads wake `context` only if the caller `may_sleep`.
    fn poll_inputs(&mut self, context: &mut Context<'_>, may_sleep: bool) -> Poll<()> {
        let mut has_input = false;
        self.transport.poll_events(context, |event| {
            has_input = true;
            match event {
                Event::Frame(address, payload) => self.node.handle_frame(address, payload),
                Event::Disconnected(address) => self.node.handle_disconnect(address),
            }
        });
        let mut inputs = std::mem::take(&mut self.inputs);
        self.shared.core_inputs.receive_batch(&mut inputs, (may_sleep && !has_input).then_some(context.waker()));
        has_input |= !inputs.is_empty();
        inputs.drain(..).for_each(|input| self.handle_input(input));
        self.inputs = inputs;
        if has_input { Poll::Ready(()) } else { self.poll_deadline(context) }
    }

    /// The timer is moved only when it has fired or is too late, so most turns do not touch the timer wheel.
    fn poll_deadline(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let deadline = self.node.get_next_deadline();
        if deadline <= self.shared.read_clock() {
            return Poll::Ready(());
        }
        let deadline = (self.shared.started_at + (deadline - MonotonicTime::default())).into();
        if self.timer.is_elapsed() || deadline < self.timer.deadline() {
            self.timer.as_mut().reset(deadline);
        }
        self.timer.as_mut().poll(context)
    }

    fn handle_input(&mut self, input: CoreInput) {
        match input {
            CoreInput::Request { token, request, deadline } => self.node.submit_request(token.0, request, deadline),
            CoreInput::Admin(request, reply) => {
                self.node.submit_admin_request(self.admin_replies.insert(reply) as u64, request);
            }
            CoreInput::Metrics(reply) => drop(reply.send(CoreMetrics {
                node: self.node.get_metrics(),
                transport: self.transport.get_counters(),
                peer_connection_count: self.transport.count_connections(),
                turn_durations: self.turn_durations.clone(),
            })),
            CoreInput::Storage(event) => self.node.handle_storage_event(event),
            CoreInput::Shutdown => {
                self.is_shutting_down = true;
                self.node.begin_shutdown();
            }
        }
    }

    fn run_turn(&mut self) -> Result<(), NodeError> {
        let now = self.shared.read_clock();
        self.node.set_backlogged_peers(self.transport.list_backlogged_peers());
        self.node.finish_turn(now, &mut self.output)?;

        // The disk write starts first, so that it overlaps with the socket writes, unless it would preempt this thread.
        if !self.shared.polling.is_active() {
            self.storage_threads.log_jobs.send_jobs(&mut self.output.log_jobs);
        }
        self.storage_threads.checkpoint_jobs.send_jobs(&mut self.output.checkpoint_jobs);
        self.storage_threads.send_prefetch_jobs(&mut self.output.prefetch_jobs);
        // A client that is told of a new table must find it in the map on its next request.
        self.shared.publish_map(self.node.get_map());
        let is_overloaded = self.node.is_overloaded();
        if self.shared.is_overloaded.load(Ordering::Relaxed) != is_overloaded {
            self.shared.is_overloaded.store(is_overloaded, Ordering::Relaxed);
        }
        for (token, result) in self.output.responses.drain(..) {
            self.responses[RequestToken(token).get_thread_index()].push((RequestToken(token), result));
        }
        self.shared.send_responses(&mut self.responses);
        for (address, payload) in self.output.frames.drain(..) {
            self.transport.send_frame(&address, &payload);
        }
        self.transport.flush_frames();
        self.storage_threads.log_jobs.send_jobs(&mut self.output.log_jobs);
        for (token, result) in self.output.admin_responses.drain(..) {
            self.admin_replies.remove(token as usize).send(result).ok();
        }
        self.turn_durations.record_duration(self.shared.read_clock() - now);
        Ok(())
    }
}
