"""Times Queries and Scans of data that no cache holds, with direct I/O.

Each request reads other items. `read_kib` is what the nodes read for it from the disk, outside background work, and
`shard_kib` is the part for which a shard's own thread has waited.
"""

import os
import statistics
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, cycle
from pathlib import Path

from client import Document, RawClient, create_key, create_table
from cluster import Cluster, Topology, create_parser, run_periodically, start_cluster

TABLE = "cold"
PLAYER_COUNT = 3000
QUERIED_PLAYER_COUNT = 200
PAGE_COUNT = 5
ITEM_SIZES = {"100 B": 100, "4 KB": 4_000, "400 KB": 400_000}
COLLECTION_BYTES = 1_200_000
BACKGROUND_THREAD_PREFIXES = ("merge", "scrub", "checkpoint", "rocksdb", "trim", "log")

Request = tuple[str, Document]


def build_query(table_name: str, hash_key: str, **parameters: object) -> Request:
    condition = {"KeyConditionExpression": "pk = :pk", "ExpressionAttributeValues": {":pk": {"S": hash_key}}}
    return "Query", {"TableName": table_name, "ConsistentRead": True, **condition, **parameters}


def put_collection(client: RawClient, hash_key: str, item_bytes: int) -> None:
    writes: list[Document] = []
    for index in range(COLLECTION_BYTES // item_bytes):
        item = {"pk": {"S": hash_key}, "sk": {"N": str(index)}, "text": {"S": os.urandom(item_bytes // 2 - 10).hex()}}
        writes.append({"PutRequest": {"Item": item}})
    while writes:
        batch, writes[-25:] = writes[-25:], []
        status, response = client.send_request("BatchWriteItem", {"RequestItems": {TABLE: batch}})
        writes += response["UnprocessedItems"].get(TABLE, []) if status == 200 else batch


def list_shapes() -> Iterator[tuple[str, list[Request]]]:
    inventory_shapes: dict[str, Document] = {
        "whole inventory": {},
        "Limit 10": {"Limit": 10},
        "Limit 50": {"Limit": 50},
        "Limit 50 in reverse": {"Limit": 50, "ScanIndexForward": False},
    }
    for index, (name, parameters) in enumerate(inventory_shapes.items()):
        players = range(PLAYER_COUNT - (index + 1) * QUERIED_PLAYER_COUNT, PLAYER_COUNT - index * QUERIED_PLAYER_COUNT)
        yield name, [build_query("purlane", f"player#{player}", **parameters) for player in players]
    for name in ITEM_SIZES:
        for direction, is_forward in [("forward", True), ("backward", False)]:
            hash_keys = [f"{name}-{direction}-{index}" for index in range(PAGE_COUNT)]
            queries = [build_query(TABLE, key, ScanIndexForward=is_forward) for key in hash_keys]
            yield f"1 MB of {name}, {direction}", queries


def read_thread_totals(cluster: Cluster) -> Counter[str]:
    """Returns the CPU time and the disk reads of all threads that serve requests."""
    totals: Counter[str] = Counter()
    for node in cluster.nodes:
        for thread in Path(f"/proc/{node.process.pid}/task").iterdir():
            name = (thread / "comm").read_text()
            if not name.startswith(BACKGROUND_THREAD_PREFIXES):
                read_bytes = int((thread / "io").read_text().split("read_bytes:")[1].split()[0])
                totals["read_bytes"] += read_bytes
                totals["shard_bytes"] += 0 if name.startswith("prefetch") else read_bytes
                totals["cpu_ns"] += int((thread / "schedstat").read_text().split()[0])
    return totals


def time_requests(endpoint: str, requests: list[Request]) -> list[float]:
    client = RawClient(endpoint)
    latencies_ms = []
    for request in requests:
        status, body = client.send_signed_request(*client.sign_request(*request))
        if status != 200 or b'"Count":0' in body:
            raise RuntimeError(f"request={request} returned no item: status={status}, body={body[:200]!r}")
        latencies_ms.append(client.latency_ms)
    return latencies_ms


def measure_requests(cluster: Cluster, requests: list[Request], client_count: int = 1) -> str:
    shares = [requests[index::client_count] for index in range(client_count)]
    first_totals = read_thread_totals(cluster)
    with ThreadPoolExecutor(client_count) as executor:
        latencies_ms = list(chain(*executor.map(time_requests, cycle(cluster.endpoints), shares)))
    means = {name: total / len(requests) for name, total in (read_thread_totals(cluster) - first_totals).items()}
    sizes = " ".join(f"{name}_kib={means.get(f'{name}_bytes', 0) / 1024:.0f}" for name in ["read", "shard"])
    return f"p50_ms={statistics.median(latencies_ms):.2f} cpu_us={means['cpu_ns'] / 1000:.0f} {sizes}"


def measure_scans(cluster: Cluster) -> None:
    """For a second after other requests, the budget of background work paces a Scan and shortens its replies."""
    scans = [("Scan", {"TableName": "purlane", "Segment": index, "TotalSegments": 200}) for index in range(200)]
    time.sleep(1.5)
    limited_scans = [(name, {**scan, "Limit": 100}) for name, scan in scans[:40]]
    print(f"Scan, Limit 100: {measure_requests(cluster, limited_scans)}")
    print(f"Scan, 1 MB: {measure_requests(cluster, scans[40:72])}")
    print(f"Scan, 32 clients: {measure_requests(cluster, scans[72:136], client_count=32)}")
    clients = cycle([RawClient(endpoint) for endpoint in cluster.endpoints])
    lookup = {"TableName": TABLE, "Key": create_key(0)}
    with run_periodically(lambda: next(clients).call_operation("GetItem", lookup), 0.002):
        time.sleep(1)
        print(f"Scan, 32 clients beside GetItem: {measure_requests(cluster, scans[136:], client_count=32)}")


def fill_tables(cluster: Cluster) -> None:
    """The later writes push the collections out of memory, and spread each inventory over several tables."""
    client = RawClient(cluster.endpoints[0])
    create_table(client, TABLE)
    for name, item_bytes in ITEM_SIZES.items():
        for direction in ["forward", "backward"]:
            for index in range(PAGE_COUNT):
                put_collection(client, f"{name}-{direction}-{index}", item_bytes)
    cluster.run_bench(f"purlane --players={PLAYER_COUNT} --variant=new-keys --phases=create,fill,run --duration=6")


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=256)
    parser.set_defaults(direct_io=True)
    options = parser.parse_args()
    with start_cluster(options, topology=Topology.divide_cores(options, node_count=3)) as cluster:
        fill_tables(cluster)
        for name, requests in list_shapes():
            print(f"{name}: {measure_requests(cluster, requests)}", flush=True)
        measure_scans(cluster)


if __name__ == "__main__":
    run_measurement()
