//! Short changes of the load, the machines or the network, on which designs of flow control are compared.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use coppicedb_node::Node;
use coppicedb_protocol::{ClusterMap, GroupId, GroupRecord, NodeId};

use super::monitor::iterate_nodes;
use super::traffic::Traffic;
use super::{SLOW_MACHINE_FACTOR, Scenario};
use crate::world::{MachineIndex, Termination, World};

const RECOVERY_DURATION: Duration = Duration::from_secs(5);
const STARVATION_FACTOR: u32 = 10;
const SLOW_DISK_FACTOR: u32 = 20;
const PAUSE_DURATION: Duration = Duration::from_millis(100);
const AFFECTED_MACHINE_COUNT: usize = 3;

/// A condition that lasts for `--disturbance-seconds`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disturbance {
    /// Three times the traffic, which is twice the peak if `--write-rate` is 70% of it.
    ModerateOverload,
    /// Seven times the traffic, which is then five times the peak.
    SevereOverload,
    /// Three machines are three times slower.
    SlowLeaders,
    /// The frames of three machines arrive 150 ms later.
    DistantLeaders,
    /// Three machines are ten times slower.
    StarvedLeaders,
    /// Three machines pause for 100 ms of each second.
    PausingLeaders,
    /// The disks of three machines are twenty times slower.
    SlowDisks,
    /// The network interfaces of three machines carry only `--saturated-packet-rate`.
    SaturatedLinks,
    /// Every round trip takes 250 ms longer.
    LongRoundTrip,
    /// Two replicas of one group are down.
    DeadGroup,
    /// The machine that leads the controller is down.
    ControllerElection,
    /// One plain write in twenty has an item of 64 KB.
    LargeRequests,
}

fn count_transfers(world: &World) -> u64 {
    iterate_nodes(world).map(|node| node.get_metrics().replica.transfer_count).sum()
}

/// Counts the groups that `machines` lead although another machine has a voter, and the transfers since a time at which
/// their number was `earlier_transfer_count`. A machine may lead while degraded peers have displaced it.
fn record_leaderships(world: &mut World, map: &ClusterMap, machines: &[MachineIndex], earlier_transfer_count: u64) {
    let is_affected = |&node_id: &NodeId| world.find_machine(node_id).is_some_and(|index| machines.contains(&index));
    let mut kept_count = 0;
    let is_displaced = |node: &Node| {
        let metrics = node.get_metrics();
        let degraded_nodes = iterate_nodes(world).filter(|other| other.get_metrics().degradation.is_some());
        let candidates =
            Vec::from_iter(degraded_nodes.chain([node]).filter_map(|node| world.find_machine(node.get_node_id())));
        let is_at_limit = world
            .find_machine(node.get_node_id())
            .is_some_and(|index| list_machines_at_limit(world, map, &candidates).contains(&index));
        is_at_limit && metrics.degradation_count > 0 && metrics.degradation.is_none()
    };
    for node in iterate_nodes(world).filter(|node| is_affected(&node.get_node_id()) && !is_displaced(node)) {
        let statuses = node.iterate_partition_leaders().filter_map(|(id, _, _)| node.get_replica_host().get_status(id));
        kept_count += statuses.filter(|status| !status.voters.iter().all(is_affected)).count() as u64;
    }
    world.add_count("leadership kept despite a disturbance", kept_count);
    world.add_count("leader transfer in a disturbance", count_transfers(world).saturating_sub(earlier_transfer_count));
}

/// Returns those of `machines` of whose peers at least a third are among them too. The limit on degraded nodes can
/// displace such a one, which then relapses.
fn list_machines_at_limit(world: &World, map: &ClusterMap, machines: &[MachineIndex]) -> Vec<MachineIndex> {
    let list_members =
        |group: &GroupRecord| Vec::from_iter(group.members.iter().filter_map(|&id| world.find_machine(id)));
    let is_at_limit = |machine: &MachineIndex| {
        let groups = map.groups.values().map(list_members).filter(|members| members.contains(machine));
        let neighbourhood = BTreeSet::from_iter(groups.flatten());
        let affected_peers = machines.iter().filter(|other| *other != machine && neighbourhood.contains(other));
        3 * affected_peers.count() >= neighbourhood.len()
    };
    machines.iter().copied().filter(is_at_limit).collect()
}

fn record_degradations(world: &mut World, machines: &[MachineIndex], machines_at_limit: &[MachineIndex]) {
    let (mut affected_count, mut unexpected_count) = (0, 0);
    for node in iterate_nodes(world) {
        let count = node.get_metrics().degradation_count;
        match world.find_machine(node.get_node_id()).filter(|index| machines.contains(index) && count > 0) {
            Some(index) => {
                affected_count += 1;
                unexpected_count += count.saturating_sub(if machines_at_limit.contains(&index) { 2 } else { 1 });
            }
            None => unexpected_count += count,
        }
    }
    world.add_count("disturbed node degraded", affected_count);
    world.add_count("unexpected degradation", unexpected_count);
}

