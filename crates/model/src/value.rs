//! Access to one encoded attribute value, and DynamoDB's size rule.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use crate::decimal::Decimal;
use crate::error::Result;
use crate::json::{self, Document};
use crate::node::{Node, find_entry, iterate_entries, tag};
use crate::number::get_number_size;

/// The size of an empty list or map.
pub(crate) const CONTAINER_OVERHEAD_BYTES: usize = 3;
/// The size that each element adds to a list or map, beyond its name and value.
pub(crate) const ELEMENT_OVERHEAD_BYTES: usize = 1;

/// A borrowed attribute value. Equality is DynamoDB's: it ignores the order of map entries and set members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Value<'a>(pub(crate) Node<'a>);

impl<'a> Value<'a> {
    /// Creates a string value.
    pub fn from_string(text: &'a str) -> Self {
        Self(Node { tag: tag::STRING, payload: text.as_bytes() })
    }

    /// Creates a binary value.
    pub fn from_binary(bytes: &'a [u8]) -> Self {
        Self(Node { tag: tag::BINARY, payload: bytes })
    }

    /// Returns the type descriptor, such as `S` or `BOOL`.
    pub fn get_type_name(self) -> &'static str {
        self.0.get_type_name()
    }

    /// Returns the text of a string.
    pub fn as_str(self) -> Option<&'a str> {
        std::str::from_utf8(self.get_payload(tag::STRING)?).ok()
    }

    /// Returns the bytes of a binary value.
    pub fn as_binary(self) -> Option<&'a [u8]> {
        self.get_payload(tag::BINARY)
    }

    /// Returns the value of a number.
    pub fn as_decimal(self) -> Option<Decimal> {
        self.get_payload(tag::NUMBER).map(Decimal::from_encoded)
    }

    /// Returns the value of a number that is an integer in the range of `i64`.
    pub fn as_i64(self) -> Option<i64> {
        self.as_decimal()?.to_fixed_point(0)?.try_into().ok()
    }

    /// Returns the entry `name` of a map.
    pub fn get_attribute(self, name: &str) -> Option<Self> {
        find_entry(self.get_payload(tag::MAP)?, name.as_bytes()).map(Self)
    }

    /// Returns the element at `index` of a list.
    pub fn get_element(self, index: usize) -> Option<Self> {
        self.get_payload(tag::LIST)?;
        self.0.iterate_children().nth(index).map(Self)
    }

    /// Appends the value as DynamoDB JSON, such as `{"N":"1"}`.
    pub fn write_json(self, output: &mut Vec<u8>) {
        json::write_value(self.0, output);
    }

    fn get_payload(self, expected_tag: u8) -> Option<&'a [u8]> {
        (self.0.tag == expected_tag).then_some(self.0.payload)
    }
}

impl fmt::Debug for Value<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        self.write_json(&mut text);
        formatter.write_str(&String::from_utf8_lossy(&text))
    }
}

/// An attribute value outside an item. `parse_json` reads it from DynamoDB JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OwnedValue(Bytes);

impl OwnedValue {
    /// Parses DynamoDB JSON, such as `{"N":"1"}`.
    pub fn from_json(text: &str) -> Result<Self> {
        json::parse_json(text.as_bytes())
    }

    /// Borrows the value.
    pub fn as_value(&self) -> Value<'_> {
        Value(Node::from_encoded(&self.0))
    }
}

impl<'de> Deserialize<'de> for OwnedValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Document::Value.deserialize(deserializer).map(Self)
    }
}

/// Returns the size of a string, number or binary payload.
#[inline]
pub(crate) fn get_scalar_size(scalar_tag: u8, payload_length: usize) -> usize {
    if scalar_tag == tag::NUMBER { get_number_size(payload_length) } else { payload_length }
}

/// Returns the size of `value` under DynamoDB's rule.
pub(crate) fn get_value_size(value: Node<'_>) -> usize {
    let elements_size: usize = match value.tag {
        tag::BOOLEAN | tag::NULL => return 1,
        tag::LIST => value.iterate_children().map(|element| ELEMENT_OVERHEAD_BYTES + get_value_size(element)).sum(),
        tag::MAP => iterate_entries(value.payload)
            .map(|(name, element)| ELEMENT_OVERHEAD_BYTES + name.len() + get_value_size(element))
            .sum(),
        _ => {
            return match value.get_member_tag() {
                Some(member_tag) => value.iterate_members().map(|bytes| get_scalar_size(member_tag, bytes.len())).sum(),
                None => get_scalar_size(value.tag, value.payload.len()),
            };
        }
    };
    CONTAINER_OVERHEAD_BYTES + elements_size
}

/// Returns the nesting levels that `value` occupies: 1 for a scalar, a set or an empty container.
pub(crate) fn count_levels(value: Node<'_>) -> usize {
    let deepest_element = match value.tag {
        tag::LIST => value.iterate_children().map(count_levels).max(),
        tag::MAP => iterate_entries(value.payload).map(|(_, element)| count_levels(element)).max(),
        _ => None,
    };
    1 + deepest_element.unwrap_or(0)
}

/// Returns a string, number or binary payload as text for display. Binary is base64.
pub(crate) fn format_scalar(scalar_tag: u8, payload: &[u8]) -> String {
    match scalar_tag {
        tag::NUMBER => Decimal::from_encoded(payload).to_string(),
        tag::BINARY => base64_simd::STANDARD.encode_to_string(payload),
        _ => String::from_utf8_lossy(payload).into_owned(),
    }
}
