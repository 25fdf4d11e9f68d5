//! One budget for all background work of a process.
//!
//! A job works in bounded steps. After each, it calls [`Budget::charge_step`] and waits for the returned pause. The shards
//! report how long the foreground's inputs wait, which sets the share that the jobs divide. Without foreground requests,
//! nothing pauses.
//!
//! The budget reads no clock and never blocks, so the simulator runs it. Every `now` is the time since one origin that the
//! whole process shares. See `journal/decisions/840-one-background-budget.md`.
//!
//! Invariant: no job stops. The share has a minimum, and each pause has a limit that its caller sets.

mod job;
mod share;

pub use job::{Job, JobKind, Step};
pub use share::Observation;

use share::ShareController;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// A job saves up to this much unused time, so that its round trips and late timers do not reduce its share.
const MAX_CREDIT: Duration = Duration::from_millis(5);

/// Counters since the budget was created, and its current state.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct BudgetStatistics {
    /// The cores that background work may use, by its estimated costs. `None` without foreground requests.
    pub share: Option<f64>,
    /// The estimated costs of all steps, indexed by [`JobKind`].
    pub costs: [Duration; JobKind::ALL.len()],
    /// The time for which each kind of job was paused.
    pub pauses: [Duration; JobKind::ALL.len()],
}

#[derive(Debug)]
struct State {
    controller: ShareController,
    /// When each active job has paid for its steps.
    repayment_times: BTreeMap<Job, Duration>,
    statistics: BudgetStatistics,
}

/// A handle of a process's budget. Its clones share one state.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Mutex<State>>);

impl Default for Budget {
    /// Returns the budget of a process with one core.
    fn default() -> Self {
        Self::new(1)
    }
}

impl Budget {
    /// Returns the budget of a process with `core_count` cores.
    pub fn new(core_count: usize) -> Self {
        let controller = ShareController::new(core_count);
        let state = State { controller, repayment_times: BTreeMap::new(), statistics: BudgetStatistics::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Charges a step that has run, and returns how long its job must wait before the next one. The waiting jobs get equal
    /// parts of the share.
    ///
    /// The result is at most `max_pause`, and the debt beyond that is forgiven. A job that must keep a rate passes the time
    /// that the step may take at that rate, and one for which the foreground waits passes zero.
    #[must_use]
    pub fn charge_step(&self, step: Step, max_pause: Duration, now: Duration) -> Duration {
        let state = &mut *self.lock_state();
        let (kind, cost) = (step.job.kind, step.estimate_cost());
        state.statistics.costs[kind as usize] += cost;
        state.controller.record_cost(cost);
        let Some(share) = state.controller.get_share(kind, now) else { return Duration::ZERO };
        let previous_time = state.repayment_times.remove(&step.job).unwrap_or_default();
        // A job that needs less than its part is rarely in debt, and so leaves the rest to the others.
        let job_count = 1 + state.repayment_times.values().filter(|&&time| time > now).count();
        let duration = cost.mul_f64(job_count as f64 / share);
        let repayment_time = (previous_time.max(now.saturating_sub(MAX_CREDIT)) + duration).min(now + max_pause);
        state.repayment_times.insert(step.job, repayment_time);
        state.statistics.pauses[kind as usize] += repayment_time.saturating_sub(previous_time.max(now));
        repayment_time.saturating_sub(now)
    }

    /// Adds what a shard has seen since its last call, which should be at most [`Observation::INTERVAL`] ago.
    pub fn record_observation(&self, observation: Observation, now: Duration) {
        let state = &mut *self.lock_state();
        state.controller.record_observation(observation, now);
        state.repayment_times.retain(|_, time| *time + MAX_CREDIT >= now);
    }

    /// Returns whether bulk writes must be refused, so that the stores' backlog does not reach the foreground's writes.
    pub fn should_shed_writes(&self, now: Duration) -> bool {
        self.lock_state().controller.should_shed_writes(now)
    }

    /// Returns whether the process has foreground requests, so that long steps would delay somebody.
    pub fn is_foreground_active(&self, now: Duration) -> bool {
        self.lock_state().controller.is_foreground_active(now)
    }

    /// Returns the counters and the current share.
    pub fn get_statistics(&self, now: Duration) -> BudgetStatistics {
        let state = self.lock_state();
        BudgetStatistics { share: state.controller.get_share(JobKind::Scan, now), ..state.statistics }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests;
