//! The calls with which other tests use a stream, and its consumers after a rollback or at the end of a shard.

use crate::client::{Client, send_get};
use crate::harness::{PEER_PORT_OFFSET, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, process::Command};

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

/// A consumer of the changes of one item.
#[derive(Clone)]
struct ItemConsumer {
    /// One for each shard.
    iterators: Vec<Value>,
    /// The index of the item's shard, and the sequence number of its latest record.
    checkpoint: (usize, Value),
}

impl ItemConsumer {
    /// Changes the item, and reads until the next record.
    fn follow_change(&mut self, client: &mut Client, revision: u32) -> Result<(), String> {
        let item = json!({"id": {"N": "1"}, "revision": {"N": revision.to_string()}});
        client.call_operation("PutItem", &json!({"TableName": "items", "Item": item})).unwrap();
        let mut result = None;
        wait_until("a shard returns a record or an error", || {
            for (index, iterator) in self.iterators.iter_mut().enumerate() {
                match client.call_operation("GetRecords", &json!({ "ShardIterator": iterator })) {
                    Ok(mut page) => {
                        *iterator = page["NextShardIterator"].take();
                        if let Some(record) = page["Records"].as_array().unwrap().last() {
                            self.checkpoint = (index, record["dynamodb"]["SequenceNumber"].clone());
                            result.get_or_insert(Ok(()));
                        }
                    }
                    Err(error) => result = Some(Err(error)),
                }
            }
            result.is_some()
        });
        result.unwrap()
    }
}

fn open_latest(client: &mut Client, arn: &Value, shard: &Value) -> Result<Value, String> {
    let input = json!({ "StreamArn": arn, "ShardId": shard["ShardId"], "ShardIteratorType": "LATEST" });
    client.call_operation("GetShardIterator", &input).map(|mut response| response["ShardIterator"].take())
}

