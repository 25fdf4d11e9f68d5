//! Decides when frames leave, so that an overloaded cluster sends fewer and fuller ones.
//!
//! A frame costs far more than its messages. With many peers a turn rarely has two messages for one of them, so frames
//! are delayed for a multiple of the time that they would spend in queues anyway
//! (journal/decisions/161-batching-between-machines.md). A node that is far slower than its peers tells them, and they delay its
//! frames longer, which bounds its frame rate whatever the request rate is (journal/decisions/250-congestion-collapse.md).
//!
//! Invariant: only latency depends on these choices. Without queueing, no frame is delayed.

use crate::BatchingConfig;
use coppicedb_protocol::MonotonicTime;
use std::time::Duration;

/// Frames are delayed for this multiple of the median queueing delay.
const FLUSH_DELAY_FACTOR: f64 = 2.0;
/// Each sample moves the median by this factor.
const MEDIAN_STEP: f64 = 1.01;
/// While the median is reported, a lower sample counts once for each such interval since the previous sample. Otherwise
/// the median would sustain itself, because the peers delay the frames that are its samples.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const MIN_MEDIAN_NS: f64 = 1e4;
/// Within a turn the median keeps this share of its peak. A turn's frames are sampled from the oldest to the newest, so
/// a long turn would otherwise end with the delay of those that have just arrived.
const MIN_SHARE_OF_TURN_PEAK: f64 = 0.5;
/// A peer's least transit time rises by one part in this many of the elapsed time, since the two clocks drift apart.
const DRIFT_DIVISOR: f64 = 5_000.0;
/// It also approaches the observed transit times within this long, in case a clock drifts faster.
const BASELINE_LIFETIME_NS: f64 = 10e9;
/// It rises at once to the least transit time of a window with at least this duration and this many frames. After a
/// clock has stood still, an idle cluster would otherwise look saturated for several lifetimes.
const BASELINE_WINDOW_DURATION: Duration = Duration::from_secs(2);
const BASELINE_WINDOW_FRAME_COUNT: u32 = 16;
/// That rise must exceed this multiple of the window's range of transit times. A fast drift gives a ratio of 3-5, and a
/// queue that varies less is forgotten too.
const MIN_RISE_TO_RANGE_RATIO: i64 = 2;
/// Longer intervals between the frames for a saturated node would make the tries in them time out.
const MAX_PEER_FLUSH_DELAY: Duration = Duration::from_millis(200);
/// Up to this queueing delay of a peer, the write interval of its trunk suffices, and a flush delay would only add to it.
const MAX_TRUNK_PEER_DELAY: Duration = Duration::from_millis(100);
/// A peer's frames are delayed longer only if its queueing delay exceeds this multiple of the local one.
const OUTLIER_FACTOR: u32 = 3;
/// Frames with more messages than this on average gain less from the grid than their forwarding costs.
const MAX_GRID_MESSAGES_PER_FRAME: f64 = 2.5;

/// The least recent difference between the local clock at a frame's arrival and the clock of one process in its header.
#[derive(Clone, Copy)]
pub(crate) struct TransitBaseline {
    offset_ns: i64,
    observed_at: MonotonicTime,
    window_min_offset_ns: i64,
    window_max_offset_ns: i64,
    window_started_at: MonotonicTime,
    window_frame_count: u32,
}

impl TransitBaseline {
    fn new(offset_ns: i64, now: MonotonicTime) -> Self {
        Self {
            offset_ns,
            observed_at: now,
            window_min_offset_ns: i64::MAX,
            window_max_offset_ns: i64::MIN,
            window_started_at: now,
            window_frame_count: 0,
        }
    }

    /// Creates the baseline of a process from its first frame.
    pub fn from_frame(sent_at: MonotonicTime, now: MonotonicTime) -> Self {
        Self::new(now.0.wrapping_sub(sent_at.0) as i64, now)
    }

