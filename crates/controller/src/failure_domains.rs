//! The rules that keep the replicas of a group in separate zones, machines and processes.
//!
//! Invariant: a change of a group's target members never lowers its number of domains of any level while the cluster
//! has another domain of that level. A domain counts until all its nodes are removed, also while they are down or
//! draining, or another node has their address. Only a removal lowers the number of replicas.

use coppicedb_protocol::{ClusterMap, NodeId, NodeRecord, NodeState};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The replicas of a group in a cluster that has at least this many processes.
pub(crate) const REPLICA_COUNT: usize = 3;
/// The replicas of the controller in a cluster that has enough machines.
const CONTROLLER_REPLICA_COUNT: usize = 5;
/// Those machines, of which each of three or more zones counts with at most [`REPLICA_COUNT`]. The spare ones let a lost
/// replica be replaced without giving one zone a majority.
const MIN_MACHINE_COUNT_FOR_FIVE_REPLICAS: usize = 9;

/// A kind of failure domain, from the widest to the narrowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum DomainLevel {
    Zone,
    Machine,
    Process,
}

impl DomainLevel {
    pub(crate) const ALL: [Self; 3] = [Self::Zone, Self::Machine, Self::Process];

    fn is_separate(self, node: &NodeRecord, others: &[&NodeRecord]) -> bool {
        others.iter().all(|other| match self {
            Self::Zone => node.zone != other.zone,
            Self::Machine => node.machine != other.machine,
            Self::Process => node.get_process_address() != other.get_process_address(),
        })
    }

    /// Returns one node of each of the first [`CONTROLLER_REPLICA_COUNT`] domains. No rule depends on further ones.
    fn sample_domains<'a>(self, nodes: impl Iterator<Item = &'a NodeRecord>) -> Vec<&'a NodeRecord> {
        let mut samples = Vec::new();
        for node in nodes {
            if self.is_separate(node, &samples) {
                samples.push(node);
            }
            if samples.len() == CONTROLLER_REPLICA_COUNT {
                break;
            }
        }
        samples
    }
}

/// Returns the number of replicas that a group can have on `nodes`.
pub(crate) fn count_possible_replicas<'a>(nodes: impl Iterator<Item = &'a NodeRecord>) -> usize {
    DomainLevel::Process.sample_domains(nodes).len().min(REPLICA_COUNT)
}

/// Returns the nodes that are not gateway-only, the removed ones included.
fn iterate_storage_nodes(map: &ClusterMap) -> impl Iterator<Item = &NodeRecord> + Clone {
    map.nodes.values().filter(|node| !node.is_gateway_only)
}

/// Returns the number of replicas that the planner gives the controller.
pub(crate) fn get_controller_replica_count(map: &ClusterMap) -> usize {
    let mut machines = BTreeMap::<_, BTreeSet<_>>::new();
    for node in iterate_storage_nodes(map).filter(|node| matches!(node.state, NodeState::Up | NodeState::Down)) {
        machines.entry(&node.zone).or_default().insert(&node.machine);
    }
    let max_zone_count = if machines.len() < REPLICA_COUNT { usize::MAX } else { REPLICA_COUNT };
    let machine_count: usize = machines.values().map(|zone| zone.len().min(max_zone_count)).sum();
    if machine_count >= MIN_MACHINE_COUNT_FOR_FIVE_REPLICAS {
        CONTROLLER_REPLICA_COUNT
    } else {
        get_planned_replica_count(map)
    }
}

/// Returns the number of replicas that the planner gives each data group.
pub(crate) fn get_planned_replica_count(map: &ClusterMap) -> usize {
    let full_count = get_full_replica_count(map);
    let mut process_ids = BTreeSet::new();
    // A node that has restarted as gateway-only keeps its replicas until they have replacements.
    let target_nodes = map.groups.values().flat_map(|group| &group.target_members).filter_map(|id| map.nodes.get(id));
    for node in iterate_storage_nodes(map).chain(target_nodes).filter(|node| node.state != NodeState::Removed) {
        if process_ids.insert(node.process_id) && process_ids.len() == full_count {
            break;
        }
    }
    process_ids.len().max(1)
}

