//! What a leader does with the members that its node has [fenced](crate::replica::Replica::check_fences).
//!
//! Invariant: it removes one only if that is silent or has another history. Until it knows that, it changes no member,
//! since a new one would lead without the fence.

use coppicedb_protocol::LogIndex;

use super::Leadership;
use crate::context::Context;
use crate::identity::ReplicaId;
use crate::replica::Core;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FenceState {
    /// The member has yet to report.
    Unchecked,
    /// The leader's entries or a snapshot can make its log a prefix of the leader's.
    Converging,
    /// It has committed an entry that the leader's log lacks.
    Diverged,
}

/// Returns whether the acknowledgment of `index` by `id` counts. A false one below the log's base commits nothing.
pub(crate) fn is_acknowledgment_valid(core: &Core, context: &Context, id: ReplicaId, index: LogIndex) -> bool {
    index <= core.get_log().get_base_index() || !context.is_fenced(core.group_id, id)
}

impl Leadership {
    pub(super) fn update_fences(&mut self, core: &Core, context: &Context) {
        for member in &mut self.members {
            let is_fenced = context.is_fenced(core.group_id, member.id);
            member.fence = is_fenced.then(|| member.fence.unwrap_or(FenceState::Unchecked));
        }
    }

    pub fn observe_fenced_history(&mut self, id: ReplicaId, has_other_history: bool) {
        if let Some(fence) = self.find_member_mut(id).and_then(|member| member.fence.as_mut()) {
            *fence = if has_other_history { FenceState::Diverged } else { FenceState::Converging };
        }
    }

    /// Returns whether `id` is fenced, and is to be removed for that.
    pub(super) fn is_lost_by_fence(&self, context: &Context, id: ReplicaId) -> bool {
        self.find_member(id).is_some_and(|member| {
            member
                .fence
                .is_some_and(|fence| fence == FenceState::Diverged || member.silent_ticks > context.election_ticks / 2)
        })
    }

    pub(super) fn has_unchecked_fence(&self, context: &Context) -> bool {
        self.members
            .iter()
            .any(|member| member.fence == Some(FenceState::Unchecked) && !self.is_lost_by_fence(context, member.id))
    }
}
