//! Limits the rate at which lagging members receive old log entries (journal/decisions/089-paced-catch-up.md).
//!
//! Invariant: the limit applies only while the caught-up voters are a quorum, and it exceeds the group's write rate for
//! each lagging member. So no commit depends on it beyond the next tick, and a lagging member always gains on the log.

use coppicedb_protocol::MonotonicTime;
use smallvec::SmallVec;

use super::{Leadership, Member};
use crate::context::Context;
use crate::log::CatchUpLimit;
use crate::replica::Core;

/// Each lagging member may receive this multiple of the bytes that the group appended in the last tick.
const WRITE_RATE_FACTOR: usize = 2;
/// A group's share of the node's rate grows by this factor while it sends spilled entries, as far as the budgets of both
/// ends permit. Those can be gigabytes, and the group has one copy fewer until they have arrived.
const SPILLED_RATE_FACTOR: usize = 8;
/// A tick's bytes leave in this many steps. At once, they would delay the requests that the receiver serves as a gateway.
const STEPS_PER_TICK: u32 = 10;

/// The part of a tick's bytes that the log's limit does not include yet.
#[derive(Default)]
pub(super) struct CatchUpBudget {
    size_bytes: usize,
    step_count: u32,
    next_step_at: MonotonicTime,
}

impl Leadership {
    /// Sets the budget until the next tick, and reports the nodes that the previous limit has delayed.
    pub(super) fn tick_catch_up(&mut self, core: &mut Core, context: &mut Context) {
        // Otherwise long turns would lose the last steps of each tick.
        self.advance_catch_up(core, context);
        self.send_spilled_entries(core, context);
        let was_exhausted = core.get_log().is_catch_up_limit_exhausted();
        let appended_bytes = core.raft.mut_store().take_appended_bytes();
        let mut lagging_count = 0;
        for member in self.members.iter().filter(|member| !self.is_caught_up(core, member.id)) {
            lagging_count += 1;
            if was_exhausted && member.is_live {
                context.catch_up.mark_limited(member.id.get_node_id(), context.election_ticks);
            }
        }
        let is_awaited = self.tick_bulk_pacer(core, context, appended_bytes);
        let is_limited =
            lagging_count > 0 && !is_awaited && core.get_configuration().has_quorum(|id| self.is_caught_up(core, id));
        let limit = is_limited.then_some(CatchUpLimit { last_index: self.commit_samples[0], remaining_bytes: 0 });
        core.raft.mut_store().set_catch_up_limit(limit);
        self.catch_up_budget = CatchUpBudget::default();
        if is_limited {
            let mut readers = self.members.iter().filter(|member| member.needs_spilled_entries(core)).peekable();
            let is_accelerated = readers.peek().is_some()
                && !context.catch_up.is_paused(context.now)
                && readers.all(|member| !member.is_busy);
            let share_factor = if is_accelerated { SPILLED_RATE_FACTOR } else { 1 };
            let size_bytes = WRITE_RATE_FACTOR * appended_bytes * lagging_count
                + share_factor * context.catch_up.take_share(&context.config, was_exhausted);
            self.catch_up_budget = CatchUpBudget { size_bytes, step_count: STEPS_PER_TICK, next_step_at: context.now };
        }
    }

    /// Sends the parts of the tick's budget that are due, and returns the time of the next.
    pub(super) fn advance_catch_up(&mut self, core: &mut Core, context: &Context) -> Option<MonotonicTime> {
        if self.catch_up_budget.step_count == 0 {
            return None;
        }
        let is_receiver = |member: &&Member| {
            let progress = core.raft.prs().get(member.id.0);
            member.is_live && progress.is_some_and(|progress| progress.next_idx <= self.commit_samples[0])
        };
        let receiver_ids: SmallVec<[_; 2]> = self.members.iter().filter(is_receiver).map(|member| member.id).collect();
        let budget = &mut self.catch_up_budget;
        while budget.step_count > 0 && budget.next_step_at <= context.now {
            let size_bytes = budget.size_bytes.div_ceil(budget.step_count as usize);
            budget.size_bytes -= size_bytes;
            budget.step_count -= 1;
            budget.next_step_at = budget.next_step_at + context.config.heartbeat_interval / STEPS_PER_TICK;
            core.raft.mut_store().raise_catch_up_limit(size_bytes);
            receiver_ids.iter().for_each(|id| core.raft.send_append(id.0));
        }
        (!receiver_ids.is_empty()).then_some(budget.next_step_at)
    }
}
