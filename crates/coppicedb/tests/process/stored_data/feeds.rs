//! The index and the stream of an archive's table. Both must give exactly the items of its manifest.

use super::{Server, TABLE_NAME, get_key};
use crate::harness::wait_until;
use serde_json::{Value, json};
use std::collections::BTreeMap;

const INDEX_NAME: &str = "by_gold";

/// Adds the index and the stream to the `request` of CreateTable.
pub fn add_feeds(request: &mut Value) {
    let key_schema =
        json!([{"AttributeName": "weight", "KeyType": "HASH"}, {"AttributeName": "gold", "KeyType": "RANGE"}]);
    request["GlobalSecondaryIndexes"] =
        json!([{"IndexName": INDEX_NAME, "KeySchema": key_schema, "Projection": {"ProjectionType": "ALL"}}]);
    let definitions = ["weight", "gold"].map(|name| json!({"AttributeName": name, "AttributeType": "N"}));
    request["AttributeDefinitions"].as_array_mut().unwrap().extend(definitions);
    request["StreamSpecification"] = json!({"StreamEnabled": true, "StreamViewType": "NEW_AND_OLD_IMAGES"});
}

fn map_by_key(items: &[Value]) -> BTreeMap<String, Value> {
    items.iter().map(|item| (get_key(item).to_string(), item.clone())).collect()
}

impl Server {
    /// `expected_items` must all have the same weight.
    pub(super) fn assert_feeds(&mut self, expected_items: &[Value]) {
        let request = json!({
            "TableName": TABLE_NAME,
            "IndexName": INDEX_NAME,
            "ConsistentRead": true,
            "KeyConditionExpression": "weight = :weight",
            "ExpressionAttributeValues": {":weight": expected_items[0]["weight"]},
        });
        let page = self.client.call_operation("Query", &request).unwrap();
        let entries = page["Items"].as_array().unwrap();
        assert_eq!((entries.len(), map_by_key(entries)), (expected_items.len(), map_by_key(expected_items)));
        assert!(entries.is_sorted_by_key(|entry| entry["gold"]["N"].as_str().unwrap().parse::<u64>().unwrap()));
        wait_until("the stream has every change", || self.replay_stream() == map_by_key(expected_items));
    }

    /// Returns the items that the readable records give, and asserts that their images form chains.
    fn replay_stream(&mut self) -> BTreeMap<String, Value> {
        let mut call_operation = |operation, request| self.client.call_operation(operation, &request).unwrap();
        let arn = call_operation("DescribeTable", json!({"TableName": TABLE_NAME}))["Table"]["LatestStreamArn"].take();
        let description = call_operation("DescribeStream", json!({"StreamArn": arn}))["StreamDescription"].take();
        let mut items = BTreeMap::new();
        for shard in description["Shards"].as_array().unwrap() {
            let request = json!({"StreamArn": arn, "ShardId": shard["ShardId"], "ShardIteratorType": "TRIM_HORIZON"});
            let iterator = call_operation("GetShardIterator", request)["ShardIterator"].take();
            let page = call_operation("GetRecords", json!({"ShardIterator": iterator}));
            for change in page["Records"].as_array().unwrap().iter().map(|record| &record["dynamodb"]) {
                let key = get_key(&change["Keys"]).to_string();
                assert_eq!(items.remove(&key).as_ref(), change.get("OldImage"), "key={key}");
                items.extend(change.get("NewImage").map(|image| (key, image.clone())));
            }
        }
        items
    }
}
