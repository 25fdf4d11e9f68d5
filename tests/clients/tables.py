"""Builds the tables, keys and items that the boto3 tests share."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import pytest
from botocore.exceptions import ClientError

JsonObject = dict[str, Any]


def build_definition(table_name: str, sort_key_type: str = "N") -> JsonObject:
    """Returns the CreateTable parameters of a table with the string key `pk` and the sort key `sk`."""
    return {
        "TableName": table_name,
        "BillingMode": "PAY_PER_REQUEST",
        "KeySchema": [{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": "sk", "KeyType": "RANGE"}],
        "AttributeDefinitions": [
            {"AttributeName": "pk", "AttributeType": "S"},
            {"AttributeName": "sk", "AttributeType": sort_key_type},
        ],
    }


def build_index(
    name: str, hash_names: list[str], sort_names: list[str], projection: str | list[str] = "KEYS_ONLY"
) -> JsonObject:
    """Returns the definition of an index. `projection` is a type, or the included attributes."""
    keys = [(key, "HASH") for key in hash_names] + [(key, "RANGE") for key in sort_names]
    return {
        "IndexName": name,
        "KeySchema": [{"AttributeName": key, "KeyType": key_type} for key, key_type in keys],
        "Projection": {"ProjectionType": projection}
        if isinstance(projection, str)
        else {"ProjectionType": "INCLUDE", "NonKeyAttributes": projection},
    }


def define_attributes(definitions: list[JsonObject]) -> list[JsonObject]:
    """Returns the key attributes of tables and indexes. Only `sk` and `price` are numbers."""
    names = sorted({key["AttributeName"] for definition in definitions for key in definition["KeySchema"]})
    return [{"AttributeName": name, "AttributeType": "N" if name in ("sk", "price") else "S"} for name in names]


def build_indexed_definition(
    table_name: str, global_indexes: list[JsonObject], local_indexes: list[JsonObject]
) -> JsonObject:
    definition = build_definition(table_name)
    return definition | {
        "AttributeDefinitions": define_attributes([definition, *global_indexes, *local_indexes]),
        "GlobalSecondaryIndexes": global_indexes,
        "LocalSecondaryIndexes": local_indexes,
    }


def add_index(client: Any, table_name: str, index: JsonObject) -> JsonObject:
    """Starts to create a global index, and returns the description of its table."""
    parameters = {
        "AttributeDefinitions": define_attributes([index]),
        "GlobalSecondaryIndexUpdates": [{"Create": index}],
    }
    description: JsonObject = client.update_table(TableName=table_name, **parameters)["TableDescription"]
    return description


def build_item(hash_key: str, sort_key: int, **attributes: int | str) -> JsonObject:
    """Returns an item in DynamoDB JSON. Without `attributes` it is also the key."""
    values: dict[str, int | str] = {"pk": hash_key, "sk": sort_key, **attributes}
    return {name: {"N" if isinstance(value, int) else "S": str(value)} for name, value in values.items()}


def put_items(client: Any, table_name: str, items: list[JsonObject]) -> None:
    """Writes `items` in batches, and sends unprocessed ones again."""
    for start in range(0, len(items), 25):
        requests = {table_name: [{"PutRequest": {"Item": item}} for item in items[start : start + 25]]}
        while requests:
            requests = client.batch_write_item(RequestItems=requests)["UnprocessedItems"]


@contextmanager
def expect_error(code: str, message_pattern: str = "") -> Iterator[JsonObject]:
    """Requires the block to fail with the error `code`. Yields an object that then receives the error response."""
    response: JsonObject = {}
    with pytest.raises(ClientError, match=rf"\({code}\).*{message_pattern}") as error:
        yield response
    response.update(error.value.response)
