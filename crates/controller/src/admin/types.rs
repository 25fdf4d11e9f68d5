//! Admin requests and their responses. Their JSON forms are the admin API and the `--json` output of the CLI.

use crate::{BlockedMove, GroupRecovery};
use coppicedb_protocol::{
    Degradation, GroupId, LogIndex, NodeId, NodeState, PartitionId, PartitionKind, PeerAddress, StreamOptions,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// An operator's request, which any node executes. In JSON, `operation` holds the variant's name in snake case.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "operation", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs)]
pub enum AdminRequest {
    /// Bootstraps a cluster, and waits until it is fully replicated. Answered by `Message`.
    Init,
    /// A step of an `init` whose cluster id the operator records first.
    InitStep { step: InitStep },
    /// Answered at once by `Health`, without any message to another node.
    Health,
    /// Answered by `Status`.
    Status,
    /// Lists the leaves and the recent forwarders of a table. Answered by `Tree`.
    Tree { table: String },
    /// Divides a table's hash space into `bucket_count` (1 to 4,096) equal ranges. Answered by `TreeSummary`.
    TreeSummary { table: String, bucket_count: u32 },
    /// Groups a table's leaves by key range, and lists the children of the rows in `expanded_ids`. Answered by
    /// `TreeOutline`.
    TreeOutline {
        table: String,
        #[serde(default)]
        expanded_ids: BTreeSet<String>,
    },
    /// Lists up to `limit` hash keys and `limit` items. Answered by `HotKeys`.
    HotKeys { table: String, limit: u32 },
    /// Lists in-doubt transactions and migrations in progress. Answered by `Activity`.
    Activity,
    /// Answered by `TableSize`.
    TableSize { table: String },
    /// Splits a leaf in two. Answered by `Message`.
    Split { table: String, partition_id: PartitionId },
    /// Starts the migration of a leaf, by default to the next group. Answered by `Message`.
    Migrate { table: String, partition_id: PartitionId, destination: Option<GroupId> },
    /// Changes the given split thresholds of a table. With none given, restores the defaults. Answered by `Message`.
    SetLimits { table: String, size_bytes: Option<u64>, write_rate: Option<u32>, read_rate: Option<u32> },
    /// Discards the entries of an index, and starts its backfill. Answered by `Message`.
    RebuildIndex { table: String, index: String },
    /// Changes the given options of a table's streams. Answered by `Message`, which states all of them.
    SetStream { table: String, options: StreamOptions },
    /// Deletes the disabled streams of a table, which may have been deleted. Answered by `Message`.
    DeleteStreams { table_name: String },
    /// Starts to move every replica off a node. Answered by `Message`; `Status` shows the progress.
    DrainNode { node_id: NodeId },
    /// Lets a draining node host replicas again. Answered by `Message`.
    CancelDrain { node_id: NodeId },
    /// Declares a down node permanently lost. It needs no quorum. Answered by `Message`.
    RemoveNode { node_id: NodeId },
    /// Declares the disk of a rebooted node current, so that it stops waiting for peers that are down. It needs no
    /// quorum. Answered by `Message`.
    TrustDisk { node_id: NodeId },
    /// Restarts the groups that have lost their quorum to removed nodes, from their surviving replicas. `group_ids` is
    /// empty, or names all of them. A group that it names and that serves only gives the report of its last recovery.
    /// It needs no quorum. Answered by `GroupRecovery`.
    RecoverGroups {
        #[serde(default)]
        group_ids: BTreeSet<GroupId>,
        /// Otherwise the request is refused with a description of what it would do.
        #[serde(default)]
        accepts_data_loss: bool,
        /// The advertised address of every data node that still has its data. A recovery of the controller needs it.
        #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
        remaining_addresses: BTreeSet<PeerAddress>,
    },
    /// Changes how long repairs wait for a node that is down. Answered by `Message`, which states all timeouts.
    SetRepairTimeouts(RepairTimeouts),
    /// Ends an upgrade, after which earlier releases are refused. It needs an answer of every node. Answered by `Message`.
    FinalizeUpgrade,
    /// Compares the checksums of each group's replicas. Answered by `ReplicaCheck`.
    CheckReplicas,
    /// Reads the wall clocks of up to three machines. Answered by `Time`.
    Time,
}

/// A change of the times for which a down node keeps its replicas. A timeout that is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RepairTimeouts {
    /// For any node. It is also the minimum of the other two.
    pub failure_seconds: Option<u32>,
    /// For a node whose process announced its stop.
    pub clean_stop_seconds: Option<u32>,
    /// For a node that is down together with a large part of its zone.
    pub zone_outage_seconds: Option<u32>,
}

