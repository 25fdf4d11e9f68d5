//! A byte-bounded cache of values and key lists, with CLOCK eviction behind a [`Probation`] queue.
//!
//! Invariant: a value that the cache returns is the store's current one, and a key list lacks no key of its ranges,
//! because every write passes through the cache. A list can name a key of a deleted range, which then has no value.
//! Only spaces that are read are cached, so a follower's writes cost no lookup and take no memory from the leaders.
//! A range deletion cannot enumerate a hash table, so it is recorded with an epoch and checked at lookup.
//!
//! Invariant: the work of one call does not grow with the cache's capacity, or with an earlier one.

use std::collections::VecDeque;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyPosition, KeyRange, preload_memory};
use hashbrown::HashTable;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::SpaceId;
use crate::key_list::{CollectedRange, KeyList, ListedPart, find_shared_position};
use crate::popularity::Popularity;
use crate::probation::{Candidate, Probation};
use crate::slot_pool::SlotPool;
use crate::write_buffer::get_entry_bytes;

/// The index is preallocated for entries of this size.
const PREALLOCATED_ENTRY_BYTES: usize = 1024;
/// The index is divided into hash tables that are preallocated for at most this many entries, which bounds a rehash.
const TABLE_ENTRY_COUNT: usize = 16_384;
/// One eviction visits at most this many entries, and takes the least used of them.
const MAX_CLOCK_STEP_COUNT: usize = 64;
/// It ends earlier after this many unused entries, and takes the one whose hash key is the least popular.
const VICTIM_CANDIDATE_COUNT: usize = 4;
/// One call evicts at most this many entries. The next calls evict the rest after the capacity has fallen.
const MAX_EVICTION_COUNT: usize = 4_096;
const PAGE_BYTES: usize = 4096;
/// Range deletions remembered for a space. Entries last read before the oldest of them are invalid.
const MAX_DELETED_RANGES: usize = 32;
/// The probation queue holds this fraction of the capacity.
const PROBATION_DIVISOR: usize = 16;
/// A smaller cache gives it up to this much, or a quarter. The commit of a transaction reads its items again, and would
/// wait for the disk on the shard's thread if they had left the queue since its prepare.
const MIN_PROBATION_BYTES: usize = 16 << 20;
/// A candidate with this use count stays. One request can read an item twice, so two reads prove nothing.
const MAX_USE_COUNT: u8 = 4;
/// The extra passes of an unread candidate. The request of a prefetched value can still wait for another prefetch.
const UNREAD_PASS_COUNT: u8 = 4;
/// The processor detects the sequential read of the rest of a value by itself.
const PRELOADED_VALUE_BYTES: usize = 256;
/// The number of evictions that a load from memory can overlap.
const PRELOAD_DISTANCE: usize = 2;

/// Repeats the hash, so that a rehash does not read every slot.
struct TableEntry {
    hash: u32,
    slot_index: u32,
}

/// Fills both the low bits and the high bits, which the hash table uses for different purposes.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SlotKind {
    Value,
    /// Its key is the position that the listed keys share.
    KeyList,
}

/// Identifies a slot.
#[derive(Clone, Copy)]
struct SlotKey<'a>(SlotKind, SpaceId, &'a [u8]);

/// Returns an empty table whose memory has been written. Its buckets are accessed at random, so the first reads of a
/// new leader would otherwise fault in all of it within one turn.
fn create_resident_table(entry_count: usize) -> HashTable<TableEntry> {
    let mut table = HashTable::with_capacity(entry_count);
    // The low bits of a hash select the bucket, and there are 8 buckets for 7 entries of capacity.
    for bucket_index in (0..table.capacity() / 7 * 8).step_by(PAGE_BYTES / size_of::<TableEntry>()) {
        table.insert_unique(bucket_index as u64, TableEntry { hash: 0, slot_index: 0 }, |_| 0);
    }
    table.clear();
    table
}

