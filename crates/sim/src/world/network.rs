//! The peer transport.
//!
//! Invariant: a connection delivers a prefix of its frames, in order and once. After a failure the sender's frames are
//! dropped until it gets a disconnect. The frames of a failed connection can arrive after those of its successor.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::machine::build_shard_address;
use super::{Endpoint, Event, Input, MachineIndex, ProcessId, World};
use crate::profile::choose_duration;

const SLOW_CONNECTION_DELAY_MS: Range<f64> = 500.0..4e3;
/// A session has at most this many packets in the queues of limited interfaces. TCP adds further frames to the last.
const MAX_QUEUED_PACKET_COUNT: usize = 10;

pub(crate) struct Frame {
    sender: Endpoint,
    receiver: Endpoint,
    connection: Connection,
    bytes: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
struct Connection {
    id: u64,
    receiver_process_id: ProcessId,
}

/// One direction between two machines.
#[derive(Clone, Default)]
pub(crate) struct Link {
    /// Frames that are sent before this time are lost, which fails the connection.
    pub blocked_until: Duration,
    /// No frame that is sent from now on arrives before this time.
    pub stalled_until: Duration,
    /// Frames take this many times longer until the given time.
    pub slowdown: (u32, Duration),
    /// Every frame takes this much longer.
    pub added_latency: Duration,
    /// By the indexes of the sending and the receiving shard.
    sessions: BTreeMap<(u8, u8), Session>,
}

/// One direction between two shards.
#[derive(Clone, Default)]
struct Session {
    connection: Option<Connection>,
    /// The connection has failed, and the sender does not know yet.
    is_failed: bool,
    last_arrival: Duration,
    /// The arrivals of its packets that pass a limited interface.
    queued_packets: VecDeque<Duration>,
}

/// A machine's network interface, with one unbounded queue for the packets in both directions.
#[derive(Clone, Copy, Default)]
pub(crate) struct Interface {
    /// The time for which each packet occupies it. It is zero without a limit.
    packet_duration: Duration,
    idle_at: Duration,
}

impl Interface {
    /// Sets its packets per second, or removes the limit.
    pub fn limit_packet_rate(&mut self, rate: Option<u32>) {
        self.packet_duration = rate.map_or(Duration::ZERO, |rate| Duration::from_secs(1) / rate);
    }

    /// Returns the time until its queue is empty.
    pub fn get_delay(&self, now: Duration) -> Duration {
        self.idle_at.saturating_sub(now)
    }

    /// Returns the time that a packet which is queued at `now` spends here.
    fn enqueue_packet(&mut self, now: Duration) -> Duration {
        self.idle_at = self.idle_at.max(now) + self.packet_duration;
        self.idle_at - now
    }
}

impl Link {
    fn count_connections(&self) -> usize {
        self.sessions.values().filter(|session| session.connection.is_some()).count()
    }
}

pub(crate) struct Network {
    /// By sender, then by receiver.
    pub links: Vec<Vec<Link>>,
    /// By machine.
    pub interfaces: Vec<Interface>,
    /// The failed connections whose frames in flight are lost.
    discarded_connection_ids: FxHashSet<u64>,
}

impl Network {
    pub fn new(machine_count: usize) -> Self {
        let links = vec![vec![Link::default(); machine_count]; machine_count];
        let interfaces = vec![Interface::default(); machine_count];
        Self { links, interfaces, discarded_connection_ids: FxHashSet::default() }
    }

    /// Returns the arrival of a frame that is sent at `now`, and that would arrive at `arrival` without limited interfaces.
    fn pass_interfaces(&mut self, sender: Endpoint, receiver: Endpoint, now: Duration, arrival: Duration) -> Duration {
        let machines = [sender.machine, receiver.machine];
        if machines.iter().all(|&index| self.interfaces[index].packet_duration.is_zero()) {
            return arrival;
        }
        let packets = &mut self.get_session(sender, receiver).queued_packets;
        packets.retain(|&time| time > now);
        if packets.len() >= MAX_QUEUED_PACKET_COUNT {
            return arrival.max(packets[packets.len() - 1]);
        }
        let arrival =
            arrival + machines.map(|index| self.interfaces[index].enqueue_packet(now)).iter().sum::<Duration>();
        self.get_session(sender, receiver).queued_packets.push_back(arrival);
        arrival
    }

    /// Returns the number of connections that `sender` has open.
    pub fn count_connections(&self, sender: MachineIndex) -> usize {
        self.links[sender].iter().map(Link::count_connections).sum()
    }

    fn get_session(&mut self, sender: Endpoint, receiver: Endpoint) -> &mut Session {
        let link = &mut self.links[sender.machine][receiver.machine];
        link.sessions.entry((sender.shard_index, receiver.shard_index)).or_default()
    }

