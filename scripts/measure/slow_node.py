"""Makes one node of five slow under `purlane`, and reports what the clients of the other four see.

Each kind of slowness gets a new cluster. p99 is the median and the worst of the seconds' values, before the fault and
from 10 s after its start. The kind `none` runs a healthy cluster at its peak, and counts its leader transfers.
"""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path
from statistics import median

from cluster import (
    Cluster,
    Node,
    Summary,
    Topology,
    create_parser,
    parse_cores,
    pin_command,
    print_timeline,
    run_periodically,
    select_node_cores,
    select_seconds,
    sleep_until,
    start_cluster,
)

NODE_COUNT = 5
BASELINE_SECONDS = 10
DETECTION_SECONDS = 10
PROXY_ROUND_TRIP_MS = 0.01
# The proxies of the kind `delay` saturate long before the nodes do, so it has a fixed rate and no peak.
PROXY_RATE = 1_500


@contextmanager
def run_process(command: list[str]) -> Iterator[None]:
    with subprocess.Popen(command) as process:
        try:
            yield
            if process.poll() is not None:
                sys.exit(f"command={command} ended early with exit_status={process.returncode}")
        finally:
            process.terminate()


@contextmanager
def take_cpu(cluster: Cluster, node: Node) -> Iterator[None]:
    cores = select_node_cores(cluster.options.server_cores, cluster.nodes.index(node), NODE_COUNT)
    with ExitStack() as processes:
        for core in parse_cores(cores) * cluster.options.busy_loop_count:
            processes.enter_context(run_process([*pin_command(str(core)), "sh", "-c", "while :; do :; done"]))
        yield


def pause_repeatedly(cluster: Cluster, node: Node) -> AbstractContextManager[None]:
    def pause_once() -> None:
        node.pause_process()
        time.sleep(cluster.options.pause_ms / 1000)
        node.resume_process()

    return run_periodically(pause_once, cluster.options.pause_interval_ms / 1000)


@contextmanager
def delay_frames(cluster: Cluster, node: Node) -> Iterator[None]:
    """The delay lasts until the cluster ends."""
    for proxy in cluster.auxiliary_processes:
        if proxy.stdin:
            print(node.process.pid, cluster.options.delay_ms, file=proxy.stdin, flush=True)
    yield


def delay_syncs(cluster: Cluster, node: Node) -> AbstractContextManager[None]:
    threads = Path(f"/proc/{node.process.pid}/task").iterdir()
    flags = [f"--attach={thread.name}" for thread in threads if (thread / "comm").read_text().startswith("log")]
    injection = f"--inject=fdatasync:delay_exit={cluster.options.sync_ms}ms"
    return run_process(["strace", "-qq", "--output=/dev/null", "--trace=fdatasync", injection, *flags])


KINDS: dict[str, Callable[[Cluster, Node], AbstractContextManager[None]]] = {
    "cpu": take_cpu,
    "pauses": pause_repeatedly,
    "delay": delay_frames,
    "disk": delay_syncs,
}


def summarize_p99(summary: Summary, start_time: float, end_time: float) -> list[float]:
    values = [second["p99_ms"] for second in select_seconds(summary, start_time, end_time)]
    return [round(median(values), 1), round(max(values), 1)]


def count_transfers(cluster: Cluster) -> float:
    return sum(node.read_metric("leader_transfers_total") for node in cluster.nodes)


def measure_healthy_peak(cluster: Cluster) -> Summary:
    transfer_count = count_transfers(cluster)
    summary = cluster.run_bench(f"purlane --concurrency=512 --duration={2 * cluster.options.fault_seconds}")
    return {"peak": round(summary["requests_per_second"]), "transfers": count_transfers(cluster) - transfer_count}


def measure_peak(cluster: Cluster, kind: str) -> int | None:
    if kind != "delay":
        return round(cluster.measure_peak_rate())
    cluster.run_bench(f"purlane --players=300 --rate={PROXY_RATE} --duration=10")
    return None


def measure_slowness(cluster: Cluster, kind: str) -> Summary:
    options, victim = cluster.options, cluster.nodes[-1]
    cluster.endpoints.remove(victim.endpoint)
    # The table spreads over the nodes during this run.
    earlier_peak = measure_peak(cluster, kind)
    rate = round(options.rate or (options.load_fraction * earlier_peak if earlier_peak else PROXY_RATE))
    start_time = int(time.time()) + 3
    fault_time = start_time + 1 + BASELINE_SECONDS
    end_time = fault_time + options.fault_seconds
    bench = cluster.start_bench(f"purlane --rate={rate} --duration={end_time - start_time} --start-at={start_time}")
    sleep_until(fault_time)
    with KINDS[kind](cluster, victim):
        summary = cluster.finish_bench(bench)
        degradation = victim.read_health().get("degradation")
        later_peak = measure_peak(cluster, kind) if earlier_peak else None
    if options.timeline:
        print_timeline(summary, fault_time)
    return {
        "rate": rate,
        "p99_ms_before": summarize_p99(summary, start_time + 1, fault_time),
        "p99_ms_after": summarize_p99(summary, fault_time + DETECTION_SECONDS, end_time),
        "failed_calls": summary["failed_call_count"] + summary["dropped_count"],
        "peak_before": earlier_peak,
        "peak_after": later_peak,
        "degradation": degradation,
    }


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__, memory_mib=1024)
    parser.set_defaults(server_cores="0-4", client_cores="5-11")
    parser.add_argument("--kinds", nargs="+", choices=["none", *KINDS], default=["none", *KINDS])
    parser.add_argument("--fault-seconds", type=int, default=30, help="duration of the load under the fault")
    parser.add_argument("--load-fraction", type=float, default=0.4, help="offered share of the measured peak")
    parser.add_argument("--rate", type=float, help="requests per second, instead of --load-fraction")
    parser.add_argument("--busy-loop-count", type=int, default=2, help="cpu: competing processes on each core")
    parser.add_argument("--pause-ms", type=float, default=100, help="pauses: duration of each")
    parser.add_argument("--pause-interval-ms", type=float, default=900, help="pauses: time between two")
    parser.add_argument("--delay-ms", type=float, default=40, help="delay: added to all that the node sends to peers")
    parser.add_argument("--sync-ms", type=int, default=20, help="disk: added to each log sync, by strace")
    parser.add_argument("--timeline", action="store_true", help="print every second")
    return parser.parse_args()


def run_measurement() -> None:
    options = parse_options()
    for kind in options.kinds:
        topology = Topology.divide_cores(options, NODE_COUNT, PROXY_ROUND_TRIP_MS if kind == "delay" else 0)
        with start_cluster(options, topology=topology) as cluster:
            result = measure_healthy_peak(cluster) if kind == "none" else measure_slowness(cluster, kind)
            degradation_counts = [int(node.read_metric("degradations_total")) for node in cluster.nodes]
            print(json.dumps({"kind": kind, **result, "degradations": degradation_counts}), flush=True)


if __name__ == "__main__":
    run_measurement()
