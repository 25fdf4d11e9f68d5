//! The timing of a leader's background work.

use coppicedb_protocol::MonotonicTime;
use std::time::Duration;

/// The pause between two steps of a split key scan or of a migration's copy, in which requests are served.
pub(crate) const BACKGROUND_STEP_INTERVAL: Duration = Duration::from_millis(1);

/// Fires at the multiples of its interval, so that the timers of a node's groups fire together. A new one is due.
#[derive(Default)]
pub(crate) struct PeriodicTimer {
    due_at: MonotonicTime,
}

impl PeriodicTimer {
    pub(crate) fn get_due_time(&self) -> MonotonicTime {
        self.due_at
    }

    /// Returns whether the timer is due. If so, it is next due at the first multiple of `interval` after `now`.
    pub(crate) fn restart_if_due(&mut self, now: MonotonicTime, interval: Duration) -> bool {
        if now < self.due_at {
            return false;
        }
        let interval_ns = interval.as_nanos() as u64;
        self.due_at = MonotonicTime((now.0 / interval_ns + 1) * interval_ns);
        true
    }
}
