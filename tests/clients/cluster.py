"""A temporary three-node cluster on loopback that verifies signatures and splits leaves at a small size."""

import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from node_process import PEER_PORT_OFFSET, LocalCluster, Node, build_address_flags

NODE_COUNT = 3
# Suites run concurrently, so each has its own ports; see docs/internals/testing.md.
PORT_RANGE = range(9300, 9400)
SPLIT_SIZE = "64KB"

Cluster = LocalCluster[Node]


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


@contextmanager
def create_cluster(binary: str, directory: Path) -> Iterator[Cluster]:
    """Yields nodes that are not started, with their files in `directory`, and stops them on exit."""
    cluster = LocalCluster(binary, directory, directory / "runtime", Node)
    first_port = find_first_port()
    for index in range(NODE_COUNT):
        flags = build_address_flags(range(first_port, first_port + NODE_COUNT), index)
        cluster.add_node(flags | {"--threads": 2, "--memory": "512MB", "--split-size": SPLIT_SIZE})
    try:
        yield cluster
    finally:
        cluster.kill_nodes()


@contextmanager
def start_cluster(binary: str, directory: Path) -> Iterator[Cluster]:
    with create_cluster(binary, directory) as cluster:
        cluster.bootstrap_cluster()
        yield cluster
