//! The routes that a node has learned, with a log of their changes for its peers.
//!
//! Invariant: the generation that is cached for a key never decreases, so redirects cannot lead in a cycle.

use coppicedb_model::{Direction, Key, KeyRange, TableId};
use coppicedb_protocol::{ClusterMap, GroupId, RangeMap, Route, RouteSource};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

#[derive(Clone, Copy, Debug)]
struct Entry {
    group_id: GroupId,
    generation: u64,
    /// The entry's key in the change log.
    sequence: u64,
}

impl Entry {
    fn to_route(self, range: &KeyRange) -> Route {
        Route { range: range.clone(), group_id: self.group_id, generation: self.generation }
    }
}

/// Hints about the owners of key ranges. A key without an entry is looked for at its table's root.
#[derive(Debug, Default)]
pub struct RouteCache {
    entries: RangeMap<Entry>,
    /// The start key of every entry, in the order of their last changes.
    change_log: BTreeMap<u64, Key>,
    last_sequence: u64,
}

impl RouteCache {
    /// Returns the number of cached ranges.
    pub fn get_route_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the cached owner of the keys just below `boundary`.
    pub(crate) fn find_group_before(&self, boundary: &[u8]) -> Option<GroupId> {
        self.entries.get_before(boundary).map(|(_, entry)| entry.group_id)
    }

    /// Returns the first `max_count` parts of the non-empty `range` in scan order, cut where the cached owner changes.
    pub(crate) fn split_by_owner(&self, range: &KeyRange, direction: Direction, max_count: usize) -> Vec<KeyRange> {
        let mut entries = self.entries.iter_overlapping(range);
        let mut parts = Vec::new();
        let mut rest = range.clone();
        let mut group_id = None;
        while parts.len() < max_count {
            let entry = if direction == Direction::Forward { entries.next() } else { entries.next_back() };
            let Some((route_range, entry)) = entry else {
                parts.push(rest);
                break;
            };
            let boundary = if direction == Direction::Forward { &route_range.start } else { &route_range.end };
            if group_id.replace(entry.group_id).is_some_and(|previous_id| previous_id != entry.group_id) {
                let part;
                (part, rest) = rest.split_at(boundary, direction);
                parts.push(part);
            }
        }
        parts
    }

    /// Returns the group to which the first key of `range` is sent, and the end of the keys of `range` that follow it
    /// there without a gap. Returns `None` if the table is not in `map`.
    pub fn find_first_owner(&self, range: &KeyRange, map: &ClusterMap) -> Option<(GroupId, Key)> {
        let root_group_id = map.tables.get(&TableId::from_key(&range.start))?.root_group_id;
        let group_id = self.find_group(&range.start).unwrap_or(root_group_id);
        let mut end = &range.start;
        for (route_range, entry) in self.entries.iter_overlapping(range) {
            if *end < route_range.start && group_id != root_group_id {
                break;
            }
            if entry.group_id != group_id {
                return Some((group_id, route_range.start.clone()));
            }
            end = &route_range.end;
        }
        Some((group_id, if group_id == root_group_id { &range.end } else { end.min(&range.end) }.clone()))
    }

    /// Caches the parts of `route` for which no equal or higher generation is known.
    pub fn insert_route(&mut self, route: Route, map: &ClusterMap) {
        if route.range.is_empty() || map.is_table_deleted(TableId::from_key(&route.range.start)) {
            return;
        }
        let mut improved_ranges = Vec::new();
        let mut start = &route.range.start;
        for (range, _) in self.entries.iter_overlapping(&route.range).filter(|(_, e)| e.generation >= route.generation)
        {
            if *start < range.start {
                improved_ranges.push(KeyRange { start: start.clone(), end: range.start.clone() });
            }
            start = &range.end;
        }
        if *start < route.range.end {
            improved_ranges.push(KeyRange { start: start.clone(), end: route.range.end.clone() });
        }
        for range in improved_ranges {
            self.remove_range(&range);
            self.add_entry(range, route.group_id, route.generation);
        }
    }

    /// Appends the cached routes that are newer than those in `routes` for the same keys, up to `max_count` of them.
    pub fn add_newer_routes(&self, routes: &mut Vec<Route>, max_count: usize) {
        let newer_routes = routes.iter().flat_map(|route| {
            let entries = self.entries.iter_overlapping(&route.range).take(max_count);
            entries.filter(|(_, entry)| entry.generation > route.generation).map(|(range, entry)| entry.to_route(range))
        });
        let newer_routes: Vec<Route> = newer_routes.take(max_count).collect();
        routes.extend(newer_routes);
    }

