//! A write follows every transaction that can have been acknowledged before it arrived.

use crate::feeds::{add_index, add_stream};
use crate::harness::{Cluster, ROOT, create_add, create_key, create_ledger_key, create_put};
use coppicedb_model::*;
use coppicedb_protocol::*;

fn create_check(key: &Key) -> ItemWrite {
    let write = create_add(key, 0);
    ItemWrite { action: WriteAction { kind: WriteKind::Check, ..write.action }, ..write }
}

fn create_string_update(key: &Key, name: &str, size_bytes: usize) -> ItemWrite {
    let values = format!(r#"{{":s":{{"S":"{}"}}}}"#, "x".repeat(size_bytes));
    let kind = WriteKind::Update(Update::parse(&format!("SET {name} = :s"), "{}", &values).unwrap());
    ItemWrite { action: WriteAction { kind, condition: None }, ..create_put(key, 0) }
}

fn submit_writes(cluster: &mut Cluster, attempt: AttemptId, writes: Vec<ItemWrite>) -> RequestId {
    let ledger_key = create_ledger_key("token");
    let prepare =
        Prepare { attempt, priority: attempt, ledger_key, ledger_write: None, writes, read_lock_timeout: None };
    cluster.submit_request(ROOT, GroupRequest::Prepare(prepare))
}

#[test]
fn test_update_waits_for_a_prepared_update_on_a_table_with_a_feed() {
    let key = create_key("player", 0);
    for cluster in &mut [add_index(Cluster::new()), add_stream(None)] {
        cluster.write_item(create_put(&key, 1));
        for write in [create_add(&key, 10), create_string_update(&key, "shipped", 1)] {
            let holder = cluster.prepare_write(create_add(&key, 1));
            let write_id = cluster.submit_write(write.clone());
            assert_eq!(cluster.take_reply(write_id), None);
            cluster.commit_key(holder, &key);
            assert!(matches!(cluster.take_reply(write_id), Some(Ok(GroupResponse::Write(Ok(_))))));

            let holder = cluster.prepare_write(create_add(&key, 1));
            let attempt = cluster.issue_attempt_id();
            let prepare_id = cluster.submit_prepare(attempt, write);
            assert_eq!(cluster.take_vote(prepare_id), None);
            cluster.commit_key(holder, &key);
            assert!(matches!(cluster.take_vote(prepare_id), Some(Vote::Yes(_))));
            cluster.commit_key(attempt, &key);
        }
    }
}

#[test]
fn test_checks_share_an_item_with_one_update_on_a_table_with_a_feed() {
    let (cluster, key) = (&mut add_stream(None), create_key("player", 0));
    cluster.write_item(create_put(&key, 1));
    cluster.prepare_write(create_check(&key));
    cluster.write_item(create_add(&key, 1));
    cluster.prepare_write(create_add(&key, 1));
    cluster.prepare_write(create_check(&key));
}

#[test]
fn test_updates_share_an_item_after_its_stream_has_ended() {
    let cluster = &mut add_stream(Some(FeedBarrier { feed_version: 2, sequence: Some(Timestamp(1)) }));
    let key = create_key("player", 0);
    cluster.write_item(create_put(&key, 1));
    cluster.prepare_write(create_add(&key, 1));
    cluster.prepare_write(create_add(&key, 1));
}

#[test]
fn test_size_limit_of_a_transaction_includes_a_prepared_update() {
    // Ten other items leave about 194,000 bytes of the limit.
    for (old_bytes, new_bytes, is_valid) in [(200_000, 190_000, true), (190_000, 200_000, false)] {
        let cluster = &mut Cluster::new();
        let keys = Vec::from_iter((0..11).map(|sort_key| create_key("player", sort_key)));
        for key in &keys[1..] {
            cluster.write_item(create_string_update(key, "body", 400_000));
        }
        cluster.write_item(create_string_update(&keys[0], "body", 180_000));
        cluster.write_item(create_string_update(&keys[0], "tail", old_bytes - 180_000));
        let holder = cluster.prepare_write(create_string_update(&keys[0], "tail", new_bytes - 180_000));
        let attempt = cluster.issue_attempt_id();
        let writes = keys.iter().map(|key| create_string_update(key, "flag", 1)).collect();
        let request_id = submit_writes(cluster, attempt, writes);
        cluster.commit_key(holder, &keys[0]);
        cluster.advance_time(std::time::Duration::from_millis(10));
        let vote = cluster.take_vote(request_id);
        assert_eq!(vote.as_ref().map(|vote| matches!(vote, Vote::Yes(_))), Some(is_valid), "vote={vote:?}");
    }
}
