//! An index of the target placement that finds the best node for a replica without visiting every node.

use super::byte_shares::compute_byte_shares;
use super::shards::count_common_shards;
use super::{NodeObservation, Observations, Volumes};
use crate::DiskSpace;
use crate::failure_domains::{DomainLevel, FailureDomains};
use coppicedb_protocol::{ClusterMap, GroupId, NodeId, NodeState};
use rustc_hash::{FxHashMap, FxHashSet};
use std::{collections::BTreeSet, hash::Hash, time::Duration};

/// The number of other nodes with which a node should share groups at most.
pub(super) const MAX_PEER_COUNT: usize = 12;
/// Each peer beyond this number has a cost, which leaves slack for repairs.
const FREE_PEER_COUNT: usize = 10;
/// The replicas that a node receives at one time, and those that it sends.
pub(super) const MAX_MOVE_COUNT: u32 = 3;
/// A node loses its replicas after it has been degraded for this many replacement timeouts.
const DEGRADED_TIMEOUT_FACTOR: u32 = 10;
/// It keeps a replica one second longer for each such part of its size. A copy that outlasts the slowness only loads
/// the cluster (journal/decisions/671-a-tenth-of-the-data.md).
const COPY_BYTES_PER_SECOND: u64 = 16 << 20;
const NODES_PER_EVACUATED_NODE: usize = 5;
const CANDIDATE_ZONE_COUNT: usize = 3;
const CANDIDATES_PER_ZONE: usize = 6;
/// One replica on a node of weight 1, in the unit of [`Cost::replica_fill`].
pub(super) const REPLICA_FILL: u32 = 1_024;

pub(super) type NodeIndex = usize;

/// Orders the nodes of a zone: whether it is degraded, whether it is at its move limit, and [`Cost::replica_fill`].
type Fill = (bool, bool, u32);

#[derive(Debug, Default)]
pub(super) struct NodeSlot {
    pub id: NodeId,
    /// It is up, and is not gateway-only.
    pub is_up: bool,
    pub is_down: bool,
    /// It has been silent for the replacement timeout.
    pub is_lost: bool,
    /// It is down, but another shard of its process has just returned.
    pub is_starting: bool,
    /// It is down, and within its timeout for a clean stop or a zone outage.
    pub is_expected: bool,
    /// It is draining, removed, superseded or gateway-only.
    pub is_leaving: bool,
    pub is_draining: bool,
    /// Unlike other leaving nodes, it can lose a replica without a replacement.
    pub is_removed: bool,
    pub is_degraded: bool,
    pub degraded_duration: Duration,
    pub disk: DiskSpace,
    /// Its last report, or `None` before the first. Unlike `disk`, it lacks the space that leaving replicas will free.
    reported_disk: Option<DiskSpace>,
    process_id: NodeId,
    /// Below [`Layout::get_shard_count`].
    pub shard_index: usize,
    /// Replicas of data groups.
    pub replica_count: u32,
    /// Its share of the replicas, relative to the mean.
    weight: f64,
    pub incoming_count: u32,
    pub outgoing_count: u32,
    /// For each [`DomainLevel`], the index of its domain.
    domains: [usize; 3],
    /// Each peer with the number of shared groups.
    peers: Vec<(NodeIndex, u32)>,
}

impl NodeSlot {
    pub fn get_peer_count(&self) -> usize {
        self.peers.len()
    }

    /// Returns an index that the shards of its process share.
    pub fn get_process(&self) -> usize {
        self.domains[DomainLevel::Process as usize]
    }

    fn get_zone(&self) -> usize {
        self.domains[DomainLevel::Zone as usize]
    }

    /// Returns the [`Cost::replica_fill`] of one more replica beside `other_count` others.
    pub fn compute_replica_fill(&self, other_count: u32) -> u32 {
        ((f64::from(other_count) + 0.5) * f64::from(REPLICA_FILL) / self.weight) as u32
    }

