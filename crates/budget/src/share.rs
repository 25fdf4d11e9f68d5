//! Sets the share of background work from the queueing delay of the foreground.
//!
//! The share grows while few inputs are delayed, and falls below the recent use as soon as more are. It stays within twice
//! that use, so a job that has found its own limit leaves no share that would take long to shrink.

use crate::JobKind;
use std::ops::AddAssign;
use std::time::Duration;

/// The least share of each core.
const MIN_SHARE: f64 = 0.1;
/// The share of each core with which a job starts beside an undisturbed foreground.
const INITIAL_SHARE: f64 = 0.25;
/// The share is adjusted at this interval.
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
/// An input that has waited this long is delayed. A write waits for four turns, and its limit is 10 ms.
const MAX_DELAY: Duration = Duration::from_millis(2);
/// The share falls if a larger fraction of the inputs is delayed.
const MAX_DELAYED_FRACTION: f64 = 0.02;
const INCREASE_FACTOR: f64 = 1.05;
const DECREASE_FACTOR: f64 = 0.85;
/// The weight of the latest interval in the average use.
const USAGE_WEIGHT: f64 = 0.5;
/// The foreground is active for this long after it has made `MIN_REQUEST_COUNT` requests in this time.
const ACTIVITY_DURATION: Duration = Duration::from_secs(1);
const MIN_REQUEST_COUNT: u32 = 10;
/// The stores count as behind for this long after a shard has reported it.
const BACKLOG_DURATION: Duration = Duration::from_millis(100);

/// What a shard has seen of the foreground in some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Observation {
    /// Clients' requests other than bulk requests. The shard can stop counting once [`Self::has_enough_requests`].
    pub request_count: u32,
    /// The store is near the backlog at which clients' writes are shed.
    pub is_storage_behind: bool,
    input_count: u32,
    delayed_input_count: u32,
}

impl Observation {
    /// How often a busy shard reports.
    pub const INTERVAL: Duration = Duration::from_millis(25);

    /// Records an input that has waited for `delay`.
    pub fn record_delay(&mut self, delay: Duration) {
        self.input_count += 1;
        self.delayed_input_count += u32::from(delay > MAX_DELAY);
    }

    /// Returns whether further requests would change nothing.
    pub fn has_enough_requests(&self) -> bool {
        self.request_count >= MIN_REQUEST_COUNT
    }
}

impl AddAssign for Observation {
    fn add_assign(&mut self, other: Self) {
        self.request_count += other.request_count;
        self.is_storage_behind |= other.is_storage_behind;
        self.input_count += other.input_count;
        self.delayed_input_count += other.delayed_input_count;
    }
}

#[derive(Debug, Default)]
pub(crate) struct ShareController {
    core_count: f64,
    /// In cores, as are the other shares.
    share: f64,
    average_usage: f64,
    interval_started_at: Duration,
    interval_observation: Observation,
    interval_cost: Duration,
    /// The requests since `counted_since`.
    request_count: u32,
    counted_since: Duration,
    active_until: Duration,
    storage_behind_until: Duration,
}

impl ShareController {
    pub fn new(core_count: usize) -> Self {
        let core_count = core_count.max(1) as f64;
        Self { core_count, share: INITIAL_SHARE * core_count, ..Self::default() }
    }

    /// Returns `None` if there is no limit.
    pub fn get_share(&self, kind: JobKind, now: Duration) -> Option<f64> {
        let is_shed = kind.adds_backlog() && self.should_shed_writes(now);
        self.is_foreground_active(now).then_some(if is_shed { MIN_SHARE * self.core_count } else { self.share })
    }

    pub fn is_foreground_active(&self, now: Duration) -> bool {
        now < self.active_until
    }

    pub fn should_shed_writes(&self, now: Duration) -> bool {
        now < self.active_until.min(self.storage_behind_until)
    }

    pub fn record_cost(&mut self, cost: Duration) {
        self.interval_cost += cost;
    }

    pub fn record_observation(&mut self, observation: Observation, now: Duration) {
        if observation.is_storage_behind {
            self.storage_behind_until = now + BACKLOG_DURATION;
        }
        self.count_requests(observation.request_count, now);
        self.interval_observation += observation;
        let duration = now.saturating_sub(self.interval_started_at);
        if duration >= ADJUSTMENT_INTERVAL {
            self.interval_started_at = now;
            self.adjust_share(duration);
        }
    }

    fn count_requests(&mut self, request_count: u32, now: Duration) {
        if now >= self.counted_since + ACTIVITY_DURATION {
            (self.request_count, self.counted_since) = (0, now);
        }
        self.request_count += request_count;
        if self.request_count >= MIN_REQUEST_COUNT {
            (self.request_count, self.counted_since, self.active_until) = (0, now, now + ACTIVITY_DURATION);
        }
    }

    fn adjust_share(&mut self, duration: Duration) {
        let Observation { input_count, delayed_input_count, .. } = std::mem::take(&mut self.interval_observation);
        let usage = std::mem::take(&mut self.interval_cost).div_duration_f64(duration);
        self.average_usage += (usage - self.average_usage) * USAGE_WEIGHT;
        let initial_share = INITIAL_SHARE * self.core_count;
        let share = if f64::from(delayed_input_count) > MAX_DELAYED_FRACTION * f64::from(input_count) {
            self.share.min(self.average_usage.max(initial_share)) * DECREASE_FACTOR
        } else {
            (self.share * INCREASE_FACTOR).min((2.0 * self.average_usage).max(initial_share))
        };
        self.share = share.max(MIN_SHARE * self.core_count);
    }
}
