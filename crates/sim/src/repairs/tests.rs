//! Directed tests of when a repair starts, where it may copy to, and when it is canceled. Timeouts are the defaults.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppicedb_controller::{AdminRequest, AdminResponse, BlockCause, ClusterStatus, GroupHealth, RepairTimeouts};
use coppicedb_partition::PartitionConfig;
use coppicedb_protocol::{AbsenceTimeouts, ClusterSettings, GroupId, NodeId};
use coppicedb_replica::ReplicaConfig;
use coppicedb_router::RouterConfig;
use coppicedb_storage::StorageConfig;
use fastrand::Rng;
use futures::future::select;

use super::TARGET_POLL_INTERVAL;
use crate::client::WriteOutcome;
use crate::operator::POLL_INTERVAL;
use crate::profile::Profile;
use crate::simulation::{Simulation, run_simulation};
use crate::topology::Topology;
use crate::workloads::ItemAddress;
use crate::world::{Input, MachineIndex, Termination};

const SECOND: Duration = Duration::from_secs(1);
const ZONE_COUNT: usize = 3;
/// The seeds of a test that must hold for any placement and any space amplification.
const SEED_COUNT: u64 = 4;
const ITEM_BYTES: usize = 20_000;
const ITEMS_PER_TABLE: u64 = 20;
const TABLE_BYTES: u64 = ITEMS_PER_TABLE * ITEM_BYTES as u64;

fn build_profile(rng: &mut Rng, machine_count: usize) -> Profile {
    let profile = Profile::generate(rng);
    Profile {
        machine_count,
        gateway_only_count: 0,
        max_shard_count: 1,
        topology: Topology::with_separate_hosts(ZONE_COUNT),
        network_latency: Duration::from_millis(1),
        disk_latency: Duration::from_millis(1),
        has_clock_skew: false,
        retry_percent: 0,
        settings: ClusterSettings { groups_per_thread: 1, ..ClusterSettings::default() },
        partition: PartitionConfig::default(),
        router: RouterConfig::default(),
        // The copy of a table takes 10 s.
        replica: ReplicaConfig {
            snapshot_bytes_per_second: TABLE_BYTES / 10,
            snapshot_chunk_bytes: ITEM_BYTES,
            ..ReplicaConfig::default()
        },
        storage: StorageConfig {
            segment_bytes: 64 << 10,
            write_buffer_bytes: 64 << 10,
            checkpoint_log_bytes: 128 << 10,
            ..profile.storage
        },
        ..profile
    }
}

/// Runs `test` on a cluster with one table for each machine, and then requires full replication and every item.
fn run_test(seed: u64, machine_count: usize, test: impl AsyncFnOnce(&Simulation) -> Result<()> + 'static) {
    let mut rng = Rng::with_seed(seed);
    let report = run_simulation(build_profile(&mut rng, machine_count), rng, async move |simulation| {
        simulation.get_world().fault_phase_end = Duration::ZERO;
        let phase = simulation.run_phase("test", 3_600 * SECOND, async {
            (0..machine_count).for_each(|_| simulation.get_world().add_machine());
            simulation.sleep_for(2 * SECOND).await;
            simulation.send_admin_request_to(0, AdminRequest::Init).await.context("init failed")?;
            simulation.wait_until_replicated(None).await;
            let addresses = simulation.fill_tables().await?;
            test(&simulation).await?;
            simulation.require_replication(120 * SECOND).await?;
            for address in addresses {
                let mut items = None;
                // The random gateway can be a machine that is still down.
                while items.is_none() {
                    items = simulation.read_items([address.build_key()]).await;
                    simulation.sleep_for(TARGET_POLL_INTERVAL).await;
                }
                ensure!(items.is_some_and(|items| items[0].is_some()), "the item at {address:?} is missing");
            }
            simulation.check_replicas(false).await
        });
        select(std::pin::pin!(phase), std::pin::pin!(simulation.monitor_placement())).await.factor_first().0
    });
    assert_eq!(report.failure, None, "seed={seed}");
}

