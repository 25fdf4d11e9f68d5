"""Backup, restore, export and import through an S3-compatible server."""

import base64
import gzip
import hashlib
import json
import subprocess
import time

import boto3
import pytest

import s3_server
from cluster import start_cluster
from node_process import wait_until, write_credentials_file
from stream_reads import BOTH_IMAGES, disable_stream, list_sort_keys, open_shards, read_stream, wait_until_active
from tables import build_index, build_indexed_definition, build_item, put_items

BUCKET = "archive"
KEY_FLAGS = ["--hash-key", "pk:S", "--sort-key", "sk:N"]


class Fixture:
    def __init__(self, cluster, s3_endpoint, key_file):
        self.cluster = cluster
        self.client = boto3.client("dynamodb", endpoint_url=cluster.endpoints[0])
        self.s3_flags = ["--s3-endpoint", s3_endpoint, "--s3-credentials-file", key_file]
        key = {"aws_access_key_id": s3_server.ACCESS_KEY_ID, "aws_secret_access_key": s3_server.SECRET_ACCESS_KEY}
        self.s3 = boto3.client("s3", endpoint_url=s3_endpoint, region_name="us-east-1", **key)
        self.s3.create_bucket(Bucket=BUCKET)

    def run_command(self, *arguments):
        """Returns the JSON result, or else the error message."""
        flags = ["--json", "--endpoint", self.cluster.endpoints[1], "--credentials-file", self.cluster.credentials_file]
        result = subprocess.run([self.cluster.binary, *arguments, *flags], capture_output=True, text=True, timeout=300)
        return json.loads(result.stdout) if result.returncode == 0 else result.stderr

    def scan_items(self, table, **parameters):
        pages = self.client.get_paginator("scan").paginate(TableName=table, **parameters)
        return [item for page in pages for item in page["Items"]]

    def read_objects(self, prefix):
        keys = [entry["Key"] for entry in self.s3.list_objects_v2(Bucket=BUCKET, Prefix=prefix)["Contents"]]
        return [self.s3.get_object(Bucket=BUCKET, Key=key)["Body"].read() for key in keys]

    def import_export(self, name, text, item_count, output_format="DYNAMODB_JSON", removed_bytes=0):
        """Writes an export as DynamoDB does, and imports it as the table `name`."""
        content, directory = gzip.compress(text.encode()), f"{name}/AWSDynamoDB/01700000000000-1a2b3c4d"
        checksum = base64.b64encode(hashlib.md5(content).digest()).decode()
        file = {"itemCount": item_count, "md5Checksum": checksum, "etag": "1", "dataFileS3Key": "moved/data/a.json.gz"}
        for key, body in {
            "data/a.json.gz": content[: len(content) - removed_bytes],
            "manifest-files.json": json.dumps(file) + "\n",
            "manifest-summary.json": json.dumps({"itemCount": item_count, "outputFormat": output_format}),
        }.items():
            self.s3.put_object(Bucket=BUCKET, Key=f"{directory}/{key}", Body=body)
        return self.run_command("import", name, "--source", f"s3://{BUCKET}/{name}", *KEY_FLAGS, *self.s3_flags)


