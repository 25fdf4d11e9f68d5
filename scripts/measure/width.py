"""Times every operation at small and large sizes, through raw HTTP and boto3, and the commands of the CLI."""

import gc
import multiprocessing
import os
import resource
import statistics
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

import boto3
from botocore import xform_name

from client import REGION, Document, RawClient, create_table
from cluster import Cluster, create_parser, parse_cores, start_cluster
from node_process import ACCESS_KEY_ID, SECRET_ACCESS_KEY

TABLE = "width"
ITEM_SIZES = {"100 B": 100, "4 KB": 4_000, "400 KB": 400_000}
TIMED_COUNT = 15
LOAD_SECONDS = 5
LOAD_PROCESS_COUNT = 4

Request = tuple[str, Document]


def build_key(hash_key: str, index: int) -> Document:
    return {"pk": {"S": hash_key}, "sk": {"N": str(index)}}


def build_item(hash_key: str, index: int, size_bytes: int) -> Document:
    return {**build_key(hash_key, index), "text": {"S": os.urandom((size_bytes - 20) // 2).hex()}}


def build_wide_item(index: int) -> Document:
    return {**build_key("wide", index), **{f"a{number}": {"N": str(number)} for number in range(25_000)}}


def build_query(hash_key: str, **parameters: object) -> Request:
    condition = {"KeyConditionExpression": "pk = :pk", "ExpressionAttributeValues": {":pk": {"S": hash_key}}}
    return "Query", {"TableName": TABLE, **condition, **parameters}


def build_batch(items: Iterable[Document]) -> Request:
    return "BatchWriteItem", {"RequestItems": {TABLE: [{"PutRequest": {"Item": item}} for item in items]}}


def write_batches(endpoint: str, writes: list[Document]) -> None:
    """Sends the write requests of BatchWriteItem until all are processed."""
    client = RawClient(endpoint)
    while writes:
        batch, writes[-25:] = writes[-25:], []
        status, response = client.send_request("BatchWriteItem", {"RequestItems": {TABLE: batch}})
        writes += response["UnprocessedItems"].get(TABLE, []) if status == 200 else batch


def put_items(endpoint: str, items: Iterable[Document]) -> None:
    write_batches(endpoint, [{"PutRequest": {"Item": item}} for item in items])


def list_requests(endpoint: str) -> Iterator[tuple[str, Request]]:
    """Yields the requests to time, each after writing the items that it needs."""
    increment = {"UpdateExpression": "ADD n :one", "ExpressionAttributeValues": {":one": {"N": "1"}}}
    for name, size_bytes in ITEM_SIZES.items():
        put_items(endpoint, (build_item(name, index, size_bytes) for index in range(1_200_000 // size_bytes)))
        key = {"TableName": TABLE, "Key": build_key(name, 0)}
        yield f"PutItem, {name}", ("PutItem", {"TableName": TABLE, "Item": build_item(name, 0, size_bytes)})
        yield f"GetItem, {name}", ("GetItem", key)
        yield f"UpdateItem, {name}", ("UpdateItem", {**key, **increment})
        yield f"Query, 1 MB of {name}", build_query(name)
        yield f"Query backward, 1 MB of {name}", build_query(name, ScanIndexForward=False)
        items = [build_item(f"{name}-{index}", 0, size_bytes) for index in range(100)]
        put_items(endpoint, items)
        keys = [build_key(f"{name}-{index}", 0) for index in range(100)]
        count = min(100, 4_000_000 // size_bytes)
        puts = [{"Put": {"TableName": TABLE, "Item": item}} for item in items[:count]]
        gets = [{"Get": {"TableName": TABLE, "Key": key}} for key in keys[:count]]
        yield f"BatchWriteItem, 25 of {name}", build_batch(items[:25])
        yield f"BatchGetItem, 100 of {name}", ("BatchGetItem", {"RequestItems": {TABLE: {"Keys": keys}}})
        yield f"TransactWriteItems, {count} of {name}", ("TransactWriteItems", {"TransactItems": puts})
        yield f"TransactGetItems, {count} of {name}", ("TransactGetItems", {"TransactItems": gets})
    key = {"TableName": TABLE, "Key": build_key("wide", 0)}
    yield "PutItem, 25,000 attributes", ("PutItem", {"TableName": TABLE, "Item": build_wide_item(0)})
    yield "GetItem, 25,000 attributes", ("GetItem", key)
    yield "UpdateItem, 25,000 attributes", ("UpdateItem", {**key, **increment})
    yield "DeleteItem", ("DeleteItem", key)
    yield "Scan, 1 MB", ("Scan", {"TableName": TABLE})
    yield "DescribeTable", ("DescribeTable", {"TableName": TABLE})


def measure_median_ms(action: Callable[[], object], count: int = TIMED_COUNT) -> float:
    def time_action() -> float:
        started_at = time.perf_counter()
        action()
        return 1000 * (time.perf_counter() - started_at)

    return statistics.median(time_action() for _ in range(count))


def time_raw_request(client: RawClient, request: Request, count: int = TIMED_COUNT) -> list[float]:
    """Returns the sorted latencies of a request that must succeed."""
    signed_request, latencies = client.sign_request(*request), []
    for _ in range(count):
        status, body = client.send_signed_request(*signed_request)
        if status != 200:
            raise RuntimeError(f"operation={request[0]} failed with status={status}: {body!r}")
        latencies.append(client.latency_ms)
    return sorted(latencies)


def measure_operations(cluster: Cluster) -> None:
    endpoint = cluster.nodes[0].endpoint
    sdk_client = boto3.Session(ACCESS_KEY_ID, SECRET_ACCESS_KEY).client("dynamodb", REGION, endpoint_url=endpoint)
    print(f"{'median ms':40} raw HTTP    boto3")
    for name, (operation, parameters) in list_requests(endpoint):
        raw_ms = statistics.median(time_raw_request(RawClient(endpoint), (operation, parameters)))
        sdk_ms = measure_median_ms(partial(getattr(sdk_client, xform_name(operation)), **parameters), 5)
        print(f"{name:40} {raw_ms:8.2f} {sdk_ms:8.2f}")


def measure_queue(cluster: Cluster) -> None:
    """Times the read of a queue's head after its first entries were deleted."""
    endpoint, deleted_count = cluster.nodes[0].endpoint, 100_000

    def force_checkpoint() -> None:
        counts = [node.read_metric("checkpoints_total") for node in cluster.nodes]
        items = [build_item(f"filler-{index}", 0, 400_000) for index in range(25)]
        while any(n.read_metric("checkpoints_total") < c + 2 for n, c in zip(cluster.nodes, counts, strict=True)):
            put_items(endpoint, items)

    def time_head(state: str) -> None:
        latencies = time_raw_request(RawClient(endpoint), build_query("queue", Limit=1))
        print(
            f"Query of a queue's head, {state}: median {statistics.median(latencies):.2f}, max {latencies[-1]:.2f} ms"
        )

    put_items(endpoint, (build_item("queue", index, 100) for index in range(deleted_count + 1_000)))
    force_checkpoint()
    time_head("no deletes")
    write_batches(endpoint, [{"DeleteRequest": {"Key": build_key("queue", index)}} for index in range(deleted_count)])
    time_head(f"{deleted_count} deletes")
    force_checkpoint()
    time_head(f"{deleted_count} checkpointed deletes")


def repeat_request(
    endpoint: str, signed_request: tuple[bytes, dict[str, str]], connection_count: int, start_time: float
) -> int:
    """Sends `signed_request` in a closed loop for LOAD_SECONDS, and returns the number of successes."""

    def run_connection(_: int) -> int:
        client, success_count = RawClient(endpoint), 0
        time.sleep(max(0, start_time - time.time()))
        while time.time() < start_time + LOAD_SECONDS:
            try:
                is_success = client.send_signed_request(*signed_request)[0] == 200
            except OSError:
                client, is_success = RawClient(endpoint), False
            success_count += is_success
            time.sleep(0 if is_success else 0.5)
        return success_count

    with ThreadPoolExecutor(connection_count) as threads:
        return sum(threads.map(run_connection, range(connection_count)))


def measure_interference(cluster: Cluster) -> None:
    """Times a small read while other connections saturate the same node with large requests."""
    endpoint = cluster.nodes[0].endpoint
    put_items(endpoint, (build_item("small", index, 100) for index in range(12_000)))
    large_items = [build_item(f"large-{index}", 0, 400_000) for index in range(25)]
    put_items(endpoint, large_items)
    large_keys = [build_key(f"large-{index}", 0) for index in range(25)]
    loads: dict[str, Request] = {
        "Query of 1 MB": build_query("small"),
        "GetItem of 400 KB": ("GetItem", {"TableName": TABLE, "Key": large_keys[0]}),
        "BatchGetItem of 10 MB": ("BatchGetItem", {"RequestItems": {TABLE: {"Keys": large_keys}}}),
        "BatchWriteItem of 10 MB": build_batch(large_items),
        "BatchWriteItem of 15 MB in small attributes": build_batch(map(build_wide_item, range(25))),
    }
    # The timed client has a core of its own. Among 512 sending threads, it would wait up to a second for one.
    cores = parse_cores(cluster.options.client_cores) or sorted(os.sched_getaffinity(0))
    load_cores = cores[1:] or cores
    os.sched_setaffinity(0, cores[:1])
    client = RawClient(endpoint)
    small_request = client.sign_request("GetItem", {"TableName": TABLE, "Key": build_key("small", 0)})
    gc.freeze()  # A collection of the large requests would pause the timed client.
    for name, request in loads.items():
        signed = client.sign_request(*request)
        for connection_count in [32, 512]:
            start_time, latencies, refused_count = time.time() + 2, [], 0
            load = partial(repeat_request, endpoint, signed, connection_count // LOAD_PROCESS_COUNT, start_time)
            context = multiprocessing.get_context("fork")
            with ProcessPoolExecutor(LOAD_PROCESS_COUNT, context, partial(os.sched_setaffinity, 0, load_cores)) as pool:
                results = [pool.submit(load) for _ in range(LOAD_PROCESS_COUNT)]
                time.sleep(max(0, start_time - time.time()))
                while time.time() < start_time + LOAD_SECONDS:
                    refused_count += client.send_signed_request(*small_request)[0] != 200
                    latencies.append(client.latency_ms)
                    time.sleep(0.005)
                rate = sum(result.result() for result in results) / LOAD_SECONDS
            print(
                f"small GetItem beside {connection_count} x {name} ({rate:.0f}/s): "
                f"median {statistics.median(latencies):.1f}, max {max(latencies):.0f} ms, refused {refused_count}, "
                f"peak RSS {cluster.read_peak_rss_mib()} MiB"
            )


def measure_connections(cluster: Cluster) -> None:
    node, connection_count = cluster.nodes[0], 10_000
    clients = [RawClient(node.endpoint) for _ in range(connection_count)]
    request = clients[0].sign_request("GetItem", {"TableName": TABLE, "Key": build_key("absent", 0)})
    for name in ["first", "second"]:
        success_count = sum(client.send_signed_request(*request)[0] == 200 for client in clients)
        latencies = sorted(client.latency_ms for client in clients)
        print(
            f"{name} GetItem of {success_count} connections: median {statistics.median(latencies):.2f}, "
            f"p99 {latencies[connection_count * 99 // 100]:.2f} ms, peak RSS {node.read_peak_rss_mib()} MiB"
        )


def measure_tables(cluster: Cluster) -> None:
    client, table_count = RawClient(cluster.nodes[0].endpoint), 1_000

    def time_each_table(name: str, action: Callable[[str], object], count: int = table_count) -> None:
        latencies = []
        for index in range(count):
            action(f"table-{index}")
            latencies.append(client.latency_ms)
        first_ms, last_ms = statistics.median(latencies[:50]), statistics.median(latencies[-50:])
        print(f"{name}, {table_count} tables: median of the first 50 {first_ms:.2f}, of the last {last_ms:.2f} ms")

    def call_table(operation: str, **parameters: object) -> Callable[[str], object]:
        return lambda table_name: client.call_operation(operation, {"TableName": table_name, **parameters})

    time_each_table("CreateTable", partial(create_table, client))
    time_each_table("PutItem", call_table("PutItem", Item=build_item("a", 0, 100)))
    time_each_table("DescribeTable", call_table("DescribeTable"))
    time_each_table("ListTables", lambda _: client.call_operation("ListTables", {}))
    for command in ["status", f"tree {TABLE}", f"hot-keys {TABLE}", "admin check-replicas"]:
        duration_ms = measure_median_ms(partial(cluster.query_json, *command.split()), 3)
        print(f"coppice {command}: {duration_ms:.0f} ms")
    time_each_table("DeleteTable", call_table("DeleteTable"), 20)


def run_measurement() -> None:
    parts = {
        "connections": measure_connections,
        "operations": measure_operations,
        "queue": measure_queue,
        "tables": measure_tables,
        "interference": measure_interference,
    }
    parser = create_parser(__doc__, memory_mib=1024)
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts), help="what to measure")
    options = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with start_cluster(options) as cluster:
        create_table(RawClient(cluster.nodes[0].endpoint), TABLE)
        for name in options.parts:
            parts[name](cluster)


if __name__ == "__main__":
    run_measurement()
