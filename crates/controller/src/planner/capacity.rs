//! Gives a node that is measurably slower than the others a smaller share of the load.
//!
//! Each change of a weight moves leaves. Weights therefore change in steps, by the means of a long period, and stay
//! constant over a range of utilizations that is wider than the effect of one step.
//!
//! Invariant: a weight falls only while its node is both slower and busier than the median node. Batching makes a busy
//! node look fast and an idle one slow, so the capacity alone would amplify any imbalance.

use super::Observations;
use coppicedb_protocol::{ClusterMap, NodeId, find_lower_median};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// It is long enough for the migrations of the previous step to show in the utilization.
const PERIOD_SECONDS: f64 = 10.0;
const STEP_FACTOR: f64 = 0.85;
const MIN_WEIGHT: f64 = 0.25;
/// A weight falls if its node's capacity and utilization, as multiples of the medians, are beyond both of these.
const SLOW_CAPACITY_RATIO: f64 = 0.75;
const BUSY_UTILIZATION_RATIO: f64 = 1.2;
/// A weight rises if they are beyond either of these.
const FAST_CAPACITY_RATIO: f64 = 0.9;
const IDLE_UTILIZATION_RATIO: f64 = 0.7;
/// A node with a lower utilization is not busy, whatever the median is.
const MIN_BUSY_UTILIZATION: f64 = 0.25;

/// The totals of one node's turns in the current period.
#[derive(Clone, Debug, Default)]
struct UsageTotals {
    busy_seconds: f64,
    work: f64,
}

impl UsageTotals {
    fn get_capacity(&self) -> f64 {
        self.work / self.busy_seconds.max(f64::MIN_POSITIVE)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct CapacityWeights {
    weights: FxHashMap<NodeId, f64>,
    totals: FxHashMap<NodeId, UsageTotals>,
    elapsed_seconds: f64,
}

impl CapacityWeights {
    pub fn get_weight(&self, node_id: NodeId) -> f64 {
        self.weights.get(&node_id).copied().unwrap_or(1.0)
    }

    pub fn update_weights(&mut self, elapsed: Duration, map: &ClusterMap, observations: &Observations) {
        let seconds = elapsed.as_secs_f64().min(1.0);
        for node in map.nodes.values().filter(|node| node.is_fit_to_lead()) {
            let Some(observation) = observations.nodes.get(&node.id) else { continue };
            let busy_seconds = observation.usage.utilization * seconds;
            let totals = self.totals.entry(node.id).or_default();
            totals.busy_seconds += busy_seconds;
            totals.work += observation.usage.capacity * busy_seconds;
        }
        self.elapsed_seconds += seconds;
        if self.elapsed_seconds >= PERIOD_SECONDS {
            *self = Self { weights: self.compute_next_weights(), ..Self::default() };
        }
    }

    fn compute_next_weights(&self) -> FxHashMap<NodeId, f64> {
        let find_median = |get_value: fn(&UsageTotals) -> f64| {
            find_lower_median(self.totals.values().map(get_value)).unwrap_or_default()
        };
        let median_capacity = find_median(UsageTotals::get_capacity);
        let median_seconds = find_median(|totals| totals.busy_seconds);
        let busy_seconds = (BUSY_UTILIZATION_RATIO * median_seconds).max(MIN_BUSY_UTILIZATION * self.elapsed_seconds);
        let choose_factor = |totals: &UsageTotals| {
            let capacity = totals.get_capacity();
            if capacity < SLOW_CAPACITY_RATIO * median_capacity && totals.busy_seconds > busy_seconds {
                STEP_FACTOR
            } else if capacity >= FAST_CAPACITY_RATIO * median_capacity
                || totals.busy_seconds < IDLE_UTILIZATION_RATIO * median_seconds
            {
                1.0 / STEP_FACTOR
            } else {
                1.0
            }
        };
        let weights = self.totals.iter().map(|(&id, totals)| (id, self.get_weight(id) * choose_factor(totals)));
        weights.map(|(id, weight)| (id, weight.clamp(MIN_WEIGHT, 1.0))).collect()
    }
}
