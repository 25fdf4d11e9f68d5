//! What a host reports about its replicas.

use coppicedb_protocol::{LogIndex, NodeId, Term};
use serde::{Deserialize, Serialize};

/// The role of a replica in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It won the election of its term.
    Leader,
    /// It is campaigning.
    Candidate,
    /// It votes and acknowledges entries.
    Follower,
    /// Its configuration does not name it as a voter.
    Learner,
    /// Its disk may be old, so it waits for reports from the other members.
    Rejoining,
}

/// One replica's view of its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The role of the local replica.
    pub role: Role,
    /// Its term.
    pub term: Term,
    /// The node of the leader, if one is known.
    pub leader: Option<NodeId>,
    /// The nodes of the voters, with the leader first.
    pub voters: Vec<NodeId>,
    /// The outgoing and the incoming voter of a joint consensus. A quorum is then a majority without each of them.
    pub exchanged_voters: Option<[NodeId; 2]>,
    /// The nodes of the learners.
    pub learners: Vec<NodeId>,
    /// The voters that answer the leader, itself included. Empty on other replicas.
    pub live_voters: Vec<NodeId>,
    /// The live voters that have no lost key and lag by at most an election timeout. Empty on other replicas.
    pub intact_voters: Vec<NodeId>,
    /// The live voters whose disks are full. Empty on other replicas.
    pub full_voters: Vec<NodeId>,
    /// The live voters that lag by at most two heartbeat intervals. Empty on other replicas.
    pub caught_up_voters: Vec<NodeId>,
    /// The highest index in the local log.
    pub last_index: LogIndex,
    /// The highest index that is known to be committed.
    pub commit_index: LogIndex,
    /// The replica leads, and has logged a configuration that it has yet to apply.
    #[serde(skip)]
    pub has_pending_configuration: bool,
    /// The nodes whose reports a rejoining replica waits for, or whose log it then needs before it can elect a leader.
    pub awaited_nodes: Vec<NodeId>,
}

/// Counters since the host was opened, and current sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplicaStatistics {
    /// Entries that leaders on this node proposed.
    pub proposed_entry_count: u64,
    /// The size of the largest of those entries.
    pub largest_entry_bytes: usize,
    /// The most unapplied writes that the leader of a data group has had.
    pub largest_unapplied_bytes: usize,
    /// Rounds of leadership confirmation that they started.
    pub confirmation_round_count: u64,
    /// Entries and confirmation rounds that were sent to every follower because the first ones were late.
    pub late_quorum_count: u64,
    /// Entries that went first to the follower that [`crate::ReplicaHost::prefer_follower`] named.
    pub preferred_follower_count: u64,
    /// Elections that they won.
    pub won_election_count: u64,
    /// Leader transfers that they started.
    pub transfer_count: u64,
    /// Leaderships that they lost without a transfer, and had won since another such loss a short time before.
    pub repeated_deposition_count: u64,
    /// Bytes of the snapshots that they sent.
    pub sent_snapshot_bytes: u64,
    /// Snapshots that this node installed.
    pub installed_snapshot_count: u64,
    /// Replicas with lost keys, at the last tick.
    pub incomplete_replica_count: u64,
    /// Key and value bytes that its replicas copied in place of lost ones.
    pub repaired_bytes: u64,
    /// Times that a replica regained its last lost key.
    pub finished_repair_count: u64,
    /// Rejoins that its replicas finished.
    pub finished_rejoin_count: u64,
    /// Those of them that a resume token ended.
    pub resumed_replica_count: u64,
    /// Times that a peer knew of a newer copy of the data directory.
    pub superseded_count: u64,
    /// Memory of log entries at the last tick.
    pub log_bytes: u64,
    /// Disk space of the entries that are kept for lagging members, at the last tick.
    pub spilled_bytes: u64,
    /// Bytes of those entries that leaders on this node sent.
    pub sent_spilled_bytes: u64,
    /// Files of those entries that were missing or damaged when they were read.
    pub failed_spill_read_count: u64,
}
