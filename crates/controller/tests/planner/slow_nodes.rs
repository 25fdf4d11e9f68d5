//! Successors, capacities and degraded nodes.

use crate::model::{Leaf, Model};
use crate::{check_models, fill_groups};
use coppicedb_controller::ThreadUsage;
use coppicedb_protocol::{Degradation, GroupId, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

fn sum_write_rates(model: &Model, group_id: GroupId) -> f64 {
    model.leaves[&group_id].iter().map(|leaf| leaf.write_rate).sum()
}

fn compute_led_load(model: &Model, node_id: NodeId) -> f64 {
    let led_groups = model.list_data_groups().filter(|group| group.members[0] == node_id);
    led_groups.map(|group| sum_write_rates(model, group.id)).sum()
}

/// Returns the load that each successor takes over from `node_id`.
fn compute_failover_loads(model: &Model, node_id: NodeId) -> BTreeMap<NodeId, f64> {
    let mut loads = BTreeMap::new();
    for group in model.list_data_groups().filter(|group| group.target_members[0] == node_id) {
        *loads.entry(group.target_members[1]).or_default() += sum_write_rates(model, group.id);
    }
    loads
}

#[test]
fn test_successors_share_the_load_of_each_node_and_ignore_noise() {
    check_models(&[3, 6], 1, |model, case| {
        fill_groups(model, Leaf::new(100.0, 1 << 20), 1);
        let node_ids: Vec<_> = model.map.nodes.keys().copied().collect();
        // Each node gets its load in two groups, which have one successor if any two do.
        for &node_id in &node_ids {
            assert!(compute_failover_loads(model, node_id).values().all(|&load| load <= 200.0), "{case}");
            let mut groups: Vec<_> =
                model.list_data_groups().filter(|group| group.members[0] == node_id).cloned().collect();
            groups.sort_by_key(|group| group.target_members[1]);
            model.leaves.extend(groups[..2].iter().map(|group| (group.id, vec![Leaf::new(100.0, 1 << 20); 30])));
        }
        model.rate_noise = 0.03;
        model.run_for(Duration::from_secs(2));
        model.converge_placement();
        for &node_id in &node_ids {
            let loads = compute_failover_loads(model, node_id);
            assert!(loads.values().all(|&load| load < 3_500.0), "{case}: loads={loads:?}");
        }
        let expected_groups = model.map.groups.clone();
        for _ in 0..20 {
            model.run_for(Duration::from_secs(2));
            model.converge_placement();
            assert_eq!(model.map.groups, expected_groups, "{case}");
        }
    });
}

/// Runs for a minute in which `node_id` has `capacity`, and the others have 1. At 1, a load of 4,000 takes half of the
/// time. Each second's capacity varies by up to `noise` of itself.
fn run_with_capacity(model: &mut Model, node_id: NodeId, capacity: f64, noise: f64) {
    for _ in 0..60 {
        for id in model.map.nodes.clone().into_keys() {
            let error = 1.0 + noise * (2.0 * model.rng.f64() - 1.0);
            let capacity = error * if id == node_id { capacity } else { 1.0 };
            let utilization = compute_led_load(model, id) / 8_000.0 / capacity;
            model.observations.nodes.get_mut(&id).unwrap().usage = ThreadUsage { utilization, capacity };
        }
        model.run_for(Duration::from_secs(1));
    }
}

#[test]
fn test_load_follows_the_measured_capacity() {
    check_models(&[3, 5], 1, |model, case| {
        fill_groups(model, Leaf::new(50.0, 1 << 20), 20);
        let node_id = model.map.groups[&GroupId(1)].members[0];
        run_with_capacity(model, node_id, 0.8, 0.0);
        assert_eq!(model.migrated_leaf_count, 0, "{case}");

        run_with_capacity(model, node_id, 0.5, 0.0);
        let load = compute_led_load(model, node_id);
        assert!((1_700.0..3_000.0).contains(&load), "{case}: load={load}");

        run_with_capacity(model, node_id, 1.0, 0.0);
        let load = compute_led_load(model, node_id);
        assert!(load > 3_200.0, "{case}: load={load}");
    });
}

#[test]
fn test_noisy_capacities_move_no_leaves_once_the_load_is_spread() {
    check_models(&[3, 5], 1, |model, case| {
        fill_groups(model, Leaf::new(50.0, 1 << 20), 20);
        let node_id = model.map.groups[&GroupId(1)].members[0];
        (0..3).for_each(|_| run_with_capacity(model, node_id, 0.6, 0.3));
        let expected_count = model.migrated_leaf_count;
        (0..10).for_each(|_| run_with_capacity(model, node_id, 0.6, 0.3));
        assert!(expected_count > 0, "{case}");
        assert_eq!(model.migrated_leaf_count, expected_count, "{case}");
    });
}

fn degrade_nodes(model: &mut Model, node_count: usize) -> Vec<NodeId> {
    let node_ids: Vec<_> = model.map.nodes.keys().take(node_count).copied().collect();
    for node_id in &node_ids {
        degrade_node(model, node_id);
    }
    node_ids
}

fn degrade_node(model: &mut Model, node_id: &NodeId) {
    model.map.nodes.get_mut(node_id).unwrap().degradation = Some(Degradation::Disk);
    model.observations.nodes.get_mut(node_id).unwrap().degraded_at = Some(model.now);
}

#[test]
fn test_group_of_degraded_nodes_gets_a_healthy_quorum_at_once() {
    check_models(&[20], 1, |model, case| {
        let node_ids = model.map.groups[&GroupId(1)].members.clone();
        node_ids.iter().for_each(|node_id| degrade_node(model, node_id));
        model.converge_placement();
        let groups = model.list_data_groups();
        let degraded_counts = groups.map(|group| group.members.iter().filter(|id| node_ids.contains(id)).count());
        assert_eq!(degraded_counts.max(), Some(1), "{case}");
    });
}

/// Returns the number of groups of each node that leads any while the degraded nodes do not.
fn count_substituted_groups(model: &Model) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    for group in model.list_data_groups() {
        let leader = group.target_members.iter().find(|id| model.map.nodes[id].is_fit_to_lead());
        leader.into_iter().for_each(|&node_id| *counts.entry(node_id).or_default() += 1);
    }
    counts
}

