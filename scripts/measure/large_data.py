"""Runs `purlane` on more data than the nodes' memory, then restarts one node and rebuilds another under load."""

import shutil
import time
from contextlib import nullcontext

from cluster import (
    MIB,
    Cluster,
    Node,
    Summary,
    create_parser,
    select_seconds,
    sleep_until,
    start_cluster,
    wait_until,
)
from page_cache import PageCacheLimiter, limit_page_cache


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
    if options.direct_io:
        options.page_cache_mib = 0
    size_mib = round(options.ratio * (options.memory_mib + options.page_cache_mib))
    closed_loop = f"--concurrency=512 --warmup=10 --duration={options.duration}"
    with start_cluster(options) as cluster:
        small_run = cluster.run_bench(f"purlane --tables=small --size={options.memory_mib // 4}MB {closed_loop}")
        print(f"{options.memory_mib // 4} MiB of data: {describe_run(small_run)}")
        with nullcontext() if options.direct_io else limit_page_cache(cluster, options.page_cache_mib):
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
