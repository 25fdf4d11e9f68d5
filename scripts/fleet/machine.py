"""Runs one machine's share of a test of many machines: starts its nodes, sends load, injects faults and verifies.

Start it on every machine with the same flags, except --machine-index. docs/guide/load-test.md describes the phases.
"""

import json
import logging
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from coordination import Coordinator
from database import Database, StallError, check_progress
from local_nodes import LocalNodes, fetch_text
from options import Options, parse_options
from phases import PhaseRunner
from results import ResultFile

# The first machine waits this long for all nodes to start, and again for full replication. Later nodes still join.
STARTUP_TIMEOUT_SECONDS = 60
PROBE_TIMEOUT_SECONDS = 5
PROBE_THREAD_COUNT = 32
KEY_LENGTH_WITHOUT_TOKEN = 64


def fetch_health(options: Options, url: str) -> dict[str, object]:
    text = fetch_text(url, "/health", PROBE_TIMEOUT_SECONDS, options.get_ca_file())
    health: dict[str, object] = json.loads(text or "{}")
    return health


def wait_for_health(options: Options, field: str, timeout: float) -> None:
    """Returns once `field` is true in the health of this machine's gateway, or after `timeout` seconds."""
    deadline = time.time() + timeout
    while time.time() < deadline and not fetch_health(options, options.list_endpoints()[0]).get(field):
        time.sleep(0.5)


def wait_for_nodes(options: Options) -> None:
    deadline = time.time() + STARTUP_TIMEOUT_SECONDS

    def wait_for_machine(machine_index: int) -> None:
        for url in options.list_node_urls(machine_index):
            while time.time() < deadline and not fetch_health(options, url):
                time.sleep(0.5)

    with ThreadPoolExecutor(PROBE_THREAD_COUNT) as executor:
        list(executor.map(wait_for_machine, range(options.count_servers())))


def bootstrap_cluster(options: Options, database: Database, coordinator: Coordinator) -> None:
    wait_for_nodes(options)
    logging.info("the nodes have started")
    started_at = time.time()
    while not fetch_health(options, options.list_endpoints()[0]).get("is_in_cluster"):
        check_progress(started_at, options.stall_timeout, "coppice init keeps failing")
        # Two nodes that cannot reach each other would bootstrap two clusters.
        database.run_command("init", endpoint_count=1)
        time.sleep(1)
    wait_for_health(options, "is_fully_replicated", STARTUP_TIMEOUT_SECONDS)
    coordinator.create_table()


def check_init_token(options: Options) -> None:
    """Exits if `coppice init` would fail until --stall-timeout, because its token is absent or spent."""
    key_text = (options.key_directory / "cluster.key").read_text(encoding="utf-8-sig").strip()
    token_path = options.key_directory / "cluster.init-token"
    is_unspent = token_path.exists() and len(token_path.read_text(encoding="utf-8-sig").split()) == 1
    if len(key_text) > KEY_LENGTH_WITHOUT_TOKEN and not is_unspent:
        sys.exit(f"{token_path} is absent or spent; `coppice keygen --no-init-token` writes keys for repeated runs")


def run_machine(options: Options) -> bool:
    """Returns whether this machine saw nothing wrong."""
    state_directory = options.get_state_directory()
    is_first_run = options.run_number == 1
    if is_first_run and state_directory.exists():
        sys.exit(f"{state_directory} is left from an earlier run; continue it with --run-number, or change --name")
    if is_first_run and options.machine_index == 0:
        check_init_token(options)
    database = Database(options)
    state_directory.mkdir(parents=True, exist_ok=True)
    if not options.get_ca_file().exists():
        flags = [f"--cluster-key-file={options.key_directory / 'cluster.key'}", f"--ca-file={options.get_ca_file()}"]
        subprocess.run([options.coppice, "keygen", "--ca-only", *flags], stdout=subprocess.DEVNULL, check=True)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    coordinator = Coordinator(options, database)
    nodes = LocalNodes(options)
    results = ResultFile(options)
    nodes.start_nodes()
    started_at = time.time()
    while not fetch_health(options, options.list_endpoints()[0]):
        check_progress(started_at, options.stall_timeout, f"endpoint={options.list_endpoints()[0]} does not answer")
        time.sleep(1)
        if nodes.count_stopped_nodes():
            sys.exit(f"a node did not start; see the logs in {state_directory}")
    if is_first_run and options.machine_index == 0:
        bootstrap_cluster(options, database, coordinator)
    wait_for_health(options, "is_ready", 2 * STARTUP_TIMEOUT_SECONDS)
    runner = PhaseRunner(options, database, coordinator, nodes, results)
    for phase in options.phases:
        runner.run_phase(phase)
    if options.clean_up:
        runner.wait_for_other_machines()
        nodes.kill_nodes()
        shutil.rmtree(state_directory)
    logging.info("the test has ended")
    return results.is_clean()


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%H:%M:%S", stream=sys.stdout)
    try:
        sys.exit(0 if run_machine(parse_options(__doc__)) else 1)
    except StallError as error:
        sys.exit(f"the test is incomplete: {error}")
