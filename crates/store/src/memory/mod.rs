//! The store in memory with seeded faults, for tests and the simulator.
//!
//! To crash a store, drop it, optionally lose the power, and open it again. Jobs run inline, so `fail_after` is what
//! stops one halfway.

mod damage;
mod directory;
mod disk;
mod workers;

pub use directory::{DirectoryImage, MemoryDirectory, SECTOR_BYTES};
pub use disk::{StoreDisk, StoreDiskImage};
