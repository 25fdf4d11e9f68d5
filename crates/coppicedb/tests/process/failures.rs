//! Crashes, restarts and lost disks under load.

use crate::bank::Bank;
use crate::client::{Client, send_get};
use crate::harness::{Cluster, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{fs, process::Command, thread, time::Duration};

/// Returns the index of the node that leads the most leaves.
fn find_busiest_leader(cluster: &Cluster) -> usize {
    let status = cluster.query_json(0, "status");
    let leader = status["nodes"].as_array().unwrap().iter().max_by_key(|node| node["leaf_count"].as_u64()).unwrap();
    cluster.nodes.iter().position(|node| leader["api_url"] == node.api_url).unwrap()
}

fn fetch_node_id(cluster: &Cluster, index: usize) -> Value {
    let (_, health) = send_get(&cluster.nodes[index].api_url, "/health").unwrap();
    serde_json::from_str::<Value>(&health).unwrap()["node_id"].take()
}

#[test]
fn test_leader_killed_under_load() {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    for _ in 0..3 {
        let leader_index = find_busiest_leader(&cluster);
        cluster.stop_node(leader_index, Signal::KILL);
        bank.wait_for_progress();
        cluster.restart_node(leader_index);
        cluster.wait_until_healthy();
    }
    bank.assert_balances(cluster.create_client());
    cluster.assert_replicas_equal();
}

#[test]
fn test_whole_cluster_killed_and_reopened_with_more_nodes() {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    (0..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    assert!(cluster.stop_supervisor().unwrap().success());
    cluster.start_supervisor(3);
    bank.wait_for_progress();

    assert!(cluster.stop_supervisor().unwrap().success());
    cluster.start_supervisor(4);
    bank.wait_for_progress();
    bank.assert_balances(Client::new(vec![cluster.nodes[3].api_url.clone()]));
    cluster.assert_replicas_equal();
}

#[test]
fn test_coordinator_killed_between_prepare_and_commit() {
    let mut cluster = Cluster::start_default();
    // Every transaction has node 0 as its coordinator, and no client retries through another node.
    let mut bank = Bank::start_load(|| Client::new(vec![cluster.nodes[0].api_url.clone()]));
    wait_until("a kill leaves intents that the other nodes resolve", || {
        let count_recoveries = |cluster: &Cluster| -> f64 {
            (1..3).map(|index| cluster.fetch_metric(index, "coppice_transaction_recoveries_total")).sum()
        };
        let previous_count = count_recoveries(&cluster);
        cluster.stop_node(0, Signal::KILL);
        // A scan waits for every intent, so it ends only if the survivors resolve them all.
        let request = json!({"TableName": crate::bank::TABLE_NAME});
        cluster.create_client().call_operation("Scan", &request).unwrap();
        let has_recovered = count_recoveries(&cluster) > previous_count;
        cluster.restart_node(0);
        bank.wait_for_progress();
        cluster.wait_until_healthy();
        has_recovered
    });
    bank.assert_balances(cluster.create_client());
    cluster.assert_replicas_equal();
}

#[test]
fn test_wiped_node_is_rebuilt_as_new_node() {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    let previous_id = fetch_node_id(&cluster, 0);
    cluster.stop_node(0, Signal::KILL);
    fs::remove_dir_all(&cluster.nodes[0].data_dir).unwrap();
    cluster.restart_node(0);
    assert_ne!(fetch_node_id(&cluster, 0), previous_id);
    cluster.assert_replicas_equal();

    // Without node 1, every quorum includes the rebuilt node.
    cluster.stop_node(1, Signal::KILL);
    bank.wait_for_progress();
    bank.assert_balances(cluster.create_client());
}

#[test]
fn test_damaged_directory_is_quarantined_and_rebuilt() {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    cluster.stop_node(2, Signal::KILL);
    let data_directory = cluster.nodes[2].data_dir.clone();
    fs::remove_dir_all(data_directory.join("store")).unwrap();
    fs::remove_file(data_directory.join("log/checkpoint")).unwrap();
    cluster.restart_node(2);
    let mut names = fs::read_dir(data_directory).unwrap().map(|entry| entry.unwrap().file_name());
    assert!(names.any(|name| name.to_string_lossy().starts_with("damaged-")));
    bank.assert_balances(cluster.create_client());
    cluster.assert_replicas_equal();
}

#[test]
fn test_rolling_restart_causes_no_client_error() {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    for index in 0..3 {
        cluster.stop_node(index, Signal::TERM);
        bank.wait_for_progress();
        cluster.restart_node(index);
        cluster.wait_until_healthy();
    }
    assert_eq!(bank.stop_load(), Vec::<Value>::new());
    bank.assert_balances(cluster.create_client());
}

#[test]
fn test_write_that_waited_through_a_pause_is_not_applied() {
    let cluster = Cluster::start_default();
    let create_gateway_client = || Client::new(vec![cluster.nodes[0].api_url.clone()]);
    // The first client has a connection from before the pause. The second one's waits in the listen backlog.
    let mut clients = [create_gateway_client(), create_gateway_client()];
    clients[0].create_table("items");
    let create_put = |id: usize| json!({"TableName": "items", "Item": {"id": {"N": id.to_string()}}});
    clients[0].call_operation("PutItem", &create_put(2)).unwrap();

    cluster.signal_node(0, Signal::STOP);
    // The signal is delivered asynchronously.
    thread::sleep(Duration::from_secs(1));
    thread::scope(|scope| {
        for (id, client) in clients.iter().enumerate() {
            scope.spawn(move || {
                let (_, response) = client.send_try("PutItem", &create_put(id), id as u128, 1).unwrap();
                assert!(response["__type"].to_string().contains("ThrottlingException"), "id={id}: {response}");
            });
        }
        thread::sleep(2 * coppicedb_node::REQUEST_TIMEOUT);
        cluster.signal_node(0, Signal::CONT);
    });
    let page = create_gateway_client().call_operation("Scan", &json!({"TableName": "items"})).unwrap();
    assert_eq!(page["Items"], json!([create_put(2)["Item"]]));
}

#[test]
fn test_lost_quorum_is_reported_in_status_log_and_metrics() {
    let mut cluster = Cluster::start_default();
    (1..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    wait_until("a group counts as unavailable", || cluster.fetch_metric(0, "coppice_unavailable_groups") > 0.0);
    let status = cluster.sandbox.expect_success(&format!("status --endpoint {}", cluster.nodes[0].api_url));
    assert!(status.contains("UNAVAILABLE") && status.contains("WARNING: requests fail"), "{status}");
    let log = fs::read_to_string(cluster.sandbox.get_path("node-0.log")).unwrap();
    assert!(log.contains("WARN a group is unavailable"), "{log}");

    cluster.restart_node(1);
    wait_until("every group is available", || cluster.fetch_metric(0, "coppice_unavailable_groups") == 0.0);
}

#[test]
fn test_stop_signal_during_the_start_exits_with_success() {
    let sandbox = Sandbox::new();
    let key_path = sandbox.get_path("cluster.key");
    assert!(Command::new("mkfifo").arg("--mode=600").arg(&key_path).status().unwrap().success());
    for signal in [Signal::TERM, Signal::INT] {
        let mut node = sandbox.spawn_node(0, "--cluster-key-file cluster.key");
        // This returns once the node has opened the FIFO, whose read then blocks its start.
        let _writer = fs::File::options().write(true).open(&key_path).unwrap();
        assert_eq!(node.signal_and_wait(signal).code(), Some(0), "signal={signal:?}");
    }
}
