//! The chunks of a job on a link that is slower than the nodes.

use super::*;
use crate::backup::host::SlowLink;

const ROW_COUNT: u64 = 8_000;
const VALUE_BYTES: usize = 1_000;

impl BackupCheck {
    /// Imports [`ROW_COUNT`] rows over `link`. Returns the duration, and the link after it.
    async fn import_over_link(&self, link: SlowLink) -> Result<(Duration, SlowLink)> {
        let value = "v".repeat(VALUE_BYTES);
        let rows = String::from_iter((0..ROW_COUNT).map(|hash_key| format!("{hash_key},0,{value}\n")));
        self.host.archive.objects.borrow_mut().insert("players.csv".into(), format!("pk,sk,text\n{rows}").into());
        self.execute_request(Request::BackupStop).await?;
        self.host.slow_link.set(Some(link));
        let started_at = self.simulation.get_time();
        self.start_file_import("players.csv").await?;
        self.wait_for_job().await?;
        let duration = self.simulation.get_time() - started_at;
        self.check_items("players", &Vec::from_iter(0..ROW_COUNT)).await?;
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
