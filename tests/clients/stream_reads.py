"""The calls with which the boto3 tests use a stream."""

import time
from collections.abc import Iterator
from typing import Any

from tables import JsonObject

BOTH_IMAGES = {"StreamEnabled": True, "StreamViewType": "NEW_AND_OLD_IMAGES"}


def describe_stream(streams: Any, arn: str, **parameters: Any) -> JsonObject:
    description: JsonObject = streams.describe_stream(StreamArn=arn, **parameters)["StreamDescription"]
    return description


def open_shards(streams: Any, arn: str, iterator_type: str = "TRIM_HORIZON", **parameters: Any) -> dict[str, str]:
    parameters |= {"StreamArn": arn, "ShardIteratorType": iterator_type}
    shard_ids = [shard["ShardId"] for shard in describe_stream(streams, arn)["Shards"]]
    return {name: streams.get_shard_iterator(ShardId=name, **parameters)["ShardIterator"] for name in shard_ids}


def read_to_end(streams: Any, iterator: str | None, limit: int = 1000) -> Iterator[JsonObject]:
    """Yields the records of a shard until it ends."""
    deadline = time.monotonic() + 120
    while iterator:
        assert time.monotonic() < deadline, "the shard has not ended"
        page = streams.get_records(ShardIterator=iterator, Limit=limit)
        assert len(page["Records"]) <= limit
        yield from page["Records"]
        iterator = page.get("NextShardIterator")


def read_stream(streams: Any, iterators: dict[str, str], limit: int = 1000) -> list[JsonObject]:
    """Returns the records of a stream that ends. Shard ids sort parents before their children."""
    return [record for _, iterator in sorted(iterators.items()) for record in read_to_end(streams, iterator, limit)]


def wait_until_active(client: Any, table_name: str) -> None:
    client.get_waiter("table_exists").wait(TableName=table_name, WaiterConfig={"Delay": 1, "MaxAttempts": 120})


def disable_stream(client: Any, table_name: str) -> None:
    client.update_table(TableName=table_name, StreamSpecification={"StreamEnabled": False})
    wait_until_active(client, table_name)


def list_sort_keys(records: list[JsonObject]) -> list[int]:
    return sorted(int(record["dynamodb"]["Keys"]["sk"]["N"]) for record in records)
