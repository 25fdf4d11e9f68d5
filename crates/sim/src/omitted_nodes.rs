//! Runs in which a rollback of all disks leaves out one machine, which starts on its later disk or keeps running.
//!
//! Invariant: no node returns an item that was written after the snapshots. Once the operator has emptied that machine,
//! the indexes and streams from before the snapshots equal their tables, and the usual workloads pass.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppicedb_controller::AdminRequest;
use coppicedb_model::TableId;
use coppicedb_protocol::{ClientRequest, ClientResponse};
use fastrand::Rng;
use futures::future::{OptionFuture, join_all, select};

use crate::faults::Fault;
use crate::feeds::FeedCheck;
use crate::operator::POLL_INTERVAL;
use crate::profile::{Profile, choose_duration};
use crate::scenario::PHASE_TIMEOUT;
use crate::simulation::{SeedReport, Simulation, run_simulation};
use crate::upgrades::activate_latest_format;
use crate::workloads::ItemAddress;
use crate::world::{MachineIndex, Termination};

const MIN_MACHINE_COUNT: usize = 4;
const TABLE_COUNT: usize = 8;
/// The items with this sort key are written after the snapshots.
const LATER_SORT_KEY: u64 = 0;
const ITEM_TIMEOUT: Duration = Duration::from_millis(500);
/// The stamps of a write have reached the peers of its replicas' peers after this time.
const STAMP_DELAY: Duration = Duration::from_secs(3);

pub(crate) fn run_omitted_node_simulation(mut rng: Rng) -> SeedReport {
    let mut profile = Profile::generate(&mut rng);
    profile.machine_count = profile.machine_count.max(MIN_MACHINE_COUNT);
    profile.gateway_only_count = 0;
    profile.faults.retain(|&fault| fault != Fault::AddMachine);
    run_simulation(profile, rng, async |simulation| simulation.run_incomplete_rollback().await)
}

impl Simulation {
    async fn run_incomplete_rollback(&self) -> Result<()> {
        let mut rng = self.fork_rng();
        let workloads = self.run_phase("bootstrap", PHASE_TIMEOUT, self.bootstrap_cluster()).await?;
        let machines = self.get_world().list_data_machines();
        let abandoned_history = async {
            // An `init` that a fault has interrupted leaves the cluster at the previous format version.
            activate_latest_format(self).await?;
            let mut table_ids = Vec::new();
            for index in 0..TABLE_COUNT {
                table_ids.push(self.create_table(&format!("later{index}")).await?);
            }
            let feed_check = self.profile.has_feeds.then(|| FeedCheck::new(self, &table_ids));
            let feeds = OptionFuture::from(feed_check.as_ref().map(FeedCheck::start_feeds)).await.transpose()?;
            self.put_items(&table_ids, 1).await;
            self.wait_until_replicated(None).await;
            let omitted_machine = rng.choice(self.list_machines_outside_a_group()).unwrap_or(machines[0]);
            let has_rolled_back_group = self.list_machines_outside_a_group().contains(&omitted_machine);
            let disks: Vec<_> =
                machines.iter().map(|&index| self.get_world().machines[index].disk.copy_machine()).collect();
            self.inject_faults_for(choose_duration(&mut rng, 500.0..10e3)).await?;
            self.wait_until_replicated(None).await;
            self.put_items(&table_ids, LATER_SORT_KEY).await;
            self.sleep_for(STAMP_DELAY).await;
            Ok((table_ids, disks, has_rolled_back_group.then_some(omitted_machine), feed_check.zip(feeds)))
        };
        let (table_ids, disks, omitted_machine, feeds) =
            self.run_phase("abandoned history", 3 * PHASE_TIMEOUT, abandoned_history).await?;

        let omitted_id = omitted_machine.and_then(|index| self.get_world().machines[index].node_id);
        let mut stopped_machines = Vec::new();
        for (&index, disk) in machines.iter().zip(disks) {
            let mut world = self.get_world();
            if Some(index) != omitted_machine {
                world.stop_process(index, Termination::PowerLoss);
                disk.reboot();
                world.machines[index].disk = disk;
                stopped_machines.push(index);
                continue;
            }
            world.machines[index].is_abandoned = true;
            world.add_count("rollback omitted a machine", 1);
            if let Some(termination) = [None, Some(Termination::Crash), Some(Termination::PowerLoss)][rng.usize(..3)] {
                world.stop_process(index, termination);
                stopped_machines.push(index);
            }
        }
        self.get_world().is_rolled_back = true;
        self.get_world().forget_leaders();
        rng.shuffle(&mut stopped_machines);
        let restored_history = async {
            for &index in &stopped_machines {
                self.get_world().start_process(index);
                self.sleep_randomly(0.1..4e3).await;
            }
            self.inject_faults_for(choose_duration(&mut rng, 2e3..15e3)).await?;
            if let Some((index, node_id)) = omitted_machine.zip(omitted_id) {
                self.get_world().stop_process(index, Termination::Crash);
                let removal = async {
                    while self.send_admin_request(AdminRequest::RemoveNode { node_id }).await.is_none() {
                        self.sleep_for(POLL_INTERVAL).await;
                    }
                    Ok(())
                };
                self.run_phase("removal", PHASE_TIMEOUT, removal).await?;
                self.get_world().machines[index].is_abandoned = false;
                self.get_world().machines[index].has_join_addresses = true;
                self.replace_disk(index);
            }
            let repair = async {
                self.wait_until_replicated(None).await;
                Ok(())
            };
            self.run_phase("repair", 2 * PHASE_TIMEOUT, repair).await?;
            if let Some((feed_check, feeds)) = feeds {
                let verification = async {
                    self.put_items(&table_ids, 2).await;
                    feed_check.verify_feeds(feeds).await
                };
                self.run_phase("feeds of the snapshot", PHASE_TIMEOUT, verification).await?;
                self.count_branch("feeds verified across a rollback");
            }
            self.run_workloads(&workloads, self.inject_faults_for(self.profile.fault_phase_duration)).await
        };
        select(pin!(restored_history), pin!(self.monitor_later_items(&table_ids))).await.factor_first().0
    }

