"""Item, batch and page operations through boto3's client and resource interfaces."""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import boto3
from boto3.dynamodb.conditions import Attr, Key

from tables import build_definition, build_item, expect_error, put_items


def test_every_attribute_type_round_trips(table):
    item = {
        "pk": 'quote " backslash \\ control \x01 emoji 🌳',
        "sk": Decimal("-1234567890123456789.0123456789012345678"),
        "binary": bytes(range(256)),
        "nested": {"list": [None, True, "", Decimal("0.001"), {"empty": []}]},
        "strings": {"a", ""},
        "numbers": {Decimal(1), Decimal("2.5")},
        "binaries": {b"\x00", b"\xff"},
    }
    resource = boto3.resource("dynamodb").Table(table)
    resource.put_item(Item=item)
    assert resource.get_item(Key={"pk": item["pk"], "sk": item["sk"]})["Item"] == item


def test_conditions_and_return_values(client, table):
    key, item = build_item("a", 1), build_item("a", 1, gold=10, title="x")
    creation = {"TableName": table, "Item": item, "ConditionExpression": "attribute_not_exists(pk)"}
    assert client.put_item(**creation, ReturnConsumedCapacity="TOTAL")["ConsumedCapacity"]["CapacityUnits"] == 1
    with expect_error("ConditionalCheckFailedException") as response:
        client.put_item(**creation, ReturnValuesOnConditionCheckFailure="ALL_OLD")
    assert response["Item"] == item

    withdrawal = {
        "TableName": table,
        "Key": key,
        "UpdateExpression": "SET gold = gold - :price",
        "ConditionExpression": "gold >= :price",
        "ExpressionAttributeValues": {":price": {"N": "4"}},
    }
    assert client.update_item(**withdrawal, ReturnValues="UPDATED_OLD")["Attributes"] == {"gold": {"N": "10"}}
    final_item = build_item("a", 1, gold=2, title="x")
    assert client.update_item(**withdrawal, ReturnValues="ALL_NEW")["Attributes"] == final_item
    with expect_error("ConditionalCheckFailedException"):
        client.update_item(**withdrawal)
    assert client.delete_item(TableName=table, Key=key, ReturnValues="ALL_OLD")["Attributes"] == final_item
    assert "Item" not in client.get_item(TableName=table, Key=key)


def test_concurrent_increments_return_distinct_values(clients, table):
    def increment_counter(index):
        response = clients[index % len(clients)].update_item(
            TableName=table,
            Key=build_item("counter", 0),
            UpdateExpression="ADD hits :one",
            ExpressionAttributeValues={":one": {"N": "1"}},
            ReturnValues="UPDATED_NEW",
        )
        return int(response["Attributes"]["hits"]["N"])

    with ThreadPoolExecutor(8) as executor:
        assert sorted(executor.map(increment_counter, range(200))) == list(range(1, 201))


def test_retry_after_a_lost_response_applies_once(cluster, table):
    client, statuses = boto3.client("dynamodb", endpoint_url=cluster.endpoints[2]), []

    def retry_first_attempt(response, attempts, **_):
        statuses.append(response[0].status_code)
        return 0 if attempts == 1 else None

    client.meta.events.register_first("needs-retry.dynamodb.UpdateItem", retry_first_attempt)
    response = client.update_item(
        TableName=table,
        Key=build_item("counter", 0),
        UpdateExpression="ADD hits :one",
        ExpressionAttributeValues={":one": {"N": "1"}},
        ReturnValues="ALL_NEW",
    )
    assert statuses == [200, 200]
    assert [response["Attributes"]] == client.scan(TableName=table)["Items"] == [build_item("counter", 0, hits=1)]


