//! The coordinator's rules. Each transaction writes one key in group 1 and one in group 2.

use crate::fixture::*;
use coppicedb_model::Key;
use coppicedb_protocol::*;
use coppicedb_router::RouterMessage;
use std::time::Duration;

fn start_transaction(try_number: u32) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.submit_transaction(try_number);
    fixture
}

fn list_all_keys() -> [Key; 3] {
    [create_ledger_key(), create_key(1, 0), create_key(2, 0)]
}

/// Returns a transaction that has proposed an abort after losing the vote of group 2, and its attempt.
fn lose_vote() -> (Fixture, AttemptId) {
    let mut fixture = start_transaction(1);
    fixture.answer_prepare(1, YES);
    fixture.answer_prepare(LEDGER_GROUP, YES);
    let attempt = fixture.answer_prepare(2, Err(GroupError::Unknown)).attempt;
    fixture.advance_time(50);
    let requests: Vec<_> = fixture.transport.requests.iter().map(|sent| &sent.request).collect();
    let proposal = Some(Verdict::Abort);
    assert_eq!(requests, [&GroupRequest::Decide { attempt, ledger_key: create_ledger_key(), proposal }]);
    (fixture, attempt)
}

#[test]
fn test_commit_uses_highest_data_vote_and_commits_ledger_last() {
    let mut fixture = start_transaction(1);
    let ledger_prepare = fixture.answer_prepare(LEDGER_GROUP, Ok(Vote::Yes(Timestamp(99))));
    assert_eq!(ledger_prepare.ledger_write.unwrap().keys, list_all_keys()[1..]);
    assert_eq!(fixture.answer_prepare(2, Ok(Vote::Yes(Timestamp(20)))).ledger_write, None);
    assert_eq!(fixture.take_response(), None);
    fixture.answer_prepare(1, YES);
    assert_eq!(fixture.take_response(), create_response(TransactionResult::Committed(Timestamp(20))));
    fixture.assert_commit_sequence(ledger_prepare.attempt, Timestamp(20));
}

#[test]
fn test_verdict_is_sent_once_if_the_commit_of_a_data_key_is_overdue_or_fails() {
    for check_count in [0, 2] {
        let mut fixture = start_transaction(1);
        let [attempt, ..] = [1, 2, LEDGER_GROUP].map(|group| fixture.answer_prepare(group, YES).attempt);
        let proposal = Some(Verdict::Commit(Timestamp(10)));
        let verdict = GroupRequest::Decide { attempt, ledger_key: create_ledger_key(), proposal };
        let count_verdicts =
            |fixture: &Fixture| fixture.transport.requests.iter().filter(|sent| sent.request == verdict).count();
        assert_eq!(count_verdicts(&fixture), 0);
        for _ in 0..check_count {
            let check = RouterMessage::CheckAttempt(attempt);
            fixture.run_router(|router, context| router.handle_message(context, NodeId(1), check));
        }
        fixture.advance_time(if check_count == 0 { 15_200 } else { 0 });
        assert_eq!(count_verdicts(&fixture), 1);
    }
}

#[test]
fn test_redirected_prepare_is_regrouped_within_its_attempt() {
    let mut fixture = Fixture::new();
    fixture.router.insert_route(create_route(1, LEDGER_GROUP, 2), &fixture.map);
    let writes = vec![create_write(create_key(1, 0))];
    let call = CallIdentity::new(1, 1);
    let transaction =
        WriteTransaction { ledger_key: create_ledger_key(), digest: 1, call, writes, upload_duration: Duration::ZERO };
    fixture.submit_request(ClientRequest::Transaction(transaction));
    let prepare = fixture.answer_prepare(LEDGER_GROUP, Err(GroupError::Redirect(vec![create_route(1, 3, 3)])));
    assert_eq!(fixture.answer_prepare(3, YES), Prepare { ledger_write: None, ..prepare.clone() });
    assert_eq!(fixture.answer_prepare(LEDGER_GROUP, YES), Prepare { writes: Vec::new(), ..prepare });
    assert_eq!(fixture.take_response(), create_response(TransactionResult::Committed(Timestamp(10))));
}

