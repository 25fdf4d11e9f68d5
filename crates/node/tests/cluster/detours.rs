//! Nodes that reach each other through relays.

use crate::known_issues::list_member_indexes;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn test_gateway_reaches_a_leader_with_which_it_has_no_common_peer() {
    let gateway = 3;
    let mut cluster = Cluster::start_waiting_nodes(4, 19, |index, config| config.is_gateway_only = index == gateway);
    cluster.execute_admin_request(0, AdminRequest::Init).unwrap();
    let table = Table::create_table(&mut cluster);
    cluster.advance_time(5 * SECOND);
    table.put_items(&mut cluster, gateway, 0..1, 0);
    // The remaining links form a chain: gateway, far follower, near follower, leader.
    let leader = cluster.find_leader(table.0.root_group_id);
    let [near_follower, far_follower] = [1, 2].map(|offset| (leader + offset) % 3);
    for (left, right) in [(gateway, leader), (gateway, near_follower), (far_follower, leader)] {
        cluster.blocked_links.extend([(left, right), (right, left)]);
    }
    cluster.advance_time(10 * SECOND);
    table.put_items(&mut cluster, far_follower, 0..1, 1);
    let token = table.submit_put(&mut cluster, gateway, 0, 2);
    let result = cluster.wait_for_response(token);
    assert!(result.is_ok(), "result={result:?}");
}

#[test]
fn test_first_write_over_a_link_that_has_failed_in_one_direction_ends_before_its_try_times_out() {
    for (gateway, loses_requests) in (0..7).flat_map(|gateway| [(gateway, false), (gateway, true)]) {
        let mut cluster = Cluster::bootstrap_cluster(7, 19, |_, config| {
            config.router.gossip_interval = Duration::from_millis(20);
        });
        let table = Table::create_table(&mut cluster);
        cluster.advance_time(5 * SECOND);
        table.put_items(&mut cluster, gateway, 0..1, 0);
        let leader = cluster.find_leader(table.0.root_group_id);
        let link = if loses_requests { (gateway, leader) } else { (leader, gateway) };
        cluster.blocked_links.extend((gateway != leader).then_some(link));
        let started_at = cluster.now;
        table.put_items(&mut cluster, gateway, 0..1, 1);
        let latency = cluster.now - started_at;
        assert!(latency < 2 * SECOND, "link={link:?} has latency={latency:?}");
    }
}

#[test]
fn test_long_detour_follows_changes_of_its_links() {
    for seed in 0..6 {
        let gateway = 3;
        let mut cluster =
            Cluster::start_waiting_nodes(4, seed, |index, config| config.is_gateway_only = index == gateway);
        cluster.execute_admin_request(0, AdminRequest::Init).unwrap();
        cluster.advance_time(5 * SECOND);
        let table = Table::create_table(&mut cluster);
        let leader = cluster.find_leader(table.0.root_group_id);
        for (value, offsets) in [[1, 2], [2, 1], [1, 2]].into_iter().enumerate() {
            let [near_follower, far_follower] = offsets.map(|offset| (leader + offset) % 3);
            cluster.queued_frames.clear();
            cluster.blocked_links.clear();
            for (left, right) in [(gateway, leader), (gateway, near_follower), (far_follower, leader)] {
                cluster.blocked_links.extend([(left, right), (right, left)]);
            }
            cluster.advance_time(10 * SECOND);
            let mut value = 2 * value as u32;
            assert_committed(
                &cluster.execute_request(
                    gateway,
                    table.create_transaction(value.into(), vec![table.create_write(0, value)]),
                ),
            );
            table.assert_values(&mut cluster, gateway, 0..1, value);
            value += 1;
            table.put_items(&mut cluster, gateway, 0..8, value);
        }
        cluster.heal_network();
        cluster.poll_until(|cluster| {
            table.assert_values(cluster, gateway, 0..8, 5);
            cluster.get_node(gateway).get_metrics().relayed_peer_count == 0
        });
    }
}

#[test]
fn test_detour_that_is_found_after_a_partition_can_be_a_hop_of_a_long_one() {
    let gateway = 3;
    let mut cluster = Cluster::start_waiting_nodes(4, 1, |index, config| config.is_gateway_only = index == gateway);
    cluster.execute_admin_request(0, AdminRequest::Init).unwrap();
    let table = Table::create_table(&mut cluster);
    cluster.advance_time(5 * SECOND);
    let leader = cluster.find_leader(table.0.root_group_id);
    let [near_follower, far_follower] = [1, 2].map(|offset| (leader + offset) % 3);
    cluster.isolate_node(gateway);
    cluster.isolate_node(far_follower);
    cluster.advance_time(8 * SECOND);
    for (left, right) in [(gateway, far_follower), (far_follower, near_follower)] {
        cluster.blocked_links.retain(|&link| link != (left, right) && link != (right, left));
    }
    cluster.advance_time(15 * SECOND);
    table.put_items(&mut cluster, gateway, 0..1, 1);
}

/// Node 0 sends its requests directly, and the others reply through the grid if `uses_grid`. Each other node in turn is
/// cut off while node 0 writes to the groups that it is no member of. Asserts that all writes end within `timeout`.
fn assert_writes_end_without_relay(uses_grid: bool, closes_connections: bool, timeout: Duration) {
    for stopped_index in 1..9 {
        let mut cluster = Cluster::bootstrap_cluster(9, 1, |index, config| {
            config.batching.min_node_count = if uses_grid && index != 0 { 0 } else { usize::MAX };
            config.batching.grid_frames_per_column = 0.0;
        });
        let create_table = |index| Table::create_dated_table(&mut cluster, &format!("table{index}"), Duration::ZERO);
        let mut tables: Vec<_> = (0..16).map(create_table).collect();
        tables.retain(|table| !list_member_indexes(&mut cluster, table.0.root_group_id).contains(&stopped_index));
        tables.iter().for_each(|table| table.put_items(&mut cluster, 0, 0..1, 0));
        cluster.isolate_node(stopped_index);
        let tokens: Vec<_> = tables.iter().map(|table| table.submit_put(&mut cluster, 0, 0, 1)).collect();
        cluster.advance_time(Duration::from_millis(20));
        if closes_connections {
            cluster.crash_node(stopped_index);
        }
        cluster.advance_time(timeout);
        for token in tokens {
            let result = cluster.take_response(token);
            let is_written = matches!(result, Some(Ok(ClientResponse::Write(Ok(_)))));
            assert!(is_written, "uses_grid={uses_grid}, stopped_index={stopped_index}, result={result:?}");
        }
    }
}

#[test]
fn test_write_is_repeated_at_once_if_only_its_reply_used_a_stopped_relay() {
    for uses_grid in [false, true] {
        assert_writes_end_without_relay(uses_grid, true, Duration::from_secs(1));
    }
}

#[test]
fn test_write_is_repeated_before_its_try_times_out_if_only_its_reply_used_a_silent_relay() {
    assert_writes_end_without_relay(true, false, Duration::from_millis(1_500));
}
