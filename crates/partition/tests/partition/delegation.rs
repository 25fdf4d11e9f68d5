//! A group commits the keys of an attempt whose coordinator has delegated that.

use crate::feeds::{add_stream, read_queue};
use crate::harness::*;
use coppicedb_model::Key;
use coppicedb_protocol::*;

const LATE_VOTE: Timestamp = Timestamp(1 << 60);

fn delegate_commit(cluster: &mut Cluster, attempt: AttemptId, keys: &[Key]) {
    let request = GroupRequest::DelegateCommit { attempt, keys: keys.into(), timestamp: LATE_VOTE };
    assert_eq!(cluster.execute_request(ROOT, request), Ok(GroupResponse::Done));
}

fn list_commit_timestamps(cluster: &mut Cluster) -> Vec<Timestamp> {
    let decode_timestamp = |(_, writes): (_, FeedWrites)| match decode_stored(writes[0].1.as_ref().unwrap()) {
        StreamEntry::Record(record) => record.origin.timestamp,
        entry => panic!("entry={entry:?}"),
    };
    read_queue(cluster).into_iter().map(decode_timestamp).collect()
}

#[test]
fn test_queued_attempts_commit_with_their_prepares_in_the_order_of_their_votes() {
    let (cluster, key) = (&mut add_stream(None), create_key("bank", 1));
    let keys = std::slice::from_ref(&key);
    cluster.write_item(create_put(&key, 0));
    let holder = cluster.prepare_write(create_add(&key, 1));
    let attempts = [(); 7].map(|()| cluster.issue_attempt_id());
    let request_ids = attempts.map(|attempt| cluster.submit_prepare(attempt, create_add(&key, 1)));
    assert_eq!(cluster.delegation_queries, attempts.map(|attempt| (attempt, Keys::from(keys)))[4..]);
    attempts.into_iter().for_each(|attempt| delegate_commit(cluster, attempt, keys));
    assert_eq!(cluster.take_vote(request_ids[0]), None);
    cluster.commit_key(holder, &key);
    let votes = request_ids.map(|request_id| match cluster.take_vote(request_id) {
        Some(Vote::Yes(vote)) if vote > LATE_VOTE => vote,
        vote => panic!("vote={vote:?}"),
    });
    assert_eq!(cluster.read_item(&key), Some(create_item(8)));
    cluster.fail_over(ROOT);
    for attempt in attempts {
        assert!(cluster.probe_key(attempt, &key), "a recoverer must find the marker");
        cluster.commit_key(attempt, &key);
    }
    assert_eq!(cluster.read_item(&key), Some(create_item(8)));
    assert_eq!(list_commit_timestamps(cluster)[2..], votes);
}

#[test]
fn test_delegation_after_the_prepare_commits_at_the_highest_vote() {
    let (cluster, key) = (&mut add_stream(None), create_key("bank", 1));
    let attempt = cluster.prepare_write(create_put(&key, 7));
    delegate_commit(cluster, attempt, std::slice::from_ref(&key));
    assert_eq!(cluster.read_item(&key), Some(create_item(7)));
    assert_eq!(list_commit_timestamps(cluster), [LATE_VOTE]);
}

#[test]
fn test_delegation_commits_nothing_while_one_of_its_keys_is_not_prepared() {
    for other_key in [create_key("bank", 2), create_ledger_key("token")] {
        let (cluster, key) = (&mut add_stream(None), create_key("bank", 1));
        let attempt = cluster.prepare_write(create_put(&key, 7));
        delegate_commit(cluster, attempt, &[key.clone(), other_key]);
        cluster.release_key(attempt, &key);
        assert_eq!(cluster.read_item(&key), None);
    }
}

#[test]
fn test_delegation_is_not_requested_without_a_feed_or_under_format_version_9() {
    for (mut cluster, format_version) in [(Cluster::new(), 10), (add_stream(None), 9)] {
        cluster.format_version = format_version;
        let key = create_key("bank", 1);
        cluster.prepare_write(create_put(&key, 1));
        let attempts = [(); 7].map(|()| cluster.issue_attempt_id());
        attempts.into_iter().for_each(|attempt| _ = cluster.submit_prepare(attempt, create_put(&key, 2)));
        assert_eq!((&cluster.delegation_queries[..], &cluster.vote_queries[..]), (&[][..], &attempts[..]));
    }
}
