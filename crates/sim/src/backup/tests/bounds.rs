//! The time bounds of the restore points of a network partition whose sides have different hybrid clocks.

use super::*;
use crate::workloads::TimedWrite;
use crate::world::World;
use coppicedb_node::REQUEST_TIMEOUT;
use coppicedb_protocol::ClientRequest;
use std::cell::RefCell;

const PARTITION_MACHINE_COUNT: usize = 9;
const PARTITION_DURATION: Duration = Duration::from_secs(25);
const PARTITIONED_TABLE_NAME: &str = "partitioned";

/// A table, and the machines that serve it.
struct Topology {
    table_id: TableId,
    /// The leader first.
    controller_machines: Vec<MachineIndex>,
    /// A quorum of the table's group, without a member of the controller.
    data_machines: Vec<MachineIndex>,
    /// The acknowledged writes to the table.
    writes: RefCell<Vec<TimedWrite>>,
}

fn run_partition_test(test: impl AsyncFnOnce(&BackupCheck, Topology) -> Result<()> + 'static) {
    let set_machine_count = |profile: &mut Profile| profile.machine_count = PARTITION_MACHINE_COUNT;
    run_test_with_profile(TEST_TIMEOUT, set_machine_count, async |check| {
        for index in 0..PARTITION_MACHINE_COUNT {
            let table_id = check.simulation.create_table(&format!("{PARTITIONED_TABLE_NAME}{index}")).await?;
            check.sleep_seconds(3).await;
            let map = check.simulation.get_map().context("a node is down")?;
            let list_machines = |group_id: GroupId| {
                let members = map.groups[&group_id].members.iter();
                Vec::from_iter(members.filter_map(|&id| check.simulation.get_world().find_machine(id)))
            };
            let controller_machines = list_machines(GroupId::CONTROLLER);
            let mut data_machines = list_machines(map.tables.get(&table_id).context("no table")?.root_group_id);
            data_machines.retain(|machine| !controller_machines.contains(machine));
            if data_machines.len() >= 2 {
                return test(
                    check,
                    Topology { table_id, controller_machines, data_machines, writes: RefCell::default() },
                )
                .await;
            }
        }
        anyhow::bail!("no table has a quorum outside the controller's machines")
    });
}

impl BackupCheck {
    fn isolate_machines(&self, machines: &[MachineIndex]) {
        let end = self.simulation.get_time() + PARTITION_DURATION;
        let links = &mut self.simulation.get_world().network.links;
        for &inner in machines {
            for outer in (0..PARTITION_MACHINE_COUNT).filter(|index| !machines.contains(index)) {
                (links[inner][outer].stalled_until, links[outer][inner].stalled_until) = (end, end);
            }
        }
    }

    fn restart_with_clock_lead(&self, machine: MachineIndex, lead_seconds: u64) {
        let mut world = self.simulation.get_world();
        world.stop_process(machine, Termination::Crash);
        world.wall_clock_lead = Duration::from_secs(lead_seconds);
        world.start_process(machine);
        world.wall_clock_lead = Duration::ZERO;
    }

    /// Repeats a put through `machine` until it is acknowledged.
    pub(super) async fn put_timed_item(&self, table_id: TableId, machine: MachineIndex, hash_key: u64) -> TimedWrite {
        loop {
            let put = ItemAddress::new(table_id, hash_key, 0).build_put(0, 0, None);
            let (request, started_at) =
                (ClientRequest::Write(put, self.simulation.create_call()), self.simulation.get_time());
            let result = self.simulation.send_request_to(machine, request, started_at + REQUEST_TIMEOUT).await;
            if let Ok(WriteOutcome::Applied { timestamp, .. }) = crate::client::convert_result(result) {
                return TimedWrite { started_at, ended_at: self.simulation.get_time(), timestamp };
            }
        }
    }

    async fn put_isolated_item(&self, topology: &Topology, hash_key: u64) {
        let write = self.put_timed_item(topology.table_id, topology.data_machines[0], hash_key).await;
        topology.writes.borrow_mut().push(write);
    }

    /// Writes items 1 and 2 through a data machine, and returns a second between them.
    async fn write_around_second(&self, topology: &Topology) -> u64 {
        let put_item = |hash_key| self.put_isolated_item(topology, hash_key);
        self.sleep_seconds(8).await;
        put_item(1).await;
        // An election can advance the hybrid clocks of its side by up to a second.
        self.sleep_seconds(1).await;
        let time = self.pass_second().await;
        self.sleep_seconds(1).await;
        put_item(2).await;
        time
    }

