//! The part of the partition tree that one group knows: the leaves that it owns and the ranges that have left it.
//!
//! Invariant: a key that the group ever owned is in exactly one of the two maps, so the tree alone reaches every key
//! from its root. Forwarders within the group route nothing, so only the most recent ones are kept, for display.

use crate::expiry::ExpiryBound;
use crate::layout::{METADATA, RecordKind};
use crate::shape::Traffic;
use coppicedb_model::{Direction, Key, KeyRange, TableId};
use coppicedb_protocol::{
    GroupId, GroupStore, LeaderContext, LeaderOutput, MonotonicTime, PartitionId, RangeMap, Route, decode_stored,
};
use serde::{Deserialize, Serialize};
use std::ops::{AddAssign, Sub};

const MAX_FORWARDER_COUNT: u64 = 4_096;
/// The ranges on each side of a key that a redirect also includes.
const REDIRECT_NEIGHBOUR_COUNT: usize = 8;

/// The items in a range, or a difference of two such amounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) size_bytes: i64,
    pub(crate) item_count: i64,
}

impl Usage {
    pub(crate) fn from_item(item: Option<&coppicedb_model::Item>) -> Self {
        item.map_or_else(Self::default, |item| Self { size_bytes: item.get_size_bytes() as i64, item_count: 1 })
    }

    /// An estimate can be negative after deletes.
    pub(crate) fn get_size_bytes(self) -> u64 {
        self.size_bytes.max(0) as u64
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.size_bytes += other.size_bytes;
        self.item_count += other.item_count;
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { size_bytes: self.size_bytes - other.size_bytes, item_count: self.item_count - other.item_count }
    }
}

/// What a new leaf is made from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeafShape {
    pub(crate) range: KeyRange,
    /// The leaf holds one hash key, or part of one.
    pub(crate) is_range_leaf: bool,
    pub(crate) usage: Usage,
    /// `usage` is a guess, which a split key scan must replace.
    pub(crate) is_usage_estimated: bool,
    /// The leaf was cut off as the hot end of ascending or descending sort keys.
    pub(crate) is_sequential_end: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeafRecord {
    pub(crate) id: PartitionId,
    pub(crate) parent_ids: Vec<PartitionId>,
    pub(crate) depth: u32,
    pub(crate) generation: u64,
    pub(crate) shape: LeafShape,
}

pub(crate) struct Leaf {
    pub(crate) record: LeafRecord,
    pub(crate) traffic: Traffic,
    /// The usage in the stored record, which lags by a bounded amount.
    pub(crate) saved_usage: Usage,
    /// The usage was loaded, so it lacks the changes that earlier leaders had not saved.
    pub(crate) is_usage_inherited: bool,
    /// `None` until time to live scans the leaf under this leader.
    pub(crate) expiry_bound: Option<ExpiryBound>,
}

impl Leaf {
    fn new(record: LeafRecord, traffic: Traffic) -> Self {
        Self { saved_usage: record.shape.usage, record, traffic, is_usage_inherited: false, expiry_bound: None }
    }

    pub(crate) fn get_table_id(&self) -> TableId {
        TableId::from_key(&self.record.shape.range.start)
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.record.shape.usage.get_size_bytes()
    }

    pub(crate) fn save(&mut self, store: &mut dyn GroupStore) {
        self.saved_usage = self.record.shape.usage;
        RecordKind::Leaf.put_record(store, &self.record.shape.range.start, &self.record);
    }
}

/// The counts that make partition ids and forwarder keys unique.
#[derive(Default, Serialize, Deserialize)]
struct TreeCounts {
    leaf_count: u32,
    forwarder_count: u64,
}

pub(crate) struct Tree {
    group_id: GroupId,
    counts: TreeCounts,
    pub(crate) leaves: RangeMap<Leaf>,
    /// The destination and generation of each range that has migrated away.
    departures: RangeMap<(GroupId, u64)>,
}

fn build_route((range, &(group_id, generation)): (&KeyRange, &(GroupId, u64))) -> Route {
    Route { range: range.clone(), group_id, generation }
}

impl Tree {
    pub(crate) fn new(group_id: GroupId) -> Self {
        Self { group_id, counts: TreeCounts::default(), leaves: RangeMap::default(), departures: RangeMap::default() }
    }

