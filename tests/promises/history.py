"""Derives, from the recorded requests and responses, the outcome of each write and what each read observed."""

from collections import defaultdict
from dataclasses import dataclass, field

from record import LARGE_HASH_KEY, Call, Json, Outcome, Write, get_item_key, get_key_kind, get_log, get_returned_items
from restores import set_restore_starts


@dataclass
class Mutation:
    """The writes that must apply together and at most once, with every call that sent them."""

    id: str
    writes: list[Write]
    calls: list[Call] = field(default_factory=list)
    outcome: Outcome = "refused"
    # The first call that was acknowledged.
    acknowledgment: Call | None = None

    def get_completion_time(self) -> float:
        """Returns the reading of its client's clock after which the mutation must not take effect."""
        if self.acknowledgment:
            return self.acknowledgment.get_end()
        return max(call.get_apply_deadline() for call in self.calls)


@dataclass
class Observation:
    """The state of `key` that `call` returned."""

    call: Call
    key: str
    item: Json | None
    # The write whose false condition, or whose ReturnValues, produced the observation.
    write: Write | None = None
    # The number of the key's versions that precede the observation; None if that is ambiguous or inconsistent.
    version: int | None = None

    def get_write_ids(self) -> list[str]:
        """Returns the id of each write that the item shows, once for each time that it was applied."""
        if self.item and get_key_kind(self.key) == "account":
            names = self.item.keys() - {"pk", "sk", "gold"}
            return [name for name in names for _ in range(int(self.item[name]["N"]))]
        return get_log(self.item)

    def get_gold(self) -> int:
        return int(self.item["gold"]["N"]) if self.item else 0


class History:
    """Mutations by id, and observations by key."""

    def __init__(self, calls: list[Call]) -> None:
        self.calls = sorted(calls, key=lambda call: (call.client, call.get_end()))
        set_restore_starts(calls)
        self.mutations: dict[str, Mutation] = {}
        self.writes_by_key: dict[str, dict[str, Write]] = defaultdict(dict)
        self.observations: dict[str, list[Observation]] = defaultdict(list)
        for call in self.calls:
            self.add_mutations(call)
        self.keys_by_prefix: dict[str, list[str]] = defaultdict(list)
        for key in self.writes_by_key:
            for prefix in (key[: key.index("-") + 1], key[: key.index("/") + 1]):
                self.keys_by_prefix[prefix].append(key)
            if not key.startswith(LARGE_HASH_KEY):
                self.keys_by_prefix[""].append(key)
        for call in self.calls:
            if call.writes:
                self.add_write_observations(call)
            elif call.has_pages() or (call.read_keys and call.get_outcome() == "acknowledged"):
                self.add_read_observations(call)

    def add_mutations(self, call: Call) -> None:
        unprocessed_keys = {
            get_item_key(request["PutRequest"]["Item"])
            for requests in call.get_result().response.get("UnprocessedItems", {}).values()
            for request in requests
        }
        for write_id in dict.fromkeys(write.id for write in call.writes):
            writes = [write for write in call.writes if write.id == write_id]
            mutation = self.mutations.setdefault(write_id, Mutation(write_id, writes))
            mutation.calls.append(call)
            outcome = "refused" if writes[0].key in unprocessed_keys else call.get_outcome()
            if mutation.outcome != "acknowledged" and outcome != "refused":
                mutation.outcome = outcome
                mutation.acknowledgment = call if outcome == "acknowledged" else None
            for write in writes:
                self.writes_by_key[write.key][write_id] = write

    def add_read_observations(self, call: Call) -> None:
        items = {get_item_key(item): item for item in get_returned_items(call)}
        keys = set(call.read_keys if call.key_prefix is None else self.keys_by_prefix[call.key_prefix])
        if call.get_outcome() != "acknowledged":
            # The received pages of a Query cover the keys up to their last item. The order of a Scan is not known.
            is_forward = call.attempts[0].request.get("ScanIndexForward")
            is_ordered = call.operation == "Query" and bool(items)
            keys = {key for key in keys if is_ordered and (key < max(items) if is_forward else key > min(items))}
        for request in call.get_result().response.get("UnprocessedKeys", {}).values():
            keys -= set(map(get_item_key, request["Keys"]))
        for key in keys | items.keys():
            if get_key_kind(key) != "counter":
                self.observations[key].append(Observation(call, key, items.get(key)))

    def add_write_observations(self, call: Call) -> None:
        result = call.get_result()
        states: list[tuple[Write, Json | None]] = []
        if result.get_error_type() == "ConditionalCheckFailedException":
            states = [(call.writes[0], result.response.get("Item"))]
        elif result.get_error_type() == "TransactionCanceledException":
            reasons = zip(call.writes, result.response["CancellationReasons"], strict=True)
            states = [
                (write, reason.get("Item")) for write, reason in reasons if reason["Code"] == "ConditionalCheckFailed"
            ]
        elif result.status == 200 and result.request.get("ReturnValues", "NONE") != "NONE":
            states = [(call.writes[0], result.response.get("Attributes"))]
        for write, item in states:
            self.observations[write.key].append(Observation(call, write.key, item, write))
