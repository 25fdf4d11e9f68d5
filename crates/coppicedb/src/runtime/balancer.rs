//! Moves API connections between the threads of a shard: to its core thread under a light load, and away from busy
//! threads.
//!
//! A request on the core thread wakes no other thread. That thread's own work is a fifth of a read and most of a
//! transaction, so no fixed share of the connections suits it. See `journal/decisions/131-thread-layout.md`.

use super::shared::ApiThreadState;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

pub const BALANCE_INTERVAL: Duration = Duration::from_millis(100);
/// The load is light while the utilization of all threads together is below this.
const LIGHT_UTILIZATION: f64 = 0.75;
/// The load must be light in this many measurements in a row, because threads are also idle during a stall.
const LIGHT_MEASUREMENT_COUNT: u32 = 20;
/// Threads are balanced while their utilization together is above this.
const HEAVY_UTILIZATION: f64 = 0.8;
/// A thread that exceeds the mean utilization by less keeps its connections.
const MIN_EXCESS: f64 = 0.01;
/// Added to the core thread's utilization. That thread spends spare time on shorter turns, so it looks busy while it
/// could take more, and their syncs slow the other thread. See `journal/decisions/463-cpu-for-each-request.md`.
const CORE_THREAD_BIAS: f64 = -0.06;
/// One step moves this fraction of a thread's excess connections. The busiest connections move first.
const STEP_FRACTION: f64 = 0.5;

/// Measures the utilization of the threads that serve HTTP.
pub struct Balancer {
    measured_at: Instant,
    busy_durations: Vec<Duration>,
    light_measurement_count: u32,
    /// The threads that get released connections, in turn. It is never empty.
    destination_indexes: Vec<usize>,
}

impl Balancer {
    pub fn new(thread_count: usize) -> Self {
        Self {
            measured_at: Instant::now(),
            busy_durations: vec![Duration::ZERO; thread_count],
            light_measurement_count: 0,
            destination_indexes: vec![0],
        }
    }

    /// Tells each thread how many connections to release until the next call.
    pub fn balance_threads(&mut self, threads: &[ApiThreadState]) {
        let elapsed = std::mem::replace(&mut self.measured_at, Instant::now()).elapsed();
        let mut loads = Vec::new();
        for (thread, previous) in threads.iter().zip(&mut self.busy_durations) {
            let total = thread.get_busy_duration();
            let utilization = total.saturating_sub(std::mem::replace(previous, total)).div_duration_f64(elapsed);
            loads.push(ThreadLoad { utilization, connection_count: thread.connection_count.load(Ordering::Relaxed) });
        }
        let release_counts = self.plan_releases(&loads);
        for (thread, release_count) in threads.iter().zip(release_counts) {
            thread.release_count.store(release_count, Ordering::Relaxed);
            thread.is_too_busy.store(release_count > 0 && !self.is_load_light(), Ordering::Relaxed);
        }
    }

    /// Returns the index of the thread for a released connection.
    pub fn choose_destination(&mut self) -> usize {
        self.destination_indexes.rotate_left(1);
        self.destination_indexes[0]
    }

    pub fn is_load_light(&self) -> bool {
        self.light_measurement_count >= LIGHT_MEASUREMENT_COUNT
    }

    /// Sets the destinations, and returns the release count of each of `loads`, whose first is the core thread's.
    fn plan_releases(&mut self, loads: &[ThreadLoad]) -> Vec<usize> {
        let total_utilization: f64 = loads.iter().map(|load| load.utilization).sum();
        self.light_measurement_count =
            if total_utilization < LIGHT_UTILIZATION { self.light_measurement_count.saturating_add(1) } else { 0 };
        let indexes = 0..loads.len();
        let count_step =
            |index: usize, excess: f64| (loads[index].connection_count as f64 * excess * STEP_FRACTION).ceil() as usize;
        if self.is_load_light() {
            self.destination_indexes = vec![0];
            return indexes.map(|index| if index == 0 { 0 } else { count_step(index, 1.0) }).collect();
        }
        let mean_score = (total_utilization + CORE_THREAD_BIAS) / loads.len() as f64;
        let get_excess =
            |index: usize| loads[index].utilization + if index == 0 { CORE_THREAD_BIAS } else { 0.0 } - mean_score;
        let destination_indexes: Vec<_> = indexes.clone().filter(|&index| get_excess(index) < 0.0).collect();
        if !destination_indexes.is_empty() {
            self.destination_indexes = destination_indexes;
        }
        // Moving the only connection of a node would only move the imbalance.
        let is_shared = loads.iter().map(|load| load.connection_count).sum::<usize>() > 1;
        let is_source =
            |index: usize| is_shared && total_utilization > HEAVY_UTILIZATION && get_excess(index) >= MIN_EXCESS;
        indexes.map(|index| if is_source(index) { count_step(index, get_excess(index)) } else { 0 }).collect()
    }
}

struct ThreadLoad {
    utilization: f64,
    connection_count: usize,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_releases(balancer: &mut Balancer, loads: &[(f64, usize)]) -> Vec<usize> {
        let loads = loads.iter().map(|&(utilization, connection_count)| ThreadLoad { utilization, connection_count });
        balancer.plan_releases(&loads.collect::<Vec<_>>())
    }

    #[test]
    fn test_connections_move_from_busy_threads_to_those_below_the_mean() {
        for (loads, expected_counts, expected_destinations) in [
            (&[(0.95, 100), (0.4, 100)][..], &[13, 0][..], [1, 1]),
            (&[(0.9, 0), (0.98, 100)], &[0, 4], [0, 0]),
            (&[(0.3, 0), (0.9, 10)], &[0, 2], [0, 0]),
            (&[(1.0, 0), (0.8, 10), (0.3, 10)], &[0, 1, 0], [2, 2]),
            (&[(0.95, 100), (0.0, 0), (0.0, 0)], &[30, 0, 0], [2, 1]),
        ] {
            let mut balancer = Balancer::new(loads.len());
            assert_eq!(plan_releases(&mut balancer, loads), expected_counts, "loads={loads:?}");
            assert_eq!([(); 2].map(|()| balancer.choose_destination()), expected_destinations, "loads={loads:?}");
        }
    }

    #[test]
    fn test_moderate_balanced_and_single_connection_loads_move_nothing() {
        for loads in [[(0.78, 9), (0.0, 9)], [(0.99, 9), (0.93, 9)], [(0.9, 1), (0.0, 0)], [(0.9, 0), (0.5, 9)]] {
            let mut balancer = Balancer::new(2);
            for _ in 0..2 * LIGHT_MEASUREMENT_COUNT {
                assert_eq!(plan_releases(&mut balancer, &loads), [0, 0], "loads={loads:?}");
            }
        }
    }

    #[test]
    fn test_only_a_lasting_light_load_moves_to_the_core_thread() {
        let mut balancer = Balancer::new(3);
        let light_loads = [(0.2, 8), (0.1, 8), (0.1, 1)];
        for _ in 0..2 {
            for _ in 1..LIGHT_MEASUREMENT_COUNT {
                assert_eq!(plan_releases(&mut balancer, &light_loads), [0, 0, 0]);
            }
            assert_eq!(plan_releases(&mut balancer, &light_loads), [0, 4, 1]);
            assert_eq!(balancer.choose_destination(), 0);
            assert_eq!(plan_releases(&mut balancer, &[(0.58, 8), (0.1, 8), (0.1, 1)]), [0, 0, 0]);
        }
    }
}
