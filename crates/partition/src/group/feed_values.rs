//! The values of the feed keys that a group owns.

use super::{Group, is_item_lost, read_item};
use crate::operations::BlockReason;
use coppicedb_model::{Change, Item, Key, KeyRange, TableId};
use coppicedb_protocol::{FeedValue, LeaderContext};

/// One maintenance step purges at most this many tombstones.
const MAX_PURGE_COUNT: usize = 2_048;

impl Group {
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
            self.feeds.open_tombstones(TableId::from_key(key)).list_tombstone(version, Key::copy_from_slice(key));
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
        if !context.can_free_space() {
            return;
        }
        for (version, key) in self.feeds.take_due_tombstones(context.now, self.config.tombstone_delay, MAX_PURGE_COUNT)
        {
            let is_owned = self.tree.leaves.get(&key).is_some();
            let tombstones = self.feeds.open_tombstones(TableId::from_key(&key));
            let tombstone = FeedValue { version, payload: None }.to_item();
            if context.store.is_batch_full() || (!is_owned && self.migrations.overlaps(&KeyRange::from_key(&key))) {
                tombstones.list_tombstone(version, key);
            } else if is_owned
                && !is_item_lost(context.store, &key)
                && read_item(context.store, &key).as_ref() == Some(&tombstone)
            {
                tombstones.cover_due_tombstones(context.store);
                self.apply_change(context, &key, Some(&tombstone), &Change::Delete);
                context.counters.purged_tombstone_count += 1;
            }
        }
    }
}
