//! No number of intents or waiting requests makes one log entry large.

use crate::harness::{Cluster, OTHER, ROOT, TABLE, create_add, create_key, create_ledger_key, create_put};
use coppicedb_model::{Item, Key, TableId, Update, WriteKind};
use coppicedb_protocol::*;
use std::{sync::Arc, time::Duration};

const PADDING_BYTES: usize = 400_000;
/// A full batch, and one more item.
const MAX_ENTRY_BYTES: usize = 1_500_000;

pub fn create_large_put(key: &Key) -> ItemWrite {
    let json = format!(r#"{{"gold":{{"N":"0"}},"padding":{{"S":"{}"}}}}"#, "x".repeat(PADDING_BYTES));
    let mut write = create_put(key, 0);
    write.action.kind = WriteKind::Put(Item::from_json(&json).unwrap());
    write
}

fn create_keys(key_count: u32) -> Vec<Key> {
    (0..key_count).map(|index| create_key("player", index)).collect()
}

fn assert_entries_are_bounded(cluster: &Cluster) {
    assert!(cluster.largest_entry_bytes <= MAX_ENTRY_BYTES, "largest_entry_bytes={}", cluster.largest_entry_bytes);
}

#[test]
fn test_seal_waits_for_large_intents_and_is_aborted_if_they_remain() {
    let mut cluster = Cluster::new();
    let keys = create_keys(30);
    let attempts: Vec<_> = keys.iter().map(|key| cluster.prepare_write(create_large_put(key))).collect();
    cluster.start_migration(&keys[0]);
    cluster.run_for(Duration::from_secs(11));
    assert_eq!((cluster.find_owner(&keys[0]), cluster.counters.aborted_migration_count), (ROOT, 1));

    cluster.start_migration(&keys[0]);
    cluster.run_for(Duration::from_secs(1));
    attempts.iter().zip(&keys).skip(1).for_each(|(attempt, key)| cluster.release_key(*attempt, key));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.find_owner(&keys[0]), OTHER);
    assert!(cluster.probe_key(attempts[0], &keys[0]));
    assert_entries_are_bounded(&cluster);
}

#[test]
fn test_writes_that_waited_for_one_item_are_spread_over_entries() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 0);
    let holder = cluster.prepare_write(create_put(&key, 0));
    let request_ids = [(); 20].map(|()| cluster.submit_write(create_large_put(&key)));
    cluster.commit_key(holder, &key);
    cluster.advance_time(Duration::from_millis(1));
    for request_id in request_ids {
        assert!(matches!(cluster.take_reply(request_id), Some(Ok(GroupResponse::Write(Ok(_))))));
    }
    assert_entries_are_bounded(&cluster);
}

#[test]
fn test_commit_of_small_updates_to_large_items_is_spread_over_entries() {
    let mut cluster = Cluster::new();
    let keys = create_keys(10);
    keys.iter().for_each(|key| cluster.write_item(create_large_put(key)));
    let attempt = cluster.issue_attempt_id();
    let ledger_key = create_ledger_key("token");
    let writes = keys.iter().map(|key| create_add(key, 1)).collect();
    let prepare =
        Prepare { attempt, priority: attempt, ledger_key, ledger_write: None, writes, read_lock_timeout: None };
    let request_id = cluster.submit_request(ROOT, GroupRequest::Prepare(prepare));
    let Some(Vote::Yes(timestamp)) = cluster.take_vote(request_id) else { panic!("the prepare has failed") };
    let commit = cluster.submit_request(ROOT, GroupRequest::Commit { attempt, keys: keys[..].into(), timestamp });
    let read = cluster.submit_read(&keys[9]);
    cluster.advance_time(Duration::from_millis(1));
    assert_eq!(cluster.take_reply(commit), Some(Ok(GroupResponse::Done)));
    assert_eq!(cluster.take_item(read).unwrap().get_attribute("gold").unwrap().as_i64(), Some(1));
    assert_entries_are_bounded(&cluster);
}

#[test]
fn test_old_intents_are_logged_again_over_several_entries() {
    let mut cluster = Cluster::new();
    let keys = create_keys(11);
    let values = format!(r#"{{":padding":{{"S":"{}"}}}}"#, "x".repeat(PADDING_BYTES));
    for key in &keys[1..] {
        let mut write = create_put(key, 0);
        write.action.kind = WriteKind::Update(Update::parse("SET padding = :padding", "{}", &values).unwrap());
        cluster.prepare_write(write);
    }
    for _ in 0..50 {
        let attempt = cluster.prepare_write(create_put(&keys[0], 0));
        cluster.release_key(attempt, &keys[0]);
    }
    cluster.advance_time(Duration::from_secs(3));
    assert!((10..20).contains(&cluster.counters.relogged_intent_count), "counters={:?}", cluster.counters);
    assert_entries_are_bounded(&cluster);
}

#[test]
fn test_vote_reports_returned_items_beyond_its_limit_as_errors() {
    let mut cluster = Cluster::new();
    let keys = create_keys(100);
    keys.iter().for_each(|key| cluster.write_item(create_large_put(key)));
    let attempt = cluster.issue_attempt_id();
    let ledger_key = create_ledger_key("token");
    let mut writes: Vec<_> = keys.iter().map(|key| create_add(key, -1)).collect();
    writes.iter_mut().for_each(|write| write.returned_items.old_on_failure = true);
    let prepare =
        Prepare { attempt, priority: attempt, ledger_key, ledger_write: None, writes, read_lock_timeout: None };
    let response = cluster.execute_request(ROOT, GroupRequest::Prepare(prepare)).unwrap();
    assert!((10 * PADDING_BYTES..=4 << 20).contains(&response.count_item_bytes()));
    let GroupResponse::Vote(Vote::No(rejections, _)) = response else { panic!("the conditions are false") };
    assert!(rejections[99].as_ref().unwrap().failure.to_string().contains("exceed size_bytes=4194304"));
}

#[test]
fn test_events_behind_an_old_intent_are_deleted_over_several_entries() {
    let mut cluster = Cluster::new();
    let keys = create_keys(2);
    let old_attempt = cluster.prepare_write(create_put(&keys[0], 0));
    for _ in 0..50_000 {
        let attempt = cluster.prepare_write(create_put(&keys[1], 0));
        cluster.release_key(attempt, &keys[1]);
    }
    cluster.release_key(old_attempt, &keys[0]);
    cluster.advance_time(Duration::from_secs(1));
    assert!(cluster.count_stored_records() < 10);
    assert_entries_are_bounded(&cluster);
}

#[test]
fn test_retry_records_of_one_item_take_a_bounded_multiple_of_its_size() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 0);
    cluster.write_item(create_large_put(&key));
    let mut write = create_add(&key, 1);
    write.returned_items.new = true;
    (0..200).for_each(|_| cluster.write_item(write.clone()));
    let size_bytes = cluster.count_stored_bytes();
    assert!(size_bytes < 170 * PADDING_BYTES, "size_bytes={size_bytes}");
}

