//! Bootstraps a cluster from waiting nodes. The node that has received the `init` request is the *initiator*.
//!
//! Invariant: no cluster is bootstrapped while a reachable node is in one, or is reserved by another initiator. The
//! initiator stores a first map, creates the controller group alone, and then invites the reserved nodes.

use super::Agent;
use super::gossip::PING_INTERVAL;
use super::tasks::{Reply, Target};
use crate::messages::{Answer, PeerMessage, Query};
use crate::versioned_map::{BOOTSTRAP_VERSION, VersionedMap, list_record_keys};
use crate::{AdminError, AgentOutput};
use coppicedb_protocol::{ClusterMap, GroupId, GroupRecord, MonotonicTime, NodeId, NodeRecord, PeerAddress};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A node pings its join addresses at this interval for `STARTUP_TIME` after it starts, and less often later.
const STARTUP_PING_INTERVAL: Duration = Duration::from_millis(100);
const STARTUP_TIME: Duration = Duration::from_secs(5);
/// How long a reservation, or the contact of a cluster's member, blocks a bootstrap.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);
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
    /// The node has yet to invite its children in the tree of invitations.
    must_invite: bool,
    is_initiator: bool,
}

/// The search of an `init` request for waiting nodes.
#[derive(Default)]
pub(super) struct Discovery {
    nodes: BTreeMap<NodeId, NodeRecord>,
    known_addresses: BTreeSet<PeerAddress>,
    asked_addresses: BTreeSet<PeerAddress>,
    refusal: Option<AdminError>,
}

fn create_membership_error(address: &str) -> AdminError {
    AdminError::Refused(format!("the node at {address} is already in a cluster; other nodes join it without init"))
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
            must_invite: is_waiting,
            is_initiator: false,
        }
    }

    pub fn get_ping_delay(&self) -> Option<Duration> {
        let contact_count = self.contacts.len();
        (contact_count > MAX_UNDELAYED_CONTACT_COUNT).then(|| PING_DELAY_PER_CONTACT * contact_count as u32)
    }

    pub fn get_ping_interval(&self, now: MonotonicTime) -> Duration {
        if now - self.started_at < STARTUP_TIME { STARTUP_PING_INTERVAL } else { 2 * PING_INTERVAL }
    }

    /// Returns the time by which members of an existing cluster, and nodes that have just started, have pinged.
    pub fn get_discovery_time(&self, now: MonotonicTime) -> MonotonicTime {
        (now + 3 * STARTUP_PING_INTERVAL).max(self.started_at + 2 * PING_INTERVAL + STARTUP_PING_INTERVAL)
    }

    pub fn observe_contact(&mut self, now: MonotonicTime, address: &PeerAddress, cluster_id: u64) {
        if cluster_id != 0 {
            self.member = Some((address.clone(), now + RESERVATION_TIMEOUT));
        } else if self.contacts.len() < MAX_CONTACT_COUNT {
            self.contacts.insert(address.clone());
        }
    }
}

impl Discovery {
    pub fn add_reply(&mut self, target: &Target, reply: Reply) {
        let (Target::Node(address, _), Reply::Node(answer)) = (target, reply) else { return };
        match answer {
            Answer::Reserved { node, addresses } => {
                self.nodes.insert(node.id, node);
                self.known_addresses.extend(addresses);
            }
            Answer::ReservedElsewhere(initiator) => {
                let message = format!("another init is in progress at {initiator}; retry in {RESERVATION_TIMEOUT:?}");
                self.refusal.get_or_insert(AdminError::Unavailable(message));
            }
            _ => self.refusal = Some(create_membership_error(address)),
        }
    }
}

impl Agent {
    pub(super) fn delay_ping(&mut self, now: MonotonicTime, delay: Duration) {
        if !self.is_in_cluster() {
            self.gossip.next_ping_at = now + delay.min(MAX_PING_DELAY);
        }
    }

    pub(super) fn answer_reservation(&mut self, now: MonotonicTime, initiator: &PeerAddress) -> Answer {
        if self.is_in_cluster() {
            return Answer::InCluster;
        }
        if let Some(other) = get_unexpired(&self.bootstrap.initiator, now).filter(|&other| other != initiator) {
            return Answer::ReservedElsewhere(other.clone());
        }
        self.bootstrap.initiator = Some((initiator.clone(), now + RESERVATION_TIMEOUT));
        let member = get_unexpired(&self.bootstrap.member, now);
        let addresses = self.bootstrap.contacts.iter().chain(&self.config.join_addresses).chain(member);
        Answer::Reserved { node: self.config.node.clone(), addresses: addresses.cloned().collect() }
    }

    pub(super) fn check_waiting(&self, now: MonotonicTime) -> Result<(), AdminError> {
        let own_address = self.is_in_cluster().then_some(&self.config.node.peer_address);
        match own_address.or(get_unexpired(&self.bootstrap.member, now)) {
            Some(address) => Err(create_membership_error(address)),
            None => Ok(()),
        }
    }

    /// Returns the nodes to ask next. If there are none, it has bootstrapped the cluster.
    pub(super) fn advance_discovery(
        &mut self,
        now: MonotonicTime,
        discovery: &mut Discovery,
    ) -> Result<Vec<Target>, AdminError> {
        discovery.refusal.take().map_or_else(|| self.check_waiting(now), Err)?;
        discovery.known_addresses.insert(self.config.node.peer_address.clone());
        let addresses: Vec<_> = discovery.known_addresses.difference(&discovery.asked_addresses).cloned().collect();
        discovery.asked_addresses.extend(addresses.iter().cloned());
        if addresses.is_empty() {
            self.bootstrap_cluster(now, std::mem::take(&mut discovery.nodes));
        }
        Ok(addresses.into_iter().map(|address| Target::Node(address, Query::Reserve)).collect())
    }

    fn bootstrap_cluster(&mut self, now: MonotonicTime, mut nodes: BTreeMap<NodeId, NodeRecord>) {
        let own = &self.config.node;
        self.bootstrap.is_initiator = true;
        nodes.insert(own.id, own.clone());
        let id = GroupId::CONTROLLER;
        let members = vec![own.id];
        let map = ClusterMap {
            cluster_id: self.rng.u64(1..),
            version: BOOTSTRAP_VERSION,
            settings: self.config.cluster_settings.clone(),
            nodes,
            groups: [(id, GroupRecord { id, target_members: members.clone(), members, is_active: true })].into(),
            ..ClusterMap::default()
        };
        self.adopt_delta(now, VersionedMap::default().build_change(&map, list_record_keys(&map)));
    }

    /// Takes the next step after a map has become durable.
    pub(super) fn resume_bootstrap(&mut self) {
        if self.is_bootstrap_map_durable() {
            self.outputs.push(AgentOutput::CreateGroup(GroupId::CONTROLLER));
        } else if self.copy.get_shared_version() > 0 && std::mem::take(&mut self.bootstrap.must_invite) {
            self.bootstrap.contacts.clear();
            // The ranks shift while nodes register. A node that is left out is pinged by its predecessors.
            let nodes = &self.get_map().nodes;
            let position = if self.bootstrap.is_initiator { 0 } else { 1 + nodes.range(..self.config.node.id).count() };
            let children = nodes.values().skip(position * INVITATION_COUNT).take(INVITATION_COUNT);
            for address in children.map(|node| node.peer_address.clone()).collect::<Vec<_>>() {
                self.send_message(address, PeerMessage::Hello { needs_reply: false });
            }
        }
    }
}
