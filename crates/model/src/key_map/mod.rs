//! An ordered map of keys for the request path, where a lookup's cost is its cache misses.
//!
//! It is a B+ tree of two levels that compares abbreviated keys. A lookup reads about four allocations, and the lookups
//! of a batch can overlap their misses (`journal/decisions/611-key-map.md`). Splitting or removing a block takes time in
//! proportion to the number of blocks, so a map should have at most a few million keys.
//!
//! Invariant: only the first block can be empty.

mod block;

use crate::{Key, preload_memory};
use block::{Block, BlockHandle};
use smallvec::SmallVec;
use std::fmt;
use std::marker::PhantomData;
use std::ops::Bound;
use std::sync::Arc;

const MAX_BLOCK_ENTRY_COUNT: usize = 64;

/// A map in the order of its keys.
#[derive(Clone)]
pub struct KeyMap<V, B = Block<V>> {
    first_block: B,
    /// Each under a key that is above all keys of the previous block, and not above any of its own.
    later_blocks: Block<B>,
    entry_count: usize,
    value_type: PhantomData<V>,
}

/// A [`KeyMap`] whose clones share each block until one of them changes it.
pub type SharedKeyMap<V> = KeyMap<V, Arc<Block<V>>>;

/// An entry, or the end of a block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    block_index: usize,
    entry_index: usize,
}

/// The result of one search of a [`KeyMap`], through which its key is read, set or removed.
pub struct KeyMapEntry<'a, V, B = Block<V>> {
    map: &'a mut KeyMap<V, B>,
    key: &'a [u8],
    position: Position,
    is_occupied: bool,
}

/// An iterator over consecutive entries of a [`KeyMap`].
pub struct KeyMapRange<'a, V, B = Block<V>> {
    map: &'a KeyMap<V, B>,
    start: Position,
    end: Position,
}

impl<V, B: BlockHandle<V>> Default for KeyMap<V, B> {
    fn default() -> Self {
        Self {
            first_block: Block::default().into(),
            later_blocks: Block::default(),
            entry_count: 0,
            value_type: PhantomData,
        }
    }
}

impl<V, B: BlockHandle<V>> KeyMap<V, B> {
    /// Returns the number of entries.
    pub fn len(&self) -> usize {
        self.entry_count
    }

