//! Paces the outgoing migrations of a group.
//!
//! Invariant: together they copy no faster than one migration alone may. Unless they relieve a hot leader, the budget of
//! the process can slow them, but only as far as a slowed copy. See
//! `journal/decisions/241-pacing-of-migrations.md`.

use crate::timer::BACKGROUND_STEP_INTERVAL;
use coppicedb_budget::{JobKind, Step};
use coppicedb_protocol::{LeaderContext, MonotonicTime};
use std::time::Duration;

/// A slowed copy takes this many times as long.
const SLOWDOWN_FACTOR: u32 = 4;
/// With longer pauses, a busy group could append retry records faster than a migration reads them.
const MAX_RECORD_PAUSE: Duration = Duration::from_millis(16);

#[derive(Default)]
pub(super) struct Pacer {
    /// Every outgoing migration corrects a small imbalance, which costs the requests less than a fast copy would.
    pub(super) is_slowed: bool,
    /// An outgoing migration relieves a hot leader, so the foreground waits for it.
    pub(super) is_urgent: bool,
    /// The items that were sent use up the rate limit until this time.
    pub(super) rate_limit_at: MonotonicTime,
}

impl Pacer {
    fn get_slowdown(&self) -> u32 {
        if self.is_slowed { SLOWDOWN_FACTOR } else { 1 }
    }

    /// Accounts for a step that has read `size_bytes` of items. The time that it waited for a late turn is not lost.
    pub(super) fn pace_items(&mut self, context: &LeaderContext<'_>, size_bytes: usize) {
        let seconds = size_bytes as f64 / context.map.settings.migration_rate.max(1) as f64;
        let due_at = MonotonicTime(context.now.0.saturating_sub(context.queueing_delay.as_nanos() as u64));
        let duration = Duration::from_secs_f64(seconds);
        let max_pause = if self.is_urgent { Duration::ZERO } else { duration * SLOWDOWN_FACTOR };
        let step = Step::from_bytes(JobKind::Migration, size_bytes as u64);
        let resume_at = context.now + context.budget.charge_step(step, max_pause, context.now.into());
        self.rate_limit_at = self.rate_limit_at.max(due_at) + duration * self.get_slowdown();
        if resume_at > context.now {
            self.rate_limit_at = self.rate_limit_at.max(resume_at);
        }
    }

    /// Returns the pause between two steps through the retry records, all of which each migration reads.
    pub(super) fn get_record_pause(&self, migration_count: usize) -> Duration {
        (BACKGROUND_STEP_INTERVAL * migration_count as u32 * self.get_slowdown()).min(MAX_RECORD_PAUSE)
    }
}
