//! Finds the nodes whose delays are far above those of the others. If all are slow, none is an outlier.

use super::history::DelaySummary;
use super::meter::Measurements;
use coppicedb_protocol::{Degradation, find_lower_median};
use std::time::Duration;

/// A delay is an outlier above this multiple of the median, plus the margin of its cause.
const OUTLIER_FACTOR: u32 = 2;
/// A late thread lengthens the other delays too, so it comes first. Its margin is for a maximum, the others' for a mean.
const MARGINS: [(Degradation, Duration); 3] = [
    (Degradation::Cpu, Duration::from_millis(4)),
    (Degradation::Disk, Duration::from_millis(3)),
    (Degradation::Network, Duration::from_millis(5)),
];
/// The margin of a busy node is this many of its mean turns. Such delays would move along with its groups.
const QUEUEING_TURN_COUNT: u32 = 20;
/// A node with less than this fraction of the median capacity has long turns because it is slow, not because it is busy.
const MIN_CAPACITY_FRACTION: f64 = 0.6;

/// One node, as the local node sees it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NodeSample {
    pub measurements: Measurements,
    pub round_trip: DelaySummary,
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

/// The medians of some nodes.
pub(super) struct Baseline {
    /// In the order of `MARGINS`.
    median_delays: [Duration; 3],
    min_capacity: f64,
}

impl Baseline {
    pub fn new(samples: &[NodeSample]) -> Self {
        let find_median = |(cause, _): (Degradation, Duration)| {
            let median_seconds =
                find_lower_median(samples.iter().map(|sample| sample.get_delay(cause).tail.as_secs_f64()))
                    .unwrap_or(0.0);
            Duration::from_secs_f64(median_seconds)
        };
        let median_capacity =
            find_lower_median(samples.iter().map(|sample| sample.measurements.usage.capacity)).unwrap_or(0.0);
        Self { median_delays: MARGINS.map(find_median), min_capacity: MIN_CAPACITY_FRACTION * median_capacity }
    }

    /// Returns the first cause for which `sample` is an outlier.
    pub fn find_cause(&self, sample: &NodeSample) -> Option<Degradation> {
        let Measurements { turn_duration, usage, .. } = sample.measurements;
        let queueing_delay =
            if usage.capacity >= self.min_capacity { turn_duration.tail * QUEUEING_TURN_COUNT } else { Duration::ZERO };
        MARGINS.into_iter().zip(self.median_delays).find_map(|((cause, margin), median)| {
            (sample.get_delay(cause).sustained > median * OUTLIER_FACTOR + margin.max(queueing_delay)).then_some(cause)
        })
    }
}
