//! Bursts of transactions that all conflict, on a cluster without faults. None may deadlock or starve.

use std::time::Duration;

use anyhow::{Result, ensure};
use coppicedb_model::TableId;
use coppicedb_node::REQUEST_TIMEOUT;
use coppicedb_protocol::{
    CallIdentity, ClientError, ClientRequest, ClientResponse, ClientResult, FailureCause, Limit, TransactionResult,
    WriteTransaction,
};
use futures::future::join_all;

use super::ItemAddress;
use crate::operator::POLL_INTERVAL;
use crate::simulation::Simulation;

/// The size and the timeout of each burst. The short timeout ends before a slow recovery could break a deadlock.
const BURSTS: [(usize, Duration); 2] = [(16, REQUEST_TIMEOUT), (4, Duration::from_millis(1_500))];
/// The bursts that may be repeated because a leader suspended its migrating leaves during them.
const MAX_INTERRUPTION_COUNT: u32 = 2;
/// No other workload uses this hash key.
const HASH_KEY: u64 = u64::MAX;
/// A burst can overfill a smaller write buffer during one slow checkpoint. A real node has at least 1 MiB.
const MIN_SUFFICIENT_BUFFER_BYTES: u64 = 48_000;

/// Retries `transaction` before `deadline`, and only after an error that the profile's small limits require: a try has
/// outlasted the records of its outcome, as in the search for a relay, or the burst has overfilled a write buffer.
async fn send_transaction(
    simulation: &Simulation,
    mut transaction: WriteTransaction,
    deadline: Duration,
) -> Option<ClientResult> {
    let is_small_buffer_full = |limit| {
        limit == Limit::StorageBacklog && simulation.profile.storage.write_buffer_bytes < MIN_SUFFICIENT_BUFFER_BYTES
    };
    loop {
        let expires_at = simulation.compute_expiry(simulation.profile.partition.retry_record_lifetime);
        let result = simulation.send_request(ClientRequest::Transaction(transaction.clone()), deadline).await;
        let is_retryable = match &result {
            Some(Err(ClientError::Refused(FailureCause::Overload(overload)))) => is_small_buffer_full(overload.limit),
            // A first try that is shed must be refused. Only a retry has an earlier try whose outcome is unknown.
            Some(Err(ClientError::Unknown(FailureCause::Overload(overload)))) => {
                transaction.call.is_possible_retry() && is_small_buffer_full(overload.limit)
            }
            Some(Err(error @ ClientError::Unknown(_))) => {
                error.to_string().contains("has expired") && simulation.get_time() >= expires_at
            }
            _ => false,
        };
        if !is_retryable || simulation.get_time() >= deadline {
            return result;
        }
        transaction.call = CallIdentity::new(transaction.call.id, transaction.call.try_number + 1);
    }
}

/// A reply that a fault delayed limits a gateway's calls for twice its latency and another 500 ms.
fn compute_start_delay(simulation: &Simulation) -> Duration {
    2 * simulation.profile.router.try_timeout + Duration::from_secs(1)
}

