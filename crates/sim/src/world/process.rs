//! Drives the shards of a process as the production runtime does: inputs, a turn, then frames, responses and disk jobs.

use std::time::Duration;

use coppicedb_controller::{AdminRequest, AdminResult};
use coppicedb_node::{Node, NodeError, Output, Shard, ShardMessage};
use coppicedb_protocol::{ClientRequest, ClientResult, Limit, MonotonicTime, PeerAddress};
use coppicedb_storage::{CheckpointJob, CheckpointWorker, LogJob, LogWorker, StorageEvent};
use futures::channel::oneshot;
use rustc_hash::FxHashMap;

use super::machine::parse_address;
use super::{Endpoint, Event, MachineIndex, ProcessId, World};

/// The duration of a turn, which keeps time advancing when a node asks for another one at once.
const TURN_DURATION: Duration = Duration::from_micros(5);
/// A checkpoint job takes this many times longer than a log job.
const CHECKPOINT_LATENCY_FACTOR: u32 = 5;

pub(crate) enum Input {
    Frame(PeerAddress, Vec<u8>),
    Disconnect(PeerAddress),
    Shard(ShardMessage),
    /// The sender is dropped if the process stops, or if it does not read the request before `deadline`.
    Request {
        request: ClientRequest,
        deadline: Duration,
        /// The first turn from this time on withdraws the request, as after a disconnection of its client.
        withdrawal_time: Option<Duration>,
        sender: oneshot::Sender<ClientResult>,
    },
    Admin(AdminRequest, oneshot::Sender<AdminResult>),
    Storage(StorageEvent),
    Shutdown,
    IssueResumeTokens,
}

#[derive(Clone, Copy)]
pub(crate) enum Worker {
    Log,
    /// The index of one of the checkpoint workers.
    Checkpoint(usize),
    Prefetch,
}

pub(super) struct ShardThread {
    shard: Shard,
    log_worker: LogWorker,
    checkpoint_worker: CheckpointWorker,
    log_job: Option<LogJob>,
    checkpoint_jobs: [Option<CheckpointJob>; CheckpointJob::MAX_RUNNING_COUNT],
    /// Results that reach the node later than they were read, so that writes and checkpoints can come between.
    prefetch_events: Vec<StorageEvent>,
    next_turn_at: Duration,
    inputs: Vec<Input>,
    last_token: u64,
    clients: FxHashMap<u64, oneshot::Sender<ClientResult>>,
    /// The time and the token of each request that is still to be withdrawn.
    withdrawals: Vec<(Duration, u64)>,
    operators: FxHashMap<u64, oneshot::Sender<AdminResult>>,
}

pub(crate) struct Process {
    pub(super) id: ProcessId,
    /// By shard index. An evacuated shard is `None`.
    threads: Vec<Option<ShardThread>>,
    active_shard_count: u8,
    clock: Clock,
    paused_until: Duration,
}

/// The monotonic clock of a process.
#[derive(Clone, Copy)]
struct Clock {
    /// The world's time at which it read zero.
    origin: Duration,
    /// Relative to the world's time.
    rate: f64,
}

impl Clock {
    fn convert_time(self, time: Duration) -> MonotonicTime {
        MonotonicTime(((time - self.origin).as_nanos() as f64 * self.rate) as u64)
    }
}

impl Process {
    pub(super) fn new(
        id: ProcessId,
        threads: Vec<ShardThread>,
        active_shard_count: u8,
        now: Duration,
        clock_rate: f64,
    ) -> Self {
        let threads = threads.into_iter().map(Some).collect();
        let clock = Clock { origin: now, rate: clock_rate };
        Self { id, threads, active_shard_count, clock, paused_until: now }
    }

    /// Returns the nodes of the running shards.
    pub fn iterate_nodes(&self) -> impl Iterator<Item = &Node> {
        self.threads.iter().flatten().map(|thread| thread.shard.get_node())
    }

    /// Returns the node of shard 0.
    pub fn get_node(&self) -> &Node {
        self.iterate_nodes().next().expect("shard 0 is never retired")
    }

    pub(super) fn iterate_threads_mut(&mut self) -> impl Iterator<Item = &mut ShardThread> {
        self.threads.iter_mut().flatten()
    }

