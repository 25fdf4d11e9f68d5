//! Runs every phase of the scale scenario on a cluster that is just large enough to be paced.

use clap::Parser;
use coppicedb_sim::{ScaleOptions, run_scale};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[test]
fn test_large_cluster_keeps_every_item_through_all_phases() {
    let arguments = "scale --nodes 36 --leaves-per-node 20 --write-rate 5 --start-seconds 4 --load-seconds 15";
    let report = run_scale(ScaleOptions::parse_from(arguments.split(' ')), |line| println!("{line}"));
    assert_eq!(report.failure, None);
    assert!(report.counters["migration finished"] >= 36, "counters={:?}", report.counters);
}
