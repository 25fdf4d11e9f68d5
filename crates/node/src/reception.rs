//! Decodes the frames of peers, and passes each message to the component that handles it.
//!
//! Invariant: only agent messages are accepted from another cluster.

use crate::frame::{Deadline, Header, LinkMessage, Message, RelayPurpose, decode_messages};
use crate::groups::{IncomingRequest, Requester};
use crate::links::LinkEvent;
use crate::node::{Input, Node};
use coppicedb_protocol::*;
use coppicedb_router::RouterMessage;
use std::time::Duration;

/// The node that forwarded a frame.
#[derive(Clone, Copy)]
pub(crate) struct Relay {
    pub node_id: NodeId,
    purpose: RelayPurpose,
}

/// How the messages of a frame are treated.
#[derive(Clone, Copy)]
pub(crate) enum Sender {
    Member(NodeId),
    /// It addressed a node that used to have this node's address.
    Misdirected(NodeId),
    /// It belongs to another cluster, or one of the two nodes belongs to none.
    Foreign,
}

impl Node {
    /// Queues the messages of a frame from the node that listens at `from`. A malformed frame is dropped whole.
    pub fn handle_frame(&mut self, from: &PeerAddress, frame: &[u8]) {
        let input_count = self.inputs.len();
        if self.queue_frame(from, frame, None).is_none() {
            let counters = &mut self.peers.counters;
            self.inputs.truncate(input_count);
            counters.malformed_frame_count += 1;
            if counters.malformed_frame_count.is_power_of_two() {
                let (size_bytes, format_version) = (frame.len(), frame.first());
                tracing::warn!(from = &**from, size_bytes, format_version, "dropping a malformed frame");
            }
        }
    }

    /// Queues the messages of `frame`, and after them those of the frames that it forwards. Returns `None` if any of
    /// them is malformed.
    fn queue_frame(&mut self, from: &PeerAddress, frame: &[u8], relay: Option<Relay>) -> Option<()> {
        let (header, messages) = Header::read_from(frame)?;
        self.inputs.push(Input::Header(from.clone(), header, relay));
        // Only a hop of the grid can itself take a detour, which bounds the recursion.
        let may_contain = |purpose| {
            relay.is_none_or(|relay| {
                relay.purpose == RelayPurpose::Detour && matches!(purpose, RelayPurpose::Grid { .. })
            })
        };
        let mut forwarded_frames = Vec::new();
        let queue_message = |message| match message {
            Message::Link(LinkMessage::Forwarded { origin, purpose, frame }) if may_contain(purpose) => {
                forwarded_frames.push((origin, frame, Relay { node_id: header.sender, purpose }));
            }
            message => self.inputs.push(Input::Message(message)),
        };
        decode_messages(messages, queue_message).ok()?;
        forwarded_frames
            .into_iter()
            .try_for_each(|(origin, frame, relay)| self.queue_frame(&origin, &frame, Some(relay)))
    }

    pub(crate) fn handle_header(&mut self, address: PeerAddress, header: &Header, relay: Option<Relay>) -> Sender {
        let node_id = header.sender;
        if header.cluster_id == 0 || header.cluster_id != self.map.cluster_id || node_id == self.get_node_id() {
            return Sender::Foreign;
        }
        self.clock.observe_timestamp(header.clock);
        if self.peers.observe_header(address, header, relay.map(|relay| relay.purpose), self.now) {
            self.run_router(|router, context| router.handle_disconnect(context, node_id));
        }
        self.router.observe_frame(node_id);
        if header.map_version > self.map.version {
            self.run_agent(|agent, now, _| agent.observe_map_version(now, node_id, header.map_version));
        }
        if header.receiver != self.get_node_id() {
            return Sender::Misdirected(node_id);
        }
        if let Some(relay) = relay.filter(|relay| relay.purpose == RelayPurpose::Detour) {
            self.peers.links.adopt_detour(node_id, relay.node_id, self.now);
            self.handle_link_events();
        }
        Sender::Member(node_id)
    }

