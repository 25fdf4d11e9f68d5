//! A seeded cluster in virtual time.

mod machine;
mod oracle;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use coppicedb_protocol::{GroupId, MonotonicTime, NodeId, decode, encode};
use coppicedb_replica::{ChecksumState, GroupStatus, ReplicaConfig, ReplicaHost, ReplicaMessage};
use coppicedb_storage::memory::DiskImage;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::machine::Machine;
pub use self::oracle::{Operation, Oracle};

pub const GROUP: GroupId = GroupId(0);
pub const SECOND: Duration = Duration::from_secs(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Network {
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    /// The probability of a delay of up to three seconds.
    pub straggler_probability: f64,
    pub jitter: Duration,
    /// Pairs of sender and receiver indexes.
    pub cut_links: BTreeSet<(usize, usize)>,
    /// Selects messages by sender index, receiver index and debug text, and keeps them until they are released.
    pub queue_filter: Option<fn(usize, usize, &str) -> bool>,
    pub queued_messages: Vec<(usize, NodeId, ReplicaMessage)>,
    /// Sender, receiver and message. `None` closes the connection.
    packets: BTreeMap<(MonotonicTime, u64), (NodeId, NodeId, Option<Bytes>)>,
    pub message_count: u64,
    /// A hash of every message and its time.
    pub trace_hash: u64,
}

pub struct Cluster {
    pub rng: fastrand::Rng,
    pub now: MonotonicTime,
    pub config: ReplicaConfig,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub oracle: Oracle,
    /// Machine indexes, so a machine with a new disk takes over the replicas of its old node id.
    pub placements: BTreeMap<GroupId, Vec<usize>>,
    pub removed_nodes: BTreeSet<NodeId>,
}

impl Cluster {
    pub fn new(seed: u64, machine_count: usize, config: ReplicaConfig) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let machines = (0..machine_count).map(|_| Machine::new(&mut rng)).collect();
        let (now, network, oracle, placements, removed_nodes) = Default::default();
        let mut cluster = Self { rng, now, config, machines, network, oracle, placements, removed_nodes };
        (0..machine_count).for_each(|index| cluster.start_machine(index));
        cluster
    }

    /// Returns a cluster in which [`GROUP`] is led by machine 0 and followed by machines 1 and 2.
    pub fn with_group(machine_count: usize, config: ReplicaConfig) -> Self {
        let mut cluster = Self::new(1, machine_count, config);
        cluster.create_group(GROUP, vec![0, 1, 2]);
        cluster.wait_for_convergence();
        cluster.write_durably(GROUP);
        cluster.run_for(2 * SECOND);
        cluster
    }

    pub fn get_host(&mut self, index: usize) -> &mut ReplicaHost {
        self.machines[index].get_host().expect("the machine is running")
    }

    pub fn get_status(&self, index: usize, group_id: GroupId) -> Option<GroupStatus> {
        self.machines[index].inspect_host()?.get_status(group_id)
    }

    pub fn create_group(&mut self, group_id: GroupId, placement: Vec<usize>) {
        self.get_host(placement[0]).create_group(group_id);
        self.set_placement(group_id, placement);
        self.wait_until(|cluster| cluster.find_leader(group_id).is_some());
    }

    pub fn set_placement(&mut self, group_id: GroupId, placement: Vec<usize>) {
        self.placements.insert(group_id, placement);
        self.publish_map();
    }

    pub fn remove_node(&mut self, node_id: NodeId) {
        self.removed_nodes.insert(node_id);
        self.publish_map();
    }

    fn get_placement_nodes(&self, group_id: GroupId) -> Vec<NodeId> {
        self.placements[&group_id].iter().map(|&index| self.machines[index].node_id).collect()
    }

    fn publish_map(&mut self) {
        let placements: Vec<_> = self.placements.keys().map(|&id| (id, self.get_placement_nodes(id))).collect();
        for host in self.machines.iter_mut().filter_map(Machine::get_host) {
            host.set_removed_nodes(self.removed_nodes.iter().copied());
            placements.iter().for_each(|(group_id, nodes)| host.set_placement(*group_id, nodes));
        }
    }

    pub fn start_machine(&mut self, index: usize) {
        if self.machines[index].inspect_host().is_none() {
            self.machines[index].start_process(&mut self.rng, self.config.clone(), self.now);
            self.publish_map();
        }
    }

    /// Ends the process and closes its connections.
    pub fn kill_process(&mut self, index: usize) {
        self.machines[index].stop_process(&mut self.rng);
        let network = &mut self.network;
        let node_id = self.machines[index].node_id;
        for machine in self.machines.iter().filter(|machine| machine.node_id != node_id) {
            network.message_count += 1;
            network
                .packets
                .insert((self.now + network.jitter, network.message_count), (node_id, machine.node_id, None));
        }
    }

    /// Ends the process without closing its connections, and loses unsynced data and the restart marker.
    pub fn cut_power(&mut self, index: usize) {
        self.machines[index].stop_process(&mut self.rng);
        self.machines[index].disk.lose_power();
    }

    /// Hands off, issues the resume tokens, and ends the process. The restart marker stays.
    pub fn stop_with_resume_tokens(&mut self, index: usize) {
        self.machines[index].get_host().map(ReplicaHost::begin_shutdown);
        let is_finished = |cluster: &Self, predicate| cluster.machines[index].inspect_host().is_none_or(predicate);
        self.run_until(SECOND, |cluster| is_finished(cluster, ReplicaHost::is_shutdown_finished as fn(&_) -> _));
        self.machines[index].get_host().map(ReplicaHost::issue_resume_tokens);
        self.run_until(SECOND, |cluster| is_finished(cluster, ReplicaHost::are_resume_tokens_delivered));
        self.kill_process(index);
    }

    /// Restarts the process on `image`. The default image is an empty disk.
    pub fn restore_disk(&mut self, index: usize, image: &DiskImage) {
        self.kill_process(index);
        self.machines[index].disk.restore_image(image);
        self.start_machine(index);
    }

    pub fn isolate_machine(&mut self, index: usize) {
        self.network.cut_links.extend((0..self.machines.len()).flat_map(|other| [(index, other), (other, index)]));
    }

    /// Runs one millisecond.
    pub fn run_step(&mut self) {
        self.now = self.now + MILLISECOND;
        while let Some(packet) = self.network.packets.first_entry().filter(|packet| packet.key().0 <= self.now) {
            let (from, to, bytes) = packet.remove();
            if let Some(machine) = self.machines.iter_mut().find(|machine| machine.node_id == to) {
                machine.receive_message(from, bytes.map(|bytes| decode(&bytes).unwrap()));
            }
        }
        let mut messages = Vec::new();
        for index in 0..self.machines.len() {
            self.machines[index].run_turn(&mut self.rng, self.now, &mut self.oracle, &mut messages);
            messages.drain(..).for_each(|(to, message)| self.send_message(index, to, &message));
        }
    }

    pub fn send_message(&mut self, sender: usize, to: NodeId, message: &ReplicaMessage) {
        let network = &mut self.network;
        let bytes = encode(message);
        network.trace_hash = xxh3_64_with_seed(&bytes, network.trace_hash ^ self.now.0);
        let receiver = self.machines.iter().position(|machine| machine.node_id == to);
        if receiver.is_none_or(|receiver| network.cut_links.contains(&(sender, receiver)))
            || self.rng.f64() < network.loss_probability
        {
            return;
        }
        if let Some((filter, receiver)) = network.queue_filter.zip(receiver)
            && filter(sender, receiver, &format!("{message:?}"))
        {
            return network.queued_messages.push((sender, to, message.clone()));
        }
        for _ in 0..1 + usize::from(self.rng.f64() < network.duplicate_probability) {
            let max_delay = if self.rng.f64() < network.straggler_probability { 3 * SECOND } else { network.jitter };
            network.message_count += 1;
            let key = (self.now + max_delay.mul_f64(self.rng.f64()), network.message_count);
            network.packets.insert(key, (self.machines[sender].node_id, to, Some(bytes.clone())));
        }
    }

    pub fn release_messages(&mut self) {
        self.network.queue_filter = None;
        for (sender, to, message) in std::mem::take(&mut self.network.queued_messages) {
            self.send_message(sender, to, &message);
        }
    }

    /// Cuts the power of every machine at once, and starts them again with all links working.
    pub fn cycle_power(&mut self) {
        self.network.cut_links.clear();
        (0..self.machines.len()).for_each(|index| self.cut_power(index));
        (0..self.machines.len()).for_each(|index| self.start_machine(index));
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_step());
    }

    /// Runs until `condition` holds, and returns the virtual time that this took.
    pub fn run_until(&mut self, timeout: Duration, mut condition: impl FnMut(&mut Self) -> bool) -> Option<Duration> {
        let start = self.now;
        while !condition(self) {
            if self.now - start >= timeout {
                return None;
            }
            self.run_step();
        }
        Some(self.now - start)
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl FnMut(&mut Self) -> bool) -> Duration {
        let Some(elapsed) = self.run_until(60 * SECOND, condition) else {
            panic!("timeout at now={:?}\n{}", self.now, self.describe_groups())
        };
        elapsed
    }

    fn describe_groups(&self) -> String {
        let mut text = format!("removed_nodes={:?}\n", self.removed_nodes);
        for (&group_id, placement) in &self.placements {
            text += &format!("group_id={group_id} placement={placement:?}\n");
            for index in 0..self.machines.len() {
                if let Some(status) = self.get_status(index, group_id) {
                    text += &format!("  #{index} {status:?}\n");
                }
            }
        }
        let replace_id = |text: String, (index, machine): (usize, &Machine)| {
            text.replace(&format!("{:?}", machine.node_id), &format!("#{index}"))
        };
        self.machines.iter().enumerate().fold(text, replace_id)
    }

    /// Returns the serving leader with the highest term.
    pub fn find_leader(&self, group_id: GroupId) -> Option<usize> {
        let is_leader =
            |&index: &usize| self.machines[index].inspect_host().is_some_and(|host| host.is_leader(group_id));
        (0..self.machines.len()).filter(is_leader).max_by_key(|&index| self.get_status(index, group_id).unwrap().term)
    }

    /// Returns whether each group's members are exactly its placement, and all are caught-up voters.
    pub fn is_replicated(&self) -> bool {
        self.placements.keys().all(|&group_id| {
            let Some(status) = self.find_leader(group_id).and_then(|index| self.get_status(index, group_id)) else {
                return false;
            };
            let expected = BTreeSet::from_iter(self.get_placement_nodes(group_id));
            status.learners.is_empty()
                && status.voters.len() == expected.len()
                && BTreeSet::from_iter(status.caught_up_voters) == expected
        })
    }

    /// Returns whether the groups are replicated and led by their preferred leaders.
    pub fn is_converged(&self) -> bool {
        let has_no_exchange = |index, id| self.get_status(index, id).unwrap().exchanged_voters.is_none();
        let mut leaders = self.placements.iter().map(|(&id, placement)| (placement[0], id));
        leaders.all(|(index, id)| self.find_leader(id) == Some(index) && has_no_exchange(index, id))
            && self.is_replicated()
    }

    #[track_caller]
    pub fn wait_for_convergence(&mut self) -> Duration {
        self.wait_until(|cluster| cluster.is_converged())
    }

    /// Executes `operation` on machine `index` if it leads the group, and returns the operation's id.
    pub fn submit_operation(&mut self, index: usize, group_id: GroupId, operation: Operation) -> Option<u64> {
        let host = self.machines[index].get_unpaused_host(self.now)?;
        let pending = self.oracle.execute_operation(&mut self.rng, host, group_id, operation)?;
        let id = pending.id;
        self.machines[index].add_pending_operation(pending);
        Some(id)
    }

    /// Writes until one write is acknowledged, and returns the virtual time that this took.
    #[track_caller]
    pub fn write_durably(&mut self, group_id: GroupId) -> Duration {
        let mut ids = Vec::new();
        self.wait_until(|cluster| {
            if ids.iter().any(|&id| cluster.oracle.is_acknowledged(id)) {
                return true;
            }
            let leader = cluster.find_leader(group_id);
            ids.extend(leader.and_then(|index| cluster.submit_operation(index, group_id, Operation::Write)));
            false
        })
    }

    /// Checks that every group holds all acknowledged writes, and that its replicas are equal.
    #[track_caller]
    pub fn verify_groups(&mut self) {
        for (group_id, placement) in self.placements.clone() {
            self.write_durably(group_id);
            let mut log_index = None;
            self.wait_until(|cluster| {
                let leader = cluster.find_leader(group_id).filter(|_| cluster.is_converged());
                log_index = leader.and_then(|index| cluster.get_host(index).begin_checksum(group_id));
                log_index.is_some()
            });
            let mut states = Vec::new();
            self.wait_until(|cluster| {
                let get_state = |&index: &usize| cluster.get_host(index).get_checksum(group_id, log_index.unwrap());
                states = placement.iter().map(get_state).collect();
                !states.contains(&ChecksumState::Pending)
            });
            assert!(matches!(states[0], ChecksumState::Ready { key_count: 1.., .. }), "states={states:?}");
            assert!(states.iter().all(|state| *state == states[0]), "group_id={group_id}, states={states:?}");
        }
    }
}
