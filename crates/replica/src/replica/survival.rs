//! Restarts a group that has lost its quorum permanently, from one surviving replica.
//!
//! Invariant: one log record commits the survivor's whole log and makes it the only voter, in a term of a later era. No
//! former member can have such a term, so none of them leads it, or passes for a more recent replica.

use coppicedb_protocol::{Effect, SurvivorStatus};
use raft::INVALID_ID;

use super::Replica;
use crate::context::Context;
use crate::identity::{CommittedState, Configuration, compute_next_era_term, compute_recovery_term};
use crate::log::Payload;
use crate::records::Record;

impl Replica {
    pub fn describe_survivor(&self, context: &Context) -> SurvivorStatus {
        let last = self.core.get_last_position();
        let configuration = self.core.get_configuration();
        let can_repair =
            configuration.iterate_members().any(|id| id != self.core.id && !context.cluster.is_removed(id));
        let is_usable = |id| !context.cluster.is_removed(id) && (self.core.is_intact() || can_repair);
        SurvivorStatus {
            last_position: (last.term, last.index),
            member_nodes: self.list_member_nodes(),
            lacks_quorum: !configuration.has_quorum(is_usable),
            is_rejoining: self.is_rejoining(),
            is_intact: self.core.is_intact(),
        }
    }

    /// Its uncommitted entries are kept, because the lost members can have committed them. `effects` follow them.
    pub fn become_sole_voter(&mut self, context: &mut Context, effects: Vec<Effect>) {
        let (group_id, last_index) = (self.core.group_id, self.core.raft.raft_log.last_index());
        let term = compute_recovery_term(self.core.raft.term);
        tracing::warn!(%group_id, last_index, term, "recovering the group from this replica, on an operator's word");
        let configuration =
            Configuration { index: last_index + 2, voters: vec![self.core.id], learners: Vec::new(), exchange: None };
        let mut entries =
            [Payload::Effects(effects), Payload::Configuration(configuration)].map(|body| body.to_entry());
        for (entry, index) in entries.iter_mut().zip(last_index + 1..) {
            (entry.term, entry.index) = (term, index);
        }
        self.core.raft.become_follower(term, INVALID_ID);
        self.core.raft.raft_log.append(&entries);
        self.core.raft.raft_log.commit_to(last_index + 2);
        self.flush_raft(context);
        context.storage.mark_record_unreplicated();
        self.vote_floors.clear();
        let hard_state = self.core.get_hard_state();
        context.append_record(&Record::FinishRejoin { group_id, hard_state, vote_floors: Vec::new() });
        self.reset_election();
    }

    /// Returns whether `state` shows that the group has entered a later era without this replica.
    pub(super) fn is_abandoned(&self, state: &CommittedState) -> bool {
        state.position.term >= compute_next_era_term(self.core.raft.term) && !state.configuration.contains(self.core.id)
    }
}
