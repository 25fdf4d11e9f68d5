//! The values of the feed keys that a group owns.

use super::{Group, is_item_lost, read_item, skip_lost_items};
use crate::layout::ITEMS;
use crate::operations::BlockReason;
use bytes::Bytes;
use coppicedb_budget::{JobKind, Step};
use coppicedb_model::{Change, Direction, Item, Key, KeyRange, TableId};
use coppicedb_protocol::{FeedValue, GroupStore, LeaderContext, Timestamp};
use std::time::Duration;

/// One maintenance step purges at most this many listed tombstones.
const MAX_PURGE_COUNT: usize = 2_048;
/// It scans at most this many bytes for others, and each range counts as at least the second amount.
const MAX_SCAN_BYTES: usize = 256 << 10;
const MIN_SCAN_BYTES: usize = 8 << 10;
/// The longest pause of those scans for the budget.
const MAX_SCAN_PAUSE: Duration = Duration::from_secs(1);
/// A full disk takes the records of a stream that are at most this far above `delivered`.
const RESERVE_DELIVERY_WINDOW: Duration = Duration::from_secs(1);

impl Group {
    /// Returns whether `values` may take the reserve of a full disk. No record above `delivered` expires, so the records that
    /// hold that watermark back can keep every disk full. Only those are accepted, and only once they are due to leave the
    /// disks. See `journal/bugs/7631-full-disk-stops-stream-expiry.md`.
    pub(crate) fn can_deliver_into_reserve(&self, context: &LeaderContext<'_>, values: &[(Key, FeedValue)]) -> bool {
        let feeds = &context.map.feeds;
        let Some((key, oldest)) = values.iter().min_by_key(|(_, value)| value.version) else { return true };
        let feed = feeds.get_feed(TableId::from_key(key)).filter(|feed| feed.get_stream().is_some());
        let Some(feed) = feed.filter(|_| !context.store.is_disk_exhausted()) else { return false };
        let get_delivered = |feed_id| self.feeds.get_watermarks(feed_id).delivered;
        let measure_interval = |from: Timestamp, to: Timestamp| Duration::from_nanos(to.0.saturating_sub(from.0));
        // A generation expires only after its parent, which therefore gets the reserve first.
        let parent = feed.definition.parent_id.and_then(|parent_id| feeds.get_feed(parent_id));
        parent.is_none_or(|parent| parent.get_end_sequence().is_some_and(|end| get_delivered(parent.id) >= end))
            && measure_interval(get_delivered(feed.id), oldest.version) <= RESERVE_DELIVERY_WINDOW
            && measure_interval(oldest.version, context.clock.get_latest()).as_secs()
                >= feeds.get_disk_retention_seconds(feed)
    }

    /// Stores `value` at the owned `key`, unless that key has had the same or a higher version.
    pub(crate) fn apply_feed_value(&mut self, context: &mut LeaderContext<'_>, key: &Key, value: &FeedValue) {
        let is_above_floor = value.version > self.feeds.open_tombstones(TableId::from_key(key)).get_floor();
        if !(is_above_floor && self.store_feed_value(context, key, value)) {
            context.counters.obsolete_feed_value_count += 1;
        }
    }

    /// Stores `value` at the owned `key`, and returns true, unless that key now has the same or a higher version.
    pub(crate) fn store_feed_value(&mut self, context: &mut LeaderContext<'_>, key: &Key, value: &FeedValue) -> bool {
        let current = read_item(context.store, key);
        if current.as_ref().is_some_and(|item| FeedValue::from_item(item).version >= value.version) {
            return false;
        }
        let item = value.to_item();
        self.migrations.charge_write(key, item.as_bytes().len(), context.now);
        self.list_if_tombstone(key, &item);
        self.apply_change(context, key, current.as_ref(), &Change::Put(item));
        true
    }

    /// Returns whether `item`, the value of the feed key `key`, is a tombstone. If so, it will be purged.
    pub(crate) fn list_if_tombstone(&mut self, key: &[u8], item: &Item) -> bool {
        let FeedValue { version, payload } = FeedValue::from_item(item);
        if payload.is_none() {
            self.feeds.list_tombstone(version, key, self.config.max_tombstone_list_bytes);
        }
        payload.is_none()
    }

