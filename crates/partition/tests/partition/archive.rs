//! The marks from which a backup computes its cut.

use crate::harness::{Cluster, OTHER, ROOT, TABLE, create_key, create_ledger_key, create_put};
use coppicedb_model::{Key, TableId};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, CallIdentity, GroupCommand, GroupRequest, GroupResponse, LedgerWrite, LogMark,
    LogPosition, Prepare, Vote,
};
use std::time::Duration;

const EPOCH: TableId = TableId(100);

fn mark_log(cluster: &mut Cluster, archived: LogPosition) -> LogMark {
    let request = GroupRequest::Archive(Box::new(ArchiveRequest::Mark { epoch: EPOCH, archived: Some(archived) }));
    let result = cluster.execute_request(ROOT, request);
    let Ok(GroupResponse::Archive(response)) = result else { panic!("result={result:?}") };
    let ArchiveResponse::Mark(mark) = *response else { panic!("response={response:?}") };
    mark
}

#[test]
fn test_mark_stays_below_an_intent_until_its_migration_is_archived() {
    let mut cluster = Cluster::new();
    let archived = mark_log(&mut cluster, LogPosition::default()).end;
    let key = create_key("player", 0);
    let attempt = cluster.issue_attempt_id();
    let request_id = cluster.submit_prepare(attempt, create_put(&key, 1));
    let Some(Vote::Yes(vote)) = cluster.take_vote(request_id) else { panic!("the prepare has no yes vote") };

    cluster.start_migration(&key);
    for step_index in 0..100 {
        assert!(mark_log(&mut cluster, archived).resolved < vote, "step_index={step_index}");
        if cluster.deliver_call().is_none() {
            cluster.advance_time(Duration::from_millis(10));
        }
    }
    assert_eq!(cluster.find_owner(&key), OTHER);
    cluster.fail_over(ROOT);
    let mark = mark_log(&mut cluster, archived);
    assert!(mark.resolved < vote);
    assert!(mark_log(&mut cluster, mark.end).resolved > vote);
}

#[test]
fn test_mark_is_answered_only_once_it_is_committed() {
    let mut cluster = Cluster::new();
    cluster.write_item(create_put(&create_key("player", 0), 1));
    let write_index = cluster.last_reply_barrier.index;
    mark_log(&mut cluster, LogPosition::default());
    assert!(cluster.last_reply_barrier.index > write_index);
}

#[test]
fn test_archived_position_beyond_the_end_of_the_log_is_a_gap() {
    let mut cluster = Cluster::new();
    mark_log(&mut cluster, LogPosition::default());
    cluster.write_item(create_put(&create_key("player", 0), 1));
    let end = mark_log(&mut cluster, LogPosition::default()).end;
    let mark = mark_log(&mut cluster, LogPosition { logged_bytes: end.logged_bytes + 1, ..end });
    assert_eq!((mark.end.logged_bytes, mark.end.gap_count, mark.is_backlogged), (end.logged_bytes, 1, false));
    assert_eq!(mark_log(&mut cluster, mark.end).end.gap_count, 1);
}

#[test]
fn test_put_follows_no_prepared_put_while_changes_are_logged() {
    let mut cluster = Cluster::new();
    let timestamp = mark_log(&mut cluster, LogPosition::default()).resolved;
    let key = create_key("player", 0);
    let holder = cluster.prepare_write(create_put(&key, 1));
    let other_votes = GroupRequest::OtherVotes { attempt: holder, keys: std::slice::from_ref(&key).into(), timestamp };
    cluster.execute_request(ROOT, other_votes).unwrap();
    let attempt = cluster.issue_attempt_id();
    let request_id = cluster.submit_prepare(attempt, create_put(&key, 2));
    assert_eq!(cluster.take_vote(request_id), None);
}

