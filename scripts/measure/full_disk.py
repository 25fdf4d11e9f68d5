"""Fills the nodes' volume, and reports what works meanwhile, how soon free space cures it, and what DeleteTable frees.

--parent-directory must be on a volume of its own of 1 to 4 GiB, which this program fills completely.
"""

import os
import shutil
import sys
import time
from contextlib import suppress

from client import RawClient, create_key, create_table
from cluster import MIB, Cluster, create_parser, start_cluster, wait_until

MAX_VOLUME_BYTES = 4 << 30
ITEM_BYTES = 100_000


def put_item(client: RawClient, table_name: str, index: int) -> str | None:
    """Returns the error, if there is one."""
    item = {**create_key(index), "text": {"S": os.urandom(ITEM_BYTES // 2).hex()}}
    status, response = client.send_request("PutItem", {"TableName": table_name, "Item": item})
    return None if status == 200 else str(response)


def read_free_mib(cluster: Cluster) -> int:
    return shutil.disk_usage(cluster.directory).free // MIB


def count_readable_items(client: RawClient, table_name: str, item_count: int) -> int:
    requests = ({"TableName": table_name, "Key": create_key(index)} for index in range(item_count))
    return sum("Item" in client.send_request("GetItem", request)[1] for request in requests)


def measure_deletion(cluster: Cluster, client: RawClient, table_name: str, table_mib: float) -> None:
    """Deletes a table that occupies `table_mib` on all nodes together, and sends nothing else."""
    free_mib = read_free_mib(cluster)
    client.call_operation("DeleteTable", {"TableName": table_name})
    seconds = wait_until(lambda: read_free_mib(cluster) > free_mib + table_mib / 2, "freeing the table's space", 60)
    time.sleep(3)
    freed_mib = read_free_mib(cluster) - free_mib
    print(f"  DeleteTable of {table_mib:.0f} MiB: half freed in {seconds:.1f} s, then {freed_mib} MiB")


def run_measurement() -> None:
    options = create_parser(__doc__, memory_mib=352).parse_args()
    if options.parent_directory is None or shutil.disk_usage(options.parent_directory).total > MAX_VOLUME_BYTES:
        sys.exit(
            f"--parent-directory={options.parent_directory} must be on a volume of at most {MAX_VOLUME_BYTES} bytes"
        )
    with start_cluster(options) as cluster:
        client = RawClient(cluster.endpoints[0])
        replicated_item_mib = len(cluster.nodes) * ITEM_BYTES / MIB
        for table_name in ["kept", "small", "large"]:
            create_table(client, table_name)
        item_count = round(read_free_mib(cluster) / 4 / replicated_item_mib)
        for index in range(item_count):
            wait_until(lambda: put_item(client, "small", index) is None, "a write")  # noqa: B023
        print("with ample space:")
        measure_deletion(cluster, client, "small", item_count * replicated_item_mib)

        item_count = 0
        while "disk" not in (error := put_item(client, "large", item_count) or ""):
            item_count += not error
        print(f"filled by writes, {read_free_mib(cluster)} MiB free: {error}")
        print(f"  {count_readable_items(client, 'large', item_count)} of {item_count} items are readable")
        measure_deletion(cluster, client, "large", item_count * replicated_item_mib)
        for index in range(100):
            wait_until(lambda: put_item(client, "kept", index) is None, "a write")  # noqa: B023

        filler_path = cluster.directory / "filler"
        with filler_path.open("wb", buffering=0) as filler, suppress(OSError):
            while True:
                filler.write(bytes(MIB))
        time.sleep(10)
        print(f"filled by another program, {read_free_mib(cluster)} MiB free: {put_item(client, 'kept', 0)}")
        print(f"  {count_readable_items(client, 'kept', 100)} of 100 items are readable")
        filler_path.unlink()
        seconds = wait_until(lambda: put_item(client, "kept", 0) is None, "a write")
        print(f"  a write succeeds {seconds:.1f} s after the file is removed")


if __name__ == "__main__":
    run_measurement()
