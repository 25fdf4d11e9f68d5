//! BatchGetItem and BatchWriteItem, above all when only a part of a batch succeeds.

use crate::client::{
    Fixture, TABLE, build_key, build_table_definition, encode_request, format_sdk_headers, merge_objects, run_test,
};
use coppicedb_protocol::{ClientError, ClientRequest};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::Instant;

fn build_puts(count: usize) -> Vec<Value> {
    (0..count).map(|index| json!({ "PutRequest": { "Item": build_key("a", index) } })).collect()
}

/// Gives the next requests these errors, and executes the later ones.
fn inject_errors(fixture: &Fixture, errors: Vec<Option<ClientError>>) {
    let mut errors = errors.into_iter();
    fixture.set_interceptor(move |_, _| errors.next().flatten());
}

#[test]
fn test_refused_writes_are_unprocessed() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut requests = build_puts(2);
        requests.push(json!({ "DeleteRequest": { "Key": build_key("b", 0) } }));
        let input = json!({ "RequestItems": { TABLE: requests } });
        let refusal = Some(ClientError::Refused("overload".into()));
        inject_errors(&fixture, vec![refusal.clone(); 3]);
        fixture.call_operation("BatchWriteItem", input.clone()).await.assert_error("ThrottlingException", "overload");

        inject_errors(&fixture, vec![refusal.clone(), None, refusal]);
        let unprocessed = fixture.call_successfully("BatchWriteItem", input).await["UnprocessedItems"].take();
        assert_eq!(unprocessed, json!({ TABLE: [requests[0], requests[2]] }));
        let body = fixture.call_successfully("BatchWriteItem", json!({ "RequestItems": unprocessed })).await;
        assert_eq!((body, fixture.items.borrow().len()), (json!({ "UnprocessedItems": {} }), 2));
    });
}

#[test]
fn test_unknown_outcome_fails_the_batch_and_its_retry_keeps_the_identities() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let body = json!({ "RequestItems": { TABLE: build_puts(3) } }).to_string();
        inject_errors(
            &fixture,
            vec![Some(ClientError::Refused("overload".into())), None, Some(ClientError::Unknown("deadline".into()))],
        );
        for (attempt, expected_status) in [(1, 500), (2, 200)] {
            let request = encode_request("BatchWriteItem", &format_sdk_headers("id", attempt), &body);
            assert_eq!(fixture.send_request(request).await.status, expected_status);
        }
        let ids = fixture.requests.take().into_iter().filter_map(|request| match request {
            ClientRequest::Write(_, identity) => Some(identity.id),
            _ => None,
        });
        let ids: Vec<_> = ids.collect();
        assert!(ids[..3] == ids[3..] && ids[0] != ids[1] && ids[1] != ids[2], "ids={ids:?}");
    });
}

#[test]
fn test_dropped_table_does_not_hide_applied_writes() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.call_successfully("CreateTable", build_table_definition("dropped")).await;
        fixture.freeze_map();
        fixture.call_successfully("DeleteTable", json!({ "TableName": "dropped" })).await;
        let input = json!({ "RequestItems": { TABLE: build_puts(1), "dropped": build_puts(1) } });
        let unprocessed = fixture.call_successfully("BatchWriteItem", input).await["UnprocessedItems"].take();
        assert_eq!(unprocessed, json!({ "dropped": build_puts(1) }));
        let response = fixture.call_operation("BatchWriteItem", json!({ "RequestItems": unprocessed })).await;
        response.assert_error("ResourceNotFoundException", "dropped");
    });
}

#[test]
fn test_write_that_only_its_leader_finds_invalid_does_not_hide_other_writes() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.freeze_map();
        let index = json!({
            "IndexName": "offers",
            "KeySchema": [{ "AttributeName": "price", "KeyType": "HASH" }],
            "Projection": { "ProjectionType": "KEYS_ONLY" },
        });
        let update = json!({
            "TableName": TABLE,
            "AttributeDefinitions": [{ "AttributeName": "price", "AttributeType": "N" }],
            "GlobalSecondaryIndexUpdates": [{ "Create": index }],
        });
        fixture.call_successfully("UpdateTable", update).await;
        fixture.advance_stale_map();
        let mut requests = build_puts(3);
        requests[0]["PutRequest"]["Item"]["price"] = json!({ "S": "unknown" });
        let input = json!({ "RequestItems": { TABLE: requests } });

        let refusal = Some(ClientError::Refused("overload".into()));
        inject_errors(&fixture, vec![None, refusal.clone(), refusal.clone()]);
        fixture.call_operation("BatchWriteItem", input.clone()).await.assert_error("ValidationException", "price");
        inject_errors(&fixture, vec![None, refusal, Some(ClientError::Unknown("deadline".into()))]);
        fixture.call_operation("BatchWriteItem", input.clone()).await.assert_error("InternalServerError", "deadline");
        let unprocessed = fixture.call_successfully("BatchWriteItem", input).await["UnprocessedItems"].take();
        assert_eq!((&unprocessed, fixture.items.borrow().len()), (&json!({ TABLE: [requests[0]] }), 2));
        let response = fixture.call_operation("BatchWriteItem", json!({ "RequestItems": unprocessed })).await;
        response.assert_error("ValidationException", "price");
    });
}

