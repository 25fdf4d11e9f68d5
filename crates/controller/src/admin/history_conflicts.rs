//! The entries of a status for nodes that have, or may have, another history than their cluster.

use coppicedb_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// Why a node exchanges no data with its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryConflictKind {
    /// It runs on a copy from when it was a cluster of one node.
    OldCopy,
    /// The controller's map does not descend from the node's, or the cluster was rolled back without it.
    Refused,
    /// It has rebooted, and every node that it knows is down. Or it has an old disk, and the other voters of a group are.
    AwaitingKnownNode,
    /// It was rolled back, with all other voters of a group or under a new `--history`, and the rest of the cluster was not.
    RolledBack,
}

/// A process that exchanges no data with its peers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HistoryConflict {
    pub peer_address: String,
    pub kind: HistoryConflictKind,
    /// Empty unless `kind` is [`HistoryConflictKind::AwaitingKnownNode`].
    pub awaited_nodes: Vec<NodeId>,
    /// The cause and the remedy, for the operator.
    pub message: String,
}
