//! The tries of deliveries to feeds.

use crate::fixture::*;
use coppicedb_protocol::*;

const DONE: GroupResult = Ok(GroupResponse::Done);

fn submit_delivery(fixture: &mut Fixture, size_bytes: usize) {
    let value = FeedValue { version: Timestamp(1), payload: Some(vec![0; size_bytes].into()) };
    let request = GroupRequest::Feed(Box::new(FeedRequest::Apply(vec![(create_key(1, 0), value)])));
    fixture.run_router(|router, context| router.submit_call(context, 0, GroupId(1), request, context.now + TIMEOUT));
}

fn is_reservation(request: &GroupRequest) -> bool {
    matches!(request, GroupRequest::Feed(request) if matches!(**request, FeedRequest::ReserveDelivery { .. }))
}

fn count_sent_bytes(fixture: &Fixture) -> u64 {
    fixture.transport.requests.iter().filter_map(|sent| Some(sent.request.measure_delivery()?.1)).sum()
}

#[test]
fn test_deliveries_in_flight_to_one_group_stay_within_the_allowance() {
    for format_version in [9, 10] {
        let mut fixture = Fixture::new();
        fixture.format_version = format_version;
        (0..100).for_each(|_| submit_delivery(&mut fixture, 256 << 10));
        fixture.advance_time(1_000);
        let sent_bytes = count_sent_bytes(&fixture);
        assert!((1..=MAX_UNRESERVED_DELIVERY_BYTES / 3).contains(&sent_bytes), "sent_bytes={sent_bytes}");
        assert_eq!(fixture.transport.requests.iter().any(|sent| is_reservation(&sent.request)), format_version == 10);
    }
}

#[test]
fn test_delivery_is_repeated_only_after_a_grant_and_ends_only_with_the_reply_to_its_values() {
    let refusal = GroupError::Overloaded(Overload::from_backlog(Limit::StorageBacklog, GroupId(1)));
    let mut fixture = Fixture::new();
    submit_delivery(&mut fixture, 100);
    assert!(!is_reservation(&fixture.answer_request(1, Err(refusal.clone()))));
    for _ in 0..3 {
        assert!(fixture.transport.requests.is_empty(), "the retry has no backoff");
        fixture.advance_time(100);
        assert!(is_reservation(&fixture.answer_request(1, Err(refusal.clone()))));
    }
    fixture.advance_time(100);
    let reservation = fixture.take_request(1);
    (0..2).for_each(|_| fixture.deliver_reply(&reservation, DONE));
    assert!(fixture.router.get_output_mut().call_results.is_empty());
    assert!(!is_reservation(&fixture.answer_request(1, DONE)));
    assert_eq!(fixture.router.get_output_mut().call_results, [(0, DONE)]);
}

#[test]
fn test_waiting_deliveries_take_no_credit_of_clients() {
    let mut fixture = Fixture::new();
    (0..1_000).for_each(|_| submit_delivery(&mut fixture, 1_000));
    fixture.submit_write(1, 1);
    assert_eq!(fixture.router.get_waiting_count(), 0);
}