impl Simulation {
    async fn fill_tables(&self) -> Result<Vec<ItemAddress>> {
        let mut addresses = Vec::new();
        for table_index in 0..self.profile.machine_count {
            let table_id = self.create_table(&format!("table-{table_index}")).await?;
            addresses.extend((0..ITEMS_PER_TABLE).map(|index| ItemAddress::new(table_id, index, 0)));
        }
        for address in &addresses {
            let outcome = self.write_item(address.build_put(0, ITEM_BYTES, None)).await?;
            ensure!(matches!(outcome, WriteOutcome::Applied { .. }), "a write has outcome={outcome:?}");
        }
        self.sleep_for(5 * SECOND).await;
        Ok(addresses)
    }

    async fn require_replication(&self, timeout: Duration) -> Result<()> {
        let replication = async {
            self.wait_until_replicated(None).await;
            Ok(())
        };
        self.run_phase("replication", timeout, replication).await
    }

    /// Returns each group with each of its target members.
    fn list_targets(&self) -> BTreeSet<(GroupId, NodeId)> {
        let map = self.find_latest_map().expect("a node is running");
        map.groups.values().flat_map(|group| group.target_members.iter().map(|&node_id| (group.id, node_id))).collect()
    }

    fn list_target_groups(&self, machine: MachineIndex) -> BTreeSet<GroupId> {
        let machine_node_id = self.get_world().machines[machine].node_id;
        let targets = self.list_targets().into_iter();
        targets.filter(|&(_, node_id)| Some(node_id) == machine_node_id).map(|(group_id, _)| group_id).collect()
    }

    fn find_controller_leader(&self) -> MachineIndex {
        let map = self.find_latest_map().expect("a node is running");
        self.get_world().find_machine(map.groups[&GroupId::CONTROLLER].members[0]).expect("the leader has a machine")
    }

    /// Stops the process as SIGTERM does, and reboots its machine.
    async fn stop_cleanly(&self, machine: MachineIndex) {
        self.get_world().push_input(machine, Input::Shutdown);
        let is_stopping = || {
            let world = self.get_world();
            world.machines[machine].process.as_ref().is_some_and(|process| !process.get_node().is_shutdown_complete())
        };
        while is_stopping() {
            self.sleep_for(TARGET_POLL_INTERVAL).await;
        }
        self.get_world().stop_process(machine, Termination::Crash);
        self.get_world().machines[machine].disk.reboot();
    }

    async fn require_constant_targets(&self, duration: Duration) -> Result<()> {
        let expected_targets = self.list_targets();
        let start = self.get_time();
        while self.get_time() < start + duration {
            self.sleep_for(POLL_INTERVAL).await;
            ensure!(self.list_targets() == expected_targets, "a repair began after {:?}", self.get_time() - start);
        }
        Ok(())
    }
}

#[test]
fn test_rolling_reboot_moves_no_replica() {
    run_test(0, 6, async |simulation| {
        let expected_targets = simulation.list_targets();
        for machine in [simulation.find_controller_leader()].into_iter().chain(0..6) {
            simulation.stop_cleanly(machine).await;
            simulation.require_constant_targets(60 * SECOND).await?;
            simulation.get_world().start_process(machine);
            simulation.require_replication(10 * SECOND).await?;
        }
        ensure!(simulation.list_targets() == expected_targets, "a replica has moved");
        Ok(())
    });
}

#[test]
fn test_stopped_node_is_replaced_at_its_timeout_and_a_later_crash_at_the_failure_timeout() {
    run_test(0, 6, async |simulation| {
        simulation.stop_cleanly(0).await;
        simulation.require_constant_targets(AbsenceTimeouts::default().clean_stop - 5 * SECOND).await?;
        simulation.require_replication(60 * SECOND).await?;

        simulation.stop_cleanly(1).await;
        simulation.get_world().start_process(1);
        simulation.require_replication(10 * SECOND).await?;
        ensure!(simulation.start_stalled_repair(1, Duration::ZERO).await, "an earlier clean stop delays the repair");
        Ok(())
    });
}

#[test]
fn test_zone_whose_machines_return_one_by_one_moves_no_replica() {
    run_test(0, 9, async |simulation| {
        let zone = (simulation.find_controller_leader() + 1) % ZONE_COUNT;
        let machines = [zone, zone + ZONE_COUNT, zone + 2 * ZONE_COUNT];
        machines.into_iter().for_each(|machine| simulation.get_world().stop_process(machine, Termination::PowerLoss));
        for machine in machines {
            simulation.require_constant_targets(60 * SECOND).await?;
            simulation.get_world().start_process(machine);
        }
        Ok(())
    });
}

