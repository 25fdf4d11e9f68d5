use crate::harness::*;
use coppicedb_model::{Direction, Key};
use coppicedb_protocol::*;
use std::sync::Arc;
use std::time::Duration;

fn prepare_token(cluster: &mut Cluster, attempt: AttemptId, digest: u128, try_number: u32) -> Option<Vote> {
    prepare_ledger_key(cluster, create_ledger_key("token"), attempt, digest, try_number)
}

fn prepare_ledger_key(
    cluster: &mut Cluster,
    ledger_key: Key,
    attempt: AttemptId,
    digest: u128,
    try_number: u32,
) -> Option<Vote> {
    let ledger_write = Some(LedgerWrite {
        digest,
        call: CallIdentity::new(7, try_number),
        is_key_ambiguous: false,
        is_token_check: false,
        is_token_fence: false,
        older_fence: None,
        cancellation: Vec::new(),
        keys: vec![],
    });
    let owner = cluster.find_owner(&ledger_key);
    let prepare =
        Prepare { attempt, priority: attempt, ledger_key, ledger_write, writes: vec![], read_lock_timeout: None };
    let request_id = cluster.submit_request(owner, GroupRequest::Prepare(prepare));
    cluster.take_vote(request_id)
}

fn decide_attempt(cluster: &mut Cluster, attempt: AttemptId, proposal: Option<Verdict>) -> AttemptStatus {
    let ledger_key = create_ledger_key("token");
    match cluster
        .execute_request(cluster.find_owner(&ledger_key), GroupRequest::Decide { attempt, ledger_key, proposal })
    {
        Ok(GroupResponse::Status(status)) => status,
        reply => panic!("reply={reply:?}"),
    }
}

pub fn read_version(cluster: &mut Cluster, key: &Key, mode: ReadMode, priority: AttemptId) -> ReadVersion {
    match cluster.execute_request(ROOT, GroupRequest::Read { keys: [key.clone()].into(), mode, priority }) {
        Ok(GroupResponse::Items { version, .. }) => version,
        reply => panic!("reply={reply:?}"),
    }
}

pub fn validate_version(cluster: &mut Cluster, key: &Key, version: ReadVersion, priority: AttemptId) -> bool {
    let request = GroupRequest::Validate { keys: [key.clone()].into(), version, priority };
    cluster.execute_request(ROOT, request) == Ok(GroupResponse::Validated(true))
}

/// Returns the items, `is_limit_reached` and the remainder of the reply to `scan`.
fn take_page(
    cluster: &mut Cluster,
    scan: RequestId,
) -> (Vec<coppicedb_model::Item>, bool, Option<coppicedb_model::KeyRange>) {
    match cluster.take_reply(scan) {
        Some(Ok(GroupResponse::Page { items, is_limit_reached, remainder, .. })) => {
            (items, is_limit_reached, remainder)
        }
        reply => panic!("reply={reply:?}"),
    }
}

#[test]
fn test_read_and_scan_wait_for_pending_insert_across_failover() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 2);
    cluster.write_item(create_put(&create_key("player", 1), 1));
    let attempt = cluster.prepare_write(create_put(&key, 2));
    cluster.fail_over(ROOT);
    let read = cluster.submit_read(&key);
    let scans = [Direction::Forward, Direction::Backward].map(|direction| {
        let request = ScanRequest { range: TABLE.get_range(), direction, max_item_count: 10, max_size_bytes: 1 << 20 };
        cluster.submit_request(ROOT, GroupRequest::Scan(request))
    });
    assert!([read, scans[0], scans[1]].iter().all(|request_id| cluster.take_reply(*request_id).is_none()));
    cluster.commit_key(attempt, &key);
    assert_eq!(cluster.take_item(read), Some(create_item(2)));
    for (scan, golds) in scans.into_iter().zip([[1, 2], [2, 1]]) {
        let expected = (golds.map(create_item).into(), false, None);
        assert_eq!(take_page(&mut cluster, scan), expected);
    }
}

