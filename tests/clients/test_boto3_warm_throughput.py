"""`WarmThroughput` spreads a table before it has traffic."""

from typing import Any

import pytest

from cluster import Cluster
from node_process import wait_until
from tables import JsonObject, build_definition, build_item, expect_error, put_items


def get_warm_throughput(client: Any, table_name: str) -> Any:
    return client.describe_table(TableName=table_name)["Table"]["WarmThroughput"]


def wait_until_spread(client: Any, table_name: str) -> None:
    wait_until(lambda: get_warm_throughput(client, table_name)["Status"] == "ACTIVE", "WarmThroughput.Status=ACTIVE")


def count_groups(cluster: Cluster, table_name: str) -> int:
    return len({leaf["group_id"] for leaf in cluster.list_leaves(table_name)})


def test_new_table_is_spread_over_the_groups_that_its_throughput_needs(
    client: Any, cluster: Cluster, table_name: str
) -> None:
    # A leaf is planned for 300 writes/s.
    throughput = {"ReadUnitsPerSecond": 1, "WriteUnitsPerSecond": 1_200}
    description = client.create_table(**build_definition(table_name), WarmThroughput=throughput)["TableDescription"]
    assert (description["TableStatus"], description["WarmThroughput"]) == (
        "ACTIVE",
        throughput | {"Status": "UPDATING"},
    )
    wait_until_spread(client, table_name)
    assert count_groups(cluster, table_name) == 4


def test_update_spreads_the_items_of_a_table_and_keeps_the_omitted_rate(
    client: Any, cluster: Cluster, table: str
) -> None:
    items = [build_item(f"player{index}", index) for index in range(100)]
    put_items(client, table, items)
    client.update_table(TableName=table, WarmThroughput={"ReadUnitsPerSecond": 20_000})
    client.update_table(TableName=table, WarmThroughput={"WriteUnitsPerSecond": 250_000})
    wait_until_spread(client, table)
    expected = {"ReadUnitsPerSecond": 20_000, "WriteUnitsPerSecond": 250_000, "Status": "ACTIVE"}
    assert get_warm_throughput(client, table) == expected
    data_group_count = len(cluster.query_json("status")["groups"]) - 1
    assert count_groups(cluster, table) >= data_group_count / 1.5
    pages = client.get_paginator("scan").paginate(TableName=table)
    assert sorted(pages.search("Items"), key=lambda item: int(item["sk"]["N"])) == items


@pytest.mark.parametrize("throughput", [{}, {"WriteUnitsPerSecond": 0}, {"ReadUnitsPerSecond": -1}])
def test_invalid_throughput_is_refused(client: Any, table: str, throughput: JsonObject) -> None:
    with expect_error("ValidationException", "UnitsPerSecond"):
        client.update_table(TableName=table, WarmThroughput=throughput)
