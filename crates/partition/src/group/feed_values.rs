//! The values of the feed keys that a group owns.

use super::{Group, read_item};
use coppicedb_model::{Change, Item, Key, KeyRange, TableId};
use coppicedb_protocol::{FeedValue, LeaderContext};

/// One maintenance step purges at most this many tombstones.
const MAX_PURGE_COUNT: usize = 2_048;

impl Group {
    /// Stores `value` at the owned `key`, unless that key has had the same or a higher version.
    pub(crate) fn apply_feed_value(&mut self, context: &mut LeaderContext<'_>, key: &Key, value: &FeedValue) {
        let current = read_item(context.store, key);
        let is_superseded = current.as_ref().is_some_and(|item| FeedValue::from_item(item).version >= value.version);
        if is_superseded || value.version <= self.feeds.open_tombstones(TableId::from_key(key)).get_floor() {
            context.counters.obsolete_feed_value_count += 1;
            return;
        }
        let item = value.to_item();
        self.migrations.charge_write(key, item.as_bytes().len(), context.now);
        self.list_if_tombstone(key, &item);
        self.apply_change(context, key, current.as_ref(), &Change::Put(item));
    }

    /// Returns whether `item`, the value of the feed key `key`, is a tombstone. If so, it will be purged.
    pub(crate) fn list_if_tombstone(&mut self, key: &[u8], item: &Item) -> bool {
        let FeedValue { version, payload } = FeedValue::from_item(item);
        if payload.is_none() {
            self.feeds.open_tombstones(TableId::from_key(key)).list_tombstone(version, Key::copy_from_slice(key));
        }
        payload.is_none()
    }

    pub(crate) fn purge_tombstones(&mut self, context: &mut LeaderContext<'_>) {
        if context.is_storage_saturated {
            return;
        }
        for (version, key) in self.feeds.take_due_tombstones(context.now, self.config.tombstone_delay, MAX_PURGE_COUNT)
        {
            let is_owned = self.tree.leaves.get(&key).is_some();
            let tombstones = self.feeds.open_tombstones(TableId::from_key(&key));
            let tombstone = FeedValue { version, payload: None }.to_item();
            if context.store.is_batch_full() || (!is_owned && self.migrations.overlaps(&KeyRange::from_key(&key))) {
                tombstones.list_tombstone(version, key);
            } else if is_owned && read_item(context.store, &key).as_ref() == Some(&tombstone) {
                tombstones.cover_due_tombstones(context.store);
                self.apply_change(context, &key, Some(&tombstone), &Change::Delete);
                context.counters.purged_tombstone_count += 1;
            }
        }
    }
}
