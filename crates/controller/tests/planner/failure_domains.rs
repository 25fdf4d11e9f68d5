//! No repair, drain or balance lowers a group's tolerance of the loss of a zone, a machine or a process.

use crate::model::Model;
use crate::spread::{assert_five_replicas_are_spread, is_large_cluster};
use coppicedb_protocol::{GroupId, GroupRecord, NodeId, NodeRecord, NodeState};
use std::collections::BTreeSet;

type GetDomain = fn(&NodeRecord) -> String;
const GET_ZONE: GetDomain = |node| node.zone.clone();
const GET_MACHINE: GetDomain = |node| node.machine.clone();
const GET_PROCESS: GetDomain = |node| node.process_id.to_string();

/// Returns a converged model whose nodes are assigned to machines, and those to zones, in round-robin order.
fn create_model(seed: u64, node_count: usize, machine_count: usize, zone_count: usize) -> Model {
    let mut model = Model::new(seed, node_count, 1);
    for (index, node) in model.map.nodes.values_mut().enumerate() {
        node.machine = format!("machine{}", index % machine_count);
        node.zone = format!("zone{}", index % machine_count % zone_count);
    }
    model.converge_placement();
    model.copied_replica_count = 0;
    model
}

fn list_machine_nodes(model: &Model, machine: &str) -> Vec<NodeId> {
    model.map.nodes.values().filter(|node| node.machine == machine).map(|node| node.id).collect()
}

fn count_domains(model: &Model, group: &GroupRecord, get_domain: GetDomain) -> usize {
    group.members.iter().map(|node_id| get_domain(&model.map.nodes[node_id])).collect::<BTreeSet<_>>().len()
}

#[track_caller]
fn assert_domain_count(model: &Model, get_domain: GetDomain, expected_count: usize) {
    for group in model.map.groups.values() {
        let domain_count = count_domains(model, group, get_domain);
        if group.id == GroupId::CONTROLLER && is_large_cluster(model) {
            assert_five_replicas_are_spread(model, "five replicas");
            assert_eq!(domain_count.min(3), expected_count, "{group:?}");
        } else {
            assert!(
                group.members.len() <= 3 && domain_count == expected_count,
                "expected_count={expected_count}, {group:?}"
            );
        }
    }
}

fn count_replicas(model: &Model, node_ids: &[NodeId]) -> usize {
    model.map.groups.values().flat_map(|group| &group.members).filter(|node_id| node_ids.contains(node_id)).count()
}

fn converge_with_state(model: &mut Model, node_ids: &[NodeId], state: NodeState) {
    for &node_id in node_ids {
        model.set_state(node_id, state, state == NodeState::Down);
    }
    model.converge_placement();
}

#[test]
fn test_third_machine_keeps_its_replicas_until_all_its_nodes_are_removed() {
    for (seed, state) in (0..10).zip([NodeState::Down, NodeState::Draining].into_iter().cycle()) {
        let mut model = create_model(seed, 6, 3, 1);
        let node_ids = list_machine_nodes(&model, "machine2");
        converge_with_state(&mut model, &node_ids, state);
        converge_with_state(&mut model, &node_ids[..1], NodeState::Removed);
        assert_domain_count(&model, GET_MACHINE, 3);
        assert_eq!(model.copied_replica_count, 0, "seed={seed}");

        converge_with_state(&mut model, &node_ids, NodeState::Removed);
        assert_eq!(count_replicas(&model, &node_ids), 0, "seed={seed}");
        assert_domain_count(&model, GET_MACHINE, 2);
        assert_domain_count(&model, GET_PROCESS, 3);
    }
}

#[test]
fn test_lost_node_is_replaced_on_its_own_machine() {
    let mut model = create_model(0, 6, 3, 1);
    let node_ids = list_machine_nodes(&model, "machine1");
    converge_with_state(&mut model, &node_ids[..1], NodeState::Down);
    assert_eq!(count_replicas(&model, &node_ids[1..]), model.map.groups.len());
}

#[test]
fn test_second_of_two_machines_keeps_a_replica_of_each_group() {
    let mut model = create_model(0, 8, 2, 1);
    let node_ids = list_machine_nodes(&model, "machine1");
    converge_with_state(&mut model, &node_ids, NodeState::Draining);
    assert_domain_count(&model, GET_MACHINE, 2);
    assert_eq!(count_replicas(&model, &node_ids), model.map.groups.len());
}

