//! Limits a leader's writes to the rate of a follower whose write buffer is at its limit, while a commit needs that one.

use super::{Leadership, Member};
use crate::context::Context;
use crate::identity::ReplicaId;
use crate::replica::Core;

impl Leadership {
    /// Returns whether the voters that accept entries at full speed are a quorum.
    fn has_unpaced_quorum(&self, core: &Core) -> bool {
        let is_paced = |id| self.find_member(id).is_some_and(|member| member.window_bytes.is_some());
        core.get_configuration().has_quorum(|id| !is_paced(id) && self.is_in_sync(core, id))
    }

    /// Returns whether `id` should accept entries although its write buffer is at its limit.
    pub(super) fn needs_paced_member(&self, core: &Core, id: ReplicaId) -> bool {
        self.find_member(id).is_some_and(|member| member.window_bytes.is_some())
            && core.get_configuration().is_voter(id)
            && !self.has_unpaced_quorum(core)
    }

    /// Returns the size of unapplied writes above which the leader refuses further ones.
    pub fn get_backlog_limit_bytes(&self, core: &Core, context: &Context) -> usize {
        let is_needed = |member: &&Member| member.is_live && self.needs_paced_member(core, member.id);
        let window_bytes = self.members.iter().filter(is_needed).filter_map(|member| member.window_bytes).max();
        context.config.max_uncommitted_bytes.min(window_bytes.map_or(usize::MAX, |size_bytes| size_bytes as usize))
    }
}
