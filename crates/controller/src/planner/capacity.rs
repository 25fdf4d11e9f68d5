//! Gives a node that is measurably slower than the others a smaller share of the load.
//!
//! Invariant: a weight falls only while its node is both slower and busier than the median node. Batching makes a busy
//! node look fast and an idle one slow, so the capacity alone would amplify any imbalance.

use super::Observations;
use crate::ThreadUsage;
use coppicedb_protocol::{ClusterMap, NodeId, find_lower_median};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// A capacity above this fraction of the median counts as equal to it.
const EQUAL_CAPACITY_FRACTION: f64 = 0.75;
/// A node is busier than the others above this multiple of the median utilization, and above `MIN_UTILIZATION`.
const BUSY_FACTOR: f64 = 1.2;
const MIN_UTILIZATION: f64 = 0.25;
const MIN_WEIGHT: f64 = 0.25;
/// The change of a weight in one second, which is slow enough for the migrations to show in the utilization.
const FALL_RATE: f64 = 0.05;
const RISE_RATE: f64 = 0.01;

/// The nodes whose weight is below 1.
#[derive(Debug, Default)]
pub(super) struct CapacityWeights(FxHashMap<NodeId, f64>);

impl CapacityWeights {
    pub fn get_weight(&self, node_id: NodeId) -> f64 {
        self.0.get(&node_id).copied().unwrap_or(1.0)
    }

    pub fn update_weights(&mut self, elapsed: Duration, map: &ClusterMap, observations: &Observations) {
        let nodes = map.nodes.values().filter(|node| node.is_fit_to_lead());
        let usages: Vec<(NodeId, ThreadUsage)> =
            nodes.filter_map(|node| Some((node.id, observations.nodes.get(&node.id)?.usage))).collect();
        let Some(median_capacity) = find_lower_median(usages.iter().map(|(_, usage)| usage.capacity)) else { return };
        let median_utilization = find_lower_median(usages.iter().map(|(_, usage)| usage.utilization)).unwrap_or(0.0);
        let seconds = elapsed.as_secs_f64().min(1.0);

        let mut weights = FxHashMap::default();
        for (node_id, ThreadUsage { utilization, capacity }) in usages {
            let mut weight = self.get_weight(node_id);
            if capacity >= EQUAL_CAPACITY_FRACTION * median_capacity || utilization < median_utilization {
                weight += RISE_RATE * seconds;
            } else if utilization > MIN_UTILIZATION.max(BUSY_FACTOR * median_utilization) {
                weight = (weight - FALL_RATE * seconds).max(MIN_WEIGHT);
            }
            if weight < 1.0 {
                weights.insert(node_id, weight);
            }
        }
        self.0 = weights;
    }
}