#[test]
fn test_lost_vote_obeys_commit_verdict() {
    let (mut fixture, attempt) = lose_vote();
    let status = AttemptStatus::Committing { timestamp: Timestamp(30), keys: list_all_keys()[1..].to_vec() };
    fixture.answer_request(LEDGER_GROUP, Ok(GroupResponse::Status(status)));
    assert_eq!(fixture.take_response(), create_response(TransactionResult::Committed(Timestamp(30))));
    fixture.assert_commit_sequence(attempt, Timestamp(30));
}

#[test]
fn test_lost_vote_retries_after_abort_with_original_priority() {
    let (mut fixture, attempt) = lose_vote();
    fixture.answer_request(LEDGER_GROUP, Ok(GroupResponse::Status(AttemptStatus::Aborted)));
    assert_eq!(fixture.take_released_keys(), list_all_keys());
    let prepare = fixture.answer_prepare(1, YES);
    assert!(prepare.attempt > attempt && prepare.priority == attempt, "prepare={prepare:?}");
}

#[test]
fn test_lost_vote_without_verdict_is_unknown_and_releases_nothing() {
    let (mut fixture, _) = lose_vote();
    fixture.advance_time(4_900);
    assert_eq!(fixture.take_response(), None);
    fixture.advance_time(300);
    assert!(matches!(fixture.take_response(), Some(Err(ClientError::Unknown(_)))));
    assert!(fixture.take_released_keys().is_empty());
}

#[test]
fn test_intents_are_revoked_if_the_ledger_has_not_voted_or_gives_no_verdict() {
    let assert_revoked = |fixture: &mut Fixture, attempt| {
        for group in [1, 2] {
            let revocation = GroupRequest::Revoke { attempt, keys: [create_key(group, 0)].into() };
            assert_eq!(fixture.take_request(group).request, revocation);
        }
    };
    let mut fixture = start_transaction(1);
    fixture.answer_prepare(1, YES);
    fixture.answer_prepare(2, YES);
    let attempt = fixture.answer_prepare(LEDGER_GROUP, Err(GroupError::Unknown)).attempt;
    assert_revoked(&mut fixture, attempt);
    assert_eq!(fixture.take_response(), None, "a recoverer may have probed the intents");

    let (mut fixture, attempt) = lose_vote();
    fixture.advance_time(5_200);
    assert_revoked(&mut fixture, attempt);
}

#[test]
fn test_probed_intents_are_released_only_after_the_revocation_of_another() {
    let (kept, revoked) = (GroupResponse::Done, GroupResponse::Probed(None));
    for (responses, expected_keys) in [
        ([&kept, &revoked], vec![create_key(1, 0)]),
        ([&revoked, &kept], vec![create_key(2, 0)]),
        ([&kept, &kept], Vec::new()),
        ([&revoked, &revoked], Vec::new()),
    ] {
        let (mut fixture, _) = lose_vote();
        fixture.advance_time(5_200);
        assert!(matches!(fixture.take_response(), Some(Err(ClientError::Unknown(_)))));
        for (group, response) in (1..).zip(responses) {
            fixture.answer_request(group, Ok(response.clone()));
        }
        assert_eq!(fixture.take_released_keys(), expected_keys, "responses={responses:?}");
    }
}

