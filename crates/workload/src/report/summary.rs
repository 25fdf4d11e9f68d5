//! The summary of a benchmark, which is the last line of its output.
//!
//! Invariant: merging the summaries of all processes and phases gives the summary of the whole benchmark.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{StepSummary, StreamSummary, TimelineEntry, Verification, Violations};
use crate::arguments::Workload;

/// Failed tries of measured calls. False conditions are answers, and are not counted here.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ErrorCounts {
    /// Error responses from a server, whether or not a retry then succeeded.
    pub error_response_count: u64,
    /// Tries that got no response.
    pub connection_error_count: u64,
    /// Tries after the first of their call.
    pub retry_count: u64,
    /// Failed tries by error type.
    pub by_type: BTreeMap<String, u64>,
}

impl ErrorCounts {
    pub(crate) fn count_error(&mut self, name: &str, status: Option<u16>, will_retry: bool) {
        self.error_response_count += u64::from(status.is_some());
        self.connection_error_count += u64::from(status.is_none());
        self.retry_count += u64::from(will_retry);
        match self.by_type.get_mut(name) {
            Some(count) => *count += 1,
            None => _ = self.by_type.insert(name.to_owned(), 1),
        }
    }

    fn merge_from(&mut self, other: &Self) {
        self.error_response_count += other.error_response_count;
        self.connection_error_count += other.connection_error_count;
        self.retry_count += other.retry_count;
        for (name, count) in &other.by_type {
            *self.by_type.entry(name.clone()).or_default() += count;
        }
    }
}

/// The size of the checked histories. Their anomalies are violations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistorySummary {
    /// Recorded operations.
    pub operation_count: u64,
    /// Those that succeeded.
    pub acknowledged_count: u64,
    /// Those with an unknown outcome.
    pub unknown_count: u64,
}

/// The main results, derived from the rest of the summary.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Headline {
    /// Answered requests per second in the step with the most item writes per second.
    pub requests_per_second: f64,
    /// Committed item writes per second in that step.
    pub item_writes_per_second: f64,
    /// The hottest ordinary player's item writes per second in that step.
    pub hottest_player_writes_per_second: f64,
    /// Whether that step is in limit.
    pub in_limit: bool,
    /// The most item writes per second of any step that is in limit.
    pub in_limit_item_writes_per_second: Option<f64>,
    /// The longest time in which a process had no write acknowledged.
    pub longest_write_gap_ms: f64,
    /// Calls that failed after their retries, in all steps.
    pub failed_call_count: u64,
    /// Requests that the generator dropped unsent, in all steps.
    pub dropped_count: u64,
    /// Whether item ownership and currency were proven completely, without any violation.
    pub verified: bool,
    /// All violations, those of the verification's totals included.
    pub violation_count: u64,
}

/// The result of `coppice bench`. The short fields come last, so that they survive truncated output.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// One entry per second of the run phase.
    pub timeline: Vec<TimelineEntry>,
    /// One entry per offered rate.
    pub steps: Vec<StepSummary>,
    /// The workload.
    pub workload: Workload,
    /// The processes whose run phase is included.
    pub process_indexes: BTreeSet<u32>,
    /// The number of players.
    pub player_count: u32,
    /// The items in this process's slots after its fill phase. Only `--fill-deadline` leaves slots without one.
    #[serde(default)]
    pub filled_item_count: u64,
    /// The round trip that widened the latency limits.
    pub round_trip_ms: f64,
    /// Failed tries.
    pub errors: ErrorCounts,
    /// Present if history clients ran.
    pub history: Option<HistorySummary>,
    /// Present if the run phase consumed streams.
    pub stream: Option<StreamSummary>,
    /// Present if the verify phase ran.
    pub verification: Option<Verification>,
    /// The violations that the processes found by themselves.
    pub violations: Violations,
    /// The main results.
    #[serde(flatten)]
    pub headline: Headline,
}

impl Summary {
    /// Returns whether no check found a violation. The command exits non-zero otherwise.
    pub fn is_clean(&self) -> bool {
        self.headline.violation_count == 0
    }

    /// Returns the descriptions of the first violations.
    pub fn list_violations(&self) -> Vec<String> {
        let total_violations = self.verification.iter().flat_map(Verification::check_totals);
        self.violations.messages.iter().cloned().chain(total_violations).collect()
    }

