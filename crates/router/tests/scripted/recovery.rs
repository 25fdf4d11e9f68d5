//! Recovery of an attempt with one key in group 1 and one in group 2.

use crate::fixture::*;
use coppicedb_model::{Key, TableId, build_key};
use coppicedb_protocol::*;
use coppicedb_router::{RouterConfig, RouterMessage};

const ATTEMPT: AttemptId = AttemptId { time: Timestamp(5), node_id: NodeId(2) };

fn list_data_keys() -> Vec<Key> {
    vec![create_key(1, 0), create_key(2, 0)]
}

fn recover_key(fixture: &mut Fixture, key: Key) {
    fixture
        .run_router(|router, context| router.recover_attempt(context, ATTEMPT, create_ledger_key(), vec![key].into()));
}

/// Answers the request to the ledger, which must carry `proposal`.
#[track_caller]
fn answer_decide(fixture: &mut Fixture, proposal: Option<Verdict>, status: AttemptStatus) {
    let request = fixture.answer_request(LEDGER_GROUP, Ok(GroupResponse::Status(status)));
    assert_eq!(request, GroupRequest::Decide { attempt: ATTEMPT, ledger_key: create_ledger_key(), proposal });
}

fn start_probing() -> Fixture {
    let mut fixture = Fixture::new();
    recover_key(&mut fixture, create_key(1, 0));
    answer_decide(&mut fixture, None, AttemptStatus::Undecided { keys: list_data_keys() });
    fixture.answer_request(1, Ok(GroupResponse::Probed(Some(Timestamp(40)))));
    fixture
}

#[test]
fn test_prepared_attempt_commits_at_highest_vote() {
    let mut fixture = start_probing();
    fixture.answer_request(2, Ok(GroupResponse::Probed(Some(Timestamp(30)))));
    let status = AttemptStatus::Committing { timestamp: Timestamp(40), keys: list_data_keys() };
    answer_decide(&mut fixture, Some(Verdict::Commit(Timestamp(40))), status);
    fixture.assert_commit_sequence(ATTEMPT, Timestamp(40));
}

#[test]
fn test_commit_proposal_obeys_earlier_abort() {
    let mut fixture = start_probing();
    fixture.answer_request(2, Ok(GroupResponse::Probed(Some(Timestamp(30)))));
    answer_decide(&mut fixture, Some(Verdict::Commit(Timestamp(40))), AttemptStatus::Aborted);
    assert_eq!(fixture.take_released_keys(), [create_ledger_key(), create_key(1, 0), create_key(2, 0)]);
    fixture.assert_no_request();
}

#[test]
fn test_abort_proposal_obeys_earlier_commit() {
    let mut fixture = start_probing();
    fixture.answer_request(2, Ok(GroupResponse::Probed(None)));
    let status = AttemptStatus::Committing { timestamp: Timestamp(40), keys: list_data_keys() };
    answer_decide(&mut fixture, Some(Verdict::Abort), status);
    fixture.assert_commit_sequence(ATTEMPT, Timestamp(40));
}

#[test]
fn test_failed_probe_decides_nothing() {
    let mut fixture = start_probing();
    fixture.advance_time(16_000);
    assert!(fixture.transport.requests.iter().all(|sent| matches!(sent.request, GroupRequest::Probe { .. })));
    recover_key(&mut fixture, create_key(1, 0));
    assert_eq!(fixture.router.get_counters().recovery_count, 2);
}

#[test]
fn test_concurrent_recoveries_share_one_query() {
    let mut fixture = Fixture::new();
    list_data_keys().into_iter().for_each(|key| recover_key(&mut fixture, key));
    answer_decide(&mut fixture, None, AttemptStatus::Committed(Timestamp(40)));
    assert_eq!(fixture.take_released_keys(), list_data_keys());
    fixture.assert_no_request();
}

