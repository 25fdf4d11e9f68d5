//! A write follows every transaction that can have been acknowledged before it arrived.

use crate::feeds::{add_index, add_stream, create_streamed_cluster};
use crate::harness::{Cluster, OTHER, ROOT, TABLE, create_add, create_key, create_ledger_key, create_put};
use coppicedb_model::*;
use coppicedb_protocol::*;
use std::time::Duration;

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
        cluster.advance_time(Duration::from_millis(10));
        let vote = cluster.take_vote(request_id);
        assert_eq!(vote.as_ref().map(|vote| matches!(vote, Vote::Yes(_))), Some(is_valid), "vote={vote:?}");
    }
}

#[test]
fn test_write_waits_for_earlier_intents_of_its_hash_key() {
    let cluster = &mut create_streamed_cluster(None, true);
    let [header, line, note, checked] = [0, 1, 2, 3].map(|sort_key| create_key("order", sort_key));
    cluster.write_item(create_put(&checked, 1));
    cluster.prepare_write(create_check(&checked));
    let holder = cluster.prepare_write(create_put(&header, 1));
    cluster.fail_over(ROOT);
    cluster.write_item(create_put(&create_key("another order", 0), 1));
    let attempt = cluster.issue_attempt_id();
    let prepare_id = cluster.submit_prepare(attempt, create_put(&note, 1));
    let write_id = cluster.submit_write(create_put(&line, 1));
    assert_eq!((cluster.take_reply(write_id), cluster.take_vote(prepare_id)), (None, None));
    cluster.commit_key(holder, &header);
    assert!(matches!(cluster.take_reply(write_id), Some(Ok(GroupResponse::Write(Ok(_))))));
    assert!(matches!(cluster.take_vote(prepare_id), Some(Vote::Yes(_))));
}

#[test]
fn test_write_passes_intents_of_its_hash_key_in_a_stream_that_is_sharded_by_item() {
    let cluster = &mut add_stream(None);
    cluster.prepare_write(create_put(&create_key("order", 0), 1));
    cluster.write_item(create_put(&create_key("order", 1), 1));
}

/// Returns a cluster with a key of `ROOT` and a key of `OTHER` that have the same hash key.
fn create_split_hash_key() -> (Cluster, Key, Key) {
    let mut cluster = create_streamed_cluster(None, true);
    let keys = Vec::from_iter((0..40).map(|sort_key| create_key("order", sort_key)));
    keys.iter().for_each(|key| cluster.write_item(create_put(key, 1)));
    for _ in 0..2 {
        let leaves = cluster.list_leaves(ROOT, TABLE);
        let partition_id = leaves.iter().find(|leaf| leaf.range.contains(&keys[39])).unwrap().id;
        cluster.send_command(ROOT, GroupCommand::Split { partition_id });
        cluster.run_for(Duration::from_secs(1));
    }
    cluster.start_migration(&keys[39]);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!([0, 39].map(|index| cluster.find_owner(&keys[index])), [ROOT, OTHER]);
    (cluster, keys[0].clone(), keys[39].clone())
}

/// Submits the only call to another owner. Returns its source, its call id and its request id.
fn submit_owner_call(cluster: &mut Cluster) -> (GroupId, u64, RequestId) {
    assert_eq!(cluster.owner_calls.len(), 1);
    let (source, call_id, request) = cluster.owner_calls.remove(0);
    (source, call_id, cluster.submit_request(if source == ROOT { OTHER } else { ROOT }, request))
}

fn return_owner_result(cluster: &mut Cluster, (source, call_id, request_id): (GroupId, u64, RequestId)) {
    let result = cluster.take_reply(request_id).expect("the other owner waits");
    cluster.call_leader(source, |leader, context| leader.handle_call_result(context, call_id, result));
}

/// Prepares a put of `key`, whose other owner must have no earlier intent of another attempt.
fn prepare_split_put(cluster: &mut Cluster, attempt: AttemptId, key: &Key) {
    let request_id = cluster.submit_prepare(attempt, create_put(key, 2));
    let call = submit_owner_call(cluster);
    return_owner_result(cluster, call);
    assert!(matches!(cluster.take_vote(request_id), Some(Vote::Yes(_))));
}

