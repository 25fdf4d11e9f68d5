//! Hands the leadership to another voter.
//!
//! Proposals are suspended until the target holds the whole log, and then it is told to campaign. Safety does not
//! depend on the outcome, so a transfer that times out simply resumes the proposals.

use coppicedb_protocol::NodeId;

use super::membership::has_replacement;
use super::{Leadership, Member, get_matched_index};
use crate::context::{Context, NO_RECORD};
use crate::identity::ReplicaId;
use crate::message::{Body, RaftBody};
use crate::replica::Core;

pub(super) struct Transfer {
    target: ReplicaId,
    elapsed_ticks: u32,
    /// The target was told to campaign since the last tick.
    is_requested: bool,
}

/// The ticks for which a successor must have been willing to lead, unless it is the preferred leader. It was up during
/// the failover, whereas the preferred leader has just returned.
const SUCCESSOR_STABLE_TICKS: u32 = 2;
/// A leader's loss of its term repeats an earlier one that is at most this many election timeouts old.
const DEPOSITION_MEMORY_TIMEOUTS: u32 = 60;

/// Returns whether a leader that could go on should hand over to `successor`.
fn is_better_leader(core: &Core, context: &Context, successor: &Member, is_preference_deferred: bool) -> bool {
    let [own_rank, rank] = [core.id, successor.id].map(|id| context.cluster.get_leader_rank(core.group_id, id));
    let is_preferred = rank.position == Some(0);
    // A transfer would restart the snapshot for the leader's replacement.
    let awaits_replacement = own_rank.is_outside_placement
        && !own_rank.is_degraded
        && !is_preferred
        && !has_replacement(core, context, core.id);
    // The wait limits the rate of a group's transfers, also when two nodes disagree about its placement.
    let is_stable = successor.eligible_ticks
        >= Some(if is_preferred { context.election_ticks } else { SUCCESSOR_STABLE_TICKS })
        && !context.catch_up.is_limited(successor.id.get_node_id());
    let is_deferred = is_preference_deferred && !own_rank.is_outside_placement && !own_rank.is_degraded;
    rank < own_rank && is_stable && !awaits_replacement && !is_deferred
}

impl Leadership {
    pub fn get_transfer_target(&self) -> Option<NodeId> {
        self.transfer.as_ref().map(|transfer| transfer.target.get_node_id())
    }

    /// Notes the end of this leadership, if its followers were connected and did not hear it. One pause or partition ends
    /// all leaderships of a node, but only a lasting cause also ends one that the node has won since.
    pub fn record_deposition(&self, core: &Core, context: &mut Context) {
        let is_forced = core.raft.term > self.term || !self.has_recent_quorum(core, context);
        let has_lost_peer =
            self.peer_lost_at.is_some_and(|time| context.now - time <= 2 * context.config.election_timeout);
        if self.transfer.is_some() || !is_forced || has_lost_peer {
            return;
        }
        let memory = context.config.election_timeout * DEPOSITION_MEMORY_TIMEOUTS;
        let previous_time = context.deposed_at.replace(context.now);
        let is_repeated = previous_time.is_some_and(|time| time < self.started_at && context.now - time <= memory);
        context.statistics.repeated_deposition_count += u64::from(is_repeated);
    }

    fn iterate_successors(&self, core: &Core) -> impl Iterator<Item = &Member> {
        let configuration = core.get_configuration();
        self.members.iter().filter(|member| member.eligible_ticks.is_some() && configuration.is_voter(member.id))
    }

    /// Returns whether another voter is live and willing to lead, if need be with a full disk.
    pub fn has_successor(&self, core: &Core) -> bool {
        self.iterate_successors(core).next().is_some()
    }

