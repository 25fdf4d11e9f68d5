//! Decodes the frames of peers, and handles their headers and link messages.
//!
//! Invariant: a malformed frame has no effect but on a counter.

use super::{ClockReading, Network, Path, Peer};
use crate::frame::{Envelope, Header, LinkMessage, RelayPurpose, decode_messages};
use crate::links::{Detour, LinkEvent};
use crate::{NetworkEvent, Payload, Sender};
use coppicedb_protocol::{NodeId, PeerAddress};
use serde::de::DeserializeOwned;

/// The first format version that has [`LinkMessage::RepliesLost`].
const LOST_REPLIES_FORMAT_VERSION: u8 = 10;

/// The node that forwarded a frame.
#[derive(Clone, Copy)]
struct Relay {
    node_id: NodeId,
    purpose: RelayPurpose,
}

impl Relay {
    fn to_detour(self) -> Detour {
        Detour { relay: self.node_id, is_long: self.purpose.is_long() }
    }
}

/// The header of a decoded frame, and the path on which the frame arrived.
pub struct ReceivedHeader {
    address: PeerAddress,
    header: Header,
    relay: Option<Relay>,
}

impl ReceivedHeader {
    /// Returns the fields that the sender wrote.
    pub fn get_header(&self) -> Header {
        self.header
    }

    /// Returns whether the frame came through the grid, so that there may be no connection to its sender.
    pub fn is_from_grid(&self) -> bool {
        self.relay.is_some_and(|relay| matches!(relay.purpose, RelayPurpose::Grid { .. }))
    }
}

/// One part of a decoded frame.
pub enum Received<M> {
    /// For [`Network::handle_header`]. It precedes the messages of its frame.
    Header(ReceivedHeader),
    /// For [`Network::handle_link_message`].
    Link(LinkMessage),
    /// A message that the peer passed to [`Network::send_message`].
    Payload(M),
}

impl Network {
    /// Appends the parts of a frame from the node that listens at `from` to `inputs`. A malformed frame is dropped
    /// whole.
    pub fn decode_frame<M: DeserializeOwned, I: From<Received<M>>>(
        &mut self,
        from: &PeerAddress,
        frame: &[u8],
        inputs: &mut Vec<I>,
    ) {
        let input_count = inputs.len();
        if decode_nested_frames(from, frame, None, self.latest_format_version, inputs).is_none() {
            inputs.truncate(input_count);
            self.counters.malformed_frame_count += 1;
            if self.counters.malformed_frame_count.is_power_of_two() {
                self.log_dropped_frame(from, frame);
            }
        }
    }

    fn log_dropped_frame(&self, from: &str, frame: &[u8]) {
        match frame.first() {
            Some(&format_version) if format_version > self.latest_format_version => tracing::error!(
                "the node at {from} has format_version={format_version}, and this release supports up to {}; its \
                 cluster's upgrade is finalized, so restart this node with the newer release",
                self.latest_format_version
            ),
            format_version => {
                tracing::warn!(from, size_bytes = frame.len(), format_version, "dropping a malformed frame");
            }
        }
    }

    /// Records a frame that arrived before this turn, and returns how its messages are to be treated.
    pub fn handle_header(&mut self, received: ReceivedHeader) -> Sender {
        let ReceivedHeader { address, header, relay } = received;
        let node_id = header.sender;
        self.current_origin = None;
        if header.cluster_id == 0 || header.cluster_id != self.map.cluster_id || node_id == self.node_id {
            return Sender::Foreign;
        }
        // It drops every reply, so it must not pass for a node that is up.
        if header.latest_format_version < self.format_version {
            return Sender::Foreign;
        }
        self.links.observe_frame(node_id, relay.map(|relay| relay.purpose));
        if relay.is_none_or(|relay| !relay.purpose.is_probe()) {
            self.links.set_inbound_relay(node_id, relay.map(|relay| relay.node_id));
        }
        let peer = self.peers.entry(node_id).or_insert_with(|| Peer::new(address.clone()));
        peer.address = address;
        peer.is_disconnected = false;
        peer.map_version = Some(header.history.map_version);
        let reading =
            ClockReading { incarnation: header.incarnation, remote_time: header.sent_at, received_at: self.now };
        let previous_incarnation = peer.reading.replace(reading).map(|previous| previous.incarnation);
        peer.baseline.take_if(|_| previous_incarnation != Some(header.incarnation));
        match relay {
            None => {
                self.links.flush_delays.shorten_delay(node_id, self.now);
                peer.baseline = Some(self.batching.observe_frame(peer.baseline, header.sent_at, self.now));
            }
            Some(relay) if relay.purpose.is_detour() && header.receiver == self.node_id => {
                self.links.adopt_detour(node_id, relay.to_detour(), self.now);
            }
            Some(_) => {}
        }
        if previous_incarnation.is_some_and(|incarnation| incarnation != header.incarnation) {
            self.stopped_node_ids.push(node_id);
        }
        if header.receiver != self.node_id {
            return Sender::Misdirected(node_id);
        }
        self.current_origin = Some((node_id, relay.map(Relay::to_detour)));
        Sender::Member(node_id)
    }

