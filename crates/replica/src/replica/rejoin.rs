//! The proof that a replica gives after a restart that may have rolled its disk back, and the reports that it uses.
//!
//! Invariant: such a replica neither votes, acknowledges nor confirms until every other member has reported under a
//! fresh nonce. Any vote that it has forgotten was cast in a term that the candidate reports, and any committed entry
//! that it has forgotten is in the log of another voter. It therefore never again votes in the highest reported term,
//! or for a log behind a reported one.
//!
//! The exceptions are a replica whose [resume token](super::resume) is spent, and one that an operator vouches for.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use coppicedb_protocol::NodeId;
use raft::INVALID_ID;

use super::{Replica, Verdict};
use crate::context::{Context, NO_RECORD};
use crate::identity::{CommittedState, Configuration, LogPosition, ReplicaId, compute_next_era_term};
use crate::message::{Body, Query, Report};
use crate::records::Record;

/// A replica that is a quorum alone waits this many election timeouts, in which the nodes that have answered it can
/// bring a cluster map with a newer placement.
const SOLE_VOTER_TIMEOUT_COUNT: u32 = 2;

/// What is known about the disk of a rejoining replica.
enum Evidence {
    /// Nothing, so every member must report.
    Unknown,
    /// This process has issued a resume token or found a mixed log, so only a later one can end the rejoin.
    TokenIssued,
    /// Every holder has spent its resume token, so the replica has forgotten nothing.
    TokenSpent,
    /// An operator has declared the disk current, while these members did not answer.
    Trusted { absent_ids: Vec<ReplicaId> },
}

pub(super) struct Rejoin {
    evidence: Evidence,
    nonce: u64,
    reports: BTreeMap<ReplicaId, Report>,
    /// The nodes that have spent their resume tokens for this rejoin.
    vouching_nodes: BTreeSet<NodeId>,
    /// Members that have reported, and nodes that have answered a query about any replica.
    answered: BTreeSet<ReplicaId>,
    /// The addresses that were queried since the last tick.
    queried: BTreeSet<ReplicaId>,
    elapsed_ticks: u32,
}

impl Rejoin {
    pub fn new(context: &mut Context) -> Self {
        Self {
            evidence: Evidence::Unknown,
            nonce: context.rng.u64(1..),
            reports: BTreeMap::new(),
            vouching_nodes: BTreeSet::new(),
            answered: BTreeSet::new(),
            queried: BTreeSet::new(),
            elapsed_ticks: 0,
        }
    }

    pub fn handle_tick(&mut self) {
        self.queried.clear();
        self.elapsed_ticks = self.elapsed_ticks.saturating_add(1);
    }

    fn get_absent_ids(&self) -> &[ReplicaId] {
        if let Evidence::Trusted { absent_ids } = &self.evidence { absent_ids } else { &[] }
    }

    fn get_newest_configuration<'a>(&'a self, own_report: &'a Report) -> &'a Configuration {
        let configurations = self.reports.values().map(|report| &report.committed.configuration);
        configurations.fold(&own_report.committed.configuration, |newest, configuration| {
            if configuration.index > newest.index { configuration } else { newest }
        })
    }
}

impl Report {
    /// Returns the nodes of the committed configuration and of all later ones.
    fn iterate_member_nodes(&self) -> impl Iterator<Item = NodeId> {
        let additions = self.additions.iter().map(|&(_, id)| id);
        self.committed.configuration.iterate_members().chain(additions).map(ReplicaId::get_node_id)
    }
}

impl Replica {
    /// Returns the nodes of the applied configuration and of all later ones.
    pub fn list_member_nodes(&self) -> Vec<NodeId> {
        let applied_nodes = self.core.get_configuration().iterate_members().map(ReplicaId::get_node_id);
        applied_nodes.chain(self.create_report().iterate_member_nodes()).collect()
    }

    /// The caller logs the start of the rejoin.
    pub fn begin_rejoin(&mut self, context: &mut Context) {
        self.step_down(context);
        if self.get_truncation_floor().is_none() {
            self.vote_floors.retain(|(node_id, _)| *node_id != context.node_id);
        }
        self.held_tokens.clear();
        self.rejoin = Some(Rejoin::new(context));
    }

    /// Makes the replica as silent as a rejoining one, for the rest of this process.
    pub(super) fn suspend_replica(&mut self, context: &mut Context) {
        self.abandon_leadership(context);
        self.begin_rejoin(context);
        self.rejoin = Some(Rejoin { evidence: Evidence::TokenIssued, ..Rejoin::new(context) });
    }

    pub(super) fn is_suspended(&self) -> bool {
        self.rejoin.as_ref().is_some_and(|rejoin| matches!(rejoin.evidence, Evidence::TokenIssued))
    }

