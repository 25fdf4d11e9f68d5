//! The result of one step at one offered rate, and its verdict against the limits.
//!
//! Invariant: rates and verdicts are derived from counts and histograms, so they stay exact when steps are merged.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Latencies, RequestClass};

const MAX_FAILED_FRACTION: f64 = 0.001;
const MIN_IN_LIMIT_SECONDS: f64 = 60.0;
/// Players are numbered by falling popularity, so the hottest one is among the first.
pub(super) const TRACKED_PLAYER_COUNT: usize = 32;

/// One step of a run. Latencies and failures belong to the step of the request's intended start; throughput belongs
/// to the step of its answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StepSummary {
    /// The latency of the answered requests of each class, retries included.
    pub classes: BTreeMap<RequestClass, Latencies>,
    /// The committed item writes of the most popular players.
    pub top_player_write_counts: [u64; TRACKED_PLAYER_COUNT],
    /// The open-loop rate over all processes; `None` in a closed loop.
    pub offered_requests_per_second: Option<f64>,
    /// The measured time.
    pub duration_seconds: f64,
    /// Requests that were due, whether answered, failed or dropped.
    pub request_count: u64,
    /// Requests that were answered with success or a failed condition.
    pub answered_count: u64,
    /// Requests whose condition was false.
    pub condition_failed_count: u64,
    /// Calls that failed after their retries.
    pub failed_call_count: u64,
    /// Requests that the generator dropped unsent.
    pub dropped_count: u64,
    /// Committed item writes.
    pub item_write_count: u64,
    /// Answered requests per second.
    pub requests_per_second: f64,
    /// Committed item writes per second.
    pub item_writes_per_second: f64,
    /// Committed item writes per second of the hottest ordinary player.
    pub hottest_player_writes_per_second: f64,
    /// Whether each class's p99 is within its limit and at most 0.1% of the requests failed or were dropped.
    pub within_limits: bool,
    /// `within_limits` without the latency of the viral hash key.
    pub other_players_within_limits: bool,
    /// `within_limits` in an open loop of at least 60 s.
    pub in_limit: bool,
    /// The names of the limits that make `within_limits` false.
    #[serde(skip)]
    pub exceeded_limits: Vec<String>,
}

impl StepSummary {
    pub(crate) fn merge_from(&mut self, other: &Self) {
        for (class, latencies) in &other.classes {
            self.classes.entry(*class).or_default().merge_from(latencies);
        }
        for (count, other_count) in self.top_player_write_counts.iter_mut().zip(other.top_player_write_counts) {
            *count += other_count;
        }
        self.offered_requests_per_second = other.offered_requests_per_second;
        self.duration_seconds = self.duration_seconds.max(other.duration_seconds);
        self.request_count += other.request_count;
        self.answered_count += other.answered_count;
        self.condition_failed_count += other.condition_failed_count;
        self.failed_call_count += other.failed_call_count;
        self.dropped_count += other.dropped_count;
        self.item_write_count += other.item_write_count;
    }

    pub(crate) fn derive_results(&mut self, round_trip_ms: f64) {
        let compute_rate = |count: u64| (count as f64 / self.duration_seconds.max(0.001) * 10.0).round() / 10.0;
        self.requests_per_second = compute_rate(self.answered_count);
        self.item_writes_per_second = compute_rate(self.item_write_count);
        self.hottest_player_writes_per_second =
            compute_rate(self.top_player_write_counts.into_iter().fold(0, u64::max));
        let failed_count = self.failed_call_count + self.dropped_count;
        let has_few_failures =
            self.request_count > 0 && failed_count as f64 <= MAX_FAILED_FRACTION * self.request_count as f64;
        let slow_classes: Vec<RequestClass> = (self.classes.iter())
            .filter(|(class, latencies)| latencies.get_quantile_ms(0.99) > class.get_limit_ms(round_trip_ms))
            .map(|(class, _)| *class)
            .collect();
        self.exceeded_limits = slow_classes.iter().map(|class| format!("the p99 of {class:?}")).collect();
        self.exceeded_limits.extend((!has_few_failures).then(|| "failed and dropped requests".into()));
        self.within_limits = has_few_failures && slow_classes.is_empty();
        self.other_players_within_limits = has_few_failures && matches!(*slow_classes, [] | [RequestClass::ViralWrite]);
        self.in_limit = self.within_limits
            && self.offered_requests_per_second.is_some()
            && self.duration_seconds >= MIN_IN_LIMIT_SECONDS;
    }
}

