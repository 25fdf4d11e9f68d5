"""Checks the order of P16 against real time, on a table of its own whose stream is sharded by partition key.

Each write adds its id to `gold`, so all writes commute, and a record's two images identify its write.
"""

import itertools
import math
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from record import Call, Json
from sdk import Sdk
from streams import FINAL_TIMEOUT_SECONDS, Consumer, get_key, get_number

PARTITION_KEY_COUNT = 2
SORT_KEY_COUNT = 4
WRITER_COUNT = 2
# A writer sends this many writes to one partition key, each as soon as the previous one has ended.
BURST_LENGTH = 3
PADDING_BYTES = 1000


@dataclass
class TimedWrite:
    started_at: float
    acknowledged_at: float = math.inf


def build_ordered_table(table: str) -> Json:
    return {
        "TableName": table,
        "BillingMode": "PAY_PER_REQUEST",
        "KeySchema": [{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": "sk", "KeyType": "RANGE"}],
        "AttributeDefinitions": [{"AttributeName": name, "AttributeType": "S"} for name in ("pk", "sk")],
    }


def find_order_error(records: list[Json], writes: dict[int, TimedWrite]) -> str | None:
    """Requires that no record follows one of its partition key whose write began after its own acknowledgment."""
    latest_starts: dict[str, float] = {}
    commit_timestamps: dict[tuple[str, str], int] = {}
    unrecorded_ids = {write_id for write_id, write in writes.items() if write.acknowledged_at < math.inf}
    for record in records:
        write_id = get_number(record, "NewImage", "gold") - get_number(record, "OldImage", "gold")
        if (write := writes.get(write_id)) is None:
            return f"P16: no write has record={record}"
        unrecorded_ids.discard(write_id)
        latest_start = latest_starts.get(get_key(record), -math.inf)
        if write.acknowledged_at < latest_start:
            return f"P16: record={record} of write={write} follows one of a write that started_at={latest_start}"
        latest_starts[get_key(record)] = max(latest_start, write.started_at)
        item_key = (get_key(record), record["dynamodb"]["Keys"]["sk"]["S"])
        commit_timestamp = int(record["eventID"].split("-")[0])
        if commit_timestamp <= commit_timestamps.get(item_key, 0):
            return f"P16: record={record} follows commit_timestamp={commit_timestamps[item_key]}"
        commit_timestamps[item_key] = commit_timestamp
    return f"P16: the acknowledged write_ids={sorted(unrecorded_ids)} have no record" if unrecorded_ids else None


class OrderCheck:
    def __init__(self, table: str, stop_event: threading.Event) -> None:
        self.table, self.stop_event = table, stop_event
        self.writes: dict[int, TimedWrite] = {}
        self.write_ids = itertools.count(1)
        self.counts: Counter[str] = Counter()

    def send_write(self, sdk: Sdk, partition_key: int) -> None:
        write_id = next(self.write_ids)
        updates = [
            {
                "TableName": self.table,
                "Key": {"pk": {"S": str(partition_key)}, "sk": {"S": str(sort_key)}},
                # The padding makes a partition key large enough to be split.
                "UpdateExpression": f"ADD gold :id SET padding{write_id % BURST_LENGTH} = :padding",
                "ExpressionAttributeValues": {":id": {"N": str(write_id)}, ":padding": {"S": "x" * PADDING_BYTES}},
            }
            for sort_key in sdk.rng.sample(range(SORT_KEY_COUNT), sdk.rng.choice([1, 1, 2]))
        ]
        transaction: Json = {"TransactItems": [{"Update": update} for update in updates]}
        is_plain = len(updates) == 1 and sdk.rng.random() < 0.6
        operation, request = ("UpdateItem", updates[0]) if is_plain else ("TransactWriteItems", transaction)
        write = self.writes[write_id] = TimedWrite(time.monotonic())
        outcome = sdk.execute_call(Call(operation), request).get_outcome()
        if outcome == "acknowledged":
            write.acknowledged_at = time.monotonic()
        self.counts[outcome] += 1

    def write_bursts(self, sdk: Sdk) -> None:
        while not self.stop_event.wait(sdk.rng.expovariate(2)):
            partition_key = sdk.rng.randrange(PARTITION_KEY_COUNT)
            for _ in range(BURST_LENGTH):
                self.send_write(sdk, partition_key)

    def migrate_leaf(self, sdk: Sdk) -> None:
        tree = sdk.execute_call(Call("tree"), {"table": self.table}, 1).get_result().response
        if leaves := [partition for partition in tree.get("partitions", []) if partition["kind"] != "forwarder"]:
            sdk.execute_call(Call("migrate"), {"table": self.table, "partition_id": sdk.rng.choice(leaves)["id"]}, 1)

    def call_until(self, sdk: Sdk, operation: str, request: Json, is_expected: Callable[[Json], bool]) -> Json:
        deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS
        while not is_expected(response := sdk.execute_call(Call(operation), request).get_result().response):
            if time.monotonic() > deadline:
                sys.exit(f"operation={operation} still gets response={response}")
            time.sleep(0.1)
        return response

    def run_until_stopped(self, create_sdk: Callable[[str], Sdk]) -> None:
        sdk, table = create_sdk("main"), {"TableName": self.table}
        description = self.call_until(
            sdk, "DescribeTable", table, lambda response: response.get("Table", {}).get("TableStatus") == "ACTIVE"
        )
        errors: list[str] = []
        consumer = Consumer(sdk, description["Table"]["LatestStreamArn"], errors)
        records: list[Json] = []
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            names = [f"writer{index}" for index in range(WRITER_COUNT)]
            futures = [executor.submit(self.write_bursts, create_sdk(name)) for name in names]
            try:
                while not self.stop_event.wait(1):
                    self.migrate_leaf(sdk)
                    records += consumer.poll_records()
            finally:
                self.stop_event.set()
            for future in futures:
                future.result()
        request = {**table, "StreamSpecification": {"StreamEnabled": False}}
        self.call_until(sdk, "UpdateTable", request, lambda response: "TableDescription" in response)
        deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS
        while consumer.shards != {}:
            if time.monotonic() > deadline:
                sys.exit(f"shards={consumer.shards} did not end within timeout_seconds={FINAL_TIMEOUT_SECONDS}")
            records += consumer.poll_records()
        print(f"order: record_count={len(records)}, counts={dict(sorted(self.counts.items()))}")
        errors += filter(None, [find_order_error(records, self.writes)])
        if self.counts["acknowledged"] == 0:
            errors.append("there is no evidence, because no write was acknowledged")
        if errors:
            sys.exit("\n".join(errors[:20]))
