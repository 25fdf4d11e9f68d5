//! What health and status say about replicas that share a machine, or that no node may take.

use crate::harness::Cluster;
use crate::{SECOND, get_status, wait_until_replicated};
use coppicedb_controller::{AdminRequest, DomainLevel, GroupHealth, MoveKind};
use coppicedb_protocol::GroupId;

/// Bootstraps a cluster of six nodes, in which node `index` is on machine `index % machine_count`.
fn bootstrap_on_machines(machine_count: usize) -> Cluster {
    let mut cluster = Cluster::start(1, 6);
    (0..6).for_each(|index| move_node(&mut cluster, index, index % machine_count));
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    wait_until_replicated(&mut cluster, 6, 5 * SECOND);
    cluster
}

fn move_node(cluster: &mut Cluster, index: usize, machine: usize) {
    cluster.stop_node(index);
    cluster.nodes[index].config.node.machine = format!("machine{machine}");
    cluster.start_node(index);
}

/// Asserts that all groups have `health`, and that a move of `kind` is blocked for all of them.
#[track_caller]
fn assert_blocked(cluster: &mut Cluster, health: GroupHealth, kind: MoveKind, level: DomainLevel) -> String {
    let mut status = get_status(cluster, 0);
    assert!(!cluster.get_agent(0).get_health(cluster.now).is_fully_replicated);
    assert!(status.groups.iter().all(|group| group.health == health), "{status:?}");
    assert_eq!(status.blocked_moves.len(), 1, "{status:?}");
    let blocked = status.blocked_moves.remove(0);
    assert_eq!((blocked.kind, blocked.level, blocked.group_ids.len()), (kind, level, status.groups.len()));
    blocked.message
}

#[test]
fn test_repair_of_third_machine_waits_for_a_fourth() {
    let mut cluster = bootstrap_on_machines(3);
    cluster.stop_node(2);
    cluster.stop_node(5);
    cluster.run_for(45 * SECOND);
    let message = assert_blocked(&mut cluster, GroupHealth::UnderReplicated, MoveKind::Repair, DomainLevel::Machine);
    assert!(message.contains(&cluster.get_id(5).to_string()) && message.contains("on another machine"), "{message}");

    cluster.add_node();
    wait_until_replicated(&mut cluster, 5, 10 * SECOND);
    assert_eq!(get_status(&mut cluster, 0).blocked_moves, []);
}

#[test]
fn test_status_without_a_controller_names_no_repair_of_a_node_that_answers() {
    let mut cluster = bootstrap_on_machines(3);
    let is_voter =
        |cluster: &Cluster, index| cluster.groups[&GroupId::CONTROLLER].voters.contains(&cluster.get_id(index));
    let [returning_index, stopped_index, running_index] = [([2, 5], false), ([1, 4], true), ([0, 3], true)]
        .map(|(indexes, expected)| indexes.into_iter().find(|&index| is_voter(&cluster, index) == expected).unwrap());
    [2, 5].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.run_for(45 * SECOND);
    cluster.stop_node(stopped_index);
    cluster.run_for(5 * SECOND);
    cluster.start_node(returning_index);
    cluster.run_for(5 * SECOND);
    let (status, node_id) = (get_status(&mut cluster, running_index), cluster.get_id(returning_index));
    assert!(!status.is_controller_available && status.nodes.iter().any(|node| node.id == node_id && node.up));
    let blocked_moves = status.blocked_moves;
    assert!(
        blocked_moves.iter().all(|blocked| !blocked.node_ids.contains(&node_id)),
        "blocked_moves={blocked_moves:?}"
    );
}

#[test]
fn test_drain_of_third_machine_waits() {
    let mut cluster = bootstrap_on_machines(3);
    for index in [2, 5] {
        cluster.run_admin(0, AdminRequest::DrainNode { node_id: cluster.get_id(index) }).unwrap();
    }
    cluster.run_for(10 * SECOND);
    let message = assert_blocked(&mut cluster, GroupHealth::Healthy, MoveKind::Drain, DomainLevel::Machine);
    assert!(message.contains("cancel the drain"), "{message}");
}

#[test]
fn test_colocated_groups_are_reported_until_they_are_mended() {
    let mut cluster = bootstrap_on_machines(2);
    cluster.add_node();
    let node_id = cluster.get_id(6);
    cluster.run_until(5 * SECOND, |cluster| cluster.get_agent(0).get_map().nodes.contains_key(&node_id));
    cluster.run_admin(0, AdminRequest::DrainNode { node_id }).unwrap();
    cluster.run_for(10 * SECOND);
    let status = get_status(&mut cluster, 0);
    let colocated_count = status.groups.iter().filter(|group| !group.members.contains(&node_id)).count();
    assert!(colocated_count > 0, "{status:?}");
    for group in &status.groups {
        assert_eq!(group.health == GroupHealth::Colocated, !group.members.contains(&node_id), "{group:?}");
    }
    assert_eq!(status.under_replicated_group_count as usize, colocated_count);

    cluster.run_admin(0, AdminRequest::CancelDrain { node_id }).unwrap();
    wait_until_replicated(&mut cluster, 7, 10 * SECOND);
    assert!(get_status(&mut cluster, 0).groups.iter().all(|group| group.members.contains(&node_id)));
}

