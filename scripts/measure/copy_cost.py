"""Measures the CPU time of migrations and of the copy of replicas, on three idle nodes.

The first phase migrates one leaf after another. In the second, a node restarts with an empty directory.
Each result is the CPU time of all three processes for a GB of items, less what they use while idle.
With --direct-io and --size-mib above --memory-mib, the data is read from the disk.
"""

import argparse
import shutil
import time
from collections.abc import Callable

from cluster import MIB, Cluster, Summary, Topology, create_parser, print_runs, start_cluster, wait_until

PLAYERS_PER_MIB = 7
SAMPLE_SECONDS = 2
POLL_SECONDS = 0.5
MAX_IDLE_CORES = 0.15


def sum_cpu_seconds(cluster: Cluster) -> float:
    return sum(node.read_cpu_seconds() for node in cluster.nodes if node.is_started)


def wait_until_idle(cluster: Cluster) -> float:
    """Returns the cores that the nodes use, once their merges and migrations have ended."""
    while True:
        cpu_seconds = sum_cpu_seconds(cluster)
        time.sleep(SAMPLE_SECONDS)
        if (cores := (sum_cpu_seconds(cluster) - cpu_seconds) / SAMPLE_SECONDS) < MAX_IDLE_CORES:
            return cores


def measure_phase(cluster: Cluster, idle_cores: float, copy_items: Callable[[Cluster], int]) -> Summary:
    """`copy_items` returns the bytes that it has copied. The merges that follow it count too."""
    started_at, cpu_seconds = time.time(), sum_cpu_seconds(cluster)
    size_bytes = copy_items(cluster)
    duration_seconds = time.time() - started_at
    wait_until_idle(cluster)
    cpu_seconds = sum_cpu_seconds(cluster) - cpu_seconds - idle_cores * (time.time() - started_at)
    return {
        "size_mib": round(size_bytes / MIB),
        "seconds": round(duration_seconds, 1),
        "cpu_seconds_per_gb": round(cpu_seconds / size_bytes * 1e9, 1),
    }


def migrate_leaves(cluster: Cluster) -> int:
    size_bytes = 0
    for leaf in cluster.list_leaves("purlane")[:8]:
        if cluster.run_command("admin", "migrate", "purlane", str(leaf["id"])).returncode == 0:
            size_bytes += leaf["size_bytes"]
            while any("migrating_to" in other for other in cluster.list_leaves("purlane")):
                time.sleep(POLL_SECONDS)
    return size_bytes


def refill_last_node(cluster: Cluster) -> int:
    node = cluster.nodes[-1]
    shutil.rmtree(node.data_directory)
    node.start_process()
    size_bytes = int(cluster.query_json("status")["size_bytes"])
    wait_until(lambda: node.read_health() and node.read_metric("snapshots_installed_total"), "the first snapshot")
    cluster.wait_until_replicated()
    return size_bytes


def measure_run(options: argparse.Namespace) -> Summary:
    node_arguments = [] if options.small_leaves else ["--split-write-rate=100000000"]
    with start_cluster(options, node_arguments, Topology.divide_cores(options, 3)) as cluster:
        cluster.run_bench(f"purlane --players={options.size_mib * PLAYERS_PER_MIB} --phases=create,fill")
        idle_cores = wait_until_idle(cluster)
        migration = measure_phase(cluster, idle_cores, migrate_leaves)
        cluster.nodes[-1].kill_process()
        copy = measure_phase(cluster, idle_cores, refill_last_node)
        verified = cluster.run_bench("purlane --phases=verify")["verified"]
    return {"idle_cores": round(idle_cores, 2), "migration": migration, "copy": copy, "verified": verified}


def main() -> None:
    parser = create_parser(__doc__, memory_mib=256)
    parser.add_argument("--size-mib", type=int, default=900, help="of the items")
    parser.add_argument("--small-leaves", action="store_true", help="the fill splits leaves by their write rate too")
    print_runs(parser, measure_run)


if __name__ == "__main__":
    main()
