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

#[test]
fn test_transactions_on_a_table_with_many_indexes_stay_within_the_memory_for_unapplied_writes() {
    use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute, KeySchema, KeyType, Update};
    const MEMORY_BYTES: usize = 80 << 20;
    /// A full batch, and one more change with its item and the shared copy.
    const MAX_ENTRY_BYTES: usize = (1 << 20) + 2 * 410_000;
    let mut cluster = Cluster::bootstrap_cluster(3, 94, |_, config| config.memory_bytes = MEMORY_BYTES as u64);
    let create_attribute = |name: &str| KeyAttribute { name: name.into(), key_type: KeyType::Number };
    let create_index = |number| IndexRecord {
        name: format!("index-{number}"),
        schema: IndexSchema {
            hash_attributes: vec![create_attribute("seller")],
            sort_attributes: Vec::new(),
            projection: IndexProjection::All,
        },
        is_local: false,
        provisioned_throughput: None,
        feed_id: IndexRecord::NO_FEED,
        is_backfilling: false,
    };
    let request = CatalogRequest::Create {
        name: TABLE_NAME.into(),
        key_schema: KeySchema { hash_key: create_attribute("id"), sort_key: None },
        settings: Box::new(TableSettings { indexes: (0..20).map(create_index).collect(), ..Default::default() }),
        created_unix_ms: Duration::from_nanos(cluster.now.0).as_millis() as u64,
        call: CallIdentity::new(cluster.allocate_id().into(), 1),
    };
    let result = cluster.execute_request(0, ClientRequest::Catalog(request));
    let Ok(ClientResponse::Catalog(CatalogResponse::Table(table))) = result else { panic!("result={result:?}") };
    let table = Table(table);
    let create_write = |id, kind| {
        let mut write = table.create_write(id, 0);
        write.action.kind = kind;
        write
    };
    for id in 0..30 {
        let item = Item::from_json(&format!(r#"{{"id":{{"N":"{id}"}},"text":{{"S":"{}"}}}}"#, "x".repeat(400_000)));
        let call = CallIdentity::new(cluster.allocate_id().into(), 1);
        cluster
            .execute_request(0, ClientRequest::Write(create_write(id, WriteKind::Put(item.unwrap())), call))
            .unwrap();
    }
    let update = Update::parse("SET seller = :seller", "{}", r#"{":seller":{"N":"1"}}"#).unwrap();
    let tokens = [0, 10, 20].map(|first_id| {
        let writes = (first_id..first_id + 10).map(|id| create_write(id, WriteKind::Update(update.clone())));
        let request = table.create_transaction(cluster.allocate_id(), writes.collect());
        cluster.submit_request(0, request)
    });
    tokens.into_iter().for_each(|token| drop(cluster.wait_for_response(token).unwrap()));
    for id in 0..30 {
        assert!(table.read_items(&mut cluster, 0, id..id + 1)[0].as_ref().unwrap().get_attribute("seller").is_some());
    }
    let leader = cluster.find_leader(table.0.root_group_id);
    let statistics = cluster.get_node(leader).get_metrics().replica;
    assert!(statistics.largest_entry_bytes <= MAX_ENTRY_BYTES, "statistics={statistics:?}");
    let expected_sizes = MEMORY_BYTES / 16..=MEMORY_BYTES / 16 + (1 << 20) + MAX_ENTRY_BYTES;
    assert!(expected_sizes.contains(&statistics.largest_unapplied_bytes), "statistics={statistics:?}");
}
