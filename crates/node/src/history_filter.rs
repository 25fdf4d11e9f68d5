//! Keeps the messages of another history of this cluster away from the node's replicas, leaders and router.
//!
//! Invariants: a data node takes replica messages, migrations and replies only from the nodes that it knows. It executes
//! any other node's request only if both maps have the same epoch at the lower of their two versions. No message of a
//! known node is dropped for its map, so neither an election of the controller nor a reboot needs the controller.

use crate::message::Message;
use crate::node::Node;
use crate::peers::{can_accept_replies, is_known_node};
use coppicedb_controller::is_map_request;
use coppicedb_protocol::{GroupError, GroupId, GroupRequest, HistoryComparison, HistoryStamp, NodeId};
use coppicedb_router::TryId;

impl Node {
    pub(crate) fn has_same_history(&self, history: HistoryStamp) -> bool {
        self.map.compare_history(history) == HistoryComparison::Same
    }

    fn is_known_node(&self, node_id: NodeId) -> bool {
        is_known_node(&self.agent, &self.host, node_id)
    }

    /// Returns whether `message` of `node_id`, whose frame has `history`, is to be handled. A refused request is answered.
    pub(crate) fn admit_message(&mut self, node_id: NodeId, history: HistoryStamp, message: &mut Message) -> bool {
        if let Message::Request { term_confirmation, .. } | Message::ReadFromFollower { term_confirmation, .. } =
            message
        {
            term_confirmation.take_if(|_| !self.is_known_node(node_id));
        }
        let is_admitted = match &*message {
            Message::Request { try_id, group_id, request, .. } => {
                return self.admit_request(node_id, history, *try_id, *group_id, request);
            }
            Message::ReadFromFollower { gateway_id, gateway_history, read, .. } => {
                return self.admit_request(*gateway_id, *gateway_history, read.try_id, read.group_id, &read.request);
            }
            // A group can need a removed node for its majority, and that node's rejoin can need a former member's report.
            Message::Replica(message) => {
                self.is_known_node(node_id)
                    || (message.is_query() && self.map.is_node_removed(node_id) && self.has_same_history(history))
            }
            Message::Reply(_) | Message::DelegatedReply(..) => can_accept_replies(&self.agent, &self.host, node_id),
            _ => self.agent.is_known_by_map(node_id) || self.has_same_history(history) || self.is_known_node(node_id),
        };
        if !is_admitted {
            if let Message::Replica(message) = message {
                self.host.notify_abandoned_member(node_id, message);
            }
            self.pull_maps_for_sender(node_id);
        }
        is_admitted
    }

    fn admit_request(
        &mut self,
        node_id: NodeId,
        history: HistoryStamp,
        try_id: TryId,
        group_id: GroupId,
        request: &GroupRequest,
    ) -> bool {
        let no_leader = GroupError::NotLeader { leader: None };
        if self.agent.find_history_problem().is_some() {
            self.send_error(node_id, try_id, no_leader);
            return false;
        }
        if self.agent.is_known_by_map(node_id) {
            return true;
        }
        let is_for_controller = group_id == GroupId::CONTROLLER;
        // Until a restored controller has started its epoch, the abandoned map descends from this node's.
        let is_migration = !is_for_controller && matches!(request, GroupRequest::Internal(_));
        let can_trust_epochs = !is_migration && !self.agent.is_unconfirmed_single_node();
        let error = match self.map.compare_history(history) {
            HistoryComparison::Same if can_trust_epochs => return true,
            _ if self.is_known_node(node_id) || (is_for_controller && is_map_request(request)) => return true,
            // The sender retries at once, with the stamp for the map version in the header of this reply.
            HistoryComparison::Outdated => GroupError::Expired,
            HistoryComparison::Same | HistoryComparison::Different => no_leader,
        };
        self.send_error(node_id, try_id, error);
        self.pull_maps_for_sender(node_id);
        false
    }

    /// Pulls the maps that can make `node_id` known, or show which of the two nodes has an abandoned history.
    pub(crate) fn pull_maps_for_sender(&mut self, node_id: NodeId) {
        let is_gateway = self.map.nodes.get(&node_id).is_some_and(|node| node.is_gateway_only);
        if let Some(address) = self.peers.network.get_peer_address(node_id).filter(|_| !is_gateway).cloned() {
            self.run_agent(|agent, now, _| agent.handle_unknown_sender(now, &address));
        }
    }
}
