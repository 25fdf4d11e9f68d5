//! Gives each group a shard index for all its replicas, so that its Raft messages cross no thread within a process.
//!
//! Invariant: indexes count only while every process has the same ones, so they never restrict the failure domains.

use coppicedb_protocol::{ClusterMap, NodeId, NodeState};
use rustc_hash::FxHashSet;
use std::cmp::Reverse;

/// Returns the number of shards of each process, or 1 if the processes differ. Those that are down count too, so that a
/// restart moves no replica.
pub(super) fn count_common_shards(map: &ClusterMap) -> usize {
    let nodes = map
        .nodes
        .values()
        .filter(|node| matches!(node.state, NodeState::Up | NodeState::Down) && !node.is_gateway_only);
    let shard_count = nodes.clone().map(|node| node.shard_index as usize + 1).max().unwrap_or(1);
    let process_ids: FxHashSet<NodeId> = nodes.clone().map(|node| node.process_id).collect();
    if nodes.count() == shard_count * process_ids.len() { shard_count } else { 1 }
}

/// Takes the shard indexes of each group's members, and returns one for each group. The indexes get equally many
/// groups, to within one, and a group keeps the index of as many members as that allows.
pub(super) fn assign_shard_indexes(member_indexes: &[Vec<usize>], shard_count: usize) -> Vec<usize> {
    let mut preferences = Vec::new();
    for (group, indexes) in member_indexes.iter().enumerate() {
        for &index in indexes {
            preferences.push((Reverse(indexes.iter().filter(|&&other| other == index).count()), group, index));
        }
    }
    preferences.sort_unstable();
    let preferred_pairs = preferences.into_iter().map(|(_, group, index)| (group, index));
    let all_pairs = (0..member_indexes.len()).flat_map(|group| (0..shard_count).map(move |index| (group, index)));

    let min_group_count = member_indexes.len() / shard_count;
    let mut remainder = member_indexes.len() % shard_count;
    let mut group_counts = vec![0; shard_count];
    let mut assignments = vec![None; member_indexes.len()];
    for (group, index) in preferred_pairs.chain(all_pairs) {
        if assignments[group].is_none() && group_counts[index] < min_group_count + remainder.min(1) {
            assignments[group] = Some(index);
            group_counts[index] += 1;
            remainder -= usize::from(group_counts[index] > min_group_count);
        }
    }
    assignments.into_iter().map(|index| index.expect("the quotas add up to the group count")).collect()
}
