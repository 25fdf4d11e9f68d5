//! Queries of a local index that fetch their items from the table.

use crate::client::{Fixture, Response, TABLE, build_key, build_table_definition, merge_objects, run_test};
use coppicedb_api::ServerConfig;
use coppicedb_model::{IndexProjection, IndexSchema};
use coppicedb_protocol::{ClientRequest, FeedValue, IndexRecord, Timestamp};
use futures_util::future::join_all;
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const INDEX: &str = "by_sort_key";
const LARGE_BYTES: usize = 390_000;

/// Stores an item for each of `sizes`, which are pairs of an item count and a size in bytes, and a local index in their order.
async fn start_with_items(max_buffered_bytes: usize, sizes: &[(usize, usize)]) -> Fixture {
    let mut config = ServerConfig::new(None);
    config.max_buffered_bytes = max_buffered_bytes;
    let fixture = Fixture::new(config);
    for name in [TABLE, "hidden"] {
        fixture.call_successfully("CreateTable", build_table_definition(name)).await;
    }
    let sizes = sizes.iter().flat_map(|&(item_count, size_bytes)| std::iter::repeat_n(size_bytes, item_count));
    for (index, size_bytes) in sizes.enumerate() {
        fixture.put_item(build_key("a", index), json!({ "text": { "S": "x".repeat(size_bytes) } })).await;
    }
    let mut map = fixture.catalog.borrow_mut();
    let [table, hidden_table] = [TABLE, "hidden"].map(|name| map.tables.values().find(|table| table.name == name));
    let (mut table, feed_id) = ((**table.unwrap()).clone(), hidden_table.unwrap().id);
    let schema = IndexSchema {
        hash_attributes: vec![table.key_schema.hash_key.clone()],
        sort_attributes: Vec::from_iter(table.key_schema.sort_key.clone()),
        projection: IndexProjection::KeysOnly,
    };
    for (key, item) in fixture.items.clone().into_inner() {
        let payload = bytes::Bytes::copy_from_slice(schema.project_item(&table.key_schema, &item).as_bytes());
        let entry = FeedValue { version: Timestamp(1), payload: Some(payload) }.to_item();
        fixture.items.borrow_mut().insert(schema.build_entry_key(feed_id, &key, &item).unwrap(), entry);
    }
    table.settings.indexes.push(IndexRecord {
        feed_id,
        is_backfilling: false,
        ..IndexRecord::new(INDEX.into(), schema, true)
    });
    map.tables.insert(table.id, Arc::new(table));
    map.version += 1;
    drop(map);
    fixture
}

async fn query_index(fixture: &Fixture, parameters: Value) -> Response {
    let input = json!({
        "IndexName": INDEX,
        "Select": "ALL_ATTRIBUTES",
        "KeyConditionExpression": "pk = :key",
        "ExpressionAttributeValues": { ":key": { "S": "a" } },
    });
    fixture.call_table("Query", merge_objects(input, parameters)).await
}

/// Returns the number of items of each page, after checking that they are the first items of the index, in its order.
async fn count_page_items(fixture: &Fixture) -> Vec<usize> {
    let (mut item_counts, mut start_key) = (Vec::new(), Value::Null);
    loop {
        let mut response = query_index(fixture, json!({ "ExclusiveStartKey": start_key })).await;
        assert_eq!(response.status, 200, "response={response:?}");
        let items = response.body["Items"].as_array().unwrap();
        for (index, item) in (item_counts.iter().sum()..).zip(items) {
            assert!(item["sk"] == build_key("a", index)["sk"] && item["text"].is_object(), "index={index}");
        }
        item_counts.push(items.len());
        start_key = response.body["LastEvaluatedKey"].take();
        if start_key.is_null() {
            return item_counts;
        }
    }
}

#[test]
fn test_small_items_that_follow_large_ones_are_fetched_concurrently() {
    run_test(async {
        let fixture = start_with_items(32 << 20, &[(2, 350_000), (1_997, 100)]).await;
        fixture.latency.set(Duration::from_millis(10));
        let started_at = Instant::now();
        assert_eq!(count_page_items(&fixture).await, [1_999]);
        assert!(started_at.elapsed() < Duration::from_millis(700), "elapsed={:?}", started_at.elapsed());
    });
}

#[test]
fn test_page_of_slow_fetches_ends_before_the_deadline() {
    run_test(async {
        let fixture = start_with_items(32 << 20, &[(1_000, 100)]).await;
        fixture.latency.set(Duration::from_millis(200));
        let item_counts = count_page_items(&fixture).await;
        assert_eq!((item_counts.len(), item_counts.iter().sum()), (3, 1_000), "item_counts={item_counts:?}");
    });
}

#[test]
fn test_outage_does_not_shorten_a_page_of_fetches() {
    run_test(async {
        let fixture = start_with_items(32 << 20, &[(1_000, 100)]).await;
        fixture.latency.set(Duration::from_millis(10));
        let delay_one_step = async {
            sleep(Duration::from_millis(105)).await;
            fixture.latency.set(Duration::from_secs(4));
            sleep(Duration::from_secs(1)).await;
            fixture.latency.set(Duration::from_millis(10));
        };
        assert_eq!(tokio::join!(count_page_items(&fixture), delay_one_step).0, [1_000]);
    });
}

#[test]
fn test_concurrent_pages_wait_for_memory_wherever_their_large_items_start() {
    // The number of small items, and the most items that a request may read.
    for (small_count, max_read_count) in [(0, 4), (3, 13), (100, 240)] {
        run_test(async {
            let fixture = start_with_items(16 << 20, &[(small_count, 100), (37, LARGE_BYTES)]).await;
            fixture.latency.set(Duration::from_millis(10));
            fixture.requests.take();
            let input = json!({ "Select": "SPECIFIC_ATTRIBUTES", "ProjectionExpression": "sk, absent" });
            for response in join_all((0..64).map(|_| query_index(&fixture, input.clone()))).await {
                assert_eq!(response.body["Count"], small_count + 3, "response={response:?}");
            }
            let requests = fixture.requests.take();
            let read_count = requests.iter().filter(|request| matches!(request, ClientRequest::Read(..))).count();
            assert!(read_count <= 64 * max_read_count, "small_count={small_count}, read_count={read_count}");
        });
    }
}

#[test]
fn test_pages_of_mixed_sizes_are_full_and_return_each_item_once() {
    run_test(async {
        let sizes = [(50, 100), (4, LARGE_BYTES), (70, 10_000), (1, LARGE_BYTES), (5, 100), (2, LARGE_BYTES), (9, 100)];
        let fixture = start_with_items(16 << 20, &sizes).await;
        fixture.latency.set(Duration::from_millis(10));
        for item_counts in join_all((0..8).map(|_| count_page_items(&fixture))).await {
            assert_eq!(item_counts, [53, 67, 12, 9]);
        }
    });
}