#[test]
fn test_no_key_is_prepared_while_a_participant_lacks_a_quorum() {
    for (lost_group, key) in [(2, create_key(2, 0)), (LEDGER_GROUP, create_ledger_key())] {
        let mut fixture = Fixture::new();
        fixture.submit_request(ClientRequest::Read([key].into(), 1));
        assert!(fixture.fail_until_response(&GroupError::NotLeader { leader: None }).0.is_err());
        fixture.advance_time(60_000);
        let submit_transaction = |fixture: &mut Fixture| {
            fixture.submit_transaction(1);
            if lost_group != LEDGER_GROUP {
                assert_eq!(fixture.transport.requests.len(), 1, "only the token is checked");
                assert_eq!(fixture.answer_prepare(LEDGER_GROUP, YES).writes, []);
                assert_eq!(fixture.take_response(), None);
                assert_eq!(fixture.take_released_keys(), [create_ledger_key()]);
            }
        };

        submit_transaction(&mut fixture);
        fixture.advance_time(5_200);
        assert!(matches!(fixture.take_response(), Some(Err(ClientError::Refused(_)))));
        for sent in std::mem::take(&mut fixture.transport.requests) {
            assert!(sent.group_id == GroupId(lost_group) && sent.request.is_item_read(), "sent={sent:?}");
        }

        submit_transaction(&mut fixture);
        let items = GroupResponse::Items { items: [None].into_iter().collect(), version: create_version(lost_group) };
        fixture.answer_request(lost_group, Ok(items));
        for group in [1, 2, LEDGER_GROUP] {
            fixture.answer_prepare(group, YES);
        }
        assert_eq!(fixture.take_response(), create_response(TransactionResult::Committed(Timestamp(10))));
    }
}

#[test]
fn test_used_token_is_answered_while_an_item_lacks_a_quorum() {
    for (vote, expected_result) in [
        (Vote::AlreadyCommitted(Timestamp(3)), TransactionResult::Committed(Timestamp(3))),
        (Vote::TokenMismatch, TransactionResult::TokenMismatch),
    ] {
        let mut fixture = Fixture::new();
        fixture.submit_request(ClientRequest::Read([create_key(2, 0)].into(), 1));
        assert!(fixture.fail_until_response(&GroupError::NotLeader { leader: None }).0.is_err());
        fixture.submit_transaction(1);
        fixture.answer_prepare(LEDGER_GROUP, Ok(vote));
        assert_eq!(fixture.take_response(), create_response(expected_result));
    }
}

#[test]
fn test_expired_attempt_is_unknown() {
    let (mut fixture, _) = lose_vote();
    fixture.answer_request(LEDGER_GROUP, Ok(GroupResponse::Status(AttemptStatus::Expired)));
    assert!(matches!(fixture.take_response(), Some(Err(ClientError::Unknown(_)))));
}

#[test]
fn test_conflict_cancels_prepare_that_waits_for_retry() {
    let mut fixture = start_transaction(1);
    let first_attempt = fixture.answer_prepare(1, Err(GroupError::NotLeader { leader: None })).attempt;
    fixture.answer_prepare(LEDGER_GROUP, YES);
    fixture.answer_prepare(2, Ok(Vote::Conflict));
    assert_eq!(fixture.take_released_keys(), list_all_keys()[..2]);
    fixture.advance_time(50);
    assert_eq!(fixture.transport.requests.len(), 3);
    for group in [1, 2, LEDGER_GROUP] {
        assert!(fixture.answer_prepare(group, YES).attempt > first_attempt);
    }
    assert_eq!(fixture.take_response(), create_response(TransactionResult::Committed(Timestamp(10))));
}

#[test]
fn test_no_vote_waits_for_ledger() {
    for has_conditions in [false, true] {
        for (ledger_vote, expected_result) in [
            (Vote::Yes(Timestamp(1)), TransactionResult::Canceled(vec![None, REJECTION])),
            (Vote::AlreadyCommitted(Timestamp(3)), TransactionResult::Committed(Timestamp(3))),
            (Vote::TokenMismatch, TransactionResult::TokenMismatch),
        ] {
            let mut fixture = if has_conditions { start_conditional_transaction([1, 2]) } else { start_transaction(1) };
            fixture.answer_prepare(1, YES);
            fixture.answer_prepare(2, create_no_vote(2));
            assert_eq!(fixture.take_released_keys(), [create_key(1, 0)]);
            fixture.advance_time(500);
            assert_eq!(fixture.take_response(), None);
            fixture.answer_prepare(LEDGER_GROUP, Ok(ledger_vote.clone()));
            if matches!(ledger_vote, Vote::Yes(_)) {
                if has_conditions {
                    fixture.answer_request(2, UNCHANGED);
                }
                assert_eq!(fixture.take_response(), None);
                fixture.answer_request(LEDGER_GROUP, HELD);
                fixture.answer_token_fence();
            }
            assert_eq!(fixture.take_response(), create_response(expected_result));
            assert_eq!(fixture.take_released_keys(), [create_ledger_key()]);
            fixture.assert_no_request();
        }
    }
}