#[test]
fn test_write_follows_the_intents_and_the_clock_of_another_owner_of_its_hash_key() {
    let (cluster, root_key, other_key) = &mut create_split_hash_key();
    let holder = cluster.issue_attempt_id();
    prepare_split_put(cluster, holder, other_key);
    let write_id = cluster.submit_write(create_put(root_key, 3));
    let (source, call_id, request_id) = submit_owner_call(cluster);
    assert_eq!((cluster.take_reply(write_id), cluster.take_reply(request_id)), (None, None));
    let commit_timestamp = Timestamp(u64::MAX / 2);
    let commit =
        GroupRequest::Commit { attempt: holder, keys: [other_key.clone()].into(), timestamp: commit_timestamp };
    cluster.execute_request(OTHER, commit).unwrap();
    cluster.reset_clock();
    return_owner_result(cluster, (source, call_id, request_id));
    let reply = cluster.take_reply(write_id);
    assert!(
        matches!(&reply, Some(Ok(GroupResponse::Write(Ok(receipt)))) if receipt.timestamp > commit_timestamp),
        "reply={reply:?}"
    );
}

#[test]
fn test_prepare_passes_its_own_intent_at_another_owner_and_yields_to_a_younger_one() {
    let (cluster, root_key, other_key) = &mut create_split_hash_key();
    let (older, younger) = (cluster.issue_attempt_id(), cluster.issue_attempt_id());
    prepare_split_put(cluster, younger, other_key);
    prepare_split_put(cluster, younger, root_key);
    cluster.release_key(younger, root_key);
    let request_id = cluster.submit_prepare(older, create_put(root_key, 3));
    let call = submit_owner_call(cluster);
    assert_eq!(cluster.wounds, [younger]);
    cluster.advance_time(Duration::from_millis(200));
    return_owner_result(cluster, call);
    assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));
}

#[test]
fn test_write_is_refused_if_another_owner_of_its_hash_key_does_not_answer() {
    let (cluster, root_key, _) = &mut create_split_hash_key();
    let write_id = cluster.submit_write(create_put(root_key, 3));
    let (source, call_id, _) = cluster.owner_calls.remove(0);
    cluster
        .call_leader(source, |leader, context| leader.handle_call_result(context, call_id, Err(GroupError::Unknown)));
    assert_eq!(cluster.take_reply(write_id), Some(Err(GroupError::NotReady)));
}

#[test]
fn test_leader_calls_no_other_owner_under_format_version_9() {
    let (cluster, root_key, _) = &mut create_split_hash_key();
    cluster.format_version = 9;
    cluster.write_item(create_put(root_key, 3));
    assert_eq!(cluster.owner_calls.len(), 0);
}

#[test]
fn test_prepare_does_not_wait_behind_a_read_that_its_own_check_blocks() {
    let (cluster, root_key, other_key) = &mut create_split_hash_key();
    let (holder, attempt) = (cluster.issue_attempt_id(), cluster.issue_attempt_id());
    for (attempt, write) in [(holder, create_add(other_key, 1)), (attempt, create_check(other_key))] {
        let request_id = cluster.submit_prepare(attempt, write);
        if !cluster.owner_calls.is_empty() {
            let call = submit_owner_call(cluster);
            return_owner_result(cluster, call);
        }
        assert!(matches!(cluster.take_vote(request_id), Some(Vote::Yes(_))));
    }
    let request_id = cluster.submit_prepare(attempt, create_put(root_key, 3));
    let call = submit_owner_call(cluster);
    let read_id = cluster.submit_read(other_key);
    cluster.commit_key(holder, other_key);
    assert_eq!(cluster.take_reply(read_id), None);
    return_owner_result(cluster, call);
    assert!(matches!(cluster.take_vote(request_id), Some(Vote::Yes(_))));
}
