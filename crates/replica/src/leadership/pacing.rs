//! Limits a leader's writes to the rate of a follower whose write buffer is at its limit, while a commit needs that one.
//! Also decides when a commit needs a follower whose disk space is exhausted.

use super::{Leadership, Member};
use crate::context::Context;
use crate::identity::ReplicaId;
use crate::message::{EXHAUSTED_WINDOW_BYTES, decode_snapshot_request};
use crate::replica::Core;

impl Member {
    /// Returns the size of the largest snapshot that it requests.
    fn get_max_snapshot_bytes(&self) -> Option<u64> {
        self.window_bytes.and_then(decode_snapshot_request)
    }
}

impl Leadership {
    /// Returns whether the voters that accept entries at full speed are a quorum.
    fn has_unpaced_quorum(&self, core: &Core) -> bool {
        let is_paced = |id| self.find_member(id).is_some_and(|member| member.window_bytes.is_some());
        core.get_configuration().has_quorum(|id| !is_paced(id) && self.is_in_sync(core, id))
    }

    /// Returns whether `id` should accept entries although it has reported a window.
    pub(super) fn needs_paced_member(&self, core: &Core, id: ReplicaId) -> bool {
        let Some(window_bytes) = self.find_member(id).and_then(|member| member.window_bytes) else { return false };
        let configuration = core.get_configuration();
        // What an exhausted member has missed may not fit, so any voters that are in sync are preferred.
        let is_replaceable = window_bytes >= EXHAUSTED_WINDOW_BYTES
            && !self.is_in_sync(core, id)
            && configuration.has_quorum(|other_id| self.is_in_sync(core, other_id));
        configuration.is_voter(id) && !is_replaceable && !self.has_unpaced_quorum(core)
    }

    /// Returns whether a commit would need a disk whose space is exhausted.
    pub(super) fn needs_exhausted_disk(&self, core: &Core, context: &Context) -> bool {
        let is_exhausted =
            |id| self.find_member(id).is_some_and(|member| member.window_bytes >= Some(EXHAUSTED_WINDOW_BYTES));
        context.storage.is_space_exhausted()
            || !core.get_configuration().has_quorum(|id| self.is_in_sync(core, id) && !is_exhausted(id))
    }

    /// Measures the store once in each election timeout while a member requests a snapshot.
    pub(super) fn measure_requested_snapshot(&mut self, core: &Core, context: &Context) {
        let is_requested =
            self.members.iter().any(|member| member.is_live && member.get_max_snapshot_bytes().is_some());
        self.snapshot_size = is_requested.then(|| match self.snapshot_size {
            Some((size_bytes, age_ticks)) if age_ticks < context.election_ticks => (size_bytes, age_ticks + 1),
            _ => (context.storage.measure_checkpointed_bytes(&core.store_id.get_spaces()), 0),
        });
    }

    /// Returns whether `member` has requested a snapshot, the store is small enough, and a quorum of other members has all
    /// of it. The log is then not retained for it.
    pub(super) fn grants_snapshot_request(&self, core: &Core, member: &Member) -> bool {
        let has_store = |id| id != member.id && self.is_in_sync(core, id) && self.is_intact(core, id);
        member.is_live && self.fits_snapshot_request(member) && core.get_configuration().has_quorum(has_store)
    }

    fn fits_snapshot_request(&self, member: &Member) -> bool {
        self.snapshot_size.is_some_and(|(size_bytes, _)| Some(size_bytes) <= member.get_max_snapshot_bytes())
    }

    /// Returns whether `id` has named the largest snapshot for which it would delete its store, and this one is larger.
    pub(super) fn exceeds_snapshot_request(&self, id: ReplicaId) -> bool {
        let member = self.find_member(id).filter(|member| member.get_max_snapshot_bytes().is_some());
        member.is_some_and(|member| !self.fits_snapshot_request(member))
    }

    /// Returns the size of unapplied writes above which the leader refuses further ones.
    pub fn get_backlog_limit_bytes(&self, core: &Core, context: &Context) -> usize {
        let is_needed = |member: &&Member| member.is_live && self.needs_paced_member(core, member.id);
        let window_bytes = self.members.iter().filter(is_needed).filter_map(|member| member.window_bytes).max();
        context.config.max_uncommitted_bytes.min(window_bytes.map_or(usize::MAX, |size_bytes| size_bytes as usize))
    }
}