    /// Removes the routes of tables that have left the map.
    pub(crate) fn purge_tables(&mut self, map: &ClusterMap) {
        let mut remaining = KeyRange::ALL;
        loop {
            let Some((range, _)) = self.entries.iter_overlapping(&remaining).next() else { return };
            let table_id = TableId::from_key(&range.start);
            if table_id >= map.next_table_id {
                return;
            }
            let table_range = table_id.get_range();
            // The lower bound advances even if a malformed route extends beyond its table.
            remaining.start = range.end.clone().max(table_range.end.clone());
            if map.is_table_deleted(table_id) {
                self.remove_range(&table_range);
            }
        }
    }

    /// Returns up to `max_count` routes that changed after `sequence`, the sequence to continue from, and whether more
    /// changes follow.
    pub(crate) fn get_changes(&self, sequence: u64, max_count: usize) -> (Vec<Route>, u64, bool) {
        let mut changes = self.change_log.range((Excluded(sequence), Unbounded));
        let mut last_sequence = sequence;
        let page = changes.by_ref().take(max_count).filter_map(|(&sequence, start)| {
            last_sequence = sequence;
            self.find_route(start)
        });
        let routes = page.collect();
        (routes, last_sequence, changes.next().is_some())
    }

    pub(crate) fn remove_range(&mut self, range: &KeyRange) {
        for (removed, entry) in self.entries.remove_overlapping(range) {
            self.change_log.remove(&entry.sequence);
            let left = KeyRange { start: removed.start, end: range.start.clone() };
            let right = KeyRange { start: range.end.clone(), end: removed.end };
            for remnant in [left, right].into_iter().filter(|remnant| !remnant.is_empty()) {
                self.add_entry(remnant, entry.group_id, entry.generation);
            }
        }
    }

    fn add_entry(&mut self, range: KeyRange, group_id: GroupId, generation: u64) {
        self.last_sequence += 1;
        self.change_log.insert(self.last_sequence, range.start.clone());
        self.entries.insert(range, Entry { group_id, generation, sequence: self.last_sequence });
    }
}

impl RouteSource for RouteCache {
    fn find_group(&self, key: &[u8]) -> Option<GroupId> {
        self.entries.get(key).map(|(_, entry)| entry.group_id)
    }

    fn find_route(&self, key: &[u8]) -> Option<Route> {
        self.entries.get(key).map(|(range, entry)| entry.to_route(range))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_cache_and_its_change_log_keep_highest_generation() {
        const KEY_COUNT: u8 = 24;
        let create_key = |index: u8| Key::from(vec![0, 0, 0, 1, index]);
        let map = ClusterMap::default();
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut cache = RouteCache::default();
            let mut copy = RouteCache::default();
            let mut cursor = 0;
            let mut model = [None; KEY_COUNT as usize];
            for _ in 0..30 {
                let start = rng.u8(..KEY_COUNT);
                let generation = rng.u32(..12);
                let end = rng.u8(start..=KEY_COUNT);
                let range = KeyRange { start: create_key(start), end: create_key(end) };
                cache.insert_route(Route { range, group_id: GroupId(generation), generation: generation.into() }, &map);
                for owner in &mut model[start.into()..end.into()] {
                    *owner = Some(GroupId(generation)).max(*owner);
                }
                let (routes, next_cursor, _) = cache.get_changes(cursor, 1);
                routes.into_iter().for_each(|route| copy.insert_route(route, &map));
                cursor = next_cursor;
            }
            let (routes, _, has_more) = cache.get_changes(cursor, usize::MAX);
            routes.into_iter().for_each(|route| copy.insert_route(route, &map));
            assert!(!has_more, "seed={seed}");
            assert_eq!(cache.change_log.len(), cache.get_route_count(), "seed={seed}");
            for (index, expected) in (0..).zip(model) {
                assert_eq!(cache.find_group(&create_key(index)), expected, "seed={seed}, index={index}");
                assert_eq!(copy.find_group(&create_key(index)), expected, "seed={seed}, index={index}");
            }
        }
    }
}