    /// Returns whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &[u8]) -> Option<&V> {
        let (position, is_occupied) = self.search_key(key);
        is_occupied.then(|| self.get_entry(position).1)
    }

    /// Returns the value of the greatest key within the upper bound `end`.
    pub fn find_last_value(&self, end: Bound<&[u8]>) -> Option<&V> {
        Some(self.get_entry(self.find_previous_entry(self.find_end(end))?).1)
    }

    /// Like [`Self::find_last_value`].
    pub fn find_last_value_mut(&mut self, end: Bound<&[u8]>) -> Option<&mut V> {
        Some(self.get_value_mut(self.find_previous_entry(self.find_end(end))?))
    }

    /// Searches for `key`, which need not be present.
    pub fn find_entry<'a>(&'a mut self, key: &'a [u8]) -> KeyMapEntry<'a, V, B> {
        let (position, is_occupied) = self.search_key(key);
        KeyMapEntry { map: self, key, position, is_occupied }
    }

    /// Returns all entries.
    pub fn iter(&self) -> KeyMapRange<'_, V, B> {
        self.iterate_range(&[], Bound::Unbounded)
    }

    /// Returns the entries from `start` up to `end`.
    pub fn iterate_range(&self, start: &[u8], end: Bound<&[u8]>) -> KeyMapRange<'_, V, B> {
        KeyMapRange { map: self, start: self.search_key(start).0, end: self.find_end(end) }
    }

    /// Returns all values in the order of their keys.
    pub fn iterate_values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        let blocks = std::iter::once(&mut self.first_block).chain(self.later_blocks.iterate_values_mut());
        blocks.flat_map(|block| block.make_mut().iterate_values_mut())
    }

    /// Removes those entries from `start` up to `end` for which `should_remove` returns true.
    pub fn remove_entries(&mut self, start: &[u8], end: Bound<&[u8]>, mut should_remove: impl FnMut(&Key, &V) -> bool) {
        let KeyMapRange { start, mut end, .. } = self.iterate_range(start, end);
        // A removal moves no lower entry.
        while let Some(position) = self.find_previous_entry(end).filter(|&position| position >= start) {
            let (key, value) = self.get_entry(position);
            if should_remove(key, value) {
                self.remove_entry(position);
            }
            end = position;
        }
    }

    /// Moves the entries from `start` up to `end` to a new map, except those in the two blocks at those bounds, and visits
    /// none. Does nothing if that would be at most `min_block_count` blocks.
    pub fn split_off_blocks(&mut self, start: &[u8], end: Bound<&[u8]>, min_block_count: usize) -> Option<Self> {
        let indexes = self.find_block_index(start)..self.find_end(end).block_index.checked_sub(1)?;
        let later_blocks = (indexes.len() > min_block_count).then(|| self.later_blocks.split_off_range(indexes))?;
        let entry_count = (0..later_blocks.len()).map(|index| later_blocks.get_entry(index).1.borrow().len()).sum();
        self.entry_count -= entry_count;
        Some(Self { later_blocks, entry_count, ..Self::default() })
    }

    /// Starts to load what a search for each key in its map reads. Each loop takes one step for all keys, so that their
    /// cache misses overlap.
    pub fn preload_entries<'a>(keys: impl Iterator<Item = (&'a Self, &'a [u8])>)
    where
        V: 'a,
        B: 'a,
    {
        let mut blocks = SmallVec::<[_; 64]>::new();
        for (map, key) in keys {
            let block = map.get_block(map.find_block_index(key));
            preload_memory(std::slice::from_ref(block));
            blocks.push((block, key));
        }
        blocks.iter().for_each(|(block, _)| block.preload_order());
        blocks.iter().for_each(|(block, key)| block.preload_slots(key));
    }

    fn get_block(&self, block_index: usize) -> &Block<V> {
        block_index.checked_sub(1).map_or(&self.first_block, |index| &self.later_blocks.get_entry(index).1).borrow()
    }

    fn get_block_mut(&mut self, block_index: usize) -> &mut Block<V> {
        block_index
            .checked_sub(1)
            .map_or(&mut self.first_block, |index| self.later_blocks.get_value_mut(index))
            .make_mut()
    }

    fn get_entry(&self, position: Position) -> (&Key, &V) {
        let (key, value) = self.get_block(position.block_index).get_entry(position.entry_index);
        (key, value)
    }

    fn get_value_mut(&mut self, position: Position) -> &mut V {
        self.get_block_mut(position.block_index).get_value_mut(position.entry_index)
    }

    fn find_block_index(&self, key: &[u8]) -> usize {
        self.later_blocks.search_key(key).map_or_else(|index| index, |index| index + 1)
    }

    /// Returns the position that `key` has or would have, and whether it is present.
    fn search_key(&self, key: &[u8]) -> (Position, bool) {
        let block_index = self.find_block_index(key);
        let result = self.get_block(block_index).search_key(key);
        let (Ok(entry_index) | Err(entry_index)) = result;
        (Position { block_index, entry_index }, result.is_ok())
    }

    fn find_end(&self, end: Bound<&[u8]>) -> Position {
        let (Bound::Included(key) | Bound::Excluded(key)) = end else {
            let block_index = self.later_blocks.len();
            return Position { block_index, entry_index: self.get_block(block_index).len() };
        };
        let (mut position, is_occupied) = self.search_key(key);
        position.entry_index += usize::from(is_occupied && matches!(end, Bound::Included(_)));
        position
    }

    fn find_previous_entry(&self, mut position: Position) -> Option<Position> {
        if position.entry_index == 0 {
            position.block_index = position.block_index.checked_sub(1)?;
            position.entry_index = self.get_block(position.block_index).len();
        }
        position.entry_index = position.entry_index.checked_sub(1)?;
        Some(position)
    }

    fn insert_entry(&mut self, mut position: Position, key: &[u8], value: V) {
        let block = self.get_block_mut(position.block_index);
        if block.len() == MAX_BLOCK_ENTRY_COUNT {
            let upper = block.split_off_half();
            self.later_blocks.insert_entry(position.block_index, upper.get_entry(0).0.clone(), upper.into());
            position = self.search_key(key).0;
        }
        self.get_block_mut(position.block_index).insert_entry(position.entry_index, Key::copy_from_slice(key), value);
        self.entry_count += 1;
    }

    fn remove_entry(&mut self, position: Position) -> V {
        let block = self.get_block_mut(position.block_index);
        let (_, value) = block.remove_entry(position.entry_index);
        if block.len() == 0 && position.block_index > 0 {
            self.later_blocks.remove_entry(position.block_index - 1);
        }
        self.entry_count -= 1;
        value
    }
}

impl<V, B: BlockHandle<V>> KeyMapEntry<'_, V, B> {
    /// Returns the value, if the key is present.
    pub fn get_mut(&mut self) -> Option<&mut V> {
        self.is_occupied.then(|| self.map.get_value_mut(self.position))
    }

    /// Adds the key with `value`, or replaces its value.
    pub fn set_value(mut self, value: V) {
        match self.get_mut() {
            Some(current) => *current = value,
            None => self.map.insert_entry(self.position, self.key, value),
        }
    }

    /// Removes the key, and returns its value if it was present.
    pub fn remove_value(self) -> Option<V> {
        self.is_occupied.then(|| self.map.remove_entry(self.position))
    }
}

