//! Lets the shards of a process share its peer connections. Each shard has one [`Multiplexer`].
//!
//! All frames for a remote shard leave on one connection, which the local shard with the same index owns, modulo the
//! number of shards. So each shard writes once a turn for each peer process, reads only its own frames, and exchanges
//! frames with its counterparts without another thread. Frames between local shards use no connection. See
//! `journal/decisions/461-shards.md`. A busy shard of a large cluster uses fewer connections; see [`crate::trunks`].
//!
//! A payload is a frame and three bytes: the index of its destination, that of the last active shard of its source's
//! process, and that of its source.
//!
//! Invariants: the frames from one shard to another take one path, so they stay in order unless their trunk changes. The
//! end of a connection is reported to every shard that has sent or received on it, after its last frame.

use crate::link_delay::LinkDelay;
use crate::trunks::{Trunk, Trunks};
use crate::write_queue::WriteQueue;
use crate::{BatchingConfig, Header, Network};
use coppicedb_protocol::{MonotonicTime, PeerAddress, format_shard_address, parse_shard_address};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The network of a shard learns the slow links at this interval.
const SLOW_LINK_INTERVAL: Duration = Duration::from_millis(50);
/// A link is slow if its delay exceeds this multiple of the shard's median, plus `MIN_SLOW_LINK_DELAY`.
const SLOW_LINK_FACTOR: u32 = 2;
const MIN_SLOW_LINK_DELAY: Duration = Duration::from_millis(2);

/// A message between two shards of a process. The messages from one shard to another must be delivered in order.
pub struct ShardMessage {
    source_index: u8,
    body: Body,
}

enum Body {
    /// A frame for the receiver.
    Deliver { source: PeerAddress, frame: Vec<u8> },
    /// A payload for a connection of the receiver.
    Transmit { destination: PeerAddress, payload: Vec<u8> },
    /// A payload for the receiver, from the source's connection to `peer`.
    Receive { peer: PeerAddress, payload: Vec<u8> },
    /// The source's connection to this address has ended.
    Disconnect(PeerAddress),
    /// The source's connections that have a backlog.
    Backlog(Vec<PeerAddress>),
}

/// What a [`Multiplexer`] passes to the network of its shard.
#[derive(Debug, PartialEq, Eq)]
pub enum PeerEvent<'a> {
    /// A frame from the shard at this address.
    Frame(&'a PeerAddress, &'a [u8]),
    /// Frames from or to the shard at this address may have been lost.
    Disconnect(&'a PeerAddress),
    /// All remote shards for which the process has a backlog.
    Backlog(Vec<PeerAddress>),
}

/// What a shard knows of another process.
#[derive(Default)]
struct RemoteProcess {
    /// The shards with which this one has exchanged frames since a connection of `carrier_indexes` last ended.
    contacts: BTreeMap<u8, PeerAddress>,
    /// The shards whose connections can have carried frames between this shard and any of `contacts`.
    carrier_indexes: BTreeSet<u8>,
    /// By its latest payload, or 0. A trunk that ends is therefore not used again until that process answers.
    active_shard_count: usize,
    /// Measured only while this shard uses trunks.
    delay: LinkDelay,
}

impl RemoteProcess {
    fn add_contact(&mut self, process_address: &str, index: u8) -> &PeerAddress {
        self.contacts.entry(index).or_insert_with(|| format_shard_address(process_address, index))
    }
}

fn find_process<'a>(processes: &'a mut FxHashMap<PeerAddress, RemoteProcess>, address: &str) -> &'a mut RemoteProcess {
    if !processes.contains_key(address) {
        processes.insert(address.into(), RemoteProcess::default());
    }
    processes.get_mut(address).expect("the entry was inserted")
}

fn add_user(users: &mut FxHashMap<PeerAddress, BTreeSet<u8>>, peer: &PeerAddress, index: u8) {
    match users.get_mut(peer) {
        Some(indexes) => drop(indexes.insert(index)),
        None => drop(users.insert(peer.clone(), [index].into())),
    }
}

