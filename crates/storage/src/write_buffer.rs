//! An ordered overlay of puts, deletes and range deletes on top of some base store.
//!
//! Invariant: an entry is newer than every range deletion that covers its key, and a space's buffer is newer than every
//! drop of that space. Applying drops, then range deletions, then entries therefore reproduces the writes, and doing so
//! twice changes nothing.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyMap, KeyRange, SharedKeyMap};

use crate::arena::ValueArena;
use crate::key_filter::KeyFilter;
use crate::merge::{BaseScan, Merge};

/// Estimated memory that an entry occupies beside its key and value.
const ENTRY_OVERHEAD_BYTES: usize = 160;

/// A deletion frees about this many entries itself. More stay allocated, and counted, until the buffer is dropped.
const MAX_FREED_ENTRY_COUNT: usize = 8_192;
/// The same in blocks of the map, which are about half full or more.
const MAX_FREED_BLOCK_COUNT: usize = MAX_FREED_ENTRY_COUNT / 32;

/// Names an independent ordered key space. `SpaceId(u64::MAX)` is reserved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SpaceId(pub u64);

impl SpaceId {
    /// Every space that can hold keys.
    pub const ALL: Range<Self> = Self(0)..Self(u64::MAX);
}

/// Receives a key and its value, and returns whether the scan continues.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> bool + 'a;

#[derive(Clone, Debug)]
struct Entry {
    /// `None` is a tombstone.
    value: Option<Bytes>,
    /// The base lacks the key, so deleting it needs no tombstone.
    is_new: bool,
}

/// The buffered changes of one space.
#[derive(Clone, Debug, Default)]
pub struct SpaceBuffer {
    entries: SharedKeyMap<Entry>,
    /// The entries of large range deletions, which nothing reads.
    deleted_entries: Vec<Arc<SharedKeyMap<Entry>>>,
    /// Start to end of ranges that neither overlap nor touch.
    deleted_ranges: BTreeMap<Key, Key>,
    index_bytes: usize,
    deletion_count: usize,
    arena: ValueArena,
    /// [`WriteBuffer::key_filter`] can lack keys of this space. Spaces with insertions have many short-lived keys and few
    /// point reads, so they stay out of it.
    is_unfiltered: bool,
}

/// Returns the estimated memory of an entry of a write buffer or the item cache, without its value.
pub(crate) fn get_entry_bytes(key: &[u8]) -> usize {
    ENTRY_OVERHEAD_BYTES + key.len()
}

