//! Resume tokens, with which one member vouches for the disk of another that has stopped cleanly.
//!
//! The issuer syncs a random token after its last vote, acknowledgment and confirmation, and gives it to one holder,
//! which keeps it in memory. With more than three voters, further holders get one each, and all must be spent. See
//! `journal/decisions/850-resume-tokens.md`.
//!
//! Invariant: while a holder has an unspent token, no copy of the issuer's disk has made a promise since the token.
//! Any copy must first rejoin, and so query the holder, which spends or discards the token. No quorum exists without
//! the issuer and its holders, so these are still members unless one of them has seen another configuration.
//!
//! The exception is a holder that a rejoin skips, because it was removed or the disk was trusted without it. The token's
//! lifetime bounds that case: afterwards, the holder spends it only after a further update of the controller, which would
//! show its removal.

use coppicedb_protocol::{LogIndex, MonotonicTime, NodeId};
use raft::INVALID_ID;
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::context::{Context, NO_RECORD};
use crate::identity::ReplicaId;
use crate::message::Body;

/// Earlier releases know only one holder for each replica.
const SHARED_TOKENS_FORMAT_VERSION: u32 = 10;

/// With fewer voters, one holder suffices.
const MIN_SHARING_VOTER_COUNT: usize = 5;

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
    expires_at: MonotonicTime,
    /// The nonce of the only rejoin that can spend it, and the time of that rejoin's first query.
    claim: Option<(u64, MonotonicTime)>,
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

    /// Pings the other voters of a large group. A follower would not know otherwise which of them are live, nor the
    /// incarnations to which its tokens must be addressed.
    pub(super) fn ping_token_holders(&mut self, context: &mut Context) {
        self.voter_silence_ticks.retain(|_, ticks| {
            *ticks += 1;
            *ticks <= context.election_ticks / 2
        });
        let voters = &self.core.get_configuration().voters;
        if voters.len() >= MIN_SHARING_VOTER_COUNT && self.core.raft.leader_id != INVALID_ID {
            for &id in voters.iter().filter(|&&id| id != self.core.id) {
                let body = Body::Confirm { term: self.core.raft.term, round: 0 };
                context.send_message(self.core.get_address(id), body, NO_RECORD);
            }
        }
    }

    /// Returns voters that are likely to be live, and without which and this replica no quorum exists.
    fn choose_token_holders(&self, context: &Context) -> Option<Vec<ReplicaId>> {
        let (issuer, configuration) = (self.core.id, self.core.get_configuration());
        let mut holders = vec![self.choose_token_holder()?];
        let is_live = |id: ReplicaId| match &self.leadership {
            Some(leadership) => leadership.is_live(&self.core, id),
            None => self.voter_silence_ticks.contains_key(&id),
        };
        let can_share = context.storage.get_format_versions().active >= SHARED_TOKENS_FORMAT_VERSION;
        while configuration.has_quorum(|id| id != issuer && !holders.contains(&id)) {
            let mut candidates = configuration.voters.iter().copied().filter(|&id| id != issuer && is_live(id));
            holders.push(candidates.find(|id| can_share && !holders.contains(id))?);
        }
        Some(holders)
    }

    /// Creates the tokens, if members can hold them, and then makes no further promise in this process.
    pub fn issue_resume_tokens(&mut self, context: &mut Context) -> Vec<ResumeToken> {
        let can_issue = !self.is_rejoining() && self.get_settled_configuration_index().is_some();
        let Some(holders) = self.choose_token_holders(context).filter(|_| can_issue) else { return Vec::new() };
        self.suspend_replica(context);
        let issuer = self.core.id;
        let create_token = |holder| ResumeToken { issuer, holder, value: context.rng.u64(..) };
        self.resume_tokens = holders.into_iter().map(create_token).collect();
        self.resume_tokens.clone()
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
            let expires_at = context.get_input_time() + context.config.resume_token_lifetime;
            let token = HeldToken { issuer, value, configuration_index, expires_at, claim: None };
            self.held_tokens.insert(issuer.get_node_id(), token);
        }
        context.send_message(self.core.get_address(issuer), Body::ResumeTokenResponse, NO_RECORD);
    }

    /// Returns the value that the queries of a rejoin present to `node_id`.
    pub(super) fn get_token_value(&self, node_id: NodeId) -> Option<u64> {
        self.resume_tokens.iter().find(|token| token.holder.get_node_id() == node_id).map(|token| token.value)
    }

    /// Returns whether the query with `nonce` spends the token of `sender`. Any other query of its node discards it.
    pub fn spend_resume_token(&mut self, context: &Context, sender: ReplicaId, nonce: u64, value: Option<u64>) -> bool {
        let Some(token) = self.held_tokens.remove(&sender.get_node_id()) else { return false };
        let (rejoin_nonce, claimed_at) = token.claim.unwrap_or((nonce, context.get_input_time()));
        let is_valid = (token.issuer, Some(token.value)) == (sender, value)
            && rejoin_nonce == nonce
            && self.get_settled_configuration_index() == Some(token.configuration_index);
        if is_valid {
            self.held_tokens.insert(sender.get_node_id(), HeldToken { claim: Some((nonce, claimed_at)), ..token });
        }
        let is_confirmed_member = context.cluster.confirmed_at.is_some_and(|time| time > claimed_at)
            && !context.cluster.is_removed(self.core.id);
        is_valid && (claimed_at < token.expires_at || is_confirmed_member)
    }
}
