//! What a node measures of its own thread and disk.

use super::history::{DelayHistory, DelaySummary};
use coppicedb_controller::ThreadUsage;
use coppicedb_protocol::MonotonicTime;
use coppicedb_storage::LogSequence;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// This many bytes of frames are one unit of work, like one input.
const BYTES_PER_WORK_UNIT: f64 = 8192.0;
/// The factor by which each window reduces the sums of work, time and requests, so that they last as long as the delays
/// do.
const DECAY_FACTOR: f64 = 0.75;
/// The timers of an idle thread are late by up to this much.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// A node's measurements at the end of its latest window.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Measurements {
    /// Of the Euclidean norm of each window's late timers. It covers pauses, other processes on the core and long turns.
    /// Unlike the maximum, it tells a thread that is often delayed from one that had a single short stall.
    pub timer_lateness: DelaySummary,
    /// Of the mean time of each window from the append of a record to its sync, or of a longer stall of the store.
    pub sync_latency: DelaySummary,
    /// Of the mean turn of each window.
    pub turn_duration: DelaySummary,
    pub usage: ThreadUsage,
    /// The requests for its groups, as a decaying sum.
    pub request_count: f64,
    /// Reads for each second that other threads fetch from the disk.
    pub prefetch_rate: f64,
}

impl Measurements {
    /// Returns the usual wait for the thread. If the timers of a second are each late by a time, that is the square of
    /// their norm.
    pub fn estimate_thread_delay(&self) -> Duration {
        self.timer_lateness.tail.mul_f64(self.timer_lateness.tail.as_secs_f64().min(1.0))
    }
}

/// The mean of some durations.
#[derive(Default)]
pub(super) struct MeanDuration {
    total: Duration,
    count: u32,
}

impl MeanDuration {
    pub fn add_sample(&mut self, duration: Duration) {
        self.total += duration;
        self.count += 1;
    }

    /// Returns zero without a sample.
    pub fn get_mean(&self) -> Duration {
        self.total / self.count.max(1)
    }
}

#[derive(Default)]
struct Window {
    /// In square seconds.
    squared_lateness_sum: f64,
    syncs: MeanDuration,
    store_stall_duration: Duration,
    turns: MeanDuration,
    input_count: usize,
    frame_bytes: usize,
    request_count: u32,
    prefetch_count: usize,
}

#[derive(Default)]
pub(crate) struct LocalMeter {
    window: Window,
    /// The record that is being timed, and the time of its append.
    timed_record: Option<(LogSequence, MonotonicTime)>,
    timer_lateness: DelayHistory,
    sync_latency: DelayHistory,
    turn_duration: DelayHistory,
    /// Their ratio is the capacity, to which the costly turns of an idle window add little.
    recent_work: f64,
    recent_busy_seconds: f64,
    recent_request_count: f64,
}

impl LocalMeter {
    pub fn begin_turn(
        &mut self,
        now: MonotonicTime,
        timer_lateness: Duration,
        synced_sequence: LogSequence,
        input_count: usize,
    ) {
        self.window.input_count += input_count;
        self.window.squared_lateness_sum += timer_lateness.saturating_sub(TIMER_RESOLUTION).as_secs_f64().powi(2);
        if let Some((_, appended_at)) = self.timed_record.take_if(|(sequence, _)| *sequence <= synced_sequence) {
            self.window.syncs.add_sample(now - appended_at);
        }
    }

    pub fn observe_unsynced_record(&mut self, now: MonotonicTime, sequence: LogSequence) {
        self.timed_record.get_or_insert((sequence, now));
    }

    pub fn observe_store_stall(&mut self, duration: Duration) {
        self.window.store_stall_duration = self.window.store_stall_duration.max(duration);
    }

    pub fn add_frame_bytes(&mut self, size_bytes: usize) {
        self.window.frame_bytes += size_bytes;
    }

    pub fn count_group_request(&mut self) {
        self.window.request_count += 1;
    }

    pub fn add_prefetches(&mut self, count: usize) {
        self.window.prefetch_count += count;
    }

    pub fn record_turn_duration(&mut self, duration: Duration) {
        self.window.turns.add_sample(duration);
    }

    pub(super) fn finish_window(&mut self, now: MonotonicTime, window_duration: Duration) -> Measurements {
        let mut window = std::mem::take(&mut self.window);
        // A sync that outlasts the window counts with its time so far, or a disk that hangs would look idle.
        if let Some((_, appended_at)) = self.timed_record.filter(|_| window.syncs.count == 0) {
            window.syncs.add_sample(now - appended_at);
        }
        let busy_seconds = window.turns.total.as_secs_f64();
        let work = window.input_count as f64 + window.frame_bytes as f64 / BYTES_PER_WORK_UNIT;
        self.recent_work = DECAY_FACTOR * self.recent_work + work;
        self.recent_busy_seconds = DECAY_FACTOR * self.recent_busy_seconds + busy_seconds;
        self.recent_request_count = DECAY_FACTOR * self.recent_request_count + f64::from(window.request_count);
        let capacity = if self.recent_busy_seconds > 0.0 { self.recent_work / self.recent_busy_seconds } else { 0.0 };
        Measurements {
            timer_lateness: self.timer_lateness.push_delay(Duration::from_secs_f64(window.squared_lateness_sum.sqrt())),
            sync_latency: self.sync_latency.push_delay(window.syncs.get_mean().max(window.store_stall_duration)),
            turn_duration: self.turn_duration.push_delay(window.turns.get_mean()),
            usage: ThreadUsage { utilization: busy_seconds / window_duration.as_secs_f64(), capacity },
            request_count: self.recent_request_count,
            prefetch_rate: window.prefetch_count as f64 / window_duration.as_secs_f64(),
        }
    }
}
