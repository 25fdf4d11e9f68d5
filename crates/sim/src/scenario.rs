//! The phases of a run: bootstrap, traffic under faults, recovery, and the checks of the idle cluster. In one run of
//! three, the traffic outlasts the recovery, and its end and all checks run under a partial partition.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use coppicedb_controller::{AdminRequest, AdminResponse, GroupHealth};
use futures::future::{OptionFuture, select, try_join, try_join_all, try_join5};

use crate::backup::BackupCheck;
use crate::faults::inject_faults;
use crate::feeds::FeedCheck;
use crate::operator::POLL_INTERVAL;
use crate::simulation::Simulation;
use crate::upgrades::activate_latest_format;
use crate::workloads::Workloads;

/// The time within which a cluster without faults finishes a phase.
pub(crate) const PHASE_TIMEOUT: Duration = Duration::from_secs(60);
/// The promised bound on the resolution of in-doubt transactions.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(30);
const PARTITIONED_TRAFFIC_DURATION: Duration = Duration::from_secs(5);
const OWNERSHIP_CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) async fn run_scenario(simulation: Simulation) -> Result<()> {
    select(pin!(run_phases(&simulation)), pin!(simulation.monitor_placement())).await.factor_first().0
}

async fn run_phases(simulation: &Simulation) -> Result<()> {
    let workloads = simulation.run_phase("bootstrap", PHASE_TIMEOUT, simulation.bootstrap_cluster()).await?;
    if simulation.profile.has_feeds {
        simulation.run_phase("format", PHASE_TIMEOUT, activate_latest_format(simulation)).await?;
    }
    let backup = simulation
        .profile
        .has_backup
        .then(|| simulation.run_phase("backup table", PHASE_TIMEOUT, BackupCheck::create_table(simulation)));
    let backup = OptionFuture::from(backup).await.transpose()?;
    let duration = simulation.profile.fault_phase_duration;
    let is_partitioned = simulation.fork_rng().u8(..3) == 0;
    let injection_end = simulation.get_time() + duration;
    simulation.get_world().fault_phase_end = if is_partitioned { Duration::MAX } else { injection_end };
    let recovery = async {
        inject_faults(simulation.clone(), injection_end, true).await?;
        simulation.wait_until_replicated(None).await;
        if is_partitioned {
            simulation.cut_links();
            let traffic_end = simulation.get_time() + PARTITIONED_TRAFFIC_DURATION;
            simulation.get_world().fault_phase_end = traffic_end;
        }
        Ok(())
    };
    let operators = try_join_all((0..simulation.profile.operator_count).map(|_| simulation.reshape_trees()));
    let backup_traffic = async { OptionFuture::from(backup.as_ref().map(BackupCheck::run_traffic)).await.transpose() };
    let traffic =
        try_join5(recovery, workloads.run_traffic(), backup_traffic, operators, simulation.monitor_ownership());
    let feed_check = simulation.profile.has_feeds.then(|| FeedCheck::new(simulation, &workloads.table_ids));
    let feed_traffic = async { OptionFuture::from(feed_check.as_ref().map(FeedCheck::run_traffic)).await.transpose() };
    let (_, feeds) =
        simulation.run_phase("recovery", duration + PHASE_TIMEOUT, try_join(traffic, feed_traffic)).await?;
    simulation.run_phase("resolution", RESOLUTION_TIMEOUT, simulation.wait_until_resolved()).await?;
    if let Some((feed_check, feeds)) = feed_check.as_ref().zip(feeds) {
        simulation.run_phase("feeds", PHASE_TIMEOUT, feed_check.verify_feeds(feeds)).await?;
    }
    simulation.run_phase("verification", PHASE_TIMEOUT, workloads.verify_results()).await?;
    if let Some(backup) = backup {
        simulation.run_phase("restores", 3 * PHASE_TIMEOUT, backup.verify_restores()).await?;
        if let Some(feed_check) = &feed_check {
            simulation.run_phase("restored indexes", 3 * PHASE_TIMEOUT, feed_check.verify_restored_indexes()).await?;
        }
    }
    if is_partitioned {
        simulation.cut_links();
        simulation.run_phase("gateways", PHASE_TIMEOUT, workloads.check_gateways()).await?;
    }
    let checks = try_join(simulation.check_trees(), simulation.check_replicas(false));
    let copy_duration = simulation.get_world().estimate_copy_duration();
    simulation.run_phase("inspection", 2 * PHASE_TIMEOUT + copy_duration, checks).await?;
    let remaining_tasks = async {
        while simulation.get_world().running_check_count > 1 {
            simulation.sleep_for(POLL_INTERVAL).await;
        }
        Ok(())
    };
    simulation.run_phase("last responses", PHASE_TIMEOUT, remaining_tasks).await
}

impl Simulation {
    pub async fn run_phase<T>(
        &self,
        name: &str,
        timeout: Duration,
        phase: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tracing::info!(name, "phase started");
        if let Some(result) = self.await_until(self.get_time() + timeout, phase).await {
            return result;
        }
        let status = self.await_until(self.get_time() + PHASE_TIMEOUT, self.get_status()).await.flatten();
        let status = status.context(format!("no progress: phase={name} did not end, and no node gives a status"))?;
        let migration_count = status.migration_count;
        let mut groups = status.groups;
        groups.retain(|group| group.health != GroupHealth::Healthy || !group.waiting_for.is_empty());
        bail!("no progress: phase={name} exceeded {timeout:?}: migration_count={migration_count}, groups={groups:?}")
    }

    pub async fn bootstrap_cluster(&self) -> Result<Workloads> {
        (0..self.profile.machine_count + self.profile.gateway_only_count).for_each(|_| self.get_world().add_machine());
        self.get_world().fault_phase_end = self.profile.bootstrap_fault_duration;
        let is_bootstrapped = || {
            let world = self.get_world();
            world.machines[0].process.as_ref().is_some_and(|process| process.get_node().get_map().cluster_id != 0)
        };
        // Every init goes to one node, because two that cannot reach each other would bootstrap two clusters.
        let initialization = async {
            while self.is_fault_phase() || !is_bootstrapped() {
                self.send_admin_request_to(0, AdminRequest::Init).await;
                self.sleep_for(POLL_INTERVAL).await;
            }
            Ok(())
        };
        try_join(initialization, inject_faults(self.clone(), self.profile.bootstrap_fault_duration, false)).await?;
        self.wait_until_replicated(None).await;
        self.shorten_repair_timeouts().await;
        Workloads::create_tables(self).await
    }

    /// Waits until no group has an intent or an outcome marker.
    pub async fn wait_until_resolved(&self) -> Result<()> {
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

    pub async fn monitor_ownership(&self) -> Result<()> {
        while self.is_fault_phase() {
            self.get_world().check_ownership()?;
            self.get_world().check_sizes()?;
            self.sleep_for(OWNERSHIP_CHECK_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until no intent and no migration is left, and checks that the existing tables, and no others, are owned.
    pub async fn check_trees(&self) -> Result<()> {
        self.wait_until_resolved().await?;
        loop {
            let map = self.get_map().context("a node is down")?;
            let ownership = self.get_world().check_ownership()?;
            tracing::debug!(?ownership);
            // Groups free a table after it has left the map, so its leaves only have to be deleted within the timeout.
            let has_deleted_table = ownership.iterate_table_ids().any(|table_id| !map.tables.contains_key(&table_id));
            if ownership.migration_count == 0 && ownership.leader_count + 1 == map.groups.len() && !has_deleted_table {
                return ownership.check_coverage(map.tables.keys().copied());
            }
            self.sleep_for(POLL_INTERVAL).await;
        }
    }
}
