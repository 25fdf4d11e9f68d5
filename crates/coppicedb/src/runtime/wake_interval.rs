//! Limits how often a request thread wakes under concurrent load, as a network card limits its interrupts.
//!
//! Below its peak, a thread would wake for nearly every input, and each wake-up costs a turn, frames and a sync. Instead,
//! a thread that runs out of work soon after it woke sleeps for the rest of an interval, and then finds a batch. A
//! saturated thread never sleeps. See `journal/decisions/822-an-interval-between-wake-ups.md`.
//!
//! Invariant: the interval is a small share of the time that requests take anyway, and zero for a few clients.

use super::shared::{ShardState, SharedState};
use std::cell::{Cell, OnceCell};
use std::sync::{Arc, atomic::Ordering};
use std::time::{Duration, Instant};
use tokio::time::MissedTickBehavior;

const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
/// With fewer requests in progress on a shard, a batch would gain too few of them.
const MIN_CONCURRENCY: f64 = 8.0;
/// The interval is the mean duration of a request divided by this.
const DURATION_DIVISOR: u32 = 8;
const MAX_INTERVAL: Duration = Duration::from_micros(400);
/// The kernel's timer slack extends a sleep by about this much.
const TIMER_SLACK: Duration = Duration::from_micros(50);

thread_local! {
    static SHARD: OnceCell<(Arc<SharedState>, usize)> = const { OnceCell::new() };
    static WOKEN_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Makes the calling thread keep the interval of the shard `shard_index`.
pub fn register_request_thread(shared: &Arc<SharedState>, shard_index: usize) {
    SHARD.with(|shard| _ = shard.set((Arc::clone(shared), shard_index)));
}

/// The runtime calls this when its thread has woken.
pub fn record_wake_up() {
    WOKEN_AT.set(Some(Instant::now()));
}

/// The runtime calls this before it waits for input. No socket or other thread can end this sleep.
pub fn sleep_until_interval_ends() {
    let interval = SHARD.with(|shard| shard.get().map(|(shared, index)| shared.get_shard(*index).get_wake_interval()));
    if let Some(interval) = interval.filter(|interval| !interval.is_zero())
        && let Some(woken_at) = WOKEN_AT.get()
        && let Some(duration) = interval.checked_sub(woken_at.elapsed() + TIMER_SLACK)
    {
        std::thread::sleep(duration);
    }
}

/// Sets the interval of each active shard from its latest requests, indefinitely.
pub async fn adjust_wake_intervals(shared: Arc<SharedState>) {
    let mut timer = tokio::time::interval(MEASUREMENT_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut measured_at = Instant::now();
    loop {
        timer.tick().await;
        let elapsed = std::mem::replace(&mut measured_at, Instant::now()).elapsed();
        for shard in (0..shared.get_active_shard_count()).map(|index| shared.get_shard(index)) {
            let (request_count, total_duration) = take_recent_requests(shard);
            shard.set_wake_interval(compute_interval(request_count, total_duration, elapsed));
        }
    }
}

/// Returns the number and the total duration of the requests that have finished since the last call.
fn take_recent_requests(shard: &ShardState) -> (u32, Duration) {
    shard.get_api_threads().iter().fold((0, Duration::ZERO), |(count, duration), thread| {
        let duration_us = thread.recent_request_us.swap(0, Ordering::Relaxed);
        (count + thread.recent_request_count.swap(0, Ordering::Relaxed), duration + Duration::from_micros(duration_us))
    })
}

/// `request_count` requests have finished within `elapsed`.
fn compute_interval(request_count: u32, total_duration: Duration, elapsed: Duration) -> Duration {
    // A few slow requests have a large total too, since it includes the time before `elapsed`.
    let concurrency = total_duration.div_duration_f64(elapsed).min(request_count.into());
    if concurrency < MIN_CONCURRENCY {
        return Duration::ZERO;
    }
    (total_duration / request_count / DURATION_DIVISOR).min(MAX_INTERVAL)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_interval_is_zero_for_few_clients_and_otherwise_a_bounded_share_of_a_request() {
        for (request_count, mean_us, expected_us) in [
            (0, 0, 0),
            (1_000, 100, 0),
            (1, 5_000_000, 0),
            (350, 2_000, 0),
            (1_000, 2_000, 250),
            (8_000, 400, 50),
            (1_000, 90_000, 400),
        ] {
            let total_duration = Duration::from_micros(mean_us) * request_count;
            let interval = compute_interval(request_count, total_duration, MEASUREMENT_INTERVAL);
            assert_eq!(interval.as_micros(), expected_us, "request_count={request_count}, mean_us={mean_us}");
        }
    }
}
