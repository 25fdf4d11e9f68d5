//! A map from disjoint key ranges to values.

use coppicedb_model::{Key, KeyMap, KeyRange};
use std::ops::Bound::{Excluded, Included};

/// Disjoint, non-empty key ranges, each with a value. Lookups take O(log n).
#[derive(Clone, Debug, PartialEq)]
pub struct RangeMap<V> {
    entries: KeyMap<(KeyRange, V)>,
}

impl<V> Default for RangeMap<V> {
    fn default() -> Self {
        Self { entries: KeyMap::default() }
    }
}

impl<V> RangeMap<V> {
    /// Returns the number of ranges.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether there is no range.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the entry whose range contains `key`.
    pub fn get(&self, key: &[u8]) -> Option<(&KeyRange, &V)> {
        let (range, value) = self.entries.find_last_value(Included(key))?;
        (*key < *range.end).then_some((range, value))
    }

    /// Returns the entry whose range contains `key`.
    pub fn get_mut(&mut self, key: &[u8]) -> Option<(&KeyRange, &mut V)> {
        let (range, value) = self.entries.find_last_value_mut(Included(key))?;
        (*key < *range.end).then_some((range, value))
    }

    /// Returns the entry whose range contains the keys just below `boundary`.
    pub fn get_before(&self, boundary: &[u8]) -> Option<(&KeyRange, &V)> {
        let (range, value) = self.entries.find_last_value(Excluded(boundary))?;
        (*boundary <= *range.end).then_some((range, value))
    }

    /// Returns all entries in key order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&KeyRange, &V)> {
        self.entries.iter().map(|(_, (range, value))| (range, value))
    }

    /// Returns all entries in key order.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&KeyRange, &mut V)> {
        self.entries.iterate_values_mut().map(|(range, value)| (&*range, value))
    }

    /// Returns the entries that overlap `range`, in key order.
    pub fn iter_overlapping<'a>(
        &'a self,
        range: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = (&'a KeyRange, &'a V)> + use<'a, V> {
        let start: &[u8] = self.get(&range.start).map_or(&range.start, |(first, _)| &first.start);
        let end: &[u8] = if range.is_empty() { start } else { &range.end };
        self.entries.iterate_range(start, Excluded(end)).map(|(_, (range, value))| (range, value))
    }

    /// Removes every entry that overlaps `range`, whole, and returns them in key order.
    pub fn remove_overlapping(&mut self, range: &KeyRange) -> Vec<(KeyRange, V)> {
        let starts: Vec<Key> = self.iter_overlapping(range).map(|(range, _)| range.start.clone()).collect();
        starts.iter().filter_map(|start| self.entries.find_entry(start).remove_value()).collect()
    }

    /// Adds an entry.
    ///
    /// # Panics
    /// If `range` is empty or overlaps an entry.
    pub fn insert(&mut self, range: KeyRange, value: V) {
        assert!(!range.is_empty() && self.iter_overlapping(&range).next().is_none(), "cannot insert range={range:?}");
        self.entries.find_entry(&range.start.clone()).set_value((range, value));
    }
}

impl<V: Clone> RangeMap<V> {
    /// Removes the keys of `range`. Entries that extend beyond it keep their other keys.
    pub fn remove_range(&mut self, range: &KeyRange) {
        for (removed, value) in self.remove_overlapping(range) {
            if removed.start < range.start {
                self.insert(KeyRange { start: removed.start, end: range.start.clone() }, value.clone());
            }
            if range.end < removed.end {
                self.insert(KeyRange { start: range.end.clone(), end: removed.end }, value);
            }
        }
    }

    /// Maps the keys of the non-empty `range` to `value`, instead of any earlier values.
    pub fn replace_range(&mut self, range: KeyRange, value: V) {
        self.remove_range(&range);
        self.insert(range, value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_range_map_matches_array_model() {
        const KEY_COUNT: u8 = 24;
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut map = RangeMap::default();
            let mut model = [None; KEY_COUNT as usize];
            for value in 0..30 {
                let start = rng.u8(..KEY_COUNT);
                let end = rng.u8(start + 1..=KEY_COUNT);
                let range = KeyRange { start: vec![start].into(), end: vec![end].into() };
                let new_value = rng.bool().then_some(value);
                match new_value {
                    Some(value) => map.replace_range(range, value),
                    None => map.remove_range(&range),
                }
                model[start.into()..end.into()].fill(new_value);
                for key in 0..KEY_COUNT {
                    let expected = model[usize::from(key)];
                    assert_eq!(map.get(&[key]).map(|(_, value)| *value), expected, "seed={seed}, key={key}");
                    assert_eq!(map.get_before(&[key + 1]).map(|(_, value)| *value), expected, "seed={seed}, key={key}");
                }
            }
        }
    }
}