    pub fn count_in_doubt_transactions(&self, now: Duration) -> u32 {
        let now = self.clock.convert_time(now.max(self.clock.origin));
        let leaders = self.iterate_nodes().flat_map(Node::iterate_partition_leaders);
        leaders.map(|(_, _, leader)| leader.get_load(now).in_doubt_transaction_count).sum()
    }

    /// Runs no turn until `end`. If `is_clock_frozen` is set, the monotonic clock omits that time.
    pub fn pause_until(&mut self, now: Duration, end: Duration, is_clock_frozen: bool) {
        if is_clock_frozen {
            self.clock.origin += end.saturating_sub(self.paused_until.max(now));
        }
        self.paused_until = self.paused_until.max(end);
    }
}

impl ShardThread {
    pub(super) fn new(shard: Shard, log_worker: LogWorker, checkpoint_worker: CheckpointWorker) -> Self {
        Self {
            shard,
            log_worker,
            checkpoint_worker,
            log_job: None,
            checkpoint_jobs: Default::default(),
            prefetch_events: Vec::new(),
            next_turn_at: Duration::MAX,
            inputs: Vec::new(),
            last_token: 0,
            clients: FxHashMap::default(),
            withdrawals: Vec::new(),
            operators: FxHashMap::default(),
        }
    }

    /// Runs a turn. If it `has_early_inputs`, those are the frames that precede every other input.
    fn process_inputs(
        &mut self,
        now: Duration,
        clock: Clock,
        has_early_inputs: bool,
        output: &mut Output,
    ) -> Result<(), NodeError> {
        let early_count = self.inputs.iter().take_while(|input| matches!(input, Input::Frame(..))).count();
        for (index, input) in std::mem::take(&mut self.inputs).into_iter().enumerate() {
            if has_early_inputs && index == early_count && early_count > 0 {
                self.shard.get_node_mut().process_early_inputs(clock.convert_time(now), output)?;
            }
            self.last_token += 1;
            let node = self.shard.get_node_mut();
            match input {
                Input::Frame(address, bytes) => self.shard.handle_payload(&address, &bytes),
                Input::Disconnect(address) => self.shard.handle_disconnect(&address),
                Input::Shard(message) => self.shard.handle_message(message),
                Input::Request { deadline, .. } if now >= deadline => {}
                Input::Request { request, deadline, withdrawal_time, sender } => {
                    self.withdrawals.extend(withdrawal_time.map(|time| (time, self.last_token)));
                    self.clients.insert(self.last_token, sender);
                    node.submit_request(self.last_token, request, clock.convert_time(deadline));
                }
                Input::Admin(request, sender) => {
                    self.operators.insert(self.last_token, sender);
                    node.submit_admin_request(self.last_token, request);
                }
                Input::Storage(event) => node.handle_storage_event(event),
                Input::Shutdown => node.begin_shutdown(),
                Input::IssueResumeTokens => node.issue_resume_tokens(),
            }
        }
        for (_, token) in self.withdrawals.extract_if(.., |(time, _)| *time <= now) {
            self.shard.get_node_mut().withdraw_request(token);
        }
        self.shard.finish_turn(clock.convert_time(now), output)
    }

    fn run_job(&mut self, worker: Worker) -> Option<StorageEvent> {
        match worker {
            Worker::Log => self.log_job.take().map(|job| self.log_worker.run(job)),
            Worker::Checkpoint(index) => self.checkpoint_jobs[index].take().map(|job| self.checkpoint_worker.run(job)),
            Worker::Prefetch => self.prefetch_events.pop(),
        }
    }

    /// Runs the jobs that were in progress when the process stopped, as far as the disk allows.
    pub(super) fn run_pending_jobs(&mut self) {
        self.run_job(Worker::Log);
        for index in 0..self.checkpoint_jobs.len() {
            self.run_job(Worker::Checkpoint(index));
        }
    }

