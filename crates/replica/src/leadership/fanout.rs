//! Chooses the followers that get an entry or a confirmation round at once.
//!
//! A message costs far more than its content, so a leader sends first to just enough voters for a quorum: those that
//! answered last, and those on the gateways of the entry's writes. The others get the entries with the next heartbeat,
//! and when many bytes have accumulated. If the quorum is late, the leader sends to every member, and the voters that
//! answer become its first choice. Only latency depends on these choices (journal/decisions/005-messages-per-operation.md).

use std::cmp::Reverse;
use std::time::Duration;

use coppicedb_protocol::{MonotonicTime, NodeId};
use raft::ProgressState;
use smallvec::SmallVec;

use super::{Leadership, Member, get_matched_index};
use crate::context::{Context, NO_RECORD};
use crate::identity::ReplicaId;
use crate::message::Body;
use crate::replica::Core;

/// A quorum is late after this many times its average latency, within the bounds below.
const LATENCY_FACTOR: u32 = 2;
const MIN_DELAY: Duration = Duration::from_millis(5);
const MAX_DELAY: Duration = Duration::from_millis(50);
/// The weight of the previous value in the average latency.
const LATENCY_SMOOTHING: u32 = 15;
/// A larger backlog would arrive as a burst that delays the follower's turn and its next sync.
const MAX_WITHHELD_BYTES: usize = 64 << 10;

/// Times one log index or round at a time, to detect a late quorum.
#[derive(Default)]
pub(super) struct QuorumTimer {
    /// The awaited index or round, and when the wait began.
    sample: Option<(u64, MonotonicTime)>,
    average_latency: Duration,
    is_late: bool,
}

impl QuorumTimer {
    /// Takes the highest value that was sent and the highest that a quorum has answered. Returns whether the quorum has
    /// just become late.
    fn update_progress(&mut self, now: MonotonicTime, sent: u64, answered: u64) -> bool {
        if let Some((_, started_at)) = self.sample.take_if(|(awaited, _)| *awaited <= answered) {
            let latency = (now - started_at).min(MAX_DELAY);
            self.average_latency = (self.average_latency * LATENCY_SMOOTHING + latency) / (LATENCY_SMOOTHING + 1);
            self.is_late = false;
        }
        if sent > answered {
            self.sample.get_or_insert((sent, now));
        }
        let has_become_late = self.get_deadline().is_some_and(|deadline| deadline <= now);
        self.is_late |= has_become_late;
        has_become_late
    }

    fn get_deadline(&self) -> Option<MonotonicTime> {
        let delay = (self.average_latency * LATENCY_FACTOR).clamp(MIN_DELAY, MAX_DELAY);
        self.sample.filter(|_| !self.is_late).map(|(_, started_at)| started_at + delay)
    }
}

type Recipients = SmallVec<[ReplicaId; 4]>;

impl Leadership {
    /// Returns the other voters, or just those with the most progress that make a quorum with this leader.
    fn select_voters(&self, core: &Core, selects_all: bool, get_progress: impl Fn(&Member) -> u64) -> Recipients {
        let configuration = core.get_configuration();
        let mut voters: SmallVec<[&Member; 4]> =
            self.members.iter().filter(|member| configuration.is_voter(member.id)).collect();
        if !selects_all {
            // The low bits of a replica id are random, so ties spread over the nodes.
            voters.sort_by_key(|member| {
                (Reverse((member.is_live, !member.is_degraded, get_progress(member))), member.id.0 as u16)
            });
            voters.truncate(configuration.voters.len() / 2);
        }
        voters.iter().map(|member| member.id).collect()
    }

    pub fn prefer_follower(&mut self, node_id: NodeId) {
        self.members.iter_mut().for_each(|member| member.is_preferred |= member.id.get_node_id() == node_id);
    }

