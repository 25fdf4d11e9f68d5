//! The fill of equal and unequal volumes, and the load of the leaders while a cluster grows.

use crate::*;
use std::collections::BTreeMap;

/// The disk space of a replica relative to its item bytes.
const AMPLIFICATION: f64 = 1.2;

fn measure_item_bytes(model: &Model) -> BTreeMap<NodeId, u64> {
    let mut sizes: BTreeMap<_, _> = model.map.nodes.keys().map(|&node_id| (node_id, 0)).collect();
    for (group_id, leaves) in &model.leaves {
        let size_bytes: u64 = leaves.iter().map(|leaf| leaf.size_bytes).sum();
        model.map.groups[group_id].members.iter().for_each(|node_id| *sizes.get_mut(node_id).unwrap() += size_bytes);
    }
    sizes
}

/// Plans replicas and leaves for `minute_count` minutes. Returns the used fraction of each volume.
fn run_with_volumes(model: &mut Model, minute_count: u32, capacities: &BTreeMap<NodeId, u64>) -> Vec<f64> {
    let mut fractions = Vec::new();
    for _ in 0..12 * minute_count {
        fractions.clear();
        for (node_id, item_bytes) in measure_item_bytes(model) {
            let (capacity_bytes, used_bytes) = (capacities[&node_id], (item_bytes as f64 * AMPLIFICATION) as u64);
            let disk = create_disk(capacity_bytes, capacity_bytes.saturating_sub(used_bytes));
            model.observations.nodes.get_mut(&node_id).unwrap().disk = disk;
            fractions.push(used_bytes as f64 / capacity_bytes as f64);
        }
        model.converge_placement();
        model.run_for(Duration::from_secs(5));
    }
    fractions
}

/// Asserts that no volume ends up above `max_fraction`, and that nothing moves afterwards.
fn assert_stable_fill(model: &mut Model, capacities: &BTreeMap<NodeId, u64>, max_fraction: f64, case: &str) {
    let fraction = run_with_volumes(model, 10, capacities).into_iter().fold(0.0, f64::max);
    let move_counts = (model.copied_replica_count, model.migrated_leaf_count);
    run_with_volumes(model, 2, capacities);
    println!("{case}: fraction={fraction:.3} of max_fraction={max_fraction:.3}, move_counts={move_counts:?}");
    assert!(fraction <= max_fraction, "{case}: fraction={fraction}, max_fraction={max_fraction}");
    assert_eq!((model.copied_replica_count, model.migrated_leaf_count), move_counts, "{case}");
}

fn compute_mean_fraction(model: &Model, capacities: &BTreeMap<NodeId, u64>) -> f64 {
    AMPLIFICATION * measure_item_bytes(model).values().sum::<u64>() as f64 / capacities.values().sum::<u64>() as f64
}

#[test]
fn test_equal_volumes_fill_evenly_with_four_or_five_replicas_each() {
    for zone_count in [1, 3] {
        check_models(&[24, 102], zone_count, |model, case| {
            fill_groups(model, Leaf::new(1.0, LEAF_BYTES), 120);
            let capacities = model.map.nodes.keys().map(|&node_id| (node_id, 40 << 30)).collect();
            assert_stable_fill(model, &capacities, 1.1 * compute_mean_fraction(model, &capacities), case);
        });
    }
}

#[test]
fn test_leaves_relieve_a_volume_although_none_of_its_groups_is_large() {
    check_models(&[24], 3, |model, case| {
        let leaf = Leaf::new(1.0, LEAF_BYTES);
        fill_groups(model, leaf, 60);
        let node_id = model.map.groups[&GroupId(1)].members[0];
        for (group_id, leaves) in &mut model.leaves {
            if model.map.groups[group_id].members.contains(&node_id) {
                leaves.extend([leaf; 14]);
            }
        }
        let capacities = model.map.nodes.keys().map(|&node_id| (node_id, 20 << 30)).collect();
        assert_stable_fill(model, &capacities, 1.1 * compute_mean_fraction(model, &capacities), case);
    });
}

/// Gives the nodes of each zone `capacities_gib` in turn.
fn assign_capacities(model: &Model, capacities_gib: &[u64]) -> BTreeMap<NodeId, u64> {
    let mut nodes = Vec::from_iter(model.map.nodes.values());
    nodes.sort_by_key(|node| &node.zone);
    nodes.iter().zip(capacities_gib.iter().cycle()).map(|(node, gib)| (node.id, gib << 30)).collect()
}

