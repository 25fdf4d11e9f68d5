//! Selects the replicas that request a snapshot while the disk space stays exhausted.
//!
//! Such a node refuses entries, so a deletion cannot reach it through the log. The offer of a snapshot lets it delete a
//! store instead. That costs a group one copy, so the delay doubles with each request.

use super::ReplicaHost;

/// The first request follows this many election timeouts of refused entries.
const FIRST_REQUEST_TIMEOUTS: u64 = 10;

/// Describes the time since the disk space became exhausted.
#[derive(Default)]
pub(super) struct SnapshotRequests {
    request_count: u32,
    /// The ticks since the last request at which a replica could have made the next.
    tick_count: u64,
}

impl ReplicaHost {
    pub(super) fn tick_snapshot_requests(&mut self) {
        let (requests, storage) = (&mut self.snapshot_requests, &self.context.storage);
        if !storage.is_space_exhausted() {
            *requests = SnapshotRequests::default();
            return;
        }
        // A blocked log could not record the deletion.
        let mut replicas = self.replicas.by_group.values();
        if storage.get_health().is_log_blocked || !replicas.any(|replica| replica.can_request_snapshot()) {
            return;
        }
        requests.tick_count += 1;
        let first_delay_ticks = FIRST_REQUEST_TIMEOUTS * u64::from(self.context.election_ticks);
        if requests.tick_count < first_delay_ticks << requests.request_count {
            return;
        }
        *requests = SnapshotRequests { request_count: requests.request_count + 1, tick_count: 0 };
        let replicas = self.replicas.by_group.values_mut().filter(|replica| replica.can_request_snapshot());
        let largest = replicas.max_by_key(|replica| storage.estimate_disk_bytes(&replica.core.store_id.get_spaces()));
        if let Some(replica) = largest {
            let group_id = replica.core.group_id;
            tracing::warn!(%group_id, "the disk has no space for the entries of the group; requesting a snapshot");
            replica.request_snapshot();
        }
    }
}
