//! The jobs that write tables: checkpoints, and the merges that keep reads cheap and free disk space.
//!
//! Invariant: a merge takes tables that are adjacent in age, and changes the result of no read. Only a merge that
//! includes the base of its slice drops tombstones and range deletions.

mod checkpoint;
mod estimate;
mod job;
mod plan;
mod policy;

pub use checkpoint::{StoreChanges, compute_sample_stride, write_checkpoint_table};
pub(crate) use estimate::StoreEstimate;
pub use job::{MergeJob, MergeResult};
pub use plan::MergePlan;
pub use policy::{MergeBacklog, MergeConditions, choose_merge, measure_backlog};
