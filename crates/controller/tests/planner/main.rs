//! Runs the planner against seeded models of 3 to 1,000 nodes. `--nocapture` prints the figures.

mod bytes;
mod failure_domains;
mod full_disks;
mod model;
mod repairs;
mod shards;
mod slow_nodes;
mod spread;
mod viral_ranges;

use coppicedb_controller::DiskSpace;
use coppicedb_controller::planner::{PlacementMove, plan_placement};
use coppicedb_protocol::*;
use model::{Leaf, Model, STEP};
use std::{collections::BTreeSet, time::Duration};

const LEAF_BYTES: u64 = 48 << 20;

/// Calls `check` with a converged model of each size and seed.
fn check_models(node_counts: &[usize], zone_count: usize, check: impl Fn(&mut Model, &str)) {
    for &node_count in node_counts {
        for seed in 0..if node_count > 100 { 1 } else { 5 } {
            let mut model = Model::new(seed, node_count, zone_count);
            model.converge_placement();
            model.copied_replica_count = 0;
            check(&mut model, &format!("node_count={node_count}, zone_count={zone_count}, seed={seed}"));
        }
    }
}

fn assert_spread(model: &Model, expected_zone_count: usize, case: &str) {
    for group in model.map.groups.values() {
        let nodes = group.members.iter().map(|node_id| &model.map.nodes[node_id]);
        assert!(nodes.clone().all(|node| node.state == NodeState::Up), "{case}: {group:?}");
        let machine_count = nodes.clone().map(|node| &node.machine).collect::<BTreeSet<_>>().len();
        let zone_count = nodes.map(|node| &node.zone).collect::<BTreeSet<_>>().len();
        if group.id == GroupId::CONTROLLER && spread::is_large_cluster(model) {
            spread::assert_five_replicas_are_spread(model, case);
            assert_eq!(zone_count.min(3), expected_zone_count, "{case}: {group:?}");
        } else {
            let counts = (group.members.len(), machine_count, zone_count);
            assert_eq!(counts, (3, 3, expected_zone_count), "{case}: {group:?}");
        }
    }
}

fn assert_balance(model: &Model, case: &str) {
    let leaders = model.find_count_range(|group| &group.members[..1]);
    let replicas = model.find_count_range(|group| &group.members);
    let peer_count = model.find_max_peer_count();
    let copy_count = model.copied_replica_count;
    println!("{case}: leaders={leaders:?}, replicas={replicas:?}, max_peer_count={peer_count}, copies={copy_count}");
    assert!(leaders.1 - leaders.0 <= 2, "{case}: leaders={leaders:?}");
    assert!(replicas.1 - replicas.0 <= 3, "{case}: replicas={replicas:?}");
    assert!(peer_count <= 14, "{case}: max_peer_count={peer_count}");
    assert!(model.max_parallel_copy_count <= 3, "{case}: {}", model.max_parallel_copy_count);
}

/// Returns a volume that holds only one node's files.
const fn create_disk(capacity_bytes: u64, free_bytes: u64) -> DiskSpace {
    DiskSpace {
        capacity_bytes,
        free_bytes,
        used_bytes: capacity_bytes - free_bytes,
        has_kept_store: false,
        is_refusing_copies: false,
    }
}

#[test]
fn test_new_cluster_is_spread_and_balanced() {
    for zone_count in [1, 3, 1_000] {
        check_models(&[3, 6, 15, 99, 999], zone_count, |model, case| {
            let leader_count = if model.map.nodes.len() > 16 { 1 } else { 4 };
            assert_eq!(model.find_count_range(|group| &group.members[..1]), (leader_count, leader_count), "{case}");
            assert_spread(model, zone_count.min(3), case);
            assert_balance(model, case);
        });
    }
}

#[test]
fn test_controller_grows_onto_nodes_that_share_no_data_group() {
    check_models(&[99, 999], 3, |model, case| {
        let controller = model.map.groups.get_mut(&GroupId::CONTROLLER).unwrap();
        controller.members.truncate(1);
        controller.target_members = controller.members.clone();
        model.converge_placement();
        let controller_nodes = &model.map.groups[&GroupId::CONTROLLER].members;
        assert_eq!(controller_nodes.len(), 5, "{case}");
        for group in model.list_data_groups() {
            let shared_count = group.members.iter().filter(|node_id| controller_nodes.contains(node_id)).count();
            assert!(shared_count <= 1, "{case}: controller_nodes={controller_nodes:?}, group={group:?}");
        }
    });
}