/// The steps of an `init` with a single-use token.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum InitStep {
    /// Asks for the id of the cluster that this process would bootstrap. Answered by `InitOffer`.
    Offer,
    /// Is `Init` with an offered id. In that cluster, it only waits for the replication. Answered by `Message`.
    Bootstrap { cluster_id: u64 },
    /// Succeeds only if no cluster with the offered id exists or ever will. Answered by `Message`.
    Withdraw { cluster_id: u64 },
}

/// A cluster id that only one process can bootstrap, once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InitOffer {
    /// The id.
    pub cluster_id: u64,
    /// The address of that process.
    pub peer_address: String,
}

impl AdminRequest {
    /// Returns the name of the table that the request needs.
    pub fn get_table_name(&self) -> Option<&str> {
        match self {
            Self::Tree { table }
            | Self::TreeSummary { table, .. }
            | Self::TreeOutline { table, .. }
            | Self::HotKeys { table, .. }
            | Self::TableSize { table }
            | Self::Split { table, .. }
            | Self::Migrate { table, .. }
            | Self::RebuildIndex { table, .. }
            | Self::SetStream { table, .. }
            | Self::SetLimits { table, .. } => Some(table),
            _ => None,
        }
    }
}

/// The answer to an [`AdminRequest`]. It serializes as its content, so a client deserializes the content's type.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum AdminResponse {
    Message(Confirmation),
    InitOffer(InitOffer),
    Health(Health),
    Status(ClusterStatus),
    Tree(Tree),
    TreeSummary(TreeSummary),
    TreeOutline(TreeOutline),
    HotKeys(HotKeys),
    Activity(Activity),
    TableSize(TableSize),
    ReplicaCheck(ReplicaCheck),
    GroupRecovery(GroupRecovery),
    Time(AgreedTime),
}

/// Why an [`AdminRequest`] failed. The text is for the operator.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    /// The table, partition, group or node does not exist.
    #[error("{0}")]
    NotFound(String),
    /// The request is not allowed, and a retry fails in the same way.
    #[error("{0}")]
    Refused(String),
    /// A retry can succeed.
    #[error("{0}")]
    Unavailable(String),
}

/// The result of an [`AdminRequest`].
pub type AdminResult = Result<AdminResponse, AdminError>;

/// The outcome of a request that changes something.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Confirmation {
    /// What was done or started.
    pub message: String,
}

/// A node's own view of its health.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// The node.
    pub node_id: NodeId,
    /// The node has joined a cluster.
    pub is_in_cluster: bool,
    /// The node is a member of the cluster and reaches a data group's quorum, so it can serve requests.
    pub is_ready: bool,
    /// The controller has recently found every group healthy and at its target placement.
    pub is_fully_replicated: bool,
    /// The version of the node's map.
    pub map_version: u64,
    /// Why the node is not ready.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
    /// Set while the node is far slower than its peers. It still serves, but clients should prefer other gateways.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub degradation: Option<Degradation>,
}

/// The state of a cluster. Totals cover the groups whose leaders answered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ClusterStatus {
    /// In hexadecimal.
    pub cluster_id: String,
    pub map_version: u64,
    pub is_controller_available: bool,
    /// Groups whose health is `Colocated`, `UnderReplicated` or `Unavailable`.
    pub under_replicated_group_count: u32,
    pub unavailable_group_count: u32,
    /// A transaction counts once in each group where it holds an intent.
    pub in_doubt_transaction_count: u64,
    pub migration_count: u64,
    pub leaf_count: u64,
    pub size_bytes: u64,
    pub write_rate: f64,
    pub read_rate: f64,
    /// Ordered by `api_url`. A removed node is listed only while a group names it.
    pub nodes: Vec<NodeStatus>,
    pub groups: Vec<GroupStatus>,
    /// The names of the tables that are not in deletion.
    pub tables: Vec<String>,
    /// The secondary indexes of those tables.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub indexes: Vec<IndexStatus>,
    /// The streams that have not expired, also those of deleted tables.
    #[serde(default)]
    pub streams: Vec<crate::StreamStatus>,
    /// Where their older records are.
    pub stream_archive: Option<Box<crate::StreamArchiveStatus>>,
    /// The repairs and drains that wait for a node in another failure domain.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blocked_moves: Vec<BlockedMove>,
    /// The peer addresses that must answer this node before it leads a group alone after a reboot.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited_addresses: Vec<String>,
    /// The peer address of one node of each other cluster that was bootstrapped with this cluster's join addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub conflicting_clusters: Vec<String>,
    /// One of `conflicting_clusters` serves instead of this cluster.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_superseded: bool,
    /// The nodes that exchange no data with their peers, because they have or may have another history.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub history_conflicts: Vec<crate::HistoryConflict>,
}