    /// Returns the machines without which some group has all its members.
    fn list_machines_outside_a_group(&self) -> Vec<MachineIndex> {
        let world = self.get_world();
        let list_groups = |index: MachineIndex| {
            let nodes = world.machines[index].process.iter().flat_map(|process| process.iterate_nodes());
            Vec::from_iter(nodes.flat_map(|node| node.get_replica_host().list_groups()))
        };
        let mut machines = world.list_data_machines();
        let all_groups: Vec<_> = machines.iter().flat_map(|&index| list_groups(index)).collect();
        machines.retain(|&index| all_groups.iter().any(|group_id| !list_groups(index).contains(group_id)));
        machines
    }

    /// Puts the item with `sort_key` into each table.
    async fn put_items(&self, table_ids: &[TableId], sort_key: u64) {
        for &table_id in table_ids {
            let write = ItemAddress::new(table_id, 0, sort_key).build_put(-1, 0, None);
            let send_write = || {
                let request = ClientRequest::Write(write.clone(), self.create_call());
                self.send_request(request, self.get_time() + ITEM_TIMEOUT)
            };
            while !matches!(send_write().await, Some(Ok(_))) {
                self.sleep_for(POLL_INTERVAL).await;
            }
        }
    }

    /// Reads through every machine, the omitted one too. Returns only an error.
    async fn monitor_later_items(&self, table_ids: &[TableId]) -> Result<()> {
        loop {
            self.sleep_randomly(50.0..500.0).await;
            let machine = self.fork_rng().usize(..self.get_world().machines.len());
            let read_item = |&table_id: &TableId| {
                let request =
                    ClientRequest::Read([ItemAddress::new(table_id, 0, LATER_SORT_KEY).build_key()].into(), 1);
                self.send_request_to(machine, request, self.get_time() + ITEM_TIMEOUT)
            };
            for result in join_all(table_ids.iter().map(read_item)).await {
                let has_item = matches!(&result, Some(Ok(ClientResponse::Items(items))) if items[0].is_some());
                ensure!(!has_item, "machine={machine} returns an item of the abandoned history: result={result:?}");
            }
        }
    }
}
