//! Reads the RocksDB store of an earlier release in ascending key order, without RocksDB. It changes no file.
//!
//! Every release wrote uncompressed tables of RocksDB's format 7, and nothing to RocksDB's own log. A key is the
//! big-endian id of its space, followed by the space's key.

pub mod block;
mod cursor;
mod damage;
mod file;
pub mod footer;
mod hash;
pub(crate) mod manifest;
mod merge;
mod metadata_file;
mod store;
mod tail;

pub(crate) use cursor::Value;
pub(crate) use damage::{DamageLimit, OldDamage};
pub(crate) use file::list_names;
use hash::compute_hash;
pub(crate) use manifest::OldTable;
pub(crate) use merge::{OldEntries, ReleasedBytes};
pub use store::CheckpointCopies;
pub(crate) use store::OldStore;

/// The key of the checkpoint metadata, which sorts after every other key.
const METADATA_KEY: [u8; 8] = u64::MAX.to_be_bytes();
/// The end of the last space. A store can have padding under this key.
pub(crate) const END_KEY: [u8; 24] = {
    let mut key = [0xff; 24];
    key[7] = 0xfe;
    key
};
