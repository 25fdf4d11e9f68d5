//! The run phase: one thread for each shard of the game, one for the history clients, and one for the streams.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use futures_util::future::join;

use super::preparation::{PreparedShard, prepare_shard};
use super::{Bench, Progress};
use crate::arguments::{BenchArguments, Workload};
use crate::client::Client;
use crate::context::{Context, lock_mutex};
use crate::driver::{LoadShare, drive_traffic};
use crate::game::manifest::{Manifest, record_finish, record_start};
use crate::game::{GameTraffic, Inventory, Mix, Shard};
use crate::history_traffic::HistoryTraffic;
use crate::report::{ErrorCounts, HistorySummary, Measurements, Recorder, StreamSummary};
use crate::schedule::{Schedule, UNLIMITED_SECONDS, get_unix_time};
use crate::stream_consumer::consume_streams;
use crate::threads::{run_on_threads, run_task};

const DEFAULT_STEP_SECONDS: u32 = 60;
/// History clients in flight beside another workload.
const HISTORY_CONCURRENCY: u32 = 32;
/// The time that threads get to start before the run does, and to publish a second before it is reported.
const THREAD_DELAY: Duration = Duration::from_millis(100);

enum ThreadInput {
    Game(PreparedShard),
    History(String),
    Streams,
}

enum ThreadOutput {
    /// `None` if the final checkpoint was not stored.
    Game(Option<Inventory>),
    History(HistorySummary),
    /// `None` after a violation.
    Streams(Option<StreamSummary>),
}

/// What the threads of one run share.
struct Run {
    context: Arc<Context>,
    schedule: Schedule,
    measurements: Arc<Measurements>,
    has_game_ended: Arc<AtomicBool>,
}

fn build_schedule(arguments: &BenchArguments) -> Result<Schedule> {
    let next_second = (get_unix_time() + THREAD_DELAY).as_secs() + 1;
    let writes_per_request = Mix::new(arguments.workload, arguments).writes_per_request;
    let converted_rates = arguments.write_rate.iter().map(|write_rate| write_rate / writes_per_request);
    let rates: Vec<Option<f64>> = arguments.rate.iter().copied().chain(converted_rates).map(Some).collect();
    let default_seconds = if arguments.workload == Workload::Load { UNLIMITED_SECONDS } else { DEFAULT_STEP_SECONDS };
    Schedule::new(
        arguments.start_at.map_or(next_second, u64::from),
        arguments.warmup,
        arguments.duration.unwrap_or(default_seconds),
        if rates.is_empty() { vec![None] } else { rates },
    )
}

/// Returns the time after which a game's shard starts no try.
fn get_send_deadline(arguments: &BenchArguments, schedule: &Schedule) -> Instant {
    schedule.get_end() + arguments.request_timeout
}

/// Returns the Unix time after which no write of the run can apply, or zero for a run that no other process shares.
fn compute_write_deadline(arguments: &BenchArguments, schedule: &Schedule) -> u64 {
    let deadline = get_send_deadline(arguments, schedule) + arguments.request_timeout;
    let deadline = deadline + arguments.max_network_delay + arguments.in_doubt_delay;
    if arguments.process_count == 1 { 0 } else { schedule.start_unix_seconds + (deadline - schedule.start).as_secs() }
}

