//! Redirects, leader changes, deadlines, admission and gossip.

use crate::fixture::*;
use coppicedb_model::{KeyRange, TableId};
use coppicedb_protocol::*;
use coppicedb_router::*;
use std::time::Duration;

const NO_LEADER: GroupError = GroupError::NotLeader { leader: None };

#[test]
fn test_delivery_to_a_full_disk_is_not_retried() {
    let mut fixture = Fixture::new();
    let value = FeedValue { version: Timestamp(1), payload: None };
    let request = GroupRequest::Feed(Box::new(FeedRequest::Apply(vec![(create_key(1, 0), value)])));
    fixture.run_router(|router, context| router.submit_call(context, 0, GroupId(1), request, context.now + TIMEOUT));
    fixture.answer_request(1, Err(GroupError::DiskFull));
    fixture.advance_time(1_000);
    fixture.assert_no_request();
}

#[test]
fn test_redirect_is_followed_and_cached() {
    let mut fixture = Fixture::without_routes(&RouterConfig::default(), LOCAL_NODE_ID, create_map(3));
    fixture.submit_write(3, 1);
    fixture.answer_request(1, Err(GroupError::Redirect(vec![create_route(3, 3, 2), create_route(3, 2, 1)])));
    fixture.answer_request(3, WRITTEN);
    assert_eq!(fixture.take_response(), Some(Ok(ClientResponse::Write(Ok(RECEIPT)))));
    fixture.submit_write(3, 1);
    fixture.answer_request(3, WRITTEN);
    assert_eq!(fixture.router.get_counters().redirect_histogram, [1, 1, 0, 0, 0, 0]);
}

#[test]
fn test_redirect_without_newer_route_backs_off() {
    let mut fixture = Fixture::new();
    fixture.submit_write(2, 1);
    fixture.answer_request(2, Err(GroupError::Redirect(vec![create_route(2, 1, 0)])));
    fixture.assert_no_request();
    fixture.advance_time(2);
    fixture.answer_request(2, WRITTEN);
    assert!(matches!(fixture.take_response(), Some(Ok(_))));
}

#[test]
fn test_request_to_dead_ancestor_follows_gossiped_route() {
    let mut fixture = Fixture::new();
    fixture.submit_write(1, 1);
    fixture.take_request(1);
    fixture.router.insert_route(create_route(1, 2, 5), &fixture.map);
    fixture.advance_time(110);
    fixture.answer_request(2, WRITTEN);
    assert!(matches!(fixture.take_response(), Some(Ok(_))));
}

#[test]
fn test_leader_crash_causes_no_error() {
    let mut fixture = Fixture::new();
    fixture.submit_write(1, 1);
    let first_try = fixture.take_request(1);
    fixture.run_router(|router, context| router.handle_disconnect(context, first_try.node_id));
    fixture.answer_request(1, Err(GroupError::NotLeader { leader: Some(first_try.node_id) }));
    fixture.advance_time(2);
    let third_try = fixture.take_request(1);
    assert_eq!((third_try.node_id, &third_try.request), (NodeId(3), &first_try.request));
    fixture.deliver_reply(&third_try, Err(GroupError::NotLeader { leader: Some(NodeId(2)) }));
    let last_try = fixture.take_request(1);
    assert_eq!(last_try.node_id, NodeId(2));
    fixture.deliver_reply(&first_try, Err(GroupError::TableDropped));
    fixture.deliver_reply(&last_try, WRITTEN);
    assert!(matches!(fixture.take_response(), Some(Ok(_))));
}

#[test]
fn test_silent_leader_is_left_only_for_another_leader() {
    let mut fixture = Fixture::new();
    fixture.submit_write(1, 1);
    fixture.take_request(1);
    fixture.advance_time(400);
    assert!(fixture.transport.messages.contains(&(NodeId(2), RouterMessage::GetLeader(GroupId(1)))));
    for leader in [NodeId(1), NodeId(3)] {
        fixture.assert_no_request();
        let message = RouterMessage::Leader(GroupId(1), leader);
        fixture.run_router(|router, context| router.handle_message(context, NodeId(2), message));
        fixture.advance_time(1_000);
    }
    assert_eq!(fixture.take_request(1).node_id, NodeId(3));
}

