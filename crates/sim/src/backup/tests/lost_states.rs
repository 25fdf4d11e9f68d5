//! The states of the backup and of the jobs return to earlier values, as when their group is recovered from a lagging replica.

use super::*;
use coppicedb_backup::{GapCause, Response};
use coppicedb_model::{WriteAction, WriteKind, build_key};
use coppicedb_protocol::{ItemWrite, JOB_TABLE_NAME, ReturnedItems};

impl BackupCheck {
    /// Returns a write that restores the current value of the state `name`.
    pub(super) async fn copy_state(&self, name: &str) -> Result<ItemWrite> {
        let key = build_key(self.get_table_id(JOB_TABLE_NAME).await?, name.as_bytes(), &[]);
        // Each read goes to a random machine, which can be down.
        let item = loop {
            match self.simulation.read_items([key.clone()]).await {
                Some(mut items) => break items.remove(0),
                None => self.simulation.sleep_for(POLL_INTERVAL).await,
            }
        };
        let action = WriteAction { kind: item.map_or(WriteKind::Delete, WriteKind::Put), condition: None };
        Ok(ItemWrite { key, action, returned_items: ReturnedItems::default() })
    }

    /// The restart ends each coordinator before it notices the write, as an outage of the group does.
    async fn roll_back_state(&self, write: ItemWrite) -> Result<()> {
        ensure!(matches!(self.simulation.write_item(write).await?, WriteOutcome::Applied { .. }));
        self.restart_cluster(|| ()).await;
        Ok(())
    }

    async fn wait_for_next_round(&self) {
        let manifest_count = self.list_manifests().len();
        while self.list_manifests().len() == manifest_count {
            self.simulation.sleep_for(POLL_INTERVAL).await;
        }
        self.sleep_seconds(1).await;
    }

    /// Loses the state of a restore that has loaded the hash keys 1 and 2, while the table has only the second.
    async fn lose_restore(&self) -> Result<()> {
        self.put_item(1).await?;
        self.put_item(2).await?;
        self.wait_until_archived().await?;
        self.check_restored_items(None, &[1, 2]).await?;
        let rollback = self.copy_state("job").await?;
        self.start_restore(None, "-repeated").await?;
        let name = format!("{TABLE_NAME}-repeated");
        loop {
            let map = self.simulation.get_map().context("a node is down")?;
            let table =
                map.tables.values().find(|table| table.get_job_id().is_some() && table.get_final_name() == name);
            if let Some(table) = table {
                // The job cannot reserve its names without the current map.
                self.host.controller_ping_delay.set(Some(Duration::from_secs(60)));
                if self.simulation.scan_items(table.id.get_range()).await?.is_some_and(|items| items.len() == 2) {
                    break;
                }
            }
            self.simulation.sleep_for(Duration::from_millis(1)).await;
        }
        let mut delete = ItemAddress::new(self.get_table_id(TABLE_NAME).await?, 1, 0).build_put(0, 0, None);
        delete.action.kind = WriteKind::Delete;
        ensure!(matches!(self.simulation.write_item(delete).await?, WriteOutcome::Applied { .. }));
        self.simulation.write_item(rollback).await?;
        self.restart_cluster(|| self.host.controller_ping_delay.set(None)).await;
        ensure!(self.has_hidden_tables(), "the restore has ended before its state was lost");
        Ok(())
    }
}

#[test]
fn test_repeated_restore_has_no_item_of_a_job_whose_state_was_lost() {
    run_test(async |check| {
        check.lose_restore().await?;
        check.wait_until_archived().await?;
        check.start_restore(None, "-repeated").await?;
        check.wait_for_job().await?;
        check.check_items(&format!("{TABLE_NAME}-repeated"), &[2]).await
    });
}

/// Imports and salvages get their ids in the same way.
#[test]
fn test_next_job_does_not_get_the_id_of_a_lost_one() {
    run_test(async |check| {
        check.lose_restore().await?;
        let Response::Job(job) = check.execute_request(Request::SalvageStart).await? else { panic!("there is no job") };
        ensure!(job.job_id == 3, "job_id={}", job.job_id);
        Ok(())
    });
}

#[test]
fn test_job_whose_state_was_lost_is_reported_and_leaves_no_table() {
    run_test(async |check| {
        check.lose_restore().await?;
        check.sleep_seconds(60).await;
        ensure!(!check.has_hidden_tables(), "a hidden table is left");
        let error = check.wait_for_job().await.err().context("the job has succeeded")?;
        ensure!(error.to_string().contains("has lost its state"), "error={error}");
        Ok(())
    });
}

#[test]
fn test_backup_advances_after_a_gap_if_its_state_has_lost_one_round() {
    run_test(async |check| {
        check.wait_for_next_round().await;
        let rollback = check.copy_state("backup").await?;
        check.put_item(1).await?;
        check.wait_for_next_round().await;
        check.roll_back_state(rollback).await?;
        check.put_item(2).await?;
        let status = check.wait_until_archived().await?;
        ensure!(status.gaps.iter().any(|gap| gap.cause == GapCause::DroppedChanges), "status={status:?}");
        check.check_restored_items(None, &[1, 2]).await.map(drop)
    });
}
