//! The cluster map: nodes, groups and tables. The controller owns it, and every node has a copy that may be stale.

use crate::{GroupId, NodeId, PeerAddress, TableSettings};
use coppicedb_model::{KeyFormat, KeySchema, TableId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

/// The thresholds above which a leaf splits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitLimits {
    /// Item bytes.
    pub size_bytes: u64,
    /// Item writes per second.
    pub write_rate: u32,
    /// Item reads per second.
    pub read_rate: u32,
}

/// Settings of the whole cluster, taken from the node that bootstraps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// The limits of tables that have none of their own.
    pub split_limits: SplitLimits,
    /// Bytes per second that each migration copies.
    pub migration_rate: u64,
    /// Groups that a node leads for each of its threads, up to 4 a node, and only 1 on a large cluster.
    pub groups_per_thread: u32,
    /// More groups are created when the mean group holds more item bytes than this.
    pub group_size_bytes: u64,
    /// The replicas of a node that stays down for this long are rebuilt on other nodes.
    pub replacement_timeout: Duration,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        let split_limits = SplitLimits { size_bytes: 64 << 20, write_rate: 500, read_rate: 1_500 };
        Self {
            split_limits,
            migration_rate: 32 << 20,
            groups_per_thread: 2,
            group_size_bytes: 4 << 30,
            replacement_timeout: Duration::from_secs(30),
        }
    }
}

/// How long a down node that is likely to return keeps its replicas, if that exceeds the replacement timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbsenceTimeouts {
    /// For a node whose process announced its stop.
    pub clean_stop: Duration,
    /// For a node that is down together with a large part of its zone.
    pub zone_outage: Duration,
}

impl Default for AbsenceTimeouts {
    fn default() -> Self {
        Self { clean_stop: Duration::from_secs(10 * 60), zone_outage: Duration::from_secs(30 * 60) }
    }
}

/// The membership state of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// It reports to the controller.
    Up,
    /// It has stopped reporting.
    Down,
    /// Its replicas are being moved away.
    Draining,
    /// An operator declared it permanently lost. Restarted replicas do not wait for it.
    Removed,
}

/// The resource in which a degraded node is far slower than its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Degradation {
    /// Its thread runs late, because of pauses, other processes or a slow processor.
    Cpu,
    /// Its log syncs slowly, or its reads, checkpoints or compactions hang.
    Disk,
    /// Its round trips are long.
    Network,
}

impl fmt::Display for Degradation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct NodeRecord {
    pub id: NodeId,
    pub peer_address: PeerAddress,
    pub api_url: String,
    /// The id of the first of the nodes that run in its process. Two replicas of a group never share a process.
    pub process_id: NodeId,
    /// Its index among those nodes.
    pub shard_index: u32,
    pub machine: String,
    pub zone: String,
    /// It is 1, except in a record of data directory version 3, whose node is a whole process.
    pub thread_count: u32,
    /// The node hosts no replica and is never a relay.
    pub is_gateway_only: bool,
    pub state: NodeState,
    /// Set while its peers find it slow, as of its last report.
    pub degradation: Option<Degradation>,
}

impl NodeRecord {
    /// Returns the record of a running node without a location, whose address and process are its id. It is meant for
    /// tests.
    pub fn from_id(id: NodeId) -> Self {
        Self {
            id,
            peer_address: id.to_string().into(),
            api_url: String::new(),
            process_id: id,
            shard_index: 0,
            machine: String::new(),
            zone: String::new(),
            thread_count: 1,
            is_gateway_only: false,
            state: NodeState::Up,
            degradation: None,
        }
    }

    /// Returns whether the node is up and may be given replicas.
    pub fn can_receive_replicas(&self) -> bool {
        self.state == NodeState::Up && !self.is_gateway_only
    }

    /// Returns whether other nodes may send their frames through this one.
    pub fn can_relay(&self) -> bool {
        self.state != NodeState::Removed && !self.is_gateway_only
    }

    /// Returns whether the node can receive replicas and is not degraded.
    pub fn is_fit_to_lead(&self) -> bool {
        self.can_receive_replicas() && self.degradation.is_none()
    }
}

/// One replica group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecord {
    /// The group.
    pub id: GroupId,
    /// The nodes that hosted its voters at its last report, with the leader first and the lagging ones last.
    pub members: Vec<NodeId>,
    /// The nodes that should host it, with the preferred leader first. Its leader moves towards this placement.
    pub target_members: Vec<NodeId>,
    /// It has been fully replicated once. Only such a group gets tables and leaves, so any other can be abandoned.
    pub is_active: bool,
}

/// One table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableRecord {
    /// Assigned in ascending order.
    pub id: TableId,
    /// Unique among the tables in the map.
    pub name: String,
    /// The primary key.
    pub key_schema: KeySchema,
    /// The group of the root partition. It creates the root at the first request.
    pub root_group_id: GroupId,
    /// For display, and to tell the older of two conflicting clusters.
    pub created_unix_ms: u64,
    /// The table was deleted, and some group may not have logged that yet.
    pub is_deleting: bool,
    /// The properties that can change.
    pub settings: TableSettings,
}