#[test]
fn test_only_groups_with_a_second_impaired_member_replace_a_stopped_node_at_once() {
    (0..SEED_COUNT).for_each(check_second_impaired_member);
}

/// Returns whether the leader of `group_id` sends the three copies that it may.
fn is_at_copy_limit(simulation: &Simulation, group_id: GroupId) -> bool {
    let world = simulation.get_world();
    let leader = world.iterate_shards().map(|(_, node)| node).find(|node| node.get_replica_host().is_leader(group_id));
    leader.is_some_and(|node| {
        let groups = node.get_map().groups.values().filter(|group| node.get_replica_host().is_leader(group.id));
        groups.flat_map(|group| group.target_members.iter().filter(|id| !group.members.contains(id))).count() >= 3
    })
}

fn check_second_impaired_member(seed: u64) {
    run_test(seed, 9, async |simulation| {
        simulation.stop_cleanly(0).await;
        simulation.require_constant_targets(5 * SECOND).await?;
        let group_ids = simulation.list_target_groups(0);
        let (full_machine, mut expected_ids) = (1..9)
            .map(|machine| (machine, &group_ids - &simulation.list_target_groups(machine)))
            .filter(|(_, other_ids)| (&group_ids - other_ids).iter().any(|&id| id != GroupId::CONTROLLER))
            .min_by_key(|(_, other_ids)| (other_ids.is_empty(), !other_ids.contains(&GroupId::CONTROLLER)))
            .context("no machine shares a data group with machine 0")?;
        // The controller has five replicas, so its healthy ones are still a quorum.
        expected_ids.extend(group_ids.get(&GroupId::CONTROLLER));
        let full_id = simulation.get_world().machines[full_machine].node_id.context("the full machine has no node")?;
        // The groups that were at their leader's limit of copies, and had not replaced the stopped node, at the last sample.
        let mut delayed_ids = BTreeSet::new();
        // Those of them whose copy has replaced the full member meanwhile. They have no second impaired member any more.
        let mut relieved_ids = BTreeSet::new();
        let start = simulation.get_time();
        while simulation.get_time() < start + 5 * SECOND || !delayed_ids.is_empty() {
            ensure!(simulation.get_time() < start + 120 * SECOND, "delayed_ids={delayed_ids:?} still wait");
            // A node without writes would otherwise free enough of its log to be full no longer.
            simulation.get_world().machines[full_machine].disk.set_free_bytes(10_000);
            simulation.sleep_for(SECOND / 10).await;
            let map = simulation.find_latest_map().context("no node is running")?;
            let waiting_ids = &simulation.list_target_groups(0) - &expected_ids;
            relieved_ids.extend(delayed_ids.iter().filter(|id| !map.groups[id].members.contains(&full_id)));
            delayed_ids.extend(waiting_ids.iter().filter(|&&id| is_at_copy_limit(simulation, id)));
            delayed_ids.retain(|id| waiting_ids.contains(id) && !relieved_ids.contains(id));
            if simulation.get_time() >= start + 5 * SECOND {
                let kept_ids = &(&simulation.list_target_groups(0) - &delayed_ids) - &relieved_ids;
                ensure!(
                    kept_ids == expected_ids,
                    "the stopped node has kept_ids={kept_ids:?}, expected_ids={expected_ids:?}"
                );
                let has_repair = !(&group_ids - &simulation.list_target_groups(0)).is_empty();
                ensure!(has_repair, "no data group has replaced the stopped node: kept_ids={kept_ids:?}");
            }
        }
        simulation.get_world().machines[full_machine].disk.set_free_bytes(1 << 40);
        simulation.get_world().start_process(0);
        Ok(())
    });
}

/// Returns the file bytes of the running nodes over the item bytes of their replicas.
fn measure_amplification(simulation: &Simulation, status: &ClusterStatus) -> f64 {
    let world = simulation.get_world();
    let used_bytes: u64 = world.iterate_shards().map(|(_, node)| node.get_metrics().storage.used_disk_bytes).sum();
    let item_bytes: u64 = status.nodes.iter().filter(|node| node.up).map(|node| node.size_bytes).sum();
    used_bytes as f64 / item_bytes as f64
}

