//! The addresses and clocks of peers, and the frames that a turn builds for them.
//!
//! Invariant: the deadline that a client write carries has passed in the receiver's clock by the time that the
//! gateway's own deadline passes, provided that both clocks run and their rates differ by less than the drift margin.
//! A reading was taken before it was received, so transit time only makes the deadline earlier.

mod relaying;

use crate::batching::{Batching, TransitBaseline};
use crate::frame::{Deadline, HEADER_BYTES, Header, LinkMessage, Message, RelayPurpose, get_background_delay};
use crate::grid::Grid;
use crate::links::Links;
use crate::{BatchingConfig, PeerCounters};
use bytes::Bytes;
use coppicedb_protocol::*;
use coppicedb_replica::ReplicaHost;
use coppicedb_router::{Delivery, RouterMessage, Transport, TryId};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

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

/// How a frame reaches its receiver.
#[derive(Clone, Copy, Default, PartialEq)]
enum Path {
    /// As [`Links`] chooses.
    #[default]
    Current,
    Direct,
    /// Through this neighbour in the grid.
    Grid(NodeId),
    /// Through this relay, or else directly. Such a frame is not traffic that would keep a link probed.
    Fixed(Option<NodeId>),
}

/// A frame whose header is still blank.
#[derive(Default)]
struct Frame {
    bytes: Vec<u8>,
    path: Path,
    /// The least [`Message::get_reply_delay`] of its messages.
    reply_delay: Option<Duration>,
    message_count: usize,
    /// It is never held or sent through the grid, since every request of a group waits for its Raft messages.
    has_replica_message: bool,
    /// It is itself a hop of other frames, or gossip, whose few fixed peers are worth a connection.
    avoids_grid: bool,
    /// It leaves with the next batch.
    is_urgent: bool,
    /// When it leaves at the latest, if it was opened by a message that can wait.
    flush_at: Option<MonotonicTime>,
}

impl Frame {
    fn from_message(message: &Message, path: Path, reply_delay: Option<Duration>) -> Self {
        let mut bytes = vec![0; HEADER_BYTES];
        encode_into(message, &mut bytes);
        Self { bytes, path, reply_delay, ..Self::default() }
    }
}

struct Peer {
    address: PeerAddress,
    /// The connection to `address` was lost, so the next message looks the address up in the map.
    is_disconnected: bool,
    reading: Option<ClockReading>,
    baseline: Option<TransitBaseline>,
    /// The open frame, or an empty one.
    frame: Frame,
    previous_frame_bytes: usize,
}

impl Peer {
    fn new(address: PeerAddress) -> Self {
        Self {
            address,
            is_disconnected: false,
            reading: None,
            baseline: None,
            frame: Frame::default(),
            previous_frame_bytes: 0,
        }
    }

    fn take_frame(&mut self, node_id: NodeId) -> (NodeId, PeerAddress, Frame) {
        self.previous_frame_bytes = self.frame.bytes.len();
        (node_id, self.address.clone(), std::mem::take(&mut self.frame))
    }
}

pub(crate) struct Peers {
    pub node_id: NodeId,
    pub incarnation: u64,
    /// Messages from this node to itself. They are never encoded.
    pub loopback: VecDeque<Message>,
    pub links: Links,
    pub batching: Batching,
    pub counters: PeerCounters,
    pub backlogged_addresses: Vec<PeerAddress>,
    grid: Grid,
    peers: FxHashMap<NodeId, Peer>,
    /// The other node that the map expects at each address.
    node_ids_by_address: FxHashMap<PeerAddress, NodeId>,
    /// The peers that have an urgent open frame.
    pending_node_ids: Vec<NodeId>,
    /// The open frames that have a `flush_at`.
    flush_timers: BTreeSet<(MonotonicTime, NodeId)>,
    /// The time of the current turn.
    pub now: MonotonicTime,
    closed_frames: Vec<(NodeId, PeerAddress, Frame)>,
}

impl Peers {
    pub fn new(node_id: NodeId, incarnation: u64, batching: BatchingConfig) -> Self {
        Self {
            batching: Batching::new(batching),
            grid: Grid::default(),
            node_id,
            incarnation,
            loopback: VecDeque::new(),
            links: Links::new(node_id, incarnation),
            counters: PeerCounters::default(),
            backlogged_addresses: Vec::new(),
            peers: FxHashMap::default(),
            node_ids_by_address: FxHashMap::default(),
            pending_node_ids: Vec::new(),
            flush_timers: BTreeSet::new(),
            now: MonotonicTime::default(),
            closed_frames: Vec::new(),
        }
    }

