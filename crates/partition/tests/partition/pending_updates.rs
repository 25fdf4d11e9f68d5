//! The items that prepared updates will log are bounded, although their prepares are small.

use crate::harness::*;
use coppicedb_model::{Condition, Item, Key, Update, WriteKind};
use coppicedb_partition::PartitionConfig;
use coppicedb_protocol::*;
use std::time::Duration;

const ITEM_BYTES: usize = 100_000;

/// Returns a cluster with three large items, of which two reach its limit, and their keys.
fn create_large_items() -> (Cluster, Vec<Key>) {
    create_items(3)
}

fn create_items(item_count: usize) -> (Cluster, Vec<Key>) {
    create_items_of_size(item_count, ITEM_BYTES)
}

fn create_items_of_size(item_count: usize, payload_bytes: usize) -> (Cluster, Vec<Key>) {
    let config = PartitionConfig { max_pending_update_bytes: 2 * ITEM_BYTES, ..Default::default() };
    let mut cluster = Cluster::with_config(config);
    let item = Item::from_json(&format!(r#"{{"gold":{{"N":"0"}},"payload":{{"S":"{}"}}}}"#, "x".repeat(payload_bytes)));
    let keys: Vec<_> = (0..item_count as u32).map(|sort_key| create_key("player", sort_key)).collect();
    for key in &keys {
        let mut write = create_put(key, 0);
        write.action.kind = WriteKind::Put(item.clone().unwrap());
        cluster.write_item(write);
    }
    (cluster, keys)
}

#[track_caller]
fn assert_refused(cluster: &mut Cluster, key: &Key) {
    let attempt = cluster.issue_attempt_id();
    let request_id = cluster.submit_prepare(attempt, create_add(key, 1));
    let reply = cluster.take_reply(request_id);
    let Some(Err(GroupError::Overloaded(overload))) = reply else { panic!("reply={reply:?}") };
    assert_eq!(overload.limit, Limit::PendingUpdates);
}

#[test]
fn test_update_of_a_large_item_is_refused_until_an_earlier_one_ends() {
    for end_attempt in [Cluster::commit_key, Cluster::release_key] {
        let (mut cluster, keys) = create_large_items();
        let attempt = cluster.prepare_write(create_add(&keys[0], 1));
        cluster.prepare_write(create_add(&keys[1], 1));
        assert_refused(&mut cluster, &keys[2]);
        // The mean item of the leaf becomes small, so only the exact size can refuse an update.
        (0..50).for_each(|sort_key| cluster.write_item(create_put(&create_key("other", sort_key), 0)));
        cluster.prepare_write(create_add(&create_key("other", 0), 1));
        assert_refused(&mut cluster, &keys[2]);

        end_attempt(&mut cluster, attempt, &keys[0]);
        cluster.prepare_write(create_add(&keys[2], 1));
        assert_refused(&mut cluster, &keys[0]);
    }
}

#[test]
fn test_undecidable_updates_do_not_keep_the_limit() {
    let (mut cluster, keys) = create_large_items();
    keys[..2].iter().for_each(|key| _ = cluster.prepare_write(create_add(key, 1)));
    assert_refused(&mut cluster, &keys[2]);
    cluster.advance_time(Duration::from_millis(5_200));
    cluster.prepare_write(create_add(&keys[2], 1));
}

#[test]
fn test_prepare_is_rejected_only_if_it_updates_more_than_a_transaction_may() {
    let max_item_count = MAX_TRANSACTION_BYTES / (ITEM_BYTES + 20);
    for item_count in [max_item_count, max_item_count + 1] {
        let (mut cluster, keys) = create_items(item_count);
        let rejected_index = find_rejected_index(&mut cluster, keys.iter().map(|key| create_add(key, 1)).collect());
        assert_eq!(rejected_index, (item_count > max_item_count).then_some(max_item_count));
    }
}

/// Prepares `writes`, and returns the index of the first rejection.
fn find_rejected_index(cluster: &mut Cluster, writes: Vec<ItemWrite>) -> Option<usize> {
    let attempt = cluster.issue_attempt_id();
    let ledger_key = create_ledger_key("token");
    let prepare =
        Prepare { attempt, priority: attempt, ledger_key, ledger_write: None, writes, read_lock_timeout: None };
    let request_id = cluster.submit_request(ROOT, GroupRequest::Prepare(prepare));
    // Expensive actions take several turns.
    cluster.run_for(Duration::from_millis(100));
    match cluster.take_vote(request_id) {
        Some(Vote::Yes(_)) => None,
        Some(Vote::No(rejections, _)) => Some(rejections.iter().position(Option::is_some).unwrap()),
        vote => panic!("vote={vote:?}"),
    }
}

/// Returns an update that adds `copy_count` copies of the attribute `payload`.
fn create_copy(key: &Key, copy_count: usize) -> ItemWrite {
    let actions: Vec<_> = (0..copy_count).map(|index| format!("copy{index} = payload")).collect();
    let mut write = create_add(key, 1);
    let update = Update::parse(&format!("SET {}", actions.join(",")), "{}", "{}");
    write.action.kind = WriteKind::Update(update.unwrap());
    write
}

#[test]
fn test_growing_updates_count_with_their_new_size_towards_the_transaction_limit() {
    // Ten terms make an action expensive, so that its result is saved between turns.
    for term_count in [1, 10] {
        let terms: Vec<_> = (0..term_count).map(|_| "attribute_exists(payload)").collect();
        let condition = Condition::parse(&terms.join(" AND "), "{}").unwrap();
        for (item_count, expected_index) in [(10, None), (11, Some(10))] {
            let (mut cluster, keys) = create_items_of_size(item_count, 130_000);
            let mut writes: Vec<_> = keys.iter().map(|key| create_copy(key, 2)).collect();
            writes.iter_mut().for_each(|write| write.action.condition = Some(condition.clone()));
            assert_eq!(find_rejected_index(&mut cluster, writes), expected_index, "term_count={term_count}");
        }
    }
}

#[test]
fn test_growing_update_of_a_small_item_is_counted_and_refused() {
    let (mut cluster, keys) = create_items_of_size(2, 4_000);
    let attempt = cluster.prepare_write(create_copy(&keys[0], 60));
    let refused_attempt = cluster.issue_attempt_id();
    let request_id = cluster.submit_prepare(refused_attempt, create_copy(&keys[1], 60));
    let reply = cluster.take_reply(request_id);
    assert!(matches!(reply, Some(Err(GroupError::Overloaded(_)))), "reply={reply:?}");
    cluster.commit_key(attempt, &keys[0]);
    cluster.prepare_write(create_copy(&keys[1], 60));
}

#[test]
fn test_copies_for_indexes_count_for_puts_and_deletes_too() {
    let keys: Vec<_> = (0..3).map(|sort_key| create_key("player", sort_key)).collect();
    let item = Item::from_json(&format!(r#"{{"gold":{{"N":"0"}},"payload":{{"S":"{}"}}}}"#, "x".repeat(ITEM_BYTES)));
    let mut put = create_put(&keys[0], 0);
    put.action.kind = WriteKind::Put(item.unwrap());
    for has_index in [false, true] {
        let (mut cluster, _) = create_large_items();
        if has_index {
            cluster = crate::feeds::add_index(cluster);
        }
        let attempt = cluster.prepare_write(put.clone());
        cluster.prepare_write(create_delete(&keys[1]));
        if has_index {
            assert_refused(&mut cluster, &keys[2]);
            cluster.commit_key(attempt, &keys[0]);
        }
        cluster.prepare_write(create_add(&keys[2], 1));
    }
}