struct Slot {
    hash: u32,
    kind: SlotKind,
    space: SpaceId,
    key: Key,
    value: Bytes,
    /// The cache's epoch when the value was last known to be current.
    epoch: u64,
    /// Starts at 1 and rises with each read. Each pass of the clock lowers it, and evicts the slot at 0.
    use_count: u8,
}

impl Slot {
    fn get_size_bytes(&self) -> usize {
        // Allocators round sizes up.
        get_entry_bytes(&self.key) + self.value.len() * 9 / 8
    }
}

#[derive(Default)]
struct SpaceState {
    /// Entries of an earlier epoch are invalid.
    first_epoch: u64,
    /// Each range invalidates the entries of earlier epochs that it contains.
    deleted_ranges: VecDeque<(u64, KeyRange)>,
    has_key_lists: bool,
}

pub(crate) struct ItemCache {
    tables: Vec<HashTable<TableEntry>>,
    slots: SlotPool<Slot>,
    probation: Probation,
    popularity: Popularity,
    /// A space without a state has no valid entry.
    spaces: FxHashMap<SpaceId, SpaceState>,
    epoch: u64,
    seed: u64,
    size_bytes: usize,
    capacity_bytes: usize,
}

impl ItemCache {
    /// `seed` must be unknown to clients, who choose the keys.
    pub fn new(capacity_bytes: usize, seed: u64) -> Self {
        let entry_count = capacity_bytes / PREALLOCATED_ENTRY_BYTES;
        let table_count = entry_count.div_ceil(TABLE_ENTRY_COUNT).next_power_of_two();
        Self {
            tables: (0..table_count).map(|_| create_resident_table(entry_count / table_count)).collect(),
            slots: SlotPool::with_capacity(capacity_bytes / get_entry_bytes(&[])),
            probation: Probation::default(),
            popularity: Popularity::new(entry_count / 4),
            spaces: FxHashMap::default(),
            epoch: 0,
            seed,
            size_bytes: 0,
            capacity_bytes,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn set_capacity(&mut self, capacity_bytes: usize) {
        self.capacity_bytes = capacity_bytes;
        self.evict_excess(usize::MAX);
    }

    /// Returns `None` if the cache does not know, and `Some(None)` if `key` is absent.
    pub fn get(&mut self, space: SpaceId, key: &[u8]) -> Option<Option<Bytes>> {
        if !self.has_room(self.capacity_bytes / 2) {
            self.popularity.record_read(key);
        }
        match self.read_slot(SlotKey(SlotKind::Value, space, key)) {
            Some(value) => Some(Some(value)),
            None => self.is_absent(space, key).then_some(None),
        }
    }

    /// Starts to load the entries of `keys` into the processor's cache. A lookup has a chain of four cache misses. Each
    /// loop here takes one step for all keys, so that their misses overlap (`journal/decisions/330-overlapping-cache-misses.md`).
    pub fn preload_entries<'a>(&self, keys: impl Iterator<Item = (SpaceId, &'a [u8])>) {
        let compute_hash = |(space, key)| self.compute_hash(SlotKey(SlotKind::Value, space, key));
        let hashes: SmallVec<[u32; 128]> = keys.map(compute_hash).collect();
        let find_entry = |&hash: &u32| self.tables[self.select_table(hash)].iter_hash(widen_hash(hash)).next();
        let entries: SmallVec<[&TableEntry; 128]> = hashes.iter().filter_map(find_entry).collect();
        entries.iter().for_each(|entry| self.slots.preload_slot(entry.slot_index as usize));
        for slot in entries.iter().filter_map(|entry| self.slots.get(entry.slot_index as usize)) {
            preload_memory(&slot.value[..slot.value.len().min(PRELOADED_VALUE_BYTES)]);
        }
    }

    /// Returns whether [`Self::get`] would know. It does not count as a read.
    pub fn contains_key(&mut self, space: SpaceId, key: &[u8]) -> bool {
        self.find_valid_index(SlotKey(SlotKind::Value, space, key)).is_some() || self.is_absent(space, key)
    }

