use crate::harness::*;
use coppicedb_partition::{ConflictRule, PartitionConfig};
use coppicedb_protocol::*;
use std::time::Duration;

#[test]
fn test_prepares_are_admitted_in_priority_order() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    let mut holder = cluster.prepare_write(create_put(&key, 0));
    let attempts = [(); 3].map(|()| cluster.issue_attempt_id());
    let [third, first, second] = [2, 0, 1].map(|index| cluster.submit_prepare(attempts[index], create_put(&key, 1)));
    cluster.advance_time(Duration::from_millis(200));
    for (attempt, request_id) in attempts.into_iter().zip([first, second, third]) {
        assert_eq!(cluster.take_vote(request_id), None);
        cluster.commit_key(holder, &key);
        assert!(matches!(cluster.take_vote(request_id), Some(Vote::Yes(_))));
        holder = attempt;
    }
}

#[test]
fn test_older_prepare_behind_read_yields_to_commuting_holder() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    cluster.write_item(create_put(&key, 0));
    let older = cluster.issue_attempt_id();
    cluster.prepare_write(create_add(&key, 1));
    cluster.submit_read(&key);
    let request_id = cluster.submit_prepare(older, create_add(&key, 1));
    assert_eq!(cluster.take_vote(request_id), None);
    cluster.advance_time(Duration::from_millis(110));
    assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));
}

#[test]
fn test_older_prepare_wounds_younger_holder_and_keeps_its_position() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    let older = cluster.issue_attempt_id();
    let holder = cluster.prepare_write(create_put(&key, 1));
    let younger = cluster.issue_attempt_id();
    let younger_request_id = cluster.submit_prepare(younger, create_put(&key, 2));
    assert_eq!(cluster.wounds, []);
    let older_request_id = cluster.submit_prepare(older, create_put(&key, 3));
    assert_eq!(cluster.wounds, [holder]);
    cluster.release_key(holder, &key);
    assert!(matches!(cluster.take_vote(older_request_id), Some(Vote::Yes(_))));
    assert_eq!(cluster.take_vote(younger_request_id), None);
}

#[test]
fn test_withdrawal_refuses_queued_prepare_and_keeps_intent() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    let holder = cluster.prepare_write(create_put(&key, 1));
    let waiter = cluster.issue_attempt_id();
    let request_id = cluster.submit_prepare(waiter, create_put(&key, 2));
    for attempt in [holder, waiter] {
        let request = GroupRequest::Withdraw { attempt, keys: [key.clone()].into() };
        assert_eq!(cluster.execute_request(ROOT, request), Ok(GroupResponse::Done));
    }
    assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));
    assert!(cluster.probe_key(holder, &key));
}

#[test]
fn test_escrow_never_oversells() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    cluster.write_item(create_put(&key, 10));
    let holders = [-4, -4, 100].map(|amount| cluster.prepare_write(create_add(&key, amount)));
    cluster.write_item(create_add(&key, -2));
    let attempt = cluster.issue_attempt_id();
    let request_id = cluster.submit_prepare(attempt, create_add(&key, -1));
    cluster.commit_key(holders[0], &key);
    cluster.commit_key(holders[1], &key);
    assert_eq!(cluster.take_vote(request_id), None);
    cluster.release_key(holders[2], &key);
    assert!(matches!(cluster.take_vote(request_id), Some(Vote::No(..))));
    assert_eq!(cluster.read_item(&key), Some(create_item(0)));
}

#[test]
fn test_contended_item_is_served_in_phases() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    cluster.write_item(create_put(&key, 0));
    let holder = cluster.prepare_write(create_add(&key, 1));
    let waiters = [(); 4].map(|()| {
        let read = cluster.submit_read(&key);
        let attempt = cluster.issue_attempt_id();
        (read, cluster.submit_prepare(attempt, create_add(&key, 1)))
    });
    assert!(waiters.iter().all(|(_, prepare)| cluster.take_vote(*prepare).is_none()));
    cluster.commit_key(holder, &key);
    for (read, prepare) in waiters {
        assert_eq!(cluster.take_item(read), Some(create_item(1)));
        assert!(matches!(cluster.take_vote(prepare), Some(Vote::Yes(_))));
    }
}

