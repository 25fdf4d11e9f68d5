"""Runs `purlane` on more data than the nodes' memory, then restarts one node and rebuilds another under load.

The page cache is limited without privileges: table files are evicted in turn while a node has too much of them cached.
"""

import os
import shutil
import subprocess
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

from cluster import (
    MIB,
    Cluster,
    Node,
    Summary,
    create_parser,
    run_periodically,
    select_seconds,
    sleep_until,
    start_cluster,
    wait_until,
)

EVICTION_INTERVAL_SECONDS = 0.25


class PageCacheLimiter:
    """Keeps the cached part of one node's table files below `limit_bytes`."""

    def __init__(self, node: Node, limit_bytes: int) -> None:
        self.directory, self.limit_bytes = node.data_directory / "store", limit_bytes
        self.eviction_order: deque[str] = deque()

    def read_cached_sizes(self) -> dict[str, int]:
        paths: list[Path] = []
        with suppress(FileNotFoundError):
            paths = sorted(self.directory.glob("*.sst"))
        command = ["fincore", "--bytes", "--raw", "--noheadings", "--output=RES,FILE", *map(str, paths)]
        # Compaction removes files at any time, so the exit status means nothing.
        lines = subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()
        return {path: int(size_bytes) for size_bytes, path in map(str.split, lines)}

    def evict_excess(self) -> None:
        cached_sizes = self.read_cached_sizes()
        self.eviction_order = deque(path for path in self.eviction_order if path in cached_sizes)
        self.eviction_order.extend(sorted(cached_sizes.keys() - set(self.eviction_order)))
        excess_bytes = sum(cached_sizes.values()) - self.limit_bytes
        while excess_bytes > 0:
            path = self.eviction_order[0]
            self.eviction_order.rotate(-1)
            excess_bytes -= cached_sizes[path]
            with suppress(FileNotFoundError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def describe_run(summary: Summary) -> str:
    classes = summary["steps"][0]["classes"]
    latencies = ", ".join(f"{name} {classes[name]['p99_ms']:.1f}" for name in ["get_item", "put_item", "query"])
    return (
        f"{summary['item_writes_per_second']:.0f} item writes/s, p99 ms: {latencies}; "
        f"failed {summary['failed_call_count'] + summary['dropped_count']}"
    )


def measure_restart(cluster: Cluster, node: Node) -> None:
    node.kill_process()
    PageCacheLimiter(node, 0).evict_excess()
    node.start_process()
    print(f"restart with an empty page cache: ready after {wait_until(node.read_health, 'the restart'):.1f} s")
    cluster.wait_until_replicated()


def measure_rebuild(cluster: Cluster, node: Node, write_rate: float) -> None:
    start_time, duration_seconds = int(time.time()) + 5, cluster.options.rebuild_seconds
    arguments = f"--write-rate={write_rate:.0f} --duration={duration_seconds} --start-at={start_time}"
    # A run on the large table would first read all of it. Both tables are in the same groups.
    bench = cluster.start_bench(f"purlane --tables=small {arguments}")
    sleep_until(start_time + 5)
    node.kill_process()
    shutil.rmtree(node.data_directory)
    node.start_process()
    rebuild_seconds = cluster.wait_until_replicated(timeout_seconds=2 * duration_seconds)
    size_mib = node.read_metric("disk_used_bytes") / MIB
    summary = cluster.finish_bench(bench)
    medians = [second["p50_ms"] for second in select_seconds(summary, start_time + 7, start_time + 5 + rebuild_seconds)]
    print(f"rebuild of {size_mib:.0f} MiB: {rebuild_seconds:.0f} s, worst second's p50 {max(medians):.1f} ms")
    print(f"  beside {describe_run(summary)}, verified {summary['verified']}")


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=512)
    parser.add_argument("--page-cache-mib", type=int, default=256, help="cached table files of each node")
    parser.add_argument("--ratio", type=float, default=4, help="data for each byte of --memory and page cache")
    parser.add_argument("--duration", type=int, default=60, help="seconds of each run")
    parser.add_argument("--rebuild-seconds", type=int, default=90, help="load beside the rebuild; 0 skips it")
    options = parser.parse_args()
    size_mib = round(options.ratio * (options.memory_mib + options.page_cache_mib))
    closed_loop = f"--concurrency=512 --warmup=10 --duration={options.duration}"
    with start_cluster(options) as cluster:
        small_run = cluster.run_bench(f"purlane --tables=small --size={options.memory_mib // 4}MB {closed_loop}")
        print(f"{options.memory_mib // 4} MiB of data: {describe_run(small_run)}")
        limiters = [PageCacheLimiter(node, options.page_cache_mib * MIB) for node in cluster.nodes]

        def evict_excess() -> None:
            for limiter in limiters:
                limiter.evict_excess()

        with run_periodically(evict_excess, EVICTION_INTERVAL_SECONDS):
            large_run = cluster.run_bench(f"purlane --tables=large --size={size_mib}MB {closed_loop}")
            write_rate = large_run["item_writes_per_second"]
            print(f"{size_mib} MiB of data: {describe_run(large_run)}, verified {large_run['verified']}")
            print(f"  {write_rate / small_run['item_writes_per_second']:.0%} of the rate in memory")
            print(f"  peak RSS {cluster.read_peak_rss_mib()} of {options.memory_mib} MiB")
            measure_restart(cluster, cluster.nodes[1])
            if options.rebuild_seconds:
                measure_rebuild(cluster, cluster.nodes[2], write_rate / 3)
                print(f"  peak RSS {cluster.read_peak_rss_mib()} of {options.memory_mib} MiB")


if __name__ == "__main__":
    run_measurement()