    /// Records a frame, and returns its queueing delay.
    pub fn measure_delay(&mut self, sent_at: MonotonicTime, now: MonotonicTime) -> Duration {
        let offset_ns = now.0.wrapping_sub(sent_at.0) as i64;
        let elapsed_ns = (now - self.observed_at).as_nanos() as f64;
        let excess_ns = offset_ns.wrapping_sub(self.offset_ns) as f64 - elapsed_ns / DRIFT_DIVISOR;
        let delay_ns = excess_ns.max(0.0) * (1.0 - elapsed_ns / BASELINE_LIFETIME_NS).max(0.0);
        self.observe_frame(offset_ns, delay_ns as i64, now);
        Duration::from_nanos(delay_ns as u64)
    }

    /// Records a frame with `offset_ns`, of which `delay_ns` count as queueing.
    fn observe_frame(&mut self, offset_ns: i64, delay_ns: i64, now: MonotonicTime) {
        self.offset_ns = offset_ns.wrapping_sub(delay_ns);
        self.observed_at = now;
        self.window_min_offset_ns = self.window_min_offset_ns.min(offset_ns);
        self.window_max_offset_ns = self.window_max_offset_ns.max(offset_ns);
        self.window_frame_count += 1;
        if self.window_frame_count >= BASELINE_WINDOW_FRAME_COUNT
            && now - self.window_started_at >= BASELINE_WINDOW_DURATION
        {
            let rise_ns = self.window_min_offset_ns.wrapping_sub(self.offset_ns);
            let range_ns = self.window_max_offset_ns.wrapping_sub(self.window_min_offset_ns);
            let is_clock_error = rise_ns / MIN_RISE_TO_RANGE_RATIO > range_ns;
            *self = Self::new(if is_clock_error { self.window_min_offset_ns } else { self.offset_ns }, now);
        }
    }
}

pub(crate) struct Batching {
    config: BatchingConfig,
    median_delay_ns: f64,
    /// The highest median in the turn at `sampled_at`.
    turn_peak_ns: f64,
    sampled_at: MonotonicTime,
    next_batch_at: MonotonicTime,
    /// The queueing delays of the frames of the current turn.
    pub frame_delays: Vec<Duration>,
    /// Frames wait at their trunks, so a flush delay would only add to that.
    pub has_trunks: bool,
}

impl Batching {
    pub fn new(config: BatchingConfig) -> Self {
        Self {
            config,
            median_delay_ns: MIN_MEDIAN_NS,
            turn_peak_ns: 0.0,
            sampled_at: MonotonicTime(0),
            next_batch_at: MonotonicTime(0),
            frame_delays: Vec::new(),
            has_trunks: false,
        }
    }

    /// Records a direct frame, and returns the new baseline of its sender.
    pub fn observe_frame(
        &mut self,
        baseline: Option<TransitBaseline>,
        sent_at: MonotonicTime,
        now: MonotonicTime,
    ) -> TransitBaseline {
        let Some(mut baseline) = baseline else { return TransitBaseline::from_frame(sent_at, now) };
        let delay = baseline.measure_delay(sent_at, now);
        let delay_ns = delay.as_nanos() as f64;
        if now != self.sampled_at {
            self.turn_peak_ns = 0.0;
            self.frame_delays.clear();
        }
        self.frame_delays.push(delay);
        let interval_count = (now - std::mem::replace(&mut self.sampled_at, now)).div_duration_f64(SAMPLE_INTERVAL);
        let weight =
            if self.get_queueing_delay() > self.config.max_flush_delay { interval_count.max(1.0) } else { 1.0 };
        let step =
            if delay_ns > self.median_delay_ns { MEDIAN_STEP } else { 1.0 / (1.0 + (MEDIAN_STEP - 1.0) * weight) };
        self.median_delay_ns =
            (self.median_delay_ns * step).max(MIN_MEDIAN_NS).max(self.turn_peak_ns * MIN_SHARE_OF_TURN_PEAK);
        self.turn_peak_ns = self.turn_peak_ns.max(self.median_delay_ns);
        baseline
    }

