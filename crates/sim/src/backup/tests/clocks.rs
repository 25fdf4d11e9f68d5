//! The seconds of a backup while clocks are stopped or unreachable.

use super::*;
use coppicedb_backup::{fetch_table_times, format_unix_time};

#[test]
fn test_backup_starts_on_two_machines_although_the_other_clock_is_unreachable() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        let machine = (check.find_coordinator()? + 1) % MACHINE_COUNT;
        check.simulation.get_world().stop_process(machine, Termination::Crash);
        check.host.are_other_clocks_unreachable.set(true);
        check.sleep_seconds(30).await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        let time = check.wait_until_archived().await?.latest_restorable_time.context("no time is restorable")?;
        check.check_refusal(time, "no other machine answered").await?;
        // Without a time, the latest point is restored although it is uncertain.
        check.start_restore(None, "-latest").await?;
        let warnings = check.wait_for_job().await?.diagnostics.warnings;
        ensure!(warnings.iter().any(|text| text.contains("no other machine answered")), "warnings={warnings:?}");
        Ok(())
    });
}

impl BackupCheck {
    /// Writes item 1, and item 2 during a suspension with stopped clocks. Returns the first second of the suspension.
    async fn write_around_suspension(&self) -> Result<u64> {
        self.put_item(1).await?;
        let time = self.pass_second().await + 1;
        let start = self.simulation.get_time() + Duration::from_millis(800);
        self.host.suspension.set((start, start + Duration::from_secs(6)));
        self.sleep_seconds(4).await;
        self.put_item(2).await?;
        self.sleep_seconds(10).await;
        self.wait_until_archived().await?;
        Ok(time)
    }

    async fn check_first_item_or_gap(&self, time: u64) -> Result<()> {
        match self.restore_tables(Some(time), "-copy").await? {
            Some(_) => self.check_items(&format!("{TABLE_NAME}-copy"), &[1]).await,
            None => self.check_gap(time).await,
        }
    }
}

#[test]
fn test_second_after_a_suspension_with_stopped_clocks_has_no_later_write() {
    run_test(async |check| check.check_first_item_or_gap(check.write_around_suspension().await?).await);
}

#[test]
#[should_panic(expected = "stated limit 161: table=receipts-copy has keys=[1, 2]")]
fn test_second_after_a_suspension_has_no_later_write_without_other_clocks() {
    run_test(async |check| {
        check.host.other_clock_count.set(0);
        let time = check.write_around_suspension().await?;
        check.check_first_item_or_gap(time).await.context("stated limit 161")
    });
}

#[test]
fn test_restore_refuses_a_second_that_all_clocks_showed_before_the_object_store() {
    run_test(async |check| {
        check.host.archive.clock_error_seconds.set(Some(0));
        check.host.set_clock_errors(30, 30);
        check.sleep_seconds(5).await;
        check.put_item(1).await?;
        check.sleep_seconds(10).await;
        check.put_item(2).await?;
        // The clocks showed this second between the two writes.
        let time = check.host.get_true_unix_seconds() + 25;
        check.sleep_seconds(40).await;
        check.check_refusal(time, "ahead of the object store's").await?;
        let job = check.restore_tables(Some(time), "-copy").await?.context("the time is in a gap")?;
        let warnings = job.diagnostics.warnings;
        ensure!(warnings.iter().any(|text| text.contains("ahead of the object store's")), "warnings={warnings:?}");
        check.check_items(&format!("{TABLE_NAME}-copy"), &[1]).await
    });
}

#[test]
fn test_restore_refuses_a_second_on_which_all_clocks_differed_from_the_object_store_also_from_a_copy() {
    for error_seconds in [-30, 30] {
        run_test(async move |check| {
            check.host.archive.clock_error_seconds.set(Some(0));
            check.host.set_clock_errors(error_seconds, error_seconds);
            check.sleep_seconds(60).await;
            let time = check.host.get_true_unix_seconds().saturating_add_signed(error_seconds);
            check.sleep_seconds(60).await;
            check.host.archive.upload_times.borrow_mut().values_mut().for_each(|upload_time| *upload_time += 3_600);
            check.check_refusal(time, "or of the object store").await.map(drop)
        });
    }
}