    /// Makes the value of `key`, if it is cached, one of the last to be evicted.
    pub fn protect_value(&mut self, space: SpaceId, key: &[u8]) {
        let index = self.find_valid_index(SlotKey(SlotKind::Value, space, key));
        if let Some(slot) = index.and_then(|index| self.slots.get_mut(index)) {
            slot.use_count = MAX_USE_COUNT;
        }
    }

    /// Returns the first part of a scan of `range`, if a key list covers its start. It does not count as a read.
    pub fn find_listed_part(&mut self, space: SpaceId, range: &KeyRange, direction: Direction) -> Option<ListedPart> {
        find_shared_position(range)?;
        self.find_key_list(space, &range.start)?.into_listed_part(range, direction)
    }

    /// Like [`Self::find_listed_part`], and counts as a read of the list.
    pub fn read_listed_part(&mut self, space: SpaceId, range: &KeyRange, direction: Direction) -> Option<ListedPart> {
        let position = find_shared_position(range)?.to_bytes();
        KeyList(self.read_slot(SlotKey(SlotKind::KeyList, space, &position))?).into_listed_part(range, direction)
    }

    /// Returns the cached value of a key that a scan visits. It does not raise the popularity of its hash key.
    pub fn read_listed_value(&mut self, space: SpaceId, key: &[u8]) -> Option<Bytes> {
        self.read_slot(SlotKey(SlotKind::Value, space, key))
    }

    /// Returns the size of the cached value of `key`. It does not count as a read.
    pub fn find_value_size(&mut self, space: SpaceId, key: &[u8]) -> Option<usize> {
        let index = self.find_valid_index(SlotKey(SlotKind::Value, space, key))?;
        Some(self.slots.get(index)?.value.len())
    }

    /// Sets the value of `key`. `value` must not be a slice of a larger allocation.
    pub fn insert(&mut self, space: SpaceId, key: &[u8], value: Bytes) {
        self.register_space(space);
        self.store_slot(SlotKey(SlotKind::Value, space, key), value);
    }

    /// Adds a range to the key list of its hash key. It replaces the other ranges if they do not fit beside it.
    pub fn insert_range(&mut self, space: SpaceId, CollectedRange { range, entries }: CollectedRange) {
        self.register_space(space).has_key_lists = true;
        let iterate_keys = || entries.iter().map(|(key, _)| &key[..]);
        let earlier_list = self.find_key_list(space, &range.start);
        let list = earlier_list.as_ref().and_then(|list| list.add_range(&range, iterate_keys()));
        let list = list.unwrap_or_else(|| KeyList::new(&range, iterate_keys()));
        entries.into_iter().for_each(|(key, value)| self.store_slot(SlotKey(SlotKind::Value, space, &key), value));
        self.store_slot(SlotKey(SlotKind::KeyList, space, &KeyPosition::from_key(&range.start).to_bytes()), list.0);
    }

    /// Records a put. An uncached key outside the key lists is added only while there is room or if its hash key is
    /// popular, so a write that nobody reads evicts nothing.
    pub fn update(&mut self, space: SpaceId, key: &[u8], value: &[u8]) {
        if !self.spaces.contains_key(&space) {
            return;
        }
        let slot_key = SlotKey(SlotKind::Value, space, key);
        if let Some(index) = self.find_valid_index(slot_key) {
            self.replace_value(index, Bytes::copy_from_slice(value));
        } else if self.update_key_list(space, key, true)
            || self.has_room(value.len())
            || self.popularity.is_popular(key)
        {
            self.add_slot(slot_key, Bytes::copy_from_slice(value));
        }
    }

    /// Records a put of a key that was absent. It is cached only if it enters a key list.
    pub fn record_new_key(&mut self, space: SpaceId, key: &[u8], value: &[u8]) {
        if self.update_key_list(space, key, true) {
            self.insert(space, key, Bytes::copy_from_slice(value));
        }
    }

    pub fn delete(&mut self, space: SpaceId, key: &[u8]) {
        if self.spaces.contains_key(&space) {
            self.remove_key(SlotKey(SlotKind::Value, space, key));
            self.update_key_list(space, key, false);
        }
    }

