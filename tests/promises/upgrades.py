"""Checks the promises while the six nodes are upgraded to --new-binary, rolled back, and upgraded for good.

The clients, the checker and the faults are those of faults.py, whose other arguments apply. With an odd seed, nodes
are killed during the finalization. The steps without a fault must fail no call of `coppice bench purlane`.
"""

import argparse
import contextlib
import functools
import json
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults import Faults, run_test
from node_process import wait_until
from nodes import Cluster, FaultTestError, Node
from record import Json

LOAD_SECONDS = 10
REFUSAL_TIMEOUT_SECONDS = 60


class UpgradeFaults(Faults):
    def __init__(
        self, new_binary: str, seed: int, cluster: Cluster, directory: Path, client: list[str], rng: random.Random
    ) -> None:
        super().__init__(cluster, directory, client, rng)
        self.new_binary = new_binary
        self.seed = seed
        self.bench = [cluster.binary, "bench", "purlane", *cluster.credential_flags, "--tables=upgrade"]
        self.bench += [f"--endpoints={','.join(cluster.endpoints)}", "--players=30", "--threads=1"]

    def run_bench(self, *flags: str) -> int:
        """Returns the number of failed calls."""
        result = subprocess.run([*self.bench, *flags], capture_output=True, text=True, check=False)
        if result.returncode:
            raise FaultTestError(f"purlane exited with status={result.returncode}: {result.stderr[-2000:]}")
        return int(json.loads(result.stdout.splitlines()[-1]).get("failed_call_count") or 0)

    @contextlib.contextmanager
    def forbid_failed_calls(self, step: str) -> Iterator[None]:
        print(f"{time.strftime('%T', time.gmtime())} {step}")
        is_finished = threading.Event()

        def count_failed_calls() -> int:
            failed_call_count = 0
            while not is_finished.is_set():
                flags = ["--phases=run,verify", "--rate=100", "--warmup=0", f"--duration={LOAD_SECONDS}"]
                failed_call_count += self.run_bench(*flags)
            return failed_call_count

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(count_failed_calls)
            try:
                time.sleep(2)
                yield
            finally:
                is_finished.set()
        if failed_call_count := future.result():
            raise FaultTestError(f"step={step!r} has failed_call_count={failed_call_count}")

    def run_command(self, *arguments: str) -> None:
        result = self.cluster.run_command(*arguments)
        if result.returncode:
            raise FaultTestError(f"command={arguments} failed: {result.stderr}")

    def install_binary(self, nodes: list[Node], binary: str) -> None:
        """Follows the procedure of docs/guide/operations.md."""
        for node in nodes:
            self.cluster.stop_nodes([node], signal.SIGTERM)
            node.command[0] = binary
            node.start_process()
            self.cluster.wait_until_healthy()
            self.run_command("status", "--wait-healthy", "--wait-timeout=120")

    def check_versions(self, expected_count: int, is_finalized: bool) -> None:
        """`expected_count` nodes run the new binary."""
        nodes: list[Json] = []

        def have_all_nodes_answered() -> bool:
            nodes[:] = self.cluster.get_status()["nodes"]
            return all("versions" in node for node in nodes)

        # A status omits the versions of a node that has not answered it in time.
        wait_until(have_all_nodes_answered, "an answer of every node", REFUSAL_TIMEOUT_SECONDS)
        versions = [node["versions"] for node in nodes]
        expected_version = self.old_version + is_finalized
        new_count = sum(node["latest_format_version"] > self.old_version for node in versions)
        if new_count != expected_count or any(node["format_version"] != expected_version for node in versions):
            raise FaultTestError(f"versions={versions}, expected {expected_count} new nodes at {expected_version}")

    def inject_mixed_faults(self, old_nodes: list[Node], new_nodes: list[Node]) -> None:
        """Each side loses its leaderships to the other, those of the controller and the backup included."""
        for fault, nodes in [
            (self.kill_two_nodes, old_nodes + new_nodes),
            (self.partition_nodes, new_nodes + old_nodes),
            (self.empty_disk, old_nodes + new_nodes),
            (self.restore_old_disk, new_nodes + old_nodes),
            (self.reboot_all_nodes, old_nodes + new_nodes),
        ]:
            print(f"{time.strftime('%T', time.gmtime())} {fault.__name__} {[node.index for node in nodes]}")
            fault_time = time.time()
            fault(nodes)
            time.sleep(0.5)
            self.wait_for_recovery(fault_time)

    def interrupt_finalization(self, nodes: list[Node]) -> None:
        fault_time = time.time()
        with ThreadPoolExecutor(1) as executor:
            executor.submit(self.cluster.run_command, "admin", "finalize-upgrade")
            time.sleep(self.rng.uniform(0, 0.05))
            for node in nodes[:2]:
                node.send_signal(signal.SIGKILL)
        self.restart_nodes(nodes[:2])
        self.wait_for_recovery(fault_time)
        self.run_command("status", "--wait-healthy", "--wait-timeout=120")

    def check_refusal(self, node: Node) -> None:
        self.cluster.stop_nodes([node], signal.SIGTERM)
        command = [self.cluster.binary, *node.command[1:]]
        result = subprocess.run(command, capture_output=True, text=True, timeout=REFUSAL_TIMEOUT_SECONDS, check=False)
        if result.returncode != 1 or "a newer release wrote" not in result.stderr:
            raise FaultTestError(f"the old binary exited with status={result.returncode}: {result.stderr[-2000:]}")
        node.start_process()
        self.cluster.wait_until_healthy()

    def inject_all(self, has_small_disks: bool) -> None:
        cluster = self.cluster
        nodes = self.rng.sample(cluster.data_nodes, len(cluster.data_nodes))
        new_nodes, old_nodes = nodes[:3], nodes[3:]
        self.old_version = cluster.get_status()["nodes"][0]["versions"]["format_version"]
        self.run_bench("--phases=create,fill")
        self.start_backup(nodes)
        with self.forbid_failed_calls("upgrade of three nodes"):
            self.install_binary(new_nodes, self.new_binary)
        if "upgrade every node first" not in cluster.run_command("admin", "finalize-upgrade").stderr:
            raise FaultTestError("the finalization of a partial upgrade was not refused")
        self.inject_mixed_faults(old_nodes, new_nodes)
        self.check_versions(len(new_nodes), is_finalized=False)
        with self.forbid_failed_calls("rollback, and upgrade of all nodes"):
            self.install_binary(new_nodes, cluster.binary)
            self.check_versions(0, is_finalized=False)
            self.install_binary(cluster.nodes, self.new_binary)
        self.check_versions(len(cluster.nodes), is_finalized=False)
        if self.seed % 2:
            self.interrupt_finalization(nodes)
        with self.forbid_failed_calls("finalization"):
            self.run_command("admin", "finalize-upgrade")
            self.check_versions(len(cluster.nodes), is_finalized=True)
            self.check_refusal(nodes[0])
        fault_time = time.time()
        self.interrupt_backup(nodes)
        self.wait_for_recovery(fault_time)


def run_upgrade_test() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--new-binary", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    arguments, other_arguments = parser.parse_known_args()
    create_faults = functools.partial(UpgradeFaults, str(arguments.new_binary.resolve()), arguments.seed)
    # The leaders of release 0.2.0 do not keep the order that `order` checks.
    run_test(create_faults, [*other_arguments, f"--seed={arguments.seed}"], feed_checks=("indexes", "streams"))


if __name__ == "__main__":
    run_upgrade_test()
