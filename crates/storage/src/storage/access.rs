//! Reads and writes of the key-value store. A write is durable once a checkpoint that began after it is.
//!
//! The item cache has copies of its own. A value of a write buffer would pin a whole chunk after its checkpoint.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange, get_next_key};

use super::prefetch::MAX_MISSING_VALUE_COUNT;
use crate::key_list::RangeCollector;
use crate::store::Layers;
use crate::{SpaceId, Storage, StoreSnapshot, Visitor};

/// A scan preloads this many cached values at a time, since its visitor can stop at any of them.
const PRELOADED_VALUE_COUNT: usize = 16;

impl Storage {
    /// Returns the value of `key`. After an engine error the result is meaningless, and [`Self::get_failure`] is set or
    /// [`Self::get_damaged_read_count`] has grown.
    pub fn get(&mut self, space: SpaceId, key: &[u8]) -> Option<Bytes> {
        self.counters.get_count += 1;
        if let Some(value) = self.cache.get(space, key) {
            self.counters.cache_hit_count += 1;
            return value;
        }
        let value = match self.layers.get_buffered(space, key) {
            Some(value) => Bytes::copy_from_slice(value?),
            None => self.get_checkpointed(space, key)?,
        };
        self.cache.insert(space, key, value.clone());
        Some(value)
    }

