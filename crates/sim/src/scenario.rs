//! The phases of a run: founding, traffic under faults, recovery, and the checks of the quiet cluster.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coppicedb_controller::{AdminRequest, AdminResponse, LEDGER_TABLE_NAME, Tree};
use coppicedb_protocol::PartitionKind;
use futures::future::{try_join, try_join3};

use crate::faults::inject_faults;
use crate::operator::POLL_INTERVAL;
use crate::simulation::Simulation;
use crate::workloads::Workloads;

/// The time within which a cluster without faults finishes a phase.
const PHASE_TIMEOUT: Duration = Duration::from_secs(60);
/// The promised bound on the resolution of in-doubt transactions.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) async fn run_scenario(simulation: Simulation) -> Result<()> {
    let workloads = simulation.run_phase("founding", PHASE_TIMEOUT, simulation.found_cluster()).await?;
    let duration = simulation.profile.fault_phase_duration;
    simulation.get_world().fault_phase_end = simulation.get_time() + duration;
    let recovery = async {
        inject_faults(simulation.clone()).await?;
        simulation.wait_until_replicated(None).await;
        Ok(())
    };
    let traffic = try_join3(recovery, workloads.run_traffic(), simulation.clone().reshape_trees());
    simulation.run_phase("recovery", duration + PHASE_TIMEOUT, traffic).await?;
    simulation.run_phase("resolution", RESOLUTION_TIMEOUT, simulation.wait_until_resolved()).await?;
    simulation.run_phase("verification", PHASE_TIMEOUT, workloads.verify_results()).await?;
    let checks = try_join(simulation.check_trees(), simulation.check_replicas());
    simulation.run_phase("inspection", 2 * PHASE_TIMEOUT, checks).await?;
    let remaining_tasks = async {
        while simulation.get_world().running_check_count > 1 {
            simulation.sleep_for(POLL_INTERVAL).await;
        }
        Ok(())
    };
    simulation.run_phase("last responses", PHASE_TIMEOUT, remaining_tasks).await
}

/// Returns whether the leaves of `tree` cover every key exactly once.
fn has_one_owner_per_key(tree: &Tree) -> bool {
    let leaves = tree.partitions.iter().filter(|partition| partition.kind != PartitionKind::Forwarder);
    leaves.fold(Some(0.0), |end, leaf| (end == Some(leaf.start_fraction)).then_some(leaf.end_fraction)) == Some(1.0)
}

impl Simulation {
    async fn run_phase<T>(&self, name: &str, timeout: Duration, phase: impl Future<Output = Result<T>>) -> Result<T> {
        tracing::info!(name, "phase started");
        if let Some(result) = self.await_until(self.get_time() + timeout, phase).await {
            return result;
        }
        let status = self.await_until(self.get_time() + PHASE_TIMEOUT, self.get_status()).await.flatten();
        let status = status.context(format!("no progress: phase={name} did not end, and no node gives a status"))?;
        let (migration_count, mut groups) = (status.migration_count, status.groups);
        groups.retain(|group| {
            group.health != coppicedb_controller::GroupHealth::Healthy || !group.waiting_for.is_empty()
        });
        bail!(
            "no progress: phase={name} exceeded timeout={timeout:?}: migration_count={migration_count}, groups={groups:?}"
        )
    }

    async fn found_cluster(&self) -> Result<Workloads> {
        (0..self.profile.machine_count).for_each(|_| self.get_world().add_machine());
        self.send_admin_request(AdminRequest::Init).await.context("init failed")?;
        self.wait_until_replicated(None).await;
        Workloads::create_tables(self).await
    }

    /// Waits until no group has an intent or an outcome marker.
    async fn wait_until_resolved(&self) -> Result<()> {
        loop {
            if let Some(AdminResponse::Activity(activity)) = self.send_admin_request(AdminRequest::Activity).await
                && activity.unavailable_groups.is_empty()
                && activity.intent_count == 0
            {
                return Ok(());
            }
            self.sleep_for(POLL_INTERVAL).await;
        }
    }

    /// Waits until no migration is left, and checks the ownership of every table.
    async fn check_trees(&self) -> Result<()> {
        self.wait_until_resolved().await?;
        let status = loop {
            match self.get_status().await {
                Some(status) if status.migration_count == 0 && status.unavailable_group_count == 0 => break status,
                _ => self.sleep_for(POLL_INTERVAL).await,
            }
        };
        for table in status.tables.into_iter().chain([LEDGER_TABLE_NAME.into()]) {
            // A tree is not a snapshot, so only two equal answers without a migration are evidence.
            let mut previous_ids = None;
            loop {
                let response = self.send_admin_request(AdminRequest::Tree { table: table.clone() }).await;
                let Some(AdminResponse::Tree(tree)) = response else { bail!("table={table} has no tree") };
                if has_one_owner_per_key(&tree) {
                    break;
                }
                let is_quiet = self.get_status().await.is_some_and(|status| status.migration_count == 0);
                let ids: Vec<_> = tree.partitions.iter().map(|partition| partition.id).collect();
                let ids = (is_quiet && tree.unavailable_groups.is_empty()).then_some(ids);
                ensure!(ids.is_none() || ids != previous_ids, "a key has no owner or several: tree={tree:?}");
                previous_ids = ids;
                self.sleep_for(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}