    pub(super) fn list_counters(&self) -> Vec<(&'static str, u64)> {
        let metrics = self.shard.get_node().get_metrics();
        let partition = &metrics.partition;
        let replica = &metrics.replica;
        let router = &metrics.router;
        vec![
            ("split", partition.split_count),
            ("promotion", partition.promotion_count),
            ("split by reads", partition.read_split_count),
            ("hot item isolated", partition.isolation_count),
            ("sequential cut", partition.sequential_cut_count),
            ("merge", partition.merge_count),
            ("migration finished", partition.migration_count),
            ("migration aborted", partition.aborted_migration_count),
            ("move of an idle leaf deferred", partition.deferred_move_count),
            ("seal deferred", partition.deferred_seal_count),
            ("seal waited for intents", partition.oversized_handoff_count),
            ("write deferred to the next entry", partition.deferred_write_count),
            ("request deferred to the next turn", partition.deferred_request_count),
            ("migrating leaves suspended", partition.suspension_count),
            ("move slowed", partition.slowed_move_count),
            ("split for a move", partition.move_split_count),
            ("request queued", partition.queued_request_count),
            ("request yielded", partition.wound_timeout_count),
            ("old intent logged again", partition.relogged_intent_count),
            ("put ordered behind another", partition.ordered_put_count),
            ("commit delegated", partition.delegated_commit_count),
            ("put superseded", partition.superseded_put_count),
            ("markers released by a message", partition.marker_release_count),
            ("commit awaited", partition.awaited_intent_count),
            ("holder wounded", partition.wound_count),
            ("item shared in escrow", partition.shared_write_count),
            ("page of a record index read", partition.record_page_read_count),
            ("write answered from its retry record", partition.repeated_write_count),
            ("obsolete feed value", partition.obsolete_feed_value_count),
            ("tombstone purged", partition.purged_tombstone_count),
            ("write refused for a feed's backlog", router.get_refusal_count(Limit::FeedBacklog)),
            ("attempt fenced", partition.fence_count),
            ("entry sent first to the gateway", replica.preferred_follower_count),
            ("reply delegated to the gateway", partition.delegated_reply_count),
            ("election won", replica.won_election_count),
            ("node degraded", metrics.degradation_count),
            ("leader transfer", replica.transfer_count),
            ("snapshot installed", replica.installed_snapshot_count),
            ("spilled bytes sent", replica.sent_spilled_bytes),
            ("spill file unreadable", replica.failed_spill_read_count),
            ("replica resumed by its token", replica.resumed_replica_count),
            ("disk superseded by its copy", replica.superseded_count),
            ("damaged range found", metrics.storage.damaged_range_count),
            ("replica repaired", replica.finished_repair_count),
            ("rejoin finished", replica.finished_rejoin_count),
            ("redirect", router.redirect_count),
            ("transaction retried", router.transaction_retry_count),
            ("transaction recovered", router.recovery_count),
            ("late reply accepted", router.late_reply_count),
            ("read through a follower", router.follower_read_count),
            ("read through a follower overdue", router.overdue_follower_read_count),
            ("request waited for a credit", router.delayed_request_count),
            ("window decreased", router.window_decrease_count),
            ("request shed", router.count_shed_requests()),
            ("request refused for a leaderless group", router.get_refusal_count(Limit::LeaderlessTime)),
            ("detour started", metrics.peers.detour_count),
            ("frame forwarded", metrics.peers.forwarded_frame_count),
            ("frames held", metrics.peers.delayed_flush_count),
            ("probe shared a frame", metrics.peers.shared_probe_count),
            ("saturation reported", metrics.peers.saturation_report_count),
            ("frame sent through the grid", metrics.peers.grid_frame_count),
            ("frame sent on a trunk", metrics.peers.trunk_frame_count),
            ("prefetch", metrics.storage.prefetch_count),
            ("prefetch repeated after a checkpoint", metrics.storage.repeated_prefetch_count),
            ("cached range completed by point reads", metrics.storage.completed_range_count),
            ("scan from the cache", metrics.storage.cached_scan_count),
            ("checkpoint", metrics.storage.checkpoint_count),
        ]
    }
}

