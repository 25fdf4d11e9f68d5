//! The rounds of a backup, and a restore, while a data group has no quorum.

use super::*;
use coppicedb_backup::Response;
use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute, KeyType};
use coppicedb_protocol::{BACKUP_TABLE_NAME, IndexRecord, JOB_TABLE_NAME};
use std::{cell::Cell, rc::Rc};

impl BackupCheck {
    /// Restarts the backup until two machines hold the quorum of its log of points, and no replica of its state or of
    /// the controller.
    async fn find_separate_point_log_quorum(&self) -> Result<[MachineIndex; 2]> {
        loop {
            let log_table = self.find_table(BACKUP_TABLE_NAME).await?.context("no backup runs")?;
            let state_table = self.find_table(JOB_TABLE_NAME).await?.context("no backup runs")?;
            let map = self.simulation.get_map().context("a node is down")?;
            let list_machines = |group_id: GroupId| {
                let members = map.groups[&group_id].members.iter();
                Vec::from_iter(members.filter_map(|&id| self.simulation.get_world().find_machine(id)))
            };
            let mut machines = list_machines(log_table.root_group_id);
            let (controller_machines, state_machines) =
                (list_machines(GroupId::CONTROLLER), list_machines(state_table.root_group_id));
            machines.retain(|machine| !controller_machines.contains(machine) && !state_machines.contains(machine));
            if let Some(&pair) = machines.first_chunk() {
                return Ok(pair);
            }
            self.execute_request(Request::BackupStop).await?;
            // A new table changes the group that the next one gets.
            self.simulation.create_table(&format!("table{}", log_table.id.0)).await?;
            self.start_backup(LONG_RETENTION_SECONDS).await?;
            self.wait_until_archived().await?;
        }
    }
}

/// Stops the quorum of the group that holds the log of points, and requires a new manifest within `timeout_seconds`.
fn check_manifest_is_written(timeout_seconds: u64, restarts_coordinator: bool, failure_label: &'static str) {
    run_test_with_profile(
        TEST_TIMEOUT,
        |profile| profile.machine_count = 9,
        async move |check| {
            let machines = check.find_separate_point_log_quorum().await?;
            // It reads the map of a random machine, so all must still run.
            let coordinator = restarts_coordinator.then(|| check.find_coordinator()).transpose()?;
            machines.iter().for_each(|&index| check.simulation.get_world().stop_process(index, Termination::Crash));
            if let Some(coordinator) = coordinator {
                check.simulation.get_world().stop_process(coordinator, Termination::Crash);
                check.simulation.get_world().start_process(coordinator);
            }
            check.sleep_seconds(3).await;
            let count_manifests =
                || check.host.archive.objects.borrow().keys().filter(|name| name.contains("manifests/")).count();
            let manifest_count = count_manifests();
            check.sleep_seconds(timeout_seconds).await;
            ensure!(manifest_count > 0, "the archive has no manifest");
            ensure!(
                count_manifests() > manifest_count,
                "{failure_label}: no round ended in timeout_seconds={timeout_seconds}"
            );
            Ok(())
        },
    );
}

#[test]
fn test_rounds_continue_while_the_log_of_points_has_no_quorum() {
    for restarts_coordinator in [false, true] {
        check_manifest_is_written(120, restarts_coordinator, "bug 237");
    }
}

#[test]
fn test_group_without_a_quorum_does_not_delay_the_uploads_of_the_others() {
    check_manifest_is_written(10, false, "bug 239");
}

