"""A temporary three-node cluster on loopback that verifies signatures and splits leaves at a small size."""

import json
import random
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from node_process import (
    PEER_PORT_OFFSET,
    Node,
    build_address_flags,
    found_cluster,
    write_cluster_key_file,
    write_credentials_file,
)

NODE_COUNT = 3
PORT_RANGE = range(9400, 9500)
SPLIT_SIZE = "64KB"
ACCESS_KEY_ID = "CLIENTTESTS"
SECRET_ACCESS_KEY = "dummy/secret+for=tests"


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
    """Runs the nodes with their files in `directory`, and stops them on exit."""
    credentials_file = directory / "credentials"
    write_credentials_file(credentials_file, ACCESS_KEY_ID, SECRET_ACCESS_KEY)
    cluster_key_file = write_cluster_key_file(directory)
    first_port = find_first_port()
    nodes = []
    for index in range(NODE_COUNT):
        flags = {
            "--data-dir": directory / f"node-{index}",
            "--runtime-dir": directory / "runtime",
            "--credentials-file": credentials_file,
            "--cluster-key-file": cluster_key_file,
            **build_address_flags(range(first_port, first_port + NODE_COUNT), index),
            "--threads": 2,
            "--memory": "512MB",
            "--split-size": SPLIT_SIZE,
        }
        nodes.append(Node([binary, "node"], flags, directory / f"node-{index}.log"))
    try:
        found_cluster(binary, nodes, credentials_file)
        yield Cluster(binary, credentials_file, [node.endpoint for node in nodes])
    finally:
        for node in nodes:
            node.kill_process()
