//! Checks the placement of replicas against the hosts and zones of their nodes.
//!
//! Invariant: no change of a group's target members lowers its number of hosts or of zones, and no added member shares
//! one, while the cluster has another with a node that is not removed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppicedb_protocol::{ClusterMap, GroupId, NodeId, NodeRecord, NodeState};

use crate::operator::{REPLICA_COUNT, is_replica_count_valid};
use crate::simulation::Simulation;
use crate::topology::DomainKind;
use crate::world::MachineIndex;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

fn count_domains<'a>(kind: DomainKind, nodes: impl Iterator<Item = &'a NodeRecord>) -> usize {
    let names = nodes.map(|node| if kind == DomainKind::Host { &node.machine } else { &node.zone });
    names.collect::<BTreeSet<_>>().len()
}

/// Any number of versions can lie between the two maps, so only the nodes that are members in both count.
fn check_change(old_map: &ClusterMap, new_map: &ClusterMap, kind: DomainKind) -> Result<()> {
    let count_member_domains = |map: &ClusterMap, members: &[NodeId]| {
        count_domains(kind, members.iter().filter_map(|node_id| map.nodes.get(node_id)))
    };
    let is_in_both = |node: &&NodeRecord| node.state != NodeState::Removed && old_map.nodes.contains_key(&node.id);
    let data_nodes = new_map.nodes.values().filter(|node| !node.is_gateway_only);
    let cluster_domain_count = count_domains(kind, data_nodes.filter(is_in_both));
    for group in new_map.groups.values() {
        let old_members = old_map.groups.get(&group.id).map_or(&[][..], |group| &group.target_members);
        let old_shared_count = old_members.len() - count_member_domains(old_map, old_members);
        let member_count = group.target_members.len();
        let expected_count = if member_count.max(old_members.len()) > REPLICA_COUNT {
            count_member_domains(old_map, old_members).min(REPLICA_COUNT).min(cluster_domain_count)
        } else {
            member_count.saturating_sub(old_shared_count).min(cluster_domain_count)
        };
        let domain_count = count_member_domains(new_map, &group.target_members);
        ensure!(
            domain_count >= expected_count,
            "a placement has domain_count={domain_count} of kind={kind:?}, below expected_count={expected_count}: \
             old_members={old_members:?}, {group:?}"
        );
    }
    Ok(())
}

fn check_replica_counts(old_map: &ClusterMap, new_map: &ClusterMap) -> Result<()> {
    let data_nodes = new_map.nodes.values().filter(|node| !node.is_gateway_only && node.state != NodeState::Removed);
    let addresses = data_nodes.filter(|node| old_map.nodes.contains_key(&node.id)).map(NodeRecord::get_process_address);
    let process_count = addresses.collect::<BTreeSet<_>>().len();
    for old_group in old_map.groups.values().filter(|group| group.is_active) {
        let group = &new_map.groups[&old_group.id];
        ensure!(
            group.target_members.len() >= old_group.target_members.len().min(process_count).min(REPLICA_COUNT),
            "a placement has shrunk although process_count={process_count}: {old_group:?}, {group:?}"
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

    /// Returns whether the machines of `members` are on as many hosts and zones as the remaining machines allow.
    pub fn is_spread(&self, members: &[NodeId]) -> bool {
        let world = self.get_world();
        let member_machines: Vec<_> = members.iter().filter_map(|&node_id| world.find_machine(node_id)).collect();
        [DomainKind::Host, DomainKind::Zone].into_iter().all(|kind| {
            let count_machine_domains = |machines: &[MachineIndex]| {
                let domains = machines.iter().map(|&machine| self.profile.topology.get_domain(kind, machine));
                domains.collect::<BTreeSet<_>>().len()
            };
            count_machine_domains(&member_machines)
                >= count_machine_domains(&world.list_data_machines()).min(members.len().min(REPLICA_COUNT))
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
                    && is_replica_count_valid(group.id, status.voters.len())
                    && status.voters.iter().all(|voter| group.target_members.contains(voter))
            })
        });
        is_spread && is_running && is_applied
    }
}
