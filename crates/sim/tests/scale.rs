//! Runs the scale scenario on small clusters. Each run fails as soon as a transaction has been in doubt for 30 s.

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

/// Runs an overload with destroyed machines, and returns the requests served in each second after their loss.
fn run_overload(cluster_arguments: &str) -> u64 {
    let arguments = format!(
        "scale {cluster_arguments} --slow-connection-percent 0 --start-seconds 3 --overload-seconds 35 \
        --skip inspection,controller-down,partial-partition,machine-loss,zone-loss,cold-start"
    );
    let report = run_scale(ScaleOptions::parse_from(arguments.split(' ')), |line| println!("{line}"));
    assert_eq!(report.failure, None);
    report.counters["served in the overload"] / 35
}

/// Six cores are offered 2,000 requests/s, about twice what they can serve.
#[test]
fn test_sustained_overload_resolves_transactions_and_keeps_goodput() {
    let served_rate = run_overload(
        "--nodes 60 --nodes-per-core 10 --leaves-per-node 10 --write-rate 2 --frame-cost-us 350 \
        --slow-machine-percent 0 --load-seconds 10 --overload-factor 8",
    );
    assert!((550..1_330).contains(&served_rate), "served_rate={served_rate}");
}

/// The cluster is offered 4,800 requests/s, and its slow machines can handle 280 frames/s.
#[test]
fn test_saturated_nodes_of_an_unpaced_cluster_resolve_transactions() {
    let served_rate = run_overload(
        "--nodes 24 --leaves-per-node 20 --write-rate 8 --frame-cost-us 1200 --slow-machine-percent 15 \
        --load-seconds 15 --overload-factor 12 --seed 2",
    );
    assert!((2_400..4_500).contains(&served_rate), "served_rate={served_rate}");
}

/// Each surge offers several times what one machine can serve, and a round trip takes about 40 ms.
#[test]
fn test_viral_key_and_new_table_spread_within_ten_seconds() {
    for surge in ["viral-key", "new-table"] {
        let arguments = format!(
            "scale --nodes 60 --leaves-per-node 20 --write-rate 20 --split-write-rate 500 --network-latency-us 10000 \
            --slow-machine-percent 0 --slow-connection-percent 0 --start-seconds 2 --load-seconds 8 \
            --surges {surge} --surge-item-bytes 400 --surge-seconds 14 \
            --skip inspection,controller-down,partial-partition,machine-loss,overload,zone-loss,cold-start"
        );
        let report = run_scale(ScaleOptions::parse_from(arguments.split(' ')), |line| println!("{line}"));
        assert_eq!(report.failure, None);
        let hot_ms = report.counters["milliseconds until a surge was spread"];
        assert!((1..=10_000).contains(&hot_ms), "surge={surge}, hot_ms={hot_ms}");
    }
}

#[test]
fn test_warm_table_takes_its_full_rate_from_the_first_second() {
    let arguments = "scale --nodes 60 --leaves-per-node 1 --write-rate 1 --split-write-rate 500 --slow-machine-percent 0 \
        --slow-connection-percent 0 --start-seconds 2 --load-seconds 2 --surges warm-table --surge-write-rate 250 \
        --surge-item-bytes 200 --surge-seconds 2 \
        --skip inspection,controller-down,partial-partition,machine-loss,overload,zone-loss,cold-start";
    let report = run_scale(ScaleOptions::parse_from(arguments.split(' ')), |line| println!("{line}"));
    assert_eq!(report.failure, None);
    for name in ["milliseconds until a surge was spread", "failed during a surge"] {
        assert_eq!(report.counters.get(name).copied().unwrap_or(0), 0, "name={name}");
    }
}

/// Each gateway uses each group only once in 24 s, so it must learn of the outage without trying the group.
#[test]
fn test_p99_returns_three_seconds_after_a_zone_goes_silent() {
    let arguments = "scale --nodes 201 --leaves-per-node 20 --write-rate 4 --frame-cost-us 20 --slow-machine-percent 0 \
        --slow-connection-percent 0 --start-seconds 3 --load-seconds 50 --report-seconds 1 \
        --skip inspection,controller-down,partial-partition,machine-loss,overload,cold-start";
    let (sender, receiver) = std::sync::mpsc::channel();
    let report =
        run_scale(ScaleOptions::parse_from(arguments.split(' ')), move |line| sender.send(line.to_owned()).unwrap());
    assert_eq!(report.failure, None);
    let lines = Vec::from_iter(receiver.try_iter());
    let parse_p99_ms = |line: &String| line.split_once("p99_ms=")?.1.split(' ').next()?.parse::<u32>().ok();
    let outage_index = lines.iter().position(|line| line.ends_with("== zone down")).unwrap();
    let earlier_ms = parse_p99_ms(&lines[outage_index - 1]).unwrap();
    let outage_ms = Vec::from_iter(lines[outage_index + 1..].iter().map_while(parse_p99_ms));
    assert_eq!(outage_ms.len(), 15);
    assert!(outage_ms[3..].iter().all(|&ms| ms <= 2 * earlier_ms), "earlier_ms={earlier_ms}, outage_ms={outage_ms:?}");
}
