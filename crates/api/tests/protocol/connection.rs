//! HTTP framing, limits, timeouts and shutdown.

use crate::backend::MemoryBackend;
use crate::client::{Fixture, TABLE, build_key, build_table_definition, encode_request, format_sdk_headers, run_test};
use coppicedb_api::{DatedStream, Server, ServerConfig};
use coppicedb_protocol::ClientRequest;
use serde_json::json;
use std::io::Write;
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn encode_put(sort_key: usize) -> Vec<u8> {
    encode_request("PutItem", "", json!({ "TableName": TABLE, "Item": build_key("a", sort_key) }).to_string())
}

fn encode_padded_request(body_bytes: usize) -> Vec<u8> {
    encode_request("ListTables", "", format!("{{{}}}", " ".repeat(body_bytes - 2)))
}

#[test]
fn test_requests_are_framed_for_every_chunk_size() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let requests = [encode_put(1), encode_padded_request(20_000), encode_put(2)].concat();
        let mut connection = fixture.open_connection();
        for chunk_bytes in [3, 7, 100, encode_put(1).len(), 16_384, requests.len()] {
            for chunk in requests.chunks(chunk_bytes) {
                connection.send_bytes(chunk).await;
                tokio::task::yield_now().await;
            }
            for expected_body in [json!({}), json!({ "TableNames": [TABLE] }), json!({})] {
                assert_eq!(connection.read_response().await.unwrap().body, expected_body, "chunk_bytes={chunk_bytes}");
            }
        }
    });
}

#[test]
fn test_invalid_http_is_refused_and_closes_the_connection() {
    run_test(async {
        let fixture = Fixture::new(ServerConfig::new(None));
        for (headers, expected_status) in [
            ("Content-Length: 16777217\r\n".into(), 413),
            ("Content-Length: 1\r\nContent-Length: 1\r\n".into(), 400),
            ("Content-Length: +1\r\n".into(), 400),
            ("Content-Length: 99999999999999999999999\r\n".into(), 400),
            ("Transfer-Encoding: gzip, chunked\r\n".into(), 400),
            ("no colon\r\n".into(), 400),
            ("Host: localhost\r\n".into(), 400),
            ("a: b\r\n".repeat(65), 431),
            (format!("a: {}\r\n", "b".repeat(100_000)), 431),
        ] {
            let mut connection = fixture.open_connection();
            connection.send_bytes(format!("POST / HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n")).await;
            let response = connection.read_response().await.unwrap();
            assert_eq!((response.status, &*response.headers["connection"]), (expected_status, "close"), "{response:?}");
            assert!(connection.read_response().await.is_none());
        }
    });
}

#[test]
fn test_continue_head_and_close_are_honoured() {
    run_test(async {
        let mut connection = Fixture::new(ServerConfig::new(None)).open_connection();
        let request = encode_request("ListTables", "Expect: 100-continue\r\n", "{}");
        connection.send_bytes(&request[..request.len() - 2]).await;
        assert_eq!(connection.read_head().await.unwrap().0, 100);
        connection.send_bytes("{}").await;
        assert_eq!(connection.read_response().await.unwrap().status, 200);

        connection.send_bytes("HEAD /health HTTP/1.1\r\nHost: localhost\r\nConnection: te, Close\r\n\r\n").await;
        assert_eq!(connection.read_head().await.unwrap().1["cache-control"], "no-store");
        assert_eq!(tokio::io::copy(&mut connection.0, &mut tokio::io::sink()).await.unwrap(), 0);
    });
}

#[test]
fn test_slow_and_idle_connections_time_out() {
    run_test(async {
        let config = ServerConfig::new(None);
        let fixture = Fixture::new(config.clone());
        let started_at = Instant::now();
        assert!(fixture.open_connection().read_response().await.is_none());
        assert_eq!(started_at.elapsed(), config.transfer_timeout);

        let mut idle_connection = fixture.open_connection();
        let mut slow_connection = fixture.open_connection();
        for _ in 0..3 {
            for connection in [&mut idle_connection, &mut slow_connection] {
                connection.send_bytes(encode_padded_request(2)).await;
                assert_eq!(connection.read_response().await.unwrap().status, 200);
            }
            sleep(config.idle_timeout / 2).await;
        }
        let started_at = Instant::now();
        for byte in *b"POS" {
            slow_connection.send_bytes([byte]).await;
            sleep(config.transfer_timeout / 4).await;
        }
        slow_connection.read_response().await.unwrap().assert_error("RequestTimeoutException", "timeout=20s");
        assert_eq!(started_at.elapsed(), config.transfer_timeout);
        assert!(idle_connection.read_response().await.is_none());
        assert_eq!(started_at.elapsed(), config.idle_timeout / 2);
    });
}

