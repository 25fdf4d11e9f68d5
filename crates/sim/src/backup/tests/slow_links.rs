//! The chunks of a job on a link that is slower than the nodes.

use super::*;
use crate::backup::host::SlowLink;

const ROW_COUNT: u64 = 8_000;
const VALUE_BYTES: usize = 1_000;

impl BackupCheck {
    /// Imports [`ROW_COUNT`] rows over `link`. Returns the duration, and the link after it.
    async fn import_over_link(&self, link: SlowLink) -> Result<(Duration, SlowLink)> {
        self.import_rows_over_link(link, ROW_COUNT, VALUE_BYTES).await
    }

    async fn import_rows_over_link(
        &self,
        link: SlowLink,
        row_count: u64,
        value_bytes: usize,
    ) -> Result<(Duration, SlowLink)> {
        let value = "v".repeat(value_bytes);
        let rows = String::from_iter((0..row_count).map(|hash_key| format!("{hash_key},0,{value}\n")));
        self.host.archive.objects.borrow_mut().insert("players.csv".into(), format!("pk,sk,text\n{rows}").into());
        self.execute_request(Request::BackupStop).await?;
        self.host.slow_link.set(Some(link));
        let started_at = self.simulation.get_time();
        self.start_file_import("players.csv").await?;
        self.wait_for_job().await?;
        let duration = self.simulation.get_time() - started_at;
        self.check_items("players", &Vec::from_iter(0..row_count)).await?;
        Ok((duration, self.host.slow_link.take().context("the link is not set")?))
    }
}

#[test]
fn test_import_fills_a_slow_link_and_keeps_its_queue_short() {
    run_test(async |check| {
        let bytes_per_second = 400e3;
        let (duration, link) = check.import_over_link(SlowLink { bytes_per_second, ..SlowLink::default() }).await?;
        let delay = link.max_queueing_delay;
        ensure!(delay < Duration::from_millis(300), "max_queueing_delay={delay:?}");
        let min_seconds = ROW_COUNT as f64 * VALUE_BYTES as f64 / bytes_per_second;
        ensure!(duration.as_secs_f64() < 1.5 * min_seconds, "duration={duration:?}, min_seconds={min_seconds}");
        Ok(())
    });
}

/// With the least window, the rows would take 250 round trips.
#[test]
fn test_import_does_not_take_a_long_round_trip_for_congestion() {
    run_test(async |check| {
        let propagation_delay = Duration::from_millis(300);
        let link = SlowLink { bytes_per_second: 1e9, propagation_delay, ..SlowLink::default() };
        let (duration, _) = check.import_over_link(link).await?;
        ensure!(duration < 60 * propagation_delay, "duration={duration:?}");
        Ok(())
    });
}

/// Each row is larger than the least window, so one chunk at a time would take 400 round trips.
#[test]
fn test_import_of_large_items_does_not_take_a_long_round_trip_for_congestion() {
    run_test(async |check| {
        let propagation_delay = Duration::from_millis(140);
        let link = SlowLink { bytes_per_second: 1e9, propagation_delay, ..SlowLink::default() };
        let (duration, _) = check.import_rows_over_link(link, 400, 40_000).await?;
        ensure!(duration < 200 * propagation_delay, "duration={duration:?}");
        Ok(())
    });
}

fn check_large_items_overlap(propagation_delay: Duration) {
    run_test(async move |check| {
        let link = SlowLink { bytes_per_second: 1e9, propagation_delay, ..SlowLink::default() };
        let (duration, _) = check.import_rows_over_link(link, 400, 40_000).await?;
        ensure!(duration < 200 * propagation_delay, "the import is slow: duration={duration:?}");
        Ok(())
    });
}

/// A commit through a remote leader takes two round trips of 200 ms.
#[test]
fn test_import_of_large_items_does_not_take_two_long_round_trips_for_congestion() {
    check_large_items_overlap(Duration::from_millis(400));
}

/// This is known issue 860.
#[test]
#[should_panic(expected = "the import is slow")]
fn test_import_of_large_items_does_not_take_a_commit_of_700_ms_for_congestion() {
    check_large_items_overlap(Duration::from_millis(700));
}

/// The link takes 200 ms for each row.
#[test]
fn test_import_of_large_items_keeps_the_queue_of_a_slow_link_short() {
    run_test(async |check| {
        let link = SlowLink { bytes_per_second: 1e6, ..SlowLink::default() };
        let (_, link) = check.import_rows_over_link(link, 60, 200_000).await?;
        let delay = link.max_queueing_delay;
        ensure!(delay < Duration::from_millis(450), "max_queueing_delay={delay:?}");
        Ok(())
    });
}
