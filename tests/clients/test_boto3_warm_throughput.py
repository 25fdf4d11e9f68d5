"""`WarmThroughput` spreads a table before it has traffic."""

from typing import Any

import pytest

from cluster import Cluster
from node_process import wait_until
from tables import (
    JsonObject,
    add_index,
    build_definition,
    build_index,
    build_indexed_definition,
    build_item,
    expect_error,
    put_items,
)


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


def wait_for_index_groups(cluster: Cluster, table_name: str, group_count: int) -> None:
    def has_groups() -> bool:
        indexes = [index for index in cluster.query_json("status")["indexes"] if index["table"] == table_name]
        return bool(indexes) and count_groups(cluster, indexes[0]["hidden_table"]) >= group_count

    wait_until(has_groups, f"an index in group_count={group_count}", timeout_seconds=60)


def test_index_is_spread_for_the_throughput_of_its_table(client: Any, cluster: Cluster, table_name: str) -> None:
    definition = build_indexed_definition(table_name, [build_index("by_kind", ["kind"], [])], [])
    del definition["LocalSecondaryIndexes"]
    client.create_table(**definition, WarmThroughput={"ReadUnitsPerSecond": 1, "WriteUnitsPerSecond": 600})
    wait_for_index_groups(cluster, table_name, 2)
    client.update_table(TableName=table_name, WarmThroughput={"WriteUnitsPerSecond": 250_000})
    wait_for_index_groups(cluster, table_name, 4)


def wait_for_index_throughput(client: Any, table_name: str, read_rate: int, write_rate: int) -> None:
    def get_throughput() -> Any:
        return client.describe_table(TableName=table_name)["Table"]["GlobalSecondaryIndexes"][0]["WarmThroughput"]

    wait_until(lambda: get_throughput()["Status"] == "ACTIVE", "the index has Status=ACTIVE", timeout_seconds=60)
    throughput = get_throughput()
    assert (throughput["ReadUnitsPerSecond"], throughput["WriteUnitsPerSecond"]) == (read_rate, write_rate)


def test_index_is_spread_for_its_own_throughput(client: Any, cluster: Cluster, table_name: str) -> None:
    index = build_index("by_kind", ["kind"], []) | {"WarmThroughput": {"WriteUnitsPerSecond": 600}}
    definition = build_indexed_definition(table_name, [index], [])
    del definition["LocalSecondaryIndexes"]
    table = client.create_table(**definition)["TableDescription"]
    assert table["GlobalSecondaryIndexes"][0]["WarmThroughput"]["WriteUnitsPerSecond"] == 600
    wait_for_index_throughput(client, table_name, 12_000, 600)

    update = {"IndexName": "by_kind", "WarmThroughput": {"WriteUnitsPerSecond": 250_000}}
    client.update_table(TableName=table_name, GlobalSecondaryIndexUpdates=[{"Update": update}])
    wait_for_index_throughput(client, table_name, 12_000, 250_000)
    wait_for_index_groups(cluster, table_name, 4)
    assert count_groups(cluster, table_name) == 1

    client.update_table(TableName=table_name, WarmThroughput={"ReadUnitsPerSecond": 1, "WriteUnitsPerSecond": 1})
    wait_for_index_throughput(client, table_name, 12_000, 250_000)
    for name, throughput, error in [("missing", update, "ResourceNotFound"), ("by_kind", {}, "Validation")]:
        with expect_error(f"{error}Exception"):
            invalid_update = throughput | {"IndexName": name}
            client.update_table(TableName=table_name, GlobalSecondaryIndexUpdates=[{"Update": invalid_update}])


def test_added_index_keeps_its_own_throughput_until_it_is_deleted(client: Any, cluster: Cluster, table: str) -> None:
    index = build_index("by_kind", ["kind"], [])
    add_index(client, table, index | {"WarmThroughput": {"ReadUnitsPerSecond": 1, "WriteUnitsPerSecond": 250_000}})
    wait_for_index_throughput(client, table, 1, 250_000)
    wait_for_index_groups(cluster, table, 4)
    client.update_table(TableName=table, GlobalSecondaryIndexUpdates=[{"Delete": {"IndexName": "by_kind"}}])
    add_index(client, table, index)
    wait_for_index_throughput(client, table, 12_000, 4_000)


def test_index_is_spread_before_its_backfill(client: Any, cluster: Cluster, table: str) -> None:
    cluster.query_json("admin", "set-limits", table, "--split-size=16KB")
    put_items(client, table, [build_item(f"player{index}", 0, padding="x" * 1000) for index in range(500)])
    wait_until(lambda: len(cluster.list_leaves(table)) >= 30, "the splits of the table")
    # These rates move nothing. Their spread ends with a report of every group, which includes its size.
    client.update_table(TableName=table, WarmThroughput={"ReadUnitsPerSecond": 1, "WriteUnitsPerSecond": 1})
    wait_until_spread(client, table)
    # No item has an entry, so neither size nor traffic splits the index.
    add_index(client, table, build_index("by_kind", ["kind"], []))
    wait_for_index_groups(cluster, table, 2)


@pytest.mark.parametrize("throughput", [{}, {"WriteUnitsPerSecond": 0}, {"ReadUnitsPerSecond": -1}])
def test_invalid_throughput_is_refused(client: Any, table: str, throughput: JsonObject) -> None:
    with expect_error("ValidationException", "UnitsPerSecond"):
        client.update_table(TableName=table, WarmThroughput=throughput)
