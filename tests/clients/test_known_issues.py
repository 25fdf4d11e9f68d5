"""Open rows of docs/reference/known-issues.md that need separate processes."""

import secrets
from pathlib import Path
from typing import Any

import boto3
import pytest
from botocore.exceptions import ClientError

from cluster import Cluster, create_cluster
from tables import build_index, build_indexed_definition, build_item

MEMORY_MIB = 256
ITEM_COUNT, ITEM_BYTES = 10, 399_000


class MemoryExceededError(Exception):
    """The resident memory of a node has exceeded its `--memory`."""


@pytest.mark.parametrize(
    "projection",
    [
        "KEYS_ONLY",
        pytest.param("ALL", marks=pytest.mark.xfail(reason="known issue 560", raises=MemoryExceededError, strict=True)),
    ],
)
def test_largest_transaction_on_the_most_indexes_stays_within_the_memory(
    cluster: Cluster, table_name: str, tmp_path: Path, projection: str
) -> None:
    with create_cluster(cluster.binary, tmp_path) as small_cluster:
        for node in small_cluster.nodes:
            node.command[node.command.index("--memory=512MB")] = f"--memory={MEMORY_MIB}MB"
        small_cluster.bootstrap_cluster()
        client: Any = boto3.client("dynamodb", endpoint_url=small_cluster.endpoints[0])
        global_indexes = [build_index(f"global-{number}", ["price"], [], projection) for number in range(20)]
        local_indexes = [build_index(f"local-{number}", ["pk"], ["price"], projection) for number in range(5)]
        client.create_table(**build_indexed_definition(table_name, global_indexes, local_indexes))
        items = [build_item("a", key, price=1, note=secrets.token_hex(ITEM_BYTES // 2)) for key in range(ITEM_COUNT)]
        client.transact_write_items(TransactItems=[{"Put": {"TableName": table_name, "Item": item}} for item in items])
        for index in global_indexes + local_indexes:
            parameters = {"IndexName": index["IndexName"], "ConsistentRead": True, "Select": "COUNT"}
            pages = client.get_paginator("scan").paginate(TableName=table_name, **parameters)
            assert sum(page["Count"] for page in pages) == ITEM_COUNT
        peak_rss_mib = max(node.read_peak_rss_mib() for node in small_cluster.nodes)
        if peak_rss_mib > MEMORY_MIB:
            raise MemoryExceededError(f"peak_rss_mib={peak_rss_mib} exceeds memory_mib={MEMORY_MIB}")


def test_split_size_without_a_unit_is_refused(cluster: Cluster, table: str) -> None:
    assert "at least 1KB" in cluster.run_command("admin", "set-limits", table, "--split-size=64").stderr


@pytest.mark.xfail(reason="known issue 672", raises=AssertionError, strict=True)
def test_split_size_that_gives_each_item_a_leaf_is_refused(cluster: Cluster, table: str) -> None:
    assert cluster.run_command("admin", "set-limits", table, "--split-size=1KB").returncode != 0


@pytest.mark.xfail(reason="known issue 688", raises=ClientError, strict=True)
def test_attribute_type_accepts_a_value(client: Any, table: str) -> None:
    values = {":price": {"N": "5"}, ":type": {"S": "N"}}
    condition = {"ConditionExpression": "attribute_type(:price, :type)", "ExpressionAttributeValues": values}
    client.put_item(TableName=table, Item=build_item("a", 1), **condition)


@pytest.mark.xfail(reason="known issue 688", raises=AssertionError, strict=True)
def test_query_that_reaches_its_last_possible_key_has_no_last_evaluated_key(client: Any, table: str) -> None:
    client.put_item(TableName=table, Item=build_item("a", 1))
    values = {":pk": {"S": "a"}, ":sk": {"N": "1"}}
    condition = {"KeyConditionExpression": "pk = :pk AND sk = :sk", "ExpressionAttributeValues": values}
    assert "LastEvaluatedKey" not in client.query(TableName=table, Limit=1, **condition)
