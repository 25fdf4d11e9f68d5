//! The binary encoding of messages and stored records.
//!
//! It has no field names or tags, so the order of fields and of variants is part of a format; see `docs/internals/formats.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The error of [`decode`].
pub type DecodeError = postcard::Error;

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("encoding to memory cannot fail");
}

/// Returns the size of the encoding of `value`.
pub fn get_encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("computing an encoded size cannot fail")
}

/// Returns the encoding of `value` in an allocation of its exact size.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(get_encoded_bytes(value));
    encode_into(value, &mut buffer);
    buffer.into()
}

/// Decodes a value from the start of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes)
}

/// Decodes the records of a bundle; see [`crate::GroupStore::append_record`].
///
/// # Panics
/// If a record is malformed, which is a bug.
pub fn iterate_stored<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| take_stored(&mut bytes)))
}

/// Decodes a record that this program stored under a checksum.
///
/// # Panics
/// If the record is malformed, which is a bug.
pub fn decode_stored<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> T {
    take_stored(&mut bytes)
}

/// Like [`decode_stored`], and advances `bytes` past the record.
pub fn take_stored<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    let (value, remainder) = postcard::take_from_bytes(bytes)
        .unwrap_or_else(|error| panic!("stored {} is malformed: {error}", std::any::type_name::<T>()));
    *bytes = remainder;
    value
}