/// One secondary index of a [`ClusterStatus`]. Its figures omit the groups without a leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct IndexStatus {
    pub table: String,
    pub name: String,
    /// The name under which `tree` and `hot-keys` show its entries.
    pub hidden_table: String,
    /// The fraction of the table's hash values that an unfinished backfill has passed.
    pub backfill_progress: Option<f64>,
    /// The age of the oldest change that is not delivered to it.
    pub lag_ms: u64,
    /// The size of all such changes.
    pub backlog_bytes: u64,
}

/// The release of a node, and the format version of its data.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeVersions {
    /// As `coppice --version` prints it.
    pub release: String,
    /// The releases that lack this version refuse the node's data directory.
    pub format_version: u32,
    /// The version that the node gets when its upgrade is finalized.
    pub latest_format_version: u32,
}

/// One node of a [`ClusterStatus`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct NodeStatus {
    pub id: NodeId,
    pub api_url: String,
    pub peer_address: String,
    pub machine: String,
    pub zone: String,
    /// The node answers.
    pub up: bool,
    /// The state in the map, which follows `up` after a few seconds.
    pub state: NodeState,
    /// Whether it serves requests without hosting replicas.
    #[serde(default)]
    pub is_gateway_only: bool,
    /// Set while the node is far slower than its peers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub degradation: Option<Degradation>,
    /// No time service has synchronized its wall clock, so time to live does not count that clock.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_clock_unsynchronized: bool,
    /// Absent while the node does not answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub versions: Option<NodeVersions>,
    /// The data groups that it leads.
    pub leader_count: u32,
    /// The groups in which it is a voter, the controller included. It is 0 when a drain has finished.
    pub replica_count: u32,
    /// The leaves of the groups that it leads.
    pub leaf_count: u64,
    /// The item bytes of all its replicas.
    pub size_bytes: u64,
    /// The rates of the groups that it leads.
    pub write_rate: f64,
    pub read_rate: f64,
    pub disk_capacity_bytes: u64,
    pub disk_free_bytes: u64,
    /// Its data directory still has the data from before the conversion of its store.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_kept_store: bool,
}

/// The condition of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupHealth {
    /// It has all its replicas, on its target nodes.
    Healthy,
    /// It has all its replicas, and one is being moved.
    Moving,
    /// It has all its replicas, but two share a machine or a zone although the cluster has another.
    Colocated,
    /// It serves requests with fewer healthy replicas than it should have.
    UnderReplicated,
    /// No leader answered, or the leader cannot commit.
    Unavailable,
}

/// One group of a [`ClusterStatus`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct GroupStatus {
    /// Group 0 is the controller.
    pub id: GroupId,
    pub health: GroupHealth,
    pub leader: Option<NodeId>,
    pub members: Vec<NodeId>,
    /// The members that hold the recent entries and can store more.
    pub healthy_members: Vec<NodeId>,
    /// The members whose disks are full.
    pub full_members: Vec<NodeId>,
    pub target_members: Vec<NodeId>,
    /// The nodes that must answer a restarted replica before it votes. Start them, or remove them.
    pub waiting_for: Vec<NodeId>,
    pub leaf_count: u64,
    pub size_bytes: u64,
    pub write_rate: f64,
    pub read_rate: f64,
}

/// The partitions of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Tree {
    pub table: String,
    /// Ordered by the start of the range, then by depth, so a parent precedes its children.
    pub partitions: Vec<TreePartition>,
    /// The groups that did not answer, whose partitions are missing.
    pub unavailable_groups: Vec<GroupId>,
}

/// One partition of a [`Tree`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct TreePartition {
    pub id: PartitionId,
    pub parent_ids: Vec<PartitionId>,
    pub depth: u32,
    pub kind: PartitionKind,
    pub group_id: GroupId,
    pub generation: u64,
    pub size_bytes: u64,
    pub item_count: u64,
    pub write_rate: f64,
    pub read_rate: f64,
    /// The bounds of the range as fractions of the hash space, from 0 to 1.
    pub start_fraction: f64,
    pub end_fraction: f64,
    /// The hash key of a range leaf: a string, a number's digits, or binary in base64.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hash_key: Option<String>,
    /// The destination of a migration in progress.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migrating_to: Option<GroupId>,
}

/// A table's leaves in a form whose size does not depend on their number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct TreeSummary {
    pub table: String,
    pub leaf_count: u64,
    pub range_leaf_count: u64,
    pub max_depth: u32,
    /// The leaves cover the table exactly. Otherwise a group did not answer, or a leaf moved between two answers.
    pub is_complete: bool,
    /// Equal ranges of the hash space, in order.
    pub buckets: Vec<KeyRangeBucket>,
    /// Up to 100 leaves, the busiest first.
    pub busiest_leaves: Vec<TreePartition>,
    pub unavailable_groups: Vec<GroupId>,
}

