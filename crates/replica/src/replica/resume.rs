//! Resume tokens, with which one member vouches for the disk of another that has stopped cleanly.
//!
//! The issuer syncs a random token after its last vote, acknowledgment and confirmation, and gives it to one holder,
//! which keeps it in memory. See `journal/decisions/850-resume-tokens.md`.
//!
//! Invariant: while a holder has an unspent token, no copy of the issuer's disk has made a promise since the token.
//! Any copy must first rejoin, and so query the holder, which spends or discards the token. No quorum exists without
//! the two, so the holder is still a member unless it has seen another configuration.

use coppicedb_protocol::{LogIndex, NodeId};
use raft::INVALID_ID;
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::context::{Context, NO_RECORD};
use crate::identity::ReplicaId;
use crate::message::Body;

/// A token at its issuer. It is stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ResumeToken {
    pub issuer: ReplicaId,
    pub holder: ReplicaId,
    pub value: u64,
}

/// A token at its holder. It is not stored, so no restored disk can vouch for another.
pub(super) struct HeldToken {
    issuer: ReplicaId,
    value: u64,
    /// The index of the issuer's configuration.
    configuration_index: LogIndex,
    /// The nonce of the rejoin that has spent it.
    rejoin_nonce: Option<u64>,
}

impl Replica {
    /// Returns the index of the configuration, unless the log has a later one that is not applied.
    fn get_settled_configuration_index(&self) -> Option<LogIndex> {
        let mut later_configurations =
            self.core.get_log().iterate_configurations_after(self.core.raft.raft_log.applied);
        later_configurations.next().is_none().then_some(self.core.get_configuration().index)
    }

    /// Returns the other voter that is most likely to be live.
    fn choose_token_holder(&self) -> Option<ReplicaId> {
        let (core, raft) = (&self.core, &self.core.raft);
        let mut voters = core.get_configuration().voters.iter().copied().filter(|&id| id != core.id);
        match &self.leadership {
            Some(leadership) => voters.find(|&id| leadership.is_live(core, id)),
            // The election after a handoff can still be running.
            None if raft.leader_id == INVALID_ID => voters.find(|id| id.0 == raft.vote),
            None => voters.find(|id| id.0 == raft.leader_id),
        }
    }

    /// Creates a token, if a member can hold one, and then makes no further promise in this process.
    pub fn issue_resume_token(&mut self, context: &mut Context) -> Option<ResumeToken> {
        let (issuer, holder) = (self.core.id, self.choose_token_holder()?);
        let configuration = self.core.get_configuration();
        let has_quorum_of_others = configuration.has_quorum(|id| id != issuer && id != holder);
        if self.is_rejoining() || has_quorum_of_others || self.get_settled_configuration_index().is_none() {
            return None;
        }
        self.suspend_replica(context);
        self.resume_token = Some(ResumeToken { issuer, holder, value: context.rng.u64(..) });
        self.resume_token
    }

    /// Sends `token` once it is synced. It is sent only once, so that no second process of the holder gets it.
    pub fn offer_resume_token(&self, context: &mut Context, token: ResumeToken) {
        let body = Body::ResumeToken { value: token.value, configuration_index: self.core.get_configuration().index };
        context.send_durably(self.core.get_address(token.holder), body);
    }

    pub(super) fn hold_resume_token(
        &mut self,
        context: &mut Context,
        issuer: ReplicaId,
        value: u64,
        configuration_index: LogIndex,
    ) {
        // A log that is behind a vote floor can have forgotten a configuration.
        if !self.is_rejoining() && self.is_log_electable(context, self.core.get_last_position()) {
            let token = HeldToken { issuer, value, configuration_index, rejoin_nonce: None };
            self.held_tokens.insert(issuer.get_node_id(), token);
        }
        context.send_message(self.core.get_address(issuer), Body::ResumeTokenResponse, NO_RECORD);
    }

    /// Returns the value that the queries of a rejoin present to `node_id`.
    pub(super) fn get_token_value(&self, node_id: NodeId) -> Option<u64> {
        self.resume_token.filter(|token| token.holder.get_node_id() == node_id).map(|token| token.value)
    }

    /// Returns whether the query with `nonce` spends the token of `sender`. Any other query of its node discards it.
    pub fn spend_resume_token(&mut self, sender: ReplicaId, nonce: u64, value: Option<u64>) -> bool {
        let Some(token) = self.held_tokens.remove(&sender.get_node_id()) else { return false };
        let is_valid = (token.issuer, Some(token.value)) == (sender, value)
            && token.rejoin_nonce.is_none_or(|rejoin_nonce| rejoin_nonce == nonce)
            && self.get_settled_configuration_index() == Some(token.configuration_index);
        if is_valid {
            self.held_tokens.insert(sender.get_node_id(), HeldToken { rejoin_nonce: Some(nonce), ..token });
        }
        is_valid
    }
}
