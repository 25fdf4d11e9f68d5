//! Calls and their tries, as they arrive over HTTP.

use crate::client::{Client, build_table_definition};
use crate::harness::{Cluster, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{thread, time::Duration};

const CALL_ID: u128 = 7;

#[test]
fn test_resent_request_never_applies_twice_for_boto3() {
    assert_resent_requests_apply_once("Boto3/1.45.13", 200);
}

#[test]
fn test_resent_request_never_applies_twice_for_the_cpp_sdk() {
    assert_resent_requests_apply_once("aws-sdk-cpp/1.11.500", 500);
}

#[test]
fn test_resent_request_never_applies_twice_for_an_unknown_client() {
    assert_resent_requests_apply_once("other", 500);
}

fn assert_resent_requests_apply_once(user_agent: &'static str, expected_status: u16) {
    let cluster = Cluster::start_default();
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    client.create_table("items");
    let key = json!({"TableName": "items", "Key": {"id": {"N": "1"}}});
    let mut increment = key.clone();
    increment["UpdateExpression"] = json!("ADD n :one");
    increment["ExpressionAttributeValues"] = json!({":one": {"N": "1"}});
    let transaction = json!({"TransactItems": [{"Update": increment}]});
    increment["ReturnValues"] = json!("ALL_NEW");
    let calls = [
        ("TransactWriteItems", transaction),
        ("BatchWriteItem", json!({"RequestItems": {"items": [{"PutRequest": {"Item": key["Key"]}}]}})),
        ("UpdateItem", increment),
    ];
    let mut deletion = key;
    deletion["ReturnValues"] = json!("ALL_OLD");
    client.user_agent = user_agent;
    for (has_retry, (operation, body)) in
        [false, true].into_iter().flat_map(|flag| calls.iter().map(move |call| (flag, call)))
    {
        let context = format!("user_agent={user_agent}, operation={operation}, has_retry={has_retry}");
        let call_id = fastrand::u128(..);
        let result = client.send_tries(operation, body, call_id, 1).unwrap();
        assert_ne!(client.call_operation("DeleteItem", &deletion), Ok(json!({})), "{context} was lost");
        if has_retry {
            let retry_number = client.retried_errors.len() as u32 + 2;
            assert_eq!(client.send_tries(operation, body, call_id, retry_number).as_ref(), Ok(&result), "{context}");
            assert_eq!(client.call_operation("DeleteItem", &deletion), Ok(json!({})), "the retry of {context} applied");
        }
        // Copies of every try that was sent above, and then a higher number.
        for try_number in 1..=client.retried_errors.len() as u32 + 3 {
            let (status, response) = client.send_try(operation, body, call_id, try_number).unwrap();
            assert_eq!(status, expected_status, "{context}, try_number={try_number}, response={response}");
            assert!(status != 200 || response == result, "{context}, response={response}");
        }
        assert_eq!(client.call_operation("DeleteItem", &deletion), Ok(json!({})), "{context} ran again");
    }
}

/// Returns requests that put `item` into each of `tables`.
fn build_puts(tables: &[&str], item: &Value) -> Vec<(&'static str, Value)> {
    let puts: Vec<_> = tables.iter().map(|table| json!({"TableName": table, "Item": item})).collect();
    let batch: serde_json::Map<_, _> =
        tables.iter().map(|&table| (table.into(), json!([{"PutRequest": {"Item": item}}]))).collect();
    let actions: Vec<_> = puts.iter().map(|put| json!({"Put": put})).collect();
    vec![
        ("PutItem", puts[0].clone()),
        ("BatchWriteItem", json!({"RequestItems": batch})),
        ("TransactWriteItems", json!({"TransactItems": actions})),
    ]
}

#[test]
fn test_table_error_is_reported_only_if_no_try_applies() {
    let cluster = Cluster::start_default();
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    ["deleted", "kept", "other"].into_iter().for_each(|name| client.create_table(name));
    let item = json!({"id": {"N": "1"}});
    let requests = [build_puts(&["deleted"], &item), build_puts(&["deleted", "kept"], &item)];
    for (call_id, requests) in (0..).zip(&requests) {
        requests.iter().for_each(|(operation, body)| drop(client.send_tries(operation, body, call_id, 1).unwrap()));
    }
    client.call_operation("DeleteTable", &json!({"TableName": "deleted"})).unwrap();

    // Each first attempt of this SDK is a possible retry. Only a slow machine can give it 500 in place of `expected`.
    client.user_agent = "aws-sdk-ruby3";
    let expect_error = |requests: &[(&str, Value)], expected: &str| {
        for (operation, body) in requests {
            wait_until(&format!("operation={operation} gets {expected}"), || {
                client.send_try(operation, body, fastrand::u128(..), 1).unwrap().1.to_string().contains(expected)
            });
        }
    };
    expect_error(&requests[0], "ResourceNotFoundException");
    expect_error(&build_puts(&["absent", "kept"], &item), "ResourceNotFoundException");
    let invalid_requests = build_puts(&["kept", "other"], &json!({"id": {"S": "1"}}));
    expect_error(&invalid_requests[..2], "ValidationException");
    expect_error(&invalid_requests[2..], "TransactionCanceledException");
    for (call_id, requests) in (0..).zip(&requests) {
        for (operation, body) in requests {
            assert_eq!(client.send_try(operation, body, call_id, 1).unwrap().0, 500, "operation={operation}, {body}");
        }
    }
}

#[test]
fn test_delayed_try_does_not_apply_after_its_retry_reported_a_missing_table() {
    let cluster = Cluster::start_default();
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    for (index, table) in ["first", "second", "third"].into_iter().enumerate() {
        let (operation, body) = &build_puts(&[table], &json!({"id": {"N": "1"}}))[index];
        let (retry_status, _) = client.send_try(operation, body, CALL_ID, 2).unwrap();
        client.create_table(table);
        client.send_try(operation, body, CALL_ID, 1).unwrap();
        let page = client.call_operation("Scan", &json!({"TableName": table})).unwrap();
        assert!(retry_status == 500 || page["Count"] == 0, "operation={operation}, retry_status={retry_status}");
    }
}

#[test]
fn test_copy_of_a_canceled_transaction_never_applies() {
    let cluster = Cluster::start_default();
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    client.create_table("items");
    client.user_agent = "aws-sdk-cpp/1.11.500";
    let key = json!({"TableName": "items", "Key": {"id": {"N": "1"}}});
    let mut deletion = key.clone();
    deletion["ConditionExpression"] = json!("attribute_exists(id)");
    let body = json!({"TransactItems": [{"Delete": deletion}], "ClientRequestToken": "token"});
    wait_until("the cancellation", || client.send_try("TransactWriteItems", &body, CALL_ID, 1).unwrap().0 == 400);
    client.call_operation("PutItem", &json!({"TableName": "items", "Item": key["Key"]})).unwrap();
    client.send_try("TransactWriteItems", &body, CALL_ID, 1).unwrap();
    assert_eq!(client.call_operation("GetItem", &key), Ok(json!({"Item": key["Key"]})));
}

#[test]
fn test_retry_is_not_refused_for_the_keys_of_a_table_that_can_be_replaced() {
    let cluster = Cluster::start_default();
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    client.create_table("items");
    let (operation, invalid_put) = &build_puts(&["items"], &json!({"id": {"S": "1"}}))[0];
    assert_eq!(client.send_try(operation, invalid_put, CALL_ID, 2).unwrap().0, 500);

    let (operation, without_token) = build_puts(&["items"], &json!({"id": {"N": "1"}, "other": {"N": "2"}})).remove(2);
    let mut with_token = without_token.clone();
    with_token["ClientRequestToken"] = json!("token");
    let bodies = [without_token, with_token];
    bodies.iter().for_each(|body| drop(client.send_tries(operation, body, CALL_ID, 1).unwrap()));
    client.call_operation("DeleteTable", &json!({"TableName": "items"})).unwrap();
    let mut definition = build_table_definition("items");
    definition["KeySchema"][0]["AttributeName"] = json!("other");
    definition["AttributeDefinitions"][0]["AttributeName"] = json!("other");
    wait_until("the name is free", || client.call_operation("CreateTable", &definition).is_ok());
    for body in &bodies {
        let (status, response) = client.send_try(operation, body, CALL_ID, 1_000).unwrap();
        assert_eq!(status, 500, "body={body}, response={response}");
    }
}

/// Without an attempt number, the retry cannot be told from a first attempt, which must learn of a missing table. Nor can
/// a proxy's copy.
#[test]
fn test_delayed_unnumbered_try_does_not_apply_to_a_table_that_was_created_after_its_retry() {
    let cluster = Cluster::start_default();
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    client.create_table("kept");
    for (table, user_agent) in [("unnumbered", "aws-sdk-ruby3"), ("copied", "Boto3/1.45.13")] {
        client.user_agent = user_agent;
        let item = json!({"id": {"N": "1"}});
        let requests = [build_puts(&[table], &item), build_puts(&[table, "kept"], &item)].concat();
        for (operation, body) in &requests {
            wait_until("the table is reported missing", || {
                client.send_try(operation, body, CALL_ID, 1).unwrap().0 == 400
            });
        }
        client.create_table(table);
        requests.iter().for_each(|(operation, body)| drop(client.send_try(operation, body, CALL_ID, 1)));
        for name in [table, "kept"] {
            let page = client.call_operation("Scan", &json!({"TableName": name})).unwrap();
            assert_eq!(page["Count"], 0, "table={name}: a try applied after its call was refused");
        }
        client.call_operation("PutItem", &requests[0].1).unwrap();
    }
}

#[test]
fn test_copy_of_a_first_try_is_not_refused_after_its_table_was_deleted() {
    let cluster = Cluster::start_default();
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    client.user_agent = "Boto3/1.45.13";
    client.create_table("items");
    let requests = build_puts(&["items"], &json!({"id": {"N": "1"}}));
    requests.iter().for_each(|(operation, body)| drop(client.send_tries(operation, body, CALL_ID, 1).unwrap()));
    let table = json!({"TableName": "items"});
    client.call_operation("DeleteTable", &table).unwrap();
    wait_until("the table is gone", || client.call_operation("DescribeTable", &table).is_err());
    for (operation, body) in &requests {
        let (status, response) = client.send_try(operation, body, CALL_ID, 1).unwrap();
        assert_eq!(status, 500, "operation={operation}, response={response}");
        assert_eq!(client.send_try(operation, body, CALL_ID + 1, 1).unwrap().0, 400, "operation={operation}");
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
