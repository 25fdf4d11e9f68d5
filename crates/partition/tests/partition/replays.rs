//! A captured request does not apply again while its signature is valid.

use crate::harness::{Cluster, create_add, create_item, create_key, create_ledger_key, create_put};
use coppicedb_model::Key;
use coppicedb_protocol::*;
use std::time::Duration;

const DATE: RequestDate = 1_800_000_000;
const WINDOW: ReplayWindow = ReplayWindow { date: DATE, duration_seconds: 900, can_be_new_call: true };
const ENCRYPTED_WINDOW: ReplayWindow = ReplayWindow { duration_seconds: 0, ..WINDOW };

fn create_call(id: u128, window: ReplayWindow) -> CallIdentity {
    CallIdentity { replay_window: Some(window), ..CallIdentity::new(id, 1) }
}

/// Returns whether the increment was acknowledged.
fn send_increment(cluster: &mut Cluster, call: CallIdentity) -> bool {
    let write = create_add(&create_key("player", 1), 1);
    match cluster.execute_request(cluster.find_owner(&write.key), GroupRequest::Write { write, call }) {
        Ok(GroupResponse::Write(Ok(_))) => true,
        Ok(GroupResponse::AmbiguousCall) => false,
        result => panic!("result={result:?}"),
    }
}

fn create_cluster() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.write_item(create_put(&create_key("player", 1), 0));
    cluster
}

#[test]
fn test_replayed_write_is_not_executed_after_migrations_and_failovers() {
    let mut cluster = create_cluster();
    let key = create_key("player", 1);
    assert!(send_increment(&mut cluster, create_call(1, WINDOW)));
    cluster.advance_time(Duration::from_secs(400));
    for _ in 0..5 {
        cluster.start_migration(&key);
        cluster.run_for(Duration::from_secs(1));
        cluster.fail_over(cluster.find_owner(&key));
        cluster.advance_time(Duration::from_secs(99));
        // It can also arrive at a node with TLS.
        for duration_seconds in [900, 0] {
            assert!(!send_increment(&mut cluster, create_call(1, ReplayWindow { duration_seconds, ..WINDOW })));
        }
    }
    assert_eq!(cluster.read_item(&key), Some(create_item(1)));
}

#[test]
fn test_retry_is_recognized_for_the_window_of_its_own_date() {
    let mut cluster = create_cluster();
    assert!(send_increment(&mut cluster, create_call(1, WINDOW)));
    cluster.advance_time(Duration::from_secs(300));
    let retry = create_call(1, ReplayWindow { date: DATE + 300, ..WINDOW });
    assert!(send_increment(&mut cluster, retry));
    cluster.advance_time(Duration::from_secs(900));
    assert!(!send_increment(&mut cluster, retry));
}

#[test]
fn test_later_date_is_executed_only_if_it_can_be_a_new_call() {
    for can_be_new_call in [false, true] {
        let mut cluster = create_cluster();
        assert!(send_increment(&mut cluster, create_call(1, WINDOW)));
        cluster.advance_time(Duration::from_secs(600));
        let call = create_call(1, ReplayWindow { date: DATE + 600, can_be_new_call, ..WINDOW });
        assert_eq!(send_increment(&mut cluster, call), can_be_new_call);
    }
}

#[test]
fn test_undelivered_retry_of_a_write_is_not_executed_while_its_signature_is_valid() {
    // The headers that show a retry need not be signed.
    for (delay_seconds, can_be_new_call) in [(400, true), (1_200, true), (1_200, false)] {
        let mut cluster = create_cluster();
        assert!(send_increment(&mut cluster, create_call(1, WINDOW)));
        (0..delay_seconds / 20).for_each(|_| cluster.advance_time(Duration::from_secs(20)));
        let retry = create_call(1, ReplayWindow { date: DATE + 300, can_be_new_call, ..WINDOW });
        assert!(!send_increment(&mut cluster, retry), "delay_seconds={delay_seconds}");
    }
}

/// Returns the ledger's vote on a new call with `date`, and commits its token if that is yes.
fn commit_token(cluster: &mut Cluster, date: RequestDate) -> Vote {
    let call = create_call(date.into(), ReplayWindow { date, can_be_new_call: false, ..WINDOW });
    request_token(cluster, call, Cluster::commit_key)
}

