//! The seconds of a backup while clocks are stopped or unreachable.

use super::*;

#[test]
fn test_backup_starts_on_two_machines_although_the_other_clock_is_unreachable() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        let machine = (check.find_coordinator()? + 1) % MACHINE_COUNT;
        check.simulation.get_world().stop_process(machine, Termination::Crash);
        check.host.are_other_clocks_unreachable.set(true);
        check.sleep_seconds(30).await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await.map(drop)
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
#[should_panic(expected = "known issue 161: table=receipts-copy has keys=[1, 2]")]
fn test_second_after_a_suspension_has_no_later_write_without_other_clocks() {
    run_test(async |check| {
        check.host.is_only_clock.set(true);
        let time = check.write_around_suspension().await?;
        check.check_first_item_or_gap(time).await.context("known issue 161")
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
#[should_panic(expected = "known issue 163")]
fn test_slow_clock_of_a_gateway_does_not_backdate_a_created_table() {
    run_test(async |check| {
        let time = check.host.get_true_unix_seconds();
        // This request has `created_unix_ms` 0, like that of a gateway whose clock is behind.
        check.simulation.create_table("orders").await?;
        let created_unix_ms = check.find_table("orders").await?.context("the table is missing")?.created_unix_ms;
        ensure!(created_unix_ms >= time * 1_000, "known issue 163: created_unix_ms={created_unix_ms}, time={time}");
        Ok(())
    });
}
