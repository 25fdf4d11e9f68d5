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
