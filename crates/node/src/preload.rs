//! Overlaps the processor's cache misses for a batch of messages (`journal/decisions/610-cpu-of-a-transaction.md`).
//!
//! It changes no state, so a stale or missing target costs only time.

use crate::message::Message;
use crate::node::Node;
use coppicedb_partition::ITEM_COLUMN;
use coppicedb_protocol::GroupRequest;
use coppicedb_router::RouterMessage;

impl Node {
    /// Starts to load the items, intents and calls of `messages`, which are handled next.
    pub(crate) fn preload_state<'a>(&self, messages: impl Iterator<Item = &'a Message> + Clone) {
        let item_keys = messages.clone().filter_map(|message| match message {
            Message::Request { group_id, request, .. } => Some(request.iterate_item_keys().map(|key| (*group_id, key))),
            _ => None,
        });
        self.host.preload_values(ITEM_COLUMN, item_keys.flatten());
        for message in messages.clone() {
            let (group_id, attempt, keys) = match message {
                Message::Request { group_id, request: GroupRequest::Commit { attempt, keys, .. }, .. } => {
                    (group_id, attempt, &keys[..])
                }
                Message::Router(RouterMessage::ReleaseMarkers(group_id, attempt)) => (group_id, attempt, &[][..]),
                _ => continue,
            };
            if let Some(leader) = self.groups.find_partition_leader(*group_id) {
                leader.preload_intents(*attempt, keys);
            }
        }
        self.router.preload_calls(messages.filter_map(|message| match message {
            Message::Reply(reply) => Some(reply.try_id),
            _ => None,
        }));
    }
}
