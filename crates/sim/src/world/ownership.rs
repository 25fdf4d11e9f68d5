//! Checks that each key has one owner, from the memory of all leaders at one instant.
//!
//! Invariant: only the latest leader of each group is considered. A deposed one may still list a range that has
//! moved, but it can confirm no answer.

use anyhow::{Result, ensure};
use coppicedb_model::{KeyRange, TableId};
use coppicedb_node::Node;
use coppicedb_protocol::{GroupId, MonotonicTime};

use super::World;
use super::process::Process;

/// The state of all data groups whose leaders are running.
#[derive(Debug)]
pub(crate) struct Ownership {
    /// In key order.
    leaves: Vec<(KeyRange, GroupId)>,
    pub leader_count: usize,
    pub migration_count: u32,
}

impl World {
    /// Fails if a key has two owners.
    pub fn check_ownership(&self) -> Result<Ownership> {
        let mut ownership = Ownership { leaves: Vec::new(), leader_count: 0, migration_count: 0 };
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        for (group_id, term, leader) in
            processes.flat_map(Process::iterate_nodes).flat_map(Node::iterate_partition_leaders)
        {
            if Some(&term) == self.highest_terms.get(&group_id) {
                ownership.leaves.extend(leader.list_owned_ranges().into_iter().map(|range| (range, group_id)));
                ownership.leader_count += 1;
                ownership.migration_count += leader.get_load(MonotonicTime(0)).migration_count;
            }
        }
        ownership.leaves.sort_by(|(left, _), (right, _)| left.start.cmp(&right.start));
        for pair in ownership.leaves.windows(2) {
            ensure!(pair[0].0.end <= pair[1].0.start, "a key has two owners: leaves={pair:?}");
        }
        Ok(ownership)
    }

    /// Returns the longest time for which the rate limit can delay the migrations that are in progress.
    pub fn estimate_copy_duration(&self) -> std::time::Duration {
        // A leader's pacer may slow a copy by this factor.
        const SLOWDOWN_FACTOR: u64 = 4;
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        let leaders = processes.flat_map(Process::iterate_nodes).flat_map(Node::iterate_partition_leaders);
        let loads = leaders.map(|(_, _, leader)| leader.get_load(MonotonicTime(0)));
        let size_bytes = loads.filter(|load| load.migration_count > 0).map(|load| load.size_bytes).max().unwrap_or(0);
        std::time::Duration::from_secs(SLOWDOWN_FACTOR * size_bytes / self.profile.settings.migration_rate)
    }
}

impl Ownership {
    pub fn iterate_table_ids(&self) -> impl Iterator<Item = TableId> {
        self.leaves.iter().map(|(range, _)| TableId::from_key(&range.start))
    }

    /// Fails unless the leaves cover exactly the keys of `table_ids`, which are in ascending order.
    pub fn check_coverage(&self, table_ids: impl Iterator<Item = TableId>) -> Result<()> {
        let owned = join_ranges(self.leaves.iter().map(|(range, _)| range.clone()));
        let expected = join_ranges(table_ids.map(TableId::get_range));
        ensure!(owned == expected, "the groups own ranges={owned:?}, expected={expected:?}");
        Ok(())
    }
}

fn join_ranges(ranges: impl Iterator<Item = KeyRange>) -> Vec<KeyRange> {
    let mut joined: Vec<KeyRange> = Vec::new();
    for range in ranges {
        match joined.last_mut().filter(|last| last.end == range.start) {
            Some(last) => last.end = range.end,
            None => joined.push(range),
        }
    }
    joined
}
