//! Conversions of the old stores in `tests/stores`, which `crates/rocksdb/tests/conversion.rs` has written.

mod crashes;
mod damage;
mod harness;
mod space;
