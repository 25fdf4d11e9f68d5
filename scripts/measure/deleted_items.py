"""Deletes nearly all items of a table, then scans it beside reads of another table, and watches the disk space."""

import statistics
import time
import uuid
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from client import Document, RawClient, create_key, create_table
from cluster import MIB, Cluster, create_parser, run_periodically, start_cluster

BATCH_ITEM_COUNT = 25
PROCESS_COUNT = 12


def write_items(endpoint: str, indexes: list[int], value_bytes: int | None) -> None:
    """Puts the items of `indexes`, or deletes them if `value_bytes` is None."""
    client = RawClient(endpoint)
    for start in range(0, len(indexes), BATCH_ITEM_COUNT):
        keys = map(create_key, indexes[start : start + BATCH_ITEM_COUNT])
        requests: list[Document]
        if value_bytes is None:
            requests = [{"DeleteRequest": {"Key": key}} for key in keys]
        else:
            requests = [{"PutRequest": {"Item": {**key, "value": {"S": "x" * value_bytes}}}} for key in keys]
        while requests:
            body, headers = client.sign_request("BatchWriteItem", {"RequestItems": {"large": requests}})
            status, response = client.send_signed_request(body, {**headers, "amz-sdk-invocation-id": str(uuid.uuid4())})
            if status == 200 and b'"large"' not in response:
                break
            time.sleep(0.05)


def write_in_parallel(cluster: Cluster, indexes: list[int], value_bytes: int | None) -> None:
    endpoints = [cluster.endpoints[index % len(cluster.endpoints)] for index in range(PROCESS_COUNT)]
    shares = [indexes[index::PROCESS_COUNT] for index in range(PROCESS_COUNT)]
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        list(executor.map(partial(write_items, value_bytes=value_bytes), endpoints, shares))


def count_items(client: RawClient) -> int:
    item_count = 0
    parameters: Document = {"TableName": "large", "Select": "COUNT"}
    while True:
        page = client.call_operation("Scan", parameters)
        item_count += int(page["Count"])
        if "LastEvaluatedKey" not in page:
            return item_count
        parameters["ExclusiveStartKey"] = page["LastEvaluatedKey"]


def measure_scans(cluster: Cluster, expected_count: int) -> None:
    readers = [RawClient(endpoint) for endpoint in cluster.endpoints]
    read_ms: list[float] = []
    scan_ms: list[float] = []

    def read_other_table() -> None:
        reader = readers[len(read_ms) % len(readers)]
        reader.call_operation("GetItem", {"TableName": "other", "Key": create_key(0), "ConsistentRead": True})
        read_ms.append(reader.latency_ms)

    scanner = RawClient(cluster.endpoints[0])
    with run_periodically(read_other_table, 0.002):
        while sum(scan_ms) < 5000:
            started_at = time.monotonic()
            item_count = count_items(scanner)
            scan_ms.append(1000 * (time.monotonic() - started_at))
            if item_count != expected_count:
                raise RuntimeError(f"a Scan returned item_count={item_count}, expected_count={expected_count}")
    print(f"Scan ms: first {scan_ms[0]:.0f}, last {scan_ms[-1]:.0f}")
    print(f"GetItem of another table, ms: p99 {statistics.quantiles(read_ms, n=100)[98]:.1f}, max {max(read_ms):.1f}")


def print_disk_space(cluster: Cluster, label: str) -> None:
    sizes = [round(node.read_metric("disk_used_bytes") / MIB) for node in cluster.nodes]
    print(f"disk MiB {label}: {sizes}", flush=True)


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=1024)
    parser.add_argument("--items", type=int, default=3_000_000, help="items before the deletion")
    parser.add_argument("--keep-every", type=int, default=3000, help="one of this many items remains")
    parser.add_argument("--value-bytes", type=int, default=20, help="size of each item's string attribute")
    parser.add_argument("--wait-seconds", type=int, default=60, help="how long the disk space is watched")
    options = parser.parse_args()
    with start_cluster(options) as cluster:
        for table_name in ["large", "other"]:
            create_table(RawClient(cluster.endpoints[0]), table_name)
        write_in_parallel(cluster, list(range(options.items)), options.value_bytes)
        print_disk_space(cluster, "after the fill")
        deleted_indexes = [index for index in range(options.items) if index % options.keep_every]
        write_in_parallel(cluster, deleted_indexes, None)
        measure_scans(cluster, options.items - len(deleted_indexes))
        for seconds in range(10, options.wait_seconds + 1, 10):
            time.sleep(10)
            print_disk_space(cluster, f"{seconds} s later")


if __name__ == "__main__":
    run_measurement()
