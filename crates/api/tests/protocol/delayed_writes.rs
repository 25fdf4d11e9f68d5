//! A write that the network has delayed is refused, and one that is only preceded by a pause of its client is not.

use crate::client::{Connection, Fixture, TABLE, build_key, encode_request, format_sdk_headers, run_test};
use coppicedb_api::{AccessKey, Signer};
use serde_json::json;
use std::time::{Duration, SystemTime};
use tokio::time::{Instant, sleep};

struct Client {
    connection: Connection,
    /// A time, and what the client's clock showed then.
    clock_origin: (Instant, SystemTime),
    extra_headers: &'static str,
}

impl Client {
    fn new(fixture: &Fixture) -> Self {
        Self {
            connection: fixture.open_connection(),
            clock_origin: (Instant::now(), SystemTime::now()),
            extra_headers: "",
        }
    }

    fn encode_put(&self, attempt: u32, padding_bytes: usize) -> Vec<u8> {
        let mut signer = Signer::new(AccessKey { id: "id".into(), secret: "secret".into() }, "us-east-1");
        let signed_at = self.clock_origin.1 + self.clock_origin.0.elapsed();
        let date = format!("x-amz-date: {}\r\n", signer.sign_request("POST", "/", &[], b"", signed_at).timestamp);
        let mut item = build_key("a", 1);
        item["padding"] = json!({ "S": "x".repeat(padding_bytes) });
        let headers = format!("{date}{}{}", format_sdk_headers("id", attempt), self.extra_headers);
        encode_request("PutItem", &headers, json!({ "TableName": TABLE, "Item": item }).to_string())
    }

    /// Signs a put after `idle_seconds`, and delivers it `delay_seconds` later. Returns its status.
    async fn send_put(&mut self, attempt: u32, idle_seconds: u64, delay_seconds: u64) -> u16 {
        sleep(Duration::from_secs(idle_seconds)).await;
        let request = self.encode_put(attempt, 0);
        sleep(Duration::from_secs(delay_seconds)).await;
        self.connection.send_bytes(request).await;
        self.connection.read_response().await.unwrap().status
    }
}

#[test]
fn test_delayed_write_is_refused_on_a_new_a_used_and_an_idle_connection() {
    run_test(async {
        for (earlier_count, idle_seconds) in [(0, 0), (2, 0), (2, 100)] {
            for (attempt, expected_status) in [(1, 400), (2, 500)] {
                let fixture = Fixture::start_with_table().await;
                let mut client = Client::new(&fixture);
                for _ in 0..earlier_count {
                    assert_eq!(client.send_put(1, 0, 0).await, 200);
                }
                fixture.items.take();
                assert_eq!(client.send_put(attempt, idle_seconds, 6).await, expected_status);
                assert!(
                    fixture.items.borrow().is_empty(),
                    "earlier_count={earlier_count}, idle_seconds={idle_seconds}"
                );
                assert_eq!(client.send_put(attempt + 1, 0, 0).await, 200);
            }
        }
    });
}

#[test]
fn test_delay_shortens_the_deadline_of_a_write() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut client = Client::new(&fixture);
        fixture.latency.set(Duration::from_secs(2));
        assert_eq!([client.send_put(1, 0, 3).await, client.send_put(1, 0, 4).await], [200, 400]);
    });
}

#[test]
fn test_delayed_request_teaches_no_clock_offset() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut client = Client::new(&fixture);
        assert_eq!([client.send_put(1, 0, 4).await, client.send_put(1, 0, 8).await], [200, 400]);
    });
}

#[test]
fn test_write_after_a_pause_of_its_client_keeps_most_of_its_deadline() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut client = Client::new(&fixture);
        assert_eq!([client.send_put(1, 0, 0).await, client.send_put(1, 0, 0).await], [200; 2]);
        fixture.latency.set(Duration::from_millis(3_500));
        for idle_seconds in [2, 7, 290] {
            assert_eq!(client.send_put(1, idle_seconds, 0).await, 200, "idle_seconds={idle_seconds}");
        }
    });
}

#[test]
fn test_clock_that_steps_back_or_an_unused_connection_costs_one_retry() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut client = Client::new(&fixture);
        for clock_step in [Duration::ZERO, Duration::from_secs(15)] {
            sleep(Duration::from_secs(15)).await;
            client.clock_origin.1 -= clock_step;
            let statuses = [client.send_put(1, 0, 0).await, client.send_put(2, 0, 0).await];
            assert_eq!((statuses, client.send_put(1, 30, 0).await), ([400, 200], 200));
        }
    });
}

