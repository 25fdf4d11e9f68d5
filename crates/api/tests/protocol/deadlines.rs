//! When the deadline of a request starts and ends, and the withdrawal of a write.

use crate::client::{Connection, Fixture, TABLE, build_key, encode_request, format_sdk_headers, run_test};
use coppicedb_protocol::{AMBIGUOUS_CALL_REASON, ClientError, ClientRequest, REQUEST_TIMEOUT};
use serde_json::json;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, advance, sleep};

fn encode_put() -> Vec<u8> {
    encode_request("PutItem", "", json!({ "TableName": TABLE, "Item": build_key("a", 1) }).to_string())
}

fn encode_get() -> Vec<u8> {
    encode_request("GetItem", "", json!({ "TableName": TABLE, "Key": build_key("a", 1) }).to_string())
}

fn encode_transaction() -> Vec<u8> {
    let body = json!({ "TransactItems": [{ "Put": { "TableName": TABLE, "Item": build_key("a", 1) } }] });
    encode_request("TransactWriteItems", "", body.to_string())
}

async fn read_statuses<const N: usize>(connection: &mut Connection) -> [u16; N] {
    let mut statuses = [0; N];
    for status in &mut statuses {
        *status = connection.read_response().await.unwrap().status;
    }
    statuses
}

#[test]
fn test_pipelined_write_is_not_dated_by_the_input_that_follows_it() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.latency.set(Duration::from_secs(4));
        let mut connection = fixture.open_connection();
        connection.send_bytes([encode_get(), encode_get(), encode_put()].concat()).await;
        sleep(Duration::from_secs(7)).await;
        connection.send_bytes(encode_get()).await;
        assert_eq!(read_statuses(&mut connection).await, [200, 200, 400, 200]);
        assert!(fixture.items.borrow().is_empty());

        fixture.latency.set(Duration::ZERO);
        connection.send_bytes(encode_put()).await;
        assert_eq!(read_statuses(&mut connection).await, [200]);
        connection.send_bytes(encode_put().repeat(2)).await;
        assert_eq!(read_statuses(&mut connection).await, [200, 200]);
    });
}

#[test]
fn test_writes_that_waited_in_the_accept_queue_are_as_old_as_their_connection() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut connection = fixture.accept_connection(Instant::now() - Duration::from_secs(7));
        connection.send_bytes(encode_put().repeat(2)).await;
        assert_eq!(read_statuses(&mut connection).await, [400, 400]);
        sleep(Duration::from_millis(5)).await;
        connection.send_bytes(encode_put()).await;
        assert_eq!(read_statuses(&mut connection).await, [200]);
    });
}

#[test]
fn test_discarded_input_gives_no_new_deadline_to_a_write_that_waited_through_a_pause() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for (pause_seconds, expected_status) in [(0, 200), (8, 400), (0, 200), (2, 200), (2, 200), (2, 200)] {
            let mut connection = fixture.open_connection();
            sleep(Duration::from_secs(8)).await;
            connection.send_bytes([encode_put(), b"\r\n".to_vec()].concat()).await;
            advance(Duration::from_secs(pause_seconds)).await;
            connection.send_bytes("\r\n").await;
            assert_eq!(read_statuses(&mut connection).await, [expected_status]);
        }
    });
}

#[test]
fn test_pause_counts_towards_the_deadline_of_an_upload_but_a_slow_client_does_not() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        // The seconds of a pause in which the first bytes arrive, of the client's delay, and of a pause with the last bytes.
        let cases = [([8, 0, 0], 400), ([0, 0, 8], 400), ([3, 0, 3], 400), ([0, 8, 0], 200), ([2, 6, 2], 200)];
        for (is_new_connection, (seconds, expected_status)) in
            [true, false].into_iter().flat_map(|flag| cases.map(|case| (flag, case)))
        {
            let [first_pause, client_delay, second_pause] = seconds.map(Duration::from_secs);
            let mut connection = fixture.open_connection();
            if !is_new_connection {
                connection.send_bytes(encode_get()).await;
                assert_eq!(read_statuses(&mut connection).await, [200]);
            }
            let mut request = encode_put();
            let last_bytes = request.split_off(request.len() - 10);
            connection.send_bytes(request).await;
            advance(first_pause).await;
            sleep(client_delay + Duration::from_millis(100)).await;
            connection.send_bytes(last_bytes).await;
            advance(second_pause).await;
            let statuses = read_statuses(&mut connection).await;
            assert_eq!(statuses, [expected_status], "seconds={seconds:?} is_new_connection={is_new_connection}");
        }
    });
}

