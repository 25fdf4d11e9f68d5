//! A Bloom filter that keeps all bits of a key in one cache line: one bit in each of the line's eight words.

use std::sync::Arc;

use coppicedb_model::preload_memory;
use xxhash_rust::xxh3::xxh3_64;

/// Gives about one false positive in 500 probes.
const BITS_PER_HASH: usize = 14;
const WORD_COUNT: usize = 8;
const LINE_BYTES: usize = WORD_COUNT * size_of::<u64>();

/// The hash of a table key or of its prefix. One serves for the filters of all tables.
#[derive(Clone, Copy)]
pub(crate) struct KeyHash(u64);

impl KeyHash {
    pub fn from_key(key: &[u8]) -> Self {
        Self(xxh3_64(key))
    }

    #[inline]
    fn find_line_index(self, line_count: usize) -> usize {
        ((u128::from(self.0) * line_count as u128) >> u64::BITS) as usize
    }

    /// Returns the bit of each word. The multiplication makes them depend on the bits that do not select the line.
    #[inline]
    fn compute_masks(self) -> [u64; WORD_COUNT] {
        let bits = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
        std::array::from_fn(|index| 1 << (bits >> (6 * index) & 63))
    }
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; WORD_COUNT]);

/// A filter without lines matches every hash.
#[derive(Clone, Default)]
pub(crate) struct Filter(Arc<[Line]>);

impl Filter {
    pub fn compute_size_bytes(hash_count: usize) -> usize {
        (hash_count * BITS_PER_HASH).div_ceil(8 * LINE_BYTES).max(1) * LINE_BYTES
    }

    pub fn from_hashes(hashes: &[KeyHash]) -> Self {
        let line_count = Self::compute_size_bytes(hashes.len()) / LINE_BYTES;
        let mut filter = Self(std::iter::repeat_n(Line::default(), line_count).collect());
        let lines = Arc::get_mut(&mut filter.0).expect("it has no clone");
        for &hash in hashes {
            let line = &mut lines[hash.find_line_index(line_count)];
            line.0.iter_mut().zip(hash.compute_masks()).for_each(|(word, mask)| *word |= mask);
        }
        filter
    }

    /// Starts to load the line that [`Self::may_contain`] will read.
    #[inline]
    pub fn preload_line(&self, hash: KeyHash) {
        if let Some(line) = self.0.get(hash.find_line_index(self.0.len())) {
            preload_memory(&line.0[..]);
        }
    }

    #[inline]
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let Some(line) = self.0.get(hash.find_line_index(self.0.len())) else { return true };
        line.0.iter().zip(hash.compute_masks()).fold(0, |missing_bits, (word, mask)| missing_bits | (mask & !word)) == 0
    }

    pub fn get_size_bytes(&self) -> usize {
        self.0.len() * LINE_BYTES
    }

    pub fn encode_lines(&self, output: &mut Vec<u8>) {
        output.extend(self.0.iter().flat_map(|line| line.0).flat_map(u64::to_le_bytes));
    }

    pub fn decode_lines(input: &[u8]) -> Option<Self> {
        let (lines, []) = input.as_chunks::<LINE_BYTES>() else { return None };
        let decode_line =
            |line: &[u8; LINE_BYTES]| Line(std::array::from_fn(|index| u64::from_le_bytes(line.as_chunks().0[index])));
        Some(Self(lines.iter().map(decode_line).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_filter_has_every_key_and_few_others() {
        let hashes: Vec<_> = (0..200_000u32).map(|index| KeyHash::from_key(&index.to_be_bytes())).collect();
        let (present_hashes, absent_hashes) = hashes.split_at(100_000);
        let mut encoded = Vec::new();
        Filter::from_hashes(present_hashes).encode_lines(&mut encoded);
        let filter = Filter::decode_lines(&encoded).unwrap();
        assert!(present_hashes.iter().all(|hash| filter.may_contain(*hash)));
        let match_count = absent_hashes.iter().filter(|hash| filter.may_contain(**hash)).count();
        assert!(match_count < 250, "match_count={match_count}");
    }
}
