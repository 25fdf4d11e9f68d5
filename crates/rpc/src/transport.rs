//! The set of peers and their connections.
//!
//! A session with a peer normally has one connection, used in both directions. If both sides dial at once it has two,
//! and each side sends only on the one that it saw first.
//!
//! Invariant: any failure ends the whole session, closes all its connections and is reported before a frame of the next
//! session. Frames therefore never overtake each other, and none is lost silently.

use crate::AddressCheck;
use crate::address_book::AddressBook;
use crate::connection::Connection;
use crate::dial::dial_peer;
use crate::frame::{Checksum, MAX_FRAME_SIZE_BYTES};
use crate::handshake::{Handshake, Hello, SessionId};
use crate::output::Output;
use crate::tls::TlsEndpoints;
use coppicedb_protocol::{NodeId, PeerAddress};
use futures_util::task::AtomicWaker;
use rustc_hash::FxHashMap;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::{io, mem, time::Duration};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

/// A peer that falls further behind is disconnected.
const MAX_QUEUE_SIZE_BYTES: usize = 128 << 20;
/// A peer with this many unwritten bytes is backlogged.
const BACKLOG_SIZE_BYTES: usize = 32 << 20;
/// Dials beyond a burst of `DIAL_BURST_COUNT` start this far apart.
const DIAL_INTERVAL: Duration = Duration::from_millis(2);
const DIAL_BURST_COUNT: u32 = 32;
/// The delay before a dial doubles with each consecutive failure, between these bounds.
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(5);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(200);
/// An alias that is in use is dialed again at this interval, because it can result from a stale DNS answer.
const ALIAS_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// What [`Transport::poll_events`] reports.
#[derive(Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// A frame from the peer with this advertised address.
    Frame(&'a PeerAddress, &'a [u8]),
    /// A connection closed or a dial failed. Frames that were sent before this event may be lost.
    Disconnected(&'a PeerAddress),
}

/// Totals since the transport started.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct TransportCounters {
    pub sent_frame_count: u64,
    pub sent_bytes: u64,
    /// One for each peer that had frames in a call of [`Transport::flush_frames`].
    pub write_count: u64,
    pub received_frame_count: u64,
    pub received_bytes: u64,
    pub disconnect_count: u64,
}

/// The indexes of the peers whose sockets became ready.
#[derive(Default)]
struct ReadyPeers {
    indexes: Mutex<Vec<usize>>,
    waker: AtomicWaker,
}

/// Wakes the transport's task for one peer, so that a turn visits only the ready peers.
struct PeerWaker {
    index: usize,
    ready_peers: Arc<ReadyPeers>,
}

impl Wake for PeerWaker {
    fn wake(self: Arc<Self>) {
        self.ready_peers.indexes.lock().expect("the lock holder cannot panic").push(self.index);
        self.ready_peers.waker.wake();
    }
}

pub(crate) enum HandshakeResult {
    Accepted(Handshake),
    Dialed { index: usize, session_id: SessionId, result: io::Result<Handshake> },
}

struct Peer {
    address: PeerAddress,
    waker: Waker,
    local_session_id: SessionId,
    remote_session_id: Option<SessionId>,
    /// Frames are sent on the first one.
    connections: Vec<Connection>,
    dial: Option<AbortHandle>,
    /// Frames that wait for a connection.
    pending_output: Output,
    failed_dial_count: u32,
    /// The peer that answered at this address, if it advertises another one.
    canonical_index: Option<usize>,
    /// When a frame for this peer next starts a dial although it has a `canonical_index`.
    alias_check_at: Instant,
    /// The peers whose `canonical_index` is this one.
    alias_indexes: Vec<usize>,
    needs_flush: bool,
    /// The session has ended and the event is not yet reported. Until then, frames are dropped.
    is_disconnected: bool,
}

