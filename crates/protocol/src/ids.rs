//! Identifiers.

use crate::Timestamp;
use serde::{Deserialize, Serialize};
use std::{fmt, sync::Arc};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($type:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $type);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// Identifies a data directory. It is random, not zero and below 2^40. An emptied directory gets a new one.
    NodeId(u64)
}
define_id! {
    /// Identifies a replica group. An id is never reused.
    GroupId(u32)
}
define_id! {
    /// Identifies a leaf or a forwarder. It is below 2^53, so JSON readers keep it exact. Its range never changes.
    PartitionId(u64)
}

impl GroupId {
    /// The group that owns the cluster map. It hosts no partitions.
    pub const CONTROLLER: Self = Self(0);
}

/// A position in a group's Raft log.
pub type LogIndex = u64;

/// A Raft term.
pub type Term = u64;

/// The `HOST:PORT` on which a node accepts peer connections.
pub type PeerAddress = Arc<str>;

/// A cluster-wide unique timestamp. It identifies one attempt of a transaction, and the first attempt's id is the
/// transaction's priority: lower is older.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// A reading of the coordinator's hybrid clock.
    pub time: Timestamp,
    /// The coordinator.
    pub node_id: NodeId,
}
