//! The queues of a table's indexes share one copy of a large item, and deliver what they would without that.

use crate::entry_sizes::{create_captured_cluster, create_large_put};
use crate::harness::{Cluster, ROOT, TABLE, create_add, create_delete, create_key};
use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute, KeyType, TableId};
use coppicedb_protocol::*;
use std::time::Duration;

const ITEM_BYTES: usize = 400_000;

fn list_feed_ids(cluster: &Cluster) -> Vec<TableId> {
    cluster.map.feeds.iterate_table_feeds(TABLE).map(|feed| feed.id).collect()
}

fn call_root(cluster: &mut Cluster, request: FeedRequest) -> FeedResponse {
    match cluster.execute_request(ROOT, GroupRequest::Feed(Box::new(request))) {
        Ok(GroupResponse::Feed(response)) => *response,
        result => panic!("result={result:?}"),
    }
}

/// Reads and acknowledges the queue of `feed_id`, and returns the writes of each batch.
fn drain_queue(cluster: &mut Cluster, feed_id: TableId) -> Vec<Vec<FeedWrites>> {
    let mut batches = Vec::new();
    loop {
        let request = FeedRequest::ReadQueue { feed_id, after: Timestamp(0), through: Timestamp(u64::MAX) };
        let FeedResponse::Batch(batch) = call_root(cluster, request) else { panic!("the response is no batch") };
        let (sequences, writes): (Vec<_>, Vec<_>) = batch.records.into_iter().unzip();
        if sequences.is_empty() {
            return batches;
        }
        // An acknowledgment can arrive twice.
        for _ in 0..2 {
            call_root(cluster, FeedRequest::AcknowledgeQueue { feed_id, sequences: sequences.clone() });
        }
        batches.push(writes);
    }
}

/// Puts, updates and deletes a large item.
fn change_large_item(cluster: &mut Cluster) {
    let key = create_key("player", 0);
    cluster.write_item(create_large_put(&key));
    let attempt = cluster.prepare_write(create_add(&key, 1));
    cluster.commit_key(attempt, &key);
    cluster.write_item(create_delete(&key));
}

#[test]
fn test_queues_deliver_the_same_batches_as_under_format_version_9_and_free_the_item() {
    let include = |name: &str| IndexProjection::Include(vec![name.into()]);
    let cases =
        [(1, IndexProjection::All, 2), (5, IndexProjection::All, 2), (5, include("padding"), 2), (5, include("x"), 0)];
    for (index_count, projection, expected_copy_count) in cases {
        let hash_attributes = vec![KeyAttribute { name: "gold".into(), key_type: KeyType::Number }];
        let schema = FeedSchema::Index(IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection });
        let [unshared_batches, shared_batches] = [9, 10].map(|format_version| {
            let mut cluster = create_captured_cluster(index_count, Some(schema.clone()));
            cluster.format_version = format_version;
            change_large_item(&mut cluster);
            let factor = if format_version == 9 { index_count as usize } else { 1 };
            assert_eq!(cluster.count_stored_bytes() / ITEM_BYTES, expected_copy_count * factor, "schema={schema:?}");
            let drain = |(index, feed_id)| {
                // A new leader knows the size of no record.
                (index == 2).then(|| cluster.fail_over(ROOT));
                drain_queue(&mut cluster, feed_id)
            };
            let feed_ids = (2..2 + index_count).map(TableId);
            let batches: Vec<_> = feed_ids.enumerate().map(drain).collect();
            assert!(cluster.count_stored_bytes() < 10_000, "schema={schema:?}");
            batches
        });
        assert!(shared_batches == unshared_batches && !shared_batches[0].is_empty(), "schema={schema:?}");
    }
}

#[test]
fn test_item_is_freed_once_its_last_holders_are_deleted() {
    for should_fail_over in [false, true] {
        let mut cluster = create_captured_cluster(3, None);
        change_large_item(&mut cluster);
        let feed_ids = list_feed_ids(&cluster);
        for (&feed_id, expected_copy_count) in feed_ids[..2].iter().zip([2, 0]) {
            cluster.map.tables.remove(&feed_id);
            cluster.map.feeds.set_feed(feed_id, None);
            should_fail_over.then(|| cluster.fail_over(ROOT));
            cluster.run_for(Duration::from_secs(1));
            assert_eq!(cluster.count_stored_bytes() / ITEM_BYTES, expected_copy_count);
            assert_eq!(drain_queue(&mut cluster, feed_ids[2]).is_empty(), expected_copy_count == 0);
        }
    }
}

/// Returns the number of copies of one large item that 20 indexes make a group store, and deliver.
fn count_item_copies(format_version: u32) -> (usize, usize) {
    let mut cluster = create_captured_cluster(20, None);
    cluster.format_version = format_version;
    cluster.write_item(create_large_put(&create_key("player", 0)));
    let stored_bytes = cluster.count_stored_bytes();
    let batches = list_feed_ids(&cluster).into_iter().flat_map(|feed_id| drain_queue(&mut cluster, feed_id));
    let delivered_bytes: usize = batches.flatten().flatten().filter_map(|(_, payload)| Some(payload?.len())).sum();
    (stored_bytes / ITEM_BYTES, delivered_bytes / ITEM_BYTES)
}

#[test]
#[should_panic(expected = "known issue 661")]
fn test_change_stores_no_copy_for_each_index_before_an_upgrade_is_finalized() {
    let (stored_count, _) = count_item_copies(9);
    assert!(stored_count <= 2, "known issue 661: stored_count={stored_count}");
}

/// All indexes have their keys in one group here, so one copy could serve them.
#[test]
#[should_panic(expected = "known issue 661")]
fn test_change_delivers_no_copy_for_each_index() {
    let (stored_count, delivered_count) = count_item_copies(10);
    assert_eq!(stored_count, 2);
    assert!(delivered_count <= 2, "known issue 661: delivered_count={delivered_count}");
}
