//! The refusals of an overloaded server, and their delays.

use crate::client::{Fixture, build_key, encode_request, run_test};
use coppicedb_api::ServerConfig;
use futures_util::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Returns an overloaded server that has refused every request for 1 s.
async fn start_refusing_server(delays_refusals: bool) -> Fixture {
    let mut config = ServerConfig::new(None);
    config.delays_refusals = delays_refusals;
    let fixture = Fixture::new(config);
    fixture.is_overloaded.set(true);
    for _ in 0..10 {
        assert_eq!(measure_refusal(&fixture, "{}").await, Duration::ZERO);
        sleep(Duration::from_millis(100)).await;
    }
    fixture
}

/// Returns the time until a request with `body` is refused.
async fn measure_refusal(fixture: &Fixture, body: &str) -> Duration {
    let started_at = Instant::now();
    fixture.send_request(encode_request("GetItem", "", body)).await.assert_error("ThrottlingException", "overloaded");
    started_at.elapsed()
}

#[test]
fn test_refusals_are_delayed_until_the_overload_ends() {
    run_test(async {
        let fixture = start_refusing_server(true).await;
        assert_eq!(
            measure_refusal(&fixture, &" ".repeat(20_000)).await,
            Duration::ZERO,
            "a large request holds memory"
        );
        let delays = join_all((0..500).map(|_| measure_refusal(&fixture, "{}"))).await;
        let max_delay = delays.into_iter().max().unwrap();
        assert!((300..2_000).contains(&max_delay.as_millis()), "max_delay={max_delay:?}");
        assert_eq!(measure_refusal(&fixture, "{}").await, Duration::ZERO);
    });
}

#[test]
fn test_delays_are_bounded_while_the_overload_lasts() {
    run_test(async {
        let fixture = start_refusing_server(true).await;
        let continue_overload = async {
            for _ in 0..50 {
                sleep(Duration::from_millis(100)).await;
                measure_refusal(&fixture, &" ".repeat(20_000)).await;
            }
        };
        let (delays, ()) = tokio::join!(join_all((0..200).map(|_| measure_refusal(&fixture, "{}"))), continue_overload);
        let max_delay = delays.into_iter().max().unwrap();
        assert!((3_000..=4_001).contains(&max_delay.as_millis()), "max_delay={max_delay:?}");
    });
}

#[test]
fn test_refusals_are_prompt_with_the_switch_and_at_shutdown() {
    for delays_refusals in [false, true] {
        run_test(async {
            let fixture = start_refusing_server(delays_refusals).await;
            let shutdown_delay = Duration::from_millis(10);
            let begin_shutdown = async {
                sleep(shutdown_delay).await;
                fixture.0.begin_shutdown();
            };
            let (delays, ()) = tokio::join!(join_all((0..20).map(|_| measure_refusal(&fixture, "{}"))), begin_shutdown);
            let expected_delay = if delays_refusals { shutdown_delay } else { Duration::ZERO };
            assert_eq!(delays.into_iter().max(), Some(expected_delay), "delays_refusals={delays_refusals}");
        });
    }
}

#[test]
fn test_refusals_are_prompt_while_as_many_requests_are_admitted() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for _ in 0..50 {
            fixture.is_overloaded.set(true);
            assert_eq!(measure_refusal(&fixture, "{}").await, Duration::ZERO);
            fixture.is_overloaded.set(false);
            fixture.get_item(build_key("a", 1)).await;
            sleep(Duration::from_millis(100)).await;
        }
    });
}
