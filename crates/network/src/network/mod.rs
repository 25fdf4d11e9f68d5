//! The addresses and clocks of peers, and the frames that a turn builds for them.
//!
//! Invariant: the deadline that a client write carries has passed in the receiver's clock by the time that the
//! gateway's own deadline passes, provided that both clocks run and their rates differ by less than the drift margin.
//! A reading was taken before it was received, so transit time only makes the deadline earlier.

mod flushing;
mod receiving;

pub use receiving::{Received, ReceivedHeader};

use crate::batching::{Batching, TransitBaseline};
use crate::frame::{Deadline, Envelope, FIRST_HEADER_VERSION, HEADER_BYTES, LinkMessage};
use crate::grid::Grid;
use crate::links::{Detour, Links};
use crate::{BatchingConfig, MessageList, Payload, PeerCounters, RelayPurpose, TrafficClass};
use coppicedb_protocol::{ClusterMap, MonotonicTime, NodeId, NodeRecord, NodeState, PeerAddress, encode_into};
use rustc_hash::FxHashMap;
use serde::Serialize;
use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;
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
    Fixed(Option<Detour>),
}

struct SendOptions {
    /// One message with [`Path::Direct`] makes its whole frame direct.
    path: Path,
    class: TrafficClass,
    max_delay: Duration,
    reply_delay: Option<Duration>,
    list: Option<MessageList>,
}

/// A frame whose header is still blank.
#[derive(Default)]
struct Frame {
    bytes: Vec<u8>,
    path: Path,
    /// The least [`Payload::get_reply_delay`] of its messages.
    reply_delay: Option<Duration>,
    message_count: usize,
    /// The highest class of its messages.
    class: TrafficClass,
    /// It leaves with the next batch.
    is_urgent: bool,
    /// When it leaves at the latest, if it was opened by a message that can wait.
    flush_at: Option<MonotonicTime>,
}

impl Frame {
    fn from_message(message: &Envelope<impl Serialize>, path: Path, reply_delay: Option<Duration>) -> Self {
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
    /// The version of its map in its latest frame.
    map_version: Option<u64>,
    /// The open frame, or an empty one.
    frame: Frame,
    /// A maximum of the sizes of its recent frames. A frame that outgrows its buffer is copied.
    expected_frame_bytes: usize,
}

impl Peer {
    fn new(address: PeerAddress) -> Self {
        Self {
            address,
            is_disconnected: false,
            reading: None,
            baseline: None,
            map_version: None,
            frame: Frame::default(),
            expected_frame_bytes: 0,
        }
    }

    fn take_frame(&mut self, node_id: NodeId) -> (NodeId, PeerAddress, Frame) {
        self.expected_frame_bytes = self
            .frame
            .bytes
            .len()
            .max(self.expected_frame_bytes - self.expected_frame_bytes / 16)
            .min(MAX_INITIAL_FRAME_BYTES);
        (node_id, self.address.clone(), std::mem::take(&mut self.frame))
    }
}

/// One node's end of the network: the addresses, clocks and paths of its peers, and the frames that wait for them.
pub struct Network {
    node_id: NodeId,
    incarnation: u64,
    format_version: u8,
    latest_format_version: u8,
    map: Arc<ClusterMap>,
    /// The processes in `map`. Their shards share connections, so this decides how frames are batched.
    process_count: usize,
    links: Links,
    batching: Batching,
    counters: PeerCounters,
    backlogged_addresses: Vec<PeerAddress>,
    /// By process address, the queueing delays that are far above the median.
    slow_links: FxHashMap<PeerAddress, Duration>,
    /// The sender and the relay of the frame whose messages are being handled, if the sender is a member.
    current_origin: Option<(NodeId, Option<Detour>)>,
    /// The peers whose [`crate::NetworkEvent::PeerStopped`] has yet to be polled.
    stopped_node_ids: Vec<NodeId>,
    /// The same for [`crate::NetworkEvent::RepliesLost`].
    lost_reply_node_ids: Vec<NodeId>,
    grid: Grid,
    peers: FxHashMap<NodeId, Peer>,
    /// The other node that the map expects at each address.
    node_ids_by_address: FxHashMap<PeerAddress, NodeId>,
    /// The peers that have an urgent open frame.
    pending_node_ids: Vec<NodeId>,
    /// The open frames that have a `flush_at`.
    flush_timers: BTreeSet<(MonotonicTime, NodeId)>,
    /// The time of the current turn.
    now: MonotonicTime,
    closed_frames: Vec<(NodeId, PeerAddress, Frame)>,
}

impl Network {
    /// Sets the format version of the node's directory, and the latest one that its release supports.
    pub fn set_format_versions(&mut self, active: u32, latest: u32) {
        [self.format_version, self.latest_format_version] =
            [active, latest].map(|version| version.try_into().expect("a format version is below 256"));
    }

