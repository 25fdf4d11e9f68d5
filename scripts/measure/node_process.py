"""Starts `coppice node` processes on loopback and bootstraps their cluster, through the command line and HTTP only.

The measurements, tests/clients and tests/promises share this module; the two test directories link to it.
"""

import contextlib
import json
import os
import re
import secrets
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Generic, TypeVar

PEER_PORT_OFFSET = 5050
ACCESS_KEY_ID = "LOCALCLUSTER"
SECRET_ACCESS_KEY = "dummy/secret+for=tests"

# No proxy of the environment may receive requests for loopback.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 120) -> float:
    """Polls `condition` until it returns a true value, and returns the seconds that this took."""
    started_at = time.monotonic()
    while not condition():
        if time.monotonic() - started_at > timeout_seconds:
            raise TimeoutError(f"{description} did not happen within timeout_seconds={timeout_seconds}")
        time.sleep(0.02)
    return time.monotonic() - started_at


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def write_credentials_file(path: Path, access_key_id: str, secret_access_key: str) -> None:
    path.write_text(f"[default]\naws_access_key_id = {access_key_id}\naws_secret_access_key = {secret_access_key}\n")


def build_address_flags(
    ports: range, index: int, peer_offset: int = PEER_PORT_OFFSET, advertised_offset: int = PEER_PORT_OFFSET
) -> dict[str, object]:
    """Returns the addresses of the node with the API port `ports[index]`. The offsets differ behind a proxy."""
    return {
        "--listen": f"127.0.0.1:{ports[index]}",
        "--peer-listen": f"127.0.0.1:{ports[index] + peer_offset}",
        "--advertise": f"127.0.0.1:{ports[index] + advertised_offset}",
        "--join": ",".join(f"127.0.0.1:{port + advertised_offset}" for port in ports),
    }


def find_socket_owner(local_port: int, remote_port: int, process_ids: list[int | None]) -> int | None:
    """Returns the index of the process that owns the loopback connection from `local_port` to `remote_port`."""
    addresses = f":{local_port:04X} 0100007F:{remote_port:04X} 01 "
    with open("/proc/net/tcp") as table:
        inode = next((line.split()[9] for line in table if addresses in line), None)
    for index, process_id in enumerate(process_ids):
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if os.readlink(descriptor) == f"socket:[{inode}]":
                        return index
    return None


class Node:
    """One node. `program` is its command line up to `flags`."""

    def __init__(self, program: Sequence[str], flags: Mapping[str, object], log_file: Path) -> None:
        self.command = [*program, *(f"{name}={value}" for name, value in flags.items())]
        self.endpoint = f"http://{flags['--listen']}"
        self.data_directory = Path(str(flags["--data-dir"]))
        self.log_file = log_file
        self.is_started = False
        self.opener = OPENER

    def use_tls(self, ca_file: Path) -> None:
        """Makes the next start serve TLS, with a certificate that `ca_file` verifies."""
        self.command.append("--tls")
        self.endpoint = self.endpoint.replace("http:", "https:")
        tls_handler = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca_file))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls_handler)

    def start_process(self, environment: Mapping[str, str] | None = None) -> None:
        """Starts the node, with the variables of `environment` in addition to those of this process."""
        # Test machines often run no time service. Unlike a flag, the variable also suits older binaries.
        variables = {"COPPICE_TRUST_CLOCK": "true", **os.environ, **(environment or {})}
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, env=variables)
        self.is_started = True

    def send_signal(self, signal_number: int) -> None:
        if self.is_started:
            self.process.send_signal(signal_number)

    def reap_process(self) -> None:
        if self.is_started:
            self.process.wait()
            self.is_started = False

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        self.reap_process()

    def stop_process(self) -> None:
        self.send_signal(signal.SIGTERM)
        self.reap_process()

    def pause_process(self) -> None:
        self.send_signal(signal.SIGSTOP)

    def resume_process(self) -> None:
        self.send_signal(signal.SIGCONT)

    def read_health(self) -> dict[str, Any]:
        """Returns the body of /health, or an empty one unless the node is ready."""
        try:
            with self.opener.open(f"{self.endpoint}/health", timeout=5) as response:
                return dict(json.load(response))
        except OSError:
            return {}

    def read_metrics(self, labels: str = "") -> dict[str, float]:
        """Returns the sum of each metric's series whose labels start with `labels`, by its name without `coppice_`."""
        with self.opener.open(f"{self.endpoint}/metrics", timeout=10) as response:
            text = response.read().decode()
        samples = re.findall(rf"^coppice_(\w+){re.escape(labels)}.* (\S+)$", text, re.MULTILINE)
        totals: dict[str, float] = {}
        for name, value in samples:
            totals[name] = totals.get(name, 0) + float(value)
        return totals

    def read_metric(self, name: str, labels: str = "") -> float:
        return self.read_metrics(labels).get(name, 0)

    def read_cpu_seconds(self) -> float:
        """Returns the user and system time of all threads."""
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read_peak_rss_mib(self) -> int:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) // 1024


