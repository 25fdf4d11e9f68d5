//! The limits at which a node refuses a request.

use crate::GroupId;
use coppicedb_model::TableId;
use serde::{Deserialize, Serialize};
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

/// A leader refuses a client's request that has waited this long for its thread or its disk. The gateway gets that reply
/// before it abandons the try and sends another.
pub const MAX_LEADER_WAIT: Duration = Duration::from_secs(2);
/// The first format version that has [`Limit::LeaderWait`].
const LEADER_WAIT_FORMAT_VERSION: u32 = 10;

/// A bounded resource. Each has its own counter of refusals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Limit {
    /// The memory of all requests at a gateway.
    GatewayMemory,
    /// The share of that memory that one group may take.
    GroupMemory,
    /// The wait for a credit of the gateway's own window.
    GatewayCredit,
    /// The wait for a credit of a group's window.
    GroupCredit,
    /// The time for which requests are accepted for a group without a leader.
    LeaderlessTime,
    /// The table operations in flight at a gateway.
    TableOperations,
    /// The writes that a leader's storage has yet to sync, checkpoint or compact.
    StorageBacklog,
    /// The writes that a group has yet to commit.
    ReplicationBacklog,
    /// The replies that a leader has yet to send to a gateway.
    ReplyBacklog,
    /// The requests that wait for one item.
    ItemQueue,
    /// The calls in flight at a gateway that must look for a write's other tries on a deleted table.
    RetryLookups,
    /// The writes that wait at a gateway until it can serve their new table.
    NewTableWrites,
    /// The wait at an overloaded leader for the migrations that relieve it.
    MigrationWait,
    /// The items that a group has yet to log for its prepared updates.
    PendingUpdates,
    /// The changes that a group has yet to deliver to [one index or stream](Overload::feed_id) of the table.
    FeedBacklog,
    /// The wait for the thread or the disk of a leader. Since format version 10.
    LeaderWait,
}

impl Limit {
    /// Returns the name in messages and metrics, which ends in the unit of [`Overload::usage`].
    pub fn get_name(self) -> &'static str {
        match self {
            Self::GatewayMemory => "gateway_memory_bytes",
            Self::GroupMemory => "group_memory_bytes",
            Self::GatewayCredit => "gateway_credit_wait_ms",
            Self::GroupCredit => "group_credit_wait_ms",
            Self::LeaderlessTime => "time_without_leader_ms",
            Self::TableOperations => "table_operation_count",
            Self::StorageBacklog => "storage_backlog",
            Self::ReplicationBacklog => "replication_backlog",
            Self::ReplyBacklog => "reply_backlog",
            Self::ItemQueue => "item_queue_length",
            Self::RetryLookups => "retry_lookup_count",
            Self::NewTableWrites => "new_table_write_count",
            Self::MigrationWait => "migration_wait_ms",
            Self::PendingUpdates => "pending_update_bytes",
            Self::FeedBacklog => "feed_backlog_bytes",
            Self::LeaderWait => "leader_wait_ms",
        }
    }
}

/// A limit that a request has met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overload {
    /// The resource.
    pub limit: Limit,
    /// The group that it belongs to, unless it is the gateway's.
    pub group_id: Option<GroupId>,
    /// The current and the highest allowed value, if one number decides.
    pub usage: Option<(u64, u64)>,
    /// The feed whose backlog it is.
    pub feed_id: Option<TableId>,
}

impl Overload {
    /// Describes a `value` that has reached `max_value`.
    pub fn new(limit: Limit, group_id: Option<GroupId>, value: u64, max_value: u64) -> Self {
        Self { limit, group_id, usage: Some((value, max_value)), feed_id: None }
    }

    /// Describes a request that has waited for [`MAX_LEADER_WAIT`], with a limit that `format_version` has.
    pub fn from_leader_wait(group_id: GroupId, format_version: u32) -> Self {
        if format_version < LEADER_WAIT_FORMAT_VERSION {
            return Self::from_backlog(Limit::ReplyBacklog, group_id);
        }
        let wait_ms = MAX_LEADER_WAIT.as_millis() as u64;
        Self::new(Limit::LeaderWait, Some(group_id), wait_ms, wait_ms)
    }

    /// Describes a backlog of a group's leader.
    pub fn from_backlog(limit: Limit, group_id: GroupId) -> Self {
        Self { limit, group_id: Some(group_id), usage: None, feed_id: None }
    }
}

impl Display for Overload {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let summary = match (self.limit, self.group_id) {
            (Limit::LeaderlessTime, _) => "a replica group of the request's keys has no leader",
            (_, Some(_)) => "a replica group is overloaded",
            (_, None) => "the node is overloaded",
        };
        write!(formatter, "{summary}: limit={}", self.limit.get_name())?;
        if let Some((value, max_value)) = self.usage {
            write!(formatter, ", value={value}, max_value={max_value}")?;
        }
        self.group_id.map_or(Ok(()), |group_id| write!(formatter, ", group_id={group_id}"))
    }
}

/// Why a client's request has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FailureCause {
    /// It met a limit.
    #[error("{0}")]
    Overload(Overload),
    /// Any other cause.
    #[error("{0}")]
    Other(&'static str),
}

impl From<Overload> for FailureCause {
    fn from(overload: Overload) -> Self {
        Self::Overload(overload)
    }
}

impl From<&'static str> for FailureCause {
    fn from(message: &'static str) -> Self {
        Self::Other(message)
    }
}
