//! Converts the RocksDB store of an earlier release into the tables of `coppicedb-store`, while the node is offline.
//!
//! 1. [`inspect_store`] reads and checks the whole old store, and changes nothing.
//! 2. [`choose_retention`] decides from the inspections of all shards whether the old stores can be kept.
//! 3. [`begin_conversion`] exchanges the old store with a directory that earlier releases refuse.
//! 4. A [`Conversion`] copies the entries in steps. A crash resumes after the last committed step.
//!
//! Invariant: a byte of the old store is freed only after its entries were read back from new tables that a durable
//! manifest lists. A key that the old store has lost is reported as damaged by the new one, and the table that has
//! lost it is not freed. Damage that the inspection did not find stops the conversion, until the operator accepts it.

mod base;
mod conversion;
mod directories;
mod inspection;
mod losses;
pub mod old;
mod release;

pub use conversion::Conversion;
pub use directories::{KEPT_DIRECTORY_NAME, StoreState, begin_conversion, detect_state, write_release_guard};
pub use inspection::{Inspection, Retention, choose_retention, inspect_store};

/// The sizes of a conversion.
#[derive(Clone, Debug)]
pub struct ConversionConfig {
    /// A step writes about this much, and no base is larger.
    pub step_bytes: u64,
    /// The lost keys that are reported singly have at most this size. Further ones are reported as ranges.
    pub max_lost_key_bytes: usize,
    /// The settings of the new tables.
    pub store: coppicedb_store::StoreConfig,
}

impl Default for ConversionConfig {
    fn default() -> Self {
        Self { step_bytes: 64 << 20, max_lost_key_bytes: 8 << 20, store: Default::default() }
    }
}
