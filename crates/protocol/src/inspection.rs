//! What operators and the controller ask of a data group, and what it reports about itself.

use crate::{AttemptId, GroupId, PartitionId};
use coppicedb_model::{Key, KeyRange, TableId};
use serde::{Deserialize, Serialize};

/// An instruction to the leader of a data group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum GroupCommand {
    /// Splits a leaf into two halves by size.
    Split { partition_id: PartitionId },
    /// Migrates a leaf.
    Migrate { partition_id: PartitionId, destination: GroupId },
    /// Migrates leaves of the leader's choice that together carry about the planned loads.
    MoveLoad(LoadPlan),
    /// Migrates leaves of the leader's choice that together hold about `size_bytes`.
    MoveBytes { destination: GroupId, size_bytes: u64 },
    /// Changes nothing. Answered by an encoded [`crate::RecoveryProgress`] in [`crate::GroupResponse::Internal`].
    ReadRecovery,
}

/// How a group divides load among other groups. See [`compute_load`] for the unit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadPlan {
    /// Each destination with its load.
    pub moves: Vec<(GroupId, f64)>,
    /// The [`GroupLoad::get_remaining_load`] of the report on which the plan is based.
    pub reported_load: f64,
    /// A plan that is not urgent copies slowly.
    pub is_urgent: bool,
    /// Above this load of the group, a leader that is overloaded suspends the requests for its migrating leaves.
    pub suspension_load: f64,
}

impl LoadPlan {
    fn sum_loads_from(&self, first_index: usize) -> f64 {
        self.moves[first_index..].iter().map(|(_, load)| load).sum()
    }

    /// Returns what a source with `initial_load` moves in all. A load that has risen since the report is divided in the
    /// planned proportions. Any decrease counts as moved, so a plan from an outdated report moves nothing twice.
    pub fn compute_excess(&self, initial_load: f64) -> f64 {
        initial_load - (1.0 - self.sum_loads_from(0) / self.reported_load) * initial_load.max(self.reported_load)
    }

    /// Returns the load for the move at `index`, after the earlier ones have left `current_load`. The later moves share
    /// what those have fallen short by, or the source would keep all of that.
    pub fn compute_move_load(&self, index: usize, initial_load: f64, current_load: f64) -> f64 {
        let initial_excess = self.compute_excess(initial_load);
        let excess = initial_excess - (initial_load - current_load);
        let (_, load) = self.moves[index];
        let scaled_load = initial_excess * load / self.sum_loads_from(0);
        (excess * load / self.sum_loads_from(index)).max(excess.min(scaled_load))
    }
}

/// A summary of one data group. Rates are item operations per second over about the last second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupLoad {
    /// Item writes, transactional ones included.
    pub write_rate: f64,
    /// Item reads.
    pub read_rate: f64,
    /// The load of the leaves that are migrating to other groups.
    pub outgoing_load: f64,
    /// The load of the busiest other leaf.
    pub max_leaf_load: f64,
    /// The size of all owned items.
    pub size_bytes: u64,
    /// Owned leaves.
    pub leaf_count: u32,
    /// Outgoing and incoming migrations.
    pub migration_count: u32,
    /// Transactions that have held an intent for over a second.
    pub in_doubt_transaction_count: u32,
    /// The highest [`crate::ClusterMap::drop_version`] that the group has committed.
    pub drop_version: u64,
    /// The latest version of the map at which the group had no part of a spreading table to give away.
    pub spread_version: u64,
    /// The queues that have records.
    pub feed_backlogs: Vec<FeedBacklog>,
    /// The generations of streams of which the group has leaves.
    pub stream_loads: Vec<StreamLoad>,
}

/// The size and the growth of a generation of a stream, or of a part of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct StreamLoad {
    pub feed_id: TableId,
    pub size_bytes: u64,
    /// New records per second.
    pub record_rate: f64,
    /// Their bytes per second, and those of the samples.
    pub byte_rate: f64,
}

impl StreamLoad {
    /// Returns the sum with another part of the same generation.
    pub fn add_part(mut self, part: Self) -> Self {
        self.size_bytes += part.size_bytes;
        self.record_rate += part.record_rate;
        self.byte_rate += part.byte_rate;
        self
    }

    /// Returns the load of each generation in all of `loads`.
    pub fn sum_by_feed<'a>(loads: impl Iterator<Item = &'a GroupLoad>) -> std::collections::BTreeMap<TableId, Self> {
        let mut sums = std::collections::BTreeMap::<TableId, Self>::new();
        for &part in loads.flat_map(|load| &load.stream_loads) {
            sums.entry(part.feed_id).and_modify(|sum| *sum = sum.add_part(part)).or_insert(part);
        }
        sums
    }
}

/// The changes that one group has yet to deliver to a feed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct FeedBacklog {
    pub feed_id: TableId,
    pub size_bytes: u64,
    /// The age of the oldest, as of the group's latest change or mark.
    pub lag_ms: u64,
}

/// Combines rates into one measure of CPU cost, in which a write is 1.
pub fn compute_load(write_rate: f64, read_rate: f64) -> f64 {
    write_rate + read_rate / 8.0
}

impl GroupLoad {
    /// See [`compute_load`].
    pub fn get_load(&self) -> f64 {
        compute_load(self.write_rate, self.read_rate)
    }

