"""Checks P13 to P15 on a table of its own, in which each transaction gives both items of a pair a higher revision.

One process writes and reads, so the order of its calls needs no clock.
"""

import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Literal

from record import Call, Json
from sdk import Sdk

ReadKind = Literal["eventual", "consistent", "snapshot"]

PAIR_COUNT = 6
READER_COUNT = 8
SIDES = ("left", "right")
FINAL_TIMEOUT_SECONDS = 120
# The hash key and the sort key of each index. Only the entries of `by_pair` stay in place when their items change.
INDEX_KEYS = {
    "by_pair": ("sk", "pk"),
    "by_revision": ("sk", "revision"),
    "local": ("pk", "revision"),
    "added": ("sk", "revision"),
}


@dataclass
class Pair:
    acknowledged_revision: int = 0
    sent_revision: int = 0


def find_page_error(kind: ReadKind, revisions: list[int], item_count: int, earlier: int, sent: int) -> str | None:
    """Checks the `revisions` that a page has for `item_count` items of one pair.

    `earlier` was acknowledged before the request, and `sent` is the latest write that began before its response.
    """
    if any(revision > sent for revision in revisions):
        return "P13: an entry has a revision that was never written"
    if kind == "eventual" or (earlier == 0 and not revisions):
        return None
    if any(revision < earlier for revision in revisions) or (earlier == sent and len(revisions) != item_count):
        return "P14: a consistent page lacks an acknowledged write"
    if kind == "snapshot" and (len(revisions) != item_count or len(set(revisions)) != 1):
        return "P15: a snapshot page has a part of a transaction"
    return None


def build_key_schema(keys: tuple[str, str]) -> list[Json]:
    return [{"AttributeName": keys[0], "KeyType": "HASH"}, {"AttributeName": keys[1], "KeyType": "RANGE"}]


def build_index(name: str) -> Json:
    return {"IndexName": name, "KeySchema": build_key_schema(INDEX_KEYS[name]), "Projection": {"ProjectionType": "ALL"}}


def build_attribute_definitions() -> list[Json]:
    types = {"pk": "S", "sk": "S", "revision": "N"}
    return [{"AttributeName": name, "AttributeType": type_name} for name, type_name in types.items()]


def build_indexed_table(table: str) -> Json:
    return {
        "TableName": table,
        "BillingMode": "PAY_PER_REQUEST",
        "KeySchema": build_key_schema(("pk", "sk")),
        "AttributeDefinitions": build_attribute_definitions(),
        "GlobalSecondaryIndexes": [build_index("by_pair"), build_index("by_revision")],
        "LocalSecondaryIndexes": [build_index("local")],
    }


def read_items(sdk: Sdk, operation: str, request: Json) -> list[Json] | None:
    """Returns `None` if a page has failed."""
    call = sdk.execute_call(Call(operation), request, max_attempts=2)
    pages = [attempt.response for attempt in call.attempts if attempt.status == 200]
    return [item for page in pages for item in page["Items"]] if call.get_outcome() == "acknowledged" else None


def list_active_indexes(sdk: Sdk, table: str) -> list[str] | None:
    response = sdk.execute_call(Call("DescribeTable"), {"TableName": table}).get_result().response
    if "Table" not in response:
        return None
    indexes = response["Table"]["GlobalSecondaryIndexes"] + response["Table"]["LocalSecondaryIndexes"]
    return [index["IndexName"] for index in indexes if index.get("IndexStatus", "ACTIVE") == "ACTIVE"]


def check_idle_indexes(sdk: Sdk, table: str, is_consistent: bool) -> None:
    """Requires that each active index of `table` has exactly its items."""
    deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS

    def scan_items(parameters: Json) -> list[Json]:
        while (items := read_items(sdk, "Scan", {"TableName": table, **parameters})) is None:
            require_time_left()
        return sorted(items, key=lambda item: (item["pk"]["S"], item["sk"]["S"]))

    def require_time_left() -> None:
        if time.monotonic() > deadline:
            sys.exit(f"table={table} or an index was not readable within timeout_seconds={FINAL_TIMEOUT_SECONDS}")
        time.sleep(0.5)

    while (names := list_active_indexes(sdk, table)) is None:
        require_time_left()
    items = scan_items({})
    for name in names:
        if (entries := scan_items({"IndexName": name, "ConsistentRead": is_consistent})) != items:
            sys.exit(f"P13: index={name} of table={table} has entries={entries}, expected={items}")


