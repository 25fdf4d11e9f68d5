//! The replies to writes that a gateway releases itself, once its own follower has synced their entries. That saves
//! the two hops of the acknowledgment and of the leader's reply. See `journal/decisions/601-writes-in-two-hops.md`.
//!
//! Invariant: every reply is released, because its leader sends no other to a gateway that has acknowledged the entry.

use crate::message::{Message, Reply};
use coppicedb_protocol::{GroupError, NodeId};
use coppicedb_replica::{CommitCondition, ConditionState, ReplicaHost};
use std::collections::VecDeque;

/// Beyond this many waiting replies, the oldest are released with an unknown outcome.
const MAX_REPLY_COUNT: usize = 4_096;

#[derive(Default)]
pub(crate) struct DelegatedReplies {
    /// Each with the node of its leader, oldest first.
    replies: Vec<(NodeId, CommitCondition, Reply)>,
}

impl DelegatedReplies {
    pub fn push_reply(&mut self, leader_id: NodeId, condition: CommitCondition, reply: Reply) {
        self.replies.push((leader_id, condition, reply));
    }

    /// Moves the replies whose conditions are no longer pending to `messages`.
    pub fn release_replies(&mut self, host: &ReplicaHost, messages: &mut VecDeque<Message>) {
        let mut excess_indexes = MAX_REPLY_COUNT..self.replies.len();
        let released_replies = self.replies.extract_if(.., |&mut (leader_id, condition, _)| {
            excess_indexes.next().is_some() || host.check_condition(leader_id, condition) != ConditionState::Pending
        });
        for (leader_id, condition, mut reply) in released_replies {
            if host.check_condition(leader_id, condition) != ConditionState::Met {
                reply.result = Err(GroupError::Unknown);
            }
            messages.push_back(Message::Reply(reply));
        }
    }
}