#[test]
fn test_no_vote_with_lost_ledger_vote_starts_new_attempt() {
    let mut fixture = start_transaction(1);
    fixture.answer_prepare(1, create_no_vote(1));
    fixture.answer_prepare(2, YES);
    let attempt = fixture.answer_prepare(LEDGER_GROUP, Err(GroupError::Unknown)).attempt;
    assert_eq!(fixture.take_response(), None);
    assert_eq!(fixture.take_released_keys(), [create_ledger_key(), create_key(2, 0)]);
    assert!(fixture.answer_prepare(LEDGER_GROUP, YES).attempt > attempt);
}

/// Returns a transaction with a yes vote of group 1, a no vote of group 2, and no answer of group 3.
fn await_third_vote(has_conditions: bool) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.submit_writes(&[1, 2, 3], has_conditions, 1);
    fixture.answer_prepare(LEDGER_GROUP, YES);
    fixture.answer_prepare(1, YES);
    fixture.answer_prepare(2, create_no_vote(2));
    fixture
}

#[test]
fn test_no_vote_keeps_only_the_intents_of_conditions_until_the_last_data_vote() {
    assert_eq!(await_third_vote(false).take_released_keys(), [create_key(1, 0)]);
    let mut fixture = await_third_vote(true);
    assert!(fixture.take_released_keys().is_empty());
    fixture.answer_prepare(3, YES);
    assert_eq!(fixture.take_released_keys(), [create_key(1, 0), create_key(3, 0)]);
}

#[test]
fn test_cancellation_waits_for_a_missing_vote_only_until_its_try_times_out() {
    let mut fixture = await_third_vote(true);
    let try_timeout_ms = coppicedb_router::RouterConfig::default().try_timeout.as_millis() as u64;
    fixture.advance_time(try_timeout_ms + 100);
    let all_keys = [create_ledger_key(), create_key(1, 0), create_key(3, 0)];
    assert_eq!(fixture.take_released_keys(), all_keys);
    assert_eq!(fixture.take_response(), None);
    fixture.advance_time(TIMEOUT.as_millis() as u64 - try_timeout_ms + 300);
    assert!(matches!(fixture.take_response(), Some(Err(_))), "an action without a vote has no reason");
    assert_eq!(fixture.take_response(), None);
}

#[test]
fn test_sdk_retry_is_refused_only_after_ledger_vote() {
    for (try_number, has_ledger_voted, is_refused) in [(1, false, true), (2, false, false), (2, true, true)] {
        let mut fixture = start_transaction(try_number);
        if has_ledger_voted {
            fixture.answer_prepare(LEDGER_GROUP, YES);
        }
        let (result, _) = fixture.fail_until_response(&BACKLOG);
        assert_eq!(matches!(result, Err(ClientError::Refused(_))), is_refused, "result={result:?}");
        assert_eq!(matches!(result, Err(ClientError::Unknown(_))), !is_refused, "result={result:?}");
    }
}

#[test]
fn test_superseded_try_is_unknown() {
    let mut fixture = start_transaction(1);
    fixture.answer_prepare(1, create_no_vote(1));
    fixture.answer_prepare(LEDGER_GROUP, Ok(Vote::Superseded));
    assert!(matches!(fixture.take_response(), Some(Err(ClientError::Unknown(_)))));
}

#[test]
fn test_dropped_table_releases_other_keys() {
    let mut fixture = start_transaction(1);
    fixture.answer_prepare(1, Err(GroupError::TableDropped));
    assert_eq!(fixture.take_response(), Some(Err(ClientError::TableDropped)));
    assert_eq!(fixture.take_released_keys(), [create_ledger_key(), create_key(2, 0)]);
}

fn deliver_message(fixture: &mut Fixture, message: RouterMessage) {
    fixture.run_router(|router, context| router.handle_message(context, NodeId(2), message));
}

