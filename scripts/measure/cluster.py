"""A temporary cluster on loopback, pinned to its own cores, for the measurements in this directory."""

import argparse
import json
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from node_process import PEER_PORT_OFFSET, LocalCluster, build_address_flags
from node_process import Node as Node
from node_process import select_leaves as select_leaves
from node_process import wait_until as wait_until

PROXY_PORT_OFFSET = 5060
UNLIMITED = ["--split-size=1024GB", "--split-write-rate=100000000", "--split-read-rate=100000000"]
MIB = 1 << 20

Summary = dict[str, Any]


def create_parser(description: str | None, memory_mib: int = 2048) -> argparse.ArgumentParser:
    """Returns a parser with the flags that all measurements share."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", default="target/release/coppice", help="the program to measure")
    parser.add_argument("--bench-binary", help="the program that generates the load; --binary if absent")
    parser.add_argument("--server-cores", default="0-5", help="cores of the nodes, in the syntax of taskset")
    parser.add_argument("--client-cores", default="6-11", help="cores of the load generator; empty for any")
    parser.add_argument("--client-threads", type=int, default=4, help="threads of the load generator")
    parser.add_argument("--port", type=int, default=8000, help="API port of the first node")
    parser.add_argument("--memory-mib", type=int, default=memory_mib, help="--memory of each node")
    parser.add_argument("--direct-io", action="store_true", help="the nodes use no page cache")
    parser.add_argument("--parent-directory", type=Path, help="holds the temporary data directories")
    return parser


def add_endpoints_argument(parser: argparse.ArgumentParser) -> None:
    help_text = "measure a running cluster, with the keys of COPPICE_CREDENTIALS_FILE or AWS_ACCESS_KEY_ID"
    parser.add_argument("--endpoints", metavar="URL,...", help=help_text)


def print_runs(parser: argparse.ArgumentParser, measure_run: Callable[[argparse.Namespace], Summary]) -> None:
    """Parses the command line, and prints the result of each run as one line of JSON."""
    parser.add_argument("--runs", type=int, default=3, help="number of runs, each on a new table")
    options = parser.parse_args()
    for _ in range(options.runs):
        print(json.dumps(measure_run(options)), flush=True)


def create_table_name() -> str:
    return f"measure-{secrets.token_hex(4)}"


def pin_command(cores: str) -> list[str]:
    """Returns the prefix of a command that runs on `cores`, or on any core if that is empty."""
    return ["taskset", "-c", cores] if cores else []


def parse_cores(cores: str) -> list[int]:
    """Returns the cores in a list such as 0-3,8."""
    ranges = [part.split("-") for part in cores.split(",") if part]
    return [core for bounds in ranges for core in range(int(bounds[0]), int(bounds[-1]) + 1)]


def select_node_cores(cores: str, index: int, node_count: int) -> str:
    """Returns the share of one node if `cores` has equally many for each, as `coppice cluster` divides them."""
    numbers = parse_cores(cores)
    share, remainder = divmod(len(numbers), node_count)
    return cores if remainder else ",".join(map(str, numbers[share * index : share * (index + 1)]))


def skew_command(offset_ms: float) -> list[str]:
    """Returns the prefix of a command whose wall clock, and no other clock, is ahead by `offset_ms`."""
    if offset_ms == 0:
        return []
    library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None)
    if library is None:
        sys.exit(f"offset_ms={offset_ms} needs libfaketime: install the package faketime, or pass --skew-ms=0")
    return ["env", f"LD_PRELOAD={library}", f"FAKETIME=+{offset_ms / 1000}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


@contextmanager
def run_periodically(action: Callable[[], object], interval_seconds: float) -> Iterator[None]:
    """Calls `action` on another thread until the context ends."""
    stop_event = threading.Event()

    def run_loop() -> None:
        while not stop_event.wait(interval_seconds):
            action()

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


@dataclass(frozen=True)
class Topology:
    """The nodes of a temporary cluster, and the network between them."""

    node_count: int = 3
    """With 0, the caller starts the nodes."""
    round_trip_ms: float = 0
    """Added by a proxy in front of each peer port."""
    skew_ms: float = 0
    """The wall clocks are spread evenly over this interval."""
    last_node_arguments: tuple[str, ...] = ()
    thread_count: int = 2

    @staticmethod
    def divide_cores(options: argparse.Namespace, node_count: int, round_trip_ms: float = 0) -> "Topology":
        """Returns a topology with one thread for each of the server cores."""
        thread_count = max(1, len(parse_cores(options.server_cores)) // node_count)
        return Topology(node_count, round_trip_ms, thread_count=thread_count)


DEFAULT_TOPOLOGY = Topology()


class Cluster(LocalCluster[Node]):
    """Nodes that verify signatures, or the running cluster of --endpoints."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        super().__init__(options.binary, directory, Path("/dev/shm") / directory.name, Node)
        self.options = options
        self.auxiliary_processes: list[subprocess.Popen[str]] = []
        if running_endpoints := getattr(options, "endpoints", None):
            self.endpoints = running_endpoints.split(",")
            self.credential_flags = []

    def start_proxy(self, port: int, round_trip_ms: float) -> None:
        command = [*pin_command(self.options.client_cores), sys.executable, Path(__file__).with_name("delay_proxy.py")]
        arguments = [port + PROXY_PORT_OFFSET, port + PEER_PORT_OFFSET, round_trip_ms / 2]
        process = subprocess.Popen([*map(str, command), *map(str, arguments)], stdin=subprocess.PIPE, text=True)
        self.auxiliary_processes.append(process)

    def start_nodes(self, node_arguments: Sequence[str], topology: Topology) -> None:
        ports = range(self.options.port, self.options.port + topology.node_count)
        advertised_offset = PROXY_PORT_OFFSET if topology.round_trip_ms else PEER_PORT_OFFSET
        for index, port in enumerate(ports):
            flags = {
                **build_address_flags(ports, index, advertised_offset=advertised_offset),
                "--threads": topology.thread_count,
                "--memory": f"{self.options.memory_mib}MB",
            }
            if topology.round_trip_ms:
                self.start_proxy(port, topology.round_trip_ms)
            prefix = pin_command(select_node_cores(self.options.server_cores, index, len(ports)))
            prefix += skew_command(topology.skew_ms * index / (len(ports) - 1))
            arguments = [*node_arguments, *(topology.last_node_arguments if port == ports[-1] else ())]
            arguments += ["--direct-io"] if self.options.direct_io else []
            self.add_node(flags, arguments, prefix)
        if getattr(self.options, "tls", False):
            self.use_tls()
        self.bootstrap_cluster()
        wait_until(
            lambda: sum(node["leader_count"] > 0 for node in self.query_json("status")["nodes"]) == len(ports),
            "a leader on every node",
        )

    def fill_single_leaf(self, table_name: str, player_count: int) -> None:
        """Fills a new table of `purlane` with its split thresholds out of reach."""
        self.run_bench(f"purlane --tables={table_name} --players={player_count} --phases=create")
        self.query_json("admin", "set-limits", table_name, *UNLIMITED)
        self.run_bench(f"purlane --tables={table_name} --phases=fill --concurrency=8")

    def start_bench(self, arguments: str) -> subprocess.Popen[str]:
        """Starts `coppice bench` with the space-separated `arguments`."""
        binary = self.options.bench_binary or self.options.binary
        command = [*pin_command(self.options.client_cores), binary, "bench", *arguments.split()]
        command += [f"--threads={self.options.client_threads}", *self.credential_flags]
        command += ["--endpoints=" + ",".join(self.endpoints)]
        with (self.directory / "bench.log").open("w") as log_file:
            self.auxiliary_processes.append(subprocess.Popen(command, stdout=log_file, stderr=log_file, text=True))
        return self.auxiliary_processes[-1]

    def finish_bench(self, process: subprocess.Popen[str]) -> Summary:
        """Returns the summary of a benchmark. Ends the measurement if it found a wrong answer or could not run."""
        exit_status = process.wait()
        lines = (self.directory / "bench.log").read_text().splitlines()
        if exit_status != 0:
            sys.exit(f"coppice bench ended with exit_status={exit_status}:\n" + "\n".join(lines[-20:])[:4000])
        return dict(json.loads(lines[-1]))

    def run_bench(self, arguments: str) -> Summary:
        return self.finish_bench(self.start_bench(arguments))

    def measure_peak_rate(self, concurrency: int = 512, table_name: str = "purlane") -> float:
        """Returns the requests per second of `purlane` in a closed loop. Creates its table if it is absent."""
        summary = self.run_bench(f"purlane --tables={table_name} --concurrency={concurrency} --warmup=5 --duration=10")
        return float(summary["requests_per_second"])

    def read_peak_rss_mib(self) -> int:
        return max(node.read_peak_rss_mib() for node in self.nodes)


