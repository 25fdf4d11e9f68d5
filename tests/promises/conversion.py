"""Kills a cluster of --old-binary under load while its backup runs, and starts it with BINARY.

The old release need not support indexes, streams or rolling upgrades. The recording clients and `purlane` keep running
through the upgrade. Two nodes are killed again while they convert their stores. The backup must continue, and seconds
of both releases must restore.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from checker import print_verdicts
from faults import CLIENT_FLAGS, CLOCK_PORT_OFFSET, PORT_COUNT, find_free_ports, print_log_problems
from node_process import wait_until
from nodes import Cluster, FaultTestError
from purlane import PurlaneTable, print_step
from record import LARGE_HASH_KEY, get_table_name, load_calls

LOAD_SECONDS = 20
REQUEST_RATE = 600
# One run of the generator spans the kill and the conversion.
RUN_SECONDS = 75


def upgrade_cluster(cluster: Cluster, binary: str, rng: random.Random) -> float:
    """Returns the seconds from the kill until full replication."""
    started_at = time.monotonic()
    cluster.stop_nodes(cluster.nodes)
    cluster.binary = binary
    for node in cluster.nodes:
        node.command[0] = binary
    cluster.start_nodes(cluster.nodes)
    for node in rng.sample(cluster.data_nodes, 2):
        time.sleep(rng.uniform(0.3, 1.5))
        node.kill_process()
        node.start_process()
    cluster.wait_until_healthy()
    # Step 5 of the upgrade in docs/guide/operations.md.
    for path in list(cluster.directory.glob("disk-*/data/**/before-conversion")):
        shutil.rmtree(path)
    return time.monotonic() - started_at


def read_restore(cluster: Cluster, client: list[str], restore_time: int) -> None:
    flags = [f"--source={cluster.backup_url}", f"--time={restore_time}", f"--table-suffix=-{restore_time}"]
    flags += [f"--table={table}" for table in ("promises", get_table_name("promises", LARGE_HASH_KEY))]
    # A slow leader can leave a second under load unordered. Such a time must pass the same checks.
    flags += ["--allow-unordered"]
    print_step(f"restore: {json.dumps(cluster.query_json('restore', *flags))[:600]}")
    subprocess.run([*client, "restored", f"--restore-time={restore_time}"], check=True)


def run_upgrade(cluster: Cluster, arguments: argparse.Namespace) -> float:
    """Returns the seconds of the outage."""
    binary = str(arguments.binary.resolve())
    client = [sys.executable, str(Path(__file__).with_name("client.py")), "--no-feeds", *cluster.credential_flags]
    client += [f"--endpoints={','.join(cluster.endpoints)}", f"--output-directory={cluster.directory}"]
    table = PurlaneTable(binary, cluster)
    table.fill_table(arguments.size)
    subprocess.run([*client, "create"], check=True)
    cluster.query_json("backup", "start", f"--destination={cluster.backup_url}")
    wait_until(cluster.get_restorable_time, "the end of the backup's first scan", 300)
    addresses = [f"127.0.0.1:{arguments.port + CLOCK_PORT_OFFSET + index}" for index in range(len(CLIENT_FLAGS))]
    processes = []
    try:
        for name, own_address in zip(CLIENT_FLAGS, addresses, strict=True):
            flags = [f"--clock-peer={address}" for address in addresses if address != own_address]
            flags += [f"--clock-listen={own_address}", f"--name={name}", f"--seed={arguments.seed}"]
            processes.append(subprocess.Popen([*client, "load", *flags, *CLIENT_FLAGS[name]]))
        with table.offer_load(REQUEST_RATE, RUN_SECONDS):
            time.sleep(LOAD_SECONDS)
            old_time = cluster.get_restorable_time()
            print_step(f"upgrade at backup={cluster.get_status()['backup']}")
            outage_seconds = upgrade_cluster(cluster, binary, random.Random(arguments.seed))
            print_step(f"fully replicated after outage_seconds={outage_seconds:.1f}")
            time.sleep(LOAD_SECONDS)
            new_time = int(time.time())
            time.sleep(2)
    finally:
        for process in processes:
            process.terminate()
        statuses = [process.wait() for process in processes]
    if any(statuses):
        raise FaultTestError(f"the clients exited with statuses={statuses}")
    subprocess.run([*client, "final"], check=True)
    table.verify_table()
    end_time = int(time.time())
    wait_until(lambda: cluster.get_restorable_time() >= end_time, f"the backup of end_time={end_time}")
    print_step(f"backup={cluster.get_status()['backup']}")
    for restore_time in (old_time, new_time, end_time):
        read_restore(cluster, client, restore_time)
    table.replace_table_from_backup(end_time)
    table.verify_table()
    return outage_seconds


def run_conversion_test() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--old-binary", type=Path, required=True)
    parser.add_argument("--size", default="500MB", help="of the table of `purlane`")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, help=f"the first of {PORT_COUNT} loopback ports; by default, free ones")
    arguments = parser.parse_args()
    arguments.port = arguments.port or find_free_ports()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="coppice-conversion-"))
    print(f"seed={arguments.seed}, directory={directory}")
    is_passed = False
    with tempfile.TemporaryDirectory(prefix="coppice-conversion-", dir="/dev/shm") as runtime_directory:
        cluster = Cluster(arguments.old_binary.resolve(), directory, Path(runtime_directory), arguments.port)
        for node in cluster.nodes:
            node.command = [argument for argument in node.command if not argument.startswith("--migration-rate")]
        try:
            cluster.bootstrap_cluster()
            outage_seconds = run_upgrade(cluster, arguments)
            is_passed = print_verdicts(load_calls(directory.glob("*.jsonl.gz")), outage_seconds)
        except (FaultTestError, RuntimeError, TimeoutError) as error:
            print(f"error: {error}")
        finally:
            cluster.stop_nodes(cluster.nodes)
    if not is_passed:
        print_log_problems(directory)
        sys.exit(f"FAILED with seed={arguments.seed}; the records, logs and disks are in {directory}")
    shutil.rmtree(directory)
    print("PASSED")


if __name__ == "__main__":
    run_conversion_test()