#[test]
fn test_groups_of_several_degraded_nodes_go_to_the_followers_that_lead_least() {
    check_models(&[96], 1, |model, case| {
        fill_groups(model, Leaf::new(100.0, 1 << 20), 20);
        model.run_for(Duration::from_secs(2));
        model.converge_placement();
        let list_preferred_leaders =
            |model: &Model| Vec::from_iter(model.list_data_groups().map(|group| group.target_members[0]));
        let expected_leaders = list_preferred_leaders(model);
        let node_ids = model.rng.choose_multiple(model.map.nodes.keys().copied(), 24);
        node_ids.iter().for_each(|node_id| degrade_node(model, node_id));
        model.converge_placement();
        assert_eq!(list_preferred_leaders(model), expected_leaders, "{case}");
        let counts = count_substituted_groups(model);
        for group in model.list_data_groups().filter(|group| !counts.contains_key(&group.target_members[0])) {
            let follower_counts: Vec<_> = group.target_members.iter().filter_map(|id| counts.get(id)).collect();
            let is_even = follower_counts.iter().all(|&&count| *follower_counts[0] <= count + 1);
            assert!(is_even, "{case}: follower_counts={follower_counts:?}");
        }
    });
}

#[test]
fn test_large_replicas_move_only_after_a_long_degradation() {
    check_models(&[20], 1, |model, case| {
        fill_groups(model, Leaf::new(0.0, 32 << 20), 50);
        model.map.groups[&GroupId(1)].members.clone().iter().for_each(|node_id| degrade_node(model, node_id));
        model.run_for(Duration::from_secs(90));
        model.converge_placement();
        assert_eq!(model.copied_replica_count, 0, "{case}");
        model.run_for(Duration::from_secs(20));
        model.converge_placement();
        assert!(model.copied_replica_count >= 2, "{case}");
    });
}

#[test]
fn test_hot_group_of_degraded_nodes_sheds_its_load() {
    check_models(&[20], 1, |model, case| {
        model.leaves.insert(GroupId(1), vec![Leaf::new(100.0, 1 << 20); 100]);
        model.map.groups[&GroupId(1)].members.clone().iter().for_each(|node_id| degrade_node(model, node_id));
        model.run_for(Duration::from_secs(10));
        assert!(sum_write_rates(model, GroupId(1)) < 1_000.0, "{case}");
    });
}

#[test]
fn test_bursty_rates_of_a_saturated_cluster_move_few_leaves() {
    check_models(&[100], 1, |model, case| {
        fill_groups(model, Leaf::new(10.0, 1 << 18), 50);
        model.rate_noise = 0.8;
        model.run_for(Duration::from_secs(10));
        model.migrated_leaf_count = 0;
        model.run_for(Duration::from_secs(60));
        assert!(model.migrated_leaf_count < 100, "{case}: migrated_leaf_count={}", model.migrated_leaf_count);
    });
}

#[test]
fn test_replicas_leave_a_node_that_stays_degraded() {
    check_models(&[5, 20], 1, |model, case| {
        let node_id = degrade_nodes(model, 1)[0];
        model.run_for(Duration::from_secs(290));
        model.converge_placement();
        assert_eq!(model.copied_replica_count, 0, "{case}");
        model.run_for(Duration::from_secs(20));
        model.converge_placement();
        assert!(model.map.groups.values().all(|group| !group.members.contains(&node_id)), "{case}");
    });
}

#[test]
fn test_degraded_nodes_keep_their_replicas_if_they_are_many_or_a_whole_zone() {
    for (degraded_count, is_separate_zone) in [(3, false), (1, true)] {
        let mut model = Model::new(0, 10, 2);
        if is_separate_zone {
            model.map.nodes.values_mut().next().unwrap().zone = "third".into();
        }
        model.converge_placement();
        let expected_groups = model.map.groups.clone();
        degrade_nodes(&mut model, degraded_count);
        model.run_for(Duration::from_secs(310));
        model.converge_placement();
        assert_eq!(model.map.groups, expected_groups, "degraded_count={degraded_count}");
    }
}
