//! A Bloom filter of the keys that were written to one write buffer. A lookup reads one word.
//!
//! Most reads beyond memory miss both write buffers, and each such search has a chain of four cache misses
//! (`journal/decisions/1130-lookups-of-the-leader.md`).

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::SpaceId;

/// A filter has one word for this much of its buffer's capacity.
const BUFFER_BYTES_PER_WORD: u64 = 4 << 10;
/// Bounds the filter of a buffer whose capacity is unlimited.
const MAX_WORD_COUNT: u64 = 1 << 17;
const BITS_PER_KEY: u32 = 3;

/// The default filter has no word, and excludes no key.
#[derive(Debug, Default)]
pub(crate) struct KeyFilter {
    words: Box<[u64]>,
}

/// A clone is the default filter, so that the cost of a snapshot does not depend on the buffer's capacity.
impl Clone for KeyFilter {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl KeyFilter {
    /// Returns an empty filter for a write buffer of about `buffer_bytes`.
    pub fn new(buffer_bytes: u64) -> Self {
        Self { words: vec![0; (buffer_bytes / BUFFER_BYTES_PER_WORD).min(MAX_WORD_COUNT) as usize].into() }
    }

    /// Returns the index of the word for `key`, and its bits in that word.
    fn select_bits(&self, space: SpaceId, key: &[u8]) -> (usize, u64) {
        let hash = xxh3_64_with_seed(key, space.0);
        let select_bit = |index| 1u64.wrapping_shl((hash >> (index * u64::BITS.ilog2())) as u32);
        let word_index = ((hash >> u32::BITS) * self.words.len() as u64) >> u32::BITS;
        (word_index as usize, (0..BITS_PER_KEY).map(select_bit).fold(0, |bits, bit| bits | bit))
    }

    pub fn insert_key(&mut self, space: SpaceId, key: &[u8]) {
        let (word_index, bits) = self.select_bits(space, key);
        if let Some(word) = self.words.get_mut(word_index) {
            *word |= bits;
        }
    }

    pub fn may_contain(&self, space: SpaceId, key: &[u8]) -> bool {
        let (word_index, bits) = self.select_bits(space, key);
        self.words.get(word_index).is_none_or(|word| word & bits == bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_filter_keeps_every_key_and_excludes_most_others() {
        const KEY_COUNT: u32 = 10_000;
        let mut filter = KeyFilter::new(u64::from(KEY_COUNT) << 10);
        (0..KEY_COUNT).for_each(|index| filter.insert_key(SpaceId(1), &index.to_be_bytes()));
        let count_matches = |filter: &KeyFilter, space| {
            (0..KEY_COUNT).filter(|index| filter.may_contain(SpaceId(space), &index.to_be_bytes())).count()
        };
        assert_eq!(count_matches(&filter, 1), KEY_COUNT as usize);
        assert!(count_matches(&filter, 2) < 150, "match_count={}", count_matches(&filter, 2));
        assert_eq!(count_matches(&filter.clone(), 2), KEY_COUNT as usize);
    }
}
