//! The `ClientRequestToken`s of a restored state.

use super::*;
use crate::client::CallHeaders;
use coppicedb_model::build_key;
use coppicedb_protocol::{ClientRequest, TOKEN_LIFETIME};

impl BackupCheck {
    /// Sends a transaction with `token` that puts `hash_key`. The digest depends only on the token.
    async fn send_trade(&self, token: u8, hash_key: u64) -> Result<()> {
        let put = ItemAddress::new(self.get_table_id(TABLE_NAME).await?, hash_key, 0).build_put(0, 0, None);
        let mut transaction = self.simulation.build_transaction(vec![put]);
        transaction.ledger_key = build_key(TableId::LEDGER, &[token], &[]);
        transaction.digest = token.into();
        let request = ClientRequest::Transaction(transaction);
        let (outcome, _) = self.simulation.send_tries(request, CallHeaders::Numbered).await?;
        ensure!(matches!(outcome, WriteOutcome::Applied { .. }), "token={token} has outcome={outcome:?}");
        Ok(())
    }
}

#[test]
fn test_restore_has_exactly_the_unexpired_tokens_of_its_transactions() {
    const EXPIRY_SECONDS: u64 = TOKEN_LIFETIME.as_secs() * 9 / 8;
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        check.send_trade(1, 1).await?;
        check.sleep_seconds(TOKEN_LIFETIME.as_secs() - 60).await;
        // The base has the second token, and the log has the third.
        check.execute_request(Request::BackupStop).await?;
        check.send_trade(2, 2).await?;
        check.sleep_seconds(1).await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.sleep_seconds(70).await;
        check.start_outage();
        check.send_trade(3, 3).await?;
        let time = check.pass_second().await;
        check.send_trade(4, 4).await?;
        check.sleep_seconds(3).await;
        check.end_interception();
        check.wait_until_archived().await?;
        check.execute_request(Request::BackupStop).await?;

        // The cluster is now like a new one.
        check.delete_table(TABLE_NAME).await?;
        check.sleep_seconds(EXPIRY_SECONDS).await;
        check.start_restore(Some(time), "").await?;
        check.wait_for_job().await?;
        for token in 1..=4 {
            check.send_trade(token, 10 + u64::from(token)).await?;
        }
        check.check_items(TABLE_NAME, &[1, 2, 3, 11, 14]).await
    });
}
