//! The switches that are off by default, each compared with the default.

use crate::bank::Bank;
use crate::client::send_get;
use crate::damage::{assert_documents, put_documents};
use crate::harness::{Cluster, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::json;

#[test]
fn test_fail_fast_conflicts_retries_where_the_default_shares_an_item() {
    for (arguments, is_fail_fast) in [("", false), ("--fail-fast-conflicts", true)] {
        let cluster = Cluster::start_in(Sandbox::new(), arguments);
        let mut bank = Bank::start_load(|| cluster.create_client());
        let metric_name =
            if is_fail_fast { "coppice_transaction_retries_total" } else { "coppice_shared_writes_total" };
        wait_until("transactions have met on an item", || cluster.sum_metric(metric_name) > 0.0);
        bank.assert_balances(cluster.create_client());
        assert_eq!(cluster.sum_metric("coppice_shared_writes_total") == 0.0, is_fail_fast);
    }
}

/// Returns a cluster that lost power, and of which two nodes have started again.
fn reboot_two_nodes() -> (Cluster, Bank) {
    let mut cluster = Cluster::start_in(Sandbox::new(), "");
    let mut bank = Bank::start_load(|| cluster.create_client());
    bank.stop_load();
    (0..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    cluster.sandbox.remove_restart_markers();
    for index in 0..2 {
        cluster.spawn_node(index);
        wait_until("the node listens", || send_get(&cluster.nodes[index].api_url, "/health").is_some());
    }
    (cluster, bank)
}

#[test]
fn test_rebooted_nodes_wait_for_a_lost_peer_until_it_is_removed() {
    let (cluster, mut bank) = reboot_two_nodes();
    wait_until("the wait is reported", || cluster.fetch_metric(0, "coppice_unavailable_groups") > 0.0);
    assert_eq!(send_get(&cluster.nodes[0].api_url, "/health").unwrap().0, 503);
    let status = cluster.query_json(0, "status");
    let lost_node_id = &status["nodes"].as_array().unwrap().iter().find(|node| node["up"] == false).unwrap()["id"];
    assert_eq!(status["groups"][0]["waiting_for"], json!([lost_node_id]));
    let text = cluster.sandbox.expect_success(&format!("status --endpoint {}", cluster.nodes[0].api_url));
    assert!(text.contains("remove-node") && !text.contains("salvage"), "{text}");
    assert!(cluster.query_json(0, &format!("admin remove-node {lost_node_id}"))["message"].is_string());
    bank.assert_balances(cluster.create_client());
}

#[test]
fn test_no_switch_makes_a_node_trust_a_disk_that_could_be_old() {
    let output = Sandbox::new().run_command("node --rejoin-timeout 1 --help");
    assert!(String::from_utf8_lossy(&output.stderr).contains("unexpected argument '--rejoin-timeout'"), "{output:?}");
}

#[test]
fn test_direct_io_serves_checkpointed_items_after_a_restart() {
    let mut cluster = Cluster::start_in(Sandbox::new(), "--direct-io");
    // The shard's thread reads these itself, and leaves the large documents to other threads.
    let build_key = |id: usize| json!({"id": {"N": id.to_string()}});
    let mut client = cluster.create_client();
    client.create_table("small");
    for id in 0..50 {
        client.call_operation("PutItem", &json!({"TableName": "small", "Item": build_key(id)})).unwrap();
    }
    put_documents(cluster.create_client());
    wait_until("each node has a checkpoint", || {
        (0..3).all(|index| cluster.fetch_metric(index, "coppice_checkpoints_total") > 0.0)
    });
    (0..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    (0..3).for_each(|index| cluster.spawn_node(index));
    cluster.wait_until_healthy();
    let mut client = cluster.create_client();
    for id in 0..50 {
        let response = client.call_operation("GetItem", &json!({"TableName": "small", "Key": build_key(id)})).unwrap();
        assert_eq!(response["Item"], build_key(id));
    }
    assert!(cluster.sum_metric("coppice_store_prefetches_total") > 0.0);
    assert_documents(client);
}
