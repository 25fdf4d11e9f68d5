//! Attribute values, decimals, key encoding and expressions.

mod key;

pub use key::{Direction, Key, KeyPosition, KeyRange, TableId, build_key, get_hash_prefix, get_next_key};