    fn get_fill(&self) -> Fill {
        (self.is_degraded, self.incoming_count >= MAX_MOVE_COUNT, self.compute_replica_fill(self.replica_count))
    }
}

/// The cost of adding a node to some members. Fields are in order of importance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cost {
    /// For each [`DomainLevel`], the members in the same domain.
    pub conflicts: [usize; 3],
    /// The volume has no room to grow, now or after the planned moves. Only a replica without items is admitted to it.
    pub lacks_space: bool,
    pub is_degraded: bool,
    pub peer_excess: usize,
    pub is_at_move_limit: bool,
    /// In proportion to the increase of the node's squared replica count over its weight.
    pub replica_fill: u32,
    pub new_peer_count: usize,
    pub exceeds_peer_limit: bool,
    pub node: NodeIndex,
}

/// The nodes of one shard index that are up.
#[derive(Clone)]
struct Candidates {
    zones: Vec<BTreeSet<(Fill, NodeIndex)>>,
    /// Each zone under the fill of its first node.
    zone_order: BTreeSet<(Fill, usize)>,
}

pub(super) struct Layout<'a> {
    pub failure_domains: FailureDomains<'a>,
    pub nodes: Vec<NodeSlot>,
    volumes: Volumes,
    /// Few enough nodes are degraded for the others to take their replicas.
    can_replace_degraded_nodes: bool,
    degraded_timeout: Duration,
    indexes: FxHashMap<NodeId, NodeIndex>,
    /// By shard index.
    candidates: Vec<Candidates>,
    /// For each [`DomainLevel`], the domains that have a node that is up.
    domain_counts: [usize; 3],
}

fn intern_name<T: Eq + Hash>(indexes: &mut FxHashMap<T, usize>, name: T) -> usize {
    let next_index = indexes.len();
    *indexes.entry(name).or_insert(next_index)
}

fn get_degraded_duration(node: &NodeObservation) -> Duration {
    node.degraded_at.map_or(Duration::ZERO, |time| node.reported_at - time)
}

