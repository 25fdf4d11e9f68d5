//! Moves cold leaves off nearly full disks, off volumes that exceed their shares, and out of large groups.
//!
//! Invariant: unless a disk is nearly full or a group is too large to be repaired, a move makes no node hot, and lowers one
//! cost. That is the sum of each volume's squared bytes over its share, plus a smaller multiple of the sum of the squared
//! group sizes over their mean.

use super::round::Round;
use super::{CANDIDATE_COUNT, MAX_SETTLING_TIME};
use crate::planner::blocked_copies::list_oversized_groups;
use crate::planner::byte_shares::compute_byte_shares;
use crate::planner::{Observations, Volumes};
use crate::topology::has_same_nodes;
use coppicedb_protocol::{ClusterMap, GroupCommand, NodeId};
use rustc_hash::FxHashMap;

/// The size of one move, and the excess that a group needs for it, in leaves of the default size limit.
const LEAVES_PER_MOVE: f64 = 4.0;
/// A group is large above this multiple of the mean size.
const LARGE_GROUP_FACTOR: f64 = 1.25;
/// A volume gives away leaves above this multiple of its share, plus one leaf.
const OVERFILL_FACTOR: f64 = 1.04;
/// The weight of the group sizes in the cost. With few replicas on each volume, only uneven groups fill them evenly.
const GROUP_COST_WEIGHT: f64 = 0.1;
/// Reports do not show the moves in progress, so those of one volume carry at most this fraction of its share.
const MAX_MOVING_FRACTION: f64 = 0.02;
/// Leaves even out the volumes only while at most one group in this many changes its members.
const GROUPS_PER_REPLICA_MOVE: usize = 50;

struct Volume {
    item_bytes: f64,
    target_bytes: f64,
    /// Its groups that take part in a move, or whose reports do not show their last one yet.
    busy_group_count: u32,
}

/// The bytes of the volumes and of the round's groups, after the planned moves.
struct ByteLayout {
    volumes: Vec<Volume>,
    /// For each group, the indexes of its members' volumes.
    group_volumes: Vec<Vec<usize>>,
    group_bytes: Vec<f64>,
    mean_group_bytes: f64,
    leaf_bytes: f64,
}

impl ByteLayout {
    fn new(round: &Round<'_>, map: &ClusterMap, usages: &Volumes) -> Self {
        let shares = compute_byte_shares(map, usages);
        let mut volumes = Vec::new();
        let mut indexes = FxHashMap::<NodeId, usize>::default();
        for (&process_id, share) in &shares {
            indexes.insert(process_id, volumes.len());
            let item_bytes = usages.get_usage(process_id).get_planned_bytes() as f64;
            volumes.push(Volume { item_bytes, target_bytes: share.target_bytes, busy_group_count: 0 });
        }
        let find_volume = |node_id| indexes.get(&map.nodes.get(node_id)?.process_id).copied();
        let group_volumes: Vec<Vec<usize>> = (round.groups.iter())
            .map(|group| map.groups[&group.id].target_members.iter().filter_map(find_volume).collect())
            .collect();
        for group in (0..round.groups.len()).filter(|&group| !round.is_idle(group)) {
            group_volumes[group].iter().for_each(|&volume| volumes[volume].busy_group_count += 1);
        }
        let group_bytes: Vec<f64> = round.groups.iter().map(|group| group.summary.size_bytes as f64).collect();
        let mean_group_bytes = (group_bytes.iter().sum::<f64>() / group_bytes.len().max(1) as f64).max(1.0);
        let leaf_bytes = map.settings.split_limits.size_bytes as f64;
        Self { volumes, group_volumes, group_bytes, mean_group_bytes, leaf_bytes }
    }

    fn iterate_volumes(&self, group: usize) -> impl Iterator<Item = &Volume> {
        self.group_volumes[group].iter().map(|&volume| &self.volumes[volume])
    }

    /// Returns the volumes of `group` that `other_group` has no replica on.
    fn iterate_unshared_volumes(&self, group: usize, other_group: usize) -> impl Iterator<Item = &Volume> {
        let volumes = self.group_volumes[group].iter();
        volumes
            .filter(move |volume| !self.group_volumes[other_group].contains(volume))
            .map(|&index| &self.volumes[index])
    }

    /// Returns half of the cost of one more byte in `group`, without a constant. A member that is down thus counts as
    /// having its share.
    fn compute_marginal_cost(&self, group: usize) -> f64 {
        let volume_cost: f64 = self.iterate_volumes(group).map(|v| v.item_bytes / v.target_bytes - 1.0).sum();
        volume_cost + GROUP_COST_WEIGHT * self.group_bytes[group] / self.mean_group_bytes
    }

    /// Returns the bytes whose move lowers the cost most. Any amount below twice that lowers it.
    fn compute_best_bytes(&self, source: usize, destination: usize) -> f64 {
        let changed_volumes = self
            .iterate_unshared_volumes(source, destination)
            .chain(self.iterate_unshared_volumes(destination, source));
        let curvature = changed_volumes.map(|volume| 1.0 / volume.target_bytes).sum::<f64>()
            + 2.0 * GROUP_COST_WEIGHT / self.mean_group_bytes;
        (self.compute_marginal_cost(source) - self.compute_marginal_cost(destination)) / curvature
    }

    fn is_overfilled(&self, volume: &Volume) -> bool {
        volume.item_bytes > OVERFILL_FACTOR * volume.target_bytes + self.leaf_bytes
    }

    fn can_add_move(&self, volume: &Volume) -> bool {
        f64::from(volume.busy_group_count) * LEAVES_PER_MOVE * self.leaf_bytes
            <= MAX_MOVING_FRACTION * volume.target_bytes
    }

