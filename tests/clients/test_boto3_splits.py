"""Paging while the leaves under a cursor split. Each test waits for splits between two pages, so the two overlap."""

import itertools

import pytest

from node_process import wait_until
from tables import build_item, put_items

# Each round more than doubles the size of the table, which no leaf survives without a split.
PADDING_BY_ROUND = ["x" * 500, "x" * 1_500, "x" * 4_500]


def force_splits(client, cluster, table, items):
    """Writes `items`, which exceed the split size, and waits until the table has more leaves."""
    leaf_count = len(cluster.list_leaves(table))
    put_items(client, table, items)
    wait_until(lambda: len(cluster.list_leaves(table)) > leaf_count, f"a split beyond leaf_count={leaf_count}")


def get_sort_keys(page):
    return [int(item["sk"]["N"]) for item in page["Items"]]


@pytest.mark.parametrize("is_forward", [True, False])
def test_inventory_is_paged_exactly_while_it_splits(clients, cluster, table, is_forward):
    initial_keys = range(0, 2_000, 10)
    put_items(clients[0], table, [build_item("guild", sort_key) for sort_key in initial_keys])
    parameters = {
        "TableName": table,
        "KeyConditionExpression": "pk = :guild",
        "ExpressionAttributeValues": {":guild": {"S": "guild"}},
        "ScanIndexForward": is_forward,
        "Limit": 37,
    }
    stored_keys, sort_keys, expected_keys = set(initial_keys), [], []
    for page_index, client in enumerate(itertools.cycle(clients)):
        ordered_keys = sorted(stored_keys, reverse=not is_forward)
        start = ordered_keys.index(sort_keys[-1]) + 1 if sort_keys else 0
        expected_keys += ordered_keys[start : start + parameters["Limit"]]
        page = client.query(**parameters)
        sort_keys += get_sort_keys(page)
        if "LastEvaluatedKey" not in page:
            break
        parameters["ExclusiveStartKey"] = page["LastEvaluatedKey"]
        if page_index < len(PADDING_BY_ROUND):
            new_keys = [sort_key + page_index + 1 for sort_key in initial_keys]
            new_items = [build_item("guild", key, padding=PADDING_BY_ROUND[page_index]) for key in new_keys]
            force_splits(client, cluster, table, new_items)
            stored_keys.update(new_keys)
    assert sort_keys == expected_keys


def test_parallel_scan_returns_each_item_once_across_splits(clients, cluster, table):
    item_count, segment_count = 300, 7
    put_items(clients[0], table, [build_item(f"player{index // 3}", index) for index in range(item_count)])
    segments = [
        clients[segment % len(clients)]
        .get_paginator("scan")
        .paginate(TableName=table, Segment=segment, TotalSegments=segment_count, Limit=8)
        for segment in range(segment_count)
    ]
    sort_keys = []
    for round_index, pages in enumerate(itertools.zip_longest(*segments, fillvalue={"Items": []})):
        sort_keys += itertools.chain.from_iterable(map(get_sort_keys, pages))
        if round_index < len(PADDING_BY_ROUND):
            new_keys = range((round_index + 1) * item_count, (round_index + 2) * item_count)
            new_items = [build_item(f"player{key}", key, padding=PADDING_BY_ROUND[round_index]) for key in new_keys]
            force_splits(clients[0], cluster, table, new_items)
    assert len(sort_keys) == len(set(sort_keys))
    assert set(sort_keys) >= set(range(item_count))
