//! Windows, queues and the memory budget of one gateway.

use crate::fixture::*;
use coppicedb_model::{Item, WriteKind};
use coppicedb_protocol::*;
use coppicedb_router::{FlowConfig, RouterConfig, RouterMessage};
use std::collections::VecDeque;
use std::time::Duration;

/// The first size of a group's window on three nodes.
const INITIAL_CREDIT_COUNT: usize = 171;
/// The least size of any window on three nodes.
const MIN_CREDIT_COUNT: usize = 21;
const MIN_WINDOW_SIZE: usize = 4;

fn create_fixture(node_count: u64) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.map = create_map(node_count);
    fixture.router.apply_map(&fixture.map, fixture.now);
    fixture
}

fn create_fixture_with_config(flow: FlowConfig) -> Fixture {
    let mut fixture = Fixture::with_config(&RouterConfig { flow, ..RouterConfig::default() });
    fixture.router.apply_map(&fixture.map, fixture.now);
    fixture
}

/// Returns settings with a shorter target delay and a longer wait than the defaults.
fn create_long_wait_config() -> FlowConfig {
    FlowConfig { target_delay: Duration::from_millis(30), max_wait: Duration::from_secs(2), ..FlowConfig::default() }
}

fn submit_writes(fixture: &mut Fixture, group: u32, write_count: usize) {
    (0..write_count).for_each(|_| fixture.submit_write(group, 1));
}

fn submit_read(fixture: &mut Fixture, token: u64, try_number: u32) {
    let request = ClientRequest::Read([create_key(1, 0)].into(), try_number);
    fixture.run_router(|router, context| router.submit_request(context, token, request, context.now + TIMEOUT));
}

/// Answers the requests in flight with `result`, and returns the number that the gateway sends next.
fn answer_all(fixture: &mut Fixture, result: &GroupResult) -> usize {
    for sent in std::mem::take(&mut fixture.transport.requests) {
        fixture.deliver_reply(&sent, result.clone());
    }
    fixture.advance_time(1);
    fixture.transport.requests.len()
}

/// A leader that answers `capacity_per_ms` requests, each `distance_ms` after it has executed them.
#[derive(Default)]
struct ModelLeader {
    capacity_per_ms: usize,
    distance_ms: u64,
    queue: VecDeque<(u64, SentRequest)>,
    replies: VecDeque<(u64, u64, SentRequest)>,
    answer_count: usize,
    max_delay_ms: u64,
}

/// Offers `rate_per_ms` writes to each leader for 10 s. Returns the answers per millisecond and the longest queueing
/// delay of each, over the second half.
fn run_leaders<const N: usize>(rate_per_ms: usize, leaders: [(usize, u64); N]) -> [(f64, u64); N] {
    run_leaders_on(&mut create_fixture(3), rate_per_ms, leaders)
}

fn run_leaders_on<const N: usize>(
    fixture: &mut Fixture,
    rate_per_ms: usize,
    leaders: [(usize, u64); N],
) -> [(f64, u64); N] {
    let mut leaders = leaders.map(|(capacity_per_ms, distance_ms)| ModelLeader {
        capacity_per_ms,
        distance_ms,
        ..Default::default()
    });
    for time_ms in 0..10_000 {
        (1..=N).for_each(|group| submit_writes(fixture, group as u32, rate_per_ms));
        for sent in fixture.transport.requests.drain(..) {
            leaders[sent.group_id.0 as usize - 1].queue.push_back((time_ms, sent));
        }
        for leader in &mut leaders {
            for (sent_ms, sent) in leader.queue.drain(..leader.capacity_per_ms.min(leader.queue.len())) {
                leader.replies.push_back((time_ms + leader.distance_ms, time_ms - sent_ms, sent));
            }
            while let Some((_, delay_ms, sent)) = leader.replies.pop_front_if(|reply| reply.0 <= time_ms) {
                fixture.leader_delay = Duration::from_millis(delay_ms);
                fixture.deliver_reply(&sent, WRITTEN);
                if time_ms >= 5_000 {
                    leader.answer_count += 1;
                    leader.max_delay_ms = leader.max_delay_ms.max(delay_ms);
                }
            }
        }
        fixture.advance_time(1);
    }
    let responses = &fixture.router.get_output_mut().responses;
    assert!(!responses.iter().any(|(_, result)| matches!(result, Err(ClientError::Unknown(_)))));
    leaders.map(|leader| (leader.answer_count as f64 / 5_000.0, leader.max_delay_ms))
}

