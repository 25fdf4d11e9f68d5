//! The calls with which other tests use a stream.

use crate::client::Client;
use crate::harness::wait_until;
use serde_json::{Value, json};

impl Client {
    pub fn describe_table(&mut self, table_name: &str) -> Value {
        self.call_operation("DescribeTable", &json!({ "TableName": table_name })).unwrap()["Table"].take()
    }

    /// Returns the ARN of the table's latest stream, once that is enabled or disabled.
    pub fn wait_for_stream(&mut self, table_name: &str) -> Value {
        wait_until("the table is active", || self.describe_table(table_name)["TableStatus"] == "ACTIVE");
        self.describe_table(table_name)["LatestStreamArn"].take()
    }

    /// Returns the ARN of a new stream with only keys.
    pub fn enable_stream(&mut self, table_name: &str) -> Value {
        let specification = json!({ "StreamEnabled": true, "StreamViewType": "KEYS_ONLY" });
        self.call_operation("UpdateTable", &json!({ "TableName": table_name, "StreamSpecification": specification }))
            .unwrap();
        self.wait_for_stream(table_name)
    }

    /// Returns the sorted values of the key `id` in the records of a stream that is disabled.
    pub fn read_stream_ids(&mut self, arn: &Value) -> Vec<u32> {
        let description = self.call_operation("DescribeStream", &json!({ "StreamArn": arn })).unwrap();
        let mut ids = Vec::new();
        for shard in description["StreamDescription"]["Shards"].as_array().unwrap() {
            let input = json!({ "StreamArn": arn, "ShardId": shard["ShardId"], "ShardIteratorType": "TRIM_HORIZON" });
            let mut iterator = self.call_operation("GetShardIterator", &input).unwrap()["ShardIterator"].take();
            wait_until("the shard ends", || {
                let mut page = self.call_operation("GetRecords", &json!({ "ShardIterator": iterator })).unwrap();
                let keys = page["Records"].as_array().unwrap().iter().map(|record| &record["dynamodb"]["Keys"]);
                ids.extend(keys.map(|key| key["id"]["N"].as_str().unwrap().parse::<u32>().unwrap()));
                iterator = page["NextShardIterator"].take();
                iterator.is_null()
            });
        }
        ids.sort_unstable();
        ids
    }

    /// Checks that a table which a job has filled from a table with a stream has none, and never had one.
    pub fn assert_no_stream(&mut self, table_name: &str) {
        let description = self.describe_table(table_name);
        assert!(
            ["StreamSpecification", "LatestStreamArn"].iter().all(|name| description[name].is_null()),
            "{description}"
        );
        assert_eq!(
            self.call_operation("ListStreams", &json!({ "TableName": table_name })),
            Ok(json!({ "Streams": [] }))
        );
    }
}