def test_invalid_requests(client, table):
    key = build_item("a", 1)
    with expect_error("ResourceNotFoundException"):
        client.get_item(TableName="missing", Key=key)
    with expect_error("ValidationException", "does not match the schema"):
        client.get_item(TableName=table, Key={"pk": {"S": "a"}})
    with expect_error("ValidationException", "reserved"):
        client.update_item(TableName=table, Key=key, UpdateExpression="REMOVE name")
    with expect_error("ValidationException"):
        client.put_item(TableName=table, Item={**key, "huge": {"N": "1e126"}})
    with expect_error("ValidationException", "size"):
        client.put_item(TableName=table, Item=build_item("a", 1, text="x" * 409_600))
    with expect_error("RequestEntityTooLargeException"):
        client.put_item(TableName=table, Item=build_item("a", 1, text="x" * 17_000_000))

    client.put_item(TableName=table, Item=build_item("a", 1, blob1="x" * 300_000))
    with expect_error("ValidationException", "size"):
        client.update_item(TableName=table, Key=key, UpdateExpression="SET blob2 = blob1")


def test_batches_of_the_largest_size(client, table):
    items = [build_item(f"player{index}", index, text="x" * 400_000) for index in range(25)]
    put_items(client, table, items)
    requests, found_items = {table: {"Keys": [build_item(f"player{index}", index) for index in range(100)]}}, []
    while requests:
        response = client.batch_get_item(RequestItems=requests)
        found_items += response["Responses"][table]
        requests = response["UnprocessedKeys"]
    assert sorted(found_items, key=lambda item: int(item["sk"]["N"])) == items
    pages = client.get_paginator("scan").paginate(TableName=table, Select="COUNT")
    assert [page["Count"] for page in pages] == [3] * 8 + [1]


def test_query_with_condition_objects(table):
    resource = boto3.resource("dynamodb").Table(table)
    with resource.batch_writer() as writer:
        for sort_key in range(-20, 20):
            writer.put_item(Item={"pk": "a", "sk": sort_key, "rarity": sort_key % 4})
    with resource.batch_writer() as writer:
        writer.delete_item(Key={"pk": "a", "sk": 4})
    response = resource.query(
        KeyConditionExpression=Key("pk").eq("a") & Key("sk").between(-10, 10),
        FilterExpression=Attr("rarity").eq(0),
        ProjectionExpression="sk",
        ScanIndexForward=False,
    )
    assert (response["Items"], response["ScannedCount"]) == ([{"sk": 8}, {"sk": 0}, {"sk": -4}, {"sk": -8}], 20)


def test_attribute_type_accepts_a_value(client, table):
    values = {":price": {"N": "5"}, ":type": {"S": "N"}}
    condition = {"ConditionExpression": "attribute_type(:price, :type)", "ExpressionAttributeValues": values}
    client.put_item(TableName=table, Item=build_item("a", 1), **condition)


def test_query_that_reaches_its_last_possible_key_has_no_last_evaluated_key(client, table):
    client.put_item(TableName=table, Item=build_item("a", 1))
    values = {":pk": {"S": "a"}, ":sk": {"N": "1"}}
    condition = {"KeyConditionExpression": "pk = :pk AND sk = :sk", "ExpressionAttributeValues": values}
    assert "LastEvaluatedKey" not in client.query(TableName=table, Limit=1, **condition)


def test_query_of_a_table_without_a_sort_key_has_no_last_evaluated_key(client, table_name):
    definition = build_definition(table_name)
    client.create_table(**definition | {name: definition[name][:1] for name in ("KeySchema", "AttributeDefinitions")})
    client.put_item(TableName=table_name, Item={"pk": {"S": "a"}})
    condition = {"KeyConditionExpression": "pk = :pk", "ExpressionAttributeValues": {":pk": {"S": "a"}}}
    page = client.query(TableName=table_name, Limit=1, **condition)
    assert (page["Count"], page.get("LastEvaluatedKey")) == (1, None)
    assert client.scan(TableName=table_name, Limit=1)["LastEvaluatedKey"] == {"pk": {"S": "a"}}
