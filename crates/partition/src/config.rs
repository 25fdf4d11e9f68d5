//! Timeouts and bounds of a data group's leader.

use coppicedb_protocol::{RETRY_RECORD_LIFETIME, TOKEN_LIFETIME};
use std::time::Duration;

/// How a prepare is treated when it meets another transaction on an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConflictRule {
    /// Raise a timestamp that is below the item's, instead of refusing the prepare.
    pub raises_timestamps: bool,
    /// Queue a prepare behind an intent, instead of refusing it.
    pub queues_prepares: bool,
    /// Let commuting updates, or ordered puts, hold one item together.
    pub shares_commuting_updates: bool,
}

impl ConflictRule {
    /// Queues and escrow.
    pub const DEFAULT: Self = Self { raises_timestamps: true, queues_prepares: true, shares_commuting_updates: true };

    /// The rule of DynamoDB's paper: a prepare is refused at once, and the gateway retries it. No prepare waits while
    /// its transaction holds other items, so those stay available. It is off because it limits a hot item to one
    /// transaction for each lock hold time. Turn it on to compare with that rule (journal/decisions/004-hot-items.md).
    pub const FAIL_FAST: Self =
        Self { raises_timestamps: false, queues_prepares: false, shares_commuting_updates: false };
}

/// The limit of the clients' requests that the leaders of one node execute in a turn.
#[derive(Clone, Copy, Debug)]
pub struct TurnLimit {
    /// A smaller cluster has no limit, because the windows of its few gateways keep a turn short.
    pub min_node_count: usize,
    /// Further requests wait for a later turn.
    pub max_request_count: usize,
}

/// Settings of a data group's leader. No promise but the two record lifetimes depends on a duration.
#[derive(Clone, Debug)]
pub struct PartitionConfig {
    /// See [`ConflictRule`].
    pub conflict_rule: ConflictRule,
    /// The least lifetime of retry records and fences.
    pub retry_record_lifetime: Duration,
    /// The least lifetime of a committed transaction's token.
    pub ledger_lifetime: Duration,
    /// The age at which an intent is recovered. One that blocks a request or has migrated is recovered at a quarter of
    /// it.
    pub recovery_delay: Duration,
    /// The least timeout of a read lock. A gateway whose rounds take longer asks for more.
    pub read_lock_timeout: Duration,
    /// The period over which traffic is measured before a leaf splits by heat.
    pub traffic_window: Duration,
    /// How long leaves must stay cold before they merge.
    pub merge_delay: Duration,
    /// A group with this many leaves splits none at a limit below the default one.
    pub max_leaf_count: usize,
    /// The most requests that wait for one item.
    pub max_queue_length: usize,
    /// A prepare asks for the delegation of its commit only behind this many requests for one item. The other items of a
    /// delegated attempt stay locked if this group loses its quorum, so ordinary contention must not reach it.
    pub min_delegation_queue_length: usize,
    /// The bytes that one step of a split key scan or a page reads. A migration at the default rate reads a
    /// quarter of it.
    pub chunk_size_bytes: usize,
    /// A migration is sealed only while the leaf records and intents of its range, which the seal logs, fit this size.
    pub max_handoff_bytes: usize,
    /// Prepares whose commits will log much are refused while the commits of earlier ones have yet to log this much.
    pub max_pending_update_bytes: usize,
    /// The queueing delay above which a very hot leader suspends the requests for its migrating leaves.
    pub suspension_queueing_delay: Duration,
    /// See [`TurnLimit`].
    pub turn_limit: TurnLimit,
    /// The size at which a change log drops its records, so that an unreachable archive stops no write.
    pub max_change_log_bytes: u64,
    /// The size of a feed's queue above which the group refuses the writes and prepares of its table.
    pub max_feed_queue_bytes: u64,
    /// A backfill or a load queues only this much ahead of its receivers, over all feeds that it fills. A longer queue
    /// would add no rate, and its records would reach the disk.
    pub max_fill_backlog_bytes: u64,
    /// The least time for which a tombstone stays after its feed's `delivered` watermark has passed it.
    pub tombstone_delay: Duration,
    /// The memory of the group's lists of tombstones. Scans find those that do not fit.
    pub max_tombstone_list_bytes: usize,
}

impl Default for PartitionConfig {
    fn default() -> Self {
        Self {
            conflict_rule: ConflictRule::DEFAULT,
            retry_record_lifetime: RETRY_RECORD_LIFETIME,
            ledger_lifetime: TOKEN_LIFETIME,
            recovery_delay: Duration::from_secs(1),
            read_lock_timeout: Duration::from_millis(250),
            traffic_window: Duration::from_millis(500),
            merge_delay: Duration::from_secs(60),
            max_leaf_count: 16_384,
            max_queue_length: 4_096,
            min_delegation_queue_length: 4,
            chunk_size_bytes: 256 << 10,
            max_handoff_bytes: 8 << 20,
            max_pending_update_bytes: 32 << 20,
            suspension_queueing_delay: Duration::from_millis(10),
            turn_limit: TurnLimit { min_node_count: 65, max_request_count: 512 },
            max_change_log_bytes: 1 << 30,
            max_feed_queue_bytes: 256 << 20,
            max_fill_backlog_bytes: 8 << 20,
            tombstone_delay: Duration::from_secs(10),
            max_tombstone_list_bytes: 32 << 20,
        }
    }
}