#[test]
fn test_commit_skips_only_keys_of_dropped_table() {
    let mut fixture = Fixture::new();
    let live_key = create_key(1, 0);
    let dropped_key = build_key(TableId(2), b"1", b"");
    let create_commit =
        |key| GroupRequest::Commit { attempt: ATTEMPT, keys: vec![key].into(), timestamp: Timestamp(1) };
    recover_key(&mut fixture, live_key.clone());
    let keys = vec![dropped_key.clone(), live_key.clone()];
    answer_decide(&mut fixture, None, AttemptStatus::Committing { timestamp: Timestamp(1), keys });
    fixture.answer_request(1, Err(GroupError::TableDropped));
    assert_eq!(fixture.answer_request(1, Err(GroupError::TableDropped)), create_commit(dropped_key));
    assert_eq!(fixture.answer_request(1, Ok(GroupResponse::Done)), create_commit(live_key));
    assert_eq!(fixture.take_request(LEDGER_GROUP).request, create_commit(create_ledger_key()));
}

#[test]
fn test_overdue_attempt_is_recovered_unless_its_coordinator_answers() {
    for is_running in [false, true] {
        let mut fixture = Fixture::new();
        fixture.run_router(|router, context| {
            router.check_attempt(context, ATTEMPT, create_ledger_key(), list_data_keys().into());
            if is_running {
                router.handle_message(context, ATTEMPT.node_id, RouterMessage::AttemptRunning(ATTEMPT));
            }
        });
        assert!(fixture.transport.messages.contains(&(ATTEMPT.node_id, RouterMessage::CheckAttempt(ATTEMPT))));
        fixture.advance_time(60);
        assert_eq!(fixture.transport.requests.is_empty(), is_running);
    }
}

fn start_recoveries(fixture: &mut Fixture, recovery_count: usize) {
    for index in 0..recovery_count as u64 {
        let attempt = AttemptId { time: Timestamp(index), ..ATTEMPT };
        let keys = list_data_keys().into();
        fixture.run_router(|router, context| router.recover_attempt(context, attempt, create_ledger_key(), keys));
    }
}

/// Answers the requests to the ledger with `result`, discards the others, and returns the number of answers.
fn answer_decides(fixture: &mut Fixture, result: &GroupResult) -> usize {
    let mut requests = std::mem::take(&mut fixture.transport.requests);
    requests.retain(|sent| matches!(sent.request, GroupRequest::Decide { .. }));
    requests.iter().for_each(|sent| fixture.deliver_reply(sent, result.clone()));
    requests.len()
}

#[test]
fn test_recoveries_take_turns_while_the_leader_does_not_answer() {
    const RECOVERY_COUNT: usize = 100;
    let mut fixture = Fixture::new();
    start_recoveries(&mut fixture, RECOVERY_COUNT);
    let mut count_tries = |duration_ms, result: GroupResult| {
        let mut try_count = 0;
        for _ in 0..duration_ms {
            try_count += answer_decides(&mut fixture, &result);
            fixture.advance_time(1);
        }
        try_count
    };
    let no_leader = Err(GroupError::NotLeader { leader: None });
    assert!(count_tries(2_100, no_leader.clone()) > 10 * RECOVERY_COUNT);
    assert!((4..=6).contains(&count_tries(1_000, no_leader)));
    assert_eq!(count_tries(500, Ok(GroupResponse::Status(AttemptStatus::Committed(Timestamp(40))))), RECOVERY_COUNT);
}

#[test]
fn test_slow_leader_gets_one_window_of_recoveries_and_none_expires() {
    const RECOVERY_COUNT: usize = 100;
    const WINDOW_SIZE: usize = 4;
    let mut config = RouterConfig::default();
    config.flow.initial_credit_count = WINDOW_SIZE as u32;
    let mut fixture = Fixture::with_config(&config);
    start_recoveries(&mut fixture, RECOVERY_COUNT);
    for _ in 0..RECOVERY_COUNT / WINDOW_SIZE {
        fixture.advance_time(1_000);
        let status = GroupResponse::Status(AttemptStatus::Committed(Timestamp(40)));
        assert_eq!(answer_decides(&mut fixture, &Ok(status)), WINDOW_SIZE);
    }
}
