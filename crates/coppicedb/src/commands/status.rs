//! `coppice status`.

use super::admin::print_response;
use crate::admin_client::{AdminClient, ClientOptions};
use crate::report::{format_count, format_status_with_backup};
use anyhow::{Result, bail, ensure};
use clap::builder::BoolishValueParser;
use coppicedb_controller::{AdminRequest, ClusterStatus};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A poll has `--wait-timeout`, within these bounds.
const MIN_POLL_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(60);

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
    let client = &client.with_request_timeout(timeout.clamp(MIN_POLL_TIMEOUT, MAX_POLL_TIMEOUT));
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
    let cause =
        status.blocked_moves.first().map(|blocked_move| format!(". {}", blocked_move.message)).unwrap_or_default();
    ensure!(group_count == 0, "{} under-replicated{cause}", format_count(group_count, "group is", "groups are"));
    ensure!(health.is_fully_replicated, "the controller has not confirmed that every group is fully replicated{cause}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn test_wait_ends_if_the_endpoint_stops_answering_after_its_health() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client = AdminClient::new(&format!("http://{}", listener.local_addr().unwrap()), None, None).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(wait_until_healthy(&client, Duration::ZERO)).is_ok());
        let health = r#"{"node_id":1,"is_in_cluster":true,"is_ready":true,"is_fully_replicated":true,"map_version":1}"#;
        let (mut stream, _) = listener.accept().unwrap();
        write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{health}", health.len()).unwrap();
        let error = receiver.recv_timeout(Duration::from_secs(40)).expect("the wait ends").unwrap_err();
        assert!(error.to_string().contains("cannot reach"), "error={error:#}");
    }
}
