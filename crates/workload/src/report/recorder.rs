//! Records one thread's requests, and merges them into the process's measurements once per second.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use smallvec::SmallVec;

use super::{Latencies, RequestClass, StepSummary, TimelineEntry};
use crate::context::lock_mutex;
use crate::schedule::Schedule;

/// One histogram is kept for each second, so it has a single significant digit.
const TIMELINE_PRECISION: u8 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestResult {
    Succeeded,
    ConditionFailed,
    Failed,
}

/// How one request ended.
pub(crate) struct Completion {
    pub class: RequestClass,
    pub result: RequestResult,
    /// The items that the request writes if it succeeds.
    pub item_write_count: usize,
    /// The player of each of those items that has one.
    pub written_players: SmallVec<[u32; 8]>,
}

impl Completion {
    pub fn without_writes(class: RequestClass, result: RequestResult) -> Self {
        Self { class, result, item_write_count: 0, written_players: SmallVec::new() }
    }
}

/// The measurements of all threads of one run.
pub(crate) struct Measurements {
    schedule: Schedule,
    round_trip_ms: f64,
    /// Microseconds from the start of the run to the last acknowledged write of any thread.
    last_write_us: AtomicU64,
    seconds: Mutex<BTreeMap<u64, (TimelineEntry, Latencies)>>,
    steps: Mutex<Vec<StepSummary>>,
}

impl Measurements {
    pub fn new(schedule: &Schedule, round_trip_ms: f64) -> Arc<Self> {
        Arc::new(Self {
            schedule: schedule.clone(),
            round_trip_ms,
            last_write_us: AtomicU64::new(schedule.start.elapsed().as_micros() as u64),
            seconds: Mutex::default(),
            steps: Mutex::new(vec![StepSummary::default(); schedule.rates.len()]),
        })
    }

    /// Returns the entries of `second_range`, as far as the threads have flushed them.
    pub fn get_timeline(&self, second_range: std::ops::Range<u64>) -> Vec<TimelineEntry> {
        let seconds = lock_mutex(&self.seconds);
        let entries = seconds.range(second_range).map(|(_, (entry, latencies))| {
            let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| latencies.get_quantile_ms(quantile).min(entry.max_ms));
            TimelineEntry { p50_ms, p99_ms, ..entry.clone() }
        });
        entries.collect()
    }

    /// Returns the steps that had started when the threads finished.
    pub fn get_steps(&self) -> Vec<StepSummary> {
        lock_mutex(&self.steps).iter().filter(|step| step.duration_seconds > 0.0).cloned().collect()
    }
}

pub(crate) struct Recorder {
    shared: Arc<Measurements>,
    steps: Vec<StepSummary>,
    entry: TimelineEntry,
    entry_latencies: Latencies,
}

impl Recorder {
    pub fn new(shared: &Arc<Measurements>) -> Self {
        Self {
            shared: shared.clone(),
            steps: vec![StepSummary::default(); shared.schedule.rates.len()],
            entry: TimelineEntry { second: shared.schedule.start.elapsed().as_secs(), ..TimelineEntry::default() },
            entry_latencies: Latencies::with_precision(TIMELINE_PRECISION),
        }
    }

    pub fn record_drop(&mut self, arrival: Instant) {
        self.entry.failed_count += 1;
        if let Some(step) = self.find_step(arrival) {
            step.request_count += 1;
            step.dropped_count += 1;
        }
    }

    pub fn record_completion(&mut self, arrival: Instant, completion: &Completion) {
        let now = Instant::now();
        let class = completion.class;
        let result = completion.result;
        let latency = now - arrival;
        if let Some(step) = self.find_step(arrival) {
            step.request_count += 1;
            step.condition_failed_count += u64::from(result == RequestResult::ConditionFailed);
            match result {
                RequestResult::Failed => step.failed_call_count += 1,
                _ => step.classes.entry(class).or_default().record_latency(latency),
            }
        }
        if result == RequestResult::Failed {
            self.entry.failed_count += 1;
            return;
        }
        let write_count = if result == RequestResult::Succeeded { completion.item_write_count } else { 0 };
        if let Some(step) = self.find_step(now) {
            step.answered_count += 1;
            step.item_write_count += write_count as u64;
            for &player in completion.written_players.iter().take(write_count) {
                if let Some(count) = step.top_player_write_counts.get_mut(player as usize) {
                    *count += 1;
                }
            }
        }
        let latency_ms = latency.as_micros() as f64 / 1000.0;
        self.entry_latencies.record_latency(latency);
        self.entry.count_latency(latency_ms);
        self.entry.answered_count += 1;
        self.entry.max_ms = self.entry.max_ms.max(latency_ms);
        self.entry.over_limit_count += u64::from(latency_ms > class.get_limit_ms(self.shared.round_trip_ms));
        if write_count > 0 {
            self.entry.item_write_count += write_count as u64;
            self.entry.viral_write_count += u64::from(class == RequestClass::ViralWrite);
            self.end_write_gap(now);
        }
    }

    /// Publishes the current second, starts `next_second`, and returns the published number of answered requests.
    pub fn flush_second(&mut self, next_second: u64) -> u64 {
        let next_entry = TimelineEntry { second: next_second, ..TimelineEntry::default() };
        let mut entry = std::mem::replace(&mut self.entry, next_entry);
        let latencies = std::mem::replace(&mut self.entry_latencies, Latencies::with_precision(TIMELINE_PRECISION));
        entry.unix_time = self.shared.schedule.start_unix_seconds + entry.second;
        let mut seconds = lock_mutex(&self.shared.seconds);
        let (shared_entry, shared_latencies) = seconds
            .entry(entry.second)
            .or_insert_with(|| (TimelineEntry::default(), Latencies::with_precision(TIMELINE_PRECISION)));
        shared_entry.merge_from(&entry);
        shared_latencies.merge_from(&latencies);
        entry.answered_count
    }

    pub fn finish_run(&mut self) {
        let end = Instant::now().min(self.shared.schedule.get_end());
        self.end_write_gap(end);
        self.flush_second(self.entry.second + 1);
        let schedule = &self.shared.schedule;
        for (index, (step, shared_step)) in self.steps.iter_mut().zip(&mut *lock_mutex(&self.shared.steps)).enumerate()
        {
            let elapsed = end.saturating_duration_since(schedule.get_step_start(index));
            step.duration_seconds = elapsed.as_secs_f64().min(f64::from(schedule.step_seconds));
            step.offered_requests_per_second = schedule.rates[index];
            shared_step.merge_from(step);
        }
    }

    fn find_step(&mut self, time: Instant) -> Option<&mut StepSummary> {
        self.steps.get_mut(self.shared.schedule.get_step_index(time)?)
    }

    fn end_write_gap(&mut self, now: Instant) {
        let now_us = now.saturating_duration_since(self.shared.schedule.start).as_micros() as u64;
        let gap_us = now_us.saturating_sub(self.shared.last_write_us.fetch_max(now_us, Ordering::Relaxed));
        self.entry.longest_write_gap_ms = self.entry.longest_write_gap_ms.max(gap_us as f64 / 1000.0);
    }
}
