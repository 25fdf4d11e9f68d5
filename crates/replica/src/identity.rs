//! Replica ids, log positions and group configurations.
//!
//! Invariant: a replica id is chosen by the node that hosts it, after its state is installed. No message creates a
//! replica under an id that it names, so an empty or old disk cannot take over the promises of an earlier replica.

use coppicedb_protocol::{LogIndex, NodeId, Term};
use serde::{Deserialize, Serialize};

const NONCE_BITS: u32 = 24;
const NONCE_MASK: u32 = (1 << NONCE_BITS) - 1;

/// A Raft id: the node id in the upper 40 bits and a random nonce in the lower 24.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    pub(crate) fn new(node_id: NodeId, nonce: u32) -> Self {
        Self(node_id.0 << NONCE_BITS | u64::from(nonce & NONCE_MASK))
    }

    pub(crate) fn generate(node_id: NodeId, rng: &mut fastrand::Rng) -> Self {
        Self::new(node_id, rng.u32(1..=NONCE_MASK))
    }

    /// Returns the address of a node as a whole, which is no replica's id.
    pub(crate) fn from_node(node_id: NodeId) -> Self {
        Self::new(node_id, 0)
    }

    /// Returns the node that hosts the replica.
    pub fn get_node_id(self) -> NodeId {
        NodeId(self.0 >> NONCE_BITS)
    }

    pub(crate) fn get_nonce(self) -> u32 {
        self.0 as u32 & NONCE_MASK
    }

    pub(crate) fn is_node_address(self) -> bool {
        self.get_nonce() == 0
    }
}

/// Identifies a log entry. Positions are ordered as Raft orders logs in an election.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub term: Term,
    pub index: LogIndex,
}

/// The members of a group. A node hosts at most one of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Configuration {
    /// The index of the entry that holds this configuration.
    pub index: LogIndex,
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
}

impl Configuration {
    pub fn iterate_members(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, id: ReplicaId) -> bool {
        self.iterate_members().any(|member| member == id)
    }

    pub fn find_member(&self, node_id: NodeId) -> Option<ReplicaId> {
        self.iterate_members().find(|member| member.get_node_id() == node_id)
    }

    pub fn is_voter(&self, id: ReplicaId) -> bool {
        self.voters.contains(&id)
    }

    /// Returns whether a majority of the voters satisfies `predicate`.
    pub fn has_quorum(&self, predicate: impl Fn(ReplicaId) -> bool) -> bool {
        self.voters.iter().filter(|&&id| predicate(id)).count() > self.voters.len() / 2
    }

    pub fn remove_member(mut self, id: ReplicaId) -> Self {
        self.voters.retain(|&member| member != id);
        self.learners.retain(|&member| member != id);
        self
    }

    pub fn add_learner(mut self, id: ReplicaId) -> Self {
        self.learners.push(id);
        self
    }

    pub fn promote_learner(self, id: ReplicaId) -> Self {
        let mut configuration = self.remove_member(id);
        configuration.voters.push(id);
        configuration
    }
}

/// A committed log position and the configuration in force there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommittedState {
    pub position: LogPosition,
    pub configuration: Configuration,
}

impl CommittedState {
    /// Returns whether the replica `id`, whose log ends at `last`, is provably not needed.
    ///
    /// A voter's log contains the entry that added it. A committed position at or past the end of that log is therefore
    /// past that entry, and a configuration without the voter there means that it was removed.
    pub fn proves_removal(&self, id: ReplicaId, last: LogPosition) -> bool {
        self.position >= last && !self.configuration.contains(id)
    }
}