/// Sends and receives the frames of one shard. It must be used inside one Tokio runtime.
pub struct Transport {
    address: PeerAddress,
    node_id: Option<NodeId>,
    tls: Option<TlsEndpoints>,
    address_book: AddressBook,
    checksum: Checksum,
    incarnation: u64,
    peers: Vec<Peer>,
    indexes: FxHashMap<PeerAddress, usize>,
    ready_peers: Arc<ReadyPeers>,
    ready_indexes: Vec<usize>,
    unflushed_indexes: Vec<usize>,
    disconnected_indexes: Vec<usize>,
    /// Includes every backlogged peer.
    backlogged_indexes: Vec<usize>,
    handshake_sender: mpsc::UnboundedSender<HandshakeResult>,
    handshake_receiver: mpsc::UnboundedReceiver<HandshakeResult>,
    /// When the next dial would start if there were no burst allowance.
    paced_dial_time: Instant,
    counters: TransportCounters,
}

impl Transport {
    /// Creates the transport of the shard at `address`.
    pub(crate) fn new(address: PeerAddress, tls: Option<TlsEndpoints>, address_book: AddressBook) -> Self {
        let (handshake_sender, handshake_receiver) = mpsc::unbounded_channel();
        Self {
            address,
            node_id: None,
            checksum: if tls.is_some() { Checksum::Zero } else { Checksum::Xxh3 },
            tls,
            address_book,
            incarnation: fastrand::u64(..),
            peers: Vec::new(),
            indexes: FxHashMap::default(),
            ready_peers: Arc::default(),
            ready_indexes: Vec::new(),
            unflushed_indexes: Vec::new(),
            disconnected_indexes: Vec::new(),
            backlogged_indexes: Vec::new(),
            handshake_sender,
            handshake_receiver,
            paced_dial_time: Instant::now(),
            counters: TransportCounters::default(),
        }
    }

    pub(crate) fn get_handshake_sender(&self) -> mpsc::UnboundedSender<HandshakeResult> {
        self.handshake_sender.clone()
    }

    /// Returns the check of this transport's address.
    pub fn create_address_check(&self) -> AddressCheck {
        AddressCheck {
            address: self.address.clone(),
            incarnation: self.incarnation,
            tls: self.tls.clone(),
            address_book: self.address_book.clone_without_hints(),
        }
    }

    /// Sets the answer to [`AddressCheck::fetch_node_id`].
    pub fn set_node_id(&mut self, node_id: NodeId) {
        self.node_id = Some(node_id);
    }

    /// Returns the traffic totals.
    pub fn get_counters(&self) -> TransportCounters {
        self.counters
    }

    /// Returns the number of open connections.
    pub fn count_connections(&self) -> usize {
        self.peers.iter().map(|peer| peer.connections.len()).sum()
    }

    /// Returns the peers that take frames more slowly than they are sent. The sender should omit what it can.
    pub fn list_backlogged_peers(&mut self) -> Vec<PeerAddress> {
        let is_backlogged = |connection: &Connection| connection.output.get_size_bytes() >= BACKLOG_SIZE_BYTES;
        self.backlogged_indexes.retain(|&index| self.peers[index].connections.iter().any(is_backlogged));
        self.backlogged_indexes.iter().map(|&index| self.peers[index].address.clone()).collect()
    }

    /// Queues a frame until [`Self::flush_frames`], and dials the peer if there is no connection.
    pub fn send_frame(&mut self, address: &PeerAddress, payload: Vec<u8>) {
        let index = self.get_or_insert_peer(address);
        let index = self.follow_alias(index);
        let checksum = self.checksum;
        let Some(output) = self.open_output(index) else { return };
        let queue_size_bytes = output.get_size_bytes();
        let size_bytes = payload.len();
        if size_bytes > MAX_FRAME_SIZE_BYTES || queue_size_bytes + size_bytes > MAX_QUEUE_SIZE_BYTES {
            tracing::warn!(peer = %address, size_bytes, queue_size_bytes, "the send queue is full");
            return self.end_session(index);
        }
        output.append_frame(payload, checksum);
        if output.get_size_bytes() >= BACKLOG_SIZE_BYTES && !self.backlogged_indexes.contains(&index) {
            self.backlogged_indexes.push(index);
        }
        self.counters.sent_frame_count += 1;
        self.counters.sent_bytes += size_bytes as u64;
    }

