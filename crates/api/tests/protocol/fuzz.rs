//! Seeded fuzzing of the request decoder: no input panics, and every response is well-formed and not a server error.

use crate::client::{Fixture, TABLE, build_key, build_table_definition, encode_request, merge_objects, run_test};
use fastrand::Rng;
use serde_json::{Value, json};
use std::collections::BTreeSet;

const SEED_COUNT: u64 = 200;
const REQUESTS_PER_SEED: usize = 100;

fn build_corpus() -> Vec<(&'static str, Value)> {
    let key = build_key("a", 1);
    let item =
        merge_objects(key.clone(), json!({ "m": { "M": { "l": { "L": [{ "NS": ["1", "2"] }, { "B": "AQ==" }] } } } }));
    let values = json!({ ":a": { "S": "a" }, ":n": { "N": "1.5e3" } });
    let put = json!({ "TableName": TABLE, "Item": item, "ConditionExpression": "NOT attribute_exists(m.l[1])" });
    let update = json!({ "TableName": TABLE, "Key": build_key("b", 2), "UpdateExpression": "SET #s = :a ADD n :n",
                         "ExpressionAttributeNames": { "#s": "s" }, "ExpressionAttributeValues": values });
    let get = json!({ "TableName": TABLE, "Key": key, "ProjectionExpression": "m.l[0], pk" });
    let time_to_live = json!({ "Enabled": true, "AttributeName": "expires" });
    vec![
        ("PutItem", put.clone()),
        ("UpdateItem", merge_objects(update.clone(), json!({ "ReturnValues": "UPDATED_NEW" }))),
        ("DeleteItem", json!({ "TableName": TABLE, "Key": key, "ReturnConsumedCapacity": "TOTAL" })),
        ("GetItem", get.clone()),
        ("TransactGetItems", json!({ "TransactItems": [{ "Get": get }] })),
        (
            "TransactWriteItems",
            json!({ "TransactItems": [{ "Put": put }, { "Update": update }], "ClientRequestToken": "t" }),
        ),
        ("BatchGetItem", json!({ "RequestItems": { TABLE: { "Keys": [key], "ConsistentRead": true } } })),
        ("BatchWriteItem", json!({ "RequestItems": { TABLE: [{ "PutRequest": { "Item": item } }] } })),
        (
            "Query",
            json!({ "TableName": TABLE, "KeyConditionExpression": "pk = :a AND sk < :n", "Limit": 1,
                          "ExpressionAttributeValues": values, "ExclusiveStartKey": key, "ScanIndexForward": false }),
        ),
        ("Scan", json!({ "TableName": TABLE, "Segment": 0, "TotalSegments": 2, "Limit": 2, "Select": "COUNT" })),
        ("CreateTable", build_table_definition("guilds")),
        ("ListTables", json!({ "Limit": 1, "ExclusiveStartTableName": "guilds" })),
        ("TagResource", json!({ "ResourceArn": TABLE, "Tags": [{ "Key": "a", "Value": "b" }] })),
        ("UpdateTimeToLive", json!({ "TableName": TABLE, "TimeToLiveSpecification": time_to_live })),
    ]
}

/// Returns a random descendant of `value`, or `value` itself.
fn choose_node<'a>(rng: &mut Rng, value: &'a mut Value) -> &'a mut Value {
    let child_count = value.as_array().map(Vec::len).or(value.as_object().map(|members| members.len())).unwrap_or(0);
    if child_count == 0 || rng.u8(..6) == 0 {
        return value;
    }
    let index = rng.usize(..child_count);
    match value {
        Value::Object(members) => choose_node(rng, members.values_mut().nth(index).unwrap()),
        list => choose_node(rng, &mut list[index]),
    }
}

