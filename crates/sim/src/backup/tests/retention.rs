//! The seconds and the objects that the retention period keeps.

use super::*;

const RETENTION_SECONDS: u64 = 40;

#[test]
fn test_every_retained_second_is_restorable_and_older_objects_are_deleted() {
    run_test(async |check| {
        check.start_backup(RETENTION_SECONDS).await?;
        let mut write_times = Vec::new();
        for hash_key in 0..40 {
            check.put_item(hash_key).await?;
            write_times.push(check.pass_second().await);
            check.sleep_seconds(3).await;
            let status = check.wait_for_backup(|_| true).await?;
            let period_start = check.host.get_true_unix_seconds().saturating_sub(RETENTION_SECONDS).max(write_times[0]);
            ensure!(status.earliest_restorable_time <= Some(period_start), "period_start={period_start}: {status:?}");
        }
        check.wait_until_archived().await?;
        // The restored copies stay out of the backup, and nothing more expires.
        check.execute_request(Request::BackupStop).await?;
        check.sleep_seconds(1).await;
        let earliest_time = check.wait_for_backup(|_| true).await?.earliest_restorable_time.context("no base")?;
        let age_seconds = check.host.get_true_unix_seconds() - earliest_time;
        ensure!(age_seconds < 3 * RETENTION_SECONDS, "age_seconds={age_seconds}");
        for time in earliest_time..=write_times[write_times.len() - 1] {
            let item_count = write_times.partition_point(|&write_time| write_time <= time) as u64;
            check.check_restored_items(Some(time), &Vec::from_iter(0..item_count)).await?;
        }
        let error = check.start_restore(Some(write_times[0]), "-expired").await.err().context("nothing expired")?;
        ensure!(error.to_string().contains("outside the backup"), "error={error}");
        let objects = check.host.archive.objects.borrow();
        let first_name = objects.keys().find(|name| name.contains("/000000000002-"));
        ensure!(first_name.is_none(), "the first base has left first_name={first_name:?}");
        Ok(())
    });
}