/// Returns the number of the controller's members in each of their zones, in ascending order.
fn count_controller_zones(model: &mut Model) -> Vec<usize> {
    model.converge_placement();
    let members = model.map.groups[&GroupId::CONTROLLER].members.iter();
    let mut zones = Vec::from_iter(members.map(|node_id| &model.map.nodes[node_id].zone));
    zones.sort();
    let mut counts = Vec::from_iter(zones.chunk_by(PartialEq::eq).map(<[_]>::len));
    counts.sort_unstable();
    counts
}

#[test]
fn test_controller_has_five_replicas_from_nine_machines_and_no_zone_has_a_majority() {
    check_models(&[8], 3, |model, case| {
        assert_eq!(count_controller_zones(model), [1, 1, 1], "{case}");
        model.add_nodes(1, 3);
        assert_eq!(count_controller_zones(model), [1, 2, 2], "{case}");

        // Only a third member in the one intact zone could replace these.
        let mut down_ids = Vec::new();
        for zone in ["zone0", "zone1"] {
            down_ids.extend(model.map.nodes.values().filter(|node| node.zone == zone).map(|node| node.id).skip(1));
        }
        down_ids.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Down, true));
        assert_eq!(count_controller_zones(model), [1, 2, 2], "{case}");
        down_ids.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Up, false));

        let member = model.map.groups[&GroupId::CONTROLLER].members[0];
        model.set_state(member, NodeState::Draining, false);
        assert_eq!(count_controller_zones(model), [1, 1, 1], "{case}");
        assert_spread(model, 3, case);
    });
}

#[test]
fn test_replicas_avoid_shared_machines() {
    let mut model = Model::new(1, 100, 1);
    for (index, node) in model.map.nodes.values_mut().enumerate() {
        node.machine = format!("host{}", index / 25);
    }
    model.converge_placement();
    assert_spread(&model, 1, "25 nodes a machine");
    assert_balance(&model, "25 nodes a machine");
}

#[test]
fn test_cluster_grows_from_one_node() {
    check_models(&[1], 1, |model, case| {
        model.add_nodes(1, 1);
        model.converge_placement();
        assert!(model.map.groups.values().all(|group| group.members.len() == 2), "{case}");
        for _ in 0..18 {
            model.add_nodes(1, 1);
            model.converge_placement();
            assert_spread(model, 1, case);
        }
        assert_balance(model, case);
    });
}

#[test]
fn test_doubled_cluster_is_balanced_and_drains_again() {
    check_models(&[3, 5, 100, 500], 1, |model, case| {
        let added_nodes = model.add_nodes(model.map.nodes.len(), 1);
        model.converge_placement();
        assert_balance(model, &format!("doubled, {case}"));
        added_nodes.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Draining, false));
        model.converge_placement();
        assert_spread(model, 1, case);
        assert_balance(model, &format!("drained, {case}"));
    });
}

#[test]
fn test_node_is_replaced_only_once_it_is_lost() {
    check_models(&[5, 100, 1_000], 1, |model, case| {
        let node_ids: Vec<_> = model.map.nodes.keys().step_by(100).copied().collect();
        let replicas = model.map.groups.values().flat_map(|group| &group.members);
        let lost_replica_count = replicas.filter(|node_id| node_ids.contains(node_id)).count();
        node_ids.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Down, false));
        model.converge_placement();
        assert_eq!(model.copied_replica_count, 0, "{case}");

        node_ids.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Down, true));
        model.converge_placement();
        assert_spread(model, 1, case);
        assert_balance(model, &format!("{lost_replica_count} replicas lost, {case}"));
        assert!(model.copied_replica_count <= 2 * lost_replica_count, "{case}: {}", model.copied_replica_count);
    });
}