/// Returns the number of replicas of a fully replicated group. It never falls.
pub(crate) fn get_full_replica_count(map: &ClusterMap) -> usize {
    count_possible_replicas(iterate_storage_nodes(map)).max(map.replica_count.into()).max(1)
}

/// The domains of a cluster, by level.
pub(crate) struct FailureDomains<'a> {
    map: &'a ClusterMap,
    /// Samples of the domains with a node that is not removed.
    existing: [Vec<&'a NodeRecord>; 3],
    /// Samples of the domains with a node that can receive replicas now.
    available: [Vec<&'a NodeRecord>; 3],
}

impl<'a> FailureDomains<'a> {
    pub fn new(map: &'a ClusterMap) -> Self {
        let nodes = iterate_storage_nodes(map);
        let existing_nodes = nodes.clone().filter(|node| node.state != NodeState::Removed);
        let available_nodes = nodes.filter(|node| node.can_receive_replicas());
        Self {
            map,
            existing: DomainLevel::ALL.map(|level| level.sample_domains(existing_nodes.clone())),
            available: DomainLevel::ALL.map(|level| level.sample_domains(available_nodes.clone())),
        }
    }

    fn iterate_records(&self, node_ids: &[NodeId]) -> impl Iterator<Item = &'a NodeRecord> {
        node_ids.iter().filter_map(|node_id| self.map.nodes.get(node_id))
    }

    fn has_too_few_domains(&self, level: DomainLevel, domain_count: usize, member_count: usize) -> bool {
        domain_count < self.existing[level as usize].len().min(member_count).min(REPLICA_COUNT)
    }

    /// Returns whether two of `members` share a domain although the cluster has one more of that level.
    pub fn is_colocated(&self, members: &[NodeId]) -> bool {
        DomainLevel::ALL.into_iter().any(|level| {
            self.has_too_few_domains(level, level.sample_domains(self.iterate_records(members)).len(), members.len())
        })
    }

    /// Returns the most members that a zone may have. Two of five are no majority.
    pub fn get_max_zone_member_count(&self) -> usize {
        if self.existing[DomainLevel::Zone as usize].len() < REPLICA_COUNT {
            usize::MAX
        } else {
            CONTROLLER_REPLICA_COUNT / 2
        }
    }

    /// Returns whether a new group of `member_count` available nodes can avoid being colocated.
    pub fn can_place_group(&self, member_count: usize) -> bool {
        DomainLevel::ALL
            .into_iter()
            .all(|level| !self.has_too_few_domains(level, self.available[level as usize].len(), member_count))
    }

    /// Returns the available nodes that may replace `old_member` among `members`, or be added to them.
    pub fn iterate_destinations(
        &self,
        members: &[NodeId],
        old_member: Option<NodeId>,
    ) -> impl Iterator<Item = &'a NodeRecord> {
        let others: Vec<_> = self.iterate_records(members).filter(|node| Some(node.id) != old_member).collect();
        let constraints = self.list_constraints(members, old_member);
        self.map.nodes.values().filter(move |node| {
            node.can_receive_replicas()
                && Some(node.id) != old_member
                && constraints.iter().all(|constraint| constraint.level.is_separate(node, &others))
        })
    }

    /// Returns the constraints on the node that replaces `old_member` among `members`, or that is added to them.
    pub fn list_constraints(&self, members: &[NodeId], old_member: Option<NodeId>) -> Vec<Constraint> {
        let others: Vec<_> = self.iterate_records(members).filter(|node| Some(node.id) != old_member).collect();
        let old_node = old_member.and_then(|node_id| self.map.nodes.get(&node_id));
        let mut constraints = Vec::new();
        for level in DomainLevel::ALL {
            let is_separate = |node: &&NodeRecord| level.is_separate(node, &others);
            let must_keep_spread =
                old_node.as_ref().is_none_or(is_separate) && self.existing[level as usize].iter().any(is_separate);
            if must_keep_spread || level == DomainLevel::Process {
                let is_satisfiable = self.available[level as usize].iter().any(is_separate);
                constraints.push(Constraint { level, is_satisfiable });
            }
        }
        constraints
    }
}

/// A new member must not share its domain of `level` with a remaining one.
pub(crate) struct Constraint {
    pub level: DomainLevel,
    /// An available node meets the constraint.
    pub is_satisfiable: bool,
}