/// Every transaction puts one item in each of `table_ids`, so it usually spans several groups.
pub(super) async fn check_contention(simulation: &Simulation, table_ids: &[TableId]) -> Result<()> {
    let profile = &simulation.profile;
    if profile.has_small_queues || !profile.partition.conflict_rule.queues_prepares {
        return Ok(());
    }
    simulation.sleep_for(compute_start_delay(simulation)).await;
    let writes: Vec<_> = table_ids.iter().map(|&id| ItemAddress::new(id, HASH_KEY, 0).build_put(0, 0, None)).collect();
    let mut interruption_count = 0;
    for (transaction_count, timeout) in BURSTS {
        loop {
            while is_any_leaf_suspended(simulation) {
                simulation.sleep_for(POLL_INTERVAL).await;
            }
            let suspension_count = count_suspensions(simulation);
            let deadline = simulation.get_time() + timeout;
            let calls = (0..transaction_count)
                .map(|_| send_transaction(simulation, simulation.build_transaction(writes.clone()), deadline));
            let mut results = join_all(calls).await;
            results.retain(|result| {
                !matches!(result, Some(Ok(ClientResponse::Transaction(TransactionResult::Committed(_)))))
            });
            let Some(result) = results.first() else { break };
            // A burst is a viral load under the profile's limits, and a suspension may outlast its timeout.
            let is_interrupted = count_suspensions(simulation) > suspension_count
                && results.iter().all(|result| matches!(result, Some(Err(_))));
            interruption_count += 1;
            ensure!(
                is_interrupted && interruption_count <= MAX_INTERRUPTION_COUNT,
                "no progress: a contended transaction got result={result:?} without any fault"
            );
            simulation.count_branch("burst repeated after a suspension");
        }
    }
    Ok(())
}

fn count_suspensions(simulation: &Simulation) -> u64 {
    let world = simulation.get_world();
    let processes = world.machines.iter().filter_map(|machine| machine.process.as_ref());
    processes
        .flat_map(|process| process.iterate_nodes())
        .map(|node| node.get_metrics().partition.suspension_count)
        .sum()
}

fn is_any_leaf_suspended(simulation: &Simulation) -> bool {
    let world = simulation.get_world();
    let processes = world.machines.iter().filter_map(|machine| machine.process.as_ref());
    let mut leaders =
        processes.flat_map(|process| process.iterate_nodes()).flat_map(|node| node.iterate_partition_leaders());
    leaders.any(|(.., leader)| leader.get_suspension_end().is_some())
}

#[cfg(test)]
mod tests {
    use coppicedb_partition::PartitionConfig;
    use coppicedb_router::RouterConfig;
    use futures::future::join;

    use super::*;
    use crate::profile::Profile;
    use crate::simulation::run_simulation;

    /// Returns the failure of the check if every disk is backlogged until `backlog_duration` after the first burst.
    fn run_with_backlog(write_buffer_bytes: u64, backlog_duration: Duration) -> Option<String> {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut profile = Profile {
            has_small_queues: false,
            max_shard_count: 1,
            bootstrap_fault_duration: Duration::ZERO,
            partition: PartitionConfig::default(),
            router: RouterConfig::default(),
            ..Profile::generate(&mut rng)
        };
        profile.storage.write_buffer_bytes = write_buffer_bytes;
        let scenario = |simulation: Simulation| async move {
            let workloads = simulation.bootstrap_cluster().await?;
            let backlog = async {
                for (delay, is_backlogged) in
                    [(Duration::ZERO, true), (compute_start_delay(&simulation) + backlog_duration, false)]
                {
                    simulation.sleep_for(delay).await;
                    let world = simulation.get_world();
                    let disks = world.machines.iter().map(|machine| machine.disk.get_disk(0));
                    disks.for_each(|disk| disk.set_backlogged(is_backlogged));
                }
            };
            join(check_contention(&simulation, &workloads.table_ids), backlog).await.0
        };
        run_simulation(profile, rng, scenario).failure
    }

    #[test]
    fn test_shed_transaction_commits_after_a_backlog_of_a_small_buffer() {
        assert_eq!(run_with_backlog(20_000, Duration::from_secs(2)), None);
    }

    #[test]
    fn test_backlog_fails_the_check_at_the_deadline_or_with_a_sufficient_buffer() {
        for (write_buffer_bytes, backlog_duration) in
            [(20_000, 2 * REQUEST_TIMEOUT), (MIN_SUFFICIENT_BUFFER_BYTES, Duration::from_secs(2))]
        {
            let failure = run_with_backlog(write_buffer_bytes, backlog_duration).unwrap_or_default();
            assert!(failure.contains("no progress"), "write_buffer_bytes={write_buffer_bytes}, failure={failure}");
        }
    }
}
