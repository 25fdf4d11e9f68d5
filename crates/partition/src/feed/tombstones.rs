//! The tombstones of one feed that a leader may purge, and the floor that takes their place.
//!
//! Invariant: the floor is at least the version of every tombstone that was purged from the group's keys, by any owner.
//! It never exceeds `delivered`, so a value at or below it is a duplicate.
//!
//! The list is not stored, and its memory is limited. A scan of the feed's keys finds the tombstones that it lacks.

use crate::layout::RecordKind;
use coppicedb_model::{Key, KeyPosition, KeyRange, TableId};
use coppicedb_protocol::{GroupStore, MonotonicTime, Timestamp, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(crate) struct Tombstones {
    feed_id: TableId,
    floor: Timestamp,
    /// The version and the key of tombstones. An element can be outdated.
    listed: BTreeSet<(Timestamp, Key)>,
    listed_bytes: usize,
    /// The next scan starts once this version is due. It is that of a tombstone which is missing in `listed`.
    unlisted_version: Option<Timestamp>,
    /// What the running scan has yet to read, the next range last.
    unscanned_ranges: Vec<KeyRange>,
    /// Tombstones up to this version can be purged.
    due_version: Timestamp,
    /// The next value of `due_version`, and when it takes effect.
    next_due_version: Option<(Timestamp, MonotonicTime)>,
}

/// The nodes of the list are at least half full.
pub(super) fn measure_element(key: &[u8]) -> usize {
    2 * size_of::<(Timestamp, Key)>() + key.len()
}

impl Tombstones {
    pub(super) fn new(feed_id: TableId, floor: Timestamp) -> Self {
        Self {
            feed_id,
            floor,
            listed: BTreeSet::new(),
            listed_bytes: 0,
            unlisted_version: None,
            unscanned_ranges: Vec::new(),
            due_version: floor,
            next_due_version: None,
        }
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

    pub(super) fn get_listed_bytes(&self) -> usize {
        self.listed_bytes
    }

    pub(crate) fn is_due(&self, version: Timestamp) -> bool {
        version <= self.due_version
    }

    /// Returns whether the tombstone was not listed yet.
    pub(super) fn list_tombstone(&mut self, version: Timestamp, key: &[u8]) -> bool {
        let is_new = self.listed.insert((version, Key::copy_from_slice(key)));
        self.listed_bytes += if is_new { measure_element(key) } else { 0 };
        is_new
    }

    /// Leaves a tombstone with `version` to a scan.
    pub(super) fn omit_tombstone(&mut self, version: Timestamp) {
        self.unlisted_version = Some(self.unlisted_version.map_or(version, |lowest| lowest.min(version)));
    }

    /// Leaves the tombstones of earlier leaders to a scan, which starts after the first delay.
    pub(super) fn omit_earlier_tombstones(&mut self) {
        self.omit_tombstone(Timestamp(self.due_version.0 + 1));
    }

    /// Returns the range that a scan reads next, if one runs or is due. A scan starts at a random key, so that frequent
    /// elections do not always omit the same keys.
    pub(super) fn find_unscanned_range(&mut self, rng: &mut fastrand::Rng) -> Option<KeyRange> {
        if self.unscanned_ranges.is_empty()
            && self.unlisted_version.take_if(|version| *version <= self.due_version).is_some()
        {
            let KeyRange { start, end } = self.feed_id.get_range();
            let middle = KeyPosition { table_id: self.feed_id, hash: rng.u64(1..) }.to_boundary();
            self.unscanned_ranges = vec![KeyRange { start, end: middle.clone() }, KeyRange { start: middle, end }];
        }
        self.unscanned_ranges.last().cloned()
    }

    /// The scan has read the range of [`Self::find_unscanned_range`] up to `next_key`.
    pub(super) fn advance_scan(&mut self, next_key: Key) {
        self.unscanned_ranges.pop_if(|range| {
            range.start = next_key;
            range.is_empty()
        });
    }

    /// Returns whether a tombstone waits for a later `delivered`, and no delay is running.
    pub(super) fn needs_watermark(&self) -> bool {
        let highest_version = self.listed.last().map(|(version, _)| *version).max(self.unlisted_version);
        self.next_due_version.is_none() && highest_version > Some(self.due_version)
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
