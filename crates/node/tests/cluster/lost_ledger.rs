//! Transactions and their items while the group of their token, or that of an item, has no quorum.

use crate::known_issues::list_member_indexes;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);

/// Returns a cluster, a table, a gateway, and two other nodes that are a majority of the ledger's root group and a
/// minority of the table's group.
pub fn create_separate_groups() -> (Cluster, Table, usize, Vec<usize>) {
    let mut cluster = Cluster::bootstrap_cluster(7, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let item_indexes = list_member_indexes(&mut cluster, table.0.root_group_id);
    let ledger_id = cluster.get_node(0).get_map().tables[&coppicedb_model::TableId::LEDGER].root_group_id;
    let mut lost_indexes = list_member_indexes(&mut cluster, ledger_id);
    lost_indexes.sort_by_key(|index| item_indexes.contains(index));
    lost_indexes.truncate(2);
    let gateway = (0..7).find(|index| !lost_indexes.contains(index)).unwrap();
    (cluster, table, gateway, lost_indexes)
}

/// Submits one transaction for each item, and returns the token of each request.
fn submit_transactions(cluster: &mut Cluster, table: &Table, gateway: usize, value: u32) -> Vec<u64> {
    let submit_transaction = |id: u32| {
        let transaction =
            table.create_transaction((value * ITEM_COUNT + id).into(), vec![table.create_write(id, value)]);
        cluster.submit_request(gateway, transaction)
    };
    (0..ITEM_COUNT).map(submit_transaction).collect()
}

#[test]
fn test_items_of_transactions_with_a_lost_ledger_vote_are_unlocked() {
    for is_silent in [false, true] {
        let (mut cluster, table, gateway, lost_indexes) = create_separate_groups();
        for token in submit_transactions(&mut cluster, &table, gateway, 0) {
            assert_committed(&cluster.wait_for_response(token));
        }
        cluster.advance_time(SECOND);
        let tokens = submit_transactions(&mut cluster, &table, gateway, 1);
        for &index in &lost_indexes {
            if is_silent { cluster.isolate_node(index) } else { cluster.crash_node(index) }
        }
        let is_committed: Vec<_> = tokens.into_iter().map(|token| cluster.wait_for_response(token).is_ok()).collect();
        assert!(is_committed.contains(&false));
        let expected_items: Vec<_> =
            (0..).zip(is_committed).map(|(id, is_committed)| Some(create_item(id, is_committed.into()))).collect();
        assert_eq!(table.read_items(&mut cluster, gateway, 0..ITEM_COUNT), expected_items);

        if is_silent {
            cluster.heal_network();
        } else {
            lost_indexes.iter().for_each(|&index| cluster.start_node(index));
        }
        cluster.advance_time(10 * SECOND);
        assert_eq!(table.read_items(&mut cluster, gateway, 0..ITEM_COUNT), expected_items);
        for token in submit_transactions(&mut cluster, &table, gateway, 1) {
            assert_committed(&cluster.wait_for_response(token));
        }
        table.assert_values(&mut cluster, gateway, 0..ITEM_COUNT, 1);
    }
}

/// Only the group of a token knows whether it was used, so each of these transactions must fail.
#[test]
fn test_used_token_is_not_executed_again_while_its_group_has_no_quorum() {
    let (mut cluster, table, gateway, lost_indexes) = create_separate_groups();
    for token in submit_transactions(&mut cluster, &table, gateway, 1) {
        assert_committed(&cluster.wait_for_response(token));
    }
    table.put_items(&mut cluster, gateway, 0..ITEM_COUNT, 2);
    cluster.advance_time(SECOND);
    lost_indexes.iter().for_each(|&index| cluster.crash_node(index));
    let tokens = submit_transactions(&mut cluster, &table, gateway, 1);
    assert!(tokens.into_iter().filter(|&token| cluster.wait_for_response(token).is_err()).count() > 0);
    table.assert_values(&mut cluster, gateway, 0..ITEM_COUNT, 2);
}

/// Like [`create_separate_groups`], with a majority of the table's group and a minority of the ledger's root group. The
/// gateway is no member of the latter.
fn create_separate_item_group() -> (Cluster, Table, usize, Vec<usize>) {
    let (mut cluster, table, _, _) = create_separate_groups();
    let ledger_id = cluster.get_node(0).get_map().tables[&coppicedb_model::TableId::LEDGER].root_group_id;
    let ledger_indexes = list_member_indexes(&mut cluster, ledger_id);
    let mut lost_indexes = list_member_indexes(&mut cluster, table.0.root_group_id);
    lost_indexes.sort_by_key(|index| ledger_indexes.contains(index));
    lost_indexes.truncate(2);
    let gateway = (0..7).find(|index| !lost_indexes.contains(index) && !ledger_indexes.contains(index)).unwrap();
    (cluster, table, gateway, lost_indexes)
}

/// Loses the item's group when a transaction is acknowledged. Returns the results of its repetition, and of a call with
/// its token and another digest.
fn repeat_after_loss_of_item_group(is_coordinator_lost: bool) -> [ClientResult; 2] {
    let (mut cluster, table, gateway, lost_indexes) = create_separate_item_group();
    let ledger_id = cluster.get_node(0).get_map().tables[&coppicedb_model::TableId::LEDGER].root_group_id;
    let ledger_indexes = list_member_indexes(&mut cluster, ledger_id);
    let other_gateway = ledger_indexes.into_iter().find(|index| !lost_indexes.contains(index)).unwrap();
    let transaction = table.create_transaction(1, vec![table.create_write(0, 1)]);
    assert_committed(&cluster.execute_request(gateway, transaction.clone()));
    lost_indexes.iter().chain(is_coordinator_lost.then_some(&gateway)).for_each(|&index| cluster.crash_node(index));
    let other_transaction = table.create_transaction(1, vec![table.create_write(0, 2), table.create_write(1, 2)]);
    let results = [transaction, other_transaction].map(|request| cluster.execute_request(other_gateway, request));
    lost_indexes.iter().for_each(|&index| cluster.start_node(index));
    cluster.advance_time(30 * SECOND);
    assert_eq!(table.read_items(&mut cluster, other_gateway, 0..2), [Some(create_item(0, 1)), None]);
    results
}

#[test]
fn test_repetition_of_an_acknowledged_transaction_needs_no_quorum_of_its_item() {
    let [repetition, mismatch] = repeat_after_loss_of_item_group(false);
    assert_committed(&repetition);
    assert_eq!(mismatch, Ok(ClientResponse::Transaction(TransactionResult::TokenMismatch)));
}

/// Only the coordinator and the item's group know that the item was prepared.
#[test]
#[should_panic(expected = "known issue 264")]
fn test_repetition_needs_no_quorum_of_its_item_after_the_loss_of_its_coordinator() {
    let [repetition, _] = repeat_after_loss_of_item_group(true);
    assert!(repetition.is_ok(), "known issue 264: repetition={repetition:?}");
}

/// Recovery could not end an intent of such a check, because it probes the item's group.
#[test]
fn test_gateway_that_fails_in_a_token_check_leaves_no_token_locked() {
    let (mut cluster, table, gateway, lost_indexes) = create_separate_item_group();
    lost_indexes.iter().for_each(|&index| cluster.crash_node(index));
    for token in submit_transactions(&mut cluster, &table, gateway, 0) {
        assert!(cluster.wait_for_response(token).is_err());
    }
    cluster.advance_time(10 * SECOND);

    cluster.blocked_links.extend((0..7).map(|index| (index, gateway)));
    submit_transactions(&mut cluster, &table, gateway, 1);
    cluster.advance_time(SECOND / 20);
    cluster.crash_node(gateway);
    cluster.advance_time(30 * SECOND);
    let oldest_age = cluster.iterate_nodes().map(|(_, node)| node.measure_oldest_intent_age()).max();
    assert_eq!(oldest_age, Some(Duration::ZERO));
}

#[test]
fn test_background_calls_to_a_group_without_a_quorum_refuse_no_table_operation() {
    let (mut cluster, _, gateway, lost_indexes) = create_separate_groups();
    lost_indexes.iter().for_each(|&index| cluster.crash_node(index));
    let group_id = Some(cluster.get_node(gateway).get_map().tables[&coppicedb_model::TableId::LEDGER].root_group_id);
    for _ in 0..5_000 {
        let request = GroupRequest::Feed(Box::new(FeedRequest::CheckRank { rank: 1 }));
        cluster.submit_request(gateway, ClientRequest::Job(Box::new(JobRequest::Call { group_id, request })));
    }
    let request = ClientRequest::Catalog(CatalogRequest::Describe { name: TABLE_NAME.into() });
    let result = cluster.execute_request(gateway, request);
    assert!(result.is_ok(), "result={result:?}");
}
