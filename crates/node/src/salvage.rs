//! Assembles the items of a cluster from the replicas of stopped nodes, after some groups have lost their quorum for
//! good.
//!
//! Such replicas end at different times, so two groups can both hold a range that migrated, or neither can own it.
//!
//! Invariant: each key is read from one group only, the one whose copy of its range has the highest generation.

use crate::Node;
use coppicedb_model::{Direction, Item, KeyRange, TableId};
use coppicedb_partition::{
    INTENT_LOG_COLUMN, ITEM_COLUMN, RangeCopy, ResolvedIntents, SalvagedGroup, UndecidedTransaction,
    list_stored_ranges, resolve_intents,
};
use coppicedb_protocol::{ClusterMap, GroupId, GroupStore, RangeMap, TableRecord};
use coppicedb_replica::SalvagedStore;
use coppicedb_storage::StorageError;
use std::{collections::BTreeMap, sync::Arc};

/// The data groups of one cluster, as far as some of its nodes have them.
pub struct Salvage {
    map: Arc<ClusterMap>,
    stores: BTreeMap<GroupId, SalvagedStore>,
    /// The group from which each range is read, and whether its copy is complete.
    sources: RangeMap<(GroupId, bool)>,
    resolved_intents: ResolvedIntents,
}

impl Salvage {
    /// Takes nodes that have been opened and have run no turn, and reads all their items once to find the damage.
    /// For `wait`, see [`coppicedb_replica::ReplicaHost::into_salvaged_replicas`].
    pub fn new(nodes: Vec<Node>, wait: fn()) -> Result<Self, StorageError> {
        let map = nodes.iter().map(Node::get_map).max_by_key(|map| map.version).cloned().unwrap_or_default();
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for replica in nodes.into_iter().flat_map(|node| node.host.into_salvaged_replicas(wait)) {
            groups.entry(replica.get_group_id()).or_default().push(replica);
        }
        groups.remove(&GroupId::CONTROLLER);
        let create_store = |(group_id, replicas)| (group_id, SalvagedStore::new(replicas, INTENT_LOG_COLUMN));
        let mut stores: BTreeMap<_, _> = groups.into_iter().map(create_store).collect();
        let sources = choose_sources(&mut stores);

        let groups = stores.iter_mut().map(|(&group_id, store)| {
            let is_current = store.has_quorum();
            (group_id, SalvagedGroup::load(store, is_current))
        });
        let resolved_intents = resolve_intents(groups.collect(), &|key| sources.get(key).map(|(_, source)| source.0));
        let mut salvage = Self { map, stores, sources, resolved_intents };
        salvage.find_unreadable_ranges()?;
        Ok(salvage)
    }

    /// Damage outside the items can hide an intent on any of them, so it makes all ranges of its group incomplete.
    fn find_unreadable_ranges(&mut self) -> Result<(), StorageError> {
        for (&group_id, store) in &mut self.stores {
            store.scan(ITEM_COLUMN, &KeyRange::ALL, Direction::Forward, &mut |_, _| true);
            store.check_failure()?;
            for (column, unreadable) in store.iterate_unreadable_ranges() {
                for (range, (_, is_complete)) in self.sources.iter_mut().filter(|(_, source)| source.0 == group_id) {
                    *is_complete &= column == ITEM_COLUMN && !range.overlaps(&unreadable);
                }
            }
        }
        Ok(())
    }

    /// Returns the tables of users that are not in deletion.
    pub fn iterate_tables(&self) -> impl Iterator<Item = &TableRecord> {
        self.map.iterate_user_tables().map(Arc::as_ref)
    }

    /// Returns the data groups of which none of the nodes has a replica.
    pub fn list_missing_groups(&self) -> Vec<GroupId> {
        let group_ids = self.map.iterate_active_data_groups().map(|group| group.id);
        group_ids.filter(|group_id| !self.stores.contains_key(group_id)).collect()
    }

    /// Returns the data groups that can lack acknowledged writes, because the nodes have no majority of their replicas.
    pub fn list_groups_without_quorum(&self) -> Vec<GroupId> {
        self.stores.iter().filter(|(_, store)| !store.has_quorum()).map(|(&group_id, _)| group_id).collect()
    }

    /// Returns the transactions whose outcome those groups leave open.
    pub fn get_undecided_transactions(&self) -> &[UndecidedTransaction] {
        &self.resolved_intents.undecided_transactions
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
    pub fn visit_items(&mut self, mut visit: impl FnMut(&TableRecord, Item) -> bool) -> Result<(), StorageError> {
        let tables: BTreeMap<_, _> = self.iterate_tables().map(|table| (table.id, table.clone())).collect();
        let mut visit_item =
            |key: &[u8], item| tables.get(&TableId::from_key(key)).is_none_or(|table| visit(table, item));
        let resolved_items = &self.resolved_intents.items;
        let mut should_continue =
            resolved_items.iter().all(|(key, item)| item.clone().is_none_or(|item| visit_item(key, item)));
        for (group_id, store) in &mut self.stores {
            store.scan(ITEM_COLUMN, &KeyRange::ALL, Direction::Forward, &mut |key, value| {
                if should_continue
                    && self.sources.get(key).is_some_and(|(_, (source, _))| source == group_id)
                    && !resolved_items.contains_key(key)
                {
                    should_continue = visit_item(key, Item::from_encoded(value.to_vec().into()));
                }
                should_continue
            });
            store.check_failure()?;
        }
        Ok(())
    }
}

/// Returns the group with the best copy of each range, and whether that copy is complete.
fn choose_sources(stores: &mut BTreeMap<GroupId, SalvagedStore>) -> RangeMap<(GroupId, bool)> {
    let mut copies = Vec::new();
    for (&group_id, store) in stores {
        copies.extend(list_stored_ranges(store).into_iter().map(|copy| (group_id, copy)));
    }
    copies.sort_by_key(|(_, (_, copy))| *copy);
    let mut sources = RangeMap::default();
    for (group_id, (range, copy)) in copies {
        sources.replace_range(range, (group_id, copy > RangeCopy::Staged));
    }
    sources
}