    /// Creates a network without peers. `incarnation` must be random for each process.
    pub fn new(node_id: NodeId, incarnation: u64, batching: BatchingConfig) -> Self {
        Self {
            batching: Batching::new(batching),
            grid: Grid::default(),
            node_id,
            incarnation,
            format_version: FIRST_HEADER_VERSION,
            latest_format_version: FIRST_HEADER_VERSION,
            map: Arc::default(),
            process_count: 0,
            current_origin: None,
            stopped_node_ids: Vec::new(),
            lost_reply_node_ids: Vec::new(),
            links: Links::new(node_id, incarnation),
            counters: PeerCounters::default(),
            backlogged_addresses: Vec::new(),
            slow_links: FxHashMap::default(),
            peers: FxHashMap::default(),
            node_ids_by_address: FxHashMap::default(),
            pending_node_ids: Vec::new(),
            flush_timers: BTreeSet::new(),
            now: MonotonicTime::default(),
            closed_frames: Vec::new(),
        }
    }

    /// Indexes the addresses of `map`. Of several nodes with one address, the one that is most probably running wins.
    pub fn apply_map(&mut self, map: Arc<ClusterMap>) {
        let mut nodes: Vec<_> = map.nodes.values().filter(|node| node.id != self.node_id).collect();
        nodes.sort_by_key(|node| (node.state == NodeState::Up, node.state != NodeState::Removed));
        self.node_ids_by_address = nodes.into_iter().map(|node| (node.peer_address.clone(), node.id)).collect();
        self.process_count = map.count_processes();
        self.map = map;
    }

    /// Drops the messages that wait for their frames, whose headers would ascribe them to the history of a later map.
    pub fn discard_unsent_frames(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.frame = Frame::default());
        self.pending_node_ids.clear();
        self.flush_timers.clear();
        self.closed_frames.clear();
    }

    /// Returns the address of a peer with which this node has exchanged a frame.
    pub fn get_peer_address(&self, node_id: NodeId) -> Option<&PeerAddress> {
        self.peers.get(&node_id).map(|peer| &peer.address)
    }

    /// Sets the time of the turn, which must have been read after the turn's last frame arrived.
    pub fn begin_turn(&mut self, now: MonotonicTime) {
        assert!(now >= self.now, "now={now:?} precedes the previous turn at {:?}", self.now);
        self.now = now;
    }

    /// Replaces the set of addresses whose connections have a backlog.
    pub fn set_backlogged_addresses(&mut self, addresses: Vec<PeerAddress>) {
        self.backlogged_addresses = addresses;
    }

    /// Returns the value that identifies this process and its monotonic clock.
    pub fn get_incarnation(&self) -> u64 {
        self.incarnation
    }

    pub(crate) fn get_map(&self) -> &ClusterMap {
        &self.map
    }

    /// `frame_count` frames have taken a trunk since the previous call.
    pub(crate) fn observe_trunks(&mut self, has_trunks: bool, frame_count: u64) {
        self.batching.has_trunks = has_trunks;
        self.counters.trunk_frame_count += frame_count;
    }

    /// Returns whether the frames of this shard take trunks, where one more frame rarely costs a packet.
    pub fn has_trunks(&self) -> bool {
        self.batching.has_trunks
    }