    /// Indexes the addresses of `map`. Of several nodes with one address, the one that is most probably running wins.
    pub fn apply_map(&mut self, map: &ClusterMap) {
        let mut nodes: Vec<_> = map.nodes.values().filter(|node| node.id != self.node_id).collect();
        nodes.sort_by_key(|node| (node.state == NodeState::Up, node.state != NodeState::Removed));
        self.node_ids_by_address = nodes.into_iter().map(|node| (node.peer_address.clone(), node.id)).collect();
    }

    /// Records a frame that arrived no later than `now`. Returns whether the sender has restarted since its last one.
    pub fn observe_header(
        &mut self,
        address: PeerAddress,
        header: &Header,
        purpose: Option<RelayPurpose>,
        now: MonotonicTime,
    ) -> bool {
        self.links.observe_frame(header.sender, purpose);
        let peer = self.peers.entry(header.sender).or_insert_with(|| Peer::new(address.clone()));
        (peer.address, peer.is_disconnected) = (address, false);
        let reading = ClockReading { incarnation: header.incarnation, remote_time: header.sent_at, received_at: now };
        let previous_incarnation = peer.reading.replace(reading).map(|previous| previous.incarnation);
        peer.baseline.take_if(|_| previous_incarnation != Some(header.incarnation));
        if purpose.is_none() {
            self.links.shorten_hold(header.sender, now);
            peer.baseline = Some(self.batching.observe_frame(peer.baseline, header.sent_at, now));
        }
        previous_incarnation.is_some_and(|incarnation| incarnation != header.incarnation)
    }

    /// Returns the nodes whose frames used the connection to `address`, and forgets their clocks. A write that is sent
    /// to a dead node then cannot be executed, so its outcome is known.
    pub fn observe_disconnect(&mut self, address: &PeerAddress, now: MonotonicTime) -> Vec<NodeId> {
        let mut lost_node_ids = Vec::new();
        for (&node_id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.address == *address) {
            if self.links.observe_disconnect(node_id, now) {
                (peer.is_disconnected, peer.reading) = (true, None);
                lost_node_ids.push(node_id);
            }
        }
        lost_node_ids
    }

    /// Starts probes of the node that the map expects at `address`.
    pub fn suspect_path(&mut self, address: &PeerAddress) {
        if let Some(&node_id) = self.node_ids_by_address.get(address) {
            self.links.observe_lost_reply(node_id, self.now);
        }
    }

    /// Queues the events of the links that are due for a probe.
    pub fn check_links(&mut self, map: &ClusterMap) {
        let sparse_grid = self.batching.is_sparse(map.nodes.len()).then_some(&self.grid);
        self.links.handle_tick(map, sparse_grid, self.now);
    }

    /// Returns whether the frames for a node at `address` take a detour.
    pub fn has_detour(&self, address: &PeerAddress) -> bool {
        self.peers.iter().any(|(&id, peer)| peer.address == *address && self.links.get_detour(id).is_some())
    }

    /// Returns whether so many bytes wait for `node_id` that more would delay its Raft messages.
    pub fn is_backlogged(&self, node_id: NodeId) -> bool {
        let next_hop = self.peers.get(&self.links.get_detour(node_id).unwrap_or(node_id));
        let is_complete = |(receiver, _, frame): &&(NodeId, PeerAddress, Frame)| {
            *receiver == node_id && frame.bytes.len() >= FRAME_SPLIT_BYTES
        };
        self.closed_frames.iter().filter(is_complete).count() >= BACKLOG_FRAME_COUNT
            || next_hop.is_some_and(|peer| self.backlogged_addresses.contains(&peer.address))
    }

    /// Queues `message`, or drops it if the node's address is unknown.
    pub fn send_message(&mut self, map: &ClusterMap, node_id: NodeId, message: Message) {
        if node_id == self.node_id {
            self.loopback.push_back(message);
        } else {
            self.append_message(map, node_id, Path::Current, message.get_max_delay(map), |_| message);
        }
    }

    /// Queues a message for whichever node listens at `address`. Only a node in the map can be reached by a detour.
    pub fn send_agent_message(&mut self, address: PeerAddress, message: Bytes, needs_reply: bool) {
        let node_id = self.node_ids_by_address.get(&address).copied();
        if let Some(node_id) = node_id {
            self.peers.entry(node_id).or_insert_with(|| Peer::new(address.clone()));
        }
        let path = if node_id.is_some() { Path::Current } else { Path::Fixed(None) };
        let frame = Frame::from_message(&Message::Agent(message), path, needs_reply.then_some(Duration::ZERO));
        self.counters.sent_message_count += 1;
        self.closed_frames.push((node_id.unwrap_or_default(), address, frame));
    }

