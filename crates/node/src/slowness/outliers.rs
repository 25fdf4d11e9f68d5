//! Finds the nodes whose delays are far above those of the others. If all are slow, none is an outlier.

use super::history::DelaySummary;
use super::meter::Measurements;
use coppicedb_protocol::{Degradation, find_lower_median};
use std::time::Duration;

/// A delay is an outlier above this multiple of the median, plus the margin of its cause.
const OUTLIER_FACTOR: u32 = 2;
/// A late thread lengthens the other delays too, so it comes first. Its margin is for a norm, the others' for a mean.
const MARGINS: [(Degradation, Duration); 3] = [
    (Degradation::Cpu, Duration::from_millis(15)),
    (Degradation::Disk, Duration::from_millis(3)),
    (Degradation::Network, Duration::from_millis(5)),
];
/// The margin is at least this many mean turns, of the node itself and of the median node. The former delay would move
/// along with its groups, and the latter awaits them at their next leaders.
const QUEUEING_TURN_COUNT: u32 = 20;
/// A node with less than this fraction of the median capacity has long turns because it is slow, not because it is
/// busy.
const MIN_CAPACITY_FRACTION: f64 = 0.6;
/// A node is hot above this multiple of the median request rate, and above `MIN_HOT_UTILIZATION`. Its load also slows
/// the kernel and the disk, so any leader of its groups would look slow. Spreading that load is the balancer's job.
const HOT_REQUEST_FACTOR: f64 = 1.5;
const MIN_HOT_UTILIZATION: f64 = 0.2;
/// The margin for the round trip of such a node is at least this multiple of its timers' lateness, and `MIN_HOT_MARGIN`.
const HOT_LATENESS_FACTOR: u32 = 4;
const MIN_HOT_MARGIN: Duration = Duration::from_millis(50);
/// Above this prefetch rate, of the node itself or of the median node, the margin is at least `COLD_READ_MARGIN`. Those
/// reads delay a node's turns, and the next leader of its groups would have more of them, because its cache is cold.
const COLD_PREFETCH_RATE: f64 = 1_000.0;
const COLD_READ_MARGIN: Duration = Duration::from_millis(250);
/// The least round trip of a window shows a queue on a link, and is hardly longer for noisy or busy threads. Its margin
/// is this duration, and at least `STANDING_TURN_COUNT` mean turns or waits for the thread.
const STANDING_MARGIN: Duration = Duration::from_millis(20);
const STANDING_TURN_COUNT: u32 = 4;
/// The margin for a round trip is at least this multiple of the queue on the median link. While all links are loaded, a
/// handoff would only saturate the next leader.
const MEDIAN_QUEUE_FACTOR: f64 = 4.0;
/// That multiple grows with the square of the node's requests over the median, up to this ratio. Any leader of so many
/// requests would have a longer queue.
const MAX_REQUEST_RATIO: f64 = 2.0;

/// One node, as the local node sees it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NodeSample {
    pub measurements: Measurements,
    pub round_trip: DelaySummary,
    /// The [`DelaySummary::tail`] of each window's least round trip.
    pub least_round_trip: Duration,
    /// No round trip of the latest few windows was shorter.
    pub standing_round_trip: Duration,
    /// The excess of `least_round_trip` over that of an idle link.
    pub link_queue: Duration,
}