#[test]
fn test_upload_with_waits_shorter_than_the_poll_interval_can_outlast_the_request_timeout() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut connection = fixture.open_connection();
        let body = json!({ "TableName": TABLE, "Item": build_key("a", 1) }).to_string() + &" ".repeat(10_000);
        for byte in encode_request("PutItem", "", body) {
            connection.send_bytes([byte]).await;
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(read_statuses(&mut connection).await, [200]);
    });
}

#[test]
fn test_transaction_that_waited_through_a_pause_is_refused_also_on_a_busy_connection() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut connection = fixture.open_connection();
        for (pause, expected_status) in [(Duration::ZERO, 200), (2 * REQUEST_TIMEOUT, 400)] {
            connection.send_bytes(encode_transaction()).await;
            advance(pause).await;
            assert_eq!(read_statuses(&mut connection).await, [expected_status]);
        }
    });
}

#[test]
fn test_write_is_withdrawn_when_its_client_disconnects() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.latency.set(Duration::from_secs(2));
        let mut connection = fixture.open_connection();
        let started_at = Instant::now();
        connection.send_bytes(encode_put()).await;
        sleep(Duration::from_secs(1)).await;
        connection.0.shutdown().await.unwrap();
        assert_eq!(read_statuses(&mut connection).await, [500]);
        assert_eq!(started_at.elapsed(), REQUEST_TIMEOUT, "a try can apply until the deadline");
        assert_eq!((fixture.requests.borrow().len(), fixture.items.borrow().len()), (1, 0));
    });
}

#[test]
fn test_table_operation_is_withdrawn_when_its_client_disconnects() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.latency.set(Duration::from_secs(2));
        let mut connection = fixture.open_connection();
        connection.send_bytes(encode_request("DeleteTable", "", json!({ "TableName": TABLE }).to_string())).await;
        sleep(Duration::from_secs(1)).await;
        connection.0.shutdown().await.unwrap();
        assert_eq!(read_statuses(&mut connection).await, [500]);
        fixture.call_successfully("DescribeTable", json!({ "TableName": TABLE })).await;
    });
}

#[test]
fn test_write_is_not_submitted_if_its_client_disconnects_during_the_table_lookup() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.stale_map.replace(Some(Default::default()));
        fixture.latency.set(Duration::from_millis(500));
        let mut connection = fixture.open_connection();
        connection.send_bytes(encode_put()).await;
        sleep(Duration::from_millis(100)).await;
        connection.0.shutdown().await.unwrap();
        assert_eq!((read_statuses(&mut connection).await, fixture.items.borrow().len()), ([500], 0));
        assert!(matches!(fixture.requests.take()[..], [ClientRequest::Catalog(_)]));
    });
}

#[test]
fn test_write_that_applies_after_a_half_close_is_acknowledged() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.latency.set(Duration::from_millis(10));
        let mut connection = fixture.open_connection();
        connection.send_bytes(encode_put()).await;
        sleep(Duration::from_millis(1)).await;
        connection.0.shutdown().await.unwrap();
        assert_eq!((read_statuses(&mut connection).await, fixture.items.borrow().len()), ([200], 1));
    });
}

/// A delayed write looks like a new one, so only its condition can exclude it.
#[test]
fn test_write_that_a_proxy_delays_is_excluded_by_its_condition() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut proxy_connection = fixture.open_connection();
        let put = json!({ "TableName": TABLE, "Item": build_key("a", 1), "ConditionExpression": "attribute_not_exists(revision)" });
        sleep(2 * REQUEST_TIMEOUT).await;
        let expected_item = fixture.put_item(build_key("a", 1), json!({ "revision": { "N": "1" } })).await;
        proxy_connection.send_bytes(encode_request("PutItem", "", put.to_string())).await;
        proxy_connection.read_response().await.unwrap().assert_error("ConditionalCheckFailedException", "");
        assert_eq!(fixture.get_item(build_key("a", 1)).await, expected_item);
    });
}

#[test]
fn test_multi_key_read_has_one_deadline_for_its_sample_and_its_keys() {
    let keys: Vec<_> = (0..100).map(|index| build_key("a", index)).collect();
    let gets: Vec<_> = keys.iter().map(|key| json!({ "Get": { "TableName": TABLE, "Key": key } })).collect();
    for (operation, input) in [
        ("BatchGetItem", json!({ "RequestItems": { TABLE: { "Keys": keys } } })),
        ("TransactGetItems", json!({ "TransactItems": gets })),
    ] {
        run_test(async {
            let fixture = Fixture::start_with_table().await;
            fixture.latency.set(Duration::from_secs(60));
            let started_at = Instant::now();
            futures_util::future::join_all((0..8).map(|_| fixture.call_operation(operation, input.clone()))).await;
            assert_eq!(started_at.elapsed(), REQUEST_TIMEOUT, "operation={operation}");
        });
    }
}

