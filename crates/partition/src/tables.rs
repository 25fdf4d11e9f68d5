//! Frees the partitions and the items of deleted tables.
//!
//! A deletion has two steps. While the table is marked as deleting, the group refuses access to it, finishes its
//! transactions and migrations, and then reports the drop version. Once every group has, the table leaves the cluster
//! map, and the group frees its items and partitions.

use crate::group::Group;
use crate::layout::ITEMS;
use crate::operations::Scheduler;
use coppicedb_model::TableId;
use coppicedb_protocol::{Effect, LeaderContext, LogIndex};
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct TableDropper {
    /// The highest drop version that is known to be committed with nothing left in flight on its tables.
    finished_version: u64,
    /// A drop version that is finished once this index is committed.
    pending: Option<(u64, LogIndex)>,
    /// The last map version for which the deleted tables were freed.
    purged_map_version: u64,
}

impl TableDropper {
    pub(crate) fn get_finished_version(&self) -> u64 {
        self.finished_version
    }

    pub(crate) fn drop_deleted_tables(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        scheduler: &mut Scheduler,
    ) {
        let map = context.map;
        if map.is_unconfirmed {
            return;
        }
        if map.drop_version > group.state.get_drop_version() {
            group.state.set_drop_version(context, map.drop_version);
        }
        let is_migrating =
            group.migrations.list_ranges().any(|range| map.is_table_dropped(TableId::from_key(&range.start)));
        if let Some((version, _)) = self.pending.take_if(|(_, index)| *index <= context.store.get_commit_index()) {
            self.finished_version = version;
        }
        if self.finished_version < map.drop_version
            && self.pending.is_none()
            && !is_migrating
            && !group.intents.has_intent_on_dropped_table(map)
        {
            // The write makes the commit a proof that this node still led the group when it saw nothing in flight.
            group.state.save(context.store, context.now);
            self.pending = Some((map.drop_version, context.store.get_write_index()));
        }
        if self.purged_map_version < map.version && !is_migrating {
            let is_deleted = |table_id: &TableId| map.is_table_deleted(*table_id);
            for table_id in group.tree.list_table_ids().filter(is_deleted).collect::<BTreeSet<_>>() {
                if context.store.is_batch_full() {
                    return;
                }
                purge_table(context, group, scheduler, table_id);
            }
            self.purged_map_version = map.version;
        }
    }
}

fn purge_table(context: &mut LeaderContext<'_>, group: &mut Group, scheduler: &mut Scheduler, table_id: TableId) {
    let range = table_id.get_range();
    group.intents.extract_range(context.store, &range);
    group.tree.remove_table(context.store, table_id);
    context.store.write(Effect::DeleteRange { column: ITEMS, range: range.clone() });
    scheduler.retry_waiters_in(context, group, &range);
}
