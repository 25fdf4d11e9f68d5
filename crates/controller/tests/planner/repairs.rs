//! The admission, delay and cancellation of repairs.

use crate::*;

const GIB: u64 = 1 << 30;

/// Returns a model with three zones and data groups of 1 GiB, and the nodes of one zone.
fn create_model(node_count: usize) -> (Model, Vec<NodeId>) {
    let mut model = Model::new(1, node_count, 3);
    model.converge_placement();
    model.copied_replica_count = 0;
    let data_groups = model.observations.groups.iter_mut().filter(|(id, _)| **id != GroupId::CONTROLLER);
    data_groups.for_each(|(_, group)| group.load.size_bytes = GIB);
    let zone_ids = model.map.nodes.values().filter(|node| node.zone == "zone1").map(|node| node.id).collect();
    (model, zone_ids)
}

fn set_disk(model: &mut Model, node_id: NodeId, capacity_gib: u64, free_gib: u64) {
    let disk = create_disk(capacity_gib * GIB, free_gib * GIB);
    model.observations.nodes.get_mut(&node_id).unwrap().disk = disk;
}

/// Runs one round of the controller, in which no copy finishes. Returns the destinations of the data groups' copies.
fn start_copies(model: &mut Model) -> Vec<NodeId> {
    model.observations.absences.update_nodes(model.now, &model.map, &model.observations.nodes);
    for placement_move in plan_placement(&model.map, &model.observations) {
        if let PlacementMove::SetTarget { group_id, target_members } = placement_move {
            model.map.groups.get_mut(&group_id).unwrap().target_members = target_members;
        }
    }
    model.observations.absences.update_moves(&model.map);
    let groups = model.list_data_groups();
    groups.flat_map(|group| group.target_members.iter().copied().filter(|id| !group.members.contains(id))).collect()
}

#[test]
fn test_arriving_replicas_leave_15_percent_of_a_large_volume_free() {
    for (free_gib, expected_count) in [(151, 0), (152, 1), (154, 2)] {
        let (mut model, zone_ids) = create_model(6);
        set_disk(&mut model, zone_ids[0], 1_000, free_gib);
        model.set_state(zone_ids[1], NodeState::Down, true);
        for round in 0..2 {
            assert_eq!(start_copies(&mut model).len(), expected_count, "free_gib={free_gib}, round={round}");
        }
    }
}

#[test]
fn test_last_report_of_a_down_node_does_not_raise_the_amplification() {
    let (mut model, zone_ids) = create_model(6);
    let count_replicas =
        |model: &Model, node_id| model.list_data_groups().filter(|g| g.members.contains(&node_id)).count();
    for node_id in Vec::from_iter(model.map.nodes.keys().copied()) {
        let used_gib = if node_id == zone_ids[1] { 100 } else { count_replicas(&model, node_id) as u64 };
        set_disk(&mut model, node_id, 100, 100 - used_gib);
    }
    // One more replica fits with a factor of 1.1, and none with a factor of 2.
    let resident_gib = count_replicas(&model, zone_ids[0]) as u64;
    set_disk(&mut model, zone_ids[0], resident_gib + 6, 6);
    model.set_state(zone_ids[1], NodeState::Down, true);
    assert!(!start_copies(&mut model).is_empty());
}

#[test]
fn test_compacted_replicas_count_with_the_space_that_they_take_under_writes() {
    let (mut model, zone_ids) = create_model(6);
    let resident_gib = model.list_data_groups().filter(|group| group.members.contains(&zone_ids[0])).count() as u64;
    let capacity_gib = (2 * (resident_gib + 1) * 100).div_ceil(85);
    for node_id in Vec::from_iter(model.map.nodes.keys().copied()) {
        set_disk(&mut model, node_id, capacity_gib, capacity_gib - 2 * resident_gib);
    }
    set_disk(&mut model, zone_ids[0], capacity_gib, capacity_gib - resident_gib);
    model.set_state(zone_ids[1], NodeState::Down, true);
    assert_eq!(start_copies(&mut model).len(), 1);
}

