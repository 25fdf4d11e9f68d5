"""Leaves, routes and memory while many hash keys go viral one after another.

One range a minute for an hour is compressed into runs of a few seconds, with the default merge delay and record
lifetimes. The items of each range stay in the table. The target is that memory stops growing, and that leaves and
routes grow only with the data. `is_target_met` requires no error, every node within its --memory, and at least 4 MB for
each leaf and route at the end, which is half of the size up to which idle leaves move to merge.
"""

import argparse
import time
from collections import Counter

from cluster import Cluster, Summary, create_parser, create_table_name, print_runs, start_cluster

SAMPLE_COUNT = 6
MIN_MEAN_LEAF_MB = 4


def sample_cluster(cluster: Cluster, table_name: str) -> Summary:
    leaves = cluster.list_leaves(table_name)
    return {
        "table_mb": round(sum(leaf["size_bytes"] for leaf in leaves) / 2**20),
        "leaf_count": len(leaves),
        "route_count": round(max(node.read_metric("cached_routes") for node in cluster.nodes)),
        "peak_rss_mib": cluster.read_peak_rss_mib(),
    }


def measure_run(options: argparse.Namespace) -> Summary:
    table_name, samples = create_table_name(), {}
    command = f"viral --tables={table_name} --rate={options.rate} --duration={options.duration}"
    with start_cluster(options) as cluster:
        cluster.run_bench(f"purlane --tables={table_name} --players=400 --phases=create,fill")
        started_at, errors = time.monotonic(), Counter[str]()
        for range_count in range(1, options.ranges + 1):
            phases = "run,verify" if range_count == options.ranges else "run"
            summary = cluster.run_bench(f"{command} --phases={phases}")
            errors.update(summary["errors"]["by_type"])
            if range_count % max(1, options.ranges // SAMPLE_COUNT) == 0:
                samples[str(range_count)] = sample_cluster(cluster, table_name)
        seconds = round(time.monotonic() - started_at)
        time.sleep(options.idle_seconds)
        samples["idle"] = sample_cluster(cluster, table_name)
    idle = samples["idle"]
    has_merged = max(idle["leaf_count"], idle["route_count"]) * MIN_MEAN_LEAF_MB <= idle["table_mb"]
    return {
        "seconds": seconds,
        "by_range_count": samples,
        "errors": errors,
        "verified": summary["verified"],
        "is_target_met": has_merged and idle["peak_rss_mib"] <= options.memory_mib and not errors,
    }


def main() -> None:
    parser = create_parser(__doc__, memory_mib=512)
    parser.add_argument("--ranges", type=int, default=60, help="the number of viral hash keys")
    parser.add_argument("--duration", type=int, default=6, help="seconds of each")
    parser.add_argument("--rate", type=int, default=5_000, help="requests per second")
    parser.add_argument("--idle-seconds", type=int, default=420, help="the wait before the last sample")
    print_runs(parser, measure_run)


if __name__ == "__main__":
    main()
