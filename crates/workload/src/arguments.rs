//! The command line of `coppice bench`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum, value_parser};
use serde::{Deserialize, Serialize};

/// What `coppice bench` does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// A game's inventory traffic: reads, conditional writes and trades.
    #[default]
    Purlane,
    /// `purlane`, while one hash key ramps to half of all writes and then cools.
    Viral,
    /// Two-item transactions between the players and one shared item.
    HotItem,
    /// Bulk fill to a given size.
    Load,
    /// Contended list appends whose history is checked for strict serializability.
    History,
    /// Sends nothing; combines the summary files of several processes.
    Merge,
}

/// A variation of one workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Variant {
    /// For `purlane`: each created or traded item gets a sort key that was never used, as item ids do.
    NewKeys,
    /// For `viral`: the hot hash key gets ascending sort keys.
    Ascending,
    /// For `hot-item`: adds reads and plain increments of the shared item.
    Mixed,
    /// For `hot-item`: each update also copies the old balance, so its result depends on the order.
    NonCommuting,
}

/// A secondary index on the id of each item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum IndexKind {
    /// A global index that projects only the keys.
    KeysOnly,
    /// A global index that projects every attribute.
    All,
    /// A local index that projects only the keys. It needs a new table.
    Local,
}

/// The `ConsistentRead` of the queries of an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum IndexReads {
    /// False.
    Eventual,
    /// True, which DynamoDB allows only for a local index.
    Consistent,
}

/// The `StreamViewType` of the tables' streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum StreamView {
    /// `KEYS_ONLY`.
    KeysOnly,
    /// `NEW_AND_OLD_IMAGES`.
    BothImages,
}

/// A part of a benchmark that can run alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Phase {
    /// Creates the tables and records the size of the population.
    Create,
    /// Writes the wallets and inventories, unless the tables have completed a run.
    Fill,
    /// Offers the load and checks every answer.
    Run,
    /// Reads everything back and checks item ownership and currency.
    Verify,
}