impl World {
    /// Gives a client request to a random shard, a shutdown to all, and any other input to shard 0. Drops `input` if
    /// the machine has no process.
    pub fn push_input(&mut self, machine: MachineIndex, input: Input) {
        let Some(process) = &self.machines[machine].process else { return };
        match input {
            Input::Request { .. } => {
                let shard_index = self.rng.u8(..process.active_shard_count);
                self.push_shard_input(Endpoint { machine, shard_index }, input);
            }
            Input::Shutdown | Input::IssueResumeTokens => {
                for shard_index in 0..process.threads.len() as u8 {
                    let copy =
                        if matches!(input, Input::Shutdown) { Input::Shutdown } else { Input::IssueResumeTokens };
                    self.push_shard_input(Endpoint { machine, shard_index }, copy);
                }
            }
            _ => self.push_shard_input(Endpoint { machine, shard_index: 0 }, input),
        }
    }

    /// Returns the process in which the shard `endpoint` runs, if it does.
    pub(super) fn find_process_id(&self, endpoint: Endpoint) -> Option<ProcessId> {
        let process = self.machines.get(endpoint.machine)?.process.as_ref()?;
        process.threads.get(usize::from(endpoint.shard_index))?.as_ref().map(|_| process.id)
    }

    /// Returns the running shards, each with the id of its process.
    pub fn iterate_shards(&self) -> impl Iterator<Item = ((Endpoint, ProcessId), &Node)> {
        let processes = self.machines.iter().enumerate().filter_map(|(index, m)| Some((index, m.process.as_ref()?)));
        processes.flat_map(|(machine, process)| {
            (0..).zip(&process.threads).filter_map(move |(shard_index, thread)| {
                Some(((Endpoint { machine, shard_index }, process.id), thread.as_ref()?.shard.get_node()))
            })
        })
    }

    /// Returns the node of `endpoint`, while its process is the one with `process_id`.
    pub fn find_shard(&self, endpoint: Endpoint, process_id: ProcessId) -> Option<&Node> {
        let process = self.machines[endpoint.machine].process.as_ref().filter(|process| process.id == process_id)?;
        Some(process.threads.get(usize::from(endpoint.shard_index))?.as_ref()?.shard.get_node())
    }

    fn find_thread(&mut self, endpoint: Endpoint) -> Option<&mut ShardThread> {
        self.machines[endpoint.machine].process.as_mut()?.threads.get_mut(usize::from(endpoint.shard_index))?.as_mut()
    }

    pub fn push_shard_input(&mut self, endpoint: Endpoint, input: Input) {
        if let Some(thread) = self.find_thread(endpoint) {
            thread.inputs.push(input);
            let delay = self.profile.turn_delay.mul_f64(self.rng.f64());
            self.schedule_turn(endpoint, self.now + delay);
        }
    }

    pub(super) fn schedule_turn(&mut self, endpoint: Endpoint, time: Duration) {
        let Some(process) = &self.machines[endpoint.machine].process else { return };
        let time = time.max(process.paused_until);
        let process_id = process.id;
        if let Some(thread) = self.find_thread(endpoint).filter(|thread| time < thread.next_turn_at) {
            thread.next_turn_at = time;
            self.schedule_event(time, Event::RunTurn(endpoint, process_id));
        }
    }

