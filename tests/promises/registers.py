"""Checks registers, whose overwritten values leave no trace, so that the order of their versions is unknown.

A value must be current from the first completion to the last start among its write and its reads. A register with
unique values is linearizable only if no two values each have to precede the other.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from history import History, Observation
from record import Call, get_key_kind

# The promise, the kind of evidence, whether the promise held, and details.
Finding = tuple[str, str, bool, str]


@dataclass
class Lifetime:
    """For each client's clock: when a value had certainly been written, and when it was certainly not yet replaced."""

    first_ends: dict[str, float] = field(default_factory=dict)
    last_starts: dict[str, float] = field(default_factory=dict)

    def add_start(self, call: Call, clients: set[str]) -> None:
        for client in clients:
            self.last_starts[client] = max(call.get_start(client), self.last_starts.get(client, -math.inf))

    def add_end(self, client: str, reading: float) -> None:
        self.first_ends[client] = min(reading, self.first_ends.get(client, math.inf))

    def is_before(self, other: "Lifetime") -> bool:
        return any(end < other.last_starts.get(client, -math.inf) for client, end in self.first_ends.items())


def build_lifetimes(
    history: History, key: str, observations: list[Observation], applied_ids: set[str]
) -> dict[str | None, Lifetime]:
    """Returns the lifetime of each value of `key`. None is the absent item, which precedes every other value."""
    clients = {call.client for call in history.calls}
    lifetimes: dict[str | None, Lifetime] = defaultdict(Lifetime)
    for write_id in history.writes_by_key[key].keys() & applied_ids:
        mutation = history.mutations[write_id]
        lifetimes[write_id].add_start(mutation.calls[0], clients)
        lifetimes[write_id].add_end(mutation.calls[0].client, mutation.get_completion_time())
    for observation in observations:
        lifetime = lifetimes[next(iter(observation.get_write_ids()), None)]
        lifetime.add_start(observation.call, clients)
        lifetime.add_end(observation.call.client, observation.call.get_end())
    lifetimes[None].first_ends = dict.fromkeys(clients, -math.inf)
    return lifetimes


def check_register(
    history: History, key: str, observations: list[Observation], applied_ids: set[str]
) -> Iterator[Finding]:
    lifetimes = build_lifetimes(history, key, observations, applied_ids)
    conflicts = {
        first_id: second_id
        for (first_id, first), (second_id, second) in itertools.combinations(lifetimes.items(), 2)
        if first.is_before(second) and second.is_before(first)
    }
    for write_id in lifetimes:
        detail = f"key={key}: write={write_id} is both before and after write={conflicts.get(write_id)}"
        yield "P2", "register values", write_id not in conflicts, detail
    swaps = [write for write in history.writes_by_key[key].values() if write.is_conditional and write.id in applied_ids]
    swap_counts = Counter(write.expected_head for write in swaps)
    for write in swaps:
        expected = lifetimes.get(write.expected_head, Lifetime())
        others = [lifetimes[other_id] for other_id in lifetimes.keys() - {write.id, write.expected_head}]
        is_adjacent = not any(expected.is_before(other) and other.is_before(lifetimes[write.id]) for other in others)
        is_held = is_adjacent and swap_counts[write.expected_head] == 1
        yield "P4", "applied conditional puts of a register", is_held, f"key={key}, write={write.id}"


def check_registers(history: History, applied_ids: set[str]) -> Iterator[Finding]:
    """Registers with the same sort key are always written together, so a snapshot must show them equal."""
    snapshots: dict[tuple[str, str, str], list[list[str]]] = defaultdict(list)
    for key in [key for key in history.writes_by_key if get_key_kind(key) == "register"]:
        observations = history.observations[key]
        live_observations = [observation for observation in observations if observation.call.restore_time is None]
        yield from check_register(history, key, live_observations, applied_ids)
        if len(live_observations) < len(observations):
            for _, evidence, is_held, detail in check_register(history, key, observations, applied_ids):
                yield "P12", evidence, is_held, detail
        for observation in observations:
            call = observation.call
            if call.is_final or call.restore_time is not None or call.operation == "TransactGetItems":
                snapshots[call.get_promise("P3"), call.format_name(), key.partition("/")[2]].append(
                    observation.get_write_ids()
                )
    for name, values in snapshots.items():
        if len(values) > 1:
            yield name[0], "pairs of registers", values[0] == values[1], f"values={values}, {name}"