impl<'a, V, B: BlockHandle<V>> Iterator for KeyMapRange<'a, V, B> {
    type Item = (&'a Key, &'a V);

    fn next(&mut self) -> Option<Self::Item> {
        while self.start < self.end {
            let position = self.start;
            if position.entry_index < self.map.get_block(position.block_index).len() {
                self.start.entry_index += 1;
                return Some(self.map.get_entry(position));
            }
            self.start = Position { block_index: position.block_index + 1, entry_index: 0 };
        }
        None
    }
}

impl<V, B: BlockHandle<V>> DoubleEndedIterator for KeyMapRange<'_, V, B> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.end = self.map.find_previous_entry(self.end).filter(|&position| position >= self.start)?;
        Some(self.map.get_entry(self.end))
    }
}

impl<V: PartialEq> PartialEq for KeyMap<V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<V: fmt::Debug, B: BlockHandle<V>> fmt::Debug for KeyMap<V, B> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;
    use std::ops::RangeBounds;

    /// Keys share prefixes, end in zeros, are prefixes of each other and exceed the inline size.
    fn generate_key(rng: &mut fastrand::Rng, prefixes: &[Vec<u8>]) -> Key {
        let mut key = prefixes[rng.usize(..prefixes.len())].clone();
        key.extend((0..rng.usize(..9)).map(|_| [0, 1, 0xff][rng.usize(..3)]));
        key.into()
    }

    #[test]
    fn test_key_map_matches_btree_map() {
        let mut max_block_count = 0;
        for seed in 0..40 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let prefixes: Vec<_> = (0..rng.usize(1..5)).map(|_| vec![rng.u8(..2); rng.usize(..60)]).collect();
            let mut map = KeyMap::<u32>::default();
            let mut model = BTreeMap::new();
            for step in 0..3_000 {
                let [key, other_key] = [(); 2].map(|()| generate_key(&mut rng, &prefixes));
                let (start, last) = (&(&key).min(&other_key)[..], &(&key).max(&other_key)[..]);
                let end = [Bound::Included(last), Bound::Excluded(last), Bound::Unbounded][rng.usize(..3)];
                let bounds = (Bound::Included(start), end);
                KeyMap::preload_entries([(&map, &key[..])].into_iter());
                match rng.u32(..400) {
                    0 => {
                        let divisor = rng.u32(1..3);
                        map.remove_entries(start, end, |_, value| value % divisor == 0);
                        model.retain(|key: &Key, value| {
                            !(RangeBounds::<[u8]>::contains(&bounds, &key[..]) && *value % divisor == 0)
                        });
                    }
                    1 => {
                        let removed = map.split_off_blocks(start, end, 0).unwrap_or_default();
                        for (key, value) in removed.iter() {
                            assert!(RangeBounds::<[u8]>::contains(&bounds, &key[..]), "seed={seed}, step={step}");
                            assert_eq!(model.remove(key), Some(*value), "seed={seed}, step={step}");
                        }
                        assert!(map.iterate_range(start, end).count() <= 2 * MAX_BLOCK_ENTRY_COUNT);
                    }
                    2..20 => {
                        let expected = model.range::<[u8], _>(bounds);
                        assert!(map.iterate_range(start, end).eq(expected.clone()), "seed={seed}, step={step}");
                        assert!(map.iterate_range(start, end).rev().eq(expected.rev()), "seed={seed}, step={step}");
                        assert!(map.iterate_values_mut().eq(model.values_mut()), "seed={seed}, step={step}");
                    }
                    20..100 => assert_eq!(map.find_entry(&key).remove_value(), model.remove(&key), "seed={seed}"),
                    _ => {
                        map.find_entry(&key).set_value(step);
                        model.insert(key.clone(), step);
                    }
                }
                let expected_last = model.range::<[u8], _>((Bound::Unbounded, end)).next_back().map(|entry| *entry.1);
                assert_eq!(map.find_last_value(end).copied(), expected_last, "seed={seed}, step={step}");
                assert_eq!(map.find_last_value_mut(end).copied(), expected_last, "seed={seed}, step={step}");
                assert_eq!(map.get(&other_key), model.get(&other_key), "seed={seed}, step={step}");
                assert_eq!(map.len(), model.len(), "seed={seed}, step={step}");
                max_block_count = max_block_count.max(map.later_blocks.len());
            }
        }
        assert!(max_block_count > 10, "max_block_count={max_block_count}");
    }
}
