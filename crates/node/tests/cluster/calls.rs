//! The tries of one SDK call, and other calls with the same id.

use crate::harness::{Cluster, TABLE_NAME, Table};
use coppicedb_model::{Condition, TableId, Update, WriteKind, build_key};
use coppicedb_protocol::{
    AMBIGUOUS_CALL_REASON, CallIdentity, CatalogRequest, CatalogResponse, ClientError, ClientRequest, ClientResponse,
    ClientResult, DISABLING_DELAY, ItemWrite, TableChange, TransactionResult, TryNumber, UNIQUE_ID_NONCE,
    UNKNOWN_TRY_NUMBER, WriteTransaction,
};
use std::time::Duration;

/// A short lifetime of records.
const LIFETIME: Duration = Duration::from_secs(10);
const REQUEST_DATE: u32 = 1_800_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum CallKind {
    PlainWrite,
    TransactionWithoutToken,
    TransactionWithToken,
}

const CALL_KINDS: [CallKind; 3] =
    [CallKind::PlainWrite, CallKind::TransactionWithoutToken, CallKind::TransactionWithToken];

/// Each kind has an item of its own.
fn create_increment(table: &Table, kind: CallKind) -> ItemWrite {
    let key = format!(r#"{{"id":{{"N":"{}"}}}}"#, kind as u32);
    let mut write = table.create_write(kind as u32, 0);
    write.action.kind = WriteKind::Update(Update::parse("ADD n :one", &key, r#"{":one":{"N":"1"}}"#).unwrap());
    write
}

fn read_counter(cluster: &mut Cluster, table: &Table, kind: CallKind) -> Option<i64> {
    table.read_items(cluster, 0, kind as u32..kind as u32 + 1)[0].as_ref()?.get_attribute("n")?.as_i64()
}

fn create_try(cluster: &mut Cluster, id: u128, try_number: TryNumber) -> CallIdentity {
    CallIdentity {
        nonce: cluster.allocate_id() as u32,
        signed_at: Some(REQUEST_DATE),
        ..CallIdentity::new(id, try_number)
    }
}

/// Returns a new HTTP request with the call id of `kind`.
fn create_request(cluster: &mut Cluster, kind: CallKind, write: ItemWrite, try_number: TryNumber) -> ClientRequest {
    let call = create_try(cluster, u128::MAX / 3 + kind as u128, try_number);
    let ledger_key = match kind {
        CallKind::PlainWrite => return ClientRequest::Write(write, call),
        CallKind::TransactionWithoutToken => call.build_ledger_key(),
        CallKind::TransactionWithToken => build_key(TableId::LEDGER, b"token", &[]),
    };
    ClientRequest::Transaction(WriteTransaction {
        ledger_key,
        digest: 0,
        call,
        writes: vec![write],
        upload_duration: Duration::ZERO,
    })
}

fn send_try(cluster: &mut Cluster, kind: CallKind, write: ItemWrite, try_number: TryNumber) -> ClientResult {
    let request = create_request(cluster, kind, write, try_number);
    cluster.execute_request(0, request)
}

fn send_deletion(cluster: &mut Cluster, try_number: TryNumber) -> ClientResult {
    let call = create_try(cluster, u128::MAX, try_number);
    cluster.execute_request(0, ClientRequest::Catalog(CatalogRequest::Delete { name: TABLE_NAME.into(), call }))
}

#[test]
fn test_equal_try_number_applies_nothing_and_is_acknowledged_only_with_a_token() {
    let mut cluster = Cluster::bootstrap_cluster(3, 430, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let ambiguous_result = Err(ClientError::Unknown(AMBIGUOUS_CALL_REASON.into()));
    for kind in CALL_KINDS {
        let try_numbers = [1, 2, 1, 2, 3, 1];
        let requests =
            try_numbers.map(|number| create_request(&mut cluster, kind, create_increment(&table, kind), number));
        let results = requests.clone().map(|request| cluster.execute_request(0, request));
        assert_eq!(requests.map(|request| cluster.execute_request(1, request)), results, "kind={kind:?}");
        assert!(results[0].is_ok(), "kind={kind:?}, results={results:?}");
        for (index, result) in results.iter().enumerate() {
            let is_ambiguous = index >= 2 && kind != CallKind::TransactionWithToken;
            assert_eq!(result, if is_ambiguous { &ambiguous_result } else { &results[0] }, "kind={kind:?}");
        }
        assert_eq!(read_counter(&mut cluster, &table, kind), Some(1), "kind={kind:?}");
    }
}

/// Without a token, the second call's second try would be byte for byte the retry of the first call.
#[test]
fn test_second_call_with_one_id_and_its_own_token_applies_although_its_first_try_is_lost() {
    let mut cluster = Cluster::bootstrap_cluster(1, 435, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let kind = CallKind::TransactionWithToken;
    for (token, try_number) in [("first", 1), ("second", 2)] {
        let mut request = create_request(&mut cluster, kind, create_increment(&table, kind), try_number);
        let ClientRequest::Transaction(transaction) = &mut request else { unreachable!() };
        transaction.ledger_key = build_key(TableId::LEDGER, token.as_bytes(), &[]);
        crate::assert_committed(&cluster.execute_request(0, request));
    }
    assert_eq!(read_counter(&mut cluster, &table, kind), Some(2));
}

#[test]
fn test_each_retry_renews_its_record() {
    for is_numbered in [true, false] {
        let mut cluster = Cluster::bootstrap_cluster(1, 431, |_, config| {
            config.partition.retry_record_lifetime = LIFETIME;
            config.partition.ledger_lifetime = LIFETIME;
        });
        let table = Table::create_table(&mut cluster);
        for try_number in (1..=5).map(|number| if is_numbered { number } else { UNKNOWN_TRY_NUMBER }) {
            for kind in CALL_KINDS {
                send_try(&mut cluster, kind, create_increment(&table, kind), try_number).unwrap();
                assert_eq!(read_counter(&mut cluster, &table, kind), Some(1), "kind={kind:?}, try_number={try_number}");
            }
            cluster.advance_time(LIFETIME * 9 / 10);
        }
    }
}

#[test]
fn test_each_call_with_a_token_renews_it() {
    let mut cluster = Cluster::bootstrap_cluster(1, 436, |_, config| config.partition.ledger_lifetime = LIFETIME);
    let table = Table::create_table(&mut cluster);
    let kind = CallKind::TransactionWithToken;
    for _ in 0..4 {
        send_try(&mut cluster, kind, create_increment(&table, kind), 1).unwrap();
        cluster.advance_time(LIFETIME * 9 / 10);
    }
    assert_eq!(read_counter(&mut cluster, &table, kind), Some(1));
}

#[test]
fn test_records_outlive_their_promised_periods_by_a_deadline_on_each_side() {
    for (kind, period_seconds) in [(CallKind::PlainWrite, 300), (CallKind::TransactionWithToken, 600)] {
        let mut cluster = Cluster::bootstrap_cluster(1, 437, |_, _| {});
        let table = Table::create_table(&mut cluster);
        send_try(&mut cluster, kind, create_increment(&table, kind), 1).unwrap();
        cluster.advance_time(Duration::from_secs(period_seconds + 12));
        send_try(&mut cluster, kind, create_increment(&table, kind), 2).unwrap();
        assert_eq!(read_counter(&mut cluster, &table, kind), Some(1), "kind={kind:?}");
    }
}

/// Applies the first try of a plain write, and returns the next table with the same name.
fn write_and_recreate_table(cluster: &mut Cluster) -> Table {
    let old_table = Table::create_table(cluster);
    send_try(cluster, CallKind::PlainWrite, create_increment(&old_table, CallKind::PlainWrite), 1).unwrap();
    send_deletion(cluster, 1).unwrap();
    cluster.advance_time(Duration::from_secs(1));
    Table::create_table(cluster)
}

#[test]
fn test_renewed_retry_never_applies_to_a_table_that_was_created_again() {
    let mut cluster = Cluster::bootstrap_cluster(1, 438, |_, _| {});
    let table = write_and_recreate_table(&mut cluster);
    let kind = CallKind::PlainWrite;
    for try_number in 2..5 {
        cluster.advance_time(Duration::from_secs(200));
        send_try(&mut cluster, kind, create_increment(&table, kind), try_number).unwrap();
        assert_eq!(read_counter(&mut cluster, &table, kind), None, "try_number={try_number}");
    }
}

#[test]
fn test_copy_of_a_first_try_does_not_apply_to_a_table_that_was_created_again() {
    let mut cluster = Cluster::bootstrap_cluster(1, 441, |_, _| {});
    let table = write_and_recreate_table(&mut cluster);
    let kind = CallKind::PlainWrite;
    send_try(&mut cluster, kind, create_increment(&table, kind), 1).ok();
    assert_eq!(read_counter(&mut cluster, &table, kind), None, "the copy applied to the new table");
}

#[test]
fn test_first_tries_to_a_table_that_was_created_again_apply_whatever_their_date() {
    let mut cluster = Cluster::bootstrap_cluster(3, 442, |_, _| {});
    let table = write_and_recreate_table(&mut cluster);
    // Their lookups exceed the node's limit of calls.
    let submit_write = |id: u32| {
        let call = CallIdentity { signed_at: Some(REQUEST_DATE - 1 + id % 3), ..CallIdentity::new(id.into(), 1) };
        cluster.submit_request(0, ClientRequest::Write(table.create_write(id, 7), call))
    };
    let tokens: Vec<_> = (0..3_000).map(submit_write).collect();
    tokens.into_iter().for_each(|token| drop(cluster.wait_for_response(token).unwrap()));
}

/// Only a quorum could tell the gateway that this is no first try, whose refusal would be true.
#[test]
fn test_token_reveals_the_commit_after_a_copy_of_its_first_try_failed_without_a_quorum() {
    let mut cluster = Cluster::bootstrap_cluster(3, 443, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let kind = CallKind::TransactionWithToken;
    let expected_response = send_try(&mut cluster, kind, create_increment(&table, kind), 1).unwrap();
    (1..3).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(Duration::from_secs(10));
    send_try(&mut cluster, kind, create_increment(&table, kind), 1).unwrap_err();
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!(send_try(&mut cluster, kind, create_increment(&table, kind), 1), Ok(expected_response));
    assert_eq!(read_counter(&mut cluster, &table, kind), Some(1));
}

#[test]
fn test_refusal_is_published_with_the_next_table_until_its_record_expires() {
    let mut cluster = Cluster::bootstrap_cluster(3, 444, |_, _| {});
    let call = create_try(&mut cluster, 7, UNKNOWN_TRY_NUMBER);
    let send_request =
        |cluster: &mut Cluster, request| match cluster.execute_request(0, ClientRequest::Catalog(request)) {
            Ok(ClientResponse::Catalog(response)) => response,
            result => panic!("result={result:?}"),
        };
    let refusal = CatalogRequest::RecordRefusal { call, table_name: TABLE_NAME.into(), table_id: None };
    let expected = CatalogResponse::Refusal(REQUEST_DATE);
    assert_eq!(send_request(&mut cluster, refusal.clone()), expected);
    let table = Table::create_table(&mut cluster);
    assert_eq!(send_request(&mut cluster, refusal), CatalogResponse::InUse);
    (0..3).for_each(|index| cluster.crash_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.advance_time(Duration::from_secs(312));
    let tries = &cluster.get_node(1).get_map().refused_tries[&table.0.id];
    let calls = [call, CallIdentity { id: 8, ..call }, CallIdentity { signed_at: Some(REQUEST_DATE + 1), ..call }];
    assert_eq!(calls.map(|call| tries.may_contain(call)), [true, false, false]);
    assert_eq!(send_request(&mut cluster, CatalogRequest::FindRefusal { call }), expected);
    cluster.advance_time(Duration::from_secs(30));
    assert!(cluster.get_node(1).get_map().refused_tries.is_empty());
}

#[test]
fn test_retry_after_the_lifetime_of_its_record_applies_once_with_a_condition_or_a_token() {
    let mut cluster = Cluster::bootstrap_cluster(1, 439, |_, config| config.partition.retry_record_lifetime = LIFETIME);
    let table = Table::create_table(&mut cluster);
    let condition = Condition::parse("attribute_not_exists(n)", "{}").unwrap();
    for (kind, condition) in [(CallKind::PlainWrite, Some(condition)), (CallKind::TransactionWithToken, None)] {
        let mut write = create_increment(&table, kind);
        write.action.condition = condition;
        for try_number in [1, 2] {
            send_try(&mut cluster, kind, write.clone(), try_number).unwrap();
            cluster.advance_time(2 * LIFETIME);
        }
        assert_eq!(read_counter(&mut cluster, &table, kind), Some(1), "kind={kind:?}");
    }
}

#[test]
fn test_unnumbered_try_reports_a_cancellation_only_after_fencing_the_other_tries() {
    [None, Some(REQUEST_DATE)].into_iter().for_each(|date| check_try_after_cancellation(UNKNOWN_TRY_NUMBER, date));
}

#[test]
fn test_original_does_not_commit_after_its_copy_was_canceled() {
    [1, 2].into_iter().for_each(|try_number| check_try_after_cancellation(try_number, Some(REQUEST_DATE)));
}

fn check_try_after_cancellation(try_number: TryNumber, signed_at: Option<u32>) {
    let send_try = |cluster: &mut Cluster, kind, write, try_number| {
        let mut request = create_request(cluster, kind, write, try_number);
        if let ClientRequest::Transaction(transaction) = &mut request {
            // Unnumbered tries keep their different nonces. After a copy, only an SDK with unique ids can retry.
            let nonce = if try_number == UNKNOWN_TRY_NUMBER { transaction.call.nonce } else { UNIQUE_ID_NONCE };
            transaction.call = CallIdentity { signed_at, nonce, ..transaction.call };
        }
        cluster.execute_request(0, request)
    };
    let mut cluster = Cluster::bootstrap_cluster(3, 432, |_, _| {});
    let table = Table::create_table(&mut cluster);
    for kind in [CallKind::TransactionWithoutToken, CallKind::TransactionWithToken] {
        let mut write = create_increment(&table, kind);
        write.action.condition = Some(Condition::parse("attribute_exists(id)", "{}").unwrap());
        let result = send_try(&mut cluster, kind, write.clone(), try_number);
        assert!(matches!(result, Ok(ClientResponse::Transaction(TransactionResult::Canceled(_)))), "result={result:?}");

        table.put_items(&mut cluster, 0, kind as u32..kind as u32 + 1, 0);
        let delayed_result = send_try(&mut cluster, kind, write.clone(), try_number);
        assert_eq!(read_counter(&mut cluster, &table, kind), None);
        if try_number == UNKNOWN_TRY_NUMBER {
            assert_eq!(delayed_result, result);
        } else {
            assert!(matches!(delayed_result, Err(ClientError::Unknown(_))), "delayed_result={delayed_result:?}");
            send_try(&mut cluster, kind, write, try_number + 1).unwrap();
            assert_eq!(read_counter(&mut cluster, &table, kind), Some(1), "the next try was not evaluated");
        }
    }
}

#[test]
fn test_withdrawn_write_is_not_sent_again() {
    for kind in CALL_KINDS {
        let mut cluster = Cluster::bootstrap_cluster(3, 440, |_, _| {});
        let table = Table::create_table(&mut cluster);
        cluster.isolate_node(0);
        cluster.advance_time(Duration::from_millis(1_500));
        let request = create_request(&mut cluster, kind, create_increment(&table, kind), 1);
        let token = cluster.submit_request(0, request);
        cluster.advance_time(Duration::from_millis(100));
        cluster.get_node(0).withdraw_request(token);
        cluster.advance_time(Duration::from_millis(1));
        // The tries that were in flight are lost.
        cluster.queued_frames.clear();
        cluster.heal_network();
        assert!(cluster.wait_for_response(token).is_err(), "kind={kind:?}");
        assert_eq!(read_counter(&mut cluster, &table, kind), None, "kind={kind:?}");
    }
}

#[test]
fn test_withdrawn_table_operation_is_not_sent_again() {
    let mut cluster = Cluster::bootstrap_cluster(3, 445, |_, _| {});
    let table = Table::create_table(&mut cluster);
    cluster.isolate_node(0);
    cluster.advance_time(Duration::from_millis(1_500));
    let deletion = CatalogRequest::Delete { name: TABLE_NAME.into(), call: CallIdentity::new(1, 1) };
    let token = cluster.submit_request(0, ClientRequest::Catalog(deletion));
    cluster.advance_time(Duration::from_millis(100));
    cluster.get_node(0).withdraw_request(token);
    cluster.advance_time(Duration::from_millis(1));
    cluster.queued_frames.clear();
    cluster.heal_network();
    assert!(cluster.wait_for_response(token).is_err());
    table.put_items(&mut cluster, 1, 0..1, 0);
}

#[test]
fn test_controller_reports_how_long_expiry_can_still_delete() {
    let mut cluster = Cluster::bootstrap_cluster(1, 446, |_, _| {});
    Table::create_table(&mut cluster);
    let has_delay = |cluster: &mut Cluster| {
        let response = cluster.execute_request(0, ClientRequest::Catalog(CatalogRequest::GetExpiryDelay)).unwrap();
        response != ClientResponse::Catalog(CatalogResponse::ExpiryDelay(Duration::ZERO))
    };
    for is_enabled in [true, false] {
        cluster.advance_time(DISABLING_DELAY);
        let changes = vec![TableChange::SetTimeToLive { attribute_name: "expiry".into(), is_enabled }];
        let call = CallIdentity::new(cluster.allocate_id() as u128, 1);
        let update = CatalogRequest::Update { name: TABLE_NAME.into(), changes, call };
        cluster.execute_request(0, ClientRequest::Catalog(update)).unwrap();
        assert_eq!(has_delay(&mut cluster), !is_enabled);
    }
    cluster.crash_node(0);
    cluster.start_node(0);
    assert!(has_delay(&mut cluster), "a new leader cannot know when time to live was disabled");
}

#[test]
fn test_possible_retry_is_not_refused_without_a_quorum() {
    let mut cluster = Cluster::bootstrap_cluster(3, 433, |_, _| {});
    let table = Table::create_table(&mut cluster);
    (1..3).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(Duration::from_secs(10));
    for try_number in [1, 2, UNKNOWN_TRY_NUMBER] {
        let results = CALL_KINDS.map(|kind| send_try(&mut cluster, kind, create_increment(&table, kind), try_number));
        for result in results.into_iter().chain([send_deletion(&mut cluster, try_number)]) {
            let is_refused = matches!(result.clone().unwrap_err(), ClientError::Refused(_));
            assert_eq!(is_refused, try_number == 1, "try_number={try_number}, result={result:?}");
        }
    }
}

#[test]
fn test_neither_retry_nor_copy_of_a_deletion_deletes_the_new_table() {
    let mut cluster = Cluster::bootstrap_cluster(3, 434, |_, _| {});
    let delete_table = |cluster: &mut Cluster, try_number| match send_deletion(cluster, try_number) {
        Ok(ClientResponse::Catalog(CatalogResponse::Table(table))) => table.id,
        result => panic!("result={result:?}"),
    };
    let old_table = Table::create_table(&mut cluster);
    assert_eq!(delete_table(&mut cluster, 1), old_table.0.id);
    cluster.advance_time(Duration::from_secs(1));
    let new_table = Table::create_table(&mut cluster);
    assert_eq!(delete_table(&mut cluster, 2), old_table.0.id);
    assert_eq!(send_deletion(&mut cluster, 1), Err(ClientError::Unknown(AMBIGUOUS_CALL_REASON.into())));
    new_table.put_items(&mut cluster, 0, 0..1, 0);
}

#[test]
fn test_lookups_for_a_deleted_table_refuse_no_table_operation() {
    let mut cluster = Cluster::bootstrap_cluster(3, 447, |_, _| {});
    for id in 0..5_000 {
        let calls = vec![CallIdentity::new(id, 1)];
        cluster.submit_request(0, ClientRequest::FindWrites { table_name: TABLE_NAME.into(), calls });
    }
    cluster.execute_request(0, ClientRequest::Catalog(CatalogRequest::Describe { name: "other".into() })).unwrap();
}
