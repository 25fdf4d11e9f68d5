//! The run phase: one thread for each shard of the game, and one for the history clients.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};

use super::{Bench, Progress};
use crate::arguments::{BenchArguments, Variant, Workload};
use crate::client::Client;
use crate::context::{Context, lock_mutex};
use crate::driver::{LoadShare, drive_traffic};
use crate::game::manifest::{record_finish, record_start, write_checkpoint};
use crate::game::{GameTraffic, Inventory, Mix, Population, Shard, TrafficResult, ViralKeys, read_inventory};
use crate::history_traffic::HistoryTraffic;
use crate::report::{ErrorCounts, HistorySummary, Measurements, Recorder};
use crate::schedule::{Schedule, UNLIMITED_SECONDS, get_unix_time};
use crate::threads::{run_on_threads, run_task};

const DEFAULT_STEP_SECONDS: u32 = 60;
/// History clients in flight beside another workload.
const HISTORY_CONCURRENCY: u32 = 32;
/// The time that threads get to start before the run does, and to publish a second before it is reported.
const THREAD_DELAY: Duration = Duration::from_millis(100);

enum ThreadInput {
    Game(Inventory),
    History(String),
}

enum ThreadOutput {
    Game(TrafficResult),
    History(HistorySummary),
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
    let schedule = Schedule::new(
        arguments.start_at.map_or(next_second, u64::from),
        arguments.warmup,
        arguments.duration.unwrap_or(default_seconds),
        if rates.is_empty() { vec![None] } else { rates },
    )?;
    ensure!(
        Instant::now() < schedule.get_end(),
        "the run with --start-at={} has already ended",
        schedule.start_unix_seconds
    );
    Ok(schedule)
}

impl Bench<'_> {
    /// Runs the load; without `population`, only the history clients.
    pub(super) fn run_load(&mut self, population: Option<&Arc<Population>>) -> Result<()> {
        let context = &self.context.clone();
        let arguments = &context.arguments;
        // Rejects a --start-at in the past before anything is recorded.
        build_schedule(arguments)?;
        let inventories = population.map_or(Ok(Vec::new()), |population| self.prepare_inventories(population))?;
        let game_inputs = inventories.into_iter().map(ThreadInput::Game);
        let inputs = game_inputs.chain(arguments.get_history_table().map(ThreadInput::History));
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
        let (mut acknowledged_count, mut unknown_count) = (0, 0);
        for output in outputs {
            match output {
                ThreadOutput::History(history) => self.summary.history = Some(history),
                ThreadOutput::Game(result) => {
                    acknowledged_count += result.acknowledged_update_count;
                    unknown_count += result.unknown_update_count;
                    self.inventories.push(result.inventory);
                }
            }
        }
        if let Some(table) = population.map(|population| &population.tables[0]) {
            let result =
                run_task(async || record_finish(&Client::new(context), table, acknowledged_count, unknown_count).await);
            context.report_error(result.context("cannot record the end of the run"));
        }
        Ok(())
    }

    /// Reads the slots whose state no earlier phase has left, and records the start of the run.
    fn prepare_inventories(&mut self, population: &Arc<Population>) -> Result<Vec<Inventory>> {
        let context = &self.context.clone();
        let prepare_shard = async |(shard, inventory): (Shard, Option<Inventory>)| {
            let client = Client::new(context);
            let inventory = match inventory {
                Some(inventory) => inventory,
                None => read_inventory(&client, Inventory::new(population, shard)).await?,
            };
            write_checkpoint(&client, &inventory, true).await?;
            Ok(inventory)
        };
        let inventories = run_on_threads(self.take_shards(), prepare_shard, || ())?;
        let shard_count = context.arguments.get_shard_count();
        run_task(async || record_start(&Client::new(context), &population.tables[0], shard_count, true).await)?;
        Ok(inventories)
    }
}

impl Run {
    async fn run_thread(&self, input: ThreadInput) -> Result<ThreadOutput> {
        match input {
            ThreadInput::Game(inventory) => self.run_game(inventory).await.map(ThreadOutput::Game),
            ThreadInput::History(table) => self.run_history(table).await.map(ThreadOutput::History),
        }
    }

    async fn run_game(&self, mut inventory: Inventory) -> Result<TrafficResult> {
        let arguments = &self.context.arguments;
        let is_ascending = arguments.variant == Some(Variant::Ascending);
        inventory.viral_keys = ViralKeys { run_id: self.schedule.start_unix_seconds, is_ascending };
        let thread_count = arguments.get_thread_count();
        let thread = Shard { index: inventory.shard.index % thread_count, count: thread_count };
        let concurrency = thread.list_members(arguments.get_concurrency()).count() as u32;
        let share = LoadShare::new(arguments, inventory.shard.count, concurrency);
        // The traffic counts a stall from its creation.
        tokio::time::sleep_until(self.schedule.start.checked_sub(THREAD_DELAY).unwrap_or(self.schedule.start).into())
            .await;
        let traffic = GameTraffic::new(&self.context, arguments.workload, inventory);
        let result = drive_traffic(&traffic, &self.schedule, share, Recorder::new(&self.measurements)).await;
        self.has_game_ended.store(true, Ordering::Relaxed);
        result?;
        if arguments.workload == Workload::Load && arguments.duration.is_none() {
            // Repeats the writes that failed while the last batches were in flight.
            self.context.report_error(traffic.fill_slots(concurrency, |_| ()).await);
        }
        let result = traffic.finish_traffic().await?;
        let checkpoint_result = write_checkpoint(&Client::new(&self.context), &result.inventory, false).await;
        self.context.report_error(checkpoint_result.context("cannot write a checkpoint"));
        Ok(result)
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
