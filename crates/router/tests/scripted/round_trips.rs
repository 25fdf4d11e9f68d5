//! A gateway of a large cluster whose groups all answer slowly.

use crate::fixture::*;
use coppicedb_protocol::*;
use coppicedb_router::RouterMessage;
use std::collections::VecDeque;
use std::time::Duration;

const ATTEMPT: AttemptId = AttemptId { time: Timestamp(5), node_id: NodeId(2) };
const ANSWER: GroupResult = Ok(GroupResponse::Done);

fn create_large_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.map = create_map(40);
    fixture
}

fn submit_read(fixture: &mut Fixture, group: u32) {
    fixture.submit_request(ClientRequest::Read([create_key(group, 0)].into(), 1));
}

fn recover_attempt(fixture: &mut Fixture) {
    let keys = vec![create_key(1, 0)].into();
    fixture.run_router(|router, context| router.recover_attempt(context, ATTEMPT, create_ledger_key(), keys));
}

/// Answers one read every 20 ms, each after `latency_ms`, and leaves none in flight.
fn run_slow_reads(fixture: &mut Fixture, latency_ms: u64) {
    let mut pending = VecDeque::new();
    for step in 0..150 + latency_ms / 20 {
        if step < 150 {
            submit_read(fixture, 1 + step as u32 % 3);
        }
        pending.extend(fixture.transport.requests.drain(..).map(|sent| (step + latency_ms / 20, sent)));
        while let Some((_, sent)) = pending.pop_front_if(|(due, _)| *due <= step) {
            fixture.deliver_reply(&sent, ANSWER);
        }
        fixture.advance_time(20);
    }
    pending.iter().for_each(|(_, sent)| fixture.deliver_reply(sent, ANSWER));
}

fn count_probes(fixture: &mut Fixture, duration_ms: u64) -> usize {
    fixture.advance_time(duration_ms);
    fixture.transport.messages.drain(..).filter(|(_, sent)| matches!(sent, RouterMessage::GetLeader(_))).count()
}

#[test]
fn test_wait_for_an_item_does_not_delay_the_search_for_a_leader() {
    let mut fixture = Fixture::new();
    (0..20).for_each(|_| submit_read(&mut fixture, 1));
    count_probes(&mut fixture, 900);
    for sent in std::mem::take(&mut fixture.transport.requests) {
        let message = RouterMessage::Waited(sent.try_id, Duration::from_millis(900));
        fixture.run_router(|router, context| router.handle_message(context, sent.node_id, message));
        fixture.deliver_reply(&sent, ANSWER);
    }
    recover_attempt(&mut fixture);
    assert_eq!(count_probes(&mut fixture, 250), 2);
}

#[test]
fn test_leader_is_silent_only_after_several_round_trips() {
    let mut fixture = create_large_fixture();
    run_slow_reads(&mut fixture, 180);
    recover_attempt(&mut fixture);
    assert_eq!([count_probes(&mut fixture, 800), count_probes(&mut fixture, 800)], [0, 2]);
}

#[test]
fn test_late_reply_completes_a_step_of_recovery_and_no_later_call() {
    let mut fixture = Fixture::new();
    recover_attempt(&mut fixture);
    let first_try = fixture.take_request(LEDGER_GROUP);
    fixture.advance_time(2_700);
    fixture.take_request(LEDGER_GROUP);
    let status = Ok(GroupResponse::Status(AttemptStatus::Committed(Timestamp(40))));
    fixture.deliver_reply(&first_try, status.clone());
    fixture.deliver_reply(&first_try, status);
    assert_eq!(fixture.router.get_call_count(), 1, "the release is in flight");
    assert_eq!(fixture.take_released_keys(), [create_key(1, 0)]);
}

#[test]
fn test_recovery_on_a_slow_cluster_waits_for_a_slower_group() {
    let mut fixture = create_large_fixture();
    run_slow_reads(&mut fixture, 1_000);
    fixture.advance_time(6_000);
    fixture.transport.requests.clear();
    recover_attempt(&mut fixture);
    let first_try = fixture.take_request(LEDGER_GROUP);
    fixture.advance_time(5_300);
    fixture.assert_no_request();
    fixture.deliver_reply(&first_try, Ok(GroupResponse::Status(AttemptStatus::Committed(Timestamp(40)))));
    assert_eq!(fixture.take_released_keys(), [create_key(1, 0)]);
}

#[test]
fn test_late_reply_completes_a_read_and_a_write_once() {
    let items = Ok(GroupResponse::Items { items: [None].into_iter().collect(), version: create_version(1) });
    for is_write in [false, true] {
        let mut fixture = Fixture::new();
        if is_write {
            fixture.submit_write(1, 1)
        } else {
            submit_read(&mut fixture, 1)
        }
        let first_try = fixture.take_request(1);
        fixture.advance_time(2_700);
        let second_try = fixture.take_request(1);
        let result = if is_write { Ok(GroupResponse::Write(Ok(RECEIPT))) } else { items.clone() };
        fixture.deliver_reply(&first_try, result.clone());
        assert!(matches!(fixture.take_response(), Some(Ok(_))), "is_write={is_write}");
        fixture.deliver_reply(&second_try, result);
        assert_eq!((fixture.take_response(), fixture.router.get_call_count()), (None, 0));
    }
}
