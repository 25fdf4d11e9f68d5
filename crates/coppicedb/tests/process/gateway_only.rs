//! A node with `--gateway-only`.

use crate::bank::Bank;
use crate::client::{Client, send_get};
use crate::harness::{Cluster, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::Value;

const GATEWAY_INDEX: u16 = 3;

fn find_gateway(cluster: &Cluster) -> Option<Value> {
    let status = cluster.query_json(0, "status");
    status["nodes"].as_array().unwrap().iter().find(|node| node["is_gateway_only"] == true).cloned()
}

fn build_gateway_flags(cluster: &Cluster) -> String {
    format!("--gateway-only --join {}", cluster.query_json(0, "status")["nodes"][0]["peer_address"].as_str().unwrap())
}

#[test]
fn test_gateway_serves_without_replicas_and_nothing_waits_for_it() {
    let mut cluster = Cluster::start_default();
    let url = cluster.sandbox.get_url(GATEWAY_INDEX.into());
    let flags = build_gateway_flags(&cluster);
    let mut gateway = cluster.sandbox.spawn_node(GATEWAY_INDEX, &flags);
    wait_until("the gateway is ready", || matches!(send_get(&url, "/health"), Some((200, _))));
    let mut bank = Bank::start_load(|| Client::new(vec![url.clone()]));
    assert_eq!(find_gateway(&cluster).unwrap()["replica_count"], 0);
    let node_id = cluster.query_json(0, "status")["nodes"][0]["id"].clone();
    cluster.sandbox.expect_failure(&format!("admin drain-node {node_id} --endpoint {url}"), "add a node first");

    gateway.signal_and_wait(Signal::KILL);
    cluster.stop_node(1, Signal::KILL);
    cluster.sandbox.remove_restart_markers();
    cluster.restart_node(1);
    cluster.query_json(0, "status --wait-healthy --wait-timeout 120");
    wait_until("the gateway has left the map", || find_gateway(&cluster).is_none());
    assert_eq!(cluster.query_json(0, "status")["in_doubt_transaction_count"], 0);

    let _gateway = cluster.sandbox.spawn_node(GATEWAY_INDEX, &flags);
    bank.wait_for_progress();
    bank.assert_balances(cluster.create_client());
}

#[test]
fn test_data_node_cannot_become_gateway() {
    let mut cluster = Cluster::start_default();
    let flags = build_gateway_flags(&cluster);
    cluster.stop_node(2, Signal::TERM);
    let node = &cluster.nodes[2];
    let address = node.api_url.trim_start_matches("http://");
    let command = format!("node --data-dir {} --listen {address} {flags}", node.data_dir.display());
    cluster.sandbox.expect_failure(&command, "give --gateway-only an empty directory");
}

#[test]
fn test_gateway_needs_join_address_and_bootstraps_no_cluster() {
    let sandbox = Sandbox::new();
    let output = sandbox.run_command("node --data-dir unused --gateway-only");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("--join"), "{output:?}");
    let unused_address = sandbox.get_url(1).replace("http://", "");
    let _gateway = sandbox.spawn_node(0, &format!("--gateway-only --join {unused_address}"));
    let url = sandbox.get_url(0);
    wait_until("the gateway listens", || send_get(&url, "/health").is_some());
    sandbox.expect_failure(&format!("init --endpoint {url}"), "send init to a node that stores data");
}
