"""The record of what a client sent and received, as gzip-compressed JSON lines.

Invariant: readings of two clients' clocks are never compared. A call's `start` holds, for each client, a reading of
that client's monotonic clock that was taken before the call began.
"""

import dataclasses
import gzip
import json
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

Json = dict[str, Any]
Outcome = Literal["acknowledged", "refused", "unknown"]

# The documented bound on the life of a write is 6 s after it reaches the gateway's machine. 0.5 s are for the network.
REQUEST_LIFETIME_SECONDS = 6.5
# The only hash key of a second table, which never splits. A Query of it takes its leader many turns.
LARGE_HASH_KEY = "large-0"


@dataclass
class Write:
    """One action on `key`, which is "HASH_KEY/SORT_KEY". The actions of one transaction have the same `id`."""

    id: str
    key: str
    kind: Literal["append", "check", "create", "delete", "add"]
    is_conditional: bool = False
    # For `append`, `check` and `create`: the last element that the condition requires, or None for an absent item.
    expected_head: str | None = None
    amount: int = 0


@dataclass
class Attempt:
    """One HTTP request. `status` is the HTTP status, or why there is none."""

    endpoint: str
    end: float
    status: int | Literal["unsent", "timeout", "disconnected", "abandoned"]
    request: Json = field(default_factory=dict)
    response: Json = field(default_factory=dict)
    headers: dict[str, str] = field(default_factory=dict)

    def get_error_type(self) -> str:
        return str(self.response.get("__type", "")).rpartition("#")[2]

    def get_outcome(self) -> Outcome:
        if self.status == 200:
            return "acknowledged"
        if self.status in ("unsent", 503) or (isinstance(self.status, int) and self.status < 500):
            return "refused"
        return "unknown"


@dataclass
class Call:
    """One SDK call with its retries, or all pages of one Query or Scan."""

    operation: str
    writes: list[Write] = field(default_factory=list)
    read_keys: list[str] = field(default_factory=list)
    # For Query and Scan: the call covers exactly the keys with this prefix. The empty one is the main table.
    key_prefix: str | None = None
    # The call repeats an earlier call's ClientRequestToken, with the same or with different actions.
    token_reuse: Literal["same", "different"] | None = None
    # The id of the write with an unknown outcome whose keys this call reads back.
    resolves: str | None = None
    # The call started after every other client had exited.
    is_final: bool = False
    # This Scan read a table that was restored to this Unix time.
    restore_time: int | None = None
    # The Unix times that the restore printed: it has the writes before the first, and none after the second.
    restore_bounds: list[float] | None = None
    # The index among the increments of a private counter, which have one invocation id, attempt number and body.
    copy_index: int | None = None
    client: str = ""
    # The wall clock at the start. Only the check of restores uses it.
    unix_time: float = 0
    start: dict[str, float] = field(default_factory=dict)
    attempts: list[Attempt] = field(default_factory=list)

    def get_result(self) -> Attempt:
        """Returns the last attempt of the last page that reached a server, which is what an SDK reports."""
        last_page = [attempt for attempt in self.attempts if attempt.request == self.attempts[-1].request]
        return next((attempt for attempt in reversed(last_page) if attempt.status != "unsent"), last_page[-1])

    def get_outcome(self) -> Outcome:
        return self.get_result().get_outcome()

    def has_pages(self) -> bool:
        """Returns whether this is a Query or Scan that received a page. A final Scan counts only if it is complete."""
        attempts = [self.get_result()] if self.is_final else self.attempts
        return self.key_prefix is not None and any(attempt.status == 200 for attempt in attempts)

    def get_end(self) -> float:
        return self.attempts[-1].end

    def get_start(self, client: str) -> float:
        """Returns a reading of the clock of `client` that precedes this call."""
        if self.is_final and client != self.client:
            return math.inf
        return self.start.get(client, -math.inf)

    def is_before(self, other: "Call") -> bool:
        return self.get_end() < other.get_start(self.client)

    def get_apply_deadline(self) -> float:
        """Returns the time after which P7 forbids that any attempt takes effect."""
        return max(
            attempt.end + (REQUEST_LIFETIME_SECONDS if attempt.status in ("disconnected", "abandoned") else 0)
            for attempt in self.attempts
        )

    def get_promise(self, live_promise: str) -> str:
        """Returns the promise that a wrong result of this read violates: `live_promise`, unless it read a restore."""
        return live_promise if self.restore_time is None else "P12"

    def format_name(self) -> str:
        return f"{self.operation}(client={self.client}, end={self.get_end():.6f})"


def encode_call(call: Call) -> str:
    def get_fields(value: Any) -> Json:
        return {member.name: getattr(value, member.name) for member in dataclasses.fields(value)}

    return json.dumps(call, default=get_fields, separators=(",", ":")) + "\n"


def load_calls(paths: Iterable[Path]) -> list[Call]:
    calls = []
    for path in paths:
        with gzip.open(path, "rt") as file:
            for line in file:
                fields = json.loads(line)
                fields["writes"] = [Write(**write) for write in fields["writes"]]
                fields["attempts"] = [Attempt(**attempt) for attempt in fields["attempts"]]
                calls.append(Call(**fields))
    return calls


def get_item_key(item: Json) -> str:
    return f"{item['pk']['S']}/{item['sk']['S']}"


def get_table_name(table: str, key: str) -> str:
    """Returns the table of `key`, given the name of the main `table`."""
    return f"{table}-large" if key.startswith(LARGE_HASH_KEY) else table


def get_key_kind(key: str) -> str:
    """Returns "list", "object", "account", "slot", "register" or "counter", with which each sort key begins."""
    return key.partition("/")[2].partition("-")[0]


def get_log(item: Json | None) -> list[str]:
    return [element["S"] for element in item["log"]["L"]] if item else []


def get_returned_items(call: Call) -> list[Json]:
    """Returns the items that an acknowledged read returned, in order."""
    response = call.get_result().response
    match call.operation:
        case "GetItem":
            return [response["Item"]] if "Item" in response else []
        case "TransactGetItems":
            return [entry["Item"] for entry in response["Responses"] if entry and "Item" in entry]
        case "BatchGetItem":
            return [item for items in response["Responses"].values() for item in items]
        case _:
            return [item for attempt in call.attempts for item in attempt.response.get("Items", [])]