/// Maps one shard's frames to the connections of its process.
pub struct Multiplexer {
    address: PeerAddress,
    process_address: PeerAddress,
    shard_index: u8,
    owner_count: usize,
    /// By process address.
    remote_processes: FxHashMap<PeerAddress, RemoteProcess>,
    /// For each connection of this shard, the other shards that have sent or received on it.
    connection_users: FxHashMap<PeerAddress, BTreeSet<u8>>,
    /// The backlogged connections of each shard that has any.
    backlogs: BTreeMap<u8, Vec<PeerAddress>>,
    trunks: Trunks,
    /// Since the last call of [`Self::observe_load`].
    trunk_frame_count: u64,
    write_interval: Duration,
    write_queue: WriteQueue,
    /// A connection to each process from which a payload has arrived in the current turn.
    sampled_peers: Vec<PeerAddress>,
    slow_links_listed_at: MonotonicTime,
    payloads: Vec<(PeerAddress, Vec<u8>)>,
    messages: Vec<(u8, ShardMessage)>,
}

impl Multiplexer {
    /// Creates the multiplexer of the shard at `address`. The first `owner_count` shards of its process own
    /// connections.
    pub fn new(address: PeerAddress, owner_count: usize, config: BatchingConfig) -> Self {
        assert!(owner_count > 0, "a process needs a shard that owns connections");
        let (process_address, shard_index) = parse_shard_address(&address);
        Self {
            process_address: process_address.into(),
            trunks: Trunks::new(config, process_address.into(), owner_count),
            trunk_frame_count: 0,
            write_interval: Duration::ZERO,
            write_queue: WriteQueue::default(),
            sampled_peers: Vec::new(),
            slow_links_listed_at: MonotonicTime::default(),
            shard_index,
            address,
            owner_count,
            remote_processes: FxHashMap::default(),
            connection_users: FxHashMap::default(),
            backlogs: BTreeMap::new(),
            payloads: Vec::new(),
            messages: Vec::new(),
        }
    }

    /// Adapts to the load of the shard's `network`, and returns the least time between two writes to a connection.
    pub fn observe_load(&mut self, network: &mut Network, now: MonotonicTime) -> Duration {
        for peer in self.sampled_peers.drain(..) {
            find_process(&mut self.remote_processes, parse_shard_address(&peer).0).delay.finish_turn(now);
        }
        self.trunks.queueing_delay = network.get_queueing_delay();
        self.trunks.observe_load(network.get_counters().sent_message_count, network.get_map(), now);
        self.write_interval = self.trunks.get_write_interval(network.get_queueing_delay());
        network.observe_trunks(!self.write_interval.is_zero(), std::mem::take(&mut self.trunk_frame_count));
        if now - self.slow_links_listed_at >= SLOW_LINK_INTERVAL {
            self.slow_links_listed_at = now;
            let max_delay = network.get_queueing_delay() * SLOW_LINK_FACTOR + MIN_SLOW_LINK_DELAY;
            let delays =
                self.remote_processes.iter().map(|(address, process)| (address, process.delay.get_average(now)));
            network.set_slow_links(delays.filter(|(_, delay)| *delay > max_delay));
        }
        self.write_interval
    }

    /// Returns the time at which [`Self::take_output`] has a payload that waits for its connection's next write.
    pub fn get_next_write(&self) -> Option<MonotonicTime> {
        self.write_queue.get_next_write()
    }