impl SpaceBuffer {
    /// Returns the keys in ascending order, each with its value or `None` for a deletion.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (&[u8], Option<&Bytes>)> {
        self.entries.iter().map(|(key, entry)| (&key[..], entry.value.as_ref()))
    }

    /// Returns the number of keys that [`Self::iterate_entries`] yields.
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the inclusive start and exclusive end of each deleted range, in ascending order.
    pub fn iterate_deleted_ranges(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.deleted_ranges.iter().map(|(start, end)| (&start[..], &end[..]))
    }

    /// Returns the estimated memory use.
    pub fn get_size_bytes(&self) -> usize {
        self.index_bytes + self.arena.get_size_bytes()
    }

    fn write_entry(&mut self, key: &[u8], value: Option<Bytes>, is_new: bool) {
        let mut slot = self.entries.find_entry(key);
        match slot.get_mut() {
            None => {
                self.index_bytes += get_entry_bytes(key);
                self.deletion_count += usize::from(value.is_none());
                slot.set_value(Entry { value, is_new });
            }
            Some(entry) if value.is_none() && entry.is_new => {
                self.index_bytes -= get_entry_bytes(key);
                slot.remove_value();
            }
            Some(entry) => entry.value = value,
        }
    }

    /// Deletes `key` and returns its value, if this buffer has one.
    fn take_value(&mut self, key: &[u8]) -> Option<Bytes> {
        let mut slot = self.entries.find_entry(key);
        let entry = slot.get_mut()?;
        if !entry.is_new {
            return entry.value.take();
        }
        self.index_bytes -= get_entry_bytes(key);
        slot.remove_value()?.value
    }

    fn copy_entry(&mut self, key: &[u8], value: &[u8], is_new: bool) {
        let value = self.arena.copy_value(value);
        self.write_entry(key, Some(value), is_new);
    }

    fn delete_range(&mut self, range: &KeyRange) {
        let entries = self.entries.split_off_blocks(&range.start, Excluded(&range.end), MAX_FREED_BLOCK_COUNT);
        self.deleted_entries.extend(entries.map(Arc::new));
        self.entries.remove_entries(&range.start, Excluded(&range.end), |key, _| {
            self.index_bytes -= get_entry_bytes(key);
            true
        });
        let mut start = range.start.clone();
        let mut end = range.end.clone();
        while let Some((other_start, other_end)) = self.find_deleted_range(&end).filter(|other| *other.1 >= start) {
            let other_start = other_start.clone();
            let other_end = other_end.clone();
            self.deleted_ranges.remove(&other_start);
            self.index_bytes -= get_entry_bytes(&other_start) + other_end.len();
            start = start.min(other_start);
            end = end.max(other_end);
        }
        self.index_bytes += get_entry_bytes(&start) + end.len();
        self.deleted_ranges.insert(start, end);
    }

    /// Returns the last deleted range that starts at or before `key`.
    fn find_deleted_range(&self, key: &[u8]) -> Option<(&Key, &Key)> {
        self.deleted_ranges.range::<[u8], _>((Unbounded, Included(key))).next_back()
    }

    /// Returns the first part of `range`, in `direction`, that no range deletion covers.
    fn find_undeleted_part(&self, range: &KeyRange, direction: Direction) -> Option<KeyRange> {
        let mut start = &range.start;
        let mut end = &range.end;
        match direction {
            Direction::Forward => {
                start = self.find_deleted_range(start).map_or(start, |(_, deleted_end)| start.max(deleted_end));
                let next_range = self.deleted_ranges.range::<Key, _>(start..).next();
                end = next_range.map_or(end, |(deleted_start, _)| end.min(deleted_start));
            }
            Direction::Backward => {
                let mut earlier_ranges = self.deleted_ranges.range::<Key, _>(..end).rev().peekable();
                let last_range = earlier_ranges.next_if(|(_, deleted_end)| *deleted_end >= end);
                end = last_range.map_or(end, |(deleted_start, _)| deleted_start);
                start = earlier_ranges.next().map_or(start, |(_, deleted_end)| start.max(deleted_end));
            }
        }
        (start < end).then(|| KeyRange { start: start.clone(), end: end.clone() })
    }
}

/// Changes to many spaces, readable on top of a base store. A clone shares each block of keys until one side writes to it.
#[derive(Clone, Debug, Default)]
pub struct WriteBuffer {
    spaces: BTreeMap<SpaceId, Arc<SpaceBuffer>>,
    dropped_spaces: Vec<Range<SpaceId>>,
    /// The large buffers of dropped spaces, which nothing reads.
    dropped_buffers: Vec<Arc<SpaceBuffer>>,
    /// Has the key of every entry, except in unfiltered spaces.
    key_filter: KeyFilter,
    size_bytes: usize,
    deletion_count: usize,
}

impl WriteBuffer {
    /// Returns an empty buffer that answers most reads of other keys without a search, until it has about `size_bytes`.
    pub(crate) fn with_key_filter(size_bytes: u64) -> Self {
        Self { key_filter: KeyFilter::new(size_bytes), ..Self::default() }
    }

    /// Returns `None` if the base decides, `Some(None)` if `key` is deleted, and otherwise its value.
    pub fn get(&self, space: SpaceId, key: &[u8]) -> Option<Option<&Bytes>> {
        if let Some(buffer) = self.spaces.get(&space) {
            if (buffer.is_unfiltered || self.key_filter.may_contain(space, key))
                && let Some(entry) = buffer.entries.get(key)
            {
                return Some(entry.value.as_ref());
            }
            if buffer.find_deleted_range(key).is_some_and(|(_, end)| *key < **end) {
                return Some(None);
            }
        }
        self.is_dropped(space).then_some(None)
    }

