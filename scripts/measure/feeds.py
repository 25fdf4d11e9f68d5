"""Runs `purlane` with each kind of index and stream in turn, on one table of three nodes.

Each kind is added to the idle table, which times the backfill of an index. It then gets a step at a fixed rate, with
consistent queries of the index or a consumer of the stream, and a step in a closed loop without either.
"""

import argparse
import time

from client import RawClient
from cluster import MIB, Cluster, Summary, Topology, create_parser, print_runs, run_periodically, start_cluster
from purlane import CpuSample, read_cpu_sample

WARMUP_SECONDS = 3
SAMPLE_INTERVAL_SECONDS = 0.1
TABLE = {"TableName": "purlane"}
# The flags that create each kind, and those that also read it.
KIND_FLAGS = {
    "none": ("", ""),
    "index-keys": ("--index=keys-only", "--index=keys-only --index-reads=consistent"),
    "index-all": ("--index=all", "--index=all --index-reads=consistent"),
    "stream-keys": ("--stream=keys-only", "--stream=keys-only"),
    "stream-images": ("--stream=both-images", "--stream=both-images"),
}


def select_percentiles(latencies: Summary) -> list[float]:
    return [round(latencies[name], 1) for name in ("p50_ms", "p99_ms")]


def measure_step(cluster: Cluster, flags: str) -> Summary:
    samples: list[tuple[CpuSample, float]] = []

    def take_sample() -> None:
        lag_ms = max(node.read_metric("index_lag_milliseconds") for node in cluster.nodes)
        samples.append((read_cpu_sample(cluster), lag_ms))

    schedule = f"--warmup={WARMUP_SECONDS} --duration={cluster.options.duration}"
    cache = f"--cache-directory={cluster.directory / 'slots'}"
    with run_periodically(take_sample, SAMPLE_INTERVAL_SECONDS):
        summary = cluster.run_bench(f"purlane --variant=new-keys --phases=run {flags} {schedule} {cache}")
    start_time = summary["timeline"][0]["unix_time"] + WARMUP_SECONDS
    samples = [sample for sample in samples if 0 <= sample[0][0] - start_time <= cluster.options.duration]
    (first_time, first_totals), (last_time, last_totals) = samples[0][0], samples[-1][0]
    step = summary["steps"][0]
    write_rate = step["item_writes_per_second"]
    result = {
        "item_writes_per_second": round(write_rate),
        "cpu_us_per_write": round((last_totals - first_totals).total() / 1e3 / (last_time - first_time) / write_rate),
        "failed_count": step["failed_call_count"] + step["dropped_count"],
        "put_p50_p99_ms": select_percentiles(step["classes"]["put_item"]),
    }
    if "index_query" in step["classes"]:
        result["query_p50_p99_ms"] = select_percentiles(step["classes"]["index_query"])
        result["index_lag_p99_ms"] = sorted(lag_ms for _, lag_ms in samples)[len(samples) * 99 // 100]
    if summary["stream"]:
        result["stream_lag_p50_p99_ms"] = select_percentiles(summary["stream"]["lag"])
    return result


def delete_feeds(cluster: Cluster) -> None:
    client = RawClient(cluster.endpoints[0])
    description = client.call_operation("DescribeTable", TABLE)["Table"]
    for index in description.get("GlobalSecondaryIndexes", []):
        updates = [{"Delete": {"IndexName": index["IndexName"]}}]
        client.call_operation("UpdateTable", {**TABLE, "GlobalSecondaryIndexUpdates": updates})
    if description.get("StreamSpecification", {}).get("StreamEnabled"):
        client.call_operation("UpdateTable", {**TABLE, "StreamSpecification": {"StreamEnabled": False}})
        cluster.query_json("admin", "delete-streams", TABLE["TableName"])


def measure_kind(cluster: Cluster, kind: str, data_bytes: int) -> Summary:
    create_flags, read_flags = KIND_FLAGS[kind]
    start_time, first_totals = read_cpu_sample(cluster)
    cluster.run_bench(f"purlane --phases=create {create_flags}")
    end_time, last_totals = read_cpu_sample(cluster)
    result: Summary = {
        "fixed_rate": measure_step(cluster, f"--write-rate={cluster.options.write_rate} {read_flags}"),
        "closed_loop": measure_step(cluster, f"--concurrency={cluster.options.concurrency}"),
    }
    if kind.startswith("index"):
        result["backfill_mb_per_node_second"] = round(
            data_bytes / 1e6 / (end_time - start_time) / len(cluster.nodes), 1
        )
        result["backfill_cpu_seconds_per_gb"] = round((last_totals - first_totals).total() / data_bytes, 1)
    delete_feeds(cluster)
    return result


def measure_run(options: argparse.Namespace) -> Summary:
    with start_cluster(options, topology=Topology.divide_cores(options, node_count=3)) as cluster:
        cluster.run_bench(f"purlane --size={options.size_mib}MB --phases=create,fill")
        data_bytes = sum(leaf["size_bytes"] for leaf in cluster.list_leaves(TABLE["TableName"]))
        result: Summary = {"data_mib": data_bytes // MIB}
        for kind in options.kinds.split(","):
            time.sleep(options.settle_seconds)
            result[kind] = measure_kind(cluster, kind, data_bytes)
        return result | {"verified": cluster.run_bench("purlane --phases=verify")["verified"]}


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--kinds", default=",".join(KIND_FLAGS), help="the kinds to measure, in this order")
    parser.add_argument("--size-mib", type=int, default=100, help="the size of the table")
    parser.add_argument("--write-rate", type=int, default=6_000, help="item writes/s of the first step")
    parser.add_argument("--concurrency", type=int, default=256, help="clients of the closed loop")
    parser.add_argument("--duration", type=int, default=10, help="seconds of each step")
    parser.add_argument("--settle-seconds", type=int, default=5, help="idle time before each kind, for merges")
    print_runs(parser, measure_run)
