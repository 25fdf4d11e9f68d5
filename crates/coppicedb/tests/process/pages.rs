//! An outage does not shorten the page of a small Query.

use crate::client::Client;
use crate::harness::{Cluster, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{collections::BTreeSet, thread, time::Duration};

const ITEM_COUNT: usize = 200;
const READER_COUNT: usize = 16;

/// Writes the items of one hash key, and spreads its leaves over three groups.
fn create_spread_items(cluster: &Cluster) {
    let mut client = cluster.create_client();
    let definition = json!({
        "TableName": "items",
        "BillingMode": "PAY_PER_REQUEST",
        "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}, {"AttributeName": "slot", "KeyType": "RANGE"}],
        "AttributeDefinitions":
            [{"AttributeName": "id", "AttributeType": "S"}, {"AttributeName": "slot", "AttributeType": "N"}],
    });
    client.call_operation("CreateTable", &definition).unwrap();
    for slot in 0..ITEM_COUNT {
        let item = json!({"id": {"S": "guild"}, "slot": {"N": slot.to_string()}, "text": {"S": "x".repeat(200)}});
        client.call_operation("PutItem", &json!({"TableName": "items", "Item": item})).unwrap();
    }
    wait_until("the items are in three groups", || {
        let tree = cluster.query_json(0, "tree items");
        let rows = tree["partitions"].as_array().into_iter().flatten();
        let leaves: Vec<_> = rows.filter(|row| row["hash_key"] == "guild" && row["kind"] != "forwarder").collect();
        let mut group_ids = BTreeSet::new();
        let colocated_leaves: Vec<_> =
            leaves.iter().filter(|leaf| !group_ids.insert(leaf["group_id"].as_u64())).collect();
        if let Some(leaf) = colocated_leaves.last().filter(|_| group_ids.len() < 3) {
            cluster.query_json(0, &format!("admin migrate items {}", leaf["id"]));
        }
        group_ids.len() >= 3
    });
}

/// Returns whether the Query has returned all items. Otherwise it must have failed with a retryable error.
fn query_items(client: &Client) -> bool {
    let values: Value = json!({":id": {"S": "guild"}});
    let query =
        json!({"TableName": "items", "KeyConditionExpression": "id = :id", "ExpressionAttributeValues": values});
    let (status, response) = client.send_try("Query", &query, fastrand::u128(..), 1).unwrap();
    if status == 200 {
        assert_eq!((&response["Count"], response.get("LastEvaluatedKey")), (&json!(ITEM_COUNT), None));
    } else {
        assert!(response["__type"].as_str().unwrap().ends_with("ThrottlingException"), "response={response}");
    }
    status == 200
}

#[test]
fn test_query_returns_all_items_or_a_retryable_error_while_a_quorum_is_paused() {
    let cluster = Cluster::start_in(Sandbox::new(), "--split-size 16KB");
    create_spread_items(&cluster);
    let success_count = AtomicUsize::new(0);
    let wait_for_successes = || {
        let expected_count = success_count.load(Ordering::Relaxed) + 20 * READER_COUNT;
        wait_until("queries succeed", || success_count.load(Ordering::Relaxed) >= expected_count);
    };
    thread::scope(|scope| {
        let faults = scope.spawn(|| {
            // The first pause ends before the deadline of the running queries, and the second after it.
            for pause_ms in [3_500, 6_000] {
                wait_for_successes();
                (1..3).for_each(|index| cluster.signal_node(index, Signal::STOP));
                thread::sleep(Duration::from_millis(pause_ms));
                (1..3).for_each(|index| cluster.signal_node(index, Signal::CONT));
            }
        });
        thread::scope(|scope| {
            for _ in 0..READER_COUNT {
                scope.spawn(|| {
                    let client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
                    while !faults.is_finished() {
                        success_count.fetch_add(query_items(&client).into(), Ordering::Relaxed);
                    }
                });
            }
        });
    });
}