#[test]
fn test_unequal_volumes_fill_in_proportion() {
    for zone_count in [1, 3] {
        check_models(&[12], zone_count, |model, case| {
            fill_groups(model, Leaf::new(1.0, LEAF_BYTES), 60);
            let capacities = assign_capacities(model, &[44, 88]);
            assert_stable_fill(model, &capacities, 1.1 * compute_mean_fraction(model, &capacities), case);
        });
    }
}

#[test]
fn test_unequal_volumes_with_much_space_get_equal_bytes() {
    check_models(&[12], 3, |model, case| {
        fill_groups(model, Leaf::new(1.0, LEAF_BYTES), 60);
        run_with_volumes(model, 1, &assign_capacities(model, &[200, 2_000]));
        assert_eq!((model.copied_replica_count, model.migrated_leaf_count), (0, 0), "{case}");
    });
}

fn find_max_led_load(model: &Model) -> f64 {
    let mut loads = BTreeMap::<NodeId, f64>::new();
    for group in model.list_data_groups() {
        *loads.entry(group.target_members[0]).or_default() += model.observations.groups[&group.id].load.get_load();
    }
    loads.into_values().fold(0.0, f64::max)
}

#[test]
fn test_growth_never_raises_the_load_of_the_busiest_leader() {
    for added_count in [3, 12] {
        check_models(&[6, 12], 3, |model, case| {
            // The balancer evens out the nodes, and leaves their groups uneven.
            let mut groups = Vec::from_iter(model.list_data_groups().map(|group| (group.members[0], group.id)));
            groups.sort();
            for (index, (_, group_id)) in groups.iter().enumerate() {
                model.observations.groups.get_mut(group_id).unwrap().load.write_rate =
                    [1_600., 800., 400., 200.][index % 4];
            }
            let earlier_load = find_max_led_load(model);
            model.add_nodes(added_count, 3);
            while model.run_placement_round() {
                let load = find_max_led_load(model);
                assert!(load <= earlier_load, "{case}: load={load}, earlier_load={earlier_load}");
            }
            assert_balance(model, case);
        });
    }
}

/// Fails one of 102 nodes, whose groups have about 5.6 GiB each. Returns the groups of which it is still a member
/// after 10 minutes.
fn list_unrepaired_groups(capacity_bytes: u64) -> Vec<GroupId> {
    let mut model = Model::new(1, 102, 3);
    model.converge_placement();
    fill_groups(&mut model, Leaf::new(1.0, LEAF_BYTES), 120);
    let capacities = model.map.nodes.keys().map(|&node_id| (node_id, capacity_bytes)).collect();
    run_with_volumes(&mut model, 10, &capacities);

    // By the planner's own margins, the other volumes of the zone together have space for twice the lost bytes.
    let lost_id = model.map.groups[&GroupId(1)].members[1];
    let mut item_bytes = measure_item_bytes(&model);
    let lost_bytes = item_bytes.remove(&lost_id).unwrap();
    item_bytes.retain(|node_id, _| model.map.nodes[node_id].zone == model.map.nodes[&lost_id].zone);
    let max_item_bytes = (0.85 * capacity_bytes as f64 / (1.1 * AMPLIFICATION)) as u64;
    let spare_bytes: u64 = item_bytes.values().map(|&size_bytes| max_item_bytes.saturating_sub(size_bytes)).sum();
    assert!(spare_bytes >= 2 * lost_bytes, "spare_bytes={spare_bytes}, lost_bytes={lost_bytes}");

    model.set_state(lost_id, NodeState::Down, true);
    for group in model.map.groups.values().filter(|group| group.members.contains(&lost_id)) {
        model.observations.groups.get_mut(&group.id).unwrap().is_healthy = false;
    }
    run_with_volumes(&mut model, 10, &capacities);
    model.list_data_groups().filter(|group| group.members.contains(&lost_id)).map(|group| group.id).collect()
}

#[test]
fn test_group_that_fits_on_no_volume_is_repaired_if_its_zone_has_space() {
    let group_ids = list_unrepaired_groups(30 << 30);
    assert!(group_ids.is_empty(), "group_ids={group_ids:?}");
}

#[test]
fn test_group_that_fits_on_a_volume_is_repaired() {
    assert_eq!(list_unrepaired_groups(40 << 30), []);
}
