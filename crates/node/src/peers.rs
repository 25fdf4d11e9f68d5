//! The addresses and clocks of peers, and the frames that a turn builds for them.
//!
//! Invariant: the deadline that a client write carries has passed in the receiver's clock by the time that the
//! gateway's own deadline passes, provided that both clocks run and their rates differ by less than the drift margin.
//! A reading was taken before it was received, so transit time only makes the deadline earlier.

use crate::PeerCounters;
use crate::frame::{Deadline, HEADER_BYTES, Header, Message};
use bytes::Bytes;
use coppicedb_protocol::*;
use coppicedb_replica::ReplicaHost;
use coppicedb_router::{Delivery, RouterMessage, Transport, TryId};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// A frame ends with the message that takes it beyond this size.
const FRAME_SPLIT_BYTES: usize = 4 << 20;
/// A peer is backlogged for the rest of a turn that has this many complete frames for it.
const BACKLOG_FRAME_COUNT: usize = 8;
const MAX_INITIAL_FRAME_BYTES: usize = 256 << 10;
/// A peer's clock is assumed to run at most one part in this many slower than the local one.
const DRIFT_DIVISOR: u64 = 128;

#[derive(Clone, Copy)]
struct ClockReading {
    incarnation: u64,
    remote_time: MonotonicTime,
    received_at: MonotonicTime,
}

impl ClockReading {
    fn convert_deadline(self, deadline: MonotonicTime) -> Deadline {
        if deadline < self.received_at {
            return Deadline::Expired;
        }
        let elapsed_ns = deadline.0 - self.received_at.0;
        let time = MonotonicTime(self.remote_time.0.saturating_add(elapsed_ns - elapsed_ns / DRIFT_DIVISOR));
        Deadline::At { incarnation: self.incarnation, time }
    }
}

struct Peer {
    address: PeerAddress,
    /// The connection to `address` was lost, so the next message looks the address up in the map.
    is_disconnected: bool,
    reading: Option<ClockReading>,
    /// The open frame, or nothing.
    frame: Vec<u8>,
    previous_frame_bytes: usize,
}

impl Peer {
    fn new(address: PeerAddress) -> Self {
        Self { address, is_disconnected: false, reading: None, frame: Vec::new(), previous_frame_bytes: 0 }
    }

    fn take_frame(&mut self, node_id: NodeId) -> (NodeId, PeerAddress, Vec<u8>) {
        self.previous_frame_bytes = self.frame.len();
        (node_id, self.address.clone(), std::mem::take(&mut self.frame))
    }
}

pub(crate) struct Peers {
    pub node_id: NodeId,
    pub incarnation: u64,
    /// Messages from this node to itself. They are never encoded.
    pub loopback: VecDeque<Message>,
    pub counters: PeerCounters,
    pub backlogged_addresses: Vec<PeerAddress>,
    peers: FxHashMap<NodeId, Peer>,
    /// The peers that have an open frame.
    pending_node_ids: Vec<NodeId>,
    /// Complete frames whose header is still blank.
    closed_frames: Vec<(NodeId, PeerAddress, Vec<u8>)>,
}

impl Peers {
    pub fn new(node_id: NodeId, incarnation: u64) -> Self {
        Self {
            node_id,
            incarnation,
            loopback: VecDeque::new(),
            counters: PeerCounters::default(),
            backlogged_addresses: Vec::new(),
            peers: FxHashMap::default(),
            pending_node_ids: Vec::new(),
            closed_frames: Vec::new(),
        }
    }

    /// Records a frame that arrived no later than `now`. Returns whether the sender has restarted since its last one.
    pub fn observe_header(&mut self, address: PeerAddress, header: &Header, now: MonotonicTime) -> bool {
        let peer = self.peers.entry(header.sender).or_insert_with(|| Peer::new(address.clone()));
        (peer.address, peer.is_disconnected) = (address, false);
        let reading = ClockReading { incarnation: header.incarnation, remote_time: header.sent_at, received_at: now };
        peer.reading.replace(reading).is_some_and(|previous| previous.incarnation != header.incarnation)
    }

    /// Returns the nodes at `address`, and forgets their clocks. A write that is sent to a dead node then cannot be
    /// executed, so its loss leaves no doubt.
    pub fn observe_disconnect(&mut self, address: &PeerAddress) -> Vec<NodeId> {
        let peers = self.peers.iter_mut().filter(|(_, peer)| peer.address == *address);
        let forget_peer = |(&node_id, peer): (&NodeId, &mut Peer)| {
            (peer.is_disconnected, peer.reading) = (true, None);
            node_id
        };
        peers.map(forget_peer).collect()
    }

    /// Returns whether so many bytes wait for `node_id` that more would delay its Raft messages.
    pub fn is_backlogged(&self, node_id: NodeId) -> bool {
        self.closed_frames.iter().filter(|(receiver, ..)| *receiver == node_id).count() >= BACKLOG_FRAME_COUNT
            || self.peers.get(&node_id).is_some_and(|peer| self.backlogged_addresses.contains(&peer.address))
    }