#[test]
fn test_restore_accepts_a_late_upload_a_small_difference_from_the_object_store_and_one_wrong_machine() {
    run_test(async |check| {
        check.put_item(1).await?;
        for (error_seconds, delay_seconds, own_error_seconds) in
            [(0, 3_600, 0), (0, 0, 0), (-10, 0, 0), (10, 0, 0), (0, 0, -30)]
        {
            check.host.archive.clock_error_seconds.set(Some(error_seconds));
            check.host.set_clock_errors(own_error_seconds, 0);
            let time = check.pass_second().await;
            check.wait_until_archived().await?;
            check
                .host
                .archive
                .upload_times
                .borrow_mut()
                .values_mut()
                .for_each(|upload_time| *upload_time += delay_seconds);
            check.check_restored_items(Some(time), &[1]).await?;
        }
        Ok(())
    });
}

#[test]
fn test_restore_reports_a_time_that_only_an_unsynchronized_clock_named() {
    run_test(async |check| {
        for (other_clock_count, is_unsynchronized, expected_count) in [(0, false, 0), (2, true, 0), (0, true, 1)] {
            check.host.other_clock_count.set(other_clock_count);
            check.host.is_own_clock_unsynchronized.set(is_unsynchronized);
            check.sleep_seconds(1).await;
            let time = check.pass_second().await;
            check.wait_until_archived().await?;
            check.start_restore(Some(time), &format!("-{time}")).await?;
            let warnings = check.wait_for_job().await?.diagnostics.warnings;
            ensure!(warnings.len() == expected_count, "other_clock_count={other_clock_count} warnings={warnings:?}");
        }
        // The only clock loses 6 s, so this second has a later write.
        let time = check.write_around_suspension().await?;
        check.start_restore(Some(time), "-copy").await?;
        let warnings = check.wait_for_job().await?.diagnostics.warnings;
        ensure!(warnings.iter().any(|text| text.contains("no synchronized clock")), "warnings={warnings:?}");
        Ok(())
    });
}

#[test]
fn test_slow_clock_of_the_coordinator_does_not_backdate_a_loaded_table() {
    run_test(async |check| {
        check.host.set_clock_errors(-60, 0);
        let time = check.host.get_true_unix_seconds();
        let created_unix_ms = check.check_restored_items(None, &[]).await?.created_unix_ms;
        ensure!(created_unix_ms >= time * 1_000, "created_unix_ms={created_unix_ms} precedes time={time}");
        Ok(())
    });
}

#[test]
fn test_slow_clock_of_a_gateway_does_not_backdate_a_created_table() {
    run_test(async |check| {
        let time = check.pass_second().await;
        // This request has `created_unix_ms` 0, like that of a gateway whose clock is behind.
        check.simulation.create_table("orders").await?;
        let table = check.find_table("orders").await?.context("the table is missing")?;
        let host = check.host.choose_node().context("no node runs")?;
        let times = fetch_table_times(&host, &table).await?;
        ensure!(times == Some(None), "a table that no manifest has is reported with times={times:?}");
        check.wait_until_archived().await?;
        let times = fetch_table_times(&host, &table).await?.flatten().context("the table has no times")?;
        ensure!(*times.start() == time + 1, "times={times:?}, time={time}");
        check.check_restored_items(Some(*times.start()), &[]).await?;
        check.check_items(&format!("orders-{}", times.start()), &[]).await
    });
}

#[test]
fn test_second_after_a_suspension_has_no_later_write_once_the_only_wall_clock_has_jumped() {
    run_test(async |check| {
        check.host.other_clock_count.set(0);
        check.put_item(1).await?;
        let time = check.pass_second().await + 1;
        // All processes are suspended together, so only the wall clock shows that time has passed.
        check.simulation.sleep_for(Duration::from_millis(600)).await;
        check.host.set_clock_errors(6, 0);
        check.put_item(2).await?;
        check.sleep_seconds(10).await;
        check.wait_until_archived().await?;
        check.check_first_item_or_gap(time).await
    });
}

#[test]
fn test_restore_refuses_a_second_on_which_two_machines_disagreed() {
    run_test(async |check| {
        check.host.other_clock_count.set(1);
        let time = check.write_around_suspension().await?;
        check.check_refusal(time + 1, "clocks disagreed").await?;
        for (time, expected_count) in [(time - 1, 0), (time + 1, 1)] {
            let job = check.restore_tables(Some(time), &format!("-{time}")).await?.context("the time is in a gap")?;
            let warnings = &job.diagnostics.warnings;
            ensure!(warnings.len() == expected_count, "time={time} has warnings={warnings:?}");
            ensure!(warnings.iter().all(|text| text.contains(&format_unix_time(time + 6))), "job={job:?}");
        }
        Ok(())
    });
}

