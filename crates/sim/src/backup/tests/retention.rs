//! The seconds and the objects that the retention period keeps.

use super::*;
use crate::backup::host::PAGE_OBJECT_COUNT;
use std::{cell::Cell, rc::Rc};

const RETENTION_SECONDS: u64 = 40;
const CLOCK_TEST_RETENTION_SECONDS: u64 = 240;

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

#[test]
fn test_slow_clock_does_not_shorten_the_retention_period() {
    run_test(async |check| {
        check.host.other_clock_count.set(0);
        check.put_item(1).await?;
        let time = check.pass_second().await;
        check.put_item(2).await?;
        check.start_backup(CLOCK_TEST_RETENTION_SECONDS).await?;
        // The second base starts after half the retention period, and its first point has the slow clock's second.
        let count_bases = || check.host.archive.objects.borrow().keys().filter(|name| name.contains("-index-")).count();
        while count_bases() < 2 {
            check.simulation.sleep_for(POLL_INTERVAL).await;
        }
        check.host.set_clock_errors(-8 * 86_400, 0);
        check.sleep_seconds(30).await;
        check.host.set_clock_errors(0, 0);
        check.sleep_seconds(20).await;
        check.check_restored_items(Some(time), &[1]).await?;

        check.sleep_seconds(CLOCK_TEST_RETENTION_SECONDS).await;
        ensure!(check.start_restore(Some(time), "-expired").await.is_err(), "time={time} has not expired");
        Ok(())
    });
}

#[test]
fn test_fast_clock_does_not_shorten_the_retention_period() {
    run_test(async |check| {
        check.put_item(1).await?;
        let time = check.pass_second().await;
        check.put_item(2).await?;
        check.start_backup(CLOCK_TEST_RETENTION_SECONDS).await?;
        // The second base starts after half the retention period.
        check.sleep_seconds(CLOCK_TEST_RETENTION_SECONDS / 2 + 30).await;
        check.host.set_clock_errors(8 * 86_400, 8 * 86_400);
        check.host.agreed_lead_seconds.set(8 * 86_400);
        check.sleep_seconds(20).await;
        check.check_restored_items(Some(time), &[1]).await.map(drop)
    });
}

impl BackupCheck {
    fn count_objects(&self, name_part: &str) -> usize {
        self.host.archive.objects.borrow().keys().filter(|name| name.contains(name_part)).count()
    }

    /// Returns once two bases have points, and neither has expired.
    async fn archive_second_base(&self) -> Result<()> {
        self.start_backup(CLOCK_TEST_RETENTION_SECONDS).await?;
        self.sleep_seconds(CLOCK_TEST_RETENTION_SECONDS / 2 + 30).await;
        ensure!(self.count_objects("-index-") == 2, "the second base is missing");
        Ok(())
    }
}

#[test]
fn test_full_destination_deletes_only_its_expired_objects() {
    run_test(async |check| {
        check.put_item(1).await?;
        check.archive_second_base().await?;
        check.intercept_requests(|method, _| match method {
            "PUT" => Err(BackupError::Transient("the destination is full".into())),
            _ => Ok(Duration::ZERO),
        });
        check.wait_for_error("the destination is full").await?;
        check.put_item(2).await?;
        check.sleep_seconds(60).await;
        ensure!(check.count_objects("-index-") == 2, "a retained base is deleted");
        check.start_backup(1).await?;
        check.sleep_seconds(150).await;
        let base_count = check.count_objects("-index-");
        ensure!(base_count == 1, "base_count={base_count} after the retention period");
        let status = check.wait_for_backup(|_| true).await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.end_interception();
        check.wait_until_archived().await?;
        check.check_restored_items(status.earliest_restorable_time, &[1]).await?;
        check.check_restored_items(status.latest_restorable_time, &[1]).await?;
        check.check_restored_items(None, &[1, 2]).await.map(drop)
    });
}

#[test]
fn test_failed_rounds_delete_nothing_that_another_cluster_extends() {
    run_test(async |check| {
        check.archive_second_base().await?;
        check.refuse_manifests();
        check.sleep_seconds(15).await;
        futures::future::select(std::pin::pin!(check.sleep_seconds(15)), std::pin::pin!(check.extend_chain())).await;
        check.sleep_seconds(CLOCK_TEST_RETENTION_SECONDS).await;
        ensure!(check.count_objects("-index-") == 2, "a base of the other history is deleted");
        Ok(())
    });
}