    pub(super) fn handle_spent_token(&mut self, holder: NodeId, nonce: u64) {
        if let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| rejoin.nonce == nonce)
            && !self.resume_tokens.is_empty()
            && matches!(rejoin.evidence, Evidence::Unknown)
        {
            rejoin.vouching_nodes.insert(holder);
            if self.resume_tokens.iter().all(|token| rejoin.vouching_nodes.contains(&token.holder.get_node_id())) {
                rejoin.evidence = Evidence::TokenSpent;
            }
        }
    }

    /// Makes the rejoin wait for every member again.
    pub fn revoke_disk_proofs(&mut self) {
        self.resume_tokens.clear();
        if let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| !matches!(rejoin.evidence, Evidence::TokenIssued)) {
            rejoin.evidence = Evidence::Unknown;
        }
    }

    /// Restarts the rejoin without the members that have not answered, if the others are a quorum. Returns the former.
    pub fn skip_absent_members(&mut self, context: &mut Context) -> Option<Vec<ReplicaId>> {
        let rejoin = self.rejoin.as_ref().filter(|rejoin| rejoin.elapsed_ticks >= context.election_ticks)?;
        let is_present =
            |id| id == self.core.id || (rejoin.reports.contains_key(&id) && !context.is_fenced(self.core.group_id, id));
        let has_quorum = rejoin.get_newest_configuration(&self.create_report()).has_quorum(is_present);
        let mut absent_ids = Vec::from_iter(self.list_awaited_members(context));
        absent_ids.retain(|id| !id.is_node_address());
        if !has_quorum || absent_ids.is_empty() {
            return None;
        }
        absent_ids.extend(rejoin.get_absent_ids());
        tracing::warn!(group_id = %self.core.group_id, ?absent_ids, "trusting the disk on an operator's word");
        let evidence = Evidence::Trusted { absent_ids: absent_ids.clone() };
        self.rejoin = Some(Rejoin { evidence, ..Rejoin::new(context) });
        Some(absent_ids)
    }

    /// Logs the commit index and returns the report, which may be sent once every record so far is synced. A position
    /// that a crash could still take back would be a floor that no log reaches.
    pub fn prepare_report(&mut self, context: &mut Context) -> Report {
        self.log_changes(context, true);
        self.create_report()
    }

    fn create_report(&self) -> Report {
        let log = self.core.get_log();
        let raft = &self.core.raft;
        let position = log.get_position(raft.raft_log.committed);
        let mut configuration = log.configuration.clone();
        let mut additions = Vec::new();
        for next in log.iterate_configurations_after(raft.raft_log.applied) {
            if next.index <= position.index {
                configuration = next;
            } else {
                additions.extend(
                    next.iterate_members().filter(|&id| !configuration.contains(id)).map(|id| (next.index, id)),
                );
            }
        }
        let committed = CommittedState { position, configuration };
        Report { id: self.core.id, term: raft.term, last: self.core.get_last_position(), committed, additions }
    }

    /// Returns whether this replica is no member, but its node is in the placement. Its leader can be slow to add it, and
    /// a later one replaces it with its own snapshot.
    fn is_awaiting_addition(&self, context: &Context) -> bool {
        !self.core.get_configuration().contains(self.core.id)
            && context.cluster.get_placement(self.core.group_id).contains(&context.node_id)
    }

    pub(super) fn handle_report(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        nonce: u64,
        report: Option<Box<Report>>,
    ) -> Option<Verdict> {
        if let Some(report) = &report {
            context.reported_nodes.extend(report.iterate_member_nodes());
            let position = report.committed.position;
            let is_being_added =
                report.additions.iter().any(|&(_, id)| id == self.core.id) || self.is_awaiting_addition(context);
            // A rejoining replica's log may end before the entry that added it, so it waits for all reports.
            if !self.is_rejoining()
                && !is_being_added
                && report.committed.proves_removal(self.core.id, self.core.get_last_position())
            {
                return Some(Verdict::Removed(report.committed.clone()));
            }
            if position.term > 0 && self.core.raft.raft_log.maybe_commit(position.index, position.term) {
                // A campaign must not continue under a configuration that this commit has replaced.
                if self.core.raft.leader_id == INVALID_ID {
                    self.step_down(context);
                }
            }
        }
        if let Some(report) = report.as_ref().filter(|_| nonce == self.probe_nonce) {
            // No election can reach a floor that its reporter has since lost. A new rejoin would drop it too.
            for (_, floor) in self.vote_floors.iter_mut().filter(|(node_id, _)| *node_id == from.get_node_id()) {
                *floor = report.last.min(*floor);
            }
        }
        let rejoin = self.rejoin.as_mut().filter(|rejoin| rejoin.nonce == nonce)?;
        // A node that has lost a member's state answers for itself only, so the member is still awaited.
        rejoin.answered.insert(ReplicaId::from_node(from.get_node_id()));
        if let Some(report) = report {
            rejoin.answered.insert(report.id);
            rejoin.reports.insert(report.id, *report);
        }
        None
    }

    /// Asks for reports on behalf of a replica without a leader. They show whether it was removed, has missed the
    /// commit of its promotion, or has an obsolete vote floor.
    pub(super) fn probe_members(&self, context: &mut Context) {
        let nodes: BTreeSet<_> = (self.core.get_configuration().iterate_members().map(ReplicaId::get_node_id))
            .chain(self.vote_floors.iter().map(|&(node_id, _)| node_id))
            .chain(context.cluster.get_placement(self.core.group_id).iter().copied())
            .filter(|&node_id| node_id != context.node_id && !context.cluster.removed_nodes.contains(&node_id))
            .collect();
        for id in nodes.into_iter().map(ReplicaId::from_node) {
            context.send_message(self.core.get_address(id), Body::create_query(self.probe_nonce), NO_RECORD);
        }
    }

    /// Asks `id` for its report if this replica is rejoining and lacks it, at most once per tick. Once in each election
    /// timeout it asks again, since an awaited member can be replaced meanwhile.
    pub(super) fn query_member(&mut self, context: &mut Context, id: ReplicaId) {
        let resume_token = self.get_token_value(id.get_node_id());
        if let Some(rejoin) = &mut self.rejoin
            && !matches!(rejoin.evidence, Evidence::TokenIssued)
            && (!rejoin.answered.contains(&id) || rejoin.elapsed_ticks.is_multiple_of(context.election_ticks))
            && rejoin.queried.insert(id)
        {
            let query = Query { nonce: rejoin.nonce, resume_token, absent_ids: rejoin.get_absent_ids().to_vec() };
            context.send_message(self.core.get_address(id), Body::Query(Box::new(query)), NO_RECORD);
        }
    }

    /// Returns `None` unless damage has truncated the log, and the replica is rejoining or still behind its old log.
    pub fn get_truncation_floor(&self) -> Option<LogPosition> {
        let floors = self.vote_floors.iter().filter(|(node_id, _)| *node_id == self.core.id.get_node_id());
        floors
            .map(|&(_, floor)| floor)
            .max()
            .filter(|&floor| self.is_rejoining() || floor > self.core.get_last_position())
    }

    /// An entry that two truncated logs had can be committed, although only one of them can still read its position.
    pub(super) fn raise_truncation_floor(&mut self, reported_floor: Option<LogPosition>) {
        if let Some((floor, reported_floor)) = self.get_truncation_floor().zip(reported_floor)
            && reported_floor > floor
        {
            self.vote_floors.push((self.core.id.get_node_id(), reported_floor));
        }
    }

    fn iterate_unmet_floors(&self, context: &Context, last: LogPosition) -> impl Iterator<Item = NodeId> {
        let nodes = self.vote_floors.iter().filter(move |(_, floor)| last < *floor).map(|&(node_id, _)| node_id);
        nodes.filter(|node_id| !context.cluster.removed_nodes.contains(node_id))
    }

    pub(super) fn list_awaited_nodes(&self, context: &Context) -> Vec<NodeId> {
        let mut nodes: BTreeSet<_> =
            self.list_awaited_members(context).into_iter().map(ReplicaId::get_node_id).collect();
        if !self.is_rejoining() && self.core.raft.leader_id == INVALID_ID {
            nodes.extend(self.iterate_unmet_floors(context, self.core.get_last_position()));
        }
        nodes.into_iter().collect()
    }

    /// Returns whether this replica may vote for a log that ends at `last`, its own included.
    pub(super) fn is_log_electable(&self, context: &Context, last: LogPosition) -> bool {
        self.iterate_unmet_floors(context, last).next().is_none()
    }

    /// Returns whether this process is a quorum of `configuration`, alone or together with removed nodes.
    fn is_sole_voter(&self, context: &Context, configuration: &Configuration) -> bool {
        let is_local = |id: ReplicaId| id == self.core.id || context.cluster.local_nodes.contains(&id.get_node_id());
        configuration.has_quorum(|id| is_local(id) || context.cluster.is_removed(id))
    }

    fn list_awaited_members(&self, context: &Context) -> BTreeSet<ReplicaId> {
        let is_waiting = |rejoin: &&Rejoin| matches!(rejoin.evidence, Evidence::Unknown | Evidence::Trusted { .. });
        let Some(rejoin) = self.rejoin.as_ref().filter(is_waiting) else { return BTreeSet::new() };
        let own_report = self.create_report();
        let configuration = rejoin.get_newest_configuration(&own_report);
        let mut members: BTreeSet<_> = configuration.iterate_members().collect();
        for report in rejoin.reports.values().chain([&own_report]) {
            members.extend(report.additions.iter().filter(|(index, _)| *index > configuration.index).map(|(_, id)| id));
        }
        if self.is_sole_voter(context, configuration) {
            // This replica and removed nodes can have committed a later configuration that no report shows.
            let placement = context.cluster.get_placement(self.core.group_id);
            members.extend(placement.iter().copied().map(ReplicaId::from_node));
        }
        // Another replica on this node is a predecessor or successor of this one, and cannot run while this one exists.
        members.retain(|id| !rejoin.get_absent_ids().contains(id));
        members.retain(|&id| {
            id.get_node_id() != context.node_id && !context.cluster.is_removed(id) && !rejoin.answered.contains(&id)
        });
        members
    }

    pub(super) fn advance_rejoin(&mut self, context: &mut Context) {
        let awaited = self.list_awaited_members(context);
        let Some(rejoin) = self.rejoin.as_ref().filter(|rejoin| !matches!(rejoin.evidence, Evidence::TokenIssued))
        else {
            return;
        };
        let min_ticks = context.config.convert_to_ticks(SOLE_VOTER_TIMEOUT_COUNT * context.config.election_timeout);
        let is_placement_known = !self.is_sole_voter(context, self.core.get_configuration())
            || (context.can_lead_alone && rejoin.elapsed_ticks >= min_ticks);
        if awaited.is_empty() && is_placement_known {
            if context.can_finish_rejoin {
                return self.finish_rejoin(context);
            }
            context.has_blocked_rejoin = true;
        }
        // The placement's nodes are not awaited, but they can show that the awaited members were replaced long ago.
        let placement =
            context.cluster.get_placement(self.core.group_id).iter().filter(|&&node_id| node_id != context.node_id);
        let other_nodes: Vec<_> =
            placement.copied().map(ReplicaId::from_node).filter(|_| rejoin.elapsed_ticks > 1).collect();
        awaited.into_iter().chain(other_nodes).for_each(|id| self.query_member(context, id));
    }

    /// Takes the term and the vote floors from the reports, in place of the promises that the disk may lack.
    fn adopt_reports(&mut self, context: &Context, rejoin: &Rejoin, truncation_floor: Option<LogPosition>) {
        let own_report = self.create_report();
        let configuration = rejoin.get_newest_configuration(&own_report);
        // Only a voter's uncommitted entries can have counted towards a commit. A learner can hold entries that no
        // voter has, and as a floor they would block every election.
        let get_floor =
            |report: &Report| if configuration.is_voter(report.id) { report.last } else { report.committed.position };
        let absent_ids = rejoin.get_absent_ids();
        self.vote_floors.retain(|&(node_id, _)| absent_ids.iter().any(|id| id.get_node_id() == node_id));
        self.vote_floors.extend(rejoin.reports.values().map(|report| (report.id.get_node_id(), get_floor(report))));
        if let Some(mut floor) = truncation_floor {
            if configuration.voters == [self.core.id] {
                // The damaged frame can have held entries that no other replica has.
                floor = floor.max(LogPosition { index: own_report.last.index + 1, ..own_report.last });
            }
            self.vote_floors.push((context.node_id, floor));
        }

        let term = rejoin.reports.values().map(|report| report.term).fold(own_report.term, u64::max);
        let term = if absent_ids.is_empty() { term } else { compute_next_era_term(term) };
        self.core.raft.become_follower(term, INVALID_ID);
        self.core.raft.vote = self.core.id.0;
    }

    fn finish_rejoin(&mut self, context: &mut Context) {
        let truncation_floor = self.get_truncation_floor();
        let Some(rejoin) = mem::take(&mut self.rejoin) else { return };
        let is_resumed = matches!(rejoin.evidence, Evidence::TokenSpent);
        if !is_resumed {
            self.adopt_reports(context, &rejoin, truncation_floor);
        }
        let group_id = self.core.group_id;
        let hard_state = self.core.get_hard_state();
        let record = Record::FinishRejoin { group_id, hard_state, vote_floors: self.vote_floors.clone() };
        self.core.term_sequence = context.append_record(&record);
        self.logged_state = hard_state;
        self.resume_tokens.clear();
        self.probe_nonce = context.rng.u64(..);
        self.reset_election();
        context.statistics.finished_rejoin_count += 1;
        context.statistics.resumed_replica_count += u64::from(is_resumed);
        tracing::info!(%group_id, term = hard_state.term, is_resumed, "rejoin finished");
    }
}