#[test]
fn test_write_is_refused_only_if_no_try_can_have_been_applied() {
    for (try_number, first_error, is_refused) in
        [(1, NO_LEADER, true), (2, NO_LEADER, false), (1, GroupError::Unknown, false)]
    {
        let mut fixture = Fixture::new();
        fixture.submit_write(1, try_number);
        fixture.answer_request(1, Err(first_error));
        let (result, elapsed) = fixture.fail_until_response(&NO_LEADER);
        assert_eq!(matches!(result, Err(ClientError::Refused(_))), is_refused, "result={result:?}");
        assert_eq!(matches!(result, Err(ClientError::Unknown(_))), !is_refused, "result={result:?}");
        assert!(elapsed >= TIMEOUT);
    }
}

#[test]
fn test_overload_fails_early_unless_outcome_is_unknown() {
    let mut fixture = Fixture::new();
    fixture.submit_write(1, 1);
    let (result, elapsed) = fixture.fail_until_response(&BACKLOG);
    assert!(matches!(result, Err(ClientError::Refused(_))) && elapsed < Duration::from_millis(500));
    fixture.submit_write(1, 1);
    fixture.answer_request(1, Err(GroupError::Unknown));
    let (result, elapsed) = fixture.fail_until_response(&BACKLOG);
    assert!(matches!(result, Err(ClientError::Unknown(_))) && elapsed >= TIMEOUT);
}

#[test]
fn test_shed_batch_item_is_sent_once_more_after_a_pause() {
    let mut fixture = Fixture::new();
    let call = CallIdentity { is_in_batch: true, ..CallIdentity::new(1, 1) };
    fixture.submit_request(ClientRequest::Write(create_write(create_key(1, 0)), call));
    fixture.answer_request(1, Err(BACKLOG));
    fixture.advance_time(190);
    assert!(fixture.transport.requests.is_empty());
    fixture.advance_time(20);
    fixture.answer_request(1, Err(BACKLOG));
    assert!(matches!(fixture.take_response(), Some(Err(ClientError::Refused(_)))));
}

#[test]
fn test_lost_try_without_deadline_is_not_unknown() {
    let mut fixture = Fixture::new();
    fixture.transport.lacks_clock_readings = true;
    fixture.submit_write(1, 1);
    fixture.advance_time(5_200);
    assert!(matches!(fixture.take_response(), Some(Err(ClientError::Refused(_)))));
}

#[test]
fn test_unknown_outcome_at_a_table_deletion_does_not_claim_a_passed_deadline() {
    let mut fixture = Fixture::new();
    fixture.submit_write(1, 1);
    fixture.answer_request(1, Err(GroupError::Unknown));
    fixture.map.tables.remove(&TABLE_ID);
    fixture.router.apply_map(&fixture.map, fixture.now);
    let (result, elapsed) = fixture.fail_until_response(&GroupError::TableDropped);
    assert!(matches!(result, Err(ClientError::Unknown(_))) && elapsed < TIMEOUT, "result={result:?} after {elapsed:?}");
    let description = format!("{result:?}");
    assert!(description.contains("deletion") && !description.contains("deadline passed"), "result={description}");
}

#[test]
fn test_routes_of_another_history_are_ignored() {
    let mut fixture = Fixture::new();
    fixture.map.epochs.0.insert(1, 7);
    fixture.router.clear_routes();
    for (epoch_id, expected_count) in [(8, 0), (7, 1)] {
        let message = RouterMessage::Routes {
            routes: vec![create_route(1, 2, 5)],
            cursor: RouteCursor::default(),
            has_more: false,
            map_position: MapPosition { version: 1, epoch_id: Some(epoch_id) },
        };
        fixture.run_router(|router, context| router.handle_message(context, NodeId(2), message));
        assert_eq!(fixture.router.get_routes().get_route_count(), expected_count);
    }
}

/// Asserts that a node learns a route of its only live peer. The other peers answer for `answering_step_count` steps.
fn assert_route_of_only_live_peer(answering_step_count: u32, description: &str) {
    for live_id in (2..=12).map(NodeId) {
        let [mut fixture, mut peer] =
            [NodeId(1), live_id].map(|id| Fixture::without_routes(&RouterConfig::default(), id, create_map(12)));
        fixture.router.apply_map(&fixture.map, fixture.now);
        for step_index in 0..620 {
            // The peer stays a source although it had no route at first.
            if step_index == 600 {
                peer.router.insert_route(create_route(1, 2, 5), &peer.map);
            }
            fixture.advance_time(100);
            let messages = std::mem::take(&mut fixture.transport.messages).into_iter();
            for (id, message) in messages.filter(|(id, _)| *id == live_id || step_index < answering_step_count) {
                peer.run_router(|router, context| router.handle_message(context, NodeId(1), message));
                for (_, reply) in peer.transport.messages.drain(..) {
                    fixture.run_router(|router, context| router.handle_message(context, id, reply));
                }
            }
        }
        assert_eq!(fixture.router.get_routes().get_route_count(), 1, "{description}: live_id={live_id}");
    }
}