    pub(super) fn run_turn(&mut self, endpoint: Endpoint, process_id: ProcessId) {
        let now = self.now;
        let machine = &mut self.machines[endpoint.machine];
        let Some(process) = machine.process.as_mut().filter(|process| process.id == process_id) else { return };
        let thread = process.threads[usize::from(endpoint.shard_index)].as_mut();
        let Some(thread) = thread.filter(|thread| thread.next_turn_at == now) else { return };
        thread.next_turn_at = Duration::MAX;
        if now < process.paused_until {
            return self.schedule_turn(endpoint, now);
        }
        let _span =
            tracing::info_span!("node", machine = endpoint.machine, shard = endpoint.shard_index, ?now).entered();
        self.has_wakeup |= thread.inputs.iter().any(|input| matches!(input, Input::Request { .. }));
        machine.usage.begin_turn(&thread.inputs);
        let mut output = Output::default();
        if let Err(error) = thread.process_inputs(now, process.clock, self.profile.has_early_inputs, &mut output) {
            return self.handle_fatal_error(endpoint, &error);
        }
        let start = now.max(machine.core_busy_until.get());
        let end = start + machine.usage.finish_turn(start, &output, &self.profile.hardware, machine.cpu_slowdown);
        machine.core_busy_until.set(end);
        thread.shard.get_node_mut().record_turn_duration(end - start);
        process.paused_until = process.paused_until.max(end);
        for (group_id, term, _) in thread.shard.get_node().iterate_partition_leaders().filter(|_| !machine.is_abandoned)
        {
            let highest_term = self.highest_terms.entry(group_id).or_default();
            *highest_term = term.max(*highest_term);
        }
        if !machine.is_abandoned
            && let Err(error) = self.configuration_monitor.check_node(thread.shard.get_node())
        {
            self.failure.get_or_insert(format!("at time={:?}: {error}", self.now));
        }
        if !self.is_rolled_back && thread.shard.get_node().has_rollback_conflict() {
            let error = format!("machine={} refuses requests, although no group was rolled back", endpoint.machine);
            self.failure.get_or_insert(format!("at time={:?}: {error}", self.now));
        }
        self.has_wakeup |= !output.responses.is_empty() || !output.admin_responses.is_empty();
        // A send fails only if its task has stopped waiting.
        for (token, result) in output.responses {
            let _ = thread.clients.remove(&token).expect("a request gets one response").send(result);
        }
        for (token, result) in output.admin_responses {
            let _ = thread.operators.remove(&token).expect("an admin request gets one response").send(result);
        }
        let mut workers = Vec::new();
        for job in output.log_jobs {
            assert!(thread.log_job.replace(job).is_none(), "the log worker already has a job");
            workers.push(Worker::Log);
        }
        for job in output.checkpoint_jobs {
            let index = thread.checkpoint_jobs.iter().position(Option::is_none);
            let index = index.expect("a checkpoint worker is idle");
            thread.checkpoint_jobs[index] = Some(job);
            workers.push(Worker::Checkpoint(index));
        }
        for job in output.prefetch_jobs {
            thread.prefetch_events.push(job.run());
            workers.push(Worker::Prefetch);
        }
        let deadline_ns = (thread.shard.get_next_deadline().0 as f64 / process.clock.rate).ceil();
        let deadline = process.clock.origin + Duration::from_nanos(deadline_ns as u64);
        let is_evacuated = thread.shard.is_evacuated();
        let lateness = self.profile.turn_delay.mul_f64(self.rng.f64());
        self.schedule_turn(endpoint, deadline.max(now + TURN_DURATION) + lateness);
        for worker in workers {
            self.schedule_job(endpoint, process_id, worker);
        }
        for (address, bytes) in output.frames {
            self.send_frame(endpoint, parse_address(&address), bytes);
        }
        for (shard_index, message) in output.shard_messages {
            self.push_shard_input(Endpoint { shard_index, ..endpoint }, Input::Shard(message));
        }
        if is_evacuated {
            self.delete_shard(endpoint);
        }
    }

    fn delete_shard(&mut self, endpoint: Endpoint) {
        self.add_count("retired shard deleted", 1);
        let process = self.machines[endpoint.machine].process.as_mut().expect("the shard has just run a turn");
        process.threads[usize::from(endpoint.shard_index)] = None;
        self.erase_shard(endpoint);
    }

    fn schedule_job(&mut self, endpoint: Endpoint, process_id: ProcessId, worker: Worker) {
        let mut latency = self.choose_latency(self.profile.disk_latency);
        if matches!(worker, Worker::Checkpoint(_)) {
            latency *= CHECKPOINT_LATENCY_FACTOR;
        }
        let machine = &self.machines[endpoint.machine];
        if self.now < machine.disk_slowdown.1 {
            latency *= machine.disk_slowdown.0;
        }
        let time = (self.now + latency).max(machine.disk_stalled_until);
        self.schedule_event(time, Event::RunJob(endpoint, process_id, worker));
    }

    pub(super) fn run_job(&mut self, endpoint: Endpoint, process_id: ProcessId, worker: Worker) {
        if self.find_process_id(endpoint) == Some(process_id)
            && let Some(event) = self.find_thread(endpoint).and_then(|thread| thread.run_job(worker))
        {
            self.push_shard_input(endpoint, Input::Storage(event));
        }
    }
}
