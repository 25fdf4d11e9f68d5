//! The expired items that a scan has found locked. Transactions that share an item can keep it locked for ever, so new ones
//! wait until the present ones have left, as they do for a plain write.
//!
//! Invariant: each try reads the item again, under the present permit.

use super::{ExpiryPermit, MAX_STEP_BYTES, get_expiry_attribute, read_step};
use crate::group::{Group, skip_lost_items};
use crate::layout::ITEMS;
use crate::operations::{BlockReason, Scheduler};
use coppicedb_model::{Key, KeyRange, TableId};
use coppicedb_protocol::{LeaderContext, MAX_LEADER_WAIT, MonotonicTime};
use std::collections::BTreeMap;
use std::time::Duration;

/// Further items are left for the next pass.
const MAX_ITEM_COUNT: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// A transaction in doubt can outlast any wait. The requests behind the deletion must still have time to execute.
const WAIT_TIMEOUT: Duration = MAX_LEADER_WAIT.saturating_sub(Duration::from_millis(500));

#[derive(Default)]
pub(super) struct LockedItems {
    deadlines: BTreeMap<Key, MonotonicTime>,
    next_retry_at: MonotonicTime,
}

impl LockedItems {
    pub(super) fn add_item(&mut self, scheduler: &mut Scheduler, key: &Key, now: MonotonicTime) {
        if self.deadlines.len() < MAX_ITEM_COUNT && !self.deadlines.contains_key(key) {
            self.deadlines.insert(key.clone(), now + WAIT_TIMEOUT);
            self.next_retry_at = now + RETRY_INTERVAL;
            scheduler.start_expiry_wait(key, now + WAIT_TIMEOUT);
        }
    }

    pub(super) fn get_next_retry(&self) -> Option<MonotonicTime> {
        (!self.deadlines.is_empty()).then_some(self.next_retry_at)
    }

    /// Ends the wait of each item that is no longer locked, and all waits if there is no usable `permit`.
    pub(super) fn retry_deletions(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        scheduler: &mut Scheduler,
        permit: Option<ExpiryPermit>,
    ) {
        if self.get_next_retry().is_none_or(|time| context.now < time) {
            return;
        }
        self.next_retry_at = context.now + RETRY_INTERVAL;
        let permit = permit.filter(|permit| context.map.version >= permit.map_version && !context.is_storage_saturated);
        self.deadlines.retain(|key, &mut deadline| {
            let permit = permit.filter(|_| context.now < deadline);
            let is_waiting = permit.is_some_and(|permit| !try_deletion(context, group, scheduler, key, permit));
            if !is_waiting {
                scheduler.end_expiry_wait(key);
            }
            is_waiting
        });
    }
}

/// Deletes the item of `key` if it has expired. Returns false if that must be tried again.
fn try_deletion(
    context: &mut LeaderContext<'_>,
    group: &mut Group,
    scheduler: &mut Scheduler,
    key: &Key,
    permit: ExpiryPermit,
) -> bool {
    let Some(attribute) = get_expiry_attribute(context.map, TableId::from_key(key)) else { return true };
    if group.intents.locks.is_locked(key) {
        return false;
    }
    let range = skip_lost_items(context.store, KeyRange::from_key(key));
    if range.is_empty() {
        return true;
    }
    if !context.store.prepare_scan_step(ITEMS, &range, MAX_STEP_BYTES) {
        return false;
    }
    let (items, _) = read_step(context, range, attribute, permit.unix_seconds);
    let result = items.expired_items.first().map(|(key, item)| scheduler.try_expire_item(context, group, key, item));
    !matches!(result, Some(Err(BlockReason::Items(_) | BlockReason::FullBatch | BlockReason::Pause)))
}
