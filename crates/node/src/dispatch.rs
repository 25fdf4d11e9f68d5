//! Passes each message of a peer, and each event of the network, to the component that handles it.
//!
//! Invariant: only agent messages are accepted from another cluster. [`crate::history_filter`] decides about the others.

use crate::bulk::classify_request;
use crate::groups::{IncomingRequest, Requester};
use crate::message::{ForwardedRead, Message, Reply};
use crate::node::Node;
use coppicedb_network::{Deadline, Header, NetworkEvent, ReceivedHeader, Sender};
use coppicedb_protocol::{
    GroupError, GroupRequest, HistoryComparison, HistoryStamp, MonotonicTime, NodeId, PeerAddress,
};
use coppicedb_router::{RouterMessage, TryId};
use std::time::Duration;

/// What the header of a frame says about the sender of its messages.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub sender: Sender,
    pub history: HistoryStamp,
    pub format_version: u32,
    pub incarnation: u64,
    /// [`crate::rollbacks`] had admitted the sender's process when the frame arrived.
    pub is_admitted: bool,
}

impl Node {
    /// Queues the messages of a frame from the node that listens at `from`. A malformed frame is dropped whole.
    pub fn handle_frame(&mut self, from: &PeerAddress, frame: &[u8]) {
        self.slowness.meter.add_frame_bytes(frame.len());
        self.peers.network.decode_frame(from, frame, &mut self.inputs);
    }

    pub(crate) fn handle_header(&mut self, received: ReceivedHeader) -> Origin {
        let Header { clock, history, cluster_id, format_version, latest_format_version, incarnation, .. } =
            received.get_header();
        let is_from_grid = received.is_from_grid();
        let format_version = format_version.into();
        if cluster_id == self.map.cluster_id && cluster_id != 0 {
            self.raise_format_version(format_version);
        }
        let sender = self.peers.network.handle_header(received);
        let mut origin = Origin { sender, history, format_version, incarnation, is_admitted: false };
        let (Sender::Member(node_id) | Sender::Misdirected(node_id)) = origin.sender else { return origin };
        origin.is_admitted = self.observe_sender(node_id, incarnation);
        self.clock.observe_timestamp(clock);
        self.host.observe_peer_release(node_id, latest_format_version.into());
        self.handle_network_events();
        self.router.observe_frame(node_id);
        // A pull would dial the sender, and the controller's leader has each version first. The relay pulls it instead.
        if history.map_version > self.map.version && !is_from_grid {
            self.run_agent(|agent, now, _| agent.observe_map_version(now, node_id, history.map_version));
        } else if !self.agent.is_data_node() && self.map.compare_history(history) == HistoryComparison::Different {
            self.pull_maps_for_sender(node_id);
        }
        origin
    }

    /// Handles a message of a frame, if its sender may send it.
    pub(crate) fn handle_peer_message(&mut self, origin: Origin, message: Message) {
        let Some(message) = self.screen_message(origin, message) else { return };
        let Origin { sender, history, format_version, .. } = origin;
        match (sender, message) {
            (_, Message::Agent(message)) => {
                let has_same_history = self.has_same_history(history);
                self.call_agent(|agent, now, node| agent.handle_message(now, node, &message, has_same_history));
                // Any cluster can contact a waiting node, so that takes only the version of the one that it enters.
                if self.map.cluster_id == 0 && self.agent.get_map().cluster_id != 0 {
                    self.raise_format_version(format_version);
                }
                self.execute_agent_outputs();
            }
            (Sender::Member(gateway_id), Message::ReadThroughFollower { leader_id, read }) => {
                let term_confirmation = self.host.get_term_confirmation(read.group_id);
                let message =
                    Message::ReadFromFollower { gateway_id, gateway_history: history, term_confirmation, read };
                if leader_id != self.get_node_id() {
                    self.peers.send_message(leader_id, message);
                }
            }
            (Sender::Member(node_id), mut message) => {
                if self.admit_message(node_id, history, &mut message) {
                    self.handle_message(node_id, message);
                }
            }
            (Sender::Misdirected(node_id), Message::Request { try_id, group_id, .. }) => {
                self.send_error(node_id, try_id, GroupError::NotLeader { leader: self.host.get_leader_node(group_id) });
            }
            (Sender::Misdirected(_) | Sender::Foreign, _) => {}
        }
    }