def wait_until_replicated(nodes: Sequence[Node], timeout_seconds: float = 120) -> float:
    def is_replicated() -> bool:
        return all(node.read_health().get("is_fully_replicated") for node in nodes)

    return wait_until(is_replicated, "full replication", timeout_seconds)


NodeType = TypeVar("NodeType", bound=Node)


class LocalCluster(Generic[NodeType]):
    """Nodes that verify signatures, with their keys, logs and data in `directory`."""

    def __init__(self, binary: str | Path, directory: Path, runtime_directory: Path, node_type: type[NodeType]) -> None:
        self.node_type = node_type
        self.binary = str(binary)
        self.directory = directory
        self.runtime_directory = runtime_directory
        self.credentials_file = directory / "credentials"
        self.credential_flags = [f"--credentials-file={self.credentials_file}"]
        self.nodes: list[NodeType] = []
        self.endpoints: list[str] = []
        write_credentials_file(self.credentials_file, ACCESS_KEY_ID, SECRET_ACCESS_KEY)
        # The zeros mark a key that needs no init token, which releases without `keygen --no-init-token` accept too.
        (directory / "cluster.key").write_text("00000000" + secrets.token_hex(28))

    def add_node(
        self, flags: Mapping[str, object], arguments: Sequence[str] = (), prefix: Sequence[str] = ()
    ) -> NodeType:
        """Adds a node without starting it. `flags` override the defaults, and `prefix` wraps the program."""
        index = len(self.nodes)
        defaults = {
            "--data-dir": self.directory / f"node-{index}",
            "--runtime-dir": self.runtime_directory,
            "--credentials-file": self.credentials_file,
            "--cluster-key-file": self.directory / "cluster.key",
        }
        node = self.node_type(
            [*prefix, self.binary, "node", *arguments], {**defaults, **flags}, self.directory / f"node-{index}.log"
        )
        self.nodes.append(node)
        self.endpoints.append(node.endpoint)
        return node

    def use_tls(self) -> None:
        """Makes the nodes, which must not have started, and the commands use TLS."""
        ca_file = self.directory / "cluster.ca.pem"
        flags = [f"--cluster-key-file={self.directory / 'cluster.key'}", f"--ca-file={ca_file}"]
        subprocess.run([self.binary, "keygen", "--ca-only", *flags], check=True, stdout=subprocess.DEVNULL)
        self.credential_flags.append(f"--ca-file={ca_file}")
        for node in self.nodes:
            node.use_tls(ca_file)
        self.endpoints = [node.endpoint for node in self.nodes]

    def bootstrap_cluster(self) -> None:
        """Starts the nodes, runs `coppice init`, and returns once every group has its replicas."""
        for node in self.nodes:
            node.start_process()
        self.query_json("init")
        self.wait_until_replicated()

    def wait_until_replicated(self, timeout_seconds: float = 120) -> float:
        return wait_until_replicated(self.nodes, timeout_seconds)

    def run_command(self, *arguments: str, node_index: int = 0) -> subprocess.CompletedProcess[str]:
        """Runs a `coppice` command against one node."""
        flags = [f"--endpoint={self.endpoints[node_index]}", *self.credential_flags]
        return subprocess.run([self.binary, *arguments, *flags], capture_output=True, text=True, check=False)

    def query_json(self, *arguments: str) -> dict[str, Any]:
        """Returns the JSON output of a `coppice` command that must succeed."""
        result = self.run_command(*arguments, "--json")
        if result.returncode != 0:
            raise RuntimeError(f"command={result.args} failed: {result.stderr}{result.stdout[:2000]}")
        return dict(json.loads(result.stdout))

    def list_leaves(self, table_name: str) -> list[dict[str, Any]]:
        return select_leaves(self.query_json("tree", table_name))

    def kill_nodes(self) -> None:
        for node in self.nodes:
            node.kill_process()


def select_leaves(tree: dict[str, Any]) -> list[dict[str, Any]]:
    return [partition for partition in tree["partitions"] if partition["kind"] != "forwarder"]
