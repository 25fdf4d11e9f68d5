//! How often each hash key is read, so that a full item cache keeps the items of popular hash keys.
//!
//! One item can be read too rarely, or live too briefly, to show its own popularity. See
//! `journal/decisions/424-cold-reads-at-ten-times.md`.
//!
//! Invariant: this only chooses what to evict. One hash key gets at most `MAX_ADMITTED_COUNT` entries through it.

use coppicedb_model::{KeyPosition, preload_memory};

const MAX_ADMITTED_COUNT: u32 = 256;
/// A bucket is halved once in this many reads for each bucket.
const DECAY_PERIOD: usize = 8;
/// The threshold is a moving average over about this many evictions.
const EVICTION_SAMPLE_COUNT: f32 = 64.0;

#[derive(Clone, Copy, Default)]
struct Bucket {
    read_count: u32,
    entry_count: u32,
}

pub(crate) struct Popularity {
    /// Hash keys that collide share a bucket.
    buckets: Vec<Bucket>,
    read_count: usize,
    /// The usual score of an entry that the clock evicts.
    threshold: f32,
}

impl Popularity {
    pub fn new(bucket_count: usize) -> Self {
        Self { buckets: vec![Bucket::default(); bucket_count.next_power_of_two()], read_count: 0, threshold: 0.0 }
    }

    pub fn record_read(&mut self, key: &[u8]) {
        let index = self.find_index(key);
        self.buckets[index].read_count = self.buckets[index].read_count.saturating_add(1);
        self.read_count += 1;
        if self.read_count.is_multiple_of(DECAY_PERIOD) {
            let index = (self.read_count / DECAY_PERIOD) & (self.buckets.len() - 1);
            self.buckets[index].read_count /= 2;
            if index == 0 {
                // Otherwise a high threshold would admit nothing, and so never meet an eviction that lowers it.
                self.threshold /= 2.0;
            }
        }
    }

    /// `change` is 1 for an entry that was added to the cache, and -1 for one that was removed.
    pub fn count_entry(&mut self, key: &[u8], change: i32) {
        let index = self.find_index(key);
        self.buckets[index].entry_count = self.buckets[index].entry_count.strict_add_signed(change);
    }

    pub fn record_eviction(&mut self, score: u32) {
        self.threshold += (score as f32 - self.threshold) / EVICTION_SAMPLE_COUNT;
    }

    /// Returns the reads of the hash key of `key` beyond those of uniform traffic, or 0 if it has too many entries.
    pub fn get_score(&self, key: &[u8]) -> u32 {
        let Bucket { read_count, entry_count } = self.buckets[self.find_index(key)];
        if entry_count <= MAX_ADMITTED_COUNT { read_count.saturating_sub(3 * DECAY_PERIOD as u32) } else { 0 }
    }

    /// Returns whether `key` is more likely to be read than the entries that are being evicted.
    pub fn is_popular(&self, key: &[u8]) -> bool {
        self.get_score(key) as f32 > self.threshold
    }

    /// Starts to load the bucket of `key` into the processor's cache.
    pub fn preload_bucket(&self, key: &[u8]) {
        preload_memory(std::slice::from_ref(&self.buckets[self.find_index(key)]));
    }

    fn find_index(&self, key: &[u8]) -> usize {
        let KeyPosition { table_id, hash } = KeyPosition::from_key(key);
        hash.wrapping_add(table_id.0.into()) as usize & (self.buckets.len() - 1)
    }
}
