//! Frees the partitions and the items of deleted tables.
//!
//! A deletion has two steps. While the table is marked as deleting, the group refuses access to it, finishes its
//! transactions and migrations, and then reports the drop version. Once every group has, the table leaves the cluster
//! map, and the group frees its items and partitions.

use crate::layout::ITEMS;
use crate::leader::PartitionLeader;
use coppicedb_model::TableId;
use coppicedb_protocol::{Effect, LeaderContext, LogIndex};
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct DropProgress {
    /// The highest drop version that is known to be committed with nothing left in flight on its tables.
    pub(crate) finished_version: u64,
    /// A drop version that is finished once this index is committed.
    pending: Option<(u64, LogIndex)>,
    /// The last map version for which the deleted tables were freed.
    purged_map_version: u64,
}

impl PartitionLeader {
    pub(crate) fn has_intents_on_deleted_tables(&self, context: &LeaderContext<'_>) -> bool {
        self.intents.iter().any(|intent| context.map.is_table_dropped(TableId::from_key(&intent.record.key)))
    }

    pub(crate) fn drop_deleted_tables(&mut self, context: &mut LeaderContext<'_>) {
        let map = context.map;
        if map.is_unconfirmed {
            return;
        }
        if map.drop_version > self.state.get_drop_version() {
            self.state.set_drop_version(context, map.drop_version);
        }
        let is_migrating =
            self.migrations.list_ranges().any(|range| map.is_table_dropped(TableId::from_key(&range.start)));
        if let Some((version, _)) =
            self.drop_progress.pending.take_if(|(_, index)| *index <= context.store.get_commit_index())
        {
            self.drop_progress.finished_version = version;
        }
        if self.drop_progress.finished_version < map.drop_version
            && self.drop_progress.pending.is_none()
            && !is_migrating
            && !self.has_intents_on_deleted_tables(context)
        {
            // The write makes the commit a proof that this node still led the group when it saw nothing in flight.
            self.state.save(context.store, context.now);
            self.drop_progress.pending = Some((map.drop_version, context.store.get_write_index()));
        }
        if self.drop_progress.purged_map_version < map.version && !is_migrating {
            let is_deleted = |table_id: &TableId| map.is_table_deleted(*table_id);
            for table_id in self.tree.list_table_ids().filter(is_deleted).collect::<BTreeSet<_>>() {
                if context.store.is_batch_full() {
                    return;
                }
                self.purge_table(context, table_id);
            }
            self.drop_progress.purged_map_version = map.version;
        }
    }

    fn purge_table(&mut self, context: &mut LeaderContext<'_>, table_id: TableId) {
        let range = table_id.get_range();
        self.intents.extract_range(context.store, &range);
        self.tree.remove_table(context.store, table_id);
        context.store.write(Effect::DeleteRange { column: ITEMS, range: range.clone() });
        self.retry_waiters_in(context, &range);
    }
}
