//! Short changes of the load, the machines or the network, on which designs of flow control are compared.

use std::time::Duration;

use anyhow::{Context, Result};

use super::traffic::Traffic;
use super::{SLOW_MACHINE_FACTOR, Scenario};
use crate::world::{MachineIndex, Termination};

const DISTURBANCE_DURATION: Duration = Duration::from_secs(10);
const RECOVERY_DURATION: Duration = Duration::from_secs(5);
const AFFECTED_MACHINE_COUNT: usize = 3;

/// A condition that lasts for 10 s.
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
    /// Every round trip takes 250 ms longer.
    LongRoundTrip,
    /// Two replicas of one group are down.
    DeadGroup,
}

impl Scenario {
    pub(super) async fn run_disturbance(&self, disturbance: Disturbance, traffic: &Traffic) -> Result<()> {
        let machines = self.choose_machines(disturbance)?;
        self.toggle_disturbance(disturbance, &machines, traffic, true);
        let served_count = traffic.get_served_count();
        self.observe_cluster(&format!("{disturbance:?}"), DISTURBANCE_DURATION).await;
        self.simulation.get_world().add_count("served in disturbances", traffic.get_served_count() - served_count);
        self.toggle_disturbance(disturbance, &machines, traffic, false);
        self.observe_cluster(&format!("recovery from {disturbance:?}"), RECOVERY_DURATION).await;
        Ok(())
    }

    fn choose_machines(&self, disturbance: Disturbance) -> Result<Vec<MachineIndex>> {
        let map = self.simulation.get_map().context("a node is down")?;
        let world = self.simulation.get_world();
        Ok(match disturbance {
            Disturbance::SlowLeaders | Disturbance::DistantLeaders => {
                world.list_machines().into_iter().rev().take(AFFECTED_MACHINE_COUNT).collect()
            }
            Disturbance::DeadGroup => {
                let group = map.groups.values().rfind(|group| group.is_active).context("no group is active")?;
                group.members.iter().take(2).filter_map(|&node_id| world.find_machine(node_id)).collect()
            }
            _ => world.list_machines(),
        })
    }

    fn toggle_disturbance(&self, disturbance: Disturbance, machines: &[MachineIndex], traffic: &Traffic, is_on: bool) {
        let mut world = self.simulation.get_world();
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
                Disturbance::DeadGroup if is_on => world.stop_process(index, Termination::PowerLoss),
                Disturbance::DeadGroup => world.start_process(index),
            }
        }
    }
}
