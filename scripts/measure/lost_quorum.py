"""Kills or pauses two nodes of seven under light `purlane` traffic, and reports the share that is still answered.

Only the groups with a replica on both nodes lose their quorum. The generator has few connections, so requests that wait
for those groups would keep it from sending the others.
"""

import argparse
import itertools
import time
from collections import Counter

from cluster import (
    Summary,
    Topology,
    create_parser,
    print_runs,
    print_timeline,
    select_seconds,
    sleep_until,
    start_cluster,
)
from failover import FAULTS

NODE_COUNT = 7
OUTAGE_SECONDS = 20
REQUEST_RATE = 400
# The table spreads over the nodes only if its leaves reach their limits.
LIMITS = ["--split-size=1MB", "--split-write-rate=40", "--split-read-rate=120"]


def measure_run(options: argparse.Namespace) -> Summary:
    begin_fault, end_fault = FAULTS[options.fault]
    with start_cluster(options, LIMITS, Topology(node_count=NODE_COUNT)) as cluster:
        cluster.run_bench("purlane --players=500 --rate=4000 --duration=15")
        status = cluster.query_json("status")
        nodes = {node["id"]: cluster.nodes[cluster.endpoints.index(node["api_url"])] for node in status["nodes"]}
        members = {group["id"]: sorted(group["members"]) for group in status["groups"]}
        leaf_groups = [leaf["group_id"] for leaf in cluster.list_leaves("purlane")]
        pairs = Counter(pair for group_id in leaf_groups for pair in itertools.combinations(members[group_id], 2))
        victim_ids = min(pairs, key=lambda pair: abs(pairs[pair] / len(leaf_groups) - options.leaf_fraction))

        fault_time = int(time.time()) + 6
        return_time = fault_time + OUTAGE_SECONDS
        bench = cluster.start_bench(
            f"purlane --rate={REQUEST_RATE} --duration={OUTAGE_SECONDS + 7} --start-at={fault_time - 2} "
            "--concurrency=256"
        )
        for action, unix_time in [(begin_fault, fault_time), (end_fault, return_time)]:
            sleep_until(unix_time)
            for node_id in victim_ids:
                action(nodes[node_id])
        summary = cluster.finish_bench(bench)
    if options.timeline:
        print_timeline(summary, fault_time)
    answered_count = sum(second["answered_count"] for second in select_seconds(summary, fault_time, return_time))
    return {
        "unavailable_leaf_fraction": round(pairs[victim_ids] / len(leaf_groups), 2),
        "answered_fraction": round(answered_count / (REQUEST_RATE * OUTAGE_SECONDS), 2),
        "never_sent_count": summary["dropped_count"],
        "verified": summary["verified"],
    }


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=512)
    parser.add_argument("--fault", choices=FAULTS, default="crash", help="what happens to the two nodes")
    parser.add_argument("--leaf-fraction", type=float, default=0.2, help="the share of leaves to make unavailable")
    parser.add_argument("--timeline", action="store_true", help="print every second")
    print_runs(parser, measure_run)


if __name__ == "__main__":
    run_measurement()
