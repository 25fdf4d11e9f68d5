//! Assembles the items of a cluster from the replicas of stopped nodes, after some groups have lost their quorum for good.
//!
//! Such replicas end at different times, so two groups can both hold a range that migrated, or neither can own it.
//!
//! Invariant: each key is read from one group only, the one whose copy of its range has the highest generation.

use crate::Node;
use coppicedb_model::{Item, KeyRange, TableId};
use coppicedb_partition::{ITEM_COLUMN, METADATA_COLUMN, RangeCopy, list_stored_ranges};
use coppicedb_protocol::*;
use coppicedb_replica::SalvagedStore;
use coppicedb_storage::StorageError;
use std::{collections::BTreeMap, sync::Arc};

/// The most recent replica of each data group, among those of some nodes of one cluster.
pub struct Salvage {
    map: Arc<ClusterMap>,
    stores: BTreeMap<GroupId, SalvagedStore>,
    /// The group from which each range is read, and whether its copy is complete.
    sources: RangeMap<(GroupId, bool)>,
}

impl Salvage {
    /// Takes nodes that have been opened and have run no turn.
    pub fn new(nodes: Vec<Node>) -> Result<Self, StorageError> {
        let map = nodes.iter().map(Node::get_map).max_by_key(|map| map.version).cloned().unwrap_or_default();
        let mut replicas: Vec<_> = nodes.into_iter().flat_map(|node| node.host.into_salvaged_stores()).collect();
        replicas.sort_by_key(|store| store.position);
        let mut stores = BTreeMap::new();
        stores.extend(replicas.into_iter().map(|store| (store.group_id, store)));
        stores.remove(&GroupId::CONTROLLER);

        let mut copies = Vec::new();
        for (&group_id, store) in &stores {
            let mut metadata = MemoryGroupStore::default();
            store.scan_column(METADATA_COLUMN, &mut |key, value| {
                metadata.write(Effect::Put {
                    column: METADATA_COLUMN,
                    key: key.to_vec().into(),
                    value: value.to_vec().into(),
                });
                true
            })?;
            copies.extend(list_stored_ranges(&mut metadata).into_iter().map(|copy| (group_id, copy)));
        }
        copies.sort_by_key(|(_, (_, copy))| *copy);
        let mut sources = RangeMap::default();
        for (group_id, (range, copy)) in copies {
            sources.remove_range(&range);
            sources.insert(range, (group_id, copy > RangeCopy::Staged));
        }
        Ok(Self { map, stores, sources })
    }

    /// Returns the tables of users that are not in deletion.
    pub fn iterate_tables(&self) -> impl Iterator<Item = &TableRecord> {
        self.map.tables.values().map(Arc::as_ref).filter(|table| table.id != TableId::LEDGER && !table.is_deleting)
    }

    /// Returns the data groups of which none of the nodes has a replica.
    pub fn list_missing_groups(&self) -> Vec<GroupId> {
        let group_ids = self.map.iterate_active_data_groups().map(|group| group.id);
        group_ids.filter(|group_id| !self.stores.contains_key(group_id)).collect()
    }

    /// Returns whether every key of `table` has a complete copy. A table that was never used has no leaf.
    pub fn is_table_complete(&self, table: &TableRecord) -> bool {
        let KeyRange { mut start, end } = table.id.get_range();
        let mut copies = self.sources.iter_overlapping(&table.id.get_range()).peekable();
        if copies.peek().is_none() {
            return self.stores.contains_key(&table.root_group_id);
        }
        copies.all(|(range, &(_, is_complete))| {
            is_complete && std::mem::replace(&mut start, range.end.clone()) == range.start
        }) && start == end
    }

    /// Visits each item of every table once, until `visit` returns false.
    pub fn visit_items(&self, mut visit: impl FnMut(&TableRecord, Item) -> bool) -> Result<(), StorageError> {
        let tables: BTreeMap<_, _> = self.iterate_tables().map(|table| (table.id, table)).collect();
        let mut should_continue = true;
        for (group_id, store) in &self.stores {
            store.scan_column(ITEM_COLUMN, &mut |key, value| {
                if should_continue
                    && self.sources.get(key).is_some_and(|(_, (source, _))| source == group_id)
                    && let Some(table) = tables.get(&TableId::from_key(key))
                {
                    should_continue = visit(table, Item::from_encoded(value.to_vec().into()));
                }
                should_continue
            })?;
        }
        Ok(())
    }
}