    /// Queues `message`, or drops it if the node's address is unknown.
    pub fn send_message(&mut self, map: &ClusterMap, node_id: NodeId, message: Message) {
        if node_id == self.node_id {
            self.loopback.push_back(message);
        } else {
            self.append_message(map, node_id, |_| message);
        }
    }

    /// Queues a message for whichever node listens at `address`.
    pub fn send_agent_message(&mut self, address: PeerAddress, message: Bytes) {
        let mut frame = vec![0; HEADER_BYTES];
        encode_into::<Message>(&Message::Agent(message), &mut frame);
        self.counters.sent_message_count += 1;
        self.closed_frames.push((NodeId::default(), address, frame));
    }

    /// Completes the turn's frames with `header`, whose receiver is replaced.
    pub fn flush_frames(&mut self, header: Header, frames: &mut Vec<(PeerAddress, Vec<u8>)>) {
        for node_id in self.pending_node_ids.drain(..) {
            let peer = self.peers.get_mut(&node_id).filter(|peer| !peer.frame.is_empty());
            self.closed_frames.extend(peer.map(|peer| peer.take_frame(node_id)));
        }
        for (receiver, address, mut frame) in self.closed_frames.drain(..) {
            Header { receiver, ..header }.write_to(&mut frame);
            frames.push((address, frame));
        }
    }

    /// Encodes the message that `create_message` derives from the peer's clock. Returns whether there is an address.
    fn append_message<R: serde::Serialize>(
        &mut self,
        map: &ClusterMap,
        node_id: NodeId,
        create_message: impl FnOnce(Option<ClockReading>) -> Message<R>,
    ) -> bool {
        let find_address = || map.nodes.get(&node_id).map(|node| node.peer_address.clone());
        let peer = match self.peers.get_mut(&node_id) {
            Some(peer) => peer,
            None => {
                let Some(address) = find_address() else { return false };
                self.peers.entry(node_id).or_insert(Peer::new(address))
            }
        };
        if peer.frame.is_empty() {
            if let Some(address) = std::mem::take(&mut peer.is_disconnected).then(find_address).flatten() {
                peer.address = address;
            }
            peer.frame.reserve((peer.previous_frame_bytes + 512).min(MAX_INITIAL_FRAME_BYTES));
            peer.frame.resize(HEADER_BYTES, 0);
            self.pending_node_ids.push(node_id);
        }
        encode_into(&create_message(peer.reading), &mut peer.frame);
        self.counters.sent_message_count += 1;
        if peer.frame.len() >= FRAME_SPLIT_BYTES {
            self.closed_frames.push(peer.take_frame(node_id));
        }
        true
    }
}

/// The router's view of the node.
pub(crate) struct RouterTransport<'a> {
    pub peers: &'a mut Peers,
    pub host: &'a ReplicaHost,
    pub map: &'a ClusterMap,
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
        if node_id == self.peers.node_id {
            let deadline = Deadline::At { incarnation: self.peers.incarnation, time: deadline };
            let message = Message::Request { try_id, group_id, deadline, witness: None, request: request.clone() };
            self.peers.loopback.push_back(message);
            return Delivery::Executable;
        }
        let witness = if request.is_item_read() { self.host.get_witness(group_id) } else { None };
        let mut delivery = Delivery::Unaddressable;
        self.peers.append_message(self.map, node_id, |reading| {
            // A late catalog change could delete a table that was created after its timeout.
            let deadline = match request.is_client_write() || group_id == GroupId::CONTROLLER {
                true => reading.map_or(Deadline::Expired, |reading| reading.convert_deadline(deadline)),
                false => Deadline::AfterMicros((deadline - self.now).as_micros() as u64),
            };
            delivery = if deadline == Deadline::Expired { Delivery::Expired } else { Delivery::Executable };
            Message::Request { try_id, group_id, deadline, witness, request }
        });
        delivery
    }

    fn send_message(&mut self, node_id: NodeId, message: RouterMessage) {
        self.peers.send_message(self.map, node_id, Message::Router(message));
    }

    fn get_local_leader(&self, group_id: GroupId) -> Option<NodeId> {
        self.host.get_leader_node(group_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_converted_deadline_passes_first_on_slow_remote_clock() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..1_000 {
            let (offset_ns, sent_at, transit_ns) = (rng.u64(..1 << 50), rng.u64(..1 << 50), rng.u64(..1 << 33));
            let read_remote_clock = |local_ns: u64| MonotonicTime(offset_ns + local_ns - local_ns / 200);
            let (received_at, deadline) = (sent_at + transit_ns, sent_at + transit_ns + rng.u64(1 << 20..1 << 40));
            let reading = ClockReading {
                incarnation: 1,
                remote_time: read_remote_clock(sent_at),
                received_at: MonotonicTime(received_at),
            };
            let Deadline::At { time, .. } = reading.convert_deadline(MonotonicTime(deadline)) else { panic!() };
            assert!(time <= read_remote_clock(deadline), "received_at={received_at}, deadline={deadline}");
        }
    }
}
