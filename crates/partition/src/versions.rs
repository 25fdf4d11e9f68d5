//! Detects changes between the two rounds of a read transaction, without a version in any item.
//!
//! Keys hash to buckets, and a bucket holds the group's change count at its last write or prepare. A collision costs
//! one retry, whose read locks are exact, and never hides a change. Counts are valid within one term, so they are not stored.

use coppicedb_protocol::Timestamp;
use std::hash::BuildHasher;

const BUCKET_COUNT: usize = 8_192;

#[derive(Clone, Copy, Default)]
struct Bucket {
    change_count: u64,
    /// Only the fail-fast conflict rule reads it.
    write_timestamp: Timestamp,
}

pub(crate) struct ChangeTracker {
    buckets: Box<[Bucket]>,
    change_count: u64,
    /// Reads below this count predate the arrival of a migrated range.
    min_valid_count: u64,
}

fn get_bucket_index(key: &[u8]) -> usize {
    rustc_hash::FxBuildHasher.hash_one(key) as usize % BUCKET_COUNT
}

impl ChangeTracker {
    pub(crate) fn new() -> Self {
        Self { buckets: vec![Bucket::default(); BUCKET_COUNT].into(), change_count: 0, min_valid_count: 0 }
    }

    pub(crate) fn get_change_count(&self) -> u64 {
        self.change_count
    }

    pub(crate) fn record_change(&mut self, key: &[u8], timestamp: Timestamp) {
        self.change_count += 1;
        self.buckets[get_bucket_index(key)] = Bucket { change_count: self.change_count, write_timestamp: timestamp };
    }

    pub(crate) fn record_change_of_all_keys(&mut self) {
        self.change_count += 1;
        self.min_valid_count = self.change_count;
    }

    /// Returns whether a range has arrived since `change_count`. Any key may then have changed in another group.
    pub(crate) fn has_imported_since(&self, change_count: u64) -> bool {
        change_count < self.min_valid_count
    }

    pub(crate) fn is_unchanged_since(&self, key: &[u8], change_count: u64) -> bool {
        self.buckets[get_bucket_index(key)].change_count <= change_count
    }

    pub(crate) fn get_write_timestamp(&self, key: &[u8]) -> Timestamp {
        self.buckets[get_bucket_index(key)].write_timestamp
    }
}