/// Offers a workload to a DynamoDB endpoint, checks every answer and prints a JSON summary as the last line.
#[derive(Clone, Debug, Parser)]
pub struct BenchArguments {
    /// The workload.
    #[arg(env = "COPPICE_BENCH_WORKLOAD")]
    pub workload: Workload,
    /// For `merge`: files whose last line is a summary.
    #[arg(value_name = "SUMMARY_FILE")]
    pub summary_files: Vec<PathBuf>,
    /// The http:// or https:// URLs to spread requests over.
    #[arg(long, env = "COPPICE_ENDPOINTS", alias = "endpoint", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:8000")]
    pub endpoints: Vec<String>,
    /// URLs that are used only while none of --endpoints answers.
    #[arg(long, env = "COPPICE_BENCH_FALLBACK_ENDPOINTS", value_delimiter = ',')]
    pub fallback_endpoints: Vec<String>,
    /// Skips an endpoint that has many more requests in flight than the others, as a load balancer does.
    // It keeps a silent node from collecting every request in flight before the first timeout. It is off because SDKs
    // do not do it, and it hides a node's stalls; turn it on for clients behind a load balancer while nodes fail
    // (journal/decisions/820-endpoints-in-rotation.md).
    #[arg(long, env = "COPPICE_BENCH_SKIP_BUSY_ENDPOINTS")]
    pub skip_busy_endpoints: bool,
    /// An AWS credentials file [default: the AWS_* variables, else dummy keys].
    #[arg(long, env = "COPPICE_CREDENTIALS_FILE")]
    pub credentials_file: Option<PathBuf>,
    /// Certificates in PEM format to trust for https:// endpoints [default: the public authorities].
    #[arg(long, env = "COPPICE_CA_FILE")]
    pub ca_file: Option<PathBuf>,
    /// The tables; players alternate between them [default: the workload's name].
    #[arg(long, env = "COPPICE_BENCH_TABLES", alias = "table", value_delimiter = ',')]
    pub tables: Vec<String>,
    /// The number of players over all processes [default: that of the existing tables, else 2000].
    #[arg(long, env = "COPPICE_BENCH_PLAYERS", value_parser = value_parser!(u32).range(2..=1_000_000_000))]
    pub players: Option<u32>,
    /// The size of all inventories, such as 10GB, instead of --players.
    #[arg(long, env = "COPPICE_BENCH_SIZE", conflicts_with = "players", value_parser = parse_byte_size)]
    pub size: Option<u64>,
    /// The most popular players, whose slots all threads share. One thread has all slots of any other player.
    #[arg(long, env = "COPPICE_BENCH_SHARED_PLAYERS", default_value_t = 100_000)]
    pub shared_players: u32,
    /// The create phase spreads the tables for this many item writes per second, with WarmThroughput.
    #[arg(long, env = "COPPICE_BENCH_WARM_WRITE_RATE", value_parser = value_parser!(u64).range(1..=1_000_000_000))]
    pub warm_write_rate: Option<u64>,
    /// A variation of the workload.
    #[arg(long, env = "COPPICE_BENCH_VARIANT")]
    pub variant: Option<Variant>,
    /// Gives the tables an index of item ids. The create phase adds a global one to an existing table, and waits for it.
    #[arg(long, env = "COPPICE_BENCH_INDEX")]
    pub index: Option<IndexKind>,
    /// Adds two queries of that index, for the owner of an item, to every 100 requests of `purlane` and `viral`.
    #[arg(long, env = "COPPICE_BENCH_INDEX_READS", requires = "index")]
    pub index_reads: Option<IndexReads>,
    /// Gives the tables a stream in the create phase, and consumes it in the run phase to measure its lag.
    #[arg(long, env = "COPPICE_BENCH_STREAM")]
    pub stream: Option<StreamView>,
    /// Drops the reads of `purlane` and `viral`.
    #[arg(long, env = "COPPICE_BENCH_WRITES_ONLY")]
    pub writes_only: bool,
    /// Items per request of `load` and of the fill phase; 1 sends PutItem.
    #[arg(long, env = "COPPICE_BENCH_BATCH_SIZE", default_value_t = 25, value_parser = value_parser!(u8).range(1..=25))]
    pub batch_size: u8,
    /// The Unix time after which the fill phase writes no further items. The least popular players then stay empty.
    #[arg(long, env = "COPPICE_BENCH_FILL_DEADLINE")]
    pub fill_deadline: Option<u32>,
    /// Open loop: requests per second over all processes. A list runs one step per rate [default: closed loop].
    #[arg(long, env = "COPPICE_BENCH_RATE", value_delimiter = ',', value_parser = parse_rate)]
    pub rate: Vec<f64>,
    /// Like --rate, in item writes per second.
    #[arg(long, env = "COPPICE_BENCH_WRITE_RATE", value_delimiter = ',', value_parser = parse_rate)]
    #[arg(conflicts_with = "rate")]
    pub write_rate: Vec<f64>,
    /// Seconds per step [default: 60; `load` runs until it is complete].
    #[arg(long, env = "COPPICE_BENCH_DURATION", value_parser = value_parser!(u32).range(1..))]
    pub duration: Option<u32>,
    /// Seconds of unmeasured load before the first step.
    #[arg(long, env = "COPPICE_BENCH_WARMUP", default_value_t = 0)]
    pub warmup: u32,
    /// The most requests in flight in this process [default: 64 in a closed loop, 2048 in an open loop].
    #[arg(long, env = "COPPICE_BENCH_CONCURRENCY", value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub concurrency: Option<u32>,
    /// Open loop: opens connections up to --concurrency as soon as requests need them, instead of gradually.
    // It lets the generator offer a multiple of the peak rate. It is off because the connections that a short stall
    // opens prolong that stall; turn it on to measure overload (journal/decisions/142-overload.md).
    #[arg(long, env = "COPPICE_BENCH_CONNECT_AT_ONCE")]
    pub connect_at_once: bool,
    /// Threads per process [default: a quarter of the cores, at most 8; 1 with several processes].
    #[arg(long, env = "COPPICE_BENCH_THREADS", value_parser = value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// The measured network round trip; three are added to each latency limit.
    #[arg(long, env = "COPPICE_BENCH_ROUND_TRIP_MS", default_value_t = 0.0)]
    pub round_trip_ms: f64,
    /// The phases to run.
    #[arg(long, env = "COPPICE_BENCH_PHASES", alias = "phase", value_delimiter = ',')]
    #[arg(default_value = "create,fill,run,verify")]
    pub phases: Vec<Phase>,
    /// This process's index, from 0.
    #[arg(long, env = "COPPICE_BENCH_PROCESS_INDEX", default_value_t = 0)]
    pub process_index: u32,
    /// The number of processes that share the population.
    #[arg(long, env = "COPPICE_BENCH_PROCESS_COUNT", default_value_t = 1)]
    #[arg(value_parser = value_parser!(u32).range(1..=100_000))]
    pub process_count: u32,
    /// The Unix time, in seconds, at which the run phase starts. Required with several processes.
    #[arg(long, env = "COPPICE_BENCH_START_AT")]
    pub start_at: Option<u32>,
    /// Records writes in the first table before sending them, so that the verification is complete if this process
    /// dies.
    // It is off because it adds a write of about 70 KB for each 750 requests that write, and limits a thread to 7,500
    // of those per second. Turn it on when generators can be lost (journal/decisions/470-verifying-lost-generators.md).
    #[arg(long, env = "COPPICE_BENCH_WRITE_AHEAD")]
    pub write_ahead: bool,
    /// Keeps the state of this process's items there, so that its next run need not read them first.
    #[arg(long, env = "COPPICE_BENCH_CACHE_DIRECTORY")]
    pub cache_directory: Option<PathBuf>,
    /// Also runs history clients, writes their record to this file and checks it.
    #[arg(long, env = "COPPICE_BENCH_HISTORY", value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Requests per second of this process's history clients beside another workload.
    #[arg(long, env = "COPPICE_BENCH_HISTORY_RATE", default_value = "1000", value_parser = parse_rate)]
    pub history_rate: f64,
    /// Tries per call.
    #[arg(long, env = "COPPICE_BENCH_MAX_ATTEMPTS", default_value_t = 4)]
    #[arg(value_parser = value_parser!(u32).range(1..=1000))]
    pub max_attempts: u32,
    /// Seconds before a try is abandoned. Keep it above the server's request deadline.
    #[arg(long, env = "COPPICE_BENCH_REQUEST_TIMEOUT", default_value = "10", value_parser = parse_seconds)]
    pub request_timeout: Duration,
    /// Seconds after which a write with an unknown outcome can no longer apply, and is read back.
    #[arg(long, env = "COPPICE_BENCH_IN_DOUBT_DELAY", default_value = "6", value_parser = parse_seconds)]
    pub in_doubt_delay: Duration,
    /// Seconds for which the network can hold a request. They are added to --in-doubt-delay after a try without a response.
    #[arg(long, env = "COPPICE_BENCH_MAX_NETWORK_DELAY", default_value = "0.001", value_parser = parse_seconds)]
    pub max_network_delay: Duration,
    /// Seconds that an open-loop request may wait for a free connection before it is dropped as failed.
    #[arg(long, env = "COPPICE_BENCH_MAX_BACKLOG", default_value = "1", value_parser = parse_seconds)]
    pub max_backlog: Duration,
    /// Seconds for which set-up and verification retry one call.
    #[arg(long, env = "COPPICE_BENCH_SETUP_TIMEOUT", default_value = "60", value_parser = parse_seconds)]
    pub setup_timeout: Duration,
}

