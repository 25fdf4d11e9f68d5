//! Sequences the phases of one benchmark process.
//!
//! Invariant: once the run phase has measured something, a summary is returned. A failure to finish or verify after
//! that is reported as a violation, because the data is then not proven correct.

mod preparation;
mod run;
mod setup;

use std::fmt;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::arguments::{BenchArguments, Phase, Workload};
use crate::client::Client;
use crate::context::{Context, lock_mutex};
use crate::game::manifest::{Manifest, read_manifest};
use crate::game::{Inventory, Population, Shard, verify_share};
use crate::report::{Summary, TimelineEntry, Verification, merge_summary_files};
use crate::schedule::get_unix_time;
use crate::threads::{run_on_threads, run_task};

const MANIFEST_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// An event for a progress display.
#[derive(Clone, Copy, Debug)]
pub enum Progress<'a> {
    /// A phase starts.
    Phase(Phase),
    /// Sent about once per second of the fill phase.
    Fill {
        /// The items that this process has written.
        item_count: u64,
        /// The items that it has to write.
        total_item_count: u64,
    },
    /// A second of the run phase has ended.
    Second(&'a TimelineEntry),
}

impl fmt::Display for Progress<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Phase(Phase::Create) => formatter.write_str("Creating the tables"),
            Self::Phase(Phase::Fill) => formatter.write_str("Filling the wallets and inventories"),
            Self::Phase(Phase::Run) => formatter.write_str("Running"),
            Self::Phase(Phase::Verify) => formatter.write_str("Verifying every item"),
            Self::Fill { item_count, total_item_count } => {
                write!(formatter, "  {item_count} of {total_item_count} items")
            }
            Self::Second(entry) => entry.fmt(formatter),
        }
    }
}

/// Runs a benchmark and prints its progress, its results and, as the last line, its summary in JSON. Blocks.
///
/// The caller should exit non-zero unless [`Summary::is_clean`].
pub fn run_bench(arguments: BenchArguments) -> Result<Summary> {
    // A closed pipe must not interrupt the run; the final write reports it.
    let summary = run_bench_with_progress(arguments, &mut |progress| _ = writeln!(std::io::stdout(), "{progress}"))?;
    writeln!(std::io::stdout(), "{summary}\n{}", serde_json::to_string(&summary)?)?;
    Ok(summary)
}

/// Like [`run_bench`], but prints nothing. `report_progress` runs on the calling thread and does not delay the load.
pub fn run_bench_with_progress(
    arguments: BenchArguments,
    report_progress: &mut dyn FnMut(Progress),
) -> Result<Summary> {
    arguments.validate_flags()?;
    if arguments.workload == Workload::Merge {
        return merge_summary_files(&arguments.summary_files, arguments.round_trip_ms);
    }
    if let Some(path) = &arguments.history {
        std::fs::File::create(path).with_context(|| format!("cannot write --history={}", path.display()))?;
    }
    reserve_descriptors(arguments.get_concurrency());
    let summary =
        Summary { workload: arguments.workload, round_trip_ms: arguments.round_trip_ms, ..Summary::default() };
    let context = Arc::new(Context::new(arguments)?);
    let mut bench = Bench { context, report_progress, inventories: Vec::new(), summary };
    bench.run_phases()?;
    bench.summary.violations = lock_mutex(&bench.context.violations).clone();
    bench.summary.derive_results();
    Ok(bench.summary)
}

/// Makes room for the sockets of `concurrency` requests. If that fails, the summary shows connection errors.
fn reserve_descriptors(concurrency: u32) {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum });
    // Linux blocks a multi-threaded process for an RCU grace period each time its descriptor table doubles. One high
    // descriptor grows the table now, instead of during the measurement.
    let highest_descriptor =
        (3 * u64::from(concurrency) + 1024).min(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) - 1);
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest_descriptor as i32);
}

struct Bench<'a> {
    context: Arc<Context>,
    report_progress: &'a mut dyn FnMut(Progress),
    /// Each thread's knowledge from the previous phase; empty if no phase of this process has written slots.
    inventories: Vec<Inventory>,
    summary: Summary,
}

