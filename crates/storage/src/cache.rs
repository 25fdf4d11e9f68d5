//! A byte-bounded cache of values, with CLOCK eviction.
//!
//! Invariant: a value that the cache returns is the store's current one, because every write passes through it.
//! Only spaces that are read are cached, so a follower's writes cost no lookup and take no memory from the leaders.
//! A range deletion cannot enumerate a hash table, so it is recorded with an epoch and checked at lookup.

use std::collections::VecDeque;

use bytes::Bytes;
use coppicedb_model::KeyRange;
use hashbrown::HashTable;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::SpaceId;
use crate::arena::InlineKey;
use crate::write_buffer::get_entry_bytes;

/// The index is preallocated for entries of this size, because growing it stalls the core thread.
const PREALLOCATED_ENTRY_BYTES: usize = 1024;
/// Range deletions remembered for a space. Entries last read before the oldest of them are invalid.
const MAX_DELETED_RANGES: usize = 32;

/// Repeats the hash, so that a rehash does not read every slot.
struct TableEntry {
    hash: u32,
    slot_index: u32,
}

/// Fills both the low bits and the high bits, which the hash table uses for different purposes.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

struct Slot {
    hash: u32,
    space: SpaceId,
    key: InlineKey,
    value: Bytes,
    /// The cache's epoch when the value was last known to be current.
    epoch: u64,
    is_referenced: bool,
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
}

pub(crate) struct ItemCache {
    table: HashTable<TableEntry>,
    slots: Vec<Option<Slot>>,
    free_indexes: Vec<u32>,
    clock_index: usize,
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
        Self {
            table: HashTable::with_capacity(entry_count),
            slots: Vec::with_capacity(entry_count),
            free_indexes: Vec::new(),
            clock_index: 0,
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
        self.evict_excess();
    }

    pub fn get(&mut self, space: SpaceId, key: &[u8]) -> Option<Bytes> {
        let Some(index) = self.find_index(space, key) else {
            self.register_space(space);
            return None;
        };
        let slot = self.slots[index].as_mut()?;
        let is_valid = slot.epoch == self.epoch
            || self.spaces.get(&space).is_some_and(|state| {
                let mut later_ranges = state.deleted_ranges.iter().rev().take_while(|(epoch, _)| *epoch > slot.epoch);
                slot.epoch >= state.first_epoch && !later_ranges.any(|(_, range)| range.contains(key))
            });
        if !is_valid {
            self.remove_slot(index);
            return None;
        }
        slot.epoch = self.epoch;
        slot.is_referenced = true;
        Some(slot.value.clone())
    }

    /// Adds `key`, which must not be cached. `value` must not be a slice of a larger allocation.
    pub fn insert(&mut self, space: SpaceId, key: &[u8], value: Bytes) {
        let (hash, epoch) = (self.compute_hash(space, key), self.epoch);
        self.register_space(space);
        let slot = Slot { hash, space, key: InlineKey::from_slice(key), value, epoch, is_referenced: false };
        self.size_bytes += slot.get_size_bytes();
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push(None);
            (self.slots.len() - 1) as u32
        });
        self.slots[index as usize] = Some(slot);
        self.table
            .insert_unique(widen_hash(hash), TableEntry { hash, slot_index: index }, |entry| widen_hash(entry.hash));
        self.evict_excess();
    }

    /// Records a put. An uncached key is added only while there is room, so a write that nobody reads evicts nothing.
    pub fn update(&mut self, space: SpaceId, key: &[u8], value: &[u8]) {
        if !self.spaces.contains_key(&space) {
            return;
        }
        if let Some(slot) = self.find_index(space, key).and_then(|index| self.slots[index].as_mut()) {
            self.size_bytes -= slot.get_size_bytes();
            (slot.value, slot.epoch) = (Bytes::copy_from_slice(value), self.epoch);
            self.size_bytes += slot.get_size_bytes();
            self.evict_excess();
        } else if self.size_bytes + value.len() < self.capacity_bytes / 8 * 7 {
            self.insert(space, key, Bytes::copy_from_slice(value));
        }
    }

    pub fn delete(&mut self, space: SpaceId, key: &[u8]) {
        if self.spaces.contains_key(&space)
            && let Some(index) = self.find_index(space, key)
        {
            self.remove_slot(index);
        }
    }

    pub fn delete_range(&mut self, space: SpaceId, range: &KeyRange) {
        let Some(state) = self.spaces.get_mut(&space) else { return };
        self.epoch += 1;
        let range = KeyRange { start: Bytes::copy_from_slice(&range.start), end: Bytes::copy_from_slice(&range.end) };
        state.deleted_ranges.retain(|(_, other)| other.start < range.start || other.end > range.end);
        state.deleted_ranges.push_back((self.epoch, range));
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

    fn register_space(&mut self, space: SpaceId) {
        self.spaces.entry(space).or_insert_with(|| SpaceState { first_epoch: self.epoch, ..SpaceState::default() });
    }

    fn compute_hash(&self, space: SpaceId, key: &[u8]) -> u32 {
        xxh3_64_with_seed(key, self.seed ^ space.0) as u32
    }

    fn find_index(&self, space: SpaceId, key: &[u8]) -> Option<usize> {
        let hash = self.compute_hash(space, key);
        let is_match = |entry: &TableEntry| {
            let slot = &self.slots[entry.slot_index as usize];
            entry.hash == hash && slot.as_ref().is_some_and(|slot| slot.space == space && *slot.key == *key)
        };
        self.table.find(widen_hash(hash), is_match).map(|entry| entry.slot_index as usize)
    }

    fn remove_slot(&mut self, index: usize) {
        let Some(slot) = self.slots[index].take() else { return };
        if let Ok(entry) = self.table.find_entry(widen_hash(slot.hash), |entry| entry.slot_index as usize == index) {
            entry.remove();
        }
        self.size_bytes -= slot.get_size_bytes();
        self.free_indexes.push(index as u32);
    }

    fn evict_excess(&mut self) {
        while self.size_bytes > self.capacity_bytes {
            self.clock_index = (self.clock_index + 1) % self.slots.len();
            match &mut self.slots[self.clock_index] {
                Some(slot) if slot.is_referenced => slot.is_referenced = false,
                _ => self.remove_slot(self.clock_index),
            }
        }
    }
}
