//! A partition in which a fast node starts, all wall clocks are set forward, and the log of points has no quorum.

use super::*;
use coppicedb_protocol::BACKUP_TABLE_NAME;

const STEP_MACHINE_COUNT: usize = 9;
const STEP_SECONDS: u64 = 30;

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
}

fn check_step_in_partition(lead_seconds: u64, partition_duration: Duration) {
    let set_machine_count = |profile: &mut Profile| profile.machine_count = STEP_MACHINE_COUNT;
    run_test_with_profile(TEST_TIMEOUT, set_machine_count, async move |check| {
        let machines = check.find_point_log_quorum().await?;
        let end = check.isolate_with_fast_clock(&machines, lead_seconds, partition_duration);
        check.sleep_seconds(8).await;
        let time = check.pass_second().await;
        check.sleep_seconds(4).await;
        check.host.set_clock_errors(STEP_SECONDS as i64, STEP_SECONDS as i64);
        check.simulation.sleep_until(end + Duration::from_secs(30)).await;
        check.wait_until_archived().await?;
        check.check_refusal(time, "a group did not answer").await.map(drop)
    });
}

#[test]
fn test_step_of_the_wall_clocks_does_not_hide_a_fast_group_while_the_log_of_points_lags() {
    check_step_in_partition(0, Duration::from_secs(25));
    (20..32).for_each(|seconds| check_step_in_partition(STEP_SECONDS, Duration::from_secs(seconds)));
}
