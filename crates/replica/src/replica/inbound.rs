//! The checks that a message passes before it reaches Raft.
//!
//! Invariant: a message that relies on what an earlier incarnation of this node stored or requested has no effect on
//! the log or on a vote count, because the disk may have been replaced by an older copy since.

use coppicedb_budget::JobKind;
use coppicedb_protocol::{LogIndex, Term};
use raft::eraftpb::MessageType;

use super::Replica;
use crate::context::{Context, NO_RECORD};
use crate::identity::{CommittedState, ReplicaId};
use crate::leadership::is_acknowledgment_valid;
use crate::message::{Body, RaftBody};

/// A conclusion from a message on which the host must act.
pub(crate) enum Verdict {
    /// This state proves that the replica is not a member.
    Removed(CommittedState),
    /// The disk lacks entries that this node acknowledged.
    DiskContradicted,
    /// The same, found by a replica that is already rejoining.
    DiskOutdated,
}

impl Replica {
    /// `is_current` tells whether the sender addressed this incarnation.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        is_current: bool,
        body: Body,
    ) -> Option<Verdict> {
        match body {
            Body::Raft { term, body } => return self.handle_raft_message(context, from, is_current, term, body),
            Body::Abandoned(state) if self.is_abandoned(&state) => return Some(Verdict::Removed(*state)),
            Body::QueryResponse { nonce, report, .. } if self.is_fence_nonce(nonce) => {
                report.into_iter().for_each(|report| self.handle_fence_report(*report));
            }
            Body::QueryResponse { nonce, report, truncation_floor, is_token_spent, .. }
                if self.leadership.is_none() =>
            {
                self.raise_truncation_floor(truncation_floor);
                if is_token_spent {
                    self.handle_spent_token(from.get_node_id(), nonce);
                }
                return self.handle_report(context, from, nonce, report);
            }
            Body::ResumeToken { value, configuration_index } if is_current => {
                self.hold_resume_token(context, from, value, configuration_index);
            }
            Body::ResumeTokenResponse => _ = context.undelivered_tokens.remove(&(self.core.group_id, from)),
            Body::RepairRequest(request) => self.repair_sender.handle_request(from, *request),
            Body::RepairChunk(chunk) => self.repair_receiver.handle_chunk(&self.core, context, from, chunk),
            // This replica has voted in no later term, which is all that the leader needs to know.
            Body::Confirm { term, round } if !self.is_rejoining() && self.core.raft.term <= term => {
                context.send_message(self.core.get_address(from), Body::ConfirmResponse { term, round }, NO_RECORD);
            }
            Body::ConfirmResponse { .. } if self.leadership.is_none() => _ = self.voter_silence_ticks.insert(from, 0),
            body => {
                if let Some(leadership) = self.leadership.as_mut().filter(|_| is_current) {
                    leadership.handle_response(&mut self.core, context, from, body);
                    self.flush_raft(context);
                }
            }
        }
        None
    }

    fn handle_raft_message(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        is_current: bool,
        term: Term,
        mut body: RaftBody,
    ) -> Option<Verdict> {
        // Raft takes a message of term 0 for a local command.
        let is_malformed = term == 0 || term == Term::MAX || from == self.core.id;
        let is_unsolicited = body.is_response() && !(is_current && self.core.get_configuration().contains(from));
        let last = self.core.get_last_position();
        if self.is_rejoining() || is_malformed || is_unsolicited {
            // The sender can be the only member that a rejoining replica with an old configuration hears of.
            self.query_member(context, from);
            let lacks_entries = matches!(body, RaftBody::Heartbeat { matched_index, .. } if matched_index > last.index);
            return (lacks_entries && !is_malformed && term >= self.core.raft.term).then_some(Verdict::DiskOutdated);
        }
        let is_admitted = match &mut body {
            RaftBody::Append { previous, commit_index, entries } => {
                let size_bytes = entries.iter().map(|entry| entry.payload.len()).sum();
                let is_behind = previous.index.saturating_add(entries.len() as u64) < *commit_index;
                if is_behind && size_bytes > 0 {
                    context.catch_up.charge_entries(&context.config, JobKind::CatchUp, size_bytes, context.now);
                }
                self.admit_entries(context, size_bytes, is_behind)
            }
            RaftBody::AppendResponse { index, rejection_hint } => {
                *index <= last.index
                    && (rejection_hint.is_some() || is_acknowledgment_valid(&self.core, context, from, *index))
            }
            RaftBody::Heartbeat { matched_index, compactable_index, is_needed, .. } => {
                if term >= self.core.raft.term {
                    if self.is_disk_contradicted(context, is_current, *matched_index) {
                        return Some(Verdict::DiskContradicted);
                    }
                    self.compactable_index = *compactable_index;
                    self.set_needed(*is_needed);
                }
                if !is_current {
                    *matched_index = 0;
                }
                true
            }
            RaftBody::Vote { last, .. } => self.is_log_electable(context, *last) && self.admit_candidate(context, from),
            RaftBody::TimeoutNow => context.can_accept_handoff() && self.can_campaign(context),
            RaftBody::HeartbeatResponse { .. } | RaftBody::VoteResponse { .. } => true,
        };
        if is_admitted {
            self.step_raft(context, from, term, body);
        }
        None
    }

    fn is_disk_contradicted(&self, context: &Context, is_current: bool, matched_index: LogIndex) -> bool {
        let last = self.core.get_last_position();
        // A heartbeat from before a rejoin reveals nothing new.
        let is_known = !is_current && (context.has_begun_rejoin || !self.is_log_electable(context, last));
        matched_index > last.index && !is_known
    }

    fn step_raft(&mut self, context: &mut Context, from: ReplicaId, term: Term, body: RaftBody) {
        let mut withholds_entries = false;
        if let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.term == term) {
            leadership.observe_message(&self.core, from, &body);
            // The append after a heartbeat response is also what detects a lost append of a member that lags.
            let is_routine = match body {
                RaftBody::AppendResponse { rejection_hint, .. } => rejection_hint.is_none(),
                RaftBody::HeartbeatResponse { .. } => leadership.is_caught_up(&self.core, from),
                _ => false,
            };
            withholds_entries = is_routine && leadership.can_withhold_entries(&self.core, from);
        }

        let raft = &mut self.core.raft;
        raft.mut_store().withhold_entries(withholds_entries);
        // Only proposals can fail, and no message translates to one.
        let _ = raft.step(body.into_message(from, self.core.id, term));
        raft.mut_store().withhold_entries(false);
        if self.leadership.is_some()
            && let Some(progress) = raft.mut_prs().get_mut(from.0)
        {
            // In raft 0.7, a reordered rejection can move the next index to or below the matched index.
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
        let pre_vote = raft.msgs.iter().find(|reply| reply.msg_type == MessageType::MsgRequestPreVoteResponse);
        let is_pre_vote_granted = pre_vote.map(|reply| !reply.reject);
        self.flush_raft(context);
        match is_pre_vote_granted {
            Some(true) => self.yield_to_pre_candidate(context, from),
            Some(false) => self.expedite_campaign(),
            None => {}
        }
    }
}
