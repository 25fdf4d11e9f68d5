//! Repairs and moves around full disks.

use crate::*;

const FULL_DISK: DiskSpace = create_disk(20 << 30, 1 << 20);

fn create_filled_model() -> Model {
    let mut model = Model::new(1, 6, 1);
    model.converge_placement();
    model.observations.groups.values_mut().for_each(|group| group.load.size_bytes = LEAF_BYTES);
    model
}

fn find_new_target(model: &Model, id: GroupId) -> Option<Vec<NodeId>> {
    plan_placement(&model.map, &model.observations).into_iter().find_map(|planned| match planned {
        PlacementMove::SetTarget { group_id, target_members } if group_id == id => Some(target_members),
        _ => None,
    })
}

#[test]
fn test_copy_to_a_disk_that_fills_gets_another_destination() {
    let mut model = create_filled_model();
    let group = model.map.groups.get_mut(&GroupId(1)).unwrap();
    let destination = group.members.pop().unwrap();
    model.observations.nodes.get_mut(&destination).unwrap().disk = FULL_DISK;
    let target = find_new_target(&model, GroupId(1)).expect("the group has a new target");
    assert!(target.len() == 3 && !target.contains(&destination), "target={target:?}");

    model.observations.nodes.values_mut().for_each(|node| node.disk = FULL_DISK);
    assert!(find_new_target(&model, GroupId(1)).is_none_or(|target| target.contains(&destination)));
}

#[test]
fn test_full_voter_is_replaced_although_its_group_is_not_healthy() {
    let mut model = create_filled_model();
    let full_node = model.map.groups[&GroupId(1)].members[1];
    model.observations.nodes.get_mut(&full_node).unwrap().disk = FULL_DISK;
    let observation = model.observations.groups.get_mut(&GroupId(1)).unwrap();
    (observation.is_healthy, observation.full_voters) = (false, vec![full_node]);
    let target = find_new_target(&model, GroupId(1)).expect("the group has a new target");
    assert!(target.len() == 3 && !target.contains(&full_node), "target={target:?}");
}

#[test]
fn test_full_voter_is_replaced_above_the_threshold_of_shedding_and_in_an_empty_group() {
    let eighth_free_disk = create_disk(800 << 20, 99 << 20);
    for (disk, size_bytes) in [(eighth_free_disk, LEAF_BYTES), (FULL_DISK, 0)] {
        let mut model = create_filled_model();
        let full_node = model.map.groups[&GroupId(1)].members[1];
        model.observations.nodes.get_mut(&full_node).unwrap().disk = disk;
        let observation = model.observations.groups.get_mut(&GroupId(1)).unwrap();
        (observation.is_healthy, observation.full_voters) = (false, vec![full_node]);
        observation.load.size_bytes = size_bytes;
        let target = find_new_target(&model, GroupId(1));
        assert!(target.is_some_and(|target| !target.contains(&full_node)), "disk={disk:?}, size_bytes={size_bytes}");
    }
}

#[test]
fn test_only_spare_node_fills_a_short_placement_instead_of_replacing_a_full_voter() {
    let mut model = Model::new(1, 3, 1);
    model.converge_placement();
    let group = model.map.groups.get_mut(&GroupId(1)).unwrap();
    group.target_members.pop();
    group.members.clone_from(&group.target_members);
    let full_node = group.members[1];
    model.observations.nodes.get_mut(&full_node).unwrap().disk = FULL_DISK;
    let observation = model.observations.groups.get_mut(&GroupId(1)).unwrap();
    (observation.is_healthy, observation.full_voters) = (false, vec![full_node]);
    // The leader sends two replicas of other groups, so it can start only one more copy.
    let members = model.map.groups[&GroupId(1)].members.clone();
    let spare_node = *model.map.nodes.keys().find(|node_id| !members.contains(node_id)).unwrap();
    for group_id in [GroupId(2), GroupId(3)] {
        model.map.groups.get_mut(&group_id).unwrap().members.clone_from(&members);
    }
    assert_eq!(find_new_target(&model, GroupId(1)), Some(vec![members[0], full_node, spare_node]));
}

