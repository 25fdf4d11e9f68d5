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
    gateway_commit_counts: [usize; NODE_COUNT],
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
                    Some(Ok(ClientResponse::Transaction(TransactionResult::Committed(_)))) => {
                        outcome.commit_count += 1;
                        outcome.gateway_commit_counts[client_index % NODE_COUNT] += 1;
                    }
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

#[test]
fn test_gateways_with_equally_many_clients_get_similar_shares_of_a_hot_item() {
    let mut commit_counts = run_clients(2_060).gateway_commit_counts;
    commit_counts.sort();
    assert!(3 * commit_counts[0] >= 2 * commit_counts[NODE_COUNT - 1], "commit_counts={commit_counts:?}");
}

/// Crashes a majority of the group of an indexed hot item while transactions are queued for it. Each of them also writes an
/// item of a group that keeps its quorum. Returns how many of those items cannot be read 10 s later, and asserts that
/// the transactions are atomic once the quorum is back.
fn count_locked_items_after_quorum_loss(is_delegation_enabled: bool, crash_delay: Duration) -> usize {
    let mut cluster = Cluster::bootstrap_cluster(7, 1, |_, config| {
        if !is_delegation_enabled {
            config.partition.min_delegation_queue_length = usize::MAX;
        }
    });
    let hot_table = Table::create_table(&mut cluster);
    deliveries::add_feed(&mut cluster, &hot_table, deliveries::create_index_change());
    let ledger_id = cluster.get_node(0).get_map().tables[&coppicedb_model::TableId::LEDGER].root_group_id;
    let ledger_indexes = known_issues::list_member_indexes(&mut cluster, ledger_id);
    let mut lost_indexes = known_issues::list_member_indexes(&mut cluster, hot_table.0.root_group_id);
    lost_indexes.sort_by_key(|index| ledger_indexes.contains(index));
    lost_indexes.truncate(2);
    let gateway = (0..7).find(|index| !lost_indexes.contains(index)).unwrap();
    let create_available_table = |index: u32| {
        let table = Table::create_dated_table(&mut cluster, &format!("table{index}"), Duration::ZERO);
        let member_indexes = known_issues::list_member_indexes(&mut cluster, table.0.root_group_id);
        lost_indexes.iter().any(|index| !member_indexes.contains(index)).then_some(table)
    };
    let other_table = (0..20).find_map(create_available_table).expect("every table's group would lose its quorum");
    other_table.put_items(&mut cluster, gateway, 0..ITEM_COUNT, 0);
    hot_table.put_items(&mut cluster, gateway, HOT_ID..HOT_ID + 1, 0);
    cluster.advance_time(Duration::from_secs(5));

    let mut hot_write = hot_table.create_write(HOT_ID, 0);
    let update = Update::parse("ADD n :one", r#"{"id":{"N":"0"}}"#, r#"{":one":{"N":"1"}}"#).unwrap();
    hot_write.action.kind = WriteKind::Update(update);
    let submit_transaction = |id: u32| {
        let writes = vec![other_table.create_write(id, 1), hot_write.clone()];
        cluster.submit_request(gateway, hot_table.create_transaction(id.into(), writes))
    };
    let _tokens: Vec<u64> = (0..ITEM_COUNT).map(submit_transaction).collect();
    cluster.advance_time(crash_delay);
    lost_indexes.iter().for_each(|&index| cluster.crash_node(index));
    cluster.advance_time(Duration::from_secs(10));
    let submit_read = |id| cluster.submit_request(gateway, ClientRequest::Read([other_table.build_key(id)].into(), 1));
    let tokens: Vec<u64> = (0..ITEM_COUNT).map(submit_read).collect();
    let locked_count = tokens.into_iter().filter(|&token| cluster.wait_for_response(token).is_err()).count();

    lost_indexes.iter().for_each(|&index| cluster.start_node(index));
    cluster.advance_time(Duration::from_secs(10));
    let other_items = other_table.read_items(&mut cluster, gateway, 0..ITEM_COUNT);
    let commit_count = (0..).zip(other_items).filter(|(id, item)| *item == Some(create_item(*id, 1))).count();
    let initial_item = create_item(HOT_ID, 0);
    let apply_update = |item: Item, _| match hot_write.action.kind.apply(Some(&item)) {
        Ok(coppicedb_model::Change::Put(item)) => item,
        result => panic!("result={result:?}"),
    };
    let expected_item = (0..commit_count).fold(initial_item, apply_update);
    let hot_items = hot_table.read_items(&mut cluster, gateway, HOT_ID..HOT_ID + 1);
    assert_eq!(hot_items, [Some(expected_item)], "commit_count={commit_count}, crash_delay={crash_delay:?}");
    locked_count
}

/// Returns the locked items of 40 runs, whose crashes are 50 µs apart.
fn list_locked_item_counts(is_delegation_enabled: bool) -> [usize; 40] {
    let crash_delays = std::array::from_fn(|index| Duration::from_micros(50) * index as u32);
    crash_delays.map(|crash_delay| count_locked_items_after_quorum_loss(is_delegation_enabled, crash_delay))
}

#[test]
fn test_queued_transactions_without_a_delegation_unlock_their_other_items_after_a_quorum_loss() {
    assert_eq!(list_locked_item_counts(false), [0; 40]);
}

/// A delegated attempt cannot be revoked.
#[test]
#[should_panic(expected = "known issue 20")]
fn test_delegated_transactions_unlock_their_other_items_after_a_quorum_loss() {
    assert_eq!(list_locked_item_counts(true), [0; 40], "known issue 20");
}
