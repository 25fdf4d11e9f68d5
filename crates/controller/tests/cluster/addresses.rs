//! Nodes that take, or claim, the peer address of another node.

use crate::harness::format_address;
use crate::*;

/// Asserts that every group still names `node_id`, and that no report shows full replication.
#[track_caller]
fn assert_replicas_are_kept(cluster: &mut Cluster, node_id: NodeId) {
    let status = get_status(cluster, 0);
    let is_named = |group: &GroupStatus| group.members.contains(&node_id) && group.target_members.contains(&node_id);
    assert!(status.groups.iter().all(is_named), "{status:?}");
    assert_eq!(status.under_replicated_group_count as usize, status.groups.len(), "{status:?}");
    assert!(!cluster.get_agent(0).get_health(cluster.now).is_fully_replicated);
}

fn restart_at_address(cluster: &mut Cluster, index: usize, address_index: usize) {
    cluster.stop_node(index);
    cluster.nodes[index].config.node.peer_address = format_address(address_index);
    cluster.start_node(index);
}

#[test]
fn test_down_node_keeps_its_replicas_when_a_member_takes_its_address() {
    let mut cluster = Cluster::bootstrap_nodes(1, 3);
    cluster.run_for(SECOND);
    cluster.stop_node(2);
    restart_at_address(&mut cluster, 1, 2);
    cluster.run_for(45 * SECOND);
    let node_id = cluster.get_id(2);
    assert_replicas_are_kept(&mut cluster, node_id);

    restart_at_address(&mut cluster, 2, 1);
    wait_until_replicated(&mut cluster, 3, 5 * SECOND);
}

#[test]
fn test_down_node_keeps_its_replicas_when_a_gateway_takes_its_address() {
    let mut cluster = Cluster::bootstrap_nodes(2, 3);
    cluster.stop_node(2);
    cluster.add_node();
    cluster.nodes[3].config.node.is_gateway_only = true;
    restart_at_address(&mut cluster, 3, 2);
    cluster.run_for(45 * SECOND);
    let node_id = cluster.get_id(2);
    assert_replicas_are_kept(&mut cluster, node_id);
}

#[test]
fn test_last_node_of_a_zone_keeps_its_replicas_when_another_zone_takes_its_address() {
    let mut cluster = Cluster::start(3, 4);
    for index in 0..4 {
        cluster.nodes[index].config.node.zone = format!("zone{}", index % 3);
        cluster.wipe_node(index);
    }
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    cluster.run_for(SECOND);
    cluster.stop_node(2);
    restart_at_address(&mut cluster, 1, 2);
    cluster.run_for(45 * SECOND);
    let node_id = cluster.get_id(2);
    assert_replicas_are_kept(&mut cluster, node_id);
}

#[test]
fn test_new_node_does_not_displace_a_node_that_reports_from_its_address() {
    let mut cluster = Cluster::bootstrap_nodes(4, 3);
    cluster.run_for(5 * SECOND);
    let expected_map = cluster.get_agent(0).get_map().clone();
    cluster.add_node();
    // The new node receives the map at that address, and node 2 then has it again.
    restart_at_address(&mut cluster, 3, 2);
    cluster.run_until(SECOND, |cluster| cluster.get_agent(3).get_map().cluster_id != 0);
    restart_at_address(&mut cluster, 2, 2);
    for _ in 0..100 {
        cluster.run_for(SECOND / 10);
        assert_eq!(cluster.get_agent(0).get_map().nodes, expected_map.nodes);
    }
}

#[test]
fn test_gateway_that_has_left_the_map_finds_moved_nodes_through_its_join_address() {
    let mut cluster = Cluster::start(5, 4);
    cluster.nodes[3].config.node.is_gateway_only = true;
    cluster.wipe_node(3);
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    cluster.run_for(SECOND);
    cluster.stop_node(3);
    cluster.run_for(35 * SECOND);
    for index in 0..3 {
        restart_at_address(&mut cluster, index, 10 + index);
        wait_until_replicated(&mut cluster, 3, 5 * SECOND);
    }

    // The harness delivers calls to the controller whatever the caller's map says.
    cluster.is_controller_stopped = true;
    cluster.nodes[3].config.join_addresses = vec![format_address(11)];
    cluster.start_node(3);
    let expected_map = ClusterMap { is_unconfirmed: true, ..ClusterMap::clone(cluster.get_agent(0).get_map()) };
    cluster.run_until(5 * SECOND, |cluster| **cluster.get_agent(3).get_map() == expected_map);
}