/// Returns the ledger's vote on `call`, and calls `end_attempt` if that is yes.
fn request_token(cluster: &mut Cluster, call: CallIdentity, end_attempt: fn(&mut Cluster, AttemptId, &Key)) -> Vote {
    let attempt = cluster.issue_attempt_id();
    let ledger_key = create_ledger_key("token");
    let keys = vec![create_key("player", 1)];
    let ledger_write = Some(LedgerWrite {
        digest: 0,
        call,
        is_key_ambiguous: false,
        is_token_check: false,
        is_token_fence: false,
        older_fence: None,
        cancellation: Vec::new(),
        keys,
    });
    let prepare = Prepare {
        attempt,
        priority: attempt,
        ledger_key: ledger_key.clone(),
        ledger_write,
        writes: Vec::new(),
        read_lock_timeout: None,
    };
    let request_id = cluster.submit_request(cluster.find_owner(&ledger_key), GroupRequest::Prepare(prepare));
    let vote = cluster.take_vote(request_id).unwrap();
    if matches!(vote, Vote::Yes(_)) {
        end_attempt(cluster, attempt, &ledger_key);
    }
    vote
}

#[test]
fn test_expired_token_is_usable_by_a_new_request_and_not_by_a_replay() {
    let mut cluster = Cluster::new();
    assert!(matches!(commit_token(&mut cluster, DATE), Vote::Yes(_)));
    cluster.advance_time(Duration::from_secs(100));
    assert!(matches!(commit_token(&mut cluster, DATE), Vote::AlreadyCommitted(_)));
    cluster.advance_time(Duration::from_secs(400));
    cluster.advance_time(Duration::from_secs(400));
    assert_eq!(commit_token(&mut cluster, DATE), Vote::AmbiguousCall);
    assert!(matches!(commit_token(&mut cluster, DATE + 900), Vote::Yes(_)));
}

#[test]
fn test_undelivered_retry_of_a_transaction_does_not_commit_after_its_token_has_expired() {
    let mut cluster = Cluster::new();
    let ledger_key = create_ledger_key("token");
    assert!(matches!(commit_token(&mut cluster, DATE), Vote::Yes(_)));
    cluster.start_migration(&ledger_key);
    cluster.run_for(Duration::from_secs(1));
    cluster.fail_over(cluster.find_owner(&ledger_key));
    (0..7).for_each(|_| cluster.advance_time(Duration::from_secs(100)));
    // Each date is new to the group, and each signature is still valid.
    for index in 0..8 {
        cluster.advance_time(Duration::from_secs(99));
        assert_eq!(commit_token(&mut cluster, DATE + 593 + index), Vote::AmbiguousCall, "index={index}");
    }
    assert!(matches!(commit_token(&mut cluster, DATE + 1_490), Vote::Yes(_)));
}

#[test]
fn test_transaction_with_a_new_token_makes_no_scan_of_the_store() {
    let mut cluster = Cluster::new();
    let scan_count = cluster.count_store_scans();
    assert!(matches!(commit_token(&mut cluster, DATE), Vote::Yes(_)));
    assert_eq!(cluster.count_store_scans(), scan_count);
}

#[test]
fn test_commit_by_another_leader_covers_the_retries_of_its_request() {
    let commit_after_failover = |cluster: &mut Cluster, attempt, ledger_key: &Key| {
        cluster.fail_over(cluster.find_owner(ledger_key));
        cluster.commit_key(attempt, ledger_key);
    };
    let mut cluster = Cluster::new();
    assert!(matches!(request_token(&mut cluster, create_call(1, WINDOW), commit_after_failover), Vote::Yes(_)));
    cluster.advance_time(Duration::from_secs(450));
    cluster.advance_time(Duration::from_secs(450));
    assert_eq!(commit_token(&mut cluster, DATE + 300), Vote::AmbiguousCall);
}

#[test]
fn test_expired_token_covers_the_dates_and_the_call_of_its_last_renewal() {
    let mut cluster = Cluster::new();
    assert!(matches!(commit_token(&mut cluster, DATE), Vote::Yes(_)));
    cluster.advance_time(Duration::from_secs(500));
    assert!(matches!(commit_token(&mut cluster, DATE + 500), Vote::AlreadyCommitted(_)));
    (0..7).for_each(|_| cluster.advance_time(Duration::from_secs(100)));
    assert_eq!(commit_token(&mut cluster, DATE + 1_100), Vote::AmbiguousCall);
    let window = ReplayWindow { date: DATE + 1_200, can_be_new_call: false, ..WINDOW };
    let late_try = create_call((DATE + 500).into(), window);
    assert_eq!(request_token(&mut cluster, late_try, Cluster::commit_key), Vote::AmbiguousCall);
    assert!(matches!(commit_token(&mut cluster, DATE + 1_200), Vote::Yes(_)));
}

