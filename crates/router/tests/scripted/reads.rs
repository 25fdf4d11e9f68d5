//! Read transactions and scans.

use crate::fixture::*;
use coppicedb_model::{Direction, KeyRange};
use coppicedb_protocol::*;

fn create_items_reply(group: u32, numbers: &[u32]) -> GroupResult {
    let version = create_version(group);
    Ok(GroupResponse::Items { items: numbers.iter().map(|&number| Some(create_item(number))).collect(), version })
}

fn create_items_response(numbers: &[u32]) -> Option<ClientResult> {
    Some(Ok(ClientResponse::Items(numbers.iter().map(|&number| Some(create_item(number))).collect())))
}

#[test]
fn test_read_of_one_group_takes_one_round() {
    let mut fixture = Fixture::new();
    fixture.submit_request(ClientRequest::Read(vec![create_key(2, 0), create_key(2, 1)].into(), 1));
    let request = fixture.answer_request(2, create_items_reply(2, &[1, 2]));
    assert!(matches!(request, GroupRequest::Read { mode: ReadMode::Complete, .. }));
    assert_eq!(fixture.take_response(), create_items_response(&[1, 2]));
    fixture.assert_no_request();
}

#[test]
fn test_read_of_two_groups_is_validated_and_retried_with_read_locks() {
    let mut fixture = Fixture::new();
    fixture.submit_request(ClientRequest::Read(vec![create_key(1, 0), create_key(2, 0), create_key(1, 1)].into(), 1));
    let request = fixture.answer_request(1, create_items_reply(1, &[1, 3]));
    let GroupRequest::Read { mode: ReadMode::Tentative, priority: first_priority, .. } = request else { panic!() };
    assert_eq!(fixture.transport.requests.len(), 1, "validation waits for every read");
    fixture.answer_request(2, create_items_reply(2, &[2]));
    fixture.answer_request(1, Ok(GroupResponse::Validated(true)));
    fixture.answer_request(2, Err(GroupError::Redirect(vec![create_route(2, 3, 2)])));

    let request = fixture.answer_request(1, create_items_reply(1, &[1, 3]));
    assert!(
        matches!(request, GroupRequest::Read { mode: ReadMode::Locking(_), priority, .. } if priority == first_priority)
    );
    fixture.answer_request(3, Err(GroupError::Contended));
    let request = fixture.answer_request(1, Ok(GroupResponse::Validated(true)));
    assert!(matches!(request, GroupRequest::Validate { .. }), "a failed attempt drops its read locks");

    fixture.answer_request(3, create_items_reply(3, &[5]));
    fixture.answer_request(1, create_items_reply(1, &[4, 6]));
    fixture.answer_request(1, Ok(GroupResponse::Validated(true)));
    assert_eq!(fixture.take_response(), None);
    fixture.answer_request(3, Ok(GroupResponse::Validated(true)));
    assert_eq!(fixture.take_response(), create_items_response(&[4, 5, 6]));
}

fn start_read_of_two_groups(fixture: &mut Fixture) {
    fixture.submit_request(ClientRequest::Read(vec![create_key(1, 0), create_key(2, 0)].into(), 1));
}

/// Answers both rounds of a read, each after `round_trip_ms`. Returns the mode of the first.
fn answer_both_rounds(fixture: &mut Fixture, round_trip_ms: u64, is_valid: bool) -> ReadMode {
    fixture.advance_time(round_trip_ms);
    let requests = [1, 2].map(|group| fixture.answer_request(group, create_items_reply(group, &[group])));
    fixture.advance_time(round_trip_ms);
    for group in [1, 2] {
        fixture.answer_request(group, Ok(GroupResponse::Validated(is_valid)));
    }
    let [GroupRequest::Read { mode, .. }, _] = requests else { panic!("requests={requests:?}") };
    mode
}

#[test]
fn test_read_locks_outlast_a_round_trip() {
    let mut fixture = Fixture::new();
    start_read_of_two_groups(&mut fixture);
    answer_both_rounds(&mut fixture, 400, false);
    assert_eq!(answer_both_rounds(&mut fixture, 400, true), ReadMode::Locking(std::time::Duration::from_millis(800)));
    assert_eq!(fixture.take_response(), create_items_response(&[1, 2]));
}

