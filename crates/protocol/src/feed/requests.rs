//! The requests that carry changes from a group's queues to a feed, and that compute the feed's watermarks.

use crate::{AttemptId, FeedValue, FeedWrites, GroupId, GroupOwnership, Timestamp};
use coppicedb_model::{Key, KeyRange, TableId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// All senders together have at most this much in flight to one node without a [`FeedRequest::ReserveDelivery`].
pub const MAX_UNRESERVED_DELIVERY_BYTES: u64 = 2 << 20;
/// The highest `chunk_count` of [`FeedRequest::ReadQueueChunks`] that a leader serves.
pub const MAX_QUEUE_CHUNK_COUNT: usize = 4;
/// The memory of a delivered value beside its key and its payload.
const VALUE_OVERHEAD_BYTES: usize = 128;
/// See [`Watermarks::is_recent`].
const MAX_RECENT_LAG_NS: u64 = 5_000_000_000;

/// How far a feed is complete. A stale value is safe, and a reader must get the value before it reads the feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermarks {
    /// Every queued record with a sequence up to this one is applied.
    pub delivered: Timestamp,
    /// Every captured change with a commit timestamp up to this one is applied.
    pub resolved: Timestamp,
    /// Every write is applied that was acknowledged or read before the root group of the source table issued this
    /// timestamp.
    pub visible: Timestamp,
}

impl Watermarks {
    /// Returns whether the answer to [`FeedRequest::GetWatermarks`] lags its leader's clock by at most a few seconds.
    /// Otherwise an earlier leader can have had far higher watermarks.
    pub fn is_recent(&self) -> bool {
        self.visible > Timestamp::default()
    }

    /// Returns whether `delivered` lags `leader_time`, a timestamp of the root group, by too much to be recent.
    pub fn is_outdated_at(&self, leader_time: Timestamp) -> bool {
        leader_time.0.saturating_sub(self.delivered.0) > MAX_RECENT_LAG_NS
    }

    /// Raises each watermark to that of `other`.
    pub fn advance_to(&mut self, other: Self) {
        self.delivered = self.delivered.max(other.delivered);
        self.resolved = self.resolved.max(other.resolved);
        self.visible = self.visible.max(other.visible);
    }
}

/// The state of a group's queues and intents at one moment.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FeedMark {
    /// At least the sequence of every earlier change of the group, and below that of every later one.
    pub sequence: Timestamp,
    /// Below the commit timestamp of every later change that is captured in the group, or in a range that has left it
    /// since its previous mark. With [`MarkDetails`], it omits what their `table_bounds` cover.
    pub closed: Timestamp,
    /// A map with this version has every group that a range has left for.
    pub map_version: u64,
    /// This and every later owner of the group's keys has at least this [feed version](crate::FeedCatalog::version).
    pub feed_version: u64,
    /// For each feed whose queue is not empty, a sequence below those of its records.
    pub queue_heads: BTreeMap<TableId, Timestamp>,
    /// A request has recently waited for a watermark.
    pub has_readers: bool,
}

/// What a group adds to its mark for [`FeedRequest::MarkFeeds`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MarkDetails {
    /// The feeds whose watermarks the group needs, beside those of the tables that have their root there.
    pub awaited_feed_ids: Vec<TableId>,
    /// `None` unless it was requested and the group knows the source of every range that it has received.
    pub ownership: Option<GroupOwnership>,
    /// The parts of [`FeedMark::closed`] that hold for one table: those of its intents and of its sealed migrations.
    pub table_bounds: TableBounds,
}

/// For each listed table, a timestamp below the commit timestamps of its pending changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableBounds(BTreeMap<TableId, Timestamp>);

impl TableBounds {
    /// Lowers the bound of each table of `bounds` to its timestamp.
    pub fn add_bounds(&mut self, bounds: impl Iterator<Item = (TableId, Timestamp)>) {
        for (table_id, bound) in bounds {
            self.0.entry(table_id).and_modify(|lowest| *lowest = bound.min(*lowest)).or_insert(bound);
        }
    }

    /// Returns each listed table with its bound.
    pub fn iterate_bounds(&self) -> impl Iterator<Item = (TableId, Timestamp)> {
        self.0.iter().map(|(&table_id, &bound)| (table_id, bound))
    }