#[test]
fn test_restore_refuses_a_second_that_the_clocks_showed_twice() {
    run_test(async |check| {
        let time = check.pass_second().await;
        check.sleep_seconds(10).await;
        check.host.set_clock_errors(-15, -15);
        check.sleep_seconds(30).await;
        let accepted_times = check.check_refusal(time, "twice").await?;
        check.check_restored_items(Some(*accepted_times.last().context("no time is suggested")?), &[]).await?;
        let job = check.restore_tables(Some(time), "-copy").await?.context("the time is in a gap")?;
        ensure!(job.diagnostics.warnings.iter().any(|text| text.contains("twice")), "job={job:?}");
        Ok(())
    });
}

#[test]
fn test_jump_of_one_clock_leaves_no_gap_while_the_others_are_slightly_behind() {
    run_test(async |check| {
        check.host.other_clock_lag.set(Duration::from_millis(200));
        check.pass_second().await;
        check.simulation.sleep_for(Duration::from_millis(600)).await;
        let machine = (check.find_coordinator()? + 1) % MACHINE_COUNT;
        check.simulation.get_world().stop_process(machine, Termination::Crash);
        check.simulation.get_world().wall_clock_lead = Duration::from_secs(3_600);
        check.simulation.get_world().start_process(machine);
        check.sleep_seconds(10).await;
        let gaps = check.wait_until_archived().await?.gaps;
        ensure!(gaps.is_empty(), "gaps={gaps:?}");
        Ok(())
    });
}

#[test]
fn test_base_without_a_point_is_reported() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        check.host.are_other_clocks_unreachable.set(true);
        check.sleep_seconds(3).await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_for_error("queries of their clocks").await.map(drop)
    });
}

#[test]
fn test_status_has_exactly_the_refused_seconds_after_the_clocks_were_slow() {
    for error_seconds in [-8 * 86_400, -40] {
        run_test(async move |check| {
            check.sleep_seconds(30).await;
            check.restart_cluster(|| check.host.are_other_clocks_unreachable.set(true)).await;
            check.sleep_seconds(15).await;
            check.host.are_other_clocks_unreachable.set(false);
            check.wait_until_archived().await?;
            check.host.set_clock_errors(error_seconds, error_seconds);
            check.sleep_seconds(10).await;
            check.host.set_clock_errors(0, 0);
            check.sleep_seconds(10).await;
            let status = check.wait_until_archived().await?;
            let (first, last) =
                status.earliest_restorable_time.zip(status.latest_restorable_time).context("no base")?;
            for time in first..=last {
                let is_refused = check.restore_tables(Some(time), &format!("-{time}")).await?.is_none();
                let is_reported = status.gaps.iter().any(|gap| (gap.start..=gap.end).contains(&time));
                ensure!(is_refused == is_reported, "time={time} has is_refused={is_refused}: {status:?}");
            }
            ensure!(!status.gaps.is_empty(), "the backup has no gap");
            Ok(())
        });
    }
}

#[test]
fn test_bounds_hold_although_the_coordinators_clock_is_off_by_less_than_a_second() {
    for (other_lead_seconds, other_lag_ms) in [(0, 900), (1, 100), (0, 300), (1, 700)] {
        run_test(async move |check| {
            let lag = Duration::from_millis(other_lag_ms);
            check.host.set_clock_errors(0, other_lead_seconds);
            check.host.other_clock_lag.set(lag);
            check.sleep_seconds(3).await;
            let (table_id, first_time) =
                (check.get_table_id(TABLE_NAME).await?, check.host.get_true_unix_seconds() + 1);
            let mut writes = Vec::new();
            while check.host.get_true_unix_seconds() < first_time + 5 {
                let mut write = check.put_timed_item(table_id, 0, writes.len() as u64).await;
                // The other two machines have the right time.
                for time in [&mut write.started_at, &mut write.ended_at] {
                    *time = *time + Duration::from_secs(other_lead_seconds as u64) - lag;
                }
                writes.push(write);
                check.simulation.sleep_for(Duration::from_millis(50)).await;
            }
            check.wait_until_archived().await?;
            for time in first_time..first_time + 4 {
                let job =
                    check.restore_tables(Some(time), &format!("-{time}")).await?.context("the time is in a gap")?;
                check_time_bounds(&writes, job.timestamp.context("the job has no timestamp")?, job.bounds)?;
            }
            Ok(())
        });
    }
}
