//! The loop that drives a [`Shard`]: it collects every input that is ready, runs one turn and dispatches its output.
//!
//! No turn waits for more input. Batches grow by themselves, because inputs accumulate while a turn runs. See
//! `journal/decisions/130-adaptive-batching.md`.
//!
//! Under load a request waits mostly for turns, so each input is collected just before its work, and each output leaves
//! just after it. The peers' frames come first, and their responses leave at once. The clients' requests and the disk's
//! results come last, just before the frames that they cause. See `journal/decisions/1110-the-order-of-a-turn.md`.

use super::metrics::{CoreMetrics, collect_metrics};
use super::shared::{CoreInput, RequestToken, SharedState};
use super::storage_threads::StorageThreads;
use coppicedb_controller::AdminResult;
use coppicedb_node::{NodeError, Output, Shard};
use coppicedb_protocol::{ClientResult, DurationHistogram, MonotonicTime};
use coppicedb_rpc::{Event, Transport};
use slab::Slab;
use std::task::{Context, Poll};
use std::{future::poll_fn, pin::Pin, sync::Arc, time::Duration};
use tokio::sync::oneshot;
use tokio::time::Sleep;

/// A turn whose frames are not yet written.
#[derive(Default)]
struct Turn {
    duration: Duration,
    has_responses: bool,
}

pub struct CoreLoop {
    shard: Shard,
    shard_index: usize,
    shared: Arc<SharedState>,
    transport: Transport,
    storage_threads: StorageThreads,
    timer: Pin<Box<Sleep>>,
    inputs: Vec<CoreInput>,
    output: Output,
    /// For each API thread of the shard.
    responses: Vec<Vec<(RequestToken, ClientResult)>>,
    admin_replies: Slab<oneshot::Sender<AdminResult>>,
    turn_durations: DurationHistogram,
    shutdown_reply: Option<oneshot::Sender<()>>,
}

impl CoreLoop {
    /// Closes the files of a shard that is about to be deleted. An open file would keep its disk space.
    pub fn close_storage(self) {
        self.storage_threads.join_threads();
    }

    pub fn new(
        shard: Shard,
        shard_index: usize,
        shared: Arc<SharedState>,
        transport: Transport,
        storage_threads: StorageThreads,
    ) -> Self {
        let state = shared.get_shard(shard_index);
        state.publish_state(shard.get_node());
        Self {
            responses: state.get_api_threads().iter().map(|_| Vec::new()).collect(),
            shard,
            shard_index,
            shared,
            transport,
            storage_threads,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            inputs: Vec::new(),
            output: Output::default(),
            admin_replies: Slab::new(),
            turn_durations: DurationHistogram::default(),
            shutdown_reply: None,
        }
    }

