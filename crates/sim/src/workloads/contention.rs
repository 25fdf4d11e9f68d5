//! Bursts of transactions that all conflict, on a cluster without faults. None may deadlock or starve.

use std::time::Duration;

use anyhow::{Result, ensure};
use coppicedb_model::TableId;
use coppicedb_node::REQUEST_TIMEOUT;
use coppicedb_protocol::{
    CallIdentity, ClientError, ClientRequest, ClientResponse, ClientResult, TransactionResult, WriteTransaction,
};
use futures::future::join_all;

use super::ItemAddress;
use crate::simulation::Simulation;

/// The size and the timeout of each burst. The short timeout ends before a slow recovery could break a deadlock.
const BURSTS: [(usize, Duration); 2] = [(16, REQUEST_TIMEOUT), (4, Duration::from_millis(1_500))];
/// No other workload uses this hash key.
const HASH_KEY: u64 = u64::MAX;

/// Retries `transaction` only if a try has outlasted the records of its outcome. In some profiles their lifetime is
/// shorter than the search for a relay.
async fn send_transaction(
    simulation: &Simulation,
    mut transaction: WriteTransaction,
    deadline: Duration,
) -> Option<ClientResult> {
    loop {
        let expires_at = simulation.compute_expiry(simulation.profile.partition.retry_record_lifetime);
        match simulation.send_request(ClientRequest::Transaction(transaction.clone()), deadline).await {
            Some(Err(error @ ClientError::Unknown(_)))
                if error.to_string().contains("has expired")
                    && (expires_at..deadline).contains(&simulation.get_time()) =>
            {
                transaction.call = CallIdentity::new(transaction.call.id, transaction.call.try_number + 1);
            }
            result => return result,
        }
    }
}

/// Every transaction puts one item in each of `table_ids`, so it usually spans several groups.
pub(super) async fn check_contention(simulation: &Simulation, table_ids: &[TableId]) -> Result<()> {
    let profile = &simulation.profile;
    if profile.has_small_queues || !profile.partition.conflict_rule.queues_prepares {
        return Ok(());
    }
    // A reply that a fault delayed limits a gateway's calls for twice its latency and another 500 ms.
    simulation.sleep_for(2 * profile.router.try_timeout + Duration::from_secs(1)).await;
    let writes: Vec<_> = table_ids.iter().map(|&id| ItemAddress::new(id, HASH_KEY, 0).build_put(0, 0, None)).collect();
    for (transaction_count, timeout) in BURSTS {
        let deadline = simulation.get_time() + timeout;
        let calls = (0..transaction_count)
            .map(|_| send_transaction(simulation, simulation.build_transaction(writes.clone()), deadline));
        for result in join_all(calls).await {
            let is_committed = matches!(result, Some(Ok(ClientResponse::Transaction(TransactionResult::Committed(_)))));
            ensure!(is_committed, "no progress: a contended transaction got result={result:?} without any fault");
        }
    }
    Ok(())
}