#[test]
fn test_goodput_holds_at_five_times_the_capacity() {
    for (config, delay_limit_ms) in [(create_long_wait_config(), 60), (FlowConfig::default(), 150)] {
        let [(rate, max_delay_ms)] = run_leaders_on(&mut create_fixture_with_config(config), 20, [(4, 1)]);
        assert!(rate == 4.0 && max_delay_ms <= delay_limit_ms, "rate={rate}, max_delay_ms={max_delay_ms}, {config:?}");
    }
}

#[test]
fn test_slow_leader_and_distant_leader_limit_no_other_group() {
    let rates = run_leaders(4, [(1, 1), (8, 250), (8, 1)]).map(|(rate, _)| rate);
    assert_eq!(rates, [1.0, 4.0, 4.0]);
}

#[test]
fn test_dead_group_takes_at_most_half_of_the_memory() {
    let flow = FlowConfig { max_memory_bytes: 2 << 20, ..FlowConfig::default() };
    let mut fixture = Fixture::with_config(&RouterConfig { flow, ..Default::default() });
    fixture.router.apply_map(&fixture.map, fixture.now);
    submit_writes(&mut fixture, 1, 2_000);
    let accepted_count = 2_000 - fixture.router.get_counters().get_refusal_count(Limit::GroupMemory);
    assert!((450..=512).contains(&accepted_count), "accepted_count={accepted_count}");
    assert!(matches!(fixture.take_response(), Some(Err(ClientError::Refused(_)))));
    fixture.submit_write(1, 2);
    assert!(matches!(fixture.take_response(), Some(Err(ClientError::Unknown(_)))));
    fixture.submit_write(2, 1);
    fixture.answer_request(2, WRITTEN);
    assert!(matches!(fixture.take_response(), Some(Ok(_))));
}

#[test]
fn test_silent_group_gets_one_window_and_the_refusal_names_the_limit() {
    let mut fixture = create_fixture(1_000);
    submit_writes(&mut fixture, 1, MIN_WINDOW_SIZE + 1);
    fixture.advance_time(1_999);
    assert_eq!((fixture.transport.requests.len(), fixture.take_response()), (MIN_WINDOW_SIZE, None));
    fixture.advance_time(2);
    assert_eq!(
        fixture.take_response().unwrap().unwrap_err().to_string(),
        "the request was not applied: a replica group is overloaded: \
        limit=group_credit_wait_ms, value=2001, max_value=2000, group_id=1"
    );
    assert_eq!(fixture.router.get_counters().get_refusal_count(Limit::GroupCredit), 1);
}

#[test]
fn test_long_backlog_is_refused_after_one_second() {
    let mut fixture = create_fixture(1_000);
    submit_writes(&mut fixture, 1, MIN_WINDOW_SIZE + 100);
    fixture.advance_time(999);
    assert_eq!(fixture.router.get_waiting_count(), 100);
    fixture.advance_time(2);
    assert_eq!(fixture.router.get_counters().get_refusal_count(Limit::GroupCredit), 100);
}

#[test]
fn test_waiting_requests_follow_a_new_route() {
    let mut fixture = create_fixture(1_000);
    submit_writes(&mut fixture, 1, MIN_WINDOW_SIZE + 1);
    fixture.router.insert_route(create_route(1, 2, 5), &fixture.map);
    fixture.advance_time(1);
    fixture.answer_request(2, WRITTEN);
    assert!(matches!(fixture.take_response(), Some(Ok(_))));
}

#[test]
fn test_window_doubles_without_a_queue_and_shrinks_and_pauses_with_one() {
    let mut fixture = create_fixture(256);
    submit_writes(&mut fixture, 1, 1_000);
    assert_eq!([(); 3].map(|_| answer_all(&mut fixture, &WRITTEN)), [8, 16, 32]);
    fixture.leader_delay = 2 * FlowConfig::default().target_delay;
    assert_eq!(answer_all(&mut fixture, &WRITTEN), 0);
    fixture.advance_time(448);
    fixture.assert_no_request();
    fixture.advance_time(2);
    assert_eq!(
        fixture.transport.requests.len(),
        16,
        "half the window leaves after 150 ms for every 64 gateways beyond 64"
    );
}

