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

/// The item bytes of the replicas on one volume.
#[derive(Clone, Copy, Default)]
struct VolumeUsage {
    resident_bytes: u64,
    arriving_bytes: u64,
}

/// The replicas that each process has, and is about to receive. The shards of a process share one volume.
pub(crate) struct Volumes {
    by_process: FxHashMap<NodeId, VolumeUsage>,
}

impl Volumes {
    pub fn new(map: &ClusterMap, get_size_bytes: impl Fn(GroupId) -> u64) -> Self {
        let mut by_process = FxHashMap::<_, VolumeUsage>::default();
        for group in map.groups.values() {
            for node in group.target_members.iter().filter_map(|node_id| map.nodes.get(node_id)) {
                let usage = by_process.entry(node.process_id).or_default();
                if group.members.contains(&node.id) {
                    usage.resident_bytes += get_size_bytes(group.id);
                } else {
                    usage.arriving_bytes += get_size_bytes(group.id);
                }
            }
        }
        Self { by_process }
    }

    pub fn add_copy(&mut self, process_id: NodeId, size_bytes: u64) {
        self.by_process.entry(process_id).or_default().arriving_bytes += size_bytes;
    }

    /// Returns whether `disk`, the volume of `process_id`, can also take a replica of `size_bytes` item bytes. A group
    /// without items, such as the controller's, fits on any volume.
    pub fn can_admit_copy(&self, process_id: NodeId, disk: DiskSpace, size_bytes: u64) -> bool {
        if size_bytes == 0 || disk.capacity_bytes == 0 {
            return true;
        }
        let usage = self.by_process.get(&process_id).copied().unwrap_or_default();
        let required_bytes = size_bytes.saturating_add(usage.arriving_bytes).saturating_mul(SPACE_AMPLIFICATION);
        // Replicas that were just copied or compacted take less space than they will.
        let peak_used_bytes = usage.resident_bytes.saturating_mul(SPACE_AMPLIFICATION);
        let free_bytes = disk.free_bytes.min(disk.capacity_bytes.saturating_sub(peak_used_bytes));
        disk.has_space_for(required_bytes)
            && free_bytes >= required_bytes.saturating_add(disk.capacity_bytes / 100 * HEADROOM_PERCENT)
    }
}