    /// Runs until the shard is evacuated or fails. It outlasts its shutdown, because other shards use its connections.
    pub async fn run_turns(&mut self) -> Result<(), NodeError> {
        while !self.shard.is_evacuated() {
            let turn = poll_fn(|context| self.poll_inputs(context)).await?;
            let turn = self.run_turn(turn)?;
            // The runtime polls the sockets and runs this thread's HTTP connections before it resumes a yielded task.
            // Under a light load, the frames beside a response are mostly acknowledgments for which no client waits.
            if turn.has_responses && self.shared.get_shard(self.shard_index).is_load_light() {
                tokio::task::yield_now().await;
                self.flush_output(turn.duration);
            } else {
                self.flush_output(turn.duration);
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Passes the available inputs to the shard, which processes the frames at once. Is ready if there were any inputs,
    /// or if the shard's deadline has passed.
    fn poll_inputs(&mut self, context: &mut Context<'_>) -> Poll<Result<Turn, NodeError>> {
        let mut has_input = false;
        self.transport.poll_events(context, |event| {
            has_input = true;
            match event {
                Event::Frame(address, payload) => self.shard.handle_payload(address, payload),
                Event::Disconnected(address) => self.shard.handle_disconnect(address),
            }
        });
        let mut turn = Turn::default();
        if has_input {
            let now = self.shared.read_clock();
            self.shard.get_node_mut().process_early_inputs(now, &mut self.output)?;
            turn = Turn { has_responses: self.send_responses(), duration: self.shared.read_clock() - now };
        }
        self.storage_threads.poll_inline_reads(context, |event| {
            has_input = true;
            self.shard.get_node_mut().handle_storage_event(event);
        });
        let mut inputs = std::mem::take(&mut self.inputs);
        let waker = (!has_input).then_some(context.waker());
        self.shared.get_shard(self.shard_index).get_inputs().receive_batch(&mut inputs, waker);
        has_input |= !inputs.is_empty();
        inputs.drain(..).for_each(|input| self.handle_input(input));
        self.inputs = inputs;
        if has_input {
            return Poll::Ready(Ok(turn));
        }
        self.poll_deadline(context, self.shard.get_next_deadline()).map(|()| Ok(turn))
    }

    /// The timer is moved only when it has fired or is too late, so most turns do not touch the timer wheel.
    fn poll_deadline(&mut self, context: &mut Context<'_>, deadline: MonotonicTime) -> Poll<()> {
        let shared = &self.shared;
        if deadline <= shared.read_clock() {
            return Poll::Ready(());
        }
        let deadline = (shared.get_start_time() + (deadline - MonotonicTime::default())).into();
        if self.timer.is_elapsed() || deadline < self.timer.deadline() {
            self.timer.as_mut().reset(deadline);
        }
        self.timer.as_mut().poll(context)
    }

    fn handle_input(&mut self, input: CoreInput) {
        let node = self.shard.get_node_mut();
        match input {
            CoreInput::Request { token, request, deadline } => node.submit_request(token.0, request, deadline),
            CoreInput::Withdraw(token) => node.withdraw_request(token.0),
            CoreInput::Shard(message) => self.shard.handle_message(message),
            CoreInput::Admin(request, reply) => {
                node.submit_admin_request(self.admin_replies.insert(reply) as u64, *request);
            }
            CoreInput::Metrics(reply) => {
                let core = CoreMetrics {
                    transport: self.transport.get_counters(),
                    peer_connection_count: self.transport.count_connections(),
                    turn_durations: &self.turn_durations,
                };
                reply.send(collect_metrics(&self.shared, self.shard_index, node, &core)).ok();
            }
            CoreInput::SlowRequest(request) => request.write_line(node),
            CoreInput::Storage(event) => node.handle_storage_event(event),
            CoreInput::Shutdown(reply) => {
                self.shutdown_reply = Some(reply);
                node.begin_shutdown();
            }
            CoreInput::IssueResumeTokens(reply) => {
                self.shutdown_reply = Some(reply);
                node.issue_resume_tokens();
            }
        }
    }

    pub fn run_first_turn(&mut self) -> Result<(), NodeError> {
        self.run_turn(Turn::default()).map(|turn| self.flush_output(turn.duration))
    }

    /// Completes the turn whose `early_part` has processed the frames.
    fn run_turn(&mut self, early_part: Turn) -> Result<Turn, NodeError> {
        let now = self.shared.read_clock();
        self.shard.set_backlogged_peers(self.transport.list_backlogged_peers());
        self.shard.finish_turn(now, &mut self.output)?;

        // The sync starts first, so that it overlaps with the socket writes, unless its thread shares this CPU.
        if !self.shared.get_shard(self.shard_index).is_load_light() {
            self.storage_threads.send_log_jobs(&mut self.output);
        }
        for (shard_index, message) in self.output.shard_messages.drain(..) {
            self.shared.send_input(shard_index.into(), CoreInput::Shard(message));
        }
        let has_responses = self.send_responses() || early_part.has_responses;
        Ok(Turn { duration: early_part.duration + (self.shared.read_clock() - now), has_responses })
    }

    /// Publishes the shard's state, and then passes the responses to their threads. Returns whether there were any.
    fn send_responses(&mut self) -> bool {
        let state = self.shared.get_shard(self.shard_index);
        state.publish_state(self.shard.get_node());
        let has_responses = !self.output.responses.is_empty();
        for (token, result) in self.output.responses.drain(..) {
            self.responses[RequestToken(token).get_thread_index()].push((RequestToken(token), result));
        }
        for (thread, batch) in state.get_api_threads().iter().zip(&mut self.responses) {
            thread.responses.send_batch(batch);
        }
        has_responses
    }

    /// Dispatches the rest of the output of a turn that has taken `turn_duration` so far.
    fn flush_output(&mut self, turn_duration: Duration) {
        let started_at = self.shared.read_clock();
        for (address, payload) in self.output.frames.drain(..) {
            self.transport.send_frame(&address, payload);
        }
        self.transport.flush_frames();
        self.storage_threads.send_jobs(&mut self.output);
        for (token, result) in self.output.admin_responses.drain(..) {
            self.admin_replies.remove(token as usize).send(result).ok();
        }
        if let Some(reply) = self.shutdown_reply.take_if(|_| self.shard.get_node().is_shutdown_complete()) {
            reply.send(()).ok();
        }
        let duration = turn_duration + (self.shared.read_clock() - started_at);
        self.turn_durations.record_duration(duration);
        self.shard.get_node_mut().record_turn_duration(duration);
    }
}
