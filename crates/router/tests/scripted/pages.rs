//! A page returns before its deadline, however many ranges it passes and however long they take.

use crate::fixture::*;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::*;
use std::time::Duration;

const RANGE_COUNT: u16 = 1_000;
const ROUND_TRIP_MS: u64 = 50;

fn create_range(index: u16) -> KeyRange {
    let create_boundary = |index: u16| Key::from_parts(&[&[0, 0, 0, 2], &index.to_be_bytes()]);
    KeyRange { start: create_boundary(index), end: create_boundary(index + 1) }
}

fn start_scan(direction: Direction) -> Fixture {
    start_page(ClientRequest::Scan, direction)
}

/// Starts a page of [`RANGE_COUNT`] ranges, whose owners alternate. Those of the root group have no cached route.
fn start_page(create_request: fn(ScanRequest, TryNumber) -> ClientRequest, direction: Direction) -> Fixture {
    let mut fixture = Fixture::new();
    for index in (0..RANGE_COUNT).filter(|index| index % 3 > 0) {
        let route = Route { range: create_range(index), group_id: GroupId(1 + u32::from(index % 3)), generation: 1 };
        fixture.router.insert_route(route, &fixture.map);
    }
    fixture.submit_request(create_request(create_scan_request(direction), 1));
    fixture
}

fn create_scan_request(direction: Direction) -> ScanRequest {
    let range = KeyRange { start: create_range(0).start, end: create_range(RANGE_COUNT - 1).end };
    ScanRequest { range, direction, max_item_count: 1_000, max_size_bytes: 1 << 20 }
}

/// Answers each round in reverse order, until the page is complete. The ranges that `has_item` selects have one item.
fn read_page(fixture: &mut Fixture, has_item: impl Fn(u16) -> bool) -> Page {
    read_delayed_page(fixture, has_item, std::iter::repeat(ROUND_TRIP_MS))
}

/// Like [`read_page`], with the duration of each round in `round_trips_ms`.
fn read_delayed_page(
    fixture: &mut Fixture,
    has_item: impl Fn(u16) -> bool,
    round_trips_ms: impl Iterator<Item = u64>,
) -> Page {
    try_read_delayed_page(fixture, has_item, round_trips_ms).unwrap()
}

fn try_read_delayed_page(
    fixture: &mut Fixture,
    has_item: impl Fn(u16) -> bool,
    mut round_trips_ms: impl Iterator<Item = u64>,
) -> Result<Page, ClientError> {
    loop {
        fixture.advance_time(round_trips_ms.next().unwrap());
        for sent in std::mem::take(&mut fixture.transport.requests).into_iter().rev() {
            let GroupRequest::Scan(ScanRequest { range, direction, max_item_count, .. }) = &sent.request else {
                panic!()
            };
            let get_index = |key: &Key| u16::from_be_bytes([key[4], key[5]]);
            let is_forward = *direction == Direction::Forward;
            let index = if is_forward { get_index(&range.start) } else { get_index(&range.end) - 1 };
            let owned = create_range(index);
            let rest = range.split_at(if is_forward { &owned.end } else { &owned.start }, *direction).1;
            let items = Vec::from_iter(has_item(index).then(|| create_item(index.into())));
            let is_limit_reached = items.len() == *max_item_count as usize;
            let remainder = (!is_limit_reached && !rest.is_empty()).then_some(rest);
            fixture.deliver_reply(
                &sent,
                Ok(GroupResponse::Page {
                    items,
                    is_limit_reached,
                    remainder,
                    execution_duration: Some(Duration::ZERO),
                }),
            );
        }
        match fixture.take_response() {
            Some(Ok(ClientResponse::Page(page))) => return Ok(page),
            Some(Err(error)) => return Err(error),
            Some(result) => panic!("result={result:?}"),
            None => {}
        }
    }
}

#[test]
fn test_scan_passes_many_empty_ranges_and_omits_no_item() {
    for (direction, indexes) in [(Direction::Forward, [700, 702, 999]), (Direction::Backward, [300, 298, 0])] {
        assert_eq!(read_page(&mut start_scan(direction), |_| false), Page::default());
        let page = read_page(&mut start_scan(direction), |index| indexes.contains(&index));
        // A page that ends before the last range must say so, or the listing would end too.
        let expected_count = if page.is_limit_reached { 2 } else { 3 };
        assert_eq!(page.items, indexes.map(|index| create_item(index.into()))[..expected_count]);
    }
}