    /// Returns the median time that recent frames took beyond the fastest of their sender.
    pub fn get_queueing_delay(&self) -> Duration {
        Duration::from_nanos(self.median_delay_ns as u64)
    }

    /// Returns the queueing delay if the peers' usual flush delay is too short for it, so that they should know it.
    pub fn get_reported_delay(&self, node_count: usize) -> Option<Duration> {
        Some(self.get_queueing_delay())
            .filter(|&delay| self.is_enabled(node_count) && delay > self.config.max_flush_delay)
    }

    /// Returns how long to delay the frames for a peer that has reported `delay`. If this node is nearly as slow, all
    /// are, and a delay would only add to the latency by which gateways limit their calls.
    pub fn choose_peer_flush_delay(&self, delay: Duration) -> Duration {
        let is_outlier = delay > self.get_queueing_delay() * OUTLIER_FACTOR;
        if is_outlier && (!self.has_trunks || delay > MAX_TRUNK_PEER_DELAY) {
            delay.min(MAX_PEER_FLUSH_DELAY).mul_f64(FLUSH_DELAY_FACTOR).min(MAX_PEER_FLUSH_DELAY)
        } else {
            Duration::ZERO
        }
    }

    pub fn is_enabled(&self, node_count: usize) -> bool {
        node_count >= self.config.min_node_count
    }

    /// Returns whether the cluster is too large for a connection between every two nodes.
    pub fn is_sparse(&self, node_count: usize) -> bool {
        node_count > self.config.max_mesh_node_count
    }

    pub fn get_next_batch(&self) -> MonotonicTime {
        self.next_batch_at
    }

    /// Returns the least time between two batches, which is zero without queueing.
    pub fn get_batch_interval(&self, node_count: usize) -> Duration {
        let delay = self.get_queueing_delay();
        if self.is_enabled(node_count) && delay >= self.config.min_queueing_delay {
            delay.mul_f64(FLUSH_DELAY_FACTOR).min(self.config.max_flush_delay)
        } else {
            Duration::ZERO
        }
    }

    /// Returns whether the delayed frames leave now.
    pub fn start_batch(&mut self, node_count: usize, now: MonotonicTime) -> bool {
        if now < self.next_batch_at {
            return false;
        }
        self.next_batch_at = if self.has_trunks { now } else { now + self.get_batch_interval(node_count) };
        true
    }