/// Its next connection starts with a request that shows its clock.
#[test]
fn test_connection_of_a_client_that_does_not_retry_is_closed_at_its_second_refusal() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut client = Client::new(&fixture);
        assert_eq!([client.send_put(1, 10, 0).await, client.send_put(1, 10, 0).await], [400, 400]);
        let closed_at = Instant::now();
        assert!(client.connection.read_response().await.is_none() && closed_at.elapsed() < Duration::from_secs(5));
    });
}

#[test]
fn test_read_a_slow_upload_and_a_request_of_a_proxy_are_served() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut client = Client::new(&fixture);
        sleep(Duration::from_secs(10)).await;
        fixture.freeze_map();
        fixture.advance_stale_map();
        let input = json!({ "TableName": TABLE, "Key": build_key("a", 1) }).to_string();
        client.connection.send_bytes(encode_request("GetItem", "x-amz-date: 20270110T120000Z\r\n", input)).await;
        assert_eq!(client.connection.read_response().await.unwrap().status, 200);

        for part in client.encode_put(1, 60_000).chunks(5_000) {
            sleep(Duration::from_secs(1)).await;
            client.connection.send_bytes(part).await;
        }
        assert_eq!(client.connection.read_response().await.unwrap().status, 200);

        for extra_headers in ["Via: 1.1 haproxy\r\n", "X-Forwarded-For: 127.0.0.2\r\n", "Forwarded: for=_a\r\n"] {
            assert_eq!(Client { extra_headers, ..Client::new(&fixture) }.send_put(1, 10, 0).await, 200);
        }
    });
}

/// A client whose clock is 10 s behind sends the same bytes at the same time, and its retries can get any connection.
#[test]
#[should_panic(expected = "stated limit 3:")]
fn test_write_that_a_proxy_has_delayed_is_refused() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut client = Client { extra_headers: "Via: 1.1 haproxy\r\n", ..Client::new(&fixture) };
        assert_eq!(client.send_put(1, 0, 0).await, 200);
        assert_ne!(client.send_put(1, 0, 10).await, 200, "stated limit 3: the write has applied");
    });
}

#[test]
fn test_large_write_that_is_delayed_as_a_whole_is_refused() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut client = Client::new(&fixture);
        let request = client.encode_put(1, 60_000);
        sleep(Duration::from_millis(6_500)).await;
        client.connection.send_bytes(request).await;
        assert_eq!(client.connection.read_response().await.unwrap().status, 400);
    });
}

#[test]
fn test_request_that_was_signed_before_a_slow_connect_hides_no_later_delay() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut client = Client::new(&fixture);
        client.clock_origin.1 -= Duration::from_secs(8);
        assert_eq!(client.send_put(1, 0, 0).await, 200);
        client.clock_origin.1 += Duration::from_secs(8);
        assert_eq!(client.send_put(1, 10, 11).await, 400);
    });
}

/// A pool can give each attempt another connection, which has carried only one request.
#[test]
fn test_retry_of_a_client_with_a_slow_clock_succeeds_on_another_idle_connection() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for (lag_seconds, attempt, expected_status) in [(2, 1, 200), (100, 1, 400), (100, 2, 200)] {
            let mut client = Client::new(&fixture);
            client.clock_origin.1 -= Duration::from_secs(lag_seconds);
            assert_eq!(client.send_put(1, 0, 0).await, 200);
            assert_eq!(client.send_put(attempt, 10, 0).await, expected_status, "lag_seconds={lag_seconds}");
        }
    });
}

#[test]
fn test_first_retry_of_a_client_with_a_slow_clock_succeeds_in_a_pool_that_rotates() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut pool = [(); 3].map(|()| Client::new(&fixture));
        for client in &mut pool {
            client.clock_origin.1 -= Duration::from_secs(10);
            assert_eq!(client.send_put(1, 0, 0).await, 200);
        }
        for write_index in 0..3 {
            let first_status = pool[2 * write_index % 3].send_put(1, 7, 0).await;
            let retry_status = pool[(2 * write_index + 1) % 3].send_put(2, 0, 0).await;
            assert_eq!((first_status, retry_status), (400, 200), "write_index={write_index}");
        }
    });
}

#[test]
fn test_connection_without_a_recent_sample_is_closed_and_refuses_no_write() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut client = Client::new(&fixture);
        for idle_seconds in [0, 0, 250, 250, 250] {
            assert_eq!(client.send_put(1, idle_seconds, 0).await, 200);
        }
        let closed_at = Instant::now();
        assert!(client.connection.read_response().await.is_none() && closed_at.elapsed() < Duration::from_secs(5));
    });
}
