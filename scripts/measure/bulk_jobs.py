"""Runs bulk jobs beside `purlane`, one after another, on nodes with one core each.

Each job runs for --job-seconds, and a pause follows it. The result has the latencies of the game beside
each job, the rate of that job, the idle time of the cores, and the share of them that each kind of thread took.
With --rate=0 the jobs run without the game, which gives their highest rates.

| Job | Work |
| --- | --- |
| `none` | Nothing, as a control |
| `scan-N` | A parallel Scan of the game's table in N segments, repeated |
| `load-N` | BatchWriteItem into a new table, by N clients |
| `expiry-N` | Inserts N items/s of 1 KB that expire after 2 s, and counts those that remain |
| `base` | Starts a backup, and waits for its first restore point |
| `backfill` | Creates an index of the game's table, and waits until it is active |
| `restore` | Restores that backup under other names |
| `migrate` | Migrates one leaf of the game's table after another |
| `drain` | Drains the last node, whose replicas are copied |
| `grow` | Doubles the number of nodes on the same cores |
"""

import argparse
import json
import os
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from client import Document, RawClient, create_table
from cluster import (
    MIB,
    Cluster,
    Node,
    Summary,
    Topology,
    create_parser,
    create_table_name,
    parse_cores,
    pin_command,
    print_runs,
    select_node_cores,
    select_seconds,
    sleep_until,
    start_cluster,
)
from node_process import build_address_flags

BATCH_ITEM_COUNT = 25
INSERTER_COUNT = 32
ITEM_LIFETIME_SECONDS = 2
POLL_SECONDS = 0.2


def run_clients(cluster: Cluster, client_count: int, run_client: Callable[[RawClient, int], int]) -> int:
    """Returns the sum of the results of `run_client`, which gets a connection and an index."""
    clients = [RawClient(cluster.endpoints[index % len(cluster.endpoints)]) for index in range(client_count)]
    with ThreadPoolExecutor(client_count) as executor:
        return sum(executor.map(run_client, clients, range(client_count)))


def find_member(body: bytes, name: str) -> Document | int | None:
    """Returns a member near the end of a large response, whose items would take too long to decode."""
    offset = body.rfind(f'"{name}":'.encode(), -2_000)
    return None if offset < 0 else json.JSONDecoder().raw_decode(body[offset + len(name) + 3 :].decode())[0]


def measure_duration(is_finished: Callable[[], object], end_time: float) -> Summary:
    """Returns the seconds until `is_finished` holds, or None if `end_time` comes first."""
    started_at = time.time()
    while not is_finished():
        if time.time() >= end_time:
            return {"job_seconds": None}
        time.sleep(POLL_SECONDS)
    return {"job_seconds": round(time.time() - started_at, 1)}


def run_scan(cluster: Cluster, segment_count: int, end_time: float) -> Summary:
    def scan_segment(client: RawClient, segment: int) -> int:
        item_count, start_key = 0, None
        while time.time() < end_time:
            parameters: Document = {"TableName": "purlane", "Segment": segment, "TotalSegments": segment_count}
            parameters |= {"ExclusiveStartKey": start_key} if start_key else {}
            status, body = client.send_signed_request(*client.sign_request("Scan", parameters))
            if status == 200 and isinstance(page_item_count := find_member(body, "ScannedCount"), int):
                item_count, start_key = item_count + page_item_count, find_member(body, "LastEvaluatedKey")
        return item_count

    started_at = time.time()
    item_count = run_clients(cluster, segment_count, scan_segment)
    return {"items_per_second": round(item_count / (time.time() - started_at))}


def run_load(cluster: Cluster, client_count: int, end_time: float) -> Summary:
    options = cluster.options
    command = [*pin_command(options.client_cores), options.bench_binary or options.binary, "bench", "load"]
    command += [f"--tables={create_table_name()}", "--size=4GB", f"--duration={round(end_time - time.time())}"]
    command += [f"--concurrency={client_count}", "--threads=1", "--phases=create,run", *cluster.credential_flags]
    command += ["--endpoints=" + ",".join(cluster.endpoints)]
    summary = json.loads(subprocess.run(command, capture_output=True, check=False).stdout.splitlines()[-1])
    return {"items_per_second": round(summary["item_writes_per_second"]), "job_failed": summary["failed_call_count"]}