    pub fn delete_range(&mut self, space: SpaceId, range: &KeyRange) {
        let Some(state) = self.spaces.get_mut(&space) else { return };
        self.epoch += 1;
        state.deleted_ranges.retain(|(_, other)| other.start < range.start || other.end > range.end);
        state.deleted_ranges.push_back((self.epoch, range.clone()));
        if state.deleted_ranges.len() > MAX_DELETED_RANGES
            && let Some((epoch, _)) = state.deleted_ranges.pop_front()
        {
            state.first_epoch = epoch;
        }
    }

    pub fn drop_spaces(&mut self, spaces: &std::ops::Range<SpaceId>) {
        self.epoch += 1;
        self.spaces.retain(|space, _| !spaces.contains(space));
    }

    fn register_space(&mut self, space: SpaceId) -> &mut SpaceState {
        self.spaces.entry(space).or_insert_with(|| SpaceState { first_epoch: self.epoch, ..SpaceState::default() })
    }

    fn find_key_list(&mut self, space: SpaceId, key: &[u8]) -> Option<KeyList> {
        self.spaces.get(&space).filter(|state| state.has_key_lists)?;
        let index = self.find_valid_index(SlotKey(SlotKind::KeyList, space, &KeyPosition::from_key(key).to_bytes()))?;
        Some(KeyList(self.slots.get(index)?.value.clone()))
    }

    /// Returns whether a key list shows that `key` is absent. Makes `space` a cached one.
    fn is_absent(&mut self, space: SpaceId, key: &[u8]) -> bool {
        self.register_space(space);
        self.find_key_list(space, key).is_some_and(|list| list.is_absent(key))
    }

    /// Returns whether `size_bytes` more fit beside a full probation queue.
    fn has_room(&self, size_bytes: usize) -> bool {
        self.size_bytes + size_bytes < self.capacity_bytes - self.get_probation_bytes()
    }

    fn get_probation_bytes(&self) -> usize {
        MIN_PROBATION_BYTES.clamp(self.capacity_bytes / PROBATION_DIVISOR, self.capacity_bytes / 4)
    }

    /// Adds `key` to the list that covers it, or removes it. Returns whether that changed a list.
    fn update_key_list(&mut self, space: SpaceId, key: &[u8], is_present: bool) -> bool {
        let Some(list) = self.find_key_list(space, key).and_then(|list| list.change_key(key, is_present)) else {
            return false;
        };
        let slot_key = SlotKey(SlotKind::KeyList, space, &KeyPosition::from_key(key).to_bytes());
        if is_present && list.is_too_long() {
            self.remove_key(slot_key);
        } else {
            self.store_slot(slot_key, list.0);
        }
        true
    }

    fn compute_hash(&self, SlotKey(kind, space, key): SlotKey<'_>) -> u32 {
        (xxh3_64_with_seed(key, self.seed ^ space.0) as u32).wrapping_add(kind as u32)
    }

