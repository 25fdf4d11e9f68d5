//! Decides whether a new replica fits on a node's volume. The planner and `status` both use this rule.
//!
//! Invariant: a copy is admitted only if its volume keeps its headroom once all arriving replicas are complete. A full
//! volume would impair every group that already has a replica on it.

use super::Observations;
use crate::DiskSpace;
use coppicedb_protocol::{ClusterMap, GroupId, NodeId, NodeRecord, NodeState};
use rustc_hash::FxHashMap;

/// The part of a process's usable space, which is its own files and the free space, that copies leave free.
const HEADROOM_PERCENT: u64 = 15;
/// Merges make the measured space of a replica swing by about this factor.
const AMPLIFICATION_MARGIN: f64 = 1.1;
/// A higher measured amplification comes from files that do not grow with the items, such as the log of a small node.
const MAX_AMPLIFICATION: f64 = 2.0;

/// The space of one process's volume, and the item bytes of its replicas.
#[derive(Clone, Copy, Default)]
pub(super) struct VolumeUsage {
    /// It is 0 if the space is unknown.
    pub usable_bytes: u64,
    free_bytes: u64,
    shard_count: u64,
    resident_bytes: u64,
    arriving_bytes: u64,
}

impl VolumeUsage {
    /// Returns the item bytes once every group has reached its target.
    pub fn get_planned_bytes(&self) -> u64 {
        self.resident_bytes + self.arriving_bytes
    }
}

/// The replicas that each process has, and is about to receive. The shards of a process share one volume.
pub(crate) struct Volumes {
    by_process: FxHashMap<NodeId, VolumeUsage>,
    /// The disk space of a replica relative to its item bytes, as measured over the whole cluster.
    pub(super) amplification: f64,
}

impl Volumes {
    pub fn new(
        map: &ClusterMap,
        get_disk: impl Fn(NodeId) -> DiskSpace,
        get_size_bytes: impl Fn(GroupId) -> u64,
    ) -> Self {
        let mut by_process = FxHashMap::<_, VolumeUsage>::default();
        // The last report of a down node still has the files of the replicas that have been rebuilt elsewhere.
        let get_used_bytes =
            |node: &NodeRecord| if node.state == NodeState::Down { 0 } else { get_disk(node.id).used_bytes };
        let mut used_bytes = 0;
        for node in map.nodes.values().filter(|node| node.state != NodeState::Removed && !node.is_gateway_only) {
            let (usage, disk) = (by_process.entry(node.process_id).or_default(), get_disk(node.id));
            usage.usable_bytes += disk.get_usable_bytes();
            usage.free_bytes += disk.free_bytes;
            usage.shard_count += 1;
            used_bytes += get_used_bytes(node);
        }
        let mut measured_item_bytes = 0;
        for group in map.groups.values() {
            let size_bytes = get_size_bytes(group.id);
            for node in group.target_members.iter().filter_map(|node_id| map.nodes.get(node_id)) {
                let usage = by_process.entry(node.process_id).or_default();
                if group.members.contains(&node.id) {
                    usage.resident_bytes += size_bytes;
                    measured_item_bytes += if get_used_bytes(node) > 0 { size_bytes } else { 0 };
                } else {
                    usage.arriving_bytes += size_bytes;
                }
            }
        }
        let amplification = match measured_item_bytes {
            0 => MAX_AMPLIFICATION,
            _ => (AMPLIFICATION_MARGIN * used_bytes as f64 / measured_item_bytes as f64).min(MAX_AMPLIFICATION),
        };
        Self { by_process, amplification }
    }

    pub(super) fn from_observations(map: &ClusterMap, observations: &Observations) -> Self {
        let get_size_bytes = |group_id| observations.groups.get(&group_id).map_or(0, |group| group.load.size_bytes);
        Self::new(map, |node_id| observations.get_disk(node_id), get_size_bytes)
    }

    pub(super) fn get_usage(&self, process_id: NodeId) -> VolumeUsage {
        self.by_process.get(&process_id).copied().unwrap_or_default()
    }

    pub fn add_copy(&mut self, process_id: NodeId, size_bytes: u64) {
        self.by_process.entry(process_id).or_default().arriving_bytes += size_bytes;
    }

    fn estimate_disk_bytes(&self, item_bytes: u64) -> u64 {
        (item_bytes as f64 * self.amplification) as u64
    }

    /// Returns whether a shard of `process_id` with `disk` can also take a replica of `size_bytes` item bytes. A group
    /// without items, such as the controller's, fits on any volume.
    pub fn can_admit_copy(&self, process_id: NodeId, disk: DiskSpace, size_bytes: u64) -> bool {
        if size_bytes == 0 || disk.capacity_bytes == 0 {
            return true;
        }
        let usage = self.get_usage(process_id);
        let required_bytes = self.estimate_disk_bytes(size_bytes.saturating_add(usage.arriving_bytes));
        // Replicas that were just copied or compacted take less space than they will.
        let peak_used_bytes = self.estimate_disk_bytes(usage.resident_bytes);
        let free_bytes = usage.free_bytes.min(usage.usable_bytes.saturating_sub(peak_used_bytes));
        // Each shard keeps its reserve within its own share of the free space.
        disk.has_space_for(required_bytes / usage.shard_count.max(1))
            && free_bytes >= required_bytes.saturating_add(usage.usable_bytes / 100 * HEADROOM_PERCENT)
    }
}
