"""A temporary three-node cluster on loopback that verifies signatures and splits leaves at a small size."""

import json
import os
import random
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

NODE_COUNT = 3
PORT_RANGE = range(9400, 9500)
PEER_PORT_OFFSET = 5050
SPLIT_SIZE = "64KB"
ACCESS_KEY_ID = "CLIENTTESTS"
SECRET_ACCESS_KEY = "dummy/secret+for=tests"


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 120) -> None:
    """Polls `condition` until it returns a true value."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not happen within timeout_seconds={timeout_seconds}")
        time.sleep(0.05)


def find_first_port() -> int:
    """Returns a port for which the API and peer ports of all nodes are free."""
    candidates = PORT_RANGE[:-NODE_COUNT]
    for first_port in random.sample(candidates, len(candidates)):
        try:
            with ExitStack() as listeners:
                for port in range(first_port, first_port + NODE_COUNT):
                    listeners.enter_context(socket.create_server(("127.0.0.1", port)))
                    listeners.enter_context(socket.create_server(("127.0.0.1", port + PEER_PORT_OFFSET)))
        except OSError:
            continue
        return first_port
    raise RuntimeError(f"no {NODE_COUNT} consecutive ports are free in {PORT_RANGE}")


@dataclass(frozen=True)
class Cluster:
    """A running cluster."""

    binary: str
    credentials_file: Path
    endpoints: list[str]

    def count_leaves(self, table_name: str) -> int:
        """Returns the number of leaves in the partition tree of a table."""
        options = ["--json", "--endpoint", self.endpoints[0], "--credentials-file", str(self.credentials_file)]
        tree = json.loads(subprocess.check_output([self.binary, "tree", table_name, *options], timeout=60))
        return sum(partition["kind"] != "forwarder" for partition in tree["partitions"])


@contextmanager
def start_cluster(binary: str, directory: Path) -> Iterator[Cluster]:
    """Runs `coppice cluster` with its files in `directory`, and stops it on exit."""
    credentials_file = directory / "credentials"
    credentials_file.write_text(
        f"[default]\naws_access_key_id = {ACCESS_KEY_ID}\naws_secret_access_key = {SECRET_ACCESS_KEY}\n"
    )
    options = {
        "--data-dir": directory / "data",
        "--runtime-dir": directory / "runtime",
        "--credentials-file": credentials_file,
        "--nodes": NODE_COUNT,
        "--port": find_first_port(),
        "--threads": 2,
        "--split-size": SPLIT_SIZE,
    }
    environment = {name: value for name, value in os.environ.items() if not name.startswith("COPPICE_")}
    command = [binary, "cluster", *(f"{name}={value}" for name, value in options.items())]
    description_file = directory / "data" / "cluster.json"
    with subprocess.Popen(command, env=environment) as process:
        try:
            wait_until(lambda: description_file.exists() or process.poll() is not None, "the start of the cluster")
            if process.returncode is not None:
                raise RuntimeError(f"command={command} exited with status={process.returncode}")
            nodes = json.loads(description_file.read_text())["nodes"]
            yield Cluster(binary, credentials_file, [node["api_url"] for node in nodes])
        finally:
            process.terminate()
