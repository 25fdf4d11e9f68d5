//! The kinds of background work, and the cost of their steps.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// What a job does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum JobKind {
    /// Clients' Scans of one table.
    Scan,
    /// Clients' batch writes to one table, or its load by a restore or an import.
    Load,
    /// The reads of a backup: its base and the change logs.
    Backup,
    /// The fill of a new index.
    Backfill,
    /// The scans and deletions of time to live.
    Expiry,
    /// The copy of a range to another group.
    Migration,
    /// The copy of a replica's files, and the sending of spilled log entries.
    Copy,
    /// Logs and applies the entries that a replica has missed.
    CatchUp,
    /// Writes the write buffer to files.
    Checkpoint,
    /// Merges files.
    Merge,
    /// Verifies the checksums of files.
    Scrub,
}

impl JobKind {
    /// Every kind, in the order of their discriminants.
    pub const ALL: [Self; 11] = [
        Self::Scan,
        Self::Load,
        Self::Backup,
        Self::Backfill,
        Self::Expiry,
        Self::Migration,
        Self::Copy,
        Self::CatchUp,
        Self::Checkpoint,
        Self::Merge,
        Self::Scrub,
    ];

    /// Returns the name in metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Scan => "scan",
            Self::Load => "load",
            Self::Backup => "backup",
            Self::Backfill => "backfill",
            Self::Expiry => "expiry",
            Self::Migration => "migration",
            Self::Copy => "copy",
            Self::CatchUp => "catch_up",
            Self::Checkpoint => "checkpoint",
            Self::Merge => "merge",
            Self::Scrub => "scrub",
        }
    }

    /// Returns whether the job adds to the backlog of the stores.
    pub(crate) fn adds_backlog(self) -> bool {
        matches!(self, Self::Load | Self::Backfill | Self::Migration)
    }

    /// Returns the CPU time of a KB and of an item, in nanoseconds. Only the ratios between the kinds matter, because the
    /// share follows the measured delay.
    fn get_unit_costs(self) -> (u64, u64) {
        match self {
            Self::Scan | Self::Backup => (1_500, 200),
            Self::Load => (8_000, 15_000),
            // It includes the delivery and the writes of the entries, which are not charged where they happen.
            Self::Backfill => (20_000, 0),
            Self::Expiry => (1_500, 15_000),
            Self::Migration | Self::CatchUp => (10_000, 0),
            Self::Copy => (1_500, 0),
            Self::Checkpoint | Self::Merge => (3_000, 0),
            Self::Scrub => (500, 0),
        }
    }
}

/// One of the jobs that divide the share equally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Job {
    /// What it does.
    pub kind: JobKind,
    /// Tells the jobs of a kind apart, so that one table's bulk requests do not delay another's.
    pub id: u64,
}

impl From<JobKind> for Job {
    /// Returns the job that all work of `kind` in the process shares.
    fn from(kind: JobKind) -> Self {
        Self { kind, id: 0 }
    }
}

/// The work of one step. It should take less than a millisecond of a thread that serves requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// Who pays.
    pub job: Job,
    /// The bytes that it has read or written.
    pub size_bytes: u64,
    /// The items that it has returned, written or deleted one by one.
    pub item_count: u64,
}

impl Step {
    /// Returns a step that handles no single items.
    pub fn from_bytes(job: impl Into<Job>, size_bytes: u64) -> Self {
        Self { job: job.into(), size_bytes, item_count: 0 }
    }

    pub(crate) fn estimate_cost(self) -> Duration {
        let (kb_cost_ns, item_cost_ns) = self.job.kind.get_unit_costs();
        let byte_cost_ns = self.size_bytes.saturating_mul(kb_cost_ns) / 1_000;
        // A peer's reply can name any amount.
        Duration::from_nanos(byte_cost_ns.saturating_add(self.item_count.saturating_mul(item_cost_ns)))
            .min(Duration::from_secs(1))
    }
}