    /// Writes the queued frames, with one write for each peer.
    pub fn flush_frames(&mut self) {
        let mut indexes = mem::take(&mut self.unflushed_indexes);
        for index in indexes.drain(..) {
            let peer = &mut self.peers[index];
            peer.needs_flush = false;
            self.counters.write_count += 1;
            let mut context = Context::from_waker(&peer.waker);
            let result = peer.connections.iter_mut().try_for_each(|c| c.write_output(&mut context));
            self.check_io_result(index, result);
        }
        self.unflushed_indexes = indexes;
    }

    /// Passes the events that are ready to `handle_event`. `context` is woken when there may be more.
    pub fn poll_events(&mut self, context: &mut Context<'_>, mut handle_event: impl FnMut(Event<'_>)) {
        while let Poll::Ready(Some(result)) = self.handshake_receiver.poll_recv(context) {
            self.report_disconnects(&mut handle_event);
            self.handle_handshake(result, &mut handle_event);
            self.report_disconnects(&mut handle_event);
        }
        self.ready_peers.waker.register(context.waker());
        let mut indexes = mem::take(&mut self.ready_indexes);
        mem::swap(&mut indexes, &mut self.ready_peers.indexes.lock().expect("the lock holder cannot panic"));
        for index in indexes.drain(..) {
            let Peer { address, waker, connections, .. } = &mut self.peers[index];
            let mut context = Context::from_waker(waker);
            let result = connections.iter_mut().try_for_each(|connection| {
                connection.read_frames(&mut context, self.checksum, |payload| {
                    self.counters.received_frame_count += 1;
                    self.counters.received_bytes += payload.len() as u64;
                    handle_event(Event::Frame(address, payload));
                })?;
                connection.write_output(&mut context)
            });
            self.check_io_result(index, result);
        }
        self.ready_indexes = indexes;
        self.report_disconnects(&mut handle_event);
    }

    fn get_or_insert_peer(&mut self, address: &PeerAddress) -> usize {
        if let Some(&index) = self.indexes.get(address) {
            return index;
        }
        let index = self.peers.len();
        self.indexes.insert(address.clone(), index);
        self.peers.push(Peer {
            address: address.clone(),
            waker: Arc::new(PeerWaker { index, ready_peers: self.ready_peers.clone() }).into(),
            local_session_id: SessionId { incarnation: self.incarnation, sequence: 0 },
            remote_session_id: None,
            connections: Vec::new(),
            dial: None,
            pending_output: Output::default(),
            failed_dial_count: 0,
            canonical_index: None,
            alias_check_at: Instant::now(),
            alias_indexes: Vec::new(),
            needs_flush: false,
            is_disconnected: false,
        });
        index
    }

    /// Returns the peer that receives the frames for the peer `index`, and starts the check of an alias that is due.
    fn follow_alias(&mut self, index: usize) -> usize {
        let peer = &self.peers[index];
        let Some(canonical_index) = peer.canonical_index else { return index };
        if peer.dial.is_none() && Instant::now() >= peer.alias_check_at {
            self.start_dial(index);
        }
        canonical_index
    }

    /// Returns the buffer to which frames for a peer are appended, and arranges for it to be written.
    fn open_output(&mut self, index: usize) -> Option<&mut Output> {
        let peer = &self.peers[index];
        if peer.is_disconnected {
            return None;
        }
        if peer.connections.is_empty() && peer.dial.is_none() {
            self.start_dial(index);
        }
        let peer = &mut self.peers[index];
        let Some(connection) = peer.connections.first_mut() else { return Some(&mut peer.pending_output) };
        if !mem::replace(&mut peer.needs_flush, true) {
            self.unflushed_indexes.push(index);
        }
        Some(&mut connection.output)
    }

    fn create_hello(&self, index: usize) -> Hello {
        let peer = &self.peers[index];
        Hello {
            source: self.address.clone(),
            destination: peer.address.clone(),
            session_id: peer.local_session_id,
            hints: self.address_book.get_own_hints(),
        }
    }

    fn start_dial(&mut self, index: usize) {
        let now = Instant::now();
        // Only first attempts are paced, so that unreachable peers cannot delay the dials to reachable ones.
        let delay = match self.peers[index].failed_dial_count {
            0 => {
                self.paced_dial_time = self.paced_dial_time.max(now) + DIAL_INTERVAL;
                (self.paced_dial_time - now).saturating_sub(DIAL_INTERVAL * DIAL_BURST_COUNT)
            }
            count => (MIN_REDIAL_DELAY * (1 << (count - 1).min(16))).min(MAX_REDIAL_DELAY),
        };
        let hello = self.create_hello(index);
        let tls = self.tls.clone();
        let address_book = self.address_book.clone();
        let sender = self.handshake_sender.clone();
        let task = tokio::spawn(async move {
            if !delay.is_zero() {
                sleep_until(now + delay).await;
            }
            let session_id = hello.session_id;
            let result = dial_peer(hello, tls, &address_book).await;
            sender.send(HandshakeResult::Dialed { index, session_id, result }).ok();
        });
        self.peers[index].dial = Some(task.abort_handle());
    }

    fn handle_handshake(&mut self, result: HandshakeResult, handle_event: &mut impl FnMut(Event<'_>)) {
        match result {
            HandshakeResult::Accepted((mut stream, hello)) => {
                if let Err(error) = stream.register_with_current_runtime() {
                    return tracing::warn!(peer = %hello.source, %error, "cannot take over a peer connection");
                }
                let index = self.get_or_insert_peer(&hello.source);
                let claims_own_address =
                    hello.source == self.address && hello.session_id.incarnation != self.incarnation;
                if hello.destination != self.address || claims_own_address {
                    // The reply names the advertised address, which the dialer uses from then on.
                    let reply = self.create_hello(index);
                    let node_id = self.node_id;
                    tokio::spawn(async move { reply.write_to(&mut *stream, node_id).await });
                    return;
                }
                match self.peers[index].remote_session_id {
                    Some(current) if current == hello.session_id => {}
                    Some(SessionId { incarnation, sequence })
                        if incarnation == hello.session_id.incarnation && sequence > hello.session_id.sequence =>
                    {
                        return;
                    }
                    Some(_) => {
                        self.end_session(index);
                        self.report_disconnects(handle_event);
                    }
                    None => {}
                }
                let (mut reply, mut output) = (Vec::new(), Output::default());
                self.create_hello(index).append_to(&mut reply);
                output.append_bytes(&reply);
                self.add_connection(index, (stream, hello), output);
            }
            HandshakeResult::Dialed { index, session_id, result } => {
                if self.peers[index].local_session_id == session_id {
                    self.finish_dial(index, result);
                }
            }
        }
    }

    fn finish_dial(&mut self, index: usize, result: io::Result<Handshake>) {
        let peer = &mut self.peers[index];
        peer.dial = None;
        match result {
            // The peer has dialed meanwhile, so the DNS answer was stale.
            Ok((_, hello)) if hello.source != peer.address && !peer.connections.is_empty() => {}
            Ok((_, hello)) if hello.source != peer.address => self.add_alias(index, &hello.source),
            Ok((_, hello)) if peer.remote_session_id.is_some_and(|current| current != hello.session_id) => {
                self.end_session(index);
            }
            Ok(handshake) => self.add_connection(index, handshake, Output::default()),
            Err(_) if !peer.connections.is_empty() => {}
            Err(error) => {
                peer.failed_dial_count = peer.failed_dial_count.saturating_add(1);
                if peer.failed_dial_count.is_power_of_two() && !(2..64).contains(&peer.failed_dial_count) {
                    let attempt_count = peer.failed_dial_count;
                    tracing::info!(peer = %peer.address, attempt_count, %error, "cannot connect to peer");
                }
                self.end_session(index);
            }
        }
    }

    /// Adds the connection of a handshake. `output` precedes its frames.
    fn add_connection(&mut self, index: usize, (mut stream, hello): Handshake, output: Output) {
        if let Ok(remote_address) = stream.get_socket_mut().peer_addr() {
            self.address_book.record_hints(&hello.source, hello.hints, remote_address.ip());
        }
        // The frames so far went to another process.
        if self.remove_alias(index) {
            self.queue_disconnect(index);
        }
        let mut connection = Connection::new(stream, output);
        let peer = &mut self.peers[index];
        connection.output.append_output(mem::take(&mut peer.pending_output));
        peer.connections.push(connection);
        peer.remote_session_id = Some(hello.session_id);
        peer.failed_dial_count = 0;
        peer.waker.wake_by_ref();
    }

    /// Redirects a peer's frames to `canonical_address` until the session with that address ends, or the peer connects.
    fn add_alias(&mut self, index: usize, canonical_address: &PeerAddress) {
        let canonical_index = self.get_or_insert_peer(canonical_address);
        match self.peers[index].canonical_index {
            Some(current_index) if current_index != canonical_index => return self.end_session(index),
            Some(_) => {}
            None => self.peers[canonical_index].alias_indexes.push(index),
        }
        let peer = &mut self.peers[index];
        let frames = mem::take(&mut peer.pending_output);
        peer.canonical_index = Some(canonical_index);
        peer.alias_check_at = Instant::now() + ALIAS_CHECK_INTERVAL;
        // Reused IP addresses can make a cycle of aliases, in which each dial starts the next.
        peer.failed_dial_count = peer.failed_dial_count.saturating_add(1);
        if let Some(output) = self.open_output(canonical_index) {
            output.append_output(frames);
        }
        self.peers[canonical_index].waker.wake_by_ref();
    }

    /// Returns whether the peer was an alias.
    fn remove_alias(&mut self, index: usize) -> bool {
        let Some(canonical_index) = self.peers[index].canonical_index.take() else { return false };
        self.peers[canonical_index].alias_indexes.retain(|&alias_index| alias_index != index);
        true
    }

    fn check_io_result(&mut self, index: usize, result: io::Result<()>) {
        if let Err(error) = result {
            tracing::info!(peer = %self.peers[index].address, %error, "peer connection closed");
            self.end_session(index);
        }
    }

    fn end_session(&mut self, index: usize) {
        let peer = &mut self.peers[index];
        if let Some(dial) = peer.dial.take() {
            dial.abort();
        }
        peer.connections.clear();
        peer.pending_output = Output::default();
        peer.local_session_id.sequence += 1;
        peer.remote_session_id = None;
        self.remove_alias(index);
        self.queue_disconnect(index);
        for alias_index in mem::take(&mut self.peers[index].alias_indexes) {
            self.end_session(alias_index);
        }
    }

    fn queue_disconnect(&mut self, index: usize) {
        if !mem::replace(&mut self.peers[index].is_disconnected, true) {
            self.disconnected_indexes.push(index);
            self.ready_peers.waker.wake();
        }
    }

    fn report_disconnects(&mut self, handle_event: &mut impl FnMut(Event<'_>)) {
        for index in self.disconnected_indexes.drain(..) {
            self.peers[index].is_disconnected = false;
            self.counters.disconnect_count += 1;
            handle_event(Event::Disconnected(&self.peers[index].address));
        }
    }
}

impl Drop for Transport {
    fn drop(&mut self) {
        self.peers.iter().filter_map(|peer| peer.dial.as_ref()).for_each(AbortHandle::abort);
    }
}
