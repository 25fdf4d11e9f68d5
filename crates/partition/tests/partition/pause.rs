//! The pause of writes in which a backup takes its timestamp.

use crate::harness::{Cluster, ROOT, create_key, create_put};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, GroupRequest, GroupResponse, MAX_WRITE_PAUSE, Timestamp, Vote,
};
use std::time::Duration;

const PAUSE: ArchiveRequest = ArchiveRequest::PauseWrites { pause_id: 1 };
const FUTURE_TIME: Timestamp = Timestamp(u64::MAX / 2);
const RESUME: ArchiveRequest = ArchiveRequest::ResumeWrites { pause_id: 1, timestamp: FUTURE_TIME };

fn call_archive(cluster: &mut Cluster, request: ArchiveRequest) -> ArchiveResponse {
    match cluster.execute_request(ROOT, GroupRequest::Archive(Box::new(request))) {
        Ok(GroupResponse::Archive(response)) => *response,
        result => panic!("result={result:?}"),
    }
}

#[test]
fn test_pause_defers_only_writes_and_prepares_and_they_resume_above_its_timestamp() {
    let mut cluster = Cluster::new();
    let keys = [0, 1, 2].map(|index| create_key("player", index));
    let earlier_attempt = cluster.prepare_write(create_put(&keys[0], 1));
    assert!(matches!(call_archive(&mut cluster, PAUSE), ArchiveResponse::Paused(_)));
    let attempt = cluster.issue_attempt_id();
    let write_id = cluster.submit_write(create_put(&keys[1], 1));
    let prepare_id = cluster.submit_prepare(attempt, create_put(&keys[2], 1));
    cluster.commit_key(earlier_attempt, &keys[0]);
    cluster.advance_time(MAX_WRITE_PAUSE / 2);
    assert!(cluster.read_item(&keys[0]).is_some());
    assert!(cluster.take_reply(write_id).is_none() && cluster.take_reply(prepare_id).is_none());

    assert!(matches!(call_archive(&mut cluster, RESUME), ArchiveResponse::Done { .. }));
    cluster.advance_time(Duration::from_millis(1));
    let reply = cluster.take_reply(write_id);
    assert!(matches!(reply, Some(Ok(GroupResponse::Write(Ok(receipt)))) if receipt.timestamp > FUTURE_TIME));
    assert!(matches!(cluster.take_vote(prepare_id), Some(Vote::Yes(vote)) if vote > FUTURE_TIME));
}

#[test]
fn test_pause_that_times_out_is_neither_confirmed_nor_repeated_at_once() {
    let mut cluster = Cluster::new();
    call_archive(&mut cluster, PAUSE);
    let request_id = cluster.submit_write(create_put(&create_key("player", 0), 1));
    cluster.advance_time(MAX_WRITE_PAUSE);
    assert!(matches!(cluster.take_reply(request_id), Some(Ok(GroupResponse::Write(Ok(_))))));
    for request in [PAUSE, RESUME] {
        assert_eq!(call_archive(&mut cluster, request), ArchiveResponse::Outdated);
    }
}

#[test]
fn test_new_leader_confirms_no_earlier_pause_and_stays_above_a_confirmed_one() {
    let mut cluster = Cluster::new();
    call_archive(&mut cluster, PAUSE);
    cluster.fail_over(ROOT);
    assert_eq!(call_archive(&mut cluster, RESUME), ArchiveResponse::Outdated);
    assert!(cluster.last_reply_barrier.needs_confirmation);
    cluster.reset_clock();
    cluster.fail_over(ROOT);
    assert!(matches!(call_archive(&mut cluster, PAUSE), ArchiveResponse::Paused(time) if time > FUTURE_TIME));
}

/// Asks for a pause of `pause_ms` in each of 180 seconds, and returns the milliseconds that each second was paused for.
fn request_pauses(pause_ms: u64) -> Vec<u64> {
    let mut cluster = Cluster::new();
    let request_pause = |_| {
        let has_budget = call_archive(&mut cluster, ArchiveRequest::Probe) != ArchiveResponse::Outdated;
        assert_eq!(matches!(call_archive(&mut cluster, PAUSE), ArchiveResponse::Paused(_)), has_budget);
        cluster.advance_time(Duration::from_millis(pause_ms));
        call_archive(&mut cluster, RESUME);
        cluster.advance_time(Duration::from_millis(1_000 - pause_ms));
        if has_budget { pause_ms } else { 0 }
    };
    (0..180).map(request_pause).collect()
}

#[test]
fn test_slow_pauses_stay_within_the_budget_and_are_still_tried_in_each_minute() {
    for pause_ms in [9, 25, 50] {
        for window in request_pauses(pause_ms).windows(60) {
            let total_ms: u64 = window.iter().sum();
            assert!((1..=480).contains(&total_ms), "pause_ms={pause_ms} total_ms={total_ms}");
        }
    }
}

#[test]
fn test_pause_of_a_round_trip_between_zones_is_never_skipped() {
    assert_eq!(request_pauses(5), [5; 180]);
}

#[test]
fn test_issued_timestamp_is_confirmed_and_binds_a_later_leader() {
    let mut cluster = Cluster::new();
    cluster.advance_time(Duration::from_secs(1));
    let response = call_archive(&mut cluster, ArchiveRequest::IssueTimestamp);
    let ArchiveResponse::Issued(timestamp) = response else { panic!("response={response:?}") };
    assert!(cluster.last_reply_barrier.needs_confirmation);
    cluster.reset_clock();
    cluster.fail_over(ROOT);
    let request_id = cluster.submit_write(create_put(&create_key("player", 0), 1));
    let reply = cluster.take_reply(request_id);
    assert!(matches!(reply, Some(Ok(GroupResponse::Write(Ok(receipt)))) if receipt.timestamp > timestamp));
}
