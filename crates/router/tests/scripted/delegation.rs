//! The delegation of a commit to group 2. Each transaction writes one key there and one in group 1.

use crate::fixture::*;
use coppicedb_protocol::*;
use coppicedb_router::RouterMessage;

fn ask_delegation(fixture: &mut Fixture, attempt: AttemptId) {
    let message = RouterMessage::AskDelegation { group_id: GroupId(2), attempt, keys: [create_key(2, 0)].into() };
    fixture.run_router(|router, context| router.handle_message(context, NodeId(1), message));
}

/// Returns a transaction whose prepare at group 2 is queued, its attempt and that request.
fn queue_prepare() -> (Fixture, AttemptId, SentRequest) {
    let mut fixture = Fixture::new();
    fixture.submit_transaction(1);
    let queued = fixture.take_request(2);
    let GroupRequest::Prepare(Prepare { attempt, .. }) = queued.request else { panic!("request={:?}", queued.request) };
    (fixture, attempt, queued)
}

fn has_delegated(fixture: &Fixture) -> bool {
    fixture.transport.requests.iter().any(|sent| matches!(sent.request, GroupRequest::DelegateCommit { .. }))
}

/// Returns a transaction that has delegated its commit and then lost the vote of group 2, and its attempt.
fn lose_delegated_vote() -> (Fixture, AttemptId) {
    let (mut fixture, attempt, queued) = queue_prepare();
    ask_delegation(&mut fixture, attempt);
    fixture.answer_prepare(1, YES);
    assert!(!has_delegated(&fixture), "the ledger key is not prepared");
    fixture.answer_prepare(LEDGER_GROUP, Ok(Vote::Yes(Timestamp(99))));
    let keys: Keys = [create_key(2, 0)].into();
    let expected = GroupRequest::DelegateCommit { attempt, keys: keys.clone(), timestamp: Timestamp(10) };
    assert_eq!(fixture.answer_request(2, Ok(GroupResponse::Done)), expected);
    fixture.deliver_reply(&queued, Err(GroupError::Unknown));
    fixture.advance_time(50);
    let requests: Vec<_> = fixture.transport.requests.iter().map(|sent| &sent.request).collect();
    assert_eq!(requests, [&GroupRequest::Probe { attempt, keys }]);
    (fixture, attempt)
}

#[test]
fn test_lost_vote_after_a_delegation_is_decided_by_a_probe() {
    for (vote, verdict) in [(Some(Timestamp(20)), Verdict::Commit(Timestamp(20))), (None, Verdict::Abort)] {
        let (mut fixture, attempt) = lose_delegated_vote();
        fixture.answer_request(2, Ok(GroupResponse::Probed(vote)));
        let expected = GroupRequest::Decide { attempt, ledger_key: create_ledger_key(), proposal: Some(verdict) };
        assert_eq!(fixture.take_request(LEDGER_GROUP).request, expected);
        fixture.assert_no_request();
    }
}

#[test]
fn test_delegated_attempt_is_never_revoked_or_released_without_a_verdict() {
    for is_probe_answered in [false, true] {
        let (mut fixture, _) = lose_delegated_vote();
        if is_probe_answered {
            fixture.answer_request(2, Ok(GroupResponse::Probed(Some(Timestamp(20)))));
        }
        fixture.advance_time(5_200);
        assert!(matches!(fixture.take_response(), Some(Err(ClientError::Unknown(_)))));
        for sent in &fixture.transport.requests {
            let is_abort = matches!(
                sent.request,
                GroupRequest::Revoke { .. }
                    | GroupRequest::Release { .. }
                    | GroupRequest::Decide { proposal: Some(Verdict::Abort), .. }
            );
            assert!(!is_abort, "sent={sent:?}");
        }
    }
}

#[test]
fn test_commit_is_not_delegated_after_a_lost_vote() {
    let (mut fixture, attempt, queued) = queue_prepare();
    fixture.answer_prepare(1, YES);
    fixture.answer_prepare(LEDGER_GROUP, YES);
    fixture.deliver_reply(&queued, Err(GroupError::Unknown));
    ask_delegation(&mut fixture, attempt);
    fixture.advance_time(50);
    assert!(!has_delegated(&fixture));
}

#[test]
fn test_commit_is_not_delegated_after_a_no_vote() {
    let (mut fixture, attempt, _) = queue_prepare();
    ask_delegation(&mut fixture, attempt);
    fixture.answer_prepare(1, create_no_vote(1));
    fixture.answer_prepare(LEDGER_GROUP, YES);
    fixture.advance_time(50);
    assert!(!has_delegated(&fixture));
}
