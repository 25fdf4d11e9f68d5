//! The simulator's command line.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Parser, Subcommand};
use coppicedb_sim::{ScaleOptions, run_campaign, run_scale};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs simulated clusters under faults, and exits with status 1 if a check fails.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    mode: Option<Mode>,
    /// The seeds to run, as START..END. END is excluded.
    #[arg(long, value_parser = parse_range, default_value = "0..100")]
    seeds: Range<u64>,
    /// Runs only this seed.
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Prints the faults, the client requests and the nodes' logs.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// The number of seeds that run at one time. The default is the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Starts no further seed after this many failures.
    #[arg(long, default_value = "20")]
    max_failures: NonZeroUsize,
    /// Prints how often each counted branch ran.
    #[arg(long)]
    counters: bool,
}

#[derive(Subcommand)]
enum Mode {
    /// Runs one large cluster of slow machines, and prints its resource usage in each phase.
    Scale(ScaleOptions),
}

fn parse_range(text: &str) -> anyhow::Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected START..END")?;
    let range = start.parse()?..end.parse()?;
    anyhow::ensure!(!range.is_empty(), "START={start} is not below END={end}");
    Ok(range)
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if arguments.trace {
        tracing_subscriber::fmt().without_time().with_target(false).with_max_level(tracing::Level::TRACE).init();
    }
    if let Some(Mode::Scale(options)) = arguments.mode {
        let failure = run_scale(options, |line| println!("{line}")).failure;
        return failure
            .inspect(|message| println!("failed: {message}"))
            .map_or(ExitCode::SUCCESS, |_| ExitCode::FAILURE);
    }
    let seeds = arguments.seed.map_or_else(|| arguments.seeds.start..=arguments.seeds.end - 1, |seed| seed..=seed);
    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok()).unwrap_or(NonZeroUsize::MIN);
    let report = run_campaign(seeds, thread_count, arguments.max_failures.get(), |seed, message| {
        println!("seed={seed} failed: {message}");
    });
    for (name, count) in report.counters.iter().filter(|_| arguments.counters) {
        println!("{count:>12} {name}");
    }
    println!("seed_count={} failure_count={}", report.seed_count, report.failures.len());
    if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
