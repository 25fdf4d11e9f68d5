//! Restores beside other changes of the catalog and of the archive.

use super::*;
use coppicedb_protocol::JOB_TABLE_NAME;

impl BackupCheck {
    fn delay_data_reads(&self, seconds: u64) {
        let is_data_read = |method: &str, name: &str| method == "GET" && name.starts_with("data");
        self.intercept_requests(move |method, name| {
            Ok(Duration::from_secs(if is_data_read(method, name) { seconds } else { 0 }))
        });
    }
}

#[test]
fn test_loaded_table_is_restorable_from_its_first_second_although_it_is_deleted() {
    run_test(async |check| {
        check.put_item(1).await?;
        let source_time = check.wait_until_archived().await?.latest_restorable_time;
        check.intercept_requests(|method, name| match method == "PUT" && name.starts_with("manifests") {
            true => Err(BackupError::Transient("the test's outage".into())),
            false => Ok(Duration::ZERO),
        });
        let started_unix_ms = check.host.get_true_unix_seconds() * 1_000;
        let copy = check.check_restored_items(source_time, &[1]).await?;
        ensure!(copy.created_unix_ms >= started_unix_ms);
        let time = check.pass_second().await;
        check.delete_table(&copy.name).await?;
        check.check_restored_items(None, &[1]).await?;
        check.end_interception();
        check.wait_until_archived().await?;
        check.check_restored_items(Some(time), &[1]).await?;
        check.check_items(&format!("{}-{time}", copy.name), &[1]).await
    });
}

#[test]
fn test_table_that_is_loaded_during_the_start_of_a_backup_is_restorable() {
    run_test(async |check| {
        check.put_item(1).await?;
        let source_time = check.wait_until_archived().await?.latest_restorable_time;
        check.execute_request(Request::BackupStop).await?;
        check.delay_data_reads(10);
        check.start_restore(source_time, "-copy").await?;
        check.sleep_seconds(2).await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_for_job().await?;
        check.end_interception();
        let time = check.pass_second().await;
        check.wait_until_archived().await?;
        check.check_restored_items(Some(time), &[1]).await?;
        check.check_items(&format!("{TABLE_NAME}-copy-{time}"), &[1]).await
    });
}

#[test]
fn test_restore_names_no_table_if_a_client_takes_one_name() {
    run_test(async |check| {
        check.simulation.create_table("second").await?;
        check.wait_until_archived().await?;
        check.delay_data_reads(5);
        check.start_restore(None, "-copy").await?;
        check.simulation.create_table("second-copy").await?;
        let error = check.wait_for_job().await.err().context("the restore has succeeded")?;
        ensure!(error.to_string().contains("the table second-copy exists"), "error={error}");
        ensure!(check.find_table(&format!("{TABLE_NAME}-copy")).await?.is_none(), "a table has its name");
        Ok(())
    });
}

#[test]
fn test_retention_keeps_the_objects_of_a_running_restore() {
    run_test(async |check| {
        check.put_item(1).await?;
        let time = check.wait_until_archived().await?.latest_restorable_time;
        check.delay_data_reads(60);
        check.start_restore(time, "-copy").await?;
        check.start_backup(10).await?;
        check.wait_for_backup(|status| status.earliest_restorable_time > time).await?;
        check.wait_for_job().await?;
        check.check_items(&format!("{TABLE_NAME}-copy"), &[1]).await?;

        check.sleep_seconds(20).await;
        ensure!(check.start_restore(time, "-expired").await.is_err(), "the objects outlast the restore");
        Ok(())
    });
}

#[test]
fn test_job_status_creates_no_table() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        check.delete_table(JOB_TABLE_NAME).await?;
        check.sleep_seconds(2).await;
        check.execute_request(Request::JobStatus).await?;
        ensure!(check.find_table(JOB_TABLE_NAME).await?.is_none());
        Ok(())
    });
}