    /// Returns whether a move takes bytes off an overfilled volume, and the reports of all its volumes are current.
    fn relieves_volume(&self, source: usize, destination: usize) -> bool {
        let list_sources = || self.iterate_unshared_volumes(source, destination);
        list_sources().any(|volume| self.is_overfilled(volume))
            && list_sources().chain(self.iterate_unshared_volumes(destination, source)).all(|v| self.can_add_move(v))
    }

    fn record_move(&mut self, source: usize, destination: usize, size_bytes: f64) {
        for (group, change_bytes) in [(source, -size_bytes), (destination, size_bytes)] {
            self.group_bytes[group] += change_bytes;
            for &volume in &self.group_volumes[group] {
                self.volumes[volume].item_bytes += change_bytes;
                self.volumes[volume].busy_group_count += 1;
            }
        }
    }
}

impl Round<'_> {
    fn is_idle(&self, group: usize) -> bool {
        let group = &self.groups[group];
        group.summary.migration_count == 0 && self.nodes[group.members[0]].is_available
    }

    fn keeps_nodes_cool(&self, source: usize, destination: usize, load: f64) -> bool {
        self.compute_changes(source, destination).into_iter().all(|(node, change)| {
            change <= 0.0 || self.nodes[node].load + change * load <= self.hot_load.max(self.light_load)
        })
    }

    pub fn balance_bytes(&mut self, map: &ClusterMap, observations: &Observations) {
        let usages = Volumes::from_observations(map, observations);
        let mut layout = ByteLayout::new(self, map, &usages);
        let oversized_ids = list_oversized_groups(map, observations, &usages);
        let list_disks = |round: &Self, group: usize| -> Vec<_> {
            round.groups[group].members.iter().map(|&node| observations.get_disk(round.nodes[node].id)).collect()
        };
        let moving_groups = map.groups.values().filter(|group| !has_same_nodes(&group.members, &group.target_members));
        let is_placement_stable =
            moving_groups.count() <= map.groups.len() / GROUPS_PER_REPLICA_MOVE && observations.has_all_reports(map);
        let costs = Vec::from_iter((0..self.groups.len()).map(|group| layout.compute_marginal_cost(group)));
        let mut order: Vec<usize> = (0..self.groups.len()).collect();
        order.sort_by(|&left, &right| costs[right].total_cmp(&costs[left]));
        let move_bytes = LEAVES_PER_MOVE * layout.leaf_bytes;
        let has_space = |group| list_disks(self, group).iter().all(|disk| disk.has_space_for(move_bytes as u64));
        let mut destinations = order.clone();
        destinations.retain(|&group| {
            self.groups[group].can_receive && has_space(group) && !oversized_ids.contains(&self.groups[group].id)
        });
        // The leaves of an oversized group leave the same headroom as its copy would.
        let keeps_headroom = |round: &Self, source: usize, destination: usize, size_bytes: f64| {
            let [source_members, members] = [source, destination].map(|group| &round.groups[group].members);
            members.iter().filter(|node| !source_members.contains(node)).all(|&node| {
                let node = &map.nodes[&round.nodes[node].id];
                usages.can_admit_copy(node.process_id, observations.get_disk(node.id), size_bytes as u64)
            })
        };
        order.sort_by_key(|&group| !oversized_ids.contains(&self.groups[group].id));

        for source in order {
            let source_bytes = layout.group_bytes[source];
            let is_on_full_disk = list_disks(self, source).iter().any(|disk| disk.is_nearly_full());
            let is_oversized = !is_on_full_disk && oversized_ids.contains(&self.groups[source].id);
            let must_shed = source_bytes > 0.0 && (is_on_full_disk || is_oversized);
            let is_divisible = source_bytes > 0.0 && self.groups[source].summary.leaf_count > 1;
            let is_large = source_bytes > LARGE_GROUP_FACTOR * layout.mean_group_bytes + move_bytes;
            let is_on_overfilled_volume =
                is_placement_stable && layout.iterate_volumes(source).any(|volume| layout.is_overfilled(volume));
            if !(must_shed || (is_divisible && (is_large || is_on_overfilled_volume))) || !self.is_idle(source) {
                continue;
            }
            while destinations.last().is_some_and(|&group| !self.is_idle(group)) {
                destinations.pop();
            }
            let candidates = destinations.iter().rev().filter(|&&destination| {
                !is_oversized || keeps_headroom(self, source, destination, move_bytes.min(source_bytes))
            });
            let choice = candidates.take(CANDIDATE_COUNT).find_map(|&destination| {
                let best_bytes = if must_shed { source_bytes } else { layout.compute_best_bytes(source, destination) };
                let size_bytes = best_bytes.min(move_bytes).min(source_bytes);
                let load = self.groups[source].load * size_bytes / source_bytes;
                // Between the same volumes a move only keeps groups small enough to repair quickly.
                let evens_groups = is_large
                    && layout.group_bytes[destination] < layout.mean_group_bytes
                    && (self.compute_changes(source, destination).len() > self.groups[source].members.len()
                        || source_bytes > map.settings.group_size_bytes as f64 / 4.0);
                let is_useful = best_bytes >= layout.leaf_bytes
                    && (evens_groups || (is_placement_stable && layout.relieves_volume(source, destination)));
                let is_allowed = must_shed || (is_useful && self.keeps_nodes_cool(source, destination, load));
                (is_allowed && self.is_idle(destination)).then_some((destination, size_bytes, load))
            });
            if let Some((destination, size_bytes, load)) = choice {
                let command =
                    GroupCommand::MoveBytes { destination: self.groups[destination].id, size_bytes: size_bytes as u64 };
                self.commands.push((self.groups[source].id, command));
                self.record_move(source, destination, load, MAX_SETTLING_TIME);
                layout.record_move(source, destination, size_bytes);
            }
        }
    }
}