def run_expiry(cluster: Cluster, item_rate: int, end_time: float) -> Summary:
    table_name, started_at = create_table_name(), time.time()
    admin_client = RawClient(cluster.endpoints[0])
    create_table(admin_client, table_name)
    specification = {"Enabled": True, "AttributeName": "expires_at"}
    admin_client.call_operation("UpdateTimeToLive", {"TableName": table_name, "TimeToLiveSpecification": specification})

    def insert_items(client: RawClient, client_index: int) -> int:
        item_count = 0
        while time.time() < end_time:
            expires_at = {"N": str(int(time.time()) + ITEM_LIFETIME_SECONDS)}
            item = {"sk": {"N": "0"}, "expires_at": expires_at, "data": {"S": "x" * 1_000}}
            keys = ({"S": f"{client_index}-{item_count + index}"} for index in range(BATCH_ITEM_COUNT))
            requests = [{"PutRequest": {"Item": {"pk": key, **item}}} for key in keys]
            status, response = client.send_request("BatchWriteItem", {"RequestItems": {table_name: requests}})
            if status == 200:
                item_count += BATCH_ITEM_COUNT - len(response["UnprocessedItems"].get(table_name, []))
            sleep_until(started_at + (item_count + client_index) * INSERTER_COUNT / item_rate)
        return item_count

    inserted_count = run_clients(cluster, INSERTER_COUNT, insert_items)
    duration_seconds = time.time() - started_at
    remaining_count = admin_client.call_operation("DescribeTable", {"TableName": table_name})["Table"]["ItemCount"]
    return {
        "items_per_second": round(inserted_count / duration_seconds),
        "deletions_per_second": round((inserted_count - remaining_count) / duration_seconds),
        "remaining_count": remaining_count,
    }


def run_base_scan(cluster: Cluster, _: int, end_time: float) -> Summary:
    (cluster.directory / "backup").mkdir()
    cluster.query_json("backup", "start", f"--destination=file://{cluster.directory}/backup", "--retention=1d")
    return measure_duration(lambda: cluster.query_json("backup", "status")["latest_restorable_time"], end_time)


def run_backfill(cluster: Cluster, _: int, end_time: float) -> Summary:
    client = RawClient(cluster.endpoints[0])

    def describe_table() -> Document:
        return dict(client.call_operation("DescribeTable", {"TableName": "purlane"})["Table"])

    size_bytes = describe_table()["TableSizeBytes"]
    index = {
        "IndexName": "by-slot",
        "KeySchema": [{"AttributeName": "sk", "KeyType": "HASH"}, {"AttributeName": "pk", "KeyType": "RANGE"}],
        "Projection": {"ProjectionType": "ALL"},
    }
    attributes = [{"AttributeName": name, "AttributeType": "S"} for name in ("pk", "sk")]
    update = {"AttributeDefinitions": attributes, "GlobalSecondaryIndexUpdates": [{"Create": index}]}
    client.call_operation("UpdateTable", {"TableName": "purlane", **update})
    result = measure_duration(
        lambda: describe_table()["GlobalSecondaryIndexes"][0]["IndexStatus"] == "ACTIVE", end_time
    )
    return {**result, "table_mib": round(size_bytes / MIB)}


def run_restore(cluster: Cluster, _: int, _end_time: float) -> Summary:
    started_at = time.time()
    flags = [f"--source=file://{cluster.directory}/backup", "--table-suffix=-restored", "--allow-unordered"]
    result = cluster.run_command("restore", *flags)
    return {"job_seconds": round(time.time() - started_at, 1), "exit_status": result.returncode}


def run_migrations(cluster: Cluster, _: int, end_time: float) -> Summary:
    started_at, migrated_bytes = time.time(), 0
    while time.time() < end_time:
        leaves = sorted(cluster.list_leaves("purlane"), key=lambda leaf: -leaf["size_bytes"])
        if leaves and not any("migrating_to" in leaf for leaf in leaves):
            result = cluster.run_command("admin", "migrate", "purlane", str(leaves[0]["id"]))
            migrated_bytes += leaves[0]["size_bytes"] * (result.returncode == 0)
        time.sleep(POLL_SECONDS / 4)
    return {"mib_per_second": round(migrated_bytes / MIB / (time.time() - started_at), 1)}


def measure_copies(cluster: Cluster, end_time: float) -> Summary:
    """Returns the bytes that the nodes send in snapshots until `end_time`, and the time of the last."""

    def sum_sent_bytes() -> float:
        total_bytes = 0.0
        for node in cluster.nodes:
            with suppress(OSError):
                total_bytes += node.read_metric("snapshot_sent_bytes_total")
        return total_bytes

    started_at = sent_at = time.time()
    initial_bytes = sent_bytes = sum_sent_bytes()
    while time.time() < end_time:
        time.sleep(POLL_SECONDS * 2)
        if (total_bytes := sum_sent_bytes()) > sent_bytes:
            sent_bytes, sent_at = total_bytes, time.time()
    return {"copied_mib": round((sent_bytes - initial_bytes) / MIB), "job_seconds": round(sent_at - started_at, 1)}


def run_drain(cluster: Cluster, _: int, end_time: float) -> Summary:
    node_id = cluster.query_json("status")["nodes"][-1]["id"]
    cluster.query_json("admin", "drain-node", str(node_id))
    return measure_copies(cluster, end_time)


def run_growth(cluster: Cluster, _: int, end_time: float) -> Summary:
    options, node_count = cluster.options, len(cluster.nodes)
    ports = range(options.port, options.port + 2 * node_count)
    for index in range(node_count):
        flags = {
            **build_address_flags(ports, node_count + index),
            "--threads": 1,
            "--memory": f"{options.memory_mib}MB",
        }
        cluster.add_node(flags, [], pin_command(select_node_cores(options.server_cores, index, node_count)))
    return measure_copies(cluster, end_time)