    /// Returns the two ends of each session that has been used from `sender` to `receiver`.
    fn list_sessions(&self, sender: MachineIndex, receiver: MachineIndex) -> Vec<(Endpoint, Endpoint)> {
        let build_endpoint = |machine, shard_index| Endpoint { machine, shard_index };
        let indexes = self.links[sender][receiver].sessions.keys();
        indexes.map(|&(from, to)| (build_endpoint(sender, from), build_endpoint(receiver, to))).collect()
    }
}

impl World {
    /// Stalls both directions between two machines that have no connection yet.
    fn delay_first_packet(&mut self, sender: MachineIndex, receiver: MachineIndex) {
        let percent = self.profile.hardware.slow_connection_percent;
        let links = &mut self.network.links;
        let pairs = [(sender, receiver), (receiver, sender)];
        if percent > 0
            && pairs.iter().all(|&(a, b)| links[a][b].count_connections() == 0)
            && self.rng.u8(..100) < percent
        {
            let end = self.now + choose_duration(&mut self.rng, SLOW_CONNECTION_DELAY_MS);
            pairs.into_iter().for_each(|(a, b)| links[a][b].stalled_until = links[a][b].stalled_until.max(end));
        }
    }

    pub(super) fn send_frame(&mut self, sender: Endpoint, receiver: Endpoint, bytes: Vec<u8>) {
        self.digest.update(&self.now.as_nanos().to_le_bytes());
        self.digest.update(&bytes);
        let latency = self.choose_latency(self.profile.network_latency);
        let id = self.allocate_id();
        self.delay_first_packet(sender.machine, receiver.machine);
        let sent_at = self.machines[sender.machine].usage.busy_until.max(self.now);
        let receiver_process_id = self.find_process_id(receiver);
        let is_answer = self.network.links[receiver.machine][sender.machine].count_connections() > 0;
        let is_blocked = self.now < self.network.links[sender.machine][receiver.machine].blocked_until;
        let session = self.network.get_session(sender, receiver);
        if session.is_failed {
            return;
        }
        if session.connection.is_none() {
            if let Some(machine) = self.machines.get_mut(receiver.machine).filter(|_| !is_answer) {
                machine.usage.dial_count += 1;
            }
            session.connection = receiver_process_id.map(|receiver_process_id| Connection { id, receiver_process_id });
        }
        let Some(connection) = session.connection.filter(|_| !is_blocked) else {
            return self.fail_session(sender, receiver, false);
        };
        let link = &self.network.links[sender.machine][receiver.machine];
        let latency = if self.now < link.slowdown.1 { latency * link.slowdown.0 } else { latency };
        let arrival = (sent_at + latency + link.added_latency).max(link.stalled_until);
        let arrival = self.network.pass_interfaces(sender, receiver, self.now, arrival);
        let session = self.network.get_session(sender, receiver);
        let arrival = arrival.max(session.last_arrival);
        session.last_arrival = arrival;
        self.schedule_event(arrival, Event::DeliverFrame(Frame { sender, receiver, connection, bytes }));
    }

    pub(super) fn deliver_frame(&mut self, Frame { sender, receiver, connection, bytes }: Frame) {
        if self.network.discarded_connection_ids.contains(&connection.id) {
            return;
        }
        if self.find_process_id(receiver) == Some(connection.receiver_process_id) {
            self.push_shard_input(receiver, Input::Frame(build_shard_address(sender), bytes));
        } else if self.network.get_session(sender, receiver).connection == Some(connection) {
            self.fail_session(sender, receiver, false);
        }
    }

    /// Ends the connections from `sender` to `receiver`. Unless `is_reset` is set, the sender needs a timeout to
    /// notice.
    pub fn fail_link(&mut self, sender: MachineIndex, receiver: MachineIndex, is_reset: bool) {
        for (sender, receiver) in self.network.list_sessions(sender, receiver) {
            self.fail_session(sender, receiver, is_reset);
        }
    }

    fn fail_session(&mut self, sender: Endpoint, receiver: Endpoint, is_reset: bool) {
        let process_id = self.find_process_id(sender);
        let session = self.network.get_session(sender, receiver);
        let connection = session.connection;
        let is_report_pending = session.is_failed;
        *session = Session { is_failed: process_id.is_some(), ..Session::default() };
        if let Some(connection) = connection.filter(|_| self.rng.bool()) {
            self.network.discarded_connection_ids.insert(connection.id);
        }
        if let Some(process_id) = process_id.filter(|_| !is_report_pending) {
            let delay = choose_duration(&mut self.rng, if is_reset { 0.1..20.0 } else { 5.0..2e3 });
            self.schedule_event(self.now + delay, Event::ReportDisconnect { sender, process_id, receiver });
        }
    }

    pub(super) fn report_disconnect(&mut self, sender: Endpoint, process_id: ProcessId, receiver: Endpoint) {
        if self.find_process_id(sender) == Some(process_id) {
            self.network.get_session(sender, receiver).is_failed = false;
            self.push_shard_input(sender, Input::Disconnect(build_shard_address(receiver)));
        }
    }

    /// Ends the connections of a machine whose process has stopped.
    pub(super) fn close_connections(&mut self, machine: MachineIndex, is_reset: bool) {
        for peer in 0..self.network.links.len() {
            self.fail_link(machine, peer, is_reset);
            for (sender, receiver) in self.network.list_sessions(peer, machine) {
                if is_reset && self.network.get_session(sender, receiver).connection.is_some() {
                    self.fail_session(sender, receiver, true);
                }
            }
        }
    }
}
