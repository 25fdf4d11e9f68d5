//! Every item that a response contains is a state of the serial order, also while commuting updates share the item.

use crate::harness::{Cluster, ROOT, TABLE, create_add, create_item, create_key, create_put};
use coppicedb_model::{Direction, Item, Key};
use coppicedb_protocol::{AttemptId, GroupRequest, GroupResponse, ItemWrite, RequestId, ScanRequest, Vote};
use std::time::Duration;

fn submit_scan(cluster: &mut Cluster, direction: Direction) -> RequestId {
    let request = ScanRequest { range: TABLE.get_range(), direction, max_item_count: 10, max_size_bytes: 1 << 20 };
    cluster.submit_request(ROOT, GroupRequest::Scan(request))
}

fn take_items(cluster: &mut Cluster, request_id: RequestId) -> Vec<Item> {
    match cluster.take_reply(request_id) {
        Some(Ok(GroupResponse::Page { items, .. })) => items,
        Some(Ok(GroupResponse::Items { items, .. })) => items.into_iter().flatten().collect(),
        Some(Ok(GroupResponse::Write(Ok(receipt)))) => receipt.old_item.into_iter().chain(receipt.new_item).collect(),
        Some(Ok(GroupResponse::Write(Err(rejection)))) => rejection.item.into_iter().collect(),
        Some(Ok(GroupResponse::Vote(Vote::No(rejections, _)))) => {
            rejections.into_iter().filter_map(|rejection| rejection?.item).collect()
        }
        reply => panic!("reply={reply:?}"),
    }
}

/// Returns two items without gold, in the order in which a scan in `direction` reads them.
fn create_accounts(direction: Direction) -> (Cluster, [Key; 2]) {
    let mut cluster = Cluster::new();
    let sort_keys = if direction == Direction::Forward { [1, 2] } else { [2, 1] };
    let keys = sort_keys.map(|sort_key| create_key("bank", sort_key));
    keys.iter().for_each(|key| cluster.write_item(create_put(key, 0)));
    (cluster, keys)
}

/// Prepares a deposit of 100, and then applies an unconditional withdrawal of 100. Returns the deposit's attempt.
fn overtake_deposit(cluster: &mut Cluster, key: &Key) -> AttemptId {
    let deposit = cluster.prepare_write(create_add(key, 100));
    let mut withdrawal = create_add(key, -100);
    withdrawal.action.condition = None;
    cluster.write_item(withdrawal);
    deposit
}

#[test]
fn test_scan_waits_for_later_intent_that_a_commuting_write_has_overtaken() {
    for direction in [Direction::Forward, Direction::Backward] {
        let (mut cluster, [first, second]) = create_accounts(direction);
        let blocker = cluster.prepare_write(create_put(&first, 1));
        let scan = submit_scan(&mut cluster, direction);
        let deposit = overtake_deposit(&mut cluster, &second);
        cluster.commit_key(blocker, &first);
        cluster.commit_key(deposit, &second);
        assert_eq!(take_items(&mut cluster, scan), [1, 0].map(create_item));
    }
}

#[test]
fn test_waiting_scan_stops_commuting_prepares_of_one_item_at_a_time() {
    let (mut cluster, [first, second]) = create_accounts(Direction::Forward);
    let holders = [&first, &second].map(|key| cluster.prepare_write(create_add(key, 1)));
    let scan = submit_scan(&mut cluster, Direction::Forward);
    let attempt = cluster.issue_attempt_id();
    let prepare = cluster.submit_prepare(attempt, create_add(&first, 1));
    assert_eq!(cluster.take_vote(prepare), None);
    cluster.commit_key(holders[0], &first);
    assert!(matches!(cluster.take_vote(prepare), Some(Vote::Yes(_))));
    cluster.commit_key(holders[1], &second);
    assert_eq!(take_items(&mut cluster, scan), [1, 1].map(create_item));
}

#[test]
fn test_reads_returned_items_and_failed_conditions_wait_for_overtaken_intent() {
    let (mut cluster, [key, _]) = create_accounts(Direction::Forward);
    let deposit = overtake_deposit(&mut cluster, &key);
    let create_write = |amount, request_item: fn(&mut ItemWrite)| {
        let mut write = create_add(&key, amount);
        write.action.condition.take_if(|_| amount == 0);
        request_item(&mut write);
        write
    };
    let overdraft = create_write(-1, |write| write.returned_items.old_on_failure = true);
    let attempt = cluster.issue_attempt_id();
    let request_ids = [
        cluster.submit_read(&key),
        cluster.submit_write(create_write(0, |write| write.returned_items.old = true)),
        cluster.submit_write(create_write(0, |write| write.returned_items.new = true)),
        cluster.submit_write(overdraft.clone()),
        cluster.submit_prepare(attempt, overdraft),
    ];
    cluster.commit_key(deposit, &key);
    for request_id in request_ids {
        assert_eq!(take_items(&mut cluster, request_id), [create_item(0)]);
    }
}

#[test]
fn test_scan_that_waits_returns_the_items_before_the_locked_one() {
    for direction in [Direction::Forward, Direction::Backward] {
        let (mut cluster, [first, second]) = create_accounts(direction);
        cluster.prepare_write(create_add(&second, 1));
        let scan = submit_scan(&mut cluster, direction);
        assert_eq!(cluster.take_reply(scan), None);
        cluster.advance_time(Duration::from_millis(300));
        let reply = cluster.take_reply(scan);
        let Some(Ok(GroupResponse::Page {
            items,
            is_limit_reached: false,
            remainder: Some(range),
            execution_duration: Some(execution_duration),
        })) = reply
        else {
            panic!("reply={reply:?}")
        };
        assert!((250..=300).contains(&execution_duration.as_millis()), "execution_duration={execution_duration:?}");
        assert_eq!((items, range.contains(&first), range.contains(&second)), (vec![create_item(0)], false, true));
    }
}

#[test]
fn test_scan_reports_no_execution_duration_after_a_wait_for_a_transaction_in_doubt() {
    for (age_at_arrival_ms, wait_ms, expected_ms) in [(0, 600, Some(600)), (0, 3_000, None), (3_000, 100, None)] {
        let (mut cluster, [first, _]) = create_accounts(Direction::Forward);
        let attempt = cluster.prepare_write(create_put(&first, 1));
        cluster.advance_time(Duration::from_millis(age_at_arrival_ms));
        let scan = submit_scan(&mut cluster, Direction::Forward);
        cluster.advance_time(Duration::from_millis(wait_ms));
        cluster.commit_key(attempt, &first);
        let reply = cluster.take_reply(scan);
        let Some(Ok(GroupResponse::Page { execution_duration, .. })) = reply else { panic!("reply={reply:?}") };
        assert_eq!(execution_duration, expected_ms.map(Duration::from_millis), "wait_ms={wait_ms}");
    }
}