    /// Visits the entries of `range` as they appear on top of a base, until `visit` returns false. Returns the pause
    /// key if the base pauses, or once its deleted keys and ranges have used up `remaining_work`.
    ///
    /// `scan_base` is called once for each part of `range` that no range deletion covers.
    pub(crate) fn scan_step(
        &self,
        (space, range): (SpaceId, &KeyRange),
        direction: Direction,
        remaining_work: &mut usize,
        scan_base: &mut BaseScan<'_>,
        visit: &mut Visitor<'_>,
    ) -> Option<Key> {
        if range.is_empty() {
            return None;
        }
        let has_base = !self.is_dropped(space);
        let Some(buffer) = self.spaces.get(&space) else {
            return if has_base { scan_base(range, visit) } else { None };
        };
        let mut unread = range.clone();
        let base_parts = std::iter::from_fn(|| {
            let part = buffer.find_undeleted_part(&unread, direction).filter(|_| has_base)?;
            match direction {
                Direction::Forward => unread.start = part.end.clone(),
                Direction::Backward => unread.end = part.start.clone(),
            }
            Some(part)
        });
        let entries = buffer.entries.iterate_range(&range.start, Excluded(&range.end));
        let entries = entries.map(|(key, entry)| (&key[..], entry.value.as_deref()));
        match direction {
            Direction::Forward => Merge::new(entries, direction, remaining_work, visit).run(base_parts, scan_base),
            Direction::Backward => {
                Merge::new(entries.rev(), direction, remaining_work, visit).run(base_parts, scan_base)
            }
        }
    }

    /// Makes the next writes of `keys` faster.
    pub(crate) fn preload_entries<'a>(&'a self, keys: impl Iterator<Item = (SpaceId, &'a [u8])>) {
        KeyMap::preload_entries(keys.filter_map(|(space, key)| Some((&self.spaces.get(&space)?.entries, key))));
    }

    /// Sets `key` to `value`.
    pub fn put(&mut self, space: SpaceId, key: &[u8], value: &[u8]) {
        self.write_key(space, key, |buffer| buffer.copy_entry(key, value, false));
    }

    /// Sets `key`, which must be absent, to `value`. Deleting it from this buffer then leaves no tombstone.
    pub fn insert_new(&mut self, space: SpaceId, key: &[u8], value: &[u8]) {
        self.update_space(space, |buffer| {
            buffer.is_unfiltered = true;
            buffer.copy_entry(key, value, true);
        });
    }

    /// Sets `key` to a `value` that this buffer returned, and whose memory it therefore counts already.
    pub(crate) fn put_buffered(&mut self, space: SpaceId, key: &[u8], value: Bytes) {
        self.write_key(space, key, |buffer| buffer.write_entry(key, Some(value), false));
    }

    /// Deletes `key`.
    pub fn delete(&mut self, space: SpaceId, key: &[u8]) {
        self.write_key(space, key, |buffer| buffer.write_entry(key, None, false));
    }

    /// Deletes `key` and returns its value, if this buffer has one.
    pub(crate) fn take_value(&mut self, space: SpaceId, key: &[u8]) -> Option<Bytes> {
        self.update_space(space, |buffer| buffer.take_value(key))
    }

    /// Deletes every key in `range`.
    pub fn delete_range(&mut self, space: SpaceId, range: &KeyRange) {
        if !range.is_empty() {
            self.update_space(space, |buffer| buffer.delete_range(range));
        }
    }