    pub(crate) fn handle_message(&mut self, sender: Sender, message: Message) {
        match (sender, message) {
            (Sender::Member(node_id), Message::Request { try_id, group_id, deadline, witness, request }) => {
                let deadline = match deadline {
                    Deadline::At { incarnation, time } if incarnation == self.peers.incarnation => time,
                    Deadline::AfterMicros(timeout_us) => self.now + Duration::from_micros(timeout_us),
                    Deadline::At { .. } | Deadline::Expired => MonotonicTime::default(),
                };
                let incoming = IncomingRequest { requester: Requester { node_id, try_id }, request, deadline, witness };
                self.run_groups(|groups, context| groups.handle_request(context, group_id, incoming));
            }
            (Sender::Member(_), Message::Reply { try_id, result }) => {
                self.run_router(|router, context| router.handle_reply(context, try_id, result));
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
                self.peers.send_message(&self.map, node_id, Message::Reply { try_id, result });
            }
            (Sender::Misdirected(_) | Sender::Foreign, _) | (_, Message::Link(_)) => {}
        }
    }

    pub(crate) fn handle_link_message(&mut self, sender: Sender, relay: Option<NodeId>, message: LinkMessage) {
        let Sender::Member(node_id) = sender else { return };
        let Self { peers, map, now, .. } = self;
        match (message, relay) {
            (LinkMessage::Forward { purpose, frame }, _) => peers.forward_frame(map, node_id, purpose, frame),
            (LinkMessage::ForwardFailed(receiver), _) => {
                // The receiver has probably stopped, which a node without a connection to it learns in no other way.
                if peers.links.observe_relay_loss(receiver, node_id, *now) {
                    self.run_router(|router, context| router.handle_disconnect(context, receiver));
                }
            }
            (LinkMessage::Probe(sent_at), _) => {
                peers.send_link_message(map, node_id, relay, LinkMessage::ProbeReply(sent_at));
            }
            (LinkMessage::ProbeReply(sent_at), _) => {
                if peers.links.observe_probe_reply(node_id, relay, *now - sent_at, *now) {
                    peers.send_link_message(map, node_id, None, LinkMessage::DetourEnded);
                }
            }
            (LinkMessage::Saturated(delay), _) => {
                peers.links.set_hold(node_id, peers.batching.choose_peer_hold(delay), *now)
            }
            (LinkMessage::DetourEnded, None) => drop(peers.links.restore_direct_path(node_id, *now)),
            (LinkMessage::Forwarded { .. } | LinkMessage::DetourEnded, _) => {}
        }
        self.handle_link_events();
    }

    /// Runs before any further request is sent, so that a loss on an old path does not fail a try on the new one.
    pub(crate) fn handle_link_events(&mut self) {
        while let Some(event) = self.peers.links.events.pop() {
            match event {
                LinkEvent::SendProbe { node_id, relay } => {
                    self.peers.send_link_message(&self.map, node_id, relay, LinkMessage::Probe(self.now));
                }
                LinkEvent::ReportLoss { origin, node_id } => {
                    self.peers.send_message(&self.map, origin, Message::Link(LinkMessage::ForwardFailed(node_id)));
                }
                LinkEvent::FramesLost(node_id) => {
                    self.run_router(|router, context| router.handle_lost_frames(context, node_id));
                }
            }
        }
    }

    pub(crate) fn handle_lost_address(&mut self, address: &PeerAddress) {
        self.agent.handle_disconnect(self.now, address);
        for node_id in self.peers.observe_disconnect(address, self.now) {
            self.host.handle_peer_lost(node_id);
            self.run_router(|router, context| router.handle_disconnect(context, node_id));
        }
        self.handle_link_events();
        if !self.peers.has_detour(address) {
            self.run_agent(|agent, now, _| agent.handle_peer_unreachable(now, address));
        }
    }
}
