//! `coppice cluster`.

use crate::local_cluster::{LocalCluster, POLL_INTERVAL};
use crate::options::{LogOptions, SharedOptions};
use crate::process::register_stop_flag;
use crate::report::format_count;
use anyhow::Result;
use clap::value_parser;
use std::io::{Write, stdout};
use std::{path::PathBuf, sync::atomic::Ordering};

#[derive(clap::Args)]
pub struct ClusterOptions {
    /// Directory of all nodes' data and logs; created if absent
    #[arg(long, env = "COPPICE_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// Number of nodes; a higher number than before adds nodes
    #[arg(long, env = "COPPICE_NODES", value_name = "N", default_value_t = 3)]
    #[arg(value_parser = value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// API port of the first node; node i uses this plus i, and accepts peers 5050 above that
    #[arg(long, env = "COPPICE_PORT", default_value_t = 8000, value_parser = value_parser!(u16).range(1..))]
    port: u16,
    #[command(flatten)]
    shared: SharedOptions,
    #[command(flatten)]
    log: LogOptions,
}

/// Prints a line. The cluster keeps running if nobody reads standard output any more.
fn print_line(line: &str) {
    writeln!(stdout(), "{line}").ok();
}

pub fn run_cluster(options: &ClusterOptions) -> Result<()> {
    let should_stop = register_stop_flag()?;
    let log_arguments = [
        format!("--log-level={}", options.log.log_level).to_lowercase(),
        format!("--log-format={:?}", options.log.log_format).to_lowercase(),
    ];
    let node_count = options.nodes.into();
    let mut cluster =
        LocalCluster::start_nodes(&options.data_dir, node_count, options.port, &options.shared, &log_arguments)?;
    print_line(&format!(
        "Starting {} in {}",
        format_count(cluster.nodes.len(), "node", "nodes"),
        options.data_dir.display()
    ));
    if !cluster.wait_until_ready(&should_stop)? {
        return Ok(());
    }
    let manifest_path = cluster.write_manifest()?;
    for node in &cluster.nodes {
        print_line(&format!("  {}  pid {}  log {}", node.api_url, node.pid, node.log_file));
    }
    print_line(&format!("Console: {}/console", cluster.nodes[0].api_url));
    print_line(&format!("The cluster is ready, and described in {}. Ctrl-C stops it.", manifest_path.display()));
    while !should_stop.load(Ordering::Relaxed) {
        for node in &mut cluster.nodes {
            if let Some(status) = node.take_exit_status() {
                let api_url = &node.api_url;
                print_line(&format!(
                    "The node at {api_url} ended ({status}). Its command in cluster.json restarts it."
                ));
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    print_line("Stopping the nodes");
    Ok(())
}
