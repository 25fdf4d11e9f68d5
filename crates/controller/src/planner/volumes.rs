//! Decides whether a new replica fits on a node's volume. The planner and `status` both use this rule.
//!
//! Invariant: a copy is admitted only if its volume keeps its headroom once all arriving replicas are complete. A full
//! volume would impair every group that already has a replica on it.

use crate::DiskSpace;
use coppicedb_protocol::{ClusterMap, GroupId, NodeId, NodeState};
use rustc_hash::FxHashMap;

/// The part of a process's usable space, which is its own files and the free space, that copies leave free.
const HEADROOM_PERCENT: u64 = 15;
/// The disk space of a replica, with its compactions, relative to its item bytes.
const SPACE_AMPLIFICATION: u64 = 2;

/// The space of one process's volume, and the item bytes of its replicas.
#[derive(Clone, Copy, Default)]
struct VolumeUsage {
    usable_bytes: u64,
    free_bytes: u64,
    shard_count: u64,
    resident_bytes: u64,
    arriving_bytes: u64,
}

/// The replicas that each process has, and is about to receive. The shards of a process share one volume.
pub(crate) struct Volumes {
    by_process: FxHashMap<NodeId, VolumeUsage>,
}

impl Volumes {
    pub fn new(
        map: &ClusterMap,
        get_disk: impl Fn(NodeId) -> DiskSpace,
        get_size_bytes: impl Fn(GroupId) -> u64,
    ) -> Self {
        let mut by_process = FxHashMap::<_, VolumeUsage>::default();
        for node in map.nodes.values().filter(|node| node.state != NodeState::Removed) {
            let (usage, disk) = (by_process.entry(node.process_id).or_default(), get_disk(node.id));
            usage.usable_bytes += disk.get_usable_bytes();
            usage.free_bytes += disk.free_bytes;
            usage.shard_count += 1;
        }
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

    /// Returns whether a shard of `process_id` with `disk` can also take a replica of `size_bytes` item bytes. A group
    /// without items, such as the controller's, fits on any volume.
    pub fn can_admit_copy(&self, process_id: NodeId, disk: DiskSpace, size_bytes: u64) -> bool {
        if size_bytes == 0 || disk.capacity_bytes == 0 {
            return true;
        }
        let usage = self.by_process.get(&process_id).copied().unwrap_or_default();
        let required_bytes = size_bytes.saturating_add(usage.arriving_bytes).saturating_mul(SPACE_AMPLIFICATION);
        // Replicas that were just copied or compacted take less space than they will.
        let peak_used_bytes = usage.resident_bytes.saturating_mul(SPACE_AMPLIFICATION);
        let free_bytes = usage.free_bytes.min(usage.usable_bytes.saturating_sub(peak_used_bytes));
        // Each shard keeps its reserve within its own share of the free space.
        disk.has_space_for(required_bytes / usage.shard_count.max(1))
            && free_bytes >= required_bytes.saturating_add(usage.usable_bytes / 100 * HEADROOM_PERCENT)
    }
}