#[test]
fn test_new_request_pauses_only_after_overlapping_calls_to_an_overloaded_leader() {
    for (call_count, delay_ms, is_paused) in [(2, 150, true), (1, 150, false), (2, 70, false)] {
        let mut fixture = create_fixture(256);
        fixture.leader_delay = Duration::from_millis(delay_ms);
        submit_writes(&mut fixture, 1, call_count);
        answer_all(&mut fixture, &WRITTEN);
        submit_writes(&mut fixture, 1, 2);
        fixture.advance_time(448);
        assert_eq!(fixture.transport.requests.is_empty(), is_paused, "call_count={call_count}, delay_ms={delay_ms}");
        fixture.advance_time(2);
        assert_eq!(fixture.transport.requests.len(), 2);
    }
}

/// The leader needs over a second for one frame of each gateway, so shorter pauses would keep it saturated.
#[test]
fn test_thousand_gateways_pause_for_over_a_second_only_if_requests_wait() {
    for (write_count, expected_pause_ms) in [(MIN_WINDOW_SIZE, 500), (2 * MIN_WINDOW_SIZE, 1_500)] {
        let mut fixture = create_fixture(1_024);
        fixture.leader_delay = Duration::from_millis(100);
        submit_writes(&mut fixture, 1, write_count);
        answer_all(&mut fixture, &WRITTEN);
        submit_writes(&mut fixture, 1, 1);
        fixture.advance_time(expected_pause_ms - 2);
        fixture.assert_no_request();
        fixture.advance_time(2);
        assert!(!fixture.transport.requests.is_empty(), "write_count={write_count}");
    }
}

#[test]
fn test_requests_that_a_suspension_refused_return_together_after_a_pause() {
    let mut fixture = create_fixture(256);
    submit_writes(&mut fixture, 1, MIN_WINDOW_SIZE);
    let overload = Overload::new(Limit::MigrationWait, Some(GroupId(1)), 2_000, 2_000);
    answer_all(&mut fixture, &Err(GroupError::Overloaded(overload)));
    fixture.advance_time(448);
    fixture.assert_no_request();
    fixture.advance_time(2);
    assert_eq!(fixture.transport.requests.len(), MIN_WINDOW_SIZE);
}

