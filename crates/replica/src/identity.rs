//! Replica ids, log positions and group configurations.
//!
//! Invariant: a replica id is chosen by the node that hosts it, after its state is installed. No message creates a
//! replica under an id that it names, so an empty or old disk cannot take over the promises of an earlier replica.

use coppicedb_protocol::{LogIndex, NodeId, Term};
use serde::{Deserialize, Serialize};

const NONCE_BITS: u32 = 24;
const NONCE_MASK: u32 = (1 << NONCE_BITS) - 1;

/// Elections never exhaust the terms of one era.
const TERMS_PER_ERA: Term = 1 << 32;

/// Returns a term above any that an absent member can have reached by elections since `term`.
pub(crate) fn compute_next_era_term(term: Term) -> Term {
    (term / TERMS_PER_ERA + 1) * TERMS_PER_ERA
}

/// Trusted disks never exhaust the eras between two recoveries.
const TERMS_PER_RECOVERY: Term = 1 << 48;

/// Returns a term above any that an absent member can have reached by elections and trusted disks since `term`.
pub(crate) fn compute_recovery_term(term: Term) -> Term {
    (term / TERMS_PER_RECOVERY + 1) * TERMS_PER_RECOVERY
}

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
#[serde(from = "StoredConfiguration", into = "StoredConfiguration")]
pub(crate) struct Configuration {
    /// The index of the entry that holds this configuration.
    pub index: LogIndex,
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
    pub exchange: Option<Exchange>,
}

/// Two voters of which one replaces the other, as a joint consensus: a quorum is a majority of the voters without the
/// one, and of those without the other. The group therefore survives the loss of both, which often share a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Exchange {
    pub outgoing: ReplicaId,
    pub incoming: ReplicaId,
}

/// The encoding of a [`Configuration`]. The two voters of an exchange follow the learners.
#[derive(Serialize, Deserialize)]
struct StoredConfiguration {
    index: LogIndex,
    voters: Vec<ReplicaId>,
    learners_and_exchange: Vec<ReplicaId>,
}

impl From<Configuration> for StoredConfiguration {
    fn from(Configuration { index, voters, mut learners, exchange }: Configuration) -> Self {
        learners.extend(exchange.into_iter().flat_map(|exchange| [exchange.outgoing, exchange.incoming]));
        Self { index, voters, learners_and_exchange: learners }
    }
}

impl From<StoredConfiguration> for Configuration {
    fn from(StoredConfiguration { index, voters, learners_and_exchange }: StoredConfiguration) -> Self {
        match learners_and_exchange[..] {
            [ref learners @ .., outgoing, incoming] if voters.contains(&incoming) => {
                Self { index, voters, learners: learners.to_vec(), exchange: Some(Exchange { outgoing, incoming }) }
            }
            _ => Self { index, voters, learners: learners_and_exchange, exchange: None },
        }
    }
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

    /// Returns whether the voters that satisfy `predicate` are a quorum.
    pub fn has_quorum(&self, predicate: impl Fn(ReplicaId) -> bool) -> bool {
        let has_majority_without = |excluded_id: Option<ReplicaId>| {
            let voters = self.voters.iter().filter(|&&id| Some(id) != excluded_id);
            voters.clone().filter(|&&id| predicate(id)).count() > voters.count() / 2
        };
        match self.exchange {
            Some(Exchange { outgoing, incoming }) => {
                [outgoing, incoming].map(Some).into_iter().all(has_majority_without)
            }
            None => has_majority_without(None),
        }
    }

    /// Returns the step from this configuration towards `next`, which differs in one member. An exchange must end
    /// first, unless `next` lacks one of its voters.
    pub fn step_towards(&self, next: Self) -> Self {
        match self.exchange {
            Some(exchange) if next.contains(exchange.outgoing) && next.contains(exchange.incoming) => {
                Self { exchange: None, ..self.clone() }
            }
            Some(_) => Self { exchange: None, ..next },
            None => next,
        }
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

    /// Starts an exchange if there is a `replaced_voter`.
    pub fn promote_learner(self, id: ReplicaId, replaced_voter: Option<ReplicaId>) -> Self {
        let mut configuration = self.remove_member(id);
        configuration.exchange = replaced_voter.map(|outgoing| Exchange { outgoing, incoming: id });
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
