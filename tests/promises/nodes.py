"""A cluster of `coppice node` processes on loopback, each behind a proxy and with a small tmpfs as its disk.

The last node is gateway-only.
"""

import contextlib
import errno
import http.client
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from email.utils import parsedate_to_datetime
from pathlib import Path
from urllib.parse import urlsplit

import node_process
from proxy import Network
from record import Call, Json
from roles import ROLES
from sdk import Endpoints, Sdk, Signer, VectorClock

DATA_NODE_COUNT, NODE_COUNT = 5, 6
PEER_PORT_OFFSET, PROXY_PORT_OFFSET = 10, 20
RECOVERY_TIMEOUT_SECONDS = 120
ONE_SHARD_FLAGS = {"--threads": 1, "--memory": "256MB"}
TWO_SHARD_FLAGS = {"--threads": 4, "--memory": "368MB"}
COUNTER_NAMES = {
    f"coppice_{name}_total"
    for name in (
        *("splits", "promotions", "migrations", "transaction_recoveries", "shared_writes", "rejoins"),
        *("checkpoints", "store_cached_scans", "peer_forwarded_frames", "damaged_ranges", "repairs"),
    )
}


def lacks_only_disk_space(group: Json) -> bool:
    """Returns whether a group of a status is available, and each of its three members is healthy or has a full disk."""
    return group["health"] != "unavailable" and len({*group["healthy_members"], *group["full_members"]}) >= 3


class FaultTestError(Exception):
    """The cluster did not behave as documented."""


class Node(node_process.Node):
    index: int

    def __init__(self, program: Sequence[str], flags: Mapping[str, object], log_file: Path) -> None:
        super().__init__(program, flags, log_file)
        self.disk_directory = self.data_directory.parent
        self.runtime_directory = Path(str(flags["--runtime-dir"]))
        # A node that finds damage while it runs exits, and its next start quarantines the data.
        self.is_damaged = False
        self.counters: Counter[str] = Counter()
        self.disk_directory.mkdir()

    def check_process(self) -> None:
        if self.is_started and self.process.poll() is not None:
            if not self.is_damaged:
                raise FaultTestError(f"node={self.index} exited with status={self.process.returncode}")
            self.start_process()

    def add_counters(self) -> None:
        """Adds the counters of the current process to `counters`. Call it once, before the process ends."""
        with contextlib.suppress(OSError), node_process.OPENER.open(f"{self.endpoint}/metrics", timeout=2) as response:
            for name, _, value in (line.partition(" ") for line in response.read().decode().splitlines()):
                if name in COUNTER_NAMES:
                    self.counters[name] += int(value)

    def create_connection(self) -> http.client.HTTPConnection:
        url = urlsplit(self.endpoint)
        connection_type = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
        return connection_type(url.netloc, timeout=10)

    def delete_marker(self) -> None:
        shutil.rmtree(self.runtime_directory)

    def delete_manifests(self) -> None:
        for path in list(self.data_directory.rglob("*.manifest")):
            path.unlink()

    def toggle_shard_count(self) -> None:
        flags = TWO_SHARD_FLAGS if "--threads=1" in self.command else ONE_SHARD_FLAGS
        self.command = [argument for argument in self.command if argument.partition("=")[0] not in flags]
        self.command += [f"{name}={value}" for name, value in flags.items()]

    def fill_disk(self) -> None:
        with (self.disk_directory / "filler").open("wb", buffering=0) as file:
            try:
                while True:
                    file.write(bytes(1 << 20))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise


class Cluster(node_process.LocalCluster[Node]):
    def __init__(self, binary: Path, directory: Path, runtime_directory: Path, port: int) -> None:
        super().__init__(binary, directory, runtime_directory, Node)
        ports = range(port, port + NODE_COUNT)
        for index in range(NODE_COUNT):
            flags = {
                "--data-dir": directory / f"disk-{index}" / "data",
                "--runtime-dir": runtime_directory / str(index),
                **node_process.build_address_flags(ports, index, PEER_PORT_OFFSET, PROXY_PORT_OFFSET),
                "--machine": f"machine-{index}",
                **(ONE_SHARD_FLAGS if index % 2 else TWO_SHARD_FLAGS),
                "--split-size": "256KB",
                "--split-write-rate": 40,
                "--split-read-rate": 120,
                "--migration-rate": "512KB",
            }
            self.add_node(flags, [] if index < DATA_NODE_COUNT else ["--gateway-only"]).index = index
        self.data_nodes, self.gateway = self.nodes[:DATA_NODE_COUNT], self.nodes[-1]
        self.network = Network(lambda: [node.process.pid if node.is_started else None for node in self.nodes])
        for index in range(NODE_COUNT):
            self.network.start_proxy(index, port + PROXY_PORT_OFFSET + index, port + PEER_PORT_OFFSET + index)
        with self.credentials_file.open("a") as file:
            for index, role in enumerate(ROLES):
                file.write(f"[{role}]\naws_access_key_id = ROLE{index}\nrole = {role}\n")
                file.write(f"aws_secret_access_key = {node_process.SECRET_ACCESS_KEY}\n")
        self.sdk = self.create_sdk(self.nodes, "admin")
        self.backup_url = (directory / "archive").as_uri()

    def create_sdk(self, nodes: list[Node], role: str) -> Sdk:
        endpoints = Endpoints([node.endpoint for node in nodes])
        return Sdk(endpoints, Signer(self.credentials_file, role), VectorClock("faults"), "faults", lambda _: None)

    def mount_disks(self) -> None:
        for node in self.nodes:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", node.disk_directory], check=True)

    def unmount_disks(self, keeps_content: bool) -> None:
        for node in self.nodes:
            if keeps_content and node.data_directory.exists():
                shutil.copytree(node.data_directory, node.disk_directory.with_name(f"saved-disk-{node.index}"))
            subprocess.run(["umount", node.disk_directory], check=True)

    def bootstrap_cluster(self) -> None:
        super().bootstrap_cluster()
        self.wait_until_healthy()

    def start_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.start_process()

    def stop_nodes(self, nodes: list[Node], signal_number: int = signal.SIGKILL) -> None:
        for node in nodes:
            node.add_counters()
        for node in nodes:
            node.send_signal(signal_number)
        for node in nodes:
            node.reap_process()

    def get_status(self) -> Json:
        return self.sdk.execute_call(Call("status"), {}).get_result().response

    def get_restorable_time(self) -> int:
        """Returns the latest restorable Unix time, or 0 if there is none."""
        return int((self.get_status().get("backup") or {}).get("latest_restorable_time") or 0)

    def wait_for_health(self, node: Node, expected_status: int) -> None:
        def has_expected_status() -> bool:
            with contextlib.closing(node.create_connection()) as connection:
                connection.request("GET", "/health")
                return connection.getresponse().status == expected_status

        node_process.wait_until(has_expected_status, f"status={expected_status} of /health on node={node.index}", 20)

    def wait_for_clock_offset(self, node: Node, expected_seconds: int) -> None:
        """A node states its wall clock in the response to a wrong signature."""

        def has_expected_offset() -> bool:
            address = urlsplit(node.endpoint).netloc
            headers = self.sdk.signer.sign_request(
                "/", {"host": address, "x-amz-target": "DynamoDB_20120810.ListTables"}, b"another body"
            )
            with contextlib.closing(node.create_connection()) as connection:
                connection.request("POST", "/", b"{}", headers)
                node_time = parsedate_to_datetime(connection.getresponse().headers["date"]).timestamp()
            return abs(node_time - time.time() - expected_seconds) < 10

        node_process.wait_until(has_expected_offset, f"offset_seconds={expected_seconds} on node={node.index}", 20)

    def wait_until_healthy(self, are_disks_full: bool = False) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while True:
            for node in self.nodes:
                node.check_process()
            status = self.get_status()
            up_count = sum(node["up"] for node in status.get("nodes", []))
            if up_count == NODE_COUNT == len(status["nodes"]) and (
                status["under_replicated_group_count"] == 0
                or (are_disks_full and all(map(lacks_only_disk_space, status["groups"])))
            ):
                return
            if time.monotonic() > deadline:
                raise FaultTestError(f"not fully replicated after timeout={RECOVERY_TIMEOUT_SECONDS} s: {status}")
            time.sleep(0.2)
