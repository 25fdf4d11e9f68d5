//! The share of the disk's time that the background work of a process takes while clients use the disk.
//!
//! Each read or write of a background thread is timed, and leaves the disk to clients for as long again. The budget
//! thus needs no figure about the disk: a slow or contended one makes each step longer, and so the pauses too.
//!
//! The [`Budget`] of the process follows the delay of turns, and does not see the disk. The stores charge it too.
//!
//! Invariant: every pause has a limit that its caller sets, so the budget stops no work altogether.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use coppicedb_budget::{Budget, JobKind, Step};
use parking_lot::Mutex;

/// Background work keeps the disk busy for this share of the time.
const BACKGROUND_SHARE: f64 = 0.5;
/// Work that could not pause leaves at most this much debt to the other work.
const MAX_DEBT: Duration = Duration::from_millis(200);
/// Unused time is saved up to this much.
const MAX_CREDIT: Duration = Duration::from_millis(2);
/// The budget applies for this long after clients have used the disk.
const CLIENT_ACTIVITY_DURATION: Duration = Duration::from_millis(500);

struct State {
    /// When the steps so far will be within the share.
    repaid_at: Instant,
    clients_active_until: Instant,
}

/// What the stores of one process share.
pub struct DiskBudget {
    store_count: AtomicU64,
    state: Mutex<State>,
    /// With the origin of its clock.
    process_budget: OnceLock<(Budget, Instant)>,
    merge_thread_setup: fn(),
}

impl Default for DiskBudget {
    /// Returns the budget of a single store.
    fn default() -> Self {
        Self::new(1)
    }
}

impl DiskBudget {
    /// `store_count` stores share one volume.
    pub fn new(store_count: usize) -> Self {
        assert!(store_count > 0, "a budget needs store_count of at least 1");
        let now = Instant::now();
        let state = Mutex::new(State { repaid_at: now, clients_active_until: now });
        let store_count = AtomicU64::new(store_count as u64);
        Self { store_count, state, process_budget: OnceLock::new(), merge_thread_setup: || {} }
    }

    /// Makes each merge thread of the stores call `merge_thread_setup` when it starts.
    pub fn with_merge_thread_setup(self, merge_thread_setup: fn()) -> Self {
        Self { merge_thread_setup, ..self }
    }

    pub(crate) fn prepare_merge_thread(&self) {
        (self.merge_thread_setup)();
    }

    /// Makes the stores charge `budget` from now on, whose clock was zero at `origin`. Only the first call has an effect.
    pub fn set_process_budget(&self, budget: Budget, origin: Instant) {
        self.process_budget.get_or_init(|| (budget, origin));
    }

    /// See [`Budget::charge_step`].
    pub(crate) fn charge_process(&self, kind: JobKind, size_bytes: u64, max_pause: Duration) -> Duration {
        let Some((budget, origin)) = self.process_budget.get() else { return Duration::ZERO };
        budget.charge_step(Step::from_bytes(kind, size_bytes), max_pause, origin.elapsed())
    }

    pub(crate) fn get_store_count(&self) -> u64 {
        self.store_count.load(Ordering::Relaxed)
    }

    /// Gives the share of a deleted store to the others, of which there must be one.
    pub fn remove_store(&self) {
        assert!(self.store_count.fetch_sub(1, Ordering::Relaxed) > 1, "a budget needs store_count of at least 1");
    }

    /// Notes that a store writes its log or reads for clients.
    pub(crate) fn record_client_activity(&self, now: Instant) {
        self.state.lock().clients_active_until = now + CLIENT_ACTIVITY_DURATION;
    }

    /// Returns whether background work has exceeded its share for some time.
    pub(crate) fn is_exhausted(&self, now: Instant) -> bool {
        self.state.lock().repaid_at > now + MAX_DEBT / 2
    }

    /// Charges a step that has run since `started_at`, and returns the debt.
    pub(crate) fn charge_step(&self, started_at: Instant, now: Instant) -> Duration {
        let mut state = self.state.lock();
        if now >= state.clients_active_until {
            return Duration::ZERO;
        }
        let repaid_at = state.repaid_at.max(started_at - MAX_CREDIT) + (now - started_at).div_f64(BACKGROUND_SHARE);
        state.repaid_at = repaid_at.min(now + MAX_DEBT);
        state.repaid_at - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of 10 s for which each worker uses the disk, and whether the budget ends exhausted.
    fn simulate_workers<const N: usize>(step_ms: u64, max_pauses_ms: [u64; N], has_clients: bool) -> ([u64; N], bool) {
        let budget = DiskBudget::default();
        let start = Instant::now();
        let step = Duration::from_millis(step_ms);
        let mut ready_times = [start; N];
        let mut busy_ms = [0; N];
        loop {
            let index = (0..N).min_by_key(|&index| ready_times[index]).unwrap();
            let now = ready_times[index] + step;
            if now > start + Duration::from_secs(10) {
                return (busy_ms.map(|busy_ms| (busy_ms + 50) / 100), budget.is_exhausted(now));
            }
            if has_clients {
                budget.record_client_activity(now);
            }
            let debt = budget.charge_step(ready_times[index], now);
            ready_times[index] = now + debt.min(Duration::from_millis(max_pauses_ms[index]));
            busy_ms[index] += step_ms;
        }
    }

    #[test]
    fn test_background_work_takes_half_of_a_fast_or_slow_disk_only_while_clients_use_it() {
        assert_eq!(simulate_workers(1, [500], true), ([50], false));
        assert_eq!(simulate_workers(20, [500, 500], true), ([25, 25], false));
        assert_eq!(simulate_workers(1, [500], false), ([100], false));
    }

    #[test]
    fn test_work_that_cannot_pause_leaves_a_minimum_to_the_other() {
        assert_eq!(simulate_workers(1, [0, 49], true), ([100, 2], true));
    }
}
