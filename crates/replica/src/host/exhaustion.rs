//! Selects the replicas that request a snapshot while the disk space stays exhausted.
//!
//! Such a node refuses entries, so a deletion cannot reach it through the log. The offer of a snapshot lets it delete a
//! store instead. That costs a group one copy, so the replicas request one at a time, and only if the store has shrunk.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use coppicedb_protocol::GroupId;
use coppicedb_storage::StorageStatistics;

use super::ReplicaHost;

/// The first request follows this many election timeouts of refused entries.
const FIRST_REQUEST_TIMEOUTS: u64 = 10;
/// The deletion of a store takes effect within this many.
const NEXT_REQUEST_TIMEOUTS: u64 = 4;
/// A snapshot must be smaller than the store by one part in this many, if the node's own data takes most of the volume.
const GAIN_DIVISOR: u64 = 32;
/// The same, if other data does. Replicas also differ in size by the overwritten values that they have yet to merge away.
const SHARED_VOLUME_GAIN_DIVISOR: u64 = 4;

fn is_volume_shared(statistics: &StorageStatistics) -> bool {
    statistics.used_disk_bytes < statistics.total_disk_bytes / 2
}

fn get_gain_divisor(statistics: &StorageStatistics) -> u64 {
    if is_volume_shared(statistics) { SHARED_VOLUME_GAIN_DIVISOR } else { GAIN_DIVISOR }
}

/// Describes the time since the disk space became exhausted.
#[derive(Default)]
pub(super) struct SnapshotRequests {
    request_counts: BTreeMap<GroupId, u32>,
    /// The ticks since the last request at which a replica could have made the next.
    tick_count: u64,
    /// All ticks in that time.
    total_tick_count: u64,
}

impl SnapshotRequests {
    /// Returns the election timeouts before the next request. They double with each request if most of the volume has
    /// other data, since another program can then take whatever a deletion frees.
    fn compute_delay_timeouts(&self, statistics: &StorageStatistics) -> u64 {
        let request_count: u32 = self.request_counts.values().sum();
        if request_count > 0 && !is_volume_shared(statistics) {
            NEXT_REQUEST_TIMEOUTS
        } else {
            FIRST_REQUEST_TIMEOUTS << request_count.min(16)
        }
    }
}

impl ReplicaHost {
    /// Returns whether the offer `transfer_id`, which has found the disk full, may delete the store of `group_id`. Only a
    /// smaller snapshot can end the lack of space, so the leader must first learn how small.
    pub(super) fn can_delete_store_for_offer(&mut self, group_id: GroupId, transfer_id: u64) -> bool {
        let Some(replica) = self.replicas.touch_replica(group_id).filter(|replica| replica.core.is_intact()) else {
            return true;
        };
        let storage = &self.context.storage;
        let statistics = storage.get_statistics();
        let store_bytes = storage.measure_checkpointed_bytes(&replica.core.store_id.get_spaces());
        // If all stores together gain what the reserve lacks, at least one gains its share of that.
        let missing_bytes = storage.get_disk_reserve_bytes().saturating_sub(statistics.free_disk_bytes);
        let share_bytes = missing_bytes as f64 * store_bytes as f64 / statistics.used_disk_bytes.max(1) as f64;
        let gain_bytes = (store_bytes / get_gain_divisor(&statistics)).min(share_bytes as u64);
        replica.limit_offered_snapshot(transfer_id, store_bytes - gain_bytes)
    }

    pub(super) fn tick_snapshot_requests(&mut self) {
        let (requests, storage) = (&mut self.snapshot_requests, &self.context.storage);
        if !storage.is_space_exhausted() {
            *requests = SnapshotRequests::default();
            return;
        }
        let statistics = storage.get_statistics();
        let gain_divisor = get_gain_divisor(&statistics);
        requests.total_tick_count += 1;
        // A checkpoint or a merge can have changed the size of a store.
        if requests.total_tick_count.is_multiple_of(self.context.election_ticks.into()) {
            let replicas = self.replicas.by_group.values_mut().filter(|replica| replica.is_requesting_snapshot());
            replicas.for_each(|replica| replica.request_snapshot(&self.context, gain_divisor));
        }
        // A blocked log could not record the deletion.
        let mut replicas = self.replicas.by_group.values();
        if storage.get_health().is_log_blocked || !replicas.any(|replica| replica.can_request_snapshot()) {
            return;
        }
        requests.tick_count += 1;
        let delay_timeouts = requests.compute_delay_timeouts(&statistics);
        if requests.tick_count < delay_timeouts * u64::from(self.context.election_ticks) {
            return;
        }
        requests.tick_count = 0;
        let replicas = self.replicas.by_group.values_mut().filter(|replica| replica.can_request_snapshot());
        let selected = replicas.max_by_key(|replica| {
            let request_count = requests.request_counts.get(&replica.core.group_id).copied();
            (Reverse(request_count), storage.estimate_disk_bytes(&replica.core.store_id.get_spaces()))
        });
        if let Some(replica) = selected {
            let group_id = replica.core.group_id;
            tracing::warn!(%group_id, "the disk has no space for the entries of the group; requesting a smaller snapshot");
            *requests.request_counts.entry(group_id).or_default() += 1;
            replica.request_snapshot(&self.context, gain_divisor);
        }
    }
}
