//! Runs the scale scenario on clusters that are just large enough to be paced. Each run fails as soon as a transaction
//! has been in doubt for 30 s.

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

/// Six cores are offered 1,500 requests/s for 45 simulated seconds, and can serve about 570.
#[test]
fn test_sustained_overload_resolves_transactions_and_keeps_goodput() {
    let arguments = "scale --nodes 60 --nodes-per-core 10 --leaves-per-node 10 --write-rate 2 --frame-cost-us 350 \
        --slow-machine-percent 0 --slow-connection-percent 0 --start-seconds 3 --load-seconds 10 --overload-factor 6 \
        --overload-seconds 35 --skip inspection,controller-down,partial-partition,machine-loss,zone-loss,cold-start";
    let report = run_scale(ScaleOptions::parse_from(arguments.split(' ')), |line| println!("{line}"));
    assert_eq!(report.failure, None);
    let served_rate = report.counters["served in the overload"] / 35;
    assert!((400..1_000).contains(&served_rate), "served_rate={served_rate}");
}