    /// Deletes the first keys of `range`, which belongs to a stream, and returns the key at which to continue.
    pub(crate) fn trim_stream(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: &KeyRange,
    ) -> Result<Key, BlockReason> {
        let (next_key, items) = self.read_stored_page(context, range)?;
        if items
            .iter()
            .any(|(key, _)| self.migrations.is_suspended(key) || self.migrations.is_throttled(key, context.now))
        {
            return Err(BlockReason::Throttle);
        }
        // A late duplicate of a delivery would otherwise bring a record back.
        if let Some(version) = items.iter().map(|(_, item)| FeedValue::from_item(item).version).max() {
            self.feeds.open_tombstones(TableId::from_key(&range.start)).raise_floor(context.store, version);
        }
        for (key, item) in &items {
            self.apply_change(context, key, Some(item), &Change::Delete);
        }
        Ok(next_key)
    }

    pub(crate) fn purge_tombstones(&mut self, context: &mut LeaderContext<'_>) {
        let ranges = self.tree.leaves.iter().map(|(range, _)| range).chain(self.migrations.list_ranges());
        self.feeds.schedule_scans(context.map, ranges);
        if !context.can_free_space() {
            return;
        }
        for (version, key) in self.feeds.take_due_tombstones(context.now, self.config.tombstone_delay, MAX_PURGE_COUNT)
        {
            self.purge_tombstone(context, version, &key);
        }
        self.scan_for_tombstones(context);
    }

    /// Deletes the due tombstone at `key` if it is still there, or lists it again if that must wait.
    fn purge_tombstone(&mut self, context: &mut LeaderContext<'_>, version: Timestamp, key: &Key) {
        let is_owned = self.tree.leaves.get(key).is_some();
        let tombstone = FeedValue { version, payload: None }.to_item();
        if context.store.is_batch_full() || (!is_owned && self.migrations.overlaps(&KeyRange::from_key(key))) {
            self.feeds.list_tombstone(version, key, self.config.max_tombstone_list_bytes);
        } else if is_owned
            && !is_item_lost(context.store, key)
            && read_item(context.store, key).as_ref() == Some(&tombstone)
        {
            self.feeds.open_tombstones(TableId::from_key(key)).cover_due_tombstones(context.store);
            self.apply_change(context, key, Some(&tombstone), &Change::Delete);
            context.counters.purged_tombstone_count += 1;
        }
    }

    /// Advances the scans for unlisted tombstones, under the background budget. They also read the ranges that are
    /// arriving, whose first chunks an earlier leader can have stored.
    fn scan_for_tombstones(&mut self, context: &mut LeaderContext<'_>) {
        if context.now < self.feeds.next_scan_at || context.is_storage_saturated {
            return;
        }
        let mut step = Step { job: JobKind::Expiry.into(), size_bytes: 0, item_count: 0 };
        while (step.size_bytes as usize) < MAX_SCAN_BYTES
            && !context.store.is_batch_full()
            && let Some(range) = self.feeds.find_unscanned_range(context.map, context.rng)
        {
            let (range, max_bytes) = (skip_lost_items(context.store, range), MAX_SCAN_BYTES - step.size_bytes as usize);
            if !context.store.prepare_scan_step(ITEMS, &range, max_bytes) {
                break;
            }
            let (tombstones, next_key, size_bytes) = read_tombstones(context.store, range, max_bytes);
            step.size_bytes += size_bytes.max(MIN_SCAN_BYTES) as u64;
            step.item_count += tombstones.len() as u64;
            self.feeds.advance_scan(next_key);
            for (version, key) in tombstones {
                if self.feeds.open_tombstones(TableId::from_key(&key)).is_due(version) {
                    self.purge_tombstone(context, version, &key);
                } else {
                    self.feeds.list_tombstone(version, &key, self.config.max_tombstone_list_bytes);
                }
            }
        }
        if step.size_bytes > 0 {
            self.feeds.next_scan_at =
                context.now + context.budget.charge_step(step, MAX_SCAN_PAUSE, context.now.into());
        }
    }
}

/// Reads about `max_bytes` of `range`. Returns its tombstones, the first key that it has not read, and the bytes read.
fn read_tombstones(
    store: &mut dyn GroupStore,
    range: KeyRange,
    max_bytes: usize,
) -> (Vec<(Timestamp, Key)>, Key, usize) {
    let (mut tombstones, mut next_key, mut size_bytes) = (Vec::new(), None, 0);
    let pause_key = store.scan_step(ITEMS, &range, Direction::Forward, &mut |key, value| {
        if size_bytes >= max_bytes || tombstones.len() >= MAX_PURGE_COUNT {
            next_key = Some(Key::copy_from_slice(key));
            return false;
        }
        size_bytes += key.len() + value.len();
        if let FeedValue { version, payload: None } =
            FeedValue::from_item(&Item::from_encoded(Bytes::copy_from_slice(value)))
        {
            tombstones.push((version, Key::copy_from_slice(key)));
        }
        true
    });
    (tombstones, next_key.or(pause_key).unwrap_or(range.end), size_bytes)
}
