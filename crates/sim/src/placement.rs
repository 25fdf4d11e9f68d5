//! Checks the placement of replicas against the hosts and zones of their nodes.
//!
//! Invariant: no change of a group's target members lowers its number of hosts or of zones, and no added member shares
//! one, while the cluster has another with a node that is not removed. Among three or more, no change gives one a third
//! member.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppicedb_protocol::{ClusterMap, GroupId, NodeId, NodeRecord, NodeState};

use crate::operator::REPLICA_COUNT;
use crate::simulation::Simulation;
use crate::topology::DomainKind;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const LARGE_CONTROLLER_REPLICA_COUNT: usize = 5;
const LARGE_CLUSTER_HOST_COUNT: usize = 9;
/// The members of a group that one of three or more hosts or zones may have.
const MAX_DOMAIN_MEMBER_COUNT: usize = 2;

/// Returns whether a node in `state` counts towards the size of its cluster.
pub(crate) fn is_staying(state: NodeState) -> bool {
    matches!(state, NodeState::Up | NodeState::Down)
}

/// Returns the replicas of `group_id` in a cluster whose staying data nodes have the zones and hosts of `machines`.
pub(crate) fn compute_replica_count<'a>(
    group_id: GroupId,
    machines: impl Iterator<Item = (&'a str, &'a str)>,
) -> usize {
    if group_id != GroupId::CONTROLLER {
        return REPLICA_COUNT;
    }
    let host_counts = count_by_domain(BTreeSet::from_iter(machines).into_iter().map(|(zone, _)| zone));
    let max_zone_host_count = if host_counts.len() < REPLICA_COUNT { usize::MAX } else { REPLICA_COUNT };
    let host_count: usize = host_counts.iter().map(|&count| count.min(max_zone_host_count)).sum();
    if host_count >= LARGE_CLUSTER_HOST_COUNT { LARGE_CONTROLLER_REPLICA_COUNT } else { REPLICA_COUNT }
}

fn iterate_staying_nodes(map: &ClusterMap) -> impl Iterator<Item = &NodeRecord> {
    map.nodes.values().filter(|node| !node.is_gateway_only && is_staying(node.state))
}

fn get_zone_and_host(node: &NodeRecord) -> (&str, &str) {
    (&node.zone, &node.machine)
}

/// Returns how often each distinct value of `domains` occurs.
fn count_by_domain(domains: impl Iterator<Item = impl Ord>) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    domains.for_each(|domain| *counts.entry(domain).or_default() += 1);
    counts.into_values().collect()
}

fn count_nodes_by_domain<'a>(kind: DomainKind, nodes: impl Iterator<Item = &'a NodeRecord>) -> Vec<usize> {
    count_by_domain(nodes.map(|node| if kind == DomainKind::Host { &node.machine } else { &node.zone }))
}

/// Any number of versions can lie between the two maps, so only the nodes that are members in both count.
fn check_change(old_map: &ClusterMap, new_map: &ClusterMap, kind: DomainKind) -> Result<()> {
    let count_members = |map: &ClusterMap, members: &[NodeId]| {
        count_nodes_by_domain(kind, members.iter().filter_map(|node_id| map.nodes.get(node_id)))
    };
    let is_in_both = |node: &&NodeRecord| node.state != NodeState::Removed && old_map.nodes.contains_key(&node.id);
    let data_nodes = new_map.nodes.values().filter(|node| !node.is_gateway_only);
    let cluster_domain_count = count_nodes_by_domain(kind, data_nodes.filter(is_in_both)).len();
    for group in new_map.groups.values() {
        let old_members = old_map.groups.get(&group.id).map_or(&[][..], |group| &group.target_members);
        let (old_counts, counts) = (count_members(old_map, old_members), count_members(new_map, &group.target_members));
        let member_count = group.target_members.len();
        let added_count = member_count.saturating_sub(old_members.len());
        let expected_count = (old_counts.len() + added_count).min(member_count).min(cluster_domain_count);
        let domain_count = counts.len();
        ensure!(
            domain_count >= expected_count,
            "a placement has domain_count={domain_count} of kind={kind:?}, below expected_count={expected_count}: \
             old_members={old_members:?}, {group:?}"
        );
        let max_count = old_counts.into_iter().fold(MAX_DOMAIN_MEMBER_COUNT, usize::max);
        ensure!(
            cluster_domain_count < REPLICA_COUNT || counts.iter().all(|&count| count <= max_count),
            "a placement has counts={counts:?} in domains of kind={kind:?}, above max_count={max_count}: \
             old_members={old_members:?}, {group:?}"
        );
    }
    Ok(())
}

