//! Plain writes. The result is logged with the change, so every try of one call gets the same answer.

use super::evaluation::PeakItemSize;
use super::evaluation::TurnBudget;
use super::hash_key_order::HashKeyWait;
use super::{BlockReason, Purpose, TryResult, get_durable_barrier, read_item};
use crate::group::{AppliedChange, ChangeCause, Group};
use crate::queue::Queues;
use crate::retried_writes::RetriedWrites;
use crate::shape::Access;
use coppicedb_model::{Change, Item, Key, KeyPosition, WriteKind};
use coppicedb_protocol::{CallIdentity, CallRecords, GroupResponse, ItemWrite, LeaderContext, WriteReceipt};

/// Executes one try of a plain write.
pub(super) struct Writer<'a> {
    group: &'a mut Group,
    queues: &'a Queues,
    budget: &'a mut TurnBudget,
    retried_writes: &'a mut RetriedWrites,
}

impl<'a> Writer<'a> {
    pub(super) fn new(
        group: &'a mut Group,
        queues: &'a Queues,
        budget: &'a mut TurnBudget,
        retried_writes: &'a mut RetriedWrites,
    ) -> Self {
        Self { group, queues, budget, retried_writes }
    }

    /// The only deletion by time to live. It has no call that could be retried, and it adds no heat to its leaf.
    pub(super) fn try_expire_item(
        &mut self,
        context: &mut LeaderContext<'_>,
        key: &Key,
        item: &Item,
    ) -> Result<(), BlockReason> {
        self.group.check_ownership(context, [key], Purpose::Access)?;
        if self.group.migrations.is_throttled(key, context.now) || self.group.is_bulk_load_throttled(context.map, key) {
            return Err(BlockReason::Throttle);
        }
        if self.group.intents.locks.is_locked(key) || self.queues.is_read_locked(key) {
            return Err(BlockReason::Items([key.clone()].into()));
        }
        let timestamp = self.group.state.issue_timestamp(context);
        self.group.changes.record_change(key, timestamp);
        self.group.apply_change(context, key, Some(item), &Change::Delete);
        let (kind, change, cause) = (&WriteKind::Delete, &Change::Delete, ChangeCause::Expiry);
        let applied = AppliedChange { key, kind, old_item: Some(item), change, timestamp: Some(timestamp), cause };
        self.group.log_change(context, applied);
        context.counters.expired_item_count += 1;
        Ok(())
    }

    pub(super) fn try_write(
        &mut self,
        context: &mut LeaderContext<'_>,
        write: &ItemWrite,
        call: CallIdentity,
        hash_key_wait: &mut Option<Box<HashKeyWait>>,
    ) -> TryResult {
        let ItemWrite { key, returned_items, .. } = write;
        self.group.check_ownership(context, [key], Purpose::Access)?;
        if self.group.migrations.is_throttled(key, context.now) {
            return Err(BlockReason::Throttle);
        }
        let position = KeyPosition::from_key(key);
        let returned_paths = write.get_returned_paths();
        let elapsed_ms = self.group.state.get_elapsed_ms(context.now);
        let recorded_date = self.group.records.find_recorded_date(context.store, call);
        let mut records =
            self.group.records.open_write_records(context.store, elapsed_ms, position, returned_paths.as_ref());
        let replay_response = recorded_date.covers_call(call).then_some(GroupResponse::AmbiguousCall);
        if let Some(response) = records.answer_write(call).or(replay_response) {
            self.group.records.record_signed_write(context.store, elapsed_ms, call, recorded_date, key, false);
            context.counters.repeated_write_count += 1;
            return Ok((response, get_durable_barrier(context)));
        }
        let is_lost = self.group.check_lost_item_write(context, write)?;
        self.group.check_feed_backlog(context.map, key).map_err(BlockReason::Refusal)?;
        HashKeyWait::await_earlier_writes(hash_key_wait, context, self.group, std::slice::from_ref(write), None)?;
        let is_locked = self.group.intents.locks.is_locked(key);
        let returns_item = returned_items.old || returned_items.new;
        if self.queues.is_read_locked(key)
            || (is_locked && (returns_item || !self.group.can_share_item(context, write)))
        {
            return Err(BlockReason::Items([key.clone()].into()));
        }
        let current = if is_lost { None } else { read_item(context.store, key) };
        let mut result = self.budget.evaluate_write(context.now, &context.map.feeds, write, current.as_ref())?;
        if is_lost {
            // The deletion of an absent item changes nothing.
            result = result.map(|change| if matches!(change, Change::Keep) { Change::Delete } else { change });
            self.group.invalidate_leaf_usage(context, key);
        }
        let item_size = PeakItemSize::from_change(current.as_ref(), result.as_ref().unwrap_or(&Change::Keep));
        self.group.migrations.charge_write(key, item_size.encoded_bytes, context.now);
        context.counters.shared_write_count += u64::from(is_locked);
        let leaf = self.group.record_access(context, key, Access::Write);
        let is_range_leaf = leaf.is_some_and(|leaf| leaf.record.shape.is_range_leaf);

        let result = result.map(|change| {
            let timestamp = self.group.state.issue_timestamp(context);
            self.group.changes.record_change(key, timestamp);
            self.group.apply_change(context, key, current.as_ref(), &change);
            let (kind, old_item, cause) = (&write.action.kind, current.as_ref(), ChangeCause::Write);
            let applied = AppliedChange { key, kind, old_item, change: &change, timestamp: Some(timestamp), cause };
            self.group.log_change(context, applied);
            let new_item = match change {
                Change::Put(item) => Some(item),
                Change::Delete => None,
                Change::Keep => current.clone(),
            };
            let size_bytes = item_size.size_bytes as u32;
            let old_item = current.filter(|_| returned_items.old);
            WriteReceipt { timestamp, old_item, new_item: new_item.filter(|_| returned_items.new), size_bytes }
                .select_paths(returned_paths.as_ref())
        });
        let mut records = self.group.records.open_write_records(context.store, elapsed_ms, position, None);
        if is_range_leaf {
            records.bind_to_key(key);
        }
        records.record_result(call, result.clone());
        self.group.records.record_signed_write(context.store, elapsed_ms, call, recorded_date, key, is_range_leaf);
        if let Some(date) = call.signed_at {
            self.retried_writes.record_date(context, elapsed_ms, key, date);
        }
        if call.try_number > 1 {
            self.retried_writes.insert_call(context.store, elapsed_ms, key, call.id);
        }
        Ok((GroupResponse::Write(result), get_durable_barrier(context)))
    }
}
