//! Decides where groups, replicas, leaders and leaves should be. It only reads the map and the observations.
//!
//! Invariant: every optional move lowers a cost that no other move raises, so nothing moves back and forth.

mod absences;
mod blocked_copies;
mod byte_shares;
mod capacity;
mod layout;
mod leaders;
mod load;
mod noise;
mod placement;
mod shards;
mod substitutes;
mod successors;
mod volumes;

pub use absences::Absences;
pub(crate) use absences::list_zone_outage_nodes;
pub use load::LoadBalancer;
pub use placement::{PlacementMove, plan_placement};
pub(crate) use volumes::Volumes;

use crate::{DiskSpace, ThreadUsage};
use coppicedb_protocol::{ClusterMap, GroupId, GroupLoad, MonotonicTime, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};

/// The reserve of a node on a volume that other programs have filled. Only a volume of under ten times this has less.
const MIN_RESERVE_BYTES: u64 = 512 << 20;
const MAX_RESERVE_BYTES: u64 = 2 << 30;

/// What the nodes have recently reported. It is not replicated.
#[derive(Clone, Debug, Default)]
pub struct Observations {
    /// One entry for each node of the map.
    pub nodes: FxHashMap<NodeId, NodeObservation>,
    /// The groups whose leaders report.
    pub groups: FxHashMap<GroupId, GroupObservation>,
    /// The nodes that have not reported to this controller yet, so that their free space is unknown.
    pub unreported_nodes: FxHashSet<NodeId>,
    /// The down nodes that are expected to return, and the moves that replace down nodes.
    pub absences: Absences,
}

/// The latest report of a node.
#[derive(Clone, Debug, Default)]
pub struct NodeObservation {
    /// The time of the report, or the start of the controller's leadership.
    pub reported_at: MonotonicTime,
    /// Its data disk.
    pub disk: DiskSpace,
    /// The use of its thread.
    pub usage: ThreadUsage,
    /// The time of the first of the consecutive reports in which it was degraded.
    pub degraded_at: Option<MonotonicTime>,
    /// It has been down for the replacement timeout, or another node has its address.
    pub is_lost: bool,
}

/// The latest report of a group's leader.
#[derive(Clone, Debug, Default)]
pub struct GroupObservation {
    /// Its traffic and size.
    pub load: GroupLoad,
    /// Every voter is healthy.
    pub is_healthy: bool,
    /// The voters whose disks are full. A group with one is not healthy.
    pub full_voters: Vec<NodeId>,
    /// The voters that are silent, incomplete or behind.
    pub lagging_voters: Vec<NodeId>,
}

impl Observations {
    fn get_disk(&self, node_id: NodeId) -> DiskSpace {
        self.nodes.get(&node_id).map(|node| node.disk).unwrap_or_default()
    }

    /// Returns whether every node that can receive replicas has reported, so that the shares of bytes are known.
    fn has_all_reports(&self, map: &ClusterMap) -> bool {
        !self.unreported_nodes.iter().filter_map(|id| map.nodes.get(id)).any(|node| node.can_receive_replicas())
    }
}

impl DiskSpace {
    /// Returns the space that the node can use. Fractions of `capacity_bytes` would depend on other programs' files.
    fn get_usable_bytes(self) -> u64 {
        self.used_bytes.saturating_add(self.free_bytes).min(self.capacity_bytes)
    }

    fn get_reserve_bytes(self) -> u64 {
        (self.get_usable_bytes() / 10).clamp(MIN_RESERVE_BYTES.min(self.capacity_bytes / 10), MAX_RESERVE_BYTES)
    }

    fn is_nearly_full(self) -> bool {
        self.free_bytes < self.get_reserve_bytes()
    }

    /// The factor of 2 is the hysteresis between shedding and receiving.
    fn has_space_for(self, size_bytes: u64) -> bool {
        let required_bytes = size_bytes.saturating_add(2 * self.get_reserve_bytes());
        self.capacity_bytes == 0 || (self.free_bytes >= required_bytes && !self.is_refusing_copies)
    }
}
