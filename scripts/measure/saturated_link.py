"""Limits the link of one node during a run of `purlane`, and compares the seconds before with those from 10 s after.

Run it as `unshare --net saturated_link.py`, as root. The last node gets a network namespace of its own, behind a link
with a deep queue. Latencies are the median and the worst of the seconds' p99.
"""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import mean, median

from cluster import (
    Cluster,
    Summary,
    Topology,
    create_parser,
    pin_command,
    print_timeline,
    select_seconds,
    sleep_until,
    start_cluster,
)
from node_process import PEER_PORT_OFFSET, wait_until

BASELINE_SECONDS = 8
DETECTION_SECONDS = 10
OUTER_HOST = "10.77.0.1"
INNER_HOST = "10.77.0.2"
PACKET_BYTES = 60_000
CLIENT_KINDS = {
    "all": "every node in rotation",
    "skip-busy": "every node that is not busy",
    "others": "the nodes without a limit",
    "limited": "only the limited node",
}


def run_command(command: str, prefix: list[str] | None = None) -> str:
    return subprocess.run([*(prefix or []), *command.split()], check=True, capture_output=True, text=True).stdout


@contextmanager
def create_namespace() -> Iterator[list[str]]:
    """Yields the prefix of a command that runs behind the link."""
    if len(run_command("ip -oneline link show up").splitlines()) > 0:
        sys.exit("this script changes the network of its namespace, so start it with `unshare --net`")
    with subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE) as holder:
        namespace = Path(f"/proc/{holder.pid}/ns/net")
        wait_until(lambda: namespace.readlink() != Path("/proc/self/ns/net").readlink(), "a new namespace")
        prefix = ["nsenter", f"--net={namespace}"]
        run_command(f"ip link add name link0 type veth peer name link0 netns {holder.pid}")
        for host, side in [(OUTER_HOST, None), (INNER_HOST, prefix)]:
            run_command("ip link set lo up", side)
            run_command(f"ip address add {host}/24 dev link0", side)
            run_command(f"ip link set link0 mtu {PACKET_BYTES - 100} gso_max_size {PACKET_BYTES - 100} up", side)
        yield prefix


def limit_link(prefix: list[str], options: argparse.Namespace) -> None:
    """A limit on packets gives each the same size."""
    rate = f"{options.byte_rate}bps" if options.byte_rate else f"{options.packet_rate * PACKET_BYTES}bps"
    sizes = f"burst {2 * PACKET_BYTES}" if options.byte_rate else f"mpu {PACKET_BYTES} burst {8 * PACKET_BYTES}"
    for side in [None, prefix]:
        run_command(f"tc qdisc replace dev link0 root tbf rate {rate} {sizes} limit 100m", side)


def start_nodes(cluster: Cluster, options: argparse.Namespace, prefix: list[str]) -> None:
    addresses = [(OUTER_HOST, options.port + index) for index in range(options.node_count - 1)]
    addresses.append((INNER_HOST, options.port))
    for host, port in addresses:
        flags = {
            "--listen": f"{host}:{port}",
            "--peer-listen": f"{host}:{port + PEER_PORT_OFFSET}",
            "--join": ",".join(f"{host}:{port + PEER_PORT_OFFSET}" for host, port in addresses[:3]),
            "--threads": options.threads,
            "--memory": f"{options.memory_mib}MB",
        }
        node_prefix = [*(prefix if host == INNER_HOST else []), *pin_command(options.server_cores)]
        cluster.add_node(flags, ["--allow-plain-http"], node_prefix)
    cluster.bootstrap_cluster()


def summarize_seconds(seconds: list[Summary]) -> Summary:
    latencies = [second["p99_ms"] for second in seconds]
    return {
        "requests_per_second": round(mean(second["answered_count"] for second in seconds)),
        "p99_ms": [round(median(latencies), 1), round(max(latencies), 1)],
    }


def measure_load(cluster: Cluster, options: argparse.Namespace, prefix: list[str]) -> Summary:
    selections = {"others": slice(-1), "limited": slice(-1, None)}
    cluster.endpoints[:] = cluster.endpoints[selections.get(options.clients, slice(None))]
    start_time = int(time.time()) + 3
    limit_time = start_time + 1 + BASELINE_SECONDS
    end_time = limit_time + options.duration
    load = f"--rate={options.rate}" if options.rate else f"--concurrency={options.concurrency}"
    flags = "--skip-busy-endpoints" if options.clients == "skip-busy" else ""
    bench = cluster.start_bench(f"purlane {load} {flags} --duration={end_time - start_time} --start-at={start_time}")
    sleep_until(limit_time)
    limit_link(prefix, options)
    sleep_until(end_time)
    for side in [None, prefix]:
        run_command("tc qdisc delete dev link0 root", side)
    summary = cluster.finish_bench(bench)
    if options.timeline:
        print_timeline(summary, limit_time)
    return {
        "before": summarize_seconds(select_seconds(summary, start_time + 1, limit_time)),
        "after": summarize_seconds(select_seconds(summary, limit_time + DETECTION_SECONDS, end_time)),
        "failed_calls": summary["failed_call_count"] + summary["dropped_count"],
        "degradations": [int(node.read_metric("degradations_total")) for node in cluster.nodes],
        "limited_node_leads": int(cluster.nodes[-1].read_metric("led_groups")),
        "verified": summary["verified"],
    }


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=512)
    parser.add_argument("--node-count", type=int, default=9, help="nodes, the limited one included")
    parser.add_argument("--packet-rate", type=int, default=1000, help="packets/s of the slow link, each way")
    parser.add_argument("--byte-rate", type=int, help="bytes/s of the slow link, instead of --packet-rate")
    parser.add_argument("--threads", type=int, default=1, help="--threads of each node")
    parser.add_argument("--clients", choices=CLIENT_KINDS, default="all", help=f"their endpoints: {CLIENT_KINDS}")
    parser.add_argument("--concurrency", type=int, default=512, help="clients of the closed loop")
    parser.add_argument("--rate", type=int, help="requests/s of an open loop, instead of --concurrency")
    parser.add_argument("--duration", type=int, default=25, help="seconds of load with the limit")
    parser.add_argument("--timeline", action="store_true", help="print every second")
    options = parser.parse_args()
    with create_namespace() as prefix, start_cluster(options, topology=Topology(node_count=0)) as cluster:
        start_nodes(cluster, options, prefix)
        # The table spreads over the nodes during this run.
        cluster.run_bench("purlane --players=500 --concurrency=128 --duration=8")
        print(json.dumps(measure_load(cluster, options, prefix)), flush=True)


if __name__ == "__main__":
    run_measurement()