#[test]
fn test_buffered_bodies_share_a_memory_limit() {
    run_test(async {
        let mut config = ServerConfig::new(None);
        config.max_buffered_bytes = 1_000_000;
        let fixture = Fixture::new(config.clone());
        let other_thread = Fixture::new(config);
        let request = encode_padded_request(600_000);
        let mut declaring_connection = fixture.open_connection();
        let mut slow_connection = fixture.open_connection();
        declaring_connection.send_bytes(&request[..1_000]).await;
        slow_connection.send_bytes(&request[..request.len() - 1]).await;

        other_thread.send_request(&request).await.assert_error("ThrottlingException", "limit_bytes=1000000");
        assert_eq!(other_thread.send_request(encode_padded_request(2)).await.status, 200);
        slow_connection.send_bytes("}").await;
        assert_eq!(slow_connection.read_response().await.unwrap().status, 200);
        assert_eq!(other_thread.send_request(&request).await.status, 200);
    });
}

#[test]
fn test_unread_responses_refuse_large_reads_before_small_ones() {
    run_test(async {
        let mut config = ServerConfig::new(None);
        config.max_buffered_bytes = 500_000;
        let fixture = Fixture::new(config.clone());
        fixture.call_successfully("CreateTable", build_table_definition(TABLE)).await;
        fixture.put_item(build_key("a", 1), json!({ "text": { "S": "x".repeat(300_000) } })).await;
        let mut connections = [fixture.open_connection(), fixture.open_connection()];
        for connection in &mut connections {
            connection.send_bytes(encode_request("Scan", "", json!({ "TableName": TABLE }).to_string())).await;
            assert_eq!(connection.read_head().await.unwrap().0, 200);
        }
        fixture.call_table("Scan", json!({})).await.assert_error("ThrottlingException", "overloaded");
        assert_eq!(fixture.send_request(encode_put(2)).await.status, 200);
        sleep(config.transfer_timeout * 2).await;
        assert_eq!(fixture.call_table("Scan", json!({})).await.status, 200);
    });
}

async fn start_with_capacity_for_two_pages() -> Fixture {
    let mut config = ServerConfig::new(None);
    config.max_buffered_bytes = 8 << 20;
    let fixture = Fixture::new(config);
    fixture.call_successfully("CreateTable", build_table_definition(TABLE)).await;
    fixture
}

#[test]
fn test_pages_wait_for_capacity_and_slow_ones_release_it() {
    run_test(async {
        let fixture = start_with_capacity_for_two_pages().await;
        for index in 0..2 {
            fixture.put_item(build_key("a", index), json!({ "text": { "S": "x".repeat(300_000) } })).await;
        }
        // Three pages start at once. The other four are sampled, and then run two at a time.
        for (latency_ms, expected_ms) in [(100, 300), (2_000, 4_500)] {
            fixture.latency.set(Duration::from_millis(latency_ms));
            let started_at = Instant::now();
            let responses = futures_util::future::join_all((0..7).map(|_| fixture.call_table("Scan", json!({})))).await;
            assert!(responses.iter().all(|response| response.status == 200), "responses={responses:?}");
            assert_eq!(started_at.elapsed(), Duration::from_millis(expected_ms));
        }
        let responses = futures_util::future::join_all((0..15).map(|_| fixture.call_table("Scan", json!({})))).await;
        // After their samples, two pages start every 500 ms. Four of those end in time, four start too late for their
        // deadline, and the last four get no capacity.
        let refusals = responses.iter().filter(|response| response.status != 200);
        let (late_pages, waiting_pages): (Vec<_>, Vec<_>) =
            refusals.partition(|response| response.body.to_string().contains("deadline"));
        assert_eq!((late_pages.len(), waiting_pages.len()), (4, 4), "late={late_pages:?} waiting={waiting_pages:?}");
        late_pages.iter().for_each(|page| page.assert_error("ThrottlingException", "the deadline has passed"));
        waiting_pages.iter().for_each(|page| page.assert_error("ThrottlingException", "multi-item reads"));
    });
}

