//! Runs the ordinary scenario while an operator upgrades, rolls back and finalizes at random. The old release is this
//! build without its latest format version, so it writes only what that version does not gate.
//!
//! Invariants: no directory is raised before the operator asks for it. A shard that has confirmed the new version
//! keeps it, unless its disk is replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use coppicedb_controller::AdminRequest;
use coppicedb_node::Node;
use coppicedb_protocol::NodeId;
use coppicedb_storage::{FormatVersions, LATEST_FORMAT_VERSION, OLDEST_FORMAT_VERSION};
use fastrand::Rng;
use futures::future::try_join;

use crate::faults::Fault;
use crate::operator::POLL_INTERVAL;
use crate::profile::Profile;
use crate::scenario::{PHASE_TIMEOUT, run_scenario};
use crate::simulation::{SeedReport, Simulation, run_simulation};
use crate::world::{MachineIndex, Termination, World};

const OLD_VERSION: u32 = OLDEST_FORMAT_VERSION;
const NEW_VERSION: u32 = LATEST_FORMAT_VERSION;

/// What the world knows of an upgrade.
#[derive(Default)]
pub(crate) struct Upgrade {
    /// The machines whose next start runs the new release.
    is_installed: BTreeMap<MachineIndex, bool>,
    /// It applies to every machine that has no entry.
    is_installed_by_default: bool,
    is_finalization_requested: bool,
    /// A finalization has succeeded.
    pub is_finalized: bool,
    /// The shards that have reported the new version as durable since their last start.
    confirmed_ids: BTreeSet<NodeId>,
}

impl Upgrade {
    /// `initial_version` is that of the release with which the run began.
    pub fn get_latest_version(&self, machine: MachineIndex, initial_version: u32) -> u32 {
        let is_installed = self.is_installed.get(&machine).copied().unwrap_or(self.is_installed_by_default);
        if is_installed { NEW_VERSION } else { initial_version }
    }
}

fn get_versions(node: &Node) -> FormatVersions {
    node.get_replica_host().get_storage().get_format_versions()
}

impl World {
    /// The old release has refused a directory, so the operator installs the new one.
    pub(crate) fn handle_newer_format(&mut self, machine: MachineIndex) {
        self.add_count("old release refused", 1);
        self.upgrade.is_installed.insert(machine, true);
        if !self.upgrade.is_finalization_requested {
            self.report_failure(format!("machine={machine} cannot roll back, although nothing was finalized"));
        }
    }

    /// Checks a shard that has just opened. Only a disk that `is_current` must remember what it confirmed.
    pub(crate) fn check_opened_version(&mut self, node: &Node, is_current: bool) {
        let node_id = node.get_node_id();
        let was_confirmed = self.upgrade.confirmed_ids.remove(&node_id);
        // Otherwise a copy can have confirmed it, while the original disk stayed current.
        let has_one_disk = !self.profile.faults.contains(&Fault::RunDiskCopy);
        if was_confirmed && is_current && has_one_disk && get_versions(node).active < NEW_VERSION {
            self.report_failure(format!("node_id={node_id} has forgotten format_version={NEW_VERSION}"));
        }
    }

    /// Returns the machines that run the old release, and whether any shard has the new version.
    fn observe_versions(&mut self) -> (Vec<MachineIndex>, bool) {
        let shards: Vec<_> = self
            .iterate_shards()
            .map(|((endpoint, _), node)| (endpoint.machine, node.get_node_id(), get_versions(node)))
            .collect();
        let confirmed_shards = shards.iter().filter(|(.., versions)| versions.durable == NEW_VERSION);
        self.upgrade.confirmed_ids.extend(confirmed_shards.map(|&(_, node_id, _)| node_id));
        let old_shards = shards.iter().filter(|(.., versions)| versions.latest == OLD_VERSION);
        let mut old_machines: Vec<_> = old_shards.map(|&(machine, ..)| machine).collect();
        old_machines.dedup();
        (old_machines, shards.iter().any(|(.., versions)| versions.active == NEW_VERSION))
    }