#[test]
fn test_age_of_large_writes_shrinks_the_window_unless_they_waited_for_their_item() {
    let item = Item::from_json(&format!(r#"{{"padding":{{"S":"{}"}}}}"#, "x".repeat(7_000))).unwrap();
    let mut write = create_write(create_key(1, 0));
    write.action.kind = WriteKind::Put(item);
    let submit_puts = |fixture: &mut Fixture| {
        (0..100).for_each(|_| fixture.submit_request(ClientRequest::Write(write.clone(), CallIdentity::new(1, 1))));
    };
    for (wait_ms, expected_has_waiting_requests) in [(0, true), (900, false)] {
        let mut fixture = create_fixture(3);
        submit_puts(&mut fixture);
        fixture.advance_time(900);
        for sent in std::mem::take(&mut fixture.transport.requests) {
            let message = RouterMessage::Waited(sent.try_id, Duration::from_millis(wait_ms));
            fixture.run_router(|router, context| router.handle_message(context, sent.node_id, message));
            fixture.deliver_reply(&sent, WRITTEN);
        }
        submit_puts(&mut fixture);
        assert_eq!(fixture.router.get_waiting_count() > 0, expected_has_waiting_requests, "wait_ms={wait_ms}");
    }
}

#[test]
fn test_few_clients_of_a_small_cluster_never_wait() {
    let mut fixture = create_fixture(3);
    fixture.leader_delay = Duration::from_secs(1);
    fixture.gateway_delay = Duration::from_secs(1);
    for _ in 0..5 {
        submit_writes(&mut fixture, 1, MIN_CREDIT_COUNT);
        fixture.advance_time(1_100);
        answer_all(&mut fixture, &WRITTEN);
    }
    assert_eq!(fixture.router.get_counters().delayed_request_count, 0);
}

#[test]
fn test_commits_of_a_busy_gateway_take_its_credits_and_never_wait() {
    let mut fixture = create_fixture(3);
    fixture.gateway_delay = 3 * FlowConfig::default().target_delay;
    fixture.advance_time(1);
    fixture.submit_background_calls(2 * MIN_CREDIT_COUNT as u64);
    submit_writes(&mut fixture, 2, 1);
    fixture.advance_time(500);
    assert_eq!(fixture.transport.requests.len(), 2 * MIN_CREDIT_COUNT, "old work ends before new work starts");

    fixture.gateway_delay = Duration::ZERO;
    fixture.advance_time(200);
    assert_eq!(fixture.router.get_waiting_count(), 0, "the window outgrows the calls to a silent group");
}

#[test]
fn test_gateway_of_a_hot_leader_keeps_serving_its_clients() {
    let mut fixture = create_fixture(100);
    fixture.gateway_delay = 2 * FlowConfig::default().target_delay;
    fixture.advance_time(2_000);
    submit_writes(&mut fixture, 1, 1_000);
    assert_eq!([(); 5].map(|_| answer_all(&mut fixture, &WRITTEN))[4], 64);
}

#[test]
fn test_withheld_reply_shrinks_the_window_and_a_refused_write_does_not() {
    for (limit, expected_waiting_count) in [(Limit::ReplyBacklog, 1), (Limit::StorageBacklog, 0)] {
        let mut fixture = create_fixture(3);
        submit_writes(&mut fixture, 1, INITIAL_CREDIT_COUNT - 1);
        fixture.answer_request(1, Err(GroupError::Overloaded(Overload::from_backlog(limit, GroupId(1)))));
        submit_read(&mut fixture, 0, 1);
        assert_eq!(fixture.router.get_waiting_count(), expected_waiting_count, "limit={limit:?}");
    }
}

#[test]
fn test_retries_start_first_and_then_the_oldest_unless_the_queue_is_long() {
    for (wait_ms, expected_tokens) in [(400, [13, 12, 10, 11]), (600, [13, 12, 11, 10])] {
        let mut fixture = create_fixture(1_000);
        (0..MIN_WINDOW_SIZE).for_each(|_| submit_read(&mut fixture, 0, 1));
        for (token, try_number) in [(10, 1), (11, 1), (12, 2), (13, 4)] {
            submit_read(&mut fixture, token, try_number);
        }
        fixture.advance_time(wait_ms);
        assert_eq!([(); 2].map(|_| answer_all(&mut fixture, &Ok(GroupResponse::Done))), [4, 0]);
        let tokens: Vec<_> = fixture.router.get_output_mut().responses.iter().map(|response| response.0).collect();
        assert_eq!(tokens[MIN_WINDOW_SIZE..], expected_tokens);
    }
}

#[test]
fn test_transaction_passes_several_full_windows_and_prepares_nothing_before() {
    // At the target, the windows keep their four credits, and so short a pause ends before the next tick.
    let flow = FlowConfig {
        initial_credit_count: 4,
        min_credit_count: 4,
        target_delay: Duration::from_micros(1),
        ..FlowConfig::default()
    };
    let mut fixture = Fixture::with_config(&RouterConfig { flow, ..Default::default() });
    fixture.leader_delay = flow.target_delay;
    [1, 2].into_iter().for_each(|group| submit_writes(&mut fixture, group, 3 * MIN_WINDOW_SIZE));
    fixture.submit_transaction(1);
    for _ in 0..10 {
        [1, 2].into_iter().for_each(|group| submit_writes(&mut fixture, group, MIN_WINDOW_SIZE));
        answer_all(&mut fixture, &WRITTEN);
        let requests = fixture.transport.requests.iter();
        match requests.filter(|sent| matches!(sent.request, GroupRequest::Prepare(_))).count() {
            0 => {}
            prepare_count => return assert_eq!(prepare_count, 3),
        }
    }
    panic!("the transaction starved");
}

#[test]
fn test_items_of_an_unfinished_read_lock_memory_until_it_ends() {
    let flow = FlowConfig { max_memory_bytes: 100_000, ..FlowConfig::default() };
    let mut fixture = Fixture::with_config(&RouterConfig { flow, ..Default::default() });
    let item = coppicedb_model::Item::from_json(&format!(r#"{{"id":{{"S":"{}"}}}}"#, "x".repeat(100_000))).unwrap();
    fixture.submit_request(ClientRequest::Read(vec![create_key(1, 0), create_key(2, 0)].into(), 1));
    fixture.submit_request(ClientRequest::Read(vec![create_key(3, 0), create_key(3, 1)].into(), 1));
    let create_response = |group, item_count| {
        let version = ReadVersion { group_id: GroupId(group), term: 1, change_count: 1, dependency_index: 0 };
        Ok(GroupResponse::Items { items: vec![Some(item.clone()); item_count].into(), version })
    };
    fixture.answer_request(1, create_response(1, 1));
    assert!(fixture.router.is_overloaded());
    fixture.answer_request(3, create_response(3, 2));
    assert!(matches!(fixture.take_response(), Some(Err(ClientError::Refused(_)))));
    assert_eq!(fixture.router.get_counters().get_refusal_count(Limit::GatewayMemory), 1);
    fixture.answer_request(2, create_response(2, 1));
    (1..3).for_each(|group| _ = fixture.answer_request(group, Ok(GroupResponse::Validated(true))));
    assert!(matches!(fixture.take_response(), Some(Ok(ClientResponse::Items(_)))));
    assert!(!fixture.router.is_overloaded());
}

#[test]
fn test_pause_of_the_gateway_does_not_prolong_a_limit() {
    let mut fixture = create_fixture(3);
    submit_writes(&mut fixture, 1, 10);
    // The node's meter ignores one pause. This is what two in a row would report.
    fixture.gateway_delay = Duration::from_secs(8);
    fixture.leader_delay = fixture.gateway_delay;
    fixture.now = fixture.now + fixture.gateway_delay;
    answer_all(&mut fixture, &WRITTEN);
    fixture.gateway_delay = Duration::ZERO;
    fixture.leader_delay = Duration::ZERO;
    fixture.advance_time(300);
    submit_writes(&mut fixture, 1, 100);
    assert_eq!([(); 3].map(|_| answer_all(&mut fixture, &WRITTEN)), [42, 37, 0]);
    assert_eq!(fixture.router.get_counters().count_shed_requests(), 0);
}

#[test]
fn test_standing_backlog_is_served_in_arrival_order_without_a_refusal() {
    let (long_wait, default) = (create_long_wait_config(), FlowConfig::default());
    for (config, backlog_count) in [(long_wait, 500), (long_wait, 900), (default, 250), (default, 500)] {
        let mut fixture = create_fixture_with_config(config);
        for token in 0..5_000 {
            submit_read(&mut fixture, token, 1);
            if token >= backlog_count {
                fixture.leader_delay = Duration::from_millis(fixture.transport.requests.len() as u64);
                fixture.answer_request(1, Ok(GroupResponse::Done));
            }
            fixture.advance_time(1);
        }
        assert_eq!(fixture.router.get_counters().count_shed_requests(), 0, "backlog_count={backlog_count}");
        let tokens = fixture.router.get_output_mut().responses.iter().map(|response| response.0);
        assert!(tokens.eq(0..5_000 - backlog_count), "backlog_count={backlog_count}");
    }
}

#[test]
fn test_distant_leader_leaves_no_request_waiting_in_the_gateway() {
    let mut fixture = create_fixture(3);
    run_leaders_on(&mut fixture, 4, [(8, 150)]);
    assert_eq!(fixture.router.get_waiting_count(), 0);
}

#[test]
fn test_busy_gateway_starts_retries_first_and_refuses_after_one_second() {
    let mut fixture = create_fixture(3);
    fixture.gateway_delay = Duration::from_secs(1);
    fixture.advance_time(1);
    submit_writes(&mut fixture, 1, MIN_CREDIT_COUNT + 100);
    submit_read(&mut fixture, 0, 2);
    assert!(fixture.router.is_overloaded());
    fixture.answer_request(1, WRITTEN);
    fixture.advance_time(990);
    assert!(matches!(fixture.transport.requests.last().unwrap().request, GroupRequest::Read { .. }));
    assert_eq!(fixture.router.get_waiting_count(), 100);
    fixture.advance_time(120);
    assert_eq!(fixture.router.get_counters().get_refusal_count(Limit::GatewayCredit), 100);
    assert!(!fixture.router.is_overloaded());
}

#[test]
fn test_retried_write_starts_before_waiting_first_tries() {
    let mut fixture = create_fixture(1_000);
    submit_writes(&mut fixture, 1, MIN_WINDOW_SIZE + 1);
    fixture.submit_write(1, 2);
    fixture.answer_request(1, WRITTEN);
    fixture.advance_time(1);
    let request = &fixture.transport.requests[MIN_WINDOW_SIZE - 1].request;
    assert!(matches!(request, GroupRequest::Write { call, .. } if call.try_number == 2), "request={request:?}");
}

#[test]
fn test_recovery_does_not_wait_behind_requests() {
    let mut fixture = create_fixture(1_000);
    fixture.router.insert_route(create_route(LEDGER_GROUP, LEDGER_GROUP, 1), &fixture.map);
    submit_writes(&mut fixture, LEDGER_GROUP, MIN_WINDOW_SIZE + 10);
    let attempt = AttemptId { time: Timestamp(5), node_id: NodeId(2) };
    let keys = vec![create_key(1, 0)].into();
    fixture.run_router(|router, context| router.recover_attempt(context, attempt, create_ledger_key(), keys));
    assert_eq!(fixture.router.get_waiting_count(), 10);
    assert!(matches!(fixture.transport.requests.last().unwrap().request, GroupRequest::Decide { .. }));
}