#[test]
fn test_large_scan_lets_other_requests_pass() {
    let mut cluster =
        Cluster::with_config(coppicedb_partition::PartitionConfig { chunk_size_bytes: 100, ..Default::default() });
    (0..20).for_each(|index| cluster.write_item(create_put(&create_key("player", index), index.into())));
    for (direction, expected_golds) in
        [(Direction::Forward, Vec::from_iter(0..15)), (Direction::Backward, (5..20).rev().collect())]
    {
        let request = ScanRequest { range: TABLE.get_range(), direction, max_item_count: 15, max_size_bytes: 1 << 20 };
        let scan = cluster.submit_request(ROOT, GroupRequest::Scan(request));
        assert_eq!(cluster.read_item(&create_key("player", 1)), Some(create_item(1)));
        assert_eq!(cluster.take_reply(scan), None);
        cluster.run_for(std::time::Duration::from_millis(100));
        let items = expected_golds.into_iter().map(create_item).collect();
        let expected = (items, true, None);
        assert_eq!(take_page(&mut cluster, scan), expected);
    }
}

#[test]
fn test_scan_step_that_ends_at_the_last_owned_key_returns_its_page() {
    let mut cluster =
        Cluster::with_config(coppicedb_partition::PartitionConfig { chunk_size_bytes: 1, ..Default::default() });
    (0..3).for_each(|index| cluster.write_item(create_put(&create_key("player", index), index.into())));
    let remainder = coppicedb_model::TableId(TABLE.0 + 1).get_range();
    let range = coppicedb_model::KeyRange { start: TABLE.get_range().start, end: remainder.end.clone() };
    let request = ScanRequest { range, direction: Direction::Forward, max_item_count: 15, max_size_bytes: 1 << 20 };
    let scan = cluster.submit_request(ROOT, GroupRequest::Scan(request));
    cluster.run_for(std::time::Duration::from_millis(100));
    let items = (0..3).map(create_item).collect();
    let expected = (items, false, Some(remainder));
    assert_eq!(take_page(&mut cluster, scan), expected);
}

#[test]
fn test_scan_prefetches_each_step_and_no_more() {
    let mut cluster =
        Cluster::with_config(coppicedb_partition::PartitionConfig { chunk_size_bytes: 1, ..Default::default() });
    (0..3).for_each(|index| cluster.write_item(create_put(&create_key("player", index), index.into())));
    cluster.get_store(ROOT).prefetched_scans.clear();
    let range = TABLE.get_range();
    let request = ScanRequest { range, direction: Direction::Forward, max_item_count: 15, max_size_bytes: 1 << 20 };
    let scan = cluster.submit_request(ROOT, GroupRequest::Scan(request));
    cluster.run_for(std::time::Duration::from_millis(100));
    assert_eq!(take_page(&mut cluster, scan).0.len(), 3);
    let prefetches = cluster.get_store(ROOT).prefetched_scans.iter();
    let expected = [(TABLE.get_range().start, 1), (create_key("player", 1), 1), (create_key("player", 2), 1)];
    assert_eq!(Vec::from_iter(prefetches.map(|scan| (scan.range.start.clone(), scan.max_size_bytes))), expected);
}

#[test]
fn test_probe_fences_missing_prepare_and_finds_marker() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    let late_attempt = cluster.issue_attempt_id();
    assert!(!cluster.probe_key(late_attempt, &key));
    cluster.fail_over(ROOT);
    let request_id = cluster.submit_prepare(late_attempt, create_put(&key, 1));
    assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));

    let attempt = cluster.prepare_write(create_put(&key, 2));
    cluster.commit_key(attempt, &key);
    cluster.fail_over(ROOT);
    assert!(cluster.probe_key(attempt, &key));
}

#[test]
fn test_attempt_floor_outlasts_expired_fence() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    let late_attempt = cluster.issue_attempt_id();
    assert!(!cluster.probe_key(late_attempt, &key));
    cluster.advance_time(Duration::from_secs(400));
    cluster.start_migration(&key);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.find_owner(&key), OTHER);
    let request_id = cluster.submit_prepare(late_attempt, create_put(&key, 1));
    assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));
}

