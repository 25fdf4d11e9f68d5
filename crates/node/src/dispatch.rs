//! Passes each message of a peer, and each event of the network, to the component that handles it.
//!
//! Invariant: only agent messages are accepted from another cluster.

use crate::groups::{IncomingRequest, Requester};
use crate::message::{ForwardedRead, Message, Reply};
use crate::node::Node;
use coppicedb_network::{Deadline, NetworkEvent, ReceivedHeader, Sender};
use coppicedb_protocol::{GroupError, GroupRequest, MonotonicTime, PeerAddress};
use coppicedb_router::RouterMessage;
use std::time::Duration;

impl Node {
    /// Queues the messages of a frame from the node that listens at `from`. A malformed frame is dropped whole.
    pub fn handle_frame(&mut self, from: &PeerAddress, frame: &[u8]) {
        self.slowness.meter.add_frame_bytes(frame.len());
        self.peers.network.decode_frame(from, frame, &mut self.inputs);
    }

    pub(crate) fn handle_header(&mut self, received: ReceivedHeader) -> Sender {
        let header = received.get_header();
        let is_from_grid = received.is_from_grid();
        let sender = self.peers.network.handle_header(received);
        let (Sender::Member(node_id) | Sender::Misdirected(node_id)) = sender else { return sender };
        self.clock.observe_timestamp(header.clock);
        self.handle_network_events();
        self.router.observe_frame(node_id);
        // A pull would dial the sender, and the controller's leader has each version first. The relay pulls it instead.
        if header.map_version > self.map.version && !is_from_grid {
            self.run_agent(|agent, now, _| agent.observe_map_version(now, node_id, header.map_version));
        }
        sender
    }

    pub(crate) fn handle_message(&mut self, sender: Sender, message: Message) {
        match (sender, message) {
            (
                Sender::Member(node_id),
                Message::Request { try_id, request: GroupRequest::PollTask { task_id, payload }, .. },
            ) => {
                let response = self.poll_task(task_id, payload);
                self.peers.send_message(node_id, Message::Reply(self.peers.create_reply(try_id, Ok(response))));
            }
            (Sender::Member(node_id), Message::Request { try_id, group_id, deadline, term_confirmation, request }) => {
                let deadline = match deadline {
                    Deadline::At { incarnation, time } if incarnation == self.peers.network.get_incarnation() => time,
                    Deadline::AfterMicros(timeout_us) => self.now + Duration::from_micros(timeout_us),
                    Deadline::At { .. } | Deadline::Expired => MonotonicTime::default(),
                };
                let requester = Requester { node_id, try_id, group_id, is_cleanup: request.is_cleanup() };
                let incoming = IncomingRequest { requester, request, deadline, term_confirmation };
                self.slowness.meter.count_group_request();
                self.run_groups(|groups, context| groups.handle_request(context, group_id, incoming));
            }
            (Sender::Member(gateway_id), Message::ReadThroughFollower { leader_id, read }) => {
                let term_confirmation = self.host.get_term_confirmation(read.group_id);
                self.peers.send_message(leader_id, Message::ReadFromFollower { gateway_id, term_confirmation, read });
            }
            (Sender::Member(_), Message::ReadFromFollower { gateway_id, term_confirmation, read }) => {
                let ForwardedRead { try_id, group_id, timeout, request } = read;
                let requester = Requester { node_id: gateway_id, try_id, group_id, is_cleanup: false };
                let incoming = IncomingRequest { requester, request, deadline: self.now + timeout, term_confirmation };
                self.slowness.meter.count_group_request();
                self.run_groups(|groups, context| groups.handle_request(context, group_id, incoming));
            }
            (Sender::Member(_), Message::Reply(Reply { try_id, result, queueing_delay_us })) => {
                let queueing_delay = Duration::from_micros(queueing_delay_us.into());
                self.run_router(|router, context| router.handle_reply(context, try_id, result, queueing_delay));
            }
            (Sender::Member(leader_id), Message::DelegatedReply(condition, reply)) => {
                self.delegated_replies.push_reply(leader_id, condition, reply);
            }
            (Sender::Member(node_id), Message::Slowness(report)) => {
                if self.slowness.handle_report(self.now, node_id, &report) {
                    self.publish_degradation();
                }
            }
            (Sender::Member(node_id), Message::Replica(message)) => self.host.handle_message(node_id, message),
            (Sender::Member(_), Message::Router(RouterMessage::ReleaseMarkers(group_id, attempt))) => {
                self.groups.release_markers(group_id, attempt);
            }
            (Sender::Member(node_id), Message::Router(message)) => {
                self.run_router(|router, context| router.handle_message(context, node_id, message));
            }
            (_, Message::Agent(message)) => {
                self.run_agent(|agent, now, node| agent.handle_message(now, node, &message))
            }
            (Sender::Misdirected(node_id), Message::Request { try_id, group_id, .. }) => {
                let result = Err(GroupError::NotLeader { leader: self.host.get_leader_node(group_id) });
                self.peers.send_message(node_id, Message::Reply(self.peers.create_reply(try_id, result)));
            }
            (Sender::Misdirected(_) | Sender::Foreign, _) => {}
        }
    }

    pub(crate) fn handle_network_events(&mut self) {
        while let Some(event) = self.peers.network.poll_event() {
            self.run_router(|router, context| match event {
                NetworkEvent::PeerStopped(node_id) => router.handle_disconnect(context, node_id),
                NetworkEvent::FramesLost(node_id) => router.handle_lost_frames(context, node_id),
            });
        }
    }

    pub(crate) fn handle_lost_address(&mut self, address: &PeerAddress) {
        self.agent.handle_disconnect(self.now, address);
        for node_id in self.peers.network.handle_disconnect(address) {
            self.host.handle_peer_lost(node_id);
            self.run_router(|router, context| router.handle_disconnect(context, node_id));
        }
        self.handle_network_events();
        if !self.peers.network.has_detour(address) {
            self.run_agent(|agent, now, _| agent.handle_peer_unreachable(now, address));
        }
    }
}
