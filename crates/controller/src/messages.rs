//! The messages between an agent and the controller, and between agents.

use crate::agent::{ClusterSummary, Conflict};
use crate::versioned_map::MapDelta;
use crate::{DiskSpace, HostedReplica, LedGroup, RepairTimeouts, ThreadUsage};
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, Degradation, GroupId, GroupRequest, GroupResponse, LogIndex, MapPosition, NodeId,
    NodeRecord, PeerAddress, Term, decode, encode,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, time::Duration};

/// What the controller needs, besides the position of a node's map, to decide whether it answers that node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeHistory {
    pub peer_address: PeerAddress,
    /// Those of the node's map.
    pub controller_members: Vec<NodeId>,
    /// The node has replicas, or is a data node of its own map.
    pub can_have_replicas: bool,
}

/// A node's state. Its first report registers it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub node: NodeRecord,
    pub map_position: MapPosition,
    /// Identifies the history in which the node got its replicas and `removed_nodes`.
    pub membership_position: MapPosition,
    pub history: NodeHistory,
    pub disk: DiskSpace,
    pub usage: ThreadUsage,
    /// The node's process is shutting down cleanly. Only its first shard says so.
    pub is_stopping: bool,
    pub groups: Vec<LedGroup>,
    /// Nodes that an operator removed, and that the reporter's map does not show as removed.
    pub removed_nodes: Vec<NodeId>,
}

/// What a node already knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Watch {
    pub history: NodeHistory,
    pub node_id: NodeId,
    pub map_position: MapPosition,
    pub is_fully_replicated: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ControllerRequest {
    /// Answered by `Update`.
    Report(Report),
    /// Answered by `Update`, once there is a change or after a timeout.
    Watch(Watch),
    /// Answered by `Catalog`.
    Catalog(CatalogRequest),
    /// Answered by `Drain`.
    Drain { node_id: NodeId, is_draining: bool },
    /// Answered by `RepairTimeouts`.
    SetRepairTimeouts(RepairTimeouts),
    #[cfg(feature = "next-version")]
    NextVersionReport(Report),
}

impl ControllerRequest {
    /// Returns the request in `bytes`, with the variants of all format versions converted to one.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let request = decode(bytes).ok()?;
        #[cfg(feature = "next-version")]
        if let Self::NextVersionReport(report) = request {
            return Some(Self::Report(report));
        }
        Some(request)
    }

    pub fn to_group_request(&self) -> GroupRequest {
        GroupRequest::Internal(encode(self))
    }
}

/// Returns the request that makes the controller group execute `request`. Its response goes to
/// [`crate::Agent::handle_catalog_response`].
pub fn encode_catalog_request(request: CatalogRequest) -> GroupRequest {
    ControllerRequest::Catalog(request).to_group_request()
}

