//! Runs in which two machines are destroyed while a third lags or has an old disk, under migrations and transactions. The
//! operator recovers the lost groups, and the usual workloads then run under all faults.
//!
//! Invariants: no key ever has two owners, and every key has one afterwards. An acknowledged write is missing only in a
//! range that the report lists. One that every replica had is missing only in a range that it lists as emptied.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppicedb_controller::{AdminRequest, AdminResponse, ClusterStatus, GroupHealth, RecoveredGroup, UncertainRange};
use coppicedb_model::{KeyFormat, KeyPosition, TableId};
use coppicedb_protocol::{
    ClientRequest, ClientResponse, GroupId, GroupRecord, NodeId, PartitionKind, TransactionResult,
};
use fastrand::Rng;
use futures::future::{join, join_all, try_join4};

use crate::faults::inject_faults;
use crate::operator::{POLL_INTERVAL, REPLICA_COUNT};
use crate::profile::{MAX_MACHINE_COUNT, Profile, choose_duration};
use crate::scenario::PHASE_TIMEOUT;
use crate::simulation::{SeedReport, Simulation, run_simulation};
use crate::workloads::ItemAddress;
use crate::world::{MachineIndex, Termination, build_address};

const LOST_MACHINE_COUNT: usize = 2;
const TABLE_NAME: &str = "writes";
const WRITER_COUNT: usize = 3;
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn run_lost_group_simulation(mut rng: Rng) -> SeedReport {
    let mut profile = Profile::generate(&mut rng);
    profile.machine_count = profile.machine_count.min(MAX_MACHINE_COUNT - LOST_MACHINE_COUNT);
    profile.gateway_only_count = 0;
    run_simulation(profile, rng, async move |simulation| simulation.run_group_loss().await)
}

/// Each acknowledged write has a key of its own.
#[derive(Default)]
struct WriteLog {
    addresses: RefCell<Vec<ItemAddress>>,
    /// The number of `addresses` that every replica had.
    replicated_count: Cell<usize>,
    last_sort_key: Cell<u64>,
}

/// The node that each destroyed machine had.
type LostNodes = BTreeMap<MachineIndex, NodeId>;

fn is_listed<'a>(mut ranges: impl Iterator<Item = &'a UncertainRange>, address: &ItemAddress) -> bool {
    let fraction = KeyPosition::from_key(&address.build_key()).hash as f64 / u64::MAX as f64;
    ranges.any(|range| range.table == TABLE_NAME && (range.start_fraction..=range.end_fraction).contains(&fraction))
}

impl Simulation {
    pub(crate) async fn run_group_loss(&self) -> Result<()> {
        self.run_recovery(async |log| self.destroy_machines(log).await).await
    }

    /// `destroy_machines` returns the nodes that the operator removes.
    async fn run_recovery(&self, destroy_machines: impl AsyncFnOnce(&WriteLog) -> LostNodes) -> Result<()> {
        let workloads = self.run_phase("bootstrap", PHASE_TIMEOUT, self.bootstrap_cluster()).await?;
        let table_id = self.run_phase("table", PHASE_TIMEOUT, self.create_table(TABLE_NAME)).await?;
        let log = WriteLog::default();
        self.get_world().fault_phase_end = Duration::MAX;
        let loss = async {
            let lost_nodes = destroy_machines(&log).await;
            let groups = self.recover_groups(lost_nodes).await?;
            self.wait_until_replicated(None).await;
            self.get_world().fault_phase_end = Duration::ZERO;
            Ok(groups)
        };
        let writers = async { Ok(join_all((0..WRITER_COUNT).map(|_| self.write_new_items(table_id, &log))).await) };
        let traffic = try_join4(loss, writers, self.reshape_trees(), self.monitor_ownership());
        let (groups, ..) = self.run_phase("loss", 5 * PHASE_TIMEOUT, traffic).await?;
        self.run_phase("settled trees", 2 * PHASE_TIMEOUT, self.check_trees()).await?;
        self.run_phase("reported losses", 2 * PHASE_TIMEOUT, self.verify_losses(table_id, &log, &groups)).await?;
        let faults = inject_faults(self.clone(), self.get_time() + self.profile.fault_phase_duration / 2, true);
        self.run_workloads(&workloads, faults).await
    }

