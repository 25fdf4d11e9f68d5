//! Bounds the bytes that the jobs' tasks of one process have in flight.
//!
//! A chunk shares its connections with heartbeats and with clients' requests, so its latency shows how long those wait. The
//! limit therefore grows while chunks are acknowledged within a target, and halves when one is not.
//!
//! Invariant: a chunk starts only while the bytes in flight are below the limit, and counts until its last try has ended.

use crate::{BackupError, Host, Result};
use std::sync::{Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::{future::poll_fn, time::Duration};

/// The least limit, which is also the first one of a job.
const MIN_LIMIT_BYTES: u64 = 32 << 10;
/// A chunk has at most this fraction of the limit.
const CHUNK_DIVISOR: u64 = 4;
/// The time that a chunk may wait in queues. It is well below the election timeout.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(100);
/// Below this delay the limit doubles in each round trip. Above it, it grows by one part in [`SLOW_GROWTH_DIVISOR`].
const FAST_GROWTH_DELAY: Duration = Duration::from_millis(25);
const SLOW_GROWTH_DIVISOR: u64 = 8;
/// A longer latency is never attributed to distance and disks.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(250);
/// The measurements are discarded after this long without a chunk.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
struct WindowState {
    limit_bytes: u64,
    in_flight_bytes: u64,
    /// The least latency of a chunk of up to [`MIN_LIMIT_BYTES`], which is the time of a commit without queues.
    base_latency: Option<Duration>,
    /// The latency of the latest chunk that started with no other in flight, up to twice [`MAX_BASE_LATENCY`], as
    /// through a remote leader. It replaces `base_latency` while every chunk is too large to measure that.
    unqueued_latency: Duration,
    /// A chunk that started before this time says nothing about the present limit.
    reduced_at: Duration,
    last_chunk_ended_at: Duration,
    failure_count: u64,
    wakers: Vec<Waker>,
}

impl WindowState {
    /// Returns the greatest size of a chunk that starts at `now`, or `None` if it must wait.
    fn find_chunk_bytes(&mut self, now: Duration) -> Option<u64> {
        if self.in_flight_bytes == 0 && (self.limit_bytes == 0 || now > self.last_chunk_ended_at + IDLE_TIMEOUT) {
            (self.limit_bytes, self.base_latency, self.unqueued_latency) = (MIN_LIMIT_BYTES, None, Duration::ZERO);
        }
        (self.in_flight_bytes < self.limit_bytes).then_some(self.limit_bytes / CHUNK_DIVISOR)
    }

    /// Adapts the limit to a chunk that still counts in `in_flight_bytes`.
    fn observe_chunk(&mut self, reservation: &Reservation, started_at: Duration, now: Duration, is_acknowledged: bool) {
        let size_bytes = reservation.size_bytes;
        let latency = now.saturating_sub(started_at);
        self.last_chunk_ended_at = now;
        self.failure_count += u64::from(!is_acknowledged);
        if is_acknowledged && size_bytes <= MIN_LIMIT_BYTES {
            self.base_latency = Some(latency.min(self.base_latency.unwrap_or(MAX_BASE_LATENCY)));
        }
        if is_acknowledged && reservation.is_unqueued {
            self.unqueued_latency = latency.min(2 * MAX_BASE_LATENCY);
        }
        if started_at < self.reduced_at {
            return;
        }
        // The fastest chunk had a local leader. Any other takes a second round trip.
        // `unqueued_latency` is not doubled, since it can be the time that a slow link takes for one large chunk.
        let expected_latency = self.base_latency.map_or(self.unqueued_latency, |base_latency| 2 * base_latency);
        let queueing_delay = latency.saturating_sub(expected_latency);
        if !is_acknowledged || queueing_delay > MAX_QUEUEING_DELAY {
            (self.limit_bytes, self.reduced_at) = (MIN_LIMIT_BYTES.max(self.limit_bytes / 2), now);
        } else if 2 * self.in_flight_bytes >= self.limit_bytes {
            let latency_without_base = if self.base_latency.is_some() { queueing_delay } else { latency };
            let divisor = if latency_without_base < FAST_GROWTH_DELAY { 1 } else { SLOW_GROWTH_DIVISOR };
            self.limit_bytes += size_bytes / divisor;
        }
    }
}

/// The window of one process, which all of its shards share.
#[derive(Default)]
pub struct LoadWindow(Mutex<WindowState>);

impl LoadWindow {
    fn lock_state(&self) -> MutexGuard<'_, WindowState> {
        self.0.lock().expect("a panic ends the process")
    }
}

/// The bytes of one chunk in flight.
struct Reservation<'a> {
    window: &'a LoadWindow,
    size_bytes: u64,
    /// No other chunk was in flight when this one started.
    is_unqueued: bool,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut state = self.window.lock_state();
        state.in_flight_bytes -= self.size_bytes;
        let wakers = std::mem::take(&mut state.wakers);
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
    }
}

/// Waits until the window of `host` has room, and passes a chunk to `send_chunk`. `take_chunk` gets the size to aim for, and
/// returns the chunk with its actual size. Nothing is sent if it returns `None`.
///
/// Fails if the window is still full after another chunk has failed. Otherwise the tasks that need an unavailable group
/// would time out one after another.
pub(crate) async fn send_within_window<T>(
    host: &impl Host,
    mut take_chunk: impl FnMut(u64) -> Option<(T, u64)>,
    send_chunk: impl AsyncFnOnce(T) -> Result<()>,
) -> Result<()> {
    let window = host.get_load_window();
    let failure_count = window.lock_state().failure_count;
    let reservation = poll_fn(|context| {
        let mut state = window.lock_state();
        let Some(chunk_bytes) = state.find_chunk_bytes(host.read_monotonic_clock()) else {
            if state.failure_count != failure_count {
                return Poll::Ready(Err(BackupError::Transient("an earlier chunk of the job has timed out".into())));
            }
            if !state.wakers.iter().any(|waker| waker.will_wake(context.waker())) {
                state.wakers.push(context.waker().clone());
            }
            return Poll::Pending;
        };
        Poll::Ready(Ok(take_chunk(chunk_bytes).map(|(chunk, size_bytes)| {
            let is_unqueued = state.in_flight_bytes == 0;
            state.in_flight_bytes += size_bytes;
            (chunk, Reservation { window, size_bytes, is_unqueued })
        })))
    });
    let Some((chunk, reservation)) = reservation.await? else { return Ok(()) };
    let started_at = host.read_monotonic_clock();
    let result = send_chunk(chunk).await;
    let is_acknowledged = !matches!(result, Err(BackupError::Transient(_)));
    window.lock_state().observe_chunk(&reservation, started_at, host.read_monotonic_clock(), is_acknowledged);
    result
}
