//! Lets a follower conclude that an entry is committed before its leader can. `tests/three_hop_model.rs` checks the
//! rules.
//!
//! Invariant: a condition is met only if the leader and the follower have both synced the entry in the entry's own
//! term, and the two are a majority of the leader's configuration, with no change pending. No later leader lacks such
//! an entry.

use coppicedb_protocol::{GroupId, LogIndex, NodeId, Term};
use raft::ProgressState;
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
    leader_generation: Generation,
    follower_nonce: u32,
    follower_incarnation: Incarnation,
}

/// How a follower stands to a [`CommitCondition`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConditionState {
    /// The follower has yet to sync the entry.
    Pending,
    /// The entry is committed.
    Met,
    /// The follower can no longer tell whether the entry commits.
    Invalid,
}

impl CommitCondition {
    pub(crate) fn check_replica(self, replica: &Replica, context: &Context, leader_id: NodeId) -> ConditionState {
        let raft = &replica.core.raft;
        let is_valid = raft.term == self.term
            && !replica.is_rejoining()
            && replica.core.id.get_nonce() == self.follower_nonce
            && context.incarnation == self.follower_incarnation
            && self.leader_generation >= context.generations.get_peer(leader_id);
        if !is_valid {
            ConditionState::Invalid
        } else if raft.raft_log.persisted >= self.index && raft.raft_log.last_term() == self.term {
            ConditionState::Met
        } else {
            ConditionState::Pending
        }
    }
}

impl Leadership {
    pub fn delegate_barrier(
        &self,
        core: &Core,
        context: &Context,
        token: BarrierToken,
        node_id: NodeId,
    ) -> Option<CommitCondition> {
        let index = token.get_sufficient_index(self.term)?;
        let follower_id = self.find_member_on_node(node_id)?.id;
        let progress = core.raft.prs().get(follower_id.0)?;
        let is_sufficient = index <= core.raft.raft_log.persisted
            && !core.raft.has_pending_conf()
            && core.get_configuration().has_quorum(|id| id == core.id || id == follower_id);
        let is_entry_sent = progress.state == ProgressState::Replicate && progress.next_idx > index;
        (is_sufficient && is_entry_sent).then_some(CommitCondition {
            group_id: core.group_id,
            term: self.term,
            index,
            leader_generation: context.generations.get_own(),
            follower_nonce: follower_id.get_nonce(),
            follower_incarnation: *context.peer_incarnations.get(&node_id)?,
        })
    }

    pub fn is_acknowledged_by(&self, core: &Core, node_id: NodeId, index: LogIndex) -> bool {
        self.find_member_on_node(node_id).is_some_and(|member| get_matched_index(core, member.id) >= index)
    }
}
