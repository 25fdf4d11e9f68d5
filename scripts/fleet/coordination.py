"""Barriers and shared work, in a table of the cluster under test. The table holds only times, counts and results.

Invariant: a barrier's item never changes once it has a start time, so every machine reads the same agreement, however
late it arrives. No machine is needed for the others to go on.
"""

import json
import logging
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from database import Database, Document, check_progress
from options import Options

# A barrier that most machines have reached opens this long after the last arrival.
BARRIER_TIMEOUT_SECONDS = 15
# The machines that try to claim a missing share in each polling interval.
CANDIDATES_PER_SHARE = 3
# A machine renews its claim while it works on a share. Otherwise every idle machine would repeat a long one.
# Frequent renewals would make the table's leader slow down its batch writes in their favor.
RENEWALS_PER_TIMEOUT = 3
# Every machine has claimed its own share after this time.
FIRST_CLAIM_SECONDS = 15
# Once this fraction of the read-only shares is complete, an idle machine repeats each of the others.
REPEAT_FRACTION = 0.8
COUNTER_PREFIX = "total_"


@dataclass(frozen=True)
class Agreement:
    start_at: int
    """The Unix time at which the next step starts."""
    machine_indexes: frozenset[int]
    """The machines that arrived in time."""
    totals: dict[str, int]
    """The sums of their counters."""


def build_key(name: str, index: int = 0) -> Document:
    return {"pk": {"S": name}, "sk": {"N": str(index)}}


def get_indexes(item: Document) -> frozenset[int]:
    return frozenset(map(int, item.get("arrived", {}).get("NS", [])))


def measure_silence(item: Document) -> float:
    """Returns the seconds since the last arrival."""
    return time.time() - float(item["arrived_at"]["N"])


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


