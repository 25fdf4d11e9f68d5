//! Monitors that exchange one report each way in each window of one second.

use super::{SharedVerdicts, SlownessMonitor};
use coppicedb_protocol::{ClusterMap, Degradation, MonotonicTime, NodeId, NodeRecord};
use coppicedb_replica::ReplicaConfig;
use coppicedb_storage::LogSequence;
use std::time::Duration;

#[derive(Clone, Copy)]
struct Hardware {
    lateness_ms: u64,
    late_timer_count: usize,
    sync_ms: u64,
    send_delay_ms: u64,
    turn_us: u64,
    inputs_per_turn: usize,
    request_count: u32,
}

const HEALTHY: Hardware = Hardware {
    lateness_ms: 2,
    late_timer_count: 1,
    sync_ms: 1,
    send_delay_ms: 0,
    turn_us: 100,
    inputs_per_turn: 10,
    request_count: 5,
};
const PAUSING: Hardware = Hardware { lateness_ms: 100, ..HEALTHY };

struct Mesh {
    monitors: Vec<SlownessMonitor>,
    now: MonotonicTime,
}

impl Mesh {
    fn new(node_count: usize) -> Self {
        Self::with_shards(node_count, 1)
    }

    /// Consecutive nodes are the shards of one process.
    fn with_shards(node_count: usize, shard_count: usize) -> Self {
        let now = MonotonicTime::default();
        let get_process_id = |index: usize| NodeId((index - index % shard_count) as u64);
        let create_record =
            |index| NodeRecord { process_id: get_process_id(index), ..NodeRecord::from_id(NodeId(index as u64)) };
        let nodes = (0..node_count).map(create_record).map(|node| (node.id, node)).collect();
        let map = ClusterMap { nodes, ..ClusterMap::default() };
        let verdicts: Vec<_> = (0..node_count).map(|_| SharedVerdicts::default()).collect();
        let create_monitor = |index: usize| {
            let mut monitor =
                SlownessMonitor::new(&ReplicaConfig::default(), verdicts[index / shard_count].clone(), now);
            monitor.apply_map(&map, get_process_id(index));
            monitor
        };
        let monitors = (0..node_count).map(create_monitor).collect();
        let mut mesh = Self { monitors, now };
        mesh.run_windows(10, &[]);
        mesh
    }

    /// The first nodes have `hardware`, and the others are healthy. Returns the degraded nodes at the end.
    fn run_windows(&mut self, window_count: u32, hardware: &[Hardware]) -> Vec<(usize, Degradation)> {
        let node_count = self.monitors.len();
        for _ in 0..window_count {
            for index in 0..node_count {
                let Hardware {
                    lateness_ms,
                    late_timer_count,
                    sync_ms,
                    send_delay_ms,
                    turn_us,
                    inputs_per_turn,
                    request_count,
                } = hardware.get(index).copied().unwrap_or(HEALTHY);
                let meter = &mut self.monitors[index].meter;
                let synced_at = self.now + Duration::from_millis(sync_ms);
                meter.observe_unsynced_record(self.now, LogSequence(1));
                for _ in 0..late_timer_count {
                    meter.begin_turn(synced_at, Duration::from_millis(lateness_ms), LogSequence(1), inputs_per_turn);
                    meter.record_turn_duration(Duration::from_micros(turn_us));
                }
                (0..request_count).for_each(|_| meter.count_group_request());
                let arrival = self.now + Duration::from_millis(send_delay_ms);
                for receiver in (0..node_count).filter(|&receiver| receiver != index) {
                    let report = self.monitors[index].take_report(self.now, NodeId(receiver as u64)).unwrap();
                    self.monitors[receiver].handle_report(arrival, NodeId(index as u64), &report);
                }
                self.now = self.now + Duration::from_millis(1_020) / node_count as u32;
            }
            for monitor in &mut self.monitors {
                assert!(monitor.advance_window(self.now));
            }
        }
        self.monitors
            .iter()
            .enumerate()
            .filter_map(|(index, monitor)| Some((index, monitor.get_degradation()?)))
            .collect()
    }
}

