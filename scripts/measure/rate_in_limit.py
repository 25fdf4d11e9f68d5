"""Fills three nodes, and searches the highest rate of `purlane --variant new-keys` that is in limit.

The search measures the closed-loop peak, bisects the rates below it with short probes, and then offers the best one for
--duration. It lowers that rate until a run is in limit. The last line is a JSON summary of the last run, and its
`rate_per_core` is 0 if no run was in limit. Rates are item writes per second for each server core.
"""

import argparse
import json
import os
import sys
import time
from pathlib import Path

from cluster import MIB, Cluster, Summary, Topology, create_parser, parse_cores, sleep_until, start_cluster
from large_data import build_workload, print_resources
from node_samples import Sampler
from purlane import CLASS_GROUPS, describe_latencies

NODE_COUNT = 3
PEAK_CONCURRENCY = 768
# Of 48 item writes, 26 store an item of 2 KB. The others are deletions and small wallets.
BYTES_PER_ITEM_WRITE = 1100
MIN_PEAK_SHARE = 0.2
RATE_REDUCTION = 0.9
START_DELAY_SECONDS = 3
WARMUP_SECONDS = 3
COMPACTION_TIMEOUT_SECONDS = 60
IDLE_SECONDS = 2
MAX_IDLE_CORES = 0.2


def count_device_reads(directory: Path) -> int:
    """Returns the reads of the device of `directory`, by any process. A file system in memory has none."""
    device = directory.stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return int(statistics.read_text().split()[0]) if statistics.exists() else 0


def wait_for_compaction(cluster: Cluster) -> None:
    """Returns once the nodes are nearly idle, or at a timeout. The backlog of the fill is no part of the workload."""
    deadline = time.monotonic() + COMPACTION_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        cpu_seconds = sum(node.read_cpu_seconds() for node in cluster.nodes)
        time.sleep(IDLE_SECONDS)
        if sum(node.read_cpu_seconds() for node in cluster.nodes) - cpu_seconds < MAX_IDLE_CORES * IDLE_SECONDS:
            return


def measure_rate(cluster: Cluster, rate_per_core: float | None, duration_seconds: int) -> Summary:
    """Offers `rate_per_core`, or runs a closed loop if it is None. Prints and returns the results."""
    core_count = len(parse_cores(cluster.options.server_cores))
    load = f"--write-rate={rate_per_core * core_count:.0f}" if rate_per_core else f"--concurrency={PEAK_CONCURRENCY}"
    start_time = int(time.time()) + START_DELAY_SECONDS
    schedule = f"--start-at={start_time} --warmup={WARMUP_SECONDS} --duration={duration_seconds}"
    bench = cluster.start_bench(f"{build_workload(cluster)} --phases=run {load} {schedule}")
    sampler, sample_times, read_counts = Sampler(cluster.nodes), [], []
    for offset_seconds in [WARMUP_SECONDS, WARMUP_SECONDS + duration_seconds]:
        sleep_until(start_time + offset_seconds)
        sampler.sample_nodes()
        sample_times.append(time.time())
        read_counts.append(count_device_reads(cluster.directory))
    step = cluster.finish_bench(bench)["steps"][0]
    if any(name not in step["classes"] for names in CLASS_GROUPS.values() for name in names):
        sys.exit(f"only classes={list(step['classes'])} were answered within duration_seconds={duration_seconds}")
    rates, _ = sampler.summarize_interval(*sample_times)
    request_rate, write_rate = max(1, step["requests_per_second"]), max(1, step["item_writes_per_second"])
    cpu_rate = sum(rate for name, rate in rates.items() if name.startswith("cpu:"))
    result = {
        "served_per_core": round(write_rate / core_count),
        "within_limits": step["within_limits"],
        "duration_seconds": duration_seconds,
        "cpu_us_per_request": round(cpu_rate * 1e6 / request_rate, 1),
        "disk_reads_per_request": round((read_counts[1] - read_counts[0]) / duration_seconds / request_rate, 2),
        "write_amplification": round(rates["written_bytes"] / NODE_COUNT / write_rate / BYTES_PER_ITEM_WRITE, 1),
        **{
            f"{label}_p99_ms": round(max(step["classes"][name]["p99_ms"] for name in names), 1)
            for label, names in CLASS_GROUPS.items()
        },
        "failed_count": step["failed_call_count"] + step["dropped_count"],
        "sync_ms": round(rates["log_sync_milliseconds_total"] / max(1, rates["log_syncs_total"]), 2),
        "steal_ms_per_second": round(rates["cpu_steal_milliseconds_total"] / NODE_COUNT),
    }
    print(f"{describe_latencies(step)}\n  {json.dumps(result)}")
    print_resources(sampler, *sample_times)
    return result


