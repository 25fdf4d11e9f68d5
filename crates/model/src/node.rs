//! The tag-length-payload encoding that attribute values and expressions share.
//!
//! A node is `tag (1) | chunk`. A chunk is `length | bytes`, where the length is one byte below 255, or else 255 and
//! a little-endian `u32`. Each length has one encoding, so equal values have equal bytes. Readers treat truncated
//! input as the end of the sequence.

use std::cmp::Ordering;

/// Node tags. The numbers are part of the storage format.
pub(crate) mod tag {
    pub const STRING: u8 = 0;
    pub const NUMBER: u8 = 1;
    pub const BINARY: u8 = 2;
    pub const STRING_SET: u8 = 3;
    pub const NUMBER_SET: u8 = 4;
    pub const BINARY_SET: u8 = 5;
    pub const BOOLEAN: u8 = 6;
    pub const NULL: u8 = 7;
    pub const LIST: u8 = 8;
    pub const MAP: u8 = 9;

    /// Children: `NAME` and `INDEX` segments.
    pub const PATH: u8 = 16;
    pub const NAME: u8 = 17;
    /// Payload: a big-endian `u32`.
    pub const INDEX: u8 = 18;
    /// The two placeholder tags occur only in templates.
    pub const NAME_PLACEHOLDER: u8 = 19;
    pub const VALUE_PLACEHOLDER: u8 = 20;

    pub const AND: u8 = 32;
    pub const OR: u8 = 33;
    pub const NOT: u8 = 34;
    pub const EQUAL: u8 = 35;
    pub const NOT_EQUAL: u8 = 36;
    pub const LESS: u8 = 37;
    pub const LESS_OR_EQUAL: u8 = 38;
    pub const GREATER: u8 = 39;
    pub const GREATER_OR_EQUAL: u8 = 40;
    pub const BETWEEN: u8 = 41;
    pub const IN: u8 = 42;
    pub const ATTRIBUTE_EXISTS: u8 = 43;
    pub const ATTRIBUTE_NOT_EXISTS: u8 = 44;
    pub const ATTRIBUTE_TYPE: u8 = 45;
    pub const BEGINS_WITH: u8 = 46;
    pub const CONTAINS: u8 = 47;
    pub const SIZE: u8 = 48;

    pub const SET: u8 = 64;
    pub const REMOVE: u8 = 65;
    pub const ADD: u8 = 66;
    pub const DELETE: u8 = 67;
    pub const PLUS: u8 = 68;
    pub const MINUS: u8 = 69;
    pub const IF_NOT_EXISTS: u8 = 70;
    pub const LIST_APPEND: u8 = 71;
}

/// DynamoDB's type descriptors, indexed by tag.
pub(crate) const TYPE_NAMES: [&str; 10] = ["S", "N", "B", "SS", "NS", "BS", "BOOL", "NULL", "L", "M"];

const LONG_LENGTH_MARKER: u8 = 255;

/// An attribute value or an expression node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Node<'a> {
    pub tag: u8,
    pub payload: &'a [u8],
}

impl<'a> Node<'a> {
    /// Stands in for a node that truncated input lacks.
    const ABSENT: Self = Self { tag: u8::MAX, payload: &[] };

    /// Returns the first node of `bytes`.
    #[inline]
    pub fn from_encoded(mut bytes: &'a [u8]) -> Self {
        read_node(&mut bytes).unwrap_or(Self::ABSENT)
    }

    /// Returns the first `COUNT` children.
    #[inline]
    pub fn get_operands<const COUNT: usize>(self) -> [Self; COUNT] {
        let mut rest = self.payload;
        std::array::from_fn(|_| read_node(&mut rest).unwrap_or(Self::ABSENT))
    }

    #[inline]
    pub fn iterate_children(self) -> impl Iterator<Item = Node<'a>> + Clone {
        iterate_nodes(self.payload)
    }

    /// Iterates over the members of a set, in ascending order.
    #[inline]
    pub fn iterate_members(self) -> impl Iterator<Item = &'a [u8]> {
        let mut rest = self.payload;
        std::iter::from_fn(move || read_chunk(&mut rest))
    }

    pub fn is_value(self) -> bool {
        self.tag <= tag::MAP
    }

    /// Returns whether the node is a string, number or binary value, whose payloads compare like the values.
    pub fn is_ordered(self) -> bool {
        self.tag <= tag::BINARY
    }

    /// Returns the tag of the members if the node is a set.
    pub fn get_member_tag(self) -> Option<u8> {
        (tag::STRING_SET..=tag::BINARY_SET).contains(&self.tag).then(|| self.tag - tag::STRING_SET)
    }

    pub fn get_type_name(self) -> &'static str {
        TYPE_NAMES.get(usize::from(self.tag)).unwrap_or(&"expression")
    }

    #[inline]
    pub fn write(self, output: &mut Vec<u8>) {
        output.push(self.tag);
        write_chunk(self.payload, output);
    }
}