#[test]
fn test_last_machine_of_a_zone_gets_only_the_replicas_that_fit() {
    (0..SEED_COUNT).for_each(check_last_machine_of_zone);
}

fn check_last_machine_of_zone(seed: u64) {
    run_test(seed, 12, async move |simulation| {
        simulation.set_repair_timeouts(RepairTimeouts { zone_outage_seconds: Some(40), ..Default::default() }).await;
        let own_group_ids = simulation.list_target_groups(0);
        // Two of the controller's five replicas can be in this zone, and it then has a repair of its own.
        let is_controller_repaired =
            [3, 6, 9].into_iter().any(|machine| simulation.list_target_groups(machine).contains(&GroupId::CONTROLLER));
        simulation.get_world().machines[0].disk.set_free_bytes(7 * TABLE_BYTES);
        [3, 6, 9].into_iter().for_each(|machine| simulation.get_world().stop_process(machine, Termination::PowerLoss));
        let (mut blocked_moves, mut capacity_bytes) = (Vec::new(), 0);
        let (mut item_bytes, mut min_blocked_bytes, mut max_item_bytes) = (0, 0, Vec::new());
        let end = simulation.get_time() + 180 * SECOND;
        while simulation.get_time() < end {
            simulation.sleep_for(SECOND).await;
            let response = simulation.send_admin_request_to(0, AdminRequest::Status).await;
            let Some(AdminResponse::Status(status)) = response else { continue };
            for group in status.groups.iter().filter(|group| own_group_ids.contains(&group.id)) {
                let may_move = group.id == GroupId::CONTROLLER && is_controller_repaired;
                let is_healthy =
                    group.health == GroupHealth::Healthy || (may_move && group.health == GroupHealth::Moving);
                ensure!(is_healthy, "the repair of other groups has impaired {group:?}");
            }
            let node_id = simulation.get_world().machines[0].node_id;
            let node = status.nodes.iter().find(|node| Some(node.id) == node_id).context("machine 0 is not listed")?;
            ensure!(100 * node.disk_free_bytes >= 15 * node.disk_capacity_bytes, "repairs have filled {node:?}");
            // Items may take 85% of the usable space over the amplification plus a tenth.
            let amplification = (1.1 * measure_amplification(simulation, &status)).min(2.0);
            (item_bytes, capacity_bytes) = (node.size_bytes, node.disk_capacity_bytes);
            let blocked_groups = status.groups.iter().filter(|group| !group.members.contains(&node.id));
            let data_groups = blocked_groups.filter(|group| group.id != GroupId::CONTROLLER);
            min_blocked_bytes = data_groups.map(|group| group.size_bytes).min().unwrap_or_default();
            let metrics =
                simulation.get_world().machines[0].process.as_ref().map(|process| process.get_node().get_metrics());
            let storage = metrics.context("machine 0 has stopped")?.storage;
            let usable_bytes = (storage.used_disk_bytes + storage.free_disk_bytes).min(storage.total_disk_bytes);
            max_item_bytes.push((0.85 * usable_bytes as f64 / amplification) as u64);
            blocked_moves = status.blocked_moves;
        }
        let group_ids = simulation.list_target_groups(0);
        let has_gained = group_ids.is_superset(&own_group_ids) && group_ids != own_group_ids;
        ensure!(has_gained, "machine 0 has group_ids={group_ids:?}, and had {own_group_ids:?}");
        // These bounds do not depend on a measurement. They need the store settings of seed 0, whose files are about 1.4
        // times the items.
        if seed == 0 {
            ensure!(group_ids.len() >= own_group_ids.len() + 3, "machine 0 has only group_ids={group_ids:?}");
            // The operations guide allows for files of 1.5 times the items, and for 15% of free space.
            ensure!(
                150 * item_bytes <= 85 * capacity_bytes,
                "item_bytes={item_bytes}, capacity_bytes={capacity_bytes}"
            );
        }
        // The replicas have fit at some time, and the smallest other one does not fit now.
        let (last_bytes, highest_bytes) =
            max_item_bytes.last().zip(max_item_bytes.iter().max()).context("no status")?;
        let expected_bytes = last_bytes - min_blocked_bytes..=*highest_bytes;
        ensure!(expected_bytes.contains(&item_bytes), "item_bytes={item_bytes}, expected_bytes={expected_bytes:?}");
        let expected_ids = Vec::from_iter((1..=12).map(GroupId).filter(|group_id| !group_ids.contains(group_id)));
        let causes = Vec::from_iter(blocked_moves.iter().map(|blocked| (blocked.cause, &blocked.group_ids)));
        ensure!(causes == [(BlockCause::DiskSpace, &expected_ids)], "{blocked_moves:?}, expected_ids={expected_ids:?}");
        simulation.get_world().machines[0].disk.set_free_bytes(1 << 40);
        Ok(())
    });
}

