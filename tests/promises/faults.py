"""Runs three recording clients and `coppice bench purlane` on six nodes, injects each fault, and checks the record.

The seed chooses the order of the faults, their nodes and the clients' requests. Timing is not reproducible, so a
failed run keeps its records, logs and disks.
"""

import argparse
import itertools
import json
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from checker import print_verdicts
from node_process import wait_until
from nodes import Cluster, FaultTestError, Node
from record import Call, Json, load_calls
from recreation import check_recreation
from restores import is_refusal_justified, is_unordered_refusal_justified
from roles import ROLES, find_role_errors
from wall_clock import WallClock
from workload import encode_key

CLOCK_PORT_OFFSET, PORT_COUNT = 29, 32
PURLANE_SECONDS = 90
# Longer than the server's deadline, so that it reports timeouts.
PARTITION_SECONDS = 6
# Longer than the clients' timeout, so that the node resumes with requests whose client has disconnected.
PAUSE_SECONDS = 12
# The time that nodes get to find a relay, and the time for which they must then serve every call.
RELAY_SEARCH_SECONDS, PROBE_SECONDS = 4, 5
# A node is degraded after four slow seconds.
THROTTLE_SECONDS = 7
# A step exceeds the life of a retry record and of an expiring item, but not the skew that a signature may have.
CLOCK_STEP_SECONDS, EXPIRING_ITEM_SECONDS = 720, 30
RESTORE_COUNT = 3
PRINTED_LOG_LINE_COUNT = 20
# The second start finds no spare log segment.
FULL_DISK_RESTART_COUNT = 2
CLIENT_FLAGS = {
    "a": ["--threads=24", "--rate=120"],
    "b": ["--threads=24", "--rate=120"],
    "c": ["--threads=150", "--rate=60", "--provoke-timeouts"],
}


