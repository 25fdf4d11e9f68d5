//! The entries of one space in a write buffer, which are sorted only when something needs their order.
//!
//! A follower never reads its items, and a leader reads most from its cache. Until the first read, a write is therefore
//! appended to a vector, which saves the cache misses of a tree search. The checkpoint sorts it on its own thread. See
//! `journal/332-rejected-write-path-changes.md`.
//!
//! Invariant: once `tree` is set, it holds every write of `unsorted_writes`, and no further one is appended.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::OnceLock;

use bytes::Bytes;
use coppicedb_model::{Key, KeyPosition};

/// Bounds the pause of the first read, which sorts the writes.
const MAX_UNSORTED_COUNT: usize = 32_768;

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    /// `None` is a tombstone.
    pub value: Option<Bytes>,
    /// The base lacks the key, so deleting it needs no tombstone.
    pub is_new: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct EntryMap {
    /// Puts and deletions of keys that the base may have, oldest first.
    unsorted_writes: Vec<(Key, Option<Bytes>)>,
    tree: OnceLock<BTreeMap<Key, Entry>>,
}

impl EntryMap {
    pub fn can_append(&self) -> bool {
        self.tree.get().is_none() && self.unsorted_writes.len() < MAX_UNSORTED_COUNT
    }

    /// The caller has checked [`Self::can_append`].
    pub fn append_write(&mut self, key: &[u8], value: Option<Bytes>) {
        self.unsorted_writes.push((Key::copy_from_slice(key), value));
    }

    pub fn get_tree(&self) -> &BTreeMap<Key, Entry> {
        let build_entry =
            |(key, value): (&Key, Option<&Bytes>)| (key.clone(), Entry { value: value.cloned(), is_new: false });
        self.tree.get_or_init(|| self.sort_writes().map(build_entry).collect())
    }

    pub fn get_tree_mut(&mut self) -> &mut BTreeMap<Key, Entry> {
        self.get_tree();
        self.unsorted_writes = Vec::new();
        self.tree.get_mut().expect("get_tree has set the tree")
    }

    /// Returns the keys in ascending order, each with its last value. It builds no tree, so a reader on another thread
    /// never waits for the caller.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (&Key, Option<&Bytes>)> {
        let tree = self.tree.get();
        let sorted_writes = tree.is_none().then(|| self.sort_writes()).into_iter().flatten();
        tree.into_iter().flatten().map(|(key, entry)| (key, entry.value.as_ref())).chain(sorted_writes)
    }

    /// Returns the last write of each key, in ascending order of the keys.
    fn sort_writes(&self) -> impl Iterator<Item = (&Key, Option<&Bytes>)> {
        // The position decides most comparisons without a read of the key.
        let writes = self.unsorted_writes.iter().enumerate();
        let mut order: Vec<_> =
            writes.map(|(index, (key, _))| (KeyPosition::from_key(key), key, Reverse(index))).collect();
        order.sort_unstable();
        order.dedup_by_key(|&mut (position, key, _)| (position, key));
        order.into_iter().map(|(_, key, Reverse(index))| (key, self.unsorted_writes[index].1.as_ref()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_last_write_of_each_key_wins_before_and_after_sorting() {
        let (mut rng, mut entries, mut expected) = (fastrand::Rng::with_seed(1), EntryMap::default(), BTreeMap::new());
        let mut write_count = 0;
        while entries.can_append() {
            // The keys end before, at and after the end of a position.
            let key = Key::from((0..rng.usize(..16)).map(|_| rng.u8(..2)).collect::<Vec<_>>());
            let value = rng.bool().then(|| Bytes::from(write_count.to_string()));
            entries.append_write(&key, value.clone());
            expected.insert(key, value);
            write_count += 1;
        }
        assert_eq!(write_count, MAX_UNSORTED_COUNT);
        let iterate_expected = || expected.iter().map(|(key, value)| (key, value.as_ref()));
        assert!(entries.iterate_entries().eq(iterate_expected()));
        assert_eq!(entries.get_tree().len(), expected.len());
        assert!(entries.iterate_entries().eq(iterate_expected()));
        assert_eq!(entries.get_tree_mut().len(), expected.len());
        assert!(entries.iterate_entries().eq(iterate_expected()));
        assert!(!entries.can_append());
    }
}
