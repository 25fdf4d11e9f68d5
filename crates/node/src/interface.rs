//! The configuration, output, errors and metrics of a [`crate::Node`].

use coppicedb_budget::{Budget, BudgetStatistics};
use coppicedb_controller::{AdminResult, PlannerConfig};
use coppicedb_network::{BatchingConfig, PeerCounters};
use coppicedb_partition::PartitionConfig;
use coppicedb_protocol::{
    ClientResult, ClusterSettings, DecodeError, Degradation, NodeId, PartitionCounters, PeerAddress,
};
use coppicedb_replica::{ReplicaConfig, ReplicaStatistics};
use coppicedb_router::{RouterConfig, RouterCounters};
use coppicedb_storage::{CheckpointJob, LogJob, PrefetchJob, StorageError, StorageStatistics};
use std::time::Duration;

pub use coppicedb_protocol::REQUEST_TIMEOUT;

/// The identity and settings of a node. Any of them can change between restarts.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The address at which peers reach this node.
    pub peer_address: PeerAddress,
    /// The URL at which clients reach this node.
    pub api_url: String,
    /// Peer addresses of other nodes. The list may contain this node's own address.
    pub join_addresses: Vec<PeerAddress>,
    /// The id of the first of the nodes that run in this process, or `None` for that node itself.
    pub process_id: Option<NodeId>,
    /// The node's index among those nodes.
    pub shard_index: u32,
    /// Replicas of one group avoid nodes with the same machine.
    pub machine: String,
    /// Replicas of one group avoid nodes with the same zone.
    pub zone: String,
    /// The node hosts no replica and is never a relay.
    pub is_gateway_only: bool,
    /// The history that an operator has started by a rollback of all disks.
    pub history: Option<DeclaredHistory>,
    /// The node's memory budget. The Raft logs and the requests in flight each get at most an eighth, whatever
    /// `replica` and `router` allow. The indexes of retry records take up to a quarter, from the item cache.
    pub memory_bytes: u64,
    /// The settings of the cluster if this node bootstraps it.
    pub settings: ClusterSettings,
    /// Settings of data group leaders.
    pub partition: PartitionConfig,
    /// Where the controller plans, if this node leads it.
    pub planner: PlannerConfig,
    /// Timeouts and limits of replication.
    pub replica: ReplicaConfig,
    /// Timeouts and limits of routing.
    pub router: RouterConfig,
    /// When frames are delayed or sent through the grid.
    pub batching: BatchingConfig,
    /// The budget of the process, whose shards must share the origin of their clocks. With `None`, the node has its own.
    pub budget: Option<Budget>,
    /// What the peers of the process's shards think of their speed. With `None`, the node is judged alone.
    pub shared_verdicts: Option<crate::SharedVerdicts>,
    /// Reads the wall clock for time to live. By default it reads 0, so that nothing expires.
    pub read_unix_seconds: fn() -> u64,
    /// Reads the same clock at its full resolution, for the bounds of restore points.
    pub read_unix_time: fn() -> Duration,
    /// Returns the maximum error of the wall clock, or `None` if no time service has synchronized it.
    pub read_clock_error: fn() -> Option<Duration>,
    /// Returns the latest Unix time that the wall clock may confirm for time to live, as after a jump across a restart.
    pub read_max_confirmed_seconds: fn() -> u64,
}

impl NodeConfig {
    /// Returns the defaults for a node on a machine of its own.
    pub fn new(peer_address: PeerAddress) -> Self {
        Self {
            api_url: String::new(),
            join_addresses: Vec::new(),
            process_id: None,
            shard_index: 0,
            machine: peer_address.to_string(),
            zone: String::new(),
            is_gateway_only: false,
            history: None,
            memory_bytes: 2 << 30,
            settings: ClusterSettings::default(),
            partition: PartitionConfig::default(),
            planner: PlannerConfig::default(),
            replica: ReplicaConfig { log_memory_bytes: usize::MAX, ..ReplicaConfig::default() },
            router: RouterConfig::default(),
            batching: BatchingConfig::default(),
            budget: None,
            shared_verdicts: None,
            read_unix_seconds: || 0,
            read_unix_time: Duration::default,
            read_clock_error: || Some(Duration::ZERO),
            read_max_confirmed_seconds: || u64::MAX,
            peer_address,
        }
    }
}