#[test]
fn test_clock_passes_attempt_floor_after_clock_reset() {
    for is_restarted_after_expiry in [false, true] {
        let mut cluster = Cluster::new();
        let key = create_key("player", 1);
        let restart_cluster = |cluster: &mut Cluster| {
            cluster.reset_clock();
            cluster.fail_over(ROOT);
            cluster.run_for(Duration::from_secs(1));
        };
        let skewed_attempt = AttemptId { time: Timestamp(1 << 60), node_id: NodeId(2) };
        assert!(!cluster.probe_key(skewed_attempt, &key));
        restart_cluster(&mut cluster);
        cluster.advance_time(Duration::from_secs(400));
        cluster.run_for(Duration::from_secs(1));
        if is_restarted_after_expiry {
            restart_cluster(&mut cluster);
        }
        let new_attempt = cluster.issue_attempt_id();
        let request_id = cluster.submit_prepare(new_attempt, create_put(&key, 1));
        let vote = cluster.take_vote(request_id);
        assert!(matches!(vote, Some(Vote::Yes(_))), "{vote:?}, is_restarted_after_expiry={is_restarted_after_expiry}");
        let request_id = cluster.submit_prepare(skewed_attempt, create_put(&key, 2));
        assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));
    }
}

#[test]
fn test_first_verdict_wins() {
    let mut cluster = Cluster::new();
    let [aborted, committed, unknown] = [(); 3].map(|()| cluster.issue_attempt_id());
    assert!(matches!(prepare_token(&mut cluster, aborted, 1, 1), Some(Vote::Yes(_))));
    assert_eq!(decide_attempt(&mut cluster, aborted, None), AttemptStatus::Undecided { keys: vec![] });
    assert_eq!(decide_attempt(&mut cluster, aborted, Some(Verdict::Abort)), AttemptStatus::Aborted);
    assert_eq!(decide_attempt(&mut cluster, aborted, Some(Verdict::Commit(Timestamp(9)))), AttemptStatus::Aborted);

    assert!(matches!(prepare_token(&mut cluster, committed, 1, 1), Some(Vote::Yes(_))));
    let expected = AttemptStatus::Committing { timestamp: Timestamp(9), keys: vec![] };
    assert_eq!(decide_attempt(&mut cluster, committed, Some(Verdict::Commit(Timestamp(9)))), expected);
    cluster.fail_over(ROOT);
    assert_eq!(decide_attempt(&mut cluster, committed, Some(Verdict::Abort)), expected);

    assert_eq!(decide_attempt(&mut cluster, unknown, None), AttemptStatus::Aborted);
    assert_eq!(prepare_token(&mut cluster, unknown, 1, 1), Some(Vote::Conflict));
}

#[test]
fn test_token_lasts_ten_minutes_across_migration_and_then_reports_expiry() {
    let mut cluster = Cluster::new();
    let ledger_key = create_ledger_key("token");
    let attempt = cluster.issue_attempt_id();
    prepare_token(&mut cluster, attempt, 1, 1);
    cluster.commit_key(attempt, &ledger_key);
    cluster.advance_time(Duration::from_secs(300));
    cluster.start_migration(&ledger_key);
    cluster.run_for(Duration::from_secs(1));
    cluster.fail_over(OTHER);
    cluster.advance_time(Duration::from_secs(298));
    let repeat = cluster.issue_attempt_id();
    assert!(matches!(prepare_token(&mut cluster, repeat, 1, 1), Some(Vote::AlreadyCommitted(_))));
    assert_eq!(prepare_token(&mut cluster, repeat, 2, 1), Some(Vote::TokenMismatch));
    assert!(matches!(decide_attempt(&mut cluster, attempt, Some(Verdict::Abort)), AttemptStatus::Committed(_)));

    // The repetition has renewed the token.
    cluster.advance_time(TOKEN_LIFETIME + Duration::from_secs(70));
    assert_eq!(decide_attempt(&mut cluster, attempt, Some(Verdict::Abort)), AttemptStatus::Expired);
    let reuse = cluster.issue_attempt_id();
    assert!(matches!(prepare_token(&mut cluster, reuse, 2, 1), Some(Vote::Yes(_))));
}

fn create_cluster_with_token() -> Cluster {
    let mut cluster = Cluster::new();
    let attempt = cluster.issue_attempt_id();
    prepare_token(&mut cluster, attempt, 1, 1);
    cluster.commit_key(attempt, &create_ledger_key("token"));
    cluster
}