    /// Starts a transfer if this node should not lead, or if a better leader is ready. Returns whether it did.
    pub(super) fn begin_transfer(&mut self, core: &mut Core, context: &mut Context) -> bool {
        if self.transfer.is_some() || (core.can_lead(context) && !self.can_propose(core)) {
            return false;
        }
        // A vote cannot be logged during a stall, and reads go on only while there is a leader.
        if context.is_log_stalled()
            && !core.get_configuration().has_quorum(|id| id != core.id && self.is_live(core, id))
        {
            return false;
        }
        // A leader with a full disk still serves reads, and removes this replica, which frees its space.
        let placement = context.cluster.get_placement(core.group_id);
        let must_leave = context.is_shutting_down
            || (!placement.contains(&context.node_id) && has_replacement(core, context, core.id));
        let is_ready = |member: &&Member| self.is_caught_up(core, member.id) && (must_leave || !member.is_full);
        let get_rank = |member: &&Member| (member.is_full, context.cluster.get_leader_rank(core.group_id, member.id));
        let Some(successor) = self.iterate_successors(core).filter(is_ready).min_by_key(get_rank) else { return false };
        let target = successor.id;
        if core.can_lead(context) {
            let is_preference_deferred = context.now < self.preference_deferred_until;
            if !is_better_leader(core, context, successor, is_preference_deferred)
                || context.optional_transfer_budget == 0
            {
                return false;
            }
            context.optional_transfer_budget -= 1;
        }
        self.propose_batch(core, context);
        self.send_entries(core, true);
        tracing::info!(group_id = %core.group_id, target = %target.get_node_id(), "leader transfer started");
        context.statistics.transfer_count += 1;
        self.transfer = Some(Transfer { target, elapsed_ticks: 0, is_requested: false });
        true
    }

    /// Tells the successor with the longest log to campaign, for a leader that cannot wait for a transfer.
    pub fn request_campaign(&self, core: &Core, context: &mut Context) {
        let get_rank = |member: &&Member| (get_matched_index(core, member.id), !member.is_full);
        if let Some(successor) = self.iterate_successors(core).max_by_key(get_rank) {
            let body = Body::Raft { term: self.term, body: RaftBody::TimeoutNow };
            context.send_message(core.get_address(successor.id), body, NO_RECORD);
        }
    }

    /// An incomplete leader that lacks the entries for an intact member lets another incomplete voter try, whose log can
    /// begin earlier. The group serves again only once that member has caught up.
    pub(super) fn yield_to_longer_log(&self, core: &Core, context: &mut Context) {
        let is_stranded = |member: &Member| member.is_live && member.is_intact && member.needs_snapshot(core);
        if core.is_intact()
            || context.now < self.started_at + 2 * context.config.election_timeout
            || !self.members.iter().any(is_stranded)
        {
            return;
        }
        let voters = core.get_configuration().voters.iter().filter(|&&id| id != core.id && self.is_caught_up(core, id));
        if let Some(&id) = context.rng.choice(voters.collect::<Vec<_>>()) {
            let body = Body::Raft { term: self.term, body: RaftBody::TimeoutNow };
            context.send_message(core.get_address(id), body, NO_RECORD);
        }
    }

    pub(super) fn advance_transfer(&mut self, core: &Core, context: &mut Context) {
        let Some(transfer) = self.transfer.as_mut().filter(|transfer| !transfer.is_requested) else { return };
        let last_index = core.raft.raft_log.last_index();
        // Waiting for the commit lets pending writes be answered, but a stalled disk can prevent it.
        let is_drained = core.raft.raft_log.committed == last_index || transfer.elapsed_ticks > 1;
        // The round trip of a degraded leader can exceed the timeout of a transfer. Its request then follows the entries.
        let is_overdue = transfer.elapsed_ticks > context.election_ticks / 4
            && context.cluster.get_leader_rank(core.group_id, core.id).is_degraded;
        let is_sent = core.raft.prs().get(transfer.target.0).is_some_and(|progress| progress.next_idx > last_index);
        if is_drained && (get_matched_index(core, transfer.target) == last_index || (is_overdue && is_sent)) {
            transfer.is_requested = true;
            let body = Body::Raft { term: self.term, body: RaftBody::TimeoutNow };
            context.send_message(core.get_address(transfer.target), body, NO_RECORD);
        }
    }

    pub(super) fn tick_transfer(&mut self, context: &Context) {
        let Some(transfer) = &mut self.transfer else { return };
        transfer.elapsed_ticks += 1;
        transfer.is_requested = false;
        let target = transfer.target;
        let is_expired = transfer.elapsed_ticks > context.election_ticks / 2;
        if let Some(member) = self.find_member_mut(target) {
            if !is_expired && member.eligible_ticks.is_some() {
                return;
            }
            member.eligible_ticks = None;
        }
        self.transfer = None;
    }
}
