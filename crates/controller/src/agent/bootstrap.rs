//! Bootstraps a cluster from waiting nodes. The node that has received the `init` request is the *initiator*.
//!
//! Invariant: no cluster is bootstrapped while a reachable node is in one, or is reserved by another initiator, or
//! unless every join address of each reserved node is reserved too. The initiator stores a first map, creates
//! the controller group alone, and then invites the reserved nodes.
//!
//! Of two initiators that meet, the one with the lower address waits, and the other fails and releases its nodes.
//!
//! Invariant: an offered cluster id founds at most one cluster, and none after its withdrawal. Only the process that
//! offered it knows it, so no restart, emptied disk or restored disk can use it again.

use super::Agent;
use super::gossip::PING_INTERVAL;
use super::operations::{Operation, Step};
use super::tasks::{Reply, Target};
use crate::messages::{Answer, PeerMessage, Query};
use crate::versioned_map::{BOOTSTRAP_VERSION, VersionedMap, list_record_keys};
use crate::{AdminError, AgentOutput, InitOffer};
use coppicedb_protocol::{
    ClusterMap, GroupId, GroupRecord, MonotonicTime, NodeId, NodeRecord, PeerAddress, is_same_process,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A node pings its join addresses at this interval for `STARTUP_TIME` after it starts, and less often later.
const STARTUP_PING_INTERVAL: Duration = Duration::from_millis(100);
const STARTUP_TIME: Duration = Duration::from_secs(5);
/// How long a reservation, or the contact of a cluster's member, blocks a bootstrap.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a discovery is repeated. It outlasts the reservations of an initiator that has crashed.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(12);
const DISCOVERY_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONTACT_COUNT: usize = 10_000;
/// A join address that more waiting nodes ping asks each to pause, so that it gets 100 pings a second in all.
const MAX_UNDELAYED_CONTACT_COUNT: usize = 32;
const PING_DELAY_PER_CONTACT: Duration = Duration::from_millis(10);
const MAX_PING_DELAY: Duration = Duration::from_secs(10);
/// Each node that is invited pulls the whole map from its inviter, so invitations form a tree of this degree.
const INVITATION_COUNT: usize = 16;

pub(super) struct Bootstrap {
    started_at: MonotonicTime,
    /// Waiting nodes that have contacted this one.
    contacts: BTreeSet<PeerAddress>,
    /// The latest member of a cluster that has contacted this node, with an expiry time.
    member: Option<(PeerAddress, MonotonicTime)>,
    /// The initiator that has reserved this node, with an expiry time.
    initiator: Option<(PeerAddress, MonotonicTime)>,
    /// The id of the cluster for which this node was last reserved, or 0 after a release.
    pub reserved_cluster_id: u64,
    /// The id to which an init token may be bound, until it founds a cluster or is withdrawn.
    offered_cluster_id: Option<u64>,
    /// An `init` request of this node is searching for waiting nodes.
    is_discovering: bool,
    /// The node has yet to invite its children in the tree of invitations.
    must_invite: bool,
    is_initiator: bool,
}

/// The search of an `init` request for waiting nodes.
pub(super) struct Discovery {
    cluster_id: u64,
    deadline: MonotonicTime,
    /// The addresses that any attempt has asked.
    queried_addresses: BTreeSet<PeerAddress>,
    attempt: DiscoveryAttempt,
}

/// One pass over all nodes. Each pass renews the reservations.
#[derive(Default)]
struct DiscoveryAttempt {
    nodes: BTreeMap<NodeId, NodeRecord>,
    known_addresses: BTreeSet<PeerAddress>,
    asked_addresses: BTreeSet<PeerAddress>,
    reserved_addresses: BTreeSet<PeerAddress>,
    /// The `--join` addresses of the reserved nodes.
    join_addresses: BTreeSet<PeerAddress>,
    other_initiators: BTreeSet<PeerAddress>,
    member_address: Option<PeerAddress>,
}

fn create_membership_error(address: &str) -> AdminError {
    AdminError::Refused(format!(
        "the node at {address} is already in a cluster; other nodes join it without init while it has a quorum; if that \
         cluster is lost, stop its remaining nodes, gateway-only ones too, and repeat init after {} s",
        RESERVATION_TIMEOUT.as_secs()
    ))
}

fn get_unexpired(entry: &Option<(PeerAddress, MonotonicTime)>, now: MonotonicTime) -> Option<&PeerAddress> {
    entry.as_ref().filter(|(_, expires_at)| now < *expires_at).map(|(address, _)| address)
}

impl Bootstrap {
    pub fn new(started_at: MonotonicTime, is_waiting: bool) -> Self {
        Self {
            started_at,
            contacts: BTreeSet::new(),
            member: None,
            initiator: None,
            reserved_cluster_id: 0,
            offered_cluster_id: None,
            is_discovering: false,
            must_invite: is_waiting,
            is_initiator: false,
        }
    }

    pub fn get_uptime(&self, now: MonotonicTime) -> Duration {
        now - self.started_at
    }

    pub fn is_initiator(&self) -> bool {
        self.is_initiator
    }

    pub fn get_ping_delay(&self) -> Option<Duration> {
        let contact_count = self.contacts.len();
        (contact_count > MAX_UNDELAYED_CONTACT_COUNT).then(|| PING_DELAY_PER_CONTACT * contact_count as u32)
    }

    pub fn get_ping_interval(&self, now: MonotonicTime) -> Duration {
        if now - self.started_at < STARTUP_TIME { STARTUP_PING_INTERVAL } else { 2 * PING_INTERVAL }
    }

    /// Returns the time by which members of an existing cluster, and nodes that have just started, have pinged.
    fn get_discovery_time(&self, now: MonotonicTime) -> MonotonicTime {
        (now + 3 * STARTUP_PING_INTERVAL).max(self.started_at + 2 * PING_INTERVAL + STARTUP_PING_INTERVAL)
    }

    pub fn observe_contact(&mut self, now: MonotonicTime, address: &PeerAddress, cluster_id: u64) {
        if cluster_id != 0 {
            self.member = Some((address.clone(), now + RESERVATION_TIMEOUT));
        } else if self.contacts.len() < MAX_CONTACT_COUNT {
            self.contacts.insert(address.clone());
        }
    }

    pub fn release_reservation(&mut self, cluster_id: u64) {
        if self.reserved_cluster_id == cluster_id {
            self.reserved_cluster_id = 0;
            self.initiator = None;
        }
    }
}

fn create_concurrency_error(initiator: &str) -> AdminError {
    AdminError::Unavailable(format!("another init is in progress at {initiator}"))
}

impl Discovery {
    pub fn add_reply(&mut self, target: &Target, reply: Reply) {
        let (Target::Node(address, _), Reply::Node(answer)) = (target, reply) else { return };
        let attempt = &mut self.attempt;
        match answer {
            Answer::Reserved { node, addresses, join_addresses } => {
                attempt.nodes.insert(node.id, node);
                attempt.reserved_addresses.insert(address.clone());
                attempt.known_addresses.extend(addresses.into_iter().chain(join_addresses.iter().cloned()));
                attempt.join_addresses.extend(join_addresses);
            }
            Answer::ReservedElsewhere(initiator) => drop(attempt.other_initiators.insert(initiator)),
            _ => attempt.member_address = Some(address.clone()),
        }
    }
}

impl DiscoveryAttempt {
    /// A join address that does not answer can be a member of a cluster, or be reserved by another initiator.
    fn check_join_addresses(&self) -> Result<(), AdminError> {
        let silent_addresses: Vec<_> = self.join_addresses.difference(&self.reserved_addresses).map(|a| &**a).collect();
        if silent_addresses.is_empty() {
            return Ok(());
        }
        Err(AdminError::Unavailable(format!(
            "init needs all --join addresses, but {} did not answer; start those nodes, and if they are in a cluster, \
             this node joins it without init; if they do not exist, restart the nodes without them in --join",
            silent_addresses.join(", ")
        )))
    }
}

impl Agent {
    pub(super) fn delay_ping(&mut self, now: MonotonicTime, delay: Duration) {
        if !self.is_in_cluster() {
            self.gossip.next_ping_at = now + delay.min(MAX_PING_DELAY);
        }
    }

    pub(super) fn answer_reservation(
        &mut self,
        now: MonotonicTime,
        initiator: &PeerAddress,
        cluster_id: u64,
    ) -> Answer {
        if self.is_in_cluster() {
            return Answer::InCluster;
        }
        if let Some(other) = get_unexpired(&self.bootstrap.initiator, now).filter(|&other| other != initiator) {
            return Answer::ReservedElsewhere(other.clone());
        }
        self.bootstrap.initiator = Some((initiator.clone(), now + RESERVATION_TIMEOUT));
        self.bootstrap.reserved_cluster_id = cluster_id;
        let member = get_unexpired(&self.bootstrap.member, now);
        Answer::Reserved {
            node: self.config.node.clone(),
            addresses: self.bootstrap.contacts.iter().chain(member).cloned().collect(),
            join_addresses: self.config.join_addresses.iter().cloned().collect(),
        }
    }

    fn check_waiting(&self, now: MonotonicTime) -> Result<(), AdminError> {
        let own_address = self.is_in_cluster().then_some(&self.config.node.peer_address);
        match own_address.or(get_unexpired(&self.bootstrap.member, now)) {
            Some(address) => Err(create_membership_error(address)),
            None => Ok(()),
        }
    }

    pub(super) fn offer_cluster_id(&mut self, now: MonotonicTime) -> Result<InitOffer, AdminError> {
        self.check_waiting(now)?;
        let cluster_id = *self.bootstrap.offered_cluster_id.get_or_insert_with(|| self.rng.u64(1..));
        Ok(InitOffer { cluster_id, peer_address: self.config.node.peer_address.to_string() })
    }

    fn check_offer(&self, cluster_id: u64) -> Result<(), AdminError> {
        if self.bootstrap.offered_cluster_id == Some(cluster_id) {
            return Ok(());
        }
        let address = &self.config.node.peer_address;
        Err(AdminError::Refused(format!("the process at {address} has no pending init of cluster {cluster_id:x}")))
    }

    /// Succeeds only if no cluster with `cluster_id` exists or ever will.
    pub(super) fn withdraw_cluster_id(&mut self, cluster_id: u64) -> Result<(), AdminError> {
        self.check_offer(cluster_id)?;
        if self.bootstrap.is_discovering {
            return Err(create_concurrency_error(&self.config.node.peer_address));
        }
        self.bootstrap.offered_cluster_id = None;
        Ok(())
    }

    /// Starts to bootstrap the cluster with `offered_id`, or else with a new id.
    pub(super) fn start_discovery(&mut self, now: MonotonicTime, offered_id: Option<u64>) -> Result<Step, AdminError> {
        self.check_waiting(now)?;
        offered_id.map(|cluster_id| self.check_offer(cluster_id)).transpose()?;
        if std::mem::replace(&mut self.bootstrap.is_discovering, true) {
            return Err(create_concurrency_error(&self.config.node.peer_address));
        }
        let starts_at = self.bootstrap.get_discovery_time(now);
        let discovery = Discovery {
            cluster_id: offered_id.unwrap_or_else(|| self.rng.u64(1..)),
            deadline: starts_at + DISCOVERY_TIMEOUT,
            queried_addresses: BTreeSet::new(),
            attempt: DiscoveryAttempt::default(),
        };
        Ok(Step::Wait(Operation::Discover(Box::new(discovery)), starts_at))
    }

    /// Returns the next step, or `None` once it has bootstrapped the cluster.
    pub(super) fn advance_discovery(
        &mut self,
        now: MonotonicTime,
        mut discovery: Box<Discovery>,
    ) -> Result<Option<Step>, AdminError> {
        let cluster_id = discovery.cluster_id;
        let attempt = &mut discovery.attempt;
        let own_address = self.config.node.peer_address.clone();
        attempt.known_addresses.insert(own_address.clone());
        let addresses: Vec<_> = attempt.known_addresses.difference(&attempt.asked_addresses).cloned().collect();
        let membership_error = attempt.member_address.as_deref().map(create_membership_error);
        let (error, can_retry) = if let Some(error) = membership_error.or(self.check_waiting(now).err()) {
            (error, false)
        } else if let Some(initiator) = attempt.other_initiators.first() {
            (create_concurrency_error(initiator), own_address < *initiator)
        } else if !addresses.is_empty() {
            attempt.asked_addresses.extend(addresses.iter().cloned());
            discovery.queried_addresses.extend(addresses.iter().cloned());
            let targets = addresses.into_iter().map(|address| Target::Node(address, Query::Reserve { cluster_id }));
            return Ok(Some(Step::Call(Operation::Discover(discovery), targets.collect())));
        } else if let Err(error) = attempt.check_join_addresses() {
            (error, true)
        } else {
            self.bootstrap.is_discovering = false;
            self.bootstrap_cluster(now, cluster_id, discovery.attempt.nodes);
            return Ok(None);
        };
        if can_retry && now < discovery.deadline {
            discovery.attempt = DiscoveryAttempt::default();
            return Ok(Some(Step::Wait(Operation::Discover(discovery), now + DISCOVERY_RETRY_INTERVAL)));
        }
        self.bootstrap.is_discovering = false;
        for address in discovery.queried_addresses {
            self.send_message(address, PeerMessage::Release { cluster_id });
        }
        Err(error)
    }

    fn bootstrap_cluster(&mut self, now: MonotonicTime, cluster_id: u64, mut nodes: BTreeMap<NodeId, NodeRecord>) {
        let own = &self.config.node;
        self.bootstrap.is_initiator = true;
        self.bootstrap.offered_cluster_id = None;
        nodes.insert(own.id, own.clone());
        let id = GroupId::CONTROLLER;
        let members = vec![own.id];
        let map = ClusterMap {
            cluster_id,
            version: BOOTSTRAP_VERSION,
            settings: self.config.cluster_settings.clone(),
            nodes,
            groups: [(id, GroupRecord { id, target_members: members.clone(), members, is_active: true })].into(),
            ..ClusterMap::default()
        };
        self.adopt_delta(now, VersionedMap::default().build_change(&map, list_record_keys(&map)));
    }

    /// Takes the next step after a map has become durable.
    pub(super) fn resume_bootstrap(&mut self, now: MonotonicTime) {
        if self.is_bootstrap_map_durable() {
            self.outputs.push(AgentOutput::CreateGroup(GroupId::CONTROLLER));
        }
        self.send_invitations(now);
    }

    /// Invites the other shards of the process and the node's children, once it can admit them.
    pub(super) fn send_invitations(&mut self, now: MonotonicTime) {
        if self.copy.get_shared_version() > 0
            && self.is_controller_reachable(now)
            && std::mem::take(&mut self.bootstrap.must_invite)
        {
            let mut addresses = std::mem::take(&mut self.bootstrap.contacts);
            addresses.retain(|address| is_same_process(address, &self.config.node.peer_address));
            // The ranks shift while nodes register. A node that is left out is pinged by its predecessors.
            let nodes = &self.get_map().nodes;
            let position = if self.bootstrap.is_initiator { 0 } else { 1 + nodes.range(..self.config.node.id).count() };
            let children = nodes.values().skip(position * INVITATION_COUNT).take(INVITATION_COUNT);
            addresses.extend(children.map(|node| node.peer_address.clone()));
            for address in addresses {
                self.send_message(address, PeerMessage::Hello { needs_reply: false });
            }
        }
    }
}
