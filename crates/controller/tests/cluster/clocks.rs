//! The time by which items expire, while most clocks are wrong.

use crate::*;
use std::cell::Cell;

const DAY_SECONDS: u64 = 86_400;
/// What the harness's clocks read.
const TRUE_SECONDS: u64 = 1_000;

thread_local! {
    static WRONG_SECONDS: Cell<u64> = const { Cell::new(TRUE_SECONDS) };
}

/// Starts a cluster whose first `wrong_count` clocks read `WRONG_SECONDS`.
fn start_cluster(node_count: usize, wrong_count: usize) -> Cluster {
    let mut cluster = Cluster::start(14, node_count);
    for index in 0..wrong_count {
        cluster.stop_node(index);
        cluster.nodes[index].config.read_unix_seconds = || WRONG_SECONDS.get();
        cluster.start_node(index);
    }
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    cluster
}

/// Returns how far the agreed time is ahead of `TRUE_SECONDS`.
fn read_lead_seconds(cluster: &mut Cluster) -> u64 {
    match cluster.run_admin(0, AdminRequest::Time) {
        Ok(AdminResponse::Time(time)) => time.unix_seconds - TRUE_SECONDS,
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
#[should_panic(expected = "known issue 14")]
fn test_only_clock_is_not_believed_if_it_was_ahead_from_the_start() {
    WRONG_SECONDS.set(TRUE_SECONDS + DAY_SECONDS);
    assert!(read_lead_seconds(&mut start_cluster(1, 1)) < 60, "known issue 14: live items would be deleted");
}

#[test]
fn test_readings_for_a_backup_follow_a_step_at_once() {
    WRONG_SECONDS.set(TRUE_SECONDS);
    let mut cluster = start_cluster(3, 3);
    WRONG_SECONDS.set(TRUE_SECONDS + DAY_SECONDS);
    let Ok(AdminResponse::Time(time)) = cluster.run_admin(0, AdminRequest::Time) else { panic!("no time is agreed") };
    assert_eq!(time.other_readings, [TRUE_SECONDS + DAY_SECONDS; 2]);
}