    /// Returns `closed`, lowered to the bound of `table_id`, or to those of all tables if that is `None`.
    pub fn limit_closed(&self, closed: Timestamp, table_id: Option<TableId>) -> Timestamp {
        let bound = table_id.map_or_else(|| self.0.values().min(), |table_id| self.0.get(&table_id));
        bound.map_or(closed, |&bound| bound.min(closed))
    }
}

/// A queue with records. The value changes with each new record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedQueueState {
    /// The feed that gets the records.
    pub feed_id: TableId,
    /// About the size of all records.
    pub size_bytes: u64,
    /// A sequence below those of all records.
    pub head: Timestamp,
    /// The sequence of the last record, unless an earlier leader has appended it.
    pub last_sequence: Option<Timestamp>,
}

/// Consecutive records of a queue.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueueBatch {
    /// The sequence and the writes of each record, in ascending order.
    pub records: Vec<(Timestamp, FeedWrites)>,
    /// If a limit has ended the read, the sequence up to which `records` is complete.
    pub paused_at: Option<Timestamp>,
}

/// An idempotent request. Its reply waits until all that it depends on is committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum FeedRequest {
    /// Reads the first records with a sequence above `after` and up to `through`. Answered by `Batch`.
    ReadQueue { feed_id: TableId, after: Timestamp, through: Timestamp },
    /// Removes records whose writes are all applied, each given by its sequence. Answered by `Done`.
    AcknowledgeQueue { feed_id: TableId, sequences: Vec<Timestamp> },
    /// Stores each value unless its key has had the same or a higher version. Answered by `Done`.
    Apply(Vec<(Key, FeedValue)>),
    /// Queues the index entries of the first items of `range`, once the index's start has its sequence. Answered by
    /// `Backfilled`.
    Backfill { feed_id: TableId, range: KeyRange },
    /// Publishes `watermarks`, and asks for a mark. `previous_sequence` is that of a mark which the sender had received
    /// from this group before its round began, or 0. `rank` is the sender's index among the members of the controller's
    /// group. Answered by `Mark`.
    Mark { rank: u8, previous_sequence: Timestamp, watermarks: BTreeMap<TableId, Watermarks> },
    /// Asks whether a node with a rank below `rank` has recently sent `Mark`. Answered by `Outranked`.
    CheckRank { rank: u8 },
    /// Answered by the highest `Watermarks` that were published to this leader. Their `visible` is 0 unless they are
    /// [recent](Watermarks::is_recent).
    GetWatermarks { feed_id: TableId },
    /// Waits briefly until [`Watermarks::visible`] has reached `ticket`, which the group issues if it is `None`. It goes
    /// to the root group of the source table. Answered by `Visibility`.
    AwaitVisibility { feed_id: TableId, ticket: Option<Timestamp> },
    /// Waits briefly until the feed has the earlier writes to the first keys of `range`. Answered by `Delivery`.
    AwaitDelivery { feed_id: TableId, range: KeyRange },
    /// Passes the first keys of `range`, which belongs to a feed. Answered by `HighestVersion`.
    FindHighestVersion { range: KeyRange },
    /// Stores an entry of a stream other than a record, unless `key` has the same or a higher version. The floor does
    /// not apply. Answered by `Done`.
    Store { key: Key, value: FeedValue },
    /// Deletes the first keys of `range`, which belongs to a stream and ends below `delivered`. Answered by `Trimmed`.
    Trim { range: KeyRange },
    /// Waits until the changes of `range` that were prepared before this request have ended. A prepare sends it with its
    /// attempt, whose intents do not count, and waits with its priority. Since format version 10. Answered by `SettledRanges`.
    AwaitIntents { range: KeyRange, attempt_and_priority: Option<(AttemptId, AttemptId)> },
    /// Is refused until the leader's map has `map_version`. No later owner of the keys in the answer then uses the feeds
    /// of an earlier map. Since format version 10. Answered by `OwnedRanges`.
    ConfirmFeeds { range: KeyRange, map_version: u64 },
    /// Waits until the leader's node has room for an `Apply` of the same call, with the [given size](Self::measure_delivery).
    /// `is_urgent` if clients' changes have filled the sender's queue, so that the delivery must not yield as a
    /// backfill's does. Since format version 10. Answered by `Done`.
    ReserveDelivery { feed_id: TableId, size_bytes: u64, is_urgent: bool },
    /// Like `Mark`, with only the watermarks that the group needs. Since format version 10. Answered by `DetailedMark`.
    MarkFeeds {
        rank: u8,
        previous_sequence: Timestamp,
        watermarks: BTreeMap<TableId, Watermarks>,
        needs_ownership: bool,
    },
    /// Like `AwaitDelivery`, but covers only the group's own queue, and names the groups that must be asked next. An
    /// earlier owner need not own `range`. Since format version 10. Answered by `TracedDelivery`, or by `Delivery(None)`.
    TraceDelivery { feed_id: TableId, range: KeyRange, is_earlier_owner: bool },
    /// Like `ReadQueue`, with `chunk_count` times its size limit. Since format version 10. Answered by `Batch`.
    ReadQueueChunks { feed_id: TableId, after: Timestamp, through: Timestamp, chunk_count: usize },
}

