//! The size of requests with the parameters that predate expressions.

use crate::client::{Fixture, TABLE, build_key, run_test};
use serde_json::json;

#[test]
fn test_long_legacy_list_is_refused_before_its_translation() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let input = json!({ "TableName": TABLE, "Key": build_key("a", 1), "AttributesToGet": vec!["a"; 100_000] });
        fixture.call_operation("GetItem", input).await.assert_error("ValidationException", "length of AttributesToGet");
    });
}

#[test]
fn test_item_with_the_longest_json_can_have_a_legacy_condition() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut item = build_key("a", 1);
        item["list"] = json!({ "L": vec![json!({ "S": "" }); 400_000] });
        let input = json!({ "TableName": TABLE, "Item": item, "Expected": { "list": { "Exists": false } } });
        fixture.call_successfully("PutItem", input).await;
    });
}
