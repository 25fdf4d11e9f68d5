//! Reads and writes of the items that a group owns.

use super::{Group, stop_before_lost_item};
use crate::layout::ITEMS;
use crate::operations::BlockReason;
use crate::tree::{Leaf, Usage};
use bytes::Bytes;
use coppicedb_model::{Change, Direction, Item, Key, KeyRange, WriteKind};
use coppicedb_protocol::{Effect, GroupStore, ItemWrite, LeaderContext, LogIndex, ReadVersion, ScanRequest};

/// A leaf's record is stored again when its size has changed by this fraction of the limit.
const UNSAVED_SIZE_DIVISOR: u64 = 64;

pub(crate) fn read_item(store: &mut dyn GroupStore, key: &[u8]) -> Option<Item> {
    store.get(ITEMS, key).map(Item::from_encoded)
}

/// Returns a forward scan of the first `size_bytes` of `range`.
pub(crate) fn build_scan(range: KeyRange, size_bytes: usize) -> ScanRequest {
    ScanRequest { range, direction: Direction::Forward, max_item_count: u32::MAX, max_size_bytes: size_bytes as u32 }
}

impl Group {
    /// Returns the end of a page at the start of `range`, and its items. It neither waits for intents nor adds heat.
    pub(crate) fn read_stored_page(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: &KeyRange,
    ) -> Result<(Key, Vec<(Key, Item)>), BlockReason> {
        let max_bytes = self.config.chunk_size_bytes;
        let range = self.find_owned_range(context, &build_scan(range.clone(), max_bytes))?;
        let range = stop_before_lost_item(context.store, range, Direction::Forward)?;
        let mut items = Vec::new();
        let mut size_bytes = 0;
        let mut next_key = None;
        let pause_key = context.store.scan_step(ITEMS, &range, Direction::Forward, &mut |key, value| {
            if size_bytes >= max_bytes {
                next_key = Some(Key::copy_from_slice(key));
                return false;
            }
            size_bytes += key.len() + value.len();
            items.push((Key::copy_from_slice(key), Item::from_encoded(Bytes::copy_from_slice(value))));
            true
        });
        Ok((next_key.or(pause_key).unwrap_or(range.end), items))
    }

    /// Logs `change` of the owned item `key`, whose previous value is `current`.
    pub(crate) fn apply_change(
        &mut self,
        context: &mut LeaderContext<'_>,
        key: &Key,
        current: Option<&Item>,
        change: &Change,
    ) {
        let (effect, new_item) = match change {
            Change::Put(item) => {
                (Effect::Put { column: ITEMS, key: key.clone(), value: item.as_bytes().clone() }, Some(item))
            }
            Change::Delete => (Effect::Delete { column: ITEMS, key: key.clone() }, None),
            Change::Keep => return,
        };
        let old = Usage::from_item(current);
        let new = Usage::from_item(new_item);
        self.write_item(context, key, |store| store.write(effect), old, new);
    }

    /// The only writer of owned items: leaf sizes, split key scans, migrations and time to live follow the changes from here.
    pub(crate) fn write_item(
        &mut self,
        context: &mut LeaderContext<'_>,
        key: &Key,
        write: impl FnOnce(&mut dyn GroupStore),
        old: Usage,
        new: Usage,
    ) {
        write(context.store);
        let usage_change = new - old;
        self.migrations.record_change(key, new.get_size_bytes() as usize, usage_change.size_bytes);
        let (_, leaf) = self.tree.leaves.get_mut(key).expect("the caller has checked the ownership");
        if let Some(bound) = leaf.expiry_bound.as_mut().filter(|_| new.item_count > 0) {
            bound.record_write(read_item(context.store, key).as_ref());
        }
        if usage_change == Usage::default() {
            return;
        }
        leaf.record.shape.usage += usage_change;
        let max_unsaved_bytes = context.map.get_split_limits(leaf.get_table_id()).size_bytes / UNSAVED_SIZE_DIVISOR;
        if (leaf.record.shape.usage - leaf.saved_usage).size_bytes.unsigned_abs() > max_unsaved_bytes {
            leaf.save(context.store);
        }
        self.size_splitter.record_change(leaf.record.id, key, usage_change);
    }

    /// Returns the leaf of `key`.
    pub(crate) fn record_access(
        &mut self,
        context: &mut LeaderContext<'_>,
        key: &Key,
        access: crate::shape::Access,
    ) -> Option<&Leaf> {
        let (_, leaf) = self.tree.leaves.get_mut(key)?;
        leaf.traffic.record_access(key, access, context.now, context.rng);
        Some(leaf)
    }

    /// Returns whether `write` can take effect while its locked item has intents.
    pub(crate) fn can_share_item(&mut self, context: &mut LeaderContext<'_>, write: &ItemWrite) -> bool {
        let ItemWrite { key, action, .. } = write;
        let can_commute = match action.kind {
            WriteKind::Check => true,
            // A feed shows the order in which updates apply and each state between them, and an index validates that state.
            WriteKind::Update(_) => {
                context.map.feeds.iterate_open_feeds(key).next().is_none()
                    || !self.intents.locks.has_pending_change(key)
            }
            WriteKind::Put(_) | WriteKind::Delete => false,
        };
        self.config.conflict_rule.shares_commuting_updates
            && can_commute
            && self.intents.can_share_item(key, action, || read_item(context.store, key))
    }

    pub(crate) fn create_version(&self, context: &LeaderContext<'_>, dependency_index: LogIndex) -> ReadVersion {
        let change_count = self.changes.get_change_count();
        ReadVersion { group_id: self.id, term: context.store.get_term(), change_count, dependency_index }
    }
}
