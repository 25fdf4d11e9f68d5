"""Checks the promises of beyond_memory.py under repeated power losses, which discard unsynced data.

Each disk is an ext4 image on a loop device, so run it as root under `unshare --mount`. A power loss shuts the file
system down without a flush. That cannot reveal a missing sync after a direct write to allocated blocks, nor one of a
directory that another sync of the same file system follows.
"""

import argparse
import fcntl
import functools
import os
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from beyond_memory import RUN_SECONDS, LargeCluster, LargeFaults
from faults import run_test
from node_process import wait_until
from nodes import FaultTestError, Node

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
# The journal is committed only by a sync, and a commit does not write other files' data.
MOUNT_OPTIONS = "loop,discard,data=writeback,noauto_da_alloc,commit=600"
ROUND_COUNT = 5


def get_image_path(node: Node) -> Path:
    return node.disk_directory.with_suffix(".image")


def mount_image(node: Node) -> None:
    subprocess.run(["mount", "-o", MOUNT_OPTIONS, get_image_path(node), node.disk_directory], check=True)


def discard_unsynced_data(node: Node) -> None:
    if not node.disk_directory.is_mount():
        raise FaultTestError(f"disk_directory={node.disk_directory} is not a mount point")
    marker_path = node.disk_directory / "unsynced"
    marker_path.write_text("unsynced")
    descriptor = os.open(node.disk_directory, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)
    subprocess.run(["umount", node.disk_directory], check=True)
    mount_image(node)
    if marker_path.exists() and marker_path.read_bytes() == b"unsynced":
        raise FaultTestError(f"marker_path={marker_path} has survived the power loss")
    node.delete_marker()


class ImageCluster(LargeCluster):
    def __init__(self, disk_size: str, size: str, binary: Path, directory: Path, runtime: Path, port: int) -> None:
        super().__init__(size, binary, directory, runtime, port)
        self.disk_size = disk_size
        # Buffered writes lose more than direct ones.
        for node in self.nodes[::2]:
            node.command.remove("--direct-io")

    def mount_disks(self) -> None:
        for node in self.data_nodes:
            command = ["mkfs.ext4", "-q", "-m0", "-b4096", str(get_image_path(node)), self.disk_size]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            mount_image(node)

    def unmount_disks(self, keeps_content: bool) -> None:
        for node in self.data_nodes:
            subprocess.run(["umount", node.disk_directory], check=True)


class PowerFaults(LargeFaults):
    def cut_power(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.process.kill()
        self.restart_nodes(nodes, discard_unsynced_data)

    def cut_power_of_two_nodes(self, nodes: list[Node]) -> None:
        self.cut_power(nodes[:2])

    def cut_power_during_recovery(self, nodes: list[Node]) -> None:
        self.cut_power(nodes)
        time.sleep(self.rng.uniform(0.3, 3))
        self.cut_power(nodes)

    def cut_power_during_refill(self, nodes: list[Node]) -> None:
        """The other nodes keep running, because after a reboot they would wait for the empty node's previous id."""
        self.empty_disk(nodes)
        time.sleep(self.rng.uniform(2, 5))
        self.cut_power(nodes[:1])

    def inject_all(self, has_small_disks: bool) -> None:
        faults: list[Callable[[list[Node]], None]] = []
        faults += [self.cut_power, self.cut_power_of_two_nodes, self.cut_power_during_recovery] * ROUND_COUNT
        faults += [self.cut_power_during_refill] * 2
        self.rng.shuffle(faults)
        faults.insert(len(faults) // 2, self.start_backup)
        # The check of P7 needs timeouts.
        faults.insert(0, self.pause_node)
        with self.table.offer_load(self.request_rate, RUN_SECONDS):
            for fault in faults:
                time.sleep(self.rng.uniform(0, 4))
                self.inject_fault(fault)
            wait_until(self.cluster.get_restorable_time, "the end of the backup's first scan", 300)
            self.inject_fault(self.interrupt_backup)


def run_power_test() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", default="400MB", help="of the large table")
    parser.add_argument("--disk-size", default="1500M", help="of each image")
    parser.add_argument("--rate", type=int, default=1500, help="requests per second to the large table")
    arguments, other_arguments = parser.parse_known_args()
    create_cluster = functools.partial(ImageCluster, arguments.disk_size, arguments.size)
    run_test(functools.partial(PowerFaults, arguments.rate), [*other_arguments, "--mount-disks"], create_cluster)


if __name__ == "__main__":
    run_power_test()