impl BenchArguments {
    /// Checks the constraints between flags.
    pub(crate) fn validate_flags(&self) -> Result<()> {
        let Self { workload, process_index, process_count, round_trip_ms, .. } = *self;
        let name = get_value_name(&workload);
        ensure!(
            (workload == Workload::Merge) != self.summary_files.is_empty(),
            "`merge` needs summary files and other workloads take none; workload={name}, files={:?}",
            self.summary_files
        );
        ensure!(
            process_index < process_count,
            "--process-index={process_index} must be below --process-count={process_count}"
        );
        ensure!(
            process_count == 1 || self.start_at.is_some() || !self.phases.contains(&Phase::Run),
            "--process-count={process_count} needs --start-at, so that all processes start the run phase together"
        );
        ensure!(round_trip_ms.is_finite() && round_trip_ms >= 0.0, "invalid --round-trip-ms={round_trip_ms}");
        if let Some(variant) = self.variant {
            let variant_workload = match variant {
                Variant::NewKeys => Workload::Purlane,
                Variant::Ascending => Workload::Viral,
                Variant::Mixed | Variant::NonCommuting => Workload::HotItem,
            };
            let variant = get_value_name(&variant);
            ensure!(workload == variant_workload, "--variant={variant} does not apply to workload={name}");
        }
        let has_purlane_mix = matches!(workload, Workload::Purlane | Workload::Viral);
        ensure!(!self.writes_only || has_purlane_mix, "--writes-only does not apply to workload={name}");
        ensure!(self.index_reads.is_none() || has_purlane_mix, "--index-reads does not apply to workload={name}");
        ensure!(self.stream.is_none() || workload != Workload::History, "--stream does not apply to workload={name}");
        let is_game = has_purlane_mix || workload == Workload::HotItem;
        ensure!(!self.write_ahead || is_game, "--write-ahead does not apply to workload={name}");
        ensure!(self.fill_deadline.is_none() || is_game, "--fill-deadline does not apply to workload={name}");
        let has_write_rate = !self.write_rate.is_empty();
        ensure!(!has_write_rate || workload != Workload::History, "--write-rate does not apply to workload={name}");
        let step_count = self.rate.len() + self.write_rate.len();
        ensure!(
            workload != Workload::Load || self.duration.is_some() || step_count <= 1,
            "workload=load with step_count={step_count} needs --duration"
        );
        for (index, table) in self.tables.iter().enumerate() {
            ensure!(!self.tables[..index].contains(table), "--tables contains {table:?} twice");
            let has_valid_characters = table.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_.-".contains(&byte));
            ensure!(
                has_valid_characters && (3..=240).contains(&table.len()),
                "--tables contains {table:?}; a name has 3 to 240 characters of a-z, A-Z, 0-9, '_', '.' and '-'"
            );
        }
        Ok(())
    }