    /// Handles a message of the frame whose header was handled last. `M` is the payload type of relayed frames.
    pub fn handle_link_message<M: Payload + DeserializeOwned>(&mut self, message: LinkMessage) {
        let Some((node_id, relay)) = self.current_origin else { return };
        match message {
            LinkMessage::Forward { purpose, frame } => self.forward_frame::<M>(node_id, purpose, frame),
            LinkMessage::ForwardFailed(receiver) => {
                // The receiver has probably stopped, which a node without a connection to it learns in no other way.
                if self.links.observe_relay_loss(receiver, node_id, self.now) {
                    self.stopped_node_ids.push(receiver);
                }
            }
            LinkMessage::RepliesLost => self.lost_reply_node_ids.push(node_id),
            LinkMessage::Probe(sent_at) => self.send_link_message(node_id, relay, LinkMessage::ProbeReply(sent_at)),
            LinkMessage::ProbeReply(sent_at) => {
                if self.links.observe_probe_reply(node_id, relay, self.now - sent_at, self.now) {
                    self.send_link_message(node_id, None, LinkMessage::DetourEnded);
                }
            }
            LinkMessage::Saturated(delay) => {
                self.links.flush_delays.set_delay(node_id, self.batching.choose_peer_flush_delay(delay), self.now);
            }
            LinkMessage::DetourEnded if relay.is_none() => {
                self.links.restore_direct_path(node_id, self.now);
            }
            LinkMessage::Forwarded { .. } | LinkMessage::DetourEnded => {}
        }
    }

    /// Returns the nodes whose frames used the connection to `address`, and forgets their clocks. A write that is sent
    /// to a dead node then cannot be executed, so its outcome is known.
    pub fn handle_disconnect(&mut self, address: &PeerAddress) -> Vec<NodeId> {
        let mut lost_node_ids = Vec::new();
        for (&node_id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.address == *address) {
            if self.links.observe_disconnect(node_id, self.now) {
                peer.is_disconnected = true;
                peer.reading = None;
                lost_node_ids.push(node_id);
            }
        }
        lost_node_ids
    }

    /// Returns the next event. The owner must drain them before it sends a further request, so that a loss on an old
    /// path does not fail a request on the new one.
    pub fn poll_event(&mut self) -> Option<NetworkEvent> {
        if let Some(node_id) = self.stopped_node_ids.pop() {
            return Some(NetworkEvent::PeerStopped(node_id));
        }
        if let Some(node_id) = self.lost_reply_node_ids.pop() {
            return Some(NetworkEvent::RepliesLost(node_id));
        }
        loop {
            match self.links.pop_event()? {
                LinkEvent::SendProbe { node_id, relay } => {
                    self.send_link_message(node_id, relay, LinkMessage::Probe(self.now));
                }
                LinkEvent::ReportLoss { origin, node_id } => {
                    self.append_link_message(origin, Path::Current, LinkMessage::ForwardFailed(node_id));
                }
                LinkEvent::ReportLostReplies(node_id) => {
                    if self.format_version >= LOST_REPLIES_FORMAT_VERSION {
                        self.append_link_message(node_id, Path::Current, LinkMessage::RepliesLost);
                    }
                }
                LinkEvent::FramesLost(node_id) => return Some(NetworkEvent::FramesLost(node_id)),
            }
        }
    }
}

/// Appends the parts of `frame`, and after them those of the frames that it forwards. Returns `None` if any of them is
/// malformed, or has a format version above `latest_version`.
fn decode_nested_frames<M: DeserializeOwned, I: From<Received<M>>>(
    from: &PeerAddress,
    frame: &[u8],
    relay: Option<Relay>,
    latest_version: u8,
    inputs: &mut Vec<I>,
) -> Option<()> {
    let (header, messages) = Header::read_from(frame).filter(|(header, _)| header.format_version <= latest_version)?;
    inputs.push(Received::Header(ReceivedHeader { address: from.clone(), header, relay }).into());
    let may_contain = |purpose| relay.is_none_or(|relay| relay.purpose.can_carry(purpose));
    let mut forwarded_frames = Vec::new();
    let append_message = |envelope| match envelope {
        Envelope::Link(LinkMessage::Forwarded { origin, purpose, frame }) if may_contain(purpose) => {
            forwarded_frames.push((origin, frame, Relay { node_id: header.sender, purpose }));
        }
        Envelope::Link(message) => inputs.push(Received::Link(message).into()),
        Envelope::Payload(message) => inputs.push(Received::Payload(message).into()),
    };
    decode_messages(messages, append_message).ok()?;
    forwarded_frames.into_iter().try_for_each(|(origin, frame, relay)| {
        decode_nested_frames(&origin, &frame, Some(relay), latest_version, inputs)
    })
}