    /// Restores `time`, checks its bounds against the writes, and returns its warnings.
    async fn check_bounds(&self, topology: &Topology, time: u64) -> Result<Vec<String>> {
        let job = self.restore_tables(Some(time), &format!("-{time}")).await?.context("the time is in a gap")?;
        check_time_bounds(&topology.writes.borrow(), job.timestamp.context("the job has no timestamp")?, job.bounds)?;
        Ok(job.diagnostics.warnings)
    }

    /// Checks that `time` is refused, and that its bounds hold. Without `has_clock_difference`, it must have only item 1.
    async fn check_partitioned_second(&self, topology: &Topology, time: u64, has_clock_difference: bool) -> Result<()> {
        self.wait_until_archived().await?;
        self.check_refusal(time, "a group did not answer").await?;
        ensure!(!self.check_bounds(topology, time).await?.is_empty(), "time={time} has no warning");
        if !has_clock_difference {
            let map = self.simulation.get_map().context("a node is down")?;
            self.check_items(&format!("{}-{time}", map.tables[&topology.table_id].name), &[1]).await?;
        }
        Ok(())
    }
}

#[test]
fn test_second_of_a_partition_is_bounded_if_a_group_was_ahead() {
    for lead_seconds in [0, 30] {
        run_partition_test(async move |check, topology| {
            check.isolate_machines(&topology.data_machines);
            check.restart_with_clock_lead(topology.data_machines[1], lead_seconds);
            let time = check.write_around_second(&topology).await;
            check.simulation.sleep_for(PARTITION_DURATION).await;
            check.check_partitioned_second(&topology, time, lead_seconds > 0).await
        });
    }
}

#[test]
fn test_second_of_a_partition_is_bounded_if_its_standby_was_ahead() {
    for lead_seconds in [0, 30] {
        run_partition_test(async move |check, topology| {
            let (stopped_machines, standby) = (&topology.controller_machines[..2], topology.controller_machines[2]);
            let is_unused = |index: &MachineIndex| {
                !topology.controller_machines.contains(index) && !topology.data_machines.contains(index)
            };
            let fast_machine = (0..PARTITION_MACHINE_COUNT).find(is_unused).context("all machines are used")?;
            let end = check.simulation.get_time() + PARTITION_DURATION;
            check.isolate_machines(&[standby, fast_machine]);
            for &index in stopped_machines {
                check.simulation.get_world().stop_process(index, Termination::Crash);
            }
            check.restart_with_clock_lead(fast_machine, lead_seconds);
            let time = check.write_around_second(&topology).await;
            check.simulation.sleep_until(end + Duration::from_secs(2)).await;
            stopped_machines.iter().for_each(|&index| check.simulation.get_world().start_process(index));
            check.sleep_seconds(10).await;
            check.check_partitioned_second(&topology, time, lead_seconds > 0).await
        });
    }
}

#[test]
fn test_elections_with_right_clocks_shift_no_second_of_a_partition() {
    const ELECTION_COUNT: u64 = 12;
    run_partition_test(async |check, topology| {
        let simulation = &check.simulation;
        let mut index = 0;
        let (table_id, group_id) = loop {
            let table_id = simulation.create_table(&format!("connected{index}")).await?;
            check.sleep_seconds(3).await;
            let map = simulation.get_map().context("a node is down")?;
            let group_id = map.tables.get(&table_id).context("no table")?.root_group_id;
            let is_isolated = |&node_id| {
                simulation
                    .get_world()
                    .find_machine(node_id)
                    .is_some_and(|index| topology.data_machines.contains(&index))
            };
            if !map.groups[&group_id].members.iter().any(is_isolated) {
                break (table_id, group_id);
            }
            index += 1;
        };
        let gateway = topology.controller_machines[0];
        check.isolate_machines(&topology.data_machines);
        let time = check.write_around_second(&topology).await;
        for hash_key in 0..ELECTION_COUNT {
            let put = ItemAddress::new(table_id, hash_key, 0).build_put(0, 0, None);
            let request = ClientRequest::Write(put, simulation.create_call());
            simulation.send_request_to(gateway, request, simulation.get_time() + REQUEST_TIMEOUT).await;
            let read_map =
                |world: &World| world.machines[gateway].process.as_ref().map(|p| Arc::clone(p.get_node().get_map()));
            // Only a node of the majority side has a current map.
            let map = read_map(&simulation.get_world()).context("the gateway is down")?;
            let leader = simulation.get_world().find_machine(map.groups[&group_id].members[0]);
            check.restart_with_clock_lead(leader.context("the leader has no machine")?, 0);
            check.sleep_seconds(1).await;
        }
        simulation.sleep_for(PARTITION_DURATION).await;
        check.check_partitioned_second(&topology, time, false).await
    });
}

