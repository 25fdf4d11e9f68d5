"""Streams through boto3."""

import runpy
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
import pytest

from cluster import Cluster
from node_process import wait_until
from service_model import check_response
from stream_reads import (
    BOTH_IMAGES,
    describe_stream,
    disable_stream,
    list_sort_keys,
    open_shards,
    read_stream,
    read_to_end,
    wait_until_active,
)
from tables import JsonObject, build_definition, build_item, expect_error, put_items


@pytest.fixture(scope="module")
def streams(cluster: Cluster) -> Any:
    """A client of another node than `client` uses."""
    streams = boto3.client("dynamodbstreams", endpoint_url=cluster.endpoints[2])
    streams.meta.events.register("before-parse.dynamodb-streams", check_response)
    return streams


@pytest.fixture
def stream_arn(client: Any, table_name: str) -> str:
    """The stream of the new table `table_name`."""
    description = client.create_table(**build_definition(table_name), StreamSpecification=BOTH_IMAGES)
    return str(description["TableDescription"]["LatestStreamArn"])


@pytest.mark.parametrize("view_type", ["KEYS_ONLY", "NEW_IMAGE", "OLD_IMAGE", "NEW_AND_OLD_IMAGES"])
def test_each_change_has_one_record_with_the_images_of_the_view_type(
    client: Any, streams: Any, table: str, view_type: str
) -> None:
    key, first, second = build_item("a", 1), build_item("a", 1, gold=1), build_item("a", 1, gold=2)
    client.put_item(TableName=table, Item=build_item("earlier", 0))
    specification = {"StreamEnabled": True, "StreamViewType": view_type}
    client.update_table(TableName=table, StreamSpecification=specification)
    wait_until_active(client, table)
    description = client.describe_table(TableName=table)["Table"]
    assert description["StreamSpecification"] == specification
    client.put_item(TableName=table, Item=first)
    client.put_item(TableName=table, Item=first)
    with expect_error("ConditionalCheckFailedException"):
        client.put_item(TableName=table, Item=second, ConditionExpression="attribute_not_exists(pk)")
    failing_check = {"TableName": table, "Key": build_item("b", 1), "ConditionExpression": "attribute_exists(pk)"}
    with expect_error("TransactionCanceledException"):
        client.transact_write_items(
            TransactItems=[{"Delete": {"TableName": table, "Key": key}}, {"ConditionCheck": failing_check}]
        )
    client.transact_write_items(TransactItems=[{"Put": {"TableName": table, "Item": second}}])
    client.delete_item(TableName=table, Key=key)
    client.delete_item(TableName=table, Key=key)
    disable_stream(client, table)
    client.put_item(TableName=table, Item=build_item("later", 0))

    records = read_stream(streams, open_shards(streams, description["LatestStreamArn"]))
    changes = [("INSERT", None, first), ("MODIFY", first, second), ("REMOVE", second, None)]
    assert [
        (record["eventName"], record["dynamodb"].get("OldImage"), record["dynamodb"].get("NewImage"))
        for record in records
    ] == [
        (name, old if "OLD" in view_type else None, new if "NEW" in view_type else None) for name, old, new in changes
    ]
    assert [record["eventID"].split("-")[1] != "0" for record in records] == [False, True, False]
    for record in records:
        assert (record["dynamodb"]["Keys"], record["dynamodb"]["StreamViewType"]) == (key, view_type)
        assert (record["eventSource"], record["awsRegion"]) == ("aws:dynamodb", "eu-west-1")
        assert abs(record["dynamodb"]["ApproximateCreationDateTime"].timestamp() - time.time()) < 600
        assert "userIdentity" not in record


