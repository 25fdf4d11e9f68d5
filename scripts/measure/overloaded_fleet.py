"""Overloads hundreds of nodes on one machine, kills 2% of them, and reports the age of the oldest intent.

Ten nodes count as a machine. The nodes of one machine run at a lower priority, so that they fall behind, and those of
others in the same zone are killed for good. Each node needs about 80 MiB and 26 threads.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import (
    Cluster,
    Node,
    Summary,
    Topology,
    create_parser,
    pin_command,
    run_periodically,
    sleep_until,
    start_cluster,
)
from node_process import build_address_flags

NODES_PER_MACHINE = 10
ZONE_COUNT = 3
PLAYERS_PER_NODE = 10
SLOW_NICE_VALUE = 5
KILLED_FRACTION = 0.02
KILL_DELAY_SECONDS = 30
SAMPLE_INTERVAL_SECONDS = 5
SUMMARY_NAMES = ["item_writes_per_second", "failed_call_count", "dropped_count", "verified"]
NODE_ARGUMENTS = ["--threads=1", "--split-size=1MB", "--split-write-rate=100", "--split-read-rate=300"]


def add_nodes(cluster: Cluster) -> None:
    options = cluster.options
    ports = range(options.port, options.port + options.nodes)
    for index in range(options.nodes):
        machine_index = index // NODES_PER_MACHINE
        flags = {
            **build_address_flags(ports, index),
            "--join": build_address_flags(ports[:3], 0)["--join"],
            "--machine": f"machine-{machine_index}",
            "--zone": f"zone-{machine_index % ZONE_COUNT}",
            "--memory": f"{options.memory_mib}MB",
        }
        cluster.add_node(flags, NODE_ARGUMENTS, pin_command(options.server_cores))


def lower_priority(node: Node) -> None:
    for thread in Path(f"/proc/{node.process.pid}/task").iterdir():
        os.setpriority(os.PRIO_PROCESS, int(thread.name), SLOW_NICE_VALUE)


def read_oldest_intent_seconds(node: Node) -> float | None:
    """Returns `None` if the node does not answer in time."""
    try:
        return node.read_metric("oldest_intent_milliseconds") / 1000
    except OSError:
        return None


def measure_run(cluster: Cluster, options: argparse.Namespace) -> Summary:
    add_nodes(cluster)
    cluster.bootstrap_cluster()
    zone_nodes = [node for index, node in enumerate(cluster.nodes) if index // NODES_PER_MACHINE % ZONE_COUNT == 1]
    slow_nodes, victims = zone_nodes[:NODES_PER_MACHINE], zone_nodes[-int(options.nodes * KILLED_FRACTION) :]
    survivors = [node for node in cluster.nodes if node not in victims]
    cluster.run_bench(f"purlane --players={PLAYERS_PER_NODE * options.nodes} --phases=create,fill --setup-timeout=300")

    for node in slow_nodes:
        lower_priority(node)
    start_time = int(time.time()) + 20
    bench = cluster.start_bench(
        f"purlane --write-rate={options.write_rate * options.nodes} --duration={options.duration} "
        f"--start-at={start_time} --concurrency={options.concurrency * options.nodes} --setup-timeout=300"
    )
    readings: list[float | None] = []

    def sample_nodes() -> None:
        ages = list(executor.map(read_oldest_intent_seconds, survivors))
        readings.extend(ages)
        oldest_age = max(age or 0 for age in ages)
        print(f"second {time.time() - start_time:.0f}: oldest intent {oldest_age:.1f} s, unread {ages.count(None)}")

    sleep_until(start_time)
    with ThreadPoolExecutor(100) as executor, run_periodically(sample_nodes, SAMPLE_INTERVAL_SECONDS):
        sleep_until(start_time + KILL_DELAY_SECONDS)
        for node in victims:
            node.kill_process()
        summary = cluster.finish_bench(bench)
    return {
        "oldest_intent_seconds": max(age or 0 for age in readings),
        "missed_reading_count": readings.count(None),
        "reading_count": len(readings),
        **{f"get_item_{name}": summary["steps"][0]["classes"]["get_item"][name] for name in ["p50_ms", "p99_ms"]},
        **{name: summary[name] for name in SUMMARY_NAMES},
    }


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=352)
    parser.add_argument("--nodes", type=int, default=200, help="number of nodes, at least 100")
    parser.add_argument("--write-rate", type=int, default=40, help="offered item writes per second for each node")
    parser.add_argument("--concurrency", type=int, default=12, help="the most requests in flight for each node")
    parser.add_argument("--duration", type=int, default=120, help="seconds of load")
    options = parser.parse_args()
    with start_cluster(options, topology=Topology(node_count=0)) as cluster:
        print(json.dumps(measure_run(cluster, options)))


if __name__ == "__main__":
    run_measurement()
