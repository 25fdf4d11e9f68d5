//! Bursts of transactions that all conflict, on a cluster without faults. None may deadlock or starve.

use std::time::Duration;

use anyhow::{Result, ensure};
use coppicedb_model::TableId;
use coppicedb_node::REQUEST_TIMEOUT;
use coppicedb_protocol::{ClientRequest, ClientResponse, TransactionResult};
use futures::future::join_all;

use super::ItemAddress;
use crate::simulation::Simulation;

/// The size and the timeout of each burst. The short timeout ends before a slow recovery could break a deadlock.
const BURSTS: [(usize, Duration); 2] = [(16, REQUEST_TIMEOUT), (4, Duration::from_millis(1_500))];
/// No other workload uses this hash key.
const HASH_KEY: u64 = u64::MAX;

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
        let build_request = |_| ClientRequest::Transaction(simulation.build_transaction(writes.clone()));
        let requests = (0..transaction_count).map(build_request);
        for result in join_all(requests.map(|request| simulation.send_request(request, deadline))).await {
            let is_committed = matches!(result, Some(Ok(ClientResponse::Transaction(TransactionResult::Committed(_)))));
            ensure!(is_committed, "no progress: a contended transaction got result={result:?} without any fault");
        }
    }
    Ok(())
}
