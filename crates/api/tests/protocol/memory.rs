//! Requests and responses that take far more memory than their bodies or their stored items.

use crate::client::{Fixture, TABLE, build_key, build_table_definition, encode_request, merge_objects, run_test};
use coppicedb_api::ServerConfig;
use futures_util::future::join_all;
use serde_json::{Value, json};
use std::time::Duration;

async fn start_with_limit(max_buffered_bytes: usize) -> Fixture {
    let mut config = ServerConfig::new(None);
    config.max_buffered_bytes = max_buffered_bytes;
    let fixture = Fixture::new(config);
    fixture.call_successfully("CreateTable", build_table_definition(TABLE)).await;
    fixture
}

/// Returns the parameters of an expression that has 1 MB once its placeholder is replaced.
fn build_expanding_expression(parameter: &str) -> Value {
    let (suffix, separator) = if parameter == "ProjectionExpression" { ("", ",") } else { ("=b", " OR ") };
    let terms: Vec<_> = (0..100).map(|index| format!("#a[{index}]{suffix}")).collect();
    json!({ parameter: terms.join(separator), "ExpressionAttributeNames": { "#a": "n".repeat(10_000) } })
}

fn build_expanding_action(parameter: &str, index: usize) -> Value {
    merge_objects(json!({ "TableName": TABLE, "Key": build_key("a", index) }), build_expanding_expression(parameter))
}

#[test]
fn test_bound_expressions_of_one_request_are_limited() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let build_actions = |name: &str, parameter| {
            let actions = (0..9).map(|index| json!({ name: build_expanding_action(parameter, index) }));
            json!({ "TransactItems": actions.collect::<Value>() })
        };
        let table_request =
            merge_objects(json!({ "Keys": [build_key("a", 1)] }), build_expanding_expression("ProjectionExpression"));
        let tables: Value = (0..9).map(|index| (format!("table{index}"), table_request.clone())).collect();
        for (operation, input) in [
            ("TransactGetItems", build_actions("Get", "ProjectionExpression")),
            ("TransactWriteItems", build_actions("ConditionCheck", "ConditionExpression")),
            ("BatchGetItem", json!({ "RequestItems": tables })),
        ] {
            fixture.call_operation(operation, input).await.assert_error("ValidationException", "placeholders replaced");
        }
    });
}

#[test]
fn test_bound_expressions_count_against_the_memory_limit() {
    let scan = merge_objects(json!({ "TableName": TABLE }), build_expanding_expression("FilterExpression"));
    for (operation, input) in [
        ("GetItem", build_expanding_action("ProjectionExpression", 1)),
        ("DeleteItem", build_expanding_action("ConditionExpression", 1)),
        ("Scan", scan),
    ] {
        run_test(async {
            let fixture = start_with_limit(3_500_000).await;
            fixture.latency.set(Duration::from_millis(10));
            for _ in 0..2 {
                let responses = join_all((0..10).map(|_| fixture.call_operation(operation, input.clone()))).await;
                let refusals = responses.iter().filter(|response| response.get_error_name() == "ThrottlingException");
                assert_eq!(refusals.count(), 7, "operation={operation}");
            }
        });
    }
}