#[test]
fn test_token_of_a_canceled_transaction_is_usable_by_a_later_request() {
    let mut cluster = Cluster::new();
    // The second round follows the expiry of a committed token.
    for date in [DATE, DATE + 800] {
        let call = create_call(1, ReplayWindow { date, ..WINDOW });
        assert!(matches!(request_token(&mut cluster, call, Cluster::release_key), Vote::Yes(_)));
        cluster.advance_time(Duration::from_secs(100));
        assert!(matches!(commit_token(&mut cluster, date + 100), Vote::Yes(_)));
        (0..7).for_each(|_| cluster.advance_time(Duration::from_secs(100)));
    }
}

#[test]
fn test_late_retry_of_an_encrypted_write_is_not_executed() {
    for delay_seconds in [400, 1_200] {
        let mut cluster = create_cluster();
        assert!(send_increment(&mut cluster, create_call(1, ENCRYPTED_WINDOW)));
        (0..delay_seconds / 20).for_each(|_| cluster.advance_time(Duration::from_secs(20)));
        let window = ReplayWindow { date: DATE + delay_seconds, can_be_new_call: false, ..ENCRYPTED_WINDOW };
        let retry = CallIdentity { try_number: 2, ..create_call(1, window) };
        assert!(!send_increment(&mut cluster, retry), "delay_seconds={delay_seconds}");
        assert!(send_increment(&mut cluster, CallIdentity { id: 2, ..retry }), "the retry of a lost try is refused");
    }
}

#[test]
fn test_late_retry_of_an_encrypted_transaction_does_not_commit_and_a_new_call_does() {
    let mut cluster = Cluster::new();
    let mut send_call = |delay_seconds, id, window| {
        (0..delay_seconds / 100).for_each(|_| cluster.advance_time(Duration::from_secs(100)));
        request_token(&mut cluster, create_call(id, window), Cluster::commit_key)
    };
    assert!(matches!(send_call(0, 1, ENCRYPTED_WINDOW), Vote::Yes(_)));
    let late_window = ReplayWindow { date: DATE + 1_200, can_be_new_call: false, ..ENCRYPTED_WINDOW };
    assert_eq!(send_call(1_200, 1, late_window), Vote::AmbiguousCall);
    assert!(matches!(send_call(0, 2, late_window), Vote::Yes(_)));
}

#[test]
#[should_panic(expected = "stated limit 127")]
fn test_retry_that_is_half_an_hour_late_is_not_executed() {
    let mut cluster = create_cluster();
    assert!(send_increment(&mut cluster, create_call(1, ENCRYPTED_WINDOW)));
    (0..18).for_each(|_| cluster.advance_time(Duration::from_secs(100)));
    let window = ReplayWindow { date: DATE + 1_800, can_be_new_call: false, ..ENCRYPTED_WINDOW };
    send_increment(&mut cluster, CallIdentity { try_number: 2, ..create_call(1, window) });
    assert_eq!(cluster.read_item(&create_key("player", 1)), Some(create_item(1)), "stated limit 127");
}

#[test]
fn test_replay_records_are_small_and_expire() {
    const WRITE_COUNT: usize = 10_000;
    for (duration_seconds, expected_range) in [(900, 30..56), (0, 30..56)] {
        let mut cluster = create_cluster();
        for id in 0..WRITE_COUNT {
            assert!(send_increment(&mut cluster, create_call(id as u128, ReplayWindow { duration_seconds, ..WINDOW })));
        }
        let mut measure_bytes_after = |seconds| {
            cluster.advance_time(Duration::from_secs(seconds));
            cluster.count_stored_bytes() / WRITE_COUNT
        };
        let bytes_per_write = [100, 400, 900].map(&mut measure_bytes_after);
        println!("duration_seconds={duration_seconds}, bytes_per_write={bytes_per_write:?}");
        assert!(expected_range.contains(&bytes_per_write[1]) && bytes_per_write[2] == 0);
    }
}
