//! The replies to writes that this node sends as a follower, one hop before their leader could.

use crate::message::Message;
use crate::peers::Peers;
use coppicedb_protocol::{GroupError, NodeId};
use coppicedb_replica::{CommitCondition, ReplicaHost};
use std::collections::VecDeque;

/// A follower with more waiting replies lags, so their leaders answer themselves.
const MAX_REPLY_COUNT: usize = 1_024;

#[derive(Default)]
pub(crate) struct DelegatedReplies {
    replies: VecDeque<(NodeId, CommitCondition, Message)>,
}

impl DelegatedReplies {
    pub fn push_reply(&mut self, gateway_id: NodeId, condition: CommitCondition, reply: Message) {
        self.replies.push_back((gateway_id, condition, reply));
    }

    pub fn send_due_replies(&mut self, host: &ReplicaHost, peers: &mut Peers) {
        for _ in 0..self.replies.len() {
            let Some((gateway_id, condition, reply)) = self.replies.pop_front() else { return };
            match (host.check_condition(condition), reply) {
                (Some(true), reply) => peers.send_message(gateway_id, reply),
                (None, reply) if self.replies.len() < MAX_REPLY_COUNT => self.push_reply(gateway_id, condition, reply),
                // A leader sends no reply of its own to a gateway that has acknowledged the entry.
                (_, Message::Reply { try_id, .. }) if gateway_id == peers.node_id => {
                    peers.send_message(gateway_id, peers.create_reply(try_id, Err(GroupError::Unknown)));
                }
                _ => {}
            }
        }
    }
}
