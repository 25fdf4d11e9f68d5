"""Checks P16 to P18 on two tables of its own, whose streams it consumes while it transfers gold between wallets.

Each transfer also puts a receipt with its id. The stream of the second table has a short retention.
"""

import itertools
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from record import REQUEST_LIFETIME_SECONDS, Call, Json, Outcome
from sdk import Sdk

WALLET_COUNT = 6
WRITER_COUNT = 4
SHORT_RETENTION_SECONDS = 5
# The number of shards doubles at this interval, up to the maximum.
RESHARDING_INTERVAL_SECONDS = 45
MAX_SHARD_COUNT = 32
FINAL_TIMEOUT_SECONDS = 120


class TrimmedError(Exception):
    """The server reports that a record which the consumer has not read has expired."""


def build_streamed_table(table: str) -> Json:
    return {
        "TableName": table,
        "BillingMode": "PAY_PER_REQUEST",
        "KeySchema": [{"AttributeName": "pk", "KeyType": "HASH"}],
        "AttributeDefinitions": [{"AttributeName": "pk", "AttributeType": "S"}],
        "StreamSpecification": {"StreamEnabled": True, "StreamViewType": "NEW_AND_OLD_IMAGES"},
    }


def get_key(record: Json) -> str:
    return str(record["dynamodb"]["Keys"]["pk"]["S"])


def get_number(record: Json, image_name: str, attribute_name: str) -> int:
    return int(record["dynamodb"].get(image_name, {}).get(attribute_name, {"N": 0})["N"])


def find_chain_error(images: dict[str, Json | None], record: Json) -> str | None:
    """Checks that `record` follows the latest image of its item in `images`, and updates that."""
    old_image, expected = record["dynamodb"].get("OldImage"), images.get(get_key(record))
    images[get_key(record)] = record["dynamodb"].get("NewImage")
    return None if old_image == expected else f"P16: record={record} follows image={expected}"


def find_stream_error(records: list[Json], outcomes: dict[str, Outcome], items: list[Json]) -> str | None:
    """Checks a whole stream against the outcome of each receipt's write, and against the final `items`."""
    images: dict[str, Json | None] = {}
    transactions: dict[str, list[Json]] = defaultdict(list)
    for record in records:
        if error := find_chain_error(images, record):
            return error
        commit_timestamp, transaction_id, _ = record["eventID"].split("-")
        if transaction_id != "0":
            transactions[f"{commit_timestamp}-{transaction_id}"].append(record)
    for key, outcome in outcomes.items():
        if outcome != "unknown" and (key in images) != (outcome == "acknowledged"):
            return f"P16: the write of key={key} has outcome={outcome} and image={images.get(key)}"
    if images != {item["pk"]["S"]: item for item in items}:
        return "P16: the replay of the stream differs from its table"
    for transaction_id, parts in transactions.items():
        amounts = [get_number(part, "NewImage", "gold") - get_number(part, "OldImage", "gold") for part in parts]
        if len(amounts) != 3 or sum(amounts) != 0:
            return f"P17: transaction={transaction_id} has amounts={amounts}"
    return None


def call_once(sdk: Sdk, operation: str, request: Json) -> Json | None:
    """Returns `None` after an error that a fault can cause."""
    result = sdk.execute_call(Call(operation), request, max_attempts=1).get_result()
    if result.get_error_type() == "TrimmedDataAccessException":
        raise TrimmedError
    if result.status == 400 and result.get_error_type() != "ThrottlingException":
        raise RuntimeError(f"operation={operation} with request={request} got response={result.response}")
    return result.response if result.status == 200 else None


@dataclass
class OpenShard:
    iterator: str | None = None
    sequence_number: str | None = None
    # The highest resolved timestamp of this shard and its ancestors.
    resolved: int = 0
    has_ended: bool = False


