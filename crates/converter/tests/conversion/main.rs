//! Conversions of the old stores in `tests/stores`, which `crates/disk/tests/conversion.rs` has written.

mod crashes;
mod damage;
mod harness;
mod space;
