//! The commands as an operator uses them.

use crate::bank::{Bank, TABLE_NAME};
use crate::client::{Client, send_get};
use crate::harness::{Cluster, PEER_PORT_OFFSET, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::time::Duration;

fn list_leaves(cluster: &Cluster) -> Vec<Value> {
    let tree = cluster.query_json(0, &format!("tree {TABLE_NAME}"));
    tree["partitions"].as_array().into_iter().flatten().filter(|row| row["kind"] != "forwarder").cloned().collect()
}

#[test]
fn test_demo_passes_and_cleans_up() {
    let sandbox = Sandbox::new();
    let output = sandbox.expect_success("demo --duration 10 --rate 500");
    assert!(output.contains("SIGKILL") && output.contains("Passed"), "{output}");
    assert_eq!(std::fs::read_dir(sandbox.get_path("")).unwrap().count(), 0);
}

#[test]
fn test_nodes_serve_only_after_init() {
    let sandbox = Sandbox::new();
    let join = format!("--join localhost:{}", sandbox.first_port + PEER_PORT_OFFSET);
    let _nodes = [0, 1, 2].map(|index| sandbox.spawn_node(index, &join));
    let urls = [0, 1, 2].map(|index| sandbox.get_url(index));
    for url in &urls {
        wait_until("the node is waiting", || matches!(send_get(url, "/health"), Some((503, _))));
    }
    let mut client = Client::new(urls.to_vec());
    assert_ne!(client.send_try("ListTables", &json!({}), 1, 1).unwrap().0, 200);

    sandbox.expect_success(&format!("init --endpoint {}", urls[1]));
    client.create_table("items");
    for url in &urls {
        wait_until("the node has joined", || matches!(send_get(url, "/health"), Some((200, _))));
    }
}

#[test]
fn test_startup_errors_say_what_to_do() {
    let sandbox = Sandbox::new();
    let port = sandbox.first_port;
    sandbox.expect_failure(&format!("status --endpoint {}", sandbox.get_url(0)), "start a node");
    sandbox.expect_failure(&format!("bench purlane --endpoints {}", sandbox.get_url(0)), "start a cluster");
    let mut node = sandbox.spawn_node(0, "");
    wait_until("the node listens", || send_get(&sandbox.get_url(0), "/health").is_some());
    let port_advice = "choose another address with --listen";
    sandbox.expect_failure(&format!("node --data-dir other --listen 127.0.0.1:{port}"), port_advice);
    sandbox.expect_failure(&format!("cluster --data-dir cluster --port {port}"), port_advice);
    sandbox.expect_failure(&format!("node --data-dir node-0 --listen 127.0.0.1:{}", port + 1), "no other node");
    assert_eq!(send_get(&sandbox.get_url(0), "/health").unwrap().0, 503);
    assert!(node.signal_and_wait(Signal::TERM).success());
}

#[test]
fn test_admin_commands_split_and_migrate_leaf() {
    let cluster = Cluster::start_in(Sandbox::new(), "--split-write-rate 1000000");
    let endpoint = format!("--endpoint {}", cluster.nodes[1].api_url);
    let run_command = |arguments: &str| cluster.sandbox.expect_success(&format!("{arguments} {endpoint}"));
    let mut bank = Bank::start_load(|| cluster.create_client());

    // The controller may migrate a leaf at any time, which changes its id.
    let run_on_leaf = |operation: &str| {
        wait_until("the command is accepted", || {
            let leaf_id = list_leaves(&cluster).first().map(|leaf| leaf["id"].clone()).unwrap_or_default();
            cluster.query_json(1, &format!("admin {operation} {TABLE_NAME} {leaf_id}"))["message"].is_string()
        });
    };
    run_on_leaf("split");
    wait_until("the table has two leaves", || list_leaves(&cluster).len() >= 2);
    run_on_leaf("migrate");
    wait_until("a migration has finished", || cluster.sum_metric("coppice_migrations_total") >= 1.0);
    run_command(&format!("admin set-limits {TABLE_NAME} --split-write-rate 10"));
    wait_until("the lower limit causes splits", || list_leaves(&cluster).len() >= 4);

    assert!(
        cluster.sum_metric("coppice_splits_total") >= 2.0
            && cluster.sum_metric("coppice_request_redirects_count") >= 1.0
    );
    assert!(run_command(&format!("tree {TABLE_NAME}")).contains("└─"));
    assert!(run_command("status").contains("3 of 3 nodes up"));
    assert_eq!(cluster.query_json(2, &format!("hot-keys {TABLE_NAME}"))["table"], TABLE_NAME);
    cluster.sandbox.expect_failure(&format!("tree missing {endpoint}"), "missing");
    bank.assert_balances(cluster.create_client());
}

#[test]
fn test_drained_node_can_be_removed() {
    let mut cluster = Cluster::start_default();
    cluster.stop_supervisor();
    cluster.start_supervisor(4);
    let mut bank = Bank::start_load(|| cluster.create_client());
    let find_node = |cluster: &Cluster| {
        let status = cluster.query_json(0, "status");
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.find(|node| node["api_url"] == cluster.nodes[2].api_url).cloned().unwrap_or_default()
    };
    let node_id = find_node(&cluster)["id"].clone();
    assert!(cluster.query_json(0, &format!("admin drain-node {node_id}"))["message"].is_string());
    wait_until("the node has no replica", || find_node(&cluster)["replica_count"] == 0);
    cluster.stop_node(2, Signal::TERM);
    wait_until("the removal is accepted", || {
        cluster.query_json(0, &format!("admin remove-node {node_id}"))["message"].is_string()
    });
    cluster.nodes.remove(2);
    bank.assert_balances(cluster.create_client());
    cluster.assert_replicas_equal();
}

#[test]
fn test_wait_for_health_names_a_blocked_drain() {
    let sandbox = Sandbox::new();
    let addresses = [0, 1, 2, 3].map(|index| format!("127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET + index));
    let format_flags = |index: u16| format!("--join {} --zone zone-{}", addresses.join(","), index.min(2));
    let _nodes = [0, 1, 2, 3].map(|index| sandbox.spawn_node(index, &format_flags(index)));
    let url = sandbox.get_url(0);
    wait_until("init succeeds", || sandbox.run_command(&format!("init --endpoint {url}")).status.success());
    sandbox.expect_success(&format!("status --wait-healthy --wait-timeout 60 --endpoint {url}"));
    let status = sandbox.query_json(&url, "status");
    let node_id = &status["nodes"].as_array().unwrap().iter().find(|node| node["zone"] == "zone-0").unwrap()["id"];
    sandbox.query_json(&url, &format!("admin drain-node {node_id}"));
    wait_until("the wait names the drain", || {
        let output = sandbox.run_command(&format!("status --wait-healthy --wait-timeout 0 --endpoint {url}"));
        String::from_utf8_lossy(&output.stderr).contains(&format!("The drain of node {node_id} waits"))
    });
}

#[test]
fn test_bench_verifies_and_prints_json_summary() {
    let cluster = Cluster::start_default();
    let endpoints = cluster.nodes.iter().map(|node| node.api_url.as_str()).collect::<Vec<_>>().join(",");
    // The second run adds its index to the table of the first.
    for flags in ["", "--index all --index-reads consistent"] {
        let arguments = format!("bench purlane --endpoints {endpoints} --players 50 --rate 500 --duration 3 {flags}");
        let summary: Value =
            serde_json::from_str(cluster.sandbox.expect_success(&arguments).lines().last().unwrap()).unwrap();
        assert_eq!((&summary["verified"], &summary["violation_count"]), (&json!(true), &json!(0)));
        assert_eq!(summary["steps"][0]["classes"].get("index_query").is_some(), !flags.is_empty());
    }
}

#[test]
fn test_bench_consumes_stream_and_reports_lag_of_each_record() {
    let cluster = Cluster::start_default();
    let bench = format!("bench purlane --endpoints {} --players 50", cluster.nodes[0].api_url);
    cluster.sandbox.expect_success(&format!("{bench} --phases create,fill"));
    let output = cluster.sandbox.expect_success(&format!("{bench} --stream both-images --rate 500 --duration 6"));
    let summary: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    let (stream, timeline) = (&summary["stream"], summary["timeline"].as_array().unwrap());
    let write_count: u64 = timeline.iter().map(|entry| entry["item_write_count"].as_u64().unwrap()).sum();
    let record_count = stream["record_count"].as_u64().unwrap();
    // The last writes arrive after the end of the run, and a few records are of the generator's checkpoints.
    assert!((1..write_count + 100).contains(&record_count), "record_count={record_count}, write_count={write_count}");
    assert_eq!((&stream["shard_count"], &stream["lag"]["count"]), (&json!(4), &json!(record_count)));
    assert_eq!(summary["verified"], true);
}

#[test]
fn test_purlane_on_five_nodes_spreads_leaves_within_their_limits() {
    const SIZE_LIMIT_BYTES: u64 = 1 << 20;
    const WRITE_LIMIT: f64 = 100.0;
    const STEADY_SAMPLE_COUNT: usize = 10;
    let mut cluster = Cluster::start_in(Sandbox::new(), "--split-size 1MB --split-write-rate 100");
    cluster.stop_supervisor();
    cluster.start_supervisor(5);
    let endpoints = cluster.nodes.iter().map(|node| node.api_url.as_str()).collect::<Vec<_>>().join(",");
    let arguments = format!("bench purlane --endpoints {endpoints} --players 100 --write-rate 800 --duration 30");
    let is_spread = || {
        let tree = cluster.query_json(0, "tree purlane");
        let partitions = tree["partitions"].as_array().into_iter().flatten();
        let leaves: Vec<_> = partitions.filter(|partition| partition["kind"] != "forwarder").collect();
        let is_within_limits = |leaf: &&Value| {
            leaf["size_bytes"].as_u64() <= Some(SIZE_LIMIT_BYTES)
                && (leaf["write_rate"].as_f64() <= Some(WRITE_LIMIT) || leaf["item_count"] == 1)
        };
        let group_ids: BTreeSet<_> = leaves.iter().map(|leaf| leaf["group_id"].as_u64()).collect();
        let write_rate: f64 = leaves.iter().filter_map(|leaf| leaf["write_rate"].as_f64()).sum();
        group_ids.len() >= 4 && write_rate > 3.0 * WRITE_LIMIT && leaves.iter().all(is_within_limits)
    };
    let mut samples = Vec::new();
    let output = std::thread::scope(|scope| {
        let bench = scope.spawn(|| cluster.sandbox.expect_success(&arguments));
        while !bench.is_finished() {
            samples.push(is_spread());
            std::thread::sleep(Duration::from_millis(200));
        }
        bench.join().unwrap()
    });
    let summary: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert_eq!((&summary["verified"], &summary["violation_count"]), (&json!(true), &json!(0)));
    let is_steady = samples.windows(STEADY_SAMPLE_COUNT).any(|window| !window.contains(&false));
    assert!(is_steady, "the leaves were never spread and within their limits for long: samples={samples:?}");
}
