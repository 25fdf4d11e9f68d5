//! The verified blocks that scans have read last.
//!
//! With direct I/O, it holds the blocks of a scan from its prefetch until it runs, and the head of a queue between
//! polls. Point reads and merges do not use it.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::directory::TableId;

/// The estimated memory of an entry beside the block's contents.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// The number and the checksum seed of a table, and the index of a block.
type BlockKey = (u64, u64, u32);

#[derive(Default)]
struct CacheState {
    blocks: HashMap<BlockKey, Bytes>,
    /// From the oldest insertion to the newest.
    queue: VecDeque<BlockKey>,
    size_bytes: usize,
}

/// A first-in, first-out cache of uncompressed blocks, which all threads share.
pub struct BlockCache {
    capacity_bytes: usize,
    state: Mutex<CacheState>,
}

impl BlockCache {
    /// A `capacity_bytes` of zero disables the cache.
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, state: Mutex::default() }
    }

    /// Returns the most memory that the cache uses.
    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    pub(crate) fn get_block(&self, id: TableId, block_index: u32) -> Option<Bytes> {
        if self.capacity_bytes == 0 {
            return None;
        }
        self.state.lock().blocks.get(&(id.number, id.checksum_seed, block_index)).cloned()
    }

    pub(crate) fn insert_block(&self, id: TableId, block_index: u32, contents: &[u8]) {
        let size_bytes = contents.len() + ENTRY_OVERHEAD_BYTES;
        if size_bytes > self.capacity_bytes {
            return;
        }
        let key = (id.number, id.checksum_seed, block_index);
        let contents = Bytes::copy_from_slice(contents);
        let state = &mut *self.state.lock();
        if state.blocks.insert(key, contents).is_none() {
            state.queue.push_back(key);
            state.size_bytes += size_bytes;
        }
        while state.size_bytes > self.capacity_bytes
            && let Some(evicted) = state.queue.pop_front().and_then(|key| state.blocks.remove(&key))
        {
            state.size_bytes -= evicted.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}
