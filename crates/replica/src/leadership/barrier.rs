//! Commit barriers and the confirmation of leadership.
//!
//! Invariant: a confirmation consists of a quorum of voters, each of which had not voted in a later term at some time
//! after the request arrived. No other leader can have committed an entry before that arrival. No clock is involved.

use coppicedb_protocol::{Barrier, LogIndex, Term};
use serde::{Deserialize, Serialize};

use super::Leadership;
use crate::identity::ReplicaId;
use crate::replica::Core;

/// A registered [`Barrier`]. It holds no resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BarrierToken {
    term: Term,
    index: LogIndex,
    /// The first confirmation round that starts after the registration, or 0 if none is needed.
    round: u64,
    /// The first entry that is proposed after the registration.
    confirming_index: LogIndex,
}

impl BarrierToken {
    pub(crate) const NEVER_PASSED: Self = Self { term: Term::MAX, index: 0, round: 0, confirming_index: 0 };
    const ALWAYS_PASSED: Self = Self { term: 0, ..Self::NEVER_PASSED };

    /// Returns the index of the entry of `term` whose commit alone passes the barrier.
    pub(super) fn get_sufficient_index(self, term: Term) -> Option<LogIndex> {
        (self.term == term && self.round == 0).then_some(self.index)
    }
}

/// A replica's statement of its term at some time after a client's request arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermConfirmation {
    /// The replica.
    pub replica_id: ReplicaId,
    /// Its term.
    pub term: Term,
    pub(crate) generation: crate::message::Generation,
}

/// The progress of a replica's most recent leadership.
#[derive(Default)]
pub(crate) struct BarrierProgress {
    term: Term,
    commit_index: LogIndex,
    confirmed_round: u64,
    has_changed: bool,
}

impl BarrierProgress {
    pub fn is_passed(&self, token: BarrierToken) -> bool {
        token == BarrierToken::ALWAYS_PASSED
            || (token.term == self.term
                && token.index <= self.commit_index
                && (token.round <= self.confirmed_round || token.confirming_index <= self.commit_index))
    }

    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }
}

impl Leadership {
    pub fn register_barrier(&mut self, core: &Core, barrier: Barrier) -> BarrierToken {
        if barrier.index == 0 && !barrier.needs_confirmation {
            return BarrierToken::ALWAYS_PASSED;
        }
        let confirming_index = core.raft.raft_log.last_index() + 1;
        let waits_for_open_batch = barrier.index >= confirming_index;
        let needs_round =
            barrier.needs_confirmation && !waits_for_open_batch && core.get_configuration().voters.len() > 1;
        self.is_batch_urgent |= waits_for_open_batch && !barrier.is_lazy;
        self.is_round_needed |= needs_round;
        if waits_for_open_batch && barrier.needs_broadcast {
            self.request_broadcast();
        }
        let round = if needs_round { self.round + 1 } else { 0 };
        BarrierToken { term: self.term, index: barrier.index, round, confirming_index }
    }

    pub fn is_confirmed_by(&self, core: &Core, confirmation: TermConfirmation) -> bool {
        confirmation.term == self.term
            && core.get_configuration().has_quorum(|id| id == core.id || id == confirmation.replica_id)
    }

    /// Returns the last round that a quorum of the current voters has answered.
    pub(super) fn get_confirmed_round(&self, core: &Core) -> u64 {
        let get_round = |id| self.find_member(id).map_or(self.round, |member| member.confirmed_round);
        let configuration = core.get_configuration();
        let rounds = configuration.voters.iter().map(|&id| get_round(id));
        rounds.filter(|&round| configuration.has_quorum(|id| get_round(id) >= round)).max().unwrap_or(0)
    }

    pub fn update_barrier_progress(&self, core: &Core, progress: &mut BarrierProgress) {
        if !self.is_serving {
            return;
        }
        if progress.term != self.term {
            *progress = BarrierProgress { term: self.term, ..BarrierProgress::default() };
        }
        let commit_index = core.raft.raft_log.committed;
        let mut confirmed_round = progress.confirmed_round;
        if confirmed_round < self.round {
            confirmed_round = confirmed_round.max(self.get_confirmed_round(core));
        }
        progress.has_changed |= (commit_index, confirmed_round) != (progress.commit_index, progress.confirmed_round);
        progress.commit_index = commit_index;
        progress.confirmed_round = confirmed_round;
    }
}
