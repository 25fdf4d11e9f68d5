//! Timeouts and limits.

use std::time::Duration;

use coppicedb_budget::Budget;

/// Timeouts and limits of a [`crate::ReplicaHost`]. Any of them can change between restarts.
#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// The period of the host's tick. Every leader sends a heartbeat on each tick.
    pub heartbeat_interval: Duration,
    /// The silence after which a follower campaigns, and the log stall after which a leader hands off.
    pub election_timeout: Duration,
    /// The delay between the campaigns of successive followers of a lost leader.
    pub campaign_stagger: Duration,
    /// The time for which writes that no urgent barrier waits on stay in the open batch.
    pub lazy_batch_delay: Duration,
    /// The size at which the open batch is proposed without waiting for the end of the turn. An append message has
    /// at most half of it, or else one entry.
    pub max_batch_bytes: usize,
    /// While a group has this many uncommitted entries, further writes accumulate in its open batch.
    pub max_uncommitted_entries: u64,
    /// The size of a group's unapplied writes above which it reports a backlog. A node whose write buffer is at its
    /// limit also accepts this much for the groups that need it.
    pub max_uncommitted_bytes: usize,
    /// The size of all led groups' unapplied writes above which those with more than an equal part report a backlog.
    pub max_total_uncommitted_bytes: usize,
    /// The memory of all groups' log entries above which the oldest are spilled to the disk, or else dropped.
    pub log_memory_bytes: usize,
    /// A replica may spill entries up to two thirds of its store's size, or up to this size if that is more.
    pub min_spill_limit_bytes: u64,
    /// The size of a snapshot chunk. A store that fits in one is installed through the log, without a checkpoint.
    pub snapshot_chunk_bytes: usize,
    /// The rate of all outgoing snapshots of the node.
    pub snapshot_bytes_per_second: u64,
    /// Slows copies further while they would delay the foreground of the node's process.
    pub budget: Budget,
    /// The rate at which the node sends old log entries to lagging followers, on top of twice their groups' write rate.
    pub catch_up_bytes_per_second: u64,
    /// Bulk writes wait for a follower that lags by between 8 and 32 times this size. It must be positive.
    pub lag_step_bytes: usize,
    /// The age after which only a holder that reaches the controller spends a resume token.
    pub resume_token_lifetime: Duration,
}

impl Default for ReplicaConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            election_timeout: Duration::from_secs(1),
            campaign_stagger: Duration::from_millis(25),
            lazy_batch_delay: Duration::from_millis(10),
            max_batch_bytes: 1 << 20,
            max_uncommitted_entries: 8,
            max_uncommitted_bytes: 16 << 20,
            max_total_uncommitted_bytes: usize::MAX,
            log_memory_bytes: 128 << 20,
            min_spill_limit_bytes: 0,
            snapshot_chunk_bytes: 256 << 10,
            snapshot_bytes_per_second: 64 << 20,
            budget: Budget::default(),
            catch_up_bytes_per_second: 2 << 20,
            lag_step_bytes: 4 << 20,
            resume_token_lifetime: Duration::from_secs(600),
        }
    }
}

impl ReplicaConfig {
    /// Returns the size of a file of spilled entries. A leader reads two of them ahead for each lagging member.
    pub(crate) fn compute_spill_chunk_bytes(&self) -> usize {
        (self.log_memory_bytes / 64).clamp(2 << 10, 4 << 20)
    }

    pub(crate) fn compute_catch_up_tick_bytes(&self) -> usize {
        (self.catch_up_bytes_per_second as f64 * self.heartbeat_interval.as_secs_f64()) as usize
    }

    /// Timeouts are counted in ticks, so time during which this process did not run counts as one tick.
    pub(crate) fn convert_to_ticks(&self, duration: Duration) -> u32 {
        u32::try_from(duration.as_nanos() / self.heartbeat_interval.as_nanos().max(1)).unwrap_or(u32::MAX)
    }
}
