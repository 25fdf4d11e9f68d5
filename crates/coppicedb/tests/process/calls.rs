//! Calls and their tries, as they arrive over HTTP.

use crate::client::{Client, build_table_definition};
use crate::harness::Cluster;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{thread, time::Duration};

const CALL_ID: u128 = 7;

/// Sends a call with `CALL_ID` until a first try succeeds. A retry could be mistaken for one of the previous call.
fn send_call_with_reused_id(client: &Client, operation: &str, body: &Value) {
    crate::harness::wait_until("a first try is acknowledged", || {
        client.send_try(operation, body, CALL_ID, 1).is_some_and(|(status, _)| status == 200)
    });
}

#[test]
fn test_calls_with_one_invocation_id_all_apply() {
    let cluster = Cluster::start_default();
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    client.create_table("items");
    let key = json!({"TableName": "items", "Key": {"id": {"N": "1"}}});
    let mut increment = key.clone();
    increment["UpdateExpression"] = json!("ADD n :one");
    increment["ExpressionAttributeValues"] = json!({":one": {"N": "1"}});
    let calls = [
        ("TransactWriteItems", json!({"TransactItems": [{"Update": increment}]})),
        ("BatchWriteItem", json!({"RequestItems": {"items": [{"PutRequest": {"Item": key["Key"]}}]}})),
        ("UpdateItem", increment),
    ];
    let mut deletion = key;
    deletion["ReturnValues"] = json!("ALL_OLD");
    for (operation, body) in calls.iter().chain(&calls) {
        send_call_with_reused_id(&client, operation, body);
        assert_ne!(client.call_operation("DeleteItem", &deletion), Ok(json!({})), "operation={operation} was lost");
    }
    for (operation, body) in &calls {
        client.send_tries(operation, body, CALL_ID, 2).unwrap();
        assert_eq!(client.call_operation("DeleteItem", &deletion), Ok(json!({})), "operation={operation} ran again");
    }
}

#[test]
fn test_table_operations_keep_their_deadline_and_never_deny_an_earlier_try() {
    let mut cluster = Cluster::start_default();
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    let definition = build_table_definition("items");
    let table = json!({"TableName": "items"});
    client.send_tries("CreateTable", &definition, CALL_ID, 1).unwrap();

    cluster.signal_node(0, Signal::STOP);
    // The signal is delivered asynchronously.
    thread::sleep(Duration::from_secs(1));
    let (_, response) = thread::scope(|scope| {
        let deletion = scope.spawn(|| client.send_try("DeleteTable", &table, CALL_ID, 1).unwrap());
        thread::sleep(2 * coppicedb_node::REQUEST_TIMEOUT);
        cluster.signal_node(0, Signal::CONT);
        deletion.join().unwrap()
    });
    assert!(response["__type"].to_string().contains("ThrottlingException"), "response={response}");
    assert_eq!(client.call_operation("DescribeTable", &table).unwrap()["Table"]["TableStatus"], "ACTIVE");

    (1..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    let (status, response) = client.send_try("CreateTable", &definition, CALL_ID, 1_000).unwrap();
    assert_eq!(status, 500, "response={response}");
}