impl Bench<'_> {
    fn run_phases(&mut self) -> Result<()> {
        if self.start_phase(Phase::Create) {
            self.create_tables()?;
        }
        if self.context.arguments.workload == Workload::History {
            return if self.start_phase(Phase::Run) { self.run_load(None) } else { Ok(()) };
        }
        let manifest = self.load_manifest()?;
        let population = Arc::new(manifest.population.clone());
        self.summary.player_count = population.player_count;
        // A new fill would reset balances that the manifest's counts depend on.
        if manifest.finished_run_count == 0 && self.start_phase(Phase::Fill) {
            self.fill_population(&manifest, &population)?;
        }
        if self.context.arguments.phases.iter().any(|phase| matches!(phase, Phase::Run | Phase::Verify)) {
            self.wait_for_fill(&population.tables[0])?;
        }
        if self.start_phase(Phase::Run) {
            self.run_load(Some(&manifest))?;
        }
        if self.start_phase(Phase::Verify) {
            let result = self.verify_population(&population).context("the verification did not finish");
            self.summary.verification = self.context.report_error(result);
        }
        Ok(())
    }

    /// Returns whether `phase` is selected, and announces it if so.
    fn start_phase(&mut self, phase: Phase) -> bool {
        let is_selected = self.context.arguments.phases.contains(&phase);
        if is_selected {
            (self.report_progress)(Progress::Phase(phase));
        }
        is_selected
    }

    /// Returns the shard of each thread, with the thread's inventory if it has one.
    fn take_shards(&mut self) -> Vec<(Shard, Option<Inventory>)> {
        let arguments = &self.context.arguments;
        let mut inventories = std::mem::take(&mut self.inventories).into_iter();
        let first_index = arguments.process_index * arguments.get_thread_count();
        let indexes = first_index..first_index + arguments.get_thread_count();
        indexes.map(|index| (Shard { index, count: arguments.get_shard_count() }, inventories.next())).collect()
    }

    fn verify_population(&mut self, population: &Arc<Population>) -> Result<Verification> {
        let context = &self.context.clone();
        let manifest = self.wait_for_other_processes(&population.tables[0])?;
        ensure!(manifest.shard_count > 0, "table={} was never filled", population.tables[0]);
        let verify_thread =
            async |(shard, inventory)| verify_share(&Client::new(context), &manifest, shard, inventory).await;
        let mut verification = Verification {
            process_indexes: [context.arguments.process_index].into(),
            process_count: context.arguments.process_count,
            max_update_count: Some(0),
            ..Verification::default()
        };
        for totals in run_on_threads(self.take_shards(), verify_thread, || ())? {
            verification.add_totals(&totals);
        }
        Ok(verification)
    }

    /// An account that was never written would look like a lost one.
    fn wait_for_fill(&self, table: &str) -> Result<()> {
        let should_wait = self.context.arguments.process_count > 1;
        let manifest =
            self.poll_manifest(table, |manifest| !should_wait || manifest.unfilled_process_indexes.is_empty())?;
        let indexes = manifest.unfilled_process_indexes;
        ensure!(
            indexes.is_empty(),
            "the fill of table={table} is incomplete: {} processes have not finished it, among them process_indexes={:?}; \
             nothing was run or verified, so repeat their fill phase",
            indexes.len(),
            &indexes[..indexes.len().min(20)]
        );
        Ok(())
    }

    /// Balances must not change while they are summed.
    fn wait_for_other_processes(&self, table: &str) -> Result<Manifest> {
        self.poll_manifest(table, |manifest| get_unix_time().as_secs() > manifest.write_deadline)
    }

    /// A process that was killed never finishes, so the wait also ends at `--setup-timeout`.
    fn poll_manifest(&self, table: &str, is_ready: impl Fn(&Manifest) -> bool + Sync) -> Result<Manifest> {
        let context = &self.context;
        let deadline = Instant::now() + context.arguments.setup_timeout;
        run_task(async || {
            let client = Client::new(context);
            loop {
                let manifest = read_manifest(&client, table).await?;
                if is_ready(&manifest) || Instant::now() >= deadline {
                    return Ok(manifest);
                }
                tokio::time::sleep(MANIFEST_POLL_INTERVAL).await;
            }
        })
    }
}