impl Scenario {
    pub(super) async fn run_disturbance(&self, disturbance: Disturbance, traffic: &Traffic) -> Result<()> {
        let machines = self.choose_machines(disturbance)?;
        let map = self.simulation.find_latest_map().context("no node is running")?;
        let machines_at_limit = list_machines_at_limit(&self.simulation.get_world(), &map, &machines);
        self.toggle_disturbance(disturbance, &machines, traffic, true);
        if machines.len() <= AFFECTED_MACHINE_COUNT {
            traffic.set_slow_gateways(&machines);
        }
        let served_count = traffic.get_served_count();
        let transfer_count = count_transfers(&self.simulation.get_world());
        self.observe_cluster(&format!("{disturbance:?}"), self.get_disturbance_duration()).await;
        record_leaderships(&mut self.simulation.get_world(), &map, &machines, transfer_count);
        self.simulation.get_world().add_count("served in disturbances", traffic.get_served_count() - served_count);
        self.toggle_disturbance(disturbance, &machines, traffic, false);
        self.observe_cluster(&format!("recovery from {disturbance:?}"), RECOVERY_DURATION).await;
        traffic.set_slow_gateways(&[]);
        record_degradations(&mut self.simulation.get_world(), &machines, &machines_at_limit);
        Ok(())
    }

    fn get_disturbance_duration(&self) -> Duration {
        Duration::from_secs(self.options.disturbance_seconds.into())
    }

    fn choose_machines(&self, disturbance: Disturbance) -> Result<Vec<MachineIndex>> {
        let map = self.simulation.get_map().context("a node is down")?;
        let world = self.simulation.get_world();
        Ok(match disturbance {
            Disturbance::SlowLeaders
            | Disturbance::DistantLeaders
            | Disturbance::StarvedLeaders
            | Disturbance::PausingLeaders
            | Disturbance::SaturatedLinks
            | Disturbance::SlowDisks => world.list_machines().into_iter().rev().take(AFFECTED_MACHINE_COUNT).collect(),
            Disturbance::DeadGroup => {
                let group = map.groups.values().rfind(|group| group.is_active).context("no group is active")?;
                group.members.iter().take(2).filter_map(|&node_id| world.find_machine(node_id)).collect()
            }
            Disturbance::ControllerElection => map.groups[&GroupId::CONTROLLER]
                .members
                .iter()
                .take(1)
                .filter_map(|&id| world.find_machine(id))
                .collect(),
            _ => world.list_machines(),
        })
    }

    fn toggle_disturbance(&self, disturbance: Disturbance, machines: &[MachineIndex], traffic: &Traffic, is_on: bool) {
        let mut world = self.simulation.get_world();
        let end = world.now + self.get_disturbance_duration();
        for &index in machines {
            match disturbance {
                Disturbance::ModerateOverload => traffic.set_rate_factor(if is_on { 3 } else { 1 }),
                Disturbance::SevereOverload => traffic.set_rate_factor(if is_on { 7 } else { 1 }),
                Disturbance::SlowLeaders if is_on => world.machines[index].cpu_slowdown *= SLOW_MACHINE_FACTOR,
                Disturbance::SlowLeaders => world.machines[index].cpu_slowdown /= SLOW_MACHINE_FACTOR,
                Disturbance::DistantLeaders | Disturbance::LongRoundTrip => {
                    let delay_ms = if disturbance == Disturbance::DistantLeaders { 150 } else { 125 };
                    for link in &mut world.network.links[index] {
                        link.added_latency = Duration::from_millis(if is_on { delay_ms } else { 0 });
                    }
                }
                Disturbance::SaturatedLinks => {
                    let rate = if is_on { Some(self.options.saturated_packet_rate) } else { self.options.packet_rate };
                    world.network.interfaces[index].limit_packet_rate(rate);
                }
                Disturbance::StarvedLeaders if is_on => world.machines[index].cpu_slowdown *= STARVATION_FACTOR,
                Disturbance::StarvedLeaders => world.machines[index].cpu_slowdown /= STARVATION_FACTOR,
                Disturbance::PausingLeaders if is_on => {
                    let pauses = self.simulation.clone().pause_repeatedly(index, PAUSE_DURATION, end);
                    self.simulation.spawn_task(pauses).forget();
                }
                Disturbance::SlowDisks if is_on => world.machines[index].disk_slowdown = (SLOW_DISK_FACTOR, end),
                Disturbance::PausingLeaders | Disturbance::SlowDisks => {}
                Disturbance::LargeRequests => traffic.set_large_requests(is_on),
                Disturbance::DeadGroup | Disturbance::ControllerElection if is_on => {
                    world.stop_process(index, Termination::PowerLoss)
                }
                Disturbance::DeadGroup | Disturbance::ControllerElection => world.start_process(index),
            }
        }
    }
}
