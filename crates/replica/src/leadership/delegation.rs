//! Lets a follower conclude that an entry is committed before its leader can. `tests/three_hop_model.rs` checks the rules.
//!
//! Invariant: a condition is met only if the leader and the follower have both synced the entry in the entry's own term,
//! and the two are a majority of the leader's configuration, with no change pending. No later leader lacks such an entry.

use coppicedb_protocol::{GroupId, LogIndex, NodeId, Term};
use serde::{Deserialize, Serialize};

use super::{BarrierToken, Leadership, get_matched_index};
use crate::context::Context;
use crate::message::{Generation, Incarnation};
use crate::replica::{Core, Replica};

/// A leader's statement that an entry is committed once one follower has synced it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CommitCondition {
    pub(crate) group_id: GroupId,
    term: Term,
    index: LogIndex,
    leader_node_id: NodeId,
    leader_generation: Generation,
    follower_nonce: u32,
    follower_incarnation: Incarnation,
}

impl CommitCondition {
    /// Returns `None` while `replica` may still meet the condition.
    pub(crate) fn check_replica(self, replica: &Replica, context: &Context) -> Option<bool> {
        let raft = &replica.core.raft;
        let is_valid = raft.term == self.term
            && !replica.is_rejoining()
            && (replica.core.id.get_nonce(), context.incarnation) == (self.follower_nonce, self.follower_incarnation)
            && self.leader_generation >= context.get_peer_generation(self.leader_node_id);
        if !is_valid {
            return Some(false);
        }
        (raft.raft_log.persisted >= self.index && raft.raft_log.last_term() == self.term).then_some(true)
    }
}

impl Leadership {
    /// Returns a follower that was sent the entry of `token`, preferably on `node_id`, and its condition for the barrier.
    pub fn delegate_barrier(
        &self,
        core: &Core,
        context: &Context,
        token: BarrierToken,
        node_id: NodeId,
    ) -> Option<(NodeId, CommitCondition)> {
        let (term, index) = token.get_sufficient_entry()?;
        if term != self.term || index > core.raft.raft_log.persisted || core.raft.has_pending_conf() {
            return None;
        }
        let followers =
            self.members.iter().filter(|member| member.is_live).map(|member| member.id).filter(|&follower| {
                core.raft.prs().get(follower.0).is_some_and(|progress| progress.next_idx > index)
                    && core.get_configuration().has_quorum(|id| id == core.id || id == follower)
            });
        let follower = followers.max_by_key(|&id| (id.get_node_id() == node_id, get_matched_index(core, id)))?;
        let condition = CommitCondition {
            group_id: core.group_id,
            term,
            index,
            leader_node_id: context.node_id,
            leader_generation: context.generation,
            follower_nonce: follower.get_nonce(),
            follower_incarnation: *context.peer_incarnations.get(&follower.get_node_id())?,
        };
        Some((follower.get_node_id(), condition))
    }

    pub fn has_acknowledged(&self, core: &Core, node_id: NodeId, index: LogIndex) -> bool {
        core.get_configuration().find_member(node_id).is_some_and(|id| get_matched_index(core, id) >= index)
    }
}