#[test]
fn test_outlier_is_degraded_with_its_cause() {
    for node_count in [3, 6] {
        for (hardware, expected_cause) in [
            (PAUSING, Degradation::Cpu),
            (Hardware { lateness_ms: 40, turn_us: 10_000, inputs_per_turn: 300, ..HEALTHY }, Degradation::Cpu),
            (Hardware { sync_ms: 20, ..HEALTHY }, Degradation::Disk),
            (Hardware { send_delay_ms: 40, ..HEALTHY }, Degradation::Network),
        ] {
            assert_eq!(Mesh::new(node_count).run_windows(7, &[hardware]), [(0, expected_cause)]);
            assert_eq!(Mesh::new(node_count).run_windows(20, &[hardware; 6]), [], "all are slow");
        }
    }
}

/// Runs seven nodes that each pause in one of `mean_period` windows.
fn count_windows_with_degraded_nodes(seed: u64, window_count: usize, mean_period: u8) -> usize {
    let mut mesh = Mesh::new(7);
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut choose_hardware =
        |()| if rng.u8(..mean_period) == 0 { Hardware { lateness_ms: 60, ..HEALTHY } } else { HEALTHY };
    (0..window_count).filter(|_| !mesh.run_windows(1, &[(); 7].map(&mut choose_hardware)).is_empty()).count()
}

#[test]
fn test_equal_nodes_that_pause_at_random_are_not_degraded() {
    assert_eq!(count_windows_with_degraded_nodes(1, 600, 3), 0);
}

#[test]
fn test_node_that_stays_slow_after_a_stall_of_all_nodes_is_degraded() {
    let mut mesh = Mesh::new(5);
    mesh.run_windows(5, &[PAUSING; 5]);
    mesh.run_windows(10, &[]);
    assert_eq!(mesh.run_windows(14, &[PAUSING]), [(0, Degradation::Cpu)]);
}

#[test]
fn test_equal_nodes_that_begin_to_pause_at_random_are_not_degraded() {
    for seed in 0..100 {
        assert_eq!(count_windows_with_degraded_nodes(seed, 20, 3), 0, "seed={seed}");
    }
}

#[test]
fn test_node_that_becomes_slow_at_a_single_stall_of_all_nodes_is_degraded() {
    let mut mesh = Mesh::new(5);
    mesh.run_windows(1, &[PAUSING; 5]);
    assert_eq!(mesh.run_windows(10, &[PAUSING]), [(0, Degradation::Cpu)]);
}

/// One node can have four pauses before most others have had one.
#[test]
#[should_panic(expected = "known issue 32")]
fn test_equal_nodes_that_begin_to_pause_rarely_are_not_degraded() {
    for seed in 0..100 {
        assert_eq!(count_windows_with_degraded_nodes(seed, 20, 10), 0, "known issue 32: seed={seed}");
    }
}

#[test]
fn test_busy_node_is_not_degraded() {
    let busy = Hardware {
        lateness_ms: 40,
        sync_ms: 20,
        send_delay_ms: 10,
        turn_us: 10_000,
        inputs_per_turn: 1_000,
        ..HEALTHY
    };
    assert_eq!(Mesh::new(5).run_windows(20, &[busy]), []);
}

#[test]
fn test_long_turns_degrade_a_node_unless_it_gets_far_more_requests_than_its_peers() {
    let starved = Hardware { turn_us: 500_000, ..PAUSING };
    assert_eq!(Mesh::new(5).run_windows(20, &[starved]), [(0, Degradation::Cpu)]);
    assert_eq!(Mesh::new(5).run_windows(20, &[Hardware { request_count: 20, ..starved }]), []);
}

#[test]
fn test_busy_peers_take_only_the_groups_of_a_far_slower_node() {
    let busy = Hardware { turn_us: 2_000, ..HEALTHY };
    let slow = Hardware { lateness_ms: 30, turn_us: 4_000, ..HEALTHY };
    assert_eq!(Mesh::new(3).run_windows(20, &[slow]), [(0, Degradation::Cpu)]);
    assert_eq!(Mesh::new(3).run_windows(20, &[slow, busy, busy]), []);
    assert_eq!(Mesh::new(3).run_windows(20, &[PAUSING, busy, busy]), [(0, Degradation::Cpu)]);
}