    /// A process that a fault has stopped stays stopped.
    fn install_release(&mut self, machine: MachineIndex, is_new: bool) {
        self.upgrade.is_installed.insert(machine, is_new);
        if self.machines[machine].process.is_some() {
            self.stop_process(machine, Termination::Crash);
            self.start_process(machine);
        }
    }
}

pub(crate) fn run_upgrade_simulation(mut rng: Rng) -> SeedReport {
    let mut profile = Profile::generate(&mut rng);
    profile.storage.latest_format_version = OLD_VERSION;
    run_simulation(profile, rng, async |simulation| {
        try_join(run_scenario(simulation.clone()), run_upgrade(&simulation)).await.map(drop)
    })
}

async fn run_upgrade(simulation: &Simulation) -> Result<()> {
    let mut rng = simulation.fork_rng();
    // The traffic starts when the scenario extends the fault phase.
    while simulation.get_world().fault_phase_end <= simulation.profile.bootstrap_fault_duration {
        simulation.sleep_for(POLL_INTERVAL).await;
    }
    let duration = simulation.profile.fault_phase_duration;
    let end = simulation.get_time() + duration;
    while simulation.get_time() < end {
        simulation.sleep_for(duration.mul_f64(rng.f64() / 16.0)).await;
        let (old_machines, is_finalized) = simulation.get_world().observe_versions();
        let is_requested = simulation.get_world().upgrade.is_finalization_requested;
        ensure!(is_requested || !is_finalized, "a directory was raised without a request");
        let machine = simulation.get_world().choose_machine();
        match (rng.u8(..8), rng.choice(old_machines)) {
            (0, _) => {
                simulation.count_branch(if is_finalized {
                    "rollback after finalization"
                } else {
                    "release rolled back"
                });
                simulation.get_world().install_release(machine, false);
            }
            (1, _) | (_, None) => drop(simulation.await_until(end, finalize_upgrade(simulation)).await),
            (_, Some(old_machine)) => simulation.get_world().install_release(old_machine, true),
        }
    }
    simulation.run_phase("upgrade", 2 * PHASE_TIMEOUT, complete_upgrade(simulation)).await
}

/// Activates the latest format version, as `coppice init` does, unless the run upgrades.
pub(crate) async fn activate_latest_format(simulation: &Simulation) -> Result<()> {
    if simulation.profile.storage.latest_format_version == NEW_VERSION {
        repeat_finalization(simulation).await;
    }
    Ok(())
}

async fn finalize_upgrade(simulation: &Simulation) -> bool {
    simulation.get_world().upgrade.is_finalization_requested = true;
    let is_finalized = simulation.send_admin_request(AdminRequest::FinalizeUpgrade).await.is_some();
    simulation.get_world().upgrade.is_finalized |= is_finalized;
    simulation.count_branch(if is_finalized { "upgrade finalized" } else { "finalization failed" });
    is_finalized
}

async fn repeat_finalization(simulation: &Simulation) {
    while !finalize_upgrade(simulation).await {
        // Like an operator, it removes the nodes that have been repaired and will never return.
        let nodes = simulation.get_status().await.into_iter().flat_map(|status| status.nodes);
        for node_id in nodes.filter(|node| node.replica_count == 0).map(|node| node.id) {
            if simulation.get_world().lost_node_ids.contains(&node_id) {
                simulation.send_admin_request(AdminRequest::RemoveNode { node_id }).await;
            }
        }
        simulation.sleep_for(Duration::from_secs(1)).await;
    }
}

async fn complete_upgrade(simulation: &Simulation) -> Result<()> {
    let old_machines = {
        let mut world = simulation.get_world();
        world.upgrade.is_installed.clear();
        world.upgrade.is_installed_by_default = true;
        world.observe_versions().0
    };
    old_machines.into_iter().for_each(|machine| simulation.get_world().install_release(machine, true));
    repeat_finalization(simulation).await;
    Ok(())
}