    fn select_table(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.tables.len() as u64) >> u32::BITS) as usize
    }

    fn find_index(&self, slot_key @ SlotKey(kind, space, key): SlotKey<'_>) -> Option<usize> {
        let hash = self.compute_hash(slot_key);
        let is_match = |entry: &TableEntry| {
            entry.hash == hash
                && self
                    .slots
                    .get(entry.slot_index as usize)
                    .is_some_and(|slot| (slot.kind, slot.space) == (kind, space) && *slot.key == *key)
        };
        self.tables[self.select_table(hash)].find(widen_hash(hash), is_match).map(|entry| entry.slot_index as usize)
    }

    /// Removes the slot if a deletion has invalidated it.
    fn find_valid_index(&mut self, slot_key @ SlotKey(_, space, key): SlotKey<'_>) -> Option<usize> {
        let index = self.find_index(slot_key)?;
        let slot_epoch = std::mem::replace(&mut self.slots.get_mut(index)?.epoch, self.epoch);
        let is_valid = slot_epoch == self.epoch
            || self.spaces.get(&space).is_some_and(|state| {
                let mut later_ranges = state.deleted_ranges.iter().rev().take_while(|(epoch, _)| *epoch > slot_epoch);
                slot_epoch >= state.first_epoch && !later_ranges.any(|(_, range)| range.contains(key))
            });
        if !is_valid {
            self.remove_slot(index);
        }
        is_valid.then_some(index)
    }

    fn read_slot(&mut self, slot_key: SlotKey<'_>) -> Option<Bytes> {
        let index = self.find_valid_index(slot_key)?;
        let slot = self.slots.get_mut(index)?;
        slot.use_count = MAX_USE_COUNT.min(slot.use_count + 1);
        Some(slot.value.clone())
    }

    fn store_slot(&mut self, slot_key: SlotKey<'_>, value: Bytes) {
        match self.find_valid_index(slot_key) {
            Some(index) => self.replace_value(index, value),
            None => self.add_slot(slot_key, value),
        }
    }

    fn replace_value(&mut self, index: usize, value: Bytes) {
        let Some(slot) = self.slots.get_mut(index) else { return };
        self.size_bytes -= slot.get_size_bytes();
        slot.value = value;
        let size_bytes = slot.get_size_bytes();
        self.size_bytes += size_bytes;
        self.evict_excess(size_bytes);
    }

    /// `slot_key` must have no slot.
    fn add_slot(&mut self, slot_key @ SlotKey(kind, space, key): SlotKey<'_>, value: Bytes) {
        let hash = self.compute_hash(slot_key);
        let has_room = self.has_room(value.len());
        let slot = Slot { hash, kind, space, key: Key::copy_from_slice(key), value, epoch: self.epoch, use_count: 1 };
        let size_bytes = slot.get_size_bytes();
        self.size_bytes += size_bytes;
        let slot_index = self.slots.insert(slot);
        let table_index = self.select_table(hash);
        let entry = TableEntry { hash, slot_index };
        self.tables[table_index].insert_unique(widen_hash(hash), entry, |entry| widen_hash(entry.hash));
        self.popularity.count_entry(key, 1);
        if !has_room {
            let candidate = Candidate { hash, slot_index, size_bytes, extra_pass_count: UNREAD_PASS_COUNT };
            self.probation.add_candidate(candidate, self.slots.get_occupied_count());
        }
        self.evict_excess(size_bytes);
    }

    fn remove_key(&mut self, slot_key: SlotKey<'_>) {
        if let Some(index) = self.find_index(slot_key) {
            self.remove_slot(index);
        }
    }

    fn remove_slot(&mut self, index: usize) {
        let Some(slot) = self.slots.remove(index) else { return };
        let table_index = self.select_table(slot.hash);
        if let Ok(entry) =
            self.tables[table_index].find_entry(widen_hash(slot.hash), |entry| entry.slot_index as usize == index)
        {
            entry.remove();
        }
        self.popularity.count_entry(&slot.key, -1);
        self.size_bytes -= slot.get_size_bytes();
    }

    /// Evicts about twice `added_bytes` at most, so that writes shrink a cache that exceeds its capacity.
    fn evict_excess(&mut self, added_bytes: usize) {
        let target_bytes = self.capacity_bytes.max(self.size_bytes.saturating_sub(added_bytes.saturating_mul(2)));
        for _ in 0..MAX_EVICTION_COUNT {
            if self.size_bytes <= target_bytes {
                break;
            } else if self.probation.get_size_bytes() > self.get_probation_bytes() {
                self.end_oldest_probation();
            } else {
                let index = self.select_victim();
                self.remove_slot(index);
            }
        }
    }

    fn end_oldest_probation(&mut self) {
        let Some(mut candidate) = self.probation.pop_candidate() else { return };
        self.preload_candidates();
        let index = candidate.slot_index as usize;
        let Some(slot) = self.slots.get(index).filter(|slot| slot.hash == candidate.hash) else { return };
        if slot.use_count == MAX_USE_COUNT || self.popularity.is_popular(&slot.key) {
            return;
        }
        if slot.use_count <= 1 && candidate.extra_pass_count > 0 {
            candidate.extra_pass_count -= 1;
            self.probation.push_candidate(candidate);
        } else {
            self.remove_slot(index);
            self.probation.add_ghost(candidate.hash);
        }
    }

    /// Starts to load what the next evictions from the probation queue need: first a slot, and later what it refers to.
    fn preload_candidates(&self) {
        if let Some(candidate) = self.probation.get_candidate(2 * PRELOAD_DISTANCE) {
            self.slots.preload_slot(candidate.slot_index as usize);
        }
        let Some(candidate) = self.probation.get_candidate(PRELOAD_DISTANCE) else { return };
        if let Some(slot) = self.slots.get(candidate.slot_index as usize) {
            self.slots.preload_position(candidate.slot_index as usize);
            self.popularity.preload_bucket(&slot.key);
        }
    }

    fn select_victim(&mut self) -> usize {
        let mut least_used = (u8::MAX, 0, 0);
        let mut unused_count = 0;
        for _ in 0..MAX_CLOCK_STEP_COUNT {
            let (index, slot) = self.slots.advance_clock();
            least_used = least_used.min((slot.use_count, self.popularity.get_score(&slot.key), index));
            unused_count += usize::from(slot.use_count == 0);
            slot.use_count = slot.use_count.saturating_sub(1);
            if unused_count == VICTIM_CANDIDATE_COUNT {
                break;
            }
        }
        let (_, score, index) = least_used;
        self.popularity.record_eviction(score);
        index
    }
}