fn check_replica_counts(old_map: &ClusterMap, new_map: &ClusterMap) -> Result<()> {
    let data_nodes = new_map.nodes.values().filter(|node| !node.is_gateway_only && node.state != NodeState::Removed);
    let addresses = data_nodes.filter(|node| old_map.nodes.contains_key(&node.id)).map(NodeRecord::get_process_address);
    let process_count = addresses.collect::<BTreeSet<_>>().len();
    let was_staying = |node: &&NodeRecord| old_map.nodes.get(&node.id).is_some_and(|node| is_staying(node.state));
    for old_group in old_map.groups.values().filter(|group| group.is_active) {
        let group = &new_map.groups[&old_group.id];
        let machines = iterate_staying_nodes(new_map).filter(was_staying).map(get_zone_and_host);
        let replica_count = compute_replica_count(group.id, machines);
        ensure!(
            group.target_members.len() >= old_group.target_members.len().min(process_count).min(replica_count),
            "a placement has shrunk although process_count={process_count} and replica_count={replica_count}: \
             {old_group:?}, {group:?}"
        );
    }
    Ok(())
}

fn check_processes(map: &ClusterMap) -> Result<()> {
    for group in map.groups.values() {
        let members = group.target_members.iter().filter_map(|node_id| map.nodes.get(node_id));
        let addresses: BTreeSet<_> = members.clone().map(NodeRecord::get_process_address).collect();
        let process_ids: BTreeSet<_> = members.clone().map(|node| node.process_id).collect();
        ensure!(addresses.len().min(process_ids.len()) == members.count(), "two replicas share a process: {group:?}");
    }
    Ok(())
}

/// Returns whether a voter that the old target lacked is in the new one.
fn has_canceled_move(old_map: &ClusterMap, new_map: &ClusterMap) -> bool {
    new_map.groups.values().any(|group| {
        let Some(old_group) = old_map.groups.get(&group.id) else { return false };
        let mut leaving_ids = old_group.members.iter().filter(|id| !old_group.target_members.contains(id));
        leaving_ids.any(|node_id| group.members.contains(node_id) && group.target_members.contains(node_id))
    })
}

impl Simulation {
    pub fn find_latest_map(&self) -> Option<Arc<ClusterMap>> {
        let world = self.get_world();
        let processes = world.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.map(|process| process.get_node().get_map()).max_by_key(|map| map.version).cloned()
    }

    /// Checks the controller's decisions. It returns only with an error.
    pub async fn monitor_placement(&self) -> Result<()> {
        let mut old_map = Arc::<ClusterMap>::default();
        loop {
            if let Some(new_map) = self.find_latest_map().filter(|map| map.version > old_map.version) {
                check_change(&old_map, &new_map, DomainKind::Host)?;
                check_change(&old_map, &new_map, DomainKind::Zone)?;
                check_replica_counts(&old_map, &new_map)?;
                check_processes(&new_map)?;
                if new_map.groups.get(&GroupId::CONTROLLER).is_some_and(|group| group.members.len() >= 5) {
                    self.count_branch("map version with five voters");
                }
                if has_canceled_move(&old_map, &new_map) {
                    self.count_branch("move canceled");
                }
                old_map = new_map;
            }
            self.sleep_for(CHECK_INTERVAL).await;
        }
    }

    /// Returns whether the machines of `members` are on as many hosts and zones as the remaining machines allow, and
    /// none of three or more has over two of them.
    pub fn is_spread(&self, members: &[NodeId]) -> bool {
        let world = self.get_world();
        let member_machines: Vec<_> = members.iter().filter_map(|&node_id| world.find_machine(node_id)).collect();
        [DomainKind::Host, DomainKind::Zone].into_iter().all(|kind| {
            let [member_counts, cluster_counts] = [&member_machines, &world.list_data_machines()].map(|machines| {
                count_by_domain(machines.iter().map(|&machine| self.profile.topology.get_domain(kind, machine)))
            });
            let is_even = member_counts.iter().all(|&count| count <= MAX_DOMAIN_MEMBER_COUNT);
            member_counts.len() >= cluster_counts.len().min(members.len())
                && (is_even || cluster_counts.len() < REPLICA_COUNT)
        })
    }

    /// Returns whether every process runs, and every replica has rejoined and has its group's target as its voters.
    pub fn is_placement_settled(&self) -> bool {
        let Some(map) = self.find_latest_map() else { return false };
        let is_spread = map.groups.values().all(|group| self.is_spread(&group.target_members));
        let world = self.get_world();
        let is_running = world.list_machines().into_iter().all(|machine| world.machines[machine].process.is_some());
        let mut replicas =
            map.groups.values().flat_map(|group| group.target_members.iter().map(move |&id| (group, id)));
        let is_applied = replicas.all(|(group, node_id)| {
            let process = world.find_machine(node_id).and_then(|machine| world.machines[machine].process.as_ref());
            let node = process.and_then(|process| process.iterate_nodes().find(|node| node.get_node_id() == node_id));
            let status = node.and_then(|node| node.get_replica_host().get_status(group.id));
            status.is_some_and(|status| {
                status.leader.is_some()
                    && status.awaited_nodes.is_empty()
                    && status.voters.len() == group.target_members.len()
                    && status.voters.len()
                        == compute_replica_count(group.id, iterate_staying_nodes(&map).map(get_zone_and_host))
                    && status.voters.iter().all(|voter| group.target_members.contains(voter))
            })
        });
        is_spread && is_running && is_applied
    }
}