impl<'a> Layout<'a> {
    pub fn new(map: &'a ClusterMap, observations: &Observations) -> Self {
        let mut zone_indexes = FxHashMap::default();
        let mut machine_indexes = FxHashMap::default();
        let mut process_indexes = FxHashMap::default();
        let superseded_nodes = crate::topology::find_superseded_nodes(map);
        let shard_count = count_common_shards(map);
        let volumes = Volumes::from_observations(map, observations);
        let shares = compute_byte_shares(map, &volumes);
        let nodes: Vec<NodeSlot> = (map.nodes.values())
            .map(|node| {
                let is_leaving = matches!(node.state, NodeState::Draining | NodeState::Removed)
                    || node.is_gateway_only
                    || superseded_nodes.contains(&node.id);
                let observation = observations.nodes.get(&node.id);
                let disk = observations.get_disk(node.id);
                NodeSlot {
                    id: node.id,
                    is_up: node.can_receive_replicas(),
                    is_down: node.state == NodeState::Down,
                    is_lost: observation.is_some_and(|node| node.is_lost),
                    is_starting: observations.absences.is_starting(node.id),
                    is_expected: observations.absences.is_expected(node.id),
                    is_leaving,
                    is_draining: node.state == NodeState::Draining,
                    is_removed: node.state == NodeState::Removed,
                    is_degraded: node.degradation.is_some(),
                    degraded_duration: observation.map_or(Duration::ZERO, get_degraded_duration),
                    disk,
                    reported_disk: (!observations.unreported_nodes.contains(&node.id)).then_some(disk),
                    process_id: node.process_id,
                    weight: shares.get(&node.process_id).map_or(1.0, |share| share.weight),
                    shard_index: node.shard_index as usize % shard_count,
                    domains: [
                        intern_name(&mut zone_indexes, &node.zone),
                        intern_name(&mut machine_indexes, &node.machine),
                        intern_name(&mut process_indexes, node.get_process_address()),
                    ],
                    ..NodeSlot::default()
                }
            })
            .collect();
        let indexes = nodes.iter().enumerate().map(|(index, node)| (node.id, index)).collect();
        let domain_counts = std::array::from_fn(|level| {
            nodes.iter().filter(|node| node.is_up).map(|node| node.domains[level]).collect::<FxHashSet<_>>().len()
        });
        let candidates = Candidates { zones: vec![BTreeSet::new(); zone_indexes.len()], zone_order: BTreeSet::new() };
        let up_nodes = nodes.iter().filter(|node| node.is_up);
        let degraded_count = up_nodes.clone().filter(|node| node.is_degraded).count();
        let mut layout = Self {
            volumes,
            failure_domains: FailureDomains::new(map),
            can_replace_degraded_nodes: degraded_count * NODES_PER_EVACUATED_NODE <= up_nodes.count(),
            degraded_timeout: map.settings.replacement_timeout * DEGRADED_TIMEOUT_FACTOR,
            nodes,
            indexes,
            candidates: vec![candidates; shard_count],
            domain_counts,
        };

        for group in map.groups.values() {
            let target = layout.find_indexes(&group.target_members);
            for (position, &node) in target.iter().enumerate() {
                if group.id != GroupId::CONTROLLER {
                    layout.nodes[node].replica_count += 1;
                    layout.link_peers(node, &target[..position], true);
                }
                let is_copying = group.is_active
                    && observations.groups.contains_key(&group.id)
                    && layout.nodes[node].is_up
                    && !group.members.contains(&layout.nodes[node].id);
                if is_copying && let Some(leader) = group.members.first().and_then(|&id| layout.find_index(id)) {
                    layout.nodes[node].incoming_count += 1;
                    layout.nodes[leader].outgoing_count += 1;
                }
            }
        }
        (0..layout.nodes.len()).for_each(|node| layout.update_node(node, |_| ()));
        layout
    }

    /// Returns the number of shards that all processes have, or 1 if they differ.
    pub fn get_shard_count(&self) -> usize {
        self.candidates.len()
    }

    pub fn find_index(&self, node_id: NodeId) -> Option<NodeIndex> {
        self.indexes.get(&node_id).copied()
    }

    pub fn find_indexes(&self, node_ids: &[NodeId]) -> Vec<NodeIndex> {
        node_ids.iter().filter_map(|&node_id| self.find_index(node_id)).collect()
    }

    pub fn get_ids(&self, nodes: &[NodeIndex]) -> Vec<NodeId> {
        nodes.iter().map(|&node| self.nodes[node].id).collect()
    }

    /// Changes the counts of a node and keeps the orders current.
    pub fn update_node(&mut self, node: NodeIndex, change: impl FnOnce(&mut NodeSlot)) {
        let slot = &mut self.nodes[node];
        if !slot.is_up {
            return change(slot);
        }
        let Candidates { zones, zone_order } = &mut self.candidates[slot.shard_index];
        let zone = &mut zones[slot.get_zone()];
        if let Some(&(fill, _)) = zone.first() {
            zone_order.remove(&(fill, slot.get_zone()));
        }
        zone.remove(&(slot.get_fill(), node));
        change(slot);
        zone.insert((slot.get_fill(), node));
        zone_order.extend(zone.first().map(|&(fill, _)| (fill, slot.get_zone())));
    }

    /// Records that `leader` starts to copy a replica of `size_bytes` to `node`.
    pub fn add_copy(&mut self, leader: NodeIndex, node: NodeIndex, size_bytes: u64) {
        self.update_node(node, |slot| slot.incoming_count += 1);
        self.nodes[leader].outgoing_count += 1;
        self.volumes.add_copy(self.nodes[node].process_id, size_bytes);
    }