    pub(crate) fn derive_results(&mut self) {
        self.steps.iter_mut().for_each(|step| step.derive_results(self.round_trip_ms));
        let steps = self.steps.iter();
        let peak =
            steps.clone().max_by(|left, right| left.item_writes_per_second.total_cmp(&right.item_writes_per_second));
        let in_limit_rates = steps.clone().filter(|step| step.in_limit).map(|step| step.item_writes_per_second);
        let verification = self.verification.as_ref();
        let violation_count =
            self.violations.count + verification.map_or(0, |totals| totals.check_totals().len() as u64);
        let is_proof_complete =
            verification.is_some_and(|totals| totals.is_complete() && totals.unproven_shard_count == 0);
        self.headline = Headline {
            requests_per_second: peak.map_or(0.0, |step| step.requests_per_second),
            item_writes_per_second: peak.map_or(0.0, |step| step.item_writes_per_second),
            hottest_player_writes_per_second: peak.map_or(0.0, |step| step.hottest_player_writes_per_second),
            in_limit: peak.is_some_and(|step| step.in_limit),
            in_limit_item_writes_per_second: in_limit_rates.reduce(f64::max),
            longest_write_gap_ms: self.timeline.iter().map(|entry| entry.longest_write_gap_ms).fold(0.0, f64::max),
            failed_call_count: steps.clone().map(|step| step.failed_call_count).sum(),
            dropped_count: steps.map(|step| step.dropped_count).sum(),
            verified: is_proof_complete && violation_count == 0,
            violation_count,
        };
    }

    fn merge_from(&mut self, other: &Self) -> Result<()> {
        for index in &other.process_indexes {
            ensure!(self.process_indexes.insert(*index), "the run of process_index={index} is given twice");
        }
        let mut timeline: BTreeMap<u64, TimelineEntry> = BTreeMap::new();
        for entry in self.timeline.iter().chain(&other.timeline) {
            timeline.entry(entry.unix_time).or_default().merge_from(entry);
        }
        self.timeline = timeline.into_values().collect();
        self.steps.resize_with(self.steps.len().max(other.steps.len()), StepSummary::default);
        self.steps.iter_mut().zip(&other.steps).for_each(|(step, other_step)| step.merge_from(other_step));
        self.workload = other.workload;
        self.player_count = other.player_count;
        self.filled_item_count += other.filled_item_count;
        self.round_trip_ms = self.round_trip_ms.max(other.round_trip_ms);
        self.errors.merge_from(&other.errors);
        self.violations.merge_from(&other.violations);
        if let Some(other_history) = &other.history {
            let history = self.history.get_or_insert_default();
            history.operation_count += other_history.operation_count;
            history.acknowledged_count += other_history.acknowledged_count;
            history.unknown_count += other_history.unknown_count;
        }
        if let Some(other_stream) = &other.stream {
            self.stream.get_or_insert_default().merge_from(other_stream);
        }
        match (&mut self.verification, &other.verification) {
            (Some(verification), Some(other_verification)) => verification.merge_from(other_verification)?,
            (verification @ None, other_verification) => verification.clone_from(other_verification),
            (Some(_), None) => {}
        }
        Ok(())
    }
}

/// Merges the summaries on the last lines of `paths`. The limits use the greatest round trip that is given anywhere.
pub(crate) fn merge_summary_files(paths: &[PathBuf], round_trip_ms: f64) -> Result<Summary> {
    let mut merged = Summary { round_trip_ms, ..Summary::default() };
    for path in paths {
        let mut merge_file = || {
            let text = std::fs::read_to_string(path)?;
            let last_line = text.trim_start_matches('\u{feff}').trim_end().lines().last().unwrap_or_default();
            merged.merge_from(&serde_json::from_str(last_line).context("its last line is not a summary")?)
        };
        merge_file().with_context(|| format!("cannot merge {}", path.display()))?;
    }
    merged.derive_results();
    Ok(merged)
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.steps.iter().try_for_each(|step| write!(formatter, "{step}"))?;
        if !self.steps.is_empty() {
            writeln!(
                formatter,
                "Longest gap between acknowledged writes: {:.1} ms",
                self.headline.longest_write_gap_ms
            )?;
        }
        for (name, count) in &self.errors.by_type {
            writeln!(formatter, "Failed tries with {name}: {count}")?;
        }
        if let Some(HistorySummary { operation_count, unknown_count, .. }) = self.history {
            writeln!(
                formatter,
                "Checked a history of {operation_count} operations, {unknown_count} with an unknown outcome"
            )?;
        }
        self.stream.iter().try_for_each(|stream| write!(formatter, "{stream}"))?;
        self.verification.iter().try_for_each(|verification| write!(formatter, "{verification}"))?;
        self.list_violations().iter().try_for_each(|message| writeln!(formatter, "VIOLATION: {message}"))?;
        match self.headline.violation_count {
            0 if self.headline.verified => {
                write!(formatter, "Every item has exactly one owner and currency is conserved")
            }
            0 => write!(formatter, "No violations"),
            count => write!(formatter, "{count} violations"),
        }
    }
}