@contextmanager
def start_cluster(
    options: argparse.Namespace, node_arguments: Sequence[str] = (), topology: Topology = DEFAULT_TOPOLOGY
) -> Iterator[Cluster]:
    """Runs a new cluster unless --endpoints names one, and removes its processes and files afterwards."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with tempfile.TemporaryDirectory(prefix="coppice-", dir=options.parent_directory) as directory:
        cluster = Cluster(options, Path(directory))
        try:
            if topology.node_count and not cluster.endpoints:
                cluster.start_nodes(node_arguments, topology)
            yield cluster
        finally:
            for process in cluster.auxiliary_processes:
                process.kill()
                process.wait()
            cluster.kill_nodes()
            shutil.rmtree(cluster.runtime_directory, ignore_errors=True)


def select_seconds(summary: Summary, start_time: float, end_time: float) -> list[Summary]:
    """Returns the seconds of a benchmark's timeline that start in the given interval of Unix time."""
    return [second for second in summary["timeline"] if start_time <= second["unix_time"] < end_time]


def print_timeline(summary: Summary, origin_time: float) -> None:
    print("second  answered  failed  p50 ms  p99 ms  max ms  write gap ms")
    for second in summary["timeline"]:
        counts = f"{second['unix_time'] - origin_time:6.0f} {second['answered_count']:9} {second['failed_count']:7}"
        names = ["p50_ms", "p99_ms", "max_ms", "longest_write_gap_ms"]
        print(counts, *(f"{second[name]:7.1f}" for name in names))