class Consumer:
    """Reads a stream from its oldest records, parents before their children."""

    def __init__(self, sdk: Sdk, arn: str, errors: list[str]) -> None:
        self.sdk, self.arn, self.errors = sdk, arn, errors
        self.shards: dict[str, OpenShard] | None = None
        self.ended_shard_count = 0

    def update_shards(self) -> None:
        """Opens the first shards, or replaces those that have ended by their children."""
        if (response := call_once(self.sdk, "DescribeStream", {"StreamArn": self.arn})) is None:
            return
        parent_ids = {shard["ShardId"]: shard.get("ParentShardId") for shard in response["StreamDescription"]["Shards"]}
        if self.shards is None:
            self.shards = {name: OpenShard() for name, parent_id in parent_ids.items() if parent_id not in parent_ids}
        for name, shard in [(name, shard) for name, shard in self.shards.items() if shard.has_ended]:
            if name not in parent_ids:
                raise TrimmedError
            del self.shards[name]
            self.ended_shard_count += 1
            # TRIM_HORIZON would skip the expired records of a child without an error.
            for child in response["StreamDescription"]["Shards"]:
                if child.get("ParentShardId") == name:
                    start = child["SequenceNumberRange"]["StartingSequenceNumber"]
                    self.shards[child["ShardId"]] = OpenShard(sequence_number=start, resolved=shard.resolved)

    def read_page(self, shard_id: str, shard: OpenShard) -> list[Json]:
        # A consumer that restarts has only its last sequence number.
        if shard.iterator is None or (shard.sequence_number and self.sdk.rng.random() < 0.05):
            request = {"StreamArn": self.arn, "ShardId": shard_id, "ShardIteratorType": "TRIM_HORIZON"}
            if shard.sequence_number:
                request |= {"ShardIteratorType": "AFTER_SEQUENCE_NUMBER", "SequenceNumber": shard.sequence_number}
            if (response := call_once(self.sdk, "GetShardIterator", request)) is None:
                return []
            shard.iterator = response["ShardIterator"]
        limit = self.sdk.rng.choice([3, 1000])
        if (page := call_once(self.sdk, "GetRecords", {"ShardIterator": shard.iterator, "Limit": limit})) is None:
            return []
        for record in page["Records"]:
            if int(record["eventID"].split("-")[0]) <= shard.resolved:
                self.errors.append(f"P17: record={record} follows resolved={shard.resolved}")
            shard.sequence_number = record["dynamodb"]["SequenceNumber"]
        shard.iterator, shard.has_ended = page.get("NextShardIterator"), "NextShardIterator" not in page
        shard.resolved = max(shard.resolved, int((shard.iterator or "0").split("|")[0]))
        return list(page["Records"])

    def poll_records(self) -> list[Json]:
        if self.shards is None or any(shard.has_ended for shard in self.shards.values()):
            self.update_shards()
        open_shards = [(name, shard) for name, shard in (self.shards or {}).items() if not shard.has_ended]
        return [record for name, shard in open_shards for record in self.read_page(name, shard)]


