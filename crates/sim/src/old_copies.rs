//! Runs in which old copies of disks give the cluster a second history. The usual workloads run in the history that is
//! kept, under faults, while the nodes of the *abandoned* one are up and take writes of their own.
//!
//! Invariants: no restored node follows or lists a node with replicas of the abandoned history, and no write reaches a
//! table that has only the same id as its own.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppicedb_controller::AdminRequest;
use coppicedb_model::TableId;
use coppicedb_protocol::ClientRequest;
use fastrand::Rng;
use futures::future::{OptionFuture, join_all, select, try_join, try_join5};

use crate::backup::BackupCheck;
use crate::faults::{Fault, inject_faults};
use crate::feeds::FeedCheck;
use crate::operator::POLL_INTERVAL;
use crate::profile::{MAX_MACHINE_COUNT, Profile, choose_duration};
use crate::scenario::PHASE_TIMEOUT;
use crate::simulation::{SeedReport, Simulation, run_simulation};
use crate::workloads::{ItemAddress, Workloads};
use crate::world::{MachineIndex, Termination};

const MAX_LATER_MACHINE_COUNT: usize = 2;
const ABANDONED_TABLE_NAME: &str = "abandoned";
/// It gets the id of [`ABANDONED_TABLE_NAME`], and nobody writes to it.
const EMPTY_TABLE_NAME: &str = "empty";
const WRITE_TIMEOUT: Duration = Duration::from_millis(500);
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) fn run_old_copy_simulation(mut rng: Rng) -> SeedReport {
    let mut profile = Profile::generate(&mut rng);
    profile.machine_count = profile.machine_count.min(MAX_MACHINE_COUNT - MAX_LATER_MACHINE_COUNT);
    profile.gateway_only_count = rng.usize(..=2);
    profile.faults.retain(|&fault| fault != Fault::AddMachine);
    let kind = rng.u8(..3);
    run_simulation(profile, rng, async move |simulation| match kind {
        0 => simulation.run_one_node_copy().await,
        _ => simulation.run_rollback(kind == 2).await,
    })
}

impl Simulation {
    /// Machine 0 returns to its disk and its command line from before the cluster grew.
    async fn run_one_node_copy(&self) -> Result<()> {
        let mut rng = self.fork_rng();
        self.get_world().add_machine();
        self.restart_first_machine(false);
        let bootstrap = async {
            self.send_admin_request_to(0, AdminRequest::Init).await;
            let workloads = Workloads::create_tables(self).await?;
            self.sleep_randomly(1.0..3e3).await;
            let image = self.get_world().machines[0].disk.create_image();
            self.restart_first_machine(true);
            let machine_count = self.profile.machine_count + self.profile.gateway_only_count;
            (1..machine_count).for_each(|_| self.get_world().add_machine());
            self.inject_faults_for(self.profile.bootstrap_fault_duration).await?;
            self.wait_until_replicated(None).await;
            Ok((workloads, image))
        };
        let (workloads, image) = self.run_phase("growth", 2 * PHASE_TIMEOUT, bootstrap).await?;
        let faults = async {
            self.inject_faults_for(choose_duration(&mut rng, 500.0..5e3)).await?;
            self.wait_until_replicated(None).await;
            {
                let mut world = self.get_world();
                world.stop_process(0, Termination::PowerLoss);
                world.machines[0].disk.restore_image(&image);
                world.machines[0].is_abandoned = true;
            }
            let isolation_end = self.isolate_machines(&[0], choose_duration(&mut rng, 500.0..12e3));
            self.restart_first_machine(false);
            // A copy that has not led yet joins the cluster, which would execute a write that is still pending.
            while self.get_time() + 2 * WRITE_TIMEOUT < isolation_end {
                self.write_to_copy().await;
                if rng.u8(..100) == 0 {
                    let termination = if rng.bool() { Termination::Crash } else { Termination::PowerLoss };
                    self.get_world().stop_process(0, termination);
                    self.get_world().start_process(0);
                }
            }
            self.inject_faults_for(self.profile.fault_phase_duration).await
        };
        self.run_workloads(&workloads, faults).await
    }

