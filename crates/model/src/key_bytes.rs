//! The memory representation of a key.
//!
//! A request copies and compares each of its keys dozens of times. A key of typical length is therefore stored inline,
//! so that it needs no allocation, no reference count and no further cache line (journal/decisions/210-inline-keys.md).
//!
//! Invariant: a key is inline if and only if it fits, so equal keys have equal representations.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Fits the ledger key of the longest ASCII token, and makes a key 56 bytes.
const MAX_INLINE_BYTES: usize = 54;

/// An encoded item key, or a range boundary. A boundary can be any byte string that starts with a table id.
///
/// It is ordered, hashed and serialized like its bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Key(Representation);

#[derive(Clone, PartialEq, Eq)]
enum Representation {
    /// The bytes, padded with zeros, and then their count. These arrays are ordered like their keys.
    Inline([u8; MAX_INLINE_BYTES + 1]),
    Shared(Arc<[u8]>),
}

impl Key {
    /// The lowest key.
    pub const EMPTY: Self = Self::from_short_slice(&[]);

    /// Copies `bytes` in a constant expression.
    ///
    /// # Panics
    /// If `bytes` is longer than 54 bytes.
    #[inline]
    pub const fn from_short_slice(bytes: &[u8]) -> Self {
        let mut array = [0; MAX_INLINE_BYTES + 1];
        let (padded, length) = array.split_at_mut(MAX_INLINE_BYTES);
        padded.split_at_mut(bytes.len()).0.copy_from_slice(bytes);
        length[0] = bytes.len() as u8;
        Self(Representation::Inline(array))
    }

    /// Copies `bytes`.
    #[inline]
    pub fn copy_from_slice(bytes: &[u8]) -> Self {
        if bytes.len() <= MAX_INLINE_BYTES {
            Self::from_short_slice(bytes)
        } else {
            Self(Representation::Shared(bytes.into()))
        }
    }

    /// Returns the concatenation of `parts`.
    pub fn from_parts(parts: &[&[u8]]) -> Self {
        let mut bytes = smallvec::SmallVec::<[u8; MAX_INLINE_BYTES]>::new();
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        Self::copy_from_slice(&bytes)
    }
}

impl Default for Key {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl From<Vec<u8>> for Key {
    fn from(bytes: Vec<u8>) -> Self {
        Self::copy_from_slice(&bytes)
    }
}

impl std::ops::Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Representation::Inline(array) => &array[..usize::from(array[MAX_INLINE_BYTES]).min(MAX_INLINE_BYTES)],
            Representation::Shared(bytes) => bytes,
        }
    }
}

impl AsRef<[u8]> for Key {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Borrow<[u8]> for Key {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl Hash for Key {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self[..].hash(state);
    }
}

impl Ord for Key {
    /// Inline keys are compared by words, without a call to `memcmp`.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let (Representation::Inline(left), Representation::Inline(right)) = (&self.0, &other.0) else {
            return self[..].cmp(other);
        };
        for (left_word, right_word) in left.as_chunks().0.iter().zip(right.as_chunks().0) {
            if left_word != right_word {
                return u64::from_be_bytes(*left_word).cmp(&u64::from_be_bytes(*right_word));
            }
        }
        let read_last_word = |array: &[u8]| array.last_chunk().copied().map(u64::from_be_bytes);
        read_last_word(left).cmp(&read_last_word(right))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "b\"{}\"", self.escape_ascii())
    }
}

impl Serialize for Key {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(KeyVisitor)
    }
}

struct KeyVisitor;

impl de::Visitor<'_> for KeyVisitor {
    type Value = Key;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the bytes of a key")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Key, E> {
        Ok(Key::copy_from_slice(bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn test_keys_compare_like_their_bytes(
            prefix in prop::collection::vec(any::<u8>(), 0..60),
            suffixes in prop::array::uniform2(prop::collection::vec(0..2u8, 0..4)),
        ) {
            let [left, right] = suffixes.clone().map(|suffix| [&prefix[..], &suffix].concat());
            let [left_key, right_key] = suffixes.map(|suffix| Key::from_parts(&[&prefix, &suffix]));
            prop_assert_eq!(&left_key[..], &left[..]);
            prop_assert_eq!(left_key.cmp(&right_key), left.cmp(&right));
            prop_assert_eq!(left_key == right_key, left == right);
        }
    }
}