    pub(crate) fn send_error(&mut self, node_id: NodeId, try_id: TryId, error: GroupError) {
        self.peers.send_message(node_id, Message::Reply(self.peers.create_reply(try_id, Err(error))));
    }

    /// Handles an admitted message of `node_id`, which can be this node.
    pub(crate) fn handle_message(&mut self, node_id: NodeId, message: Message) {
        match message {
            Message::Request { try_id, request: GroupRequest::PollTask { task_id, payload }, .. } => {
                let response = self.poll_task(task_id, payload);
                self.peers.send_message(node_id, Message::Reply(self.peers.create_reply(try_id, Ok(response))));
            }
            Message::Request { try_id, group_id, deadline, term_confirmation, request } => {
                let deadline = match deadline {
                    Deadline::At { incarnation, time } if incarnation == self.peers.network.get_incarnation() => time,
                    Deadline::AfterMicros(timeout_us) => self.now + Duration::from_micros(timeout_us),
                    Deadline::At { .. } | Deadline::Expired => MonotonicTime::default(),
                };
                let requester = Requester {
                    node_id,
                    try_id,
                    group_id,
                    is_cleanup: request.is_cleanup(),
                    bulk_step: classify_request(&request),
                    delivery_charge: None,
                };
                let incoming = IncomingRequest { requester, request, deadline, term_confirmation };
                self.slowness.meter.count_group_request();
                self.run_groups(|groups, context| groups.handle_request(context, group_id, incoming));
            }
            Message::ReadFromFollower { gateway_id, term_confirmation, read, .. } => {
                let ForwardedRead { try_id, group_id, timeout, request } = read;
                let requester = Requester {
                    node_id: gateway_id,
                    try_id,
                    group_id,
                    is_cleanup: false,
                    bulk_step: None,
                    delivery_charge: None,
                };
                let incoming = IncomingRequest { requester, request, deadline: self.now + timeout, term_confirmation };
                self.slowness.meter.count_group_request();
                self.run_groups(|groups, context| groups.handle_request(context, group_id, incoming));
            }
            Message::Reply(Reply { try_id, result, queueing_delay_us, bulk_charge }) => {
                if let Some(charge) = bulk_charge {
                    self.handle_bulk_charge(try_id, *charge);
                }
                let queueing_delay = Duration::from_micros(queueing_delay_us.into());
                self.run_router(|router, context| router.handle_reply(context, try_id, result, queueing_delay));
            }
            Message::DelegatedReply(condition, reply) => self.delegated_replies.push_reply(node_id, condition, reply),
            Message::Slowness(report) => {
                if self.slowness.handle_report(self.now, node_id, &report) {
                    self.publish_degradation();
                }
            }
            Message::Replica(message) => self.host.handle_message(node_id, message),
            Message::Router(RouterMessage::ReleaseMarkers(group_id, attempt)) => {
                self.groups.release_markers(group_id, attempt);
            }
            Message::Router(RouterMessage::GetRoutes(_)) if !self.agent.can_share_map(node_id) => {}
            Message::Router(message) => {
                self.run_router(|router, context| router.handle_message(context, node_id, message));
            }
            Message::Agent(_) | Message::ReadThroughFollower { .. } | Message::Lineage(_) => {
                unreachable!("only a frame has message={message:?}")
            }
        }
    }

    pub(crate) fn handle_network_events(&mut self) {
        while let Some(event) = self.peers.network.poll_event() {
            self.run_router(|router, context| match event {
                NetworkEvent::PeerStopped(node_id) => router.handle_disconnect(context, node_id),
                NetworkEvent::FramesLost(node_id) => router.handle_lost_frames(context, node_id),
                NetworkEvent::RepliesLost(node_id) => router.handle_lost_replies(node_id),
            });
        }
    }

    pub(crate) fn handle_lost_address(&mut self, address: &PeerAddress) {
        self.agent.handle_disconnect(self.now, address);
        for node_id in self.peers.network.handle_disconnect(address) {
            self.peers.rollbacks.handle_peer_lost(node_id);
            self.host.handle_peer_lost(node_id);
            self.run_router(|router, context| router.handle_disconnect(context, node_id));
        }
        self.update_map_receivers();
        self.handle_network_events();
        if !self.peers.network.has_detour(address) {
            self.run_agent(|agent, now, _| agent.handle_peer_unreachable(now, address));
        }
    }
}