fn reuse_token(cluster: &mut Cluster) -> Option<Vote> {
    let attempt = cluster.issue_attempt_id();
    prepare_token(cluster, attempt, 2, 1)
}

#[test]
fn test_token_expires_although_its_group_changes_its_leader_often() {
    for term_seconds in [5, 20, 50, 120] {
        let mut cluster = create_cluster_with_token();
        for second in 1..=780 {
            cluster.advance_time(Duration::from_secs(1));
            if second % term_seconds == 0 {
                cluster.fail_over(cluster.find_owner(&create_ledger_key("token")));
            }
            if second == 599 {
                assert_eq!(reuse_token(&mut cluster), Some(Vote::TokenMismatch), "term_seconds={term_seconds}");
            }
        }
        let vote = reuse_token(&mut cluster);
        assert!(matches!(vote, Some(Vote::Yes(_))), "term_seconds={term_seconds} vote={vote:?}");
    }
}

#[test]
fn test_time_without_a_leader_does_not_count_towards_the_lifetime_of_a_token() {
    let mut cluster = create_cluster_with_token();
    cluster.fail_over(cluster.find_owner(&create_ledger_key("token")));
    cluster.now = cluster.now + 2 * TOKEN_LIFETIME;
    cluster.advance_time(Duration::from_secs(599));
    assert_eq!(reuse_token(&mut cluster), Some(Vote::TokenMismatch));
    cluster.advance_time(Duration::from_secs(61));
    assert!(matches!(reuse_token(&mut cluster), Some(Vote::Yes(_))));
}

/// Returns a cluster whose token is 561 s old and has just migrated, and the token's attempt. A new token shares its segment.
fn create_cluster_with_migrated_token() -> (Cluster, AttemptId) {
    let mut cluster = Cluster::new();
    let ledger_key = create_ledger_key("token");
    let attempt = cluster.issue_attempt_id();
    prepare_token(&mut cluster, attempt, 1, 1);
    cluster.commit_key(attempt, &ledger_key);
    cluster.advance_time(Duration::from_secs(560));
    let (other_key, other_attempt) = (create_ledger_key("other"), cluster.issue_attempt_id());
    assert!(matches!(prepare_ledger_key(&mut cluster, other_key.clone(), other_attempt, 1, 1), Some(Vote::Yes(_))));
    cluster.commit_key(other_attempt, &other_key);
    cluster.start_migration(&ledger_key);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!([ledger_key, other_key].map(|key| cluster.find_owner(&key)), [OTHER; 2]);
    (cluster, attempt)
}

#[test]
fn test_migration_neither_shortens_nor_extends_the_lifetime_of_a_token() {
    let (mut cluster, first_attempt) = create_cluster_with_migrated_token();
    cluster.advance_time(TOKEN_LIFETIME - Duration::from_secs(562));
    assert_eq!(reuse_token(&mut cluster), Some(Vote::TokenMismatch));
    cluster.advance_time(Duration::from_secs(41));
    let attempt = cluster.issue_attempt_id();
    assert!(matches!(prepare_token(&mut cluster, attempt, 1, 1), Some(Vote::Yes(_))));
    cluster.commit_key(attempt, &create_ledger_key("token"));
    assert_eq!(decide_attempt(&mut cluster, first_attempt, Some(Verdict::Abort)), AttemptStatus::Expired);
    cluster.advance_time(Duration::from_secs(615));
    assert_eq!(reuse_token(&mut cluster), Some(Vote::TokenMismatch));
}

#[test]
fn test_token_that_returns_to_a_group_keeps_the_time_of_an_outage_elsewhere() {
    let mut cluster = create_cluster_with_token();
    let ledger_key = create_ledger_key("token");
    for expected_owner in [OTHER, ROOT] {
        if expected_owner == ROOT {
            cluster.fail_over(OTHER);
            cluster.now = cluster.now + Duration::from_secs(300);
        }
        cluster.start_migration(&ledger_key);
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(cluster.find_owner(&ledger_key), expected_owner);
    }
    cluster.advance_time(Duration::from_secs(597));
    assert_eq!(reuse_token(&mut cluster), Some(Vote::TokenMismatch));
}