/// Returns whether a client can name a table so. System tables have other names.
pub fn is_valid_table_name(name: &str) -> bool {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | b'-');
    (3..=255).contains(&name.len()) && name.bytes().all(is_name_byte)
}

/// The committed state of the controller at one version.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClusterMap {
    /// Random, and chosen when the cluster is bootstrapped. It is 0 until the node has joined a cluster.
    pub cluster_id: u64,
    /// Grows with every change. It is 0 until the node has joined a cluster.
    pub version: u64,
    /// The history to which `version` belongs.
    pub epochs: crate::MapEpochs,
    /// The controller has not confirmed this copy's history to this process, so a rollback may have abandoned it.
    /// No data may be deleted because of such a map.
    pub is_unconfirmed: bool,
    /// The version that last marked a table as deleting.
    pub drop_version: u64,
    /// Every lower table id was assigned, so one that is not in `tables` is deleted.
    pub next_table_id: TableId,
    /// Settings of the whole cluster.
    pub settings: ClusterSettings,
    /// The most replicas that the cluster's nodes have ever allowed a group, or 0 until the controller has stored that.
    pub replica_count: u8,
    /// All nodes.
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    /// The processes that announced their stop and have not run since, each with the version that recorded the stop.
    pub stopped_processes: BTreeMap<NodeId, u64>,
    /// The delays of repairs after a clean stop and during a zone outage.
    pub absence_timeouts: AbsenceTimeouts,
    /// All groups, the controller included.
    pub groups: BTreeMap<GroupId, GroupRecord>,
    /// All tables, the ledger included.
    pub tables: BTreeMap<TableId, Arc<TableRecord>>,
    /// The indexes and streams, whose hidden tables are among `tables`.
    pub feeds: crate::FeedCatalog,
    /// The names of the tables that were deleted so recently that an SDK may still retry a write to them.
    pub deleted_tables: BTreeMap<TableId, Arc<str>>,
    /// The writes that were refused shortly before each of these tables got its name.
    pub refused_tries: BTreeMap<TableId, crate::RefusedTries>,
}

impl ClusterMap {
    /// Returns whether a backfill, a restore or an import is filling the feed `feed_id`.
    pub fn is_feed_loading(&self, feed_id: TableId) -> bool {
        self.feeds.get_feed(feed_id).is_some_and(|feed| {
            let table = self.tables.get(&feed.definition.table_id);
            !feed.unfilled_ranges.is_empty()
                || table.is_some_and(|table| table.get_state() == crate::TableState::Loading)
        })
    }

    /// Returns whether an operator has removed `node_id`. It is false for a node that the map lacks.
    pub fn is_node_removed(&self, node_id: NodeId) -> bool {
        self.nodes.get(&node_id).is_some_and(|node| node.state == NodeState::Removed)
    }

    /// Returns whether the map has `node_id` as a node that is not gateway-only, removed or not.
    pub fn has_data_node(&self, node_id: NodeId) -> bool {
        self.nodes.get(&node_id).is_some_and(|node| !node.is_gateway_only)
    }

    /// Returns all nodes in the cyclic order of their ids, starting at `first_id`.
    pub fn iterate_nodes_from(&self, first_id: NodeId) -> impl Iterator<Item = &NodeRecord> + Clone {
        self.nodes.range(first_id..).chain(self.nodes.range(..first_id)).map(|(_, node)| node)
    }

    /// Returns whether the table is known to be deleted or in deletion.
    pub fn is_table_dropped(&self, table_id: TableId) -> bool {
        self.tables.get(&table_id).map_or(table_id < self.next_table_id, |table| table.is_deleting)
    }

    /// Returns whether the deletion of a table is complete. Until then, transactions on it may need to be resolved.
    pub fn is_table_deleted(&self, table_id: TableId) -> bool {
        table_id < self.next_table_id && !self.tables.contains_key(&table_id)
    }

    /// Returns the tables that clients can use.
    pub fn iterate_user_tables(&self) -> impl Iterator<Item = &Arc<TableRecord>> {
        self.tables.values().filter(|table| table.is_active_user_table())
    }

    /// Returns the groups that can hold leaves.
    pub fn iterate_active_data_groups(&self) -> impl Iterator<Item = &GroupRecord> {
        self.groups.values().filter(|group| group.is_active && group.id != GroupId::CONTROLLER)
    }

    /// Returns how the keys of `table` are shown, which can be the hidden table of an index.
    pub fn get_key_format<'a>(&'a self, table: &'a TableRecord) -> &'a dyn KeyFormat {
        match self.feeds.get_feed(table.id).map(|feed| &feed.definition.schema) {
            Some(crate::FeedSchema::Index(index)) => index,
            _ => &table.key_schema,
        }
    }

    /// Returns the split thresholds of a table.
    pub fn get_split_limits(&self, table_id: TableId) -> SplitLimits {
        let table_limits = self.tables.get(&table_id).and_then(|table| table.settings.split_limits);
        table_limits.unwrap_or(self.settings.split_limits)
    }
}