    /// Writes through a few hot hash keys and many others, so that there are range leaves too.
    async fn write_new_items(&self, table_id: TableId, log: &WriteLog) {
        let mut rng = self.fork_rng();
        while self.is_fault_phase() {
            let addresses = Vec::from_iter((0..rng.usize(1..=3)).map(|_| {
                log.last_sort_key.set(log.last_sort_key.get() + 1);
                let hash_key_count = if rng.bool() { 2 } else { 1_000 };
                ItemAddress::new(table_id, rng.u64(..hash_key_count), log.last_sort_key.get())
            }));
            let mut writes: Vec<_> = addresses.iter().map(|address| address.build_put(0, 0, None)).collect();
            let request = match writes.len() {
                1 => ClientRequest::Write(writes.remove(0), self.create_call()),
                _ => ClientRequest::Transaction(self.build_transaction(writes)),
            };
            // A transaction that was in progress can be aborted in any group, and is listed by its keys.
            let result = self.send_request(request, self.get_time() + WRITE_TIMEOUT).await;
            if matches!(
                result,
                Some(Ok(ClientResponse::Write(Ok(_)) | ClientResponse::Transaction(TransactionResult::Committed(_))))
            ) {
                log.addresses.borrow_mut().extend(addresses);
            }
            self.sleep_randomly(5.0..60.0).await;
        }
    }

    /// Returns the machines to destroy, and the one that lags. Of a controller with five replicas, they are a majority
    /// and a fourth. No group loses all its replicas.
    fn choose_lost_machines(&self, rng: &mut Rng) -> (Vec<MachineIndex>, MachineIndex) {
        let map = self.find_latest_map().expect("the cluster is replicated");
        let world = self.get_world();
        let list_machines =
            |group: &GroupRecord| Vec::from_iter(group.members.iter().filter_map(|&id| world.find_machine(id)));
        let controller_machines = list_machines(&map.groups[&GroupId::CONTROLLER]);
        let (mut machines, lost_count) = if controller_machines.len() > REPLICA_COUNT {
            (controller_machines, LOST_MACHINE_COUNT + 1)
        } else {
            (world.list_data_machines(), LOST_MACHINE_COUNT)
        };
        loop {
            rng.shuffle(&mut machines);
            let lost_machines = &machines[..lost_count];
            if map.groups.values().all(|group| list_machines(group).iter().any(|index| !lost_machines.contains(index)))
            {
                return (lost_machines.to_vec(), machines[lost_count]);
            }
        }
    }

    /// Returns the nodes of the destroyed machines, each of which has a successor with an empty disk.
    async fn destroy_machines(&self, log: &WriteLog) -> LostNodes {
        let mut rng = self.fork_rng();
        self.sleep_randomly(500.0..3e3).await;
        let replicated_count = log.addresses.borrow().len();
        self.wait_until_replicated(None).await;
        log.replicated_count.set(replicated_count);
        let (lost_machines, laggard) = self.choose_lost_machines(&mut rng);
        let image = (rng.u8(..3) == 0).then(|| self.get_world().machines[laggard].disk.create_image());
        let mut lag = choose_duration(&mut rng, 20.0..3e3);
        if image.is_some() {
            // A group that keeps its quorum must have the laggard's later writes on both other machines.
            self.sleep_for(lag).await;
            lag = 3 * self.profile.replica.election_timeout;
        }
        let lag_end = self.isolate_machines(&[laggard], lag);
        let migration_duration = choose_duration(&mut rng, 5.0..500.0).min(lag);
        self.sleep_until(lag_end - migration_duration).await;
        self.await_until(lag_end, self.migrate_all_leaves()).await;
        self.sleep_until(lag_end).await;

        let mut world = self.get_world();
        if let Some(image) = image {
            world.stop_process(laggard, Termination::PowerLoss);
            world.machines[laggard].disk.restore_image(&image);
            world.start_process(laggard);
            world.add_count("survivor has an old disk", 1);
        }
        let node_ids =
            lost_machines.iter().filter_map(|&machine| Some((machine, world.machines[machine].node_id?))).collect();
        for machine in lost_machines {
            world.stop_process(machine, Termination::PowerLoss);
            world.erase_disk(machine);
            world.start_process(machine);
        }
        node_ids
    }

    async fn migrate_all_leaves(&self) {
        let mut rng = self.fork_rng();
        let Some(map) = self.get_map() else { return };
        let request = AdminRequest::Tree { table: TABLE_NAME.into() };
        let Some(AdminResponse::Tree(tree)) = self.send_admin_request(request).await else { return };
        let leaves = tree.partitions.iter().filter(|partition| partition.kind != PartitionKind::Forwarder);
        let requests = leaves.map(|leaf| {
            let destination = rng.choice(map.groups.keys()).copied();
            self.send_admin_request(AdminRequest::Migrate {
                table: TABLE_NAME.into(),
                partition_id: leaf.id,
                destination,
            })
        });
        join_all(requests).await;
    }

    fn interrupt_machine(&self, machine: MachineIndex) {
        let mut world = self.get_world();
        world.stop_process(machine, Termination::PowerLoss);
        world.start_process(machine);
    }