    /// Queues a frame of this shard.
    pub fn send_frame(&mut self, mut destination: PeerAddress, mut frame: Vec<u8>) {
        let (process_address, destination_index) = parse_shard_address(&destination);
        if process_address == &*self.process_address {
            return self.send_message(destination_index, Body::Deliver { source: self.address.clone(), frame });
        }
        let process = find_process(&mut self.remote_processes, process_address);
        process.contacts.entry(destination_index).or_insert_with(|| destination.clone());
        let trunk = self.trunks.choose_trunk(process_address, process.active_shard_count, destination_index);
        if let Some(Trunk { remote_index, .. }) = trunk {
            self.trunk_frame_count += 1;
            process.carrier_indexes.insert(remote_index);
            destination = process.add_contact(process_address, remote_index).clone();
        }
        frame.extend([destination_index, (self.owner_count - 1) as u8, self.shard_index]);
        let owner_index =
            trunk.map_or((usize::from(destination_index) % self.owner_count) as u8, |trunk| trunk.owner_index);
        if owner_index == self.shard_index {
            self.payloads.push((destination, frame));
        } else {
            self.send_message(owner_index, Body::Transmit { destination, payload: frame });
        }
    }

    /// Handles a payload that arrived on this shard's connection to `peer`.
    pub fn handle_payload(&mut self, peer: &PeerAddress, payload: &[u8], mut handle_event: impl FnMut(PeerEvent<'_>)) {
        let Some((frame, &[destination_index, last_index, source_index])) = payload.split_last_chunk() else { return };
        let (process_address, peer_index) = parse_shard_address(peer);
        if !self.write_interval.is_zero()
            && let Some((header, _)) = Header::read_from(frame)
            && find_process(&mut self.remote_processes, process_address).delay.observe_frame(header.sent_at)
        {
            self.sampled_peers.push(peer.clone());
        }
        // The network refuses a frame for a shard that is no longer active, like any other that is misdirected.
        if destination_index != self.shard_index && usize::from(destination_index) < self.owner_count {
            add_user(&mut self.connection_users, peer, destination_index);
            return self.send_message(destination_index, Body::Receive { peer: peer.clone(), payload: payload.into() });
        }
        let process = find_process(&mut self.remote_processes, process_address);
        process.carrier_indexes.insert(peer_index);
        process.active_shard_count = usize::from(last_index) + 1;
        handle_event(PeerEvent::Frame(process.add_contact(process_address, source_index), frame));
    }

    /// Handles the end of this shard's connection to `peer`, or a failed dial.
    pub fn handle_disconnect(&mut self, peer: &PeerAddress, handle_event: impl FnMut(PeerEvent<'_>)) {
        for user_index in self.connection_users.remove(peer).unwrap_or_default() {
            self.send_message(user_index, Body::Disconnect(peer.clone()));
        }
        self.report_disconnect(peer, handle_event);
    }

    /// Reports the shards whose frames can have been lost with a connection of the process to `peer`.
    fn report_disconnect(&mut self, peer: &PeerAddress, mut handle_event: impl FnMut(PeerEvent<'_>)) {
        handle_event(PeerEvent::Disconnect(peer));
        let (process_address, peer_index) = parse_shard_address(peer);
        let process = find_process(&mut self.remote_processes, process_address);
        if process.carrier_indexes.contains(&peer_index) {
            let contacts = std::mem::take(process).contacts;
            for contact in contacts.values().filter(|&contact| contact != peer) {
                handle_event(PeerEvent::Disconnect(contact));
            }
        }
    }

    /// Handles a message of [`Self::take_output`] of another shard.
    pub fn handle_message(&mut self, message: ShardMessage, mut handle_event: impl FnMut(PeerEvent<'_>)) {
        match message.body {
            Body::Deliver { source, frame } => handle_event(PeerEvent::Frame(&source, &frame)),
            Body::Transmit { destination, payload } => self.payloads.push((destination, payload)),
            Body::Receive { peer, payload } => self.handle_payload(&peer, &payload, handle_event),
            Body::Disconnect(peer) => self.report_disconnect(&peer, handle_event),
            Body::Backlog(peers) => handle_event(self.replace_backlog(message.source_index, peers)),
        }
    }

    /// Replaces the list of this shard's connections that have a backlog.
    pub fn set_backlogged_peers(&mut self, peers: Vec<PeerAddress>, mut handle_event: impl FnMut(PeerEvent<'_>)) {
        let shard_index = self.shard_index;
        if peers != self.backlogs.get(&shard_index).map_or(&[][..], Vec::as_slice) {
            for index in (0..=u8::MAX).take(self.owner_count).filter(|&index| index != shard_index) {
                self.send_message(index, Body::Backlog(peers.clone()));
            }
            handle_event(self.replace_backlog(shard_index, peers));
        }
    }

    /// Appends the payloads for this shard's connections, and the messages for other shards with their indexes.
    pub fn take_output(
        &mut self,
        now: MonotonicTime,
        payloads: &mut Vec<(PeerAddress, Vec<u8>)>,
        messages: &mut Vec<(u8, ShardMessage)>,
    ) {
        let get_interval = (!self.write_interval.is_zero()).then_some(|peer: &PeerAddress| {
            let process = self.remote_processes.get(parse_shard_address(peer).0);
            let link_delay = process.map_or(Duration::ZERO, |process| process.delay.get_average(now));
            self.write_interval.max(self.trunks.get_link_interval(link_delay))
        });
        self.write_queue.exchange_payloads(&mut self.payloads, get_interval, now);
        // A user is recorded only now, because a disconnect since its message arrived concerned an earlier connection.
        for (destination, payload) in &self.payloads {
            if let Some(&source_index) = payload.last().filter(|&&index| index != self.shard_index) {
                add_user(&mut self.connection_users, destination, source_index);
            }
        }
        payloads.append(&mut self.payloads);
        messages.append(&mut self.messages);
    }

    fn send_message(&mut self, receiver_index: u8, body: Body) {
        self.messages.push((receiver_index, ShardMessage { source_index: self.shard_index, body }));
    }

    fn replace_backlog(&mut self, shard_index: u8, peers: Vec<PeerAddress>) -> PeerEvent<'static> {
        self.backlogs.insert(shard_index, peers);
        self.backlogs.retain(|_, peers| !peers.is_empty());
        let mut addresses = Vec::new();
        for peer in self.backlogs.values().flatten() {
            addresses.push(peer.clone());
            let (process_address, peer_index) = parse_shard_address(peer);
            if let Some(RemoteProcess { contacts, active_shard_count, .. }) = self.remote_processes.get(process_address)
            {
                let has_trunk = |index| {
                    self.trunks
                        .choose_trunk(process_address, *active_shard_count, index)
                        .is_some_and(|trunk| trunk.remote_index == peer_index)
                };
                addresses
                    .extend(contacts.iter().filter(|contact| has_trunk(*contact.0)).map(|contact| contact.1.clone()));
            }
        }
        PeerEvent::Backlog(addresses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::NodeId;

    /// The multiplexers of one process, and the events that each has produced.
    struct Process {
        shards: Vec<Multiplexer>,
        events: Vec<Vec<String>>,
    }

    fn record_event(events: &mut Vec<String>) -> impl FnMut(PeerEvent<'_>) {
        |event| events.push(format!("{event:?}").replace('"', ""))
    }

    impl Process {
        fn new(address: &str, shard_count: u8) -> Self {
            let create_shard = |index| {
                Multiplexer::new(format_shard_address(address, index), shard_count.into(), BatchingConfig::default())
            };
            Self { shards: (0..shard_count).map(create_shard).collect(), events: vec![Vec::new(); shard_count.into()] }
        }

        /// Delivers the messages between the shards, and returns the payloads of each shard's connections.
        fn run_turns(&mut self) -> Vec<Vec<(PeerAddress, Vec<u8>)>> {
            let mut payloads = vec![Vec::new(); self.shards.len()];
            loop {
                let mut messages = Vec::new();
                for (shard, payloads) in self.shards.iter_mut().zip(&mut payloads) {
                    shard.take_output(MonotonicTime::default(), payloads, &mut messages);
                }
                if messages.is_empty() {
                    return payloads;
                }
                for (index, message) in messages {
                    let index = usize::from(index);
                    self.shards[index].handle_message(message, record_event(&mut self.events[index]));
                }
            }
        }

        fn close_connection(&mut self, index: usize, peer: &str) {
            self.shards[index].handle_disconnect(&peer.into(), record_event(&mut self.events[index]));
            self.run_turns();
        }
    }

    #[test]
    fn test_frames_for_one_remote_shard_share_a_connection_and_keep_their_source() {
        let mut local = Process::new("a:1", 2);
        let mut remote = Process::new("b:1", 4);
        local.shards[1].send_frame("b:1/3".into(), vec![7]);
        local.shards[0].send_frame("b:1/3".into(), vec![8]);
        local.shards[0].send_frame("a:1/1".into(), vec![9]);
        let payloads = local.run_turns();
        assert_eq!(payloads[0], []);
        assert_eq!(local.events, [vec![], vec!["Frame(a:1, [9])"]]);
        for (destination, payload) in &payloads[1] {
            assert_eq!(&**destination, "b:1/3");
            remote.shards[3].handle_payload(&"a:1/1".into(), payload, record_event(&mut remote.events[3]));
        }
        assert_eq!(remote.events[3], ["Frame(a:1/1, [7])", "Frame(a:1, [8])"]);
    }

    #[test]
    fn test_disconnect_reaches_the_shards_whose_frames_may_be_lost() {
        let mut local = Process::new("a:1", 3);
        local.shards[0].handle_payload(&"b:1".into(), &[0, 3, 0], |_| {});
        ["b:1/1", "b:1/3"].into_iter().for_each(|address| local.shards[0].send_frame(address.into(), Vec::new()));
        local.run_turns();

        local.close_connection(1, "b:1/1");
        assert_eq!(local.events, [vec!["Disconnect(b:1/1)"], vec!["Disconnect(b:1/1)"], vec![]]);
        // No frame arrives on this connection, so no reply of another shard is lost with it.
        local.close_connection(0, "b:1/3");
        assert_eq!(local.events[0][1..], ["Disconnect(b:1/3)"]);
        local.close_connection(0, "b:1");
        assert_eq!(local.events[0][2..], ["Disconnect(b:1)", "Disconnect(b:1/1)", "Disconnect(b:1/3)"]);
    }

    /// Returns a busy process of a large cluster, whose shards have each received a frame from `b:1`.
    fn create_process_with_trunks() -> Process {
        let mut local = Process::new("a:1", 3);
        for (index, shard) in (0..).zip(&mut local.shards) {
            shard.trunks.observe_load(1_000_000, &crate::trunks::tests::create_map(24), MonotonicTime(1 << 30));
            shard.handle_payload(&format_shard_address("b:1", index), &[index, 2, index], |_| {});
        }
        local
    }

    #[test]
    fn test_trunk_carries_the_frames_of_all_shards_and_its_end_reaches_both_ends_of_each() {
        let mut local = create_process_with_trunks();
        let mut remote = Process::new("b:1", 3);
        local.shards[0].send_frame("b:1/2".into(), vec![7]);
        local.shards[2].send_frame("b:1".into(), vec![8]);
        let payloads = local.run_turns();
        assert_eq!(payloads.iter().map(Vec::len).collect::<Vec<_>>(), [0, 2, 0]);
        for (destination, payload) in &payloads[1] {
            assert_eq!(&**destination, "b:1/1");
            remote.shards[1].handle_payload(&"a:1/1".into(), payload, record_event(&mut remote.events[1]));
        }
        remote.close_connection(1, "a:1/1");
        assert_eq!(remote.events[0], ["Frame(a:1/2, [8])", "Disconnect(a:1/1)", "Disconnect(a:1/2)"]);
        assert_eq!(remote.events[2], ["Frame(a:1, [7])", "Disconnect(a:1/1)", "Disconnect(a:1)"]);

        local.close_connection(1, "b:1/1");
        assert_eq!(local.events[0], ["Disconnect(b:1/1)", "Disconnect(b:1)", "Disconnect(b:1/2)"]);
        // The shard at the other end of the trunk may no longer exist.
        local.shards[0].send_frame("b:1/2".into(), vec![9]);
        assert_eq!(&*local.run_turns()[2][0].0, "b:1/2");
    }

    /// Runs one shard for `duration_ms` from `start_ms`. In each millisecond it gets a frame from `b:1` and from `c:1`,
    /// the former after `delay_ms`, and answers both. Returns its number of writes to each.
    fn count_writes(
        (shard, network): &mut (Multiplexer, Network),
        start_ms: u64,
        duration_ms: u64,
        delay_ms: u64,
    ) -> [usize; 2] {
        let peers: [PeerAddress; 2] = ["b:1".into(), "c:1".into()];
        let mut write_counts = [0; 2];
        for now_ms in start_ms..start_ms + duration_ms {
            let now = MonotonicTime(now_ms * 1_000_000);
            for (peer, sent_ms) in peers.iter().zip([now_ms - delay_ms, now_ms]) {
                let mut payload = vec![0; crate::HEADER_BYTES + 3];
                let sent_at = MonotonicTime(sent_ms * 1_000_000);
                Header { format_version: crate::FIRST_HEADER_VERSION, sent_at, ..Header::default() }
                    .write_to(&mut payload);
                shard.handle_payload(peer, &payload, |_| {});
                shard.payloads.push((peer.clone(), Vec::new()));
            }
            shard.observe_load(network, now);
            let mut payloads = Vec::new();
            shard.take_output(now, &mut payloads, &mut Vec::new());
            for (count, peer) in write_counts.iter_mut().zip(&peers) {
                *count += usize::from(payloads.iter().any(|(destination, _)| destination == peer));
            }
        }
        write_counts
    }

    #[test]
    fn test_only_a_link_with_a_queue_gets_fewer_writes_and_is_reported_as_slow() {
        let config = BatchingConfig { min_trunk_message_rate: 0.0, ..BatchingConfig::default() };
        let map = std::sync::Arc::new(crate::trunks::tests::create_map(24));
        let mut network = Network::new(NodeId(1), 1, config);
        network.apply_map(map.clone());
        let mut local = (Multiplexer::new("a:1".into(), 2, config), network);
        let list_slow_links =
            |network: &Network| [2, 3].map(|id| !network.get_slow_link_delay(&map.nodes[&NodeId(id)]).is_zero());
        assert_eq!(count_writes(&mut local, 1_000, 100, 0), [100, 100]);

        count_writes(&mut local, 1_100, 100, 10);
        assert_eq!(count_writes(&mut local, 1_200, 100, 10), [5, 100]);
        assert_eq!(list_slow_links(&local.1), [true, false]);

        count_writes(&mut local, 1_300, 100, 0);
        assert_eq!(count_writes(&mut local, 1_400, 100, 0), [100, 100]);
        assert_eq!(list_slow_links(&local.1), [false, false]);
    }

    #[test]
    fn test_backlog_of_a_trunk_applies_to_each_shard_behind_it() {
        let mut local = create_process_with_trunks();
        local.shards[0].send_frame("b:1/2".into(), Vec::new());
        local.shards[1].set_backlogged_peers(vec!["b:1/1".into()], |_| {});
        local.run_turns();
        assert!(local.events[0][0].contains("b:1/2"), "events={:?}", local.events);
    }

    #[test]
    fn test_every_shard_learns_each_change_of_a_backlog_once() {
        let mut local = Process::new("a:1", 2);
        for peers in [vec!["b:1/1".into()], vec!["b:1/1".into()], vec![]] {
            local.shards[1].set_backlogged_peers(peers, record_event(&mut local.events[1]));
            local.run_turns();
        }
        assert_eq!(local.events, [["Backlog([b:1/1])", "Backlog([])"]; 2]);
    }
}