/// Returns a transaction that awaits the vote of group 2 and has withdrawn that prepare, with the prepare's request.
fn wound_transaction() -> (Fixture, Prepare, SentRequest) {
    let mut fixture = start_transaction(1);
    fixture.answer_prepare(LEDGER_GROUP, YES);
    let prepare = fixture.answer_prepare(1, YES);
    let waiting = fixture.take_request(2);
    deliver_message(&mut fixture, RouterMessage::Wound(prepare.attempt));
    let withdrawal = GroupRequest::Withdraw { attempt: prepare.attempt, keys: [create_key(2, 0)].into() };
    assert_eq!(fixture.answer_request(2, Ok(GroupResponse::Done)), withdrawal);
    fixture.assert_no_request();
    (fixture, prepare, waiting)
}

#[test]
fn test_wounded_attempt_commits_if_no_prepare_was_queued() {
    let (mut fixture, _, waiting) = wound_transaction();
    fixture.deliver_reply(&waiting, YES.map(GroupResponse::Vote));
    assert_eq!(fixture.take_response(), create_response(TransactionResult::Committed(Timestamp(10))));
}

#[test]
fn test_wounded_attempt_prepares_again_before_it_releases() {
    let (mut fixture, prepare, waiting) = wound_transaction();
    fixture.deliver_reply(&waiting, Ok(GroupResponse::Vote(Vote::Conflict)));
    let retry = fixture.answer_prepare(1, YES);
    assert!(retry.attempt > prepare.attempt && retry.priority == prepare.priority, "retry={retry:?}");
    let release = GroupRequest::Release { attempt: prepare.attempt, keys: [create_key(1, 0)].into() };
    assert_eq!(fixture.take_request(1).request, release);
}

#[test]
fn test_coordinator_confirms_only_its_running_attempt() {
    let (mut fixture, Prepare { attempt, .. }, waiting) = wound_transaction();
    deliver_message(&mut fixture, RouterMessage::CheckAttempt(attempt));
    assert_eq!(fixture.transport.messages.pop(), Some((NodeId(2), RouterMessage::AttemptRunning(attempt))));
    fixture.deliver_reply(&waiting, Ok(GroupResponse::Vote(Vote::Conflict)));
    fixture.transport.messages.clear();
    deliver_message(&mut fixture, RouterMessage::CheckAttempt(attempt));
    assert_eq!(fixture.transport.messages, []);
}

#[test]
fn test_vote_query_is_answered_once_every_other_data_key_is_prepared() {
    let mut fixture = start_transaction(1);
    let GroupRequest::Prepare(Prepare { attempt, .. }) = fixture.take_request(2).request else { panic!() };
    let keys: Keys = [create_key(2, 0)].into();
    let message = RouterMessage::AskVotes { group_id: GroupId(2), attempt, keys: keys.clone() };
    fixture.run_router(|router, context| router.handle_message(context, NodeId(1), message));
    fixture.answer_prepare(LEDGER_GROUP, Ok(Vote::Yes(Timestamp(99))));
    assert!(fixture.transport.requests.iter().all(|sent| sent.group_id != GroupId(2)));
    fixture.answer_prepare(1, YES);
    assert_eq!(fixture.take_request(2).request, GroupRequest::OtherVotes { attempt, keys, timestamp: Timestamp(10) });
}

#[test]
fn test_awaited_commit_is_flushed_once_it_is_sent() {
    let mut fixture = start_transaction(1);
    let attempt = fixture.answer_prepare(1, YES).attempt;
    deliver_message(&mut fixture, RouterMessage::AwaitCommit(attempt));
    fixture.answer_prepare(LEDGER_GROUP, YES);
    assert_eq!(fixture.transport.flushes, []);
    fixture.answer_prepare(2, YES);
    assert_eq!(fixture.transport.flushes.pop(), Some((NodeId(2), 2)));
    deliver_message(&mut fixture, RouterMessage::AwaitCommit(attempt));
    assert_eq!(fixture.transport.flushes, [(NodeId(2), 2)]);
}
