//! Exports without a time from a backup that is behind.

use super::*;

impl BackupCheck {
    async fn check_export_warning(&self, case: &str, time: Option<u64>, expected_count: usize) -> Result<()> {
        let (table, destination) = (TABLE_NAME.into(), build_location());
        let mut source = build_location();
        source.url.push('/');
        let source = (case == "trailing slash").then_some(source);
        self.execute_request(Request::Export { source, time, allow_uncertain: false, table, destination }).await?;
        let warnings = self.poll_job(Request::ExportStatus).await?.diagnostics.warnings;
        ensure!(warnings.len() == expected_count, "case={case} has warnings={warnings:?}");
        Ok(())
    }
}

#[test]
fn test_export_of_the_latest_time_warns_if_the_backup_is_behind() {
    run_test(async |check| {
        let time = check.wait_until_archived().await?.latest_restorable_time;
        check.check_export_warning("running", None, 0).await?;
        check.refuse_manifests();
        check.sleep_seconds(30).await;
        check.check_export_warning("stalled", None, 1).await?;
        check.execute_request(Request::BackupStop).await?;
        check.check_export_warning("stopped", None, 1).await?;
        check.check_export_warning("trailing slash", None, 1).await?;
        check.check_export_warning("explicit time", time, 0).await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.check_export_warning("restarted", None, 1).await?;
        check.end_interception();
        check.wait_until_archived().await?;
        check.check_export_warning("recovered", None, 0).await
    });
}