#[test]
fn test_two_replicas_are_not_full_replication_after_a_removal() {
    let mut cluster = Cluster::bootstrap_nodes(2, 3);
    cluster.stop_node(2);
    cluster.run_for(5 * SECOND);
    cluster.run_admin(0, AdminRequest::RemoveNode { node_id: cluster.get_id(2) }).unwrap();
    cluster.run_for(10 * SECOND);
    let message = assert_blocked(&mut cluster, GroupHealth::UnderReplicated, MoveKind::Repair, DomainLevel::Process);
    assert_eq!(message, "The repair of a removed node waits, because no spare node is up. Add a node.");

    cluster.add_node();
    wait_until_replicated(&mut cluster, 3, 10 * SECOND);
}

#[test]
fn test_node_that_restarts_as_gateway_only_keeps_its_replicas_until_they_are_replaced() {
    let mut cluster = Cluster::bootstrap_nodes(3, 3);
    let node_id = cluster.get_id(2);
    cluster.stop_node(2);
    cluster.nodes[2].config.node.is_gateway_only = true;
    cluster.start_node(2);
    cluster.run_for(10 * SECOND);
    assert!(cluster.groups.values().all(|group| group.voters.contains(&node_id)));

    cluster.add_node();
    cluster.run_until(10 * SECOND, |cluster| cluster.groups.values().all(|group| !group.voters.contains(&node_id)));
    wait_until_replicated(&mut cluster, 4, 10 * SECOND);
}

fn set_zone(cluster: &mut Cluster, index: usize, zone: usize) {
    cluster.stop_node(index);
    cluster.nodes[index].config.node.zone = format!("zone{zone}");
    cluster.start_node(index);
}

/// Bootstraps a cluster with the nodes 0 and 3 in one zone, 1 and 4 in another, and 2 in a third.
fn bootstrap_in_three_zones() -> Cluster {
    let mut cluster = Cluster::start(1, 5);
    (0..5).for_each(|index| set_zone(&mut cluster, index, index % 3));
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    wait_until_replicated(&mut cluster, 5, 5 * SECOND);
    cluster
}

#[test]
fn test_drain_of_the_last_node_of_a_zone_names_the_way_to_finish_it() {
    let mut cluster = bootstrap_in_three_zones();
    let node_id = cluster.get_id(2);
    let result = cluster.run_admin(0, AdminRequest::DrainNode { node_id });
    assert!(format!("{result:?}").contains("restart all its nodes with the --zone of a remaining one"), "{result:?}");

    set_zone(&mut cluster, 2, 0);
    cluster.run_until(20 * SECOND, |cluster| {
        assert!(cluster.groups.values().all(|group| group.voters.len() >= 3));
        cluster.groups.values().all(|group| !group.voters.contains(&node_id))
    });
    let result = cluster.run_admin(0, AdminRequest::DrainNode { node_id: cluster.get_id(3) });
    assert!(result.is_ok() && !format!("{result:?}").contains("WARNING"), "{result:?}");
}

#[test]
#[should_panic(expected = "known issue 131")]
fn test_replicas_of_a_lost_zone_are_rebuilt_without_an_operator() {
    let mut cluster = bootstrap_in_three_zones();
    let lost_id = cluster.get_id(2);
    cluster.stop_node(2);
    cluster.run_for(60 * SECOND);
    let live_counts = cluster.groups.values().map(|group| group.voters.iter().filter(|&&id| id != lost_id).count());
    assert!(live_counts.min() >= Some(3), "known issue 131");
}

#[test]
fn test_status_explains_a_repair_that_waits_for_the_zone_outage_timeout() {
    let mut cluster = Cluster::start(1, 6);
    (0..6).for_each(|index| set_zone(&mut cluster, index, index % 3));
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    wait_until_replicated(&mut cluster, 6, 5 * SECOND);
    [2, 5].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.run_for(10 * SECOND);
    let message = assert_blocked(&mut cluster, GroupHealth::UnderReplicated, MoveKind::Repair, DomainLevel::Zone);
    assert!(message.contains("Add a node in another zone"), "message={message}");
    for index in [6, 7] {
        cluster.add_node();
        set_zone(&mut cluster, index, 3);
    }
    cluster.run_for(60 * SECOND);
    let status = get_status(&mut cluster, 0);
    assert_eq!(status.nodes.len(), 8);
    let [blocked] = &status.blocked_moves[..] else { panic!("blocked_moves={:?}", status.blocked_moves) };
    assert!(blocked.message.contains("1800 s") && blocked.message.contains("remove-node"), "blocked={blocked:?}");
    for &node_id in &blocked.node_ids {
        cluster.run_admin(0, AdminRequest::RemoveNode { node_id }).unwrap();
    }
    cluster.run_for(60 * SECOND);
    let status = get_status(&mut cluster, 0);
    assert!(status.groups.iter().all(|group| group.health == GroupHealth::Healthy), "groups={:?}", status.groups);
    assert_eq!(status.blocked_moves, []);
}