#[test]
fn test_retry_of_a_read_releases_the_memory_of_its_items() {
    let mut config = coppicedb_router::RouterConfig::default();
    config.flow.max_memory_bytes = 100_000;
    let mut fixture = Fixture::with_config(&config);
    let item = coppicedb_model::Item::from_json(&format!(r#"{{"id":{{"S":"{}"}}}}"#, "x".repeat(60_000))).unwrap();
    start_read_of_two_groups(&mut fixture);
    for _ in 0..3 {
        fixture.answer_request(
            1,
            Ok(GroupResponse::Items { items: [Some(item.clone())].into(), version: create_version(1) }),
        );
        assert!(!fixture.router.is_overloaded());
        fixture.answer_request(2, create_items_reply(2, &[2]));
        for group in [1, 2] {
            fixture.answer_request(group, Ok(GroupResponse::Validated(false)));
        }
    }
    assert_eq!(fixture.take_response(), None);
}

#[test]
fn test_read_that_yields_after_a_lost_try_is_retried() {
    let mut fixture = Fixture::new();
    start_read_of_two_groups(&mut fixture);
    fixture.answer_request(1, create_items_reply(1, &[1]));
    fixture.answer_request(2, Err(GroupError::Unknown));
    fixture.answer_request(2, Err(GroupError::Contended));
    assert_eq!(fixture.take_response(), None);
    answer_both_rounds(&mut fixture, 0, true);
    assert_eq!(fixture.take_response(), create_items_response(&[1, 2]));
}

#[test]
fn test_scan_continues_in_next_group_with_remaining_limits() {
    let create_range = |end_group| KeyRange { start: create_key(1, 0), end: create_route(end_group, 0, 0).range.end };
    let create_page = |number, remainder| {
        Ok(GroupResponse::Page {
            items: vec![create_item(number)],
            is_limit_reached: false,
            remainder,
            execution_duration: Some(Default::default()),
        })
    };
    let mut fixture = Fixture::new();
    let scan =
        ScanRequest { range: create_range(3), direction: Direction::Backward, max_item_count: 2, max_size_bytes: 100 };
    fixture.submit_request(ClientRequest::Scan(scan.clone(), 1));
    fixture.answer_request(3, create_page(1, Some(create_range(2))));
    let max_size_bytes = 100 - create_item(1).get_size_bytes() as u32;
    let expected_scan = ScanRequest { range: create_range(2), max_item_count: 1, max_size_bytes, ..scan };
    assert_eq!(fixture.answer_request(2, create_page(2, Some(create_range(1)))), GroupRequest::Scan(expected_scan));
    let expected_page = Page { items: vec![create_item(1), create_item(2)], is_limit_reached: true };
    assert_eq!(fixture.take_response(), Some(Ok(ClientResponse::Page(expected_page))));
}

#[test]
fn test_read_of_many_keys_is_divided_and_validated() {
    let mut fixture = Fixture::new();
    let numbers: Vec<u32> = (0..40).collect();
    fixture.submit_request(ClientRequest::Read((0..40).map(|index| create_key(2, index)).collect(), 1));
    for part in numbers.chunks(32) {
        fixture.answer_request(2, create_items_reply(2, part));
    }
    fixture.answer_request(2, Ok(GroupResponse::Validated(true)));
    assert_eq!(fixture.take_response(), None);
    fixture.answer_request(2, Ok(GroupResponse::Validated(true)));
    assert_eq!(fixture.take_response(), create_items_response(&numbers));
}

/// Returns a gateway that is in the map, hosts no replica, and knows that node 1 leads group 2.
fn create_distant_gateway() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.map.nodes.insert(LOCAL_NODE_ID, NodeRecord::from_id(LOCAL_NODE_ID));
    assert_eq!(read_and_get_follower(&mut fixture), None);
    fixture
}

fn send_read(fixture: &mut Fixture) -> SentRequest {
    fixture.submit_request(ClientRequest::Read([create_key(2, 0)].into(), 1));
    fixture.take_request(2)
}

fn answer_read(fixture: &mut Fixture, sent: &SentRequest) {
    assert_eq!(sent.node_id, NodeId(1));
    fixture.deliver_reply(sent, create_items_reply(2, &[1]));
    assert_eq!(fixture.take_response(), create_items_response(&[1]));
}

fn read_and_get_follower(fixture: &mut Fixture) -> Option<NodeId> {
    let sent = send_read(fixture);
    answer_read(fixture, &sent);
    sent.follower_id
}

#[test]
fn test_read_passes_a_healthy_follower_preferably_in_the_same_process() {
    let mut fixture = create_distant_gateway();
    assert_eq!(read_and_get_follower(&mut fixture), Some(NodeId(2)));
    fixture.map.nodes.get_mut(&NodeId(3)).unwrap().process_id = LOCAL_NODE_ID;
    assert_eq!(read_and_get_follower(&mut fixture), Some(NodeId(3)));
    fixture.map.nodes.get_mut(&NodeId(3)).unwrap().degradation = Some(Degradation::Cpu);
    assert_eq!(read_and_get_follower(&mut fixture), Some(NodeId(2)));
}

#[test]
fn test_read_avoids_the_follower_with_the_slower_link() {
    let mut fixture = create_distant_gateway();
    for (slow_id, delay_ms, expected_id) in [(2, 10, 3), (3, 20, 2)] {
        fixture.transport.slow_link_delays.insert(NodeId(slow_id), std::time::Duration::from_millis(delay_ms));
        assert_eq!(read_and_get_follower(&mut fixture), Some(NodeId(expected_id)));
    }
}

#[test]
fn test_read_goes_straight_to_the_leader_if_its_follower_is_silent_or_disconnects() {
    for is_silent in [false, true] {
        let mut fixture = create_distant_gateway();
        send_read(&mut fixture);
        if is_silent {
            fixture.advance_time(110);
        } else {
            fixture.run_router(|router, context| router.handle_disconnect(context, NodeId(2)));
        }
        let repeated = fixture.take_request(2);
        assert_eq!(repeated.follower_id, None);
        answer_read(&mut fixture, &repeated);
        assert_ne!(read_and_get_follower(&mut fixture), Some(NodeId(2)));
        fixture.advance_time(5_000);
        assert_eq!(read_and_get_follower(&mut fixture), Some(NodeId(2)));
    }
}
