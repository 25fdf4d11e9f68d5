//! Moves cold leaves out of large groups and off nearly full disks.

use super::round::Round;
use super::{CANDIDATE_COUNT, MAX_SETTLING_TIME};
use crate::planner::Observations;
use coppicedb_protocol::{ClusterMap, GroupCommand};
use std::cmp::Reverse;

/// The size of one move of bytes, and the excess that a group needs for it, in leaves of the default size limit.
const LEAVES_PER_BYTE_MOVE: u64 = 4;

impl Round<'_> {
    pub fn balance_bytes(&mut self, map: &ClusterMap, observations: &Observations) {
        let get_size = |round: &Self, group: usize| round.groups[group].summary.size_bytes;
        let list_disks = |round: &Self, group: usize| -> Vec<_> {
            round.groups[group].members.iter().map(|&node| observations.get_disk(round.nodes[node].id)).collect()
        };
        let is_idle = |round: &Self, group: usize| {
            let group = &round.groups[group];
            group.summary.migration_count == 0 && round.nodes[group.members[0]].is_available
        };
        let mut order: Vec<usize> = (0..self.groups.len()).collect();
        order.sort_by_key(|&group| Reverse(get_size(self, group)));
        let mean_bytes = order.iter().map(|&group| get_size(self, group)).sum::<u64>() / order.len().max(1) as u64;
        let move_bytes = map.settings.split_limits.size_bytes.saturating_mul(LEAVES_PER_BYTE_MOVE);
        let large_bytes = (mean_bytes + mean_bytes / 4).saturating_add(move_bytes);
        let has_space = |group| list_disks(self, group).iter().all(|disk| disk.has_space_for(move_bytes));
        let mut destinations = order.clone();
        destinations.retain(|&group| self.groups[group].can_receive && has_space(group));

        for source in order {
            let source_bytes = get_size(self, source);
            let must_shed = list_disks(self, source).iter().any(|disk| disk.is_nearly_full());
            let is_large = source_bytes > large_bytes && self.groups[source].summary.leaf_count > 1;
            if !(is_large || (must_shed && source_bytes > 0)) || !is_idle(self, source) {
                continue;
            }
            while destinations.last().is_some_and(|&group| !is_idle(self, group)) {
                destinations.pop();
            }
            let choice = destinations.iter().rev().take(CANDIDATE_COUNT).find_map(|&destination| {
                let gap_bytes = source_bytes.saturating_sub(get_size(self, destination));
                let size_bytes = move_bytes.min(if must_shed { source_bytes } else { gap_bytes / 2 });
                let load = self.groups[source].load * size_bytes as f64 / source_bytes as f64;
                let changes = self.compute_changes(source, destination);
                let stays_cool = |&(node, change): &(usize, f64)| {
                    change <= 0.0 || self.nodes[node].load + change * load <= self.hot_load.max(self.light_load)
                };
                // Between the same nodes a move only keeps groups small enough to repair quickly.
                let is_useful = get_size(self, destination) < mean_bytes
                    && (changes.len() > self.groups[source].members.len()
                        || source_bytes > map.settings.group_size_bytes / 4);
                let is_allowed = must_shed || (is_useful && changes.iter().all(stays_cool));
                (is_allowed && is_idle(self, destination)).then_some((destination, size_bytes, load))
            });
            if let Some((destination, size_bytes, load)) = choice {
                let command = GroupCommand::MoveBytes { destination: self.groups[destination].id, size_bytes };
                self.commands.push((self.groups[source].id, command));
                self.record_move(source, destination, load, MAX_SETTLING_TIME);
            }
        }
    }
}
