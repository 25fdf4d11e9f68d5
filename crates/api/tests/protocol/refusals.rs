//! The requests that an overloaded server makes wait.

use crate::client::{Fixture, TABLE, build_key, encode_request, format_sdk_headers, run_test};
use coppicedb_protocol::ClientError;
use futures_util::future::join_all;
use serde_json::json;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Returns the time until the response to a `GetItem` that is sent after `delay_ms`, and whether it is a refusal.
async fn measure_read(fixture: &Fixture, delay_ms: u64) -> (Duration, bool) {
    sleep(Duration::from_millis(delay_ms)).await;
    let body = json!({ "TableName": TABLE, "Key": build_key("a", 1) }).to_string();
    let started_at = Instant::now();
    let response = fixture.send_request(encode_request("GetItem", &format_sdk_headers("call", 1), body)).await;
    if response.status != 200 {
        response.assert_error("ThrottlingException", "overloaded");
    }
    (started_at.elapsed(), response.status != 200)
}

#[test]
fn test_pages_that_wait_for_memory_do_not_delay_a_small_read() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.put_item(build_key("b", 1), json!({ "text": { "S": "x".repeat(300_000) } })).await;
        fixture.latency.set(Duration::from_millis(100));
        let pages = join_all((0..800).map(|_| fixture.call_table("Scan", json!({}))));
        let (_, (latency, is_refused)) = tokio::join!(pages, measure_read(&fixture, 550));
        assert!(!is_refused && latency < Duration::from_millis(150), "latency={latency:?}");
    });
}

#[test]
fn test_try_number_of_a_read_reaches_the_backend() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let key_body = json!({ "TableName": TABLE, "Key": build_key("a", 1) });
        for (operation, body) in [("GetItem", key_body), ("Scan", json!({ "TableName": TABLE }))] {
            fixture.send_request(encode_request(operation, &format_sdk_headers("call", 3), body.to_string())).await;
            assert_eq!(fixture.requests.take().last().unwrap().get_try_number(), 3, "operation={operation}");
        }
    });
}

const PROXY_HEADER: &str = "X-Forwarded-For: 192.0.2.1\r\n";

/// Returns the status of the first attempt of a call with `extra_header`, which the backend refuses.
async fn send_refused_request(operation: &str, input: &serde_json::Value, extra_header: &str) -> u16 {
    let fixture = Fixture::start_with_table().await;
    fixture.put_item(build_key("a", 1), json!({})).await;
    fixture.set_interceptor(|_, _| Some(ClientError::Refused("no quorum".into())));
    let headers = format_sdk_headers("call", 1) + extra_header;
    fixture.send_request(encode_request(operation, &headers, input.to_string())).await.status
}

#[test]
fn test_write_from_a_proxy_is_not_refused_because_it_can_be_the_copy_of_an_applied_one() {
    let put = json!({ "TableName": TABLE, "Item": build_key("a", 1) });
    let batch = json!({ "RequestItems": { TABLE: [{ "PutRequest": { "Item": put["Item"] } }] } });
    for (operation, input, expected_status) in [
        ("TransactWriteItems", json!({ "TransactItems": [{ "Put": put }] }), 500),
        ("PutItem", put, 500),
        ("BatchWriteItem", batch, 500),
        ("DeleteTable", json!({ "TableName": TABLE }), 500),
        ("GetItem", json!({ "TableName": TABLE, "Key": build_key("a", 1) }), 400),
    ] {
        run_test(async {
            assert_eq!(send_refused_request(operation, &input, "").await, 400, "operation={operation}");
            let status = send_refused_request(operation, &input, PROXY_HEADER).await;
            assert_eq!(status, expected_status, "operation={operation}");
        });
    }
}

#[test]
#[should_panic(expected = "stated limit 1:")]
fn test_copy_of_an_applied_write_is_not_refused_behind_a_proxy_without_a_header() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let body = json!({ "TableName": TABLE, "Item": build_key("a", 1) }).to_string();
        let request = encode_request("PutItem", &format_sdk_headers("call", 1), body);
        assert_eq!(fixture.send_request(request.clone()).await.status, 200);
        fixture.set_interceptor(|_, _| Some(ClientError::Refused("no quorum".into())));
        assert_ne!(fixture.send_request(request).await.status, 400, "stated limit 1: the original has applied");
    });
}
