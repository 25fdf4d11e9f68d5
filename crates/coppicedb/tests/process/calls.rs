//! Calls and their tries, as they arrive over HTTP.

use crate::client::{Client, build_table_definition};
use crate::harness::Cluster;
use rustix::process::Signal;
use serde_json::json;
use std::{thread, time::Duration};

const CALL_ID: u128 = 7;

#[test]
fn test_resent_request_never_applies_twice() {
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
    for (user_agent, expected_status) in [("Boto3/1.45.13", 200), ("aws-sdk-cpp/1.11.500", 500), ("other", 500)] {
        client.user_agent = user_agent;
        for (operation, body) in &calls {
            let context = format!("user_agent={user_agent}, operation={operation}");
            let call_id = fastrand::u128(..);
            client.send_tries(operation, body, call_id, 1).unwrap();
            assert_ne!(client.call_operation("DeleteItem", &deletion), Ok(json!({})), "{context} was lost");
            // Copies of every try that the call above sent, and then a higher number.
            for try_number in 1..=client.retried_errors.len() as u32 + 2 {
                let (status, response) = client.send_try(operation, body, call_id, try_number).unwrap();
                assert_eq!(status, expected_status, "{context}, try_number={try_number}, response={response}");
            }
            assert_eq!(client.call_operation("DeleteItem", &deletion), Ok(json!({})), "{context} ran again");
        }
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