    /// Reads the whole tree at once.
    pub(crate) fn load(store: &mut dyn GroupStore, group_id: GroupId, now: MonotonicTime) -> Self {
        let mut tree = Self::new(group_id);
        store.scan(METADATA, &Self::get_record_range(), Direction::Forward, &mut |key, value| {
            tree.add_stored_record(key, value, now);
            true
        });
        tree.load_counts(store);
        tree
    }

    /// Returns the keys of the stored leaves and departures, whose kinds are adjacent.
    pub(crate) fn get_record_range() -> KeyRange {
        let end = KeyRange::from_prefix(&RecordKind::Departure.build_key(&[])).end;
        KeyRange { start: RecordKind::Leaf.build_key(&[]), end }
    }

    /// Adds an entry of [`Self::get_record_range`].
    pub(crate) fn add_stored_record(&mut self, key: &[u8], value: &[u8], now: MonotonicTime) {
        if key[0] == RecordKind::Leaf as u8 {
            let record: LeafRecord = decode_stored(value);
            let range = record.shape.range.clone();
            self.leaves.insert(range, Leaf { is_usage_inherited: true, ..Leaf::new(record, Traffic::new(now)) });
        } else {
            let route: Route = decode_stored(value);
            self.departures.insert(route.range, (route.group_id, route.generation));
        }
    }

    pub(crate) fn load_counts(&mut self, store: &mut dyn GroupStore) {
        self.counts = RecordKind::TreeCounts.load_records(store).pop().unwrap_or_default();
    }

    /// Publishes the route of each leaf that the node would look for in another group. Routes exist only in memory, so
    /// after a restart of all nodes every key would otherwise depend on its table's root group.
    pub(crate) fn publish_missing_routes(&self, context: &mut LeaderContext<'_>) {
        for (range, leaf) in self.leaves.iter() {
            let is_routed = match context.routes.find_route(&range.start) {
                Some(route) => route.group_id == self.group_id && route.range.end >= range.end,
                None => context
                    .map
                    .tables
                    .get(&leaf.get_table_id())
                    .is_some_and(|table| table.root_group_id == self.group_id),
            };
            if !is_routed {
                let route = Route { range: range.clone(), group_id: self.group_id, generation: leaf.record.generation };
                context.emit_now(LeaderOutput::PublishRoute(route));
            }
        }
    }

    pub(crate) fn find_leaf(&self, id: PartitionId) -> Option<&Leaf> {
        self.leaves.iter().map(|(_, leaf)| leaf).find(|leaf| leaf.record.id == id)
    }

    /// Creates a leaf that succeeds `parents`, or a root if there are none. Returns its generation.
    pub(crate) fn create_leaf(
        &mut self,
        store: &mut dyn GroupStore,
        parents: &[LeafRecord],
        shape: LeafShape,
        traffic: Traffic,
    ) -> u64 {
        debug_assert_eq!(self.get_departure_generation(&shape.range), None, "shape={shape:?} overlaps a departure");
        self.counts.leaf_count += 1;
        RecordKind::TreeCounts.put_record(store, &[], &self.counts);
        let record = LeafRecord {
            id: PartitionId(u64::from(self.group_id.0) << 32 | u64::from(self.counts.leaf_count)),
            parent_ids: parents.iter().map(|parent| parent.id).collect(),
            depth: parents.iter().map(|parent| parent.depth + 1).max().unwrap_or(0),
            generation: parents.iter().map(|parent| parent.generation + 1).max().unwrap_or(0),
            shape,
        };
        let generation = record.generation;
        let mut leaf = Leaf::new(record, traffic);
        leaf.save(store);
        self.leaves.insert(leaf.record.shape.range.clone(), leaf);
        generation
    }

    /// Stores the leaves whose usage differs from the stored one, as far as the open batch has room.
    pub(crate) fn save_changed_usage(&mut self, store: &mut dyn GroupStore) {
        for (_, leaf) in self.leaves.iter_mut().filter(|(_, leaf)| leaf.saved_usage != leaf.record.shape.usage) {
            if store.is_batch_full() {
                break;
            }
            leaf.save(store);
        }
    }