#[test]
fn test_small_multi_item_reads_of_a_slow_group_do_not_wait_for_each_other() {
    run_test(async {
        let fixture = start_with_capacity_for_two_pages().await;
        fixture.put_item(build_key("a", 1), json!({})).await;
        fixture.latency.set(Duration::from_millis(400));
        let keys: Vec<_> = (0..100).map(|index| build_key("a", index)).collect();
        let calls = [
            ("BatchGetItem", json!({ "RequestItems": { TABLE: { "Keys": keys } } }), 800),
            ("TransactGetItems", json!({ "TransactItems": [{ "Get": { "TableName": TABLE, "Key": keys[1] } }] }), 800),
            ("Scan", json!({ "TableName": TABLE }), 400),
        ];
        let check_call = async |(operation, input, max_latency_ms): &(&str, serde_json::Value, u128)| {
            let started_at = Instant::now();
            fixture.call_successfully(operation, input.clone()).await;
            assert!(started_at.elapsed().as_millis() <= *max_latency_ms, "operation={operation}");
        };
        futures_util::future::join_all(calls.iter().cycle().take(90).map(check_call)).await;
    });
}

#[test]
fn test_items_of_a_batch_beyond_the_memory_limit_are_unprocessed() {
    run_test(async {
        let fixture = start_with_capacity_for_two_pages().await;
        let keys: Vec<_> = (0..30).map(|index| build_key("a", index)).collect();
        for key in &keys {
            fixture.put_item(key.clone(), json!({ "text": { "S": "x".repeat(400_000) } })).await;
        }
        let output =
            fixture.call_successfully("BatchGetItem", json!({ "RequestItems": { TABLE: { "Keys": keys } } })).await;
        let lists = [&output["Responses"][TABLE], &output["UnprocessedKeys"][TABLE]["Keys"]];
        assert_eq!(lists.map(|list| list.as_array().unwrap().len()), [20, 10]);
    });
}

#[test]
fn test_request_of_a_disconnected_client_is_not_submitted() {
    for is_paused in [false, true] {
        run_test(async {
            let server = Server::new(MemoryBackend::default(), ServerConfig::new(None));
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(&encode_put(1)).unwrap();
            let (stream, _) = listener.accept().await.unwrap();
            stream.readable().await.unwrap();
            sleep(Duration::from_secs(60)).await;
            drop(client);
            // A paused process has not polled the socket since the close. One that has just started has.
            let server = if is_paused {
                server
            } else {
                while !stream.ready(tokio::io::Interest::READABLE).await.unwrap().is_read_closed() {
                    tokio::task::yield_now().await;
                }
                Server::new(MemoryBackend::default(), ServerConfig::new(None))
            };
            let clock = server.create_arrival_clock(coppicedb_api::ConnectionDates::new(Instant::now()));
            server.serve_connection(DatedStream::new(stream, clock, |_| false)).await;
            assert_eq!(*server.get_backend().requests.borrow(), [], "is_paused={is_paused}");
        });
    }
}

#[test]
fn test_shutdown_answers_the_request_in_flight() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.latency.set(Duration::from_secs(2));
        let mut idle_connection = fixture.open_connection();
        let mut busy_connection = fixture.open_connection();
        busy_connection.send_bytes(encode_put(1)).await;
        sleep(Duration::from_secs(1)).await;
        let started_at = Instant::now();
        fixture.0.begin_shutdown();
        assert!(idle_connection.read_response().await.is_none());
        assert_eq!(started_at.elapsed(), Duration::ZERO);
        let response = busy_connection.read_response().await.unwrap();
        assert_eq!((response.status, &*response.headers["connection"]), (200, "close"));
        assert!(busy_connection.read_response().await.is_none());
    });
}

