//! Plain writes. The result is logged with the change, so every try of one call gets the same answer.

use super::{BlockReason, Purpose, TryResult, get_durable_barrier, read_item};
use crate::call_records::WriteRecords;
use crate::leader::PartitionLeader;
use crate::retention::RecordId;
use crate::shape::Access;
use coppicedb_model::{Change, Item, KeyPosition, Projection, TableId, WriteKind};
use coppicedb_protocol::{
    CallIdentity, CallRecords, GroupResponse, GroupStore, ItemWrite, LeaderContext, WriteReceipt, WriteRejection,
    WriteResult,
};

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

    fn open_write_records<'a>(
        &'a mut self,
        context: &'a mut LeaderContext<'_>,
        position: KeyPosition,
        returned_paths: Option<&'a Projection>,
    ) -> WriteRecords<'a> {
        let elapsed_ms = self.state.get_elapsed_ms(context.now);
        WriteRecords { writer: self.retry_records.open_writer(context.store, elapsed_ms, position), returned_paths }
    }

    /// Returns the result of `call` if it was executed on a deleted table that `table_id` has replaced.
    pub(crate) fn answer_from_earlier_table(
        &mut self,
        context: &mut LeaderContext<'_>,
        call: CallIdentity,
        table_id: TableId,
        returned_paths: Option<&Projection>,
    ) -> Option<WriteResult> {
        let position = self.retry_records.find_position(context.store, RecordId::from_write_call(call.id));
        let position = position.filter(|position| position.table_id < table_id)?;
        self.open_write_records(context, position, returned_paths).answer_try(call).ok()
    }

    pub(super) fn try_write(
        &mut self,
        context: &mut LeaderContext<'_>,
        write: &ItemWrite,
        call: CallIdentity,
    ) -> TryResult {
        let ItemWrite { key, returned_items, .. } = write;
        self.check_ownership(context, [key], Purpose::Access)?;
        let position = KeyPosition::from_key(key);
        let returned_paths = write.get_returned_paths();
        let new_call = match self.open_write_records(context, position, returned_paths.as_ref()).answer_try(call) {
            Ok(result) => {
                context.counters.repeated_write_count += 1;
                return Ok((GroupResponse::Write(result), get_durable_barrier(context)));
            }
            Err(new_call) => new_call,
        };
        let is_locked = self.intents.is_locked(key);
        let returns_item = returned_items.old || returned_items.new;
        if self.queues.is_read_locked(key)
            || (is_locked && (returns_item || !self.can_share_item(context.store, write)))
        {
            return Err(BlockReason::Items([key.clone()].into()));
        }
        context.counters.shared_write_count += u64::from(is_locked);
        self.record_access(context, key, Access::Write);

        let current = read_item(context.store, key);
        let result = evaluate_write(write, current.as_ref()).map(|change| {
            let timestamp = self.state.issue_timestamp(context);
            self.changes.record_change(key, timestamp);
            self.apply_change(context, key, current.as_ref(), &change);
            self.log_change(context, key, timestamp, &write.action.kind, &change);
            let new_item = match change {
                Change::Put(item) => Some(item),
                Change::Delete => None,
                Change::Keep => current.clone(),
            };
            let size_bytes = current.iter().chain(&new_item).map(Item::get_size_bytes).max().unwrap_or(0) as u32;
            let old_item = current.filter(|_| returned_items.old);
            WriteReceipt { timestamp, old_item, new_item: new_item.filter(|_| returned_items.new), size_bytes }
                .select_paths(returned_paths.as_ref())
        });
        self.open_write_records(context, position, None).record_result(new_call, result.clone());
        if call.try_number > 1 {
            let elapsed_ms = self.state.get_elapsed_ms(context.now);
            self.retried_writes.insert_call(context.store, elapsed_ms, key, call.id);
        }
        Ok((GroupResponse::Write(result), get_durable_barrier(context)))
    }
}