/// Suspends one side of a partition for 5 s. With `is_restarted`, all its nodes restart before the partition ends.
fn check_suspension_in_partition(is_restarted: bool) {
    run_partition_test(async move |check, topology| {
        check.isolate_machines(&topology.data_machines);
        let now = check.simulation.get_time();
        for &index in &topology.data_machines {
            let mut world = check.simulation.get_world();
            let process = world.machines[index].process.as_mut().context("a node is down")?;
            process.pause_until(now, now + Duration::from_secs(5), true);
        }
        let time = check.write_around_second(&topology).await;
        if is_restarted {
            topology.data_machines.iter().for_each(|&index| check.restart_with_clock_lead(index, 0));
        }
        check.simulation.sleep_for(PARTITION_DURATION).await;
        check.check_partitioned_second(&topology, time, true).await
    });
}

#[test]
fn test_second_of_a_partition_is_bounded_if_a_group_was_suspended() {
    check_suspension_in_partition(false);
}

#[test]
fn test_second_of_a_partition_is_bounded_if_a_suspended_group_has_restarted() {
    check_suspension_in_partition(true);
}

#[test]
fn test_second_of_a_partition_is_bounded_if_a_group_was_a_few_seconds_ahead() {
    for lead_seconds in [4, 2] {
        run_partition_test(async move |check, topology| {
            check.isolate_machines(&topology.data_machines);
            check.restart_with_clock_lead(topology.data_machines[1], lead_seconds);
            let time = check.write_around_second(&topology).await;
            check.simulation.sleep_for(PARTITION_DURATION).await;
            check.check_partitioned_second(&topology, time, true).await
        });
    }
}

#[test]
fn test_step_of_the_wall_clocks_at_the_end_of_a_partition_does_not_hide_a_fast_group() {
    for early_ms in [500, 1_000, 1_500] {
        run_partition_test(async move |check, topology| {
            let end = check.simulation.get_time() + PARTITION_DURATION;
            check.isolate_machines(&topology.data_machines);
            check.restart_with_clock_lead(topology.data_machines[1], 30);
            let time = check.write_around_second(&topology).await;
            check.simulation.sleep_until(end - Duration::from_millis(early_ms)).await;
            check.host.set_clock_errors(30, 30);
            check.simulation.sleep_for(PARTITION_DURATION).await;
            check.check_partitioned_second(&topology, time, true).await
        });
    }
}

#[test]
fn test_bounds_hold_for_each_second_of_a_short_partition_with_a_fast_or_a_suspended_group() {
    for (lead_seconds, suspension_ms) in [(3, 0), (0, 900), (0, 3_000)] {
        run_partition_test(async move |check, topology| {
            let first_time = check.pass_second().await;
            let end = check.isolate_with_fast_clock(&topology.data_machines, lead_seconds, Duration::from_secs(7));
            check.simulation.sleep_for(Duration::from_millis(100)).await;
            let now = check.simulation.get_time();
            for &index in &topology.data_machines {
                let mut world = check.simulation.get_world();
                let process = world.machines[index].process.as_mut().context("a node is down")?;
                process.pause_until(now, now + Duration::from_millis(suspension_ms), true);
            }
            while check.simulation.get_time() < end + Duration::from_secs(3) {
                check.put_isolated_item(&topology, 1).await;
                check.simulation.sleep_for(Duration::from_millis(20)).await;
            }
            check.wait_until_archived().await?;
            for time in first_time..first_time + 10 {
                let warnings = check.check_bounds(&topology, time).await?;
                ensure!(warnings.is_empty(), "time={time} has warnings={warnings:?}");
            }
            Ok(())
        });
    }
}

#[test]
fn test_refusal_names_the_nearest_accepted_times() {
    run_partition_test(async |check, topology| {
        check.isolate_machines(&topology.data_machines);
        let time = check.write_around_second(&topology).await;
        check.simulation.sleep_for(PARTITION_DURATION).await;
        check.wait_until_archived().await?;
        let times = check.check_refusal(time, "a group did not answer").await?;
        ensure!(times.len() == 2 && (times[0]..times[1]).contains(&time), "time={time} times={times:?}");
        for refused_time in times[0] + 1..times[1] {
            ensure!(check.check_refusal(refused_time, "a group did not answer").await? == times);
        }
        for accepted_time in times {
            check.check_restored_items(Some(accepted_time), &[]).await?;
        }
        Ok(())
    });
}