/// One range of a [`TreeSummary`]. A leaf's rates and size are divided among the buckets that it overlaps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct KeyRangeBucket {
    /// The leaves that start in this bucket.
    pub leaf_count: u64,
    pub size_bytes: u64,
    pub write_rate: f64,
    pub read_rate: f64,
}

/// The visible rows of a collapsible tree of a table's leaves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct TreeOutline {
    pub table: String,
    /// At most 400 rows in key order, each before its children.
    pub rows: Vec<OutlineRow>,
    /// The row limit kept a row of `expanded_ids` collapsed.
    pub is_truncated: bool,
    pub unavailable_groups: Vec<GroupId>,
}

/// What an [`OutlineRow`] covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutlineRowKind {
    /// The leaves that start in a range of the hash space.
    HashRange,
    /// All range leaves of one hash key.
    HashKey,
    /// Some consecutive range leaves of one hash key.
    SortRange,
    /// One leaf. Only this kind has no children.
    Leaf,
}

/// One row of a [`TreeOutline`], with the totals of the leaves below it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct OutlineRow {
    /// An opaque value for `expanded_ids`.
    pub id: String,
    /// The number of rows above it in the tree.
    pub level: u32,
    pub kind: OutlineRowKind,
    pub is_expanded: bool,
    pub leaf_count: u64,
    pub range_leaf_count: u64,
    pub migration_count: u64,
    pub group_count: u32,
    pub size_bytes: u64,
    pub write_rate: f64,
    pub read_rate: f64,
    /// The end of its last leaf, as a fraction of the hash space.
    pub end_fraction: f64,
    /// The sort key at which `first_leaf` starts, if it is a range leaf and not the first of its hash key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start_sort_key: Option<String>,
    pub first_leaf: TreePartition,
}

/// The busiest keys of a table, the busiest first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HotKeys {
    pub table: String,
    pub hash_keys: Vec<KeyRate>,
    pub items: Vec<KeyRate>,
    pub unavailable_groups: Vec<GroupId>,
}

/// The traffic of a hash key or an item, per second. Keys have the form of [`TreePartition::hash_key`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct KeyRate {
    pub hash_key: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sort_key: Option<String>,
    pub write_rate: f64,
    pub read_rate: f64,
}

/// Work in progress in the whole cluster. Each list has at most 1,000 entries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Activity {
    /// The oldest first.
    pub in_doubt_transactions: Vec<InDoubtTransaction>,
    pub migrations: Vec<Migration>,
    /// Intents and outcome markers of any age.
    pub intent_count: u64,
    /// The table with the most reads and writes, unless all are idle.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub busiest_table: Option<String>,
    pub unavailable_groups: Vec<GroupId>,
}

/// A transaction attempt that has held an intent for over a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct InDoubtTransaction {
    /// The attempt's timestamp in decimal digits.
    pub attempt: String,
    pub coordinator: NodeId,
    pub age_ms: u64,
    pub group_ids: Vec<GroupId>,
}

/// A migration in progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Migration {
    pub table: String,
    pub partition_id: PartitionId,
    pub source: GroupId,
    pub destination: GroupId,
    pub size_bytes: u64,
}

/// The totals of a table's leaves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct TableSize {
    pub size_bytes: u64,
    pub item_count: u64,
    pub unavailable_groups: Vec<GroupId>,
}

/// The comparison of every group's replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ReplicaCheck {
    /// Both lists of groups are empty.
    pub is_consistent: bool,
    /// Groups in which two replicas have different checksums at the same log index.
    pub mismatched_groups: Vec<GroupId>,
    /// Groups in which some member gave no checksum.
    pub incomplete_groups: Vec<GroupId>,
    pub replicas: Vec<ReplicaChecksum>,
}

/// The checksum of one replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ReplicaChecksum {
    pub group_id: GroupId,
    pub node_id: NodeId,
    pub log_index: LogIndex,
    /// In hexadecimal.
    pub checksum: String,
}

/// A time that the wall clocks of two machines have reached, or that of the only machine of the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct AgreedTime {
    pub unix_seconds: u64,
    /// What the other machines' wall clocks show, steps included. It is for the node's own use.
    #[serde(skip)]
    pub other_readings: Vec<u64>,
    /// The same clocks, as precisely as they are known.
    #[serde(skip)]
    pub other_bounds: Vec<coppicedb_protocol::PeerClockBounds>,
    /// Like `unix_seconds`, from synchronized clocks only. Nothing expires while it is `None`.
    #[serde(skip)]
    pub expiry_unix_seconds: Option<u64>,
    /// A time service has synchronized this machine's wall clock, or the operator trusts that clock.
    #[serde(skip)]
    pub is_own_clock_synchronized: bool,
}
