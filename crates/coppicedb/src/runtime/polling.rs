//! Keeps the core thread's CPU awake between the turns of a light load.
//!
//! A write wakes threads about ten times in sequence, and waking an idle CPU takes longer than most turns. A core
//! thread with a reserved CPU therefore polls for a moment before it sleeps. The log thread joins it on that CPU
//! meanwhile, so its three wake-ups for each sync find the CPU running too. See `journal/221-polling-between-turns.md`.
//!
//! Invariant: polling uses only CPU time that nothing else needs. It ends within one measurement of the balancer when
//! the node has much work, or when another program uses the reserved CPU.

use super::shared::SharedState;
use crate::affinity::{join_reserved_cpu, leave_reserved_cpu};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use std::{future::poll_fn, thread};

/// Longer than a replica's sync on a fast disk, which is the longest pause within a write.
const POLL_DURATION: Duration = Duration::from_micros(500);
/// The utilization of all request threads together at which the core thread polls. Below it, most turns are heartbeats.
const POLLED_UTILIZATION: Range<f64> = 0.05..0.5;
/// A yield that takes longer has given a time slice to another program. A sleeping thread would have preempted that.
const LONG_YIELD_DURATION: Duration = Duration::from_millis(1);
/// With this many long yields between two measurements, polling is suspended for the given number of measurements.
const MAX_LONG_YIELD_COUNT: u32 = 4;
const SUSPENDED_MEASUREMENT_COUNT: u32 = 30;

/// What the core thread, the log thread and the balancer share.
#[derive(Default)]
pub struct PollingState {
    is_allowed: bool,
    is_active: AtomicBool,
    /// The part of the core thread's busy time that it spent polling.
    total_nanoseconds: AtomicU64,
    /// Since the last measurement.
    long_yield_count: AtomicU32,
    /// The number of measurements that are left of a suspension.
    suspension_count: AtomicU32,
}

impl PollingState {
    /// Polling `is_allowed` only on a reserved CPU.
    pub fn new(is_allowed: bool) -> Self {
        Self { is_allowed, ..Self::default() }
    }

    pub fn is_active(&self) -> bool {
        self.is_active.load(Ordering::Relaxed)
    }

    pub fn get_total_duration(&self) -> Duration {
        Duration::from_nanos(self.total_nanoseconds.load(Ordering::Relaxed))
    }

    /// Starts or ends polling. `utilization` is that of all request threads together, without polling.
    pub fn update_activity(&self, utilization: f64) {
        let suspension_count = if self.long_yield_count.swap(0, Ordering::Relaxed) >= MAX_LONG_YIELD_COUNT {
            SUSPENDED_MEASUREMENT_COUNT
        } else {
            self.suspension_count.load(Ordering::Relaxed).saturating_sub(1)
        };
        self.suspension_count.store(suspension_count, Ordering::Relaxed);
        let is_active = self.is_allowed && suspension_count == 0 && POLLED_UTILIZATION.contains(&utilization);
        self.is_active.store(is_active, Ordering::Relaxed);
    }

    /// Moves the calling thread to the reserved CPU while polling is active, and back afterwards.
    pub fn follow_core_thread(&self, is_on_reserved_cpu: &mut bool) {
        match (std::mem::replace(is_on_reserved_cpu, self.is_active()), *is_on_reserved_cpu) {
            (false, true) => join_reserved_cpu(),
            (true, false) => leave_reserved_cpu(),
            _ => {}
        }
    }
}

/// Returns when `poll_inputs` is ready. Its second argument tells whether the thread sleeps if it is not.
pub async fn wait_for_inputs(shared: &SharedState, mut poll_inputs: impl FnMut(&mut Context<'_>, bool) -> Poll<()>) {
    if shared.polling.is_active() {
        let (started_at, mut previous_busy_duration) = (Instant::now(), None);
        while started_at.elapsed() < POLL_DURATION {
            if poll_fn(|context| Poll::Ready(poll_inputs(context, false).is_ready())).await {
                return;
            }
            let busy_duration = shared.api_threads[0].get_busy_duration();
            let polled_duration =
                busy_duration - previous_busy_duration.replace(busy_duration).unwrap_or(busy_duration);
            shared.polling.total_nanoseconds.fetch_add(polled_duration.as_nanos() as u64, Ordering::Relaxed);
            let yielded_at = Instant::now();
            thread::yield_now();
            if yielded_at.elapsed() > LONG_YIELD_DURATION {
                shared.polling.long_yield_count.fetch_add(1, Ordering::Relaxed);
            }
            // This polls the sockets.
            tokio::task::yield_now().await;
        }
    }
    poll_fn(|context| poll_inputs(context, true)).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::NodeId;

    #[test]
    fn test_only_a_light_load_on_a_reserved_cpu_is_polled() {
        for is_allowed in [false, true] {
            let state = PollingState::new(is_allowed);
            for (utilization, is_light) in [(0.2, true), (0.02, false), (0.1, true), (0.5, false), (1.8, false)] {
                state.update_activity(utilization);
                assert_eq!(state.is_active(), is_allowed && is_light, "utilization={utilization}");
            }
        }
    }

    #[test]
    fn test_only_repeated_long_yields_suspend_polling() {
        let state = PollingState::new(true);
        let update_activity = |long_yield_count| {
            state.long_yield_count.store(long_yield_count, Ordering::Relaxed);
            state.update_activity(0.2);
            state.is_active()
        };
        assert_eq!([1, MAX_LONG_YIELD_COUNT - 1, MAX_LONG_YIELD_COUNT].map(update_activity), [true, true, false]);
        assert_eq!((1..100).find(|_| update_activity(0)), Some(SUSPENDED_MEASUREMENT_COUNT));
    }

    #[tokio::test]
    async fn test_polling_ends_with_a_call_that_registers_for_a_wake_up() {
        let shared = SharedState::new(NodeId(1), Default::default(), 1, Instant::now(), PollingState::new(true));
        for (utilization, can_poll) in [(0.0, false), (0.2, true)] {
            shared.polling.update_activity(utilization);
            let (started_at, mut call_count) = (Instant::now(), 0);
            wait_for_inputs(&shared, |_, may_sleep| {
                call_count += 1;
                if may_sleep { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
            assert!(if can_poll { started_at.elapsed() >= POLL_DURATION } else { call_count == 1 });
        }
    }
}
