//! An encoded item: `size under DynamoDB's rule (u32, little-endian) | map entries sorted by name`.
//!
//! Invariant: the encoding is canonical, so two items are equal exactly if their bytes are.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use crate::error::{Result, ValidationError};
use crate::json::{self, Document};
use crate::node::{Node, find_entry, iterate_entries, write_chunk};
use crate::value::{Value, get_value_size};

/// The largest item under DynamoDB's size rule.
pub const MAX_ITEM_BYTES: usize = 400 * 1024;
/// The deepest level of a value. A top-level attribute is at level 1.
pub const MAX_NESTING_LEVELS: usize = 32;
pub(crate) const MAX_NAME_BYTES: usize = 65_535;
pub(crate) const HEADER_BYTES: usize = 4;
const MAX_PRELOADED_BYTES: usize = 4 << 10;

/// A map of attributes, key attributes included. `parse_json` reads it from DynamoDB JSON; binary serde formats carry
/// the encoded bytes.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct Item(Bytes);

impl Item {
    /// Wraps bytes that came from `as_bytes` or `into_bytes`. They are not validated.
    pub fn from_encoded(encoded: Bytes) -> Self {
        Self(encoded)
    }

    /// Parses and validates DynamoDB JSON, such as `{"pk":{"S":"a"}}`.
    pub fn from_json(text: &str) -> Result<Self> {
        json::parse_json(text.as_bytes())
    }

    /// Builds an item, without checking its size. The first of several attributes with one name is kept.
    pub fn from_attributes<'a>(attributes: impl IntoIterator<Item = (&'a str, Value<'a>)>) -> Self {
        let mut attributes: smallvec::SmallVec<[_; 4]> = attributes.into_iter().collect();
        attributes.sort_by_key(|&(name, _)| name);
        attributes.dedup_by_key(|&mut (name, _)| name);
        // The capacity is exact if each length fits one byte: those of the name and the value, beside the value's tag.
        let entry_bytes: usize = attributes.iter().map(|(name, value)| name.len() + value.0.payload.len() + 3).sum();
        let mut encoded = Vec::with_capacity(HEADER_BYTES + entry_bytes);
        encoded.resize(HEADER_BYTES, 0);
        for (name, value) in attributes {
            write_chunk(name.as_bytes(), &mut encoded);
            value.0.write(&mut encoded);
        }
        Self::from_unsized_buffer(encoded)
    }

    /// Computes the header of `encoded`, which is space for the header followed by sorted entries.
    pub(crate) fn from_unsized_buffer(mut encoded: Vec<u8>) -> Self {
        set_size_header(get_entries_size(&encoded[HEADER_BYTES..]), &mut encoded);
        Self(encoded.into())
    }

    /// Returns the encoded bytes.
    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    /// Returns the encoded bytes.
    pub fn into_bytes(self) -> Bytes {
        self.0
    }

    /// Returns the size under DynamoDB's rule, in constant time.
    pub fn get_size_bytes(&self) -> usize {
        Self::read_size_bytes(&self.0)
    }

    /// Returns the size of an encoded item without taking ownership of its bytes.
    pub fn read_size_bytes(encoded: &[u8]) -> usize {
        encoded.first_chunk().map_or(0, |header| u32::from_le_bytes(*header) as usize)
    }

    /// Returns whether the item has no attribute.
    pub fn is_empty(&self) -> bool {
        self.get_entries().is_empty()
    }

    /// Returns the top-level attribute `name`.
    pub fn get_attribute(&self, name: &str) -> Option<Value<'_>> {
        find_entry(self.get_entries(), name.as_bytes()).map(Value)
    }

    /// Iterates over the top-level attributes in name order.
    pub fn iterate_attributes(&self) -> impl Iterator<Item = (&str, Value<'_>)> {
        self.iterate_entries().map(|(name, value)| (std::str::from_utf8(name).unwrap_or_default(), Value(value)))
    }

    /// Starts to load the first kilobytes into the processor's cache. The processor itself anticipates the rest.
    pub fn preload_bytes(&self) {
        crate::preload_memory(&self.0[..self.0.len().min(MAX_PRELOADED_BYTES)]);
    }

    /// Appends the item as DynamoDB JSON.
    pub fn write_json(&self, output: &mut Vec<u8>) {
        output.reserve(self.0.len() * 2);
        crate::preload_memory(&output.spare_capacity_mut()[..self.0.len().min(MAX_PRELOADED_BYTES)]);
        json::write_entries(self.get_entries(), output);
    }

    /// Returns the item as DynamoDB JSON.
    pub fn to_json(&self) -> String {
        let mut text = Vec::new();
        self.write_json(&mut text);
        String::from_utf8_lossy(&text).into_owned()
    }

    #[inline]
    pub(crate) fn get_entries(&self) -> &[u8] {
        self.0.get(HEADER_BYTES..).unwrap_or_default()
    }

    #[inline]
    pub(crate) fn iterate_entries(&self) -> impl Iterator<Item = (&[u8], Node<'_>)> {
        iterate_entries(self.get_entries())
    }
}

impl<'de> Deserialize<'de> for Item {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Document::Item.deserialize(deserializer).map(Self)
    }
}

impl fmt::Debug for Item {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.to_json())
    }
}

/// Returns the size of an item with these top-level `entries`.
pub(crate) fn get_entries_size(entries: &[u8]) -> usize {
    iterate_entries(entries).map(|(name, value)| name.len() + get_value_size(value)).sum()
}

pub(crate) fn set_size_header(size_bytes: usize, encoded: &mut [u8]) {
    encoded[..HEADER_BYTES].copy_from_slice(&(size_bytes as u32).to_le_bytes());
}

pub(crate) fn validate_item_size(size_bytes: usize) -> Result<()> {
    if size_bytes > MAX_ITEM_BYTES {
        return Err(ValidationError::new(format!(
            "Item size has exceeded the maximum allowed size: size_bytes={size_bytes}, limit_bytes={MAX_ITEM_BYTES}"
        )));
    }
    Ok(())
}

pub(crate) fn create_nesting_error() -> ValidationError {
    ValidationError::new(format!("Nesting Levels have exceeded supported limits: limit={MAX_NESTING_LEVELS}"))
}
