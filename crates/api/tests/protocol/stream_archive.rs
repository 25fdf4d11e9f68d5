//! Readers of a stream whose archive does not answer.

use crate::client::{Fixture, Response, TABLE, build_key, build_table_definition, encode_request, run_test};
use coppicedb_api::ServerConfig;
use coppicedb_protocol::*;
use futures_util::future::join_all;
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};

/// Gives [`TABLE`] a stream of one shard, whose only block of `size_bytes` is in the archive.
async fn add_archived_stream(fixture: &Fixture, size_bytes: u64) {
    fixture.call_successfully("CreateTable", build_table_definition("hidden")).await;
    let mut map = fixture.catalog.borrow_mut();
    let [table, hidden_table] = [TABLE, "hidden"].map(|name| map.tables.values().find(|table| table.name == name));
    let (table, id) = (table.unwrap().clone(), hidden_table.unwrap().id);
    let schema = FeedSchema::Stream(StreamSchema {
        table_name: TABLE.into(),
        key_schema: table.key_schema.clone(),
        created_unix_ms: 1,
        generation_unix_ms: 1,
        parent_unix_ms: None,
        view_type: StreamViewType::KeysOnly,
        shard_count: 1,
        is_sharded_by_hash_key: false,
    });
    let feed = FeedRecord {
        id,
        definition: FeedDefinition { table_id: table.id, name: String::new(), schema, parent_id: None },
        start: FeedBarrier { feed_version: 1, sequence: Some(Timestamp(1)) },
        end: None,
        unfilled_ranges: Vec::new(),
        retention_seconds: 60,
        source_group_id: table.root_group_id,
    };
    map.feeds.set_feed(id, Some(feed.into()));
    map.feeds.archive = Some(Arc::new(StreamArchive {
        location: Location::default(),
        local_retention_seconds: 1,
        deleted_generations: Default::default(),
        errors: Default::default(),
        owners: Vec::new(),
        candidates: Vec::new(),
    }));
    let (after, last) = (StreamPosition(0), StreamPosition::new(Timestamp(10), table.root_group_id));
    let block = StreamBlock { after, last, object_name: "object".into(), offset: 0, size_bytes, checksum: 0 };
    fixture.items.borrow_mut().extend([
        (StreamSeries::Blocks(0).build_key(id, last), StreamEntry::Block(block).to_value().to_item()),
        (StreamSeries::Shard(0).build_key(id, after), StreamEntry::Header(last).to_value().to_item()),
    ]);
    fixture.set_interceptor(|_, request| matches!(request, ClientRequest::Job(_)).then_some(ClientError::TableDropped));
}

async fn call_streams(fixture: &Fixture, operation: &str, input: Value) -> Response {
    let request = String::from_utf8(encode_request(operation, "", input.to_string())).unwrap();
    fixture.send_request(request.replace("DynamoDB_", "DynamoDBStreams_")).await
}

#[test]
fn test_readers_of_a_stalled_archive_leave_memory_for_large_writes() {
    run_test(async {
        let mut config = ServerConfig::new(None);
        config.max_buffered_bytes = 24 << 20;
        let fixture = Fixture::new(config);
        fixture.call_successfully("CreateTable", build_table_definition(TABLE)).await;
        add_archived_stream(&fixture, 256 << 10).await;
        let arn = &call_streams(&fixture, "ListStreams", json!({})).await.body["Streams"][0]["StreamArn"];
        let shard_id = format!("shardId-{:020}-{:08}", 1, 0);
        let input = json!({ "StreamArn": arn, "ShardId": shard_id, "ShardIteratorType": "TRIM_HORIZON" });
        let input = call_streams(&fixture, "GetShardIterator", input).await.body;
        let reads = join_all((0..200).map(|_| call_streams(&fixture, "GetRecords", input.clone())));
        let write = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            fixture.put_item(build_key("a", 0), json!({ "text": { "S": "x".repeat(300_000) } })).await
        };
        for response in tokio::join!(reads, write).0 {
            response.assert_error("InternalServerError", "the stream archive cannot be read: it has not answered");
        }
    });
}
