"""Offers `purlane` at each of several rates to a new cluster, and reports the latencies and the servers' CPU.

A latency is p50/p99/p99.9 in milliseconds. `second_p99` is the median and the worst p99 of single seconds.
"""

import json
import time
from collections import Counter
from contextlib import nullcontext, suppress
from pathlib import Path

from cluster import MIB, Cluster, Summary, Topology, create_parser, run_periodically, start_cluster
from page_cache import limit_page_cache

CLASS_GROUPS = {
    "get": ["get_item"],
    "write": ["update_item", "put_item", "delete_item"],
    "transaction": ["transact_write", "transact_get"],
    "query": ["query"],
}

CpuSample = tuple[float, Counter[str]]


def read_cpu_sample(cluster: Cluster) -> CpuSample:
    """Returns the Unix time, and the CPU nanoseconds of all nodes' threads by their name."""
    totals: Counter[str] = Counter()
    for node in cluster.nodes:
        for thread in Path(f"/proc/{node.process.pid}/task").iterdir():
            with suppress(OSError):
                totals[(thread / "comm").read_text().strip()] += int((thread / "schedstat").read_text().split()[0])
    return time.time(), totals


def describe_cpu(samples: list[CpuSample]) -> str:
    (start_time, first_totals), (end_time, last_totals) = samples[0], samples[-1]
    cores = {name: total / 1e9 / (end_time - start_time) for name, total in (last_totals - first_totals).items()}
    shares = ",".join(f"{name}:{share:.2f}" for name, share in sorted(cores.items()) if share >= 0.03)
    return f"cores={sum(cores.values()):.2f} ({shares})"


def describe_latencies(step: Summary) -> str:
    fields = [f"{step['item_writes_per_second']:.0f}/s", f"in_limit={step['in_limit']}"]
    fields.append(f"failed={step['failed_call_count'] + step['dropped_count']}")
    for label, names in CLASS_GROUPS.items():
        latencies = [max(step["classes"][name][key] for name in names) for key in ["p50_ms", "p99_ms", "p999_ms"]]
        fields.append(f"{label}=" + "/".join(f"{latency:.1f}" for latency in latencies))
    return " ".join(fields)


def describe_seconds(seconds: list[Summary]) -> str:
    p99s = sorted(second["p99_ms"] for second in seconds)
    return f"second_p99={p99s[len(p99s) // 2]:.1f}/{p99s[-1]:.0f}"


def describe_step(step: Summary, seconds: list[Summary], samples: list[CpuSample]) -> str:
    fields = [describe_latencies(step), describe_seconds(seconds)]
    start_time, end_time = seconds[0]["unix_time"], seconds[-1]["unix_time"] + 1
    return " ".join([*fields, describe_cpu([sample for sample in samples if start_time <= sample[0] <= end_time])])


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=4096)
    parser.set_defaults(client_cores="6-15", client_threads=6)
    parser.add_argument("--write-rates", default="30000", help="item writes/s of each step; empty for a closed loop")
    parser.add_argument("--concurrency", type=int, default=768, help="clients of a closed loop")
    parser.add_argument("--players", type=int, default=10_000, help="each has about 140 KB of items")
    parser.add_argument("--new-keys", action="store_true", help="never reuse a sort key")
    parser.add_argument("--page-cache-mib", type=int, help="cached table files of each node; unlimited if absent")
    parser.add_argument("--warmup", type=int, default=10, help="seconds before the first step")
    parser.add_argument("--duration", type=int, default=60, help="seconds of each step")
    parser.add_argument("--summary-file", type=Path, help="receives the benchmark's summary, for plot_latency.py")
    options = parser.parse_args()
    load = f"--write-rate={options.write_rates}" if options.write_rates else f"--concurrency={options.concurrency}"
    if options.new_keys:
        load += " --variant=new-keys"
    samples: list[CpuSample] = []
    with (
        start_cluster(options, topology=Topology.divide_cores(options, node_count=3)) as cluster,
        run_periodically(lambda: samples.append(read_cpu_sample(cluster)), 1),
        limit_page_cache(cluster, options.page_cache_mib) if options.page_cache_mib else nullcontext(),
    ):
        schedule = f"--warmup={options.warmup} --duration={options.duration}"
        summary = cluster.run_bench(f"purlane --players={options.players} {load} {schedule}")
        peak_rss_mib = cluster.read_peak_rss_mib()
        data_mib = sum(leaf["size_bytes"] for leaf in cluster.list_leaves("purlane")) // MIB
    for index, step in enumerate(summary["steps"]):
        seconds = summary["timeline"][options.warmup + index * options.duration :][: options.duration]
        print(describe_step(step, seconds, samples))
    print(f"verified={summary['verified']} peak_rss_mib={peak_rss_mib} data_mib={data_mib}")
    if options.summary_file:
        options.summary_file.write_text(json.dumps(summary) + "\n")


if __name__ == "__main__":
    run_measurement()