    /// Replaces the process addresses and queueing delays of the slow links.
    pub(crate) fn set_slow_links<'a>(&mut self, links: impl Iterator<Item = (&'a PeerAddress, Duration)>) {
        self.slow_links.clear();
        self.slow_links.extend(links.map(|(address, delay)| (address.clone(), delay)));
    }

    /// Returns the queueing delay of the frames from the process of `node` if it is far above the median, or else zero.
    pub fn get_slow_link_delay(&self, node: &NodeRecord) -> Duration {
        if self.slow_links.is_empty() {
            return Duration::ZERO;
        }
        self.slow_links.get(node.get_process_address()).copied().unwrap_or_default()
    }

    /// Returns the counters.
    pub fn get_counters(&self) -> PeerCounters {
        PeerCounters { detour_count: self.links.get_started_detour_count(), ..self.counters }
    }

    /// Returns the median time that recent frames from peers spent in queues.
    pub fn get_queueing_delay(&self) -> Duration {
        self.batching.get_queueing_delay()
    }

    /// Returns how much longer than the fastest of its sender each direct frame of this turn has taken, once.
    pub fn drain_frame_delays(&mut self) -> impl Iterator<Item = Duration> {
        self.batching.frame_delays.drain(..)
    }

    /// Returns how long frames wait for further messages at the current load.
    pub fn get_batch_interval(&self) -> Duration {
        self.batching.get_batch_interval(self.process_count)
    }

    /// Returns the number of peers that are reached only through a relay.
    pub fn count_detours(&self) -> usize {
        self.links.count_detours()
    }

    /// Expresses the local time `deadline` in the clock of `node_id`, where it passes no later.
    pub fn convert_deadline(&self, node_id: NodeId, deadline: MonotonicTime) -> Deadline {
        let reading = self.peers.get(&node_id).and_then(|peer| peer.reading);
        reading.map_or(Deadline::Expired, |reading| reading.convert_deadline(deadline))
    }

    /// Starts probes of the node that the map expects at `address`.
    pub fn suspect_path(&mut self, address: &PeerAddress) {
        if let Some(&node_id) = self.node_ids_by_address.get(address) {
            self.links.observe_lost_reply(node_id, self.now);
        }
    }

    /// Starts probes of `peer_id` if its frames arrive directly. They hide a failure of the other direction.
    pub fn suspect_connection(&mut self, peer_id: NodeId) {
        if self.links.is_connected(peer_id) {
            self.links.observe_lost_reply(peer_id, self.now);
        }
    }

    /// Queues the events of the links that are due for a probe.
    pub fn check_links(&mut self) {
        let sparse_grid = self.batching.is_sparse(self.process_count).then_some(&self.grid);
        self.links.handle_tick(&self.map, sparse_grid, self.now);
    }

    /// Returns whether the frames for a node at `address` take a detour.
    pub fn has_detour(&self, address: &PeerAddress) -> bool {
        self.peers.iter().any(|(&id, peer)| peer.address == *address && self.links.get_detour(id).is_some())
    }

    /// Returns whether so many bytes wait for `node_id` that more would delay its Raft messages.
    pub fn is_backlogged(&self, node_id: NodeId) -> bool {
        let next_hop = self.peers.get(&self.links.get_detour(node_id).map_or(node_id, |detour| detour.relay));
        let is_complete = |(receiver, _, frame): &&(NodeId, PeerAddress, Frame)| {
            *receiver == node_id && frame.bytes.len() >= FRAME_SPLIT_BYTES
        };
        self.closed_frames.iter().filter(is_complete).count() >= BACKLOG_FRAME_COUNT
            || next_hop.is_some_and(|peer| self.backlogged_addresses.contains(&peer.address))
    }

    /// Queues `message` for another node. It leaves with other traffic, or else after `max_delay`. Returns false, and
    /// drops it, if the node's address is unknown.
    pub fn send_message(&mut self, node_id: NodeId, message: &impl Payload, max_delay: Duration) -> bool {
        let class = message.get_class();
        let reply_delay = message.get_reply_delay();
        let options = SendOptions { path: Path::Current, class, max_delay, reply_delay, list: message.describe_list() };
        self.append_message(node_id, &Envelope::Payload(message), options)
    }

    /// Queues a message for whichever node listens at `address`. Only a node in the map can be reached by a detour.
    pub fn send_to_address(&mut self, address: PeerAddress, message: &impl Payload, needs_reply: bool) {
        let node_id = self.node_ids_by_address.get(&address).copied();
        if let Some(node_id) = node_id {
            self.peers.entry(node_id).or_insert_with(|| Peer::new(address.clone()));
        }
        let path = if node_id.is_some() { Path::Current } else { Path::Fixed(None) };
        let frame = Frame::from_message(&Envelope::Payload(message), path, needs_reply.then_some(Duration::ZERO));
        self.counters.sent_message_count += 1;
        self.counters.observe_message_size(frame.bytes.len() - HEADER_BYTES, message.describe_list());
        self.closed_frames.push((node_id.unwrap_or_default(), address, frame));
    }

    /// Queues `message` for the path through `relay` or else the direct one, whatever the current path. It gets a frame
    /// of its own, unless either node is saturated: probes would then take most of its time.
    fn send_link_message(&mut self, node_id: NodeId, relay: Option<Detour>, message: LinkMessage) {
        let is_saturated = !self.links.flush_delays.get_delay(node_id, self.now).is_zero()
            || self.batching.get_reported_delay(self.process_count).is_some();
        let has_direct_path = self.links.is_connected(node_id) && self.links.get_detour(node_id).is_none();
        if is_saturated && has_direct_path && relay.is_none() {
            self.counters.shared_probe_count += 1;
            self.append_link_message(node_id, Path::Direct, message);
        } else if let Some(peer) = find_peer(&mut self.peers, &self.map, node_id) {
            let frame = Frame::from_message(&Envelope::<()>::Link(message), Path::Fixed(relay), None);
            self.counters.sent_message_count += 1;
            self.closed_frames.push((node_id, peer.address.clone(), frame));
        }
    }

    fn append_link_message(&mut self, node_id: NodeId, path: Path, message: LinkMessage) -> bool {
        let needs_reply = matches!(
            message,
            LinkMessage::Forward { purpose: RelayPurpose::Grid { needs_reply: true }, .. }
                | LinkMessage::Forwarded { purpose: RelayPurpose::Grid { needs_reply: true }, .. }
        );
        let reply_delay = needs_reply.then_some(Duration::ZERO);
        let options =
            SendOptions { path, class: TrafficClass::Direct, max_delay: Duration::ZERO, reply_delay, list: None };
        self.append_message(node_id, &Envelope::<()>::Link(message), options)
    }

    /// Encodes `message` into the open frame for `node_id`. Returns whether there is an address.
    fn append_message(&mut self, node_id: NodeId, message: &Envelope<impl Serialize>, options: SendOptions) -> bool {
        let SendOptions { path, class, mut max_delay, reply_delay, list } = options;
        let Some(peer) = find_peer(&mut self.peers, &self.map, node_id) else { return false };
        let frame = &mut peer.frame;
        if frame.bytes.is_empty() {
            frame.bytes.reserve((peer.expected_frame_bytes + 512).next_power_of_two().min(MAX_INITIAL_FRAME_BYTES));
            frame.bytes.resize(HEADER_BYTES, 0);
        }
        if class != TrafficClass::Immediate {
            max_delay = max_delay.max(self.links.flush_delays.get_delay(node_id, self.now));
        }
        if max_delay.is_zero() {
            if !frame.is_urgent {
                frame.is_urgent = true;
                self.pending_node_ids.push(node_id);
            }
        } else if !frame.is_urgent && frame.flush_at.is_none_or(|flush_at| self.now + max_delay < flush_at) {
            if let Some(flush_at) = frame.flush_at.replace(self.now + max_delay) {
                self.flush_timers.remove(&(flush_at, node_id));
            }
            self.flush_timers.insert((self.now + max_delay, node_id));
        }
        let previous_bytes = frame.bytes.len();
        encode_into(message, &mut frame.bytes);
        if matches!(message, Envelope::Payload(_)) {
            self.counters.observe_message_size(frame.bytes.len() - previous_bytes, list);
        }
        frame.reply_delay = frame.reply_delay.into_iter().chain(reply_delay).min();
        frame.message_count += 1;
        frame.class = frame.class.max(class);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_converted_deadline_passes_first_on_slow_remote_clock() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..1_000 {
            let offset_ns = rng.u64(..1 << 50);
            let sent_at = rng.u64(..1 << 50);
            let transit_ns = rng.u64(..1 << 33);
            let read_remote_clock = |local_ns: u64| MonotonicTime(offset_ns + local_ns - local_ns / 200);
            let received_at = sent_at + transit_ns;
            let deadline = sent_at + transit_ns + rng.u64(1 << 20..1 << 40);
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
