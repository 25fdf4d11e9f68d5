//! Limits the rate at which lagging members receive old log entries (journal/decisions/089-paced-catch-up.md).
//!
//! Invariant: the limit applies only while the caught-up voters are a quorum, and it exceeds the group's write rate for
//! each lagging member. So no commit depends on it beyond the next tick, and a lagging member always gains on the log.

use coppicedb_protocol::{LogIndex, MonotonicTime};
use raft::ProgressState;
use smallvec::SmallVec;

use super::{Leadership, Member};
use crate::context::{Context, LinkUsage};
use crate::identity::ReplicaId;
use crate::log::CatchUpLimit;
use crate::replica::Core;

/// Each lagging member may receive this multiple of the bytes that the group appended in the last tick.
const WRITE_RATE_FACTOR: usize = 2;
/// A group's share of the node's rate grows by this factor while it sends spilled entries, as far as the budgets of both
/// ends permit. Those can be gigabytes, and the group has one copy fewer until they have arrived.
const SPILLED_RATE_FACTOR: usize = 8;
/// A tick's bytes leave in this many steps. At once, they would delay the requests that the receiver serves as a gateway.
const STEPS_PER_TICK: u32 = 10;
/// Entries leave the window of their link after this many election timeouts, since only a further append reveals their loss.
const LOSS_TIMEOUT_COUNT: u32 = 2;

/// The part of a tick's bytes that the log's limit does not include yet.
#[derive(Default)]
pub(super) struct CatchUpBudget {
    size_bytes: usize,
    step_count: u32,
    next_step_at: MonotonicTime,
    /// The members that needed old entries at the latest step.
    receiver_ids: SmallVec<[ReplicaId; 2]>,
}

/// The old entries that one step has sent to a member.
pub(super) struct SentEntries {
    last_index: LogIndex,
    size_bytes: usize,
    age_ticks: u32,
}

impl Leadership {
    /// Charges the old entries since the previous call to the links of their receivers.
    fn charge_links(&mut self, core: &mut Core, context: &mut Context) {
        let size_bytes = core.raft.mut_store().take_sent_catch_up_bytes();
        let receiver_ids = &self.catch_up_budget.receiver_ids;
        for member in self.members.iter_mut().filter(|member| size_bytes > 0 && receiver_ids.contains(&member.id)) {
            let last_index = core.raft.prs().get(member.id.0).map_or(0, |progress| progress.next_idx - 1);
            member.sent_entries.push_back(SentEntries { last_index, size_bytes, age_ticks: 0 });
            context.link_windows.charge_entries(member.id.get_node_id(), size_bytes);
        }
    }

    fn report_link_usage(&mut self, core: &Core, context: &mut Context, appended_bytes: usize) {
        for Member { id, is_live, sent_entries, .. } in &mut self.members {
            let Some(progress) = core.raft.prs().get(id.0) else { continue };
            if sent_entries.is_empty() && !(*is_live && progress.next_idx <= self.commit_samples[0]) {
                continue;
            }
            let required_tick_bytes = WRITE_RATE_FACTOR * appended_bytes;
            let mut usage = LinkUsage { acknowledged_bytes: 0, in_flight_bytes: 0, required_tick_bytes };
            sent_entries.retain_mut(|sent| {
                sent.age_ticks += 1;
                let is_acknowledged = sent.last_index <= progress.matched;
                let is_in_flight = !is_acknowledged
                    && progress.state == ProgressState::Replicate
                    && sent.age_ticks <= LOSS_TIMEOUT_COUNT * context.election_ticks;
                usage.acknowledged_bytes += usize::from(is_acknowledged) * sent.size_bytes;
                usage.in_flight_bytes += usize::from(is_in_flight) * sent.size_bytes;
                is_in_flight
            });
            context.link_windows.report_usage(id.get_node_id(), usage);
        }
    }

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
        let is_limited = lagging_count > 0 && core.get_configuration().has_quorum(|id| self.is_caught_up(core, id));
        self.charge_links(core, context);
        self.report_link_usage(core, context, appended_bytes);
        core.raft.mut_store().set_catch_up_limit(is_limited.then(|| CatchUpLimit::new(self.commit_samples[0])));
        self.catch_up_budget = CatchUpBudget::default();
        if is_limited {
            let mut readers = self.members.iter().filter(|member| member.needs_spilled_entries(core)).peekable();
            let is_accelerated = readers.peek().is_some()
                && !context.catch_up.is_paused(context.now)
                && readers.all(|member| !member.is_busy);
            let share_factor = if is_accelerated { SPILLED_RATE_FACTOR } else { 1 };
            // Only its link limits a member that bulk writes wait for.
            let size_bytes = if is_awaited {
                usize::MAX / 2
            } else {
                WRITE_RATE_FACTOR * appended_bytes * lagging_count
                    + share_factor * context.catch_up.take_share(&context.config, was_exhausted)
            };
            let (step_count, next_step_at) = (STEPS_PER_TICK, context.now);
            self.catch_up_budget = CatchUpBudget { size_bytes, step_count, next_step_at, ..CatchUpBudget::default() };
        }
    }

    /// Sends the parts of the tick's budget that are due, and returns the time of the next.
    pub(super) fn advance_catch_up(&mut self, core: &mut Core, context: &mut Context) -> Option<MonotonicTime> {
        if self.catch_up_budget.step_count == 0 {
            return None;
        }
        let is_receiver = |member: &&Member| {
            let progress = core.raft.prs().get(member.id.0);
            member.is_live && progress.is_some_and(|progress| progress.next_idx <= self.commit_samples[0])
        };
        let receiver_ids: SmallVec<[_; 2]> = self.members.iter().filter(is_receiver).map(|member| member.id).collect();
        while self.catch_up_budget.step_count > 0 && self.catch_up_budget.next_step_at <= context.now {
            self.charge_links(core, context);
            let budget = &mut self.catch_up_budget;
            let size_bytes = budget.size_bytes.div_ceil(budget.step_count as usize);
            let free_bytes = receiver_ids.iter().map(|id| context.link_windows.get_free_bytes(id.get_node_id())).min();
            let link_bytes = free_bytes.map_or(usize::MAX, |bytes| bytes.div_ceil(budget.step_count as usize));
            budget.receiver_ids.clone_from(&receiver_ids);
            budget.size_bytes -= size_bytes;
            budget.step_count -= 1;
            budget.next_step_at = budget.next_step_at + context.config.heartbeat_interval / STEPS_PER_TICK;
            core.raft.mut_store().raise_catch_up_limit(size_bytes, link_bytes);
            receiver_ids.iter().for_each(|id| core.raft.send_append(id.0));
            self.charge_links(core, context);
        }
        (!receiver_ids.is_empty()).then_some(self.catch_up_budget.next_step_at)
    }
}