#[test]
fn test_mark_stays_below_a_transaction_whose_token_is_pending() {
    let mut cluster = Cluster::new();
    let archived = mark_log(&mut cluster, LogPosition::default()).end;
    let key = create_key("player", 0);
    let attempt = cluster.issue_attempt_id();
    let request_id = cluster.submit_prepare(attempt, create_put(&key, 1));
    let Some(Vote::Yes(timestamp)) = cluster.take_vote(request_id) else { panic!("the prepare has no yes vote") };
    let ledger_key = create_ledger_key("token");
    let ledger_write = Some(LedgerWrite {
        digest: 1,
        call: CallIdentity::new(1, 1),
        keys: vec![key.clone()],
        is_key_ambiguous: false,
        is_token_check: false,
        is_token_fence: false,
        older_fence: None,
        cancellation: Vec::new(),
    });
    let prepare = Prepare {
        attempt,
        priority: attempt,
        ledger_key: ledger_key.clone(),
        ledger_write,
        writes: Vec::new(),
        read_lock_timeout: None,
    };
    cluster.execute_request(ROOT, GroupRequest::Prepare(prepare)).unwrap();
    for (key, is_resolved) in [(key, false), (ledger_key, true)] {
        cluster
            .execute_request(ROOT, GroupRequest::Commit { attempt, keys: [key].as_slice().into(), timestamp })
            .unwrap();
        assert_eq!(mark_log(&mut cluster, archived).resolved >= timestamp, is_resolved);
    }
}

/// The timestamps of two groups need not follow real time. They do across a restore point that has paused both groups.
#[test]
fn test_only_a_pause_orders_the_timestamps_of_unrelated_writes() {
    assert_eq!([false, true].map(is_later_write_ordered), [false, true]);
}

fn is_later_write_ordered(has_pause: bool) -> bool {
    let mut cluster = Cluster::new();
    let keys = [0, 49].map(|index| create_key("player", index));
    (0..50).for_each(|index| cluster.write_item(create_put(&create_key("player", index), 0)));
    while cluster.list_leaves(ROOT, TABLE).iter().any(|leaf| keys.iter().all(|key| leaf.range.contains(key))) {
        let leaves = cluster.list_leaves(ROOT, TABLE);
        let partition_id = leaves.iter().find(|leaf| leaf.range.contains(&keys[0])).unwrap().id;
        cluster.send_command(ROOT, GroupCommand::Split { partition_id });
        cluster.run_for(Duration::from_millis(100));
    }
    cluster.start_migration(&keys[1]);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(keys.each_ref().map(|key| cluster.find_owner(key)), [ROOT, OTHER]);
    let write_item = |cluster: &mut Cluster, key: &Key| {
        let request_id = cluster.submit_write(create_put(key, 1));
        match cluster.take_reply(request_id) {
            Some(Ok(GroupResponse::Write(Ok(receipt)))) => receipt.timestamp,
            reply => panic!("reply={reply:?}"),
        }
    };
    let earlier_timestamp = write_item(&mut cluster, &keys[0]);
    if has_pause {
        let mut call_group = |group_id, request| match cluster.execute_request(group_id, GroupRequest::Archive(request))
        {
            Ok(GroupResponse::Archive(response)) => *response,
            result => panic!("result={result:?}"),
        };
        let timestamps =
            [ROOT, OTHER].map(|id| match call_group(id, ArchiveRequest::PauseWrites { pause_id: 1 }.into()) {
                ArchiveResponse::Paused(timestamp) => timestamp,
                response => panic!("response={response:?}"),
            });
        let timestamp = timestamps[0].max(timestamps[1]);
        for group_id in [ROOT, OTHER] {
            call_group(group_id, ArchiveRequest::ResumeWrites { pause_id: 1, timestamp }.into());
        }
    }
    // The other group's leader is on a node that has not yet heard of that clock.
    cluster.reset_clock();
    cluster.fail_over(OTHER);
    write_item(&mut cluster, &keys[1]) > earlier_timestamp
}

#[test]
fn test_full_disk_drops_a_log_that_earlier_leaders_saw_stall() {
    for is_archived in [false, true] {
        let mut cluster = Cluster::new();
        let mut archived = mark_log(&mut cluster, LogPosition::default()).end;
        for second in 0..40 {
            let end = mark_log(&mut cluster, archived).end;
            if is_archived {
                archived = end;
            }
            let write_count = if second == 39 { 10_000 } else { 1 };
            (0..write_count).for_each(|gold| cluster.write_item(create_put(&create_key("player", 0), gold)));
            if second % 10 == 9 {
                cluster.fail_over(ROOT);
            }
            cluster.advance_time(Duration::from_millis(1_100));
        }
        cluster.fill_disk(ROOT);
        cluster.advance_time(Duration::from_millis(200));
        assert_eq!(mark_log(&mut cluster, archived).end.gap_count, u64::from(!is_archived));
    }
}