#[test]
fn test_new_leader_does_not_revive_a_token_that_is_being_reused() {
    let (mut cluster, _) = create_cluster_with_migrated_token();
    let is_expired = (0..100).any(|_| {
        cluster.advance_time(Duration::from_secs(1));
        reuse_token(&mut cluster) != Some(Vote::TokenMismatch)
    });
    assert!(is_expired);
    cluster.fail_over(OTHER);
    assert_ne!(reuse_token(&mut cluster), Some(Vote::TokenMismatch));
}

#[test]
fn test_retry_fences_earlier_try() {
    let mut cluster = Cluster::new();
    let [first, second] = [(); 2].map(|()| cluster.issue_attempt_id());
    assert!(matches!(prepare_token(&mut cluster, second, 1, 2), Some(Vote::Yes(_))));
    cluster.release_key(second, &create_ledger_key("token"));
    assert_eq!(prepare_token(&mut cluster, first, 1, 1), Some(Vote::Superseded));
}

#[test]
fn test_repeated_write_applies_once_and_keeps_failure() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    cluster.write_item(create_put(&key, 5));
    let requests = [(1, -10), (2, 20)].map(|(call_id, amount)| GroupRequest::Write {
        write: create_add(&key, amount),
        call: CallIdentity::new(call_id, 1),
    });
    let results = requests.clone().map(|request| cluster.execute_request(ROOT, request));
    assert!(matches!(results, [Ok(GroupResponse::Write(Err(_))), Ok(GroupResponse::Write(Ok(_)))]));
    // These writes close an index block, from which the next leader learns the two records.
    (0..2_000).for_each(|index| cluster.write_item(create_put(&create_key("other", index), 0)));
    cluster.fail_over(ROOT);
    cluster.advance_time(Duration::from_secs(299));
    assert_eq!(requests.map(|request| cluster.execute_request(ROOT, request)), results);
    assert_eq!(cluster.read_item(&key), Some(create_item(25)));
}

#[test]
fn test_validation_fails_after_any_change() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    let priority = cluster.issue_attempt_id();
    let changes: [fn(&mut Cluster, &Key); 4] = [
        |cluster, key| {
            cluster.write_item(create_put(key, 1));
            cluster.write_item(create_delete(key));
        },
        |cluster, key| {
            let attempt = cluster.prepare_write(create_put(key, 1));
            cluster.release_key(attempt, key);
        },
        |cluster, _| cluster.fail_over(ROOT),
        |cluster, key| {
            for _ in 0..2 {
                cluster.start_migration(key);
                cluster.run_for(Duration::from_secs(1));
            }
        },
    ];
    for change in changes {
        let version = read_version(&mut cluster, &key, ReadMode::Tentative, priority);
        assert!(validate_version(&mut cluster, &key, version, priority));
        change(&mut cluster, &key);
        assert!(!validate_version(&mut cluster, &key, version, priority));
    }
}

#[test]
fn test_read_lock_delays_writer_until_validation_or_timeout() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    let priority = cluster.issue_attempt_id();
    for is_validated in [true, false] {
        let version = read_version(&mut cluster, &key, ReadMode::Locking(Duration::ZERO), priority);
        let write = cluster.submit_write(create_put(&key, 1));
        assert_eq!(cluster.take_reply(write), None);
        if !is_validated {
            cluster.advance_time(Duration::from_millis(260));
        }
        assert_eq!(validate_version(&mut cluster, &key, version, priority), is_validated);
        assert!(cluster.take_reply(write).is_some());
    }
}

#[test]
fn test_old_intent_is_recovered() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    let attempt = cluster.prepare_write(create_put(&key, 1));
    cluster.advance_time(Duration::from_millis(900));
    assert_eq!(cluster.recoveries, []);
    cluster.advance_time(Duration::from_millis(300));
    assert_eq!(cluster.recoveries, [attempt]);
}

