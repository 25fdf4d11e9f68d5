//! Decides whether a new replica fits on a node's volume. The planner and `status` both use this rule.
//!
//! Invariant: a copy is admitted only if its volume keeps its headroom once all arriving replicas are complete. A full
//! volume would impair every group that already has a replica on it.

use crate::DiskSpace;
use coppicedb_protocol::{ClusterMap, GroupId, NodeId};
use rustc_hash::FxHashMap;

/// The part of a volume that copies leave free.
const HEADROOM_PERCENT: u64 = 15;
/// The disk space of a replica, with its compactions, relative to its item bytes.
const SPACE_AMPLIFICATION: u64 = 2;

/// The item bytes of the replicas that each process is about to receive. The shards of a process share one volume.
pub(crate) struct ArrivingBytes {
    by_process: FxHashMap<NodeId, u64>,
}

impl ArrivingBytes {
    pub fn new(map: &ClusterMap, get_size_bytes: impl Fn(GroupId) -> u64) -> Self {
        let mut arriving_bytes = Self { by_process: FxHashMap::default() };
        for group in map.groups.values() {
            let node_ids = group.target_members.iter().filter(|node_id| !group.members.contains(node_id));
            for node in node_ids.filter_map(|node_id| map.nodes.get(node_id)) {
                arriving_bytes.add_copy(node.process_id, get_size_bytes(group.id));
            }
        }
        arriving_bytes
    }

    pub fn add_copy(&mut self, process_id: NodeId, size_bytes: u64) {
        *self.by_process.entry(process_id).or_default() += size_bytes;
    }

    /// Returns whether `disk`, the volume of `process_id`, can also take a replica of `size_bytes` item bytes. A group
    /// without items, such as the controller's, fits on any volume.
    pub fn can_admit_copy(&self, process_id: NodeId, disk: DiskSpace, size_bytes: u64) -> bool {
        if size_bytes == 0 || disk.capacity_bytes == 0 {
            return true;
        }
        let item_bytes = size_bytes.saturating_add(self.by_process.get(&process_id).copied().unwrap_or(0));
        let disk_bytes = item_bytes.saturating_mul(SPACE_AMPLIFICATION);
        disk.has_space_for(disk_bytes) && disk.free_bytes - disk_bytes >= disk.capacity_bytes / 100 * HEADROOM_PERCENT
    }
}
