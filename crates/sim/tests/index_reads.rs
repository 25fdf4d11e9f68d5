//! Consistent reads of a global index in a cluster with the groups of 6 TB.

use clap::Parser;
use coppicedb_node::REQUEST_TIMEOUT;
use coppicedb_sim::{ScaleOptions, run_scale};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A frame costs a tenth of the machines 0.9 ms, and the others 0.3 ms. The cluster has 201 indexes.
#[test]
fn test_consistent_index_read_meets_its_deadline_with_1500_groups_on_slow_machines() {
    let arguments = "scale --nodes 60 --groups 1500 --leaves-per-node 1 --write-rate 1 \
        --slow-machine-percent 10 --slow-connection-percent 0 --start-seconds 2 --load-seconds 0 --index-read-seconds 6 \
        --skip inspection,controller-down,partial-partition,machine-loss,overload,zone-loss,cold-start";
    let report = run_scale(ScaleOptions::parse_from(arguments.split(' ')), |line| println!("{line}"));
    assert_eq!(report.failure, None);
    assert!(report.counters["groups under index reads"] > 1_500);
    let highest_ms = report.counters["milliseconds of the slowest index read"];
    // A read keeps some slack for a failover.
    assert!(u128::from(highest_ms) < REQUEST_TIMEOUT.as_millis() * 2 / 3, "highest_ms={highest_ms}");
}
