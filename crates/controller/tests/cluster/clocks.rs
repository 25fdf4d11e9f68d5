//! The time by which items expire, while most clocks are wrong.

use crate::*;
use std::{cell::Cell, time::Duration};

const DAY_SECONDS: u64 = 86_400;
/// What the harness's clocks read.
const TRUE_SECONDS: u64 = 1_000;

thread_local! {
    static WRONG_SECONDS: Cell<u64> = const { Cell::new(TRUE_SECONDS) };
    static WRONG_CLOCK_ERROR: Cell<Option<Duration>> = const { Cell::new(Some(Duration::ZERO)) };
}

/// Starts a cluster whose first `wrong_count` clocks read `WRONG_SECONDS`.
fn start_cluster(node_count: usize, wrong_count: usize) -> Cluster {
    let mut cluster = Cluster::start(14, node_count);
    for index in 0..wrong_count {
        cluster.stop_node(index);
        cluster.nodes[index].config.read_unix_seconds = || WRONG_SECONDS.get();
        cluster.nodes[index].config.read_clock_error = || WRONG_CLOCK_ERROR.get();
        cluster.start_node(index);
    }
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    cluster
}

/// Returns how far the time of expiry is ahead of `TRUE_SECONDS`.
fn read_lead_seconds(cluster: &mut Cluster) -> u64 {
    read_expiry_time(cluster, 0).unwrap() - TRUE_SECONDS
}

fn read_expiry_time(cluster: &mut Cluster, node_index: usize) -> Option<u64> {
    match cluster.run_admin(node_index, AdminRequest::Time) {
        Ok(AdminResponse::Time(time)) => time.expiry_unix_seconds,
        result => panic!("result={result:?}"),
    }
}

#[test]
fn test_step_of_most_or_all_clocks_is_ignored() {
    for (node_count, wrong_count) in [(1, 1), (3, 2), (3, 3)] {
        WRONG_SECONDS.set(TRUE_SECONDS);
        let mut cluster = start_cluster(node_count, wrong_count);
        WRONG_SECONDS.set(TRUE_SECONDS + DAY_SECONDS);
        // The harness's wall clocks stand still while its monotonic clock runs.
        assert!(read_lead_seconds(&mut cluster) < 60, "node_count={node_count}, wrong_count={wrong_count}");
    }
}

#[test]
fn test_one_right_clock_bounds_two_that_were_ahead_from_the_start() {
    WRONG_SECONDS.set(TRUE_SECONDS + DAY_SECONDS);
    assert_eq!(read_lead_seconds(&mut start_cluster(3, 2)), 600);
}

#[test]
fn test_unsynchronized_clocks_are_not_believed_although_they_agree() {
    WRONG_SECONDS.set(TRUE_SECONDS + DAY_SECONDS);
    WRONG_CLOCK_ERROR.set(None);
    for (node_count, wrong_count, expected_time) in
        [(1, 1, None), (2, 1, None), (3, 3, None), (3, 2, None), (3, 1, Some(TRUE_SECONDS))]
    {
        let mut cluster = start_cluster(node_count, wrong_count);
        for index in 0..node_count {
            let time = read_expiry_time(&mut cluster, index);
            assert_eq!(time, expected_time, "node_count={node_count}, wrong_count={wrong_count}, index={index}");
        }
        let Ok(AdminResponse::Status(status)) = cluster.run_admin(0, AdminRequest::Status) else { panic!("no status") };
        assert_eq!(status.nodes.iter().filter(|node| node.is_clock_unsynchronized).count(), wrong_count);
    }
}

#[test]
fn test_expiry_resumes_after_a_synchronization_and_excludes_the_maximum_error() {
    WRONG_SECONDS.set(TRUE_SECONDS + DAY_SECONDS);
    WRONG_CLOCK_ERROR.set(None);
    let mut cluster = start_cluster(1, 1);
    WRONG_SECONDS.set(TRUE_SECONDS);
    WRONG_CLOCK_ERROR.set(Some(Duration::from_millis(2_500)));
    assert_eq!(read_expiry_time(&mut cluster, 0), Some(TRUE_SECONDS - 3));
}

#[test]
fn test_machines_with_other_time_sources_outvote_a_wrong_time_service() {
    WRONG_SECONDS.set(TRUE_SECONDS + DAY_SECONDS);
    assert_eq!(read_lead_seconds(&mut start_cluster(3, 1)), 0);
}

#[test]
fn test_unconfirmed_jump_delays_expiry_only_without_two_other_machines() {
    WRONG_SECONDS.set(TRUE_SECONDS + DAY_SECONDS);
    for (node_count, jumped_count, expected_lead) in [(1, 1, 0), (3, 3, 0), (3, 2, 0), (3, 1, DAY_SECONDS)] {
        let mut cluster = start_cluster(node_count, node_count);
        for index in 0..jumped_count {
            cluster.stop_node(index);
            cluster.nodes[index].config.read_max_confirmed_seconds = || TRUE_SECONDS;
            cluster.start_node(index);
        }
        let lead_seconds = read_lead_seconds(&mut cluster);
        assert_eq!(lead_seconds, expected_lead, "node_count={node_count}, jumped_count={jumped_count}");
    }
}

#[test]
#[should_panic(expected = "stated limit 14")]
fn test_synchronized_clocks_are_not_believed_if_they_were_ahead_from_the_first_start() {
    WRONG_SECONDS.set(TRUE_SECONDS + DAY_SECONDS);
    assert_eq!(read_lead_seconds(&mut start_cluster(3, 3)), 0, "stated limit 14");
}

#[test]
fn test_readings_for_a_backup_follow_a_step_at_once() {
    WRONG_SECONDS.set(TRUE_SECONDS);
    let mut cluster = start_cluster(3, 3);
    WRONG_SECONDS.set(TRUE_SECONDS + DAY_SECONDS);
    let Ok(AdminResponse::Time(time)) = cluster.run_admin(0, AdminRequest::Time) else { panic!("no time is agreed") };
    assert_eq!(time.other_readings, [TRUE_SECONDS + DAY_SECONDS; 2]);
}

#[test]
fn test_readings_for_a_backup_have_a_fraction_of_a_second_from_format_version_10_on() {
    for (version, max_start_ms, min_end_ms) in [(9, 1_001_000, 1_000_000), (10, 1_000_250, 1_000_250)] {
        let mut cluster = start_cluster(3, 0);
        let agents = cluster.nodes.iter_mut().filter_map(|node| node.agent.as_mut());
        agents.for_each(|agent| agent.set_format_versions(version, version, 10));
        let Ok(AdminResponse::Time(time)) = cluster.run_admin(0, AdminRequest::Time) else {
            panic!("no time is agreed")
        };
        let [max_start_time, min_end_time] = [max_start_ms, min_end_ms].map(Duration::from_millis);
        assert_eq!(time.other_bounds, [PeerClockBounds { max_start_time, min_end_time }; 2], "version={version}");
    }
}