#[test]
fn test_new_groups_wait_for_a_third_machine() {
    let mut model = create_model(0, 6, 3, 1);
    let group_count = model.map.groups.len();
    let lost_nodes = list_machine_nodes(&model, "machine2");
    converge_with_state(&mut model, &lost_nodes, NodeState::Down);
    for node_id in model.add_nodes(3, 1) {
        model.map.nodes.get_mut(&node_id).unwrap().machine = "machine0".into();
    }
    model.converge_placement();
    assert_eq!(model.map.groups.len(), group_count);

    model.add_nodes(2, 1);
    model.converge_placement();
    assert!(model.map.groups.len() > group_count);
    assert_eq!(count_replicas(&model, &lost_nodes), 0);
    assert_domain_count(&model, GET_MACHINE, 3);
}

#[test]
fn test_colocated_replicas_are_separated() {
    for (seed, machine_count, zone_count) in [(0, 3, 1), (1, 2, 1), (2, 4, 2), (3, 6, 3), (4, 12, 2)] {
        let mut model = create_model(seed, 12, 1, 1);
        model.map.nodes = create_model(seed, 12, machine_count, zone_count).map.nodes;
        model.converge_placement();
        assert_domain_count(&model, GET_MACHINE, machine_count.min(3));
        assert_domain_count(&model, GET_ZONE, zone_count);
    }
}

#[test]
fn test_replicas_share_no_process_and_avoid_gateway_only_nodes() {
    for process_count in 1..=4 {
        let mut model = Model::new(0, 8 * process_count, 1);
        for (index, node) in model.map.nodes.values_mut().enumerate() {
            node.machine.clear();
            node.process_id = NodeId((index % process_count) as u64);
            node.peer_address = format!("{}/{index}", node.process_id).into();
            node.shard_index = (index / process_count) as u32;
        }
        let gateway_ids = model.add_nodes(3, 3);
        for node_id in &gateway_ids {
            model.map.nodes.get_mut(node_id).unwrap().is_gateway_only = true;
        }
        model.converge_placement();
        let expected_count = process_count.min(3);
        assert!(model.map.groups.len() > 8);
        assert!(model.map.groups.values().all(|group| group.members.len() == expected_count));
        assert_domain_count(&model, GET_PROCESS, expected_count);
        assert_eq!(count_replicas(&model, &gateway_ids), 0);
    }
}

#[test]
fn test_random_failures_and_drains_keep_every_group_spread() {
    for seed in 0..100 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let machine_count = rng.usize(1..=6);
        let zone_count = rng.usize(1..=machine_count);
        let mut model = create_model(seed, rng.usize(6..=18), machine_count, zone_count);
        for _ in 0..12 {
            let mut node_ids = list_machine_nodes(&model, &format!("machine{}", rng.usize(..machine_count)));
            node_ids.retain(|_| rng.u8(..4) > 0);
            let state = [NodeState::Up, NodeState::Down, NodeState::Draining][rng.usize(..3)];
            converge_with_state(&mut model, &node_ids, state);
            assert_domain_count(&model, GET_MACHINE, machine_count.min(3));
            assert_domain_count(&model, GET_ZONE, zone_count.min(3));
        }
    }
}

#[test]
fn test_drain_within_a_machine_proceeds_while_a_short_group_waits_for_another_machine() {
    let mut model = create_model(1, 6, 3, 1);
    let [removed_node, down_node] = list_machine_nodes(&model, "machine2")[..] else {
        panic!("two nodes are expected")
    };
    for group in model.map.groups.values_mut() {
        group.members.retain(|node_id| ![removed_node, down_node].contains(node_id));
        group.target_members.clone_from(&group.members);
    }
    model.set_state(removed_node, NodeState::Removed, true);
    model.set_state(down_node, NodeState::Down, true);
    let drained_node = list_machine_nodes(&model, "machine0")[0];
    assert!(count_replicas(&model, &[drained_node]) > 0);
    converge_with_state(&mut model, &[drained_node], NodeState::Draining);
    assert_eq!(count_replicas(&model, &[drained_node]), 0);
    assert_domain_count(&model, GET_MACHINE, 2);
}
