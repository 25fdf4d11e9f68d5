//! Lifts the fences of [`crate::ReplicaHost::trust_disk`] once the fenced members have shown that they are needless.
//!
//! If the operator was wrong, a fenced member has committed entries that the group has replaced, and its Raft
//! acknowledges them without comparing their terms. A leader therefore sends it entries and snapshots, which it accepts
//! only where they fit, but counts none of its acknowledgments.
//!
//! Invariant: a replica lifts its fences only after every fenced member has reported, under a nonce from after the latest
//! fence, this replica's term and a log that is a prefix of this replica's. No such member then has an entry that the
//! trusted disk has forgotten and this replica lacks, and none leads a later term from which it could get one. A member of a
//! removed node delays only the end of its own fence. It is still asked, because the group can need it for its quorum.
//!
//! A leader that was elected after its latest fence need not wait for a silent member, once a quorum has an entry of its term.
//! Every later leader has that entry, so a member that has made such a report can no longer receive a forgotten one.
//!
//! A fenced member can lead too, so its queries name the other fenced members until it has reported. It fences them first.
//! It gets no vote before that report, and every quorum has a replica with the fences, so no leader lacks them.

use std::collections::BTreeMap;

use coppicedb_protocol::NodeId;
use raft::ProgressState;

use super::Replica;
use crate::context::{Context, NO_RECORD};
use crate::identity::{LogPosition, ReplicaId};
use crate::message::{Body, Query, Report};

/// The queries that a replica sends to the members that it has fenced.
pub(super) struct FenceCheck {
    nonce: u64,
    reports: BTreeMap<ReplicaId, Report>,
}

impl Replica {
    /// Discards the reports that precede a new fence.
    pub fn restart_fence_check(&mut self) {
        self.fence_check = None;
        if let Some(leadership) = &mut self.leadership {
            leadership.precedes_fence = true;
        }
    }

