//! The Bloom filter of a table file: `FastLocalBloomImpl` of RocksDB's `util/bloom_impl.h`.

use bytes::Bytes;

const LINE_BYTES: usize = 64;
const PROBE_MULTIPLIER: u32 = 0x9e37_79b9;

unsafe extern "C" {
    fn coppicedb_hash_filter_key(key: *const u8, size_bytes: usize) -> u64;
}

pub(crate) fn hash_key(key: &[u8]) -> u64 {
    // SAFETY: the function only reads the slice.
    unsafe { coppicedb_hash_filter_key(key.as_ptr(), key.len()) }
}

/// The default excludes no key.
#[derive(Default)]
pub(super) struct BloomFilter {
    bits: Bytes,
    probe_count: u8,
}

impl BloomFilter {
    /// Returns the default for a filter of another kind.
    pub fn from_block(block: Bytes) -> Self {
        match block.split_last_chunk() {
            Some((bits, &[0xff, 0, probe_count @ 1..31, 0, 0])) => Self { bits: block.slice_ref(bits), probe_count },
            _ => Self::default(),
        }
    }

    /// No branch depends on the bits, so the cache misses of consecutive calls overlap.
    pub fn may_contain(&self, key_hash: u64) -> bool {
        let lines = self.bits.as_chunks::<LINE_BYTES>().0;
        let Some(line) = lines.get((key_hash as u32 as usize * lines.len()) >> u32::BITS) else { return true };
        let mut probe = (key_hash >> u32::BITS) as u32;
        let mut conjunction = 1;
        for _ in 0..self.probe_count {
            let bit_index = probe as usize >> (u32::BITS - (8 * LINE_BYTES).ilog2());
            conjunction &= line[bit_index / 8] >> (bit_index % 8);
            probe = probe.wrapping_mul(PROBE_MULTIPLIER);
        }
        conjunction == 1
    }
}