fn mutate_structure(rng: &mut Rng, input: &mut Value, donor: &mut Value) {
    let extremes =
        json!([null, "", [], {}, -1, 0, i64::MAX, i64::MIN, u64::MAX, 1e300, "1e999999999999", "é".repeat(1_500)]);
    let node = choose_node(rng, input);
    *node = match (rng.u8(..4), &*node, choose_node(rng, donor).clone()) {
        (0, ..) => rng.choice(extremes.as_array().unwrap()).unwrap().clone(),
        (1, Value::Array(elements), _) => elements.iter().cycle().take(rng.usize(..120)).cloned().collect(),
        (2, Value::Object(_), other @ Value::Object(_)) => merge_objects(node.clone(), other),
        (.., other) => other,
    };
}

fn mutate_bytes(rng: &mut Rng, bytes: &mut Vec<u8>) {
    let start = rng.usize(..=bytes.len());
    let end = rng.usize(start..=bytes.len().min(start + 12));
    let replacement = match rng.u8(..4) {
        0 => Vec::new(),
        1 => vec![rng.u8(..)],
        2 => vec![*rng.choice(b"{}[]\",:\\\r\n 9-").unwrap()],
        _ => bytes[start..end].repeat(rng.usize(..300)),
    };
    bytes.splice(start..end, replacement);
}

#[test]
fn test_mutated_bodies_get_a_client_error_or_succeed() {
    let corpus = build_corpus();
    let mut outcomes = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        run_test(async {
            let fixture = Fixture::start_with_table().await;
            let mut rng = Rng::with_seed(seed);
            let mut connection = fixture.open_connection();
            for _ in 0..REQUESTS_PER_SEED {
                let (operation, mut input) = rng.choice(&corpus).unwrap().clone();
                for _ in 0..rng.u8(..3) {
                    let mut donor = rng.choice(&corpus).unwrap().1.clone();
                    mutate_structure(&mut rng, &mut input, &mut donor);
                }
                let mut body = input.to_string().into_bytes();
                (1..rng.u8(..4)).for_each(|_| mutate_bytes(&mut rng, &mut body));
                connection.send_bytes(encode_request(operation, "", &body)).await;
                let status = connection.read_response().await.map(|response| response.status);
                assert!(matches!(status, Some(200 | 400)), "seed={seed}, body={}", String::from_utf8_lossy(&body));
                outcomes.insert((operation, status));
            }
        });
    }
    assert_eq!(outcomes.len(), 2 * corpus.len(), "every operation must both succeed and fail: {outcomes:?}");
}

#[test]
fn test_mutated_http_gets_a_response() {
    let corpus = build_corpus();
    let mut statuses = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        let attempt = 1 + seed % 2;
        let headers =
            format!("amz-sdk-request: attempt={attempt}\r\nOrigin: http://localhost\r\nConnection: keep-alive\r\n");
        run_test(async {
            let fixture = Fixture::start_with_table().await;
            let mut rng = Rng::with_seed(seed);
            for (operation, input) in &corpus {
                let mut request = encode_request(operation, &headers, input.to_string());
                (0..rng.u8(1..4)).for_each(|_| mutate_bytes(&mut rng, &mut request));
                let response = fixture.send_request(&request).await;
                if response.status >= 500 {
                    response.assert_error("InternalServerError", "timeout=20s; the outcome of earlier attempts");
                }
                statuses.insert(response.status);
            }
        });
    }
    assert!(statuses.is_superset(&[200, 400, 403, 408].into()), "statuses={statuses:?}");
}

#[test]
fn test_deep_nesting_and_long_lists_are_refused() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let nested_value = format!(r#"{{"Item":{{"a":{}"#, r#"{"L":["#.repeat(1_000_000));
        let nested_parameter = format!(r#"{{"SSESpecification":{{"SSEType":{}"#, "[".repeat(1_000_000));
        let long_list = format!(r#"{{"TransactItems":[{}{{}}]}}"#, "{},".repeat(4_999_999));
        for (operation, body, expected_name, expected_text) in [
            ("PutItem", nested_value, "ValidationException", "Nesting Levels"),
            ("CreateTable", nested_parameter, "SerializationException", "nesting levels"),
            ("TransactWriteItems", long_list, "ValidationException", "TransactItems=5000000"),
        ] {
            fixture.send_request(encode_request(operation, "", body)).await.assert_error(expected_name, expected_text);
        }
    });
}