#[test]
fn test_disabled_time_to_live_is_reported_after_its_last_deletion() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let started_at = Instant::now();
        fixture.call_successfully("DescribeTimeToLive", json!({ "TableName": TABLE })).await;
        assert!(started_at.elapsed() >= coppicedb_protocol::DISABLING_DELAY);
    });
}

#[test]
fn test_disabling_time_to_live_returns_after_its_last_deletion() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for is_enabled in [true, false] {
            let started_at = Instant::now();
            let specification = json!({ "Enabled": is_enabled, "AttributeName": "expires" });
            let input = json!({ "TableName": TABLE, "TimeToLiveSpecification": specification });
            fixture.call_successfully("UpdateTimeToLive", input).await;
            assert_eq!(started_at.elapsed() >= coppicedb_protocol::DISABLING_DELAY, !is_enabled);
        }
    });
}

#[test]
fn test_second_lookup_of_a_table_gets_no_new_deadline() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let send_transaction = async |sort_key| {
            let put = json!({ "Put": { "TableName": TABLE, "Item": build_key("a", sort_key) } });
            let body = json!({ "ClientRequestToken": "token", "TransactItems": [put] }).to_string();
            fixture.send_request(encode_request("TransactWriteItems", "", body)).await.status
        };
        assert_eq!(send_transaction(1).await, 200);
        fixture.latency.set(Duration::from_secs(4));
        let started_at = Instant::now();
        assert_eq!(send_transaction(2).await, 400);
        assert!(started_at.elapsed() <= REQUEST_TIMEOUT, "duration={:?}", started_at.elapsed());
    });
}

/// The original can have reached another gateway just before its copy, and its deadline can start 1 s later.
const ORIGINAL_LIFETIME: Duration = REQUEST_TIMEOUT.saturating_add(Duration::from_secs(1));

#[test]
fn test_unknown_outcome_is_not_reported_while_the_original_of_a_copy_can_apply() {
    let put = json!({ "TableName": TABLE, "Item": build_key("a", 1) });
    let batch = json!({ "RequestItems": { TABLE: [{ "PutRequest": { "Item": put["Item"] } }] } });
    for (operation, input) in [
        ("TransactWriteItems", json!({ "TransactItems": [{ "Put": put }] })),
        ("BatchWriteItem", batch),
        ("DeleteTable", json!({ "TableName": TABLE })),
    ] {
        run_test(async {
            let fixture = Fixture::start_with_table().await;
            fixture.set_interceptor(|_, _| Some(ClientError::Unknown(AMBIGUOUS_CALL_REASON.into())));
            // The request is dated 2 s before it is read, which must not shorten the delay.
            let mut connection = fixture.accept_connection(Instant::now() - Duration::from_secs(2));
            let started_at = Instant::now();
            connection.send_bytes(encode_request(operation, &format_sdk_headers("id", 1), input.to_string())).await;
            assert_eq!(
                (read_statuses(&mut connection).await, started_at.elapsed()),
                ([500], ORIGINAL_LIFETIME),
                "operation={operation}"
            );
        });
    }
}

#[test]
fn test_stopping_node_reports_an_unknown_outcome_only_at_the_deadline() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let server = fixture.0.clone();
        fixture.set_interceptor(move |_, _| {
            server.begin_shutdown();
            Some(ClientError::Unknown("the node is stopping".into()))
        });
        let started_at = Instant::now();
        let response = fixture.call_table("PutItem", json!({ "Item": build_key("a", 1) })).await;
        assert_eq!((response.status, started_at.elapsed()), (500, REQUEST_TIMEOUT));
    });
}

/// Returns how long a PutItem with `headers` waits for its 500 if the backend sheds it, or its client has half-closed.
async fn measure_unknown_outcome(fixture: &Fixture, headers: &str, is_half_closed: bool) -> Duration {
    fixture.latency.set(Duration::ZERO);
    fixture.set_interceptor(|_, _| Some(ClientError::Unknown("overload".into())));
    let body = json!({ "TableName": TABLE, "Item": build_key("a", 1) }).to_string();
    let mut connection = fixture.open_connection();
    let started_at = Instant::now();
    connection.send_bytes(encode_request("PutItem", headers, body)).await;
    if is_half_closed {
        connection.0.shutdown().await.unwrap();
    }
    assert_eq!(read_statuses(&mut connection).await, [500]);
    fixture.interceptor.take();
    started_at.elapsed()
}

#[test]
fn test_retry_that_is_not_submitted_frees_its_connection_at_once() {
    for is_half_closed in [false, true] {
        run_test(async {
            let (fixture, headers) = (Fixture::start_with_table().await, format_sdk_headers("id", 2));
            assert_eq!(measure_unknown_outcome(&fixture, &headers, is_half_closed).await, Duration::ZERO);
        });
    }
}

