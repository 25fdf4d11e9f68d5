//! The time up to which a group that can lack entries has its part of every transaction.
//!
//! Invariant: only committed entries raise that time. Their votes ascend, but the last entries of a replica can be those
//! of a deposed leader, whose successor has voted below them and has committed intents that they release.

use super::history::{StoredIntent, list_stored_intents};
use crate::intents::IntentState;
use crate::state::read_vote_floor;
use coppicedb_model::Key;
use coppicedb_protocol::{AttemptId, GroupStore, Timestamp};
use std::collections::BTreeSet;

/// What the committed entries of a group have prepared.
pub struct CommittedPrepares {
    /// The store has the intents or the writes of each attempt that committed at or below this.
    pub(super) complete_until: Timestamp,
    pending_intents: BTreeSet<(AttemptId, Key)>,
}

impl CommittedPrepares {
    /// `store` must have applied only committed entries.
    pub fn load(store: &mut dyn GroupStore) -> Self {
        let intents = list_stored_intents(store);
        let complete_until = intents.iter().map(|intent| intent.record.vote).fold(read_vote_floor(store), Ord::max);
        let pending_intents = intents.into_iter().filter(|intent| !intent.is_removed);
        let pending_intents = pending_intents.map(|intent| (intent.record.attempt, intent.record.key)).collect();
        Self { complete_until, pending_intents }
    }

    /// Lowers the time below `intent` if an uncommitted entry has removed it without its write.
    pub(super) fn exclude_released_intent(&mut self, StoredIntent { record, staged_item, is_removed }: &StoredIntent) {
        let has_unapplied_write = !matches!(record.state, IntentState::Committed | IntentState::Ledger { .. });
        let is_released = *is_removed || (record.state.has_staged_item() && staged_item.is_none());
        if is_released && has_unapplied_write && self.pending_intents.contains(&(record.attempt, record.key.clone())) {
            self.complete_until = self.complete_until.min(Timestamp(record.vote.0.saturating_sub(1)));
        }
    }
}