class Coordinator:
    def __init__(self, options: Options, database: Database) -> None:
        self._database = database
        self._table = f"{options.name}-coordination"
        self._machine_index = options.machine_index
        self._expected_indexes = frozenset(range(options.machine_count))
        self._run_number = options.run_number
        self._barrier_count = 0
        self._work_name = ""
        self._is_redundant = threading.Event()
        self._stall_timeout = options.stall_timeout
        # All machines together read a barrier at most 250 times a second.
        self._poll_seconds = 0.5 + options.machine_count / 250
        # Each generator makes a few calls for one item before it starts.
        self._lead_seconds = round(self._poll_seconds + 2 + options.machine_count / 150)

    def create_table(self) -> None:
        types, roles = {"pk": "S", "sk": "N"}, {"pk": "HASH", "sk": "RANGE"}
        self._call_operation(
            "CreateTable",
            AttributeDefinitions=[{"AttributeName": name, "AttributeType": types[name]} for name in types],
            KeySchema=[{"AttributeName": name, "KeyType": roles[name]} for name in roles],
            BillingMode="PAY_PER_REQUEST",
        )

    def pass_barrier(self, counters: dict[str, int]) -> Agreement:
        """Waits for the machines of the previous barrier, or for most of them and a timeout."""
        self._barrier_count += 1
        name = f"barrier-{self._run_number}-{self._barrier_count}"
        self._record_arrival(name, self._machine_index, counters)
        while "start_at" not in (item := self._read_item(name)):
            missing_count = len(self._expected_indexes - get_indexes(item))
            has_majority = 2 * missing_count < len(self._expected_indexes)
            if missing_count == 0 or (has_majority and measure_silence(item) > BARRIER_TIMEOUT_SECONDS):
                self._call_operation(
                    "UpdateItem",
                    Key=build_key(name),
                    UpdateExpression="SET start_at = if_not_exists(start_at, :start_at)",
                    ExpressionAttributeValues={":start_at": {"N": str(int(time.time()) + 1 + self._lead_seconds)}},
                )
            else:
                description = f"{name} lacks machine_count={missing_count}"
                check_progress(float(item["arrived_at"]["N"]), self._stall_timeout, description)
                time.sleep(self._poll_seconds)
        self._expected_indexes = get_indexes(item)
        counter_names = [name for name in item if name.startswith(COUNTER_PREFIX)]
        totals = {name.removeprefix(COUNTER_PREFIX): int(item[name]["N"]) for name in counter_names}
        return Agreement(int(item["start_at"]["N"]), self._expected_indexes, totals)

    def is_share_complete(self, share_index: int) -> bool:
        return share_index in get_indexes(self._read_item(f"shares-{self._work_name}"))

    def is_work_redundant(self) -> bool:
        """Returns whether another machine has completed the share that this one is working on."""
        return self._is_redundant.is_set()

    def complete_shares(
        self,
        share_count: int,
        own_index: int | None,
        timeout: float,
        run_share: Callable[[int], Document | None],
        work_name: str | None = None,
        is_read_only: bool = False,
    ) -> None:
        """Returns once every share has a result. `run_share` returns one, or None to be called again.

        The machines that are done take over each share whose claim is absent, or older than `timeout` seconds.
        While most shares are missing, they first wait for --stall-timeout. A later run does not repeat the complete
        shares of the same `work_name`. If `is_read_only`, one more machine also repeats each of the slowest shares.
        """
        self._work_name = work_name or f"{self._run_number}-{self._barrier_count}"
        name = f"shares-{self._work_name}"
        started_at = time.time()
        if own_index is not None:
            self._complete_share(own_index, own_index, timeout, run_share)
        idle_since = time.time()
        while missing_indexes := sorted(set(range(share_count)) - get_indexes(self._read_item(name))):
            complete_count = share_count - len(missing_indexes)
            is_overdue = 2 * complete_count >= share_count and time.time() - started_at > FIRST_CLAIM_SECONDS
            is_overdue = is_overdue or time.time() - idle_since > self._stall_timeout
            is_candidate = random.random() < CANDIDATES_PER_SHARE * len(missing_indexes) / max(complete_count, 1)
            share_index = random.choice(missing_indexes)
            can_repeat = is_read_only and complete_count >= REPEAT_FRACTION * share_count
            # Repetitions have their own claims, behind those of the shares.
            claim_index = share_index + share_count if can_repeat else share_index
            if is_overdue and is_candidate and self._claim_share(claim_index, timeout):
                logging.info("%s share_index=%d", "repeating" if can_repeat else "taking over", share_index)
                self._complete_share(share_index, claim_index, timeout, run_share)
            else:
                time.sleep(self._poll_seconds)

    def list_share_results(self) -> list[Document]:
        """Returns the first result of each share of the last `complete_shares`."""
        results: list[Document] = []
        parameters: Document = {"KeyConditionExpression": "pk = :name", "ConsistentRead": True}
        parameters["ExpressionAttributeValues"] = {":name": {"S": f"results-{self._work_name}"}}
        while True:
            page = self._call_operation("Query", **parameters)
            results += [json.loads(item["json_text"]["S"]) for item in page["Items"]]
            if "LastEvaluatedKey" not in page:
                return results
            parameters["ExclusiveStartKey"] = page["LastEvaluatedKey"]

    def _claim_share(self, claim_index: int, timeout: float) -> bool:
        """Returns whether no other machine has recently claimed the share."""
        now = int(time.time())
        parameters = {
            "TableName": self._table,
            "Item": self._build_claim(claim_index),
            "ConditionExpression": "attribute_not_exists(pk) OR claimed_at < :expired",
            "ExpressionAttributeValues": {":expired": {"N": str(now - timeout)}},
        }
        return self._database.call_operation("PutItem", parameters) is not None

    def _build_claim(self, claim_index: int) -> Document:
        return build_key(f"claims-{self._work_name}", claim_index) | {"claimed_at": {"N": str(int(time.time()))}}

    def _complete_share(
        self, share_index: int, claim_index: int, timeout: float, run_share: Callable[[int], Document | None]
    ) -> None:
        has_ended = threading.Event()
        self._is_redundant = is_redundant = threading.Event()

        def renew_claim() -> None:
            while not has_ended.is_set():
                self._call_operation("PutItem", Item=self._build_claim(claim_index))
                if not has_ended.wait(timeout / RENEWALS_PER_TIMEOUT) and self.is_share_complete(share_index):
                    is_redundant.set()

        threading.Thread(target=renew_claim, daemon=True).start()
        first_failure_at = None
        while not self.is_share_complete(share_index):
            if (result := run_share(share_index)) is not None:
                item = build_key(f"results-{self._work_name}", share_index) | {"json_text": {"S": json.dumps(result)}}
                self._call_operation("PutItem", Item=item, ConditionExpression="attribute_not_exists(pk)")
                self._record_arrival(f"shares-{self._work_name}", share_index, {})
                break
            first_failure_at = first_failure_at or time.time()
            check_progress(first_failure_at, self._stall_timeout, f"share_index={share_index} keeps failing")
            time.sleep(self._poll_seconds)
        has_ended.set()

    def _record_arrival(self, name: str, index: int, counters: dict[str, int]) -> None:
        additions = "".join(f", {COUNTER_PREFIX}{counter} :{counter}" for counter in counters)
        numbers = counters | {"index": index, "now": int(time.time())}
        values: Document = {f":{placeholder}": {"N": str(number)} for placeholder, number in numbers.items()}
        self._call_operation(
            "UpdateItem",
            Key=build_key(name),
            UpdateExpression=f"SET arrived_at = :now ADD arrived :index_set{additions}",
            ConditionExpression="attribute_not_exists(start_at) AND NOT contains(arrived, :index)",
            ExpressionAttributeValues=values | {":index_set": {"NS": [str(index)]}},
        )

    def _read_item(self, name: str) -> Document:
        item: Document = self._call_operation("GetItem", Key=build_key(name), ConsistentRead=True).get("Item", {})
        return item

    def _call_operation(self, operation: str, **parameters: object) -> Document:
        return self._database.call_operation(operation, {"TableName": self._table, **parameters}) or {}