    /// Deletes every key of `spaces`. They can be written again afterwards.
    pub fn drop_spaces(&mut self, mut spaces: Range<SpaceId>) {
        if spaces.is_empty() {
            return;
        }
        for (_, buffer) in self.spaces.extract_if(spaces.clone(), |_, _| true) {
            if buffer.entries.len() > MAX_FREED_ENTRY_COUNT || !buffer.deleted_entries.is_empty() {
                self.dropped_buffers.push(buffer);
            } else {
                self.size_bytes -= buffer.get_size_bytes();
            }
        }
        self.dropped_spaces.retain(|other| {
            let is_separate = other.end < spaces.start || spaces.end < other.start;
            if !is_separate {
                spaces = spaces.start.min(other.start)..spaces.end.max(other.end);
            }
            is_separate
        });
        let index = self.dropped_spaces.partition_point(|other| other.start < spaces.start);
        self.dropped_spaces.insert(index, spaces);
    }

    /// Applies `changes`, which were made on top of this buffer. Each deletion leaves a tombstone, because the base can
    /// have received this buffer already.
    pub(crate) fn apply_changes(&mut self, changes: &Self) {
        changes.dropped_spaces.iter().for_each(|spaces| self.drop_spaces(spaces.clone()));
        for (space, source) in changes.iterate_spaces() {
            self.update_space(space, |buffer| {
                buffer.is_unfiltered = true;
                for (start, end) in &source.deleted_ranges {
                    buffer.delete_range(&KeyRange { start: start.clone(), end: end.clone() });
                }
                for (key, value) in source.iterate_entries() {
                    if let Some(entry) = buffer.entries.find_entry(key).get_mut() {
                        entry.is_new = false;
                    }
                    let value = value.map(|value| buffer.arena.copy_value(value));
                    buffer.write_entry(key, value, false);
                }
            });
        }
    }

    /// Returns the estimated memory use.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the number of keys whose first write to this buffer was a deletion.
    pub(crate) fn get_deletion_count(&self) -> usize {
        self.deletion_count
    }

    /// Returns the size of the keys and their last values. Visits every entry.
    pub fn count_live_bytes(&self) -> u64 {
        let entries = self.spaces.values().flat_map(|buffer| buffer.iterate_entries());
        entries.map(|(key, value)| (key.len() + value.map_or(0, Bytes::len)) as u64).sum()
    }

    /// Returns whether the buffer changes nothing.
    pub fn is_empty(&self) -> bool {
        self.spaces.values().all(|buffer| buffer.index_bytes == 0) && self.dropped_spaces.is_empty()
    }

    /// Returns the dropped spaces as disjoint ascending ranges. They apply before [`Self::iterate_spaces`].
    pub fn get_dropped_spaces(&self) -> &[Range<SpaceId>] {
        &self.dropped_spaces
    }

    /// Returns the changed spaces in ascending order.
    pub fn iterate_spaces(&self) -> impl Iterator<Item = (SpaceId, &SpaceBuffer)> {
        self.spaces.iter().map(|(space, buffer)| (*space, &**buffer))
    }

    /// Returns the number of keys in the non-empty `range` that the buffer sets or deletes, up to `max_count`.
    pub(crate) fn count_entries(&self, space: SpaceId, range: &KeyRange, max_count: usize) -> usize {
        let Some(buffer) = self.spaces.get(&space) else { return 0 };
        buffer.entries.iterate_range(&range.start, Excluded(&range.end)).take(max_count).count()
    }

    /// Returns `range` without the range deletions at its ends, or `None` if nothing remains.
    pub(crate) fn trim_range(&self, space: SpaceId, range: KeyRange) -> Option<KeyRange> {
        let range = Some(range).filter(|range| !range.is_empty())?;
        let Some(buffer) = self.spaces.get(&space) else { return Some(range) };
        let start = buffer.find_undeleted_part(&range, Direction::Forward)?.start;
        Some(KeyRange { start, end: buffer.find_undeleted_part(&range, Direction::Backward)?.end })
    }

    /// Returns a copy that is valid only for reading `spaces`.
    pub(crate) fn clone_spaces(&self, spaces: &Range<SpaceId>) -> Self {
        let mut copy = self.clone();
        copy.spaces.retain(|space, _| spaces.contains(space));
        copy
    }