    pub(crate) fn uses_new_keys(&self) -> bool {
        self.variant == Some(Variant::NewKeys)
    }

    pub(crate) fn get_table_names(&self) -> Vec<String> {
        if self.tables.is_empty() { vec![get_value_name(&self.workload)] } else { self.tables.clone() }
    }

    /// Returns the table of the history clients, if they run.
    pub(crate) fn get_history_table(&self) -> Option<String> {
        let first_table = self.get_table_names().remove(0);
        match self.workload {
            Workload::History => Some(first_table),
            _ => self.history.as_ref().map(|_| format!("{first_table}-history")),
        }
    }

    /// Returns the number of generator threads in all processes.
    pub(crate) fn get_shard_count(&self) -> u32 {
        self.process_count * self.get_thread_count()
    }

    /// Returns `--concurrency` if it applies to the fill and the verification, because there is no run phase.
    pub(crate) fn get_unmeasured_concurrency(&self) -> Option<u32> {
        self.concurrency.filter(|_| !self.phases.contains(&Phase::Run))
    }

    pub(crate) fn get_concurrency(&self) -> u32 {
        self.concurrency.unwrap_or(if self.rate.is_empty() && self.write_rate.is_empty() { 64 } else { 2048 })
    }

    /// Processes on unequal machines must agree on the thread count, so with several processes the default is 1.
    pub(crate) fn get_thread_count(&self) -> u32 {
        let core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u32);
        let default_count = if self.process_count == 1 { (core_count / 4).clamp(1, 8) } else { 1 };
        self.threads.unwrap_or(default_count).min(self.get_concurrency())
    }
}

/// Returns the spelling of `value` on the command line.
pub(crate) fn get_value_name(value: &impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}

fn parse_byte_size(text: &str) -> Result<u64, parse_size::Error> {
    parse_size::Config::new().with_binary().parse_size(text)
}

fn parse_rate(text: &str) -> Result<f64> {
    let rate: f64 = text.parse()?;
    ensure!((0.1..=1e8).contains(&rate), "rate={rate} must be between 0.1 and 100000000 per second");
    Ok(rate)
}

fn parse_seconds(text: &str) -> Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!((0.001..=86_400.0).contains(&seconds), "seconds={seconds} must be between 0.001 and 86400");
    Ok(Duration::from_secs_f64(seconds))
}
