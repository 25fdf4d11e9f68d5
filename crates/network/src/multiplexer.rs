//! Lets the shards of a process share its peer connections. Each shard has one [`Multiplexer`].
//!
//! All frames for a remote shard leave on one connection, which the local shard with the same index owns, modulo the
//! number of shards. So each shard writes once a turn for each peer process, reads only its own frames, and exchanges
//! frames with its counterparts without another thread. Frames between local shards use no connection. A payload is a
//! frame and one byte with the index of its source. See `journal/decisions/461-shards.md`.
//!
//! Invariants: the frames from one shard to another take one path, so they stay in order. The end of a connection is
//! reported to every shard that has sent on it, and to its owner after its last frame.

use coppicedb_protocol::{PeerAddress, format_shard_address, parse_shard_address};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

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
    /// The shards with which this one has exchanged frames since its inbound connection last ended.
    contacts: BTreeMap<u8, PeerAddress>,
    /// The shard that owns the connection on which that process's frames for this shard arrive.
    inbound_index: Option<u8>,
}

/// Maps one shard's frames to the connections of its process.
pub struct Multiplexer {
    address: PeerAddress,
    process_address: PeerAddress,
    shard_index: u8,
    owner_count: usize,
    /// By process address.
    remote_processes: FxHashMap<PeerAddress, RemoteProcess>,
    /// For each connection of this shard, the other shards that have sent on it.
    connection_users: FxHashMap<PeerAddress, BTreeSet<u8>>,
    /// The backlogged connections of each shard that has any.
    backlogs: BTreeMap<u8, Vec<PeerAddress>>,
    payloads: Vec<(PeerAddress, Vec<u8>)>,
    messages: Vec<(u8, ShardMessage)>,
}

impl Multiplexer {
    /// Creates the multiplexer of the shard at `address`. The first `owner_count` shards of its process own
    /// connections.
    pub fn new(address: PeerAddress, owner_count: usize) -> Self {
        assert!(owner_count > 0, "a process needs a shard that owns connections");
        let (process_address, shard_index) = parse_shard_address(&address);
        Self {
            process_address: process_address.into(),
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

    /// Queues a frame of this shard.
    pub fn send_frame(&mut self, destination: PeerAddress, mut frame: Vec<u8>) {
        let (process_address, destination_index) = parse_shard_address(&destination);
        if process_address == &*self.process_address {
            return self.send_message(destination_index, Body::Deliver { source: self.address.clone(), frame });
        }
        let contacts = &mut self.find_process(process_address).contacts;
        contacts.entry(destination_index).or_insert_with(|| destination.clone());
        frame.push(self.shard_index);
        let owner_index = (usize::from(destination_index) % self.owner_count) as u8;
        if owner_index == self.shard_index {
            self.payloads.push((destination, frame));
        } else {
            self.send_message(owner_index, Body::Transmit { destination, payload: frame });
        }
    }

    /// Handles a payload that arrived on this shard's connection to `peer`.
    pub fn handle_payload(&mut self, peer: &PeerAddress, payload: &[u8], mut handle_event: impl FnMut(PeerEvent<'_>)) {
        let Some((&source_index, frame)) = payload.split_last() else { return };
        let (process_address, peer_index) = parse_shard_address(peer);
        let process = self.find_process(process_address);
        process.inbound_index = Some(peer_index);
        let format_source = || format_shard_address(process_address, source_index);
        handle_event(PeerEvent::Frame(process.contacts.entry(source_index).or_insert_with(format_source), frame));
    }

    /// Handles the end of this shard's connection to `peer`, or a failed dial.
    pub fn handle_disconnect(&mut self, peer: &PeerAddress, mut handle_event: impl FnMut(PeerEvent<'_>)) {
        handle_event(PeerEvent::Disconnect(peer));
        for user_index in self.connection_users.remove(peer).unwrap_or_default() {
            self.send_message(user_index, Body::Disconnect(peer.clone()));
        }
        let (process_address, peer_index) = parse_shard_address(peer);
        let process = self.find_process(process_address);
        if process.inbound_index == Some(peer_index) {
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
            Body::Disconnect(peer) => handle_event(PeerEvent::Disconnect(&peer)),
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
    pub fn take_output(&mut self, payloads: &mut Vec<(PeerAddress, Vec<u8>)>, messages: &mut Vec<(u8, ShardMessage)>) {
        // A user is recorded only now, because a disconnect since its message arrived concerned an earlier connection.
        for (destination, payload) in &self.payloads {
            if let Some(&source_index) = payload.last().filter(|&&index| index != self.shard_index) {
                match self.connection_users.get_mut(destination) {
                    Some(users) => drop(users.insert(source_index)),
                    None => drop(self.connection_users.insert(destination.clone(), [source_index].into())),
                }
            }
        }
        payloads.append(&mut self.payloads);
        messages.append(&mut self.messages);
    }

    fn send_message(&mut self, receiver_index: u8, body: Body) {
        self.messages.push((receiver_index, ShardMessage { source_index: self.shard_index, body }));
    }

    fn find_process(&mut self, process_address: &str) -> &mut RemoteProcess {
        if !self.remote_processes.contains_key(process_address) {
            self.remote_processes.insert(process_address.into(), RemoteProcess::default());
        }
        self.remote_processes.get_mut(process_address).expect("the entry was inserted")
    }

    fn replace_backlog(&mut self, shard_index: u8, peers: Vec<PeerAddress>) -> PeerEvent<'static> {
        self.backlogs.insert(shard_index, peers);
        self.backlogs.retain(|_, peers| !peers.is_empty());
        PeerEvent::Backlog(self.backlogs.values().flatten().cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let create_shard = |index| Multiplexer::new(format_shard_address(address, index), shard_count.into());
            Self { shards: (0..shard_count).map(create_shard).collect(), events: vec![Vec::new(); shard_count.into()] }
        }

        /// Delivers the messages between the shards, and returns the payloads of each shard's connections.
        fn run_turns(&mut self) -> Vec<Vec<(PeerAddress, Vec<u8>)>> {
            let mut payloads = vec![Vec::new(); self.shards.len()];
            loop {
                let mut messages = Vec::new();
                for (shard, payloads) in self.shards.iter_mut().zip(&mut payloads) {
                    shard.take_output(payloads, &mut messages);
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
        local.shards[0].handle_payload(&"b:1".into(), &[0], |_| {});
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
