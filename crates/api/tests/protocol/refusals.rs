//! The requests that an overloaded server makes wait.

use crate::client::{Fixture, TABLE, build_key, encode_request, format_sdk_headers, run_test};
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