#[test]
fn test_silent_gossip_sources_are_replaced_until_one_answers() {
    assert_route_of_only_live_peer(0, "no source had answered");
}

#[test]
fn test_gossip_sources_that_stop_answering_are_replaced() {
    assert_route_of_only_live_peer(10, "the other sources had answered");
}

/// Runs the gossip of node 1 for `duration_ms`, and returns the nodes that it pulls from in the second half. Each of
/// `peers` answers its own pulls.
fn list_gossip_sources(fixture: &mut Fixture, peers: &mut [(NodeId, Fixture)], duration_ms: u64) -> Vec<NodeId> {
    let mut source_ids = std::collections::BTreeSet::new();
    for elapsed_ms in (0..duration_ms).step_by(100) {
        fixture.advance_time(100);
        for (id, message) in std::mem::take(&mut fixture.transport.messages) {
            source_ids.extend((elapsed_ms >= duration_ms / 2).then_some(id));
            let Some((_, peer)) = peers.iter_mut().find(|(peer_id, _)| *peer_id == id) else { continue };
            peer.run_router(|router, context| router.handle_message(context, NodeId(1), message));
            for (_, reply) in peer.transport.messages.drain(..) {
                fixture.run_router(|router, context| router.handle_message(context, id, reply));
            }
        }
    }
    source_ids.into_iter().collect()
}

/// Returns node 1 and its 39 peers, which have no routes.
fn create_gossiping_nodes(format_version: u32) -> (Fixture, Vec<(NodeId, Fixture)>) {
    let create_node = |id| {
        let mut node = Fixture::without_routes(&RouterConfig::default(), id, create_map(40));
        node.format_version = format_version;
        node
    };
    let mut fixture = create_node(NodeId(1));
    fixture.router.apply_map(&fixture.map, fixture.now);
    (fixture, (2..=40).map(NodeId).map(|id| (id, create_node(id))).collect())
}

/// The other sources keep answering, but can lack the same routes, like the shards of one restarted process.
#[test]
fn test_next_live_node_is_a_gossip_source_only_while_the_successors_are_silent() {
    let (mut fixture, mut peers) = create_gossiping_nodes(10);
    let usual_ids = list_gossip_sources(&mut fixture, &mut peers, 20_000);
    assert_eq!((usual_ids.len(), usual_ids[0]), (3, NodeId(2)));
    let first_live_index = (12..).find(|&index| !usual_ids.contains(&peers[index].0)).unwrap();
    let source_ids = list_gossip_sources(&mut fixture, &mut peers[first_live_index..], 120_000);
    assert!(source_ids.contains(&peers[first_live_index].0) && source_ids.len() <= 11, "source_ids={source_ids:?}");
    let source_ids = list_gossip_sources(&mut fixture, &mut peers, 20_000);
    assert_eq!((source_ids.len(), source_ids[0]), (3, NodeId(2)));
}

#[test]
fn test_gossip_sources_without_changes_stay_in_format_version_9() {
    let (mut fixture, mut peers) = create_gossiping_nodes(9);
    let usual_ids = list_gossip_sources(&mut fixture, &mut peers, 4_000);
    assert_eq!((usual_ids.len(), list_gossip_sources(&mut fixture, &mut peers, 60_000)), (3, usual_ids));
}

#[test]
fn test_deleted_table_is_purged() {
    let mut fixture = Fixture::new();
    fixture.map.tables.remove(&TABLE_ID);
    fixture.router.apply_map(&fixture.map, fixture.now);
    fixture.router.insert_route(create_route(1, 2, 5), &fixture.map);
    assert_eq!(fixture.router.get_routes().get_route_count(), 0);
    fixture.submit_write(1, 1);
    assert_eq!(fixture.take_response(), Some(Err(ClientError::TableDropped)));
}

