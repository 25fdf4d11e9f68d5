"""The command line of one machine, and the layout of the fleet that follows from it."""

import argparse
import math
import re
from dataclasses import dataclass
from pathlib import Path

ZONE_COUNT = 3
SEED_COUNT = 3
FALLBACK_COUNT = 4
# The measured seconds of each phase, unless --phases gives others. Zero marks a phase that runs until it is complete.
DEFAULT_SECONDS = {
    "idle": 10,
    "fill": 0,
    "search": 20,
    "hold": 120,
    "peak": 20,
    "overload": 10,
    "viral": 50,
    "hot-item": 30,
    "coordinator-loss": 55,
    "controller-loss": 40,
    "zone-outage": 90,
    "machine-loss": 100,
    "verify": 0,
    "new-table": 60,
    "warm-table": 30,
}
DEFAULT_PHASES = [name for name in DEFAULT_SECONDS if name not in ("peak", "overload", "zone-outage", "warm-table")]


@dataclass(frozen=True)
class Phase:
    name: str
    seconds: int


@dataclass(frozen=True)
class Options:
    hosts: str
    machine_index: int
    machine_count: int
    client_count: int
    nodes_per_machine: int
    gateway_only: bool
    allow_plain_http: bool
    port: int
    coppice: Path
    node_program: Path | None
    key_directory: Path
    data_directory: Path
    output_directory: Path
    name: str
    run_number: int
    phases: list[Phase]
    write_rate: float
    hot_item_rate: float
    players: int
    small_leaf_size: str
    concurrency: int
    fill_concurrency: int
    fill_warm_rate: int
    generator_threads: int
    round_trip_ms: float
    time_limit: float
    stall_timeout: float
    clean_up: bool

    def count_servers(self) -> int:
        return self.machine_count - self.client_count

    def is_server(self) -> bool:
        return self.machine_index < self.count_servers()

    def list_generators(self) -> range:
        """Returns the indexes of the machines that send the load."""
        return range(self.count_servers() if self.client_count else 0, self.machine_count)

    def list_victims(self) -> range:
        """Returns the indexes of the machines that are to be destroyed: the last 1% of the servers."""
        return range(self.count_servers() - math.ceil(self.count_servers() / 100), self.count_servers())

    def get_zone(self, machine_index: int) -> str:
        """Machines alternate between the zones. The last servers do so in blocks, so that all victims share a zone."""
        victims = self.list_victims()
        block_offset = (machine_index - victims[0]) // len(victims)
        return f"zone-{(victims[0] + block_offset if -ZONE_COUNT < block_offset <= 0 else machine_index) % ZONE_COUNT}"

    def get_host(self, machine_index: int) -> str:
        return self.hosts.format(machine_index) if "{" in self.hosts else self.hosts.split(",")[machine_index]

    def list_node_urls(self, machine_index: int) -> list[str]:
        node_count = self.nodes_per_machine if machine_index < self.count_servers() else int(self.gateway_only)
        scheme = "http" if self.allow_plain_http else "https"
        return [f"{scheme}://{self.get_host(machine_index)}:{self.port + index}" for index in range(node_count)]

    def list_endpoints(self) -> list[str]:
        """Returns this machine's nodes, or all nodes if it has none."""
        all_urls = (url for index in range(self.count_servers()) for url in self.list_node_urls(index))
        return self.list_node_urls(self.machine_index) or list(all_urls)

    def list_fallback_endpoints(self) -> list[str]:
        """Returns a node on each of a few other servers. Distant indexes rarely fail together."""
        stride = max(1, self.count_servers() // (FALLBACK_COUNT + 1))
        indexes = {(self.machine_index + stride * step) % self.count_servers() for step in range(1, FALLBACK_COUNT + 1)}
        return sorted({self.list_node_urls(index)[0] for index in indexes} - set(self.list_endpoints()))

    def get_state_directory(self) -> Path:
        return self.data_directory / self.name

    def get_run_name(self) -> str:
        return self.name if self.run_number == 1 else f"{self.name}-{self.run_number}"

    def get_ca_file(self) -> Path:
        return self.get_state_directory() / "cluster.ca.pem"


def parse_phases(text: str) -> list[Phase]:
    phases: list[Phase] = []
    for entry in text.split(","):
        name, _, seconds = entry.strip().partition(":")
        if name not in DEFAULT_SECONDS or (seconds and not (seconds.isdecimal() and int(seconds) > 0)):
            raise argparse.ArgumentTypeError(f"{entry!r} is not NAME or NAME:SECONDS; names: {list(DEFAULT_SECONDS)}")
        if name == "overload" and not any(phase.name == "peak" for phase in phases):
            raise argparse.ArgumentTypeError("the phase overload needs an earlier phase peak")
        phases.append(Phase(name, int(seconds or DEFAULT_SECONDS[name])))
    return phases


def parse_options(description: str | None) -> Options:
    parser = argparse.ArgumentParser("load-test", description=description)
    add_flag = parser.add_argument
    add_flag("--hosts", required=True, help="all hosts with commas, or a pattern such as db{} for db0, db1, ...")
    add_flag("--machine-index", type=int, required=True, help="this machine, from 0")
    add_flag("--machine-count", type=int, required=True)
    add_flag("--key-directory", type=Path, required=True, help="holds the files of `coppice keygen`")
    add_flag("--data-directory", type=Path, required=True, help="gets the nodes' data and all logs, under NAME")
    add_flag("--output-directory", type=Path, required=True, help="gets NAME.json.xz")
    add_flag("--name", default="load-test", help="of this run and its tables (default: %(default)s)")
    add_flag("--run-number", type=int, default=1, help="2, 3, ... continue with the nodes and tables of that name")
    add_flag("--phases", type=parse_phases, default=",".join(DEFAULT_PHASES), help="NAME[:SECONDS],... (%(default)s)")
    add_flag("--coppice", type=Path, default="coppice", help="the program")
    add_flag("--node-program", type=Path, help="another build for the nodes")
    add_flag("--port", type=int, default=8000, help="the API port of a machine's first node (default: %(default)s)")
    add_flag("--nodes-per-machine", type=int, default=1)
    add_flag("--client-count", type=int, default=0, help="this many last machines send all load and hold no data")
    add_flag("--gateway-only", action="store_true", help="each of those sends through a gateway-only node of its own")
    add_flag("--allow-plain-http", action="store_true", help="the API uses no TLS")
    add_flag("--write-rate", type=float, default=250, help="item writes/s for each server (default: %(default)s)")
    add_flag("--hot-item-rate", type=float, default=200, help="transactions/s on one item (default: %(default)s)")
    add_flag("--players", type=int, default=250, help="for each server (default: %(default)s)")
    add_flag("--small-leaf-size", default="256KB", help="split size for half of the players (default: %(default)s)")
    add_flag("--concurrency", type=int, default=128, help="of each generator in `peak` (default: %(default)s)")
    add_flag("--fill-concurrency", type=int, default=3, help="batches for each server (default: %(default)s)")
    add_flag("--fill-warm-rate", type=int, default=0, help="WarmThroughput for each server, set before the fill")
    add_flag("--generator-threads", type=int, default=1)
    add_flag("--round-trip-ms", type=float, default=2, help="widens the latency limits (default: %(default)s)")
    add_flag("--time-limit", type=float, default=math.inf, help="skips measuring phases that would end later (seconds)")
    add_flag("--stall-timeout", type=float, default=900, help="ends a wait without progress (default: %(default)s s)")
    add_flag("--clean-up", action="store_true", help="at the end, kills the nodes and deletes their data and logs")
    options = Options(**vars(parser.parse_args()))
    for flag, value in [("--machine-index", options.machine_index), ("--client-count", options.client_count)]:
        if not 0 <= value < options.machine_count:
            parser.error(f"{flag}={value} must be at least 0 and below --machine-count={options.machine_count}")
    if "{" not in options.hosts and len(options.hosts.split(",")) != options.machine_count:
        parser.error(f"--hosts={options.hosts} must name --machine-count={options.machine_count} hosts")
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]*", options.name):
        parser.error(f"--name={options.name} must be a letter or digit, followed by letters, digits, '_', '.' and '-'")
    return options
