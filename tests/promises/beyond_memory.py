"""Checks the promises over TLS, with direct I/O, beside `purlane` on a table of several times a node's memory.

The clients, the checker and the faults are those of faults.py, whose other arguments apply. The large table has a
global index. After the faults it is verified, compared with that index, restored from the backup and verified again.
The disk needs ten times --size of free space.
"""

import argparse
import functools
import os
import random
import time
from collections.abc import Callable
from pathlib import Path

from faults import Faults, run_test
from node_process import wait_until
from nodes import Cluster, Node
from purlane import TABLE_NAME, PurlaneTable, print_step
from record import LARGE_HASH_KEY, Call, get_table_name

RUN_SECONDS = 30


class LargeCluster(Cluster):
    def __init__(self, size: str, binary: Path, directory: Path, runtime_directory: Path, port: int) -> None:
        super().__init__(binary, directory, runtime_directory, port)
        self.size = size
        for node in self.nodes:
            node.command = [argument for argument in node.command if not argument.startswith("--migration-rate")]
            node.command.append("--direct-io")
        # The clients and the generators inherit these.
        os.environ["SSL_CERT_FILE"] = os.environ["COPPICE_CA_FILE"] = str(directory / "cluster.ca.pem")
        self.use_tls()
        self.sdk = self.create_sdk(self.nodes, "admin")
        self.table = PurlaneTable(self.binary, self, ["--index=keys-only", "--index-reads=consistent"])

    def bootstrap_cluster(self) -> None:
        super().bootstrap_cluster()
        self.table.fill_table(self.size)
        self.wait_until_healthy()


class LargeFaults(Faults):
    def __init__(
        self, request_rate: int, cluster: Cluster, directory: Path, client: list[str], rng: random.Random
    ) -> None:
        super().__init__(cluster, directory, client, rng)
        assert isinstance(cluster, LargeCluster)
        self.table = cluster.table
        self.request_rate = request_rate
        tables = ["promises", "promises-indexed", get_table_name("promises", LARGE_HASH_KEY)]
        self.restore_flags = [f"--table={table}" for table in tables]

    def inject_all(self, has_small_disks: bool) -> None:
        faults: list[Callable[[list[Node]], None]] = []
        faults += [self.kill_two_nodes, self.reboot_all_nodes, self.terminate_node, self.pause_node]
        faults += [self.partition_nodes, self.partition_one_way, self.kill_gateway, self.overlap_three_faults]
        faults += [self.interrupt_refill, self.restore_old_disk, self.kill_all_nodes, self.throttle_node]
        faults += [self.empty_disk, self.reboot_node]
        self.rng.shuffle(faults)
        faults.insert(2, self.start_backup)
        with self.table.offer_load(self.request_rate, RUN_SECONDS):
            for fault in faults:
                self.inject_fault(fault)
            wait_until(self.cluster.get_restorable_time, "the end of the backup's first scan", 300)
            self.inject_fault(self.interrupt_backup)
            self.inject_fault(self.damage_files)

    def check_other_tables(self) -> None:
        sizes = [
            sum(path.stat().st_size for path in node.data_directory.rglob("*.table")) for node in self.cluster.nodes
        ]
        print_step(f"table_file_mib={[size >> 20 for size in sizes]}")
        self.table.verify_table()
        response = self.cluster.sdk.execute_call(Call("DescribeTable"), {"TableName": TABLE_NAME}).get_result().response
        (index,) = response["Table"]["GlobalSecondaryIndexes"]
        print_step(f"check-index: {self.cluster.query_json('admin', 'check-index', TABLE_NAME, index['IndexName'])}")
        restore_time = int(time.time())
        wait_until(lambda: self.cluster.get_restorable_time() >= restore_time, f"the backup of time={restore_time}")
        self.table.replace_table_from_backup(restore_time)
        self.table.verify_table()


def run_large_test() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", default="1GB", help="of the large table")
    parser.add_argument("--rate", type=int, default=600, help="requests per second to the large table")
    arguments, other_arguments = parser.parse_known_args()
    create_cluster = functools.partial(LargeCluster, arguments.size)
    run_test(functools.partial(LargeFaults, arguments.rate), other_arguments, create_cluster)


if __name__ == "__main__":
    run_large_test()
