//! The tombstones of one feed that a leader may purge, and the floor that takes their place.
//!
//! Invariant: the floor is at least the version of every tombstone that was purged from the group's keys, by any owner.
//! It never exceeds `delivered`, so a value at or below it is a duplicate.

use crate::layout::RecordKind;
use coppicedb_model::{Key, TableId};
use coppicedb_protocol::{GroupStore, MonotonicTime, Timestamp, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The memory of the list. A tombstone that does not fit stays stored until a scan or a migration lists it again.
const MAX_LIST_BYTES: usize = 32 << 20;

pub(crate) struct Tombstones {
    feed_id: TableId,
    floor: Timestamp,
    /// The version and the key of tombstones. An element can be outdated, and the list is not stored.
    listed: BTreeSet<(Timestamp, Key)>,
    listed_bytes: usize,
    /// Tombstones up to this version can be purged.
    due_version: Timestamp,
    /// The next value of `due_version`, and when it takes effect.
    next_due_version: Option<(Timestamp, MonotonicTime)>,
}

fn measure_element(key: &Key) -> usize {
    size_of::<(Timestamp, Key)>() + key.len()
}

impl Tombstones {
    pub(super) fn new(feed_id: TableId, floor: Timestamp) -> Self {
        Self { feed_id, floor, listed: BTreeSet::new(), listed_bytes: 0, due_version: floor, next_due_version: None }
    }

    pub(super) fn load_all(store: &mut dyn GroupStore) -> BTreeMap<TableId, Self> {
        let floors = RecordKind::FeedFloor.load_records(store).into_iter();
        floors.map(|(feed_id, floor)| (feed_id, Self::new(feed_id, floor))).collect()
    }

    pub(crate) fn get_floor(&self) -> Timestamp {
        self.floor
    }

    pub(crate) fn raise_floor(&mut self, store: &mut dyn GroupStore, floor: Timestamp) {
        if floor > self.floor {
            self.floor = floor;
            RecordKind::FeedFloor.put_record(store, &encode(&self.feed_id), &(self.feed_id, floor));
        }
    }

    /// Raises the floor above every tombstone that is due, which takes one record for all of them.
    pub(crate) fn cover_due_tombstones(&mut self, store: &mut dyn GroupStore) {
        self.raise_floor(store, self.due_version);
    }

    pub(super) fn delete_floor(self, store: &mut dyn GroupStore) {
        RecordKind::FeedFloor.delete_record(store, &encode(&self.feed_id));
    }

    pub(crate) fn list_tombstone(&mut self, version: Timestamp, key: Key) {
        let size_bytes = measure_element(&key);
        if self.listed_bytes + size_bytes <= MAX_LIST_BYTES && self.listed.insert((version, key)) {
            self.listed_bytes += size_bytes;
        }
    }

    /// Makes tombstones due between one and two `delay`s after `delivered` has passed them.
    pub(super) fn observe_watermark(&mut self, now: MonotonicTime, delivered: Timestamp, delay: Duration) {
        if let Some((version, _)) = self.next_due_version.take_if(|(_, time)| *time <= now) {
            self.due_version = version;
        }
        if delivered > self.due_version {
            self.next_due_version.get_or_insert((delivered, now + delay));
        }
    }

    pub(super) fn pop_due_tombstone(&mut self) -> Option<(Timestamp, Key)> {
        let (_, key) = self.listed.first().filter(|(version, _)| *version <= self.due_version)?;
        self.listed_bytes -= measure_element(key);
        self.listed.pop_first()
    }
}
