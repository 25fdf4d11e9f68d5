//! What keeps a node within its memory budget.

use crate::harness::*;
use coppicedb_model::{Condition, Item, WriteKind};
use coppicedb_protocol::*;
use std::time::Duration;

#[test]
fn test_items_in_replies_to_writes_do_not_fill_the_connection_to_a_peer() {
    let mut cluster = Cluster::bootstrap_cluster(3, 90, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let item = Item::from_json(&format!(r#"{{"id":{{"N":"0"}},"text":{{"S":"{}"}}}}"#, "x".repeat(400_000))).unwrap();
    let mut write = table.create_write(0, 0);
    write.action.kind = WriteKind::Put(item.clone());
    cluster.execute_request(0, ClientRequest::Write(write, CallIdentity::new(1, 1))).unwrap();
    let leader = cluster.find_leader(table.0.root_group_id);
    let gateway = (leader + 1) % 3;
    let mut write = table.create_write(0, 0);
    write.action.condition = Some(Condition::parse("attribute_not_exists(id)", "{}").unwrap());
    write.returned_items.old_on_failure = true;

    // Each repetition is answered from one retry record, so the log does not limit them.
    let request = ClientRequest::Write(write.clone(), CallIdentity::new(2, 1));
    for token in (0..200).map(|_| cluster.submit_request(gateway, request.clone())).collect::<Vec<_>>() {
        let Ok(ClientResponse::Write(Err(rejection))) = cluster.wait_for_response(token) else {
            panic!("no rejection")
        };
        assert!(rejection.item.as_ref() == Some(&item));
    }
    let requests: Vec<_> = (10..210).map(|token| table.create_transaction(token, vec![write.clone()])).collect();
    for token in requests.into_iter().map(|request| cluster.submit_request(gateway, request)).collect::<Vec<_>>() {
        let result = cluster.wait_for_response(token);
        assert!(matches!(result, Ok(ClientResponse::Transaction(TransactionResult::Canceled(_)))));
    }
    assert!(cluster.max_turn_bytes < 36 << 20, "max_turn_bytes={}", cluster.max_turn_bytes);
}

#[test]
fn test_retry_records_stay_within_their_memory_and_refuse_no_write() {
    const MEMORY_BYTES: u64 = 1 << 20;
    /// Two bytes of the quarter of `MEMORY_BYTES` remain for each record.
    const WRITE_COUNT: u32 = 1 << 17;
    let mut cluster = Cluster::bootstrap_cluster(1, 91, |_, config| config.memory_bytes = MEMORY_BYTES);
    let table = Table::create_table(&mut cluster);
    let submit_try = |cluster: &mut Cluster, value: u32, try_number| {
        let call = CallIdentity::new(u128::from(value) << 64, try_number);
        cluster.submit_request(0, ClientRequest::Write(table.create_write(0, value), call))
    };
    let mut max_reserved_bytes = 0;
    for value in 0..WRITE_COUNT {
        let token = submit_try(&mut cluster, value, 1);
        cluster.wait_for_response(token).unwrap();
        max_reserved_bytes = max_reserved_bytes.max(cluster.get_node(0).get_metrics().storage.reserved_cache_bytes);
    }
    assert!(
        (MEMORY_BYTES / 8..=MEMORY_BYTES / 4).contains(&max_reserved_bytes),
        "max_reserved_bytes={max_reserved_bytes}"
    );

    cluster.crash_node(0);
    cluster.start_node(0);
    for value in (0..WRITE_COUNT).step_by(101) {
        let token = submit_try(&mut cluster, value, 2);
        cluster.wait_for_response(token).unwrap();
    }
    table.assert_values(&mut cluster, 0, 0..1, WRITE_COUNT - 1);
    cluster.advance_time(Duration::from_secs(360));
    assert!(cluster.get_node(0).get_metrics().storage.reserved_cache_bytes < 1_000);
}

#[test]
fn test_leader_holds_few_returned_items_at_once() {
    const REQUEST_COUNT: u64 = 60;
    const ITEM_BYTES: usize = 400_000;
    let mut cluster = Cluster::bootstrap_cluster(3, 92, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let leader = cluster.find_leader(table.0.root_group_id);
    let create_failing_write = |id| {
        let text = "x".repeat(ITEM_BYTES);
        let mut write = table.create_write(id, 0);
        write.action.kind =
            WriteKind::Put(Item::from_json(&format!(r#"{{"id":{{"N":"{id}"}},"text":{{"S":"{text}"}}}}"#)).unwrap());
        cluster.execute_request(0, ClientRequest::Write(write, CallIdentity::new(id.into(), 1))).unwrap();
        let mut write = table.create_write(id, 0);
        write.action.condition = Some(Condition::parse("attribute_not_exists(id)", "{}").unwrap());
        write.returned_items.old_on_failure = true;
        write
    };
    let writes: Vec<_> = (0..10).map(create_failing_write).collect();
    let requests = (0..REQUEST_COUNT).map(|token| table.create_transaction(token, writes.clone()));
    let mut tokens: Vec<_> = requests.map(|request| cluster.submit_request(leader, request)).collect();
    let mut total_count = 0;
    while !tokens.is_empty() {
        cluster.advance_time(Duration::from_micros(50));
        let mut canceled_count = 0;
        tokens.retain(|token| match cluster.take_response(*token) {
            None => true,
            Some(Ok(ClientResponse::Transaction(TransactionResult::Canceled(_)))) => {
                canceled_count += 1;
                false
            }
            Some(result) => {
                assert!(matches!(result, Err(ClientError::Refused(_))), "result={result:?}");
                false
            }
        });
        assert!(canceled_count * writes.len() * ITEM_BYTES <= 36 << 20, "canceled_count={canceled_count}");
        total_count += canceled_count;
    }
    assert!(total_count >= 5, "total_count={total_count}");
    let result = cluster.execute_request(leader, table.create_transaction(REQUEST_COUNT, writes));
    assert!(matches!(result, Ok(ClientResponse::Transaction(TransactionResult::Canceled(_)))));
}

#[test]
fn test_read_transaction_is_not_refused_for_its_own_items() {
    let mut cluster = Cluster::bootstrap_cluster(1, 92, |_, config| config.router.flow.max_memory_bytes = 2 << 20);
    let table = Table::create_table(&mut cluster);
    for id in 0..100 {
        let json = format!(r#"{{"id":{{"N":"{id}"}},"text":{{"S":"{}"}}}}"#, "x".repeat(125_000));
        let mut write = table.create_write(id, 0);
        write.action.kind = WriteKind::Put(Item::from_json(&json).unwrap());
        cluster.execute_request(0, ClientRequest::Write(write, CallIdentity::new(id.into(), 1))).unwrap();
    }
    let mut read_items = |count| {
        cluster.execute_request(0, ClientRequest::Read((0..count).map(|id| table.build_key(id)).collect(), 1)).unwrap()
    };
    assert!(matches!(read_items(33), ClientResponse::Items(items) if items.iter().all(Option::is_some)));
    assert!(matches!(read_items(100), ClientResponse::OversizedItems { .. }));
}

#[test]
fn test_leader_holds_few_pages_for_its_own_gateway_at_once() {
    const ITEM_BYTES: usize = 400_000;
    const MEMORY_BYTES: usize = 80 << 20;
    let mut cluster = Cluster::bootstrap_cluster(3, 93, |_, config| config.memory_bytes = MEMORY_BYTES as u64);
    let table = Table::create_table(&mut cluster);
    let json = format!(r#"{{"id":{{"N":"0"}},"text":{{"S":"{}"}}}}"#, "x".repeat(ITEM_BYTES));
    let mut write = table.create_write(0, 0);
    write.action.kind = WriteKind::Put(Item::from_json(&json).unwrap());
    cluster.execute_request(0, ClientRequest::Write(write, CallIdentity::new(1, 1))).unwrap();
    let leader = cluster.find_leader(table.0.root_group_id);
    let range = coppicedb_model::KeyRange::from_key(&table.build_key(0));
    let direction = coppicedb_model::Direction::Forward;
    // A page has at least one item, whatever its limit is.
    let request = ClientRequest::Query(ScanRequest { range, direction, max_item_count: 1, max_size_bytes: 1 }, 1);
    let mut tokens: Vec<_> = (0..150).map(|_| cluster.submit_request(leader, request.clone())).collect();
    while !tokens.is_empty() {
        cluster.advance_time(Duration::from_micros(50));
        let previous_count = tokens.len();
        tokens.retain(|token| cluster.take_response(*token).map(Result::unwrap).is_none());
        let page_count = previous_count - tokens.len();
        assert!(page_count * ITEM_BYTES <= MEMORY_BYTES / 4 + ITEM_BYTES, "page_count={page_count}");
    }
}
