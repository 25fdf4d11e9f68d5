//! The job that receives a salvage.

use super::*;
use coppicedb_backup::{NewTable, Response, SalvageStep};
use coppicedb_model::{WriteKind, build_key};
use coppicedb_protocol::{ArchivedToken, TOKEN_LIFETIME, Timestamp, encode};

impl BackupCheck {
    /// Sends every step but the last of a salvage of one trade, which has the token `id` and put the hash key `id`.
    async fn upload_trade(&self, table: &NewTable, id: u8) -> Result<u64> {
        let Response::Job(job) = self.execute_request(Request::SalvageStart).await? else { panic!("there is no job") };
        let put = ItemAddress::new(TableId::default(), id.into(), 0).build_put(0, 0, None);
        let WriteKind::Put(item) = put.action.kind else { panic!("the write is no put") };
        let ledger_key = build_key(TableId::LEDGER, &[id], &[]);
        let token = ArchivedToken {
            position: coppicedb_model::KeyPosition::from_key(&ledger_key).to_boundary(),
            id: xxhash_rust::xxh3::xxh3_128(&ledger_key),
            digest: id.into(),
            timestamp: Timestamp::default(),
            expiry: Timestamp(TOKEN_LIFETIME.as_nanos() as u64),
        };
        for step in [
            SalvageStep::CreateTable { index: 0, table: table.clone(), size_bytes: 0 },
            SalvageStep::LoadItems { table_index: 0, items: vec![item.to_json()] },
            SalvageStep::StageTokens { index: 0, encoded_tokens: hex::encode(encode(&[token].as_slice())) },
        ] {
            self.execute_request(Request::SalvageStep { job_id: job.job_id, step }).await?;
        }
        Ok(job.job_id)
    }

    async fn finish_salvage(&self, job_id: u64) -> Result<Response, BackupError> {
        let step = SalvageStep::Finish { table_count: 1, token_batch_count: 1 };
        self.execute_request(Request::SalvageStep { job_id, step }).await
    }

    /// Deletes [`TABLE_NAME`], and returns its definition.
    async fn take_table(&self) -> Result<NewTable> {
        let table = self.find_table(TABLE_NAME).await?.context("the table does not exist")?;
        self.delete_table(TABLE_NAME).await?;
        Ok(NewTable { name: TABLE_NAME.into(), key_schema: table.key_schema.clone(), settings: table.settings.clone() })
    }

    pub(super) fn has_hidden_tables(&self) -> bool {
        self.simulation.get_map().is_none_or(|map| map.tables.values().any(|table| table.name.contains(":load:")))
    }
}

#[test]
fn test_repeated_salvage_publishes_only_its_own_items_and_tokens_after_a_restart() {
    run_test(async |check| {
        let table = check.take_table().await?;
        let killed_job_id = check.upload_trade(&table, 1).await?;
        let job_id = check.upload_trade(&table, 2).await?;
        ensure!(check.finish_salvage(killed_job_id).await.is_err(), "a replaced salvage was accepted");
        ensure!(check.find_table(TABLE_NAME).await?.is_none(), "the table is visible before the last step");
        check.finish_salvage(job_id).await?;
        check.restart_cluster(|| ()).await;
        while check.find_table(TABLE_NAME).await?.is_none() {}
        for token in 1..=2 {
            check.send_trade(token, 10 + u64::from(token)).await?;
        }
        check.wait_for_job().await?;
        check.sleep_seconds(20).await;
        ensure!(!check.has_hidden_tables(), "a hidden table is left");
        check.check_items(TABLE_NAME, &[2, 11]).await?;
        check.wait_until_archived().await?;
        check.check_restored_items(None, &[2, 11]).await.map(drop)
    });
}

#[test]
fn test_salvage_that_is_no_longer_renewed_leaves_no_table_and_no_token() {
    run_test(async |check| {
        let job_id = check.upload_trade(&check.take_table().await?, 1).await?;
        for _ in 0..4 {
            check.sleep_seconds(30).await;
            check.execute_request(Request::SalvageStep { job_id, step: SalvageStep::Renew }).await?;
        }
        let error = check.wait_for_job().await.err().context("the salvage has succeeded")?;
        ensure!(error.to_string().contains("has not renewed"), "error={error}");
        ensure!(check.finish_salvage(job_id).await.is_err(), "an ended salvage was accepted");
        check.sleep_seconds(20).await;
        ensure!(!check.has_hidden_tables(), "a hidden table is left");
        check.simulation.create_table(TABLE_NAME).await?;
        check.send_trade(1, 11).await?;
        check.check_items(TABLE_NAME, &[11]).await
    });
}