    /// Returns the load that remains after the outgoing migrations.
    pub fn get_remaining_load(&self) -> f64 {
        (self.get_load() - self.outgoing_load).max(0.0)
    }
}

/// Counts of events in all the groups that a node has led since it started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartitionCounters {
    /// Splits, promotions included.
    pub split_count: u64,
    /// Hash keys that got a range leaf.
    pub promotion_count: u64,
    /// Splits of a leaf that was over its read limit and not over its write limit.
    pub read_split_count: u64,
    /// Items that got a leaf of their own.
    pub isolation_count: u64,
    /// Cuts at the hot end of ascending or descending keys.
    pub sequential_cut_count: u64,
    /// Items that time to live deleted.
    pub expired_item_count: u64,
    /// The size of the items that time to live read and kept.
    pub expiry_scanned_bytes: u64,
    /// Merges.
    pub merge_count: u64,
    /// Moves of an idle leaf that waited for a merge with its right neighbour.
    pub deferred_move_count: u64,
    /// Outgoing migrations that finished.
    pub migration_count: u64,
    /// Outgoing migrations that were aborted.
    pub aborted_migration_count: u64,
    /// Seals that waited for another round trip, because the handoff would have been large.
    pub deferred_seal_count: u64,
    /// Moves of load that were not urgent, and copied slowly.
    pub slowed_move_count: u64,
    /// Times that an overloaded leader suspended the requests for its migrating leaves.
    pub suspension_count: u64,
    /// Splits of a leaf within its limits that was too large for an urgent move of load.
    pub move_split_count: u64,
    /// Requests that waited in an item's queue.
    pub queued_request_count: u64,
    /// Prepares and reads that were refused because a younger transaction stayed on their item after a wound.
    pub wound_timeout_count: u64,
    /// Old intents that were logged again, so that the intent log could shrink.
    pub relogged_intent_count: u64,
    /// Puts that were prepared while earlier puts held their item.
    pub ordered_put_count: u64,
    /// Commits that a coordinator had delegated. The released format of this record lacks the field.
    #[serde(skip)]
    pub delegated_commit_count: u64,
    /// Prepared puts that were discarded because a later one committed first.
    pub superseded_put_count: u64,
    /// Releases of outcome markers that arrived as messages without a reply.
    pub marker_release_count: u64,
    /// Replies that were sent before their commit, for their gateways to release.
    pub delegated_reply_count: u64,
    /// Intents whose coordinator was told that they block an older transaction.
    pub wound_count: u64,
    /// Intents whose coordinator was told that a request waits for their commit.
    pub awaited_intent_count: u64,
    /// Intents and plain writes that shared an item with other intents.
    pub shared_write_count: u64,
    /// Writes that were answered from a retry record.
    pub repeated_write_count: u64,
    /// Lookups of a retry record or a token in a stored page of its index.
    pub record_page_read_count: u64,
    /// Attempts that were fenced.
    pub fence_count: u64,
    /// Tries of requests that waited for the next log entry, because the open batch was full.
    pub deferred_write_count: u64,
    /// Clients' requests that waited because their turn had reached its limit.
    pub deferred_request_count: u64,
    /// Migrations whose seal waited for intents to be resolved, because the handoff would have exceeded its limit.
    pub oversized_handoff_count: u64,
    /// The monotonic time from the prepare of each intent, in whichever group, to its commit or release here.
    pub intent_lifetimes: crate::DurationHistogram,
    /// Values for feeds that were duplicates, or were overtaken by a higher version.
    pub obsolete_feed_value_count: u64,
    /// Tombstones that were removed from feeds.
    pub purged_tombstone_count: u64,
}

/// Selects what an [`Inspection`] lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InspectionRequest {
    /// Lists this table only, or every table.
    pub table_id: Option<TableId>,
    /// Lists the most recent forwarders too.
    pub includes_forwarders: bool,
    /// Lists the busiest keys too, which takes the leader milliseconds.
    pub includes_hot_keys: bool,
}

/// The role of a partition in its tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PartitionKind {
    /// A leaf that splits between hash keys.
    Hash,
    /// A leaf of one hash key, which splits between sort keys.
    Range,
    /// A former leaf.
    Forwarder,
}

/// One partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct PartitionView {
    pub id: PartitionId,
    pub parent_ids: Vec<PartitionId>,
    pub depth: u32,
    pub kind: PartitionKind,
    /// The hash key of a range leaf is that of `range.start`.
    pub range: KeyRange,
    pub generation: u64,
    pub size_bytes: u64,
    pub item_count: u64,
    pub write_rate: f64,
    pub read_rate: f64,
    /// The destination of a migration in progress.
    pub migrating_to: Option<GroupId>,
}

/// The sampled traffic of one item, or of one hash key if `key` has no sort key part and `is_hash_key` is set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HotKey {
    pub key: Key,
    pub is_hash_key: bool,
    pub write_rate: f64,
    pub read_rate: f64,
}

/// The state of one data group.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inspection {
    /// Leaves, and forwarders if requested.
    pub partitions: Vec<PartitionView>,
    /// The busiest hash keys and items.
    pub hot_keys: Vec<HotKey>,
    /// Attempts that have held an intent for over a second, with that time in milliseconds.
    pub in_doubt_attempts: Vec<(AttemptId, u64)>,
    /// Intents and outcome markers of any age.
    pub intent_count: u64,
}
