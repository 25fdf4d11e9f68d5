//! Moves API connections from busy threads to idle ones.
//!
//! The core thread's own work is a fifth of a read and most of a transaction, so no fixed share of the connections suits
//! it. See `journal/064-connection-balancing.md`.

use super::shared::SharedState;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

pub const BALANCE_INTERVAL: Duration = Duration::from_millis(100);
/// Below this utilization nothing queues, and a request is fastest on the core thread.
const MIN_UTILIZATION: f64 = 0.4;
/// A smaller difference in utilization is left alone.
const MIN_IMBALANCE: f64 = 0.1;
/// Every request waits for the core thread, so it counts as busier by this much.
const CORE_THREAD_BIAS: f64 = 0.05;
/// One step moves the imbalance times this fraction of a thread's connections. The busiest connections move first.
const STEP_FRACTION: f64 = 0.125;

/// Measures the utilization of the threads that serve HTTP.
pub struct Balancer {
    measured_at: Instant,
    busy_durations: Vec<Duration>,
    /// The thread that gets released connections.
    pub idlest_index: usize,
}

impl Balancer {
    pub fn new(thread_count: usize) -> Self {
        Self { measured_at: Instant::now(), busy_durations: vec![Duration::ZERO; thread_count], idlest_index: 0 }
    }

    /// Tells the busiest thread how many connections to release until the next call.
    pub fn balance_threads(&mut self, shared: &SharedState) {
        let elapsed = std::mem::replace(&mut self.measured_at, Instant::now()).elapsed();
        let mut loads = Vec::new();
        for (thread, previous) in shared.api_threads.iter().zip(&mut self.busy_durations) {
            let total = thread.runtime.get().map_or(Duration::ZERO, |metrics| metrics.worker_total_busy_duration(0));
            let utilization = (total - std::mem::replace(previous, total)).div_duration_f64(elapsed);
            loads.push(ThreadLoad { utilization, connection_count: thread.connection_count.load(Ordering::Relaxed) });
        }
        let step = plan_step(&loads);
        self.idlest_index = step.as_ref().map_or(self.idlest_index, |step| step.destination_index);
        for (index, thread) in shared.api_threads.iter().enumerate() {
            let step = step.as_ref().filter(|step| step.source_index == index);
            thread.release_count.store(step.map_or(0, |step| step.connection_count), Ordering::Relaxed);
            thread.is_too_busy.store(step.is_some(), Ordering::Relaxed);
        }
    }
}

struct ThreadLoad {
    utilization: f64,
    connection_count: usize,
}

#[derive(Debug, PartialEq)]
struct Step {
    source_index: usize,
    destination_index: usize,
    connection_count: usize,
}

/// The first of `loads` is the core thread's.
fn plan_step(loads: &[ThreadLoad]) -> Option<Step> {
    let get_score = |index: usize| loads[index].utilization + if index == 0 { CORE_THREAD_BIAS } else { 0.0 };
    let compare = |left: &usize, right: &usize| get_score(*left).total_cmp(&get_score(*right));
    let source_index = (0..loads.len()).filter(|&index| loads[index].connection_count > 0).max_by(compare)?;
    let destination_index = (0..loads.len()).min_by(compare)?;
    let (source, imbalance) = (&loads[source_index], get_score(source_index) - get_score(destination_index));
    let connection_count = (source.connection_count as f64 * imbalance * STEP_FRACTION).ceil() as usize;
    // Moving the only connection of a node would only move the imbalance.
    let is_shared = loads.iter().map(|load| load.connection_count).sum::<usize>() > 1;
    (is_shared && source.utilization >= MIN_UTILIZATION && imbalance >= MIN_IMBALANCE).then_some(Step {
        source_index,
        destination_index,
        connection_count,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(loads: &[(f64, usize)]) -> Option<(usize, usize, usize)> {
        let loads = loads.iter().map(|&(utilization, connection_count)| ThreadLoad { utilization, connection_count });
        let step = plan_step(&loads.collect::<Vec<_>>())?;
        Some((step.source_index, step.destination_index, step.connection_count))
    }

    #[test]
    fn test_connections_move_from_busiest_thread_that_has_any() {
        assert_eq!(plan(&[(0.95, 100), (0.4, 100)]), Some((0, 1, 8)));
        assert_eq!(plan(&[(0.3, 0), (0.9, 10)]), Some((1, 0, 1)));
        assert_eq!(plan(&[(1.0, 0), (0.8, 10), (0.3, 10)]), Some((1, 2, 1)));
    }

    #[test]
    fn test_idle_balanced_and_single_connection_nodes_move_nothing() {
        for loads in [[(0.3, 9), (0.0, 9)], [(0.8, 9), (0.8, 9)], [(0.9, 1), (0.0, 0)], [(0.9, 0), (0.5, 9)]] {
            assert_eq!(plan(&loads), None, "loads={loads:?}");
        }
    }
}