impl FeedRequest {
    /// Returns the feed of an `Apply`, and the memory that its values take.
    pub fn measure_delivery(&self) -> Option<(TableId, u64)> {
        let Self::Apply(values) = self else { return None };
        let sizes = values.iter().map(|(key, value)| key.len() + value.payload.as_ref().map_or(0, |bytes| bytes.len()));
        let size_bytes = sizes.sum::<usize>() + values.len() * VALUE_OVERHEAD_BYTES;
        Some((TableId::from_key(&values.first()?.0), size_bytes as u64))
    }

    /// Returns the number of chunks that the request can read in one step.
    pub fn get_chunk_count(&self) -> usize {
        match self {
            Self::ReadQueueChunks { chunk_count, .. } => (*chunk_count).clamp(1, MAX_QUEUE_CHUNK_COUNT),
            _ => 1,
        }
    }

    /// Returns whether the request fills or empties a queue. The receivers of the deliveries set the pace of those.
    pub fn is_queue_traffic(&self) -> bool {
        matches!(
            self,
            Self::Backfill { .. }
                | Self::ReadQueue { .. }
                | Self::ReadQueueChunks { .. }
                | Self::Apply(_)
                | Self::AcknowledgeQueue { .. }
        )
    }

    /// Returns the key whose owner executes the request, unless it addresses a group.
    pub fn get_key(&self) -> Option<&Key> {
        match self {
            Self::Backfill { range, .. }
            | Self::AwaitDelivery { range, .. }
            | Self::TraceDelivery { range, .. }
            | Self::AwaitIntents { range, .. }
            | Self::ConfirmFeeds { range, .. }
            | Self::FindHighestVersion { range }
            | Self::Trim { range } => Some(&range.start),
            Self::Store { key, .. } => Some(key),
            _ => None,
        }
    }
}

/// The answer to a [`FeedRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum FeedResponse {
    Batch(QueueBatch),
    Done,
    /// The entries of the items below `next_key` are queued. Those items have `size_bytes`.
    Backfilled {
        next_key: Key,
        size_bytes: u64,
    },
    /// `watermarks.visible` is below `ticket` after a timeout.
    Visibility {
        ticket: Timestamp,
        watermarks: Watermarks,
    },
    /// The feed has the earlier writes to the keys below this one. `None` means that the group cannot confirm any soon.
    Delivery(Option<Key>),
    /// No key below `next_key` has or had a version above `version`.
    HighestVersion {
        next_key: Key,
        version: Timestamp,
    },
    Mark(FeedMark),
    Outranked(bool),
    Watermarks(Watermarks),
    /// The keys below `next_key` are deleted.
    Trimmed {
        next_key: Key,
    },
    /// The group owns `ranges`, the first of which starts the requested range. Their earlier changes have at most `sequence`.
    SettledRanges {
        ranges: Vec<KeyRange>,
        sequence: Timestamp,
    },
    /// Parts of the requested range that the group owns. The first starts that range.
    OwnedRanges(Vec<KeyRange>),
    DetailedMark(FeedMark, MarkDetails),
    /// The feed has the earlier writes to the keys below `next_key`, except those that `earlier_owner_ids` have queued.
    TracedDelivery {
        next_key: Key,
        earlier_owner_ids: Vec<GroupId>,
    },
}