    /// Returns the fenced members of the applied configuration and of all later ones.
    fn list_fenced_members(&self, context: &Context) -> Vec<ReplicaId> {
        let later_configurations = self.core.get_log().iterate_configurations_after(self.core.raft.raft_log.applied);
        let mut ids: Vec<_> = self.core.get_configuration().iterate_members().collect();
        later_configurations.for_each(|configuration| ids.extend(configuration.iterate_members()));
        ids.retain(|&id| id != self.core.id && context.is_fenced(self.core.group_id, id));
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Returns whether the log that ends at `last` is a prefix of this one.
    fn has_log_prefix(&self, last: LogPosition) -> bool {
        let own_last = self.core.get_last_position();
        (last.term == own_last.term && last.index <= own_last.index)
            || (last.index >= self.core.get_log().get_base_index()
                && self.core.raft.raft_log.match_term(last.index, last.term))
    }

    /// Returns whether this replica has led since its latest fence, and a quorum has an entry of its term. A fenced member
    /// counts by its report, and only if it `is_verified`.
    fn has_quorum_in_own_term(&self, context: &Context, is_verified: impl Fn(&ReplicaId) -> bool) -> bool {
        let raft = &self.core.raft;
        let is_in_term = |index| raft.raft_log.match_term(index, raft.term);
        let has_entry = |id: ReplicaId| {
            if id == self.core.id {
                is_in_term(raft.raft_log.persisted)
            } else if context.is_fenced(self.core.group_id, id) {
                let report = self.fence_check.as_ref().and_then(|check| check.reports.get(&id));
                is_verified(&id) && report.is_some_and(|report| report.last.term == raft.term)
            } else {
                raft.prs().get(id.0).is_some_and(|progress| is_in_term(progress.matched))
            }
        };
        self.leadership.as_ref().is_some_and(|leadership| !leadership.precedes_fence)
            && self.core.get_configuration().has_quorum(has_entry)
    }

    /// Returns the members whose fences can be lifted, or else asks them again. Call it at each tick.
    pub fn check_fences(&mut self, context: &mut Context) -> Vec<ReplicaId> {
        let ids = self.list_fenced_members(context);
        if self.is_rejoining() {
            self.fence_check = None;
            return Vec::new();
        }
        let is_verified = |id: &ReplicaId| {
            let report = self.fence_check.as_ref().and_then(|check| check.reports.get(id));
            report.is_some_and(|report| report.term == self.core.raft.term && self.has_log_prefix(report.last))
        };
        // Before that, this replica's log can end with entries that the leader of its term is about to replace.
        let follows_leader = self.core.get_last_position().term == self.core.raft.term;
        let are_others_verified = ids.iter().all(|id| is_verified(id) || context.cluster.is_removed(*id));
        let verified_ids = Vec::from_iter(ids.iter().copied().filter(is_verified));
        let can_lift = (follows_leader && are_others_verified) || self.has_quorum_in_own_term(context, is_verified);
        if can_lift && !verified_ids.is_empty() {
            self.fence_check = None;
            return verified_ids;
        }
        ids.into_iter().for_each(|id| self.query_fenced_member(context, id));
        Vec::new()
    }

    /// Returns the fences that `id` has yet to confirm by a report. This replica's log can lack the addition of their members.
    fn list_unconfirmed_fences(&self, context: &Context, id: ReplicaId) -> Vec<ReplicaId> {
        let has_reported = self.fence_check.as_ref().is_some_and(|check| check.reports.contains_key(&id));
        context.iterate_fences(self.core.group_id).filter(|&other_id| !has_reported && other_id != id).collect()
    }

    fn query_fenced_member(&mut self, context: &mut Context, id: ReplicaId) {
        let absent_ids = self.list_unconfirmed_fences(context, id);
        let create_check = || FenceCheck { nonce: context.rng.u64(1..), reports: BTreeMap::new() };
        let query =
            Query { nonce: self.fence_check.get_or_insert_with(create_check).nonce, absent_ids, resume_token: None };
        context.send_message(self.core.get_address(id), Body::Query(Box::new(query)), NO_RECORD);
    }

    /// Returns whether `candidate` may get a vote. Otherwise it is fenced and can lack another fence, and is sent that one.
    pub(super) fn admit_candidate(&mut self, context: &mut Context, candidate: ReplicaId) -> bool {
        let lacks_fences = context.is_fenced(self.core.group_id, candidate)
            && !self.list_unconfirmed_fences(context, candidate).is_empty();
        if lacks_fences {
            self.query_fenced_member(context, candidate);
        }
        !lacks_fences
    }

    /// Discards the reports if one is from `node_id`, which can have restarted with a disk from before its fences.
    pub(super) fn discard_fence_reports(&mut self, node_id: NodeId) {
        self.fence_check.take_if(|check| check.reports.keys().any(|id| id.get_node_id() == node_id));
    }

    pub(super) fn is_fence_nonce(&self, nonce: u64) -> bool {
        self.fence_check.as_ref().is_some_and(|check| check.nonce == nonce)
    }

    pub(super) fn handle_fence_report(&mut self, report: Report) {
        let committed = report.committed.position;
        let has_other_history = committed.index >= self.core.get_log().get_base_index()
            && !self.core.raft.raft_log.match_term(committed.index, committed.term);
        if let Some(leadership) = &mut self.leadership {
            tracing::debug!(group_id = %self.core.group_id, ?report, has_other_history, "a fenced member has reported");
            leadership.observe_fenced_history(report.id, has_other_history);
        }
        // Without its acknowledgments, Raft would send the same first batch for ever.
        if self.leadership.is_some()
            && self.has_log_prefix(report.last)
            && let Some(progress) = self.core.raft.mut_prs().get_mut(report.id.0)
            && progress.state == ProgressState::Probe
        {
            progress.next_idx = progress.next_idx.max(report.last.index + 1);
        }
        if let Some(check) = &mut self.fence_check {
            check.reports.insert(report.id, report);
        }
    }
}
