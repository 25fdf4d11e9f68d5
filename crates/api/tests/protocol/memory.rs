//! Requests and responses that take far more memory than their bodies or their stored items.

use crate::client::{Fixture, TABLE, build_key, build_table_definition, encode_request, merge_objects, run_test};
use coppicedb_api::{ConnectionDates, DatedStream, ServerConfig};
use coppicedb_protocol::ClientRequest;
use futures_util::future::join_all;
use serde_json::{Value, json};
use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};
use tokio::time::Instant;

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

/// Stores items that have 3 bytes for each number, and 135 in JSON.
async fn put_expanding_items(fixture: &Fixture, item_count: usize, number_count: usize) -> Vec<Value> {
    let keys: Vec<_> = (0..item_count).map(|index| build_key("a", index)).collect();
    for key in &keys {
        fixture.put_item(key.clone(), json!({ "numbers": { "L": vec![json!({ "N": "1e125" }); number_count] } })).await;
    }
    keys
}

#[test]
fn test_size_of_one_response_is_limited_in_json() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        // 1 MB as items, and 45 MB as JSON.
        let keys = put_expanding_items(&fixture, 10, 33_000).await;
        let body =
            fixture.call_successfully("BatchGetItem", json!({ "RequestItems": { TABLE: { "Keys": keys } } })).await;
        assert_eq!(body["Responses"][TABLE].as_array().unwrap().len(), 6);
        assert_eq!(body["UnprocessedKeys"][TABLE]["Keys"], json!(keys[6..]));

        let page = fixture.call_table("Scan", json!({})).await.body;
        assert_eq!(
            [&page["Count"], &page["ScannedCount"], &page["LastEvaluatedKey"]],
            [&json!(6), &json!(6), &keys[5]]
        );
        let page = fixture.call_table("Scan", json!({ "ExclusiveStartKey": keys[5] })).await.body;
        assert_eq!([&page["Count"], &page["LastEvaluatedKey"]], [&json!(4), &Value::Null]);

        let gets: Value = keys.iter().map(|key| json!({ "Get": { "TableName": TABLE, "Key": key } })).collect();
        let response = fixture.call_operation("TransactGetItems", json!({ "TransactItems": gets })).await;
        assert_eq!(response.status, 400);
        response.assert_error("ValidationException", "JSON");

        let build_check = |key| {
            json!({ "ConditionCheck": { "TableName": TABLE, "Key": key, "ConditionExpression": "attribute_exists(gold)",
                                        "ReturnValuesOnConditionCheckFailure": "ALL_OLD" } })
        };
        let checks: Value = keys.iter().map(build_check).collect();
        let response = fixture.call_operation("TransactWriteItems", json!({ "TransactItems": checks })).await;
        assert!(response.body.get("CancellationReasons").is_none());
        response.assert_error("ValidationException", "JSON");
    });
}

#[test]
fn test_simultaneous_responses_are_admitted_by_their_json_size() {
    let target = json!({ "TableName": TABLE, "Key": build_key("a", 0) });
    let update = merge_objects(target.clone(), json!({ "ReturnValues": "ALL_NEW" }));
    for (operation, input, refusal_status) in
        [("GetItem", target, 400), ("Scan", json!({ "TableName": TABLE }), 400), ("UpdateItem", update, 500)]
    {
        run_test(async {
            let fixture = start_with_limit(1_000_000).await;
            // 15 KB as an item, and 675 KB as JSON.
            put_expanding_items(&fixture, 1, 5_000).await;
            fixture.latency.set(Duration::from_millis(10));
            let mut connections = [(); 20].map(|()| fixture.open_connection());
            for connection in &mut connections {
                connection.send_bytes(encode_request(operation, "", input.to_string())).await;
            }
            let mut refusal_count = 0;
            for connection in &mut connections {
                refusal_count += usize::from(connection.read_head().await.unwrap().0 == refusal_status);
            }
            assert_eq!(refusal_count, 17, "operation={operation}");
        });
    }
}

#[test]
fn test_simultaneous_pages_of_tiny_items_are_admitted_by_their_item_count() {
    const ITEM_COUNT: usize = 60_000;
    const SCAN_COUNT: usize = 30;
    run_test(async {
        let fixture = start_with_limit(32 << 20).await;
        for sort_key in 0..ITEM_COUNT {
            fixture.put_item(build_key("a", sort_key), json!({})).await;
        }
        fixture.latency.set(Duration::from_millis(10));
        let item_counts_by_time = Rc::new(RefCell::new(BTreeMap::<Instant, usize>::new()));
        let item_counts = item_counts_by_time.clone();
        fixture.interceptor.replace(Some(Box::new(move |backend, request| {
            if let ClientRequest::Scan(request, _) | ClientRequest::Query(request, _) = request {
                let item_count = backend.scan_range(request.clone()).items.len();
                *item_counts.borrow_mut().entry(Instant::now()).or_default() += item_count;
            }
            None
        })));
        let scans = (0..SCAN_COUNT).map(|_| fixture.call_table("Scan", json!({ "Select": "COUNT" })));
        for response in join_all(scans).await {
            assert_eq!(response.body, json!({ "Count": ITEM_COUNT, "ScannedCount": ITEM_COUNT }));
        }
        // An item takes at least 64 bytes in memory, so this is 20 MB.
        let max_item_count = item_counts_by_time.take().into_values().max().unwrap();
        assert!(max_item_count < 320_000, "max_item_count={max_item_count}");
    });
}

