//! What an [`crate::Agent`] needs from its node, and what it asks the node to do.

use crate::AdminResult;
use bytes::Bytes;
use coppicedb_protocol::{
    ClusterMap, ClusterSettings, Effect, GroupId, GroupLoad, GroupRequest, LogIndex, NodeId, NodeRecord, PeerAddress,
    SurvivorStatus, Term,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// The identity and command-line settings of a node.
#[derive(Clone, Debug)]
pub struct AgentConfig {
    /// This node, with [`NodeState::Up`].
    pub node: NodeRecord,
    /// Peer addresses of other nodes. The list may be empty, and may contain this node's own address.
    pub join_addresses: Vec<PeerAddress>,
    /// The settings of the cluster if this node bootstraps it.
    pub cluster_settings: ClusterSettings,
    /// Reads the wall clock, which only time to live depends on.
    pub read_unix_seconds: fn() -> u64,
    /// Reads the same clock at its full resolution, for the bounds of restore points.
    pub read_unix_time: fn() -> std::time::Duration,
    /// Returns the maximum error of the wall clock, or `None` if no time service has synchronized it.
    pub read_clock_error: fn() -> Option<std::time::Duration>,
    /// Returns the latest Unix time that the wall clock may confirm for time to live, as after a jump across a restart.
    pub read_max_confirmed_seconds: fn() -> u64,
}

/// A group that a node leads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedGroup {
    /// The group, which may be [`GroupId::CONTROLLER`].
    pub id: GroupId,
    /// The leader's term.
    pub term: Term,
    /// The nodes of the voters, in any order.
    pub voters: Vec<NodeId>,
    /// The voters, the leader included, that are reachable, have rejoined, have no lost key and hold the recent entries.
    pub healthy_voters: Vec<NodeId>,
    /// The voters whose disks are full. They serve reads, and do not count towards full replication.
    pub full_voters: Vec<NodeId>,
    /// The default for the controller group.
    pub load: GroupLoad,
}

/// A replica that a node hosts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostedReplica {
    /// The replica's group.
    pub group_id: GroupId,
    /// The nodes that must still answer this restarted replica before it votes.
    pub awaited_nodes: Vec<NodeId>,
    /// Whether the replica has known no leader, or has led without committing its entries, for several seconds.
    pub is_stalled: bool,
    /// The log index and value of the latest checksum of the replica's data.
    pub checksum: Option<(LogIndex, u64)>,
    /// Whether a later checksum is in progress.
    pub is_hashing: bool,
    /// Its suitability for a recovery of the group.
    pub survivor: SurvivorStatus,
}

/// The space of a node's data disk. The shards of a process report equal shares of its capacity and free space. A
/// capacity of 0 means that it is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct DiskSpace {
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// The space of the node's own files. Other programs can use the rest of the volume.
    pub used_bytes: u64,
    /// The data from before the conversion of the store is still on the volume.
    pub has_kept_store: bool,
    /// The node has discarded a copy that filled the disk, and refuses it until there is more space.
    pub is_refusing_copies: bool,
}

/// The recent use of the thread that runs a node's turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadUsage {
    /// The fraction of the time that turns took.
    pub utilization: f64,
    /// The work that a second of turns did. Only its ratio to that of other nodes has a meaning.
    pub capacity: f64,
}

/// The present state of the agent's own node.
pub trait LocalNode {
    /// Returns the groups that the node leads and is ready to serve. Called about ten times a second.
    fn list_led_groups(&self) -> Vec<LedGroup>;

    /// Returns all the node's replicas. Called only for admin requests.
    fn list_replicas(&self) -> Vec<HostedReplica>;

    /// Returns whether the group can be recovered from the node's replica, without the keys that it has lost.
    fn can_recover_damaged_replica(&self, _group_id: GroupId) -> bool {
        false
    }

    /// Returns whether the node's replica is the group's Raft leader, and has lost keys that every other voter has lost too.
    fn leads_with_irreparable_loss(&self, _group_id: GroupId) -> bool {
        false
    }

    /// Returns the nodes that the node's replicas have as members of their groups.
    fn list_replica_peers(&self) -> BTreeSet<NodeId>;

    /// Returns why the disk is known to be old or incomplete, if it is.
    fn find_disk_objection(&self) -> Option<String>;

    /// Returns the space of the data disk.
    fn get_disk_space(&self) -> DiskSpace;
}

/// From this format version on, a group can be recovered from a replica that has lost items.
pub const DAMAGED_SURVIVOR_FORMAT_VERSION: u32 = 10;

/// Something that an agent asks its node to do. The node executes outputs in order.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum AgentOutput {
    /// Delivers `message` to [`crate::Agent::handle_message`] on the node at `address`, whatever its cluster id. The
    /// message may be lost. `address` is never the node's own. With `needs_reply`, silence makes the path suspect.
    Send { address: PeerAddress, message: Bytes, needs_reply: bool },
    /// A query to the node at this address has timed out, so the path is suspect even if that node's frames arrive.
    SuspectPath(PeerAddress),
    /// Sends an idempotent request to the leader of `group_id`. The node retries it for `timeout`, and passes the
    /// result to [`crate::Agent::handle_call_result`] exactly once.
    Call { call_id: u64, group_id: GroupId, request: GroupRequest, timeout: Duration },
    /// Replaces the node's copy of the map. Its `cluster_id` and `version` go into every frame. Groups move towards
    /// their `target_members`, and restarted replicas do not wait for [`crate::Agent::iterate_removed_nodes`].
    PublishMap(Arc<ClusterMap>),
    /// Replaces the durable record that the next start passes to [`crate::Agent::new`]. The node calls
    /// [`crate::Agent::handle_persisted`] once it is durable. At most one is in progress.
    Persist(Bytes),
    /// Replaces a second such record, which has the later changes of the map. Its completion is not reported.
    PersistChanges(Bytes),
    /// Creates the group with this node as its only voter, unless the node already has a replica of it.
    CreateGroup(GroupId),
    /// Makes every replica of a group that the node leads compute its checksum at one log index.
    StartChecksum(GroupId),
    /// Lets the rejoining replicas go on without the members that have not answered, unless there is an objection.
    TrustDisk,
    /// Makes the replica the group's only voter, if its log still ends at `last_position`. It logs `controller_effect`,
    /// or else the effect that makes a data group settle.
    RecoverGroup { group_id: GroupId, last_position: (Term, LogIndex), controller_effect: Option<Effect> },
    /// Raises the format version of the node's directory, from which its frames spread it.
    RaiseFormatVersion(u32),
    /// Answers [`crate::Agent::handle_admin_request`].
    AdminResponse { request_id: u64, result: AdminResult },
}
