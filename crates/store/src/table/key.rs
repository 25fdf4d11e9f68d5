//! The keys inside tables: the column in one byte, and then the column's key. A table does not name its store.

use coppicedb_model::{Key, KeyRange, POSITION_BYTES};

/// The keys of one hash key share a prefix of this length.
const PREFIX_BYTES: usize = 1 + POSITION_BYTES;

/// Returns the table key of `key` in `column`.
pub fn encode_key(column: u8, key: &[u8]) -> Key {
    Key::from_parts(&[&[column], key])
}

/// Reverses [`encode_key`]. It also accepts every bound that this crate returns, since none is empty.
pub fn decode_key(table_key: &[u8]) -> (u8, &[u8]) {
    (table_key[0], &table_key[1..])
}

/// Returns the table keys of the part of `start..end` that can hold keys.
pub(crate) fn encode_range(column: u8, start: &[u8], end: &[u8]) -> KeyRange {
    KeyRange { start: encode_key(column, start), end: encode_key(column, end.min(&KeyRange::ALL.end)) }
}

pub(crate) fn get_column_range(column: u8) -> KeyRange {
    encode_range(column, &[], &KeyRange::ALL.end)
}

/// Returns the prefix of `table_key` that a filter holds beside the key itself.
pub(crate) fn get_prefix(table_key: &[u8]) -> Option<&[u8]> {
    table_key.get(..PREFIX_BYTES)
}

/// Returns the [`get_prefix`] of all keys of `range`, if they have the same.
pub(crate) fn find_shared_prefix(range: &KeyRange) -> Option<&[u8]> {
    get_prefix(&range.start).filter(|prefix| range.end.starts_with(prefix))
}

#[inline]
pub(crate) fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let mut count = 0;
    for (left_word, right_word) in left.as_chunks().0.iter().zip(right.as_chunks().0) {
        match u64::from_le_bytes(*left_word) ^ u64::from_le_bytes(*right_word) {
            0 => count += size_of::<u64>(),
            differing_bits => return count + differing_bits.trailing_zeros() as usize / 8,
        }
    }
    count + left[count..].iter().zip(&right[count..]).take_while(|(left, right)| left == right).count()
}

/// Returns the shortest prefix of `key` that is greater than `previous_key`, which must be less than `key`.
pub(crate) fn find_separator<'a>(previous_key: &[u8], key: &'a [u8]) -> &'a [u8] {
    &key[..=count_shared_bytes(previous_key, key)]
}