class StreamCheck:
    def __init__(self, table: str, stop_event: threading.Event) -> None:
        self.table, self.trimmed_table = table, f"{table}-trimmed"
        self.stop_event = stop_event
        self.outcomes: dict[str, Outcome] = {}
        self.receipt_ids = itertools.count()
        self.counts: Counter[str] = Counter()
        self.errors: list[str] = []

    def write_transfer(self, sdk: Sdk) -> None:
        """One transfer in five is canceled, and one write in five is only a receipt."""
        receipt_key, amount = f"receipt-{next(self.receipt_ids)}", sdk.rng.randint(1, 99)
        put: Json = {"TableName": self.table, "Item": {"pk": {"S": receipt_key}}}
        if sdk.rng.random() < 0.2:
            put["ConditionExpression"] = "attribute_exists(pk)"
        actions: list[Json] = [{"Put": put}]
        for wallet, gold in zip(sdk.rng.sample(range(WALLET_COUNT), 2), (amount, -amount), strict=True):
            values = {":gold": {"N": str(gold)}, ":one": {"N": "1"}}
            update = {"UpdateExpression": "ADD gold :gold, revision :one", "ExpressionAttributeValues": values}
            actions.append({"Update": {"TableName": self.table, "Key": {"pk": {"S": str(wallet)}}, **update}})
        is_plain = sdk.rng.random() < 0.2
        operation, request = ("PutItem", put) if is_plain else ("TransactWriteItems", {"TransactItems": actions})
        self.outcomes[receipt_key] = sdk.execute_call(Call(operation), request).get_outcome()

    def write_items(self, sdk: Sdk) -> None:
        while not self.stop_event.wait(sdk.rng.expovariate(3)):
            self.write_transfer(sdk)
            item = {"pk": {"S": str(sdk.rng.randrange(WALLET_COUNT))}, "sent_ns": {"N": str(time.monotonic_ns())}}
            sdk.execute_call(Call("PutItem"), {"TableName": self.trimmed_table, "Item": item}, max_attempts=1)

    def change_streams(self, sdk: Sdk) -> None:
        """Keeps resharding the streams, and moving the leaves of the tables and of their streams."""
        started_at = time.monotonic()
        while not self.stop_event.wait(1):
            table = sdk.rng.choice([self.table, self.trimmed_table])
            shard_count = min(4 << int((time.monotonic() - started_at) / RESHARDING_INTERVAL_SECONDS), MAX_SHARD_COUNT)
            sdk.execute_call(Call("set_stream"), {"table": table, "options": {"min_shard_count": shard_count}}, 1)
            streams = sdk.execute_call(Call("status"), {}, 1).get_result().response.get("streams", [])
            names = [name for stream in streams if stream["table"] == table for name in stream["hidden_tables"][-2:]]
            name = sdk.rng.choice([table, *names])
            tree = sdk.execute_call(Call("tree"), {"table": name}, 1).get_result().response
            if leaves := [partition for partition in tree.get("partitions", []) if partition["kind"] != "forwarder"]:
                sdk.execute_call(Call("migrate"), {"table": name, "partition_id": sdk.rng.choice(leaves)["id"]}, 1)

    def consume_trimmed_stream(self, sdk: Sdk, arn: str) -> None:
        """Starts again at the oldest records, after it has fallen behind or at random."""
        while not self.stop_event.is_set():
            consumer = Consumer(sdk, arn, self.errors)
            images: dict[str, Json | None] = {}
            try:
                while not self.stop_event.wait(sdk.rng.choice([0.2] * 20 + [12])) and sdk.rng.random() > 0.05:
                    for record in consumer.poll_records():
                        if get_key(record) not in images and "OldImage" in record["dynamodb"]:
                            images[get_key(record)] = record["dynamodb"]["OldImage"]
                            age_seconds = (time.monotonic_ns() - get_number(record, "OldImage", "sent_ns")) / 1e9
                            self.counts["expired record"] += 1
                            if age_seconds < SHORT_RETENTION_SECONDS:
                                self.errors.append(f"P18: the record before {record} expired at age={age_seconds}")
                        if error := find_chain_error(images, record):
                            self.errors.append(f"P18 or {error}")
            except TrimmedError:
                self.counts["trimmed consumer"] += 1

    def repeat_call(self, sdk: Sdk, operation: str, request: Json) -> list[Json]:
        """Returns the pages of the first call that succeeds."""
        deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS
        while (call := sdk.execute_call(Call(operation), request, max_attempts=10)).get_outcome() != "acknowledged":
            if time.monotonic() > deadline:
                sys.exit(f"operation={operation} failed with response={call.get_result().response}")
        return [attempt.response for attempt in call.attempts if attempt.status == 200]

    def run_until_stopped(self, create_sdk: Callable[[str], Sdk]) -> None:
        sdk = create_sdk("main")
        arn, trimmed_arn = (
            self.repeat_call(sdk, "DescribeTable", {"TableName": table})[0]["Table"]["LatestStreamArn"]
            for table in (self.table, self.trimmed_table)
        )
        consumer = Consumer(sdk, arn, self.errors)
        records: list[Json] = []
        with ThreadPoolExecutor(WRITER_COUNT + 2) as executor:
            futures = [executor.submit(self.write_items, create_sdk(f"writer{index}")) for index in range(WRITER_COUNT)]
            futures.append(executor.submit(self.change_streams, create_sdk("admin")))
            futures.append(executor.submit(self.consume_trimmed_stream, create_sdk("trimmed"), trimmed_arn))
            try:
                while not self.stop_event.wait(0.3):
                    records += consumer.poll_records()
            finally:
                self.stop_event.set()
            for future in futures:
                future.result()
        # No write with an unknown outcome applies after this.
        time.sleep(REQUEST_LIFETIME_SECONDS)
        items = [item for page in self.repeat_call(sdk, "Scan", {"TableName": self.table}) for item in page["Items"]]
        self.repeat_call(sdk, "UpdateTable", {"TableName": self.table, "StreamSpecification": {"StreamEnabled": False}})
        deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS
        while consumer.shards != {}:
            if time.monotonic() > deadline:
                sys.exit(f"shards={consumer.shards} did not end within timeout_seconds={FINAL_TIMEOUT_SECONDS}")
            records += consumer.poll_records()
        self.counts.update(self.outcomes.values())
        self.counts.update({"record": len(records), "ended shard": consumer.ended_shard_count})
        print(f"streams: counts={dict(sorted(self.counts.items()))}")
        self.errors += filter(None, [find_stream_error(records, self.outcomes, items)])
        for name in ("acknowledged", "refused", "expired record"):
            if self.counts[name] == 0:
                self.errors.append(f"there is no evidence, because the count of name={name} is 0")
        if self.errors:
            sys.exit("\n".join(self.errors[:20]))
