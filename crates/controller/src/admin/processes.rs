//! Shows the shards of a process as one node, which has the id of shard 0.
//!
//! Invariant: a shard that does not answer while its shard 0 does keeps its own id, so that it can be removed.

use super::types::{ClusterStatus, Health, NodeStatus};
use coppicedb_protocol::{ClusterMap, NodeId, NodeRecord};
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

/// Returns the shards that a user means by `node_id`.
pub(crate) fn iterate_shards(map: &ClusterMap, node_id: NodeId) -> impl Iterator<Item = &NodeRecord> {
    map.nodes.values().filter(move |node| node.id == node_id || node.process_id == node_id)
}

impl Health {
    /// Returns the health of a process that has this health without `shard`.
    #[must_use]
    pub fn add_shard(self, shard: Self) -> Self {
        Self {
            is_ready: self.is_ready && shard.is_ready,
            is_fully_replicated: self.is_fully_replicated && shard.is_fully_replicated,
            map_version: self.map_version.min(shard.map_version),
            problem: self.problem.or(shard.problem),
            degradation: self.degradation.or(shard.degradation),
            ..self
        }
    }
}

impl NodeStatus {
    fn add_shard(&mut self, shard: &Self) {
        self.degradation = self.degradation.or(shard.degradation);
        self.leader_count += shard.leader_count;
        self.replica_count += shard.replica_count;
        self.leaf_count += shard.leaf_count;
        self.size_bytes += shard.size_bytes;
        self.write_rate += shard.write_rate;
        self.read_rate += shard.read_rate;
        self.disk_capacity_bytes += shard.disk_capacity_bytes;
        self.disk_free_bytes += shard.disk_free_bytes;
        self.has_kept_store |= shard.has_kept_store;
    }
}

/// Replaces the shards in `status` by their processes.
pub(crate) fn combine_shards(status: &mut ClusterStatus, map: &ClusterMap) {
    let up_ids: BTreeSet<NodeId> = status.nodes.iter().filter(|node| node.up).map(|node| node.id).collect();
    let get_visible_id = |node_id| {
        let process_id = map.get_process_id(node_id);
        if up_ids.contains(&process_id) && !up_ids.contains(&node_id) { node_id } else { process_id }
    };
    let mut named_ids = BTreeSet::new();
    for group in &mut status.groups {
        let lists = [
            &mut group.members,
            &mut group.healthy_members,
            &mut group.full_members,
            &mut group.target_members,
            &mut group.waiting_for,
        ];
        for node_id in lists.into_iter().flatten().chain(&mut group.leader) {
            *node_id = get_visible_id(*node_id);
            named_ids.insert(*node_id);
        }
    }

    let mut shards = std::mem::take(&mut status.nodes);
    shards.sort_by_key(|shard| map.nodes.get(&shard.id).map(|record| record.shard_index));
    let mut nodes = BTreeMap::new();
    for shard in shards {
        let id = get_visible_id(shard.id);
        match nodes.entry(id) {
            Entry::Occupied(entry) => NodeStatus::add_shard(entry.into_mut(), &shard),
            // A deleted shard stays in the map until the controller finds it down.
            Entry::Vacant(_) if id != map.get_process_id(id) && !named_ids.contains(&id) => {}
            Entry::Vacant(entry) => drop(entry.insert(NodeStatus { id, ..shard })),
        }
    }
    status.nodes = nodes.into_values().collect();
    status.nodes.sort_by(|left, right| left.api_url.cmp(&right.api_url));
}
