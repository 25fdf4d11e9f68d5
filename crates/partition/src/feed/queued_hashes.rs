//! Tells which hash keys of a feed can have a record in a queue, within a fixed amount of memory.
//!
//! The records that stay in a queue belong to a few unavailable leaves, and a leaf is an interval of hashes. Counts by
//! the first bits of the hash therefore exclude nearly all other keys, however many records there are.

use coppicedb_model::KeyPosition;
use coppicedb_protocol::FeedWrites;
use std::collections::BTreeMap;

/// The first bits of a hash, which select its bucket.
const BUCKET_BITS: u32 = 12;

/// The first bits of the hash that all keys of a record share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordHash(u32);

impl RecordHash {
    /// Stands for any hash.
    const MIXED: Self = Self(u32::MAX);

    pub(crate) fn from_key(key: &[u8]) -> Self {
        Self((KeyPosition::from_key(key).hash >> u32::BITS) as u32)
    }

    pub(super) fn from_writes(writes: &FeedWrites) -> Self {
        let mut hashes = writes.iter().map(|(key, _)| Self::from_key(key));
        hashes.next().filter(|&first| hashes.all(|hash| hash == first)).unwrap_or(Self::MIXED)
    }

    /// Returns whether a record with this hash can have a key with `hash`.
    pub(super) fn can_match(self, hash: Self) -> bool {
        self == hash || self == Self::MIXED
    }

    fn get_bucket_index(self) -> Option<u16> {
        (self != Self::MIXED).then_some((self.0 >> (u32::BITS - BUCKET_BITS)) as u16)
    }
}

struct Bucket {
    record_count: u32,
    /// The bounds of the hashes that were added since the bucket was last empty.
    lowest: RecordHash,
    highest: RecordHash,
}

/// A multiset of hashes, whose lookup can have false positives.
#[derive(Default)]
pub(super) struct QueuedHashes {
    buckets: BTreeMap<Option<u16>, Bucket>,
}

impl QueuedHashes {
    pub(super) fn add_hash(&mut self, hash: RecordHash) {
        let empty_bucket = Bucket { record_count: 0, lowest: hash, highest: hash };
        let bucket = self.buckets.entry(hash.get_bucket_index()).or_insert(empty_bucket);
        bucket.record_count += 1;
        (bucket.lowest, bucket.highest) = (bucket.lowest.min(hash), bucket.highest.max(hash));
    }

    pub(super) fn remove_hash(&mut self, hash: RecordHash) {
        let index = hash.get_bucket_index();
        if let Some(bucket) = self.buckets.get_mut(&index) {
            bucket.record_count -= 1;
            if bucket.record_count == 0 {
                self.buckets.remove(&index);
            }
        }
    }

    pub(super) fn can_contain(&self, hash: RecordHash) -> bool {
        let bucket = self.buckets.get(&hash.get_bucket_index());
        self.buckets.contains_key(&None)
            || bucket.is_some_and(|bucket| (bucket.lowest..=bucket.highest).contains(&hash))
    }
}