impl fmt::Display for StepSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.offered_requests_per_second {
            Some(rate) => write!(formatter, "Offered {rate:.0} requests/s")?,
            None => write!(formatter, "Closed loop")?,
        }
        let excess = format!("over the limits ({})", self.exceeded_limits.join(", "));
        let verdict = match (self.in_limit, self.within_limits, self.other_players_within_limits) {
            (true, ..) => "in limit",
            (_, true, _) => "within the limits, but not an open loop of 60 s",
            (_, _, true) => "only the viral hash key is over its limit",
            _ => &excess,
        };
        writeln!(formatter, " for {:.0} s: {verdict}", self.duration_seconds)?;
        writeln!(
            formatter,
            "  {:.0} requests/s, {:.0} item writes/s (hottest player {:.0}/s); {} failed, {} dropped, {} false conditions",
            self.requests_per_second,
            self.item_writes_per_second,
            self.hottest_player_writes_per_second,
            self.failed_call_count,
            self.dropped_count,
            self.condition_failed_count
        )?;
        writeln!(formatter, "  class               count    p50 ms    p99 ms  p99.9 ms    max ms")?;
        for (class, latencies) in &self.classes {
            write!(formatter, "  {:<14}{:>11}", format!("{class:?}"), latencies.get_count())?;
            for quantile in [0.5, 0.99, 0.999, 1.0] {
                write!(formatter, "{:>10.2}", latencies.get_quantile_ms(quantile))?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn create_step(class: RequestClass, latency_ms: u64, request_count: u64) -> StepSummary {
        let mut latencies = Latencies::default();
        (0..request_count).for_each(|_| latencies.record_latency(Duration::from_millis(latency_ms)));
        StepSummary {
            classes: BTreeMap::from([(class, latencies)]),
            offered_requests_per_second: Some(100.0),
            duration_seconds: 60.0,
            request_count,
            ..StepSummary::default()
        }
    }

    fn is_in_limit(mut step: StepSummary, round_trip_ms: f64) -> bool {
        step.derive_results(round_trip_ms);
        step.in_limit
    }

    #[test]
    fn test_verdict_names_the_exceeded_limits() {
        let mut step = StepSummary { dropped_count: 2, ..create_step(RequestClass::GetItem, 15, 1000) };
        step.derive_results(0.0);
        let text = step.to_string();
        assert!(text.contains("over the limits (the p99 of GetItem, failed and dropped requests)"), "text={text}");
    }

    #[test]
    fn test_verdict_applies_every_limit() {
        let step = create_step(RequestClass::TransactWrite, 24, 1000);
        assert!(is_in_limit(StepSummary { dropped_count: 1, ..step.clone() }, 0.0));
        assert!(!is_in_limit(StepSummary { dropped_count: 1, failed_call_count: 1, ..step.clone() }, 0.0));
        assert!(!is_in_limit(StepSummary { duration_seconds: 59.0, ..step.clone() }, 0.0));
        assert!(!is_in_limit(StepSummary { offered_requests_per_second: None, ..step }, 0.0));
        assert!(!is_in_limit(create_step(RequestClass::GetItem, 15, 1000), 1.0));
        assert!(is_in_limit(create_step(RequestClass::GetItem, 15, 1000), 2.0));
    }

    #[test]
    fn test_merged_percentile_weighs_processes_by_request_count() {
        for (slow_count, expected_verdict) in [(5, true), (20, false)] {
            let slow_step = serde_json::to_string(&create_step(RequestClass::GetItem, 100, slow_count)).unwrap();
            let mut step = create_step(RequestClass::GetItem, 1, 1000);
            step.merge_from(&serde_json::from_str(&slow_step).unwrap());
            assert_eq!(is_in_limit(step, 0.0), expected_verdict, "slow_count={slow_count}");
        }
    }
}
