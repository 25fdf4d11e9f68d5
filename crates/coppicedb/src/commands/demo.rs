//! `coppice demo`: the `viral` workload on a temporary cluster, with a node killed and restarted on the way.

use crate::local_cluster::{LocalCluster, POLL_INTERVAL};
use crate::options::{SharedOptions, derive_peer_port};
use crate::process::register_stop_flag;
use crate::report;
use anyhow::{Context, Result, bail, ensure};
use clap::{Parser, value_parser};
use coppicedb_controller::{AdminRequest, ClusterStatus, ReplicaCheck, Tree};
use coppicedb_workload::{BenchArguments, Phase, Progress, Summary, TimelineEntry, run_bench_with_progress};
use std::io::{IsTerminal, Write, stdout};
use std::net::{Ipv4Addr, TcpListener};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{fmt::Display, thread};

const NODE_COUNT: u16 = 3;
const TABLE_NAME: &str = "inventory";
const PLAYER_COUNT: u32 = 300;
/// Far below the defaults, so that a load that two cores can carry grows a tree within a minute.
const SPLIT_SIZE_BYTES: u64 = 8 << 20;
const SPLIT_WRITE_RATE: u32 = 100;
const TREE_ROW_COUNT: usize = 24;
const PROGRESS_INTERVAL_SECONDS: u64 = 2;

#[derive(clap::Args)]
pub struct DemoOptions {
    /// Seconds of traffic
    #[arg(long, env = "COPPICE_DURATION", value_name = "SECONDS", default_value_t = 40)]
    #[arg(value_parser = value_parser!(u64).range(10..=3600))]
    duration: u64,
    /// Requests per second
    #[arg(long, env = "COPPICE_RATE", value_name = "N", default_value_t = 1500, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
}

#[derive(Clone, Copy)]
enum Step {
    AnnounceViralKey,
    ShowViralTree,
    KillLeader,
    RestartNode,
}

/// The steps, by percentage of the duration. The workload's viral key ramps up from 10% to 30% and cools from 70%.
const SCRIPT: [(u64, Step); 4] =
    [(10, Step::AnnounceViralKey), (50, Step::ShowViralTree), (50, Step::KillLeader), (70, Step::RestartNode)];

enum BenchEvent {
    Phase(Phase),
    Second(TimelineEntry),
    Finished(Box<Result<Summary>>),
}

pub fn run_demo(options: &DemoOptions) -> Result<()> {
    let should_stop = register_stop_flag()?;
    let directory = tempfile::Builder::new().prefix("coppice-demo-").tempdir()?;
    let runtime_directory = tempfile::Builder::new().prefix("coppice-demo-").tempdir_in("/dev/shm").ok();
    print_heading("Starting three nodes")?;
    let shared_options = SharedOptions {
        threads: Some(1),
        memory: Some(352 << 20),
        split_size: Some(SPLIT_SIZE_BYTES),
        split_write_rate: Some(SPLIT_WRITE_RATE),
        runtime_dir: runtime_directory.as_ref().map(|directory| directory.path().join("markers")),
        ..SharedOptions::default()
    };
    let (first_port, _reservation) = reserve_ports()?;
    let cluster = LocalCluster::start_nodes(directory.path(), NODE_COUNT.into(), first_port, &shared_options, &[])?;
    let mut demo =
        Demo { cluster, should_stop: &should_stop, duration_seconds: options.duration, killed_node_index: 0 };
    demo.wait_for_replication()?;
    for node in &demo.cluster.nodes {
        print_text(format_args!("{}  pid {}", node.api_url, node.pid))?;
    }
    let split_size = report::format_size(SPLIT_SIZE_BYTES);
    print_text(format_args!("Every item has three replicas. A leaf splits at {split_size}."))?;

    let summary = demo.play_workload(options)?;
    print_summary(&summary)?;
    ensure!(summary.is_clean() && summary.headline.verified, "the check of the items failed");
    demo.check_replicas()?;
    drop(demo);
    directory.close()?;
    print_heading("Passed: no item was lost or duplicated")?;
    print_text("The cluster is stopped and its data is deleted. Start your own with: coppice cluster --data-dir data")
}

