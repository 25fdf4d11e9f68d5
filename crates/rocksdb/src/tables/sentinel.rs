//! The entry that keeps scans from reading a large checkpoint metadata value.
//!
//! A seek reads the block of the first key at or after its target, even beyond the scan's end. The sentinel is that key
//! for every seek past a file's data, and its value fills the block, so the metadata starts another.
//!
//! Invariant: no read returns the sentinel, and a store is valid with or without it.

use crate::engine::METADATA_KEY;
use crate::options::DATA_BLOCK_BYTES;

/// The exclusive end of the keys of the last space.
pub(crate) const SENTINEL_KEY: [u8; 24] = {
    let mut key = [0xff; 24];
    key[7] = 0xfe;
    key
};

static SENTINEL_VALUE: [u8; DATA_BLOCK_BYTES] = [0; DATA_BLOCK_BYTES];

/// Returns whether `key` sorts after all data.
pub(crate) fn is_reserved_key(key: &[u8]) -> bool {
    key >= &SENTINEL_KEY[..]
}

/// Returns the keys and values that store `metadata`, in ascending order.
pub(crate) fn list_metadata_entries(metadata: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let sentinel = (metadata.len() > DATA_BLOCK_BYTES).then_some((&SENTINEL_KEY[..], &SENTINEL_VALUE[..]));
    sentinel.into_iter().chain([(&METADATA_KEY[..], metadata)])
}
