//! The memory of a write buffer's keys and values.
//!
//! Values are appended to shared chunks, so a write needs no allocation and touches memory in order, and a checkpoint
//! frees a few chunks instead of every value. An overwritten value stays counted until then.

use std::borrow::Borrow;
use std::cmp::Ordering;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;

const MAX_CHUNK_BYTES: usize = 256 << 10;
/// A new chunk holds at most this fraction of the bytes so far, which bounds the unused memory.
const CHUNK_DIVISOR: usize = 8;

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
            let chunk_bytes = (self.size_bytes / CHUNK_DIVISOR).min(MAX_CHUNK_BYTES);
            if value.len() > chunk_bytes / CHUNK_DIVISOR {
                self.size_bytes += value.len();
                return Bytes::copy_from_slice(value);
            }
            self.size_bytes += chunk_bytes;
            self.chunk = BytesMut::with_capacity(chunk_bytes);
        }
        self.chunk.extend_from_slice(value);
        self.chunk.split().freeze()
    }
}

/// A copy of a key. A typical one needs no allocation, and comparing it follows no pointer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct InlineKey(SmallVec<[u8; 56]>);

impl InlineKey {
    pub fn from_slice(key: &[u8]) -> Self {
        Self(SmallVec::from_slice(key))
    }
}

impl std::ops::Deref for InlineKey {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Borrow<[u8]> for InlineKey {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl Ord for InlineKey {
    /// The order of byte strings. Most keys differ in their first words, which need no call to `memcmp`.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let (mut left, mut right) = (&self[..], &other[..]);
        for _ in 0..2 {
            let Some(((left_word, left_rest), (right_word, right_rest))) =
                left.split_first_chunk().zip(right.split_first_chunk())
            else {
                break;
            };
            if left_word != right_word {
                return u64::from_be_bytes(*left_word).cmp(&u64::from_be_bytes(*right_word));
            }
            (left, right) = (left_rest, right_rest);
        }
        left.cmp(right)
    }
}

impl PartialOrd for InlineKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_inline_keys_are_ordered_like_byte_strings() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut generate_key =
            || (0..rng.usize(..70)).map(|_| if rng.u8(..16) == 0 { rng.u8(..) } else { 0 }).collect();
        for _ in 0..10_000 {
            let (left, right): (Vec<u8>, Vec<u8>) = (generate_key(), generate_key());
            let actual = InlineKey::from_slice(&left).cmp(&InlineKey::from_slice(&right));
            assert_eq!(actual, left.cmp(&right), "left={left:?}, right={right:?}");
        }
    }

    #[test]
    fn test_arena_keeps_values_and_bounds_unused_memory() {
        let (mut rng, mut arena) = (fastrand::Rng::with_seed(1), ValueArena::default());
        let expected: Vec<_> = (0..2_000).map(|index| vec![index as u8; rng.usize(..1 << (index % 18))]).collect();
        let actual: Vec<_> = expected.iter().map(|value| arena.copy_value(value)).collect();
        assert!(actual == expected);
        let value_bytes: usize = expected.iter().map(Vec::len).sum();
        assert!((value_bytes..value_bytes * 5 / 4).contains(&arena.get_size_bytes()), "value_bytes={value_bytes}");
    }
}