#[test]
fn test_slow_page_ends_with_the_items_so_far() {
    let page = read_page(&mut start_scan(Direction::Forward), |_| true);
    assert_eq!(page, Page { items: (0..60).map(create_item).collect(), is_limit_reached: true });
}

fn create_first_page(execution_duration: Option<Duration>) -> GroupResponse {
    GroupResponse::Page {
        items: vec![create_item(0)],
        is_limit_reached: false,
        remainder: Some(create_range(1)),
        execution_duration,
    }
}

#[test]
fn test_page_ends_before_an_unavailable_range() {
    let mut fixture = start_scan(Direction::Forward);
    let items = vec![create_item(0)];
    let page = create_first_page(Some(Duration::ZERO));
    fixture.answer_request(1, Ok(page));
    let (result, elapsed) = fixture.fail_until_response(&GroupError::NotLeader { leader: None });
    assert_eq!(result, Ok(ClientResponse::Page(Page { items, is_limit_reached: true })));
    assert!(elapsed > TIMEOUT / 2 && elapsed < TIMEOUT, "elapsed={elapsed:?}");
}

#[test]
fn test_query_fails_at_an_unavailable_range() {
    let mut fixture = start_page(ClientRequest::Query, Direction::Forward);
    fixture.answer_request(1, Ok(create_first_page(Some(Duration::ZERO))));
    let (result, _) = fixture.fail_until_response(&GroupError::NotLeader { leader: None });
    assert!(matches!(result, Err(ClientError::Refused(_))), "result={result:?}");
}

#[test]
fn test_late_query_ends_early_after_contention_but_not_after_an_outage() {
    let short_page = ClientResponse::Page(Page { items: vec![create_item(0)], is_limit_reached: true });
    for (execution_ms, expected_response) in [(Some(3_400), Some(Ok(short_page))), (Some(0), None), (None, None)] {
        let mut fixture = start_page(ClientRequest::Query, Direction::Forward);
        fixture.advance_time(3_500);
        let sent = std::mem::take(&mut fixture.transport.requests).into_iter().next_back().unwrap();
        fixture.deliver_reply(&sent, Ok(create_first_page(execution_ms.map(Duration::from_millis))));
        assert_eq!(fixture.take_response(), expected_response);
    }
}

#[test]
fn test_query_of_more_ranges_than_fit_its_deadline_ends_with_the_items_so_far() {
    let page = read_page(&mut start_page(ClientRequest::Query, Direction::Forward), |_| true);
    assert_eq!(page, Page { items: (0..60).map(create_item).collect(), is_limit_reached: true });
}

#[test]
fn test_repeated_short_outages_do_not_shorten_a_query() {
    let round_trips_ms = [600, 0].repeat(6).into_iter().chain(std::iter::repeat(0));
    let page = read_delayed_page(&mut start_page(ClientRequest::Query, Direction::Forward), |_| true, round_trips_ms);
    assert_eq!(page.items.len(), usize::from(RANGE_COUNT));
}

#[test]
fn test_query_over_slow_links_and_one_fast_link_ends_with_the_items_so_far() {
    let mut fixture = start_page(ClientRequest::Query, Direction::Forward);
    let page = read_delayed_page(&mut fixture, |_| true, [0, 300, 300].into_iter().cycle());
    assert_eq!(page, Page { items: (0..15).map(create_item).collect(), is_limit_reached: true });
}

#[test]
fn test_query_over_a_link_that_is_always_slow_ends_with_the_items_so_far() {
    let mut fixture = start_page(ClientRequest::Query, Direction::Forward);
    let page = read_delayed_page(&mut fixture, |_| true, std::iter::repeat(300));
    assert_eq!(page, Page { items: (0..10).map(create_item).collect(), is_limit_reached: true });
}

/// Returns a gateway that has served one Query without an outage.
fn create_used_gateway() -> Fixture {
    let mut fixture = start_page(ClientRequest::Query, Direction::Forward);
    assert_eq!(read_delayed_page(&mut fixture, |_| true, std::iter::repeat(1)).items.len(), usize::from(RANGE_COUNT));
    fixture
}