#[test]
#[should_panic(expected = "stated limit 267")]
fn test_possible_copy_that_is_shed_gets_its_unknown_outcome_after_the_lifetime_of_its_original() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let headers = format_sdk_headers("id", 1) + "User-Agent: aws-sdk-cpp/1.11.500\r\n";
        assert!(measure_unknown_outcome(&fixture, &headers, false).await >= ORIGINAL_LIFETIME, "stated limit 267");
    });
}

/// The copy's 500 comes at once, so a conclusive read must wait.
#[test]
fn test_original_of_a_shed_copy_does_not_apply_after_its_lifetime() {
    for (latency_ms, expected_item_count) in [(4_900, 1), (6_100, 0)] {
        run_test(async {
            let fixture = Fixture::start_with_table().await;
            let headers = format_sdk_headers("id", 1) + "User-Agent: aws-sdk-cpp/1.11.500\r\n";
            fixture.latency.set(Duration::from_millis(latency_ms));
            let mut connection = fixture.open_connection();
            let body = json!({ "TableName": TABLE, "Item": build_key("a", 1) }).to_string();
            connection.send_bytes(encode_request("PutItem", &headers, body)).await;
            sleep(Duration::from_millis(1)).await;
            let count_writes = || {
                fixture.requests.borrow().iter().filter(|request| matches!(request, ClientRequest::Write(..))).count()
            };
            assert_eq!(count_writes(), 1, "the original is not in flight");
            assert_eq!(measure_unknown_outcome(&fixture, &headers, false).await, Duration::ZERO);
            assert_eq!(count_writes(), 2, "the copy has not reached the backend of its original");
            assert!(fixture.items.borrow().is_empty());
            for _ in 0..2 {
                sleep(ORIGINAL_LIFETIME).await;
                assert_eq!(fixture.items.borrow().len(), expected_item_count, "latency_ms={latency_ms}");
            }
        });
    }
}

#[test]
fn test_copy_of_an_executed_plain_write_gets_its_unknown_outcome_at_once() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.set_interceptor(|_, _| Some(ClientError::Unknown(AMBIGUOUS_CALL_REASON.into())));
        let body = json!({ "TableName": TABLE, "Item": build_key("a", 1) }).to_string();
        let started_at = Instant::now();
        let response = fixture.send_request(encode_request("PutItem", &format_sdk_headers("id", 1), body)).await;
        assert_eq!((response.status, started_at.elapsed()), (500, Duration::ZERO));
    });
}

#[test]
fn test_transaction_states_the_time_since_its_first_bytes_whatever_delayed_the_others() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut connection = fixture.open_connection();
        for client_delay in [700, 0].map(Duration::from_millis) {
            sleep(Duration::from_secs(1)).await;
            let mut request = encode_transaction();
            let last_bytes = request.split_off(request.len() - 10);
            connection.send_bytes(request).await;
            sleep(client_delay).await;
            connection.send_bytes(last_bytes).await;
            assert_eq!(read_statuses(&mut connection).await, [200]);
            let Some(ClientRequest::Transaction(transaction)) = fixture.requests.take().pop() else { panic!() };
            let expected_range = client_delay..=client_delay + Duration::from_millis(5);
            assert!(expected_range.contains(&transaction.upload_duration), "transaction={transaction:?}");
        }
    });
}

#[test]
fn test_age_of_a_transaction_includes_a_short_pause_before_or_after_its_first_read() {
    for is_start_read in [false, true] {
        run_test(async {
            let fixture = Fixture::start_with_table().await;
            let mut connection = fixture.open_connection();
            sleep(Duration::from_secs(1)).await;
            let (sent_at, mut request) = (Instant::now(), encode_transaction());
            let last_bytes = request.split_off(request.len() - 10);
            connection.send_bytes(request).await;
            if is_start_read {
                sleep(Duration::from_millis(5)).await;
            }
            connection.send_bytes(last_bytes).await;
            // The response comes at the deadline, from which the coordinator computes the age.
            fixture.latency.set(2 * REQUEST_TIMEOUT);
            advance(Duration::from_millis(700)).await;
            connection.read_response().await.unwrap();
            let Some(ClientRequest::Transaction(transaction)) = fixture.requests.take().pop() else { panic!() };
            let first_byte_at = Instant::now() - REQUEST_TIMEOUT - transaction.upload_duration;
            let expected_range = sent_at - Duration::from_millis(5)..=sent_at;
            assert!(expected_range.contains(&first_byte_at), "is_start_read={is_start_read}");
        });
    }
}