class IndexCheck:
    def __init__(self, table: str, stop_event: threading.Event) -> None:
        self.table = table
        self.stop_event = stop_event
        self.pairs = [Pair() for _ in range(PAIR_COUNT)]
        self.page_counts: Counter[str] = Counter()
        self.errors: list[str] = []

    def write_pair(self, sdk: Sdk, pair_index: int) -> None:
        pair = self.pairs[pair_index]
        while not self.stop_event.wait(sdk.rng.expovariate(2)):
            pair.sent_revision += 1
            revision = {"N": str(pair.sent_revision)}
            common = {"TableName": self.table, "ExpressionAttributeValues": {":r": revision}}
            common["ConditionExpression"] = "attribute_not_exists(revision) OR revision < :r"
            keys = [{"pk": {"S": side}, "sk": {"S": str(pair_index)}} for side in sdk.rng.sample(SIDES, 2)]
            put = common | {"Item": keys[0] | {"revision": revision}}
            update = common | {"Key": keys[1], "UpdateExpression": "SET revision = :r"}
            call = sdk.execute_call(Call("TransactWriteItems"), {"TransactItems": [{"Put": put}, {"Update": update}]})
            if call.get_outcome() == "acknowledged":
                pair.acknowledged_revision = pair.sent_revision

    def read_page(self, sdk: Sdk, index_name: str, kind: ReadKind) -> None:
        is_local = index_name == "local"
        pair_indexes = list(range(PAIR_COUNT)) if is_local else [sdk.rng.randrange(PAIR_COUNT)]
        request = {
            "TableName": self.table,
            "IndexName": index_name,
            "KeyConditionExpression": f"{INDEX_KEYS[index_name][0]} = :v",
            "ExpressionAttributeValues": {":v": {"S": sdk.rng.choice(SIDES) if is_local else str(pair_indexes[0])}},
            "ConsistentRead": kind == "consistent",
        }
        earlier_revisions = [pair.acknowledged_revision for pair in self.pairs]
        sdk.extra_headers = {"x-coppice-snapshot": str(kind == "snapshot")}
        if (entries := read_items(sdk, "Query", request)) is None:
            return
        self.page_counts[f"{index_name}/{kind}"] += 1
        for index in pair_indexes:
            revisions = [int(entry["revision"]["N"]) for entry in entries if entry["sk"]["S"] == str(index)]
            earlier, sent = earlier_revisions[index], self.pairs[index].sent_revision
            if error := find_page_error(kind, revisions, 1 if is_local else len(SIDES), earlier, sent):
                self.errors.append(f"{error}: request={request}, revisions={revisions}, earlier={earlier}, sent={sent}")

    def read_pages(self, sdk: Sdk) -> None:
        kinds: list[ReadKind] = ["eventual", "consistent", "consistent", "snapshot"]
        while not self.stop_event.wait(0.1):
            self.read_page(sdk, sdk.rng.choice(list(INDEX_KEYS)), sdk.rng.choice(kinds))

    def change_indexes(self, sdk: Sdk) -> None:
        """Keeps creating and deleting one index, and moving the leaves of the table and of its indexes."""
        creation = {"Create": build_index("added")}
        while not self.stop_event.wait(1):
            update = {"Delete": {"IndexName": "added"}} if sdk.rng.random() < 0.1 else creation
            request = {"AttributeDefinitions": build_attribute_definitions(), "GlobalSecondaryIndexUpdates": [update]}
            sdk.execute_call(Call("UpdateTable"), {"TableName": self.table, **request}, 1)
            indexes = sdk.execute_call(Call("status"), {}, 1).get_result().response.get("indexes", [])
            name = sdk.rng.choice(
                [self.table, *(index["hidden_table"] for index in indexes if index["table"] == self.table)]
            )
            tree = sdk.execute_call(Call("tree"), {"table": name}, 1).get_result().response
            if leaves := [partition for partition in tree.get("partitions", []) if partition["kind"] != "forwarder"]:
                sdk.execute_call(Call("migrate"), {"table": name, "partition_id": sdk.rng.choice(leaves)["id"]}, 1)

    def run_until_stopped(self, create_sdk: Callable[[str], Sdk]) -> None:
        with ThreadPoolExecutor(PAIR_COUNT + READER_COUNT + 1) as executor:
            futures = [
                executor.submit(self.write_pair, create_sdk(f"writer{index}"), index) for index in range(PAIR_COUNT)
            ]
            futures += [executor.submit(self.read_pages, create_sdk(f"reader{index}")) for index in range(READER_COUNT)]
            futures.append(executor.submit(self.change_indexes, create_sdk("admin")))
            for future in futures:
                future.result()
        print(f"indexes: page_counts={dict(sorted(self.page_counts.items()))}")
        for name in ("by_revision/consistent", "by_revision/snapshot", "local/consistent", "added/consistent"):
            if self.page_counts[name] == 0:
                self.errors.append(f"there is no evidence, because no page of kind={name} was read")
        if self.errors:
            sys.exit("\n".join(self.errors[:20]))