#[test]
fn test_simultaneous_samples_of_pages_are_limited_and_delay_no_small_page() {
    const LIMIT_BYTES: usize = 16 << 20;
    const SCAN_COUNT: usize = 300;
    const LATENCY: Duration = Duration::from_millis(10);
    run_test(async {
        let fixture = start_with_limit(LIMIT_BYTES).await;
        for sort_key in 0..600 {
            fixture.put_item(build_key("a", sort_key), json!({ "text": { "S": "x".repeat(2_000) } })).await;
        }
        fixture.latency.set(LATENCY);
        let sizes_by_time = Rc::new(RefCell::new(BTreeMap::<Instant, usize>::new()));
        let sizes = sizes_by_time.clone();
        fixture.interceptor.replace(Some(Box::new(move |backend, request| {
            if let ClientRequest::Scan(request, _) = request {
                let size_bytes: usize =
                    backend.scan_range(request.clone()).items.iter().map(|item| item.get_size_bytes()).sum();
                *sizes.borrow_mut().entry(Instant::now()).or_default() += size_bytes;
            }
            None
        })));
        let scans = join_all((0..SCAN_COUNT).map(|_| fixture.call_table("Scan", json!({ "Select": "COUNT" }))));
        let read_small_page = async {
            tokio::time::sleep(3 * LATENCY / 2).await;
            let started_at = Instant::now();
            assert_eq!(fixture.call_table("Scan", json!({ "Limit": 5 })).await.body["Count"], 5);
            started_at.elapsed()
        };
        let (responses, small_page_duration) = tokio::join!(scans, read_small_page);
        assert!(responses.iter().all(|response| response.body["Count"].as_u64() > Some(500)));
        assert!(small_page_duration < 2 * LATENCY, "small_page_duration={small_page_duration:?}");
        // Each connection can have 16 KB and one item beyond the limit.
        let max_bytes = sizes_by_time.take().into_values().max().unwrap();
        assert!(max_bytes < LIMIT_BYTES + SCAN_COUNT * 19_000, "max_bytes={max_bytes}");
    });
}

#[test]
fn test_batch_counts_its_small_items_together() {
    run_test(async {
        let fixture = start_with_limit(500_000).await;
        let keys: Vec<_> = (0..100).map(|sort_key| build_key("a", sort_key)).collect();
        for key in &keys {
            fixture.put_item(key.clone(), json!({ "text": { "S": "x".repeat(10_000) } })).await;
        }
        let body =
            fixture.call_successfully("BatchGetItem", json!({ "RequestItems": { TABLE: { "Keys": keys } } })).await;
        let item_count = body["Responses"][TABLE].as_array().unwrap().len();
        assert!((45..=50).contains(&item_count), "item_count={item_count}");
        assert_eq!(body["UnprocessedKeys"][TABLE]["Keys"], json!(keys[item_count..]));
    });
}

#[test]
fn test_large_uploads_finish_although_many_more_keep_starting() {
    const BODY_BYTES: usize = 1_000_000;
    const STEP_BYTES: usize = 10_000;
    run_test(async {
        let fixture = start_with_limit(8 * BODY_BYTES).await;
        let request = encode_request("ListTables", "", format!("{{{}}}", " ".repeat(BODY_BYTES)));
        // Each upload takes 100 ms, and three start in each millisecond. The memory allows about 100 in this second.
        let upload = async |index: u64| {
            tokio::time::sleep(Duration::from_millis(index / 3)).await;
            let mut connection = fixture.open_connection();
            for chunk in request.chunks(STEP_BYTES) {
                connection.send_bytes(chunk).await;
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            connection.read_response().await.unwrap().status == 200
        };
        let success_count = join_all((0..3_000).map(upload)).await.into_iter().filter(|is_served| *is_served).count();
        assert!(success_count >= 50, "success_count={success_count}");
    });
}

/// Every poll of a connection loads its whole future into the processor's cache.
#[test]
fn test_future_of_a_connection_stays_small() {
    run_test(async {
        let fixture = Fixture::new(ServerConfig::new(None));
        let clock = fixture.0.create_arrival_clock(ConnectionDates::new(Instant::now()));
        let future = fixture.0.serve_connection(DatedStream::new(tokio::io::duplex(1).0, clock, |_| false));
        assert!(size_of_val(&future) <= 3_000, "size_bytes={}", size_of_val(&future));
    });
}
