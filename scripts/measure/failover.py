"""Kills, stops, pauses and destroys a node under `purlane` at 70% of the rate in limit, and reports what clients see.

The generator avoids the node's endpoint once it stops answering, as a load balancer would. Requests that were sent to
a paused node wait for their timeout, so a probe client on another node measures the write gap.
"""

import itertools
import math
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack

from client import RawClient, create_table
from cluster import (
    Cluster,
    Node,
    Topology,
    create_parser,
    print_timeline,
    run_periodically,
    select_seconds,
    sleep_until,
    start_cluster,
)

LOAD_FRACTION = 0.7
OUTAGE_SECONDS = 8
RETURN_SECONDS = 14
# A destroyed node is replaced after 30 s.
REPAIR_SECONDS = 42
SEARCH_FRACTIONS = [0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8]
SEARCH_STEP_SECONDS = 5
PROBE_TABLE_COUNT = 12
FAILOVER_SECONDS = 2
PHASES = ["before", "outage", "return"]

FAULTS: dict[str, tuple[Callable[[Node], None], Callable[[Node], None]]] = {
    "crash": (Node.kill_process, Node.start_process),
    "stop": (Node.stop_process, Node.start_process),
    "silence": (Node.pause_process, Node.resume_process),
    # Like a destroyed machine, the node closes no connection at first, and it never returns.
    "loss": (Node.pause_process, Node.kill_process),
}


class WriteProbe:
    """Writes to one table through one node without retries, and records the time of each acknowledgment."""

    def __init__(self, node: Node, table_name: str) -> None:
        self.client, self.table_name = RawClient(node.endpoint), table_name
        self.acknowledgment_times: list[float] = []
        self.error_count = 0

    def send_write(self) -> None:
        item = {"pk": {"S": "probe"}, "sk": {"N": "0"}}
        if self.client.send_request("PutItem", {"TableName": self.table_name, "Item": item})[0] == 200:
            self.acknowledgment_times.append(time.time())
        else:
            self.error_count += 1

    def find_longest_gap_ms(self, start_time: float, end_time: float) -> float:
        pairs = itertools.pairwise([*self.acknowledgment_times, math.inf])
        return 1000 * max(later - earlier for earlier, later in pairs if later > start_time and earlier < end_time)


def measure_fault(cluster: Cluster, rate: float, name: str) -> None:
    begin_fault, end_fault = FAULTS[name]
    start_time = int(time.time()) + 4
    fault_time = start_time + 5
    return_time = fault_time + OUTAGE_SECONDS
    end_time = return_time + (REPAIR_SECONDS if name == "loss" else RETURN_SECONDS)
    bench = cluster.start_bench(
        f"purlane --rate={rate:.0f} --duration={end_time - start_time} --start-at={start_time} "
        "--concurrency=8192 --max-backlog=5 --skip-busy-endpoints"
    )
    *_, survivor, victim = sorted(cluster.nodes, key=lambda node: node.read_metric("led_groups"))
    probes = [WriteProbe(survivor, f"probe-{index}") for index in range(PROBE_TABLE_COUNT)]
    with ExitStack() as threads:
        for probe in probes:
            threads.enter_context(run_periodically(probe.send_write, 0.01))
        sleep_until(fault_time)
        begin_fault(victim)
        sleep_until(fault_time + FAILOVER_SECONDS)
        group_counts = [int(node.read_metric("led_groups")) for node in cluster.nodes if node is not victim]
        sleep_until(return_time)
        end_fault(victim)
        sleep_until(end_time + 0.5)
    summary = cluster.finish_bench(bench)
    if cluster.options.timeline:
        print_timeline(summary, fault_time)
    print(
        f"{name}: failed calls {summary['failed_call_count']}, never sent {summary['dropped_count']}, "
        f"failed tries {summary['errors']['by_type']}, probe errors {sum(probe.error_count for probe in probes)}, "
        f"verified {summary['verified']}"
    )
    later_seconds = select_seconds(summary, fault_time + FAILOVER_SECONDS, return_time)
    print(
        f"  after {FAILOVER_SECONDS} s: the survivors lead {group_counts} groups, "
        f"worst second's p99 {max(second['p99_ms'] for second in later_seconds):.0f} ms"
    )
    slow_seconds = [
        second["unix_time"] - fault_time
        for second in select_seconds(summary, start_time + 1, end_time)
        if 100 * second["over_limit_count"] > second["answered_count"]
    ]
    print(f"  seconds from the fault whose p99 is out of limit: {slow_seconds}")
    # A failed call counts in the phase in which it ended. The last phase includes the calls that outlast the load.
    boundaries = [start_time, fault_time, return_time, math.inf]
    for phase, (phase_start, phase_end) in zip(PHASES, itertools.pairwise(boundaries), strict=True):
        failed_count = sum(second["failed_count"] for second in select_seconds(summary, phase_start, phase_end))
        interval = (max(phase_start, start_time + 1), min(phase_end, end_time) - 1)
        seconds = select_seconds(summary, *interval)
        print(
            f"  {phase}: failed calls {failed_count}, "
            f"longest write gap {max(probe.find_longest_gap_ms(*interval) for probe in probes):.0f} ms, "
            f"worst second's p50 {max(second['p50_ms'] for second in seconds):.1f} ms "
            f"and p99 {max(second['p99_ms'] for second in seconds):.0f} ms"
        )
    if not victim.is_started:
        cluster.nodes.remove(victim)
        cluster.endpoints.remove(victim.endpoint)
    cluster.wait_until_replicated()


def choose_rate(cluster: Cluster) -> float:
    """Returns --rate, or else `LOAD_FRACTION` of the highest rate that is in limit for `SEARCH_STEP_SECONDS`."""
    # The table spreads over the nodes during this run.
    peak_rate = cluster.measure_peak_rate()
    if cluster.options.rate:
        return float(cluster.options.rate)
    rates = ",".join(f"{fraction * peak_rate:.0f}" for fraction in SEARCH_FRACTIONS)
    steps = cluster.run_bench(f"purlane --rate={rates} --duration={SEARCH_STEP_SECONDS}")["steps"]
    rates_in_limit = [step["offered_requests_per_second"] for step in steps if step["within_limits"]]
    if not rates_in_limit:
        sys.exit(f"none of rates={rates} is in limit; pass --rate")
    return float(LOAD_FRACTION * max(rates_in_limit))


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=1024)
    parser.add_argument("--preload-seconds", type=int, default=0, help="time of the same load before the first fault")
    parser.add_argument("--timeline", action="store_true", help="print every second")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help="the kinds of fault")
    parser.add_argument("--rate", type=float, help="requests per second, instead of 70%% of the rate in limit")
    parser.add_argument("--node-count", type=int, default=6, help="nodes, which share the server cores equally")
    options = parser.parse_args()
    with start_cluster(options, topology=Topology.divide_cores(options, options.node_count)) as cluster:
        # The roots of the tables are spread over the groups, so that some of them lose their leader.
        for index in range(PROBE_TABLE_COUNT):
            create_table(RawClient(cluster.nodes[0].endpoint), f"probe-{index}")
        rate = choose_rate(cluster)
        print(f"load: {rate:.0f} requests/s")
        if options.preload_seconds:
            cluster.run_bench(f"purlane --rate={rate:.0f} --duration={options.preload_seconds}")
        for name in options.faults:
            measure_fault(cluster, rate, name)
        print(f"peak RSS {cluster.read_peak_rss_mib()} of {options.memory_mib} MiB")


if __name__ == "__main__":
    run_measurement()
