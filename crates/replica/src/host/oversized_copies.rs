//! Remembers the copies of new replicas that filled the disk, so that they start again only once there is more space.
//!
//! Invariant: each failed attempt raises the free space that the next one needs, so a copy cannot keep filling the disk.

use std::collections::BTreeMap;

use coppicedb_protocol::GroupId;

#[derive(Default)]
struct OversizedCopy {
    required_free_bytes: u64,
    /// The ticks since the leader last offered it.
    idle_ticks: u32,
}

#[derive(Default)]
pub(super) struct OversizedCopies {
    by_group: BTreeMap<GroupId, OversizedCopy>,
}

impl OversizedCopies {
    /// Records that a copy had `staged_bytes` when it was discarded, with `free_bytes` left on the disk.
    pub fn record_failure(&mut self, group_id: GroupId, staged_bytes: u64, free_bytes: u64) {
        let copy = self.by_group.entry(group_id).or_default();
        copy.required_free_bytes = (free_bytes + staged_bytes * 3 / 2).max(copy.required_free_bytes * 5 / 4);
    }

    /// Records that the group's leader has offered a copy.
    pub fn observe_offer(&mut self, group_id: GroupId) {
        self.by_group.entry(group_id).and_modify(|copy| copy.idle_ticks = 0);
    }

    /// Returns the groups whose copies may not start with `free_bytes`.
    pub fn iterate_refused_groups(&self, free_bytes: u64) -> impl Iterator<Item = GroupId> {
        self.by_group.iter().filter(move |(_, copy)| free_bytes < copy.required_free_bytes).map(|(&id, _)| id)
    }

    /// Forgets the copies that no leader has offered for `max_idle_ticks`.
    pub fn handle_tick(&mut self, max_idle_ticks: u32) {
        self.by_group.retain(|_, copy| {
            copy.idle_ticks += 1;
            copy.idle_ticks <= max_idle_ticks
        });
    }
}