/// Returns the first of free API and peer ports, and a listener that keeps another demo from choosing the same ones.
fn reserve_ports() -> Result<(u16, TcpListener)> {
    let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let try_reserve = |first_port: u16| {
        let reservation = bind_port(first_port + NODE_COUNT)?;
        let mut ports = (first_port..first_port + NODE_COUNT).flat_map(|port| [port, derive_peer_port(port)]);
        ports.all(|port| bind_port(port).is_some()).then_some((first_port, reservation))
    };
    (9_420..10_000).step_by(10).find_map(try_reserve).context("no loopback ports are free between 9420 and 10000")
}

fn print_heading(text: &str) -> Result<()> {
    let is_styled = stdout().is_terminal() && std::env::var_os("NO_COLOR").is_none();
    let (start, end) = if is_styled { ("\x1b[1;32m", "\x1b[0m") } else { ("", "") };
    Ok(writeln!(stdout(), "\n{start}==> {text}{end}")?)
}

fn print_text(text: impl Display) -> Result<()> {
    Ok(text.to_string().lines().try_for_each(|line| writeln!(stdout(), "{}", format!("    {line}").trim_end()))?)
}

fn print_summary(summary: &Summary) -> Result<()> {
    if !summary.is_clean() {
        return print_text(summary);
    }
    summary.verification.iter().try_for_each(print_text)?;
    let failed_count: u64 = summary.timeline.iter().map(|entry| entry.failed_count).sum();
    let gap_ms = summary.headline.longest_write_gap_ms;
    print_text("Every item has exactly one owner, and currency is conserved.")?;
    print_text(format_args!("{failed_count} requests failed. The longest gap between two writes was {gap_ms:.0} ms."))
}

struct Demo<'a> {
    cluster: LocalCluster,
    should_stop: &'a AtomicBool,
    duration_seconds: u64,
    killed_node_index: usize,
}

