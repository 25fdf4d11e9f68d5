//! Computes the capacity of the item cache, which gets the memory that nothing else uses.

use crate::StorageConfig;
use crate::config::compute_usual_buffer_bytes;

/// The item cache keeps this fraction of its capacity, since a prefetched value must stay until its request runs.
const MIN_CACHE_DIVISOR: u64 = 16;

#[derive(Default)]
pub(super) struct MemoryBudget {
    max_cache_bytes: u64,
    /// The write buffers take only their size above this from the cache.
    usual_buffer_bytes: u64,
    reserved_bytes: u64,
    task_bytes: u64,
    raft_log_bytes: u64,
}

impl MemoryBudget {
    pub fn new(config: &StorageConfig) -> Self {
        let usual_buffer_bytes = compute_usual_buffer_bytes(config.write_buffer_bytes);
        Self { max_cache_bytes: config.cache_bytes, usual_buffer_bytes, ..Self::default() }
    }

    pub fn set_reserved_bytes(&mut self, size_bytes: u64) {
        self.reserved_bytes = size_bytes;
    }

    pub fn set_task_bytes(&mut self, size_bytes: u64) {
        self.task_bytes = size_bytes;
    }

    pub fn set_raft_log_bytes(&mut self, size_bytes: u64) {
        self.raft_log_bytes = size_bytes;
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.reserved_bytes
    }

    pub fn get_task_bytes(&self) -> u64 {
        self.task_bytes
    }

    /// Returns by how much the item cache can shrink at most.
    pub fn get_reservable_bytes(&self) -> u64 {
        self.max_cache_bytes - self.max_cache_bytes / MIN_CACHE_DIVISOR
    }

    /// Returns the capacity of the item cache beside write buffers of `buffer_bytes` and an engine of `engine_bytes`.
    pub fn compute_cache_bytes(&self, buffer_bytes: u64, engine_bytes: u64) -> u64 {
        let excess_buffer_bytes = buffer_bytes.saturating_sub(self.usual_buffer_bytes);
        let taken_bytes =
            excess_buffer_bytes + engine_bytes + self.reserved_bytes + self.raft_log_bytes + self.task_bytes;
        self.max_cache_bytes - taken_bytes.min(self.get_reservable_bytes())
    }
}
