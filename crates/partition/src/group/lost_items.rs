//! Keeps requests and background work away from the items that every replica has lost.
//!
//! Invariant: no answer depends on a lost item. A read that omits these checks fails the store, which ends the leadership.

use super::Group;
use crate::intents::IntentState;
use crate::layout::ITEMS;
use crate::operations::BlockReason;
use coppicedb_model::{Direction, Key, KeyRange, WriteKind};
use coppicedb_protocol::{AttemptId, GroupError, GroupStore, ItemWrite, LeaderContext};

pub(crate) const ITEM_LOST: BlockReason = BlockReason::Refusal(GroupError::ItemLost);

fn find_lost_key_range(store: &dyn GroupStore, key: &[u8]) -> Option<KeyRange> {
    store.has_lost_keys().then(|| store.find_lost_range(ITEMS, &KeyRange::from_key(key), Direction::Forward))?
}

pub(crate) fn is_item_lost(store: &dyn GroupStore, key: &[u8]) -> bool {
    find_lost_key_range(store, key).is_some()
}

/// Succeeds if none of `keys` is lost.
pub(crate) fn check_items_known<'k>(
    store: &dyn GroupStore,
    keys: impl IntoIterator<Item = &'k Key>,
) -> Result<(), BlockReason> {
    if store.has_lost_keys() && keys.into_iter().any(|key| is_item_lost(store, key)) { Err(ITEM_LOST) } else { Ok(()) }
}

/// Returns the part of `range` that precedes its first lost key in `direction`. Fails if that is empty.
pub(crate) fn stop_before_lost_item(
    store: &dyn GroupStore,
    range: KeyRange,
    direction: Direction,
) -> Result<KeyRange, BlockReason> {
    let Some(lost) = store.find_lost_range(ITEMS, &range, direction) else { return Ok(range) };
    let known = match direction {
        Direction::Forward => KeyRange { start: range.start, end: lost.start },
        Direction::Backward => KeyRange { start: lost.end, end: range.end },
    };
    if known.is_empty() { Err(ITEM_LOST) } else { Ok(known) }
}

/// Returns the first part of `range` without a lost key, or else the empty range at its end. It is for a scan whose result
/// no client sees.
pub(crate) fn skip_lost_items(store: &dyn GroupStore, mut range: KeyRange) -> KeyRange {
    while let Some(lost) = store.find_lost_range(ITEMS, &range, Direction::Forward) {
        if lost.start > range.start {
            range.end = lost.start;
        } else {
            range.start = lost.end.min(range.end.clone());
        }
    }
    range
}

impl Group {
    /// Returns whether `write` replaces a lost item. Fails if the item is lost and anything depends on its value: a
    /// condition, the response, an intent, an index or a stream.
    pub(crate) fn check_lost_item_write(
        &self,
        context: &LeaderContext<'_>,
        write: &ItemWrite,
    ) -> Result<bool, BlockReason> {
        let ItemWrite { key, action, returned_items, .. } = write;
        let Some(lost) = find_lost_key_range(context.store, key) else { return Ok(false) };
        let is_blind = matches!(action.kind, WriteKind::Put(_) | WriteKind::Delete)
            && action.condition.is_none()
            && !returned_items.old
            && !self.intents.locks.is_locked(key)
            && !context.map.feeds.is_captured_key(key);
        if is_blind && lost == KeyRange::from_key(key) { Ok(true) } else { Err(ITEM_LOST) }
    }

    /// Returns whether `key` is lost, and the commit of its intent of `attempt` would read it.
    pub(crate) fn needs_lost_item(&self, context: &LeaderContext<'_>, attempt: AttemptId, key: &Key) -> bool {
        is_item_lost(context.store, key)
            && self.intents.get_intent(attempt, key).is_some_and(|intent| match intent.state {
                IntentState::Action(_) | IntentState::OrderedPut { .. } => true,
                IntentState::StagedPut { .. } => context.map.feeds.is_captured_key(key),
                IntentState::Ledger { .. } | IntentState::Committed => false,
            })
    }

    /// Has the leaf of the owned `key` measured again, since it still counts the item that was lost there.
    pub(crate) fn invalidate_leaf_usage(&mut self, context: &mut LeaderContext<'_>, key: &Key) {
        let (_, leaf) = self.tree.leaves.get_mut(key).expect("the caller has checked the ownership");
        leaf.record.shape.is_usage_estimated = true;
        leaf.save(context.store);
    }
}
