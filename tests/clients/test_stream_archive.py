"""The stream archive, in an S3-compatible server."""

from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config

import s3_server
from cluster import Cluster, start_cluster
from node_process import wait_until, write_credentials_file
from stream_reads import BOTH_IMAGES, disable_stream, list_sort_keys, open_shards, read_stream
from tables import build_definition, build_item, expect_error, put_items

BUCKET = "archive"
ITEM_COUNT = 600
# The default would retry the error of a damaged object for half a minute.
RETRY_CONFIG = Config(retries={"mode": "standard", "max_attempts": 3})


def check_archive(cluster: Cluster, s3: Any, s3_flags: list[str]) -> None:
    def list_objects() -> list[str]:
        keys = [entry["Key"] for entry in s3.list_objects_v2(Bucket=BUCKET)["Contents"]]
        return [key for key in keys if not key.endswith("/marker")]

    def get_size_bytes() -> int:
        return int(cluster.query_json("status")["streams"][0]["size_bytes"])

    def get_errors() -> list[str]:
        return list(cluster.query_json("status")["stream_archive"]["errors"])

    client: Any = boto3.client("dynamodb", endpoint_url=cluster.endpoints[0])
    streams: Any = boto3.client("dynamodbstreams", endpoint_url=cluster.endpoints[1], config=RETRY_CONFIG)
    command = ["admin", "set-stream-archive", "--local-retention", "1s", *s3_flags, "--destination"]
    assert "ABSOLUTE" in cluster.run_command(*command, "file://relative").stderr
    cluster.query_json(*command, f"s3://{BUCKET}/game")
    definition = build_definition("wallets") | {"StreamSpecification": BOTH_IMAGES}
    arn = client.create_table(**definition)["TableDescription"]["LatestStreamArn"]
    assert "while the cluster has a stream" in cluster.run_command(*command, f"s3://{BUCKET}/other").stderr
    assert "while the cluster has a stream" in cluster.run_command("admin", "set-stream-archive", "--remove").stderr

    [marker] = [entry["Key"] for entry in s3.list_objects_v2(Bucket=BUCKET)["Contents"]]
    s3.delete_object(Bucket=BUCKET, Key=marker)
    wait_until(get_errors, "status reports the missing marker")
    assert "WARNING: the stream archive fails" in cluster.run_command("status").stdout
    s3.put_object(Bucket=BUCKET, Key=marker, Body=b"")
    wait_until(lambda: not get_errors(), "the errors disappear")

    early_iterators = open_shards(streams, arn)
    put_items(client, "wallets", [build_item("a", index, text=f"{index:05}" * 2000) for index in range(ITEM_COUNT)])
    # Less than a block of each shard stays in the cluster.
    wait_until(lambda: len({name.rpartition("/")[0] for name in list_objects()}) == 4, "each shard has an object")
    wait_until(lambda: get_size_bytes() < 2_500_000, "the records leave the cluster")
    client.put_item(TableName="wallets", Item=build_item("a", ITEM_COUNT))
    disable_stream(client, "wallets")
    records = read_stream(streams, early_iterators)
    assert list_sort_keys(records) == list(range(ITEM_COUNT + 1))
    assert read_stream(streams, open_shards(streams, arn), limit=7) == records

    name = min(list_objects())
    content = s3.get_object(Bucket=BUCKET, Key=name)["Body"].read()
    s3.put_object(Bucket=BUCKET, Key=name, Body=content[:20] + bytes([content[20] ^ 1]) + content[21:])
    with expect_error("InternalServerError", "is damaged"):
        read_stream(streams, early_iterators)
    cluster.query_json("admin", "set-stream", "wallets", "--retention", "1s")
    wait_until(lambda: not list_objects() and not cluster.query_json("status")["streams"], "the stream expires")
    # The removal is refused until a pass has found no object of the deleted stream.
    wait_until(lambda: not cluster.run_command("admin", "set-stream-archive", "--remove").returncode, "the removal")


def test_old_records_are_read_from_the_archive_and_expire_there(cluster: Cluster, tmp_path: Path) -> None:
    write_credentials_file(tmp_path / "s3-key", s3_server.ACCESS_KEY_ID, s3_server.SECRET_ACCESS_KEY)
    with s3_server.start_s3_server(tmp_path) as endpoint, start_cluster(str(cluster.binary), tmp_path) as own_cluster:
        key: Any = {"aws_access_key_id": s3_server.ACCESS_KEY_ID, "aws_secret_access_key": s3_server.SECRET_ACCESS_KEY}
        s3 = boto3.client("s3", endpoint_url=endpoint, region_name="us-east-1", **key)
        s3.create_bucket(Bucket=BUCKET)
        check_archive(own_cluster, s3, ["--s3-endpoint", endpoint, "--s3-credentials-file", str(tmp_path / "s3-key")])