    /// All disks return to one snapshot, beside the nodes that have joined since and the gateways. With `is_copy`, a copy
    /// of the cluster has run meanwhile, so the disks have their restart markers, and start before they meet those nodes.
    async fn run_rollback(&self, is_copy: bool) -> Result<()> {
        let mut rng = self.fork_rng();
        let workloads = self.run_phase("bootstrap", PHASE_TIMEOUT, self.bootstrap_cluster()).await?;
        let machines = self.get_world().list_data_machines();
        let copy_disk = |&index: &MachineIndex| {
            let mut world = self.get_world();
            if is_copy {
                world.stop_process(index, Termination::Crash);
            }
            let disk = world.machines[index].disk.copy_machine();
            if is_copy { &world.machines[index].disk } else { &disk }.reboot();
            world.start_process(index);
            disk
        };
        let disks: Vec<_> = machines.iter().map(copy_disk).collect();
        // Two later nodes can be a quorum, which a gateway cannot tell from a failover.
        let max_later_count = if self.profile.gateway_only_count > 0 { 1 } else { MAX_LATER_MACHINE_COUNT };
        let abandoned_history = async {
            let table_id = self.create_table(ABANDONED_TABLE_NAME).await?;
            (0..rng.usize(1..=max_later_count)).for_each(|_| self.get_world().add_machine());
            self.inject_faults_for(choose_duration(&mut rng, 500.0..30e3)).await?;
            Ok(table_id)
        };
        let table_id = self.run_phase("abandoned history", 2 * PHASE_TIMEOUT, abandoned_history).await?;

        let mut other_machines = self.get_world().list_machines();
        other_machines.retain(|index| !machines.contains(index));
        {
            let mut world = self.get_world();
            for (&index, disk) in machines.iter().zip(disks) {
                world.stop_process(index, Termination::PowerLoss);
                world.machines[index].disk = disk;
            }
            for &index in other_machines.iter().filter(|&&index| !self.profile.is_gateway_only(index)) {
                world.machines[index].is_abandoned = true;
            }
            world.is_rolled_back = true;
            world.forget_leaders();
        }
        if is_copy {
            self.isolate_machines(&other_machines, PHASE_TIMEOUT);
        }
        for &index in &machines {
            self.get_world().start_process(index);
            self.sleep_randomly(0.1..2e3).await;
        }
        self.count_branch(if is_copy { "cluster restarted after its copy" } else { "all disks rolled back" });
        let restored_history = async {
            let start = async {
                self.inject_faults_for(self.profile.bootstrap_fault_duration).await?;
                let empty_table_id = self.create_table(EMPTY_TABLE_NAME).await?;
                ensure!(empty_table_id == table_id, "the restored cluster has the abandoned table_id={table_id:?}");
                self.wait_until_map_has_table(&machines, EMPTY_TABLE_NAME).await;
                self.isolate_machines(&other_machines, Duration::ZERO);
                Ok(())
            };
            self.run_phase("restored start", 2 * PHASE_TIMEOUT, start).await?;
            self.run_workloads(&workloads, self.inject_faults_for(self.profile.fault_phase_duration)).await?;
            let items = self.scan_items(table_id.get_range()).await?;
            ensure!(items == Some(Vec::new()), "writes to the abandoned table have reached another: items={items:?}");
            Ok(())
        };
        let monitors = async { try_join(self.write_to_abandoned_table(), self.monitor_histories()).await.map(drop) };
        select(pin!(restored_history), pin!(monitors)).await.factor_first().0
    }

    /// Runs `workloads` during `faults` and until the operator has emptied the abandoned machines, and verifies them.
    /// Indexes, streams and a backup run beside them if the profile has those.
    pub async fn run_workloads(&self, workloads: &Workloads, faults: impl Future<Output = Result<()>>) -> Result<()> {
        let create_backup_table = || self.run_phase("backup table", PHASE_TIMEOUT, BackupCheck::create_table(self));
        let backup = OptionFuture::from(self.profile.has_backup.then(create_backup_table)).await.transpose()?;
        let feed_check = self.profile.has_feeds.then(|| FeedCheck::new(self, &workloads.table_ids));
        self.get_world().fault_phase_end = Duration::MAX;
        let recovery = async {
            faults.await?;
            let machine_count = self.get_world().machines.len();
            for index in 0..machine_count {
                if std::mem::take(&mut self.get_world().machines[index].is_abandoned) {
                    self.get_world().machines[index].has_join_addresses = true;
                    self.replace_disk(index);
                }
            }
            self.wait_until_replicated(None).await;
            self.get_world().fault_phase_end = Duration::ZERO;
            Ok(())
        };
        let backup_traffic =
            async { OptionFuture::from(backup.as_ref().map(BackupCheck::run_traffic)).await.transpose() };
        let feed_traffic =
            async { OptionFuture::from(feed_check.as_ref().map(FeedCheck::run_traffic)).await.transpose() };
        let traffic = try_join5(recovery, workloads.run_traffic(), self.reshape_trees(), backup_traffic, feed_traffic);
        let (.., feeds) = self.run_phase("recovery", 3 * PHASE_TIMEOUT, traffic).await?;
        self.run_phase("resolution", PHASE_TIMEOUT, self.wait_until_resolved()).await?;
        if let Some((feed_check, feeds)) = feed_check.as_ref().zip(feeds) {
            self.run_phase("feeds", PHASE_TIMEOUT, feed_check.verify_feeds(feeds)).await?;
        }
        self.run_phase("verification", PHASE_TIMEOUT, workloads.verify_results()).await?;
        if let Some(backup) = backup {
            self.run_phase("restores", 3 * PHASE_TIMEOUT, backup.verify_restores()).await?;
            if let Some(feed_check) = &feed_check {
                self.run_phase("restored indexes", 3 * PHASE_TIMEOUT, feed_check.verify_restored_indexes()).await?;
            }
        }
        self.run_phase("gateways", PHASE_TIMEOUT, workloads.check_gateways()).await?;
        let checks = try_join(self.check_trees(), self.check_replicas(false));
        self.run_phase("inspection", 2 * PHASE_TIMEOUT, checks).await.map(drop)
    }