/// Returns the number of degraded nodes among three with `prefetch_counts`, of which the first has `hardware`.
fn count_degraded_beside_cold_reads(prefetch_counts: [usize; 3], hardware: Hardware) -> usize {
    let mut mesh = Mesh::new(3);
    let mut degraded_nodes = Vec::new();
    for _ in 0..20 {
        mesh.monitors.iter_mut().zip(prefetch_counts).for_each(|(monitor, count)| monitor.meter.add_prefetches(count));
        degraded_nodes = mesh.run_windows(1, &[hardware]);
    }
    degraded_nodes.len()
}

#[test]
fn test_only_a_far_slower_node_is_degraded_beside_many_cold_reads() {
    for (prefetch_counts, hardware, expected_count) in [
        ([9_000, 0, 0], PAUSING, 0),
        ([0, 6_000, 6_000], PAUSING, 0),
        ([6_000; 3], Hardware { lateness_ms: 400, ..HEALTHY }, 1),
        ([6_000; 3], Hardware { lateness_ms: 270, ..HEALTHY }, 1),
        ([500; 3], PAUSING, 1),
    ] {
        let degraded_count = count_degraded_beside_cold_reads(prefetch_counts, hardware);
        assert_eq!(degraded_count, expected_count, "prefetch_counts={prefetch_counts:?}");
    }
}

#[test]
fn test_standing_queue_degrades_a_node_sooner_and_beside_many_cold_reads() {
    let saturated = Hardware { send_delay_ms: 60, ..HEALTHY };
    assert_eq!(count_degraded_beside_cold_reads([6_000; 3], saturated), 1);
    let busy = Hardware { lateness_ms: 25, late_timer_count: 40, ..saturated };
    assert_eq!(count_degraded_beside_cold_reads([6_000; 3], busy), 0);
    assert_eq!(Mesh::new(5).run_windows(4, &[saturated]), [(0, Degradation::Network)]);
    let mut mesh = Mesh::new(5);
    for _ in 0..5 {
        mesh.run_windows(2, &[saturated]);
        assert_eq!(mesh.run_windows(6, &[]), []);
    }
}

#[test]
fn test_loaded_peers_take_only_the_groups_of_a_far_longer_queue() {
    let run_with_outlier = |outlier| {
        let mut hardware = [Hardware { send_delay_ms: 5, ..HEALTHY }; 5];
        hardware[0] = outlier;
        Mesh::new(5).run_windows(20, &hardware)
    };
    assert_eq!(run_with_outlier(Hardware { send_delay_ms: 40, ..HEALTHY }), []);
    assert_eq!(run_with_outlier(Hardware { send_delay_ms: 100, ..HEALTHY }), [(0, Degradation::Network)]);
    assert_eq!(run_with_outlier(Hardware { send_delay_ms: 100, request_count: 10, ..HEALTHY }), []);
}

#[test]
fn test_shards_of_a_process_are_degraded_and_recover_together() {
    let mut mesh = Mesh::with_shards(8, 2);
    let expected_nodes = [(0, Degradation::Cpu), (1, Degradation::Cpu)];
    assert_eq!(mesh.run_windows(20, &[PAUSING]), expected_nodes);
    assert_eq!(mesh.run_windows(100, &[PAUSING]), expected_nodes);
    assert_eq!(mesh.run_windows(40, &[]), []);
    assert_eq!(Mesh::with_shards(6, 2).run_windows(20, &[PAUSING]), [(0, Degradation::Cpu)], "too few other nodes");
}

#[test]
fn test_burst_degrades_only_the_shard_that_it_has_delayed() {
    let mut mesh = Mesh::with_shards(8, 2);
    mesh.run_windows(6, &[PAUSING]);
    assert_eq!(mesh.run_windows(20, &[]), [(0, Degradation::Cpu)]);
}

