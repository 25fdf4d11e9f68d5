//! The keys of a few short ranges within one hash key. With their cached values, it answers a scan without the engine.
//!
//! A list is one byte string, so the item cache stores it like a value: the number of ranges, the start and the end of
//! each, and then the keys, each after its length. Ranges and keys are in ascending order, and no two ranges touch.

use bytes::{BufMut, Bytes, BytesMut};
use coppicedb_model::{Direction, Key, KeyPosition, KeyRange, get_next_key};
use smallvec::SmallVec;

/// A list has no more keys, which bounds the cost of a write to it.
pub(crate) const MAX_KEY_COUNT: usize = 256;
/// A range with more bytes of values is not cached.
pub(crate) const MAX_VALUE_BYTES: usize = 512 << 10;

/// A list has no more ranges. Each sort key condition, and each end that queries with a limit start at, can need one.
const MAX_RANGE_COUNT: usize = 8;
/// The size of a shared chunk of values, unless one value is larger.
const CHUNK_BYTES: usize = 32 << 10;

pub(crate) type RangeEntries = Vec<(Key, Bytes)>;

/// All entries of a range whose keys share a position, in ascending order.
pub(crate) struct CollectedRange {
    pub range: KeyRange,
    pub entries: RangeEntries,
}

/// Copies the entries that a scan visits, for as long as they can be cached.
pub(crate) struct RangeCollector<'a> {
    range: &'a KeyRange,
    direction: Direction,
    /// `None` once the scan has exceeded a limit.
    entries: Option<RangeEntries>,
    /// The unused end of the last chunk, or `None` if each value has its own allocation.
    chunk: Option<BytesMut>,
    value_bytes: usize,
    is_stopped: bool,
}

impl<'a> RangeCollector<'a> {
    pub fn new(range: &'a KeyRange, direction: Direction) -> Self {
        let entries = find_shared_position(range).map(|_| Vec::new());
        Self { range, direction, entries, chunk: None, value_bytes: 0, is_stopped: false }
    }

    /// Like [`Self::new`], for entries that another thread copies and frees. That thread's allocator cache would
    /// otherwise fill with blocks of this thread's pages, which the item cache would then keep partly used.
    pub fn with_shared_chunks(range: &'a KeyRange, direction: Direction) -> Self {
        Self { chunk: Some(BytesMut::new()), ..Self::new(range, direction) }
    }

    /// Adds an entry, and returns the visitor's result `should_continue`.
    pub fn add_entry(&mut self, key: &[u8], value: &[u8], should_continue: bool) -> bool {
        self.value_bytes += value.len();
        self.is_stopped = !should_continue;
        self.entries.take_if(|entries| self.value_bytes > MAX_VALUE_BYTES || entries.len() == MAX_KEY_COUNT);
        if let Some(entries) = &mut self.entries {
            let copy =
                self.chunk.as_mut().map_or_else(|| Bytes::copy_from_slice(value), |chunk| append_value(chunk, value));
            entries.push((Key::copy_from_slice(key), copy));
        }
        should_continue
    }

    /// Returns the part of the range that the scan has passed: up to the entry at which its visitor stopped, or else up
    /// to `pause_key`, or else all of it.
    pub fn into_passed_range(self, pause_key: Option<&Key>) -> Option<CollectedRange> {
        let mut entries = self.entries?;
        let stop_bound = entries.last().filter(|_| self.is_stopped).map(|(key, _)| match self.direction {
            Direction::Forward => get_next_key(key),
            Direction::Backward => key.clone(),
        });
        let bound = stop_bound.as_ref().or(pause_key);
        let range = bound.map_or_else(|| self.range.clone(), |bound| self.range.split_at(bound, self.direction).0);
        if self.direction == Direction::Backward {
            entries.reverse();
        }
        (!range.is_empty()).then_some(CollectedRange { range, entries })
    }
}

/// Returns a copy of `value` in `chunk`, which is replaced if it lacks the capacity.
fn append_value(chunk: &mut BytesMut, value: &[u8]) -> Bytes {
    if chunk.capacity() < value.len() {
        *chunk = BytesMut::with_capacity(value.len().max(CHUNK_BYTES));
    }
    chunk.extend_from_slice(value);
    chunk.split().freeze()
}

/// The first part of a scan's range, all of whose keys a list names.
pub(crate) struct ListedPart {
    list: KeyList,
    range: KeyRange,
    direction: Direction,
    /// The part that the scan reads afterwards. It can be empty.
    pub unlisted_range: KeyRange,
}