/// Returns whether `request` to the controller group asks for the map. The controller compares the histories itself,
/// because its answer replaces a map that a rollback has abandoned.
pub fn is_map_request(request: &GroupRequest) -> bool {
    let GroupRequest::Internal(bytes) = request else { return false };
    matches!(ControllerRequest::from_bytes(bytes), Some(ControllerRequest::Report(_) | ControllerRequest::Watch(_)))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Update {
    pub map_position: MapPosition,
    pub delta: Option<MapDelta>,
    /// Groups for the receiver to create. Each id occurs in at most one update ever.
    pub created_groups: Vec<GroupId>,
    pub is_fully_replicated: bool,
    /// Every active group has a leader that reports.
    pub is_available: bool,
    pub report_interval: Duration,
    /// A node that leads more load reports at the shortest interval.
    pub frequent_report_load: f64,
    /// The nodes that are not registered because of their history.
    pub refused_addresses: Vec<PeerAddress>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ControllerResponse {
    Update(Update),
    Catalog {
        response: CatalogResponse,
        map_version: u64,
    },
    /// A drain that has begun comes with the reason why it waits, if it does.
    Drain(Result<Option<String>, String>),
    /// A description of the timeouts that now apply.
    RepairTimeouts(Result<String, String>),
}

impl ControllerResponse {
    pub fn from_group_response(response: &GroupResponse) -> Option<Self> {
        match response {
            GroupResponse::Internal(bytes) => decode(bytes).ok(),
            _ => None,
        }
    }
}

/// A message between agents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub sender_id: NodeId,
    pub sender_address: PeerAddress,
    /// It is 0 while the sender waits for a cluster.
    pub cluster_id: u64,
    /// The version that the sender can serve.
    pub map_version: u64,
    /// The sender's process stores no data.
    pub is_from_gateway: bool,
    pub body: PeerMessage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// Carries only the envelope.
    Hello {
        needs_reply: bool,
    },
    PullMap {
        known_position: MapPosition,
    },
    Map(MapDelta),
    Query {
        call_id: u64,
        query: Query,
    },
    Answer {
        call_id: u64,
        answer: Answer,
    },
    /// A waiting node has noted the receiver among many others, and needs no further `Hello` for this long.
    DelayPing(Duration),
    /// Asks for the envelope of the node that the sender reaches at `address`. Answered by `ProbeReply`.
    Probe {
        nonce: u64,
        address: PeerAddress,
    },
    ProbeReply {
        nonce: u64,
        address: PeerAddress,
        /// The sender's map has a data node outside the receiver's process.
        has_other_data_node: bool,
    },
    /// Ends the reservations of an `init` request that has failed.
    Release {
        cluster_id: u64,
    },
    /// A waiting node asks for its first map. Answered by `Map` or `JoinRefusal`.
    Join {
        /// Its join addresses do not rule out that the receiver's cluster was replaced.
        has_weak_evidence: bool,
    },
    JoinRefusal(String),
    /// The sender is a cluster of one node, whose join addresses name no other.
    Standalone,
    /// The sender is in another cluster than the receiver.
    OtherCluster {
        summary: ClusterSummary,
        needs_reply: bool,
    },
    /// The sender, which is in the receiver's cluster, is in contact with the conflicting cluster `cluster_id`.
    Conflict {
        cluster_id: u64,
        conflict: Conflict,
    },
    /// A shard whose map is at this position asks its shard 0 to leave the rejoining state. Answered by `Activated`.
    Activate(MapPosition),
    /// Shard 0 has durably left that state. The delta is what the receiver's map lacks.
    Activated(Option<MapDelta>),
    /// Another shard has found that the process runs on a copy from before its cluster grew.
    OldCopy,
    /// The controller, whose map is at this position, does not register the receiver.
    RegistrationRefusal(MapPosition),
}

/// A part of an admin request, for one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Query {
    /// Asks a waiting node to take part in no bootstrap of another cluster for a while.
    Reserve { cluster_id: u64 },
    /// Answered by `Description`.
    Describe,
    /// Starts a checksum in each of these groups that the node leads. Answered by `Description`.
    StartChecksums(Vec<GroupId>),
    /// Answered by `Removed` once the removal is durable.
    Remove(Vec<NodeId>),
    /// Answered by `Clock` or `PreciseClock`.
    ReadClock,
    /// Declares the disk current, if the receiver is still the process with this nonce. Answered by `Description`.
    TrustDisk { process_nonce: u64 },
    /// Restarts the group from the receiver's replica, if its log still ends there. Answered by `Description`.
    RecoverGroup { group_id: GroupId, last_position: (Term, LogIndex) },
    /// Answered by `Survivors`. It is sent from [`crate::DAMAGED_SURVIVOR_FORMAT_VERSION`] on.
    DescribeSurvivors,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// The node is reserved for the sender. `addresses` are the nodes that have contacted it.
    Reserved {
        node: NodeRecord,
        addresses: Vec<PeerAddress>,
        join_addresses: BTreeSet<PeerAddress>,
    },
    /// The node is reserved for the initiator at this address.
    ReservedElsewhere(PeerAddress),
    InCluster,
    Description(NodeDescription),
    Removed,
    Clock {
        machine: String,
        reading: crate::agent::ClockReading,
    },
    Survivors {
        description: NodeDescription,
        /// The groups that can be recovered from the node's replicas although those have lost keys.
        recoverable_group_ids: Vec<GroupId>,
        /// Those of them that the node leads, and whose other voters have lost the same keys.
        led_group_ids: Vec<GroupId>,
    },
    /// Replaces `Clock` since format version 10. `unix_time` has the full resolution, steps included.
    PreciseClock {
        machine: String,
        reading: crate::agent::ClockReading,
        unix_time: std::time::Duration,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeDescription {
    pub node_id: NodeId,
    pub disk: DiskSpace,
    pub groups: Vec<LedGroup>,
    pub replicas: Vec<HostedReplica>,
    pub degradation: Option<Degradation>,
    pub is_clock_unsynchronized: bool,
    /// The node runs on a copy from before its cluster grew, so it describes no group and no replica.
    pub is_old_copy: bool,
    /// One of these must answer the node before it accepts the unknown nodes that contact it. The node's own id means
    /// [`Self::has_newer_unknown_peer`] instead, since the released format has no field for that.
    pub awaited_known_nodes: Vec<NodeId>,
    /// Differs between the starts of the node.
    pub process_nonce: u64,
    pub map_version: u64,
    /// See [`crate::LocalNode::find_disk_objection`].
    pub disk_objection: Option<String>,
    pub versions: crate::NodeVersions,
}

impl NodeDescription {
    /// Returns whether an unknown node has shown the node a newer map, which it has not taken.
    pub fn has_newer_unknown_peer(&self) -> bool {
        self.awaited_known_nodes.contains(&self.node_id)
    }
}