#[test]
fn test_repeated_deposition_degrades_a_node_within_the_cap() {
    let mut mesh = Mesh::new(3);
    assert!(!mesh.monitors[0].observe_depositions(0));
    assert!(mesh.monitors[0].observe_depositions(1));
    assert_eq!(mesh.run_windows(2, &[]), [(0, Degradation::Network)]);
    assert!(!mesh.monitors[1].observe_depositions(1));
    assert_eq!(mesh.run_windows(26, &[]), [(0, Degradation::Network)]);
    assert_eq!(mesh.run_windows(3, &[]), []);
}

#[test]
#[should_panic(expected = "known issue 132")]
fn test_pausing_node_is_degraded_although_all_nodes_have_many_cold_reads() {
    assert_eq!(count_degraded_beside_cold_reads([6_000; 3], PAUSING), 1, "known issue 132");
}

#[test]
fn test_rare_pauses_degrade_no_node() {
    let mut mesh = Mesh::new(5);
    for _ in 0..5 {
        mesh.run_windows(2, &[PAUSING]);
        assert_eq!(mesh.run_windows(6, &[]), []);
    }
}

#[test]
fn test_many_short_delays_degrade_a_node_and_one_longer_stall_in_each_window_does_not() {
    let preempted = Hardware { lateness_ms: 6, late_timer_count: 50, ..HEALTHY };
    assert_eq!(Mesh::new(5).run_windows(7, &[preempted]), [(0, Degradation::Cpu)]);
    assert_eq!(Mesh::new(5).run_windows(60, &[Hardware { lateness_ms: 15, ..HEALTHY }]), []);
}

#[test]
fn test_saturated_node_with_three_times_the_lateness_of_its_saturated_peers_is_not_degraded() {
    let mut hardware = [Hardware { lateness_ms: 20, late_timer_count: 45, ..HEALTHY }; 5];
    hardware[0] = Hardware { lateness_ms: 60, late_timer_count: 15, ..HEALTHY };
    assert_eq!(Mesh::new(5).run_windows(20, &hardware), []);
}

#[test]
fn test_at_most_a_third_of_the_nodes_are_degraded() {
    assert_eq!(Mesh::new(6).run_windows(20, &[PAUSING; 3]).len(), 2);
    assert_eq!(Mesh::new(2).run_windows(20, &[PAUSING]), []);
}

#[test]
fn test_only_a_far_slower_node_displaces_a_degraded_one() {
    let mut mesh = Mesh::new(3);
    let late = Hardware { lateness_ms: 25, ..HEALTHY };
    assert_eq!(mesh.run_windows(10, &[late]), [(0, Degradation::Cpu)]);
    assert_eq!(mesh.run_windows(20, &[HEALTHY, late]), [(0, Degradation::Cpu)]);
    let distant = Hardware { send_delay_ms: 40, ..HEALTHY };
    assert_eq!(mesh.run_windows(8, &[late, HEALTHY, distant]), [(2, Degradation::Network)]);
}

#[test]
fn test_smaller_delay_keeps_a_node_degraded_than_makes_it_so() {
    let mut mesh = Mesh::new(5);
    let slightly_late = Hardware { lateness_ms: 15, ..HEALTHY };
    assert_eq!(mesh.run_windows(60, &[slightly_late]), []);
    mesh.run_windows(10, &[PAUSING]);
    assert_eq!(mesh.run_windows(60, &[slightly_late]), [(0, Degradation::Cpu)]);
}

#[test]
fn test_recovery_takes_longer_after_each_relapse() {
    let mut mesh = Mesh::new(5);
    for (healthy_window_count, expected_window_count) in [(0, 30), (0, 120), (0, 480), (2_000, 30)] {
        mesh.run_windows(healthy_window_count, &[]);
        mesh.run_windows(10, &[PAUSING]);
        assert_eq!(mesh.run_windows(expected_window_count, &[]).len(), 1);
        assert_eq!(mesh.run_windows(8, &[]), []);
    }
}