#[test]
fn test_consumer_continues_after_a_restart_and_fails_after_a_rollback() {
    let sandbox = Sandbox::new();
    let start_node = || {
        let node = sandbox.spawn_node(0, &format!("--join 127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET));
        wait_until("the node listens", || send_get(&sandbox.get_url(0), "/health").is_some());
        node
    };
    let copy_directory = |source: &str, destination: &str| {
        let paths = [source, destination].map(|name| sandbox.get_path(name));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    };
    let mut node = start_node();
    sandbox.expect_success(&format!("init --endpoint {}", sandbox.get_url(0)));
    let client = &mut Client::new(vec![sandbox.get_url(0)]);
    client.create_table("items");
    let arn = client.enable_stream("items");
    let description = client.call_operation("DescribeStream", &json!({ "StreamArn": arn })).unwrap();
    let shards = description["StreamDescription"]["Shards"].as_array().unwrap();
    let open_shard = |client: &mut Client, index: usize, sequence_number: &Value| {
        let input = json!({
            "StreamArn": arn,
            "ShardId": shards[index]["ShardId"],
            "ShardIteratorType": "AFTER_SEQUENCE_NUMBER",
            "SequenceNumber": sequence_number,
        });
        client.call_operation("GetShardIterator", &input).map(|mut response| response["ShardIterator"].take())
    };
    let iterators = shards.iter().enumerate().map(|(index, shard)| {
        open_shard(client, index, &shard["SequenceNumberRange"]["StartingSequenceNumber"]).unwrap()
    });
    let mut consumer = ItemConsumer { iterators: iterators.collect(), checkpoint: (0, Value::Null) };
    consumer.follow_change(client, 1).unwrap();

    // The snapshot of a running node has the epoch of the later changes.
    node.send_signal(Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(1));
    copy_directory("node-0", "snapshot");
    node.send_signal(Signal::CONT);
    let consumer_at_snapshot = consumer.clone();
    consumer.follow_change(client, 2).unwrap();
    let consumer_in_same_epoch = consumer.clone();
    node.signal_and_wait(Signal::KILL);
    node = start_node();
    consumer.follow_change(client, 3).unwrap();
    open_shard(client, consumer.checkpoint.0, &consumer_in_same_epoch.checkpoint.1).unwrap();
    // The epoch of these iterators starts at a version that the restored map does not reach.
    (0..10).for_each(|number| client.create_table(&format!("later-{number}")));
    node.signal_and_wait(Signal::KILL);
    node = start_node();
    consumer.follow_change(client, 3_000).unwrap();
    let iterators = shards.iter().map(|shard| open_latest(client, &arn, shard).unwrap()).collect();
    let consumer_without_record = ItemConsumer { iterators, ..consumer.clone() };

    node.signal_and_wait(Signal::KILL);
    fs::remove_dir_all(sandbox.get_path("node-0")).unwrap();
    copy_directory("snapshot", "node-0");
    sandbox.remove_restart_markers();
    let _node = start_node();
    assert_eq!({ consumer_at_snapshot }.follow_change(client, 4), Ok(()));
    for mut consumer in [consumer_in_same_epoch, consumer, consumer_without_record] {
        let error = open_shard(client, consumer.checkpoint.0, &consumer.checkpoint.1).unwrap_err();
        assert!(error.contains("ValidationException"), "error={error}");
        let error = consumer.follow_change(client, 5).unwrap_err();
        assert!(error.contains("ValidationException"), "error={error}");
    }
}

#[test]
fn test_consumer_of_a_shard_that_a_rollback_has_undone_is_not_told_to_skip_it() {
    let sandbox = Sandbox::new();
    let start_node = || {
        let node = sandbox.spawn_node(0, &format!("--join 127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET));
        wait_until("the node listens", || send_get(&sandbox.get_url(0), "/health").is_some());
        node
    };
    let mut node = start_node();
    sandbox.expect_success(&format!("init --endpoint {}", sandbox.get_url(0)));
    let client = &mut Client::new(vec![sandbox.get_url(0)]);
    client.create_table("items");
    let arn = client.enable_stream("items");
    node.signal_and_wait(Signal::TERM);
    let [directory, snapshot] = ["node-0", "snapshot"].map(|name| sandbox.get_path(name));
    assert!(Command::new("cp").arg("-a").args([&directory, &snapshot]).status().unwrap().success());

    node = start_node();
    client.wait_for_stream("items");
    sandbox.expect_success(&format!("admin set-stream items --shards 16 --endpoint {}", sandbox.get_url(0)));
    let mut child = None;
    wait_until("the stream has a child shard", || {
        let description = client.call_operation("DescribeStream", &json!({ "StreamArn": arn })).unwrap();
        let shards = description["StreamDescription"]["Shards"].as_array().unwrap();
        child = shards.iter().find(|shard| shard["ParentShardId"].is_string()).cloned();
        child.is_some()
    });
    let child = child.unwrap();
    let input = json!({
        "StreamArn": arn,
        "ShardId": child["ShardId"],
        "ShardIteratorType": "AT_SEQUENCE_NUMBER",
        "SequenceNumber": child["SequenceNumberRange"]["StartingSequenceNumber"],
    });
    let iterator = client.call_operation("GetShardIterator", &input).unwrap();

    node.signal_and_wait(Signal::KILL);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(&snapshot, &directory).unwrap();
    sandbox.remove_restart_markers();
    let _node = start_node();
    for (operation, input) in [("GetShardIterator", input), ("GetRecords", iterator)] {
        let error = client.call_operation(operation, &input).unwrap_err();
        assert!(error.contains("ValidationException"), "operation={operation}, error={error}");
    }
    let error = open_latest(client, &arn, &child).unwrap_err();
    assert!(error.contains("ResourceNotFoundException"), "error={error}");
}

#[test]
fn test_latest_iterator_is_issued_while_its_shard_ends() {
    let sandbox = Sandbox::new();
    let _node = sandbox.spawn_node(0, &format!("--join 127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET));
    wait_until("the node listens", || send_get(&sandbox.get_url(0), "/health").is_some());
    sandbox.expect_success(&format!("init --endpoint {}", sandbox.get_url(0)));
    let client = &mut Client::new(vec![sandbox.get_url(0)]);
    client.create_table("items");
    let arn = client.enable_stream("items");
    let description = client.call_operation("DescribeStream", &json!({ "StreamArn": arn })).unwrap();
    let is_disabled = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for shard in description["StreamDescription"]["Shards"].as_array().unwrap() {
            scope.spawn(|| {
                let mut consumer_client = Client::new(vec![sandbox.get_url(0)]);
                while !is_disabled.load(Ordering::Relaxed) {
                    open_latest(&mut consumer_client, &arn, shard).unwrap();
                }
                let errors = consumer_client.retried_errors;
                assert!(!errors.iter().any(|error| error.to_string().contains("cannot be read")), "errors={errors:?}");
            });
        }
        let input = json!({ "TableName": "items", "StreamSpecification": { "StreamEnabled": false } });
        let result = client.call_operation("UpdateTable", &input);
        is_disabled.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}