#[test]
fn test_group_that_loses_its_quorum_during_its_upload_does_not_delay_the_others() {
    run_test_with_profile(
        TEST_TIMEOUT,
        |profile| profile.machine_count = 9,
        async |check| {
            let machines = check.find_separate_point_log_quorum().await?;
            let group_id = check.find_table(BACKUP_TABLE_NAME).await?.context("no backup runs")?.root_group_id;
            let mut table = check.find_table(TABLE_NAME).await?.context("the table is missing")?;
            while table.root_group_id != group_id {
                let name = format!("orders{}", table.id.0);
                check.simulation.create_table(&name).await?;
                table = check.find_table(&name).await?.context("the table is missing")?;
            }
            check.wait_until_archived().await?;
            let is_uploading = Rc::new(Cell::new(false));
            let has_started = Rc::clone(&is_uploading);
            check.intercept_requests(move |_, name| {
                has_started.update(|has_started| has_started || name.contains("-log-"));
                Ok(if name.contains("-log-") { TEST_TIMEOUT } else { Duration::ZERO })
            });
            check.simulation.write_item(ItemAddress::new(table.id, 1, 0).build_put(0, 0, None)).await?;
            while !is_uploading.get() {
                check.simulation.sleep_for(POLL_INTERVAL).await;
            }
            check.end_interception();
            machines.iter().for_each(|&index| check.simulation.get_world().stop_process(index, Termination::Crash));
            let manifest_count = check.list_manifests().len();
            let time = check.pass_second().await;
            check.sleep_seconds(18).await;
            ensure!(check.list_manifests().len() > manifest_count, "the round still waits for the upload");

            machines.iter().for_each(|&index| check.simulation.get_world().start_process(index));
            check.wait_until_archived().await?;
            check.restore_tables(Some(time), "-copy").await?.context("the time is in a gap")?;
            check.check_items(&format!("{}-copy", table.name), &[1]).await
        },
    );
}

#[test]
#[should_panic(expected = "known issue 239")]
fn test_uploads_continue_while_the_state_of_the_backup_has_no_quorum() {
    run_test_with_profile(
        TEST_TIMEOUT,
        |profile| profile.machine_count = 9,
        async |check| {
            let group_id = check.find_table(JOB_TABLE_NAME).await?.context("no backup runs")?.root_group_id;
            let map = check.simulation.get_map().context("a node is down")?;
            let mut members = map.groups[&group_id].members.to_vec();
            members.sort_by_key(|id| map.groups[&GroupId::CONTROLLER].members.contains(id));
            for &id in &members[..2] {
                let machine = check.simulation.get_world().find_machine(id).context("a member has no machine")?;
                check.simulation.get_world().stop_process(machine, Termination::Crash);
            }
            check.sleep_seconds(20).await;
            let manifest_count = check.list_manifests().len();
            check.sleep_seconds(120).await;
            ensure!(check.list_manifests().len() > manifest_count, "known issue 239: no round has ended");
            Ok(())
        },
    );
}

#[test]
fn test_restore_of_an_indexed_table_names_an_unavailable_group_and_fails() {
    run_test_with_profile(
        2 * TEST_TIMEOUT,
        |profile| profile.machine_count = 9,
        async |check| {
            let machines = check.find_separate_point_log_quorum().await?;
            let hash_attributes = vec![KeyAttribute { name: "revision".into(), key_type: KeyType::Number }];
            let schema = IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::All };
            check.change_table(TableChange::CreateIndex(IndexRecord::new("by_revision".into(), schema, false))).await?;
            check.sleep_seconds(10).await;
            check.wait_until_archived().await?;
            check.delay_data_reads(5);
            check.start_restore(None, "-copy").await?;
            // The tables exist, and have no items to load.
            while !check.has_hidden_tables() {
                check.simulation.sleep_for(Duration::from_millis(1)).await;
            }
            machines.iter().for_each(|&index| check.simulation.get_world().stop_process(index, Termination::Crash));
            check.sleep_seconds(150).await;
            let Response::Job(job) = check.execute_request(Request::JobStatus).await? else {
                panic!("there is no job")
            };
            ensure!(job.phase.starts_with("starting again, after: group_id="), "phase={}", job.phase);
            let error = check.wait_for_job().await.err().context("the restore has succeeded")?;
            ensure!(error.to_string().contains("group_id="), "error={error}");
            Ok(())
        },
    );
}
