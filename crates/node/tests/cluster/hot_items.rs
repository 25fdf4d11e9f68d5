//! Closed-loop transactions whose updates of one item do not commute, beside reads of another item of its group.

use crate::*;
use coppicedb_model::Update;

const NODE_COUNT: usize = 3;
const HOT_ID: u32 = 0;
const COLD_ID: u32 = 1;
const WARM_UP_DURATION: Duration = Duration::from_secs(6);
const MEASURED_DURATION: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The results of `MEASURED_DURATION`.
#[derive(Debug, Default)]
struct Outcome {
    commit_count: usize,
    failure_count: usize,
    /// The attempts after the first of each transaction.
    retry_count: u64,
    max_read_latency: Duration,
}

fn run_clients(client_count: u32) -> Outcome {
    let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, HOT_ID..COLD_ID + 1, 0);
    let mut hot_write = table.create_write(HOT_ID, 0);
    let values = r#"{":zero":{"N":"0"},":one":{"N":"1"}}"#;
    let text = "SET previous = if_not_exists(n, :zero), n = if_not_exists(n, :zero) + :one";
    hot_write.action.kind = WriteKind::Update(Update::parse(text, r#"{"id":{"N":"0"}}"#, values).unwrap());
    let submit_transaction = |cluster: &mut Cluster, client_index: u32| {
        let writes = vec![table.create_write(COLD_ID + 1 + client_index, 0), hot_write.clone()];
        let transaction = table.create_transaction(cluster.allocate_id(), writes);
        cluster.submit_request(client_index as usize % NODE_COUNT, transaction)
    };
    let submit_read = |cluster: &mut Cluster| {
        (cluster.submit_request(0, ClientRequest::Read([table.build_key(COLD_ID)].into(), 1)), cluster.now)
    };
    let count_retries = |cluster: &Cluster| -> u64 {
        cluster.iterate_nodes().map(|(_, node)| node.get_metrics().router.transaction_retry_count).sum()
    };
    let mut tokens: Vec<u64> = (0..client_count).map(|index| submit_transaction(&mut cluster, index)).collect();
    let (mut read_token, mut read_at) = submit_read(&mut cluster);
    let mut outcome = Outcome::default();
    for duration in [WARM_UP_DURATION, MEASURED_DURATION] {
        outcome = Outcome::default();
        let (end, previous_retry_count) = (cluster.now + duration, count_retries(&cluster));
        while cluster.now < end {
            cluster.advance_time(POLL_INTERVAL);
            for (client_index, token) in tokens.iter_mut().enumerate() {
                match cluster.take_response(*token) {
                    None => continue,
                    Some(Ok(ClientResponse::Transaction(TransactionResult::Committed(_)))) => outcome.commit_count += 1,
                    Some(Ok(response)) => panic!("response={response:?}"),
                    Some(Err(_)) => outcome.failure_count += 1,
                }
                *token = submit_transaction(&mut cluster, client_index as u32);
            }
            outcome.max_read_latency = outcome.max_read_latency.max(cluster.now - read_at);
            if let Some(result) = cluster.take_response(read_token) {
                read_token = submit_read(&mut cluster).0;
                // A refused read is repeated, and its latency counts from the first try.
                read_at = if result.is_ok() { cluster.now } else { read_at };
            }
        }
        outcome.retry_count = count_retries(&cluster) - previous_retry_count;
    }
    outcome
}

#[test]
fn test_overloaded_item_keeps_its_rate_and_delays_no_other_item() {
    let peak = run_clients(256);
    let overload = run_clients(12_000);
    assert!(10 * overload.commit_count >= 8 * peak.commit_count, "peak={peak:?}, overload={overload:?}");
    assert!(overload.failure_count > 0, "the item was not overloaded: overload={overload:?}");
    assert!(overload.retry_count < overload.commit_count as u64 / 10, "overload={overload:?}");
    assert!(overload.max_read_latency <= 5 * POLL_INTERVAL, "overload={overload:?}");
}

/// Each transaction waits for about 2 s.
#[test]
fn test_transactions_that_their_item_can_serve_in_time_are_not_refused() {
    let commits_per_second = run_clients(256).commit_count as u64 / MEASURED_DURATION.as_secs();
    let outcome = run_clients(2 * commits_per_second as u32);
    assert_eq!(outcome.failure_count, 0, "outcome={outcome:?}");
}
