//! The memory of a write buffer's values.
//!
//! Values are appended to shared chunks, so a write needs no allocation and touches memory in order, and a checkpoint
//! frees a few chunks instead of every value. An overwritten value stays counted until then.

use bytes::{Bytes, BytesMut};
use coppicedb_model::preload_memory;

/// mimalloc gives a block above 80 KiB slices of 64 KiB of its own, with a header, so one of 256 KiB would take 320.
const MAX_CHUNK_BYTES: usize = 32 << 10;
/// A new chunk holds at most this fraction of the bytes so far, which bounds the unused memory.
const CHUNK_DIVISOR: usize = 8;
/// The memory for the next value is preloaded up to this size. The processor detects a longer copy by itself.
const MAX_PRELOADED_BYTES: usize = 4 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct ValueArena {
    /// The unused end of the last chunk.
    chunk: BytesMut,
    size_bytes: usize,
}

impl ValueArena {
    /// Returns the total size of the chunks.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn copy_value(&mut self, value: &[u8]) -> Bytes {
        if self.chunk.capacity() < value.len() {
            let chunk_bytes = ((self.size_bytes / CHUNK_DIVISOR + 1).next_power_of_two() / 2).min(MAX_CHUNK_BYTES);
            if value.len() > chunk_bytes / CHUNK_DIVISOR {
                self.size_bytes += value.len();
                return Bytes::copy_from_slice(value);
            }
            self.size_bytes += chunk_bytes;
            self.chunk = BytesMut::with_capacity(chunk_bytes);
        }
        self.chunk.extend_from_slice(value);
        let copy = self.chunk.split().freeze();
        let unused_bytes = self.chunk.spare_capacity_mut();
        preload_memory(&unused_bytes[..value.len().min(unused_bytes.len()).min(MAX_PRELOADED_BYTES)]);
        copy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_arena_keeps_values_and_bounds_unused_memory() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut arena = ValueArena::default();
        let expected: Vec<_> = (0..2_000).map(|index| vec![index as u8; rng.usize(..1 << (index % 18))]).collect();
        let actual: Vec<_> = expected.iter().map(|value| arena.copy_value(value)).collect();
        assert!(actual == expected);
        let value_bytes: usize = expected.iter().map(Vec::len).sum();
        assert!((value_bytes..value_bytes * 5 / 4).contains(&arena.get_size_bytes()), "value_bytes={value_bytes}");
    }
}