    /// Turns the leaves of `range` into forwarders and returns them. The caller creates their successors, or a
    /// departure, in the same log entry.
    pub(crate) fn retire_leaves(&mut self, store: &mut dyn GroupStore, range: &KeyRange) -> Vec<Leaf> {
        let leaves: Vec<Leaf> = self.leaves.remove_overlapping(range).into_iter().map(|(_, leaf)| leaf).collect();
        for leaf in &leaves {
            let leaf_range = &leaf.record.shape.range;
            debug_assert_eq!(&leaf_range.intersect(range), leaf_range, "range={range:?} covers only a part of a leaf");
            RecordKind::Leaf.delete_record(store, &leaf_range.start);
            let ring_index = self.counts.forwarder_count % MAX_FORWARDER_COUNT;
            RecordKind::Forwarder.put_record(store, &ring_index.to_be_bytes(), &leaf.record);
            self.counts.forwarder_count += 1;
        }
        RecordKind::TreeCounts.put_record(store, &[], &self.counts);
        leaves
    }

    pub(crate) fn add_departure(&mut self, store: &mut dyn GroupStore, route: Route) {
        debug_assert!(self.leaves.iter_overlapping(&route.range).next().is_none(), "route={route:?} overlaps a leaf");
        RecordKind::Departure.put_record(store, &route.range.start, &route);
        self.departures.insert(route.range, (route.group_id, route.generation));
    }

    /// Forgets where the keys of `range` went, because they have returned or their table is gone.
    pub(crate) fn remove_departures(&mut self, store: &mut dyn GroupStore, range: &KeyRange) {
        let overlapping: Vec<KeyRange> = self.departures.iter_overlapping(range).map(|entry| entry.0.clone()).collect();
        self.departures.remove_range(range);
        let (Some(first), Some(last)) = (overlapping.first(), overlapping.last()) else { return };
        let span = KeyRange { start: first.start.clone(), end: last.end.clone() };
        RecordKind::Departure.delete_records(store, &span);
        for route in self.departures.iter_overlapping(&span).map(build_route) {
            RecordKind::Departure.put_record(store, &route.range.start, &route);
        }
    }

    /// Forgets the leaves and the departures of a deleted table, with effects of a fixed size.
    pub(crate) fn remove_table(&mut self, store: &mut dyn GroupStore, table_id: TableId) {
        let range = table_id.get_range();
        self.leaves.remove_overlapping(&range);
        RecordKind::Leaf.delete_records(store, &range);
        self.remove_departures(store, &range);
    }

    pub(crate) fn iterate_departure_routes(&self) -> impl Iterator<Item = Route> {
        self.departures.iter().map(build_route)
    }

    pub(crate) fn list_departures(&self) -> impl Iterator<Item = &KeyRange> {
        self.departures.iter().map(|entry| entry.0)
    }

    /// Returns the highest generation at which a key of `range` left the group.
    pub(crate) fn get_departure_generation(&self, range: &KeyRange) -> Option<u64> {
        self.departures.iter_overlapping(range).map(|(_, &(_, generation))| generation).max()
    }

    /// Returns a key of the non-empty `range` that has the same owner as its last key.
    pub(crate) fn get_key_before(&self, range: &KeyRange) -> Key {
        let leaf_range = self.leaves.get_before(&range.end).map(|entry| entry.0);
        if let Some(last) = leaf_range.or_else(|| self.departures.get_before(&range.end).map(|entry| entry.0)) {
            return (&last.start).max(&range.start).clone();
        }
        // The group never owned the last key, nor any other after the last range that it knows.
        let last_leaf = self.leaves.iter_overlapping(range).next_back().map(|entry| &entry.0.end);
        let last_departure = self.departures.iter_overlapping(range).next_back().map(|entry| &entry.0.end);
        last_leaf.max(last_departure).unwrap_or(&range.start).clone()
    }

    /// Returns the departures around `key`, within its table.
    pub(crate) fn list_departures_near(&self, key: &Key) -> impl Iterator<Item = Route> {
        let table = TableId::from_key(key).get_range();
        let before = self.departures.iter_overlapping(&KeyRange { start: table.start, end: key.clone() });
        let after = self.departures.iter_overlapping(&KeyRange { start: key.clone(), end: table.end });
        let before = before.rev().filter(|(range, _)| !range.contains(key));
        after.take(REDIRECT_NEIGHBOUR_COUNT).chain(before.take(REDIRECT_NEIGHBOUR_COUNT)).map(build_route)
    }

    /// Returns the tables that have a leaf or a departure here, with repetitions.
    pub(crate) fn list_table_ids(&self) -> impl Iterator<Item = TableId> {
        let ranges = self.leaves.iter().map(|entry| entry.0).chain(self.departures.iter().map(|entry| entry.0));
        ranges.map(|range| TableId::from_key(&range.start))
    }
}
