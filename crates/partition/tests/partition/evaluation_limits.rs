//! The work of evaluating expressions is bounded for a request and for a turn.

use crate::harness::*;
use coppicedb_model::{Condition, Item, Key, Update, WriteFailure, WriteKind};
use coppicedb_protocol::*;
use std::time::Duration;

/// Returns items whose attribute `a` has 400,000 bytes, so that 335 paths to it fit the limit.
fn create_large_items(item_count: u32) -> (Cluster, Vec<Key>) {
    let mut cluster = Cluster::new();
    let item = Item::from_json(&format!(r#"{{"a":{{"S":"{}"}},"b":{{"S":"x"}}}}"#, "x".repeat(400_000))).unwrap();
    let keys: Vec<_> = (0..item_count).map(|index| create_key("player", index)).collect();
    for key in &keys {
        let mut write = create_put(key, 0);
        write.action.kind = WriteKind::Put(item.clone());
        cluster.write_item(write);
    }
    (cluster, keys)
}

/// Returns a check whose true condition has `path_count` paths to `attribute`.
fn create_check(key: &Key, attribute: &str, path_count: usize) -> ItemWrite {
    let mut write = create_delete(key);
    let text = vec![format!("{attribute}<>:n"); path_count].join(" AND ");
    write.action.condition = Some(Condition::parse(&text, r#"{":n":{"N":"1"}}"#).unwrap());
    write.action.kind = WriteKind::Check;
    write
}

fn is_over_limit(rejection: &WriteRejection) -> bool {
    matches!(&rejection.failure, WriteFailure::Invalid(message) if message.contains("evaluation_bytes="))
}

#[test]
fn test_write_beyond_the_limit_is_rejected_and_paths_to_small_attributes_are_not() {
    let (mut cluster, keys) = create_large_items(1);
    cluster.write_item(create_check(&keys[0], "b", 400));
    let request_id = cluster.submit_write(create_check(&keys[0], "a", 400));
    let reply = cluster.take_reply(request_id);
    assert!(
        matches!(&reply, Some(Ok(GroupResponse::Write(Err(rejection)))) if is_over_limit(rejection)),
        "reply={reply:?}"
    );
}

#[test]
fn test_prepare_takes_a_turn_for_each_expensive_action_and_sees_changes_between_them() {
    for is_changed in [false, true] {
        let (mut cluster, keys) = create_large_items(3);
        let attempt = cluster.issue_attempt_id();
        let writes = keys.iter().map(|key| create_check(key, "a", 200)).collect();
        let ledger_key = create_ledger_key("token");
        let prepare =
            Prepare { attempt, priority: attempt, ledger_key, ledger_write: None, writes, read_lock_timeout: None };
        let request_id = cluster.submit_request(ROOT, GroupRequest::Prepare(prepare));
        if is_changed {
            let mut write = create_put(&keys[0], 0);
            write.action.kind = WriteKind::Put(Item::from_json(r#"{"a":{"N":"1"}}"#).unwrap());
            cluster.write_item(write);
        }
        for _ in 0..2 {
            assert_eq!(cluster.take_vote(request_id), None);
            cluster.advance_time(Duration::from_micros(1));
        }
        assert_eq!(cluster.take_vote(request_id).map(|vote| matches!(vote, Vote::No(..))), Some(is_changed));
    }
}

#[test]
fn test_expensive_write_waits_for_the_next_turn_while_commits_and_cheap_writes_pass() {
    let (mut cluster, keys) = create_large_items(2);
    let attempt = cluster.prepare_write(create_check(&keys[0], "a", 200));
    let request_id = cluster.submit_write(create_check(&keys[1], "a", 200));
    cluster.write_item(create_put(&create_key("other", 0), 1));
    cluster.commit_key(attempt, &keys[0]);
    assert_eq!(cluster.take_reply(request_id), None);
    cluster.advance_time(Duration::from_micros(1));
    assert!(matches!(cluster.take_reply(request_id), Some(Ok(_))));
}

#[test]
fn test_expensive_commits_take_separate_turns() {
    let (mut cluster, keys) = create_large_items(2);
    let attempts = [0, 1].map(|index| {
        cluster.advance_time(Duration::from_micros(1));
        cluster.prepare_write(create_check(&keys[index], "a", 200))
    });
    cluster.commit_key(attempts[0], &keys[0]);
    let commit = GroupRequest::Commit { attempt: attempts[1], keys: [keys[1].clone()].into(), timestamp: Timestamp(1) };
    let request_id = cluster.submit_request(ROOT, commit);
    assert_eq!(cluster.take_reply(request_id), None);
    cluster.advance_time(Duration::from_micros(1));
    assert_eq!(cluster.take_reply(request_id), Some(Ok(GroupResponse::Done)));
}

#[test]
fn test_expensive_action_shares_no_item() {
    let (mut cluster, keys) = create_large_items(1);
    let mut update = create_delete(&keys[0]);
    update.action.kind = WriteKind::Update(Update::parse("REMOVE c", "{}", "").unwrap());
    cluster.prepare_write(update);
    cluster.write_item(create_check(&keys[0], "b", 10));
    let request_id = cluster.submit_write(create_check(&keys[0], "a", 10));
    assert_eq!(cluster.take_reply(request_id), None);
}
