//! `coppice status`.

use super::admin::print_response;
use crate::admin_client::{AdminClient, ClientOptions};
use crate::report::{format_count, format_status_with_backup};
use anyhow::{Result, bail, ensure};
use clap::builder::BoolishValueParser;
use coppicedb_controller::{AdminRequest, ClusterStatus};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct StatusOptions {
    /// Return only once every node is up and every group is fully replicated; an endpoint that is down is retried
    #[arg(long, env = "COPPICE_WAIT_HEALTHY", value_parser = BoolishValueParser::new())]
    wait_healthy: bool,
    /// Exit with 1 if the cluster is not healthy after this time [default: no limit]
    #[arg(long, env = "COPPICE_WAIT_TIMEOUT", value_name = "SECONDS", requires = "wait_healthy")]
    wait_timeout: Option<u64>,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn print_status(options: &StatusOptions) -> Result<()> {
    if options.wait_healthy {
        let timeout = options.wait_timeout.map_or(Duration::MAX, Duration::from_secs);
        wait_until_healthy(&AdminClient::from_options(&options.client)?, timeout)?;
    }
    print_response(&options.client, &AdminRequest::Status, format_status_with_backup).map(drop)
}

/// Prints each new reason for waiting to standard error.
fn wait_until_healthy(client: &AdminClient, timeout: Duration) -> Result<()> {
    let started_at = Instant::now();
    let mut previous_problem = String::new();
    while let Err(error) = check_health(client) {
        let problem = error.to_string();
        ensure!(started_at.elapsed() < timeout, "the cluster is not healthy after timeout={timeout:?}: {problem}");
        if problem != previous_problem {
            eprintln!("Waiting: {problem}");
            previous_problem = problem;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn check_health(client: &AdminClient) -> Result<()> {
    let health = client.fetch_health()?;
    if let Some(problem) = health.problem {
        bail!(problem);
    }
    let status: ClusterStatus = client.fetch_response(&AdminRequest::Status)?;
    if let Some(node) = status.nodes.iter().find(|node| !node.up && !node.is_gateway_only) {
        bail!("node {} at {} is down", node.id, node.api_url);
    }
    if let Some(address) = status.conflicting_clusters.first() {
        bail!("the node at {address} is in another cluster with the same --join addresses");
    }
    let group_count = status.under_replicated_group_count;
    ensure!(group_count == 0, "{} under-replicated", format_count(group_count, "group is", "groups are"));
    ensure!(health.is_fully_replicated, "the controller has not confirmed that every group is fully replicated");
    Ok(())
}
