//! The outgoing messages of all replicas.
//!
//! Invariant: a message is released only once the record that it depends on is synced.

use crate::message::ReplicaMessage;
use coppicedb_protocol::NodeId;
use coppicedb_storage::LogSequence;
use std::collections::VecDeque;

/// Further messages that wait for a stalled log are dropped, as the network may drop them.
const MAX_QUEUED_MESSAGES: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Outbox {
    released: Vec<(NodeId, ReplicaMessage)>,
    /// Each message with the record that it waits for.
    queued: VecDeque<(LogSequence, NodeId, ReplicaMessage)>,
}

impl Outbox {
    /// Releases `message` if the record `required` is at most `synced`, and otherwise queues it.
    pub fn push_message(
        &mut self,
        node_id: NodeId,
        message: ReplicaMessage,
        required: LogSequence,
        synced: LogSequence,
    ) {
        if required <= synced {
            self.released.push((node_id, message));
        } else if self.queued.len() < MAX_QUEUED_MESSAGES {
            self.queued.push_back((required, node_id, message));
        }
    }

    pub fn release_messages(&mut self, synced: LogSequence) {
        while let Some((_, node_id, message)) = self.queued.pop_front_if(|(required, ..)| *required <= synced) {
            self.released.push((node_id, message));
        }
    }

    pub fn discard_queued_messages(&mut self) {
        self.queued.clear();
    }

    pub fn has_released_messages(&self) -> bool {
        !self.released.is_empty()
    }

    pub fn take_released_messages(&mut self, messages: &mut Vec<(NodeId, ReplicaMessage)>) {
        messages.append(&mut self.released);
    }
}
