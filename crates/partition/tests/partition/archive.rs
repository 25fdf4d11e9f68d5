//! The marks from which a backup computes its cut.

use crate::harness::{Cluster, OTHER, ROOT, create_key, create_put};
use coppicedb_model::TableId;
use coppicedb_protocol::{ArchiveRequest, ArchiveResponse, GroupRequest, GroupResponse, LogMark, LogPosition, Vote};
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