/// Returns the item count of a Query whose first requests take `round_trips_ms`, or `None` if it is refused.
fn count_query_items(fixture: &mut Fixture, round_trips_ms: &[u64]) -> Option<usize> {
    fixture.submit_request(ClientRequest::Query(create_scan_request(Direction::Forward), 1));
    match try_read_delayed_page(fixture, |_| true, round_trips_ms.iter().copied().chain(std::iter::repeat(0))) {
        Ok(page) => Some(page.items.len()),
        Err(ClientError::Refused(_)) => None,
        Err(error) => panic!("error={error:?}"),
    }
}

#[test]
fn test_outages_that_delay_every_reply_do_not_shorten_a_query() {
    let mut fixture = create_used_gateway();
    for idle_ms in [0, 3_000, 60_000] {
        for round_trips_ms in [&[650; 6][..], &[400; 11]] {
            fixture.advance_time(idle_ms);
            let item_count = count_query_items(&mut fixture, round_trips_ms);
            assert_eq!(item_count, Some(RANGE_COUNT.into()), "idle_ms={idle_ms}, round_trips_ms={round_trips_ms:?}");
        }
    }
}

#[test]
fn test_many_pauses_below_a_slow_round_trip_do_not_shorten_a_query() {
    assert_eq!(count_query_items(&mut create_used_gateway(), &[190; 17]), Some(RANGE_COUNT.into()));
}

#[test]
fn test_outages_do_not_shorten_the_first_query_of_a_gateway_that_has_served_other_requests() {
    let mut fixture = start_page(ClientRequest::Scan, Direction::Forward);
    read_delayed_page(&mut fixture, |_| false, std::iter::repeat(1));
    assert_eq!(count_query_items(&mut fixture, &[400; 11]), Some(RANGE_COUNT.into()));
}

#[test]
fn test_query_ends_with_the_items_so_far_once_its_links_have_stayed_slow() {
    let mut fixture = create_used_gateway();
    fixture.advance_time(60_000);
    let item_counts = [(); 4].map(|()| count_query_items(&mut fixture, &[300; 20]));
    assert_eq!(item_counts, [None, None, Some(10), Some(10)]);
}

/// Each group has prompt replies among slow ones, and their sum exceeds the deadline.
fn list_varying_round_trips_ms() -> Vec<u64> {
    [0, 180, 60, 120].repeat(20)
}

#[test]
fn test_query_ends_with_the_items_so_far_after_two_timeouts_while_round_trips_vary() {
    for idle_ms in [0, 60_000] {
        let mut fixture = create_used_gateway();
        let item_counts = [(); 20].map(|()| {
            fixture.advance_time(idle_ms);
            count_query_items(&mut fixture, &list_varying_round_trips_ms())
        });
        assert_eq!(item_counts[..2], [None; 2], "idle_ms={idle_ms}");
        assert_eq!(item_counts[2..], [Some(34); 18], "idle_ms={idle_ms}");
    }
}

#[test]
fn test_outages_do_not_shorten_a_query_after_round_trips_have_stopped_varying() {
    let mut fixture = create_used_gateway();
    for _ in 0..3 {
        count_query_items(&mut fixture, &list_varying_round_trips_ms());
    }
    assert_eq!(count_query_items(&mut fixture, &[]), Some(RANGE_COUNT.into()));
    assert_eq!(count_query_items(&mut fixture, &[650; 6]), Some(RANGE_COUNT.into()));
}

#[test]
fn test_timeouts_at_single_outages_do_not_shorten_a_later_query() {
    let mut fixture = create_used_gateway();
    for _ in 0..3 {
        assert_eq!(count_query_items(&mut fixture, &[0, 0, 0, 6_000]), None);
    }
    assert_eq!(count_query_items(&mut fixture, &[650; 6]), Some(RANGE_COUNT.into()));
}

/// These are the replies of a link that has always been slow, on which no retry would be complete.
#[test]
#[should_panic(expected = "known issue 615")]
fn test_outages_that_delay_every_reply_since_the_start_of_a_gateway_do_not_shorten_a_query() {
    let round_trips_ms = [190; 17].into_iter().chain(std::iter::repeat(0));
    let page = read_delayed_page(&mut start_page(ClientRequest::Query, Direction::Forward), |_| true, round_trips_ms);
    assert_eq!(page.items.len(), usize::from(RANGE_COUNT), "known issue 615");
}
