//! Copies of a cluster whose coordinator has not yet recorded its nodes in the backup's state.

use super::*;

impl BackupCheck {
    /// Starts an outage of the destination, and stores a state without nodes, as that of commit 40d8802.
    async fn delete_recorded_nodes(&self) -> Result<()> {
        self.start_outage();
        // Unknown fields are ignored.
        for field_name in ["peer_addresses", "identities"] {
            self.replace_state_text(field_name, "unknown").await?;
        }
        Ok(())
    }

    /// Calls `change_nodes` during a restart with a state without nodes.
    async fn upgrade_cluster(&self, change_nodes: impl FnOnce()) -> Result<()> {
        self.delete_recorded_nodes().await?;
        self.restart_cluster(change_nodes).await;
        self.end_interception();
        Ok(())
    }
}

#[test]
fn test_upgraded_copy_at_new_addresses_continues_only_after_a_confirmation() {
    run_test(async |check| {
        check.upgrade_cluster(|| ()).await?;
        ensure!(!check.wait_until_archived().await?.is_unconfirmed);
        check.upgrade_cluster(|| check.host.address_suffix.set("-copy")).await?;
        check.check_paused("may be a copy").await?;
        check.put_item(1).await?;
        let paused_time = check.pass_second().await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        ensure!(!check.wait_until_archived().await?.is_unconfirmed);
        check.check_restored_items(Some(paused_time), &[1]).await.map(drop)
    });
}

#[test]
fn test_upgraded_copy_without_access_to_the_destination_leaves_the_backup_intact() {
    run_test(async |check| {
        check.delete_recorded_nodes().await?;
        check.check_blocked_copy(1).await
    });
}

#[test]
fn test_copy_from_before_the_first_round_is_unconfirmed() {
    for directory_id in [0, 1] {
        run_test(async move |check| {
            check.execute_request(Request::BackupStop).await?;
            // No check of the history ends before the restart.
            check.intercept_requests(|method, name| {
                Ok(Duration::from_secs(if (method, name) == ("LIST", "manifests") { 10 } else { 0 }))
            });
            check.start_backup(LONG_RETENTION_SECONDS).await?;
            check.restart_cluster(|| check.host.directory_id.set(directory_id)).await;
            check.end_interception();
            let status = check.wait_until_archived().await?;
            ensure!(status.is_unconfirmed == (directory_id != 0), "directory_id={directory_id} has status={status:?}");
            Ok(())
        });
    }
}

#[test]
fn test_copy_from_before_the_first_round_of_a_new_history_pauses() {
    run_test(async |check| {
        let count_markers =
            || check.host.archive.objects.borrow().keys().filter(|name| name.starts_with("backups")).count();
        check.refuse_manifests();
        // Without its last manifest, the new history starts from an empty state.
        check.host.archive.objects.borrow_mut().retain(|name, _| !name.starts_with("manifests"));
        check.restart_cluster(|| check.host.directory_id.set(1)).await;
        check.wait_for_backup(|status| status.is_unconfirmed).await?;
        ensure!(count_markers() == 2, "no new history has started");
        check.restart_cluster(|| check.host.address_suffix.set("-copy")).await;
        check.end_interception();
        check.check_paused("may be a copy").await
    });
}