def test_streams_of_a_table_are_listed_and_outlive_it(
    client: Any, cluster: Cluster, streams: Any, table_name: str, stream_arn: str
) -> None:
    with expect_error("ValidationException", "already has an enabled stream"):
        client.update_table(TableName=table_name, StreamSpecification=BOTH_IMAGES)
    disable_stream(client, table_name)
    description = client.describe_table(TableName=table_name)["Table"]
    assert (description["LatestStreamArn"], description.get("StreamSpecification")) == (stream_arn, None)
    with expect_error("ValidationException", "no stream to disable"):
        disable_stream(client, table_name)
    description = client.update_table(TableName=table_name, StreamSpecification=BOTH_IMAGES)["TableDescription"]
    second_arn = description["LatestStreamArn"]
    wait_until(lambda: describe_stream(streams, second_arn)["StreamStatus"] == "ENABLED", "the stream is enabled")
    large_items = [build_item("a", 1, text=letter * 400_000) for letter in "xy"]
    for item in large_items:
        client.put_item(TableName=table_name, Item=item)
    client.delete_table(TableName=table_name)

    records = read_stream(streams, open_shards(streams, second_arn))
    assert [record["dynamodb"]["NewImage"] for record in records] == large_items
    assert describe_stream(streams, second_arn)["StreamStatus"] == "DISABLED"
    first_page = streams.list_streams(TableName=table_name, Limit=1)
    last_page = streams.list_streams(TableName=table_name, ExclusiveStartStreamArn=first_page["LastEvaluatedStreamArn"])
    assert [stream["StreamArn"] for stream in first_page["Streams"] + last_page["Streams"]] == [stream_arn, second_arn]
    assert "LastEvaluatedStreamArn" not in last_page
    cluster.query_json("admin", "delete-streams", table_name)
    with expect_error("ResourceNotFoundException"):
        describe_stream(streams, second_arn)


def test_each_iterator_type_starts_at_its_record(client: Any, streams: Any, table_name: str, stream_arn: str) -> None:
    def put_revisions(revisions: range) -> None:
        for revision in revisions:
            client.put_item(TableName=table_name, Item=build_item("a", 1, revision=revision))

    def list_revisions(records: list[JsonObject]) -> list[int]:
        return [int(record["dynamodb"]["NewImage"]["revision"]["N"]) for record in records]

    put_revisions(range(3))
    latest_iterators = open_shards(streams, stream_arn, "LATEST")
    time.sleep(1)
    timestamp = int(time.time()) + 1
    time.sleep(timestamp + 0.5 - time.time())
    put_revisions(range(3, 6))
    disable_stream(client, table_name)

    assert list_revisions(read_stream(streams, latest_iterators, limit=2)) == [3, 4, 5]
    timed_iterators = open_shards(streams, stream_arn, "AT_TIMESTAMP", Timestamp=timestamp)
    assert list_revisions(read_stream(streams, timed_iterators)) == [3, 4, 5]
    assert read_stream(streams, open_shards(streams, stream_arn, "LATEST")) == []
    shards = {name: list(read_to_end(streams, iterator)) for name, iterator in open_shards(streams, stream_arn).items()}
    [(shard_id, records)] = [(name, records) for name, records in shards.items() if records]
    shard = {"StreamArn": stream_arn, "ShardId": shard_id}
    for iterator_type, first_revision in [("AT_SEQUENCE_NUMBER", 1), ("AFTER_SEQUENCE_NUMBER", 2)]:
        number = records[1]["dynamodb"]["SequenceNumber"]
        iterator = streams.get_shard_iterator(**shard, ShardIteratorType=iterator_type, SequenceNumber=number)
        assert list(read_to_end(streams, iterator["ShardIterator"])) == records[first_revision:]

    invalid_requests: list[tuple[JsonObject, str]] = [
        ({"ShardIteratorType": "AT_SEQUENCE_NUMBER"}, "SequenceNumber is required"),
        ({"ShardIteratorType": "AT_SEQUENCE_NUMBER", "SequenceNumber": "1" + "0" * 29}, "outside"),
        ({"ShardIteratorType": "AT_SEQUENCE_NUMBER", "SequenceNumber": "x" * 30}, "Invalid SequenceNumber"),
        ({"ShardIteratorType": "AT_TIMESTAMP", "Timestamp": time.time() + 3600}, "in the future"),
    ]
    for parameters, message in invalid_requests:
        with expect_error("ValidationException", message):
            streams.get_shard_iterator(**shard, **parameters)
    other_shard_id = next(name for name in shards if name != shard_id)
    for iterator_type in ["AT_SEQUENCE_NUMBER", "AFTER_SEQUENCE_NUMBER"]:
        for name, unknown_number in [(other_shard_id, number), (shard_id, str(int(number) + 1))]:
            with expect_error("ValidationException", "has no record with SequenceNumber"):
                streams.get_shard_iterator(
                    StreamArn=stream_arn, ShardId=name, ShardIteratorType=iterator_type, SequenceNumber=unknown_number
                )
    for unknown_id in [shard_id[:-3] + "fff", shard_id[:-8] + "7c410000"]:
        with expect_error("ResourceNotFoundException", unknown_id):
            streams.get_shard_iterator(StreamArn=stream_arn, ShardId=unknown_id, ShardIteratorType="LATEST")
    with expect_error("ValidationException", "Invalid ShardIterator"):
        streams.get_records(ShardIterator="invalid")


