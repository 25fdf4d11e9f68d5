"""Secondary indexes through boto3."""

import itertools
import operator
import random
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import boto3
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

OPERATORS = {"=": operator.eq, "<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}


@pytest.fixture
def market(clients: list[Any], table_name: str) -> str:
    """A table with three global indexes and a local one, which was created through another node than `client` uses."""
    global_indexes = [
        build_index("by_price", ["kind"], ["price"]),
        build_index("by_realm", ["realm", "kind"], ["title", "price"], ["note"]),
        build_index("by_title", ["title"], [], "ALL"),
    ]
    local_indexes = [build_index("local", ["pk"], ["price"], ["kind"])]
    clients[1].create_table(**build_indexed_definition(table_name, global_indexes, local_indexes))
    return table_name


def build_values(**values: int | str) -> JsonObject:
    return {f":{name}": {"N" if isinstance(value, int) else "S": str(value)} for name, value in values.items()}


def read_pages(client: Any, operation: str, table: str, index_name: str, **parameters: Any) -> list[JsonObject]:
    paginator = client.get_paginator(operation)
    pages = paginator.paginate(TableName=table, IndexName=index_name, ConsistentRead=True, **parameters)
    return [item for page in pages for item in page["Items"]]


def query_index(
    client: Any, table: str, index_name: str, condition: str, parameters: JsonObject | None = None, **values: int | str
) -> list[JsonObject]:
    parameters = {
        "KeyConditionExpression": condition,
        "ExpressionAttributeValues": build_values(**values),
        **(parameters or {}),
    }
    return read_pages(client, "query", table, index_name, **parameters)


def list_numbers(items: Iterable[JsonObject], name: str) -> list[int]:
    return [int(item[name]["N"]) for item in items]


def describe_indexes(client: Any, table: str) -> JsonObject:
    indexes = client.describe_table(TableName=table)["Table"].get("GlobalSecondaryIndexes", [])
    return {index["IndexName"]: index for index in indexes}


def test_indexes_of_a_new_table_are_active_and_described(client: Any, market: str) -> None:
    description = client.describe_table(TableName=market)["Table"]
    names = [definition["AttributeName"] for definition in description["AttributeDefinitions"]]
    assert sorted(names) == ["kind", "pk", "price", "realm", "sk", "title"]
    expected = build_index("by_realm", ["realm", "kind"], ["title", "price"], ["note"])
    expected |= {"IndexStatus": "ACTIVE", "IndexArn": description["TableArn"] + "/index/by_realm"}
    assert expected.items() <= describe_indexes(client, market)["by_realm"].items()
    assert [index["IndexName"] for index in description["LocalSecondaryIndexes"]] == ["local"]
    assert all(not name.startswith("system") for name in client.list_tables()["TableNames"])


def test_projections_and_sparse_indexes(client: Any, market: str) -> None:
    item = build_item("ada", 1, kind="sword", price=5, realm="north", title="sabre", note="worn", secret="x")
    put_items(client, market, [item, build_item("ada", 2, kind="sword"), build_item("ada", 3)])
    for index_name, names in {
        "by_price": "pk sk kind price",
        "by_realm": "pk sk kind price realm title note",
        "by_title": " ".join(item),
        "local": "pk sk kind price",
    }.items():
        assert read_pages(client, "scan", market, index_name) == [{name: item[name] for name in names.split()}]


def test_key_conditions_and_pages_in_both_directions(client: Any, market: str) -> None:
    prices = [-20, -3, 0, 7, 7, 7, 10, 100]
    put_items(
        client, market, [build_item(f"p{index}", 0, kind="sword", price=price) for index, price in enumerate(prices)]
    )
    client.put_item(TableName=market, Item=build_item("other", 0, kind="swords", price=7))
    conditions: dict[str, Callable[..., bool]] = {
        f"price {name} :v": lambda price, compare=compare: compare(price, 7) for name, compare in OPERATORS.items()
    }
    conditions["price BETWEEN :v AND :v"] = lambda price: price == 7
    for (condition, is_match), is_forward in itertools.product(conditions.items(), [True, False]):
        parameters = {"Limit": 2, "ScanIndexForward": is_forward}
        items = query_index(client, market, "by_price", f"kind = :k AND {condition}", parameters, k="sword", v=7)
        assert list_numbers(items, "price") == sorted(filter(is_match, prices), reverse=not is_forward), condition
        assert len({item["pk"]["S"] for item in items}) == len(items)
    page = client.scan(TableName=market, IndexName="by_price", Limit=1, ReturnConsumedCapacity="INDEXES")
    assert sorted(page["LastEvaluatedKey"]) == ["kind", "pk", "price", "sk"]
    assert page["ConsumedCapacity"]["GlobalSecondaryIndexes"] == {"by_price": {"CapacityUnits": 0.5}}
    segments = [
        read_pages(client, "scan", market, "by_price", Segment=index, TotalSegments=3, Limit=2) for index in range(3)
    ]
    assert sorted(list_numbers(itertools.chain(*segments), "price")) == sorted([*prices, 7])


def test_multi_attribute_keys_are_queried_from_the_left(client: Any, market: str) -> None:
    keys = [("a", 2), ("a", 10), ("a\0", 1), ("ab", 1), ("b", 0)]
    items = [
        build_item("ada", index, realm="north", kind="sword", title=title, price=price)
        for index, (title, price) in enumerate(keys)
    ]
    put_items(client, market, [*items, build_item("bob", 0, realm="norths", kind="word", title="a", price=2)])

    def query(condition: str, **values: int | str) -> list[int]:
        condition = f"kind = :k AND realm = :r {condition}"
        return list_numbers(
            query_index(client, market, "by_realm", condition, None, k="sword", r="north", **values), "sk"
        )

    assert query("") == [0, 1, 2, 3, 4]
    assert query("AND title = :t", t="a") == [0, 1]
    assert query("AND title > :t", t="a") == [2, 3, 4]
    assert query("AND begins_with(title, :t)", t="a") == [0, 1, 2, 3]
    assert query("AND title = :t AND price > :p", t="a", p=2) == [1]
    with expect_error("ValidationException", "missed key schema element: title"):
        query("AND price = :p", p=2)
    with expect_error("ValidationException", "title requires ="):
        query("AND title > :t AND price = :p", t="a", p=2)
    with expect_error("ValidationException", "missed key schema element: realm"):
        query_index(client, market, "by_realm", "kind = :k", k="sword")


def test_consistent_reads_follow_every_kind_of_write(clients: list[Any], market: str) -> None:
    key, values = build_item("ada", 1), build_values(n=1)
    addition = {
        "TableName": market,
        "Key": key,
        "UpdateExpression": "ADD price :n",
        "ExpressionAttributeValues": values,
    }
    put = {"TableName": market, "Item": build_item("ada", 1, kind="sword", price=9)}
    steps: list[tuple[Callable[[Any], object], list[int]]] = [
        (lambda client: client.put_item(TableName=market, Item=build_item("ada", 1, kind="sword", price=1)), [1]),
        (lambda client: client.update_item(**addition), [2]),
        (lambda client: client.transact_write_items(TransactItems=[{"Update": addition}]), [3]),
        (lambda client: client.update_item(TableName=market, Key=key, UpdateExpression="REMOVE price"), []),
        (lambda client: client.transact_write_items(TransactItems=[{"Put": put}]), [9]),
        (lambda client: client.delete_item(TableName=market, Key=key), []),
    ]
    for index_name, condition, value in [("by_price", "kind = :v", "sword"), ("local", "pk = :v", "ada")]:
        for write, expected_prices in steps:
            writer, reader = random.sample(clients, 2)
            write(writer)
            assert list_numbers(query_index(reader, market, index_name, condition, v=value), "price") == expected_prices


def test_expired_item_leaves_its_indexes(client: Any, market: str) -> None:
    client.put_item(TableName=market, Item=build_item("ada", 1, kind="sword", price=1, expiry=int(time.time()) - 60))
    assert len(read_pages(client, "scan", market, "by_price")) == 1
    client.update_time_to_live(TableName=market, TimeToLiveSpecification={"Enabled": True, "AttributeName": "expiry"})
    wait_until(lambda: not read_pages(client, "scan", market, "by_price"), "the entry has expired")


def test_local_index_fetches_attributes_from_the_table(client: Any, market: str) -> None:
    items = [build_item("ada", index, kind="sword", price=-index, note=f"n{index % 2}") for index in range(40)]
    put_items(client, market, items)
    assert (
        query_index(client, market, "local", "pk = :p", {"Select": "ALL_ATTRIBUTES", "Limit": 35}, p="ada")
        == items[::-1]
    )
    notes = query_index(
        client, market, "local", "pk = :p AND price = :v", {"ProjectionExpression": "note"}, p="ada", v=-1
    )
    assert notes == [{"note": {"S": "n1"}}]
    entries = query_index(client, market, "local", "pk = :p", {"FilterExpression": "note = :n"}, p="ada", n="n1")
    assert entries == [build_item("ada", index, kind="sword", price=-index) for index in range(39, 0, -2)]


def test_invalid_index_keys_are_refused(client: Any, market: str) -> None:
    for attributes, message in [
        ({"price": "free"}, "Type mismatch for Index Key price Expected: N Actual: S"),
        ({"kind": ""}, "cannot contain an empty string value. IndexName: by_price, IndexKey: kind"),
        ({"title": "x" * 1025}, "Size limit exceeded for Index Key title"),
    ]:
        item, ((name, value),) = build_item("ada", 1, **attributes), attributes.items()
        with expect_error("ValidationException", message):
            client.put_item(TableName=market, Item=item)
        with expect_error("ValidationException", message):
            put_items(client, market, [build_item("bob", 1), item])
        update = {"UpdateExpression": f"SET {name} = :v", "ExpressionAttributeValues": build_values(v=value)}
        with expect_error("ValidationException", message):
            client.update_item(TableName=market, Key=build_item("ada", 1), **update)
        error = ("TransactionCanceledException", "ValidationError") if value else ("ValidationException", message)
        actions: JsonObject = {"Put": {"Item": item}, "Update": {"Key": build_item("ada", 1), **update}}
        for action_name, action in actions.items():
            with expect_error(*error):
                client.transact_write_items(TransactItems=[{action_name: {"TableName": market, **action}}])
    assert client.scan(TableName=market)["Items"] == []


def test_empty_index_key_invalidates_a_transaction_unless_its_token_has_committed(client: Any, table: str) -> None:
    put = {"TableName": table, "Item": build_item("ada", 1, kind="")}
    client.transact_write_items(TransactItems=[{"Put": put}], ClientRequestToken=table[-36:])
    add_index(client, table, build_index("by_kind", ["kind"], []))
    client.transact_write_items(TransactItems=[{"Put": put}], ClientRequestToken=table[-36:])
    with expect_error("ValidationException", "empty string value. IndexName: by_kind"):
        client.transact_write_items(TransactItems=[{"Put": put | {"ConditionExpression": "attribute_exists(note)"}}])


def test_update_that_keeps_an_empty_index_key_reports_its_false_condition(client: Any, table: str) -> None:
    item = build_item("ada", 1, kind="")
    client.put_item(TableName=table, Item=item)
    add_index(client, table, build_index("by_kind", ["kind"], []))
    update = {
        "TableName": table,
        "Key": build_item("ada", 1),
        "UpdateExpression": "SET kind = :kind",
        "ExpressionAttributeValues": {":kind": item["kind"]},
    }
    client.transact_write_items(TransactItems=[{"Update": update}])
    with expect_error("TransactionCanceledException", "ConditionalCheckFailed"):
        client.transact_write_items(
            TransactItems=[{"Update": update | {"ConditionExpression": "attribute_exists(note)"}}]
        )
    with expect_error("ValidationException", "empty string value. IndexName: by_kind"):
        client.transact_write_items(TransactItems=[{"Update": update | {"Key": build_item("ada", 2)}}])


def test_scan_filter_sees_no_attribute_that_a_global_index_does_not_project(client: Any, market: str) -> None:
    client.put_item(TableName=market, Item=build_item("ada", 1, kind="sword", price=1, note="n"))
    entries = read_pages(client, "scan", market, "by_price", FilterExpression="attribute_not_exists(note)")
    assert entries == [build_item("ada", 1, kind="sword", price=1)]
    assert read_pages(client, "scan", market, "by_price", FilterExpression="attribute_exists(note)") == []
    with expect_error("ValidationException", "does not project"):
        read_pages(client, "scan", market, "by_price", ProjectionExpression="note")


def test_only_the_index_of_a_provisioned_table_has_a_throughput(client: Any, market: str) -> None:
    throughput = {"ProvisionedThroughput": {"ReadCapacityUnits": 3, "WriteCapacityUnits": 4}}
    index = build_index("by_note", ["note"], []) | throughput
    updates = [{"Update": {"IndexName": "by_price", **throughput}}]
    definition = build_indexed_definition(market + "-2", [index], [])
    with expect_error("ValidationException", "PAY_PER_REQUEST"):
        client.create_table(**definition)
    with expect_error("ValidationException", "PAY_PER_REQUEST"):
        add_index(client, market, index)
    with expect_error("ValidationException", "PAY_PER_REQUEST"):
        client.update_table(TableName=market, GlobalSecondaryIndexUpdates=updates)
    client.create_table(**definition | {"BillingMode": "PROVISIONED"} | throughput)
    response = client.update_table(
        TableName=market, BillingMode="PROVISIONED", GlobalSecondaryIndexUpdates=updates, **throughput
    )
    indexes = response["TableDescription"]["GlobalSecondaryIndexes"]
    assert [index["ProvisionedThroughput"]["ReadCapacityUnits"] for index in indexes] == [3, 0, 0]


def test_invalid_reads_are_refused(client: Any, market: str) -> None:
    cases: list[tuple[JsonObject, str]] = [
        ({"Select": "ALL_ATTRIBUTES"}, "projection type is not ALL"),
        ({"ProjectionExpression": "note"}, r"does not project \[note\]"),
        ({"FilterExpression": "attribute_exists(note)"}, "does not project one or more filter attributes"),
        ({"FilterExpression": "attribute_exists(price)"}, "only contain non-primary key attributes"),
        ({"ExclusiveStartKey": build_item("ada", 1)}, "starting key is invalid"),
        ({"ExclusiveStartKey": build_item("ada", 1, kind="shield", price=1)}, "starting key is outside"),
    ]
    for parameters, message in cases:
        with expect_error("ValidationException", message):
            query_index(client, market, "by_price", "kind = :k", parameters, k="sword")


def test_invalid_definitions_are_refused(client: Any, market: str, table_name: str) -> None:
    index = build_index("first", ["kind"], [])
    for global_indexes, local_indexes, message in [
        ([index, index], [], "Duplicate index name: first"),
        ([index | {"IndexName": "a b"}], [], "IndexName must be 3 to 255"),
        ([index | {"IndexName": f"index{number}"} for number in range(21)], [], "GlobalSecondaryIndexes=21"),
        ([build_index("first", list("abcde"), [])], [], "can have 4 of each"),
        ([build_index("first", ["kind"], ["kind"])], [], "repeats the attribute"),
        ([index | {"Projection": {"ProjectionType": "INCLUDE"}}], [], "NonKeyAttributes"),
        ([], [build_index("first", ["kind"], ["price"])], "same leading hash key"),
        ([], [build_index("first", ["pk"], [])], "does not have a range key"),
    ]:
        with expect_error("ValidationException", message):
            client.create_table(**build_indexed_definition(table_name + "-2", global_indexes, local_indexes))
    with expect_error("ValidationException", "missing from AttributeDefinitions"):
        client.create_table(**build_definition(table_name + "-2"), GlobalSecondaryIndexes=[index])
    with expect_error("ValidationException", "already exists"):
        add_index(client, market, build_index("by_price", ["kind"], []))
    with expect_error("ValidationException", "already has AttributeType=S"):
        definitions = [{"AttributeName": "kind", "AttributeType": "N"}]
        client.update_table(
            TableName=market, AttributeDefinitions=definitions, GlobalSecondaryIndexUpdates=[{"Create": index}]
        )
    for name in ("missing", "local"):
        with expect_error("ResourceNotFoundException", f"Index {name}"):
            client.update_table(TableName=market, GlobalSecondaryIndexUpdates=[{"Delete": {"IndexName": name}}])


def test_index_is_added_checked_and_deleted_under_traffic(clients: list[Any], cluster: Cluster, table: str) -> None:
    client, padding = clients[0], "x" * 500
    put_items(
        client, table, [build_item(f"p{index}", 0, kind="sword", price=index, padding=padding) for index in range(600)]
    )
    client.put_item(TableName=table, Item=build_item("violation", 0, kind="sword", price="free"))

    def change_items(writer: Any) -> None:
        for _ in range(150):
            index = random.randrange(600)
            if index % 5 == 0:
                writer.delete_item(TableName=table, Key=build_item(f"p{index}", 0))
            else:
                writer.put_item(
                    TableName=table, Item=build_item(f"p{index}", 0, kind="sword", price=random.randrange(99))
                )

    with ThreadPoolExecutor() as executor:
        writers = executor.map(change_items, clients)
        (index,) = add_index(client, table, build_index("by_price", ["kind"], ["price"], "ALL"))[
            "GlobalSecondaryIndexes"
        ]
        assert (index["IndexStatus"], index["Backfilling"]) == ("CREATING", True)
        wait_until(
            lambda: describe_indexes(client, table)["by_price"]["IndexStatus"] == "ACTIVE", "the index is active"
        )
        assert cluster.query_json("admin", "check-index", table, "by_price")["differences"] == []
        list(writers)
    # An item keeps the invalid key that it had before the index existed, and has no entry.
    client.update_item(TableName=table, Key=build_item("violation", 0), UpdateExpression="SET note = kind")
    items = [item for page in client.get_paginator("scan").paginate(TableName=table) for item in page["Items"]]
    entries = query_index(clients[2], table, "by_price", "kind = :k", k="sword")
    assert list_numbers(entries, "price") == sorted(list_numbers(entries, "price"))
    assert sorted(entries, key=lambda item: item["pk"]["S"]) == sorted(
        (item for item in items if "N" in item["price"]), key=lambda item: item["pk"]["S"]
    )

    def get_index_status() -> JsonObject:
        indexes: list[JsonObject] = cluster.query_json("status")["indexes"]
        return next(index for index in indexes if index["table"] == table)

    hidden_table = get_index_status()["hidden_table"]
    cluster.query_json("admin", "rebuild-index", table, "by_price")
    wait_until(lambda: describe_indexes(client, table)["by_price"]["IndexStatus"] == "ACTIVE", "the index is rebuilt")
    wait_until(lambda: get_index_status()["hidden_table"] != hidden_table, "the status shows the new index")
    report = cluster.query_json("admin", "check-index", table, "by_price")
    assert report == {"item_count": len(items), "entry_count": len(entries), "skipped_count": 0, "differences": []}
    assert "has no index missing" in cluster.run_command("admin", "rebuild-index", table, "missing").stderr

    client.update_table(TableName=table, GlobalSecondaryIndexUpdates=[{"Delete": {"IndexName": "by_price"}}])
    assert describe_indexes(clients[1], table) == {}
    with expect_error("ValidationException", "does not have the specified index"):
        while True:
            query_index(clients[2], table, "by_price", "kind = :k", k="sword")


def test_snapshot_page_has_no_half_transaction(clients: list[Any], cluster: Cluster, market: str) -> None:
    reader = boto3.client("dynamodb", endpoint_url=cluster.endpoints[2])
    reader.meta.events.register(
        "before-sign.dynamodb", lambda request, **_: request.headers.add_header("X-Coppice-Snapshot", "true")
    )
    clients[0].put_item(TableName=market, Item=build_item("p0", 0, title="sabre"))

    def trade_item() -> None:
        for index in range(15):
            deletion = {"TableName": market, "Key": build_item(f"p{index}", 0)}
            put = {"TableName": market, "Item": build_item(f"p{index + 1}", 0, title="sabre")}
            clients[0].transact_write_items(TransactItems=[{"Delete": deletion}, {"Put": put}])
            time.sleep(0.1)

    with ThreadPoolExecutor() as executor:
        trades = executor.submit(trade_item)
        while not trades.done():
            assert len(query_index(reader, market, "by_title", "title = :t", t="sabre")) == 1
        trades.result()
    assert query_index(reader, market, "by_title", "title = :t", t="sabre")[0]["pk"] == {"S": "p15"}
    with expect_error("ValidationException", "requires an IndexName"):
        reader.scan(TableName=market)