#[test]
fn test_incomplete_retry_does_not_deny_earlier_attempts() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for (attempt, expected_status) in [(1, 408), (2, 500)] {
            let request = encode_request("PutItem", &format_sdk_headers("call", attempt), "{}");
            assert_eq!(fixture.send_request(&request[..request.len() - 1]).await.status, expected_status);
        }
    });
}

/// Returns a slow server whose memory limit holds only one copy of its item.
async fn create_large_item_fixture() -> Fixture {
    let mut config = ServerConfig::new(None);
    config.max_buffered_bytes = 500_000;
    let fixture = Fixture::new(config);
    fixture.call_successfully("CreateTable", build_table_definition(TABLE)).await;
    fixture.put_item(build_key("a", 1), json!({ "text": { "S": "x".repeat(300_000) } })).await;
    fixture.latency.set(Duration::from_millis(100));
    fixture
}

#[test]
fn test_simultaneous_reads_of_a_large_item_stay_within_the_memory_limit() {
    run_test(async {
        let fixture = create_large_item_fixture().await;
        let request =
            encode_request("GetItem", "", json!({ "TableName": TABLE, "Key": build_key("a", 1) }).to_string());
        let mut connections = [(); 20].map(|()| fixture.open_connection());
        let mut served_count = 0;
        for connection in &mut connections {
            connection.send_bytes(&request).await;
        }
        for connection in &mut connections {
            served_count += usize::from(connection.read_head().await.unwrap().0 == 200);
        }
        assert_eq!(served_count, 4);
    });
}

#[test]
fn test_large_items_in_responses_to_writes_stay_within_the_memory_limit() {
    let update = json!({ "TableName": TABLE, "Key": build_key("a", 1), "ReturnValues": "ALL_NEW" });
    let failing_delete = json!({
        "TableName": TABLE,
        "Key": build_key("a", 1),
        "ConditionExpression": "attribute_exists(absent_name)",
        "ReturnValuesOnConditionCheckFailure": "ALL_OLD",
    });
    let transaction = json!({ "TransactItems": [{ "Delete": failing_delete }] });
    // A plain write was executed, so only a retry can get its result. A canceled transaction can be refused.
    for (operation, input, expected_status) in
        [("UpdateItem", update, 500), ("DeleteItem", failing_delete, 500), ("TransactWriteItems", transaction, 400)]
    {
        run_test(async {
            let fixture = create_large_item_fixture().await;
            let mut connections = [(); 20].map(|()| fixture.open_connection());
            for connection in &mut connections {
                connection.send_bytes(&encode_request(operation, "", input.to_string())).await;
            }
            let mut small_count = 0;
            for connection in &mut connections {
                let (status, headers) = connection.read_head().await.unwrap();
                if headers["content-length"].len() < 4 {
                    assert_eq!(status, expected_status, "operation={operation}");
                    small_count += 1;
                }
            }
            assert_eq!(small_count, 16, "operation={operation}");
        });
    }
}

#[test]
fn test_retry_headers_of_every_sdk_identify_the_call_and_its_attempt() {
    // The SDK for Android, and older ones for Java. They count retries, from 0.
    for (id_header, retry_header) in
        [("aws-sdk-invocation-id", "aws-sdk-retry"), ("amz-sdk-invocation-id", "amz-sdk-retry")]
    {
        run_test(async {
            let fixture = Fixture::start_with_table().await;
            let mut connection = fixture.open_connection();
            let body = json!({ "TableName": TABLE, "Item": build_key("a", 1) }).to_string();
            for retry_state in ["0/0", "2/150/480"] {
                let headers = format!("{id_header}: 5d41402a\r\n{retry_header}: {retry_state}\r\n");
                connection.send_bytes(encode_request("PutItem", &headers, &body)).await;
                assert_eq!(connection.read_response().await.unwrap().status, 200);
            }
            let [.., ClientRequest::Write(_, first), ClientRequest::Write(_, second)] = fixture.requests.borrow()[..]
            else {
                panic!("two writes were expected")
            };
            assert_eq!((first.id, first.try_number, second.try_number), (second.id, 1, 3), "id_header={id_header}");
        });
    }
}
