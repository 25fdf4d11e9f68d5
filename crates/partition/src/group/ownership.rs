//! Decides whether a group serves a key, and where it redirects the request otherwise.

use super::Group;
use crate::operations::BlockReason;
use crate::shape::Traffic;
use crate::tree::{LeafShape, Usage};
use coppicedb_model::{Direction, Key, KeyRange, TableId};
use coppicedb_protocol::{GroupError, LeaderContext, Route, ScanRequest};

/// Whether a request is served for a table that is being deleted.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Access,
    /// Its transaction may span live tables, and must stay atomic for them.
    Resolution,
}

impl Group {
    /// Returns the parts of `range` that the group owns, with adjacent ones joined.
    pub(crate) fn list_owned_parts(&self, range: &KeyRange) -> Vec<KeyRange> {
        let mut ranges: Vec<KeyRange> = Vec::new();
        for part in self.tree.leaves.iter_overlapping(range).map(|(leaf_range, _)| leaf_range.intersect(range)) {
            match ranges.last_mut().filter(|last| last.end == part.start) {
                Some(last) => last.end = part.end,
                None => ranges.push(part),
            }
        }
        ranges
    }

    /// The only creation of a root leaf. It creates that of `table_id` if it belongs here and has never existed, and
    /// returns whether it did.
    pub(crate) fn create_root(&mut self, context: &mut LeaderContext<'_>, table_id: TableId) -> bool {
        let range = table_id.get_range();
        if context.map.tables.get(&table_id).is_none_or(|table| table.root_group_id != self.id)
            // An outdated map can name a table that this group has purged.
            || context.map.drop_version < self.state.get_drop_version()
            || self.tree.leaves.iter_overlapping(&range).next().is_some()
            || self.tree.get_departure_generation(&range).is_some()
        {
            return false;
        }
        // A later leader that served the root without the feeds of its table would omit their capture.
        self.feeds.raise_version(context.store, context.map.feeds.version);
        let shape = LeafShape {
            range,
            is_range_leaf: false,
            usage: Usage::default(),
            is_usage_estimated: false,
            is_sequential_end: false,
        };
        self.tree.create_leaf(context.store, &[], shape, Traffic::new(context.now));
        true
    }

    /// Creates the roots that belong here, so that a table without items has a tree to show.
    pub(crate) fn create_roots(&mut self, context: &mut LeaderContext<'_>) {
        for table in context.map.tables.values().filter(|table| !table.is_deleting) {
            self.create_root(context, table.id);
        }
    }

    /// Succeeds if the group owns every key and serves its table.
    pub(crate) fn check_ownership<'k>(
        &mut self,
        context: &mut LeaderContext<'_>,
        keys: impl IntoIterator<Item = &'k Key>,
        purpose: Purpose,
    ) -> Result<(), BlockReason> {
        let mut routes: Option<Vec<Route>> = None;
        for key in keys {
            let table_id = TableId::from_key(key);
            let is_served = purpose == Purpose::Resolution && context.map.tables.contains_key(&table_id);
            if !is_served && context.map.is_table_dropped(table_id) {
                return Err(BlockReason::Refusal(GroupError::TableDropped));
            }
            if purpose == Purpose::Access && self.migrations.is_suspended(key) {
                return Err(BlockReason::Migration);
            }
            if self.tree.leaves.get(key).is_some() || self.create_root(context, table_id) {
                continue;
            }
            if self.migrations.is_sealed(key) {
                return Err(BlockReason::Migration);
            }
            let routes = routes.get_or_insert_default();
            if !routes.iter().any(|route| route.range.contains(key)) {
                // A sealed migration's route may be uncommitted, and a cache would keep it indefinitely.
                let is_final = |route: &Route| !self.migrations.is_sealed(&route.range.start);
                routes.extend(self.tree.list_departures_near(key).filter(is_final));
            }
            routes.extend(context.routes.find_route(key));
        }
        routes.map_or(Ok(()), |routes| Err(BlockReason::Refusal(GroupError::Redirect(routes))))
    }

    /// Returns the part of `request.range` that the group owns contiguously from the first key in scan order.
    pub(crate) fn find_owned_range(
        &mut self,
        context: &mut LeaderContext<'_>,
        request: &ScanRequest,
    ) -> Result<KeyRange, BlockReason> {
        let range = &request.range;
        let first_key = match request.direction {
            Direction::Forward => range.start.clone(),
            Direction::Backward => self.tree.get_key_before(range),
        };
        self.check_ownership(context, [&first_key], Purpose::Access)?;
        let mut owned = KeyRange { start: first_key.clone(), end: first_key };
        while let Some((leaf_range, _)) = self.tree.leaves.get(&owned.end).filter(|_| owned.end < range.end) {
            owned.end = leaf_range.end.clone();
        }
        while let Some((leaf_range, _)) =
            self.tree.leaves.get_before(&owned.start).filter(|_| owned.start > range.start)
        {
            owned.start = leaf_range.start.clone();
        }
        Ok(owned.intersect(range))
    }
}