class Faults:
    """Each method injects one fault into a healthy cluster and ends it. `nodes` has the data nodes in random order."""

    def __init__(self, cluster: Cluster, directory: Path, client: list[str], rng: random.Random) -> None:
        self.cluster = cluster
        self.client = client
        self.directory = directory
        self.rng = rng
        # The latest restorable time after each fault, once the backup runs.
        self.restorable_times: set[int] = set()
        self.crash_time = 0
        self.kill_time = 0
        # The Unix times at which each fault began, and at which the cluster was healthy again.
        self.outages: list[tuple[float, float]] = []
        # Further flags of the restores that the checker examines.
        self.restore_flags: list[str] = []

    def wait_for_recovery(self, fault_time: float) -> None:
        self.cluster.wait_until_healthy()
        self.outages.append((fault_time, time.time()))

    def block_links(self, senders: list[Node], receivers: list[Node], is_one_way: bool = False) -> None:
        links = [(sender.index, receiver.index) for sender, receiver in itertools.product(senders, receivers)]
        self.cluster.network.set_blocked_links(links if is_one_way else links + [link[::-1] for link in links])

    def restore_links(self) -> None:
        self.cluster.network.set_blocked_links([])

    def restart_nodes(self, nodes: list[Node], change_disk: Callable[[Node], None] = lambda _: None) -> None:
        self.cluster.stop_nodes(nodes)
        for node in nodes:
            change_disk(node)
        time.sleep(1)
        self.cluster.start_nodes(nodes)

    def kill_two_nodes(self, nodes: list[Node]) -> None:
        self.restart_nodes(nodes[:2])

    def kill_all_nodes(self, nodes: list[Node]) -> None:
        self.restart_nodes(nodes)

    def reboot_node(self, nodes: list[Node]) -> None:
        self.restart_nodes(nodes[:1], Node.delete_marker)

    def reboot_all_nodes(self, nodes: list[Node]) -> None:
        self.restart_nodes(nodes, Node.delete_marker)

    def terminate_node(self, nodes: list[Node]) -> None:
        self.cluster.stop_nodes(nodes[:1], signal.SIGTERM)
        self.cluster.start_nodes(nodes[:1])

    def pause_node(self, nodes: list[Node]) -> None:
        nodes[0].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        nodes[0].send_signal(signal.SIGCONT)

    def throttle_node(self, nodes: list[Node]) -> None:
        """The node runs for a fifth of the time, until its peers can have found it degraded."""
        for _ in range(THROTTLE_SECONDS * 4):
            nodes[0].send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            nodes[0].send_signal(signal.SIGCONT)
            time.sleep(0.05)

    def kill_gateway(self, _: list[Node]) -> None:
        """The gateway receives no vote for the prepares that it has sent, so the data nodes must recover them."""
        self.block_links(self.cluster.data_nodes, [self.cluster.gateway], is_one_way=True)
        time.sleep(0.5)
        self.restart_nodes([self.cluster.gateway])
        self.restore_links()

    def change_shard_counts(self, nodes: list[Node]) -> None:
        self.restart_nodes(nodes[:3], Node.toggle_shard_count)

    def lose_two_stores(self, nodes: list[Node]) -> None:
        self.restart_nodes(nodes[:2], Node.delete_manifests)

    def partition_nodes(self, nodes: list[Node]) -> None:
        self.block_links(nodes[:2], [*nodes[2:], self.cluster.gateway])
        time.sleep(PARTITION_SECONDS)
        self.restore_links()

    def partition_one_way(self, nodes: list[Node]) -> None:
        """The node's requests and log entries are delivered, but nothing reaches it. Only it must report a problem."""
        others = [*nodes[1:], self.cluster.gateway]
        self.block_links(others, nodes[:1], is_one_way=True)
        time.sleep(PARTITION_SECONDS)
        self.cluster.wait_for_health(nodes[0], 503)
        for node in others:
            self.cluster.wait_for_health(node, 200)
        self.restore_links()
        self.cluster.wait_for_health(nodes[0], 200)

    def partition_partially(self, nodes: list[Node]) -> None:
        """Only the last node reaches both halves. Every node must serve every key while that lasts."""
        self.block_links(nodes[:2], nodes[2:4])
        time.sleep(RELAY_SEARCH_SECONDS)
        if subprocess.run([*self.client, "probe", f"--duration={PROBE_SECONDS}"], check=False).returncode:
            raise FaultTestError("calls failed during a partial partition")
        self.restore_links()

    def empty_disk(self, nodes: list[Node]) -> None:
        self.restart_nodes(nodes[:1], lambda node: shutil.rmtree(node.data_directory))

    def overlap_three_faults(self, nodes: list[Node]) -> None:
        """One node is cut off, a second is paused and a third crashes. They return in another order."""
        self.block_links(nodes[:1], [*nodes[1:], self.cluster.gateway])
        time.sleep(1.5)
        nodes[1].send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        self.restart_nodes(nodes[2:3])
        self.restore_links()
        time.sleep(1)
        nodes[1].send_signal(signal.SIGCONT)

    def interrupt_refill(self, nodes: list[Node]) -> None:
        """While one node refills its empty disk, a second is cut off and a third crashes."""
        self.empty_disk(nodes)
        time.sleep(0.5)
        self.block_links(nodes[1:2], [nodes[0], *nodes[2:]])
        self.restart_nodes(nodes[2:3])
        time.sleep(1.5)
        self.restore_links()

    def recreate_table(self) -> None:
        def crash_node() -> None:
            self.restart_nodes(self.cluster.data_nodes[:1])
            self.cluster.wait_until_healthy()

        print(f"{time.strftime('%T', time.gmtime())} monotonic={time.monotonic():.1f} recreate_table")
        check_recreation(self.cluster.sdk, crash_node)

    def step_clocks(self) -> None:
        """Each data node's wall clock is ahead and then behind for a while, and a client checks time to live."""
        print(f"{time.strftime('%T', time.gmtime())} monotonic={time.monotonic():.1f} step_clocks")
        nodes = self.cluster.data_nodes
        clocks = [WallClock(self.directory / f"clock-{node.index}") for node in nodes]
        fault_time = time.time()
        self.cluster.stop_nodes(nodes)
        for node, clock in zip(nodes, clocks, strict=True):
            node.start_process(clock.build_environment())
        self.wait_for_recovery(fault_time)
        with subprocess.Popen([*self.client, "expiry", f"--duration={EXPIRING_ITEM_SECONDS}"]) as expiry_client:
            for node, clock in zip(nodes, clocks, strict=True):
                for offset_seconds in (CLOCK_STEP_SECONDS, -CLOCK_STEP_SECONDS, 0):
                    time.sleep(1.5)
                    clock.set_offset(offset_seconds)
                    self.cluster.wait_for_clock_offset(node, offset_seconds)
        if expiry_client.returncode:
            raise FaultTestError(f"the check of time to live exited with status={expiry_client.returncode}")
        self.cluster.wait_until_healthy()

    def restore_old_disk(self, nodes: list[Node]) -> None:
        """The restored node and a lagging one form a quorum that lacks acknowledged writes, and must not serve."""
        restored_node, lagging_node, others = nodes[0], nodes[1], nodes[2:]
        backup_directory = self.directory / "backup"
        restored_node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(restored_node.data_directory, backup_directory)
        restored_node.send_signal(signal.SIGCONT)
        self.block_links([lagging_node], [restored_node, *others])
        time.sleep(2.5)
        self.cluster.stop_nodes([restored_node, lagging_node])
        shutil.rmtree(restored_node.data_directory)
        shutil.move(backup_directory, restored_node.data_directory)
        if self.rng.random() < 0.5:
            restored_node.delete_marker()
        self.block_links([restored_node, lagging_node], others)
        self.cluster.start_nodes([restored_node, lagging_node])
        time.sleep(3.5)
        self.restore_links()

    def damage_files(self, nodes: list[Node]) -> None:
        suffixes = self.rng.choice([(".table",), (".segment",)])

        def flip_bits(node: Node) -> None:
            node.is_damaged = True
            for path in [path for path in node.data_directory.rglob("*") if path.suffix in suffixes]:
                content = bytearray(path.read_bytes())
                for offset in range(self.rng.randrange(1000), len(content), 4096):
                    content[offset] ^= 1
                path.write_bytes(content)

        self.restart_nodes(nodes[:1], flip_bits)

    def fill_disks(self, nodes: list[Node]) -> None:
        """Fills one disk and then all. Reads must go on, also across restarts, and writes must resume without one."""
        for filled_nodes in (nodes[:1], nodes[1:]):
            for node in filled_nodes:
                node.fill_disk()
            time.sleep(2.5)
        key = {"TableName": "promises", "Key": encode_key("probe/probe")}
        self.wait_until_served("GetItem", key)
        for _ in range(FULL_DISK_RESTART_COUNT):
            self.restart_nodes(nodes, Node.fill_disk)
            self.cluster.wait_until_healthy(are_disks_full=True)
            self.wait_until_served("GetItem", key)
        for node in nodes:
            (node.disk_directory / "filler").unlink()
        self.wait_until_served("DeleteItem", key)

    def wait_until_served(self, operation: str, request: Json) -> None:
        result = self.cluster.sdk.execute_call(Call(operation), request, max_attempts=10).get_result()
        if result.status != 200:
            raise FaultTestError(f"{operation} failed with status={result.status}, response={result.response}")

    def start_backup(self, _: list[Node]) -> None:
        self.cluster.query_json("backup", "start", f"--destination={self.cluster.backup_url}")

    def interrupt_backup(self, nodes: list[Node]) -> None:
        """The backup is 5-10 s behind, so it has usually not archived `crash_time` when all nodes are killed."""
        self.crash_time = int(time.time())
        time.sleep(2)
        self.kill_time = int(time.time())
        self.restart_nodes(nodes)

    def inject_fault(self, fault: Callable[[list[Node]], None]) -> None:
        time.sleep(1)
        nodes = self.rng.sample(self.cluster.data_nodes, len(self.cluster.data_nodes))
        order = [node.index for node in nodes]
        print(f"{time.strftime('%T', time.gmtime())} monotonic={time.monotonic():.1f} {fault.__name__} {order}")
        fault_time = time.time()
        fault(nodes)
        time.sleep(0.5)
        self.wait_for_recovery(fault_time)
        if restorable_time := self.cluster.get_restorable_time():
            self.restorable_times.add(restorable_time)

    def inject_all(self, has_small_disks: bool) -> None:
        faults: list[Callable[[list[Node]], None]] = []
        faults += [self.kill_two_nodes, self.kill_all_nodes, self.reboot_node, self.reboot_all_nodes]
        faults += [self.terminate_node, self.pause_node, self.partition_nodes, self.partition_one_way]
        faults += [self.empty_disk, self.restore_old_disk, *([self.fill_disks] if has_small_disks else [])]
        faults += [self.partition_partially, self.throttle_node, self.kill_gateway]
        faults += [self.change_shard_counts, self.lose_two_stores]
        self.rng.shuffle(faults)
        # Puts of one item overlap only while no backup runs, so each mode gets half of the faults.
        faults.insert(len(faults) // 2, self.start_backup)
        faults += [self.overlap_three_faults, self.interrupt_refill]
        self.recreate_table()
        # Damage can be found late, so a fault after it could destroy a second copy of the same data.
        for fault in [*faults, self.interrupt_backup, self.damage_files]:
            if fault == self.interrupt_backup:
                self.step_clocks()
            self.inject_fault(fault)

    def check_other_tables(self) -> None:
        """Runs after all other checks. A subclass that adds tables checks them here."""


CreateFaults = Callable[[Cluster, Path, list[str], random.Random], Faults]


def read_restores(cluster: Cluster, client: list[str], faults: Faults) -> None:
    """Restores the last of `restorable_times`, a time after every write, `crash_time` and `kill_time`.

    Only the point of `kill_time` can have been lost before it was stored.
    """
    end_time = int(time.time()) + 2
    wait_until(lambda: cluster.get_restorable_time() >= end_time, f"the backup of end_time={end_time}")
    required_times = {*sorted(faults.restorable_times)[-RESTORE_COUNT:], faults.crash_time, end_time}
    for restore_time in {*required_times, faults.kill_time}:
        flags = [f"--source={cluster.backup_url}", f"--time={restore_time}", f"--table-suffix=-{restore_time}"]
        flags += faults.restore_flags
        result = cluster.run_command("restore", *flags, "--json")
        if result.returncode and "is not ordered" in result.stderr:
            # A fault or a slow leader has prevented the pause. Such a time must pass the same checks.
            if not is_unordered_refusal_justified(restore_time, result.stderr, faults.outages):
                raise FaultTestError(f"no ordered time is near, with outages={faults.outages}: {result.stderr}")
            result = cluster.run_command("restore", *flags, "--json", "--allow-unordered")
        refusal = result.stderr if result.returncode and "a group did not answer" in result.stderr else ""
        if refusal and restore_time != end_time and "clocks disagreed" not in refusal:
            # A slow recovery can leave a group without a leader for over 10 s. Such a time must pass the same checks.
            result = cluster.run_command("restore", *flags, "--json", "--allow-uncertain")
        if result.returncode == 0:
            job = json.loads(result.stdout)
            bounds_ms = [job["includes_writes_before_ms"], job["excludes_writes_after_ms"]]
            if None in bounds_ms:
                raise FaultTestError(f"the restore of time={restore_time} has an unknown bound: bounds_ms={bounds_ms}")
            bounds = [bound_ms / 1000 for bound_ms in bounds_ms]
            if refusal and not is_refusal_justified(restore_time, bounds, faults.outages):
                raise FaultTestError(f"none of outages={faults.outages} explains the refusal: {refusal}")
            flags = [f"--restore-time={restore_time}", "--restore-bounds", *map(str, bounds)]
            subprocess.run([*client, "restored", *flags], check=True)
        elif restore_time in required_times or "is in a gap" not in result.stderr:
            raise FaultTestError(f"the restore of time={restore_time} failed: {result.stderr}")


def check_roles(cluster: Cluster) -> None:
    for role, node in itertools.product(ROLES, cluster.nodes):
        if errors := find_role_errors(cluster.create_sdk([node], role), "promises", role):
            raise FaultTestError("; ".join(errors))


def run_faults(
    cluster: Cluster,
    directory: Path,
    arguments: argparse.Namespace,
    create_faults: CreateFaults,
    feed_checks: tuple[str, ...],
) -> bool:
    """Returns whether purlane verified its table."""
    flags = [f"--endpoints={','.join(node.endpoint for node in cluster.nodes)}"]
    flags += [f"--credentials-file={cluster.credentials_file}"]
    client = [sys.executable, str(Path(__file__).with_name("client.py")), *flags, f"--output-directory={directory}"]
    bench = [str(cluster.binary), "bench", "purlane", *flags, "--players=30", "--threads=1"]
    subprocess.run([*client, "create"], check=True)
    subprocess.run([*bench, "--phases=create,fill"], check=True, stdout=subprocess.DEVNULL)
    bench += ["--phases=run,verify", "--rate=200", "--concurrency=128", f"--duration={PURLANE_SECONDS}"]
    # A paused node would otherwise collect every connection, and the other nodes would get no load.
    bench += ["--skip-busy-endpoints"]
    with (directory / "purlane.log").open("wb") as log:
        processes = [subprocess.Popen([*bench, "--setup-timeout=180"], stdout=log, stderr=log)]
    try:
        addresses = [f"127.0.0.1:{arguments.port + CLOCK_PORT_OFFSET + index}" for index in range(len(CLIENT_FLAGS))]
        for name, own_address in zip(CLIENT_FLAGS, addresses, strict=True):
            clock_flags = [f"--clock-peer={address}" for address in addresses if address != own_address]
            clock_flags += [f"--clock-listen={own_address}"]
            load_flags = [f"--name={name}", f"--seed={arguments.seed}", *CLIENT_FLAGS[name]]
            processes.append(subprocess.Popen([*client, "load", *load_flags, *clock_flags]))
        processes += [subprocess.Popen([*client, name, f"--seed={arguments.seed}"]) for name in feed_checks]
        faults = create_faults(cluster, directory, client, random.Random(arguments.seed))
        faults.inject_all(arguments.mount_disks)
        time.sleep(1)
    except BaseException:
        processes[0].kill()
        raise
    finally:
        for process in processes[1:]:
            process.terminate()
        bench_status, *client_statuses = [process.wait() for process in processes]
    if any(client_statuses):
        raise FaultTestError(f"the clients exited with statuses={client_statuses}")
    cluster.wait_until_healthy()
    subprocess.run([*client, "final"], check=True)
    read_restores(cluster, client, faults)
    check_roles(cluster)
    faults.check_other_tables()
    summary_line = (directory / "purlane.log").read_text().splitlines()[-1]
    summary = json.loads(summary_line) if summary_line.startswith("{") else {"error": summary_line}
    print("purlane:", {name: summary.get(name) for name in ("verified", "violations", "failed_call_count", "error")})
    return bench_status == 0 and summary.get("verified") is True


def print_log_problems(directory: Path) -> None:
    """Puts the last warnings and errors of each node into the output, which outlives `directory` in CI."""
    for path in sorted(directory.glob("node-*.log")):
        lines = [line for line in path.read_text(errors="replace").splitlines() if " INFO " not in line]
        print(f"{path.name}:", *lines[-PRINTED_LOG_LINE_COUNT:], sep="\n    ")


def find_free_ports() -> int:
    """Returns the first of PORT_COUNT free ports below Linux's ephemeral range."""
    candidates = range(19_000, 21_000, PORT_COUNT)
    for first_port in random.sample(candidates, len(candidates)):
        with suppress(OSError), ExitStack() as listeners:
            for port in range(first_port, first_port + PORT_COUNT):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port
    raise FaultTestError(f"no {PORT_COUNT} consecutive ports are free in {candidates}")


def run_test(
    create_faults: CreateFaults = Faults,
    command_arguments: list[str] | None = None,
    create_cluster: Callable[[Path, Path, Path, int], Cluster] = Cluster,
    feed_checks: tuple[str, ...] = ("indexes", "streams", "order"),
) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, help=f"the first of {PORT_COUNT} loopback ports; by default, free ones")
    parser.add_argument("--mount-disks", action="store_true", help="mount and fill tmpfs disks; use with unshare -rm")
    arguments = parser.parse_args(command_arguments)
    arguments.port = arguments.port or find_free_ports()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="coppice-promises-"))
    print(f"seed={arguments.seed}, directory={directory}")
    is_passed = False
    with tempfile.TemporaryDirectory(prefix="coppice-promises-", dir="/dev/shm") as runtime_directory:
        cluster = create_cluster(arguments.binary.resolve(), directory, Path(runtime_directory), arguments.port)
        try:
            if arguments.mount_disks:
                cluster.mount_disks()
            cluster.bootstrap_cluster()
            is_verified = run_faults(cluster, directory, arguments, create_faults, feed_checks)
            is_passed = print_verdicts(load_calls(directory.glob("*.jsonl.gz")), outage_seconds=0) and is_verified
        except (FaultTestError, RuntimeError, TimeoutError) as error:
            print(f"error: {error}")
            print_verdicts(load_calls(directory.glob("*.jsonl.gz")), outage_seconds=0)
        finally:
            cluster.stop_nodes(cluster.nodes)
            print("node counters:", dict(sum((node.counters for node in cluster.nodes), Counter[str]())))
            if arguments.mount_disks:
                cluster.unmount_disks(keeps_content=not is_passed)
    if not is_passed:
        print_log_problems(directory)
        sys.exit(f"FAILED with seed={arguments.seed}; the records, logs and disks are in {directory}")
    shutil.rmtree(directory)
    print("PASSED")


if __name__ == "__main__":
    run_test()