def test_resharding_under_traffic_keeps_the_order_of_each_item(
    client: Any, cluster: Cluster, streams: Any, table_name: str, stream_arn: str
) -> None:
    def count_shards() -> int:
        return len(describe_stream(streams, stream_arn)["Shards"])

    def write_item(sort_key: int) -> int:
        revision, later_count = 0, 0
        while later_count < 3:
            revision, later_count = revision + 1, later_count + (count_shards() == 4 + 8 + 16)
            client.put_item(TableName=table_name, Item=build_item("a", sort_key, revision=revision, text="x" * 1000))
        return revision

    with ThreadPoolExecutor(8) as executor:
        writers = executor.map(write_item, range(8))
        cluster.query_json("admin", "set-stream", table_name, "--shards", "16")
        last_revisions = list(writers)
    disable_stream(client, table_name)

    revisions: list[list[int]] = [[] for _ in last_revisions]
    for record in read_stream(streams, open_shards(streams, stream_arn), limit=50):
        image = record["dynamodb"]["NewImage"]
        revisions[int(image["sk"]["N"])].append(int(image["revision"]["N"]))
    assert revisions == [list(range(1, last_revision + 1)) for last_revision in last_revisions]
    first_page = describe_stream(streams, stream_arn, Limit=5)
    last_page = describe_stream(streams, stream_arn, ExclusiveStartShardId=first_page["LastEvaluatedShardId"])
    shards = first_page["Shards"] + last_page["Shards"]
    assert (shards, last_page.get("LastEvaluatedShardId")) == (describe_stream(streams, stream_arn)["Shards"], None)
    for parent in shards[:12]:
        shard_filter = {"Type": "CHILD_SHARDS", "ShardId": parent["ShardId"]}
        children = describe_stream(streams, stream_arn, ShardFilter=shard_filter)["Shards"]
        assert [child["ParentShardId"] for child in children] == [parent["ShardId"]] * 2
        end = int(parent["SequenceNumberRange"]["EndingSequenceNumber"])
        assert all(int(child["SequenceNumberRange"]["StartingSequenceNumber"]) > end for child in children)


def test_deletion_by_time_to_live_has_the_identity_of_the_service(
    client: Any, streams: Any, table_name: str, stream_arn: str
) -> None:
    specification = {"Enabled": True, "AttributeName": "expiry"}
    client.update_time_to_live(TableName=table_name, TimeToLiveSpecification=specification)
    client.put_item(TableName=table_name, Item=build_item("a", 1, expiry=int(time.time()) - 60))
    wait_until(lambda: client.scan(TableName=table_name)["Count"] == 0, "the item has expired")
    disable_stream(client, table_name)
    records = read_stream(streams, open_shards(streams, stream_arn))
    identity = {"Type": "Service", "PrincipalId": "dynamodb.amazonaws.com"}
    assert [(record["eventName"], record.get("userIdentity")) for record in records] == [
        ("INSERT", None),
        ("REMOVE", identity),
    ]