    /// None of these faults loses a disk, because the old copy is the one loss that a group may have.
    pub async fn inject_faults_for(&self, duration: Duration) -> Result<()> {
        inject_faults(self.clone(), self.get_time() + duration, false).await
    }

    fn restart_first_machine(&self, has_join_addresses: bool) {
        let mut world = self.get_world();
        world.stop_process(0, Termination::Crash);
        world.machines[0].has_join_addresses = has_join_addresses;
        world.start_process(0);
    }

    /// Blocks the links between `machines` and all others for `duration`, and returns the end of that time.
    pub fn isolate_machines(&self, machines: &[MachineIndex], duration: Duration) -> Duration {
        let mut world = self.get_world();
        let end = world.now + duration;
        for other in (0..world.machines.len()).filter(|other| !machines.contains(other)) {
            for &index in machines {
                world.network.links[index][other].blocked_until = end;
                world.network.links[other][index].blocked_until = end;
            }
        }
        end
    }

    async fn put_item_through(&self, machine: MachineIndex, table_id: TableId) -> bool {
        let write = ItemAddress::new(table_id, self.fork_rng().u64(..8), 0).build_put(-1, 0, None);
        let request = ClientRequest::Write(write, self.create_call());
        matches!(self.send_request_to(machine, request, self.get_time() + WRITE_TIMEOUT).await, Some(Ok(_)))
    }

    /// Writes to each table of the copy on machine 0, so that its logs outgrow those of the cluster.
    async fn write_to_copy(&self) {
        let map = self.get_world().machines[0].process.as_ref().map(|process| process.get_node().get_map().clone());
        let writes =
            map.iter().flat_map(|map| map.iterate_user_tables()).map(|table| self.put_item_through(0, table.id));
        if join_all(writes).await.contains(&true) {
            self.count_branch("one-node copy took a write");
        }
        self.sleep_randomly(1.0..20.0).await;
    }

    /// Writes through each node whose shards all still have that table, as the API would. It never returns.
    async fn write_to_abandoned_table(&self) -> Result<()> {
        loop {
            self.sleep_randomly(5.0..100.0).await;
            let find_table = |index: MachineIndex| {
                let world = self.get_world();
                let maps = world.machines[index].process.as_ref()?.iterate_nodes().map(|node| node.get_map());
                let tables = maps.map(|map| map.iterate_user_tables().find(|table| table.name == ABANDONED_TABLE_NAME));
                Some((index, tables.collect::<Option<Vec<_>>>()?[0].id))
            };
            let machine_count = self.get_world().machines.len();
            let targets: Vec<_> = (0..machine_count).filter_map(find_table).collect();
            join_all(targets.into_iter().map(|(index, table_id)| self.put_item_through(index, table_id))).await;
        }
    }

    async fn wait_until_map_has_table(&self, machines: &[MachineIndex], name: &str) {
        let has_table = |&index: &MachineIndex| {
            self.get_world().machines[index].process.as_ref().is_some_and(|process| {
                process.iterate_nodes().all(|node| node.get_map().iterate_user_tables().any(|table| table.name == name))
            })
        };
        while !machines.iter().all(has_table) {
            self.sleep_for(POLL_INTERVAL).await;
        }
    }

    /// Returns only an error.
    async fn monitor_histories(&self) -> Result<()> {
        let mut abandoned_ids = BTreeSet::new();
        loop {
            {
                let world = self.get_world();
                let iterate_nodes = |is_abandoned| {
                    let machines = world.machines.iter().filter(move |machine| machine.is_abandoned == is_abandoned);
                    machines.flat_map(|machine| &machine.process).flat_map(|process| process.iterate_nodes())
                };
                // A node that had no replica yet can join the restored cluster as a new one.
                let nodes = iterate_nodes(true).filter(|node| {
                    node.get_replica_host().has_replicas()
                        && node.get_map().tables.values().any(|table| table.name == ABANDONED_TABLE_NAME)
                });
                abandoned_ids.extend(nodes.map(|node| node.get_node_id()));
                for node in iterate_nodes(false).filter(|node| node.get_replica_host().has_replicas()) {
                    let host = node.get_replica_host();
                    let leader_ids = host.list_groups().into_iter().filter_map(|id| host.get_leader_node(id));
                    let mut peer_ids = leader_ids.chain(node.get_map().nodes.keys().copied());
                    let abandoned_id = peer_ids.find(|id| abandoned_ids.contains(id));
                    let node_id = node.get_node_id();
                    ensure!(abandoned_id.is_none(), "node_id={node_id} follows or lists abandoned_id={abandoned_id:?}");
                }
            }
            self.sleep_for(LEADER_CHECK_INTERVAL).await;
        }
    }
}