#[test]
fn test_invalid_batch_applies_nothing() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let arn = format!("arn:aws:dynamodb:us-east-1:123456789012:table/{TABLE}");
        for (request_items, expected_name, expected_text) in [
            (json!({}), "ValidationException", "RequestItems=0"),
            (json!({ TABLE: build_puts(26) }), "ValidationException", "=26"),
            (json!({ &arn: build_puts(13), TABLE: build_puts(13) }), "ValidationException", "=26"),
            (json!({ &arn: build_puts(1), TABLE: build_puts(1) }), "ValidationException", "duplicates"),
            (json!({ TABLE: [build_puts(1)[0], {}] }), "ValidationException", "exactly one of"),
            (json!({ TABLE: build_puts(1), "missing": build_puts(1) }), "ResourceNotFoundException", "missing"),
        ] {
            let response = fixture.call_operation("BatchWriteItem", json!({ "RequestItems": request_items })).await;
            response.assert_error(expected_name, expected_text);
        }
        assert!(fixture.items.borrow().is_empty());
    });
}

#[test]
fn test_unprocessed_keys_repeat_the_parameters_of_their_table() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.call_successfully("BatchWriteItem", json!({ "RequestItems": { TABLE: build_puts(2) } })).await;
        let build_request = |keys: &[Value]| json!({ TABLE: { "Keys": keys, "ProjectionExpression": "#s", "ExpressionAttributeNames": { "#s": "sk" } } });
        let keys = [build_key("a", 0), build_key("a", 1), build_key("missing", 0)];
        inject_errors(&fixture, vec![Some(ClientError::Unknown("deadline".into()))]);
        let body = fixture.call_successfully("BatchGetItem", json!({ "RequestItems": build_request(&keys) })).await;
        let expected_responses = json!({ TABLE: [{ "sk": { "N": "1" } }] });
        assert_eq!(body, json!({ "Responses": expected_responses, "UnprocessedKeys": build_request(&keys[..1]) }));
    });
}

#[test]
fn test_batch_read_returns_at_most_16_megabytes() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let keys: Vec<_> = (0..45).map(|index| build_key("a", index)).collect();
        for key in &keys {
            fixture.put_item(key.clone(), json!({ "text": { "S": "x".repeat(400_000) } })).await;
        }
        let body =
            fixture.call_successfully("BatchGetItem", json!({ "RequestItems": { TABLE: { "Keys": keys } } })).await;
        assert_eq!(body["Responses"][TABLE].as_array().unwrap().len(), 41);
        assert_eq!(body["UnprocessedKeys"], json!({ TABLE: { "Keys": keys[41..] } }));
    });
}

#[test]
fn test_large_writes_wait_for_capacity_and_small_ones_do_not() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let build_put = |sort_key, size_bytes| {
            let item = merge_objects(build_key("a", sort_key), json!({ "text": { "S": "x".repeat(size_bytes) } }));
            json!({ "PutRequest": { "Item": item } })
        };
        let write_batch = async |size_bytes| {
            let started_at = Instant::now();
            let puts: Vec<_> = (0..20).map(|sort_key| build_put(sort_key, size_bytes)).collect();
            let response =
                fixture.call_successfully("BatchWriteItem", json!({ "RequestItems": { TABLE: puts } })).await;
            assert_eq!(response, json!({ "UnprocessedItems": {} }));
            started_at.elapsed().as_millis()
        };
        // Five large writes fit at a time. A slow one gives its capacity back after 100 ms.
        for (latency_ms, expected_ms) in [(10, 40), (1_000, 1_300)] {
            fixture.latency.set(Duration::from_millis(latency_ms));
            assert_eq!(tokio::join!(write_batch(400_000), write_batch(2_000)), (expected_ms, latency_ms.into()));
        }
        let durations = futures_util::future::join_all((0..7).map(|_| write_batch(400_000))).await;
        assert_eq!(durations.into_iter().max(), Some(3_000), "no write waits for more than 2 s");
    });
}