    /// Returns the lowest changed space at or above `start`.
    pub(crate) fn find_space(&self, start: SpaceId) -> Option<SpaceId> {
        self.spaces.range(start..).next().map(|(space, _)| *space)
    }

    fn is_dropped(&self, space: SpaceId) -> bool {
        self.dropped_spaces.iter().any(|spaces| spaces.contains(&space))
    }

    /// Runs `write`, which can add an entry for `key` and for no other.
    fn write_key(&mut self, space: SpaceId, key: &[u8], write: impl FnOnce(&mut SpaceBuffer)) {
        let is_unfiltered = self.update_space(space, |buffer| {
            write(buffer);
            buffer.is_unfiltered
        });
        if !is_unfiltered {
            self.key_filter.insert_key(space, key);
        }
    }

    fn update_space<T>(&mut self, space: SpaceId, update: impl FnOnce(&mut SpaceBuffer) -> T) -> T {
        assert!(SpaceId::ALL.contains(&space), "space={space:?} is reserved");
        let buffer = Arc::make_mut(self.spaces.entry(space).or_default());
        self.size_bytes -= buffer.get_size_bytes();
        self.deletion_count -= buffer.deletion_count;
        let result = update(buffer);
        self.deletion_count += buffer.deletion_count;
        self.size_bytes += buffer.get_size_bytes();
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_large_deletion_frees_few_entries_and_leaves_the_rest_to_the_drop_of_the_buffer() {
        const KEY_COUNT: u32 = 50_000;
        let (space, range) =
            (SpaceId(1), [7u32, KEY_COUNT - 7].map(|index| Key::copy_from_slice(&index.to_be_bytes())));
        let range = KeyRange { start: range[0].clone(), end: range[1].clone() };
        for should_drop_space in [false, true] {
            let (mut buffer, owner) = (WriteBuffer::default(), Arc::<[u8]>::from(*b"value"));
            for index in 0..KEY_COUNT {
                buffer.put_buffered(space, &index.to_be_bytes(), Bytes::from_owner(Arc::clone(&owner)));
            }
            if should_drop_space {
                buffer.drop_spaces(space..SpaceId(2))
            } else {
                buffer.delete_range(space, &range)
            }
            let allocated_count = Arc::strong_count(&owner) - 1;
            assert!(allocated_count >= KEY_COUNT as usize - 128, "allocated_count={allocated_count}");
            assert!(buffer.get_size_bytes() > allocated_count * ENTRY_OVERHEAD_BYTES);
            for key in (0..KEY_COUNT).map(u32::to_be_bytes) {
                let is_deleted = should_drop_space || range.contains(&key);
                assert_eq!(buffer.get(space, &key).unwrap().is_none(), is_deleted, "key={key:?}");
            }
            let entry_count: usize = buffer.iterate_spaces().map(|(_, buffer)| buffer.iterate_entries().count()).sum();
            assert_eq!(entry_count, if should_drop_space { 0 } else { 14 });
            drop(buffer);
            assert_eq!(Arc::strong_count(&owner), 1);
        }
    }

    #[test]
    fn test_write_after_a_clone_copies_only_nearby_entries() {
        const KEY_COUNT: u32 = 10_000;
        let space = SpaceId(1);
        let mut buffer = WriteBuffer::default();
        (0..KEY_COUNT).for_each(|index| buffer.put(space, &index.to_be_bytes(), b"old"));
        let snapshot = buffer.clone();
        let key = (KEY_COUNT / 2).to_be_bytes();
        buffer.put(space, &key, b"new");
        assert_eq!([&snapshot, &buffer].map(|buffer| &buffer.get(space, &key).unwrap().unwrap()[..]), [b"old", b"new"]);
        let is_copied = |index: &u32| {
            let [left, right] = [&snapshot, &buffer].map(|buffer| buffer.get(space, &index.to_be_bytes()).unwrap());
            !std::ptr::eq(left.unwrap(), right.unwrap())
        };
        let copied_count = (0..KEY_COUNT).filter(is_copied).count();
        assert!(copied_count <= 64, "copied_count={copied_count}");
    }
}
