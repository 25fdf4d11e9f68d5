//! Lets the last participant of an attempt commit its keys in the log entry of its prepare, so that a contended item is
//! not locked for a round (`journal/decisions/1131-delegated-commits.md`).
//!
//! Invariants: the commit is delegated only while every other key, including the ledger key, is prepared and no vote was
//! lost. From then on the attempt commits if the delegated keys are prepared, since no recoverer then proposes an abort.
//! The coordinator proposes one only after a probe has fenced one of those keys.

use super::{Coordinator, KeyState};
use crate::operation::{Step, Transition, convert_error};
use coppicedb_protocol::{GroupError, GroupId, GroupRequest, GroupResponse, GroupResult, Keys, Verdict};

pub(super) enum Delegation {
    /// Has the groups that have asked for it, each with the keys of its queued prepare.
    Possible(Vec<(GroupId, Keys)>),
    /// A vote was lost first, so an abort is proposed.
    Excluded,
    Sent,
    /// It was sent, and then a vote was lost.
    Probing,
}

impl Default for Delegation {
    fn default() -> Self {
        Self::Possible(Vec::new())
    }
}

impl Delegation {
    pub(super) fn is_probing(&self) -> bool {
        matches!(self, Self::Probing)
    }

    /// Returns whether the commit was delegated.
    pub(super) fn record_lost_vote(&mut self) -> bool {
        *self = if matches!(self, Self::Sent | Self::Probing) { Self::Probing } else { Self::Excluded };
        self.is_probing()
    }
}

impl Coordinator {
    /// Delegates the commit to `group_id` once every key but `keys` is prepared.
    pub fn handle_delegation_query(&mut self, step: &mut Step<'_>, group_id: GroupId, keys: Keys) {
        if let Delegation::Possible(queries) = &mut self.delegation {
            queries.push((group_id, keys));
            self.delegate_commit(step);
        }
    }

    /// Answers the query for exactly the keys whose votes are outstanding, if there is one and all votes so far are yes.
    pub(super) fn delegate_commit(&mut self, step: &mut Step<'_>) {
        let Delegation::Possible(queries) = &self.delegation else { return };
        if queries.is_empty() || self.key_states.contains(&KeyState::Released) {
            return;
        }
        // A prepare has its keys in the order of the transaction.
        let keys = self.select_keys(|state| state == KeyState::Pending);
        if let Some(&(group_id, _)) = queries.iter().rfind(|(_, queried_keys)| *queried_keys == keys) {
            self.delegation = Delegation::Sent;
            let request = GroupRequest::DelegateCommit { attempt: self.attempt, keys, timestamp: self.timestamp };
            step.send_detached(Some(group_id), request);
        }
    }

    /// Finds out whether the delegated data keys are prepared, and fences them otherwise.
    pub(super) fn probe_pending_keys(&mut self, step: &mut Step<'_>) {
        let mut keys = self.select_keys(|state| state == KeyState::Pending);
        keys.retain(|key| *key != self.transaction.ledger_key);
        self.pending_key_count = keys.len();
        if keys.is_empty() {
            self.propose_verdict(step, Verdict::Commit(self.timestamp));
        } else {
            self.start_decision_phase(step, GroupRequest::Probe { attempt: self.attempt, keys });
        }
    }

    pub(super) fn handle_probe_result(&mut self, step: &mut Step<'_>, keys: &Keys, result: GroupResult) -> Transition {
        match result {
            Ok(GroupResponse::Probed(Some(vote))) => {
                self.timestamp = self.timestamp.max(vote);
                self.pending_key_count -= keys.len();
                if self.pending_key_count == 0 {
                    self.propose_verdict(step, Verdict::Commit(self.timestamp));
                }
            }
            // A group drops a table only when it has no intent on it.
            Ok(GroupResponse::Probed(None)) | Err(GroupError::TableDropped) => {
                self.propose_verdict(step, Verdict::Abort)
            }
            _ => return Transition::Respond(Err(convert_error(&GroupError::Unknown, true))),
        }
        Transition::Continue
    }
}
