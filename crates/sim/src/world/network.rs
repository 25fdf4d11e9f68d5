//! The peer transport.
//!
//! Invariant: a connection delivers a prefix of its frames, in order and once. After a failure the sender's frames are
//! dropped until it gets a disconnect. The frames of a failed connection can arrive after those of its successor.

use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::{Event, Input, MachineIndex, ProcessId, World};
use crate::profile::choose_duration;

const SLOW_CONNECTION_DELAY_MS: Range<f64> = 500.0..4e3;

pub(crate) struct Frame {
    sender: MachineIndex,
    receiver: MachineIndex,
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
    connection: Option<Connection>,
    /// The connection has failed, and the sender does not know yet.
    is_failed: bool,
    last_arrival: Duration,
}

pub(crate) struct Network {
    /// By sender, then by receiver.
    pub links: Vec<Vec<Link>>,
    /// The failed connections whose frames in flight are lost.
    discarded_connection_ids: FxHashSet<u64>,
}

impl Network {
    pub fn new(machine_count: usize) -> Self {
        let links = vec![vec![Link::default(); machine_count]; machine_count];
        Self { links, discarded_connection_ids: FxHashSet::default() }
    }

    /// Returns the number of connections that `sender` has open.
    pub fn count_connections(&self, sender: MachineIndex) -> usize {
        self.links[sender].iter().filter(|link| link.connection.is_some()).count()
    }
}

impl World {
    /// Stalls both directions between two machines that have no connection yet.
    fn delay_first_packet(&mut self, sender: MachineIndex, receiver: MachineIndex) {
        let (percent, links) = (self.profile.hardware.slow_connection_percent, &mut self.network.links);
        let pairs = [(sender, receiver), (receiver, sender)];
        if percent > 0 && pairs.iter().all(|&(a, b)| links[a][b].connection.is_none()) && self.rng.u8(..100) < percent {
            let end = self.now + choose_duration(&mut self.rng, SLOW_CONNECTION_DELAY_MS);
            pairs.into_iter().for_each(|(a, b)| links[a][b].stalled_until = links[a][b].stalled_until.max(end));
        }
    }

    pub(super) fn send_frame(&mut self, sender: MachineIndex, receiver: MachineIndex, bytes: Vec<u8>) {
        self.digest.update(&self.now.as_nanos().to_le_bytes());
        self.digest.update(&bytes);
        let (latency, id) = (self.choose_latency(self.profile.network_latency), self.allocate_id());
        self.delay_first_packet(sender, receiver);
        let sent_at = self.machines[sender].usage.busy_until.max(self.now);
        let receiver_process_id = self.machines.get(receiver).and_then(|machine| machine.get_process_id());
        let is_answer = self.network.links[receiver][sender].connection.is_some();
        let link = &mut self.network.links[sender][receiver];
        if link.is_failed {
            return;
        }
        if link.connection.is_none() {
            if let Some(machine) = self.machines.get_mut(receiver).filter(|_| !is_answer) {
                machine.usage.dial_count += 1;
            }
            link.connection = receiver_process_id.map(|receiver_process_id| Connection { id, receiver_process_id });
        }
        let Some(connection) = link.connection.filter(|_| self.now >= link.blocked_until) else {
            return self.fail_link(sender, receiver, false);
        };
        let latency = if self.now < link.slowdown.1 { latency * link.slowdown.0 } else { latency };
        link.last_arrival = (sent_at + latency + link.added_latency).max(link.stalled_until).max(link.last_arrival);
        let arrival = link.last_arrival;
        self.schedule_event(arrival, Event::DeliverFrame(Frame { sender, receiver, connection, bytes }));
    }

    pub(super) fn deliver_frame(&mut self, Frame { sender, receiver, connection, bytes }: Frame) {
        if self.network.discarded_connection_ids.contains(&connection.id) {
            return;
        }
        if self.machines[receiver].get_process_id() == Some(connection.receiver_process_id) {
            let address = self.machines[sender].address.clone();
            self.push_input(receiver, Input::Frame(address, bytes));
        } else if self.network.links[sender][receiver].connection == Some(connection) {
            self.fail_link(sender, receiver, false);
        }
    }

    /// Ends the connection from `sender` to `receiver`. Unless `is_reset` is set, the sender needs a timeout to notice.
    pub fn fail_link(&mut self, sender: MachineIndex, receiver: MachineIndex, is_reset: bool) {
        let process_id = self.machines[sender].get_process_id();
        let link = &mut self.network.links[sender][receiver];
        if let Some(connection) = link.connection.take().filter(|_| self.rng.bool()) {
            self.network.discarded_connection_ids.insert(connection.id);
        }
        link.last_arrival = Duration::ZERO;
        if let Some(process_id) = process_id.filter(|_| !link.is_failed) {
            link.is_failed = true;
            let delay = choose_duration(&mut self.rng, if is_reset { 0.1..20.0 } else { 5.0..2e3 });
            let event = Event::ReportDisconnect { machine: sender, process_id, peer: receiver };
            self.schedule_event(self.now + delay, event);
        }
    }

    pub(super) fn report_disconnect(&mut self, machine: MachineIndex, process_id: ProcessId, peer: MachineIndex) {
        if self.machines[machine].get_process_id() == Some(process_id) {
            self.network.links[machine][peer].is_failed = false;
            self.push_input(machine, Input::Disconnect(super::machine::build_address(peer)));
        }
    }

    /// Ends the connections of a machine whose process has stopped.
    pub(super) fn close_connections(&mut self, machine: MachineIndex, is_reset: bool) {
        for peer in 0..self.network.links.len() {
            self.fail_link(machine, peer, is_reset);
            self.network.links[machine][peer].is_failed = false;
            if is_reset && self.network.links[peer][machine].connection.is_some() {
                self.fail_link(peer, machine, true);
            }
        }
    }
}