def test_trimming_frees_space_and_fails_only_readers_that_miss_a_record(
    client: Any, cluster: Cluster, streams: Any, table_name: str
) -> None:
    def get_size_bytes() -> int:
        statuses = cluster.query_json("status")["streams"]
        return sum(status["size_bytes"] for status in statuses if status["table"] == table_name)

    def is_trimmed(iterator: str) -> bool:
        try:
            streams.get_records(ShardIterator=iterator)
        except streams.exceptions.TrimmedDataAccessException:
            return True
        return False

    def has_records(iterator: str) -> bool:
        return bool(streams.get_records(ShardIterator=iterator)["Records"])

    client.create_table(**build_definition(table_name))
    cluster.query_json("admin", "set-stream", table_name, "--shard-by-partition-key", "true")
    description = client.update_table(TableName=table_name, StreamSpecification=BOTH_IMAGES)["TableDescription"]
    arn = description["LatestStreamArn"]
    wait_until(lambda: describe_stream(streams, arn)["StreamStatus"] == "ENABLED", "the stream is enabled")
    early_iterators = open_shards(streams, arn)
    put_items(client, table_name, [build_item("a", index, text="x" * 10_000) for index in range(50)])
    wait_until(lambda: get_size_bytes() > 500_000, "status shows the records")
    cluster.query_json("admin", "set-stream", table_name, "--retention", "1s")
    wait_until(lambda: any(map(is_trimmed, early_iterators.values())), "a reader misses records")
    wait_until(lambda: not any(map(has_records, open_shards(streams, arn).values())), "all records expire")
    wait_until(lambda: get_size_bytes() < 10_000, "the records are deleted")
    cluster.query_json("admin", "set-stream", table_name, "--retention", "1h")
    client.put_item(TableName=table_name, Item=build_item("a", 50))
    disable_stream(client, table_name)

    shards = {name: list(read_to_end(streams, iterator)) for name, iterator in open_shards(streams, arn).items()}
    assert sorted(list_sort_keys(records) for records in shards.values()) == [[], [], [], [50]]
    for shard_id, iterator in early_iterators.items():
        assert is_trimmed(iterator) == bool(shards[shard_id])
    cluster.query_json("admin", "set-stream", table_name, "--retention", "1s")
    wait_until(lambda: not streams.list_streams(TableName=table_name)["Streams"], "the disabled stream is deleted")


def test_child_shard_keeps_its_first_records_while_its_parent_can_be_read(
    client: Any, cluster: Cluster, streams: Any, table_name: str, stream_arn: str
) -> None:
    def list_shards() -> list[JsonObject]:
        return list(describe_stream(streams, stream_arn)["Shards"])

    def count_records(shard: JsonObject) -> int:
        parameters = {"StreamArn": stream_arn, "ShardId": shard["ShardId"], "ShardIteratorType": "TRIM_HORIZON"}
        response = streams.get_shard_iterator(**parameters)
        return len(streams.get_records(ShardIterator=response["ShardIterator"])["Records"])

    cluster.query_json("admin", "set-stream", table_name, "--shards", "8")
    wait_until(lambda: len(list_shards()) == 4 + 8, "the stream is resharded")
    children = list_shards()[4:]
    client.put_item(TableName=table_name, Item=build_item("a", 1))

    def has_record() -> bool:
        return any(map(count_records, children))

    wait_until(has_record, "the record is visible")
    # Both generations get samples that are older than the new retention, so that one pass can expire both.
    time.sleep(6)
    cluster.query_json("admin", "set-stream", table_name, "--retention", "1s")
    wait_until(lambda: not has_record(), "the record expires")
    assert list_shards() == children


def test_example_reader_starts_after_an_expired_parent_and_reads_a_disabled_stream_to_its_end(
    client: Any, cluster: Cluster, streams: Any, table_name: str, stream_arn: str
) -> None:
    def list_parent_ids() -> list[str | None]:
        return [shard.get("ParentShardId") for shard in describe_stream(streams, stream_arn)["Shards"]]

    example = runpy.run_path(str(Path(__file__).parents[2] / "examples" / "wallet_copy.py"))
    cluster.query_json("admin", "set-stream", table_name, "--shards", "8", "--retention", "1s")
    wait_until(lambda: None not in list_parent_ids(), "the first generation expires")
    cluster.query_json("admin", "set-stream", table_name, "--retention", "1h")
    for index in range(5):
        puts = [{"Put": {"TableName": table_name, "Item": build_item(name, index)}} for name in "ab"]
        client.transact_write_items(TransactItems=puts)
    disable_stream(client, table_name)

    reader, transactions = example["TransactionReader"](streams, stream_arn), []
    while reader.open_shards:
        transactions += reader.poll_transactions()
    assert [list_sort_keys(records) for records in transactions] == [[index, index] for index in range(5)]
