//! Limits the rate at which lagging members receive old log entries (journal/089-paced-catch-up.md).
//!
//! Invariant: the limit applies only while the caught-up voters are a quorum, and it exceeds the group's write rate for
//! each lagging member. So no commit depends on it beyond the next tick, and a lagging member always gains on the log.

use super::Leadership;
use crate::context::Context;
use crate::log::CatchUpLimit;
use crate::replica::Core;

/// Each lagging member may receive this multiple of the bytes that the group appended in the last tick.
const WRITE_RATE_FACTOR: usize = 2;

impl Leadership {
    /// Sets the limit until the next tick, and reports the nodes that the previous limit has delayed.
    pub(super) fn tick_catch_up(&self, core: &mut Core, context: &mut Context) {
        let was_exhausted = core.get_log().is_catch_up_limit_exhausted();
        let appended_bytes = core.raft.mut_store().take_appended_bytes();
        let mut lagging_count = 0;
        for member in self.members.iter().filter(|member| !self.is_caught_up(core, member.id)) {
            lagging_count += 1;
            if was_exhausted && member.is_live {
                context.catch_up.mark_limited(member.id.get_node_id(), context.election_ticks);
            }
        }
        let is_limited = lagging_count > 0 && core.get_configuration().has_quorum(|id| self.is_caught_up(core, id));
        let limit = is_limited.then(|| CatchUpLimit {
            last_index: self.commit_samples[0],
            remaining_bytes: WRITE_RATE_FACTOR * appended_bytes * lagging_count
                + context.catch_up.take_share(&context.config, was_exhausted),
        });
        core.raft.mut_store().set_catch_up_limit(limit);
    }
}
