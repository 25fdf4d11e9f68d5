//! A second node of three reboots while the first is down, or both are lost permanently.

use crate::bank::Bank;
use crate::client::{build_table_definition, send_get};
use crate::harness::{Cluster, PEER_PORT_OFFSET, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::ops::Range;
use std::{fs, time::UNIX_EPOCH};

fn fetch_node_id(cluster: &Cluster, index: usize) -> u64 {
    let mut node_id = None;
    wait_until("the node answers", || {
        let health = send_get(&cluster.nodes[index].api_url, "/health");
        node_id = health.and_then(|(_, body)| serde_json::from_str::<Value>(&body).ok()?["node_id"].as_u64());
        node_id.is_some()
    });
    node_id.unwrap()
}

#[test]
fn test_clean_reboot_and_trusted_disk_serve_while_a_peer_is_down() {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    cluster.stop_node(2, Signal::KILL);
    bank.wait_for_progress();
    bank.stop_load();
    cluster.sandbox.remove_restart_markers();
    cluster.stop_node(1, Signal::TERM);
    cluster.spawn_node(1);
    bank.assert_balances(cluster.create_client());

    cluster.stop_node(0, Signal::KILL);
    cluster.spawn_node(0);
    let command = format!("admin trust-disk {}", fetch_node_id(&cluster, 0));
    wait_until("the disk is trusted", || {
        cluster.query_json(1, &command)["message"].as_str().is_some_and(|message| !message.contains("WARNING"))
            && cluster.query_json(1, "status")["unavailable_group_count"] == 0
    });
    bank.assert_balances(cluster.create_client());
    cluster.spawn_node(2);
    cluster.assert_replicas_equal();
}

fn put_items(cluster: &Cluster, ids: Range<u32>) {
    let mut client = cluster.create_client();
    for id in ids {
        let request = json!({"TableName": "items", "Item": {"id": {"N": id.to_string()}}});
        client.call_operation("PutItem", &request).unwrap();
    }
}

fn scan_ids(cluster: &Cluster, table_name: &str) -> BTreeSet<u32> {
    let page = cluster.create_client().call_operation("Scan", &json!({"TableName": table_name})).unwrap();
    page["Items"].as_array().unwrap().iter().map(|item| item["id"]["N"].as_str().unwrap().parse().unwrap()).collect()
}

fn wait_until_archived(cluster: &Cluster, index: usize) {
    let unix_seconds = UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    wait_until("the writes are archived", || {
        cluster.query_json(index, "backup status")["latest_restorable_time"].as_u64() >= Some(unix_seconds)
    });
}

#[test]
fn test_lost_groups_are_recovered_from_a_lagging_node_and_the_backup_follows() {
    let mut cluster = Cluster::start_default();
    let endpoint = format!("--endpoint {}", cluster.nodes[0].api_url);
    let archive_url = format!("file://{}", cluster.sandbox.get_path("archive").display());
    let mut definition = build_table_definition("items");
    let key_schema = definition["KeySchema"].clone();
    definition["GlobalSecondaryIndexes"] =
        json!([{"IndexName": "ids", "KeySchema": key_schema, "Projection": {"ProjectionType": "ALL"}}]);
    cluster.create_client().call_operation("CreateTable", &definition).unwrap();
    let first_arn = cluster.create_client().enable_stream("items");
    cluster.sandbox.expect_success(&format!("backup start --destination {archive_url} {endpoint}"));
    put_items(&cluster, 0..10);
    wait_until_archived(&cluster, 0);
    cluster.assert_replicas_equal();
    let lost_node_ids = [1, 2].map(|index| fetch_node_id(&cluster, index));

    cluster.stop_node(0, Signal::KILL);
    put_items(&cluster, 10..20);
    wait_until_archived(&cluster, 1);
    for index in [1, 2] {
        cluster.stop_node(index, Signal::KILL);
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
    }
    cluster.spawn_node(0);
    for node_id in lost_node_ids {
        let command = format!("admin remove-node {node_id}");
        wait_until("the node is removed", || cluster.query_json(0, &command)["message"].is_string());
    }
    cluster.sandbox.expect_failure(&format!("admin recover-group {endpoint}"), "nothing has changed");
    let command = format!("admin recover-group --accept-data-loss {endpoint}");
    cluster.sandbox.expect_failure(&command, "add --remaining-nodes");
    let peer_port = cluster.sandbox.first_port + PEER_PORT_OFFSET;
    let report = cluster.sandbox.expect_success(&format!("{command} --remaining-nodes 127.0.0.1:{peer_port}"));
    assert!(report.contains("table items, from 0.000000 to 1.000000") && report.contains("controller"), "{report}");
    assert!(report.contains("The indexes of table items are being rebuilt"), "{report}");
    assert!(report.contains("Table items has a new stream"), "{report}");
    assert_eq!(scan_ids(&cluster, "items"), (0..10).collect());

    (1..3).for_each(|index| cluster.spawn_node(index));
    let mut client = cluster.create_client();
    let second_arn = client.wait_for_stream("items");
    put_items(&cluster, 20..30);
    cluster.assert_replicas_equal();
    let check_index = format!("admin check-index items ids {endpoint}");
    wait_until("the index is equal to its table", || cluster.sandbox.run_command(&check_index).status.success());
    wait_until_archived(&cluster, 0);
    cluster.sandbox.expect_success(&format!(
        "restore --allow-unordered --source {archive_url} --table-suffix _restored {endpoint}"
    ));
    assert_eq!(scan_ids(&cluster, "items_restored"), (0..10).chain(20..30).collect());
    client.assert_no_stream("items_restored");
    client.call_operation("DeleteTable", &json!({"TableName": "items"})).unwrap();
    assert_eq!([first_arn, second_arn].map(|arn| client.read_stream_ids(&arn)), [0..10, 20..30].map(Vec::from_iter));
}