#[test]
fn test_queued_write_has_no_effect_after_its_deadline() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    let holder = cluster.prepare_write(create_put(&key, 1));
    let write = cluster.submit_write(create_put(&key, 2));
    // The leader's timers do not run, as in a paused process.
    cluster.now = cluster.now + Duration::from_secs(6);
    cluster.commit_key(holder, &key);
    assert_eq!(cluster.take_reply(write), Some(Err(GroupError::Expired)));
    assert_eq!(cluster.read_item(&key), Some(create_item(1)));
}

#[test]
fn test_full_queue_refuses_request() {
    let mut cluster = Cluster::with_config(PartitionConfig { max_queue_length: 2, ..PartitionConfig::default() });
    let key = create_key("bank", 1);
    cluster.prepare_write(create_put(&key, 1));
    let reads = [(); 3].map(|()| cluster.submit_read(&key));
    let [None, None, Some(Err(GroupError::Overloaded(overload)))] = reads.map(|read| cluster.take_reply(read)) else {
        panic!("only the third read must be refused")
    };
    assert_eq!((overload.limit, overload.usage), (Limit::ItemQueue, Some((2, 2))));
}

#[test]
fn test_fail_fast_rule_refuses_locked_and_older_prepares() {
    let mut cluster =
        Cluster::with_config(PartitionConfig { conflict_rule: ConflictRule::FAIL_FAST, ..PartitionConfig::default() });
    let key = create_key("bank", 1);
    cluster.write_item(create_put(&key, 0));
    let older = cluster.issue_attempt_id();
    let holder = cluster.prepare_write(create_add(&key, 1));
    let younger = cluster.issue_attempt_id();
    let request_id = cluster.submit_prepare(younger, create_add(&key, 1));
    assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));
    cluster.commit_key(holder, &key);
    let request_id = cluster.submit_prepare(older, create_add(&key, 1));
    assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));
}

#[test]
fn test_each_holder_that_blocks_a_request_is_awaited_once() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    let holder = cluster.prepare_write(create_put(&key, 0));
    assert_eq!(cluster.awaited_commits, []);
    let attempts = [(); 2].map(|()| cluster.issue_attempt_id());
    for attempt in attempts {
        cluster.submit_prepare(attempt, create_put(&key, 1));
    }
    assert_eq!(cluster.awaited_commits, [holder]);
    cluster.commit_key(holder, &key);
    cluster.commit_key(attempts[0], &key);
    assert_eq!(cluster.awaited_commits, [holder, attempts[0]]);
}

/// Each waiting prepare holds its other items and a credit of its gateway.
#[test]
fn test_prepare_is_refused_at_once_if_its_item_cannot_serve_it_before_its_deadline() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    let mut holder = cluster.prepare_write(create_put(&key, 1));
    for _ in 0..20 {
        let attempt = cluster.issue_attempt_id();
        cluster.submit_prepare(attempt, create_conditional_put(&key, 1, 0));
        cluster.advance_time(Duration::from_millis(10));
        cluster.commit_key(std::mem::replace(&mut holder, attempt), &key);
    }
    let older_attempt = cluster.issue_attempt_id();
    // At 100 commits a second, the last of these would wait for 40 s.
    let request_ids = [(); 4_000].map(|()| {
        let attempt = cluster.issue_attempt_id();
        cluster.submit_prepare(attempt, create_conditional_put(&key, 1, 0))
    });
    let replies = request_ids.map(|request_id| cluster.take_reply(request_id));
    let refusal = Some(Err(GroupError::Overloaded(Overload::new(Limit::ItemQueue, Some(ROOT), 200, 200))));
    assert!(replies[..200].iter().all(Option::is_none) && replies[200..].iter().all(|reply| *reply == refusal));

    // An older transaction passes the queue, so it is served in time.
    let request_id = cluster.submit_prepare(older_attempt, create_conditional_put(&key, 1, 0));
    assert_eq!(cluster.take_reply(request_id), None);
}

#[test]
fn test_one_stall_of_an_item_does_not_shorten_its_queue() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    let mut holder = cluster.prepare_write(create_put(&key, 1));
    for hold_ms in [1; 19].into_iter().chain([900]) {
        let attempt = cluster.issue_attempt_id();
        cluster.submit_prepare(attempt, create_conditional_put(&key, 1, 0));
        cluster.advance_time(Duration::from_millis(hold_ms));
        cluster.commit_key(std::mem::replace(&mut holder, attempt), &key);
    }
    for _ in 0..1_000 {
        let attempt = cluster.issue_attempt_id();
        let request_id = cluster.submit_prepare(attempt, create_conditional_put(&key, 1, 0));
        assert_eq!(cluster.take_reply(request_id), None);
    }
}
