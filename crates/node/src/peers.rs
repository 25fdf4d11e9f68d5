//! Sends the messages of a node's components, to a peer through the network or to the node itself.

use crate::bulk::ShardBudget;
use crate::groups::DeliveryWindow;
use crate::message::{ForwardedRead, Message, Reply};
use crate::queueing_delay::QueueingDelayMeter;
use crate::rollbacks::RollbackDetector;
use coppicedb_budget::Budget;
use coppicedb_controller::Agent;
use coppicedb_model::TableId;
use coppicedb_network::{BatchingConfig, Deadline, Network};
use coppicedb_protocol::{GroupId, GroupRequest, GroupResult, MAX_CLEANUP_DELAY, MonotonicTime, NodeId, NodeRecord};
use coppicedb_replica::ReplicaHost;
use coppicedb_router::{Delivery, RouterMessage, Transport, TryId};
use std::collections::VecDeque;
use std::time::Duration;

/// How long the commit of data keys may wait for other traffic, unless a request waits for one of them. On a trunk,
/// it waits only for the next write.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(10);

pub(crate) struct Peers {
    pub node_id: NodeId,
    /// Messages from this node to itself. They are never encoded.
    pub loopback: VecDeque<Message>,
    pub network: Network,
    pub queueing_delay: QueueingDelayMeter,
    pub budget: ShardBudget,
    pub delivery_window: DeliveryWindow,
    pub rollbacks: RollbackDetector,
}

impl Peers {
    pub fn new(
        node_id: NodeId,
        incarnation: u64,
        batching: BatchingConfig,
        budget: Budget,
        rollbacks: RollbackDetector,
        memory_bytes: u64,
    ) -> Self {
        Self {
            node_id,
            loopback: VecDeque::new(),
            queueing_delay: QueueingDelayMeter::default(),
            budget: ShardBudget::new(budget),
            delivery_window: DeliveryWindow::new(memory_bytes),
            rollbacks,
            network: Network::new(node_id, incarnation, batching),
        }
    }

    /// Returns the reply to a request, with this node's queueing delay.
    pub fn create_reply(&self, try_id: TryId, result: GroupResult) -> Reply {
        let queueing_delay_us = self.queueing_delay.get_delay().as_micros().try_into().unwrap_or(u32::MAX);
        Reply { try_id, result, queueing_delay_us, bulk_charge: None }
    }

    /// Queues `message`, or drops it if the node's address is unknown.
    pub fn send_message(&mut self, node_id: NodeId, message: Message) {
        let max_delay = message.get_max_delay();
        self.send_within(node_id, message, max_delay);
    }

    /// Like [`Self::send_message`], for a message that may wait `max_delay` for another one to the same node.
    pub fn send_within(&mut self, node_id: NodeId, message: Message, max_delay: Duration) {
        if node_id == self.node_id {
            self.loopback.push_back(message);
        } else if matches!(message, Message::Lineage(_)) || !self.rollbacks.is_peer_excluded(node_id) {
            self.network.send_message(node_id, &message, max_delay);
        }
    }
}

/// Returns whether `node_id` is a data node that this node's map or one of its replicas names.
pub(crate) fn is_known_node(agent: &Agent, host: &ReplicaHost, node_id: NodeId) -> bool {
    agent.is_known_by_map(node_id) || host.list_replica_peers().contains(&node_id)
}

/// Returns whether the replies of `node_id` are used.
pub(crate) fn can_accept_replies(agent: &Agent, host: &ReplicaHost, node_id: NodeId) -> bool {
    is_known_node(agent, host, node_id) || !agent.is_data_node()
}

/// The router's view of the node.
pub(crate) struct RouterTransport<'a> {
    pub peers: &'a mut Peers,
    pub host: &'a ReplicaHost,
    pub agent: &'a Agent,
    pub now: MonotonicTime,
}

impl Transport for RouterTransport<'_> {
    fn send_request(
        &mut self,
        node_id: NodeId,
        try_id: TryId,
        group_id: GroupId,
        request: &GroupRequest,
        deadline: MonotonicTime,
    ) -> Delivery {
        self.peers.budget.observe_request(self.agent.get_map(), request);
        if node_id == self.peers.node_id {
            let deadline = Deadline::At { incarnation: self.peers.network.get_incarnation(), time: deadline };
            let message =
                Message::Request { try_id, group_id, deadline, term_confirmation: None, request: request.clone() };
            self.peers.loopback.push_back(message);
            return Delivery::Executable;
        }
        if !can_accept_replies(self.agent, self.host, node_id) || self.peers.rollbacks.is_peer_excluded(node_id) {
            return Delivery::Unaddressable;
        }
        let term_confirmation = if request.is_item_read() { self.host.get_term_confirmation(group_id) } else { None };
        let max_delay = match request {
            GroupRequest::Commit { keys, .. } if TableId::from_key(&keys[0]) == TableId::LEDGER => MAX_CLEANUP_DELAY,
            GroupRequest::Commit { .. } if !self.peers.network.has_trunks() => MAX_COMMIT_DELAY,
            _ => Duration::ZERO,
        };
        // A late catalog change could delete a table that was created after its timeout.
        let deadline = if request.is_client_write() || group_id == GroupId::CONTROLLER {
            if self.peers.rollbacks.is_check_pending(node_id) {
                Deadline::Expired
            } else {
                self.peers.network.convert_deadline(node_id, deadline)
            }
        } else {
            Deadline::AfterMicros((deadline - self.now).as_micros() as u64)
        };
        let message = Message::Request { try_id, group_id, deadline, term_confirmation, request };
        if !self.peers.network.send_message(node_id, &message, max_delay) {
            return Delivery::Unaddressable;
        }
        if deadline == Deadline::Expired { Delivery::Expired } else { Delivery::Executable }
    }

    fn send_read_through_follower(
        &mut self,
        follower_id: NodeId,
        leader_id: NodeId,
        try_id: TryId,
        group_id: GroupId,
        request: &GroupRequest,
        deadline: MonotonicTime,
    ) -> bool {
        self.peers.budget.observe_request(self.agent.get_map(), request);
        let read = ForwardedRead { try_id, group_id, timeout: deadline - self.now, request };
        self.peers.network.send_message(follower_id, &Message::ReadThroughFollower { leader_id, read }, Duration::ZERO)
    }

    fn send_message(&mut self, node_id: NodeId, message: RouterMessage) {
        self.peers.send_message(node_id, Message::Router(message));
    }

    fn flush_messages(&mut self, node_id: NodeId) {
        self.peers.network.expedite_frame(node_id);
    }

    fn report_timeout(&mut self, node_id: NodeId) {
        self.peers.network.suspect_connection(node_id);
    }

    fn get_slow_link_delay(&self, node: &NodeRecord) -> Duration {
        self.peers.network.get_slow_link_delay(node)
    }

    fn get_local_leader(&self, group_id: GroupId) -> Option<NodeId> {
        self.host.get_leader_node(group_id)
    }
}
