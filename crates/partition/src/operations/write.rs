//! Plain writes. The result is logged with the change, so every try of one call gets the same answer.

use super::{Obstacle, Purpose, TryResult, get_durable_barrier, read_item};
use crate::leader::PartitionLeader;
use crate::retention::{RecordId, Retained};
use crate::shape::Access;
use coppicedb_model::{Change, Item, WriteKind};
use coppicedb_protocol::*;

/// Evaluates `write` on the item's `current` value.
pub(super) fn evaluate_write(write: &ItemWrite, current: Option<&Item>) -> Result<Change, WriteRejection> {
    write.action.evaluate(current).map_err(|failure| WriteRejection {
        failure,
        item: current.filter(|_| write.returned_items.old_on_failure).cloned(),
    })
}

impl PartitionLeader {
    /// Returns whether `write` can take effect while its locked item has intents.
    pub(super) fn can_share_item(&mut self, store: &mut dyn GroupStore, write: &ItemWrite) -> bool {
        self.config.conflict_rule.shares_commuting_updates
            && matches!(write.action.kind, WriteKind::Update(_) | WriteKind::Check)
            && self.intents.can_share_item(&write.key, &write.action, || read_item(store, &write.key))
    }

    pub(crate) fn find_write_result(&self, store: &mut dyn GroupStore, call_id: u128) -> Option<WriteResult> {
        match self.retry_records.find_record(store, RecordId::from_write_call(call_id))? {
            Retained::Write(result) => Some(result),
            _ => None,
        }
    }

    pub(super) fn try_write(
        &mut self,
        context: &mut LeaderContext<'_>,
        write: &ItemWrite,
        call_id: u128,
        is_retry: bool,
    ) -> TryResult {
        let ItemWrite { key, returned_items, .. } = write;
        self.check_ownership(context, [key], Purpose::Access)?;
        let record_id = RecordId::from_write_call(call_id);
        if let Some(result) = self.find_write_result(context.store, call_id) {
            context.counters.repeated_write_count += 1;
            return Ok((GroupResponse::Write(result), get_durable_barrier(context)));
        }
        let is_locked = self.intents.is_locked(key);
        let returns_item = returned_items.old || returned_items.new;
        if self.queues.is_held(key) || (is_locked && (returns_item || !self.can_share_item(context.store, write))) {
            return Err(Obstacle::Items([key.clone()].into()));
        }
        context.counters.shared_write_count += u64::from(is_locked);
        self.record_access(context, key, Access::Write);

        let current = read_item(context.store, key);
        let result = evaluate_write(write, current.as_ref()).map(|change| {
            let timestamp = self.state.issue_timestamp(context);
            self.changes.record_change(key, timestamp);
            self.apply_change(context, key, current.as_ref(), &change);
            let new_item = match change {
                Change::Put(item) => Some(item),
                Change::Delete => None,
                Change::Keep => current.clone(),
            };
            let size_bytes = current.iter().chain(&new_item).map(Item::get_size_bytes).max().unwrap_or(0) as u32;
            let old_item = current.filter(|_| returned_items.old);
            WriteReceipt { timestamp, old_item, new_item: new_item.filter(|_| returned_items.new), size_bytes }
        });
        let elapsed_ms = self.state.get_elapsed_ms(context.now);
        self.retry_records.insert_record(context.store, elapsed_ms, record_id, key, Retained::Write(result.clone()));
        if is_retry {
            self.retried_writes.insert_call(context.store, elapsed_ms, key, call_id);
        }
        Ok((GroupResponse::Write(result), get_durable_barrier(context)))
    }
}