impl Demo<'_> {
    fn wait_for_replication(&mut self) -> Result<()> {
        ensure!(self.cluster.wait_until_ready(self.should_stop)?, "the demo was interrupted");
        Ok(())
    }

    fn play_workload(&mut self, options: &DemoOptions) -> Result<Summary> {
        let endpoints = self.cluster.nodes.iter().map(|node| node.api_url.as_str()).collect::<Vec<_>>().join(",");
        let DemoOptions { duration, rate } = options;
        let command = format!(
            "bench viral --endpoints {endpoints} --tables {TABLE_NAME} --players {PLAYER_COUNT} --rate {rate} \
             --duration {duration} --threads 1"
        );
        let parse_arguments =
            |phases| BenchArguments::try_parse_from(command.split_whitespace().chain(["--phases", phases]));
        run_bench_with_progress(parse_arguments("create")?, &mut |_| {})?;
        // The fill is a burst that would split the table by heat before the game begins.
        self.set_write_limit(u32::MAX)?;
        let arguments = parse_arguments("fill,run,verify")?;
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || {
            let result = run_bench_with_progress(arguments, &mut |progress| {
                let event = match progress {
                    Progress::Phase(phase) => BenchEvent::Phase(phase),
                    Progress::Second(entry) => BenchEvent::Second(entry.clone()),
                    Progress::Fill { .. } => return,
                };
                sender.send(event).ok();
            });
            sender.send(BenchEvent::Finished(Box::new(result))).ok();
        });
        loop {
            let event = receiver.recv_timeout(POLL_INTERVAL);
            ensure!(!self.should_stop.load(Ordering::Relaxed), "the demo was interrupted");
            self.cluster.nodes.iter_mut().try_for_each(|node| node.check_process())?;
            match event {
                Ok(BenchEvent::Phase(phase)) => self.announce_phase(phase, *rate)?,
                Ok(BenchEvent::Second(entry)) => self.handle_second(&entry)?,
                Ok(BenchEvent::Finished(result)) => return *result,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => bail!("the workload ended without a result"),
            }
        }
    }

    fn announce_phase(&mut self, phase: Phase, rate: u32) -> Result<()> {
        match phase {
            Phase::Create => Ok(()),
            Phase::Fill => print_heading(&format!("Filling the inventories of {PLAYER_COUNT} players")),
            Phase::Run => {
                self.print_tree()?;
                print_heading(&format!("Playing Purlane: {rate} reads, conditional writes and trades a second"))
            }
            Phase::Verify => print_heading("Reading every item back"),
        }
    }

    fn handle_second(&mut self, entry: &TimelineEntry) -> Result<()> {
        let second = entry.second + 1;
        if second.is_multiple_of(PROGRESS_INTERVAL_SECONDS) || entry.failed_count > 0 {
            print_text(format_args!(
                "{second:>3} s {:>6} requests/s {:>5} writes/s {:>3}% to the bank   p99 {:>6.1} ms   {} failed",
                entry.answered_count,
                entry.item_write_count,
                100 * entry.viral_write_count / entry.item_write_count.max(1),
                entry.p99_ms,
                entry.failed_count,
            ))?;
        }
        for (percentage, step) in SCRIPT {
            if self.duration_seconds * percentage / 100 == second {
                self.run_step(step)?;
            }
        }
        Ok(())
    }

    fn run_step(&mut self, step: Step) -> Result<()> {
        match step {
            Step::AnnounceViralKey => {
                self.set_write_limit(SPLIT_WRITE_RATE)?;
                print_heading("A guild bank goes viral: one hash key gets half of all writes")?;
                print_text(format_args!("A leaf now also splits at {SPLIT_WRITE_RATE} writes/s."))
            }
            Step::ShowViralTree => {
                print_heading("The bank has split by sort key, and leaves migrate away from the busiest node")?;
                self.print_tree()?;
                self.print_node_rates()
            }
            Step::KillLeader => self.kill_busiest_leader(),
            Step::RestartNode => {
                self.cluster.nodes[self.killed_node_index].start_process()?;
                print_heading("Restarted that node; it catches up while the bank cools")
            }
        }
    }

    fn set_write_limit(&self, write_rate: u32) -> Result<()> {
        let table = TABLE_NAME.into();
        let write_rate = Some(write_rate);
        let request = AdminRequest::SetLimits { table, size_bytes: None, write_rate, read_rate: None };
        self.cluster.nodes[0].client.fetch_json(&request).map(drop)
    }

    fn print_node_rates(&self) -> Result<()> {
        let status: ClusterStatus = self.cluster.nodes[0].client.fetch_response(&AdminRequest::Status)?;
        print_text("\n")?;
        status.nodes.iter().try_for_each(|node| {
            let leaves = report::format_count(node.leaf_count, "leaf", "leaves");
            print_text(format_args!("{} leads {leaves} with {:.0} writes/s", node.api_url, node.write_rate))
        })
    }

    fn kill_busiest_leader(&mut self) -> Result<()> {
        let status: ClusterStatus = self.cluster.nodes[0].client.fetch_response(&AdminRequest::Status)?;
        let leader = status.nodes.iter().max_by(|left, right| left.write_rate.total_cmp(&right.write_rate));
        let leader = leader.context("the status lists no node")?;
        let index = self.cluster.nodes.iter().position(|node| node.api_url == leader.api_url);
        self.killed_node_index = index.context("the status lists an unknown node")?;
        self.cluster.nodes[self.killed_node_index].kill_process();
        print_heading(&format!("Killed the busiest leader, {}, with SIGKILL; the game goes on", leader.api_url))
    }

    fn print_tree(&self) -> Result<()> {
        let request = AdminRequest::Tree { table: TABLE_NAME.into() };
        let tree: Tree = self.cluster.nodes[0].client.fetch_response(&request)?;
        print_text(format_args!("\n{}", report::format_tree(&tree, TREE_ROW_COUNT)))
    }

    fn check_replicas(&mut self) -> Result<()> {
        print_heading("Comparing the replicas")?;
        self.wait_for_replication()?;
        let client = &self.cluster.nodes[0].client;
        let status: ClusterStatus = client.fetch_response(&AdminRequest::Status)?;
        let check: ReplicaCheck = client.fetch_response(&AdminRequest::CheckReplicas)?;
        print_text(report::format_status(&status) + &report::format_replica_check(&check))?;
        ensure!(check.is_consistent, "the check of the replicas failed");
        Ok(())
    }
}