@pytest.fixture(scope="module")
def fixture(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("backup")
    write_credentials_file(directory / "s3-key", s3_server.ACCESS_KEY_ID, s3_server.SECRET_ACCESS_KEY)
    with s3_server.start_s3_server(directory) as endpoint, start_cluster(cluster.binary, directory) as own_cluster:
        yield Fixture(own_cluster, endpoint, directory / "s3-key")


def format_lines(items, line_end="\n"):
    return "".join(json.dumps({"Item": item}) + line_end for item in items)


def test_restore_and_export_undo_a_bad_deploy(fixture):
    client, source = fixture.client, f"s3://{BUCKET}/game"
    client.create_table(**build_indexed_definition("wallets", [build_index("by_text", ["text"], ["pk"], "ALL")], []))
    put_items(client, "wallets", [build_item(f"player{index}", 0, gold=index, text="x" * 500) for index in range(500)])
    assert fixture.run_command("backup", "start", "--destination", source, *fixture.s3_flags)["is_running"]
    deposit = {"UpdateExpression": "ADD gold :n", "ExpressionAttributeValues": {":n": {"N": "7"}}}
    client.update_item(TableName="wallets", Key=build_item("player1", 0), **deposit)
    expected_items = fixture.scan_items("wallets")

    def wait_until_restorable():
        def get_latest_time():
            description = client.describe_continuous_backups(TableName="wallets")["ContinuousBackupsDescription"]
            latest_time = description["PointInTimeRecoveryDescription"].get("LatestRestorableDateTime")
            return latest_time.timestamp() if latest_time else 0

        unix_seconds = int(time.time()) + 2
        wait_until(lambda: get_latest_time() >= unix_seconds, "the archiving of the writes")
        return str(get_latest_time())

    good_time = wait_until_restorable()
    put_items(client, "wallets", [build_item(f"player{index}", 0, gold=0) for index in range(600)])
    wait_until_restorable()

    restore = ["restore", "--allow-unordered", "--source", source, *fixture.s3_flags]
    assert "never overwritten" in fixture.run_command(*restore)
    assert "outside the backup" in fixture.run_command(*restore, "--time", "2020-01-01T00:00:00Z")
    assert fixture.run_command(*restore, "--time", good_time, "--table-suffix", "-good")["table_count"] == 1
    assert fixture.scan_items("wallets-good") == expected_items
    assert fixture.scan_items("wallets-good", IndexName="by_text") == sorted(
        expected_items, key=lambda item: item["pk"]["S"]
    )

    destination = f"s3://{BUCKET}/exports"
    export = ["export", "wallets", "--allow-unordered", "--destination", destination]
    fixture.run_command(*export, "--time", good_time, *fixture.s3_flags)
    fixture.run_command("import", "copy", "--source", destination, *KEY_FLAGS, *fixture.s3_flags)
    assert fixture.scan_items("copy") == expected_items
    assert not fixture.run_command("backup", "stop")["is_running"]
    assert not any(s3_server.SECRET_ACCESS_KEY.encode() in content for content in fixture.read_objects("game/data"))


def test_import_reads_a_file_that_an_editor_saved(fixture):
    items = [build_item("a", index) for index in range(3)]
    fixture.import_export("edited", "\ufeff" + format_lines(items, "\r\n\r\n").rstrip(), 3)
    assert fixture.scan_items("edited") == items


def test_import_reads_an_item_whose_numbers_have_no_exponent(fixture):
    """An export writes each of these numbers of 2 bytes as 122 characters."""
    values = [{"N": "0." + "0" * 119 + "1"}] * 80_000
    fixture.import_export("long", format_lines([build_item("a", 1) | {"values": {"L": values}}]), 1)
    assert len(fixture.scan_items("long")[0]["values"]["L"]) == len(values)


def test_invalid_export_creates_no_table(fixture):
    text = format_lines([build_item("a", 1)])
    for name, arguments, expected_message in [
        ("ion", (text, 1, "ION"), "ION is not supported"),
        ("short", (text, 2), "a.json.gz: it has 1 items"),
        ("truncated", (text, 1, "DYNAMODB_JSON", 4), "a.json.gz"),
        ("keyless", (text + format_lines([{"pk": {"S": "a"}}]), 2), "a.json.gz: item 2"),
        ("duplicate", (text + format_lines([build_item("a", 1, gold=1)]), 2), "the same key"),
    ]:
        assert expected_message in fixture.import_export(name, *arguments)
        assert not any(name in table for table in fixture.client.list_tables()["TableNames"])


def test_import_reads_bare_csv_and_json_files(fixture):
    items = [build_item("a", 1) | {"name": {"S": "x;y"}}, build_item("a", 2)]
    for key, body in {
        "csv/first.csv": 'pk;sk;name\r\na;1;"x;y"\r\n',
        "csv/second.csv.gz": gzip.compress(b"sk;pk\n2;a"),
        "csv/_SUCCESS": "done",
        "json/items.json": format_lines(items),
        "json/other.txt": "not an item",
    }.items():
        fixture.s3.put_object(Bucket=BUCKET, Key=f"bare/{key}", Body=body)
    flags = [*KEY_FLAGS, *fixture.s3_flags, "--source"]
    for name, path, format_flags in [("csv", "csv", ["--csv-delimiter=;"]), ("json", "json/items.json", [])]:
        url = f"s3://{BUCKET}/bare/{path}"
        assert fixture.run_command("import", name, "--format", name, *format_flags, *flags, url)["item_count"] == 2
        assert fixture.scan_items(name) == items
    assert "other.txt: item 1" in fixture.run_command(
        "import", "all", "--format=json", *flags, f"s3://{BUCKET}/bare/json"
    )


def write_export(fixture, export_id, records, is_damaged=False, **summary):
    """Writes an export of the table `source` as DynamoDB does, and returns its URL."""
    is_full = "exportTime" in summary
    directory = f"cutover/AWSDynamoDB/{export_id}"
    data_key = f"{directory}/data/a.json.gz" if is_full else f"cutover/AWSDynamoDB/data/{export_id}.json.gz"
    content = gzip.compress("".join(json.dumps(record) + "\n" for record in records).encode())
    checksum = base64.b64encode(hashlib.md5(b"" if is_damaged else content).digest()).decode()
    summary = {"tableId": "source", "itemCount": len(records), "outputFormat": "DYNAMODB_JSON"} | summary
    summary["exportType"] = "FULL_EXPORT" if is_full else "INCREMENTAL_EXPORT"
    file = {"itemCount": len(records), "md5Checksum": checksum, "dataFileS3Key": data_key}
    fixture.s3.put_object(Bucket=BUCKET, Key=data_key, Body=content)
    for name, value in {"files": file, "summary": summary}.items():
        fixture.s3.put_object(Bucket=BUCKET, Key=f"{directory}/manifest-{name}.json", Body=json.dumps(value))
    return f"s3://{BUCKET}/{directory}"


def test_incremental_exports_apply_only_without_a_gap_and_in_order(fixture):
    def format_time(hour):
        return f"2027-01-08T{hour:02}:00:00.000Z"

    def apply_export(first_hour, last_hour, records, **options):
        times = {"exportFromTime": format_time(first_hour), "exportToTime": format_time(last_hour)}
        url = write_export(fixture, f"{first_hour}-{last_hour}", records, **times, **options)
        return fixture.run_command("import", "moved", "--incremental", "--source", url, *fixture.s3_flags)

    def build_change(index, **attributes):
        image = {"NewImage": build_item("a", index, **attributes)} if attributes else {}
        return {"Metadata": {"WriteTimestampMicros": {"N": "1"}}, "Keys": build_item("a", index)} | image

    records = [{"Item": build_item("a", index, gold=1)} for index in range(3)]
    url = write_export(fixture, "full", records, exportTime=format_time(2))
    fixture.run_command("import", "moved", "--source", url, *KEY_FLAGS, *fixture.s3_flags)
    assert "LatestStreamArn" not in fixture.client.describe_table(TableName="moved")["Table"]
    description = fixture.client.update_table(TableName="moved", StreamSpecification=BOTH_IMAGES)["TableDescription"]
    wait_until_active(fixture.client, "moved")
    changes = [build_change(0), *(build_change(index, gold=2) for index in range(2, 500))]
    assert apply_export(2, 3, changes)["item_count"] == len(changes)
    assert apply_export(2, 3, changes)["item_count"] == 0
    expected_items = [build_item("a", index, gold=min(index, 2)) for index in range(1, 500)]
    assert fixture.scan_items("moved") == expected_items
    disable_stream(fixture.client, "moved")
    streams = boto3.client("dynamodbstreams", endpoint_url=fixture.cluster.endpoints[0])
    assert list_sort_keys(read_stream(streams, open_shards(streams, description["LatestStreamArn"]))) == [
        0,
        *range(2, 500),
    ]

    for arguments, options, expected_message in [
        ((4, 5), {}, "does not start at"),
        ((2, 4), {}, "does not start at"),
        ((1, 2), {}, "does not start at"),
        ((3, 4), {"tableId": "other"}, "the table is from"),
        ((3, 6), {"is_damaged": True}, "md5Checksum"),
        ((3, 5), {}, "repeat that export"),
        ((3, 7), {}, "repeat that export"),
    ]:
        assert expected_message in apply_export(*arguments, [build_change(1)], **options)
    assert fixture.scan_items("moved") == expected_items
    assert apply_export(3, 6, [build_change(1)])["item_count"] == 1
    assert fixture.scan_items("moved") == expected_items[1:]
    arn = fixture.client.describe_table(TableName="moved")["Table"]["TableArn"]
    fixture.client.untag_resource(ResourceArn=arn, TagKeys=["coppice:import-source"])
    assert "lacks the tags" in apply_export(6, 7, [build_change(2)])