#[test]
fn test_failed_rounds_delete_nothing_while_the_last_manifest_is_missing() {
    run_test(async |check| {
        check.archive_second_base().await?;
        check.refuse_manifests();
        check.sleep_seconds(15).await;
        let objects = &check.host.archive.objects;
        let last_name = objects.borrow().keys().filter(|name| name.starts_with("manifests")).max().cloned();
        objects.borrow_mut().remove(&last_name.context("the backup has no manifest")?);
        check.sleep_seconds(CLOCK_TEST_RETENTION_SECONDS + 60).await;
        ensure!(check.count_objects("-index-") == 2, "the earlier base is deleted");
        Ok(())
    });
}

/// A bucket's lifecycle rule deletes every object of some age, so the marker must be renewed like the base.
#[test]
fn test_marker_is_written_again_within_the_retention_period() {
    run_test(async |check| {
        check.start_backup(20).await?;
        check.sleep_seconds(30).await;
        let is_renewed = std::rc::Rc::new(std::cell::Cell::new(false));
        let flag = is_renewed.clone();
        check.intercept_requests(move |method, name| {
            flag.set(flag.get() || (method == "PUT" && name.starts_with("backups/")));
            Ok(Duration::ZERO)
        });
        check.sleep_seconds(20).await;
        ensure!(is_renewed.get(), "the marker was not written");
        Ok(())
    });
}

#[test]
fn test_deletion_lists_no_page_after_the_first_retained_object() {
    run_test(async |check| {
        let marker_name = check.host.archive.objects.borrow().keys().find(|name| name.starts_with("backups/")).cloned();
        let directory = marker_name.context("no marker")?.replace("backups/", "data/");
        let format_name = |number: u64, index: usize| format!("{directory}/{number:012}-log-{index:016x}");
        for (number, page_count) in [(1, 2), (1_000_000, 5)] {
            let names =
                (0..page_count * PAGE_OBJECT_COUNT).map(|index| (format_name(number, index), Default::default()));
            check.host.archive.objects.borrow_mut().extend(names);
        }
        let page_count = Rc::new(Cell::new(0));
        let counter = page_count.clone();
        check.intercept_requests(move |method, name| {
            counter.update(|count| count + usize::from(method == "LIST" && name.starts_with("data/")));
            Ok(Duration::ZERO)
        });
        check.start_backup(RETENTION_SECONDS).await?;
        let last_expired_name = format_name(1, 2 * PAGE_OBJECT_COUNT - 1);
        while check.host.archive.objects.borrow().contains_key(&last_expired_name) {
            check.sleep_seconds(1).await;
        }
        check.sleep_seconds(2).await;
        ensure!(page_count.get() == 3, "page_count={}", page_count.get());
        let objects = check.host.archive.objects.borrow();
        let count_objects = |number| objects.range(format_name(number, 0)..format_name(number + 1, 0)).count();
        ensure!([1, 1_000_000].map(count_objects) == [0, 5 * PAGE_OBJECT_COUNT], "the wrong objects are deleted");
        Ok(())
    });
}

#[test]
fn test_range_of_a_refusal_starts_at_the_earliest_restorable_time() {
    run_test(async |check| {
        check.put_item(1).await?;
        let expired_time = check.pass_second().await;
        // Several manifests are written during each scan.
        check.intercept_requests(|method, name| {
            Ok(Duration::from_secs(if method == "PUT" && name.contains("-index-") { 12 } else { 0 }))
        });
        check.start_backup(RETENTION_SECONDS).await?;
        check.wait_for_backup(|status| status.earliest_restorable_time > Some(expired_time)).await?;
        check.sleep_seconds(6).await;
        check.execute_request(Request::BackupStop).await?;
        check.sleep_seconds(1).await;
        let earliest_time = check.wait_for_backup(|_| true).await?.earliest_restorable_time.context("no base")?;
        let expected_text = format!("outside the backup's {} to", coppicedb_backup::format_unix_time(earliest_time));
        for time in [expired_time, earliest_time - 1] {
            let error = check.start_restore(Some(time), "-expired").await.err().context("the time is accepted")?;
            ensure!(error.to_string().contains(&expected_text), "earliest_time={earliest_time} error={error}");
        }
        check.check_restored_items(Some(earliest_time), &[1]).await.map(drop)
    });
}