    /// Makes the next reads and writes of those of `keys` that are in the item cache faster. It changes nothing.
    pub fn preload_values<'a>(&self, keys: impl Iterator<Item = (SpaceId, &'a [u8])>) {
        self.cache.preload_entries(keys);
    }

    /// Makes the next writes of `keys` to the write buffer faster. It changes nothing.
    pub fn preload_buffer_entries<'a>(&'a self, keys: impl Iterator<Item = (SpaceId, &'a [u8])>) {
        self.layers.active.preload_entries(keys);
    }

    /// Like [`Self::get`], for a value that is read once. It does not make `space` a cached one.
    pub fn get_uncached(&mut self, space: SpaceId, key: &[u8]) -> Option<Bytes> {
        let buffered = self.layers.get_buffered(space, key).map(Option::<&Bytes>::cloned);
        buffered.unwrap_or_else(|| self.get_checkpointed(space, key))
    }

    fn get_checkpointed(&mut self, space: SpaceId, key: &[u8]) -> Option<Bytes> {
        if self.prefetches.is_absent(space, key) {
            return None;
        }
        self.counters.engine_read_count += 1;
        self.layers.latch_error(self.engine.get(space, key))
    }

    /// Stops caching `spaces` until their next [`Self::get`].
    pub fn evict_spaces(&mut self, spaces: Range<SpaceId>) {
        self.cache.drop_spaces(&spaces);
    }

    /// Visits the entries of `range` in order until `visit` returns false. Errors are latched as in [`Self::get`].
    /// The work has no limit, however few entries there are, since it passes every deleted key of `range`.
    pub fn scan(&mut self, space: SpaceId, range: &KeyRange, direction: Direction, visit: &mut Visitor<'_>) {
        range.scan_in_steps(direction, |unread| self.scan_step(space, unread, direction, visit));
    }

    /// Like [`Self::scan`], with a limit of work. At that limit it returns the bound between the passed keys and the
    /// others, for [`KeyRange::split_at`]. Neither part is empty.
    ///
    /// Within one hash key, the part of `range` that a scan has passed is cached if it is short.
    pub fn scan_step(
        &mut self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Option<Key> {
        self.counters.scan_count += 1;
        let damaged_read_count = self.get_damaged_read_count();
        let Some(unread) = self.scan_listed_part(space, range, direction, visit) else {
            self.counters.cached_scan_count += 1;
            return None;
        };
        let range = &unread;
        if self.get_damaged_read_count() != damaged_read_count {
            return None;
        }
        let mut collector = RangeCollector::new(range, direction);
        let mut empty_range = None;
        let step = self.layers.scan_step(space, range, direction, &mut |key, value| {
            empty_range.get_or_insert_with(|| match direction {
                Direction::Forward => KeyRange { start: range.start.clone(), end: Key::copy_from_slice(key) },
                Direction::Backward => KeyRange { start: get_next_key(key), end: range.end.clone() },
            });
            collector.add_entry(key, value, visit(key, value))
        });
        if self.get_damaged_read_count() != damaged_read_count {
            return None;
        }
        let passed_range = step.pause_key.as_ref().map(|pause_key| range.split_at(pause_key, direction).0);
        let passed_range = passed_range.as_ref().unwrap_or(range);
        self.collapse_deleted_keys(space, empty_range.as_ref().unwrap_or(passed_range), step.leading_deleted_count);
        if let Some(collected_range) = collector.into_passed_range(step.pause_key.as_ref()) {
            self.cache.insert_range(space, collected_range);
        }
        step.pause_key
    }

    /// Visits the first entries of `range` that a key list names. Returns the part that remains to be read, or `None`
    /// if the scan has ended.
    fn scan_listed_part(
        &mut self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Option<KeyRange> {
        let Some(part) = self.cache.read_listed_part(space, range, direction) else { return Some(range.clone()) };
        let keys = part.list_keys();
        for (index, &key) in keys.iter().enumerate() {
            if index.is_multiple_of(PRELOADED_VALUE_COUNT) {
                self.cache.preload_entries(keys[index..].iter().take(PRELOADED_VALUE_COUNT).map(|&key| (space, key)));
            }
            let value = self.cache.read_listed_value(space, key);
            let Some(value) = value.or_else(|| self.read_evicted_value(space, &keys[index..])) else {
                return Some(match direction {
                    Direction::Forward => KeyRange { start: Key::copy_from_slice(key), end: range.end.clone() },
                    Direction::Backward => KeyRange { start: range.start.clone(), end: get_next_key(key) },
                });
            };
            if !visit(key, &value) {
                return None;
            }
        }
        Some(part.unlisted_range.clone()).filter(|range| !range.is_empty())
    }

    /// Reads the first of `keys` by itself, unless so many of them lack a cached value that a scan costs less.
    fn read_evicted_value(&mut self, space: SpaceId, keys: &[&[u8]]) -> Option<Bytes> {
        let mut missing_keys = keys.iter().filter(|key| self.cache.find_value_size(space, key).is_none());
        if missing_keys.nth(MAX_MISSING_VALUE_COUNT).is_some() { None } else { self.get(space, keys[0]) }
    }

    /// Deletes `empty_range` if it has many deleted keys, as the head of a queue does. That changes no content, and
    /// later scans jump over it. The engine has passed `skipped_count` of them.
    fn collapse_deleted_keys(&mut self, space: SpaceId, empty_range: &KeyRange, skipped_count: usize) {
        if empty_range.is_empty() || self.get_failure().is_some() {
            return;
        }
        let max_count = self.config.max_skipped_key_count;
        let Layers { active, frozen, .. } = &mut self.layers;
        let frozen_count = active
            .trim_range(space, empty_range.clone())
            .map_or(0, |range| frozen.count_entries(space, &range, max_count));
        if skipped_count + frozen_count + active.count_entries(space, empty_range, max_count) >= max_count {
            active.delete_range(space, empty_range);
            self.counters.collapsed_range_count += 1;
        }
    }

    /// Sets `key`, which must be in [`KeyRange::ALL`], to `value`.
    pub fn put(&mut self, space: SpaceId, key: &[u8], value: &[u8]) {
        self.cache.update(space, key, value);
        self.layers.active.put(space, key, value);
    }

    /// Sets `key`, which must be absent, to `value`. If it is deleted before the next checkpoint, the engine never
    /// sees it.
    pub fn insert_new(&mut self, space: SpaceId, key: &[u8], value: &[u8]) {
        self.cache.record_new_key(space, key, value);
        self.layers.active.insert_new(space, key, value);
    }

    /// Sets `key` to the value of `source_key`, and deletes the latter. Does nothing if `source_key` is absent.
    pub fn move_value(&mut self, source_space: SpaceId, source_key: &[u8], space: SpaceId, key: &[u8]) {
        if let Some(value) = self.layers.active.take_value(source_space, source_key) {
            self.cache.delete(source_space, source_key);
            self.cache.update(space, key, &value);
            self.layers.active.put_buffered(space, key, value);
        } else if let Some(value) = self.get_uncached(source_space, source_key) {
            self.delete(source_space, source_key);
            self.put(space, key, &value);
        }
    }

    /// Deletes `key`.
    pub fn delete(&mut self, space: SpaceId, key: &[u8]) {
        self.cache.delete(space, key);
        self.layers.active.delete(space, key);
    }

    /// Deletes every key in `range`, at a cost that does not depend on the checkpointed keys.
    pub fn delete_range(&mut self, space: SpaceId, range: &KeyRange) {
        if !range.is_empty() {
            let size_bytes = self.engine.estimate_size_bytes((space, &range.start), (space, &range.end));
            self.checkpointer.add_deleted_bytes(size_bytes);
        }
        self.cache.delete_range(space, range);
        self.layers.active.delete_range(space, range);
    }

    /// Deletes every key of `spaces`. They can be written again afterwards.
    pub fn drop_spaces(&mut self, spaces: Range<SpaceId>) {
        if !spaces.is_empty() {
            self.checkpointer.add_deleted_bytes(self.estimate_disk_bytes(&spaces));
        }
        self.cache.drop_spaces(&spaces);
        self.layers.active.drop_spaces(spaces);
    }

    /// Estimates the disk space of the non-empty `spaces`, without a read.
    pub fn estimate_disk_bytes(&self, spaces: &Range<SpaceId>) -> u64 {
        self.engine.estimate_size_bytes((spaces.start, &[]), (spaces.end, &[]))
    }

    /// Estimates the disk space of the non-empty `spaces` after the next checkpoint. Visits their buffered entries.
    pub fn measure_checkpointed_bytes(&self, spaces: &Range<SpaceId>) -> u64 {
        let mut size_bytes = self.engine.measure_size_bytes((spaces.start, &[]), (spaces.end, &[]));
        let buffers = self.layers.frozen.iterate_spaces().chain(self.layers.active.iterate_spaces());
        let mut buffered_bytes = 0;
        for (space, buffer) in buffers.filter(|(space, _)| spaces.contains(space)) {
            for (start, end) in buffer.iterate_deleted_ranges() {
                size_bytes = size_bytes.saturating_sub(self.engine.measure_size_bytes((space, start), (space, end)));
            }
            let entries = buffer.iterate_entries();
            buffered_bytes += entries.map(|(key, value)| key.len() + value.map_or(0, Bytes::len)).sum::<usize>();
        }
        size_bytes + buffered_bytes as u64
    }

    /// Returns the spaces that hold a key, in ascending order.
    pub fn list_spaces(&self) -> Vec<SpaceId> {
        self.layers.list_spaces(SpaceId::ALL)
    }

    /// Returns an unchanging view of `spaces`. The next write to each of them copies one pointer for about 50 buffered keys.
    pub fn create_snapshot(&self, spaces: Range<SpaceId>) -> StoreSnapshot {
        let layers = Layers {
            active: self.layers.active.clone_spaces(&spaces),
            frozen: self.layers.frozen.clone_spaces(&spaces),
            engine: Arc::clone(&self.engine).create_snapshot(spaces.clone()).into(),
            copies: self.layers.copies.clone(),
            failure: Arc::clone(&self.layers.failure),
            damaged_read_count: 0.into(),
            max_step_work: self.layers.max_step_work,
        };
        StoreSnapshot { layers, spaces, released_buffers: Arc::clone(self.maintenance.get_released_buffers()) }
    }
}
