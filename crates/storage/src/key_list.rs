//! The keys of a short range within one hash key. With their cached values, it answers a scan without the engine.
//!
//! A list is one byte string, so the item cache stores it like a value: the start and the end of the range and then the
//! keys in ascending order, each after its length.

use bytes::{BufMut, Bytes};
use coppicedb_model::{Direction, Key, KeyPosition, KeyRange};

/// A range with more keys is not listed, which bounds the cost of a write to it.
pub(crate) const MAX_KEY_COUNT: usize = 256;
/// A range with more bytes of values is not cached.
pub(crate) const MAX_VALUE_BYTES: usize = 512 << 10;

pub(crate) type RangeEntries = Vec<(Key, Bytes)>;

/// Copies the entries that a scan visits, for as long as they can be cached.
pub(crate) struct RangeCollector {
    /// `None` once the scan has exceeded a limit or stopped early.
    entries: Option<RangeEntries>,
    value_bytes: usize,
}

impl RangeCollector {
    pub fn new(range: &KeyRange) -> Self {
        Self { entries: find_shared_position(range).map(|_| Vec::new()), value_bytes: 0 }
    }

    /// Adds an entry, and returns the visitor's result `should_continue`.
    pub fn add_entry(&mut self, key: &[u8], value: &[u8], should_continue: bool) -> bool {
        self.value_bytes += value.len();
        let is_abandoned = !should_continue || self.value_bytes > MAX_VALUE_BYTES;
        self.entries.take_if(|entries| is_abandoned || entries.len() == MAX_KEY_COUNT);
        if let Some(entries) = &mut self.entries {
            entries.push((Key::copy_from_slice(key), Bytes::copy_from_slice(value)));
        }
        should_continue
    }

    /// Returns all entries of the range in ascending order, after a scan in `direction`.
    pub fn into_entries(self, direction: Direction) -> Option<RangeEntries> {
        let mut entries = self.entries?;
        if direction == Direction::Backward {
            entries.reverse();
        }
        Some(entries)
    }
}

pub(crate) struct KeyList(pub Bytes);

/// Returns the position that all keys of `range` share, if there is one.
pub(crate) fn find_shared_position(range: &KeyRange) -> Option<KeyPosition> {
    let position = KeyPosition::from_key(&range.start);
    (position == KeyPosition::from_key(&range.end) && !range.is_empty()).then_some(position)
}

fn append_key(output: &mut Vec<u8>, key: &[u8]) {
    output.put_u32_le(key.len() as u32);
    output.put_slice(key);
}

fn take_key<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = input.split_first_chunk()?;
    let key;
    (key, *input) = rest.split_at(u32::from_le_bytes(*length) as usize);
    Some(key)
}

impl KeyList {
    /// `keys` are all keys of `range`, in ascending order.
    pub fn new<'a>(range: &'a KeyRange, keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut output = Vec::new();
        [&range.start[..], &range.end].into_iter().chain(keys).for_each(|key| append_key(&mut output, key));
        Self(Bytes::copy_from_slice(&output))
    }

    /// Returns the start, the end and the encoded keys.
    fn split_parts(&self) -> (&[u8], &[u8], &[u8]) {
        let mut input = &self.0[..];
        let [start, end] = [(); 2].map(|()| take_key(&mut input).expect("a list starts with its range"));
        (start, end, input)
    }

    /// Returns the keys of `range` in ascending order, unless the list covers only a part of it.
    pub fn list_keys<'a>(&'a self, range: &'a KeyRange) -> Option<impl Iterator<Item = &'a [u8]>> {
        let (start, end, mut input) = self.split_parts();
        let keys = std::iter::from_fn(move || take_key(&mut input)).filter(|key| range.contains(key));
        (*start <= *range.start && *range.end <= *end).then_some(keys)
    }

    /// Returns whether `key` is listed and the offset at which it belongs, or `None` outside the range.
    fn find_key(&self, key: &[u8]) -> Option<(bool, usize)> {
        let (start, end, mut input) = self.split_parts();
        if !(start..end).contains(&key) {
            return None;
        }
        loop {
            let offset = self.0.len() - input.len();
            match take_key(&mut input) {
                Some(other) if other < key => {}
                other => return Some((other == Some(key), offset)),
            }
        }
    }

    /// Returns whether the range contains `key` and the list does not.
    pub fn is_absent(&self, key: &[u8]) -> bool {
        self.find_key(key).is_some_and(|(is_listed, _)| !is_listed)
    }

    /// Returns the list with or without `key`, or `None` if that is no change.
    pub fn change_key(&self, key: &[u8], is_present: bool) -> Option<Self> {
        let (_, offset) = self.find_key(key).filter(|(is_listed, _)| *is_listed != is_present)?;
        let (head, mut tail) = self.0.split_at(offset);
        let entry_bytes = size_of::<u32>() + key.len();
        let mut output =
            Vec::with_capacity(if is_present { self.0.len() + entry_bytes } else { self.0.len() - entry_bytes });
        output.put_slice(head);
        if is_present {
            append_key(&mut output, key);
        } else {
            tail = &tail[entry_bytes..];
        }
        output.put_slice(tail);
        Some(Self(output.into()))
    }

    /// Returns the list of both ranges, if they are adjacent and it is not too long.
    pub fn join_list(&self, other: &Self) -> Option<Self> {
        let mut parts = [self.split_parts(), other.split_parts()];
        parts.sort_unstable();
        let [(start, lower_end, lower_keys), (upper_start, end, upper_keys)] = parts;
        if lower_end != upper_start {
            return None;
        }
        let mut bounds = Vec::new();
        append_key(&mut bounds, start);
        append_key(&mut bounds, end);
        Some(Self([&bounds, lower_keys, upper_keys].concat().into())).filter(|list| !list.is_too_long())
    }

    /// Returns whether the list has outgrown [`MAX_KEY_COUNT`].
    pub fn is_too_long(&self) -> bool {
        let (_, _, mut input) = self.split_parts();
        std::iter::from_fn(|| take_key(&mut input)).nth(MAX_KEY_COUNT).is_some()
    }
}
