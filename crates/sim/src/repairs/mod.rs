//! Sets the timeouts of repairs, and holds a repair open so that its node can return in the middle of it.

#[cfg(test)]
mod tests;

use std::time::Duration;

use coppicedb_controller::{AdminRequest, RepairTimeouts};
use coppicedb_protocol::NodeId;

use crate::operator::POLL_INTERVAL;
use crate::simulation::Simulation;
use crate::world::{MachineIndex, Termination};

/// Shorter than most copies of a simulated replica.
const TARGET_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Covers the detection of a failure and the election of a controller.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(4);

impl Simulation {
    /// Repeats the request until it succeeds.
    pub async fn set_repair_timeouts(&self, timeouts: RepairTimeouts) {
        while self.send_admin_request(AdminRequest::SetRepairTimeouts(timeouts)).await.is_none() {
            self.sleep_for(POLL_INTERVAL).await;
        }
    }

    /// Makes the timeouts after a clean stop and a zone outage short enough to expire within a run.
    pub async fn shorten_repair_timeouts(&self) {
        let mut rng = self.fork_rng();
        let [clean_stop_seconds, zone_outage_seconds] = [(); 2].map(|()| Some(rng.u32(1..=15)));
        self.set_repair_timeouts(RepairTimeouts { failure_seconds: None, clean_stop_seconds, zone_outage_seconds })
            .await;
    }

    /// Returns the machines that are to receive a replica in place of one on `machine`.
    fn list_repair_destinations(&self, machine: MachineIndex) -> Vec<MachineIndex> {
        let Some(map) = self.find_latest_map() else { return Vec::new() };
        let world = self.get_world();
        let list_machines = |node_ids: &[NodeId], excluded_ids: &[NodeId]| -> Vec<_> {
            node_ids.iter().filter(|id| !excluded_ids.contains(id)).filter_map(|&id| world.find_machine(id)).collect()
        };
        (map.groups.values())
            .filter(|group| list_machines(&group.members, &group.target_members).contains(&machine))
            .flat_map(|group| list_machines(&group.target_members, &group.members))
            .collect()
    }

    /// Crashes `machine`, waits for its repair to begin, and stalls the disks of the destinations for `stall_duration`.
    /// Returns whether a repair has begun. None does in a cluster without a spare node.
    pub async fn start_stalled_repair(&self, machine: MachineIndex, stall_duration: Duration) -> bool {
        self.get_world().stop_process(machine, Termination::Crash);
        let deadline = self.get_time() + self.profile.settings.replacement_timeout + DETECTION_TIMEOUT;
        let mut destinations = Vec::new();
        while destinations.is_empty() && self.get_time() < deadline {
            self.sleep_for(TARGET_POLL_INTERVAL).await;
            destinations = self.list_repair_destinations(machine);
        }
        let stall_end = self.get_time() + stall_duration;
        for &index in &destinations {
            let destination = &mut self.get_world().machines[index];
            destination.disk_stalled_until = destination.disk_stalled_until.max(stall_end);
        }
        !destinations.is_empty()
    }
}
