//! Slow nodes lose their leaderships within 10 s of virtual time, and a cluster without any keeps its leaders.

use clap::Parser;
use coppicedb_sim::{Counters, ScaleOptions, run_scale};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn run_disturbances(disturbances: &str) -> Counters {
    let arguments = format!(
        "scale --nodes 15 --leaves-per-node 20 --write-rate 100 --frame-cost-us 100 --slow-machine-percent 0 \
        --slow-connection-percent 0 --start-seconds 2 --load-seconds 10 --disturbances {disturbances} \
        --skip inspection,controller-down,partial-partition,machine-loss,overload,zone-loss,cold-start"
    );
    let report = run_scale(ScaleOptions::parse_from(arguments.split(' ')), |line| println!("{line}"));
    assert_eq!(report.failure, None);
    report.counters
}

#[track_caller]
fn assert_leaderships_leave(disturbance: &str) {
    let counters = run_disturbances(disturbance);
    assert_eq!(counters["disturbed node degraded"], 3);
    assert_eq!(counters["unexpected degradation"], 0);
    assert_eq!(counters["leadership kept despite a disturbance"], 0);
}

#[test]
fn test_nodes_without_cpu_hand_off_their_leaderships() {
    assert_leaderships_leave("starved-leaders");
}

#[test]
fn test_pausing_nodes_hand_off_their_leaderships() {
    assert_leaderships_leave("pausing-leaders");
}

#[test]
fn test_distant_nodes_hand_off_their_leaderships() {
    assert_leaderships_leave("distant-leaders");
}

#[test]
fn test_nodes_with_slow_disks_hand_off_their_leaderships() {
    assert_leaderships_leave("slow-disks");
}

#[test]
fn test_nodes_with_saturated_links_hand_off_their_leaderships() {
    assert_leaderships_leave("saturated-links");
}

#[test]
fn test_overloaded_or_uniformly_slow_cluster_keeps_its_leaders() {
    let counters = run_disturbances("long-round-trip,severe-overload");
    assert_eq!(counters["node degraded"], 0);
    assert_eq!(counters["leader transfer in a disturbance"], 0);
}
