//! Query and Scan.

use crate::client::{Fixture, build_key, merge_objects, run_test};
use serde_json::{Value, json};

/// Returns the sort keys of each page.
async fn read_pages(fixture: &Fixture, operation: &str, mut input: Value) -> Vec<Vec<usize>> {
    let mut pages = Vec::new();
    loop {
        let mut body = fixture.call_table(operation, input.clone()).await.body;
        let items = body["Items"].as_array().unwrap_or_else(|| panic!("body={body}"));
        pages.push(items.iter().map(|item| item["sk"]["N"].as_str().unwrap().parse().unwrap()).collect());
        match body["LastEvaluatedKey"].take() {
            Value::Null => return pages,
            key => input["ExclusiveStartKey"] = key,
        }
    }
}

fn build_query(sort_condition: &str, parameters: Value) -> Value {
    let mut values = json!({ ":p": { "S": "a" } });
    if sort_condition.contains(":n") {
        values[":n"] = json!({ "N": "3" });
    }
    let key_condition = format!("pk = :p {sort_condition}");
    merge_objects(json!({ "KeyConditionExpression": key_condition, "ExpressionAttributeValues": values }), parameters)
}

#[test]
fn test_query_pages_in_both_directions() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for sort_key in 0..6 {
            let attributes = if sort_key == 4 { json!({ "rare": { "BOOL": true } }) } else { json!({}) };
            fixture.put_item(build_key("a", sort_key), attributes).await;
            fixture.put_item(build_key("b", sort_key), json!({})).await;
        }
        let rare_filter = "attribute_exists(rare)";
        for (sort_condition, parameters, expected_pages) in [
            ("", json!({ "Limit": 4 }), json!([[0, 1, 2, 3], [4, 5]])),
            ("", json!({ "Limit": 3, "ScanIndexForward": false }), json!([[5, 4, 3], [2, 1, 0], []])),
            ("AND sk <= :n", json!({ "Limit": 2 }), json!([[0, 1], [2, 3]])),
            ("AND sk < :n", json!({ "Limit": 3 }), json!([[0, 1, 2], []])),
            ("AND sk = :n", json!({ "Limit": 1 }), json!([[3]])),
            ("AND sk = :n", json!({ "Limit": 1, "ScanIndexForward": false }), json!([[3]])),
            ("AND sk >= :n", json!({ "Limit": 1 }), json!([[3], [4], [5], []])),
            ("AND sk >= :n", json!({ "Limit": 3, "ScanIndexForward": false }), json!([[5, 4, 3]])),
            ("AND sk <= :n", json!({ "Limit": 1, "ScanIndexForward": false }), json!([[3], [2], [1], [0], []])),
            ("AND sk <= :n", json!({ "ExclusiveStartKey": build_key("a", 3) }), json!([[]])),
            ("AND sk > :n", json!({ "ExclusiveStartKey": build_key("a", 4) }), json!([[5]])),
            ("AND sk >= :n", json!({ "Limit": 2, "ScanIndexForward": false }), json!([[5, 4], [3]])),
            (
                "",
                json!({ "Limit": 4, "FilterExpression": rare_filter, "ProjectionExpression": "sk" }),
                json!([[], [4]]),
            ),
        ] {
            let query = build_query(sort_condition, parameters);
            assert_eq!(json!(read_pages(&fixture, "Query", query.clone()).await), expected_pages, "query={query}");
        }
        let query = build_query("", json!({ "Select": "COUNT", "FilterExpression": rare_filter }));
        assert_eq!(fixture.call_table("Query", query).await.body, json!({ "Count": 1, "ScannedCount": 6 }));
    });
}

#[test]
fn test_page_ends_at_one_megabyte() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for sort_key in 0..4 {
            fixture.put_item(build_key("a", sort_key), json!({ "text": { "S": "x".repeat(400_000) } })).await;
        }
        assert_eq!(read_pages(&fixture, "Scan", json!({})).await, [vec![0, 1, 2], vec![3]]);
    });
}