#[test]
fn test_controller_keeps_three_zones_while_a_drain_takes_it_from_five_replicas_to_three() {
    run_test(0, 9, async |simulation| {
        let list_voter_machines = || {
            let map = simulation.find_latest_map().expect("a node is running");
            let members = map.groups[&GroupId::CONTROLLER].members.iter();
            Vec::from_iter(members.filter_map(|&node_id| simulation.get_world().find_machine(node_id)))
        };
        let machines = list_voter_machines();
        let count_zone_voters =
            |machine| machines.iter().filter(|&other| other % ZONE_COUNT == machine % ZONE_COUNT).count();
        let machine =
            *machines.iter().find(|&&machine| count_zone_voters(machine) == 1).context("no voter is alone")?;
        let node_id = simulation.get_world().machines[machine].node_id.context("the machine has no node")?;
        simulation.send_admin_request(AdminRequest::DrainNode { node_id }).await.context("the drain failed")?;
        loop {
            let machines = list_voter_machines();
            let zones = BTreeSet::from_iter(machines.iter().map(|machine| machine % ZONE_COUNT));
            ensure!(zones.len() == ZONE_COUNT, "the controller has voters on machines={machines:?}");
            if machines.len() == 3 && !machines.contains(&machine) {
                return Ok(());
            }
            simulation.sleep_for(TARGET_POLL_INTERVAL).await;
        }
    });
}

#[test]
fn test_repair_is_canceled_when_its_node_returns_with_its_current_disk_or_an_old_one() {
    for seed in 0..4 {
        run_test(seed, 6, async move |simulation| {
            let controller_ids = simulation.list_targets().into_iter().filter(|target| target.0 == GroupId::CONTROLLER);
            let controllers = Vec::from_iter(controller_ids.map(|(_, id)| simulation.get_world().find_machine(id)));
            let machine = (0..6).find(|&index| !controllers.contains(&Some(index))).context("all are controllers")?;
            let image = simulation.get_world().machines[machine].disk.create_image();
            let map = simulation.find_latest_map().context("no node is running")?;
            for table in map.iterate_user_tables() {
                simulation.write_item(ItemAddress::new(table.id, 0, 0).build_put(1, ITEM_BYTES, None)).await?;
            }
            let expected_targets = simulation.list_targets();
            ensure!(simulation.start_stalled_repair(machine, Duration::ZERO).await, "no repair has begun");
            simulation.sleep_for(2 * SECOND).await;
            let has_old_disk = seed % 2 == 1;
            if has_old_disk {
                simulation.get_world().machines[machine].disk.restore_image(&image);
            }
            simulation.get_world().start_process(machine);
            simulation.sleep_for(5 * SECOND).await;
            // An old disk can need a snapshot, and its repair continues until then.
            ensure!(has_old_disk || simulation.list_targets() == expected_targets, "a repair was not canceled");
            let node_id = simulation.get_world().machines[machine].node_id.context("the machine has no node")?;
            for group in simulation.get_status().await.context("status failed")?.groups {
                let is_healthy = group.healthy_members.contains(&node_id);
                ensure!(group.target_members.contains(&node_id) == is_healthy, "node_id={node_id}, {group:?}");
            }
            Ok(())
        });
    }
}

#[test]
fn test_repair_continues_when_its_node_returns_with_an_empty_disk() {
    run_test(0, 6, async |simulation| {
        let node_id = simulation.get_world().machines[5].node_id;
        ensure!(simulation.start_stalled_repair(5, Duration::ZERO).await, "no repair has begun");
        simulation.replace_disk(5);
        simulation.sleep_for(5 * SECOND).await;
        ensure!(simulation.list_targets().iter().all(|target| Some(target.1) != node_id), "the lost node is a target");
        Ok(())
    });
}
