//! The requests that an overloaded server makes wait, and those that it refuses.

use crate::client::{Fixture, TABLE, build_key, encode_request, format_sdk_headers, run_test};
use futures_util::future::join_all;
use serde_json::json;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Returns the time until the response to a `GetItem` that is sent after `delay_ms`, and whether it is a refusal.
async fn measure_read(fixture: &Fixture, delay_ms: u64, try_number: u32) -> (Duration, bool) {
    sleep(Duration::from_millis(delay_ms)).await;
    let body = json!({ "TableName": TABLE, "Key": build_key("a", 1) }).to_string();
    let started_at = Instant::now();
    let response = fixture.send_request(encode_request("GetItem", &format_sdk_headers("call", try_number), body)).await;
    if response.status != 200 {
        response.assert_error("ThrottlingException", "overloaded");
    }
    (started_at.elapsed(), response.status != 200)
}

/// Returns a server that answers 1,000 requests a second, and has begun to limit them.
async fn start_slow_server() -> Fixture {
    let fixture = Fixture::start_with_table().await;
    fixture.service_time.set(Duration::from_millis(1));
    join_all((0..600).map(|_| measure_read(&fixture, 0, 1))).await;
    fixture
}

#[test]
fn test_backlog_is_served_in_arrival_order() {
    run_test(async {
        let fixture = start_slow_server().await;
        let results = join_all((0..900).map(|index| measure_read(&fixture, index / 10, 1))).await;
        assert!(results.iter().all(|(_, is_refused)| !is_refused), "results={results:?}");
        assert!(results.iter().step_by(20).is_sorted(), "results={results:?}");
    });
}

#[test]
fn test_lasting_overload_serves_retries_and_new_requests_and_refuses_old_ones() {
    run_test(async {
        let fixture = start_slow_server().await;
        let first_tries = join_all((0..12_000).map(|index| measure_read(&fixture, index / 3, 1)));
        let retries = join_all((0..40).map(|index| measure_read(&fixture, index * 100, 2)));
        let (first_tries, retries) = tokio::join!(first_tries, retries);
        assert!(retries.iter().all(|&(latency, is_refused)| !is_refused && latency.as_millis() <= 200), "{retries:?}");
        let refusal_delays: Vec<_> = first_tries.iter().filter(|result| result.1).map(|result| result.0).collect();
        assert!(refusal_delays.len() > 2_000, "refusal_count={}", refusal_delays.len());
        assert!(refusal_delays.iter().all(|delay| (3_000..=3_101).contains(&delay.as_millis())));
        let prompt_count = first_tries[9_000..].iter().filter(|(latency, _)| latency.as_millis() <= 200).count();
        assert!(prompt_count >= 500, "prompt_count={prompt_count}");
        sleep(Duration::from_secs(1)).await;
        assert_eq!(measure_read(&fixture, 0, 1).await, (Duration::from_millis(1), false));
    });
}

#[test]
fn test_requests_for_a_silent_group_do_not_block_the_others() {
    run_test(async {
        let fixture = start_slow_server().await;
        fixture.latency.set(Duration::from_secs(5));
        let stuck_reads = join_all((0..200).map(|_| measure_read(&fixture, 0, 1)));
        let (_, (latency, is_refused)) = tokio::join!(stuck_reads, measure_read(&fixture, 10, 1));
        assert!(!is_refused && latency < Duration::from_secs(6), "latency={latency:?}");
    });
}

#[test]
fn test_distant_replicas_do_not_limit_the_rate() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.latency.set(Duration::from_millis(150));
        let results = join_all((0..40_000).map(|index| measure_read(&fixture, index / 4, 1))).await;
        let slow_count = results[36_000..].iter().filter(|(latency, _)| latency.as_millis() > 150).count();
        assert_eq!(slow_count, 0);
    });
}

#[test]
fn test_pages_that_wait_for_memory_do_not_delay_a_small_read() {
    run_test(async {
        let fixture = start_slow_server().await;
        fixture.latency.set(Duration::from_millis(100));
        let pages = join_all((0..800).map(|_| fixture.call_table("Scan", json!({}))));
        let (_, (latency, is_refused)) = tokio::join!(pages, measure_read(&fixture, 550, 1));
        assert!(!is_refused && latency < Duration::from_millis(150), "latency={latency:?}");
    });
}

#[test]
fn test_full_backend_refuses_at_once() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.is_overloaded.set(true);
        assert_eq!(measure_read(&fixture, 0, 1).await, (Duration::ZERO, true));
    });
}