JOBS: dict[str, Callable[[Cluster, int, float], Summary]] = {
    "none": lambda *_: {},
    "scan": run_scan,
    "load": run_load,
    "expiry": run_expiry,
    "base": run_base_scan,
    "backfill": run_backfill,
    "restore": run_restore,
    "migrate": run_migrations,
    "drain": run_drain,
    "grow": run_growth,
}


def describe_interval(summary: Summary, start_time: float, end_time: float) -> Summary:
    """Returns the game's p99 in the median and the worst second, and the share of its requests over their limits."""
    seconds = select_seconds(summary, start_time, end_time)
    if not seconds:
        return {}
    p99_values = sorted(second["p99_ms"] or 0 for second in seconds)
    answered_count = sum(second["answered_count"] for second in seconds)
    return {
        "median_p99_ms": round(p99_values[len(p99_values) // 2], 1),
        "worst_p99_ms": round(p99_values[-1], 1),
        "over_limit_percent": round(100 * sum(second["over_limit_count"] for second in seconds) / answered_count, 2),
        "failed_count": sum(second["failed_count"] for second in seconds),
    }


def read_idle_seconds(cores: list[int]) -> float:
    """Returns the mean time for which `cores` have been idle since the boot."""
    rows = {line.split()[0]: line.split()[1:] for line in Path("/proc/stat").read_text().splitlines()}
    idle_ticks = sum(int(ticks) for core in cores for ticks in rows[f"cpu{core}"][3:5])
    return idle_ticks / os.sysconf("SC_CLK_TCK") / len(cores)


def read_thread_microseconds(nodes: list[Node]) -> Counter[str]:
    """Returns the CPU time of the threads of `nodes` by name, and under `NAME_waiting` their time in the run queue."""
    microseconds: Counter[str] = Counter()
    for node in nodes:
        for thread in Path(f"/proc/{node.process.pid}/task").iterdir():
            with suppress(OSError):
                name = (thread / "comm").read_text().strip().rstrip("-0123456789")
                running_ns, waiting_ns, _ = map(int, (thread / "schedstat").read_text().split())
                microseconds.update({name: running_ns // 1_000, f"{name}_waiting": waiting_ns // 1_000})
    return microseconds


def measure_run(options: argparse.Namespace) -> Summary:
    job_names = options.jobs.split(",")
    cores = parse_cores(options.server_cores)
    topology = Topology(len(cores), thread_count=1)
    with start_cluster(options, topology=topology) as cluster:
        cluster.run_bench(f"purlane --players={options.players} --phases=create,fill")
        period_seconds = options.job_seconds + options.pause_seconds
        start_time = int(time.time()) + 3
        if options.rate:
            command = f"purlane --phases=run,verify --rate={options.rate} --start-at={start_time}"
            bench = cluster.start_bench(
                f"{command} --duration={options.warmup_seconds + period_seconds * len(job_names)}"
            )
        results = []
        for index, job_name in enumerate(job_names):
            job_start_time = start_time + options.warmup_seconds + index * period_seconds
            sleep_until(job_start_time)
            kind, _, argument = job_name.partition("-")
            started_at, idle_seconds = time.time(), read_idle_seconds(cores)
            thread_microseconds = read_thread_microseconds(cluster.nodes)
            result = JOBS[kind](cluster, int(argument or 0), job_start_time + options.job_seconds)
            if kind == "none":
                sleep_until(job_start_time + options.job_seconds)
            result["idle_percent"] = round(100 * (read_idle_seconds(cores) - idle_seconds) / (time.time() - started_at))
            percent_microseconds = (time.time() - started_at) * len(cores) * 10_000
            increases = (read_thread_microseconds(cluster.nodes) - thread_microseconds).most_common()
            result["thread_percent"] = {
                name: round(value / percent_microseconds) for name, value in increases if value >= percent_microseconds
            }
            results.append((job_name, job_start_time, result))
        summary = cluster.finish_bench(bench) if options.rate else {"timeline": [], "verified": None}
    jobs = [
        {
            "job": name,
            **result,
            **describe_interval(summary, at, at + (result.get("job_seconds") or options.job_seconds)),
        }
        for name, at, result in results
    ]
    p99_values = [round(second["p99_ms"] or 0) for second in summary["timeline"]]
    return {"jobs": jobs, "p99_ms_by_second": p99_values, "verified": summary["verified"]}


def main() -> None:
    parser = create_parser(__doc__, memory_mib=768)
    parser.add_argument("--jobs", default="none,scan-8,scan-64,load-8,load-64", help="in the order in which they run")
    parser.add_argument("--rate", type=int, default=9_000, help="requests/s of the game")
    parser.add_argument("--players", type=int, default=2_000, help="of the game")
    parser.add_argument("--warmup-seconds", type=int, default=8, help="before the first job")
    parser.add_argument("--job-seconds", type=int, default=8, help="for each job")
    parser.add_argument("--pause-seconds", type=int, default=2, help="after each job")
    print_runs(parser, measure_run)


if __name__ == "__main__":
    main()
