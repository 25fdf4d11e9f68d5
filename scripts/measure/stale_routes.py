"""Redirects for a route cache that is ten levels of splits and migrations stale.

The last of six nodes runs with --freeze-routes and is drained, so that only redirects update its cache. At each level
every leaf splits and both children migrate. That node then reads every key twice, from 16 clients. The target is at
most one redirect for 99.9% of the first requests, and none afterwards. A throttled request is repeated, as an SDK
would, and is printed and counted.
"""

import argparse
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from client import Document, RawClient, create_key
from cluster import Node, Summary, Topology, create_parser, print_runs, start_cluster, wait_until
from forced_tree import add_levels, create_unsplit_table

KEY_COUNT = 10_000
CLIENT_COUNT = 16
BUCKETS = ["0", "1", "2", "4", "8", "+Inf"]
MAX_ATTEMPT_COUNT = 10


def call_with_retries(client: RawClient, operation: str, parameters: Document, refusals: list[Document]) -> Document:
    """Returns the response of an idempotent request. Appends each response that refused some of it to `refusals`."""
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        status, response = client.send_request(operation, parameters)
        if status == 200 and not response.get("UnprocessedItems"):
            return response
        if status != 200 and not response.get("__type", "").endswith("#ThrottlingException"):
            break
        refusals.append(response)
        print(f"operation={operation} was throttled: {response.get('message', 'unprocessed items')}", file=sys.stderr)
        time.sleep(0.01 * 2**attempt_index)
    sys.exit(f"operation={operation} failed with status={status} in attempt_index={attempt_index}: {response}")


def count_redirects(node: Node, table_name: str, refusals: list[Document]) -> dict[str, int]:
    """Reads every key, and returns the number of requests in each bucket of redirects, by its upper bound."""

    def read_keys(keys: list[int]) -> None:
        client = RawClient(node.endpoint)
        for key in (create_key(index) for index in keys):
            item = call_with_retries(client, "GetItem", {"TableName": table_name, "Key": key}, refusals).get("Item")
            if item != key:
                sys.exit(f"key={key} returned item={item}")

    def read_buckets() -> list[float]:
        return [node.read_metric("request_redirects_bucket", f'{{le="{bound}"}}') for bound in BUCKETS]

    keys = random.sample(range(KEY_COUNT), KEY_COUNT)
    before = read_buckets()
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(read_keys, (keys[index::CLIENT_COUNT] for index in range(CLIENT_COUNT))))
    totals = [0, *(round(after - count) for after, count in zip(read_buckets(), before, strict=True))]
    return {bound: totals[index + 1] - totals[index] for index, bound in enumerate(BUCKETS)}


def count_requests_above(buckets: dict[str, int], redirect_count: int) -> int:
    return sum(count for bound, count in buckets.items() if float(bound) > redirect_count)


def measure_run(options: argparse.Namespace) -> Summary:
    refusals: list[Document] = []
    with start_cluster(options, topology=Topology(node_count=6, last_node_arguments=("--freeze-routes",))) as cluster:
        client, gateway = RawClient(cluster.endpoints[0]), cluster.nodes[-1]

        def find_gateway() -> Summary:
            nodes: list[Summary] = cluster.query_json("status")["nodes"]
            return next(node for node in nodes if node["api_url"] == gateway.endpoint)

        cluster.query_json("admin", "drain-node", str(find_gateway()["id"]))
        wait_until(lambda: find_gateway()["replica_count"] == 0, "the drain")
        table_name = create_unsplit_table(cluster, client)
        for first_key in range(0, KEY_COUNT, 25):
            puts = [{"PutRequest": {"Item": create_key(key)}} for key in range(first_key, first_key + 25)]
            call_with_retries(client, "BatchWriteItem", {"RequestItems": {table_name: puts}}, refusals)
        add_levels(cluster, client, table_name, options.levels)
        first, second = [count_redirects(gateway, table_name, refusals) for _ in range(2)]
        leaves = cluster.list_leaves(table_name)
    return {
        "leaf_count": len(leaves),
        "min_depth": min(leaf["depth"] for leaf in leaves),
        "first_requests_by_redirects": first,
        "second_requests_by_redirects": second,
        "throttled_count": len(refusals),
        "is_target_met": min(sum(first.values()), sum(second.values())) >= KEY_COUNT
        and count_requests_above(first, 1) <= 0.001 * KEY_COUNT
        and count_requests_above(second, 0) == 0,
    }


def main() -> None:
    parser = create_parser(__doc__, memory_mib=1024)
    parser.add_argument("--levels", type=int, default=10, help="levels of splits and migrations")
    print_runs(parser, measure_run)


if __name__ == "__main__":
    main()