impl NodeSample {
    fn get_delay(&self, cause: Degradation) -> DelaySummary {
        match cause {
            Degradation::Cpu => self.measurements.timer_lateness,
            Degradation::Disk => self.measurements.sync_latency,
            Degradation::Network => self.round_trip,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Outlier {
    /// The first cause whose delay exceeds its limit.
    pub cause: Degradation,
    /// The highest ratio of a delay to its limit.
    pub severity: f64,
}

/// The medians of some nodes.
pub(super) struct Baseline {
    /// In the order of `MARGINS`.
    delays: [DelaySummary; 3],
    least_round_trip: Duration,
    link_queue: Duration,
    turn_duration: Duration,
    capacity: f64,
    request_count: f64,
    prefetch_rate: f64,
}

fn find_median_duration(durations: impl Iterator<Item = Duration>) -> Duration {
    Duration::from_secs_f64(find_lower_median(durations.map(|duration| duration.as_secs_f64())).unwrap_or(0.0))
}

impl Baseline {
    pub fn new(samples: &[NodeSample]) -> Self {
        let delays = MARGINS.map(|(cause, _)| {
            let find_median = |get_statistic: fn(DelaySummary) -> Duration| {
                find_median_duration(samples.iter().map(|sample| get_statistic(sample.get_delay(cause))))
            };
            DelaySummary {
                sustained: find_median(|delay| delay.sustained),
                tail: find_median(|delay| delay.tail),
                occasional: find_median(|delay| delay.occasional),
                persistent: find_median(|delay| delay.persistent),
            }
        });
        let request_counts = samples.iter().map(|sample| sample.measurements.request_count);
        let capacities = samples.iter().map(|sample| sample.measurements.usage.capacity);
        let prefetch_rates = samples.iter().map(|sample| sample.measurements.prefetch_rate);
        Self {
            delays,
            least_round_trip: find_median_duration(samples.iter().map(|sample| sample.least_round_trip)),
            link_queue: find_median_duration(samples.iter().map(|sample| sample.link_queue)),
            prefetch_rate: find_lower_median(prefetch_rates).unwrap_or(0.0),
            turn_duration: find_median_duration(samples.iter().map(|sample| sample.measurements.turn_duration.tail)),
            capacity: find_lower_median(capacities).unwrap_or(0.0),
            request_count: find_lower_median(request_counts).unwrap_or(0.0),
        }
    }

    /// Returns `None` unless `sample` is an outlier. The limits are lower if its node `is_degraded`, because the
    /// handoff of its groups has lowered its delays.
    pub fn check_sample(&self, sample: &NodeSample, is_degraded: bool) -> Option<Outlier> {
        let Measurements { timer_lateness, turn_duration, usage, request_count, prefetch_rate, .. } =
            sample.measurements;
        let is_hot = usage.utilization > MIN_HOT_UTILIZATION && request_count > HOT_REQUEST_FACTOR * self.request_count;
        // The balancer relieves a hot node, but does not help with a round trip that its queue cannot explain.
        let is_exempt = is_hot && !is_degraded;
        let is_fast = usage.capacity >= MIN_CAPACITY_FRACTION * self.capacity;
        let own_turn_duration = if is_fast { turn_duration.tail } else { Duration::ZERO };
        let mut queueing_delay = own_turn_duration.max(self.turn_duration) * QUEUEING_TURN_COUNT;
        if prefetch_rate.max(self.prefetch_rate) > COLD_PREFETCH_RATE {
            queueing_delay = queueing_delay.max(COLD_READ_MARGIN);
        }
        if is_exempt {
            queueing_delay = queueing_delay.max(timer_lateness.tail * HOT_LATENESS_FACTOR).max(MIN_HOT_MARGIN);
        }
        let request_ratio = (request_count / self.request_count.max(1.0)).clamp(1.0, MAX_REQUEST_RATIO);
        let link_factor = if is_degraded { 0.0 } else { MEDIAN_QUEUE_FACTOR * request_ratio.powi(2) };
        let link_margin = self.link_queue.mul_f64(link_factor);
        let causes = MARGINS.into_iter().zip(self.delays);
        let causes = causes.filter(|((cause, _), _)| !is_exempt || *cause == Degradation::Network);
        let delays = causes.map(|((cause, margin), median)| {
            let margin = if is_degraded { margin / 2 } else { margin }.max(queueing_delay);
            let margin = if cause == Degradation::Network { margin.max(link_margin) } else { margin };
            let compare =
                |delay: Duration, reference: Duration| delay.div_duration_f64(reference * OUTLIER_FACTOR + margin);
            let delay = sample.get_delay(cause);
            let reference = if is_degraded { median.sustained } else { median.tail };
            // A delay that most nodes have had lately counts only if it persists.
            let severity =
                compare(delay.sustained, reference.max(median.occasional)).max(compare(delay.persistent, reference));
            Outlier { cause, severity }
        });
        let thread_delay = sample.measurements.estimate_thread_delay();
        let turn_margin = turn_duration.tail.max(self.turn_duration).max(thread_delay) * STANDING_TURN_COUNT;
        let standing_margin = if is_exempt { queueing_delay } else { STANDING_MARGIN.max(turn_margin) };
        let standing_limit = self.least_round_trip * OUTLIER_FACTOR + standing_margin.max(link_margin);
        let standing_queue = Outlier {
            cause: Degradation::Network,
            severity: sample.standing_round_trip.div_duration_f64(standing_limit),
        };
        let outliers = delays.chain([standing_queue]).filter(|delay| delay.severity > 1.0);
        outliers.reduce(|first, other| Outlier { severity: first.severity.max(other.severity), ..first })
    }
}
