//! The checkpointed key-value data of one shard, as immutable sorted table files and a manifest that lists them.
//!
//! The crate has no thread, no clock and no system call. It reaches the disk through a [`Directory`], and its
//! background work advances in bounded steps when the owner calls it, so the simulator runs the same code as a server.

#![forbid(unsafe_code)]

mod config;
pub mod directory;
mod engine;
mod error;
mod layout;
pub mod manifest;
pub mod memory;
pub mod merge;
pub mod read;
pub mod table;

pub use config::{Compression, StoreConfig};
pub use directory::Directory;
pub use engine::contents::{join_space, split_space};
pub use engine::{MemoryLimits, Merge, MergeStep, RepairStep, Scheduler, Scrubber, StoreEngine, StoreSet, TableTotals};
pub use error::StoreError;
pub use layout::StoreLayout;