impl Bench<'_> {
    /// Runs the load; without `manifest`, only the history clients.
    pub(super) fn run_load(&mut self, manifest: Option<&Manifest>) -> Result<()> {
        let context = &self.context.clone();
        let arguments = &context.arguments;
        let earliest_schedule = build_schedule(arguments)?;
        let run_id = earliest_schedule.start_unix_seconds;
        ensure!(Instant::now() < earliest_schedule.get_end(), "the run with --start-at={run_id} has already ended");
        if let Some(table) = arguments.get_history_table() {
            let request = serde_json::json!({"TableName": table});
            run_task(async || Client::new(context).call_with_json("DescribeTable", &request).await)
                .with_context(|| format!("cannot find table={table}; the create phase needs --history too"))?;
        }
        for table in arguments.get_table_names().iter().filter(|_| arguments.stream.is_some()) {
            let stream_arn = run_task(async || Client::new(context).find_stream_arn(table).await)?;
            ensure!(stream_arn.is_some(), "table={table} has no stream; the create phase needs --stream too");
        }
        let write_deadline = compute_write_deadline(arguments, &earliest_schedule);
        let shards =
            manifest.map_or(Ok(Vec::new()), |manifest| self.prepare_shards(manifest, run_id, write_deadline))?;
        let game_inputs = shards.into_iter().map(ThreadInput::Game);
        let inputs = game_inputs.chain(arguments.get_history_table().map(ThreadInput::History));
        let inputs = inputs.chain(arguments.stream.map(|_| ThreadInput::Streams));
        let schedule = build_schedule(arguments)?;
        let measurements = Measurements::new(&schedule, arguments.round_trip_ms);
        let run = Run { context: context.clone(), schedule, measurements, has_game_ended: Arc::default() };
        *lock_mutex(&context.error_counts) = ErrorCounts::default();

        let second_count = (run.schedule.get_end() - run.schedule.start).as_secs();
        let mut next_second = 0;
        let mut report_seconds = |end_second: u64| {
            for entry in run.measurements.get_timeline(next_second..end_second.max(next_second)) {
                next_second = entry.second + 1;
                // Answers to the last requests arrive after the end, and form no full second.
                if entry.second < second_count || entry.failed_count > 0 {
                    (self.report_progress)(Progress::Second(&entry));
                }
            }
        };
        let poll_progress = || report_seconds((run.schedule.start + THREAD_DELAY).elapsed().as_secs());
        let outputs = run_on_threads(inputs, async |input| run.run_thread(input).await, poll_progress)?;
        report_seconds(u64::MAX);

        self.summary.process_indexes.insert(arguments.process_index);
        self.summary.timeline = run.measurements.get_timeline(0..u64::MAX);
        self.summary.steps = run.measurements.get_steps();
        self.summary.errors = lock_mutex(&context.error_counts).clone();
        for output in outputs {
            match output {
                ThreadOutput::History(history) => self.summary.history = Some(history),
                ThreadOutput::Streams(stream) => self.summary.stream = stream,
                ThreadOutput::Game(inventory) => self.inventories.extend(inventory),
            }
        }
        if let Some(table) = manifest.map(|manifest| &manifest.population.tables[0]) {
            let result = run_task(async || record_finish(&Client::new(context), table, write_deadline).await);
            context.report_error(result.context("cannot record the end of the run"));
        }
        Ok(())
    }

    /// Prepares each thread's shard, and records the start of the run.
    fn prepare_shards(&mut self, manifest: &Manifest, run_id: u64, write_deadline: u64) -> Result<Vec<PreparedShard>> {
        let context = &self.context.clone();
        let prepare_thread =
            async |(shard, inventory)| prepare_shard(&Client::new(context), manifest, shard, inventory, run_id).await;
        let shards = run_on_threads(self.take_shards(), prepare_thread, || ())?;
        run_task(async || record_start(&Client::new(context), &manifest.population.tables[0], write_deadline).await)?;
        Ok(shards)
    }
}

impl Run {
    async fn run_thread(&self, input: ThreadInput) -> Result<ThreadOutput> {
        match input {
            ThreadInput::Game(shard) => self.run_game(shard).await.map(ThreadOutput::Game),
            ThreadInput::History(table) => self.run_history(table).await.map(ThreadOutput::History),
            ThreadInput::Streams => {
                let result = consume_streams(&Client::new(&self.context), &self.schedule).await;
                Ok(ThreadOutput::Streams(self.context.report_error(result.context("cannot consume the streams"))))
            }
        }
    }

    async fn run_game(&self, PreparedShard { inventory, mut writer }: PreparedShard) -> Result<Option<Inventory>> {
        let arguments = &self.context.arguments;
        let thread_count = arguments.get_thread_count();
        let thread = Shard { index: inventory.shard.index % thread_count, count: thread_count };
        let concurrency = thread.list_members(arguments.get_concurrency()).count() as u32;
        let share = LoadShare::new(arguments, inventory.shard.count, concurrency);
        let traffic = GameTraffic::for_run(&self.context, inventory);
        traffic.set_period(self.schedule.start, get_send_deadline(arguments, &self.schedule));
        let load = drive_traffic(&traffic, &self.schedule, share, Recorder::new(&self.measurements));
        let (result, record_result) =
            join(load, traffic.record_writes_until(&mut writer, self.schedule.get_end())).await;
        self.context.report_error(record_result);
        self.has_game_ended.store(true, Ordering::Relaxed);
        result?;
        if arguments.workload == Workload::Load && arguments.duration.is_none() {
            // Repeats the writes that failed while the last batches were in flight.
            self.context.report_error(traffic.fill_slots(concurrency, None).await);
        }
        Ok(self.context.report_error(traffic.finish_traffic(writer).await))
    }

    async fn run_history(&self, table: String) -> Result<HistorySummary> {
        let arguments = &self.context.arguments;
        let traffic = HistoryTraffic::new(&self.context, table, self.has_game_ended.clone());
        if arguments.workload == Workload::History {
            let share = LoadShare::new(arguments, arguments.process_count, arguments.get_concurrency());
            drive_traffic(&traffic, &self.schedule, share, Recorder::new(&self.measurements)).await?;
        } else {
            // These requests are kept out of the workload's measurements.
            let rates = vec![Some(arguments.history_rate); self.schedule.rates.len()];
            let schedule = Schedule { rates, ..self.schedule.clone() };
            let share = LoadShare::new(arguments, 1, HISTORY_CONCURRENCY);
            drive_traffic(&traffic, &schedule, share, Recorder::new(&Measurements::new(&schedule, 0.0))).await?;
        }
        traffic.finish_history().await
    }
}
