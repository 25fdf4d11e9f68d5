//! The number of the controller's replicas, and their failure domains in every step of a plan.

use crate::model::Model;
use coppicedb_protocol::{GroupId, NodeId, NodeRecord, NodeState};
use std::collections::{BTreeMap, BTreeSet};

/// Returns the number of `nodes` in each of their domains, in ascending order.
fn count_by_domain<'a>(nodes: impl Iterator<Item = &'a NodeRecord>, get_domain: fn(&NodeRecord) -> &str) -> Vec<usize> {
    let mut counts = BTreeMap::<_, usize>::new();
    nodes.for_each(|node| *counts.entry(get_domain(node)).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_unstable();
    counts
}

/// Returns the results of [`count_by_domain`] for the zones and for the machines of `node_ids`.
fn count_by_level(model: &Model, node_ids: &[NodeId]) -> [Vec<usize>; 2] {
    let nodes = node_ids.iter().map(|node_id| &model.map.nodes[node_id]);
    [count_by_domain(nodes.clone(), |node| &node.zone), count_by_domain(nodes, |node| &node.machine)]
}

fn list_nodes(model: &Model, states: &[NodeState]) -> Vec<NodeId> {
    let nodes = model.map.nodes.values().filter(|node| !node.is_gateway_only && states.contains(&node.state));
    nodes.map(|node| node.id).collect()
}

/// Nine machines give the controller five replicas. Among three or more zones, each counts with at most three.
pub fn is_large_cluster(model: &Model) -> bool {
    let mut machines = BTreeSet::new();
    let nodes = list_nodes(model, &[NodeState::Up, NodeState::Down]).into_iter().map(|id| &model.map.nodes[&id]);
    let counts = count_by_domain(nodes.filter(|node| machines.insert(&node.machine)), |node| &node.zone);
    counts.iter().map(|&count| if counts.len() < 3 { count } else { count.min(3) }).sum::<usize>() >= 9
}

/// Asserts that the controller has five replicas on five machines, in as many zones as are up, and that none of three
/// or more zones has their majority.
#[track_caller]
pub fn assert_five_replicas_are_spread(model: &Model, case: &str) {
    let controller = &model.map.groups[&GroupId::CONTROLLER];
    let [zone_counts, machine_counts] = count_by_level(model, &controller.members);
    assert_eq!(machine_counts, [1; 5], "{case}: {controller:?}");
    let zone_count = count_by_level(model, &list_nodes(model, &[NodeState::Up]))[0].len();
    assert!(
        zone_counts.len() >= zone_count.min(5) && (zone_count < 3 || zone_counts.iter().all(|&count| count <= 2)),
        "{case}: zone_counts={zone_counts:?}, zone_count={zone_count}, {controller:?}"
    );
}

/// Converges, and asserts that no plan takes a domain from the controller that still exists, or adds a majority to one.
fn converge_in_safe_steps(model: &mut Model, case: &str) {
    let existing_nodes = list_nodes(model, &[NodeState::Up, NodeState::Down, NodeState::Draining]);
    let cluster_counts = count_by_level(model, &existing_nodes);
    let get_target = |model: &Model| model.map.groups[&GroupId::CONTROLLER].target_members.clone();
    for _ in 0..500 {
        let old_target = get_target(model);
        if !model.run_placement_round() {
            return;
        }
        let target = get_target(model);
        let min_member_count = old_target.len().min(if is_large_cluster(model) { 5 } else { 3 });
        assert!(target.len() >= min_member_count, "{case}: old_target={old_target:?}, target={target:?}");
        for (level, domain_count) in cluster_counts.iter().map(Vec::len).enumerate() {
            let [old_counts, counts] =
                [&old_target, &target].map(|members| count_by_level(model, members)[level].clone());
            let added_count = target.len().saturating_sub(old_target.len());
            let is_as_spread = counts.len() >= (old_counts.len() + added_count).min(target.len()).min(domain_count);
            let is_as_even = domain_count < 3 || counts.last() <= old_counts.last().max(Some(&2));
            assert!(is_as_spread && is_as_even, "{case}: level={level}, old_counts={old_counts:?}, counts={counts:?}");
        }
    }
    panic!("{case}: the placement does not converge");
}

#[test]
fn test_drain_or_removal_of_any_of_five_replicas_keeps_three_zones_in_every_step() {
    for (seed, position) in (0..5).flat_map(|seed| (0..5).map(move |position| (seed, position))) {
        for state in [NodeState::Draining, NodeState::Removed] {
            let case = format!("seed={seed}, position={position}, state={state:?}");
            let mut model = Model::new(seed, 9, 3);
            converge_in_safe_steps(&mut model, &case);
            assert_five_replicas_are_spread(&model, &case);
            model.set_state(model.map.groups[&GroupId::CONTROLLER].members[position], state, false);
            converge_in_safe_steps(&mut model, &case);
            crate::assert_spread(&model, 3, &case);
        }
    }
}

#[test]
fn test_random_failures_and_drains_of_a_large_cluster_keep_the_controller_spread_in_every_step() {
    for seed in 0..100 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (machine_count, zone_count) = (rng.usize(9..=12), rng.usize(1..=5));
        let mut model = Model::new(seed, rng.usize(machine_count..=2 * machine_count), 1);
        for (index, node) in model.map.nodes.values_mut().enumerate() {
            node.machine = format!("machine{}", index % machine_count);
            node.zone = format!("zone{}", index % machine_count % zone_count);
        }
        let case = format!("seed={seed}, machine_count={machine_count}, zone_count={zone_count}");
        let node_ids = Vec::from_iter(model.map.nodes.keys().copied());
        for _ in 0..4 {
            node_ids.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Up, false));
            converge_in_safe_steps(&mut model, &case);
            assert_five_replicas_are_spread(&model, &case);
            for _ in 0..4 {
                let member = rng.choice(&model.map.groups[&GroupId::CONTROLLER].members).unwrap();
                let machine = model.map.nodes[member].machine.clone();
                let state = [NodeState::Down, NodeState::Draining][rng.usize(..2)];
                for &node_id in &node_ids {
                    if model.map.nodes[&node_id].machine == machine && rng.u8(..4) > 0 {
                        model.set_state(node_id, state, state == NodeState::Down);
                    }
                }
                converge_in_safe_steps(&mut model, &case);
            }
        }
    }
}