def bisect_rates(cluster: Cluster, peak_rate: float) -> float:
    """Returns the highest rate whose probe was within the limits, or the lowest rate of the search."""
    lower_rate, upper_rate = MIN_PEAK_SHARE * peak_rate, peak_rate
    for _ in range(cluster.options.probe_count):
        rate = (lower_rate + upper_rate) / 2
        if measure_rate(cluster, rate, cluster.options.probe_duration)["within_limits"]:
            lower_rate = rate
        else:
            upper_rate = rate
    return lower_rate


def search_rate(cluster: Cluster) -> Summary:
    options = cluster.options
    # The closed loop also fills the caches, and makes the busy leaves split.
    peak = measure_rate(cluster, None, options.probe_duration)
    rate = options.rate_per_core or bisect_rates(cluster, peak["served_per_core"])
    for reduction_count in range(options.max_reductions + 1):
        result = measure_rate(cluster, rate * RATE_REDUCTION**reduction_count, options.duration)
        if result["within_limits"]:
            break
    return {
        "rate_per_core": result["served_per_core"] if result["within_limits"] else 0,
        **result,
        "peak_per_core": peak["served_per_core"],
        "peak_cpu_us_per_request": peak["cpu_us_per_request"],
    }


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__, memory_mib=1024)
    parser.set_defaults(client_cores="6-15", client_threads=6)
    parser.add_argument("--size-mib", type=int, default=10_240, help="data; beyond --memory-mib it implies --direct-io")
    parser.add_argument("--tls", action="store_true", help="the clients use https://")
    parser.add_argument("--rate-per-core", type=float, help="the first rate to run for --duration; no probe runs")
    parser.add_argument("--probe-count", type=int, default=4, help="steps of the bisection")
    parser.add_argument("--probe-duration", type=int, default=10, help="seconds of each probe and of the closed loop")
    parser.add_argument("--duration", type=int, default=60, help="seconds for which the rate must be in limit")
    parser.add_argument("--max-reductions", type=int, default=3, help="further runs, each a tenth slower")
    options = parser.parse_args()
    options.direct_io |= options.size_mib > options.memory_mib
    return options


def run_measurement() -> None:
    options = parse_options()
    with start_cluster(options, topology=Topology.divide_cores(options, NODE_COUNT)) as cluster:
        if options.client_cores:
            os.sched_setaffinity(0, parse_cores(options.client_cores))
        start_time = time.monotonic()
        cluster.run_bench(f"{build_workload(cluster)} --size={options.size_mib}MB --phases=create,fill")
        print(f"filled in {time.monotonic() - start_time:.0f} s")
        wait_for_compaction(cluster)
        summary = search_rate(cluster)
        summary["verified"] = cluster.run_bench(f"{build_workload(cluster)} --phases=verify")["verified"]
        summary["peak_rss_mib"] = cluster.read_peak_rss_mib()
        data_bytes = sum(leaf["size_bytes"] for leaf in cluster.list_leaves("purlane"))
        summary["data_to_memory"] = round(data_bytes / MIB / options.memory_mib, 1)
    print(json.dumps(summary))


if __name__ == "__main__":
    run_measurement()
