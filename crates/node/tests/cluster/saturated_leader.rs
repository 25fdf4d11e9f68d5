//! A preferred leader whose outgoing link is saturated by the replies to Queries. The other nodes have no such limit.

use crate::*;
use coppicedb_model::{KeyRange, get_hash_prefix};

const NODE_COUNT: usize = 6;
const ITEM_BYTES: usize = 150_000;
/// Each reply occupies the link for 240 ms.
const LINK_BYTES_PER_SECOND: f64 = 625e3;
const LOAD_DURATION: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Allows two returns to the preferred leader. Each costs up to three changes, because the next election can choose the
/// last of the three voters.
const MAX_LEADER_CHANGE_COUNT: usize = 7;

/// Caps the leader's link, runs `client_count` closed-loop clients through the other nodes for `LOAD_DURATION`, and
/// returns the node indexes of the group's successors, in order.
fn list_successors_under_queries(client_count: usize) -> Vec<usize> {
    let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let item =
        Item::from_json(&format!(r#"{{"id":{{"N":"0"}},"text":{{"S":"{}"}}}}"#, "x".repeat(ITEM_BYTES))).unwrap();
    let mut write = table.create_write(0, 0);
    write.action.kind = WriteKind::Put(item.clone());
    let call = CallIdentity::new(cluster.allocate_id().into(), 1);
    cluster.execute_request(0, ClientRequest::Write(write, call)).unwrap();

    let group_id = table.0.root_group_id;
    let capped_index = cluster.find_leader(group_id);
    cluster.capped_sender = Some((capped_index, LINK_BYTES_PER_SECOND));
    let range = KeyRange::from_prefix(get_hash_prefix(&table.build_key(0)));
    let query = ScanRequest { range, direction: Direction::Forward, max_item_count: 1, max_size_bytes: 1 << 20 };
    let submit_query = |cluster: &mut Cluster, client_index: usize| {
        let gateway = (capped_index + 1 + client_index % (NODE_COUNT - 1)) % NODE_COUNT;
        cluster.submit_request(gateway, ClientRequest::Query(query.clone(), 1))
    };

    let mut tokens: Vec<u64> = (0..client_count).map(|client_index| submit_query(&mut cluster, client_index)).collect();
    let mut successors = Vec::new();
    let end = cluster.now + LOAD_DURATION;
    while cluster.now < end {
        cluster.advance_time(POLL_INTERVAL);
        for (client_index, token) in tokens.iter_mut().enumerate() {
            let Some(result) = cluster.take_response(*token) else { continue };
            if let Ok(response) = result {
                let is_correct = matches!(response, ClientResponse::Page(page) if page.items == [item.clone()]);
                assert!(is_correct, "the page of client_index={client_index} differs from the stored item");
            }
            *token = submit_query(&mut cluster, client_index);
        }
        // A deposed leader can still hold its role in an earlier term.
        let leaders = cluster.iterate_nodes().filter(|(_, node)| node.get_replica_host().is_leader(group_id));
        let leader = leaders.max_by_key(|(_, node)| node.get_replica_host().get_status(group_id).unwrap().term);
        let previous_index = successors.last().copied().unwrap_or(capped_index);
        successors.extend(leader.map(|(index, _)| index).filter(|&index| index != previous_index));
    }

    let return_count = successors.iter().filter(|&&index| index == capped_index).count() as u64;
    let other_nodes = cluster.iterate_nodes().filter(|&(index, _)| index != capped_index);
    let transfer_count: u64 =
        other_nodes.map(|(_, node)| node.get_replica_host().get_statistics().transfer_count).sum();
    assert!(return_count <= transfer_count, "return_count={return_count} exceeds transfer_count={transfer_count}");
    successors
}

/// The replies delay heartbeats by less than the election timeout, so the node is found degraded and hands off. It leads
/// once more after its first recovery delay.
#[test]
fn test_leadership_leaves_a_node_with_a_short_reply_queue() {
    let successors = list_successors_under_queries(2);
    assert!((1..=MAX_LEADER_CHANGE_COUNT).contains(&successors.len()), "successors={successors:?}");
}

/// The replies delay heartbeats by more than the election timeout. Once they have drained, the successor transfers the
/// group back. The second loss makes the node degraded.
#[test]
fn test_leadership_does_not_keep_returning_to_a_node_with_a_long_reply_queue() {
    let successors = list_successors_under_queries(40);
    let change_count = successors.len();
    assert!(change_count <= MAX_LEADER_CHANGE_COUNT, "change_count={change_count}, successors={successors:?}");
}

/// The frames for the leader arrive at a fifth of their rate, and the verdicts of its peers are among them. So is its
/// successor's acknowledgment, which would arrive after the timeout of the transfer.
#[test]
fn test_leader_hands_off_before_the_verdicts_have_passed_its_growing_queue() {
    let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let slow_index = cluster.find_leader(table.0.root_group_id);
    for step in 0..500 {
        cluster.slow_link = Some((slow_index, Duration::from_millis(40) * step));
        table.submit_put(&mut cluster, (slow_index + 1) % NODE_COUNT, step, step);
        cluster.advance_time(Duration::from_millis(10));
    }
    let leaders = cluster.iterate_nodes().filter(|(_, node)| node.get_replica_host().is_leader(table.0.root_group_id));
    let leader_indexes: Vec<_> = leaders.map(|(index, _)| index).collect();
    assert!(leader_indexes.iter().any(|&index| index != slow_index), "leader_indexes={leader_indexes:?}");
}

#[test]
fn test_leader_whose_followers_keep_crashing_is_not_degraded() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let leader_index = cluster.find_leader(table.0.root_group_id);
    let follower_indexes = [1, 2].map(|offset| (leader_index + offset) % 3);
    for _ in 0..3 {
        follower_indexes.into_iter().for_each(|index| cluster.crash_node(index));
        cluster.advance_time(Duration::from_secs(3));
        assert!(!cluster.get_node(leader_index).get_replica_host().is_leader(table.0.root_group_id));
        follower_indexes.into_iter().for_each(|index| cluster.start_node(index));
        cluster.advance_time(Duration::from_secs(10));
    }
    assert_eq!(cluster.get_node(leader_index).get_metrics().degradation_count, 0);
}
