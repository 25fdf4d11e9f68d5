"""Limits the packet rate of one node of nine, and runs a closed loop of `purlane` through all of them.

Run it as `unshare --net saturated_link.py`, as root. The last node gets a network namespace of its own, behind a link
on which every packet takes the same time. Each load runs on the same cluster, one after the other.
"""

import argparse
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import Cluster, Topology, create_parser, pin_command, start_cluster
from node_process import PEER_PORT_OFFSET, wait_until

NODE_COUNT = 9
OUTER_HOST = "10.77.0.1"
INNER_HOST = "10.77.0.2"
PACKET_BYTES = 60_000
LOADS = {"rotation": "", "skip busy": "--skip-busy-endpoints"}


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


def limit_packet_rate(prefix: list[str], packet_rate: int) -> None:
    limits = f"rate {packet_rate * PACKET_BYTES}bps mpu {PACKET_BYTES} burst {8 * PACKET_BYTES} limit 100m"
    for side in [None, prefix]:
        run_command(f"tc qdisc replace dev link0 root tbf {limits}", side)


def start_nodes(cluster: Cluster, options: argparse.Namespace, prefix: list[str]) -> None:
    addresses = [(OUTER_HOST, options.port + index) for index in range(NODE_COUNT - 1)] + [(INNER_HOST, options.port)]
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


def measure_load(cluster: Cluster, options: argparse.Namespace, flags: str) -> str:
    schedule = f"--concurrency={options.concurrency} --warmup={options.warmup} --duration={options.duration}"
    summary = cluster.run_bench(f"purlane {schedule} {flags}")
    (step,) = summary["steps"]
    latencies = "/".join(f"{step['classes']['get_item'][key]:.0f}" for key in ["p50_ms", "p99_ms"])
    leader_count = cluster.nodes[-1].read_metric("led_groups")
    fields = f"failed={step['failed_call_count']} get_item_ms={latencies} slow_node_leads={leader_count:.0f}"
    return f"{step['item_writes_per_second']:.0f}/s {fields} verified={summary['verified']}"


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=512)
    parser.add_argument("--packet-rate", type=int, default=1000, help="packets/s of the slow link, each way")
    parser.add_argument("--threads", type=int, default=1, help="--threads of each node")
    parser.add_argument("--concurrency", type=int, default=512, help="clients of the closed loop")
    parser.add_argument("--warmup", type=int, default=10, help="seconds before each measurement")
    parser.add_argument("--duration", type=int, default=10, help="seconds of each measurement")
    options = parser.parse_args()
    with create_namespace() as prefix, start_cluster(options, topology=Topology(node_count=0)) as cluster:
        start_nodes(cluster, options, prefix)
        cluster.run_bench("purlane --players=500 --phases=create,fill")
        print(f"no limit: {measure_load(cluster, options, '')}", flush=True)
        limit_packet_rate(prefix, options.packet_rate)
        for name, flags in LOADS.items():
            print(f"{name}: {measure_load(cluster, options, flags)}", flush=True)


if __name__ == "__main__":
    run_measurement()