/// Returns a cluster whose table has `feed_count` feeds that capture its changes.
pub fn create_captured_cluster(feed_count: u32, schema: Option<FeedSchema>) -> Cluster {
    let mut cluster = crate::feeds::add_index(Cluster::new());
    let map = &mut cluster.map;
    let mut feed = (**map.feeds.iterate_table_feeds(TABLE).next().unwrap()).clone();
    feed.definition.schema = schema.unwrap_or(feed.definition.schema);
    for id in (feed.id.0..).take(feed_count as usize).map(TableId) {
        map.tables.insert(id, Arc::new(TableRecord { id, ..(*map.tables[&feed.id]).clone() }));
        map.feeds.set_feed(id, Some(Arc::new(FeedRecord { id, ..feed.clone() })));
        map.next_table_id = TableId(id.0 + 1);
    }
    cluster
}

#[test]
fn test_load_into_a_table_with_many_indexes_is_spread_over_entries() {
    let mut cluster = create_captured_cluster(25, None);
    let json = format!(r#"{{"gold":{{"N":"0"}},"padding":{{"S":"{}"}}}}"#, "x".repeat(1_000));
    let items = create_keys(1_000).into_iter().map(|key| (key, Item::from_json(&json).unwrap())).collect();
    let response = cluster.execute_request(ROOT, GroupRequest::Archive(Box::new(ArchiveRequest::Load(items))));
    let Ok(GroupResponse::Archive(response)) = response else { panic!("response={response:?}") };
    assert!(matches!(*response, ArchiveResponse::Loaded { item_count: 1.. }), "response={response:?}");
    assert_entries_are_bounded(&cluster);
}

/// Release 0.2.0 let a table have 40 such streams.
#[test]
fn test_write_is_refused_while_too_many_streams_would_capture_it() {
    let schema = StreamSchema {
        table_name: "items".into(),
        key_schema: Cluster::new().map.tables[&TABLE].key_schema.clone(),
        created_unix_ms: 1,
        generation_unix_ms: 1,
        parent_unix_ms: None,
        view_type: StreamViewType::NewAndOldImages,
        shard_count: 1,
        is_sharded_by_hash_key: false,
    };
    for (stream_count, is_refusal_expected) in [(4, false), (5, true)] {
        let mut cluster = create_captured_cluster(stream_count, Some(FeedSchema::Stream(schema.clone())));
        let write = create_put(&create_key("player", 0), 0);
        let attempt = cluster.issue_attempt_id();
        for request_id in [cluster.submit_write(write.clone()), cluster.submit_prepare(attempt, write)] {
            let is_refused = matches!(cluster.take_reply(request_id), Some(Err(GroupError::Overloaded(_))));
            assert_eq!(is_refused, is_refusal_expected, "stream_count={stream_count}");
        }
    }
}

#[test]
fn test_small_transaction_queues_no_copy_of_each_large_item_for_each_index() {
    let mut cluster = create_captured_cluster(20, None);
    let keys = create_keys(10);
    keys.iter().for_each(|key| cluster.write_item(create_large_put(key)));
    let initial_bytes = cluster.count_stored_bytes();
    let attempt = cluster.issue_attempt_id();
    let ledger_key = create_ledger_key("token");
    let writes = keys.iter().map(|key| create_add(key, 1)).collect();
    let prepare =
        Prepare { attempt, priority: attempt, ledger_key, ledger_write: None, writes, read_lock_timeout: None };
    let request_id = cluster.submit_request(ROOT, GroupRequest::Prepare(prepare));
    let Some(Vote::Yes(timestamp)) = cluster.take_vote(request_id) else { panic!("the prepare has failed") };
    cluster.submit_request(ROOT, GroupRequest::Commit { attempt, keys: keys[..].into(), timestamp });
    cluster.advance_time(Duration::from_millis(1));
    let queued_bytes = cluster.count_stored_bytes() - initial_bytes;
    assert!(queued_bytes <= 16 << 20, "queued_bytes={queued_bytes}");
}
