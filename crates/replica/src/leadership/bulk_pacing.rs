//! Keeps a bulk load from outrunning a slow follower (journal/decisions/1011-bulk-writes-wait-for-followers.md).
//!
//! A quorum needs only the faster follower. The other would end a load gigabytes behind, and the loss of one more member
//! would then stop the group until it has received them.
//!
//! Invariant: a member delays batch writes only while it makes progress, and for at most four seconds in five. One that
//! falls behind nevertheless, or that returns from an outage, delays none until it is near again.

use std::collections::VecDeque;

use coppicedb_protocol::LogIndex;

use super::{Leadership, Member, get_matched_index};
use crate::context::Context;
use crate::replica::Core;

/// A member is awaited while its lag is between these numbers of `lag_step_bytes`.
const MIN_LAG_STEP_COUNT: usize = 8;
const MAX_LAG_STEP_COUNT: usize = 32;
/// It must have accepted an entry within this many election timeouts. A slow member accepts none during a late checkpoint.
const PROGRESS_TIMEOUT_COUNT: u32 = 10;
/// Batch writes are admitted during one in this many election timeouts of a wait.
const TIMEOUTS_PER_ADMISSION: u32 = 5;

/// Measures lags in bytes.
#[derive(Default)]
pub(super) struct BulkPacer {
    /// The last index of the log after each `lag_step_bytes` of entries, newest first.
    step_indexes: VecDeque<LogIndex>,
    /// The entries since the newest of them.
    remainder_bytes: usize,
    /// The ticks at which a member was awaited. A reset after each wait would let short waits add up to any length.
    waiting_ticks: u32,
    should_refuse_writes: bool,
}

/// When a member last accepted an entry.
#[derive(Default)]
pub(super) struct MemberProgress {
    matched_index: LogIndex,
    idle_ticks: u32,
}

impl Leadership {
    /// Returns whether the leader should refuse batch writes, so that a follower catches up.
    pub fn should_pause_bulk_writes(&self) -> bool {
        self.bulk_pacer.should_refuse_writes
    }

    /// Accounts for the entries of the last tick, and returns whether bulk writes wait for a member. They never do beside
    /// the foreground, which its unlimited catch-up would delay.
    pub(super) fn tick_bulk_pacer(&mut self, core: &Core, context: &Context, appended_bytes: usize) -> bool {
        let pacer = &mut self.bulk_pacer;
        pacer.remainder_bytes += appended_bytes;
        for _ in 0..pacer.remainder_bytes / context.config.lag_step_bytes {
            pacer.step_indexes.push_front(core.raft.raft_log.last_index());
        }
        pacer.remainder_bytes %= context.config.lag_step_bytes;
        pacer.step_indexes.truncate(MAX_LAG_STEP_COUNT);
        for Member { id, progress, .. } in &mut self.members {
            let matched_index = get_matched_index(core, *id);
            let has_advanced = matched_index > progress.matched_index;
            let idle_ticks = if has_advanced { 0 } else { progress.idle_ticks.saturating_add(1) };
            *progress = MemberProgress { matched_index, idle_ticks };
        }

        let is_waiting = self.members.iter().any(|member| self.is_awaited(core, context, member))
            && !context.config.budget.is_foreground_active(context.now.into());
        let pacer = &mut self.bulk_pacer;
        pacer.waiting_ticks = pacer.waiting_ticks.wrapping_add(is_waiting.into());
        let timeout_number = pacer.waiting_ticks / context.election_ticks + 1;
        pacer.should_refuse_writes = is_waiting && !timeout_number.is_multiple_of(TIMEOUTS_PER_ADMISSION);
        is_waiting
    }

    fn is_awaited(&self, core: &Core, context: &Context, member: &Member) -> bool {
        let MemberProgress { matched_index, idle_ticks } = member.progress;
        let step_indexes = &self.bulk_pacer.step_indexes;
        step_indexes.get(MIN_LAG_STEP_COUNT).is_some_and(|&index| matched_index < index)
            && step_indexes.back().is_some_and(|&index| matched_index >= index)
            && idle_ticks < PROGRESS_TIMEOUT_COUNT * context.election_ticks
            && member.is_live
            && !member.is_full
            && core.get_configuration().is_voter(member.id)
            && !self.is_in_sync(core, member.id)
    }
}
