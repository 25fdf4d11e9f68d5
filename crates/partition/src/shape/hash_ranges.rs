//! Converts between the key ranges of one table and ranges of hashes.

use coppicedb_model::{KeyPosition, KeyRange, TableId};
use std::ops::Range;

/// The hashes of one table.
pub(super) const HASH_COUNT: u128 = 1 << 64;

/// Returns the hashes of the bounds of `range`, which lies within one table.
pub(super) fn get_hash_bounds(range: &KeyRange) -> Range<u128> {
    let [start, end] = [&range.start, &range.end].map(|key| KeyPosition::from_key(key));
    start.hash.into()..if end.table_id == start.table_id { end.hash.into() } else { HASH_COUNT }
}

pub(super) fn count_hashes(range: &KeyRange) -> u128 {
    let hashes = get_hash_bounds(range);
    hashes.end - hashes.start
}

pub(super) fn build_hash_range(table_id: TableId, hashes: Range<u128>) -> KeyRange {
    let [start, end] = [hashes.start, hashes.end].map(|hash| match u64::try_from(hash) {
        Ok(0) => table_id.get_range().start,
        Ok(hash) => KeyPosition { table_id, hash }.to_boundary(),
        Err(_) => table_id.get_range().end,
    });
    KeyRange { start, end }
}
