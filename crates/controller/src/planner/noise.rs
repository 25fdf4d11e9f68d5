//! Measures how much the load of a typical node varies from one report to the next.
//!
//! A saturated cluster serves its requests in bursts, so its rates vary far more than those of independent arrivals.
//! The estimate is the median absolute deviation of the nodes' changes, which neither a few hot nodes nor a change of
//! the total load raises.

use super::Observations;
use coppicedb_protocol::{MonotonicTime, NodeId, find_lower_median};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Rates cover about a second, so closer samples would share their noise.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The estimate is the median of this many samples, so the moves that spread a hot range do not raise it.
const SAMPLE_COUNT: usize = 11;

#[derive(Clone, Debug, Default)]
struct NodeHistory {
    reported_at: Option<MonotonicTime>,
    load: f64,
    /// The latest change of `load`. In a large cluster, most nodes do not report between two samples.
    change: f64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct NoiseMeter {
    nodes: FxHashMap<NodeId, NodeHistory>,
    next_sample_at: MonotonicTime,
    /// The oldest is first.
    deviations: [f64; SAMPLE_COUNT],
}

impl NoiseMeter {
    /// Returns about the standard deviation of one node's reported load.
    pub fn get_deviation(&self) -> f64 {
        find_lower_median(self.deviations.into_iter()).unwrap_or(0.0)
    }

    pub fn observe_loads(
        &mut self,
        now: MonotonicTime,
        observations: &Observations,
        loads: impl Iterator<Item = (NodeId, f64)>,
    ) {
        if now < self.next_sample_at {
            return;
        }
        self.next_sample_at = now + SAMPLE_INTERVAL;
        let build_history = |(node_id, load)| {
            let reported_at = observations.nodes.get(&node_id).map(|node| node.reported_at);
            let change = match self.nodes.get(&node_id) {
                Some(previous) if previous.reported_at == reported_at => previous.change,
                Some(previous) => load - previous.load,
                None => 0.0,
            };
            (node_id, NodeHistory { reported_at, load, change })
        };
        self.nodes = loads.map(build_history).collect();
        let changes = self.nodes.values().map(|node| node.change);
        let median_change = find_lower_median(changes.clone()).unwrap_or(0.0);
        self.deviations[0] = find_lower_median(changes.map(|change| (change - median_change).abs())).unwrap_or(0.0);
        self.deviations.rotate_left(1);
    }
}