#[test]
fn test_returning_node_gets_its_own_groups_back_and_no_leaf_moves() {
    check_models(&[3, 5, 100], 1, |model, case| {
        fill_groups(model, Leaf::new(400.0, LEAF_BYTES), 10);
        let expected_groups = model.map.groups.clone();
        let node_id = model.map.groups[&GroupId(1)].members[0];
        let elect_survivors = |model: &mut Model| {
            for group in model.map.groups.values_mut().skip(1) {
                group.members.sort_by_key(|&member| member == node_id);
            }
        };
        model.set_state(node_id, NodeState::Down, false);
        elect_survivors(model);
        model.converge_placement();
        elect_survivors(model);
        model.set_state(node_id, NodeState::Up, false);
        model.run_for(Duration::from_secs(10));
        assert_eq!(model.migrated_leaf_count, 0, "{case}");
        model.converge_placement();
        for group in model.list_data_groups() {
            assert_eq!(group.members[0], expected_groups[&group.id].members[0], "{case}: {group:?}");
        }
    });
}

#[test]
fn test_lost_zone_is_replaced_once_it_is_removed_and_a_new_zone_is_used() {
    check_models(&[6, 99, 999], 3, |model, case| {
        let zone_nodes: Vec<_> = model.map.nodes.values().filter(|node| node.zone == "zone1").map(|n| n.id).collect();
        // The controller replaces one of two replicas in the zone, since it keeps the zone with the other.
        let controller_members = &model.map.groups[&GroupId::CONTROLLER].members;
        let expected_copy_count = controller_members.iter().filter(|id| zone_nodes.contains(id)).count() - 1;
        zone_nodes.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Down, true));
        model.converge_placement();
        assert_eq!(model.copied_replica_count, expected_copy_count, "{case}");
        zone_nodes.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Removed, true));
        model.converge_placement();
        assert_spread(model, 2, case);
        assert_balance(model, &format!("zone removed, {case}"));
        zone_nodes.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Up, false));
        model.converge_placement();
        assert_spread(model, 3, case);
        assert_balance(model, &format!("zone added, {case}"));
        let expected_counts = if model.map.nodes.len() < 9 { [1, 1, 1] } else { [1, 2, 2] };
        assert_eq!(count_controller_zones(model), expected_counts, "{case}");
    });
}

/// Runs until no node is above `max_imbalance` times the mean load, and returns the time that it took.
fn run_until_balanced(model: &mut Model, max_imbalance: f64, timeout: Duration, case: &str) -> Duration {
    let started_at = model.now;
    while model.compute_imbalance() > max_imbalance {
        assert!(model.now - started_at < timeout, "{case}: imbalance={}", model.compute_imbalance());
        model.run_for(STEP);
    }
    model.now - started_at
}

#[test]
fn test_new_table_spreads_and_then_stays() {
    check_models(&[3, 5, 100, 1_000], 1, |model, case| {
        let write_rate = 2_500.0 * model.map.nodes.len() as f64;
        model.rate_noise = 0.05;
        model.leaves.insert(GroupId(1), vec![Leaf::new(write_rate, 0)]);
        let duration = run_until_balanced(model, 1.25, Duration::from_secs(30), case);
        model.run_for(Duration::from_secs(30));
        let leaf_count = model.leaves.values().flatten().count();
        let move_count = model.migrated_leaf_count;
        model.run_for(Duration::from_secs(60));
        let late_move_count = model.migrated_leaf_count - move_count;
        let imbalance = model.compute_imbalance();
        println!("{case}: {duration:?}, {leaf_count} leaves, {move_count} + {late_move_count} moves, {imbalance:.2}");
        assert!(late_move_count <= 3 + leaf_count / 100, "{case}: late_move_count={late_move_count}");
        if leaf_count < 100 {
            // Three moves a minute are many for so few leaves, so the same bound must hold for half an hour.
            model.run_for(Duration::from_secs(1_800));
            let late_move_count = model.migrated_leaf_count - move_count;
            println!("{case}: late_move_count={late_move_count} in 31 minutes");
            assert!(late_move_count <= 3 + leaf_count / 100, "{case}: late_move_count={late_move_count}");
        }
    });
}