/// What the runtime must do after a turn. [`crate::Node::finish_turn`] appends, and the runtime drains.
#[derive(Default)]
pub struct Output {
    /// Frames for peers, to be sent in order.
    pub frames: Vec<(PeerAddress, Vec<u8>)>,
    /// Messages for [`crate::Shard::handle_message`], by shard index. One for a shard that does not run is dropped.
    pub shard_messages: Vec<(u8, crate::ShardMessage)>,
    /// The results of [`crate::Node::submit_request`], by token.
    pub responses: Vec<(u64, ClientResult)>,
    /// The results of [`crate::Node::submit_admin_request`], by token.
    pub admin_responses: Vec<(u64, AdminResult)>,
    /// Jobs for the log worker, whose events go to [`crate::Node::handle_storage_event`].
    pub log_jobs: Vec<LogJob>,
    /// Jobs for the checkpoint worker, whose events go to [`crate::Node::handle_storage_event`].
    pub checkpoint_jobs: Vec<CheckpointJob>,
    /// Reads to run concurrently, whose events go to [`crate::Node::handle_storage_event`].
    pub prefetch_jobs: Vec<PrefetchJob>,
}

/// A failure after which the node must stop without sending anything.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeError {
    /// The disk or the engine failed. After [`StorageError::Damaged`], the replicas must be rebuilt from peers.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The stored copy of the cluster map has a valid checksum and an unknown format.
    #[error("cannot decode the stored cluster map: {0}")]
    StoredMap(#[from] DecodeError),
}

/// Counters since the node was opened, and current sizes.
#[derive(Clone, Debug, Default)]
pub struct NodeMetrics {
    /// Events in the groups that the node has led.
    pub partition: PartitionCounters,
    /// Redirects, retries and recoveries.
    pub router: RouterCounters,
    /// Raft activity.
    pub replica: ReplicaStatistics,
    /// Syncs, reads and sizes.
    pub storage: StorageStatistics,
    /// Frames and messages.
    pub peers: PeerCounters,
    /// The background work of the whole process.
    pub budget: BudgetStatistics,
    /// How long the node's inputs wait for a turn, which is the signal of flow control.
    pub turn_delay: Duration,
    /// Client requests that wait for a credit.
    pub waiting_request_count: usize,
    /// The median time that frames from peers spend in queues.
    pub queueing_delay: Duration,
    /// See [`crate::Node::measure_oldest_intent_age`].
    pub oldest_intent_age: Duration,
    /// Peers that are reached only through a relay.
    pub relayed_peer_count: usize,
    /// Ranges in the route cache.
    pub route_count: usize,
    /// Requests to groups that await a reply or a retry.
    pub call_count: usize,
    /// The deliveries to feeds that the node has granted or received, and not answered.
    pub delivery_bytes: u64,
    /// Groups that the node leads.
    pub led_group_count: usize,
    /// Groups with a replica on the node that have had no leader, or committed nothing, for 10 s.
    pub unavailable_group_count: usize,
    /// Set while the node is far slower than its peers.
    pub degradation: Option<Degradation>,
    /// The times that it became so.
    pub degradation_count: u64,
    /// Time to live does not count the node's wall clock.
    pub is_clock_unsynchronized: bool,
}

/// An operator's statement that the data directory belongs to a rollback of all disks.
#[derive(Clone, Copy, Debug)]
pub struct DeclaredHistory {
    /// It is the same for all restored nodes, and differs for each rollback.
    pub id: u64,
    /// The directories of the nodes are from different times, and are to serve together nevertheless.
    pub accepts_mixed_disks: bool,
}
