//! The logic of a data group's leader: the partition tree, item operations, intents, item queues and migration.
//!
//! It performs no I/O and reads no clock. Its memory is derived from the group's store when leadership begins, and runs
//! ahead of the commit index: every answer waits behind a barrier until the state that it came from is committed.

mod change_log;
mod config;
mod expiry;
mod feed;
mod group;
mod inspection;
mod intents;
mod layout;
mod leader;
mod loader;
mod migrated_ranges;
mod migration;
mod operations;
mod queue;
mod queue_rates;
mod retention;
mod retried_writes;
mod salvage;
mod shape;
mod state;
mod tables;
mod timer;
mod tree;
mod versions;

pub use config::{ConflictRule, PartitionConfig, TurnLimit};
pub use expiry::{ExpiryDemand, ExpiryPermit};
pub use layout::{INTENT_LOG as INTENT_LOG_COLUMN, ITEMS as ITEM_COLUMN, STAGED_ITEMS as STAGED_ITEM_COLUMN};
pub use leader::PartitionLeader;
pub use loader::{LoadProgress, PartitionLoader};
pub use migration::{RangeCopy, build_recovery_effects, list_stored_ranges};
pub use retention::RecordIndexSize;
pub use salvage::{
    CommittedPrepares, ResolvedIntents, SalvagedGroup, TokenVerdicts, UndecidedTransaction, list_stored_tokens,
    resolve_intents,
};
pub use state::read_high_water;
