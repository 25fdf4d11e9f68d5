//! A partition in which a fast node starts, all wall clocks are set forward, and the log of points has no quorum.

use super::*;
use coppicedb_protocol::BACKUP_TABLE_NAME;

const STEP_MACHINE_COUNT: usize = 9;
const STEP_SECONDS: u64 = 30;
const MAX_TABLE_COUNT: usize = 100;

impl BackupCheck {
    /// Cuts `machines` off for `duration`, and restarts the second with a clock that leads by `lead_seconds`. Returns the
    /// end of the partition.
    pub(super) fn isolate_with_fast_clock(
        &self,
        machines: &[MachineIndex],
        lead_seconds: u64,
        duration: Duration,
    ) -> Duration {
        let end = self.simulation.get_time() + duration;
        let mut world = self.simulation.get_world();
        for &inner in machines {
            for outer in (0..self.simulation.profile.machine_count).filter(|index| !machines.contains(index)) {
                world.network.links[inner][outer].stalled_until = end;
                world.network.links[outer][inner].stalled_until = end;
            }
        }
        world.stop_process(machines[1], Termination::Crash);
        world.wall_clock_lead = Duration::from_secs(lead_seconds);
        world.start_process(machines[1]);
        world.wall_clock_lead = Duration::ZERO;
        end
    }

    /// Restarts the backup until its log of points has a quorum outside the controller's machines, and returns that.
    async fn find_point_log_quorum(&self) -> Result<Vec<MachineIndex>> {
        loop {
            let map = self.simulation.get_map().context("a node is down")?;
            let list_machines = |group_id: GroupId| {
                let members = map.groups[&group_id].members.iter();
                Vec::from_iter(members.filter_map(|&id| self.simulation.get_world().find_machine(id)))
            };
            let table = self.find_table(BACKUP_TABLE_NAME).await?.context("no backup runs")?;
            let mut machines = list_machines(table.root_group_id);
            machines.retain(|machine| !list_machines(GroupId::CONTROLLER).contains(machine));
            if machines.len() >= 2 {
                return Ok(machines);
            }
            self.execute_request(Request::BackupStop).await?;
            self.start_backup(LONG_RETENTION_SECONDS).await?;
            self.wait_until_archived().await?;
        }
    }

    /// Creates tables until one is in the group of the log of points, and returns that.
    async fn create_table_in_point_log_group(&self) -> Result<Arc<TableRecord>> {
        let group_id = self.find_table(BACKUP_TABLE_NAME).await?.context("no backup runs")?.root_group_id;
        for index in 0..MAX_TABLE_COUNT {
            let name = format!("isolated{index}");
            self.simulation.create_table(&name).await?;
            if let Some(table) = self.find_table(&name).await?.filter(|table| table.root_group_id == group_id) {
                return Ok(table);
            }
        }
        anyhow::bail!("none of table_count={MAX_TABLE_COUNT} tables is in group_id={group_id:?}")
    }
}

fn check_step_in_partition(lead_seconds: u64, partition_duration: Duration) {
    let set_machine_count = |profile: &mut Profile| profile.machine_count = STEP_MACHINE_COUNT;
    run_test_with_profile(TEST_TIMEOUT, set_machine_count, async move |check| {
        let machines = check.find_point_log_quorum().await?;
        let table = check.create_table_in_point_log_group().await?;
        let put_item = |hash_key| check.put_timed_item(table.id, machines[0], hash_key);
        let mut writes = vec![put_item(0).await];
        check.wait_until_archived().await?;
        let end = check.isolate_with_fast_clock(&machines, lead_seconds, partition_duration);
        check.sleep_seconds(7).await;
        writes.push(put_item(1).await);
        // An election can advance the hybrid clocks of its side by up to a second.
        check.sleep_seconds(1).await;
        let time = check.pass_second().await;
        check.sleep_seconds(1).await;
        writes.push(put_item(2).await);
        check.sleep_seconds(3).await;
        check.host.set_clock_errors(STEP_SECONDS as i64, STEP_SECONDS as i64);
        check.simulation.sleep_until(end + Duration::from_secs(30)).await;
        check.wait_until_archived().await?;
        check.check_refusal(time, "a group did not answer").await?;

        let mut job = check.restore_tables(Some(time), "-copy").await?.context("the time is in a gap")?;
        ensure!(!job.diagnostics.warnings.is_empty(), "time={time} has no warning");
        // The group's next answer follows the step, so the stepped clocks have named the upper bound.
        job.bounds.excludes_writes_after_ms = job.bounds.excludes_writes_after_ms.map(|ms| ms - STEP_SECONDS * 1_000);
        check_time_bounds(&writes, job.timestamp.context("the job has no timestamp")?, job.bounds)?;
        // Item 1 has a timestamp of the fast clock, so only the bounds show that it can be absent.
        let expected_keys: &[u64] = if lead_seconds == 0 { &[0, 1] } else { &[0] };
        check.check_items(&format!("{}-copy", table.name), expected_keys).await
    });
}

#[test]
fn test_step_of_the_wall_clocks_does_not_hide_a_fast_group_while_the_log_of_points_lags() {
    check_step_in_partition(0, Duration::from_secs(25));
    (20..32).for_each(|seconds| check_step_in_partition(STEP_SECONDS, Duration::from_secs(seconds)));
}
