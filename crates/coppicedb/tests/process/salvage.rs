//! What an operator can do after two of three nodes are lost.

use crate::bank::{Bank, TABLE_NAME};
use crate::client::Client;
use crate::harness::{Cluster, wait_until};
use rustix::process::Signal;
use serde_json::json;

/// Returns a cluster whose nodes 1 and 2 were killed after a load, and then declared lost.
fn remove_two_nodes() -> (Cluster, Bank) {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    wait_until("a leaf has migrated", || cluster.sum_metric("coppice_migrations_total") >= 1.0);
    bank.stop_load();
    let specification = json!({"Enabled": true, "AttributeName": "expires"});
    let input = json!({"TableName": TABLE_NAME, "TimeToLiveSpecification": specification});
    cluster.create_client().call_operation("UpdateTimeToLive", &input).unwrap();
    wait_until("every transaction is applied", || {
        crate::client::send_post(&cluster.nodes[0].api_url, "/admin/activity", &json!({})).unwrap()["intent_count"] == 0
    });
    cluster.assert_replicas_equal();

    (1..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    let status = cluster.query_json(0, "status");
    let lost_nodes = status["nodes"].as_array().unwrap().iter().filter(|node| node["up"] == false);
    let remove_node = |node: &serde_json::Value| cluster.query_json(0, &format!("admin remove-node {}", node["id"]));
    let messages: Vec<_> = lost_nodes.map(|node| remove_node(node)["message"].to_string()).collect();
    assert_eq!(messages.iter().map(|text| text.contains("coppice salvage")).collect::<Vec<_>>(), [false, true]);
    (cluster, bank)
}

#[test]
fn test_last_replicas_serve_nothing_and_are_salvaged_into_a_new_cluster() {
    let (mut cluster, mut bank) = remove_two_nodes();
    let client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    assert_eq!(client.send_try("Scan", &json!({"TableName": TABLE_NAME}), 1, 1).unwrap().0, 400);

    let new_cluster = Cluster::start_default();
    let command = format!("salvage --data-dir node-0 --endpoint {}", new_cluster.nodes[0].api_url);
    cluster.sandbox.expect_failure(&command, "another process is using it");
    cluster.stop_node(0, Signal::KILL);
    cluster.sandbox.expect_failure(&format!("{command} --data-dir absent"), "not the --data-dir of a node");
    assert!(cluster.sandbox.expect_success(&command).contains("Copied accounts: 64 items\n"));
    bank.assert_balances(new_cluster.create_client());
    let response = new_cluster.create_client().call_operation("DescribeTimeToLive", &json!({"TableName": TABLE_NAME}));
    assert_eq!(response.unwrap()["TimeToLiveDescription"]["AttributeName"], "expires");
    cluster.sandbox.expect_failure(&command, "a cluster without it");
}

#[test]
fn test_removed_node_that_returns_with_its_data_restores_the_quorum() {
    let (mut cluster, mut bank) = remove_two_nodes();
    cluster.spawn_node(1);
    bank.assert_balances(Client::new(vec![cluster.nodes[0].api_url.clone()]));
}