#[test]
fn test_group_without_leader_refuses_at_once_until_a_leader_answers() {
    let mut fixture = Fixture::new();
    let run_without_leader = |fixture: &mut Fixture, duration_ms| {
        for _ in 0..duration_ms {
            for sent in std::mem::take(&mut fixture.transport.requests) {
                fixture.deliver_reply(&sent, Err(NO_LEADER));
            }
            fixture.advance_time(1);
        }
    };
    fixture.submit_write(1, 1);
    run_without_leader(&mut fixture, 1_900);
    (0..10).for_each(|_| fixture.submit_write(1, 1));
    assert_eq!(fixture.take_response(), None, "requests wait for an election");

    run_without_leader(&mut fixture, 300);
    let early_responses: Vec<_> = std::iter::from_fn(|| fixture.take_response()).collect();
    assert_eq!(early_responses.len(), 9, "all but two of the waiting requests end");
    assert!(early_responses.iter().all(|response| matches!(response, Err(ClientError::Refused(_)))));
    fixture.submit_write(1, 1);
    assert!(matches!(fixture.take_response(), Some(Err(ClientError::Refused(_)))));
    fixture.submit_write(1, 2);
    assert!(matches!(fixture.take_response(), Some(Err(ClientError::Unknown(_)))));
    fixture.submit_write(2, 1);
    fixture.answer_request(2, WRITTEN);
    assert!(matches!(fixture.take_response(), Some(Ok(_))));

    fixture.advance_time(100);
    fixture.answer_request(1, WRITTEN);
    assert!(matches!(fixture.take_response(), Some(Ok(_))));
    fixture.submit_write(1, 1);
    assert_eq!(
        (fixture.take_response(), fixture.router.get_counters().get_refusal_count(Limit::LeaderlessTime)),
        (None, 11)
    );
}

#[test]
fn test_silent_group_is_unavailable_only_if_no_member_names_a_leader() {
    for has_leader in [true, false] {
        let mut fixture = Fixture::new();
        (0..2).for_each(|_| fixture.submit_write(1, 1));
        for _ in 0..30 {
            fixture.advance_time(100);
            let message = RouterMessage::Leader(GroupId(1), NodeId(1));
            if has_leader {
                fixture.run_router(|router, context| router.handle_message(context, NodeId(2), message));
            }
        }
        fixture.submit_write(1, 1);
        assert_eq!(fixture.take_response().is_none(), has_leader);
    }
}

#[test]
fn test_calls_that_no_client_waits_for_do_not_close_an_unavailable_group() {
    let mut fixture = Fixture::new();
    fixture.submit_background_calls(20);
    fixture.advance_time(3_000);
    (0..3).for_each(|_| fixture.submit_write(1, 1));
    assert_eq!(fixture.router.get_counters().get_refusal_count(Limit::LeaderlessTime), 1);
}

#[test]
fn test_gossip_reaches_every_node_in_pages() {
    const NODE_COUNT: u64 = 60;
    const ROUTE_COUNT: u16 = 1_500;
    let create_node = |id| {
        let config = RouterConfig { is_gossip_frozen: id == 1, ..Default::default() };
        let mut node = Fixture::without_routes(&config, NodeId(id), create_map(NODE_COUNT));
        node.router.apply_map(&node.map, node.now);
        node
    };
    let mut nodes: Vec<Fixture> = (1..=NODE_COUNT).map(create_node).collect();
    let origin = &mut nodes[30];
    for index in 0..ROUTE_COUNT {
        let range = KeyRange::from_prefix(&[&TableId(1).get_range().start[..], &index.to_be_bytes()].concat());
        origin.router.insert_route(Route { range, group_id: GroupId(2), generation: 1 }, &origin.map);
    }
    for _ in 0..1_500 {
        for index in 0..nodes.len() {
            nodes[index].advance_time(10);
            for (receiver, message) in std::mem::take(&mut nodes[index].transport.messages) {
                let sender = NodeId(index as u64 + 1);
                nodes[receiver.0 as usize - 1]
                    .run_router(|router, context| router.handle_message(context, sender, message));
            }
        }
    }
    let route_counts: Vec<usize> = nodes.iter().map(|node| node.router.get_routes().get_route_count()).collect();
    assert_eq!(route_counts[0], 0, "a frozen node fetches nothing");
    assert!(route_counts[1..].iter().all(|&count| count == ROUTE_COUNT.into()), "route_counts={route_counts:?}");
}