    /// Returns the preferred members that neither lag nor are degraded.
    pub(super) fn list_preferred_followers(&self, core: &Core) -> Recipients {
        let members = self.members.iter().filter(|member| member.is_preferred && !member.is_degraded);
        members.map(|member| member.id).filter(|&id| self.is_caught_up(core, id)).collect()
    }

    fn needs_every_member(&self, core: &Core) -> bool {
        self.entry_timer.is_late || self.transfer.is_some() || !core.get_configuration().learners.is_empty()
    }

    /// Returns whether a response of `id` should not fetch the entries since the last broadcast, because a quorum
    /// without it has been sent them. Otherwise each response would cause another append, sync and response.
    pub fn can_withhold_entries(&self, core: &Core, id: ReplicaId) -> bool {
        let was_sent = |id: ReplicaId, index| {
            let progress = core.raft.prs().get(id.0);
            progress.is_some_and(|progress| progress.state == ProgressState::Replicate && progress.next_idx > index)
        };
        let last_index = core.raft.raft_log.last_index();
        !self.needs_every_member(core)
            && was_sent(id, self.broadcast_index)
            && core.get_configuration().has_quorum(|other| {
                other == core.id || (other != id && self.is_intact(core, other) && was_sent(other, last_index))
            })
    }

    /// Makes the next [`Self::send_entries`] reach every member.
    pub(super) fn request_broadcast(&mut self) {
        self.withheld_bytes = MAX_WITHHELD_BYTES;
    }

    pub(super) fn send_entries(&mut self, core: &mut Core, is_for_all: bool) {
        let is_for_all = is_for_all || self.withheld_bytes >= MAX_WITHHELD_BYTES;
        if is_for_all || self.needs_every_member(core) {
            self.withheld_bytes = 0;
            self.broadcast_index = core.raft.raft_log.last_index();
            for member in &self.members {
                if core
                    .raft
                    .prs()
                    .get(member.id.0)
                    .is_some_and(|state| state.next_idx <= core.raft.raft_log.last_index())
                {
                    core.raft.send_append(member.id.0);
                }
            }
        } else {
            let mut recipients = self.list_preferred_followers(core);
            // In a busy group the quorum stays with the follower that has the earlier entries.
            let is_idle = core.raft.raft_log.committed + 1 == core.raft.raft_log.last_index();
            let get_progress = |member: &Member| {
                if is_idle && recipients.contains(&member.id) { u64::MAX } else { get_matched_index(core, member.id) }
            };
            let quorum = self.select_voters(core, false, get_progress);
            recipients.retain(|id| !quorum.contains(id));
            for id in quorum.into_iter().chain(recipients) {
                core.raft.send_append(id.0);
            }
        }
    }

    /// Starts a needed confirmation round once the previous one is answered, and resends late entries to every member.
    /// Returns the time at which a quorum becomes late.
    pub(super) fn advance_fanout(&mut self, core: &mut Core, context: &mut Context) -> Option<MonotonicTime> {
        let raft_log = &core.raft.raft_log;
        if self.entry_timer.update_progress(context.now, raft_log.last_index(), raft_log.committed) {
            context.statistics.late_quorum_count += 1;
            self.send_entries(core, true);
        }
        let confirmed_round = self.get_confirmed_round(core);
        let has_become_late = self.round_timer.update_progress(context.now, self.round, confirmed_round);
        let is_late = self.round_timer.is_late;
        if has_become_late || (self.is_round_needed && (is_late || confirmed_round == self.round)) {
            context.statistics.late_quorum_count += u64::from(has_become_late);
            context.statistics.confirmation_round_count += 1;
            self.is_round_needed = false;
            self.round += 1;
            for id in self.select_voters(core, is_late, |member| member.confirmed_round) {
                let body = Body::Confirm { term: self.term, round: self.round };
                context.send_message(core.get_address(id), body, NO_RECORD);
            }
            self.round_timer.update_progress(context.now, self.round, confirmed_round);
        }
        self.entry_timer.get_deadline().into_iter().chain(self.round_timer.get_deadline()).min()
    }
}
