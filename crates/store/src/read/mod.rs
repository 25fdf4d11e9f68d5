//! Reads of one store: values in batches, and scans in steps of limited work.
//!
//! Invariant: a read fails if it needs a damaged block, and never continues with an older table instead.

mod cache;
mod cursor;
pub(crate) mod merging;
mod point;
mod scan;

pub use cache::BlockCache;
pub(crate) use point::read_values;
pub use point::{get_values, may_contain, remove_shadowed_keys, start_lookup};
pub use scan::{read_range, scan_extent, scan_step};
