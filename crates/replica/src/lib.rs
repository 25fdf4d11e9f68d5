//! Raft groups that replicate key-value effects. Performs no I/O and reads no clock.
//!
//! A [`ReplicaHost`] owns a node's storage and all of its replicas. The node drives it in turns:
//!
//! 1. Pass in the inputs: peer messages, lost peers, storage events and placements.
//! 2. Run leader logic on [`ReplicaHost::get_leader_store`], and register a barrier for each output.
//! 3. Call [`ReplicaHost::finish_turn`], send its messages, and start the storage's log and checkpoint jobs.
//! 4. Handle every [`ReplicaHost::poll_event`] before using a leader store again.
//! 5. Wait for an input or for [`ReplicaHost::get_next_deadline`].

mod checksum;
mod config;
mod context;
mod host;
mod identity;
mod leadership;
mod log;
mod lost_ranges;
mod message;
mod records;
mod replica;
mod salvage;
mod spaces;
mod spilled_log;
mod status;

pub use checksum::ChecksumState;
pub use config::ReplicaConfig;
pub use host::{DiskObjection, ReplicaEvent, ReplicaHost};
pub use identity::ReplicaId;
pub use leadership::{BarrierToken, CommitCondition, ConditionState, LeaderStore, TermConfirmation};
pub use message::ReplicaMessage;
pub use records::summarize_truncated_records;
pub use salvage::{SalvagedReplica, SalvagedStore};
pub use status::{GroupStatus, ReplicaStatistics, Role};