#[test]
fn test_replicas_count_with_the_measured_space_of_the_cluster() {
    // Each node has 12 replicas of 1 GiB, which are half of its volume.
    for (used_gib, is_admitted) in [(14, true), (17, false)] {
        let (mut model, zone_ids) = create_model(6);
        for node_id in Vec::from_iter(model.map.nodes.keys().copied()) {
            set_disk(&mut model, node_id, 23, 23 - used_gib);
        }
        model.set_state(zone_ids[1], NodeState::Down, true);
        assert_eq!(!start_copies(&mut model).is_empty(), is_admitted, "used_gib={used_gib}");
    }
}

#[test]
fn test_shards_of_a_process_share_the_space_of_their_volume() {
    let (mut model, zone_ids) = create_model(9);
    model.map.nodes.get_mut(&zone_ids[1]).unwrap().process_id = zone_ids[0];
    // Each of the two shards reports half of a volume of 1,000 GiB with 152 GiB free.
    zone_ids.iter().for_each(|&node_id| set_disk(&mut model, node_id, 500, 76));
    model.set_state(zone_ids[2], NodeState::Down, true);
    assert_eq!(start_copies(&mut model).len(), 1);
}

#[test]
fn test_shard_is_not_replaced_just_after_another_of_its_process_has_returned() {
    let (mut model, zone_ids) = create_model(9);
    model.map.nodes.get_mut(&zone_ids[1]).unwrap().process_id = zone_ids[0];
    model.set_state(zone_ids[1], NodeState::Down, true);
    let is_replaced = |model: &mut Model| {
        start_copies(model);
        let mut groups = model.list_data_groups();
        groups.any(|group| group.members.contains(&zone_ids[1]) && !group.target_members.contains(&zone_ids[1]))
    };
    assert!(!is_replaced(&mut model));
    model.now = model.now + Duration::from_secs(4);
    assert!(is_replaced(&mut model));
}

#[test]
fn test_replicas_of_all_shards_count_against_the_whole_volume() {
    let (mut model, zone_ids) = create_model(9);
    model.map.nodes.get_mut(&zone_ids[1]).unwrap().process_id = zone_ids[0];
    // Each shard holds about 12 GiB of items, so the process has more than half of one shard's share.
    zone_ids.iter().for_each(|&node_id| set_disk(&mut model, node_id, 45, 30));
    model.set_state(zone_ids[2], NodeState::Down, true);
    assert_ne!(start_copies(&mut model), []);
}

#[test]
fn test_files_of_other_programs_do_not_block_a_copy_that_fits() {
    for (free_bytes, is_admitted) in [(25 * GIB, true), (3 * GIB, true), (GIB / 2, false)] {
        let (mut model, zone_ids) = create_model(6);
        model.observations.groups.values_mut().for_each(|group| group.load.size_bytes /= 10_000);
        let disk = DiskSpace { used_bytes: 20 << 20, ..create_disk(252 * GIB, free_bytes) };
        model.observations.nodes.get_mut(&zone_ids[0]).unwrap().disk = disk;
        model.set_state(zone_ids[1], NodeState::Down, true);
        assert_eq!(!start_copies(&mut model).is_empty(), is_admitted, "free_bytes={free_bytes}");
    }
}

#[test]
fn test_node_gets_no_copy_before_it_has_reported_its_space() {
    let (mut model, zone_ids) = create_model(6);
    model.observations.unreported_nodes.insert(zone_ids[0]);
    model.set_state(zone_ids[1], NodeState::Draining, false);
    assert_eq!(start_copies(&mut model), []);
    model.observations.unreported_nodes.clear();
    assert_ne!(start_copies(&mut model), []);
}

#[test]
fn test_repair_finds_the_only_volume_with_space_in_a_large_zone() {
    for index in 1..30 {
        let (mut model, zone_ids) = create_model(90);
        zone_ids.iter().for_each(|&node_id| set_disk(&mut model, node_id, 1_000, 100));
        set_disk(&mut model, zone_ids[index], 1_000, 500);
        model.set_state(zone_ids[0], NodeState::Down, true);
        assert_eq!(BTreeSet::from_iter(start_copies(&mut model)), [zone_ids[index]].into(), "index={index}");
    }
}

