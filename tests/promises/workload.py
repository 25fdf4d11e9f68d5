"""Contended traffic in which every read reveals exactly which writes preceded it.

- A *list* holds the ids of its writes, in order.
- An *object* has a unique key. It is created once, and threads race to delete or trade it.
- An *account* is the hot item. Each write adds to `gold`, and adds 1 to an attribute that is named by its id.
  A second account follows the padding items of a large hash key, so that writes overtake the queries that read it.
- A *slot* is deleted and created again and again, by one thread at a time. The slots of all clients share a few hash
  keys, the *inventories*, which last for a minute and are queried all the time.
- A *register* is overwritten by concurrent transactions, which put two registers and create an object.
- A *counter* gets a few increments from one thread, which all have the same invocation id, attempt number and body.

The other keys change every few seconds, which bounds the size of the items.
"""

import heapq
import itertools
import threading
import time
import uuid
from collections import defaultdict, deque
from collections.abc import Callable
from typing import Any

from record import (
    LARGE_HASH_KEY,
    REQUEST_LIFETIME_SECONDS,
    Call,
    Json,
    Write,
    get_item_key,
    get_key_kind,
    get_log,
    get_returned_items,
    get_table_name,
)
from sdk import Sdk

EPOCH_SECONDS = 5
HASH_KEY_COUNT = 6
LISTS_PER_HASH_KEY = 3
INVENTORY_SECONDS = 60
INVENTORY_COUNT = 4
# The slots of each inventory that one client writes in turn.
SLOTS_PER_INVENTORY = 3
BURST_SIZE, BURST_INTERVAL_SECONDS = 3, 0.5
RESOLVE_TIMEOUT_SECONDS = 90


