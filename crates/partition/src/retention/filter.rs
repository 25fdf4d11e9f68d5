//! A split-block Bloom filter that can be halved without its keys. A lookup reads one cache line.

use coppicedb_model::preload_memory;

const WORD_COUNT: usize = 8;
const BIT_INDEX_BITS: u32 = u64::BITS.ilog2();

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Block([u64; WORD_COUNT]);

impl Block {
    fn merge_bits(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(word, bits)| *word |= bits);
    }
}

/// A hash with the bit that it sets in each word of a block. It is computed once for all filters.
pub(super) struct FilterProbe {
    hash: u64,
    mask: Block,
}

impl FilterProbe {
    /// The high bits of `hash` must be uniformly distributed. They select the block.
    pub(super) fn new(hash: u64) -> Self {
        let bit_indexes = xxhash_rust::xxh3::xxh3_64(&hash.to_le_bytes());
        let select_bit = |word_index| 1u64.wrapping_shl((bit_indexes >> (word_index as u32 * BIT_INDEX_BITS)) as u32);
        Self { hash, mask: Block(std::array::from_fn(select_bit)) }
    }
}

pub(super) struct Filter {
    blocks: Box<[Block]>,
    initial_block_count: u32,
    halving_count: u32,
}

impl Filter {
    pub(super) fn new(size_bytes: usize) -> Self {
        let block_count = (size_bytes / size_of::<Block>()).max(1);
        let blocks = vec![Block::default(); block_count].into();
        Self { blocks, initial_block_count: block_count as u32, halving_count: 0 }
    }

    fn select_block(&self, hash: u64) -> usize {
        (((hash >> u32::BITS) * u64::from(self.initial_block_count)) >> (u32::BITS + self.halving_count)) as usize
    }

    pub(super) fn insert_hash(&mut self, probe: &FilterProbe) {
        self.blocks[self.select_block(probe.hash)].merge_bits(&probe.mask);
    }

    /// Starts to load the block of `hash` into the processor's cache.
    pub(super) fn preload_block(&self, hash: u64) {
        preload_memory(std::slice::from_ref(&self.blocks[self.select_block(hash)]));
    }

    #[inline]
    pub(super) fn may_contain(&self, probe: &FilterProbe) -> bool {
        let block = &self.blocks[self.select_block(probe.hash)];
        let has_bits = |word_count| {
            let words = block.0[..word_count].iter().zip(&probe.mask.0);
            words.fold(0, |missing_bits, (word, bit)| missing_bits | (bit & !word)) == 0
        };
        // The short test rejects nearly every hash, so the processor overlaps the cache misses of more filters.
        has_bits(WORD_COUNT / 2) && has_bits(WORD_COUNT)
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.blocks)
    }

    /// Returns whether a new filter of `size_bytes` would have nearly twice the blocks, or more.
    pub(super) fn is_far_smaller_than(&self, size_bytes: usize) -> bool {
        self.blocks.len() * 7 <= size_bytes / size_of::<Block>() * 4
    }

    pub(super) fn can_halve(&self) -> bool {
        self.blocks.len() > 1
    }

    pub(super) fn halve_size(&mut self) {
        let merge_pair = |pair: &[Block]| {
            let mut block = pair[0];
            block.merge_bits(&pair[pair.len() - 1]);
            block
        };
        self.blocks = self.blocks.chunks(2).map(merge_pair).collect();
        self.halving_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_halving_keeps_every_hash_and_bounds_false_positives() {
        const HASH_COUNT: usize = 10_001;
        let mut rng = fastrand::Rng::with_seed(1);
        let probes: Vec<_> = (0..HASH_COUNT).map(|_| FilterProbe::new(rng.u64(..))).collect();
        let mut filter = Filter::new(4 * HASH_COUNT);
        probes.iter().for_each(|probe| filter.insert_hash(probe));
        for max_match_count in [30, 1_200, 35_000] {
            let match_count = (0..1_000_000).filter(|_| filter.may_contain(&FilterProbe::new(rng.u64(..)))).count();
            assert!(match_count < max_match_count, "match_count={match_count}, size_bytes={}", filter.get_size_bytes());
            filter.halve_size();
            assert!(probes.iter().all(|probe| filter.may_contain(probe)));
        }
    }
}