#[inline(always)]
pub(crate) fn read_chunk<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (&first_byte, mut rest) = input.split_first()?;
    let mut length = usize::from(first_byte);
    if first_byte == LONG_LENGTH_MARKER {
        let (long_length, after_length) = rest.split_first_chunk()?;
        length = u32::from_le_bytes(*long_length) as usize;
        rest = after_length;
    }
    let (chunk, rest) = rest.split_at_checked(length)?;
    *input = rest;
    Some(chunk)
}

#[inline(always)]
pub(crate) fn read_node<'a>(input: &mut &'a [u8]) -> Option<Node<'a>> {
    let (&tag, mut rest) = input.split_first()?;
    let payload = read_chunk(&mut rest)?;
    *input = rest;
    Some(Node { tag, payload })
}

/// Reads one map entry: a name chunk and a value node.
#[inline(always)]
pub(crate) fn read_entry<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], Node<'a>)> {
    Some((read_chunk(input)?, read_node(input)?))
}

#[inline]
pub(crate) fn iterate_nodes(mut nodes: &[u8]) -> impl Iterator<Item = Node<'_>> + Clone {
    std::iter::from_fn(move || read_node(&mut nodes))
}

#[inline]
pub(crate) fn iterate_entries(mut entries: &[u8]) -> impl Iterator<Item = (&[u8], Node<'_>)> {
    std::iter::from_fn(move || read_entry(&mut entries))
}

/// Compares names like `Ord`. Names are short and mostly differ early, so a loop is faster than a `memcmp` call.
#[inline(always)]
pub(crate) fn compare_names(left: &[u8], right: &[u8]) -> Ordering {
    match left.iter().zip(right).find(|(left_byte, right_byte)| left_byte != right_byte) {
        Some((left_byte, right_byte)) => left_byte.cmp(right_byte),
        None => left.len().cmp(&right.len()),
    }
}

/// Advances the sorted `entries` past `name`. Returns the entries before `name`, and its value.
#[inline]
pub(crate) fn seek_entry<'a>(entries: &mut &'a [u8], name: &[u8]) -> (&'a [u8], Option<Node<'a>>) {
    let all_entries = *entries;
    loop {
        let preceding = &all_entries[..all_entries.len() - entries.len()];
        let mut rest = *entries;
        let Some((entry_name, value)) = read_entry(&mut rest) else { return (preceding, None) };
        match compare_names(entry_name, name) {
            Ordering::Less => *entries = rest,
            Ordering::Equal => {
                *entries = rest;
                return (preceding, Some(value));
            }
            Ordering::Greater => return (preceding, None),
        }
    }
}

#[inline]
pub(crate) fn find_entry<'a>(mut entries: &'a [u8], name: &[u8]) -> Option<Node<'a>> {
    seek_entry(&mut entries, name).1
}

#[inline]
pub(crate) fn write_length(length: usize, output: &mut Vec<u8>) {
    if length < usize::from(LONG_LENGTH_MARKER) {
        output.push(length as u8);
    } else {
        output.push(LONG_LENGTH_MARKER);
        output.extend_from_slice(&(length as u32).to_le_bytes());
    }
}

#[inline]
pub(crate) fn write_chunk(bytes: &[u8], output: &mut Vec<u8>) {
    write_length(bytes.len(), output);
    output.extend_from_slice(bytes);
}

/// Starts a chunk of unknown length. Returns the offset to pass to `end_chunk`.
#[inline]
pub(crate) fn begin_chunk(output: &mut Vec<u8>) -> usize {
    output.push(0);
    output.len()
}

/// Starts a node of unknown length. Returns the offset to pass to `end_chunk`.
#[inline]
pub(crate) fn begin_node(tag: u8, output: &mut Vec<u8>) -> usize {
    output.extend_from_slice(&[tag, 0]);
    output.len()
}

/// Sets the length of the chunk that starts at `start` and ends at the end of `output`.
#[inline]
pub(crate) fn end_chunk(start: usize, output: &mut Vec<u8>) {
    let length = output.len() - start;
    if length < usize::from(LONG_LENGTH_MARKER) {
        output[start - 1] = length as u8;
    } else {
        output[start - 1] = LONG_LENGTH_MARKER;
        insert_bytes(start, &(length as u32).to_le_bytes(), output);
    }
}

/// Makes everything from `start` on the payload of a new node.
pub(crate) fn wrap_in_node(tag: u8, start: usize, output: &mut Vec<u8>) {
    insert_bytes(start, &[tag, 0], output);
    end_chunk(start + 2, output);
}

fn insert_bytes(offset: usize, bytes: &[u8], output: &mut Vec<u8>) {
    let old_length = output.len();
    output.extend_from_slice(bytes);
    output.copy_within(offset..old_length, offset + bytes.len());
    output[offset..offset + bytes.len()].copy_from_slice(bytes);
}
