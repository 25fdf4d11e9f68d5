//! Failure detection and campaign timing on a replica that does not lead.
//!
//! Invariant: silence is counted in ticks, of which a turn runs at most one. A paused or starved node therefore does
//! not suspect a healthy leader, and pre-vote keeps a node with a broken link from deposing one.

use std::time::Duration;

use coppicedb_protocol::{MonotonicTime, NodeId};
use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Replica;
use crate::context::Context;
use crate::identity::ReplicaId;

#[derive(Clone, Copy, Default)]
enum CampaignTimer {
    /// The replica campaigns in its turn among the voters, leaving out the lost leader.
    Staggered {
        lost_leader: ReplicaId,
    },
    /// The delay starts at the end of this turn.
    After(Duration),
    At(MonotonicTime),
    /// No campaign is planned. A replica without a leader treats this as `Staggered`.
    #[default]
    Unset,
}

/// Resets whenever a leader is known.
#[derive(Default)]
pub(super) struct Election {
    timer: CampaignTimer,
    campaign_count: u32,
    term_change_count: u32,
    leaderless_ticks: u32,
}

fn add_jitter(context: &mut Context, delay: Duration) -> Duration {
    delay.mul_f64(1.0 + context.rng.f64())
}

impl Replica {
    pub(super) fn update_election(&mut self, context: &mut Context, has_term_changed: bool) {
        if self.core.raft.leader_id != INVALID_ID {
            self.election = Election::default();
        } else if has_term_changed {
            // An election is under way. It takes two log syncs, so slow disks need the growing delay.
            let delay = context.config.election_timeout / 2 * (1 << self.election.term_change_count.min(3));
            self.election.timer = CampaignTimer::After(add_jitter(context, delay));
            self.election.term_change_count += 1;
        }
    }

    pub(super) fn reset_election(&mut self) {
        self.election = Election::default();
    }

    pub(super) fn tick_follower(&mut self, context: &mut Context) {
        if self.core.raft.leader_id != INVALID_ID {
            // Raft resets this counter on every message from the leader.
            self.core.raft.election_elapsed += 1;
            if self.core.raft.election_elapsed > context.election_ticks as usize {
                self.suspect_leader(context);
            }
            return;
        }
        self.election.leaderless_ticks += 1;
        if self.election.leaderless_ticks.is_multiple_of(context.election_ticks) {
            self.probe_members(context);
        }
    }

    /// Handles a closed connection to `node_id`, or its restart.
    pub fn handle_peer_lost(&mut self, context: &mut Context, node_id: NodeId, has_restarted: bool) {
        if has_restarted {
            self.discard_fence_reports(node_id);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.handle_peer_lost(&mut self.core, context, node_id, has_restarted);
        } else if self.get_leader_node() == Some(node_id) {
            self.suspect_leader(context);
        }
    }

    /// Forgetting the leader also ends Raft's refusal to vote for another candidate.
    fn suspect_leader(&mut self, context: &mut Context) {
        self.election.timer = CampaignTimer::Staggered { lost_leader: ReplicaId(self.core.raft.leader_id) };
        self.step_down(context);
    }

    /// Of two concurrent pre-candidates, the one with the lower id withdraws when it grants the other's request.
    pub(super) fn yield_to_pre_candidate(&mut self, context: &mut Context, candidate: ReplicaId) {
        let is_competing = self.core.raft.state == StateRole::PreCandidate;
        if is_competing && self.core.id > candidate {
            return;
        }
        if is_competing {
            self.step_down(context);
        }
        if self.election.term_change_count == 0 {
            self.election.timer = CampaignTimer::After(add_jitter(context, context.config.campaign_stagger * 2));
        }
    }

    /// A replica that has refused a pre-candidate has the longer log, so it does not wait for its turn.
    pub(super) fn expedite_campaign(&mut self) {
        if self.core.raft.leader_id == INVALID_ID && self.election.campaign_count + self.election.term_change_count == 0
        {
            self.election.timer = CampaignTimer::After(Duration::ZERO);
        }
    }

    /// Raft requires a synced log of a new leader. Vote requests wait for the sync, but a sole voter sends none.
    pub(super) fn can_campaign(&self, context: &Context) -> bool {
        let last = self.core.get_last_position();
        self.core.raft.promotable()
            && (self.core.get_configuration().voters.len() > 1 || self.core.raft.raft_log.persisted == last.index)
            && !context.is_shutting_down
            && self.is_log_electable(context, last)
    }

    /// Starts a campaign if one is due, and returns the time of the next.
    pub(super) fn advance_election(&mut self, context: &mut Context) -> Option<MonotonicTime> {
        if self.core.raft.leader_id != INVALID_ID || self.is_rejoining() || !self.core.raft.promotable() {
            return None;
        }
        let deadline = match self.election.timer {
            CampaignTimer::Unset => context.now + self.get_stagger_delay(context, ReplicaId(INVALID_ID)),
            CampaignTimer::Staggered { lost_leader } => context.now + self.get_stagger_delay(context, lost_leader),
            CampaignTimer::After(delay) => context.now + delay,
            CampaignTimer::At(deadline) => deadline,
        };
        if deadline > context.now {
            self.election.timer = CampaignTimer::At(deadline);
            return Some(deadline);
        }
        let backoff = context.config.campaign_stagger * (2 << self.election.campaign_count.min(8));
        let delay = backoff.min(context.config.election_timeout / 2).max(Duration::from_millis(1));
        self.election.timer = CampaignTimer::After(add_jitter(context, delay));
        self.election.campaign_count += 1;
        if self.can_campaign(context) {
            // Raft ignores the request while a committed configuration is unapplied.
            let _ = self.core.raft.step(Message { msg_type: MessageType::MsgHup, ..Message::default() });
            self.flush_raft(context);
        }
        self.advance_election(context)
    }

    /// Orders the voters alike on every node: by rank, and equal ranks differently in each group.
    fn get_stagger_delay(&self, context: &Context, lost_leader: ReplicaId) -> Duration {
        let group_id = self.core.group_id;
        let get_order = |id: ReplicaId| {
            (context.cluster.get_leader_rank(group_id, id), xxh3_64_with_seed(&id.0.to_le_bytes(), group_id.0.into()))
        };
        let voters = &self.core.get_configuration().voters;
        let rank = voters.iter().filter(|&&id| id != lost_leader && get_order(id) < get_order(self.core.id)).count();
        let penalty = if self.core.can_lead(context) { 0 } else { voters.len() };
        context.config.campaign_stagger * (rank + penalty) as u32
    }
}
