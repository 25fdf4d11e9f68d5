"""Offers `purlane --variant new-keys` to three nodes with direct I/O, each of which holds far more data than memory.

It reports each step and each fault. A latency is p50/p99/p99.9 in milliseconds, and `second_p99` is the median and the
worst p99 of single seconds. Sizes are those of the largest node. Rates and waits are the sums of all nodes.
"""

import argparse
import shutil
import time

from cluster import (
    MIB,
    Cluster,
    Summary,
    create_parser,
    run_periodically,
    select_seconds,
    sleep_until,
    start_cluster,
    wait_until,
)
from node_samples import Sampler, Values
from purlane import describe_latencies, describe_seconds

WAIT_NAMES = ["cold_read", "log_sync", "log_stall", "checkpoint_stall", "compaction_stall", "cpu_queue", "cpu_steal"]
WRITER_NAMES = ["log", "checkpoint", "compaction"]
SIZE_NAMES = ["rss", "peak_rss", "cache", "disk_used", "directory"]

Interval = tuple[str, float, float]


def restart_nodes(cluster: Cluster) -> str:
    start_seconds = []
    for node in cluster.nodes:
        node.stop_process()
        node.start_process()
        start_seconds.append(round(wait_until(node.read_health, "the restart"), 1))
        cluster.wait_until_replicated(timeout_seconds=1800)
        time.sleep(cluster.options.restart_pause)
    return f"rolling restart, ready after {start_seconds} s"


def replace_disk(cluster: Cluster) -> str:
    node = cluster.nodes[-1]
    node.kill_process()
    lost_directory = node.data_directory.rename(cluster.directory / "lost")
    node.start_process()
    started_at = time.monotonic()
    # Freeing all blocks at once would stall the other nodes, which share the disk.
    for path in lost_directory.glob("store/*"):
        size_bytes = path.stat().st_size
        path.unlink()
        time.sleep(size_bytes / (500 * MIB))
    shutil.rmtree(lost_directory)
    cluster.wait_until_replicated(timeout_seconds=1800)
    return f"replaced disk, replicated after {time.monotonic() - started_at:.0f} s"


def inject_faults(cluster: Cluster, start_time: float) -> list[Interval]:
    intervals = []
    for offset, inject_fault in [
        (cluster.options.restart_at, restart_nodes),
        (cluster.options.replace_at, replace_disk),
    ]:
        if offset is not None:
            sleep_until(start_time + offset)
            fault_time = time.time()
            intervals.append((inject_fault(cluster), fault_time - 1, time.time()))
    return intervals


def format_values(values: dict[str, float], digit_count: int = 0) -> str:
    return " ".join(f"{name}={value:.{digit_count}f}" for name, value in values.items() if round(value, digit_count))


def select_threads(rates: Values, prefix: str, unit: float = 1) -> dict[str, float]:
    threads = {name.removeprefix(prefix): rates[name] / unit for name in sorted(rates) if name.startswith(prefix)}
    return {"all": sum(threads.values()), **threads}


def print_resources(sampler: Sampler, start_time: float, end_time: float) -> None:
    rates, maximums = sampler.summarize_interval(start_time, end_time)
    print("  cores:", format_values(select_threads(rates, "cpu:"), 2))
    print("  waits, ms/s:", format_values({name: rates[f"{name}_milliseconds_total"] for name in WAIT_NAMES}))
    print(
        "  written MiB/s:", format_values({name: rates[f"{name}_written_bytes_total"] / MIB for name in WRITER_NAMES})
    )
    print("  read MiB/s:", format_values(select_threads(rates, "read:", MIB)))
    cold_scan_rate = rates["store_scans_total"] - rates["store_cached_scans_total"]
    print(f"  prefetches/s={rates['store_prefetches_total']:.0f} uncached_scans/s={cold_scan_rate:.0f}", end=" ")
    print(f"migrations/s={rates['migrations_total']:.2f} sorted_runs={maximums['store_sorted_runs']:.0f}")
    print("  MiB:", format_values({name: maximums[f"{name}_bytes"] / MIB for name in SIZE_NAMES}))


def build_workload(cluster: Cluster) -> str:
    return f"purlane --variant=new-keys --cache-directory={cluster.directory}"


def fill_table(cluster: Cluster) -> None:
    size_mib = round(cluster.options.ratio * cluster.options.memory_mib)
    cluster.run_bench(f"{build_workload(cluster)} --size={size_mib}MB --phases=create,fill")


def measure_run(cluster: Cluster, sampler: Sampler, phases: str = "run,verify") -> Summary:
    options, start_time = cluster.options, int(time.time()) + 5
    write_rates = ",".join([options.write_rates] * options.repeat_count)
    schedule = f"--start-at={start_time} --warmup={options.warmup} --duration={options.duration}"
    with run_periodically(sampler.sample_nodes, 1):
        bench = cluster.start_bench(
            f"{build_workload(cluster)} --phases={phases} --write-rate={write_rates} {schedule}"
        )
        faults = inject_faults(cluster, start_time + options.warmup)
        summary = cluster.finish_bench(bench)
    for index, step in enumerate(summary["steps"]):
        step_time = start_time + options.warmup + index * options.duration
        seconds = select_seconds(summary, step_time, step_time + options.duration)
        print(f"step {index + 1}: {describe_latencies(step)} {describe_seconds(seconds)}")
        print_resources(sampler, step_time, step_time + options.duration)
    for label, fault_time, end_time in faults:
        print(f"{label}: {describe_seconds(select_seconds(summary, fault_time, end_time))}")
        print_resources(sampler, fault_time, end_time)
    data_mib = sum(leaf["size_bytes"] for leaf in cluster.list_leaves("purlane")) // MIB
    failed_count = sum(second["failed_count"] for second in summary["timeline"])
    print(f"verified={summary['verified']} failed={failed_count} data_mib={data_mib}")
    return summary


def create_large_data_parser() -> argparse.ArgumentParser:
    parser = create_parser(__doc__, memory_mib=1024)
    parser.set_defaults(direct_io=True)
    parser.add_argument("--ratio", type=float, default=10, help="data for each byte of --memory-mib")
    parser.add_argument("--write-rates", default="18000", help="item writes/s of each step")
    parser.add_argument("--repeat-count", type=int, default=1, help="repetitions of the steps")
    parser.add_argument("--warmup", type=int, default=30, help="seconds before the first step")
    parser.add_argument("--duration", type=int, default=900, help="seconds of each step")
    parser.add_argument("--restart-at", type=int, help="second of the steps at which a rolling restart begins")
    parser.add_argument("--restart-pause", type=int, default=10, help="seconds after each node of that restart")
    parser.add_argument("--replace-at", type=int, help="later second at which a node is killed and loses its disk")
    return parser


if __name__ == "__main__":
    with start_cluster(create_large_data_parser().parse_args()) as new_cluster:
        fill_table(new_cluster)
        measure_run(new_cluster, Sampler(new_cluster.nodes))
