"""The largest transaction on a table with the most indexes."""

import secrets
from pathlib import Path
from typing import Any

import boto3

from cluster import Cluster, create_cluster
from tables import build_index, build_indexed_definition, build_item

ITEM_COUNT, ITEM_BYTES = 10, 399_000


def test_every_index_gets_the_whole_items_of_the_largest_transaction(
    cluster: Cluster, table_name: str, tmp_path: Path
) -> None:
    with create_cluster(cluster.binary, tmp_path) as small_cluster:
        for node in small_cluster.nodes:
            node.command[node.command.index("--memory=512MB")] = "--memory=256MB"
        small_cluster.bootstrap_cluster()
        client: Any = boto3.client("dynamodb", endpoint_url=small_cluster.endpoints[0])
        global_indexes = [build_index(f"global-{number}", ["price"], [], "ALL") for number in range(20)]
        local_indexes = [build_index(f"local-{number}", ["pk"], ["price"], "ALL") for number in range(5)]
        client.create_table(**build_indexed_definition(table_name, global_indexes, local_indexes))
        items = [build_item("a", key, price=1, note=secrets.token_hex(ITEM_BYTES // 2)) for key in range(ITEM_COUNT)]
        client.transact_write_items(TransactItems=[{"Put": {"TableName": table_name, "Item": item}} for item in items])
        expected_notes = sorted(item["note"]["S"] for item in items)
        for index in global_indexes + local_indexes:
            parameters = {"IndexName": index["IndexName"], "ConsistentRead": True}
            pages = client.get_paginator("scan").paginate(TableName=table_name, **parameters)
            assert sorted(item["note"]["S"] for page in pages for item in page["Items"]) == expected_notes
