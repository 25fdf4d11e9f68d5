//! One node as a state machine without I/O: replicas, group leaders, the router and the control plane agent.
//!
//! A runtime drives a [`Node`] in turns. It passes in every input that is ready, reads its monotonic clock, calls
//! [`Node::finish_turn`], dispatches the [`Output`], and waits for an input or for [`Node::get_next_deadline`].
//!
//! The transport must deliver the frames of one connection in order and at most once. It may lose frames, and then
//! reports a disconnect. The node itself relays frames for peers that cannot reach each other, so the frames between
//! two nodes can overtake each other.

mod bulk;
mod calls;
mod control;
mod delegated_replies;
mod dispatch;
mod expiry;
mod format_versions;
mod groups;
mod history_filter;
mod interface;
mod message;
mod node;
mod peers;
mod preload;
mod queueing_delay;
mod recreated_tables;
mod rollbacks;
mod salvage;
mod shard;
mod slowness;
mod stalls;
mod tasks;
mod write_lookups;

pub use coppicedb_network::ShardMessage;
pub use coppicedb_network::{BatchingConfig, PeerCounters};
pub use coppicedb_replica::summarize_truncated_records;
pub use interface::*;
pub use node::Node;
pub use salvage::Salvage;
pub use shard::{Shard, ShardConfig, combine_restart_checks};
pub use slowness::SharedVerdicts;
