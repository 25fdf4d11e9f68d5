//! The control plane: the cluster map, the table catalog, placement and administration. It performs no I/O and reads
//! no clock.
//!
//! The [`Controller`] runs on the leader of the controller group and decides with the [`planner`]. An [`Agent`] runs on
//! every node: it joins the cluster, reports, spreads the map and executes admin requests.

mod admin;
mod agent;
mod controller;
mod failure_domains;
mod interface;
mod messages;
#[cfg(feature = "next-version")]
pub mod next_version;
pub mod planner;
mod topology;
mod versioned_map;

pub use admin::blocked_moves::{BlockCause, BlockedMove, MoveKind};
pub use admin::history_conflicts::{HistoryConflict, HistoryConflictKind};
pub use admin::loss_report::{GroupRecovery, ItemKey, RecoveredGroup, UncertainRange};
pub use admin::streams::{StreamArchiveStatus, StreamStatus};
pub use admin::types::*;
pub use agent::{Agent, RollbackConflict};
pub use controller::{Controller, LONG_POLL_TIMEOUT, PlannerConfig};
pub use failure_domains::DomainLevel;
pub use interface::*;
pub use messages::{encode_catalog_request, is_map_request};