impl ListedPart {
    /// Returns the keys in the order of the scan.
    pub fn list_keys(&self) -> SmallVec<[&[u8]; 128]> {
        let keys = self.list.iterate_keys().skip_while(|&key| *key < *self.range.start);
        let mut keys: SmallVec<_> = keys.take_while(|&key| *key < *self.range.end).collect();
        if self.direction == Direction::Backward {
            keys.reverse();
        }
        keys
    }
}

/// The start and the end of a range.
type Bounds<'a> = (&'a [u8], &'a [u8]);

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
    pub fn new<'a>(range: &KeyRange, keys: impl Iterator<Item = &'a [u8]>) -> Self {
        Self::encode_list(&[(&range.start, &range.end)], keys)
    }

    fn encode_list<'a>(ranges: &[Bounds<'_>], keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut output = vec![ranges.len() as u8];
        ranges.iter().flat_map(|&(start, end)| [start, end]).for_each(|bound| append_key(&mut output, bound));
        keys.for_each(|key| append_key(&mut output, key));
        Self(Bytes::copy_from_slice(&output))
    }

    /// Returns the ranges and the encoded keys.
    fn split_parts(&self) -> (SmallVec<[Bounds<'_>; MAX_RANGE_COUNT]>, &[u8]) {
        let mut input = &self.0[1..];
        let mut take_bound = || take_key(&mut input).expect("a list starts with its ranges");
        ((0..self.0[0]).map(|_| (take_bound(), take_bound())).collect(), input)
    }

    fn iterate_keys(&self) -> impl Iterator<Item = &[u8]> {
        let (_, mut input) = self.split_parts();
        std::iter::from_fn(move || take_key(&mut input))
    }

    /// Returns `None` unless the list covers the first key that a scan of `range` in `direction` can visit.
    pub fn into_listed_part(self, range: &KeyRange, direction: Direction) -> Option<ListedPart> {
        let (range_start, range_end) = (&range.start[..], &range.end[..]);
        let bound = self.split_parts().0.iter().find_map(|&(start, end)| match direction {
            Direction::Forward => (start <= range_start && range_start < end).then(|| end.min(range_end)),
            Direction::Backward => (start < range_end && range_end <= end).then(|| start.max(range_start)),
        })?;
        let (range, unlisted_range) = range.split_at(&Key::copy_from_slice(bound), direction);
        Some(ListedPart { list: self, range, direction, unlisted_range })
    }

    /// Returns whether `key` is listed and the offset at which it belongs, or `None` outside the ranges.
    fn find_key(&self, key: &[u8]) -> Option<(bool, usize)> {
        let (ranges, mut input) = self.split_parts();
        ranges.iter().find(|&&(start, end)| (start..end).contains(&key))?;
        loop {
            let offset = self.0.len() - input.len();
            match take_key(&mut input) {
                Some(other) if other < key => {}
                other => return Some((other == Some(key), offset)),
            }
        }
    }

    /// Returns whether a range contains `key` and the list does not.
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

    /// Returns this list with `keys` as all keys of `range`, or `None` if that would exceed a limit.
    pub fn add_range<'a>(&'a self, range: &KeyRange, keys: impl Iterator<Item = &'a [u8]>) -> Option<Self> {
        let (mut ranges, _) = self.split_parts();
        let (mut start, mut end) = (&range.start[..], &range.end[..]);
        ranges.retain(|&mut (other_start, other_end)| {
            let is_separate = other_end < start || end < other_start;
            if !is_separate {
                (start, end) = (start.min(other_start), end.max(other_end));
            }
            is_separate
        });
        ranges.insert(ranges.partition_point(|&(other_start, _)| other_start < start), (start, end));
        let lower_keys = self.iterate_keys().take_while(|&key| *key < *range.start);
        let upper_keys = self.iterate_keys().skip_while(|&key| *key < *range.end);
        let list = Self::encode_list(&ranges, lower_keys.chain(keys).chain(upper_keys));
        (ranges.len() <= MAX_RANGE_COUNT && !list.is_too_long()).then_some(list)
    }

    /// Returns whether the list has outgrown [`MAX_KEY_COUNT`].
    pub fn is_too_long(&self) -> bool {
        self.iterate_keys().nth(MAX_KEY_COUNT).is_some()
    }
}