#[cfg(test)]
mod tests {
    use coppicedb_model::{TableId, build_key};

    use super::*;

    #[test]
    fn test_full_cache_keeps_a_limited_number_of_new_items_of_a_popular_hash_key() {
        const SPACE: SpaceId = SpaceId(1);
        let build_item_key = |hash: u32, sort: u32| build_key(TableId(1), &hash.to_be_bytes(), &sort.to_be_bytes());
        let read_items = |cache: &mut ItemCache, hash_keys: std::ops::Range<u32>| {
            for key in hash_keys.flat_map(|hash_key| [build_item_key(hash_key, 0), build_item_key(0, 0)]) {
                cache.insert(SPACE, &key, vec![0; 1_000].into());
                cache.get(SPACE, &key);
            }
        };
        let mut cache = ItemCache::new(4 << 20, 1);
        read_items(&mut cache, 1..10_000);
        for (hash_key, expected_counts) in [(0, 200..257), (1, 0..1)] {
            let mut kept_count = 0;
            for sort_keys in [1..200, 200..250, 250..2_000] {
                let keys: Vec<_> = sort_keys.clone().map(|sort_key| build_item_key(hash_key, sort_key)).collect();
                keys.iter().for_each(|key| cache.update(SPACE, key, &[0; 1_000]));
                let first_hash_key = 10_000 * sort_keys.start + 5_000 * hash_key;
                read_items(&mut cache, first_hash_key..first_hash_key + 5_000);
                kept_count += keys.iter().filter(|key| cache.contains_key(SPACE, key)).count();
            }
            assert!(expected_counts.contains(&kept_count), "hash_key={hash_key}, kept_count={kept_count}");
        }
    }

    #[test]
    fn test_first_eviction_of_a_full_cache_visits_few_entries() {
        const ENTRY_COUNT: u32 = 50_000;
        let mut cache = ItemCache::new(ENTRY_COUNT as usize * get_entry_bytes(&[0; 4]), 1);
        (0..ENTRY_COUNT).for_each(|number| cache.insert(SpaceId(1), &number.to_be_bytes(), Bytes::new()));
        cache.select_victim();
        let slots = (0..ENTRY_COUNT as usize).filter_map(|index| cache.slots.get(index));
        assert_eq!(slots.filter(|slot| slot.use_count == 0).count(), MAX_CLOCK_STEP_COUNT);
    }
}