#[test]
fn test_light_table_reaches_most_of_1000_nodes() {
    check_models(&[1_000], 3, |model, case| {
        model.leaves.insert(GroupId(1), vec![Leaf::new(250_000.0, 0)]);
        let duration = run_until_balanced(model, 2.5, Duration::from_secs(30), case);
        model.run_for(Duration::from_secs(30) - duration);
        let group_count = model.leaves.values().filter(|leaves| !leaves.is_empty()).count();
        println!("{case}: {duration:?}, {group_count} groups, imbalance={:.2}", model.compute_imbalance());
        assert!(group_count >= 800, "{case}: group_count={group_count}");
    });
}

fn fill_groups(model: &mut Model, leaf: Leaf, leaf_count: usize) {
    model.leaves = model.list_data_groups().map(|group| (group.id, vec![leaf; leaf_count])).collect();
    for group_id in model.leaves.keys() {
        model.observations.groups.get_mut(group_id).unwrap().load.size_bytes = leaf.size_bytes * leaf_count as u64;
    }
}

#[test]
fn test_viral_range_spreads_within_ten_seconds() {
    check_models(&[3, 5, 100], 1, |model, case| {
        fill_groups(model, Leaf::new(50.0, LEAF_BYTES), 10);
        model.run_for(Duration::from_secs(5));
        assert_eq!(model.migrated_leaf_count, 0, "{case}");
        let write_rate = (2_000.0 * model.leaves.len() as f64).min(30_000.0);
        model.leaves.get_mut(&GroupId(2)).unwrap().push(Leaf::new(write_rate, LEAF_BYTES));
        let max_imbalance = if model.map.nodes.len() > 5 { 1.5 } else { 1.2 };
        let duration = run_until_balanced(model, max_imbalance, Duration::from_secs(10), case);
        println!("{case}: {duration:?}");
    });
}

/// Raises a hash key to `viral_rate` in 12 s beside twice that load, and holds it for 30 s. Returns the longest time
/// for which a node leads over 1.5 times the mean.
fn measure_uneven_time(model: &mut Model, viral_rate: f64) -> Duration {
    let group_ids: Vec<_> = model.list_data_groups().map(|group| group.id).collect();
    let weights: Vec<f64> = (0..48).map(|_| model.rng.f64().powi(3)).collect();
    for weight in &weights {
        let leaf = Leaf::new(2.0 * viral_rate * weight / weights.iter().sum::<f64>(), 1 << 20);
        model.leaves.entry(group_ids[model.rng.usize(..group_ids.len())]).or_default().push(leaf);
    }
    model.run_for(Duration::from_secs(10));
    let mut viral_leaf = Leaf::new(viral_rate / 120.0, 1 << 20);
    viral_leaf.is_viral = true;
    model.leaves.entry(group_ids[0]).or_default().extend([viral_leaf, Leaf::new(0.0, 1 << 20)]);
    let mut even_at = model.now;
    let mut longest_time = Duration::ZERO;
    for step in 1..420 {
        let viral_leaves = model.leaves.values_mut().flatten().filter(|leaf| leaf.is_viral && step < 120);
        viral_leaves.for_each(|leaf| leaf.write_rate *= f64::from(step + 1) / f64::from(step));
        model.run_for(STEP);
        if model.compute_led_imbalance() <= 1.5 {
            even_at = model.now;
        }
        longest_time = longest_time.max(model.now - even_at);
    }
    longest_time
}

#[test]
fn test_viral_range_of_few_leaves_spreads_and_then_stays() {
    let mut slow_cases = Vec::new();
    for (node_count, rate_per_node) in [3, 5, 7].into_iter().flat_map(|n| [140, 175, 250, 350].map(|rate| (n, rate))) {
        let mut times = Vec::new();
        for seed in 0..50 {
            let mut model = Model::new(seed, node_count, 1);
            model.converge_placement();
            model.rate_noise = 0.1;
            let uneven_time = measure_uneven_time(&mut model, (rate_per_node * node_count) as f64);
            let move_count = model.migrated_leaf_count;
            model.run_for(Duration::from_secs(120));
            let late_move_count = model.migrated_leaf_count - move_count;
            if uneven_time > Duration::from_secs(10) || late_move_count > 8 {
                slow_cases.push((node_count, rate_per_node, seed, uneven_time, late_move_count));
            }
            times.push(uneven_time);
        }
        times.sort();
        println!("node_count={node_count}, rate_per_node={rate_per_node}: median={:?}, max={:?}", times[25], times[49]);
    }
    assert_eq!(slow_cases, [], "(node_count, rate_per_node, seed, uneven_time, late_move_count)");
}

