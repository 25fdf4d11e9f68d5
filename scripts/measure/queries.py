"""Times each shape of a Query with one client, on a few players of a table that exceeds the item cache.

Each shape has players of its own, whom it queries once before the measurement. `reads` counts the prefetches and
the scans that the item cache did not answer, for each query.
"""

import statistics

from client import Document, RawClient
from cluster import Cluster, create_parser, start_cluster

PLAYER_COUNT = 2000
QUERIED_PLAYER_COUNT = 100
ROUND_COUNT = 20
CONDITIONS = ["sk BETWEEN :first AND :last", "begins_with(sk, :prefix)"]
CONDITION_VALUES = {":first": "slot#30", ":last": "slot#39", ":prefix": "slot#6"}
# The parameters of the queries that a shape sends in turn, and their sort key conditions.
SHAPES: dict[str, list[tuple[Document, str]]] = {
    "whole inventory": [({}, "")],
    "Limit 10": [({"Limit": 10}, "")],
    "Limit 10 in reverse": [({"Limit": 10, "ScanIndexForward": False}, "")],
    "two conditions in turn": [({}, condition) for condition in CONDITIONS],
}


def build_query(player: int, parameters: Document, condition: str) -> Document:
    values = {":pk": f"player#{player}"} | {name: text for name, text in CONDITION_VALUES.items() if name in condition}
    return {
        "TableName": "purlane",
        "KeyConditionExpression": " AND ".join(filter(None, ["pk = :pk", condition])),
        "ExpressionAttributeValues": {name: {"S": text} for name, text in values.items()},
        **parameters,
    }


def measure_queries(cluster: Cluster, queries: list[Document]) -> str:
    client = RawClient(cluster.endpoints[0])

    def send_query(query: Document) -> float:
        if not client.call_operation("Query", query)["Items"]:
            raise RuntimeError(f"query={query} returned no item")
        return client.latency_ms

    def read_totals() -> list[float]:
        miss_count = sum(
            metrics["store_prefetches_total"] + metrics["store_scans_total"] - metrics["store_cached_scans_total"]
            for metrics in (node.read_metrics() for node in cluster.nodes)
        )
        return [miss_count, sum(node.read_cpu_seconds() for node in cluster.nodes)]

    for query in queries:
        send_query(query)
    first_totals = read_totals()
    latencies_ms = [send_query(query) for query in queries * ROUND_COUNT]
    miss_count, cpu_seconds = (
        (last - first) / len(latencies_ms) for first, last in zip(first_totals, read_totals(), strict=True)
    )
    return f"p50_ms={statistics.median(latencies_ms):.2f} cpu_us={cpu_seconds * 1e6:.0f} reads={miss_count:.2f}"


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=512)
    parser.set_defaults(direct_io=True)
    with start_cluster(parser.parse_args()) as cluster:
        cluster.run_bench(f"purlane --players={PLAYER_COUNT} --phases=create,fill")
        for index, (name, shape) in enumerate(SHAPES.items()):
            players = range(index * QUERIED_PLAYER_COUNT, (index + 1) * QUERIED_PLAYER_COUNT)
            queries = [build_query(player, *variant) for player in players for variant in shape]
            print(f"{name}: {measure_queries(cluster, queries)}")


if __name__ == "__main__":
    run_measurement()
