//! One sorted level of a [`super::KeyMap`].
//!
//! Invariants: every key starts with `prefix`. `order` names each slot once, in ascending order of the keys.

use crate::{Key, preload_memory};
use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;

/// Stands for a key in a search, which reads the key itself only if the abbreviations are equal.
#[derive(Clone, Copy)]
struct OrderEntry {
    abbreviation: u32,
    slot_index: u32,
}

#[derive(Clone)]
pub struct Block<V> {
    prefix: Key,
    order: Vec<OrderEntry>,
    slots: Vec<(Key, V)>,
}

/// How a map holds a block of entries: by value, or shared with its clones.
pub trait BlockHandle<V>: Borrow<Block<V>> + From<Block<V>> {
    /// Returns the block for a change. A shared one is copied first.
    fn make_mut(&mut self) -> &mut Block<V>;
}

impl<V> BlockHandle<V> for Block<V> {
    fn make_mut(&mut self) -> &mut Self {
        self
    }
}

impl<V: Clone> BlockHandle<V> for Arc<Block<V>> {
    fn make_mut(&mut self) -> &mut Block<V> {
        Arc::make_mut(self)
    }
}

impl<V> Default for Block<V> {
    fn default() -> Self {
        Self { prefix: Key::EMPTY, order: Vec::new(), slots: Vec::new() }
    }
}

/// Returns the first bytes of `suffix`, padded with zeros. A greater suffix never has a lower result.
#[inline]
fn abbreviate_suffix(suffix: &[u8]) -> u32 {
    let pad_suffix = || std::array::from_fn(|index| suffix.get(index).copied().unwrap_or(0));
    u32::from_be_bytes(suffix.first_chunk().copied().unwrap_or_else(pad_suffix))
}

fn find_common_prefix(left: &[u8], right: &[u8]) -> Key {
    Key::copy_from_slice(&left[..left.iter().zip(right).take_while(|(left, right)| left == right).count()])
}

impl<V> Block<V> {
    pub fn len(&self) -> usize {
        self.order.len()
    }

    /// Returns the entry that has `index` lower keys.
    pub fn get_entry(&self, index: usize) -> &(Key, V) {
        &self.slots[self.order[index].slot_index as usize]
    }

    pub fn get_value_mut(&mut self, index: usize) -> &mut V {
        &mut self.slots[self.order[index].slot_index as usize].1
    }

    /// Returns the values in the order of their keys.
    pub fn iterate_values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        let mut values: Vec<_> = self.slots.iter_mut().map(|(_, value)| Some(value)).collect();
        self.order.iter().filter_map(move |entry| values[entry.slot_index as usize].take())
    }

    /// Like [`slice::binary_search`].
    #[inline]
    pub fn search_key(&self, key: &[u8]) -> Result<usize, usize> {
        if self.order.is_empty() {
            return Err(0);
        }
        let Some(suffix) = key.strip_prefix(&*self.prefix) else {
            return Err(if *key < *self.prefix { 0 } else { self.len() });
        };
        let (first_index, candidates) = self.find_candidates(suffix);
        let result = candidates.binary_search_by(|entry| self.slots[entry.slot_index as usize].0[..].cmp(key));
        result.map(|index| first_index + index).map_err(|index| first_index + index)
    }

    /// Returns the entries with the abbreviation of `suffix`, and the number of lower ones.
    #[inline]
    fn find_candidates(&self, suffix: &[u8]) -> (usize, &[OrderEntry]) {
        let abbreviation = abbreviate_suffix(suffix);
        let first_index = self.order.partition_point(|entry| entry.abbreviation < abbreviation);
        let end_index = self.order.partition_point(|entry| entry.abbreviation <= abbreviation);
        (first_index, &self.order[first_index..end_index])
    }

    pub fn preload_order(&self) {
        preload_memory(&self.order[..]);
    }

    /// Preloads the slots that a search for `key` can read, and the one that an insertion writes.
    pub fn preload_slots(&self, key: &[u8]) {
        for entry in self.find_candidates(key.get(self.prefix.len()..).unwrap_or_default()).1 {
            preload_memory(std::slice::from_ref(&self.slots[entry.slot_index as usize]));
        }
        preload_memory(std::ptr::slice_from_raw_parts(self.slots.as_ptr_range().end, 1));
    }

    /// `index` is the error of [`Self::search_key`] for `key`.
    pub fn insert_entry(&mut self, index: usize, key: Key, value: V) {
        if self.order.is_empty() {
            self.prefix = key.clone();
        } else if !key.starts_with(&self.prefix) {
            self.set_prefix(find_common_prefix(&self.prefix, &key));
        }
        let slot_index = self.slots.len().try_into().expect("a block has fewer than 2^32 slots");
        self.order.insert(index, OrderEntry { abbreviation: abbreviate_suffix(&key[self.prefix.len()..]), slot_index });
        self.slots.push((key, value));
    }

    pub fn remove_entry(&mut self, index: usize) -> (Key, V) {
        let slot_index = self.order.remove(index).slot_index;
        let last_slot_index = self.order.len() as u32;
        if let Some(moved) = self.order.iter_mut().rfind(|entry| entry.slot_index == last_slot_index) {
            moved.slot_index = slot_index;
        }
        self.slots.swap_remove(slot_index as usize)
    }

    /// Moves the upper half of at least two entries to a new block.
    pub fn split_off_half(&mut self) -> Self {
        let entry_count = self.len();
        preload_memory(&self.slots[..]);
        let mut slots = Vec::with_capacity(entry_count);
        slots.extend((entry_count / 2..entry_count).rev().map(|index| self.remove_entry(index)));
        let mut order = Vec::with_capacity(entry_count);
        order.extend((0..slots.len() as u32).rev().map(|slot_index| OrderEntry { abbreviation: 0, slot_index }));
        let mut upper = Self { prefix: Key::EMPTY, order, slots };
        for block in [self, &mut upper] {
            block.set_prefix(find_common_prefix(&block.get_entry(0).0, &block.get_entry(block.len() - 1).0));
        }
        upper
    }

    /// Moves the entries of `indexes` to a new block.
    pub fn split_off_range(&mut self, indexes: Range<usize>) -> Self {
        let mut slots: Vec<_> = self.slots.drain(..).map(Some).collect();
        let removed_order = self.order.drain(indexes).collect();
        let mut removed = Self { prefix: self.prefix.clone(), order: removed_order, slots: Vec::new() };
        for block in [self, &mut removed] {
            for entry in &mut block.order {
                let slot_index = std::mem::replace(&mut entry.slot_index, block.slots.len() as u32);
                block.slots.extend(slots[slot_index as usize].take());
            }
        }
        removed
    }

    fn set_prefix(&mut self, prefix: Key) {
        for entry in &mut self.order {
            entry.abbreviation = abbreviate_suffix(&self.slots[entry.slot_index as usize].0[prefix.len()..]);
        }
        self.prefix = prefix;
    }
}