/// Runs for `duration`, and asserts that no node then leads more than `max_imbalance` times the mean, and that less
/// than one leaf a minute moves from 20 s later on.
fn assert_stable_spread(model: &mut Model, duration: Duration, max_imbalance: f64, case: &str) {
    model.run_for(duration);
    let imbalance = model.compute_led_imbalance();
    model.run_for(Duration::from_secs(20));
    let move_count = model.migrated_leaf_count;
    model.run_for(Duration::from_secs(600));
    let late_move_count = model.migrated_leaf_count - move_count;
    println!("{case}: imbalance={imbalance:.2}, {move_count} + {late_move_count} moves");
    assert!(imbalance <= max_imbalance, "{case}: imbalance={imbalance}");
    assert!(late_move_count <= 8, "{case}: late_move_count={late_move_count}");
}

#[test]
fn test_light_uneven_load_spreads_and_then_stays() {
    for (node_count, seed) in [3, 5, 7].into_iter().flat_map(|node_count| (0..40).map(move |seed| (node_count, seed))) {
        let mut model = Model::new(seed, node_count, 1);
        model.converge_placement();
        model.rate_noise = 0.15;
        // As after a short fill, few groups have leaves, so that some nodes follow much less than others.
        let mut group_ids: Vec<_> = model.list_data_groups().map(|group| group.id).collect();
        model.rng.shuffle(&mut group_ids);
        for _ in 0..12 * node_count {
            let leaf = Leaf::new(5.0 + 40.0 * model.rng.f64(), 1 << 20);
            model.leaves.entry(group_ids[model.rng.usize(..node_count + 1)]).or_default().push(leaf);
        }
        let case = format!("node_count={node_count}, seed={seed}");
        assert_stable_spread(&mut model, Duration::from_secs(8), 1.5, &case);
    }
}

#[test]
fn test_small_excess_of_a_busy_node_spreads_and_then_stays() {
    check_models(&[3], 1, |model, case| {
        model.rate_noise = 0.05;
        fill_groups(model, Leaf::new(200.0, 20 << 20), 12);
        model.leaves.get_mut(&GroupId(1)).unwrap().extend([Leaf::new(200.0, 20 << 20); 10]);
        assert_stable_spread(model, Duration::from_secs(10), 1.08, case);
        assert!(model.migrated_leaf_count <= 8, "{case}: migrated_leaf_count={}", model.migrated_leaf_count);
    });
}

#[test]
fn test_small_excess_of_a_dense_node_does_not_move() {
    check_models(&[3, 5], 1, |model, case| {
        fill_groups(model, Leaf::new(3.0, LEAF_BYTES), 20);
        model.leaves.get_mut(&GroupId(1)).unwrap().push(Leaf::new(160.0, LEAF_BYTES));
        model.run_for(Duration::from_secs(300));
        assert_eq!(model.migrated_leaf_count, 0, "{case}");
    });
}

#[test]
fn test_trivial_or_indivisible_load_does_not_move() {
    check_models(&[3, 5, 100], 1, |model, case| {
        model.leaves.insert(GroupId(1), vec![Leaf::new(10.0, 1 << 20); 15]);
        model.run_for(Duration::from_secs(20));
        assert_eq!(model.migrated_leaf_count, 0, "{case}");
        model.leaves.insert(GroupId(1), vec![Leaf::new(490.0, 1 << 20)]);
        model.run_for(Duration::from_secs(20));
        assert_eq!(model.migrated_leaf_count, 0, "{case}");
    });
}