#[test]
fn test_deletion_waits_for_intents_and_then_frees_items() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    let attempt = cluster.prepare_write(create_put(&key, 1));
    Arc::make_mut(cluster.map.tables.get_mut(&TABLE).unwrap()).is_deleting = true;
    cluster.map.version = 2;
    cluster.map.drop_version = 2;
    let get_drop_version = |cluster: &mut Cluster| {
        cluster.advance_time(Duration::from_millis(300));
        cluster.call_leader(ROOT, |leader, context| leader.get_load(context.now).drop_version)
    };
    assert_eq!(get_drop_version(&mut cluster), 0);
    let write = cluster.submit_write(create_put(&key, 2));
    assert_eq!(cluster.take_reply(write), Some(Err(GroupError::TableDropped)));
    assert!(cluster.probe_key(attempt, &key));
    cluster.commit_key(attempt, &key);
    cluster.release_key(attempt, &key);
    assert_eq!(get_drop_version(&mut cluster), 2);

    cluster.map.tables.remove(&TABLE);
    cluster.map.version = 3;
    cluster.advance_time(Duration::from_millis(300));
    assert_eq!(cluster.count_stored_items(ROOT), 0);
}

#[test]
fn test_inspection_with_an_outdated_map_creates_no_root_of_a_purged_table() {
    let mut cluster = Cluster::new();
    cluster.write_item(create_put(&create_key("player", 1), 1));
    let outdated_map = cluster.map.clone();
    cluster.map.tables.remove(&TABLE);
    (cluster.map.drop_version, cluster.map.version) = (2, 3);
    cluster.advance_time(Duration::from_millis(300));
    cluster.fail_over(ROOT);
    cluster.map = outdated_map;
    assert_eq!(cluster.list_leaves(ROOT, TABLE).len(), 0);
}

#[test]
fn test_write_after_restart_is_stamped_above_commit_from_faster_clock() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    let attempt = cluster.prepare_write(create_put(&key, 1));
    let timestamp = Timestamp(attempt.time.0 + Duration::from_secs(3_600).as_nanos() as u64);
    let request = GroupRequest::Commit { attempt, keys: [key.clone()].into(), timestamp };
    assert_eq!(cluster.execute_request(ROOT, request), Ok(GroupResponse::Done));
    cluster.reset_clock();
    cluster.fail_over(ROOT);
    let request_id = cluster.submit_write(create_put(&key, 2));
    let reply = cluster.take_reply(request_id);
    let is_ordered = matches!(&reply, Some(Ok(GroupResponse::Write(Ok(receipt)))) if receipt.timestamp > timestamp);
    assert!(is_ordered, "reply={reply:?}");
}

#[test]
fn test_intent_in_doubt_does_not_keep_later_events() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    let other_key = create_key("bank", 2);
    let attempt = cluster.prepare_write(create_put(&key, 7));
    for _ in 0..200 {
        let other_attempt = cluster.prepare_write(create_put(&other_key, 1));
        cluster.commit_key(other_attempt, &other_key);
        cluster.release_key(other_attempt, &other_key);
    }
    assert!(cluster.count_stored_records() > 400);
    cluster.advance_time(Duration::from_millis(1_300));
    assert!(cluster.count_stored_records() < 20, "record_count={}", cluster.count_stored_records());
    cluster.fail_over(ROOT);
    cluster.commit_key(attempt, &key);
    assert_eq!(cluster.read_item(&key), Some(create_item(7)));
}

#[test]
fn test_released_marker_reappears_only_on_an_owned_key() {
    for is_migrated in [false, true] {
        let mut cluster = Cluster::new();
        let key = create_key("bank", 1);
        // The intent of a key that stays keeps the marker's events in the log.
        let holder = cluster.prepare_write(create_put(&create_ledger_key("other"), 0));
        let attempt = cluster.prepare_write(create_put(&key, 7));
        cluster.commit_key(attempt, &key);
        cluster.release_key(attempt, &key);
        if is_migrated {
            cluster.start_migration(&key);
            cluster.run_for(Duration::from_millis(200));
        }
        cluster.fail_over(ROOT);
        assert_eq!(cluster.read_item(&key), Some(create_item(7)));
        cluster.advance_time(Duration::from_millis(1_200));
        assert_eq!(cluster.recoveries, if is_migrated { vec![holder] } else { vec![holder, attempt] });
    }
}

#[test]
fn test_prepare_that_its_release_has_overtaken_leaves_no_intent() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    let late_attempt = cluster.issue_attempt_id();
    cluster.release_key(late_attempt, &key);
    let request_id = cluster.submit_prepare(late_attempt, create_put(&key, 1));
    assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));
    assert!(!cluster.probe_key(late_attempt, &key));
}