def build_table_definition(table: str) -> Json:
    return {
        "TableName": table,
        "BillingMode": "PAY_PER_REQUEST",
        "KeySchema": [{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": "sk", "KeyType": "RANGE"}],
        "AttributeDefinitions": [{"AttributeName": name, "AttributeType": "S"} for name in ("pk", "sk")],
    }


def encode_key(key: str) -> Json:
    hash_key, _, sort_key = key.partition("/")
    return {"pk": {"S": hash_key}, "sk": {"S": sort_key}}


def encode_item(key: str, log: list[str]) -> Json:
    return {**encode_key(key), "head": {"S": log[-1]}, "log": {"L": [{"S": element} for element in log]}}


def encode_action(table: str, write: Write, replaced_log: list[str] | None = None) -> tuple[str, Json]:
    """Returns the action's name and parameters. With `replaced_log`, an append is a Put of the whole list."""
    table = get_table_name(table, write.key)
    action: Json = {"TableName": table, "Key": encode_key(write.key)}
    values: Json = {}
    condition = "attribute_not_exists(head)"
    if write.expected_head is not None:
        condition, values[":head"] = "head = :head", {"S": write.expected_head}
    if write.kind == "create" or replaced_log is not None:
        name, action = "Put", {"TableName": table, "Item": encode_item(write.key, [*(replaced_log or []), write.id])}
    elif write.kind == "append":
        name = "Update"
        action["UpdateExpression"] = "SET head = :id, #log = list_append(if_not_exists(#log, :empty), :ids)"
        action["ExpressionAttributeNames"] = {"#log": "log"}
        values |= {":id": {"S": write.id}, ":empty": {"L": []}, ":ids": {"L": [{"S": write.id}]}}
    elif write.kind == "add":
        name, condition = "Update", "gold >= :price"
        action["UpdateExpression"] = "ADD gold :amount, #id :one"
        action["ExpressionAttributeNames"] = {"#id": write.id}
        values |= {":amount": {"N": str(write.amount)}, ":one": {"N": "1"}}
        if write.is_conditional:
            values[":price"] = {"N": str(-write.amount)}
    elif write.kind == "delete":
        name, condition = "Delete", "attribute_exists(head)"
    else:
        name = "ConditionCheck"
    if write.is_conditional:
        action |= {"ConditionExpression": condition, "ReturnValuesOnConditionCheckFailure": "ALL_OLD"}
    if values:
        action["ExpressionAttributeValues"] = values
    return name, action


def wait_for_burst() -> None:
    """The threads start their bursts together, so that their calls overlap."""
    time.sleep(-time.time() % BURST_INTERVAL_SECONDS)


class SharedState:
    """What the threads of one client share."""

    def __init__(self, table: str, client: str, single_attempt_share: float) -> None:
        self.table = table
        self.single_attempt_share = single_attempt_share
        self.start_time = time.monotonic()
        self.client = client
        self.write_numbers = itertools.count()
        self.lock = threading.Lock()
        # Keys of objects that are known to have been created.
        self.object_keys: deque[str] = deque(maxlen=8)
        # For each inventory: the key of each slot that no thread is writing, and whether its item exists.
        self.idle_slots: dict[str, deque[tuple[str, bool]]] = defaultdict(deque)
        # A heap of (time, keys): reads that follow the P7 deadline of a write with an unknown outcome.
        self.scheduled_reads: list[tuple[float, list[str]]] = []

    def pop_due_read(self) -> list[str] | None:
        with self.lock:
            if self.scheduled_reads and self.scheduled_reads[0][0] < time.monotonic():
                return heapq.heappop(self.scheduled_reads)[1]
            return None


class Worker:
    """One sequential client thread."""

    def __init__(self, state: SharedState, sdk: Sdk) -> None:
        self.state = state
        self.table = state.table
        self.sdk = sdk
        self.rng = sdk.rng
        self.weights: dict[Callable[[], Any], float] = {
            self.append_to_list: 10,
            self.compare_and_append: 8,
            self.create_object: 4,
            self.create_object_batch: 1,
            self.delete_object: 4,
            self.trade_object: 8,
            self.append_in_transaction: 6,
            self.update_account: 18,
            lambda: self.read_keys("GetItem", self.choose_read_keys(1)): 18,
            lambda: self.read_keys("TransactGetItems", self.choose_read_keys(5)): 10,
            lambda: self.read_keys("BatchGetItem", self.choose_read_keys(5)): 3,
            lambda: self.query_hash_key(self.choose_hash_key()): 3,
            self.scan_epoch: 0.2,
            self.write_slot: 10,
            lambda: self.query_hash_key(self.choose_inventory()): 8,
            self.put_registers: 3,
            self.read_registers: 4,
            self.deposit_and_withdraw: 4,
            self.query_padded_account: 6,
            self.increment_with_repeated_id: 2,
        }

    def run_until_stopped(self, stop_event: threading.Event, mean_interval_seconds: float) -> None:
        while not stop_event.wait(self.rng.expovariate(1 / mean_interval_seconds)):
            if keys := self.state.pop_due_read():
                self.read_keys("TransactGetItems", keys)
            self.rng.choices(list(self.weights), list(self.weights.values()))[0]()
        deadline = time.monotonic() + 2 * REQUEST_LIFETIME_SECONDS
        while self.state.scheduled_reads and time.monotonic() < deadline:
            if keys := self.state.pop_due_read():
                self.read_keys("TransactGetItems", keys)
            time.sleep(0.05)

    def create_write_id(self) -> str:
        with self.state.lock:
            return f"{self.state.client}.{next(self.state.write_numbers)}"

    def get_epoch_prefix(self) -> str:
        return f"e{int((time.monotonic() - self.state.start_time) / EPOCH_SECONDS):05}-"

    def choose_hash_key(self) -> str:
        return f"{self.get_epoch_prefix()}{self.rng.randrange(HASH_KEY_COUNT)}"

    def choose_inventory(self) -> str:
        period = int((time.monotonic() - self.state.start_time) / INVENTORY_SECONDS)
        return f"inventory{period}-{self.rng.randrange(INVENTORY_COUNT)}"

    def get_register_keys(self) -> list[str]:
        prefix = self.get_epoch_prefix()
        return [f"{prefix}{index}/register-{prefix}" for index in (1, 2)]

    def get_account_key(self) -> str:
        return f"{self.get_epoch_prefix()}0/account"

    def get_padded_account_key(self) -> str:
        return f"{LARGE_HASH_KEY}/account-{self.get_epoch_prefix()}"

    def choose_list_keys(self, count: int) -> list[str]:
        indexes = self.rng.sample(range(HASH_KEY_COUNT * LISTS_PER_HASH_KEY), count)
        prefix = self.get_epoch_prefix()
        return [f"{prefix}{index % HASH_KEY_COUNT}/list-{index // HASH_KEY_COUNT}" for index in indexes]

    def choose_object_key(self) -> str | None:
        with self.state.lock:
            return self.rng.choice(self.state.object_keys) if self.state.object_keys else None

    def choose_read_keys(self, count: int) -> list[str]:
        keys = [*self.choose_list_keys(count + 2), self.get_account_key(), self.choose_object_key()]
        return self.rng.sample([key for key in keys if key], count)

    def build_creation(self, write_id: str) -> Write:
        return Write(write_id, f"{self.choose_hash_key()}/object-{write_id}", "create", self.rng.random() < 0.5)

    def read_keys(self, operation: str, keys: list[str], resolves: str | None = None) -> Call:
        is_consistent = self.rng.random() < 0.5
        gets = [{"TableName": get_table_name(self.table, key), "Key": encode_key(key)} for key in keys]
        batch = {"Keys": [get["Key"] for get in gets], "ConsistentRead": is_consistent}
        requests: dict[str, Json] = {
            "GetItem": {**gets[0], "ConsistentRead": is_consistent},
            "TransactGetItems": {"TransactItems": [{"Get": get} for get in gets]},
            "BatchGetItem": {"RequestItems": {self.table: batch}},
        }
        return self.sdk.execute_call(Call(operation, read_keys=keys, resolves=resolves), requests[operation])

    def read_log(self, key: str) -> list[str]:
        """Returns the list at `key`, or an empty one after an error, which makes a false condition."""
        items = get_returned_items(self.read_keys("GetItem", [key]))
        return get_log(items[0]) if items else []

    def read_registers(self) -> None:
        keys = self.get_register_keys()
        operation, read_keys = self.rng.choice([("TransactGetItems", keys), ("GetItem", [self.rng.choice(keys)])])
        self.read_keys(operation, read_keys)

    def query_hash_key(self, hash_key: str) -> None:
        request = {
            "TableName": self.table,
            "KeyConditionExpression": "pk = :pk",
            "ExpressionAttributeValues": {":pk": {"S": hash_key}},
            "ScanIndexForward": self.rng.random() < 0.5,
            "Limit": self.rng.choice([5, 1000]),
        }
        call = self.sdk.execute_call(Call("Query", key_prefix=f"{hash_key}/"), request)
        # This is how a client learns of other clients' objects.
        keys = [key for key in map(get_item_key, get_returned_items(call)) if get_key_kind(key) == "object"]
        if keys:
            with self.state.lock:
                self.state.object_keys.append(self.rng.choice(keys))

    def scan_epoch(self) -> None:
        prefix = self.get_epoch_prefix()
        request = {
            "TableName": self.table,
            "FilterExpression": "begins_with(pk, :prefix)",
            "ExpressionAttributeValues": {":prefix": {"S": prefix}},
        }
        self.sdk.execute_call(Call("Scan", key_prefix=prefix), request)

    def append_to_list(self) -> None:
        write = Write(self.create_write_id(), self.choose_list_keys(1)[0], "append")
        self.write_item(write, self.rng.choice(["NONE", "ALL_NEW"]))

    def compare_and_append(self) -> None:
        key = self.choose_list_keys(1)[0]
        log = self.read_log(key)
        write = Write(self.create_write_id(), key, "append", True, log[-1] if log else None)
        self.write_item(write, replaced_log=self.rng.choice([log, None]))

    def create_object(self) -> None:
        self.write_item(self.build_creation(self.create_write_id()))

    def create_object_batch(self) -> None:
        writes = [self.build_creation(self.create_write_id()) for _ in range(3)]
        for write in writes:
            write.is_conditional = False
        puts = [{"PutRequest": {"Item": encode_item(write.key, [write.id])}} for write in writes]
        self.execute_write(Call("BatchWriteItem", writes), {"RequestItems": {self.table: puts}})

    def delete_object(self) -> None:
        if key := self.choose_object_key():
            self.write_item(Write(self.create_write_id(), key, "delete", self.rng.random() < 0.5), "ALL_OLD")

    def trade_object(self) -> None:
        if key := self.choose_object_key():
            write_id = self.create_write_id()
            appends = [Write(write_id, list_key, "append") for list_key in self.choose_list_keys(2)]
            self.write_transaction([Write(write_id, key, "delete", True), self.build_creation(write_id), *appends])

    def append_in_transaction(self) -> None:
        write_id = self.create_write_id()
        writes = [Write(write_id, key, "append") for key in self.choose_list_keys(self.rng.randint(2, 5))]
        if self.rng.random() < 0.5:
            log = self.read_log(writes[0].key)
            writes[0].is_conditional, writes[0].expected_head = True, log[-1] if log else None
            if self.rng.random() < 0.5:
                writes[0].kind = "check"
        self.write_transaction(writes)

    def update_account(self) -> None:
        # Withdrawals exceed deposits, so the balance stays near the bound that their condition protects.
        amount = self.rng.choice([self.rng.randint(1, 10), -self.rng.randint(1, 14)])
        write = Write(self.create_write_id(), self.get_account_key(), "add", amount < 0, amount=amount)
        if self.rng.random() < 0.2:
            self.write_item(write, self.rng.choice(["NONE", "NONE", "ALL_OLD", "ALL_NEW"]))
        else:
            self.write_transaction([write, Write(write.id, self.choose_list_keys(1)[0], "append")])

    def deposit_and_withdraw(self) -> None:
        """The withdrawal has no condition, so it can apply before the commit of the acknowledged deposit."""
        wait_for_burst()
        key = self.get_padded_account_key()
        for _ in range(BURST_SIZE):
            calls = self.write_transaction([Write(self.create_write_id(), key, "add", amount=100)])
            if calls[0].get_outcome() == "acknowledged":
                self.write_item(Write(self.create_write_id(), key, "add", amount=-100))

    def query_padded_account(self) -> None:
        wait_for_burst()
        key = self.get_padded_account_key()
        request = {
            "TableName": get_table_name(self.table, key),
            "KeyConditionExpression": "pk = :pk AND sk >= :sk",
            "FilterExpression": "attribute_exists(gold)",
            "ExpressionAttributeValues": {f":{name}": value for name, value in encode_key(key).items()},
            "ScanIndexForward": False,
        }
        for _ in range(BURST_SIZE):
            self.sdk.execute_call(Call("Query", read_keys=[key]), request)

    def write_slot(self) -> None:
        inventory, write_id = self.choose_inventory(), self.create_write_id()
        with self.state.lock:
            idle_slots = self.state.idle_slots[inventory]
            is_full = len(idle_slots) >= SLOTS_PER_INVENTORY
            key, is_present = idle_slots.popleft() if is_full else (f"{inventory}/slot-{write_id}", False)
        if is_present and self.rng.random() < 0.8:
            write = Write(write_id, key, "delete", self.rng.random() < 0.5)
        else:
            write = Write(write_id, key, "create", not is_present and self.rng.random() < 0.5)
        if self.rng.random() < 0.5:
            calls = [self.write_item(write, self.rng.choice(["NONE", "ALL_OLD"]))]
        else:
            calls = self.write_transaction([write, Write(write_id, self.choose_list_keys(1)[0], "append")])
        outcomes = {call.get_outcome() for call in calls}
        if "acknowledged" in outcomes:
            idle_slots.append((key, write.kind == "create"))
        elif "unknown" not in outcomes:
            idle_slots.append((key, is_present))
        self.query_hash_key(inventory)

    def put_registers(self) -> None:
        """A put can follow a prepared transaction, so some transactions are cancelled and some expect one value."""
        wait_for_burst()
        for _ in range(BURST_SIZE):
            write_id = self.create_write_id()
            writes = [Write(write_id, key, "create") for key in self.get_register_keys()]
            draw = self.rng.random()
            if draw < 0.25:
                log = self.read_log(writes[0].key)
                writes[0].is_conditional, writes[0].expected_head = True, log[-1] if log else None
            elif draw < 0.4:
                writes.append(Write(write_id, self.choose_list_keys(1)[0], "check", True))
            self.write_transaction([*writes, self.build_creation(write_id)])

    def increment_with_repeated_id(self) -> None:
        """As a proxy or a forked SDK sends them. The sleep lets a migration or an election separate the requests."""
        request = {
            "TableName": self.table,
            "Key": encode_key(f"{self.choose_hash_key()}/counter-{self.create_write_id()}"),
            "UpdateExpression": "ADD increments :one",
            "ExpressionAttributeValues": {":one": {"N": "1"}},
            "ReturnValues": "UPDATED_NEW",
        }
        for copy_index in range(BURST_SIZE):
            call = self.sdk.execute_call(Call("UpdateItem", copy_index=copy_index), request, max_attempts=1)
            if copy_index == 0 and call.get_outcome() != "acknowledged":
                return
            time.sleep(self.rng.uniform(0, 0.1))

    def write_item(self, write: Write, return_values: str = "NONE", replaced_log: list[str] | None = None) -> Call:
        name, action = encode_action(self.table, write, replaced_log)
        return self.execute_write(Call(f"{name}Item", [write]), {**action, "ReturnValues": return_values})

    def build_transaction(self, writes: list[Write], token: str) -> Json:
        actions = [dict([encode_action(self.table, write)]) for write in writes]
        return {"TransactItems": actions, "ClientRequestToken": token}

    def write_transaction(self, writes: list[Write]) -> list[Call]:
        """Returns the calls that sent `writes`."""
        self.rng.shuffle(writes)
        token = str(uuid.uuid4())
        call = self.execute_write(Call("TransactWriteItems", writes), self.build_transaction(writes, token))
        draw = self.rng.random()
        if draw < (0.5 if call.get_outcome() == "unknown" else 0.08):
            repetition = Call("TransactWriteItems", writes, token_reuse="same")
            return [call, self.execute_write(repetition, self.build_transaction(writes, token))]
        if draw < 0.12 and call.get_outcome() == "acknowledged":
            writes = [Write(self.create_write_id(), self.choose_list_keys(1)[0], "append")]
            mismatch = Call("TransactWriteItems", writes, token_reuse="different")
            self.execute_write(mismatch, self.build_transaction(writes, token))
        return [call]

    def execute_write(self, call: Call, request: Json) -> Call:
        max_attempts = 1 if self.rng.random() < self.state.single_attempt_share else 4
        self.sdk.execute_call(call, request, max_attempts, abandons_first=self.rng.random() < 0.05)
        if call.get_outcome() == "unknown":
            self.resolve_write(call)
        elif call.get_outcome() == "acknowledged" and call.operation != "BatchWriteItem" and not call.token_reuse:
            with self.state.lock:
                for write in call.writes:
                    if write.kind == "create" and get_key_kind(write.key) == "object":
                        self.state.object_keys.append(write.key)
                    elif write.kind == "delete" and write.key in self.state.object_keys:
                        self.state.object_keys.remove(write.key)
        return call

    def resolve_write(self, call: Call) -> None:
        """Reads the keys of a write with an unknown outcome now, and again after its P7 deadline."""
        keys = [write.key for write in call.writes]
        if call.get_apply_deadline() > time.monotonic():
            with self.state.lock:
                heapq.heappush(self.state.scheduled_reads, (call.get_apply_deadline(), keys))
        while time.monotonic() < call.get_end() + RESOLVE_TIMEOUT_SECONDS:
            if self.read_keys("TransactGetItems", keys, call.writes[0].id).get_outcome() == "acknowledged":
                return
            time.sleep(0.1)