#[test]
fn test_copy_that_stalls_above_the_reserve_gets_another_destination() {
    let mut model = create_filled_model();
    let destination = model.map.groups.get_mut(&GroupId(1)).unwrap().members.pop().unwrap();
    let disk = create_disk(400 << 20, 48 << 20);
    model.observations.nodes.get_mut(&destination).unwrap().disk = disk;
    let target = find_new_target(&model, GroupId(1)).expect("the group has a new target");
    assert!(!target.contains(&destination), "target={target:?}");
}

#[test]
fn test_new_machine_replaces_a_colocated_copy_instead_of_a_full_voter() {
    let mut model = Model::new(1, 4, 1);
    model.converge_placement();
    let target = model.map.groups[&GroupId(1)].target_members.clone();
    let spare_node = *model.map.nodes.keys().find(|node_id| !target.contains(node_id)).unwrap();
    for (node_id, machine) in [(target[0], "a"), (target[1], "b"), (target[2], "a"), (spare_node, "c")] {
        model.map.nodes.get_mut(&node_id).unwrap().machine = machine.into();
    }
    model.map.groups.get_mut(&GroupId(1)).unwrap().members = target[..2].to_vec();
    model.observations.nodes.get_mut(&target[1]).unwrap().disk = FULL_DISK;
    let observation = model.observations.groups.get_mut(&GroupId(1)).unwrap();
    (observation.is_healthy, observation.full_voters) = (false, vec![target[1]]);
    assert_eq!(find_new_target(&model, GroupId(1)), Some(vec![target[0], target[1], spare_node]));
}

/// Returns how often an empty group is moved onto a node with a full disk, while the replicas of `size_bytes` that leave
/// this node are still being copied.
fn count_moves_to_full_node(size_bytes: u64) -> usize {
    let mut model = Model::new(1, 300, 3);
    model.converge_placement();
    let controller_members = &model.map.groups[&GroupId::CONTROLLER].members;
    let full_node = *model.map.nodes.keys().find(|node_id| !controller_members.contains(node_id)).unwrap();
    let hosted_groups = model.list_data_groups().filter(|group| group.members.contains(&full_node));
    let copied_ids: Vec<_> = hosted_groups.map(|group| group.id).collect();
    copied_ids.iter().for_each(|id| model.observations.groups.get_mut(id).unwrap().load.size_bytes = size_bytes);
    model.observations.nodes.get_mut(&full_node).unwrap().disk = FULL_DISK;

    let mut move_count = 0;
    for _ in 0..40 {
        for group in model.map.groups.values() {
            let observation = model.observations.groups.get_mut(&group.id).unwrap();
            observation.full_voters = group.members.iter().copied().filter(|&node_id| node_id == full_node).collect();
            observation.is_healthy = observation.full_voters.is_empty();
        }
        for planned in plan_placement(&model.map, &model.observations) {
            let PlacementMove::SetTarget { group_id, target_members } = planned else { continue };
            let group = model.map.groups.get_mut(&group_id).unwrap();
            move_count += usize::from(target_members.contains(&full_node) && !group.members.contains(&full_node));
            if !copied_ids.contains(&group_id) {
                group.members.clone_from(&target_members);
            }
            group.target_members = target_members;
        }
    }
    assert!(copied_ids.iter().all(|id| !model.map.groups[id].target_members.contains(&full_node)));
    move_count
}

#[test]
fn test_full_node_gets_no_empty_group_while_small_replicas_leave_it() {
    assert_eq!(count_moves_to_full_node(LEAF_BYTES), 0);
}

/// The space of the leaving replicas is free only after their copies.
#[test]
fn test_full_node_gets_no_empty_group_while_large_replicas_leave_it() {
    assert_eq!(count_moves_to_full_node(4 << 30), 0);
}