#[test]
fn test_zone_outage_needs_two_machines_and_over_a_tenth_and_ends_at_its_timeout() {
    for (node_count, down_count, is_outage) in [(12, 1, false), (12, 2, true), (90, 3, false), (90, 4, true)] {
        let case = format!("node_count={node_count}, down_count={down_count}");
        let (mut model, zone_ids) = create_model(node_count);
        zone_ids[..down_count].iter().for_each(|&node_id| model.set_state(node_id, NodeState::Down, true));
        assert_eq!(start_copies(&mut model).is_empty(), is_outage, "{case}");
        model.now = model.now + model.map.absence_timeouts.zone_outage;
        assert_ne!(start_copies(&mut model), [], "{case}");
    }
}

#[test]
fn test_only_a_lasting_zone_outage_delays_the_repair_of_its_last_node() {
    for is_lasting in [false, true] {
        let (mut model, zone_ids) = create_model(12);
        model.set_state(zone_ids[0], NodeState::Down, true);
        model.set_state(zone_ids[1], NodeState::Down, is_lasting);
        assert_eq!(start_copies(&mut model), [], "is_lasting={is_lasting}");
        model.set_state(zone_ids[1], NodeState::Up, false);
        assert_eq!(start_copies(&mut model).is_empty(), is_lasting, "is_lasting={is_lasting}");
    }
}

#[test]
fn test_controller_of_five_waits_for_a_down_member_only_while_its_healthy_members_are_a_quorum() {
    for (impaired_count, is_replaced) in [(0, false), (1, false), (2, true)] {
        let (mut model, _) = create_model(9);
        let members = model.map.groups[&GroupId::CONTROLLER].members.clone();
        assert_eq!(members.len(), 5);
        model.set_state(members[4], NodeState::Down, false);
        let observation = model.observations.groups.get_mut(&GroupId::CONTROLLER).unwrap();
        observation.lagging_voters = members[4 - impaired_count..].to_vec();
        start_copies(&mut model);
        let target_members = &model.map.groups[&GroupId::CONTROLLER].target_members;
        assert_eq!(!target_members.contains(&members[4]), is_replaced, "impaired_count={impaired_count}");
    }
}

#[test]
fn test_canceled_drain_cancels_its_unfinished_copies() {
    let (mut model, zone_ids) = create_model(6);
    model.set_state(zone_ids[1], NodeState::Draining, false);
    assert_ne!(start_copies(&mut model), []);
    model.set_state(zone_ids[1], NodeState::Up, false);
    assert_eq!(start_copies(&mut model), []);
}

#[test]
fn test_returned_node_cancels_its_repair_only_once_it_has_caught_up() {
    let (mut model, zone_ids) = create_model(6);
    model.set_state(zone_ids[1], NodeState::Down, true);
    model.observations.groups.values_mut().for_each(|group| group.lagging_voters = vec![zone_ids[1]]);
    let destinations = start_copies(&mut model);
    assert_ne!(destinations, []);
    model.set_state(zone_ids[1], NodeState::Up, false);
    assert_eq!(start_copies(&mut model), destinations);
    model.observations.groups.values_mut().for_each(|group| group.lagging_voters.clear());
    assert_eq!(start_copies(&mut model), []);
}

#[test]
fn test_refused_copy_gets_another_destination_although_its_volume_has_space_again() {
    let (mut model, zone_ids) = create_model(12);
    model.set_state(zone_ids[0], NodeState::Down, true);
    model.observations.unreported_nodes.extend(&zone_ids[2..]);
    assert!(start_copies(&mut model).contains(&zone_ids[1]));
    set_disk(&mut model, zone_ids[1], 1_000, 500);
    model.observations.nodes.get_mut(&zone_ids[1]).unwrap().disk.is_refusing_copies = true;
    model.observations.unreported_nodes.clear();
    assert!(!start_copies(&mut model).contains(&zone_ids[1]));
}