    /// Queues `message` for the path through `relay` or else the direct one, whatever the current path. It gets a frame
    /// of its own, unless either node is saturated: probes would then take most of its time.
    pub fn send_link_message(
        &mut self,
        map: &ClusterMap,
        node_id: NodeId,
        relay: Option<NodeId>,
        message: LinkMessage,
    ) {
        let is_saturated = !self.links.get_hold(node_id, self.now).is_zero()
            || self.batching.get_reported_delay(map.nodes.len()).is_some();
        let has_direct_path = self.links.is_connected(node_id) && self.links.get_detour(node_id).is_none();
        if is_saturated && has_direct_path && relay.is_none() {
            self.counters.shared_probe_count += 1;
            self.append_message(map, node_id, Path::Direct, Duration::ZERO, |_| Message::<()>::Link(message));
        } else if let Some(peer) = find_peer(&mut self.peers, map, node_id) {
            let frame = Frame::from_message(&Message::Link(message), Path::Fixed(relay), None);
            self.counters.sent_message_count += 1;
            self.closed_frames.push((node_id, peer.address.clone(), frame));
        }
    }

    /// Encodes the message that `create_message` derives from the peer's clock. Returns whether there is an address.
    /// One message with [`Path::Direct`] makes its whole frame direct. The frame leaves within `max_delay`.
    fn append_message<R: serde::Serialize>(
        &mut self,
        map: &ClusterMap,
        node_id: NodeId,
        path: Path,
        mut max_delay: Duration,
        create_message: impl FnOnce(Option<ClockReading>) -> Message<R>,
    ) -> bool {
        let Some(peer) = find_peer(&mut self.peers, map, node_id) else { return false };
        let (message, frame) = (create_message(peer.reading), &mut peer.frame);
        if frame.bytes.is_empty() {
            frame.bytes.reserve((peer.previous_frame_bytes + 512).min(MAX_INITIAL_FRAME_BYTES));
            frame.bytes.resize(HEADER_BYTES, 0);
        }
        if !matches!(message, Message::Replica(_)) {
            max_delay = max_delay.max(self.links.get_hold(node_id, self.now));
        }
        if max_delay.is_zero() {
            self.pending_node_ids.extend((!std::mem::replace(&mut frame.is_urgent, true)).then_some(node_id));
        } else if !frame.is_urgent && frame.flush_at.is_none_or(|flush_at| self.now + max_delay < flush_at) {
            if let Some(flush_at) = frame.flush_at.replace(self.now + max_delay) {
                self.flush_timers.remove(&(flush_at, node_id));
            }
            self.flush_timers.insert((self.now + max_delay, node_id));
        }
        encode_into(&message, &mut frame.bytes);
        frame.reply_delay = frame.reply_delay.into_iter().chain(message.get_reply_delay()).min();
        frame.message_count += 1;
        frame.has_replica_message |= matches!(message, Message::Replica(_));
        frame.avoids_grid |= matches!(message, Message::Link(_) | Message::Router(RouterMessage::GetRoutes(_)));
        if path == Path::Direct {
            frame.path = path;
        }
        self.counters.sent_message_count += 1;
        if frame.bytes.len() >= FRAME_SPLIT_BYTES {
            self.closed_frames.push(peer.take_frame(node_id));
        }
        true
    }
}

/// Returns the state of `node_id`, unless its address is unknown.
fn find_peer<'a>(peers: &'a mut FxHashMap<NodeId, Peer>, map: &ClusterMap, node_id: NodeId) -> Option<&'a mut Peer> {
    let find_address = || map.nodes.get(&node_id).map(|node| node.peer_address.clone());
    let peer = match peers.entry(node_id) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => entry.insert(Peer::new(find_address()?)),
    };
    if let Some(address) = std::mem::take(&mut peer.is_disconnected).then(find_address).flatten() {
        peer.address = address;
    }
    Some(peer)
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
        let is_commit = matches!(request, GroupRequest::Commit { .. });
        let max_delay = if is_commit { get_background_delay(self.map) } else { Duration::ZERO };
        self.peers.append_message(self.map, node_id, Path::Current, max_delay, |reading| {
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

    fn flush_messages(&mut self, node_id: NodeId) {
        self.peers.expedite_frame(node_id);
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
