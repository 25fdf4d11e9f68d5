//! The replicas of a group have equal shard indexes, and every shard has its share of the groups.

use crate::model::Model;
use coppicedb_controller::planner::{PlacementMove, plan_placement};
use coppicedb_protocol::{NodeId, NodeRecord, NodeState};
use std::{collections::BTreeSet, ops::Range};

fn add_shards(model: &mut Model, process_ids: &[NodeId], shard_indexes: Range<u32>) {
    for &process_id in process_ids {
        model.map.nodes.get_mut(&process_id).unwrap().thread_count = 1;
        for shard_index in shard_indexes.clone() {
            let id = model.add_nodes(1, 1)[0];
            let peer_address =
                coppicedb_protocol::format_shard_address(&model.map.nodes[&process_id].peer_address, shard_index as u8);
            let node = NodeRecord { id, peer_address, shard_index, ..model.map.nodes[&process_id].clone() };
            model.map.nodes.insert(id, node);
        }
    }
}

fn count_shard_indexes(model: &Model, members: &[NodeId]) -> usize {
    members.iter().map(|node_id| model.map.nodes[node_id].shard_index).collect::<BTreeSet<_>>().len()
}

#[track_caller]
fn assert_aligned(model: &Model, case: &str) {
    for group in model.list_data_groups() {
        assert!(group.members.iter().all(|id| model.map.nodes[id].can_receive_replicas()), "{case}: {group:?}");
        assert_eq!(count_shard_indexes(model, &group.members), 1, "{case}: {group:?}");
    }
    let leaders = model.find_count_range(|group| &group.members[..1]);
    assert!(leaders.0 > 0 && leaders.1 - leaders.0 <= 2, "{case}: leaders={leaders:?}");
}

#[test]
fn test_new_groups_are_aligned() {
    for process_count in [1, 3, 5, 40] {
        let mut model = Model::new(0, process_count, 1);
        let process_ids: Vec<_> = model.map.nodes.keys().copied().collect();
        add_shards(&mut model, &process_ids, 1..6);
        for placement_move in plan_placement(&model.map, &model.observations) {
            let (PlacementMove::CreateGroup { target_members } | PlacementMove::SetTarget { target_members, .. }) =
                placement_move;
            assert_eq!(count_shard_indexes(&model, &target_members), 1);
        }
        model.converge_placement();
        assert_aligned(&model, &format!("process_count={process_count}"));
    }
}

#[test]
fn test_groups_follow_added_and_retired_shards() {
    for (seed, (process_count, shard_count)) in (0..).zip([(1, 2), (3, 2), (3, 8), (5, 4), (20, 3)]) {
        let case = format!("process_count={process_count}, shard_count={shard_count}");
        let mut model = Model::new(seed, process_count, 1);
        model.converge_placement();
        let process_ids: Vec<_> = model.map.nodes.keys().copied().collect();
        for process_id in &process_ids {
            add_shards(&mut model, &[*process_id], 1..shard_count);
            model.converge_placement();
            assert!(model.find_count_range(|group| &group.members).0 > 0, "{case}");
        }
        assert_aligned(&model, &case);

        for node in model.map.nodes.values_mut() {
            node.is_gateway_only = node.shard_index == shard_count - 1;
        }
        model.converge_placement();
        assert_aligned(&model, &case);
    }
}

/// Returns a converged model in which `process_count` processes have two shards, and their ids.
fn create_model_with_two_shards(seed: u64, process_count: usize, zone_count: usize) -> (Model, Vec<NodeId>) {
    let mut model = Model::new(seed, process_count, zone_count);
    let process_ids: Vec<_> = model.map.nodes.keys().copied().collect();
    add_shards(&mut model, &process_ids, 1..2);
    model.converge_placement();
    (model, process_ids)
}

fn list_shards(model: &Model, process_id: NodeId) -> Vec<NodeId> {
    model.map.nodes.values().filter(|node| node.process_id == process_id).map(|node| node.id).collect()
}

#[test]
fn test_no_replica_moves_while_the_process_with_fewer_shards_is_down() {
    for seed in 0..5 {
        let mut model = Model::new(seed, 5, 1);
        let process_ids: Vec<_> = model.map.nodes.keys().copied().collect();
        add_shards(&mut model, &process_ids[1..], 1..2);
        model.converge_placement();
        model.copied_replica_count = 0;
        model.set_state(process_ids[0], NodeState::Down, false);
        model.converge_placement();
        assert_eq!(model.copied_replica_count, 0, "seed={seed}");
    }
}

#[test]
fn test_every_shard_is_replaced_at_once_if_a_process_with_fewer_shards_has_its_address() {
    let (mut model, process_ids) = create_model_with_two_shards(0, 3, 1);
    let old_ids = list_shards(&model, process_ids[0]);
    let id = model.add_nodes(1, 1)[0];
    model.map.nodes.insert(id, NodeRecord { id, process_id: id, ..model.map.nodes[&process_ids[0]].clone() });
    old_ids.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Down, false));
    model.converge_placement();
    for group in model.map.groups.values() {
        assert!(!group.members.iter().any(|node_id| old_ids.contains(node_id)), "{group:?}");
    }
}

#[test]
fn test_target_that_shrinks_loses_its_removed_node_and_not_its_retired_shard() {
    for (removed_index, retiring_index) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let (mut model, process_ids) = create_model_with_two_shards(0, 3, 2);
        let removed_ids = list_shards(&model, process_ids[removed_index]);
        removed_ids.iter().for_each(|&node_id| model.set_state(node_id, NodeState::Removed, true));
        for node in model.map.nodes.values_mut() {
            node.is_gateway_only = node.process_id == process_ids[retiring_index] && node.shard_index == 1;
        }
        model.run_placement_round();
        for group in model.map.groups.values() {
            let kept_count = group.target_members.iter().filter(|node_id| !removed_ids.contains(node_id)).count();
            assert_eq!(kept_count, 2, "removed_ids={removed_ids:?}, {group:?}");
        }
    }
}

#[test]
fn test_new_group_takes_another_shard_index_to_reach_a_zone() {
    let (mut model, _) = create_model_with_two_shards(0, 6, 3);
    let zone = model.map.nodes.values().next().unwrap().zone.clone();
    let first_shards = model.map.nodes.values().filter(|node| node.zone == zone && node.shard_index == 0);
    for node_id in Vec::from_iter(first_shards.map(|node| node.id)) {
        model.set_state(node_id, NodeState::Down, false);
    }
    model.map.settings.groups_per_thread *= 2;
    let mut new_group_count = 0;
    for placement_move in plan_placement(&model.map, &model.observations) {
        let PlacementMove::CreateGroup { target_members } = placement_move else { continue };
        let zones = BTreeSet::from_iter(target_members.iter().map(|node_id| &model.map.nodes[node_id].zone));
        assert_eq!(zones.len(), 3, "target_members={target_members:?}");
        new_group_count += 1;
    }
    assert!(new_group_count > 0);
}