    /// Returns whether a replica of `size_bytes` is known to fit on the volume of `node`.
    fn can_admit_copy(&self, node: NodeIndex, size_bytes: u64) -> bool {
        let slot = &self.nodes[node];
        let has_space = |disk| self.volumes.can_admit_copy(slot.process_id, disk, size_bytes);
        slot.reported_disk.map_or(size_bytes == 0, has_space)
    }

    fn link_peers(&mut self, node: NodeIndex, members: &[NodeIndex], is_added: bool) {
        for (from, to) in members.iter().flat_map(|&member| [(node, member), (member, node)]) {
            let peers = &mut self.nodes[from].peers;
            match (peers.iter().position(|&(peer, _)| peer == to), is_added) {
                (Some(position), true) => peers[position].1 += 1,
                (None, true) => peers.push((to, 1)),
                (Some(position), false) if peers[position].1 > 1 => peers[position].1 -= 1,
                (Some(position), false) => drop(peers.swap_remove(position)),
                (None, false) => {}
            }
        }
    }

    /// Records that `node` joins or leaves the other `members` of a data group.
    pub fn set_membership(&mut self, node: NodeIndex, members: &[NodeIndex], is_added: bool) {
        self.link_peers(node, members, is_added);
        let change = if is_added { 1 } else { -1 };
        self.update_node(node, |slot| slot.replica_count = slot.replica_count.saturating_add_signed(change));
    }

    fn count_conflicts(&self, level: DomainLevel, node: NodeIndex, members: &[NodeIndex]) -> usize {
        let get_domain = |node: NodeIndex| self.nodes[node].domains[level as usize];
        members.iter().filter(|&&member| member != node && get_domain(member) == get_domain(node)).count()
    }

    /// Returns whether `node` shares a domain with another of `members`, while a domain without a member is up, or
    /// while three of them are in one of three or more zones.
    pub fn has_avoidable_conflict(&self, node: NodeIndex, members: &[NodeIndex]) -> bool {
        DomainLevel::ALL.into_iter().any(|level| {
            let conflict_count = self.count_conflicts(level, node, members);
            let is_first = |index: &usize| self.count_conflicts(level, members[*index], &members[..*index]) == 0;
            let count_used_domains = || (0..members.len()).filter(is_first).count();
            let domain_count = self.domain_counts[level as usize];
            (conflict_count > 0 && domain_count > count_used_domains()) || (conflict_count > 1 && domain_count > 2)
        })
    }

    /// Returns whether `node` is degraded and should leave the group of `members`. A handoff does not help a data group
    /// whose every quorum has a degraded node, so such a group waits only as long as a copy of `size_bytes` takes.
    pub fn should_replace_degraded_node(
        &self,
        node: NodeIndex,
        members: &[NodeIndex],
        is_data_group: bool,
        size_bytes: u64,
    ) -> bool {
        let degraded_count = members.iter().filter(|&&member| self.nodes[member].is_degraded).count();
        let is_urgent = is_data_group && 2 * degraded_count >= members.len();
        self.can_replace_degraded_nodes && self.has_stayed_degraded(node, is_urgent, size_bytes)
    }

    /// Returns whether `node` has been degraded for as long as a copy of `size_bytes` takes, plus the timeout of a
    /// degraded node unless `is_urgent` is set.
    pub fn has_stayed_degraded(&self, node: NodeIndex, is_urgent: bool, size_bytes: u64) -> bool {
        let copy_duration = Duration::from_secs(size_bytes / COPY_BYTES_PER_SECOND);
        let timeout = if is_urgent { copy_duration } else { copy_duration + self.degraded_timeout };
        self.nodes[node].is_degraded && self.nodes[node].degraded_duration >= timeout
    }

