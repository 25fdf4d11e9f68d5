//! Which clients a saturated node sends to other endpoints.

use crate::client::{Connection, Fixture, TABLE, build_key, encode_request, format_sdk_headers, run_test};
use coppicedb_api::{ConnectionDates, DatedStream};
use serde_json::json;
use std::net::IpAddr;
use std::time::Duration;
use tokio::io::{BufReader, DuplexStream};
use tokio::time::{Instant, sleep};

type AddressReader = fn(&DuplexStream) -> Option<IpAddr>;

const REMOTE_CLIENT: AddressReader = |_| Some(IpAddr::from([192, 0, 2, 1]));
const OTHER_REMOTE_CLIENT: AddressReader = |_| Some(IpAddr::from([192, 0, 2, 2]));
const LOCAL_CLIENT: AddressReader = |_| None;
const CALL_INTERVAL: Duration = Duration::from_millis(50);

async fn start_saturated_server() -> Fixture {
    let fixture = Fixture::start_with_table().await;
    fixture.saturation_delay.set(Some(Duration::ZERO));
    fixture
}

/// Sends a PutItem on a new connection. Returns whether it was served, as opposed to shed without any effect.
async fn send_put(fixture: &Fixture, client: AddressReader, headers: &str) -> bool {
    let server = fixture.0.clone();
    let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
    tokio::task::spawn_local(async move {
        let clock = server.create_arrival_clock(ConnectionDates::new(Instant::now()));
        server.serve_connection(DatedStream::new(server_stream, clock, |_| false).with_address_reader(client)).await;
    });
    let mut connection = Connection(BufReader::new(client_stream));
    let body = json!({ "TableName": TABLE, "Item": build_key("a", 1) });
    connection.send_bytes(encode_request("PutItem", headers, body.to_string())).await;
    let response = connection.read_response().await;
    assert!(response.as_ref().is_none_or(|response| response.status == 200), "response={response:?}");
    assert_eq!(fixture.requests.take().is_empty(), response.is_none());
    response.is_some()
}

/// Makes 20 calls a second, and returns how many were shed. Every `return_interval`-th of those is retried on this node.
async fn count_shed_calls(fixture: &Fixture, client: AddressReader, seconds: usize, return_interval: usize) -> usize {
    let mut shed_count = 0;
    for index in 0..20 * seconds {
        if !send_put(fixture, client, &format_sdk_headers(&format!("call-{index}"), 1)).await {
            shed_count += 1;
            if shed_count % return_interval == 0 {
                let headers = format_sdk_headers(&format!("call-{index}"), 2);
                assert!(send_put(fixture, client, &headers).await, "the retry of index={index} was shed");
            }
        }
        sleep(CALL_INTERVAL).await;
    }
    shed_count
}

#[test]
fn test_client_whose_retries_go_elsewhere_is_shed_until_the_node_recovers() {
    run_test(async {
        for return_interval in [usize::MAX, 4] {
            let fixture = start_saturated_server().await;
            assert_eq!(count_shed_calls(&fixture, REMOTE_CLIENT, 2, return_interval).await, 8);
            assert_eq!(count_shed_calls(&fixture, REMOTE_CLIENT, 20, return_interval).await, 400);
            fixture.saturation_delay.set(None);
            assert_eq!(count_shed_calls(&fixture, REMOTE_CLIENT, 2, return_interval).await, 0);
        }
    });
}

#[test]
fn test_client_without_another_endpoint_is_probed_ever_more_rarely() {
    run_test(async {
        let fixture = start_saturated_server().await;
        assert_eq!(count_shed_calls(&fixture, OTHER_REMOTE_CLIENT, 3, usize::MAX).await, 28);
        // The probes begin after 0, 12, 34 and 76 s.
        assert_eq!(count_shed_calls(&fixture, REMOTE_CLIENT, 100, 1).await, 4 * 8);
    });
}

#[test]
fn test_probe_waits_for_retries_that_pass_a_long_queue() {
    run_test(async {
        let fixture = start_saturated_server().await;
        fixture.saturation_delay.set(Some(Duration::from_secs(2)));
        assert_eq!(count_shed_calls(&fixture, REMOTE_CLIENT, 6, usize::MAX).await, 8);
        for index in 0..8 {
            assert!(send_put(&fixture, REMOTE_CLIENT, &format_sdk_headers(&format!("call-{index}"), 2)).await);
        }
        assert_eq!(count_shed_calls(&fixture, REMOTE_CLIENT, 6, usize::MAX).await, 0);
    });
}

#[test]
fn test_client_that_loses_its_other_endpoints_is_served_again() {
    run_test(async {
        let fixture = start_saturated_server().await;
        count_shed_calls(&fixture, REMOTE_CLIENT, 10, usize::MAX).await;
        count_shed_calls(&fixture, REMOTE_CLIENT, 5, 1).await;
        assert_eq!(count_shed_calls(&fixture, REMOTE_CLIENT, 5, 1).await, 0);
    });
}

#[test]
fn test_request_is_served_unless_a_remote_sdk_will_retry_it() {
    run_test(async {
        let fixture = start_saturated_server().await;
        let first_attempt = format_sdk_headers("id", 1);
        assert!(send_put(&fixture, LOCAL_CLIENT, &first_attempt).await);
        for headers in [
            String::new(),
            "amz-sdk-request: attempt=1; max=3\r\n".into(),
            "amz-sdk-invocation-id: id\r\namz-sdk-request: attempt=1\r\n".into(),
            "amz-sdk-invocation-id: id\r\namz-sdk-request: attempt=1; max=1\r\n".into(),
            format_sdk_headers("id", 2),
            format!("{first_attempt}X-Forwarded-For: 192.0.2.3\r\n"),
            format!("{first_attempt}User-Agent: aws-sdk-cpp/1.11\r\n"),
        ] {
            assert!(send_put(&fixture, REMOTE_CLIENT, &headers).await, "headers={headers:?}");
        }
        assert!(!send_put(&fixture, REMOTE_CLIENT, &first_attempt).await);
    });
}
