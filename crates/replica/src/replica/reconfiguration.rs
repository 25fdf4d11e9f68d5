//! Translates a [`Configuration`] into the state of the `raft` crate.
//!
//! An exchange is that crate's joint configuration, in which the outgoing voter is to become a learner. It therefore
//! keeps its progress whichever way the exchange ends.

use coppicedb_protocol::LogIndex;
use raft::Changer;
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};

use super::{Core, Replica};
use crate::context::Context;
use crate::identity::{Configuration, Exchange, ReplicaId};
use crate::log::{Payload, is_configuration};

const INVALID_CHANGE_MESSAGE: &str = "a configuration entry changes one member, and may start or end an exchange";

fn build_change(change_type: ConfChangeType, id: ReplicaId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: id.0, ..ConfChangeSingle::default() }
}

impl Configuration {
    pub(crate) fn build_raft_state(&self) -> ConfState {
        let mut state = ConfState::from((self.voters.iter().map(|id| id.0), self.learners.iter().map(|id| id.0)));
        if let Some(Exchange { outgoing, incoming }) = self.exchange {
            state.voters_outgoing = state.voters.iter().copied().filter(|&id| id != incoming.0).collect();
            state.voters.retain(|&id| id != outgoing.0);
            state.learners_next = vec![outgoing.0];
        }
        state
    }

    fn get_membership(&self, id: ReplicaId) -> ConfChangeType {
        if self.is_voter(id) {
            ConfChangeType::AddNode
        } else if self.contains(id) {
            ConfChangeType::AddLearnerNode
        } else {
            ConfChangeType::RemoveNode
        }
    }
}

impl Replica {
    /// Returns whether the entry at `index` holds a configuration that cannot follow the applied one, and then keeps the
    /// replica silent. A rollback of several disks has then given its log the entries of two histories.
    pub(super) fn suspend_at_foreign_entry(&mut self, context: &mut Context, index: LogIndex) -> bool {
        let entry = Some(self.core.get_log().get_entry(index)).filter(|entry| is_configuration(entry));
        let Some(Payload::Configuration(configuration)) = entry.and_then(Payload::from_entry) else { return false };
        let is_foreign = !self.core.is_successor(&configuration);
        if is_foreign && !self.is_suspended() {
            tracing::error!(
                group_id = %self.core.group_id,
                index,
                "the replica is stopped, because its log mixes two histories; empty this node's data directory"
            );
            self.suspend_replica(context);
        }
        is_foreign
    }
}

impl Core {
    fn list_changed_members(&self, configuration: &Configuration) -> Vec<ReplicaId> {
        let previous = self.get_configuration();
        let former_ids = previous.iterate_members().filter(|&id| !configuration.contains(id));
        let ids = configuration.iterate_members().chain(former_ids);
        ids.filter(|&id| previous.get_membership(id) != configuration.get_membership(id)).collect()
    }

    fn is_successor(&self, configuration: &Configuration) -> bool {
        // A new member applies a recovery too, if its snapshot was exported before that.
        let is_recovery = configuration.iterate_members().count() == 1;
        self.list_changed_members(configuration).len() <= 1 || is_recovery
    }

    /// Switches to `configuration`, which is a successor of the current one, or the sole voter of a recovery.
    pub(super) fn switch_configuration(&mut self, configuration: Configuration) {
        if let Some(exchange) = self.get_configuration().exchange {
            self.end_exchange(exchange).expect(INVALID_CHANGE_MESSAGE);
        }
        assert!(self.is_successor(&configuration), "{INVALID_CHANGE_MESSAGE}");
        let mut changed_ids = self.list_changed_members(&configuration);
        let changed_id = changed_ids.pop();
        for id in changed_ids {
            self.change_member(configuration.get_membership(id), id).expect(INVALID_CHANGE_MESSAGE);
        }
        let mut change = ConfChangeV2::default();
        // The default change is ignored, whereas an empty list would leave a joint configuration.
        change
            .changes
            .push(changed_id.map(|id| build_change(configuration.get_membership(id), id)).unwrap_or_default());
        if let Some(exchange) = configuration.exchange {
            change.changes.push(build_change(ConfChangeType::AddLearnerNode, exchange.outgoing));
            change.transition = ConfChangeTransition::Explicit;
        }
        self.raft.mut_store().configuration = configuration;
        self.raft.apply_conf_change(&change).expect(INVALID_CHANGE_MESSAGE);
    }

    /// Makes both sides of `exchange` ordinary voters. `apply_conf_change` could commit under the intermediate state.
    fn end_exchange(&mut self, exchange: Exchange) -> raft::Result<()> {
        let last_index = self.raft.raft_log.last_index();
        let (state, changes) = Changer::new(self.raft.prs()).leave_joint()?;
        self.raft.mut_prs().apply_conf(state, changes, last_index);
        self.change_member(ConfChangeType::AddNode, exchange.outgoing)
    }

    /// Takes an intermediate step, under which nothing commits.
    fn change_member(&mut self, change_type: ConfChangeType, id: ReplicaId) -> raft::Result<()> {
        let last_index = self.raft.raft_log.last_index();
        let (state, changes) = Changer::new(self.raft.prs()).simple(&[build_change(change_type, id)])?;
        self.raft.mut_prs().apply_conf(state, changes, last_index);
        Ok(())
    }
}