    /// Repeats the operator's commands until every group has a leader, and returns the reports of all that were recovered.
    pub(crate) async fn recover_groups(&self, lost_nodes: LostNodes) -> Result<Vec<RecoveredGroup>> {
        let machines = self.get_world().list_data_machines().into_iter();
        let remaining_addresses =
            BTreeSet::from_iter(machines.filter(|machine| !lost_nodes.contains_key(machine)).map(build_address));
        let mut rng = self.fork_rng();
        let mut interruption_count = rng.u8(..3);
        loop {
            self.sleep_for(POLL_INTERVAL).await;
            for &node_id in lost_nodes.values() {
                self.remove_node(node_id).await;
            }
            let remaining_addresses = remaining_addresses.clone();
            let request = AdminRequest::RecoverGroups {
                group_ids: BTreeSet::new(),
                accepts_data_loss: true,
                remaining_addresses,
            };
            let interruption = async {
                if interruption_count > 0 {
                    interruption_count -= 1;
                    self.sleep_randomly(1.0..1e3).await;
                    let machine = self.get_world().choose_machine();
                    self.interrupt_machine(machine);
                }
            };
            join(self.send_admin_request(request), interruption).await;
            let is_available =
                |status: &ClusterStatus| status.groups.iter().all(|group| group.health != GroupHealth::Unavailable);
            if self.get_status().await.filter(is_available).is_some() {
                break;
            }
        }
        self.wait_until_replicated(None).await;
        let mut groups = Vec::new();
        for &group_id in
            self.get_map().context("a node is down")?.groups.keys().filter(|&&id| id != GroupId::CONTROLLER)
        {
            let request = AdminRequest::RecoverGroups {
                group_ids: [group_id].into(),
                accepts_data_loss: false,
                remaining_addresses: BTreeSet::new(),
            };
            if let Some(AdminResponse::GroupRecovery(recovery)) = self.send_admin_request(request).await {
                groups.extend(recovery.groups);
            }
        }
        let mut world = self.get_world();
        world.add_count("group recovered", groups.len() as u64);
        world.add_count(
            "range emptied by a recovery",
            groups.iter().map(|group| group.emptied_ranges.len() as u64).sum(),
        );
        Ok(groups)
    }

    async fn verify_losses(&self, table_id: TableId, log: &WriteLog, groups: &[RecoveredGroup]) -> Result<()> {
        let items = self.scan_items(table_id.get_range()).await?.context("the scan has failed")?;
        let schema = crate::workloads::build_schema();
        let keys =
            items.iter().map(|item| schema.build_item_key(table_id, item)).collect::<Result<BTreeSet<_>, _>>()?;
        let addresses = log.addresses.borrow();
        for (index, address) in addresses.iter().enumerate().filter(|(_, address)| !keys.contains(&address.build_key()))
        {
            self.count_branch("write lost by a recovery");
            let sort_key = schema.format_sort_key(&address.build_key());
            let mut transaction_keys = groups.iter().flat_map(|group| group.transactions.iter().flatten());
            let is_reported = if index < log.replicated_count.get() {
                is_listed(groups.iter().flat_map(|group| &group.emptied_ranges), address)
            } else {
                is_listed(groups.iter().flat_map(|group| &group.uncertain_ranges), address)
                    || transaction_keys.any(|key| key.sort_key == sort_key)
            };
            ensure!(is_reported, "write_index={index} to {address:?} is lost, and no report lists it: {groups:?}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::Topology;

    const SEED_COUNT: u64 = 8;

    /// Stops one of three machines until a fourth has all its replicas, and starts it when the other two are destroyed.
    async fn destroy_peers_of_replacement(simulation: &Simulation, log: &WriteLog) -> LostNodes {
        let mut rng = simulation.fork_rng();
        let mut machines = simulation.get_world().list_data_machines();
        rng.shuffle(&mut machines);
        let replaced_machine = machines.pop().unwrap();
        let termination = if rng.bool() { Termination::Crash } else { Termination::PowerLoss };
        simulation.get_world().stop_process(replaced_machine, termination);
        simulation.get_world().add_machine();
        simulation.sleep_for(Duration::from_secs(5)).await;
        let replicated_count = log.addresses.borrow().len();
        simulation.wait_until_replicated(None).await;
        log.replicated_count.set(replicated_count);

        let mut world = simulation.get_world();
        let node_ids =
            machines.iter().filter_map(|&machine| Some((machine, world.machines[machine].node_id?))).collect();
        for machine in machines {
            world.stop_process(machine, Termination::PowerLoss);
            world.erase_disk(machine);
            world.start_process(machine);
        }
        world.start_process(replaced_machine);
        node_ids
    }

    #[test]
    fn test_recovery_beside_a_replaced_machine_keeps_the_writes_of_its_replacement() {
        for seed in 0..SEED_COUNT {
            let mut rng = Rng::with_seed(seed);
            let profile = Profile {
                machine_count: 3,
                gateway_only_count: rng.usize(..=1),
                topology: Topology::with_separate_hosts(1),
                ..Profile::generate(&mut rng)
            };
            let report = run_simulation(profile, rng, async move |simulation| {
                simulation.run_recovery(async |log| destroy_peers_of_replacement(&simulation, log).await).await
            });
            assert_eq!(report.failure, None, "seed={seed}");
        }
    }
}