#[test]
fn test_leaf_near_its_limit_is_split_for_a_move_beside_busy_nodes() {
    check_models(&[100], 1, |model, case| {
        let node_id = model.map.groups[&GroupId(1)].members[0];
        let other_groups = model.list_data_groups().filter(|group| group.members[0] != node_id);
        let group_ids: Vec<_> = other_groups.map(|group| group.id).collect();
        let leaf = Leaf::new(12_000.0 / group_ids.len() as f64, 1 << 20);
        model.leaves.extend(group_ids.into_iter().map(|group_id| (group_id, vec![leaf])));
        model.leaves.insert(GroupId(1), vec![Leaf::new(440.0, 1 << 20)]);
        model.run_for(Duration::from_secs(5));
        let max_rate = model.leaves.values().flatten().map(|leaf| leaf.write_rate).fold(0.0, f64::max);
        assert!(max_rate < 440.0, "{case}: max_rate={max_rate}");
    });
}

#[test]
fn test_hot_items_do_not_keep_small_leaves_on_their_node() {
    check_models(&[5], 1, |model, case| {
        fill_groups(model, Leaf::new(15.0, 1 << 20), 8);
        let node_id = model.map.groups[&GroupId(1)].members[0];
        let led_groups = model.list_data_groups().filter(|group| group.members[0] == node_id);
        let group_ids: Vec<_> = led_groups.map(|group| group.id).collect();
        let mut hot_item = Leaf::new(300.0, 1 << 20);
        hot_item.is_divisible = false;
        model.leaves.extend(group_ids[..2].iter().map(|&group_id| (group_id, vec![hot_item])));
        assert_stable_spread(model, Duration::from_secs(10), 1.25, case);
    });
}

#[test]
fn test_bytes_spread_to_new_groups_and_then_stay() {
    check_models(&[5], 1, |model, case| {
        fill_groups(model, Leaf::new(2.0, LEAF_BYTES), 120);
        model.run_for(Duration::from_secs(1));
        model.converge_placement();
        assert_eq!(model.list_data_groups().count(), 29, "{case}: 112.5 GiB need 29 groups of 4 GiB");
        model.run_for(Duration::from_secs(300));
        let move_count = model.migrated_leaf_count;
        model.run_for(Duration::from_secs(60));
        assert_eq!(model.migrated_leaf_count, move_count, "{case}");
        assert!(model.leaves.values().all(|leaves| leaves.len() <= 110), "{case}");
    });
}

#[test]
fn test_nearly_full_disk_sheds_and_receives_nothing() {
    check_models(&[5, 100], 1, |model, case| {
        fill_groups(model, Leaf::new(0.0, LEAF_BYTES), 20);
        model.run_for(Duration::from_secs(1));
        let full_node = model.map.groups[&GroupId(1)].members[1];
        model.observations.nodes.get_mut(&full_node).unwrap().disk = create_disk(20 << 30, 1 << 20);
        model.run_for(Duration::from_secs(2));
        for group in model.list_data_groups().filter(|group| group.members.contains(&full_node)) {
            assert!(model.leaves[&group.id].len() <= 20, "{case}: {group:?}");
        }
        assert!(model.migrated_leaf_count > 0, "{case}");
        model.converge_placement();
        assert!(model.list_data_groups().all(|group| !group.members.contains(&full_node)), "{case}");
    });
}

#[test]
fn test_leaders_are_even_once_one_survivor_has_refilled_two_replicas() {
    let mut model = Model::new(1, 3, 1);
    model.map.settings.groups_per_thread = 1;
    model.converge_placement();
    let [sender, other, lost] = <[_; 3]>::try_from(Vec::from_iter(model.map.nodes.keys().copied())).unwrap();
    model.set_state(lost, NodeState::Removed, true);
    let replacement = model.add_nodes(1, 1)[0];
    assert_eq!(model.list_data_groups().count(), 6);
    for (index, group) in model.map.groups.values_mut().enumerate() {
        let [leader, follower] = if index <= 3 { [sender, other] } else { [other, sender] };
        group.target_members = vec![leader, follower, replacement];
        group.members = vec![leader, follower, if index <= 2 { replacement } else { lost }];
    }
    for placement_move in plan_placement(&model.map, &model.observations) {
        if let PlacementMove::SetTarget { group_id, target_members } = placement_move {
            let group = model.map.groups.get_mut(&group_id).unwrap();
            assert!(group.members.contains(&target_members[0]), "group_id={group_id}");
            group.target_members = target_members;
        }
    }
    assert_eq!(model.find_count_range(|group| &group.target_members[..1]), (2, 2));
}