    pub fn compute_cost(&self, node: NodeIndex, members: &[NodeIndex]) -> Cost {
        let slot = &self.nodes[node];
        let mut new_peer_count = 0;
        let mut peer_excess = 0;
        let mut exceeds_peer_limit = false;
        for member in members.iter().filter(|&&member| slot.peers.iter().all(|&(peer, _)| peer != member)) {
            new_peer_count += 1;
            for peer_count in [slot.peers.len() + new_peer_count, self.nodes[*member].peers.len() + 1] {
                peer_excess += peer_count.saturating_sub(FREE_PEER_COUNT);
                exceeds_peer_limit |= peer_count > MAX_PEER_COUNT;
            }
        }
        Cost {
            conflicts: DomainLevel::ALL.map(|level| self.count_conflicts(level, node, members)),
            lacks_space: slot.reported_disk.iter().chain([&slot.disk]).any(|disk| !disk.has_space_for(0)),
            is_degraded: slot.is_degraded,
            peer_excess,
            is_at_move_limit: slot.incoming_count >= MAX_MOVE_COUNT,
            replica_fill: slot.compute_replica_fill(slot.replica_count),
            new_peer_count,
            exceeds_peer_limit,
            node,
        }
    }

    /// Returns the cheapest accepted addition to `members` that has `shard_index`, among their peers and the emptiest
    /// nodes of a few zones. The node has space for `size_bytes`.
    pub fn choose_node(
        &self,
        members: &[NodeIndex],
        shard_index: usize,
        size_bytes: u64,
        accept: impl Fn(&Cost) -> bool,
    ) -> Option<Cost> {
        let Candidates { zones, zone_order } = &self.candidates[shard_index];
        let is_in_other_process = |&node: &NodeIndex| {
            !members.contains(&node) && self.count_conflicts(DomainLevel::Process, node, members) == 0
        };
        let member_zones = members.iter().map(|&member| self.nodes[member].get_zone());
        let other_zones = zone_order.iter().map(|&(_, zone)| zone);
        let other_zones = other_zones.filter(|&zone| member_zones.clone().all(|used_zone| used_zone != zone));
        let separate_count =
            if self.domain_counts[DomainLevel::Machine as usize] > 1 { CANDIDATES_PER_ZONE } else { 0 };
        let emptiest_nodes = other_zones.take(CANDIDATE_ZONE_COUNT).chain(member_zones.clone()).flat_map(|zone| {
            let nodes = zones[zone].iter().map(|&(_, node)| node).filter(is_in_other_process);
            let on_other_machines =
                nodes.clone().filter(|&node| self.count_conflicts(DomainLevel::Machine, node, members) == 0);
            nodes.take(CANDIDATES_PER_ZONE).chain(on_other_machines.take(separate_count))
        });
        let peers = members.iter().flat_map(|&member| self.nodes[member].peers.iter().take(2 * MAX_PEER_COUNT));
        let peers = peers
            .map(|&(peer, _)| peer)
            .filter(|&peer| self.nodes[peer].is_up && self.nodes[peer].shard_index == shard_index)
            .filter(is_in_other_process);
        let nodes = emptiest_nodes.chain(peers).filter(|&node| self.can_admit_copy(node, size_bytes));
        nodes.map(|node| self.compute_cost(node, members)).filter(accept).min()
    }

    /// Returns the cost of every node with `shard_index` that has space for `size_bytes`, and shares no domain of `level`
    /// with `members`. Unlike [`Self::choose_node`], it finds a large volume that already has many replicas.
    pub fn iterate_all_costs(
        &self,
        members: &[NodeIndex],
        shard_index: usize,
        size_bytes: u64,
        level: DomainLevel,
    ) -> impl Iterator<Item = Cost> {
        (self.candidates[shard_index].zones.iter().flatten())
            .map(|&(_, node)| node)
            .filter(move |&node| !members.contains(&node) && self.count_conflicts(level, node, members) == 0)
            .filter(move |&node| self.can_admit_copy(node, size_bytes))
            .map(|node| self.compute_cost(node, members))
    }
}