#[test]
fn test_segments_partition_the_table() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for index in 0..200 {
            fixture.put_item(build_key(&format!("player{}", index / 2), index), json!({})).await;
        }
        for segment_count in [1, 2, 3, 7, 64] {
            let mut sort_keys = Vec::new();
            for segment in 0..segment_count {
                let input = json!({ "Segment": segment, "TotalSegments": segment_count, "Limit": 9 });
                let segment_keys = read_pages(&fixture, "Scan", input).await.concat();
                assert!(segment_keys.len() <= 400 / segment_count + 10, "segment_keys={segment_keys:?}");
                sort_keys.extend(segment_keys);
            }
            sort_keys.sort_unstable();
            assert_eq!(sort_keys, Vec::from_iter(0..200), "segment_count={segment_count}");
        }
    });
}

#[test]
fn test_invalid_page_parameters_are_refused() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let foreign_start = json!({ "Segment": 0, "TotalSegments": 1_000_000, "ExclusiveStartKey": build_key("a", 0) });
        for (operation, input, expected_text) in [
            ("Query", json!({}), "KeyConditionExpression is required"),
            ("Query", build_query("", json!({ "Limit": 0 })), "Limit=0"),
            ("Query", build_query("", json!({ "Segment": 0 })), "Segment: CoppiceDB"),
            ("Query", build_query("", json!({ "FilterExpression": "sk = pk" })), "non-primary key attributes"),
            ("Query", build_query("", json!({ "ExclusiveStartKey": build_key("b", 0) })), "starting key is outside"),
            (
                "Query",
                build_query("", json!({ "ExclusiveStartKey": { "pk": { "S": "a" } } })),
                "starting key is invalid",
            ),
            ("Scan", json!({ "Segment": 0 }), "TotalSegments is required"),
            ("Scan", json!({ "Segment": 2, "TotalSegments": 2 }), "Segment=2 must be from 0 to 1"),
            ("Query", build_query("AND sk > :n", json!({ "ExclusiveStartKey": build_key("a", 1) })), "key is outside"),
            ("Scan", foreign_start, "starting key is outside"),
            ("Scan", json!({ "Select": "SPECIFIC_ATTRIBUTES" }), "ProjectionExpression"),
            ("Scan", json!({ "Select": "COUNT", "ProjectionExpression": "pk" }), "ProjectionExpression"),
            ("Scan", json!({ "Select": "ALL_PROJECTED_ATTRIBUTES" }), "requires an IndexName"),
        ] {
            fixture.call_table(operation, input).await.assert_error("ValidationException", expected_text);
        }
    });
}

#[test]
fn test_filter_ends_its_page_at_the_limit_of_evaluation() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for sort_key in 0..3 {
            fixture.put_item(build_key("a", sort_key), json!({ "t": { "S": "x".repeat(400_000) } })).await;
        }
        let build_scan = |path_count| json!({ "FilterExpression": vec!["t<>u"; path_count].join(" AND ") });
        assert_eq!(read_pages(&fixture, "Scan", build_scan(150)).await, [vec![0, 1], vec![2]]);
        fixture.call_table("Scan", build_scan(400)).await.assert_error("ValidationException", "evaluation_bytes=");
    });
}

#[test]
fn test_large_expressions_end_a_page_of_small_items_at_the_limit_of_evaluation() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for sort_key in 0..100 {
            fixture.put_item(build_key("a", sort_key), json!({ "t": { "S": "x" } })).await;
        }
        let filter_text = ["NOT contains(t, :v)"; 5].join(" AND ");
        let large_filter = json!({
            "FilterExpression": filter_text,
            "ExpressionAttributeValues": { ":v": { "S": "y".repeat(390_000) } },
        });
        let names: serde_json::Map<_, _> =
            (0..30).map(|index| (format!("#n{index}"), json!(format!("{index}{}", "y".repeat(65_000))))).collect();
        let paths = names.keys().fold("sk".to_owned(), |paths, name| format!("{paths},{name}"));
        let large_projection = json!({ "ProjectionExpression": paths, "ExpressionAttributeNames": names });
        for input in [large_filter, large_projection] {
            assert_eq!(read_pages(&fixture, "Scan", input).await, [Vec::from_iter(0..68), Vec::from_iter(68..100)]);
        }
    });
}
