//! Clients that close their sending half after the request, and still read the response.

use crate::client::{Fixture, Response, TABLE, build_key, encode_request, format_sdk_headers, run_test};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

async fn call_and_half_close(fixture: &Fixture, operation: &str, attempt: u32, input: Value) -> Response {
    let mut connection = fixture.open_connection();
    connection.send_bytes(encode_request(operation, &format_sdk_headers("id", attempt), input.to_string())).await;
    connection.0.shutdown().await.unwrap();
    let response = connection.read_response().await.expect("the server closed the connection without a response");
    assert!(connection.read_response().await.is_none());
    response
}

#[test]
fn test_read_is_answered_unless_the_node_is_overloaded() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let item = fixture.put_item(build_key("a", 1), json!({})).await;
        let input = json!({ "TableName": TABLE, "Key": item });
        assert_eq!(call_and_half_close(&fixture, "GetItem", 1, input.clone()).await.body, json!({ "Item": item }));
        fixture.is_overloaded.set(true);
        call_and_half_close(&fixture, "GetItem", 2, input).await.assert_error("ThrottlingException", "sending half");
    });
}

#[test]
fn test_mutation_gets_an_error_and_is_not_submitted() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let put = json!({ "TableName": TABLE, "Item": build_key("a", 1) });
        for (operation, input) in [("PutItem", put), ("DeleteTable", json!({ "TableName": TABLE }))] {
            for (attempt, expected_name) in [(1, "ThrottlingException"), (2, "InternalServerError")] {
                let response = call_and_half_close(&fixture, operation, attempt, input.clone()).await;
                response.assert_error(expected_name, "sending half");
            }
        }
        assert_eq!(fixture.requests.take(), []);
    });
}

/// A client that has timed out and closed its connection sends the same FIN, and its write must be dropped.
#[test]
#[should_panic(expected = "known issue 133")]
fn test_write_whose_client_still_reads_is_executed() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let put = json!({ "TableName": TABLE, "Item": build_key("a", 1) });
        let response = call_and_half_close(&fixture, "PutItem", 1, put).await;
        assert_eq!(response.status, 200, "known issue 133: body={}", response.body);
    });
}
