//! The retry of a BatchWriteItem that a new index has made invalid.

use crate::harness::{Cluster, Sandbox};
use serde_json::{Value, json};

/// The first item's `price` is a string.
fn build_batch(ids: std::ops::Range<u32>) -> Value {
    let get_price = |id| if id == ids.start { json!({"S": "unknown"}) } else { json!({"N": "5"}) };
    let build_put = |id: u32| json!({"PutRequest": {"Item": {"id": {"N": id.to_string()}, "price": get_price(id)}}});
    json!({"RequestItems": {"items": Value::from_iter(ids.clone().map(build_put))}})
}

#[test]
fn test_possible_retry_of_an_invalid_batch_is_refused_only_if_nothing_was_applied() {
    let cluster = Cluster::start_in(Sandbox::new(), "");
    let mut client = cluster.create_client();
    // This SDK can resend a request unchanged, so each of its requests is a possible retry.
    client.user_agent = "aws-sdk-dotnet-coreclr/3.7";
    client.create_table("items");
    let applied_batch = build_batch(0..5);
    let expected_response = Ok(json!({"UnprocessedItems": {}}));
    assert_eq!(client.send_tries("BatchWriteItem", &applied_batch, 1, 1), expected_response);
    let index = json!({
        "IndexName": "offers",
        "KeySchema": [{"AttributeName": "price", "KeyType": "HASH"}],
        "Projection": {"ProjectionType": "KEYS_ONLY"},
    });
    let update = json!({
        "TableName": "items",
        "AttributeDefinitions": [{"AttributeName": "price", "AttributeType": "N"}],
        "GlobalSecondaryIndexUpdates": [{"Create": index}],
    });
    client.call_operation("UpdateTable", &update).unwrap();

    for try_number in [1, 2] {
        assert_eq!(client.send_tries("BatchWriteItem", &applied_batch, 1, try_number), expected_response);
    }
    assert_eq!(client.send_tries("BatchWriteItem", &build_batch(5..10), 2, 1), Err("ValidationException".into()));
    assert_eq!(client.call_operation("Scan", &json!({"TableName": "items"})).unwrap()["Count"], 5);
}
