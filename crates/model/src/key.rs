//! The single ordered key space that all tables share.
//!
//! A key is `table id (4) | hash64 of the hash key (8) | hash key length (2) | hash key | sort key`, with big-endian
//! integers. Keys compare as byte strings, so the items of one hash key are contiguous and in sort key order.

use serde::{Deserialize, Serialize};

use crate::Key;

/// Part of the storage format: another seed would move every key.
const HASH_SEED: u64 = 0x636f_7070_6963_6531;
/// The size of a [`KeyPosition`] at the start of a key.
pub const POSITION_BYTES: usize = 12;

/// Identifies a table. An id is never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u32);

impl TableId {
    /// The system table of transaction tokens.
    pub const LEDGER: Self = Self(0);

    /// Returns the table that contains `key`.
    pub fn from_key(key: &[u8]) -> Self {
        KeyPosition::from_key(key).table_id
    }

    /// Returns the range of all keys of this table.
    pub fn get_range(self) -> KeyRange {
        let encode_boundary = |id: u32| Key::copy_from_slice(&id.to_be_bytes());
        KeyRange { start: encode_boundary(self.0), end: encode_boundary(self.0 + 1) }
    }

    /// Divides the table's hashes into `part_count` equal ranges, and returns the one at `index`.
    pub fn get_hash_part(self, index: usize, part_count: usize) -> KeyRange {
        let get_bound = |index: usize| match u64::try_from(((index as u128) << 64) / part_count as u128) {
            Ok(hash) => KeyPosition { table_id: self, hash }.to_boundary(),
            Err(_) => self.get_range().end,
        };
        KeyRange { start: get_bound(index), end: get_bound(index + 1) }
    }
}

/// The fixed-size start of a key. Positions are ordered like the keys that they come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyPosition {
    /// The table of the key.
    pub table_id: TableId,
    /// The hash of the hash key.
    pub hash: u64,
}

impl KeyPosition {
    /// Reads the position of `key`. A shorter boundary is padded with zeros.
    pub fn from_key(key: &[u8]) -> Self {
        let mut padded = [0; 16];
        let length = key.len().min(POSITION_BYTES);
        padded[4..4 + length].copy_from_slice(&key[..length]);
        let value = u128::from_be_bytes(padded);
        Self { table_id: TableId((value >> 64) as u32), hash: value as u64 }
    }

    /// Returns the boundary that precedes every key at this position.
    pub fn to_boundary(self) -> Key {
        Key::copy_from_slice(&self.to_bytes())
    }

    /// Returns the bytes of [`Self::to_boundary`].
    pub fn to_bytes(self) -> [u8; POSITION_BYTES] {
        let bytes = (u128::from(self.table_id.0) << 64 | u128::from(self.hash)).to_be_bytes();
        *bytes.last_chunk().expect("a position is shorter than 16 bytes")
    }
}

/// Builds a key from the encoded hash key value and the order-preserving encoding of the sort key value.
pub fn build_key(table_id: TableId, hash_key: &[u8], sort_key: &[u8]) -> Key {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(hash_key, HASH_SEED);
    let length = u16::try_from(hash_key.len()).expect("hash key length is validated to be at most 2048");
    Key::from_parts(&[&KeyPosition { table_id, hash }.to_bytes(), &length.to_be_bytes(), hash_key, sort_key])
}

/// Returns `key` without its sort key. A boundary that holds no complete hash key is returned unchanged.
pub fn get_hash_prefix(key: &[u8]) -> &[u8] {
    split_key(key).map_or(key, |(_, sort_key)| &key[..key.len() - sort_key.len()])
}

/// Returns the hash key and sort key values of `key`, or `None` for a boundary that holds no complete hash key.
pub(crate) fn split_key(key: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, values) = key.get(POSITION_BYTES..)?.split_first_chunk()?;
    values.split_at_checked(usize::from(u16::from_be_bytes(*length)))
}

/// Returns the smallest byte string that is greater than `key`.
pub fn get_next_key(key: &[u8]) -> Key {
    Key::from_parts(&[key, &[0]])
}

/// The order of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    /// Ascending keys.
    Forward,
    /// Descending keys.
    Backward,
}

/// The keys from `start` (inclusive) to `end` (exclusive).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// Inclusive lower bound.
    pub start: Key,
    /// Exclusive upper bound.
    pub end: Key,
}

impl KeyRange {
    /// Contains every key whose first 16 bytes are not all `0xff`, which holds for every stored key.
    pub const ALL: Self = Self { start: Key::EMPTY, end: Key::from_short_slice(&[0xff; 16]) };

    /// Returns the bound at which a scan in `direction` starts.
    pub fn get_first_bound(&self, direction: Direction) -> &Key {
        match direction {
            Direction::Forward => &self.start,
            Direction::Backward => &self.end,
        }
    }

    /// Returns the keys below `bound` and the others, in the order in which a scan in `direction` reads them.
    pub fn split_at(&self, bound: &Key, direction: Direction) -> (Self, Self) {
        let lower = Self { start: self.start.clone(), end: bound.clone() };
        let upper = Self { start: bound.clone(), end: self.end.clone() };
        match direction {
            Direction::Forward => (lower, upper),
            Direction::Backward => (upper, lower),
        }
    }

    /// Calls `scan_step` with the unread keys for as long as it returns a bound for [`Self::split_at`].
    pub fn scan_in_steps(&self, direction: Direction, mut scan_step: impl FnMut(&Self) -> Option<Key>) {
        let mut unread = self.clone();
        while !unread.is_empty()
            && let Some(pause_key) = scan_step(&unread)
        {
            unread = unread.split_at(&pause_key, direction).1;
        }
    }

    /// Returns the range that contains only `key`.
    pub fn from_key(key: &[u8]) -> Self {
        Self { start: Key::copy_from_slice(key), end: get_next_key(key) }
    }

    /// Returns the range of all keys that start with `prefix`.
    pub fn from_prefix(prefix: &[u8]) -> Self {
        let end = match prefix.iter().rposition(|&byte| byte != 0xff) {
            Some(index) => Key::from_parts(&[&prefix[..index], &[prefix[index] + 1]]),
            None => Self::ALL.end,
        };
        Self { start: Key::copy_from_slice(prefix), end }
    }

    /// Returns whether `key` is in the range.
    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && *key < *self.end
    }

    /// Returns whether the range holds no key.
    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    /// Returns whether a key is in both ranges.
    pub fn overlaps(&self, other: &Self) -> bool {
        (&self.start).max(&other.start) < (&self.end).min(&other.end)
    }

    /// Returns the keys that are in both ranges. The result can be empty.
    pub fn intersect(&self, other: &Self) -> Self {
        Self { start: (&self.start).max(&other.start).clone(), end: (&self.end).min(&other.end).clone() }
    }
}