    /// Returns whether so many small frames would fit into fewer on the rows and columns of a grid.
    pub fn is_grid_cheaper(&self, frame_count: usize, message_count: usize, grid_width: usize) -> bool {
        frame_count as f64 >= self.config.grid_frames_per_column * grid_width as f64
            && message_count as f64 <= MAX_GRID_MESSAGES_PER_FRAME * frame_count as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time until the next batch, after 60 s of frames that queue for up to `max_delay_ns`.
    fn measure_flush_delay(max_delay_ns: u64, node_count: usize) -> Duration {
        let mut batching = Batching::new(BatchingConfig::default());
        let mut rng = fastrand::Rng::with_seed(1);
        let mut baseline = None;
        let mut now = MonotonicTime::default();
        for local_ns in (0..60_000_000_000u64).step_by(20_000_000) {
            // The sender's clock is far ahead, and 100 ppm slower.
            let sent_at = MonotonicTime((1 << 50) + local_ns - local_ns / 10_000);
            now = MonotonicTime(local_ns + 3_000_000 + rng.u64(..=max_delay_ns));
            baseline = Some(batching.observe_frame(baseline, sent_at, now));
        }
        assert!(batching.start_batch(node_count, now));
        batching.get_next_batch() - now
    }

    #[test]
    fn test_frames_are_delayed_longer_only_for_a_far_slower_peer() {
        let batching = Batching { median_delay_ns: 20e6, ..Batching::new(BatchingConfig::default()) };
        let delays = [Duration::from_millis(50), Duration::from_millis(80), Duration::MAX];
        assert_eq!(delays.map(|delay| batching.choose_peer_flush_delay(delay).as_millis()), [0, 160, 200]);
        assert_eq!(batching.get_reported_delay(100), None);
    }

    #[test]
    fn test_frames_on_trunks_get_a_flush_delay_only_for_a_peer_with_a_very_long_queue() {
        let batching = Batching { has_trunks: true, ..Batching::new(BatchingConfig::default()) };
        let delays = [Duration::from_millis(80), Duration::from_millis(150)];
        assert_eq!(delays.map(|delay| batching.choose_peer_flush_delay(delay).as_millis()), [0, 200]);
    }

    #[test]
    fn test_frames_are_delayed_only_with_queueing_and_many_nodes() {
        assert_eq!(measure_flush_delay(500_000, 100), Duration::ZERO);
        assert_eq!(measure_flush_delay(10_000_000, 3), Duration::ZERO);
        let flush_delay = measure_flush_delay(10_000_000, 100);
        assert!((7..=12).contains(&flush_delay.as_millis()), "flush_delay={flush_delay:?}");
    }

    #[test]
    fn test_clock_that_stood_still_causes_no_lasting_flush_delay() {
        let mut batching = Batching::new(BatchingConfig::default());
        let mut baseline = None;
        for local_ms in (0..1_000).chain(4_000..9_000) {
            let remote_ms = if local_ms < 1_000 { local_ms } else { local_ms - 3_000 };
            let [sent_at, now] = [remote_ms, local_ms].map(|time_ms| MonotonicTime(time_ms * 1_000_000));
            baseline = Some(batching.observe_frame(baseline, sent_at, now));
        }
        assert_eq!(batching.get_batch_interval(100), Duration::ZERO);
    }

    #[test]
    fn test_standing_queue_is_not_mistaken_for_a_stopped_clock() {
        let mut batching = Batching::new(BatchingConfig::default());
        let mut rng = fastrand::Rng::with_seed(1);
        let mut baseline = None;
        for local_ms in 0..6_000 {
            let remote_ms = if local_ms < 1_000 { local_ms } else { local_ms - rng.u64(200..400) };
            let [sent_at, now] = [remote_ms, local_ms].map(|time_ms| MonotonicTime(time_ms * 1_000_000));
            baseline = Some(batching.observe_frame(baseline, sent_at, now));
        }
        assert!(batching.get_queueing_delay() > Duration::from_millis(150));
    }

    #[test]
    fn test_long_turns_report_saturation_although_their_last_frames_are_new() {
        let mut batching = Batching { median_delay_ns: 100e6, ..Batching::new(BatchingConfig::default()) };
        let mut baseline = None;
        for sent_ms in (4..=8_000u64).step_by(4) {
            let turn_ms = sent_ms.next_multiple_of(1_600);
            let [sent_at, now] = [sent_ms, turn_ms].map(|time_ms| MonotonicTime(time_ms * 1_000_000));
            baseline = Some(batching.observe_frame(baseline, sent_at, now));
        }
        let delay = batching.get_reported_delay(100);
        assert!(delay > Some(Duration::from_millis(300)), "delay={delay:?}, although the true median is 800 ms");
    }

    #[test]
    fn test_report_of_saturation_ends_although_peers_delay_their_frames() {
        let mut batching = Batching { median_delay_ns: 500e6, ..Batching::new(BatchingConfig::default()) };
        let mut now = MonotonicTime::default();
        let mut baseline = None;
        assert!(batching.get_reported_delay(100).is_some());
        while now - MonotonicTime::default() < Duration::from_secs(4) {
            now = now + MAX_PEER_FLUSH_DELAY;
            baseline = Some(batching.observe_frame(baseline, now, now));
        }
        assert_eq!(batching.get_reported_delay(100), None);
    }
}
